"""A scripted client, for questions that must come at one exact moment. It records what it is told, and judges nothing."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import wire
from wire import ACK, FLOW, MESSAGE, PRODUCER, PRODUCER_SUCCESS, SEND_RECEIPT, SUBSCRIBE, SUCCESS, frame

CLOSE_CONSUMER, REDELIVER, SEEK, LAST_ID, LAST_ID_ANSWER, ACK_RECEIPT = 16, 20, 28, 29, 30, 38
ANSWERS = {SUCCESS: "success", PRODUCER_SUCCESS: "success", SEND_RECEIPT: "receipt", MESSAGE: "message", LAST_ID_ANSWER: "last", ACK_RECEIPT: "saved"}
FROM_MEMORY = ("the last ID", "new permits", "a redelivery")
SHARED = 1
REBUFFS = (wire.Refused, OSError)


def subscribe(topic, name, type=0, durable=True, earliest=True):
    return frame(SUBSCRIBE, (1, topic), (2, name), (3, type), (4, 1), (5, 1), (8, int(durable)), (13, int(earliest)))


def ack(id, cumulative=False):
    return frame(ACK, (1, 1), (2, int(cumulative)), (3, wire.encode((1, id[0]), (2, id[1]))), (8, 9))


def id_of(encoded):
    return [wire.decode(encoded).get(field, 0) for field in (1, 2)]


def is_yes(reply):
    return reply.kind in ANSWERS and not (reply.kind == ACK_RECEIPT and 4 in reply.fields)


class Witness(contextlib.ExitStack):
    """Its connections end with it. Unless its thread has joined the clients' group, no firewall applies to them."""

    def __init__(self, cluster, random):
        super().__init__()
        self.cluster, self.random, self.numbers = cluster, random, itertools.count()

    def connect(self, port):
        return self.enter_context(wire.Connection(port, self.cluster.tls, self.cluster.token))

    def broker_at(self, port):
        return next(name for name in self.cluster.brokers if port in self.cluster.nodes[name]["ports"])

    def owner(self, topic, avoiding=None):
        """The port that some broker names."""
        asked = self.random.choice([name for name in self.cluster.brokers if name != avoiding])
        with wire.Connection(self.cluster.nodes[asked]["ports"][0], self.cluster.tls, self.cluster.token) as connection:
            port = connection.lookup(topic)
        if self.broker_at(port) == avoiding:
            raise wire.Refused("the topic has not moved yet")
        return port

    def attach(self, topic, request, answer, avoiding=None, seconds=20):
        """A connection on which the topic's owner has granted the request."""
        deadline = time.monotonic() + seconds
        while True:
            try:
                with contextlib.ExitStack() as failing:
                    connection = failing.enter_context(self.connect(self.owner(topic, avoiding)))
                    connection.granted = connection.expect(answer, request)
                    failing.pop_all()
                    return connection
            except REBUFFS:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def producer(self, topic, **options):
        return self.attach(topic, frame(PRODUCER, (1, topic), (2, 1), (3, 1)), PRODUCER_SUCCESS, **options)

    def send(self, producer, label):
        return wire.message(producer.granted[2], next(self.numbers), label.encode())

    def publish(self, topic, *labels, **options):
        """Returns their IDs."""
        with self.producer(topic, **options) as producer:
            return [id_of(producer.expect(SEND_RECEIPT, self.send(producer, label))[3]) for label in labels]

    def read(self, topic, subscription, is_expected):
        """What a subscription is sent, or a reader if there is no name. A subscription that was lost begins at the end."""
        request = subscribe(topic, subscription or "reader", durable=bool(subscription), earliest=not subscription)
        for _ in range(10):
            with self.attach(topic, request, SUCCESS) as consumer, contextlib.suppress(ConnectionError):
                consumer.write(frame(FLOW, (1, 1), (2, 1000)))
                replies = []
                for seconds_left in reversed(range(16)):
                    replies += consumer.read_for(1)
                    labels = [reply.payload.decode() for reply in replies if reply.kind == MESSAGE]
                    if any(reply.kind == CLOSE_CONSUMER for reply in replies):
                        break
                    if is_expected(labels) or not seconds_left:
                        return labels
        raise wire.Refused("the consumer is sent away again and again")

    def prepare_questions(self, topic):
        """Attaches to a topic's owner. Returns that broker, and by name each question with the connection to ask it on."""
        producer = self.producer(topic)
        port, first = producer.socket.getpeername()[1], self.send(producer, "first")
        self.first = id_of(producer.expect(SEND_RECEIPT, first)[3])

        def consumer(name):
            connection = self.connect(port)
            connection.expect(SUCCESS, subscribe(topic, name, SHARED * (name != "seek")))
            return connection

        def served(name):
            connection = consumer(name)
            connection.expect(MESSAGE, frame(FLOW, (1, 1), (2, 10)))
            return connection

        other = self.connect(port)
        other.granted = other.attach(topic)
        questions = {
            "the last ID": (consumer("last"), frame(LAST_ID, (1, 1), (2, 2))),
            "new permits": (consumer("permits"), frame(FLOW, (1, 1), (2, 10))),
            "a redelivery": (served("again"), frame(REDELIVER, (1, 1))),
            "an ack": (served("ack"), ack(self.first)),
            "a seek": (consumer("seek"), frame(SEEK, (1, 1), (2, 2), (4, 1))),
            "a reader's attach": (self.connect(port), subscribe(topic, "reader", durable=False, earliest=False)),
            "a consumer's attach": (self.connect(port), subscribe(topic, "permits", SHARED)),
            "a producer's attach": (self.connect(port), frame(PRODUCER, (1, topic), (2, 1), (3, 1))),
            "a resend": (producer, first),
            "a send": (other, self.send(other, "stale")),
        }
        time.sleep(0.5)  # All of that is to be saved before the fault.
        return self.broker_at(port), questions

    def go_on_without(self, broker, topic):
        """Through the successor, acks what the old owner would deliver, and publishes a message that it does not know of."""
        for name in "permits", "again":
            self.attach(topic, subscribe(topic, name, SHARED), SUCCESS, avoiding=broker).expect(ACK_RECEIPT, ack(self.first))
        return self.publish(topic, "second", avoiding=broker)[0]

    def ask(self, questions, then=lambda: None):
        """Returns, for each question, the answers that did not refuse it."""

        def listen(connection):
            replies, deadline = [], time.monotonic() + 2
            with contextlib.suppress(OSError):
                while True:
                    replies.append(connection.read(deadline - time.monotonic()))
            return [dict(kind=ANSWERS[r.kind], id=id_of(r.fields[1]) if r.kind == LAST_ID_ANSWER else None) for r in replies if is_yes(r)]

        def write(names):
            for connection, question in map(questions.get, names):
                with contextlib.suppress(OSError):
                    connection.write(question)

        # Whatever must be stored holds up every later answer, so those questions come last.
        write(FROM_MEMORY)
        then()
        time.sleep(0.3)
        write(name for name in questions if name not in FROM_MEMORY)
        with ThreadPoolExecutor(len(questions)) as pool:
            return dict(zip(questions, pool.map(listen, (connection for connection, _ in questions.values()))))
