"""A real S3 server on loopback, behind a proxy that gives each request 30 ms and that can fail."""

import contextlib
import re
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import http, require

SERVER = Path(__file__).resolve().parents[3] / "scripts/s3-server"
DELAY_SECONDS = 0.03


class Bucket:
    def __init__(self, folder, host="127.0.0.1"):
        self.server = subprocess.Popen([SERVER, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        url, _, self.port = self.server.stdout.readline().strip().rpartition(":")
        require(url, "the S3 server did not start")
        listener = socket.create_server((host, 0), backlog=1024)
        self.url = f"{url.replace('127.0.0.1', host)}:{listener.getsockname()[1]}"
        # Every connection is closed as soon as it is used.
        self.is_down = False
        # A request whose first line has these bytes is swallowed, with the rest of its connection.
        self.swallows, self.swallowed = None, 0
        # The method and the path of each request that has been passed on.
        self.requests = []
        # The time and the size of each request for a part of an object, which only readers of messages make.
        self.ranges = []
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.server.communicate()

    def paths(self, method, part=""):
        return {path for each, path in list(self.requests) if each == method and part in path}

    def own_url(self, path):
        """At the server's own interface, which is two ports further on and needs no signature."""
        return f"http://127.0.0.1:{int(self.port) + 2}/buckets{path}"

    def has(self, path):
        return http(f"{self.own_url(path)}?metadata=true")[0] != 404

    def _accept(self, listener):
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(self.port)))
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for source, sink in [(client, server), (server, client)]:
                threading.Thread(target=self._pass_on, args=[source, sink], daemon=True).start()

    def _pass_on(self, source, sink):
        with contextlib.suppress(OSError), source:
            while (data := source.recv(1 << 20)) and not self.is_down:
                if data.startswith((b"GET /", b"PUT /", b"HEAD /", b"POST /", b"DELETE /")):
                    line = data.partition(b"\r")[0]
                    if self.swallows and self.swallows in line:
                        self.swallowed += 1
                        while source.recv(1 << 20):
                            pass
                        break
                    self.requests.append(tuple(line.decode().split()[:2]))
                    if span := re.search(rb"\r\nrange: bytes=(\d+)-(\d+)", data):
                        self.ranges.append((time.monotonic(), int(span[2]) + 1 - int(span[1])))
                    time.sleep(DELAY_SECONDS)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
