"""What this release stores at the first level, and 0.1.0 cannot work with."""

from deployment import expect
from harness import CONTROL, wait_until
from rolling import NEW, OLD, Mixed
from trucks import MQTT_PORT, Truck

# Release 0.1.0 has room for about 3,100 of them.
STATUSES = 1000 if CONTROL else 5000


def retained_outgrow_the_way_back(folder):
    """Trucks retain their statuses under this release. After going back, one must still be able to change its own."""
    with Mixed(folder, meta=1, storage=3, brokers=1, shards=4, **{"mqtt-port": MQTT_PORT}) as cluster:
        cluster.up()
        for name in cluster.names():
            cluster.restart(name, NEW)
        fleet = Truck("fleet")
        for number in range(STATUSES):
            fleet.publish(f"trucks/{number}/status", b"x" * 200, 1, retain=True)
        wait_until(lambda: len(fleet.acks) == STATUSES or not fleet.ends.empty(), 120)
        fleet.leave()
        cluster.restart("broker-0", OLD)
        truck = Truck("truck-1")
        truck.publish("trucks/1/status", b"y" * 220, 1, retain=True)
        truck.publish("trucks/1/scan", b"scan", 1)
        wait_until(lambda: len(truck.acks) == 2, 20)
        confirmed = sum(code < 0x80 for _, code in truck.acks)
        expect(confirmed == 2, f"under 0.1.0, {confirmed} of the truck's 2 messages are confirmed")
        return "under 0.1.0, the truck has changed its status"
