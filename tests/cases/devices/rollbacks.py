"""Cases in which a device has gone on in a history that its cluster gives up. What is confirmed afterwards must count."""

from pathlib import Path

from depot import Service
from harness import CONTROL, require, wait_until
from members import Cluster, stock_client
from strict_truck import StrictTruck
from trucks import MQTT_PORT


def take_order(cluster: Cluster, truck: StrictTruck, text: bytes) -> None:
    truck.take_order(lambda: stock_client(cluster.url).create_producer("mqtt").send(text, partition_key="orders"))


def go_on(cluster: Cluster, truck: StrictTruck) -> tuple[bool, str]:
    with truck.connection():
        take_order(cluster, truck, b"new")
        truck.scan(b"after")
    scans = Service(stock_client(cluster.url)).read_all()["scans"]
    return truck.orders[-1:] == [b"new"] and scans == ["before", "after"], f"it took {truck.orders}, and {scans} are stored"


def after_a_rollback(folder: Path, *roles: str) -> tuple[bool, str]:
    """The disks of these roles are put back. At their backup the truck had not released a scan, and now it holds an order's ID."""
    shape = {"meta": 1, "storage": 3, "brokers": 1, "shards": 1, "mqtt-port": MQTT_PORT}
    with Cluster(folder, "storage:journal_bytes=33554432", **shape) as cluster:
        cluster.up()
        truck = StrictTruck()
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
                take_order(cluster, truck, b"old")
        cluster.kill()
        for name in cluster.names(*roles):
            cluster.replace_disk(name, Path(folder) / name)
        cluster.start()
        if "storage" not in roles:
            require(wait_until(lambda: "Accepted" in cluster.command("cluster", "accept-loss", "--yes")[1], 90, 1), "no loss was offered")
        cluster.up()
        return go_on(cluster, truck)


def ids_after_an_accepted_loss(folder: Path) -> tuple[bool, str]:
    return after_a_rollback(folder, "meta")


def ids_after_all_disks_are_put_back(folder: Path) -> tuple[bool, str]:
    return after_a_rollback(folder, "meta", "storage")


def ids_after_nodes_are_skipped(folder: Path) -> tuple[bool, str]:
    """The truck has gone on while the shard was on three other nodes. etcd is put back, and goes on without them."""
    shape = {"meta": 1, "storage": 6, "brokers": 1, "shards": 1, "mqtt-port": MQTT_PORT}
    with Cluster(folder, "storage:journal_bytes=33554432", **shape) as cluster:
        first, later = cluster.names("storage")[:3], cluster.names("storage")[3:]
        cluster.up("meta", "storage")
        cluster.kill(*later)
        cluster.up("broker")
        truck = StrictTruck()
        with truck.connection():
            truck.subscribe()
            truck.scan(b"before")
            if CONTROL:
                truck.release_scan()
        # The first nodes must hear of nothing that the backup lacks.
        cluster.pause("broker-0")
        cluster.kill(*first)
        cluster.copy_disk("meta-0", Path(folder) / "backup")
        cluster.resume("broker-0")
        cluster.start(*later)
        with truck.connection():
            truck.release_scan()
            if not CONTROL:
                take_order(cluster, truck, b"old")
        cluster.kill()
        cluster.replace_disk("meta-0", Path(folder) / "backup")
        cluster.start("meta", *first, "broker")
        require(wait_until(lambda: ", ".join(later) in cluster.command("cluster", "skip-absent")[1], 60), "no roll call")
        require(*cluster.command("cluster", "skip-absent", "--yes"))
        cluster.up("broker")
        return go_on(cluster, truck)


ALL = [ids_after_an_accepted_loss, ids_after_nodes_are_skipped, ids_after_all_disks_are_put_back]
