"""A producer that is away for long in the middle of a chunked message."""

import threading
import time

import wire
from harness import CONTROL, require, wait_until
from stage import TOPIC, Stage

AWAY_SECONDS = 25


def dark_producer_never_ends_its_chunks(folder):
    """Go's link breaks after two chunks of five, and stays away for longer than `deduplication_seconds`."""
    with Stage(folder, 20_000) as stage:
        network = stage.start(behind_network=True, settings=[] if CONTROL else ["broker:deduplication_seconds=5"])
        stage.admin("POST", "namespaces/public/default/retention", b'{"retentionTimeInMinutes": 20160, "retentionSizeInMB": -1}')
        client, sends, is_back = stage.client("go", operation_millis=60_000), [], threading.Event()
        client.do("create", "p", topic=TOPIC, chunk=100_000)
        network.passes = lambda kind, _: kind != wire.SEND or sends.append(kind) or len(sends) < 3
        client.do("send", "p", size=450_000)
        require(wait_until(lambda: len(sends) == 5, 30), "the chunks were not sent")
        time.sleep(1)
        network.cut(lambda *_: is_back.wait())
        time.sleep(AWAY_SECONDS)
        is_back.set()
        if not wait_until(client.outcomes, 45):
            return False, f"the send has not ended after {network.connections} connections"
        read = stage.read()
        return read == ["p:0"], f"a reader gets {read}"
