"""Cases about what waits for a device."""

import contextlib
import select
import time
from pathlib import Path

import pulsar
from depot import fleet, restart
from fencing import call, packet, text
from harness import CONTROL, require, wait_until
from trucks import PATIENCE, Truck


def well_compressed(folder):
    """A message that shrinks more than a thousandfold reaches its truck, alone or in a batch."""
    with fleet(folder, brokers=1) as (_, client):
        truck, padding = Truck("truck"), b"\xff" * 100_000
        truck.subscribe("image")
        codec = pulsar.CompressionType.NONE if CONTROL else pulsar.CompressionType.ZSTD
        for batches in (False, True):
            producer = client.create_producer("mqtt", compression_type=codec, batching_enabled=batches)
            producer.send(padding, partition_key="image")
        producer.send(b"end", partition_key="image")
        blocks = [message.payload for message in truck.until(b"end")]
        return blocks == [padding] * 2, f"{len(blocks)} of 2 blocks came"


def batch_for_a_silent_fleet(folder):
    """A compressed batch of 4 MB waits for 400 trucks that ack nothing. Their unpacked copies stay within the broker's budget."""
    with fleet(folder, brokers=1) as (cluster, client):
        links = [call("broker-0", f"truck{number}", False) for number in range(400)]
        for link in links:
            link.sendall(packet(0x82, b"\0\1" + text("#") + b"\1"))
        require(all(link.makefile("rb").read(9)[-1] == 1 for link in links), "a truck has not subscribed")
        large = {"batching_max_allowed_size_in_bytes": 5_000_000, "batching_max_publish_delay_ms": 60_000}
        producer = client.create_producer("mqtt", compression_type=pulsar.CompressionType.LZ4, batching_enabled=True, **large)
        for _ in range(10 if CONTROL else 1000):
            producer.send_async(b"x" * 4000, lambda *_: None)
        producer.flush()
        limit = 'broker_limits_hit_total{limit="memory_bytes"}'
        require(wait_until(lambda: cluster.metric(limit, "broker") or len(select.select(links, [], [], 0)[0]) == len(links), PATIENCE), "nothing is sent")
        status = Path(f"/proc/{cluster.running['broker-0'].pid}/status").read_text()
        peak = int(status.partition("VmHWM:")[2].split()[0]) >> 10
        return peak < 1000, f"the broker has taken {peak} MiB"


def breaks_within_a_batch(folder):
    """A truck's link breaks after every 70 messages of a batch of 200. It gets past that all the same, and misses none."""
    with fleet(folder, brokers=1) as (_, client):
        truck = Truck("truck", version=3)
        truck.subscribe("o", 1)
        truck.leave()
        producer = client.create_producer("mqtt", batching_enabled=not CONTROL, batching_max_publish_delay_ms=60_000)
        for number in range(200):
            producer.send_async(bytes([number]), lambda *_: None, partition_key="o")
        producer.flush()
        taken = []
        for count in (70, 70, 60):
            with call("broker-0", "truck", False, will=("wills", "lost")) as link, link.makefile("rb") as stream:
                stream.read(4)
                for _ in range(count):
                    order = stream.read(8)
                    taken.append(order[7])
                    link.sendall(packet(0x40, order[5:7]))
                reader = client.create_reader("mqtt", pulsar.MessageId.latest)
            reader.read_next(60_000)  # The will follows the acks.
        return taken == list(range(200)), f"it took {len(set(taken))} of 200"


def fill_the_queue(cluster, client, policy):
    truck = Truck("truck", version=3)
    truck.subscribe("#", 1)
    truck.leave()
    producer = client.create_producer("mqtt")
    producer.send(b"x" * 20_000)
    producer.close()
    if not CONTROL:
        cluster.must("POST", "namespaces/public/default/backlogQuota", {"limitSize": 10_000, "policy": policy})
    cluster.kill("broker")
    cluster.up()


def returns_with_messages(folder, count, policy="producer_exception"):
    with fleet(folder, brokers=1) as (cluster, client):
        fill_the_queue(cluster, client, policy)
        with call("broker-0", "truck", False) as link, link.makefile("rb") as stream:
            link.sendall(b"".join(packet(0x32, text("gps") + (1 + number).to_bytes(2, "big") + b"here") for number in range(count)))
            stream.read(4)
            kind = b""
            with contextlib.suppress(ConnectionError):
                while (kind := stream.read(1)) and kind != b"\x40":
                    order = stream.read(3 + len(text("mqtt")) + 2 + 20_000)
                    link.sendall(packet(0x40, order[9:11]))
        return kind == b"\x40", "its publish is acknowledged" if kind == b"\x40" else "it is sent away"


def resend_to_its_own_full_queue(folder):
    """A truck returns with a message for the topic that its own queue has filled. It gets the time to empty that."""
    return returns_with_messages(folder, 1)


def flood_to_its_own_full_queue(folder):
    """The same with more messages than a broker reads ahead, so that the truck's acks are behind them."""
    return returns_with_messages(folder, 1100)


def flood_while_producers_are_held(folder):
    return returns_with_messages(folder, 5000, "producer_request_hold")


def returns_to_a_deleted_topic(folder):
    """A truck's topic is deleted while it is away. If it is told that its session is present, so are its filters."""
    with fleet(folder, brokers=1) as (cluster, client):
        truck = Truck("truck")
        for name in ("orders", "notices"):
            truck.subscribe(name)
        truck.client.unsubscribe("notices")
        truck.subscribe("maps")
        truck.leave()
        if not CONTROL:
            cluster.must("DELETE", "persistent/public/default/mqtt?force=true")
        restart(cluster, "broker")
        producer = client.create_producer("mqtt")
        truck = Truck("truck")
        is_subscribed = "mqtt:truck" in cluster.must("GET", "persistent/public/default/mqtt/subscriptions")
        if not (truck.had_session and is_subscribed):
            return False, f"its session is present: {truck.had_session}; its subscription is: {is_subscribed}"
        for name in ("notices", "orders", "maps"):
            producer.send(name.encode(), partition_key=name)
        came = [message.topic for message in truck.until(b"maps")]
        return came == ["orders"], f"before the maps came {came}"


def topic_is_deleted_under_it(folder):
    """A connected truck is sent away by a deletion, and returns to its filters. One whose topic cannot come back is let in."""
    with fleet(folder, brokers=1, levels=1) as (cluster, client):
        truck, barred = Truck("truck"), Truck("barred")
        truck.subscribe("orders")
        barred.subscribe("maps")
        barred.leave()
        if not CONTROL:
            for topic in ("orders", "maps"):
                cluster.must("DELETE", f"persistent/public/default/{topic}?force=true")
            cluster.must("PUT", "persistent/public/default/maps/partitions", 2)
            truck.connacks.get(timeout=PATIENCE)
        if "mqtt:truck" not in cluster.admin("GET", "persistent/public/default/orders/subscriptions")[1]:
            return False, "it is back without its subscription"
        client.create_producer("orders").send(b"go")
        code = Truck("barred").code
        return truck.until(b"go") == [] and code == 0, f"its order has come, and the other's CONNACK is {code}"


def filters_wait_for_room(folder):
    """A truck's topic has been made anew, with no room for its subscription. It is let in, and subscribed once there is."""
    with fleet(folder, brokers=1) as (cluster, client):
        truck, path = Truck("truck"), "persistent/public/default/mqtt"
        truck.subscribe("orders")
        truck.leave()
        cluster.must("POST", "namespaces/public/default/maxSubscriptionsPerTopic", 2 if CONTROL else 1)
        cluster.must("DELETE", f"{path}?force=true")
        restart(cluster, "broker")
        service = client.subscribe("mqtt", "service")
        truck = Truck("truck")
        if truck.code:
            return False, f"it is refused with {truck.code:#x}"
        service.unsubscribe()
        is_back = wait_until(lambda: "mqtt:truck" in cluster.must("GET", f"{path}/subscriptions"), PATIENCE)
        return is_back and truck.ends.empty(), f"its subscription is back: {is_back}"


def deleted_subscription_waits_for_room(folder):
    """The same if only its subscription has been deleted, and another has taken the room. It can publish meanwhile."""
    with fleet(folder, brokers=1) as (cluster, client):
        truck, path = Truck("truck"), "persistent/public/default/mqtt"
        truck.subscribe("orders")
        truck.leave()
        is_away = lambda: not cluster.must("GET", f"{path}/stats")["subscriptions"]["mqtt:truck"]["consumers"]
        require(wait_until(is_away, PATIENCE), "it has not left")
        cluster.must("POST", "namespaces/public/default/maxSubscriptionsPerTopic", 2 if CONTROL else 1)
        cluster.must("DELETE", f"{path}/subscription/mqtt:truck")
        restart(cluster, "broker")
        service = client.subscribe("mqtt", "service")
        truck = Truck("truck")
        for number in range(3):
            truck.publish("scans", str(number), 1)
            wait_until(lambda: len(truck.acks) == truck.sent or not truck.ends.empty(), PATIENCE)
        service.unsubscribe()
        is_back = wait_until(lambda: "mqtt:truck" in cluster.must("GET", f"{path}/subscriptions"), PATIENCE)
        return is_back and truck.ends.empty(), f"its subscription is back: {is_back}; it was sent away {truck.ends.qsize()} times"


def share_finds_no_room(folder):
    """A truck's new topic has room for its own subscription, but not for its share. It subscribes again, and misses no order."""
    with fleet(folder, brokers=1) as (cluster, client):
        truck = Truck("truck")
        for name in ("orders", "$share/fleet/jobs"):
            truck.subscribe(name)
        truck.leave()
        cluster.must("POST", "namespaces/public/default/maxSubscriptionsPerTopic", 2 if CONTROL else 1)
        cluster.must("DELETE", "persistent/public/default/mqtt?force=true")
        restart(cluster, "broker")
        producer = client.create_producer("mqtt")
        producer.send(b"first", partition_key="orders")
        truck = Truck("truck")
        truck.subscribe("orders")
        producer.send(b"second", partition_key="orders")
        came = truck.until(b"second")
        return len(came) == 1, f"{len(came)} of 1 orders had waited"


def namespace_is_deleted_under_a_device(folder):
    """A subscribed truck makes its topic again at once. A deletion that this thwarts must name a remedy, and that must work."""
    with fleet(folder, brokers=1) as (cluster, _):
        thwarted = 0
        for number in range(8):
            name = f"public/fleet-{number}"
            cluster.must("PUT", f"namespaces/{name}")
            truck = Truck(f"truck-{number}", user=name)
            truck.subscribe("orders")
            status, said = cluster.admin("DELETE", f"namespaces/{name}?force=true")
            if status == 409 and "--auto-create false" in said:
                thwarted += 1
                require(*cluster.command("namespaces", "set", name, "--auto-create", "false"))
                status, said = cluster.admin("DELETE", f"namespaces/{name}?force=true")
            if status != 204:
                return False, f"the deletion is answered {status} {said}"
            truck.leave()
        return True, f"{thwarted} of 8 deletions needed the remedy"


def retention_in_a_remade_topic(folder):
    """A truck is away while its topic is deleted, made again, and sent an order. Retention drops that, and the gap must be counted."""
    with fleet(folder, brokers=1) as (cluster, client):
        truck, path = Truck("truck"), "persistent/public/default/mqtt"
        truck.subscribe("orders")
        truck.leave()
        cluster.must("DELETE", f"{path}?force=true")
        producer = client.create_producer("mqtt")
        producer.send(b"first", partition_key="orders")
        if not CONTROL:
            cluster.must("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": 0, "retentionSizeInMB": 0})
            wait_until(lambda: cluster.must("GET", f"{path}/stats")["storageSize"] == 0, 2 * PATIENCE)
        truck = Truck("truck")
        producer.send(b"second", partition_key="orders")
        came = truck.until(b"second")
        counted = cluster.must("GET", f"{path}/stats")["subscriptions"]["mqtt:truck"].get("droppedMessages", {}).get("retention", 0)
        return (len(came), counted) == ((1, 0) if CONTROL else (0, 1)), f"{len(came)} of 1 orders had waited, and {counted} are counted as dropped"


def unsubscribes_from_a_deleted_topic(folder):
    """A truck drops one of two filters while their topic cannot be made again. Only the other comes back."""
    with fleet(folder, brokers=1, levels=1) as (cluster, client):
        truck, path = Truck("truck"), "persistent/public/default/orders"
        for name in ("orders/old", "orders/new"):
            truck.subscribe(name)
        truck.leave()
        cluster.must("POST", "namespaces/public/default/autoTopicCreation", {"allowAutoTopicCreation": bool(CONTROL)})
        cluster.must("DELETE", f"{path}?force=true")
        with call("broker-0", "truck", False) as link, link.makefile("rb") as stream:
            link.sendall(packet(0xA2, b"\0\1" + text("orders/old")))
            require(stream.read(8)[4] == 0xB0, "no UNSUBACK")
        cluster.admin("PUT", path)
        truck, producer = Truck("truck"), client.create_producer("orders")
        for name in ("old", "new"):
            producer.send(name.encode(), partition_key=f"orders/{name}")
        came = [message.topic for message in truck.until(b"new")]
        return not came, f"{came} came besides"


def deleted_topic_without_etcd(folder):
    """A truck whose topic has been deleted is let in while etcd is away, at its second call at the latest."""
    with fleet(folder, brokers=1, levels=1) as (cluster, _):
        truck = Truck("truck")
        truck.subscribe("orders")
        truck.leave()
        if not CONTROL:
            cluster.must("DELETE", "persistent/public/default/orders?force=true")
        cluster.kill("meta")
        for _ in range(2):
            with call("broker-0", "truck", False) as link:
                if link.recv(4)[3:] == b"\0":
                    return True, "it is let in"
        return False, "it is refused twice"


def remade_topic_without_etcd(folder):
    """A truck's topic has been deleted and made again. It returns while etcd is away, and has its filters at once."""
    with fleet(folder, brokers=1) as (cluster, client):
        truck = Truck("truck")
        truck.subscribe("orders")
        truck.leave()
        cluster.must("DELETE", "persistent/public/default/mqtt?force=true")
        producer = client.create_producer("mqtt")
        if not CONTROL:
            cluster.kill("meta")
            time.sleep(15)
        truck = Truck("truck")
        producer.send(b"go", partition_key="orders")
        has_come = wait_until(lambda: not truck.messages.empty(), PATIENCE)
        return has_come, f"its order has come: {has_come}"


def topic_is_remade_after_its_return(folder):
    """A truck is let in while its topic cannot be made. It gets what is sent there before it has tried again."""
    with fleet(folder, brokers=1, levels=1) as (cluster, client):
        truck, path = Truck("truck"), "persistent/public/default/orders"
        truck.subscribe("orders")
        truck.leave()
        cluster.must("DELETE", f"{path}?force=true")
        if not CONTROL:
            cluster.must("PUT", f"{path}/partitions", 2)
        truck = Truck("truck")
        if not CONTROL:
            cluster.must("DELETE", f"{path}/partitions")
        client.create_producer("orders").send(b"go")
        has_come = wait_until(lambda: not truck.messages.empty(), PATIENCE)
        return has_come, f"its order has come: {has_come}"


def will_at_a_full_backlog(folder, policy):
    with fleet(folder, brokers=1) as (cluster, client):
        fill_the_queue(cluster, client, policy)
        with call("broker-0", "truck", False, will=("state", "lost")) as link:
            require(link.recv(4)[3] == 0, "no CONNACK")
        reader = client.create_reader("mqtt", pulsar.MessageId.earliest)
        try:
            will = [reader.read_next(60_000).data() for _ in range(2)][1]
        except pulsar.Timeout:
            return False, "the will is not stored"
        code = Truck("truck", version=3).code
        return (will, code) == (b"lost", 0), f"the will is {will}, and the truck's CONNACK {code}"


def will_while_producers_are_held(folder):
    """A truck's own queue is over the backlog limit. Its will is stored, so that it can come back and empty that."""
    return will_at_a_full_backlog(folder, "producer_request_hold")


def will_while_producers_fail(folder):
    return will_at_a_full_backlog(folder, "producer_exception")


ALL = [well_compressed, flood_to_its_own_full_queue, flood_while_producers_are_held, batch_for_a_silent_fleet, resend_to_its_own_full_queue, returns_to_a_deleted_topic, topic_is_deleted_under_it, filters_wait_for_room, deleted_subscription_waits_for_room, share_finds_no_room, retention_in_a_remade_topic, namespace_is_deleted_under_a_device, deleted_topic_without_etcd, remade_topic_without_etcd, topic_is_remade_after_its_return, unsubscribes_from_a_deleted_topic, breaks_within_a_batch, will_while_producers_are_held, will_while_producers_fail]
