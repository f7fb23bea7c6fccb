//! A view of a compacted topic is exact, or its consumer gets an error.

use message::{Metadata, append_keyed_to_batch};
use pulsar_wire::{AckId, MessageId, Seek, ServerError, SubType, Subscribe};
use records::{BacklogPolicy, Retention};
use topics::admin::{Outcome, Verb};
use topics::transactions::Ending;

use super::compaction::{AT_ONCE, compact, compacted, last_id, publish, read, retain, seen, view, write};
use super::operator::run;
use super::rig::*;
use super::transactions::{ack_in, send_in};

const EXPIRING: Retention = Retention { ttl_seconds: Some(1), ..AT_ONCE };
const EVICTING: Retention =
    Retention { backlog_bytes: Some(1), backlog_policy: BacklogPolicy::Skip, ..AT_ONCE };

fn routing() -> Subscribe {
    compacted(subscribe(SubType::Exclusive))
}

fn is_refused(rig: &mut Rig, request: Subscribe) -> bool {
    error_in(&rig.ask(A, request)) == Some(ServerError::NotAllowed)
}

fn reset_to(id: MessageId) -> Verb {
    let id = topics::MessageId { ledger: id.ledger, entry: id.entry };
    Verb::SeekId { name: "billing".into(), id, unacked: Vec::new() }
}

/// The keys a and b are only in the table, and c is in the log. An operator has made the subscription.
fn prepared(start: topics::MessageId) -> (Rig, Vec<MessageId>) {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    let mut ids = write(&mut rig, "a1 b1");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    ids.extend(write(&mut rig, "c1"));
    let verb = Verb::Subscribe { name: "billing".into(), start, properties: Default::default() };
    assert_eq!(run(&mut rig, verb), Outcome::Done);
    (rig, ids)
}

#[test]
fn a_subscription_that_an_operator_prepares_has_the_table_and_holds_the_log() {
    let (mut rig, _) = prepared(topics::MessageId::EARLIEST);
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    rig.crash();
    assert_eq!(read(&mut rig, subscribe(SubType::Exclusive)), ["c1"]);
    for _ in 0..2 {
        rig.crash();
        assert_eq!(read(&mut rig, routing()), ["a1", "b1", "c1"]);
    }
}

#[test]
fn an_operators_reset_reaches_the_table_before_any_consumer_has_come() {
    let (mut rig, ids) = prepared(topics::MessageId::LATEST);
    assert_eq!(run(&mut rig, reset_to(ids[1])), Outcome::Done);
    rig.crash();
    assert_eq!(read(&mut rig, routing()), ["b1", "c1"]);
}

#[test]
fn a_reset_to_a_time_gives_the_first_view_no_earlier_row() {
    for (second, expected) in [(0, &["a1", "b1", "d1"][..]), (1, &["b1", "d1"]), (2, &["d1"])] {
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
        let times = ["a1", "b1", ""].map(|entry| {
            rig.tick(1000);
            let time = rig.now.wall;
            if !entry.is_empty() {
                write(&mut rig, entry);
            }
            time
        });
        compact(&mut rig);
        retain(&mut rig, AT_ONCE);
        let (name, start) = (|| "billing".into(), topics::MessageId::LATEST);
        run(&mut rig, Verb::Subscribe { name: name(), start, properties: Default::default() });
        let reset = Verb::SeekTime { name: name(), time: times[second] };
        assert_eq!(run(&mut rig, reset), Outcome::Done);
        rig.crash();
        write(&mut rig, "d1");
        assert_eq!(read(&mut rig, routing()), expected);
    }
}

#[test]
fn a_prepared_start_undoes_no_ack_and_no_skip() {
    for is_skipped in [false, true] {
        let (mut rig, ids) = prepared(topics::MessageId::EARLIEST);
        if is_skipped {
            run(&mut rig, Verb::ExpireAll { before: None });
        } else {
            rig.consume(A, subscribe(SubType::Exclusive), 10);
            rig.ask(A, ack(&ids[2..]));
        }
        rig.crash();
        write(&mut rig, "d1");
        assert_eq!(read(&mut rig, routing()), ["d1"]);
    }
}

/// A consumer has acked a1 and b1, and takes no more. The `changes` follow, and are compacted.
fn lagging(request: Subscribe, changes: &str) -> (Rig, MessageId) {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    let ids = write(&mut rig, "a1 b1");
    compact(&mut rig);
    rig.consume(A, request, 2);
    assert_eq!(seen(&mut rig, A), ["a1", "b1"]);
    rig.ask(A, ack(&ids));
    for change in changes.split(' ') {
        write(&mut rig, change);
        rig.roll();
    }
    compact(&mut rig);
    (rig, ids[1])
}

#[test]
fn no_limit_drops_what_a_view_can_still_read() {
    for limit in [EXPIRING, EVICTING] {
        let (mut rig, _) = lagging(routing(), "a2 b d1");
        rig.disconnect(A);
        retain(&mut rig, Retention { age_seconds: None, ..limit });
        assert_eq!(read(&mut rig, routing()), ["a2", "b", "d1"]);
    }
}

#[test]
fn an_absent_view_that_retention_overtakes_is_refused_only_if_it_has_missed_a_deletion() {
    for (changes, expected) in [("a2 d1", ["a2", "d1"]), ("a d1", ["b1", "d1"])] {
        let (mut rig, _) = lagging(routing(), changes);
        rig.disconnect(A);
        retain(&mut rig, EXPIRING);
        rig.crash();
        assert_eq!(rig.log.entries(LEDGER).count(), 0);
        if changes == "a d1" {
            assert!(is_refused(&mut rig, routing()));
            assert_eq!(run(&mut rig, reset_to(MessageId::EARLIEST)), Outcome::Done);
            rig.crash();
        }
        assert_eq!(read(&mut rig, routing()), expected);
    }
}

#[test]
fn a_time_to_live_takes_no_tombstone_from_an_attached_view() {
    for request in [routing(), compacted(reader(MessageId::EARLIEST))] {
        let (mut rig, _) = lagging(request, "a d1");
        retain(&mut rig, EXPIRING);
        rig.flow(A, 10);
        assert_eq!(seen(&mut rig, A), ["a", "d1"]);
    }
}

#[test]
fn an_attached_view_that_a_backlog_limit_robs_of_a_tombstone_is_ended() {
    for is_durable in [false, true] {
        let request = |start| if is_durable { routing() } else { compacted(reader(start)) };
        let (mut rig, last) = lagging(request(MessageId::EARLIEST), "a d1");
        retain(&mut rig, EVICTING);
        rig.flow(A, 10);
        assert_eq!(seen(&mut rig, A).len(), 0);
        assert!(is_refused(&mut rig, request(last)));
        assert_eq!(view(&mut rig), ["b1", "d1"]);
    }
}

#[test]
fn a_reader_from_a_saved_id_meets_each_later_deletion_or_is_refused() {
    let mut rig = Rig::new();
    let mut ids = write(&mut rig, "a1 b1 a,b");
    rig.roll();
    ids.extend(write(&mut rig, "c1"));
    compact(&mut rig);
    assert_eq!(read(&mut rig, compacted(reader(ids[1]))), ["b1", "a", "b", "c1"]);
    retain(&mut rig, AT_ONCE);
    rig.crash();
    for start in [ids[1], MessageId { batch_index: Some(0), ..ids[2] }] {
        assert!(is_refused(&mut rig, compacted(reader(start))));
    }
    for start in [MessageId::EARLIEST, MessageId { batch_index: Some(1), ..ids[2] }, ids[3]] {
        assert_eq!(read(&mut rig, compacted(reader(start))), ["c1"]);
    }
}

#[test]
fn a_plain_visitor_costs_a_view_no_deletion() {
    let (mut rig, _) = lagging(routing(), "a d1");
    for request in [subscribe(SubType::Exclusive), routing()] {
        rig.disconnect(A);
        rig.consume(A, request, 0);
    }
    rig.disconnect(A);
    assert_eq!(read(&mut rig, routing()), ["a", "d1"]);
}

#[test]
fn a_reader_that_starts_in_the_past_finds_its_time_in_the_table() {
    let mut rig = Rig::new();
    write(&mut rig, "a1");
    rig.wait(100_000);
    write(&mut rig, "b1");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    write(&mut rig, "c1");
    for (start_rollback_seconds, first) in [(3_600, 0), (60, 1), (5, 2)] {
        let request = Subscribe { start_rollback_seconds, ..compacted(reader(MessageId::LATEST)) };
        assert_eq!(read(&mut rig, request), ["a1", "b1", "c1"][first..]);
    }
}

#[test]
fn a_seek_to_the_last_row_of_a_retired_table_finds_it() {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1");
    compact(&mut rig);
    rig.consume(A, compacted(reader(MessageId::EARLIEST)), 10);
    seen(&mut rig, A);
    let last = last_id(&mut rig, A);
    let later = write(&mut rig, "c1");
    rig.ask(A, cumulative(later[0]));
    compact(&mut rig);
    retain(&mut rig, Retention::ALL_LIFTED);
    rig.ask(A, Seek { message_id: Some(AckId::new(last.ledger, last.entry)), ..Seek::default() });
    rig.consume(A, compacted(reader(last)), 10);
    rig.wait(1_000);
    assert_eq!(seen(&mut rig, A), ["b1", "c1"]);
}

#[test]
fn a_batch_that_shrinks_a_thousandfold_is_compacted_like_any_other() {
    const ZEROS: usize = 60_000;
    let mut batch = Vec::new();
    append_keyed_to_batch(b"a", &vec![0; ZEROS], &mut batch);
    let head = &batch[..batch.len() - ZEROS];
    // A frame of ZSTD: its header, a raw block, and a last block that is a run.
    let block = |size: usize, flags: usize| (size << 3 | flags).to_le_bytes()[..3].to_vec();
    let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0, 0x38], &block(head.len(), 0)[..], head, &block(ZEROS, 3), &[0]];
    let uncompressed_size = batch.len() as u32;
    let metadata = Metadata { batch_size: Some(1), compression: 3, uncompressed_size, ..Metadata::default() };
    let mut rig = Rig::new();
    publish(&mut rig, metadata, &frame.concat());
    write(&mut rig, "a b1");
    compact(&mut rig);
    assert_eq!(rig.inspect().compaction.unwrap().messages, 1);
}

#[test]
fn an_operators_skip_counts_the_rows_of_a_table() {
    let (mut rig, _) = prepared(topics::MessageId::EARLIEST);
    assert_eq!(read(&mut rig, routing()).len(), 3);
    run(&mut rig, Verb::ExpireAll { before: None });
    let skipped = rig.inspect().subscriptions[0].dropped[topics::DropReason::Skipped];
    assert_eq!(skipped, 3, "the rows are not counted");
}

#[test]
fn what_a_view_is_spared_by_a_time_to_live_holds_no_producer() {
    let (mut rig, _) = lagging(routing(), "a2 d1");
    rig.disconnect(A);
    retain(
        &mut rig,
        Retention {
            age_seconds: None,
            ttl_seconds: Some(1),
            backlog_policy: BacklogPolicy::Hold,
            ..EVICTING
        },
    );
    rig.crash();
    assert_eq!(error_in(&rig.ask(B, producer("late"))), None);
}

#[test]
fn a_reader_that_names_no_index_meets_a_tombstone_later_in_its_batch() {
    let mut rig = Rig::new();
    let ids = write(&mut rig, "a1 b1,a");
    compact(&mut rig);
    assert_eq!(read(&mut rig, compacted(reader(MessageId { batch_index: None, ..ids[1] }))), ["b1", "a"]);
}

#[test]
fn after_a_plain_visitor_neither_an_idle_run_nor_a_time_to_live_costs_a_deletion() {
    for has_idle_run in [false, true] {
        let (mut rig, _) = lagging(routing(), "d1");
        rig.disconnect(A);
        read(&mut rig, subscribe(SubType::Exclusive));
        if has_idle_run {
            rig.consume(A, routing(), 0);
            rig.disconnect(A);
        }
        write(&mut rig, "a");
        compact(&mut rig);
        retain(&mut rig, Retention { age_seconds: None, ..EXPIRING });
        rig.crash();
        assert_eq!(read(&mut rig, routing()), ["d1", "a"]);
    }
}

fn create_at(rig: &mut Rig, id: MessageId) {
    let start = topics::MessageId { ledger: id.ledger, entry: id.entry };
    run(rig, Verb::Subscribe { name: "billing".into(), start, properties: Default::default() });
}

#[test]
fn a_subscription_that_is_prepared_at_a_saved_id_meets_later_deletions_or_is_refused() {
    for is_cut in [false, true] {
        let mut rig = Rig::new();
        let ids = write(&mut rig, "a1 a2 a");
        rig.roll();
        write(&mut rig, "c1");
        compact(&mut rig);
        is_cut.then(|| retain(&mut rig, AT_ONCE));
        create_at(&mut rig, ids[1]);
        if is_cut {
            assert!(is_refused(&mut rig, routing()));
            run(&mut rig, reset_to(MessageId::EARLIEST));
            rig.crash();
        }
        assert_eq!(read(&mut rig, routing()), ["a2", "a", "c1"][if is_cut { 2 } else { 0 }..]);
    }
}

#[test]
fn a_skip_of_one_does_not_take_a_prepared_table() {
    let (mut rig, _) = prepared(topics::MessageId::EARLIEST);
    assert!(matches!(run(&mut rig, Verb::Skip { name: "billing".into(), entries: 1 }), Outcome::Refused(_)));
    assert_eq!(read(&mut rig, routing()), ["a1", "b1", "c1"]);
}

#[test]
fn a_subscription_that_is_older_than_compaction_gets_expired_rows() {
    let mut rig = Rig::new();
    create_at(&mut rig, MessageId::EARLIEST);
    write(&mut rig, "a1");
    compact(&mut rig);
    retain(&mut rig, EXPIRING);
    assert_eq!(read(&mut rig, routing()), ["a1"], "it lacks the table");
}

/// The view has read as far as the batch with a1. That entry stays in the table, for the sake of b1.
#[test]
fn a_view_that_is_prepared_at_the_first_id_meets_later_deletions_or_is_refused() {
    for (before, failure) in [("z1 a1,b1", "a later ID fails too"), ("a1,b1", "it keeps the deleted key")] {
        let mut rig = Rig::new();
        let saved = write(&mut rig, before).pop().unwrap();
        write(&mut rig, "a");
        rig.roll();
        write(&mut rig, "c1");
        compact(&mut rig);
        retain(&mut rig, AT_ONCE);
        create_at(&mut rig, saved);
        if !is_refused(&mut rig, routing()) {
            rig.disconnect(A);
            let rows = read(&mut rig, routing());
            assert!(rows.iter().any(|row| row == "a"), "{failure}: {rows:?}");
        }
    }
}

fn visit(rig: &mut Rig, request: Subscribe) {
    rig.disconnect(A);
    rig.consume(A, request, 0);
    rig.disconnect(A);
}

#[test]
fn a_gap_in_a_views_acks_is_not_taken_for_a_plain_visitors_ack() {
    let (mut rig, _) = lagging(routing(), "a");
    let later = write(&mut rig, "d1");
    rig.ask(A, ack(&later));
    visit(&mut rig, subscribe(SubType::Exclusive));
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..Retention::default() });
    assert!(read(&mut rig, routing()).contains(&"a".into()));
}

#[test]
fn an_idle_first_run_costs_no_deletion_of_a_key_that_was_read_plainly() {
    let mut rig = Rig::new();
    let ids = write(&mut rig, "a1 b1");
    rig.consume(A, subscribe(SubType::Exclusive), 2);
    rig.ask(A, ack(&ids));
    visit(&mut rig, routing());
    write(&mut rig, "a");
    compact(&mut rig);
    assert_eq!(read(&mut rig, routing()), ["a"]);
}

#[test]
fn a_skip_of_one_takes_no_prepared_table_after_a_plain_visit_either() {
    let (mut rig, _) = prepared(topics::MessageId::EARLIEST);
    visit(&mut rig, subscribe(SubType::Exclusive));
    assert!(matches!(run(&mut rig, Verb::Skip { name: "billing".into(), entries: 1 }), Outcome::Refused(_)));
    assert_eq!(read(&mut rig, routing()), ["a1", "b1", "c1"]);
}

#[test]
fn a_plain_consumers_seek_ends_a_prepared_start_although_it_moves_no_cursor() {
    let mut rig = Rig::new();
    write(&mut rig, "a1");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    create_at(&mut rig, MessageId::EARLIEST);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.ask(A, Seek { message_id: Some(AckId::new(i64::MAX, i64::MAX)), ..Seek::default() });
    assert_eq!(read(&mut rig, routing()), [""; 0]);
}

#[test]
fn a_prepared_start_brings_nothing_expired_back_in_a_topic_that_is_not_compacted() {
    let mut rig = Rig::new();
    create_at(&mut rig, MessageId::EARLIEST);
    write(&mut rig, "a1");
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..Retention::default() });
    assert_eq!(read(&mut rig, routing()), [""; 0]);
}

#[test]
fn a_view_that_was_prepared_at_the_end_of_an_empty_topic_is_owed_no_deletion() {
    let mut rig = Rig::new();
    create_at(&mut rig, MessageId::LATEST);
    write(&mut rig, "a1 b1 a");
    compact(&mut rig);
    retain(&mut rig, EXPIRING);
    assert_eq!(read(&mut rig, routing()), ["b1"]);
}

#[test]
fn an_operator_may_skip_the_first_message_of_a_plain_consumer_that_is_stuck_at_it() {
    let (mut rig, _) = prepared(topics::MessageId::EARLIEST);
    rig.consume(A, subscribe(SubType::Exclusive), 1);
    assert_eq!(run(&mut rig, Verb::Skip { name: "billing".into(), entries: 1 }), Outcome::Done);
}

#[test]
fn a_view_that_is_prepared_at_the_latest_gets_nothing_of_an_earlier_commit() {
    let mut rig = Rig::new();
    write(&mut rig, "a1");
    compact(&mut rig);
    rig.produce(A, producer("p"));
    let (earlier, later) = (rig.begin(), rig.begin());
    for (number, id) in (0..).zip([earlier, later, earlier]) {
        rig.ask_all(A, send_in(id, send("p", number)));
    }
    rig.end(earlier, Ending::Commit).unwrap();
    create_at(&mut rig, MessageId::LATEST);
    rig.end(later, Ending::Abort).unwrap();
    visit(&mut rig, subscribe(SubType::Exclusive));
    rig.consume(B, routing(), 10);
    assert_eq!(rig.received(B), [0; 0]);
}

#[test]
fn a_reset_to_the_present_beside_an_open_transaction_gives_the_first_view_no_row() {
    let mut rig = Rig::new();
    write(&mut rig, "a1");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    create_at(&mut rig, MessageId::EARLIEST);
    rig.produce(A, producer("p"));
    let open = rig.begin();
    rig.ask_all(A, send_in(open, send("p", 0)));
    rig.tick(1_000);
    let reset = Verb::SeekTime { name: "billing".into(), time: rig.now.wall };
    assert_eq!(run(&mut rig, reset), Outcome::Done);
    rig.end(open, Ending::Abort).unwrap();
    write(&mut rig, "b1");
    assert_eq!(read(&mut rig, routing()), ["b1"]);
}

#[test]
fn a_plain_consumers_seek_to_a_time_before_the_first_row_leaves_the_table_to_a_view() {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.ask(A, Seek { publish_time: Some(1), ..Seek::default() });
    assert_eq!(read(&mut rig, routing()), ["a1", "b1"]);
}

#[test]
fn a_view_keeps_its_acks_and_gets_what_has_expired_after_a_plain_visit() {
    for snapshot_gap_bytes in [0, 1 << 30] {
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = snapshot_gap_bytes);
        compact(&mut rig);
        rig.consume(A, routing(), 10);
        let ids = write(&mut rig, "a1 b1 c1,d1 e1");
        let mut acks = ack(&ids[1..3]);
        acks.ids[1].ack_set = vec![0b10];
        rig.ask(A, acks);
        visit(&mut rig, subscribe(SubType::Exclusive));
        retain(&mut rig, Retention { ttl_seconds: Some(1), ..Retention::default() });
        rig.crash();
        rig.exchange();
        assert_eq!(read(&mut rig, routing()), ["a1", "d1", "e1"]);
    }
}

#[test]
fn a_view_misses_nothing_and_repeats_no_commit_if_an_ack_was_held_at_a_plain_visit() {
    for (ending, wanted) in [(Ending::Abort, &["a1", "b1", "a"][..]), (Ending::Commit, &["a1", "a"])] {
        for ends_first in [false, true] {
            let mut rig = Rig::new();
            compact(&mut rig);
            rig.consume(A, routing(), 10);
            let (ids, open) = (write(&mut rig, "a1 b1"), rig.begin());
            rig.ask_all(A, ack_in(open, ack(&ids[1..])));
            visit(&mut rig, subscribe(SubType::Exclusive));
            write(&mut rig, "a");
            if ends_first {
                rig.end(open, ending).unwrap();
            }
            retain(&mut rig, Retention { ttl_seconds: Some(1), ..Retention::default() });
            if !ends_first {
                visit(&mut rig, routing());
            }
            rig.crash();
            rig.exchange();
            if !ends_first {
                rig.end(open, ending).unwrap();
            }
            assert_eq!(read(&mut rig, routing()), wanted, "{ending:?} {ends_first}");
        }
    }
}

/// The table has a1, two messages of a batch and d9, far apart. The log goes on with e1 and f1.
fn sparse_table(permits: u32) -> Rig {
    let mut rig = Rig::new();
    write(&mut rig, "d1 d2 a1 d3 d4 d5 b1,d6,c1 d7 d8 d9");
    compact(&mut rig);
    write(&mut rig, "e1 f1");
    rig.consume(A, routing(), permits);
    rig.disconnect(A);
    rig
}

fn skipped(rig: &Rig) -> u64 {
    rig.inspect().subscriptions[0].dropped[topics::DropReason::Skipped]
}

#[test]
fn a_skip_by_a_count_goes_by_the_rows_of_a_table() {
    for permits in [0, 1, 10] {
        for (entries, messages) in [(0, 0), (1, 1), (2, 3), (3, 4), (4, 5), (9, 6)] {
            let mut rig = sparse_table(permits);
            assert_eq!(run(&mut rig, Verb::Skip { name: "billing".into(), entries }), Outcome::Done);
            rig.crash();
            rig.exchange();
            assert_eq!(skipped(&rig), messages as u64, "{permits} {entries}");
            let all = ["a1", "b1", "c1", "d9", "e1", "f1"];
            assert_eq!(read(&mut rig, routing()), all[messages..], "{permits} {entries}");
        }
    }
}

#[test]
fn clearing_a_backlog_from_the_middle_of_a_table_counts_every_entry_that_it_passes() {
    let mut rig = sparse_table(0);
    let mut backlog = rig.inspect().subscriptions[0].backlog;
    let mut counted = 0;
    for entries in [2, u64::MAX] {
        run(&mut rig, Verb::Skip { name: "billing".into(), entries });
        let report = rig.inspect().subscriptions.remove(0);
        counted += std::mem::replace(&mut backlog, report.backlog) - report.backlog;
        assert_eq!(report.dropped_entries.unwrap()[topics::DropReason::Skipped], counted);
    }
    assert_eq!((counted, backlog), (12, 0));
}

#[test]
fn a_plain_consumer_that_joins_during_a_skip_of_rows_does_not_change_what_is_skipped() {
    let mut rig = sparse_table(0);
    super::operator::begin(&mut rig, Verb::Skip { name: "billing".into(), entries: 3 });
    let heard = rig.ask(B, Subscribe { read_compacted: false, ..routing() });
    rig.disconnect(B);
    assert_eq!(rig.shared.outcomes.pop().unwrap().1, Outcome::Done);
    assert_eq!(read(&mut rig, routing()), ["e1", "f1"]);
    assert_eq!(error_in(&heard), Some(ServerError::ServiceNotReady));
}

#[test]
fn a_skip_counts_rows_over_many_blocks_while_its_consumer_waits() {
    let mut rig = Rig::new();
    for number in 0..600 {
        let key = (number / 2).to_string();
        publish(
            &mut rig,
            Metadata { partition_key: Some(key.as_bytes()), ..Metadata::default() },
            &[b'.'; 30_000],
        );
    }
    compact(&mut rig);
    rig.consume(A, routing(), 0);
    assert_eq!(run(&mut rig, Verb::Skip { name: "billing".into(), entries: 298 }), Outcome::Done);
    rig.flow(A, 10);
    rig.wait(100);
    let keys: Vec<_> = seen(&mut rig, A).iter().map(|row| row.replace('.', "")).collect();
    assert_eq!((keys.join(" "), skipped(&rig)), ("298 299".into(), 298));
}
