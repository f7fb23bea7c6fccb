"""What Kafka's admin client does to topics."""

import json

from harness import CONTROL, require, wait_until
from librdkafka import KafkaError, KafkaException, TopicPartition, confluent_kafka
from trips import PATIENCE, admin_of, consumer_of, depot, read, send

admin = confluent_kafka.admin


def code_of(futures):
    """That of the one thing which a call has asked for, or None if it has succeeded."""
    try:
        next(iter(futures.values())).result(PATIENCE)
    except KafkaException as error:
        return error.args[0].code()


def a_topic_is_created_changed_and_deleted(folder):
    with depot(folder, 2) as cluster:
        client, resource = admin_of(cluster), admin.ConfigResource("topic", "scans")

        def settings():
            return {name: it.value for name, it in client.describe_configs([resource])[resource].result(PATIENCE).items()}

        def retention():
            return json.loads(cluster.admin("GET", "persistent/public/default/scans/retention?applied=true")[1])["retentionTimeInMinutes"]

        def partitions():
            return {name: len(topic.partitions) for name, topic in client.list_topics(timeout=PATIENCE).topics.items()}

        def change(name, value, operation=admin.AlterConfigOpType.SET):
            entry = admin.ConfigEntry(name, value, incremental_operation=operation)
            return code_of(client.incremental_alter_configs([admin.ConfigResource("topic", "scans", incremental_configs=[entry])]))

        cluster.must("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": 5, "retentionSizeInMB": -1})
        new = admin.NewTopic("scans", 3, 3, config={"cleanup.policy": "compact", "segment.bytes": "1000000"})
        seen = {
            "a trial": ((code_of(client.create_topics([new], validate_only=True)), partitions()), (None, {})),
            "the creation": (code_of(client.create_topics([new])), None),
            "a second one": (code_of(client.create_topics([new])), KafkaError.TOPIC_ALREADY_EXISTS),
            "a compacted topic keeps all": ((settings()["cleanup.policy"], retention()), ("compact", -1)),
            "a setting without an equal": (change("message.timestamp.type", "LogAppendTime"), KafkaError.INVALID_CONFIG),
            "the default policy": ((change("cleanup.policy", None, admin.AlterConfigOpType.DELETE), settings()["retention.ms"]), (None, "300000")),
            "its own retention": ((change("retention.ms", "90000"), settings()["retention.ms"], retention()), (None, "90000", 2)),
            "fewer partitions": (code_of(client.create_partitions([admin.NewPartitions("scans", 2)])), KafkaError.INVALID_PARTITIONS),
            "more": ((code_of(client.create_partitions([admin.NewPartitions("scans", 5)])), partitions()), (None, {"scans": 5})),
            "the last of them": ((send(cluster, "scans", [{"value": "scan", "partition": 4}]), len(read(cluster, "scans", partitions=5))), ([0], 1)),
            "the deletion": ((code_of(client.delete_topics(["scans"])), wait_until(lambda: not partitions(), PATIENCE)), (None, True)),
            "a second deletion": (code_of(client.delete_topics(["scans"])), KafkaError.UNKNOWN_TOPIC_OR_PART),
        }
        wrong = {name: pair for name, pair in seen.items() if pair[0] != pair[1]}
        return not wrong, str(wrong or f"all {len(seen)} steps are right")


def a_deleted_topics_offset_stays_void_after_a_rebuild(folder):
    with depot(folder) as cluster:
        path = "persistent/public/default/scans"
        cluster.must("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": -1})
        cluster.must("PUT", path)
        send(cluster, "scans", [{"value": f"old-{number}"} for number in range(10)])
        consumer = consumer_of(cluster, "billing")
        consumer.commit(offsets=[TopicPartition("scans", 0, 7)], asynchronous=False)
        # Asking has the topic's owner vouch for the offset, so that the group knows which topic it is of.
        require(consumer.committed([TopicPartition("scans", 0)], PATIENCE)[0].offset == 7, "the commit did not count")
        consumer.close()
        cluster.must("DELETE", f"{path}?force=true")
        cluster.must("PUT", path)
        send(cluster, "scans", [{"value": f"new-{number}"} for number in range(12)])
        require(*cluster.rebuild_etcd())
        cluster.up()
        consumer = consumer_of(cluster, "billing", **{"auto.offset.reset": "earliest"})
        consumer.subscribe(["scans"])
        first = consumer.poll(PATIENCE)
        value = first.value() if first is not None else None
        consumer.close()
        return value == b"new-0", f"the group begins with {value}"


def deleted_records_leave_the_disks(folder):
    """The namespace has no retention, so nothing else would take them."""
    with depot(folder, 1, "broker:roll_bytes=2000") as cluster:
        for number in range(20):
            send(cluster, "scans", [{"value": bytes([number]) * 1000}])

        def stored():
            return cluster.must("GET", "persistent/public/default/scans/stats")["storageSize"]

        def ledgers():
            return len(cluster.must("GET", "persistent/public/default/scans/internalStats")["ledgers"])

        before, client = (stored(), ledgers()), admin_of(cluster)
        low = next(iter(client.delete_records([TopicPartition("scans", 0, 15)]).values())).result(PATIENCE).low_watermark
        is_freed = wait_until(lambda: stored() < before[0] and ledgers() < before[1], PATIENCE)
        cluster.kill("broker")
        cluster.up()
        kept = [record.offset() for record in read(cluster, "scans")]
        return low == 15 and is_freed and kept == list(range(15, 20)), f"it begins at {low}; {kept} are kept; the bytes and ledgers go from {before} to {stored(), ledgers()}"


def a_topic_that_a_producer_has_made_grows(folder):
    """MirrorMaker's producer can ask for a topic before its admin has made it, and the admin then adds the partitions."""
    with depot(folder) as cluster:
        client = admin_of(cluster)
        if CONTROL:
            require(code_of(client.create_topics([admin.NewTopic("scans", 1)])) is None, "the topic is not made")
        send(cluster, "scans", [{"value": "scan"}])
        code = code_of(client.create_partitions([admin.NewPartitions("scans", 3)]))
        return code is None, f"its growth is answered with the code {code}"


ALL = (a_topic_that_a_producer_has_made_grows, a_topic_is_created_changed_and_deleted, deleted_records_leave_the_disks, a_deleted_topics_offset_stays_void_after_a_rebuild)
