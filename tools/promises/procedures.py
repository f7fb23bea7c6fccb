"""The operator's large procedures, step for step as the manual has them. `faults.py` deals them out under load.

Each returns a complaint if a step fails that the manual says succeeds. The checks judge what they have done to the data.
"""

import contextlib
import os
import random
import re
import signal
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from urllib.request import Request

import pulsar
from billing import BOOKS
from cluster import Cluster, now, wait_until
from members import stock_client
from sites import Site, point_in, seconds_of

Complaint = str | None
SECONDS = 120


def complaint_of(outcome: tuple[bool, str]) -> Complaint:
    return None if outcome[0] else outcome[1]


def bring_up(cluster: Cluster, names: list[str]) -> Complaint:
    cluster.start(*names)
    waiting = cluster.wait_for("/ready", names, 60)
    return f"not ready: {waiting}" if waiting else None


def start_a_blank_etcd(cluster: Cluster) -> Complaint:
    for name in cluster.meta:
        cluster.replace_disk(name, old=False)
    return bring_up(cluster, cluster.meta)


def etcd_of(cluster: Cluster) -> list[str]:
    return ["--etcd", ",".join(f"http://127.0.0.1:{cluster.nodes[name]['ports'][0]}" for name in cluster.meta)]


def list_limits(cluster: Cluster, restored: int, *flags: str) -> tuple[bool, str]:
    """Notes which namespaces' limits the cluster itself says have waited for confirmation since the restore."""
    outcome = cluster.command("retention", "confirm", *flags, characters=10**6)
    cluster.diary.note("unconfirmed", began=restored, scopes=sorted(set(re.findall(r"(?m)^(\S+): ", outcome[1]))))
    return outcome


def confirm_limits(cluster: Cluster, restored: int) -> Complaint:
    """The errands change limits meanwhile."""
    for _ in range(20):
        outcome = list_limits(cluster, restored, "--yes")
        if "run this again" not in outcome[1]:
            break
    return complaint_of(outcome)


def upgrade(cluster: Cluster) -> Complaint:
    """Restarts each node that still runs the earlier build, and then raises the cluster's level."""
    cluster.binary, complaints = os.environ["LEDGERLINE"], []
    for name in [*cluster.storage, *cluster.meta, *cluster.brokers]:
        if cluster.builds[name] != cluster.binary:
            cluster.stop(name, 30)
            cluster.builds[name] = cluster.binary
            complaints.append(bring_up(cluster, [name]))
    complaints.append(complaint_of(cluster.command("cluster", "finalize")))
    return next(filter(None, complaints), None)


# etcd


def back_up_etcd(cluster: Cluster) -> None:
    cluster.signal(signal.SIGSTOP, *cluster.meta)
    for name in cluster.meta:
        cluster.copy_disk(name)


def restore_etcd(cluster: Cluster, wait: Callable[[], None]) -> Complaint:
    """The other nodes run through it, and on the backup until `wait` returns. Every step is taken, whichever fails."""
    cluster.kill(*cluster.meta)
    for name in cluster.meta:
        cluster.replace_disk(name, old=True)
    restored = now()
    unready = bring_up(cluster, cluster.meta)
    wait()
    list_limits(cluster, restored)
    cluster.kill(*cluster.nodes)
    cluster.diary.note("on-backup", began=restored)
    complaints = unready, rebuild_etcd(cluster), confirm_limits(cluster, restored)
    return next(filter(None, complaints), None)


def rebuild_etcd(cluster: Cluster) -> Complaint:
    cluster.kill(*cluster.nodes)
    complaint = start_a_blank_etcd(cluster)
    cluster.start(*cluster.storage, flags=["--await-rebuild"])
    wait_until(lambda: all("rebuild" in cluster.page(name, "/ready")[1] for name in cluster.storage), 60)
    nodes = ",".join(cluster.nodes[name]["ready_url"].removesuffix("/ready") for name in cluster.storage)
    outcome = cluster.command("cluster", "rebuild-metadata", "--storage", nodes, "--yes", seconds=SECONDS, where=etcd_of(cluster))
    unready = bring_up(cluster, cluster.storage), bring_up(cluster, cluster.brokers)
    return complaint or complaint_of(outcome) or unready[0] or unready[1]


# The bucket


@contextlib.contextmanager
def bucket_down(cluster: Cluster) -> Iterator[None]:
    cluster.bucket.is_down = True
    yield
    cluster.bucket.is_down = False


def lose_a_pack(cluster: Cluster, dice: random.Random) -> Request:
    """Returns the request that puts it back."""
    packs = wait_until(lambda: sorted(filter(cluster.bucket.has, cluster.bucket.paths("PUT", ".pack-"))), SECONDS)
    url = cluster.bucket.own_url(dice.choice(packs))
    with cluster.opener.open(url) as answer:
        content = answer.read()
    cluster.opener.open(Request(url, method="DELETE")).close()
    return Request(url, content, method="PUT")


def hand_over(cluster: Cluster, mending: Request | None) -> Complaint:
    """The new site has the old one's addresses. A pack that the bucket has lost comes back only if the command asks for it."""
    began = now()
    is_done, said = cluster.command("cluster", "hand-over", "--yes", seconds=SECONDS)
    if not is_done and mending and "is missing" in said:
        cluster.opener.open(mending).close()
        began = now()
        is_done, said = cluster.command("cluster", "hand-over", "--yes", seconds=SECONDS)
    if not is_done:
        cluster.command("cluster", "hand-over", "--cancel")
        return said
    cluster.kill(*cluster.nodes)
    cluster.diary.note("handed-over", began=began)
    restored = now()
    for name in cluster.storage:
        cluster.replace_disk(name, old=False)
    complaint = start_a_blank_etcd(cluster)
    restore = ["cluster", "restore", "--from", cluster.bucket.url, "--promote", "--yes"]
    outcome = cluster.command(*restore, seconds=SECONDS, where=etcd_of(cluster))
    unready, cluster.founded = bring_up(cluster, cluster.storage + cluster.brokers), time.time()
    return complaint or complaint_of(outcome) or unready or confirm_limits(cluster, restored)


def read(client: pulsar.Client, topic: str) -> list[tuple[str, int, int]]:
    """The label and the entry of each message, up to and with one that is published now."""
    client.create_producer(topic).send(b"rehearsed")
    reader, found = client.create_reader(topic, pulsar.MessageId.earliest), []
    while True:
        message = reader.read_next(60_000)
        label, place = message.data().partition(b"|")[0].decode(), message.message_id()
        found.append((label, place.ledger_id(), place.entry_id()))
        if label == "rehearsed":
            return found


def rehearse(cluster: Cluster, shards: int, topics: list[str], moment: float) -> None:
    """Restores the point before this moment into another cluster, and notes what these topics and the books hold there."""
    at = datetime.fromtimestamp(moment, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    with Site(cluster.folder, 0, cluster.bucket.url, shards=shards, brokers=1) as site:
        is_done, said = site.try_restore("--at", at)
        cluster.diary.note("outcome", check="restores", complaint=None if is_done else said)
        if is_done:
            site.up()
            client = stock_client(site.url)
            found = {topic: read(client, topic) for topic in [*topics, *BOOKS]}
            cluster.diary.note("rehearsal", point=int(seconds_of(point_in(said)[1]) * 1e6), found=found)
            client.close()
