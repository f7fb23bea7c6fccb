"""Cases about room that dead data keeps: unfinished tables, retired ones, and damaged copies."""

import os
import subprocess
import time

import wire
from exactness import TOPIC, compact
from harness import CONTROL, by_name, ledgerline, require, wait_until
from members import Cluster

MIB = 1 << 20
NAME = "persistent://public/default/positions"
KEY, READ_COMPACTED = 6, 11


def connect(cluster):
    return wire.Connection(cluster.nodes["broker-0"]["ports"][0])


def store(cluster, numbers, size, keys=1000, topic=NAME, mark=b""):
    with connect(cluster) as connection:
        connection.lookup(topic)
        connection.attach(topic, "trucks")
        sends = [wire.message("trucks", number, mark + os.urandom(size), (KEY, f"k{number % keys}")) for number in numbers]
        for at in range(0, len(sends), 10):
            require(all(reply.kind == wire.SEND_RECEIPT for reply in connection.publish(sends[at : at + 10])), "a send was refused")


def keep_all(cluster, namespace):
    cluster.must("POST", f"namespaces/public/{namespace}/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": -1})


def chunk_bytes(cluster, node):
    sizes = subprocess.run(["find", cluster.data(node), "-name", "chunk-*", "-printf", "%s\n"], capture_output=True, check=False)
    return sum(map(int, sizes.stdout.split()))


def restart_strands_a_compaction(folder):
    """The disks have room for one more table and a third. The broker is killed when over half of it is written."""
    settings = f"storage:reserve_bytes={4 * MIB}", f"storage:journal_bytes={4 * MIB}", f"storage:memory_bytes={8 * MIB}"
    with Cluster(folder, *settings, meta=1, storage=3, brokers=1, shards=1) as cluster:
        disks = [cluster.data(node) for node in cluster.names("storage")]
        for disk in disks:
            disk.mkdir(parents=True, exist_ok=True)
            subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=240m", "none", disk])
        cluster.up()
        keep_all(cluster, "default")
        store(cluster, range(50), 100)
        compact(cluster)
        store(cluster, range(50, 1050), 100_000)
        written = lambda: cluster.metric("storage_appended_bytes_total", "storage-0")
        status = lambda: cluster.must("GET", f"{TOPIC}/compaction")["status"]
        time.sleep(2)
        before = written()
        cluster.must("PUT", f"{TOPIC}/compaction")
        require(wait_until(lambda: written() > before + 55_000_000, 60, 0.002), "no table was begun")
        if not CONTROL:
            cluster.kill("broker")
            cluster.up("broker")
        return wait_until(lambda: status() == "SUCCESS", 45), f"the compaction is {status()}"


def stuck_view_pins_every_table(folder):
    """A view stops inside a table of 0.9 MB, and twenty more tables follow."""
    settings = "broker:roll_age_seconds=2", "storage:journal_bytes=2000000", f"storage:memory_bytes={8 * MIB}"
    with Cluster(folder, *settings, meta=1, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        keep_all(cluster, "default")
        store(cluster, range(900), 1000, keys=900)
        compact(cluster)
        if not CONTROL:
            with connect(cluster) as view:
                view.expect(wire.SUCCESS, wire.subscription(NAME, "view", (READ_COMPACTED, 1)))
                require(view.consume(10, 3), "the view got no rows")
        for number in range(900, 920):
            store(cluster, [number], 1000, keys=900)
            compact(cluster)
            time.sleep(1)
        kept = lambda: chunk_bytes(cluster, "storage-0")
        return wait_until(lambda: kept() < 8_000_000, 40), f"a disk keeps {kept() // 1_000_000} MB for a table of 0.9 MB"


def mended_damage_pins_its_chunk(folder):
    """Three topics share chunks. One node's copies of the third are damaged and mended, and the other two are dropped."""
    settings = "storage:memory_bytes=4000000", "storage:repair_after_seconds=3", "storage:scrub_every_seconds=10"
    with Cluster(folder, *settings, "broker:roll_bytes=131072", "broker:roll_age_seconds=8", meta=1, storage=3, brokers=1, shards=4) as cluster:
        cluster.up()
        for namespace in "abc":
            cluster.must("PUT", f"namespaces/public/{namespace}")
            keep_all(cluster, namespace)
        for turn in range(400):
            for namespace in "abc":
                topic = f"persistent://public/{namespace}/t{turn % 20}"
                store(cluster, range(3 * turn, 3 * turn + 3), 4000, topic=topic, mark=f"MARK-{namespace}".encode())
        time.sleep(12)
        for chunk in [] if CONTROL else cluster.data("storage-0").rglob("chunk-*"):
            with open(chunk, "r+b") as file:
                if (at := file.read().find(b"MARK-c")) >= 0:
                    file.seek(at)
                    file.write(b"ROT!")
        for namespace in "ab":
            require(*ledgerline("retention", "set", f"public/{namespace}", "--age", "1s", "--dir", cluster.folder))
        sound = lambda: max(chunk_bytes(cluster, node) for node in ("storage-1", "storage-2"))
        require(wait_until(lambda: sound() < 9_000_000, 60), "the sound nodes freed too little")
        require(wait_until(lambda: ledgerline("cluster", "verify", "--dir", cluster.folder)[0], 60, 2), "repair did not end")
        excess = lambda: chunk_bytes(cluster, "storage-0") - sound()
        return wait_until(lambda: excess() < 1_500_000, 30), f"the mended node keeps {excess() // 1000} KB more than the others"


CASES = by_name(restart_strands_a_compaction, stuck_view_pins_every_table, mended_damage_pins_its_chunk)
