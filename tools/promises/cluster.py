"""A real cluster that can be broken: its processes, disks and network. It runs inside namespaces of its own."""

import collections
import contextlib
import json
import os
import re
import shutil
import signal
import ssl
import struct
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import gateways
from bucket import Bucket
from harness import wait_until
from plan import SECURED
from trucks import MQTT_PORT

PROXY, DOOR, PROXY_SETTINGS = "127.0.0.2", 6650, Path(__file__).resolve().parents[2] / "deploy/haproxy.cfg"
DISK_BYTES, RESERVE_BYTES = 2 << 30, 32 << 20
USUAL_SYNC_MILLIS = 2  # The disks are in memory. Without this, a fault would seldom find a write under way.


def now():
    return time.time_ns() // 1000


def opener_for(tls, token):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    opener.addheaders += [("Authorization", f"Bearer {token}")] if token else []
    return opener


def http(opener, url, body=None):
    """The status and the text of the answer. The status is 0 if there was none."""
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"}) if body else url
    try:
        with opener.open(request, timeout=3) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except Exception as error:
        return 0, str(error)


def shell(*command, **options):
    subprocess.run(list(map(str, command)), check=True, **options)


def schedule(process, cores, policy, niceness):
    """Where the kernel shares a core among sessions, a thread's policy counts only within its own, so that is made nicer too."""
    with contextlib.suppress(FileNotFoundError):
        Path(f"/proc/{process}/autogroup").write_text(str(niceness))
    for thread in (int(path.name) for path in Path(f"/proc/{process}").glob("task/*")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)
            os.sched_setscheduler(thread, policy, os.sched_param(0))


class Diary:
    """One file of the record, with a JSON object on each line."""

    def __init__(self, path):
        self.file, self.lock = open(path, "a", buffering=1), threading.Lock()

    def note(self, event, **fields):
        with self.lock:
            self.file.write(json.dumps({"t": now(), "e": event, **fields}) + "\n")


class Cluster:
    """A node that exits unasked is noted, and started again as under the systemd unit."""

    def __init__(self, binary, record, shape, settings, front, has_bucket):
        self.binary, self.record, self.folder, self.founded = binary, record, record / "cluster", time.time()
        self.diary = Diary(record / "events.jsonl")
        self.folder.mkdir()
        shell("mount", "-t", "tmpfs", "none", self.folder)
        # `cluster init` puts no machine into several racks, and behind gateways one address stands for all the machines.
        racks = shape.get("racks") if front == "gateway" else None
        flags = [word for key, value in shape.items() if key != "racks" or not racks for word in (f"--{key}", value)]
        self.bucket = Bucket(self.folder / "bucket") if has_bucket else None
        settings = [*settings, f"broker:bucket={self.bucket.url}"] if has_bucket else settings
        flags += [word for setting in settings for word in ("--set", setting)] + ["--mqtt-port", MQTT_PORT]
        self.authority = self.tls = self.token = self.operator = None
        self.machines = gateways.lay_out() if front == "gateway" else {}
        self.host = gateways.BRIDGE if self.machines else "127.0.0.1"
        flags += self.secure() if front in SECURED else []
        flags += self.place(shape) if self.machines else []
        flags += ["--doors"] if front == "proxy" else []
        self.opener = opener_for(self.tls, self.token)
        shell(binary, "cluster", "init", "--dir", self.folder, *flags, stdout=subprocess.DEVNULL)
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.url, self.nodes = manifest["service_url"], {node["name"]: node for node in manifest["nodes"]}
        self.meta, self.storage, self.brokers, self.gateways = ([n for n in self.nodes if n.startswith(role)] for role in ("meta", "storage", "broker", "gateway"))
        for names in (self.storage, self.brokers) if racks else ():
            for number, name in enumerate(names):
                with open(self.folder / name / "config.toml", "a") as config:
                    config.write(f'rack = "rack-{number % racks}"\n')
        self.mqtt = {name: port for port, name in enumerate(self.brokers, MQTT_PORT)}
        self.builds = dict.fromkeys(self.nodes, binary)  # The operator's commands use `binary`.
        self.running, self.flags, self.lock, self.cuts = {}, {}, threading.RLock(), []
        for name in self.storage + self.meta:
            self.data(name).mkdir(exist_ok=True)
            shell("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", self.data(name))
            self.delay_syncs(name)
        for name in self.nodes:
            (self.folder / f"{name}.clock").write_bytes(bytes(8))

        # Each party has a group ID of its own, which marks the connections that it opens.
        self.group = {name: 3_000_000 + number for number, name in enumerate([*self.nodes, "clients"])}
        self.nft(
            "add table inet check",
            "add chain inet check stamp { type filter hook output priority 0; }",
            "add chain inet check cut",
            "add chain inet check enter { type filter hook input priority 0; }",
            "add rule inet check enter jump cut",
            # What passes through a gateway counts as the clients', between it and the nodes.
            "add chain inet check arrive { type filter hook input priority -1; }",
            f"add rule inet check arrive ct state new iifname bridge0 ct mark set {self.group['clients']}",
            "add chain inet check leave { type filter hook output priority 1; }",
            "add rule inet check leave oifname bridge0 jump cut",
            *(f"add rule inet check stamp ct state new ip daddr != {{ {', '.join([PROXY, *gateways.GATEWAYS])} }} meta skgid {group} ct mark set {group}" for group in self.group.values()),
        )
        if front == "proxy":
            self.start_proxy()
        threading.Thread(target=self.supervise, daemon=True).start()

    def secure(self):
        vault = self.folder / "vault"
        hosts = ["--hosts", ",".join([self.host, *self.machines]), "--aliases", ",".join(self.machines)] if self.machines else []
        shell(self.binary, "security", "init", "--dir", vault, *hosts, stdout=subprocess.DEVNULL)
        rights = ["--subject", "check", "--allow", "*=produce,consume,admin", "--valid-for", "1day"]
        self.token = subprocess.check_output([self.binary, "security", "token", "--dir", vault, *rights], text=True).strip()
        self.authority = str(vault / "client/authority.pem")
        self.tls = ssl.create_default_context(cafile=self.authority)
        self.operator = dict(os.environ, LEDGERLINE_CREDENTIALS=str(vault / "hosts" / self.host))
        return ["--credentials", vault]

    def place(self, shape):
        hosts = {"meta": [self.host] * shape["meta"], "storage": [self.host] * shape["storage"], "broker": [self.host] * shape["brokers"]}
        (self.folder / "hosts.json").write_text(json.dumps(hosts | {"gateway": [*self.machines]}))
        return ["--hosts", self.folder / "hosts.json", "--set", "gateway:kernel=true"]

    def doors(self):
        """Where devices and callers over HTTP go."""
        if not self.gateways:
            return dict(mqtt=[(self.host, port) for port in self.mqtt.values()], http=[self.nodes[name]["ready_url"].removesuffix("/ready") for name in self.brokers])
        nodes = [self.nodes[name] for name in self.gateways]
        return dict(mqtt=[(node["host"], MQTT_PORT) for node in nodes], http=[f"https://{node['host']}:{node['ports'][-2]}" for node in nodes])

    def start_proxy(self):
        """It has the shipped settings. Faults treat it as a client, and never come between it and the real ones."""
        (self.folder / "hosts").write_text(f"127.0.0.1 localhost broker1 broker2 broker3 {os.uname().nodename}\n{PROXY} proxy\n")
        shell("mount", "--bind", self.folder / "hosts", "/etc/hosts")
        settings = re.sub(r"(?m)^ *default-server check-ssl.*", "", PROXY_SETTINGS.read_text()).replace("bind :", "bind proxy:")
        # Here the brokers share one address, so each has other ports.
        for number, (name, door) in enumerate(zip(self.brokers, re.findall(r":(\d+)", self.url)), 1):
            http_port = re.search(r":(\d+)/", self.nodes[name]["ready_url"])[1]
            settings = settings.replace(f"broker{number}:{DOOR}", f"broker{number}:{door} port {http_port}")
        (self.folder / "haproxy.cfg").write_text(settings)
        self.url = f"pulsar://proxy:{DOOR}"
        with open(self.record / "logs" / "proxy.log", "w") as log:
            subprocess.Popen(["haproxy", "-db", "-n", "2000", "-f", self.folder / "haproxy.cfg"], stdout=log, stderr=log, group=self.group["clients"])

    # Processes

    def start(self, *names, flags=()):
        with self.lock:
            for name in set(names) - set(self.running):
                environment, self.flags[name] = dict(os.environ, NO_COLOR="1"), flags
                environment.update(LD_PRELOAD=os.environ["CLOCK_SHIM"], CLOCK_FAULT=str(self.folder / f"{name}.clock"))
                if name in self.storage:
                    environment["LD_PRELOAD"] += " " + os.environ["DISK_SHIMS"]
                    environment.update(DISK_FAULT=str(self.folder / f"{name}.fault"))
                    environment.update(DISK_HITS="/dev/null", SYNC_RECORD=str(self.record / f"{name}.syncs"))
                with open(self.record / "logs" / f"{name}.log", "a") as log:
                    self.running[name] = subprocess.Popen(
                        [*self.machines.get(self.nodes[name].get("host"), []), self.builds[name], *self.nodes[name]["command"][1:], *flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                        env=environment, start_new_session=True, group=self.group[name],
                    )

    def signal(self, number, *names):
        with self.lock:
            for name in set(names) & set(self.running):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self.running[name].pid, number)

    def kill(self, *names):
        """All stop at one moment, so that none hears of another's death."""
        with self.lock:
            self.signal(signal.SIGSTOP, *names)
            self.signal(signal.SIGKILL, *names)
            for name in set(names) & set(self.running):
                self.running.pop(name).wait()
        time.sleep(0.2)  # A member's etcd is a grandchild, and cannot be waited for.

    def stop(self, name, seconds):
        """Asks a node to stop. Returns its exit status, or None if it had to be killed."""
        with self.lock:
            process = self.running.pop(name)
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(seconds)
        status = process.returncode
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        return status

    def supervise(self):
        while True:
            time.sleep(1)
            with self.lock:
                for name, process in list(self.running.items()):
                    if process.poll() is not None:
                        lines = (self.record / "logs" / f"{name}.log").read_text(errors="replace").splitlines()
                        self.diary.note("exit", node=name, status=process.returncode, said="".join(lines[-1:])[-400:])
                        self.kill(name)
                        self.start(name, flags=self.flags[name])

    @contextlib.contextmanager
    def starving(self, name):
        """A node's threads share one core with three programs that never rest, and the kernel prefers those."""
        core, process = {max(os.sched_getaffinity(0))}, self.running[name].pid
        hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(3)]
        for hog in hogs:
            os.sched_setaffinity(hog.pid, core)
        schedule(process, core, os.SCHED_IDLE, 19)
        yield
        schedule(process, os.sched_getaffinity(0), os.SCHED_OTHER, 0)
        for hog in hogs:
            hog.kill()
            hog.wait()

    def set_clock(self, name, hours_ahead):
        """Only whole hours, so that the true time of a line in its log can be told."""
        with open(self.folder / f"{name}.clock", "r+b") as file:
            file.write(struct.pack("q", hours_ahead * 3600))

    def page(self, name, path):
        return http(self.opener, self.nodes[name]["ready_url"].replace("/ready", path))

    def wait_for(self, path, names, seconds):
        """What the nodes say that do not answer 200 in time."""
        complaints = lambda: {name: text.strip()[:300] for name in names for status, text in [self.page(name, path)] if status != 200}
        return {} if wait_until(lambda: not complaints(), seconds) else complaints()

    def metric(self, name, metric):
        lines = self.page(name, "/metrics")[1].splitlines()
        return next((float(line.split()[1]) for line in lines if line.startswith(f"ledgerline_{metric} ")), None)

    def shards_of(self, topics):
        """As the console tells them. A partitioned topic has none."""
        pages = {topic: self.page(self.brokers[0], f"/console/topic?name={topic}") for topic in topics}
        return {topic: json.loads(text).get("shard") if status == 200 else None for topic, (status, text) in pages.items()}

    def command(self, *words, seconds=60, where=None, characters=1500):
        """Runs an operator's command. Returns whether it succeeded in time, and the end of what it printed."""
        where = where or ["--dir", self.folder]
        try:
            done = subprocess.run([self.binary, *words, *where], timeout=seconds, env=self.operator, text=True, capture_output=True)
            return done.returncode == 0, (done.stdout + done.stderr).strip()[-characters:]
        except subprocess.TimeoutExpired:
            return False, f"no end after {seconds} s"

    # Disks

    def data(self, name):
        return Path(self.nodes[name]["data_dir"])

    def busy_seats(self):
        """The three nodes that have lately synced the most messages together."""
        holders = collections.defaultdict(list)
        for name in self.storage:
            for label in set(re.findall(rb"P-\S+", (self.record / f"{name}.syncs").read_bytes()[-30_000:])):
                holders[label].append(name)
        counts = collections.Counter(tuple(names) for names in holders.values() if len(names) == 3)
        return list(max(counts, key=counts.get, default=self.storage))

    def delay_syncs(self, name, milliseconds=USUAL_SYNC_MILLIS):
        """-1 hangs the disk."""
        (self.folder / f"{name}.next").write_text(str(milliseconds))
        (self.folder / f"{name}.next").rename(self.folder / f"{name}.fault")

    def leave_room(self, name, room=None):
        """Shrinks a disk until it has only this many bytes free, or gives it back its size."""
        for _ in range(100):
            size = DISK_BYTES if room is None else shutil.disk_usage(self.data(name)).used + room
            if subprocess.run(["mount", "-o", f"remount,size={size}", self.data(name)], capture_output=True).returncode == 0:
                return
        raise RuntimeError(f"cannot resize the disk of {name}")

    def copy_disk(self, name):
        copy = self.folder / f"{name}.old"
        shutil.rmtree(copy, ignore_errors=True)
        self.signal(signal.SIGSTOP, name)
        time.sleep(0.1)
        shell("cp", "-a", self.data(name), copy)
        self.signal(signal.SIGCONT, name)

    def replace_disk(self, name, old):
        shell("find", self.data(name), "-mindepth", "1", "-delete")
        if old:
            shell("cp", "-a", f"{self.folder / name}.old/.", self.data(name))

    def corrupt_disk(self, name, random, cut=True):
        """Flips bytes in some files, and cuts one short. Returns their names. The node is stopped or paused."""
        files = sorted(path for path in self.data(name).iterdir() if path.is_file() and path.stat().st_size)
        chosen = random.sample(files, min(len(files), 10)) + sorted(files, key=lambda path: path.stat().st_mtime)[-2:]
        for path in chosen:
            content = bytearray(path.read_bytes())
            used = len(content.rstrip(b"\0"))
            for _ in range(min(used, random.randint(1, 8))):
                content[random.randrange(used)] ^= 0xFF
            path.write_bytes(content)
        if cut:
            os.truncate(chosen[0], chosen[0].stat().st_size // 2)
        return [path.name for path in chosen]

    # Network

    def ports(self, name):
        return self.nodes[name]["ports"] + ([self.mqtt[name]] if name in self.mqtt else [])

    def nft(self, *lines):
        shell("nft", "-f", "-", input="\n".join(lines), text=True)

    @contextlib.contextmanager
    def dropping(self, pairs, action="drop"):
        """Silently drops every packet from the first of each pair to the second, or applies another action of nft's."""
        rules = [
            f"add rule inet check cut meta l4proto tcp ct mark {self.group[caller]} ct direction {direction} "
            f"ct original proto-dst {{ {', '.join(map(str, self.ports(called)))} }} {action}"
            for source, target in pairs
            for caller, called, direction in ((source, target, "original"), (target, source, "reply"))
            if called not in ("clients", *self.gateways) and caller != called
        ]
        began = now()
        self.change_cuts(self.cuts.append, rules)
        yield
        self.change_cuts(self.cuts.remove, rules)
        self.diary.note("cut", began=began, pairs=pairs)

    def change_cuts(self, change, rules):
        with self.lock:
            change(rules)
            self.nft("flush chain inet check cut", *(rule for cut in self.cuts for rule in cut))
