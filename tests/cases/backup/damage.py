"""Cases in which the bucket has lost something, or is not the right one, when somebody is about to rely on it."""

import random
import shutil
import string

from harness import CONTROL, by_name, require, wait_until
from members import stock_client
from sites import Site, directory_bucket, verdict

SMALL = {"shards": 1, "brokers": 1}


def mark_of(message):
    """What a pack shows of a message. Compression may take its first letters for the end of something that it has seen."""
    return message[1][4:].encode()


def pack_with(folder, message):
    packs = [pack for pack in folder.glob("bucket/**/*.pack-*") if "#" not in pack.name]
    return next((pack for pack in packs if mark_of(message) in pack.read_bytes()), None)


def archive(site, folder, count, topic="van"):
    """Publishes messages, each into a generation of its own. Their texts are random, so they cannot be compressed."""
    sent = []
    for _ in range(count):
        sent.extend(site.publish([(topic, "".join(random.sample(string.ascii_letters, 24)))], 60))
        require(wait_until(lambda: pack_with(folder, sent[-1]), 60), "nothing was uploaded")
    require(len(sent) == count, "a publish failed")
    return sent


def flip_a_bit(folder, message):
    pack = pack_with(folder, message)
    data = bytearray(pack.read_bytes())
    data[data.index(mark_of(message))] ^= not CONTROL
    pack.write_bytes(data)


def archive_until_the_first_has_left(site, folder):
    sent = archive(site, folder, 6)
    require(wait_until(lambda: site.metric("storage_generations", "storage-0") <= 5, 60), "the disks keep everything")
    return sent


def disks_keep_the_only_good_copy(folder):
    with Site(folder, 0, directory_bucket(folder), "broker:generations_on_disk=3", **SMALL) as site:
        site.up()
        sent = archive(site, folder, 1)
        flip_a_bit(folder, sent[0])
        sent += archive_until_the_first_has_left(site, folder)
        site.kill("broker")
        site.up("broker")
        return verdict(read=(site.read("van", 30)[0], sent))


def lost_pack_is_uploaded_again(folder):
    """The shard takes nothing more, so its generations never leave the disks."""
    with Site(folder, 0, directory_bucket(folder), **SMALL) as site:
        site.up()
        sent = archive(site, folder, 2)
        site.await_backup()
        if not CONTROL:
            pack_with(folder, sent[1]).unlink()
        return bool(wait_until(lambda: "All its objects are there" in site.plan(), 60)), site.plan()


def damaged_pack_is_uploaded_again(folder):
    """The same for damage that keeps the pack's size. The second time it has been read back before."""
    with Site(folder, 0, directory_bucket(folder), **SMALL) as site:
        site.up()
        sent = archive(site, folder, 2)
        site.await_backup()
        for _ in range(2):
            flip_a_bit(folder, sent[1])
            if not wait_until(lambda: pack_with(folder, sent[1]), 60):
                return False, "the pack stays damaged"
        return site.command("cluster", "verify", "--bucket", site.bucket)


def hand_over_mends_the_bucket(folder):
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, **SMALL) as old, Site(folder, 1, bucket, **SMALL) as new:
        old.up()
        sent = archive(old, folder, 3)
        old.await_backup()
        flip_a_bit(folder, sent[0])
        if not CONTROL:
            pack_with(folder, sent[1]).unlink()
            max(folder.glob("bucket/*/pieces/*/0")).write_bytes(b"damaged")
        require(*old.command("cluster", "hand-over", "--yes", seconds=120))
        if old.command("retention", "set", "public/default", "--ttl", "none")[0]:
            return False, "a limit was changed at a site that is handed over"
        is_restored, said = new.try_restore("--promote")
        if not is_restored:
            return False, said
        new.up()
        return verdict(read=(new.read("van", 30)[0], sent))


def points_outlive_a_lost_piece(folder):
    with Site(folder, 0, directory_bucket(folder), **SMALL) as site:
        site.up()
        site.await_backup()
        max(folder.glob("bucket/*/pieces/*/0")).unlink()
        has_recovered = wait_until(lambda: "has a restore point" in site.plan(), 60)
        site.kill("broker")
        for piece in folder.glob("bucket/*/pieces/*/0"):
            piece.unlink()
        passes, said = site.command("cluster", "verify", "--bucket", site.bucket)
        return verdict(recovered=(has_recovered, True), verify_notices=(not passes and "cannot be restored" in said, True))


def hole_is_refused_until_it_is_accepted(folder):
    """Only the bucket had the message. An earlier point is from before the loss was accepted, so it is accepted again."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, "broker:generations_on_disk=0", **SMALL) as old, Site(folder, 1, bucket, **SMALL) as new:
        old.up()
        lost, *kept = archive_until_the_first_has_left(old, folder)
        earlier = old.await_backup()[1]
        pack_with(folder, lost).unlink()
        if "is missing" not in (said := old.command("cluster", "hand-over", "--yes")[1]):
            return False, said
        require(*old.command("cluster", "accept-loss", "--bucket", bucket, "--yes"))
        require(*old.command("cluster", "hand-over", "--yes", seconds=120))
        if "is missing" not in (said := new.try_restore("--at", earlier)[1]):
            return False, said
        is_newest_whole = "nothing is lost" in new.plan()
        new.restore("--at", earlier, "--even-if-data-is-lost")
        require(*new.command("cluster", "accept-loss", "--bucket", bucket, "--yes"))
        return verdict(read=(new.read("van", 30)[0], kept), newest_is_whole=(is_newest_whole, True))


def scrub_finds_a_hole_and_dates_the_rest(folder):
    """Nobody reads the message, which only the bucket has, and in a volume."""
    settings = "generations_on_disk=0", "merge_above_generations=2", "bucket_scrub_seconds=4"
    with Site(folder, 0, directory_bucket(folder), *(f"broker:{each}" for each in settings), **SMALL) as site:
        site.up()
        lost, *_ = archive_until_the_first_has_left(site, folder)
        damaged = lambda: site.metric("broker_scrub_damaged_shards", "broker")
        require(wait_until(lambda: "have read back all older" in site.plan(), 60), f"the scrub has no date: {site.plan()}")
        pack = pack_with(folder, lost)
        intact = pack.read_bytes()
        flip_a_bit(folder, lost)
        is_found = wait_until(damaged, 60)
        site.kill("broker")
        site.up("broker")
        is_remembered = wait_until(damaged, 60)
        pack.write_bytes(intact)
        is_over = wait_until(lambda: not damaged() and site.metric("broker_scrub_late_seconds", "broker") < 2, 60)
        said = site.command("cluster", "hand-over")[1]
        return verdict(
            found=(bool(is_found and is_remembered), True),
            named=(site.brokers_say(pack.name), True),
            mended=(bool(is_over), True),
            hand_over_has_the_date=("have read back all older messages" in said, True),
        )


def stuck_shard_names_the_bucket(folder):
    """A restored shard's state is only in the bucket, which has lost it. No storage node can help, and the alert must say so."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, **SMALL) as old, Site(folder, 1, bucket, **SMALL) as new:
        old.up()
        archive(old, folder, 1)
        old.await_backup()
        old.kill()
        require(*new.try_restore())
        for pack in folder.glob("bucket/**/*.pack-*"):
            pack.unlink()
        new.up("storage")
        new.start("broker")
        new.read("van", 1)
        require(wait_until(lambda: new.brokers_say("is stuck"), 60), "no shard is stuck")
        alert = next(line for line in (new.folder / "broker-0.log").read_text().splitlines() if "is stuck" in line)
        return "cannot be read from the bucket" in alert, alert


def large_pack_is_read(folder):
    """Only the bucket has the message, and its pack keeps its size."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, "broker:generations_on_disk=0", **SMALL) as old, Site(folder, 1, bucket, **SMALL) as new:
        old.up()
        client = stock_client(old.url)
        client.create_producer("van").send(random.randbytes(600_000))
        archive_until_the_first_has_left(old, folder)
        old.await_backup()
        pack = max(folder.glob("bucket/**/*.pack-*"), key=lambda pack: "#" not in pack.name and pack.stat().st_size)
        data = bytearray(pack.read_bytes())
        require(len(data) > 300_000, "the pack is small")
        data[len(data) // 2] ^= not CONTROL
        pack.write_bytes(data)
        hand_over, restore = old.command("cluster", "hand-over")[1], new.try_restore()[1]
        return verdict(hand_over_refuses=("damaged" in hand_over, not CONTROL), restore_refuses=("damaged" in restore, not CONTROL))


def restore_checks_the_brokers_bucket(folder):
    bucket, mistyped = directory_bucket(folder), folder / "bukcet"
    mistyped.mkdir()
    with Site(folder, 0, bucket, **SMALL) as old, Site(folder, 1, f"file://{mistyped}", **SMALL) as new:
        old.up()
        old.await_backup()
        is_restored, said = new.command("cluster", "restore", "--from", bucket, "--promote", "--yes", seconds=120)
        if is_restored or list(folder.glob("bucket/*/promoted")):
            return False, said
        # With --etcd the command cannot see the brokers' settings.
        require(*new.command("cluster", "down"))
        new.bucket = bucket
        new.restore("--promote")
        require(wait_until(lambda: new.brokers_say("this is not the bucket") or list(mistyped.iterdir()), 60), "no broker looked")
        written = list(mistyped.iterdir())
        new.kill("broker")
        settings = new.folder / "broker-0/config.toml"
        settings.write_text(settings.read_text().replace("bukcet", "bucket"))
        new.up("broker")
        new.await_backup()
        return verdict(in_the_wrong_bucket=(written, []))


def copy_of_a_stopped_cluster_deletes_nothing(folder):
    with Site(folder, 0, directory_bucket(folder), "broker:bucket_keep_seconds=1", "broker:generations_on_disk=0", **SMALL) as site:
        disks = site.names("meta", "storage")
        site.up()
        sent = archive(site, folder, 1)
        site.kill("broker")
        for name in disks:
            site.copy_disk(name, folder / f"copy-{name}")
        site.up()
        sent += archive(site, folder, 4)
        site.await_backup()
        site.kill()
        for name in disks:
            shutil.copytree(site.data(name), folder / f"original-{name}")
            site.replace_disk(name, folder / f"copy-{name}")
        if not CONTROL:
            site.up()
            site.publish([("drill", "scan")])
            site.must("POST", "persistent/public/default/drill/retention", {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0})
            marks = set()
            for _ in range(12):
                site.publish([("drill", "scan")])
                site.await_backup()
                marks |= set(folder.glob("bucket/**/*.expired-*"))
                site.kill("broker")
                site.up("broker")
            require(marks, "the copy has not swept")
            site.kill()
        for name in disks:
            site.replace_disk(name, folder / f"original-{name}")
        site.up()
        return verdict(read=(site.read("van", 30)[0], sent))


def deleted_topic_leaves_the_bucket(folder):
    """It shares its generation with a topic that is kept."""
    with Site(folder, 0, directory_bucket(folder), "broker:bucket_keep_seconds=1", "broker:bucket_seconds=4", **SMALL) as site:
        site.up()
        kept, deleted = site.publish([("van", string.ascii_lowercase), ("drill", string.ascii_uppercase)], 60)
        site.await_backup()
        require(pack_with(folder, kept) == pack_with(folder, deleted), "a roll came between them")
        site.must("DELETE", "persistent/public/default/drill?force=true")
        has_left = wait_until(lambda: site.publish([("van", "scan")]) and not pack_with(folder, deleted), 60, 1)
        return has_left, "it has left" if has_left else "the deleted message stays"


def waiting_broker_sees_a_promotion(folder):
    """Its storage nodes have not come back from a power cut yet. Once they do, it is too late to look."""
    bucket = directory_bucket(folder)
    with Site(folder, 0, bucket, **SMALL) as old, Site(folder, 1, bucket, **SMALL) as new:
        old.up()
        archive(old, folder, 1)
        old.await_backup()
        old.kill()
        old.up("meta")
        old.start("broker")
        require(not old.publish([("van", "scan")], 12), "the broker does not wait")
        new.restore("--promote")
        return verdict(has_stopped=(wait_until(lambda: old.brokers_say("has been promoted"), 60), True))


def copy_deletes_nothing(folder, number):
    """The original was stopped before it was copied, so the bucket has nothing that the copy lacks."""
    settings = directory_bucket(folder), "broker:bucket_keep_seconds=1", "broker:generations_on_disk=0"
    with Site(folder, 0, *settings, **SMALL) as site, Site(folder / "copy", number, *settings, **SMALL) as copy:
        site.up()
        sent = archive_until_the_first_has_left(site, folder)
        site.await_backup()
        site.kill()
        if not CONTROL:
            for name in site.names("meta", "storage"):
                copy.replace_disk(name, site.data(name))
            copy.up()
            copy.must("DELETE", "persistent/public/default/van?force=true")
            marks = set()
            for _ in range(8):
                copy.publish([("drill", "scan")])
                copy.await_backup()
                marks |= set(folder.glob("bucket/**/*.expired-*"))
                copy.kill("broker")
                copy.up("broker")
            require(marks, "the copy has not swept")
            copy.kill()
        site.up()
        read = site.read("van", 30)[0]
        if read == sent:
            site.await_backup()
        is_noticed = bool(list(folder.glob("bucket/*/roll-calls/copied")))
        return verdict(read=(read, sent), noticed=(is_noticed, not CONTROL))


def copy_at_other_addresses_deletes_nothing(folder):
    return copy_deletes_nothing(folder, 1)


def copy_at_the_same_addresses_deletes_nothing(folder):
    return copy_deletes_nothing(folder, 0)


def image_passes_for_the_original(folder):
    """The image runs in the original's own directories, which then get their files back. What it deleted has left the bucket."""
    with Site(folder, 0, directory_bucket(folder), "broker:bucket_keep_seconds=1", "broker:generations_on_disk=0", **SMALL) as site:
        disks = site.names("meta", "storage")
        site.up()
        sent = archive_until_the_first_has_left(site, folder)
        site.await_backup()
        site.kill()
        for name in disks:
            site.copy_disk(name, folder / f"original-{name}")
        if not CONTROL:
            site.up()
            site.must("DELETE", "persistent/public/default/van?force=true")
            for _ in range(20):
                if not pack_with(folder, sent[0]):
                    break
                site.publish([("drill", "scan")])
                site.await_backup()
                site.kill("broker")
                site.up("broker")
            site.kill()
        for name in disks:
            site.revert_disk(name, folder / f"original-{name}")
        site.up()
        is_whole = site.read("van", 15)[0] == sent
        return is_whole == CONTROL, "the original has all" if is_whole else "the original has lost messages"


CASES = by_name(
    image_passes_for_the_original,
    waiting_broker_sees_a_promotion,
    deleted_topic_leaves_the_bucket,
    disks_keep_the_only_good_copy,
    lost_pack_is_uploaded_again,
    damaged_pack_is_uploaded_again,
    hand_over_mends_the_bucket,
    points_outlive_a_lost_piece,
    hole_is_refused_until_it_is_accepted,
    scrub_finds_a_hole_and_dates_the_rest,
    stuck_shard_names_the_bucket,
    large_pack_is_read,
    restore_checks_the_brokers_bucket,
    copy_of_a_stopped_cluster_deletes_nothing,
    copy_at_other_addresses_deletes_nothing,
    copy_at_the_same_addresses_deletes_nothing,
)
