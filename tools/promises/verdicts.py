"""From a run's findings to the exit status. A finding is `excused`, or else `slow` if it is a long wait, or else `wrong`."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from checks import Judge

Findings = dict[str, Any]

FAILING, FAILING_ANSWERS = ("wrong", "slow"), ("wrong",)
# Of each kind and check. The others are only counted.
KEPT_MAX = 200


def summary(judge: Judge) -> Findings:
    kinds: dict[str, list[Findings]] = {"wrong": [], "slow": [], "excused": []}
    for finding in judge.broken:
        kinds["excused" if finding["excuse"] else "wrong" if finding["faults"] is None else "slow"].append(finding)
    excuses = Counter(finding["excuse"] for finding in kinds["excused"])
    counts = {kind: len(found) for kind, found in kinds.items()}
    kept = {kind: found[:KEPT_MAX] for kind, found in kinds.items()}
    return {"cases": judge.cases, "worst": judge.worst, "counts": counts, "excuses": excuses, **kept}


def has_failed(run: Findings, failing: Sequence[str]) -> bool:
    return any(check["counts"][kind] for check in run["checks"].values() for kind in failing)


def exit_status(runs: Sequence[Findings | None], failing: Sequence[str]) -> int:
    """It goes by the findings, so that even one which breaks no numbered promise fails the check. `None` gave no verdict."""
    return 1 if any(run and has_failed(run, failing) for run in runs) else 0 if all(runs) else 2
