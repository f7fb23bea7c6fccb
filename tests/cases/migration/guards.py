"""What a migration must refuse or wait for, and what it carries besides plain messages."""

import copy
import struct
import time

import librdkafka
import pulsar
import wire
from freight import PATIENCE_MS, SHARED, full
from harness import require, wait_until
from sides import NAMESPACE, Wrong, migrate, must_migrate

COORDINATOR = "persistent://pulsar/system/transaction_coordinator_assign-partition-0"
NEW_TRANSACTION, ADD_PARTITION, ADD_SUBSCRIPTION, END_TRANSACTION, CONNECT_COORDINATOR = 50, 52, 54, 56, 62
COMMIT, ABORT = 0, 1


def must_refuse(words, verb, source, target, *more):
    succeeded, said = migrate(verb, source, target, "--patience", "2s", *more)
    if succeeded or words not in said:
        raise Wrong(f"{verb} should fail with {words!r}, but says: {said[-400:]}")


def send(side, topic, *payloads, key=None):
    client = side.client()
    producer = client.create_producer(full(topic))
    for payload in payloads:
        producer.send(payload.encode(), partition_key=key)
    client.close()


def owed(side, topic, name):
    """All that the subscription is sent before a message that is published now. It acks only that."""
    send(side, topic, "end")
    client, payloads = side.client(), []
    consumer = client.subscribe(full(topic), name, SHARED)
    while (message := consumer.receive(PATIENCE_MS)).data() != b"end":
        payloads.append(message.data().decode())
    consumer.acknowledge(message)
    client.close()
    return payloads


def expect(what, found, expected):
    if found != expected:
        raise Wrong(f"{what}: {found}, and not {expected}")


def subscribe(side, topic, name="s"):
    client = side.client()
    client.subscribe(full(topic), name, SHARED, initial_position=pulsar.InitialPosition.Earliest).close()
    client.close()


def mistakes(home, away):
    """An operator makes each mistake that the manual names, and mends it as the manual says."""
    must_refuse("the source has no namespace", "plan", home, away)
    home.make_namespace(), away.make_namespace()
    for topic in "scans", "unwanted":
        subscribe(home, topic)
        send(home, topic, "a", "b")
    send(away, "scans", "not a copy")
    must_refuse("no migration has put there", "copy", home, away)
    away.must("DELETE", f"persistent/{NAMESPACE}/scans?force=true")
    must_refuse("nothing has been copied yet", "finish", home, away)

    home.must("POST", f"namespaces/{NAMESPACE}/messageTTL", 86400)
    home.must("POST", f"namespaces/{NAMESPACE}/maxProducersPerTopic", 7)
    home.must("POST", f"namespaces/{NAMESPACE}/permissions/billing", ["consume"])
    home.must("PUT", f"persistent/{NAMESPACE}/scans/properties", {"owner": "docks"})
    home.must("POST", f"persistent/{NAMESPACE}/scans/maxConsumers", 5)
    home.must("PUT", f"persistent/{NAMESPACE}/parts/partitions", 2)
    home.must("POST", f"persistent/{NAMESPACE}/unwanted/terminate")
    must_refuse("--leave terminated", "plan", home, away)
    must_refuse("--leave terminated", "copy", home, away)
    leave = "--leave", "topic:unwanted"
    send(home, "positions", "52.1,4.3", key="truck-9")
    home.must("PUT", f"persistent/{NAMESPACE}/positions/compaction")
    require(wait_until(lambda: home.must("GET", f"persistent/{NAMESPACE}/positions/compaction")["status"] == "SUCCESS", 60), "no compaction")
    must_refuse("--leave tables", "copy", home, away, *leave)
    leave += "--leave", "tables"
    mixed = copy.copy(away)
    mixed.admin_url = home.admin_url.replace("127.0.0.1", "localhost")
    must_refuse("leads to the source", "copy", home, mixed, *leave)
    must_migrate("copy", home, away, *leave)
    # So it is after a finish that was killed at its very end.
    away.must("POST", f"namespaces/{NAMESPACE}/messageTTL", 86400)
    must_migrate("copy", home, away, *leave)
    expect("the time to live while copying", away.must("GET", f"namespaces/{NAMESPACE}/messageTTL") or 0, 0)
    expect("a topic's cap while copying", away.must("GET", f"persistent/{NAMESPACE}/scans/maxConsumers"), None)
    must_refuse("Are the two sides swapped", "copy", away, home)

    client = home.client()
    producer = client.create_producer(full("scans"), producer_name="truck")
    must_refuse("the producer truck is attached to the source", "finish", home, away, *leave)
    producer.close()
    client.subscribe(full("scans"), "s", SHARED)
    must_refuse("the subscription s has a consumer on the source", "finish", home, away, *leave)
    client.close()

    away.must("POST", f"persistent/{NAMESPACE}/scans/subscription/s/skip_all")
    must_refuse("the target has acked or dropped it", "finish", home, away, *leave)
    away.must("DELETE", f"persistent/{NAMESPACE}/scans/subscription/s?force=true")
    home.must("POST", f"persistent/{NAMESPACE}/parts/partitions", 3)
    subscribe(home, "late")
    send(home, "late", "c")
    quota = f"namespaces/{NAMESPACE}/backlogQuota?backlogQuotaType=destination_storage"
    size = home.must("GET", f"persistent/{NAMESPACE}/scans/stats?subscriptionBacklogSize=true")["subscriptions"]["s"]["backlogSize"]
    home.must("POST", quota, {"limitSize": size + 10, "policy": "consumer_backlog_eviction"})
    must_refuse("would drop some of it", "finish", home, away, *leave)
    home.must("DELETE", quota)
    must_migrate("finish", home, away, *leave)
    must_refuse("has already moved", "copy", home, away, *leave)

    expect("scans", owed(away, "scans", "s"), ["a", "b"])
    expect("a topic that came after the copy", owed(away, "late", "s"), ["c"])
    for path, value in {
        "namespaces/{}/messageTTL": 86400,
        "namespaces/{}/maxProducersPerTopic": 7,
        "namespaces/{}/permissions": {"billing": ["consume"]},
        "persistent/{}/scans/maxConsumers": 5,
    }.items():
        expect(path, away.must("GET", path.format(NAMESPACE)), value)
    expect("the partitions", away.must("GET", f"persistent/{NAMESPACE}/parts/partitions")["partitions"], 3)
    expect("a property", away.must("GET", f"persistent/{NAMESPACE}/scans/properties")["owner"], "docks")
    expect("the subscriptions", away.must("GET", f"persistent/{NAMESPACE}/scans/subscriptions"), ["s"])
    expect("the topic that was left", away.admin("GET", f"persistent/{NAMESPACE}/unwanted/stats")[0], 404)

    must_migrate("finish", home, away, *leave)
    send(home, "scans", "stayed behind")
    must_refuse("have messages that the target was not given", "finish", home, away, *leave)
    must_refuse("is not on the source", "copy", away, home)


def changes(home, away):
    """What is deleted, lifted or revoked on the source, after a copy or while the namespace is away, does not come back."""
    home.make_namespace()
    topics = f"persistent/{NAMESPACE}"
    for topic in "scans", "labelled", "gone-0", "gone-1":
        subscribe(home, topic)
        send(home, topic, "a")
    for leg, (source, target) in enumerate([(home, away), (away, home)]):
        subscribe(source, "scans", "retired")
        source.must("POST", f"{topics}/scans/messageTTL?messageTTL=3600")
        source.must("POST", f"namespaces/{NAMESPACE}/permissions/staff-{leg}", ["consume"])
        require(wait_until(lambda source=source: source.must("GET", f"{topics}/scans/messageTTL"), 30), "the time to live is not set")
        source.must("PUT", f"{topics}/labelled/properties", {"owner": "docks", "gone": "soon"})
        must_migrate("copy", source, target)
        source.must("PUT", f"{topics}/labelled/properties", {"owner": f"yard-{leg}"})
        source.must("DELETE", f"{topics}/labelled/properties?key=gone")
        source.must("PUT", f"{topics}/labelled/subscription/s/properties", {"leg": str(leg)})
        kept = {"retentionTimeInMinutes": 600 + leg, "retentionSizeInMB": -1}
        source.must("DELETE", f"{topics}/scans/messageTTL")
        source.must("POST", f"{topics}/scans/retention", kept)
        source.must("DELETE", f"namespaces/{NAMESPACE}/permissions/staff-0")
        for path, words in (f"gone-{leg}", f"the topic gone-{leg} is deleted"), ("scans/subscription/retired", "no subscription retired"):
            source.must("DELETE", f"{topics}/{path}?force=true")
            must_refuse(words, "finish", source, target)
            target.must("DELETE", f"{topics}/{path}?force=true")
        must_migrate("finish", source, target)
        labels = {key: value for key, value in target.must("GET", f"{topics}/labelled/properties").items() if "migration" not in key}
        expect("a topic's properties", labels, {"owner": f"yard-{leg}"})
        expect("a subscription's properties", target.must("GET", f"{topics}/labelled/subscription/s/properties"), {"leg": str(leg)})
        expect("a time to live that was lifted", target.must("GET", f"{topics}/scans/messageTTL"), None)
        expect("a retention that was set late", target.must("GET", f"{topics}/scans/retention"), kept)
        expect("the permissions", target.must("GET", f"namespaces/{NAMESPACE}/permissions"), {"staff-1": ["consume"]} if leg else {})


def caught_up(home, away):
    """A subscription that is owed nothing stays so, although the target dies as soon as the command has finished."""
    home.make_namespace()
    home.must("POST", f"namespaces/{NAMESPACE}/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": -1})
    topics = [f"truck-{number}" for number in range(20)]
    for topic in topics:
        subscribe(home, topic)
        expect(topic, owed(home, topic, "s"), [])
    for source, target in (home, away), (away, home):
        must_migrate("copy", source, target)
        must_migrate("finish", source, target)
        target.crash()
        for topic in topics:
            expect(f"on {target.name}, {topic} is owed", owed(target, topic, "s"), [])


def groups(home, away):
    """The plan names a group of Kafka's, and the finish does not stumble over it."""
    home.make_namespace()
    subscribe(home, "orders")
    send(home, "orders", "a", "b")
    login = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": NAMESPACE, "sasl.password": "none"}
    group = librdkafka.Consumer({**login, "bootstrap.servers": home.url.removeprefix("pulsar://"), "group.id": "g", "auto.offset.reset": "earliest"})
    group.subscribe(["orders"])
    group.commit(group.consume(1, 60)[0], asynchronous=False)
    require(wait_until(lambda: "kafka:g" in home.must("GET", f"persistent/{NAMESPACE}/orders/subscriptions"), 60), "nothing follows the group")
    group.close()
    must_refuse("--leave groups", "plan", home, away)
    must_migrate("copy", home, away, "--leave", "groups")
    must_refuse("--leave groups", "finish", home, away)
    must_migrate("finish", home, away, "--leave", "groups")
    expect("the subscription beside the group", owed(away, "orders", "s"), ["a", "b"])


class Transaction:
    def __init__(self, side):
        self.port = int(side.url.split(",")[0].rsplit(":", 1)[1])
        self.coordinator = self.connect(COORDINATOR)
        self.ask(CONNECT_COORDINATOR, (2, 0))
        answer = self.ask(NEW_TRANSACTION, (2, 600_000), (3, 0))
        self.low, self.high = answer.get(2, 0), answer.get(3, 0)

    def connect(self, topic):
        with wire.Connection(self.port, client=wire.JAVA) as link:
            return wire.Connection(link.lookup(topic), client=wire.JAVA)

    def ask(self, kind, *fields):
        answer = self.coordinator.expect(kind + 1, wire.frame(kind, (1, 1), *fields))
        expect(f"the error of command {kind}", answer.get(4) if kind != CONNECT_COORDINATOR else answer.get(2), None)
        return answer

    def send(self, topic, payload):
        self.ask(ADD_PARTITION, (2, self.low), (3, self.high), (4, full(topic)))
        with self.connect(full(topic)) as link:
            name = link.attach(full(topic))[2]
            metadata = wire.encode((1, name), (2, 0), (3, int(time.time() * 1000)), (22, self.low), (23, self.high))
            tail = struct.pack(">I", len(metadata)) + metadata + payload.encode()
            link.expect(wire.SEND_RECEIPT, wire.frame(wire.SEND, (1, 1), (2, 0), (4, self.low), (5, self.high), tail=tail))
            link.detach()
        return self

    def ack_first(self, topic, name):
        self.ask(ADD_SUBSCRIPTION, (2, self.low), (3, self.high), (4, wire.encode((1, full(topic)), (2, name))))
        with self.connect(full(topic)) as link:
            link.expect(wire.SUCCESS, wire.subscription(full(topic), name))
            place = wire.decode(link.expect(wire.MESSAGE, wire.frame(wire.FLOW, (1, 1), (2, 1)))[2])
            link.write(wire.frame(wire.ACK, (1, 1), (2, 0), (3, wire.encode((1, place[1]), (2, place[2]))), (6, self.low), (7, self.high), (8, 9)))
            while link.read().kind != 38:
                pass
        return self

    def end(self, how):
        self.ask(END_TRANSACTION, (2, self.low), (3, self.high), (4, how))


def transactions(home, away):
    """Only what is committed moves, and nothing finishes while a transaction may yet change what is owed."""
    home.make_namespace()
    subscribe(home, "bills")
    expected = []
    for leg, (source, target) in enumerate([(home, away), (away, home)]):
        send(source, "bills", f"acked in a transaction {leg}", f"plain {leg}")
        Transaction(source).send("bills", f"committed {leg}").end(COMMIT)
        Transaction(source).send("bills", "aborted").end(ABORT)
        late = Transaction(source).send("bills", f"committed late {leg}")
        send(source, "bills", f"behind it {leg}")
        must_migrate("copy", source, target)
        must_refuse("is open on", "finish", source, target)
        late.end(COMMIT)
        Transaction(source).ack_first("bills", "s").end(COMMIT)
        undone = Transaction(source).ack_first("bills", "s")
        must_refuse("is open on", "finish", source, target)
        undone.end(ABORT)
        Transaction(source).send("bills", "aborted").end(ABORT)
        must_migrate("finish", source, target)
        expected = [*expected, *(f"{it} {leg}" for it in ("acked in a transaction", "plain", "committed", "committed late", "behind it"))][1:]
        expect(f"on {target.name}, the subscription is owed", owed(target, "bills", "s"), expected)
