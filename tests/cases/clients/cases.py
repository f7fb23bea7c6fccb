"""Cases about what stock consumers do with chunks, batches and small queues."""

import contextlib
import json
import queue
import random
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pulsar

import wire
from harness import CONTROL, PROGRAMS, require, wait_until
from subscribers import TOPIC, Cluster, drain, drive, numbers, on_a_site, path_of

SECONDS = 240
CASES = {}
case = on_a_site(CASES)
LARGE = 12_000_000
EARLIEST = {"initial_position": pulsar.InitialPosition.Earliest}


def java(cluster, method, **actions):
    return drive(["java", "-Xmx1500m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "ClientCases", method, cluster.url], actions)


def go(cluster, name, **actions):
    return drive([PROGRAMS / "go-clients", name, cluster.url], actions)


def rust(cluster, name, port=None, paused_for=None, **actions):
    return drive([PROGRAMS / "rust-clients", name, f"pulsar://127.0.0.1:{port or cluster.ports[0]}"], actions, paused_for)


def port_beside_the_owner(cluster):
    """pulsar-rs takes one host, and ends its stream if that is away. `rust-consumer-outlives-an-outage` shows that."""
    with cluster.attach(TOPIC, lambda connection: connection.attach(TOPIC))[0]:
        owner = cluster.owner()
    return next(cluster.nodes[name]["ports"][0] for name in cluster.named("broker") if name != owner)


def backlog(cluster):
    subscriptions = json.loads(cluster.admin("GET", f"{path_of(TOPIC)}/stats"))["subscriptions"]
    return sum(subscription["msgBacklog"] for subscription in subscriptions.values())


def with_backlog(cluster, outcome):
    return outcome[0], f"{outcome[1]}; the backlog was {backlog(cluster)}"


def received(consumer, seconds):
    with contextlib.suppress(pulsar.Timeout):
        while True:
            yield consumer.receive(seconds * 1000)


def with_large_message(site):
    """The thousandth entry, which takes a default consumer's last permit, is the first chunk of three."""
    cluster = Cluster(site)
    cluster.publish(numbers(999))
    client = cluster.python_client()
    client.create_producer(TOPIC, chunking_enabled=True).send(bytes(LARGE))
    cluster.publish(["last"])
    return cluster, client


@case
def python_inherits_a_begun_batch(site):
    """One consumer acks a batch's first message by its index, and leaves. The next acks all that it gets. Control: it too acks by index."""
    cluster = Cluster(site)
    client = cluster.python_client()

    def subscribe(by_index):
        return client.subscribe(TOPIC, "billing", pulsar.ConsumerType.KeyShared, batch_index_ack_enabled=by_index)

    first = subscribe(True)
    producer = client.create_producer(TOPIC, batching_enabled=True, batching_max_publish_delay_ms=10_000)
    for batch in numbers(5), ["later"]:
        for text in batch:
            producer.send_async(text.encode(), lambda *_: None, partition_key="north")
        producer.flush()
    first.acknowledge(first.receive(10_000))
    time.sleep(1)
    first.close()
    second, read, until = subscribe(bool(CONTROL)), [], time.monotonic() + 15
    while backlog(cluster) and time.monotonic() < until:
        with contextlib.suppress(pulsar.Timeout):
            message = second.receive(1_000)
            read.append(message.data().decode())
            second.acknowledge(message)
    return with_backlog(cluster, (backlog(cluster) == 0, f"it read {read}"))


def outage(cluster):
    """The actions that take etcd away, and bring it back. Control: it stays."""
    members = [] if CONTROL else cluster.named("meta")

    def fail():
        for name in members:
            del cluster.site.pids[f"{name}'s etcd"]  # It dies with its member.
            cluster.end(name)

    return fail, lambda: [cluster.start(name) for name in members]


@case
def java_pattern_through_an_outage(site):
    cluster = Cluster(site)
    fail, heal = outage(cluster)
    return java(cluster, "patternThroughAnOutage", fail=fail, heal=heal)


@case
def python_pattern_through_an_outage(site):
    cluster = Cluster(site)
    cluster.publish(numbers(1))
    fail, heal = outage(cluster)
    fail()
    time.sleep(4)
    threading.Timer(4, heal).start()
    try:
        consumer = cluster.python_client().subscribe(re.compile(f"{TOPIC}.*"), "billing", **EARLIEST)
    except pulsar.PulsarException as error:
        return False, f"the subscribe raised {error}"
    return consumer.receive(30_000).data() == b"0", "the message came"


@case
def java_slow_consumer_of_chunks(site):
    cluster, _ = with_large_message(site)
    return with_backlog(cluster, java(cluster, "slowConsumer"))


@case
def python_slow_consumer_of_chunks(site):
    """It takes 260 ms over each of its first 500 messages. Control: it takes no time."""
    cluster, client = with_large_message(site)
    sizes = []
    for _ in range(2):
        consumer = client.subscribe(TOPIC, "billing", **EARLIEST)
        for message in received(consumer, 5):
            sizes.append(len(message.data()))
            time.sleep(0 if CONTROL or len(sizes) > 500 else 0.26)
            consumer.acknowledge(message)
        consumer.close()
    large = sizes.count(LARGE)
    return with_backlog(cluster, (large > 0, f"it and its successor got {len(sizes) - large} small messages and {large} of 1 large"))


@case
def go_slow_consumer_of_chunks(site):
    cluster, _ = with_large_message(site)
    return with_backlog(cluster, go(cluster, "slow-consumer"))


@case
def key_shared_join_behind(site):
    """The first consumer's permits end inside the message."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC, chunking_enabled=True)

    def begin():
        for payload in [b"small"] * 999 + [bytes(LARGE), b"last"]:
            producer.send(payload, partition_key="parcel")
        time.sleep(1)

    return with_backlog(cluster, java(cluster, "keySharedJoin", begin=begin, finish=lambda: None))


@case
def key_shared_join_during_upload(site):
    """The consumers keep up, and a scripted producer takes two seconds between two chunks."""
    cluster = Cluster(site)
    connection, answer = cluster.attach(TOPIC, lambda connection: connection.attach(TOPIC))
    key, now = (6, "parcel"), time.time()  # Stock clients give all the chunks of a message one publish time.
    chunk = lambda index: wire.message(answer[2], 0, bytes(1000), key, (9, 2000), (26, "upload-0"), (27, 2), (28, 2000), (29, index), now=now)
    begin = lambda: (connection.publish([chunk(0)]), time.sleep(2))
    finish = lambda: connection.publish([chunk(1), wire.message(answer[2], 1, b"last", key)])
    return with_backlog(cluster, java(cluster, "keySharedJoin", begin=begin, finish=finish))


@case
def table_view(site):
    cluster = Cluster(site)

    def unload():
        port = cluster.http_port_of(cluster.owner())
        cluster.tell(cluster.named("storage"), signal.SIGSTOP)
        cluster.begin_unload(port)
        time.sleep(0.05)
        cluster.tell(cluster.named("storage"), signal.SIGCONT)

    return java(cluster, "tableView", unload=unload)


def with_batch(site):
    """Control: the hundred messages are not batched."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC, batching_enabled=not CONTROL, batching_max_publish_delay_ms=1000)
    for text in numbers(100):
        producer.send_async(text.encode(), lambda *_: None)
    producer.flush()
    return cluster


@case
def rust_acks_one_of_a_batch(site):
    return rust(with_batch(site), "acks-one")


@case
def rust_nacks_one_of_a_batch(site):
    return rust(with_batch(site), "nacks-one")


@case
def rust_consumer_closes_with_a_backlog(site):
    cluster = Cluster(site)
    return rust(cluster, "closes-with-a-backlog", publish=lambda: cluster.publish(numbers(3000)))


@case
def rust_reader_at_latest(site):
    cluster = Cluster(site)
    return rust(cluster, "reader-at-latest", publish=lambda: cluster.publish(numbers(3000)), unload=cluster.unload)


@case
def rust_reader_at_latest_through_a_stop(site):
    """Its queue is full, so it finds the connection closed before it comes to the eviction."""
    cluster = Cluster(site)
    stop = lambda: cluster.restart(cluster.owner(), signal.SIGTERM)
    _, seen = rust(cluster, "reader-at-latest", publish=lambda: cluster.publish(numbers(3000)), unload=stop)
    # Its acks wait behind its full queue, so all that it was sent comes once more, as in `rust_reader_with_a_queue_through_a_crash`.
    return bool(re.search("3000 of 3000 messages, and the first [12] times", seen)), seen


@case
def rust_reader_at_earliest(site):
    cluster = Cluster(site)
    return rust(cluster, "reader-at-earliest", publish=lambda: cluster.publish(numbers(3000)), unload=cluster.unload)


@case
def rust_reader_with_a_queue(site):
    cluster = Cluster(site)
    return rust(cluster, "reader-with-a-queue", publish=lambda: cluster.publish(numbers(100)), unload=cluster.unload)


def rust_through_an_outage(site, name, count):
    cluster = Cluster(site)
    brokers = cluster.named("broker")
    kill, start = lambda: [*map(cluster.end, brokers)], lambda: [*map(cluster.start, brokers), *map(cluster.await_ready, brokers)]
    return rust(cluster, name, kill=kill, start=start, publish=lambda: cluster.publish(numbers(count)))


@case
def rust_consumer_leaves_a_frozen_broker(site):
    cluster = Cluster(site)
    port, owner = port_beside_the_owner(cluster), cluster.owner()

    def freeze():
        if CONTROL:
            return cluster.end(owner)
        cluster.tell([owner], signal.SIGSTOP)
        cluster.stopped.add(owner)

    return rust(cluster, "frozen-owner", port, freeze=freeze, publish=lambda: cluster.publish(["scan"]))


@case
def rust_consumer_outlives_an_outage(site):
    return rust_through_an_outage(site, "outage", 1)


@case
def rust_reader_is_told_of_an_outage(site):
    return rust_through_an_outage(site, "reader-through-an-outage", 100)


@case
def rust_reader_with_a_queue_through_a_stop(site):
    cluster = Cluster(site)
    stop = lambda: cluster.end(cluster.owner(), signal.SIGTERM)
    return rust(cluster, "reader-with-a-queue", publish=lambda: cluster.publish(numbers(100)), unload=stop)


@case
def rust_reader_is_slow_to_answer_a_stop(site):
    """Its process stands still for the first four seconds of the stop."""
    cluster = Cluster(site)

    def stop():
        threading.Thread(target=cluster.end, args=(cluster.owner(), signal.SIGTERM)).start()
        time.sleep(0 if CONTROL else 4)

    publish = lambda: cluster.publish(numbers(100))
    return rust(cluster, "reader-with-a-queue", port_beside_the_owner(cluster), paused_for="unload", publish=publish, unload=stop)


@case
def rust_reader_answers_a_stop_late(site):
    """Its process stands still until the broker has gone, so its answer to the eviction reaches nobody."""
    cluster = Cluster(site)
    stop = lambda: cluster.end(cluster.owner(), signal.SIGTERM)
    publish = lambda: cluster.publish(numbers(100))
    return rust(cluster, "reader-with-a-queue", port_beside_the_owner(cluster), paused_for="unload", publish=publish, unload=stop)


@case
def rust_reader_that_keeps_up(site):
    cluster = Cluster(site)
    producer = cluster.python_client().create_producer(TOPIC)

    def publish():
        for number in range(1000):
            producer.send(str(number).encode())
            if number % 200 == 100 and not CONTROL:
                threading.Thread(target=cluster.restart, args=(cluster.owner(), signal.SIGTERM)).start()
            time.sleep(0.02)

    return rust(cluster, "reader-that-keeps-up", begin=threading.Thread(target=publish).start)


@case
def rust_reader_with_a_queue_through_a_crash(site):
    cluster = Cluster(site)
    kill = lambda: cluster.restart(cluster.owner(), signal.SIGKILL)
    return rust(cluster, "reader-with-a-queue", port_beside_the_owner(cluster), publish=lambda: cluster.publish(numbers(100)), unload=kill)


@case
def java_reader_of_chunks(site):
    cluster = Cluster(site)
    return java(cluster, "readerOfChunks", unload=cluster.unload)


@case
def python_reader_of_chunks(site):
    """It has read one of four large messages when its broker is killed. Control: it has read all."""
    cluster = Cluster(site)
    client = cluster.python_client()
    producer = client.create_producer(TOPIC, chunking_enabled=True)
    for text in numbers(4):
        producer.send(text.encode() * LARGE)
    reader = client.create_reader(TOPIC, pulsar.MessageId.earliest)
    read = [reader.read_next(10_000).data().decode() for _ in range(4 if CONTROL else 1)]
    time.sleep(2)
    cluster.end(cluster.owner())
    time.sleep(5)
    read = [text[0] for text in read + drain(reader, 8)]
    return read == numbers(4), f"it read {read}"


@case
def cumulative_ack_over_chunks(site):
    """One program sends large messages while another sends small ones. Control: they take turns."""
    cluster = Cluster(site)
    clients = [cluster.python_client() for _ in range(2)]
    large, small = (client.create_producer(TOPIC, chunking_enabled=True) for client in clients)
    with ThreadPoolExecutor(1) as pool:
        for text in numbers(4):
            upload = pool.submit(large.send, text.encode() * LARGE)
            CONTROL and upload.result()
            for _ in range(50):
                small.send_async(b"small", lambda *_: None)
                time.sleep(0.002)
            upload.result()
    small.flush()
    return with_backlog(cluster, java(cluster, "cumulativeAckOverChunks"))


@case
def python_holds_a_first_chunk(site):
    """Its topic is unloaded while it has only the first chunk, and it acks cumulatively. Control: no unload."""
    cluster, client = with_large_message(site)
    consumer, sizes = client.subscribe(TOPIC, "billing", **EARLIEST), []
    time.sleep(2)
    CONTROL or cluster.unload()
    time.sleep(2)
    for message in received(consumer, 8):
        sizes.append(len(message.data()))
        consumer.acknowledge_cumulative(message)
    return with_backlog(cluster, (LARGE in sizes, f"it got {sizes.count(LARGE)} of 1 large message"))


def with_interleaved_messages(site):
    """Twelve messages of eight chunks, uploaded three at a time, with a small message after every chunk."""
    cluster = Cluster(site)
    connection, answer = cluster.attach(TOPIC, lambda connection: connection.attach(TOPIC))
    size, now = 500_000, time.time()
    for first in range(0, 12, 3):
        for index in range(8):
            for number in range(first, first + 3):
                fields = (9, 8 * size), (26, f"upload-{number}"), (27, 8), (28, 8 * size), (29, index)
                chunk = wire.message(answer[2], number, bytes([number]) * size, *fields, now=now)
                connection.publish([chunk, wire.message(answer[2], 100, b"small")][: 2 if index < 7 else 1])
    return cluster


def cut_short(cluster):
    """Kills the owner while it waits for a read, which is likely to be in mid-message."""
    owner = cluster.owner()
    time.sleep(random.uniform(0, 0.02))
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    time.sleep(0.2)
    cluster.end(owner)
    cluster.tell(cluster.named("storage"), signal.SIGCONT)
    cluster.start(owner)
    cluster.await_ready(owner)


def through_breaks(site, run):
    """A reader, and then a consumer that acks cumulatively, lose their broker after each large message that is new to them.
    Each then seeks to the sixth. Control: no broker is lost."""
    cluster = with_interleaved_messages(site)
    return run(cluster, lambda: CONTROL or cut_short(cluster))


@case
def java_chunks_through_breaks(site):
    return through_breaks(site, lambda cluster, cut: java(cluster, "chunksThroughBreaks", cut=cut))


@case
def go_inherits_begun_batches(site):
    return go(Cluster(site), "inherits-begun-batches")


@case
def go_chunks_through_breaks(site):
    return through_breaks(site, lambda cluster, cut: go(cluster, "chunks-through-breaks", cut=cut))


@case
def python_chunks_through_breaks(site):
    def run(cluster, cut):
        client, outcomes = cluster.python_client(), []
        for is_reader in [True, False]:
            if is_reader:
                source = client.create_reader(TOPIC, pulsar.MessageId.earliest, receiver_queue_size=2, start_message_id_inclusive=True)
            else:
                source = client.subscribe(TOPIC, "billing", receiver_queue_size=2, start_message_id_inclusive=True, **EARLIEST)

            def large():
                with contextlib.suppress(pulsar.Timeout):
                    while True:
                        message = source.read_next(15_000) if is_reader else source.receive(15_000)
                        is_reader or 11 in ids or source.acknowledge_cumulative(message)
                        if message.data() == message.data()[:1] * 4_000_000:
                            yield message.data()[0], message.message_id()

            ids = {}
            for number, id in large():
                if ids.setdefault(number, id) is id:
                    cut()
                if number == 11:
                    break
            source.close()
            source = client.create_reader(TOPIC, pulsar.MessageId.latest, start_message_id_inclusive=True)
            is_reader = True
            5 in ids and source.seek(ids[5])
            outcomes.append((list(ids), 5 in (number for number, _ in large())))
        return outcomes == [(list(range(12)), True)] * 2, f"they got, and found the sixth again: {outcomes}"

    return through_breaks(site, run)


@case
def python_stall_in_mid_message(site):
    """Storage stands still for longer than the client keeps a part, which it checks once a minute. Control: for five seconds."""
    cluster = Cluster(site)
    client = cluster.python_client()
    client.create_producer(TOPIC, chunking_enabled=True, send_timeout_millis=0).send(bytes(25 * LARGE))
    cluster.publish(["last"])
    # A successor would take the shard after the stall, and begin the message again.
    for name in set(cluster.named("broker")) - {cluster.owner()}:
        cluster.end(name)
    consumer = client.subscribe(TOPIC, "billing", **EARLIEST)
    while not (sent := json.loads(cluster.admin("GET", f"{path_of(TOPIC)}/stats"))["bytesOutCounter"]):
        pass
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    time.sleep(5 if CONTROL else 125)
    cluster.tell(cluster.named("storage"), signal.SIGCONT)
    sizes = [len(message.data()) for message in received(consumer, 25)]
    return with_backlog(cluster, (sizes[:1] == [25 * LARGE], f"storage stopped after {sent} bytes, and it got messages of {sizes}"))


@case
def python_nacks_chunks(site):
    """A Shared consumer nacks a large message. Control: a small one."""
    cluster = Cluster(site)
    client = cluster.python_client()
    consumer = client.subscribe(TOPIC, "billing", pulsar.ConsumerType.Shared, negative_ack_redelivery_delay_ms=100)
    client.create_producer(TOPIC, chunking_enabled=True).send(bytes(10 if CONTROL else LARGE))
    consumer.negative_acknowledge(consumer.receive(10_000))
    came = next(received(consumer, 20), None) is not None
    return came, "it came again" if came else "it did not come again in 20 s"


@case
def java_ack_timeout_of_chunks(site):
    cluster = Cluster(site)
    cluster.admin("PUT", f"{path_of(TOPIC)}/partitions", 2)
    return java(cluster, "ackTimeoutOfChunks")


@case
def python_zero_queue(site):
    """A consumer without a queue calls receive while storage holds its subscribe up. Control: it calls afterwards."""
    cluster = Cluster(site)
    client, got, wanted = cluster.python_client(), [], queue.Queue()
    consumer = client.subscribe(TOPIC, "billing", receiver_queue_size=0)
    cluster.publish(numbers(5))

    def work():
        while wanted.get():
            message = consumer.receive()
            got.append(message.data().decode())
            time.sleep(0.2)
            consumer.acknowledge_cumulative(message)

    threading.Thread(target=work, daemon=True).start()
    port = cluster.http_port_of(cluster.owner())
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    cluster.begin_unload(port)
    time.sleep(0.7)
    CONTROL or wanted.put(True)
    time.sleep(0.3)
    cluster.tell(cluster.named("storage"), signal.SIGCONT)
    time.sleep(3)
    for _ in range(5):
        wanted.put(True)
    time.sleep(8)
    return with_backlog(cluster, (got == numbers(5), f"of 5 messages it got {got}"))


@case
def subscribe_while_partitions_grow(site):
    """A consumer subscribes while 1 partition becomes 1,000. Control: it subscribes before."""
    cluster = Cluster(site)
    client, path = cluster.python_client(), f"{path_of(TOPIC)}/partitions"
    cluster.admin("PUT", path, 1)
    for name in numbers(10):
        client.subscribe(TOPIC, name).close()
    with ThreadPoolExecutor(1) as pool:
        growth = pool.submit(lambda: time.sleep(CONTROL) or cluster.http("POST", f"/admin/v2/{path}", 1000, seconds=100))
        time.sleep(0.2)
        client.subscribe(TOPIC, "billing").close()
        assert growth.result()[0] == 204, growth.result()
    last = f"{TOPIC}-partition-999"
    cluster.publish(numbers(10), last)
    got = list(received(client.subscribe(last, "billing"), 5))
    return len(got) == 10, f"the subscription got {len(got)} of 10 messages that were published after both had succeeded"


@case
def new_topic_after_timeout(site):
    cluster = Cluster(site)
    return java(cluster, "newTopicAfterTimeout", unload=lambda: cluster.admin("PUT", f"{path_of(TOPIC)}-new/unload"))


def pause_storage(cluster, seconds, *topics):
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    time.sleep(seconds)
    cluster.tell(cluster.named("storage"), signal.SIGCONT)
    for topic in topics:
        cluster.attach(topic, lambda connection: connection.attach(topic))  # It waits until the topic is served again.


@case
def new_partition_times_out(site):
    cluster, path, new = Cluster(site), f"{path_of(TOPIC)}/partitions", f"{TOPIC}-partition-1"
    cluster.admin("PUT", path, 1)
    pause = lambda: pause_storage(cluster, 30, new)
    return java(cluster, "newPartitionTimesOut", grow=lambda: cluster.admin("POST", path, 2), pause=pause)


@case
def go_new_partition_times_out(site):
    cluster, path, old = Cluster(site), f"{path_of(TOPIC)}/partitions", f"{TOPIC}-partition-0"
    cluster.admin("PUT", path, 1)
    grow, pause = lambda: cluster.admin("POST", path, 2), lambda: pause_storage(cluster, 25, old)
    return go(cluster, "new-partition-times-out", grow=grow, pause=pause, publish=lambda: cluster.publish(["scan"], old))


@case
def python_new_topic_times_out(site):
    """Storage is paused when consumers find a new partition and a pattern's new topic, after a minute. Control: it is not."""
    cluster, path = Cluster(site), f"{path_of(TOPIC)}/partitions"
    topics = {"partition": f"{TOPIC}-partition-1", "topic": "persistent://public/default/depot-new"}
    cluster.admin("PUT", path, 1)
    cluster.admin("PUT", "persistent/public/default/depot-old")
    client = pulsar.Client(cluster.url, operation_timeout_seconds=5)
    consumers = [client.subscribe(it, "billing", **EARLIEST) for it in (TOPIC, re.compile("persistent://public/default/depot-.*"))]
    began = time.monotonic()
    cluster.admin("POST", path, 2)
    for topic in topics.values():
        cluster.publish(["scan"], topic)
    time.sleep(max(0, began + 55 - time.monotonic()))
    CONTROL or pause_storage(cluster, 20, *topics.values())
    with ThreadPoolExecutor(2) as pool:
        messages = pool.map(lambda consumer: next(received(consumer, 70), None), consumers)
    missing = [name for name, message in zip(topics, messages) if message is None]
    return not missing, f"the message of the new {' and the new '.join(missing)} did not come in 70 s" if missing else "both came"


@case
def rewind_under_cumulative_acks(site):
    """An operator rewinds a subscription whose consumer acks cumulatively. Control: it acks one by one."""
    cluster = Cluster(site)
    cluster.publish(numbers(10))
    consumer = cluster.python_client().subscribe(TOPIC, "billing", **EARLIEST)
    for _ in range(10):
        (consumer.acknowledge if CONTROL else consumer.acknowledge_cumulative)(consumer.receive(60_000))
    require(wait_until(lambda: backlog(cluster) == 0, 60), "the acks did not arrive")
    cluster.admin("POST", f"{path_of(TOPIC)}/subscription/billing/resetcursor/0")
    again = len(list(received(consumer, 10)))
    return again == 10, f"{again} of 10 messages came again"


@case
def old_go_consumer_through_two_moves(site):
    """A busy consumer of release 0.17 has not sent an ack yet when its topic is unloaded twice. Control: it is of the latest release."""
    cluster = Cluster(site)
    cluster.publish(numbers(2))
    command = [PROGRAMS / ("go-producers" if CONTROL else "go-0.17.0-producers"), "ack-out-of-turn", cluster.url, TOPIC]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require("ready\n" in process.stdout, "the consumer got no messages")
    for _ in range(2):
        cluster.begin_unload(cluster.http_port)
        time.sleep(3)
    return process.poll() is None, "it lived" if process.poll() is None else f"its process ended with status {process.returncode}"


def listen_late(site, seconds):
    """A consumer of release 0.17 is sent away so long after its subscribe is answered, and before it listens. Control: it is of the latest release."""
    cluster = Cluster(site)
    command = [PROGRAMS / ("go-producers" if CONTROL else "go-0.17.0-producers"), "listen-late", cluster.url, TOPIC]
    return drive(command, {"unload": lambda: (time.sleep(seconds), cluster.unload(), time.sleep(0.5)), "publish": lambda: cluster.publish(numbers(1))})


@case
def old_go_consumer_listens_late(site):
    return listen_late(site, 0)


@case
def old_go_consumer_stands_still_before_it_listens(site):
    return listen_late(site, 7)


REFUSER = """
import sys, pulsar
client = pulsar.Client(sys.argv[1], logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error))
policy = pulsar.ConsumerDeadLetterPolicy(1, sys.argv[3])
consumer = client.subscribe(sys.argv[2], "billing", pulsar.ConsumerType.Shared, negative_ack_redelivery_delay_ms=100, dead_letter_policy=policy)
while True:
    print("ready", flush=True)
    input()
    consumer.negative_acknowledge(consumer.receive(20_000))
"""


@case
def python_dead_letter_through_a_crash(site):
    """A consumer reconnects while its dead letter is unanswered, and that letter is then resent. Control: it does not reconnect."""
    cluster = Cluster(site)
    dead = next((name for name in (f"{TOPIC}-dead-{n}" for n in range(99)) if cluster.owner(name) != cluster.owner()), None)
    require(dead, "one broker has all the topics")
    owner, port = cluster.owner(dead), cluster.http_port_of(cluster.owner())
    # Memory that is freed is overwritten at once, as it is sooner or later in a busy application.
    command = ["env", "MALLOC_PERTURB_=120", sys.executable, "-c", REFUSER, cluster.url, TOPIC, dead]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def refuse():
        with contextlib.suppress(BrokenPipeError):
            print(file=process.stdin, flush=True)
        require("ready\n" in process.stdout, "the consumer got no message")

    require("ready\n" in process.stdout, "the consumer was not created")
    letters = ["a" * 100_000, "b" * 100_000]
    cluster.publish(letters[:1])
    refuse()
    refuse()
    cluster.publish(letters[1:])
    refuse()
    time.sleep(1)
    cluster.tell([owner], signal.SIGSTOP)
    cluster.stopped.add(owner)
    refuse()
    time.sleep(0.5)
    if not CONTROL:
        cluster.begin_unload(port)
    # These take the place of the letter in the connection's own buffer.
    cluster.publish(["c" * 100_000] * 20)
    time.sleep(1)
    cluster.end(owner)
    time.sleep(5)
    if process.poll() is not None:
        return False, f"its process ended with status {process.returncode}"
    read = [message.data() for message in received(cluster.python_client().subscribe(dead, "audit", **EARLIEST), 5)]
    garbled = [data for data in read if data not in map(str.encode, letters)]
    return not garbled, f"{len(garbled)} of {len(read)} dead letters are garbled; the backlog was {backlog(cluster)}"


@case
def python_dead_letters_of_a_batch(site):
    """Two messages of a batch are nacked one after the other, while their dead letters are unanswered. Control: those are answered at once."""
    cluster = Cluster(site)
    dead = next((name for name in (f"{TOPIC}-dead-{n}" for n in range(99)) if cluster.owner(name) != cluster.owner()), None)
    require(dead, "one broker has all the topics")
    client, paused = cluster.python_client(), [] if CONTROL else [cluster.owner(dead)]
    audit, policy = client.subscribe(dead, "audit"), pulsar.ConsumerDeadLetterPolicy(1, dead)
    consumer = client.subscribe(TOPIC, "billing", pulsar.ConsumerType.Shared, negative_ack_redelivery_delay_ms=100, dead_letter_policy=policy)
    producer = client.create_producer(TOPIC, batching_enabled=True, batching_max_messages=2, batching_max_publish_delay_ms=600_000)
    for text in (b"a", b"b"):
        producer.send_async(text, lambda *_: None)
    try:
        consumer.negative_acknowledge([consumer.receive(20_000), consumer.receive(20_000)][0])
        last = [consumer.receive(20_000), consumer.receive(20_000)]
    except pulsar.Timeout:
        require(False, "the batch did not come twice")
    cluster.tell(paused, signal.SIGSTOP)
    for message in last:
        consumer.negative_acknowledge(message)
        time.sleep(0.6)
    cluster.tell(paused, signal.SIGCONT)
    count = len(list(received(audit, 5)))
    require(count >= 2, "the dead letters are late")
    return count == 2, f"2 messages became {count} dead letters"


@case
def java_zero_queue_async(site):
    cluster = Cluster(site)
    return java(cluster, "zeroQueueAsync", unload=cluster.unload)


@case
def java_zero_queue_async_through_a_crash(site):
    cluster = Cluster(site)
    return java(cluster, "zeroQueueAsync", unload=lambda: cluster.end(cluster.owner()))


@case
def java_closes_while_reconnecting(site):
    cluster, fault = Cluster(site), site.folder / "disks.fault"
    shim = ["env", f"LD_PRELOAD={PROGRAMS / 'disk.so'}", f"DISK_FAULT={fault}", f"DISK_HITS={site.folder / 'disks.hits'}"]
    for name in cluster.named("storage"):
        cluster.nodes[name]["command"][:0] = shim
        cluster.restart(name, signal.SIGTERM)
    return java(cluster, "closesWhileReconnecting", slow=lambda: fault.write_text("1200"), unload=lambda: cluster.begin_unload(cluster.http_port))


@case
def java_cumulative_receipt(site):
    cluster = Cluster(site)
    return java(cluster, "cumulativeReceipt", hold=lambda: cluster.tell(cluster.named("storage"), signal.SIGSTOP))
