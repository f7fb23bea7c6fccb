"""Cases about devices that speak MQTT. What they publish is verified by a Pulsar consumer."""

import contextlib
import functools
import itertools
import subprocess
import threading
from collections import defaultdict

import browsers
import costs
import crowds
import due_wills
import fencing
import large
import order
import policies
import pulsar
import queues
import returns
import rollbacks
from depot import Service, fleet, owner_of, port_of, restart
from harness import CONTROL, by_name, require, wait_until
from trucks import PATIENCE, Truck, properties

SECONDS = 240
SESSIONS = "pulsar/system/mqtt_sessions-partition-"
# The home that the name "truck" hashes to.
HOME_OF_TRUCK = 15


@contextlib.contextmanager
def steadily(send):
    """Calls `send` with rising numbers until the block ends. The list then holds those numbers."""
    stop, sent = threading.Event(), []

    def run():
        while not stop.wait(0.005):
            sent.append(str(len(sent)))
            send(sent[-1])

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    yield sent
    stop.set()
    thread.join()


def send_in_order(truck, name, waiting):
    """Paho sends a new message ahead of those that it must resend, so after a break none is given to it until those are done. Returns whether none waits."""
    if not truck.ends.empty() and truck.client.is_connected() and len(truck.acks) >= truck.sent:
        truck.ends.queue.clear()
    while waiting and truck.ends.empty():
        truck.publish(name, waiting.pop(0), 2)
    return not waiting


def stored_once_through_kills(folder):
    """Each stock client publishes at QoS 2 through every broker. All are killed in turn, so each truck loses its edge, its home and its owner."""
    with fleet(folder, brokers=3) as (cluster, client):
        service, trucks, programs, waiting = Service(client), {}, {}, defaultdict(list)
        dispatcher = Truck("dispatcher")
        dispatcher.subscribe("trucks/#")
        for port in map(port_of, cluster.names("broker")):
            for version in (3, 5):
                trucks[f"python{version}-{port}"] = Truck(f"python{version}-{port}", port, version)
            name = f"mosquitto-{port}"
            commands = {
                name: ["mosquitto_pub", "-h", "127.0.0.1", "-p", port, "-i", name, "-c", "-q", 2, "-l", "-t", f"trucks/{name}"],
                f"java-{port}": ["java", "-Xmx64m", "JavaTruck", port, f"java-{port}"],
            }
            for name, command in commands.items():
                programs[name] = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, text=True)

        def send(number):
            for name, truck in trucks.items():
                waiting[name].append(number)
                send_in_order(truck, f"trucks/{name}", waiting[name])
            for program in programs.values():
                print(number, file=program.stdin, flush=True)

        keys = [f"trucks/{name}" for name in [*trucks, *programs]]
        with steadily(send) as sent:
            for broker in [*cluster.names("broker"), None]:
                goal = len(sent) + 20
                service.read_until(lambda goal=goal: all(len(service.by_key[key]) >= goal for key in keys))
                if broker:
                    restart(cluster, broker)
        for name, truck in trucks.items():
            require(wait_until(functools.partial(send_in_order, truck, f"trucks/{name}", waiting[name]), PATIENCE), f"{name} has not come back")
            truck.settle()
        service.read_until(lambda: all(sent[-1] in service.by_key[key][-1:] for key in keys))
        dispatcher.publish("trucks/end", b"end", 2)
        dispatched = defaultdict(list)
        for message in dispatcher.until(b"end"):
            dispatched[message.topic].append(message.payload.decode())
        stored = service.read_all()
        wrong = {key: (len(stored[key]), len(dispatched[key])) for key in keys if not stored[key] == dispatched[key] == sent}
        return not wrong, f"{len(keys)} trucks sent {len(sent)} each; stored or dispatched otherwise: {wrong}"


def stays_connected(folder, topic):
    with fleet(folder, brokers=3) as (cluster, client):
        service, victim = Service(client), owner_of(cluster, topic)
        truck = Truck("truck", port_of(next(name for name in cluster.names("broker") if name != victim)), will=("wills", "lost"))
        with steadily(lambda number: truck.publish("scans", number, 1)) as sent:
            service.read_until(lambda: len(service.by_key["scans"]) >= 50)
            if not CONTROL:
                cluster.kill(victim)
            goal = len(sent) + 50
            service.read_until(lambda: len(service.by_key["scans"]) >= goal)
        truck.settle()
        stall = max(later - earlier for (earlier, _), (later, _) in itertools.pairwise(truck.acks))
        has_stayed = truck.ends.empty()
        truck.leave()
        returned = Truck("truck", truck.client.port)
        stored = service.read_all()
        seen = f"{len(stored['scans'])} of {len(sent)} are stored, after a stall of {stall:.2f} s; it stayed: {has_stayed}; its session did: {returned.had_session}"
        return has_stayed and returned.had_session and stored == {"scans": sent}, seen


def owner_dies(folder):
    """Even at QoS 1 nothing is stored twice, since the truck never has to resend."""
    return stays_connected(folder, "public/default/mqtt")


def home_dies(folder):
    return stays_connected(folder, f"{SESSIONS}{HOME_OF_TRUCK}")


def will_after_the_edge_dies(folder):
    """The truck that does not come back leaves its will, once. The one that has said goodbye leaves none."""
    with fleet(folder, brokers=2) as (cluster, client):
        service = Service(client)
        lost, polite = (Truck(name, port_of("broker-1"), will=("wills", name), keep_alive=4) for name in ("lost", "polite"))
        polite.leave()
        Truck("polite").leave()
        cluster.kill("broker-1")
        lost.leave()
        cluster.up("broker-1")
        service.read_until(lambda: "lost" in service.by_key["wills"])
        restart(cluster, "broker")
        Truck("lost")
        wills = service.read_all()["wills"]
        return wills == ["lost"], f"the wills are {wills}"


def reaches_an_absent_truck(folder, fault):
    with fleet(folder, brokers=1, levels=2) as (cluster, client):
        truck = Truck("truck")
        refusal = truck.subscribe("trucks/+/orders")
        truck.publish("trucks/9/state", "parked", 1, retain=True, properties=properties("PUBLISH", UserProperty=("trip", "7"), ContentType="text/plain"))
        truck.settle()
        truck.subscribe("trucks/9/orders")
        truck.subscribe("trucks/9")
        truck.leave()
        service = Service(client, "trucks.9")
        service.read_until(lambda: service.by_key)
        batcher = client.create_producer("trucks.9", batching_enabled=True, compression_type=pulsar.CompressionType.LZ4)
        for number in range(300):
            batcher.send_async(b"%d" % number, lambda *_: None, partition_key=("trucks/9/orders", "trucks/9/other")[number % 2], properties={"n": str(number)})
        batcher.flush()
        batcher.send(b"end")
        batcher.close()
        fault(cluster)
        truck = Truck("truck")
        orders = [(message.topic, message.payload, message.properties.UserProperty) for message in truck.until(b"end")]
        visitor = Truck("visitor", version=3)
        old_refusal = visitor.subscribe("#")
        visitor.subscribe("trucks/9/+")
        state = visitor.messages.get(timeout=PATIENCE)
        checks = {
            "the session is kept": truck.had_session,
            "the orders come": orders == [("trucks/9/orders", b"%d" % number, [("n", str(number))]) for number in range(0, 300, 2)],
            "the state is retained": (state.topic, state.payload, state.retain) == ("trucks/9/state", b"parked", True),
            "the service sees properties": service.last.properties() == {"trip": "7", "mqtt-content-type": "text/plain"},
            "wildcards across topics are refused": (refusal, old_refusal) == (0xA2, 0x80),
        }
        return all(checks.values()), f"{checks}"


def offline_queue(folder):
    """A service's compressed batches wait for a truck through a crash of every node, and so does a retained message."""
    return reaches_an_absent_truck(folder, restart)


def subscribes_inside_a_transaction(folder):
    """A truck subscribes between a transaction's two orders, and must get both. Control: it subscribes before them."""
    with fleet(folder, brokers=1) as (cluster, _):
        truck, other = Truck("truck"), Truck("other")
        other.subscribe("news")
        if CONTROL:
            truck.subscribe("orders")
        program = subprocess.Popen(["java", "-Xmx256m", "TwoOrders", cluster.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        require("half\n" in program.stdout, "the first order was not sent")
        truck.subscribe("orders")
        # A further filter gets no earlier message, and a retained one does not wait for the transaction.
        truck.publish("door", "open", 1)
        truck.publish("state", "parked", 1, retain=True)
        truck.settle()
        other.subscribe("door")
        newcomer = Truck("newcomer")
        newcomer.subscribe("state")
        newcomer.until(b"parked")
        truck.publish("news", "end", 1)
        program.communicate("\n", PATIENCE)
        got = [message.payload for message in truck.until(b"leave")]
        stale = other.until(b"end")
        return got == [b"unload"] and not stale, f"before the second order it got {got}; the other got {len(stale)} old messages"


def adds_a_filter_inside_a_transaction(folder):
    """The same for a truck that has another filter already."""
    with fleet(folder, brokers=1) as (cluster, _):
        truck = Truck("truck")
        truck.subscribe("orders" if CONTROL else "news")
        program = subprocess.Popen(["java", "-Xmx256m", "TwoOrders", cluster.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        require("half\n" in program.stdout, "the first order was not sent")
        truck.subscribe("orders")
        program.communicate("\n", PATIENCE)
        got = [message.payload for message in truck.until(b"leave")]
        return got == [b"unload"], f"before the second order it got {got}"


def retained_overtakes_a_transaction(folder):
    """A truck subscribes while an order is in an open transaction, and a later one is retained. Control: it subscribes first."""
    with fleet(folder, brokers=1) as (cluster, _):
        truck, desk = Truck("truck"), Truck("desk")
        if CONTROL:
            truck.subscribe("orders", 1)
        program = subprocess.Popen(["java", "-Xmx256m", "TwoOrders", cluster.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        require("half\n" in program.stdout, "the first order was not sent")
        desk.publish("orders", "wait", 1, retain=True)
        desk.settle()
        truck.subscribe("orders", 1)
        program.communicate("\n", PATIENCE)
        got = [message.payload for message in truck.until(b"leave")]
        return got == [b"unload", b"wait"], f"before the last order it got {got}"


def publish_and_leave(folder):
    """A bare mosquitto_pub waits for nothing at QoS 0. All its lines are stored, and its session leaves nothing behind."""
    with fleet(folder, brokers=1) as (cluster, client):
        service, lines = Service(client), [f"{number} {'x' * 200}" for number in range(20_000)]
        listener = subprocess.Popen(["mosquitto_sub", "-h", "127.0.0.1", "-t", "quiet"])
        subscriptions = lambda: cluster.must("GET", "persistent/public/default/mqtt/subscriptions")
        require(wait_until(lambda: len(subscriptions()) == 2, PATIENCE), "mosquitto_sub has not subscribed")
        subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-t", "scans", "-l"], input="\n".join(lines) + "\n", text=True, check=True)
        subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-t", "one", "-m", "only"], check=True)
        service.read_until(lambda: service.by_key["scans"][-1:] == lines[-1:] and "one" in service.by_key)
        listener.kill()
        is_tidy = wait_until(lambda: subscriptions() == ["service"], PATIENCE)
        return is_tidy and service.by_key["scans"] == lines, f"{len(service.by_key['scans'])} lines are stored; the subscriptions are {subscriptions()}"


CASES = by_name(stored_once_through_kills, owner_dies, home_dies, will_after_the_edge_dies, offline_queue, subscribes_inside_a_transaction,
                adds_a_filter_inside_a_transaction,
                retained_overtakes_a_transaction, publish_and_leave, *fencing.ALL, *large.ALL, *policies.ALL, *queues.ALL, *returns.ALL, *rollbacks.ALL, *due_wills.ALL, *order.ALL, *crowds.ALL, *costs.ALL, *browsers.ALL)
