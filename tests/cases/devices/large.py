"""Cases about messages that are not stored as a device is sent them."""

import base64
import random
import select
import subprocess
import zlib

import pulsar
from depot import fleet, owner_of, port_of
from fencing import call, packet, text
from harness import CONTROL, require, wait_until
from trucks import PATIENCE, Truck

CODECS = pulsar.CompressionType


def chunked_and_large(folder):
    """Maps of 20 MB reach a truck at each broker whole and in order, in chunks and under each codec."""
    with fleet(folder, brokers=2) as (cluster, client):
        trucks = [Truck(name, port_of(name), version) for name, version in zip(cluster.names("broker"), (3, 5))]
        for truck in trucks:
            truck.subscribe("maps")
        size = 1000 if CONTROL else 20_000_000
        noise = random.Random(1).randbytes(size)
        maps = [(CODECS.NONE, noise), (CODECS.ZSTD, noise[: size // 2].hex().encode())]
        maps += [(codec, noise[:500] * (size // 500)) for codec in (CODECS.LZ4, CODECS.ZLib, CODECS.ZSTD, CODECS.SNAPPY)]
        for codec, payload in maps:
            producer = client.create_producer("mqtt", compression_type=codec, chunking_enabled=True)
            producer.send(payload, partition_key="maps")
        producer.send(b"end", partition_key="maps")
        came = [[message.payload for message in truck.until(b"end")] for truck in trucks]
        return came == [[payload for _, payload in maps]] * 2, f"{[len(each) for each in came]} of {len(maps)} maps came"


def read_length(stream):
    length, shift = 0, 0
    while (digit := stream.read(1)[0]) >= 0x80:
        length, shift = length | (digit & 0x7F) << shift, shift + 7
    return length | digit << shift


def owner_dies_within_a_map(folder):
    """A truck has read a part of 100 MB, and pings, when the topic's owner dies. It gets the rest, its answer and its next order."""
    with fleet(folder, brokers=2) as (cluster, client):
        producer, owner = client.create_producer("mqtt", chunking_enabled=True), owner_of(cluster, "public/default/mqtt")
        edge = next(name for name in cluster.names("broker") if name != owner)
        payload = random.Random(1).randbytes(100_000_000)
        with call(edge, "truck", False) as link, link.makefile("rb") as stream:
            link.sendall(packet(0x82, b"\0\1" + text("m") + b"\2"))
            stream.read(9)
            producer.send(payload, partition_key="m")
            stream.read(1)
            length = read_length(stream)
            body = stream.read(1_000_000)
            link.sendall(b"\xc0\0")
            if not CONTROL:
                cluster.kill(owner)
            producer.send(b"next", partition_key="m")
            body += stream.read(length - len(body))
            link.sendall(packet(0x50, body[3:5]))
            pong, order = stream.read(2), stream.read(4 + 11)[-4:]
        return (body[5:], pong, order) == (payload, b"\xd0\0", b"next"), f"the map is whole: {body[5:] == payload}; then came {pong} and {order}"


def owner_dies_within_batches(folder):
    """A truck at QoS 2 is sent batches and single messages while their topic's owner dies. Paho hands each on once, in order."""
    with fleet(folder, brokers=2) as (cluster, client):
        producer = client.create_producer("mqtt", batching_enabled=True, block_if_queue_full=True)
        owner = owner_of(cluster, "public/default/mqtt")
        port = port_of(next(name for name in cluster.names("broker") if name != owner))
        truck = Truck("truck", port)
        truck.subscribe("#")
        truck.leave()
        for number in range(20_000):
            producer.send_async(b"%d" % number, lambda *_: None)
            if number % 700 < 2:
                producer.flush()
        producer.send(b"end")
        truck = Truck("truck", port)
        came = [truck.messages.get(timeout=PATIENCE) for _ in range(1000)]
        if not CONTROL:
            cluster.kill(owner)
        numbers = [int(message.payload) for message in came + truck.until(b"end")]
        return numbers == list(range(20_000)), f"{len(numbers)} came, of which {len(set(numbers))} differ; in order: {numbers == sorted(numbers)}"


def broadcast_beside_publishes(folder):
    """150 trucks have yet to ack a map of 4 MB, which is more than a broker's budget. Their reports are taken all the same."""
    with fleet(folder, brokers=1, has_firewall=True) as (cluster, client):
        links = [call("broker-0", f"truck{number}", False) for number in range(150)]
        for link in links:
            link.sendall(packet(0x82, b"\0\1" + text("m") + b"\1"))
        require(all(link.makefile("rb").read(9)[-1] == 1 for link in links), "a truck has not subscribed")
        reporter = Truck("reporter")
        client.create_producer("mqtt").send(bytes(4000 if CONTROL else 4_000_000), partition_key="m")
        limit = 'broker_limits_hit_total{limit="memory_bytes"}'
        wait_until(lambda: cluster.metric(limit, "broker") or len(select.select(links, [], [], 0)[0]) == len(links), PATIENCE)
        reporter.publish("gps", "here", 1)
        return wait_until(lambda: len(reporter.acks) == 1, PATIENCE), f"{len(reporter.acks)} of 1 reports were taken"


def openssl(*arguments, given=b""):
    return subprocess.run(["openssl", *map(str, arguments)], input=given, capture_output=True, check=True).stdout


def decrypted(message, private_key):
    plain, rest = b"", message.payload
    for name, value in getattr(message.properties, "UserProperty", []):
        first, _, second = value.partition(" ")
        if name == "pulsar-encryption-key":
            key = openssl("pkeyutl", "-decrypt", "-inkey", private_key, "-pkeyopt", "rsa_padding_mode:oaep", given=base64.b64decode(first))
        elif name == "pulsar-encrypted-part":
            part, rest = rest[: int(second)], rest[int(second) :]
            # This command has no GCM, which is a counter from 2 and then a tag of 16 bytes.
            plain += openssl("enc", "-d", "-aes-256-ctr", "-K", key.hex(), "-iv", base64.b64decode(first).hex() + "00000002", given=part[:-16])
        elif name == "pulsar-compression":
            plain = zlib.decompress(plain)
    return plain + rest


def encrypted(folder):
    """A truck with the private key opens what a service has compressed and encrypted, even in chunks."""
    with fleet(folder, brokers=1) as (_, client):
        private, public = f"{folder}/private.pem", f"{folder}/public.pem"
        openssl("genrsa", "-traditional", "-out", private, 2048)
        openssl("rsa", "-in", private, "-pubout", "-out", public)
        truck = Truck("truck")
        truck.subscribe("orders")
        keys = {} if CONTROL else {"encryption_key": "fleet", "crypto_key_reader": pulsar.CryptoKeyReader(public, private)}
        producer = client.create_producer("mqtt", compression_type=CODECS.ZLib, chunking_enabled=True, **keys)
        orders = [b"turn back", random.Random(1).randbytes(1000 if CONTROL else 6_000_000)]
        for order in orders:
            producer.send(order, partition_key="orders")
        client.create_producer("mqtt").send(b"end", partition_key="orders")
        opened = [decrypted(message, private) for message in truck.until(b"end")]
        return opened == orders, f"{sum(map(orders.count, opened))} of 2 orders were opened"


ALL = [chunked_and_large, owner_dies_within_batches, broadcast_beside_publishes, owner_dies_within_a_map, encrypted]
