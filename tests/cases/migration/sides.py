"""The two clusters of a migration, which are Ledgerline or Apache Pulsar, and the command that runs between them."""

import base64
import hmac
import json
import os
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import harness
import pulsar
from harness import HTTP, PROCESSES, ledgerline, require, wait_until
from members import stock_client

NAMESPACE = "freight/eu"
PEER = Path(__file__).resolve().parents[3] / "tools/peers/pulsar/init"


class Wrong(Exception):
    """A subscription has missed a message, or was sent one again."""


class Side(harness.Cluster):
    """A cluster with one broker."""

    token = tls = None
    security = ()

    def opener(self):
        return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)) if self.tls else HTTP

    def admin(self, method, path, body=None):
        """The status, and the answer."""
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {self.token}"} if self.token else {})}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.admin_url}/admin/v2/{path}", data, headers, method=method)
        try:
            with self.opener().open(request, timeout=120) as answer:
                text = answer.read().decode()
                return answer.status, json.loads(text) if text else None
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except OSError as error:
            return 0, str(error)

    def must(self, method, path, body=None):
        status, answer = self.admin(method, path, body)
        require(status in (200, 204), f"{method} {path} answers {status} {answer}")
        return answer

    def make_namespace(self):
        self.must("PUT", "tenants/freight", {"allowedClusters": [self.name]})
        self.must("PUT", f"namespaces/{NAMESPACE}", {"replication_clusters": [self.name]})

    def client(self):
        if not self.token:
            return stock_client(self.url)
        return stock_client(self.url, authentication=pulsar.AuthenticationToken(self.token), tls_trust_certs_file_path=str(dict(self.security)["authority"]))

    def readiness(self, name):
        if not self.tls:
            return super().readiness(name)
        try:
            return self.opener().open(urllib.request.Request(self.nodes[name]["ready_url"], headers={"Authorization": f"Bearer {self.token}"}), timeout=3).status, ""
        except OSError as error:
            return 0, str(error)

    def flags(self, word):
        return [f"--{word}", self.url, f"--{word}-admin", self.admin_url, *(it for name, path in self.security for it in (f"--{word}-{name}", path))]

    def crash(self):
        self.kill("broker")
        self.up("broker")

    def save_acks(self):
        """Ledgerline has saved an ack by the time that its consumer has closed."""


class Ours(Side):
    name = "ledgerline"

    def __init__(self, folder, port, *settings, **shape):
        super().__init__(folder, port, "broker:threads=2", *settings, **{"meta": 1, "storage": 3, "brokers": 1, "shards": 8, **shape})
        self.admin_url = self.nodes["broker-0"]["ready_url"].removesuffix("/ready")


class Pulsar(Side):
    name = "peer"

    def __init__(self, folder, port, *settings, broker_mib=1000, storage_mib=500, threads=2):
        self.folder = Path(folder)
        # The defaults of Apache Pulsar, where the peer has others: it deletes what has been acked, and has topics' policies.
        stock = ["defaultRetentionTimeInMinutes=0", "defaultRetentionSizeInMB=0", "systemTopicEnabled=true", "topicLevelPoliciesEnabled=true"]
        settings = ["storage:journalPreAllocSizeMB=1", *(f"broker:{it}" for it in ["defaultNumberOfNamespaceBundles=4", *stock]), *settings]
        shape = ["--brokers", 1, "--storage", 3, "--meta", 1, "--meta-mib", 512, "--storage-mib", storage_mib, "--broker-mib", broker_mib, "--threads", threads]
        # A broker that was killed comes back only once its session has expired.
        settings += ["meta:tickTime=500", "meta:maxSessionTimeout=40000", "broker:metadataStoreSessionTimeoutMillis=10000"]
        require(*PROCESSES.run([PEER, "--dir", folder, "--base-port", port, *shape, *(word for it in settings for word in ("--set", it))], 120))
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.url, self.nodes = manifest["service_url"], {node["name"]: node for node in manifest["nodes"]}
        self.admin_url = self.nodes["broker-0"]["ready_url"].removesuffix("/admin/v2/brokers/ready")
        self.environment = {name: dict(os.environ) for name in self.nodes}
        self.running, self.loads = {}, []
        self.lock, self.closing = threading.RLock(), threading.Event()

    def up(self, *which):
        for group in which or ("meta", "storage", "broker"):
            self.start(group)
            require(wait_until(lambda group=group: self.ready(group), 240), f"Pulsar's {group} did not get ready")

    def save_acks(self):
        """Pulsar forgets the last second's acks in a crash, which is no fault of a migration."""
        self.must("PUT", f"namespaces/{NAMESPACE}/unload")


def secured(kind, folder, port):
    """A side that speaks TLS under an authority of its own, and lets nobody in without a token."""
    vault = folder.with_suffix(".vault")
    require(*ledgerline("security", "init", "--dir", vault))
    authority, node, login = vault / "client/authority.pem", vault / "hosts/127.0.0.1", vault / "admin.token"
    if kind is Ours:
        login.write_text(ledgerline("security", "token", "--dir", vault, "--subject", "admin", "--allow", "*=produce,consume,admin")[1])
        side = Ours(folder, port, credentials=vault)
    else:
        key, spelt = os.urandom(32), lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")
        claims = b".".join(map(spelt, [b'{"alg":"HS256"}', b'{"sub":"admin"}']))
        login.write_bytes(claims + b"." + spelt(hmac.digest(key, claims, "sha256")))
        settings = {
            "brokerServicePortTls": port + 42,
            "webServicePortTls": port + 43,
            "tlsCertificateFilePath": node / "node.pem",
            "tlsKeyFilePath": node / "node.key",
            "tlsTrustCertsFilePath": authority,
            "authenticationEnabled": "true",
            "authorizationEnabled": "true",
            "authenticationProviders": "org.apache.pulsar.broker.authentication.AuthenticationProviderToken",
            "tokenSecretKey": f"data:;base64,{base64.b64encode(key).decode()}",
            "superUserRoles": "admin",
            "brokerClientAuthenticationPlugin": "org.apache.pulsar.client.impl.auth.AuthenticationToken",
            "brokerClientAuthenticationParameters": f"file://{login}",
        }
        side = Pulsar(folder, port, *(f"broker:{name}={value}" for name, value in settings.items()))
        side.url, side.admin_url = f"pulsar+ssl://127.0.0.1:{port + 42}", f"https://127.0.0.1:{port + 43}"
    side.token, side.tls = login.read_text(), ssl.create_default_context(cafile=authority)
    side.security = ("authority", authority), ("login-file", login)
    return side


def command(verb, source, target, *more):
    return [os.environ["LEDGERLINE"], "migrate", verb, NAMESPACE, *source.flags("from"), *target.flags("to"), *more]


def migrate(verb, source, target, *more, seconds=400):
    """Whether it has succeeded, and what it has said."""
    began = time.monotonic()
    succeeded, said = PROCESSES.run(command(verb, source, target, *more), seconds)
    print(f"--- {verb} from {source.name} to {target.name}, {time.monotonic() - began:.1f} s\n{said}", flush=True)
    return succeeded, said


def must_migrate(*arguments):
    succeeded, said = migrate(*arguments)
    if not succeeded:
        raise Wrong(f"{arguments[0]} from {arguments[1].name} fails: {said[-600:]}")
    return said


def begin(verb, source, target, *more):
    return PROCESSES.start(command(verb, source, target, *more), stdout=None, stderr=subprocess.STDOUT)
