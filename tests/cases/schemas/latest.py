"""The latest schema, as a broker tells it that has lost etcd."""

import json

from firewall import Firewall
from harness import CONTROL, require, wait_until
from members import small_cluster
from without_etcd import SOURCE, fields_told_by, scan


def cut_off_broker_tells_an_old_latest(folder):
    """A version is added through the other broker. The one without etcd must tell that version, or refuse."""

    def add(*fields):
        cluster.must("POST", "schemas/public/default/truck-1/schema", {"type": "AVRO", "schema": json.dumps(scan(*fields))})

    cluster = small_cluster(folder, brokers=2)
    with Firewall(cluster) as firewall, cluster:
        cluster.up()
        add("weight")
        latest = lambda: fields_told_by(cluster, "broker-1", SOURCE, None)
        require(wait_until(lambda: latest() == ["weight"], 30), "the first version is not told")
        if not CONTROL:
            firewall.cut(["broker-1"], ["meta"])
        add("axles", "weight")
        told = latest()
        return told != ["weight"], f"it tells {told} as the latest"
