"""Plays scenarios against a real cluster, checks their records, and prints a verdict for each promise of LIST.md."""

import argparse
import gc
import json
import os
import random
import re
import resource
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checks
import faults
import record

HERE = Path(__file__).resolve().parent
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def promises():
    """Each number, with the checks and the faults that LIST.md's last column names for it."""
    for number, how in re.findall(r"^\| ([BD]\d+) \|.*\| (.*) \|$", (HERE / "LIST.md").read_text(), re.MULTILINE):
        names = [name for name in re.findall(r"`([a-z-]+)`", how)]
        assert set(names) <= set(checks.CHECKS), f"LIST.md names a check for {number} that does not exist"
        yield number, names, re.findall(r"\*([a-z0-9-]+)\*", how)


def summary(judge):
    broken, by_clients = ([finding for finding in judge.broken if bool(finding["client"]) == is_theirs] for is_theirs in (False, True))
    return dict(cases=judge.cases, worst=judge.worst, count=len(broken), broken=broken[:200], by_clients=by_clients[:200])


def judge(folder):
    """Writes a record's `findings.json`."""
    gc.disable()
    r = record.Record(record.load(folder))
    assert r.wire[-1].get("missed") == 0, "the tap missed packets"
    judged = {name: checks.run(r, name) for name in checks.CHECKS}
    findings = dict(
        run=Path(folder).name, acknowledged=len(r.receipts), delivered=len(r.by_kind["got"]), began=r.phases["load"],
        faults=Counter(event["name"] for event in r.noted("fault")),
        checks={name: summary(judge) for name, judge in judged.items()},
    )
    Path(folder, "findings.json").write_text(json.dumps(findings, indent=1))


def findings_of(folder):
    """A record takes some gigabytes of memory, which a process of its own gives back."""
    if subprocess.run([sys.executable, __file__, "--judge-one", folder]).returncode == 0:
        return json.loads((folder / "findings.json").read_text())


def play(binary, folder, scenario, seed, seconds):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [*NAMESPACES, sys.executable, HERE / "run.py", binary, folder, scenario, str(seed), str(seconds)]
    try:
        return subprocess.run(command, timeout=seconds + 900, stdin=subprocess.DEVNULL).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def report(runs):
    """Prints the verdicts, and returns how many promises got each."""
    verdicts = Counter()
    for name in checks.CHECKS:
        for run in runs:
            if count := run["checks"][name]["count"]:
                print(f"{name} fails {count} times in {run['run']}, first {run['checks'][name]['broken'][0]['text'][:400]}")
            for finding in run["checks"][name]["by_clients"][:1]:
                print(f"{name} meets a client's own bug in {run['run']}, {finding['text'][:400]}: {finding['client']}")
    for number, names, under in promises():
        relevant = [run for run in runs if not under or any(fault.startswith(tuple(under)) for fault in run["faults"])]
        is_to_blame = lambda finding: not under or finding["faults"] is None or any(name.startswith(tuple(under)) for name in finding["faults"])
        failing = {name: [run["run"] for run in relevant if any(map(is_to_blame, run["checks"][name]["broken"]))] for name in names}
        cases = {name: sum(run["checks"][name]["cases"] for run in relevant) for name in names}
        if any(failing.values()):
            verdict, detail = "BROKEN", "; ".join(f"{name} in {', '.join(where)}" for name, where in failing.items() if where)
        elif theirs := [name for name in names if any(run["checks"][name]["by_clients"] for run in relevant)]:
            verdict, detail = "client bug", f"the cluster did its part, but see {', '.join(theirs)} above"
        else:
            verdict = "not checked" if not names else "held" if any(cases.values()) else "not exercised"
            detail = ", ".join(f"{name} {count:,}" for name, count in cases.items())
        verdicts[verdict] += 1
        print(f"{number:4} {verdict:14} {detail}".rstrip())
    total = lambda key: sum(run[key] for run in runs)
    print(f"{len(runs)} runs, {sum(sum(run['faults'].values()) for run in runs)} faults, {total('acknowledged'):,} acknowledged, {total('delivered'):,} delivered")
    print(", ".join(f"{verdicts[verdict]} {verdict}" for verdict in ("held", "BROKEN", "client bug", "not exercised", "not checked")))
    return verdicts


def main():
    if sys.argv[1:2] == ["--judge-one"]:
        return judge(sys.argv[2])
    parser = argparse.ArgumentParser(prog="check", description=__doc__)
    parser.add_argument("binary", nargs="?", metavar="PATH_TO_LEDGERLINE")
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"{', '.join(faults.SCENARIOS)}, or faults joined by +. By default all")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 1_000_000))
    parser.add_argument("--minutes", type=float, default=2, help="for how long each scenario deals faults (2)")
    parser.add_argument("--jobs", type=int, default=4, help="how many scenarios run at once, on about two cores each (4)")
    parser.add_argument("--keep", action="store_true", help="keep the records of runs that pass too")
    parser.add_argument("--judge", nargs="+", metavar="RECORD", type=Path, help="judge these records again, and run nothing")
    parser.add_argument("--self-test", action="store_true", help="show that every check can fail")
    options = parser.parse_intermixed_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    records, began = Path(os.environ["RECORDS"]), time.monotonic()

    def one(scenario):
        folder = records / f"{scenario}-{options.seed}"
        findings = play(os.path.abspath(options.binary), folder, scenario, options.seed, options.minutes * 60) and findings_of(folder)
        is_clean = findings and not any(check["count"] or check["by_clients"] for check in findings["checks"].values())
        print(f"{folder.name} {'passed' if is_clean else 'FAILED' if findings else 'ERROR: no verdict'}; see {folder}", flush=True)
        if is_clean and not options.keep:
            for path in folder.iterdir():
                if path.name != "findings.json":
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
        else:
            subprocess.run(["gzip", "-1", *folder.glob("*.jsonl"), *folder.glob("*.syncs"), *folder.glob("logs/*.log")])
        return findings

    if not options.judge and not (options.binary and os.access(options.binary, os.X_OK) and shutil.which("etcd")):
        parser.error("it needs the path of ledgerline, and etcd on PATH")
    for scenario in options.scenarios:
        if scenario not in faults.SCENARIOS and not set(scenario.split("+")) <= faults.NAMES:
            parser.error(f"{scenario} is no scenario. The faults are {', '.join(sorted(faults.NAMES))}")
    if options.self_test:
        import selftest

        folder = options.judge[0] if options.judge else records / "self-test"
        assert options.judge or play(os.path.abspath(options.binary), folder, "self-test", 1, 0), "the run failed"
        return selftest.main(folder, options.jobs)
    with ThreadPoolExecutor(options.jobs) as pool:
        if options.judge:
            again = lambda folder: findings_of(folder) if (folder / "plan.json").exists() else json.loads((folder / "findings.json").read_text())
            runs = list(pool.map(again, options.judge))
        else:
            print(f"seed {options.seed}", flush=True)
            runs = list(pool.map(one, options.scenarios or [name for name in faults.SCENARIOS if name != "self-test"]))
    verdicts = report([run for run in runs if run])
    print(f"{time.monotonic() - began:.0f} s")
    return 1 if verdicts["BROKEN"] else 2 if not all(runs) else 3 if verdicts["client bug"] else 0


if __name__ == "__main__":
    sys.exit(main())
