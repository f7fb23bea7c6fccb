"""What a group meets when its coordinator moves, or its broker is in doubt."""

import contextlib
import threading
import time
from collections import defaultdict

from harness import CONTROL, require, wait_until
from librdkafka import Producer
from members import small_cluster
from trips import PATIENCE, consumer_of, create, depot, send

GROUPS, SHARDS = 8, 16
# No heartbeat tells a member of the move before it asks for its offsets, and no session ends while the case waits.
SETTINGS = {"auto.offset.reset": "earliest", "enable.partition.eof": False, "heartbeat.interval.ms": 60_000, "session.timeout.ms": 300_000}


def a_group_moves_before_its_offsets_are_told(folder):
    """Brokers join between a member's assignment and its question. librdkafka never repeats one that got `NOT_COORDINATOR`."""

    def wait_for_the_move(*_):
        assigned.append(True)
        has_moved.wait()

    def belong(group):
        member = consumer_of(cluster, group, **SETTINGS)
        member.subscribe(["scans"], on_assign=wait_for_the_move)
        while group not in served and not cluster.closing.is_set():
            if (record := member.poll(0.2)) is not None:
                errors.add(record.error().name()) if record.error() else served.add(group)

    assigned, served, errors, has_moved = [], set(), set(), threading.Event()
    with small_cluster(folder, brokers=3, shards=SHARDS) as cluster:
        cluster.up("meta", "storage", "broker-0")
        cluster.brokers = f"127.0.0.1:{cluster.nodes['broker-0']['ports'][0]}"
        send(cluster, "scans", [{"value": "scan"}])
        for number in range(GROUPS):
            threading.Thread(target=belong, args=[f"g{number}"], daemon=True).start()
        require(wait_until(lambda: len(assigned) >= GROUPS, PATIENCE), "a member is assigned nothing")
        if not CONTROL:
            cluster.up("broker")
            require(wait_until(lambda: (cluster.metric("broker_shards", "broker-1", "broker-2") or 0) >= SHARDS / 4, PATIENCE), "no shards move")
            time.sleep(4)  # The first broker must have heard who has them now.
        has_moved.set()
        wait_until(lambda: len(served) == GROUPS, PATIENCE)
        return len(served) == GROUPS, f"{len(served)} of {GROUPS} groups get the record; the errors are {sorted(errors)}"


def librdkafka_takes_doubt_for_an_unknown_topic(folder):
    """A new member asks a broker that hears from neither etcd nor storage, and so cannot know that the topic has not grown."""
    with depot(folder) as cluster, contextlib.closing(consumer_of(cluster, "billing", **SETTINGS)) as member:
        create(cluster, "scans", 3)
        send(cluster, "scans", [{"value": "scan"}])
        paused = [] if CONTROL else cluster.names("meta", "storage")
        for name in paused:
            cluster.pause(name)
        time.sleep(5)  # The broker's lease of the limits must have run out.
        member.subscribe(["scans"])
        heard = member.consume(100, 20)
        for name in paused:
            cluster.resume(name)
        while all(record.error() for record in heard):
            heard.append(member.poll(PATIENCE))
            require(heard[-1] is not None, "the member never gets the record")
        told = [record.error().name() if record.error() else record.value() for record in heard]
        return told == [b"scan"], f"the member is told {told}"


def keys_wait_for_a_topic_without_etcd(folder):
    """While etcd is away, a new producer sends to a plain topic that exists, and to one that is then made with partitions."""
    with depot(folder, 2) as cluster:
        cluster.must("POST", "namespaces/public/default/autoTopicCreation", {"allowAutoTopicCreation": True, "topicType": "partitioned", "defaultNumPartitions": 4})
        cluster.must("PUT", "persistent/public/default/plain")
        send(cluster, "plain", [{"value": "first"}])
        cluster.pause("meta-0")
        producer, places = Producer({"bootstrap.servers": cluster.brokers, "enable.idempotence": True}), defaultdict(list)

        def produce(topic, keys):
            for key in keys:
                producer.produce(topic, key=key, on_delivery=lambda error, stored, key=key: places[key].append(error or stored.partition()))

        def is_answered(keys, times):
            return wait_until(lambda: producer.poll(0.1) >= 0 and all(len(places[key]) == times for key in keys), PATIENCE)

        keys = [f"truck-{number}" for number in range(16)]
        produce("scans", keys)
        produce("plain", ["second"])
        require(is_answered(["second"], 1) and places["second"] == [0], "a plain topic is not served without etcd")
        cluster.resume("meta-0")
        require(is_answered(keys, 1), "the first records are never answered")
        require(wait_until(lambda: len(producer.list_topics("scans", PATIENCE).topics["scans"].partitions) == 4, PATIENCE), "the topic is not made")
        produce("scans", keys)
        require(is_answered(keys, 2), "the second records are never answered")
        split = {key: places[key] for key in keys if places[key][0] != places[key][1]}
        return not split, f"these keys are in two partitions: {split}"


ALL = (a_group_moves_before_its_offsets_are_told, librdkafka_takes_doubt_for_an_unknown_topic, keys_wait_for_a_topic_without_etcd)
