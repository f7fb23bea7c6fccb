"""Two regions. The first two racks are zones at home, the third is 70 ms away, and a real S3 server is outside both."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import librdkafka
import trucks
from bucket import Bucket
from harness import CLIENT, CONTROL, PROCESSES, require, wait_until, with_ids
from members import EARLIEST, drain, stock_client
from world import HOSTS, OUTSIDE, Lines, Load, Spread, inside

sys.path.append(str(Path(__file__).parents[1] / "backup"))
import disaster
from sites import point_in, seconds_of, verdict

HOME, FAR = (0, 1), 2
LONG_LINES = [(0, FAR), (1, FAR)]
LOST_SECONDS_MAX = 3
SERVES_WITHIN_SECONDS = 60
MANDATE_SECONDS = 15
# Restore points enclose what quiet shards have, so a thinner load would leave nothing to copy from the far rack.
DRILL_LOAD = ("--rate", 5000, "--message-bytes", 4096)


class Sites:
    """The cluster that serves, and a standby in the far region that has never run."""

    def __init__(self, folder, lines, bucket, **shape):
        self.lines, self.bucket, shape = lines, bucket, {"shards": 32, "mqtt-port": trucks.MQTT_PORT} | shape
        setting = f"broker:bucket={bucket.url}"
        self.old = Spread(folder / "old", setting, "broker:far_rack=rack-2", storage=(0, 1, 2) * 2, broker=HOME, **shape)
        self.new = Spread(folder / "new", setting, port=8000, meta=(FAR,), storage=(FAR,) * 3, broker=(FAR,), racks=1, **shape)

    def age(self):
        """The least age of the newest far point that a broker exports."""
        ages = [self.old.metric("broker_far_point_age_seconds", name) for name in self.old.names("broker")]
        return min((age for age in ages if age), default=None)

    def await_far_point(self):
        """Waits for one that has all that has happened."""
        now = time.time()
        has_one = lambda: (asked := time.time()) and (age := self.age()) is not None and asked - age > now and self.bucket.paths("PUT", "/far/")
        require(wait_until(has_one, 120), f"the newest far point is {self.age()} s old")

    def lose_home(self):
        self.lines.cut(*LONG_LINES)
        self.old.kill(*self.old.names_in(HOME))

    def try_promote(self, *flags):
        self.new.up("meta")
        etcd = f"http://{HOSTS[FAR]}:{self.new.nodes['meta-0']['ports'][0]}"
        command = [os.environ["LEDGERLINE"], "cluster", "promote", "--from", self.bucket.url, "--etcd", etcd, "--yes", *flags]
        return PROCESSES.run([*inside(FAR), *command], 240)

    def promote(self, *flags):
        """Returns the time of the restore point, and what the command has said."""
        is_done, said = self.try_promote(*flags)
        assert is_done, said
        self.new.up()
        return seconds_of(point_in(said)[1]), said

    def is_served_at_home(self, text, seconds):
        """Whether a client at home gets a receipt."""
        command = [*inside(HOME[0]), *CLIENT, "publish", self.old.url, "van", text]
        return bool(with_ids(PROCESSES.run(command, seconds, subprocess.DEVNULL)[1]))


@contextlib.contextmanager
def two_regions(folder, **shape):
    lines = Lines((1, 70, 70))
    with Bucket(folder / "s3", f"10.99.{OUTSIDE}.1") as bucket:
        sites = Sites(folder, lines, bucket, **shape)
        with sites.old, sites.new:
            sites.old.up()
            sites.await_far_point()
            yield sites


def lose_home_under_load(folder, before_the_loss, load=("--rate", 1000), **shape):
    """Transactions, acks and plain messages. Returns the verdict, the seconds that were lost, and those until it served."""
    with two_regions(folder, **shape) as sites:
        old, new = sites.old, sites.new
        for topic in ("scans", "invoices"):
            old.must("PUT", f"persistent/public/default/{topic}/partitions", disaster.PARTITIONS)
        client, is_over = stock_client(old.url), threading.Event()
        client.subscribe("scans", "billing", **EARLIEST).close()
        old.load("--topics", 2000, "--duration", 600, *load)
        old.loads += [PROCESSES.start([*worker, old.url], stdout=subprocess.DEVNULL) for worker in disaster.WORKERS]
        threading.Thread(target=disaster.publish_scans, args=(client, is_over), daemon=True).start()
        fleet = [disaster.Truck(client, f"truck-{number}", is_over) for number in range(3)]
        invoices = client.subscribe("invoices", "watch", **EARLIEST)
        require(wait_until(lambda: drain(invoices, most=200) and min(len(truck.receipts) for truck in fleet) > 200, 120), "the load does not flow")
        sites.await_far_point()
        before_the_loss(sites)
        # The age that is exported promises all that had a receipt so long before the answer.
        promised = time.time() - sites.age()
        sites.lose_home()
        lost_at = time.time()
        is_over.set()
        for process in old.loads:
            PROCESSES.kill(process)

        point, said = sites.promote()
        require("in 0 generations" not in said, "the bucket had everything")
        client = stock_client(new.url)
        require(new.publish([("van", "first")], 60), "the new cluster takes no message")
        took, pairs = time.time() - lost_at, {"the exported age holds": (promised <= point + 0.1, True)}
        for truck in fleet:
            truck.receipts.append((None, None, float("inf")))
            pairs |= truck.compare(new, client, point)
        scans, unbilled = disaster.texts_in(client, "scans", "all"), disaster.texts_in(client, "scans", "billing")
        invoices = disaster.texts_in(client, "invoices", "all")
        both = invoices + unbilled
        is_right, seen = verdict(**pairs, torn=(list((both - scans) + (scans - both)), []), billed=(len(invoices) > 0, True))
        copied = said.partition("recent objects, and ")[2].partition(" are to be")[0]
        figures = f"{lost_at - point:.1f} s were lost, {copied} were copied, and it served after {took:.1f} s, with {len(invoices)} invoices"
        return (is_right, figures if is_right else f"{figures}; {seen}"), lost_at - point, took


def one_zone_first(sites):
    """The far rack then has later entries of one broker than of the other."""
    sites.lines.cut(LONG_LINES[0])
    time.sleep(0 if CONTROL else 0.3)


def interruption(seconds, then):
    """The far rack misses entries."""

    def interrupt(sites):
        sites.lines.cut(*LONG_LINES)
        time.sleep(0 if CONTROL else seconds)
        sites.lines.heal()
        then(sites)

    return interrupt


def home_is_lost_after_an_interruption(folder):
    def then(sites):
        sites.await_far_point()
        time.sleep(1)
        one_zone_first(sites)

    return lose_home_under_load(folder, interruption(3, then))[0]


def drill(before_the_loss):
    def case(folder):
        (is_right, seen), lost, took = lose_home_under_load(folder, before_the_loss, DRILL_LOAD, shards=1024)
        return is_right and lost <= LOST_SECONDS_MAX and took <= SERVES_WITHIN_SECONDS, seen

    return case


def drill_gate(folder):
    with two_regions(folder, shards=1024) as sites:
        load = Load(sites.old, 0, 20, "--rate", 10000, "--topics", 1000, "--warmup", 10, "--require-gate", url=sites.old.url)
        ages = [time.sleep(0.1) or sites.age() for _ in range(200)]
        holds, report = load.finish()
        took = report["overall"]["publish"]
        return holds and max(ages) <= LOST_SECONDS_MAX, f"publishes took {took['p50_ms']} ms, and {took['p99_ms']} at p99; the far point's age was {max(ages):.1f} s at most"


def every_protocol_goes_on_from_a_far_rack_that_has_restarted(folder):
    with two_regions(folder) as sites:
        old, new = sites.old, sites.new
        require(*old.command("namespaces", "set", "public/default", "--mqtt-levels", 1))
        require(*old.command("feeds", "create", "public/default/truck-*"))
        stock_client(old.url).subscribe("truck-*", "audit", **EARLIEST).close()
        texts = [f"scan {number} {os.urandom(20_000).hex()}" for number in range(10)]
        truck = trucks.Truck("truck-1", host=HOSTS[0])
        producer = librdkafka.Producer({"bootstrap.servers": old.url.removeprefix("pulsar://"), "enable.idempotence": True})
        for text in texts:
            truck.publish("truck-1/scans", text, 1)
            producer.produce("orders", text)
        require(producer.flush(60) == 0 and wait_until(lambda: len(truck.acks) == len(texts), 60), "a publish failed")
        sites.await_far_point()
        sites.lose_home()
        far_nodes = old.names_in([FAR], "storage")
        old.kill(*far_nodes)
        is_done, refusal = sites.try_promote()
        old.start(*far_nodes, flags=["--await-rebuild"])
        require(wait_until(lambda: all("rebuild-metadata" in old.readiness(name)[1] for name in far_nodes), 60), "the far rack does not start")
        _, said = sites.promote()
        consumer = librdkafka.Consumer({"bootstrap.servers": new.url.removeprefix("pulsar://"), "group.id": "audit", "auto.offset.reset": "earliest"})
        consumer.subscribe(["orders"])
        records = [(record.offset(), record.value().decode()) for record in consumer.consume(len(texts), 60)]
        feed = stock_client(new.url).subscribe("truck-*", "audit", **EARLIEST)
        return verdict(
            refusal=(not is_done and "--await-rebuild" in refusal and "nothing was changed" in refusal, True),
            copied=("in 0 generations" in said, False),
            kafka=(records, list(enumerate(texts))),
            feed=(drain(feed, 60, len(texts)), texts),
            session=(trucks.Truck("truck-1", host=HOSTS[FAR]).had_session, True),
        )


def old_home_serves_nobody(folder, leave, come_back):
    """Home cannot reach the bucket from its loss on, and so does not learn of the promotion until the very end."""
    with two_regions(folder) as sites:
        old = sites.old
        require(sites.is_served_at_home("before", 60), "a publish failed")
        sites.await_far_point()
        is_done, refusal = sites.try_promote()
        sites.lines.cut(*LONG_LINES, *((zone, OUTSIDE) for zone in HOME))
        leave(old)
        sites.promote()
        # It may even find its far rack again, which has forgotten the promotion.
        far_nodes = old.names_in([FAR], "storage")
        old.kill(*far_nodes)
        old.start(*far_nodes)
        sites.lines.heal(*LONG_LINES)
        come_back(old)
        is_served = sites.is_served_at_home("after", 10)
        sites.lines.heal()
        has_stopped = wait_until(lambda: all(old.said("has been promoted in the place", name) for name in old.names("broker")), 60)
        return verdict(
            living_home=(not is_done and "hand-over" in refusal, True),
            served=(is_served, False),
            stopped=(bool(has_stopped), True),
            messages=(sites.new.payloads("van", 60), ["before"]),
        )


def signal_home(number):
    return lambda old: [os.killpg(old.running[name].pid, number) for name in old.names_in(HOME)]


def home_needs_only_one_witness(folder):
    """It outlasts a mandate without the far region, and then without the bucket. Without both it stops, until one look at the bucket."""
    with two_regions(folder) as sites:
        def is_served_throughout():
            time.sleep(MANDATE_SECONDS + 3)
            return sites.is_served_at_home("scan", 60) and not sites.old.said("nobody is served", "broker")

        sites.lines.cut(*LONG_LINES)
        without_far_rack = is_served_throughout()
        sites.lines.heal()
        sites.await_far_point()
        sites.bucket.is_down = True
        without_bucket, age = is_served_throughout(), sites.age()
        sites.lines.cut(*LONG_LINES)
        require(wait_until(lambda: all(sites.old.said("nobody is served", name) for name in sites.old.names("broker")), 60), "the mandates last")
        without_both = sites.is_served_at_home("lost", 5), sites.old.admin("GET", "tenants")[0]
        sites.bucket.is_down = False
        return verdict(
            without_far_rack=(without_far_rack, True),
            without_bucket=((without_bucket, age >= MANDATE_SECONDS), (True, True)),
            without_both=(without_both, (False, 503)),
            with_bucket_again=(sites.is_served_at_home("scan", 60), True),
        )


CASES = {
    "home-is-lost-after-an-interruption": home_is_lost_after_an_interruption,
    "every-protocol-goes-on-from-a-far-rack-that-has-restarted": every_protocol_goes_on_from_a_far_rack_that_has_restarted,
    "home-that-was-cut-off-serves-nobody": lambda folder: old_home_serves_nobody(folder, lambda _: None, lambda _: None),
    "home-that-was-frozen-serves-nobody": lambda folder: old_home_serves_nobody(folder, signal_home(signal.SIGSTOP), signal_home(signal.SIGCONT)),
    "home-that-restarts-serves-nobody": lambda folder: old_home_serves_nobody(folder, lambda old: old.kill(*old.names_in(HOME)), lambda old: old.start()),
    "home-needs-only-one-witness": home_needs_only_one_witness,
    "drill-gate-with-a-far-rack": drill_gate,
    "drill-promotion": drill(lambda _: time.sleep(10)),
    "drill-promotion-after-one-zone-is-cut": drill(one_zone_first),
    "drill-promotion-after-an-interruption": drill(interruption(2, lambda _: time.sleep(10))),
}
