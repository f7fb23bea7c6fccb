//! The options of a subscription that the topics carry out. `pulsar-wire` tests those that are refused.

use message::{Metadata, key_slot};
use pulsar_wire::{
    Ack, AckType, HashRange, KeySharedMeta, KeySharedMode, KeyValue, ServerError, SubType, Subscribe,
};

use super::rig::*;

const KEYS: [&[u8]; 2] = [b"north", b"south"];

fn alternate_keys(number: u64, metadata: &mut Metadata) {
    metadata.partition_key = Some(KEYS[number as usize % 2]);
}

fn exclusive(start: i32, end: i32) -> Subscribe {
    let hash_ranges = vec![HashRange { start, end }];
    let meta = KeySharedMeta { mode: KeySharedMode::Sticky.into(), hash_ranges, allow_out_of_order: false };
    Subscribe { key_shared: Some(meta), ..subscribe(SubType::Exclusive) }
}

fn only(key: &[u8]) -> Subscribe {
    exclusive(key_slot(key).into(), key_slot(key).into())
}

#[test]
fn a_durable_exclusive_consumer_gets_only_its_keys_and_the_others_stay_unacked() {
    let mut rig = Rig::new();
    let ids = rig.fill_with(6, alternate_keys);
    rig.consume(A, only(KEYS[1]), 3);
    assert_eq!(rig.received(A), [1, 3, 5]);
    rig.ask(A, Ack { ack_type: AckType::Cumulative.into(), ..ack(&ids[1..2]) });
    rig.ask(A, ack(&ids[3..4]));
    rig.crash();
    assert_eq!(rig.unacked(), [2, 4, 5]);
}

#[test]
fn a_key_of_bytes_is_placed_by_its_bytes_and_not_by_its_base64() {
    let mut rig = Rig::new();
    rig.fill_with(2, |number, metadata| {
        metadata.partition_key = Some(b"bm9ydGg=");
        metadata.partition_key_is_base64 = number == 1;
    });
    rig.consume(A, only(b"north"), 10);
    assert_eq!(rig.received(A), [1]);
}

#[test]
fn bad_ranges_are_refused_on_an_exclusive_subscription_too() {
    for (start, end) in [(-1, 5), (6, 5), (0, 65_536)] {
        assert_eq!(error_in(&Rig::new().ask(A, exclusive(start, end))), Some(ServerError::ConsumerAssign));
    }
}

#[test]
fn a_new_durable_subscription_starts_at_the_id_that_it_names() {
    let mut rig = Rig::new();
    let ids = rig.fill(3);
    for start in [ids[1], ids[0]] {
        rig.consume(A, Subscribe { start_message_id: Some(start), ..subscribe(SubType::Exclusive) }, 10);
        assert_eq!(rig.received(A), [1, 2]);
        rig.crash();
    }
}

#[test]
fn a_subscription_keeps_the_first_properties_that_it_is_given() {
    let labelled = |value: &str| Subscribe {
        subscription_properties: vec![KeyValue { key: "team".into(), value: value.into() }],
        ..subscribe(SubType::Shared)
    };
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    assert_eq!(error_in(&rig.ask(A, labelled(&"x".repeat(2_000)))), Some(ServerError::NotAllowed));
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.consume(B, labelled("docks"), 0);
    // The first successor reads them from a commit, and later ones from a snapshot.
    for _ in 0..4 {
        rig.crash();
        rig.consume(A, labelled("rail"), 0);
        rig.fill(1);
        assert_eq!(rig.inspect().subscriptions[0].properties["team"], "docks");
    }
}

#[test]
fn an_ack_with_properties_is_refused_and_acks_nothing() {
    let mut rig = Rig::new();
    let ids = rig.fill(1);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    let heard = rig.ask(A, Ack { properties: Some(()), ..ack(&ids) });
    assert_eq!(error_in(&heard), Some(ServerError::NotAllowed));
    rig.disconnect(A);
    assert_eq!(rig.unacked(), [0]);
}

#[test]
fn a_message_whose_command_does_not_name_its_transaction_is_refused() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    let heard = rig.ask(A, send_with(&Metadata { in_transaction: true, ..metadata("p", 0) }, 0));
    assert!(
        matches!(&heard[0], pulsar_wire::Command::SendError(error) if error.message.contains("txnid")),
        "{heard:?}"
    );
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn a_replicators_marker_gets_its_receipt_in_turn_and_is_not_stored() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.tell(A, send("p", 0));
    rig.tell(A, send_with(&Metadata { marker_type: Some(10), ..metadata("p", 1) }, 1));
    rig.tell(A, send("p", 2));
    rig.settle();
    let receipts = rig.heard(A).into_iter().filter_map(|command| match command {
        pulsar_wire::Command::SendReceipt(receipt) => Some(receipt.sequence_id),
        _ => None,
    });
    assert_eq!(Vec::from_iter(receipts), [0, 1, 2]);
    assert_eq!(rig.stored(), [0, 2]);
}
