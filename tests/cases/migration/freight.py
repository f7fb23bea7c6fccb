"""Applications with stock clients, and a record of what each subscription is owed, whichever cluster they use."""

import itertools
import random
import threading
import time

import pulsar
from pulsar.schema import Integer, JsonSchema, Record, String
from sides import NAMESPACE, Wrong

SHARED, FAILOVER = pulsar.ConsumerType.Shared, pulsar.ConsumerType.Failover
# Billing acks a prefix, routing acks at random, audit has acked everything, and archive nothing.
SUBSCRIPTIONS = {"billing": FAILOVER, "routing": SHARED, "audit": FAILOVER, "archive": FAILOVER}
TOPICS = ["scans", "parts", "manifests", "typed"]
CHUNKED_BYTES = 11 << 20
PATIENCE_MS = 60_000


def schema(version):
    fields = {"n": Integer(), **{f"added{index}": String() for index in range(version)}}
    return type("Scan", (Record,), fields)


def full(topic):
    return f"persistent://{NAMESPACE}/{topic}"


def number_of(message):
    return int(message.properties()["n"])


def by_entry(messages):
    entries = {}
    for message in messages:
        place = message.message_id()
        entries.setdefault((place.partition(), place.ledger_id(), place.entry_id()), []).append(message)
    return list(entries.values())


class Freight:
    def __init__(self, seed, splits_batches=True):
        self.splits_batches = splits_batches
        self.random, self.numbers, self.versions = random.Random(seed), itertools.count(), 0
        self.published = {topic: {} for topic in TOPICS}
        self.owed = {(topic, name): set() for topic in TOPICS for name in SUBSCRIPTIONS}

    def set_up(self, side):
        side.make_namespace()
        side.must("PUT", f"persistent/{NAMESPACE}/parts/partitions", 3)
        side.must("POST", f"namespaces/{NAMESPACE}/retention", {"retentionTimeInMinutes": 600, "retentionSizeInMB": -1})
        side.must("PUT", f"namespaces/{NAMESPACE}/schemaCompatibilityStrategy", "ALWAYS_COMPATIBLE")
        client = side.client()
        for topic, name in self.owed:
            client.subscribe(full(topic), name).close()
        client.close()

    def publish(self, side, count, chunked=2):
        """Returns once all have their receipts."""
        client, failures = side.client(), []
        waiting = {"block_if_queue_full": True, "send_timeout_millis": 0}
        batching = {"batching_enabled": True, "batching_max_messages": 70, "compression_type": pulsar.CompressionType.LZ4, **waiting}

        def send(producer, topic, content, number):
            self.published[topic][number] = content if isinstance(content, bytes) else producer._schema.encode(content)
            for name in SUBSCRIPTIONS:
                self.owed[topic, name].add(number)
            done = lambda result, _: result == pulsar.Result.Ok or failures.append(result)
            producer.send_async(content, done, properties={"n": str(number)}, partition_key=str(number % 7), event_timestamp=number + 1)

        producers = []
        for topic in ("scans", "parts"):
            pair = client.create_producer(full(topic), **waiting), client.create_producer(full(topic), **batching)
            producers += pair
            for number in itertools.islice(self.numbers, count):
                send(pair[number // 150 % 2], topic, self.random.randbytes(self.random.randrange(1, 400)), number)
        record = schema(self.versions)
        self.versions += 1
        producers.append(client.create_producer(full("typed"), schema=JsonSchema(record), **waiting))
        for number in itertools.islice(self.numbers, 20):
            send(producers[-1], "typed", record(n=number), number)
        for producer in producers:
            producer.flush()

        # Each has a connection of its own, so that the chunks of their messages are stored among each other.
        def send_large(work):
            own = side.client()
            producer = own.create_producer(full("manifests"), chunking_enabled=True, **waiting)
            for number, content in work:
                send(producer, "manifests", content, number)
            producer.flush()
            own.close()

        sizes = [[CHUNKED_BYTES, 10] * (chunked // 2) + [10] for _ in range(2)]
        senders = [threading.Thread(target=send_large, args=([(next(self.numbers), self.random.randbytes(size)) for size in each],)) for each in sizes]
        [sender.start() for sender in senders], [sender.join() for sender in senders]
        client.close()
        if failures:
            raise Wrong(f"sends have failed with {failures[:3]}")

    def work(self, side):
        """Each subscription takes all that it is owed, and acks its share. The newest messages come last, so a repeat shows."""
        client = side.client()
        for (topic, name), owed in self.owed.items():
            options = {"initial_position": pulsar.InitialPosition.Latest, "batch_index_ack_enabled": True, "receiver_queue_size": 200}
            consumer, came, left = client.subscribe(full(topic), name, SUBSCRIPTIONS[name], **options), [], set(owed)
            while left:
                try:
                    message = consumer.receive(PATIENCE_MS)
                except pulsar.Timeout:
                    raise Wrong(f"on {side.name}, {name} of {topic} misses {len(left)} of {len(owed)}, such as {min(left)}") from None
                if (number := number_of(message)) not in left:
                    raise Wrong(f"on {side.name}, {name} of {topic} is sent {number} again")
                self.check(topic, message)
                left.remove(number)
                came.append(message)
            units = [[it] for it in came] if self.splits_batches else by_entry(came)
            share = {"billing": units[: len(units) * 3 // 5], "routing": self.random.sample(units, len(units) * 3 // 5), "audit": units}
            for message in itertools.chain(*share.get(name, [])):
                consumer.acknowledge(message)
                owed.remove(number_of(message))
            consumer.close()
        client.close()
        if not self.splits_batches:
            side.save_acks()

    def check(self, topic, message):
        number = number_of(message)
        found = message.data(), message.partition_key(), message.event_timestamp()
        if found != (self.published[topic][number], str(number % 7), number + 1):
            raise Wrong(f"message {number} of {topic} has changed")

    def logs(self, side):
        """The numbers that a reader finds in each topic and partition, with the schema that each message names."""
        client, logs = side.client(), {}
        for topic in ["scans", "manifests", "typed", *(f"parts-partition-{index}" for index in range(3))]:
            reader, log = client.create_reader(full(topic), pulsar.MessageId.earliest), logs.setdefault(topic, [])
            while reader.has_message_available():
                message = reader.read_next(PATIENCE_MS)
                log.append((number_of(message), message.publish_timestamp(), message.schema_version()))
            reader.close()
        client.close()
        versions = {it["version"]: it["data"] for it in side.must("GET", f"schemas/{NAMESPACE}/typed/schemas")["getSchemaResponses"]}
        named = lambda version: version and versions[int.from_bytes(version.encode() if isinstance(version, str) else version, "big")]
        return {topic: [(*rest, named(version)) for *rest, version in log] for topic, log in logs.items()}


def publish_delayed(side):
    client = side.client()
    client.subscribe(full("later"), "timer", SHARED).close()
    producer = client.create_producer(full("later"))
    producer.send(b"tomorrow", deliver_at=int(time.time() * 1000) + 86_400_000)
    client.close()


def check_delayed(side):
    """The delayed message is still owed, and one that is published after it overtakes it."""
    client = side.client()
    client.create_producer(full("later")).send(b"now")
    consumer = client.subscribe(full("later"), "timer", SHARED)
    message = consumer.receive(PATIENCE_MS)
    consumer.acknowledge(message)
    consumer.close()
    client.close()
    backlog = side.must("GET", f"persistent/{NAMESPACE}/later/stats?getPreciseBacklog=true")["subscriptions"]["timer"]["msgBacklog"]
    if (message.data(), backlog) != (b"now", 1):
        raise Wrong(f"on {side.name}, {message.data()} comes first, and {backlog} delayed messages wait")
