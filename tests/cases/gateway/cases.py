"""Cases about the gateway, as `cluster init --hosts` lays it out. The stock clients have default settings, and can call nothing else.

A client that is left at a dead broker stalls for half a minute or more, which is all that these cases judge. Each also
prints how long the stalls were.
"""

import json
import os
import re
import select
import signal
import sys
import time

import circles
import stalls
import wire
from harness import CONTROL, PROCESSES, by_name, http, require, wait_until
from machines import BRIDGE, BROKERS, CLIENT, GATEWAY, Site
from network import HERE, Traffic
from trucks import Truck

SECONDS = 300
STALL_SECONDS_MAX = 20
IDLE_SECONDS = 2
# A broker of forty has about a third of these.
CROWD = 10_000
RELAYING = "gateway:kernel=false"
# A gateway that could not use the kernel would otherwise pass as a relay.
FORWARDING = "gateway:kernel=true"


def judge(site, groups, excused=0):
    time.sleep(5)
    is_served, figures = True, []
    for group, clients in groups.items():
        readings = [traffic.watch(STALL_SECONDS_MAX, least=0) for traffic in clients]
        is_served &= all(seen.seconds - excused < STALL_SECONDS_MAX and not seen.failed for seen in readings)
        stalls = (f"{it.client} {seen.seconds - excused:.1f} s" + f" and {seen.failed} failed sends" * bool(seen.failed) for it, seen in zip(clients, readings))
        figures.append(f"{group} stalled for: {', '.join(stalls)}")
    return is_served and not site.strays(), f"{'; '.join(figures)}; {site.strays()} packets went to other addresses"


def stalls_under(folder, fault, setting=FORWARDING):
    with Site(folder, setting) as site:
        site.up()
        site.confine_clients()
        clients = site.clients()
        for traffic in clients:
            traffic.ask()
        if not CONTROL:
            fault(site)
        return judge(site, {"clients": clients})


def idle_stalls_under(site, fault):
    """The publishers are paused until the fault, so the processes that only listen have nothing under way."""
    publishers, listeners = site.clients(), site.clients(only_listen=True)
    for traffic in publishers + listeners:
        traffic.ask()
    for traffic in publishers:
        traffic.process.send_signal(signal.SIGSTOP)
    time.sleep(IDLE_SECONDS)
    if not CONTROL:
        fault(site)
    for traffic in publishers:
        traffic.process.send_signal(signal.SIGCONT)
    return judge(site, {"publishers": publishers, "idle consumers": listeners}, excused=IDLE_SECONDS)


def lose_power(site):
    site.lose_power("broker-0")


def silent_broker(folder):
    """A broker's machine loses power."""
    return stalls_under(folder, lose_power)


def idle_consumers(folder, setting=FORWARDING):
    with Site(folder, setting) as site:
        site.up()
        site.confine_clients()
        return idle_stalls_under(site, lose_power)


def idle_consumers_of_a_relay(folder):
    return idle_consumers(folder, RELAYING)


def frozen_broker(folder):
    """A broker is paused, so its kernel still accepts connections."""
    return stalls_under(folder, lambda site: site.running["broker-0"].send_signal(signal.SIGSTOP))


def restarted_broker(folder):
    """A broker that stops tells its clients where their topics have gone. They must not call there directly."""
    return stalls_under(folder, lambda site: site.running["broker-0"].terminate())


def without_etcd(folder):
    """No broker is ready then, and all serve their topics."""
    return stalls_under(folder, lambda site: os.killpg(site.running["meta-0"].pid, signal.SIGSTOP))


def restarted_gateway(folder):
    """The new process knows nothing of the connections but what its kernel says, and must still end them."""

    def restart_and_lose_power(site):
        site.kill("gateway")
        site.up("gateway")
        lose_power(site)

    with Site(folder, FORWARDING) as site:
        site.up()
        site.confine_clients()
        return idle_stalls_under(site, restart_and_lose_power)


def standby_gateway(folder):
    """Two gateways share a name. The first loses power, and the second takes the address over, as keepalived would have it do."""
    shared, standby = "10.9.0.100", "10.9.0.3"

    def take_address(machine):
        machine.shell(f"ip address add {shared}/32 dev eth0")
        # This stands for the announcement that keepalived sends.
        site.machines[CLIENT].shell(f"ip neighbour flush to {shared}")

    with Site(folder, FORWARDING, f"gateway:advertise={shared}", gateways=(GATEWAY, standby), is_secured=False) as site:
        site.url = f"pulsar://{shared}:{site.nodes['gateway-0']['ports'][0]}"
        take_address(site.machines[GATEWAY])
        site.up()
        site.confine_clients()
        clients = site.clients()
        for traffic in clients:
            traffic.ask()
        site.lose_power("gateway-0")
        take_address(site.machines[standby])
        return judge(site, {"clients": clients})


def idle_crowd(folder):
    """Thousands of connections say nothing after their handshake. Those of the lost broker must all be reset, and no other."""
    with Site(folder, FORWARDING, "broker:keep_alive_seconds=600", is_secured=False) as site:
        site.up()
        site.clients(["Go"])
        require(wait_until(lambda: site.metric("gateway_brokers", "gateway") == len(BROKERS), 60), "the gateway lacks a broker")
        crowd, poll = [wire.Connection(site.nodes["gateway-0"]["ports"][0], source=BRIDGE, host=GATEWAY) for _ in range(CROWD)], select.poll()
        for connection in crowd:
            poll.register(connection.socket, select.POLLRDHUP)
        theirs = site.machine("broker-0").shell(f"ss -Htn state established dst {GATEWAY} sport le :7001").count("\n")
        began = time.monotonic()
        lose_power(site)
        wait_until(lambda: len(poll.poll(0)) >= CROWD // len(BROKERS) - 10, STALL_SECONDS_MAX, 0.02)
        seconds = time.monotonic() - began
        time.sleep(2)
        reset = len(poll.poll(0))
        # Go's client has a few of them.
        return theirs - 10 <= reset <= theirs, f"{reset} of {CROWD} connections were reset after {seconds:.1f} s, and the broker had {theirs}"


def devices_and_http(folder):
    """Idle devices leave a silent broker, and HTTP's lookups name the gateway. The gateway chooses the kernel by itself."""
    with Site(folder, is_secured=False, **{"mqtt-port": 1883}) as site:
        site.up()
        require(site.metric("gateway_kernel", "gateway") == 1, "the gateway does not use the kernel")
        require(wait_until(lambda: site.metric("gateway_brokers", "gateway") == len(BROKERS), 60), "the gateway lacks a broker")
        trucks = [Truck(f"truck-{number}", host=GATEWAY, keep_alive=600) for number in range(2 * len(BROKERS))]
        web = f"http://{GATEWAY}:{site.nodes['gateway-0']['ports'][-2]}"
        began = time.monotonic()
        lose_power(site)
        returned = wait_until(lambda: sum(not truck.connacks.empty() for truck in trucks) >= 2, STALL_SECONDS_MAX, 0.02)
        seconds = time.monotonic() - began
        answers = [http(f"{web}/lookup/v2/topic/persistent/public/default/scans-{number}", timeout=30) for number in range(12)]
        hosts = {json.loads(text)["brokerUrl"].rpartition(":")[0] if status == 200 else text for status, text in answers}
        moved = sum(not truck.ends.empty() for truck in trucks)
        figure = f"{moved} of {len(trucks)} devices were cut off, and were back after {seconds:.1f} s; lookups named {sorted(hosts)}"
        return returned and moved == 2 and hosts == {f"pulsar://{GATEWAY}"}, figure


def kafkas_clients(folder):
    """A producer and a member of a group can call only the gateway, and go on when their topic's broker loses power."""
    with Site(folder, FORWARDING, "broker:balance=false", is_secured=False) as site:
        site.up()
        site.confine_clients()
        program, brokers = [*site.machines[CLIENT].prefix, sys.executable, HERE / "librdkafka.py"], site.url.removeprefix("pulsar://")
        require(site.publish([("scans", "first")], 60), "the topic was not made")
        with open(folder / "read", "w") as read, open(folder / "kafka.log", "w") as log:
            # They end with their input.
            for words, output in (["produce", brokers, "scans", "none"], log), (["consume", brokers, "scans", "billing"], read):
                PROCESSES.start(["sh", "-c", 'sleep infinity | "$@"', "-", *program, *words], stdout=output, stderr=log)
        newest = lambda path, word: max(map(int, re.findall(rf"(?m)^{word} \d+ (\d+) ", path.read_text())), default=0)
        if not wait_until(lambda: newest(folder / "read", "read") > 2000, 90):
            return False, f"next to nothing was read, and {site.strays()} packets went to other addresses"
        site.lose_power(max(site.names("broker"), key=lambda name: site.metric("broker_published_messages_total", name)))
        began = time.monotonic()
        # Far more than can have been stored already without a receipt.
        later = newest(folder / "kafka.log", "stored") + 2000
        is_served = wait_until(lambda: newest(folder / "read", "read") > later, STALL_SECONDS_MAX)
        figure = f"2,000 further records were {'' if is_served else 'not '}read after {time.monotonic() - began:.1f} s"
        return is_served and not site.strays(), f"{figure}; {site.strays()} packets went to other addresses"


def behind_a_firewall(folder):
    """A firewall drops forwarded packets, as Docker's does. The gateway must not hand its clients to the kernel then."""
    with Site(folder, is_secured=False) as site:
        site.machines[GATEWAY].shell("nft -f -", "table inet other {\n chain through {\n type filter hook forward priority 0; policy drop\n }\n }\n")
        site.up()
        site.confine_clients()
        site.machines[CLIENT].shell(f"timeout 60 {os.environ['LEDGERLINE']} produce --url {site.url} scans hello")
        return site.metric("gateway_kernel", "gateway") == 0, "a message has passed through the gateway's relay"


def answers_at(site, host, port):
    """Whether the brokers' HTTP port answers the clients' machine there."""
    call = f"import http.client as h; it = h.HTTPConnection('{host}', {port}, timeout=3); it.request('GET', '/ready'); it.getresponse()"
    return PROCESSES.run([*site.machines[CLIENT].prefix, sys.executable, "-c", call], 60)[0]


def firewall_keeps_a_port_shut(folder):
    """The gateway puts its table back when that is flushed. Then a firewall starts that shuts the port for HTTP on input."""
    with Site(folder, is_secured=False) as site:
        site.up()
        machine, port = site.machines[GATEWAY], site.nodes["gateway-0"]["ports"][-2]
        require(site.metric("gateway_kernel", "gateway") == 1 and wait_until(lambda: answers_at(site, GATEWAY, port), 60), "nothing is forwarded")
        machine.shell("nft flush ruleset")
        if not wait_until(lambda: "ledgerline_" in machine.shell("nft list tables"), 60):
            return False, "the table has not come back"
        machine.shell("nft -f -", f"table inet other {{\n chain input {{\n type filter hook input priority 0\n tcp dport {port} drop\n }}\n }}\n")
        if not wait_until(lambda: site.metric("gateway_kernel", "gateway") == 0, 60):
            return False, "the kernel still forwards"
        site.machines[CLIENT].shell(f"timeout 60 {os.environ['LEDGERLINE']} produce --url {site.url} scans hello")
        return not answers_at(site, GATEWAY, port), "the other ports are relayed"


def earlier_rules_go(folder):
    """A gateway returns on one address and without its port for HTTP. It leaves a namesake port of another address alone."""
    other = GATEWAY.rpartition(".")[0] + ".99"
    with Site(folder, FORWARDING, is_secured=False) as site:
        site.up()
        machine, (first, *_, port, _) = site.machines[GATEWAY], site.nodes["gateway-0"]["ports"]
        require(wait_until(lambda: answers_at(site, GATEWAY, port), 60), "nothing is forwarded")
        site.kill("gateway")
        config = site.folder / "gateway-0/config.toml"
        config.write_text(re.sub(r"(?m)^broker_http.*", "", config.read_text()).replace(f"0.0.0.0:{first}", f"{GATEWAY}:{first}"))
        site.up("gateway")
        if answers_at(site, GATEWAY, port) or len(machine.shell("nft list tables").splitlines()) != 1:
            return False, f"the earlier rules stay: {machine.shell('nft list tables')}"

        foreign = f"--orig-src {CLIENT} --orig-dst {other} --proto tcp --sport 40000 --dport {first}"
        machine.shell(f"conntrack --create {foreign} --dst-nat 172.17.0.2:80 --state ESTABLISHED --timeout 600")
        site.kill("gateway")
        site.up("gateway")
        is_left_alone = other in machine.shell("conntrack --dump")
        site.kill("gateway")
        calls = [*site.machines[CLIENT].prefix, sys.executable, "-c", f"import socket; socket.create_connection(('{GATEWAY}', {first}), 3)"]
        is_shut = wait_until(lambda: not PROCESSES.run(calls, 60)[0], 60, every=1)
        return is_left_alone and is_shut, f"another's connection stays: {is_left_alone}; a stopped gateway's port shuts: {is_shut}"


def relay_names_its_clients(folder):
    """The brokers list the gateway among their proxies. Devices get the header too, and HTTP, which would refuse it, does not."""
    with Site(folder, RELAYING, f'broker:proxies=["{GATEWAY}"]', is_secured=False, **{"mqtt-port": 1883}) as site:
        site.up()
        require(wait_until(lambda: site.metric("gateway_brokers", "gateway") == len(BROKERS), 60), "the gateway lacks a broker")
        traffic = Traffic(site, prefix=site.machines[CLIENT].prefix)
        traffic.ask()
        Truck("truck-1", host=GATEWAY)
        shown = traffic.addresses("--url", f"http://{GATEWAY}:{site.nodes['gateway-0']['ports'][-2]}")
        return shown == {CLIENT}, f"the consumers were shown at {sorted(shown)}"


CASES = by_name(
    circles.go_circles_among_gateways,
    *stalls.ALL,
    silent_broker, idle_consumers, idle_consumers_of_a_relay, frozen_broker, restarted_broker, without_etcd, restarted_gateway,
    standby_gateway, idle_crowd, devices_and_http, kafkas_clients, behind_a_firewall, relay_names_its_clients,
    firewall_keeps_a_port_shut, earlier_rules_go,
)
