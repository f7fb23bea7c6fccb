//! A chunked message is one message: in its receipt, in permits, in who gets it, in acks, and where a reader starts.

use std::collections::BTreeSet;

use message::{Body, Chunk, Metadata};
use pulsar_wire::{Ack, AckId, AckType, Command, Connect, Frame, MessageId, Seek, SubType, Subscribe};
use records::Retention;
use topics::ClientId;

use super::rig::*;

const KINDS: [SubType; 4] = [SubType::Exclusive, SubType::Failover, SubType::Shared, SubType::KeyShared];
const CAMERA: ClientId = ClientId(10);
const JAVA: &str = "Pulsar-Java-v4.2.4";

fn greet(rig: &mut Rig, client: ClientId, version: &str) {
    rig.greet(
        client,
        &Connect { client_version: version.into(), protocol_version: 21, ..Connect::default() },
    );
}

/// The send with this number, dated `time`. Below 10 it is a small message. Otherwise its tens name a message of three
/// chunks, and its units are the index. Hundreds are left out of the uuid, as they are by a namesake.
fn dated(number: u64, time: u64) -> Frame {
    let sequence = number % 100 / 10;
    let uuid = format!("camera-{sequence}");
    let chunk =
        (number >= 10).then_some(Chunk { uuid: uuid.as_bytes(), index: number as u32 % 10, count: 3 });
    let metadata = Metadata {
        chunk,
        publish_time: time,
        partition_key: Some(b"parcel"),
        ..metadata("camera", sequence)
    };
    send_with(&metadata, number)
}

fn piece(number: u64) -> Frame {
    dated(number, number / 100)
}

fn upload(rig: &mut Rig, numbers: &[u64]) -> Vec<MessageId> {
    rig.produce(CAMERA, producer("camera"));
    numbers.iter().for_each(|&number| rig.tell(CAMERA, piece(number)));
    rig.settle();
    rig.receipts(CAMERA)
}

fn is_refused(rig: &mut Rig, number: u64) -> bool {
    rig.produce(CAMERA, producer("camera"));
    matches!(rig.ask(CAMERA, piece(number))[0], Command::SendError(_))
}

fn cumulative(id: MessageId) -> Ack {
    Ack { ack_type: AckType::Cumulative.into(), ..ack(&[id]) }
}

/// No change of owner, one that replays the entries, and one that finds them in the state ledger.
fn interruptions() -> [fn(&mut Rig); 3] {
    [
        |_| {},
        Rig::crash,
        |rig| {
            rig.wait(10_000);
            rig.crash();
        },
    ]
}

#[test]
fn a_last_chunk_is_refused_unless_all_the_others_are_stored() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        upload(&mut rig, &[11, 20, 30, 31]);
        interrupt(&mut rig);
        assert_eq!([12, 22, 32].map(|number| is_refused(&mut rig, number)), [true, true, false]);
        assert_eq!(rig.unacked(), [30, 31, 32]);
    }
}

#[test]
fn a_last_chunk_is_refused_if_an_earlier_one_was_given_up() {
    let hears = |rig: &mut Rig| _ = rig.report(Some(ledger::log::LogEvent::EntriesGivenUp));
    for learn in [hears, Rig::crash] {
        let mut rig = Rig::new();
        upload(&mut rig, &[10, 11, 20, 21]);
        rig.wait(10_000);
        rig.roll();
        rig.log.closed.last_mut().unwrap().lost.entry(ledger::LedgerId(1)).or_default().push(0..1);
        learn(&mut rig);
        assert_eq!([12, 22].map(|number| is_refused(&mut rig, number)), [true, false]);
    }
}

#[test]
fn a_namesakes_chunks_complete_no_message() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        greet(&mut rig, CAMERA, JAVA);
        upload(&mut rig, &[10, 110]);
        interrupt(&mut rig);
        assert_eq!([11, 111, 12, 112].map(|number| is_refused(&mut rig, number)), [true, false, true, false]);
        assert_eq!(rig.unacked(), [110, 111, 112]);
    }
}

/// If a chunk has timed out, Go's client takes its receipt for the next one's, and so could for the last one's.
#[test]
fn go_gets_no_receipt_for_a_chunk_until_the_last_is_stored() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
        assert_eq!(upload(&mut rig, &[10, 11]), []);
        rig.disconnect(CAMERA);
        rig.shared.connections.on_closed(CAMERA);
        interrupt(&mut rig);
        greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
        rig.produce(CAMERA, pulsar_wire::Producer { epoch: 1, ..producer("camera") });
        assert_eq!([10, 11].map(|number| rig.ask(CAMERA, piece(number))), [[], []]);
        rig.tell(CAMERA, piece(12));
        rig.settle();
        assert_eq!(rig.receipts(CAMERA).len(), 3);
        assert_eq!(rig.stored(), [10, 11, 12]);
    }
}

#[test]
fn an_old_client_may_date_each_chunk_anew() {
    let mut rig = Rig::new();
    rig.produce(CAMERA, producer("camera"));
    (10..13).for_each(|number| rig.tell(CAMERA, dated(number, number)));
    rig.settle();
    assert_eq!(rig.unacked(), [10, 11, 12]);
}

#[test]
fn one_permit_brings_a_whole_message_and_each_chunk_is_paid_for() {
    for kind in KINDS {
        let mut rig = Rig::new();
        upload(&mut rig, &[10, 11, 12, 1]);
        rig.consume(A, subscribe(kind), 1);
        assert_eq!(rig.received(A), [10, 11, 12]);
        rig.flow(A, 2);
        assert_eq!(rig.received(A), [0; 0]);
        rig.flow(A, 1);
        assert_eq!(rig.received(A), [1]);
    }
}

#[test]
fn interleaved_messages_come_whole_and_an_unfinished_one_is_never_shown() {
    for (kind, interrupt) in KINDS.into_iter().flat_map(|kind| interruptions().map(|it| (kind, it))) {
        let mut rig = Rig::new();
        rig.consume(A, subscribe(kind), 100);
        let ids = upload(&mut rig, &[30, 10, 20, 1, 21, 11]);
        assert_eq!(rig.received(A), [1]);
        rig.ask(A, ack(&ids[3..4]));
        interrupt(&mut rig);
        rig.consume(A, subscribe(kind), 100);
        let ids = upload(&mut rig, &[22, 2, 12]);
        assert_eq!(rig.received(A), [20, 21, 22, 2, 10, 11, 12]);
        rig.ask(A, ack(&ids));
        assert_eq!(rig.inspect().subscriptions[0].backlog, 0);
    }
}

#[test]
fn a_message_of_more_chunks_than_are_remembered_comes_whole() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Shared), 10_000);
    let ids = rig.fill_with(3_001, |number, metadata| {
        metadata.chunk =
            (number % 30 == 0).then_some(Chunk { uuid: b"u", index: number as u32 / 30, count: 101 });
    });
    let chunks = Vec::from_iter((0..=3_000).step_by(30));
    assert_eq!(rig.received(A)[2_900..], chunks);
    rig.tell(A, redeliver(&ids[3_000..]));
    rig.settle();
    assert_eq!(rig.received(A), chunks);
}

/// A resend is stored again if it comes after its fingerprint has expired.
#[test]
fn a_chunk_that_is_stored_twice_is_delivered_once() {
    let mut rig = Rig::new();
    let ids = rig.fill_with(5, |number, metadata| {
        metadata.chunk = Some(Chunk { uuid: b"u", index: [0, 1, 2, 1, 3][number as usize], count: 4 });
    });
    rig.consume(A, reader(ids[4]), 1);
    assert_eq!(rig.received(A), [0, 1, 2, 4]);
}

#[test]
fn a_key_moves_to_a_newcomer_between_messages() {
    for names in [["a", "b"], ["b", "a"]] {
        let [first, second] =
            names.map(|name| Subscribe { consumer_name: name.into(), ..subscribe(SubType::KeyShared) });
        let mut rig = Rig::new();
        rig.consume(A, first, 10);
        upload(&mut rig, &[10]);
        rig.consume(B, second, 10);
        upload(&mut rig, &[11, 12, 1]);
        let mut received = [rig.received(A), rig.received(B)];
        received.sort();
        assert_eq!(received, [vec![], vec![10, 11, 12, 1]]);
    }
}

#[test]
fn a_full_connection_holds_up_only_its_own_message() {
    let mut rig = Rig::new();
    upload(&mut rig, &[10, 11, 12, 20, 21, 22]);
    rig.ask(A, subscribe(SubType::Shared));
    rig.flow(A, 1);
    let last = rig.messages(A)[2].1.message_id;
    rig.tell(A, pulsar_wire::Flow { consumer_id: 0, permits: 3 });
    rig.tell(A, redeliver(&[last]));
    while rig.confirm_one() {}
    rig.outbox.congested.insert(A);
    rig.consume(B, subscribe(SubType::Shared), 10);
    let others = rig.received(B);
    rig.outbox.congested.clear();
    rig.with(|topics, cx| topics.client_drained(A, cx));
    rig.settle();
    let mut received = [others, rig.received(A)];
    received.sort();
    assert_eq!(received, [[10, 11, 12], [20, 21, 22]]);
}

#[test]
fn naming_the_last_chunk_has_the_whole_message_redelivered() {
    for kind in [SubType::Shared, SubType::KeyShared] {
        let mut rig = Rig::new();
        rig.consume(A, subscribe(kind), 100);
        let ids = upload(&mut rig, &[10, 20, 11, 21, 12, 22]);
        rig.received(A);
        rig.tell(A, redeliver(&ids[4..5]));
        rig.settle();
        let again: Vec<_> =
            rig.messages(A).iter().map(|(number, it)| (*number, it.redelivery_count)).collect();
        assert_eq!(again, [(10, 1), (11, 1), (12, 1)]);
    }
}

#[test]
fn only_an_ack_that_covers_the_last_chunk_ends_a_message() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Exclusive), 100);
    let ids = upload(&mut rig, &[10, 1, 11, 12, 20, 21, 22]);
    rig.ask(A, cumulative(ids[1]));
    rig.ask(A, ack(&ids[4..6]));
    rig.crash();
    assert_eq!(rig.unacked(), [10, 11, 12, 20, 21, 22]);
}

#[test]
fn a_start_or_a_seek_inside_a_message_brings_all_of_it() {
    let mut rig = Rig::new();
    let ids = upload(&mut rig, &[10, 20, 11, 12, 1, 21, 22]);
    rig.consume(A, reader(ids[5]), 100);
    assert_eq!(rig.received(A), [20, 21, 22]);
    rig.ask(B, subscribe(SubType::Shared));
    let message_id = Some(AckId::new(ids[3].ledger, ids[3].entry));
    rig.ask(B, Seek { message_id, ..Seek::default() });
    assert_eq!(rig.unacked(), [10, 11, 12, 1, 20, 21, 22]);
}

#[test]
fn java_gets_no_chunk_with_an_id_below_a_message_that_it_may_have_acked() {
    let mut rig = Rig::new();
    greet(&mut rig, A, JAVA);
    rig.consume(A, subscribe(SubType::Failover), 100);
    let ids = upload(&mut rig, &[10, 1, 11, 12, 20, 21, 22]);
    let given: Vec<_> = rig.messages(A).iter().map(|(_, message)| message.message_id).collect();
    assert!(given[1..3].iter().all(|id| (id.ledger, id.entry) > (ids[1].ledger, ids[1].entry)));
    assert_eq!(given[3..], ids[3..]);

    // It acks chunks that it has given up, and seeks to a message by its first chunk.
    assert_eq!(error_in(&rig.ask(A, ack(&given[1..3]))), None);
    rig.disconnect(A);
    assert_eq!(rig.unacked(), [1, 10, 11, 12, 20, 21, 22]);
    rig.ask(A, subscribe(SubType::Failover));
    rig.ask(A, Seek { message_id: Some(AckId::new(given[1].ledger, given[1].entry)), ..Seek::default() });
    assert_eq!(rig.unacked(), [10, 11, 12, 20, 21, 22]);
}

/// Such a client would take the second delivery's first chunk for one that is out of turn, and drop the message.
#[test]
fn python_gets_each_delivery_of_a_message_under_a_uuid_of_its_own() {
    let mut rig = Rig::new();
    greet(&mut rig, A, "Pulsar-CPP-v4.2.0");
    upload(&mut rig, &[10, 11, 12]);
    let uuids = [(); 2].map(|()| {
        rig.crash();
        rig.tick(1);
        rig.consume(A, subscribe(SubType::Exclusive), 1);
        let bodies: Vec<_> = rig.frames(A).into_iter().filter_map(|frame| frame.body).collect();
        assert_eq!(Vec::from_iter(bodies.iter().map(number_in)), [10, 11, 12]);
        assert!(bodies.iter().all(|body| *body == Body::new(body.bytes.clone())));
        BTreeSet::from_iter(bodies.iter().map(|body| body.metadata().unwrap().chunk.unwrap().uuid.to_vec()))
    });
    assert!(uuids[0].len() == 1 && uuids[1].len() == 1 && uuids[0] != uuids[1], "{uuids:?}");
}

fn keeping_nothing() -> Rig {
    let mut rig = Rig::new();
    let retention = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.consume(A, subscribe(SubType::Exclusive), 100);
    rig
}

#[test]
fn the_retention_keeps_the_first_chunks_until_the_last_is_acked() {
    let mut rig = keeping_nothing();
    let ids = upload(&mut rig, &[10, 11, 1]);
    rig.ask(A, cumulative(ids[2]));
    let mut last = ids[2];
    for is_finished in [false, true] {
        if is_finished {
            last = upload(&mut rig, &[12])[0];
        }
        for _ in 0..2 {
            rig.wait(10_000);
            rig.crash();
        }
        rig.wait(10_000);
    }
    assert_eq!(rig.unacked(), [10, 11, 12]);
    rig.ask(A, subscribe(SubType::Exclusive));
    rig.ask(A, ack(&[last]));
    rig.wait(10_000);
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn an_abandoned_message_holds_up_the_retention_for_a_while_and_then_cannot_be_finished() {
    for interrupt in interruptions() {
        let mut rig = keeping_nothing();
        upload(&mut rig, &[10, 11]);
        rig.roll();
        (0..59).for_each(|_| rig.wait(10_000));
        assert_eq!(rig.stored(), [10, 11]);
        (0..3).for_each(|_| rig.wait(10_000));
        assert_eq!(rig.stored(), [0; 0]);
        interrupt(&mut rig);
        assert!(is_refused(&mut rig, 12));
    }
}
