"""Brokers that are silent, unreachable or overloaded. The cases about disks are in ../storage."""

import contextlib
import json
import os
import time

import pulsar
import wire
from harness import CONTROL, PROCESSES, PROGRAMS, require, wait_until
from stalls import LIMIT, stalls
from network import CLIENTS, Stage, Traffic, topics


def busiest(stage):
    return max(stage.names("broker"), key=stage.shards)


def silent_broker(folder):
    """A broker's machine loses power. Three stock clients have default settings."""
    with Stage(folder, storage=3, brokers=3) as stage:
        stage.up()
        clients = [Traffic(stage, client) for client in CLIENTS]
        for traffic in clients * 2:
            traffic.await_flow()
        if not CONTROL:
            stage.cut(["broker-0"], stage.names())
            stage.bar_clients("broker-0")
        stage.kill("broker-0")
        deadline = time.monotonic() + 100
        readings = [traffic.watch(deadline - time.monotonic(), least=4) for traffic in clients]
        figure = ", ".join(f"{it.client} stalled for {got.seconds:.0f} s and failed {got.failed} sends" for it, got in zip(clients, readings))
        return all(reading.seconds < 20 for reading in readings), figure


def judge_the_unreachable(stage, traffic):
    """A short stall is allowed at any time, since a cure may try the broker again now and then."""
    reading = traffic.watch(60, least=60)
    return reading.seconds < LIMIT, f"{stalls(traffic, reading)[1]}; that broker has {stage.shards('broker-2')} of 64 shards"


def mistyped_address(folder):
    """A third broker starts with an `advertise` at which nothing listens."""
    with Stage(folder, storage=3, brokers=3, shards=64) as stage:
        stage.up("meta", "storage", "broker-0", "broker-1")
        traffic = Traffic(stage, topics=96, url=stage.url_of("broker-0", "broker-1")).await_flow()
        stage.start("broker-2", flags=["--advertise", "127.0.0.1" if CONTROL else "127.0.0.77"])
        return judge_the_unreachable(stage, traffic)


def firewalled_broker(folder):
    """A firewall begins to reject the clients of one broker of three. Its links to the cluster are well."""
    with Stage(folder, storage=3, brokers=3, shards=64) as stage:
        stage.up()
        traffic = Traffic(stage, topics=96, url=stage.url_of("broker-0", "broker-1")).await_flow()
        time.sleep(12)
        stage.kill("broker-2") if CONTROL else stage.bar_clients("broker-2", "reject with tcp reset")
        return judge_the_unreachable(stage, traffic)


def bar_only_clients(stage, *which):
    """Unlike `bar_clients`, this lets the nodes through, so no broker can notice it by calling itself or another."""
    rule = f"add rule {stage.firewall.table} cut ct mark 0 tcp dport"
    stage.firewall.nft(*(f"{rule} {stage.port(name)} reject with tcp reset" for name in stage.names(*which)))


def firewall_before_the_clients(folder):
    """Only clients are kept from one broker of three. Once they are let through again, it must get shards back."""
    with Stage(folder, storage=3, brokers=3, shards=64) as stage:
        stage.up()
        clients = [Traffic(stage, client, url=stage.url_of("broker-1", "broker-2")) for client in CLIENTS]
        for traffic in clients * 2:
            traffic.await_flow()
        stage.kill("broker-0") if CONTROL else bar_only_clients(stage, "broker-0")
        time.sleep(LIMIT)
        readings = [traffic.ask() for traffic in clients]
        stage.heal()
        stage.start("broker-0")
        is_back = wait_until(lambda: stage.shards("broker-0"), 150)
        figure = ", ".join(f"{it.client} stalled for {got.seconds:.0f} s" for it, got in zip(clients, readings))
        return is_back and not any(it.stalled for it in readings), f"{figure}; the broker has {'' if is_back else 'not '}got shards again"


def every_address_mistyped(folder):
    """Lookups work, but every broker names an address at which nothing listens. No move can help, so all must stay."""
    with Stage(folder, storage=3, brokers=3, shards=64) as stage:
        for name in stage.names("broker"):
            http = f'http="0.0.0.0:{stage.nodes[name]["ports"][-1]}"'
            stage.nodes[name]["command"] += ["--advertise", "127.0.0.2", "--insecure", "--set", http]
        stage.up()
        with wire.Connection(stage.port("broker-0")) as connection:

            def look_up_for(seconds):
                for index in range(10 * seconds):
                    connection.lookup(f"scans-{index % 40}")
                    time.sleep(0.1)

            look_up_for(20)
            ports = {connection.lookup(name) for name in topics("scans", 40)}
            look_up_for(20)
            later = {connection.lookup(name) for name in topics("scans", 40)}
        return len(ports) == len(later) == 3, f"lookups name {len(ports)} and then {len(later)} of 3 brokers"


def under_a_monitor(folder, has_idle_clients):
    """The shards of each broker, before and after a caller has only looked topics up for 25 s. One topic is busy."""
    with Stage(folder, "broker:balance=false", storage=3, brokers=3) as stage:
        stage.up()
        stage.fill(names := topics("scans", 60))
        Traffic(stage, topics=1).await_flow()
        client = pulsar.Client(stage.url, logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error))
        idle = [client.subscribe(name, "billing") for name in names if has_idle_clients]
        shards = lambda: [stage.shards(name) for name in stage.names("broker")]
        before = shards()
        with wire.Connection(stage.port("broker-0")) as monitor:
            for name in names * 5 * (not CONTROL):
                monitor.lookup(name)
                time.sleep(25 / 300)
            return before, shards(), f"with {len(idle)} idle consumers, the brokers had {before} shards, and then {shards()}"


def monitor_beside_idle_clients(folder):
    """Lookups that no attach follows must move no client."""
    before, after, figure = under_a_monitor(folder, True)
    return before == after, figure


def monitor_beside_no_clients(folder):
    """They look like a firewall, but must not pile all shards on one broker."""
    _, after, figure = under_a_monitor(folder, False)
    return after.count(0) <= 1, figure


def acknowledged_per_second(stage, seconds):
    count = lambda: sum(stage.metric("broker_published_messages_total", name) or 0 for name in stage.names("broker"))
    before, began = count(), time.monotonic()
    time.sleep(seconds)
    return (count() - before) / (time.monotonic() - began)


def early_broker(folder):
    """All six brokers lose power, and one is back 30 s before the others. Each may run for a tenth of the time."""
    rate = 10_000
    with Stage(folder, storage=3, brokers=6, shards=120) as stage:
        stage.up()
        stage.slow_down("broker", 0.1)
        sockets = ["--producer-sockets", 192, "--shed", "--max-pending", 200_000, "--keep-alive-ms", 30_000]
        stage.load("--rate", rate, "--topics", 15_000, "--no-subscriptions", "--duration", 200, "--patience", 200, *sockets)
        require(wait_until(lambda: acknowledged_per_second(stage, 5) > 0.9 * rate, 40), "the healthy cluster is too slow")
        stage.kill("broker")
        stage.start("broker" if CONTROL else "broker-0")
        time.sleep(30)
        stage.up("broker")
        taken, began = stage.shards("broker-0"), time.monotonic()
        is_back = wait_until(lambda: acknowledged_per_second(stage, 4) > 0.9 * rate and stage.shards("broker-0") <= 60, 120)
        took = time.monotonic() - began
        return is_back and took < 30, (
            f"the early broker took {taken} of 120 shards; the load was {'' if is_back else 'not '}carried again "
            f"{took:.0f} s after the others had started"
        )


def lone_broker(folder):
    """All six brokers die, and only one returns. A cure for `early-broker` must not break this."""
    with Stage(folder, storage=3, brokers=6, shards=60) as stage:
        stage.up()
        stage.fill(names := topics("scans", 120))
        stage.kill("broker")
        stage.up("broker-0")
        unserved = stage.visit("publish", names, LIMIT, stage.url_of("broker-0"))
        return not unserved, f"{len(unserved)} of {len(names)} topics are unserved {LIMIT} s after its start"


def healed_partition(folder):
    """The storage nodes are cut off from the brokers for 16 s, up to four times. No broker fails, then or later.

    The kernel sends what the abandoned connections still held, and their close, some 26 s after the cut.
    """
    with Stage(folder, "broker:balance=false", storage=3, brokers=3) as stage:
        stage.up()
        traffic = Traffic(stage).await_flow()
        for attempt in range(1, 5):
            stage.cut(["broker"], ["storage-0"] if CONTROL else ["storage"])
            time.sleep(16)
            stage.heal()
            time.sleep(6)
            before, _ = stage.takeovers(), traffic.ask()
            reading = traffic.watch(10, least=10)
            if late := stage.takeovers() - before:
                break
        return not late, (
            f"after healing number {attempt}, {late} takeovers came more than 6 s late, and the longest stall then was "
            f"{reading.seconds:.1f} s"
        )


def lookup_circle(folder):
    """Two brokers of three lose etcd, and the owner among them loses storage too. The third takes its shards."""
    with Stage(folder, storage=3, brokers=3) as stage:
        stage.up()
        stage.fill(names := topics("scans", 40))
        stage.cut(["broker-0"] if CONTROL else ["broker-0", "broker-1"], ["meta"])
        stage.cut(["broker-0"], ["storage"])
        time.sleep(6)

        def is_circular(topic):
            port, is_authoritative = stage.port("broker-0"), 0
            for _ in range(20):
                with contextlib.suppress(wire.Refused, OSError), wire.Connection(port) as connection:
                    fields = connection.expect(wire.LOOKUP + 1, wire.frame(wire.LOOKUP, (1, topic), (2, 1), (3, is_authoritative)))
                    if fields.get(3, 0) == 0 and fields.get(1):
                        port, is_authoritative = int(fields[1].rsplit(b":", 1)[1]), fields.get(5, 0)
                        continue
                return False
            return True

        circles = sum(map(is_circular, names))
        return not circles, f"the lookups of {circles} of {len(names)} topics are still redirected after 20 hops"


def many_topics(folder):
    """One of two brokers is killed under 50,000 topics and 129,000 producers. It needs four idle cores."""
    count, rate = 50_000, 25_000 if CONTROL else 50_000
    with Stage(folder, storage=3, brokers=2, shards=1024) as stage:
        stage.up()
        report = folder / "bench.json"
        bench = stage.load("--topics", count, "--rate", rate, "--duration", 50, "--patience", 120, "--json", report)
        is_running = lambda: (stage.metric("broker_published_messages_total", "broker") or 0) > 8 * rate
        require(wait_until(is_running, 150), "the load did not start")
        stage.kill("broker-0")
        require(wait_until(lambda: bench.poll() is not None, 200) and report.exists(), "bench gave no report")
        result = json.loads(report.read_text())
        longest = result["overall"]["publish"]["max_ms"] / 1000
        return result["verified"] and longest < 15, f"the slowest publish took {longest:.0f} s; verified: {result['verified']}"


def after_a_power_cut(folder, absent, storage):
    """Every node dies, and all but these return."""
    with Stage(folder, storage=storage, brokers=2, shards=8) as stage:
        stage.up()
        stage.fill(names := topics("scans", 16))
        stage.kill()
        stage.start(*(name for name in stage.names() if CONTROL or name not in absent))
        require(wait_until(lambda: stage.ready("meta"), 60), "etcd did not return")
        unserved = stage.visit("publish", names, LIMIT)
        return not unserved, f"{len(unserved)} of {len(names)} topics are unserved {LIMIT} s after the power is back"


def power_cut_loses_a_node(folder):
    return after_a_power_cut(folder, ["storage-0"], storage=3)


def two_absent_at_a_cold_start(folder):
    return after_a_power_cut(folder, ["storage-0", "storage-1"], storage=8)


def rehearse(folder, *arguments):
    """Runs a drill once. Returns whether it held its limits, and the lines of those that it missed."""
    drill = [PROGRAMS / "drills", "--program", os.environ["LEDGERLINE"], "--runs", 1, "--out", folder]
    has_passed, output = PROCESSES.run([*drill, *arguments], 400)
    misses = [line for line in output.splitlines() if line.endswith("MISSED")]
    require(has_passed or misses, output[-500:])
    return has_passed, "; ".join(misses) or "every limit held"


def overload_on_one_core(folder):
    """The drill of that name: three brokers that share a core are offered 800,000 messages a second for 30 s."""
    return rehearse(folder, "stuck-consumer" if CONTROL else "overload-on-one-core")


def catch_up_beside_publishes(folder):
    """The drill `catch-up`, with a backlog of 900 MB and no limit on memory. It has no harmless form."""
    return rehearse(folder, "catch-up", "--unconfined", "--storage-memory", 60)


def takeover_beside_publishes(folder):
    """The drill `broker-crash`: two brokers take over 1,280 topics while they serve their own. It has no harmless form."""
    return rehearse(folder, "broker-crash")


CASES = [
    healed_partition, silent_broker, mistyped_address, firewalled_broker, firewall_before_the_clients, every_address_mistyped,
    monitor_beside_idle_clients, monitor_beside_no_clients, lookup_circle, early_broker, lone_broker, many_topics,
    power_cut_loses_a_node, two_absent_at_a_cold_start, overload_on_one_core, catch_up_beside_publishes,
    takeover_beside_publishes,
]
