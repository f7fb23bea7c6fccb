"""A broker whose link is slow, where no distance explains that."""

import time

from harness import CONTROL, by_name, require, wait_until
from world import Lines, Spread


def forgotten_node_hides_a_slow_broker(folder):
    """A broker starts behind a link that adds 150 ms, in a cluster that has once forgotten a storage node. It must stand aside."""
    Lines([150, 0, 0])
    shape = {"meta": (0,), "storage": (0,) * 6, "broker": (0, 0, 1), "threads": 1, "shards": 12, "racks": 1}
    with Spread(folder / "cluster", "storage:journal_bytes=33554432", **shape) as cluster:
        # One address stands for the machines of three racks, which `cluster init` would refuse.
        for names in cluster.names("storage"), cluster.names("broker"):
            for number, name in enumerate(names):
                with open(cluster.folder / name / "config.toml", "a") as config:
                    config.write(f'rack = "rack-{number % 3}"\n')
        cluster.up("meta", "storage", "broker-0", "broker-1")
        if not CONTROL:
            cluster.kill("storage-5")
            require(*cluster.command("storage", "forget", "storage-5", "--yes"))
        cluster.load("--topics", 48, "--rate", 200, "--duration", 200, "--keep-alive-ms", 5000)
        time.sleep(3)
        cluster.start("broker-2")
        time.sleep(25)
        is_aside = wait_until(lambda: cluster.shards_in(1) == 0, 25)
        return is_aside, f"the slow broker has {cluster.shards_in(1):.0f} shards"


CASES = by_name(forgotten_node_hides_a_slow_broker)
