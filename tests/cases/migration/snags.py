"""Namespaces that a migration cannot move, moves late or moves with a gap, although its plan finds nothing."""

import time

import pulsar
import wire
from freight import PATIENCE_MS, SHARED, full
from guards import expect, owed, send, subscribe
from harness import CONTROL, PROCESSES, require, wait_until
from pulsar.schema import Integer, JsonSchema, Record, StringSchema
from sides import NAMESPACE, Wrong, begin, migrate, must_migrate
from trucks import Truck

BRIEFLY = "--patience", "20s"


class Scan(Record):
    kilos = Integer()


def retain(side, minutes):
    side.must("POST", f"namespaces/{NAMESPACE}/retention", {"retentionTimeInMinutes": minutes, "retentionSizeInMB": -1 if minutes else 0})


def ack(side, topic, count):
    client = side.client()
    consumer = client.subscribe(full(topic), "s", SHARED)
    for _ in range(count):
        consumer.acknowledge(consumer.receive(PATIENCE_MS))
    consumer.close()
    client.close()


def stored(side, topic):
    client, payloads = side.client(), []
    reader = client.create_reader(full(topic), pulsar.MessageId.earliest)
    while reader.has_message_available():
        payloads.append(reader.read_next(PATIENCE_MS).data().decode())
    client.close()
    return payloads


def resent_chunk(home, away):
    """Pulsar, without deduplication, has a last chunk twice, as after a lost receipt."""
    home.make_namespace()
    home.must("POST", f"namespaces/{NAMESPACE}/deduplication", False)
    subscribe(home, "photos")
    first, last = (wire.message("p", 0, b"part%d" % index, (26, "p-0"), (27, 2), (28, 10), (29, index)) for index in range(2))
    for epoch, sends in enumerate([[first, last], [*([] if CONTROL else [last]), wire.message("p", 1, b"plain")]]):
        with wire.Connection(int(home.url.rpartition(":")[2])) as connection:
            connection.lookup(full("photos"))
            connection.attach(full("photos"), "p", epoch)
            require(all(reply.kind == wire.SEND_RECEIPT for reply in connection.publish(sends)), "a send was refused")
            connection.detach()
    for verb in "plan", "copy", "finish":
        must_migrate(verb, home, away, *BRIEFLY * (verb != "plan"))


def deleted_schema(home, away):
    """Pulsar still has a message of a schema that was deleted."""
    home.make_namespace()
    home.must("PUT", f"namespaces/{NAMESPACE}/schemaCompatibilityStrategy", "ALWAYS_COMPATIBLE")
    subscribe(home, "scans")
    for schema, value in (JsonSchema(Scan), Scan(kilos=1)), (StringSchema(), "scan"):
        if isinstance(value, str) and not CONTROL:
            home.must("DELETE", f"schemas/{NAMESPACE}/scans/schema")
        client = home.client()
        client.create_producer(full("scans"), schema=schema).send(value)
        client.close()
    if migrate("plan", home, away)[0]:
        must_migrate("copy", home, away, *BRIEFLY)


def departed_device(home, away):
    """A device has published and left, so no application is attached."""
    home.make_namespace()
    if CONTROL:
        send(home, "mqtt", "scan")
    else:
        truck = Truck("truck-1", user=NAMESPACE, is_clean=True)
        truck.publish("scans/1", "scan", 1)
        truck.settle()
        truck.leave()
    for verb in "copy", "finish":
        must_migrate(verb, home, away, *BRIEFLY)


def way_back_to_a_shorter_topic(home, away):
    """The old side's retention drops messages that the new side still has, and that a subscription made there is owed."""
    payloads = [str(number) for number in range(10)]
    home.make_namespace()
    retain(home, -1 if CONTROL else 1)
    subscribe(home, "scans")
    send(home, "scans", *payloads)
    ack(home, "scans", 5)
    time.sleep(45)
    for verb in "copy", "finish":
        must_migrate(verb, home, away)
    subscribe(away, "scans", "audit")
    require(stored(away, "scans") == payloads, "the new side lacks some")
    require(CONTROL or wait_until(lambda: len(stored(home, "scans")) < len(payloads), 90, 2), "the old side has dropped nothing")
    for verb in "copy", "finish":
        must_migrate(verb, away, home, *BRIEFLY)
    expect("audit is owed", owed(home, "scans", "audit"), payloads)


def retention_between_copies(home, away):
    """The source's retention drops acked messages that were not copied yet."""
    payloads = [str(number) for number in range(9)]
    home.make_namespace()
    retain(home, -1 if CONTROL else 0)
    subscribe(home, "scans")
    send(home, "scans", *payloads[:3])
    must_migrate("copy", home, away)
    send(home, "scans", *payloads[3:6])
    ack(home, "scans", 6)
    time.sleep(0 if CONTROL else 135)  # A reader's place holds retention back for two minutes.
    require(CONTROL or wait_until(lambda: len(stored(home, "scans")) <= 1, 60, 5), "the source has dropped nothing")
    send(home, "scans", *payloads[6:])
    retain(home, 60)
    if migrate("copy", home, away)[0] and migrate("finish", home, away)[0]:
        found = stored(away, "scans")
        expect("the target has a gap", found, payloads[-len(found) :])


def long_following(home, away):
    """`copy --follow` passes over 500 idle topics again and again. What the source keeps for readers must not grow with that."""
    home.make_namespace()
    home.must("PUT", f"persistent/{NAMESPACE}/scans/partitions", 500)
    subscribe(home, "scans")
    send(home, "scans", *["scan"] * 1000)
    must_migrate("copy", home, away)
    before = home.metric("broker_fixed_bytes", "broker")
    follower = None if CONTROL else begin("copy", home, away, "--follow")
    time.sleep(60)
    PROCESSES.kill(follower)
    if (growth := home.metric("broker_fixed_bytes", "broker") - before) > 1e6:
        raise Wrong(f"the source's memory has grown by {growth / 1e6:.1f} MB in a minute")
