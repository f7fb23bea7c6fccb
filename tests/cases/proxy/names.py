"""Cases about how the shipped proxy finds its brokers. Its days are cut to a second, and a scripted name server answers it."""

import contextlib
import os
import re
import socket
import struct
import subprocess
import threading
from pathlib import Path

import wire
from harness import PROCESSES, http, require, wait_until

SHIPPED = Path(__file__).resolve().parents[3] / "deploy/haproxy.cfg"
NAME_SERVER, PORT, A, AAAA = "127.0.0.53", 16650, 1, 28
# It follows the name server with HAProxy's defaults, and so shows in the log when the proxy has acted on an answer.
WITNESS = "backend witness\n    server it witness:6650 resolvers dns init-addr libc,none no-check\n"


def serve_names(records):
    """Every name has the same `records`, by their type. Without any it is unknown."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((NAME_SERVER, 53))

    def answer():
        while True:
            query, caller = server.recvfrom(2000)
            end = query.index(0, 12)
            data = records.get(query[end + 2])
            record = struct.pack("!HHHIH", 0xC00C, query[end + 2], 1, 1, len(data)) + data if data else b""
            header = query[:2] + struct.pack("!5H", 0x8580 if records else 0x8583, 1, bool(data), 0, 0)
            server.sendto(header + query[12 : end + 5] + record, caller)

    threading.Thread(target=answer, daemon=True).start()


def start(folder, hosts, records):
    """Returns a function that waits for words in the proxy's log."""
    for name, text in {"hosts": f"127.0.0.1 localhost {hosts}", "nsswitch.conf": "hosts: files", "resolv.conf": f"nameserver {NAME_SERVER}"}.items():
        (folder / name).write_text(text + "\n")
        subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)
    serve_names(records)
    text = re.sub(r"(?m)^ *default-server check-ssl.*\n", "", SHIPPED.read_text()).replace("bind :6650", f"bind :{PORT}").replace("7009", "8080")
    # A busy machine must not fail the checks.
    text = re.sub(r" inter \w+", " inter 10s", re.sub(r"(hold \w+) \d+d", r"\1 1s", text))
    (folder / "haproxy.cfg").write_text(text + WITNESS)
    with open(folder / "all.log", "w") as log:
        PROCESSES.start([os.environ["LEDGERLINE"], "standalone", "--dir", folder / "data"], stdout=log, stderr=log)
        require(wait_until(lambda: http("http://127.0.0.1:8080/ready")[0] == 200, 60), "standalone did not start")
        PROCESSES.start(["haproxy", "-db", "-n", 100, "-f", folder / "haproxy.cfg"], stdout=log, stderr=log)
    return lambda words: require(wait_until(lambda: re.search(words, (folder / "all.log").read_text()), 60), f"the proxy never logged {words}")


def leads_to_a_broker():
    with contextlib.suppress(OSError, EOFError), wire.Connection(PORT):
        return True
    return False


def names_that_only_the_system_knows(folder):
    """The brokers are in /etc/hosts, and the name server denies them for longer than the proxy holds an address."""
    await_log = start(folder, "broker1 broker2 broker3 witness", {})
    await_log("witness/it is going DOWN for maintenance")
    is_served = wait_until(leads_to_a_broker, 20)
    return is_served, f"the proxy has {'kept' if is_served else 'dropped'} its brokers"


def names_that_gain_addresses(folder):
    """The names are unknown at the start. Then each gets an address of both families, and the brokers listen on IPv4."""
    records = {}
    await_log = start(folder, "", records)
    await_log("could not resolve address")
    records.update({A: socket.inet_aton("127.0.0.1"), AAAA: socket.inet_pton(socket.AF_INET6, "::1")})
    await_log("witness/it changed its IP")
    is_served = wait_until(leads_to_a_broker, 20)
    return is_served, f"the proxy has {'found' if is_served else 'not found'} its brokers"


def metrics_count_the_brokers(folder):
    """The alert ProxyWithoutBrokers goes by this series. No broker has an address at first."""

    def brokers():
        counts = re.findall(r"(?m)^haproxy_backend_active_servers\{.*\} (\d+)", str(http("http://127.0.0.1:8405/metrics")[1]))
        return max(map(int, counts), default=None)

    records = {}
    start(folder, "", records)("could not resolve address")
    says_none = wait_until(lambda: brokers() == 0, 60)
    records.update({A: socket.inet_aton("127.0.0.1")})
    return says_none and wait_until(brokers, 60), f"the proxy said that it had no broker: {says_none}; it now counts {brokers()}"


CASES = (names_that_only_the_system_knows, names_that_gain_addresses, metrics_count_the_brokers)
