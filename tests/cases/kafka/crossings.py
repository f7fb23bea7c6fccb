"""Messages that one protocol writes and another reads."""

import base64
import contextlib
import random
import time

import pulsar
from harness import require
from librdkafka import TopicPartition
from members import drain, stock_client
from trips import PATIENCE, consumer_of, depot, read, send
from trucks import MQTT_PORT, Truck


def shown(record):
    return {"key": record.key(), "value": record.value(), "headers": record.headers(), "timestamp": record.timestamp()[1]}


def odd_records_arrive_unchanged(folder):
    """Kafka's consumers get exactly what was sent, and Pulsar's all that they can be told."""
    records = [
        {"key": b"truck-7", "value": b"scan", "headers": [("trip", b"9"), ("leg", b"")], "timestamp": 1_700_000_000_000},
        {"key": b"\xff\x00", "value": b"", "headers": [("raw", b"\xfe"), ("twice", b"1"), ("twice", b"2"), ("none", None)], "timestamp": 5},
        {"key": b"", "value": None, "headers": None, "timestamp": 4_000_000_000_000},
        {"key": None, "value": bytes(range(256)), "headers": None, "timestamp": 1},
    ]
    with depot(folder) as cluster:
        offsets = send(cluster, "odd", records, **{"linger.ms": 200})
        again = [shown(record) for record in read(cluster, "odd")]
        consumer = stock_client(cluster.url).subscribe("odd", "service", initial_position=pulsar.InitialPosition.Earliest)
        seen = [(it.partition_key(), it.data(), it.properties(), it.event_timestamp()) for it in (consumer.receive(PATIENCE * 1000) for _ in records)]
        wanted = [
            ("truck-7", b"scan", {"trip": "9", "leg": ""}, 1_700_000_000_000),
            (base64.b64encode(b"\xff\x00").decode(), b"", {"twice": "2"}, 5),
            ("", b"", {}, 4_000_000_000_000),
            ("", bytes(range(256)), {}, 1),
        ]
        is_right = offsets == [0, 1, 2, 3] and again == records and seen == wanted and not drain(consumer, 1)
        return is_right, f"the offsets are {offsets}" + ("" if is_right else f"; Kafka's consumer gets {again}, and Pulsar's {seen}")


def write_with_pulsar(client, topic):
    """A plain message, compressed batches of each kind, and a chunked message. Returns their payloads."""
    payloads = []

    def write(options, *more):
        producer = client.create_producer(topic, **options)
        for payload in more:
            producer.send_async(payload, None, partition_key=f"key-{len(payloads)}", properties={"place": str(len(payloads))}, event_timestamp=77)
            payloads.append(payload)
        producer.flush()
        producer.close()

    write({}, b"plain")
    for codec in (pulsar.CompressionType.LZ4, pulsar.CompressionType.ZLib, pulsar.CompressionType.ZSTD, pulsar.CompressionType.SNAPPY):
        write({"compression_type": codec, "batching_enabled": True, "batching_max_publish_delay_ms": 1000}, b"one", b"two", b"three")
        write({"compression_type": codec}, b"alone" * 100)
    write({"chunking_enabled": True}, random.Random(1).randbytes(12 << 20))
    return payloads


def pulsar_history_is_read(folder):
    """Offsets are far apart before a topic's first such client, and consecutive from then on."""
    with depot(folder, 1, "broker:kafka=false") as cluster:
        client = stock_client(cluster.url)
        payloads = write_with_pulsar(client, "scans")
        early = [record.offset() for record in read(cluster, "scans")]
        time.sleep(0.01)
        between = time.time_ns() // 1_000_000
        write_with_pulsar(client, "scans")
        cluster.kill("broker")
        cluster.up()
        records = read(cluster, "scans")
        wanted = [(f"key-{place}".encode(), payload, [("place", str(place).encode()), ("pulsar-event-time", b"77")]) for place, payload in enumerate(payloads)]
        offsets, count = [record.offset() for record in records], len(payloads)
        with contextlib.closing(consumer_of(cluster)) as consumer:
            by_time = [consumer.offsets_for_times([TopicPartition("scans", 0, at)], PATIENCE)[0].offset for at in (0, between, between * 2)]
            ends = consumer.get_watermark_offsets(TopicPartition("scans", 0), PATIENCE)
        checks = {
            "the records": [(it.key(), it.value(), it.headers()) for it in records] == 2 * wanted,
            "the early offsets": offsets[:count] == early,
            "the later offsets": offsets[count:] == list(range(offsets[count], offsets[count] + count)),
            "the ends": ends == (0, offsets[-1] + 1),
            "the times": by_time == [0, offsets[count], -1],
            "a start inside a batch": [it.offset() for it in read(cluster, "scans", offsets[count + 2])] == offsets[count + 2:],
        }
        return all(checks.values()), f"{len(records)} records; wrong are {[name for name, holds in checks.items() if not holds]}"


def a_feed_of_devices_is_read(folder):
    """What trucks publish by MQTT reaches a consumer of their feed, with the name of each one's topic."""
    with depot(folder, 1, "broker:kafka=true", f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:
        cluster.must("POST", "namespaces/public/default/mqttLevels", 1)
        require(*cluster.command("feeds", "create", "truck-*"))
        cluster.kill("broker")
        cluster.up()
        for number in range(20):
            truck = Truck(f"truck-{number}")
            for _ in range(3):
                truck.publish(f"truck-{number}/gps", f"place of {number}", 1)
            truck.settle()
        with contextlib.closing(consumer_of(cluster)) as consumer:
            listed = consumer.list_topics(timeout=PATIENCE).topics
            feed = consumer.list_topics("truck-__feed", PATIENCE).topics["truck-__feed"]
        records = read(cluster, "truck-__feed", partitions=len(feed.partitions))
        seen = sorted((it.key().decode(), it.value().decode(), dict(it.headers())["ledgerline-topic"].decode()) for it in records)
        wanted = sorted((f"truck-{number}/gps", f"place of {number}", f"truck-{number}") for number in range(20) for _ in range(3))
        places = {(it.partition(), it.offset()) for it in records}
        is_dense = all(offset == 0 or (partition, offset - 1) in places for partition, offset in places)
        return seen == wanted and is_dense and len(listed) == 20, f"{len(records)} records of {len(listed)} topics; consecutive: {is_dense}"


ALL = odd_records_arrive_unchanged, pulsar_history_is_read, a_feed_of_devices_is_read
