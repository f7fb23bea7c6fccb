"""A view of a compacted topic is exact, or its reader gets an error."""

import contextlib

import pulsar
from harness import CONTROL, by_name, require, wait_until
from members import EARLIEST, Cluster, stock_client
from subscribers import drive

JAVA = ["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off"]
NAMESPACE = "namespaces/public/default"
TOPIC = "persistent/public/default/positions"
NOTHING = {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0}
TRUCKS = {f"truck-{number}": b"here" for number in range(20)}


def keep_only_keys(cluster, threshold):
    cluster.must("PUT", f"{NAMESPACE}/compactionThreshold", threshold)
    cluster.must("POST", f"{NAMESPACE}/retention", NOTHING)


def compact(cluster):
    cluster.must("PUT", f"{TOPIC}/compaction")
    require(wait_until(lambda: cluster.must("GET", f"{TOPIC}/compaction")["status"] == "SUCCESS", 120), "the compaction does not end")


def await_empty_log(cluster, topic=TOPIC):
    require(wait_until(lambda: cluster.must("GET", f"{topic}/internalStats")["numberOfEntries"] == 0, 120), "retention takes nothing")


def cut(cluster):
    compact(cluster)
    keep_only_keys(cluster, 0)
    await_empty_log(cluster)


def await_looks(cluster, client):
    """Returns once retention has had its chance. It has then emptied another topic of the only shard twice."""
    for _ in range(2):
        client.create_producer("witness").send(b"gone")
        await_empty_log(cluster, "persistent/public/default/witness")


@contextlib.contextmanager
def site(folder):
    with Cluster(folder, "broker:threads=2", meta=1, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        yield cluster, stock_client(cluster.url)


def write(client, positions):
    producer = client.create_producer("positions")
    return [producer.send(position, partition_key=truck) for truck, position in positions.items()]


def routing(client):
    return client.subscribe("positions", "routing", is_read_compacted=True, **EARLIEST)


def fold(client, view, receive, acknowledge=lambda _: None):
    """Brings a view up to date. The end is a message without a key, which no table has."""
    client.create_producer("positions").send(b"end")
    while True:
        message = receive(60_000)
        acknowledge(message)
        if not message.partition_key():
            return {truck: position for truck, position in view.items() if position}
        view[message.partition_key()] = message.data()


def prepared_subscription_has_the_table(folder):
    with site(folder) as (cluster, client):
        write(client, TRUCKS)
        cut(cluster)
        if not CONTROL:
            require(*cluster.command("subscriptions", "create", "--earliest", "positions", "routing"))
        view = fold(client, {}, routing(client).receive)
        return view == TRUCKS, f"the view has {len(view)} of {len(TRUCKS)} trucks"


def plain_consumer_acks_no_row(folder):
    with site(folder) as (cluster, client):
        write(client, TRUCKS)
        cut(cluster)
        routing(client).close()
        with contextlib.suppress(pulsar.NotAllowedError):
            client.subscribe("positions", "routing", is_read_compacted=bool(CONTROL)).close()
        view = fold(client, {}, routing(client).receive)
        return view == TRUCKS, f"the view has {len(view)} of {len(TRUCKS)} trucks"


def view_outlives_a_time_to_live(folder):
    with site(folder) as (cluster, client):
        write(client, {"moved": b"old", "sold": b"old"})
        compact(cluster)
        consumer = routing(client)
        view = fold(client, {}, consumer.receive, consumer.acknowledge)
        consumer.close()
        cluster.must("PUT", f"{TOPIC}/subscription/plain")
        write(client, {"moved": b"new", "sold": b""})
        compact(cluster)
        if not CONTROL:
            cluster.must("POST", f"{NAMESPACE}/messageTTL", 1)
            has_expired = wait_until(lambda: cluster.must("GET", f"{TOPIC}/stats")["subscriptions"]["plain"]["msgBacklog"] == 0, 120)
            require(has_expired, "nothing expires")
        view = fold(client, view, routing(client).receive)
        return view == {"moved": b"new"}, f"the view is {view}"


def saved_view_meets_a_deletion_or_an_error(folder):
    with site(folder) as (cluster, client):
        saved = write(client, {"sold": b"here"})[0]
        write(client, {"sold": b"moved" if CONTROL else b""})
        views = []
        for step in (compact, cut):
            step(cluster)
            with contextlib.suppress(pulsar.NotAllowedError):
                reader = client.create_reader("positions", saved, is_read_compacted=True)
                views.append(fold(client, {"sold": b"here"}, reader.read_next))
                reader.close()
        return views == ([{"sold": b"moved"}] * 2 if CONTROL else [{}]), f"the views that were not refused are {views}"


def zeros_are_compacted(folder):
    with site(folder) as (cluster, client):
        codec = pulsar.CompressionType.LZ4 if CONTROL else pulsar.CompressionType.ZSTD
        producer = client.create_producer("positions", compression_type=codec, batching_enabled=True, batching_max_publish_delay_ms=60_000)
        for truck in "ab":
            producer.send_async(bytes(60_000), None, partition_key=truck)
        producer.flush()
        write(client, {"a": b"", "b": b"", "c": b"here"})
        compact(cluster)
        rows = cluster.must("GET", f"{TOPIC}/compaction")["tableMessages"]
        return rows == 1, f"the table has {rows} messages for one key"


def growth_keeps_the_table_exact(folder):
    """It is refused. If it is forced, the new partition keeps its keys like the others."""
    with site(folder) as (cluster, client):
        cluster.must("PUT", f"{TOPIC}/partitions", 3 if CONTROL else 2)
        write(client, TRUCKS)
        compact(cluster)
        has_grown, said = cluster.command("topics", "grow", "positions", "3")
        if not has_grown:
            require(*cluster.command("topics", "grow", "positions", "3", "--force"))
        client.create_producer("positions-partition-2").send(b"here", partition_key="new")
        keep_only_keys(cluster, 0)
        await_looks(cluster, client)
        is_kept = client.create_reader("positions-partition-2", pulsar.MessageId.earliest, is_read_compacted=True).has_message_available()
        return is_kept and has_grown == bool(CONTROL), f"the new key is kept: {is_kept}, and the first growth said {said!r}"


def in_java(folder, name):
    with site(folder) as (cluster, client):

        def expire():
            cluster.must("POST", f"{NAMESPACE}/messageTTL", 1)
            keep_only_keys(cluster, 0)
            cluster.must("PUT", "persistent/public/default/witness/subscription/plain")
            await_looks(cluster, client)

        def retire():
            cluster.must("POST", "persistent/public/default/witness/retention", NOTHING)
            await_looks(cluster, client)

        client.create_producer("witness")
        actions = {"compact": lambda: compact(cluster), "cut": lambda: cut(cluster), "expire": expire, "retire": retire}
        if CONTROL:
            actions |= dict.fromkeys(["cut", "expire", "retire"], lambda: None)
        return drive([*JAVA, "ExactViews", name, cluster.url], actions)


def slow_view_meets_a_deletion(folder):
    return in_java(folder, "slow")


def rollback_reaches_the_table(folder):
    return in_java(folder, "rollback")


def seek_finds_a_retired_last_row(folder):
    return in_java(folder, "seek")


CASES = by_name(
    prepared_subscription_has_the_table,
    plain_consumer_acks_no_row,
    view_outlives_a_time_to_live,
    saved_view_meets_a_deletion_or_an_error,
    zeros_are_compacted,
    growth_keeps_the_table_exact,
    slow_view_meets_a_deletion,
    rollback_reaches_the_table,
    seek_finds_a_retired_last_row,
)
