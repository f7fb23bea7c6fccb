"""A node with a small disk that is slow for a while, and then has no room for what it has missed.

The sizes are an eighth of the defaults.
"""

import contextlib
import shutil
import time

from harness import CONTROL, PROCESSES, Cluster, ledgerline, require, wait_until

MIB = 1 << 20
EIGHTH = [f"storage:{name}_bytes={size * MIB}" for name, size in (("reserve", 32), ("journal", 32), ("memory", 64))]
BYTES_PER_SECOND = 12_000_000
TOPICS = [f"scans-{number}" for number in range(4)]


@contextlib.contextmanager
def with_one_small_disk(folder, *settings, storage):
    """Three racks, of which the first has storage-0 alone until a fourth node is started."""
    with Cluster(folder, 21000, *EIGHTH, *settings, meta=1, storage=storage, racks=3, brokers=1, shards=4) as cluster:
        for name in cluster.names("storage"):
            cluster.data(name).mkdir(parents=True, exist_ok=True)
            size = "200m" if name == "storage-0" else "1g"
            require(*PROCESSES.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", cluster.data(name)], 10))
        cluster.shim_disks()
        cluster.up("meta")
        cluster.start(*cluster.names("storage")[:3])
        cluster.up("storage-0", "storage-1", "storage-2", "broker")
        yield cluster


def publish(cluster, message_bytes, is_slow):
    """330 MiB, of which storage-0 takes only the first 36 at full speed if it `is_slow`."""
    flags = "--topics", len(TOPICS), "--topic-prefix", "scans", "--duration", 300, "--no-subscriptions", "--quiet"
    load = cluster.load(*flags, "--message-bytes", message_bytes, "--rate", BYTES_PER_SECOND // message_bytes)
    for mib, delay in (36, "500000B" if is_slow else 0), (330, 0):
        has_come = lambda mib=mib: (cluster.metric("broker_published_bytes_total", "broker") or 0) > mib * MIB
        require(wait_until(has_come, 120), "the load did not get through")
        cluster.delay_syncs("storage-0", delay)
    PROCESSES.kill(load)


def full_seat_keeps_its_holes(folder):
    """A node with room in plenty is added to the full one's rack, as the runbook asks. It must get the third copies."""
    with with_one_small_disk(folder, "storage:repair_after_seconds=5", storage=4) as cluster:
        publish(cluster, 50_000, is_slow=not CONTROL)
        cluster.up("storage-3")
        is_whole = wait_until(lambda: ledgerline("cluster", "verify", "--dir", cluster.folder)[0], 120, 5)
        room = int(cluster.metric("storage_usable_bytes", "storage-3")) // MIB
        return is_whole, f"{'no' if is_whole else 'some'} entries lack a copy, and the new node has room for {room} MiB"


def removed_segment_eats_the_reserve(folder):
    """The node fills as it fetches what it has missed, and then another rack is lost. The control has smaller messages."""
    with with_one_small_disk(folder, storage=3) as cluster:
        require(len(cluster.publish([(topic, "first") for topic in TOPICS], 60)) == len(TOPICS), "the first publishes failed")
        publish(cluster, 15_000 if CONTROL else 50_000, is_slow=True)
        require(wait_until(lambda: cluster.metric("storage_full", "storage-0"), 60), "the node did not fill")
        time.sleep(15)
        free = shutil.disk_usage(cluster.data("storage-0")).free / MIB
        cluster.kill("storage-1", "broker")
        cluster.start("broker")
        first = ["consume", "--url", cluster.url, "--from", "earliest", "--count", 1]
        unread = [topic for topic in TOPICS if not wait_until(lambda topic=topic: ledgerline(*first, topic, seconds=10)[0], 15)]
        return not unread, f"{len(unread)} of {len(TOPICS)} topics cannot be read, and storage-0 has {free:.0f} MiB free"


ALL = full_seat_keeps_its_holes, removed_segment_eats_the_reserve
