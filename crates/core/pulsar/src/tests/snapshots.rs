//! What a successor knows must not depend on whether it reads a change itself, or a later snapshot.

use pulsar_wire::{AccessMode, Ack, AckId, Producer, SubType, Subscribe};
use topics::ClientId;

use super::rig::*;

fn rig() -> Rig {
    Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0)
}

pub(super) fn crash_after_a_snapshot(rig: &mut Rig) {
    let before = rig.shared.stats().snapshots;
    for number in 100.. {
        let request = Subscribe { subscription: number.to_string(), ..subscribe(SubType::Exclusive) };
        rig.consume(ClientId(number), request, 0);
        if rig.shared.stats().snapshots > before {
            return rig.crash();
        }
    }
}

#[test]
fn the_epoch_of_exclusive_access_never_repeats() {
    let mut rig = rig();
    let exclusive = |name| Producer { access_mode: AccessMode::Exclusive.into(), ..producer(name) };
    let first = rig.produce(A, exclusive("a")).topic_epoch;
    crash_after_a_snapshot(&mut rig);
    assert!(rig.produce(B, exclusive("b")).topic_epoch > first);
}

#[test]
fn the_acked_part_of_a_batch_stays_acked() {
    let mut rig = rig();
    let id = rig.fill_with(1, |_, metadata| metadata.batch_size = Some(3))[0];
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    let part = AckId { ack_set: vec![0b110], ..AckId::new(id.ledger, id.entry) };
    assert!(is_receipt(&rig.ask(A, Ack { ids: vec![part], ..ack(&[]) })));
    crash_after_a_snapshot(&mut rig);
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    assert_eq!(rig.messages(A)[0].1.ack_set, [0b110]);
}

#[test]
#[should_panic(expected = "is not marked as unsaved")]
fn an_ack_that_leaves_its_topic_unmarked_is_caught_at_once() {
    let mut rig = Rig::new();
    let ids = rig.fill(1);
    rig.consume(A, subscribe(pulsar_wire::SubType::Shared), 1);
    rig.wait(1_000);
    probe::plant(Some(probe::Bug::AckLeavesTopicUnmarked));
    rig.tell(A, ack(&ids));
}

#[test]
#[should_panic(expected = "loses [\"Terminated")]
fn a_record_that_would_not_be_loaded_is_caught_as_its_snapshot_is_made() {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    probe::plant(Some(probe::Bug::LoadForgetsTermination));
    super::operator::run(&mut rig, topics::admin::Verb::Terminate);
}
