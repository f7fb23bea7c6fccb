"""A cluster whose network can fail, and stock clients that keep traffic flowing through it."""

import contextlib
import ctypes
import json
import os
import select
import signal
import subprocess
import sys
import threading
import time
from collections import namedtuple
from pathlib import Path

from firewall import Firewall
from harness import PROCESSES, PROGRAMS, Cluster, ledgerline, require, wait_until

HERE = Path(__file__).parent
CLIENTS = {
    "Java": ["java", "-Xmx256m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "Traffic"],
    "Go": ["env", "GOMAXPROCS=2", PROGRAMS / "go-common"],
    "Python": [sys.executable, HERE / "traffic.py"],
}
Reading = namedtuple("Reading", "seconds stalled failed receipts deliveries")


class Traffic:
    """A stock client with default settings, which publishes and consumes on each of its topics."""

    def __init__(self, stage, client="Python", topics=24, url=None, prefix=()):
        self.client, self.topics = client, topics
        with open(stage.folder / f"{client}.log", "a") as log, PROCESSES.lock:
            command = [*map(str, [*prefix, *CLIENTS[client]]), url or stage.url, str(topics)]
            pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, bufsize=0)
            self.process = subprocess.Popen(command, start_new_session=True, **pipes)
            PROCESSES.started.add(self.process)

    def ask(self):
        """`seconds` is the longest stall since the last call."""
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(b"\n")
        while select.select([self.process.stdout], [], [], 90)[0] and (line := self.process.stdout.readline()):
            if line.startswith(b"answer "):
                milliseconds, *rest = map(int, line.split()[1:])
                return Reading(milliseconds / 1000, *rest)
        require(False, f"the {self.client} client did not answer")

    def await_flow(self):
        self.ask()
        is_flowing = lambda: time.sleep(2) or self.ask().seconds < 1.5
        require(wait_until(is_flowing, 60), f"the {self.client} client's messages do not flow in the healthy cluster")
        return self

    def addresses(self, *flags):
        """The addresses at which the command line shows the Python client's consumers."""
        answers = [ledgerline("topics", "stats", f"python-{index}", "--json", *flags) for index in range(self.topics)]
        require(all(is_done for is_done, _ in answers), f"there are no statistics: {answers}")
        return {it["address"] for _, text in answers for it in json.loads(text)["subscriptions"]["billing"]["consumers"]}

    def watch(self, limit, least=15):
        """Waits for `least` seconds, and then until no topic is stalled or `limit` have passed."""
        began, longest = time.monotonic(), 0
        time.sleep(least)
        while True:
            reading = self.ask()
            longest = max(longest, reading.seconds)
            if not reading.stalled or time.monotonic() - began > limit:
                return reading._replace(seconds=longest)
            time.sleep(1)


class Stage(Cluster):
    """A cluster with a firewall, in the network namespace of its case."""

    def __init__(self, folder, *settings, **shape):
        super().__init__(folder / "cluster", 7000, *settings, **{"meta": 1, "shards": 32, **shape})
        self.firewall = Firewall(self).__enter__()
        self.cut, self.heal = self.firewall.cut, self.firewall.heal

    def port(self, name):
        return self.nodes[name]["ports"][0]

    def url_of(self, *which):
        return "pulsar://" + ",".join(f"127.0.0.1:{self.port(name)}" for name in self.names(*which))

    def signal(self, which, number, whole=True):
        """With `whole`, a member's etcd gets the signal too."""
        for name in self.names(which):
            with self.lock, contextlib.suppress(ProcessLookupError, KeyError):
                (os.killpg if whole else os.kill)(self.running[name].pid, number)

    def shards(self, name):
        return int(self.metric("broker_shards", name) or 0)

    def peak_megabytes(self, name):
        status = Path(f"/proc/{self.running[name].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) // 1000

    def takeovers(self, *which):
        return int(self.metric("broker_takeovers_total", *(which or ["broker"])) or 0)

    def bar_clients(self, name, verdict="drop"):
        """Nobody reaches a broker's port for clients."""
        rule = f"add rule {self.firewall.table} cut tcp"
        self.firewall.nft(f"{rule} dport {self.port(name)} {verdict}", *[f"{rule} sport {self.port(name)} drop"] * (verdict == "drop"))

    def limit_link(self, name, megabits):
        """Gives a broker's connections to other nodes so much bandwidth in each direction."""
        table, mark = self.firewall.table, self.firewall.mark[name]
        commands = ["ip link set lo mtu 9000", "tc qdisc replace dev lo root handle 1: htb direct_qlen 100000"]
        rules = []
        for number, direction in enumerate(["original", "reply"], 10 * self.names().index(name) + 1):
            commands.append(f"tc class replace dev lo parent 1: classid 1:{number:x} htb rate {megabits}mbit burst 256k cburst 256k")
            commands.append(f"tc qdisc replace dev lo parent 1:{number:x} pfifo limit 200")
            rules.append(f"add rule {table} stamp ct mark {mark} ct direction {direction} meta priority set {0x10000 + number}")
        for command in commands:
            is_done, said = PROCESSES.run(command.split(), 10)
            require(is_done or "dev lo root" in command, f"{command}: {said}")
        self.firewall.nft(*rules)

    def slow_down(self, which, share):
        """Lets these nodes run for only this share of every 100 ms, as a container's limit does."""

        def throttle():
            while not self.closing.is_set():
                self.signal(which, signal.SIGSTOP)
                time.sleep(0.1 * (1 - share))
                self.signal(which, signal.SIGCONT)
                time.sleep(0.1 * share)

        threading.Thread(target=throttle, daemon=True).start()

    def log_to(self, which, path):
        """From their next start, these nodes' standard error is this file."""
        for name in self.names(which):
            self.nodes[name]["command"][:0] = ["sh", "-c", 'exec "$@" 2>"$0"', path]

    def freeze_thread(self, name, thread):
        """Stops one thread of a node, as a deadlock or an endless loop would."""
        tasks = Path(f"/proc/{self.running[name].pid}/task").iterdir()
        found = [int(task.name) for task in tasks if (task / "comm").read_text().strip() == thread]
        require(found, f"{name} has no thread {thread}")
        freezer = PROCESSES.start([sys.executable, __file__, min(found)], stdout=subprocess.PIPE)
        require(freezer.stdout.readline() == b"frozen\n", "ptrace was refused")

    def visit(self, action, topics, seconds, url=None):
        """The topics that a new stock client has not been able to publish to, or to read, in that time."""
        command = [sys.executable, HERE / "visit.py", url or self.url, action, *topics]
        lines = PROCESSES.run(command, seconds, subprocess.DEVNULL)[1].splitlines()
        return [topic for topic in topics if f"done {topic}" not in lines]

    def fill(self, topics):
        require(not self.visit("publish", topics, 60), "the healthy cluster did not acknowledge everything")


def topics(prefix, count):
    return [f"{prefix}-{index}" for index in range(count)]


if __name__ == "__main__":
    SEIZE, INTERRUPT, ANY_THREAD = 0x4206, 0x4207, 0x40000000
    thread, ptrace = int(sys.argv[1]), ctypes.CDLL(None).ptrace
    if ptrace(SEIZE, thread, 0, 0) == 0 and ptrace(INTERRUPT, thread, 0, 0) == 0:
        print("frozen", flush=True)
        # The first report is of the stop. The second comes when the thread ends, and lets its process end too.
        os.waitpid(thread, ANY_THREAD)
        os.waitpid(thread, ANY_THREAD)
