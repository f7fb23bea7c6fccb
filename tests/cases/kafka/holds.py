"""What a group holds against retention, and what a time to live takes from it."""

import contextlib
import time

import pulsar
import wire
from harness import CONTROL, require, wait_until
from librdkafka import TopicPartition, confluent_kafka
from members import stock_client
from trips import PATIENCE, consumer_of, create, depot, read, send

SMALL_GENERATIONS = "broker:roll_bytes=2000", "broker:kafka=true"
RECORDS = 12


def commit(cluster, topic, partition, offset):
    with contextlib.closing(consumer_of(cluster, "billing")) as consumer:
        consumer.commit(offsets=[TopicPartition(topic, partition, offset)], asynchronous=False)


def fill(cluster, topic, partition=0):
    for number in range(RECORDS):
        send(cluster, topic, [{"value": bytes([number]) * 500, "partition": partition}])


def retain_nothing(cluster):
    """Returns once a later topic, which nobody holds, has lost all its records."""
    cluster.must("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0})
    fill(cluster, "unheld")
    require(wait_until(lambda: not read(cluster, "unheld"), PATIENCE), "retention takes nothing")


def kept_in(cluster, partition):
    fill(cluster, "scans", partition)
    retain_nothing(cluster)
    kept = sum(record.partition() == partition for record in read(cluster, "scans", partitions=2))
    return kept == RECORDS, f"{kept} of the {RECORDS} records that the group has not read are left"


def a_commit_holds_an_unused_partition(folder):
    """A group is given its offset before any client has read or written there."""
    with depot(folder, 1, *SMALL_GENERATIONS) as cluster:
        create(cluster, "scans", 2)
        if CONTROL:
            read(cluster, "scans", partitions=2)
        commit(cluster, "scans", 0, 0)
        return kept_in(cluster, 0)


def a_group_holds_its_quiet_partition(folder):
    """A member is assigned two partitions and commits. Clients commit only where they have had a record."""
    with depot(folder, 1, *SMALL_GENERATIONS) as cluster:
        create(cluster, "scans", 2)
        send(cluster, "scans", [{"value": "first", "partition": 0}])
        with contextlib.closing(consumer_of(cluster, "billing", **{"auto.offset.reset": "earliest", "enable.partition.eof": False})) as member:
            member.subscribe(["scans"])
            require(member.poll(PATIENCE) and len(member.assignment()) == 2, "the member gets nothing")
            member.commit(asynchronous=False)
        if CONTROL:
            commit(cluster, "scans", 1, 0)
        return kept_in(cluster, 1)


def a_group_holds_the_early_chunks(folder):
    """It commits records that lie between a message's first chunk and its last."""
    with depot(folder, 1, *SMALL_GENERATIONS) as cluster:
        topic, now = "persistent://public/default/scans", time.time()
        send(cluster, "scans", [{"value": "first"}])
        chunks = [wire.message("large", 0, b"x" * 300, (9, 600), (26, "large-0"), (27, 2), (28, 600), (29, index), now=now) for index in (0, 1)]
        with wire.Connection(wire.Connection(cluster.nodes["broker-0"]["ports"][0]).lookup(topic)) as producer:
            producer.attach(topic, "large")
            receipts = producer.publish(chunks[:1])
            fill(cluster, "scans")
            receipts += producer.publish(chunks[1:])
        require(all(receipt.kind == wire.SEND_RECEIPT for receipt in receipts), "a chunk is refused")
        commit(cluster, "scans", 0, 1 + RECORDS)
        retain_nothing(cluster)
        cluster.kill("broker")
        cluster.up()
        sizes = [len(record.value()) for record in read(cluster, "scans", 1 + RECORDS)]
        return sizes == [600], f"the group goes on with records of {sizes} bytes"


def a_group_gets_nothing_expired(folder):
    """The record has expired for a subscription of Pulsar's, and is counted as expired for the group too."""
    with depot(folder, 1, "broker:kafka=true") as cluster:
        stock_client(cluster.url).subscribe("scans", "service", initial_position=pulsar.InitialPosition.Earliest).close()
        send(cluster, "scans", [{"value": "stale"}])
        commit(cluster, "scans", 0, int(CONTROL))
        cluster.must("POST", "namespaces/public/default/messageTTL", 2)

        def expired(name):
            return cluster.must("GET", "persistent/public/default/scans/stats")["subscriptions"][name]["totalMsgExpired"]

        require(wait_until(lambda: expired("service") and (CONTROL or expired("kafka:billing")), PATIENCE), "nothing expires")
        got = [record.value() for record in read(cluster, "scans", confluent_kafka.OFFSET_STORED, group="billing")]
        return not got, f"the group gets {got}"


ALL = a_commit_holds_an_unused_partition, a_group_holds_its_quiet_partition, a_group_holds_the_early_chunks, a_group_gets_nothing_expired
