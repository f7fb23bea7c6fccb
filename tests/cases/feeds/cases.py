"""Cases about feeds, through which one subscription reads all the topics whose names begin alike."""

import json
import os
import random
import re
import subprocess
import sys
import time
import zlib
from collections import defaultdict
from pathlib import Path

import pulsar
import versions
from fleet import EARLIEST, FEED, ROUTE, TOPICS, begin, producer, take, verdict
from harness import CONTROL, PROCESSES, by_name, require, wait_until
from members import small_cluster

SERVICES = {
    "java": ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "FeedService"],
    "go": [f"{os.environ['PROGRAMS']}/go-feeds"],
    "python": [sys.executable, str(Path(__file__).with_name("service.py"))],
}
INSTANCES = 4


def backlogs(cluster):
    """The messages that each subscription of the feed has not acked."""
    status, text = cluster.admin("GET", f"{TOPICS}/vehicle-*/partitioned-stats")
    return {name: each["msgBacklog"] for name, each in json.loads(text)["subscriptions"].items()} if status == 200 else None


def is_refused(attempt):
    try:
        attempt()
    except pulsar.PulsarException:
        return True
    return False


def life(folder):
    """From its creation to its deletion, with a takeover and the deletion of a source between them."""
    with small_cluster(folder) as cluster:
        client = begin(cluster)
        met = {"an undeclared feed is no topic": is_refused(lambda: client.subscribe(FEED, "billing"))}
        vehicles = [producer(client, "vehicle-0")]
        vehicles[0].send(b"too early")
        require(cluster.command("feeds", "create", FEED)[0], "the feed cannot be created")
        cluster.must("PUT", ROUTE)
        met["it is listed"] = cluster.command("feeds", "list", "freight/eu")[1].split() == [FEED]
        for method, path, body in (
            ("PUT", "feeds/freight/eu/veh*", None),
            ("PUT", "feeds/freight/eu/vehicle-1*", None),
            ("PUT", "feeds/freight/eu/depot", None),
            ("PUT", f"{TOPICS}/depot-*", None),
            ("POST", f"{TOPICS}/vehicle-*/partitions", 9),
            ("DELETE", f"{TOPICS}/vehicle-*-partition-0", None),
        ):
            met[f"{method} {path} is refused"] = cluster.admin(method, path, body)[0] in (409, 412)
        met["it takes no producer"] = is_refused(lambda: producer(client, "vehicle-*"))
        client.subscribe(FEED, "billing").close()
        client.subscribe(re.compile("persistent://freight/eu/.*"), "pattern").close()
        met["no pattern finds it over HTTP"] = "*" not in cluster.admin("GET", "namespaces/freight/eu/topics")[1]

        vehicles += [producer(client, f"vehicle-{number}") for number in range(1, 20)]
        for other in ("depot", "vehicle-0-billing-DLQ"):
            producer(client, other).send(b"elsewhere")
        for scan in (b"1", b"2", b"3"):
            for vehicle in vehicles:
                vehicle.send(scan)
        vehicles[7].close()
        cluster.must("DELETE", f"{TOPICS}/vehicle-7")
        cluster.kill("broker")
        cluster.up("broker")
        met["it has one backlog, and no pattern reads it"] = backlogs(cluster) == {"billing": 60}
        billing, scans = client.subscribe(FEED, "billing"), defaultdict(bytes)
        for message in take(billing, 60):
            scans[message.producer_name()] += message.data()
        met["each source is named, and in order"] = scans == {f"vehicle-{number}/gps": b"123" for number in range(20)}

        met["it is not deleted under its consumers"] = cluster.admin("DELETE", ROUTE)[0] == 412
        billing.close()
        require(cluster.command("feeds", "delete", "--force", FEED)[0], "the feed cannot be deleted")
        vehicles[1].send(b"4")
        cluster.must("PUT", "feeds/freight/eu/*")
        vehicles[1].send(b"5")
        everything = client.subscribe("freight/eu/*", "billing", **EARLIEST)
        met["the next feed begins afresh"] = take(everything, 1)[0].data() == b"5"
        alone = client.subscribe("freight/eu/vehicle-1", "driver", **EARLIEST)
        met["its topics are as they were"] = [(it.producer_name(), it.data()) for it in take(alone, 5)] == [("gps", b"%d" % n) for n in range(1, 6)]
        client.close()
        met["its namespace can be deleted"] = cluster.admin("DELETE", "namespaces/freight/eu?force=true")[0] == 204
        return verdict(met)


class Fleet:
    """Vehicles that send single messages, compressed batches or chunks, all under one producer name."""

    WAYS = (
        {},
        {"batching_enabled": True, "compression_type": pulsar.CompressionType.ZSTD},
        {"batching_enabled": True, "compression_type": pulsar.CompressionType.LZ4},
        {"chunking_enabled": True},
    )

    def __init__(self, client, count):
        self.client, self.sent, self.receipts = client, defaultdict(list), []
        self.producers = [self.attach(number) for number in range(count)]

    def attach(self, number):
        return producer(self.client, f"vehicle-{number}", block_if_queue_full=True, **self.WAYS[number % 4])

    def drive(self, scans):
        for _ in range(scans):
            for number, vehicle in enumerate(self.producers):
                name = f"vehicle-{number}/gps"
                label = f"{number}:{len(self.sent[name])}"
                payload = f"{label} ".encode() + random.randbytes(40_000 if number % 4 == 3 else 50)
                self.sent[name].append((label, str(zlib.crc32(payload))))
                vehicle.send_async(payload, lambda result, _: self.receipts.append(result))

    def await_receipts(self):
        require(wait_until(lambda: len(self.receipts) == self.count(), 120), "some sends have no receipt")
        require(set(self.receipts) == {pulsar.Result.Ok}, "a send has failed")

    def count(self):
        return sum(map(len, self.sent.values()))


def first_deliveries(log):
    """By producer, in the order in which any instance got them."""
    lines = dict.fromkeys(tuple(line.split()) for line in log.read_text().split("\n")[:-1] if line.startswith("got "))
    got = defaultdict(list)
    for _, label, name, checksum in lines:
        got[name].append((label, checksum))
    return got


def three_services(folder, kind):
    with small_cluster(folder, "broker:message_bytes_max=16384", brokers=3, shards=16) as cluster:
        client = begin(cluster)
        cluster.must("PUT", ROUTE)
        logs = {name: folder / f"{name}.log" for name in SERVICES}

        def start(name):
            with logs[name].open("a") as log:
                return PROCESSES.start([*SERVICES[name], cluster.url, FEED, kind], stdout=log)

        def have_subscribed(count):
            return wait_until(lambda: all(log.read_text().count("subscribed") == count for log in logs.values()), 120)

        instances = {name: [start(name) for _ in range(INSTANCES)] for name in SERVICES}
        require(have_subscribed(INSTANCES), "an instance cannot subscribe")
        fleet = Fleet(client, 48)
        for turn, victim in enumerate(["broker-1", "storage-0", "broker-2", "broker-0"]):
            fleet.drive(20)
            if not CONTROL:
                cluster.kill(victim)
            fleet.drive(20)
            cluster.up(victim)
            fleet.await_receipts()
            for name in SERVICES:
                PROCESSES.kill(instances[name][turn])
            for number in range(4 * turn, 4 * turn + 4):
                fleet.producers[number].close()
                cluster.must("DELETE", f"{TOPICS}/vehicle-{number}?force=true")
                fleet.producers[number] = fleet.attach(number)
            instances = {name: [*instances[name], start(name)] for name in SERVICES}
            fleet.drive(10)
            require(have_subscribed(INSTANCES + turn + 1), "an instance cannot subscribe again")
        fleet.await_receipts()

        met = {"every backlog empties": wait_until(lambda: backlogs(cluster) == dict.fromkeys(SERVICES, 0), 100)}
        for name, log in logs.items():
            met[f"{name} gets every message, whole and in its source's order"] = first_deliveries(log) == fleet.sent
        cluster.kill("broker")
        cluster.up("broker")
        auditor, stored = client.subscribe(FEED, "auditor", **EARLIEST), defaultdict(list)
        lasting = {name: scans for name, scans in fleet.sent.items() if int(scans[0][0].split(":")[0]) >= 16}
        while any(stored[name][-1:] != scans[-1:] for name, scans in lasting.items()):
            message = auditor.receive(60_000)
            stored[message.producer_name()].append((message.data().partition(b" ")[0].decode(), str(zlib.crc32(message.data()))))
        met["the feed has each message once"] = all(stored[name] == scans for name, scans in lasting.items())
        met["no ack is undone"] = all(backlogs(cluster)[name] == 0 for name in SERVICES)
        return verdict(met)


def three_services_by_failover(folder):
    """Four instances each of Java, Go and Python read a feed while brokers, a node and instances are killed, and topics deleted."""
    return three_services(folder, "Failover")


def three_services_by_key(folder):
    """The same with Key_Shared subscriptions."""
    return three_services(folder, "Key_Shared")


def cost_of_subscribing(cluster, name, topic):
    """The seconds from a service's start until it has subscribed, and the most megabytes that it had by then."""
    began = time.monotonic()
    service = PROCESSES.start([*SERVICES[name], cluster.url, topic, "Failover"], stdout=subprocess.PIPE)
    require(service.stdout.readline(), f"{name} cannot subscribe")
    seconds, status = time.monotonic() - began, Path(f"/proc/{service.pid}/status").read_text()
    PROCESSES.kill(service)
    return seconds, int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 / 1e6


def as_wide_as_the_fleet(folder):
    """Two million topics take 1,024 shards, which is all that a client sees of them. It subscribes for 3 s and 100 MB more than to one topic."""
    with small_cluster(folder, brokers=3, shards=1024) as cluster:
        client = begin(cluster)
        cluster.must("PUT", ROUTE)
        client.subscribe(FEED, "every-shard-is-ready").close()
        costs = {name: [cost_of_subscribing(cluster, name, topic) for topic in ("freight/eu/depot", FEED)] for name in SERVICES}
        is_cheap = all(feed[0] - one[0] <= 3 and feed[1] - one[1] <= 100 for one, feed in costs.values())
        return is_cheap, "; ".join("{}: {:.1f} s and {:.0f} MB for one topic, {:.1f} s and {:.0f} MB for the feed".format(name, *one, *feed) for name, (one, feed) in costs.items())


def dead_broker_in_the_url(folder):
    """Python's client subscribes to 1,024 partitions while one of the two brokers in its URL is dead."""
    with small_cluster(folder, brokers=2, shards=1024) as cluster:
        client = begin(cluster)
        cluster.must("PUT", ROUTE)
        if not CONTROL:
            cluster.kill("broker-1")
        has_failed = is_refused(lambda: client.subscribe(FEED, "billing"))
        return not has_failed, "it gave up" if has_failed else "it subscribed"


def go_reads_pythons_chunks(folder):
    """The control compresses them."""
    with small_cluster(folder, brokers=1, shards=2) as cluster:
        client, payload = begin(cluster), b"scan " + random.Random(0).randbytes(6 << 20).replace(b"\n", b" ")
        cluster.must("PUT", ROUTE)
        compression = pulsar.CompressionType.LZ4 if CONTROL else pulsar.CompressionType.NONE
        producer(client, "vehicle-0", chunking_enabled=True, compression_type=compression).send(payload)
        with subprocess.Popen([*SERVICES["go"], cluster.url, FEED, "Failover"], stdout=subprocess.PIPE) as service:
            got = next(line for line in service.stdout if line.startswith(b"got"))
            service.kill()
        is_whole = int(got.split()[-1]) == zlib.crc32(payload)
        return is_whole, "it got the whole message" if is_whole else "it got other bytes"


SECONDS = 400
CASES = by_name(
    life, *versions.CASES, three_services_by_failover, three_services_by_key, as_wide_as_the_fleet, dead_broker_in_the_url, go_reads_pythons_chunks
)
