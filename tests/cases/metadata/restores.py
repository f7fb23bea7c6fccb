"""Cases in which etcd is restored from a backup or rebuilt, and the catalogue must keep all that was confirmed."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import members
from harness import CONTROL, http, require, wait_until
from members import EARLIEST, drain, stock_client

TOPIC = "persistent://t/n/invoices"
PATH = "persistent/t/n/invoices"
SCHEMA = "schemas/t/n/invoices/schema"
RIGHTS = "namespaces/t/n/permissions"


class Cluster(members.Cluster):
    def __init__(self, folder, *settings, **shape):
        shape = {"meta": 1, "storage": 3, "brokers": 1, "shards": 1, **shape}
        super().__init__(folder, f"storage:journal_bytes={32 << 20}", *settings, **shape)

    def answer(self, method, path, body=None):
        """Repeats a call while it is to be tried again."""
        found = wait_until(lambda: (got := self.admin(method, path, body))[0] not in (0, 503) and got, 60)
        require(found, f"{method} {path} is not answered")
        return found

    def sure(self, method, path, body=None):
        status, text = self.answer(method, path, body)
        require(status < 300, f"{method} {path} answers {status} {text}")
        return json.loads(text) if text else None

    def begin(self, policies=None):
        self.up()
        self.sure("PUT", "tenants/t", {})
        self.sure("PUT", "namespaces/t/n", policies)
        self.send("persistent://t/n/other", ["the-seats-mark"])

    def send(self, topic, words):
        require(len(self.publish([(topic, word) for word in words], 60)) == len(words), f"{topic} confirms too few")

    def node_without_a_seat(self):
        seats = lambda: self.holders(["the-seats-mark"])["the-seats-mark"]
        require(wait_until(lambda: len(seats()) == 3, 30), "the shard has not three seats")
        (node,) = set(self.names("storage")) - seats()
        return node

    def stop_with_a_whole_copy(self, node):
        """A node has caught up only once it has copied the catalogue since its start."""
        self.kill(node)
        self.up(node)
        url = self.nodes[node]["ready_url"].replace("/ready", "/caught-up")
        require(wait_until(lambda: http(url)[0] == 200, 60), f"{node} does not catch up")
        self.kill(node)

    def back_up_etcd(self):
        self.copy_disk("meta-0", self.folder.parent / "backup")

    def restore_etcd(self):
        self.kill("meta")
        self.replace_disk("meta-0", self.folder.parent / "backup")
        self.up("meta")

    def rebuild(self):
        require(*self.rebuild_etcd())
        self.up("broker")

    def billed(self, count):
        """What the subscription gets, of so many that are due."""
        client = stock_client(self.url, operation_timeout_seconds=60)
        got = drain(client.subscribe(TOPIC, "billing", **EARLIEST), 20, count)
        client.close()
        return got


def avro(field):
    record = {"type": "record", "name": "R", "fields": [{"name": field, "type": "int", "default": 0}]}
    return {"type": "AVRO", "properties": {}, "schema": json.dumps(record)}


def numbered(word, count):
    return [f"{word}{number}" for number in range(count)]


def running_nodes_meet_a_restore(folder):
    """etcd is restored while the storage nodes are frozen, and its revision passes theirs before they wake."""
    with Cluster(folder) as cluster:
        cluster.begin()
        time.sleep(3)
        cluster.back_up_etcd()
        cluster.sure("PUT", f"{PATH}/partitions", 2)
        cluster.kill("broker")
        for node in cluster.names("storage"):
            cluster.pause(node)
        cluster.restore_etcd()
        for _ in range(100):
            cluster.put("meta-0", "/ledgerline/clock", cluster.records("meta-0", "/ledgerline/clock")["/ledgerline/clock"])
        for node in cluster.names("storage"):
            cluster.kill(node) if CONTROL else cluster.resume(node)
        # A node that sees etcd go backwards stops, and its unit would start it again.
        listed = lambda: cluster.start("storage", "broker") or cluster.admin("GET", "persistent/t/n/partitioned")[0] == 200
        require(wait_until(listed, 90), "the catalogue stays closed")
        restored = cluster.sure("GET", "persistent/t/n/partitioned")
        cluster.rebuild()
        rebuilt = cluster.sure("GET", "persistent/t/n/partitioned")
        return restored == rebuilt == [TOPIC], f"the partitioned topics are {restored}, and after a rebuild {rebuilt}"


def backup_during_a_deletion(folder):
    """The backup is taken while a topic is being deleted, which is then made anew."""
    with Cluster(folder, brokers=2, shards=4) as cluster, ThreadPoolExecutor() as pool:
        cluster.begin()
        cluster.sure("PUT", f"{PATH}/partitions", 1000)
        cluster.sure("PUT", f"{PATH}/subscription/trial")
        cluster.back_up_etcd()
        deletion = pool.submit(cluster.sure, "DELETE", f"{PATH}/partitions?force=true")
        if not CONTROL:
            has_begun = lambda: "trial" not in cluster.admin("GET", f"{PATH}-partition-0/subscriptions", broker="broker-1")[1]
            require(wait_until(has_begun, 30, every=0), "the deletion does not begin")
            cluster.back_up_etcd()
        deletion.result()
        cluster.sure("PUT", f"{PATH}/partitions", 3)
        cluster.sure("POST", SCHEMA, avro("cents"))
        cluster.sure("PUT", f"{PATH}/subscription/billing")
        cluster.send(TOPIC, numbered("m", 30))
        cluster.kill()
        cluster.restore_etcd()
        cluster.up()
        # A broker finishes a deletion whose author has been silent for a while.
        time.sleep(15)
        cluster.rebuild()
        got, status = len(cluster.billed(30)), cluster.answer("GET", SCHEMA)[0]
        return (got, status) == (30, 200), f"billing gets {got} of 30 messages, and the schema answers {status}"


def plain_topic_outlives_a_restore(folder):
    """After the backup a schema is deleted, and a plain topic is made where new ones are partitioned."""
    with Cluster(folder) as cluster:
        override = {"allowAutoTopicCreation": True, "topicType": "partitioned", "defaultNumPartitions": 2}
        cluster.begin({"autoTopicCreationOverride": override})
        cluster.sure("PUT", "persistent/t/n/typed")
        cluster.sure("POST", "schemas/t/n/typed/schema", avro("kilos"))
        cluster.back_up_etcd()
        cluster.sure("DELETE", "persistent/t/n/typed")
        cluster.sure("PUT", "persistent/t/n/typed")
        cluster.sure("PUT", PATH)
        cluster.sure("PUT", f"{PATH}/subscription/billing")
        if CONTROL:
            cluster.back_up_etcd()
        cluster.send(TOPIC, numbered("old", 10))
        cluster.kill()
        cluster.restore_etcd()
        cluster.up()
        cluster.send(TOPIC, numbered("new", 10))
        cluster.rebuild()
        got, status = cluster.billed(20), cluster.answer("GET", "schemas/t/n/typed/schema")[0]
        is_right = got == numbered("old", 10) + numbered("new", 10) and status == 404
        return is_right, f"billing gets {len(got)} of 20 messages, and the deleted schema answers {status}"


def old_copy_goes_first(folder):
    """A node misses a growth and a schema, and is the first to meet the restored etcd."""
    with Cluster(folder) as cluster:
        cluster.begin({"schema_compatibility_strategy": "ALWAYS_COMPATIBLE"})
        cluster.back_up_etcd()
        cluster.sure("PUT", f"{PATH}/partitions", 2)
        cluster.sure("POST", SCHEMA, avro("pallets"))
        cluster.stop_with_a_whole_copy("storage-0")
        cluster.sure("POST", f"{PATH}/partitions", 4)
        cluster.sure("POST", SCHEMA, avro("cents"))
        cluster.kill()
        cluster.restore_etcd()
        cluster.start("storage-1" if CONTROL else "storage-0")
        require(wait_until(lambda: cluster.records("meta-0", "/ledgerline/live/partitioned/"), 60), "nothing comes back")
        cluster.up()
        count = cluster.sure("GET", f"{PATH}/partitions")["partitions"]
        version = cluster.sure("POST", SCHEMA, avro("kilos"))["version"]["version"]
        return (count, version) == (4, 2), f"the topic has {count} of 4 partitions, and its third schema is version {version}"


def late_node_undoes_nothing(folder):
    """A node is down while etcd is restored, and returns after some deletions."""
    with Cluster(folder, storage=4) as cluster:
        cluster.begin()
        late = cluster.node_without_a_seat()
        cluster.sure("PUT", f"{PATH}/partitions", 4)
        cluster.sure("POST", SCHEMA, avro("kilos"))
        cluster.back_up_etcd()
        cluster.sure("PUT", "namespaces/t/later")
        cluster.stop_with_a_whole_copy(late)
        cluster.kill()
        cluster.restore_etcd()
        cluster.up(*(name for name in cluster.names("storage", "broker") if CONTROL or name != late))
        cluster.sure("DELETE", f"{PATH}/partitions?force=true")
        cluster.stop_with_a_whole_copy(late)
        found = cluster.sure("GET", "persistent/t/n/partitioned"), cluster.answer("GET", SCHEMA)[0]
        return found == ([], 404), f"the partitioned topics and the schema's status are {found}"


def rights_outlive_a_restore(folder):
    """One right is revoked before a restore, and another between that and a rebuild."""
    with Cluster(folder) as cluster:
        cluster.begin()
        for role in "eve", "mallory":
            cluster.sure("POST", f"{RIGHTS}/{role}", ["consume"])
        cluster.back_up_etcd()
        cluster.sure("DELETE", f"{RIGHTS}/eve")
        cluster.sure("POST", f"{RIGHTS}/bob", ["consume"])
        if CONTROL:
            cluster.back_up_etcd()
        cluster.kill()
        cluster.restore_etcd()
        cluster.start("broker")
        is_alerting = lambda: 'roll_call_absent{node="storage' in http(cluster.nodes["broker-0"]["metrics_url"])[1]
        require(wait_until(is_alerting, 60), "the broker raises no alert")
        early = cluster.admin("GET", RIGHTS)[1]
        cluster.up()
        restored = sorted(cluster.sure("GET", RIGHTS))
        cluster.sure("DELETE", f"{RIGHTS}/mallory")
        cluster.rebuild()
        rebuilt = sorted(cluster.sure("GET", RIGHTS))
        is_right = '"eve"' not in early and (restored, rebuilt) == (["bob", "mallory"], ["bob"])
        return is_right, f"the rights are {early} before the nodes return, then {restored}, and after a rebuild {rebuilt}"


def skipped_nodes_bring_their_changes_back(folder):
    """Only two nodes know of some changes. etcd forgets those, goes on without the two, and is changed again."""
    with Cluster(folder, storage=4) as cluster:
        ignorant, knowing = ("storage-0", "storage-1"), ("storage-2", "storage-3")
        cluster.up()
        cluster.sure("PUT", "tenants/t", {})
        for namespace in "n", "both", "used":
            cluster.sure("PUT", f"namespaces/t/{namespace}")
            cluster.sure("POST", f"namespaces/t/{namespace}/permissions/eve", ["consume"])
        cluster.sure("PUT", "namespaces/t/deleted")
        cluster.kill(*ignorant)
        cluster.back_up_etcd()
        cluster.sure("DELETE", f"{RIGHTS}/eve")
        cluster.sure("PUT", f"{PATH}/partitions", 4)
        cluster.sure("POST", SCHEMA, avro("kilos"))
        cluster.sure("POST", "namespaces/t/n/messageTTL", 77)
        cluster.sure("POST", "namespaces/t/both/permissions/bob", ["consume"])
        cluster.sure("PUT", "namespaces/t/new")
        cluster.sure("DELETE", "namespaces/t/deleted")
        cluster.kill()
        cluster.restore_etcd()
        cluster.start(*ignorant, "broker")
        require(wait_until(lambda: "with it: storage-2, storage-3." in cluster.command("cluster", "skip-absent")[1], 60), "no roll call")
        require(*cluster.command("cluster", "skip-absent", "--yes"))
        require("eve" in cluster.sure("GET", RIGHTS), "nothing was lost")
        for namespace in "both", "used":
            cluster.sure("POST", f"namespaces/t/{namespace}/permissions/ann", ["consume"])
        for node in (*knowing, knowing[0]):
            cluster.stop_with_a_whole_copy(node)
        found = (
            [sorted(cluster.sure("GET", f"namespaces/t/{namespace}/permissions")) for namespace in ("n", "both", "used")],
            cluster.sure("GET", "persistent/t/n/partitioned"),
            cluster.answer("GET", SCHEMA)[0],
            cluster.sure("GET", "namespaces/t/n/messageTTL"),
            sorted(cluster.sure("GET", "namespaces/t")),
        )
        due = [[], ["ann", "eve"], ["ann", "eve"]], [TOPIC], 200, 77, ["t/both", "t/deleted", "t/n", "t/new", "t/used"]
        return found == due, f"the rights, topics, schema's status, time to live and namespaces are {found}"


def skipped_nodes_undo_no_later_wish(folder):
    """A tenant and a cap that only skipped nodes know are deleted and lifted, which changes nothing in etcd. The nodes return."""
    cap = "namespaces/public/default/maxProducersPerTopic"
    with Cluster(folder, storage=4) as cluster:
        ignorant, knowing = ("storage-0", "storage-1"), ("storage-2", "storage-3")
        cluster.up()
        cluster.sure("POST", "namespaces/public/default/maxConsumersPerTopic", 9)
        cluster.kill(*ignorant)
        cluster.back_up_etcd()
        cluster.sure("PUT", "tenants/gone", {"adminRoles": ["eve"]})
        cluster.sure("POST", cap, 1)
        cluster.kill()
        cluster.restore_etcd()
        cluster.start(*ignorant, "broker")
        require(wait_until(lambda: "with it: storage-2, storage-3." in cluster.command("cluster", "skip-absent")[1], 60), "no roll call")
        require(*cluster.command("cluster", "skip-absent", "--yes"))
        cluster.sure("DELETE", cap)
        require(cluster.answer("DELETE", "tenants/gone")[0] == 404, "nothing was lost")
        for node in knowing:
            cluster.stop_with_a_whole_copy(node)
        found = cluster.answer("GET", "tenants/gone")[0], cluster.sure("GET", cap)
        return found == (404, None), f"the tenant's status and the cap are {found}"


def skipped_nodes_name_their_lost_deletion(folder):
    """Only two nodes know of a deletion. etcd forgets it, and goes on without them for a time."""
    with Cluster(folder, storage=5) as cluster:
        ignorant, knowing = cluster.names("storage")[:3], cluster.names("storage")[3:]
        cluster.up()
        cluster.sure("PUT", "tenants/t", {})
        cluster.sure("PUT", "namespaces/t/n")
        if CONTROL:
            cluster.sure("DELETE", "namespaces/t/n")
        cluster.kill(*ignorant)
        cluster.back_up_etcd()
        cluster.sure(*(("PUT", "tenants/other", {}) if CONTROL else ("DELETE", "namespaces/t/n")))
        cluster.kill()
        cluster.restore_etcd()
        cluster.start(*ignorant, "broker")
        require(wait_until(lambda: "with it: storage-3, storage-4." in cluster.command("cluster", "skip-absent")[1], 60), "no roll call")
        require(*cluster.command("cluster", "skip-absent", "--yes"))
        for node in knowing:
            cluster.stop_with_a_whole_copy(node)
        found = cluster.sure("GET", "namespaces/t")
        is_named = any("namespace/t/n" in (cluster.folder / f"{node}.log").read_text() for node in knowing)
        return bool(found) == is_named != CONTROL, f"the deleted namespace is listed: {bool(found)}; a log names it: {is_named}"


def unsaved_deletion(folder):
    """No storage node can save a deletion, which is repeated at another broker. Then etcd is lost."""
    with Cluster(folder, "broker:wait_seconds=3", brokers=2) as cluster:
        cluster.begin()
        cluster.sure("PUT", "tenants/gone", {})
        if not CONTROL:
            cluster.kill("storage")
        answers = [cluster.admin("DELETE", "tenants/gone", broker=broker)[0] for broker in cluster.names("broker")]
        cluster.rebuild()
        status = cluster.answer("GET", "tenants/gone")[0]
        return status == 404 or answers == [503, 503], f"the deletions answer {answers}, and the tenant then {status}"


def old_disk_in_a_rebuild(folder):
    """Two nodes confirm a message. One is lost with etcd, and the other returns on an old copy of its disk."""
    with Cluster(folder, storage=4) as cluster:
        cluster.begin()
        witness = cluster.node_without_a_seat()
        old, lost, behind = (name for name in cluster.names("storage") if name != witness)
        cluster.kill(witness, behind)
        cluster.copy_disk(old, folder / "old")
        cluster.send(TOPIC, ["confirmed"])
        cluster.kill("broker")
        # A start raises the disk's mark.
        cluster.kill(old)
        cluster.up(old)
        cluster.kill(old, lost)
        cluster.up(witness)
        saved = lambda: cluster.records("meta-0", f"/ledgerline/catalogue-saved/{witness}")
        before = saved()
        cluster.kill(witness)
        cluster.up(witness)
        require(wait_until(lambda: saved() != before, 60), "the witness copies nothing")
        if not CONTROL:
            cluster.replace_disk(old, folder / "old")
        is_rebuilt, said = cluster.rebuild_etcd(lost=[lost])
        if not is_rebuilt:
            return "CANNOT DECIDE" in said and old in said, f"the rebuild is refused: {said[-300:]}"
        cluster.up("broker")
        found = cluster.payloads(TOPIC, 20)
        return found == ["confirmed"], f"the rebuild has no doubt, and a reader gets {found}"


CASES = (
    old_disk_in_a_rebuild,
    running_nodes_meet_a_restore,
    backup_during_a_deletion,
    plain_topic_outlives_a_restore,
    old_copy_goes_first,
    late_node_undoes_nothing,
    rights_outlive_a_restore,
    skipped_nodes_bring_their_changes_back,
    skipped_nodes_undo_no_later_wish,
    skipped_nodes_name_their_lost_deletion,
    unsaved_deletion,
)
