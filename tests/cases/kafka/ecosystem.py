"""Kafka's own programs: Connect, MirrorMaker, Streams and the tool for groups."""

import contextlib
import urllib.request
from pathlib import Path
from types import SimpleNamespace

from harness import CONTROL, PROCESSES, http, require, wait_until
from librdkafka import TopicPartition
from trips import JAVA, PATIENCE, admin_of, consumer_of, create, depot, read, send

COUNT = 300
MANUAL = Path(__file__).resolve().parents[3] / "docs/operate/from-kafka.md"
WORKER = "http://127.0.0.1:8083/connectors"


def start(cluster, main, *arguments):
    with open(cluster.folder / f"{main}.log", "a") as log:
        return PROCESSES.start([*JAVA, main, *arguments], stdout=log, stderr=log)


def properties(cluster, settings, name="worker"):
    path = cluster.folder / f"{name}.properties"
    path.write_text("".join(f"{name}={value}\n" for name, value in {**settings, "plugin.discovery": "service_load"}.items()))
    return path


def values(cluster, topic, partitions=1):
    records = read(cluster, topic, partitions=partitions) if cluster.admin("GET", f"persistent/public/default/{topic}/partitions")[0] == 200 else []
    return [record.value().decode() for record in records] if isinstance(records, list) else []


def kill_each_broker(cluster):
    for broker in [] if CONTROL else cluster.names("broker"):
        cluster.kill(broker)
        cluster.up()


def lines(first, end):
    return [f"line-{number}" for number in range(first, end)]


def connect_copies_through_kills(folder):
    """A distributed worker copies a file into a topic, and that topic into another file."""
    with depot(folder, 2) as cluster:
        source, sink = cluster.folder / "in", cluster.folder / "out"
        source.write_text("".join(f"{line}\n" for line in lines(0, COUNT)))
        settings = {"bootstrap.servers": cluster.brokers, "group.id": "connect", "listeners": "http://127.0.0.1:8083"}
        settings |= {f"{part}.converter": "org.apache.kafka.connect.storage.StringConverter" for part in ("key", "value")}
        settings |= {f"{part}.storage.topic": f"connect-{part}" for part in ("config", "offset", "status")}
        start(cluster, "org.apache.kafka.connect.cli.ConnectDistributed", properties(cluster, settings))
        for name, config in {"FileStreamSource": {"topic": "lines", "file": str(source)}, "FileStreamSink": {"topics": "lines", "file": str(sink)}}.items():
            put = urllib.request.Request(f"{WORKER}/{name}/config", headers={"Content-Type": "application/json"}, method="PUT")
            config = {"connector.class": name, **config}
            require(wait_until(lambda put=put, config=config: http(put, config, 30)[0] in (200, 201), 2 * PATIENCE, 1), f"{name} is not taken")

        def copied():
            return sink.read_text().split() if sink.exists() else []

        require(wait_until(lambda: len(copied()) >= COUNT, PATIENCE), "nothing is copied")
        kill_each_broker(cluster)
        with source.open("a") as more:
            more.writelines(f"{line}\n" for line in lines(COUNT, 2 * COUNT))
        wait_until(lambda: len(copied()) >= 2 * COUNT, PATIENCE)
        return copied() == lines(0, 2 * COUNT), f"{len(copied())} lines of {2 * COUNT} are copied"


def mirror_maker_copies_through_kills(folder):
    """It copies a topic of this cluster to the same one, under another name."""
    with depot(folder, 2) as cluster:
        create(cluster, "scans", 1)
        send(cluster, "scans", [{"value": line} for line in lines(0, COUNT)])
        settings = {"clusters": "old,new", "old->new.enabled": "true", "old->new.topics": "scans", "new->old.emit.heartbeats.enabled": "false"}
        settings |= {"sync.topic.acls.enabled": "false", **{f"{side}.bootstrap.servers": cluster.brokers for side in ("old", "new")}}
        settings["new.producer.enable.idempotence"] = "true"
        start(cluster, "org.apache.kafka.connect.mirror.MirrorMaker", properties(cluster, settings))
        require(wait_until(lambda: len(values(cluster, "old.scans")) >= COUNT, 2 * PATIENCE, 1), "nothing is copied")
        kill_each_broker(cluster)
        send(cluster, "scans", [{"value": line} for line in lines(COUNT, 2 * COUNT)])
        wait_until(lambda: len(values(cluster, "old.scans")) >= 2 * COUNT, PATIENCE, 1)
        copied = values(cluster, "old.scans")
        return copied == lines(0, 2 * COUNT), f"{len(copied)} records of {2 * COUNT} are copied"


def start_kafka(cluster):
    """One server of Kafka itself. What this returns can stand for a cluster where only its address is needed."""
    settings = {"process.roles": "broker,controller", "node.id": 0, "controller.quorum.voters": "0@127.0.0.1:9093", "log.dirs": cluster.folder / "kafka"}
    settings |= {"listeners": "PLAINTEXT://127.0.0.1:9092,CONTROLLER://127.0.0.1:9093", "controller.listener.names": "CONTROLLER"}
    settings |= {"offsets.topic.replication.factor": 1, "offsets.topic.num.partitions": 1, "num.partitions": 3}
    path = properties(cluster, settings, "kafka")
    start(cluster, "kafka.tools.StorageTool", "format", "-t", "cGVlcnNwZWVyc3BlZXJzMQ", "-c", path).wait(PATIENCE)
    start(cluster, "kafka.Kafka", path)
    return SimpleNamespace(brokers="127.0.0.1:9092")


def moving_in_by_the_manual(folder):
    """MirrorMaker, with the manual's settings, brings a topic and a group over from Kafka itself while brokers are killed."""

    def contents(source):
        records = read(source, "scans", partitions=3)
        return sorted((it.partition(), it.offset(), it.key(), it.value(), it.headers(), it.timestamp()) for it in records) if isinstance(records, list) else []

    def offsets(source):
        with contextlib.closing(consumer_of(source, "billing")) as consumer:
            return [it.offset for it in consumer.committed([TopicPartition("scans", index) for index in range(3)], PATIENCE)]

    def fill(first, end):
        send(old, "scans", [{"key": line, "value": line, "headers": {"truck": line}} for line in lines(first, end)])

    with depot(folder, 2, "broker:kafka=true") as cluster:
        old = start_kafka(cluster)
        fill(0, COUNT)
        text = MANUAL.read_text().split("```properties")[1].split("```")[0].replace("kafka1:9092", old.brokers).replace("ledgerline1:6650", cluster.brokers)
        settings = dict(line.split("=") for line in text.splitlines() if line and not line.startswith("#"))
        # This Kafka has only one server.
        settings |= {"offset-syncs.topic.replication.factor": 1, **{f"old.{part}.storage.replication.factor": 1 for part in ("config", "offset", "status")}}
        start(cluster, "org.apache.kafka.connect.mirror.MirrorMaker", properties(cluster, settings))
        require(wait_until(lambda: len(values(cluster, "scans", 3)) >= COUNT, 2 * PATIENCE, 1), "nothing is copied")
        kill_each_broker(cluster)
        fill(COUNT, 2 * COUNT)
        ends = [sum(record[0] == index for record in contents(old)) for index in range(3)]
        with contextlib.closing(consumer_of(old, "billing")) as consumer:
            consumer.commit(offsets=[TopicPartition("scans", index, end) for index, end in enumerate(ends)], asynchronous=False)
        wait_until(lambda: offsets(cluster) == ends, 2 * PATIENCE, 1)
        is_same, moved = contents(cluster) == contents(old), offsets(cluster)
        return is_same and moved == ends, f"the records are the same: {is_same}; the group's offsets {ends} have become {moved}"


def streams_counts_through_kills(folder):
    """The job then begins again without its state, and restores that from its changelog."""
    with depot(folder, 2) as cluster:
        create(cluster, "scans", 3)
        create(cluster, "tally", 1)
        job, totals = start(cluster, "Tally", cluster.brokers, cluster.folder / "first"), []
        for step in (1, 2, 3):
            send(cluster, "scans", [{"key": line, "value": line} for line in lines(0, COUNT)])
            wait_until(lambda step=step: int(["0", *values(cluster, "tally")][-1]) >= step * COUNT, PATIENCE, 1)
            totals += values(cluster, "tally")[-1:]
            if step == 1:
                kill_each_broker(cluster)
            elif step == 2:
                job.terminate()
                job.wait(PATIENCE)
                job = start(cluster, "Tally", cluster.brokers, cluster.folder / "second")
        between = next(name for name in admin_of(cluster).list_topics(timeout=PATIENCE).topics if name.endswith("-repartition"))
        is_purged = wait_until(lambda: len(read(cluster, between, partitions=3)) <= 2 * COUNT, PATIENCE, 1)
        return totals == [str(step * COUNT) for step in (1, 2, 3)] and is_purged, f"the totals are {totals}; the repartition topic is purged: {is_purged}"


def the_tool_for_groups_resets_and_shows_a_lag(folder):
    with depot(folder) as cluster:
        create(cluster, "scans", 1)
        send(cluster, "scans", [{"value": line} for line in lines(0, COUNT)])

        def tool(*words):
            return PROCESSES.run([*JAVA, "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand", "--bootstrap-server", cluster.brokers, *words], PATIENCE)[1]

        reset = tool("--group", "billing", "--topic", "scans", "--reset-offsets", "--to-offset", "100", "--execute")
        described = tool("--group", "billing", "--describe")
        is_shown = any(row.split()[:6] == ["billing", "scans", "0", "100", str(COUNT), str(COUNT - 100)] for row in described.splitlines())
        return is_shown and "billing" in tool("--list").split(), f"the lag is shown: {is_shown}" + ("" if is_shown else f"; {reset} {described}")


ALL = connect_copies_through_kills, mirror_maker_copies_through_kills, moving_in_by_the_manual, streams_counts_through_kills, the_tool_for_groups_resets_and_shows_a_lag
