"""The findings that do not fail the check: a client's listed faults, and the promises' stated exceptions.

Each function is given a finding, and returns its excuse only if the wire shows what that fault needs. A finding that
merely looks alike must fail, or a new bug of the cluster's would hide behind an old one of a client's. No client's
fault excuses a message that the cluster has lost or never sent, though two excuse one that the client was sent and dropped.
Under TLS the tap sees only connections end, so the clients' and the brokers' logs must show the rest.
"""

import math
import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations, pairwise
from typing import Any

from record import SECOND, Attach, Complaint, Fault, Record, entry_of, place_of

Event = dict[str, Any]


@dataclass(frozen=True)
class Excuse:
    words: str
    page: str  # Under docs/.
    listed_as: str  # What that page must hold. The self-test fails once it does not.

    def __str__(self) -> str:
        kind = "a stated exception" if self.page == PROMISES else "a client's fault"
        return f"{kind}: {self.words} (docs/{self.page})"


PROMISES = "concepts/promises.md"
LATE_RECEIPT = Excuse("a late receipt completed another send with the same ID", PROMISES, "the first one's late receipt completes the second")
ABSENT_AT_A_COLD_START = Excuse("shards waited for a node that was absent at a cold start", PROMISES, "hangs/power-cut-loses-a-node")
CUT_OFF_QUESTION = Excuse("a question failed, as no broker could answer", PROMISES, "Such a question gets an error")
UNCONFIRMED_LIMIT = Excuse("a restored time to live had yet to be confirmed", PROMISES, "runbooks.md#limitsunconfirmed")
KEEP_ALIVE = Excuse("it waited for its own keep-alive", "develop/clients.md", "wait for their own keep-alive")
SEEK_AT_A_MOVE = Excuse("a seek failed as its topic moved", "develop/clients.md", "question-crosses-a-move.md")
FIRST_SUBSCRIBE = Excuse("it never repeated its first subscribe to a new topic", "develop/clients.md", "a-new-topics-subscribe-timed-out.md")
BEGUN_BATCH = Excuse("it never acked a batch that another had begun", "develop/clients.md", "a-begun-batch-was-never-acked.md")
MADE_UP_ANSWER = Excuse("it made up an answer that it had not heard", "develop/python.md", "python-took-an-error-for-success.md")
JAVA_SORTS_LATE = Excuse("Java gave out a message of a connection that had ended", "develop/java.md", "java-skipped-messages-at-a-move.md")
GO_READS_ON = Excuse("Go gave out a message of a connection that had ended", "develop/go.md", "go-read-a-closed-connection.md")
GO_OLD_RECEIPT = Excuse("Go took a receipt of a connection that had ended for its next send's", "develop/go.md", "go-took-a-closed-connections-receipt.md")
GO_SEEKS_BACK = Excuse("Go cannot go back by time beyond the ID that it names", "develop/go.md", "go-reader-skipped-after-a-seek-back.md")
GO_FIRST_ATTACH = Excuse("Go did not repeat a first attach whose connection had ended", "develop/go.md", "If `Subscribe` or `CreateProducer` fails, call it again")
GO_HANGS = Excuse("Go's subscribe never returned, as one partition moved and another failed", "develop/go.md", "go-subscribe-never-returned.md")
RUST_QUEUE = Excuse("pulsar-rs got its queue again after a broken connection", "develop/rust.md", "pulsar-rs-got-its-queue-twice.md")
RUST_NAMES = Excuse("pulsar-rs began again, as its reader's names look chosen", "develop/rust.md", "although_its_names_look_chosen")
RUST_STREAM = Excuse("pulsar-rs ended its stream when one reconnection failed", "develop/rust.md", "pulsar-rs-ends-its-stream.md")
RUST_CLOSE = Excuse("pulsar-rs never returned from a close, as its queue was full", "develop/rust.md", "pulsar-rs-hangs-in-its-close.md")
RENAMED_DOUBT = Excuse("librdkafka called a topic unknown whose broker was in doubt", "develop/kafka.md", "librdkafka-took-doubt-for-an-unknown-topic.md")
EXCUSES = [value for value in globals().values() if isinstance(value, Excuse)]

# Seconds. The clients' default keep-alives take up to 90, and they then back off for up to 60.
KEEP_ALIVE_MAX, BACKOFF_MAX = 90, 60
# Seconds: how long the impatient clients wait for an answer, and how long Go may take to close a feed's partitions.
OPERATION_TIMEOUT, CLOSING_MAX = 5, 20
STOCK_TIMEOUT = 30  # Seconds for which a client with default settings waits for an answer.
RUST_QUEUE_MAX = 1000
SERVICE_NOT_READY, CONSUMER_NOT_FOUND = 6, 13
# Java's client passes on the broker's words, and not the error's name.
CONSUMER_NOT_FOUND_TOLD_AS = ("ConsumerNotFound", "not attached", "the topic has moved, and this may not have been done")
# What a client logs when it gives a call up.
FAILED_CALLS = {
    ("python", "seek"): "Failed to seek",
    ("python", "last?"): "Failed to getLastMessageId",
    ("python", "has?"): "Failed to getLastMessageId",
    ("go", "has?"): "Failed to getLastMessageID",
}


def attaches_of(r: Record, event: Event) -> list[Attach]:
    return r.by_title[f"{event['a']}#{event['s']}"]


def session_until(r: Record, event: Event, *kinds: str) -> list[Event]:
    return [each for each in r.by_actor[event["a"]] if each["s"] == event["s"] and each["t"] <= event["t"] and each["e"] in kinds]


def language_of(r: Record, event: Event) -> str:
    return r.actors[event["a"]]["language"]


def had_a_fault(r: Record, began: float, ended: float) -> bool:
    """A client's keep-alive or backoff can make a fault felt some time after its end."""
    return bool(r.during(began - 30 * SECOND, ended))


def is_due_to_faults(r: Record, began: float, ended: float) -> bool:
    """The cluster was never sound for as long as a client waits for an answer."""
    for fault in sorted(r.during(began, ended), key=lambda fault: fault.began):
        if fault.began - began >= OPERATION_TIMEOUT * SECOND:
            return False
        began = max(began, fault.ended)
    return ended - began < OPERATION_TIMEOUT * SECOND


def dropped_pairs(r: Record, began: float, ended: float, port: int | None) -> list[list[str]]:
    """The senders and receivers whose packets the firewall dropped, between the clients and the broker with this port, or any."""
    brokers = {name for name, ports in r.ports.items() if port is None or port in ports}
    return [pair for cut in r.stretches("cut", began, ended) for pair in cut["pairs"] if "clients" in pair and brokers & set(pair)]


def was_dropped(r: Record, began: float, ended: float, port: int | None = None) -> bool:
    """Packets were dropped in either direction. A client may then never get to transmit its connection's end."""
    return bool(dropped_pairs(r, began, ended, port))


def was_unheard(r: Record, reply: Event, ended: float) -> bool:
    """The tap sees a reply as it is sent. Its connection ended, or the firewall was dropping that broker's packets to the clients."""
    return r.ends[reply["c"]] <= ended or any(to == "clients" for _, to in dropped_pairs(r, reply["t"], reply["t"], reply["port"]))


def was_ignored(r: Record, command: Event) -> bool:
    """A sound cluster has neither answered it nor ended its connection."""
    settled = min(command.get("answer", {}).get("t", math.inf), r.ends[command["c"]])
    return not is_due_to_faults(r, command["t"], settled) and not was_dropped(r, command["t"], command["t"] + SECOND, command["port"])


def complaints_of(r: Record, language: str, began: float, ended: float, *words: str) -> list[Complaint]:
    """What a client has logged with all these words. Go's log has only whole seconds."""
    began -= SECOND if language == "go" else SECOND // 1000
    return [each for each in r.complaints[language] if began <= each.time <= ended and all(word in each.line for word in words)]


def was_cut_short(r: Record, asked: Event, answered: Event, kind: str) -> bool:
    """The call's connection ended under it, or it had none."""
    began, ended = asked["t"], answered["t"] + SECOND // 10
    has_cause = had_a_fault(r, began, ended) or changed_hands(r, r.topic_of(asked), began, ended)
    if r.is_blind:
        # The tap cannot tell whose connection has ended, so something must also have been there to end this one.
        return (has_cause and any(began - SECOND < end <= ended for end in r.ends.values())) or was_dropped(r, began, ended)
    commands = [command for command in r.on_wire(asked, kind) if began < command["t"] < answered["t"]]
    replies = [command["answer"] for command in commands if "answer" in command and command["answer"]["t"] < answered["t"]]
    if replies:
        return was_unheard(r, replies[-1], ended)
    # Through a door the tap sees an attach twice. The first to be asked for is the client's, and the door's own connection may outlast that.
    # A door may end a connection only for a fault or a move.
    live = [attach for attach in attaches_of(r, asked) if attach.request["t"] < began < attach.ended]
    own = min(live, key=lambda attach: attach.request["i"], default=None)
    if own and r.ends[own.request["c"]] <= ended:
        return has_cause
    lasting = [attach for attach in attaches_of(r, asked) if attach.request["answer"]["t"] < began and ended < attach.ended]
    return all(was_dropped(r, began, ended, attach.request["port"]) for attach in lasting)


# Publishing


def earlier_namesake(r: Record, sent: Event) -> Event | None:
    """The earlier send that a receipt names, if it is of the same session and has the same sequence ID."""
    send = r.sends[sent["m"]]
    named = next((r.sends.get(got["m"]) for got in r.logs.get(r.topic_of(sent), []) if place_of(got["id"]) == place_of(sent["id"])), None)
    if not named or named["t"] >= send["t"] or send.get("seq") is None or any(named.get(key) != send[key] for key in ("a", "s", "seq")):
        return None
    return named


def namesake_in(r: Record, sent: Event) -> Event | None:
    """A broker that took the later send for a resend would have given that receipt twice."""
    named, topic = earlier_namesake(r, sent), r.topic_of(sent)
    receipts = (receipt for attach in r.producers if attach.request["topic"] == topic for receipt in attach.of("receipt"))
    return named if sum(entry_of(receipt["id"]) == entry_of(sent["id"]) for receipt in receipts) == 1 else None


def late_receipt(r: Record, sent: Event) -> Excuse | None:
    """The send that the receipt names had timed out, or had in turn been completed by a receipt that was one send early."""
    if sent["e"] != "sent" or sent["m"] not in r.sends:
        return None
    timed_out = {failure["m"] for failure in session_until(r, sent, "send-failed") if "time" in failure["error"].lower()}
    named = namesake_in(r, sent)
    while named and named["m"] in r.receipts:
        named = namesake_in(r, r.receipts[named["m"]])
    return LATE_RECEIPT if named and named["m"] in timed_out else None


def answered_with(r: Record, topic: str, id: list[int]) -> list[tuple[Attach, tuple[int, int]]]:
    """Each send on the wire whose receipt had this ID: its attach, and what tells its bytes from those of others."""
    attaches = (attach for attach in r.producers if attach.request["topic"] == topic)
    pairs = ((attach, send, receipt) for attach in attaches for send, receipt in zip(attach.of("send"), attach.of("receipt")))
    return [(attach, (send["crc"], send["time"])) for attach, send, receipt in pairs if entry_of(receipt["id"]) == entry_of(id)]


def receipt_of_an_ended_connection(r: Record, sent: Event) -> Excuse | None:
    """The message is stored, and the wire gave it and the one that its receipt names an ID each. That one was resent after its
    receipt had been sent on a connection that ended, or was in turn completed by a receipt that was a send early."""
    if sent["e"] != "sent" or sent["m"] not in r.sends or language_of(r, sent) != "go":
        return None
    while (own := r.stored(sent["m"])) and (named := earlier_namesake(r, sent)) and named["m"] in r.receipts:
        told, true = (answered_with(r, r.topic_of(sent), each["id"]) for each in (sent, own))
        told_bytes, true_bytes = {content for _, content in told}, {content for _, content in true}
        if len(told_bytes) != 1 or len(true_bytes) != 1 or told_bytes == true_bytes:
            return None
        earlier = r.receipts[named["m"]]
        if place_of(earlier["id"]) == place_of(sent["id"]):
            was_resent = any(r.ends[old.request["c"]] < new.request["t"] < earlier["t"] for (old, _), (new, _) in combinations(told, 2))
            return GO_OLD_RECEIPT if was_resent else None
        sent = earlier
    return None


def wrong_id(r: Record, sent: Event) -> Excuse | None:
    return late_receipt(r, sent) or receipt_of_an_ended_connection(r, sent)


def last_seats(r: Record, topic: str, time: float) -> set[str]:
    """The nodes that have synced the last message which the topic's shard had confirmed by then. A resend may be on more."""
    neighbours = [other for other, shard in r.plan["shards"].items() if shard == r.plan["shards"][topic]]
    receipts = [sent for other in neighbours for sent in r.acked_on[other] if sent["t"] < time and len(r.synced[sent["m"]]) in (2, 3)]
    return set(r.synced[max(receipts, key=lambda sent: sent["t"])["m"]]) if receipts else set()


def needs_the_absent(r: Record, topic: str, fault: Fault) -> bool:
    """A takeover after a power cut needs all three seats, and an owner that lives on needs two. The record does not tell the seats
    of partitions, and a topic that is new or was deleted needs etcd."""
    needed = {"power-cut-loses-a-node": 3, "cold-etcd-two-absent": 2}.get(fault.name)
    if not needed:
        return False
    killed = max((kill.began for kill in r.faults if kill.name.startswith("kill") and kill.began < fault.began), default=fault.began)
    is_new = r.kind(topic) == "reborn" or all(sent["t"] > killed for sent in r.acked_on[topic])
    return is_new or r.kind(topic) == "partitioned" or len(last_seats(r, topic, killed) - set(fault.nodes)) < needed


def long_wait(r: Record, actor: Event, began: float, ended: float, limit: float, is_prompt: bool) -> Excuse | None:
    """The wait began with one of these faults, and ended as soon after it as the client allows."""
    for fault in r.during(began, ended):
        is_prompt_again = ended - fault.ended < (limit if is_prompt else BACKOFF_MAX + limit) * SECOND
        if fault.began - began >= limit * SECOND or not is_prompt_again:
            continue
        if needs_the_absent(r, actor["topic"], fault):
            return ABSENT_AT_A_COLD_START
        has_long_keep_alive = not actor["client"].startswith("fast") or actor["language"] == "python"
        is_silent = fault.name in ("silent-broker", "unreachable-broker") and r.plan["front"] != "proxy"
        if is_silent and has_long_keep_alive and ended - began < (KEEP_ALIVE_MAX + BACKOFF_MAX) * SECOND:
            return KEEP_ALIVE
    return None


# Reading


def before_confirmation(r: Record, opened: float, got: Event) -> Excuse | None:
    """The consumer opened between a restore and a moment at which the cluster listed its namespace's limits as unconfirmed."""
    attached_by, namespace = min(got["t"], opened + OPERATION_TIMEOUT * SECOND), r.topic_of(got).partition("://")[2].rpartition("/")[0]
    is_listed = any(namespace in listing["scopes"] for listing in r.stretches("unconfirmed", opened - SECOND, attached_by))
    return UNCONFIRMED_LIMIT if is_listed else None


def from_an_ended_connection(r: Record, got: Event, skipped: str) -> Excuse | None:
    """Both messages were sent in order on a connection that had just ended. The client dropped one and kept the other."""
    entries = entry_of(r.stored(skipped)["id"]), entry_of(got["id"])
    for attach in attaches_of(r, got):
        has_just_ended = 0 < got["t"] - r.ends[attach.request["c"]] < 5 * SECOND
        if has_just_ended and all(entry in attach.deliveries for entry in entries):
            return {"java": JAVA_SORTS_LATE, "go": GO_READS_ON}.get(language_of(r, got))
    return None


def go_gave_up_asking(r: Record, asked: Event, answered: Event) -> bool:
    """Under a fault, each of its questions was cut off, was answered too late, or was to be asked elsewhere."""
    for question in (command for command in r.on_wire(asked, "last?") if asked["t"] < command["t"] < answered["t"]):
        reply = question.get("answer")
        is_heard = reply and reply["t"] - question["t"] < OPERATION_TIMEOUT * SECOND * 0.98 and r.ends[reply["c"]] > answered["t"]
        if was_ignored(r, question) or (reply and is_heard and reply.get("error") not in (SERVICE_NOT_READY, CONSUMER_NOT_FOUND)):
            return False
    return bool(r.during(asked["t"], answered["t"]))


def made_up_answer(r: Record, asked: Event, answered: Event) -> Excuse | None:
    """Python then returns as if from an empty topic. Go's `HasNext` can return no error, so it says no at a timeout too.
    Either client logs that the call has failed."""
    language, kind = language_of(r, answered), "seek" if asked["e"] == "seek" else "last?"
    words = FAILED_CALLS.get((language, asked["e"]))
    if not words or (answered["e"] == "last" and entry_of(answered["id"]) != (-1, -1)):
        return None
    topic = r.topic_of(asked) + ('"' if language == "go" else ",")
    has_failed = bool(complaints_of(r, language, asked["t"], answered["t"], words, topic))
    if language == "go":
        return MADE_UP_ANSWER if has_failed and go_gave_up_asking(r, asked, answered) else None
    return MADE_UP_ANSWER if has_failed and was_cut_short(r, asked, answered, kind) else None


def go_sought_back(r: Record, event: Event) -> Excuse | None:
    """Its last seek was to a time, and a message of that time lies no later than the ID that it names at each attach."""
    seeks = session_until(r, event, "seek")
    if language_of(r, event) != "go" or not seeks or "time" not in seeks[-1]:
        return None
    named = [entry_of(seek["id"]) for seek in seeks if "id" in seek][-1:]
    if r.actors[event["a"]]["kind"] == "reader":
        named += [entry_of(got["id"]) for got in session_until(r, seeks[-1], "got")[-1:]]
    on_wire = [attach.request for attach in attaches_of(r, event) if seeks[-1]["t"] < attach.request["t"] < event["t"]]
    named = [entry_of(request["id"]) for request in on_wire if "id" in request] or named
    is_passed = any(got["time"] >= seeks[-1]["time"] and entry_of(got["id"]) <= start for got in r.logs[r.topic_of(event)] for start in named)
    return GO_SEEKS_BACK if is_passed else None


def changed_hands(r: Record, topic: str, began: float, ended: float) -> bool:
    """Its producers were sent away, lost their connections, or had no broker."""
    began, ended = began - 5 * SECOND, ended + 5 * SECOND
    if r.is_blind:
        unloads = [call["t"] for call in r.admin if call["e"] == "unload" and call["topic"] == topic]
        return any(began < time < ended for time in unloads + r.moves[r.plan["shards"][topic]])
    attaches = [attach for attach in r.producers if attach.request["topic"] == topic]
    is_served = any(attach.request["t"] < began and ended < attach.ended for attach in attaches)
    was_evicted = any(close["down"] and began < close["t"] < ended for attach in attaches for close in attach.of("close-producer"))
    return was_evicted or not is_served


def go_met_a_closed_connection(r: Record, event: Event) -> Excuse | None:
    """Its first attach failed, and a connection of Go's ended during that call, or just before it, for a fault or a move."""
    last = session_until(r, event, "open", "opened")[-1]
    began = last["t"] - SECOND // 10
    own = r.ends if r.is_blind else [each["c"] for each in r.wire if each["e"] == "connect" and "-Go-" in each["client"]]
    has_ended = any(began < r.ends[connection] < event["t"] for connection in own)
    has_cause = had_a_fault(r, began, event["t"]) or changed_hands(r, r.topic_of(event), began, event["t"])
    return GO_FIRST_ATTACH if language_of(r, event) == "go" and last["e"] == "open" and has_ended and has_cause else None


def final_error(r: Record, event: Event) -> Excuse | None:
    error, calls = event["error"], session_until(r, event, "seek", "sought", "has?", "last?", "has", "last")
    call: Event = calls[-1] if calls else {"e": None}
    if event["e"] == "ack-failed":
        return go_closed_its_partitions(r, event)
    if "when con closed" in error:
        return go_met_a_closed_connection(r, event)
    if "once sought to a message id" in error or "consumer closed" in error:
        return go_sought_back(r, event)
    if not any(words in error for words in CONSUMER_NOT_FOUND_TOLD_AS):
        return None
    if event["e"] == "failed" and call["e"] == "seek":
        has_moved = changed_hands(r, r.topic_of(event), call["t"], event["t"]) or was_cut_short(r, call, event, "seek")
        return SEEK_AT_A_MOVE if has_moved else None
    if event["e"] == "ask-failed" and call["e"] in ("has?", "last?") and had_a_fault(r, call["t"], event["t"]):
        return CUT_OFF_QUESTION if was_cut_short(r, call, event, "last?") else None
    return None


def rust_ended_its_stream(r: Record, event: Event) -> Excuse | None:
    """Whoever still has a message to ack is told that the stream's engine is gone, and not that the stream has ended."""
    has_ended = any(words in event["error"] for words in ("stream has ended", "consumer engine: the channel is closed"))
    was_a_broker_away = any(node.startswith("broker") for fault in r.during(event["t"] - 2 * SECOND, event["t"]) for node in fault.nodes)
    is_detached = all(attach.ended < event["t"] for attach in attaches_of(r, event))
    return RUST_STREAM if has_ended and was_a_broker_away and is_detached else None


def looks_chosen(subscription: str) -> bool:
    """About one in sixty of the names that pulsar-rs draws looks like a word or two, perhaps with a number."""
    stem = subscription.removeprefix("sub_").rstrip("0123456789")
    breaks, vowels = len(re.findall("[^a-z]", stem[1:])), len(re.findall("[aeiou]", stem.lower()))
    return breaks == 0 or (vowels >= 2 and (breaks == 1 or (stem.isalpha() and stem.isupper())))


def rust_repeated(r: Record, session: list[Event], got: Event) -> Excuse | None:
    earlier = [each["m"] for each in session if each["e"] == "got" and each["t"] <= got["t"]]
    has_begun_again = earlier.count(earlier[0]) > 1
    if has_begun_again and any(looks_chosen(each["subscription"]) for each in session if "subscription" in each):
        return RUST_NAMES
    if r.is_blind:
        was_queued = len(set(earlier)) - earlier.index(got["m"]) <= RUST_QUEUE_MAX
        return RUST_QUEUE if was_queued and had_a_fault(r, got["t"], got["t"]) else None
    return rust_got_its_queue_again(r, got)


def rust_got_its_queue_again(r: Record, got: Event) -> Excuse | None:
    """The entry's earlier connection broke without an answered close, and before an ack of it had to be saved."""
    entry = entry_of(got["id"])
    sent_on = [attach for attach in attaches_of(r, got) if any(time < got["t"] for time in attach.deliveries.get(entry, []))]
    for earlier, later in pairwise(sent_on):
        has_broken = r.ends[earlier.request["c"]] < later.deliveries[entry][0]
        has_closed = any(not close["down"] and "answer" in close for close in earlier.of("close-consumer"))
        acks = [ack["t"] for ack in earlier.of("ack") if entry in map(entry_of, ack.get("ids", []))]
        was_saved = acks and acks[-1] + 3 * SECOND < earlier.ended and not r.during(acks[-1], acks[-1] + 3 * SECOND)
        if has_broken and not has_closed and not was_saved:
            return RUST_QUEUE
    return None


def renamed_doubt(r: Record, error: Event) -> Excuse | None:
    """Under a fault, the group has just been asked to try that topic again, and no broker has ever refused it otherwise."""
    named = re.fullmatch("Subscribed topic not available: (.*): Broker: Unknown topic or partition", error["text"])
    if not named or error["is_fatal"] or not r.during(error["t"] - OPERATION_TIMEOUT * SECOND, error["t"]):
        return None
    refusals = [each for each in r.hauliers if each["e"] == "refusal" and (each["by"], each["topic"]) == (error["by"], named[1])]
    is_doubt = {each["text"] for each in refusals} == {"Broker: Leader not available"}
    return RENAMED_DOUBT if is_doubt and any(abs(each["t"] - error["t"]) < SECOND for each in refusals) else None


# A subscription that has not caught up at the end


def go_closed_its_partitions(r: Record, event: Event) -> Excuse | None:
    """If Go's client cannot subscribe to a new partition, it closes its consumers of the old ones too."""
    actor = r.actors[event["a"]]
    closes = [close["t"] for close in r.on_wire(event, "close-consumer") if not close["down"] and close["t"] < event["t"]]
    if actor["language"] != "go" or not actor.get("partitioned") or not closes:
        return None
    was_asked_to = any(call["t"] < min(closes) for call in session_until(r, event, "close"))
    had = {attach.cursor[0] for attach in attaches_of(r, event) if attach.request["answer"]["t"] < min(closes) and attach.of("flow")}
    partitions = max((call["body"] for call in r.admin if call["e"] == "grow" and call["began"] < min(closes)), default=0)
    return FIRST_SUBSCRIBE if len(had) < partitions and not was_asked_to else None


def pattern_gave_up(r: Record, name: str, topic: str) -> Excuse | None:
    """Its client has logged a subscribe that failed for a fault's sake, and it has neither been attached to that topic nor asked
    since the faults. Only Java's queue of updates stops for good, so any other failure must be this topic's, once that existed."""
    opened = min(r.by_actor[sent["a"]][0]["t"] for sent in r.acked_on[topic])

    def is_its_cause(failure: Complaint) -> bool:
        named = failure.line.partition("Failed to subscribe to topics: ")[2]
        is_meant = "But it failed" in failure.line or (named in ("", topic) and opened < failure.time)
        return f"{name}]" in failure.line and is_meant and had_a_fault(r, failure.time - STOCK_TIMEOUT * SECOND, failure.time)

    if not any(map(is_its_cause, r.failed_patterns)):
        return None
    asked = [each for each in r.wire if each["e"] == "subscribe" and (each["topic"], each["subscription"]) == (topic, name)]
    is_live = any(each["t"] > r.phases["calm"] for each in asked if each["t"] < r.phases["closing"])
    was_read = any(attach.cursor == (topic, name) and attach.request["t"] < r.phases["closing"] and attach.of("flow") for attach in r.consumers)
    return None if is_live or was_read or any(was_ignored(r, each) for each in asked) else FIRST_SUBSCRIBE


def holds_a_begun_batch(r: Record, closing: Event, missing: list[str]) -> Excuse | None:
    """It does not ack by index, and has left unacked a part of a batch whose key all the missing messages have."""
    actor = r.actors[closing["a"]]
    if actor["language"] not in ("python", "go") or actor.get("batch_index") or actor["type"] != "Key_Shared":
        return None
    for attach in attaches_of(r, closing)[-1:]:
        acked = {entry_of(id) for ack in attach.of("ack") for id in ack.get("ids", [])}
        begun = {entry_of(message["id"]) for message in attach.of("message") if message.get("bits")} - acked
        keys = {got["key"] for got in r.logs[actor["topic"]] if entry_of(got["id"]) in begun}
        if all(r.sends[label]["key"] in keys for label in missing):
            return BEGUN_BATCH
    return None


def is_deadlocked(r: Record, last: Event) -> bool:
    """Its last call is a subscribe. That failed on one partition for a fault's sake, and lost another without ever asking for it again."""
    actor, began = r.feed_actors[last["a"]], last["t"]
    if actor["language"] != "go" or last["e"] != "open" or not had_a_fault(r, began, began + 10 * SECOND):
        return False
    failures = complaints_of(r, "go", began, r.phases["closing"], 'Failed to create consumer"', f'"{last["a"]}#{last["s"]}"')
    timeouts = [failure.time for failure in failures if "timed out" in failure.line]
    if not failures or not all(r.during(time - OPERATION_TIMEOUT * SECOND, time + SECOND) for time in timeouts):
        return False
    if r.is_blind:
        losses = [*r.ends.values(), *(time for times in r.moves.values() for time in times)]
        return any(began < time < failures[-1].time + CLOSING_MAX * SECOND for time in losses)
    asked = [each for each in r.wire if each["e"] == "subscribe" and (each.get("name", "") + "#").startswith(f"{last['a']}#{last['s']}#")]
    if any(was_ignored(r, each) for each in asked):
        return False
    latest = {id(each) for each in {each["topic"]: each for each in asked}.values()}
    attaches = [attach for attach in r.feed_consumers if id(attach.request) in latest]
    left_open = [attach for attach in attaches if all(close["down"] for close in attach.of("close-consumer"))]
    has_lost_one = any(attach.ended < r.phases["closing"] for attach in left_open)
    return has_lost_one and len(attaches) < r.plan["shape"]["shards"] and not any(attach.of("flow") for attach in attaches)


def go_hangs_on_a_feed(r: Record, name: str) -> Excuse | None:
    """One of the subscription's consumers hangs so. Any other, which then has all the work, was still getting messages at the end."""
    events = (event for event in r.fed if r.feed_actors[event["a"]]["subscription"] == name)
    lasts = {event["a"]: event for event in events if event["t"] < r.phases["closing"] or event["e"] in ("opened", "failed")}.values()
    others = [last for last in lasts if not is_deadlocked(r, last)]
    are_busy = all(last["e"] in ("got", "ack") and last["t"] > r.phases["closing"] - SECOND for last in others)
    return GO_HANGS if len(others) < len(lasts) and are_busy else None


def rust_hangs_in_its_close(r: Record, name: str) -> Excuse | None:
    """The subscription's only consumer called its close with more messages than its queue holds, and never told a broker."""
    events = [event for event in r.by_subscription[name] if not event["a"].startswith("last")]
    if len({event["a"] for event in events}) != 1 or r.actors[events[0]["a"]]["language"] != "rust" or events[-1]["e"] != "close":
        return None
    closing = events[-1]
    attach = max(attaches_of(r, closing), key=lambda each: each.request["t"], default=None)
    if not attach or any(not close["down"] for close in attach.of("close-consumer")):
        return None
    sent = sum(message.get("n", 1) for message in attach.of("message") if message["t"] < closing["t"] + SECOND)
    taken = sum(got["t"] > attach.request["t"] for got in session_until(r, closing, "got"))
    return RUST_CLOSE if sent - taken > RUST_QUEUE_MAX else None


def left_behind(r: Record, name: str, topic: str, missing: list[str]) -> Excuse | None:
    def candidates() -> Iterator[Excuse | None]:
        yield pattern_gave_up(r, name, topic)
        yield rust_hangs_in_its_close(r, name)
        for closing in r.by_subscription[name]:
            if closing["e"] == "close" and closing["t"] > r.phases["closing"]:
                yield go_closed_its_partitions(r, closing)
                yield holds_a_begun_batch(r, closing, missing)

    return next(filter(None, candidates()), None)
