"""drive.py SERVICE_URL PORT      Serves the map on this port of loopback, and drives eight trucks around it."""

import contextlib
import functools
import itertools
import os
import sys
import threading
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pulsar

TRUCKS, STEPS_PER_ROAD = 8, 12
# The road's corners, as latitude and longitude.
CORNERS = [
    (51.948, 4.010), (51.948, 4.030), (51.935, 4.030), (51.935, 4.050), (51.948, 4.050),
    (51.948, 4.064), (51.935, 4.064), (51.935, 4.090), (51.910, 4.090), (51.910, 4.010),
]  # fmt: skip


def position(step: int) -> bytes:
    road, along = divmod(step, STEPS_PER_ROAD)
    ends = zip(CORNERS[road % len(CORNERS)], CORNERS[(road + 1) % len(CORNERS)], strict=True)
    return ",".join(f"{start + (end - start) * along / STEPS_PER_ROAD:.5f}" for start, end in ends).encode()


def drive(url: str) -> None:
    client = pulsar.Client(url, logger=pulsar.FileLogger(pulsar.LoggerLevel.Error, os.devnull))
    # MQTT's clients read this topic, and take a message's key for its name.
    positions = client.create_producer("mqtt", send_timeout_millis=0)
    gap = len(CORNERS) * STEPS_PER_ROAD // TRUCKS
    for step in itertools.count():
        for truck in range(TRUCKS):
            positions.send(position(step + truck * gap), partition_key=f"trucks/{truck}/gps")
        time.sleep(0.5)


if __name__ == "__main__":
    url, port = sys.argv[1:]
    files = functools.partial(SimpleHTTPRequestHandler, directory=str(Path(__file__).with_name("page")))
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", int(port)), files).serve_forever, daemon=True).start()
    with contextlib.suppress(KeyboardInterrupt):
        drive(url)
