"""Kafka's clients: Java's, librdkafka and franz-go."""

import contextlib
import json
import signal
from collections import defaultdict

import admins
import crossings
import ecosystem
import history
import holds
import kafkajs
import keys
import moves
import pulsar
import refused_deletions
from harness import CONTROL, by_name, require, wait_until
from librdkafka import KafkaError, KafkaException, Producer, TopicPartition
from members import stock_client
from trips import CLIENTS, PATIENCE, Program, admin_of, consumer_of, create, depot, read, send

SECONDS = 400
PARTITIONS = 8


def faults_in(stored, read):
    """What is wrong with the receipts of one producer, and with what one member of a group has read."""
    by_partition = defaultdict(list)
    for partition, offset, number in sorted(stored):
        by_partition[partition].append((offset, number))
    faults = []
    if sorted(number for *_, number in stored) != list(range(len(stored))):
        faults.append("a send has no receipt, or two")
    if any([offset for offset, _ in own] != list(range(len(own))) for own in by_partition.values()):
        faults.append("the offsets are not consecutive")
    if any(own != sorted(own, key=lambda pair: pair[1]) for own in by_partition.values()):
        faults.append("the records are out of order")
    if sorted(read, key=lambda record: record[0]) != sorted(stored):
        faults.append(f"{len(set(stored) - set(read))} records are never read, and {len(read) - len(set(read) & set(stored))} reads are too many")
    return faults


def committed(cluster, group, topic, partitions):
    with contextlib.closing(consumer_of(cluster, group)) as consumer:
        return [it.offset for it in consumer.committed([TopicPartition(topic, index) for index in range(partitions)], PATIENCE)]


def backlog(cluster, topic, subscription):
    """In messages, or None if there is no such subscription."""
    status, text = cluster.admin("GET", f"persistent/public/default/{topic}/stats")
    return json.loads(text)["subscriptions"].get(subscription, {}).get("msgBacklog") if status == 200 else text


def through_kills(client):
    def case(folder):
        """Every broker is killed in turn. Each record is stored once and read once, and the group needs no rebalance."""
        with depot(folder, 3, "broker:balance=false") as cluster:
            create(cluster, "scans", PARTITIONS)
            producer, consumer = Program(cluster, client, "produce", "scans", "none"), Program(cluster, client, "consume", "scans", "billing")
            for broker in cluster.names("broker"):
                consumer.await_more(2000)
                if not CONTROL:
                    cluster.kill(broker)
                consumer.await_more(2000)
                cluster.up()
            producer.finish()
            wait_until(lambda: len(consumer.records) >= len(producer.records), PATIENCE)
            consumer.finish()
            ends = [sum(record[0] == partition for record in producer.records) for partition in range(PARTITIONS)]
            faults = faults_in(producer.records, consumer.records) + producer.failures[:3]
            if committed(cluster, "billing", "scans", PARTITIONS) != ends:
                faults.append(f"the commits are not {ends}: {consumer.failures[-3:]}")
            if not wait_until(lambda: all(backlog(cluster, f"scans-partition-{index}", "kafka:billing") == 0 for index in range(PARTITIONS)), PATIENCE):
                faults.append("a subscription does not follow its commit")
            return not faults, f"{len(producer.records)} records; {faults or 'no fault'}"

    case.__name__ = f"{client}-through-kills"
    return case


def goes_on_when_forgotten(client):
    def case(folder):
        """A topic that is made anew while its producer stands still knows as little of it as after a week of silence."""
        with depot(folder) as cluster:
            create(cluster, "scans", 1)
            producer = Program(cluster, client, "produce", "scans", "none")
            producer.await_more(500)
            producer.process.send_signal(signal.SIGSTOP)
            old = read(cluster, "scans")
            if not CONTROL:
                cluster.must("DELETE", "persistent/public/default/scans/partitions?force=true")
                create(cluster, "scans", 1)
            producer.process.send_signal(signal.SIGCONT)
            is_going = wait_until(lambda: len(producer.records) > len(old) + 2000, PATIENCE)
            if not is_going:
                return False, f"it is stuck at {len(producer.records)} records: {producer.failures[:1]}"
            producer.finish()
            new = [int(record.value()) for record in read(cluster, "scans")]
            is_right = new == list(range(new[0], len(producer.records))) and not producer.failures
            return is_right, f"of {len(producer.records)} records, {len(new)} from {new[0]} on are in the new topic; {producer.failures[:1]}"

    case.__name__ = f"{client}-goes-on-when-forgotten"
    return case


def every_codec(folder):
    """What each client compresses in each way, the next one reads."""
    with depot(folder) as cluster:
        faults = {}
        for writer, reader in zip(CLIENTS, [*CLIENTS][1:] + [*CLIENTS]):
            for codec in ("gzip", "snappy", "lz4", "zstd"):
                topic = f"{writer}-{codec}"
                create(cluster, topic, 1)
                producer, consumer = Program(cluster, writer, "produce", topic, codec), Program(cluster, reader, "consume", topic, topic)
                producer.await_more(1000)
                producer.finish()
                wait_until(lambda read=consumer.records, stored=producer.records: len(read) >= len(stored), PATIENCE)
                consumer.finish()
                faults[topic] = faults_in(producer.records, consumer.records) + producer.failures[:1]
        return not any(faults.values()), str({topic: fault for topic, fault in faults.items() if fault} or "all twelve are read")


def three_clients_share_a_topic(folder):
    """A second and a third member join a group and the first leaves. No record is left out."""
    with depot(folder, 2) as cluster:
        create(cluster, "scans", PARTITIONS)
        producer, members = Program(cluster, "franz-go", "produce", "scans", "none"), []
        for client in ("java", "librdkafka", "java"):
            members.append(Program(cluster, client, "consume", "scans", "routing"))
            members[-1].await_more(500)
        described = admin_of(cluster)
        group = described.describe_consumer_groups(["routing"])["routing"].result(PATIENCE)
        shares = sorted(len(member.assignment.topic_partitions) for member in group.members)
        members[0].finish()
        members[1].await_more(500)
        producer.finish()
        is_all_read = wait_until(lambda: {record for member in members for record in member.records} == set(producer.records), PATIENCE)
        listed = [it.group_id for it in described.list_consumer_groups().result(PATIENCE).valid]
        return is_all_read and shares == [2, 3, 3] and listed == ["routing"], f"all is read: {is_all_read}; the shares are {shares}; listed are {listed}"


def a_group_holds_retention(folder):
    """Retention takes what a group has committed and nothing more, until the group is deleted."""
    with depot(folder, 1, "broker:roll_bytes=2000") as cluster:
        for number in range(40):
            send(cluster, "scans", [{"value": bytes([number]) * 500}])
        with contextlib.closing(consumer_of(cluster, "billing")) as consumer:
            for offset in (30, 10):
                consumer.commit(offsets=[TopicPartition("scans", 0, offset)], asynchronous=False)
            lag = backlog(cluster, "scans", "kafka:billing")
            cluster.must("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0})

            def first():
                return consumer.get_watermark_offsets(TopicPartition("scans", 0), PATIENCE)[0]

            require(wait_until(lambda: first() > 0, PATIENCE), "retention takes nothing")
            cluster.kill("broker")
            cluster.up()
            kept = [record.offset() for record in read(cluster, "scans", 0)]
            try:
                stock_client(cluster.url).subscribe("scans", "kafka:billing")
                is_guarded = False
            except pulsar.PulsarException:
                is_guarded = True
            admin = admin_of(cluster)
            admin.delete_consumer_groups(["billing"])["billing"].result(PATIENCE)
            is_released = wait_until(lambda: first() > 10, PATIENCE)
        is_right = lag == 30 and kept[-30:] == list(range(10, 40)) and is_guarded and is_released
        return is_right, f"the lag is {lag}; {kept[0]} to {kept[-1]} are kept; guarded: {is_guarded}; released: {is_released}"


def an_offset_goes_with_its_topic(folder):
    """In a new topic of the same name, a group's old offset would skip records."""
    with depot(folder) as cluster:
        send(cluster, "scans", [{"value": "old"}] * 5)
        with contextlib.closing(consumer_of(cluster, "billing")) as consumer:
            consumer.commit(offsets=[TopicPartition("scans", 0, 5)], asynchronous=False)
        before = committed(cluster, "billing", "scans", 1)
        cluster.must("DELETE", "persistent/public/default/scans?force=true")
        send(cluster, "scans", [{"value": "new"}] * 9)
        after = committed(cluster, "billing", "scans", 1)
        return before == [5] and after[0] < 0, f"the offset is {before} before the deletion, and {after} after it"


def refusals_are_clear(folder):
    """What is not offered fails with its own code."""
    with depot(folder) as cluster:
        send(cluster, "scans", [{"value": "first"}])
        try:
            Producer({"bootstrap.servers": cluster.brokers, "transactional.id": "billing"}).init_transactions(PATIENCE)
            transaction = None
        except KafkaException as error:
            transaction = error.args[0].code()
        huge = {"value": bytes(17 << 20)}
        cluster.must("POST", "persistent/public/default/scans/terminate")
        seen = {
            "a transaction": (transaction, KafkaError.TRANSACTIONAL_ID_AUTHORIZATION_FAILED),
            "a batch of 17 MiB": (send(cluster, "large", [huge], **{"compression.type": "lz4", "message.max.bytes": 30 << 20})[0].code(), KafkaError.MSG_SIZE_TOO_LARGE),
            "a terminated topic": (send(cluster, "scans", [{"value": "late"}])[0].code(), KafkaError.POLICY_VIOLATION),
            "an offset beyond the end": (read(cluster, "scans", 2).code(), KafkaError._AUTO_OFFSET_RESET),
        }
        return all(code == wanted for code, wanted in seen.values()), str(seen)


CASES = by_name(
    *refused_deletions.ALL,
    *kafkajs.ALL,
    *history.ALL,
    *keys.ALL,
    *map(through_kills, CLIENTS),
    *map(goes_on_when_forgotten, CLIENTS),
    every_codec,
    three_clients_share_a_topic,
    a_group_holds_retention,
    an_offset_goes_with_its_topic,
    refusals_are_clear,
    *admins.ALL,
    *crossings.ALL,
    *ecosystem.ALL,
    *holds.ALL,
    *moves.ALL,
)
