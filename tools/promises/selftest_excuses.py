"""Shows that each excuse is narrow. A doctor plants a listed fault in a real record twice: once with what the wire would show of
it, which must be excused, and once without, which must fail the check."""

from collections.abc import Callable

import excuses
from checks import is_early_chunk
from excuses import Event, Excuse
from feeds import first_deliveries
from plan import FEEDS, TTL_SECONDS
from record import SECOND, Attach, Complaint, Record, entry_of
from selftest import doctor, gots, hold_up, keep_only, middle, rust_reader, stored

Planter = Callable[[Record, bool], None]


def both_ways(excuse: Excuse, *names: str) -> Callable[[Planter], None]:
    def register(plant: Planter) -> None:
        def with_its_cause(r: Record) -> None:
            plant(r, True)

        def without_its_cause(r: Record) -> None:
            plant(r, False)

        for function, expected in (with_its_cause, str(excuse)), (without_its_cause, ""):
            function.__name__ = f"{plant.__name__}_{function.__name__}"
            doctor(*names, excuse=expected)(function)

    return register


def add(r: Record, like: Event, kind: str, at: int, **fields: object) -> Event:
    event = {"a": like["a"], "s": like["s"], "e": kind, "t": at, **fields}
    r.live.append(event)
    r.live.sort(key=lambda each: each["t"])
    return event


def end_connection(r: Record, attach: Attach, time: int) -> None:
    """What it carried afterwards stays, so that the rest of the record keeps its sense."""
    later = [event for event in r.wire if event.get("c") == attach.request["c"] and event["t"] > time]
    undone = {id(event) for event in later if event["e"] in ("end", "close-consumer")}
    r.wire[:] = [event for event in r.wire if id(event) not in undone]
    r.wire.insert(-1, {"e": "end", "c": attach.request["c"], "t": time})


def add_cut(r: Record, began: int, ended: int, receiver: str = "clients") -> None:
    """The firewall drops what every broker sends to the receiver."""
    r.events.append({"e": "cut", "began": began, "t": ended, "pairs": [[broker, receiver] for broker in r.ports]})


def add_fault(r: Record, name: str, began: int, ended: int, **fields: object) -> None:
    r.events.append({"e": "fault", "number": -1, "name": name, "nodes": ["broker-0"], "enough": True, "t": began, **fields})
    r.events.append({"e": "healed", "number": -1, "t": ended})


def attach_at(r: Record, event: Event) -> Attach | None:
    """The attach of its session, if that has a second to go on either side."""
    attaches = excuses.attaches_of(r, event)
    return next((attach for attach in attaches if attach.request["t"] + SECOND < event["t"] < attach.ended - SECOND), None)


def on_a_sound_attach(r: Record, kind: str, language: str, holds: Callable[[Event], object] = bool) -> tuple[Event, Attach]:
    events = (event for event in r.by_kind[kind] if r.actors[event["a"]]["language"] == language and holds(event))
    return middle((event, attach) for event in events if (attach := attach_at(r, event)))


def make_pythons_answer_up(r: Record) -> tuple[Event, Attach, Event]:
    """Python logs a failed question, and says that the topic is empty. Also returns the broker's reply."""
    answer, attach = on_a_sound_attach(r, "last", "python", lambda event: event["id"][1] > 0)
    answer["id"] = [-1, -1, -1, -1]
    r.complaints["python"].append(Complaint(answer["t"], f"[{r.topic_of(answer)}, reader, 1] Failed to getLastMessageId: Disconnected"))
    return answer, attach, [question for question in attach.of("last?") if question["t"] < answer["t"]][-1]["answer"]


@both_ways(excuses.MADE_UP_ANSWER, "last-id-as-told")
def tell_python_that_a_topic_is_empty(r: Record, has_cause: bool) -> None:
    answer, attach, _ = make_pythons_answer_up(r)
    if has_cause:
        end_connection(r, attach, answer["t"] - 1)


@doctor("last-id-as-told")
def tell_python_so_without_a_logged_failure(r: Record) -> None:
    answer, attach, _ = make_pythons_answer_up(r)
    end_connection(r, attach, answer["t"] - 1)
    r.complaints["python"].clear()


@both_ways(excuses.MADE_UP_ANSWER, "last-id-as-told")
def drop_the_reply_to_python(r: Record, has_cause: bool) -> None:
    """Without its cause, the firewall begins to drop packets only after the reply."""
    answer, _, reply = make_pythons_answer_up(r)
    add_cut(r, reply["t"] + (-1 if has_cause else 1), answer["t"] + SECOND)


@both_ways(excuses.MADE_UP_ANSWER, "last-id-as-told")
def end_pythons_connection_at_a_door(r: Record, has_cause: bool) -> None:
    """Without its cause, nothing has failed or moved."""
    keep_only(r, "none")
    r.live[:] = [
        event for event in r.live if event["e"] != "last" or not excuses.changed_hands(r, r.topic_of(event), event["t"] - SECOND, event["t"] + SECOND)
    ]
    answer, attach, reply = make_pythons_answer_up(r)
    r.wire.remove(reply)
    end_connection(r, attach, answer["t"] - 1)
    if has_cause:
        add_fault(r, "kill-broker", answer["t"] - SECOND, answer["t"])


@both_ways(excuses.MADE_UP_ANSWER, "last-id-as-told")
def never_answer_python(r: Record, has_cause: bool) -> None:
    """Without its cause, the fault drops no packet of the client's."""
    answer, _, reply = make_pythons_answer_up(r)
    r.wire.remove(reply)
    add_fault(r, "cut-broker", answer["t"] - SECOND, answer["t"], nodes=list(r.ports))
    add_cut(r, answer["t"] - SECOND, answer["t"], "clients" if has_cause else "storage-0")


def make_go_say_no(r: Record, reply: Event | None) -> None:
    """Under a short fault it asks before its next message, gets this reply at once, and gives up after five seconds."""

    def had_a_receipt(got: Event) -> bool:
        return got["a"].startswith("R-") and "ask" in r.actors[got["a"]] and r.receipts.get(got["m"], got)["t"] < got["t"] - 100

    got = middle(event for event in r.by_kind["got"] if "-go" in event["a"] and had_a_receipt(event))
    attach, asked = excuses.attaches_of(r, got)[0], got["t"] - 2
    usual = {"a": got["a"], "s": got["s"]}
    index = r.live.index(got)
    r.live[index:index] = [usual | {"e": "has?", "t": asked}, usual | {"e": "has", "t": asked + 5 * SECOND, "answer": False}]
    r.wire[:] = [event for event in r.wire if event["e"] != "last?"]
    line = {"c": -1, "port": attach.request["port"], "t": asked + 1, "request": 1}
    said = [attach.request | {"who": 0}, attach.request["answer"], {"e": "last?", "who": 0, "down": 0}, *([reply | {"down": 1}] if reply else [])]
    r.wire[-1:-1] = [{key: value for key, value in (event | line).items() if key != "answer"} for event in said]
    r.complaints["go"].append(Complaint(asked + 5 * SECOND, f'msg="Failed to getLastMessageID" topic="{r.topic_of(got)}"'))
    keep_only(r, "none")
    add_fault(r, "kill-storage", asked, asked + SECOND)


@both_ways(excuses.MADE_UP_ANSWER, "has-message")
def refuse_gos_question(r: Record, has_cause: bool) -> None:
    """Without its cause, the error is not one of a move."""
    make_go_say_no(r, {"e": "error", "error": excuses.CONSUMER_NOT_FOUND if has_cause else 0})


@doctor("has-message")
def never_answer_go(r: Record) -> None:
    make_go_say_no(r, None)


def blind(r: Record, *ends: int) -> None:
    """The run becomes one under TLS, with a fault throughout, in which nothing moves and connections end only at these times."""
    r.plan["front"] = "tls"
    r.wire[:] = [{"e": "end", "c": number, "t": time} for number, time in enumerate(ends)]
    r.moves.clear()
    r.admin[:] = [call for call in r.admin if call["e"] != "unload"]
    keep_only(r, "none")
    add_fault(r, "kill-storage", r.phases["load"], r.phases["end"], nodes=["storage-0"])


def misplace_pythons_seek(r: Record, has_failed: bool, has_ended: bool) -> None:
    events = next(r.by_actor[name] for name, actor in r.actors.items() if name.startswith("R-python") and "seek" in actor)
    triples = zip(events, events[1:], events[2:], strict=False)
    seek, sought, got = middle(three for three in triples if [each["e"] for each in three] == ["seek", "sought", "got"] and "m" in three[0])
    got["m"] = next(other["m"] for other in r.logs[r.topic_of(got)] if other["m"] != seek["m"])
    r.complaints["python"][:] = [Complaint(sought["t"], f"[{r.topic_of(got)}, reader, 1] Failed to seek: Retryable")] * has_failed
    blind(r, *[sought["t"]] * has_ended)


@both_ways(excuses.MADE_UP_ANSWER, "seek-reader")
def misplace_a_seek_under_tls(r: Record, has_cause: bool) -> None:
    misplace_pythons_seek(r, has_failed=has_cause, has_ended=True)


@doctor("seek-reader")
def refuse_a_seek_on_a_sound_connection_under_tls(r: Record) -> None:
    misplace_pythons_seek(r, has_failed=True, has_ended=False)


@doctor("seek-reader")
def end_a_connection_of_a_sound_cluster_under_tls(r: Record) -> None:
    misplace_pythons_seek(r, has_failed=True, has_ended=True)
    keep_only(r, "none")


@both_ways(excuses.SEEK_AT_A_MOVE, "no-fatal-error")
def fail_a_seek_under_tls(r: Record, has_cause: bool) -> None:
    sought = middle(event for event in r.by_kind["sought"] if "java" in event["a"])
    sought |= {"e": "failed", "error": "ConsumerNotFound"}
    blind(r)
    r.moves[r.plan["shards"][r.topic_of(sought)]] = [sought["t"]] * has_cause


@both_ways(excuses.CUT_OFF_QUESTION, "no-fatal-error")
def fail_a_question(r: Record, has_cause: bool) -> None:
    answer, attach = on_a_sound_attach(r, "last", "python")
    answer |= {"e": "ask-failed", "error": "ConsumerNotFound"}
    add_fault(r, "maroon-broker", answer["t"] - SECOND, answer["t"])
    if has_cause:
        end_connection(r, attach, answer["t"] + 1)


@both_ways(excuses.SEEK_AT_A_MOVE, "no-fatal-error")
def fail_a_seek(r: Record, has_cause: bool) -> None:
    refuse_javas_seek(r, has_cause, "ConsumerNotFound")


@both_ways(excuses.SEEK_AT_A_MOVE, "no-fatal-error")
def interrupt_a_seek(r: Record, has_cause: bool) -> None:
    refuse_javas_seek(r, has_cause, "the topic has moved, and this may not have been done; repeat it")


def refuse_javas_seek(r: Record, has_cause: bool, error: str) -> None:
    def is_quiet(sought: Event) -> bool:
        return not excuses.changed_hands(r, r.topic_of(sought), sought["t"] - 2 * SECOND, sought["t"])

    sought = middle(event for event in r.by_kind["sought"] if "java" in event["a"] and is_quiet(event))
    sought |= {"e": "failed", "error": error}
    if has_cause:
        producer = next(attach for attach in r.producers if attach.request["topic"] == r.topic_of(sought) and attach.ended > sought["t"])
        close = {"e": "close-producer", "t": sought["t"], "c": producer.request["c"], "who": producer.request["who"], "down": 1}
        r.wire.insert(producer.request["answer"]["i"] + 1, close)


@both_ways(excuses.GO_SEEKS_BACK, "no-fatal-error")
def close_gos_reader_after_a_seek(r: Record, has_cause: bool) -> None:
    got = [event for event in r.by_kind["got"] if event["a"].startswith("R-go") and "seek" not in r.actors[event["a"]]][-1]
    add(r, got, "seek", got["t"] + 1, time=got["time"] - 1 if has_cause else got["time"] + 10**7)
    add(r, got, "failed", got["t"] + 2, error="consumer closed: ConsumerClosed")


def drop_a_message(r: Record, language: str, has_cause: bool) -> None:
    def is_plain(got: Event) -> bool:
        actor = r.actors[got["a"]]
        return actor["kind"] == "reader" and "ask" in actor and got["id"][1] > 8

    got, attach = on_a_sound_attach(r, "got", language, is_plain)
    session = [event for event in gots(r.by_actor[got["a"]]) if event["s"] == got["s"]]
    r.live.remove(session[session.index(got) - 1])
    if has_cause:
        end_connection(r, attach, got["t"] - 1)


@both_ways(excuses.JAVA_SORTS_LATE, "reader-gap-free")
def let_java_drop_a_message(r: Record, has_cause: bool) -> None:
    drop_a_message(r, "java", has_cause)


@both_ways(excuses.GO_READS_ON, "reader-gap-free")
def let_go_drop_a_message(r: Record, has_cause: bool) -> None:
    drop_a_message(r, "go", has_cause)


@both_ways(excuses.GO_FIRST_ATTACH, "no-fatal-error")
def fail_gos_first_subscribe(r: Record, has_cause: bool) -> None:
    """Without its cause, the connection that has ended is another client's."""
    got, _ = on_a_sound_attach(r, "got", "go", lambda event: r.kind(r.topic_of(event)) == "plain")
    add(r, got | {"s": 999}, "open", got["t"])
    add(r, got | {"s": 999}, "failed", got["t"] + 2, error="unable add consumer handler when con closed")
    add_fault(r, "kill-broker", got["t"], got["t"] + SECOND)
    r.wire[:] = [event for event in r.wire if event["e"] != "end"]
    r.wire.append({"e": "connect", "c": -1, "t": 0, "client": "Pulsar-Go-v0.21.0" if has_cause else "Pulsar-Java-v4.2.4"})
    r.wire.append({"e": "end", "c": -1, "t": got["t"] + 1})


@both_ways(excuses.RUST_STREAM, "rust-client")
def end_rusts_stream(r: Record, has_cause: bool) -> None:
    fail_rust(r, has_cause, "the stream has ended")


@both_ways(excuses.RUST_STREAM, "rust-client")
def end_rusts_stream_before_an_ack(r: Record, has_cause: bool) -> None:
    fail_rust(r, has_cause, "cannot send message to the consumer engine: the channel is closed")


def fail_rust(r: Record, has_cause: bool, error: str) -> None:
    got, attach = on_a_sound_attach(r, "got", "rust")
    add(r, got, "failed", got["t"] + 2, error=error)
    add_fault(r, "kill-broker", got["t"], got["t"] + SECOND)
    if has_cause:
        end_connection(r, attach, got["t"] + 1)
        r.wire[:] = [event for event in r.wire if event["e"] != "subscribe" or event["t"] < got["t"] or not event.get("name", "").startswith(got["a"])]


@both_ways(excuses.RUST_QUEUE, "rust-client")
def send_rusts_reader_a_message_again(r: Record, has_cause: bool) -> None:
    """Without its cause, the client was sent away on a sound connection."""
    got, attach = on_a_sound_attach(r, "got", "rust", lambda event: event["a"].startswith("R-"))
    message = next(each for each in attach.of("message") if entry_of(each["id"]) == entry_of(got["id"]))
    line = {"c": -1, "who": 0, "t": got["t"] + 2}
    again = [attach.request | line, attach.request["answer"] | line, message | line]
    r.wire[-1:-1] = [{key: value for key, value in event.items() if key != "answer"} for event in again]
    r.live.append(got | {"t": got["t"] + 3})
    if has_cause:
        end_connection(r, attach, got["t"] + 1)


def hang_rusts_close(r: Record, queued: int, tells_its_broker: bool) -> None:
    """A subscription's only consumer ends with a close, when it has been sent so many messages that it has not taken."""
    got, attach = on_a_sound_attach(r, "got", "rust", lambda event: r.actors[event["a"]].get("type") == "Exclusive")
    title = f"{got['a']}#{got['s']}"
    r.live[:] = [event for event in r.live if event["a"] != got["a"] or event["t"] <= got["t"]]
    add(r, got, "close", got["t"] + 1)
    later = {id(event) for event in attach.events if event["t"] > got["t"]}
    later |= {id(event) for event in r.wire if event["e"] == "subscribe" and event.get("name") == title and event["t"] > got["t"]}
    r.wire[:] = [event for event in r.wire if id(event) not in later]
    message = [each for each in attach.of("message") if each["t"] <= got["t"]][-1]
    sent = sum(each.get("n", 1) for each in attach.of("message") if each["t"] <= got["t"])
    taken = sum(each["t"] > attach.request["t"] for each in excuses.session_until(r, got, "got"))
    message["n"] = message.get("n", 1) + queued - (sent - taken)
    if tells_its_broker:
        r.wire.insert(-1, {"e": "close-consumer", "c": message["c"], "who": message["who"], "down": 0, "request": -2, "t": got["t"] + 2})


@both_ways(excuses.RUST_CLOSE, "recovers")
def hang_rusts_close_with_a_full_queue(r: Record, has_cause: bool) -> None:
    hang_rusts_close(r, excuses.RUST_QUEUE_MAX + has_cause, False)


@doctor("recovers")
def leave_rusts_close_unanswered(r: Record) -> None:
    hang_rusts_close(r, excuses.RUST_QUEUE_MAX + 1, True)


@both_ways(excuses.RUST_NAMES, "rust-client")
def start_rusts_reader_again(r: Record, has_cause: bool) -> None:
    session = rust_reader(r)
    excuses.session_until(r, session[0], "opened")[0]["subscription"] = "sub_billing1" if has_cause else "sub_x9QzR7kT"
    r.live.append(session[0] | {"t": session[-1]["t"] + 1})


def lose_a_namesake(r: Record) -> tuple[Event, Event]:
    """A send gets the receipt of the one before, and is not stored. Returns the receipts of that one, and of the one before that."""
    log = next(log for topic, log in r.logs.items() if topic.endswith("same-id-and-timeouts"))
    other, earlier, later = [got for got in log if "java" in got["m"] and got["m"] in r.receipts][:3]
    r.receipts[later["m"]]["id"] = earlier["id"]
    r.last.remove(later)
    return r.receipts[earlier["m"]], r.receipts[other["m"]]


TIMEOUT = {"e": "send-failed", "error": "TimeoutException"}


@both_ways(excuses.LATE_RECEIPT, "acked-durable", "late-receipt")
def complete_a_send_with_the_receipt_before(r: Record, has_cause: bool) -> None:
    """Without its cause, it is another send that has timed out."""
    named, other = lose_a_namesake(r)
    (named if has_cause else other).update(TIMEOUT)


@doctor("acked-durable")
def take_a_new_message_for_the_resend_of_one_that_timed_out(r: Record) -> None:
    named, _ = lose_a_namesake(r)
    receipts = (each for attach in r.producers if attach.request["topic"] == r.topic_of(named) for each in attach.of("receipt"))
    receipt = next(each for each in receipts if entry_of(each["id"]) == entry_of(named["id"]))
    r.wire.insert(receipt["i"], dict(receipt))
    named.update(TIMEOUT)


def shift_gos_receipts(r: Record, has_ended: bool = True) -> tuple[Attach, Event]:
    """A send had its receipt on an earlier connection too, and the next two are each told the ID of the one before.
    Returns their attach, and the application's receipt of the second."""
    acked = (sent for sent in r.by_kind["sent"] if r.actors[sent["a"]].get("client") == "alone" and r.stored(sent["m"]))
    first = middle(acked)
    first, second, third = [sent for sent in r.acked_on[r.topic_of(first)] if sent["a"] == first["a"] and sent["t"] >= first["t"]][:3]
    (attach, _), *_ = excuses.answered_with(r, r.topic_of(first), first["id"])
    send, receipt = next(pair for pair in zip(attach.of("send"), attach.of("receipt")) if entry_of(pair[1]["id"]) == entry_of(first["id"]))
    old = [attach.request, attach.request["answer"], send, receipt, *[{"e": "end"}] * has_ended]
    r.wire[:0] = [event | {"c": -1, "t": attach.request["t"] - 1} for event in old]
    second["id"], third["id"] = first["id"], second["id"]
    return attach, second


@both_ways(excuses.GO_OLD_RECEIPT, "receipt-id", "id-unique")
def give_go_a_receipt_twice(r: Record, has_cause: bool) -> None:
    """Without its cause, the earlier connection has not ended."""
    shift_gos_receipts(r, has_cause)


@doctor("receipt-id", "id-unique")
def answer_gos_next_send_with_the_id_of_its_resend(r: Record) -> None:
    attach, second = shift_gos_receipts(r)
    own = entry_of(r.stored(second["m"])["id"])
    next(receipt for receipt in attach.of("receipt") if entry_of(receipt["id"]) == own)["id"] = second["id"]


def stall_at_a_cold_start(r: Record, fault: str, absent_seats: int, seconds: int = 45) -> None:
    """It begins once the probe has had a receipt, however late that came."""
    probe = next(topic for topic, kind in r.topics.items() if kind == "probe")
    began = next(sent["t"] for sent in r.acked_on[probe] if len(r.synced[sent["m"]]) in (2, 3)) + 1
    seats = sorted(excuses.last_seats(r, probe, began))
    keep_only(r, "none")
    add_fault(r, fault, began, began + seconds * SECOND, nodes=seats[:absent_seats])
    hold_up(r, began, 45)


@both_ways(excuses.ABSENT_AT_A_COLD_START, "stall")
def stall_a_probe_until_its_seat_returns(r: Record, has_cause: bool) -> None:
    """Without its cause, the wait goes on long after the node is back."""
    stall_at_a_cold_start(r, "power-cut-loses-a-node", 1, 45 if has_cause else 5)


@doctor("stall")
def stall_a_probe_whose_seats_are_all_back(r: Record) -> None:
    stall_at_a_cold_start(r, "power-cut-loses-a-node", 0)


@both_ways(excuses.ABSENT_AT_A_COLD_START, "stall")
def stall_a_probe_during_a_roll_call(r: Record, has_cause: bool) -> None:
    """Without its cause, its owner still has two seats."""
    stall_at_a_cold_start(r, "cold-etcd-two-absent", 2 if has_cause else 1)


@both_ways(excuses.KEEP_ALIVE, "stall-any-client")
def stall_go_at_a_silent_broker(r: Record, has_cause: bool) -> None:
    """Without its cause, the client has a short keep-alive."""
    actor = next(actor for actor in r.plan["actors"] if actor["kind"] == "producer" and actor["language"] == "go")
    actor["client"], first = "stock" if has_cause else "fast-a", r.by_actor[actor["name"]][0]
    add_fault(r, "silent-broker", first["t"] - 45 * SECOND, first["t"])
    first["t"] -= 45 * SECOND


def list_as_unconfirmed(r: Record, began: int, ended: int, namespace: str = "check/ttl") -> None:
    add_fault(r, "restore-etcd", began, ended)
    r.events.append({"e": "unconfirmed", "began": began, "t": ended, "scopes": [namespace]})


def deliver_an_expired_message(r: Record) -> tuple[Event, int]:
    """Returns the delivery, and when its consumer opened."""
    got = [event for event in gots(r.live) if r.kind(r.topic_of(event)) == "ttl"][-1]
    got["m"] = r.acked_on[r.topic_of(got)][0]["m"]
    return got, excuses.session_until(r, got, "open")[0]["t"]


@both_ways(excuses.UNCONFIRMED_LIMIT, "ttl-not-late")
def deliver_an_expired_message_after_a_restore(r: Record, has_cause: bool) -> None:
    """Without its cause, the limit had been confirmed by the time that the consumer came."""
    _, opened = deliver_an_expired_message(r)
    list_as_unconfirmed(r, opened - 9 * SECOND, opened + (2 if has_cause else -2) * SECOND)


@doctor("ttl-not-late")
def deliver_an_expired_message_after_a_restore_that_suspended_other_limits(r: Record) -> None:
    _, opened = deliver_an_expired_message(r)
    list_as_unconfirmed(r, opened - 9 * SECOND, opened + 2 * SECOND, "check/retention")


@doctor("ttl-not-late")
def deliver_an_expired_message_to_a_consumer_from_before_a_restore(r: Record) -> None:
    got, opened = deliver_an_expired_message(r)
    got["t"] = opened + (excuses.OPERATION_TIMEOUT + 5) * SECOND
    list_as_unconfirmed(r, got["t"] - 2 * SECOND, got["t"] + SECOND)


def recover_an_expired_message(r: Record, failed_after: float, taken_over_before: float) -> None:
    """Its broker fails some seconds after the receipt, and the takeover comes some seconds before the consumer opens."""
    got, opened = deliver_an_expired_message(r)
    keep_only(r, "none")
    r.live[:] = [event for event in r.live if event is got or event["e"] != "got"]
    add_fault(r, "kill-broker", r.receipts[got["m"]]["t"] + int(failed_after * SECOND), opened)
    r.takeovers[r.plan["shards"][r.topic_of(got)]] = [opened - int(taken_over_before * SECOND)]


@doctor("ttl-not-late", excuse=None)
def date_a_recovered_message_by_its_takeover(r: Record) -> None:
    recover_an_expired_message(r, 0.05, 1)


@doctor("ttl-not-late")
def date_a_saved_message_by_its_takeover(r: Record) -> None:
    recover_an_expired_message(r, 1.5, 1)


@doctor("ttl-not-late")
def keep_a_recovered_message_too_long_after_its_takeover(r: Record) -> None:
    recover_an_expired_message(r, 0.05, TTL_SECONDS * 1.5)


def starve(r: Record, name: str, topic: str) -> list[str]:
    """The subscription's own consumers never get the topic's last message."""
    label = r.acked_on[topic][-1]["m"]
    r.live[:] = [event for event in r.live if event.get("m") != label or r.actors[event["a"]].get("subscription") != name]
    return [label]


def starve_a_pattern(r: Record, logged: str, was_attached: bool) -> Event:
    """Returns a subscribe of the pattern's to that topic."""
    name, (_, topics) = next(item for item in r.subscriptions.items() if "pattern" in item[1][0] and item[1][0]["language"] == "python")
    request = next(attach.request for attach in r.consumers if attach.cursor[1] == name and attach.cursor[0] in topics and attach.of("ack"))
    topic = request["topic"]
    starve(r, name, topic)
    r.failed_patterns[:] = [Complaint(request["t"], f"[{name}] {logged.format(topic=topic)}")]
    keep_only(r, "none")
    add_fault(r, "kill-broker", request["t"] - SECOND, request["t"])
    if not was_attached:
        r.wire[:] = [event for event in r.wire if (event.get("topic"), event.get("subscription")) != (topic, name)]
    return request


@both_ways(excuses.FIRST_SUBSCRIBE, "recovers")
def keep_a_topic_from_a_pattern(r: Record, has_cause: bool) -> None:
    starve_a_pattern(r, "Unable to create Consumer", was_attached=not has_cause)


@doctor("recovers")
def fail_the_subscribe_of_a_pattern_in_a_sound_cluster(r: Record) -> None:
    starve_a_pattern(r, "Failed to subscribe to topics: {topic}", was_attached=False)
    keep_only(r, "none")


@doctor("recovers")
def fail_the_subscribe_of_a_pattern_before_the_topic_exists(r: Record) -> None:
    starve_a_pattern(r, "Unable to create Consumer", was_attached=False)
    keep_only(r, "none")
    add_fault(r, "kill-broker", r.phases["load"] - SECOND, r.phases["load"])
    r.failed_patterns[0] = r.failed_patterns[0]._replace(time=r.phases["load"])


@doctor("recovers")
def ignore_the_subscribe_of_a_pattern(r: Record) -> None:
    request = starve_a_pattern(r, "Unable to create Consumer", was_attached=False)
    r.wire.insert(-1, {key: value for key, value in request.items() if key != "answer"} | {"c": -1})


@both_ways(excuses.FIRST_SUBSCRIBE, "recovers")
def fail_one_topic_of_a_pattern(r: Record, has_cause: bool) -> None:
    starve_a_pattern(r, "Failed to subscribe to topics: " + ("{topic}" if has_cause else "another"), was_attached=False)


@both_ways(excuses.FIRST_SUBSCRIBE, "no-fatal-error")
def let_go_close_its_partitions(r: Record, has_cause: bool) -> None:
    """Without its cause, it had all the partitions that there were."""
    got, attach = on_a_sound_attach(r, "got", "go", lambda event: r.actors[event["a"]].get("partitioned"))
    close = {"e": "close-consumer", "t": got["t"], "c": attach.request["c"], "who": attach.request["who"], "down": 0}
    r.wire.insert(attach.request["answer"]["i"] + 1, close)
    add(r, got, "ack-failed", got["t"] + 1, error="consumer is closed")
    r.admin[:] = [call for call in r.admin if call["e"] != "grow"] + [{"e": "grow", "began": 0, "body": 9 if has_cause else 1}]


@both_ways(excuses.BEGUN_BATCH, "recovers")
def stall_a_key(r: Record, has_cause: bool) -> None:
    def is_meant(actor: Event) -> bool:
        return actor.get("type") == "Key_Shared" and actor["language"] == "python" and r.kind(actor["topic"]) == "plain"

    closing = [event for event in r.by_kind["close"] if is_meant(r.actors[event["a"]]) and event["t"] > r.phases["closing"]][-1]
    actor, attach = r.actors[closing["a"]], excuses.attaches_of(r, closing)[-1]
    actor["batch_index"] = False
    entry = entry_of(r.stored(starve(r, actor["subscription"], actor["topic"])[0])["id"])
    for ack in attach.of("ack"):
        ack["ids"] = [id for id in ack["ids"] if entry_of(id) != entry]
    message = {"e": "message", "t": closing["t"] - 1, "c": attach.request["c"], "who": attach.request["who"], "id": [*entry, None, None]}
    r.wire.insert(attach.request["answer"]["i"] + 1, message | ({"bits": "2"} if has_cause else {}))


def add_a_sound_feed_consumer_of_gos(r: Record) -> Event:
    """The record's own may have hung. This one has a subscription of its own, and has got what the best served client has."""
    models = (actor for actor in r.feed_actors.values() if actor["topic"] == FEEDS[1])
    model = max(models, key=lambda actor: len(first_deliveries(r, actor["subscription"])))
    actor = model | {"name": "C-go-planted", "language": "go", "subscription": "planted"}
    r.fed += [event | {"a": actor["name"]} for event in r.fed if event["a"] == model["name"]]
    r.plan["feed_actors"].append(actor)
    r.feed_actors[actor["name"]] = actor
    return actor


def hang_go_on_a_feed(r: Record, ended: tuple[int, ...] = (-1, -2), kept: tuple[str, ...] = ("early", "last")) -> int:
    """Go's only consumer of a feed subscribes anew in place of taking its last message, and is never heard of again. It is answered
    on the connection -1, and not on -2. Returns the time."""
    actor = add_a_sound_feed_consumer_of_gos(r)
    got = [got for got in first_deliveries(r, actor["subscription"]).values() if got["m"] in r.receipts][-1]
    r.fed[:] = [event for event in r.fed if event["a"] != got["a"] or event["t"] < got["t"]] + [{"a": got["a"], "s": 999, "e": "open", "t": got["t"]}]
    add_fault(r, "kill-broker", got["t"], got["t"] + SECOND)
    usual = {"c": -1, "port": 0, "t": got["t"], "request": 1}
    subscribe = usual | {"e": "subscribe", "who": 1, "down": 0, "name": f"{got['a']}#999", "subscription": actor["subscription"]}
    r.wire += [subscribe | {"topic": got["topic"]}, usual | {"e": "success", "down": 1}, subscribe | {"c": -2, "topic": "another"}]
    r.wire += [{"e": "end", "c": connection, "t": got["t"] + 1} for connection in ended]
    r.complaints["go"].append(Complaint(got["t"], f'msg="Failed to create consumer" name="{got["a"]}#999"'))
    r.owed[:] = [got | {"a": f"{when}-{actor['subscription']}"} for when in kept]
    return got["t"]


@both_ways(excuses.GO_HANGS, "feed-complete")
def let_gos_subscribe_hang(r: Record, has_cause: bool) -> None:
    hang_go_on_a_feed(r, ended=(-1, -2) if has_cause else (-2,))


@doctor("feed-complete")
def never_answer_gos_subscribe(r: Record) -> None:
    hang_go_on_a_feed(r, ended=(-1,))


@both_ways(excuses.GO_HANGS, "feed-complete")
def let_gos_subscribe_hang_under_tls(r: Record, has_cause: bool) -> None:
    """Without its cause, no partition has failed."""
    blind(r, hang_go_on_a_feed(r) + 1)
    if not has_cause:
        r.complaints["go"].clear()


@doctor("feed-complete")
def hold_a_feed_up_until_the_brokers_restart(r: Record) -> None:
    hang_go_on_a_feed(r, kept=("last",))


@doctor("feed-complete")
def lose_a_message_behind_a_subscribe_that_hangs(r: Record) -> None:
    hang_go_on_a_feed(r, kept=("early",))


# What the last ID must be where there are chunks


def ask_for_the_last_id(r: Record, time: int, entry: tuple[int, int]) -> None:
    answer = {"ledgerId": entry[0], "entryId": entry[1]}
    r.admin.append({"e": "last-id", "status": 200, "topic": r.topic_of(stored(r, "large")), "began": time, "answer": answer})


def receipts_of_large(r: Record) -> list[tuple[Event, bool]]:
    """In their order, each with whether it is that of a message's end."""
    topic = r.topic_of(stored(r, "large"))
    receipts = sorted((each for attach in r.producers if attach.request["topic"] == topic for each in attach.of("receipt")), key=lambda each: each["i"])
    whole = {entry for entry, message in r.entries[topic].items() if not is_early_chunk(message)}
    return [(receipt, entry_of(receipt["id"]) in whole) for receipt in receipts]


@doctor("last-id", excuse=None)
def leave_an_unfinished_message_out_of_the_last_id(r: Record) -> None:
    receipts = receipts_of_large(r)
    ends = (index for index, (_, is_end) in enumerate(receipts[:-2]) if is_end and not receipts[index + 1][1])
    index = next(index for index in ends if receipts[index + 1][0]["t"] + 1 < receipts[index + 2][0]["t"])
    ask_for_the_last_id(r, receipts[index + 1][0]["t"] + 1, entry_of(receipts[index][0]["id"]))


@doctor("last-id")
def leave_a_finished_message_out_of_the_last_id(r: Record) -> None:
    earlier, later = [receipt for receipt, is_end in receipts_of_large(r) if is_end][:2]
    ask_for_the_last_id(r, later["t"] + 1, entry_of(earlier["id"]))


@doctor("last-id")
def call_an_early_chunk_the_last_id(r: Record) -> None:
    receipt = next(receipt for receipt, is_end in receipts_of_large(r) if not is_end)
    ask_for_the_last_id(r, receipt["t"], entry_of(receipt["id"]))
