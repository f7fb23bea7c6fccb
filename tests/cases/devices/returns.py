"""Cases about what a device finds when it comes back."""

import contextlib
import subprocess
import time

import pulsar
from depot import Service, fleet, owner_of, port_of
from fencing import call, packet, text
from harness import CONTROL, require, wait_until
from strict_truck import StrictTruck
from trucks import PATIENCE, Truck, properties


def property_with_a_newline(folder):
    """One of five queued orders has a property of two lines. Mosquitto's client gets them all."""
    with fleet(folder, brokers=1) as (_, client):
        command = ["mosquitto_sub", "-h", "127.0.0.1", "-V", "5", "-i", "truck", "-c", "-q", "1", "-t", "#"]
        subprocess.run([*command, "-E"], check=True)
        producer = client.create_producer("mqtt")
        for order in range(5):
            producer.send(b"%d" % order, properties={"address": "Quay 4\nRotterdam"} if order == 1 and not CONTROL else {})
        came = subprocess.run([*command, "-C", "5", "-W", str(PATIENCE)], capture_output=True, text=True, check=False).stdout.split()
        return came == list("01234"), f"the orders {came} came"


def share_with_a_member_at_level_0(folder):
    """A share's queue is not dropped when its member at QoS 0 is the first to return."""
    with fleet(folder, brokers=1) as (cluster, client):
        for name, level in (("worker", 1), ("helper", int(CONTROL))):
            member = Truck(name)
            member.subscribe("$share/billing/#", level)
            member.leave()
        members = lambda: cluster.must("GET", "persistent/public/default/mqtt/stats")["subscriptions"]["$share/billing/#"]["consumers"]
        require(wait_until(lambda: not members(), PATIENCE), "a member has not left")
        producer = client.create_producer("mqtt")
        for number in range(100):
            producer.send(b"%d" % number)
        helper = Truck("helper")
        return wait_until(lambda: helper.messages.qsize() >= 100, PATIENCE), f"{helper.messages.qsize()} of 100 came"


def retained_messages_expire(folder):
    """Retained messages that have expired leave their room to new ones."""
    with fleet(folder, brokers=1):
        truck = Truck("truck")
        truck.publish("old", b"x" * (7 if CONTROL else 700_000), 1, retain=True, properties=properties("PUBLISH", MessageExpiryInterval=1))
        truck.settle()
        time.sleep(1.1)
        truck.publish("new", b"x" * 700_000, 1, retain=True)
        wait_until(lambda: len(truck.acks) == 2 or not truck.ends.empty(), PATIENCE)
        return len(truck.acks) == 2, f"{len(truck.acks)} of 2 were taken"


def live_message_is_not_marked_retained(folder):
    """Under MQTT 3.1.1, only the copy that a new subscription calls up has the flag."""
    with fleet(folder, brokers=1):
        early, door, late = Truck("early", version=3), Truck("door"), Truck("late", version=3)
        early.subscribe("door", 1)
        door.publish("door", b"open", 1, retain=True)
        door.settle()
        late.subscribe("door", 1)
        flags = [bool(panel.messages.get(timeout=PATIENCE).retain) for panel in (early, late)]
        return flags == [False, True], f"the flags were {flags}"


def releases_keep_their_order(folder):
    """A truck's link breaks twice before its PUBCOMPs. The releases come again in the order of their messages."""
    with fleet(folder, brokers=1) as (_, client):
        truck, producer = Truck("truck", version=3), client.create_producer("mqtt")
        truck.subscribe("o")
        truck.leave()

        def receive(link, stream):
            producer.send(b"", partition_key="o")
            link.sendall(packet(0x50, stream.read(7)[-2:]))
            return stream.read(4)[-2:]

        with call("broker-0", "truck", False) as link, link.makefile("rb") as stream:
            stream.read(4)
            expected = [receive(link, stream) for _ in range(2)]
            if not CONTROL:
                link.sendall(packet(0x70, expected.pop(0)))
            expected.append(receive(link, stream))
        with call("broker-0", "truck", False) as link, link.makefile("rb") as stream:
            stream.read(4 + 4 * len(expected))
            expected.append(receive(link, stream))
        with call("broker-0", "truck", False) as link, link.makefile("rb") as stream:
            released = [stream.read(4)[-2:] for _ in range(1 + len(expected))][1:]
        return released == expected, f"{released} were released, after {expected}"


def link_breaks_after_a_deletion(folder):
    """A truck holds an order's packet ID when its topic is deleted. Its first return breaks, and the next order must still count."""
    with fleet(folder, brokers=1) as (cluster, _):
        truck = StrictTruck()
        with truck.connection():
            truck.subscribe()
            truck.take_order(lambda: Truck("office").publish("orders", b"old", 2))
        cluster.must("DELETE", "persistent/public/default/mqtt?force=true")
        truck.lose_a_packet()
        with truck.connection():
            truck.take_order(lambda: Truck("desk").publish("orders", b"new", 2))
        return truck.orders == [b"old", b"new"], f"it took {truck.orders}"


def unanswered_call_leaves_its_will(folder):
    """Trucks lose their links, call once more, and are gone before the answer. Each is reported lost."""
    with fleet(folder, brokers=2) as (_, client):
        service, names = Service(client), [f"truck{number}" for number in range(20)]
        for name in names:
            with call("broker-0", name, False, will=("wills", name)) as first:
                require(first.recv(4)[3] == 0, "no CONNACK")
                with call("broker-1", name, False, will=("wills", name)) as second:
                    second.recv(4) if CONTROL else time.sleep(0.001)
                time.sleep(0.05)
        with contextlib.suppress(pulsar.Timeout):
            service.read_until(lambda: set(service.by_key["wills"]) == set(names))
        reported = len(set(service.by_key["wills"]))
        return reported == len(names), f"{reported} of {len(names)} left a will"


def edge_loses_only_etcd(folder):
    """A broker is cut off from etcd for longer than its lease. No truck that stays connected there is reported lost."""
    with fleet(folder, brokers=2, has_firewall=True) as (cluster, client):
        service, owner = Service(client), owner_of(cluster, "public/default/mqtt")
        edge = next(name for name in cluster.names("broker") if name != owner)
        trucks = {name: Truck(name, port_of(edge), will=("wills", name), keep_alive=5) for name in map(str, range(8))}
        if not CONTROL:
            cluster.firewall.cut([edge], ["meta"])
        time.sleep(30)
        wronged = [name for name in service.read_all()["wills"] if trucks[name].ends.empty()]
        return not wronged, f"{len(wronged)} trucks were reported lost while they were connected"


def has_levels():
    with call("broker-0", "probe", True) as link, link.makefile("rb") as stream:
        link.sendall(packet(0x82, b"\0\1" + text("#") + b"\0"))
        return stream.read(9)[8:] == b"\x80"


def etcd_is_restored_from_before_the_levels(folder):
    """A restore takes `mqtt_levels` back for a moment, while one truck stays connected. No session ends for that."""
    with fleet(folder, brokers=1) as (cluster, client):
        backup = cluster.folder.parent / "backup"
        cluster.copy_disk("meta-0", backup)
        cluster.must("POST", "namespaces/public/default/mqttLevels", 1)
        require(wait_until(has_levels, PATIENCE), "the broker has not heard of the levels")
        if CONTROL:
            cluster.copy_disk("meta-0", backup)
        staying, away = Truck("staying"), Truck("away")
        for truck in (staying, away):
            truck.subscribe("orders")
        away.leave()
        cluster.kill("meta")
        cluster.replace_disk("meta-0", backup)
        cluster.up("meta")
        require(wait_until(lambda: cluster.admin("GET", "namespaces/public/default/mqttLevels")[0] == 200, PATIENCE), "no catalogue")
        require(*cluster.rebuild_etcd())
        cluster.up()
        client.create_producer("orders").send(b"go")
        trucks = [staying, Truck("away")]
        is_kept = wait_until(lambda: not any(truck.messages.empty() for truck in trucks), PATIENCE)
        return is_kept, f"the trucks got {[truck.messages.qsize() for truck in trucks]} orders"


ALL = [etcd_is_restored_from_before_the_levels, property_with_a_newline, share_with_a_member_at_level_0, retained_messages_expire, live_message_is_not_marked_retained, releases_keep_their_order, link_breaks_after_a_deletion, unanswered_call_leaves_its_will, edge_loses_only_etcd]
