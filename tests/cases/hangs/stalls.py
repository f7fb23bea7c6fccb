"""States in which topics could stay unserved although enough healthy machines run."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

from harness import CONTROL, PROCESSES, require, wait_until
from network import Stage, Traffic, topics

# The promise is "seconds", and a takeover takes three at most.
LIMIT = 45


def stalls(traffic, reading):
    figure = f"{reading.stalled} of {traffic.topics} topics are stalled, and the longest stall is {reading.seconds:.0f} s"
    return not reading.stalled and reading.seconds < LIMIT, figure


# A takeover that has much to recover


def start_bulk_load(stage, megabytes):
    """The stock Python client sends so many messages of 1 MB, with its usual limit of 1,000 that are pending."""
    script = (
        "import pulsar, sys\n"
        "producer = pulsar.Client(sys.argv[1]).create_producer('bulk', block_if_queue_full=True)\n"
        "for _ in range(int(sys.argv[2])): producer.send_async(bytes(1_000_000), lambda *_: None)\n"
        "producer.flush()"
    )
    return PROCESSES.start([sys.executable, "-c", script, stage.url, megabytes], stdout=subprocess.DEVNULL)


def owner_of_bulk(stage):
    stage.fill(["bulk"])
    return wait_until(lambda: next((name for name in stage.names("broker") if stage.shards(name)), None), 10)


def interrupt_a_bulk_load(stage, megabytes, number):
    """Three producers outrun disks of 150 MB/s. Once half is stored, their broker gets the signal and the load ends."""
    owner = owner_of_bulk(stage)
    stage.delay_syncs("storage", 10)
    loaders = [start_bulk_load(stage, megabytes // 3) for _ in range(3)]
    stored = lambda: (stage.metric("storage_appended_bytes_total", "storage") or 0) / 3e6
    require(wait_until(lambda: stored() > megabytes / 2, 90, 0.02), "the load was not stored")
    seen = f"{stage.metric('broker_unconfirmed_bytes', owner) / 1e6:.0f} MB unconfirmed"
    stage.signal(owner, number)
    time.sleep(0.5)
    for loader in loaders:
        PROCESSES.kill(loader)
    stage.delay_syncs("storage", 0)
    return seen


def thrice(attempt):
    """A roll just before the signal, or producers that lack the processor, can leave little to recover."""
    for _ in range(3):
        is_correct, figure = attempt()
        if not is_correct:
            break
    return is_correct, figure


def stop_during_a_bulk_load(folder):
    """A broker with 24 GiB for its thread is stopped politely. If the topic is then dead, every node is restarted."""
    memory = f"broker:memory_bytes={(2 if CONTROL else int(os.environ.get('GIBIBYTES', 24))) << 30}"

    def attempt():
        with Stage(folder, memory, "broker:balance=false", storage=3, brokers=3, shards=8) as stage:
            stage.shim_disks()
            stage.up()
            seen = interrupt_a_bulk_load(stage, 960, signal.SIGTERM)
            stage.visit("publish", topics("other", 16), 5)
            if not stage.visit("read", ["bulk"], LIMIT):
                return not stage.visit("publish", ["bulk"], LIMIT), f"with {seen}, the topic can be read"
            takeovers, peak = stage.takeovers(), max(map(stage.peak_megabytes, stage.names("storage")))
            stage.kill()
            stage.up("meta", "storage")
            stage.start("broker")
            is_served = not stage.visit("read", ["bulk"], 30)
            return False, (
                f"with {seen}, the topic cannot be read after {LIMIT} s, and {'can' if is_served else 'still cannot'} after "
                f"a restart of every node; there were {takeovers} takeovers of other shards; a storage node took {peak} MB"
            )

    return thrice(attempt)


def takeover_on_a_thin_link(folder, megabits=100, gibibytes=2, megabytes=150):
    """With default settings, a broker is killed during a bulk load. Its successors' links carry 100 Mbit/s."""
    megabits = 10_000 if CONTROL else int(os.environ.get("MEGABITS", megabits))

    def attempt():
        with Stage(folder, f"broker:memory_bytes={gibibytes << 30}", storage=3, brokers=3, shards=1) as stage:
            stage.shim_disks()
            stage.up()
            for name in set(stage.names("broker")) - {owner := owner_of_bulk(stage)}:
                stage.limit_link(name, megabits)
            # The owner stays dead, or it would take its shard back over its own, wider link.
            stage.nodes[owner]["command"] = ["sleep", "300"]
            seen, began = interrupt_a_bulk_load(stage, megabytes, signal.SIGKILL), time.monotonic()
            is_served = not stage.visit("publish", ["bulk"], 75)
            return is_served, (
                f"with {seen}, the topic is {'served' if is_served else 'still not served'} {time.monotonic() - began:.0f} s "
                f"after the kill; the seats have had {stage.metric('storage_fences_total', 'storage'):.0f} fences"
            )

    return thrice(attempt)


def takeover_on_a_gigabit_link(folder):
    """The same on links of 1 Gbit/s, with 12 GiB of `memory_bytes` for the thread."""
    return takeover_on_a_thin_link(folder, 1000, 12, 600)


# Partial partitions


def new_topics_on_a_cut_broker(folder):
    """One broker of three reaches etcd but no storage node. Clients call only the other two, and use new topics."""
    with Stage(folder, storage=3, brokers=3, shards=1024) as stage:
        stage.up()
        stage.cut(["broker-2"], ["storage", "meta"] if CONTROL else ["storage"])
        time.sleep(15)
        unserved = stage.visit("publish", topics("new", 30), LIMIT, stage.url_of("broker-0", "broker-1"))
        return not unserved, f"{len(unserved)} of 30 new topics cannot be published to within {LIMIT} s"


def dead_node_and_broken_link(folder):
    """One storage node of three is dead, and then one broker loses its link to one of the others."""
    with Stage(folder, storage=3, brokers=3) as stage:
        stage.up()
        traffic = Traffic(stage).await_flow()
        stage.kill("storage-2")
        traffic.await_flow()
        stage.cut([max(stage.names("broker"), key=stage.shards)], ["storage"] if CONTROL else ["storage-0"])
        return stalls(traffic, traffic.watch(LIMIT))


def backlog_behind_a_partition(folder):
    """A broker loses its links to three storage nodes of six. The other brokers reach all six."""
    with Stage(folder, "broker:roll_age_seconds=2", "broker:balance=false", storage=6, brokers=3) as stage:
        old, late, names = [f"storage-{i}" for i in range(3)], [f"storage-{i}" for i in range(3, 6)], topics("old", 24)
        stage.up("meta")
        stage.start(*old)
        stage.up("broker")
        stage.fill(names)
        # So the tail cache is empty, as it is for any message that is some minutes old.
        stage.kill("broker")
        stage.up()
        stage.fill(names)
        for name in old:
            stage.kill(name)
            stage.up(name)
            time.sleep(2)
        # One at a time leaves them their data, and the seats on the three new nodes.
        stage.cut([max(stage.names("broker"), key=stage.shards)], old[:2] if CONTROL else old)
        time.sleep(10)
        unread = stage.visit("read", names, LIMIT)
        stuck = stage.metric("broker_shards_stuck", "broker")
        return not unread, (
            f"{len(unread)} of {len(names)} topics cannot be read within {LIMIT} s; {stuck:.0f} shards are reported "
            f"as stuck, and {sum(map(stage.ready, stage.names('broker')))} of 3 brokers are ready"
        )


def nobody_watches(folder):
    """Three brokers of five lose the storage nodes, and a little later a fourth. All still reach etcd."""
    with Stage(folder, storage=3, brokers=5, shards=64) as stage:
        stage.up()
        traffic = Traffic(stage, topics=96, url=stage.url_of("broker-0")).await_flow()
        stage.cut(["broker-1", "broker-2"] + ["broker-3"] * (not CONTROL), ["storage"])
        time.sleep(16)
        traffic.await_flow()
        stage.cut(["broker-4"], ["storage"])
        return stalls(traffic, traffic.watch(LIMIT))


def roll_as_etcd_fails(folder):
    """etcd freezes while shards are rolling, which they do often here. Brokers and storage nodes are well."""
    with Stage(folder, f"broker:roll_age_seconds={3600 if CONTROL else 1}", "broker:balance=false", storage=3, brokers=2, shards=256) as stage:
        stage.up()
        traffic = Traffic(stage, topics=200).await_flow()
        for attempt in range(1, 13):
            stage.signal("meta", signal.SIGSTOP)
            time.sleep(4)
            if traffic.ask().stalled:
                is_correct, figure = stalls(traffic, traffic.watch(LIMIT))
                return is_correct, f"in outage number {attempt}, {figure}"
            stage.signal("meta", signal.SIGCONT)
            time.sleep(3.3)
        return True, "no topic stalled in twelve outages"


# Logs


class LogPipe:
    """A pipe whose reader can stop, as a log collector does. It is then full at once."""

    def __init__(self, path):
        os.mkfifo(path)
        self.path, self.is_read = path, True
        self.reader = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        self.thread = threading.Thread(target=self.drain, daemon=True)
        self.thread.start()

    def drain(self):
        while self.is_read:
            with contextlib.suppress(BlockingIOError):
                os.read(self.reader, 1 << 16)
            time.sleep(0.005)

    def stop(self):
        self.is_read = False
        self.thread.join()

    def block(self):
        self.stop()
        filler = os.open(self.path, os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            for _ in range(1 << 21):
                os.write(filler, b"\n")


def blocked_log(folder):
    """The brokers' log collector stops reading. Then one storage node of four is restarted."""
    with Stage(folder, storage=4, brokers=3) as stage:
        pipes = [LogPipe(folder / name) for name in stage.names("broker")]
        for name, pipe in zip(stage.names("broker"), pipes):
            stage.log_to(name, pipe.path)
        stage.up()
        traffic = Traffic(stage).await_flow()
        for pipe in [] if CONTROL else pipes:
            pipe.block()
        stage.kill("storage-0")
        stage.start("storage-0")
        is_correct, figure = stalls(traffic, traffic.watch(LIMIT))
        process = stage.running["broker-0"]
        stage.signal("broker-0", signal.SIGTERM)
        has_stopped = wait_until(lambda: process.poll() is not None, 20)
        return is_correct and has_stopped, f"{figure}; SIGTERM {'stops' if has_stopped else 'does not stop'} a broker"


def full_log_disk(folder):
    """The disk with the nodes' logs is full. Their data is elsewhere."""
    with Stage(folder, storage=3, brokers=2) as stage:
        stage.up()
        stage.fill(names := topics("scans", 8))
        stage.kill("storage", "broker")
        for role in "storage", "broker":
            stage.log_to(role, "/dev/null" if CONTROL else "/dev/full")
            stage.start(role)
        first = [stage.running[name] for name in stage.names("storage", "broker")]
        unserved = stage.visit("publish", names, 20)
        aborted = sum(process.poll() == -signal.SIGABRT for process in first)
        return not unserved and not aborted, f"{aborted} of 5 nodes have aborted, and {len(unserved)} of 8 topics are unserved"


def closed_log_pipe(folder):
    """The readers of the brokers' logs end. Then one storage node of four is restarted."""
    with Stage(folder, storage=4, brokers=3) as stage:
        pipes = [LogPipe(folder / name) for name in stage.names("broker")]
        for name, pipe in zip(stage.names("broker"), pipes):
            stage.log_to(name, pipe.path)
        stage.up()
        first = [stage.running[name] for name in stage.names("broker")]
        for pipe in [] if CONTROL else pipes:
            pipe.stop()
            os.close(pipe.reader)
        stage.kill("storage-0")
        stage.up("storage-0")
        time.sleep(3)
        ended = [process.poll() for process in first if process.poll() is not None]
        return not ended, f"{len(ended)} of 3 brokers have ended {ended or ''}"


# A process that lives on


def stuck_lane(folder):
    """A broker's one lane stops for good, while its other threads run. The client has default settings."""
    with Stage(folder, storage=3, brokers=3) as stage:
        stage.up()
        traffic = Traffic(stage).await_flow()
        victim = max(stage.names("broker"), key=stage.shards)
        process = stage.running[victim]
        stage.signal(victim, signal.SIGKILL) if CONTROL else stage.freeze_thread(victim, "lane-0")
        reading = traffic.watch(100)
        return reading.seconds < 20, (
            f"the longest stall is {reading.seconds:.0f} s, {reading.failed} sends have failed, and the process has "
            f"{'not ' * (process.poll() is None)}ended"
        )


CASES = [
    stop_during_a_bulk_load,
    takeover_on_a_thin_link,
    takeover_on_a_gigabit_link,
    blocked_log,
    full_log_disk,
    closed_log_pipe,
    dead_node_and_broken_link,
    new_topics_on_a_cut_broker,
    backlog_behind_a_partition,
    nobody_watches,
    stuck_lane,
    roll_as_etcd_fails,
]
