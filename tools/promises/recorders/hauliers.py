"""hauliers.py ORDERS HISTORY. Plays Kafka's clients on librdkafka, and records what they ask and are told.

It judges nothing; see ../kafka.py. A place is a topic and a partition. A run is what a consumer reads there without being moved.
"""

import contextlib
import itertools
import json
import logging
import os
import random
import re
import sys
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import pulsar
from cluster import Diary, now
from kafka import FEED, GROUPS, MIRRORED, NAMESPACE, PARTITIONS, TOPICS
from librdkafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition, confluent_kafka
from recorder import connect, label_of

T = TypeVar("T")
ORDERS, HISTORY = json.loads(Path(sys.argv[1]).read_text()), Diary(sys.argv[2])
CALM, RUNS = threading.Event(), itertools.count()
PLACES = [(topic, partition) for topic in TOPICS for partition in range(PARTITIONS)]
# These only tell when to stop waiting.
SENT: set[str] = set()
GOT: dict[str, set[str]] = defaultdict(set)


def persist(attempt: Callable[[], T]) -> T:
    while True:
        with contextlib.suppress(Exception):
            return attempt()
        time.sleep(0.2)


def start(job: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def complain(by: str, error: KafkaError) -> None:
    HISTORY.note("error", by=by, name=error.name(), text=error.str(), is_fatal=error.fatal())


class Refusals(logging.Logger):
    """The tap does not read Kafka's protocol, so librdkafka's own log must say how a broker has refused to describe a topic."""

    def handle(self, record: logging.LogRecord) -> None:
        if refusal := re.search(r" Topic (\S+) with \d+ partitions: (.*)", record.getMessage()):
            HISTORY.note("refusal", by=self.name, topic=refusal[1], text=refusal[2])
        elif record.levelno > logging.DEBUG:
            print(record.getMessage(), file=sys.stderr)


def settings(by: str, namespace: str = NAMESPACE) -> dict[str, Any]:
    security = {"security.protocol": "SASL_SSL", "ssl.ca.location": ORDERS["authority"]} if ORDERS["token"] else {"security.protocol": "SASL_PLAINTEXT"}
    login = {"sasl.mechanism": "PLAIN", "sasl.username": namespace, "sasl.password": ORDERS["token"] or "none"}
    return {"bootstrap.servers": ORDERS["url"].partition("://")[2], "client.id": by, "error_cb": partial(complain, by), **security, **login}


def consumer_for(by: str, group: str, namespace: str = NAMESPACE, **more: object) -> Consumer:
    usual = {"group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False, "session.timeout.ms": 10_000, "socket.timeout.ms": 12_000}
    return Consumer(settings(by, namespace) | usual | {key.replace("_", "."): value for key, value in more.items()})


def digest(key: str, payload: bytes, headers: dict[str, str]) -> int:
    return zlib.crc32(f"{key} {headers.get('seal')}".encode() + payload)


def compose(by: str, number: int) -> tuple[str, bytes, dict[str, str]]:
    key, headers = f"truck-{int(random.paretovariate(1))}", {"seal": str(random.random())}
    payload = f"{by}:{number}|{random.randbytes(random.randrange(200)).hex()}".encode()
    HISTORY.note("send", m=label_of(payload), crc=digest(key, payload, headers))
    return key, payload, headers


def take(by: str, run: int, record: Any) -> None:
    headers = {name: value.decode() for name, value in record.headers() or []}
    crc = digest((record.key() or b"").decode(), record.value(), headers)
    HISTORY.note("got", by=by, run=run, m=label_of(record.value()), crc=crc, place=[record.topic(), record.partition()], offset=record.offset())
    GOT[by].add(label_of(record.value()))


def produce(by: str, codec: str, timeout_millis: int) -> None:
    """It never gives a record up. With a short timeout it resends what a broker may still be working on."""

    def report(error: KafkaError | None, record: Any) -> None:
        if error:
            HISTORY.note("send-failed", m=label_of(record.value()), name=error.name())
        else:
            HISTORY.note("sent", m=label_of(record.value()), place=[record.topic(), record.partition()], offset=record.offset())
            SENT.add(label_of(record.value()))

    patience = {"message.timeout.ms": 0, "request.timeout.ms": timeout_millis, "socket.timeout.ms": timeout_millis}
    producer, numbers = Producer(settings(by) | patience | {"enable.idempotence": True, "compression.type": codec}), itertools.count()
    while not CALM.wait(random.uniform(0, 0.1)):
        for _ in range(random.randint(1, 6)):
            key, payload, headers = compose(by, next(numbers))
            producer.produce(random.choice(TOPICS), payload, key, headers=headers, on_delivery=report)
        producer.poll(0)
    producer.flush()


def publish(client: pulsar.Client, by: str) -> None:
    """Pulsar's batches go between Kafka's."""

    def answered(label: str, result: pulsar.Result, _id: object) -> None:
        if result == pulsar.Result.Ok:
            HISTORY.note("sent", m=label)
            SENT.add(label)
        answers.release()

    answers, numbers = threading.Semaphore(0), itertools.count()
    producers = [persist(partial(client.create_producer, f"{NAMESPACE}/{topic}-partition-0", batching_enabled=True, send_timeout_millis=0)) for topic in TOPICS]
    while not CALM.wait(random.uniform(0, 0.4)):
        producer, count = random.choice(producers), random.randint(1, 6)
        for key, payload, headers in (compose(by, next(numbers)) for _ in range(count)):
            producer.send_async(payload, partial(answered, label_of(payload)), partition_key=key, properties=headers)
        for _ in range(count):
            answers.acquire()


def commit(consumer: Consumer, group: str, offsets: dict[tuple[str, int], int]) -> None:
    began, confirmed = now(), set()
    HISTORY.note("commit", group=group, began=began, offsets=[[*place, offset] for place, offset in offsets.items()])
    with contextlib.suppress(KafkaException):
        answers = consumer.commit(offsets=[TopicPartition(*place, offset) for place, offset in offsets.items()], asynchronous=False)
        confirmed = {(answer.topic, answer.partition) for answer in answers if not answer.error}
    HISTORY.note("committed", group=group, began=began, offsets=[[*place, offsets[place]] for place in confirmed])


def belong(group: str, seconds: float) -> None:
    """One member, which leaves after this time unless the faults are over."""

    def forget(_consumer: Consumer, partitions: list[TopicPartition]) -> None:
        for partition in partitions:
            runs.pop((partition.topic, partition.partition), None)
            unsaved.pop((partition.topic, partition.partition), None)

    runs: dict[tuple[str, int], int] = defaultdict(RUNS.__next__)
    unsaved: dict[tuple[str, int], int] = {}
    topics, assignor = GROUPS[group]
    consumer = consumer_for(group, group, partition_assignment_strategy=assignor, debug="metadata", logger=Refusals(group))
    leaves, saves = time.monotonic() + seconds, 0.0
    consumer.subscribe(list(topics), on_revoke=forget, on_lost=forget)
    while time.monotonic() < leaves or CALM.is_set():
        if (record := consumer.poll(0.1)) is not None and record.error():
            complain(group, record.error())
        elif record is not None:
            take(group, runs[place := (record.topic(), record.partition())], record)
            unsaved[place] = record.offset() + 1
        if unsaved and time.monotonic() > saves:
            commit(consumer, group, dict(unsaved))
            unsaved.clear()
            saves = time.monotonic() + random.uniform(0, 0.5)
    consumer.close()


def come_and_go(group: str) -> None:
    while True:
        belong(group, random.uniform(10, 60))


def ask(consumer: Consumer, group: str) -> None:
    began, places = now(), [TopicPartition(*place) for place in PLACES]
    offsets = [[answer.topic, answer.partition, answer.offset] for answer in consumer.committed(places, 5) if not answer.error]
    HISTORY.note("told", group=group, began=began, offsets=offsets)


def watch(group: str) -> None:
    """It is no member, and asks for the group's offsets as a monitor of lags does."""
    consumer = consumer_for(f"monitor-{group}", group)
    while True:
        persist(partial(ask, consumer, group))
        consumer.poll(random.uniform(0, 0.4))


def read(by: str, namespace: str, places: list[tuple[str, int]], stops: bool) -> None:
    consumer, unfinished, run = consumer_for(by, by, namespace, enable_partition_eof=stops), set(places), next(RUNS)
    persist(lambda: [consumer.list_topics(timeout=5).topics[topic] for topic, _ in places])  # Another recorder may have yet to create it.
    consumer.assign([TopicPartition(*place, confluent_kafka.OFFSET_BEGINNING) for place in places])
    while unfinished:
        if (record := consumer.poll(0.2)) is None:
            continue
        if not record.error():
            take(by, run, record)
        elif record.error().code() == KafkaError._PARTITION_EOF:
            unfinished.discard((record.topic(), record.partition()))
        else:
            complain(by, record.error())


def read_with_pulsar(client: pulsar.Client, place: tuple[str, int]) -> None:
    """Up to a message of its own, since this client may make up the answer that there is no more."""

    def attempt() -> list[pulsar.Message]:
        topic, end = f"{NAMESPACE}/{place[0]}-partition-{place[1]}", f"end {next(RUNS)}".encode()
        client.create_producer(topic).send(end)
        reader = client.create_reader(topic, pulsar.MessageId.earliest)
        return list(itertools.takewhile(lambda message: message.data() != end, iter(partial(reader.read_next, 20_000), None)))

    for message in (message for message in persist(attempt) if not message.data().startswith(b"end ")):
        HISTORY.note("crossed", m=label_of(message.data()), crc=digest(message.partition_key(), message.data(), message.properties()), place=place)


def read_back() -> None:
    readers = [start(read, "log", NAMESPACE, PLACES, True)]
    readers += [start(read, "mirror-log", namespace, [(topic, 0)], True) for namespace, topic in MIRRORED]
    for reader in readers:
        reader.join()
    client = connect(ORDERS, "fast")
    for reader in [start(read_with_pulsar, client, place) for place in PLACES]:
        reader.join()
    HISTORY.note("end")


def await_groups(senders: list[threading.Thread]) -> None:
    for sender in senders:
        sender.join()
    while not all(GOT[by] >= SENT for by in GROUPS):
        time.sleep(0.2)
    HISTORY.note("done")


def main() -> None:
    admin = confluent_kafka.admin.AdminClient(settings("admin"))
    for creation in admin.create_topics([confluent_kafka.admin.NewTopic(topic, PARTITIONS) for topic in TOPICS]).values():
        creation.result()
    senders = [start(produce, "patient", "none", 30_000), start(produce, "hasty", "lz4", 1500), start(produce, "packer", "zstd", 4000)]
    start(await_groups, [*senders, start(publish, connect(ORDERS, "fast"), "pulsar")])
    for group, (topics, _) in GROUPS.items():
        for job in [come_and_go] if FEED in topics else [come_and_go, come_and_go, watch]:
            start(job, group)
    HISTORY.note("ready")
    for namespace, topic in MIRRORED:
        start(read, "mirror", namespace, [(topic, 0)], False)
    sys.stdin.readline()
    CALM.set()
    if sys.stdin.readline():
        start(read_back)
        sys.stdin.readline()
    os._exit(0)


if __name__ == "__main__":
    main()
