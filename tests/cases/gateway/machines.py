"""A cluster whose brokers, gateways and clients each have a network namespace, joined by a bridge in the case's own."""

import json
import os
import re
import subprocess
from pathlib import Path

from harness import PROCESSES, Cluster, ledgerline, require, wait_until
from network import CLIENTS, Traffic

# etcd, the storage nodes and the case itself are at the bridge.
BRIDGE, GATEWAY, CLIENT = "10.9.0.1", "10.9.0.2", "10.9.0.5"
BROKERS = ["10.9.0.11", "10.9.0.12", "10.9.0.13"]


def shell(command, prefix=(), text=None):
    done = subprocess.run([*prefix, "sh", "-ec", command], input=text, capture_output=True, text=True, check=False)
    require(done.returncode == 0, f"{command}: {done.stderr}")
    return done.stdout


class Machine:
    def __init__(self, address):
        self.address, self.cable = address, "cable" + address.rpartition(".")[2]
        holder = PROCESSES.start(["unshare", "--net", "sleep", "infinity"])
        namespace = f"/proc/{holder.pid}/ns/net"
        require(wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), 30, 0.01), "no namespace was made")
        self.prefix = ["nsenter", f"--net={namespace}"]
        shell(f"ip link add {self.cable} type veth peer name eth0 netns {holder.pid}; ip link set {self.cable} master bridge0 up")
        self.shell(f"ip link set lo up; ip address add {address}/24 dev eth0; ip link set eth0 up")

    def shell(self, command, text=None):
        return shell(command, self.prefix, text)

    def unplug(self):
        """Its packets vanish, and nobody is told."""
        shell(f"ip link set {self.cable} nomaster")

    def plug_in(self):
        shell(f"ip link set {self.cable} master bridge0")


class Site(Cluster):
    """It is laid out by `cluster init --hosts`, with TLS and tokens if it `is_secured`."""

    def __init__(self, folder, *settings, gateways=(GATEWAY,), brokers=BROKERS, is_secured=True, **shape):
        shell(f"ip link add bridge0 type bridge; ip address add {BRIDGE}/24 dev bridge0; ip link set bridge0 up")
        self.machines = {address: Machine(address) for address in [*gateways, CLIENT, *brokers]}
        for address in gateways:
            self.machines[address].shell("sysctl -q net.ipv4.ip_forward=1")
        (folder / "hosts.json").write_text(json.dumps({"meta": [BRIDGE], "storage": [BRIDGE] * 3, "broker": brokers, "gateway": gateways}))
        exposure = {"credentials": secure(folder / "vault", gateways)} if is_secured else {"insecure": True}
        super().__init__(folder / "cluster", 7000, *settings, **{"hosts": folder / "hosts.json", "shards": 32, "threads": 2, **exposure, **shape})
        for node in self.nodes.values():
            if node["host"] != BRIDGE:
                node["command"][:0] = self.machines[node["host"]].prefix

    def machine(self, name):
        return self.machines[self.nodes[name]["host"]]

    def up(self, *which):
        super().up(*(which or ("meta", "storage", "broker", "gateway")))

    def lose_power(self, name):
        self.machine(name).unplug()
        self.kill(name)

    def confine_clients(self):
        """The clients' machine can then call only the gateways, and counts its other attempts."""
        others = ", ".join([BRIDGE, *BROKERS])
        rules = f"table ip cases {{\n chain out {{\n type filter hook output priority 0\n ip daddr {{ {others} }} counter drop\n }}\n }}\n"
        self.machines[CLIENT].shell("nft -f -", rules)

    def strays(self):
        return sum(map(int, re.findall(r"packets (\d+)", self.machines[CLIENT].shell("nft list ruleset"))))

    def clients(self, which=CLIENTS, only_listen=False):
        prefix = [*self.machines[CLIENT].prefix, *["env", "LISTENS=1"] * only_listen]
        started = [Traffic(self, client, prefix=prefix) for client in which]
        for traffic in started * 2:
            traffic.await_flow()
        return started


def secure(vault: Path, gateways):
    aliases = ["--aliases", ",".join(gateways)] * bool(gateways)
    require(*ledgerline("security", "init", "--dir", vault, "--hosts", ",".join([BRIDGE, *BROKERS, *gateways]), *aliases))
    token = ledgerline("security", "token", "--dir", vault, "--subject", "cases", "--allow", "*=produce,consume,admin,observe")[1]
    os.environ.update(TOKEN=token, AUTHORITY=str(vault / "client/authority.pem"), SSL_CERT_FILE=str(vault / "client/authority.pem"))
    return vault
