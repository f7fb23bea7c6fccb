"""Ways in which a gateway keeps its clients from brokers that serve."""

import contextlib
import re
import select
import time

import wire
from harness import CONTROL, http, require, wait_until
from librdkafka import Producer
from machines import BRIDGE, BROKERS, GATEWAY, Site

FORWARDING = "gateway:kernel=true"
THREE = GATEWAY, "10.9.0.3", "10.9.0.4"


@contextlib.contextmanager
def behind(folder, setting, gateways=(GATEWAY,), **shape):
    """A running site whose clients can call only the gateways."""
    with Site(folder, setting, gateways=gateways, is_secured=False, **shape) as site:
        site.up()
        site.confine_clients()
        knows_all = lambda: site.metric("gateway_brokers", "gateway") == len(BROKERS) * len(gateways)
        require(wait_until(knows_all, 60), "a gateway lacks a broker")
        yield site


def drop(machine, hook, condition):
    machine.shell("nft -f -", f"table ip wall {{\n chain {hook} {{\n type filter hook {hook} priority -400\n {condition} drop\n }}\n }}\n")


def first_port(site):
    return site.nodes["gateway-0"]["ports"][0]


def stop(site, name):
    with site.lock:
        site.running[name].terminate()
        site.running[name].wait()
        site.kill(name)


def new_broker_names_its_own_address(folder):
    """A gateway is stopped, and its kernel goes on forwarding to a broker that restarts. A lookup is made that way."""
    with behind(folder, FORWARDING) as site:
        if not CONTROL:
            stop(site, "gateway-0")
        site.kill("broker")
        site.up("broker")
        time.sleep(3)
        urls = set()
        with contextlib.suppress(OSError, wire.Refused), wire.Connection(first_port(site), source=BRIDGE, host=GATEWAY) as connection:
            for number in range(24):
                answer = connection.expect(wire.LOOKUP + 1, wire.frame(wire.LOOKUP, (1, f"scans-{number}"), (2, number)))
                urls.add(answer.get(1, b"").decode())
        own = sorted(broker for broker in BROKERS if any(f"//{broker}:" in url for url in urls))
        return not own, f"lookups through the gateway named {len(own)} brokers' own addresses"


def cut_off_gateway_holds_its_clients(folder):
    """One gateway of three hears no broker, so its clients should be sent to the others. In the control it still hears one."""
    with behind(folder, FORWARDING, THREE) as site:
        crowd, poll = [wire.Connection(first_port(site), source=BRIDGE, host=GATEWAY) for _ in range(12)], select.poll()
        for connection in crowd:
            poll.register(connection.socket, select.POLLRDHUP)
        drop(site.machines[GATEWAY], "prerouting", f"ip saddr {{ {', '.join(BROKERS[: 2 if CONTROL else 3])} }}")
        is_ended = wait_until(lambda: poll.poll(0), 20)
        return bool(is_ended), f"{len(poll.poll(0))} of {len(crowd)} connections were ended within 20 s of the cut"


def gateway_needs_etcd(folder):
    """The brokers lose their way to etcd, and the gateway does not. In the control the gateway loses it too."""
    with behind(folder, FORWARDING) as site:
        (traffic,) = site.clients(["Python"])
        traffic.ask()
        for address in [*BROKERS, *[GATEWAY] * CONTROL]:
            drop(site.machines[address], "output", f"ip daddr {BRIDGE} tcp dport {site.nodes['meta-0']['ports'][0]}")
        time.sleep(30)
        seen = traffic.ask()
        serves = lambda name: http(site.nodes[name]["ready_url"].replace("/ready", "/serving"))[0] == 200
        require(all(map(serves, site.names("broker"))), "the brokers do not serve")
        return not seen.stalled, f"all brokers serve, and {seen.stalled} of {traffic.topics} topics stand still"


def relay_restarts_without_etcd(folder):
    """etcd is down when a gateway restarts. In the control the gateway is left running."""
    with behind(folder, "gateway:kernel=false") as site:
        site.kill("meta")
        if not CONTROL:
            stop(site, "gateway-0")
            site.start("gateway")
        serves = lambda name: http(site.nodes[name]["ready_url"].replace("/ready", "/serving"))[0] == 200
        is_back = wait_until(lambda: serves("gateway-0"), 15)
        require(all(map(serves, site.names("broker"))), "the brokers do not serve")
        return is_back, f"all brokers serve, and the restarted gateway serves {'them' if is_back else 'nobody'}"


def restart_moves_the_ports(folder):
    """Some lanes' addresses hash to one port, and their brokers have joined against the order of the alphabet."""
    brokers, threads = ["10.9.0.11", "10.9.0.40"], 2
    with Site(folder, FORWARDING, brokers=brokers, is_secured=False, threads=threads) as site:
        site.up("meta", "storage")
        site.start("gateway")
        for count, name in enumerate(sorted(site.names("broker"), reverse=not CONTROL), 1):
            site.up(name)
            require(wait_until(lambda count=count: site.metric("gateway_brokers", "gateway") == count, 60), "the gateway lacks a broker")
        routes = lambda: dict(re.findall(r"tcp dport (\d+) .* mod 1 map { 0 : (.*) }", site.machines[GATEWAY].shell("nft list ruleset")))
        await_routes = lambda: wait_until(lambda: len(found := routes()) == len(brokers) * threads and found, 30)
        before = await_routes()
        require(before, "not every lane has a port")
        stop(site, "gateway-0")
        site.up("gateway")
        time.sleep(5)
        after = await_routes() or {}
        moved = sum(after.get(port) != lane for port, lane in before.items())
        return not moved, f"{moved} of {len(before)} ports lead elsewhere after the restart"


def kafka_stays_at_a_dead_gateway(folder):
    """Kafka's clients forget their bootstrap list, so an answer must name a second machine. The control has no gateway."""
    with Site(folder, FORWARDING, gateways=THREE, is_secured=False) as site:
        site.up()
        time.sleep(5)
        servers = f"{BROKERS[0]}:{site.nodes['broker-0']['ports'][0]}" if CONTROL else site.url.removeprefix("pulsar://")
        hosts = {it.host for it in Producer({"bootstrap.servers": servers}).list_topics(timeout=30).brokers.values()}
        return len(hosts) > 1, f"the client knows of {len(hosts)} machines: {sorted(hosts)}"


ALL = (
    new_broker_names_its_own_address,
    cut_off_gateway_holds_its_clients,
    gateway_needs_etcd,
    relay_restarts_without_etcd,
    restart_moves_the_ports,
    kafka_stays_at_a_dead_gateway,
)
