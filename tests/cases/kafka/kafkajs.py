"""KafkaJS, whose retry of a `send` leaves out the brokers that have already answered it."""

import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, PROCESSES, PROGRAMS, require
from trips import PATIENCE, create, depot, read

PARTITIONS = 48


def kafkajs_loses_in_a_restart(folder):
    """Each call has records for several partitions, and the brokers are restarted cleanly, one at a time."""
    with depot(folder, 3, *["broker:balance=false"] * CONTROL) as cluster:
        create(cluster, "scans", PARTITIONS)
        read(cluster, "scans", partitions=PARTITIONS)
        command = ["node", Path(__file__).with_name("kafkajs_producer.js"), cluster.brokers, "scans"]
        environment = {**os.environ, "NODE_PATH": str(PROGRAMS.parent / "tools/kafkajs/node_modules")}
        with open(folder / "sent", "w") as output:
            producer = PROCESSES.start(command, env=environment, stdin=subprocess.PIPE, stdout=output)
        for name in cluster.names("broker"):
            time.sleep(6)
            if not CONTROL:
                with cluster.lock:
                    cluster.running[name].terminate()
                    cluster.running[name].wait()
                    cluster.kill(name)
                cluster.up(name)
        time.sleep(6)
        producer.communicate(timeout=PATIENCE)
        sent = set((folder / "sent").read_text().split())
        require(sent, "no send has succeeded")
        lost = sent - {record.value().decode() for record in read(cluster, "scans", partitions=PARTITIONS)}
        return not lost, f"{len(lost)} of {len(sent)} records whose send succeeded are not in the topic"


ALL = (kafkajs_loses_in_a_restart,)
