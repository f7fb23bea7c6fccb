"""Numbers that flow through several topics while the harness kills brokers."""

import threading
import time

import pulsar

from common import eventually, expect, fresh_topic, subscribe

TOPICS = 12
MOST_IN_FLIGHT = 20
PER_ADVANCE = 50


class Flow:
    """One topic's producer and consumer."""

    def __init__(self, client, batching):
        self.topic = fresh_topic()
        self.sent = self.acknowledged = self.received = 0
        self.breaches = []
        self.consumer = subscribe(client, self.topic, pulsar.ConsumerType.Failover, message_listener=self.on_message)
        self.producer = client.create_producer(self.topic, send_timeout_millis=0, batching_enabled=batching)

    def tick(self):
        if self.sent - self.acknowledged < MOST_IN_FLIGHT:
            self.producer.send_async(b"%d" % self.sent, self.on_receipt)
            self.sent += 1

    def on_receipt(self, result, _):
        if result != pulsar.Result.Ok:
            self.breaches.append(f"a send failed: {result}")
        self.acknowledged += 1

    def on_message(self, consumer, message):
        number = int(message.data())
        if number > self.received:
            self.breaches.append(f"{number} came when {self.received} was next")
        self.received = max(self.received, number + 1)
        consumer.acknowledge(message)

    def has_reached(self, goal):
        assert not self.breaches, self.breaches
        return min(self.acknowledged, self.received) >= goal


class Stream:
    def __init__(self, client):
        self.client = client
        self.stopping = threading.Event()
        self.flows = [Flow(client, batching=index % 2 == 1) for index in range(TOPICS)]
        self.pump = threading.Thread(target=self._pump)
        self.pump.start()

    def _pump(self):
        while not self.stopping.is_set():
            for flow in self.flows:
                flow.tick()
            time.sleep(0.003)

    def _await(self, more):
        for flow, goal in [(flow, flow.sent + more) for flow in self.flows]:
            eventually(f"{flow.topic} reaches {goal}", lambda: flow.has_reached(goal))

    def advance(self):
        self._await(PER_ADVANCE)

    def finish(self):
        """Each topic must hold every number once, and nothing else."""
        self.stopping.set()
        self.pump.join()
        self._await(0)
        for flow in self.flows:
            reader = self.client.create_reader(flow.topic, pulsar.MessageId.earliest)
            expect(reader.read_next, range(flow.sent))
            assert not reader.has_message_available(), f"{flow.topic} holds more than was sent"
