"""The gateway's rivals, for journal/gateway.md: their stalls under idle consumers, and every route's CPU time."""

import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

SHIPPED = Path(__file__).resolve().parents[3] / "deploy/haproxy.cfg"
CENSUS_PORT = 7900


def stand_by(own, watched):
    """Runs on each broker's machine. It tells its neighbour who its clients are, and answers for that one's address when it dies."""

    def tell():
        server = socket.create_server((own, CENSUS_PORT))
        while True:
            with server.accept()[0] as caller:
                caller.sendall(subprocess.check_output("ss -Htn state established sport ge :7000 and sport le :7009".split()))

    threading.Thread(target=tell, daemon=True).start()
    census, misses = None, 0
    while misses < 3 or census is None:
        try:
            with socket.create_connection((watched, CENSUS_PORT), 0.25) as caller:
                census, misses = caller.makefile().read(), 0
            time.sleep(0.25)
        except OSError:
            misses += 1
    # This is the hook. A cloud needs a call to its API instead.
    subprocess.run(["ip", "address", "add", f"{watched}/32", "dev", "eth0"], check=True)
    subprocess.Popen(["arping", "-q", "-U", "-c", "2", "-I", "eth0", watched])
    time.sleep(0.05)
    calls = []
    for line in census.splitlines():
        (dead, port), (client, its_port) = (end.split(":") for end in line.split()[2:4])
        calls.append(call := socket.socket())
        call.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        call.setblocking(False)
        call.bind((dead, int(port)))
        call.connect_ex((client, int(its_port)))
    threading.Event().wait()


@contextlib.contextmanager
def route(folder, name):
    """Yields a running site whose `url` takes that route, and whose `between` are the processes that serve it."""
    from harness import PROCESSES
    from machines import BROKERS, GATEWAY, Site

    with Site(folder, f"gateway:kernel={str(name == 'kernel').lower()}", is_secured=False, shards=96) as site:
        site.between, config = [], None
        head = "defaults\n mode tcp\n timeout connect 1s\n timeout client 10m\n timeout server 10m\n option httpchk GET /ready\n"
        checks = "check port 7009 inter 250ms fastinter 1ms fall 3 on-marked-down shutdown-sessions"
        lookups = "listen lookups\n bind :6650\n" + "".join(f" server {it} {it}:7000 {checks}\n" for it in BROKERS)
        if name == "address":
            config = head + lookups
            for index, own in enumerate(BROKERS):
                site.nodes[f"broker-{index}"]["command"] += ["--listen", f"{own}:7000", "--http", f"{own}:7009"]
            for own, watched in zip(BROKERS, BROKERS[1:] + BROKERS[:1]):
                site.between.append(PROCESSES.start([*site.machines[own].prefix, sys.executable, __file__, own, watched]))
        elif name == "splice":
            config = head + " option splice-request\n option splice-response\n" + lookups
            for index, broker in enumerate(BROKERS):
                site.nodes[f"broker-{index}"]["command"] += ["--advertise", f"{GATEWAY}:{8000 + 10 * index}"]
                config += "".join(f"listen l{index}{lane}\n bind :{8000 + 10 * index + lane}\n server it {broker}:{7000 + lane} {checks}\n" for lane in (0, 1))
        elif name == "doors":
            config = re.sub(r"(?m)^ *(default-server check-ssl|server \S+-dns).*\n", "", SHIPPED.read_text())
            config = re.sub(r"broker(\d):6650", lambda found: f"{BROKERS[int(found[1]) - 1]}:7008", config)
        if config:
            (folder / "haproxy.cfg").write_text(config)
            command = [*site.machines[GATEWAY].prefix, "haproxy", "-db", "-n", 3300, "-f", folder / "haproxy.cfg"]
            site.between.append(PROCESSES.start(command, stderr=subprocess.DEVNULL))
            site.url = f"pulsar://{GATEWAY}:6650"
        site.up("meta", "storage", "broker")
        if name in ("kernel", "relay"):
            site.up("gateway")
            site.between.append(site.running["gateway-0"])
        elif name == "direct":
            site.url = "pulsar://" + ",".join(f"{it}:7000" for it in BROKERS)
        time.sleep(2)
        yield site


def cpu_seconds(processes):
    """A packet's way through the kernel counts for the process that has sent it."""
    return sum(int(task.read_text().split()[0]) for it in processes for task in Path(f"/proc/{it.pid}/task").glob("*/schedstat")) / 1e9


def cost(folder, name, rate=int(os.environ.get("RATE", 30_000)), seconds=8):
    from harness import PROCESSES
    from machines import CLIENT

    with route(folder, name) as site:
        flags = f"--topics 1200 --producers 2400 --socket-each --mix-subscriptions --rate {rate} --warmup 0 --duration {seconds + 8} --threads 4"
        command = [*site.machines[CLIENT].prefix, os.environ["LEDGERLINE"], "bench", "--url", site.url, *flags.split()]
        bench = PROCESSES.start(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        groups = {role: [site.running[it] for it in site.names(role)] for role in ("broker", "storage")} | {"between": site.between, "clients": [bench]}
        used = lambda: [cpu_seconds(group) for group in groups.values()]
        time.sleep(6)
        before = used()
        time.sleep(seconds)
        micros = {group: round((late - early) * 1e6 / rate / seconds, 1) for group, early, late in zip(groups, before, used())}
        said = bench.communicate()[0]
        return bench.returncode == 0, f"{json.dumps(micros)} all {sum(micros.values()):.1f} us a message; {said[-400:] * bool(bench.returncode)}"


def stalls(folder, name):
    import cases

    with route(folder, name) as site:
        return cases.idle_stalls_under(site, cases.lose_power)


ROUTES = ("direct", "address", "kernel", "relay", "splice", "doors")
CASES = {f"{what.__name__}-{name}": lambda folder, what=what, name=name: what(folder, name) for what in (cost, stalls) for name in ROUTES}

if __name__ == "__main__":
    stand_by(*sys.argv[1:])
