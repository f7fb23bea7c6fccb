"""Cases about how the command line finds a secured cluster, and what it says when it cannot."""

import json
import os
import time
from pathlib import Path

import harness
from credentials import Verdict, verdict
from harness import require
from secured import HOST, Cluster, ledgerline


def contexts(folder: Path) -> Verdict:
    """An operator and an application each save a context, and then give no flag."""
    os.environ["XDG_CONFIG_HOME"] = str(folder / "config")
    run = harness.ledgerline
    with Cluster() as cluster:
        layout, admin = cluster.folder / "cluster", cluster.nodes["broker-0"]["ready_url"].removesuffix("/ready")
        (folder / "token").write_text(cluster.token("app", "public/default=produce,consume") + "\r\n")
        expectations = {
            "without a context, the error says how to save one": "context create" in run("produce", "t", "x")[1],
            "--dir finds the credentials": run("cluster", "status", "--dir", layout)[0],
        }
        login = ["--credentials", cluster.vault / "client", "--login-file", folder / "token"]
        ledgerline("context", "create", "app", "--url", f"pulsar+ssl://{HOST}:{cluster.ports[0]}", "--admin-url", admin, *login)
        expectations |= {
            "the application publishes": run("produce", "t", "scan")[0],
            "and reads": ledgerline("consume", "t", "--count", 1) == "scan",
            "it is judged by its token": "lacks the right" in run("tenants", "list")[1],
            "another cluster is not sent its token": "LEDGERLINE_CREDENTIALS" in run("tenants", "list", "--url", admin)[1],
        }
        ledgerline("context", "create", "operator", "--dir", layout)
        ledgerline("retention", "set", "public/default", "--age", "2h")
        expectations |= {
            "a command says which context it uses": "context operator" in run("cluster", "verify")[1],
            "topics come as JSON": json.loads(ledgerline("topics", "list", "--json")) == ["persistent://public/default/t"],
            "so does a retention": json.loads(ledgerline("retention", "get", "public/default", "--json"))["age_seconds"] == 7200,
            "and the status": {node["state"] for node in json.loads(ledgerline("cluster", "status", "--json"))["nodes"]} == {"ready"},
            "--context chooses another": run("produce", "t", "again", "--context", "app")[0],
            "a misspelt one is refused": "no context `ap`" in run("topics", "list", "--context", "ap")[1],
        }
        ledgerline("context", "delete", "operator")
        saved = json.loads(ledgerline("context", "list", "--json"))
        return verdict({**expectations, "a deleted context is no longer current": (saved["current"], [*saved["contexts"]]) == (None, ["app"])})


def wrong_token_or_port(folder: Path) -> Verdict:
    """Each mistake ends its command with the reason, and not by a timeout."""
    with Cluster() as cluster:
        ledgerline("security", "init", "--dir", folder / "other")
        clients, http = cluster.nodes["broker-0"]["ports"]
        etcd, expired = cluster.nodes["meta-0"]["ports"][0], cluster.token("app", "*=produce", valid_for="0s")
        client, host, other = cluster.vault / "client", cluster.vault / f"hosts/{HOST}", folder / "other/client"
        good, expectations = cluster.token("app", "*=produce,admin"), {}
        for credentials, token, command, reason in [
            (client, expired, f"produce t x --url pulsar+ssl://{HOST}:{clients}", "has expired"),
            (client, "", f"consume t --url pulsar+ssl://{HOST}:{clients}", "needs a token"),
            (client, expired, f"bench --url pulsar+ssl://{HOST}:{clients}", "has expired"),
            (other, good, f"produce t x --url pulsar+ssl://{HOST}:{clients}", "authority.pem"),
            (client, good, f"produce t x --url pulsar+ssl://{HOST}:{http}", "port for clients"),
            ("", "", f"produce t x --url pulsar://{HOST}:{clients}", "speaks TLS"),
            (client, expired, f"tenants list --url https://{HOST}:{http}", "has expired"),
            (other, good, f"tenants list --url https://{HOST}:{http}", "authority.pem"),
            (client, good, f"tenants list --url https://{HOST}:{clients}", "another kind"),
            ("", "", f"tenants list --url http://{HOST}:{http}", "speak TLS"),
            (client, good, f"cluster verify --etcd https://{HOST}:{etcd}", "node's certificate"),
            (host, "", f"cluster verify --etcd https://{HOST}:{http}", "client port"),
            ("", "", f"cluster verify --etcd http://{HOST}:{etcd}", "secured"),
        ]:
            os.environ.update(LEDGERLINE_CREDENTIALS=str(credentials), LEDGERLINE_TOKEN=token)
            began = time.monotonic()
            has_succeeded, said = harness.ledgerline(*command.split(), seconds=12)
            require(not has_succeeded, f"`{command}` has succeeded")
            expectations[f"`{command}` says {reason!r}, and not {said!r}"] = reason in said and time.monotonic() - began < 12
        return verdict(expectations)


def token_stops_no_cluster(folder: Path) -> Verdict:
    """An operator's shell has a token, or a client's folder too, when the cluster's own commands are run."""
    with Cluster() as cluster:
        layout, run = cluster.folder / "cluster", harness.ledgerline
        os.environ["LEDGERLINE_TOKEN"] = cluster.token("app", "public/default=produce")
        require(*run("produce", "t", "scan", "--dir", layout))
        expectations = {
            "a client's command is judged by it": "lacks the right" in run("tenants", "list", "--dir", layout)[1],
            "verify reaches etcd": run("cluster", "verify", "--dir", layout)[0],
            "a rebuild sees that etcd runs": "etcd is running" in run("cluster", "rebuild-metadata", "--dir", layout, "--yes")[1],
        }
        os.environ["LEDGERLINE_CREDENTIALS"] = str(cluster.vault / "client")
        said = run("cluster", "rebuild-metadata", "--dir", layout, "--yes")[1]
        return verdict({**expectations, "it refuses a client's folder": "no node's certificate" in said})


CASES = (contexts, wrong_token_or_port, token_stops_no_cluster)
