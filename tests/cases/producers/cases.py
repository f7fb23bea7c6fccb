"""Cases about receipts and deduplication."""

import os
import socket
import threading
import time

import absence
import wire
from harness import CONTROL, Cluster, by_name, http, require, wait_until
from stage import TOPIC, Stage

SECONDS = 300
CASES = by_name(absence.dark_producer_never_ends_its_chunks)


class Broken(Exception):
    """The broker has broken a promise."""


def case(function):
    """Such a case is given a stage. It returns what it saw, or raises Broken."""

    def on_a_stage(folder):
        try:
            with Stage(folder, 20_000) as stage:
                return True, function(stage)
        except Broken as breach:
            return False, str(breach)

    CASES[function.__name__.replace("_", "-")] = on_a_stage
    return function


def expect(condition, complaint):
    if not condition:
        raise Broken(complaint)


def expect_all_read(acked, read):
    lost = sorted(set(acked) - set(read))
    expect(not lost, f"{len(lost)} of {len(acked)} acknowledged messages cannot be read, such as {lost[:3]}")
    return f"all {len(acked)} acknowledged messages were read"


def expect_once_and_in_order(acked, read):
    expect_all_read(acked, read)
    firsts = [int(label.split(":")[1]) for label in dict.fromkeys(read)]
    falls = sum(later < earlier for earlier, later in zip(firsts, firsts[1:]))
    summary = f"{len(set(read))} messages were stored in {len(read)} entries, and {len(acked)} were acknowledged"
    expect(len(set(read)) == len(read), summary)
    expect(not falls, f"their order is broken {falls} times; {summary}")
    return summary


# Chunks


def outage_beyond_the_send_timeout(stage, kind, timeout, count, size, **options):
    """The broker is down for a little longer than the send timeout, while chunked messages wait."""
    stage.start()
    client = stage.client(kind)
    client.do("create", "p", topic=TOPIC, timeout=timeout * 1000, **options)
    client.do("send", "p", size=size)
    client.await_outcomes(1)
    stage.kill()
    client.tell("send", "p", first=1, count=count, size=size)
    time.sleep(1 if CONTROL else timeout + 0.3)
    stage.start()
    client.await_outcomes(1 + count, 3 * timeout + 30)
    # Whatever a fix does with the remains of a message, the producer must get on.
    for index in range(1 + count, 4 + count):
        client.tell("send", "p", first=index, size=size)
        client.await_outcomes(index + 1, 3 * timeout + 30)
    expect(f"p:{3 + count}" in client.acked, "the producer cannot publish any more")
    return expect_all_read(client.acked, stage.read())


@case
def go_chunk_times_out(stage):
    return outage_beyond_the_send_timeout(stage, "go", int(os.environ.get("SEND_TIMEOUT", 8)), 1, 12_000_000, chunk=0)


@case
def java_chunk_times_out(stage):
    # Each message has three chunks, so the 334th fills the queue with its first.
    return outage_beyond_the_send_timeout(stage, "java", 8, 334, 2_500, chunk=1_000, pending=1_000)


@case
def go_chunk_takes_a_late_receipt(stage):
    """The receipts are held up until the first of three chunks has timed out, and the connection breaks before the third."""
    network = stage.start(behind_network=True)
    client = stage.client("go")
    client.do("create", "p", topic=TOPIC, chunk=0, timeout=4_000)
    may_arrive, sends = threading.Event(), []

    def passes(kind, fields):
        return may_arrive.wait() if kind == wire.SEND_RECEIPT else kind != wire.SEND or sends.append(1) or len(sends) < 3

    network.passes = passes
    client.do("send", "p", size=15_000_000)
    time.sleep(1 if CONTROL else 4.5)
    may_arrive.set()
    time.sleep(0.5)
    network.cut()
    client.await_outcomes(1)
    return expect_all_read(client.acked, stage.read())


@case
def go_repeats_its_attach_among_chunks(stage):
    """A connection breaks in the middle of an attach while chunked messages wait, so the client attaches twice on the next."""
    network = stage.start(behind_network=True)
    # As in a cluster, its lookups do not wait behind its sends.
    client = stage.client("go", f"pulsar://127.0.0.1:{stage.port}")
    client.do("create", "p", topic=TOPIC, chunk=50_000)

    def crawls(kind, fields):
        return kind != wire.SEND or not time.sleep(0.01)

    def breaks_an_attach(kind, fields):
        return kind != wire.PRODUCER or network.cut(crawls)

    network.lose(wire.SEND)
    client.do("send", "p", count=9, size=5_000_000)
    time.sleep(1)
    before = network.connections
    network.cut(crawls if CONTROL else breaks_an_attach)
    client.await_outcomes(9, 120)
    connections = network.connections - before
    expect(connections <= 4, f"two breaks cost {connections} connections")
    return expect_once_and_in_order(client.acked, stage.read())


def take_turns_in_a_chunked_message(stage, cut_both):
    """Two programs use one name in turn. Each is cut off after the first of two chunks, whose receipt it has read."""
    network = stage.start(behind_network=True)
    one, other = stage.client("java"), stage.client("java")
    state = {"may_attach": None, "sends": 10**9}

    def passes(kind, fields):
        if kind == wire.PRODUCER and fields[2] != state["may_attach"]:
            network.cut(passes)
            return False
        state["sends"] -= kind == wire.SEND
        return kind != wire.SEND or state["sends"] >= 0

    def turn(producer_id, sends):
        state.update(may_attach=producer_id, sends=sends)
        network.cut(passes)

    # A producer that is made first and closed gives the second program's own another ID than the first one's.
    other.do("create", "spare", topic=TOPIC + "-spare")
    other.do("close", "spare")
    turn(0, 0)
    one.do("create", "a", topic=TOPIC, name="camera", chunk=1_000)
    turn(1, 0)
    other.do("create", "b", topic=TOPIC, name="lens" if CONTROL else "camera", chunk=1_000)
    other.do("send", "b", size=2_000)
    one.do("send", "a", size=2_000)
    for producer_id, sends in [(0, 1), (1, 1 if cut_both else 99), (0, 99), (1, 99)]:
        turn(producer_id, sends)
        wait_until(lambda: state["sends"] < sends, 6)
        time.sleep(1)
    network.cut()
    wait_until(lambda: one.outcomes() + other.outcomes() == 2, 10)
    read = stage.read(kind="java")
    mixed = [labels for labels in read if "+" in labels]
    expect(not mixed, f"a reader got one message made of two: {mixed}, and {len(one.acked) + len(other.acked)} were acknowledged")
    return expect_all_read({**one.acked, **other.acked}, read)


@case
def namesake_breaks_a_chunked_message(stage):
    return take_turns_in_a_chunked_message(stage, cut_both=False)


@case
def namesakes_mix_their_chunks(stage):
    return take_turns_in_a_chunked_message(stage, cut_both=True)


@case
def python_reads_a_chunked_message_after_a_crash(stage):
    """A program dies after the first of two chunks. It is started again, and counts on from what it is told."""
    network = stage.start(behind_network=True)
    if not CONTROL:
        stage.turn_on_deduplication()
    first, second, sends = stage.client("java"), stage.client("java"), []
    first.do("create", "a", topic=TOPIC, name="camera", chunk=1_000)
    network.passes = lambda kind, fields: kind != wire.SEND or sends.append(1) or len(sends) == 1
    first.do("send", "a", size=2_000)
    time.sleep(1)
    first.stop()
    network.cut()
    second.do("create", "b", topic=TOPIC, name="camera", chunk=1_000, timeout=10_000)
    second.do("send", "b", count=2, size=2_000)
    second.await_outcomes(2)
    return expect_all_read(second.acked, stage.read())


# Pulsar's rule, with sequence IDs that the client chooses


@case
def python_counts_again(stage, **options):
    """The broker restarts before a new producer has had its first receipt."""
    stage.start()
    stage.turn_on_deduplication()
    client = stage.client("python")
    client.do("create", "p", topic=TOPIC, **options)
    client.do("send", "p", count=int(CONTROL))
    client.await_outcomes(int(CONTROL))
    stage.kill()
    client.do("send", "p", first=1, count=100)
    stage.start()
    client.await_outcomes(100 + CONTROL)
    client.do("send", "p", first=101, count=200)
    client.await_outcomes(300 + CONTROL)
    return expect_all_read(client.acked, stage.read())


@case
def named_python_counts_again(stage):
    return python_counts_again(stage, name="billing")


@case
def python_counts_again_after_timeouts(stage, **options):
    """Every receipt leaves in time, and arrives after its send has timed out. Then the connection breaks."""
    network = stage.start(behind_network=True)
    stage.turn_on_deduplication()
    client = stage.client("python")
    client.do("create", "p", topic=TOPIC, timeout=1_500, **options)
    network.passes = lambda kind, fields: kind != wire.SEND_RECEIPT or CONTROL or time.sleep(2) or True
    for index in range(4):
        client.do("send", "p", first=index)
        client.await_outcomes(index + 1)
        time.sleep(1)
    network.lose(wire.SEND)
    client.do("send", "p", first=4, count=20)
    time.sleep(0.1)
    network.cut()
    client.await_outcomes(24)
    for first in 24, 34, 44, 54:
        client.do("send", "p", first=first, count=10)
        client.await_outcomes(first + 10)
    require(len(client.acked) >= 60, f"only {len(client.acked)} sends succeeded")
    return expect_all_read(client.acked, stage.read())


@case
def python_batches_count_again_after_timeouts(stage):
    return python_counts_again_after_timeouts(stage, name="billing", batch=1)


@case
def python_counts_again_behind_a_long_batch(stage):
    """A batch stays open across a restart, and for seven seconds of delayed messages. Control: there is no restart."""
    stage.start()
    stage.turn_on_deduplication()
    client = stage.client("python")
    client.do("create", "p", topic=TOPIC, name="billing", batch=1, linger=600_000)
    client.do("send", "p", count=200)
    if not CONTROL:
        stage.kill()
        stage.start()
    is_attached = lambda: "billing" in str(http(stage.at(f"admin/v2/{TOPIC.replace('://', '/')}/stats"))[1])
    require(wait_until(is_attached, 60, 0.1), "the producer did not attach again")
    client.do("send", "p", first=200, delayed=1)
    client.await_outcomes(1)
    client.do("send", "p", first=201, count=70, delayed=1, gap=100)
    for first in range(271, 571, 10):
        client.do("flush", "p")
        client.do("send", "p", first=first, count=10)
    client.do("flush", "p")
    client.await_outcomes(571)
    return expect_all_read(client.acked, stage.read())


@case
def go_sends_from_many_goroutines(stage, **options):
    """There is no fault."""
    stage.start()
    stage.turn_on_deduplication()
    client = stage.client("go")
    client.do("create", "p", topic=TOPIC, **options)
    client.do("send", "p", count=20_000, goroutines=1 if CONTROL else 8)
    client.await_outcomes(20_000)
    return expect_all_read(client.acked, stage.read())


@case
def python_batches_by_key_among_delayed_messages(stage):
    """There is no fault. Each delayed message overtakes the batches that are being filled."""
    stage.start()
    stage.turn_on_deduplication()
    client = stage.client("python")
    for codec in range(5):
        client.do("create", f"p{codec}", topic=TOPIC, batch="keys", compression=codec)
        client.do("send", f"p{codec}", count=2_000, keys=1 if CONTROL else 5, delayed=10, gap=1)
    client.await_outcomes(10_000)
    return expect_all_read(client.acked, stage.read())


# Resends


def slowly(kind, fields):
    """Each send takes half a millisecond."""
    return kind != wire.SEND or not time.sleep(0.0005)


def producer_behind_a_network(stage, kind, **options):
    stage.start(behind_network=True)
    client = stage.client(kind)
    client.do("create", "p", topic=TOPIC, **options)
    return client


def resend(stage, client, count, size=0):
    """The connection breaks once, when all is stored and no receipt has arrived."""
    network, receipts = stage.network, []
    network.passes = lambda kind, fields: CONTROL or kind not in (wire.SEND_RECEIPT, wire.PING) or receipts.append(kind)
    client.do("send", "p", count=count, size=size)
    require(wait_until(lambda: CONTROL or receipts.count(wire.SEND_RECEIPT) == count, 30), "the sends were not stored")
    client.await_outcomes(count * CONTROL)
    network.cut(slowly)
    client.await_outcomes(count, 120)
    return client


@case
def receipt_of_a_resend_names_its_message(stage):
    client = resend(stage, producer_behind_a_network(stage, "java"), 10)
    ids = [tuple(map(int, client.acked[f"p:{index}"].split(":"))) for index in range(10)]
    expect(min(ids) >= (0, 0) and sorted(set(ids)) == ids, f"ten acknowledged messages were given the IDs {sorted(set(ids))}")
    return "ten receipts have ten rising IDs"


@case
def java_sends_before_its_answer(stage):
    """A starved client reads its first answer together with its eviction, and takes itself for ready while it reconnects."""
    network = stage.start(behind_network=True)
    # As in a cluster, its lookups do not wait for its other connection.
    client = stage.client("java", f"pulsar://127.0.0.1:{stage.port}")
    client.do("create", "other", topic=TOPIC + "-other")
    is_answered, may_hear, is_answered_again, has_sent = (threading.Event() for _ in range(4))

    def passes(kind, fields):
        if kind == wire.PRODUCER_SUCCESS and not is_answered.is_set():
            is_answered.set()
            may_hear.wait()
        elif kind == wire.PRODUCER_SUCCESS:
            is_answered_again.set()
            has_sent.wait(3)
        elif kind == wire.SEND and may_hear.is_set():
            is_answered_again.wait()
            has_sent.set()
        return True

    network.passes = passes
    client.tell("create", "p", topic=TOPIC)
    client.tell("send", "p", count=5)
    require(is_answered.wait(30), "the producer was not attached")
    stage.admin("PUT", "persistent/public/default/freight/unload")
    client.do("send", "other", stall=0 if CONTROL else 2_000)
    time.sleep(1)
    for is_corked in 1, 0:
        for each in network.sockets:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)
        may_hear.set()
        time.sleep(0.1)
    client.await_outcomes(6)
    return expect_once_and_in_order(set(client.acked) - {"other:0"}, stage.read())


def is_told_to_upgrade(client, version, **options):
    """Creates the producer. A release that cannot be served rightly may be refused, with the name of one that can."""
    is_done, answer = client.attempt("create", "p", topic=TOPIC, **options)
    expect(is_done or (version != "0.17.0" and "0.17" in answer), f"the producer is refused: {answer}")
    return not is_done


for version in "0.15.1", "0.16.0", "0.17.0":

    def resends(stage, version=version):
        """The client can drop its connection again and again while it resends."""
        stage.start(behind_network=True)
        client = stage.client(f"go-{version}")
        if is_told_to_upgrade(client, version, timeout=12_000):
            return "it is told which release to use"
        resend(stage, client, 1_000, size=20_000)
        figure = expect_once_and_in_order(client.acked, stage.read())
        expect(len(client.acked) == 1_000, f"only {len(client.acked)} of 1000 sends were acknowledged")
        return figure

    def with_one_id(stage, version=version):
        """While it resends, the client may take one send's receipt for that of a later one, which it then never writes."""
        network = stage.start(behind_network=True)
        client = stage.client(f"go-{version}")
        if is_told_to_upgrade(client, version):
            return "it is told which release to use"
        network.lose(*([] if CONTROL else [wire.SEND]))
        client.do("send", "p", count=1_000, size=20_000, sequence=7)
        time.sleep(2)
        network.cut(slowly)
        wait_until(lambda: client.outcomes() == 1_000, 15)
        return expect_all_read(client.acked, stage.read())

    for function in resends, with_one_id:
        function.__name__ = f"go_{version.replace('.', '_')}_{function.__name__}"
        case(function)


@case
def go_takes_a_closed_connections_receipt(stage):
    """The thread that reads a connection stalls with a receipt in its buffer, and wakes after that message has been resent."""
    network = stage.start(behind_network=True)
    client = stage.client("go")
    client.do("create", "p", topic=TOPIC)
    client.do("create", "bystander", topic=f"{TOPIC}-other")
    receipts, lost_sends = [], []

    def note(kind, fields):
        if kind == wire.SEND_RECEIPT and fields[1] == 1:
            receipts.append(":".join(str(wire.decode(fields[3])[part]) for part in (1, 2)))
        return True

    def send(index, **options):
        client.do("send", "p", first=index, sequence=7 + index * CONTROL, **options)

    def await_ack(index):
        require(wait_until(lambda: f"p:{index}" in client.acked, 60, 0.01), f"p:{index} was not acknowledged")

    # The receipts of p:1 and p:2 arrive while the thread stalls, so it reads them at once.
    network.passes = note
    send(0, stall=1)
    await_ack(0)
    send(1, stall=1)
    send(2)
    require(wait_until(lambda: len(receipts) == 3, 60, 0.01), "the broker did not answer")
    time.sleep(0.5)
    client.do("resume", "p")
    await_ack(1)
    # Only a write that fails can tell the client that its connection has ended.
    network.cut(then=note)
    client.do("send", "bystander", count=20, gap=20)
    await_ack(2)
    expect(receipts == [client.acked[f"p:{index}"] for index in (0, 1, 2, 2)], f"the broker's receipts were {receipts}")

    network.passes = lambda kind, fields: lost_sends.append(1) if kind == wire.SEND and fields[1] == 1 else note(kind, fields)
    send(3)
    require(wait_until(lambda: lost_sends, 60, 0.01), "p:3 was not sent")
    client.do("resume", "p")
    wait_until(lambda: "p:3" in client.acked, 5, 0.01)
    expect(len(receipts) == 4, "the broker answered a send that never reached it")
    expect(client.acked.get("p:3") != receipts[2], "Go gave p:3, which never reached the broker, the ID of p:2")
    network.cut()
    await_ack(3)
    return expect_all_read([label for label in client.acked if label.startswith("p:")], stage.read())


# Go producers that never work again


@case
def go_survives_a_refused_send(stage):
    """Encryption is required for a moment, during which one message is sent in the clear."""
    stage.start()
    client = stage.client("go")
    client.do("create", "p", topic=TOPIC, timeout=3_000)
    stage.admin("POST", "namespaces/public/default/encryptionRequired", b"true")
    client.do("send", "p", count=int(not CONTROL))
    time.sleep(1)
    stage.admin("POST", "namespaces/public/default/encryptionRequired", b"false")
    client.do("send", "p", first=1, count=20, gap=1_000)
    client.await_outcomes(20 + (not CONTROL))
    expect("p:20" in client.acked, f"for 20 s after the policy was lifted, {len(client.acked)} of 20 sends succeeded")
    return "the producer publishes again"


@case
def go_frees_its_name(stage):
    """A producer is closed while it waits for a lookup, as during any takeover."""
    network = stage.start(behind_network=True)
    client = stage.client("go")
    client.do("create", "p", topic=TOPIC, name="billing")
    is_asked, may_answer = threading.Event(), threading.Event()
    network.cut(lambda kind, fields: kind != wire.LOOKUP or is_asked.set() or may_answer.wait())
    require(is_asked.wait(20), "the producer did not reconnect")
    if CONTROL:
        may_answer.set()
        time.sleep(1)
    client.do("close", "p")
    may_answer.set()
    time.sleep(1)
    is_free = wait_until(lambda: client.attempt("create", "q", topic=TOPIC, name="billing")[0], 30, 2)
    expect(is_free, f"30 s after its close the name is still busy: {client.answers['q'][-1][1]}")
    return "the name is free"


@case
def go_is_fenced_with_an_open_batch(stage, delay=500):
    """While an exclusive producer is cut off, another has the topic, and the first one's application sends once more."""
    network = stage.start(behind_network=True)
    client, other = stage.client("go"), stage.client("go")
    client.do("create", "p", topic=TOPIC, access="Exclusive", timeout=5_000, **({} if CONTROL else {"batch": 1, "delay": delay}))
    is_asked, may_attach = threading.Event(), threading.Event()
    network.cut(lambda kind, fields: kind != wire.PRODUCER or is_asked.is_set() or is_asked.set() or may_attach.wait())
    require(is_asked.wait(60), "the producer did not reconnect")
    other.do("create", "q", topic=TOPIC, access="WaitForExclusive")
    client.do("send", "p")
    may_attach.set()
    # Only a producer that has given up fails a send at once.
    probes = iter(range(1, 10**9))
    require(wait_until(lambda: client.do("send", "p", first=next(probes)) or client.failed, 60, 0.5), "the producer was not fenced")
    expect(wait_until(lambda: "p:0" in client.failed, 10), "a send has neither failed nor succeeded in twice its timeout")
    return "the send has failed"


@case
def go_is_fenced_with_a_long_batch(stage):
    return go_is_fenced_with_an_open_batch(stage, delay=600_000)


# Overload


@case
def eighty_photos_on_stalled_disks(stage):
    """The disks stall for over two seconds, the broker asks for some photos again, and a stock client obeys."""
    cluster = stage.enter_context(Cluster(stage.folder / "cluster", stage.port, meta=1, brokers=1, threads=1, shards=4))
    cluster.shim_disks()
    cluster.up()
    client = stage.client("python", cluster.url)
    for number in range(80):
        client.do("create", f"p{number}", topic=f"{TOPIC}-{number % 4}")
    cluster.delay_syncs("storage", 0 if CONTROL else -1)
    for number in range(80):
        client.tell("send", f"p{number}", size=2_000_000)
        time.sleep(0.03)
    cluster.delay_syncs("storage", 0)
    client.await_outcomes(80, 120)
    read = [label for number in range(4) for label in stage.read(f"{TOPIC}-{number}", url=cluster.url)]
    expect(sorted(read) == sorted(client.acked) and len(read) == 80, f"{len(client.acked)} photos were acknowledged, and {len(read)} read")
    return "80 photos are stored once each"


# What no broker can tell apart


@case
def twins(stage, count=20, least=20):
    """Of twenty messages with one ID, content and millisecond, half are stored and acknowledged, and then the connection breaks."""
    network = stage.start(behind_network=True)
    client = stage.client("java", has_fixed_clock=True)
    client.do("create", "p", topic=TOPIC)
    sends = []

    def passes(kind, fields):
        # A pong would show that the receipts have been read.
        return kind != wire.PING and (kind != wire.SEND or sends.append(1) or len(sends) <= count // 2)

    network.passes = passes
    client.do("send", "p", count=count, same=1, **({} if CONTROL else {"sequence": 7}))
    client.await_outcomes(count // 2)
    network.cut()
    client.await_outcomes(count)
    stored = len(stage.read())
    expect(stored >= least, f"{stored} of {count} acknowledged messages are stored")
    return f"{stored} of {count} are stored"


@case
def lone_twin(stage):
    """Promise 6 lets two twins be stored as one. Control: the client chooses their IDs, and both are stored."""
    return twins(stage, count=2, least=2 if CONTROL else 1)


@case
def late_receipt(stage):
    """A receipt is held up on its way until its send has timed out. The next send has the same ID, and never
    arrives. Promise 6 lets that receipt complete it. Control: it has another ID, and is stored."""
    network = stage.start(behind_network=True)
    client = stage.client("java")
    client.do("create", "p", topic=TOPIC, timeout=6_000)
    is_held, may_arrive, sends = threading.Event(), threading.Event(), []

    def passes(kind, fields):
        if kind == wire.SEND_RECEIPT:
            is_held.set()
            return may_arrive.wait()
        return kind != wire.SEND or sends.append(1) or len(sends) == 1

    network.passes = passes
    client.do("send", "p", sequence=7)
    require(is_held.wait(60), "the first send got no receipt")
    client.await_outcomes(1)
    client.do("send", "p", first=1, sequence=7 + CONTROL)
    require(wait_until(lambda: len(sends) == 2, 60, 0.01), "the second send did not leave")
    may_arrive.set()
    # A client that rightly ignores the receipt gives no sign, and must still have time to resend.
    wait_until(lambda: client.outcomes() == 2, 4, 0.01)
    network.cut()
    client.await_outcomes(2)
    read = stage.read()
    if CONTROL:
        return expect_all_read(client.acked, read)
    expect(read in (["p:0"], ["p:0", "p:1"]), f"the topic has {read}")
    return f"the message that the receipt was for is stored once, in {read}"


@case
def go_repeats_compressed_batches(stage, kind="go"):
    """With each codec, an application repeats IDs from inside a batch, and then sends one batch of a repeat and new messages."""
    stage.start()
    stage.turn_on_deduplication()
    client = stage.client(kind)
    for codec in range(1, 5):
        key, topic, before = f"p{codec}", f"{TOPIC}-{codec}", client.outcomes()
        client.do("create", key, topic=topic, name="billing", batch=1, compression=codec)
        sent = 0
        for first, count in (0, 50), (20, 10), (0, 60):
            client.do("send", key, first=sent, count=count, sequence=first, rise=1, size=200)
            sent += count
            client.await_outcomes(before + sent)
        read = {int(label.split(":")[1]) for label in stage.read(topic)}
        expect(read >= set(range(110, 120)), f"with codec {codec}, the new messages behind a repeat are lost")
        expect(not read & set(range(50, 60)), f"with codec {codec}, a repeat from inside a batch is stored")
    return "the repeats were dropped, and the new messages stored"


@case
def python_repeats_from_zero(stage):
    """Each run of an application sends a growing list from its beginning, with each message's index as its sequence ID."""
    stage.start()
    stage.turn_on_deduplication()
    client = stage.client("python")
    for run, count in enumerate([50, 50, 51, 80]):
        key, before = f"p{run}", client.outcomes()
        client.do("create", key, topic=TOPIC, name="billing")
        client.do("send", key, count=count, sequence=int(CONTROL), rise=1)
        client.await_outcomes(before + count)
        client.do("close", key)
        read = [int(label.split(":")[1]) for label in stage.read() if not label.endswith(":0")]
        expect(read == list(range(1, count)), f"after {run + 1} runs, {len(read)} of {count - 1} later messages are stored")
    return "each message after the first was stored once"


@case
def python_repeats_compressed_batches(stage):
    return go_repeats_compressed_batches(stage, "python")


@case
def named_go_sends_from_many_goroutines(stage):
    return go_sends_from_many_goroutines(stage, name="billing")


@case
def named_pulsar_rs_is_read_by_all(stage):
    """Two runs send the same contents under one name, and its entries carry a field that readers must pass over."""
    stage.start()
    stage.turn_on_deduplication()
    for run in range(2):
        client = stage.client("rust")
        client.do("create", "p", topic=TOPIC, name="billing")
        client.do("send", "p", count=5)
        client.await_outcomes(5)
        client.stop()
    for kind in "python", "java":
        read = stage.read(kind=kind)
        expect(len(read) == 10, f"{kind} read {len(read)} of 10 messages")
    return "both runs were read"


@case
def named_pulsar_rs_resends(stage):
    client = resend(stage, producer_behind_a_network(stage, "rust", name="billing"), 20)
    return expect_once_and_in_order(client.acked, stage.read())


@case
def named_pulsar_rs_resends_through_a_crash(stage):
    """The broker dies before any receipt has arrived, with and without a schema and batches. Every client then reads."""
    network = stage.start(behind_network=True)
    client, receipts = stage.client("rust"), []
    kinds = {"plain": {}, "typed": {"schema": 1}, "batched": {"batch": 5}, "both": {"schema": 1, "batch": 5}}
    for key, options in kinds.items():
        client.do("create", key, topic=f"{TOPIC}-{key}", name="billing", **options)
    network.passes = lambda kind, fields: kind not in (wire.SEND_RECEIPT, wire.PING) or receipts.append(kind)
    for key in kinds:
        client.do("send", key, count=20)
    # A producer that batches has one send under way at a time.
    require(wait_until(lambda: receipts.count(wire.SEND_RECEIPT) == 42, 30), "the sends were not stored")
    stage.kill()
    stage.start()
    network.cut()
    client.await_outcomes(80)
    for key, options in kinds.items():
        for kind in "python", "java", "go", "rust":
            read = stage.read(f"{TOPIC}-{key}", kind, **options)
            expect(read == [f"{key}:{index}" for index in range(20)], f"of 20 {key} messages, {kind} read {read}")
    return "each client read each message once"
