"""Cases about publishing over HTTP. What is published is verified by a Pulsar client."""

import base64
import itertools
import json
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pulsar
from harness import CONTROL, HTTP, by_name, require, wait_until
from members import small_cluster, stock_client
from pulsar.schema import Integer, JsonSchema, Record

SECONDS = 400


class Scan(Record):
    berth = Integer()


def post(cluster, topic, messages, **fields):
    """The status, and the answer."""
    url = cluster.nodes["broker-0"]["ready_url"].replace("/ready", f"/topics/persistent/public/default/{topic}")
    body = json.dumps({"messages": [{"payload": it} if isinstance(it, str) else it for it in messages], **fields})
    try:
        with HTTP.open(urllib.request.Request(url, body.encode()), timeout=120) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.load(refusal)


def ids_in(answer):
    return [result["messageId"] for result in answer["messagePublishResults"]]


def read(client, topic, **options):
    """Its messages, by their IDs as an answer writes them."""
    reader, found = client.create_reader(topic, pulsar.MessageId.earliest, **options), {}
    while reader.has_message_available():
        message = reader.read_next(60_000)
        place = message.message_id()
        found[f"{place.ledger_id()}:{place.entry_id()}:{place.partition()}"] = message
    reader.close()
    return found


def payloads(client, topic):
    return [message.data().decode() for message in read(client, topic).values()]


def verdict(pairs):
    wrong = {what: found for what, (found, expected) in pairs.items() if found != expected}
    return not wrong, f"of {len(pairs)} answers, these are wrong: {wrong}"


def what_is_stored(folder):
    with small_cluster(folder, "broker:wait_seconds=100", "broker:balance=false", brokers=2) as cluster:
        cluster.up()
        client, pairs = stock_client(cluster.url), {}
        _, answer = post(cluster, "scans", [{"payload": "Öresund", "key": "k", "properties": {"trip": "7"}, "eventTime": "99"}, ""])
        stored = read(client, "scans")
        pairs["the IDs"] = ids_in(answer), list(stored)
        first = next(iter(stored.values()))
        found = first.data().decode(), first.partition_key(), first.properties(), first.event_timestamp()
        pairs["the fields"] = found, ("Öresund", "k", {"trip": "7"}, 99)

        consumer = client.subscribe("delayed", "s", consumer_type=pulsar.ConsumerType.Shared)
        post(cluster, "delayed", [{"payload": "later", "deliverAfterMs": 3_600_000}, {"payload": "never", "deliverAt": 2**50}, "now"])
        pairs["delays"] = consumer.receive(60_000).data(), b"now"

        cluster.must("PUT", "persistent/public/default/parts/partitions", 5)
        _, answer = post(cluster, "parts", [{"payload": key, "key": key} for key in ("a", "b", "truck-17", "a")])
        pairs["Java's partitions"] = [it.rpartition(":")[2] for it in ids_in(answer)], ["2", "3", "0", "2"]
        _, chosen = post(cluster, "parts/partitions/2", [{"payload": "chosen", "key": "b"}])
        pairs["one partition"] = list(read(client, "parts-partition-2")), [ids_in(answer)[0], ids_in(answer)[3], *ids_in(chosen)]

        schema = json.dumps({"type": "JSON", "schema": base64.b64encode(json.dumps(Scan.schema()).encode()).decode()})
        _, answer = post(cluster, "typed", ['{"berth": 4}'], valueSchema=schema)
        post(cluster, "typed", ['{"berth": 5}'], schemaVersion=answer["schemaVersion"])
        pairs["a payload that is no JSON"] = post(cluster, "typed", ["berth"], valueSchema=schema)[0], 400
        pairs["another schema"] = post(cluster, "typed", ["berth"], valueSchema='{"type": "STRING"}')[0], 409
        pairs["a schema"] = [it.value().berth for it in read(client, "typed", schema=JsonSchema(Scan)).values()], [4, 5]

        cluster.must("POST", "persistent/public/default/scans/terminate")
        refused = {
            "a terminated topic": (post(cluster, "scans", ["x"]), 412),
            "a missing partition": (post(cluster, "parts/partitions/5", ["x"]), 404),
            "no payload": (post(cluster, "none", ["x", {"key": "k"}]), 400),
            "a misspelt field": (post(cluster, "none", [{"payload": "x", "deliverAfterMS": 5}]), 400),
            "falling numbers": (post(cluster, "none", [{"payload": "x", "sequenceId": number} for number in (2, 1)]), 400),
            "too many": (post(cluster, "none", ["x"] * 1001), 400),
            "Avro": (post(cluster, "none", ["x"], valueSchema='{"type": "AVRO"}'), 501),
        }
        pairs |= {what: (status, expected) for what, ((status, _), expected) in refused.items()}
        return verdict(pairs | {"what the refused have stored": (payloads(client, "none"), [])})


def repeated_request(folder):
    with small_cluster(folder, "broker:wait_seconds=100") as cluster:
        cluster.up()
        cluster.must("POST", "namespaces/public/default/deduplication", True)
        cluster.kill("broker")
        cluster.up()
        numbered = ([{"payload": str(number), "sequenceId": number} for number in numbers] for numbers in ([1, 2], [1, 2], [2, 3]))
        unnumbered = [["4"], [{"payload": "5", "sequenceId": 0}]]
        statuses = {post(cluster, "scans", messages, producerName="truck")[0] for messages in [*numbered, *unnumbered]}
        return verdict({"the statuses": (statuses, {200}), "the topic": (payloads(stock_client(cluster.url), "scans"), list("12345"))})


def repeated_after_growth(folder, rounds=([3], [5])):
    """One partition has stored its part of a request. That is repeated after each of two growths, and all of it is stored once."""
    with small_cluster(folder, "broker:wait_seconds=100") as cluster:
        cluster.up()
        cluster.must("POST", "namespaces/public/default/deduplication", True)
        cluster.kill("broker")
        cluster.up()
        cluster.must("PUT", "persistent/public/default/scans/partitions", 2)
        keys = "acegikmoqsbdfhjlnprt"
        messages = [{"key": key, "payload": key, "sequenceId": number} for number, key in enumerate(keys, 1)]
        statuses = {post(cluster, "scans", messages[10:], producerName="gate")[0]}
        count = 2
        for growths in rounds:
            for count in [] if CONTROL else growths:
                cluster.must("POST", "persistent/public/default/scans/partitions", count)
            statuses.add(post(cluster, "scans", messages, producerName="gate")[0])
        _, later = post(cluster, "scans", [{"key": "z", "payload": "z", "sequenceId": 21}], producerName="gate")
        client = stock_client(cluster.url)
        stored = sorted(payload for index in range(count) for payload in payloads(client, f"scans-partition-{index}"))
        partition = int(ids_in(later)[0].rpartition(":")[2])
        return verdict({"the statuses": (statuses, {200}), "the topic": (stored, sorted(keys + "z")), "a new key's partition": (partition, ord("z") % count)})


def repeated_after_many_growths(folder):
    return repeated_after_growth(folder, [range(3, 15)])


def names_after_growth(folder):
    """No caller's name is the one under which another's messages are stored after a growth."""
    with small_cluster(folder, "broker:wait_seconds=100") as cluster:
        cluster.up()
        cluster.must("POST", "namespaces/public/default/deduplication", True)
        cluster.kill("broker")
        cluster.up()
        cluster.must("PUT", "persistent/public/default/scans/partitions", 2)
        others = [post(cluster, "scans", [{"key": "f", "payload": "other", "sequenceId": 9}], producerName=name)[0] for name in ("dock#3", "dock#partitions=3")]
        if not CONTROL:
            cluster.must("POST", "persistent/public/default/scans/partitions", 3)
        post(cluster, "scans", [{"key": "f", "payload": "own", "sequenceId": 1}], producerName="dock")
        return verdict({"the partition": (payloads(stock_client(cluster.url), "scans-partition-0"), ["other"] * others.count(200) + ["own"])})


def earlier_partition_is_full(folder):
    """After a growth, a numbered message is not refused for the backlog of the partition that its key had before."""
    with small_cluster(folder, "broker:wait_seconds=100") as cluster:
        cluster.up()
        cluster.must("POST", "namespaces/public/default/deduplication", True)
        cluster.must("POST", "namespaces/public/default/backlogQuota", {"limitSize": 10_000, "policy": "producer_exception"})
        cluster.kill("broker")
        cluster.up()
        cluster.must("PUT", "persistent/public/default/scans/partitions", 1)
        stock_client(cluster.url).subscribe("scans", "billing").close()
        cluster.must("POST", "persistent/public/default/scans/partitions", 2)
        post(cluster, "scans", [{"key": "b", "payload": "x" * (1 if CONTROL else 50_000)}])
        status, answer = post(cluster, "scans", [{"key": "a", "payload": "1", "sequenceId": 1}], producerName="truck")
        return status == 200, f"{status} {answer}"


def stored_once_as_owners_fail(folder, trucks_per_topic=1):
    """The broker that takes the requests stays. One other is killed, and one frozen."""
    with small_cluster(folder, "broker:wait_seconds=100", brokers=3, shards=16) as cluster, ThreadPoolExecutor(64) as pool:
        cluster.up()
        receipts, stop = {(f"truck-{number}", truck): {} for number in range(16) for truck in range(trucks_per_topic)}, threading.Event()

        def drive(topic, truck):
            for first in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(step=5)):
                texts = [f"{truck}:{number}" for number in range(first, first + 5)]
                status, answer = post(cluster, topic, texts, producerName="gps" * (len(topic) % 2))
                if status != 200:
                    return f"{status} {answer['reason']}"
                receipts[topic, truck] |= zip(ids_in(answer), texts, strict=True)
            return None

        def let_all_go_on():
            before = [len(it) for it in receipts.values()]
            has_gone_on = lambda truck, now, then: truck.done() or len(now) > then + 50
            require(wait_until(lambda: all(map(has_gone_on, trucks, receipts.values(), before)), 150), "the trucks stand still")

        trucks = [pool.submit(drive, *pair) for pair in receipts]
        try:
            for fail, broker in ((cluster.kill, "broker-1"), (cluster.pause, "broker-2")):
                let_all_go_on()
                if not CONTROL:
                    fail(broker)
            let_all_go_on()
        finally:
            stop.set()
        pairs = {"the failures": ({truck.result() for truck in trucks}, {None})}
        client = stock_client(cluster.url.partition(",")[0])
        for (topic, truck), known in receipts.items():
            stored = [(place, it.data().decode()) for place, it in read(client, topic).items()]
            pairs[topic, truck] = [it for it in stored if it[1].startswith(f"{truck}:")] == list(known.items()), True
        return verdict(pairs)


def stored_once_among_namesakes(folder):
    return stored_once_as_owners_fail(folder, trucks_per_topic=3)


def busy_topic_keeps_its_producers(folder):
    """Eight callers share a few producers, also through the death of their topic's owner. Each message is stored once, and the producers leave when the callers have."""
    with small_cluster(folder, "broker:wait_seconds=100", brokers=2, shards=16) as cluster, ThreadPoolExecutor(8) as pool:
        cluster.up()
        topic = next(name for name in map("scans-{}".format, range(99)) if owner_of(cluster, name) == "broker-1")

        def drive(caller):
            receipts = {}
            for number in range(300):
                if (caller, number) == (0, 150):
                    cluster.kill("broker-1")
                status, answer = post(cluster, topic, [f"{caller}:{number}"])
                require(status == 200, f"{status} {answer}")
                receipts[ids_in(answer)[0]] = f"{caller}:{number}"
            return receipts

        receipts = {place: text for own in pool.map(drive, range(8)) for place, text in own.items()}
        stored = read(stock_client(cluster.url.partition(",")[0]), topic)
        names = {message.producer_name() for message in stored.values()}
        have_left = wait_until(lambda: not cluster.must("GET", f"persistent/public/default/{topic}/stats")["publishers"], 60)
        is_right = {place: message.data().decode() for place, message in stored.items()} == receipts and len(receipts) == 2400
        return is_right and len(names) < 2000 and have_left, f"{len(stored)} are stored by {len(names)} producers; right: {is_right}; they have left: {have_left}"


def refusal_hides_nothing_stored(folder):
    """The owner dies while it stores a message that fills the backlog, so the next owner refuses the request's producer."""
    with small_cluster(folder, "broker:wait_seconds=100", brokers=2, shards=16) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.shim_disks()
        cluster.up()
        cluster.must("POST", "namespaces/public/default/backlogQuota", {"limitSize": 10_000, "policy": "producer_exception"})
        client = stock_client(cluster.url.partition(",")[0])
        topic = next(name for name in map("scans-{}".format, range(99)) if owner_of(cluster, name) == "broker-1")
        client.subscribe(topic, "billing").close()
        require(post(cluster, topic, ["first"])[0] == 200, "the first message is refused")
        cluster.delay_syncs("storage", 400)
        request = pool.submit(post, cluster, topic, ["x" * 20_000])
        # Whenever the kill comes, the answer must be true. At this moment it most likely comes between the append and its receipt.
        time.sleep(0.6)
        cluster.kill("broker-1")
        cluster.delay_syncs("storage", 0)
        (status, _), stored = request.result(), len(payloads(client, topic)) - 1
        return status == 503 or stored == (status == 200), f"the status is {status}, and {stored} of its one message is stored"


def owner_of(cluster, topic):
    url = cluster.nodes["broker-0"]["ready_url"].replace("/ready", f"/lookup/v2/topic/persistent/public/default/{topic}")
    with HTTP.open(url, timeout=120) as answer:
        port = int(json.load(answer)["httpUrl"].rpartition(":")[2])
    return next(name for name in cluster.names("broker") if port in cluster.nodes[name]["ports"])


CASES = by_name(refusal_hides_nothing_stored, busy_topic_keeps_its_producers, what_is_stored, repeated_request, repeated_after_growth, repeated_after_many_growths, names_after_growth, earlier_partition_is_full, stored_once_as_owners_fail, stored_once_among_namesakes)
