"""What a restore leaves behind in the bucket."""

import contextlib
import time

from harness import CONTROL, by_name, require, wait_until
from members import stock_client
from sites import Site, directory_bucket, point_in, send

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


def restored_site_is_taken_for_a_copy(folder):
    """A quiet cluster is restored, and started again before its second restore point. The control waits for that point."""
    bucket, seldom = directory_bucket(folder), "broker:bucket_seconds=90"
    with Site(folder, 0, bucket, seldom, shards=24) as original:
        original.up()
        require(original.publish([("scans", "first")], 60), "the first publish failed")
        old, _ = original.await_backup()
    with Site(folder, 1, bucket, seldom, shards=24) as restored:
        restored.restore("--promote")
        require(wait_until(lambda: (point := point_in(restored.plan())) and point[0] != old, 60), "the new site makes no restore point")
        time.sleep(15 if CONTROL else 3)
        if CONTROL:
            restored.await_backup()
        restored.kill()
        restored.up()
        restored.await_backup()
        time.sleep(3)
        marks = len(list(folder.glob("bucket/*/roll-calls/copied")))
        return not marks, f"the bucket has {marks} marks of a copy, and only one cluster runs"


CASES = by_name(abandoned_shards_stay_in_the_bucket, restored_site_is_taken_for_a_copy)
