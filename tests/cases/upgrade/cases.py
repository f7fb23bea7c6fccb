"""Directories that earlier builds really wrote must open, whole and under the same IDs. write_fixtures.py says what they hold."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import billing
import history
import protocols
import rolling
import way_back
from deployment import PORT, SMALL, Deployment, Wrong, call, eventually, expect

SECONDS = 600
FIXTURES = Path(__file__).resolve().parents[2] / "fixtures"
# The folders whose clusters need an upgrade, and those that open as they are.
EARLIER, PRESENT = ["e6206ed", "dafac1f"], ["format-3", "shared-chunks", "1ecf8a5c", "level-2"]


def unpack(folder, fixture):
    site = Deployment.unpack(os.environ["LEDGERLINE"], FIXTURES / f"{fixture}.tar.xz", folder / "site")
    return site, json.loads((site.folder / "record.json").read_text())


def files(site):
    return {path: path.read_bytes() for path in site.folder.glob("*/data/**/*") if path.is_file()}


def check_twice(site, record):
    """The second time it has the new build's entries and acks too, and has crashed."""
    for _ in range(2):
        site.start(*["--binary", "this"] * bool(site.manifest))
        (protocols if "orders" in record else billing if "fed" in record else history).check(site, record)
        if site.manifest:
            expect(site.etcd_releases() <= {"3.6", "3.7"}, f"etcd is at {site.etcd_releases()}")
            eventually(lambda: site.attempt("cluster", "verify")[0], "`cluster verify` passes")
        site.kill()
    return f"{sum(map(len, record['messages'].values()))} messages are there, with their IDs and all else that was recorded"


def opens(folder, fixture):
    site, record = unpack(folder, fixture)
    if site.manifest and fixture.split("/")[0] in EARLIER:
        before = files(site)
        started, printed = site.attempt("cluster", "up", "--binary", "this")
        expect(not started and "ledgerline cluster upgrade --dir" in printed, f"before the upgrade it says: {printed}")
        site.run("cluster", "down")
        expect(files(site) == before, "a member that was refused has changed its directory")
        site.run("cluster", "upgrade")
    return check_twice(site, record)


def bucket_is_restored(folder, fixture):
    """All that is left of the cluster is its bucket."""
    site, record = unpack(folder, fixture)
    for lost in site.folder.iterdir():
        if lost.name != "bucket":
            shutil.rmtree(lost) if lost.is_dir() else lost.unlink()
    site.run("cluster", "init", "--base-port", PORT, "--meta", 1, "--storage", 3, "--brokers", 1, "--shards", 2, *SMALL, *protocols.flags(site))
    site.start("meta")
    site.run("cluster", "restore", "--from", f"file://{site.folder}/bucket", "--yes")
    return check_twice(site, record)


def standalone_is_killed_at_every_step(folder):
    """Each time it begins afresh, and is killed as it makes one more of its writes durable."""
    kills = 0
    for system_call in ("fsync", "fdatasync", "rename"):
        for nth in itertools.count(1):
            site, record = unpack(folder, "dafac1f/standalone")
            strace = ["strace", "-f", "-o/dev/null", f"-etrace=/^{system_call}", f"-einject=/^{system_call}:signal=KILL:when={nth}"]
            upgrade = subprocess.run([*strace, site.binary, "cluster", "upgrade", "--dir", site.folder], check=False)
            expect(upgrade.returncode in (0, -signal.SIGKILL), f"the upgrade ends with {upgrade.returncode}")
            site.start()
            history.check(site, record)
            site.kill()
            if upgrade.returncode == 0:
                break
            kills += 1
    expect(kills > 10, f"it was killed only {kills} times")
    return f"all is there after each of {kills} kills"


def cluster_is_killed_again_and_again(folder):
    """Each run gets a little longer than the one before, until one ends by itself."""
    site, record = unpack(folder, "dafac1f/cluster")
    for kills in itertools.count():
        upgrade = subprocess.Popen([site.binary, "cluster", "upgrade", "--dir", site.folder], stderr=subprocess.PIPE, text=True)
        time.sleep(0.01 * 1.2**kills)
        upgrade.kill()
        if (complaint := upgrade.communicate()[1]) or upgrade.returncode != -signal.SIGKILL:
            expect(upgrade.returncode == 0, f"after {kills} kills it says: {complaint}")
            return f"after {kills} kills, {check_twice(site, record)}"
    return None


def separate_machines(folder):
    """The members are started one after another, by their own commands."""
    site, record = unpack(folder, "e6206ed/cluster")
    members = []
    for node in site.nodes("meta"):
        members.append(subprocess.Popen([site.binary, *node["command"][1:], "--upgrade"]))
        eventually(lambda node=node: call("GET", node["ready_url"])[0], f"{node['name']} answers")
    reports = [node["ready_url"].replace("/ready", "/member") for node in site.nodes("meta")]
    eventually(lambda: all('"is_upgraded":true' in call("GET", url)[1] for url in reports), "every member is upgraded")
    site.start("storage", "broker", "--binary", "this")
    history.check(site, record)
    for member in members:
        member.terminate()
        expect(member.wait() == 0, "a member has failed")
    return check_twice(site, record)


def member_is_down(folder):
    """One member's machine is dead. The other two must serve once they are told to, and finish when it returns."""
    site, record = unpack(folder, "dafac1f/cluster")
    *two, absent = site.nodes("meta")
    start = lambda node, *flags: subprocess.Popen([site.binary, *node["command"][1:], "--upgrade", *flags])
    advice = lambda node: re.search(r"--recover ([^`]+)`", call("GET", node["ready_url"])[1])
    for node in two:
        member = start(node)
        eventually(lambda node=node: advice(node), f"{node['name']} says how to go on")
        word = advice(node)[1]
        member.terminate()
        member.wait()
        start(node, "--recover", word)
    eventually(lambda: all(call("GET", node["ready_url"])[0] == 200 for node in two), "two members are ready")
    site.start("storage", "broker", "--binary", "this")
    history.check(site, record)
    start(absent)
    reports = [node["ready_url"].replace("/ready", "/member") for node in site.nodes("meta")]
    eventually(lambda: all('"is_upgraded":true' in call("GET", url)[1] for url in reports), "every member is upgraded")
    return "two members served, and all three were then upgraded"


def undone_and_done_again(folder):
    """The operator puts the backup back, as the manual says. The next upgrade must make another."""
    site, record = unpack(folder, "dafac1f/losses")
    before, member = files(site), Path(site.nodes("meta")[0]["data_dir"])
    for _ in range(2):
        site.run("cluster", "upgrade")
        shutil.rmtree(member / "etcd")
        for kept in (member / "before-upgrade").iterdir():
            kept.replace(member / kept.name)
        expect(files(site) == {path: it for path, it in before.items() if path.suffix != ".tmp"}, "the backup differs")
    site.run("cluster", "upgrade")
    return check_twice(site, record)


def old_etcd_is_gone(folder):
    """Without etcd 3.4, an upgrade is refused if a member's replacement was the last thing that it did, and only then."""
    programs = folder / "programs"
    programs.mkdir()
    for name in "etcd-3.5", "etcd-3.6":
        (programs / name).symlink_to(shutil.which(name))
    binary = shutil.copy(os.environ["LEDGERLINE"], programs)
    for fixture, is_refused in ("dafac1f/losses", False), ("dafac1f/rejoined", True):
        site, record = unpack(folder, fixture)
        before = files(site)
        command = [binary, "cluster", "upgrade", "--dir", site.folder]
        done = subprocess.run(command, env=os.environ | {"PATH": str(programs)}, capture_output=True, text=True, check=False)
        expect(bool(done.returncode) == is_refused, f"for {fixture} it says: {done.stdout}{done.stderr}")
    expect("install etcd 3.4" in done.stderr, f"it says: {done.stderr}")
    expect(files(site) == before, "a member that was refused has changed its directory")
    site.run("cluster", "upgrade")
    return check_twice(site, record)


def what_is_refused(folder):
    """A cluster that runs, and a copy whose settings still name the original."""
    site, _ = unpack(folder, "dafac1f/losses")
    subprocess.run(["cp", "--recursive", "--sparse=always", site.folder, folder / "copy"], check=True)
    before = files(site)
    for command in "upgrade", "up":
        succeeded, printed = Deployment(site.binary, folder / "copy").attempt("cluster", command)
        expect(not succeeded and "copied or moved" in printed and files(site) == before, f"on a copy, {command} says: {printed}")
    site.run("cluster", "upgrade")
    site.start()
    succeeded, printed = site.attempt("cluster", "upgrade")
    expect(not succeeded and "cluster down" in printed, f"on a running cluster it says: {printed}")
    return "both are refused"


def judged(case, *arguments):
    def run(folder):
        try:
            return True, case(folder, *arguments)
        except Wrong as complaint:
            return False, str(complaint)

    return run


OTHERS = [standalone_is_killed_at_every_step, cluster_is_killed_again_and_again, separate_machines, member_is_down, undone_and_done_again]
OTHERS += [old_etcd_is_gone, what_is_refused, rolling.rolls_forward_and_back, rolling.frozen_old_broker_stops, rolling.rebuild_keeps_the_level]
OTHERS += [rolling.standalone_finalizes_itself, rolling.restore_needs_the_points_level]
OTHERS += [way_back.retained_outgrow_the_way_back]
OTHERS += [rolling.wait_misses_no_old_node, rolling.member_goes_back_before_finalize, rolling.mixed_members_found_a_cluster]
OTHERS += [rolling.old_command_cannot_rebuild]
OTHERS += [rolling.early_build_is_mixed_by_mistake]
CASES = {
    **{f"{build}-{kind}": judged(opens, f"{build}/{kind}") for build in EARLIER + PRESENT for kind in ("standalone", "cluster", "losses")},
    "dbfafe4d-transactions": judged(opens, "dbfafe4d/transactions"),
    "level-2-transactions": judged(opens, "level-2/transactions"),
    "1ecf8a5c-archived": judged(opens, "1ecf8a5c/archived"),
    "1ecf8a5c-bucket": judged(bucket_is_restored, "1ecf8a5c/archived"),
    "dafac1f-rejoined": judged(opens, "dafac1f/rejoined"),
    **{case.__name__.replace("_", "-"): judged(case) for case in OTHERS},
}
