"""Cases about one tenant's reach into another's, and about hostile input."""

import contextlib
import itertools
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import commands
import credentials
import guards
import harness
import logins
import odd_provider
import rights
from devices import (
    confined_truck,
    consume_is_granted_after_a_deletion,
    consume_is_revoked_and_granted,
    unsubscribes_without_the_right,
    will_after_revocation,
)
from harness import CONTROL, PROGRAMS, by_name
from kafkas import kafka_tokens
from secured import *
from wire import CLOSE_PRODUCER, FLOW, PRODUCER, PRODUCER_SUCCESS, SEND_RECEIPT, SUCCESS, encode, frame, message, subscription

ORDERS = topic_in(0, "freight/eu/orders-")
STRING_SCHEMA = encode((1, "s"), (3, ""), (4, 1))
LATEST = encode((1, 2**63 - 1), (2, 2**63 - 1))
# A busy broker may read the three commands in different turns, and the catalogue may answer in between.
ATTEMPTS = 2


def shop(cluster, count):
    """The tenant who must be left alone: a subscription, a producer that stays attached, and a backlog."""
    token = cluster.token("freight", "freight/eu=produce,consume")
    connection = cluster.connect(token, ORDERS)
    connection.expect(SUCCESS, subscription(ORDERS, "billing"))
    connection.expect(SUCCESS, frame(CLOSE_CONSUMER, (1, 1), (2, 2)))
    connection.attach(ORDERS, "shop")
    orders = [b"order %d" % n for n in range(count)]
    if any(reply.kind != SEND_RECEIPT for reply in connection.publish([message("shop", *it) for it in enumerate(orders)])):
        raise NotSetUp("the orders got no receipts")
    return token, connection, orders


def backlog(cluster, token):
    """What the subscription is sent by a new broker process."""
    cluster.kill(cluster.brokers[0])
    cluster.start(cluster.brokers[0])
    wait_until(lambda: cluster.is_ready(cluster.brokers[0]), 60, "the broker to return")
    with cluster.connect(token, ORDERS) as connection:
        connection.expect(SUCCESS, subscription(ORDERS, "billing"))
        return connection.consume(1000, 3)


@contextlib.contextmanager
def guest(cluster):
    """A tenant with rights in guest/own alone. It has two topics in shard 2, and one in the shard of ORDERS."""
    topics = topic_in(2, "guest/own/a-"), topic_in(2, "guest/own/b-"), topic_in(0, "guest/own/c-")
    with cluster.connect(cluster.token("guest", "guest/own=produce,consume"), topics[0]) as connection:
        for topic in topics:
            connection.expect(SUCCESS, subscription(topic, "own"))
            connection.expect(SUCCESS, frame(CLOSE_CONSUMER, (1, 1), (2, 2)))
        yield connection, *topics


def cross_consumer(cluster, last_command):
    """The guest repeats a subscribe, which waits for the catalogue, and ends the first one meanwhile. Then it uses
    the same consumer id in another shard. The control takes a fresh id for that."""
    for _ in range(ATTEMPTS):
        with contextlib.suppress(*REBUFFS), guest(cluster) as (connection, a, b, c):
            connection.expect(SUCCESS, subscription(b, "own"))
            connection.write(
                subscription(a, "own", (12, STRING_SCHEMA)),
                frame(UNSUBSCRIBE, (1, 1), (2, 7)),
                subscription(c, "own", number=2 if CONTROL else 1),
            )
            connection.read_for(1.5)
            connection.write(last_command)
            connection.read_for(1.5)
        time.sleep(1)


def crossed_id_skips(_):
    with Cluster() as cluster:
        token, _producer, orders = shop(cluster, 20)
        cross_consumer(cluster, frame(SEEK, (1, 1), (2, 8), (3, LATEST)))
        deaths, got = cluster.deaths(), backlog(cluster, token)
        return got == orders and not deaths, f"another tenant's subscription got {len(got)} of its 20 unacked messages {' '.join(deaths)}"


def crossed_id_crashes(_):
    with Cluster() as cluster:
        shop(cluster, 1)
        cross_consumer(cluster, frame(FLOW, (1, 1), (2, 1)))
        return not cluster.deaths(), " ".join(cluster.deaths()) or "every node lives"


def crossed_id_publishes(_):
    with Cluster() as cluster:
        token, _producer, orders = shop(cluster, 3)
        in_a_transaction = message("guest", 0, b"refused", (22, 1))
        for _ in range(ATTEMPTS):
            with contextlib.suppress(*REBUFFS), guest(cluster) as (connection, a, b, c):
                connection.attach(b, "guest")
                connection.write(
                    frame(PRODUCER, (1, a), (2, 1), (3, 5), (4, "guest"), (7, STRING_SCHEMA)),
                    in_a_transaction,
                    frame(PRODUCER, (1, c), (2, 2 if CONTROL else 1), (3, 6), (4, "guest")),
                )
                connection.read_for(1.5)
                connection.write(message("shop", 3, b"forged"))
                connection.read_for(1.5)
        deaths, got = cluster.deaths(), backlog(cluster, token)
        return got == orders and not deaths, f"another tenant's topic holds {got} {' '.join(deaths)}"


def key_updates(_):
    """Three callers in turn, none with a token. The lane is held for as long as one sends faster than it is read."""
    with Cluster() as cluster, Bystander(cluster) as bystander:
        arguments = [f"{HOST}:{cluster.ports[0]}", cluster.authority, "12", "0.1" if CONTROL else "200"]
        held = []
        while len(held) < 3 and bystander.longest_wait() < 3:
            done = subprocess.run([PROGRAMS / "go-security", *arguments], capture_output=True, text=True, timeout=90)
            if done.returncode:
                raise NotSetUp(done.stderr[:200])
            held.append("{} s at {} MB/s".format(*done.stdout.split()))
        wait = bystander.longest_wait()
        figure = f"a tenant waited {wait:.1f} s for a receipt, while strangers stayed for {', '.join(held)}"
        return wait < 3 and not cluster.deaths(), " ".join([figure, *cluster.deaths()])


def costly_batches(codec, payload, size, count):
    """A tenant sends batches that take long to decompress. Control: they are said to be encrypted."""
    claims = [(8, codec), (9, size), (11, 1)] + ([(13, encode((1, "key"), (2, "value")))] if CONTROL else [])
    with Cluster() as cluster, Bystander(cluster) as bystander, guest(cluster) as (connection, topic, *_):
        name = connection.attach(topic)[2]
        with contextlib.suppress(*REBUFFS):
            connection.publish([message(name, number, payload, *claims) for number in range(count)])
        wait = bystander.longest_wait()
        return wait < 2 and not cluster.deaths(), " ".join([f"a tenant waited {wait:.1f} s for a receipt", *cluster.deaths()])


def empty_blocks(_):
    four_blocks = (2 | 2 << 10 | 2 << 20 | 2 << 30).to_bytes(5, "little")
    return costly_batches(2, b"\x78\x9c" + four_blocks * 1_000_000, 100, 1)


def swelling_batches(_):
    def block(kind, content, is_last=False):
        return (len(content) << 3 | kind << 1 | is_last).to_bytes(3, "little") + content

    # Each of these blocks of Zstandard repeats the last byte 65,539 times.
    repeats, size = block(2, bytes([0, 1, 0x54, 0, 2, 52, 0, 0, 4])) * 240, 16_000 + 240 * 65_539
    header = encode((3, size))
    start = len(header).to_bytes(4, "big") + header
    payload = b"\x28\xb5\x2f\xfd\x00\x58" + block(0, start + bytes(16_000)) + repeats + block(0, b"", True)
    return costly_batches(3, payload, len(start) + size, 64)


def alike_names(count, shard, shards):
    """Topics of one shard whose names have one FxHash, which has no key. The control's are as long, and hash apart."""

    def state_before_last_block(prefix):
        earlier, later = 0x243F6A8885A308D3, 0x13198A2E03707344
        for x, y in struct.iter_unpack("<QQ", prefix):
            product = (earlier ^ x) * (0xA4093822299F31D0 ^ y)
            earlier, later = later, product % 2**64 ^ product >> 64
        return struct.pack("<Q", earlier)

    # If the last block begins with that state, its other eight bytes do not count.
    prefixes = ((b"persistent://guest/own/%025d" % n).ljust(992, b"-") for n in itertools.count())
    is_text = lambda state: all(48 <= byte < 127 for byte in state)
    prefix = next(prefix for prefix in prefixes if is_text(state_before_last_block(prefix)))
    prefix = (prefix + (b"harmless" if CONTROL else state_before_last_block(prefix))).decode()
    crc = crc_of(prefix)
    ends = (end for end in map("{:08}".format, itertools.count()) if shard_of(end, shards, crc) == shard)
    return [prefix + end for end in itertools.islice(ends, count)]


def alike_topics(_):
    count = int(os.environ.get("TOPICS", 20_000))
    with Cluster(brokers=3, shards=int(os.environ.get("SHARDS", SHARDS))) as cluster:
        names, token = alike_names(count, 15, cluster.shards), cluster.token("guest", "guest/own=produce")
        began, made = time.monotonic(), 0
        with Bystander(cluster, topics=8):
            while made < count and time.monotonic() - began < 130:
                with contextlib.suppress(*REBUFFS), cluster.connect(token, names[0]) as connection:
                    while made < count and time.monotonic() - began < 130:
                        some = list(enumerate(names[made : made + 100]))
                        connection.write(*(frame(PRODUCER, (1, name), (2, n), (3, n)) for n, name in some))
                        is_taken = all([connection.read().kind == PRODUCER_SUCCESS for _ in some])
                        connection.write(*(frame(CLOSE_PRODUCER, (1, n), (2, n)) for n, _ in some))
                        [connection.read() for _ in some]
                        if not is_taken:
                            break
                        made += len(some)
        took = time.monotonic() - began
        # The guest has gone for good. Some time later, the owner of its shard is restarted.
        with cluster.connect(token) as connection:
            owner = cluster.brokers[cluster.ports.index(connection.lookup(names[0]))]
        with Bystander(cluster, topics=8) as bystander:
            cluster.kill(owner)
            cluster.start(owner)
            time.sleep(30)
            lost = lambda: sum(cluster.log(name).count("lost a shard") for name in cluster.brokers)
            before, wait_before, bystander.worst = lost(), bystander.longest_wait(), 0
            time.sleep(float(os.environ.get("WATCH", 30)))
            wait, moves = bystander.longest_wait(), lost() - before
        figure = (
            f"{made} topics were made in {took:.0f} s; another tenant waited {wait_before:.1f} s in the 30 s after one "
            f"restart of a broker, and {wait:.1f} s in the time after that, in which shards changed owner {moves} times"
        )
        return max(wait_before, wait) < 6 and not cluster.deaths(), " ".join([figure, *cluster.deaths()])


def alike_ids(_):
    """One connection's producer ids all have one FxHash. Then a producer that takes the topic by force evicts them."""
    count, step = 130_000, 1 if CONTROL else pow(0xF1357AEA2E62A9C5, -1, 2**64)
    with Cluster() as cluster:
        token, topic = cluster.token("guest", "guest/own=produce"), "guest/own/t"
        with cluster.connect(token, topic) as connection, Bystander(cluster) as bystander:
            with contextlib.suppress(*REBUFFS):
                for first in range(0, count, 500):
                    ids = [n * step % 2**64 for n in range(first, first + 500)]
                    connection.write(*(frame(PRODUCER, (1, topic), (2, id), (3, 1)) for id in ids))
                    [connection.read(60) for _ in ids]
                connection.write(frame(PRODUCER, (1, topic), (2, 2**40), (3, 2), (10, 3)))
                while connection.read(60).kind == CLOSE_PRODUCER:
                    pass
            wait = bystander.longest_wait()
        return wait < 3 and not cluster.deaths(), " ".join([f"another tenant waited {wait:.1f} s", *cluster.deaths()])


def pattern_memory(_):
    watchers, groups = 400, ("(?:)" if CONTROL else "()") * 250
    with Cluster() as cluster:
        token = cluster.token("guest", "guest/own=consume")
        with contextlib.suppress(*REBUFFS), cluster.connect(token) as connection:
            pattern = groups[:1000] + "x{0,50}"
            connection.write(*(frame(WATCH, (1, n), (2, n), (3, "guest/own"), (4, pattern)) for n in range(watchers)))
            for _ in range(watchers):
                connection.read(60)
            connection.write(*(subscription(f"guest/own/{n:0990}", "s", number=n) for n in range(14)))
            connection.read_for(20)
        return judge_memory(cluster, f"{watchers} topic watchers of one consume token")


def schema_memory(_):
    properties = encode((5, encode((1, "k" * 250_000), (2, "")))) if CONTROL else b"\x2a\x00" * 130_000
    with Cluster() as cluster, ThreadPoolExecutor(12) as pool:
        token = cluster.token("guest", "guest/own=produce")
        with contextlib.suppress(*REBUFFS), cluster.connect(token, "guest/own/t") as connection:
            connection.attach("guest/own/t")
            for version in range(32):
                schema = encode((1, "s"), (3, f"v{version}"), (4, 1)) + properties
                connection.write(frame(wire.GET_OR_CREATE_SCHEMA, (1, 2), (2, "guest/own/t"), (3, schema)))
                connection.read()
        read = lambda _: cluster.http("GET", "/admin/v2/schemas/guest/own/t/schemas", token, seconds=90)[0]
        return judge_memory(cluster, f"12 reads of one topic's schemas, answered {set(pool.map(read, range(12)))}")


def decoded_memory(_):
    """The console shows one JSON value of many small objects."""
    value = b'"%s"' % (b"x" * 4_000_000) if CONTROL else b"[%s0]" % (b'{"h":0},' * 500_000)
    schema = {"type": "JSON", "schema": '{"type": "record", "name": "Map", "fields": []}'}
    with Cluster() as cluster, ThreadPoolExecutor(5) as pool:
        token = cluster.token("guest", "guest/own=produce,admin")
        with cluster.connect(token, "guest/own/t") as connection:
            connection.attach("guest/own/t", "maps")
            cluster.http("POST", "/admin/v2/schemas/guest/own/t/schema", token, schema)
            connection.publish([message("maps", 0, value, (16, bytes(8)))])
        look = lambda _: cluster.http("GET", "/admin/v2/persistent/guest/own/t/decoded", token, seconds=90)[0]
        return judge_memory(cluster, f"5 looks at one message, answered {set(pool.map(look, range(5)))}")


def oversized_message(_):
    """Stock consumers drop their connection at a frame that is over 10 KiB larger than the size that the broker names."""
    seen = []
    for limit in (5 << 20, 1 << 20):
        with Cluster(f"broker:message_bytes_max={limit}") as cluster:
            token = cluster.token("freight", "freight/eu=produce,consume")
            with contextlib.suppress(*REBUFFS), cluster.connect(token, ORDERS) as connection:
                connection.attach(ORDERS, "shop")
                largest = (5 << 20) + (10 << 10) + 4 - len(message("shop", 0, b""))
                connection.publish([message("shop", 0, bytes(limit - 100 if CONTROL else min(2 * limit, largest)))])
            with cluster.connect(token, ORDERS) as connection:
                connection.expect(SUCCESS, subscription(ORDERS, "billing"))
                connection.write(frame(FLOW, (1, 1), (2, 1)))
                connection.socket.settimeout(5)
                with contextlib.suppress(TimeoutError):
                    while (size := int.from_bytes(connection.socket.recv(1 << 16)[:4], "big")) < 100:
                        pass
                    seen.append((size, limit))
    figure = "; ".join(f"a frame of {size} bytes was delivered under a limit of {limit}" for size, limit in seen)
    return all(size + 4 <= limit + (10 << 10) for size, limit in seen), figure or "both were refused"


def judge_memory(cluster, what):
    peak = cluster.peak_mib(cluster.brokers[0])
    figure = f"with {what}, the broker held {peak} MiB, and memory_bytes is 2048 MiB"
    return 0 < peak < 2048, " ".join([figure, *cluster.deaths()])


def relayed_question(_):
    """A tenant asks a deposed owner for the last ID, and that broker must ask its successor. Control: it is not deposed."""
    with Cluster(brokers=2) as cluster:
        token = cluster.token("freight", "freight/eu=produce,consume")
        with cluster.connect(token, ORDERS) as reader:
            reader.expect(SUCCESS, subscription(ORDERS, "billing"))
            owner = cluster.ports.index(reader.socket.getpeername()[1])
            process = cluster.running[cluster.brokers[owner]]
            CONTROL or process.send_signal(signal.SIGSTOP)

            def publish():
                with contextlib.suppress(*REBUFFS), wire.Connection(cluster.ports[1 - owner], cluster.tls, token) as other:
                    if CONTROL or other.lookup(ORDERS) != cluster.ports[owner]:
                        with cluster.connect(token, ORDERS, cluster.ports[1 - owner]) as connection:
                            return connection.publish([message(connection.attach(ORDERS)[2], 0, b"order")])[0].fields[3]

            stored = wire.decode(wait_until(publish, 60, "a receipt from the next owner"))
            reader.write(frame(LAST_ID, (1, 1), (2, 2)))
            process.send_signal(signal.SIGCONT)
            while (reply := reader.read(30)).kind == CLOSE_CONSUMER:
                pass
    last = wire.decode(reply.fields[1]) if reply.kind == LAST_ID + 1 else {}
    return (last.get(1), last.get(2)) == (stored[1], stored[2]), f"{stored} was stored, and the answer was {last or reply}"


def publishes_over_http(_folder):
    """A kept connection of one token's is not used for another's request."""
    with Cluster() as cluster:
        nine, ten = (cluster.token(name, f"public/default/{name}=produce") for name in ("nine", "ten"))
        reader = cluster.token("reader", "public/default=consume")
        attempts = [(nine, "nine"), (ten, "ten"), (nine, "ten"), (reader, "nine"), (None, "nine")]
        body = {"messages": [{"payload": "scan"}]}
        statuses = [cluster.http("POST", f"/topics/persistent/public/default/{topic}", token, body, seconds=90)[0] for token, topic in attempts]
    return statuses == [200, 200, 403, 403, 401], f"the answers are {statuses}"


def one_source_sets_no_feeds_schema(_folder):
    """A truck publishes with a schema, and its own administrator uploads one. Neither may keep the fleet from having its own."""
    with Cluster() as cluster:
        cluster.http("PUT", "/admin/v2/feeds/public/default/van-*", cluster.operator, seconds=90)
        body = {"valueSchema": '{"type": "STRING", "schema": ""}', "messages": [{"payload": "scan"}]}
        requests = [
            ("/topics/persistent/public/default/van-7", cluster.token("truck", "public/default/van-7=produce"), body),
            ("/admin/v2/schemas/public/default/van-8/schema", cluster.token("keeper", "public/default/van-8=admin"), {"type": "INT32"}),
            ("/admin/v2/schemas/public/default/van-9/schema", cluster.token("fleet", "public/default/va*=admin"), {"type": "INT64"}),
            ("/admin/v2/schemas/public/default/van-10/schema", cluster.operator, {"type": "STRING"}),
        ]
        statuses = [cluster.http("POST", *request, seconds=90)[0] for request in requests]
    return statuses == [200, 200, 200, 409], f"the answers are {statuses}"


def early_broker_denies_no_grant(_):
    """After a power cut, the broker is back before the storage nodes."""
    with Cluster(shards=1) as cluster:
        grant = lambda: cluster.http("PUT", "/admin/v2/tenants/t", cluster.operator, {"adminRoles": ["boss"]})[0] in (204, 409)
        boss = cluster.token("boss", "other/place=consume")
        ask = lambda: cluster.http("GET", "/admin/v2/namespaces/t", boss)[0]
        harness.require(harness.wait_until(lambda: grant() and ask() == 200, 60), "the grant has no effect")
        for name in list(cluster.running):
            cluster.kill(name)
        for name in "meta-0", "broker-0":
            cluster.start(name)
        early = harness.wait_until(ask, 60)
        for name in cluster.nodes.keys() - cluster.running.keys():
            cluster.start(name)
        is_served = harness.wait_until(lambda: ask() == 200, 60)
        return early == 503 and is_served, f"the role gets {early} at first, and is then served: {is_served}"


SECONDS = 300
CASES = by_name(
    early_broker_denies_no_grant,
    kafka_tokens,
    *commands.CASES,
    *credentials.CASES,
    *guards.CASES,
    *logins.CASES,
    *odd_provider.CASES,
    *rights.CASES,
    crossed_id_skips,
    crossed_id_publishes,
    crossed_id_crashes,
    alike_topics,
    alike_ids,
    pattern_memory,
    schema_memory,
    decoded_memory,
    oversized_message,
    key_updates,
    empty_blocks,
    swelling_batches,
    relayed_question,
    consume_is_revoked_and_granted,
    consume_is_granted_after_a_deletion,
    unsubscribes_without_the_right,
    confined_truck,
    will_after_revocation,
    publishes_over_http,
    one_source_sets_no_feeds_schema,
)
