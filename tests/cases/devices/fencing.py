"""Cases about which connection has a session, and how it ends."""

import contextlib
import signal
import socket
import subprocess
import time
from pathlib import Path

from depot import Service, fleet, owner_of, port_of, restart
from harness import CONTROL, require, wait_until
from trucks import PATIENCE, Truck

GOODBYE = b"\xe0\0"


def text(value):
    return len(value).to_bytes(2, "big") + value.encode()


def packet(kind, body):
    return bytes([kind, len(body)]) + body


def call(broker, name, is_clean, will=()):
    """Sends a CONNECT of version 3.1.1."""
    link = socket.create_connection(("127.0.0.1", port_of(broker)), PATIENCE)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.sendall(packet(0x10, text("MQTT") + bytes([4, 2 * is_clean + 4 * bool(will), 0, 0]) + b"".join(map(text, [name, *will]))))
    return link


def stale_connect(folder):
    """Two trucks give up on a paused broker, and carry on at another. It wakes with their CONNECTs, and hears of no close."""
    with fleet(folder, brokers=2) as (cluster, client):
        service = Service(client)
        cluster.pause("broker-1")
        stale = [call("broker-1", "scanner", False), call("broker-1", "listener", True)]
        stale[0].sendall(packet(0x34, text("scans") + b"\0\1first"))
        time.sleep(1)  # Closer calls may count as simultaneous.
        scanner, listener = Truck("scanner"), Truck("listener")
        listener.subscribe("scans")
        listener.leave()
        scanner.publish("scans", "first", 2)
        scanner.settle()
        scanner.leave()
        (cluster.kill if CONTROL else cluster.resume)("broker-1")
        for link in stale:
            with contextlib.suppress(ConnectionError):
                if link.recv(4)[3:] == b"\0":
                    return False, "an older connection has been given the session"
        scanner, listener = Truck("scanner"), Truck("listener")
        scanner.publish("scans", "second", 2)
        scanner.settle()
        stored, queued = service.read_all()["scans"], listener.until(b"second")
        return stored == ["first", "second"] and len(queued) == 1, f"{stored} are stored, and {len(queued)} were queued"


def paused_proxy(folder):
    """Trucks give up on a paused proxy, hang up, and carry on without it. It wakes, and passes their calls on as new ones."""
    with fleet(folder, brokers=2) as (_, client):
        service, settings = Service(client), Path(folder, "haproxy.cfg")
        settings.write_text(f"listen mqtt\n bind 127.0.0.1:{port_of('broker-9')}\n server one 127.0.0.1:{port_of('broker-1')}\n")
        proxy = subprocess.Popen(["haproxy", "-q", "-n", "100", "-f", settings])
        require(wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", port_of("broker-9"))) == 0, PATIENCE), "no proxy")
        proxy.send_signal(signal.SIGSTOP)
        names = [f"truck{number}" for number in range(20)]
        for number, name in enumerate(names):
            with call("broker-9", name, number % 2) as link:
                link.sendall(packet(0x34, text("hello" if number % 2 else name) + b"\0\1first"))

        def work(word):
            trucks = [Truck(name) for name in names]
            for name, truck in zip(names, trucks):
                truck.publish(name, word, 2)
                truck.settle()
                truck.client.disconnect()
            return sum(truck.had_session for truck in trucks)

        work("first")
        time.sleep(1)  # Closer calls may count as simultaneous.
        proxy.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
        time.sleep(3)
        kept, stored = work("second"), service.read_all()
        proxy.kill()
        wrong = {name: stored[name] for name in names if stored[name] != ["first", "second"]}
        right = len(names) - len(wrong)
        return right == kept == len(names), f"of {len(names)} trucks, {kept} kept their sessions and {right} have each scan stored once; the others have {wrong}"


def cut_off_edge(folder):
    """A broker is cut off from all other nodes. A truck that only listens there is sent on, and gets its order elsewhere."""
    with fleet(folder, brokers=2, has_firewall=True) as (cluster, client):
        producer, owner = client.create_producer("mqtt"), owner_of(cluster, "public/default/mqtt")
        edge = next(name for name in cluster.names("broker") if name != owner)
        truck = Truck("truck", port_of(edge), keep_alive=8)
        truck.subscribe("orders")
        if CONTROL:
            cluster.kill(edge)
        else:
            cluster.firewall.cut([edge], ["broker", "storage", "meta"])
        producer.send(b"turn back", partition_key="orders")
        if not wait_until(lambda: not truck.ends.empty(), PATIENCE):
            return False, "the connection has outlived its session"
        truck.leave()
        return Truck("truck", port_of(owner)).until(b"turn back") == [], "the truck was sent on"


def home_dies_without_etcd(folder):
    """etcd stops, and then the broker with some trucks' homes. They carry on at their topic's owner."""
    with fleet(folder, brokers=2) as (cluster, client):
        client.create_producer("mqtt")
        owner = owner_of(cluster, "public/default/mqtt")
        trucks = [Truck(f"truck{number}", port_of(owner), keep_alive=10) for number in range(12)]
        for second in range(20):
            for truck in trucks:
                truck.publish("scans", "here", 1)
            if second == 0:
                for truck in trucks:
                    truck.settle()
                cluster.kill("meta", *(name for name in cluster.names("broker") if name != owner and not CONTROL))
            time.sleep(1)
        sent_away = sum(not truck.ends.empty() for truck in trucks)
        return not sent_away and all(truck.settle() == 0 for truck in trucks), f"{sent_away} trucks were sent away"


def first_topic_dies_without_etcd(folder):
    """Trucks subscribe to notices, and publish scans at another broker. etcd stops, and then the notices' broker."""
    with fleet(folder, levels=1, brokers=2) as (cluster, client):
        topics = {}
        for number in range(16):
            client.create_producer(f"depot{number}")
            topics[owner_of(cluster, f"public/default/depot{number}")] = f"depot{number}"
        trucks = [Truck(f"truck{number}", port_of("broker-0"), keep_alive=10) for number in range(12)]
        for truck in trucks:
            truck.subscribe(topics["broker-0" if CONTROL else "broker-1"] + "/notices")
        for second in range(50):
            for truck in trucks:
                truck.publish(topics["broker-0"] + "/scans", "here", 1)
            if second == 1:
                cluster.kill("meta", "broker-1")
            time.sleep(1)
        sent_away = sum(not truck.ends.empty() for truck in trucks)
        return not sent_away, f"{sent_away} trucks were sent away"


def connack_comes_first(folder):
    """Trucks return with a release to come from one topic, while the broker of another is paused."""
    with fleet(folder, levels=1, brokers=2, balance="true") as (cluster, client):
        depots = [f"depot{number:x}" for number in range(16)]
        for depot in depots:
            client.create_producer(depot)
        # One broker may have started first, and taken every shard.
        topics = {}

        def are_shared():
            nonlocal topics
            topics = {owner_of(cluster, f"public/default/{depot}"): text(depot) for depot in depots}
            return set(topics) == {"broker-0", "broker-1"}

        require(wait_until(are_shared, PATIENCE), "the topics are not shared")
        names = [f"truck{number}" for number in range(12)]
        for name in names:
            with call("broker-0", name, False) as link, link.makefile("rb") as stream:
                link.sendall(packet(0x82, b"\0\1" + topics["broker-0"] + b"\2" + topics["broker-1"] + b"\2") + packet(0x34, topics["broker-0"] + b"\0\2"))
                while (head := stream.read(2))[0] != 0x62:
                    body = stream.read(head[1])
                    if head[0] >> 4 == 3:
                        link.sendall(packet(0x50, body[-2:]))
        if not CONTROL:
            cluster.pause("broker-1")
        links = [call("broker-0", name, False) for name in names]
        wrong = sum(link.recv(1) not in (b"\x20", b"") for link in links)
        return not wrong, f"{wrong} trucks were sent another packet first"


def will_at_the_cap_on_producers(folder):
    with fleet(folder, brokers=1) as (cluster, client):
        cluster.must("POST", "namespaces/public/default/maxProducersPerTopic", 9 if CONTROL else 1)
        restart(cluster, "broker")
        service = Service(client)
        with call("broker-0", "truck", False, will=("state", "lost")) as link, link.makefile("rb") as stream:
            link.sendall(packet(0x32, text("state") + b"\0\1first"))
            stream.read(8)
        Truck("truck").publish("state", "second", 1)
        service.read_until(lambda: "second" in service.by_key["state"])
        return service.by_key["state"] == ["first", "lost", "second"], f"{service.by_key['state']} are stored"


def goodbye_before_a_reset(folder):
    """Trucks leave without reading their answers, so those reset the connections. Their goodbyes count all the same."""
    with fleet(folder, brokers=1) as (_, client):
        service = Service(client)
        for number in range(10):
            with call("broker-0", f"truck{number}", True, will=("wills", "lost")) as link:
                require(link.recv(4)[3] == 0, "no CONNACK")
                changes = [packet(0x82, bytes([0, 1 + each]) + text(f"orders/{each}") + b"\1") for each in range(0 if CONTROL else 3)]
                link.sendall(b"".join([*changes, packet(0x30, text("gps") + b"last"), GOODBYE]))
        service.read_until(lambda: len(service.by_key["gps"]) == 10 or service.by_key["wills"])
        wills = service.read_all()["wills"]
        return not wills, f"{len(wills)} wills"


ALL = [stale_connect, paused_proxy, connack_comes_first, home_dies_without_etcd, first_topic_dies_without_etcd, will_at_the_cap_on_producers, cut_off_edge, goodbye_before_a_reset]
