"""Cases about what must give no right: another right, a key that cannot be read, and a grant from before security."""

import contextlib
import shutil
import time
from functools import partial
from pathlib import Path

import members
import wire
from credentials import Verdict, metric, opens, verdict
from harness import require, wait_until
from logins import is_closed, may_publish
from secured import HOST, REBUFFS, SHARDS, WATCH, Cluster, ledgerline

TOPIC, PATH = "persistent://public/default/scans", "/admin/v2/persistent/public/default/scans"
ALLOWED, DENIED, AUTHORIZATION_ERROR = "allowed", "denied", 4


def uses_of(cluster: Cluster, token: str) -> set[str]:
    """All that this token is allowed to do."""
    commands = {
        "produce": (wire.PRODUCER_SUCCESS, wire.frame(wire.PRODUCER, (1, TOPIC), (2, 1), (3, 1))),
        "subscribe": (wire.SUCCESS, wire.subscription(TOPIC, token[-20:])),
        "watch": (WATCH + 1, wire.frame(WATCH, (1, 1), (2, 1), (3, "public/default"), (4, f"{TOPIC}.*"))),
    }
    paths = {"stats": f"{PATH}/stats", "peek": f"{PATH}/examinemessage", "decode": f"{PATH}/decoded", "metrics": "/metrics"}

    def over_http(path: str) -> str | None:
        return {200: ALLOWED, 404: ALLOWED, 412: ALLOWED, 403: DENIED}.get(cluster.http("GET", path, token)[0])

    def over_the_wire(success: int, request: bytes) -> str | None:
        with contextlib.suppress(*REBUFFS), cluster.connect(token) as connection:
            connection.write(request)
            reply = connection.read()
            return ALLOWED if reply.kind == success else DENIED if reply.fields.get(2) == AUTHORIZATION_ERROR else None
        return None

    asks = {use: partial(over_http, path) for use, path in paths.items()} | {use: partial(over_the_wire, *each) for use, each in commands.items()}
    answers = {use: wait_until(ask, 60) for use, ask in asks.items()}
    require(all(answers.values()), f"some uses are neither allowed nor denied: {answers}")
    return {use for use in answers if answers[use] == ALLOWED}


def no_right_implies_another(_: Path) -> Verdict:
    """The console reads messages through `decoded`. A watch gives only names, which an administrator may list anyway."""
    allowed = {
        "*=produce": {"produce"},
        "*=consume": {"subscribe", "watch"},
        "public/default/sc*=consume": {"subscribe"},
        "public/default=admin": {"stats", "peek", "decode", "watch"},
        "*=admin": {"stats", "peek", "decode", "watch", "metrics"},
        "*=observe": {"metrics"},
    }
    with Cluster("broker:threads=1", shards=1) as cluster:
        producer = cluster.token("first", "*=produce")
        require(wait_until(lambda: may_publish(cluster, producer, TOPIC), 90), "the topic does not open")
        found = {right: uses_of(cluster, cluster.token("clerk", right)) for right in allowed}
        return verdict({f"{right} allows {sorted(allowed[right])}, and not {sorted(found[right])}": found[right] == allowed[right] for right in allowed})


def unreadable_key_admits_nobody(_: Path) -> Verdict:
    """A running broker must not go on with the key that it had read before."""
    with Cluster() as cluster:
        old = cluster.token("clerk", "*=produce")
        ledgerline("security", "rotate-key", "--dir", cluster.vault)
        cluster.operator = cluster.token("operator", "*=admin")
        require(wait_until(lambda: opens(cluster, cluster.operator), 60), "the new key is not trusted")
        with cluster.connect(old) as connection:
            (cluster.vault / f"hosts/{HOST}/token-keys/1.pem").write_text("no key")
            return verdict({
                "an alert is raised": wait_until(lambda: metric(cluster, "credentials_unusable"), 30),
                "the key's token is refused": wait_until(lambda: not opens(cluster, old), 30),
                "its connection is closed": wait_until(lambda: is_closed(connection), 30),
                "the other key's token is taken": opens(cluster, cluster.operator),
            })


def grants_from_before_security_do_not_count(folder: Path) -> Verdict:
    """Anybody could have made them. The cluster is then given credentials, on the same disks and ports."""
    cluster = Cluster("broker:threads=1", port=members.PORT)
    with members.Cluster(folder, "broker:threads=1", "storage:journal_bytes=67108864", meta=1, brokers=1, shards=SHARDS) as before:
        before.up()
        before.must("PUT", "persistent/public/default/scans")
        before.must("PUT", "tenants/freight", {"adminRoles": ["clerk"]})
        for scope, right in ("namespaces/public/default", "consume"), ("persistent/public/default/scans", "produce"):
            before.must("POST", f"{scope}/permissions/clerk", [right])
    for name in before.names("meta", "storage"):
        shutil.copytree(before.data(name), cluster.nodes[name]["data_dir"], dirs_exist_ok=True)
    with cluster:
        clerk, porter = (cluster.token(subject, "other/place=consume") for subject in ("clerk", "porter"))
        require(wait_until(lambda: cluster.http("GET", "/admin/v2/tenants/freight", cluster.operator)[0] == 200, 90), "the tenant is gone")
        # A later grant is in the same record, and shows that the broker has read that.
        cluster.http("POST", f"{PATH}/permissions/porter", cluster.operator, ["produce"])
        require(wait_until(lambda: may_publish(cluster, porter, TOPIC), 90), "a grant under security does not count")
        uses = uses_of(cluster, clerk)
        return verdict({
            f"the permissions allow nothing, and not {sorted(uses)}": not uses,
            "the tenant's administrator is refused": cluster.http("PUT", "/admin/v2/namespaces/freight/us", clerk)[0] == 403,
        })


def rights_end_with_their_tenant(_: Path) -> Verdict:
    """Brokers are given half a second to hear of a revocation. A starved one may take longer, so that wait counts too."""
    with Cluster() as cluster:
        clerk, tenant, rounds = cluster.token("clerk", "public/default=produce"), "/admin/v2/tenants/freight", []

        def is_refused() -> bool:
            return cluster.http("GET", "/admin/v2/namespaces/freight", clerk)[0] == 403

        for _round in range(5):
            require(wait_until(lambda: cluster.http("PUT", tenant, cluster.operator, {"adminRoles": ["clerk"]})[0] in (204, 409), 60), "no tenant")
            require(wait_until(lambda: not is_refused(), 60), "its administrator is refused")
            began = time.monotonic()
            require(cluster.http("DELETE", tenant, cluster.operator)[0] == 204, "the tenant stays")
            rounds.append(time.monotonic() - began >= 0.5 or is_refused())
        return verdict({"the deletion waits until its administrator is refused": all(rounds)})


def slow_bodies_hold_up_no_other(_: Path) -> Verdict:
    """A truck begins more requests than its namespace has turns, and sends none of their bodies. They may wait for ten minutes."""
    with Cluster("broker:wait_seconds=600") as cluster, contextlib.ExitStack() as calls:
        require(cluster.http("PUT", PATH, cluster.operator)[0] == 204, "the topic is not made")
        require(cluster.http("POST", f"{PATH}/permissions/truck", cluster.operator, ["produce"])[0] == 204, "the right is not granted")
        truck, depot = cluster.token("truck", "guest/own/nothing=consume"), cluster.token("depot", "public/default=produce")
        scans, many = "/topics/persistent/public/default/scans", {"messages": [{"payload": "berth 4" * 10}] * 300}
        require(wait_until(lambda: cluster.http("POST", scans, truck, many)[0] == 200, 60), "the grant is not in force")
        for method, path in [("GET", "/admin/v2/schemas/public/default/scans/schema"), ("POST", scans)] * 20:
            call = calls.enter_context(contextlib.closing(cluster.https()))
            call.request(method, path, None, {"Authorization": f"Bearer {truck}", "Content-Length": "20000"})
        return verdict({
            "another subject publishes": cluster.http("POST", scans, depot, many, seconds=60)[0] == 200,
            "its right is revoked": cluster.http("DELETE", f"{PATH}/permissions/truck", cluster.operator, seconds=60)[0] == 204,
        })


CASES = slow_bodies_hold_up_no_other, rights_end_with_their_tenant, no_right_implies_another, unreadable_key_admits_nobody, grants_from_before_security_do_not_count
