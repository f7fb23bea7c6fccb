"""What the machines of one run recorded, as `unpack` lays it out. Seconds count from the start of the load."""

import collections
import datetime
import itertools
import json
import re
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from shrink import BUCKET_GROWTH

Json = dict[str, Any]


def quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))] if values else 0


class Latency(NamedTuple):
    """How many requests were completed, and their times in ms."""

    completed: int
    p50: float
    p99: float
    p999: float
    longest: float

    def __str__(self) -> str:
        return f"{self.p50:.1f}/{self.p99:.1f}/{self.p999:.1f}/{self.longest:.0f}"


class Echo(NamedTuple):
    second: float
    both_hops: float
    second_hop: float


class Machine:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.name = folder.name
        processor, cores, _, start = self.lines("machine")
        self.processor, self.cores, self.start = processor.partition(": ")[2], int(cores), int(start)

    def lines(self, file: str) -> list[str]:
        path = self.folder / file
        return path.read_text(errors="replace").splitlines() if path.exists() else []

    @cached_property
    def samples(self) -> dict[int, dict[str, float]]:
        # The sampler is killed, so its last line may be cut short.
        return {round(row["t"]) - self.start: row for row in (json.loads(line) for line in self.lines("samples") if line.endswith("}"))}

    def bench(self, load: str) -> Json:
        """A load generator's report, which is empty if it wrote none."""
        return json.loads("".join(self.lines(f"{load}.small")) or "{}")

    def gain(self, key: str, start: int, end: int) -> float:
        """A counter's growth, across restarts."""
        values = [self.samples[second][key] for second in range(start, end + 1) if key in self.samples.get(second, {})]
        return sum(max(0, after - before) for before, after in itertools.pairwise(values))

    def rate(self, key: str, start: int, end: int) -> float:
        return self.gain(key, start, end) / (end - start)

    def last_growth(self, key: str) -> int:
        """The last second in which a counter grew."""
        values = [(second, row[key]) for second, row in sorted(self.samples.items()) if key in row]
        return max((second for (_, before), (second, after) in itertools.pairwise(values) if after > before), default=0)

    def level(self, key: str, at: int) -> float:
        return next((self.samples[second][key] for second in range(at, at - 3, -1) if key in self.samples.get(second, {})), 0)

    def log(self) -> Iterator[tuple[float, str]]:
        for line in self.lines("log"):
            if re.match(r"20\d\d-", line):
                yield datetime.datetime.fromisoformat(line[:26] + "+00:00").timestamp() - self.start, line[28:]

    def profiles(self, start: int, end: int) -> list[Json]:
        return [json.loads(path.read_text()) for path in self.folder.glob("*.profile") if start <= int(path.stem) - self.start < end]


class Run:
    def __init__(self, folder: Path) -> None:
        self.machines = [Machine(path) for path in sorted(folder.glob("*-[0-9]*"))]
        self.choose("bench")

    def choose(self, load: str) -> None:
        self.benches: list[Json] = [bench for client in self.of("client") if (bench := client.bench(load))]

    def of(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.name.startswith(role)]

    @cached_property
    def echoes(self) -> list[Echo]:
        rows = ((client, line.split()) for client in self.of("client") for line in client.lines("echo"))
        return [Echo(float(row[0]) - client.start, float(row[2]), float(row[3])) for client, row in rows if len(row) == 4]

    def total(self, role: str, key: str, start: int, end: int) -> float:
        return sum(machine.gain(key, start, end) for machine in self.of(role))

    def keys(self, role: str, prefix: str) -> list[str]:
        rows = (row for machine in self.of(role) for row in list(machine.samples.values())[::10])
        return sorted({key for row in rows for key in row if key.startswith(prefix)})

    def histogram(self, role: str, name: str, start: int, end: int) -> str:
        """The bounds, in ms, of the buckets that hold the servers' p50, p99 and p99.9."""
        rows = sorted((float(key.split('"')[1]), self.total(role, key, start, end)) for key in self.keys(role, name + "_bucket"))
        bounds = (next((bound for bound, count in rows if count >= share * rows[-1][1]), 0) for share in (0.5, 0.99, 0.999))
        return "/".join(f"{bound * 1000:g}" for bound in bounds)


def latency(benches: Iterable[Json], kind: str, start: int, end: int) -> Latency:
    """The requests of this kind that were completed in these seconds."""
    buckets: collections.Counter[int] = collections.Counter()
    for bench in benches:
        for second in bench["timeline"][max(0, start) : max(0, end)]:
            buckets.update(dict(second[kind]))
    steps = sorted(buckets)
    seen = list(itertools.accumulate(buckets[step] for step in steps))

    def at(share: float) -> float:
        return next((BUCKET_GROWTH**step / 1000 for step, count in zip(steps, seen, strict=True) if count >= share * seen[-1]), 0)

    return Latency(buckets.total(), at(0.5), at(0.99), at(0.999), at(1))
