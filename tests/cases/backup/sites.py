"""Clusters that share a bucket, and what an operator does with them."""

import datetime
import os
import re
import shutil
import time
from pathlib import Path

import harness
import members
from harness import ledgerline, require, wait_until


def directory_bucket(folder):
    (Path(folder) / "bucket").mkdir()
    return f"file://{folder}/bucket"


class Site(members.Cluster):
    def __init__(self, folder, number, bucket, *settings, **shape):
        settings = ("broker:threads=2", "broker:balance=false", f"broker:bucket={bucket}", "broker:bucket_seconds=1", *settings)
        shape = {"meta": 1, "storage": 3, "brokers": 2, "shards": 8} | shape
        harness.Cluster.__init__(self, Path(folder) / f"site-{number}", members.PORT + 200 * number, *settings, **shape)
        self.bucket = bucket

    def plan(self, *flags):
        """What a restore without --yes says."""
        return ledgerline("cluster", "restore", "--from", self.bucket, *flags, seconds=120)[1]

    def await_backup(self, *flags):
        """Waits for a restore point that has all that has happened. Returns its cluster and its time."""
        now = time.time()
        found = wait_until(lambda: (point := point_in(self.plan(*flags))) and seconds_of(point[1]) > now and point, 120)
        require(found, f"no restore point has come: {self.plan(*flags)}")
        return found

    def try_restore(self, *flags):
        self.up("meta")
        etcd = f"http://127.0.0.1:{self.nodes['meta-0']['ports'][0]}"
        return ledgerline("cluster", "restore", "--from", self.bucket, "--etcd", etcd, "--yes", *flags, seconds=120)

    def restore(self, *flags):
        is_done, said = self.try_restore(*flags)
        assert is_done, said
        self.up()
        return said

    def destroy(self):
        self.kill()
        for name in self.names("meta", "storage"):
            shutil.rmtree(self.data(name))

    def revert_disk(self, name, source):
        """Puts earlier files into a stopped node's directory, which keeps its time of birth as in an image of its file system."""
        for entry in Path(self.data(name)).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        harness.PROCESSES.run(["cp", "-a", "--sparse=always", f"{source}/.", self.data(name)], 60)

    def brokers_say(self, words):
        return all(words in (self.folder / f"{name}.log").read_text() for name in self.names("broker"))


def point_in(said):
    found = re.search(r"Cluster (\w+) has a restore point of (\S+Z)", said)
    return found and found.groups()


def seconds_of(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def id_of(message_id):
    return f"{message_id.ledger_id()}:{message_id.entry_id()}"


def send(client, topic, texts):
    """Each text's ID, and the text."""
    producer = client.create_producer(topic)
    return [(id_of(producer.send(text.encode())), text) for text in texts]


def unacked(client, topic, subscription, source=None):
    """All that a subscription is sent, up to a message that is published now. What a shard's move redelivers counts once."""
    consumer = client.subscribe(topic, subscription, **members.EARLIEST)
    (_, end), *_ = send(client, source or topic, [f"end {time.time()}"])
    found = []
    while (text := (message := consumer.receive(120_000)).data().decode()) != end:
        if not text.startswith("end"):
            found.append((id_of(message.message_id()), text))
    consumer.close()
    return list(dict.fromkeys(found))


def difference(found, expected):
    if isinstance(found, list) and isinstance(expected, list):
        alike = len(os.path.commonprefix([found, expected]))
        return f"after {alike} come {found[alike : alike + 2]} and not {expected[alike : alike + 2]}"
    return f"{found!s:.400} and not {expected!s:.400}"


def verdict(**pairs):
    """Each pair is what was found, and what was expected."""
    wrong = [f"{name}: {difference(found, expected)}" for name, (found, expected) in pairs.items() if found != expected]
    return not wrong, "; ".join(wrong) or f"as expected: {', '.join(pairs)}"
