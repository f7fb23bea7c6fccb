"""Devices that speak MQTT over WebSocket."""

import os
import socket

from depot import fleet
from trucks import MQTT_PORT, PATIENCE, Truck

REQUEST = (
    "GET /mqtt HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nUser-Agent: Mozilla/5.0\r\nOrigin: {}\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: mqtt\r\n\r\n"
)


def status_for(origin):
    with socket.create_connection(("127.0.0.1", MQTT_PORT), PATIENCE) as page:
        page.sendall(REQUEST.format(origin).encode())
        return int(page.recv(999).split()[1])


def over_websocket(folder):
    """Screens in both versions exchange small and large messages with a truck, and leave wills. Only a listed page is let in."""
    with fleet(folder, brokers=1, levels=2, settings=['broker:mqtt_origins=["https://map.example"]']):
        truck, wrong = Truck("truck"), []
        for number in range(6):
            name = f"trucks/{number}/news"
            screen = Truck(f"screen-{number}", version=(3, 5)[number % 2], transport="websockets", will=(name, "gone"))
            for device in screen, truck:
                device.subscribe(name)
            payloads = [os.urandom(size) for size in (1, 120, 126, 70_000, 3_000_000)]
            for payload in [*payloads, b"end"]:
                screen.publish(name, payload, 2)
            wrong += [device for device in (screen, truck) if [it.payload for it in device.until(b"end")] != payloads]
            screen.client.loop_stop()
            screen.client.socket().close()
            truck.until(b"gone")
        statuses = [status_for(origin) for origin in ("https://map.example", "https://other.example")]
        return not wrong and statuses == [101, 403], f"{len(wrong)} devices got other messages; the pages were answered {statuses}"


ALL = [over_websocket]
