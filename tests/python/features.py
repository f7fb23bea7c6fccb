"""One scenario for each method. To show that something does not come, each checks what comes next."""

import datetime
import json
import pathlib
import queue
import random
import re
import time

import pulsar
from pulsar import CompressionType, ConsumerType, MessageId, schema

from common import LOGGER, PATIENCE_MS, eventually, expect, fresh_topic, publish, shards_moved, subscribe


class Ship(schema.Record):
    name = schema.String(required=True)


class Vessel(schema.Record):
    name = schema.String(required=True)


class ShipWithoutAName(schema.Record):
    tonnage = schema.Integer(required=True)


def refused(expected, action):
    try:
        action()
    except expected:
        return
    raise AssertionError(f"succeeded, but should have met {expected.__name__}")


class Features:
    def __init__(self, client):
        self.client = client

    def compressed_batches_arrive_in_order(self):
        for compression in CompressionType.__members__.values():
            topic = fresh_topic()
            producer = self.client.create_producer(topic, batching_enabled=True, compression_type=compression)
            for number in range(100):
                producer.send_async(b"%d" % number, None)
            producer.flush()
            expect(subscribe(self.client, topic).receive, range(100))

    def acks_leave_their_holes(self):
        topic = fresh_topic()
        producer, consumer = self.client.create_producer(topic), subscribe(self.client, topic)
        publish(producer, range(6))
        for message in expect(consumer.receive, range(6))[::2]:
            consumer.acknowledge(message)
        consumer.close()
        publish(producer, [6])
        expect(subscribe(self.client, topic).receive, [1, 3, 5, 6])

    def a_reader_starts_and_seeks_where_it_asks(self):
        topic = fresh_topic()
        ids = publish(self.client.create_producer(topic), range(10))
        reader = self.client.create_reader(topic, ids[4])
        expect(reader.read_next, range(5, 10))
        assert not reader.has_message_available()
        reader.seek(MessageId.earliest)
        expect(reader.read_next, range(10))

    def a_restarted_producer_is_not_taken_for_a_duplicate(self):
        topic = fresh_topic()
        for first in (0, 10, 20):
            producer = self.client.create_producer(topic, producer_name="crane", batching_enabled=True)
            for number in range(first, first + 10):
                producer.send_async(b"%d" % number, None)
            producer.flush()
            producer.close()
        expect(subscribe(self.client, topic).receive, range(30))

    def negative_acks_end_in_the_dead_letter_topic(self):
        topic, dead = fresh_topic(), fresh_topic()
        policy = pulsar.ConsumerDeadLetterPolicy(max_redeliver_count=2, dead_letter_topic=dead)
        consumer = subscribe(
            self.client, topic, ConsumerType.Shared, dead_letter_policy=policy, negative_ack_redelivery_delay_ms=1
        )
        publish(self.client.create_producer(topic), [7])
        for redeliveries in range(3):
            [message] = expect(consumer.receive, [7])
            assert message.redelivery_count() == redeliveries
            consumer.negative_acknowledge(message)
        expect(subscribe(self.client, dead).receive, [7])

    def a_delayed_message_is_never_early(self):
        topic = fresh_topic()
        consumer = subscribe(self.client, topic, ConsumerType.Shared)
        due = time.time() + 1.5
        self.client.create_producer(topic).send(b"7", deliver_after=datetime.timedelta(seconds=1.51))
        expect(consumer.receive, [7])
        assert time.time() >= due

    def a_chunked_message_arrives_whole(self):
        topic, payload = fresh_topic(), random.randbytes(12_000_000)
        self.client.create_producer(topic, chunking_enabled=True).send(payload)
        assert subscribe(self.client, topic).receive(PATIENCE_MS).data() == payload

    def an_exclusive_producer_keeps_others_out(self):
        topic, exclusive = fresh_topic(), pulsar.ProducerAccessMode.Exclusive
        holder = self.client.create_producer(topic, access_mode=exclusive)
        refused(pulsar.ProducerFenced, lambda: self.client.create_producer(topic, access_mode=exclusive))
        publish(holder, [0])

    def a_pattern_finds_its_topics(self):
        prefix = fresh_topic()
        for number, suffix in enumerate(["-a", "-b", "_other"]):
            publish(self.client.create_producer(prefix + suffix), [number])
        consumer = subscribe(self.client, re.compile(prefix + "-.*"))
        assert {int(consumer.receive(PATIENCE_MS).data()) for _ in range(2)} == {0, 1}

    def typed_messages_arrive_and_an_incompatible_schema_is_refused(self):
        for encoding in (schema.AvroSchema, schema.JsonSchema):
            topic = fresh_topic()
            self.client.create_producer(topic, schema=encoding(Ship)).send(Ship(name="Ada"))
            consumer = subscribe(self.client, topic, schema=encoding(Ship))
            assert consumer.receive(PATIENCE_MS).value().name == "Ada"
            other = encoding(ShipWithoutAName)
            refused(pulsar.IncompatibleSchema, lambda: self.client.create_producer(topic, schema=other))

    def a_record_may_be_renamed(self):
        topic = fresh_topic()
        self.client.create_producer(topic, schema=schema.AvroSchema(Vessel)).send(Vessel(name="Ada"))
        consumer = subscribe(self.client, topic, schema=schema.AvroSchema(Ship))
        assert consumer.receive(PATIENCE_MS).value().name == "Ada"

    def each_key_stays_with_one_consumer(self):
        topic, keys = fresh_topic(), queue.Queue()
        note = lambda consumer, message: keys.put((message.partition_key(), consumer.consumer_name()))
        consumers = [subscribe(self.client, topic, ConsumerType.KeyShared, message_listener=note) for _ in range(2)]
        producer = self.client.create_producer(topic)
        for number in range(60):
            producer.send(b"", partition_key=str(number % 20))
        pairs = {keys.get(timeout=PATIENCE_MS / 1000) for _ in range(60)}
        assert len(pairs) == 20 and len({name for _, name in pairs}) == len(consumers), pairs

    def an_ack_timeout_brings_back_the_messages_of_every_topic(self):
        topics = [fresh_topic() for _ in range(3)]
        for number, topic in enumerate(topics):
            publish(self.client.create_producer(topic), [number])
        moves_before = shards_moved()
        consumer = subscribe(self.client, topics, ConsumerType.Shared, unacked_messages_timeout_ms=10_000)
        # For each message, the redelivery count of each of its deliveries. Only a timeout raises that count.
        counts = {0: [], 1: [], 2: []}
        while not all(any(history) for history in counts.values()):
            message = consumer.receive(PATIENCE_MS)
            counts[int(message.data())].append(message.redelivery_count())
            assert len(counts[int(message.data())]) <= 4, counts
        # A shard may be taken over meanwhile. Its new owner delivers at once, and counts from 0 again.
        moves = max(history.count(0) for history in counts.values()) - 1
        if moves == 0:
            assert counts == {0: [0, 1], 1: [0, 1], 2: [0, 1]}, counts
        eventually(f"moved shards account for {counts}", lambda: shards_moved() - moves_before >= moves)
        for history in counts.values():
            assert history[0] == 0, counts
            assert all(later in (0, earlier + 1) for earlier, later in zip(history, history[1:])), counts

    def a_gateway_may_pass_on_each_trucks_own_counter(self):
        topic = fresh_topic()
        producer = self.client.create_producer(topic)
        for number in range(200):
            producer.send(b"%d" % number, sequence_id=number // 10)
        publish(producer, [-1])
        expect(subscribe(self.client, topic).receive, [*range(200), -1])

    def producers_come_and_go(self):
        topic = fresh_topic()
        for number in range(10):
            producer = self.client.create_producer(topic, producer_name="crane")
            assert producer.last_sequence_id() == -1, "the name of a closed producer is remembered"
            publish(producer, [number])
            producer.close()
        expect(subscribe(self.client, topic).receive, range(10))

    def a_client_may_look_up_over_http(self):
        ready_url = json.loads(pathlib.Path("cluster.json").read_text())["nodes"][-1]["ready_url"]
        client = pulsar.Client(ready_url.removesuffix("/ready"), logger=LOGGER)
        topic = fresh_topic()
        publish(client.create_producer(topic), [7])
        expect(subscribe(client, topic).receive, [7])
        client.close()

    def a_partitioned_topic_spreads_its_messages(self):
        topic = "three-partitions"
        publish(self.client.create_producer(topic), range(30))
        consumer = subscribe(self.client, topic)
        messages = [consumer.receive(PATIENCE_MS) for _ in range(30)]
        assert sorted(int(message.data()) for message in messages) == list(range(30))
        assert len({message.topic_name() for message in messages}) == 3
        assert {message.message_id().partition() for message in messages} == {0, 1, 2}
