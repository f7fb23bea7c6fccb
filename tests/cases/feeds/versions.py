"""Cases about the numbers by which messages name their schemas."""

from pathlib import Path

import pulsar
from fleet import EARLIEST, FEED, ROUTE, TOPICS, begin, producer, take, verdict
from harness import CONTROL, require, wait_until
from members import small_cluster, stock_client
from pulsar.schema import AvroSchema
from subscribers import drive

JAVA = ["java", "-Xmx256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "Versions"]


def scan_schema(*fields):
    definition = {"type": "record", "name": "Scan", "fields": [{"name": name, "type": "int", "default": 0} for name in fields]}
    return AvroSchema(None, schema_definition=definition)


def older_schemas(folder):
    """Topics that are older than their feed have numbered the same schemas differently. Each message must be read by its own."""
    with small_cluster(folder) as cluster:
        client = begin(cluster)
        histories = {"vehicle-1": ["a", "ba"], "vehicle-2": ["ba"], "vehicle-3": ["cab", "a"]}
        senders = [(fields, client.create_producer(f"freight/eu/{topic}", schema=scan_schema(*fields))) for topic in histories for fields in histories[topic]]
        cluster.must("POST", "schemas/freight/eu/vehicle-4/schema", {"type": "AVRO", "schema": scan_schema("c", "b").schema_info().schema()})
        cluster.must("PUT", ROUTE)
        for topic, fields in (("vehicle-2", "bca"), ("vehicle-4", "cb"), ("vehicle-5", "ba"), ("vehicle-6", "ca")):
            senders.append((fields, client.create_producer(f"freight/eu/{topic}", schema=scan_schema(*fields))))

        billing, met = client.subscribe(FEED, "billing", schema=scan_schema(*"abc")), {}
        for when in ("at first", "after a takeover"):
            sent = [{name: 10 * number + ord(name) for name in fields} for number, (fields, _) in enumerate(senders)]
            for scan, (_, sender) in zip(sent, senders, strict=True):
                sender.send(scan)
            read = sorted(tuple(message.value()[name] for name in "abc") for message in take(billing, len(sent)))
            met[f"every scan is read rightly {when}"] = read == sorted(tuple(scan.get(name, 0) for name in "abc") for scan in sent)
            billing.close()  # Python can crash when it unsubscribes from several partitions.
            cluster.must("DELETE", FEED.replace(":/", "") + "/subscription/billing?force=true")
            cluster.kill("broker")
            cluster.up("broker")
            billing = client.subscribe(FEED, "billing", schema=scan_schema(*"abc"))
        met["one source cannot delete the schemas of all"] = cluster.admin("DELETE", "schemas/freight/eu/vehicle-5/schema")[0] == 409
        billing.close()
        cluster.must("DELETE", f"{ROUTE}?force=true")
        for topic, number in (("vehicle-2", 2), ("vehicle-5", 7)):
            alone = client.subscribe(f"freight/eu/{topic}", "driver", schema=scan_schema(*"abc"), **EARLIEST)
            met[f"{topic} is read rightly without the feed"] = take(alone, 1)[0].value() == {**sent[number], "c": 0}
        met["no wider feed takes the topics from their schemas"] = cluster.admin("PUT", "feeds/freight/eu/*")[0] == 409
        client.close()
        met["its namespace can be deleted"] = cluster.admin("DELETE", "namespaces/freight/eu?force=true")[0] == 204
        return verdict(met)


def with_java(folder, name):
    with small_cluster(folder) as cluster:
        begin(cluster)
        actions = {
            "feed": lambda: cluster.must("PUT", ROUTE),
            "delete": lambda: CONTROL or cluster.must("DELETE", f"{TOPICS}/vehicle-2?force=true"),
            "partition": lambda: cluster.must("PUT", f"{TOPICS}/vehicle-2/partitions", 2 if CONTROL else 1),
            "grow": lambda: CONTROL or cluster.must("POST", f"{TOPICS}/vehicle-2/partitions", 2),
        }
        return drive([*JAVA, name, cluster.url], actions)


def source_keeps_its_latest_schema(folder):
    return with_java(folder, "latest")


def schema_by_message_in_an_added_partition(folder):
    return with_java(folder, "byMessage")


def schema_by_message_deposes_no_leader(folder):
    return with_java(folder, "leader")


def version_outlives_its_sources_deletion(folder):
    return with_java(folder, "deletedSource")


def version_outlives_a_plain_topics_deletion(folder):
    return with_java(folder, "deletedTopic")


def source_keeps_its_consumer(folder):
    """A feed over this topic and one of another kind comes and goes."""
    with small_cluster(folder) as cluster:
        client = begin(cluster)
        producer(client, "vehicle-1", schema=scan_schema("weight", "price")).send({"weight": 7, "price": 900})
        producer(client, "vehicle-notes", schema=pulsar.schema.StringSchema())
        cluster.must("PUT", ROUTE)
        cluster.must("DELETE", ROUTE)
        try:
            read = take(client.subscribe("freight/eu/vehicle-1", "scales", schema=scan_schema("weight"), **EARLIEST), 1)[0].value()
        except pulsar.IncompatibleSchema:
            read = "a refusal"
        return read == {"weight": 7}, f"its consumer gets {read}"


def too_many_schemas(folder):
    with small_cluster(folder) as cluster:
        client = begin(cluster)
        for number in range(125):
            producer(client, f"vehicle-{number}", schema=scan_schema(f"extra{number}")).close()
        status, text = cluster.admin("PUT", ROUTE)
        for number in range(125):
            producer(client, f"vehicle-{number}", schema=scan_schema(f"extra{number}", "weight")).close()
        return "longer prefix" in text, f"the creation answers {status} {text}"


def schema_without_etcd(folder):
    """A topic has an owner, which has admitted this schema before. Its client returns while etcd is down."""
    with small_cluster(folder) as cluster:
        schema = pulsar.schema.BytesSchema() if CONTROL else pulsar.schema.StringSchema()
        producer(begin(cluster), "vehicle-1", schema=schema).close()
        cluster.kill("meta")
        try:
            producer(stock_client(cluster.url, operation_timeout_seconds=30), "vehicle-1", schema=schema)
        except pulsar.PulsarException as error:
            return False, f"the producer cannot attach: {error}"
        return True, "the producer has attached"


def seventeenth_schema_without_etcd(folder: Path) -> tuple[bool, str]:
    """The same, after the owner has admitted 16 others. Control: after 15."""
    with small_cluster(folder) as cluster:
        client, schemas = begin(cluster), [scan_schema(f"field{number}") for number in range(16 if CONTROL else 17)]
        for schema in schemas:
            producer(client, "vehicle-1", schema=schema).close()
        cluster.kill("meta")
        client = stock_client(cluster.url, operation_timeout_seconds=15)
        producer(client, "vehicle-1", schema=schemas[1]).close()
        try:
            producer(client, "vehicle-1", schema=schemas[0])
        except pulsar.PulsarException as error:
            return False, f"the oldest schema is not admitted: {error}"
        return True, "the oldest schema is admitted"


def deleted_schema_without_etcd(folder, holder="vehicle-1"):
    """A topic's schema is deleted, and another takes its place. A producer brings the first while etcd is down."""
    with small_cluster(folder) as cluster:
        client, text = begin(cluster), pulsar.schema.StringSchema()
        if holder.endswith("*"):
            require(*cluster.command("feeds", "create", f"freight/eu/{holder}"))
            cluster.must("DELETE", f"feeds/freight/eu/{holder}")
        producer(client, "vehicle-1", schema=text).close()
        cluster.must("DELETE", f"schemas/freight/eu/{holder}/schema")
        producer(client, "vehicle-1", schema=scan_schema("weight")).close()
        if not CONTROL:
            cluster.kill("meta")
        producer(client, "vehicle-1", schema=scan_schema("weight")).close()
        try:
            producer(stock_client(cluster.url, operation_timeout_seconds=3), "vehicle-1", schema=text)
        except pulsar.PulsarException as error:
            return True, f"it is not admitted: {error}"
        return False, "it is admitted"


def deleted_feeds_schema_without_etcd(folder):
    """The same, for a source that shares the schemas of a deleted feed."""
    return deleted_schema_without_etcd(folder, "vehicle-*")


def declaration_waits_for_the_copies(folder):
    """No storage node can save the catalogue while a feed is declared. A lost etcd would undo its first step, so no other may follow."""
    with small_cluster(folder, "broker:wait_seconds=2") as cluster:
        begin(cluster)
        cluster.kill("storage")
        status, said = cluster.admin("PUT", ROUTE)
        require(status == 503, f"the declaration has not failed: {said}")
        if cluster.must("GET", "feeds/freight/eu"):
            return False, "the feed is listed, although its reservation is not saved"
        cluster.up("storage")
        return bool(wait_until(lambda: cluster.admin("PUT", ROUTE)[0] == 204, 60)), "it has waited, and is repeated"


CASES = [
    declaration_waits_for_the_copies,
    deleted_schema_without_etcd,
    deleted_feeds_schema_without_etcd,
    older_schemas,
    source_keeps_its_latest_schema,
    schema_by_message_in_an_added_partition,
    schema_by_message_deposes_no_leader,
    version_outlives_its_sources_deletion,
    version_outlives_a_plain_topics_deletion,
    source_keeps_its_consumer,
    too_many_schemas,
    schema_without_etcd,
    seventeenth_schema_without_etcd,
]
