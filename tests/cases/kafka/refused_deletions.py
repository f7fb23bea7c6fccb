"""DeleteRecords in topics that no group, subscription or consumer holds."""

from harness import CONTROL, require, wait_until
from librdkafka import TopicPartition
from members import stock_client
from trips import PATIENCE, admin_of, depot, send


def send_ten(cluster, topic):
    for _ in range(10):
        send(cluster, topic, [{"value": "scan"}])


def deletes(cluster, topic, offset):
    client, errors = admin_of(cluster), []

    def succeeds():
        (answer,) = client.delete_records([TopicPartition(topic, 0, offset)]).values()
        errors.append(answer.exception(PATIENCE))
        return not errors[-1]

    if wait_until(succeeds, 20, 3):
        return True, "the records are deleted"
    return False, f"every deletion fails with {errors[-1].args[0].name()}"


def feed_bars_every_deletion(folder):
    """The topic belongs to a feed without subscriptions, and its namespace has the default retention."""
    with depot(folder) as cluster:
        if not CONTROL:
            require(*cluster.command("feeds", "create", "public/default/truck-*"))
        send_ten(cluster, "truck-1")
        return deletes(cluster, "truck-1", 5)


def chunks_bar_a_deletion(folder):
    """The offset lies between two chunked messages."""
    with depot(folder) as cluster:
        producer = stock_client(cluster.url).create_producer("scans", chunking_enabled=True)
        for _ in range(2):
            send_ten(cluster, "scans")
            producer.send(bytes(100 if CONTROL else 6 << 20))
        return deletes(cluster, "scans", 16)


ALL = feed_bars_every_deletion, chunks_bar_a_deletion
