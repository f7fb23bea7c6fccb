"""Records as Ledgerline writes them to etcd, for a case that needs more of them than it could make it write."""

from functools import cache

import wire

VERSION = b"\3"


@cache
def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def sealed(prefix, name, fields):
    """The checksum is affine, so that of the prefix and that of the rest are each computed only once."""
    value = VERSION + fields.rstrip(b"\0")
    head, tail = prefix.encode(), name.encode() + value
    crc = crc32c(head + bytes(len(tail))) ^ crc32c(bytes(len(head)) + tail) ^ crc32c(bytes(len(head + tail)))
    return prefix + name, value + crc.to_bytes(4, "little")


def checked(prefix, name, fields):
    """The keys and values of a record and of its second checksum."""
    second = wire.varint(crc32c(fields.rstrip(b"\0")))
    return [sealed(f"/ledgerline/{prefix}", name, fields), sealed(f"/ledgerline/checksum/{prefix}", name, second)]
