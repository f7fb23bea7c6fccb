"""Cases about callers that show no token, or another tenant's, in every call and by every way in."""

import contextlib
import json
import re
import socket
import ssl
import struct
import time
from pathlib import Path

import harness
import wire
from firewall import Firewall
from harness import require
from secured import HOST, REBUFFS, Cluster, crc_of, wait_until
from wire import frame, varint

DOOR, ERROR, GRANTS_LEASE = 6650, 14, 5
TOPIC = "persistent://freight/eu/invoices"
API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE, DELETE_TOPICS = 18, 17, 36, 20
TOPIC_FORBIDDEN, GROUP_FORBIDDEN, LOGIN_FAILED = 29, 30, 58


def text(words):
    return struct.pack(">h", len(words)) + words.encode()


def ints(*numbers):
    return struct.pack(f">{len(numbers)}i", *numbers)


def call(cluster, port, tls=None):
    return (tls or cluster.tls).wrap_socket(socket.create_connection((HOST, port), 60), server_hostname=HOST)


class Kafka(contextlib.AbstractContextManager):
    """A scripted client of Kafka's protocol."""

    def __init__(self, cluster, port):
        self.socket = call(cluster, port)
        self.file = self.socket.makefile("rb")

    def __exit__(self, *_):
        self.file.close()
        self.socket.close()

    def ask(self, key, version, body=b""):
        """What follows the answer's header, or None if the connection is closed."""
        request = struct.pack(">hhih", key, version, 1, -1) + body
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            self.socket.sendall(ints(len(request)) + request)
            if size := self.file.read(4):
                return self.file.read(int.from_bytes(size, "big"))[4:]
        return None

    def log_in(self, namespace, token):
        """Returns the code."""
        self.ask(SASL_HANDSHAKE, 1, text("PLAIN"))
        message = f"\0{namespace}\0{token}".encode()
        return int.from_bytes(self.ask(SASL_AUTHENTICATE, 0, ints(len(message)) + message)[:2], "big")


def with_a_door(**shape):
    cluster = Cluster("broker:threads=1", **shape)
    config = Path(next(word for word in cluster.nodes["broker-0"]["command"] if word.endswith(".toml")))
    config.write_text(f'door = "{HOST}:{DOOR}"\n' + config.read_text())
    return cluster


def make(cluster, path, body=None):
    wait_until(lambda: cluster.http("PUT", f"/admin/v2/{path}", cluster.operator, body)[0] in (204, 409), 90, path)


def clients_write_no_letters(_folder):
    """A client that knows the cluster's ID sends a lane's mail. It must be refused as any malformed command is."""
    with with_a_door(brokers=2) as cluster:
        [known] = re.findall("[0-9a-f]{16}", next(cluster.folder.rglob("etcd/cluster")).read_text())
        body = varint(int(known, 16)) + b"\1\0\0"
        checksum = crc_of(type("Bytes", (), {"encode": lambda _: body})()) ^ 0xFFFFFFFF
        mail, token = b"\xffLN\3" + struct.pack("<II", len(body), checksum) + body, cluster.token("guest", "guest/own=produce")
        as_node = cluster.tls_of_a_node()

        def is_refused(port, lane=None, logs_in=True, tls=None):
            """A lane says nothing to a neighbour. The ping after the mail is no mail, and so ends a neighbour's link."""
            with call(cluster, port, tls) as link, link.makefile("rb") as file:
                read = lambda: (data := file.read(int.from_bytes(file.read(4), "big"))) and wire.decode(data[4:])[1]
                if logs_in:
                    link.sendall(frame(wire.CONNECT, (1, wire.JAVA[0]), (3, token), (4, 21), (5, "token"), (6, lane and f"{HOST}:{lane}")))
                    require(read() == wire.CONNECTED, "the guest is not let in")
                link.sendall(mail + frame(wire.PING))
                with contextlib.suppress(ConnectionError):
                    return read() == ERROR
                return False

        with cluster.connect(token) as connection:
            wait_until(lambda: cluster.ports[1] in {connection.lookup(f"guest/own/t{n}") for n in range(64)}, 90, "a shard of the second broker")
        require(not is_refused(cluster.ports[1], logs_in=False, tls=as_node), "a node's mail is refused")
        seen = {
            "directly": is_refused(cluster.ports[1]),
            "without a login": is_refused(cluster.ports[1], logs_in=False),
            "at a door": is_refused(DOOR, logs_in=False),
            "handed over": is_refused(DOOR, cluster.ports[0]),
            "relayed": is_refused(DOOR, cluster.ports[1]),
            "behind an earlier release's door, which shows its certificate": is_refused(cluster.ports[1], tls=as_node),
        }
    return all(seen.values()), f"it is taken for a lane: {[way for way, refused in seen.items() if not refused]}"


def kafkas_calls():
    """Each call about the topic `invoices` or its group, as a key, a version, a body and what must be in the answer."""
    name, group, forbidden = text("invoices"), text("billing"), struct.pack(">h", TOPIC_FORBIDDEN)
    first, one = ints(1) + name + ints(1, 0), ints(1) + name
    of_partition, of_group = ints(0) + forbidden, struct.pack(">h", GROUP_FORBIDDEN)
    return [
        (0, 3, b"\xff\xff\0\1" + ints(1000) + first + ints(0), of_partition),
        (1, 4, ints(-1, 0, 0, 1000) + b"\0" + first + ints(0, 0, 1000), of_partition),
        (2, 1, ints(-1) + first + ints(-1, -1), of_partition),
        (3, 1, one, forbidden + name),
        (8, 2, group + ints(-1) + text("") + ints(-1, -1) + first + ints(0, 0) + text(""), of_group),
        (9, 2, group + first, of_group),
        (11, 0, group + ints(10_000) + text("") + text("consumer") + ints(1) + text("range") + ints(0), of_group),
        (12, 0, group + ints(1) + text("member"), of_group),
        (13, 0, group + text("member"), of_group),
        (14, 0, group + ints(1) + text("member") + ints(0), of_group),
        (15, 0, ints(1) + group, of_group),
        (19, 2, one + ints(1) + b"\0\1" + ints(0, 0, 1000) + b"\0", name + forbidden),
        (20, 1, one + ints(1000), name + forbidden),
        (21, 0, first + ints(0, 0, 1000), ints(-1, -1) + forbidden),
        (32, 1, ints(1) + b"\2" + name + ints(-1) + b"\0", ints(1) + forbidden),
        (37, 0, one + ints(9, -1, 1000) + b"\0", name + forbidden),
        (42, 0, ints(1) + group, group + of_group),
        (44, 0, ints(1) + b"\2" + name + ints(0) + b"\0", ints(1) + forbidden),
        (47, 0, group + first, of_group),
    ]


def try_kafka(cluster, port, foreign, truck):
    """Yields what is not refused. The `truck` may only produce to another topic of the namespace."""
    with Kafka(cluster, port) as link:
        offered = {key: version for key, version, _ in struct.iter_unpack(">hhh", link.ask(API_VERSIONS, 0)[6:])}
        if link.log_in("freight/eu", foreign) != LOGIN_FAILED:
            yield "Kafka's login with another tenant's token"
    for key in offered.keys() - {API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE}:
        with Kafka(cluster, port) as link:
            if link.ask(key, offered[key], bytes(40)) is not None:
                yield f"Kafka's call {key} without a login"
    # The rest log in, find a coordinator, list the caller's own groups, and give a producer its ID.
    untried = offered.keys() - {key for key, *_ in kafkas_calls()} - {API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE, 10, 16, 22}
    yield from (f"Kafka's call {key}, which this case does not try" for key in untried)
    for key, version, body, refusal in kafkas_calls():
        with Kafka(cluster, port) as link:
            require(link.log_in("freight/eu", truck) == 0, "the truck is not let in")
            if refusal not in (answer := link.ask(key, version, body) or b""):
                yield f"Kafka's call {key}, which gets {answer}"


def try_pulsar(cluster, port, foreign):
    """Yields what is not refused. Every other command is about a producer or a consumer that one of these has attached."""
    commands = [
        wire.subscription(TOPIC, "spy"),
        frame(wire.PRODUCER, (1, TOPIC), (2, 1), (3, 1)),
        frame(21, (1, TOPIC), (2, 1)),
        frame(wire.LOOKUP, (1, TOPIC), (2, 1)),
        frame(wire.GET_TOPICS, (1, 1), (2, "freight/eu")),
        frame(wire.GET_SCHEMA, (1, 1), (2, TOPIC)),
        frame(wire.GET_OR_CREATE_SCHEMA, (1, 1), (2, TOPIC), (3, wire.encode((1, "s"), (3, ""), (4, 1)))),
        frame(64, (1, 1), (2, 1), (3, "freight/eu"), (4, ".*")),
    ]
    for command in commands:
        kind = wire.decode(command[8:])[1]
        with call(cluster, port) as link, link.makefile("rb") as file, contextlib.suppress(ConnectionError):
            link.sendall(command)
            if (answer := file.read()) and wire.decode(answer[8:])[1] != ERROR:
                yield f"Pulsar's command {kind} without a login"
        with cluster.connect(foreign, port=port) as connection:
            connection.write(command)
            if "right" not in str(answer := connection.read(60)):
                yield f"Pulsar's command {kind}, which gets {answer}"


def try_http(cluster, foreign):
    """Yields the routes that do not refuse."""
    names = {"tenant": "freight", "namespace": "eu", "topic": "invoices", "domain": "persistent"}
    routes = json.loads(cluster.http("GET", "/admin/v2/openapi.json", cluster.operator)[1])["paths"]
    require(len(routes) > 100, "the routes are not listed")
    for route, methods in routes.items():
        path = re.sub(r"\{\*?(\w+)\}", lambda it: names.get(it[1], "0"), route)
        for method in methods.keys() & {"get", "put", "post", "delete"}:
            if (statuses := [cluster.http(method.upper(), path, token)[0] for token in (None, foreign)]) != [401, 403]:
                yield f"{method} {route}, which gets {statuses}"


def every_call_needs_its_right(_folder):
    """Each call of Kafka's, Pulsar's and HTTP's is tried without a token and with one for something else."""
    with with_a_door(gateways=1) as cluster:
        for path, body in ("tenants/freight", {}), ("namespaces/freight/eu", {}), ("persistent/freight/eu/invoices/partitions", 1):
            make(cluster, path, body)
        foreign, truck = cluster.token("guest", "guest/*=produce,consume,admin"), cluster.token("truck", "freight/eu/van-7=produce")
        ways = {"directly": cluster.ports[0], "through a door": DOOR, "through a gateway": cluster.nodes["gateway-0"]["ports"][0]}
        passed = list(try_http(cluster, foreign))
        require(cluster.http("HEAD", "/ready")[0] in (200, 503), "a load balancer's HEAD needs a token")
        for way, port in ways.items():
            passed += [f"{what}, {way}" for what in (*try_kafka(cluster, port, foreign, truck), *try_pulsar(cluster, port, foreign))]
    return not passed, f"these are not refused: {passed}"


def kafkas_admin_is_audited(_folder):
    """A deletion by Kafka's protocol is logged under its client's subject and address."""
    with Cluster(shards=1) as cluster:
        make(cluster, "persistent/public/default/invoices/partitions", 1)
        with Kafka(cluster, cluster.ports[0]) as link:
            link.log_in("public/default", cluster.token("keeper", "public/default=admin"))
            address = "{}:{}".format(*link.socket.getsockname())
            link.ask(DELETE_TOPICS, 1, ints(1) + text("invoices") + ints(60_000))
        lines = wait_until(lambda: re.findall(".*audit.*DELETE.*", cluster.log("broker-0")), 60, "a line of the audit")
    return all("keeper" in line and address in line for line in lines), f"the audit has {lines}"


def kafkas_strangers_are_bounded(_folder):
    """A caller that only asks for versions stays a stranger: it may neither stay, nor begin a large frame."""
    with with_a_door(shards=1) as cluster:
        stay = []
        for port in cluster.ports[0], DOOR:
            with Kafka(cluster, port) as link:
                deadline = time.monotonic() + 60
                while link.ask(API_VERSIONS, 0) and time.monotonic() < deadline:
                    time.sleep(0.5)
                stay += [f"a chatty one at {port}"] * (time.monotonic() >= deadline)
            # No kernel's buffers hold all these, so the broker must read them or close the connection.
            with Kafka(cluster, port) as link, contextlib.suppress(OSError):
                link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
                link.ask(API_VERSIONS, 0)
                link.socket.sendall(ints(5_000_000) + b"\0\0\0\7" + bytes(4_990_000))
                stay.append(f"a large frame at {port}")
    return not stay, f"these were let be: {stay}"


def kafkas_first_request_may_be_large(folder):
    """Without tokens a caller's first request may be a produce. A list of proxies must not make that a stranger's."""
    with harness.Cluster(folder, 7000, 'broker:proxies=["192.0.2.1"]', shards=1) as cluster:
        cluster.up()
        request = struct.pack(">hhih", 0, 3, 1, -1) + b"\xff\xff\0\1" + ints(1000, 1) + text("scans") + ints(1, 0, 2_000_000) + bytes(2_000_000)
        port, answer = int(cluster.url.rsplit(":", 1)[1]), b""
        with socket.create_connection((HOST, port), 60) as link, contextlib.suppress(ConnectionError):
            link.sendall(ints(len(request)) + request)
            answer = link.recv(100)
    return bool(answer), f"the answer has {len(answer)} bytes"


def revocation_reaches_a_cut_off_broker(_folder):
    """A broker that has lost only etcd must not go on serving a permission that has been revoked. An outage of etcd stops nobody."""
    cluster, grants = Cluster("broker:threads=1", brokers=3, shards=1), "/admin/v2/namespaces/public/default/permissions/"
    with Firewall(cluster) as firewall, cluster:

        def is_served(subject, broker):
            token = cluster.token(subject, "other/place=consume")
            with contextlib.suppress(*REBUFFS), cluster.connect(token, port=cluster.ports[broker]) as connection:
                # A lookup may wait for etcd, unless it is forbidden. The question after it is answered at once.
                connection.write(frame(wire.LOOKUP, (1, "scans"), (2, 1)), frame(wire.GET_LAST_MESSAGE_ID, (1, 1), (2, 2)))
                return "right" not in str(connection.read())
            return False

        # Of the two brokers that are not cut off, one will serve the only shard, and one none.
        writer = cluster.token("writer", "public/default=produce")
        publish = lambda: cluster.http("POST", "/topics/persistent/public/default/scans", writer, {"messages": [{"payload": ""}]})
        wait_until(lambda: publish()[0] == 200, 90, "a receipt")
        for subject in "truck", "van":
            wait_until(lambda it=subject: cluster.http("POST", grants + it, cluster.operator, ["produce"])[0] == 204, 90, "a grant")
        wait_until(lambda: is_served("truck", 1), 60, "the grant to hold")
        firewall.nft(firewall.drop("broker-1", "meta-0"))
        wait_until(lambda: cluster.http("DELETE", grants + "truck", cluster.operator, seconds=60)[0] == 204, 120, "the revocation")
        is_revoked = harness.wait_until(lambda: not is_served("truck", 1), 30)
        wait_until(lambda: publish()[0] == 200, 90, "a receipt after the cut")
        cluster.kill("meta-0")
        time.sleep(GRANTS_LEASE + 2)
        goes_on = harness.wait_until(lambda: is_served("van", 0) and is_served("van", 2), 30)
    return bool(is_revoked and goes_on), f"the cut-off broker refuses the truck: {is_revoked}; the others serve a van without etcd: {goes_on}"


CASES = [
    clients_write_no_letters,
    every_call_needs_its_right,
    kafkas_admin_is_audited,
    kafkas_first_request_may_be_large,
    kafkas_strangers_are_bounded,
    revocation_reaches_a_cut_off_broker,
]
