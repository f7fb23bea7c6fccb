"""service.py URL FEED TYPE: one instance of a service. It prints each message's label, producer and checksum, and then acks it."""

import os
import sys
import zlib

import pulsar

if __name__ == "__main__":
    url, feed, kind = sys.argv[1:]
    client = pulsar.Client(url, logger=pulsar.FileLogger(pulsar.LoggerLevel.Error, os.devnull))
    kinds = {"Failover": pulsar.ConsumerType.Failover, "Key_Shared": pulsar.ConsumerType.KeyShared}
    consumer = client.subscribe(feed, "python", consumer_type=kinds[kind], initial_position=pulsar.InitialPosition.Earliest)
    os.write(1, b"subscribed\n")
    while True:
        message = consumer.receive()
        label = message.data().partition(b" ")[0].decode()
        os.write(1, f"got {label} {message.producer_name()} {zlib.crc32(message.data())}\n".encode())
        consumer.acknowledge(message)
