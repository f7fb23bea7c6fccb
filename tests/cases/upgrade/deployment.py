"""A cluster or a standalone on fixed ports, run by any build in the way that the manual describes."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
PORT = 7300
# So small that some entries are in generations' files, and some only in the journal.
SMALL = ["--set", "storage:journal_bytes=262144", "--set", "storage:memory_bytes=131072"]
# Stands for the folder in a packed cluster's manifest and settings.
PLACE = "@FOLDER@"


class Wrong(Exception):
    """Ledgerline has done what it must not."""


def expect(condition, complaint):
    if not condition:
        raise Wrong(complaint)


def eventually(condition, what, seconds=90):
    deadline = time.monotonic() + seconds
    while not condition():
        expect(time.monotonic() < deadline, f"waited {seconds} s until {what}")
        time.sleep(0.05)


def call(method, url, body=None):
    """The status, which is 0 without an answer, and the text."""
    data = None if body is None else json.dumps(body).encode()
    try:
        with HTTP.open(urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method), timeout=60) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as error:
        return 0, str(error)


class Deployment:
    def __init__(self, binary, folder):
        self.binary, self.folder, self.process = str(binary), Path(folder), None

    @classmethod
    def unpack(cls, binary, archive, folder):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "-C", folder], check=True)
        site = cls(binary, folder)
        site._replace_in_settings(PLACE, str(folder))
        return site

    def pack(self, archive):
        self._replace_in_settings(str(self.folder), PLACE)
        for path in self.folder.rglob("*"):
            # etcd allocates 128 MB of zeros, which are stored as holes.
            if path.is_file() and path.stat().st_size > 1 << 16:
                subprocess.run(["fallocate", "--dig-holes", path], check=True)
        flags = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=log", "--exclude=pid"]
        subprocess.run(["tar", "--create", "--xz", *flags, "--file", archive, "-C", self.folder, "."], check=True)

    def _replace_in_settings(self, old, new):
        for path in [*self.folder.glob("cluster.json"), *self.folder.glob("*/*.toml")]:
            text = path.read_text().replace(old, new)
            path.write_text(text.replace(self.binary, "/opt/earlier/ledgerline") if new == PLACE else text)

    @property
    def manifest(self):
        path = self.folder / "cluster.json"
        return json.loads(path.read_text()) if path.exists() else None

    @property
    def url(self):
        return self.manifest["service_url"] if self.manifest else f"pulsar://127.0.0.1:{PORT}"

    def nodes(self, role):
        return [node for node in self.manifest["nodes"] if node["role"] == role]

    def storage_dirs(self):
        return [Path(node["data_dir"]) for node in self.nodes("storage")] if self.manifest else [self.folder / "storage"]

    def attempt(self, *words):
        """Whether a command on this folder succeeds, and what it prints."""
        command = [self.binary, *map(str, words), "--dir", self.folder]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        return done.returncode == 0, done.stdout

    def run(self, *words):
        succeeded, printed = self.attempt(*words)
        expect(succeeded, f"`{' '.join(map(str, words))}` fails: {printed}")
        return printed

    def http(self, method, path, body=None):
        ready = self.nodes("broker")[0]["ready_url"] if self.manifest else f"http://127.0.0.1:{PORT + 1}/ready"
        return call(method, ready.removesuffix("/ready") + path, body)

    def admin(self, method, path, body=None):
        status, text = self.http(method, f"/admin/v2/{path}", body)
        expect(200 <= status < 300, f"{method} {path} answers {status}: {text}")
        return json.loads(text or "null")

    def standalone_command(self):
        return [self.binary, "standalone", "--dir", self.folder, "--port", str(PORT), "--http-port", str(PORT + 1), *SMALL]

    def start(self, *flags):
        if self.manifest:
            self.run("cluster", "up", *flags)
            return
        self.folder.mkdir(exist_ok=True)
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(self.standalone_command(), stdout=log, stderr=log)
        eventually(lambda: self.process.poll() is not None or self.http("GET", "/ready")[0] == 200, "standalone is ready")
        expect(self.process.poll() is None, f"standalone has stopped: {(self.folder / 'log').read_text()[-600:]}")

    def kill(self, *roles):
        if self.process:
            self.process.kill()
            self.process.wait()
            return
        for node in (node for role in roles or ("broker", "storage", "meta") for node in self.nodes(role)):
            os.killpg(int((self.folder / node["name"] / "pid").read_text()), signal.SIGKILL)
        self.run("cluster", "down", *roles)

    def etcd_releases(self):
        reports = [call("GET", node["ready_url"].replace("/ready", "/member"))[1] for node in self.nodes("meta")]
        return {"{major}.{minor}".format(**json.loads(report)["body"]["release"]) for report in reports}
