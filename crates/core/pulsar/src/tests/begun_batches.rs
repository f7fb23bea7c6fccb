//! A batch of which one consumer has acked a part comes to an end at the next, however that acks.

use pulsar_wire::{Ack, AckId, MessageId, SubType};

use super::rig::*;
use super::unprocessed::greet;

const GO: &str = "Pulsar-Go-v0.21.0";
const PYTHON: &str = "Pulsar-CPP-v4.2.0";

fn part(id: MessageId, unacked: i64) -> Ack {
    Ack { ids: vec![AckId { ack_set: vec![unacked], ..AckId::new(id.ledger, id.entry) }], ..ack(&[]) }
}

/// Of three batches with one key, the first has been begun. `A` has been sent them all.
fn inherited(version: &str) -> (Rig, Vec<MessageId>) {
    let mut rig = Rig::new();
    let ids = rig.fill_with(3, |_, it| (it.batch_size, it.partition_key) = (Some(4), Some(&b"north"[..])));
    rig.consume(C, subscribe(SubType::KeyShared), 1);
    rig.ask(C, part(ids[0], 0b1110));
    rig.disconnect(C);
    greet(&mut rig, A, version);
    rig.consume(A, subscribe(SubType::KeyShared), 100);
    assert_eq!(deliveries(&mut rig, 1), [(0, vec![0b1110]), (1, vec![]), (2, vec![])]);
    (rig, ids)
}

/// What `A` is sent in so many seconds, with the ack sets.
fn deliveries(rig: &mut Rig, seconds: u64) -> Vec<(u64, Vec<i64>)> {
    (0..seconds).for_each(|_| rig.wait(1000));
    rig.messages(A).into_iter().map(|(number, message)| (number, message.ack_set)).collect()
}

#[test]
fn a_consumer_that_passes_a_begun_batch_in_silence_is_sent_it_whole() {
    for version in [PYTHON, GO] {
        let (mut rig, ids) = inherited(version);
        rig.ask(A, ack(&ids[1..]));
        assert_eq!(deliveries(&mut rig, 85), [], "a nack may still come");
        assert_eq!(deliveries(&mut rig, 20), [(0, vec![])], "it can never ack what it has");
        assert_eq!(deliveries(&mut rig, 200), []);
    }
}

#[test]
fn what_is_acked_does_not_come_again_to_a_consumer_that_is_slow_or_acks_by_index() {
    let requests: [fn(&[MessageId]) -> Ack; 3] =
        [|_| ack(&[]), |ids| part(ids[1], 0b1100), |ids| ack(&[ids[1], ids[1]])];
    for request in requests {
        let (mut rig, ids) = inherited(PYTHON);
        rig.ask(A, request(&ids));
        assert_eq!(deliveries(&mut rig, 200), []);
    }
    let (mut rig, ids) = inherited(GO);
    rig.ask(A, ack(&ids[1..]));
    for _ in 0..4 {
        assert_eq!(deliveries(&mut rig, 80), []);
        rig.tell(A, redeliver(&ids[..1]));
        assert_eq!(deliveries(&mut rig, 1), [(0, vec![0b1110])], "it has nacked the rest");
    }
}

#[test]
#[should_panic(expected = "it is never acked")]
fn known_issue_a_begun_batch_is_acked_by_a_consumer_that_acks_no_later_message() {
    let (mut rig, _) = inherited(PYTHON);
    assert!(deliveries(&mut rig, 600).contains(&(0, vec![])), "it is never acked");
}

#[test]
#[should_panic(expected = "its first message was acked")]
fn known_issue_no_acked_message_of_a_begun_batch_comes_again() {
    let (mut rig, ids) = inherited(PYTHON);
    rig.ask(A, ack(&ids[1..]));
    assert!(!deliveries(&mut rig, 600).contains(&(0, vec![])), "its first message was acked");
}
