//! State that lacks the records which earlier builds did not write.

use ledger::{LedgerId, Level, Payload};
use pulsar_wire::{ServerError, SubType};
use records::Retention;
use topics::admin::{Outcome, Verb};
use topics::stored::{CompactionRecord, Header, Record};

use super::compaction::{AT_ONCE, compact, compacted, read, retain, view, write};
use super::operator::run;
use super::rig::*;

/// Takes these records and those of level 2 out of every commit, and has a new owner load the rest.
fn upgrade_without(rig: &mut Rig, is_new: impl Fn(&CompactionRecord) -> bool) {
    let format = formats::STATE_LEDGER;
    let states = rig.log.ledgers.iter_mut().filter(|((_, ledger), _)| *ledger == LedgerId::STATE);
    for entry in states.flat_map(|(_, entries)| entries) {
        let (header, mut rest) = format.take::<Header>(&entry.bytes[1..]).unwrap();
        assert!(header.first && header.last, "a commit has several entries");
        let mut bytes = entry.bytes[..entry.bytes.len() - rest.len()].to_vec();
        while !rest.is_empty() {
            let ((ledger, record), after) = format.take::<(LedgerId, Record)>(rest).unwrap();
            if !matches!(&record, Record::Compaction(record) if is_new(record) || matches!(record, CompactionRecord::Vouched | CompactionRecord::StartsVouched))
            {
                record.write(ledger, &mut bytes);
            }
            rest = after;
        }
        *entry = Payload { time: entry.time, ..Payload::new(bytes) };
    }
    rig.crash();
}

fn lacks_deletions(record: &CompactionRecord) -> bool {
    matches!(record, CompactionRecord::Deletions(_))
}

#[test]
fn a_view_meets_a_deletion_that_an_earlier_build_has_compacted_or_is_refused() {
    for (level, is_trimmed) in [Level::ONE, Level::TWO].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new();
        let ids = write(&mut rig, "a1 b1 a c1");
        compact(&mut rig);
        if is_trimmed {
            retain(&mut rig, AT_ONCE);
        }
        rig.shared.level = level;
        upgrade_without(&mut rig, lacks_deletions);
        if is_trimmed {
            assert_eq!(error_in(&rig.ask(C, compacted(reader(ids[1])))), Some(ServerError::NotAllowed));
        } else {
            assert_eq!(read(&mut rig, compacted(reader(ids[1]))), ["b1", "a", "c1"]);
        }
        assert_eq!(read(&mut rig, compacted(reader(ids[3]))), ["c1"], "it has met every deletion");
        assert_eq!(view(&mut rig), ["b1", "c1"]);
    }
}

#[test]
fn a_topic_is_judged_only_once_and_never_if_it_was_compacted_at_level_2() {
    for is_earlier in [false, true] {
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = if is_earlier { 1 << 30 } else { 0 });
        write(&mut rig, "a1");
        compact(&mut rig);
        if is_earlier {
            upgrade_without(&mut rig, lacks_deletions);
        }
        let ids = write(&mut rig, "b1 c1 c2");
        compact(&mut rig);
        retain(&mut rig, AT_ONCE);
        rig.crash();
        assert_eq!(read(&mut rig, compacted(reader(ids[0]))), ["b1", "c2"]);
    }
}

/// A time to live has moved the cursor of a subscription that an operator has made at the earliest message.
fn prepared_long_ago() -> Rig {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1");
    compact(&mut rig);
    let start = topics::MessageId::EARLIEST;
    let prepare = Verb::Subscribe { name: "billing".into(), start, properties: Default::default() };
    assert_eq!(run(&mut rig, prepare), Outcome::Done);
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..AT_ONCE });
    rig
}

#[test]
fn a_subscription_that_release_0_1_0_has_prepared_gets_its_table() {
    let mut rig = prepared_long_ago();
    upgrade_without(&mut rig, |_| false);
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), ["a1", "b1"]);
}

#[test]
fn a_subscription_that_an_earlier_build_may_have_prepared_gets_no_view_until_it_is_moved() {
    let mut rig = prepared_long_ago();
    upgrade_without(&mut rig, |record| matches!(record, CompactionRecord::ViewStart(..)));
    let request = || compacted(subscribe(SubType::Exclusive));
    for _ in 0..2 {
        assert_eq!(error_in(&rig.ask(C, request())), Some(ServerError::NotAllowed));
        rig.wait(1_000);
        rig.crash();
    }
    rig.shared.policies.set_retention("public/default".into(), None);
    let reset = Verb::SeekId { name: "billing".into(), id: topics::MessageId::EARLIEST, unacked: Vec::new() };
    assert_eq!(run(&mut rig, reset), Outcome::Done);
    assert_eq!(read(&mut rig, request()), ["a1", "b1"]);
}

/// What the first view of a subscription is told that was made at the earliest message before its topic was compacted. A
/// time to live moves its cursor only under the next owner.
fn first_view(level: Level, is_earlier: bool, is_compacted: bool) -> Option<ServerError> {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1");
    rig.shared.level = level;
    if is_earlier {
        let start = topics::MessageId::EARLIEST;
        let prepare = Verb::Subscribe { name: "billing".into(), start, properties: Default::default() };
        assert_eq!(run(&mut rig, prepare), Outcome::Done);
        upgrade_without(&mut rig, |record| matches!(record, CompactionRecord::ViewStart(..)));
    } else {
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        rig.disconnect(A);
        rig.crash();
    }
    if is_compacted {
        compact(&mut rig);
    }
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..AT_ONCE });
    rig.crash();
    error_in(&rig.ask(C, compacted(subscribe(SubType::Exclusive))))
}

#[test]
fn a_subscription_of_an_earlier_build_is_doubted_although_its_topic_is_compacted_only_later() {
    for level in [Level::ONE, Level::TWO] {
        assert_eq!(first_view(level, true, true), Some(ServerError::NotAllowed));
        assert_eq!(first_view(level, true, false), None, "no table has what has expired");
    }
    assert_eq!(first_view(Level::TWO, false, true), None, "its start is known");
}
