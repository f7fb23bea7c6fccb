"""Three regions, each a network namespace with a rack of the cluster, and lines between them that take time and can be cut.

The case itself stays outside, and reaches every region at once, unless that is cut too. So does a bucket.
"""

import itertools
import json
import os
import re
import subprocess
from pathlib import Path

import harness
import members
from harness import PROCESSES, PROGRAMS, require, wait_until
from network import Traffic

HOSTS = [f"10.99.{region}.1" for region in range(3)]
PAIRS = list(itertools.combinations(range(3), 2))
OUTSIDE = 3
PROXY = "pulsar://127.0.0.1:6650"
SHIPPED_PROXY = Path(__file__).parents[3] / "deploy/haproxy.cfg"


def inside(region):
    """The words that run a command in a region."""
    return ["nsenter", f"--net=/run/netns/r{region}"]


class Lines:
    """`trips` are the round trips in milliseconds, between the regions 0 and 1, 0 and 2, and 1 and 2."""

    def __init__(self, trips):
        self.trips = dict(zip(PAIRS, trips, strict=True)) | {(region, OUTSIDE): 0 for region in range(3)}
        self.process = PROCESSES.start(["nice", "-n", "-10", PROGRAMS / "lines"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        require(self.process.stdout.readline() == "ready\n", "the machine has no tun devices")
        os.makedirs("/run/netns", exist_ok=True)
        commands = ["mount -t tmpfs none /run/netns", f"ip addr add 10.99.{OUTSIDE}.1/16 dev r{OUTSIDE}", f"ip link set r{OUTSIDE} up mtu 9000"]
        for region, host in enumerate(HOSTS):
            name = f"r{region}"
            commands += [f"ip netns add {name}", f"ip link set {name} netns {name}", f"ip -n {name} link set lo up"]
            commands += [f"ip -n {name} addr add {host}/16 dev {name}", f"ip -n {name} link set {name} up mtu 9000 txqueuelen 20000"]
        for command in commands:
            require(*PROCESSES.run(command.split(), 10))
        self.heal()

    def _set(self, one, other, micros):
        self.process.stdin.write(f"{one} {other} {micros}\n{other} {one} {micros}\n")
        self.process.stdin.flush()

    def cut(self, *pairs):
        for pair in pairs:
            self._set(*pair, -1)

    def cut_off(self, region):
        self.cut(*(pair for pair in PAIRS if region in pair))

    def heal(self, *pairs):
        for pair in pairs or self.trips:
            self._set(*pair, round(500 * self.trips[pair]))


class Spread(members.Cluster):
    """A cluster whose nodes are in these regions, by their roles."""

    def __init__(self, folder, *settings, port=7000, meta=(0, 1, 2), storage=(0, 1, 2), broker=(0, 1, 2), **shape):
        hosts = folder.with_suffix(".hosts")
        places = {"meta": meta, "storage": storage, "broker": broker}
        hosts.write_text(json.dumps({role: [HOSTS[region] for region in regions] for role, regions in places.items()}))
        harness.Cluster.__init__(self, folder, port, *settings, **{"hosts": hosts, "insecure": True, "gateways": 0, "racks": 3, "threads": 2, "shards": 64, **shape})
        for name, node in self.nodes.items():
            node["command"][:0] = inside(self.region_of(name))

    def region_of(self, name):
        return HOSTS.index(self.nodes[name]["host"])

    def names_in(self, regions, *which):
        return [name for name in self.names(*which) if self.region_of(name) in regions]

    def port_of(self, name, setting):
        return re.search(rf'(?m)^{setting} = ".*:(\d+)"', (self.folder / name / "config.toml").read_text())[1]

    def shards_in(self, *regions):
        return self.metric("broker_shards", *self.names_in(regions, "broker"))

    def leader(self):
        """The region of etcd's leader."""
        return next((self.region_of(name) for name in self.names("meta") if self.metric("meta_leader", name)), None)

    def said(self, pattern, *which):
        """The lines of these nodes' logs that match."""
        logs = [self.folder / f"{name}.log" for name in self.names(*which)]
        return [line for log in logs for line in log.read_text().splitlines() if re.search(pattern, line)]

    def start_proxy(self, region):
        """The shipped HAProxy, set up as docs/operate/regions.md says. It prefers its own region's brokers, and home's least."""
        servers = "".join(
            f"    server {name} {self.nodes[name]['host']}:{self.port_of(name, 'door')} port {self.port_of(name, 'http')}"
            f"{' on-marked-up shutdown-backup-sessions' if self.region_of(name) == region else ' backup'}\n"
            for name in sorted(self.names("broker"), key=lambda name: self.region_of(name) == 0)
        )
        settings = re.sub(r".*check-ssl verify.*\n", "", SHIPPED_PROXY.read_text()).replace("global\n", "global\n    maxconn 1000\n", 1)
        file = self.folder / f"haproxy-{region}.cfg"
        file.write_text(re.sub(r"(    server .*\n)+", servers, settings))
        with open(file.with_suffix(".log"), "w") as log:
            PROCESSES.start([*inside(region), "haproxy", "-db", "-f", file], stderr=log)
        is_up = lambda: PROCESSES.run([*inside(region), "bash", "-c", ": </dev/tcp/127.0.0.1/6650"], 5)[0]
        require(wait_until(is_up, 20), "HAProxy did not start")

    def traffic(self, region, client):
        """A stock client with default settings, which calls its region's proxy."""
        return Traffic(self, client, url=PROXY, prefix=inside(region))


class Load:
    """`ledgerline bench` in one region. It checks every message, and reads them all back at its end."""

    def __init__(self, cluster, region, seconds, *flags, url=PROXY):
        self.report, self.log = cluster.folder / f"load-{region}.json", cluster.folder / f"load-{region}.log"
        command = [*inside(region), os.environ["LEDGERLINE"], "bench", "--url", url, "--json", self.report, "--read-back"]
        command += ["--duration", seconds, "--topic-prefix", f"region-{region}", "--threads", 4, *flags]
        with open(self.log, "w") as log:
            self.process = PROCESSES.start(command, stdout=log, stderr=log)
        require(wait_until(lambda: "running for" in self.log.read_text(), 120), "the load did not start")

    def finish(self):
        """Whether every promise was kept, and the report."""
        return self.process.wait() == 0, json.loads(self.report.read_text())
