"""Cases about a cluster of many shards and little traffic, whose restore points hold the newest messages themselves."""

import itertools
import re
import time

from harness import by_name, require
from members import EARLIEST, stock_client
from sites import Site, directory_bucket, id_of, unacked, verdict

SHARDS, TOPICS = 64, 128


def trickle(client, sent, seconds):
    """Every shard takes a few messages in each period."""
    producers, until = {topic: client.create_producer(topic) for topic in sent}, time.monotonic() + seconds
    for topic in itertools.takewhile(lambda _: time.monotonic() < until, itertools.cycle(sent)):
        text = f"{topic} {len(sent[topic])}"
        sent[topic].append((id_of(producers[topic].send(text.encode())), text))
        time.sleep(0.005)


def quiet_cluster_uploads_little_and_loses_nothing(folder):
    """The keeper dies half-way, so the shards must notice that its successor lacks their first messages."""
    bucket, settings = directory_bucket(folder), ["broker:bucket_seconds=2"]
    heads = lambda: len(list(folder.glob("bucket/*/shards/**/*.head")))
    with Site(folder, 0, bucket, *settings, shards=SHARDS) as old, Site(folder, 1, bucket, *settings, shards=SHARDS) as new:
        old.up()
        client, sent = stock_client(old.url), {f"van-{number}": [] for number in range(TOPICS)}
        for topic in sent:
            client.subscribe(topic, "billing", **EARLIEST).close()
        trickle(client, sent, 4)
        old.kill("broker-0")
        trickle(client, sent, 4)
        old.await_backup()
        before, rolls = heads(), old.metric("broker_rolls_total", "broker-1")
        trickle(client, sent, 20)
        old.await_backup()
        uploaded, rolled = heads() - before, old.metric("broker_rolls_total", "broker-1") - rolls
        require(*old.command("cluster", "verify", "--bucket", bucket, seconds=120))
        old.destroy()
        new.restore("--promote")
        client = stock_client(new.url)
        found = {topic: unacked(client, topic, "billing") for topic in sent}
        is_right, seen = verdict(messages=(list(found.items()), list(sent.items())))
        # Each shard would roll ten times in those periods. One whose keeper has changed, or whose seat was slow, rolls once.
        return is_right and uploaded <= 2 * SHARDS, f"{seen}; ten periods of {SHARDS} shards made {rolled:.0f} rolls and {uploaded} uploads"


def enclosed_messages_outlive_a_lost_piece_and_two_moves(folder):
    """The only backup of some messages goes, so their shards must upload them. The site is then lost, and its heir moves."""
    bucket = directory_bucket(folder)
    first, second, third = (Site(folder, number, bucket, "broker:bucket_seconds=2", shards=24) for number in range(3))
    with first, second, third:
        first.up()
        client, sent = stock_client(first.url), {f"van-{number}": [] for number in range(32)}
        for topic in sent:
            client.subscribe(topic, "billing", **EARLIEST).close()
        trickle(client, sent, 2)
        first.await_backup()
        pieces = [piece for piece in folder.glob("bucket/*/pieces/*/*") if "#" not in piece.name and re.search(rb"van-\d+ \d", piece.read_bytes())]
        require(pieces, "no restore point has enclosed a message")
        for piece in pieces:
            piece.unlink()
        trickle(client, sent, 2)
        first.await_backup()
        first.destroy()
        second.restore("--promote")
        trickle(stock_client(second.url), sent, 2)
        require(*second.command("cluster", "hand-over", "--yes", seconds=120))
        said = third.restore("--promote")
        client = stock_client(third.url)
        found = {topic: unacked(client, topic, "billing") for topic in sent}
        is_whole = third.command("cluster", "verify", "--bucket", bucket, seconds=120)[0]
        return verdict(messages=(list(found.items()), list(sent.items())), said=("nothing is lost" in said, True), whole=(is_whole, True))


CASES = by_name(quiet_cluster_uploads_little_and_loses_nothing, enclosed_messages_outlive_a_lost_piece_and_two_moves)
