//! Six ways in which deduplication and cursors have failed, or can fail, in Pulsar. `tests/EVIDENCE.md`
//! lists them under these numbers.

use ledger::LedgerId;
use ledger::log::LogEvent;
use message::Metadata;
use pulsar_wire::{MessageId, Producer, SubType};

use super::rig::*;

#[test]
fn failure_24_a_resend_is_not_acknowledged_on_the_strength_of_a_write_that_then_fails() {
    let mut rig = Rig::new();
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.produce(A, producer("p"));
    rig.ask(A, send("p", 0));
    rig.tell(A, send("p", 1));
    rig.tell(A, send("p", 1));
    // A resend comes on a new attachment, which is not answered either.
    rig.tell(A, Producer { epoch: 1, ..producer("p") });
    rig.tick(100);
    assert_eq!(rig.heard(A), []);

    // The checkpoint that was written meanwhile survives, and the entry does not.
    rig.take_over(|ledger| ledger == LedgerId::STATE);
    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 0);
    rig.ask(A, send("p", 1));
    assert_eq!(rig.stored(), [0, 1]);
}

#[test]
fn failure_25_a_batch_of_old_and_new_sequence_numbers_is_stored() {
    let batch =
        |first, last| send_with(&Metadata { highest_sequence_id: last, ..metadata("p", first) }, first);
    let mut rig = Rig::new();
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.produce(A, producer("p"));
    for (first, last) in [(0, 4), (3, 7), (5, 7)] {
        rig.ask(A, batch(first, last));
    }
    assert_eq!(rig.stored(), [0, 3]);
}

#[test]
fn failure_26_nothing_is_accepted_until_the_replay_is_complete() {
    let mut rig = Rig::new();
    rig.fill(5);
    rig.log.read_entries_max = Some(1);
    rig.claim(|_| true);
    while !rig.log.reads.is_empty() {
        assert!(!rig.topics.is_ready());
        rig.answer_one();
    }
    assert_eq!(rig.produce(A, producer("filler")).last_sequence_id, 4);
}

#[test]
fn failure_27_a_producer_is_never_forgotten_in_silence() {
    let mut rig = super::deduplication::by_number();
    for index in 0..10_500 {
        let name = index.to_string();
        rig.produce(B, producer(&name));
        rig.ask(B, send(&name, 7));
    }
    rig.wait(5_000);
    rig.wait(6 * 3600 * 1000 - 5_000);
    assert_eq!(rig.produce(B, producer("0")).last_sequence_id, 7);
    assert_eq!(rig.shared.stats().fingerprints_expired, 0);
    rig.wait(5_000);
    // The last name to be replaced has been away for a moment only. Each of the others had one fingerprint.
    assert_eq!(rig.shared.stats().fingerprints_expired, 2 * 10_498);
    rig.crash_after_checkpoint();
    assert_eq!(rig.produce(B, producer("1")).last_sequence_id, -1);
}

#[test]
fn failure_28_a_receipt_means_durable_and_no_hole_is_dropped() {
    let mut rig = Rig::tuned(|tuning| tuning.state_entry_bytes = 4096);
    let ids = rig.fill(30_000);
    rig.consume(A, subscribe(SubType::Shared), 0);
    let odd: Vec<MessageId> = ids.iter().copied().skip(1).step_by(2).collect();
    for acked in odd.chunks(1000) {
        rig.tell(A, ack(acked));
        assert_eq!(rig.heard(A), []);
        rig.settle();
        assert!(is_receipt(&rig.heard(A)));
    }
    assert!(rig.shared.stats().snapshots > 1);
    rig.crash();
    assert!(rig.unacked().into_iter().eq((0..30_000).step_by(2)));
}

#[test]
fn failure_29_a_state_ledger_that_cannot_be_read_is_waited_for() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.ask(A, ack(&ids[..1]));
    rig.claim(|_| true);
    let id = *rig.log.reads.keys().next().unwrap();
    rig.report(Some(LogEvent::Unreadable { id, reason: "no copy".into() }));
    rig.tick(3_600_000);
    assert!(!rig.topics.is_ready());
    assert!(rig.topics.alerts().next().unwrap().contains("state ledger"));

    rig.settle();
    assert_eq!(rig.topics.alerts().next(), None);
    assert_eq!(rig.unacked(), [1]);
}
