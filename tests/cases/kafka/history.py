"""Kafka's clients on a topic whose history is in a bucket."""

import time

from bucket import Bucket
from harness import CONTROL, require, wait_until
from librdkafka import TopicPartition
from members import Cluster
from trips import consumer_of, send

BATCH = [{"value": "scan"}] * 50


def tail_needs_the_bucket(folder):
    """The bucket is down, and a consumer is behind by one batch, which is on the disks."""
    with Bucket(folder / "s3") as bucket:
        settings = f"broker:bucket={bucket.url}", "broker:bucket_seconds=1", "broker:generations_on_disk=1", "broker:threads=1"
        with Cluster(folder, *settings, meta=1, storage=3, brokers=1, shards=1) as cluster:
            cluster.up()
            cluster.brokers = cluster.url.removeprefix("pulsar://")
            for _ in range(10):
                send(cluster, "scans", BATCH, **{"linger.ms": 100})
                time.sleep(1)
            require(wait_until(lambda: cluster.metric("storage_generations", "storage") <= 12, 60), "the disks still have the history")
            bucket.is_down = not CONTROL
            time.sleep(2)
            newest = send(cluster, "scans", BATCH, **{"linger.ms": 100})[0]
            cluster.kill("broker")
            cluster.up("broker")
            consumer = consumer_of(cluster, **{"enable.partition.eof": False})
            consumer.assign([TopicPartition("scans", 0, newest)])
            count = sum(not record.error() for record in consumer.consume(len(BATCH), 30))
            return count == len(BATCH), f"it got {count} of the newest {len(BATCH)} records in 30 s"


ALL = (tail_needs_the_bucket,)
