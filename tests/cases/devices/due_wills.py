"""Cases about a device that returns while its will is due."""

import contextlib
import os
import socket
import time

import pulsar
from depot import Service, fleet, port_of
from fencing import call, packet, text
from harness import CONTROL, require
from trucks import Truck

MIB = 1 << 20


def is_let_in(will):
    """Whether the truck's next CONNECT is accepted. A broker gives it up after 30 s."""
    with call("broker-0", "truck", False, will) as link, link.makefile("rb") as stream:
        is_in = stream.read(4)[3:] == b"\0"
    return is_in, "it is let in" if is_in else "it is locked out"


def loses_its_link(link):
    link.close()
    time.sleep(2)  # The will is then due before the truck calls again.


def connected(will):
    link = call("broker-0", "truck", False, will)
    require(link.recv(4)[3:] == b"\0", "the truck has no session")
    return link


def will_on_full_disks(folder):
    """A truck's queue has filled the disks, and only its acks can make room."""
    sizes = [f"storage:{name}_bytes={size * MIB}" for name, size in {"capacity": 64, "reserve": 24, "journal": 8}.items()]
    with fleet(folder, brokers=1, settings=sizes) as (_, client):
        will = () if CONTROL else ("wills", "lost")
        truck = Truck("truck", version=3)
        truck.subscribe("orders", 1)
        truck.leave()
        link, sent = connected(will), 0
        producer = client.create_producer("mqtt", send_timeout_millis=8000, batching_enabled=False)
        with contextlib.suppress(pulsar.PulsarException):
            while sent < 2000:
                producer.send(os.urandom(100_000), partition_key="orders")
                sent += 1
        require(0 < sent < 2000, "the disks have not filled")
        loses_its_link(link)
        return is_let_in(will)


def will_to_a_new_topic_without_etcd(folder):
    """The will's topic has had no message yet, and cannot be made."""
    with fleet(folder, brokers=1, levels=1) as (cluster, client):
        will = ("wills", "lost")
        link = connected(will)
        if CONTROL:
            client.create_producer("wills").send(b"")
        cluster.kill("meta")
        loses_its_link(link)
        return is_let_in(will)


def asks_for_its_will_and_returns(folder):
    """Trucks publish, leave with reason 0x04, and connect again as soon as the broker has closed."""
    with fleet(folder, brokers=2) as (_, client):
        service, count = Service(client), 20
        for number in range(count):
            name = f"truck{number}"
            with socket.create_connection(("127.0.0.1", port_of("broker-0"))) as link, link.makefile("rb") as stream:
                link.sendall(packet(0x10, text("MQTT") + bytes([5, 6, 0, 0, 0]) + text(name) + b"\0" + text("wills") + text(name)))
                stream.read(stream.read(2)[1])
                link.sendall(packet(0x30, text("gps") + b"\0here") + packet(0xE0, b"\x04\0"))
                stream.read()
            time.sleep(CONTROL)
            with call("broker-1", name, True) as link:
                require(link.recv(4)[3:] == b"\0", "the truck is not let in again")
        wills = service.read_all()["wills"]
        return len(wills) == count, f"{len(wills)} of {count} wills are published"


ALL = [will_on_full_disks, will_to_a_new_topic_without_etcd, asks_for_its_will_and_returns]
