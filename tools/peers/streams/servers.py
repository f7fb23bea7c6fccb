"""Clusters of Ledgerline and of Kafka on the same cores, and what the kernel says that they use."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import kafka_server

LAYOUT = "--meta 3 --storage 5 --brokers 3 --threads 2"
BASE_PORT = 16000
# Without these, Kafka would limit the batches and its sockets' buffers.
FOR_LARGE_BATCHES = {"message.max.bytes": 10 << 20, "replica.fetch.max.bytes": 10 << 20, "socket.send.buffer.bytes": -1,
                     "socket.receive.buffer.bytes": -1, "replica.socket.receive.buffer.bytes": -1}


@dataclass
class Cluster:
    folder: Path
    pids: list[int]
    # The one of them that a kill is meant for.
    broker: int
    # What tells the load how to reach it.
    arguments: list[str]
    warm_seconds: int

    def cpu_seconds(self) -> float:
        fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in self.pids]
        return sum(int(own[11]) + int(own[12]) for own in fields) / os.sysconf("SC_CLK_TCK")

    def written_bytes(self) -> int:
        counts = [dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines()) for pid in self.pids]
        return sum(int(own["write_bytes"]) for own in counts)

    def leave_page_cache(self) -> None:
        for file in filter(Path.is_file, self.folder.glob("**/*")):
            with contextlib.suppress(OSError), open(file) as opened:
                os.fsync(opened.fileno())
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def end(pids: list[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
    # Their folder can be removed only once they have stopped writing.
    time.sleep(0.5)


@contextlib.contextmanager
def ledgerline(program: str, folder: Path, cpus: str, for_kafkas_clients: bool) -> Iterator[Cluster]:
    def pids() -> list[int]:
        return [int(file.read_text()) for file in folder.glob("*/pid")]

    try:
        for command in [f"init {LAYOUT} --base-port {BASE_PORT}", "up"]:
            pinned = ["taskset", "-c", cpus, program, "cluster", *command.split(), "--dir", str(folder)]
            subprocess.run(pinned, check=True, stdout=subprocess.DEVNULL)
        manifest = json.loads((folder / "cluster.json").read_text())
        admin_url = next(node for node in manifest["nodes"] if node["role"] == "broker")["ready_url"].removesuffix("/ready")
        url = manifest["service_url"]
        arguments = ["kafka", url.removeprefix("pulsar://"), "False"] if for_kafkas_clients else ["pulsar", url, admin_url]
        yield Cluster(folder, pids(), int((folder / "broker-1/pid").read_text()), arguments, warm_seconds=5)
    finally:
        end(pids())


@contextlib.contextmanager
def kafka(tools: Path, syncs: bool, folder: Path, cpus: str) -> Iterator[Cluster]:
    ports = [BASE_PORT + 10 * number for number in range(3)]
    addresses = [(f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}") for port in ports]
    servers = []
    try:
        for number in range(3):
            (home := folder / f"n{number}").mkdir()
            command = ["taskset", "-c", cpus, *kafka_server.prepare(tools, "java", home, number, addresses, FOR_LARGE_BATCHES)]
            servers.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True))
        for port in ports:
            await_port(port)
        # Its compiler needs a long warm-up.
        yield Cluster(folder, [server.pid for server in servers], servers[1].pid, ["kafka", addresses[0][0], str(syncs)], warm_seconds=45)
    finally:
        end([server.pid for server in servers])
        for server in servers:
            server.wait()


def await_port(port: int) -> None:
    for _ in range(1200):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)
    raise SystemExit(f"nothing listens on port {port}")
