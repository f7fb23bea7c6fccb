"""What the cases work with: a broker, a network that can fail, and stock clients that are steered by lines of text.

A line for a client is `VERB ID [KEY=VALUE...]`. The verbs are `create`, `send`, `close` and `read`. A client answers each
line with `done ID ...` or `refused ID ...`, each message with `acked LABEL LEDGER:ENTRY` or `failed LABEL ...`, and
prints `got ID LABELS` for each message that it reads. A message's label is `ID:INDEX`, and its payload repeats that.
In Go, the callback of a `send` with `stall=1` waits for a `resume`.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

import wire
from harness import HTTP, PROCESSES, PROGRAMS, http, require, wait_until

TOPIC = "persistent://public/default/freight"
COMMANDS = {
    "python": [sys.executable, Path(__file__).with_name("driver.py")],
    "java": ["java", "-Xmx512m", "Driver"],
}


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Client:
    """One program, with one stock client in it."""

    def __init__(self, kind, url, log, operation_millis=30_000, has_fixed_clock=False):
        command = [*COMMANDS.get(kind, [PROGRAMS / f"{kind}-producers"]), url, operation_millis, *["fixed-clock"] * has_fixed_clock]
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, bufsize=1
        )
        self.acked, self.failed, self.got, self.answers = {}, {}, defaultdict(list), defaultdict(list)
        in_background(self.listen)

    def listen(self):
        for line in self.process.stdout:
            kind, key, rest = (line.strip().split(" ", 2) + ["", ""])[:3]
            if kind in ("acked", "failed"):
                getattr(self, kind)[key] = rest
            elif kind == "got":
                self.got[key].append(rest)
            elif kind in ("done", "refused"):
                self.answers[key].append((kind == "done", rest))

    def tell(self, verb, id, **options):
        self.process.stdin.write(" ".join([verb, id, *(f"{key}={value}" for key, value in options.items())]) + "\n")

    def attempt(self, verb, id, seconds=60, **options):
        """Whether it succeeded, and the answer. Nothing else may be under way for this ID."""
        before = len(self.answers[id])
        self.tell(verb, id, **options)
        require(wait_until(lambda: len(self.answers[id]) > before, seconds, 0.01), f"no answer to {verb} {id}")
        return self.answers[id][before]

    def do(self, verb, id, **options):
        is_done, answer = self.attempt(verb, id, **options)
        require(is_done, f"{verb} {id}: {answer}")
        return answer

    def outcomes(self):
        return len(self.acked) + len(self.failed)

    def await_outcomes(self, count, seconds=60):
        is_over = wait_until(lambda: self.outcomes() >= count, seconds, 0.01)
        require(is_over, f"only {self.outcomes()} of {count} sends ended")

    def stop(self):
        self.process.kill()
        self.process.wait()


class Network:
    """Stands between the clients and the broker. `passes(kind, fields)` may delay a frame, or lose it by returning false."""

    def __init__(self, port):
        self.port, self.sockets, self.connections = port, [], 0
        self.passes = lambda kind, fields: True
        self.listener = socket.create_server(("127.0.0.2", port))
        in_background(self.accept)

    def accept(self):
        with contextlib.suppress(OSError):
            while near := self.listener.accept()[0]:
                try:
                    far = socket.create_connection(("127.0.0.1", self.port))
                except OSError:
                    near.close()
                    continue
                self.sockets += [near, far]
                self.connections += 1
                for one, other in (near, far), (far, near):
                    one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    in_background(self.carry, one, other)

    def carry(self, source, sink):
        with contextlib.suppress(OSError), source.makefile("rb") as frames:
            while len(head := frames.read(4)) == 4 and len(frame := frames.read(size := int.from_bytes(head, "big"))) == size:
                command = wire.decode(frame[4 : 4 + int.from_bytes(frame[:4], "big")])
                if self.passes(command[1], wire.decode(command.get(command[1], b""))) and source in self.sockets:
                    sink.sendall(head + frame)
        self.end(source, sink)

    def end(self, *sockets):
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def lose(self, *kinds):
        self.passes = lambda kind, fields: kind not in kinds

    def cut(self, then=lambda kind, fields: True):
        """Breaks every connection. Later ones are judged by `then`."""
        sockets, self.sockets = self.sockets, []
        self.passes = then
        self.end(*sockets)


class Stage(contextlib.ExitStack):
    """A standalone broker for one case."""

    def __init__(self, folder, port):
        super().__init__()
        self.folder, self.port, self.process, self.network = folder, port, None, None
        self.host, self.log = "127.0.0.1", self.enter_context(open(folder / "log", "a"))
        self.callback(self.kill)

    def start(self, behind_network=False, settings=()):
        if behind_network:
            self.host, self.network = "127.0.0.2", Network(self.port)
            self.callback(self.network.end, self.network.listener)
        options = ["--dir", self.folder / "data", "--port", self.port, "--http-port", self.port + 1, "--advertise", self.host]
        options += [word for setting in settings for word in ("--set", setting)]
        self.process = PROCESSES.start([os.environ["LEDGERLINE"], "standalone", *options], stdout=self.log, stderr=self.log)
        require(wait_until(lambda: http(self.at("ready"))[0] == 200, 60, 0.05), "the broker did not get ready")
        return self.network

    def kill(self):
        if self.process:
            PROCESSES.kill(self.process)

    def at(self, path):
        return f"http://127.0.0.1:{self.port + 1}/{path}"

    def admin(self, method, path, body=b""):
        request = urllib.request.Request(self.at(f"admin/v2/{path}"), body, {"Content-Type": "application/json"}, method=method)
        HTTP.open(request, timeout=30).close()

    def turn_on_deduplication(self):
        self.admin("POST", "namespaces/public/default/deduplication", b"true")
        time.sleep(1)

    def client(self, kind, url=None, **options):
        client = Client(kind, url or f"pulsar://{self.host}:{self.port}", self.log, **options)
        self.callback(client.stop)
        return client

    def read(self, topic=TOPIC, kind="python", url=None, **options):
        """The labels of all the messages that a stock reader gets from the topic."""
        reader = self.client(kind, url)
        reader.do("read", "reader", topic=topic, seconds=120, **options)
        reader.stop()
        return reader.got["reader"]
