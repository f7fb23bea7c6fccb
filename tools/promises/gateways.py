"""The gateways' machines. Each is a network namespace on a bridge, so that its kernel forwards. All else stays at the bridge."""

import contextlib
import os
import subprocess
from collections.abc import Iterator

from harness import wait_until

BRIDGE, GATEWAYS = "10.9.0.1", ("10.9.1.1", "10.9.2.1")


def run(commands: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", commands], check=True)


def cable_of(address: str) -> str:
    return f"cable{GATEWAYS.index(address)}"


def add_machine(address: str) -> list[str]:
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    namespace = f"/proc/{holder.pid}/ns/net"
    assert wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), 30, 0.01), "no namespace was made"
    run(f"ip link add {cable_of(address)} type veth peer name eth0 netns {holder.pid}; ip link set {cable_of(address)} master bridge0 up")
    prefix = ["nsenter", f"--net={namespace}"]
    run(f"ip link set lo up; ip address add {address}/16 dev eth0; ip link set eth0 up; sysctl -q net.ipv4.ip_forward=1", *prefix)
    return prefix


def lay_out() -> dict[str, list[str]]:
    """For each address, the words that run a command on its machine."""
    run(f"ip link add bridge0 address 02:00:00:00:00:01 type bridge; ip address add {BRIDGE}/16 dev bridge0; ip link set bridge0 up")
    return {address: add_machine(address) for address in GATEWAYS}


@contextlib.contextmanager
def unplugged(address: str) -> Iterator[None]:
    run(f"ip link set {cable_of(address)} nomaster")
    yield
    run(f"ip link set {cable_of(address)} master bridge0")


def reboot(prefix: list[str]) -> None:
    """Its kernel forgets the rules and every connection."""
    run("nft flush ruleset; conntrack --flush 2>/dev/null", *prefix)
