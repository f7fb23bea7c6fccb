"""Cases about subscriptions, readers and deletion."""

import contextlib
import json
import signal
import socket
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pulsar

import servers
import wire
from harness import CONTROL, PROGRAMS, require, wait_until
from subscribers import TOPIC, Cluster, drain, drive, numbers, on_a_site, path_of

SECONDS = 240
CASES = {}
case = on_a_site(CASES)


def java(cluster, name, **actions):
    return drive(["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "TopicCases", name, cluster.url], actions)


def go(cluster, name, **actions):
    return drive([PROGRAMS / "go-topics", name, cluster.url], actions)


@case
def nack_during_subscribe(site):
    """A Failover consumer's nack falls due while storage holds its subscribe up. Control: it falls due afterwards."""
    cluster = Cluster(site)

    def hold():
        port = cluster.http_port_of(cluster.owner())
        cluster.tell(cluster.named("storage"), signal.SIGSTOP)
        cluster.begin_unload(port)

    return java(cluster, "nack-during-subscribe", hold=hold,
                release=lambda: cluster.tell(cluster.named("storage"), signal.SIGCONT))


@case
def java_resumes_at_a_packed_id(site):
    """Readers start at and after offsets from Java's MessageIdUtils, and read while a message is available."""
    return java(Cluster(site), "resumes-at-a-packed-id")


@case
def java_acks_a_packed_id(site):
    """An ID goes through Java's MessageIdUtils and is acked, on a topic and on partitions. Control: the ID itself is acked."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 2)
    return java(cluster, "acks-a-packed-id")


@case
def one_key_shared_consumer_hangs(site):
    """One of two consumers takes nothing while 40,000 messages come, and then goes on. Control: it takes its own at once."""
    cluster, count = Cluster(site), 40_000
    client = cluster.python_client()
    subscribe = lambda name: client.subscribe(TOPIC, "routing", consumer_type=pulsar.ConsumerType.KeyShared, consumer_name=name)
    hung, healthy = subscribe("hung"), subscribe("healthy")
    producer = client.create_producer(TOPIC, block_if_queue_full=True)
    for number in range(count):
        producer.send_async(str(number).encode(), None, partition_key=f"truck-{number % 200}")
    producer.flush()

    def take(consumer):
        numbers = []
        with contextlib.suppress(pulsar.Timeout):
            while message := consumer.receive(5_000):
                numbers.append(int(message.data()))
                consumer.acknowledge(message)
        return numbers

    own = take(hung) if CONTROL else []
    others = take(healthy)
    keys = {number % 200 for number in others}
    is_whole = others == [number for number in range(count) if number % 200 in keys]
    own += take(hung)
    is_correct = is_whole and own == sorted(own) and sorted(own + others) == list(range(count))
    return is_correct, f"the healthy consumer got {len(others)} messages while the other hung, which then got {len(own)}"


@case
def java_checkpoints(site):
    """A sound consumer acks only at checkpoints, which are far apart. Its topic is unloaded once."""
    cluster = Cluster(site)
    return java(cluster, "checkpoints", unload=cluster.unload)


@case
def nacks_through_restarts(site):
    """The same with no staging: 200 Failover consumers nack now and then, and brokers are killed. Control: Shared."""
    cluster = Cluster(site)
    brokers = iter(cluster.named("broker") * 9)
    return java(cluster, "nacks-through-restarts", restart=lambda: cluster.restart(next(brokers), signal.SIGKILL))


@case
def java_sorts_too_slowly(site):
    """A consumer's broker is killed while its client has queued one message, and is held up over the next. Control: it is not killed."""
    cluster = Cluster(site)
    return java(cluster, "sorts-too-slowly", kill=lambda: cluster.end(cluster.owner()))


@case
def java_reader_sorts_too_slowly(site):
    """A reader's broker is killed while its client has two messages yet to sort. Control: it is not killed."""
    cluster = Cluster(site)
    return java(cluster, "reader-sorts-too-slowly", first=lambda: cluster.publish(["scan"]), more=lambda: cluster.publish(["scan"] * 2),
                kill=lambda: cluster.end(cluster.owner()))


@case
def java_sorts_slowly_at_a_stop(site):
    """The same, but the broker is stopped cleanly, and the client is held up for 2.5 s. Control: it is not stopped."""
    cluster = Cluster(site)
    return java(cluster, "sorts-slowly", move=lambda: cluster.tell([cluster.owner()], signal.SIGTERM))


@case
def java_sorts_slowly_at_a_crash(site):
    cluster = Cluster(site)
    return java(cluster, "sorts-slowly", move=lambda: cluster.end(cluster.owner()))


@case
def java_sorts_slowly_at_a_crash_behind_doors(site):
    """The client cannot be sent on to the new owner, which alone knows that its lookup must wait."""
    cluster = Cluster(site, "--doors")
    return java(cluster, "sorts-slowly", move=lambda: cluster.end(cluster.owner()))


@case
def java_sorts_slowly_as_its_door_crashes(site):
    """The topic keeps its owner. The client comes back through the door of a third broker."""
    cluster = Cluster(site, "--doors", "--set", "broker:balance=false")
    cluster.admin("PUT", path_of(TOPIC))
    owner = cluster.owner()
    first, second = (name for name in cluster.named("broker") if name != owner)

    def forward(name):
        """One address for the client, which leads to the first door for as long as that runs."""
        return f" server {name} 127.0.0.1:{cluster.nodes[name]['ports'][-2]} check inter 10ms fall 1" + " backup" * (name == second)

    port = cluster.nodes[owner]["ports"][-2] - 1
    lines = ["listen doors", " mode tcp", " timeout connect 1s", " retries 0", f" bind 127.0.0.1:{port}", forward(first), forward(second)]
    (site.folder / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    site.start("haproxy", ["haproxy", "-db", "-n", "100", "-f", str(site.folder / "haproxy.cfg")], [port])
    cluster.url = f"pulsar://127.0.0.1:{port}"
    return java(cluster, "sorts-slowly", move=lambda: cluster.end(first))


@case
def java_sorts_slowly_at_an_unload(site):
    cluster = Cluster(site)
    return java(cluster, "sorts-slowly", move=cluster.unload)


@case
def order_through_restarts(site):
    """Failover consumers read while brokers are stopped cleanly. Control: they are killed, and nothing else moves."""
    cluster = Cluster(site, *(["--set", "broker:balance=false"] if CONTROL else []))
    brokers = iter(cluster.named("broker") * 9)
    restart = lambda: cluster.restart(next(brokers), signal.SIGKILL if CONTROL else signal.SIGTERM)
    return java(cluster, "order-through-restarts", restart=restart)


@case
def reader_and_retention(site):
    """A reader is behind on a topic that keeps nothing acked, and its broker is killed. Control: another is killed."""
    cluster = Cluster(site)
    cluster.admin("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0})
    reader = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.earliest, receiver_queue_size=10)
    cluster.publish(numbers(1000))
    read = [reader.read_next(10_000).data().decode() for _ in range(100)]
    time.sleep(6)  # Retention has looked at the topic, and has left the reader its messages.
    owner = cluster.owner()
    cluster.end(next(name for name in cluster.named("broker") if (name == owner) != CONTROL))
    cluster.publish(["1000"])
    time.sleep(2)
    read += drain(reader, 8)
    return read == numbers(1001), f"it read {len(read)} of 1001 messages, the last three being {read[-3:]}"


def reader_without_a_place(site, start):
    """The reader has had no message when its broker is killed. Control: it has had one."""
    cluster = Cluster(site)
    client, topics = cluster.python_client(), [f"{TOPIC}-{number}" for number in range(30)]
    for topic in topics:
        cluster.publish(["old"], topic)
    owner = cluster.owner(topics[0])
    topics = [topic for topic in topics if cluster.owner(topic) == owner]
    readers = [start(client, topic) for topic in topics]
    if CONTROL:
        for topic, reader in zip(topics, readers):
            cluster.publish(["first"], topic)
            assert reader.read_next(10_000).data() == b"first"
    cluster.end(owner)
    with ThreadPoolExecutor(len(topics)) as pool:
        list(pool.map(lambda topic: cluster.publish(["one"], topic), topics))
        time.sleep(5)
        list(pool.map(lambda topic: cluster.publish(["two"], topic), topics))
        read = list(pool.map(lambda reader: drain(reader, 5), readers))
    wrong = [each for each in read if each != ["one", "two"]]
    return not wrong, f"{len(wrong)} of {len(read)} readers did not read one and two {wrong[:1] or ''}"


@case
def reader_at_latest(site):
    return reader_without_a_place(site, lambda client, topic: client.create_reader(topic, pulsar.MessageId.latest))


@case
def reader_after_time_seek(site):
    def start(client, topic):
        reader = client.create_reader(topic, pulsar.MessageId.earliest)
        reader.seek(int(time.time() * 1000))
        return reader

    return reader_without_a_place(site, start)


@case
def java_reader_after_time_seek(site):
    cluster = Cluster(site)
    return java(cluster, "reader-after-time-seek", kill=lambda: cluster.end(cluster.owner()))


@case
def reader_with_queue_of_one(site):
    """A reader starts after an ID that it has saved. Control: its queue holds two."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC, batching_enabled=True)
    ids = [producer.send(text.encode()) for text in numbers(3)]
    read = drain(client.create_reader(TOPIC, ids[0], receiver_queue_size=1 + CONTROL), 10)
    return read == ["1", "2"], f"it read {read}"


def inclusive_reader(site, is_batched):
    """An inclusive reader has taken two of three messages when its topic is unloaded. Control: it is not inclusive."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC, batching_enabled=is_batched, batching_max_publish_delay_ms=10_000)
    for text in numbers(3):
        producer.send_async(text.encode(), lambda *_: None)
    producer.flush()
    reader = client.create_reader(TOPIC, pulsar.MessageId.earliest, start_message_id_inclusive=not CONTROL)
    read = [reader.read_next(10_000).data().decode() for _ in range(2)]
    time.sleep(1)
    cluster.unload()
    time.sleep(3)
    read += drain(reader, 5)
    return read == numbers(3), f"it read {' '.join(read)}"


@case
def inclusive_reader_reconnects(site):
    return inclusive_reader(site, False)


@case
def inclusive_reader_in_a_batch(site):
    return inclusive_reader(site, True)


@case
def reader_behind_a_batch(site):
    """A reader has taken a batch, and has queued a message that is in none, when its topic is unloaded. Control: it has taken that too."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC, batching_enabled=True, batching_max_publish_delay_ms=10_000)
    for text in numbers(2):
        producer.send_async(text.encode(), lambda *_: None)
    producer.flush()
    cluster.publish(["2"])
    reader = client.create_reader(TOPIC, pulsar.MessageId.earliest)
    read = [reader.read_next(10_000).data().decode() for _ in range(2 + CONTROL)]
    time.sleep(1)
    cluster.unload()
    time.sleep(3)
    read += drain(reader, 5)
    return read == numbers(3), f"it read {' '.join(read)}"


@case
def reader_asks_after_an_id_without_its_partition(site):
    """The ID is the receipt of a producer that was opened on the partition itself. Control: on the whole topic."""
    cluster, partition = Cluster(site), f"{TOPIC}-partition-0"
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    client = cluster.python_client()
    last = client.create_producer(TOPIC if CONTROL else partition).send(b"0")
    answer = client.create_reader(partition, last).has_message_available()
    return not answer, f"after the last message, the answer was {answer}"


@case
def java_reader_of_partitions_keeps_its_order_after_seeks(site):
    """Readers with a queue of three seek to the earliest message again and again. Control: they are made anew instead."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    return java(cluster, "order-after-seeks")


@case
def java_pattern_keeps_its_order_after_a_growth(site):
    """A topic gains a partition under a consumer of a pattern, which then reads the old one. Control: it has grown before."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    return java(cluster, "order-after-growth", grow=lambda: cluster.admin("POST", f"{path_of(TOPIC)}/partitions", 2))


@case
def go_has_next_at_latest(site):
    return go(Cluster(site), "has-next-at-latest")


@case
def go_has_next_after_a_seek(site):
    return go(Cluster(site), "has-next-after-a-seek")


@case
def go_reader_seeks_twice(site):
    return go(Cluster(site), "reader-seeks-twice")


@case
def go_reader_seeks_twice_into_the_last_batch(site):
    return go(Cluster(site), "reader-seeks-twice-into-the-last-batch")


@case
def inclusive_reader_asks_after_a_move(site):
    """An inclusive reader has read all there is when its topic is unloaded. Control: it is not inclusive."""
    cluster = Cluster(site)
    cluster.publish(numbers(3))
    reader = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.earliest, start_message_id_inclusive=not CONTROL)
    assert [reader.read_next(10_000).data().decode() for _ in range(3)] == numbers(3)
    time.sleep(1)
    cluster.unload()
    time.sleep(3)
    answer, read = reader.has_message_available(), drain(reader, 5)
    return (answer, read) == (False, []), f"has_message_available was {answer}, and it then read {read}"


@case
def inclusive_reader_has_taken_only_its_start(site):
    """Python's inclusive reader began at a batch's last message, and has read it when its broker dies. Control: it began one earlier."""
    cluster = Cluster(site)
    client, ids = cluster.python_client(), []
    producer = client.create_producer(TOPIC, batching_enabled=True, batching_max_publish_delay_ms=3_600_000)
    for text in numbers(3):
        producer.send_async(text.encode(), lambda _, id: ids.append(id.serialize()))
    producer.flush()
    require(wait_until(lambda: len(ids) == 3, 30), "the batch is not stored")
    start = 1 if CONTROL else 2
    reader = client.create_reader(TOPIC, pulsar.MessageId.deserialize(ids[start]), start_message_id_inclusive=True)
    assert [reader.read_next(10_000).data().decode() for _ in ids[start:]] == numbers(3 - start, start)
    cluster.end(cluster.owner())
    cluster.publish(["next"])
    read = reader.read_next(60_000).data().decode()
    return read == "next", f"after the move it read {read}"


@case
def seek_to_deleted_topic(site):
    """A consumer seeks to an ID that it saved before the topic was made anew. Control: a reader starts there."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC)
    saved = [producer.send(b"old") for _ in range(5)][-1]
    producer.close()
    cluster.admin("DELETE", path_of(TOPIC))
    cluster.publish(numbers(10))
    reader = client.create_reader(TOPIC, saved if CONTROL else pulsar.MessageId.latest)
    if not CONTROL:
        reader.seek(saved)
    read = drain(reader, 3)
    return read == numbers(10), f"of 10 messages with higher IDs it read {len(read)}, from {read[:1]}"


@case
def go_slow_reader(site):
    cluster = Cluster(site)
    return go(cluster, "slow-reader", publish=lambda: cluster.publish(numbers(100)), unload=cluster.unload)


@case
def go_reader_repeats_its_last(site):
    cluster = Cluster(site)
    return go(cluster, "reader-repeats-its-last", unload=cluster.unload)


@case
def go_inclusive_reader_in_a_batch(site):
    cluster = Cluster(site)
    return go(cluster, "inclusive-reader-in-a-batch", unload=cluster.unload)


@case
def go_reader_repeats_its_start(site):
    cluster = Cluster(site)
    return go(cluster, "reader-repeats-its-start", unload=cluster.unload)


@case
def go_has_next_after_chunks(site):
    return go(Cluster(site), "has-next-after-chunks")


@case
def go_reader_starts_after_chunks(site):
    return go(Cluster(site), "reader-starts-after-chunks")


@case
def go_consumer_after_seek(site):
    cluster = Cluster(site)
    return go(cluster, "consumer-after-seek", publish=lambda: cluster.publish(numbers(100)), unload=cluster.unload)


@case
def go_consumer_after_seek_through_a_crash(site):
    cluster = Cluster(site)
    return go(cluster, "consumer-after-seek", publish=lambda: cluster.publish(numbers(100)), unload=lambda: cluster.end(cluster.owner()))


@case
def go_consumers_after_seeks(site):
    cluster = Cluster(site)
    return go(cluster, "consumers-after-seeks", unload=cluster.unload)


@case
def go_seeker_short_of_memory(site):
    return go(Cluster(site), "seeker-short-of-memory")


def go_through_faults(site, name):
    cluster = Cluster(site)
    return go(cluster, name, unload=cluster.unload, restart=lambda: cluster.restart(cluster.owner(), signal.SIGKILL))


@case
def go_seekers_through_faults(site):
    return go_through_faults(site, "seekers-through-faults")


@case
def go_starved_consumers(site):
    return go_through_faults(site, "starved-consumers")


@case
def go_unsubscribes_after_seek(site):
    return go(Cluster(site), "unsubscribes-after-seek")


@case
def go_reads_a_closed_connection(site):
    cluster = Cluster(site)
    return go(cluster, "reads-a-closed-connection", publish=lambda: cluster.publish(numbers(100)))


@case
def go_slow_reader_of_a_closed_connection(site):
    return go(Cluster(site), "slow-reader-of-a-closed-connection")


@case
def go_quick_reader_of_a_closed_connection(site):
    return go(Cluster(site), "quick-reader-of-a-closed-connection")


@case
def go_seeker_of_a_closed_connection(site):
    return go_through_faults(site, "seeker-of-a-closed-connection")


@case
def go_reader_seeks_back(site):
    cluster = Cluster(site)
    return go(cluster, "reader-seeks-back", publish=lambda: cluster.publish(numbers(100)))


@case
def go_is_rewound_after_a_seek(site):
    """An operator asks to rewind a consumer to before the ID that it has sought to."""
    cluster, path = Cluster(site), f"/admin/v2/{path_of(TOPIC)}/subscription/billing/resetcursor/0"
    return go(cluster, "rewound-after-a-seek", rewind=lambda: cluster.http("POST", path))


@case
def go_reader_seeks_back_and_asks(site):
    cluster = Cluster(site)
    return go(cluster, "reader-seeks-back-and-asks", publish=lambda: cluster.publish(numbers(100)))


@case
def go_reader_seeks_past_a_batch(site):
    return go(Cluster(site), "reader-seeks-past-a-batch")


@case
def go_reader_seeks_to_its_start(site):
    cluster = Cluster(site)
    return go(cluster, "reader-seeks-to-its-start", publish=lambda: cluster.publish(numbers(3)))


@case
def go_reader_restarts_under_plain_names(site):
    """If the second run cannot create its reader, a third follows, as under any supervisor."""
    cluster = Cluster(site)
    cluster.publish(numbers(3))
    assert go(cluster, "reader-at-0")[0]
    is_correct, figure = go(cluster, "reader-at-1")
    return is_correct, figure if is_correct else f"{figure}; then {go(cluster, 'reader-at-1')[1]}"


def go_restart(site, first_run):
    cluster = Cluster(site)
    actions = {"publish": lambda: cluster.publish(numbers(3)), "more": lambda: cluster.publish(["new"])}
    first = go(cluster, first_run, **actions)
    return go(cluster, "reader-after-a-restart", **actions) if first[0] else first


@case
def go_reader_restarts(site):
    return go_restart(site, "reader-before-a-restart")


@case
def go_idle_reader_restarts(site):
    return go_restart(site, "idle-reader-before-a-restart")


@case
def go_named_reader_at_latest(site):
    cluster = Cluster(site)
    publish, more = lambda: cluster.publish(numbers(3)), lambda: cluster.publish(["new"])
    return go(cluster, "named-reader-at-latest", publish=publish, more=more, kill=lambda: cluster.end(cluster.owner()))


@case
def go_seek_again(site):
    cluster, backlogs = Cluster(site), []
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 5)
    publish = lambda: [cluster.publish(numbers(220), f"{TOPIC}-partition-{index}") for index in range(5)]
    stats = lambda: json.loads(cluster.admin("GET", f"{path_of(TOPIC)}/partitioned-stats"))
    look = lambda: backlogs.append(stats()["subscriptions"]["billing"]["msgBacklog"])
    is_correct, figure = go(cluster, "seek-again", publish=publish, look=look)
    return is_correct, figure + "".join(f", and the backlog was {backlog}" for backlog in backlogs)


@case
def deleted_namespace_returns(site):
    """Brokers are killed while they delete a namespace, and the deletion is repeated. Control: they are killed before."""
    cluster = Cluster(site)
    cluster.admin("PUT", "tenants/freight", {"allowedClusters": ["standalone"]})
    topics = [f"persistent://freight/eu/t{number}" for number in range(2000)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda topic: cluster.publish(["secret"], topic), topics))
    victim = cluster.named("broker")[-1]
    delete = lambda port: cluster.http("DELETE", "/admin/v2/namespaces/freight/eu?force=true", port=port, seconds=60)[0]

    def listed():
        status, text = cluster.http("GET", "/admin/v2/persistent/freight/eu")
        return len(json.loads(text)) if status == 200 else 0

    for _ in range(2 if CONTROL else 12):
        with ThreadPoolExecutor(1) as pool:
            if not CONTROL:
                before, deletion = listed(), pool.submit(delete, cluster.http_port_of(victim))
                while listed() == before and not deletion.done():
                    pass
            cluster.restart(victim, signal.SIGKILL)
    servers.wait_until(lambda: delete(None) in (204, 404), 60, "the deletion to succeed")

    def survives(topic):
        with cluster.attach(topic, lambda it: it.expect(wire.SUCCESS, wire.subscription(topic, "new")))[0] as connection:
            return bool(connection.consume(10, 1))

    with ThreadPoolExecutor(100) as pool:
        left = sum(pool.map(survives, topics))
    return left == 0, f"after the deletion had succeeded, {left} of {len(topics)} topics gave out their old messages"


@case
def unsubscribe_crosses_move(site):
    """An unsubscribe fails because the owner was paused and replaced, and is tried again. Control: no unsubscribe."""
    cluster = Cluster(site)
    owner, storage = [], cluster.named("storage")

    def hold():
        owner.append(cluster.owner())
        cluster.tell(storage, signal.SIGSTOP)

    def move():
        cluster.tell(owner, signal.SIGSTOP)
        cluster.stopped.update(owner)
        cluster.tell(storage, signal.SIGCONT)
        time.sleep(4)
        cluster.publish(["moved"])
        cluster.tell(owner, signal.SIGCONT)

    return java(cluster, "unsubscribe-crosses-move", hold=hold, move=move)


@case
def question_crosses_move(site):
    """Readers keep calling has_message_available while brokers are stopped cleanly. Control: none is stopped."""
    cluster = Cluster(site)
    topics = [f"{TOPIC}-{number}" for number in range(60)]
    client = cluster.python_client()
    readers, errors = [client.create_reader(topic, pulsar.MessageId.earliest) for topic in topics], Counter()
    end = time.monotonic() + 20

    def ask(reader):
        while time.monotonic() < end:
            try:
                reader.has_message_available()
            except pulsar.PulsarException as error:
                errors[type(error).__name__] += 1
            time.sleep(0.02)

    with ThreadPoolExecutor(len(readers)) as pool:
        asking = pool.map(ask, readers)
        for broker in cluster.named("broker"):
            time.sleep(2)
            CONTROL or cluster.restart(broker, signal.SIGTERM)
        list(asking)
    return not errors, f"it raised {dict(errors)}"


@case
def question_on_a_broken_connection(site):
    """A reader asks a frozen broker whether there is a message, and that broker is killed. Control: it wakes up."""
    cluster = Cluster(site)
    reader, owner = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.earliest), cluster.owner()
    port = cluster.owner_port(TOPIC)
    cluster.tell([owner], signal.SIGSTOP)
    cluster.stopped.add(owner)
    servers.wait_until(lambda: cluster.owner_port(TOPIC) != port, 20, "a takeover")
    cluster.publish(["scan"])
    threading.Timer(3, lambda: cluster.tell([owner], signal.SIGCONT) if CONTROL else cluster.end(owner)).start()
    try:
        answer = reader.has_message_available()
    except pulsar.PulsarException as error:
        answer = type(error).__name__
    return answer is True, f"a message was waiting, and the answer was {answer}"


def interrupted_seek(site, end):
    """Python seeks back at a frozen broker that has been replaced. Control: the broker is not frozen."""
    cluster = Cluster(site)
    cluster.publish(["scan"])
    reader, owner = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.latest), cluster.owner()
    port = cluster.owner_port(TOPIC)
    if not CONTROL:
        cluster.tell([owner], signal.SIGSTOP)
        cluster.stopped.add(owner)
        servers.wait_until(lambda: cluster.owner_port(TOPIC) != port, 20, "a takeover")
        cluster.publish(["more"])
        threading.Timer(3, lambda: end(cluster, owner)).start()
    try:
        reader.seek(0)
    except pulsar.PulsarException as error:
        return True, f"the seek raised {type(error).__name__}"
    read = drain(reader, 10)
    return read[:1] == ["scan"], f"the seek returned, and it then read {read}"


@case
def java_shares_without_durability(site):
    """Two consumers share a subscription that is not durable. The one that is further returns first from an unload. Control: it is durable."""
    cluster = Cluster(site)
    return java(cluster, "shares-without-durability", unload=cluster.unload)


@case
def java_seeks_partitions(site):
    """Java's reader of 16 partitions seeks back while one of their brokers is paused. Control: none is."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 16)

    def pause():
        paused = [] if CONTROL else [cluster.owner(f"{TOPIC}-partition-0")]
        cluster.tell(paused, signal.SIGSTOP)
        threading.Timer(0.4, cluster.tell, (paused, signal.SIGCONT)).start()

    return java(cluster, "seeks-partitions", pause=pause)


def seek_a_slow_partition(site, name):
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 4)
    return java(cluster, name)


@case
def java_reader_seeks_a_slow_partition(site):
    """Java's reader of four partitions seeks back, and the last one's seek comes two seconds late. Control: it does not."""
    return seek_a_slow_partition(site, "reader-seeks-slowly")


@case
def java_consumer_seeks_a_slow_partition(site):
    """The same with a durable consumer that acks each message."""
    return seek_a_slow_partition(site, "consumer-seeks-slowly")


@case
def java_seeks_partitions_through_an_unload(site):
    """The same, and partitions of the other brokers are unloaded once they have answered. Control: no broker is paused."""
    # The pause must delay the seek, and cause no takeover, at which such a seek rightly fails.
    cluster = Cluster(site, "--set", "broker:failover_millis=2000", "--set", "storage:failover_millis=2000")
    names = [f"{TOPIC}-partition-{index}" for index in range(16)]
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 16)

    def pause():
        slow = cluster.owner(names[0])
        others = [name for name in names if cluster.owner(name) != slow][:3]
        paused = [] if CONTROL else [slow]
        cluster.tell(paused, signal.SIGSTOP)
        for name in others:
            threading.Timer(0.25, cluster.admin, ("PUT", f"{path_of(name)}/unload")).start()
        threading.Timer(0.7, cluster.tell, (paused, signal.SIGCONT)).start()

    return java(cluster, "seeks-partitions", pause=pause)


@case
def java_seeks_a_backlog(site):
    """Java's consumer of two partitions seeks as soon as it has subscribed, while their backlog arrives. Control: it waits first."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 2)
    return java(cluster, "seeks-a-backlog")


@case
def java_seeks_while_it_sorts(site):
    """Java's consumer of a partitioned topic seeks to the end while its client is held up in sorting a message. Control: it is not held up."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    return java(cluster, "seeks-while-it-sorts")


@case
def java_seeks_as_it_queues(site):
    """The same, but the seek begins just as the client puts the message into its queue. Control: that is done by then."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    return java(cluster, "seeks-as-it-queues")


@case
def java_nacks_as_it_queues(site):
    """It asks for redelivery just as the client puts a message into its queue. Control: that is done by then."""
    return java(Cluster(site), "nacks-as-it-queues")


@case
def java_shares_keys_without_durability(site):
    """Key_Shared consumers that are not durable go through unloads, and others join. Control: they are durable."""
    cluster = Cluster(site)
    return java(cluster, "shares-keys-without-durability", unload=cluster.unload)


@case
def java_shares_batches_without_durability(site):
    cluster = Cluster(site)
    return java(cluster, "shares-batches-without-durability", unload=cluster.unload)


@case
def java_nacks_without_durability(site):
    """A Shared consumer that is not durable goes through an unload before its nack falls due. Control: there is no unload."""
    cluster = Cluster(site)
    return java(cluster, "nacks-without-durability", unload=cluster.unload)


@case
def java_nacks_in_order_without_durability(site):
    """The same with an Exclusive consumer, whose broker is killed. Control: it is not."""
    cluster = Cluster(site)
    return java(cluster, "nacks-in-order-without-durability", kill=lambda: cluster.end(cluster.owner()))


@case
def java_nacks_slowly_without_durability(site):
    """An Exclusive consumer takes a message after its broker is killed, and its nack falls due 25 s later. Control: it is not killed."""
    cluster = Cluster(site, "--set", "broker:balance=false")
    return java(cluster, "nacks-slowly-without-durability", kill=lambda: cluster.end(cluster.owner()))


@case
def java_acks_part_of_a_batch(site):
    """A consumer acks a list that holds half a batch, and waits for the receipt. Control: it acks by index, as newer releases do by default."""
    return java(Cluster(site), "acks-part-of-a-batch")


ASKER = """
import sys, time, pulsar
reader = pulsar.Client(sys.argv[1], logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error)).create_reader(sys.argv[2], pulsar.MessageId.earliest)
print("DO break", flush=True)
input()
try:
    reader.has_message_available()
except Exception:
    pass
time.sleep(1)
print("ok it lived", flush=True)
"""


@case
def python_asks_partitions_through_a_crash(site):
    """Python's reader of two partitions asks frozen brokers whether there is a message, and they are killed. Control: the topic has one partition."""
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1 if CONTROL else 2)
    command = [sys.executable, "-c", ASKER, cluster.url, TOPIC]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        require("DO break\n" in process.stdout, "the reader was not created")
        cluster.tell(cluster.named("broker"), signal.SIGSTOP)
        threading.Timer(1, lambda: [cluster.end(broker) for broker in cluster.named("broker")]).start()
        # A client whose memory is corrupt may hang, and then it has not lived either.
        threading.Timer(90, process.kill).start()
        has_lived = "ok it lived" in process.communicate("\n")[0]
    return has_lived, "it lived" if has_lived else f"its process ended with status {process.returncode}"


UNSUBSCRIBER = """
import os, subprocess, sys, pulsar
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
client = pulsar.Client(sys.argv[1], logger=pulsar.FileLogger(pulsar.LoggerLevel.Error, os.devnull))
client.subscribe(sys.argv[2], "first").close()
with subprocess.Popen(["timeout", "10", sys.executable, "-c", "while True: pass"], stdout=subprocess.DEVNULL) as rival:
    os.nice(10)
    while rival.poll() is None:
        client.subscribe(sys.argv[2], "audit").unsubscribe()
os._exit(0)
"""


@case
def python_unsubscribes_partitions(site):
    """A thread that is short of processor time subscribes and unsubscribes for ten seconds. Control: the topic has no partitions."""
    cluster = Cluster(site)
    if not CONTROL:
        cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    status = subprocess.run(["timeout", "90", sys.executable, "-c", UNSUBSCRIBER, cluster.url, TOPIC]).returncode
    require(status != 1, "the client raised an error")
    return status == 0, f"its process ended with status {status}" if status else "it lived"


@case
def python_seeks_partitions(site):
    """Readers of a partitioned topic seek back while messages are still arriving. Control: the topic has no partitions."""
    cluster = Cluster(site)
    if not CONTROL:
        cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 1)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC)
    for number in numbers(9):
        producer.send(number.encode())
    end = time.monotonic() + 15
    while time.monotonic() < end:
        reader = client.create_reader(TOPIC, pulsar.MessageId.earliest)
        reader.read_next(30_000)
        reader.seek(pulsar.MessageId.earliest)
        for number in numbers(9):
            with contextlib.suppress(pulsar.Timeout):
                if reader.read_next(10_000).data().decode() == number:
                    continue
            return False, f"a replay was wrong: {number} did not come in its turn"
        if reader.has_message_available():
            return False, "a replay was wrong: it never ended"
        reader.close()
    return True, "every replay was right"


@case
def go_seeks_while_it_reconnects(site):
    cluster = Cluster(site)
    return go(cluster, "seeks-while-it-reconnects", unload=lambda: cluster.http("PUT", f"/admin/v2/{path_of(TOPIC)}/unload"))


@case
def seek_at_a_deposed_owner(site):
    return interrupted_seek(site, lambda cluster, owner: cluster.tell([owner], signal.SIGCONT))


@case
def seek_on_a_broken_connection(site):
    return interrupted_seek(site, Cluster.end)


@case
def seek_at_a_broker_that_is_cut_off(site):
    """Python seeks back at a broker that reaches nobody, and so soon closes its clients' connections. Control: it reaches all."""
    cluster = Cluster(site)
    cluster.publish(["scan"])
    reader = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.latest)
    cluster.pids["etcd"] = servers.children_of(cluster.pids["meta-0"])[0]
    others = [] if CONTROL else [*cluster.named("storage"), "etcd"]
    cluster.tell(others, signal.SIGSTOP)
    try:
        reader.seek(0)
    except pulsar.PulsarException as error:
        return type(error) is not pulsar.Timeout, f"the seek raised {type(error).__name__}"
    finally:
        cluster.tell(others, signal.SIGCONT)
    read = drain(reader, 20)
    return read == ["scan"], f"the seek returned, and it then read {read}"


class Relay:
    """Stands at 127.0.0.2 before a broker's port, and can delay either direction, as a network may."""

    def __init__(self, port):
        self.to_broker, self.to_client = threading.Event(), threading.Event()
        self.to_broker.set(), self.to_client.set()
        self.last_command, self.clients = None, []
        self.before = lambda command: None
        self.holds_back = lambda command, sink, frame: False
        threading.Thread(target=self.serve, args=(socket.create_server(("127.0.0.2", port)), port), daemon=True).start()

    def serve(self, listener, port):
        while True:
            client, broker = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            self.clients.append(client)
            for ends in ((client, broker, self.to_broker), (broker, client, self.to_client)):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink, gate):
        with contextlib.suppress(OSError):
            while size := source.recv(4, socket.MSG_WAITALL):
                rest = source.recv(int.from_bytes(size, "big"), socket.MSG_WAITALL)
                if gate is self.to_broker:
                    self.last_command = rest[5]
                    self.before(rest[5])
                    if self.holds_back(rest[5], sink, size + rest):
                        continue
                    if rest[5] == wire.SUBSCRIBE:
                        gate.wait()
                else:
                    gate.wait()
                sink.sendall(size + rest)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def cut(self):
        for client in self.clients:
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)


@case
def java_reader_without_a_queue(site):
    """A reader has a queue of zero, and a message waits for it. Control: it has a queue of one."""
    return java(Cluster(site), "reader-without-a-queue")


@case
def java_table_view_of_a_short_name(site):
    """Java's table view names its topic without `persistent://`. Control: it names it in full."""
    return java(Cluster(site), "table-view-of-a-short-name")


@case
def java_table_view_on_a_broken_connection(site):
    """The connection breaks under the second question of a table view that is being created. Control: it does not."""
    cluster = Cluster(site, "--set", "broker:advertise=127.0.0.2")
    relays, questions = [Relay(port) for port in cluster.ports], []
    cluster.publish(["scan"])

    def cut(command):
        if command == wire.GET_LAST_MESSAGE_ID:
            questions.append(command)
            if len(questions) == 2 and not CONTROL:
                [relay.cut() for relay in relays]
                raise OSError

    for relay in relays:
        relay.before = cut
    return java(cluster, "table-view")


def subscribes_twice(site, name, backlog=1):
    """A connection breaks, and so does the next, under its subscribe. The network is then slow. Control: only the first breaks."""
    cluster = Cluster(site, "--set", "broker:advertise=127.0.0.2")
    relays = {port: Relay(port) for port in cluster.ports}
    cluster.publish(numbers(backlog))
    relay, subscribes = relays[cluster.owner_port(TOPIC)], []

    def delay(command):
        if command == wire.SUBSCRIBE:
            subscribes.append(command)
            if len(subscribes) == 1 and not CONTROL:
                relay.cut()
                raise OSError
        if command in (wire.LOOKUP, wire.SUBSCRIBE) and len(subscribes) > 1:
            time.sleep(0.5)

    def publish():
        for number in range(backlog, 300):
            cluster.publish([str(number)])
            time.sleep(0.02)

    def cut():
        relay.before = delay
        for other in relays.values():
            if other is not relay:
                other.before = lambda command: len(subscribes) > 1 and time.sleep(0.5)
        threading.Thread(target=publish, daemon=True).start()
        relay.cut()

    cluster.url = f"pulsar://127.0.0.2:{next(port for port in relays if relays[port] is not relay)}"
    return go(cluster, name, cut=cut)


@case
def go_subscribes_twice(site):
    return subscribes_twice(site, "subscribes-twice")


@case
def go_subscribes_twice_with_many_connections(site):
    return subscribes_twice(site, "subscribes-twice-with-many-connections")


@case
def go_reader_subscribes_twice_with_many_connections(site):
    return subscribes_twice(site, "reader-subscribes-twice-with-many-connections", backlog=150)


@case
def go_grants_twice(site):
    """A consumer with a backlog returns after an unload. The thread that grants its permits is late, so that its next subscribe
    goes first. Control: it is not late."""
    cluster = Cluster(site, "--set", "broker:advertise=127.0.0.2")
    relays, held = [Relay(port) for port in cluster.ports], []
    for start in range(0, 2000, 500):
        cluster.publish(numbers(500, start))

    def release():
        with contextlib.suppress(IndexError):
            held.pop()()

    def hold(command, sink, frame):
        if command == wire.FLOW and held:
            release()
            for relay in relays:
                relay.holds_back = lambda *_: False
        elif command == wire.FLOW:
            held.append(lambda: sink.sendall(frame))
            threading.Timer(0.5, release).start()
            return True

    def unload():
        for relay in [] if CONTROL else relays:
            relay.holds_back = hold
        cluster.unload()

    return go(cluster, "grants-twice", unload=unload)


@case
def go_subscribe_never_returns(site):
    """Go has subscribed to some partitions and waits for others, when both connections break. Control: only the second does."""
    cluster = Cluster(site, "--set", "broker:advertise=127.0.0.2")
    relays = {port: Relay(port) for port in cluster.ports}
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 16)
    for index in range(16):
        cluster.publish(["old"], f"{TOPIC}-partition-{index}")
    ports = sorted({cluster.owner_port(f"{TOPIC}-partition-{index}") for index in range(16)})
    quick, slow = relays[ports[0]], relays[ports[-1]]
    slow.to_broker.clear()

    def cut():
        time.sleep(2)
        CONTROL or quick.cut()
        time.sleep(2)
        slow.cut()
        slow.to_broker.set()

    return go(cluster, "subscribe-never-returns", cut=cut)


@case
def refusal_crosses_repeat(site):
    """The network delays a refusal until Python has repeated its subscribe. Control: it delays only the repeat."""
    cluster = Cluster(site, "--set", "broker:advertise=127.0.0.2")
    relays = {port: Relay(port) for port in cluster.ports}
    cluster.publish(["old"])
    relay, port = relays.pop(cluster.owner_port(TOPIC)), cluster.http_port_of(cluster.owner())
    # Lookups go to another broker, so the delay does not hold them up.
    client = pulsar.Client(f"pulsar://127.0.0.2:{min(relays)}", operation_timeout_seconds=4)
    consumer = client.subscribe(TOPIC, "billing")
    # The second unload ends the subscribe that the first has caused, so the broker says to try again.
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    for _ in range(2):
        cluster.begin_unload(port)
        time.sleep(0.6)
    relay.last_command = None
    relay.to_broker.clear()
    CONTROL or relay.to_client.clear()
    cluster.tell(cluster.named("storage"), signal.SIGCONT)
    servers.wait_until(lambda: relay.last_command == wire.SUBSCRIBE, 15, "the client to try again")
    relay.to_client.set()
    time.sleep(2)
    relay.to_broker.set()
    time.sleep(1)
    cluster.publish(["scan"])
    with contextlib.suppress(pulsar.Timeout):
        return consumer.receive(20_000).data() == b"scan", "it got the message"
    return False, "it got nothing in 20 s"


@case
def permit_crosses_answer(site):
    """Python's consumer has no queue, and calls receive while the network holds up the answer to its subscribe. Control: it calls afterwards."""
    cluster = Cluster(site, "--set", "broker:advertise=127.0.0.2")
    relays = {port: Relay(port) for port in cluster.ports}
    consumer = cluster.python_client().subscribe(TOPIC, "billing", receiver_queue_size=0)
    cluster.publish(numbers(9))
    relay, got = relays[cluster.owner_port(TOPIC)], []
    relay.before = lambda command: command == wire.SUBSCRIBE and relay.to_client.clear()
    cluster.unload()
    servers.wait_until(lambda: not relay.to_client.is_set(), 15, "the client to subscribe again")
    relay.before = lambda command: None
    threading.Timer(2, relay.to_client.set).start()
    time.sleep(3 if CONTROL else 1)
    for _ in range(4):
        message = consumer.receive()
        got.append(message.data().decode())
        time.sleep(0.2)
        consumer.acknowledge_cumulative(message)
    return got == numbers(4), f"it got {got}"


@case
def lying_batch(site):
    """A compressed batch claims two messages and holds three bytes. Control: it is not compressed."""
    cluster = Cluster(site)

    def publish():
        with cluster.connect(TOPIC) as connection:
            name, body = connection.attach(TOPIC)[2].decode(), b"abc"
            claims = [(11, 2)] + ([] if CONTROL else [(8, 2), (9, len(body))])
            connection.publish([wire.message(name, 0, body if CONTROL else zlib.compress(body), *claims)])

    return java(cluster, "lying-batch", publish=publish)


@case
def unreadable_batch(site):
    """A batch claims to be compressed with LZ4, and is not. Control: it claims no compression."""
    cluster = Cluster(site)

    def publish():
        with cluster.connect(TOPIC) as connection:
            name = connection.attach(TOPIC)[2].decode()
            claims = [(11, 2)] + ([] if CONTROL else [(8, 1), (9, 100)])
            connection.publish([wire.message(name, 0, b"\xff" * 20, *claims)])

    return java(cluster, "lying-batch", publish=publish)


@case
def ids_fall(site):
    """A topic is deleted and made anew until its shard's tags wrap: 2,048 times with 65,536 shards. Control: 1,024."""
    cluster = Cluster(site, "--shards", 1024 if CONTROL else 65536)
    last, port = (-1, -1), cluster.http_port_of(cluster.owner())
    for life in range(1, 2101):
        id = cluster.publish(["scan"])
        if (id[1], id[2]) <= last:
            return False, f"in the topic's life number {life}, the ID fell from {last} to {(id[1], id[2])}"
        last = (id[1], id[2])
        assert cluster.http("DELETE", f"/admin/v2/{path_of(TOPIC)}?force=true", port=port)[0] == 204
    return True, "the IDs rose through 2,100 lives"


@case
def twice_broken_client_returns(site):
    """A client attaches on three connections in turn, and only the last lives. Control: the second never asks."""
    cluster, refusals = Cluster(site), []
    requests = {wire.SUCCESS: wire.subscription(TOPIC, "billing"), wire.PRODUCER_SUCCESS: wire.frame(wire.PRODUCER, (1, TOPIC), (2, 1), (3, 1), (4, "truck"))}
    for consent, request in requests.items():
        with cluster.connect(TOPIC) as first, cluster.connect(TOPIC) as second, cluster.connect(TOPIC) as third:
            first.expect(consent, request)
            for connection in [third] if CONTROL else [second, third]:
                connection.write(request)
                time.sleep(0.5)
            first.socket.close()
            if (reply := third.read()).kind != consent:
                refusals.append(reply.fields[3].decode())
    return not refusals, f"the live connection was told {refusals}"
