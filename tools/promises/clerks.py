"""The checks of transactions beside plain acks, dead letters and plain sends, by the history of `recorders/Clerks.java`."""

from collections import Counter
from collections.abc import Iterator

from billing import Case, of_kind
from record import Record


def held_not_lost(r: Record) -> Iterator[Case]:
    """At each desk, each claim was committed, was given to a clerk who acked it plainly, or is among the dead letters."""
    settled = {(event["by"], event["claim"]) for event in of_kind(r.clerks, "settled")}
    for desk in of_kind(r.clerks, "desk"):
        for event in of_kind(r.clerks, "claimed"):
            yield (desk["by"], event["claim"]) in settled, event["t"], f"{desk['by']} has not settled {event['claim']}, and is not sent it"


def committed_once(r: Record) -> Iterator[Case]:
    commits = [event for event in of_kind(r.clerks, "settled") if event["how"] == "commit"]
    counts = Counter((event["by"], event["claim"]) for event in commits)
    for event in commits:
        count = counts[event["by"], event["claim"]]
        yield count == 1, event["t"], f"{count} transactions of {event['by']} have committed {event['claim']}"


def mixed_sends(r: Record) -> Iterator[Case]:
    """A consumer, a feed, a table and a device each get what was committed or had a plain receipt, and nothing that was aborted."""
    got = {(event["by"], event["m"]) for event in of_kind(r.clerks + r.fleet, "got")}
    for event in of_kind(r.clerks, "decided"):
        name, is_due = event["m"], event["is_due"]
        # The device does not subscribe to the manuals.
        for by in ["consumer", "feed", "table"] + ["device"] * (not name.startswith("manual")):
            wrong = f"the {by} lacks {name}, which was confirmed" if is_due else f"the {by} has {name}, which was aborted"
            yield ((by, name) in got) == is_due, event["t"], wrong


def outside_transactions(r: Record) -> Iterator[Case]:
    for event in of_kind(r.clerks, "tried"):
        yield event["is_refused"], event["t"], f"{event['what']} in a transaction was not refused"


def clerks_recover(r: Record) -> Iterator[Case]:
    is_done = any(done["t"] < r.phases["read-back"] for done in of_kind(r.clerks, "done"))
    yield is_done, r.phases["closing"], "a service with transactions still waits for an answer or a message"
