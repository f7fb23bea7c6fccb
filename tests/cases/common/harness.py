"""Local clusters, driven from outside: by their manifest, the command line, HTTP and a stock client."""

import base64
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

CLIENT = [sys.executable, "-B", Path(__file__).with_name("client.py")]
# Where `run` has built the programs that the cases start.
PROGRAMS = Path(os.environ["PROGRAMS"])
# With CONTROL=1 each case meets a harmless form of its fault, and should pass even on a build that has the bug.
CONTROL = os.environ.get("CONTROL") == "1"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class NotSetUp(Exception):
    """The case did not get to the situation that it is meant to judge."""


def by_name(*cases):
    return {case.__name__.replace("_", "-"): case for case in cases}


def require(condition, complaint):
    if not condition:
        raise NotSetUp(complaint)


def wait_until(condition, seconds, every=0.2):
    """The condition's first true value, or its last false one."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return value


def http(url, body=None, timeout=3):
    """The status and the text of the answer. The status is 0 if there was none."""
    try:
        with HTTP.open(url, body and json.dumps(body).encode(), timeout) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except Exception as error:
        return 0, str(error)


def b64(text):
    return base64.b64encode(text if isinstance(text, bytes) else text.encode()).decode()


class Processes:
    """Every process that the suite starts, each in a group of its own. Only these are ever signalled."""

    def __init__(self):
        self.lock = threading.RLock()
        self.started = set()
        self.closed = False

    def start(self, command, **options):
        with self.lock:
            require(not self.closed, "the run is over")
            process = subprocess.Popen(
                list(map(str, command)), start_new_session=True, **{"stdin": subprocess.DEVNULL, **options}
            )
            self.started.add(process)
            return process

    def kill(self, process):
        with self.lock:
            if process not in self.started:
                return
            self.started.remove(process)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def run(self, command, seconds, stderr=subprocess.STDOUT):
        """Whether the command succeeded in time, and what it printed."""
        process = self.start(command, stdout=subprocess.PIPE, stderr=stderr, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=seconds)
        self.kill(process)
        return process.returncode == 0, process.communicate()[0].strip()

    def close(self):
        with self.lock:
            self.closed = True
            for process in list(self.started):
                self.kill(process)


PROCESSES = Processes()


def ledgerline(*arguments, seconds=30):
    return PROCESSES.run([os.environ["LEDGERLINE"], *arguments], seconds)


def with_ids(output):
    """Each (ID, payload) that client.py printed. A client that fails may log among them."""
    return [line.partition(" ")[::2] for line in output.splitlines() if re.match(r"-?\d+:-?\d+ ", line)]


class Cluster:
    """Nodes are chosen by name or by role. One that exits is started again, as under the systemd unit."""

    def __init__(self, folder, port, *settings, **shape):
        self.folder = Path(folder)
        shutil.rmtree(self.folder, ignore_errors=True)
        flags = [word for key, value in shape.items() for word in (f"--{key}", value) if word is not True]
        flags += [word for setting in settings for word in ("--set", setting)]
        require(*ledgerline("cluster", "init", "--dir", self.folder, "--base-port", port, *flags))
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.url = manifest["service_url"]
        self.nodes = {node["name"]: node for node in manifest["nodes"]}
        self.environment = {name: dict(os.environ) for name in self.nodes}
        self.running, self.loads = {}, []
        self.lock, self.closing = threading.RLock(), threading.Event()
        require(wait_until(self._ports_are_free, 10), f"ports from {port} are in use")

    def __enter__(self):
        threading.Thread(target=self._supervise, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.closing.set()
        for load in self.loads:
            PROCESSES.kill(load)
        self.kill()

    def _ports_are_free(self):
        for port in (port for node in self.nodes.values() for port in node["ports"]):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    return False
        return True

    def _supervise(self):
        while not self.closing.wait(1) and not PROCESSES.closed:
            with self.lock, contextlib.suppress(NotSetUp):
                for name in [name for name, node in self.running.items() if node.poll() is not None]:
                    self.kill(name)
                    self.start(name)

    # Nodes

    def names(self, *which):
        return [name for name, node in self.nodes.items() if not which or {name, node["role"]} & {*which}]

    def data(self, name):
        return Path(self.nodes[name]["data_dir"])

    def start(self, *which, flags=()):
        with self.lock:
            for name in self.names(*which):
                if name not in self.running:
                    with open(self.folder / f"{name}.log", "a") as log:
                        command, env = [*self.nodes[name]["command"], *flags], self.environment[name]
                        self.running[name] = PROCESSES.start(command, stdout=log, stderr=log, env=env)

    def kill(self, *which):
        with self.lock:
            for name in self.names(*which):
                if name in self.running:
                    PROCESSES.kill(self.running.pop(name))

    def readiness(self, name):
        return http(self.nodes[name]["ready_url"])

    def ready(self, *which):
        return all(self.readiness(name)[0] == 200 for name in self.names(*which))

    def up(self, *which):
        for group in which or ("meta", "storage", "broker"):
            self.start(group)
            require(wait_until(lambda: self.ready(group), 60), f"{group} did not get ready")

    def metric(self, metric, *which):
        """The sum over these nodes, or None unless all of them report it."""
        values = [
            float(line.split()[1])
            for name in self.names(*which)
            for line in http(self.nodes[name]["metrics_url"])[1].splitlines()
            if line.startswith(f"ledgerline_{metric} ")
        ]
        return sum(values) if len(values) == len(self.names(*which)) else None

    def etcd(self, name, path, timeout=5, **body):
        """A call to etcd's own JSON API on one member."""
        return http(f"http://127.0.0.1:{self.nodes[name]['ports'][0]}/v3/{path}", body, timeout)

    # Disks

    def replace_disk(self, name, source=None):
        """Gives a stopped node a copy of `source` as its data directory, or none."""
        shutil.rmtree(self.data(name), ignore_errors=True)
        if source:
            shutil.copytree(source, self.data(name))

    def holders(self, words):
        """For each word, the storage nodes that have it somewhere in their files, whatever the format."""
        found = {word: set() for word in words}
        patterns = [argument for word in words for argument in ("-e", word)]
        for name in self.names("storage"):
            search = ["env", "LC_ALL=C", "grep", "-rahoFs", *patterns, self.data(name)]
            for word in PROCESSES.run(search, 30)[1].split():
                found[word].add(name)
        return found

    def shim_disks(self):
        for name in self.names("storage"):
            self.environment[name].update(
                LD_PRELOAD=str(PROGRAMS / "disk.so"),
                DISK_FAULT=str(self.folder / f"{name}.fault"),
                DISK_HITS=str(self.folder / f"{name}.hits"),
            )

    def delay_syncs(self, which, milliseconds):
        """0 heals the disks, and -1 hangs them."""
        for name in self.names(which):
            (self.folder / f"{name}.fault").write_text(str(milliseconds))

    def require_delayed(self, which):
        for name in self.names(which):
            hits = self.folder / f"{name}.hits"
            require(wait_until(hits.exists, 20), f"the shim intercepted nothing on {name}")

    # Clients

    def publish(self, messages, seconds=15):
        """Sends each (topic, payload) in turn. Returns an (ID, payload) for each that was acknowledged."""
        words = [word for message in messages for word in message]
        output = PROCESSES.run([*CLIENT, "publish", self.url, *words], seconds, subprocess.DEVNULL)[1]
        return with_ids(output)

    def read(self, topic, seconds=15):
        """Each (ID, payload) from the topic's start, and whether the broker said that there is no more."""
        output = PROCESSES.run([*CLIENT, "read", self.url, topic], seconds, subprocess.DEVNULL)[1]
        return with_ids(output), "end" in output.splitlines()

    def load(self, *flags):
        """Starts `ledgerline bench`, and returns its process."""
        command = [os.environ["LEDGERLINE"], "bench", "--url", self.url, "--zipf", 0, "--warmup", 0, *flags]
        with open(self.folder / "bench.log", "a") as log:
            self.loads.append(PROCESSES.start(command, stdout=log, stderr=log))
        return self.loads[-1]
