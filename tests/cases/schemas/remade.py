"""A namespace that is deleted and made again under a typed producer."""

import time

import pulsar
from harness import CONTROL, require, wait_until
from members import EARLIEST, make_namespace, small_cluster, stock_client
from pulsar.schema import AvroSchema

SCAN = {"kilos": 18_000, "parcels": 5}


def record_of(*names):
    fields = [{"name": name, "type": "int", "default": 0} for name in names]
    return AvroSchema(None, schema_definition={"type": "record", "name": "Scan", "fields": fields})


def remade_namespace_misreads_a_resend(folder):
    """Sends that were made before the deletion are stored after it. The consumer's schema has the same fields in another order."""
    with small_cluster(folder) as cluster:
        cluster.up()
        make_namespace(cluster)
        client, outcomes = stock_client(cluster.url), []
        producer = client.create_producer("t/n/scans", schema=record_of("kilos", "parcels"), send_timeout_millis=0)
        producer.send(SCAN)
        cluster.must("DELETE", "persistent/t/n/scans?force=true" if CONTROL else "namespaces/t/n?force=true")
        for _ in range(10):
            producer.send_async(SCAN, lambda result, _: outcomes.append(result))
        time.sleep(0.2)
        cluster.admin("PUT", "namespaces/t/n")
        require(wait_until(lambda: len(outcomes) == 10, 90), "the sends did not end")
        consumer = client.subscribe("t/n/scans", "billing", schema=record_of("parcels", "kilos"), **EARLIEST)
        read = [consumer.receive(30_000).value() for _ in range(outcomes.count(pulsar.Result.Ok))]
        wrong = [scan for scan in read if scan != SCAN]
        return not wrong, f"{len(wrong)} of {len(read)} confirmed messages were read with other values {wrong[:1]}"
