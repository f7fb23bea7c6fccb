//! A reader or a bookmark at the latest tears neither an earlier commit nor a later one.

use message::TransactionId;
use pulsar_wire::{AckId, MessageId, Seek, SubType, Subscribe};
use records::{BacklogPolicy, Retention};
use topics::admin::{Bookmark, Outcome, Verb};
use topics::transactions::Ending;

use super::compaction::last_id;
use super::holds::marked;
use super::operator::run;
use super::rig::*;
use super::transactions::send_in;

/// The entries 0 and 2 are committed. Returns the open transaction that has the entry 1.
fn interleave(rig: &mut Rig) -> TransactionId {
    rig.produce(A, producer("p"));
    let (earlier, later) = (rig.begin(), rig.begin());
    for (number, id) in (0..).zip([earlier, later, earlier]) {
        rig.ask_all(A, send_in(id, send("p", number)));
    }
    rig.end(earlier, Ending::Commit).unwrap();
    later
}

fn java_s_reader(start: MessageId) -> Subscribe {
    Subscribe { request_id: 1 << 60, ..reader(start) }
}

#[test]
fn a_reader_at_the_latest_gets_nothing_of_an_earlier_commit_and_is_not_told_of_it() {
    for (seeks, crashes) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        let later = interleave(&mut rig);
        if seeks {
            rig.consume(B, java_s_reader(MessageId::EARLIEST), 0);
            rig.ask(B, Seek { message_id: Some(AckId::new(i64::MAX, i64::MAX)), ..Seek::default() });
        }
        rig.consume(B, java_s_reader(MessageId::LATEST), if crashes { 0 } else { 10 });
        rig.end(later, Ending::Commit).unwrap();
        if crashes {
            rig.crash();
            rig.exchange();
            rig.consume(B, java_s_reader(MessageId::LATEST), 10);
        }
        let messages = rig.messages(B);
        assert_eq!(Vec::from_iter(messages.iter().map(|(number, _)| *number)), [1], "{seeks} {crashes}");
        let taken = messages[0].1.message_id;
        assert_eq!(last_id(&mut rig, B), taken);
        rig.crash();
        rig.exchange();
        rig.consume(B, java_s_reader(taken), 10);
        assert!(!rig.received(B).contains(&2));
        rig.disconnect(B);
        rig.consume(A, Subscribe { request_id: 1 << 55, ..reader(MessageId::EARLIEST) }, 10);
        assert_eq!(rig.received(A), [0, 1, 2], "a namesake has no gaps");
    }
}

#[test]
fn a_reader_at_the_latest_awaits_nothing_after_an_abort() {
    let mut rig = Rig::new();
    let later = interleave(&mut rig);
    rig.consume(A, subscribe(SubType::Exclusive), 1);
    let first = rig.messages(A)[0].1.message_id;
    rig.consume(B, java_s_reader(MessageId::LATEST), 10);
    rig.end(later, Ending::Abort).unwrap();
    assert_eq!((rig.received(B), last_id(&mut rig, B)), (vec![], first));
}

#[test]
fn a_reader_keeps_its_gaps_although_it_names_an_earlier_message_at_its_second_return() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    let (earlier, later) = (rig.begin(), rig.begin());
    for (number, id) in (0..).zip([earlier, later, later, earlier, later]) {
        rig.ask_all(A, send_in(id, send("p", number)));
    }
    rig.end(earlier, Ending::Commit).unwrap();
    rig.consume(B, java_s_reader(MessageId::LATEST), 10);
    rig.end(later, Ending::Commit).unwrap();
    let messages = rig.messages(B);
    for named in [1, 0] {
        rig.crash();
        rig.exchange();
        rig.consume(B, java_s_reader(messages[named].1.message_id), 10);
        assert_eq!(rig.received(B), [1, 2, 4][named..]);
    }
}

#[test]
fn a_reset_to_the_latest_tears_no_commit_whatever_has_come_since_its_mark() {
    for commits_first in [false, true] {
        let mut rig = Rig::new();
        let (name, start) = (|| "billing".into(), topics::MessageId::EARLIEST);
        run(&mut rig, Verb::Subscribe { name: name(), start, properties: Default::default() });
        let later = interleave(&mut rig);
        let reset = marked(&mut rig, reset_to_the_latest(&name()));
        rig.ask_all(A, send("p", 3));
        rig.ask_all(A, send_in(later, send("p", 4)));
        if commits_first {
            rig.end(later, Ending::Commit).unwrap();
        }
        assert_eq!(run(&mut rig, reset), Outcome::Done);
        if !commits_first {
            rig.end(later, Ending::Commit).unwrap();
        }
        rig.crash();
        rig.exchange();
        rig.consume(B, subscribe(SubType::Exclusive), 10);
        rig.wait(2_000);
        assert_eq!(rig.received(B), [1, 3, 4], "{commits_first}");
    }
}

fn reset_to_the_latest(name: &str) -> Verb {
    Verb::SeekId { name: name.into(), id: topics::MessageId::LATEST, unacked: Vec::new() }
}

#[test]
fn a_reset_whose_mark_is_forgotten_must_be_marked_anew() {
    let mut rig = Rig::new();
    let start = topics::MessageId::EARLIEST;
    run(&mut rig, Verb::Subscribe { name: "billing".into(), start, properties: Default::default() });
    let later = interleave(&mut rig);
    let reset = marked(&mut rig, reset_to_the_latest("billing"));
    for number in 3..1_100 {
        rig.ask_all(A, send_in(later, send("p", number)));
        marked(&mut rig, Verb::Unload);
    }
    rig.end(later, Ending::Commit).unwrap();
    assert_eq!(run(&mut rig, reset), Outcome::Changed);
    let reset = marked(&mut rig, reset_to_the_latest("billing"));
    rig.ask_all(A, send("p", 1_100));
    assert_eq!(run(&mut rig, reset), Outcome::Done);
    rig.consume(B, subscribe(SubType::Exclusive), 10);
    rig.wait(2_000);
    assert_eq!(rig.received(B), [1_100]);
}

#[test]
fn an_operators_reset_of_a_reader_to_the_latest_tears_no_commit() {
    for is_overtaken in [false, true] {
        let mut rig = Rig::new();
        let later = interleave(&mut rig);
        let reader = || java_s_reader(MessageId::EARLIEST);
        rig.consume(B, reader(), 0);
        let reset = marked(&mut rig, reset_to_the_latest(&reader().subscription));
        if is_overtaken {
            rig.ask_all(A, send_in(later, send("p", 3)));
        }
        assert_eq!(run(&mut rig, reset), Outcome::Done);
        if !is_overtaken {
            rig.ask_all(A, send_in(later, send("p", 3)));
        }
        rig.end(later, Ending::Commit).unwrap();
        rig.crash();
        rig.exchange();
        rig.consume(B, reader(), 10);
        rig.wait(2_000);
        assert_eq!(rig.received(B), [1, 3], "{is_overtaken}");
    }
}

#[test]
fn a_reset_counts_what_it_drops_behind_an_open_transaction() {
    for (is_to_the_latest, is_overtaken, dropped) in [(true, false, 4), (true, true, 4), (false, false, 3)] {
        let mut rig = Rig::new();
        rig.consume(B, subscribe(SubType::Exclusive), 0);
        interleave(&mut rig);
        rig.heard(A);
        rig.tell(A, send("p", 3));
        rig.settle();
        let MessageId { ledger, entry, .. } = rig.receipts(A)[0];
        rig.ask_all(A, send("p", 4));
        let id =
            if is_to_the_latest { topics::MessageId::LATEST } else { topics::MessageId { ledger, entry } };
        let reset = marked(&mut rig, Verb::SeekId { name: "billing".into(), id, unacked: Vec::new() });
        if is_overtaken {
            rig.ask_all(A, send("p", 5));
        }
        assert_eq!(run(&mut rig, reset), Outcome::Done);
        let counted = rig.inspect().subscriptions[0].dropped_entries.unwrap()[topics::DropReason::Skipped];
        assert_eq!(counted, dropped, "{is_to_the_latest} {is_overtaken}");
    }
}

#[test]
fn no_backlog_limit_takes_a_second_reset_to_the_latest_for_a_rewind() {
    let mut rig = Rig::new();
    rig.consume(B, subscribe(SubType::Exclusive), 0);
    interleave(&mut rig);
    let evicting =
        Retention { backlog_bytes: Some(1), backlog_policy: BacklogPolicy::Skip, ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(evicting));
    for _ in 0..3 {
        rig.roll();
        rig.fill(1);
        let reset = marked(&mut rig, reset_to_the_latest("billing"));
        rig.fill(1);
        assert_eq!(run(&mut rig, reset), Outcome::Done);
    }
}

#[test]
fn a_reset_counts_no_aborted_message_behind_an_open_transaction() {
    let mut rig = Rig::new();
    rig.consume(B, subscribe(SubType::Exclusive), 0);
    rig.produce(A, producer("p"));
    let (open, aborted) = (rig.begin(), rig.begin());
    rig.ask_all(A, send_in(open, send("p", 0)));
    rig.ask_all(A, send_in(aborted, send("p", 1)));
    rig.end(aborted, Ending::Abort).unwrap();
    rig.ask_all(A, send("p", 2));
    let latest = Verb::SeekId { name: "billing".into(), id: topics::MessageId::LATEST, unacked: Vec::new() };
    let reset = marked(&mut rig, latest);
    assert_eq!(run(&mut rig, reset), Outcome::Done);
    let counted = rig.inspect().subscriptions[0].dropped_entries.unwrap()[topics::DropReason::Skipped];
    assert_eq!(counted, 1, "it counts the aborted one");
}

#[test]
fn a_skip_counts_no_aborted_entry_behind_an_unacked_one() {
    let mut rig = Rig::new();
    rig.consume(B, subscribe(SubType::Exclusive), 0);
    rig.produce(A, producer("p"));
    rig.ask_all(A, send("p", 0));
    let aborted = rig.begin();
    rig.ask_all(A, send_in(aborted, send("p", 1)));
    rig.end(aborted, Ending::Abort).unwrap();
    rig.ask_all(A, send("p", 2));
    assert_eq!(run(&mut rig, Verb::Skip { name: "billing".into(), entries: u64::MAX }), Outcome::Done);
    let report = rig.inspect().subscriptions.remove(0);
    let counts = [report.dropped_entries.unwrap(), report.dropped];
    assert_eq!(counts.map(|drops| drops[topics::DropReason::Skipped]), [2, 2]);
}

#[test]
fn a_bookmark_leaves_out_an_earlier_commit() {
    let mut rig = Rig::new();
    let later = interleave(&mut rig);
    let bookmark = Verb::Bookmark(Bookmark { name: "billing".into(), partitions: 1..2, unsubscribed_at: 0 });
    run(&mut rig, bookmark.clone());
    rig.ask_all(A, send_in(later, send("p", 3)));
    rig.end(later, Ending::Commit).unwrap();
    run(&mut rig, bookmark);
    rig.crash();
    rig.exchange();
    rig.consume(B, Subscribe { initial_position: Default::default(), ..subscribe(SubType::Exclusive) }, 10);
    assert_eq!(rig.received(B), [1, 3]);
}

#[test]
fn a_compacted_reader_at_the_latest_gets_nothing_of_an_earlier_commit() {
    let mut rig = Rig::new();
    let later = interleave(&mut rig);
    rig.end(later, Ending::Abort).unwrap();
    super::compaction::compact(&mut rig);
    let (earlier, later) = (rig.begin(), rig.begin());
    for (number, id) in (3..).zip([earlier, later, earlier]) {
        rig.ask_all(A, send_in(id, send("p", number)));
    }
    rig.end(earlier, Ending::Commit).unwrap();
    rig.consume(B, Subscribe { read_compacted: true, ..java_s_reader(MessageId::LATEST) }, 10);
    rig.end(later, Ending::Commit).unwrap();
    assert!(!rig.received(B).contains(&5), "it gets half a commit");
}
