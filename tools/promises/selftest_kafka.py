"""The doctors of the checks of Kafka's clients. See `selftest.py`."""

import excuses
from billing import Event, of_kind
from kafka import FEED, GROUPS, STRIDE, by_label, by_place, gots
from record import SECOND, Record
from selftest import doctor, middle, swap
from selftest_excuses import add_fault, both_ways


def sent(r: Record) -> Event:
    return middle(event for event in of_kind(r.hauliers, "sent") if "offset" in event)


def stored(r: Record, by: str = "log") -> Event:
    return by_label(gots(r, by))[sent(r)["m"]]


def lose(r: Record) -> None:
    r.hauliers.remove(stored(r))


def log_of(r: Record, producer: str) -> list[Event]:
    return [got for got in by_place(gots(r, "log"))["hauls", 0] if got["m"].startswith(producer)]


@doctor("kafka-stored-once", "kafka-offsets", "kafka-crossings")
def lose_a_record(r: Record) -> None:
    lose(r)


@doctor("kafka-stored-once")
def lose_a_record_that_was_only_seen(r: Record) -> None:
    receipt = sent(r)
    lose(r)
    r.hauliers.remove(receipt)


@doctor("kafka-stored-once")
def store_a_resend_again(r: Record) -> None:
    r.hauliers.append(stored(r))


@doctor("kafka-stored-once")
def tell_a_producer_another_offset(r: Record) -> None:
    sent(r)["offset"] += 1


@doctor("kafka-stored-once")
def tell_a_producer_no_offset_for_its_last_record(r: Record) -> None:
    by_label(of_kind(r.hauliers, "sent"))[log_of(r, "patient")[-1]["m"]]["offset"] = None


@doctor("kafka-stored-once")
def change_a_record(r: Record) -> None:
    stored(r, "fed")["crc"] += 1


@doctor("kafka-order")
def swap_a_producers_records(r: Record) -> None:
    swap(*log_of(r, "hasty")[:2], "m")


@doctor("kafka-order")
def store_a_record_behind_one_that_was_sent_after_its_receipt(r: Record) -> None:
    by_label(of_kind(r.hauliers, "sent"))[log_of(r, "hasty")[-1]["m"]]["t"] = r.phases["load"]


@doctor("kafka-offsets")
def give_an_offset_two_records(r: Record) -> None:
    stored(r, "sticky")["offset"] += 1


@doctor("kafka-offsets")
def skip_a_stride_after_kafkas_first_record(r: Record) -> None:
    last = log_of(r, "")[-1]
    for got in gots(r, "log", *GROUPS):
        if got["m"] == last["m"] and FEED not in got["place"]:
            got["offset"] = (got["offset"] // STRIDE + 1) * STRIDE


@doctor("kafka-offsets")
def give_a_feeds_record_two_offsets(r: Record) -> None:
    r.hauliers.append(stored(r, "fed") | {"offset": 1 << 40})


@doctor("kafka-groups")
def keep_the_last_record_from_a_group(r: Record) -> None:
    label = log_of(r, "")[-1]["m"]
    r.hauliers[:] = [event for event in r.hauliers if (event.get("by"), event.get("m")) != ("eager", label)]


@doctor("kafka-groups")
def deliver_a_feeds_record_late(r: Record) -> None:
    late = stored(r, "fed")
    r.hauliers.remove(late)
    r.hauliers.append(late | {"run": -1})


@doctor("kafka-groups")
def fetch_a_record_twice(r: Record) -> None:
    r.hauliers.insert(r.hauliers.index(stored(r, "eager")), stored(r, "eager"))


def tell_at_the_end(r: Record, offset: int | None) -> None:
    """By default it is the offset of the group's first commit."""
    first = next(event for event in of_kind(r.hauliers, "committed") if event["group"] == "eager" and event["offsets"])
    topic, partition, oldest = first["offsets"][0]
    r.hauliers.append(first | {"e": "told", "began": r.phases["end"], "t": r.phases["end"], "offsets": [[topic, partition, offset or oldest]]})


@doctor("kafka-commits")
def undo_commits(r: Record) -> None:
    tell_at_the_end(r, None)


@doctor("kafka-commits")
def forget_a_group(r: Record) -> None:
    tell_at_the_end(r, -1001)


@doctor("kafka-commits")
def make_a_commit_up(r: Record) -> None:
    tell_at_the_end(r, 1 << 40)


@doctor("kafka-crossings")
def give_pulsars_reader_another_header(r: Record) -> None:
    middle(of_kind(r.hauliers, "crossed"))["crc"] += 1


@doctor("kafka-crossings")
def show_kafkas_reader_an_aborted_invoice(r: Record) -> None:
    got = middle(by_place(gots(r, "mirror"))["invoices", 0])
    r.hauliers.insert(r.hauliers.index(got), got | {"m": "scan aborted"})


@doctor("kafka-crossings")
def keep_a_devices_last_report_from_kafkas_reader(r: Record) -> None:
    r.hauliers.remove([got for got in gots(r, "mirror-log") if got["m"].startswith("truck1:")][-1])


@doctor("kafka-recovers")
def fail_a_produce(r: Record) -> None:
    sent(r).update(e="send-failed", name="OUT_OF_ORDER_SEQUENCE_NUMBER")


@doctor("kafka-recovers")
def refuse_a_sound_token(r: Record) -> None:
    r.hauliers.append({"t": r.phases["calm"], "e": "error", "by": "hasty", "name": "_AUTHENTICATION", "text": "Invalid token", "is_fatal": False})


def call_a_topic_unknown(r: Record, answer: str | None) -> None:
    time, text = r.phases["calm"], "Subscribed topic not available: hauls: Broker: Unknown topic or partition"
    add_fault(r, "pause-broker", time - SECOND, time)
    r.hauliers[:] = [event for event in r.hauliers if event["e"] != "refusal"]
    r.hauliers += [{"t": time, "e": "refusal", "by": "eager", "topic": "hauls", "text": answer}] if answer else []
    r.hauliers.append({"t": time, "e": "error", "by": "eager", "name": "UNKNOWN_TOPIC_OR_PART", "text": text, "is_fatal": False})


@both_ways(excuses.RENAMED_DOUBT, "kafka-recovers")
def tell_a_group_that_its_topic_is_unknown(r: Record, has_cause: bool) -> None:
    """Without its cause, that is what the broker has said."""
    call_a_topic_unknown(r, "Broker: Leader not available" if has_cause else "Broker: Unknown topic or partition")


@doctor("kafka-recovers")
def call_a_topic_unknown_without_any_answer(r: Record) -> None:
    call_a_topic_unknown(r, None)


@doctor("kafka-recovers")
def never_serve_a_group_again(r: Record) -> None:
    r.hauliers[:] = [event for event in r.hauliers if event["e"] != "done"]
    next(event for event in r.noted("phase") if event["name"] == "closing")["t"] += SECOND
