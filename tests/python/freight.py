"""What the console is asked about."""

import decimal
import threading
import time

import pulsar
from pulsar import schema

SCAN = {
    "type": "record",
    "name": "Scan",
    "fields": [
        {"name": "parcel", "type": "string"},
        {"name": "state", "type": {"type": "enum", "name": "State", "symbols": ["SORTED", "LOADED"]}},
        {"name": "kilograms", "type": {"type": "bytes", "logicalType": "decimal", "precision": 6, "scale": 2}},
        {"name": "gates", "type": {"type": "array", "items": "long"}},
        {"name": "note", "type": ["null", "string"], "default": None},
    ],
}


class Freight:
    def __init__(self, client):
        self.client = client

    def scan(self):
        """One compressed batch of two messages in Avro."""
        producer = self.client.create_producer(
            "warehouse-17",
            producer_name="dock-door-4",
            schema=schema.AvroSchema(None, SCAN),
            compression_type=pulsar.CompressionType.ZSTD,
            batching_enabled=True,
            batching_max_publish_delay_ms=60_000,
        )
        for parcel, state, note in [("HM-1041", "SORTED", None), ("HM-1042", "LOADED", "<b>fragile")]:
            scan = {"parcel": parcel, "state": state, "kilograms": decimal.Decimal("12.50"), "gates": [3, -9], "note": note}
            producer.send_async(scan, None, partition_key=parcel, properties={"shift": "night"})
        producer.flush()
        producer.close()

    def work(self):
        """Two workers share a feed, and one of them never acks."""
        options = {"consumer_type": pulsar.ConsumerType.Shared, "initial_position": pulsar.InitialPosition.Earliest}
        listeners = {"diligent": lambda consumer, message: consumer.acknowledge(message), "<i>hung": lambda *_: None}
        self.workers = [
            self.client.subscribe("freight/eu/truck-*", "billing", consumer_name=name, message_listener=listener, **options)
            for name, listener in listeners.items()
        ]

    def flood(self):
        """Goes on until the program ends."""
        producer = self.client.create_producer("yard", producer_name="stuck-scanner", batching_enabled=True)

        def send():
            while True:
                for _ in range(200):
                    producer.send_async(b"beep", None)
                time.sleep(0.1)

        threading.Thread(target=send, daemon=True).start()
