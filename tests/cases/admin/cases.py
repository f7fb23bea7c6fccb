"""Cases about the admin API's changes: deletions, growth and names."""

import contextlib
import json
import os
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pulsar

import times
from firewall import Firewall
from harness import CONTROL, PROCESSES, by_name, require, wait_until
from members import EARLIEST, drain, make_namespace, small_cluster, stock_client, try_to_send

SECONDS = 280
NS = "persistent/t/n"
BACKGROUND = ThreadPoolExecutor(8)
CLIENTS = []  # To drop one would wait for its paused broker.


def full(name):
    return f"persistent://t/n/{name}"


@contextlib.contextmanager
def namespace(folder, **shape):
    with small_cluster(folder, **shape) as cluster:
        cluster.up()
        make_namespace(cluster)
        yield cluster


def client_of(cluster, broker):
    CLIENTS.append(stock_client(f"pulsar://127.0.0.1:{cluster.nodes[broker]['ports'][0]}"))
    return CLIENTS[-1]


def send(client, topic, payloads):
    producer = client.create_producer(topic, batching_enabled=False)
    ids = [producer.send(payload.encode()) for payload in payloads]
    producer.close()
    return ids


def holds_messages(client, topic):
    reader = client.create_reader(topic, pulsar.MessageId.earliest)
    answer = reader.has_message_available()
    reader.close()
    return answer


def owner_and_other(cluster):
    """For a cluster of two brokers and one shard."""
    require(wait_until(lambda: cluster.metric("broker_shards", "broker") == 1, 10), "no broker reports the shard")
    return sorted(cluster.names("broker"), key=lambda name: -cluster.metric("broker_shards", name))


def java(cluster, *words, url=None):
    url = url or cluster.nodes["broker-0"]["ready_url"].removesuffix("/ready")
    output = PROCESSES.run(["java", "-Xmx256m", "Admin", url, *words], 200, subprocess.DEVNULL)[1]
    return (output.splitlines() or ["no answer"])[-1]


def repeat_until_done(cluster, method, path):
    """A caller takes it that what is missing has been deleted, and that what exists has been created."""
    final = {204, 409 if method == "PUT" else 404}
    status = wait_until(lambda: {cluster.admin(method, path, broker="broker-1")[0]} & final, 60)
    require(status, f"{method} {path} does not succeed")
    return status.pop()


# A request that lands late


def with_pauses(folder, attempt):
    """A broker that wakes gives up if one of its steps happens to fail. So this makes up to five attempts."""
    with namespace(folder, brokers=2) as cluster:
        for turn in range(1, 6):
            lost, seen = attempt(cluster, turn)
            if lost:
                return False, f"in attempt {turn}, {seen}"
            cluster.up("broker-0")
        return True, f"in each of {turn} attempts, {seen}"


def late_namespace_deletion(folder):
    """A broker pauses while it deletes a namespace by force. The caller repeats that elsewhere, and starts afresh."""

    def attempt(cluster, turn):
        name = f"t/n{turn}"
        topics = [f"persistent://{name}/topic-{i}" for i in range(200)]
        fill = lambda client, word: list(BACKGROUND.map(lambda topic: send(client, topic, [word]), topics))
        listed = lambda: cluster.admin("GET", f"persistent/{name}", broker="broker-1")[1].count("topic-")
        cluster.must("PUT", f"namespaces/{name}", broker="broker-1")
        fill(client_of(cluster, "broker-1"), "old")
        first = BACKGROUND.submit(cluster.admin, "DELETE", f"namespaces/{name}?force=true", timeout=30 if CONTROL else 4)
        first.result() if CONTROL else wait_until(lambda: listed() < len(topics), 5, every=0)
        cluster.pause("broker-0")
        time.sleep(4)
        repeat_until_done(cluster, "DELETE", f"namespaces/{name}?force=true")
        cluster.must("PUT", f"namespaces/{name}", broker="broker-1")
        client = client_of(cluster, "broker-1")
        fill(client, "new")
        cluster.resume("broker-0")
        time.sleep(5)
        lost = sum(not kept for kept in BACKGROUND.map(lambda topic: holds_messages(client, topic), topics))
        return lost, f"{lost} of the new namespace's {len(topics)} topics lose their acknowledged message"

    return with_pauses(folder, attempt)


def late_request(folder, method, path):
    """The caller gives up on a paused broker, has the other do it, and goes on. That is done for eight topics."""

    def attempt(cluster, turn):
        names, client = [f"topic-{turn}-{i}" for i in range(8)], client_of(cluster, "broker-1")
        for name in names:
            client.subscribe(full(name), "s").close()
            send(client, full(name), ["old"])
        cluster.pause("broker-0")
        ask = lambda name: cluster.admin(method, f"{NS}/{name}{path}", timeout=4)[0]
        time.sleep(4) if CONTROL else require(not any(BACKGROUND.map(ask, names)), "the paused broker answered")
        client = client_of(cluster, "broker-1")
        for name in names:
            repeat_until_done(cluster, method, f"{NS}/{name}{path}")
            client.subscribe(full(name), "s").close()
            send(client, full(name), ["new"])
        cluster.resume("broker-0")
        time.sleep(4)
        got = BACKGROUND.map(lambda name: drain(client.subscribe(full(name), "s")), names)
        lost = sum("new" not in payloads for payloads in got)
        return lost, f"{lost} of {len(names)} subscriptions miss the message that was acknowledged after the repeat"

    return with_pauses(folder, attempt)


def late_deletion(folder):
    return late_request(folder, "DELETE", "")


def late_skip(folder):
    return late_request(folder, "POST", "/subscription/s/skip_all")


def held_up_deletion(folder):
    """A proxy holds Java's request up, and passes it on when its caller is long gone and the topic has been made anew."""
    with namespace(folder) as cluster, socket.create_server(("127.0.0.1", 0)) as proxy:
        client, port = stock_client(cluster.url), urlsplit(cluster.nodes["broker-0"]["ready_url"]).port
        send(client, full("orders"), ["old"])
        caller = BACKGROUND.submit(java, cluster, "delete", full("orders"), url=f"http://127.0.0.1:{proxy.getsockname()[1]}")
        with proxy.accept()[0] as held:
            request = b""
            while not request.endswith(b"\r\n\r\n"):
                request += held.recv(1)
            held.sendall(b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        proxy.close()
        caller.result()
        require(java(cluster, "delete", full("orders")) == "done", "the repeat fails")
        require(not holds_messages(client, full("orders")), "the repeat has deleted nothing")
        send(client, full("orders"), ["new"])
        with socket.create_connection(("127.0.0.1", port)) as late:
            late.sendall(b"GET /ready HTTP/1.0\r\n\r\n" if CONTROL else request)
            status = late.recv(12).decode()[9:]
        kept = holds_messages(client, full("orders"))
        return kept, f"the late request is answered with {status}, and the new message is {'kept' if kept else 'gone'}"


@contextlib.contextmanager
def with_firewall(folder, shards):
    with small_cluster(folder, brokers=2, shards=shards) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        make_namespace(cluster)
        yield cluster, firewall


def late_subscription_revives_topic(folder):
    """A request for a subscription waits for etcd. Its caller hangs up, and deletes the topic at the other broker."""
    with with_firewall(folder, shards=1) as (cluster, firewall):
        send(stock_client(cluster.url), full("first"), ["a"])
        owner, other = owner_and_other(cluster)
        for turn in range(1, 9):
            path = f"{NS}/orders-{turn}"
            cluster.must("PUT", f"{path}/partitions", 2, broker=owner)
            CONTROL or firewall.cut([other], ["meta"])
            cluster.admin("PUT", f"{path}/subscription/s", broker=other, timeout=30 if CONTROL else 0.05)
            cluster.must("DELETE", f"{path}/partitions?force=true", broker=owner)
            firewall.heal()
            time.sleep(3)
            if full(f"orders-{turn}") in cluster.must("GET", NS, broker=owner):
                return False, f"in attempt {turn}, the deleted topic is back as a plain one"
        return True, f"in each of {turn} attempts, the topic stays deleted"


def unheard_first_claim(folder):
    """A broker is paused while the other opens unused shards. When it wakes, its catalogue reaches etcd before its lanes do."""
    with with_firewall(folder, shards=1024) as (cluster, firewall):
        port, process = cluster.nodes["meta-0"]["ports"][0], f"pid={cluster.running['broker-0'].pid},"
        lines = PROCESSES.run(["ss", "-Htnp", f"dport = :{port}"], 10)[1].splitlines()
        own = {line.split()[3].rpartition(":")[2] for line in lines if process in line}
        drop = lambda ports: firewall.nft(*(f"add rule {firewall.table} cut tcp {end} {it} drop" for it in ports for end in ("sport", "dport")))

        def is_needless(connection):
            drop([connection])
            status = cluster.admin("GET", NS, timeout=3)[0]
            firewall.heal()
            time.sleep(5)
            return status == 200

        lanes = list(filter(is_needless, own))
        require(0 < len(lanes) < len(own) and wait_until(lambda: cluster.ready("broker"), 60), "the catalogue's connection was not found")
        cluster.pause("broker-0")
        CONTROL or drop(lanes)
        # The first requests are passed on to the paused broker, which would claim their shards as it wakes.
        for name in "early", "topic":
            paths = [f"{NS}/{name}-{number}" for number in range(8)]
            list(BACKGROUND.map(lambda path: repeat_until_done(cluster, "PUT", f"{path}/subscription/s"), paths))
        cluster.resume("broker-0")
        time.sleep(5 * CONTROL)
        answers = list(BACKGROUND.map(lambda path: cluster.admin("GET", f"{path}/subscriptions", timeout=5), paths))
        wrong = answers.count((200, "[]"))
        return not wrong, f"it lists no subscription for {wrong} of {len(paths)} topics that have one"


def many_deletions(folder):
    """Without any fault, Java asks for so many deletions at once that most of them wait in its own queue."""
    count = 30 if CONTROL else 3000
    with namespace(folder, brokers=2) as cluster:
        list(BACKGROUND.map(lambda number: cluster.must("PUT", f"{NS}/topic-{number}/partitions", 16), range(count)))
        answer = java(cluster, "delete-many", full("topic-"), count)
        left = len(cluster.must("GET", f"{NS}/partitioned"))
        return answer == "done" and not left, f"the answer is `{answer}`, and {left} of {count} topics are left"


# Deletion, and clients that attach


def deletion_after_takeover(folder):
    """An owner is killed. Its clients are never closed, and a topic and a subscription are deleted without force."""
    paths = {"topic": f"{NS}/topic", "subscription": f"{NS}/subscription/subscription/s"}
    with namespace(folder, brokers=2, shards=1) as cluster:
        send(stock_client(cluster.url), full("first"), ["a"])
        owner, other = owner_and_other(cluster)
        client = client_of(cluster, other)
        consumers = [client.subscribe(full(name), "s") for name in paths]
        producers = [client.create_producer(full(name), batching_enabled=False) for name in paths]
        require(all(len(try_to_send(each, "abcde")) == 5 for each in producers), "not all were acknowledged")
        delete = lambda: list(BACKGROUND.map(lambda path: cluster.admin("DELETE", path, broker=other)[0], paths.values()))
        require(delete() == [412, 412], "they were not refused before the kill")
        cluster.kill(owner)
        if CONTROL:
            require(wait_until(lambda: cluster.metric("broker_consumers", other) == 2, 60), "no consumer returns")
        statuses = delete()
        for consumer in consumers:
            with contextlib.suppress(pulsar.PulsarException):
                consumer.close()
        got = [len(drain(client_of(cluster, other).subscribe(full(name), "s", consumer_name="next"))) for name in paths]
        return got == [5, 5], f"the deletions answer {statuses}; of 5 unacked messages each, {got} are then delivered"


def deletion_crosses_attach(folder):
    """Without any fault, a producer attaches and sends at about the time of a deletion without force, and stays."""
    rounds, lost = 30, {0: 0, 64: 0}
    with namespace(folder, brokers=2) as cluster:
        client = stock_client(cluster.url, operation_timeout_seconds=5)
        for partitions in lost:
            rest = "/partitions" * bool(partitions)
            for turn in range(rounds):
                name = f"topic-{partitions}-{turn}"
                member = full(name + "-partition-0" * bool(partitions))
                cluster.must("PUT", f"{NS}/{name}{rest}", partitions or None)
                cluster.must("PUT", f"{NS}/{name}/subscription/s")
                send(client, member, ["old"])
                attach = lambda: client.create_producer(member, batching_enabled=False, send_timeout_millis=2000)
                producer = attach() if CONTROL and turn % 2 else None
                deletion = BACKGROUND.submit(cluster.admin, "DELETE", f"{NS}/{name}{rest}")
                deletion.result() if CONTROL else time.sleep(0.0005 * turn)
                with contextlib.suppress(pulsar.PulsarException):
                    producer = producer or attach()
                    is_acknowledged = try_to_send(producer, ["new"])
                    deletion.result()
                    lost[partitions] += bool(is_acknowledged) and not holds_messages(client, member)
                    producer.close()
        return not any(lost.values()), (
            f"an attached producer's acknowledged message was deleted in {lost[0]} of {rounds} plain topics, "
            f"and in {lost[64]} of {rounds} with 64 partitions"
        )


def deletion_unlists_topic(folder):
    """Without any fault, a producer with a schema attaches at about the time of a forced deletion, and sends after it."""
    rounds, took, with_schema = 120, 0.02, {"schema": pulsar.schema.StringSchema(), "batching_enabled": False}
    topics = [full(f"topic-{turn}") for turn in range(rounds)]
    with namespace(folder, brokers=2) as cluster:
        client = stock_client(cluster.url)

        def delete(turn):
            began = time.monotonic()
            cluster.must("DELETE", f"{NS}/topic-{turn}?force=true")
            return time.monotonic() - began

        for turn, topic in enumerate(topics):
            client.create_producer(topic, **with_schema).close()
            deletion = BACKGROUND.submit(delete, turn)
            deletion.result() if CONTROL else time.sleep(took * (turn % 20) / 20)
            producer = client.create_producer(topic, **with_schema)
            took = deletion.result()
            producer.send(topic)
            producer.close()
        unlisted = set(topics) - set(cluster.must("GET", NS))
        unheard = set(topics) - set(drain(client.subscribe(re.compile(full("topic-.*")), "s", **EARLIEST), 5))
        return not unlisted and not unheard, (
            f"{len(unlisted)} of {rounds} topics are not listed although they acknowledged a message after the "
            f"deletion, and a pattern consumer at Earliest misses {len(unheard)} of those messages"
        )


# Names as the Java libraries write them


def java_subscription_name(folder):
    """Java's admin library creates a subscription for a consumer that comes later, and then rewinds it."""
    name = "billing-v2" if CONTROL else "billing:v2"
    with namespace(folder) as cluster:
        require(java(cluster, "subscribe", full("orders"), name) == "done", "it cannot be created")
        listed = cluster.must("GET", f"{NS}/orders/subscriptions")
        client = stock_client(cluster.url)
        send(client, full("orders"), "abc")
        consumer = client.subscribe(full("orders"), name)
        first = drain(consumer)
        consumer.close()
        answer = java(cluster, "rewind", full("orders"), name)
        second = drain(client.subscribe(full("orders"), name))
        return first == second == list("abc"), (
            f"creating `{name}` succeeds, and {listed} is listed; its consumer gets {len(first)} of 3 messages, "
            f"and {len(second)} after a rewind, which is {answer}"
        )


def java_topic_name(folder):
    """Java deletes a topic with a space in its name. Then it publishes to such topics by an http:// service URL."""
    gap = "_" if CONTROL else " "
    with namespace(folder, brokers=2) as cluster:
        client = stock_client(cluster.url)
        for name in f"a{gap}b", "a+b":
            send(client, full(name), ["kept"])
        answer = java(cluster, "delete", full(f"a{gap}b"))
        named, other = (holds_messages(client, full(name)) for name in (f"a{gap}b", "a+b"))
        sends = list(ThreadPoolExecutor(3).map(lambda i: java(cluster, "publish", full(f"new{gap}orders-{i}")), range(6)))
        return other and not named and set(sends) == {"done"}, (
            f"deleting `a{gap}b` is {answer}; its message is {'kept' if named else 'gone'}, and that of `a+b` is "
            f"{'kept' if other else 'gone'}; {sends.count('done')} of {len(sends)} publishes succeed"
        )


# Growth, and repeats


def growth_misses_subscription(folder):
    """Without any fault, a subscription is created while its topic grows from 4 partitions to 64. Both succeed."""
    rounds = 20
    with namespace(folder, brokers=2) as cluster:
        client, consumers = stock_client(cluster.url), []
        for turn in range(rounds):
            path = f"{NS}/topic-{turn}"
            cluster.must("PUT", f"{path}/partitions", 4)
            cluster.must("PUT", f"{path}/subscription/old")
            growth = BACKGROUND.submit(cluster.must, "POST", f"{path}/partitions", 64)
            growth.result() if CONTROL else time.sleep(0.002 * turn)
            repeat_until_done(cluster, "PUT", f"{path}/subscription/new")
            growth.result()
            last = full(f"topic-{turn}-partition-63")
            send(client, last, ["a"])
            consumers.append(client.subscribe(last, "new"))
        stats = lambda turn: cluster.must("GET", f"{NS}/topic-{turn}-partition-63/stats")["subscriptions"]["new"]
        # Nothing is acked, so a move of the balancer brings the message again.
        missed = {turn: (got, stats(turn)) for turn, got in enumerate(BACKGROUND.map(drain, consumers)) if set(got) != {"a"}}
        return not missed, f"of {rounds} topics, these do not get just what was published after both had answered: {missed}"


def repeated_growth_revives_subscription(folder):
    """A growth dies while it copies subscriptions. One of them is deleted, and the growth is repeated."""
    with namespace(folder) as cluster:
        path, partitions = f"{NS}/orders", 200
        cluster.must("PUT", f"{path}/partitions", 2)
        # The others keep the growth busy until the crash.
        for name in ["audit", *(f"other-{index}" for index in range(60))]:
            cluster.must("PUT", f"{path}/subscription/{name}")
        if not CONTROL:
            growth = BACKGROUND.submit(cluster.admin, "POST", f"{path}/partitions", partitions)
            require(wait_until(lambda: cluster.metric("broker_topics", "broker") >= partitions, 30, 0.01), "it did not begin")
            time.sleep(0.5)
            cluster.kill("broker")
            growth.result()
            cluster.up("broker")
            require(cluster.must("GET", f"{path}/partitions")["partitions"] == 2, "the crash came too late")
        wait_until(lambda: cluster.admin("POST", "namespaces/t/n/unsubscribe/audit")[0] == 204, 30)
        cluster.must("POST", f"{path}/partitions", partitions, timeout=200)
        names = cluster.must("GET", f"{path}-partition-2/subscriptions")
        return len(names) == 60 and "audit" not in names, f"an added partition has {len(names)} subscriptions, of 60"


def slow_client_misses_partitions(folder):
    """Clients that counted two partitions subscribe when there are twelve. A broker dies before they find the others."""
    with namespace(folder, brokers=3) as cluster:
        cluster.must("PUT", f"{NS}/orders/partitions", 2)
        cluster.must("POST", f"{NS}/orders/partitions", 12)
        client, members, wrong = client_of(cluster, "broker-0"), [full(f"orders-partition-{i}") for i in range(12)], 0
        for turn in range(4):
            list(BACKGROUND.map(lambda member: send(client, member, ["before"]), members))
            client.subscribe(members if CONTROL else members[:2], "s").close()
            victim = f"broker-{1 + turn % 2}"
            cluster.kill(victim)
            list(BACKGROUND.map(lambda member: send(client, member, ["after"]), members))
            consumer = client.subscribe(full("orders"), "s")
            wrong += drain(consumer) != ["after"] * len(members)
            consumer.unsubscribe()
            cluster.up(victim)
        return not wrong, f"{wrong} of 4 subscriptions get anything but what was published after they had been made"


def deletion_misses_growth(folder):
    """Without any fault, a topic is deleted by force while it grows, and is made anew after both have answered."""
    rounds, returned = 20, 0
    with namespace(folder, brokers=2) as cluster:
        for turn in range(rounds):
            path = f"{NS}/topic-{turn}"
            cluster.must("PUT", f"{path}/partitions", 4)
            cluster.must("PUT", f"{path}/subscription/old")
            growth = BACKGROUND.submit(cluster.admin, "POST", f"{path}/partitions", 64)
            growth.result() if CONTROL else time.sleep(0.002 * turn)
            repeat_until_done(cluster, "DELETE", f"{path}/partitions?force=true")
            growth.result()
            cluster.must("PUT", f"{path}/partitions", 64)
            returned += bool(cluster.must("GET", f"{path}/subscriptions"))
        return not returned, f"{returned} of {rounds} topics that were deleted and made anew have the old one's subscription"


def repeated_deletion(folder):
    """Without any fault, a caller gives up on a forced deletion of a namespace, and repeats it."""
    rounds, count, wrong, left = 5, 400, [], []
    with namespace(folder, brokers=2) as cluster:
        for turn in range(rounds):
            name = f"t/n{turn}"
            cluster.must("PUT", f"namespaces/{name}")
            create = lambda i: repeat_until_done(cluster, "PUT", f"persistent/{name}/topic-{i}/subscription/s")
            list(BACKGROUND.map(create, range(count)))
            cluster.admin("DELETE", f"namespaces/{name}?force=true", timeout=30 if CONTROL else 0.1)
            status = repeat_until_done(cluster, "DELETE", f"namespaces/{name}?force=true")
            wrong += [status] * (cluster.admin("GET", f"namespaces/{name}")[0] == 200)
            wait_until(lambda: cluster.admin("GET", f"namespaces/{name}")[0] == 404, 8)
            left.append(cluster.admin("GET", f"persistent/{name}")[1].count("topic-"))
        return not wrong, (
            f"in {len(wrong)} of {rounds} rounds the repeat answers {set(wrong) or '204 or 404'} while the namespace exists; "
            f"of its {count} topics, {left} are still there after 8 s"
        )


def reset_to_foreign_id(folder):
    """`subscriptions seek` names one partition, and the ID of a message in its neighbour."""
    with namespace(folder) as cluster:
        cluster.must("PUT", f"{NS}/orders/partitions", 2)
        cluster.must("PUT", f"{NS}/orders/subscription/s")
        client, members = stock_client(cluster.url), [full(f"orders-partition-{i}") for i in range(2)]
        ids = [send(client, member, "abcdefghij") for member in members]
        got = []
        for own, member in enumerate(members):
            id = ids[own][0] if CONTROL else ids[1 - own][9]
            cluster.command("subscriptions", "seek", member, "s", f"{id.ledger_id()}:{id.entry_id()}")
            got.append(len(drain(client.subscribe(member, "s"))))
        return got == [10, 10], f"of 10 unacked messages each, the two partitions then deliver {got}"


def python_outlives_a_terminated_topic(folder):
    with namespace(folder) as cluster:
        client = stock_client(cluster.url, operation_timeout_seconds=5)
        send(client, full("closed"), "abc")
        if not CONTROL:
            cluster.must("POST", f"{NS}/closed/terminate")
        consumer = client.subscribe(full("closed"), "s", **EARLIEST)
        for _ in range(3):
            consumer.acknowledge(consumer.receive(15_000))
        breaks = sum(time.sleep(0.05) or not consumer.is_connected() for _ in range(60))
        return not breaks, f"a consumer that had acked all of its topic was disconnected at {breaks} of 60 looks"


# Each word of a route, and what a URL, a shell or a terminal treats specially.
ROUTE_WORDS = "partitioned partitions stats subscription subscriptions owner schema topics skip_all permissions".split()
ODD_NAMES = ["a.b.c", "a b", "a+b", "a%2Fb", "100%", "a?b", "a#b", "a:b", "a;b=c", "a\\b", "Zürich", "港口", "🚢", "{x}", ".", ".."]


def odd_names(folder):
    with namespace(folder) as cluster:
        client, kept = stock_client(cluster.url), []
        is_done = lambda *words: cluster.command(*words)[0]
        for name in [*ROUTE_WORDS, *ODD_NAMES, "a-partition-x", "a-partition-007", "__internal", "-dash"][CONTROL:]:
            send(client, full(name), ["event"])
            is_shown, stats = cluster.command("topics", "--json", "stats", full(name))
            is_shown = is_shown and json.loads(stats)["msgInCounter"] == 1 and full(name) in cluster.must("GET", NS)
            is_gone = is_done("topics", "delete", full(name)) and full(name) not in cluster.must("GET", NS)
            if not (is_shown and is_gone and is_done("topics", "create", full(name))):
                kept.append(f"the topic {name!r}")
        for name in [*ROUTE_WORDS, *ODD_NAMES, "a/b/c", "tail ", "line\r", "pasted\b\x1b[D", "persistent://a/b/c"]:
            client.subscribe(full("plain"), name).close()
            is_legible = "\x1b" not in cluster.command("subscriptions", "list", full("plain"))[1]
            is_done("subscriptions", "delete", full("plain"), name)
            if not is_legible or cluster.must("GET", f"{NS}/plain/subscriptions"):
                kept.append(f"the subscription {name!r}")
        for word in ROUTE_WORDS:
            steps = [("PUT", f"tenants/{word}", {}), ("PUT", f"namespaces/{word}/{word}"), ("PUT", f"persistent/{word}/{word}/{word}")]
            steps += [("DELETE", path) for _, path, *_ in reversed(steps)]
            if any(cluster.admin(*step)[0] != 204 for step in steps[: 2 if CONTROL else None]):
                kept.append(f"the namespace {word}/{word}")
        return not kept, f"an operator cannot see, delete and create {', '.join(kept)}" if kept else "every name is served"


def whole_namespace(folder):
    """Each call reaches every topic, whichever broker owns it. TOPICS=50000 measures them."""
    topics = int(os.environ.get("TOPICS", 1_500))
    with small_cluster(folder, brokers=3, shards=32) as cluster:
        cluster.up()
        make_namespace(cluster)
        flags = ["--topics", topics, "--producers", topics, "--topic-prefix", full("t"), "--keep-alive-ms", 30_000]
        subscriptions = [word for name in ("a", "b", "c") for word in ("--subscription", f"{name}:shared")]
        cluster.load(*flags, *subscriptions, "--rate", topics // 2, "--duration", 4).wait()
        sample = [f"{NS}/t-{index}" for index in range(0, topics, topics // 60)]
        for topic in sample:
            for name in "ab":
                cluster.must("POST", f"{topic}/subscription/{name}/resetcursor", {"ledgerId": -1, "entryId": -1})

        def backlogs():
            of_topics = [cluster.must("GET", f"{topic}/stats")["subscriptions"] for topic in sample]
            names = {name for of_topic in of_topics for name in of_topic}
            return {name: any(it[name]["msgBacklog"] for it in of_topics if name in it) for name in names}

        require(backlogs() == {"a": True, "b": True, "c": False}, f"the backlogs are {backlogs()}")
        seconds = {}
        for method, call, expected in [
            ("POST", "clearBacklog/a", {"a": False, "b": True, "c": False}),
            ("POST", "clearBacklog", {"a": False, "b": False, "c": False}),
            ("POST", "unsubscribe/c", {"a": False, "b": False}),
            ("PUT", "unload", {"a": False, "b": False}),
        ]:
            began = time.monotonic()
            cluster.must(method, f"namespaces/t/n/{call}", timeout=120)
            seconds[call] = round(time.monotonic() - began, 1)
            if backlogs() != expected:
                return False, f"after {call} the backlogs are {backlogs()}"
        return True, f"{topics:,} topics took {seconds} s"


CASES = by_name(
    times.id_by_time_passes_messages,
    late_namespace_deletion,
    late_deletion,
    late_skip,
    held_up_deletion,
    late_subscription_revives_topic,
    unheard_first_claim,
    many_deletions,
    deletion_after_takeover,
    deletion_crosses_attach,
    deletion_unlists_topic,
    java_subscription_name,
    java_topic_name,
    growth_misses_subscription,
    repeated_growth_revives_subscription,
    slow_client_misses_partitions,
    deletion_misses_growth,
    repeated_deletion,
    reset_to_foreign_id,
    python_outlives_a_terminated_topic,
    odd_names,
    whole_namespace,
)
