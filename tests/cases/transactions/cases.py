"""Cases about transactions, with stock clients: the faults that Pulsar has, and billing while processes die."""

import collections
import json
import random
import signal
import subprocess
import threading
import time

import pulsar
from harness import CONTROL, HTTP, PROCESSES, PROGRAMS, by_name, http, require, wait_until
from members import Cluster, stock_client
from subscribers import drive

SECONDS = 1800
JAVA = ["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "Billing"]
JAVA_ACKS = [*JAVA[:-1], "HeldAcks"]
GO = [PROGRAMS / "go-transactions"]
EARLIEST = {"initial_position": pulsar.InitialPosition.Earliest}
PARTITIONS = 8


def three_brokers(folder, balance="false"):
    """A shard's move may fail an ack, and only the billing workers try again."""
    return Cluster(folder, "broker:threads=2", f"broker:balance={balance}", meta=1, storage=3, brokers=3, shards=16)


def web_url(cluster):
    return cluster.nodes["broker-0"]["ready_url"].removesuffix("/ready")


def scripted(folder, program, name):
    with three_brokers(folder) as cluster:
        cluster.up()

        def kill():
            cluster.kill("broker")
            cluster.up("broker")

        def abort():
            root = f"{web_url(cluster)}/admin/v3/transactions"
            for transaction in json.loads(http(f"{root}/slowTransactions/0", timeout=60)[1]):
                coordinator, number = transaction.strip("()").split(",")
                HTTP.open(f"{root}/abortTransaction/{coordinator}/{number}", b"", 60).close()

        def compact():
            require(*cluster.command("topics", "compact", "scans"))

        def allow():
            require(*cluster.command("topics", "allow-batches", "invoices"))

        actions = {"allow": allow, "kill": kill, "stop": lambda: cluster.kill("broker"), "abort": abort, "compact": compact}
        return drive([*program, name, cluster.url], actions)


def go_aborted_is_not_delivered(folder):
    return scripted(folder, GO, "aborted")


def go_plain_after_commit(folder):
    return scripted(folder, GO, "plain-after-commit")


def go_plain_behind_a_label(folder):
    return scripted(folder, GO, "plain-behind-a-label")


def go_mixed_batch(folder):
    return scripted(folder, GO, "mixed-batch")


def go_aborted_joins_a_plain_batch(folder):
    return scripted(folder, GO, "joins-plain-batch")


def go_aborted_joins_a_batch_without_a_timeout(folder):
    return scripted(folder, GO, "joins-patient-batch")


def go_mixed_acks(folder):
    return scripted(folder, GO, "mixed-acks")


def go_acks_after_an_abort(folder):
    return scripted(folder, GO, "ack-after-abort")


def go_batches_are_allowed_again(folder):
    return scripted(folder, GO, "allowed-again")


def go_batch_acks(folder):
    return scripted(folder, GO, "batch-acks")


def go_conflict_holds_nothing_back(folder):
    return scripted(folder, GO, "conflict")


def java_acks_a_tables_chunks(folder):
    return scripted(folder, JAVA_ACKS, "chunksOfATable")


def successor_takes_no_held_message(folder):
    return scripted(folder, JAVA_ACKS, "successor")


def java_acks_cumulatively_over_topics(folder):
    return scripted(folder, JAVA_ACKS, "cumulativeOverTopics")


def java_grouped_ack_without_a_broker(folder):
    return scripted(folder, JAVA_ACKS, "groupedAckWithoutABroker")


def java_safe_ack_without_a_broker(folder):
    return scripted(folder, JAVA_ACKS, "safeAckWithoutABroker")


def go_acks_without_indexes(folder):
    return scripted(folder, GO, "without-indexes")


def go_acks_before_any_announcement(folder):
    return scripted(folder, GO, "before-any-announcement")


def go_acks_chunks_twice(folder):
    return scripted(folder, GO, "chunks-twice")


def go_acks_chunks_without_a_broker(folder):
    return scripted(folder, GO, "chunks-without-a-broker")


def commit_after_every_broker_has_died(folder):
    return scripted(folder, JAVA, "commitAfterDeath")


def retry_after_abort(folder):
    with three_brokers(folder) as cluster:
        cluster.up()
        cluster.must("POST", "namespaces/public/default/deduplication", True)
        return drive([*JAVA, "retryAfterAbort", cluster.url], {})


def sends(folder, name, *settings, is_unmixed=False):
    with Cluster(folder, "broker:threads=1", *settings, meta=1, storage=3, brokers=1, shards=2) as cluster:
        cluster.up()
        if is_unmixed:
            cluster.must("POST", "namespaces/public/default/unmixedBatches", True)
            # A broker that starts has every policy.
            cluster.kill("broker")
            cluster.up("broker")
        return drive([*JAVA[:-1], "Sends", name, cluster.url], {})


def plain_send_in_an_aborted_batch(folder):
    return sends(folder, "plainInAnAbortedBatch")


def namespace_keeps_its_batches(folder):
    return sends(folder, "unmixedBatch", is_unmixed=True)


def late_sends_cost_no_reconnection(folder):
    return sends(folder, "lateSends")


def billing_goes_on_after_many_aborts(folder):
    return sends(folder, "abortsInARow", "broker:memory_bytes=268435456")


def operator_aborts(folder):
    """Its client finds the coordinators over HTTP."""
    with three_brokers(folder) as cluster:
        cluster.up()
        return drive([*JAVA, "operatorAborts", web_url(cluster)], {})


class Accounts:
    """Counts each scan's invoices. One that is delivered again under its ID counts once."""

    def __init__(self, client):
        self.ids, self.invoices, self.ends = set(), collections.Counter(), set()
        self.consumer = client.subscribe("invoices", "accounts", message_listener=self.take, **EARLIEST)

    def take(self, consumer, message):
        place = message.message_id()
        place = (place.partition(), place.ledger_id(), place.entry_id(), place.batch_index())
        if message.data() == b"end":
            self.ends.add(place[0])
        elif place not in self.ids:
            self.ids.add(place)
            self.invoices[int(message.data())] += 1
        consumer.acknowledge(message)


def strike(cluster, workers, start_worker, dice):
    """Kills or pauses a broker or a worker. Each broker has coordinators and participants."""
    broker, index = dice.choice(cluster.names("broker")), dice.randrange(len(workers))
    fault = dice.choice(["kill broker", "pause broker", "kill worker", "pause worker"])
    if fault == "kill broker":
        cluster.kill(broker)
        time.sleep(dice.uniform(0, 2))
        cluster.up(broker)
    elif fault == "pause broker":
        cluster.pause(broker)
        time.sleep(dice.uniform(0.5, 4))
        cluster.resume(broker)
    elif fault == "kill worker":
        PROCESSES.kill(workers[index])
        workers[index] = start_worker()
    else:
        workers[index].send_signal(signal.SIGSTOP)
        time.sleep(dice.uniform(1, 7))
        workers[index].send_signal(signal.SIGCONT)
    return fault


def publish_scans(client, scans, batches):
    options = {"batching_enabled": batches, "batching_max_messages": 10, "block_if_queue_full": True, "send_timeout_millis": 0}
    producer = client.create_producer("scans", **options)
    for scan in range(scans):
        producer.send_async(b"%d" % scan, lambda *_: None)
    producer.flush()


def bill(folder, program, scans, batches):
    with three_brokers(folder, balance="true") as cluster:
        cluster.up()
        for topic in ("scans", "invoices"):
            cluster.must("PUT", f"persistent/public/default/{topic}/partitions", PARTITIONS)
        client = stock_client(cluster.url)
        client.subscribe("scans", "billing", **EARLIEST).close()
        accounts, faults, dice = Accounts(client), collections.Counter(), random.Random()
        threading.Thread(target=publish_scans, args=(client, scans, batches), daemon=True).start()

        def start_worker():
            return PROCESSES.start([*program, "work", cluster.url], stdout=subprocess.DEVNULL)

        workers, began = [start_worker() for _ in range(3)], time.monotonic()
        billed, advanced_at = 0, began
        while billed < scans and time.monotonic() < advanced_at + 120:
            time.sleep(dice.uniform(1, 4))
            workers = [worker if worker.poll() is None else start_worker() for worker in workers]
            if len(accounts.invoices) > billed:
                billed, advanced_at = len(accounts.invoices), time.monotonic()
                if not CONTROL:
                    faults[strike(cluster, workers, start_worker, dice)] += 1
        seconds = time.monotonic() - began
        # Whatever the workers have yet to commit lies before these.
        for worker in workers:
            PROCESSES.kill(worker)
        for partition in range(PARTITIONS):
            client.create_producer(f"invoices-partition-{partition}").send(b"end")
        has_ended = wait_until(lambda: len(accounts.ends) == PARTITIONS and backlog(cluster) == 0, 120)
        twice = sum(count > 1 for count in accounts.invoices.values())
        seen = f"{len(accounts.invoices)} of {scans} scans were billed in {seconds:.0f} s, {twice} twice, and {backlog(cluster)} stay unacked"
        return has_ended and set(accounts.invoices) == set(range(scans)) and not twice, f"{seen}, through {dict(faults)}"


def backlog(cluster):
    stats = cluster.must("GET", "persistent/public/default/scans/partitioned-stats")
    return stats["subscriptions"]["billing"]["msgBacklog"]


def java_bills_a_million_once(folder):
    return bill(folder, JAVA, 1_000_000, batches=True)


def go_bills_a_million_once(folder):
    return bill(folder, GO, 1_000_000, batches=False)


CASES = by_name(
    go_aborted_is_not_delivered,
    go_plain_after_commit,
    go_plain_behind_a_label,
    go_mixed_batch,
    go_aborted_joins_a_plain_batch,
    go_aborted_joins_a_batch_without_a_timeout,
    go_batch_acks,
    go_acks_after_an_abort,
    go_batches_are_allowed_again,
    go_mixed_acks,
    go_conflict_holds_nothing_back,
    java_acks_a_tables_chunks,
    successor_takes_no_held_message,
    java_acks_cumulatively_over_topics,
    java_grouped_ack_without_a_broker,
    java_safe_ack_without_a_broker,
    go_acks_without_indexes,
    go_acks_before_any_announcement,
    go_acks_chunks_twice,
    go_acks_chunks_without_a_broker,
    commit_after_every_broker_has_died,
    retry_after_abort,
    plain_send_in_an_aborted_batch,
    namespace_keeps_its_batches,
    late_sends_cost_no_reconnection,
    billing_goes_on_after_many_aborts,
    operator_aborts,
    java_bills_a_million_once,
    go_bills_a_million_once,
)
