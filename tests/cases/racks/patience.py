"""A storage node that hangs while a rack is down."""

import signal
import time

from harness import CONTROL, require, wait_until
from network import Stage, Traffic


def hung_node_beside_a_lost_rack(folder):
    """The hung node's rack has two healthy ones. Earlier, two nodes had each paused for 1.8 s, which the control leaves out."""

    def seats():
        counts = lambda: {name: stage.metric("storage_appended_bytes_total", name) or 0 for name in stage.names("storage")}
        before = counts()
        time.sleep(1)
        return [name for name, count in counts().items() if count > before[name]]

    with Stage(folder, "broker:threads=1", "storage:journal_bytes=33554432", storage=9, racks=3, brokers=1, shards=1) as stage:
        stage.shim_disks()
        stage.up()
        traffic = Traffic(stage, topics=8).await_flow()
        time.sleep(4)
        for _ in range(0 if CONTROL else 2):
            paused = seats()[0]
            stage.signal(paused, signal.SIGSTOP)
            time.sleep(1.8)
            stage.signal(paused, signal.SIGCONT)
            time.sleep(3)
        stage.kill(*stage.names("storage")[2::3])
        time.sleep(4)
        left = wait_until(lambda: len(found := seats()) == 2 and found, 10)
        require(left, "the generation does not have two seats")
        traffic.ask()
        stage.delay_syncs(left[0], -1)
        seconds = traffic.watch(30, least=12).seconds
        return seconds < 3, f"publishes stood still for {seconds:.1f} s"
