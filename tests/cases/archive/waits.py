"""What waits for a bucket that is down or has lost objects, although it needs none of them, and what merged history forgets."""

import contextlib
import random
import time

import pulsar
import wire
from bucket import Bucket
from harness import CONTROL, require, wait_until
from members import EARLIEST, Cluster, drain, make_namespace, stock_client

MERGING = "generations_on_disk=0", "merge_above_generations=2"


@contextlib.contextmanager
def one_shard(folder, url, *settings):
    """It rolls every second."""
    settings = [f"broker:{each}" for each in (f"bucket={url}", "bucket_seconds=1", "threads=1", *settings)]
    with Cluster(folder, *settings, meta=1, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        yield cluster


def directory(folder):
    (folder / "bucket").mkdir()
    return f"file://{folder}/bucket"


def take_over(cluster):
    cluster.kill("broker")
    cluster.up("broker")


def await_merges(cluster, producer, count):
    has_merged = lambda: producer.send(b"tick") and (cluster.metric("broker_merges_total", "broker") or 0) >= count
    require(wait_until(has_merged, 90, 0.4), "too little was merged")


def resend_loses_its_id(folder):
    """A message is merged, its shard changes hands, and retention deletes it with three later ledgers."""
    scan = wire.message("truck-7", 0, b"scan")

    def receipt(epoch):
        with wire.Connection(cluster.nodes["broker-0"]["ports"][0]) as connection:
            connection.attach("scans", "truck-7", epoch)
            stored = wire.decode(connection.publish([scan])[0].fields[3])
            return ":".join(str(number - (number >> 63 << 64)) for number in (stored[1], stored[2]))

    with one_shard(folder, directory(folder), *MERGING) as cluster:
        first, client = receipt(0), stock_client(cluster.url)
        other = client.create_producer("scans")
        for _ in range(3):
            time.sleep(1.2)
            other.send(b"later")
        other.close()
        await_merges(cluster, client.create_producer("busy"), 3)
        client.close()
        if not CONTROL:
            take_over(cluster)
        require(*cluster.command("retention", "set", "public/default", "--age", "3s"))
        is_empty = lambda: not cluster.must("GET", "persistent/public/default/scans/internalStats")["ledgers"]
        require(wait_until(is_empty, 90, 1), "retention deleted nothing")
        again = receipt(1)
        return again == first, f"the resend's receipt has the ID {again}, and the first one had {first}"


def outage_stalls_a_returning_producer(folder):
    """A producer that sends once a second has nothing to resend, but its earlier sends are in merged history."""
    with Bucket(folder / "s3") as bucket, one_shard(folder, bucket.url, "generations_on_disk=1", "merge_above_generations=2") as cluster:
        client = stock_client(cluster.url)
        truck = client.create_producer("van-1", send_timeout_millis=0)
        for number in range(12):
            truck.send(b"position %d" % number)
            time.sleep(1)
        await_merges(cluster, client.create_producer("busy"), 2)
        bucket.is_down = not CONTROL
        time.sleep(3)
        take_over(cluster)
        stock_client(cluster.url).create_producer("van-1").send(b"from a new producer")
        truck.send(b"after the takeover")
        cluster.must("PUT", "persistent/public/default/van-1/unload")
        began = time.monotonic()
        truck.send(b"after a reconnection")
        seconds = time.monotonic() - began
        return seconds < 10, f"its send after a reconnection took {seconds:.0f} s"


def outage_stops_backlogs_on_the_disks(folder):
    """A service is far behind on 300 topics while the bucket is down. Another tenant's backlog is on the disks."""
    depots = [f"depot-{number}" for number in range(300)]
    with Bucket(folder / "s3") as bucket, one_shard(folder, bucket.url, "generations_on_disk=0") as cluster:
        make_namespace(cluster)
        client = stock_client(cluster.url)
        client.subscribe("t/n/alerts", "pager").close()
        for depot in depots:
            producer = client.create_producer(depot)
            for _ in range(3):
                producer.send(bytes(128_000))
            producer.close()
        filler = client.create_producer("filler")
        for _ in range(20):
            filler.send(b"tick")
            time.sleep(1)
        bucket.is_down = not CONTROL
        alerts = client.create_producer("t/n/alerts")
        for _ in range(100):
            alerts.send(bytes(10_000))
        client.close()
        take_over(cluster)
        billing = stock_client(cluster.url)
        behind = [billing.subscribe(depot, "billing", receiver_queue_size=100, **EARLIEST) for depot in depots]
        time.sleep(3)
        count = len(drain(stock_client(cluster.url).subscribe("t/n/alerts", "pager"), 30, 100))
        return count == 100, f"another tenant got {count} of its 100 newest messages beside {len(behind)} subscriptions that are behind"


def feed_stalls_after_an_accepted_loss(folder):
    """The bucket loses every second head of some merged generations, which rolled under load. The control loses their packs."""
    url, chance = directory(folder), random.Random(1)
    with one_shard(folder, url, *MERGING, "roll_bytes=600000") as cluster:
        require(*cluster.command("feeds", "create", "public/default/van-*"))
        client = stock_client(cluster.url)
        client.subscribe("van-*", "billing", **EARLIEST).close()
        vans = [client.create_producer(f"van-{number}", send_timeout_millis=0, block_if_queue_full=True) for number in range(20)]
        for _ in range(100):
            for van in chance.choices(vans, k=40):
                van.send_async(bytes(100_000), None)
            time.sleep(0.1)
        for van in vans:
            van.flush()
        await_merges(cluster, vans[0], 8)
        for text in [b"tick"] * 25 + [b"end"]:
            time.sleep(0.4)
            vans[0].send(text)
        client.close()
        heads = sorted(folder.glob("bucket/*/shards/0/0/*.head"), key=lambda head: int(head.name.partition(".")[0]))
        for head in heads[3:-12:2]:
            for lost in head.parent.glob(f"{head.stem}.pack*") if CONTROL else [head]:
                lost.unlink()
        take_over(cluster)
        require(*cluster.command("cluster", "accept-loss", "--bucket", url, "--yes"))
        consumer, count = stock_client(cluster.url).subscribe("van-*", "billing"), 0
        with contextlib.suppress(pulsar.Timeout):
            while consumer.receive(30_000).data() != b"end":
                count += 1
            return True, f"the feed reached its end after {count} messages"
        return False, f"the feed stands still after {count} messages"


ALL = resend_loses_its_id, outage_stalls_a_returning_producer, outage_stops_backlogs_on_the_disks, feed_stalls_after_an_accepted_loss
