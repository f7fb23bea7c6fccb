"""fleet.py ORDERS HISTORY. Plays trucks on Paho, callers over HTTP and the services behind them, and records what they ask and are told.

It judges nothing; see ../devices.py. A label is its source's name and a number. An audience says who is to get all of a source.
"""

import contextlib
import itertools
import json
import os
import random
import socket
import ssl
import sys
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import pulsar
from cluster import Diary, http, opener_for
from recorder import connect, label_of
from trucks import Truck, paho

T = TypeVar("T")
NAMESPACE = "check/fleet"
TRUCKS, KEEP_ALIVE, PARTITIONS_MAX = 6, 5, 8
ORDERS, HISTORY = json.loads(Path(sys.argv[1]).read_text()), Diary(sys.argv[2])
OPENER = opener_for(ORDERS["authority"] and ssl.create_default_context(cafile=ORDERS["authority"]), ORDERS["token"])
CALM, NUMBERS = threading.Event(), itertools.count()
# These only tell when to stop waiting.
SENT: dict[str, set[str]] = defaultdict(set)
GOT: dict[str, set[str]] = defaultdict(set)
AWAITED: list[tuple[str, str]] = []


def persist(attempt: Callable[[], T]) -> T:
    while True:
        with contextlib.suppress(Exception):
            return attempt()
        time.sleep(0.2)


def expect(check: str, by: str, source: str, once: bool = False, ordered: bool = True) -> None:
    HISTORY.note("audience", check=check, by=by, source=source, once=once, ordered=ordered)
    if by != "log":
        AWAITED.append((by, source))


def compose(source: str, padding: int = 0) -> bytes:
    label = f"{source}:{next(NUMBERS)}"
    payload = f"{label}|{random.randbytes(random.randrange(200)).hex()}{' ' * padding}".encode()
    HISTORY.note("send", m=label, crc=zlib.crc32(payload))
    return payload


def confirm(payload: bytes, **fields: object) -> None:
    HISTORY.note("sent", m=(label := label_of(payload)), **fields)
    SENT[label.partition(":")[0]].add(label)


def take(by: str, payload: bytes, **fields: object) -> None:
    HISTORY.note("got", by=by, m=(label := label_of(payload)), crc=zlib.crc32(payload), **fields)
    GOT[by].add(label)


def keep_releases(client: paho.Client) -> None:
    """At its second try to reconnect, Paho forgets that it has released a message, and publishes it anew. MQTT forbids that, and
    no broker can tell. So that no double needs an excuse, each try finds the message as the first did."""

    def reset() -> None:
        with client._out_message_mutex:
            for message in client._out_messages.values():
                if message.state == paho.mqtt_ms_resend_pubrel:
                    message.state = paho.mqtt_ms_wait_for_pubcomp
            paho.Client._messages_reconnect_reset_out(client)

    client._messages_reconnect_reset_out = reset


def redirect(client: paho.Client) -> None:
    """Paho's own setters refuse while the client is reconnecting."""
    client._host, client._port = random.choice(ORDERS["mqtt"])


def device(name: str, by: str, version: int = 5, namespace: str = NAMESPACE) -> Truck:
    """It returns to any broker."""
    host, port = random.choice(ORDERS["mqtt"])
    truck = Truck(name, port, version, namespace, ORDERS["token"], ORDERS["authority"], keep_alive=KEEP_ALIVE, host=host)
    truck.client.on_message = lambda _client, _data, message: take(by, message.payload)
    truck.client.on_pre_connect = lambda client, _data: redirect(client)
    keep_releases(truck.client)
    return truck


def drive(truck: Truck, number: int, qos: int) -> None:
    """Reports its positions, and now and then loses its link with some under way."""
    while not CALM.wait(random.uniform(0, 1)):
        reports = [compose(f"truck{number}") for _ in range(random.randint(1, 6))]
        for report in reports:
            truck.publish(f"trucks/{number}/gps", report, qos, retain=True)
        if random.random() < 0.05 and (link := truck.client.socket()):
            with contextlib.suppress(OSError):
                socket.socket.shutdown(link, socket.SHUT_RDWR)
        persist(truck.settle)
        if refusals := [code for _, code in truck.acks[-len(reports) :] if code >= 0x80]:
            HISTORY.note("refused", by=f"truck{number}", codes=refusals)
            continue
        for report in reports:
            confirm(report)


def dispatch(client: pulsar.Client, number: int, batches: bool) -> None:
    """Some orders compress a thousandfold."""

    def answered(order: bytes, result: pulsar.Result, _id: object) -> None:
        if result == pulsar.Result.Ok:
            confirm(order)
        answers.release()

    answers, codec = threading.Semaphore(0), getattr(pulsar.CompressionType, ("NONE", "ZSTD", "LZ4")[number % 3])
    padding = 1_000_000 if codec == pulsar.CompressionType.ZSTD else 64_000
    options = {"batching_enabled": batches, "compression_type": codec, "send_timeout_millis": 0}
    producer = persist(lambda: client.create_producer(f"{NAMESPACE}/trucks.{number}", **options))
    while not CALM.wait(random.uniform(0, 1)):
        orders = [compose(f"orders{number}", padding * (random.random() < 0.02)) for _ in range(random.randint(1, 6))]
        for order in orders:
            producer.send_async(order, partial(answered, order), partition_key=f"trucks/{number}/orders")
        for _ in orders:
            answers.acquire()


def let_in(name: str, will: bytes | None = None) -> paho.Client | None:
    client = paho.Client(paho.CallbackAPIVersion.VERSION2, name, clean_session=random.random() < 0.5, reconnect_on_failure=False)
    client.username_pw_set(NAMESPACE, ORDERS["token"])
    if will:
        client.will_set("trucks/lost/visitor", will, qos=1)
    if ORDERS["authority"]:
        client.tls_set(ORDERS["authority"])
    client.connect(*random.choice(ORDERS["mqtt"]), KEEP_ALIVE)
    while not client.is_connected():
        if client.loop(0.2) != paho.MQTT_ERR_SUCCESS:
            return None
    return client


def visit() -> None:
    """Connects once with a will, and then says goodbye or vanishes. It may also call again, before that or just after."""
    will = compose("will")
    name, says_goodbye, calls_again = label_of(will), random.random() < 0.5, random.random() < 0.5
    if not (client := let_in(name, will)):
        return
    if says_goodbye:
        client.disconnect()
        HISTORY.note("goodbye", m=name)
    # Release 0.1.0 leaves no will for a connection that another replaces.
    if calls_again and not ORDERS["has_earlier_build"]:
        with contextlib.suppress(OSError):
            if successor := let_in(name):
                successor.disconnect()
    if not says_goodbye:
        client.socket().close()
        confirm(will)


def visit_often() -> None:
    while not CALM.wait(random.uniform(0, 1)):
        with contextlib.suppress(OSError):
            visit()


def post(path: str, body: object) -> tuple[int, str]:
    return http(OPENER, random.choice(ORDERS["http"]) + path, body)


def post_scans(scans: list[bytes], first: int | None = None) -> tuple[int, str]:
    messages: list[dict[str, Any]] = [{"key": label_of(scan), "payload": scan.decode()} for scan in scans]
    if not first:
        return post(f"/topics/persistent/{NAMESPACE}/scans", {"messages": messages})
    messages = [message | {"sequenceId": number} for number, message in enumerate(messages, first)]
    return post(f"/topics/persistent/{NAMESPACE}/scans", {"messages": messages, "producerName": "scanner"})


def post_once() -> None:
    while not CALM.wait(random.uniform(0, 0.6)):
        scans = [compose("posted") for _ in range(random.randint(1, 6))]
        answer = post_scans(scans)[1]
        if "messagePublishResults" in answer:
            for scan, result in zip(scans, json.loads(answer)["messagePublishResults"], strict=True):
                if result.get("messageId"):
                    confirm(scan, id=result["messageId"])


def post_until_stored() -> None:
    """Now and then it repeats a request as if the answer had been lost, and the topic may grow in between."""
    first, partitions = 1, 2
    while not CALM.wait(random.uniform(0, 0.6)):
        scans = [compose("numbered") for _ in range(random.randint(1, 6))]
        while post_scans(scans, first)[0] != 200:
            time.sleep(0.2)
        for scan in scans:
            confirm(scan)
        if random.random() < 0.1:
            if partitions < PARTITIONS_MAX and random.random() < 0.3:
                partitions += 1
                post(f"/admin/v2/persistent/{NAMESPACE}/scans/partitions", partitions)
            post_scans(scans, first)
        first += len(scans)


def follow_the_feed(client: pulsar.Client) -> None:
    options = {"consumer_type": pulsar.ConsumerType.Failover, "initial_position": pulsar.InitialPosition.Earliest}
    consumer = persist(lambda: client.subscribe(f"persistent://{NAMESPACE}/trucks.*", "tracking", **options))
    while True:
        message = consumer.receive()
        take("feed", message.data())
        with contextlib.suppress(pulsar.PulsarException):
            consumer.acknowledge(message)


def read(client: pulsar.Client, topic: str) -> list[pulsar.Message]:
    """Up to a message of its own, since this client may make up the answer that there is no more."""
    end = f"end {next(NUMBERS)}".encode()
    client.create_producer(topic).send(end)
    reader, found = client.create_reader(topic, pulsar.MessageId.earliest), []
    while (message := reader.read_next(20_000)).data() != end:
        found.append(message)
    return found


def read_log(client: pulsar.Client, topic: str) -> None:
    for message in persist(lambda: read(client, topic)):
        place = message.message_id()
        take("log", message.data(), id=f"{place.ledger_id()}:{place.entry_id()}:{place.partition()}")


def read_back() -> None:
    client = connect(ORDERS, "fast")
    topics = [f"{NAMESPACE}/trucks.{name}" for name in [*range(TRUCKS), "lost"]]
    topics += persist(lambda: client.get_topic_partitions(f"{NAMESPACE}/scans"))
    readers = [start(read_log, client, topic) for topic in topics]
    newcomer = persist(lambda: device("newcomer", "newcomer"))
    for number in range(TRUCKS):
        newcomer.subscribe(f"trucks/{number}/gps", 1)
    while len(GOT["newcomer"]) < TRUCKS:
        time.sleep(0.1)
    for reader in readers:
        reader.join()
    HISTORY.note("end")


def await_audiences(senders: list[threading.Thread]) -> None:
    for sender in senders:
        sender.join()
    while not all(SENT[source] <= GOT[by] for by, source in AWAITED):
        time.sleep(0.2)
    HISTORY.note("done")


def start(job: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def start_truck(client: pulsar.Client, number: int) -> list[threading.Thread]:
    name, qos, batches = f"truck{number}", 1 if number % 4 == 0 else 2, number >= 4
    truck = device(name, name, version=(5, 4)[number % 2])
    truck.subscribe(f"trucks/{number}/orders", qos)
    expect("device-publishes", "log", name, once=qos == 2)
    expect("device-publishes", "feed", name, ordered=False)
    # A batch comes at QoS 1, and so can overtake a message at QoS 2, which Paho gives out only at its release.
    expect("device-deliveries", name, f"orders{number}", once=qos == 2 and not batches, ordered=qos == 1 or not batches)
    return [start(drive, truck, number, qos), start(dispatch, client, number, batches)]


def main() -> None:
    client = connect(ORDERS, "fast")
    for name in "left", "right":
        device(name, "share").subscribe("$share/yard/trucks/1/gps", 1)
    expect("device-deliveries", "share", "truck1", ordered=False)
    device("noticeboard", "device", namespace="check/billing-notes").subscribe("notes/#")
    expect("wills", "log", "will", once=True, ordered=False)
    expect("wills", "feed", "will", ordered=False)
    for source in "posted", "numbered":
        expect("http-publishes", "log", source, once=True, ordered=False)
    senders = [thread for number in range(TRUCKS) for thread in start_truck(client, number)]
    start(follow_the_feed, client)
    start(await_audiences, [*senders, start(visit_often), start(post_once), start(post_until_stored)])
    HISTORY.note("ready")
    sys.stdin.readline()
    CALM.set()
    if sys.stdin.readline():
        start(read_back)
        sys.stdin.readline()
    os._exit(0)


if __name__ == "__main__":
    main()
