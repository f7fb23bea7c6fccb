"""What the scenarios share. Their messages are numbers."""

import json
import os
import pathlib
import time
import urllib.request
import uuid

import pulsar

PATIENCE_MS = 90_000
LOG = pathlib.Path(f"python-client-{os.getpid()}.log")
# With a logger of Python's, a client's threads need the interpreter's lock, which is held while a producer is destroyed.
LOGGER = pulsar.FileLogger(pulsar.LoggerLevel.Warn, str(LOG))


def fresh_topic():
    return f"persistent://public/default/{uuid.uuid4()}"


def subscribe(client, topic, consumer_type=pulsar.ConsumerType.Exclusive, **options):
    earliest = pulsar.InitialPosition.Earliest
    return client.subscribe(topic, "billing", consumer_type, initial_position=earliest, **options)


def publish(producer, numbers):
    return [producer.send(b"%d" % number) for number in numbers]


def expect(receive, numbers):
    """Checks that these numbers come next, in this order."""
    messages = [receive(PATIENCE_MS) for _ in numbers]
    got = [int(message.data()) for message in messages]
    assert got == list(numbers), f"expected {numbers} but got {got}"
    return messages


def shards_moved():
    """How many times a broker of the cluster has lost a shard to another."""
    nodes = json.loads(pathlib.Path("cluster.json").read_text())["nodes"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = (opener.open(node["metrics_url"]).read().decode() for node in nodes if node["role"] == "broker")
    lines = (line for page in pages for line in page.splitlines())
    return sum(int(line.split()[-1]) for line in lines if line.startswith("ledgerline_broker_shards_lost_total"))


def eventually(what, condition):
    deadline = time.monotonic() + PATIENCE_MS / 1000
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.005)
