"""Cases about certificates, token keys and the files that they come in."""

import base64
import contextlib
import json
import os
import shutil
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import harness
import pulsar
import wire
from harness import CONTROL, PROCESSES, require
from members import EARLIEST, drain, stock_client
from secured import HOST, LEDGERLINE, REBUFFS, Cluster, ledgerline

Verdict = tuple[bool, str]
MARK = b"\xef\xbb\xbf"
FORMS: dict[str, Callable[[bytes], bytes]] = {
    "a byte-order mark": lambda data: MARK + data,
    "CRLF": lambda data: data.replace(b"\n", b"\r\n"),
    "UTF-16": lambda data: data.decode().replace("\n", "\r\n").encode("utf-16"),
    "blank lines and indents": lambda data: b"\n" + data.replace(b"\n", b" \n  ") + b"\n\n",
    "no last newline": bytes.rstrip,
}


def verdict(expectations: dict[str, Any]) -> Verdict:
    unmet = [what for what, is_met in expectations.items() if not is_met]
    return not unmet, f"it is not so that {'; or that '.join(unmet)}" if unmet else f"all {len(expectations)} expectations hold"


def opens(cluster: Cluster, token: str) -> bool:
    with contextlib.suppress(*REBUFFS), wire.Connection(cluster.ports[0], cluster.tls, token):
        return True
    return False


def metric(cluster: Cluster, series: str) -> float | None:
    lines = cluster.http("GET", "/metrics", cluster.operator)[1].splitlines()
    return next((float(line.split()[-1]) for line in lines if line.startswith(f"ledgerline_{series} ")), None)


def client_of(cluster: Cluster, authentication: Any, authority: Path | None = None, **options: Any) -> Any:
    url = "pulsar+ssl://" + ",".join(f"{HOST}:{port}" for port in cluster.ports)
    return stock_client(url, tls_trust_certs_file_path=str(authority or cluster.authority), authentication=authentication, **options)


def openssl(*words: object) -> bytes:
    return subprocess.run(["openssl", *map(str, words)], check=True, capture_output=True).stdout


def certify(folder: Path, stem: Path, *names: str) -> None:
    """Has a company's authority, `company.pem` in the folder, sign STEM.pem for servers and clients."""
    new = ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    authority, key = folder / "company.pem", folder / "company.key"
    if not authority.exists():
        openssl(*new, "-subj", "/CN=Company", "-keyout", key, "-out", authority)
    extensions = ["basicConstraints=CA:FALSE", "extendedKeyUsage=serverAuth,clientAuth", f"subjectAltName={','.join(names)}"]
    flags = [word for extension in extensions for word in ("-addext", extension)]
    openssl(*new, "-subj", "/CN=Service", "-CA", authority, "-CAkey", key, *flags, "-keyout", f"{stem}.key", "-out", f"{stem}.pem")


def ports_opened_by(cluster: Cluster, authority: Path, stem: Path) -> list[str]:
    """Those that keep listening to the holder of this certificate, or give it what takes a right."""
    context, opened = ssl.create_default_context(cafile=authority), []
    context.load_verify_locations(cluster.authority)
    context.load_cert_chain(f"{stem}.pem", f"{stem}.key")
    for name, node in cluster.nodes.items():
        for port in node["ports"][node["role"] == "broker" :]:
            is_http = f":{port}/" in node["ready_url"]
            with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection((HOST, port)), server_hostname=HOST) as caller:
                caller.settimeout(2)
                caller.sendall(b"GET /metrics HTTP/1.0\r\n\r\n" * is_http)
                with contextlib.suppress(TimeoutError):
                    if b" 200 " not in caller.recv(100):
                        continue
                opened.append(f"{name}:{port}")
    return opened


def retired_key(_: Path) -> Verdict:
    """A key is retired while the folders hold what a Mac, an editor and a careful operator leave behind."""
    with Cluster() as cluster:
        old, keys = cluster.token("app", "*=produce"), cluster.vault / f"hosts/{HOST}/token-keys"
        require(opens(cluster, old), "the first token is refused")
        if not CONTROL:
            (keys / "._2.pem").write_bytes(b"\x00\x05\x16\x07" + bytes(200))
            (keys / "notes.pem").write_text("no key")
            (cluster.vault / "hosts/.DS_Store").write_bytes(bytes(10))
            shutil.copy(keys / "1.pem", keys / "1 copy.pem")
        harness.ledgerline("security", "rotate-key", "--dir", cluster.vault)
        new, cluster.operator = cluster.token("app", "*=produce"), cluster.token("operator", "*=admin")
        harness.ledgerline("security", "retire-keys", "--dir", cluster.vault)
        return verdict({
            "the retired key's token is refused": harness.wait_until(lambda: not opens(cluster, old), 10),
            "the new key's token is taken": harness.wait_until(lambda: opens(cluster, new), 10),
            "no copy of the retired key is left": not (keys / "1 copy.pem").exists(),
            "a metric counts the bad file": metric(cluster, "credentials_unusable") == (not CONTROL),
        })


def new_token_outlives_the_old_key(_: Path) -> Verdict:
    """Two stock clients have connected with the old key. One has since been given a token of the new, and has not shown it."""
    with Cluster() as cluster:
        old = cluster.token("app", "*=produce")
        tokens = {"renewed": old, "stale": old}

        def produce(name: str) -> tuple[pulsar.Client, pulsar.Producer]:
            login = pulsar.AuthenticationToken(lambda: tokens[name])
            url = f"pulsar+ssl://{HOST}:{cluster.ports[0]}"
            client = stock_client(url, authentication=login, tls_trust_certs_file_path=cluster.authority)
            return client, client.create_producer(name)

        def connections(topic: str) -> list[str]:
            def ask() -> str:
                status, text = cluster.http("GET", f"/admin/v2/persistent/public/default/{topic}/stats", cluster.operator)
                return str(text) if status == 200 else ""

            require(text := harness.wait_until(ask, 60), "the statistics were refused")
            return [producer["connectedSince"] for producer in json.loads(text)["publishers"]]

        clients = {name: produce(name) for name in tokens}
        before = connections("renewed")
        harness.ledgerline("security", "rotate-key", "--dir", cluster.vault)
        tokens["renewed"], cluster.operator = cluster.token("app", "*=produce"), cluster.token("operator", "*=admin")
        harness.ledgerline("security", "retire-keys", "--dir", cluster.vault)
        require(harness.wait_until(lambda: not opens(cluster, old), 60), "the old key is still trusted")
        is_cut_off = harness.wait_until(lambda: not connections("stale"), 60)
        # By then a connection that had brought no token would have been closed too.
        has_changed = harness.wait_until(lambda: connections("renewed") != before, 6)
        clients["renewed"][1].send(b"scan")
        return verdict({"the old token is cut off": is_cut_off, "the new one keeps its connection": not has_changed})


def token_claims(folder: Path) -> Verdict:
    """Another program signs tokens, with an RSA key that the operator has installed."""

    def part(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    def sign(algorithm: str = "RS256", **claims: Any) -> str:
        claims = {"sub": "app", "exp": int(time.time()) + 7200, "rights": {"*": ["admin"]}, **claims}
        signed = ".".join(part(json.dumps(each).encode()) for each in ({"alg": algorithm, "kid": "theirs"}, claims))
        (folder / "signed").write_text(signed)
        way = ["-sign", folder / "theirs.key"] if algorithm == "RS256" else ["-hmac", public.read_text()]
        return f"{signed}.{part(openssl('dgst', '-sha256', '-binary', *way, folder / 'signed'))}"

    def is_taken(token: str, scheme: str = "Bearer") -> bool:
        with contextlib.closing(cluster.https()) as connection:
            connection.request("GET", "/admin/v2/tenants", headers={"Authorization": f"{scheme} {token}"})
            return bool(connection.getresponse().status == 200)

    with Cluster() as cluster:
        public = cluster.vault / f"hosts/{HOST}/token-keys/theirs.pem"
        openssl("genpkey", "-algorithm", "RSA", "-out", folder / "theirs.key")
        public.write_bytes(openssl("pkey", "-in", folder / "theirs.key", "-pubout"))
        now = time.time()
        return verdict({
            "the key is trusted": harness.wait_until(lambda: is_taken(sign()), 10),
            "an expired token is refused": not is_taken(sign(exp=int(now) - 5)),
            "a token without an expiry is refused": not is_taken(sign(exp=None)),
            "iss, iat, jti and a past nbf are passed over": is_taken(sign(iss="vault", iat=int(now), jti="1", nbf=int(now))),
            "another audience is refused": not is_taken(sign(aud="another-service")),
            "the audience ledgerline is taken": is_taken(sign(aud=["other", "ledgerline"])),
            "a token is refused an hour before its nbf": not is_taken(sign(nbf=int(now) + 3600)),
            "an expiry may have a fraction": is_taken(sign(exp=now + 3600.5)),
            "the scheme may be in lower case": is_taken(sign(), "bearer"),
            "the public key is no shared secret": not is_taken(sign("HS256")),
        })


def files_as_people_save_them(folder: Path) -> Verdict:
    """Every file that a person gives is saved in one way after another, and the whole cluster starts on them."""
    cluster, expectations = Cluster(), {}
    ledgerline("security", "init", "--dir", folder / "next")
    own, token = cluster.vault / f"hosts/{HOST}", cluster.token("app", "*=produce,admin") + "\n"
    (own / "authority.pem").write_bytes((own / "authority.pem").read_bytes() + (folder / "next/client/authority.pem").read_bytes())
    (folder / "hosts.json").write_text('{"meta": ["a"],\n"storage": ["b", "c", "d"],\n"broker": ["e"]}\n')
    files = [*own.rglob("*.*"), *cluster.folder.glob("cluster/*/config.toml"), cluster.folder / "cluster/cluster.json", folder / "hosts.json"]
    originals = {file: file.read_bytes() for file in files}
    for form, change in {"nothing odd": bytes, **({} if CONTROL else FORMS)}.items():
        for file, original in originals.items():
            file.write_bytes(change(original))
        for name in cluster.nodes:
            cluster.start(name)
        saved = change(token.encode()).decode("utf-16" if form == "UTF-16" else "utf-8")
        harness.wait_until(lambda: cluster.deaths() or all(map(cluster.is_ready, cluster.nodes)), 40)
        expectations[f"a cluster starts, and takes a token, with {form}"] = all(map(cluster.is_ready, cluster.nodes)) and opens(cluster, saved)
        environment = ["env", f"LEDGERLINE_CREDENTIALS={cluster.vault / 'client'}", f"LEDGERLINE_TOKEN={saved}", LEDGERLINE]
        expectations[f"a command works with {form}"] = PROCESSES.run([*environment, "tenants", "--dir", cluster.folder / "cluster", "list"], 30)[0]
        layout = harness.ledgerline("cluster", "init", "--dir", folder / "layout", "--hosts", folder / "hosts.json", "--insecure")
        expectations[f"a list of hosts is read with {form}"] = layout[0]
        for name in cluster.nodes:
            cluster.kill(name)
    return verdict(expectations)


def hosts_as_people_type_them(folder: Path) -> Verdict:
    """A list of hosts gives the right certificates or none, and a broker does not start with a host that nobody can call."""
    expectations = {}
    lists = {"meta1, store1": True, "meta1\r,store1\r": True, "meta1 store1": False, "meta1\nstore1": False, "meta1:7000,store1": False}
    for number, (hosts, is_clear) in enumerate({"meta1,store1": True, **({} if CONTROL else lists)}.items()):
        harness.ledgerline("security", "init", "--dir", folder / str(number), "--hosts", hosts)
        made = sorted(path.name for path in folder.glob(f"{number}/hosts/*"))
        expectations[f"{hosts!r} gives {made}"] = made == ["meta1", "store1"] * is_clear
    for host in [] if CONTROL else ["host:7900", "host:70000", "pulsar://host", "", "0.0.0.0", "a b"]:
        # A broker may advertise another port than its own.
        for role in ["storage", "meta"] + ["broker"] * (host != "host:7900"):
            flags = [] if role == "broker" else ["--data-dir", folder / role]
            said = harness.ledgerline(role, "--name", "one", "--advertise", host, *flags, seconds=5)[1]
            expectations[f"{role} names the fault of {host!r}"] = "is not a host" in said
    return verdict(expectations)


def renewal(_: Path) -> Verdict:
    """Certificates are renewed under load. Once the first have expired, every kind of connection has to be made anew."""
    cluster, acknowledged, is_over = Cluster(brokers=2, meta=3), [], threading.Event()
    ledgerline("security", "renew", "--dir", cluster.vault, "--valid-for", "1h" if CONTROL else "30s")
    expiry = time.time() + 30
    with cluster:
        client = client_of(cluster, pulsar.AuthenticationToken(cluster.token("app", "*=produce,consume")))
        producer = client.create_producer("scans", send_timeout_millis=0)

        def publish() -> None:
            while not is_over.wait(0.005):
                producer.send(str(len(acknowledged)).encode())
                acknowledged.append(str(len(acknowledged)))

        load = threading.Thread(target=publish, daemon=True)
        load.start()
        login = [f"LEDGERLINE_CREDENTIALS={cluster.vault / 'client'}", f"LEDGERLINE_TOKEN={cluster.token('bench', '*=produce,consume,admin')}"]
        flags = ["--manifest", cluster.folder / "cluster", "--rate", 5000, "--topics", 100, "--warmup", 0, "--duration", 50]
        bench = PROCESSES.start(["env", *login, LEDGERLINE, "bench", *flags])
        series = 'certificate_expiry_seconds{file="node.pem"}'
        before = metric(cluster, series)
        require(time.time() < expiry - 3, "the cluster took too long to start")
        ledgerline("security", "renew", "--dir", cluster.vault, "--valid-for", "2h")
        time.sleep(expiry + 2 - time.time())
        expectations = {"the metric shows the new expiry": (metric(cluster, series) or 0) > (before or 0) + 3000}
        for name in "meta-0", "meta-1", "meta-2", "storage-0", "storage-1", "broker-0", "broker-1":
            cluster.kill(name)
            cluster.start(name)
            goal = len(acknowledged) + 50
            is_well = harness.wait_until(lambda goal=goal: all(map(cluster.is_ready, cluster.nodes)) and len(acknowledged) > goal, 60)
            if not is_well:
                return False, f"the cluster does not get over a restart of {name}"
        is_over.set()
        expectations["a load of 5,000 messages a second finds no promise broken"] = bench.wait(150) == 0
        load.join(30)
        stored = drain(client.subscribe("scans", "billing", **EARLIEST))
        return verdict({**expectations, f"the {len(acknowledged)} messages are stored once each, in order": stored == acknowledged})


def expiry(_: Path) -> Verdict:
    """Nobody renews a certificate, so clients fail. The broker must not say that it is ready."""
    with Cluster() as cluster:
        ledgerline("security", "renew", "--dir", cluster.vault, "--valid-for", "1h" if CONTROL else "5s")
        cluster.tls.check_hostname, cluster.tls.verify_mode = False, ssl.CERT_NONE
        has_noticed = CONTROL or harness.wait_until(lambda: "node.pem has expired" in cluster.http("GET", "/ready")[1], 20)
        ledgerline("security", "renew", "--dir", cluster.vault)
        is_back = harness.wait_until(lambda: cluster.is_ready("broker-0"), 20)
        return verdict({"/ready names the expired file": has_noticed, "a renewal makes it ready": is_back})


def company_certificate_for_clients(folder: Path) -> Verdict:
    """Running brokers are given a company's certificate to show to clients. The nodes keep their own authority."""
    with Cluster(brokers=2) as cluster:
        own, company = cluster.vault / f"hosts/{HOST}", folder / "company.pem"
        certify(folder, folder / "wiki", "DNS:wiki.example", f"IP:{HOST}")
        # Nobody needs to do this, and it must do no harm.
        (own / "authority.pem").write_text((own / "authority.pem").read_text() + company.read_text())
        cluster.tls, expectations = ssl.create_default_context(cafile=company), {}
        for turn in "first", "renewed":
            certify(folder, own / "server", f"IP:{HOST}")
            wanted = (own / "server.pem").read_text()
            expectations[f"the {turn} certificate is shown"] = harness.wait_until(
                lambda wanted=wanted: all(ssl.get_server_certificate((HOST, port)) == wanted for port in cluster.ports), 10
            )
        client = client_of(cluster, pulsar.AuthenticationToken(cluster.token("app", "*=produce")), company)
        for number in range(16):
            client.create_producer(f"t{number}").send(b"scan")
        stats = {cluster.http("GET", f"/admin/v2/persistent/public/default/t{n}/stats", cluster.operator)[0] for n in range(16)}
        return verdict({
            **expectations,
            "the brokers reach each other": stats == {200},
            "a node's certificate opens every port": len(ports_opened_by(cluster, company, own / "node")) == 11,
            "the company's other certificates open none": not ports_opened_by(cluster, company, folder / "wiki"),
        })


def company_authority_for_nodes(folder: Path) -> Verdict:
    """The nodes' own certificates come from a company's authority, which also signs a wiki's."""
    cluster, company = Cluster(meta=3), folder / "company.pem"
    own = cluster.vault / f"hosts/{HOST}"
    for stem in own / "node", folder / "other-node":
        certify(folder, stem, f"IP:{HOST}", "DNS:nodes.ledgerline.example", f"DNS:{stem.name}.example")
    certify(folder, folder / "wiki", "DNS:wiki.example", f"IP:{HOST}")
    shutil.copy(company, own / "authority.pem")
    cluster.tls = ssl.create_default_context(cafile=company)
    with cluster:
        client_of(cluster, pulsar.AuthenticationToken(cluster.token("app", "*=produce")), company).create_producer("t").send(b"scan")
        opened = [] if CONTROL else ports_opened_by(cluster, company, folder / "wiki")
        return verdict({
            "another node's certificate opens every port": len(ports_opened_by(cluster, company, folder / "other-node")) == 16,
            f"the wiki's opens none, and not {opened}": not opened,
        })


def is_closed_on(caller: ssl.SSLSocket, request: bytes) -> bool:
    caller.settimeout(20)
    try:
        caller.sendall(request)
        while answer := caller.recv(1 << 16):
            if b" 200 " in answer:
                return False
    except OSError as error:
        return not isinstance(error, TimeoutError)
    return True


def revocation(folder: Path) -> Verdict:
    """One host's certificate is revoked, after a renewal, while it has connections. Then that of the running nodes is."""
    cluster = Cluster(meta=3)
    ledgerline("security", "init", "--dir", cluster.vault, "--hosts", "lost,kept")
    lost, authority = cluster.vault / "hosts/lost", Path(cluster.authority)
    shutil.copytree(lost, folder / "first")
    ledgerline("security", "renew", "--dir", cluster.vault)
    shutil.copytree(lost, folder / "renewed")
    context = ssl.create_default_context(cafile=authority)
    context.load_cert_chain(lost / "node.pem", lost / "node.key")
    with cluster:
        client = client_of(cluster, pulsar.AuthenticationToken(cluster.token("app", "*=produce")))
        callers = []
        for name in "meta-0", "storage-0":
            for port in cluster.nodes[name]["ports"]:
                caller = context.wrap_socket(socket.create_connection((HOST, port)), server_hostname=HOST)
                request = f"HEAD /ready HTTP/1.1\r\nHost: {HOST}\r\n\r\n".encode()
                if name == "meta-0" or f":{port}/" in cluster.nodes[name]["ready_url"]:
                    caller.sendall(request)
                    require(caller.recv(1 << 16), f"{name}:{port} does not answer")
                else:
                    request = b"\0"
                callers.append((f"{name}:{port}", caller, request))
        if not CONTROL:
            ledgerline("security", "revoke", "--dir", cluster.vault, lost / "node.pem")
            require(harness.wait_until(lambda: all("new connections use" in cluster.log(name) for name in cluster.nodes), 60), "a node has not reloaded")
        left = [] if CONTROL else [name for name, caller, request in callers if not is_closed_on(caller, request)]
        opened = [] if CONTROL else [port for copy in ("first", "renewed") for port in ports_opened_by(cluster, authority, folder / copy / "node")]
        expectations = {f"its connections are closed, and {left} too": not left, f"it opens no port, and not {opened}": not opened}
        expectations["another host's opens every port"] = len(ports_opened_by(cluster, authority, cluster.vault / "hosts/kept/node")) == 16
        if not CONTROL:
            ledgerline("security", "revoke", "--dir", cluster.vault, cluster.vault / f"hosts/{HOST}/node.pem")
            require(harness.wait_until(lambda: all(cluster.log(name).count("new connections use") > 1 for name in cluster.nodes), 60), "a node has not reloaded")
        client.create_producer("scans", send_timeout_millis=60_000).send(b"scan")
        return verdict(expectations)


def revoked_member_is_not_called(_: Path) -> Verdict:
    """The others have new certificates, and one member's host still shows the revoked one. Control: it is sound, and is called."""
    with Cluster(meta=3) as cluster:
        own, context = cluster.vault / f"hosts/{HOST}", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(own / "node.pem", own / "node.key")
        if not CONTROL:
            ledgerline("security", "revoke", "--dir", cluster.vault, own / "node.pem")
            require(harness.wait_until(lambda: all("new connections use" in cluster.log(name) for name in cluster.nodes), 60), "a node has not reloaded")
        cluster.kill("meta-2")

        def listen() -> socket.socket | None:
            with contextlib.suppress(OSError):
                return socket.create_server((HOST, cluster.nodes["meta-2"]["ports"][2]))
            return None

        def is_called() -> bool:
            with contextlib.suppress(OSError), listener.accept()[0] as plain:
                plain.settimeout(5)
                with context.wrap_socket(plain, server_side=True) as caller:
                    return b" /raft" in caller.recv(1000)
            return False

        listener = harness.wait_until(listen, 30)
        require(listener, "the member's port stays in use")
        listener.settimeout(1)
        was_called = bool(harness.wait_until(is_called, 60))
        return was_called == bool(CONTROL), f"etcd calls it: {was_called}"


def revoked_member_is_removed(_: Path) -> Verdict:
    """The same host goes on showing the revoked certificate, until the others no longer call it. With its new one it rejoins."""
    with Cluster(meta=3) as cluster:
        own, context = cluster.vault / f"hosts/{HOST}", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(own / "node.pem", own / "node.key")
        ledgerline("security", "revoke", "--dir", cluster.vault, own / "node.pem")
        require(harness.wait_until(lambda: all("new connections use" in cluster.log(name) for name in cluster.nodes), 60), "a node has not reloaded")
        cluster.kill("meta-2")
        address, calls = (HOST, cluster.nodes["meta-2"]["ports"][2]), []

        def listen() -> socket.socket | None:
            with contextlib.suppress(OSError):
                return socket.create_server(address)
            return None

        def answer() -> None:
            with contextlib.suppress(OSError), listener.accept()[0] as plain:
                plain.settimeout(5)
                with context.wrap_socket(plain, server_side=True) as caller:
                    calls.extend([True] * (b" /raft" in caller.recv(1000)))

        def is_removed() -> bool:
            answer()
            return any("meta-2 is removed" in cluster.log(name) for name in ("meta-0", "meta-1"))

        listener = harness.wait_until(listen, 30)
        require(listener, "the member's port stays in use")
        listener.settimeout(1)
        expectations = {"it is removed": harness.wait_until(is_removed, 60, every=0)}
        # Calls that were under way have been taken once none waits.
        require(harness.wait_until(lambda: (calls.clear(), answer(), not calls)[2], 60, every=0), "the calls do not end")
        for _ in range(5):
            answer()
        expectations["etcd no longer calls it"] = not calls
        listener.close()

        def has_rejoined() -> bool:
            if "meta-2" not in cluster.running or cluster.running["meta-2"].poll() is not None:
                cluster.start("meta-2")
            return cluster.is_ready("meta-2")

        expectations["it rejoins"] = harness.wait_until(has_rejoined, 90)
        cluster.kill("meta-0")
        expectations["it has its vote again"] = harness.wait_until(lambda: cluster.http("PUT", "/admin/v2/tenants/later", cluster.operator, {})[0] in (204, 409), 90)
        return verdict(expectations)


def company_revokes_a_node(folder: Path) -> Verdict:
    """OpenSSL's list, of version 1, is appended to an operator's authorities. No command then talks to the nodes that it names."""
    cluster, company, operator = Cluster(), folder / "company.pem", folder / "operator"
    own = cluster.vault / f"hosts/{HOST}"
    operator.mkdir()
    for host in own, operator:
        certify(folder, host / "node", f"IP:{HOST}", "DNS:nodes.ledgerline.example")
        shutil.copy(company, host / "authority.pem")
    (folder / "index").touch()
    (folder / "ca.cnf").write_text(f"[ca]\ndefault_ca=own\n[own]\ndatabase={folder}/index\ndefault_md=sha256\ndefault_crl_days=1\n")
    signer = ["ca", "-config", folder / "ca.cnf", "-cert", company, "-keyfile", folder / "company.key"]
    cluster.tls = ssl.create_default_context(cafile=company)
    with cluster:

        def commands_that_work() -> list[bool]:
            with open(operator / "authority.pem", "ab") as file:
                file.write(FORMS["CRLF"](openssl(*signer, "-gencrl")))
            web = cluster.nodes["broker-0"]["ready_url"].removesuffix("/ready")
            commands = ["tenants", "list", "--url", web], ["storage", "drain", "storage-0", "--cancel", "--etcd", f"https://{HOST}:{cluster.nodes['meta-0']['ports'][0]}"]
            environment = {**os.environ, "LEDGERLINE_CREDENTIALS": str(operator)}
            return [subprocess.run([LEDGERLINE, *words], env=environment, check=False).returncode == 0 for words in commands]

        require(all(commands_that_work()), "a command fails under an empty list")
        if not CONTROL:
            openssl(*signer, "-revoke", own / "node.pem")
        working = commands_that_work()
        return working == [bool(CONTROL)] * 2, f"the broker and etcd are believed: {working}"


def end_of_a_connection(_: Path) -> Verdict:
    """A client that speaks only TLS 1.2 gets a cipher without a limit on records, and is told when the broker closes."""
    with Cluster() as cluster:
        cluster.tls.maximum_version = ssl.TLSVersion.TLSv1_2
        cluster.tls.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        plain, is_told = socket.create_connection((HOST, cluster.ports[0]), 20), False
        with cluster.tls.wrap_socket(plain, server_hostname=HOST, suppress_ragged_eofs=False) as caller:
            cipher = caller.cipher()
            caller.sendall(wire.frame(wire.PING))
            with contextlib.suppress(ssl.SSLError):
                while caller.recv(1000):
                    pass
                is_told = True
        return verdict({f"{cipher} is ChaCha20": "CHACHA20" in str(cipher), "a close_notify comes": is_told})


def odd_names(_: Path) -> Verdict:
    """A topic or a subscription that a client can create is one that an operator can see and delete."""
    topics = ["a.b.c", "a b", "a+b", "a%2Fb", "100%", "a?b", "a#b", "a;b=c", "a\\b", "Zürich", "港口", "partitioned", "stats", "{x}", ".."]
    subscriptions = ["a/b/c", "a b", "a+b", "100%", "a?b#c", "tail ", "line\r", "pasted\b\x1b[D", "persistent://a/b/c", ".."]
    with Cluster() as cluster:
        os.environ.update(LEDGERLINE_CREDENTIALS=str(cluster.vault / "client"), LEDGERLINE_TOKEN=cluster.operator)
        client, expectations = client_of(cluster, pulsar.AuthenticationToken(cluster.token("app", "*=produce,consume"))), {}

        def command(noun: str, *words: str) -> tuple[bool, str]:
            return harness.ledgerline(noun, "--dir", cluster.folder / "cluster", *words)

        for topic in (f"persistent://public/default/{name}" for name in topics[: 1 if CONTROL else None]):
            client.create_producer(topic).close()
            is_handled = command("topics", "stats", topic)[0] and command("topics", "delete", topic)[0]
            expectations[f"{topic!r} is shown and deleted"] = is_handled and command("topics", "--json", "list")[1] == "[]"
        for name in subscriptions:
            client.subscribe("plain", name).close()
            is_handled = "\x1b" not in command("subscriptions", "list", "plain")[1] and command("subscriptions", "delete", "plain", name)[0]
            left = cluster.http("GET", "/admin/v2/persistent/public/default/plain/subscriptions", cluster.operator)[1]
            expectations[f"{name!r} is shown and deleted"] = is_handled and left == "[]"
        return verdict(expectations)


CASES = (
    retired_key,
    new_token_outlives_the_old_key,
    token_claims,
    files_as_people_save_them,
    hosts_as_people_type_them,
    renewal,
    expiry,
    company_certificate_for_clients,
    company_authority_for_nodes,
    revocation,
    revoked_member_is_not_called,
    revoked_member_is_removed,
    company_revokes_a_node,
    end_of_a_connection,
    odd_names,
)
