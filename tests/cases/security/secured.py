"""A secured cluster on loopback, and a scripted tenant. Every process that is started here is ended here."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import wire
from harness import NotSetUp

LEDGERLINE = os.environ["LEDGERLINE"]
HOST = "127.0.0.1"
SHARDS = 16
UNSUBSCRIBE, CLOSE_CONSUMER, SEEK, LAST_ID, WATCH = 12, 16, 28, 29, 64
REBUFFS = (wire.Refused, OSError, http.client.HTTPException)


def wait_until(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise NotSetUp(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return value


def ledgerline(*arguments):
    done = subprocess.run([LEDGERLINE, *map(str, arguments)], capture_output=True, text=True, timeout=60)
    if done.returncode:
        raise NotSetUp(f"ledgerline {arguments[0]} {arguments[1]}: {done.stderr}")
    return done.stdout.strip()


def crc_table():
    for byte in range(256):
        for _ in range(8):
            byte = byte >> 1 ^ (0x82F63B78 if byte & 1 else 0)
        yield byte


CRC_TABLE = list(crc_table())


def crc_of(text, crc=0xFFFFFFFF):
    for byte in text.encode():
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc


def shard_of(topic, shards=SHARDS, crc_of_prefix=0xFFFFFFFF):
    """The hash is public, so anybody can choose a name for a shard."""
    mixed = ((crc_of(topic, crc_of_prefix) ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15) % 2**64 >> 32
    return mixed * shards >> 32


def topic_in(shard, prefix, shards=SHARDS):
    names = (f"persistent://{prefix}{n}" for n in range(10**6))
    return next(name for name in names if shard_of(name, shards) == shard)


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, *settings, brokers=1, meta=1, shards=SHARDS, port=None, gateways=0):
        self.folder = Path(tempfile.mkdtemp(prefix="cluster-"))
        self.vault, self.running, self.shards = self.folder / "vault", {}, shards
        ledgerline("security", "init", "--dir", self.vault)
        options = ["--meta", meta, "--brokers", brokers, "--shards", shards, "--credentials", self.vault]
        options += ["--base-port", port] if port else []
        options += ["--gateways", gateways, "--set", "gateway:kernel=false"] if gateways else []
        settings = ("storage:journal_bytes=67108864", *settings)
        options += [word for setting in settings for word in ("--set", setting)]
        ledgerline("cluster", "init", "--dir", self.folder / "cluster", *options)
        manifest = json.loads((self.folder / "cluster/cluster.json").read_text())
        self.nodes = {node["name"]: node for node in manifest["nodes"]}
        self.brokers = [name for name, node in self.nodes.items() if node["role"] == "broker"]
        self.ports = [self.nodes[name]["ports"][0] for name in self.brokers]
        self.authority = str(self.vault / "client/authority.pem")
        self.tls = ssl.create_default_context(cafile=self.authority)

    def __enter__(self):
        try:
            for name in self.nodes:
                self.start(name)
            for name in self.nodes:
                wait_until(lambda: self.is_ready(name), 90, f"{name} to be ready")
            self.operator = self.token("operator", "*=admin")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.running):
            self.kill(name)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def start(self, name):
        with open(self.folder / f"{name}.log", "a") as log:
            command = ["prlimit", "--core=0", *map(str, self.nodes[name]["command"])]
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True}
            self.running[name] = subprocess.Popen(command, **options)

    def kill(self, name):
        process = self.running.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def deaths(self):
        """A sentence for each node that has ended by itself."""
        found = []
        for name, process in list(self.running.items()):
            if process.poll() is not None:
                panic = re.search(r"panicked at (\S+):\n(.*)", self.log(name))
                found.append(f"{name} died" + (f" at {panic[1]}: {panic[2][:90]}" if panic else ""))
        return found

    def peak_mib(self, name):
        with contextlib.suppress(OSError, TypeError):
            status = Path(f"/proc/{self.running[name].pid}/status").read_text()
            return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
        return 0

    def token(self, subject, *rights, valid_for="1h"):
        allow = [word for right in rights for word in ("--allow", right)]
        return ledgerline(
            "security", "token", "--dir", self.vault, "--subject", subject, *allow, "--valid-for", valid_for
        )

    def tls_of_a_node(self):
        """For a caller that shows a node's certificate."""
        tls, key = ssl.create_default_context(cafile=self.authority), next(self.folder.rglob("node.key"))
        tls.load_cert_chain(key.with_name("node.pem"), key)
        return tls

    def https(self, name=None, seconds=30):
        port = int(re.search(r":(\d+)/", self.nodes[name or self.brokers[0]]["ready_url"])[1])
        return http.client.HTTPSConnection(HOST, port, context=self.tls, timeout=seconds)

    def http(self, method, path, token=None, body=None, name=None, seconds=30):
        """The status and the text. The status is 0 if there was no answer."""
        try:
            with contextlib.closing(self.https(name, seconds)) as connection:
                headers = {"Authorization": f"Bearer {token}"} if token else {}
                connection.request(method, path, None if body is None else json.dumps(body), headers)
                answer = connection.getresponse()
                return answer.status, answer.read().decode(errors="replace")
        except REBUFFS as error:
            return 0, str(error)

    def is_ready(self, name):
        return self.http("GET", "/ready", name=name, seconds=3)[0] == 200

    def connect(self, token, topic=None, port=None, **options):
        """A connection to the topic's owner, or else to a port."""
        if topic:
            with wire.Connection(port or self.ports[0], self.tls, token) as connection:
                port = connection.lookup(topic)
        return wire.Connection(port or self.ports[0], self.tls, token, **options)


class Bystander(contextlib.AbstractContextManager):
    """Another tenant, which publishes to one topic of each shard in turn, and reconnects at once when it must."""

    def __init__(self, cluster, topics=4):
        self.cluster, self.token = cluster, cluster.token("freight", "freight/eu=produce")
        self.last, self.worst, self.is_over = {}, 0.0, False
        for shard in range(topics):
            topic = topic_in(shard, "freight/eu/scans-", cluster.shards)
            threading.Thread(target=self.publish, args=(topic,), daemon=True).start()
        wait_until(lambda: len(self.last) == topics, 60, "the other tenant's first receipts")
        self.worst = 0.0

    def __exit__(self, *_):
        self.is_over = True

    def publish(self, topic):
        attempts = 0
        while not self.is_over:
            attempts += 1
            port = self.cluster.ports[attempts % len(self.cluster.ports)]
            with contextlib.suppress(*REBUFFS), self.cluster.connect(self.token, topic, port) as connection:
                name = connection.attach(topic)[2]
                for sequence in range(10**6):
                    if self.is_over or connection.publish([wire.message(name, sequence, b"scan")])[0].kind != 7:
                        break
                    now = time.monotonic()
                    self.worst = max(self.worst, now - self.last.get(topic, now))
                    self.last[topic] = now
                    time.sleep(0.05)
            time.sleep(0.1)

    def longest_wait(self):
        """The longest time between two receipts on one topic, counting a wait that has not ended."""
        return max(self.worst, time.monotonic() - min(self.last.values()))
