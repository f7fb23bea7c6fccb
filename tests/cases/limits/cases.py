"""What goes wrong only in a large cluster, or under a large or uneven load. These cases judge counts, and not times."""

import itertools
import json
import re
import subprocess
import threading
import time
from pathlib import Path

import wire
from harness import CONTROL, PROCESSES, by_name, ledgerline, require, wait_until
from members import Cluster

SECONDS = 400
MIB = 1 << 20
FEED = "feeds", "create", "public/default/vehicle-*"
FLEET = "--topic-prefix", "vehicle", "--keep-alive-ms", 30_000, "--quiet"


def in_memory(folder, size):
    require(*PROCESSES.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder], 10))


def count(cluster, metric):
    return cluster.metric(metric, metric.partition("_")[0]) or 0


def topics_by_lane(cluster):
    """The port of each lane, in their order, with one of its topics."""
    with wire.Connection(cluster.nodes["broker-0"]["ports"][0]) as connection:
        return sorted({connection.lookup(f"scans-{number}"): f"scans-{number}" for number in range(200)}.items())


def publish_steadily(port, topic, bytes_per_second):
    with wire.Connection(port) as connection:
        connection.attach(topic, "truck")
        began = time.monotonic()
        for sequence in itertools.count():
            time.sleep(max(0, began + sequence / 20 - time.monotonic()))
            connection.publish([wire.message("truck", sequence, bytes(int(bytes_per_second / 20)))])


def no_feed_in_a_large_cluster(folder):
    """`cluster init` chooses the shards for 180 brokers of eight threads, and a small cluster with that many creates a feed."""
    counts = {"meta": 3, "storage": 3, "broker": 80 if CONTROL else 180}
    (folder / "hosts").write_text(json.dumps({role: [f"{role}-{number}" for number in range(many)] for role, many in counts.items()}))
    require(*ledgerline("cluster", "init", "--dir", folder / "large", "--hosts", folder / "hosts", "--insecure", "--threads", 8))
    shards = re.search(r"shards = (\d+)", (folder / "large/meta-0/config.toml").read_text())[1]
    with Cluster(folder, "broker:threads=2", meta=1, storage=3, brokers=1, shards=shards) as cluster:
        cluster.up()
        is_made, said = cluster.command(*FEED, seconds=200)
        return is_made, f"with {shards} shards: {said}"


def uploads_read_the_disks_many_times(folder):
    """A fleet publishes steadily into a cluster with a bucket, and nobody reads. The control has few topics."""
    in_memory(folder, "4g")
    (folder / "bucket").mkdir()
    settings = f"broker:bucket=file://{folder}/bucket", "broker:bucket_seconds=40", "broker:threads=2", "storage:journal_bytes=33554432"
    with Cluster(folder, *settings, "storage:memory_bytes=67108864", meta=1, storage=3, brokers=1, shards=64) as cluster:
        cluster.up()
        topics = 64 if CONTROL else 20_000
        cluster.load(*FLEET, "--topics", topics, "--rate", 8000, "--message-bytes", 300, "--duration", 100, "--no-subscriptions").wait()
        published = count(cluster, "broker_published_bytes_total")
        require(published > 100 * MIB, "the machine is too slow for this load")
        times = count(cluster, "storage_disk_read_bytes_total") / published
        return times < 5, f"the storage nodes read {times:.0f} bytes for each that was published"


def late_service_reads_the_disks_many_times(folder):
    """A service starts when a feed has 300 MB, in a cluster with the default number of shards. The control has eight."""
    in_memory(folder, "4g")
    with Cluster(folder, "broker:threads=2", meta=1, storage=3, brokers=1, shards=8 if CONTROL else 1024) as cluster:
        cluster.up()
        require(*cluster.command(*FEED))
        late = "--feed", "--subscription", "billing:failover:start=60"
        load = cluster.load(*FLEET, "--topics", 20_000, "--rate", 10_000, "--message-bytes", 500, "--duration", 70, *late)
        require(load.wait() == 0, "the load was not verified")
        times = count(cluster, "storage_disk_read_bytes_total") / count(cluster, "broker_delivered_bytes_total")
        return times < 5, f"the storage nodes read {times:.0f} bytes for each that was delivered"


def catch_up_from_the_bucket_passes_memory_bytes(folder):
    """Two services read 40 s of a feed from the bucket, on a broker with the least memory. In the control it is still on the disks."""
    in_memory(folder, "3g")
    (folder / "bucket").mkdir()
    settings = f"bucket=file://{folder}/bucket", "bucket_seconds=10", f"generations_on_disk={100 if CONTROL else 1}", f"memory_bytes={256 * MIB}"
    with Cluster(folder, "broker:threads=1", *(f"broker:{each}" for each in settings), meta=1, storage=3, brokers=1, shards=32) as cluster:
        cluster.up()
        require(*cluster.command(*FEED))
        services = "routing:failover", "billing:key-shared:start=40", "alerting:shared:start=45"
        flags = [word for service in services for word in ("--subscription", service)]
        load, peak = cluster.load(*FLEET, "--feed", "--topics", 12_000, "--producers", 12_000, "--rate", 13_000, "--duration", 70, *flags), 0
        status = Path(f"/proc/{cluster.running['broker-0'].pid}/status")
        while load.poll() is None:
            peak = max(peak, int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) >> 10)
            time.sleep(0.2)
        return peak <= 256, f"a broker with memory_bytes of 256 MiB took {peak} MiB"


def burst_empties_a_broker(folder):
    """One application publishes to one topic as fast as it can for 18 s, beside a quiet fleet. In the control it is gentle."""
    in_memory(folder, "4g")
    with Cluster(folder, "broker:threads=1", meta=1, storage=3, brokers=3, shards=96) as cluster:
        cluster.up()
        cluster.load(*FLEET, "--topics", 3000, "--rate", 10_000, "--message-bytes", 28, "--duration", 200, "--no-subscriptions")
        shards = lambda: [int(cluster.metric("broker_shards", name) or 0) for name in cluster.names("broker")]
        require(wait_until(lambda: sum(shards()) == 96 and min(shards()) > 24, 60), "the shards were never even")
        burst = "--topic-prefix", "import", "--topics", 1, "--producers", 8, "--producer-sockets", 8, "--shed", "--max-pending", 50_000
        cluster.load(*burst, "--rate", 1000 if CONTROL else 2_000_000, "--message-bytes", 28, "--no-subscriptions", "--duration", 18).wait()
        is_even = wait_until(lambda: min(shards()) >= 16, 60)
        return is_even, f"after the burst the brokers have {shards()} shards"


def hot_lanes_share_a_node(folder):
    """Two lanes of eight each write 0.9 of `storage_node_bytes_per_second`, among 15 nodes. The control spreads that over all lanes."""
    limit = 3_000_000
    in_memory(folder, "3g")
    settings = "broker:threads=8", f"broker:storage_node_bytes_per_second={limit}"
    with Cluster(folder, *settings, "storage:journal_bytes=33554432", meta=1, storage=15, racks=3, brokers=1, shards=8) as cluster:
        cluster.up()
        lanes = topics_by_lane(cluster)
        require(len(lanes) == 8, "a lane has no topic")
        busy = lanes if CONTROL else [lanes[0], lanes[2]]
        for port, topic in busy:
            threading.Thread(target=publish_steadily, args=[port, topic, 1.8 * limit / len(busy)], daemon=True).start()
        time.sleep(50)
        taken = lambda: [cluster.metric("storage_appended_bytes_total", name) for name in cluster.names("storage")]
        before, began = taken(), time.monotonic()
        time.sleep(10)
        most = max(now - then for then, now in zip(before, taken(), strict=True)) / (time.monotonic() - began) / limit
        return most < 1.3, f"the busiest node takes {most:.1f} times the limit"


def slow_services_keep_the_turn(folder):
    """Ten services that each handle 1.5 MB/s are behind in a generation of 600 MB that only the bucket has. The control keeps it on disk."""
    pace, seconds, got = 1.5e6, 40, [0] * 10

    def serve(number):
        with wire.Connection(cluster.nodes["broker-0"]["ports"][0]) as connection:
            connection.expect(wire.SUCCESS, wire.subscription("persistent://public/default/vehicle-*-partition-0", f"service-{number}"))
            connection.write(wire.frame(wire.FLOW, (1, 1), (2, 25)))
            while True:
                connection.write(wire.frame(wire.FLOW, (1, 1), (2, 25)))
                size = sum(len(connection.read(100).payload) for _ in range(25))
                got[number] += size
                time.sleep(size / pace)

    in_memory(folder, "4g")
    (folder / "bucket").mkdir()
    settings = "threads=1", f"bucket=file://{folder}/bucket", "bucket_seconds=3600", f"generations_on_disk={200 if CONTROL else 0}"
    with Cluster(folder, *(f"broker:{each}" for each in settings), meta=1, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        require(*cluster.command(*FEED))
        backlog = "--topics", 500, "--message-bytes", 10_000, "--no-subscriptions", "--backlog-mb", 600, "--rate", 1, "--duration", 1
        require(cluster.load(*FLEET, *backlog).wait() == 0, "the fleet could not publish")
        config = cluster.folder / "broker-0/config.toml"
        config.write_text(config.read_text().replace("bucket_seconds = 3600", "bucket_seconds = 3"))
        cluster.kill("broker")
        cluster.up("broker")
        uploaded = lambda: int(PROCESSES.run(["du", "-sb", folder / "bucket"], 30, subprocess.DEVNULL)[1].split()[0])
        require(wait_until(lambda: uploaded() > 600e6, 120, 2), "the backlog was not uploaded")
        cluster.load("--topic-prefix", "other", "--topics", 1, "--rate", 20, "--duration", 20, "--no-subscriptions").wait()
        for number in range(len(got)):
            threading.Thread(target=serve, args=[number], daemon=True).start()
        time.sleep(seconds)
        share = sum(got) / len(got) / seconds / pace
        return share > 0.5, f"the services got {share:.0%} of their pace"


CASES = by_name(
    no_feed_in_a_large_cluster,
    uploads_read_the_disks_many_times,
    late_service_reads_the_disks_many_times,
    catch_up_from_the_bucket_passes_memory_bytes,
    burst_empties_a_broker,
    hot_lanes_share_a_node,
    slow_services_keep_the_turn,
)
