"""What history.py does, for a feed and for transactions that have committed, have been aborted, or were open at a crash."""

import json
import subprocess
from pathlib import Path

from deployment import eventually, expect
from history import PRODUCERS, connect, describe, digest, note_ids, publish, read, subscribe

SOURCES = {"truck-plain": {}, "truck-batched": PRODUCERS["batched"], "truck-chunked": PRODUCERS["chunked"], "truck-deleted": {}}
BILLED = ["invoices", "truck-billed"]
PARTITIONS = ["truck-*-partition-0", "truck-*-partition-1"]


def transact(site, step):
    subprocess.run(["go", "run", "./upgrade/go", site.url, step], cwd=Path(__file__).parents[1], check=True)


def describe_fed(message):
    return describe(message) | {"source": message.producer_name().partition("/")[0]}


def read_feed(client):
    return {partition: [describe_fed(message) for message in read(client, partition)] for partition in PARTITIONS}


def expect_sources(fed, sent):
    for source, digests in sent.items():
        found = [it["payload"] for messages in fed.values() for it in messages if it["source"] == source]
        expect(found == digests, f"the feed has {found} of {source}, and not {digests}")
    expect(sum(map(len, fed.values())) == sum(map(len, sent.values())), f"the feed has more than its sources: {fed}")


def write(site):
    """Fills a running site, and kills it while a transaction holds an ack and has a plain message behind each of its own."""
    site.admin("PUT", "tenants/fleet", {"adminRoles": [], "allowedClusters": ["harbour"]})
    site.admin("PUT", "namespaces/fleet/eu")
    site.admin("POST", "namespaces/fleet/eu/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": -1})
    site.admin("PUT", "feeds/fleet/eu/truck-*")
    sent, acked = {topic: [] for topic in SOURCES}, []
    for turn in range(2):
        client = connect(site)
        subscribe(client, "truck-*", "billing").close()
        for topic, options in SOURCES.items():
            padding = bytes(6 << 20 if topic == "truck-chunked" else 0)
            digests = publish(client, topic, [padding * (index < 2) + f"<{topic} {turn} {index}>".encode() for index in range(10)], **options)
            sent[topic] += digests
            acked.append(digests[0])
        client.close()
        site.kill("broker")
        site.start()
    transact(site, "settle")
    site.admin("DELETE", "persistent/fleet/eu/truck-deleted?force=true")
    sent |= {topic: [digest(b"committed")] * len(acked) for topic in BILLED}
    client = connect(site)
    record = {"fed": read_feed(client), "acked": acked, "sent": {topic: it for topic, it in sent.items() if topic != "truck-deleted"}}
    client.close()
    expect_sources(record["fed"], {topic: it for topic, it in sent.items() if topic != "invoices"})
    note_ids(site, record)
    transact(site, "leave-open")
    expect(len(json.loads(site.http("GET", "/admin/v3/transactions/slowTransactions/0")[1])) == 1, "no transaction is open")
    site.kill()
    return record


def expect_growth(client, record, added):
    """Each topic and the feed hold the record, and then just these digests under higher IDs. The record gains them."""

    def news(topic, known, found):
        expect(found[: len(known)] == known, f"{topic} held {known}, and holds {found}")
        expect(all(it["id"] > known[-1]["id"] for it in found[len(known) :]), f"the IDs of {topic} do not rise")
        known += (new := found[len(known) :])
        return new

    for topic, known in record["messages"].items():
        new = [it["payload"] for it in news(topic, known, [describe(message) for message in read(client, topic)])]
        expect(new == added.get(topic, []), f"{topic} has gained {new}")
    fed = {partition: news(partition, record["fed"][partition], found) for partition, found in read_feed(client).items()}
    expect_sources(fed, {topic: it for topic, it in added.items() if topic != "invoices"})


def check(site, record):
    """Fails unless a running site holds the record. It then adds to both, so it can be called again."""
    client, behind = connect(site), digest(b"behind")
    if behind not in (it["payload"] for it in record["messages"]["invoices"]):
        topics = [*BILLED, *PARTITIONS]
        eventually(lambda: sum(it.data() == b"behind" for topic in topics for it in read(client, topic)) == 3, "the transaction times out")
        expect_growth(client, record, {topic: [behind] for topic in BILLED})
    added = {topic: publish(client, topic, [f"<{topic} after {len(known)}>".encode()]) for topic, known in record["messages"].items()}
    expect_growth(client, record, added)
    for partition, known in record["fed"].items():
        left = [it for it in known if it["payload"] not in record["acked"]]
        consumer = subscribe(client, partition, "billing")
        got = [describe_fed(consumer.receive(60_000)) for _ in left]
        expect(got == left, f"billing gets {got} of {partition}, and has {left} unacked")
    client.close()
