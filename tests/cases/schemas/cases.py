"""Cases about which changes of schema are admitted. No consumer may get a value that was not published."""

import base64
import contextlib
import copy
import io
import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fastavro
import latest
import pulsar
import remade
from fastavro.read import SchemaResolutionError
from fastavro.schema import SchemaParseException
from harness import CONTROL, PROCESSES, by_name, require, wait_until
from members import Cluster, small_cluster, stock_client
from pairs import OTHER, Generator, Schema, places, stem
from pulsar.schema import AvroSchema
from wire import encode
from without_etcd import consumer_without_etcd, python_asks_only_a_cut_off_broker, schema_at_a_shut_door, version_from_another_broker

Verdict = tuple[bool, str]
PAIRS = int(os.environ.get("PAIRS", "600"))


def record(name: str, **fields: Schema) -> Schema:
    return {"type": "record", "name": name, "fields": [{"name": field, "type": of} for field, of in fields.items()]}


def upload(cluster: Cluster, topic: str, kind: str, definition: Schema) -> bool:
    body = {"type": kind, "schema": json.dumps(definition), "properties": {}}
    status, text = cluster.admin("POST", f"schemas/public/default/{topic}/schema", body)
    require(status in (200, 409, 422), f"a schema's upload is answered with {status} {text}")
    return bool(status == 200)


def admits(cluster: Cluster, topic: str, kind: str, old: Schema, new: Schema) -> bool:
    cluster.must("PUT", f"persistent/public/default/{topic}")
    require(upload(cluster, topic, kind, old), f"a first schema is refused: {json.dumps(old)[:500]}")
    return upload(cluster, topic, kind, new)


def agrees(written: Any, read: Any) -> bool:
    """Whether each value that was written, and that the reader has a place for, has arrived. A tuple names a record."""
    if isinstance(written, tuple) and isinstance(read, tuple) and stem(written[0]) != stem(read[0]):
        return False
    written, read = (value[1] if isinstance(value, tuple) else value for value in (written, read))
    if isinstance(written, dict) and isinstance(read, dict):
        by_stem = {stem(name): value for name, value in written.items()}
        # A field that was renamed without an alias is a new one, and has its default.
        sent = {name: value for name, value in read.items() if name in written or value not in (0, 7, None)}
        return all(agrees(by_stem.get(stem(name), ...), value) for name, value in sent.items())
    if isinstance(written, list) and isinstance(read, list):
        return len(written) == len(read) and all(map(agrees, written, read))
    written, read = (value.encode() if isinstance(value, str) else value for value in (written, read))
    return bool(read in (written, OTHER.encode()))


def decoder(writer: Schema, reader: Schema | None = None) -> Callable[[bytes], Any]:
    """Python's client calls fastavro so. A decoder that refuses a schema raises an error for each message."""
    if reader:
        writer = {**writer, "name": reader["name"]} if f'"{writer["name"]}"]' not in json.dumps(writer) else writer
    parsed: list[Any] = []

    def decode(message: bytes) -> Any:
        parsed[:] = parsed or [schema and fastavro.parse_schema(schema) for schema in (writer, reader)]
        return fastavro.schemaless_reader(io.BytesIO(message), *parsed, return_record_name=True)

    return decode


def without_defaults(schema: Schema) -> Schema:
    """fastavro refuses a schema with a bad default, even one that it will not need."""
    schema = copy.deepcopy(schema)
    for holder, key in places([schema], 0):
        if key == "type":
            holder.pop("default", None)
    return schema


def without_idle_defaults(reader: Schema, writer: Schema) -> Schema:
    reader, written = copy.deepcopy(reader), json.dumps(writer)
    for holder, key in places([reader], 0):
        if key == "type" and f'"name": "{holder["name"]}"' in written:
            holder.pop("default", None)
    return reader


def is_read_rightly(reader: Schema, writer: Schema, messages: list[bytes], by_java: list[str]) -> bool:
    writer = without_defaults(writer)
    written, as_read = decoder(writer), decoder(without_defaults(reader))
    resolved = decoder(writer, without_idle_defaults(reader, writer))
    values = [written(message) for message in messages]
    try:
        results = zip(values, map(resolved, messages), map(as_read, map(bytes.fromhex, by_java)), strict=True)
        return all(agrees(value, python) and agrees(value, java) for value, python, java in results)
    except (SchemaParseException, SchemaResolutionError, EOFError, LookupError, ValueError):
        return False


def generated_pairs(folder: Path) -> Verdict:
    """A change is admitted if, and only if, the decoders of Python's and Java's clients both read every message rightly."""
    generators = [Generator(seed) for seed in range(PAIRS)]
    pairs = [generator.pair() for generator in generators]
    pairs = [(writer if CONTROL else reader, writer) for reader, writer in pairs]
    messages = [generator.messages(writer) for generator, (_, writer) in zip(generators, pairs, strict=True)]
    lines = ("\t".join([*map(json.dumps, pair), *map(bytes.hex, each)]) for pair, each in zip(pairs, messages, strict=True))
    (folder / "pairs").write_text("\n".join(lines))
    has_run, output = PROCESSES.run(["java", "Resolve", folder / "pairs"], 120, subprocess.DEVNULL)
    require(has_run, "Java's decoder did not run")
    admitted, wrong = 0, []
    with small_cluster(folder) as cluster:
        cluster.up()
        cluster.must("PUT", "namespaces/public/default/schemaCompatibilityStrategy", "BACKWARD")
        for seed, ((reader, writer), by_java) in enumerate(zip(pairs, output.splitlines(), strict=True)):
            is_admitted = admits(cluster, f"pair{seed}", "AVRO", writer, reader)
            admitted += is_admitted
            if is_admitted != is_read_rightly(reader, writer, messages[seed], by_java.split("\t")):
                wrong.append(f"{seed} is {'admitted' if is_admitted else 'refused'}")
                print(wrong[-1], json.dumps(reader), json.dumps(writer), sep="\n")
    require(CONTROL or PAIRS / 5 < admitted < PAIRS * 9 / 10, f"{admitted} pairs are admitted, so one verdict is hardly tried")
    return not wrong, f"of {PAIRS} pairs {admitted} are admitted, and the decoders contradict {len(wrong)}: {wrong[:5]}"


def union_of_events(folder: Path) -> Verdict:
    """A consumer runs, and a producer comes whose union of event types has changed."""
    loaded, weighed = record("Loaded", container="string"), record("Weighed", container="string", kilos="long")
    changes = [
        ([loaded, record("Weighed", container="string", kilos="string")], "Weighed", {"container": "C2", "kilos": "24000"}),
        ([loaded, weighed, record("Lost", container="string", why="string")], "Lost", {"container": "C2", "why": "storm"}),
    ]
    with small_cluster(folder) as cluster:
        cluster.up()
        client, seen = stock_client(cluster.url), []
        for number, (kinds, name, body) in enumerate([([weighed, loaded], "Loaded", {"container": "C2"}), *changes * (not CONTROL)]):
            schemas = [AvroSchema(None, record("Event", body=kinds)) for kinds in ([loaded, weighed], kinds)]
            consumer = client.subscribe(f"events{number}", "billing", schema=schemas[0])
            try:
                client.create_producer(f"events{number}", schema=schemas[1]).send({"body": (name, body)})
                read = consumer.receive(20_000).value()["body"]
            except pulsar.IncompatibleSchema:
                read = body if number else "a refusal"
            except (IndexError, EOFError, ValueError) as error:
                read = repr(error)
            seen += [f"{body} is read as {read}"] * (read != body)
        return not seen, "; ".join(seen) or "a new order is admitted, and a changed or a further event is refused"


def changes_of_meaning(folder: Path) -> Verdict:
    """Changes after which a consumer would get other values than were published."""

    def charge(scale: int) -> Schema:
        return record("Charge", amount={"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": scale})

    def native(kind: int) -> Schema:
        event = encode((1, "Event"), (2, encode((1, "weight"), (3, 1), (4, 1), (5, kind))))
        files = base64.b64encode(encode((1, encode((1, "event.proto"), (4, event), (12, "proto3"))))).decode()
        return {"fileDescriptorSet": files, "rootMessageTypeName": "Event", "rootFileDescriptorName": "event.proto"}

    def event(weight: str) -> Schema:
        fits_anything = {**record("Gps"), "fields": [{"name": "lat", "type": ["null", "double"], "default": None}]}
        return record("Event", body=[record("Scan", weight=weight), fits_anything])

    renamed = {**record("Scan"), "fields": [{"name": "kilos", "aliases": ["weight"], "type": "int", "default": 0}]}
    changes = {
        "a decimal's scale": ("AVRO", charge(2), charge(4)),
        "a field beside a branch that fits anything": ("AVRO", event("int"), event("string")),
        "a Protobuf field from int64 to string": ("PROTOBUF_NATIVE", native(3), native(9)),
        "a JSON field's name": ("JSON", {**renamed, "fields": [{"name": "weight", "type": "int", "default": 0}]}, renamed),
    }
    with small_cluster(folder) as cluster:
        cluster.up()
        admitted = [what for n, (what, change) in enumerate(changes.items()) if not CONTROL and admits(cluster, f"t{n}", *change)]
        return not admitted, f"of {len(changes)} changes, these are admitted: {admitted}"


def many_event_types(folder: Path) -> Verdict:
    """A valid first schema of 60 event types that share a header."""
    header = record("Header", **{f"h{n}": ["null", "string"] for n in range(40)})
    kinds = [record(f"Kind{n}", header="Header" if n else header, **{f"own{n}": "int"}) for n in range(2 if CONTROL else 60)]
    with small_cluster(folder) as cluster:
        cluster.up()
        cluster.must("PUT", "persistent/public/default/events")
        is_taken = upload(cluster, "events", "AVRO", record("Event", body=kinds))
        return is_taken, "it is taken" if is_taken else "it is refused"


def enforced_policies(folder: Path) -> Verdict:
    """A namespace makes producers declare their schema, and then lets only administrators add one."""
    first = record("Scan", weight="int")
    second = {**first, "fields": [*first["fields"], {"name": "note", "type": ["null", "string"], "default": None}]}
    with small_cluster(folder) as cluster:
        cluster.up()
        client = stock_client(cluster.url)

        def attaches(topic: str, schema: Schema = None, subscription: str = "") -> bool:
            options = {"schema": AvroSchema(None, schema)} if schema else {}
            with contextlib.suppress(pulsar.IncompatibleSchema):
                (client.subscribe(topic, subscription, **options) if subscription else client.create_producer(topic, **options)).close()
                return True
            return False

        cluster.must("PUT", "persistent/public/default/wide/partitions", 2)
        met = {"anybody attaches at first": all([attaches("typed", first), attaches("wide", first), attaches("typed"), attaches("plain")])}
        cluster.must("POST", "namespaces/public/default/schemaValidationEnforced", True)
        met["an untyped producer is refused"] = wait_until(lambda: not attaches("typed"), 10) and not attaches("wide")
        met["others are not"] = all([attaches("typed", first), attaches("plain"), attaches("new"), attaches("typed", None, "raw")])
        cluster.must("POST", "namespaces/public/default/isAllowAutoUpdateSchema", False)
        met["no client adds a version"] = not any([attaches("typed", second), attaches("plain", first), attaches("plain", first, "s")])
        met["a consumer may differ"] = attaches("typed", second, "s")
        met["an administrator adds one"] = upload(cluster, "typed", "AVRO", second) and attaches("typed", second)
        cluster.kill("broker")
        cluster.up("broker")
        met["a new broker enforces it"] = wait_until(lambda: attaches("typed", first), 20) and not attaches("typed")
        cluster.must("POST", "namespaces/public/default/schemaValidationEnforced", False)
        met["it can be lifted"] = wait_until(lambda: attaches("typed"), 10)
        return all(met.values()), f"of {len(met)} expectations, these do not hold: {[what for what in met if not met[what]]}"


SECONDS = 280
CASES = by_name(
    latest.cut_off_broker_tells_an_old_latest,
    remade.remade_namespace_misreads_a_resend,
    generated_pairs,
    union_of_events,
    changes_of_meaning,
    many_event_types,
    enforced_policies,
    consumer_without_etcd,
    schema_at_a_shut_door,
    version_from_another_broker,
    python_asks_only_a_cut_off_broker,
)
