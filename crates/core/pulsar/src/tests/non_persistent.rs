//! Clients need not ack what they get from a non-persistent topic, and the Java client never does.

use message::Metadata;
use pulsar_wire::{Producer, SubType, Subscribe};

use super::rig::*;

const GOSSIP: &str = "non-persistent://public/default/gossip";

fn join(kind: SubType) -> Subscribe {
    Subscribe { topic: GOSSIP.into(), ..subscribe(kind) }
}

/// Publishes each number under a key of its own, one of twenty.
fn publish(rig: &mut Rig, numbers: std::ops::Range<u64>) {
    rig.produce(FILLER, Producer { topic: GOSSIP.into(), ..producer("p") });
    for number in numbers {
        let key = [number as u8 % 20];
        rig.ask(FILLER, send_with(&Metadata { partition_key: Some(&key), ..metadata("p", number) }, number));
    }
}

#[test]
fn what_a_leaver_was_sent_is_not_sent_again() {
    for kind in [SubType::Shared, SubType::Failover, SubType::KeyShared] {
        let mut rig = Rig::new();
        rig.consume(A, join(kind), 100);
        publish(&mut rig, 0..3);
        rig.consume(B, join(kind), 100);
        rig.disconnect(A);
        publish(&mut rig, 3..4);
        assert_eq!((rig.received(A), rig.received(B)), (vec![0, 1, 2], vec![3]), "{kind:?}");
    }
}

#[test]
fn a_newcomer_gets_its_keys_although_nobody_acks() {
    let mut rig = Rig::new();
    rig.consume(A, join(SubType::KeyShared), 100);
    publish(&mut rig, 0..20);
    rig.consume(B, join(SubType::KeyShared), 100);
    publish(&mut rig, 20..40);
    assert_eq!(rig.received(A).len() + rig.received(B).len(), 40);
}

/// Java's client sends all of such a message once for each chunk, and marks none as a chunk.
#[test]
#[should_panic(expected = "the application sent one message")]
fn known_issue_a_message_that_java_would_have_chunked_comes_once() {
    let mut rig = Rig::new();
    rig.consume(A, join(SubType::Exclusive), 100);
    rig.produce(B, Producer { topic: GOSSIP.into(), ..producer("p") });
    (0..3).for_each(|_| rig.tell(B, send("p", 0)));
    rig.settle();
    let received = rig.received(A);
    assert!(!received.is_empty());
    assert_eq!(received, [0], "the application sent one message");
}
