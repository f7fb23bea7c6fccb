"""The check of a restore point, by what `procedures.rehearse` has found in it. The true cluster's logs are the truth."""

from collections.abc import Iterator

from billing import BOOKS, Case, Event, of_kind
from record import Record, entry_of


def books_agree(r: Record, rehearsal: Event) -> Iterator[Case]:
    """Each invoice is in both books or in neither, has committed, and is there if it had by then."""
    books = [{label.split()[1] for label, *_ in rehearsal["found"][book] if " " in label} for book in BOOKS]
    committed = {event["txn"]: event["t"] for event in of_kind(r.billing, "ended") if event["commits"]}
    due = {transaction for transaction, time in committed.items() if time < rehearsal["point"]}
    for transaction in due.union(*books):
        held = [transaction in book for book in books]
        yield all(held) and transaction in committed, rehearsal["point"], f"whether the restored books have {transaction}: {held}"


def restore_point(r: Record) -> Iterator[Case]:
    """A topic comes back as a beginning of itself, with all that was acknowledged by then. Its next ID is above all that were used."""
    for rehearsal in r.noted("rehearsal"):
        point = rehearsal["point"]
        yield from books_agree(r, rehearsal)
        for topic in rehearsal["found"].keys() - BOOKS:
            *found, (_, *following) = rehearsal["found"][topic]
            true = [[got["m"], *entry_of(got["id"])] for got in r.logs[topic]]
            yield found == true[: len(found)], point, f"{topic} was restored with other messages or IDs than it began with"
            labels = {label for label, *_ in found}
            for sent in (sent for sent in r.acked_on[topic] if sent["t"] < point):
                yield sent["m"] in labels, sent["t"], f"{sent['m']} was acknowledged before the restore point, which lacks it"
            yield all(entry < following for _, *entry in true), point, f"after the restore, {topic} gave out {following}, which is not new"
