"""librdkafka, through confluent-kafka. As a program it has the commands and the output that kafka/trips.py describes."""

import itertools
import sys
import threading
import time
from pathlib import Path

sys.path += map(str, Path(__file__).resolve().parents[3].glob("target/tools/kafka/lib/*/site-packages"))
import confluent_kafka.admin
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

__all__ = ["Consumer", "KafkaError", "KafkaException", "Producer", "TopicPartition", "confluent_kafka"]


def produce(is_over, brokers, topic, codec):
    def report(error, stored):
        print(f"failed {error}" if error else f"stored {stored.partition()} {stored.offset()} {stored.value().decode()}", flush=True)

    producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True, "compression.type": codec})
    for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
        producer.produce(topic, str(number), f"truck-{number % 50}", on_delivery=report)
        if number % 5 == 0:
            producer.poll(0)
            time.sleep(0.002)
    producer.flush()


def consume(is_over, brokers, topic, group):
    consumer = Consumer({"bootstrap.servers": brokers, "group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False})
    consumer.subscribe([topic])
    while not is_over.is_set():
        records = consumer.consume(500, 0.1)
        for it in records:
            print(f"failed {it.error()}" if it.error() else f"read {it.partition()} {it.offset()} {it.value().decode()}", flush=True)
        if records:
            # It does not repeat a commit whose coordinator has died, and its last one is made as it closes.
            consumer.commit(asynchronous=True)
    try:
        consumer.commit(asynchronous=False)
    except KafkaException as error:
        if error.args[0].code() != KafkaError._NO_OFFSET:
            print(f"failed {error}", flush=True)
    consumer.close()


if __name__ == "__main__":
    over = threading.Event()
    threading.Thread(target=lambda: (sys.stdin.read(), over.set()), daemon=True).start()
    {"produce": produce, "consume": consume}[sys.argv[1]](over, *sys.argv[2:])
