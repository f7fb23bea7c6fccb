"""Three regions, the first of which is home. Clients call a proxy in their own region."""

import contextlib
import os
import time

from harness import CONTROL, require, wait_until
from network import CLIENTS
from world import PAIRS, Lines, Load, Spread

HOME = 'broker:home=["rack-0"]'
# Between home and the second region, home and the third, and those two. Losing home then leaves the longest line.
TRIPS = tuple(map(float, os.environ.get("TRIPS", "20,40,70").split(",")))
LEADERS = (1, 2)
STALL_SECONDS_MAX = 3
OVER_THE_TRIP_MILLIS_MAX = 15
CALLED_SLOW = "avoiding a slow storage node|much slower than|whose work waits"


@contextlib.contextmanager
def at_home(folder, **shape):
    lines = Lines(TRIPS)
    with Spread(folder / "cluster", HOME, **shape) as cluster:
        cluster.up()
        for region in range(3):
            cluster.start_proxy(region)
        require(wait_until(lambda: cluster.leader() in LEADERS, 120), "etcd's leader stays at home")
        yield lines, cluster


def is_all_at_home(cluster):
    return cluster.shards_in(1, 2) == 0 and cluster.shards_in(0)


def home_is_lost_and_returns(folder):
    """Nobody steps in, and no confirmed message is lost, doubled or out of order."""
    with at_home(folder) as (lines, cluster):
        load = Load(cluster, 1, 30, "--rate", 500, "--topics", 200, "--warmup", 0, url=cluster.url)
        if not wait_until(lambda: is_all_at_home(cluster), 60):
            return False, f"{cluster.shards_in(1, 2):.0f} shards stay away from a healthy home"
        shards = cluster.shards_in(0)
        if not CONTROL:
            lines.cut_off(0)
            if not wait_until(lambda: cluster.shards_in(1, 2) == shards, 60):
                return False, f"only {cluster.shards_in(1, 2):.0f} of {shards:.0f} shards were taken over"
            lines.heal()
        is_back = wait_until(lambda: is_all_at_home(cluster) and cluster.leader() in LEADERS, 120)
        is_whole, _ = load.finish()
        return is_back and is_whole, f"home has {cluster.shards_in(0):.0f} of {shards:.0f} shards again, and the load's checks {'hold' if is_whole else 'fail'}"


def drill_latency(folder):
    with at_home(folder, shards=1024, storage=(0, 1, 2) * 2) as (_, cluster):
        is_whole, report = Load(cluster, 0, 20, "--rate", 10000, "--topics", 1000, "--warmup", 15).finish()
        took, slow = report["overall"]["publish"], cluster.said(CALLED_SLOW)
        is_prompt = took["p99_ms"] <= min(TRIPS[:2]) + OVER_THE_TRIP_MILLIS_MAX
        return is_whole and is_prompt and not slow, f"publishes took {took['p50_ms']} ms, and {took['p99_ms']} at p99; {len(slow)} nodes were called slow"


def stalls(folder, region, cuts):
    """Default clients in `region` go through the cut of these lines, which lasts longer than any lease, and their healing."""
    with at_home(folder, shards=1024) as (lines, cluster):
        load = Load(cluster, region, 45, "--rate", 2000, "--topics", 1000, "--warmup", 0, url=cluster.url) if len(cuts) > 1 or region not in cuts[0] or region == 0 else None
        clients = [cluster.traffic(region, client) for client in CLIENTS]
        for traffic in clients:
            traffic.await_flow()
        require(wait_until(lambda: is_all_at_home(cluster), 60), "shards stay away from home")
        seen = {}
        for what, act, seconds in ("the cut", lambda: CONTROL or lines.cut(*cuts), 16), ("the healing", lines.heal, 20):
            for traffic in clients:
                traffic.ask()
            act()
            time.sleep(seconds)
            seen[what] = [traffic.watch(30, least=0) for traffic in clients]
        is_whole = load is None or load.finish()[0]
        # From either end of a cut line the other is silent, which is no false verdict.
        ends = {(end, other) for pair in cuts for end, other in (pair, pair[::-1])}
        is_cut = lambda broker, line: any(f"node={name}" in line for name in cluster.names("storage") if (cluster.region_of(broker), cluster.region_of(name)) in ends)
        slow = [line for broker in cluster.names("broker") for line in cluster.said(CALLED_SLOW, broker) if not is_cut(broker, line)]
        readings = [reading for all in seen.values() for reading in all]
        is_served = all(it.seconds <= STALL_SECONDS_MAX and not it.failed for it in readings)
        figures = [f"{what} stalled " + ", ".join(f"{it.client} for {got.seconds:.1f} s" for it, got in zip(clients, all)) for what, all in seen.items()]
        ending = f"{sum(it.failed for it in readings)} sends failed, {len(slow)} healthy nodes were called slow, and the load's checks {'hold' if is_whole else 'fail'}"
        return is_served and is_whole and not slow and is_all_at_home(cluster), "; ".join([*figures, ending])


def around(region):
    return [pair for pair in PAIRS if region in pair]


CASES = {
    "home-is-lost-and-returns": home_is_lost_and_returns,
    "drill-latency": drill_latency,
    **{f"drill-loss-of-{lost}-seen-from-{region}": lambda folder, region=region, lost=lost: stalls(folder, region, around(lost))
       for lost, region in [(0, 1), (0, 2), (1, 0), (2, 0), (2, 1)]},
    **{f"drill-cut-{pair[0]}-{pair[1]}-seen-from-{region}": lambda folder, region=region, pair=pair: stalls(folder, region, [pair])
       for pair, region in [((0, 1), 0), ((0, 2), 0), ((1, 2), 0), ((0, 1), 1), ((0, 2), 2)]},
}
