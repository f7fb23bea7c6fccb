"""Cases in which a shard gives up its history since a backup of etcd, while the catalogue keeps its own."""

import contextlib

from harness import CONTROL, require, wait_until
from members import EARLIEST, drain, stock_client
from restores import PATH, TOPIC, Cluster


@contextlib.contextmanager
def after_an_accepted_loss(folder, prepare, change):
    """The change falls into the history that is given up."""
    with Cluster(folder) as cluster:
        cluster.begin()
        prepare(cluster)
        if CONTROL:
            change(cluster)
        backup = cluster.folder.parent / "backup"
        cluster.copy_disk("meta-0", backup)
        cluster.kill("broker")
        cluster.up("broker")
        cluster.send("persistent://t/n/other", ["given-up"])
        if not CONTROL:
            change(cluster)
        cluster.kill()
        cluster.replace_disk("meta-0", backup)
        cluster.start()
        require(wait_until(lambda: "Accepted" in cluster.command("cluster", "accept-loss", "--yes")[1], 90, 1), "no loss was offered")
        cluster.send("persistent://t/n/other", ["served"])
        yield cluster


def feed_takes_all_in(folder, prepare, declare):
    with after_an_accepted_loss(folder, prepare, declare) as cluster:
        cluster.send("persistent://t/n/van-1", ["early"])
        consumer = stock_client(cluster.url).subscribe("t/n/van-*", "all", **EARLIEST)
        cluster.send("persistent://t/n/van-1", ["late"])
        first = consumer.receive(60_000).data()
        return first == b"early", f"the feed begins with {first}"


def feed_outlives_an_accepted_loss(folder):
    return feed_takes_all_in(folder, bool, lambda cluster: cluster.sure("PUT", "feeds/t/n/van-*"))


def replaced_feed_stays_away_after_an_accepted_loss(folder):
    def replace(cluster):
        cluster.sure("DELETE", "feeds/t/n/v*")
        cluster.sure("PUT", "feeds/t/n/van-*")

    def prepare(cluster):
        cluster.sure("PUT", "feeds/t/n/v*")
        cluster.send("persistent://t/n/van-1", ["of-the-first-feed"])

    return feed_takes_all_in(folder, prepare, replace)


def growth_outlives_an_accepted_loss(folder):
    def subscribe(cluster):
        cluster.sure("PUT", f"{PATH}/partitions", 1)
        cluster.sure("PUT", f"{PATH}/subscription/billing")

    with after_an_accepted_loss(folder, subscribe, lambda cluster: cluster.sure("POST", f"{PATH}/partitions", 2)) as cluster:
        for index in range(2):
            cluster.send(f"{TOPIC}-partition-{index}", ["scan"])
        found = drain(stock_client(cluster.url).subscribe(TOPIC, "billing"), 10, 2)
        return len(found) == 2, f"billing gets {len(found)} of 2 messages"


CASES = (feed_outlives_an_accepted_loss, replaced_feed_stays_away_after_an_accepted_loss, growth_outlives_an_accepted_loss)
