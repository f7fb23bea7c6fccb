"""Single terms of the promises. tools/promises/LIST.md, or else the known issues, say which promise each belongs to."""

import contextlib
import json
import signal
import struct
import time

import pulsar
import wire
from harness import CONTROL, by_name, require, wait_until
from members import EARLIEST, small_cluster, stock_client
from trucks import MQTT_PORT, Truck
from wire import ACK, FLOW, MESSAGE, SEND, SEND_RECEIPT, SUBSCRIBE, SUCCESS, encode, frame

SECONDS = 600
PATIENCE = 120
TOPIC, PATH = "persistent://public/default/scans", "persistent/public/default/scans"
ACK_RESPONSE, NEW_TRANSACTION, ADD_PARTITION, END_TRANSACTION = 38, 50, 52, 56
EXCLUSIVE, SHARED, FAILOVER, KEY_SHARED = range(4)
COMMIT, ABORT = 0, 1
KEY, NULL_VALUE = 6, 25
KEY_VALUE = 15


class Script(wire.Connection):
    """A client of the only broker. It waits as long as a starved machine needs."""

    def __init__(self, cluster):
        super().__init__(cluster.nodes["broker-0"]["ports"][0])
        self.name, self.sequence = None, 0

    def read(self, seconds=PATIENCE):
        return super().read(seconds)

    def next_of(self, kind):
        return next(reply for reply in iter(self.read, None) if reply.kind == kind)

    def subscribe(self, kind, *more, name="billing", number=1, topic=TOPIC):
        self.write(frame(SUBSCRIBE, (1, topic), (2, name), (3, kind), (4, number), (5, number), (13, 1), *more))
        self.next_of(SUCCESS)

    def send(self, payload, *metadata, within=(None, None), topic=TOPIC):
        """Returns the message's ledger and entry."""
        self.name, self.sequence = self.name or self.attach(topic)[2], self.sequence + 1
        metadata = encode((1, self.name), (2, self.sequence), (3, 1), *metadata, *zip((22, 23), within))
        tail = struct.pack(">I", len(metadata)) + metadata + payload
        id = wire.decode(self.expect(SEND_RECEIPT, frame(SEND, (1, 1), (2, self.sequence), *zip((4, 5), within), tail=tail))[3])
        return id[1], id[2]

    def coordinate(self, kind, *fields):
        answer = self.expect(kind + 1, frame(kind, (1, 9), *fields))
        require(4 not in answer, f"the coordinator answers {answer}")
        return answer

    def begin(self):
        answer = self.coordinate(NEW_TRANSACTION, (2, 3_600_000), (3, 0))
        transaction = answer.get(2, 0), answer.get(3, 0)
        self.coordinate(ADD_PARTITION, *zip((2, 3), transaction), (4, TOPIC))
        return transaction

    def end(self, transaction, action):
        self.coordinate(END_TRANSACTION, *zip((2, 3), transaction), (4, action))


@contextlib.contextmanager
def serving(folder, *settings):
    """With one thread and one shard, the broker's first port has every topic."""
    with small_cluster(folder, "broker:threads=1", "broker:wait_seconds=100", *settings, brokers=1, shards=1) as cluster:
        cluster.up()
        require(cluster.publish([("first", "scan")], PATIENCE), "the shard does not open")
        yield cluster


def verdict(found, expected):
    return found == expected, f"it found {found}" + f", and not {expected}" * (found != expected)


def until_the_end(consumer):
    return list(iter(lambda: consumer.receive(PATIENCE * 1000).data(), b"end"))


def skip_spares_an_open_transaction(folder):
    """Each way to skip takes what is before the transaction's first message, and nothing from there on."""
    with serving(folder) as cluster, Script(cluster) as script:
        skips = {"all": "skip_all", "some": "skip/3", "old": "expireMessages/1"}
        for name in skips:
            cluster.must("PUT", f"{PATH}/subscription/{name}")
        script.send(b"before")
        script.send(b"open", within=(transaction := script.begin()))
        script.send(b"behind")
        time.sleep(2)
        for name, verb in skips.items():
            cluster.must("POST", f"{PATH}/subscription/{name}/{verb}")
        script.end(transaction, COMMIT)
        script.send(b"end")
        client = stock_client(cluster.url)
        return verdict({name: until_the_end(client.subscribe(TOPIC, name)) for name in skips}, {name: [b"open", b"behind"] for name in skips})


def peeks_show_only_commits(folder):
    """Each message is asked for by its ID, by its place in the topic, and by its place in a backlog."""
    with serving(folder) as cluster, Script(cluster) as script:
        cluster.must("PUT", f"{PATH}/subscription/billing")
        fates, ids = {"<committed>": COMMIT, "<aborted>": ABORT, "<open>": None}, []
        for text, action in fates.items():
            ids.append(script.send(text.encode(), within=(transaction := script.begin())))
            if action is not None:
                script.end(transaction, action)
        # A commit reaches its topic a moment after its answer.
        client = stock_client(cluster.url)
        client.create_reader(TOPIC, pulsar.MessageId.earliest).read_next(PATIENCE * 1000)
        ways = {
            "ID": [f"ledger/{ledger}/entry/{entry}" for ledger, entry in ids],
            "backlog": [f"subscription/billing/position/{place}" for place in (1, 2, 3)],
            **{end: [f"examinemessage?initialPosition={end}&messagePosition={place}" for place in (1, 2, 3)] for end in ("earliest", "latest")},
        }
        answers = {way: "".join(cluster.admin("GET", f"{PATH}/{path}", timeout=PATIENCE)[1] for path in paths) for way, paths in ways.items()}
        return verdict({way: [text for text in fates if text in answers[way]] for way in ways}, {way: ["<committed>"] for way in ways})


def table_has_only_committed_values(folder):
    """Deleted keys, messages without a key and aborted messages are left out. An aborted one neither replaces nor deletes a row."""
    with serving(folder) as cluster, Script(cluster) as script:
        for key in "emptied", "nulled", "unchanged", "undeleted":
            script.send(key.encode(), (KEY, key))
        script.send(b"", (KEY, "emptied"))
        script.send(b"", (KEY, "nulled"), (NULL_VALUE, 1))
        script.send(b"keyless")
        transaction = script.begin()
        for key, value in ("unchanged", b"aborted"), ("undeleted", b""), ("unborn", b"aborted"):
            script.send(value, (KEY, key), within=transaction)
        script.end(transaction, ABORT)
        script.send(b"end", (KEY, "end"))
        client = stock_client(cluster.url)
        until_the_end(client.subscribe(TOPIC, "log", **EARLIEST))
        cluster.must("PUT", f"{PATH}/compaction")
        require(wait_until(lambda: cluster.must("GET", f"{PATH}/compaction")["status"] == "SUCCESS", PATIENCE), "the pass does not end")
        return verdict(until_the_end(client.subscribe(TOPIC, "table", is_read_compacted=True, **EARLIEST)), [b"unchanged", b"undeleted"])


def failover_goes_by_priority(folder):
    """Of two with the best priority the first is served, although its name sorts last and a worse one came before it."""
    with serving(folder) as cluster, Script(cluster) as consumers, Script(cluster) as producer:
        for number, (name, level) in enumerate([("a", 1), ("z", 0), ("b", 0)], 1):
            consumers.subscribe(FAILOVER, (6, name), (7, level), number=number)
            consumers.write(frame(FLOW, (1, number), (2, 10)))
        producer.send(b"scan")
        return verdict(f"consumer {consumers.next_of(MESSAGE).fields[1]}", "consumer 2")


def shares_refuse_a_cumulative_ack(folder):
    """It would cover what other consumers still work on."""
    with serving(folder) as cluster, Script(cluster) as producer:
        ids, found = [producer.send(b"scan", (KEY, "truck")) for _ in range(3)], {}
        for name, kind in ("Shared", SHARED), ("Key_Shared", KEY_SHARED):
            with Script(cluster) as consumer:
                consumer.subscribe(kind, name=name)
                consumer.write(frame(FLOW, (1, 1), (2, 10)))
                for _ in ids:
                    consumer.next_of(MESSAGE)
                consumer.write(frame(ACK, (1, 1), (2, 1), (3, encode(*enumerate(ids[-1], 1))), (8, 7)))
                is_refused = 4 in consumer.next_of(ACK_RESPONSE).fields
            found[name] = is_refused, cluster.must("GET", f"{PATH}/stats")["subscriptions"][name]["msgBacklog"]
        return verdict(found, dict.fromkeys(found, (True, 3)))


def non_persistent_topic_waits_for_a_slow_consumer(folder):
    """The newest ledger is never dropped, so the ledgers are small."""
    topic, mebibytes = "non-persistent://public/default/positions", 56
    with serving(folder, f"broker:roll_bytes={4 << 20}") as cluster, Script(cluster) as consumer, Script(cluster) as producer:
        consumer.subscribe(SHARED, topic=topic)
        for number in range(mebibytes):
            producer.send(bytes([number]) * (1 << 20), topic=topic)
        producer.send(b"end", topic=topic)
        consumer.read_for(7)  # Limits are applied every five seconds.
        consumer.write(frame(FLOW, (1, 1), (2, 1000)))
        return verdict(len({payload[0] for payload in iter(lambda: consumer.next_of(MESSAGE).payload, b"end")}), mebibytes)


def feed_has_no_retries_and_expires(folder):
    with serving(folder) as cluster:
        cluster.must("PUT", "feeds/public/default/van-*")
        client = stock_client(cluster.url)
        consumer = client.subscribe("van-*", "billing", **EARLIEST)
        for topic, text in ("van-1-billing-RETRY", b"retried"), ("van-1", b"scan"), ("van-1", b"end"):
            client.create_producer(topic).send(text)
        fed = until_the_end(consumer)
        consumer.close()
        backlog = lambda: cluster.must("GET", "persistent/public/default/van-*/partitioned-stats")["subscriptions"]["billing"]["msgBacklog"]
        require(wait_until(backlog, PATIENCE), "the feed has no backlog")
        cluster.must("POST", "namespaces/public/default/messageTTL", 1)
        return verdict({"fed": fed, "expired": wait_until(lambda: not backlog(), PATIENCE)}, {"fed": [b"scan"], "expired": True})


def one_beyond_a_fixed_limit_is_refused(folder):
    """Versions of a schema, bytes of a name, and partitions. Each pair says whether the limit itself is taken, and one more."""
    with serving(folder) as cluster:

        def is_taken(method, path, body=None):
            status, text = cluster.admin(method, path, body, timeout=PATIENCE)
            require(200 <= status < 500, f"{method} {path} answers {status} {text}")
            return status < 300

        def takes_version(number):
            schema = {"type": "record", "name": "Scan", "fields": [{"name": f"f{number}", "type": "int", "default": 0}]}
            return is_taken("POST", "schemas/public/default/scans/schema", {"type": "AVRO", "schema": json.dumps(schema)})

        cluster.must("PUT", PATH)
        found = {
            "versions": [all(map(takes_version, range(120))), takes_version(120)],
            "name": [is_taken("PUT", PATH + "s" * (length - len(TOPIC))) for length in (1024, 1025)],
            "partitions": [is_taken("PUT", f"{PATH}-{count}/partitions", count) for count in (10_000, 10_001)],
        }
        return verdict(found, {limit: [True, False] for limit in found})


def forgotten_broker_confirms_nothing_after_a_rebuild(folder):
    """Nobody has stopped it. It wakes with a send waiting, before any other broker has taken its shard."""
    with serving(folder) as cluster, Script(cluster) as producer:
        producer.send(b"before")
        cluster.pause("broker-0")
        forgotten = cluster.running.pop("broker-0")
        require(*cluster.rebuild_etcd())
        producer.write(wire.message(producer.name, 2, b"after"))
        forgotten.send_signal(signal.SIGCONT)
        found = {"receipt": False, "has stopped": wait_until(lambda: forgotten.poll() is not None, PATIENCE)}
        with contextlib.suppress(OSError):
            found["receipt"] = bool(producer.next_of(SEND_RECEIPT))
        return verdict(found, {"receipt": False, "has stopped": True})


def key_value_schema_keeps_its_types(folder):
    """A second producer changes the key's type, or the value's."""
    with serving(folder) as cluster:

        def is_taken(*types):
            properties = [(5, encode((1, f"{half}.schema.type"), (2, kind))) for half, kind in zip(("key", "value"), types)]
            with Script(cluster) as producer:
                producer.write(frame(wire.PRODUCER, (1, TOPIC), (2, 1), (3, 1), (7, encode((1, "pair"), (3, bytes(8)), (4, KEY_VALUE), *properties))))
                return producer.read().kind == wire.PRODUCER_SUCCESS

        pairs = ("STRING", "INT32"), ("INT64", "INT32"), ("STRING", "DOUBLE"), ("STRING", "INT32")
        return verdict([is_taken(*pair) for pair in pairs], [True, False, False, True])


def replaced_connection_leaves_its_will(folder):
    """A will comes before anything of its session's next connection, so that one's publish ends the search."""
    with serving(folder, f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:
        first = Truck("truck", will=("wills", "lost"), keep_alive=600)
        first.client.loop_stop()  # It stays connected, and will not call again.
        second = Truck("truck")
        second.publish("scans", "scan", 1)
        second.settle()
        return verdict(cluster.payloads("mqtt", PATIENCE), ["lost", "scan"])


def reader_outlasts_a_time_to_live(folder):
    """It is attached, and asks for nothing until the message has expired. Control: the topic keeps everything."""
    with serving(folder) as cluster, Script(cluster) as reader, Script(cluster) as producer:
        require(*cluster.command("retention", "set", "public/default", "--ttl", "1s", *([] if CONTROL else ["--age", "0", "--size", "0"])))
        reader.subscribe(EXCLUSIVE, (8, 0), (9, encode((1, 2**64 - 1), (2, 2**64 - 1))))
        producer.send(b"unread")
        time.sleep(15)
        producer.send(b"end")
        reader.write(frame(FLOW, (1, 1), (2, 10)))
        return verdict(reader.next_of(MESSAGE).payload, b"unread")


def resend_after_a_deletion(folder):
    """Its receipt is lost with its connection, and its topic is then deleted. The resend is the new topic's first message.
    Control: the topic stays, and has the first send."""
    with serving(folder) as cluster:
        send = wire.message("gps", 0, b"scan")
        with Script(cluster) as producer:
            producer.attach(TOPIC, "gps")
            producer.expect(SEND_RECEIPT, send)
        if not CONTROL:
            cluster.must("DELETE", f"{PATH}?force=true")
        with Script(cluster) as producer:
            producer.attach(TOPIC, "gps", epoch=1)
            producer.publish([send])
        return verdict(cluster.payloads(TOPIC, PATIENCE), ["scan"])


def message_behind_a_resend_expires(folder):
    """Another producer's message had its time saved just before an outage that outlasts the time to live. Control: nobody resends."""
    with serving(folder) as cluster, Script(cluster) as first, Script(cluster) as second:
        cluster.must("POST", "namespaces/public/default/messageTTL", 16)
        cluster.must("PUT", f"{PATH}/subscription/billing")
        send = wire.message("gps", 0, b"resent")
        first.attach(TOPIC, "gps")
        second.name = second.attach(TOPIC)[2]
        first.expect(SEND_RECEIPT, send)
        second.send(b"stale")
        cluster.must("PUT", f"{PATH}/subscription/audit")  # The answer waits for a commit, which has the time.
        cluster.kill("broker")
        time.sleep(20)
        cluster.up("broker")
        require(cluster.publish([("first", "scan")], PATIENCE), "the shard does not open again")
        with Script(cluster) as producer:
            producer.attach(TOPIC, "gps", epoch=1)
            producer.publish([send] * (not CONTROL) + [wire.message("gps", 1, b"end")])
        client = stock_client(cluster.url)
        return verdict({"it is delivered": b"stale" in until_the_end(client.subscribe(TOPIC, "billing"))}, {"it is delivered": False})


CASES = by_name(
    skip_spares_an_open_transaction,
    peeks_show_only_commits,
    table_has_only_committed_values,
    failover_goes_by_priority,
    shares_refuse_a_cumulative_ack,
    non_persistent_topic_waits_for_a_slow_consumer,
    feed_has_no_retries_and_expires,
    one_beyond_a_fixed_limit_is_refused,
    forgotten_broker_confirms_nothing_after_a_rebuild,
    key_value_schema_keeps_its_types,
    replaced_connection_leaves_its_will,
    reader_outlasts_a_time_to_live,
    resend_after_a_deletion,
    message_behind_a_resend_expires,
)
