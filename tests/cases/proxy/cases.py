"""Cases about one address: deploy/haproxy.cfg before the doors of a cluster with TLS and tokens, and standalone behind a forwarded port.

A firewall keeps the clients from every other address.
"""

import contextlib
import os
import re
import select
import signal
import socket
import ssl
import subprocess
import time

import headers
import names
import twins
from harness import CONTROL, PROCESSES, by_name, http, ledgerline, require, wait_until
from network import CLIENTS, Stage, Traffic

SECONDS = 300
STALL_SECONDS_MAX = 10
ADDRESSES = {"localhost": "127.0.0.1", "proxy": "127.0.0.2", "broker1": "127.0.1.1", "broker2": "127.0.1.2", "broker3": "127.0.1.3"}
LANES, HTTP_PORT, DOOR = 7100, 7009, 6650
URL = f"pulsar+ssl://proxy:{DOOR}"
CLIENTS_GROUP = 2_999_999


def name_hosts(folder, without=None):
    """The names exist only in this case's namespace."""
    (folder / "hosts").write_text("".join(f"{address} {name}\n" for name, address in ADDRESSES.items() if name != without))


def confined(stage, url, clients=CLIENTS):
    """Stock clients with default settings, which can call nothing but the proxy."""
    stage.firewall.nft(
        f"add counter {stage.firewall.table} strays",
        f"add rule {stage.firewall.table} stamp meta skgid {CLIENTS_GROUP} meta l4proto tcp ip daddr != {ADDRESSES['proxy']} counter name strays drop",
    )
    group = os.getgid()
    os.setregid(CLIENTS_GROUP, CLIENTS_GROUP)
    started = [Traffic(stage, client, url=url) for client in clients]
    os.setregid(group, group)
    for traffic in started * 2:
        traffic.await_flow()
    return started


def judge(stage, clients, least=STALL_SECONDS_MAX):
    time.sleep(least)
    readings = [traffic.watch(30, least=0) for traffic in clients]
    figure = ", ".join(f"{it.client} stalled for {seen.seconds:.1f} s and failed {seen.failed} sends" for it, seen in zip(clients, readings))
    counter = subprocess.run(["nft", "list", "counter", *stage.firewall.table.split(), "strays"], text=True, capture_output=True, check=True)
    strays = int(re.search(r"packets (\d+)", counter.stdout)[1])
    is_served = all(seen.seconds < STALL_SECONDS_MAX and not seen.failed for seen in readings)
    return is_served and not strays, f"{figure}; {strays} packets went to other addresses"


@contextlib.contextmanager
def behind_the_proxy(folder, unresolved=None, names_clients=False):
    """The brokers are set up as the installation guide says. While the proxy starts, the name `unresolved` is unknown."""
    name_hosts(folder, without=unresolved)
    (folder / "nsswitch.conf").write_text("hosts: files\n")
    (folder / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    for file in "hosts", "nsswitch.conf", "resolv.conf":
        subprocess.run(["mount", "--bind", folder / file, f"/etc/{file}"], check=True)
    vault = folder / "vault"
    require(*ledgerline("security", "init", "--dir", vault, "--hosts", "127.0.0.1,broker1,broker2,broker3", "--aliases", "proxy"))
    token = ledgerline("security", "token", "--dir", vault, "--subject", "cases", "--allow", "*=produce,consume,admin")[1]
    os.environ.update(TOKEN=token, AUTHORITY=str(vault / "client/authority.pem"), SSL_CERT_FILE=str(vault / "client/authority.pem"))
    shipped = names.SHIPPED.read_text().replace("/etc/ledgerline/authority.pem", os.environ["AUTHORITY"])
    if names_clients:
        shipped = shipped.replace("# default-server send-proxy-v2", f"default-server send-proxy-v2\n    source {ADDRESSES['proxy']}")
    settings = [f'broker:proxies=["{ADDRESSES["proxy"]}"]'] * names_clients
    # Here the proxy shares a machine with the doors.
    (folder / "haproxy.cfg").write_text(shipped.replace("bind :", "bind proxy:"))

    with Stage(folder, *settings, storage=3, brokers=3, threads=2, credentials=vault) as stage, open(folder / "haproxy.log", "w") as log:
        for number, name in enumerate(stage.names("broker"), 1):
            host, config = f"broker{number}", stage.folder / name / "config.toml"
            address = ADDRESSES[host]
            keys = {"advertise": host, "listen": f"{address}:{LANES}", "http": f"{address}:{HTTP_PORT}", "credentials": vault / "hosts" / host}
            for key, value in keys.items():
                config.write_text(re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', config.read_text()))
            config.write_text(f'door = "{address}:{DOOR}"\n' + config.read_text())
            stage.nodes[name].update(ready_url=f"https://{host}:{HTTP_PORT}/ready", metrics_url=f"https://{host}:{HTTP_PORT}/metrics")
        stage.proxy = PROCESSES.start(["haproxy", "-W", "-db", "-n", 2000, "-f", folder / "haproxy.cfg"], stdout=log, stderr=log)
        wait_until(lambda: "Loading success" in (folder / "haproxy.log").read_text() or stage.proxy.poll() is not None, 30)
        name_hosts(folder)
        stage.up()
        yield stage


def stalls_under(folder, fault, prepare=lambda stage: None):
    """Each broker is the door of about a third of the connections, and owns about a third of the topics."""
    with behind_the_proxy(folder) as stage:
        clients = confined(stage, URL)
        prepare(stage)
        for traffic in clients:
            traffic.await_flow().ask()
        if not CONTROL:
            fault(stage)
        return judge(stage, clients)


def freeze(stage):
    stage.signal("broker-0", signal.SIGSTOP)


def silent_broker(folder):
    """A broker's machine loses power."""

    def lose_power(stage):
        stage.cut(["broker-0"], stage.names("meta", "storage"))
        stage.firewall.nft(*(f"add rule {stage.firewall.table} cut ip {end} {ADDRESSES['broker1']} drop" for end in ("saddr", "daddr")))
        stage.kill("broker-0")
        require(http(stage.nodes["broker-0"]["ready_url"])[0] == 0, "the broker still answers")

    return stalls_under(folder, lose_power)


def frozen_broker(folder):
    """A broker is paused, so its kernel still accepts connections."""
    return stalls_under(folder, freeze)


def stopped_broker(folder):
    """A broker that stops tells its clients where their topics have gone. They must not call there directly."""
    return stalls_under(folder, lambda stage: stage.signal("broker-0", signal.SIGTERM))


def frozen_broker_after_a_reload(folder):
    """The proxy's old process had the clients' connections, and checks no broker any more."""

    def reload(stage):
        stage.proxy.send_signal(signal.SIGUSR2)
        require(wait_until(lambda: (folder / "haproxy.log").read_text().count("Loading success") == 2, 30), "the proxy did not reload")

    return stalls_under(folder, freeze, reload)


def without_etcd(folder):
    """No broker is ready then, and all serve their topics."""
    return stalls_under(folder, lambda stage: stage.signal("meta", signal.SIGSTOP))


def unresolved_name(folder):
    """The proxy starts while the name of one broker does not resolve."""
    with behind_the_proxy(folder, unresolved=None if CONTROL else "broker3") as stage:
        if stage.proxy.poll() is not None:
            return False, "the proxy did not start"
        # It asks the name server again and again, and must not drop the brokers that only the file of hosts knows.
        return judge(stage, confined(stage, URL, ["Go"]), least=35)


def behind_three_doors(folder, clients, fault):
    """The URL names each broker's door, and there is no proxy."""
    with Stage(folder, "storage:journal_bytes=33554432", racks=3, meta=3, storage=3, brokers=3, doors=True) as stage:
        stage.up()
        clients = [Traffic(stage, client).await_flow() for client in clients]
        if not CONTROL:
            fault(stage)
        readings = [traffic.watch(40, least=5) for traffic in clients]
        figure = ", ".join(f"{it.client} stalled for {seen.seconds:.1f} s" for it, seen in zip(clients, readings))
        return all(seen.seconds < 30 for seen in readings), figure


def cut_rack_off(stage):
    """Clients still reach it."""
    rack = [name for name in stage.names() if name.endswith("-1")]
    stage.cut(rack, [name for name in stage.names() if name not in rack])


def cut_off_door(folder):
    return behind_three_doors(folder, ["Java", "Python"], cut_rack_off)


def go_behind_a_cut_off_door(folder):
    return behind_three_doors(folder, ["Go"], cut_rack_off)


def go_behind_a_dead_door(folder):
    return behind_three_doors(folder, ["Go"], lambda stage: stage.kill("broker-1"))


def one_host(folder):
    """A client must get from a broker that freezes to one that answers, whichever it had reached."""

    def connect():
        with contextlib.suppress(OSError):
            context = ssl.create_default_context(cafile=os.environ["AUTHORITY"])
            return context.wrap_socket(socket.create_connection(("proxy", DOOR), 2), server_hostname="proxy")

    with behind_the_proxy(folder) as stage:
        if not wait_until(lambda: all(connect() for _ in range(3)), 30):
            return False, "the port leads to no broker"
        [traffic] = confined(stage, URL, ["Go"])
        for frozen in stage.names("broker")[:2]:
            if not CONTROL:
                stage.signal(frozen, signal.SIGSTOP)
        if not wait_until(lambda: all(connect() for _ in range(6)), 30):
            return False, "connections still go to a frozen broker"
        traffic.await_flow()
        return True, "a client with one host was served while two brokers of three were frozen"


def under_a_flood(folder, target):
    """A caller without a token keeps 1,500 silent connections to `target`."""
    with behind_the_proxy(folder) as stage:
        [traffic] = confined(stage, URL, ["Go"])
        logged, began, callers, poll = len((folder / "haproxy.log").read_text()), time.monotonic(), {}, select.poll()
        while time.monotonic() - began < 15:
            while len(callers) < (100 if CONTROL else 1500):
                caller = socket.socket()
                caller.setblocking(False)
                caller.bind(("127.0.0.9", 0))
                caller.connect_ex(target)
                callers[caller.fileno()] = caller
                poll.register(caller, select.POLLIN)
            for descriptor, _ in poll.poll(100):
                poll.unregister(descriptor)
                callers.pop(descriptor).close()
            time.sleep(0.1)
        is_cut_off, seen = " is DOWN" in (folder / "haproxy.log").read_text()[logged:], traffic.ask()
        figure = f"the proxy {'cut off' if is_cut_off else 'kept'} the brokers' clients, and Go stalled for {seen.seconds:.1f} s"
        return not is_cut_off and seen.seconds < STALL_SECONDS_MAX, figure


def flooded_port(folder):
    """The flood goes through the proxy, so it comes from the address that the proxy's checks come from."""
    return under_a_flood(folder, (ADDRESSES["proxy"], DOOR))


def flooded_http_port(folder):
    """The flood goes past the proxy, to the port that the proxy checks."""
    return under_a_flood(folder, (ADDRESSES["broker1"], HTTP_PORT))


def clients_own_addresses(folder):
    """The proxy names its client before TLS begins. Doors hand some of its connections over, and relay the others."""
    with behind_the_proxy(folder, names_clients=not CONTROL) as stage:
        traffic = Traffic(stage, url=URL)
        traffic.ask()
        os.environ.update(LEDGERLINE_CREDENTIALS=str(folder / "vault/client"), LEDGERLINE_TOKEN=os.environ["TOKEN"])
        shown = traffic.addresses("--url", f"https://broker1:{HTTP_PORT}")
        return shown == {ADDRESSES["localhost"]}, f"the consumers were shown at {sorted(shown)}"


def forwarded_standalone(folder):
    """As in a container, standalone is not told the address or the port by which its clients reach it."""
    with Stage(folder) as stage, open(folder / "standalone.log", "w") as log:
        forward = f"defaults\n mode tcp\n timeout connect 1s\nlisten forward\n bind {ADDRESSES['proxy']}:16650\n server it 127.0.0.1:{DOOR}\n"
        (folder / "forward.cfg").write_text(forward)
        PROCESSES.start(["haproxy", "-db", "-n", 100, "-f", folder / "forward.cfg"], stdout=log, stderr=log)
        PROCESSES.start([os.environ["LEDGERLINE"], "standalone", "--dir", folder / "data", "--set", "broker:threads=2"], stdout=log, stderr=log)
        require(wait_until(lambda: http("http://127.0.0.1:8080/ready")[0] == 200, 60), "standalone did not start")
        return judge(stage, confined(stage, f"pulsar://{ADDRESSES['proxy']}:16650"), least=2)


CASES = by_name(
    twins.go_is_busy_with_itself,
    silent_broker, frozen_broker, stopped_broker, frozen_broker_after_a_reload, without_etcd, unresolved_name, one_host, flooded_port,
    flooded_http_port, forwarded_standalone, cut_off_door, go_behind_a_cut_off_door, go_behind_a_dead_door, *names.CASES,
    clients_own_addresses, *headers.CASES,
)
