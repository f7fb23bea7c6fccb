//! The ids that clients and applications compute from those that they were given.

use pulsar_wire::{Ack, AckType, MessageId, Producer, ServerError, SubType};

use super::rig::*;

/// There and back through Java's `MessageIdUtils`, which also drops the partition.
fn repacked(id: MessageId) -> MessageId {
    let offset = (id.ledger << 28 | id.entry).cast_unsigned();
    MessageId::new((offset >> 28).cast_signed(), (offset % (1 << 28)).cast_signed())
}

fn cumulative(id: MessageId) -> Ack {
    Ack { ack_type: AckType::Cumulative.into(), ..ack(&[id]) }
}

#[test]
fn an_ack_of_an_id_that_was_packed_into_64_bits_is_taken() {
    for (has_skipped, wants_receipt) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        if has_skipped {
            rig.log.skip_ahead();
        }
        let mut ids = rig.fill(3);
        rig.roll();
        ids.extend(rig.fill(3));
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        rig.heard(A);
        for request in [cumulative(repacked(ids[1])), ack(&[repacked(ids[4])])] {
            let heard = rig.ask(A, Ack { request_id: wants_receipt.then_some(0), ..request });
            assert_eq!(is_receipt(&heard), wants_receipt, "{heard:?}");
        }
        rig.wait(100);
        rig.crash();
        assert_eq!(rig.unacked(), [2, 3, 5]);
    }
}

#[test]
fn an_id_that_cannot_be_this_topics_acks_nothing() {
    let mut rig = Rig::new();
    rig.fill(3);
    rig.produce(B, Producer { topic: "other".into(), ..producer("p") });
    let publish = |rig: &mut Rig, number| {
        rig.tell(B, send("p", number));
        rig.settle();
        rig.receipts(B)[0]
    };
    let whole = publish(&mut rig, 0);
    rig.roll();
    let of_another_generation = repacked(publish(&mut rig, 1));
    rig.roll();
    rig.log.skip_ahead();
    let own = repacked(rig.fill(1)[0]);
    // After a skip, the lowest bits of the tag are left, which tell shards apart.
    let of_the_next_shard = MessageId { ledger: own.ledger + (1 << 26), ..own };
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    for id in [whole, of_another_generation, of_the_next_shard] {
        assert_eq!(error_in(&rig.ask(A, cumulative(id))), Some(ServerError::NotAllowed), "{id:?}");
    }
    rig.disconnect(A);
    assert_eq!(rig.unacked(), [0, 1, 2, 3]);
}
