"""The checks of Kafka's clients, by the history of `recorders/hauliers.py`. "The log" is what its last reader found."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

import excuses
from billing import BOOKS, Case, Event, of_kind
from record import Record, number_of

Place = tuple[str, int]

NAMESPACE, TOPICS, FEED, PARTITIONS = "check/kafka", ("hauls", "hauls-far"), "hauls__feed", 3
# Each group's topics and assignor.
GROUPS = {"eager": (TOPICS, "range"), "sticky": (TOPICS, "cooperative-sticky"), "fed": ((FEED,), "range")}
# Other recorders write these, with transactions and over MQTT.
MIRRORED = (("check/billing", "invoices"), ("check/fleet", "trucks.1"))
LEAPING_FAULTS, LEAP = ("rebuild-etcd", "restore-etcd", "hand-over"), 1 << 52
# How many of a producer's batches a partition remembers, and how many offsets an entry takes that was stored without any.
WINDOW, STRIDE = 5, 1 << 20
# What librdkafka reports while it tries again by itself. A connection that ends during a login has another name.
PASSING = ("_TRANSPORT", "_ALL_BROKERS_DOWN", "_TIMED_OUT", "_SSL")


def gots(r: Record, *readers: str) -> list[Event]:
    """Without the marks that Pulsar's last readers publish to find a topic's end."""
    return [got for got in of_kind(r.hauliers, "got") if got["by"] in readers and not got["m"].startswith("end")]


def by_place(events: list[Event]) -> dict[Place, list[Event]]:
    found = defaultdict(list)
    for event in events:
        found[tuple(event["place"])].append(event)
    return found


def by_label(events: list[Event]) -> dict[str, Event]:
    return {event["m"]: event for event in reversed(events)}


def is_beyond_the_window(r: Record, sent: Event) -> bool:
    """It waited through a fault, and so many of its producer's later records in that partition were sent before its receipt
    that a resend may have no offset. The record does not show their batches."""
    producer, number = sent["m"].partition(":")[0] + ":", number_of(sent["m"])
    sends = {send["m"]: send["t"] for send in of_kind(r.hauliers, "send") if send["t"] < sent["t"] and send["m"].startswith(producer)}
    later = sum(got["m"] in sends and number_of(got["m"]) > number and got["place"] == sent["place"] for got in gots(r, "log"))
    return later >= WINDOW and bool(r.during(sends[sent["m"]], sent["t"]))


def kafka_stored_once(r: Record) -> Iterator[Case]:
    """What was acknowledged or seen is in the log once, where its producer was told, and all that arrives was sent so."""
    log, sends = gots(r, "log"), by_label(of_kind(r.hauliers, "send"))
    counts, stored = Counter(got["m"] for got in log), by_label(log)
    for label, event in by_label(of_kind(r.hauliers, "sent") + gots(r, *GROUPS) + log).items():
        yield counts[label] == 1, event["t"], f"{label} is in the log {counts[label]} times"
    for sent in of_kind(r.hauliers, "sent"):
        if "offset" in sent and (got := stored.get(sent["m"])):
            told, true = ((event["place"], event["offset"]) for event in (sent, got))
            is_right = told == true or (told == (got["place"], None) and is_beyond_the_window(r, sent))
            yield is_right, sent["t"], f"{sent['m']} was acknowledged at {told}, and is stored at {true}"
    for got in gots(r, "log", *GROUPS):
        yield got["crc"] == sends.get(got["m"], {}).get("crc"), got["t"], f"{got['by']} got {got['m']}, which nobody had sent so"


def kafka_order(r: Record) -> Iterator[Case]:
    """The log keeps each producer's order, and what was acknowledged before another record was sent comes first."""
    sends, receipts = (by_label(of_kind(r.hauliers, kind)) for kind in ("send", "sent"))
    for place, log in by_place(gots(r, "log")).items():
        numbers: dict[str, int] = {}
        latest = 0
        for label in (got["m"] for got in log if got["m"] in receipts):
            producer, time = label.partition(":")[0], receipts[label]["t"]
            yield number_of(label) > numbers.get(producer, -1) and time >= latest, time, f"{label} is too late in {place}"
            numbers[producer], latest = number_of(label), max(latest, sends[label]["t"])


def kafka_offsets(r: Record) -> Iterator[Case]:
    """An offset names one record and a record has one offset. They count from 0, and leap only at the operator's procedures,
    or after an entry that Pulsar's client has stored before the first of Kafka's records."""
    labels: dict[tuple[object, ...], str] = {}
    offsets: dict[tuple[bool, str], tuple[object, ...]] = {}
    for got in gots(r, "log", *GROUPS):
        where, label = (*got["place"], got["offset"]), got["m"]
        is_one = labels.setdefault(where, label) == label and offsets.setdefault((FEED in where, label), where) == where
        yield is_one, got["t"], f"{got['by']} got {label} at {where}, and one of those has been used otherwise"
    may_leap = any(fault.name.startswith(LEAPING_FAULTS) for fault in r.faults)
    for place, log in by_place(gots(r, "log")).items():
        first_of_kafkas = next((got["offset"] for got in log if not got["m"].startswith("pulsar:")), -1)
        for before, after in pairwise([-1, *(got["offset"] for got in log)]):
            is_next = after == before + 1 or (after == (before // STRIDE + 1) * STRIDE and after <= first_of_kafkas)
            yield is_next or (may_leap and after >= max(LEAP, before + 1)), log[0]["t"], f"{after} follows {before} in {place}"


def kafka_groups(r: Record) -> Iterator[Case]:
    """Each group gets all that was acknowledged. It gets each partition in its order, also from the feed, and passes nothing over."""
    places = {got["m"]: (place, index) for place, log in by_place(gots(r, "log")).items() for index, got in enumerate(log)}
    for group in GROUPS:
        seen = by_label(gots(r, group))
        for sent in of_kind(r.hauliers, "sent"):
            yield sent["m"] in seen, sent["t"], f"{sent['m']} was acknowledged, and never reached the group {group}"
        reached: dict[Place, int] = defaultdict(int)
        expected: dict[tuple[int, Place], int] = {}
        for got in (got for got in gots(r, group) if got["m"] in places):
            place, index = places[got["m"]]
            is_next = index <= reached[place] and expected.get((got["run"], place), index) == index
            yield is_next, got["t"], f"{group} got {got['m']}, number {index} of {place}, out of turn"
            reached[place], expected[got["run"], place] = max(reached[place], index + 1), index + 1


def kafka_commits(r: Record) -> Iterator[Case]:
    """A group is told an offset that it has committed, and that no later confirmed commit had replaced before the question."""
    ends = {(e["group"], e["began"], *place): e["t"] for e in of_kind(r.hauliers, "committed") for *place, _ in e["offsets"]}
    commits: dict[tuple[object, ...], list[tuple[int, float]]] = defaultdict(list)
    confirmed: dict[tuple[object, ...], list[tuple[float, int]]] = defaultdict(list)
    for event in of_kind(r.hauliers, "commit"):
        for *place, offset in event["offsets"]:
            ended = ends.get((event["group"], event["began"], *place), math.inf)
            commits[event["group"], *place, offset].append((event["began"], ended))
            confirmed[event["group"], *place].append((ended, event["began"]))
    ordered = {key: sorted(found) for key, found in confirmed.items()}
    newest = {key: [0, *accumulate((began for _, began in found), max)] for key, found in ordered.items()}
    for told in of_kind(r.hauliers, "told"):
        for *place, offset in told["offsets"]:
            key = told["group"], *place
            floor = newest.get(key, [0])[bisect_left(ordered.get(key, []), (told["began"], 0))]
            holds = any(began < told["t"] and ended >= floor for began, ended in commits[*key, offset]) if offset >= 0 else not floor
            yield holds, told["t"], f"{key} was told the offset {offset}, which is not its last commit"


def first_difference(one: list[str], other: list[str]) -> str:
    index = next((index for index, pair in enumerate(zip(one, other, strict=False)) if pair[0] != pair[1]), min(len(one), len(other)))
    return f"number {index} is {one[index : index + 1]}, and not {other[index : index + 1]}"


def kafka_crossings(r: Record) -> Iterator[Case]:
    """Both protocols read the same log, whoever wrote it. So Kafka's readers see whole commits, and nothing of an abort."""
    time, crossed = r.phases["read-back"], by_place(of_kind(r.hauliers, "crossed"))
    for place, log in by_place(gots(r, "log")).items():
        ours, theirs = ([f"{got['m']} {got['crc']}" for got in events] for events in (log, crossed[place]))
        yield ours == theirs, time, f"for Pulsar's reader of {place}, {first_difference(theirs, ours)}"
    invoices = [f"{got['scan']} {got['txn']}" for got in of_kind(r.billing, "invoice") if (got["by"], got["book"]) == ("last", BOOKS[0])]
    reports = [got["m"] for got in of_kind(r.fleet, "got") if got["by"] == "log" and got["m"].startswith("truck1:")]
    for (_, topic), truth in zip(MIRRORED, (invoices, reports), strict=True) if r.hauliers else ():
        for by in "mirror", "mirror-log":
            seen = [got["m"] for got in by_place(gots(r, by))[topic, 0] if not got["m"].startswith("orders")]
            yield seen == (truth[: len(seen)] if by == "mirror" else truth), time, f"for {by} of {topic}, {first_difference(seen, truth)}"


def kafka_recovers(r: Record) -> Iterator[Case | tuple[bool, int, str, excuses.Excuse | None]]:
    """No send fails, no error is final, and everybody is served again."""
    for failure in of_kind(r.hauliers, "send-failed"):
        yield False, failure["t"], f"{failure['m']} failed with {failure['name']}"
    for error in of_kind(r.hauliers, "error"):
        is_passing = error["name"] in PASSING or "Broker transport failure" in error["text"]
        evidence = f"{error['by']} was told {error['name']}: {error['text']}"
        yield is_passing and not error["is_fatal"], error["t"], evidence, excuses.renamed_doubt(r, error)
    if r.hauliers:
        is_done = any(done["t"] < r.phases["read-back"] for done in of_kind(r.hauliers, "done"))
        yield is_done and bool(of_kind(r.hauliers, "end")), r.phases["closing"], "a client still waits for an answer or a record"
