"""Rolling upgrades from release 0.1.0, with that release's own program, and the way back."""

import collections
import contextlib
import os
import re
import signal
import subprocess
import threading
import time

import pulsar
from bucket import Bucket
from deployment import Deployment, expect
from harness import PROCESSES, PROGRAMS, NotSetUp, http, ledgerline, require, wait_until
from members import EARLIEST, Cluster, stock_client
from trucks import MQTT_PORT, Truck

OLD, NEW = str(PROGRAMS.parent / "tools/ledgerline-0.1.0"), os.environ["LEDGERLINE"]
# It has level 2, but only as far as that had grown by then.
EARLY = str(PROGRAMS.parent / "tools/ledgerline-1ecf8a5c")
PATIENCE = 120
TRUCKS = [f"fleet/eu/truck-{index}" for index in range(6)]
SCHEMA = pulsar.schema.StringSchema()


class Mixed(Cluster):
    """A cluster that release 0.1.0, or another earlier build, has laid out and started."""

    def __init__(self, folder, *settings, first=OLD, **shape):
        os.environ["LEDGERLINE"] = first
        super().__init__(folder, "broker:threads=2", *settings, **shape)
        os.environ["LEDGERLINE"] = NEW

    def restart(self, name, program, how=signal.SIGTERM):
        with self.lock:
            if name in self.running:
                self.running[name].send_signal(how)
                self.running[name].wait()
                self.kill(name)
            self.nodes[name]["command"][0] = program
        self.up(name)
        caught_up = self.nodes[name]["ready_url"].replace("/ready", "/caught-up")
        if name.startswith("storage"):
            expect(wait_until(lambda: http(caught_up)[0] == 200, PATIENCE), f"{name} does not catch up")

    def refusal_of_old(self, name):
        """What release 0.1.0 says as it stops, in this node's place."""
        self.kill(name)
        return PROCESSES.run([OLD, *self.nodes[name]["command"][1:]], PATIENCE)[1].splitlines()[-1]

    def level(self):
        return re.search(r"Level: (\d+)", self.command("cluster", "status")[1])[1]

    def last_words(self):
        """What nodes have said as they stopped unasked."""
        logs = {name: (self.folder / f"{name}.log").read_text() for name in self.names() if (self.folder / f"{name}.log").exists()}
        return [f"{name}: {line}" for name, log in logs.items() for line in re.findall(r"^(?:error: |thread '.*panicked).*", log, re.MULTILINE)]


class Fleet:
    """Numbered messages by three ways: billed in transactions, typed through a feed, and between devices at QoS 2."""

    def __init__(self, cluster):
        self.cluster, self.client = cluster, stock_client(cluster.url, operation_timeout_seconds=PATIENCE)
        cluster.must("PUT", "tenants/fleet", {})
        cluster.must("PUT", "namespaces/fleet/eu")
        cluster.must("PUT", "feeds/fleet/eu/truck-*")
        self.sent, self.got, self.ids = collections.Counter(), collections.defaultdict(list), set()
        self.is_stopping, self.failures = threading.Event(), []
        self.client.subscribe("scans", "billing", **EARLIEST).close()
        self.consumers = [
            self.client.subscribe("invoices", "accounts", message_listener=self.take, **EARLIEST),
            self.client.subscribe("persistent://fleet/eu/truck-*", "routing", schema=SCHEMA, message_listener=self.take, **EARLIEST),
        ]
        self.worker = None
        dispatcher, truck = Truck("dispatcher"), Truck("truck", MQTT_PORT + 1)
        dispatcher.subscribe("trucks/#")
        dispatcher.client.on_message = lambda _client, _data, message: self.got["devices"].append(int(message.payload))
        self.devices = dispatcher, truck
        options = {"send_timeout_millis": 0, "batching_enabled": False}
        scans = self.client.create_producer("scans", **options)
        sends = {"invoices": lambda number: scans.send(b"%d" % number)}
        sends["devices"] = lambda number: (truck.publish("trucks/1", str(number), 2), truck.settle())
        for topic in TRUCKS:
            producer = self.client.create_producer(f"persistent://{topic}", schema=SCHEMA, **options)
            sends[topic] = lambda number, producer=producer, topic=topic: producer.send(f"{topic} {number}")
        self.ways = list(sends)
        self.senders = [threading.Thread(target=self.keep_sending, args=way, daemon=True) for way in sends.items()]
        for sender in self.senders:
            sender.start()

    def keep_sending(self, way, send):
        try:
            while not self.is_stopping.wait(0.02):
                send(self.sent[way])
                self.sent[way] += 1
        except (pulsar.PulsarException, NotSetUp) as error:
            self.failures.append(f"a send for {way} has failed with {error!r}")

    def take(self, consumer, message):
        """A message that comes again under its ID counts once."""
        if (place := (message.topic_name(), str(message.message_id()))) not in self.ids:
            self.ids.add(place)
            way, _, number = message.data().decode().rpartition(" ")
            self.got[way or "invoices"].append(int(number))
        consumer.acknowledge(message)

    def expect_progress(self, when):
        """Waits until all that has been confirmed so far has arrived, and one more by each way."""
        more = 0 if self.is_stopping.is_set() else 1
        wanted = {way: set(range(self.sent[way] + more)) for way in self.ways}

        def lacking():
            # The worker ends when its client gives up, as a service would under its supervisor.
            if not self.worker or self.worker.poll() is not None:
                self.worker = PROCESSES.start([PROGRAMS / "go-transactions", "work", self.cluster.url], stdout=subprocess.DEVNULL)
            return {way: min(left) for way in self.ways if (left := wanted[way] - set(self.got[way]))}

        wait_until(lambda: self.failures or self.cluster.last_words() or not lacking(), PATIENCE)
        complaints = self.failures + self.cluster.last_words()
        expect(not complaints and not lacking(), f"{when}: {complaints or f'these have not arrived: {lacking()}'}")

    def finish(self):
        self.is_stopping.set()
        for sender in self.senders:
            sender.join()
        self.expect_progress("at the end")
        for way, numbers in self.got.items():
            # Transactions commit in any order.
            found = sorted(numbers) if way == "invoices" else numbers
            strays = [(place, number) for place, number in enumerate(found) if place != number]
            expect(not strays, f"{way} has a repeat or a gap, first at {strays[:1]}")
        return sum(self.sent.values())


def roll(cluster, fleet, program, names, killed):
    """The nodes in `killed` crash, and the others stop in good order."""
    for name in names:
        cluster.restart(name, program, signal.SIGKILL if name in killed else signal.SIGTERM)
        fleet.expect_progress(f"once {name} runs {program}")


def rolls_forward_and_back(folder):
    """Under load every node goes to this build, back and forward again, each time in another order. Then the upgrade is finalized."""
    with contextlib.ExitStack() as stack:
        bucket = stack.enter_context(Bucket(folder / "s3"))
        settings = [f"broker:bucket={bucket.url}", "broker:bucket_seconds=4"]
        cluster = stack.enter_context(Mixed(folder, *settings, meta=3, storage=3, brokers=2, shards=8, **{"mqtt-port": MQTT_PORT}))
        cluster.up()
        fleet = Fleet(cluster)
        load = cluster.load("--rate", 200, "--topics", 16, "--duration", 30, "--read-back", "--patience", PATIENCE)
        fleet.expect_progress("before the upgrade")
        members, storage, brokers = map(cluster.names, ("meta", "storage", "broker"))

        roll(cluster, fleet, NEW, [*members, *storage, brokers[0]], killed={"storage-1"})
        succeeded, said = cluster.command("cluster", "finalize")
        expect(not succeeded and "broker-1 runs an earlier build" in said, f"with an old broker, finalize says: {said}")
        # Each build in turn takes over what the other was writing.
        roll(cluster, fleet, NEW, brokers[:1], killed=brokers)
        roll(cluster, fleet, NEW, brokers[1:], killed=brokers)
        expect(cluster.level() == "1", "the level has risen by itself")
        roll(cluster, fleet, OLD, [*brokers, *storage, *members], killed={"broker-1", "storage-2", "meta-0"})
        roll(cluster, fleet, NEW, [*brokers, *storage, *members], killed={"broker-0", "storage-0"})

        finalize = lambda *flags: cluster.command("cluster", "finalize", *flags)
        expect(wait_until(lambda: finalize("--check")[0], PATIENCE), f"finalize says: {finalize('--check')[1]}")
        expect(cluster.level() == "1", "a check has raised the level")
        expect(*finalize())
        expect(wait_until(lambda: cluster.metric("level", "broker", "storage") == 2 * 5, PATIENCE), "some node does not hear of level 2")
        fleet.expect_progress("once it is finalized")
        for name in "broker-0", "storage-0", "meta-0":
            said = cluster.refusal_of_old(name)
            expect("upgrade-level" in said, f"in the place of {name}, release 0.1.0 says: {said}")
            cluster.restart(name, NEW)
        roll(cluster, fleet, NEW, brokers, killed=brokers)
        sent = fleet.finish()
        expect(load.wait() == 0, f"the load fails: {(cluster.folder / 'bench.log').read_text()[-600:]}")
        expect(wait_until(lambda: cluster.command("cluster", "verify")[0], PATIENCE), "`cluster verify` fails")
        expect(bucket.paths("PUT"), "nothing was uploaded")
    return f"{sent} messages came once each"


def early_build_is_mixed_by_mistake(folder):
    """Its nodes may stop or refuse shards beside this build's. Once all are upgraded, nothing is missing and nothing has come twice."""
    with Mixed(folder, first=EARLY, meta=1, storage=3, brokers=2, shards=8, **{"mqtt-port": MQTT_PORT}) as cluster:
        cluster.up()
        fleet = Fleet(cluster)
        fleet.expect_progress("before the upgrade")

        def replace(name, program):
            cluster.kill(name)
            cluster.nodes[name]["command"][0] = program
            cluster.start(name)
            time.sleep(4)

        # Each build takes over from the other, and a new storage node is refilled from old ones.
        for name, program in ("broker-0", NEW), ("broker-1", EARLY), ("broker-0", NEW):
            replace(name, program)
        cluster.kill("storage-0")
        cluster.replace_disk("storage-0")
        for name, program in ("storage-0", NEW), ("broker-1", EARLY), ("broker-0", NEW):
            replace(name, program)
        stopped = len(cluster.last_words())
        cluster.kill()
        for name, node in cluster.nodes.items():
            node["command"][0] = NEW
            (cluster.folder / f"{name}.log").rename(cluster.folder / f"{name}.mixed.log")
        cluster.up()
        fleet.expect_progress("once all are upgraded")
        sent = fleet.finish()
        expect(wait_until(lambda: cluster.command("cluster", "verify")[0], PATIENCE), "`cluster verify` fails")
    return f"{sent} messages came once each, and nodes stopped {stopped} times"


def frozen_old_broker_stops(folder):
    """Its lease ends while it is frozen, so it does not hold up the end of the upgrade. It must not serve when it wakes."""
    with Mixed(folder, meta=1, storage=3, brokers=2, shards=4) as cluster:
        cluster.up()
        require(cluster.publish([("trucks", "before")], PATIENCE), "nothing is confirmed")
        cluster.pause("broker-1")
        frozen = cluster.running.pop("broker-1")
        for name in cluster.names("meta", "storage", "broker-0"):
            cluster.restart(name, NEW)
        expect(wait_until(lambda: cluster.command("cluster", "finalize")[0], PATIENCE), "it is not finalized")
        os.killpg(frozen.pid, signal.SIGCONT)
        expect(wait_until(lambda: frozen.poll() is not None, PATIENCE), "the old broker runs on")
        expect("lowest-level" in (said := cluster.last_words()[-1]), f"it says: {said}")
        expect(cluster.payloads("trucks", PATIENCE) == ["before"], "the topic has changed")
    return "it stops by itself"


def rebuild_keeps_the_level(folder):
    """This build's members make a blank cluster of the newest level, into which the old one is rebuilt."""
    with Mixed(folder, meta=1, storage=3, brokers=1, shards=4) as cluster:
        cluster.up()
        require(cluster.publish([("trucks", "before")], PATIENCE), "nothing is confirmed")
        for level in "12":
            for node in cluster.nodes.values():
                node["command"][0] = NEW
            require(*cluster.rebuild_etcd())
            cluster.up("broker")
            expect(cluster.level() == level, f"a cluster at level {level} is rebuilt at level {cluster.level()}")
            if level == "1":
                for program in OLD, NEW:
                    for name in cluster.names():
                        cluster.restart(name, program)
                    expect(cluster.payloads("trucks", PATIENCE) == ["before"], f"under {program} the topic has changed")
                expect(wait_until(lambda: cluster.command("cluster", "finalize")[0], PATIENCE), "it is not finalized")
        expect("upgrade-level" in (said := cluster.refusal_of_old("broker-0")), f"release 0.1.0 says: {said}")
    return "it stays at each level"


def standalone_finalizes_itself(folder):
    old = Deployment(OLD, folder / "site")
    new = Deployment(NEW, old.folder)
    old.start()
    stock_client(old.url).create_producer("trucks").send(b"before")
    old.kill()
    new.start()
    expect("\nledgerline_level 2\n" in new.http("GET", "/metrics")[1], "it is not at level 2")
    message = stock_client(new.url).create_reader("trucks", pulsar.MessageId.earliest).read_next(PATIENCE * 1000)
    expect(message.data() == b"before", "the topic has changed")
    new.kill()
    said = PROCESSES.run(old.standalone_command(), PATIENCE)[1]
    expect("upgrade-level" in said, f"release 0.1.0 says: {said}")
    return "release 0.1.0 is barred"


def restore_needs_the_points_level(folder):
    """A cluster of level 2 is lost. The one that is to take its place was created by release 0.1.0, and has only just been upgraded."""
    (folder / "bucket").mkdir()
    bucket, shape = f"file://{folder}/bucket", {"meta": 1, "storage": 3, "brokers": 1, "shards": 1}
    settings = [f"broker:bucket={bucket}", "broker:bucket_seconds=1"]
    with Cluster(folder / "lost", *settings, **shape) as lost:
        lost.up()
        require(lost.publish([("trucks", "before")], PATIENCE), "nothing is confirmed")
        # The first of these may have been cut before the receipt.
        for _ in range(3):
            known = set(folder.glob("bucket/*/points/*"))
            require(wait_until(lambda known=known: set(folder.glob("bucket/*/points/*")) - known, PATIENCE), "no restore point came")
    with Mixed(folder / "heir", *settings, **shape) as heir:
        heir.up("meta")
        for node in heir.nodes.values():
            node["command"][0] = NEW
        heir.restart("meta-0", NEW)
        heir.up("storage")
        etcd = f"http://127.0.0.1:{heir.nodes['meta-0']['ports'][0]}"
        restore = lambda: ledgerline("cluster", "restore", "--from", bucket, "--etcd", etcd, "--yes", seconds=PATIENCE)
        succeeded, said = restore()
        expect(not succeeded and "finalize the upgrade first" in said, f"at level 1 it says: {said}")
        expect(wait_until(lambda: heir.command("cluster", "finalize")[0], PATIENCE), "it is not finalized")
        expect(*restore())
        heir.up("broker")
        expect(heir.payloads("trucks", PATIENCE) == ["before"] and heir.level() == "2", "the topic or the level has changed")
    return "it is restored once it is finalized"


def wait_misses_no_old_node(folder):
    """Only one broker has been upgraded. A broker and a member of release 0.1.0 are then stopped in turn, for their own upgrades."""
    with Mixed(folder, meta=3, storage=3, brokers=2, shards=4) as cluster:
        cluster.up()
        cluster.restart("broker-0", NEW)
        url = cluster.nodes["broker-0"]["ready_url"].removesuffix("/ready")
        waits = lambda seconds: ledgerline("cluster", "status", "--url", url, "--wait", f"{seconds}s", seconds=seconds + 30)
        for name in "meta-0", "broker-1":
            expect(*waits(PATIENCE))
            cluster.kill(name)
            expect(wait_until(lambda name=name: f"{name} is silent" in waits(1)[1], 30), f"{name} is not missed")
            cluster.up(name)
    return "both are waited for"


def member_goes_back_before_finalize(folder):
    """The listing of the member's newer process is still there."""
    with Mixed(folder, meta=1, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        for name in cluster.names():
            cluster.restart(name, NEW)
        require(wait_until(lambda: cluster.command("cluster", "finalize", "--check")[0], PATIENCE), "the upgrade does not end")
        cluster.restart("meta-0", OLD)
        succeeded, said = cluster.command("cluster", "finalize")
        expect(not succeeded and "meta-0 runs an earlier build" in said and "nothing was changed" in said, said)
    return "it is refused"


def mixed_members_found_a_cluster(folder):
    """Any of them may be the one that founds it, so two of the three run this build."""
    with Mixed(folder, meta=3, storage=3, brokers=1, shards=1) as cluster:
        for name in "meta-0", "meta-1":
            cluster.nodes[name]["command"][0] = NEW
        for _ in range(3):
            cluster.start("meta")
            expect(wait_until(lambda: cluster.last_words() or cluster.ready("meta"), PATIENCE), "they form no quorum")
            expect(not cluster.last_words(), f"{cluster.last_words()}")
            cluster.kill()
            for name in cluster.names("meta"):
                cluster.replace_disk(name)
    return "none is barred"


def old_command_cannot_rebuild(folder):
    """It would leave the cluster at level 1."""
    with Cluster(folder, meta=1, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        cluster.must("PUT", "tenants/fleet", {})
        os.environ["LEDGERLINE"] = OLD
        succeeded, said = cluster.rebuild_etcd()
        os.environ["LEDGERLINE"] = NEW
        expect(not succeeded and "finalized at level" in said, said)
        expect(*cluster.rebuild_etcd())
    return "the nodes answer only this build's command"
