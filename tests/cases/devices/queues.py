"""Cases about what waits for a device."""

import pulsar
from depot import fleet
from fencing import call
from harness import CONTROL, require
from trucks import Truck


def well_compressed(folder):
    """A message that shrinks more than a thousandfold reaches its truck, alone or in a batch."""
    with fleet(folder, brokers=1) as (_, client):
        truck, padding = Truck("truck"), b"\xff" * 100_000
        truck.subscribe("image")
        codec = pulsar.CompressionType.NONE if CONTROL else pulsar.CompressionType.ZSTD
        for batches in (False, True):
            producer = client.create_producer("mqtt", compression_type=codec, batching_enabled=batches)
            producer.send(padding, partition_key="image")
        producer.send(b"end", partition_key="image")
        blocks = [message.payload for message in truck.until(b"end")]
        return blocks == [padding] * 2, f"{len(blocks)} of 2 blocks came"


def will_at_a_full_backlog(folder, policy):
    with fleet(folder, brokers=1) as (cluster, client):
        truck = Truck("truck", version=3)
        truck.subscribe("#")
        truck.leave()
        producer = client.create_producer("mqtt")
        producer.send(b"x" * 20_000)
        producer.close()
        if not CONTROL:
            cluster.must("POST", "namespaces/public/default/backlogQuota", {"limitSize": 10_000, "policy": policy})
        cluster.kill("broker")
        cluster.up()
        with call("broker-0", "truck", False, will=("state", "lost")) as link:
            require(link.recv(4)[3] == 0, "no CONNACK")
        reader = client.create_reader("mqtt", pulsar.MessageId.earliest)
        try:
            will = [reader.read_next(60_000).data() for _ in range(2)][1]
        except pulsar.Timeout:
            return False, "the will is not stored"
        code = Truck("truck", version=3).code
        return (will, code) == (b"lost", 0), f"the will is {will}, and the truck's CONNACK {code}"


def will_while_producers_are_held(folder):
    """A truck's own queue is over the backlog limit. Its will is stored, so that it can come back and empty that."""
    return will_at_a_full_backlog(folder, "producer_request_hold")


def will_while_producers_fail(folder):
    return will_at_a_full_backlog(folder, "producer_exception")


ALL = [well_compressed, will_while_producers_are_held, will_while_producers_fail]
