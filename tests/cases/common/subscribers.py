"""What the cases about subscribers share: a cluster that can be broken, and clients' programs that ask for faults."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from urllib.parse import urlsplit

import pulsar

import servers
import wire
from harness import NotSetUp

TOPIC = "persistent://public/default/scans"


def on_a_site(cases):
    """Returns a decorator that adds a case to `cases`. Such a case is given a site, and fails if a server dies there."""

    def add(function):
        def case(folder):
            site = servers.Site(folder, 12000)
            is_correct, figure = function(site)
            return (False, f"{site.deaths[0]}; {figure}") if is_correct and site.deaths else (is_correct, figure)

        cases[function.__name__.replace("_", "-")] = case
        return function

    return add


def path_of(topic):
    return topic.replace("://", "/")


class Cluster(servers.Service):
    """One etcd member, three storage nodes and three brokers, with default settings unless others are given."""

    def __init__(self, site, *options):
        self.site, folder = site, site.folder / "cluster"
        shape = ["--meta", 1, "--storage", 3, "--brokers", 3, "--base-port", site.base_port]
        servers.ledgerline("cluster", "init", "--dir", folder, *shape, *options)
        manifest = json.loads((folder / "cluster.json").read_text())
        self.nodes, self.pids = {node["name"]: node for node in manifest["nodes"]}, {}
        self.url, self.stopped = manifest["service_url"], set()
        for name in self.nodes:
            self.start(name)
        for name in self.nodes:
            self.await_ready(name)

    def named(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role and name not in self.stopped]

    def http_port_of(self, name):
        return urlsplit(self.nodes[name]["ready_url"]).port

    @property
    def ports(self):
        return [self.nodes[name]["ports"][0] for name in self.named("broker")]

    @property
    def http_port(self):
        return self.http_port_of(self.named("broker")[0])

    def start(self, name):
        self.site.start(name, self.nodes[name]["command"], self.nodes[name]["ports"])
        self.pids[name] = self.site.pids[name]

    def await_ready(self, name):
        self.site.await_ready(name, lambda: self.is_ready(self.http_port_of(name)))
        self.stopped.discard(name)

    def owner_port(self, topic, token=None):
        """A lookup may be told to try again, as while a shard is taken over."""
        for _ in range(300):
            with contextlib.suppress(wire.Refused):
                return super().owner_port(topic, token)
            time.sleep(0.1)
        raise RuntimeError(f"no broker says who owns {topic}")

    def owner(self, topic=TOPIC):
        port = self.owner_port(topic)
        return next(name for name in self.named("broker") if port in self.nodes[name]["ports"])

    def end(self, name, how=signal.SIGKILL):
        del self.site.pids[name]
        self.stopped.add(name)
        os.kill(self.pids[name], how)
        servers.wait_until(lambda: servers.peak_mib(self.pids[name]) is None, 40, f"{name} to end")

    def restart(self, name, how):
        self.end(name, how)
        self.start(name)
        self.await_ready(name)

    def tell(self, names, number):
        for name in names:
            os.kill(self.pids[name], number)

    def unload(self):
        self.admin("PUT", f"{path_of(TOPIC)}/unload")

    def begin_unload(self, port):
        threading.Thread(target=self.http, args=("PUT", f"/admin/v2/{path_of(TOPIC)}/unload", None, (), port)).start()

    def publish(self, payloads, topic=TOPIC):
        """Publishes from a new producer as soon as the topic has an owner. If the topic moves, it resends as a stock client does."""
        name, receipts = None, []
        for epoch in range(5):
            connection, answer = self.attach(topic, lambda connection: connection.attach(topic, name, epoch))
            if name is None:
                name = answer[2]
                sends = [wire.message(name, number, text.encode()) for number, text in enumerate(payloads)]
            with connection, contextlib.suppress(ConnectionError):
                connection.write(*sends[len(receipts) :])
                while len(receipts) < len(sends) and (reply := connection.read()).kind != wire.CLOSE_PRODUCER:
                    assert reply.kind == wire.SEND_RECEIPT, reply
                    receipts.append(reply)
            if len(receipts) == len(sends):
                return wire.decode(receipts[-1].fields[3])
        raise RuntimeError(f"{topic} has sent its producer away five times")

    def attach(self, topic, ask):
        """Returns a connection to the topic's owner, and the answer that `ask` got on it."""
        for _ in range(2000):
            with contextlib.suppress(OSError, wire.Refused):
                connection = self.connect(topic)
                return connection, ask(connection)
            time.sleep(0.01)
        raise RuntimeError(f"no broker serves {topic}")


@contextlib.contextmanager
def paused(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def drive(command, actions, paused_for=None):
    """Runs a client's program, and carries out each "DO action" that it prints. It stands still during the action `paused_for`."""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            word, rest = line.strip().split(" ", 1)
            if word == "DO":
                with paused(process) if rest == paused_for else contextlib.nullcontext():
                    actions[rest]()
                print(file=process.stdin, flush=True)
            elif word in ("ok", "BROKEN"):
                return word == "ok", rest
            elif word == "ENDED":
                raise NotSetUp(rest)
            else:
                raise RuntimeError(line)
    raise RuntimeError("the client gave no verdict")


def drain(reader, seconds):
    texts = []
    with contextlib.suppress(pulsar.Timeout):
        while True:
            texts.append(reader.read_next(seconds * 1000).data().decode())
    return texts


def numbers(count, start=0):
    return [str(number) for number in range(start, start + count)]
