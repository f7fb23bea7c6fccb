"""Cases about storage nodes: seats, scrubs, and disks that are full, hung or slow."""

import contextlib
import json
import os
import shutil
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import holes
import wire
from bucket import Bucket
from harness import CONTROL, HTTP, PROCESSES, Cluster, by_name, ledgerline, require, wait_until

SECONDS = 600
PORT = 21000
MIB = 1 << 20

# An eighth of each default, so that small disks behave as large ones do.
EIGHTH = (
    f"storage:reserve_bytes={32 * MIB}",
    f"storage:journal_bytes={32 * MIB}",
    f"storage:memory_bytes={64 * MIB}",
)
TINY = f"storage:reserve_bytes={4 * MIB}", f"storage:journal_bytes={4 * MIB}", f"storage:memory_bytes={8 * MIB}"
TOPIC = "persistent://public/default/scans"


@contextlib.contextmanager
def on_small_disks(folder, options, *settings, **shape):
    """A running cluster in which each storage node has a file system of its own."""
    cluster = Cluster(folder, PORT, *settings, brokers=2, **shape)
    disks = [cluster.data(name) for name in cluster.names("storage")]
    try:
        for disk in disks:
            disk.mkdir(parents=True, exist_ok=True)
            require(*PROCESSES.run(["mount", "-t", "tmpfs", "-o", options, "none", disk], 10))
        with cluster:
            cluster.up()
            require(cluster.publish([("kept", "first")]), "the first publish failed")
            yield cluster
    finally:
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk], stderr=subprocess.DEVNULL)


def fill(cluster, *loads):
    """Publishes until the nodes say that they are full."""
    common = "--duration", 100, "--no-subscriptions", "--quiet", "--producer-sockets", 4
    started = [cluster.load(*common, "--shed", "--max-pending", 200, *flags) for flags in loads]
    require(wait_until(lambda: (cluster.metric("storage_full", "storage") or 0) >= 2, 100), "never full")
    time.sleep(2)
    for load in started:
        PROCESSES.kill(load)


def shorten_retention(cluster, namespace):
    require(*ledgerline("retention", "set", namespace, "--age", "1s", "--dir", cluster.folder))


def publishing_resumes(cluster):
    return bool(wait_until(lambda: cluster.publish([("kept", "again")], 10), 60))


def free_mib(cluster):
    return [shutil.disk_usage(cluster.data(name)).free // MIB for name in cluster.names("storage")]


def dead_seat(folder):
    """One storage node has been dead for 90 s. Then another restarts, together with the brokers."""
    topics = [f"topic-{number}" for number in range(8)]
    with Cluster(folder, PORT, shards=64) as cluster:
        cluster.up()
        require(len(cluster.publish([(topic, "before") for topic in topics])) == 8, "no publishes")
        cluster.kill("storage-2")
        time.sleep(90)
        require(len(cluster.publish([(topic, "between") for topic in topics])) == 8, "two nodes do not do")
        restarted = ["broker"] if CONTROL else ["storage-0", "broker"]
        cluster.kill(*restarted)
        cluster.start(*restarted)

        def is_served(topic):
            if not wait_until(lambda: cluster.publish([(topic, "after")], 15), 60):
                return False
            return [payload for _, payload in cluster.read(topic)[0]][:3] == ["before", "between", "after"]

        with ThreadPoolExecutor(len(topics)) as pool:
            served = sum(pool.map(is_served, topics))
        return served == len(topics), f"{served} of {len(topics)} topics served within 60 s of the restart"


def full_restart(folder):
    """Full nodes are restarted in turn, three times. Reading must go on, and retention must make room."""
    with on_small_disks(folder, "size=160m", *EIGHTH, shards=128) as cluster:
        fill(cluster, ("--rate", 1000, "--message-bytes", 10_000, "--topics", 100))
        before = free_mib(cluster)
        for name in cluster.names("broker" if CONTROL else "storage") * 3:
            cluster.kill(name)
            cluster.start(name)
            wait_until(lambda: cluster.ready(name), 10)
            time.sleep(2)
        after = free_mib(cluster)
        is_read = bool(wait_until(lambda: cluster.read("kept", 10)[0], 30))
        shorten_retention(cluster, "public/default")
        resumes = publishing_resumes(cluster)
        figure = f"free MiB {before}, after the restarts {after}; reads: {is_read}; retention made room: {resumes}"
        return is_read and resumes, figure


def filled_by_another(folder):
    """Another program takes all the room on all three disks. What is stored must still be readable."""
    with on_small_disks(folder, "size=160m", *EIGHTH, shards=1) as cluster:
        for name in cluster.names("storage")[: 1 if CONTROL else 3]:
            with contextlib.suppress(OSError), open(cluster.data(name) / "ballast", "wb", buffering=0) as ballast:
                while True:
                    ballast.write(bytes(MIB))
        require(wait_until(lambda: cluster.metric("storage_full", "storage") == (1 if CONTROL else 3), 30), "never full")
        read = len(cluster.read("kept", 15)[0])
        return read > 0, f"{read} messages were read in 15 s"


def full_inodes(folder):
    """The small files of nodes with little memory use up the file system's inodes before its bytes."""
    options = "size=160m" if CONTROL else "size=2g,nr_inodes=600"
    settings = *EIGHTH[:2], f"storage:memory_bytes={MIB}", "broker:tuning.log.roll_bytes=2000"
    with on_small_disks(folder, options, *settings, shards=64) as cluster:
        size = 30_000 if CONTROL else 3000
        fill(cluster, ("--rate", 300, "--message-bytes", size, "--topics", 200))
        inodes = [os.statvfs(cluster.data(name)).f_favail for name in cluster.names("storage")]
        figure = f"free inodes {inodes}, free MiB {free_mib(cluster)}"
        is_read = bool(wait_until(lambda: cluster.read("kept", 10)[0], 30))
        shorten_retention(cluster, "public/default")
        resumes = publishing_resumes(cluster)
        return is_read and resumes, f"{figure}; reads: {is_read}; retention made room: {resumes}"


def full_rewrite(folder):
    """Two topics share a generation that fills the disks, and retention lets one of them go."""
    with on_small_disks(folder, "size=160m", *EIGHTH, shards=1) as cluster:
        flags = "--rate", 250, "--message-bytes", 20_000, "--topics", 1, "--topic-prefix"
        fill(cluster, (*flags, "public/short/a"), (*flags, "public/long/b"))
        shorten_retention(cluster, "public/short")
        if CONTROL:
            shorten_retention(cluster, "public/long")
        resumes = publishing_resumes(cluster)
        if not resumes:
            is_trimmed = cluster.read("public/short/a-0", 10) == ([], True)
            require(is_trimmed, "retention did not let the messages go")
        return resumes, f"free MiB {free_mib(cluster)}; retention made room: {resumes}"


def owner_of(cluster, topic):
    with wire.Connection(cluster.nodes["broker-0"]["ports"][0]) as connection:
        return wire.Connection(connection.lookup(topic))


def store(cluster, topic, count, size, keys, name="p"):
    """Publishes messages with so many different keys, until there are `count` or one is refused."""
    with owner_of(cluster, topic) as producer, contextlib.suppress(OSError):
        producer.attach(topic, name)
        for first in range(0, count, 50):
            producer.write(*[wire.message(name, n, os.urandom(size), (6, f"k{n % keys}")) for n in range(first, first + 50)])
            if any(producer.read().kind != wire.SEND_RECEIPT for _ in range(50)):
                return


def compaction(cluster, topic, method):
    url = cluster.nodes["broker-0"]["ready_url"].replace("/ready", f"/admin/v2/{topic.replace('://', '/')}/compaction")
    with HTTP.open(urllib.request.Request(url, method=method), timeout=30) as answer:
        return answer.read().decode()


def has_logged(cluster, role, words):
    return sum(words in (cluster.folder / f"{name}.log").read_text() for name in cluster.names(role))


def table_too_large(folder):
    """A topic with half of each disk is compacted, and no key repeats. That must stop nothing, and end on larger disks."""
    with on_small_disks(folder, "size=40m", *TINY, meta=1, shards=4) as cluster:
        store(cluster, TOPIC, 100 if CONTROL else 2000, 10_000, keys=2000)
        require(cluster.metric("storage_full", "storage") == 0, "full too early")
        compaction(cluster, TOPIC, "PUT")
        has_ended = lambda: CONTROL or has_logged(cluster, "broker", "a compaction waits")
        wait_until(lambda: has_ended() or has_logged(cluster, "storage", "refusing appends") >= 2, 60)
        if not has_ended() or not publishing_resumes(cluster):
            return False, f"the compaction has stopped the cluster; free MiB {free_mib(cluster)}"
        for name in cluster.names("storage"):
            require(*PROCESSES.run(["mount", "-o", "remount,size=200m", cluster.data(name)], 10))
        is_done = wait_until(lambda: "SUCCESS" in compaction(cluster, TOPIC, "GET"), 90)
        return is_done, f"on larger disks the compaction ended: {is_done}"


def uneven_table_too_large(folder):
    """Large values under distinct keys fill half of each disk, among many small updates of one key. No block may be written."""
    with on_small_disks(folder, "size=40m", *TINY, meta=1, shards=4) as cluster:
        store(cluster, TOPIC, 20_000, 10, keys=1)
        store(cluster, TOPIC, 50 if CONTROL else 200, 100_000, keys=200, name="large")
        require(cluster.metric("storage_full", "storage") == 0, "full too early")
        compaction(cluster, TOPIC, "PUT")
        # A pass that has filled the disks asks for twice the table's 20 MB.
        waits = lambda: has_logged(cluster, "broker", "bytes=200")
        has_ended = wait_until(lambda: waits() or "SUCCESS" in compaction(cluster, TOPIC, "GET"), 60)
        return has_ended and publishing_resumes(cluster), f"the table's size was foreseen: {bool(has_ended)}; free MiB {free_mib(cluster)}"


def full_until_compacted(folder):
    """A topic with few keys fills the disks. Only a compaction lets its retention make room."""
    with on_small_disks(folder, "size=24m", *TINY, meta=1, shards=4) as cluster:
        store(cluster, TOPIC, 20_000, 2000, keys=3)
        require(wait_until(lambda: cluster.metric("storage_full", "storage") >= 2, 30), "never full")
        compaction(cluster, TOPIC, "PUT")
        shorten_retention(cluster, "public/default")
        resumes = publishing_resumes(cluster)
        return resumes, f"free MiB {free_mib(cluster)}; retention made room: {resumes}"


def first_compactions_fill_the_disks(folder):
    return compactions_fill_the_disks(folder, have_tables=False)


def second_compactions_fill_the_disks(folder):
    return compactions_fill_the_disks(folder, have_tables=True)


def compactions_fill_the_disks(folder, have_tables):
    """Four topics are compacted at once. Each new table would fit, and all four do not."""
    topics = [f"{TOPIC}-{number}" for number in range(4)]
    with on_small_disks(folder, "size=40m", *TINY, meta=1, shards=4) as cluster, ThreadPoolExecutor(4) as pool:
        for topic in topics:
            if have_tables:
                store(cluster, topic, 50, 100, keys=50)
                compaction(cluster, topic, "PUT")
                require(wait_until(lambda topic=topic: "SUCCESS" in compaction(cluster, topic, "GET"), 60), "no first table")
            store(cluster, topic, 50 if CONTROL else 600, 10_000, keys=600)
        list(pool.map(lambda topic: compaction(cluster, topic, "PUT"), topics))
        wait_until(lambda: cluster.metric("storage_full", "storage") >= 2, 20)
        shorten_retention(cluster, "public/default")
        have_ended = bool(wait_until(lambda: all("SUCCESS" in compaction(cluster, topic, "GET") for topic in topics), 240, every=1))
        resumes = publishing_resumes(cluster)
        return have_ended and resumes, f"free MiB {free_mib(cluster)}; all ended: {have_ended}; retention made room: {resumes}"


def ack_on_full_disks(cluster):
    """Fills the disks, and acks one message at a time until that has written more than the reserve holds. Returns what went wrong."""
    store(cluster, TOPIC, 200_000, 100, keys=1)
    require(wait_until(lambda: cluster.metric("storage_full", "storage") >= 2, 30), "never full")
    stop = threading.Event()

    def consume(name):
        permit = wire.frame(wire.FLOW, (1, 1), (2, 1))
        with contextlib.suppress(OSError), owner_of(cluster, TOPIC) as consumer:
            consumer.expect(wire.SUCCESS, wire.subscription(TOPIC, name))
            consumer.write(permit)
            while not stop.is_set():
                answer = consumer.read()
                is_message = answer.kind == wire.MESSAGE
                consumer.write(wire.frame(wire.ACK, (1, 1), (2, 0), (3, answer.fields[2]), (8, 9)) if is_message else permit)

    written = lambda: cluster.metric("storage_appended_bytes_total", "storage") / 3
    refusing = lambda: has_logged(cluster, "storage", "refusing appends")
    goal = written() + (10_000 if CONTROL else 2 * MIB)
    with ThreadPoolExecutor(8) as pool:
        pool.map(consume, [f"billing-{number}" for number in range(8)])
        wait_until(lambda: written() > goal or refusing(), 400, every=1)
        stop.set()
    return f"the acks have stopped, and {refusing()} nodes have refused appends" if written() <= goal or refusing() else None


def acks_on_full_disks(folder):
    """The disks are full, and consumers ack one message at a time, until that has written more than the reserve holds."""
    with on_small_disks(folder, "size=12m", *TINY, f"storage:reserve_bytes={2 * MIB}", meta=1, shards=4) as cluster:
        if failure := ack_on_full_disks(cluster):
            return False, failure
        require(*ledgerline("retention", "set", "public/default", "--age", "1s", "--ttl", "1s", "--dir", cluster.folder))
        resumes = publishing_resumes(cluster)
        return resumes, f"retention made room: {resumes}"


def acks_on_full_disks_without_the_bucket(folder):
    """The same while the bucket is down. Then the brokers restart, and the bucket returns."""
    with Bucket(folder / "s3") as bucket:
        settings = *TINY, f"storage:reserve_bytes={2 * MIB}", f"broker:bucket={bucket.url}", "broker:bucket_seconds=5"
        with on_small_disks(folder / "cluster", "size=12m", *settings, meta=1, shards=4) as cluster:
            bucket.is_down = True
            if failure := ack_on_full_disks(cluster):
                return False, failure
            cluster.kill("broker")
            cluster.up("broker")
            is_read = bool(wait_until(lambda: cluster.read("kept", 10)[0], 45))
            bucket.is_down = False
            resumes = publishing_resumes(cluster)
            return is_read and resumes, f"reads: {is_read}; the bucket's return made room: {resumes}"


def third_disk_fills(folder):
    """One disk is smaller, and publishes go on after it is full. Then another node is lost, and the two must serve readers."""
    with Cluster(folder, PORT, brokers=1, meta=1, shards=2, racks=3) as cluster:
        cluster.nodes["storage-2"]["command"] += ["--set", f"capacity_bytes={16 * MIB}"]
        cluster.up()
        require(cluster.publish([("kept", "first")], 60), "the first publish failed")
        store(cluster, TOPIC, 100 if CONTROL else 8000, 2000, keys=1)
        require(CONTROL or wait_until(lambda: cluster.metric("storage_full", "storage-2"), 30), "never full")
        cluster.kill("storage-0")
        is_read = bool(wait_until(lambda: cluster.read("kept", 10)[0], 45))
        return is_read, f"reads: {is_read}; the full node has {cluster.metric('storage_free_bytes', 'storage-2'):.0f} bytes free"


def repair_fills_a_third_disk(folder):
    """A small node returns, and has missed more than it can hold. Then another node is lost, and the two must serve readers."""
    with Cluster(folder, PORT, brokers=1, meta=1, shards=2, racks=3) as cluster:
        cluster.nodes["storage-2"]["command"] += ["--set", f"capacity_bytes={16 * MIB}"]
        cluster.up()
        require(cluster.publish([("kept", "first")], 60), "the first publish failed")
        cluster.kill("storage-2")
        store(cluster, TOPIC, 50 if CONTROL else 200, 100_000, keys=1)
        cluster.start("storage-2")
        require(CONTROL or wait_until(lambda: cluster.metric("storage_full", "storage-2"), 60), "never full")
        cluster.kill("storage-0")
        is_read = bool(wait_until(lambda: cluster.read("kept", 10)[0], 45))
        return is_read, f"reads: {is_read}; the full node has {cluster.metric('storage_free_bytes', 'storage-2'):.0f} bytes free"


def hung_disk_beside_a_full_one(folder):
    """One of three nodes is full, and another's disk hangs while it answers pings. Readers must go on."""
    with Cluster(folder, PORT, brokers=1, meta=1, shards=2, racks=3) as cluster:
        cluster.nodes["storage-2"]["command"] += ["--set", f"capacity_bytes={16 * MIB}"]
        cluster.shim_disks()
        cluster.up()
        require(cluster.publish([("kept", "first")], 60), "the first publish failed")
        store(cluster, TOPIC, 100 if CONTROL else 8000, 2000, keys=1)
        require(CONTROL or wait_until(lambda: cluster.metric("storage_full", "storage-2"), 30), "never full")
        # The shards roll away from the full node.
        time.sleep(4)
        cluster.delay_syncs("storage-0", -1)
        is_read = bool(wait_until(lambda: cluster.read("kept", 14)[0], 45))
        return is_read, f"reads: {is_read}"


def unread_journal(folder):
    """One running node's files are zeroed. If `cluster verify` passes, three disks must have every message."""
    settings = "broker:tuning.log.roll_bytes=2000", "storage:scrub_every_seconds=2"
    words = [f"word-{number:02}/" for number in range(20)]
    with Cluster(folder, PORT, *settings, shards=2, brokers=2) as cluster:
        cluster.up()
        require(len(cluster.publish([("quiet", word * 100) for word in words])) == 20, "no publishes")

        def fewest_copies():
            return min(map(len, cluster.holders(words).values()))

        require(wait_until(lambda: fewest_copies() == 3, 10), "the messages are not on three disks")
        if CONTROL:
            cluster.kill("storage-0")
        for path in cluster.data("storage-0").glob("journal-*"):
            with open(path, "r+b") as file:
                file.write(bytes(path.stat().st_size))
                file.flush()
                os.fsync(file.fileno())
        cluster.start("storage-0")
        wait_until(lambda: fewest_copies() == 3, 75, every=2)
        passes, _ = ledgerline("cluster", "verify", "--dir", cluster.folder)
        copies = fewest_copies()
        scrubs = cluster.metric("storage_scrub_passes_total", "storage-0")
        figure = f"verify {'passes' if passes else 'fails'}; some message is on {copies} disks; {scrubs} scrubs"
        return copies == 3 or not passes, figure


def old_and_empty(folder):
    """Two nodes take some messages alone. One returns on an earlier run's disk, and the other on an empty one."""
    with Cluster(folder, PORT, shards=2, brokers=2) as cluster:
        cluster.up()
        require(cluster.publish([("history", "first")]), "the first publish failed")
        cluster.kill("storage-0", "storage-2")
        shutil.copytree(cluster.data("storage-0"), folder / "backup")
        cluster.up("storage-0")
        require(cluster.publish([("history", "second")], 30), "two nodes do not do")
        cluster.kill("broker", "storage")
        cluster.replace_disk("storage-0", None if CONTROL else folder / "backup")
        cluster.replace_disk("storage-1")
        cluster.up("storage")
        cluster.start("broker")
        messages, is_whole = cluster.read("history", 30)
        payloads = [payload for _, payload in messages]
        if not is_whole:
            return True, "the topic waits"
        passes, _ = ledgerline("cluster", "verify", "--dir", cluster.folder)
        figure = f"the topic is served as {payloads}, and verify {'passes' if passes else 'fails'}"
        return payloads == ["first", "second"], figure


def payload_for(name):
    """Repeats itself, so that it can be found in a file even if a block's boundary cuts through it."""
    return f"{name}-payload/" * 3


def holders(cluster, names):
    found = cluster.holders([f"{name}-payload/" for name in names])
    return dict(zip(names, found.values()))


def hung_disk(folder):
    """One storage node's syncs never return."""
    limit = 180
    with Cluster(folder / "cluster", PORT, meta=1, storage=5, brokers=2, shards=32) as cluster:
        cluster.shim_disks()
        cluster.up()
        names = [f"M{i:02}" for i in range(40)]
        receipts = cluster.publish([(f"topic-{name}", payload_for(name)) for name in names], 60)
        require(len(receipts) == len(names), "the healthy cluster did not acknowledge everything")
        is_stored = lambda: all(len(nodes) >= 3 for nodes in holders(cluster, names).values())
        require(wait_until(is_stored, 20, every=2), "the payloads were not found on three disks each")
        held = holders(cluster, names)
        victim = max(cluster.names("storage"), key=lambda node: sum(node in held[name] for name in names))
        at_risk = [name for name in names if victim in held[name]]
        cluster.load("--rate", 200, "--topics", 100, "--no-subscriptions", "--duration", limit + 30)
        time.sleep(5)

        began = time.monotonic()
        if CONTROL:
            cluster.kill(victim)
        else:
            cluster.delay_syncs(victim, -1)
            cluster.require_delayed(victim)
        while True:
            seconds = time.monotonic() - began
            is_ready = cluster.ready(victim)
            safe = sum(len(nodes - {victim}) >= 3 for nodes in holders(cluster, at_risk).values())
            is_correct = not is_ready and safe == len(at_risk)
            if is_correct or seconds >= limit:
                return is_correct, (
                    f"after {seconds:.0f} s the node is {'still' if is_ready else 'not'} ready, "
                    f"and {safe} of its {len(at_risk)} marked messages have three copies elsewhere"
                )
            time.sleep(max(0, min(10, began + limit - time.monotonic())))


def all_disks_slow(folder):
    """Every sync on every storage node takes about a second, which is too slow for the load."""
    sync_ms, rate, healthy, slow = 200 if CONTROL else 1200, 10_000, 15, 90
    with Cluster(folder / "cluster", PORT, meta=1, storage=6, brokers=3) as cluster:
        cluster.shim_disks()
        cluster.up()

        def counts():
            found = [cluster.metric(f"broker_{name}_total", "broker") for name in ("takeovers", "rolls")]
            require(None not in found, "a broker does not report its takeovers and rolls")
            return found

        def is_settled():
            earlier = counts()
            time.sleep(5)
            return counts() == earlier

        require(wait_until(is_settled, 90), "shards keep moving in the healthy cluster")
        report = folder / "bench.json"
        flags = ["--rate", rate, "--topics", 300, "--duration", healthy + slow + 5, "--patience", 150]
        bench = cluster.load(*flags, "--json", report)
        time.sleep(healthy)
        require(cluster.metric("broker_published_messages_total", "broker"), "the load did not start")

        before, began = counts(), time.time()
        cluster.delay_syncs("storage", sync_ms)
        time.sleep(slow)
        takeovers, rolls = (now - then for now, then in zip(counts(), before))
        cluster.delay_syncs("storage", 0)
        cluster.require_delayed("storage")

        require(wait_until(lambda: bench.poll() is not None, 240) and report.exists(), "bench gave no report")
        result = json.loads(report.read_text())
        is_felt = result["overall"]["publish"]["p50_ms"] >= 0.7 * sync_ms
        require(is_felt, "the shim missed the syncs that a publish waits for")
        first = round(began - result["started_unix_ms"] / 1000)
        by_second = [second["publish"]["count"] for second in result["timeline"]][first : first + slow]
        require(len(by_second) == slow, "the load ended before the fault did")
        worst = min(sum(by_second[start : start + 10]) for start in range(slow - 9)) / 10
        figure = (
            f"of {rate} publishes a second, {worst:.0f} are acknowledged in the worst 10 s and "
            f"{sum(by_second) / slow:.0f} on average; {takeovers:.0f} takeovers and {rolls:.0f} rolls"
        )
        if not result["verified"]:
            return False, f"{figure}; bench failed: {result['violations'] or result['gave_up']}"
        return worst >= rate / 10 and takeovers == 0, figure


def slow_disks_and_small_generations(folder):
    """Every sync takes about a second. The disks could carry the load, but generations and the journal are small."""
    sync_ms, healthy, slow = 200 if CONTROL else 1200, 45, 45
    settings = "storage:journal_bytes=33554432", "broker:roll_bytes=100000", "broker:balance=false"
    with Cluster(folder / "cluster", PORT, *settings, meta=1, storage=6, brokers=3, shards=16) as cluster:
        cluster.shim_disks()
        cluster.up()
        report = folder / "bench.json"
        flags = ["--rate", 550, "--message-bytes", 1000, "--topics", 32, "--duration", healthy + slow + 5, "--patience", 150]
        bench = cluster.load(*flags, "--json", report)
        time.sleep(healthy)
        cluster.delay_syncs("storage", sync_ms)
        time.sleep(slow)
        cluster.delay_syncs("storage", 0)
        cluster.require_delayed("storage")

        require(wait_until(lambda: bench.poll() is not None, 240) and report.exists(), "bench gave no report")
        result = json.loads(report.read_text())
        longest = result["overall"]["publish"]["max_ms"] / 1000
        return result["verified"] and longest < 15, f"the slowest publish took {longest:.0f} s; verified: {result['verified']}"


def kills_under_large_batches(folder):
    """The nodes keep their journals' segments as chunks, and die in turn, and then all at once."""
    with Cluster(folder / "cluster", PORT, *EIGHTH, meta=1, storage=3, brokers=2, shards=16) as cluster:
        cluster.up()
        report = folder / "bench.json"
        flags = ["--rate", 200, "--message-bytes", 50_000, "--topics", 8, "--subscription", "all:failover", "--read-back"]
        bench = cluster.load(*flags, "--duration", 25, "--patience", 150, "--json", report)
        kept = []
        for victim in "storage-0", "storage-1", "broker-0", "storage":
            kept.append(bool(wait_until(lambda: (cluster.metric("storage_segments_kept_total", "storage-0") or 0) > 0, 20)))
            cluster.kill(victim)
            cluster.up(victim)
        require(wait_until(lambda: bench.poll() is not None, 240) and report.exists(), "bench gave no report")
        verified = json.loads(report.read_text())["verified"]
        damage = [cluster.metric(f"storage_{name}_total", "storage") for name in ("journal_gaps", "damaged_runs")]
        return verified and kept[0] and damage == [0, 0], f"verified: {verified}; kept before each kill: {kept}; damage: {damage}"


CASES = by_name(
    *holes.ALL,
    dead_seat, full_restart, filled_by_another, unread_journal, old_and_empty, full_inodes, full_rewrite, hung_disk, all_disks_slow,
    slow_disks_and_small_generations, table_too_large, full_until_compacted, acks_on_full_disks, third_disk_fills,
    second_compactions_fill_the_disks, uneven_table_too_large, hung_disk_beside_a_full_one, repair_fills_a_third_disk,
    first_compactions_fill_the_disks, acks_on_full_disks_without_the_bucket, kills_under_large_batches,
)
