"""shrink.py REPORT: prints a report of `bench --json` with its timeline's buckets rounded up to 4%, so that a fleet's reports are small."""

import collections
import json
import math
import sys
from pathlib import Path

BUCKET_GROWTH = 1.04


def main(path: str) -> None:
    report = json.loads(Path(path).read_text())
    for second in report["timeline"]:
        for kind, value in second.items():
            if isinstance(value, dict) and "buckets" in value:
                coarse: collections.Counter[int] = collections.Counter()
                for micros, count in value["buckets"]:
                    coarse[math.ceil(math.log(max(micros, 200), BUCKET_GROWTH))] += count
                second[kind] = sorted(coarse.items())
    for key in ("steps", "overall", "by_step"):
        report.pop(key, None)
    json.dump(report, sys.stdout, separators=(",", ":"))


if __name__ == "__main__":
    main(sys.argv[1])
