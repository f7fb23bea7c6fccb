//! Go's client, whose attach can overtake the sends that it has queued for the same connection.

use pulsar_wire::{AccessMode, CloseProducer, Command, Producer, ServerError};

use super::deduplication::{FINGERPRINT, HOUSEKEEPING, JAVA, again, by_number};
use super::rig::*;

const GO: &str = "Pulsar-Go-v0.21.0";
const PRODUCER: Address = Address { client: A, attachment: Attachment::Producer(0) };

/// Go's producer "p" has reconnected on `A`.
fn reconnected(mut rig: Rig) -> Rig {
    [A, B].into_iter().for_each(|client| rig.connect(client, GO));
    rig.produce(A, again("p"));
    rig
}

fn attach(epoch: u64) -> Producer {
    Producer { epoch, ..producer("p") }
}

fn write(rig: &mut Rig, numbers: impl IntoIterator<Item = u64>) {
    numbers.into_iter().for_each(|number| rig.tell(A, send("p", number)));
}

/// The numbers of the receipts that `A` has been sent, with `None` for the answer to an attach.
fn answers(rig: &mut Rig) -> Vec<Option<u64>> {
    rig.settle();
    let answer = |command| match command {
        Command::SendReceipt(receipt) => Some(Some(receipt.sequence_id)),
        Command::ProducerSuccess(_) => Some(None),
        Command::Ping => None,
        other => panic!("{other:?}"),
    };
    rig.heard(A).into_iter().filter_map(answer).collect()
}

#[test]
fn sends_that_a_repeated_attach_overtakes_are_stored_once_and_in_order() {
    // Of four sends, some come before the attach, some before its answer, and the others after that.
    for (before, unanswered) in (0..=4).flat_map(|before| (before..=4).map(move |end| (before, end))).rev() {
        for rig in [Rig::new(), by_number()] {
            let mut rig = reconnected(rig);
            write(&mut rig, 0..before);
            rig.tell(A, attach(2));
            write(&mut rig, before..unanswered);
            rig.settle();
            write(&mut rig, (unanswered..4).chain(before..5));
            let expected = (0..before).map(Some).chain([None]).chain((before..5).map(Some));
            assert_eq!(answers(&mut rig), Vec::from_iter(expected), "{before}, {unanswered}");
            assert_eq!(rig.stored(), [0, 1, 2, 3, 4], "{before}, {unanswered}");
            assert_eq!(rig.shared.hang_up, [], "that would make other producers repeat their attaches");
        }
    }
}

#[test]
fn resends_that_a_repeated_attach_overtakes_are_still_recognised() {
    let mut rig = reconnected(Rig::new());
    rig.send_all(A, 0..3);
    rig.crash();
    rig.produce(A, attach(2));
    write(&mut rig, [0]);
    rig.ask(A, attach(3));
    write(&mut rig, [1, 2, 3, 1, 2, 3, 4]);
    assert_eq!(answers(&mut rig), [1, 2, 3, 4].map(Some));
    assert_eq!(rig.stored(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_whole_queue_of_stragglers_is_watched_through_two_repetitions_and_then_forgotten() {
    let mut rig = reconnected(Rig::new());
    rig.produce(A, attach(2));
    write(&mut rig, (0..257).chain(0..100));
    rig.ask(A, attach(3));
    write(&mut rig, (100..356).chain(257..1_000));
    rig.settle();
    assert_eq!(rig.stored(), Vec::from_iter(0..1_000));
    rig.heard(A);
    assert_eq!(rig.send_all(A, [999]), [true], "the same bytes are a new message again");
    rig.name_bytes();
}

#[test]
fn closing_a_repeated_attach_that_has_timed_out_forgets_nothing() {
    let mut rig = reconnected(Rig::new());
    rig.produce(A, attach(2));
    write(&mut rig, [0]);
    rig.ask(A, CloseProducer::default());
    rig.tell(A, attach(3));
    assert_eq!(rig.shared.hang_up, [A]);
    rig.produce(B, attach(4));
    assert_eq!(rig.send_all(B, [0, 1]), [false, true]);
}

#[test]
fn a_producer_whose_sends_were_dropped_must_come_back_on_a_new_connection() {
    let refuse: fn(&mut Rig) = |rig| rig.refuse_unknown_send(PRODUCER);
    let lose_and_regain_the_shard: fn(&mut Rig) = |rig| {
        rig.claim(|_| false).abandon(
            None,
            &mut Wire(&mut rig.outbox, &mut Default::default()),
            &mut rig.shared,
        );
        rig.settle();
    };
    for drop_sends in [refuse, lose_and_regain_the_shard] {
        let mut rig = reconnected(Rig::new());
        write(&mut rig, [0]);
        drop_sends(&mut rig);
        write(&mut rig, [1]);
        rig.ask(A, attach(2));
        write(&mut rig, [2, 0, 1, 2]);
        rig.settle();
        assert!(!rig.stored().contains(&2), "{:?}", rig.stored());
        assert_eq!(rig.shared.hang_up, [A]);
        rig.produce(B, attach(3));
        rig.send_all(B, 0..3);
        assert_eq!(rig.stored(), [0, 1, 2]);
    }
}

#[test]
fn the_return_of_one_producer_of_gos_costs_the_others_no_connection() {
    let mut rig = reconnected(Rig::new());
    rig.produce(A, Producer { producer_id: 1, ..producer("q") });
    write(&mut rig, [0]);
    for epoch in [2, 3] {
        rig.refuse(A, send("p", 1));
        write(&mut rig, [2]);
        rig.settle();
        rig.ask(A, attach(epoch));
    }
    write(&mut rig, 1..4);
    assert_eq!(answers(&mut rig), [1, 2, 3].map(Some));
    assert_eq!(rig.stored(), [0, 1, 2, 3]);
    assert!(rig.shared.hang_up.is_empty(), "the connection is closed");
}

#[test]
fn a_straggler_does_not_pass_the_refused_send_after_a_return_has_timed_out() {
    for is_answered in [true, false] {
        let mut rig = reconnected(Rig::new());
        rig.refuse(A, send("p", 0));
        rig.settle();
        rig.tell(A, attach(2));
        if is_answered {
            rig.settle();
        }
        rig.ask(A, CloseProducer::default());
        rig.ask(A, attach(3));
        write(&mut rig, [1]);
        rig.settle();
        assert_eq!((rig.stored(), &rig.shared.hang_up[..]), (vec![], &[A][..]), "{is_answered}");
    }
}

#[test]
fn that_return_costs_the_connection_if_a_straggler_could_pass_for_the_refused_send() {
    for has_repeated_its_attach in [false, true] {
        let mut rig = reconnected(Rig::new());
        if has_repeated_its_attach {
            rig.produce(A, attach(2));
        }
        rig.refuse(A, send("p", 1));
        write(&mut rig, [if has_repeated_its_attach { 2 } else { 1 }]);
        rig.ask(A, attach(3));
        assert_eq!(rig.shared.hang_up, [A]);
    }
}

#[test]
#[should_panic(expected = "the connection is closed")]
fn known_issue_a_topic_that_moves_back_costs_go_no_connection() {
    let mut rig = reconnected(Rig::new());
    rig.claim(|_| false).abandon(None, &mut Wire(&mut rig.outbox, &mut Default::default()), &mut rig.shared);
    rig.settle();
    rig.ask(A, attach(3));
    assert!(rig.shared.hang_up.is_empty(), "the connection is closed");
}

#[test]
fn an_unload_spares_a_producer_of_gos_whose_return_would_cost_others_their_connection() {
    for is_alone in [true, false] {
        let mut rig = reconnected(Rig::new());
        if !is_alone {
            rig.produce(A, Producer { producer_id: 1, topic: "another".into(), ..producer("q") });
        }
        super::operator::run(&mut rig, topics::admin::Verb::Unload);
        let is_evicted = rig.heard(A).iter().any(|command| matches!(command, Command::CloseProducer(_)));
        assert_eq!(is_evicted, is_alone);
    }
}

#[test]
fn producers_that_their_client_closes_never_cost_it_the_connection() {
    let mut rig = reconnected(Rig::new());
    for producer_id in 1..5_000 {
        rig.produce(A, Producer { producer_id, ..again("q") });
        rig.ask(A, CloseProducer { producer_id, ..CloseProducer::default() });
    }
    assert_eq!(rig.shared.hang_up, []);
}

#[test]
fn a_new_message_with_the_bytes_of_its_predecessor_is_stored_after_a_repeated_attach() {
    for ids in [[7, 7, 7], [7, 7, 3]] {
        let sends =
            || ids.into_iter().zip([0, 0, 1]).map(|(id, number)| send_with(&metadata("p", id), number));
        let mut rig = reconnected(Rig::new());
        rig.produce(A, attach(2));
        sends().for_each(|send| rig.tell(A, send));
        assert_eq!((rig.heard(A).len(), &rig.detached[..]), (0, &[(A, PRODUCER.attachment)][..]));
        rig.disconnect(A);
        rig.produce(B, attach(3));
        assert_eq!(rig.send_frames(B, sends()), [false, true, true]);
        assert_eq!(rig.stored(), [0, 0, 1]);
    }
}

/// The frames are those of the test above, but the second is the client's own copy of the first.
#[test]
#[should_panic(expected = "the producer is sent away")]
fn known_issue_a_copy_costs_go_no_connection_although_its_sequence_ids_do_not_rise() {
    let mut rig = reconnected(Rig::new());
    rig.produce(A, attach(2));
    [0, 0, 1].into_iter().for_each(|number| rig.tell(A, send_with(&metadata("p", 7), number)));
    assert!(rig.detached.is_empty(), "the producer is sent away");
}

/// The producer repeats its attach by itself, and writes so many sends after a pause. It reads all that it is told,
/// comes back, and resends from its second twin on. Returns what is stored.
fn twins_after_a_repeated_attach(housekeepings: usize, before: &[u64], from_twins: &[u64]) -> Vec<u64> {
    let mut rig = reconnected(Rig::new());
    rig.produce(A, attach(2));
    (0..housekeepings).for_each(|_| rig.wait(HOUSEKEEPING));
    write(&mut rig, [before, from_twins].concat());
    rig.settle();
    if rig.heard(A).iter().any(|it| matches!(it, Command::CloseProducer(_))) {
        rig.ask(A, attach(3));
    }
    rig.disconnect(A);
    rig.produce(B, attach(4));
    rig.send_all(B, from_twins[1..].iter().copied());
    rig.stored()
}

#[test]
fn a_twin_is_stored_after_a_repeated_attach_unless_it_looks_just_like_a_copy() {
    assert_eq!(twins_after_a_repeated_attach(2, &[], &[5, 5, 6]), [5, 5, 6], "stragglers would have come");
    assert_eq!(twins_after_a_repeated_attach(0, &[4, 4], &[5, 5, 6]), [4, 5, 5, 6], "the copies are over");
    assert_eq!(
        twins_after_a_repeated_attach(0, &[], &[5, 5, 5, 6]),
        [5, 5, 5, 6],
        "there is one copy at most"
    );
    assert_eq!(twins_after_a_repeated_attach(0, &[], &[5, 5, 4]), [5, 5, 4], "the connection is lost anyway");
}

#[test]
fn the_twin_of_a_resend_is_stored_after_a_repeated_attach() {
    let mut rig = Rig::new();
    [A, B, C].into_iter().for_each(|client| rig.connect(client, GO));
    rig.produce(C, again("p"));
    rig.send_all(C, [5]);
    rig.disconnect(C);
    rig.produce(A, attach(2));
    rig.produce(A, attach(3));
    (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
    write(&mut rig, [5, 5, 6]);
    rig.settle();
    if rig.heard(A).iter().any(|it| matches!(it, Command::CloseProducer(_))) {
        rig.ask(A, attach(4));
    }
    rig.disconnect(A);
    rig.produce(B, attach(5));
    rig.send_all(B, [5, 6]);
    assert_eq!(rig.stored(), [5, 5, 6]);
}

/// A restore can make an owner forget that the receipts of 5 and 6 were read, so that a new 5 passes for a resend.
#[test]
fn the_twin_of_an_older_entry_is_answered_after_a_repeated_attach() {
    let mut rig = Rig::new();
    [A, C].into_iter().for_each(|client| rig.connect(client, GO));
    rig.produce(C, again("p"));
    rig.send_all(C, [5, 6]);
    rig.disconnect(C);
    rig.produce(A, attach(2));
    rig.produce(A, attach(3));
    (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
    write(&mut rig, [5, 5]);
    rig.settle();
    let heard = rig.heard(A);
    let answers = heard.iter().filter(|it| matches!(it, Command::SendReceipt(_) | Command::CloseProducer(_)));
    assert_eq!(answers.count(), 2, "the twin is left without an answer");
}

#[test]
fn the_twin_of_an_older_entry_is_stored_and_the_entries_behind_that_are_still_recognised() {
    for (resent, stored) in [(&[5][..], &[5, 6, 7, 5][..]), (&[6, 7], &[5, 6, 7])] {
        let mut rig = Rig::new();
        [A, B, C].into_iter().for_each(|client| rig.connect(client, GO));
        rig.produce(C, again("p"));
        rig.send_all(C, [5, 6, 7]);
        rig.disconnect(C);
        rig.produce(A, attach(2));
        rig.produce(A, attach(3));
        (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
        write(&mut rig, [5, 5]);
        rig.settle();
        assert!(matches!(rig.heard(A).last(), Some(Command::CloseProducer(_))));
        rig.ask(A, attach(4));
        rig.disconnect(A);
        rig.produce(B, attach(5));
        rig.send_all(B, resent.iter().copied());
        assert_eq!(rig.stored(), stored);
    }
}

#[test]
fn stored_twins_far_back_double_nothing_when_they_are_resent_after_a_repeated_attach() {
    for later in [1, 253, 254, 255, 600] {
        let mut rig = Rig::new();
        [A, B, C].into_iter().for_each(|client| rig.connect(client, GO));
        let pending = Vec::from_iter([5, 5].into_iter().chain(6..6 + later));
        rig.produce(C, again("p"));
        rig.send_all(C, pending.iter().copied());
        rig.disconnect(C);
        rig.produce(A, attach(2));
        rig.produce(A, attach(3));
        (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
        write(&mut rig, pending.iter().copied());
        rig.settle();
        assert!(matches!(rig.heard(A)[..], [Command::SendReceipt(_), Command::CloseProducer(_)]));
        rig.ask(A, attach(4));
        rig.disconnect(A);
        rig.produce(B, attach(5));
        rig.send_all(B, pending[1..].iter().copied());
        assert_eq!(rig.stored(), pending, "{later}");
    }
}

#[test]
fn an_attach_that_comes_before_the_receipt_of_a_first_twin_doubles_and_loses_nothing() {
    // Whether the first 5 is a resend, the second is a twin and no copy, and receipts wait for a feed's pointers.
    for [is_resend, is_twin, has_feed] in (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0)) {
        for confirmations in 0..8 {
            let mut rig = if has_feed { super::feeds::with_the_usual_topic_in_a_feed() } else { Rig::new() };
            [A, B, C].into_iter().for_each(|client| rig.connect(client, GO));
            rig.produce(C, again("p"));
            rig.send_all(C, is_resend.then_some(5));
            rig.disconnect(C);
            rig.produce(A, attach(2));
            rig.produce(A, attach(3));
            (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
            write(&mut rig, [5, 5]);
            (0..confirmations).for_each(|_| _ = rig.confirm_one());
            rig.tell(A, attach(4));
            assert_eq!(rig.shared.hang_up, [A]);
            let answered = rig.heard(A).iter().filter(|it| matches!(it, Command::SendReceipt(_))).count();
            rig.produce(B, attach(5));
            let sends = &[5, 5, 6][usize::from(!is_twin)..];
            rig.send_all(B, sends[answered..].iter().copied());
            assert_eq!(rig.stored(), sends, "{is_resend}, {is_twin}, {has_feed}, {confirmations}");
        }
    }
}

#[test]
fn a_confirmation_in_the_turn_that_hangs_up_on_a_twin_s_producer_doubles_and_loses_nothing() {
    for [is_resend, is_twin, has_feed] in (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0)) {
        for (before, after) in (0..6).flat_map(|before| (1..6).map(move |after| (before, after))) {
            let mut rig = if has_feed { super::feeds::with_the_usual_topic_in_a_feed() } else { Rig::new() };
            [A, B, C].into_iter().for_each(|client| rig.connect(client, GO));
            rig.produce(C, again("p"));
            rig.send_all(C, is_resend.then_some(5));
            rig.disconnect(C);
            rig.produce(A, attach(2));
            rig.produce(A, attach(3));
            (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
            write(&mut rig, [5, 5]);
            (0..before).for_each(|_| _ = rig.confirm_one());
            rig.tell(A, attach(4));
            assert_eq!(rig.shared.hang_up, [A]);
            // The lane closes the connection only at the end of its turn, and writes what is queued for it first.
            (0..after).for_each(|_| _ = rig.confirm_one());
            let answered = rig.heard(A).iter().filter(|it| matches!(it, Command::SendReceipt(_))).count();
            rig.shared.connections.on_closed(A);
            rig.produce(B, attach(5));
            let sends = &[5, 5, 6][usize::from(!is_twin)..];
            rig.send_all(B, sends[answered..].iter().copied());
            assert_eq!(rig.stored(), sends, "{is_resend}, {is_twin}, {has_feed}, {before}, {after}");
        }
    }
}

#[test]
fn late_resends_after_a_repeated_attach_are_each_stored_once_whether_copies_or_twins_follow() {
    // So many sends were stored without a receipt, and so many more are pending. Without copies, the last has a twin.
    for (stored, more) in (0..4).flat_map(|stored| (0..3).map(move |more| (stored, more))).skip(1) {
        for copied in 0..=stored + more {
            let mut rig = Rig::new();
            [A, B, C].into_iter().for_each(|client| rig.connect(client, GO));
            rig.produce(C, again("p"));
            rig.send_all(C, 0..stored);
            rig.disconnect(C);
            rig.produce(A, attach(2));
            rig.produce(A, attach(3));
            (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
            let twin = (copied == 0).then_some(stored + more - 1);
            let sends: Vec<_> = (0..stored + more).chain(twin).chain([9]).collect();
            write(&mut rig, (0..copied).chain(sends.iter().copied()));
            rig.settle();
            let heard = rig.heard(A);
            let receipts = heard.iter().filter_map(|it| match it {
                Command::SendReceipt(receipt) => Some(receipt.sequence_id),
                _ => None,
            });
            let answered = receipts.zip(&sends).take_while(|(receipt, send)| receipt == *send).count();
            if heard.iter().any(|it| matches!(it, Command::CloseProducer(_))) {
                rig.ask(A, attach(4));
            }
            rig.disconnect(A);
            rig.produce(B, attach(5));
            rig.send_all(B, sends[answered..].iter().copied());
            assert_eq!(rig.stored(), sends, "{stored} stored, {more} more, {copied} copied");
        }
    }
}

#[test]
fn twins_right_after_go_s_repeated_attach_are_stored_as_one() {
    assert_eq!(twins_after_a_repeated_attach(0, &[], &[5, 5, 6]), [5, 6]);
}

#[test]
fn a_dropped_twin_that_is_resent_much_later_doubles_no_other_message() {
    let mut rig = reconnected(Rig::new());
    rig.produce(A, attach(2));
    write(&mut rig, [0, 0]);
    assert!((0..10).all(|_| !pass_housekeeping(&mut rig, 0)));
    // This receipt tells the client that it has missed one.
    assert_eq!(rig.send_all(A, [1]), [true]);
    rig.disconnect(A);
    rig.produce(B, attach(3));
    assert_eq!(rig.send_all(B, [0, 1]), [false, false]);
}

#[test]
fn a_pong_that_overtakes_an_attach_or_its_close_forgets_nothing() {
    // Whether the pongs come after the attach, and how many requests pass them.
    for (is_repeated, requests) in [(false, 0), (false, 9), (true, 0), (true, 1_000)] {
        let mut rig = reconnected(Rig::new());
        if is_repeated {
            rig.produce(A, attach(2));
        }
        for numbers in [0..32, 32..64] {
            rig.send_all(A, numbers);
            ask_other_things(&mut rig, requests);
            rig.pong(A);
        }
        if !is_repeated {
            rig.tell(A, attach(2));
        }
        rig.ask(A, CloseProducer::default());
        rig.produce(B, attach(3));
        rig.send_all(B, 0..65);
        assert_eq!(rig.stored(), Vec::from_iter(0..65), "{is_repeated}, {requests}");
    }
}

#[test]
fn a_pong_forgets_nothing_while_a_repeated_attach_waits_in_the_lane() {
    let mut rig = reconnected(Rig::new());
    rig.with(|topics, cx| topics.note_repeat(PRODUCER, cx));
    for numbers in [0..32, 32..200] {
        rig.send_all(A, numbers);
        rig.pong(A);
    }
    rig.ask(A, CloseProducer::default());
    rig.produce(B, attach(3));
    assert_eq!(rig.send_all(B, 0..200), [false; 200]);
}

fn ask_other_things(rig: &mut Rig, count: usize) {
    (0..count).for_each(|_| rig.flow(A, 1));
}

/// Answers the pings that `A` has been sent, and says whether its producer was evicted.
fn answer_pings(rig: &mut Rig) -> bool {
    rig.settle();
    rig.heard(A).iter().filter(|command| **command == Command::Ping).for_each(|_| rig.pong(A));
    rig.detached.contains(&(A, PRODUCER.attachment))
}

#[test]
fn a_reconnected_producer_keeps_few_fingerprints_while_it_sends_and_none_once_it_is_quiet() {
    // Whether it repeats its attach, and how busy the rest of its connection is.
    for (is_repeated, requests) in [(false, 0), (false, 50), (true, 0)] {
        let mut rig = reconnected(Rig::new());
        let before = rig.name_bytes();
        if is_repeated {
            rig.produce(A, attach(2));
        }
        for number in 0..2_000 {
            write(&mut rig, [number]);
            answer_pings(&mut rig);
            assert!(number < 700 || rig.name_bytes() <= before + 320 * FINGERPRINT);
        }
        for _ in 0..20 {
            rig.wait(HOUSEKEEPING);
            ask_other_things(&mut rig, requests);
            answer_pings(&mut rig);
        }
        assert_eq!(rig.name_bytes(), before, "{is_repeated}, {requests}");
    }
}

#[test]
fn a_paused_producer_goes_on_although_its_pong_is_in_doubt() {
    for is_repeated in [false, true] {
        let mut rig = reconnected(Rig::tuned(|tuning| tuning.unread_receipts_max = 4));
        if is_repeated {
            rig.produce(A, attach(2));
        }
        write(&mut rig, 0..6);
        assert!(answer_pings(&mut rig));
        rig.produce(B, attach(3));
        assert_eq!(rig.send_all(B, 3..6), [false, true, true]);
    }
}

/// Go's producer "p" has reconnected on `A`, to an owner whose takeover has overdrawn the namespace.
fn overdrawn() -> Rig {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.wait(100);
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = 1_000);
    reconnected(rig)
}

/// Lets one housekeeping pass, with other `requests` on the connection. Says whether the producer was evicted.
fn pass_housekeeping(rig: &mut Rig, requests: usize) -> bool {
    rig.wait(HOUSEKEEPING);
    ask_other_things(rig, requests);
    answer_pings(rig)
}

#[test]
fn a_producer_that_answers_every_ping_is_not_paused_by_an_overdraft_after_a_repeated_attach() {
    // How many housekeepings pass between its sends, and how busy the rest of its connection is.
    for (rests, requests) in [(5, 0), (1, 0), (1, 3)] {
        let mut rig = overdrawn();
        rig.produce(A, attach(2));
        for number in 0..600 {
            write(&mut rig, [number]);
            assert!(!answer_pings(&mut rig));
            assert!((0..rests).all(|_| !pass_housekeeping(&mut rig, requests)));
        }
        assert_eq!(rig.stored().len(), 600, "{rests}, {requests}");
    }
}

#[test]
fn a_paused_producer_goes_on_in_an_overdrawn_namespace() {
    // Whether it repeats its attach, how busy the rest of its connection is, and how many bursts it sends.
    for (is_repeated, requests, bursts) in [(false, 0, 5), (false, 50, 5), (true, 0, 1), (true, 50, 1)] {
        let mut rig = overdrawn();
        if is_repeated {
            rig.produce(A, attach(2));
        }
        for burst in 0..bursts {
            write(&mut rig, burst * 64..burst * 64 + 70);
            let is_evicted = answer_pings(&mut rig) || (0..8).any(|_| pass_housekeeping(&mut rig, requests));
            assert!(is_evicted, "{is_repeated}, {requests}, {burst}");
            rig.detached.clear();
            rig.heard(A);
            rig.shared.connections.on_closed(A);
            rig.connect(A, GO);
            rig.produce(A, attach(3 + burst));
        }
        assert_eq!(rig.stored(), Vec::from_iter(0..bursts * 64));
    }
}

#[test]
#[should_panic(expected = "it has waited for a minute")]
fn known_issue_a_paused_producer_of_gos_goes_on_soon_in_an_overdrawn_namespace() {
    let mut rig = overdrawn();
    write(&mut rig, 0..70);
    // It answers every ping, and its connection carries one other command for each housekeeping.
    let goes_on =
        answer_pings(&mut rig) || (0..60_000 / HOUSEKEEPING).any(|_| pass_housekeeping(&mut rig, 1));
    assert!(goes_on || rig.stored().len() == 70, "it has waited for a minute");
}

#[test]
fn repeating_an_attach_again_and_again_gains_few_fingerprints_in_an_overdrawn_namespace() {
    let mut rig = overdrawn();
    for number in 0..5_000 {
        // Each repetition comes just as the watch of the last has ended.
        if number % 512 == 0 {
            rig.with(|topics, cx| topics.note_repeat(PRODUCER, cx));
        }
        write(&mut rig, [number]);
        if number % 512 != 511 && answer_pings(&mut rig) {
            break;
        }
    }
    assert!(rig.name_bytes() < 2_000 * FINGERPRINT, "{}", rig.stored().len());
}

#[test]
fn no_receipt_follows_the_close_that_sends_a_producer_away() {
    let mut rig = reconnected(Rig::new());
    write(&mut rig, [7, 7]);
    rig.refuse_unknown_send(PRODUCER);
    rig.settle();
    let heard = rig.heard(A);
    assert!(
        matches!(heard[..], [Command::SendReceipt(_), Command::SendReceipt(_), Command::CloseProducer(_)]),
        "{heard:?}"
    );
}

#[test]
fn a_send_of_go_s_is_refused_with_a_code_after_which_it_attaches_again() {
    for (version, code) in [(GO, ServerError::ServiceNotReady), (JAVA, ServerError::NotAllowed)] {
        let mut rig = Rig::new();
        rig.connect(A, version);
        rig.produce(A, producer("p"));
        rig.shared.policies.require_encryption(&"public/default".into(), true);
        let heard = rig.ask(A, send("p", 0));
        assert!(matches!(&heard[0], Command::SendError(error) if error.error() == code), "{heard:?}");
    }
}

#[test]
fn a_producer_that_was_closed_while_it_reconnected_gives_way_to_a_rival() {
    let exclusive = |mode: AccessMode| Producer { access_mode: mode.into(), ..producer("q") };
    for rival in [producer("p"), exclusive(AccessMode::Exclusive), exclusive(AccessMode::WaitForExclusive)] {
        let mut rig = reconnected(Rig::new());
        rig.ask(B, rival);
        rig.pong(A);
        (0..25).for_each(|_| rig.wait(500));
        assert!(rig.heard(A).iter().any(|it| matches!(it, Command::CloseProducer(_))));
        let heard = rig.heard(B);
        assert!(matches!(&heard[..], [Command::ProducerSuccess(it)] if it.ready), "{heard:?}");
    }
}

#[test]
fn a_producer_that_is_only_idle_keeps_its_name_and_its_connection_and_is_asked_once() {
    let mut rig = reconnected(Rig::new());
    for is_first in [true, false] {
        rig.ask(B, producer("p"));
        rig.pong(A);
        rig.wait(500);
        assert_eq!(rig.heard(A).iter().any(|it| matches!(it, Command::CloseProducer(_))), is_first);
        if is_first {
            rig.produce(A, attach(2));
            rig.wait(500);
        }
        assert_eq!(error_in(&rig.heard(B)), Some(ServerError::ProducerBusy));
    }
    assert_eq!((rig.send_all(A, [0]), &rig.shared.hang_up[..]), (vec![true], &[][..]));
}

#[test]
fn a_twin_is_not_lost_because_its_idle_producer_was_asked_to_attach_again() {
    // The second send is a twin or a straggler's copy, and the client reads the first one's receipt or is cut off.
    for (is_twin, is_cut_off) in [(true, false), (false, false), (false, true)] {
        let mut rig = reconnected(Rig::new());
        rig.ask(B, producer("p"));
        rig.pong(A);
        rig.wait(500);
        rig.heard(A);
        rig.produce(A, attach(2));
        rig.wait(500);
        assert_eq!(error_in(&rig.heard(B)), Some(ServerError::ProducerBusy));
        write(&mut rig, [0, 0]);
        rig.settle();
        let heard = rig.heard(A);
        assert!(matches!(heard[..], [Command::SendReceipt(_), Command::CloseProducer(_)]), "{heard:?}");
        if !is_cut_off {
            rig.ask(A, attach(3));
        }
        rig.disconnect(A);
        rig.produce(B, attach(4));
        rig.send_all(B, u64::from(!is_twin && !is_cut_off)..2);
        assert_eq!(rig.stored(), &[0, 0, 1][usize::from(!is_twin)..]);
    }
}

#[test]
fn a_paused_producer_keeps_its_connection_unless_a_straggler_may_be_left() {
    // What it writes while it is paused at the send 1, what it writes after its return, and whether that may be trusted.
    for (ignored, resent, is_sound) in
        [([1, 2], [1, 2], true), ([1, 2], [3, 1], false), ([1, 1], [1, 1], false)]
    {
        let mut rig = Rig::tuned(|tuning| tuning.unread_receipts_max = 1);
        rig.connect(A, GO);
        rig.produce(A, producer("p"));
        write(&mut rig, [0].into_iter().chain(ignored));
        assert!((0..3).any(|_| answer_pings(&mut rig)), "it is sent away once it has read its receipt");
        rig.ask(A, attach(1));
        write(&mut rig, resent);
        rig.settle();
        assert_eq!(rig.shared.hang_up.is_empty(), is_sound, "{ignored:?}, {resent:?}");
        assert_eq!(rig.stored(), if is_sound { &[0, 1][..] } else { &[0] });
    }
}
