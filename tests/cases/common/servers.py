"""Starts Ledgerline for one case, and holds every server process to a memory cap."""

import contextlib
import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

import pulsar

import wire

LEDGERLINE = os.environ["LEDGERLINE"]
HOST = "127.0.0.1"


def ledgerline(*arguments):
    done = subprocess.run([LEDGERLINE, *map(str, arguments)], capture_output=True, text=True, timeout=30)
    if done.returncode:
        raise RuntimeError(f"ledgerline {arguments[0]} {arguments[1]}: {done.stderr}")
    return done.stdout.strip()


def wait_until(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"waited {seconds} s for {what}")
        time.sleep(0.1)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def peak_mib(pid):
    """The most that a process has had resident, or None if it has ended."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("VmHWM:"):
                return int(line.split()[1]) // 1024
    return None


def children_of(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for path in lists for child in path.read_text().split()]


class Site:
    """A case's folder, its ports, and the processes that it has started."""

    def __init__(self, folder, base_port):
        self.folder, self.base_port = folder, base_port
        self.memory_cap_mib = 2048
        self.pids = {}
        self.deaths = []
        self.peak_mib = 0
        self.ports = []
        threading.Thread(target=self.enforce_cap, daemon=True).start()

    def start(self, name, command, ports):
        wait_until(lambda: not any(map(is_listening, ports)), 5, f"the ports {ports} to be free")
        self.ports += ports
        # The limit on address space only stops a process that outruns enforce_cap.
        backstop = ["prlimit", f"--data={(self.memory_cap_mib + 4096) << 20}", "--core=0"]
        with open(self.folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(backstop + command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.pids[name] = process.pid

    def await_ready(self, name, is_ready):
        wait_until(lambda: self.deaths or is_ready(), 40, f"{name} to be ready")
        if self.deaths:
            raise RuntimeError(f"at the start, {self.deaths[0]}")
        for child in children_of(self.pids[name]):
            command = Path(f"/proc/{child}/comm").read_text().strip()
            self.pids[f"{name}'s {command.partition('-')[0]}"] = child  # etcd's name may end in its release.

    def enforce_cap(self):
        """Kills a server whose resident memory passes the cap, as a container would."""
        while True:
            for name, pid in list(self.pids.items()):
                peak = peak_mib(pid)
                self.peak_mib = max(self.peak_mib, peak or 0)
                # The case may have ended it, and even started it again, since the list was made.
                if peak is None and self.pids.get(name) == pid and self.pids.pop(name, None):
                    self.deaths.append(f"{name} died")
                elif peak is not None and peak > self.memory_cap_mib:
                    self.deaths.append(f"{name} died at the cap of {self.memory_cap_mib} MiB")
                    self.kill(name)
            time.sleep(0.05)

    def kill(self, name):
        with contextlib.suppress(KeyError, ProcessLookupError):
            os.kill(self.pids.pop(name), signal.SIGKILL)

    def stop(self):
        for name in reversed(list(self.pids)):
            self.kill(name)
        wait_until(lambda: not any(map(is_listening, self.ports)), 5, "the servers to end")


class Service:
    """The ways to reach a cluster."""

    url = http_port = authority = None

    def tls(self):
        return ssl.create_default_context(cafile=self.authority) if self.authority else None

    def http(self, method, path, body=None, headers=(), port=None, source=HOST, seconds=15):
        """Returns the status and the text."""
        options = {"port": port or self.http_port, "timeout": seconds, "source_address": (source, 0)}
        if self.authority:
            connection = http.client.HTTPSConnection(HOST, context=self.tls(), **options)
        else:
            connection = http.client.HTTPConnection(HOST, **options)
        with contextlib.closing(connection):
            text = None if body is None else json.dumps(body)
            connection.request(method, path, text, {"Content-Type": "application/json", **dict(headers)})
            response = connection.getresponse()
            return response.status, response.read().decode()

    def admin(self, method, path, body=None):
        """A call that must succeed."""
        status, text = self.http(method, f"/admin/v2/{path}", body)
        if status >= 300:
            raise RuntimeError(f"{method} {path}: {status} {text}")
        return text

    def is_ready(self, port):
        try:
            return self.http("GET", "/ready", port=port)[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def python_client(self, token=None):
        options = {"logger": pulsar.ConsoleLogger(pulsar.LoggerLevel.Error)}
        if token:
            options.update(authentication=pulsar.AuthenticationToken(token))
            options.update(tls_trust_certs_file_path=self.authority)
        return pulsar.Client(self.url, **options)

    def owner_port(self, topic, token=None):
        with wire.Connection(self.ports[0], self.tls(), token) as connection:
            return connection.lookup(topic)

    def connect(self, topic, token=None, **options):
        """A scripted connection to the topic's owner."""
        return wire.Connection(self.owner_port(topic, token), self.tls(), token, **options)
