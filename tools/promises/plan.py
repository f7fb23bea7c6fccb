"""Draws a run's cluster, topics and actors from its seed. README.md explains an actor's fields."""

import itertools
import random

LANGUAGES = ("java", "python", "go")
TTL_SECONDS, RETENTION_SECONDS, PARTITIONS = 6, 20, (2, 5)
SECURED = ("tls", "gateway")
FEEDS = ("persistent://check/main/plain-*", "persistent://check/main/chunks*")


class Plan:
    def __init__(self, seed, scenario, seconds):
        self.random, self.actors, self.topics = random.Random(f"{seed} {scenario}"), [], {}
        self.seconds, self.turns = seconds, {}
        self.feed_actors = []
        draw = self.random.choice
        self.shape = dict(meta=3, storage=draw([5, 5, 6]), brokers=3, threads=draw([1, 2]), shards=draw([8, 16, 64, 1024]))
        if scenario in ("moves", "self-test") or "question" in scenario:
            self.shape["shards"] = 1024  # A deposed owner can give a stale answer only in a shard that nobody is writing to.
        self.settings = ["storage:journal_bytes=33554432", "storage:reserve_bytes=33554432", "storage:repair_after_seconds=5"]
        self.settings += draw([[], ["broker:roll_bytes=2000000"], ["broker:roll_age_seconds=30"], ["broker:roll_bytes=100000"]])
        if "gateway" in scenario or "rack" in scenario:
            self.shape |= dict(storage=6, racks=3)
        if scenario == "wide":
            self.shape["storage"] = 40  # A lane calls only its seats and 24 spares.
        self.has_bucket = any(word in scenario for word in ("bucket", "hand-over", "gateway"))
        if self.has_bucket:
            self.archive()
        self.probes()
        self.ordinary()
        self.special()
        if scenario.startswith(("known", "self-test")):
            self.known()
        self.front = scenario if scenario in ("tls", "proxy") else "gateway" if "gateway" in scenario else None
        self.rust()
        self.chunks()
        self.rewinds()
        if scenario == "moves":
            self.seeking_readers()
            self.seeks_into_entries()
        self.feeds()

    def archive(self):
        """Each shard uploads a generation every few seconds, and the disks soon let it go."""
        self.shape["shards"] = self.random.choice([8, 16])
        self.settings += ["broker:bucket_seconds=3", f"broker:generations_on_disk={self.random.choice([1, 8])}"]

    def turn(self, what, choices):
        """Takes the choices in turn, so that each comes up."""
        return next(self.turns.setdefault(what, itertools.cycle(self.random.sample(choices, len(choices)))))

    def topic(self, kind, name, namespace="main", domain="persistent"):
        name = f"{domain}://check/{namespace}/{name}"
        self.topics[name] = kind
        return name

    def add(self, kind, topic, language=None, **fields):
        language = language or self.turn(kind, LANGUAGES)
        name = f"{kind[0].upper()}-{language}{len(self.actors)}"
        client = self.random.choice(["fast-a", "fast-b", "stock"])
        actor = dict(kind=kind, name=name, language=language, client=client, topic=topic, seed=self.random.getrandbits(40)) | fields
        self.actors.append({key: value for key, value in actor.items() if value is not None})
        return self.actors[-1]

    def producer(self, topic, rate, language=None, **fields):
        burst = self.random.choice([1, 1, 4, 30])
        usual = dict(size=[10, 600], burst=[1, 2 * burst], every=[0, 2 * burst / rate], keys=[f"k{n}" for n in range(12)])
        actor = self.add("producer", topic, language, **usual | fields)
        if actor.get("batch"):
            actor["keys"] = [actor["name"].lower()]  # Key_Shared hands out a batch whole, by one key.
        return actor

    def subscription(self, topic, type, consumers=1, language=None, **fields):
        name = f"{type.lower()}-{len(self.actors)}"
        for _ in range(consumers):
            usual = dict(ack="individual", receipts=self.random.random() < 0.7, batch_index=self.random.random() < 0.6)
            usual |= dict(queue=self.random.choice([10, 200, 1000]), session=self.random.choice([None, [3, 25]]), away=[0, 4])
            actor = self.add("consumer", topic, language, subscription=name, type=type, **usual | fields)
            if actor["language"] == "go" and actor["receipts"]:
                actor["queue"] = 5000  # It grants more permits than a small queue has room for, and then waits for itself.

    def probes(self):
        """Steady traffic from clients that give up on a silent broker within 2 s. It shows when a topic stops."""
        for number in range(12):
            topic = self.topic("probe", f"probe-{number}")
            self.producer(topic, 5, "java", client="fast-probe", burst=[1, 1], every=[0.1, 0.3], timeout=0)
            self.subscription(topic, "Failover", 1, "java", client="fast-probe", session=None, receipts=True)

    def ordinary(self):
        """A few busy topics and many quiet ones."""
        for number in range(16):
            topic, rate, chance = self.topic("plain", f"plain-{number}"), 150 / (number + 1) ** 1.5, lambda odds: self.random.random() < odds
            for index in range(3 if number < 4 else 2):
                fields = dict(batch=chance(0.5), compress=chance(0.2), timeout=self.random.choice([0, 0, 3, 30]), away=[0, 3])
                fields |= dict(session=self.random.choice([None, [2, 20]]), producer_name=f"named-{index}" if chance(0.5) else None)
                if chance(0.35):
                    fields |= dict(sequence=self.turn("sequence", ["constant", "falling", "random", "clock"]), timeout=0, batch=False)
                self.producer(topic, rate / 2, **fields)
            for _ in range(2):
                match self.turn("type", ["Exclusive", "cumulative", "Failover", "Shared", "Key_Shared"]):
                    case "Exclusive":
                        self.subscription(topic, "Exclusive", hole=self.random.choice([None, 7, 40]), ask=[1, 4])
                    case "cumulative":
                        self.subscription(topic, self.random.choice(["Exclusive", "Failover"]), ack="cumulative")
                    case "Failover":
                        self.subscription(topic, "Failover", 2)
                    case "Shared":
                        self.subscription(topic, "Shared", 3, hole=self.random.choice([None, 30]), nack=0.02)
                    case "Key_Shared":
                        self.subscription(topic, "Key_Shared", 3)
            self.add("reader", topic, ask=[0.1, 1] if number > 3 else [2, 5], session=[10, 40] if number % 2 else None, away=[0, 3])

    def special(self):
        topic = self.topic("plain", "seek")
        self.producer(topic, 10, timeout=0)
        self.producer(topic, 10, timeout=0)
        for language in LANGUAGES:
            self.subscription(topic, "Exclusive", 1, language, seek=[2, 6], inclusive=True, session=None)

        topic = self.topic("latest", "quiet")
        self.producer(topic, 0.3, "java", client="fast-a", burst=[1, 1], every=[1, 5], timeout=0)
        for language in LANGUAGES:
            self.add("reader", topic, language, latest=True, session=[4, 10])
            self.add("consumer", topic, language, latest=True, session=[4, 10], type="Exclusive")

        topic = self.topic("delay", "delay")
        for language in LANGUAGES:
            self.producer(topic, 5, language, delayed=0.6, delay=[0.1, 12])
        self.subscription(topic, "Shared", 3)
        self.subscription(topic, "Key_Shared", 2)

        topic = self.topic("large", "large")
        self.producer(topic, 1, size=[1_000_000, 5_200_000], burst=[1, 1], every=[5, 25], window=1, timeout=0)
        for language in "java", "go":
            self.producer(topic, 1, language, size=[20_000, 120_000], chunk_bytes=10_000, burst=[1, 3], every=[0.5, 2], window=4, timeout=0)
        self.subscription(topic, "Exclusive", 1, "java", queue=200)
        self.subscription(topic, "Shared", 2, "java", queue=200)

        topic = self.topic("exclusive", "exclusive")
        for language in LANGUAGES:
            access = "WaitForExclusive" if language == "java" else "Exclusive"
            self.producer(topic, 20, language, access=access, session=[2, 10], away=[0, 1], timeout=0)

        topic = self.topic("deduplicated", "numbers", "deduplicated")
        for language in LANGUAGES:
            self.producer(topic, 10, language, producer_name=language, sequence="count", rewind=True, session=[1, 8], timeout=0)

        topic = self.topic("ttl", "expiring", "ttl")
        self.producer(topic, 10, "java", burst=[1, 1], every=[0.05, 0.15], client="fast-a")
        for language in LANGUAGES:
            self.subscription(topic, "Exclusive", 1, language, session=[1, 3], away=[4, 12])

        topic = self.topic("retention", "trimmed", "retention")
        self.producer(topic, 10, "java", size=[2000, 10_000], timeout=0)
        self.subscription(topic, "Exclusive", 1, "java", session=[3, 6], away=[30, 70])

        topic = self.topic("reborn", "reborn", "reborn")
        self.producer(topic, 10, "java", burst=[1, 1], every=[0.05, 0.15], client="fast-a")
        self.add("reader", topic, "java", session=[1, 3], client="fast-a")

        topic = self.topic("partitioned", "parts")
        for language in LANGUAGES:
            self.producer(topic, 10, language, partitioned=True, batch=language == "go", session=[10, 30])
        self.subscription(topic, "Failover", 2, "java", partitioned=True)
        self.subscription(topic, "Shared", 2, "go", partitioned=True)

        for number in range(12):
            self.producer(self.topic("pattern", f"new-{number}", "pattern"), 10, start=self.random.uniform(0, self.seconds), count=20)
        for language in LANGUAGES:
            self.subscription(None, "Shared", 1, language, pattern="persistent://check/pattern/new-.*", session=None)

        topic = self.topic("non-persistent", "fleeting", domain="non-persistent")
        self.producer(topic, 10, "java")
        for language in LANGUAGES:
            self.subscription(topic, "Exclusive", 1, language, session=[2, 8], away=[1, 3], receipts=False)

    def known(self):
        """The requests behind the rarer findings of journal/promise-check.md."""
        topic = self.topic("plain", "same-id-and-timeouts")
        for language in LANGUAGES:
            self.producer(topic, 5, language, sequence="constant", timeout=1, client="stock")
        topic = self.topic("plain", "often-unloaded")
        self.producer(topic, 300, "go", sequence="constant", timeout=0, client="alone", size=[10, 20], burst=[2, 6], every=[0.005, 0.015])
        self.seeking_readers()

    def seeking_readers(self):
        topic = self.topic("plain", "reader-seek")
        self.producer(topic, 0.5, "java", burst=[1, 1], every=[1, 5], timeout=0)
        for language in LANGUAGES:
            self.add("reader", topic, language, seek=[0.5, 2], inclusive=True)

    def rust(self):
        """pulsar-rs has topics of its own, and reads the other clients' batches there too."""
        for number in range(3):
            topic = self.topic("plain", f"rust-{number}")
            self.producer(topic, 15, "rust", client="stock", session=[None, [2, 20]][number % 2], away=[0, 2])
            self.producer(topic, 15, LANGUAGES[number], batch=True, timeout=0)
            usual = dict(language="rust", client="stock", receipts=False)
            self.subscription(topic, "Exclusive", hole=[None, 20, None][number], ack="cumulative" if number == 2 else "individual", **usual)
            self.subscription(topic, ["Failover", "Shared", "Key_Shared"][number], 2, nack=0.02 * (number == 1), **usual)
            self.add("reader", topic, "rust", client="stock", session=[None, [10, 40]][number % 2], away=[0, 3])

    def chunks(self):
        """Interleaved chunked messages, for every client that can join them."""
        topic = self.topic("large", "chunks")
        for language in "java", "go":
            self.producer(topic, 1, language, size=[500, 6000], chunk_bytes=1000, burst=[1, 3], every=[0.2, 1], window=4, timeout=0)
        for language in LANGUAGES:
            self.subscription(topic, "Exclusive", 1, language, queue=200)
            self.add("reader", topic, language, session=[10, 40], away=[0, 3])
        self.subscription(topic, "Failover", 1, "java", queue=200, ack="cumulative")
        self.subscription(topic, "Shared", 3, queue=200, nack=0.05)
        self.subscription(topic, "Key_Shared", 2, "java", queue=200)

    def rewinds(self):
        """Ordered consumers that give messages back, and queues of one, on a topic with batches."""
        topic = self.topic("plain", "rewinds")
        for language in LANGUAGES:
            self.producer(topic, 4, language, batch=language != "go", timeout=0)
        for language in LANGUAGES:
            self.subscription(topic, self.random.choice(["Exclusive", "Failover"]), 1, language, nack=0.02)
            self.subscription(topic, "Exclusive", 1, language, queue=1, receipts=False)
            self.add("reader", topic, language, queue=1, ask=[0.5, 2], session=[20, 60], away=[0, 3])

    def seeks_into_entries(self):
        """Readers seek to messages that are a part of one entry, or are made of several."""
        batches, chunks = self.topic("plain", "seek-batches"), self.topic("large", "seek-chunks")
        self.producer(batches, 2, "java", batch=True, burst=[2, 6], every=[1, 3], timeout=0)
        self.producer(chunks, 1, "java", size=[500, 4000], chunk_bytes=1000, burst=[1, 1], every=[0.5, 2], window=4, timeout=0)
        for topic, language in itertools.product((batches, chunks), LANGUAGES):
            self.add("reader", topic, language, seek=[0.5, 2], inclusive=True)

    def feeds(self):
        """Each language has a service on the ordinary topics, and one on the chunks. Their IDs are a feed's, so `feeds.py` judges them."""
        first = len(self.actors)
        for language in LANGUAGES:
            usual = dict(client="fast-feed", queue=200, session=self.random.choice([None, [20, 60]]))
            self.subscription(FEEDS[0], self.turn("feed", ["Failover", "Key_Shared"]), 2, language, **usual)
            self.subscription(FEEDS[1], "Failover", 1, language, **usual)
        self.actors, self.feed_actors = self.actors[:first], self.actors[first:]

    def to_json(self):
        return dict(front=self.front, has_bucket=self.has_bucket, shape=self.shape, settings=self.settings, topics=self.topics, actors=self.actors, feed_actors=self.feed_actors)


def members(topics, topic, partitions=PARTITIONS[1]):
    """The topics that hold a name's messages."""
    return [f"{topic}-partition-{number}" for number in range(partitions)] if topics[topic] == "partitioned" else [topic]


def subscriptions(plan):
    """For each subscription's name: its first consumer, and the topics that it covers."""
    found = {}
    for actor in plan["actors"]:
        if "subscription" in actor:
            covered = [topic for topic, kind in plan["topics"].items() if kind == "pattern"] if "pattern" in actor else [actor["topic"]]
            found.setdefault(actor["subscription"], (actor, covered))
    return found


def feed_subscriptions(plan):
    """For each subscription of a feed, that feed's sources."""
    actors = plan.get("feed_actors", [])
    return {actor["subscription"]: [topic for topic in plan["topics"] if topic.startswith(actor["topic"][:-1])] for actor in actors}
