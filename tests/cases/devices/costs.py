"""What a fleet costs. These cases print figures, and fail only if a message goes wrong, so CI does not run them."""

import os
import re
import time
from pathlib import Path

from depot import port_of
from harness import PROCESSES, require, wait_until
from members import Cluster
from trucks import MQTT_PORT

DEVICES, BROKERS, LANES, RATE, CORES = (
    int(os.environ.get(name, default)) for name, default in {"DEVICES": 30_000, "BROKERS": 6, "LANES": 1, "RATE": 60_000, "CORES": 0}.items()
)
# A process may be allowed only 20,000 open files.
DEVICES_PER_PROCESS = 17_000


def usage(cluster):
    """The brokers' seconds of processor time, and their megabytes."""
    seconds = megabytes = 0
    for name in cluster.names("broker"):
        process = Path(f"/proc/{cluster.running[name].pid}")
        seconds += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13])) / 100
        megabytes += int(re.search(r"RssAnon:\s+(\d+)", (process / "status").read_text())[1]) / 1000
    return seconds, megabytes


def measure(folder, flags):
    """The nodes get the first CORES cores, if that is set, and the devices the others."""
    cores = sorted(os.sched_getaffinity(0))
    shape = {"meta": 1, "storage": 3, "brokers": BROKERS, "threads": LANES, "mqtt-port": MQTT_PORT}
    with Cluster(folder, "broker:balance=false", **shape) as cluster:
        os.sched_setaffinity(0, cores[:CORES] or cores)
        cluster.up()
        os.sched_setaffinity(0, cores[CORES:])
        cluster.must("POST", "namespaces/public/default/mqttLevels", 1)
        cluster.must("PUT", "feeds/public/default/vehicle-*")
        time.sleep(4)
        flags = flags.format(",".join(f"127.0.0.1:{port_of(name)}" for name in cluster.names("broker")))
        flags += f" --topic-prefix vehicle --topics {DEVICES} --producers {DEVICES} --no-subscriptions --rate {RATE} --warmup 0 --duration 12"
        slices = -(-DEVICES // DEVICES_PER_PROCESS)
        logs, runs, began, empty = [Path(folder, f"bench-{index}.log") for index in range(slices)], [], time.monotonic(), usage(cluster)
        for index, log in enumerate(logs):
            with log.open("w") as output:
                command = [os.environ["LEDGERLINE"], "bench", "--url", cluster.url, "--slice", f"{index}/{slices}", *flags.split()]
                runs.append(PROCESSES.start(command, stdout=output, stderr=output))
        require(wait_until(lambda: all("running for" in log.read_text() for log in logs), 150), logs[0].read_text())
        took, online = time.monotonic() - began, usage(cluster)
        time.sleep(1)
        before = usage(cluster)
        time.sleep(5)
        after = usage(cluster)
        joins = f"{DEVICES} came online in {took:.1f} s, for {1e6 * (online[0] - empty[0]) / DEVICES:.0f} us and {1e3 * (online[1] - empty[1]) / DEVICES:.1f} KB each"
        return all(run.wait() == 0 for run in runs), f"{joins}; a publish took {1e6 * (after[0] - before[0]) / 5 / RATE:.1f} us of the brokers' time"


def cost_over_mqtt(folder):
    return measure(folder, "--mqtt {}")


def cost_with_wills_and_filters(folder):
    return measure(folder, "--mqtt {} --mqtt-will --mqtt-listen")


def cost_over_pulsars_protocol(folder):
    return measure(folder, "--socket-each --keep-alive-ms 30000")


ALL = [cost_over_mqtt, cost_with_wills_and_filters, cost_over_pulsars_protocol]
