"""What history.py does, for Kafka's offsets and groups and for devices' sessions, in a cluster whose history is merged in a bucket."""

import contextlib
import datetime
import re
import subprocess
import time

import billing
from deployment import eventually, expect
from history import connect
from librdkafka import Consumer, KafkaError, Producer, TopicPartition, confluent_kafka
from trucks import MQTT_PORT, Truck

PATIENCE = 90
# Kafka's client makes the first. The second has messages of Pulsar's before any of Kafka's.
PARTITIONS = [("scans", 0), ("scans", 1), ("mixed", 0)]
# A session of MQTT 3.1.1 never expires.
TRUCK = {"version": 4}


def flags(site):
    """Those of `cluster init`, with which generations roll, merge and leave the disks at once."""
    settings = f"bucket=file://{site.folder}/bucket", "bucket_seconds=1", "merge_above_generations=2", "generations_on_disk=0"
    return ["--mqtt-port", MQTT_PORT, *(word for it in settings for word in ("--set", f"broker:{it}"))]


def servers(site):
    return {"bootstrap.servers": site.url.removeprefix("pulsar://")}


def consumer_of(site, group):
    settings = {"group.id": group, "enable.auto.commit": False, "enable.partition.eof": True, "auto.offset.reset": "error"}
    return contextlib.closing(Consumer(servers(site) | settings))


def send(site, values):
    """Sends them to each partition, and returns the offsets that it is told there, each with its value."""
    producer, told = Producer(servers(site) | {"enable.idempotence": True}), [[] for _ in PARTITIONS]
    for (topic, partition), found in zip(PARTITIONS, told, strict=True):
        for value in values:
            note = lambda error, it, found=found: found.append(error or [it.offset(), it.value().decode()])
            producer.produce(topic, value, partition=partition, on_delivery=note)
    expect(producer.flush(PATIENCE) == 0, "a record is never answered")
    return told


def read(site, group, topic, partition, offset):
    with consumer_of(site, group) as consumer:
        consumer.assign([TopicPartition(topic, partition, offset)])
        found = []
        while (record := consumer.poll(PATIENCE)) is not None and not record.error():
            found.append([record.offset(), record.value().decode()])
        expect(record is not None and record.error().code() == KafkaError._PARTITION_EOF, f"{topic} does not end after {found}")
        return found


def order(texts):
    depot = Truck("depot", **TRUCK)
    for text in texts:
        depot.publish("orders/17", text, 2)
    depot.settle()
    depot.leave()


def await_point(site):
    def newest():
        command = [site.binary, "cluster", "restore", "--from", f"file://{site.folder}/bucket"]
        said = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
        found = re.search(r"has a restore point of (\S+Z)", said)
        return datetime.datetime.fromisoformat(found[1]).timestamp() if found else 0

    now = time.time()
    eventually(lambda: newest() > now, "a restore point has everything")


def write(site):
    record = billing.write(site)
    site.start()
    billing.check(site, record)
    site.admin("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": -1})
    admin = confluent_kafka.admin.AdminClient(servers(site))
    admin.create_topics([confluent_kafka.admin.NewTopic("scans", 2)])["scans"].result(PATIENCE)
    client = connect(site)
    producer = client.create_producer("mixed")
    for number in range(3):
        producer.send(f"pulsar {number}".encode())
    client.close()
    truck = Truck("truck-17", **TRUCK)
    truck.subscribe("orders/17")
    truck.publish("status/17", "parked", 1, retain=True)
    truck.settle()
    truck.leave()
    record["orders"] = []
    for turn in range(6):
        send(site, [f"{turn} {number}" for number in range(5)])
        order(texts := [f"order {turn} {number}" for number in range(3)])
        record["orders"] += texts
        await_point(site)
        if turn % 2:
            site.kill("broker")
            site.start()
    record["records"] = [read(site, "nobody", *it, confluent_kafka.OFFSET_BEGINNING) for it in PARTITIONS]
    expect([len(it) for it in record["records"]] == [30, 30, 33], f"Kafka's consumer reads {record['records']}")
    record["committed"] = [it[2][0] if topic == "mixed" else it[12][0] for (topic, _), it in zip(PARTITIONS, record["records"], strict=True)]
    with consumer_of(site, "routing") as consumer:
        places = zip(PARTITIONS, record["committed"], strict=True)
        consumer.commit(offsets=[TopicPartition(topic, partition, at) for (topic, partition), at in places], asynchronous=False)
    eventually(lambda: any((site.folder / "bucket").glob("**/indexes/*")), "history has been merged")
    await_point(site)
    site.kill()
    return record


def check(site, record):
    """Fails unless a running site holds the record. It then adds to both, so it can be called again."""
    billing.check(site, record)
    told = send(site, [f"after {len(record['records'][0])}"])
    for place, known, new, committed in zip(PARTITIONS, record["records"], told, record["committed"], strict=True):
        known += new
        found = read(site, "nobody", *place, confluent_kafka.OFFSET_BEGINNING)
        expect(found == known, f"{place} held {known}, and holds {found}")
        found = read(site, "routing", *place, confluent_kafka.OFFSET_STORED)
        expect(found == [it for it in known if it[0] >= committed], f"a group at {committed} of {place} gets {found}")

    order([last := f"after {len(record['records'][0])}"])
    truck = Truck("truck-17", **TRUCK)
    expect(truck.had_session, "the truck's session is gone")
    got = [message.payload.decode() for message in truck.until(last.encode())]
    # Those of an earlier check may come again, since the site was killed just after their acks.
    waiting = [it for it in got if it not in record.setdefault("taken", [])]
    expect(waiting == record["orders"], f"the truck gets {got}, and {record['orders']} were waiting")
    record["taken"], record["orders"] = [*record["taken"], *got, last], []
    truck.leave()
    screen = Truck(f"screen {last}", **TRUCK)
    screen.subscribe("status/17")
    expect(screen.messages.get(timeout=PATIENCE).payload == b"parked", "the retained status has changed")
    screen.leave()
