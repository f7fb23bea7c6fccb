"""Cases about topics, partitions and policies. Except where they say so, every node is healthy."""

import contextlib
import threading
import time

import pulsar

import wire
from firewall import Firewall
from harness import CONTROL, PROGRAMS, require, wait_until
from members import EARLIEST, Cluster, drain, make_namespace, small_cluster, stock_client, try_to_send
from subscribers import drive

PARTITIONS = 21


def go_is_told(cluster, broker, topic):
    """The number of partitions that a broker gives Go's client, if any."""
    port = cluster.nodes[broker]["ports"][0]
    with contextlib.suppress(wire.Refused), wire.Connection(port, client=wire.GO) as connection:
        fields = connection.expect(PARTITIONS + 1, wire.frame(PARTITIONS, (1, topic), (2, 1)))
        return None if fields.get(3) else fields.get(1, 0)


def partitions_of(port, topic):
    """What a client is told, or None if it is refused."""
    with wire.Connection(port) as connection:
        fields = connection.expect(PARTITIONS + 1, wire.frame(PARTITIONS, (1, topic), (2, 1)))
    return None if fields.get(3) else fields.get(1, 0)


def partitions_return(folder):
    """A partitioned topic is deleted by force, and made anew with fewer partitions, while a producer runs."""
    topic, path = "persistent://t/n/orders", "persistent/t/n/orders"
    with small_cluster(folder) as cluster:
        cluster.up()
        make_namespace(cluster)
        cluster.must("PUT", f"{path}/partitions", 4)
        client = stock_client(cluster.url)
        attach = lambda: client.create_producer(topic, batching_enabled=False, send_timeout_millis=1500)
        producer = attach()
        require(len(try_to_send(producer, "abcd")) == 4, "the healthy cluster acknowledged nothing")
        if CONTROL:
            producer.close()
        cluster.must("DELETE", f"{path}/partitions?force=true")
        time.sleep(3)
        returned = cluster.must("GET", "persistent/t/n")
        status, _ = cluster.admin("PUT", f"{path}/partitions", 2)
        consumer = stock_client(cluster.url).subscribe(topic, "all", **EARLIEST)
        acknowledged = try_to_send(attach() if CONTROL else producer, [f"m{i}" for i in range(20)])
        missing = set(acknowledged) - set(drain(consumer))
        return not missing, (
            f"after the deletion {len(returned)} topics are listed, and making it anew answers {status}; its consumer "
            f"never gets {len(missing)} of the {len(acknowledged)} messages that are acknowledged afterwards"
        )


def deletion_interrupted(folder):
    """A broker is killed eight times while it deletes a namespace by force. The caller repeats that until it succeeds."""
    topics = [f"persistent://t/n/topic-{i}" for i in range(1000)]
    with small_cluster(folder, brokers=2) as cluster:
        cluster.up()
        make_namespace(cluster)
        require(len(cluster.publish([(topic, "secret") for topic in topics], 90)) == len(topics), "not all were stored")
        listed = lambda: len(cluster.admin("GET", "persistent/t/n", broker="broker-1")[1].split(","))
        for turn in range(0 if CONTROL else 8):
            before = listed()
            threading.Thread(target=cluster.admin, args=("DELETE", "namespaces/t/n?force=true"), daemon=True).start()
            wait_until(lambda: listed() < before, 5, every=0)
            time.sleep(0.002 * turn)
            cluster.kill("broker-0")
            cluster.up("broker-0")
            time.sleep(2)
        is_gone = lambda: cluster.admin("DELETE", "namespaces/t/n?force=true")[0] in (204, 404)
        require(wait_until(is_gone, 60, every=1), "the namespace cannot be deleted")
        make_namespace(cluster)
        require(cluster.must("GET", "persistent/t/n") == [], "the new namespace lists topics")
        client, survivors = stock_client(cluster.url), []
        for topic in topics:
            reader = client.create_reader(topic, pulsar.MessageId.earliest)
            survivors += [topic] * reader.has_message_available()
            reader.close()
        unlisted = set(topics) - set(cluster.must("GET", "persistent/t/n"))
        return not survivors and not unlisted, (
            f"the namespace was deleted and made anew; {len(survivors)} of its {len(topics)} topics still have their "
            f"messages, and {len(unlisted)} are not listed even after a client has used them"
        )


def deletion_takes_successor(folder):
    """A partitioned topic is made anew as soon as that is allowed, while its deletion has yet to answer."""
    count, path = 2000, "persistent/t/n/wide"
    last = f"persistent://t/n/wide-partition-{count - 1}"
    with small_cluster(folder, brokers=2) as cluster:
        cluster.up()
        make_namespace(cluster)
        cluster.must("PUT", f"{path}/partitions", count)
        cluster.must("PUT", f"{path}/subscription/s")
        client = stock_client(cluster.url)
        deletion = threading.Thread(target=cluster.admin, args=("DELETE", f"{path}/partitions"), daemon=True)
        deletion.start()
        if CONTROL:
            deletion.join()
        is_made = lambda: cluster.admin("PUT", f"{path}/partitions", count, broker="broker-1")[0] == 204
        require(wait_until(is_made, 60, every=0.005), "the topic cannot be made anew")
        client.create_producer(last, batching_enabled=False).send(b"new")
        deletion.join()
        got = cluster.payloads(last)
        return got == ["new"], f"the new topic was created with 204, and acknowledged ['new']; a reader gets {got}"


def policy_outlives_namespace(folder):
    """A namespace that got its limits from `retention set` is deleted by force, and made anew without any."""
    topic = "persistent://t/n/topic"
    with small_cluster(folder) as cluster:
        cluster.up()
        if CONTROL:
            make_namespace(cluster)
        require(*cluster.command("retention", "set", "t/n", "--ttl", "2s"))
        require(cluster.publish([(topic, "old")]), "the healthy cluster acknowledged nothing")
        cluster.must("DELETE", "namespaces/t/n?force=true")
        make_namespace(cluster)
        return is_kept(cluster, topic, f"the new namespace's TTL reads {cluster.must('GET', 'namespaces/t/n/messageTTL')}")


def is_kept(cluster, topic, remark):
    """Publishes to a subscription that nobody reads for a while."""
    client = stock_client(cluster.url)
    client.subscribe(topic, "late", **EARLIEST).close()
    require(len(cluster.publish((topic, word) for word in "abc")) == 3, "the healthy cluster acknowledged nothing")
    time.sleep(8)
    got = drain(client.subscribe(topic, "late"))
    return got == list("abc"), f"{remark}; of 3 acknowledged messages its subscription gets {len(got)}"


def policy_of_a_namesake(folder):
    """The plain topic `log` has a TTL. Another plain topic, `log-partition-1`, has none."""
    name = "log-part-1" if CONTROL else "log-partition-1"
    with small_cluster(folder) as cluster:
        cluster.up()
        make_namespace(cluster)
        cluster.must("PUT", "persistent/t/n/log")
        cluster.must("POST", "persistent/t/n/log/messageTTL?messageTTL=2")
        try:
            stock_client(cluster.url, operation_timeout_seconds=5).create_producer(f"persistent://t/n/{name}").close()
        except pulsar.PulsarException:
            return True, "such a topic is refused"
        return is_kept(cluster, f"persistent://t/n/{name}", f"nobody set a TTL for {name}")


def go_partitions_fall(folder):
    """A topic grows while one broker is cut off from etcd, and later etcd ends. Go asks the brokers in turn. Control: none is cut off."""
    path = "persistent/public/default/scans/partitions"
    with small_cluster(folder, brokers=2) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        cluster.must("PUT", path, 3)

        def grow():
            CONTROL or firewall.cut(["broker-1"], ["meta"])
            require(wait_until(lambda: cluster.admin("POST", path, 4)[0] == 204, 90), "the topic cannot grow")
            time.sleep(5)  # A refresh comes far later than the lease of what a broker remembers runs out.

        actions = {"grow": grow, "end-etcd": lambda: cluster.kill("meta") or time.sleep(5)}
        return drive([PROGRAMS / "go-clients", "partitions-fall", cluster.url], actions)


def growth_not_heard(folder):
    """A topic is to grow while two seats are cut off from etcd, and would vouch for its old count. Control: none is cut off."""
    path = "persistent/public/default/scans/partitions"
    with small_cluster(folder, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        cluster.must("PUT", path, 2)
        require(wait_until(lambda: cluster.admin("POST", path, 3)[0] == 204, 90), "the topic cannot grow")
        CONTROL or firewall.cut(["storage-0", "storage-1"], ["meta"])
        cluster.admin("POST", path, 4)
        early = not CONTROL and cluster.must("GET", path)["partitions"] == 4
        firewall.heal()
        require(wait_until(lambda: cluster.admin("POST", path, 4)[0] == 204, 90), "the topic cannot grow once the seats are back")
        return not early, f"the new count was {'' if early else 'not '}told while two seats could vouch for the old one"


def deletion_not_heard(folder):
    """A topic is to be made anew while a broker and two of its seats are cut off from etcd. Control: none is cut off."""
    topic, path = "persistent://public/default/scans", "persistent/public/default/scans/partitions"
    with small_cluster(folder, brokers=2) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        cluster.must("PUT", path, 2)
        require(wait_until(lambda: cluster.admin("POST", path, 3)[0] == 204, 90), "the topic cannot grow")
        require(wait_until(lambda: cluster.metric("broker_shards", "broker-1"), 60), "the second broker has no shard")
        CONTROL or firewall.cut(["broker-1", "storage-0", "storage-1"], ["meta"])
        cluster.admin("DELETE", path, timeout=60)
        is_new = cluster.admin("PUT", path, 5, timeout=60)[0] == 204
        time.sleep(5)
        told = go_is_told(cluster, "broker-1", topic)
        firewall.heal()
        require(is_new or wait_until(lambda: cluster.admin("PUT", path, 5)[0] == 204, 90), "the topic cannot be made anew")
        return not (is_new and told == 3), f"Go was told of {told} partitions while the topic had {5 if is_new else 'yet to go'}"


def growth_behind_old_seats(folder):
    """A broker is cut off from etcd with its seats, and loses its shard. Then a topic grows. Control: only the broker is, and Go asks late."""
    topic, path = "persistent://public/default/scans", "persistent/public/default/scans/partitions"
    with Cluster(folder, "broker:threads=2", meta=1, storage=6, brokers=2, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        cluster.must("PUT", path, 2)
        require(wait_until(lambda: cluster.admin("POST", path, 3)[0] == 204, 90), "the topic cannot grow")
        owner, other = sorted(cluster.names("broker"), key=lambda name: -cluster.metric("broker_shards", name))
        require(cluster.publish([(topic, "the-seats-mark")]), "the healthy cluster acknowledged nothing")
        seats = cluster.holders(["the-seats-mark"])["the-seats-mark"]
        firewall.cut([owner, *([] if CONTROL else seats)], ["meta"])
        require(wait_until(lambda: cluster.metric("broker_shards", other) == 1, 60), "the shard is not taken over")
        require(wait_until(lambda: cluster.admin("POST", path, 4, broker=other)[0] == 204, 90), "the topic cannot grow again")
        time.sleep(5 if CONTROL else 0)
        told = [go_is_told(cluster, owner, topic) for _ in range(16) if not time.sleep(0.5)]
        return 3 not in told, f"once the topic had 4 partitions, the deposed broker told Go {told}"


def growth_behind_an_unheard_fence(folder):
    """As above, but the deposed broker reaches only the HTTP ports of its old seats. Control: it reaches all their ports."""
    topic, path = "persistent://public/default/scans", "persistent/public/default/scans/partitions"
    with Cluster(folder, "broker:threads=2", meta=1, storage=6, brokers=2, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        cluster.must("PUT", path, 2)
        require(wait_until(lambda: cluster.admin("POST", path, 3)[0] == 204, 90), "the topic cannot grow")
        owner, other = sorted(cluster.names("broker"), key=lambda name: -cluster.metric("broker_shards", name))
        require(cluster.publish([(topic, "the-seats-mark")]), "the healthy cluster acknowledged nothing")
        seats = cluster.holders(["the-seats-mark"])["the-seats-mark"]
        firewall.cut([owner, *seats], ["meta"])
        CONTROL or firewall.nft(*(firewall.drop(owner, seat, cluster.nodes[seat]["ports"][:1]) for seat in seats))
        require(wait_until(lambda: cluster.metric("broker_shards", other) == 1, 60), "the shard is not taken over")
        require(wait_until(lambda: cluster.admin("POST", path, 4, broker=other)[0] == 204, 90), "the topic cannot grow again")
        told = [go_is_told(cluster, owner, topic) for _ in range(30) if not time.sleep(0.5)]
        return 3 not in told, f"once the topic had 4 partitions, the deposed broker told Go {told}"


def namespace_deleted_without_two_nodes(folder):
    """A namespace of many partitioned topics is deleted while two of six storage nodes are away. Control: none is."""
    with Cluster(folder, "broker:threads=2", meta=1, storage=6, brokers=1, shards=1) as cluster:
        cluster.up()
        make_namespace(cluster)
        for number in range(320):
            cluster.must("PUT", f"persistent/t/n/topic-{number}/partitions", 2)
        require(cluster.publish([("persistent://t/n/plain", "the-seats-mark")]), "the healthy cluster acknowledged nothing")
        seats = cluster.holders(["the-seats-mark"])["the-seats-mark"]
        CONTROL or cluster.kill(*[name for name in cluster.names("storage") if name not in seats][:2])
        began = time.monotonic()
        # Java's admin client waits for a minute.
        status, _ = cluster.admin("DELETE", "namespaces/t/n?force=true", timeout=60)
        return status == 204, f"the answer was {status}, after {time.monotonic() - began:.0f} s"


def policy_not_heard(folder):
    """A TTL is lifted while a topic's owner reaches storage and clients, but not etcd."""
    topic = "persistent://t/n/topic"
    with small_cluster(folder, brokers=2, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        make_namespace(cluster, {"message_ttl_in_seconds": 4})
        client = stock_client(cluster.url)
        client.subscribe(topic, "late").close()
        producer = client.create_producer(topic, batching_enabled=False)
        require(wait_until(lambda: cluster.metric("broker_shards", "broker") == 1, 10), "no broker reports the shard")
        owner, other = sorted(cluster.names("broker"), key=lambda name: -cluster.metric("broker_shards", name))
        if not CONTROL:
            firewall.cut([owner], ["meta"])
        is_lifted = lambda: cluster.admin("DELETE", "namespaces/t/n/messageTTL", broker=other)[0] == 204
        require(wait_until(is_lifted, 60), "the TTL cannot be lifted")
        acknowledged = []
        for second in range(20):
            acknowledged += try_to_send(producer, [f"m{second}"])
            time.sleep(1)
        firewall.heal()
        time.sleep(5)
        missing = [each for got in [drain(client.subscribe(topic, "late"))] for each in acknowledged if each not in got]
        return not missing, (
            f"of {len(acknowledged)} messages that were published after the TTL was lifted with 204, "
            f"{len(missing)} expired: {' '.join(missing)}"
        )


def deduplication_not_heard(folder):
    """Pulsar's deduplication is turned off while a topic's owner reaches storage and clients, but not etcd."""
    topic = "persistent://t/n/topic"
    with small_cluster(folder, brokers=2, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        make_namespace(cluster, {"deduplicationEnabled": True})
        client = stock_client(cluster.url)
        producer = client.create_producer(topic, producer_name="p", batching_enabled=False, send_timeout_millis=0)
        for number in range(100, 110):
            producer.send(b"old", sequence_id=number)
        require(wait_until(lambda: cluster.metric("broker_shards", "broker") == 1, 10), "no broker reports the shard")
        owner, other = sorted(cluster.names("broker"), key=lambda name: -cluster.metric("broker_shards", name))
        if not CONTROL:
            firewall.cut([owner], ["meta"])
        # The storage nodes vouch for the policy, so a repeat is still answered.
        time.sleep(5)
        producer.send(b"repeat", sequence_id=105)
        is_off = lambda: cluster.admin("POST", "namespaces/t/n/deduplication", False, broker=other)[0] == 204
        require(wait_until(is_off, 60), "the policy cannot be turned off")
        threading.Timer(5, firewall.heal).start()
        for number in range(5):
            producer.send(b"new", sequence_id=number)
        time.sleep(6)
        stored = cluster.payloads(topic, 60)
        return stored == 10 * ["old"] + 5 * ["new"], (
            f"of 5 messages that were acknowledged after the policy was turned off with 204, {stored.count('new')} are "
            f"stored, and so are {stored.count('repeat')} repeats from before"
        )


def deduplication_begins_unheard(folder):
    """Pulsar's deduplication is turned on while a topic's owner reaches storage and clients, but not etcd."""
    topic = "persistent://t/n/topic"
    with small_cluster(folder, brokers=2, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        make_namespace(cluster)
        client = stock_client(cluster.url)
        producer = client.create_producer(topic, producer_name="p", batching_enabled=False, send_timeout_millis=0)
        producer.send(b"old", sequence_id=100)
        require(wait_until(lambda: cluster.metric("broker_shards", "broker") == 1, 10), "no broker reports the shard")
        owner, other = sorted(cluster.names("broker"), key=lambda name: -cluster.metric("broker_shards", name))
        if not CONTROL:
            firewall.cut([owner], ["meta"])
        is_on = lambda: cluster.admin("POST", "namespaces/t/n/deduplication", True, broker=other, timeout=60)[0] == 204
        require(wait_until(is_on, 120), "the policy cannot be turned on")
        threading.Timer(5, firewall.heal).start()
        producer.send(b"new", sequence_id=101)
        producer.send(b"repeat", sequence_id=101)
        time.sleep(6)
        stored = cluster.payloads(topic, 60)
        return stored == ["old", "new"], f"after the policy was turned on with 204, the topic has {stored}"


def send_with_repeats(cluster, fault, seconds, mend):
    """One client's two producers send through a fault, and one of them repeats every fifth ID. Returns the longest
    wait of the one that repeats and of the other, and whether the topics have each ID once."""
    client = stock_client(cluster.url)
    options = dict(batching_enabled=False, send_timeout_millis=0, block_if_queue_full=True)
    topics = [f"persistent://t/n/{name}" for name in ("repeats", "plain")]
    producers = [client.create_producer(topic, producer_name="p", **options) for topic in topics]
    waits, failures = [[], []], []

    def send(which, number):
        asked = time.time()

        def answered(result, _):
            waits[which].append(time.time() - asked)
            if result != pulsar.Result.Ok:
                failures.append(result)

        producers[which].send_async(str(number).encode(), answered, sequence_id=number)

    count = seconds * 10
    for number in range(count):
        if number == 20:
            fault()
        send(0, number)
        send(1, number)
        if number % 5 == 4:
            send(0, number - 2)
        time.sleep(0.1)
    mend()
    require(wait_until(lambda: len(waits[0]) + len(waits[1]) == 2 * count + count // 5, 60), "sends stay unanswered")
    is_exact = all(cluster.payloads(topic, 60) == [str(number) for number in range(count)] for topic in topics)
    return max(waits[0]), max(waits[1]), is_exact and not failures


def repeats_without_etcd(folder):
    """A producer goes on repeating IDs under Pulsar's deduplication while etcd is down for a minute and a half."""
    with small_cluster(folder, shards=1) as cluster:
        cluster.up()
        make_namespace(cluster, {"deduplicationEnabled": True})
        fault = lambda: CONTROL or cluster.kill("meta")
        longest, _, is_exact = send_with_repeats(cluster, fault, 90, lambda: CONTROL or cluster.up("meta"))
        return is_exact and longest < 10, f"each ID is stored once: {is_exact}; the longest wait was {longest:.1f} s"


def repeats_ahead_of_the_seats(folder):
    """The same for a shorter time, after a change of a limit that only the broker has heard of. Control: there is no change."""
    with small_cluster(folder, shards=1) as cluster, Firewall(cluster) as firewall:
        cluster.up()
        make_namespace(cluster, {"deduplicationEnabled": True})

        def fault():
            firewall.cut(["storage"], ["meta"])
            CONTROL or cluster.admin("POST", "namespaces/t/n/messageTTL", 3600, timeout=2)
            cluster.kill("meta")

        longest, _, is_exact = send_with_repeats(cluster, fault, 30, lambda: firewall.heal() or cluster.up("meta"))
        return is_exact and longest < 10, f"each ID is stored once: {is_exact}; the longest wait was {longest:.1f} s"


def repeats_after_a_restore(folder):
    """Pulsar's deduplication is suspended by a restore, while a producer that repeats IDs shares its client with another."""
    with small_cluster(folder, shards=1) as cluster:
        cluster.up()
        make_namespace(cluster, {"deduplicationEnabled": True})
        cluster.kill("meta", "broker", "storage")
        for member in cluster.names("meta"):
            cluster.copy_disk(member, folder / f"backup-{member}")
        cluster.up()
        is_off = lambda: cluster.admin("POST", "namespaces/t/n/deduplication", False)[0] == 204
        require(wait_until(is_off, 60), "the policy cannot be turned off")
        cluster.kill("meta", "broker", "storage")
        for member in cluster.names("meta"):
            cluster.replace_disk(member, folder / f"backup-{member}")
        # With their copies of the catalogue, the nodes would turn the policy off again.
        for node in cluster.names("storage"):
            (cluster.data(node) / "catalogue").unlink(missing_ok=True)
        cluster.up()
        is_suspended = lambda: cluster.metric("broker_limits_unconfirmed", "broker") > 0
        if not wait_until(is_suspended, 30):
            return False, "the restored policy is not suspended"
        confirm = lambda: cluster.command("retention", "confirm", "--yes")
        held, other, is_exact = send_with_repeats(cluster, lambda: None, 30, confirm)
        return is_exact and held > 20 and other < 10, (
            f"each ID is stored once: {is_exact}; a repeat waited for {held:.1f} s, and the other producer for {other:.1f} s"
        )


def partitions_at_start(folder):
    """Clients ask a broker for the partitions of a topic while it restarts."""
    topic, restarts = "persistent://t/n/orders", 10
    with small_cluster(folder) as cluster:
        cluster.up()
        make_namespace(cluster)
        cluster.must("PUT", "persistent/t/n/orders/partitions", 4)
        port, wrong = cluster.nodes["broker-0"]["ports"][0], 0
        for _ in range(restarts):
            cluster.kill("broker")
            cluster.up("broker") if CONTROL else cluster.start("broker")
            answers, deadline = [], time.monotonic() + 20
            while 4 not in answers and time.monotonic() < deadline:
                with contextlib.suppress(OSError):
                    answers.append(partitions_of(port, topic))
                time.sleep(0.001)
            require(4 in answers, "the broker never gave the right answer")
            wrong += 0 in answers
        return not wrong, f"in {wrong} of {restarts} restarts a topic with 4 partitions was called plain"


def plain_without_etcd(folder):
    """A new topic is first used while etcd is away, in a namespace that creates partitioned ones."""
    topic = "persistent://t/n/new"
    rule = {"allowAutoTopicCreation": True, "topicType": "partitioned", "defaultNumPartitions": 4}
    with small_cluster(folder) as cluster:
        cluster.up()
        make_namespace(cluster, {"autoTopicCreationOverride": rule})
        if not CONTROL:
            cluster.pause("meta-0")
            threading.Timer(8, cluster.resume, ["meta-0"]).start()
        time.sleep(4)
        require(wait_until(lambda: cluster.publish([(topic, "a")], 40), 60), "the topic cannot be used")
        count = cluster.must("GET", "persistent/t/n/new/partitions")["partitions"]
        return count == 4, f"the topic has {count} partitions, and its namespace asks for 4"


def idle_broker_counts_partitions(folder):
    """etcd is lost, and one of two brokers has no shard."""
    topic = "persistent://public/default/scans"
    with small_cluster(folder, brokers=2, shards=1) as cluster:
        cluster.up()
        cluster.must("PUT", "persistent/public/default/scans/partitions", 2)
        require(wait_until(lambda: cluster.admin("POST", "persistent/public/default/scans/partitions", 3)[0] == 204, 90), "no growth")
        require(cluster.publish([("plain", "a")], 60), "nothing was stored")
        CONTROL or cluster.kill("meta")
        time.sleep(6)
        told = [wait_until(lambda name=name: go_is_told(cluster, name, topic), 30) for name in cluster.names("broker")]
        return told == [3, 3], f"the brokers told {told}"


def misspelt_policy(folder):
    """A namespace is created with a policy whose name lacks a letter."""
    name = "encryption_required" if CONTROL else "encryption_requred"
    with small_cluster(folder) as cluster:
        cluster.up()
        cluster.must("PUT", "tenants/t", {})
        status, _ = cluster.admin("PUT", "namespaces/t/n", {name: True})
        stored = status == 204 and cluster.publish([("persistent://t/n/topic", "plain")])
        return not stored, f"`{name}` answers {status}, and plain text is {'' if stored else 'not '}stored"


CASES = (
    policy_not_heard,
    deduplication_not_heard,
    deduplication_begins_unheard,
    repeats_without_etcd,
    repeats_ahead_of_the_seats,
    repeats_after_a_restore,
    partitions_return,
    deletion_interrupted,
    deletion_takes_successor,
    policy_outlives_namespace,
    policy_of_a_namesake,
    partitions_at_start,
    go_partitions_fall,
    growth_not_heard,
    deletion_not_heard,
    growth_behind_old_seats,
    growth_behind_an_unheard_fence,
    namespace_deleted_without_two_nodes,
    plain_without_etcd,
    idle_broker_counts_partitions,
    misspelt_policy,
)
