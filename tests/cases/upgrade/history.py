"""Has one build store some of everything, notes what clients were told, and holds another build to that."""

import hashlib
import json
from concurrent.futures import ThreadPoolExecutor

import pulsar
from deployment import Wrong, eventually, expect

ROUNDS = 3
# A fixture must not expire.
FIFTY_YEARS = 50 * 365 * 86400
# The topics whose subscription `billing` acks one message in three, and whose `audit` acks the first round.
ACKED = ["plain", "batched", "chunked", "parts-partition-0", "parts-partition-1"]
PRODUCERS = {
    "batched": {"batching_enabled": True, "batching_max_messages": 5, "batching_max_publish_delay_ms": 60_000},
    "chunked": {"chunking_enabled": True},
}
POLICIES = {
    "namespaces/fleet/eu/retention": {"retentionTimeInMinutes": -1, "retentionSizeInMB": 4096},
    "namespaces/fleet/eu/messageTTL": FIFTY_YEARS,
    "namespaces/fleet/eu/backlogQuota": {"limitSize": 1 << 33, "policy": "producer_request_hold"},
    "namespaces/fleet/eu/autoTopicCreation": {"allowAutoTopicCreation": True, "topicType": "non-partitioned"},
    "namespaces/fleet/counted/deduplication": True,
    "namespaces/fleet/brief/retention": {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0},
    "persistent/fleet/eu/plain/retention": {"retentionTimeInMinutes": -1, "retentionSizeInMB": 2048},
}
PAGES = [
    *(path.replace("backlogQuota", "backlogQuotaMap") for path in POLICIES),
    "tenants",
    "tenants/fleet",
    "namespaces/fleet",
    "namespaces/fleet/eu/schemaCompatibilityStrategy",
    "persistent/fleet/eu",
    "persistent/fleet/eu/partitioned",
    "persistent/fleet/eu/parts/partitions",
    "persistent/fleet/eu/plain/subscriptions",
    "schemas/fleet/eu/typed/schemas",
]


def connect(site):
    return pulsar.Client(site.url, operation_timeout_seconds=90, logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error))


def full(topic):
    return f"persistent://fleet/{topic}" if "/" in topic else f"persistent://fleet/eu/{topic}"


def numbers(message_id):
    return [message_id.ledger_id(), message_id.entry_id(), message_id.batch_index()]


def digest(payload):
    return hashlib.sha256(payload).hexdigest()[:16]


def describe(message):
    return {
        "id": numbers(message.message_id()),
        "payload": digest(message.data()),
        "rest": [message.partition_key(), message.properties(), message.publish_timestamp(), message.schema_version()],
    }


def read(client, topic, start=pulsar.MessageId.earliest):
    reader, messages = client.create_reader(full(topic), start), []
    while reader.has_message_available():
        messages.append(reader.read_next(60_000))
    reader.close()
    return messages


def subscribe(client, topic, name):
    earliest = pulsar.InitialPosition.Earliest
    return client.subscribe(full(topic), name, initial_position=earliest, batch_index_ack_enabled=True)


def publish(client, topic, payloads, **options):
    """Returns the digest of each payload, once all are confirmed."""
    producer, results = client.create_producer(full(topic), **PRODUCERS.get(topic, {}), **options), []
    for index, payload in enumerate(payloads):
        producer.send_async(payload, lambda result, _: results.append(result), {"n": str(index)}, f"truck-{index % 3}")
    producer.flush()
    eventually(lambda: len(results) == len(payloads), f"{topic} has answered")
    expect(set(results) == {pulsar.Result.Ok}, f"{topic} answers {set(results)}")
    producer.close()
    return [digest(payload) for payload in payloads]


def each(topics, work):
    with ThreadPoolExecutor(16) as pool:
        return dict(zip(topics, pool.map(work, topics), strict=True))


def avro(*fields):
    fields = [{"name": name, "type": "int", "default": 0} for name in fields]
    return {"type": "AVRO", "schema": json.dumps({"type": "record", "name": "Scan", "fields": fields}), "properties": {}}


def set_up(site):
    site.admin("PUT", "tenants/fleet", {"adminRoles": [], "allowedClusters": ["harbour"]})
    for namespace in ("eu", "counted", "brief"):
        site.admin("PUT", f"namespaces/fleet/{namespace}")
    site.admin("PUT", "persistent/fleet/eu/parts/partitions", 2)
    site.admin("PUT", "persistent/fleet/eu/plain")
    site.admin("PUT", "namespaces/fleet/eu/schemaCompatibilityStrategy", "BACKWARD")
    for path, value in POLICIES.items():
        site.admin("POST", path, value)
    for fields in (["depot"], ["depot", "dock"]):
        site.admin("POST", "schemas/fleet/eu/typed/schema", avro(*fields))


def write(site, further_topics=0):
    """Fills a running site, and returns what it must then hold. Each round but the last ends its generations."""
    set_up(site)
    topics = [*ACKED, "typed", "ended", "reborn", "brief/trimmed", *(f"further-{n}" for n in range(further_topics))]
    sent = {topic: [] for topic in [*topics, "counted/scans"]}
    for turn in range(ROUNDS):
        client = connect(site)
        if turn == 0:
            subscribe(client, "brief/trimmed", "audit").close()
        if turn == 1:
            site.admin("DELETE", "persistent/fleet/eu/reborn?force=true")
            sent["reborn"] = []

        def payloads(topic, turn=turn):
            texts = [f"<{topic} {turn} {index}>".encode() for index in range(15)]
            return [texts[0] + bytes(6 << 20), texts[1], texts[2]] if topic == "chunked" else texts

        for topic, digests in each(topics, lambda it, client=client: publish(client, it, payloads(it))).items():
            sent[topic] += digests
        sent["counted/scans"] += publish(client, "counted/scans", payloads("scans"), producer_name="scanner")
        client.close()
        if turn < ROUNDS - 1:
            site.kill("broker")
            site.start()
    site.admin("POST", "persistent/fleet/eu/ended/terminate")
    client = connect(site)
    unacked = {topic: acknowledge(site, client, topic, sent[topic]) for topic in ACKED}
    acknowledge(site, client, "brief/trimmed", sent["brief/trimmed"], ["audit"])
    del sent["brief/trimmed"][:15]
    eventually(lambda: len(read(client, "brief/trimmed")) == len(sent["brief/trimmed"]), "the acked ledger is trimmed")
    client.close()
    return {"sent": sent, "unacked": unacked, "pages": {path: site.admin("GET", path) for path in PAGES}}


def acknowledge(site, client, topic, sent, subscriptions=("billing", "audit")):
    """Returns what each subscription has left."""
    left = {}
    for name in subscriptions:
        consumer = subscribe(client, topic, name)
        messages = [consumer.receive(60_000) for _ in sent]
        if name == "audit":
            consumer.acknowledge_cumulative(messages[len(sent) // ROUNDS - 1])
            left[name] = sent[len(sent) // ROUNDS :]
        else:
            for message in messages[1::3]:
                consumer.acknowledge(message)
            left[name] = [payload for index, payload in enumerate(sent) if index % 3 != 1]
        consumer.close()
    # This client asks for no receipts. A new subscription is saved after the acks before it.
    site.admin("PUT", full(topic).replace("://", "/") + "/subscription/latest", {"ledgerId": 2**63 - 1, "entryId": 2**63 - 1})
    return {**left, "latest": []}


def note_ids(site, record):
    """Adds what a reader is told of each message."""
    client = connect(site)
    record["messages"] = each(list(record["sent"]), lambda topic: [describe(message) for message in read(client, topic)])
    client.close()
    for topic, sent in record.pop("sent").items():
        found = [it["payload"] for it in record["messages"][topic]]
        expect(found == sent, f"{topic} holds {found}, and was sent {sent}")


def covers(now, before):
    """A later build may say more."""
    if isinstance(before, dict):
        return isinstance(now, dict) and all(covers(now.get(key), value) for key, value in before.items())
    if isinstance(before, list):
        return isinstance(now, list) and len(now) == len(before) and all(map(covers, now, before))
    return now == before


def check(site, record):
    """Fails unless a running site holds the record. It then adds to both, so it can be called again."""
    for path, before in record["pages"].items():
        now = site.admin("GET", path)
        expect(covers(now, before), f"{path} was {before}, and is {now}")
    client = connect(site)
    each(list(record["messages"]), lambda topic: check_topic(site, client, topic, record))
    try:
        publish(client, "ended", [b"too late"])
    except pulsar.TopicTerminated:
        client.close()
        return
    raise Wrong("a topic that had ended takes a message")


def check_topic(site, client, topic, record):
    known, unacked = record["messages"][topic], record["unacked"].get(topic, {})
    found = [describe(message) for message in read(client, topic)]
    expect(found == known, f"{topic} has {len(found)} of {len(known)} messages, and new are {[it for it in found if it not in known][:2]}")
    if topic in ("plain", "reborn"):
        # An ID that an application has kept.
        for index in (1, len(known) // 2, len(known) - 2):
            rest = read(client, topic, pulsar.MessageId(-1, *known[index]["id"]))
            expect([describe(it) for it in rest] == known[index + 1 :], f"{topic} does not go on after {known[index]['id']}")
    if topic == "ended":
        return
    options = {}
    if topic == "counted/scans":
        options = {"producer_name": "scanner"}
        producer = client.create_producer(full(topic), **options)
        expect(producer.last_sequence_id() == len(known) - 1, f"the last sequence ID is {producer.last_sequence_id()}")
        producer.close()
    [new] = publish(client, topic, [f"<{topic} after {len(known)}>".encode()], **options)
    found = [describe(message) for message in read(client, topic)]
    expect(found[:-1] == known and found[-1]["payload"] == new, f"{topic} does not go on with its new message")
    expect(found[-1]["id"] > known[-1]["id"], f"the new ID {found[-1]['id']} of {topic} is not above {known[-1]['id']}")
    known.append(found[-1])
    for name, left in unacked.items():
        left.append(new)
        consumer = subscribe(client, topic, name)
        messages = [consumer.receive(60_000)]
        while digest(messages[-1].data()) != new:
            messages.append(consumer.receive(60_000))
        got = [digest(message.data()) for message in messages]
        expect(got == left, f"{name} of {topic} gets {len(got)} messages, and has {len(left)} unacked")
        consumer.acknowledge(messages[0])
        del left[0]
        consumer.close()
    if unacked:
        path = full(topic).replace("://", "/") + "/subscription/barrier"
        site.admin("PUT", path, {"ledgerId": -1, "entryId": -1})
        site.admin("DELETE", path)
