"""The checks on what the consumers of feeds have got. Their sources' logs are the truth."""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

import excuses
from plan import feed_subscriptions
from record import Record, place_of

Judge = Callable[..., None]
Event = dict[str, Any]


def insist(judge: Judge, holds: bool, time: int, evidence: str, topic: str | None, excuse: excuses.Excuse | None = None) -> None:
    judge(holds, time, lambda: evidence, topic, excuse=lambda: excuse)


def first_deliveries(r: Record, subscription: str) -> dict[str, Event]:
    """By label, in the order in which any of the subscription's consumers got them."""
    found: dict[str, Event] = {}
    for event in r.fed:
        if event["e"] == "got" and r.feed_actors[event["a"]]["subscription"] == subscription:
            found.setdefault(event["m"], event)
    return found


def judge_completeness(r: Record, judge: Judge) -> None:
    """A message can have an excuse only if its subscription has kept it for a last consumer, before the brokers' restart and after."""
    for name, sources in feed_subscriptions(r.plan).items():
        got = first_deliveries(r, name)
        early, kept = ({e["m"]: e for e in r.owed if e["e"] == "got" and e["a"] == f"{when}-{name}"} for when in ("early", "last"))
        excuse = excuses.go_hangs_on_a_feed(r, name) if kept else None
        for topic in sources:
            for receipt in r.acked_on[topic]:
                evidence = f"{name} never got {receipt['m']} from its feed"
                is_kept = receipt["m"] in early and receipt["m"] in kept
                insist(judge, receipt["m"] in got, receipt["t"], evidence, topic, excuse if is_kept else None)
        for label, event in [*got.items(), *early.items(), *kept.items()]:
            topic, _ = r.places.get(label, (None, None))
            is_stored = topic in sources and (event["crc"], event.get("key")) == (r.stored(label)["crc"], r.stored(label).get("key"))
            insist(judge, is_stored, event["t"], f"{event['a']} got {label} from its feed, and no source has it so", topic)


def judge_order(r: Record, judge: Judge) -> None:
    for name in feed_subscriptions(r.plan):
        expected: dict[str, int] = defaultdict(int)
        for label, event in first_deliveries(r, name).items():
            if label in r.places:
                topic, index = r.places[label]
                insist(judge, index <= expected[topic], event["t"], f"{event['a']} got {label} as number {expected[topic]} of its source, and not {index}", topic)
                expected[topic] = max(expected[topic], index + 1)


def judge_ids(r: Record, judge: Judge) -> None:
    """Clients differ on which of its chunks names a message, so each subscription is judged by itself."""
    ids: dict[tuple[str, str], tuple[int, ...]] = {}
    labels: dict[tuple[str, tuple[int, ...]], str] = {}
    for event in (event for event in r.fed if event["e"] == "got"):
        name, label, place = r.feed_actors[event["a"]]["subscription"], event["m"], place_of(event["id"])
        is_one = ids.setdefault((name, label), place) == place and labels.setdefault((name, place), label) == label
        insist(judge, is_one, event["t"], f"{event['a']} got {label} as {place}, and its feed has used one of those otherwise", None)
