"""Cases about what an operator allows a topic's clients: how many, how fast, and with which schema."""

import contextlib
import threading
import time

import pulsar
from harness import by_name, http, require, wait_until
from members import drain, make_namespace, small_cluster, stock_client

SECONDS = 200
TOPIC = "t/n/events"
OF_TOPIC = f"persistent/{TOPIC}"
SHARED = {"consumer_type": pulsar.ConsumerType.Shared}


@contextlib.contextmanager
def namespace(folder, brokers=1, **policies):
    with small_cluster(folder, brokers=brokers) as cluster:
        cluster.up()
        make_namespace(cluster)
        cluster.must("PUT", OF_TOPIC)
        for name, policy in policies.items():
            cluster.must("POST", f"namespaces/t/n/{name}", policy)
        yield cluster, stock_client(cluster.url, operation_timeout_seconds=5)


def is_refused(attach):
    try:
        attach().close()
    except pulsar.PulsarException:
        return True
    return False


def judge(steps):
    return all(steps.values()), f"wrong: {[step for step, holds in steps.items() if not holds]}"


def fill(client, count, **options):
    """The seconds that it takes to have so many numbered messages acknowledged."""
    producer = client.create_producer(TOPIC, block_if_queue_full=True, send_timeout_millis=0, **options)
    results, began = [], time.monotonic()
    for number in range(count):
        producer.send_async(b"%d" % number, lambda result, _: results.append(result))
    wait_until(lambda: len(results) == count, 90, every=0.02)
    require(results == [pulsar.Result.Ok] * count, f"of {count} sends, {len(results)} ended: {set(results)}")
    return time.monotonic() - began


def numbers_of_clients(folder):
    caps = {"maxProducersPerTopic": 2, "maxConsumersPerTopic": 3, "maxConsumersPerSubscription": 2}
    with namespace(folder, maxSubscriptionsPerTopic=2, **caps) as (cluster, client):
        produce = lambda: client.create_producer(TOPIC)
        subscribe = lambda name: lambda: client.subscribe(TOPIC, name, **SHARED)
        held = [produce(), produce(), subscribe("a")(), subscribe("a")()]
        steps = {"a third producer": is_refused(produce), "a third consumer of a": is_refused(subscribe("a"))}
        held.append(subscribe("b")())
        steps["a fourth consumer"] = is_refused(subscribe("b"))
        held.pop().close()
        steps["a third subscription"] = is_refused(subscribe("c"))
        steps["a consumer's place is freed"] = not is_refused(subscribe("b"))

        cluster.kill("broker")
        cluster.up("broker")
        for producer in held[:2]:
            producer.send(b"back")
        steps["a third producer after a crash"] = is_refused(produce)
        cluster.must("POST", f"{OF_TOPIC}/maxProducers", 0)
        steps["the topic's own limit wins"] = not is_refused(produce)
        cluster.must("DELETE", f"{OF_TOPIC}/maxProducers")
        steps["the namespace's is back"] = is_refused(produce)
        return judge(steps)


def enforced_schema(folder):
    with namespace(folder, schemaValidationEnforced=True) as (cluster, client):
        untyped = lambda: client.create_producer(TOPIC)
        steps = {"untyped, before any schema": not is_refused(untyped)}
        steps["typed"] = not is_refused(lambda: client.create_producer(TOPIC, schema=pulsar.schema.StringSchema()))
        steps["untyped"] = is_refused(untyped)
        steps["an untyped consumer"] = not is_refused(lambda: client.subscribe(TOPIC, "a"))
        cluster.must("POST", f"{OF_TOPIC}/schemaValidationEnforced", False)
        steps["untyped, once the topic allows it"] = not is_refused(untyped)
        return judge(steps)


def publish_rate(folder):
    """Two connections share the rate, nothing is lost or reordered, and a neighbour is not slowed."""
    with namespace(folder) as (cluster, client):
        cluster.must("POST", f"{OF_TOPIC}/publishRate", {"publishThrottlingRateInMsg": 500})
        consumer = client.subscribe(TOPIC, "a")
        neighbour, seconds = client.create_producer("t/n/other"), []
        senders = [stock_client(cluster.url) for _ in range(2)]
        send = lambda sender: seconds.append(fill(sender, 2_250))
        threads = [threading.Thread(target=send, args=[sender]) for sender in senders]
        for thread in threads:
            thread.start()
        for _ in range(200):
            neighbour.send(b"x")
        was_first = not seconds
        for thread in threads:
            thread.join()
        by_producer = {}
        for _ in range(4_500):
            message = consumer.receive(20_000)
            by_producer.setdefault(message.producer_name(), []).append(int(message.data()))
        cluster.must("DELETE", f"{OF_TOPIC}/publishRate")
        lifted = fill(client, 4_500)
        in_order = list(by_producer.values()) == [list(range(2_250))] * 2
        is_right = 7.5 < max(seconds) < 11 and lifted < 5 and in_order and was_first
        return is_right, f"4,500 at 500/s took {max(seconds):.1f} s, and {lifted:.1f} s once lifted; in order: {in_order}"


def read_together(consumers, count):
    """How long each takes to get so many."""
    began, seconds = time.monotonic(), []

    def read(consumer):
        if [int(consumer.receive(30_000).data()) for _ in range(count)] == list(range(count)):
            seconds.append(round(time.monotonic() - began, 1))

    threads = [threading.Thread(target=read, args=[consumer]) for consumer in consumers]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return seconds


def dispatch_rates(folder):
    """Each subscription has its own rate, and they share the topic's evenly. A batch counts as its messages."""
    with namespace(folder) as (cluster, client):
        fill(client, 1_200, batching_enabled=True, batching_max_messages=20)
        seconds = {}
        for policy, rate in ("subscriptionDispatchRate", 200), ("dispatchRate", 400):
            cluster.must("POST", f"{OF_TOPIC}/{policy}", {"dispatchThrottlingRateInMsg": rate})
            earliest = {"initial_position": pulsar.InitialPosition.Earliest}
            consumers = [client.subscribe(TOPIC, "a" + policy, **earliest)]
            consumers.append(client.subscribe(TOPIC, "b" + policy, **earliest, **SHARED))
            seconds[policy] = read_together(consumers, 1_200)
            cluster.must("DELETE", f"{OF_TOPIC}/{policy}")
        return all(len(both) == 2 and all(3.2 < it < 7 for it in both) for both in seconds.values()), f"{seconds}"


def raised_rate_acts_at_once(folder):
    with namespace(folder, dispatchRate={"dispatchThrottlingRateInMsg": 1, "ratePeriodInSecond": 600}) as stage:
        cluster, client = stage
        consumer = client.subscribe(TOPIC, "a")
        fill(client, 100)
        before = len(drain(consumer))
        cluster.must("DELETE", "namespaces/t/n/dispatchRate")
        after = len(drain(consumer, 10, most=100 - before))
        return (before, after) == (1, 99), f"{before} came under the rate, and {after} after it"


def rates_through_crashes(folder):
    """Brokers die under throttled clients, and every message still comes once and in order."""
    rates = {"publishRate": {"publishThrottlingRateInMsg": 300}, "dispatchRate": {"dispatchThrottlingRateInMsg": 250}}
    with namespace(folder, brokers=2, **rates) as (cluster, client):
        consumer, seconds = client.subscribe(TOPIC, "a"), []
        sender = stock_client(cluster.url)
        thread = threading.Thread(target=lambda: seconds.append(fill(sender, 6_000)))
        thread.start()
        for broker in cluster.names("broker"):
            time.sleep(4)
            cluster.kill(broker)
            time.sleep(2)
            cluster.up(broker)
        thread.join()
        stored = cluster.payloads(TOPIC, 90)
        got = set()
        while len(got) < 6_000:
            message = consumer.receive(30_000)
            consumer.acknowledge(message)
            got.add(message.data())
        is_right = stored == [str(number) for number in range(6_000)] and seconds[0] > 15
        return is_right, f"{len(stored or [])} of 6,000 are stored, after {seconds[0]:.1f} s"


def http_caller_waits_for_its_own_rate(folder):
    """Publishes over HTTP take turns on one link. A topic that has had hours' worth holds up its own callers alone."""
    with namespace(folder) as (cluster, _):
        cluster.must("POST", f"{OF_TOPIC}/publishRate", {"publishThrottlingRateInByte": 10})
        url = cluster.nodes["broker-0"]["ready_url"].replace("/ready", "/topics/persistent/")

        def post(topic, seconds):
            return http(url + topic, {"messages": [{"payload": "x" * 100_000}]}, seconds)[0]

        neighbours = []

        def is_held_up():
            is_taken = post(TOPIC, 5) == 200
            # Some of these share its lane, and so its link.
            for number in range(8):
                if set(neighbours) <= {200}:
                    neighbours.append(post(f"t/n/other-{number}", 60))
            return not is_taken

        has_waited = wait_until(is_held_up, 60)
        return has_waited and set(neighbours) == {200}, f"its own caller waited: {has_waited}; the neighbour's got {neighbours}"


CASES = by_name(
    http_caller_waits_for_its_own_rate,
    numbers_of_clients,
    enforced_schema,
    publish_rate,
    dispatch_rates,
    raised_rate_acts_at_once,
    rates_through_crashes,
)
