"""sample.py ROLE HOST PIDFILE...: prints one line of JSON a second, with the counters of the machine, the processes and the first's /metrics.

ALSO=name adds the CPU time of the processes of that name, such as a network tunnel's. LINK=name counts only that interface's packets.
"""

import collections
import functools
import http.client
import json
import os
import re
import ssl
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

Row = dict[str, float]

TICKS = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGESIZE")
NODE_PORT, ETCD_PORT = 7009, 7000
SKIPPED_METRICS = re.compile("format_version|build_info|^pulsar|subscription_|transaction|compaction")
ETCD_METRICS = (
    "etcd_network_client",
    "etcd_server_proposals_committed",
    "etcd_server_is_leader",
    "etcd_server_leader_changes",
    "etcd_mvcc_range_total",
    "etcd_debugging_mvcc_events_total",
    "etcd_mvcc_db_total_size_in_bytes",
    "process_cpu_seconds",
    "process_resident",
)


class Usage(NamedTuple):
    name: str = ""
    user: float = 0
    system: float = 0
    resident: int = 0


def read(path: Path | str) -> str:
    """The file's text, which is empty once its process has ended."""
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def usage(task: Path) -> Usage:
    name, _, rest = read(task / "stat").partition("(")[2].rpartition(")")
    fields = rest.split()
    return Usage(name, int(fields[11]) / TICKS, int(fields[12]) / TICKS, int(fields[21]) * PAGE_BYTES) if fields else Usage()


@functools.cache
def tls() -> ssl.SSLContext | None:
    """This host's certificate, if the cluster has TLS."""
    if not (folder := os.environ.get("LEDGERLINE_CREDENTIALS")):
        return None
    context = ssl.create_default_context(cafile=f"{folder}/authority.pem")
    context.load_cert_chain(f"{folder}/node.pem", f"{folder}/node.key")
    return context


def metrics(role: str, host: str, port: int, is_wanted: Callable[[str], bool]) -> Row:
    """A server's metrics, which are empty while it is dead or paused."""
    try:
        connect = functools.partial(http.client.HTTPSConnection, context=tls()) if tls() else http.client.HTTPConnection
        connection = connect(host, port, timeout=0.7)
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        connection.close()
    except (OSError, http.client.HTTPException):
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line and line[0] != "#" and is_wanted(line))
    return {name.replace(f"ledgerline_{role}_", ""): float(value) for name, value in pairs}


def counters(path: str, prefix: str) -> dict[str, int]:
    names, values = (line.split()[1:] for line in read(path).splitlines() if line.startswith(prefix))
    return dict(zip(names, map(int, values), strict=True))


def machine() -> Row:
    user, nice, system, _, iowait, irq, softirq, steal = (int(field) / TICKS for field in read("/proc/stat").split()[1:9])
    tcp, more = counters("/proc/net/snmp", "Tcp:"), counters("/proc/net/netstat", "TcpExt:")
    disks = [fields for fields in map(str.split, read("/proc/diskstats").splitlines()) if re.fullmatch(r"[sv]d[a-z]|nvme\dn\d", fields[2])]
    links = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
    links = [link for link in links if link[0] == os.environ.get("LINK", link[0])]
    traffic = {"bytes_in": 1, "packets_in": 2, "bytes_out": 9, "packets_out": 10}
    return {
        "busy": user + nice + system + irq + softirq,
        "iowait": iowait,
        "steal": steal,
        "resent": tcp["RetransSegs"],
        "timeouts": more["TCPTimeouts"],
        "overflows": more["ListenOverflows"],
        "disk_writes": sum(int(disk[7]) for disk in disks),
        "disk_written": sum(int(disk[9]) * 512 for disk in disks),
        "disk_read": sum(int(disk[5]) * 512 for disk in disks),
        **{name: sum(int(link[column]) for link in links) for name, column in traffic.items()},
    }


def processes(folders: set[Path]) -> Row:
    row: Row = collections.defaultdict(float)
    for whole in map(usage, folders):
        row["cpu"] += whole.user + whole.system
        row["user"] += whole.user
        row["rss"] += whole.resident
    for task in (task for folder in folders for task in folder.glob("task/*")):
        thread = usage(task)
        name = re.sub(r"-?\d+$", "", thread.name)
        row[f"thread:{name}"] += thread.user + thread.system
        row[f"waited:{name}"] += int((read(task / "schedstat").split() or ["0", "0"])[1]) / 1e9
    return row


def main(role: str, host: str, *pid_files: str) -> None:
    others = [comm.parent for comm in Path("/proc").glob("[0-9]*/comm") if read(comm).strip() == os.environ.get("ALSO")]
    while True:
        time.sleep(1 - time.time() % 1)
        row = {"t": time.time(), "also": sum(other.user + other.system for other in map(usage, others))}
        row |= machine() | processes({Path("/proc") / pid for file in pid_files for pid in read(file).split()})
        row = {name: round(value, 2) for name, value in row.items()}
        if role not in ("client", "stock"):
            row |= metrics(role, host, NODE_PORT, lambda line: not SKIPPED_METRICS.search(line))
        if role == "meta":
            row |= metrics(role, host, ETCD_PORT, lambda line: line.startswith(ETCD_METRICS))
        print(json.dumps(row, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
