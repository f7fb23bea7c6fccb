"""The checks of MQTT and of publishing over HTTP, by the history of `recorders/fleet.py`. "The log" is what its last readers found."""

from collections import Counter
from collections.abc import Iterator

from billing import Case, Event, of_kind
from record import SECOND, Record

# A broker that dies just after a goodbye may not have saved it.
GOODBYE_SAVED_IN = 3 * SECOND


def from_source(r: Record, kind: str, source: str, by: str | None = None) -> list[Event]:
    return [event for event in of_kind(r.fleet, kind) if event["m"].startswith(f"{source}:") and event.get("by") == by]


def served(r: Record, audience: Event) -> Iterator[Case]:
    """It gets all that was acknowledged, unchanged, and nothing else. What was acknowledged before another was sent comes first."""
    by, source = audience["by"], audience["source"]
    sends, receipts = ({event["m"]: event for event in from_source(r, kind, source)} for kind in ("send", "sent"))
    gots = from_source(r, "got", source, by)
    counts = Counter(got["m"] for got in gots)
    for label, receipt in receipts.items():
        yield label in counts, receipt["t"], f"{label} was acknowledged, and never reached {by}"
    for got in gots:
        is_intact = got["crc"] == sends.get(got["m"], {}).get("crc")
        yield is_intact, got["t"], f"{by} got {got['m']}, which nobody had sent so"
        if told := receipts.get(got["m"], {}).get("id"):
            yield told == got["id"], got["t"], f"{got['m']} was acknowledged as {told}, and is stored as {got['id']}"
    latest: Event = {"t": 0, "m": None}
    for label in (label for label in counts if label in sends):
        if audience["once"]:
            yield counts[label] == 1, sends[label]["t"], f"{by} got {label} {counts[label]} times"
        if audience["ordered"] and label in receipts:
            time = receipts[label]["t"]
            yield time >= latest["t"], time, f"{label} was acknowledged before {latest['m']} was sent, but {by} got it later"
        latest = max(latest, sends[label], key=lambda send: send["t"])


def audiences(r: Record, check: str) -> Iterator[Case]:
    for audience in of_kind(r.fleet, "audience"):
        if audience["check"] == check:
            yield from served(r, audience)


def device_publishes(r: Record) -> Iterator[Case]:
    yield from audiences(r, "device-publishes")
    for refusal in of_kind(r.fleet, "refused"):
        yield False, refusal["t"], f"a publish of {refusal['by']} was refused with {refusal['codes']}"


def device_deliveries(r: Record) -> Iterator[Case]:
    yield from audiences(r, "device-deliveries")


def http_publishes(r: Record) -> Iterator[Case]:
    yield from audiences(r, "http-publishes")


def wills(r: Record) -> Iterator[Case]:
    """A will counts as acknowledged once its device, which had been let in, has vanished."""
    yield from audiences(r, "wills")
    published = {got["m"] for got in from_source(r, "got", "will", "log")}
    connected = {send["m"]: send["t"] for send in from_source(r, "send", "will")}
    for goodbye in of_kind(r.fleet, "goodbye"):
        if not r.during(connected[goodbye["m"]], goodbye["t"] + GOODBYE_SAVED_IN):
            yield goodbye["m"] not in published, goodbye["t"], f"{goodbye['m']} was published after a goodbye"


def retained(r: Record) -> Iterator[Case]:
    """After the last takeover, a new subscriber is sent each truck's last position."""
    for audience in of_kind(r.fleet, "audience"):
        if (audience["check"], audience["by"]) == ("device-publishes", "log"):
            stored, found = ([got["m"] for got in from_source(r, "got", audience["source"], by)] for by in ("log", "newcomer"))
            yield set(found) == set(stored[-1:]), r.phases["read-back"], f"{found} is retained, and not {stored[-1:]}"


def devices_recover(r: Record) -> Iterator[Case]:
    is_done = any(done["t"] < r.phases["read-back"] for done in of_kind(r.fleet, "done"))
    yield is_done, r.phases["closing"], "a device or a caller over HTTP still waits for an answer or a message"
