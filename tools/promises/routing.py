"""The check of compaction, by the history of `recorders/Router.java`. One producer numbers its reports, so they are stored in that order."""

from collections.abc import Iterator

from billing import Case, Event, of_kind


def exact_views(history: list[Event]) -> Iterator[Case]:
    """A view that is ready has the true positions as of some report, no earlier than the last that was acknowledged when it asked."""
    positions: dict[str, int] = {}
    last_true_at = {frozenset(positions.items()): 0}
    for report in of_kind(history, "report"):
        if report["deletes"]:
            positions.pop(report["truck"], None)
        else:
            positions[report["truck"]] = report["number"]
        last_true_at[frozenset(positions.items())] = report["number"]
    views = of_kind(history, "view")
    for view in views:
        true_at = last_true_at.get(frozenset(view["positions"].items()))
        was = "never true" if true_at is None else f"last true at report {true_at}"
        yield true_at is not None and true_at >= view["since"], view["t"], f"the {view['by']} view asked after report {view['since']}, and was {was}"
    for done in of_kind(history, "done"):
        yield any(view["by"] == "last" for view in views), done["t"], "no table view became ready after the last takeover"
