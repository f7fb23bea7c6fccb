//! A batch of which one consumer has acked a part, at a client that acks only what it has handed over whole.

use pulsar_wire::{Ack, AckId, MessageId, SubType, Subscribe};

use super::rig::*;
use super::unprocessed::greet;

/// Python's `A` has been sent three batches with one key, of which the first had been begun. It has acked the other two.
fn inherited(name: &str) -> Rig {
    let mut rig = Rig::new();
    let ids = fill(&mut rig, 3);
    rig.consume(C, subscribe(SubType::KeyShared), 1);
    let part = AckId { ack_set: vec![0b1110], ..AckId::new(ids[0].ledger, ids[0].entry) };
    rig.ask(C, Ack { ids: vec![part], ..ack(&[]) });
    rig.disconnect(C);
    greet(&mut rig, A, "Pulsar-CPP-v4.2.0");
    rig.consume(A, named(name), 100);
    assert_eq!(deliveries(&mut rig, 1), [(0, vec![0b1110]), (1, vec![]), (2, vec![])]);
    rig.ask(A, ack(&ids[1..]));
    rig
}

fn named(name: &str) -> Subscribe {
    Subscribe { consumer_name: name.into(), ..subscribe(SubType::KeyShared) }
}

fn fill(rig: &mut Rig, batches: u64) -> Vec<MessageId> {
    rig.fill_with(batches, |_, it| (it.batch_size, it.partition_key) = (Some(4), Some(&b"north"[..])))
}

/// What `A` is sent in so many seconds, with the ack sets.
fn deliveries(rig: &mut Rig, seconds: u64) -> Vec<(u64, Vec<i64>)> {
    (0..seconds).for_each(|_| rig.wait(1000));
    rig.messages(A).into_iter().map(|(number, message)| (number, message.ack_set)).collect()
}

#[test]
fn gos_consumer_pays_for_the_acked_part_of_a_batch_since_it_grants_permits_for_that_too() {
    for (version, expected) in [("Pulsar-Go-v0.21.0", 2), ("Pulsar-Java-v4.2.4", 8)] {
        let mut rig = Rig::new();
        let ids = fill(&mut rig, 20);
        rig.consume(C, subscribe(SubType::Shared), 80);
        let part = |id: &MessageId| AckId { ack_set: vec![0b1000], ..AckId::new(id.ledger, id.entry) };
        rig.ask(C, Ack { ids: ids.iter().map(part).collect(), ..ack(&[]) });
        rig.disconnect(C);
        greet(&mut rig, A, version);
        rig.consume(A, subscribe(SubType::Shared), 8);
        assert_eq!(deliveries(&mut rig, 1).len(), expected, "{version}");
    }
}

#[test]
fn no_acked_message_of_a_begun_batch_comes_again() {
    assert_eq!(deliveries(&mut inherited("a"), 600), []);
}

#[test]
#[should_panic(expected = "the key has stalled")]
fn known_issue_a_key_passes_on_from_a_consumer_that_cannot_ack_a_begun_batch() {
    // Under one of these, the key is the newcomer's.
    for [first, second] in [["a", "b"], ["b", "a"]] {
        let mut rig = inherited(first);
        rig.consume(B, named(second), 100);
        fill(&mut rig, 1);
        assert_eq!(deliveries(&mut rig, 600).len() + rig.received(B).len(), 1, "the key has stalled");
    }
}
