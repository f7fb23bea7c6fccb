"""Faults from which the cluster must recover. Each is healed, and then everything must work again by itself."""

import json
import os
import random
import resource
import signal
import struct
import time

from harness import PROCESSES, PROGRAMS, ledgerline, wait_until
from network import Stage, Traffic, topics

CASES = []
RECOVERY = 45


class Broken(Exception):
    pass


def healed(fault):
    """Makes a case of a generator, which prepares the nodes, yields, and then causes a fault and ends it."""

    def case(folder):
        with Stage(folder, "broker:threads=2", "broker:roll_age_seconds=20", meta=3, storage=4, brokers=3) as stage:
            steps = fault(stage)
            next(steps)
            stage.up()
            stage.fill(old := topics("old", 12))
            traffic = Traffic(stage).await_flow()
            try:
                note = next(steps, "")
            except Broken as complaint:
                return False, str(complaint)
            stage.heal()
            during, began = traffic.ask(), time.monotonic()
            # A client that has been refused for a minute may be a minute into its backoff, so a new one is timed.
            unserved = stage.visit("publish", topics("python", traffic.topics), RECOVERY)
            took = time.monotonic() - began
            after = traffic.watch(RECOVERY + 45, least=5)
            complaints = {
                "topics are unserved": len(unserved),
                "topics are stalled": after.stalled,
                "new topics are unserved": len(stage.visit("publish", topics("new", 12), RECOVERY)),
                "old topics are unread": len(stage.visit("read", old, RECOVERY)),
                "nodes are not ready": sum(not wait_until(lambda: stage.ready(name), RECOVERY) for name in stage.names()),
                "verification fails": not wait_until(lambda: ledgerline("cluster", "verify", "--dir", stage.folder)[0], 60, 2),
            }
            said = "".join(f"; {count:d} {what}" for what, count in complaints.items() if count)
            return not said and took < RECOVERY, (
                f"during the fault the longest stall was {during.seconds:.0f} s, with {during.stalled} topics stalled at its "
                f"end; a new client was served {took:.0f} s after the healing{said}. {note}"
            )

    case.__name__ = fault.__name__
    CASES.append(case)
    return case


def partition(name, these, those, seconds=40):
    def fault(stage):
        yield
        stage.cut(these, those)
        time.sleep(seconds)

    fault.__name__ = name
    healed(fault)


# The longer ones outlast etcd's history, and the delay before repair.
partition("broker_without_etcd", ["broker-0"], ["meta"], 140)
partition("all_brokers_without_etcd", ["broker"], ["meta"], 140)
partition("storage_without_etcd", ["storage-0"], ["meta"], 140)
partition("all_storage_without_etcd", ["storage"], ["meta"], 140)
partition("broker_with_one_member", ["broker-0", "storage-0"], ["meta-0", "meta-1"])
partition("broker_without_two_nodes", ["broker-0"], ["storage-0", "storage-1"])
partition("brokers_apart", ["broker"], ["broker"])
partition("storage_apart", ["storage"], ["storage"])
partition("members_apart", ["meta"], ["meta"], 60)
partition("two_members_apart", ["meta-0"], ["meta-1"])
partition("everything_apart", ["broker", "storage", "meta"], ["broker", "storage", "meta"], 60)


def pause(name, which, seconds):
    def fault(stage):
        yield
        stage.signal(which, signal.SIGSTOP)
        time.sleep(seconds)
        stage.signal(which, signal.SIGCONT)

    fault.__name__ = name
    healed(fault)


pause("paused_broker", "broker-0", 140)
pause("paused_brokers", "broker", 80)
pause("paused_node", "storage-0", 140)
pause("paused_nodes", "storage", 80)
pause("paused_member", "meta-0", 140)
pause("paused_members", "meta", 80)


@healed
def one_way_partition(stage):
    """Replies are lost, while requests arrive."""
    yield
    for caller, called in [("broker-0", "meta"), ("broker-1", "storage"), ("storage-0", "meta"), ("meta-0", "meta")]:
        for name in stage.names(called):
            stage.firewall.nft(stage.firewall.drop(caller, name).replace(" drop", " ct direction reply drop"))
    time.sleep(40)


@healed
def large_packets_lost(stage):
    """A wrong MTU: one broker's small packets pass, and its large ones do not."""
    PROCESSES.run("ip link set lo mtu 1500".split(), 5)
    yield
    stage.firewall.nft(f"add rule {stage.firewall.table} cut ct mark {stage.firewall.mark['broker-0']} meta length gt 400 drop")
    time.sleep(60)


@healed
def flapping_links(stage):
    yield
    for _ in range(20):
        stage.cut(random.sample(stage.names(), 2), stage.names())
        time.sleep(random.uniform(0.5, 5))
        stage.heal()
        time.sleep(random.uniform(0, 1.5))


@healed
def stop_signals_in_a_partition(stage):
    yield
    stage.cut(victims := ["broker-0", "storage-0", "meta-0"], stage.names())
    time.sleep(0.5)
    processes = [stage.running[name] for name in victims]
    for process in processes:
        process.terminate()
    if not wait_until(lambda: all(process.poll() is not None for process in processes), 25):
        raise Broken("a node ignores SIGTERM")
    time.sleep(10)


@healed
def all_brokers_dead_and_one_back(stage):
    yield
    stage.kill("broker")
    time.sleep(20)
    stage.start("broker-1")
    began = time.monotonic()
    unserved = stage.visit("publish", topics("old", 12), RECOVERY)
    if unserved:
        raise Broken(f"{len(unserved)} topics are unserved")
    took = time.monotonic() - began
    stage.start("broker")
    yield f"One broker served all after {took:.0f} s."


@healed
def clock_jumps(stage):
    for name in stage.names("broker", "storage"):
        (path := stage.folder / f"{name}.clock").write_bytes(bytes(8))
        stage.environment[name].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(path))
    yield
    for seconds in 400 * 86400, -400 * 86400, 3600, -int(time.time()) + 100, 0:
        for name in stage.names("broker-0", "broker-1", "storage-0", "storage-1"):
            with open(stage.folder / f"{name}.clock", "r+b") as file:
                file.write(struct.pack("q", seconds))
        time.sleep(12)


def without_descriptors(name, which):
    def fault(stage):
        # Only a process of the same group may set the limit, and this case needs no firewall.
        for node in stage.nodes.values():
            del node["command"][:4]
        yield
        processes = [stage.running[name] for name in stage.names(which)]
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        for process in processes:
            resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3, limit[1]))
        stage.kill("storage-3", "broker-2")
        stage.start("storage-3", "broker-2")
        stage.visit("read", topics("old", 12), 15)
        time.sleep(30)
        alive = [process for process in processes if process.poll() is None]
        for process in alive:
            resource.prlimit(process.pid, resource.RLIMIT_NOFILE, limit)
        yield f"{len(alive)} of {len(processes)} processes lived through it."

    fault.__name__ = name
    healed(fault)


without_descriptors("brokers_without_descriptors", "broker")
without_descriptors("nodes_without_descriptors", "storage")
without_descriptors("members_without_descriptors", "meta")


@healed
def nodes_swap_addresses(stage):
    yield
    stage.kill("storage-0", "storage-1", "broker-0", "broker-1")
    for one, other in ("storage-0", "storage-1"), ("broker-0", "broker-1"):
        stage.nodes[one]["command"] += ["--set", f'listen="127.0.0.1:{stage.port(other)}"']
        stage.nodes[other]["command"] += ["--set", f'listen="127.0.0.1:{stage.port(one)}"']
    stage.start()
    time.sleep(15)


def twin(name, original, flags):
    def fault(stage):
        yield
        command = [*stage.nodes[original]["command"], "--set", 'listen="127.0.0.1:7900"', "--set", 'http="127.0.0.1:7909"', *flags(stage)]
        with open(stage.folder / "twin.log", "a") as log:
            for _ in range(20):
                process = PROCESSES.start(command, stderr=log)
                if not wait_until(lambda: process.poll() is not None, 30):
                    break
        PROCESSES.kill(process)

    fault.__name__ = name
    healed(fault)


twin("twin_broker", "broker-0", lambda _: [])
twin("twin_node", "storage-0", lambda stage: ["--set", f'data_dir="{stage.folder}/twin"'])


@healed
def random_faults(stage):
    """Two minutes of partitions, pauses, kills and stop signals that overlap. SEED repeats their order."""
    yield
    chance = random.Random(seed := int(os.environ.get("SEED") or random.randrange(10**6)))
    everyone, report = stage.names(), stage.folder / "bench.json"
    sockets = ["--producer-sockets", 8, "--consumer-sockets", 6, "--threads", 1]
    bench = stage.load("--rate", 300, "--message-bytes", 4000, "--topics", 100, "--duration", 120, "--patience", 200, "--json", report, *sockets)
    time.sleep(4)
    for _ in range(40):
        name, group = chance.choice(everyone), chance.choice(["broker", "storage", "meta"])
        some = lambda: chance.sample(everyone, chance.randint(1, 4))
        chance.choice([
            lambda: stage.cut(some(), some()),
            lambda: stage.cut([name], [group]),
            lambda: stage.signal(name, signal.SIGSTOP),
            lambda: stage.signal(name, signal.SIGKILL),
            lambda: stage.signal(chance.choice([name, name, group]), signal.SIGKILL),
            lambda: stage.signal(name, signal.SIGTERM, whole=False),
            lambda: stage.heal(),
            lambda: [stage.signal(name, signal.SIGCONT) for name in everyone],
        ])()  # fmt: skip
        time.sleep(chance.choice([0.02, 0.3, 2.1, 4.2, 8]))
    for name in everyone:
        stage.signal(name, signal.SIGCONT)
    stage.heal()
    began = time.monotonic()
    is_over = wait_until(lambda: bench.poll() is not None, 150) and report.exists()
    if not (is_over and json.loads(report.read_text())["verified"]):
        raise Broken(f"the checked load {'failed' if is_over else 'did not finish'}; SEED={seed}")
    yield f"The checked load ended {time.monotonic() - began:.0f} s after it. SEED={seed}"
