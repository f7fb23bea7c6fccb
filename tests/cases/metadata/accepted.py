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


def lost_growth_is_mended_after_a_takeover(folder):
    """There were two growths. An operator's request makes the partitions again, and their owner dies before a client comes."""

    def subscribe(cluster):
        cluster.sure("PUT", f"{PATH}/partitions", 2)
        cluster.sure("PUT", f"{PATH}/subscription/billing")

    def grow(cluster):
        for count in 3, 5:
            cluster.sure("POST", f"{PATH}/partitions", count)

    with after_an_accepted_loss(folder, subscribe, grow) as cluster:
        cluster.sure("PUT", f"{PATH}/subscription/audit")
        cluster.kill("broker")
        cluster.up("broker")
        for index in reversed(range(5)):
            cluster.send(f"{TOPIC}-partition-{index}", ["scan"])
        found = drain(stock_client(cluster.url).subscribe(TOPIC, "billing"), 10, 5)
        cluster.sure("PUT", f"{PATH}-new/partitions", 2)
        cluster.sure("PUT", f"{PATH}-new-partition-0/subscription/single")
        cluster.send(f"{TOPIC}-new-partition-1", ["scan"])
        copies = cluster.sure("GET", f"{PATH}-new-partition-1/subscriptions")
        return len(found) == 5 and not copies, f"billing gets {len(found)} of 5 messages, and a topic that never grew has the copies {copies}"


def lost_growth_is_mended_under_a_lowered_cap(folder):
    def subscribe(cluster):
        cluster.sure("PUT", f"{PATH}/partitions", 1)
        for name in "audit", "billing":
            cluster.sure("PUT", f"{PATH}/subscription/{name}")

    def grow(cluster):
        cluster.sure("POST", f"{PATH}/partitions", 2)
        cluster.sure("POST", "namespaces/t/n/maxSubscriptionsPerTopic", 1)

    with after_an_accepted_loss(folder, subscribe, grow) as cluster:
        if not cluster.publish([(f"{TOPIC}-partition-1", "scan")], 60):
            return False, "its producers are kept out"
        copies = sorted(cluster.sure("GET", f"{PATH}-partition-1/subscriptions"))
        return copies == ["audit", "billing"], f"it has the subscriptions {copies}"


CASES = (
    lost_growth_is_mended_under_a_lowered_cap,
    feed_outlives_an_accepted_loss,
    replaced_feed_stays_away_after_an_accepted_loss,
    growth_outlives_an_accepted_loss,
    lost_growth_is_mended_after_a_takeover,
)
