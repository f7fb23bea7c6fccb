"""Cases in which a client asks for the schema of a message while etcd cannot tell it."""

import json
from pathlib import Path

import pulsar
from firewall import Firewall
from harness import CONTROL, require, wait_until
from members import EARLIEST, Cluster, small_cluster, stock_client
from pulsar.schema import AvroSchema
from wire import GET_SCHEMA, Connection, Refused, decode, frame

SOURCE, FEED = "persistent://public/default/truck-1", "persistent://public/default/truck-*"
# Among a broker's ports.
DOOR = -2


def scan(*fields: str) -> dict:
    return {"type": "record", "name": "Scan", "fields": [{"name": name, "type": "int", "default": 0} for name in fields]}


def avro(*fields: str) -> AvroSchema:
    return AvroSchema(None, schema_definition=scan(*fields))


def fields_told_by(cluster: Cluster, broker: str, topic: str, version: int | None, port: int = 0) -> list[str] | str:
    """Asks once, as Java does, at the broker's port with this index."""
    with Connection(cluster.nodes[broker]["ports"][port]) as connection:
        connection.write(frame(GET_SCHEMA, (1, 1), (2, topic), (3, None if version is None else version.to_bytes(8))))
        answer = connection.read(60).fields
    return [field["name"] for field in json.loads(decode(answer[4])[3])["fields"]] if 4 in answer else f"refused: {answer}"


def consumer_without_etcd(folder: Path) -> tuple[bool, str]:
    """Consumers of a topic and of its feed first meet a version while etcd is down. No running broker has registered it."""
    with small_cluster(folder, brokers=3) as cluster:
        cluster.up()
        client = stock_client(cluster.url)
        client.create_producer("truck-0", schema=avro("wheels", "weight")).close()
        for fields in (["weight"], ["axles", "weight"]):
            client.create_producer(SOURCE, schema=avro(*fields)).close()
        client.close()
        cluster.must("PUT", "feeds/public/default/truck-*")
        cluster.kill("broker")
        cluster.up("broker")
        client = stock_client(cluster.url)
        producer = client.create_producer(SOURCE, schema=avro("axles", "weight"))
        consumers = [client.subscribe(topic, "billing", schema=avro("weight"), **EARLIEST) for topic in (SOURCE, FEED)]
        if not CONTROL:
            cluster.kill("meta")
        producer.send({"axles": 5, "weight": 18000})
        try:
            weights = [consumer.receive(60_000).value()["weight"] for consumer in consumers]
        except pulsar.PulsarException as error:
            return False, f"no scan is read: {error}"
        told = [fields_told_by(cluster, broker, SOURCE, version) for broker in cluster.names("broker") for version in (1, None)]
        return weights == [18000] * 2 and told == [["axles", "weight"]] * 6, f"the scan weighs {weights}, and the brokers tell {told}"


def version_from_another_broker(folder: Path) -> tuple[bool, str]:
    """A broker has lost etcd before a version is added. It is asked for that version, and still reaches the other broker."""
    cluster = small_cluster(folder, brokers=2)
    with Firewall(cluster) as firewall, cluster:
        cluster.up()
        if not CONTROL:
            firewall.cut(["broker-1"], ["meta"])
        cluster.must("POST", "schemas/public/default/a%20b%26c/schema", {"type": "AVRO", "schema": json.dumps(scan("axles"))})
        told = fields_told_by(cluster, "broker-1", "persistent://public/default/a b&c", 0)
        return told == ["axles"], f"it tells {told}"


def schema_at_a_shut_door(folder: Path) -> tuple[bool, str]:
    """A broker is cut off, so its door hangs up on lookups. Java asks only one door for a schema, and this must give it."""
    cluster = Cluster(folder, meta=1, storage=3, brokers=2, shards=8, doors=True)

    def hangs_up() -> bool:
        try:
            with Connection(cluster.nodes["broker-1"]["ports"][DOOR]) as connection:
                connection.lookup(SOURCE)
        except (ConnectionError, Refused, TimeoutError) as error:
            return isinstance(error, ConnectionError)
        return False

    with Firewall(cluster) as firewall, cluster:
        cluster.up()
        cluster.must("POST", "schemas/public/default/truck-1/schema", {"type": "AVRO", "schema": json.dumps(scan("axles"))})
        require(fields_told_by(cluster, "broker-1", SOURCE, 0, DOOR) == ["axles"], "the healthy broker does not tell the schema")
        if not CONTROL:
            firewall.cut(["broker-1"], ["meta", "storage", "broker-0"])
            require(wait_until(hangs_up, 60), "the door was not shut")
        try:
            told = fields_told_by(cluster, "broker-1", SOURCE, None, DOOR)
        except ConnectionError:
            return False, "the door hangs up"
        return told == ["axles"], f"it tells {told}"


def python_asks_only_a_cut_off_broker(folder: Path) -> tuple[bool, str]:
    """The one broker in the consumer's URL is cut off from every node before a version is added. Control: the URL has both."""
    cluster = small_cluster(folder, brokers=2)
    with Firewall(cluster) as firewall, cluster:
        cluster.up("meta", "storage", "broker-0")
        near = f"127.0.0.1:{cluster.nodes['broker-0']['ports'][0]}"
        client = stock_client(f"pulsar://{near}")
        client.create_producer(SOURCE, schema=avro("weight")).close()
        cluster.up("broker-1")
        far = f"127.0.0.1:{cluster.nodes['broker-1']['ports'][0]}"
        billing = stock_client(f"pulsar://{far},{near}" if CONTROL else f"pulsar://{far}", operation_timeout_seconds=8)
        consumer = billing.subscribe(SOURCE, "billing", schema=avro("weight"), **EARLIEST)
        firewall.cut(["broker-1"], ["meta", "storage", "broker-0"])
        client.create_producer(SOURCE, schema=avro("axles", "weight")).send({"axles": 5, "weight": 18000})
        weight = consumer.receive(60_000).value()["weight"]
        return weight == 18000, f"the scan weighs {weight}"
