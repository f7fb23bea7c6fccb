"""Cases about a catalogue with very many topics."""

import os
import re
import time

from harness import CONTROL, http, require, wait_until
from members import Cluster, make_namespace


def etcd_total(cluster, metric):
    page = http(f"http://127.0.0.1:{cluster.nodes['meta-0']['ports'][0]}/metrics")[1]
    return sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)", page, re.MULTILINE)))


def attach_to_new_topics(cluster, count, prefix):
    flags = ["--topics", count, "--producers", count, "--topic-prefix", prefix, "--no-subscriptions", "--threads", 1]
    load = cluster.load(*flags, "--producer-sockets", 1, "--rate", 100, "--duration", 1)
    require(wait_until(lambda: load.poll() is not None, 200) and load.returncode == 0, "the producers did not attach")


def copies_grow_without_rereading(folder):
    """So many topics are made that each storage node rewrites its copy. Then etcd is lost, and rebuilt from those."""
    count, prefix = 1000 if CONTROL else 36_000, "v" * 200
    with Cluster(folder, brokers=1, storage=3, meta=1, shards=16) as cluster:
        cluster.up()
        files = [cluster.data(name) / "catalogue" for name in cluster.names("storage")]
        first = [file.open("rb") for file in files]
        attach_to_new_topics(cluster, count, prefix)
        is_new = lambda file, old: file.stat().st_ino != os.fstat(old.fileno()).st_ino
        require(CONTROL or wait_until(lambda: all(map(is_new, files, first)), 60), "some copy was not rewritten")
        sent = etcd_total(cluster, "etcd_network_client_grpc_sent_bytes_total") / count / len(files)
        require(*cluster.rebuild_etcd())
        cluster.up("broker")
        listed = len(cluster.must("GET", "persistent/public/default"))
        return listed == count and (CONTROL or sent < 400), (
            f"etcd has sent each node {sent:.0f} bytes for each name of {len(prefix)}, and after its rebuild "
            f"{listed} of {count} topics are listed"
        )


def copy_is_resumed_after_a_restart(folder):
    """Two of three storage nodes restart in turn, and topics are made while each is down. Then etcd is rebuilt from those two."""
    count = 200 if CONTROL else 5_000
    with Cluster(folder, brokers=1, storage=3, meta=1, shards=16) as cluster:
        cluster.up()
        attach_to_new_topics(cluster, count, "v" * 200)
        restarted, other, sent = cluster.names("storage")[:2], cluster.names("storage")[2], 0
        for name in restarted:
            # A node goes on from its last write, which etcd must still remember.
            cluster.must("PUT", f"persistent/public/default/gone-{name}")
            saved = cluster.data(name) / "catalogue"
            require(wait_until(lambda saved=saved, name=name: f"gone-{name}".encode() in saved.read_bytes(), 60), "not saved")
            cluster.kill(name)
            cluster.must("PUT", f"persistent/public/default/new-{name}")
            cluster.must("DELETE", f"persistent/public/default/gone-{name}")
            before = etcd_total(cluster, "etcd_network_client_grpc_sent_bytes_total")
            cluster.up(name)
            page = lambda name=name: http(cluster.nodes[name]["metrics_url"])[1]
            require(wait_until(lambda page=page: "\nledgerline_storage_caught_up 1" in page(), 60), "it has not caught up")
            sent = max(sent, etcd_total(cluster, "etcd_network_client_grpc_sent_bytes_total") - before)
        cluster.kill(other)
        (cluster.data(other) / "catalogue").unlink()
        require(*cluster.rebuild_etcd())
        cluster.up("broker")
        listed = [name.rpartition("/")[2] for name in cluster.must("GET", "persistent/public/default")]
        others = sorted(name for name in listed if not name.startswith("v"))
        is_whole = len(listed) == count + 2 and others == [f"new-{name}" for name in restarted]
        return is_whole and (CONTROL or sent < count * 100), (
            f"etcd sent {sent:.0f} bytes at a restart, and after its rebuild {len(listed)} topics are listed, with {others}"
        )


def namespace_goes_by_shard(folder):
    """A namespace of many topics is deleted by force. A few have records of their own, and its neighbour's name begins alike."""
    count, names = 20 if CONTROL else 3000, ["t/n/v-1", "t/n/v-2", "t/n/v-3", "t/n/parts-partition-1", "t/nn/v-1"]
    topics = [f"persistent://{name}" for name in names]
    with Cluster(folder, brokers=2, storage=3, meta=1, shards=16) as cluster:
        cluster.up()
        make_namespace(cluster)
        attach_to_new_topics(cluster, count, "persistent://t/n/v")
        cluster.must("PUT", "persistent/t/n/parts/partitions", 2)
        require(len(cluster.publish([(topic, "secret") for topic in topics], 60)) == len(topics), "not all were stored")
        cluster.must("PUT", "persistent/t/n/v-1/properties", {"owner": "billing"})
        cluster.must("POST", "schemas/t/n/v-2/schema", {"type": "STRING", "schema": "", "properties": {}})
        before = etcd_total(cluster, "etcd_server_proposals_committed_total")
        cluster.must("DELETE", "namespaces/t/n?force=true", timeout=200)
        writes = etcd_total(cluster, "etcd_server_proposals_committed_total") - before
        cluster.kill("broker")
        cluster.up("broker")
        cluster.must("PUT", "namespaces/t/n", {})
        listed, used = cluster.must("GET", "persistent/t/n"), cluster.must("GET", "quotas/t/n")["used"]
        cluster.must("PUT", "persistent/t/n/parts/partitions", 2)
        read = [cluster.payloads(topic, 60) for topic in topics]
        properties = cluster.must("GET", "persistent/t/n/v-1/properties")
        is_gone = not listed and not any(used.values()) and not properties and read == [[]] * 4 + [["secret"]]
        return is_gone and (CONTROL or writes < count / 10), (
            f"it took {writes:.0f} writes to etcd; then {len(listed)} topics are listed, {used} is used, one has the "
            f"properties {properties}, and readers of {names} get {read}"
        )


def fleet_comes_online(folder):
    """TOPICS producers ask BROKERS for new topics at once, which must never stall. Its log has the progress, and its verdict the costs."""
    count, brokers = int(os.environ.get("TOPICS", "1000" if CONTROL else "300000")), os.environ.get("BROKERS", "6")
    with Cluster(folder, brokers=brokers, storage=6, meta=3, racks=3) as cluster:
        cluster.up()
        make_namespace(cluster)
        require(*cluster.command("namespaces", "quota", "t/n", "--topics", 2 * count + 2000, "--name-bytes", 1 << 30))
        cluster.must("PUT", "feeds/t/n/v-*", timeout=120)
        clock = lambda: (time.monotonic(), etcd_total(cluster, "process_cpu_seconds_total"))

        def cost(began):
            seconds, processor = (late - early for late, early in zip(clock(), began, strict=True))
            return f"{count / seconds:,.0f} a second, for {processor / count * 1e6:.0f} us of one etcd member each"

        flags = ["--topics", count, "--producers", count, "--topic-prefix", "persistent://t/n/v", "--no-subscriptions"]
        began, log = clock(), cluster.folder / "bench.log"
        load = cluster.load(*flags, "--threads", 4, "--producer-sockets", 1, "--rate", 100, "--duration", 1)
        attached = lambda: max(map(int, re.findall(r"setting up: (\d+)", log.read_text())), default=0)
        is_online = lambda: "running for" in log.read_text()
        while not is_online():
            so_far = attached()
            print(f"{time.monotonic() - began[0]:.0f} s: {so_far} attached", flush=True)
            if not wait_until(lambda so_far=so_far: attached() > so_far or is_online(), 30, every=0.05):
                return False, f"attaches have stopped at {so_far} of {count}"
        attaching = cost(began)
        print(f"All attached at {attaching}", flush=True)
        require(wait_until(lambda: load.poll() is not None, 120) and load.returncode == 0, "the load failed")
        began = clock()
        cluster.must("DELETE", "namespaces/t/n?force=true", timeout=200)
        return True, f"{count} topics attached at {attaching}, and were deleted at {cost(began)}"


CASES = (copies_grow_without_rereading, copy_is_resumed_after_a_restart, namespace_goes_by_shard, fleet_comes_online)
