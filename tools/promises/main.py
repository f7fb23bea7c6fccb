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
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

import checks
import faults
import record
from verdicts import FAILING, FAILING_ANSWERS, exit_status, has_failed, summary

HERE = Path(__file__).resolve().parent
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def promises():
    """Each number, with the checks and the faults that LIST.md's last column names for it."""
    for number, how in re.findall(r"^\| ([BD]\d+) \|.*\| (.*) \|$", (HERE / "LIST.md").read_text(), re.MULTILINE):
        names = [name for name in re.findall(r"`([a-z-]+)`", how)]
        assert set(names) <= set(checks.CHECKS), f"LIST.md names a check for {number} that does not exist"
        yield number, names, re.findall(r"\*([a-z0-9-]+)\*", how)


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


def play(binary, folder, scenario, seed, seconds, earlier=None):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    first = os.path.abspath(earlier) if scenario == "upgrade" else binary
    command = [*NAMESPACES, sys.executable, HERE / "run.py", first, folder, scenario, str(seed), str(seconds)]
    try:
        return subprocess.run(command, timeout=2 * seconds + 900, stdin=subprocess.DEVNULL, env=dict(os.environ, LEDGERLINE=binary)).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def report(runs, failing):
    """Prints what has an excuse, then what has none, and then each promise's verdict."""
    verdicts, excused = Counter(), defaultdict(Counter)
    for name, run in product(checks.CHECKS, runs):
        for excuse, count in run["checks"][name]["excuses"].items():
            excused[excuse][name] += count
    for excuse, counts in sorted(excused.items()):
        print(f"Excused, as {excuse}: {', '.join(f'{name} {count}' for name, count in counts.items())}")
    for kind, name, run in product(("slow", "wrong"), checks.CHECKS, runs):
        if count := run["checks"][name]["counts"][kind]:
            verb = "FAILS" if kind in failing else "is slow"
            print(f"{name} {verb} {count} times in {run['run']}, first {run['checks'][name][kind][0]['text'][:400]}")
    for number, names, under in promises():
        relevant = [run for run in runs if not under or any(fault.startswith(tuple(under)) for fault in run["faults"])]
        is_to_blame = lambda finding: not under or finding["faults"] is None or any(name.startswith(tuple(under)) for name in finding["faults"])
        found = lambda name, *kinds: [run["run"] for run in relevant if any(is_to_blame(f) for kind in kinds for f in run["checks"][name][kind])]
        cases = {name: sum(run["checks"][name]["cases"] for run in relevant) for name in names}
        for verdict, kinds in ("BROKEN", failing), ("slow", ["slow"]), ("excused", ["excused"]):
            if detail := "; ".join(f"{name} in {', '.join(where)}" for name in names if (where := found(name, *kinds))):
                break
        else:
            verdict = "not checked" if not names else "held" if any(cases.values()) else "not exercised"
            detail = ", ".join(f"{name} {count:,}" for name, count in cases.items())
        verdicts[verdict] += 1
        print(f"{number:4} {verdict:14} {detail}".rstrip())
    total = lambda key: sum(run[key] for run in runs)
    print(f"{len(runs)} runs, {sum(sum(run['faults'].values()) for run in runs)} faults, {total('acknowledged'):,} acknowledged, {total('delivered'):,} delivered")
    print(", ".join(f"{verdicts[verdict]} {verdict}" for verdict in ("held", "BROKEN", "slow", "excused", "not exercised", "not checked")))


def main():
    if sys.argv[1:2] == ["--judge-one"]:
        return judge(sys.argv[2])
    parser = argparse.ArgumentParser(prog="check", description=__doc__)
    parser.add_argument("binary", nargs="?", metavar="PATH_TO_LEDGERLINE")
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"{', '.join(faults.SCENARIOS)}, or faults joined by +. By default all")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 1_000_000))
    parser.add_argument("--minutes", type=float, default=2, help="for how long each scenario deals faults (2)")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="how many scenarios run at once (one for three cores)")
    parser.add_argument("--earlier", metavar="PATH", help="the last release, on which the scenario upgrade begins")
    parser.add_argument("--answers-only", action="store_true", help="report long waits, but do not fail for them")
    parser.add_argument("--keep", action="store_true", help="keep the records of runs that pass too")
    parser.add_argument("--judge", nargs="+", metavar="RECORD", type=Path, help="judge these records again, and run nothing")
    parser.add_argument("--self-test", action="store_true", help="show that every check can fail")
    options = parser.parse_intermixed_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    records, began = Path(os.environ["RECORDS"]), time.monotonic()
    failing = FAILING_ANSWERS if options.answers_only else FAILING

    def one(scenario):
        folder = records / f"{scenario.replace('+', '_')}-{options.seed}"  # In a bucket's URL, a plus would be a space.
        findings = play(os.path.abspath(options.binary), folder, scenario, options.seed, options.minutes * 60, options.earlier) and findings_of(folder)
        is_clean = findings and not has_failed(findings, failing)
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
    left_out = ["self-test"] if options.earlier else ["self-test", "upgrade"]
    if "upgrade" in options.scenarios and not options.earlier:
        parser.error("the scenario upgrade needs --earlier")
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
            runs = list(pool.map(one, options.scenarios or [name for name in faults.SCENARIOS if name not in left_out]))
    report([run for run in runs if run], failing)
    print(f"{time.monotonic() - began:.0f} s")
    return exit_status(runs, failing)


if __name__ == "__main__":
    sys.exit(main())
