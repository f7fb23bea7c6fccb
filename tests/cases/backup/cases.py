"""Cases about backups in a bucket: restores, rehearsals, promotions and hand-overs."""

import contextlib
import itertools
import json
import os
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import abandoned
import beats
import damage
import policies
import pulsar
import quiet
import stores
import wide
from disaster import JAVA, site_lost_under_load
from harness import CONTROL, by_name, ledgerline, require, wait_until
from members import EARLIEST, stock_client
from pulsar.schema import StringSchema
from sites import Site, directory_bucket, id_of, send, unacked, verdict
from strict_truck import StrictTruck
from subscribers import drive, numbers
from trucks import MQTT_PORT, Truck

SECONDS = 600
# Some cases read etcd's records.
os.environ["ETCD_ENABLE_GRPC_GATEWAY"] = "true"


def ack(site, client, topic, texts):
    """Has the subscription "billing" ack these, and waits until the broker has seen that."""
    consumer = client.subscribe(topic, "billing", **EARLIEST)
    backlog = lambda: site.must("GET", f"persistent/public/default/{topic}/stats")["subscriptions"]["billing"]["msgBacklog"]
    before = backlog()
    for _ in range(before):
        if (message := consumer.receive(120_000)).data().decode() in texts:
            consumer.acknowledge(message)
    require(wait_until(lambda: backlog() == before - len(texts), 60), "the acks have not arrived")
    consumer.close()
    # This is answered only once the shard's state is saved.
    site.must("PUT", f"persistent/public/default/{topic}/subscription/saved")
    site.must("DELETE", f"persistent/public/default/{topic}/subscription/saved")


def restore_brings_everything_back(folder):
    bucket, settings = directory_bucket(folder), ["namespaces/public/default/retention", "schemas/public/default/typed/schema"]
    with Site(folder, 0, bucket) as old, Site(folder, 1, bucket) as new:
        old.up()
        old.must("POST", settings[0], {"retentionTimeInMinutes": 600, "retentionSizeInMB": -1})
        require(*old.command("feeds", "create", "public/default/van-*"))
        client = stock_client(old.url)
        client.create_producer("typed", schema=StringSchema())
        sent = send(client, "van-1", numbers(20))
        ack(old, client, "van-1", numbers(20)[::2])
        fed, before = unacked(client, "van-*", "all", "van-1"), [old.must("GET", path) for path in settings]
        old.await_backup()
        client.close()
        old.destroy()
        is_done, said = new.command("cluster", "restore", "--from", bucket, "--yes", seconds=200)
        assert is_done, said
        client = stock_client(new.url)
        return verdict(
            messages=(unacked(client, "van-1", "all"), sent),
            unacked=(unacked(client, "van-1", "billing"), sent[1::2]),
            feed=(unacked(client, "van-*", "all", "van-1"), fed),
            fed=([text for _, text in fed], numbers(20)),
            settings=([new.must("GET", path) for path in settings], before),
            second_restore=("has been used" in new.command("cluster", "restore", "--from", bucket, "--yes", "--cluster", said.split()[1])[1], True),
        )


def restore_brings_a_table_back(folder):
    """Only the table has the messages, since retention has emptied the log. The restored cluster compacts on from it."""
    bucket, topic = directory_bucket(folder), "persistent/public/default/positions"

    def report(site, client, reports):
        producer = client.create_producer("positions")
        sent = [(id_of(producer.send(text.encode(), partition_key=text[0])), text) for text in reports]
        require(*site.command("topics", "compact", "positions"))
        return sent

    def view(client):
        reader, read = client.create_reader("positions", pulsar.MessageId.earliest, is_read_compacted=True), []
        while reader.has_message_available():
            message = reader.read_next()
            read.append((id_of(message.message_id()), message.data().decode()))
        return read

    with Site(folder, 0, bucket) as old, Site(folder, 1, bucket) as new:
        old.up()
        client = stock_client(old.url)
        sent = report(old, client, ["a1", "b1", "a2"])
        old.must("POST", f"{topic}/retention", {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0})
        require(wait_until(lambda: old.must("GET", f"{topic}/stats")["storageSize"] == 0, 120), "the log stays")
        old.await_backup()
        client.close()
        old.destroy()
        new.restore()
        client = stock_client(new.url)
        restored, later = view(client), report(new, client, ["a3"])
        return verdict(restored=(restored, sent[1:]), later=(view(client), [sent[1], *later]))


def earlier_point_and_a_second_restore(folder):
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket) as first, Site(folder, 1, bucket) as second, Site(folder, 2, bucket) as third:
        first.up()
        client = stock_client(first.url)
        early = send(client, "van", numbers(5))
        _, then = first.await_backup()
        undone = send(client, "van", numbers(5, 5))
        first.await_backup()
        client.close()
        first.destroy()
        second.restore("--at", then, "--promote")
        client = stock_client(second.url)
        later = send(client, "van", numbers(5, 10))
        second.await_backup()
        client.close()
        second.destroy()
        third.restore("--promote")
        return verdict(
            messages=(unacked(stock_client(third.url), "van", "all"), early + later),
            reused=(dict(undone).keys() & dict(later).keys(), set()),
            too_early=("no restore point is that old" in third.plan("--at", "1year"), True),
        )


def delete_until_marked(site, topic, packs):
    """Deletes a topic, and waits until one of these objects is marked as expired."""
    site.must("DELETE", f"persistent/public/default/{topic}?force=true")
    client, names = stock_client(site.url), (f"{number}-{'x' * 100}" for number in itertools.count())

    def is_any_marked():
        # The shard's state leaves old generations only when it is written afresh.
        client.subscribe("filler", next(names)).unsubscribe()
        return any(not pack.exists() or any(pack.parent.glob(pack.name.split(".pack-")[0] + ".expired-*")) for pack in packs)

    require(wait_until(is_any_marked, 120, 0.01), "nothing has expired")
    client.close()


def restore_starts_only_what_does_not_run(folder):
    """The members and storage nodes have been started without `cluster up`, as those of a standby may be."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket) as old, Site(folder, 1, bucket) as new:
        old.up()
        sent = old.publish([("van", "0")], 60)
        old.await_backup()
        old.destroy()
        new.up("meta", "storage")
        try:
            is_done, said = ledgerline("cluster", "restore", "--from", bucket, "--dir", new.folder, "--promote", "--yes", seconds=180)
            if not is_done:
                return False, said
            return verdict(left=(said.count("is left as it is"), 4), kept=(unacked(stock_client(new.url), "van", "all"), sent))
        finally:
            ledgerline("cluster", "down", "--dir", new.folder, seconds=120)


def successor_deletes_what_it_has_inherited(folder):
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, shards=1) as old, Site(folder, 1, bucket, "broker:bucket_keep_seconds=1", shards=1) as new:
        old.up()
        old.publish([("van", "0")], 60)
        objects = Path(folder) / "bucket" / old.await_backup()[0]
        packs, sent = list(objects.rglob("*.pack-*")), old.publish([("lorry", "0")], 60)
        old.await_backup()
        old.destroy()
        new.restore("--promote")
        delete_until_marked(new, "van", packs)
        is_deleted = wait_until(lambda: not all(map(Path.exists, packs)), 120)
        new.kill("broker")
        new.up("broker")
        kept = unacked(stock_client(new.url), "lorry", "all")
        return verdict(deleted=(is_deleted, True), old_points=(list(objects.glob("points/*")), []), kept=(kept, sent))


def rehearsal_outlasts_the_originals_retention(folder):
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, "broker:bucket_keep_seconds=1", shards=1) as original, Site(folder, 1, bucket, shards=1) as rehearsal:
        original.up()
        client = stock_client(original.url)
        sent = send(client, "van", numbers(5))
        cluster, _ = original.await_backup()
        objects = Path(folder) / "bucket" / cluster
        packs = list(objects.rglob("*.pack-*"))
        # Its points last only a second, which a restore might not be done in.
        original.kill("broker")
        own = rehearsal.restore().split("as cluster ")[1][:16]
        original.up("broker")
        client.close()
        delete_until_marked(original, "van", packs)
        for _ in range(3):
            original.await_backup("--cluster", cluster)
        kept, found = all(map(Path.exists, packs)), unacked(stock_client(rehearsal.url), "van", "all")
        rehearsal.destroy()
        shutil.rmtree(objects.with_name(own))
        return verdict(kept=(kept, True), found=(found, sent), released=(wait_until(lambda: not all(map(Path.exists, packs)), 120), True))


def promotion_stops_the_old_site(folder):
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket) as old, Site(folder, 1, bucket) as new, Site(folder, 2, bucket) as rival:
        old.up()
        sent = old.publish([("van", "0")], 60)
        cluster, _ = old.await_backup()
        new.restore("--promote")
        has_stopped = wait_until(lambda: old.brokers_say("has been promoted"), 60)
        is_done, said = rival.try_restore("--promote", "--cluster", cluster)
        # It must stay stopped even if it cannot see the marker.
        old.kill("broker")
        (Path(folder) / "bucket" / cluster / "promoted").unlink()
        for name in old.names("broker"):
            (old.folder / f"{name}.log").unlink()
        old.start("broker")
        return verdict(
            stopped=(has_stopped, True),
            stays_stopped=(wait_until(lambda: old.brokers_say("has been promoted"), 60), True),
            rival=((is_done, "has been promoted already" in said), (False, True)),
            messages=(unacked(stock_client(new.url), "van", "all"), sent),
        )


def hand_over_loses_nothing(folder, meanwhile=lambda old: None):
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, "broker:bucket_seconds=180") as old, Site(folder, 1, bucket) as new:
        old.up()
        client, receipts, made = stock_client(old.url), {f"van-{number}": [] for number in range(4)}, []

        def publish(topic):
            producer = client.create_producer(topic)
            with contextlib.suppress(pulsar.PulsarException):
                for text in numbers(100_000):
                    receipts[topic].append((id_of(producer.send(text.encode())), text))

        def make_namespaces():
            while old.admin("PUT", f"namespaces/public/n{len(made)}")[0] == 204:
                made.append(f"public/n{len(made)}")

        for topic in receipts:
            threading.Thread(target=publish, args=(topic,), daemon=True).start()
        require(wait_until(lambda: all(receipts.values()), 60), "nothing is published")
        threading.Thread(target=make_namespaces, daemon=True).start()
        require(wait_until(lambda: made, 60), "no namespace is made")
        faults = ThreadPoolExecutor().submit(meanwhile, old)
        is_done, said = old.command("cluster", "hand-over", "--yes", seconds=150)
        faults.result()
        assert is_done, said
        said, successor = new.restore("--promote"), stock_client(new.url)
        return verdict(
            **{topic: (unacked(successor, topic, "all")[: len(sent)], sent) for topic, sent in receipts.items()},
            lost_namespaces=(set(made) - set(json.loads(new.admin("GET", "namespaces/public")[1])), set()),
            said=("nothing is lost" in said, True),
            cancelled=(old.command("cluster", "hand-over", "--cancel")[0], False),
        )


def hand_over_through_faults(folder):
    def strike(old):
        require(wait_until(lambda: old.records("meta-0", "/ledgerline/site"), 60, 0.01), "the hand-over has not begun")
        old.pause("broker-1")
        time.sleep(random.uniform(0, 3))
        old.resume("broker-1")
        for name in random.sample(["broker-0", "broker-1", "storage-0"], 3):
            time.sleep(random.uniform(0, 1.5))
            old.kill(name)
            old.start(name)

    return hand_over_loses_nothing(folder, strike)


def restored_cluster_merges_and_is_rebuilt(folder):
    """Its volumes then stand for generations of both clusters."""
    bucket, sent = directory_bucket(folder), []
    first, second, third = (Site(folder, number, bucket, "broker:merge_above_generations=2", "broker:generations_on_disk=0", shards=1) for number in range(3))

    def fill_until_merged(site):
        client, indexes = stock_client(site.url), lambda: len(list(Path(folder).glob("bucket/*/shards/0/indexes/*.head")))
        wanted = indexes() + 2
        require(wait_until(lambda: sent.extend(send(client, "van", numbers(3, len(sent)))) or indexes() >= wanted, 200), "nothing is merged")
        client.close()

    with first, second, third:
        first.up()
        fill_until_merged(first)
        first.await_backup()
        first.destroy()
        second.restore("--promote")
        fill_until_merged(second)
        second.kill()
        shutil.rmtree(second.data("meta-0"))
        is_done, said = second.command("cluster", "rebuild-metadata", "--yes", seconds=120)
        assert is_done, said
        rebuilt = unacked(stock_client(second.url), "van", "all")
        second.await_backup()
        second.command("cluster", "down")
        third.restore("--promote")
        restored = unacked(stock_client(third.url), "van", "all")
        is_whole, said = third.command("cluster", "verify", "--bucket", bucket)
        return verdict(rebuilt=(rebuilt, sent), restored=(restored, sent), verified=(is_whole or said, True))


def changes_under_way_are_finished(folder):
    """A broker dies while it grows and deletes topics. After a restore each is whole, or else can be made again, empty."""
    bucket, names, root = directory_bucket(folder), [f"t{number}" for number in range(24)], "persistent/public/default"
    with Site(folder, 0, bucket) as old, Site(folder, 1, bucket) as new:
        old.up()
        for name in names:
            old.must("PUT", f"{root}/{name}/partitions", 2)
            old.must("PUT", f"{root}/{name}/subscription/s")
        for number, name in enumerate(names):
            call = ("DELETE", f"{root}/{name}/partitions?force=true", None) if number % 3 else ("POST", f"{root}/{name}/partitions", 4)
            threading.Timer(number / 200, old.admin, (*call, "broker-1")).start()
        wait_until(lambda: len(old.records("meta-0", "/ledgerline/topic/")) < len(names), 60, 0)
        old.kill("broker-1")
        _, then = old.await_backup()
        old.destroy()
        require(*new.try_restore("--promote", "--at", then))
        is_settled = lambda: new.records("meta-0", "/ledgerline/deletion/") == {}
        require(not is_settled(), "no change was under way")
        new.up()
        settles, faults = wait_until(is_settled, 120), []
        # As after any broker's death, it is the caller who repeats a growth.
        for name in names[::3]:
            new.admin("POST", f"{root}/{name}/partitions", 4)
            faults += [name] * (new.must("GET", f"{root}/{name}/partitions")["partitions"] != 4)
        for name in names:
            is_new = new.admin("PUT", f"{root}/{name}/partitions", 4)[0] == 204
            partitions = new.must("GET", f"{root}/{name}/partitioned-stats")["partitions"].values()
            subscribed = [bool(partition["subscriptions"]) for partition in partitions]
            if any(subscribed) if is_new else len(subscribed) == 4 and not all(subscribed):
                faults.append((name, is_new, subscribed))
        return verdict(settles=(settles, True), faults=(faults, []))


def rebuild_keeps_unopened_shards(folder):
    """etcd is lost, twice, before any broker of a restored cluster has run."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket) as old, Site(folder, 1, bucket) as new:
        old.up()
        require(old.publish([("van", "0")], 60), "nothing is published")
        old.await_backup()
        old.destroy()
        require(*new.try_restore("--promote"))
        new.up("storage")
        for _ in range(2):
            require(wait_until(lambda: "copy of its catalogue" not in new.command("cluster", "verify")[1], 60), "no copies")
            is_rebuilt, said = new.rebuild_etcd()
            if not is_rebuilt:
                return False, said
        new.up()
        return verdict(messages=(new.payloads("van", 60), ["0"]))


def rebuild_keeps_the_disks_copies(folder):
    """The bucket has lost packs that the disks still have, and etcd is rebuilt."""
    with Site(folder, 0, directory_bucket(folder)) as site:
        site.up()
        require(site.publish([("van", "the-only-message")], 60), "nothing is published")
        site.await_backup()
        # The next generation's contents then say that the first is in the bucket.
        site.kill("broker")
        site.up()
        require(site.publish([("van", "another")], 60), "nothing is published")
        site.kill()
        packs = [path for path in Path(folder).rglob("*.pack-*") if b"the-only-message" in path.read_bytes()]
        require(packs, "no pack has the message")
        for pack in packs:
            pack.unlink()
        require(*site.rebuild_etcd())
        site.up()
        return verdict(messages=(site.payloads("van", 30), ["the-only-message", "another"]))


def tables_and_sessions_come_back(folder):
    bucket, compaction = directory_bucket(folder), "persistent/public/default/positions/compaction"
    old, new = (Site(folder, number, bucket, **{"mqtt-port": MQTT_PORT}) for number in (0, 1))
    with old, new:
        old.up()
        client, truck, office = stock_client(old.url), Truck("truck"), Truck("office")
        producer = client.create_producer("positions")
        for number in range(9):
            producer.send(b"%d" % number, partition_key=f"van-{number % 3}")
        old.must("PUT", compaction)
        require(wait_until(lambda: old.must("GET", compaction)["status"] == "SUCCESS", 120), "the compaction does not end")
        truck.subscribe("orders/truck")
        truck.leave()
        office.publish("orders/truck", b"turn back", 2)
        office.settle()
        office.leave()
        old.await_backup()
        client.close()
        old.destroy()
        new.restore("--promote")
        client, truck, office = stock_client(new.url), Truck("truck"), Truck("office")
        office.publish("orders/truck", b"end", 2)
        reader = client.create_reader("positions", pulsar.MessageId.earliest, is_read_compacted=True)
        return verdict(
            table=([reader.read_next(120_000).data() for _ in range(3)], [b"6", b"7", b"8"]),
            session=(truck.had_session, True),
            orders=([message.payload for message in truck.until(b"end")], [b"turn back"]),
        )


def device_subscribed_after_the_point(folder):
    """After the point a truck subscribes, and holds an order's packet ID. The restored site's first order must count."""
    bucket = directory_bucket(folder)
    old, new = (Site(folder, number, bucket, **{"mqtt-port": MQTT_PORT}) for number in (0, 1))
    with old, new:
        old.up()
        truck = StrictTruck()
        with truck.connection():
            if CONTROL:
                truck.subscribe()
            _, point = old.await_backup()
            truck.subscribe()
            truck.take_order(lambda: stock_client(old.url).create_producer("mqtt").send(b"old", partition_key="orders"))
        old.destroy()
        new.restore("--at", point, "--promote")
        with truck.connection():
            truck.subscribe()
            truck.take_order(lambda: stock_client(new.url).create_producer("mqtt").send(b"new", partition_key="orders"))
        return verdict(orders=(truck.orders, [b"old", b"new"]))


def device_through_a_hand_over(folder):
    """Trucks publish at QoS 2 without a pause, and take up each message where it was. Each must be stored once."""
    bucket, is_over, counts = directory_bucket(folder), threading.Event(), {}

    def drive_truck(name):
        truck, number, step = StrictTruck(name), 0, "new"
        while not (is_over.is_set() and step == "new"):
            with contextlib.suppress(OSError, ValueError), truck.connection():
                while not (is_over.is_set() and step == "new"):
                    if step != "received":
                        is_resend, step = step == "sent", "sent"
                        truck.scan(b"%s %d" % (name, number), is_resend)
                        step = "received"
                    truck.release_scan()
                    number, step = number + 1, "new"
                    counts[name] = number
            time.sleep(0.1)

    old, new = (Site(folder, number, bucket, **{"mqtt-port": MQTT_PORT}) for number in (0, 1))
    with old, new:
        old.up()
        trucks = [threading.Thread(target=drive_truck, args=(b"truck%d" % number,), daemon=True) for number in range(16)]
        for truck in trucks:
            truck.start()
        require(wait_until(lambda: len(counts) == len(trucks), 60), "the trucks do not publish")
        require(*old.command("cluster", "hand-over", "--yes", seconds=150))
        old.destroy()
        is_over.set()
        new.restore("--promote")
        for truck in trucks:
            truck.join(120)
        reader, stored = stock_client(new.url).create_reader("mqtt", pulsar.MessageId.earliest), []
        while reader.has_message_available():
            stored.append(reader.read_next(60_000).data())
        sent = [b"%s %d" % (name, number) for name, count in counts.items() for number in range(count)]
        return sorted(stored) == sorted(sent), f"{len(sent)} were sent, and {len(stored)} are stored, of which {len(set(stored))} differ"


def stuck_hand_over_is_cancelled(folder):
    with Site(folder, 0, directory_bucket(folder)) as site:
        site.up()
        cluster, _ = site.await_backup()
        # With a file in the place of their folder, no generation can be uploaded.
        (Path(folder) / "bucket" / cluster / "shards").touch()
        sent = site.publish([("van", "0")], 60)
        threading.Thread(target=site.command, args=("cluster", "hand-over", "--yes"), kwargs={"seconds": 300}, daemon=True).start()
        is_sealed = wait_until(lambda: site.admin("PUT", "tenants/t", {})[0] == 503, 60)
        has_aged = wait_until(lambda: (site.metric("broker_restore_point_age_seconds", "broker-1") or 0) >= 4, 60)
        is_cancelled = site.command("cluster", "hand-over", "--cancel")[0]
        serves = lambda broker: site.admin("PUT", "tenants/t", {}, broker)[0] != 503
        require(wait_until(lambda: all(map(serves, site.names("broker"))), 60), "changes are still refused")
        client = stock_client(site.url)
        sent += send(client, "van", ["1"])
        return verdict(steps=([is_sealed, has_aged, is_cancelled], [True] * 3), messages=(unacked(client, "van", "all"), sent))


def open_transaction(folder, method, leave):
    """The new site has the old one's addresses, and a client there commits what it had begun before."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket) as old, Site(Path(folder) / "new", 0, bucket) as new:
        old.up()

        def move():
            leave(old)
            old.destroy()
            new.restore("--promote")

        return drive([*JAVA, "Billing", method, old.url], {"move": move})


def open_transaction_aborts_in_a_restore(folder):
    return open_transaction(folder, "commitAfterRestore", Site.await_backup)


def open_transaction_outlives_a_hand_over(folder):
    return open_transaction(folder, "commitAfterHandOver", lambda old: require(*old.command("cluster", "hand-over", "--yes", seconds=150)))


CASES = abandoned.CASES | beats.CASES | damage.CASES | policies.CASES | quiet.CASES | stores.CASES | wide.CASES | by_name(
    restore_brings_everything_back,
    restore_brings_a_table_back,
    earlier_point_and_a_second_restore,
    rehearsal_outlasts_the_originals_retention,
    successor_deletes_what_it_has_inherited,
    restore_starts_only_what_does_not_run,
    promotion_stops_the_old_site,
    hand_over_loses_nothing,
    hand_over_through_faults,
    restored_cluster_merges_and_is_rebuilt,
    changes_under_way_are_finished,
    rebuild_keeps_unopened_shards,
    rebuild_keeps_the_disks_copies,
    tables_and_sessions_come_back,
    device_subscribed_after_the_point,
    device_through_a_hand_over,
    stuck_hand_over_is_cancelled,
    open_transaction_aborts_in_a_restore,
    open_transaction_outlives_a_hand_over,
    site_lost_under_load,
)
