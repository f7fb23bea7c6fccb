"""Cases about a catalogue with very many topics."""

import os
import re

from harness import CONTROL, http, require, wait_until
from members import Cluster


def etcd_total(cluster, metric):
    page = http(f"http://127.0.0.1:{cluster.nodes['meta-0']['ports'][0]}/metrics")[1]
    return sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)", page, re.MULTILINE)))


def attach_to_new_topics(cluster, count, prefix):
    flags = ["--topics", count, "--producers", count, "--topic-prefix", prefix, "--no-subscriptions", "--threads", 1]
    load = cluster.load(*flags, "--producer-sockets", 1, "--rate", 100, "--duration", 1)
    require(wait_until(lambda: load.poll() is not None, 200) and load.returncode == 0, "the producers did not attach")


def copies_grow_without_rereading(folder):
    """So many topics are made that each storage node rewrites its copy. Then etcd is lost, and rebuilt from those."""
    count, prefix = 1000 if CONTROL else 36_000, "v" * 200
    with Cluster(folder, brokers=1, storage=3, meta=1, shards=16) as cluster:
        cluster.up()
        files = [cluster.data(name) / "catalogue" for name in cluster.names("storage")]
        first = [file.open("rb") for file in files]
        attach_to_new_topics(cluster, count, prefix)
        is_new = lambda file, old: file.stat().st_ino != os.fstat(old.fileno()).st_ino
        require(CONTROL or wait_until(lambda: all(map(is_new, files, first)), 60), "some copy was not rewritten")
        sent = etcd_total(cluster, "etcd_network_client_grpc_sent_bytes_total") / count / len(files)
        require(*cluster.rebuild_etcd())
        cluster.up("broker")
        listed = len(cluster.must("GET", "persistent/public/default"))
        return listed == count and (CONTROL or sent < 400), (
            f"etcd has sent each node {sent:.0f} bytes for each name of {len(prefix)}, and after its rebuild "
            f"{listed} of {count} topics are listed"
        )


CASES = (copies_grow_without_rereading,)
