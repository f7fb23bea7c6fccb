"""Cases about things that the system accepts and stores, and must then be able to load."""

import os
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import programs
from harness import CONTROL, HTTP, PROCESSES, Cluster, by_name, require, wait_until

HERE = Path(__file__).parent
SECONDS = 480
LIMIT = 45
JOBS = "persistent://public/default/jobs"
OTHERS = [f"other-{index}" for index in range(24)]
DOOMED = [f"doomed-{index}" for index in range(40)]


def note(*words):
    if os.environ.get("VERBOSE"):
        print(time.strftime("%X"), *words, file=sys.stderr, flush=True)


def unserved(url, action, topics, seconds):
    """The topics that a stock client has not been able to publish to, or to read, in that time."""
    command = [sys.executable, HERE / "../common/visit.py", url, action, *topics]
    lines = PROCESSES.run(command, seconds, subprocess.DEVNULL)[1].splitlines()
    return [topic for topic in topics if f"done {topic}" not in lines]


class Stage(Cluster):
    def __init__(self, folder, *settings, **shape):
        super().__init__(folder / "cluster", 7000, *settings, **{"meta": 1, "storage": 3, "brokers": 3, "shards": 8, **shape})

    def port(self):
        return self.nodes[self.names("broker")[0]]["ports"][0]

    def unserved(self, action, topics, seconds):
        return unserved(self.url, action, topics, seconds)

    def fill(self, topics):
        require(not self.unserved("publish", topics, 60), "the healthy cluster did not acknowledge everything")

    def count(self, metric):
        return int(sum(self.metric(f"broker_{metric}", name) or 0 for name in self.names("broker")))

    def restart_brokers(self, *settings):
        """One at a time, and politely."""
        for name in self.names("broker"):
            with self.lock:
                self.nodes[name]["command"] += [word for setting in settings for word in ("--set", setting)]
                self.running[name].terminate()
                wait_until(lambda: self.running[name].poll() is not None, 15)
                self.kill(name)
                self.start(name)
            wait_until(lambda: self.ready(name), 15)

    def cause_trims(self, topics=DOOMED):
        """Deletes topics in every shard. Retention trims in the same way, only later."""
        base = self.nodes[self.names("broker")[0]]["ready_url"].rpartition("/")[0]
        for topic in topics:
            request = urllib.request.Request(f"{base}/admin/v2/persistent/public/default/{topic}?force=true", method="DELETE")
            try:
                HTTP.open(request, timeout=2).close()
            except OSError as error:
                note(topic, error)
        time.sleep(12)


def outgrow(folder, count, messages, later_memory=None):
    with Stage(folder) as stage:
        stage.up()
        stage.fill([JOBS, *OTHERS, *DOOMED])
        done, obstacle = programs.run(stage.port(), JOBS, count, messages)
        note(done, obstacle, stage.count("fixed_bytes"))
        seen = f"{done} programs sent {messages} messages each"
        if not stage.count("overrun_links_total"):
            stage.restart_brokers(*[f"memory_bytes={later_memory}"] * bool(later_memory))
            seen += ", the brokers were restarted in turn, and other topics were deleted"
            note("restarted", stage.unserved("publish", [JOBS], LIMIT))
            stage.cause_trims()
        takeovers = stage.count("takeovers_total")
        stalled = stage.unserved("publish", [JOBS, *OTHERS], LIMIT)
        if not stalled:
            return not stage.unserved("read", [JOBS], LIMIT), f"{seen}; every topic is served"
        figure = (
            f"{seen}; {len(stalled)} of {1 + len(OTHERS)} topics take no message for {LIMIT} s, with "
            f"{stage.count('takeovers_total') - takeovers} takeovers and {stage.count('overrun_links_total')} links closed as overrun"
        )
        note(figure)
        stage.kill()
        stage.up("meta", "storage")
        stage.start("broker")
        time.sleep(15)
        figure += f"; after a restart of every node it is {len(stage.unserved('publish', [JOBS, *OTHERS], 30))}"
        if os.environ.get("CURE"):
            stage.restart_brokers(f"memory_bytes={int(os.environ['CURE']) << 20}")
            figure += f"; with {os.environ['CURE']} MiB it is {len(stage.unserved('publish', [JOBS, *OTHERS], 30))}"
        return False, figure


def large_snapshot(folder):
    """Every setting of the nodes is the default."""
    return outgrow(folder, 60_000 if CONTROL else 640_000, 16)


def smaller_successor(folder):
    """The state takes an eighth of the namespace's share, and then `memory_bytes` is lowered."""
    return outgrow(folder, 90_000, 16, later_memory=(1024 if CONTROL else 256) << 20)


def large_snapshot_standalone(folder):
    """Standalone has the least memory that is allowed. Nothing fails, and nothing is deleted."""
    command = [os.environ["LEDGERLINE"], "standalone", "--dir", folder / "cluster/standalone/data", "--set", f"broker:memory_bytes={256 << 20}"]
    url, topics = "pulsar://127.0.0.1:6650", [JOBS, *OTHERS]
    with open(folder / "standalone.log", "w") as log:
        standalone = PROCESSES.start(command, stdout=log, stderr=log)
        require(not unserved(url, "publish", topics, 60), "standalone did not acknowledge everything")
        seen = f"{programs.run(6650, JOBS, 20_000 if CONTROL else 90_000, 16)[0]} programs sent 16 messages each"
        if not (stalled := unserved(url, "publish", topics, LIMIT)):
            return True, f"{seen}; every topic is served"
        PROCESSES.kill(standalone)
        PROCESSES.start(command, stdout=log, stderr=log)
        return False, (
            f"{seen}; {len(stalled)} of {len(topics)} topics take no message for {LIMIT} s; "
            f"after a restart it is {len(unserved(url, 'publish', topics, 30))}"
        )


def fence_during_a_snapshot(folder):
    """With 16 GiB a thread, a broker dies when most of a snapshot of 360 MB is stored. In the control it dies earlier."""
    with Stage(folder, f"broker:memory_bytes={16 << 30}", "broker:balance=false", shards=1) as stage:
        stage.up()
        stage.fill([JOBS, *DOOMED[:1]])
        for topic in OTHERS[:20]:
            programs.subscribe(stage.port(), topic, 9400)
        stage.restart_brokers()
        stage.fill([JOBS])
        owner = max(stage.names("broker"), key=lambda name: stage.metric("broker_fixed_bytes", name) or 0)
        stored = lambda: min(stage.metric("storage_appended_bytes_total", name) or 0 for name in stage.names("storage"))
        before, enough = stored(), (100 if CONTROL else 275) * 1e6
        threading.Thread(target=stage.cause_trims, args=[DOOMED[:1]], daemon=True).start()
        wait_until(lambda: stored() - before > enough, 40, 0.005)
        stage.kill(owner)
        stage.start(owner)
        seen = f"the broker was killed when {(stored() - before) / 1e6:.0f} MB were stored"
        if not stage.unserved("read", [JOBS], LIMIT):
            return True, f"{seen}; the topic can be read"
        refused = sum((stage.folder / f"{name}.log").read_text().count("is over the limit") for name in stage.names("broker"))
        stage.kill()
        stage.up("meta", "storage")
        stage.start("broker")
        return False, (
            f"{seen}; the topic cannot be read for {LIMIT} s, and {refused} frames were over the limit; after a restart "
            f"of every node it {'still cannot' if stage.unserved('read', [JOBS], 30) else 'can'}"
        )


def kill_the_owner(stage, seen):
    owner = max(stage.names("broker"), key=lambda name: stage.metric("broker_fixed_bytes", name) or 0)
    stage.kill(owner)
    stage.start(owner)
    began = time.monotonic()
    stalled = stage.unserved("publish", [JOBS, *OTHERS], 2 * LIMIT)
    return not stalled, (
        f"{seen}, and their broker was killed once; {len(stalled)} of {1 + len(OTHERS)} topics took no message in {time.monotonic() - began:.0f} s, "
        f"with {stage.count('takeovers_total')} takeovers and {stage.count('overrun_links_total')} links closed as overrun"
    )


def slow_load(folder, gibibytes=4, churn=0):
    """Names fill one namespace's share of a thread with 4 GiB. The control gives a successor 20 s of silence."""
    patience = [f"{role}:failover_millis=20000" for role in ("broker", "storage") if CONTROL]
    with Stage(folder, f"broker:memory_bytes={gibibytes << 30}", *patience) as stage:
        stage.up()
        stage.fill([JOBS, *OTHERS])
        done = programs.run(stage.port(), JOBS, 680_000 * gibibytes, 1)[0]
        seen = f"{done} programs sent one message each"
        if churn:
            snapshots, closed = stage.count("snapshots_total"), 0
            while stage.count("snapshots_total") == snapshots and closed < 2 * churn:
                closed += 100_000
                programs.run(stage.port(), JOBS, 100_000, 1, closing=True)
            note(closed, stage.count("state_bytes_total"), stage.count("snapshots_total"), stage.count("takeovers_total"))
            closed += programs.run(stage.port(), JOBS, churn, 1, closing=True)[0]
            note(closed, stage.count("state_bytes_total"), stage.count("snapshots_total"), stage.count("takeovers_total"))
            seen += f", {closed} more did so and closed their producers"
        return kill_the_owner(stage, seen)


def slow_load_by_default(folder):
    """The same with default settings, where the changes since the last snapshot make up the difference."""
    return slow_load(folder, 2, 2_600_000)


def lowered_message_size(folder):
    """A backlog holds a message of 3 MB when `message_bytes_max` is lowered to 1 MiB."""
    script = (
        "import pulsar, sys\n"
        "producer = pulsar.Client(sys.argv[1]).create_producer('photos', batching_enabled=False)\n"
        "for size in 10, 3_000_000, 20: producer.send(bytes(size))"
    )
    with Stage(folder) as stage:
        stage.up()
        require(*PROCESSES.run([sys.executable, "-c", script, stage.url], 30))
        stage.restart_brokers(f"message_bytes_max={(4 if CONTROL else 1) << 20}")
        if not stage.ready("broker") and "message_bytes_max" in (stage.folder / "broker-0.log").read_text():
            return True, "the brokers refuse the lower limit"
        lines = PROCESSES.run(["java", "Drain", stage.url, 30, "photos"], 90, subprocess.DEVNULL)[1].splitlines()
        require("subscribed" in lines, "the Java client did not subscribe")
        sizes = sorted({int(line.split()[2]) for line in lines if line.startswith("got ")})
        return len(sizes) == 3, f"of messages of 10, 3000000 and 20 bytes, a Java consumer got those of {sizes} in 30 s"


def lowered_size_and_python(folder, ack="acknowledge", queue=1):
    """The same with compressed messages. After the first large one, the consumer's process connects to another broker."""
    publish = (
        "import os, pulsar, sys\n"
        "producer = pulsar.Client(sys.argv[1]).create_producer('photos', compression_type=pulsar.CompressionType.LZ4)\n"
        "for number in range(20): producer.send(os.urandom(3_000_000 if number in (0, 15) else 10), {'n': str(number)})"
    )
    consume = (
        "import pulsar, sys\n"
        "client, other = pulsar.Client(sys.argv[1]), pulsar.Client(sys.argv[2])\n"
        f"consumer = client.subscribe('photos', 's', initial_position=pulsar.InitialPosition.Earliest, receiver_queue_size={queue})\n"
        "while True:\n"
        "    message = consumer.receive(10_000)\n"
        "    print('got', message.properties()['n'], flush=True)\n"
        f"    consumer.{ack}(message)\n"
        "    other.get_topic_partitions('photos')"
    )
    with Stage(folder, shards=1) as stage:
        stage.up()
        require(*PROCESSES.run([sys.executable, "-c", publish, stage.url], 30))
        stage.restart_brokers(f"message_bytes_max={(4 if CONTROL else 1) << 20}")
        stage.fill(["other"])
        idle = next(name for name in stage.names("broker") if not stage.metric("broker_shards", name))
        other = f"pulsar://127.0.0.1:{stage.nodes[idle]['ports'][0]}"
        lines = PROCESSES.run([sys.executable, "-c", consume, stage.url, other], 90, subprocess.DEVNULL)[1].splitlines()
        missing = sorted(set(range(20)) - {int(line.split()[1]) for line in lines if line.startswith("got ")})
        require(19 not in missing, "the consumer did not reach the end")
        return not missing, f"the messages that never came were {missing}"


def lowered_size_and_cumulative_acks(folder):
    """The same, but later messages are on their way when the client discards the large one."""
    return lowered_size_and_python(folder, "acknowledge_cumulative", 10)


CASES = by_name(
    slow_load_by_default, large_snapshot, slow_load, smaller_successor, fence_during_a_snapshot, large_snapshot_standalone,
    lowered_message_size, lowered_size_and_python, lowered_size_and_cumulative_acks,
)
