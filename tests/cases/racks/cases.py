"""Cases about racks and zones: no receipt rests on one, losing one stops nothing, and the spread comes back."""

import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import members
import patience
from harness import CONTROL, by_name, http, ledgerline, require, wait_until
from network import Stage, topics

SECONDS = 420
MIB = 1 << 20
TOPICS = topics("scans", 24)
# The promise's own figure.
ROLLED_WITHIN = 10
SMALL_JOURNAL = f"storage:journal_bytes={32 * MIB}"


def zone(stage, number, *roles):
    return [name for name in stage.names(*roles) if int(name.split("-")[1]) % 3 == number]


def label(stage, name, rack):
    """It takes effect at the node's next start."""
    config = stage.folder / name / "config.toml"
    config.write_text(f'rack = "{rack}"\n' + re.sub(r"(?m)^rack = .*\n", "", config.read_text()))


def operate(stage, command):
    return ledgerline(*command.split(), "--dir", stage.folder, seconds=90)


def verifies(stage):
    return wait_until(lambda: operate(stage, "cluster verify")[0], 120, every=1)


def client(stage, verb, topic, *words, seconds):
    return ledgerline(verb, "--url", stage.url, "--keep-alive-ms", 10000, topic, *words, seconds=seconds)


def publish(stage, text, seconds):
    """The topics that gave a receipt."""
    with ThreadPoolExecutor(len(TOPICS)) as pool:
        answers = pool.map(lambda topic: client(stage, "produce", topic, text, seconds=seconds)[0], TOPICS)
        return [topic for topic, is_confirmed in zip(TOPICS, answers, strict=True) if is_confirmed]


def restart(stage, nodes, how):
    for name in nodes:
        with stage.lock:
            process = stage.running[name]
            stage.signal(name, how)
            process.wait()
            stage.kill(name)
    time.sleep(5)
    stage.start(*nodes)
    require(wait_until(lambda: stage.ready(*nodes), 60), "the restarted nodes did not get ready")
    time.sleep(ROLLED_WITHIN)


def outlives_a_rack(stage, disturb):
    """After `disturb`, the first rack is cut off with the broker for 2 s, and then dies for good."""
    stage.up()
    require(publish(stage, "one", 60) == TOPICS, "the first publishes failed")
    if not CONTROL:
        disturb()
    require(publish(stage, "two", 60) == TOPICS, "the second publishes failed")
    inside = [*zone(stage, 0, "storage"), "broker-0"]
    stage.cut(inside, [name for name in stage.names() if name not in inside])
    confirmed = publish(stage, "last", 2)
    stage.kill(*inside)
    stage.heal()
    stage.start("broker-0")
    served = publish(stage, "after", 60)
    whole = [it for it in served if client(stage, "consume", it, "-n", 2, seconds=30)[1].split() == ["one", "two"]]
    seen = f"the lone rack gave {len(confirmed)} receipts; then {len(served)} of 24 topics were served, {len(whole)} of them whole"
    return not confirmed and whole == TOPICS, seen


def after_restart(folder):
    """Of five nodes in three racks, the one that is alone in its rack is restarted."""
    with Stage(folder, SMALL_JOURNAL, brokers=1, storage=5, racks=3, shards=1024) as stage:
        return outlives_a_rack(stage, lambda: restart(stage, zone(stage, 2, "storage"), signal.SIGTERM))


def after_outage(folder):
    """Another rack was down for 5 s."""
    with Stage(folder, SMALL_JOURNAL, brokers=1, storage=6, racks=3, shards=1024) as stage:
        return outlives_a_rack(stage, lambda: restart(stage, zone(stage, 2, "storage"), signal.SIGKILL))


def striped(folder):
    """Five seats cannot be spread over three racks. `cluster init` says so, and a cluster that has them anyway is safe."""
    is_accepted, said = ledgerline("cluster", "init", "--dir", folder / "refused", "--storage", 6, "--racks", 3, "--seats", 5)
    with Stage(folder, SMALL_JOURNAL, brokers=1, storage=6, seats=5, shards=1024) as stage:
        for number in range(3):
            for name in zone(stage, number, "storage"):
                label(stage, name, number)
        is_safe, seen = outlives_a_rack(stage, lambda: None)
    return is_safe and not is_accepted and "cannot be spread" in said, f"{seen}; init said: {said}"


def second_zone(folder):
    """One zone's storage is down for 7 s under load. Ten seconds after it is ready, another zone dies and stays dead."""
    with Stage(folder, SMALL_JOURNAL, brokers=6, storage=9, meta=3, racks=3, shards=1024) as stage:
        stage.up()
        report = folder / "bench.json"
        flags = "--topics", 3000, "--producers", 3000, "--rate", 500, "--subscription", "billing:failover:receipts"
        bench = stage.load(*flags, "--duration", 50, "--patience", 60, "--json", report)
        require(wait_until(lambda: (stage.metric("broker_producers", "broker") or 0) >= 3000, 90), "the load did not start")
        if not CONTROL:
            restart(stage, zone(stage, 2, "storage"), signal.SIGKILL)
        require(bench.poll() is None, "the load ended early")
        stage.kill(*zone(stage, 1))
        left = zone(stage, 0, "broker") + zone(stage, 2, "broker")
        require(wait_until(lambda: bench.poll() is not None, 200), "bench did not end")
        stuck = stage.metric("broker_shards_stuck", *left)
        is_verified = report.exists() and json.loads(report.read_text())["verified"]
        return is_verified and stuck == 0, f"{stuck} shards are stuck; the load is verified: {is_verified}"


def zone_after_zone(folder):
    """A whole zone falls silent, with its etcd member, and is later started again. Then so does each of the others."""
    with Stage(folder, SMALL_JOURNAL, brokers=6, storage=6, meta=3, racks=3, shards=256) as stage:
        stage.up()
        require(publish(stage, "first", 60) == TOPICS, "the first publishes failed")
        for number in range(3):
            lost = zone(stage, number)
            others = [name for name in stage.names() if name not in lost]
            stage.cut(lost, others)
            stage.kill(*lost)
            stage.url = stage.url_of(*(name for name in others if name.startswith("broker")))
            if (served := publish(stage, number, 60)) != TOPICS:
                return False, f"without zone {number}, only {len(served)} of 24 topics were served"
            stage.heal()
            stage.start(*lost)
            require(wait_until(stage.ready, 90), f"zone {number} did not get ready")
            time.sleep(ROLLED_WITHIN)
        whole = [it for it in TOPICS if client(stage, "consume", it, "-n", 4, seconds=30)[1].split() == ["first", "0", "1", "2"]]
        return whole == TOPICS and verifies(stage), f"{len(whole)} of 24 topics are whole; {operate(stage, 'cluster verify')[1]}"


def lose_a_zone_of_full_disks(folder, racks, repair_after_seconds):
    """Disks are over two thirds full when a zone dies. Once repair has done all that it will, publishes must go on."""
    sizes = f"storage:capacity_bytes={120 * MIB}", f"storage:reserve_bytes={4 * MIB}", f"storage:journal_bytes={8 * MIB}"
    settings = *sizes, f"storage:repair_after_seconds={repair_after_seconds}", f"broker:roll_bytes={MIB // 2}"
    with Stage(folder, *settings, brokers=3, storage=9, racks=racks, shards=64) as stage:
        stage.up()
        flags = "--topics", 500, "--producers", 500, "--topic-prefix", "old", "--no-subscriptions", "--rate", 100, "--duration", 1
        fill = stage.load(*flags, "--backlog-mb", 250, "--backlog-message-bytes", 8000)
        require(wait_until(lambda: fill.poll() is not None, 120) and fill.returncode == 0, "the disks were not filled")
        lost = [name for name in stage.names("storage") if int(name.split("-")[1]) % racks == 0]
        left = [name for name in stage.names("storage") if name not in lost]
        stage.kill(*lost)
        time.sleep(15 + repair_after_seconds)
        written = [-1]
        while written[-1] != (now := stage.metric("storage_chunks_written_total", *left)):
            written.append(now)
            time.sleep(8)
        pulled, full = stage.metric("storage_pulled_bytes_total", *left), stage.metric("storage_full", *left)
        served = publish(stage, "x" * 50_000, 30)
        seen = f"repair copied {pulled / 1e6:.0f} MB; {full} nodes are full; {len(served)} of 24 topics take publishes"
        if full or served != TOPICS:
            return False, seen
        stage.up("storage")
        is_spread = verifies(stage) and wait_until(lambda: stage.metric("storage_generations_badly_spread", "storage") == 0, 30)
        return is_spread, f"{seen}; after its return: {operate(stage, 'cluster verify')[1]}"


def zone_full(folder):
    """Repair waits for the zone."""
    return lose_a_zone_of_full_disks(folder, 3, 10)


def zone_full_for_long(folder):
    """Repair has given the zone up, and fills the other two as far as it may."""
    return lose_a_zone_of_full_disks(folder, 3, 0)


def zone_full_of_four(folder):
    """Repair need not wait, since three racks are left."""
    return lose_a_zone_of_full_disks(folder, 4, 1)


def labelled_late(folder):
    """A cluster that has written without racks is given three. It reports what is badly spread, and spreads it."""
    with Stage(folder, SMALL_JOURNAL, "storage:repair_bytes_per_second=1", brokers=1, storage=6, shards=256) as stage:
        stage.up()
        require(publish(stage, "one", 60) == TOPICS, "the first publishes failed")
        for name in stage.names("storage"):
            label(stage, name, int(name.split("-")[1]) % 3)
        stage.kill("storage", "broker")
        stage.up()
        counted = wait_until(lambda: stage.metric("storage_generations_badly_spread", "storage"), 30)
        passes, said = operate(stage, "cluster verify")
        if passes or not counted or " is on storage-" not in said:
            return False, f"the metric counts {counted} badly spread generations, and verify says: {said}"
        stage.kill("storage")
        stage.start("storage", flags=["--set", f"repair_bytes_per_second={50 * MIB}"])
        if not verifies(stage):
            return False, operate(stage, "cluster verify")[1]
        stage.kill(*zone(stage, 0, "storage"), *zone(stage, 1, "storage"))
        whole = [topic for topic, nodes in stage.holders(TOPICS).items() if nodes & {*zone(stage, 2, "storage")}]
        return whole == TOPICS, f"the third rack has the names of {len(whole)} of 24 topics"


def last_of_its_rack(folder):
    """A drain that would leave two racks is refused, and a node that restarts meanwhile waits for no other rack's seats."""
    with Stage(folder, SMALL_JOURNAL, brokers=1, storage=5, racks=3) as stage:
        stage.up()
        require(publish(stage, "one", 60) == TOPICS, "the first publishes failed")
        is_drained, said = operate(stage, "storage drain storage-2")
        if is_drained or "only two racks" not in said:
            return False, f"the drain said: {said}"
        stage.kill("storage-2", "storage-0")
        require(publish(stage, "two", 60) == TOPICS, "two racks took no publishes")
        stage.up("storage-0")
        url = stage.nodes["storage-0"]["ready_url"].replace("/ready", "/caught-up")
        if not wait_until(lambda: http(url)[0] == 200, 60):
            return False, http(url)[1]
        stage.up("storage-2")
        is_drained, said = operate(stage, "storage drain storage-2 --even-if-racks-are-too-few")
        return is_drained and verifies(stage) and "only two racks" in operate(stage, "cluster verify")[1], said


def new_nodes_catch_up(folder):
    """Each node of a new cluster says that it has caught up, also one that at first expected to keep a copy of the catalogue."""
    with Stage(folder, SMALL_JOURNAL, brokers=1, storage=24, racks=3) as stage:
        stage.up()
        urls = {name: stage.nodes[name]["ready_url"].replace("/ready", "/caught-up") for name in stage.names("storage")}
        behind = lambda: [name for name, url in urls.items() if http(url)[0] != 200]
        return wait_until(lambda: not behind(), 120, every=1), f"the nodes that have not caught up are {behind()}"


def after_a_lost_rack(folder, roles, *restarted, waits=True):
    """The cluster has outlived a rack's nodes of these `roles`. Then some members of etcd restart, and the broker."""
    with Stage(folder, SMALL_JOURNAL, brokers=1, storage=6, meta=3, racks=3) as stage:
        stage.up()
        if not CONTROL:
            stage.kill(*zone(stage, 0, *roles))
        require(publish(stage, "one", 60) == TOPICS, "the cluster did not outlive the rack")
        if waits and "meta" in roles and not CONTROL:
            wait_until(lambda: "etcd goes on without" in (stage.folder / "meta-2.log").read_text(), 15)
        stage.kill(*restarted, "broker")
        stage.start(*restarted, "broker")
        unserved = len(TOPICS) - len(publish(stage, "two", 30) if wait_until(lambda: stage.ready("broker"), 30) else [])
        return not unserved, f"{unserved} topics are unserved"


def lost_at_a_cold_start(folder):
    return after_a_lost_rack(folder, ["storage"], "meta")


def lost_with_its_member(folder):
    return after_a_lost_rack(folder, ["storage", "meta"], "meta-1")


def lost_just_before_a_member_restarts(folder):
    return after_a_lost_rack(folder, ["storage", "meta"], "meta-1", waits=False)


def lost_before_both_members_restart(folder):
    return after_a_lost_rack(folder, ["storage", "meta"], "meta-1", "meta-2")


def wide_drain(folder):
    """The check for seats that cannot move must let a drain of six seats through, if they can."""
    with Stage(folder, SMALL_JOURNAL, "broker:roll_bytes=100000", brokers=1, storage=9, racks=3, seats=6, shards=4) as stage:
        stage.up()
        require(publish(stage, "x" * 50_000, 60) == TOPICS, "the publishes failed")
        is_drained, said = operate(stage, "storage drain storage-0")
        return is_drained and verifies(stage), said[-200:]


def await_report(stage, count):
    """A lane reports all of its counts together, now and then."""
    require(wait_until(lambda: (stage.metric(count, "broker") or 0) >= len(TOPICS), 30), f"{count} stays too low")


def own_zone(folder):
    """Catching up and draining read nothing from another zone, and two copies of three are counted as crossing."""
    with Stage(folder, SMALL_JOURNAL, brokers=3, storage=6, racks=3) as stage:
        stage.up()
        text = "x" * 50_000
        require(publish(stage, text, 60) == TOPICS, "the publishes failed")
        await_report(stage, "broker_published_messages_total")
        crossed = stage.metric("broker_cross_rack_written_bytes_total", "broker") / (len(text) * len(TOPICS))
        stage.kill("broker")
        stage.up("broker")
        require(all(client(stage, "consume", it, "-n", 1, seconds=30)[1] == text for it in TOPICS), "the reads failed")
        require(operate(stage, "storage drain storage-0")[0], "the drain failed")
        await_report(stage, "broker_delivered_messages_total")
        read = stage.metric("broker_cross_rack_read_bytes_total", "broker")
        require(wait_until(lambda: stage.metric("storage_pulled_bytes_total", "storage"), 10), "nothing was copied")
        pulled = stage.metric("storage_cross_rack_pulled_bytes_total", "storage")
        return 2 <= crossed < 2.1 and read == pulled == 0, f"{crossed:.2f} copies crossed; then {read} bytes by reads, {pulled} by repair"


def joined_just_before_etcd_is_lost(folder):
    """The third rack joins too late for any copy of the catalogue, answers the rebuild, and starts late. Control: the copies are current."""
    racks = {"storage-0": "a", "storage-1": "a", "storage-2": "b", "storage-3": "c"}
    early = [*racks][:3]
    with members.Cluster(folder, meta=1, storage=4, brokers=1, shards=8) as cluster:
        for name, rack in racks.items():
            label(cluster, name, rack)
        cluster.up("meta")
        cluster.start(*early)
        cluster.up(*early, "broker")
        require(cluster.publish([("scans", "first")], 60), "nothing is published")
        # No generation has rolled to the new node yet, so no takeover waits for it.
        cluster.kill("broker")
        copies = {path: path.read_bytes() for name in early for path in cluster.data(name).rglob("catalogue")}
        require(len(copies) == 3, "the copies are not found")
        cluster.up("storage-3")
        cluster.kill()
        if not CONTROL:
            # This stands for the moment by which copies lag.
            for path, old in copies.items():
                path.write_bytes(old)
            for path in cluster.data("storage-3").rglob("catalogue"):
                path.unlink()
        require(*cluster.rebuild_etcd(late=["storage-3"]))
        cluster.start("broker")
        require(cluster.publish([("scans", "second")], 60), "nothing is published after the rebuild")
        cluster.pause("storage-2")
        receipts = cluster.publish([("scans", "lonely")], 10)
        return not receipts, f"rack a alone gave {len(receipts)} receipts"


CASES = by_name(
    patience.hung_node_beside_a_lost_rack,
    joined_just_before_etcd_is_lost, new_nodes_catch_up,
    after_restart, after_outage, striped, second_zone, zone_after_zone, zone_full, zone_full_for_long, zone_full_of_four, labelled_late, last_of_its_rack,
    own_zone, lost_at_a_cold_start, lost_with_its_member, lost_just_before_a_member_restarts, lost_before_both_members_restart, wide_drain,
)
