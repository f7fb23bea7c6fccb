"""Cases about what an operator meets: commands and runbooks."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pulsar
from harness import CONTROL, HTTP, PROCESSES, Cluster, by_name, http, ledgerline, require, wait_until
from members import stock_client

SECONDS = 180
PROGRAM = os.environ.get("LEDGERLINE")
STANDALONE = "pulsar://127.0.0.1:6650"


class Site(Cluster):
    """A small cluster, and an operator's tools."""

    def __init__(self, folder, *settings, storage=3, brokers=1, shards=1):
        super().__init__(folder / "cluster", 7000, *settings, meta=1, storage=storage, brokers=brokers, shards=shards)

    def command(self, *words):
        return ledgerline(*words, "--dir", self.folder, seconds=60)

    def page(self, name, path):
        return self.nodes[name]["ready_url"].removesuffix("/ready") + path

    def admin(self, method, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.page("broker-0", f"/admin/v2/{path}"), data, method=method)
        try:
            with HTTP.open(request, timeout=30) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()

    def must(self, method, path, body=None):
        status, text = self.admin(method, path, body)
        require(status < 300, f"{method} {path} answers {status}: {text}")
        return text

    def produce(self, topic, *payloads):
        require(*ledgerline("produce", "--url", self.url, topic, *payloads))

    def consume(self, topic, count, *flags, seconds=5):
        command = [PROGRAM, "consume", "--url", self.url, topic, "--count", count, *flags]
        return PROCESSES.run(command, seconds, subprocess.DEVNULL)[1].splitlines()

    def payloads(self, topic, seconds=15):
        return [payload for _, payload in self.read(topic, seconds)[0]]

    def backlogs(self, topic):
        stats = json.loads(self.must("GET", f"persistent/public/default/{topic}/stats"))
        return {name: subscription["msgBacklog"] for name, subscription in stats["subscriptions"].items()}

    def restart_brokers(self):
        self.kill("broker")
        self.up("broker")


def spoil(directory, payload):
    """Changes one byte of each copy of a payload, in place, as a disk would."""
    copies = 0
    for path in filter(Path.is_file, directory.iterdir()):
        with open(path, "r+b") as file:
            for found in list(re.finditer(re.escape(payload.encode()), file.read())):
                file.seek(found.start())
                file.write(b"#")
                copies += 1
            file.flush()
            os.fsync(file.fileno())
    require(copies, f"{directory.name} has no copy of {payload}")


def last_line(text):
    return (text.splitlines() or [""])[-1]


# Commands that delete


def size_zero(folder):
    """The admin API refuses this very retention, because whoever writes it means no limit on size."""
    with Site(folder) as site:
        site.up()
        site.produce("orders", *(f"m{number}" for number in range(10)))
        size = "none" if CONTROL else "0"
        is_accepted, _ = site.command("retention", "set", "public/default", "--age", "46h", "--size", size)
        wait_until(lambda: site.read("orders") == ([], True), 25, every=2)
        left = len(site.payloads("orders"))
        verdict = "accepted" if is_accepted else "refused"
        return left == 10, f"`--age 46h --size {size}` was {verdict}; {left} of 10 messages are left"


def ttl_lifted(folder):
    """An operator removes a time to live, and then rewinds a subscription to get the expired messages after all."""
    namespaces = [f"public/n{number}" for number in range(3)]
    with Site(folder) as site:
        site.up()
        for namespace in namespaces:
            site.must("PUT", f"namespaces/{namespace}", {"message_ttl_in_seconds": 2})
            site.must("PUT", f"persistent/{namespace}/orders/subscription/billing")
            site.produce(f"{namespace}/orders", *(f"m{number}" for number in range(10)))
        time.sleep(8)
        # Three tries, at different moments between two housekeepings.
        for namespace in namespaces:
            site.must("DELETE", f"namespaces/{namespace}/messageTTL")
            time.sleep(7 if CONTROL else 0.5)
            earliest = {"ledgerId": -1, "entryId": -1}
            site.must("POST", f"persistent/{namespace}/orders/subscription/billing/resetcursor", earliest)
            consumer = PROCESSES.start(
                [PROGRAM, "consume", "--url", site.url, f"{namespace}/orders", "-s", "billing"],
                stdout=open(folder / namespace.replace("/", "-"), "w"),
            )
            time.sleep(1)
        time.sleep(10)
        require(consumer.poll() is None, "a consumer has ended")
        got = [len(set((folder / namespace.replace("/", "-")).read_text().split())) for namespace in namespaces]
        return got == [10] * 3, f"with no time to live, three rewound subscriptions got {got} of 10 messages each"


# Commands that reassure


def forget_damaged(folder):
    """A topic's last message is on two nodes. One is merely down, and the other knows that its journal is damaged."""
    with Site(folder) as site:
        site.up()
        site.produce("quiet", "first")
        site.kill("storage-2")
        sent = [("quiet", "precious-payload"), *(("busy", f"b{number}") for number in range(4))]
        require(len(site.publish(sent)) == len(sent), "two storage nodes acknowledged nothing")
        site.kill("broker", "storage")
        if not CONTROL:
            spoil(site.data("storage-1"), "precious-payload")
        site.up("storage-1", "storage-2", "broker")
        time.sleep(12)  # Its lease ends.
        is_forgotten, said = site.command("storage", "forget", "storage-0", "--yes")
        if not is_forgotten:
            return not CONTROL and "--even-if-data-is-lost" in said, f"it refuses: {last_line(said)}"
        is_kept = "precious-payload" in site.payloads("quiet", 20)
        holders = sorted(site.holders(["precious-payload"])["precious-payload"])
        return is_kept, f"`forget storage-0 --yes` succeeded and said: {said.splitlines()[1]} The message is on {holders}"


def verify_journal(folder):
    """A message is damaged on all three disks, while the nodes run."""
    with Site(folder) as site:
        site.up()
        site.produce("orders", "first", "precious-payload", "last")
        require(*site.command("cluster", "verify"))
        time.sleep(10)
        for name in [] if CONTROL else site.names("storage"):
            spoil(site.data(name), "precious-payload")
        has_passed, said = site.command("cluster", "verify")
        disks = len(site.holders(["precious-payload"])["precious-payload"])
        verdict = "passes" if has_passed else "fails"
        return has_passed == (disks == 3), f"{disks} disks have the message, and verify {verdict}: {last_line(said)}"


def caught_up_early(folder):
    """One of three storage nodes is down for maintenance, and a broker restarts meanwhile."""
    topics = [f"t{number}" for number in range(24)]
    with Site(folder, "storage:repair_bytes_per_second=1000000", shards=16) as site:
        site.up()
        for topic in topics:
            site.produce(topic, "first")
        require(*site.command("cluster", "verify"))
        site.kill("storage-0")
        time.sleep(2)
        if not CONTROL:
            site.restart_brokers()
        for topic in topics:
            site.produce(topic, *["x" * 40_000] * 10)
        site.start("storage-0")
        is_caught_up = lambda: http(site.page("storage-0", "/caught-up"))[0] == 200
        require(wait_until(is_caught_up, 90, every=0.05), "the node never caught up")
        has_passed, said = site.command("cluster", "verify")
        counts = re.findall(r"[\d,]+ entries have \d intact copies", said)
        return has_passed, f"/caught-up answers 200, and then verify finds that {' and '.join(counts)}"


def silent_read(folder):
    """All the holders of an old generation are down, while other nodes take the shard's writes."""
    old, new = ["storage-0", "storage-1", "storage-2"], ["storage-3", "storage-4", "storage-5"]
    with Site(folder, storage=6) as site:
        site.up("meta")
        site.start(*old)
        site.up(*old, "broker")
        site.produce("orders", "old")
        site.up(*new)
        for _ in range(3):
            site.restart_brokers()
            site.produce("orders", *["new"] * 50)
        site.kill(*old[: 2 if CONTROL else 3])
        site.produce("orders", "newest")
        reader = PROCESSES.start([PROGRAM, "consume", "--url", site.url, "orders", "-n", 1], stdout=subprocess.DEVNULL)
        is_alerted = lambda: site.metric("broker_shards_stuck", "broker") or site.metric("storage_generations_stuck", *new)
        wait_until(lambda: reader.poll() == 0 or is_alerted(), 45)
        if reader.poll() == 0:
            require(CONTROL, "the message was read although its holders are down")
            return True, "the message was read"
        stuck = site.metric("broker_shards_stuck", "broker"), site.metric("storage_generations_stuck", *new)
        return any(stuck), f"the reader waits; shards_stuck is {stuck[0]:.0f} and generations_stuck is {stuck[1]:.0f}"


# Remedies that cannot be applied


def forget_address(folder):
    """A node does not return from a power cut. Its replacement has another name, and the same address."""
    topics = [f"t{number}" for number in range(8)]
    with Site(folder, storage=4, shards=8) as site:
        site.up()
        for topic in topics:
            site.produce(topic, "before")
        site.kill()
        site.replace_disk("storage-0")
        elsewhere = ["--set", "listen=127.0.0.1:7900", "--set", "http=127.0.0.1:7901"] * CONTROL
        site.start("storage-0", flags=["--set", "name=replacement", *elsewhere])
        site.up("meta", "storage-1", "storage-2", "storage-3", "broker")
        forget = lambda *flags: site.command("storage", "forget", "storage-0", "--yes", *flags)
        is_forgotten = wait_until(lambda: forget()[0], 30, every=2)
        said = "" if is_forgotten else forget("--even-if-data-is-lost", "--without-looking")[1]
        seconds = 15 if is_forgotten else 2
        served = sum(ledgerline("produce", "--url", site.url, topic, "after", seconds=seconds)[0] for topic in topics)
        return is_forgotten and served == 8, f"{served} of 8 topics are served. {said}"


def start_standalone(folder, *flags):
    log = open(folder / "log", "a")
    return PROCESSES.start([PROGRAM, "standalone", "--dir", folder / "data", *flags], stdout=log, stderr=log)


def is_served(topic, seconds):
    return ledgerline("produce", "--url", STANDALONE, topic, f"payload-of-{topic}-", "next", seconds=seconds)[0]


def standalone_damage(folder):
    """One byte of one message is damaged. The operator then runs the command that the log names.

    If a fix takes the consent as flags of `standalone` instead, give them in STANDALONE_FLAGS.
    """
    topics = [f"t{number}" for number in range(16)]
    accept_loss = lambda: ledgerline("cluster", "accept-loss", "--dir", folder / "data", "--yes")[1]
    node = start_standalone(folder)
    require(all(is_served(topic, 20) for topic in topics), "standalone does not serve")
    node.terminate()
    node.wait()
    if not CONTROL:
        spoil(folder / "data" / "storage", "payload-of-t3-")
    for _ in range(3):
        node = start_standalone(folder, *shlex.split(os.environ.get("STANDALONE_FLAGS", "")))
        time.sleep(4)
        said = accept_loss()
        time.sleep(3)
        served = sum(is_served(topic, 1) for topic in topics)
        if served == len(topics):
            return True, "all 16 topics are served"
        PROCESSES.kill(node)
        accept_loss()
    return False, f"{served} of 16 topics are served after three restarts, and accept-loss says: {said}"


def kill_when(process, has_happened):
    deadline = time.monotonic() + 20
    while not has_happened():
        require(time.monotonic() < deadline, "the first start did not get that far")
    PROCESSES.kill(process)


def standalone_first_start(folder):
    """It is killed while it creates its metadata file, which has a stamp of 4,096 bytes and then the database."""
    file = folder / "data" / "metadata"
    for attempt in range(1, 21):
        shutil.rmtree(folder / "data", ignore_errors=True)
        is_ready = lambda: http("http://127.0.0.1:8080/ready")[0] == 200
        kill_when(start_standalone(folder), is_ready if CONTROL else lambda: file.exists() and file.stat().st_size > 4096)
        node = start_standalone(folder)
        wait_until(lambda: node.poll() is not None or is_ready(), 20, every=0.05)
        if node.poll() is not None or not is_served("t", 15):
            return False, f"after kill {attempt} it never starts again: {last_line((folder / 'log').read_text())}"
        PROCESSES.kill(node)
    return True, "it served after each of 20 kills"


def member_first_start(folder):
    """A cluster's only member is killed while etcd creates its log."""
    with Site(folder) as site:
        log = site.data("meta-0") / "etcd" / "member" / "wal"
        for attempt in range(1, 21):
            with site.lock:
                site.kill()
                site.replace_disk("meta-0")
                site.start("meta")
                kill_when(site.running["meta-0"], (lambda: site.ready("meta")) if CONTROL else log.exists)
                site.kill()
            site.start("meta")
            if not wait_until(lambda: site.ready("meta"), 30):
                return False, f"30 s after kill {attempt} and a restart it says: {site.readiness('meta-0')[1]}"
        return True, "it was ready after each of 20 kills"


# Smaller wrong answers


def lost_tail(folder):
    """A topic's last message has been given up. A reader asks whether another message is available."""
    with Site(folder) as site:
        site.up()
        site.produce("orders", "first")
        site.restart_brokers()
        site.produce("orders", "precious-payload")
        site.restart_brokers()
        site.produce("other", "closes the generation")
        site.kill("broker", "storage")
        for name in site.names("storage")[: 1 if CONTROL else 3]:
            spoil(site.data(name), "precious-payload")
        site.up()
        for _ in range(5):
            time.sleep(3)
            site.command("cluster", "accept-loss", "--yes")
        site.produce("other", "is served")
        messages, has_ended = site.read("orders", 15)
        require(messages, "the reader got nothing")
        ending = "is told that there is no more" if has_ended else "is told that there is more, and waits"
        return has_ended, f"the reader gets {[payload for _, payload in messages]}, {ending}"


def refused_unsubscribe(folder):
    """A subscription of two partitions has a consumer on one of them, so its deletion without force is refused."""
    with Site(folder) as site:
        site.up()
        site.must("PUT", "persistent/public/default/orders/partitions", 2)
        site.must("PUT", "persistent/public/default/orders/subscription/billing")
        for index in range(2 if CONTROL else 1):
            PROCESSES.start([PROGRAM, "consume", "--url", site.url, f"orders-partition-{index}", "-s", "billing"])
        time.sleep(2)
        status, _ = site.admin("DELETE", "persistent/public/default/orders/subscription/billing")
        require(status >= 400, "the deletion was not refused")
        time.sleep(1)
        having = sum("billing" in site.backlogs(f"orders-partition-{index}") for index in range(2))
        return having == 2, f"the answer is {status}, and {having} of 2 partitions still have the subscription"


def consume_latest(folder):
    """`consume --latest` has attached, and has had no message yet when its broker restarts."""
    with Site(folder) as site:
        site.up()
        site.produce("orders", "old")
        command = [PROGRAM, "consume", "--url", site.url, "orders", "--latest", "--count", 1]
        reader = PROCESSES.start(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        require(wait_until(lambda: site.metric("broker_consumers", "broker"), 10), "the reader did not attach")
        time.sleep(1)
        if not CONTROL:
            reader.send_signal(signal.SIGSTOP)  # It only decides who reconnects first.
            site.restart_brokers()
        site.produce("orders", "first")
        reader.send_signal(signal.SIGCONT)
        time.sleep(4)
        site.produce("orders", "second")
        printed = reader.communicate(timeout=15)[0].split()
        return printed == ["first"] or reader.returncode != 0, f"of 'first' and 'second' it printed {printed}"


def consume_ack(folder):
    """The broker restarts between a delivery to `consume --subscription` and its ack."""
    with Site(folder) as site:
        site.up()
        site.produce("orders", "x" * 100_000)  # More than a pipe holds, so that the ack waits for us.
        command = [PROGRAM, "consume", "--url", site.url, "orders", "-s", "billing", "--count", 1]
        consumer = PROCESSES.start(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        require(os.read(consumer.stdout.fileno(), 1), "nothing was delivered")
        if not CONTROL:
            site.restart_brokers()
        consumer.communicate(timeout=60)
        backlog = site.backlogs("orders")["billing"]
        return consumer.returncode != 0 or backlog == 0, f"it exits with {consumer.returncode}, and the backlog is {backlog}"


def consume_keys(folder):
    """`consume --verbose` reads a compressed batch whose messages have different keys."""
    with Site(folder) as site:
        site.up()
        options = {"batching_enabled": not CONTROL, "batching_max_publish_delay_ms": 60_000}
        for topic, compression in ("plain", pulsar.CompressionType.NONE), ("packed", pulsar.CompressionType.LZ4):
            producer = stock_client(site.url).create_producer(topic, compression_type=compression, **options)
            for word in "abc":
                producer.send_async(word.encode(), None, partition_key=f"key-{word}")
            producer.flush()
            output = ledgerline("consume", "--url", site.url, topic, "--count", 3, "--verbose")[1]
            rows = [line.split("\t")[1:] for line in output.splitlines()]
            if rows != [[f"key-{word}", word] for word in "abc"]:
                return False, f"of the {topic} batch it prints {output}"
        return True, "each message is printed with its own key"


def consume_encrypted(folder):
    """`consume --subscription` meets a message that it cannot decrypt."""
    with Site(folder) as site:
        site.up()
        private, public = str(folder / "private.pem"), str(folder / "public.pem")
        require(*PROCESSES.run(["openssl", "genrsa", "-traditional", "-out", private], 60))
        require(*PROCESSES.run(["openssl", "rsa", "-in", private, "-pubout", "-out", public], 60))
        keys = {} if CONTROL else {"encryption_key": "k", "crypto_key_reader": pulsar.CryptoKeyReader(public, private)}
        stock_client(site.url).create_producer("orders", **keys).send(b"invoice")
        command = f"{shlex.quote(PROGRAM)} consume --url {site.url} orders -s billing --count 1 | grep -ac invoice"
        printed, backlog = PROCESSES.run(["sh", "-c", command], 30, subprocess.DEVNULL)[0], site.backlogs("orders")["billing"]
        return printed or backlog == 1, f"it is {'' if printed else 'not '}printed, and the backlog is {backlog}"


def dry_rebuild_by_another_build(folder):
    """A storage directory says that it is in format 2, and this build would convert it by opening it."""
    with Site(folder) as site:
        site.up()
        site.kill()
        identity = Path(site.data("storage-0")) / "identity"
        fields = re.sub(rb"format=\d+", b"format=2", identity.read_bytes().splitlines()[0].split(b" ", 1)[1])
        crc = 0xFFFFFFFF
        for bit in (byte >> place & 1 for byte in fields for place in range(8)):
            crc = crc >> 1 ^ (0x82F63B78 if (crc ^ bit) & 1 else 0)
        identity.write_bytes(b"%08x %s\n" % (crc ^ 0xFFFFFFFF, fields) * 32)
        written = lambda: {path: path.stat().st_mtime_ns for path in Path(site.data("storage-0")).rglob("*")}
        before = written()
        said = site.command("cluster", "rebuild-metadata")[1]
        return written() == before and "earlier format" in said, said


def verify_refuses_a_blank_cluster(folder):
    """The member and one storage node return on empty disks, and nobody has rebuilt etcd."""
    with Site(folder) as site:
        site.up()
        site.produce("scans", "confirmed")
        site.kill()
        for name in "meta-0", "storage-2":
            site.replace_disk(name)
        site.up("meta")
        site.start("storage")
        require(wait_until(lambda: site.ready("storage-2"), 60), "the emptied node has not joined")
        passes, said = site.command("cluster", "verify")
        return not passes and "no cluster that is served" in said, said


def status_names_stopped_shards(folder):
    """etcd is put back to before the shard's last takeover. Every node is ready all the same."""
    with Site(folder) as site:
        site.up()
        site.produce("scans", "early")
        site.kill("meta")
        shutil.copytree(site.data("meta-0"), folder / "backup")
        site.up("meta")
        site.restart_brokers()
        site.produce("scans", "late")
        site.kill()
        site.replace_disk("meta-0", folder / "backup")
        site.up("meta", "storage")
        site.start("broker")
        require(wait_until(lambda: site.metric("broker_shards_stuck", "broker") and site.ready(), 90), "the shard has not stopped")
        passes, said = site.command("cluster", "status")
        return not passes and "shards have stopped" in said, said


def moved_member_returns(folder):
    """A member's HTTP port moves, and only its own settings say so. Later all three members restart."""
    with Cluster(folder / "cluster", 7000, meta=3) as site:
        site.up("meta")
        site.kill("meta-2")
        config, node = site.folder / "meta-2/config.toml", site.nodes["meta-2"]
        old, new = f":{node['ports'][1]}", f":{node['ports'][1] + 5}"
        config.write_text(config.read_text().replace(old, new))
        node["ready_url"] = node["ready_url"].replace(old, new)
        site.up("meta-2")
        wait_until(lambda: all((site.data(name) / "etcd/moves").exists() for name in ("meta-0", "meta-1")), 30)
        site.kill()
        site.start("meta")
        return wait_until(lambda: site.ready("meta"), 60), f"{[site.readiness(name) for name in site.names('meta')]}"


CASES = by_name(
    verify_refuses_a_blank_cluster, status_names_stopped_shards, moved_member_returns,
    consume_keys, consume_encrypted, dry_rebuild_by_another_build,
    size_zero, ttl_lifted, forget_damaged, verify_journal, caught_up_early, forget_address, standalone_damage,
    silent_read, standalone_first_start, member_first_start, lost_tail, refused_unsubscribe, consume_latest, consume_ack,
)
