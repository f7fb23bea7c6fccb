"""report.py FOLDER [VIEW...]: prints views of one run. Seconds count from the start of the load, and latencies are p50/p99/p99.9 in ms.

summary                        the verdict, the counts and the longest stalls
phases                         when half, 90% and all of the machines had finished each phase
window=FROM..UNTIL             latencies, and what each role's machines used
threads=FROM..UNTIL            what the servers' threads did and waited for, by the profiles that began then
seconds=FROM..UNTIL[/STEP]     throughput, latencies and takeovers over time
each=ROLE,FROM..UNTIL,KEY,...  every machine's rates of these counters, or with a leading @ their levels
shards=FROM..UNTIL             the takeovers
stock                          the stock clients' stalls of over half a second
load=devices                   makes the views that follow show the load of DEVICES
warnings                       the commonest lines of the logs
"""

import collections
import re
import statistics
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

from record import Json, Run, latency, quantile

COUNTERS = {
    "broker": "published_messages delivered_messages turns lane_busy_microseconds rolls takeovers tail_cache_misses",
    "storage": "entries_appended journal_syncs appended_bytes journal_written_bytes",
    "meta": "",
    "client": "",
}
SECONDS_PER_UNIT = {"µs": 1e-6, "ms": 1e-3, "s": 1}


def spread(values: Sequence[float], digits: int = 1) -> str:
    return " ".join(f"{label} {quantile(values, share):.{digits}f}" for label, share in (("half", 0.5), ("90%", 0.9), ("last", 1)))


def mean_and_most(values: Sequence[float], digits: int = 2) -> str:
    return f"{statistics.mean(values):.{digits}f}({max(values):.{digits}f})"


def summary(run: Run) -> None:
    counts = sum((collections.Counter(bench["counts"]) for bench in run.benches), collections.Counter[str]())
    print(f"{sum(bench['verified'] for bench in run.benches)} of {len(run.of('client'))} clients verified every message;", dict(counts))
    for bench in run.benches:
        if not bench["verified"]:
            print("not verified:", bench["violations"], bench["gave_up"])
    for kind in ("publish_stall", "delivery_stall", "slowest_return"):
        print(kind, max((bench[kind] for bench in run.benches), key=lambda stall: stall["seconds"]))
    for machine in run.machines:
        for time, verb, *_ in map(str.split, machine.lines("events")[1:]):
            if verb in ("KILL", "STOP", "CONT", "start"):
                print(f"{float(time) - machine.start:.2f} {machine.name} {verb}")


def last_second(bench: Json, kind: str) -> int:
    return max((second + 1 for second, row in enumerate(bench["timeline"]) if row[kind]), default=0)


def phases(run: Run) -> None:
    print("attached, seconds after a client's start:", spread([bench["setup_seconds"] for bench in run.benches]))
    for kind in ("publish", "delivery"):
        print(f"last {kind}, by client:", spread([last_second(bench, kind) for bench in run.benches], 0))
    for key in ("published_messages_total", "delivered_messages_total"):
        ends = {broker.name: broker.last_growth(key) for broker in run.of("broker")}
        print(f"last of {key}, by broker:", spread(list(ends.values()), 0), sorted(ends.items(), key=lambda end: -end[1])[:5])
    for name in run.benches[0]["catch_ups"] if run.benches else ():
        rows = [bench["catch_ups"][name] for bench in run.benches]
        print(f"{name} caught up {sum(row['payload_bytes'] for row in rows) / 1e9:.1f} GB:", spread([row["seconds"] for row in rows]))


def window(run: Run, start: int, end: int) -> None:
    messages = latency(run.benches, "publish", start, end).completed or 1
    print(f"== {start}..{end}: {messages / (end - start):,.0f} a second")
    print(*(f"   {kind} {latency(run.benches, kind, start, end)}" for kind in ("publish", "delivery", "send_lag")))
    print("   clients' own publish p99:", spread([latency([bench], "publish", start, end).p99 for bench in run.benches], 0))
    echoes = [echo for echo in run.echoes if start <= echo.second < end]
    for label, values in (("echo", [echo.both_hops for echo in echoes]), ("its second hop", [echo.second_hop for echo in echoes])):
        print(f"   {label}", "/".join(f"{quantile(values, share):.1f}" for share in (0.5, 0.99, 0.999)), end="")
    print("   inside a broker", run.histogram("broker", "publish_seconds", start, end), end="")
    print("   a sync", run.histogram("storage", "journal_sync_seconds", start, end))
    for role in COUNTERS:
        use_of_role(run, role, start, end, messages)


def use_of_role(run: Run, role: str, start: int, end: int, messages: int) -> None:
    def rates(key: str, unit: float = 1) -> list[float]:
        return [machine.rate(key, start, end) / unit for machine in run.of(role)]

    # A member's work is done by etcd, which is its child.
    cpu, resident = ("process_cpu_seconds_total", "process_resident_memory_bytes") if role == "meta" else ("cpu", "rss")
    cores = sum(rates(cpu))
    print(f"   {role}: {cores:.1f} cores, {cores * (end - start) / messages * 1e6:.1f} µs a message; the mean (and most) of a machine:")
    print("     cores:", *(f"{key} {mean_and_most(rates(key))}" for key in (cpu, "user", "also", "busy", "iowait", "steal")))
    print("     a second:", *(f"{key} {mean_and_most(rates(key), 0)}" for key in ("packets_in", "packets_out", "resent")), end=" ")
    print(*(f"{key} {mean_and_most(rates(key + '_total'), 0)}" for key in COUNTERS[role].split()))
    volumes = ("bytes_in", "bytes_out", "disk_written", "disk_read")
    print("     MB a second:", *(f"{key} {mean_and_most(rates(key, 1e6), 0)}" for key in volumes), end="")
    print("; MB of memory", mean_and_most([machine.level(resident, end - 1) / 1e6 for machine in run.of(role)], 0))


def threads(run: Run, start: int, end: int) -> None:
    for role in ("broker", "storage"):
        seconds: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        profiles = [profile for machine in run.of(role) for profile in machine.profiles(start, end)]
        for profile in profiles:
            for thread, activities in profile["threads"].items():
                seconds[thread].update(activities)
        for thread, activities in seconds.items():
            if activities["computing"] > 0.01 * len(profiles):
                shares = (f"{activity} {spent / activities.total():.1%}" for activity, spent in activities.most_common())
                length = activities.total() / len(profiles)
                print(f"{role}'s {thread}, {length:.1f} s on each of {len(profiles)} machines:", ", ".join(shares))


def seconds(run: Run, start: int, end: int, step: int = 1) -> None:
    print("second  acked/s     p50     p99     max | others p99 | echo p99 | delivered/s     p99     max | rolls takeovers lost")
    for at in range(start, end, step):
        publish, delivery, others = (latency(run.benches, kind, at, at + step) for kind in ("publish", "delivery", "undisturbed_publish"))
        echo = quantile([echo.both_hops for echo in run.echoes if at <= echo.second < at + step], 0.99)
        print(
            f"{at:6} {publish.completed // step:8} {publish.p50:7.1f} {publish.p99:7.1f} {publish.longest:7.0f} | {others.p99:10.1f} |",
            f"{echo:8.1f} | {delivery.completed // step:11} {delivery.p99:7.1f} {delivery.longest:7.0f} |",
            *(f"{run.total('broker', key + '_total', at, at + step):6.0f}" for key in ("rolls", "takeovers", "shards_lost")),
        )


def each(run: Run, role: str, start: int, end: int, *keys: str) -> None:
    rows = [
        ([machine.level(key[1:], end) if key[0] == "@" else machine.rate(key, start, end) for key in keys], machine.name, machine.processor)
        for machine in run.of(role)
    ]
    print(" " * 11, *keys)
    for values, name, processor in sorted(rows, reverse=True):
        print(f"{name:11}", *(f"{value:10.2f}" for value in values), processor)


def shards(run: Run, start: int, end: int) -> None:
    reasons: dict[str, list[dict[str, float]]] = collections.defaultdict(list)
    for broker in run.of("broker"):
        for time, line in broker.log():
            if start <= time < end and "serving a shard" in line:
                spans = {key: float(value) * SECONDS_PER_UNIT[unit] for key, value, unit in re.findall(r"(\w+)=([\d.]+)(µs|ms|s)\b", line)}
                reasons[(re.findall(r"reason=(\w+)", line) or ["?"])[0]].append(spans | {"served at": time})
    for reason, rows in reasons.items():
        print(f"{reason}: {len(rows)} shards")
        for key in ("served at", "claimed", "decided", "copied", "opened", "took"):
            print(f"   {key}:", spread([row.get(key, 0) for row in rows], 3))


def stock(run: Run) -> None:
    for machine in run.of("stock"):
        for client in ("java", "go", "python"):
            rows = [row for row in map(str.split, machine.lines(f"{client}.stock")) if row[1:2] == ["answer"]]
            stalls = (f"{int(row[0]) - machine.start}:{row[2]}" for row in rows if int(row[2]) > 500 and int(row[0]) > machine.start)
            print(client, "failed sends, receipts and deliveries:", *(rows[-1][4:] if rows else "?"), "; second:ms", *stalls)


def load(run: Run, name: str) -> None:
    run.choose(name)


def warnings(run: Run) -> None:
    for role in ("meta", "broker", "storage"):
        kinds: dict[str, list[float]] = collections.defaultdict(list)
        for time, line in (entry for machine in run.of(role) for entry in machine.log() if "serving a shard" not in entry[1]):
            kinds[re.sub(r"\b[0-9a-f]{16}\b|[\d.]+", "N", line)[:190]].append(time)
        for kind, times in sorted(kinds.items(), key=lambda item: -len(item[1]))[:12]:
            print(f"{role} {len(times):6} {min(times):7.1f}..{max(times):<7.1f}{kind}")


def main(folder: str, *views: str) -> None:
    run = Run(Path(folder))
    known: list[Callable[..., None]] = [summary, phases, window, threads, seconds, each, shards, stock, load, warnings]
    for view in views or ["summary"]:
        name, _, rest = view.partition("=")
        show = next((show for show in known if show.__name__ == name), None) or sys.exit(f"There is no view {name}.\n{__doc__}")
        show(run, *(int(word) if re.fullmatch(r"-?\d+", word) else word for word in re.split(r"\.\.|[,/]", rest) if word))


if __name__ == "__main__":
    if not sys.argv[1:]:
        sys.exit(__doc__)
    main(*sys.argv[1:])
