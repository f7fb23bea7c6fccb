"""Cases about generations in a bucket, against a real S3 server. Under load, `ledgerline bench` checks every message."""

import contextlib
import json
import os
import random
import shutil
import time
from pathlib import Path

import pulsar
import waits
from bucket import Bucket
from harness import Cluster, by_name, ledgerline, require, wait_until

OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "40"))
SECONDS = 400 + OUTAGE_SECONDS


@contextlib.contextmanager
def archiving(folder, *settings, retention="--age=1d", shards=8):
    """Shards roll every two seconds, and the disks keep as little as they can."""
    with Bucket(Path(folder, "s3")) as bucket:
        settings = [f"broker:{each}" for each in (f"bucket={bucket.url}", "bucket_seconds=2", "generations_on_disk=0", *settings)]
        with Cluster(Path(folder, "cluster"), 7000, *settings, meta=1, storage=4, brokers=2, shards=shards, threads=1) as cluster:
            cluster.up()
            require(*ledgerline("retention", "set", "public/default", retention, "--dir", cluster.folder))
            yield bucket, cluster


def start_load(cluster, seconds):
    """One subscription keeps up, and one begins only at the end, when most messages are in the bucket alone."""
    subscriptions = ["--subscription", "live:failover:receipts", "--subscription", f"late:exclusive:start={seconds - 2}"]
    report = ["--json", cluster.folder / "report.json", "--quiet", "--read-back"]
    return cluster.load("--rate", 2000, "--topics", 60, "--duration", seconds, *subscriptions, *report)


def verdict(bucket, cluster, load):
    load.wait()
    report = json.loads((cluster.folder / "report.json").read_text())
    require(bucket.paths("GET", ".pack-"), "nothing was read from the bucket")
    has_caught_up = wait_until(lambda: cluster.metric("broker_unarchived_generations", "broker") == 0, 60)
    is_whole, said = ledgerline("cluster", "verify", "--dir", cluster.folder, "--bucket", bucket.url, seconds=120)
    seen = f"violations: {report['violations']}; uploads caught up: {has_caught_up}; {said.splitlines()[-1]}"
    return report["verified"] and has_caught_up and is_whole, seen


def await_uploads(bucket, count=40):
    before = len(bucket.paths("PUT", ".head"))
    require(wait_until(lambda: len(bucket.paths("PUT", ".head")) >= before + count, 60), "too little was uploaded")


def bucket_is_down(folder):
    """Publishing goes on, also after a takeover, and the metric of the alert rises."""
    with archiving(folder) as (bucket, cluster):
        load = start_load(cluster, 45 + OUTAGE_SECONDS)
        await_uploads(bucket, 80)
        bucket.is_down = True
        time.sleep(OUTAGE_SECONDS / 2)
        cluster.kill("broker-0")
        cluster.up("broker-0")
        time.sleep(OUTAGE_SECONDS / 2)
        behind, starting = (cluster.metric(f"broker_{name}", "broker") for name in ("unarchived_seconds", "shards_starting"))
        if behind < OUTAGE_SECONDS / 2 or not wait_until(lambda: cluster.metric("broker_shards_starting", "broker") == 0, 5):
            return False, f"uploads were said to be {behind} s behind, and {starting} shards were not served"
        bucket.is_down = False
        return verdict(bucket, cluster, load)


def uploader_is_killed(folder):
    """Each broker dies once in the middle of a pack, and once between its packs and their head."""
    with archiving(folder, "merge_above_generations=4") as (bucket, cluster):
        load = start_load(cluster, 60)
        for part in (b".pack-", b".head"):
            await_uploads(bucket)
            bucket.swallows, bucket.swallowed = part, 0
            require(wait_until(lambda: bucket.swallowed >= 8, 30), "no upload was caught")
            cluster.kill("broker")
            bucket.swallows = None
            cluster.up("broker")
        return verdict(bucket, cluster, load)


def fill(cluster, megabytes, seconds):
    """One topic, until the disks have let go of nearly all of it. Returns the client and each message's time."""
    client = pulsar.Client(cluster.url, logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error))
    producer, began, times = client.create_producer("log", batching_enabled=False), time.time(), []
    for index in range(10 * megabytes):
        time.sleep(max(0.002, began + seconds * index / (10 * megabytes) - time.time()))
        times.append(int(1000 * time.time()))
        producer.send(index.to_bytes(4) + os.urandom(99_996))
    has_left = wait_until(lambda: cluster.metric("storage_generations", "storage") <= 9, 60)
    require(has_left, "the disks still have the history")
    return client, times


def bytes_in_files(cluster, *nodes):
    """What these storage nodes have on their disks, apart from their journals. It is infinite while files are being deleted."""
    files = [file for node in nodes for file in cluster.data(node).rglob("*") if "journal" not in str(file)]
    try:
        return sum(file.stat().st_blocks * 512 for file in files)
    except FileNotFoundError:
        return float("inf")


def history_is_read_and_sought(folder):
    """It reports the speeds, and judges only the answers."""
    with archiving(folder, "merge_above_generations=4", shards=1) as (bucket, cluster):
        client, times = fill(cluster, 600, 40)
        cluster.kill("broker")
        cluster.up("broker")
        reader, slowest = client.create_reader("log", pulsar.MessageId.latest, receiver_queue_size=100), 0.0
        for index in random.Random(1).sample(range(len(times)), 5):
            began = time.monotonic()
            reader.seek(times[index])
            if (found := int.from_bytes(reader.read_next(30_000).data()[:4])) != index:
                return False, f"a seek for message {index} found {found}"
            slowest = max(slowest, time.monotonic() - began)
        reader.close()
        cluster.kill("broker")
        cluster.up("broker")
        reader, began = client.create_reader("log", pulsar.MessageId.earliest), time.monotonic()
        read = [int.from_bytes(reader.read_next(30_000).data()[:4]) for _ in times]
        speed = len(times) / 10 / (time.monotonic() - began)
        require(bucket.paths("GET", "/indexes/"), "no index was read")
        return read == list(range(len(times))), f"the slowest seek took {slowest:.2f} s, and one reader got {speed:.0f} MB/s"


def feeds_take_turns(folder):
    """The same on a lane so small that its cache has the rows of only a few of the feed's partitions."""
    return feed_is_fetched_once(folder, 800, 16, f"memory_bytes={256 << 20}")


def feed_is_fetched_once(folder, megabytes=200, shards=2, *more):
    """A service starts when all of its backlog is in the bucket alone, in generations that the lane's cache cannot hold. It
    reports the speed, and judges the bytes."""
    usual = {"MB": megabytes, "SHARDS": shards, "SIZE": 1000}
    megabytes, shards, size = (int(os.environ.get(name, value)) for name, value in usual.items())
    with Bucket(Path(folder, "s3")) as bucket:
        settings = f"bucket={bucket.url}", "bucket_seconds=3600", "generations_on_disk=0", *more
        shape = {"meta": 1, "storage": 3, "brokers": 1, "shards": shards, "threads": 1}
        with Cluster(Path(folder, "cluster"), 7000, *(f"broker:{each}" for each in settings), **shape) as cluster:
            cluster.up()
            require(*ledgerline("feeds", "create", "public/default/v-*", "--dir", cluster.folder))
            client = pulsar.Client(cluster.url, logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error))
            client.subscribe("public/default/v-*", "billing", initial_position=pulsar.InitialPosition.Earliest).close()
            count = megabytes * 10**6 // size
            fleet = "--topics", min(1000 * shards, 4000), "--topic-prefix", "v", "--message-bytes", size, "--no-subscriptions"
            require(cluster.load(*fleet, "--backlog-mb", megabytes, "--rate", 1, "--duration", 1).wait() == 0, "the fleet could not publish")
            config = cluster.folder / "broker-0/config.toml"
            config.write_text(config.read_text().replace("bucket_seconds = 3600", "bucket_seconds = 2"))
            cluster.kill("broker")
            cluster.up("broker")
            require(wait_until(lambda: bytes_in_files(cluster, "storage-0") < megabytes * 10**6 / 10, 200, 1), "the disks still have the history")
            bucket.ranges.clear()
            consumer = client.subscribe("public/default/v-*", "billing", pulsar.ConsumerType.Failover)
            seen = {consumer.receive(60_000).data() for _ in range(count)}
            seconds, fetched = time.monotonic() - bucket.ranges[0][0], sum(size for _, size in bucket.ranges)
            times = fetched / (count * size)
            said = f"{len(seen)} of {count} messages at {megabytes / seconds:.0f} MB/s; {len(bucket.ranges)} requests fetched {times:.2f} times their size"
            return len(seen) == count and 0.9 < times < 1.3, said


def lost_node_has_no_history_to_repair(folder):
    with archiving(folder, shards=1) as (bucket, cluster):
        fill(cluster, 100, 10)
        # That may leave the last generation, of 20 MB, on the disks, and repair would rightly copy it. It rolls in two seconds.
        time.sleep(4)
        # The generation with the shard's snapshot stays too, and may be closed. So messages are counted, and not generations.
        held = lambda: bytes_in_files(cluster, *cluster.names("storage")) + cluster.metric("storage_buffered_bytes", "storage")
        require(wait_until(lambda: held() < 10**6, 90), "messages stay on the disks")
        lost = max(cluster.names("storage"), key=lambda name: cluster.metric("storage_generations", name))
        cluster.kill(lost)
        cluster.replace_disk(lost)
        began = time.monotonic()
        cluster.up(lost)
        is_whole = wait_until(lambda: ledgerline("cluster", "verify", "--dir", cluster.folder)[0], 60)
        seconds, copied = time.monotonic() - began, cluster.metric("storage_pulled_bytes_total", "storage")
        is_whole = is_whole and ledgerline("cluster", "verify", "--dir", cluster.folder, "--bucket", bucket.url)[0]
        return is_whole and copied < 10e6, f"whole: {is_whole}, after {seconds:.1f} s and {copied:.0f} bytes of repair"


def retention_empties_the_bucket(folder):
    with archiving(folder, "bucket_keep_seconds=2", retention="--age=5s", shards=1) as (bucket, cluster):
        fill(cluster, 10, 6)
        first = min(bucket.paths("PUT", ".head"))
        require(bucket.has(first.partition("/shards/")[0]), "the server does not show the cluster's folder")
        is_gone = wait_until(lambda: not bucket.has(first), 120)
        is_whole, said = ledgerline("cluster", "verify", "--dir", cluster.folder, "--bucket", bucket.url)
        return is_gone and is_whole, f"{first} is gone: {is_gone}; {said.splitlines()[-1]}"


def full_disks_give_up_what_is_archived(folder):
    """The disks are to keep more generations than they have room for."""
    bucket = Path(folder, "bucket")
    bucket.mkdir()
    brokers = f"broker:bucket=file://{bucket}", "broker:bucket_seconds=2", "broker:generations_on_disk=1000"
    disks = "storage:capacity_bytes=64000000", "storage:reserve_bytes=16000000", "storage:journal_bytes=8388608"
    with Cluster(Path(folder, "cluster"), 7000, *brokers, *disks, meta=1, storage=3, brokers=1, shards=1, threads=1) as cluster:
        cluster.up()
        require(*ledgerline("retention", "set", "public/default", "--age=1d", "--dir", cluster.folder))
        client, sent = pulsar.Client(cluster.url, logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error)), []

        def has_sent_all():
            with contextlib.suppress(pulsar.PulsarException), contextlib.closing(client.create_producer("log", batching_enabled=False)) as producer:
                while len(sent) < 80:
                    sent.append(producer.send(os.urandom(1_000_000)))
            return len(sent) == 80

        return wait_until(has_sent_all, 150), f"{len(sent)} of 80 MB went through disks of 64"


def copy_of_the_cluster_deletes_nothing(folder):
    """The original and a copy of its disks run in turns, and give the same numbers to different generations."""
    with archiving(folder, "bucket_keep_seconds=1", shards=1) as (bucket, cluster):

        def swap_disks(saved_as, taken_from):
            cluster.kill()
            for name in cluster.names("meta", "storage"):
                shutil.copytree(cluster.data(name), Path(folder, saved_as, name))
                cluster.replace_disk(name, Path(folder, taken_from, name))
            cluster.up()

        def publish_for(uploads):
            sent, goal = [], len(bucket.paths("PUT", ".head")) + uploads
            while len(bucket.paths("PUT", ".head")) < goal:
                sent += cluster.publish([("log", f"{goal}-{len(sent)}")])
            return sent

        sent = publish_for(1)
        swap_disks("copy", "copy")
        sent += publish_for(6)
        swap_disks("original", "copy")
        publish_for(16)
        swap_disks("spent", "original")
        is_whole, said = ledgerline("cluster", "verify", "--dir", cluster.folder, "--bucket", bucket.url)
        read, _ = cluster.read("log")
        return read == sent and "In the bucket" not in said, f"{len(read)} of {len(sent)} were read; whole: {is_whole}"


CASES = by_name(
    *waits.ALL,
    bucket_is_down,
    uploader_is_killed,
    history_is_read_and_sought,
    feed_is_fetched_once,
    feeds_take_turns,
    lost_node_has_no_history_to_repair,
    retention_empties_the_bucket,
    full_disks_give_up_what_is_archived,
    copy_of_the_cluster_deletes_nothing,
)
