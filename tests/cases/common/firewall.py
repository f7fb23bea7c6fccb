"""Silent partitions on loopback. It needs root, `nft`, `setpriv` and connection tracking.

Each node runs under a group ID of its own, which marks the connections that it opens. The other end is known by its port.
"""

import subprocess

from harness import require


class Firewall:
    """Make it before the nodes start."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.mark = {name: 3_000_000 + node["ports"][0] for name, node in cluster.nodes.items()}
        self.table = f"inet cases_{min(self.mark.values())}"
        for name, node in cluster.nodes.items():
            node["command"] = ["setpriv", "--regid", self.mark[name], "--clear-groups", *node["command"]]

    def __enter__(self):
        table = self.table
        self.nft(
            f"add table {table}",
            f"delete table {table}",
            f"add table {table}",
            f"add chain {table} stamp {{ type filter hook output priority 0; }}",
            f"add chain {table} cut {{ type filter hook input priority 0; }}",
            *(f"add rule {table} stamp ct state new meta skgid {mark} ct mark set {mark}" for mark in self.mark.values()),
        )
        return self

    def __exit__(self, *_):
        self.nft(f"delete table {self.table}")

    def nft(self, *lines):
        done = subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, capture_output=True)
        require(done.returncode == 0, f"nft failed: {done.stderr}")

    def cut(self, these, those):
        """Drops all packets between two lists of names or roles."""
        pairs = [(a, b) for a in self.cluster.names(*these) for b in self.cluster.names(*those) if a != b]
        self.nft(*(self.drop(*ends) for a, b in pairs for ends in ((a, b), (b, a))))

    def drop(self, caller, called, ports=None):
        ports = ", ".join(map(str, ports or self.cluster.nodes[called]["ports"]))
        return f"add rule {self.table} cut meta l4proto tcp ct mark {self.mark[caller]} ct original proto-dst {{ {ports} }} drop"

    def heal(self):
        self.nft(f"flush chain {self.table} cut")
