//! Pulsar's rule drops what an application numbers twice, and nothing that a client numbers by itself.

use ledger::LedgerId;
use message::{Body, Metadata, append_numbered_to_batch};
use pulsar_wire::{Command, Connect, FeatureFlags, Frame, Producer};

use super::deduplication::{HOUSEKEEPING, again, by_number};
use super::rig::*;

const GO: &str = "Pulsar-Go-v0.21.0";
const PYTHON: &str = "Pulsar-CPP-v4.1.0";

fn attached(version: &str) -> Rig {
    let mut rig = by_number();
    // Most sends here are dated 0.
    rig.now.wall.0 = 0;
    rig.connect(A, version);
    rig.produce(A, producer("p"));
    rig
}

/// A new message, whose bytes no other has.
fn numbered(nth: usize, sequence_id: u64) -> Frame {
    send_with(&metadata("p", sequence_id), nth as u64)
}

fn dated(sequence_id: u64, publish_time: u64) -> Frame {
    send_with(&Metadata { publish_time, ..metadata("p", sequence_id) }, sequence_id)
}

/// How a batch is packed, unless that is 0.
const LZ4: u32 = 1;
const ENCRYPTED: u32 = 2;

fn batch(numbers: impl IntoIterator<Item = u64>, packing: u32, publish_time: u64) -> Frame {
    let (numbers, mut payload) = (Vec::from_iter(numbers), Vec::new());
    numbers.iter().for_each(|&number| append_numbered_to_batch(number, b"freight", &mut payload));
    let (batch_size, uncompressed_size) = (Some(numbers.len() as u32), payload.len() as u32);
    let (compression, is_encrypted) = (u32::from(packing == LZ4), packing == ENCRYPTED);
    if packing == LZ4 {
        payload = lz4_flex::block::compress(&payload);
    }
    let first = metadata("p", numbers[0]);
    let metadata =
        Metadata { batch_size, compression, is_encrypted, uncompressed_size, publish_time, ..first };
    Frame { body: Some(Body::compose(&metadata, &payload)), ..send("p", numbers[0]) }
}

/// The owner fails, with or without time for a checkpoint, and the producer comes back.
fn fail_over(rig: &mut Rig, millis: u64) -> i64 {
    rig.wait(millis);
    rig.crash();
    rig.produce(A, again("p")).last_sequence_id
}

#[test]
fn a_tail_of_compressed_batches_is_replayed_over_many_turns() {
    const MESSAGES: u64 = 1_000;
    let mut rig = attached(GO);
    for first in (0..20).map(|nth| nth * MESSAGES) {
        rig.ask(A, batch(first..first + MESSAGES, LZ4, 0));
    }
    let policies = std::mem::take(&mut rig.shared.policies);
    rig.shared = Rig::tuned(|tuning| tuning.load_steps_per_turn = 200).shared;
    rig.shared.policies = policies;
    rig.claim(|_| true);
    let mut turns = 0;
    while !rig.topics.is_ready() {
        turns += usize::from(!rig.answer_one() && rig.load_some());
    }
    assert!(turns >= 9, "{turns}");
    rig.connect(B, GO);
    assert_eq!(rig.produce(B, again("p")).last_sequence_id, 20 * MESSAGES as i64 - 1);
}

#[test]
fn an_owner_that_is_deposed_at_any_step_of_a_replay_leaves_every_resend_recognised() {
    let batches = || (0..12).map(|nth| batch(nth * 100..(nth + 1) * 100, LZ4, 0));
    for steps in 0.. {
        let mut rig = attached(GO);
        batches().for_each(|batch| rig.tell(A, batch));
        rig.settle();
        let receipts = rig.receipts(A);
        let policies = std::mem::take(&mut rig.shared.policies);
        // A read brings a few batches, and a turn replays two.
        rig.shared = Rig::tuned(|it| (it.load_steps_per_turn, it.read_bytes) = (1, 2_000)).shared;
        rig.shared.policies = policies;
        rig.claim(|_| true);
        let has_finished = !(0..steps).all(|_| rig.answer_one() || rig.load_some());

        rig.crash();
        rig.connect(B, GO);
        assert_eq!(rig.produce(B, again("p")).last_sequence_id, 1_199);
        batches().for_each(|batch| rig.tell(B, batch));
        rig.settle();
        assert_eq!((rig.receipts(B), rig.log.entries(LEDGER).count()), (receipts, 12));
        if has_finished {
            return assert!(steps > 8, "the replay took only {steps} steps");
        }
    }
}

/// The client reads its receipts, and answers its pings.
fn answer_pings(rig: &mut Rig) {
    (0..8).for_each(|_| rig.pong(A));
}

#[test]
fn an_overtaken_send_of_go_s_is_stored_once_wherever_the_broker_fails() {
    const ORDER: [u64; 8] = [3, 1, 7, 0, 5, 6, 2, 4];
    for (cut, millis) in (0..ORDER.len()).flat_map(|cut| [(cut, 0), (cut, 100)]) {
        let mut rig = attached(GO);
        rig.send_all(A, ORDER[..cut].iter().copied());
        fail_over(&mut rig, millis);
        rig.send_all(A, ORDER[cut.saturating_sub(1)..].iter().copied());
        assert_eq!(rig.stored(), ORDER, "after {cut}");
        fail_over(&mut rig, millis);
        assert_eq!(rig.send_frames(A, (0..8).map(|number| numbered(99, number))), [false; 8], "after {cut}");
    }
}

#[test]
fn a_producer_that_is_sent_away_at_a_repeat_again_and_again_has_each_number_stored_once() {
    const NUMBERS: [u64; 8] = [0, 1, 2, 1, 3, 0, 2, 4];
    for (version, millis) in
        [GO, PYTHON, super::deduplication::JAVA].into_iter().flat_map(|it| [(it, 0), (it, 100)])
    {
        let mut rig = attached(version);
        rig.shared.policies.lease.revoke();
        let sends = |from| (from..NUMBERS.len()).map(|nth| numbered(nth, NUMBERS[nth]));
        // At worst it has taken no receipt, and resends everything.
        for round in 0..4 {
            sends(0).for_each(|frame| drop(rig.ask(A, frame)));
            assert_eq!(rig.stored(), [0, 1, 2], "{version}");
            if round == 2 {
                rig.wait(millis);
                rig.crash();
            }
            rig.disconnect(A);
            rig.shared.connections.on_closed(A);
            rig.connect(A, version);
            rig.produce(A, again("p"));
        }
        rig.shared.policies.lease.renew(rig.now, Vec::new());
        rig.send_frames(A, sends(0));
        assert_eq!(rig.stored(), [0, 1, 2, 4, 7], "{version}");
    }
}

#[test]
fn go_s_gaps_outlive_snapshots_and_any_number_of_goroutines() {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.connect(A, GO);
    rig.produce(A, producer("p"));
    let numbers =
        Vec::from_iter([1, 0].into_iter().chain((3..6_000).step_by(2)).chain((2..6_000).step_by(2)));
    for (nth, some) in numbers.chunks(100).enumerate() {
        assert_eq!(rig.send_all(A, some.iter().copied()), [true; 100]);
        rig.wait(100);
        if nth % 7 == 0 {
            fail_over(&mut rig, 0);
        }
        rig.name_bytes();
    }
}

#[test]
fn a_new_producer_of_go_s_has_nothing_stored_below_where_it_was_told_to_begin() {
    let mut rig = attached(GO);
    rig.send_all(A, [10, 20]);
    rig.crash();
    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 20);
    assert_eq!(rig.send_all(A, [15, 20, 22, 21]), [false, false, true, true]);
}

#[test]
fn go_s_batches_by_key_are_all_stored_and_a_repeated_batch_is_not() {
    for compression in [0, LZ4] {
        let mut rig = attached(GO);
        let by_key = [[0, 3, 6], [2, 5, 8], [1, 4, 7], [9, 10, 11]].map(|it| batch(it, compression, 1));
        assert_eq!(rig.send_frames(A, by_key), [true; 4]);
        fail_over(&mut rig, 100);
        let repeated = [0..3, 3..5, 5..12].map(|it| batch(it, compression, 2));
        assert_eq!(rig.send_frames(A, repeated), [false; 3]);
    }
}

#[test]
fn a_number_from_inside_a_batch_of_go_s_is_used() {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch(0..10, 0, 1), batch(10..20, 0, 1)]);
    assert_eq!(rig.send_frames(A, [batch([5], 0, 2)]), [false]);
}

#[test]
fn the_gaps_that_an_application_leaves_do_not_pile_up() {
    let mut rig = attached(GO);
    rig.send_all(A, (1..3_000).map(|number| number * 10));
    fail_over(&mut rig, 100);
    let repeated = (1..3_000).rev().map(|number| dated(number * 10, 1));
    assert_eq!(rig.send_frames(A, repeated), [false; 2_999]);
    assert_eq!(rig.send_frames(A, [dated(15, 1)]), [false]);
}

#[test]
fn a_send_of_go_s_that_was_overtaken_before_the_rule_was_turned_on_is_stored() {
    let mut rig = Rig::new();
    rig.connect(A, GO);
    rig.produce(A, producer("p"));
    rig.send_all(A, [1]);
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.wait(HOUSEKEEPING);
    assert_eq!(rig.send_all(A, [0, 2, 2]), [true, true, false]);
}

#[test]
fn python_loses_nothing_when_it_counts_again_wherever_the_broker_fails() {
    // Four sends wait, of which some are stored. After the recount there are six more, and a second failure.
    for (stored, cut) in (0..=4).flat_map(|stored| (stored + 1..10).map(move |cut| (stored, cut))) {
        for millis in [0, 100] {
            let mut rig = attached(PYTHON);
            rig.send_frames(A, (0..stored).map(|nth| numbered(nth, nth as u64)));
            let next = (fail_over(&mut rig, millis) + 1) as u64;
            let numbers = Vec::from_iter((0..4).chain(next..next + 6));
            let nth = |nth: usize| numbered(nth, numbers[nth]);
            rig.send_frames(A, (0..cut.max(4)).map(nth));
            answer_pings(&mut rig);
            rig.send_frames(A, (cut.max(4)..=cut).map(nth));
            fail_over(&mut rig, millis);
            rig.send_frames(A, (cut.max(3) + 1..10).map(nth));
            assert_eq!(rig.stored(), Vec::from_iter(0..10), "{stored} stored, and a failure after {cut}");
        }
    }
}

#[test]
fn a_batch_that_python_began_before_it_counted_again_does_not_end_the_recount() {
    let mut rig = attached(PYTHON);
    fail_over(&mut rig, 0);
    rig.send_frames(A, [batch(0..10, 0, 1)]);
    answer_pings(&mut rig);
    assert_eq!(rig.send_frames(A, [batch([10, 11, 0], 0, 1), batch(1..5, 0, 2)]), [true, true]);
}

#[test]
fn python_s_repeats_are_dropped_once_it_is_known_to_have_had_a_receipt() {
    for sends in [1, 3] {
        let mut rig = attached(PYTHON);
        for number in 0..sends {
            rig.send_all(A, [number]);
            answer_pings(&mut rig);
            rig.wait(if sends == 1 { HOUSEKEEPING } else { 0 });
            answer_pings(&mut rig);
        }
        rig.wait(if sends == 1 { HOUSEKEEPING } else { 0 });
        fail_over(&mut rig, 100);
        assert_eq!(
            rig.send_frames(A, [numbered(7, 0), numbered(8, 5), numbered(9, 5)]),
            [false, true, false]
        );
    }
}

#[test]
fn a_recount_spares_no_number_from_before_it_and_soon_ends() {
    let mut rig = attached(PYTHON);
    rig.send_all(A, 0..3);
    fail_over(&mut rig, 0);
    assert_eq!(rig.send_frames(A, [numbered(7, 2), numbered(8, 3)]), [false, true]);
    answer_pings(&mut rig);
    rig.wait(HOUSEKEEPING);
    assert_eq!(rig.send_frames(A, [numbered(9, 4), numbered(10, 4), numbered(11, 3)]), [true, false, false]);
}

#[test]
fn a_batch_that_python_s_delayed_message_overtakes_is_stored() {
    let mut rig = attached(PYTHON);
    rig.send_all(A, [0]);
    rig.crash();
    rig.produce(A, producer("p"));
    rig.ask(A, send_with(&Metadata { deliver_at: Some(1), ..metadata("p", 3) }, 3));
    assert_eq!(rig.send_frames(A, [batch([1, 2, 4], 0, 1), batch([1, 2], 0, 2)]), [true, false]);
}

#[test]
fn a_named_producer_of_pulsar_rs_has_its_resends_stored_once_and_loses_nothing_of_its_next_run() {
    let at = |publish_time, number, payload| {
        send_with(&Metadata { publish_time, ..metadata("p", number) }, payload)
    };
    for millis in [0, 100] {
        let mut rig = attached("pulsar-rs-v6.9.1");
        rig.send_frames(A, [at(1, 0, 0), at(1, 1, 1)]);
        for frames in [[at(2, 1, 1), at(2, 2, 2)], [at(3, 0, 3), at(3, 1, 4)]] {
            rig.wait(millis);
            rig.crash();
            rig.produce(A, Producer { epoch: 0, ..producer("p") });
            rig.send_frames(A, frames);
        }
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn go_s_first_overtaken_send_is_stored_behind_any_number_of_compressed_or_encrypted_batches() {
    for (batches, packing) in [(300, LZ4), (3_000, LZ4), (300, ENCRYPTED), (3_000, ENCRYPTED)] {
        let mut rig = attached(GO);
        rig.send_frames(A, (0..batches).map(|nth| batch([2 * nth + 1, 2 * nth + 2], packing, 1)));
        assert_eq!(rig.send_all(A, [0]), [true], "{batches}");
    }
}

/// Every other message is delayed, and so takes its number before it waits in the client's queue.
fn overtake_delayed_messages(count: u64) -> Vec<bool> {
    let mut rig = attached(GO);
    rig.send_all(A, (0..count).map(|nth| 2 * nth + 1));
    rig.send_all(A, [0])
}

#[test]
fn go_s_first_overtaken_send_is_stored_behind_a_whole_queue_of_the_default_size() {
    assert_eq!(overtake_delayed_messages(1_000), [true]);
}

#[test]
fn go_s_first_overtaken_send_is_stored_although_thousands_wait_with_it() {
    assert_eq!(overtake_delayed_messages(2_100), [true]);
    for millis in [0, 100] {
        let mut rig = attached(GO);
        rig.send_frames(A, (0..5_000).map(|nth| dated(2 * nth + 1, nth)));
        fail_over(&mut rig, millis);
        assert_eq!(rig.send_frames(A, (0..5_000).map(|nth| dated(2 * nth, nth))), [true; 5_000]);
        assert_eq!(rig.send_frames(A, [dated(1, 5_000)]), [false]);
    }
}

#[test]
fn go_s_batches_with_sparse_numbers_are_dropped_when_its_application_repeats_them() {
    let batches = |from: u64, time| {
        (from..30).map(move |nth| batch((1..=100).map(|it| nth * 1_000 + it * 10), 0, time))
    };
    let mut rig = attached(GO);
    rig.send_frames(A, batches(0, 1));
    assert_eq!(rig.send_frames(A, batches(5, 2)), [false; 25]);
}

#[test]
fn a_batch_of_go_s_that_begins_with_a_repeat_is_stored_for_its_new_messages() {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch(0..5, 0, 1)]);
    assert_eq!(rig.send_frames(A, [batch(0..5, 0, 2), batch(0..6, 0, 3)]), [false, true]);
}

#[test]
fn a_packed_batch_that_begins_with_a_repeat_is_stored_for_its_new_messages() {
    for (version, packing) in [(GO, LZ4), (GO, ENCRYPTED), (PYTHON, LZ4), (PYTHON, ENCRYPTED)] {
        let mut rig = attached(version);
        rig.send_frames(A, [batch(0..5, packing, 1)]);
        assert_eq!(rig.send_frames(A, [batch([0, 9], packing, 2)]), [true], "{version}, {packing}");
    }
}

#[test]
fn a_new_producer_is_told_where_the_last_batch_ended_and_no_takeover_forgets_that() {
    for (version, packing, millis) in [(GO, 0, 0), (GO, LZ4, 0), (GO, 0, 100), (PYTHON, LZ4, 100)] {
        let mut rig = attached(version);
        rig.send_frames(A, [batch(0..5, packing, 1), batch(5..10, packing, 1)]);
        rig.wait(millis);
        rig.crash();
        assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 9);
        fail_over(&mut rig, millis);
        let repeats = [0..5, 5..7, 7..10, 7..11].map(|it| batch(it, packing, 2));
        assert_eq!(rig.send_frames(A, repeats), [false, false, false, true]);
    }
}

/// While the policy is off, a name's saved numbers do not say how far its last batch went.
#[test]
fn a_batch_from_before_the_policy_counts_only_by_its_first_id() {
    let mut rig = Rig::new();
    rig.connect(A, GO);
    rig.produce(A, producer("p"));
    rig.send_frames(A, [batch(0..5, 0, 1), batch(5..10, 0, 1)]);
    rig.wait(100);
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.crash();
    rig.produce(A, producer("p"));
    assert_eq!(rig.send_frames(A, [batch(3..6, 0, 2), batch(7..10, 0, 2)]), [false, true]);
}

/// The saved numbers are those of the test above, and so is the last send. No rule that has only them can pass both.
#[test]
fn a_batch_is_stored_although_one_from_before_the_policy_could_have_held_its_numbers() {
    for last in [5..6, 5..10] {
        let mut rig = Rig::new();
        rig.connect(A, GO);
        rig.produce(A, producer("p"));
        rig.send_frames(A, [batch(0..5, 0, 1), batch(last.clone(), 0, 1)]);
        rig.wait(100);
        rig.shared.policies.set_deduplication("public/default".into(), true);
        rig.crash();
        assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 5);
        assert!(last.contains(&7) || rig.send_frames(A, [batch(7..10, 0, 2)]) == [true]);
    }
}

#[test]
fn a_sparse_last_batch_is_dropped_although_a_takeover_precedes_its_repeat() {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch([10, 20, 30], 0, 1)]);
    rig.crash();
    rig.produce(A, producer("p"));
    fail_over(&mut rig, 0);
    assert_eq!(rig.send_frames(A, [batch([10, 20, 30], 0, 2)]), [false]);
}

#[test]
fn the_batch_of_a_key_that_go_s_last_run_never_sent_is_stored() {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch([0, 3, 6], 0, 1), batch([2, 5], 0, 1)]);
    rig.crash();
    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 2);
    assert_eq!(rig.send_frames(A, [batch([1, 4], 0, 2)]), [true]);
}

#[test]
fn the_last_batch_is_dropped_when_go_s_application_restarts_and_repeats_it() {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch(0..5, 0, 1), batch(5..10, 0, 1)]);
    rig.wait(100);
    rig.crash();
    rig.produce(A, producer("p"));
    assert_eq!(rig.send_frames(A, [batch(0..5, 0, 2), batch(5..10, 0, 2)]), [false; 2]);
    assert_eq!(rig.send_frames(A, [batch(5..11, 0, 3)]), [true]);
}

/// Python's first sends time out, and it ignores their receipts, which take `millis`. So it counts again after a failure.
fn recount_after_timeouts(millis: u64) -> Vec<bool> {
    let mut rig = attached(PYTHON);
    for number in 0..3 {
        rig.tell(A, send("p", number));
        rig.tick(millis);
        rig.settle();
        rig.heard(A);
        answer_pings(&mut rig);
    }
    rig.wait(HOUSEKEEPING);
    assert_eq!(fail_over(&mut rig, 100), 2);
    rig.send_frames(A, [numbered(3, 3), numbered(4, 3)])
}

#[test]
fn a_late_receipt_does_not_show_that_python_will_not_count_again() {
    assert_eq!(recount_after_timeouts(1_000), [true, true]);
}

#[test]
fn a_prompt_receipt_shows_nothing_if_python_s_send_or_that_receipt_was_held_up_on_its_way() {
    for (on_the_way_in, on_the_way_back) in [(6, 0), (0, 6)] {
        let mut rig = attached(PYTHON);
        (0..on_the_way_in).for_each(|_| rig.wait(HOUSEKEEPING));
        rig.send_all(A, 0..3);
        (0..on_the_way_back).for_each(|_| rig.wait(HOUSEKEEPING));
        answer_pings(&mut rig);
        rig.wait(HOUSEKEEPING);
        assert_eq!(fail_over(&mut rig, 100), 2);
        assert_eq!(rig.send_frames(A, [numbered(3, 3), numbered(4, 3)]), [true, true], "{on_the_way_in}");
    }
}

/// Python's first three sends have had prompt receipts. Returns the epoch that it has been given.
fn answered_promptly(rig: &mut Rig) -> Option<u64> {
    rig.connect(A, PYTHON);
    let topic_epoch = rig.produce(A, producer("p")).topic_epoch;
    for number in 0..3 {
        rig.send_frames(A, [dated(number, rig.now.wall.0)]);
        answer_pings(rig);
    }
    rig.wait(HOUSEKEEPING);
    rig.wait(100);
    rig.crash();
    topic_epoch
}

#[test]
fn python_loses_nothing_although_it_ignored_receipts_that_left_in_time() {
    let mut rig = by_number();
    let topic_epoch = answered_promptly(&mut rig);
    let next = (rig.produce(A, Producer { topic_epoch, ..again("p") }).last_sequence_id + 1).cast_unsigned();
    // It resends 3, and then a batch that it had begun. The rest is numbered by the answer.
    let frames = [numbered(3, 3), batch([4, next], 0, 1), numbered(5, next + 1), numbered(6, next + 2)];
    assert_eq!(rig.send_frames(A, frames), [true; 4], "all are stored");

    // The next run is told the truth, and is judged as ever.
    rig.crash();
    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 4);
    assert_eq!(rig.send_frames(A, [batch(3..5, 0, 2), batch(3..6, 0, 3)]), [false, true]);
}

#[test]
fn python_s_repeat_of_a_number_that_it_has_just_resent_is_dropped_if_it_has_had_a_receipt() {
    let mut rig = by_number();
    let topic_epoch = answered_promptly(&mut rig);
    rig.produce(A, Producer { topic_epoch, ..again("p") });
    assert_eq!(rig.send_frames(A, [numbered(3, 3), numbered(4, 3)]), [true, false]);
}

#[test]
fn a_new_producer_of_python_s_that_has_to_repeat_its_attach_is_told_where_to_resume() {
    let mut rig = by_number();
    answered_promptly(&mut rig);
    assert_eq!(rig.produce(A, again("p")).last_sequence_id, 2);
}

#[test]
#[should_panic(expected = "it is told a number that nobody has used")]
fn known_issue_python_learns_its_last_sequence_id_although_it_ignored_every_receipt() {
    let mut rig = by_number();
    let topic_epoch = answered_promptly(&mut rig);
    let last = rig.produce(A, Producer { topic_epoch, ..again("p") }).last_sequence_id;
    assert_eq!(last, 2, "it is told a number that nobody has used");
}

#[test]
fn a_release_of_python_s_that_gives_only_its_number_may_count_again_too() {
    for (version, is_spared) in [("3.1.2", true), ("2.10.6", false)] {
        let mut rig = attached(version);
        fail_over(&mut rig, 0);
        assert_eq!(rig.send_frames(A, [numbered(0, 0), numbered(1, 0)]), [true, is_spared], "{version}");
    }
}

/// A release from 2.6 to 2.11. Only Java's, from 2.8 on, says that it can read a broker's metadata.
fn attached_as_release_2(broker_entry_metadata: bool) -> Rig {
    let mut rig = by_number();
    let flags = FeatureFlags { auth_refresh: true, broker_entry_metadata, ..Default::default() };
    let (client_version, feature_flags) = ("2.10.2".into(), Some(flags));
    rig.greet(A, &Connect { client_version, protocol_version: 19, feature_flags, ..Default::default() });
    rig.produce(A, producer("p"));
    rig
}

#[test]
fn a_release_of_python_s_before_3_0_is_told_from_java_s_by_its_features() {
    for is_java in [false, true] {
        let mut rig = attached_as_release_2(is_java);
        fail_over(&mut rig, 0);
        assert_eq!(rig.send_frames(A, [numbered(0, 0), numbered(1, 0)]), [true, !is_java]);
    }
}

/// A producer of a release that does not count its reconnections has some messages stored. Its name then attaches again,
/// and a message comes with the first one's number. Returns whether that is stored.
fn stores_a_number_again_after_an_uncounted_attach(messages: usize) -> bool {
    stores_a_number_again("2.5.2", messages, Producer { request_id: 1, ..producer("p") })
}

fn stores_a_number_again(version: &str, messages: usize, attach: Producer) -> bool {
    let mut rig = by_number();
    rig.now.wall.0 = 0;
    rig.connect(A, version);
    rig.produce(A, attach.clone());
    for nth in 0..messages {
        rig.tell(A, numbered(nth, nth as u64));
        rig.settle();
        answer_pings(&mut rig);
    }
    rig.crash_after_checkpoint();
    rig.produce(A, attach);
    rig.send_frames(A, [numbered(messages, 0)]) == [true]
}

#[test]
fn the_repeat_of_a_short_lived_program_is_dropped_if_its_attach_cannot_be_a_reconnection() {
    let later = || Producer { request_id: 1, ..producer("p") };
    assert!(!stores_a_number_again("2.5.2", 1, Producer { encrypted: Some(false), ..later() }), "Java's");
    assert!(!stores_a_number_again("2.5.2", 1, producer("p")), "its client's first request");
    assert!(!stores_a_number_again("2.6.2", 1, later()), "this release counts its reconnections");
}

#[test]
fn an_early_release_of_java_s_is_known_by_its_empty_credentials() {
    for version in ["2.5.2", "2.7.5"] {
        assert!(!stores_a_repeat_after_a_reconnection(version, b""), "{version}");
    }
}

/// A release before 2.8 reconnects before it has answered a ping, and then brings a used number.
fn stores_a_repeat_after_a_reconnection(version: &str, token: &'static [u8]) -> bool {
    let mut rig = by_number();
    let feature_flags = Some(FeatureFlags { auth_refresh: true, ..Default::default() });
    let (client_version, auth_data) = (version.into(), Some(token.into()));
    rig.greet(
        A,
        &Connect { client_version, protocol_version: 15, feature_flags, auth_data, ..Default::default() },
    );
    rig.produce(A, producer("p"));
    fail_over(&mut rig, 0);
    rig.send_frames(A, [numbered(0, 0), numbered(1, 0)]) == [true, true]
}

#[test]
#[should_panic(expected = "the repeat is stored")]
fn known_issue_an_early_repeat_of_an_old_java_s_that_shows_a_token_is_dropped() {
    assert!(!stores_a_repeat_after_a_reconnection("2.7.5", b"token"), "the repeat is stored");
}

#[test]
fn an_early_python_loses_nothing_if_it_reconnects_before_it_has_taken_a_receipt() {
    assert!(stores_a_number_again_after_an_uncounted_attach(1));
    assert!(!stores_a_number_again_after_an_uncounted_attach(3), "the recount is over");
}

/// These are the first frames of the test above.
#[test]
#[should_panic(expected = "the repeat is stored")]
fn known_issue_the_repeat_of_a_short_lived_program_of_an_early_release_is_dropped() {
    assert!(!stores_a_number_again_after_an_uncounted_attach(1), "the repeat is stored");
}

/// Sends one message to a partition, and says whether it has become the entry with this number.
fn is_stored_as(rig: &mut Rig, entry: usize, sequence_id: u64) -> bool {
    rig.tell(A, numbered(entry, sequence_id));
    rig.settle();
    rig.receipts(A)[0].entry == id_of(1, entry as i64).entry
}

fn of_a_partition() -> Producer {
    Producer { topic: format!("{TOPIC}-partition-0"), ..producer("p") }
}

#[test]
fn a_lazy_producer_of_an_old_python_s_loses_nothing_when_it_counts_again_at_its_first_attach() {
    for (version, is_spared) in [("3.1.2", true), ("Pulsar-CPP-v3.4.0", true), ("Pulsar-CPP-v3.4.1", false)] {
        let mut rig = by_number();
        rig.connect(A, version);
        rig.produce(A, of_a_partition());
        assert!(is_stored_as(&mut rig, 0, 0));
        answer_pings(&mut rig);
        rig.wait(HOUSEKEEPING);
        assert_eq!(is_stored_as(&mut rig, 1, 0), is_spared, "{version}");
        assert!(!is_stored_as(&mut rig, 2, 0), "the recount is over");
    }
}

/// An application that repeats its messages after a restart sends the same frames.
#[test]
#[should_panic(expected = "its first message is dropped")]
fn known_issue_a_lazy_producer_of_an_old_python_s_loses_nothing_under_a_name_that_has_published() {
    let mut rig = by_number();
    rig.connect(A, "Pulsar-CPP-v3.4.0");
    rig.produce(A, of_a_partition());
    assert!(is_stored_as(&mut rig, 0, 0));
    rig.disconnect(A);
    rig.connect(A, "Pulsar-CPP-v3.4.0");
    rig.produce(A, of_a_partition());
    assert!(is_stored_as(&mut rig, 1, 0), "its first message is dropped");
}

/// A new run of Python's that sends the IDs below `end`. Its client sends the 0 under the next number of its own count.
fn run_from_zero(rig: &mut Rig, run: usize, end: u64) -> Vec<Frame> {
    rig.heard(A);
    rig.disconnect(A);
    rig.connect(A, PYTHON);
    let zero = (rig.produce(A, producer("p")).last_sequence_id + 1).cast_unsigned();
    (0..end).map(|id| numbered(100 * run + id as usize, if id == 0 { zero } else { id })).collect()
}

#[test]
fn python_loses_nothing_when_each_run_repeats_its_messages_from_zero() {
    for is_pipelined in [false, true] {
        let mut rig = attached(PYTHON);
        for (run, end) in [3, 3, 4, 2, 6].into_iter().enumerate() {
            for frame in run_from_zero(&mut rig, run, end) {
                if is_pipelined { rig.tell(A, frame) } else { drop(rig.ask(A, frame)) }
            }
            rig.settle();
            rig.wait(100);
            rig.name_bytes();
            if run % 2 == 1 {
                rig.crash();
            }
        }
        assert_eq!(rig.stored(), [0, 1, 2, 100, 200, 203, 300, 400, 404, 405], "{is_pipelined}");
    }
}

#[test]
fn python_s_repeat_from_zero_loses_nothing_wherever_the_broker_fails() {
    // Unless the 1 is resent, the owner must have had the time to save what it showed.
    for (cut, resent, millis) in (1..6).flat_map(|cut| [(cut, cut, 0), (cut, cut, 100), (cut, 0, 100)]) {
        let mut rig = attached(PYTHON);
        rig.send_all(A, 0..4);
        let frames = run_from_zero(&mut rig, 1, 6);
        rig.send_frames(A, frames[..cut].iter().cloned());
        fail_over(&mut rig, millis);
        rig.send_frames(A, frames[cut - resent..].iter().cloned());
        assert_eq!(rig.stored(), [0, 1, 2, 3, 100, 104, 105], "{cut}, {resent}, {millis}");
    }
}

#[test]
fn python_s_first_message_after_resuming_is_dropped_when_it_is_repeated() {
    let mut rig = attached(PYTHON);
    rig.send_all(A, 0..4);
    run_from_zero(&mut rig, 1, 0);
    let frames = [4, 4, 2, 4, 5, 1, 4, 5].into_iter().enumerate().map(|(nth, id)| numbered(10 + nth, id));
    assert_eq!(rig.send_frames(A, frames), [true, false, false, false, true, false, false, false]);
}

#[test]
fn python_s_only_new_message_is_stored_once_however_often_its_run_goes_back_to_one() {
    for (first, is_cut) in [(1, false), (1, true), (4, false), (4, true)] {
        let mut rig = attached(PYTHON);
        rig.send_all(A, 0..4);
        run_from_zero(&mut rig, 1, 0);
        // A 4 that comes first stands for the 0.
        rig.send_frames(A, [numbered(9, first)]);
        for pass in 1..4 {
            let stored = rig.send_frames(A, (1..5).map(|id| numbered(10 * pass + id as usize, id)));
            assert_eq!(stored, [false, false, false, pass == 1], "{first}, {is_cut}, {pass}");
            if is_cut {
                assert_eq!(fail_over(&mut rig, 100), 4);
            }
        }
    }
}

#[test]
fn python_s_only_new_message_is_stored_once_if_its_broker_dies_as_it_drops_the_one() {
    let mut rig = attached(PYTHON);
    rig.send_all(A, 0..4);
    run_from_zero(&mut rig, 1, 0);
    rig.wait(100);
    let pass = |nth: usize| (1..5).map(move |id| numbered(10 * nth + id as usize, id));
    assert_eq!(rig.send_frames(A, pass(1)), [false, false, false, true]);
    fail_over(&mut rig, 0);
    assert_eq!(rig.send_frames(A, pass(2)), [false; 4], "the repeat is stored");
}

/// Sends the frames at once. The owner dies after so many confirmations, and of what is unconfirmed only the ledger
/// `kept` survives. The producer then resends what has no receipt.
fn send_through_a_crash(rig: &mut Rig, frames: &[Frame], confirmations: usize, kept: Option<LedgerId>) {
    frames.iter().for_each(|frame| rig.tell(A, frame.clone()));
    (0..confirmations).for_each(|_| _ = rig.confirm_one());
    let answered = rig.receipts(A).len();
    rig.take_over(|ledger| Some(ledger) == kept);
    rig.produce(A, again("p"));
    rig.send_frames(A, frames[answered..].iter().cloned());
}

fn crash_points() -> impl Iterator<Item = (usize, Option<LedgerId>)> {
    (0..24)
        .flat_map(|confirmations| [None, Some(LEDGER), Some(LedgerId::STATE)].map(|it| (confirmations, it)))
}

#[test]
fn python_s_only_new_message_is_stored_once_wherever_the_broker_dies_in_its_first_pass() {
    for (confirmations, kept) in crash_points() {
        let mut rig = attached(PYTHON);
        rig.send_all(A, 0..4);
        run_from_zero(&mut rig, 1, 0);
        let pass = |nth: usize| Vec::from_iter((1..5).map(|id| numbered(10 * nth + id as usize, id)));
        send_through_a_crash(&mut rig, &pass(1), confirmations, kept);
        assert_eq!(fail_over(&mut rig, 0), 4, "{confirmations}, {kept:?}");
        rig.send_frames(A, pass(2));
        assert_eq!(rig.stored(), [0, 1, 2, 3, 14], "{confirmations}, {kept:?}");
    }
}

#[test]
fn python_s_repeat_from_zero_loses_nothing_if_its_broker_dies_as_it_drops_the_one() {
    for ((confirmations, kept), cut) in crash_points().flat_map(|it| (2..=6).map(move |cut| (it, cut))) {
        let mut rig = attached(PYTHON);
        rig.send_all(A, 0..4);
        let frames = run_from_zero(&mut rig, 1, 6);
        send_through_a_crash(&mut rig, &frames[..cut], confirmations, kept);
        fail_over(&mut rig, 0);
        rig.send_frames(A, frames[cut..].iter().cloned());
        rig.send_frames(A, (1..6).map(|id| numbered(200 + id as usize, id)));
        assert_eq!(rig.stored(), [0, 1, 2, 3, 100, 104, 105], "{confirmations}, {kept:?}, {cut}");
    }
}

#[test]
fn python_goes_on_after_a_pause_although_its_pong_comes_while_its_first_repeat_is_being_saved() {
    for confirmations in 0..12 {
        let mut rig = Rig::tuned(|tuning| tuning.unread_receipts_max = 4);
        rig.shared.policies.set_deduplication("public/default".into(), true);
        rig.connect(A, PYTHON);
        rig.produce(A, producer("p"));
        rig.send_all(A, 0..4);
        run_from_zero(&mut rig, 1, 0);
        rig.send_all(A, 4..8);
        [2, 8].into_iter().for_each(|id| rig.tell(A, numbered(10 + id as usize, id)));
        (0..confirmations).for_each(|_| _ = rig.confirm_one());
        (0..8).for_each(|_| rig.pong(A));
        rig.settle();
        let heard = rig.heard(A);
        assert!(
            matches!(heard[..], [.., Command::SendReceipt(_), Command::CloseProducer(_)]),
            "it is not told to resend after {confirmations}: {heard:?}"
        );
    }
}

#[test]
fn python_s_repeat_from_zero_loses_nothing_if_its_broker_dies_again_among_the_resends() {
    for (first, second) in
        crash_points().take(36).flat_map(|it| crash_points().take(36).map(move |other| (it, other)))
    {
        let mut rig = attached(PYTHON);
        rig.send_all(A, 0..4);
        let frames = run_from_zero(&mut rig, 1, 6);
        let mut answered = 0;
        for (confirmations, kept) in [first, second] {
            frames[answered..].iter().for_each(|frame| rig.tell(A, frame.clone()));
            (0..confirmations).for_each(|_| _ = rig.confirm_one());
            answered += rig.receipts(A).len();
            rig.take_over(|ledger| Some(ledger) == kept);
            rig.produce(A, again("p"));
        }
        rig.send_frames(A, frames[answered..].iter().cloned());
        assert_eq!(rig.stored(), [0, 1, 2, 3, 100, 104, 105], "{first:?}, {second:?}");
    }
}

/// A second run of Python's, whose list has grown by the message 4. It sends that, and then goes through its list again.
fn one_more_and_again() -> (Rig, Vec<Frame>) {
    let mut rig = attached(PYTHON);
    rig.send_all(A, 0..4);
    run_from_zero(&mut rig, 1, 0);
    let frames = [4, 1, 2, 3, 4].into_iter().zip(1..).map(|(id, publish_time)| dated(id, publish_time));
    (rig, frames.collect())
}

/// But for their contents, these are the very frames of a run from 0, which is owed its 4.
#[test]
fn python_s_only_new_message_is_stored_once_if_its_first_repeat_is_the_one() {
    for is_pipelined in [false, true] {
        let (mut rig, frames) = one_more_and_again();
        for frame in frames {
            if is_pipelined { rig.tell(A, frame) } else { drop(rig.ask(A, frame)) }
        }
        rig.settle();
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4], "{is_pipelined}");
        assert_eq!(fail_over(&mut rig, 0), 4, "{is_pipelined}");
    }
}

#[test]
fn python_s_repeat_of_its_only_new_message_is_dropped_wherever_the_broker_dies() {
    for ((confirmations, kept), cut) in crash_points().flat_map(|it| (1..=5).map(move |cut| (it, cut))) {
        let (mut rig, frames) = one_more_and_again();
        send_through_a_crash(&mut rig, &frames[..cut], confirmations, kept);
        fail_over(&mut rig, 100);
        rig.send_frames(A, frames[cut..].iter().cloned());
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4], "{confirmations}, {kept:?}, {cut}");
    }
}

#[test]
fn python_s_repeat_of_its_only_new_message_is_dropped_in_a_batch_and_in_a_later_run() {
    for is_new_run in [false, true] {
        let (mut rig, _) = one_more_and_again();
        assert_eq!(rig.send_frames(A, [batch([4], 0, 1), batch([1], 0, 2)]), [true, false]);
        if is_new_run {
            run_from_zero(&mut rig, 2, 0);
        }
        let frames = [batch(2..5, LZ4, 3), batch([4], 0, 4), batch([5], 0, 5)];
        assert_eq!(rig.send_frames(A, frames), [false, false, true], "{is_new_run}");
    }
}

/// Each run's 0 goes under the number 4, with the same content.
#[test]
fn python_loses_nothing_when_its_repeated_zero_is_dropped() {
    let (mut rig, frames) = one_more_and_again();
    rig.send_frames(A, frames[..2].iter().cloned());
    run_from_zero(&mut rig, 2, 0);
    let frames = [dated(4, 9), dated(1, 9), numbered(14, 4)];
    assert_eq!(rig.send_frames(A, frames), [false, false, true]);
}

/// The application sends 0, 0 and 1. One that sends 0, 1 and 1 makes the same frames, and wants the last dropped.
#[test]
#[should_panic(expected = "the new message is dropped")]
fn known_issue_python_s_repeat_of_the_sequence_id_zero_costs_no_other_message() {
    let mut rig = attached(PYTHON);
    let stored = rig.send_frames(A, [numbered(0, 0), numbered(1, 1), numbered(2, 1)]);
    assert!(stored[2], "the new message is dropped");
}

fn repeat_from_inside_a_batch(packing: u32) -> Vec<bool> {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch(0..10, packing, 1), batch(10..20, packing, 1)]);
    rig.send_frames(A, [batch(5..10, packing, 2)])
}

#[test]
fn a_repeat_that_begins_inside_a_compressed_batch_of_go_s_is_dropped() {
    assert_eq!(repeat_from_inside_a_batch(LZ4), [false]);
}

#[test]
fn a_repeat_in_an_encrypted_batch_is_stored() {
    assert_eq!(repeat_from_inside_a_batch(ENCRYPTED), [true]);
}

#[test]
fn python_loses_nothing_when_it_counts_twice_on_an_added_partition_and_chosen_ids_are_still_dropped() {
    for (numbers, stored) in
        [(&[0, 1, 2, 0, 1, 2][..], 6), (&[2, 3, 0, 1], 4), (&[1, 1, 2, 2], 2), (&[0, 1, 2, 1, 2], 3)]
    {
        let mut rig = by_number();
        rig.connect(A, PYTHON);
        rig.produce(A, Producer { topic: format!("{TOPIC}-partition-1"), ..producer("p") });
        for (nth, &number) in numbers.iter().enumerate() {
            rig.tell(A, numbered(nth, number));
        }
        rig.settle();
        assert_eq!(rig.shared.stats().published_messages, stored, "{numbers:?}");
    }
}

#[test]
fn a_batch_of_python_s_that_was_overtaken_before_the_rule_was_turned_on_is_stored() {
    let mut rig = Rig::new();
    rig.connect(A, PYTHON);
    rig.produce(A, producer("p"));
    rig.ask(A, send_with(&Metadata { deliver_at: Some(1), ..metadata("p", 2) }, 2));
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.wait(HOUSEKEEPING);
    assert_eq!(rig.send_frames(A, [batch([0, 1], 0, 1), batch([0, 1], 0, 2)]), [true, false]);
}

/// A run that chooses no IDs, after one that batched by key, can send new messages under the same numbers.
#[test]
fn a_repeat_from_inside_a_sparse_batch_of_go_s_is_stored_only_once_more() {
    let mut rig = attached(GO);
    rig.send_frames(A, [batch([4, 8, 12], 0, 1)]);
    rig.disconnect(A);
    rig.connect(A, GO);
    rig.produce(A, producer("p"));
    assert_eq!(rig.send_frames(A, [batch([8, 12], 0, 2), batch([8, 12], 0, 3)]), [true, false]);
}

#[test]
fn delayed_messages_that_overtake_python_s_old_batch_do_not_end_the_recount() {
    let mut rig = attached(PYTHON);
    fail_over(&mut rig, 0);
    for number in 0..6 {
        rig.tell(A, send_with(&Metadata { deliver_at: Some(1), ..metadata("p", number) }, number));
        rig.settle();
        answer_pings(&mut rig);
    }
    rig.heard(A);
    rig.send_frames(A, [batch([90, 6], 0, 1)]);
    assert_eq!(rig.send_frames(A, [batch([7, 8], 0, 2)]), [true]);
}

/// Sends a delayed message, and has its receipt read.
fn send_delayed(rig: &mut Rig, number: u64, publish_time: u64) {
    rig.ask(A, send_with(&Metadata { deliver_at: Some(1), publish_time, ..metadata("p", number) }, number));
    answer_pings(rig);
}

#[test]
fn python_s_batch_from_before_a_recount_may_stay_open_for_any_time() {
    for (old_number, crashes) in [(90, false), (90, true), (2, false), (2, true)] {
        let mut rig = attached(PYTHON);
        fail_over(&mut rig, 0);
        (0..6).for_each(|number| send_delayed(&mut rig, number, 10_000 * (number + 1)));
        if crashes {
            fail_over(&mut rig, 1_000);
        }
        assert_eq!(rig.send_frames(A, [batch([old_number, old_number + 1], 0, 1)]), [true]);
        for number in (6..100).step_by(2) {
            assert_eq!(rig.send_frames(A, [batch([number, number + 1], 0, 70_000)]), [true], "{number}");
        }
        assert_eq!(rig.send_frames(A, [batch([8, 9], 0, 70_001)]), [false]);
    }
}

#[test]
fn python_s_repeat_of_a_delayed_message_is_dropped_once_it_has_read_a_receipt() {
    let mut rig = attached(PYTHON);
    fail_over(&mut rig, 0);
    for (publish_time, number) in (0..).zip([0, 1, 2, 2, 3, 2]) {
        send_delayed(&mut rig, number, publish_time);
    }
    assert_eq!(rig.stored(), [0, 1, 2, 3]);
}

#[test]
fn python_s_delayed_messages_are_spared_only_while_they_may_overtake_an_added_partitions_first_batch() {
    let mut rig = by_number();
    rig.connect(A, PYTHON);
    rig.produce(A, Producer { topic: format!("{TOPIC}-partition-1"), ..producer("p") });
    for (publish_time, number) in (0..).zip([1, 2, 3, 4, 4, 3]) {
        send_delayed(&mut rig, number, publish_time);
    }
    assert_eq!(rig.shared.stats().published_messages, 4);
}

/// How many are stored of two delayed messages with one number, which come a minute apart. The first has the payload 1.
fn stored_on_an_added_partition(second_payload: u64) -> u64 {
    let mut rig = by_number();
    rig.now.wall.0 = 0;
    rig.connect(A, PYTHON);
    rig.produce(A, Producer { topic: format!("{TOPIC}-partition-1"), ..producer("p") });
    for (publish_time, payload, due) in [(0, 1, 1), (60_000, second_payload, 2)] {
        rig.tell(
            A,
            send_with(&Metadata { deliver_at: Some(due), publish_time, ..metadata("p", 1) }, payload),
        );
    }
    rig.settle();
    rig.shared.stats().published_messages
}

#[test]
fn python_s_first_batch_on_an_added_partition_may_stay_open_for_any_time() {
    assert_eq!(stored_on_an_added_partition(2), 2);
}

/// An application that repeats a call with `deliver_after` sends the same frames. In that doubt both are stored.
#[test]
fn python_s_recount_on_an_added_partition_keeps_two_delayed_messages_with_one_content() {
    assert_eq!(stored_on_an_added_partition(1), 2, "the new message is dropped");
}

/// A recount's delayed messages send the same frames.
#[test]
fn python_s_repeat_of_a_delayed_message_is_stored_until_it_has_read_a_receipt() {
    let mut rig = attached(PYTHON);
    fail_over(&mut rig, 0);
    for publish_time in 0..4 {
        rig.ask(A, send_with(&Metadata { deliver_at: Some(1), publish_time, ..metadata("p", 1) }, 1));
        answer_pings(&mut rig);
    }
    assert_eq!(rig.stored(), [1, 1, 1], "only the fourth is dropped");
}
