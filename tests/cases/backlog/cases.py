"""Cases about what a subscription has not acked: its size, its limit, and what is dropped from it."""

import contextlib
import os
import time
from datetime import timedelta

import drops
import pulsar
from harness import CONTROL, by_name, http, require, wait_until
from members import drain, make_namespace, small_cluster, stock_client

SECONDS = 200
TOPIC = "t/n/events"
SHARED = {"consumer_type": pulsar.ConsumerType.Shared}
# A broker applies the limits this often.
LOOK_SECONDS = 5


@contextlib.contextmanager
def namespace(folder, **policies):
    with small_cluster(folder) as cluster:
        cluster.up()
        make_namespace(cluster)
        for name, policy in policies.items():
            cluster.must("POST", f"namespaces/t/n/{name}", policy)
        yield cluster, stock_client(cluster.url)


def stats(cluster):
    return cluster.must("GET", f"persistent/{TOPIC}/stats")


def take(consumer, count):
    for _ in range(count):
        consumer.acknowledge(consumer.receive(20_000))


def is_acked_but(cluster, entries):
    return wait_until(lambda: stats(cluster)["subscriptions"]["billing"]["msgBacklog"] <= entries, 20)


def delayed_among_acked(folder, policy):
    """One delayed message waits while many times the limit are published and acked, over several looks."""
    limit = (500 if CONTROL else 2) << 20
    with namespace(folder, backlogQuota={"limitSize": limit, "policy": policy}) as (cluster, client):
        consumer = client.subscribe(TOPIC, "billing", **SHARED)
        producer = client.create_producer(TOPIC, send_timeout_millis=10_000, batching_enabled=False)
        due = time.time() + 7 * LOOK_SECONDS
        producer.send(b"reminder", deliver_at=int(due * 1000))
        largest = 0
        while time.time() < due - 2 * LOOK_SECONDS:
            try:
                for _ in range(30):
                    producer.send(os.urandom(30_000))
            except pulsar.PulsarException as error:
                return False, f"the producer met {error}, although backlogSize was {largest:,} at most"
            take(consumer, 30)
            require(is_acked_but(cluster, 1), "the acks did not arrive")
            largest = max(largest, stats(cluster)["backlogSize"])
        late = drain(consumer, int(due - time.time()) + LOOK_SECONDS, most=1)
        return late == ["reminder"], f"backlogSize was {largest:,} at most, of {limit:,}, and then came {late}"


def evicting_limit_spares_a_delayed_message(folder):
    return delayed_among_acked(folder, "consumer_backlog_eviction")


def holding_limit_counts_only_what_is_unacked(folder):
    return delayed_among_acked(folder, "producer_request_hold")


def uneven_sizes(folder):
    """Ten large messages are unacked behind many small ones."""
    with namespace(folder) as (cluster, client):
        consumer = client.subscribe(TOPIC, "billing")
        producer = client.create_producer(TOPIC, batching_enabled=False, block_if_queue_full=True)
        small = 1 if CONTROL else 5_000
        for _ in range(small):
            producer.send_async(os.urandom(1_000_000 if CONTROL else 10), None)
        for _ in range(10):
            producer.send(os.urandom(1_000_000))
        take(consumer, small)
        consumer.close()
        shown = [stats(cluster)["backlogSize"]]
        cluster.kill("broker")
        cluster.up("broker")
        shown.append(stats(cluster)["backlogSize"])
        is_right = all(10_000_000 <= size < 10_010_000 for size in shown)
        return is_right, f"10 MB are shown as {shown}, before and after a crash"


def compressed_batch_expires(folder):
    """A thousand tiny messages expire in one compressed batch, and single ones remain."""
    with namespace(folder, messageTTL=4 * LOOK_SECONDS) as (cluster, client):
        client.subscribe(TOPIC, "billing").close()
        zstd = pulsar.CompressionType.ZSTD
        batching = client.create_producer(TOPIC, batching_enabled=not CONTROL, compression_type=zstd, block_if_queue_full=True)
        single = client.create_producer(TOPIC, batching_enabled=False)
        for number in range(1000):
            batching.send_async(b"scan %d" % number, None)
        batching.flush()
        time.sleep(2 * LOOK_SECONDS)
        for _ in range(40):
            single.send(b"scan")
        require(wait_until(lambda: is_acked_but(cluster, 40), 60), "nothing expired")
        billing = stats(cluster)["subscriptions"]["billing"]
        left, counted, shown = billing["msgBacklog"], billing["droppedMessages"]["expired"], billing["backlogMessages"]
        return (counted, shown) == (1040 - left, left), f"{left} of 1040 are left; {counted} drops are counted, and {shown} shown"


def expiry_leaves_a_trace(folder):
    with namespace(folder, messageTTL=3) as (cluster, client):
        consumer = client.subscribe(TOPIC, "billing", **SHARED)
        producer = client.create_producer(TOPIC)
        for _ in range(137):
            producer.send(b"timer", deliver_after=timedelta(seconds=0 if CONTROL else 60))
        if CONTROL:
            return len(drain(consumer)) == 137, "nothing expired"
        require(is_acked_but(cluster, 0), "nothing expired")
        series = 'dropped_messages_total{namespace="t/n",subscription="billing",reason="expired"} 137'
        traces = {
            "the statistics": stats(cluster)["subscriptions"]["billing"].get("totalMsgExpired") == 137,
            "the metrics": wait_until(lambda: series in http(cluster.nodes["broker-0"]["metrics_url"])[1], 5),
            "the log": wait_until(lambda: "expired" in (cluster.folder / "broker-0.log").read_text(), 5),
        }
        return all(traces.values()), f"137 expired messages show in {[name for name in traces if traces[name]]}"


def rewind_beyond_the_time_to_live(folder):
    retention = {"retentionTimeInMinutes": 60, "retentionSizeInMB": -1}
    with namespace(folder, retention=retention, messageTTL=600 if CONTROL else 5) as (cluster, client):
        consumer, producer = client.subscribe(TOPIC, "billing"), client.create_producer(TOPIC)
        for _ in range(100):
            producer.send(b"event")
            take(consumer, 1)
        consumer.close()
        time.sleep(8)
        status, reason = cluster.admin("POST", f"persistent/{TOPIC}/subscription/billing/resetcursor/1")
        replayed = len(drain(client.subscribe(TOPIC, "billing")))
        is_right = replayed == 100 if status == 204 else "time to live" in reason
        return is_right, f"the rewind answered {status}, and {replayed} of 100 retained messages came"


def rewind_beyond_an_evicting_limit(folder):
    quota = {"limitSize": (500 if CONTROL else 2) << 20, "policy": "consumer_backlog_eviction"}
    with namespace(folder, backlogQuota=quota) as (cluster, client):
        consumer, producer = client.subscribe(TOPIC, "billing"), client.create_producer(TOPIC)
        for _ in range(3):
            for _ in range(25):
                producer.send(os.urandom(100_000))
                take(consumer, 1)
            time.sleep(LOOK_SECONDS + 1)
        consumer.close()
        status, reason = cluster.admin("POST", f"persistent/{TOPIC}/subscription/billing/resetcursor/1")
        time.sleep(LOOK_SECONDS + 1)
        backlog = stats(cluster)["subscriptions"]["billing"]["msgBacklog"]
        is_right = backlog == 75 if status == 204 else "backlog quota" in reason
        return is_right, f"the rewind answered {status}, and {backlog} of 75 messages are in the backlog"


def python_survives_a_seek_to_expired_messages(folder):
    """Its client ends the process if two partitions refuse one seek."""
    with namespace(folder, messageTTL=2) as (cluster, client):
        cluster.must("PUT", f"persistent/{TOPIC}/partitions", 2)
        consumer = client.subscribe(TOPIC, "billing")
        for partition in range(2):
            client.create_producer(f"{TOPIC}-partition-{partition}").send(b"event")
            take(consumer, 1)
        time.sleep(LOOK_SECONDS)
        consumer.seek(1)
        late = drain(consumer)
        return not late, f"the seek returned, and {len(late)} expired messages came"


def chunked_messages_weigh_until_they_are_acked(folder):
    with namespace(folder) as (cluster, client):
        cluster.must("PUT", f"persistent/{TOPIC}")
        cluster.must("PUT", f"persistent/{TOPIC}/subscription/billing")
        producer = client.create_producer(TOPIC, batching_enabled=False, chunking_enabled=True)
        for _ in range(3):
            producer.send(b"x" * 5_250_000)

        def figures():
            billing = stats(cluster)["subscriptions"]["billing"]
            return billing["backlogMessages"], billing["backlogSize"]

        seen, consumer = [figures()], client.subscribe(TOPIC, "billing")
        for _ in range(3):
            consumer.receive(20_000)
        consumer.close()
        seen.append(figures())
        cluster.kill("broker")
        cluster.up("broker")
        seen.append(figures())
        return seen == [(3, 15_750_000)] * 3, f"unread, received and after a crash: {seen}"


CASES = drops.CASES | by_name(
    evicting_limit_spares_a_delayed_message,
    holding_limit_counts_only_what_is_unacked,
    uneven_sizes,
    compressed_batch_expires,
    expiry_leaves_a_trace,
    rewind_beyond_the_time_to_live,
    rewind_beyond_an_evicting_limit,
    python_survives_a_seek_to_expired_messages,
    chunked_messages_weigh_until_they_are_acked,
)
