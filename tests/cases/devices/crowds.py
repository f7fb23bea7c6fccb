"""Many devices at once, which `ledgerline bench` plays and checks."""

import json
import os
import subprocess
from pathlib import Path

from depot import fleet, port_of, restart
from harness import PROCESSES, ledgerline, require, wait_until
from trucks import PATIENCE, Truck


def bench_flags(cluster, folder, flags):
    addresses = ",".join(f"127.0.0.1:{port_of(name)}" for name in cluster.names("broker"))
    return ["bench", "--url", cluster.url, "--mqtt", addresses, "--json", f"{folder}/run.json", *flags.split()]


def fleet_through_a_kill(folder):
    """Trucks with wills and filters publish while a broker dies. Three subscriptions of their feed miss nothing."""
    with fleet(folder, brokers=3, levels=1) as (cluster, _), open(f"{folder}/bench.log", "w+") as log:
        cluster.must("PUT", "feeds/public/default/truck-*")
        flags = "--topic-prefix truck --feed --topics 1500 --mqtt-will --mqtt-listen --rate 1000 --warmup 0 --duration 10 --read-back"
        bench = PROCESSES.start([os.environ["LEDGERLINE"], *bench_flags(cluster, folder, flags)], stdout=log, stderr=log)
        printed = Path(log.name).read_text
        require(wait_until(lambda: "running for" in printed() or bench.poll() is not None, 120), printed())
        restart(cluster, "broker-1")
        if bench.wait() != 0:
            return False, printed()
        counts = json.loads(Path(folder, "run.json").read_text())["counts"]
        return counts["delivered"] == 3 * counts["acknowledged"] == 3 * counts["read_back"] > 0, f"{counts}"


def bench_needs_one_level(folder):
    with fleet(folder, brokers=1, levels=2) as (cluster, _):
        has_passed, output = ledgerline(*bench_flags(cluster, folder, "--topics 1 --duration 1"))
        return not has_passed and "--mqtt-levels 1" in output, output


def screen_watches_truck_after_truck(folder):
    """A screen watches 150 trucks in turn, while a desk sends each its order. The broker that neither has called dies halfway."""
    with fleet(folder, brokers=2, levels=2) as (cluster, _):
        screen, desk, seen = Truck("screen"), Truck("desk"), []
        for number in range(150):
            if number == 100:
                restart(cluster, "broker-1")
            name = f"trucks/{number % 75}/orders"
            if screen.subscribe(name, 1) != 1:
                return False, f"the filter for truck {number} was refused"
            desk.publish(name, b"%d" % number, 1)
            seen.append(screen.messages.get(timeout=PATIENCE).payload)
            screen.client.unsubscribe(name)
        has_stayed = screen.ends.empty() and desk.ends.empty()
        return has_stayed and seen == [b"%d" % number for number in range(150)], f"it saw {len(set(seen))} orders; both stayed connected: {has_stayed}"


def trucks_on_other_lanes(folder):
    """About half of these move to the broker's other lane. Each is replaced, leaves its will once, and loses nothing that it sends just before it hangs up."""
    with fleet(folder, brokers=1, levels=2):
        watcher, lines, wrong = Truck("watcher"), [b"%d" % line for line in range(300)], []
        for number in range(24):
            name = f"trucks/{number}/news"
            watcher.subscribe(name)
            first = Truck(f"truck-{number}", will=(name, "lost"))
            first.client.reconnect_delay_set(999, 999)
            first.publish(name, "first", 2)
            first.settle()
            second = Truck(f"truck-{number}", will=(name, "cancelled"))
            first.ends.get(timeout=PATIENCE)
            second.publish(name, "second", 2)
            second.settle()
            second.leave()
            subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-t", name, "-l"], input=b"\n".join([*lines, b"end\n"]), check=True)
            if (got := [message.payload for message in watcher.until(b"end")]) != [b"first", b"lost", b"second", *lines]:
                wrong.append((number, got[:5], len(got)))
        return not wrong, f"these were wrong: {wrong}"


ALL = [trucks_on_other_lanes, screen_watches_truck_after_truck, fleet_through_a_kill, bench_needs_one_level]
