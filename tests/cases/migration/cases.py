"""Cases about `ledgerline migrate`. Stock clients check on each side what every subscription is sent."""

import contextlib
import threading
import time

import guards
import sizes
import snags
from freight import Freight, check_delayed, publish_delayed
from harness import PROCESSES, by_name
from sides import Ours, Pulsar, Wrong, begin, must_migrate, secured
from trucks import MQTT_PORT

SECONDS = 1500


@contextlib.contextmanager
def running(*sides):
    with contextlib.ExitStack() as stack:
        for side in sides:
            stack.enter_context(side).start("meta", "storage")
        for side in sides:
            side.up()
        yield sides


def move_calmly(freight, source, target):
    must_migrate("plan", source, target)
    must_migrate("copy", source, target)
    freight.publish(source, 300)
    freight.work(source)
    must_migrate("finish", source, target)


def move_through_kills(freight, source, target):
    """The command is killed at random moments while messages arrive, and each broker is killed under each step."""

    def disturb(verb, *more):
        for longest in (0.1, 0.2, 0.4, 0.8) * 3:
            process = begin(verb, source, target, *more)
            time.sleep(freight.random.uniform(0.02, longest))
            PROCESSES.kill(process)

    def crash_under(verb, side):
        process = begin(verb, source, target, "--patience", "5min")
        time.sleep(freight.random.uniform(0.1, 0.4))
        side.crash()
        process.wait()

    publisher = threading.Thread(target=freight.publish, args=(source, 20_000, 4))
    publisher.start()
    disturb("copy", "--follow")
    publisher.join()
    for side in (source, target):
        freight.publish(source, 3000)
        crash_under("copy", side)
    must_migrate("copy", source, target)
    freight.publish(source, 3000)
    freight.work(source)
    for side in freight.random.sample([source, target], 2):
        crash_under("finish", side)
        disturb("finish")
    must_migrate("finish", source, target)
    # What the command has called finished must outlive this.
    target.crash()


def there_and_back(home, away, move, legs=3, splits_batches=True):
    freight = Freight(1, splits_batches)
    try:
        with running(home, away):
            freight.set_up(home)
            publish_delayed(home)
            freight.publish(home, 1000)
            freight.work(home)
            for source, target in [(home, away), (away, home), (home, away)][:legs]:
                move(freight, source, target)
                before, after = freight.logs(source), freight.logs(target)
                if differing := [topic for topic in before if before[topic] != after[topic]]:
                    raise Wrong(f"{differing[0]} has {len(before[differing[0]])} messages on {source.name}, and others, {len(after[differing[0]])}, on {target.name}")
                check_delayed(target)
                freight.publish(target, 500)
                freight.work(target)
                # By now a repeat could only do harm.
                must_migrate("finish", source, target)
    except Wrong as wrong:
        return False, str(wrong)
    return True, f"{sum(map(len, freight.published.values()))} messages moved {legs} times, and none was missed or came again"


def two_of_ours(folder):
    return Ours(folder / "home", 21000), Ours(folder / "away", 22000)


def pulsar_and_ours(folder, *settings):
    return Pulsar(folder / "pulsar", 7000, *settings), Ours(folder / "ours", 21000)


def between_clusters(folder):
    return there_and_back(*two_of_ours(folder), move_calmly)


def between_clusters_through_kills(folder):
    return there_and_back(*two_of_ours(folder), move_through_kills, legs=2)


def from_pulsar_and_back(folder):
    return there_and_back(*pulsar_and_ours(folder), move_calmly)


def from_pulsar_and_back_through_kills(folder):
    """Pulsar itself forgets the acks inside a batch when it restarts, so here the consumers ack whole batches.

    By default it also forgets all but about 10,000 of the entries that were acked out of order, and `finish` then refuses.
    """
    sides = pulsar_and_ours(folder, "broker:managedLedgerMaxUnackedRangesToPersist=1000000")
    return there_and_back(*sides, move_through_kills, legs=2, splits_batches=False)


def judged(scenario, *sides):
    try:
        with running(*sides):
            return True, scenario(*sides) or "every answer is right"
    except Wrong as wrong:
        return False, str(wrong)


def mistakes_between_clusters(folder):
    return judged(guards.mistakes, *two_of_ours(folder))


def mistakes_from_pulsar(folder):
    return judged(guards.mistakes, *pulsar_and_ours(folder))


def transactions_between_clusters(folder):
    return judged(guards.transactions, *two_of_ours(folder))


def transactions_from_pulsar(folder):
    return judged(guards.transactions, *pulsar_and_ours(folder, "broker:transactionCoordinatorEnabled=true"))


def changes_between_clusters(folder):
    return judged(guards.changes, *two_of_ours(folder))


def groups_between_clusters(folder):
    return judged(guards.groups, *two_of_ours(folder))


def changes_from_pulsar(folder):
    return judged(guards.changes, *pulsar_and_ours(folder))


def caught_up_from_pulsar(folder):
    return judged(guards.caught_up, *pulsar_and_ours(folder))


def secured_between_clusters(folder):
    """Each side has an authority and a token of its own."""
    return there_and_back(secured(Ours, folder / "home", 21000), secured(Ours, folder / "away", 22000), move_calmly, legs=2)


def secured_from_pulsar(folder):
    return there_and_back(secured(Pulsar, folder / "pulsar", 7000), secured(Ours, folder / "ours", 21000), move_calmly, legs=2)


def large(folder):
    pulsar = Pulsar(folder / "pulsar", 7000, "broker:defaultNumberOfNamespaceBundles=16", broker_mib=8000, storage_mib=1500, threads=8)
    return pulsar, Ours(folder / "ours", 21000, shards=64)


def ten_thousand_topics(folder):
    return judged(sizes.many_topics, *large(folder))


def a_gigabyte(folder):
    return judged(sizes.many_bytes, *large(folder))


def resent_chunk_stops_the_finish(folder):
    return judged(snags.resent_chunk, *pulsar_and_ours(folder))


def deleted_schema_stops_the_copy(folder):
    return judged(snags.deleted_schema, *pulsar_and_ours(folder))


def devices_lengthen_the_pause(folder):
    return judged(snags.departed_device, Ours(folder / "home", 21000, **{"mqtt-port": MQTT_PORT}), Ours(folder / "away", 22000))


def way_back_lacks_older_messages(folder):
    return judged(snags.way_back_to_a_shorter_topic, *two_of_ours(folder))


def retention_leaves_a_gap(folder):
    return judged(snags.retention_between_copies, *two_of_ours(folder))


def follow_uses_up_readers_places(folder):
    return judged(snags.long_following, *two_of_ours(folder))


CASES = by_name(
    resent_chunk_stops_the_finish,
    deleted_schema_stops_the_copy,
    devices_lengthen_the_pause,
    way_back_lacks_older_messages,
    retention_leaves_a_gap,
    follow_uses_up_readers_places,
    between_clusters,
    between_clusters_through_kills,
    changes_between_clusters,
    groups_between_clusters,
    mistakes_between_clusters,
    secured_between_clusters,
    transactions_between_clusters,
    from_pulsar_and_back,
    from_pulsar_and_back_through_kills,
    caught_up_from_pulsar,
    changes_from_pulsar,
    mistakes_from_pulsar,
    secured_from_pulsar,
    transactions_from_pulsar,
    ten_thousand_topics,
    a_gigabyte,
)
