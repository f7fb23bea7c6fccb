"""The checks of transactions, by the history of `recorders/Biller.java`. Each of its transactions acks a few scans, and puts an invoice for each in two books."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import product
from typing import Any

Event = dict[str, Any]
# Whether it holds, when, and what is wrong if not.
Case = tuple[bool, int, str]

NAMESPACE = "check/billing"
BOOKS = (f"{NAMESPACE}/invoices", f"{NAMESPACE}/copies")
APART = (NAMESPACE, "check/routing", "check/fleet", "check/kafka", "pulsar/system")


def without_billing(wire: list[Event]) -> list[Event]:
    """The commands on the other clients' connections. The other checks know nothing of transactions, compaction or devices."""
    own = {command["c"] for command in wire if any(name in command.get("topic", "") for name in APART)}
    return [command for command in wire if command.get("c") not in own]


def of_kind(history: list[Event], kind: str) -> list[Event]:
    return [event for event in history if event["e"] == kind]


def committed_reads(history: list[Event]) -> Iterator[Case]:
    """An invoice is delivered only after its commit was asked for, and never if its transaction is said to be aborted."""
    asked = {event["txn"]: event["t"] for event in of_kind(history, "ending") if event["commits"]}
    aborted = {event["txn"] for event in of_kind(history, "ended") if not event["commits"]}
    for got in of_kind(history, "invoice"):
        holds = got["txn"] in asked and asked[got["txn"]] <= got["t"] and got["txn"] not in aborted
        yield holds, got["t"], f"{got['by']} got {got['id']} of {got['book']}, but {got['txn']} had not committed"


def whole_commits(history: list[Event]) -> Iterator[Case]:
    """A transaction that has committed, or of which anything was delivered, is in both books at the end."""
    invoices = of_kind(history, "invoice")
    last = {(got["book"], got["txn"], got["scan"]) for got in invoices if got["by"] == "last"}
    scans = {event["txn"]: event["scans"] for event in of_kind(history, "ending")}
    committed = {event["txn"]: event["t"] for event in invoices + of_kind(history, "ended") if event.get("commits", True)}
    for transaction, time in committed.items():
        for book, scan in product(BOOKS, scans.get(transaction, ["any scan"])):
            yield (book, transaction, scan) in last, time, f"{transaction} has committed, and {book} lacks its invoice for {scan}"


def batch_rule(history: list[Event]) -> Iterator[Case]:
    """A transaction's batch of several messages is refused, unless its producer has declared `unmixed-batches`. No other send is."""
    for event in of_kind(history, "invoiced"):
        is_guarded = event["batches"] == "default"
        holds = not is_guarded or len(set(event["entries"])) == len(event["entries"])
        yield holds, event["t"], f"a batch of {event['txn']} was stored as {event['entries']}, though its producer had declared nothing"
        for error in (error for error in event["errors"] if "unmixed-batches" in error):
            yield is_guarded and event["count"] > 1, event["t"], f"{event['count']} sends of {event['txn']} ({event['batches']}) met {error}"


def billed_once(history: list[Event]) -> Iterator[Case]:
    places = defaultdict(set)
    for got in of_kind(history, "invoice"):
        places[got["book"], got["scan"]].add(got["id"])
    for scanned in of_kind(history, "scanned"):
        for book in BOOKS:
            found = places[book, scanned["scan"]]
            yield len(found) == 1, scanned["t"], f"{book} has {scanned['scan']} at {sorted(found)}"
