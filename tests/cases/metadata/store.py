"""Cases about etcd's members, their disks and restores."""

import os
import re
import shlex
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wire
from records import checked
from harness import CONTROL, PROCESSES, b64, http, require, wait_until
from members import Cluster, drain, stock_client

# Under this setting, one padded message fills a generation.
ROLL_EARLY = "broker:roll_bytes=2000"
PADDING = "." * 2500


def publish(cluster, topic, *payloads):
    receipts = cluster.publish([(topic, payload) for payload in payloads], 40)
    require(len(receipts) == len(payloads), "the cluster did not acknowledge everything")
    return receipts


def roll(cluster, topic):
    before = cluster.metric("broker_rolls_total", "broker")
    publish(cluster, topic, PADDING)
    require(wait_until(lambda: cluster.metric("broker_rolls_total", "broker") > before, 20), "the shard did not roll")


def words(payloads):
    return "nothing, and waits" if payloads is None else " ".join(each for each in payloads if each != PADDING)


def damaged_member(folder):
    """One bit flips in the database of one member of three. Nodes restart one by one, and happen to ask that member."""
    settings = ROLL_EARLY, f"storage:journal_bytes={16 << 20}"
    with Cluster(folder, *settings, meta=3, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        ledgers = {}
        for word in "abc":
            ledgers[word] = int(publish(cluster, "topic", word)[0][0].split(":")[0])
            roll(cluster, "topic")
        # Other traffic moves the messages out of the journals, as it does within minutes in a cluster that is used.
        client = stock_client(cluster.url)
        filler = client.create_producer("filler", batching_enabled=False)
        for _ in range(48):
            filler.send(bytes(1 << 20))
        client.close()
        time.sleep(2)
        key = f"/ledgerline/closed/{0:010}/{ledgers['b'] % (1 << 36):020}".encode()
        cluster.kill("meta-0")
        database = cluster.data("meta-0") / "etcd/member/snap/db"
        contents = database.read_bytes()
        require(key in contents, "the record is not in the member's database")
        if not CONTROL:
            # Only one of the copies is in use. The others are on free pages.
            database.write_bytes(contents.replace(key, key.replace(b"closed", b"blosed")))
        cluster.start("meta-0")
        time.sleep(10)
        wait_until(lambda: cluster.ready("meta-0"), 30)

        def restart(name, *flags):
            cluster.kill(name)
            cluster.start(name, flags=flags)
            wait_until(lambda: cluster.ready(name), 20)
            time.sleep(4)

        # By itself, a node picks a member at random at each start.
        pinned = ["--set", f"etcd=['http://127.0.0.1:{cluster.nodes['meta-0']['ports'][0]}']"]
        restart("broker-0", *pinned)
        meanwhile = cluster.payloads("topic")
        for name in cluster.names("storage"):
            restart(name, *pinned)
        time.sleep(25)
        cluster.kill("meta-0")
        cluster.replace_disk("meta-0")
        cluster.up("meta-0")
        for name in cluster.names("storage", "broker"):
            restart(name)
        afterwards = cluster.payloads("topic")
        is_right = words(meanwhile) in ("a b c", words(None)) and words(afterwards) == "a b c"
        return is_right, (
            f"of a b c, a reader gets {words(meanwhile)}; once the member has a new disk, {words(afterwards)}"
        )


def restored_policy(folder):
    """etcd is restored from before a TTL was lifted. One shard carries on, and one comes back in a rebuild, as the runbook says."""
    with Cluster(folder, ROLL_EARLY, meta=1, storage=3, brokers=1, shards=2) as cluster:
        cluster.up()
        cluster.must("PUT", "tenants/t", {})
        cluster.must("PUT", "namespaces/t/n", {"message_ttl_in_seconds": None if CONTROL else 5})
        by_shard = {}
        for topic in (f"persistent://t/n/topic-{i}" for i in range(6)):
            ledger = int(publish(cluster, topic, "probe")[0][0].split(":")[0])
            by_shard[(ledger >> 36) % 2] = topic
            cluster.must("PUT", f"{topic.replace('://', '/')}/subscription/late", {"ledgerId": 2**63 - 1, "entryId": 0})
        require(len(by_shard) == 2, "all the topics are in one shard")
        stopped, quiet = by_shard.values()
        time.sleep(3)
        cluster.copy_disk("meta-0", folder / "backup")
        cluster.must("DELETE", "namespaces/t/n/messageTTL")
        time.sleep(6)
        for topic in stopped, quiet:
            publish(cluster, topic, *"abc")
        roll(cluster, stopped)
        publish(cluster, stopped, PADDING)
        time.sleep(7)
        cluster.kill()
        cluster.replace_disk("meta-0", folder / "backup")
        cluster.up()
        require(wait_until(lambda: cluster.metric("broker_shards_forked", "broker"), 30), "no shard has stopped")
        time.sleep(8)
        require(*cluster.rebuild_etcd())
        cluster.up("broker")
        time.sleep(8)
        client = stock_client(cluster.url)
        got = [words(drain(client.subscribe(topic, "late"))) or "nothing" for topic in (quiet, stopped)]
        return got == ["a b c"] * 2, f"of a b c, the shard that carried on delivers {got[0]}, and the stopped one {got[1]}"


def reused_ids(folder):
    """etcd is restored together with one storage node's disk, and another node is absent."""
    first, later = ["storage-0", "storage-1", "storage-2"], ["storage-3", "storage-4"]
    with Cluster(folder, meta=1, storage=5, brokers=1, shards=1) as cluster:
        cluster.up("meta", "storage")
        cluster.kill(*later)
        cluster.up("broker")
        publish(cluster, "topic", "a")
        time.sleep(3)
        cluster.copy_disk("meta-0", folder / "etcd")
        cluster.copy_disk("storage-3", folder / "disk")
        cluster.kill(*first)
        cluster.up(*later)
        lost = publish(cluster, "topic", "lost")
        cluster.kill()
        time.sleep(5)  # No restore is quicker.
        cluster.replace_disk("meta-0", folder / "etcd")
        if not CONTROL:
            cluster.replace_disk("storage-3", folder / "disk")
        cluster.start("meta", *first, "storage-3", "broker")
        new = []
        for _ in range(4):
            wait_until(lambda: cluster.ready("broker"), 20)
            receipts = cluster.publish([("topic", "new")], 10)
            if not receipts:
                break
            new += receipts
            cluster.kill("broker")
            cluster.start("broker")
        ids = [message_id for message_id, _ in new]
        return lost[0][0] not in ids, f"`lost` had the ID {lost[0][0]}, and later messages get {' '.join(ids) or 'none'}"


def full_members(folder):
    """The members' disks fill up, as they do at the same time, and the operator makes room."""
    with Cluster(folder, meta=3, storage=3, brokers=1, shards=1) as cluster:
        members = cluster.names("meta")
        for name in members:
            cluster.data(name).mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", cluster.data(name)], check=True)
        try:
            cluster.up()
            publish(cluster, "topic", "a")
            full = members[:1] if CONTROL else members
            for name in full:
                subprocess.run(["cp", "/dev/zero", cluster.data(name) / "ballast"], stderr=subprocess.DEVNULL)
            has_failed = lambda: not cluster.put(members[-1], "/traffic", "." * 100_000) or CONTROL
            require(wait_until(has_failed, 30, every=0), "etcd did not notice that its disks are full")
            time.sleep(15)
            for name in full:
                (cluster.data(name) / "ballast").unlink()
            began = time.monotonic()
            if wait_until(lambda: cluster.ready("meta"), 60):
                return True, f"the members are ready {time.monotonic() - began:.0f} s after there is room"
            return False, f"60 s after there is room again, {cluster.complaints('meta')}"
        finally:
            cluster.kill()
            for name in members:
                subprocess.run(["umount", "-l", cluster.data(name)])


SMALL_ETCD = """#!/usr/bin/env bash
# etcd with a 1,024th of the quota that it is given, or of its default, unless it is given none.
quota=2147483648
for flag; do [[ $flag == --quota-backend-bytes=* ]] && quota=${flag#*=}; done
exec %s "$@" --quota-backend-bytes=$((quota < 0 ? quota : quota / 1024))
"""


def etcd_quota(folder):
    """etcd reaches its quota, scaled down to 8 MiB, and what filled it is deleted. The operator follows the runbook."""
    wrapper = folder / "etcd"
    wrapper.write_text(SMALL_ETCD % shlex.quote(shutil.which("etcd")))
    wrapper.chmod(0o755)
    with Cluster(folder, ROLL_EARLY, f"meta:etcd_binary={wrapper}", meta=3, storage=3, brokers=1, shards=1) as cluster:
        cluster.up()
        publish(cluster, "topic", "a")
        taken = sum(cluster.put("meta-0", f"/ballast/{i}", "." * 100_000) for i in range(20 if CONTROL else 300))
        cluster.etcd("meta-0", "kv/deleterange", key=b64("/ballast/"), range_end=b64("/ballast0"))
        began = time.monotonic()
        while True:
            is_set, said = cluster.command("retention", "set", "public/default", "--age", "1h")
            # Each of these rolls the shard.
            acknowledged = len(cluster.publish([("topic", PADDING)] * 6, 10))
            seconds = time.monotonic() - began
            if (is_set and acknowledged == 6) or seconds > 150:
                return is_set and acknowledged == 6, (
                    f"etcd took {taken / 10:.0f} MB; after {seconds:.0f} s, {acknowledged} of 6 publishes are "
                    f"acknowledged, and `retention set` {'works' if is_set else f'says: {said}'}"
                )


def foreign_directory(folder):
    """One member starts on its directory from an earlier cluster with the same addresses, after a power cut."""

    def found(cluster, whose, restarts):
        for _ in range(restarts):
            cluster.up("meta")
            cluster.kill("meta")
        cluster.up("meta")
        require(wait_until(lambda: cluster.put("meta-0", "/whose", whose), 10), "etcd did not take a write")
        time.sleep(1)

    with Cluster(folder, meta=3, storage=3, brokers=1, shards=1) as cluster:
        # An older cluster has had more elections, and more writes.
        found(cluster, "the earlier cluster", 4)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda _: cluster.put("meta-0", "/traffic", "."), range(10_500)))
        time.sleep(1)
        cluster.kill()
        cluster.copy_disk("meta-0", folder / "earlier")
        for name in cluster.names("meta"):
            cluster.replace_disk(name)
        found(cluster, "production", 0)
        cluster.up()
        publish(cluster, "topic", "a")
        cluster.kill()
        cluster.replace_disk("meta-0", None if CONTROL else folder / "earlier")
        cluster.start()
        time.sleep(30)
        whose = lambda name: (cluster.records(name, "/whose") or {}).get("/whose", b"nothing").decode()
        served = {name: whose(name) for name in cluster.names("meta")}
        aside = [name for name in ("meta-1", "meta-2") if (cluster.data(name) / "set-aside").exists()]
        return "the earlier cluster" not in served.values() and not aside, (
            f"the members serve {served}; {len(aside)} good directories were set aside; "
            f"of `a` a reader gets {words(cluster.payloads('topic'))}"
        )


def old_cluster(folder):
    """A broker starts, and takes 256 shards that have kept everything for 200 days. Its etcd has 4 cores and 8 GB.

    The records are written straight into etcd. Each is as large as that of a generation with 49 topics, but names no
    ledger, so that no stored data is needed.
    """
    shards, generations, limit = 256, 27 * (2 if CONTROL else 200), 60
    varint = wire.varint
    string = lambda text: varint(len(text)) + text.encode()
    tenure = (1).to_bytes(8, "little")
    holders = varint(3) + b"".join(b"\1" + string(f"storage-{i}") + varint(2**63 + i) for i in range(3))
    closed = tenure + varint(1_800_000_000_000) + holders + bytes(5) + varint(1) + string("." * 350) + varint(1)
    with Cluster(folder, "broker:threads=2", meta=1, storage=3, brokers=1, shards=shards) as cluster:
        cluster.environment["meta-0"]["GOMAXPROCS"] = "4"
        cluster.up("meta", "storage")

        def put(records):
            puts = [{"requestPut": {"key": b64(key), "value": b64(value)}} for key, value in records]
            require(cluster.etcd("meta-0", "kv/txn", 60, success=puts)[0] == 200, "etcd refuses the records")

        def age(shard):
            prefix = f"closed/{shard:010}/"
            records = [pair for n in range(1, generations) for pair in checked(prefix, f"{n:020}", varint(n) + closed)]
            for start in range(0, len(records), 128):
                put(records[start : start + 128])
            owner = varint(1) + string("gone") + varint(1)
            put(checked("live/shard/", f"{shard:010}", owner + b"\1" + varint(generations) + tenure + b"\3"))

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(age, range(shards)))
        time.sleep(3)
        size, pid = cluster.metric("meta_database_bytes", "meta") / 1e6, cluster.etcd_pid("meta-0")
        heap = lambda: int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1e3
        cluster.start("broker")
        began, peak, served = time.monotonic(), 0, 0
        while served < shards and time.monotonic() - began < limit and peak < 8000:
            time.sleep(0.1)
            peak, served = max(peak, heap()), cluster.metric("broker_takeovers_total", "broker") or 0
        return served >= shards, (
            f"{served:.0f} of {shards} shards are served after {time.monotonic() - began:.0f} s; "
            f"etcd holds {size:.0f} MB, and its heap has reached {peak:.0f} MB"
        )


def settings_in_the_environment(folder):
    """A member restarts with the variables that container images set for an etcd of their own."""
    strays = {"ETCD_DATA_DIR": str(folder / "elsewhere"), "ETCD_NAME": "default", "ETCD_CONFIG_FILE": "/dev/null"}
    with Cluster(folder, meta=3, storage=3, brokers=1, shards=1) as cluster:
        cluster.up("meta")
        for variable, value in strays.items():
            cluster.kill("meta-0")
            cluster.environment["meta-0"] = {**os.environ, **({} if CONTROL else {variable: value})}
            cluster.start("meta-0")
            is_ready = wait_until(lambda: cluster.ready("meta-0"), 30)
            if (cluster.data("meta-0") / "set-aside").exists() or not is_ready:
                return False, f"with {variable}, the member has given up its data or is not ready: {cluster.complaints('meta')}"
        return True, f"the member keeps its data and its vote with each of {', '.join(strays)}"


CASES = (settings_in_the_environment, etcd_quota, old_cluster, damaged_member, full_members, restored_policy, reused_ids, foreign_directory)
