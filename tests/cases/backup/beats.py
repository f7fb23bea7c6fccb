"""Cases about the beats in which restore points are made."""

import contextlib
import datetime
import socket
import struct
import subprocess
import threading
import time
import urllib.parse

import wire
from harness import CONTROL, PROGRAMS, by_name, require, wait_until
from members import EARLIEST, stock_client
from sites import Site, directory_bucket, point_in, seconds_of, send, unacked


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def delay_requests(port, seconds):
    listener = socket.create_server(("127.0.0.1", 0))

    def pass_on(source, sink, delay):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(delay)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            caller, called = listener.accept()[0], socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.2", 0))
            in_background(pass_on, caller, called, seconds)
            in_background(pass_on, called, caller, 0)

    in_background(accept)
    rule = f"ip saddr != 127.0.0.2 tcp dport {port} redirect to :{listener.getsockname()[1]}"
    subprocess.run(["nft", f"table ip delay {{ chain out {{ type nat hook output priority 0; {rule}; }}; }}"], check=True)


def acks_come_back_only_with_their_results(folder):
    """A worker reads from a broker that is cut late, and publishes to one that is cut early. It uses no transaction."""
    bucket, settings = directory_bucket(folder), ("broker:balance=true", "broker:ack_delay_millis=1")
    with Site(folder, 0, bucket, *settings) as old, Site(folder, 1, bucket) as new:

        def topic_at(name):
            with contextlib.suppress(OSError, wire.Refused), wire.Connection(old.nodes[name]["ports"][0]) as broker:
                topics = (f"persistent://public/default/{name}-{number}" for number in range(100))
                return next((topic for topic in topics if broker.lookup(topic) in old.nodes[name]["ports"]), None)

        def work():
            with contextlib.suppress(Exception):
                while scan := consumer.receive():
                    producer.send(scan.data())
                    consumer.acknowledge(scan)
                    scanner.send(b"%d" % (int(scan.data()) + 1))

        old.up()
        invoices, scans = (wait_until(lambda name=name: topic_at(name), 90) for name in ("broker-0", "broker-1"))
        require(invoices and scans, "one broker has every shard")
        client = stock_client(old.url)
        consumer, producer, scanner = client.subscribe(scans, "billing", **EARLIEST), *map(client.create_producer, (invoices, scans))
        send(client, scans, ["0"])
        delay_requests(urllib.parse.urlsplit(old.nodes["broker-1"]["ready_url"]).port, 0 if CONTROL else 0.15)
        in_background(work)
        require(wait_until(lambda: producer.last_sequence_id() > 50, 60), "the worker does not get on")
        old.await_backup()
        old.await_backup()
        old.destroy()
        new.restore()
        client = stock_client(new.url)
        acked = set(new.payloads(scans)) - {text for _, text in unacked(client, scans, "billing")}
        require(acked, "no ack was restored")
        unbilled = acked - set(new.payloads(invoices))
        return not unbilled, f"{len(unbilled)} of {len(acked)} acked scans have no invoice"


def shard_without_its_state_stops_no_backup(folder):
    bucket, anyway = directory_bucket(folder), "--even-if-data-is-lost"
    with Site(folder, 0, bucket, shards=2, brokers=1) as old, Site(folder, 1, bucket, shards=2, brokers=1) as new:
        old.up()
        require(len(old.publish([(f"van-{number}", "scan") for number in range(8)], 60)) == 8, "a publish failed")
        original, _ = old.await_backup()
        old.destroy()
        require([pack.unlink() for pack in list(folder.glob("bucket/*/shards/0/*/*.pack-*"))], "shard 0 has nothing")
        require(*new.try_restore("--promote", anyway))
        new.up("storage")
        new.start("broker")
        has_point = wait_until(lambda: (point := point_in(new.plan(anyway))) and point[0] != original, 60)
        return bool(has_point), f"the new cluster has a restore point: {has_point}"


def unrecovered_shard_stops_no_backup(folder):
    """Three storage nodes of six die with the brokers, so the shards that had two of them wait."""
    with Site(folder, 0, directory_bucket(folder), storage=6, brokers=2, shards=16) as site:
        topics = [f"van-{number}" for number in range(24)]
        site.up()
        site.publish([(topic, "scan") for topic in topics], 60)
        site.await_backup()
        site.kill("broker", "storage-0", "storage-1", "storage-2")
        site.start("broker")
        require(any(site.publish([(topic, "later")], 5) for topic in topics), "no shard is served")
        now = time.time()
        has_point = wait_until(lambda: seconds_of(point_in(site.plan())[1]) > now, 30)
        require(site.metric("broker_shards_starting", "broker"), "no shard waits")
        return has_point, "a restore point came" if has_point else "no restore point came"


def up_with_a_clock(site, folder):
    """Returns a function that sets the broker's clock so many seconds ahead."""
    (fault := folder / "clock").write_bytes(bytes(8))
    site.environment["broker-0"].update(LD_PRELOAD=str(PROGRAMS / "clock.so"), CLOCK_FAULT=str(fault))
    site.up()
    require(site.publish([("van", "scan")], 60), "a publish failed")

    def set_ahead(seconds):
        with open(fault, "r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else seconds))

    return set_ahead


def await_points(folder, count):
    for _ in range(count):
        known = set(folder.glob("bucket/*/points/*"))
        require(wait_until(lambda known=known: set(folder.glob("bucket/*/points/*")) - known, 60), "no restore point came")


def fast_clock_deletes_no_point(folder):
    with Site(folder, 0, directory_bucket(folder), brokers=1, shards=1) as site:
        set_ahead = up_with_a_clock(site, folder)
        point = site.await_backup()
        # The newest of the old points is kept in any case.
        await_points(folder, 2)
        set_ahead(2 * 86_400)
        await_points(folder, 20)
        said = site.plan("--at", point[1])
        return point_in(said) == point, said


def slow_clock_dates_no_point_early(folder):
    with Site(folder, 0, directory_bucket(folder), brokers=1, shards=1) as site:
        set_ahead = up_with_a_clock(site, folder)
        site.await_backup()
        set_ahead(-3600)
        await_points(folder, 10)
        wanted = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"
        # Clocks are compared only to a second.
        time.sleep(1)
        site.must("PUT", "persistent/public/default/later")
        require(wait_until(lambda: "2 topics" in site.plan(), 60), "no restore point came")
        said = site.plan("--at", wanted)
        return "1 topics" in said, said


CASES = by_name(
    acks_come_back_only_with_their_results,
    shard_without_its_state_stops_no_backup,
    unrecovered_shard_stops_no_backup,
    fast_clock_deletes_no_point,
    slow_clock_dates_no_point_early,
)
