"""Cases about a company's provider, rights on topics, grants, and what the operator is told."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import harness
import pulsar
import wire
from credentials import Verdict, certify, client_of, metric, opens, verdict
from harness import PROCESSES, require, wait_until
from network import CLIENTS, Traffic
from secured import HOST, REBUFFS, Cluster

HERE = Path(__file__).resolve().parent
MODULES = HERE.parents[2] / "target/tools/oidc-provider"
RULES = """
audience = "urn:ledgerline"

[rights.groups]
finance = ["public/default=produce,consume"]

[rights."realm.roles"]
truck = ["freight/eu/{sub}=produce"]

[rights.scope]
operate = ["*=admin"]
"""


class Provider:
    def __init__(self, folder: Path, issuer: str) -> None:
        self.folder, self.issuer = folder, issuer
        self.process: Any = None
        certify(folder, folder / "provider", f"IP:{HOST}")
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=folder / "company.pem"))
        self.http = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)

    def restart(self, algorithm: str = "RS256", seconds: int = 600) -> None:
        if self.process:
            PROCESSES.kill(self.process)
        command = ["node", HERE / "provider.mjs", MODULES, self.issuer, algorithm, seconds]
        self.process = PROCESSES.start(command, cwd=self.folder, stderr=subprocess.STDOUT)
        require(wait_until(lambda: self.token("billing"), 60), "the provider issues no token")

    def token(self, client: str, **more: str) -> str:
        form = {"grant_type": "client_credentials", "client_id": client, "client_secret": "secret", **more}
        with contextlib.suppress(OSError), self.http.open(f"{self.issuer}/token", urllib.parse.urlencode(form).encode(), 10) as answer:
            return str(json.load(answer)["access_token"])
        return ""

    def describe(self, cluster: Cluster, rules: str = RULES) -> None:
        own = cluster.vault / f"hosts/{HOST}"
        shutil.copy(self.folder / "company.pem", own / "oidc-authority.pem")
        (own / "oidc.toml").write_text(f'issuer = "{self.issuer}"\n{rules}')


def may_publish(cluster: Cluster, token: str, topic: str) -> bool:
    with contextlib.suppress(*REBUFFS), cluster.connect(token, topic) as connection:
        return bool(connection.attach(topic))
    return False


def is_closed(connection: Any) -> bool:
    with contextlib.suppress(*REBUFFS):
        try:
            while True:
                connection.read(10)
        except TimeoutError:
            return False
    return True


def oidc_claims(folder: Path) -> Verdict:
    """A provider's tokens get the rights of the operator's rules, and no others."""
    provider, stranger = Provider(folder, f"https://{HOST}:9443"), Provider(folder, f"https://{HOST}:9444")
    provider.restart()
    stranger.restart()
    cluster = Cluster()
    provider.describe(cluster)
    with cluster:
        billing, truck = provider.token("billing"), provider.token("truck-1")

        def administers(token: str) -> bool:
            return bool(cluster.http("GET", "/admin/v2/tenants", token)[0] == 200)

        expectations = {
            "a group gives its rights": wait_until(lambda: may_publish(cluster, billing, "invoices"), 20),
            "it gives no others": not may_publish(cluster, billing, "freight/eu/truck-1") and not administers(billing),
            "a truck has its own topic": may_publish(cluster, truck, "freight/eu/truck-1"),
            "it has no other truck's": not may_publish(cluster, truck, "freight/eu/truck-2"),
            "a subject is no pattern": not may_publish(cluster, provider.token("truck-*"), "freight/eu/truck-1"),
            "a scope gives its rights": administers(provider.token("platform", scope="read operate")),
            "another scope gives none": not administers(provider.token("platform", scope="read")),
            "a token cannot list its own rights": not administers(provider.token("intern")),
            "another audience is refused": not opens(cluster, provider.token("billing", resource="urn:wiki")),
            "another issuer is refused": not opens(cluster, stranger.token("billing")),
            "both are counted": [metric(cluster, f'logins_refused_total{{reason="{why}"}}') for why in ("audience", "issuer")] == [1, 1],
            "the cluster's own tokens go on working": administers(cluster.operator),
        }
        with cluster.connect(billing) as connection:
            provider.describe(cluster, RULES.replace("finance", "accounts"))
            expectations["a connection ends with its rule"] = is_closed(connection)
        (cluster.vault / f"hosts/{HOST}/oidc.toml").write_text("issuer = ")
        expectations["a broken file lets nobody in"] = wait_until(lambda: not opens(cluster, truck), 10)
        return verdict({**expectations, "and raises an alert": metric(cluster, "credentials_unusable") == 1})


def oidc_keys(folder: Path) -> Verdict:
    """The provider is away when the cluster starts, goes away again, and comes back with other keys."""
    provider, cluster = Provider(folder, f"https://{HOST}:9443"), Cluster()
    provider.describe(cluster)
    with cluster:
        expectations, old = {"an absent provider raises an alert": wait_until(lambda: metric(cluster, "credentials_unusable"), 10)}, ""
        for algorithm in "RS256", "PS256", "ES256", "EdDSA":
            provider.restart(algorithm)
            token = provider.token("billing")
            expectations[f"a new {algorithm} key is taken up"] = wait_until(lambda token=token: opens(cluster, token), 15)
            expectations[f"the key before {algorithm} is dropped"] = not opens(cluster, old)
            old = token
        PROCESSES.kill(provider.process)
        # A token with an unknown key makes the broker ask the provider.
        forger = "eyJhbGciOiJSUzI1NiIsImtpZCI6Im5ldyJ9." + old.partition(".")[2]
        has_asked = wait_until(lambda: not opens(cluster, forger) and metric(cluster, "credentials_unusable"), 15)
        return verdict({**expectations, "logins outlast an outage of the provider": has_asked and opens(cluster, old)})


def oidc_clients(folder: Path) -> Verdict:
    """Three stock clients log in by OAuth2 and carry traffic, while their tokens expire, and then a broker dies."""
    provider, cluster = Provider(folder, f"http://{HOST}:9080"), Cluster(brokers=2)
    provider.restart(seconds=20)
    provider.describe(cluster)
    secret = {"type": "client_credentials", "client_id": "billing", "client_secret": "secret", "issuer_url": provider.issuer}
    (folder / "secret.json").write_text(json.dumps(secret))
    login = {"type": "client_credentials", "issuerUrl": provider.issuer, "privateKey": f"file://{folder}/secret.json", "audience": "urn:ledgerline"}
    login.update(issuer_url=login["issuerUrl"], private_key=login["privateKey"])
    os.environ.update(OAUTH2=json.dumps(login), AUTHORITY=cluster.authority)
    with cluster:
        stage = SimpleNamespace(folder=folder, url=f"pulsar+ssl://{HOST}:{cluster.ports[0]}")
        clients = [Traffic(stage, client, topics=8).await_flow() for client in CLIENTS]
        time.sleep(45)
        calm = [traffic.watch(30, least=0) for traffic in clients]
        cluster.kill("broker-1")
        time.sleep(10)
        ends = [traffic.watch(60, least=0) for traffic in clients]
        seen = [f"{it.client} stalled for {one.seconds:.1f} s, then {end.seconds:.1f} s, and failed {end.failed} sends" for it, one, end in zip(clients, calm, ends, strict=True)]
        return not any(end.stalled or end.failed for end in ends), "; ".join(seen)


def rights_on_topics(_: Path) -> Verdict:
    """A stock client has rights on one partitioned topic, and on a prefix."""
    with Cluster() as cluster:
        require(cluster.http("PUT", "/admin/v2/persistent/public/default/truck-1/partitions", cluster.operator, 3)[0] == 204, "no topic")
        token = cluster.token("truck-1", "public/default/truck-1=produce", "public/default/orders-*=consume")
        client = client_of(cluster, pulsar.AuthenticationToken(token), operation_timeout_seconds=5)

        def may(use: Any, *words: str) -> bool:
            with contextlib.suppress(pulsar.AuthorizationError):
                return bool(use(*words))
            return False

        return verdict({
            "it publishes to its topic": may(lambda: client.create_producer("truck-1").send(b"here")),
            "and not to another truck's": not may(client.create_producer, "truck-10"),
            "it does not read its topic": not may(client.subscribe, "truck-1", "s"),
            "it reads under its prefix": may(client.subscribe, "orders-7", "s"),
            "and not beside it": not may(client.subscribe, "orders", "s"),
        })


def permissions(_: Path) -> Verdict:
    """Pulsar's calls give rights to a token that has none, through one broker, and take them away again."""
    with Cluster(brokers=2) as cluster:
        token, topics = cluster.token("clerk", "other/place=consume"), [f"freight/eu/t{number}" for number in range(8)]

        def call(method: str, path: str, body: Any = None) -> Any:
            status, text = cluster.http(method, f"/admin/v2/{path}", cluster.operator, body)
            require(status in (200, 204), f"{method} {path} answers {status} {text}")
            return text and json.loads(text)

        def open_topics() -> list[str]:
            return [topic for topic in topics if may_publish(cluster, token, topic)]

        call("PUT", "tenants/freight", {})
        call("PUT", "namespaces/freight/eu")
        expectations = {"nothing is open at first": not open_topics()}
        call("POST", "namespaces/freight/eu/permissions/clerk", ["produce"])
        expectations["a grant holds on every broker"] = open_topics() == topics
        cluster.kill("broker-0")
        cluster.start("broker-0")
        require(wait_until(lambda: cluster.is_ready("broker-0"), 60), "the broker does not come back")
        expectations["and after a restart"] = wait_until(lambda: open_topics() == topics, 30)
        call("POST", f"persistent/{topics[0]}/permissions/clerk", ["produce"])
        with cluster.connect(token, port=cluster.ports[1]) as connection:
            call("DELETE", "namespaces/freight/eu/permissions/clerk")
            expectations["a revocation closes a connection"] = is_closed(connection)
        expectations["a topic's grant holds for it alone"] = wait_until(lambda: open_topics() == topics[:1], 30)
        expectations["and is listed"] = call("GET", f"persistent/{topics[0]}/permissions") == {"clerk": ["produce"]}
        call("DELETE", f"persistent/{topics[0]}?force=true")
        expectations["it ends with its topic"] = not open_topics()
        wide = "persistent/freight/eu/wide"
        for undoing in f"{wide}/permissions/clerk", f"{wide}/partitions?force=true":
            cluster.http("PUT", f"/admin/v2/{wide}/partitions", cluster.operator, 2)
            call("POST", f"{wide}-partition-1/permissions/clerk", ["produce"])
            require(may_publish(cluster, token, "freight/eu/wide-partition-1"), "a partition's grant does not hold")
            call("DELETE", undoing)
            expectations[f"a partition's grant ends with {undoing}"] = not call("GET", "namespaces/freight/eu")["auth_policies"]["destination_auth"]
        call("PUT", f"non-{wide}/partitions", 1)
        call("POST", f"non-{wide}/permissions/clerk", ["produce"])
        expectations["a non-persistent topic's grant is not its namesake's"] = not may_publish(cluster, token, "freight/eu/wide")
        call("POST", "tenants/freight", {"adminRoles": ["clerk"]})
        expectations["a tenant's administrator makes a namespace"] = cluster.http("PUT", "/admin/v2/namespaces/freight/us", token)[0] == 204
        expectations["and none elsewhere"] = cluster.http("PUT", "/admin/v2/namespaces/public/us", token)[0] == 403
        call("POST", "tenants/freight", {"adminRoles": []})
        call("POST", "namespaces/freight/eu/permissions/clerk", ["produce"])
        call("DELETE", "namespaces/freight/eu?force=true")
        return verdict({**expectations, "grants end with their namespace": not open_topics()})


def refusals_and_audit(_: Path) -> Verdict:
    """The log names who was refused and why, and who changed what."""
    with Cluster() as cluster:
        expired, clerk = cluster.token("billing", "*=produce", valid_for="0s"), cluster.token("clerk", "public/default=admin")
        for _attempt in range(300):
            opens(cluster, expired)
        may_publish(cluster, clerk, "invoices")
        with contextlib.suppress(*REBUFFS):
            wire.Connection(cluster.ports[0], ssl.create_default_context(), clerk)
        cluster.http("POST", "/admin/v2/namespaces/public/default/messageTTL", clerk, 86399)
        cluster.http("DELETE", "/admin/v2/persistent/public/default/absent", clerk)
        os.environ.update(LEDGERLINE_CREDENTIALS=str(cluster.vault / f"hosts/{HOST}"), USER="ada")
        for words in ("set", "public/default", "--age", "9h"), ("get", "public/default"):
            require(*harness.ledgerline("retention", *words, "--dir", cluster.folder / "cluster"))
        cluster.kill("storage-2")
        require(*harness.ledgerline("storage", "forget", "storage-2", "--yes", "--dir", cluster.folder / "cluster"))

        def lines(*words: str) -> int:
            return sum(all(word in line for word in words) for line in cluster.log("broker-0").splitlines())

        def count(reason: str) -> float | None:
            return metric(cluster, f'logins_refused_total{{reason="{reason}"}}')

        wait_until(lambda: lines("ada ran") and count("tls"), 10)
        return verdict({
            "every refusal is counted by its reason": [count(why) for why in ("expired", "forbidden", "tls", "early")] == [300, 1, 1, 0],
            "some are logged with their subject and address": 0 < lines("has expired", "billing", HOST) < 300,
            "a missing right is logged": lines("refused", "clerk", "invoices") == 1,
            "a change has one line": lines("audit", "clerk", "messageTTL", "86399", "204") == 1,
            "so has one that failed": lines("audit", "DELETE", "absent", "404") == 1,
            "so has a command that writes to etcd": lines("audit", "ada ran", "storage forget") == 1,
            "and one that asks a broker": lines("audit", "limits", "32400", "204") == 1,
            "reads have none": lines("audit") == 4,
            "the vault lists the tokens that were issued": "--subject clerk" in (cluster.vault / "secret/audit.log").read_text(),
            "no token is in the log": not lines(clerk.rpartition(".")[2]) and not lines(expired.rpartition(".")[2]),
        })


CASES = (oidc_claims, oidc_keys, oidc_clients, rights_on_topics, permissions, refusals_and_audit)
