"""A site under load loses every disk, and is restored from a real S3 server."""

import collections
import contextlib
import itertools
import random
import subprocess
import threading
import time
from pathlib import Path

import pulsar
from harness import PROCESSES, PROGRAMS, require, with_ids
from members import EARLIEST, stock_client
from sites import Site, id_of, point_in, seconds_of, send, unacked, verdict

JAVA = ["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off"]
LISTINGS = {"java": [*JAVA, "Listing"], "go": [PROGRAMS / "go-backup"]}
WORKERS = [[*JAVA, "Billing", "work"], [PROGRAMS / "go-transactions", "work"]]
READERS = [*LISTINGS, "python"]
PARTITIONS = 8
# Python's acks have no receipts, so nobody knows just when each was saved.
ACK_SECONDS = 2


class Truck:
    """Publishes to one topic. Three subscriptions ack its messages, but for every seventh."""

    def __init__(self, client, topic, is_over):
        self.topic, self.receipts, self.acked_at = topic, [], {name: {} for name in READERS}
        self.consumers = [client.subscribe(topic, name, message_listener=self.take, **EARLIEST) for name in READERS]
        threading.Thread(target=self.drive, args=(client.create_producer(topic), is_over), daemon=True).start()

    def drive(self, producer, is_over):
        with contextlib.suppress(pulsar.PulsarException):
            while not is_over.wait(0.005):
                text = f"{len(self.receipts)}-{random.randbytes(40).hex()}"
                self.receipts.append((id_of(producer.send(text.encode())), text, time.time()))

    def take(self, consumer, message):
        number = int(message.data().split(b"-")[0])
        if number % 7:
            self.acked_at[consumer.subscription_name()][number] = time.time()
            consumer.acknowledge(message)

    def compare(self, site, client, point):
        """What three clients find, beside what they should."""
        stored = unacked(client, self.topic, "all")
        sent = [(id, text) for id, text, _ in self.receipts]
        promised = sum(at < point for *_, at in self.receipts)
        require(100 < promised < len(sent), f"{promised} of {len(sent)} receipts are from before the point")
        pairs = {self.topic: (stored, sent[: max(promised, len(stored))])}
        (fresh, _), *_ = send(client, self.topic, ["end"])
        pairs[f"{self.topic}'s next ID is new"] = (fresh in dict(sent), False)
        for name, acked_at in self.acked_at.items():
            if name in LISTINGS:
                found = list(dict.fromkeys(with_ids(PROCESSES.run([*LISTINGS[name], site.url, self.topic, name], 120)[1])))
            else:
                found = unacked(client, self.topic, name)
            ids = dict(found)

            def is_due(number, id, acked_at=acked_at, ids=ids):
                since_point = acked_at.get(number, float("inf")) - point
                return since_point > ACK_SECONDS or (since_point > -ACK_SECONDS and id in ids)

            pairs[f"{self.topic} for {name}"] = (found, [pair for number, pair in enumerate(stored) if is_due(number, pair[0])])
        return pairs


def publish_scans(client, is_over):
    producer = client.create_producer("scans", block_if_queue_full=True, send_timeout_millis=0)
    for scan in itertools.takewhile(lambda _: not is_over.wait(0.0005), itertools.count()):
        producer.send_async(b"%d" % scan, lambda *_: None)


def texts_in(client, topic, subscription):
    partitions = (unacked(client, f"{topic}-partition-{index}", subscription) for index in range(PARTITIONS))
    return collections.Counter(text for partition in partitions for _, text in partition)


def run_until_destroyed(site):
    site.up()
    for topic in ("scans", "invoices"):
        site.must("PUT", f"persistent/public/default/{topic}/partitions", PARTITIONS)
    client, is_over = stock_client(site.url), threading.Event()
    client.subscribe("scans", "billing", **EARLIEST).close()
    site.load("--topics", 500, "--rate", 5000, "--duration", 600)
    site.loads += [PROCESSES.start([*worker, site.url], stdout=subprocess.DEVNULL) for worker in WORKERS]
    threading.Thread(target=publish_scans, args=(client, is_over), daemon=True).start()
    trucks = [Truck(client, f"truck-{number}", is_over) for number in range(3)]
    time.sleep(8)
    # It is the keeper of the backup.
    site.kill("broker-0")
    time.sleep(2)
    site.up("broker-0")
    time.sleep(2 * ACK_SECONDS)
    site.await_backup()
    time.sleep(random.uniform(0, 5))
    site.destroy()
    is_over.set()
    return client, trucks


def site_lost_under_load(folder):
    command = [Path(__file__).parents[3] / "scripts/s3-server", Path(folder) / "s3"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server:
        bucket = server.stdout.readline().strip()
        old, new = (Site(folder, number, bucket, "broker:bucket_seconds=3", "broker:balance=true", brokers=3, shards=32) for number in (0, 1))
        with old:
            _old_client, trucks = run_until_destroyed(old)
        with new:
            lost_at = time.time()
            point = seconds_of(point_in(new.restore("--promote"))[1])
            client, took, pairs = stock_client(new.url), time.time() - lost_at, {}
            for truck in trucks:
                pairs |= truck.compare(new, client, point)
            scans, unbilled = texts_in(client, "scans", "all"), texts_in(client, "scans", "billing")
            invoices = texts_in(client, "invoices", "all")
            require(len(invoices) > 1000, f"only {len(invoices)} scans were billed")
            both = invoices + unbilled
            is_right, seen = verdict(**pairs, torn=(list((both - scans) + (scans - both)), []))
            return is_right, f"{lost_at - point:.1f} s were lost, it served after {took:.1f} s, with {len(invoices)} invoices; {seen}"
