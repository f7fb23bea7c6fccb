"""Messages that no rate, stall, stray chunk or hung neighbour may drop or hold up."""

import contextlib
import threading
import time

import wire
from harness import CONTROL, by_name, require
from members import make_namespace, small_cluster, stock_client
from subscribers import drive

TOPIC = "persistent/t/n/events"


@contextlib.contextmanager
def site(folder, *settings):
    with small_cluster(folder, *settings, shards=1) as cluster:
        cluster.up()
        make_namespace(cluster)
        yield cluster


def java(cluster, name, **actions):
    return drive(["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "Drops", name, cluster.url, str(bool(CONTROL))], actions)


def rate_drops_no_chunked_message(folder):
    """At this rate the message would take over two minutes."""
    with site(folder) as cluster:
        if not CONTROL:
            rate = {"dispatchThrottlingRateInMsg": -1, "dispatchThrottlingRateInByte": 100_000, "ratePeriodInSecond": 1}
            cluster.must("POST", "namespaces/t/n/subscriptionDispatchRate", rate)
        return java(cluster, "rate")


def stall_drops_no_chunked_row(folder):
    with site(folder) as cluster:
        sent = []

        def stall():
            while not cluster.must("GET", f"{TOPIC}/stats")["bytesOutCounter"]:
                pass
            for name in cluster.names("storage"):
                cluster.pause(name)
            sent.append(cluster.must("GET", f"{TOPIC}/stats")["bytesOutCounter"])
            time.sleep(1 if CONTROL else 125)
            for name in cluster.names("storage"):
                cluster.resume(name)

        def compact():
            require(*cluster.command("topics", "compact", "t/n/events"))
            threading.Thread(target=stall, daemon=True).start()

        verdict = java(cluster, "stall", compact=compact)
        require(sent and sent[0] < 30_000_000, "the pause came too late")
        return verdict


def acked_bytes_evict_no_reader(folder):
    with site(folder, "broker:roll_bytes=1048576") as cluster:
        require(*cluster.command("retention", "set", "t/n", "--age", "0s", "--size", "0", "--backlog", "2MB", "--skip"))
        return java(cluster, "nack")


def last_message_stays_whole_before_an_abort(folder):
    with site(folder, "broker:roll_bytes=1048576") as cluster:
        cluster.must("POST", "namespaces/t/n/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": 1})
        return java(cluster, "aborted")


def hung_consumers_nack_stops_no_other_key(folder):
    with site(folder) as cluster:
        return java(cluster, "hung")


def abandoned_chunks_evict_nothing(folder):
    with site(folder) as cluster:
        cluster.must("PUT", f"{TOPIC}/subscription/billing")
        require(*cluster.command("retention", "set", "t/n", "--backlog", "1MB", "--skip"))
        client = stock_client(cluster.url)
        client.create_producer("t/n/events").send(b"invoice")
        # Only a closed ledger is evicted.
        cluster.kill("broker")
        cluster.up("broker")
        client.create_producer("t/n/events")
        with wire.Connection(int(cluster.url.rsplit(":", 1)[1])) as connection:
            connection.attach("persistent://t/n/events", "camera")
            now = time.time()
            for index in range(3 if CONTROL else 39):
                fields = (26, "camera-0"), (27, 40), (28, 4_000_000), (29, index)
                connection.expect(wire.SEND_RECEIPT, wire.message("camera", 0, bytes(100_000), *fields, now=now))
        time.sleep(12)
        client.create_producer("t/n/events").send(b"later")
        first = client.subscribe("t/n/events", "billing").receive(60_000).data()
        return first == b"invoice", f"the consumer began with {first}"


CASES = by_name(
    rate_drops_no_chunked_message,
    stall_drops_no_chunked_row,
    acked_bytes_evict_no_reader,
    last_message_stays_whole_before_an_abort,
    hung_consumers_nack_stops_no_other_key,
    abandoned_chunks_evict_nothing,
)
