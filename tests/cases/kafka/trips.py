"""What the cases about Kafka's clients share: a cluster, and the three clients as programs.

Each program runs until its input is closed. `produce BROKERS TOPIC CODEC` sends rising numbers under 50 keys, and prints
`stored PARTITION OFFSET NUMBER` for each receipt. `consume BROKERS TOPIC GROUP` prints `read PARTITION OFFSET NUMBER` for each
record, and commits. Either prints `failed REASON` for an error that its application would see.
"""

import contextlib
import subprocess
import sys
import threading

import librdkafka
from harness import PROCESSES, PROGRAMS, require, wait_until
from librdkafka import Consumer, Producer, TopicPartition, confluent_kafka
from members import Cluster

PATIENCE = 90
JAVA = ["java", "-Xmx512m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{PROGRAMS}/kafka/classes:{PROGRAMS}/kafka/jars/*"]
CLIENTS = {
    "java": [*JAVA, "Trip"],
    "librdkafka": [sys.executable, librdkafka.__file__],
    "franz-go": [PROGRAMS / "franz-trip"],
}


@contextlib.contextmanager
def depot(folder, brokers=1, *settings):
    """A cluster, whose `brokers` attribute is what a client is to be given."""
    with Cluster(folder, "broker:threads=2", *settings, meta=1, storage=3, brokers=brokers, shards=16) as cluster:
        cluster.up()
        cluster.brokers = cluster.url.removeprefix("pulsar://")
        yield cluster


def create(cluster, topic, partitions):
    cluster.must("PUT", f"persistent/public/default/{topic}/partitions", partitions)


class Program:
    def __init__(self, cluster, client, verb, topic, last):
        with open(cluster.folder / f"{client}-{verb}.log", "a") as log:
            command = [*CLIENTS[client], verb, cluster.brokers, topic, last]
            self.process = PROCESSES.start(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        self.records, self.failures = [], []
        self.listener = threading.Thread(target=self._listen, daemon=True)
        self.listener.start()

    def _listen(self):
        for line in self.process.stdout:
            word, *rest = line.split()
            if word == "failed":
                self.failures.append(line.strip())
            else:
                self.records.append(tuple(map(int, rest)))

    def await_more(self, count):
        wanted = len(self.records) + count
        require(wait_until(lambda: len(self.records) >= wanted, PATIENCE), f"it is stuck at {len(self.records)} records: {self.failures[:3]}")

    def finish(self):
        self.process.stdin.close()
        self.listener.join(PATIENCE)
        require(not self.listener.is_alive(), "a client does not end")


def admin_of(cluster, **settings):
    return confluent_kafka.admin.AdminClient({"bootstrap.servers": cluster.brokers, **settings})


def consumer_of(cluster, group="nobody", **settings):
    usual = {"bootstrap.servers": cluster.brokers, "group.id": group, "enable.auto.commit": False, "enable.partition.eof": True}
    return Consumer({**usual, "auto.offset.reset": "error", **settings})


def send(cluster, topic, records, **settings):
    """Sends each record, which is a dictionary of `produce`'s arguments. Returns its offset or its error."""
    producer, outcomes = Producer({"bootstrap.servers": cluster.brokers, "enable.idempotence": True, **settings}), {}
    for place, record in enumerate(records):
        producer.produce(topic, **record, on_delivery=lambda error, stored, place=place: outcomes.update({place: error or stored.offset()}))
    require(producer.flush(PATIENCE) == 0, "a send is never answered")
    return [outcomes[place] for place in range(len(records))]


def read(cluster, topic, offset=confluent_kafka.OFFSET_BEGINNING, partitions=1, **settings):
    """Every record from there until the client finds that it is at the end, or the first error."""
    with contextlib.closing(consumer_of(cluster, **settings)) as consumer:
        consumer.assign([TopicPartition(topic, partition, offset) for partition in range(partitions)])
        records, ended = [], set()
        while len(ended) < partitions:
            record = consumer.poll(PATIENCE)
            require(record is not None, f"the end of {topic} never comes, after {len(records)} records")
            if not record.error():
                records.append(record)
            elif record.error().code() == confluent_kafka.KafkaError._PARTITION_EOF:
                ended.add(record.partition())
            else:
                return record.error()
        return records
