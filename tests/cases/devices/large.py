"""Cases about messages that are not stored as a device is sent them."""

import base64
import random
import subprocess
import zlib

import pulsar
from depot import fleet, port_of
from harness import CONTROL
from trucks import Truck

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


ALL = [chunked_and_large, encrypted]
