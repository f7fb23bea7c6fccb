//! State that lacks the records which earlier builds did not write.

use ledger::{LedgerId, Payload};
use pulsar_wire::SubType;
use records::Retention;
use topics::admin::{Outcome, Verb};
use topics::stored::{CompactionRecord, Header, Record};

use super::compaction::{AT_ONCE, compact, compacted, read, retain, write};
use super::operator::run;
use super::rig::*;

/// Takes these records out of every commit, and has a new owner load the rest.
fn upgrade_without(rig: &mut Rig, is_new: impl Fn(&CompactionRecord) -> bool) {
    let format = formats::STATE_LEDGER;
    let states = rig.log.ledgers.iter_mut().filter(|((_, ledger), _)| *ledger == LedgerId::STATE);
    for entry in states.flat_map(|(_, entries)| entries) {
        let (header, mut rest) = format.take::<Header>(&entry.bytes[1..]).unwrap();
        assert!(header.first && header.last, "a commit has several entries");
        let mut bytes = entry.bytes[..entry.bytes.len() - rest.len()].to_vec();
        while !rest.is_empty() {
            let ((ledger, record), after) = format.take::<(LedgerId, Record)>(rest).unwrap();
            if !matches!(&record, Record::Compaction(record) if is_new(record)) {
                record.write(ledger, &mut bytes);
            }
            rest = after;
        }
        *entry = Payload { time: entry.time, ..Payload::new(bytes) };
    }
    rig.crash();
}

fn go_on_from_before_a_deletion(is_new: impl Fn(&CompactionRecord) -> bool) {
    let mut rig = Rig::new();
    let ids = write(&mut rig, "a1 b1 a c1");
    compact(&mut rig);
    upgrade_without(&mut rig, is_new);
    assert_eq!(read(&mut rig, compacted(reader(ids[1]))), ["b1", "a", "c1"], "it keeps the deleted key");
}

fn view_a_prepared_subscription_late(is_new: impl Fn(&CompactionRecord) -> bool) {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1");
    compact(&mut rig);
    let start = topics::MessageId::EARLIEST;
    let prepare = Verb::Subscribe { name: "billing".into(), start, properties: Default::default() };
    assert_eq!(run(&mut rig, prepare), Outcome::Done);
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..AT_ONCE });
    upgrade_without(&mut rig, is_new);
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), ["a1", "b1"], "it lacks the table");
}

#[test]
fn views_are_exact_if_no_record_is_missing() {
    go_on_from_before_a_deletion(|_| false);
    view_a_prepared_subscription_late(|_| false);
}

#[test]
#[should_panic(expected = "it keeps the deleted key")]
fn known_issue_a_view_meets_a_deletion_that_an_earlier_build_has_compacted() {
    go_on_from_before_a_deletion(|record| matches!(record, CompactionRecord::Deletions(_)));
}

#[test]
#[should_panic(expected = "it lacks the table")]
fn known_issue_a_subscription_that_an_earlier_build_has_prepared_keeps_expired_rows() {
    view_a_prepared_subscription_late(|record| matches!(record, CompactionRecord::ViewStart(..)));
}
