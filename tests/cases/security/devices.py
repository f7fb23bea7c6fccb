"""Cases about what a device's token allows."""

from secured import Cluster, wait_until
from trucks import MQTT_PORT, PATIENCE, Truck, paho

FORBIDDEN, BAD_TOKEN = 0x87, 0x86
WITH_WILL = 4


def confined_truck(_folder):
    """Over TLS, a token for one topic reaches no other truck's names or session, and its connection ends with it."""
    with Cluster(f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:
        cluster.http("POST", "/admin/v2/namespaces/public/default/mqttLevels", cluster.operator, 2)
        cluster.kill("broker-0")
        cluster.start("broker-0")
        wait_until(lambda: cluster.is_ready("broker-0"), 90, "the broker to be ready")

        def truck(number, valid_for="1h", **options):
            token = cluster.token(f"truck-{number}", f"public/default/trucks.{number}=produce,consume", valid_for=valid_for)
            return Truck("truck", **{"user": "any", "token": token, "authority": cluster.authority, **options})

        def code_of(device, name):
            device.publish(name, name, 1)
            return device.settle()

        nine, ninety = truck(9), truck(90)
        codes = {
            "its own filter": (nine.subscribe("trucks/9/#"), 2),
            "another's filter": (ninety.subscribe("trucks/9/#"), FORBIDDEN),
            "another's name": (code_of(ninety, "trucks/9/gps"), FORBIDDEN),
            "a name with a dot": (code_of(nine, "trucks.9"), FORBIDDEN),
            "its own name": (code_of(nine, "trucks/9/end"), 0),
            "what came before that": (nine.until(b"trucks/9/end"), []),
            "another's session under the same client ID": (ninety.had_session or not nine.ends.empty(), False),
            "a will under another's name": (truck(7, will=("trucks/9/state", "lost")).code, FORBIDDEN),
            "another namespace": (truck(7, user="acme/fleet").code, FORBIDDEN),
            "its own name, over WebSocket": (code_of(truck(6, transport="websockets"), "trucks/6/gps"), 0),
            "a forged token, over WebSocket": (truck(6, token="forged", transport="websockets").code, BAD_TOKEN),
            "a forged token": (truck(7, token="forged").code, BAD_TOKEN),
            "no token, in 3.1.1": (truck(7, user=None, version=3).code, BAD_TOKEN),
        }
        brief = truck(8, valid_for="3s")
        brief.ends.get(timeout=PATIENCE)
        wrong = {what: found for what, (found, expected) in codes.items() if found != expected}
        return not wrong, f"wrong answers: {wrong}"


def will_after_revocation(_folder):
    """Two trucks lose their grants: one while it is connected, and one while its will is delayed. Only a third truck's will is published."""
    with Cluster(f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:
        grants = "/admin/v2/namespaces/public/default/permissions/"

        def truck(name, delay=None):
            will = None if delay is None else ("wills", name)
            token = cluster.token(name, "public/default=consume")
            return Truck(name, user="any", token=token, authority=cluster.authority, will=will, will_delay=delay)

        def vanish(device):
            device.client.disconnect(paho.ReasonCode(paho.PacketTypes.DISCONNECT, identifier=WITH_WILL))
            device.client.loop_stop()

        def is_let_in(name):
            device = truck(name, 0)
            device.leave()
            return device.code == 0

        for name in ("connected", "away", "rightful"):
            cluster.http("POST", grants + name, cluster.operator, ["produce"])
        wait_until(lambda: is_let_in("rightful"), PATIENCE, "the grants to arrive")
        watcher, connected = truck("watcher"), truck("connected", 0)
        watcher.subscribe("wills")
        vanish(truck("away", 3000))
        for name in ("away", "connected"):
            cluster.http("DELETE", grants + name, cluster.operator)
        connected.ends.get(timeout=PATIENCE)
        connected.leave()
        # A clean start makes a will due, and is answered only once that is done with.
        for name in ("away", "connected"):
            Truck(name, user="any", token=cluster.token(name, "public/default=consume"), authority=cluster.authority, is_clean=True)
        vanish(truck("rightful", 0))
        wills = [message.payload for message in watcher.until(b"rightful")]
        return not wills, f"published without the right: {wills}"


def consume_is_revoked_and_granted(_folder):
    """A kept session gets nothing while it may not consume, even after an UNSUBSCRIBE. It gets its queue once it may again."""
    with Cluster(f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:

        def truck(rights):
            return Truck("truck", user="any", token=cluster.token("truck", f"public/default={rights}"), authority=cluster.authority)

        device = truck("produce,consume")
        for name in ("orders", "maps"):
            device.subscribe(name)
        device.leave()
        device = truck("produce")
        device.client.unsubscribe("maps")
        for number in range(20):
            device.publish("orders", str(number), 1)
            device.settle()
        if not device.messages.empty():
            return False, "it is sent orders without the right"
        cluster.http("POST", "/admin/v2/namespaces/public/default/permissions/truck", cluster.operator, ["consume"])
        came = len(device.until(b"19")) + 1
        return came == 20, f"{came} of 20 orders came after the grant"


def consume_is_granted_after_a_deletion(_folder):
    """A truck returns to a deleted topic while it may not consume. Its filter comes back with the right, from that topic's start."""
    with Cluster(f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:

        def truck(rights):
            return Truck("truck", user="any", token=cluster.token("truck", f"public/default={rights}"), authority=cluster.authority)

        device = truck("produce,consume")
        device.subscribe("orders")
        device.leave()
        cluster.http("DELETE", "/admin/v2/persistent/public/default/mqtt?force=true", cluster.operator)
        device = truck("produce")
        device.publish("orders", "go", 1)
        device.settle()
        if "mqtt:truck" in cluster.http("GET", "/admin/v2/persistent/public/default/mqtt/subscriptions", cluster.operator)[1]:
            return False, "it has a subscription without the right"
        cluster.http("POST", "/admin/v2/namespaces/public/default/permissions/truck", cluster.operator, ["consume"])
        return not device.until(b"go"), "the order came after the grant"


def unsubscribes_without_the_right(_folder):
    """A filter that is dropped while its topic is gone, by a token that may not consume, does not return with the right."""
    with Cluster(f"broker:mqtt=127.0.0.1:{MQTT_PORT}") as cluster:

        def truck(rights):
            return Truck("truck", user="any", token=cluster.token("truck", f"public/default={rights}"), authority=cluster.authority)

        device = truck("produce,consume")
        for name in ("orders", "maps"):
            device.subscribe(name)
        device.leave()
        cluster.http("DELETE", "/admin/v2/persistent/public/default/mqtt?force=true", cluster.operator)
        device = truck("produce")
        device.client.unsubscribe("maps")
        device.publish("scans", "sent", 1)
        device.settle()
        device.leave()
        device = truck("produce,consume")
        for name in ("maps", "orders"):
            device.publish(name, name, 1)
        came = device.until(b"orders")
        return not came, f"{len(came)} maps came"
