"""Cases in which a device has gone on in a history that its cluster gives up. What is confirmed afterwards must count."""

from pathlib import Path

from depot import Service
from harness import CONTROL, require, wait_until
from members import Cluster, stock_client
from strict_truck import StrictTruck
from trucks import MQTT_PORT


def after_a_rollback(folder: Path, *roles: str) -> tuple[bool, str]:
    """The disks of these roles are put back. At their backup the truck had not released a scan, and now it holds an order's ID."""
    shape = {"meta": 1, "storage": 3, "brokers": 1, "shards": 1, "mqtt-port": MQTT_PORT}
    with Cluster(folder, "storage:journal_bytes=33554432", **shape) as cluster:
        cluster.up()
        truck = StrictTruck()
        order = lambda text: lambda: stock_client(cluster.url).create_producer("mqtt").send(text, partition_key="orders")
        with truck.connection():
            truck.subscribe()
            truck.scan(b"before")
            if CONTROL:
                truck.release_scan()
        # The takeover closes the generation that has the scan.
        cluster.kill("broker")
        cluster.up("broker")
        with truck.connection():
            cluster.kill()
        for name in cluster.names(*roles):
            cluster.copy_disk(name, Path(folder) / name)
        cluster.up()
        with truck.connection():
            truck.release_scan()
            if not CONTROL:
                truck.take_order(order(b"old"))
        cluster.kill()
        for name in cluster.names(*roles):
            cluster.replace_disk(name, Path(folder) / name)
        cluster.start()
        if "storage" not in roles:
            require(wait_until(lambda: "Accepted" in cluster.command("cluster", "accept-loss", "--yes")[1], 90, 1), "no loss was offered")
        cluster.up()
        with truck.connection():
            truck.take_order(order(b"new"))
            truck.scan(b"after")
        scans = Service(stock_client(cluster.url)).read_all()["scans"]
        return truck.orders[-1:] == [b"new"] and scans == ["before", "after"], f"it took {truck.orders}, and {scans} are stored"


def ids_after_an_accepted_loss(folder: Path) -> tuple[bool, str]:
    return after_a_rollback(folder, "meta")


def ids_after_all_disks_are_put_back(folder: Path) -> tuple[bool, str]:
    return after_a_rollback(folder, "meta", "storage")


ALL = [ids_after_an_accepted_loss, ids_after_all_disks_are_put_back]
