"""A consumer, a reader and a producer whose first requests are told to try again."""

from concurrent.futures import ThreadPoolExecutor

import pulsar

from common import LOG, eventually, expect, fresh_topic, publish, subscribe


class Newcomers:
    def __init__(self, client):
        self.client = client

    def are_told_to_try_again(self):
        # Only the client's log shows a refusal that it means to retry.
        def refused():
            return {line.partition(" | ")[2] for line in LOG.read_text().splitlines() if "Temporary error in creating" in line}

        topic, pool = fresh_topic(), ThreadPoolExecutor(3)
        self.consumer = pool.submit(subscribe, self.client, topic)
        self.reader = pool.submit(self.client.create_reader, topic, pulsar.MessageId.earliest)
        self.producer = pool.submit(self.client.create_producer, topic)
        eventually("all three are refused", lambda: len(refused()) >= 3)

    def get_in(self):
        publish(self.producer.result(), range(3))
        expect(self.consumer.result().receive, range(3))
        expect(self.reader.result().read_next, range(3))
