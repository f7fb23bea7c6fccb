"""Runs each case in namespaces of its own, and holds its verdict against expected-failures.txt. Start it through `run`.

A family is a folder whose cases.py has CASES, by name, and SECONDS, the time that each may take. A case is given an empty
folder. It returns whether the behaviour was correct, and what it saw.

A name that ends in @newer or @latest stands for the same cases with other releases of Java's and Go's clients.
"""

import faulthandler
import importlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
FAMILIES = sorted(path.parent.name for path in HERE.glob("*/cases.py"))
CORES_PER_CASE = 2
# These put a full load on the disk and write gigabytes, so few of them run at once.
LARGE = ("sizes/", "limits/", "metadata/fleet-comes-online", "backup/wide-site", "archive/feeds-take-turns", "transactions/java-bills", "transactions/go-bills", "hangs/overload-on-one-core", "hangs/catch-up-beside-publishes", "hangs/takeover-beside-publishes", "hangs/many-topics")
JVM_FILES = "/tmp/hsperfdata_root"

Expectation = namedtuple("Expectation", "is_certain message")


def expected_failures():
    lines = (HERE / "expected-failures.txt").read_text().splitlines()
    rows = [line.split(None, 2) for line in lines if line and not line.startswith("#")]
    return {name: Expectation({"always": True, "by-chance": False}[how], re.compile(message)) for name, how, message in rows}


def cases_of_ci():
    return [line for line in (HERE / "ci.txt").read_text().splitlines() if line and not line.startswith("#")]


def expectation(name, expected):
    """Another release of a client may have mended a fault that the tested one has, or have one of its own."""
    case, _, clients = name.partition("@")
    listed = expected.get(f"{case}@newer" if clients else case)
    inherited = expected.get(case) or listed
    return listed if listed and clients != "latest" else inherited and inherited._replace(is_certain=False)


def programs_for(clients):
    programs = os.environ["PROGRAMS"] + (f"-{clients}" if clients else "")
    return {"PROGRAMS": programs, "CLASSPATH": f"{programs}/jars/*:{programs}/classes"}


def judge(verdict, seen, expected):
    """Whether the suite passes with this verdict, and the word for it."""
    if expected is None:
        return (True, "ok") if verdict == "correct" else (False, "FAILED" if verdict == "broken" else "ERROR")
    if verdict == "broken":
        return (True, "known issue") if expected.message.search(seen) else (False, "FAILED IN ANOTHER WAY")
    if expected.is_certain:
        return False, "PASSED, BUT IS LISTED AS FAILING" if verdict == "correct" else "ERROR"
    return (False, "ERROR") if verdict == "error" else (True, "missed by chance")


def family_of(name):
    """Families have modules of equal names, so a process loads only one."""
    sys.path[:1] = [str(HERE / name), str(HERE / "common")]
    return importlib.import_module("cases")


def be_the_case(name, folder):
    """This is the first process of its namespace, so everything that the case starts ends with it."""
    family, _, case = name.partition("/")
    family = family_of(family)
    from harness import NotSetUp

    def conclude(verdict, seen):
        (folder / "verdict").write_text(json.dumps([verdict, " ".join(seen.split())]))
        os._exit(0)  # A stock client's threads may never end.

    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # Each JVM locks a file here that is named after its process ID, and complains on its output if another case's JVM has that ID.
    os.makedirs(JVM_FILES, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", JVM_FILES], check=True)
    signal.signal(signal.SIGALRM, lambda *_: conclude("error", f"it has not finished after {family.SECONDS} s"))
    signal.alarm(family.SECONDS)
    faulthandler.dump_traceback_later(family.SECONDS + 5)
    try:
        is_correct, seen = family.CASES[case](folder / "work")
        conclude("correct" if is_correct else "broken", seen)
    except NotSetUp as complaint:
        conclude("not set up", str(complaint))
    except Exception as error:
        traceback.print_exc()
        conclude("error", repr(error))


def run_apart(name, seconds, expected):
    folder, began = Path(tempfile.mkdtemp(prefix=f"ledgerline-{name.replace('/', '-')}-")), time.monotonic()
    (folder / "work").mkdir()
    # The timeout ends a case that is stuck where its own alarm cannot reach it, as in a client's native code.
    apart = ["timeout", "--signal=KILL", str(seconds + 10), "unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    with open(folder / "log", "w") as log:
        case, _, clients = name.partition("@")
        command = [*apart, sys.executable, __file__, "--here", case, folder]
        environment = {**os.environ, **programs_for(clients), "TMPDIR": folder / "work"}
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
    if (folder / "verdict").exists():
        verdict, seen = json.loads((folder / "verdict").read_text())
    else:
        verdict, seen = "error", f"it gave no verdict, and its log ends with {(folder / 'log').read_text(errors='replace')[-1500:]}"
    passes, word = judge(verdict, seen, expected)
    is_kept = not passes or os.environ.get("KEEP")
    if not os.environ.get("KEEP"):
        for doomed in [*folder.glob("**/data")] if is_kept else [folder]:
            shutil.rmtree(doomed, ignore_errors=True)
    logs = f" The logs are in {folder}." if is_kept else ""
    print(f"{word}: {name} ({time.monotonic() - began:.0f} s): {seen}.{logs}", flush=True)
    return passes


def every_case():
    """The time that each case may take, by its full name."""
    listings = {family: subprocess.check_output([sys.executable, __file__, "--list", family]) for family in FAMILIES}
    return {f"{family}/{case}": seconds for family, listing in listings.items() for case, seconds in json.loads(listing).items()}


def main(words):
    cases, expected = every_case(), expected_failures()
    lists = {"--open": list(expected), "--ci": cases_of_ci()}
    bare = lambda word: re.sub("@(newer|latest)$", "", word)
    if unknown := [word for word in [*words, *expected, *lists["--ci"]] if bare(word) not in (*lists, *FAMILIES, *cases)]:
        sys.exit(f"There is no case {unknown[0]}. The cases are: {' '.join(cases)}")
    if failing := [name for name in lists["--ci"] if expectation(name, expected) or bare(name) not in cases]:
        sys.exit(f"ci.txt may list only single cases that are expected to pass, and {failing[0]} is none.")
    of_cases = lambda word: [name + word[len(bare(word)) :] for name in cases if bare(word) in (name, name.partition("/")[0])]
    names = list(dict.fromkeys(name for word in words or [*FAMILIES, "--ci"] for name in lists.get(word) or of_cases(word)))
    if os.environ.get("CONTROL") == "1":
        expected = {}
    jobs = int(os.environ.get("JOBS", max(2, len(os.sched_getaffinity(0)) // CORES_PER_CASE)))
    with ThreadPoolExecutor(jobs) as usual, ThreadPoolExecutor(max(1, jobs // 8)) as large:
        pool = lambda name: large if name.startswith(LARGE) else usual
        runs = [pool(name).submit(run_apart, name, cases[bare(name)], expectation(name, expected)) for name in names]
        passes = [run.result() for run in runs]
    print(f"Cases: {sum(passes)} passed, {len(passes) - sum(passes)} failed")
    return not all(passes)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--here"]:
        be_the_case(sys.argv[2], Path(sys.argv[3]))
    elif sys.argv[1:2] == ["--list"]:
        family = family_of(sys.argv[2])
        print(json.dumps(dict.fromkeys(family.CASES, family.SECONDS)))
    else:
        sys.exit(main(sys.argv[1:]))
