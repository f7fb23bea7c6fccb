"""Cases about the PROXY protocol, with a scripted proxy."""

import json
import time

import wire
from harness import http, wait_until
from network import Stage

PROXY, OTHER = "127.0.0.2", "127.0.0.3"
HEADER = b"PROXY TCP4 192.0.2.7 127.0.0.1 5000 6650\r\n"


def only_proxies_name_clients(folder):
    """A listed proxy may send a header, even in pieces, or none. Anybody else who sends one is refused, and the log says why."""
    with Stage(folder, f'broker:proxies=["{PROXY}"]', storage=3, brokers=1, threads=1) as stage:
        stage.up()
        port, web = stage.port("broker-0"), stage.nodes["broker-0"]["ready_url"].removesuffix("/ready")

        def shown(topic, source, *pieces):
            def preface(socket):
                for piece in pieces:
                    socket.sendall(piece)
                    time.sleep(0.05)

            try:
                with wire.Connection(port, source=source, preface=preface) as client:
                    client.expect(wire.SUCCESS, wire.subscription(f"persistent://public/default/{topic}", "billing"))
                    stats = json.loads(http(f"{web}/admin/v2/persistent/public/default/{topic}/stats", timeout=30)[1])
                    return stats["subscriptions"]["billing"]["consumers"][0]["address"]
            except (wire.Refused, ConnectionError):
                return "refused"

        # The scripted client looks nothing up, so its topics must have an owner already.
        stage.fill(["whole", "pieces", "none", "direct", "forged", "malformed"])
        seen = [
            shown("whole", PROXY, HEADER),
            shown("pieces", PROXY, HEADER[:3], HEADER[3:-1], HEADER[-1:]),
            shown("none", PROXY),
            shown("direct", OTHER),
            shown("forged", OTHER, HEADER),
            shown("malformed", PROXY, b"PROXY TCP4 nobody\r\n"),
        ]
        log = stage.folder / "broker-0.log"
        is_logged = wait_until(lambda: "list it in `proxies`" in log.read_text(), 30)
        wanted = ["192.0.2.7", "192.0.2.7", PROXY, OTHER, "refused", "refused"]
        return seen == wanted and is_logged, f"the statistics showed {seen}, and the log {'names' if is_logged else 'lacks'} the setting"


CASES = (only_proxies_name_clients,)
