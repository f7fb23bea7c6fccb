"""Cases about when messages go: a time to live across an outage, and retention inside a ledger."""

import contextlib
import datetime
import os
import signal
import struct
import subprocess
import sys
import time

import members
import pulsar
import servers
import wire
from harness import CONTROL, PROGRAMS, require, wait_until
from subscribers import TOPIC, Cluster, drain, on_a_site
from trucks import MQTT_PORT, Truck, properties

SECONDS = 180
CASES = {}
case = on_a_site(CASES)
TTL, TTL_SECONDS = "namespaces/public/default/messageTTL", 6


def subscribe(cluster):
    return cluster.python_client().subscribe(TOPIC, "billing", initial_position=pulsar.InitialPosition.Earliest)


def received(cluster):
    consumer, texts = subscribe(cluster), []
    with contextlib.suppress(pulsar.Timeout):
        while True:
            message = consumer.receive(3000)
            texts.append(message.data().decode())
            consumer.acknowledge(message)
    consumer.close()
    return texts


def received_with_a_later_one(cluster):
    """What the subscription gets ahead of a message that is published now."""
    cluster.publish(["other"])
    texts = received(cluster)
    require(texts[-1:] == ["other"], "the later message was not delivered")
    return texts[:-1]


def outage(cluster, owner):
    """The owner dies, and no other broker runs until the time to live has passed."""
    others = [name for name in cluster.named("broker") if name != owner]
    cluster.tell(others, signal.SIGSTOP)
    cluster.end(owner)
    cluster.tell(cluster.named("storage"), signal.SIGCONT)
    time.sleep(TTL_SECONDS + 2)
    cluster.tell(others, signal.SIGCONT)


@case
def limit_is_set_after_a_crash(site):
    """A broker dies once it has saved a message's time, and a time to live is first set afterwards."""
    cluster = Cluster(site)
    subscribe(cluster).close()
    owner = cluster.owner()
    cluster.publish(["scan"])
    subscribe(cluster).close()  # The answer waits for a commit, which has the time.
    outage(cluster, owner)
    # A broker refuses what may have waited for it while it stood still.
    is_set = lambda: cluster.http("POST", f"/admin/v2/{TTL}", TTL_SECONDS)[0] == 204
    servers.wait_until(is_set, 30, "the time to live to be set")
    texts = received(cluster)
    return not texts, f"of a message that had outlived the limit, the subscription got {texts}"


@case
def first_receipt_after_a_long_outage(site):
    """A message is on the disks, but is first acknowledged after an outage longer than its time to live. Control: it is not sent before."""
    cluster = Cluster(site)
    cluster.admin("POST", TTL, TTL_SECONDS)
    subscribe(cluster).close()
    owner, send = cluster.owner(), wire.message("truck", 0, b"scan")
    connection, _ = cluster.attach(TOPIC, lambda connection: connection.attach(TOPIC, "truck"))
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    if not CONTROL:
        connection.write(send)
    time.sleep(0.3)
    outage(cluster, owner)
    connection, _ = cluster.attach(TOPIC, lambda connection: connection.attach(TOPIC, "truck", 1))
    stored = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.earliest).has_message_available()
    require(CONTROL or stored, "the message was not recovered")
    connection.write(send)
    require(connection.read().kind == wire.SEND_RECEIPT, "the resend got no receipt")
    texts = received(cluster)
    return texts == ["scan"], f"of a message that had just been acknowledged, the subscription got {texts}"


SENDER = """
import pulsar, sys
client = pulsar.Client(sys.argv[1], logger=pulsar.FileLogger(pulsar.LoggerLevel.Info, sys.argv[3]))
producer = client.create_producer(sys.argv[2], send_timeout_millis=0)
print("ready", flush=True)
for line in sys.stdin:
    producer.send_async(line.strip().encode(), lambda result, _: print(result.name, flush=True))
    print("sent", flush=True)
"""


@case
def python_resends_late(site):
    """After an outage longer than the time to live, Python resends only once a later message has been delivered. Control: at once."""
    cluster = Cluster(site)
    cluster.admin("POST", TTL, TTL_SECONDS)
    subscribe(cluster).close()
    owner = cluster.owner()
    url = "pulsar://" + ",".join(f"127.0.0.1:{port}" for port in cluster.ports)
    command = [sys.executable, "-c", SENDER, url, TOPIC, site.folder / "sender.log"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sender:
        try:
            require(sender.stdout.readline() == "ready\n", "the producer did not attach")
            cluster.tell(cluster.named("storage"), signal.SIGSTOP)
            print("scan", file=sender.stdin, flush=True)
            sender.stdout.readline()
            time.sleep(0.3)
            if not CONTROL:
                sender.send_signal(signal.SIGSTOP)
            outage(cluster, owner)
            early = [] if CONTROL else received_with_a_later_one(cluster)
            sender.send_signal(signal.SIGCONT)
            result, texts = sender.stdout.readline().strip(), early + received(cluster)
            print("next", file=sender.stdin, flush=True)
            goes_on = "Ok" in sender.stdout.readline() + sender.stdout.readline()
        finally:
            sender.kill()
    return (result, texts, goes_on) == ("Ok", ["scan"], True), f"the send ended as {result}, the subscription got {texts}, and the next succeeded: {goes_on}"


@case
def go_resends_late(site):
    """The same with Go."""
    cluster = Cluster(site)
    cluster.admin("POST", TTL, TTL_SECONDS)
    subscribe(cluster).close()
    owner = cluster.owner()
    url = "pulsar://" + ",".join(f"127.0.0.1:{port}" for port in cluster.ports)
    sender = subprocess.Popen([PROGRAMS / "go-producers", url, "30000"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    hear = lambda *starts: next(line for line in sender.stdout if line.startswith(starts))
    print(f"create p topic={TOPIC}\nsend p", file=sender.stdin, flush=True)
    require(hear("acked") and received(cluster), "the first message has not come")
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    print("send p first=1", file=sender.stdin, flush=True)
    time.sleep(0.3)
    if not CONTROL:
        sender.send_signal(signal.SIGSTOP)
    outage(cluster, owner)
    early = [] if CONTROL else received_with_a_later_one(cluster)
    sender.send_signal(signal.SIGCONT)
    result, texts = hear("acked", "failed"), early + received(cluster)
    print("send p first=2", file=sender.stdin, flush=True)
    later = hear("acked", "failed")
    sender.kill()
    return result.startswith("acked") and len(texts) == 1 and later.startswith("acked"), f"it said {[result, later]}, and the subscription got {texts}"


def device_resends_after_an_outage(site, is_late, fails_again=False, has_reader=False):
    cluster = Cluster(site, "--mqtt-port", MQTT_PORT)
    cluster.admin("POST", TTL, TTL_SECONDS)
    cluster.admin("POST", "namespaces/public/default/mqttLevels", 1)
    require(not received(cluster), "the topic is not empty")
    owner, name = cluster.owner(), TOPIC.rpartition("/")[2]
    truck = Truck("truck", MQTT_PORT + int(owner[-1]), version=3)
    truck.publish(name, "first", 2)
    truck.settle()
    require(received(cluster) == ["first"], "the first message has not come")
    cluster.tell(cluster.named("storage"), signal.SIGSTOP)
    if not CONTROL:
        truck.publish(name, "scan", 2)
    time.sleep(0.3)
    truck.leave()
    outage(cluster, owner)
    early = []
    if fails_again:
        early += received(cluster)
        cluster.restart(cluster.owner(), signal.SIGKILL)
    if is_late:
        early += received_with_a_later_one(cluster)
    truck.client.connect("127.0.0.1", MQTT_PORT + int(cluster.owner()[-1]))
    truck.client.loop_start()
    if CONTROL:
        truck.publish(name, "scan", 2)
    truck.settle()
    if has_reader:
        reader = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.earliest)
        copies = 0
        while reader.has_message_available():
            copies += reader.read_next().data() == b"scan"
        return copies == 1, f"a reader gets {copies} copies"
    texts = early + received(cluster)
    return texts == ["scan"], f"of a message that had just been acknowledged, the subscription got {texts}"


@case
def device_resends_after_a_long_outage(site):
    """A message at QoS 2 is on the disks, and is resent after an outage longer than its time to live. Control: it is not sent before."""
    return device_resends_after_an_outage(site, False)


@case
def device_resends_late(site):
    """The same, once another's later message has been delivered."""
    return device_resends_after_an_outage(site, True)


@case
def device_resends_after_two_takeovers(site):
    """The same, once the successor has died too."""
    return device_resends_after_an_outage(site, True, fails_again=True)


@case
def reader_gets_a_late_resend_once(site):
    """The same as `device-resends-late`, as a reader sees it."""
    return device_resends_after_an_outage(site, True, has_reader=True)


@case
def quiet_topic_keeps_its_retention(site):
    """A message comes each second, under an age limit of 10 s. Control: under none, all stay."""
    cluster = Cluster(site)
    if not CONTROL:
        servers.ledgerline("retention", "set", "--dir", site.folder / "cluster", "public/default", "--age", "10s")
    client = cluster.python_client()
    producer, sent = client.create_producer(TOPIC), []
    for number in range(45):
        sent.append(time.monotonic())
        producer.send(str(number).encode())
        time.sleep(1)
    opened = time.monotonic()
    reader = client.create_reader(TOPIC, pulsar.MessageId.earliest)
    answered = time.monotonic()
    numbers = [int(text) for text in drain(reader, 2)]
    require(numbers and numbers == list(range(numbers[0], 45)), f"it read {numbers}")
    keeps_the_young = numbers[0] == 0 or answered - sent[numbers[0] - 1] >= 10
    age = opened - sent[numbers[0]]
    return keeps_the_young and (age > 20) == CONTROL, f"the oldest message was {age:.0f} s old"


@case
def last_message_crosses_a_roll(site):
    """A topic's only message crosses a roll, under a size limit that is smaller than it. Control: under none."""
    cluster = Cluster(site, "--set", f"broker:roll_bytes={16 << 20}")
    if not CONTROL:
        cluster.admin("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": 4})
    client, payload = cluster.python_client(), os.urandom(40 << 20)
    client.create_producer(TOPIC, batching_enabled=False, chunking_enabled=True).send(payload)
    time.sleep(12)  # Retention has looked at the topic twice.
    reader = client.create_reader(TOPIC, pulsar.MessageId.earliest)
    is_available, is_read = reader.has_message_available(), False
    with contextlib.suppress(pulsar.Timeout):
        is_read = reader.read_next(20_000).data() == payload
    return is_available and is_read, f"has_message_available was {is_available}, and the message was read: {is_read}"


@case
def message_falls_between_chunks_that_cross_a_roll(site):
    """A size limit lets go of the ledger with a message's first chunk. Control: both chunks come after the roll."""
    cluster, body = Cluster(site), b"chunked ".ljust(2000)
    fields, now = [(9, 2000), (26, "big-0"), (27, 2), (28, 2000)], time.time()
    chunks = [wire.message("big", 0, body[1000 * index :][:1000], *fields, (29, index), now=now) for index in range(2)]

    def upload(epoch, sends):
        connection, _ = cluster.attach(TOPIC, lambda connection: connection.attach(TOPIC, "big", epoch))
        with connection:
            require(all(answer.kind == wire.SEND_RECEIPT for answer in connection.publish(sends)), "a chunk got no receipt")

    def readable():
        reader = cluster.python_client().create_reader(TOPIC, pulsar.MessageId.earliest)
        labels = [text.split()[0] for text in drain(reader, 2)]
        reader.close()
        return labels

    cluster.publish(["first"])
    upload(0, [] if CONTROL else [chunks.pop(0)])
    cluster.restart(cluster.owner(), signal.SIGKILL)
    cluster.publish(["before"])
    upload(1, chunks)
    cluster.publish(["after".ljust(1 << 20)])
    cluster.admin("POST", "namespaces/public/default/retention", {"retentionTimeInMinutes": -1, "retentionSizeInMB": 1})
    servers.wait_until(lambda: readable()[:1] not in ([], ["first"]), 60, "retention to take the first message")
    labels = readable()
    return "chunked" in labels or "before" not in labels, f"a new reader got {labels}"


def one_clock_is_fast(folder):
    """A broker's clock jumps a day ahead of the others', is still so at a restart, and is then mended. Control: it stays right."""
    with members.small_cluster(folder) as cluster:
        (fault := folder / "clock").write_bytes(bytes(8))
        cluster.environment["broker-0"].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up()
        cluster.must("POST", TTL, 3600)
        attach = lambda: members.stock_client(cluster.url).subscribe("scans", "billing", **members.EARLIEST)
        attach().close()
        require(cluster.publish([("scans", "young")], 60), "nothing was stored")
        with open(fault, "r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else 86400))
        time.sleep(5)
        cluster.kill("broker")
        cluster.up("broker")
        require(cluster.publish([("scans", "last")], 60), "nothing was stored after the restart")
        time.sleep(5)
        with open(fault, "r+b") as file:
            file.write(bytes(8))
        first = members.drain(attach(), 60, most=1)
        return first == ["young"], f"the first to come was {first}"


CASES["one-clock-is-fast"] = one_clock_is_fast


@contextlib.contextmanager
def broker_with_a_clock(folder):
    """A cluster that takes devices, and a function that sets its broker's clock so many seconds ahead. Control: it stays right."""
    with members.Cluster(folder, meta=1, storage=3, brokers=1, shards=2, **{"mqtt-port": MQTT_PORT}) as cluster:
        (fault := folder / "clock").write_bytes(bytes(8))
        cluster.environment["broker-0"].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up()

        def set_clock(seconds):
            with open(fault, "r+b") as file:
                file.write(struct.pack("q", 0 if CONTROL else seconds))

        yield cluster, set_clock


def device_meets_a_fast_clock(folder):
    """A truck returns while its broker's clock is a day ahead. An order that has an hour to live must still reach it."""
    with broker_with_a_clock(folder) as (cluster, set_clock):
        truck = Truck("truck")
        truck.subscribe("#")
        truck.leave()
        producer = members.stock_client(cluster.url).create_producer("mqtt")
        producer.send(b"early", partition_key="orders")
        producer.send(b"young", partition_key="orders", properties={"mqtt-expiry-seconds": "3600"})
        set_clock(86400)
        truck = Truck("truck")
        truck.until(b"early")
        time.sleep(2)
        set_clock(0)
        producer.send(b"last", partition_key="orders")
        came = [message.payload for message in truck.until(b"last")]
        return came == [b"young"], f"before the last order came {came}"


def slow_clock_is_mended(folder):
    """A message that has an hour to live is stored while its broker's clock is a day behind."""
    with broker_with_a_clock(folder) as (_, set_clock):
        truck = Truck("truck")
        truck.subscribe("orders")
        truck.leave()
        set_clock(-86400)
        office = Truck("office")
        office.publish("orders", "young", 1, properties=properties("PUBLISH", MessageExpiryInterval=3600))
        office.settle()
        set_clock(0)
        office.publish("orders", "last", 1)
        came = Truck("truck").until(b"last")
        return len(came) == 1, f"{len(came)} of 1 young messages came"


def fast_clock_brings_no_delayed_message_forward(folder):
    """A message is due in an hour. Its broker's clock jumps a day ahead, and is still so at a restart."""
    with broker_with_a_clock(folder) as (cluster, set_clock):
        client = members.stock_client(cluster.url)
        consumer = client.subscribe("orders", "depot", consumer_type=pulsar.ConsumerType.Shared, **members.EARLIEST)
        client.create_producer("orders").send(b"delayed", deliver_after=datetime.timedelta(hours=1))
        set_clock(86400)
        came = []
        for label in "after-the-jump", "after-the-restart":
            require(cluster.publish([("orders", label)], 60), "nothing was stored")
            while label not in came:
                came.append(consumer.receive(60_000).data().decode())
            cluster.kill("broker")
            cluster.up("broker")
        return "delayed" not in came, f"these came: {came}"


def broker_starts_with_a_slow_clock(folder):
    """It stores a message that has an hour to live, and is then replaced by one whose clock is right."""
    with broker_with_a_clock(folder) as (cluster, set_clock):
        cluster.must("POST", TTL, 3600)
        attach = lambda: members.stock_client(cluster.url).subscribe("scans", "billing", **members.EARLIEST)
        attach().close()
        for seconds, label in (-86400, "young"), (0, "last"):
            cluster.kill("broker")
            set_clock(seconds)
            cluster.up("broker")
            require(cluster.publish([("scans", label)], 60), "nothing was stored")
            # A new subscription is saved together with the dates of what came before it.
            cluster.must("PUT", f"persistent/public/default/scans/subscription/after-{label}")
        cluster.must("POST", "persistent/public/default/scans/subscription/billing/expireMessages/3600")
        first = members.drain(attach(), 60, most=1)
        return first == ["young"], f"the first to come was {first}"


CASES |= {"fast-clock-brings-no-delayed-message-forward": fast_clock_brings_no_delayed_message_forward}
def broker_without_the_time_expires_nothing(folder):
    """It starts a day ahead, and cannot ask the storage nodes for their clocks. An operator has it expire what is an hour old."""
    with members.small_cluster(folder, brokers=2, shards=2) as cluster:
        (fault := folder / "clock").write_bytes(struct.pack("q", 0 if CONTROL else 86400))
        cluster.environment["broker-1"].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up("meta", "storage", "broker-0")
        cluster.must("PUT", "persistent/public/default/scans")
        cluster.must("PUT", "persistent/public/default/scans/subscription/billing")
        require(cluster.publish([("scans", "young")], 60), "nothing was stored")
        ports = ",".join(cluster.nodes[name]["ready_url"].removesuffix("/ready").rpartition(":")[2] for name in cluster.names("storage"))
        chain = "add table inet clocks\nadd chain inet clocks input { type filter hook input priority 0; }\n"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"{chain}add rule inet clocks input tcp dport {{ {ports} }} reject with tcp reset\n")
        cluster.start("broker-1")
        require(wait_until(lambda: "waiting for the time" in cluster.readiness("broker-1")[1], 60), "it does not wait for the time")
        status, _ = cluster.admin("POST", "persistent/public/default/scans/subscription/billing/expireMessages/3600", broker="broker-1")
        backlog = cluster.must("GET", "persistent/public/default/scans/stats")["subscriptions"]["billing"]["msgBacklog"]
        subprocess.run(["nft", "delete", "table", "inet", "clocks"], check=True)
        cluster.up("broker-1")
        return (status, backlog) == (503, 1), f"it answers {status}, and {backlog} of 1 messages are left"


CASES |= {"broker-without-the-time-expires-nothing": broker_without_the_time_expires_nothing}
CASES |= {"broker-starts-with-a-slow-clock": broker_starts_with_a_slow_clock}
CASES |= {"device-meets-a-fast-clock": device_meets_a_fast_clock, "slow-clock-is-mended": slow_clock_is_mended}


def frozen_broker_dates_late(folder):
    """The only broker is frozen for an hour, which is played by moving the others' clocks on. An order waits for it to wake."""
    with members.small_cluster(folder) as cluster:
        (fault := folder / "clock").write_bytes(bytes(8))
        for name in cluster.names("storage"):
            cluster.environment[name].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up()
        cluster.must("POST", TTL, 600)
        client = members.stock_client(cluster.url)
        client.subscribe("orders", "truck").close()
        producer, receipts = client.create_producer("orders", batching_enabled=False), []
        producer.send(b"old")
        cluster.pause("broker-0")
        with open(fault, "r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else 3600))
        producer.send_async(b"order", lambda result, _: receipts.append(result))
        time.sleep(0.2)
        cluster.resume("broker-0")
        require(wait_until(lambda: receipts, 60) and receipts == [pulsar.Result.Ok], "the order was not confirmed")
        time.sleep(5)
        is_left = "order" in members.drain(client.subscribe("orders", "truck"))
        return is_left, f"the order {'is left' if is_left else 'has expired'} after 5 of its 600 s"


CASES["frozen-broker-dates-late"] = frozen_broker_dates_late


def doubt_dates_the_future(folder):
    """Of three machines one is down, and another's clock is a day ahead for some seconds. Both faults end before the last order."""
    shape = {"meta": 1, "storage": 2, "brokers": 1, "shards": 1, "seats": 2, "write-quorum": 2, "ack-quorum": 1}
    with members.Cluster(folder, **shape) as cluster:
        (fault := folder / "clock").write_bytes(bytes(8))
        cluster.environment["storage-0"].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up()
        cluster.must("POST", TTL, 2)
        client = members.stock_client(cluster.url)
        client.subscribe("orders", "truck").close()
        producer = client.create_producer("orders")
        cluster.kill("storage-1")
        for seconds, order in (0 if CONTROL else 86400, b"during"), (0, b"after"):
            with open(fault, "r+b") as file:
                file.write(struct.pack("q", seconds))
            time.sleep(4)
            producer.send(order)
            cluster.up("storage")
        time.sleep(10)
        is_left = "after" in members.drain(client.subscribe("orders", "truck"))
        return not is_left, f"the last order {'is left' if is_left else 'has expired'} after five times its time to live"


CASES["doubt-dates-the-future"] = doubt_dates_the_future


def fast_machine_is_cut_off(folder):
    """A broker and a storage node share a clock that is a day ahead. For a time no other node answers."""
    with members.small_cluster(folder) as cluster:
        (fault := folder / "clock").write_bytes(bytes(8))
        for name in "broker-0", "storage-0":
            cluster.environment[name].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up()
        cluster.must("POST", TTL, 3600)
        attach = lambda: members.stock_client(cluster.url).subscribe("scans", "billing", **members.EARLIEST)
        attach().close()
        require(cluster.publish([("scans", "young")], 60), "nothing was stored")
        for name in (others := ("storage-1", "storage-2")):
            cluster.pause(name)
        with open(fault, "r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else 86400))
        time.sleep(8)
        for name in others:
            cluster.resume(name)
        require(cluster.publish([("scans", "last")], 60), "nothing was stored after the pause")
        with open(fault, "r+b") as file:
            file.write(bytes(8))
        first = members.drain(attach(), 60, most=1)
        return first == ["young"], f"the first to come was {first}"


CASES["fast-machine-is-cut-off"] = fast_machine_is_cut_off


def fast_minority_is_not_borne_out(folder):
    """A broker and four of eleven storage nodes are a day ahead."""
    with members.Cluster(folder, "broker:threads=1", f"storage:journal_bytes={16 << 20}", meta=1, storage=11, brokers=1, shards=1) as cluster:
        (fault := folder / "clock").write_bytes(bytes(8))
        for name in "broker-0", *cluster.names("storage")[:4]:
            cluster.environment[name].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
        cluster.up()
        cluster.must("POST", TTL, 3600)
        attach = lambda: members.stock_client(cluster.url).subscribe("scans", "billing", **members.EARLIEST)
        attach().close()
        require(cluster.publish([("scans", "young")], 60), "nothing was stored")
        with open(fault, "r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else 86400))
        time.sleep(10)
        require(cluster.publish([("scans", "last")], 60), "nothing was stored under the fast clocks")
        with open(fault, "r+b") as file:
            file.write(bytes(8))
        first = members.drain(attach(), 60, most=1)
        return first == ["young"], f"the first to come was {first}"


CASES["fast-minority-is-not-borne-out"] = fast_minority_is_not_borne_out
