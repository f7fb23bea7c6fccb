"""A case about the order in which a device's messages are stored after a reconnection."""

import re
import socket
import threading

from depot import Service, fleet
from harness import require, wait_until
from trucks import MQTT_PORT, PATIENCE, Truck


class Relay:
    """It notes the scans that it passes on. While it is shut it passes nothing on, as a link that is about to break."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port, self.calls, self.seen, self.passed = self.listener.getsockname()[1], [], b"", b""
        self.is_open, self.answers = True, threading.Event()
        self.answers.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            truck, broker = self.listener.accept()[0], socket.create_connection(("127.0.0.1", MQTT_PORT))
            self.calls.append(truck)
            threading.Thread(target=self.pass_up, args=(truck, broker), daemon=True).start()
            threading.Thread(target=self.pass_down, args=(broker, truck), daemon=True).start()

    def pass_up(self, truck, broker):
        while data := truck.recv(65536):
            if self.is_open:
                self.passed += data
                broker.sendall(data)
            self.seen += data
        broker.close()

    def pass_down(self, broker, truck):
        while (data := broker.recv(65536)) and self.answers.wait() and truck is self.calls[-1]:
            truck.sendall(data)


def paho_overtakes_its_resends(folder):
    """Three scans are lost with a link, and a fourth is published before the next CONNACK. They are stored as they arrive."""
    with fleet(folder, brokers=1) as (_, client):
        service, relay = Service(client), Relay()
        truck = Truck("truck", relay.port)
        relay.is_open = False
        for number in range(3):
            truck.publish("scans", f"scan-{number}", 1)
        require(wait_until(lambda: b"scan-2" in relay.seen, PATIENCE), "the scans were not sent")
        relay.answers.clear()
        relay.is_open = True
        relay.calls[0].shutdown(socket.SHUT_RDWR)
        require(wait_until(lambda: relay.passed.count(b"MQTT") == 2, PATIENCE), "the truck does not call again")
        truck.publish("scans", "scan-3", 1)
        wait_until(lambda: b"scan-3" in relay.seen, 5)
        relay.answers.set()
        truck.settle()
        sent, stored = re.findall(r"scan-\d", relay.passed.decode("latin-1")), service.read_all()["scans"]
        return stored == sent and len(sent) == 4, f"Paho sent {sent}, and {stored} are stored"


ALL = [paho_overtakes_its_resends]
