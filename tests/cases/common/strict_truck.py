"""A device of MQTT 3.1.1 that keeps its packet IDs as the standard says, and whose link breaks where a case wants."""

import contextlib
import socket
from collections.abc import Callable, Iterator

from harness import CONTROL
from trucks import MQTT_PORT, PATIENCE

PUBLISH, PUBREC, PUBREL, PUBCOMP, SUBACK = 3, 5, 6, 7, 9


class StrictTruck:
    """It takes a message under an ID that it holds for a repeat. Its packets are short."""

    def __init__(self, name: bytes = b"truck") -> None:
        self.name = name
        self.held: set[bytes] = set()
        self.orders: list[bytes] = []

    @contextlib.contextmanager
    def connection(self) -> Iterator[None]:
        """A call that has waited for a takeover may be closed unanswered, and is then made again."""
        while True:
            with socket.create_connection(("127.0.0.1", MQTT_PORT), PATIENCE) as self.link, self.link.makefile("rb") as self.stream:
                self.send(0x10, b"\0\4MQTT\4\0\0\0\0" + bytes([len(self.name)]) + self.name)
                if self.stream.read(4):
                    yield
                    return

    def send(self, first: int, body: bytes) -> None:
        self.link.sendall(bytes([first, len(body)]) + body)

    def read(self) -> tuple[int, bytes]:
        first, length = self.stream.read(2)
        return first >> 4, self.stream.read(length)

    def serve_until(self, last: int) -> None:
        """Answers all packets before one of this kind. It takes that one too, but leaves it unanswered."""
        while True:
            kind, body = self.read()
            if kind == PUBLISH:
                packet_id, payload = body[2 + body[1] : 4 + body[1]], body[4 + body[1] :]
                if packet_id not in self.held:
                    self.orders.append(payload)
                self.held.add(packet_id)
            if kind == last:
                return
            if kind == PUBREL:
                self.held.discard(body)
                self.send(PUBCOMP << 4, body)

    def subscribe(self) -> None:
        self.send(0x82, b"\0\1\0\6orders\2")
        self.serve_until(SUBACK)

    def take_order(self, send_order: Callable[[], object]) -> None:
        send_order()
        self.serve_until(PUBLISH)

    def scan(self, payload: bytes, is_resend: bool = False) -> None:
        """Publishes at QoS 2, always under the same ID."""
        self.send(PUBLISH << 4 | is_resend << 3 | 4, b"\0\5scans\0\7" + payload)
        self.serve_until(PUBREC)

    def release_scan(self) -> None:
        self.send(PUBREL << 4 | 2, b"\0\7")
        self.serve_until(PUBCOMP)

    def lose_a_packet(self) -> None:
        """Connects, and loses its link with all that has followed the CONNACK. Control: it does not connect."""
        if not CONTROL:
            with self.connection():
                self.read()
