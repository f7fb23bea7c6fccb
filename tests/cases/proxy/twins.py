"""A consumer of Go's that subscribes twice, by two ways."""

import re
import time

from harness import CONTROL, ledgerline, require
from network import Stage, Traffic


def go_is_busy_with_itself(folder):
    """Each of three doors is reached from another address, as through a balancer in each zone. Topics are then unloaded."""
    with Stage(folder, storage=3, brokers=3, doors=True) as stage:
        stage.up()
        table, doors = stage.firewall.table, re.findall(r":(\d+)", stage.url)
        rules = [f"add rule {table} balancers tcp dport {door} snat ip to 127.0.0.{10 + number}" for number, door in enumerate(doors)]
        stage.firewall.nft(f"add chain {table} balancers {{ type nat hook postrouting priority 100; }}", *([] if CONTROL else rules))
        traffic = Traffic(stage, "Go", topics=4)
        traffic.ask()
        for index in range(traffic.topics):
            require(*ledgerline("topics", "unload", f"go-{index}", "--dir", stage.folder))
            time.sleep(3)
        seen, refusals = traffic.watch(30, least=5), (stage.folder / "Go.log").read_text().count("ConsumerBusy")
        return not seen.stalled, f"{seen.stalled} of {traffic.topics} consumers get nothing, and ConsumerBusy was logged {refusals} times"
