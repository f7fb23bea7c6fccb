"""Cases about deploy/haproxy.cfg, on a cluster with TLS and tokens whose brokers each have a host name."""

import contextlib
import os
import re
import select
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from harness import CONTROL, HTTP, PROCESSES, by_name, http, ledgerline, require, wait_until
from network import CLIENTS, Stage, Traffic

SECONDS = 300
STALL_SECONDS_MAX = 10
SHIPPED = Path(__file__).resolve().parents[3] / "deploy/haproxy.cfg"
ADDRESSES = {"localhost": "127.0.0.1", "proxy": "127.0.0.2", "broker1": "127.0.1.1", "broker2": "127.0.1.2", "broker3": "127.0.1.3"}
FIRST_PORTS = (7100, 7110, 7120)
ANY_BROKER = 7099
URL = "pulsar+ssl://" + ",".join(f"proxy:{port}" for port in FIRST_PORTS)
ONE_HOST = f"pulsar+ssl://proxy:{ANY_BROKER}"


@contextlib.contextmanager
def behind_the_proxy(folder):
    """The brokers are set up as the installation guide says. The names of the hosts exist only in this case's namespace."""
    (folder / "hosts").write_text("".join(f"{address} {name}\n" for name, address in ADDRESSES.items()))
    subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
    vault = folder / "vault"
    require(*ledgerline("security", "init", "--dir", vault, "--hosts", "127.0.0.1,proxy"))
    token = ledgerline("security", "token", "--dir", vault, "--subject", "cases", "--allow", "*=produce,consume,admin")[1]
    os.environ.update(TOKEN=token, AUTHORITY=str(vault / "client/authority.pem"), SSL_CERT_FILE=str(vault / "client/authority.pem"))
    (folder / "haproxy.cfg").write_text(SHIPPED.read_text().replace("/etc/ledgerline/authority.pem", os.environ["AUTHORITY"]))

    with Stage(folder, storage=3, brokers=3, threads=2, credentials=vault) as stage, open(folder / "haproxy.log", "w") as log:
        for number, (name, port) in enumerate(zip(stage.names("broker"), FIRST_PORTS), 1):
            address, config = ADDRESSES[f"broker{number}"], stage.folder / name / "config.toml"
            keys = {"advertise": "proxy", "listen": f"{address}:{port}", "http": f"{address}:{port + 9}", "credentials": vault / "hosts/proxy"}
            for key, value in keys.items():
                config.write_text(re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', config.read_text()))
            stage.nodes[name].update(ports=[port, port + 1, port + 9], ready_url=f"https://proxy:{port + 9}/ready")
        PROCESSES.start(["haproxy", "-db", "-n", 2000, "-f", folder / "haproxy.cfg"], stdout=log, stderr=log)
        stage.up()
        yield stage


def stats_come_through(port, topic):
    headers = {"Authorization": f"Bearer {os.environ['TOKEN']}"}
    request = urllib.request.Request(f"https://proxy:{port + 9}/admin/v2/persistent/public/default/{topic}/stats", headers=headers)
    with contextlib.suppress(OSError), HTTP.open(request, timeout=30) as answer:
        return answer.status == 200


def stalls_under(folder, fault):
    with behind_the_proxy(folder) as stage:
        # Each has the URL that the installation guide gives it.
        clients = [Traffic(stage, client, url=ONE_HOST if client == "Go" else URL) for client in CLIENTS]
        for traffic in clients * 2:
            traffic.await_flow()
        # Most of these topics have another owner, to which this broker must pass the request on.
        if not all(wait_until(lambda: stats_come_through(FIRST_PORTS[1], f"java-{index}"), 30) for index in range(24)):
            return False, "an admin request does not reach its topic's owner"
        for traffic in clients:
            traffic.ask()
        if not CONTROL:
            fault(stage)
        time.sleep(STALL_SECONDS_MAX)
        readings = [traffic.watch(30, least=0) for traffic in clients]
        figure = ", ".join(f"{it.client} stalled for {seen.seconds:.1f} s and failed {seen.failed} sends" for it, seen in zip(clients, readings))
        require(CONTROL or http(stage.nodes["broker-0"]["ready_url"])[0] == 0, "the broker still answers")
        return all(seen.seconds < STALL_SECONDS_MAX and not seen.failed for seen in readings), figure


def silent_broker(folder):
    """A broker's machine loses power. Three stock clients have default settings, and it is the first in their lists of hosts."""

    def lose_power(stage):
        stage.cut(["broker-0"], stage.names("meta", "storage"))
        stage.firewall.nft(*(f"add rule {stage.firewall.table} cut ip {end} {ADDRESSES['broker1']} drop" for end in ("saddr", "daddr")))
        stage.kill("broker-0")

    return stalls_under(folder, lose_power)


def frozen_broker(folder):
    """The same broker is paused, so its kernel still accepts connections."""
    return stalls_under(folder, lambda stage: stage.signal("broker-0", signal.SIGSTOP))


def one_host(folder):
    """A client that takes one host must get from a broker that freezes to one that answers, whichever it had reached."""

    def connect():
        with contextlib.suppress(OSError):
            context = ssl.create_default_context(cafile=os.environ["AUTHORITY"])
            return context.wrap_socket(socket.create_connection(("proxy", ANY_BROKER), 2), server_hostname="proxy")

    with behind_the_proxy(folder) as stage:
        if not wait_until(lambda: all(connect() for _ in FIRST_PORTS), 30):
            return False, "no port leads to any broker"
        traffic = Traffic(stage, "Go", url=ONE_HOST).await_flow()
        for frozen in stage.names("broker")[:2]:
            if not CONTROL:
                stage.signal(frozen, signal.SIGSTOP)
        if not wait_until(lambda: all(connect() for _ in FIRST_PORTS * 2), 30):
            return False, "connections still go to a frozen broker"
        traffic.await_flow()
        return True, "a client with one host was served while two brokers of three were frozen"


def flooded_http_port(folder):
    """A caller without a token keeps 1,500 silent connections to a broker's HTTP port. They come from the address that the proxy's checks come from."""
    with behind_the_proxy(folder) as stage:
        traffic = Traffic(stage, "Go", url=URL).await_flow()
        logged, began, callers, poll = len((folder / "haproxy.log").read_text()), time.monotonic(), {}, select.poll()
        while time.monotonic() - began < 15:
            while len(callers) < (100 if CONTROL else 1500):
                caller = socket.socket()
                caller.setblocking(False)
                caller.connect_ex((ADDRESSES["proxy"], FIRST_PORTS[0] + 9))
                callers[caller.fileno()] = caller
                poll.register(caller, select.POLLIN)
            for descriptor, _ in poll.poll(100):
                poll.unregister(descriptor)
                callers.pop(descriptor).close()
            time.sleep(0.1)
        is_cut_off, seen = "broker1 is DOWN" in (folder / "haproxy.log").read_text()[logged:], traffic.ask()
        figure = f"the proxy {'cut off' if is_cut_off else 'kept'} the broker's clients, and Go stalled for {seen.seconds:.1f} s"
        return not is_cut_off and seen.seconds < STALL_SECONDS_MAX, figure


CASES = by_name(silent_broker, frozen_broker, one_host, flooded_http_port)
