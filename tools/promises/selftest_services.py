"""The doctors of the checks of devices, of transactions beside other features, and of the operator's procedures. See `selftest.py`."""

from collections.abc import Callable

from billing import BOOKS, Event, of_kind
from devices import from_source
from record import SECOND, Record, entry_of
from selftest import doctor, keep_only, middle


def named(name: str, function: Callable[[Record], None]) -> Callable[[Record], None]:
    function.__name__ = name
    return function


# Devices


def spoil_audience(check: str, by: str, source: str, *ways: str) -> None:
    def chosen(r: Record) -> list[Event]:
        receipts = {sent["m"] for sent in from_source(r, "sent", source)}
        return [got for got in from_source(r, "got", source, by) if got["m"] in receipts]

    def lose(r: Record) -> None:
        label = middle(chosen(r))["m"]
        r.fleet[:] = [event for event in r.fleet if (event.get("by"), event.get("m")) != (by, label)]

    def double(r: Record) -> None:
        r.fleet.append(middle(chosen(r)))

    def change(r: Record) -> None:
        middle(chosen(r))["crc"] += 1

    def delay(r: Record) -> None:
        r.fleet.append(r.fleet.pop(r.fleet.index(chosen(r)[0])))

    for way in lose, double, change, delay:
        if way.__name__ in ways:
            doctor(check)(named(f"{way.__name__}_one_of_{source}_for_{by}", way))


spoil_audience("device-publishes", "log", "truck1", "lose", "double", "change", "delay")
spoil_audience("device-publishes", "feed", "truck0", "lose")
spoil_audience("device-deliveries", "truck1", "orders1", "lose", "double", "change", "delay")
spoil_audience("device-deliveries", "share", "truck1", "lose")
spoil_audience("http-publishes", "log", "numbered", "lose", "double")
spoil_audience("wills", "log", "will", "lose", "double")


@doctor("http-publishes")
def answer_a_post_with_another_id(r: Record) -> None:
    middle(from_source(r, "sent", "posted"))["id"] = "0:0:0"


@doctor("wills")
def publish_a_will_after_a_goodbye(r: Record) -> None:
    keep_only(r, "none")
    r.fleet.append(middle(from_source(r, "sent", "will")) | {"e": "goodbye"})


@doctor("retained")
def retain_an_old_position(r: Record) -> None:
    from_source(r, "got", "truck1", "newcomer")[0]["m"] = from_source(r, "sent", "truck1")[0]["m"]


@doctor("devices-recover", "clerks-recover")
def never_finish(r: Record) -> None:
    """The end moves, so that the finding is a new one even if an open bug has held a service up in this run."""
    for history in r.fleet, r.clerks:
        history[:] = [event for event in history if event["e"] != "done"]
    next(event for event in r.noted("phase") if event["name"] == "closing")["t"] += SECOND


# Transactions


def settled(r: Record, how: str) -> Event:
    return middle(event for event in of_kind(r.clerks, "settled") if event["how"] == how)


@doctor("held-not-lost")
def lose_a_claim(r: Record) -> None:
    lost = settled(r, "dead letter")
    r.clerks[:] = [event for event in r.clerks if (event.get("by"), event.get("claim")) != (lost["by"], lost["claim"])]


@doctor("committed-once")
def commit_a_claim_twice(r: Record) -> None:
    r.clerks.append(settled(r, "commit"))


@doctor("mixed-sends")
def abort_a_plain_note(r: Record) -> None:
    r.clerks.remove(middle(got for got in of_kind(r.clerks, "got") if got["by"] == "table" and got["m"].startswith("plain")))


@doctor("mixed-sends")
def send_a_device_an_aborted_note(r: Record) -> None:
    aborted = middle(event for event in of_kind(r.clerks, "decided") if not event["is_due"] and event["m"].startswith("note"))
    r.fleet.append(aborted | {"e": "got", "by": "device"})


@doctor("outside-transactions")
def hold_a_readers_ack(r: Record) -> None:
    of_kind(r.clerks, "tried")[0]["is_refused"] = False


# The operator's procedures. The self-test's run has none, so a sound restore is made up from its logs.


def fail_a_procedure(check: str) -> None:
    def fail(r: Record) -> None:
        r.events.append({"t": r.phases["calm"], "e": "outcome", "check": check, "complaint": "doctored"})

    doctor(check)(named(f"complain_of_{check}", fail))


for procedure in "rebuilds", "restores", "upgrades":
    fail_a_procedure(procedure)


def restore(r: Record) -> tuple[list[list[object]], list[list[object]]]:
    """Returns what a topic and a book hold."""
    point, topic = (r.phases["load"] + r.phases["calm"]) // 2, next(iter(r.logs))
    found = [[got["m"], *entry_of(got["id"])] for got in r.logs[topic] if r.sends[got["m"]]["t"] < point] + [["rehearsed", 1 << 62, 0]]
    commits = [event for event in of_kind(r.billing, "ended") if event["commits"] and event["t"] < point]
    books = {book: [[f"{event['scans'][0]} {event['txn']}", 0, 0] for event in commits] for book in BOOKS}
    r.events.append({"t": r.phases["end"], "e": "rehearsal", "point": point, "found": {topic: found, **books}})
    return found, books[BOOKS[0]]


@doctor("restore-point", excuse=None)
def restore_soundly(r: Record) -> None:
    restore(r)


@doctor("restore-point")
def restore_with_a_hole(r: Record) -> None:
    del restore(r)[0][3]


@doctor("restore-point")
def restore_too_little(r: Record) -> None:
    del restore(r)[0][3:-1]


@doctor("restore-point")
def use_an_id_again_after_a_restore(r: Record) -> None:
    found = restore(r)[0]
    found[-1][1:] = found[-2][1:]


@doctor("restore-point")
def restore_half_a_commit(r: Record) -> None:
    restore(r)[1].pop()
