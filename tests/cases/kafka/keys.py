"""Keys that both protocols write to one topic."""

import contextlib

import pulsar
from harness import CONTROL, require
from members import stock_client
from trips import depot, send

KEYS = [f"truck-{number}" for number in range(40)]


def key_is_with_two_consumers(folder):
    """No consumer of the Key_Shared subscription acks, so each key must stay with one of them."""
    with depot(folder) as cluster:
        client = stock_client(cluster.url)
        workers = [client.subscribe("scans", "billing", pulsar.ConsumerType.KeyShared) for _ in range(4)]
        producer = client.create_producer("scans")
        for key in KEYS * (2 if CONTROL else 1):
            producer.send(b"loaded", partition_key=key)
        if not CONTROL:
            send(cluster, "scans", [{"key": key, "value": "unloaded"} for key in KEYS])
        holders = {key: set() for key in KEYS}
        for number, worker in enumerate(workers):
            with contextlib.suppress(pulsar.Timeout):
                while True:
                    holders[worker.receive(3000).partition_key()].add(number)
        require(all(holders.values()), "a key has reached nobody")
        split = sum(len(each) > 1 for each in holders.values())
        return not split, f"{split} of {len(KEYS)} keys are with two consumers at once"


ALL = (key_is_with_two_consumers,)
