"""Cases with a scripted provider, which signs whatever it is asked to."""

import base64
import json
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from credentials import verdict
from harness import CONTROL, require, wait_until
from secured import HOST, Cluster

PORT = 9080
ISSUER = f"http://{HOST}:{PORT}"


def encode(data):
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).decode().rstrip("=")


def openssl(*words, given=None):
    return subprocess.run(["openssl", *map(str, words)], input=given, capture_output=True, check=True).stdout


class Provider:
    def __init__(self, cluster):
        self.folder, self.keys, self.is_away, provider = cluster.folder, [], False, self

        class Page(BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_GET(self):
                self.send_response(503 if provider.is_away else 200)
                self.end_headers()
                self.wfile.write(json.dumps({"keys": provider.keys}).encode())

        threading.Thread(target=ThreadingHTTPServer((HOST, PORT), Page).serve_forever, daemon=True).start()
        self.file = cluster.vault / f"hosts/{HOST}/oidc.toml"
        self.file.write_text(f'issuer = "{ISSUER}"\nkeys_url = "{ISSUER}/keys"\naudience = "ledgerline"\nrights.sub.billing = ["*=admin"]\n')

    def new_key(self, name, **more):
        openssl("genrsa", "-out", self.folder / name, 2048)
        modulus = bytes.fromhex(openssl("rsa", "-in", self.folder / name, "-noout", "-modulus").decode().split("=")[1])
        return {"kty": "RSA", "kid": name, "n": encode(modulus), "e": "AQAB", **more}

    def token(self, key, header=None, **more):
        claims = {"iss": ISSUER, "aud": "ledgerline", "sub": "billing", "exp": int(time.time()) + 3600, **more}
        signed = encode({"alg": "RS256", "kid": key, **(header or {})}) + "." + encode(claims)
        return signed + "." + encode(openssl("dgst", "-sha256", "-sign", self.folder / key, given=signed.encode()))


def gets_in(cluster, token):
    return cluster.http("GET", "/admin/v2/tenants", token)[0] == 200


def restricted_tokens(_):
    """Each token is rightly signed, but it or its key is meant for something else."""
    cluster = Cluster()
    provider = Provider(cluster)
    keys = {"good": {"alg": "RS256", "key_ops": ["verify"]}, "ops": {"key_ops": ["encrypt"]}, "oaep": {"alg": "RSA-OAEP"}, "pss": {"alg": "PS256"}}
    provider.keys = [provider.new_key(name, **more) for name, more in keys.items()]
    restricted = {
        "a logout token": provider.token("good", events={"http://schemas.openid.net/event/backchannel-logout": {}}),
        "a token that is bound to a certificate": provider.token("good", cnf={"x5t#S256": "abc"}),
        "an unknown critical extension": provider.token("good", {"crit": ["x"], "x": "y"}),
        "a key that may only encrypt": provider.token("ops"),
        "a key for a cipher": provider.token("oaep"),
        "a key for another signature": provider.token("pss"),
    }
    with cluster:
        require(wait_until(lambda: gets_in(cluster, provider.token("good")), 60), "a plain token is refused")
        expectations = {f"{what} is refused": not gets_in(cluster, token) for what, token in restricted.items()}
        provider.keys.append(provider.new_key("new"))
        status = cluster.http("GET", "/admin/v2/tenants", provider.token("new"))[0]
        return verdict({**expectations, "a new key's token is taken, or may try again": status in (200, 503)})


def restart_without_the_provider(_):
    """The only broker is killed, and starts again while the provider is away."""
    cluster = Cluster()
    provider = Provider(cluster)
    provider.keys = [provider.new_key("one")]
    token, modulus = provider.token("one"), provider.keys[0]["n"].encode()
    with cluster:
        require(wait_until(lambda: gets_in(cluster, token), 60), "a plain token is refused")
        is_saved = wait_until(lambda: any(modulus in log.read_bytes() for log in cluster.folder.rglob("*.wal")), 20)
        provider.is_away = not CONTROL
        cluster.kill("broker-0")
        cluster.start("broker-0")
        require(wait_until(lambda: cluster.is_ready("broker-0"), 60), "the broker does not come back")
        return verdict({"etcd has the key": CONTROL or is_saved, "the token gets in": wait_until(lambda: gets_in(cluster, token), 20)})


CASES = (restricted_tokens, restart_without_the_provider)
