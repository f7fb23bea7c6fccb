"""A restore of as many shards and topics as a fleet has."""

import os
import time

from harness import CONTROL, by_name, require, wait_until
from sites import Site, directory_bucket, verdict


def wide_site_is_restored(folder):
    """TOPICS topics in SHARDS shards each get a few messages, and the site is lost. It reports how long each step takes."""
    count, shards = int(os.environ.get("TOPICS", "1000" if CONTROL else "50000")), int(os.environ.get("SHARDS", "1024"))
    bucket, settings, shape = directory_bucket(folder), ["broker:bucket_seconds=20"], {"shards": shards, "brokers": 3}
    with Site(folder, 0, bucket, *settings, **shape) as old, Site(folder, 1, bucket, *settings, **shape) as new:
        old.up()
        require(*old.command("feeds", "create", "public/default/v-*"))
        fleet = "--topics", count, "--producers", count, "--topic-prefix", "v", "--no-subscriptions", "--producer-sockets", 1
        load = old.load(*fleet, "--threads", 4, "--backlog-mb", max(1, count // 2000), "--rate", 1, "--duration", 1)
        require(load.wait() == 0, "the fleet could not publish")
        probes = [f"v-probe{number}" for number in range(20)]
        require(len(old.publish([(topic, topic) for topic in probes], 60)) == len(probes), "the probes were not stored")
        old.await_backup()
        listed = len(old.must("GET", "persistent/public/default", timeout=120))
        old.destroy()
        began = time.monotonic()
        require(*new.try_restore())
        restored = time.monotonic() - began
        new.up()
        served = lambda: new.metric("broker_shards", "broker") - new.metric("broker_shards_starting", "broker")
        require(wait_until(lambda: served() == shards, 200), "not every shard is served")
        serving = time.monotonic() - began
        is_whole, said = verdict(
            messages=([new.payloads(topic, 60) for topic in probes], [[topic] for topic in probes]),
            topics=(len(new.must("GET", "persistent/public/default", timeout=120)), listed),
        )
        return is_whole, f"{count} topics are restored in {restored:.1f} s, and served after {serving:.1f} s; {said}"


CASES = by_name(wide_site_is_restored)
