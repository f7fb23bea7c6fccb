"""Large migrations. They judge only what arrives, and report how long it took."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pulsar
from freight import PATIENCE_MS, full
from sides import NAMESPACE, Wrong, must_migrate

TOPICS = 10_000


def on_each(side, topics, work):
    client = side.client()
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda topic: work(client, full(topic)), topics))
    client.close()


def many_topics(home, away):
    """On each side every topic gets a message, which its subscription must be sent first, and acks."""

    def use(client, topic):
        consumer, producer, payload = client.subscribe(topic, "s"), client.create_producer(topic), str(time.time()).encode()
        producer.send(payload)
        message = consumer.receive(PATIENCE_MS)
        if message.data() != payload:
            raise Wrong(f"{topic} is sent an old message again")
        consumer.acknowledge(message)
        producer.close(), consumer.close()

    home.make_namespace()
    home.must("POST", f"namespaces/{NAMESPACE}/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": -1})
    topics, seen = [f"truck-{number}" for number in range(TOPICS)], []
    on_each(home, topics, use)
    for source, target in (home, away), (away, home):
        began = time.monotonic()
        must_migrate("copy", source, target)
        copied = time.monotonic() - began
        pause = re.search(r"Finished after ([\d.]+) s", must_migrate("finish", source, target))[1]
        seen.append(f"to {target.name}, the copy took {copied:.0f} s and the pause {pause} s")
        on_each(target, topics, use)
    return f"{TOPICS} topics: {'; '.join(seen)}"


def many_bytes(home, away, topics=4, batches=2500):
    """Each batch has a hundred messages of 1,000 bytes."""

    def fill(client, topic):
        client.subscribe(topic, "s").close()
        producer = client.create_producer(topic, batching_enabled=True, batching_max_messages=100, batching_max_publish_delay_ms=1000, block_if_queue_full=True)
        for number in range(100 * batches):
            producer.send_async(b"%999d" % number, None)
        producer.flush()

    def drain(client, topic):
        consumer = client.subscribe(topic, "s", receiver_queue_size=5000, initial_position=pulsar.InitialPosition.Latest)
        for number in range(100 * batches):
            if int((message := consumer.receive(PATIENCE_MS)).data()) != number:
                raise Wrong(f"{topic} lacks message {number} at its place")
        consumer.acknowledge_cumulative(message)
        consumer.close()

    home.make_namespace()
    names, seen = [f"scans-{number}" for number in range(topics)], []
    for source, target in (home, away), (away, home):
        on_each(source, names, fill)
        seconds, megabytes = map(float, re.search(r"had ([\d.]+) s ago.*\(([\d.]+) MB", must_migrate("copy", source, target)).groups())
        pause = re.search(r"Finished after ([\d.]+) s", must_migrate("finish", source, target))[1]
        seen.append(f"to {target.name}, {megabytes:.0f} MB at {megabytes / seconds:.0f} MB/s, and a pause of {pause} s with all of it owed")
        on_each(target, names, drain)
    return "; ".join(seen)
