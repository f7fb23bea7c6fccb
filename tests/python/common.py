"""What the scenarios share. Their messages are numbers."""

import time
import uuid

import pulsar

PATIENCE_MS = 90_000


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


def eventually(what, condition):
    deadline = time.monotonic() + PATIENCE_MS / 1000
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.005)
