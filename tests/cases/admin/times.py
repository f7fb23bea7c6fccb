"""The admin API's search by time, in a topic whose publish times do not rise."""

import time

import wire
from harness import CONTROL
from members import small_cluster

TOPIC = "persistent/public/default/scans"


def id_by_time_passes_messages(folder):
    """A truck that was dark delivers its old scans between two runs of current ones."""
    with small_cluster(folder) as cluster:
        cluster.up()
        with wire.Connection(cluster.nodes["broker-0"]["ports"][0]) as connection:
            port = connection.lookup("scans")
        began, ids = int(time.time()), []
        for name, count, age in ("depot", 100, 0), ("truck", 200, 0 if CONTROL else 3600), ("harbor", 100, 0):
            with wire.Connection(port) as connection:
                connection.attach("scans", name)
                for sequence in range(count):
                    (receipt,) = connection.publish([wire.message(name, sequence, b"scan", now=began + len(ids) - age)])
                    stored = wire.decode(receipt.fields[3])
                    ids.append((stored[1], stored[2]))
        answers = {place: cluster.must("GET", f"{TOPIC}/messageid/{1000 * (began + place)}") for place in range(5, 100, 10)}
        named = {place: ids.index((answer["ledgerId"], answer["entryId"])) for place, answer in answers.items()}
        late = {place: found for place, found in named.items() if found != place}
        return not late, f"{len(late)} of {len(named)} answers name another message than the first of that time: {late}"
