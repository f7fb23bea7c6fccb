"""A cluster whose etcd members can be handled one by one, and its admin API."""

import base64
import contextlib
import json
import os
import re
import shutil
import signal
import time
import urllib.error
import urllib.request
from pathlib import Path

import pulsar
from client import SILENT

import harness
from harness import PROCESSES, b64, ledgerline, require, wait_until

PORT = 21000
EARLIEST = {"initial_position": pulsar.InitialPosition.Earliest}


def stock_client(url, **options):
    return pulsar.Client(url, logger=SILENT, **options)


def drain(consumer, seconds=3, most=100_000):
    """The payloads that come until there is a silence this long."""
    payloads = []
    with contextlib.suppress(pulsar.Timeout):
        while len(payloads) < most:
            payloads.append(consumer.receive(seconds * 1000).data().decode())
    return payloads


class Cluster(harness.Cluster):
    def __init__(self, folder, *settings, **shape):
        super().__init__(Path(folder) / "cluster", PORT, *settings, **shape)

    def etcd_pid(self, member):
        """The etcd process that this member's supervisor has started, if there is one."""
        supervisor = self.running.get(member)
        with contextlib.suppress(OSError, AttributeError, IndexError):
            return int(Path(f"/proc/{supervisor.pid}/task/{supervisor.pid}/children").read_text().split()[0])

    def signal(self, pid, number):
        with contextlib.suppress(ProcessLookupError, TypeError):
            os.kill(pid, number)

    def pause(self, name):
        os.killpg(self.running[name].pid, signal.SIGSTOP)

    def resume(self, name):
        os.killpg(self.running[name].pid, signal.SIGCONT)

    def leader_and_followers(self):
        leads = lambda: [name for name in self.names("meta") if self.metric("meta_leader", name) == 1]
        leaders = wait_until(lambda: len(found := leads()) == 1 and found, 20)
        require(leaders, "the members do not report one leader")
        return leaders[0], *(name for name in self.names("meta") if name != leaders[0])

    def put(self, member, key, value, timeout=5):
        return self.etcd(member, "kv/put", timeout, key=b64(key), value=b64(value))[0] == 200

    def records(self, member, prefix, **options):
        """What one member has under a prefix, or None if it does not answer."""
        status, text = self.etcd(member, "kv/range", key=b64(prefix), range_end=b64(prefix.encode() + b"\xff"), **options)
        if status == 200:
            found = json.loads(text).get("kvs", [])
            return {base64.b64decode(kv["key"]).decode(): base64.b64decode(kv.get("value", "")) for kv in found}

    def complaints(self, *which):
        answers = ((name, self.readiness(name)) for name in self.names(*which))
        return "; ".join(f"{name}: {text.strip()}" for name, (status, text) in answers if status != 200)

    def admin(self, method, path, body=None, broker="broker-0", timeout=30):
        url = self.nodes[broker]["ready_url"].replace("/ready", f"/admin/v2/{path}")
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method)
        try:
            with harness.HTTP.open(request, timeout=timeout) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except OSError as error:
            return 0, str(error)

    def must(self, method, path, body=None, **options):
        status, text = self.admin(method, path, body, **options)
        require(status in (200, 204), f"{method} {path} answers {status} {text}")
        return json.loads(text) if text else None

    def command(self, *words, seconds=60):
        return ledgerline(*words, "--dir", self.folder, seconds=seconds)

    def publish(self, messages, seconds=15):
        """A client that fails also prints its log, which must not be taken for receipts."""
        return [pair for pair in super().publish(messages, seconds) if re.fullmatch(r"\d+:\d+", pair[0])]

    def payloads(self, topic, seconds=15):
        """All that a reader gets from the topic's start, or None if it is kept waiting."""
        messages, is_at_end = self.read(topic, seconds)
        return [payload for id, payload in messages if re.fullmatch(r"\d+:\d+", id)] if is_at_end else None

    def copy_disk(self, name, to):
        """Copies a node's directory as a snapshot of its volume would."""
        shutil.rmtree(to, ignore_errors=True)
        if name in self.running:
            self.pause(name)
            time.sleep(0.1)
        PROCESSES.run(["cp", "-a", "--sparse=always", self.data(name), to], 60)
        if name in self.running:
            self.resume(name)

    def replace_disk(self, name, source=None):
        shutil.rmtree(self.data(name), ignore_errors=True)
        if source:
            PROCESSES.run(["cp", "-a", "--sparse=always", source, self.data(name)], 60)

    def rebuild_etcd(self, *flags, lost=(), late=()):
        """The manual's steps up to the brokers' start. Returns whether it succeeds, and what it says. The `late` nodes stop once they have answered."""
        left = [name for name in self.names("storage") if name not in lost]
        self.kill()
        self.replace_disk("meta-0")
        self.up("meta")
        self.start(*left, flags=["--await-rebuild"])
        require(wait_until(lambda: all("rebuild" in self.readiness(name)[1] for name in left), 60), "nodes do not wait")
        etcd = f"http://127.0.0.1:{self.nodes['meta-0']['ports'][0]}"
        nodes = ",".join(self.nodes[name]["ready_url"].removesuffix("/ready") for name in left)
        flags += ("--lost", ",".join(lost)) if lost else ()
        outcome = ledgerline("cluster", "rebuild-metadata", "--etcd", etcd, "--storage", nodes, "--yes", *flags, seconds=90)
        for name in late:
            self.kill(name)
        if outcome[0]:
            self.up(*(name for name in left if name not in late))
        return outcome


def small_cluster(folder, *settings, brokers=1, shards=8):
    return Cluster(folder, "broker:threads=2", *settings, meta=1, storage=3, brokers=brokers, shards=shards)


def make_namespace(cluster, policies=None):
    cluster.admin("PUT", "tenants/t", {})
    cluster.must("PUT", "namespaces/t/n", policies)


def try_to_send(producer, payloads):
    """Those that were acknowledged."""
    acknowledged = []
    for payload in payloads:
        with contextlib.suppress(pulsar.PulsarException):
            producer.send(payload.encode())
            acknowledged.append(payload)
    return acknowledged
