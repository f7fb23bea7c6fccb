"""A cluster of Ledgerline or of Pulsar, with three brokers and three storage nodes on this machine."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

PULSAR = str(Path(__file__).resolve().parent / "pulsar" / "init")

Nodes = dict[str, subprocess.Popen[bytes]]


def await_ready(url: str) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(1200):
        with contextlib.suppress(OSError), opener.open(url, timeout=5):
            return
        time.sleep(0.2)
    raise SystemExit(f"{url} never said that it is ready")


@contextlib.contextmanager
def cluster(init: list[str]) -> Iterator[tuple[str, str, Nodes]]:
    """Yields the URL for clients, that of the admin API, and the processes."""
    nodes: Nodes = {}
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary, "cluster")
        shape = ["--dir", str(folder), "--meta", "1", "--storage", "3", "--brokers", "3", "--base-port", "7000"]
        subprocess.run([*init, *shape], check=True, stdout=subprocess.DEVNULL)
        manifest = json.loads((folder / "cluster.json").read_text())
        try:
            for node in manifest["nodes"]:
                quiet = subprocess.DEVNULL
                nodes[node["name"]] = subprocess.Popen(node["command"], stdout=quiet, stderr=quiet, start_new_session=True)
            for node in manifest["nodes"]:
                await_ready(node["ready_url"])
            ready_url = next(node["ready_url"] for node in manifest["nodes"] if node["name"] == "broker-0")
            yield manifest["service_url"], "/".join(ready_url.split("/")[:3]), nodes
        finally:
            for process in nodes.values():
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
