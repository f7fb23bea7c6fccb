"""The history that a restore to an earlier point leaves behind."""

import contextlib

from harness import CONTROL, require, wait_until
from members import stock_client
from sites import Site, directory_bucket, send

KEEP = "broker:bucket_keep_seconds=8"
TOPICS = [f"late-{number}" for number in range(6)]


def abandoned_shards_stay_in_the_bucket(folder):
    """Some shards are first used after the point to which their cluster is restored and promoted."""

    def abandoned():
        count = 0
        for pack in folder.glob("bucket/*/shards/*/*/*.pack*"):
            with contextlib.suppress(FileNotFoundError):
                count += b"ABANDONED" in pack.read_bytes()
        return count

    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, KEEP, shards=16) as original:
        original.up()
        client = stock_client(original.url)
        for topic in ["scans", *TOPICS * CONTROL]:
            send(client, topic, ["before"])
        _, point = original.await_backup()
        for topic in TOPICS:
            send(client, topic, ["ABANDONED"])
        original.await_backup()
        client.close()
    before = abandoned()
    require(before, "nothing was uploaded")
    with Site(folder, 1, bucket, KEEP, shards=16) as restored:
        restored.restore("--promote", "--at", point)
        return wait_until(lambda: not abandoned(), 70, 2), f"{abandoned()} of {before} packs of the abandoned history are left"
