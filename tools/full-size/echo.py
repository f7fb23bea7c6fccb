"""The bare network along a publish's path, against which a cluster's figures are judged.

echo.py serve ADDRESS [HOST...]   answers 300 bytes. With HOSTs, it first sends them to all of those and awaits two answers.
echo.py probe HOST...             asks 40 times a second, and prints "TIME HOST BOTH_HOPS_MS SECOND_HOP_MS".
echo.py flood HOST...             sends to all HOSTs at once for five seconds, and prints the bytes a second that left.
"""

import contextlib
import itertools
import select
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

ECHO_PORT, SINK_PORT = 7100, 7101
MESSAGE_BYTES = 300
FLOOD_SECONDS = 5


def call(host: str, port: int = ECHO_PORT) -> socket.socket:
    link = socket.create_connection((host, port), timeout=5)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def receive(link: socket.socket) -> int:
    if not (data := link.recv(1 << 18)):
        raise ConnectionResetError
    return len(data)


def answer(client: socket.socket, hosts: tuple[str, ...]) -> None:
    with client, contextlib.suppress(OSError):
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        owed = {call(host): 0 for host in hosts}
        while receive(client):
            start = time.monotonic()
            for link in owed:
                owed[link] += link.send(bytes(MESSAGE_BYTES))
            while owed and sum(not left for left in owed.values()) < 2:
                for link in select.select(list(owed), [], [])[0]:
                    owed[link] -= receive(link)
            client.send(struct.pack("d", time.monotonic() - start).ljust(MESSAGE_BYTES))


def swallow(client: socket.socket) -> None:
    with client, contextlib.suppress(OSError):
        while receive(client):
            pass


def accept(address: str, port: int, handle: Callable[[socket.socket], None]) -> None:
    listener = socket.create_server((address, port), backlog=512)
    while True:
        threading.Thread(target=handle, args=(listener.accept()[0],), daemon=True).start()


def serve(address: str, *hosts: str) -> None:
    threading.Thread(target=accept, args=(address, SINK_PORT, swallow), daemon=True).start()
    accept(address, ECHO_PORT, lambda client: answer(client, hosts))


def probe(*hosts: str) -> None:
    links: dict[str, socket.socket] = {}
    for host in itertools.cycle(hosts):
        time.sleep(0.025)
        try:
            if host not in links:
                links[host] = call(host)
            start = time.time()
            links[host].send(bytes(MESSAGE_BYTES))
            (second_hop,) = struct.unpack_from("d", links[host].recv(4096))
            print(f"{start:.1f} {host} {(time.time() - start) * 1000:.1f} {second_hop * 1000:.1f}", flush=True)
        except (OSError, struct.error):
            links.pop(host, None)


def pour(host: str) -> int:
    block, sent, end = bytes(1 << 18), 0, time.monotonic() + FLOOD_SECONDS
    with call(host, SINK_PORT) as link:
        while time.monotonic() < end:
            sent += link.send(block)
    return sent


def flood(*hosts: str) -> None:
    with ThreadPoolExecutor(len(hosts)) as pool:
        print(sum(pool.map(pour, hosts)) // FLOOD_SECONDS)


if __name__ == "__main__":
    VERBS: dict[str, Callable[..., None]] = {"serve": serve, "probe": probe, "flood": flood}
    VERBS[sys.argv[1]](*sys.argv[2:])
