"""Cases about compaction, with stock clients. Each writes and deletes positions, and holds its table views and readers against a model."""

import collections
import itertools
import random
import sys
import threading
import zlib

import exactness
import leftovers
import pulsar
import wire
from exactness import TOPIC, compact, keep_only_keys
from harness import CONTROL, PROGRAMS, by_name, ledgerline, require, wait_until
from members import EARLIEST, Cluster, stock_client
from subscribers import drive

SECONDS = 900
JAVA = [*exactness.JAVA, "Positions"]
GO = [PROGRAMS / "go-compaction"]
REPORTING_A_CRASH = ["sh", "-c", '"$@"; [ $? != 139 ] || echo BROKEN a segmentation fault ended its process', "sh"]
PYTHON = [*REPORTING_A_CRASH, sys.executable, __file__.replace("cases.py", "positions.py")]


def cluster_of(folder, brokers):
    return Cluster(folder, "broker:threads=2", "broker:balance=false", meta=1, storage=3, brokers=brokers, shards=4)


def in_steps(folder, program, name):
    """Each round is compacted. In the second the broker is killed afterwards, and in the third as soon as that has begun."""
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        keep_only_keys(cluster, 1 << 30)
        rounds = itertools.count(1)

        def after_round():
            number = next(rounds)
            if number == 3:
                cluster.must("PUT", f"{TOPIC}/compaction")
            else:
                compact(cluster)
            if number > 1 and not CONTROL:
                cluster.kill("broker")
                cluster.up("broker")

        actions = {"compact": lambda: compact(cluster), "round": after_round, "calm": lambda: None, "storm": lambda: None}
        return drive([*program, name, cluster.url, "3"], actions)


def at_random(folder, program, name="views"):
    """The threshold begins the passes, and nodes are killed at any moment at which the client has not asked for calm."""
    with cluster_of(folder, brokers=3) as cluster:
        cluster.up()
        keep_only_keys(cluster, 1)
        dice, is_over, kills = random.Random(), threading.Event(), collections.Counter()
        calm = threading.Semaphore()

        def strike():
            while not is_over.wait(dice.uniform(0.2, 2)) and not CONTROL:
                role = dice.choice(["broker", "broker", "broker", "storage"])
                node = dice.choice(cluster.names(role))
                with calm:
                    cluster.kill(node)
                is_over.wait(dice.uniform(0, 1))
                cluster.up(node)
                kills[role] += 1

        def begin():
            compact(cluster)
            striker.start()

        striker = threading.Thread(target=strike, daemon=True)
        actions = {"compact": begin, "round": lambda: is_over.wait(dice.uniform(0, 1)), "calm": calm.acquire, "storm": calm.release}
        is_right, seen = drive([*program, name, cluster.url, "60"], actions)
        is_over.set()
        calm.release()
        striker.join()
        return is_right, f"{seen}, through kills of {dict(kills)}"


def java_views_equal_a_model(folder):
    return in_steps(folder, JAVA, "views")


def go_views_equal_a_model(folder):
    return in_steps(folder, GO, "views")


def python_views_equal_a_model(folder):
    return in_steps(folder, PYTHON, "views")


def java_consumer_acks_a_table(folder):
    return in_steps(folder, JAVA, "consumer")


def java_views_through_kills(folder):
    return at_random(folder, JAVA)


def go_views_through_kills(folder):
    return at_random(folder, GO)


def python_views_through_kills(folder):
    return at_random(folder, PYTHON)


def python_readers_through_kills(folder):
    """The same, with views that the application folds from a reader."""
    return at_random(folder, PYTHON, "readers")


def a_parked_truck_outlives_the_retention(folder):
    """In a partitioned topic, by the command line. Then etcd is lost, and rebuilt."""
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        cluster.must("PUT", f"{TOPIC}/partitions", 3)
        client, parked = stock_client(cluster.url), {f"truck-{number}": b"depot" for number in range(20)}
        producer = client.create_producer("positions")
        for position, truck in itertools.product([b"road", b"depot"], parked):
            producer.send(position, partition_key=truck)
        before = cluster.must("GET", f"{TOPIC}/compaction")["status"]
        said = ledgerline("topics", "compact", "positions", "--dir", cluster.folder, seconds=120)
        keep_only_keys(cluster, 0)
        is_empty = wait_until(lambda: cluster.must("GET", f"{TOPIC}/partitioned-stats")["storageSize"] == 0, 120)
        cluster.kill()
        cluster.replace_disk("meta-0")
        require(*cluster.command("cluster", "rebuild-metadata", "--yes", seconds=200))
        client, read = stock_client(cluster.url), []
        for partition in range(3):
            reader = client.create_reader(f"positions-partition-{partition}", pulsar.MessageId.earliest, is_read_compacted=True)
            while reader.has_message_available():
                message = reader.read_next()
                read.append((message.partition_key(), message.data()))
        is_right = before == "NOT_RUN" and "SUCCESS" in str(said) and is_empty and sorted(read) == sorted(parked.items())
        return is_right, f"{len(read)} positions were read, the log is empty: {is_empty}, and the command said {said!r}"


def java_uses_every_way_to_read(folder):
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        return drive([*JAVA[:-1], "CompactedWays", cluster.url, cluster.nodes["broker-0"]["ready_url"].removesuffix("/ready")], {})


def python_acks_a_thinned_batch(folder):
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        client = stock_client(cluster.url)
        producer = client.create_producer("positions", batching_enabled=True, batching_max_publish_delay_ms=60_000)
        for position in (b"road", b"depot"):
            producer.send_async(position, None, partition_key="truck")
        producer.flush()
        compact(cluster)
        client.create_producer("positions").send(b"end")
        firsts = []
        for _ in range(2):
            consumer = client.subscribe("positions", "routing", is_read_compacted=True, batch_index_ack_enabled=bool(CONTROL), **EARLIEST)
            message = consumer.receive()
            firsts.append(message.data())
            consumer.acknowledge(message)
            consumer.close()
        return firsts == [b"depot", b"end"], f"two consumers began with {firsts}"


def go_views_a_bare_tombstone(folder):
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        return drive([*GO, "tombstone", cluster.url, "0"], {})


def reset_into_a_batch_of_the_table(folder):
    """An operator resets a subscription to message 3 of a batch of 10, which a peek no longer shows."""
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        client, ids = stock_client(cluster.url), []
        producer = client.create_producer("positions", batching_enabled=True, batching_max_publish_delay_ms=600_000)
        for number in range(10):
            producer.send_async(b"%d" % number, lambda _, id: ids.append((id.ledger_id(), id.entry_id())), partition_key=str(number))
        producer.flush()
        compact(cluster)
        subscribe = lambda: client.subscribe("positions", "billing", is_read_compacted=True, batch_index_ack_enabled=True, **EARLIEST)
        consumer = subscribe()
        consumer.acknowledge_cumulative([consumer.receive(60_000) for _ in range(10)][-1])
        consumer.close()
        if not CONTROL:
            keep_only_keys(cluster, 1 << 30)
            require(wait_until(lambda: cluster.must("GET", f"{TOPIC}/internalStats")["numberOfEntries"] == 0, 120), "the log is kept")
        cluster.must("POST", f"{TOPIC}/subscription/billing/resetcursor", {"ledgerId": ids[3][0], "entryId": ids[3][1], "batchIndex": 3})
        client.create_producer("positions").send(b"end", partition_key="end")
        consumer = subscribe()
        got = [int(data) for data in iter(lambda: consumer.receive(60_000).data(), b"end")]
        return got[-7:] == list(range(3, 10)), f"billing got {got}"


def python_reads_a_zlib_tombstone(folder):
    """A scripted consumer shows that the broker sends all three messages. The control compresses with LZ4."""
    with cluster_of(folder, brokers=1) as cluster:
        cluster.up()
        leftovers.keep_all(cluster, "default")
        client = stock_client(cluster.url)
        compression = pulsar.CompressionType.LZ4 if CONTROL else pulsar.CompressionType.ZLib
        producer = client.create_producer("positions", compression_type=compression, batching_enabled=False)
        for key, value in ("truck", b"here"), ("truck", b""), ("end", b"end"):
            producer.send(value, partition_key=key)
        with leftovers.connect(cluster) as witness:
            witness.expect(wire.SUCCESS, wire.subscription(leftovers.NAME, "witness"))
            sent = witness.consume(3, 3)
        require(CONTROL or list(map(zlib.decompress, sent)) == [b"here", b"", b"end"], f"the broker sent {sent}")
        reader = client.create_reader("positions", pulsar.MessageId.earliest)
        got = list(iter(lambda: reader.read_next(60_000).data(), b"end"))
        return got == [b"here", b""], f"the reader got {len(got)} of 2 messages"


CASES = exactness.CASES | leftovers.CASES | by_name(
    python_reads_a_zlib_tombstone,
    java_uses_every_way_to_read,
    python_acks_a_thinned_batch,
    go_views_a_bare_tombstone,
    java_views_equal_a_model,
    go_views_equal_a_model,
    python_views_equal_a_model,
    java_consumer_acks_a_table,
    java_views_through_kills,
    go_views_through_kills,
    python_views_through_kills,
    python_readers_through_kills,
    a_parked_truck_outlives_the_retention,
    reset_into_a_batch_of_the_table,
)
