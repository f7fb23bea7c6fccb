"""An operator's errands, each on a topic of its own: skips, resets, deletions, growths and limits, whatever faults they meet.

An errand notes every outcome that its answers allow. After the last takeover, each of its subscriptions is read. An outcome
says what each place holds, and a place is a topic and a subscription's name, or none for a reader.
"""

import contextlib
import ctypes
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from admin import path_of
from checks import ERRANDS
from witness import ACK_RECEIPT, REBUFFS, SEND_RECEIPT, SHARED, SUCCESS, Witness, ack, subscribe

OLD, NEW = [f"old{number}" for number in range(6)], [f"new{number}" for number in range(3)]
NAMES = [name for names in ERRANDS.values() for name in names]


class Errands:
    numbers, finished = itertools.count(), []

    def __init__(self, administrator, seed):
        self.administrator, self.cluster, self.random = administrator, administrator.cluster, random.Random(seed)

    def play(self):
        ctypes.CDLL(None).setfsgid(self.cluster.group["clients"])  # Whatever cuts the clients off now cuts this thread off too.
        for name in itertools.cycle(self.random.sample(NAMES, len(NAMES))):
            if self.administrator.calm.wait(self.random.uniform(0, 1)):
                return
            self.namespace = f"namespaces/check/errand-{(number := next(self.numbers))}"
            topic = f"persistent://check/errand-{number}/{name}"
            # One whose preparation meets a fault is given up.
            with contextlib.suppress(*REBUFFS), Witness(self.cluster, self.random) as self.witness:
                self.insist("PUT", self.namespace, {}, done=409)
                self.finished.append((name, topic, getattr(self, name)(topic)))

    def once(self, method, path, body=None):
        return self.administrator.call("errand", method, path, body)[1]

    def insist(self, method, path, body=None, done=None):
        """Repeats a request at any broker. The status `done` says that an earlier try has applied."""
        for _ in range(40):
            if (status := self.administrator.request("errand", method, path, body)[0]) in (200, 204, done):
                return status
            time.sleep(0.3)
        raise ConnectionError(f"{method} {path} keeps failing")

    def prepare(self, topic, partitions=0):
        """Returns the topics that now hold the old messages for the subscriptions a and b."""
        self.insist("PUT", path_of(topic) + "/partitions" * bool(partitions), partitions or None, done=409)
        for name in "ab":
            self.insist("PUT", f"{path_of(topic)}/subscription/{name}", done=409)
        topics = [f"{topic}-partition-{number}" for number in range(partitions)] or [topic]
        for member in topics:
            self.ids = self.witness.publish(member, *OLD)
        return topics

    def moved(self, topic, is_answered, after, before=OLD):
        """Only the subscription a moves. A request without a clear answer may have applied or not."""
        return [{(topic, "a"): left, (topic, "b"): OLD} for left in [after] + [before] * (not is_answered)]

    def skip(self, topic):
        self.prepare(topic)
        return self.moved(topic, self.once("POST", f"{path_of(topic)}/subscription/a/skip/2"), OLD[2:])

    def clear(self, topic):
        self.prepare(topic)
        self.insist("POST", f"{path_of(topic)}/subscription/a/skip_all")
        self.witness.publish(topic, *NEW)
        return [{(topic, "a"): NEW, (topic, "b"): OLD + NEW}]

    def reset(self, topic):
        self.prepare(topic)
        self.insist("POST", f"{path_of(topic)}/subscription/a/skip_all")
        target = dict(zip(("ledgerId", "entryId"), self.ids[3]))
        return self.moved(topic, self.once("POST", f"{path_of(topic)}/subscription/a/resetcursor", target), OLD[3:], [])

    def ack_a_share_cumulatively(self, topic):
        self.prepare(topic)
        with self.witness.attach(topic, subscribe(topic, "a", SHARED), SUCCESS) as consumer:
            consumer.expect(ACK_RECEIPT, ack(self.ids[3], cumulative=True))
        return [{(topic, "a"): OLD}]

    def delete_subscription(self, topic):
        self.prepare(topic)
        self.insist("DELETE", f"{path_of(topic)}/subscription/a", done=404)
        self.insist("PUT", f"{path_of(topic)}/subscription/a", done=409)
        self.witness.publish(topic, *NEW)
        return [{(topic, "a"): NEW, (topic, "b"): OLD + NEW}]

    def remake(self, topic):
        self.prepare(topic)
        self.insist("DELETE", f"{path_of(topic)}?force=true", done=404)
        self.witness.publish(topic, *NEW)
        return [{(topic, None): NEW, (topic, "a"): []}]

    def remake_partitioned(self, topic):
        topics = self.prepare(topic, 3)
        self.insist("DELETE", f"{path_of(topic)}/partitions?force=true", done=404)
        self.insist("PUT", f"{path_of(topic)}/partitions", 3, done=409)
        for member in topics:
            self.witness.publish(member, *NEW)
        return [{(member, None): NEW for member in topics}]

    def delete_partitioned(self, topic):
        """From all partitions, or from none."""
        topics = self.prepare(topic, 4)
        is_answered = self.once("DELETE", f"{path_of(topic)}/partitions?force=true")
        if not is_answered:
            time.sleep(10)
        self.insist("PUT", f"{path_of(topic)}/partitions", 4, done=409)
        return [{(member, None): left for member in topics} for left in [[]] + [OLD] * (not is_answered)]

    def grow(self, topic):
        """The subscription c is made while the topic grows."""
        self.prepare(topic, 2)
        with ThreadPoolExecutor() as pool:
            growth = pool.submit(self.insist, "POST", f"{path_of(topic)}/partitions", 4)
            time.sleep(self.random.uniform(0, 0.02))
            status = self.insist("PUT", f"{path_of(topic)}/subscription/c", done=409)
            growth.result()
        for number in 1, 3:
            self.witness.publish(f"{topic}-partition-{number}", *NEW)
        old, new = f"{topic}-partition-1", f"{topic}-partition-3"
        return [{(old, "a"): OLD + NEW, (new, "a"): NEW} | {(member, "c"): NEW for member in (old, new) if status != 409}]

    def forbid(self, topic, path, body=None):
        """A producer that was attached before the request sends after its answer."""
        self.prepare(topic)
        producer = self.witness.producer(topic)
        self.insist("POST", path, body)
        with contextlib.suppress(*REBUFFS):
            producer.expect(SEND_RECEIPT, self.witness.send(producer, "forbidden"))
        return [{(topic, None): OLD}]

    def terminate(self, topic):
        return self.forbid(topic, f"{path_of(topic)}/terminate")

    def require_encryption(self, topic):
        return self.forbid(topic, f"{self.namespace}/encryptionRequired", True)

    def lift(self, topic, policy, limit):
        """What is published after a limit has been lifted stays."""
        self.insist("PUT", f"{path_of(topic)}/subscription/a", done=409)
        self.insist("POST", f"{self.namespace}/{policy}", limit)
        time.sleep(self.random.uniform(0, 3))
        self.insist("DELETE", f"{self.namespace}/{policy}")
        self.witness.publish(topic, *NEW)
        return [{(topic, "a"): NEW}]

    def lift_time_to_live(self, topic):
        return self.lift(topic, "messageTTL", 1)

    def lift_backlog_limit(self, topic):
        return self.lift(topic, "backlogQuota", dict(limitSize=1, policy="consumer_backlog_eviction"))

    def outlive_a_limit(self, topic):
        """A namespace's limit goes with it."""
        self.insist("POST", f"{self.namespace}/messageTTL", 1)
        self.witness.publish(topic, *OLD)
        self.insist("DELETE", f"{self.namespace}?force=true", done=404)
        self.insist("PUT", self.namespace, {}, done=409)
        self.prepare(topic)
        return [{(topic, "a"): OLD}]

    def take_stock(self):
        def read(place, outcomes):
            # Silence may be a slow read, so it ends the reading early only if no outcome has a message here.
            endings = [outcome[place] for outcome in outcomes if outcome[place]] or [[]]
            try:
                with Witness(self.cluster, self.random) as witness:
                    return witness.read(*place, lambda labels: labels in endings)
            except REBUFFS as error:
                return f"unreadable: {error}"

        with ThreadPoolExecutor(64) as pool:
            readings = [[pool.submit(read, place, outcomes) for place in outcomes[0]] for *_, outcomes in self.finished]
        for (name, topic, outcomes), found in zip(self.finished, readings):
            allowed = [list(outcome.values()) for outcome in outcomes]
            self.cluster.diary.note("errand", name=name, topic=topic, places=list(outcomes[0]), allowed=allowed, found=[it.result() for it in found])
