//! A chunked message is one message: in its receipt, in permits, in who gets it, in acks, and where a reader starts.

use std::collections::BTreeSet;

use ledger::Payload;
use message::{Body, Chunk, Metadata};
use pulsar_wire::{
    Ack, AckId, Command, Connect, Frame, GetLastMessageId, MessageId, Seek, SubType, Subscribe,
};
use records::Retention;
use topics::ClientId;

use super::rig::*;
use super::trims::read_from;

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
fn chunks_that_an_application_has_made_by_itself_may_each_have_a_date() {
    let mut rig = Rig::new();
    greet(&mut rig, CAMERA, JAVA);
    rig.produce(CAMERA, producer("camera"));
    for index in 0..3 {
        let (chunk, number) = (Some(Chunk { uuid: b"photo", index, count: 3 }), u64::from(index));
        let metadata = Metadata { chunk, publish_time: number, ..metadata("camera", number) };
        rig.tell(CAMERA, send_with(&metadata, number));
    }
    rig.settle();
    assert_eq!(rig.unacked(), [0, 1, 2]);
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
        rig.pong(A);
        rig.settle();
        let bodies: Vec<_> = rig.frames(A).into_iter().filter_map(|frame| frame.body).collect();
        assert_eq!(Vec::from_iter(bodies.iter().map(number_in)), [10, 11, 12]);
        assert!(bodies.iter().all(|body| *body == Body::new(body.bytes.clone())));
        BTreeSet::from_iter(bodies.iter().map(|body| body.metadata().unwrap().chunk.unwrap().uuid.to_vec()))
    });
    assert!(uuids[0].len() == 1 && uuids[1].len() == 1 && uuids[0] != uuids[1], "{uuids:?}");
}

fn keeping_nothing() -> Rig {
    with_no_retention(Rig::new())
}

fn with_no_retention(mut rig: Rig) -> Rig {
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

/// The trim of an earlier ledger has brought a snapshot, so the second trim is saved without one.
#[test]
fn a_message_whose_first_chunks_are_deleted_cannot_be_finished_under_the_next_owner() {
    let mut rig = keeping_nothing();
    let earlier = upload(&mut rig, &[1]);
    rig.roll();
    upload(&mut rig, &[10, 11]);
    rig.roll();
    rig.ask(A, cumulative(earlier[0]));
    (0..59).for_each(|_| rig.wait(10_000));
    assert_eq!(rig.stored(), [10, 11]);
    (0..3).for_each(|_| rig.wait(10_000));
    assert_eq!(rig.stored(), [0; 0]);
    rig.crash();
    assert!(is_refused(&mut rig, 12), "it is acknowledged, and cannot be put together");
}

/// The owner has given the message up and deleted its first chunks, but none of that is saved when it dies.
#[test]
fn a_message_comes_whole_if_its_deletion_dies_with_the_owner() {
    let mut rig = keeping_nothing();
    let ids = upload(&mut rig, &[10, 11, 1]);
    rig.ask(A, cumulative(ids[2]));
    rig.roll();
    (0..59).for_each(|_| rig.wait(10_000));
    assert_eq!(rig.inspect().ledgers.len(), 1);
    (0..3).for_each(|_| rig.tick(10_000));
    assert_eq!(rig.inspect().ledgers.len(), 0);
    rig.crash();
    assert!(!is_refused(&mut rig, 12));
    (0..70).for_each(|_| rig.wait(10_000));
    assert_eq!(rig.unacked(), [10, 11, 12]);
}

/// The first owner dies before it has saved anything about chunks.
#[test]
fn chunks_that_a_takeover_finds_are_not_kept_for_a_later_message() {
    let mut rig = Rig::new();
    let retention = Retention { bytes: Some(1), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.consume(A, subscribe(SubType::Shared), 0);
    upload(&mut rig, &[10, 11, 12]);
    rig.crash();
    rig.fill(1);
    rig.consume(A, subscribe(SubType::Shared), 100);
    let ids = Vec::from_iter(rig.messages(A).into_iter().map(|(_, message)| message.message_id));
    rig.ask(A, ack(&ids));
    (0..2).for_each(|_| rig.wait(10_000));
    assert_eq!(rig.stored().len(), 1);
}

/// An older build saved nothing about chunks. So these entries are stored as small messages, and then exchanged.
#[test]
fn the_retention_keeps_the_first_chunks_that_an_older_build_stored() {
    for (interrupt, has_newer) in interruptions().into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = keeping_nothing();
        rig.disconnect(A);
        let mut ids = rig.fill(3);
        rig.roll();
        ids.extend(rig.fill(1));
        rig.wait(10_000);
        let ledgers = rig.log.ledgers.iter_mut().filter(|((_, ledger), _)| *ledger == LEDGER);
        for (entry, number) in ledgers.flat_map(|(_, entries)| entries).zip([10, 11, 1, 12]) {
            let Body { crc, bytes } = piece(number).body.unwrap();
            *entry = Payload::with_crc(crc, bytes);
        }
        rig.upgrade();
        ids.iter_mut().for_each(|id| id.entry /= 4);
        if has_newer {
            ids.extend(upload(&mut rig, &[20, 21, 22]));
        }
        rig.consume(A, subscribe(SubType::Exclusive), 4);
        assert_eq!(rig.received(A), [1, 10, 11, 12]);
        rig.ask(A, ack(&ids[2..3]));
        rig.disconnect(A);
        interrupt(&mut rig);
        rig.wait(10_000);
        assert_eq!(rig.unacked()[..3], [10, 11, 12]);

        rig.ask(A, subscribe(SubType::Exclusive));
        rig.ask(A, cumulative(ids[ids.len() - 1]));
        rig.roll();
        (0..2).for_each(|_| rig.wait(10_000));
        assert_eq!(rig.stored(), [0; 0]);
    }
}

/// Has the consumer sent the first chunk of a message with a small one inside it, and leaves the next read unanswered.
fn stall_in_mid_message(version: &str, request: impl Fn(&[MessageId]) -> Subscribe) -> (Rig, Vec<Frame>) {
    let mut rig = Rig::new();
    let ids = upload(&mut rig, &[10, 1, 11, 12]);
    rig.crash();
    greet(&mut rig, A, version);
    rig.ask(A, request(&ids));
    rig.log.read_entries_max = Some(1);
    rig.tell(A, pulsar_wire::Flow { consumer_id: 0, permits: 100 });
    let mut frames = Vec::new();
    while !frames.iter().any(|frame: &Frame| frame.body.as_ref().map(number_in) == Some(10)) {
        assert!(rig.confirm_one() || rig.answer_one());
        frames = rig.frames(A);
    }
    (rig, frames)
}

/// Clients drop a part after a minute. They then drop the chunks that follow it, and go on to the next message.
#[test]
fn a_message_begins_again_if_its_client_may_have_dropped_the_first_chunks() {
    for kind in KINDS {
        for (millis, rest) in [(30_000, &[11, 12][..]), (60_000, &[10, 11, 12])] {
            let (mut rig, _) = stall_in_mid_message(JAVA, |_| subscribe(kind));
            rig.wait(millis);
            assert_eq!(rig.received(A), rest);
        }
    }
    let (mut rig, mut frames) = stall_in_mid_message("Pulsar-CPP-v4.2.0", |_| subscribe(SubType::Shared));
    rig.wait(60_000);
    frames.extend(rig.frames(A));
    let uuid = |frame: &Frame| Some(frame.body.as_ref()?.metadata().ok()?.chunk?.uuid.to_vec());
    let uuids: Vec<_> = frames.iter().filter_map(uuid).collect();
    assert!(uuids[0] != uuids[1] && uuids[1] == uuids[3], "{uuids:?}");
}

/// It may still have them. Go's client then drops the message, at once or when the first part's timer runs out.
#[test]
fn a_message_begins_again_under_a_new_uuid() {
    for version in ["Pulsar-Go-v0.17.0", "Pulsar-Go-v0.21.0", "Another client"] {
        let (mut rig, mut frames) = stall_in_mid_message(version, |_| subscribe(SubType::Exclusive));
        rig.wait(50_000);
        frames.extend(rig.frames(A));
        let uuid = |frame: &Frame| Some(frame.body.as_ref()?.metadata().ok()?.chunk?.uuid.to_vec());
        let uuids: Vec<_> = frames.iter().filter_map(uuid).collect();
        assert!(uuids[0] != uuids[1] && uuids[1] == uuids[3], "{version}: {uuids:?}");
    }
}

#[test]
fn older_releases_for_go_get_each_delivery_under_a_uuid_of_its_own() {
    for (version, trips) in
        [("Pulsar Go v0.15.1", true), ("Pulsar-Go-v0.17.0", true), ("Pulsar-Go-v0.21.0", false)]
    {
        let (_, frames) = stall_in_mid_message(version, |_| subscribe(SubType::Exclusive));
        let metadata = frames[frames.len() - 1].body.as_ref().unwrap().metadata().unwrap();
        assert_eq!(metadata.chunk.unwrap().uuid != b"camera-1", trips, "{version}");
    }
}

#[test]
fn a_message_gets_through_however_slow_every_read_is() {
    let (mut rig, _) = stall_in_mid_message(JAVA, |_| subscribe(SubType::Shared));
    for _ in 0..50 {
        rig.tick(60_000);
        while rig.confirm_one() {}
        rig.answer_one();
    }
    assert!(rig.received(A).ends_with(&[10, 11, 12]));
}

/// It has those under the message's own id.
#[test]
fn a_java_readers_ack_of_chunks_that_it_has_dropped_counts_for_nothing() {
    let (mut rig, frames) = stall_in_mid_message(JAVA, |ids| reader(ids[2]));
    let Command::Message(first) = &frames[frames.len() - 1].command else { panic!("{frames:?}") };
    rig.tell(A, Ack { request_id: None, ..ack(&[first.message_id]) });
    rig.wait(60_000);
    assert_eq!(rig.received(A), [10, 11, 12]);
}

#[test]
fn a_message_cannot_be_finished_once_an_operator_has_given_up_one_of_its_chunks() {
    let mut rig = Rig::new();
    upload(&mut rig, &[10, 11, 20, 21]);
    rig.wait(10_000);
    rig.roll();
    rig.log.closed[0].lost.entry(LEDGER).or_default().push(1..2);
    rig.crash();
    assert_eq!([12, 22].map(|number| is_refused(&mut rig, number)), [true, false]);
}

#[test]
fn a_chunk_that_is_older_than_the_one_before_it_is_a_namesakes() {
    let mut rig = Rig::new();
    upload(&mut rig, &[10, 110]);
    assert_eq!([11, 111, 12, 112].map(|number| is_refused(&mut rig, number)), [true, false, true, false]);
    assert_eq!(rig.unacked(), [110, 111, 112]);
}

#[test]
fn a_namespace_without_memory_keeps_few_unfinished_messages() {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.fixed_bytes = 32 << 10);
    rig.produce(CAMERA, producer("camera"));
    let chunk_of = |sequence: u64, index| {
        let uuid = sequence.to_le_bytes();
        let chunk = Some(Chunk { uuid: &uuid, index, count: 2 });
        send_with(&Metadata { chunk, ..metadata("camera", sequence) }, sequence)
    };
    for sequence in 0..1_000 {
        if rig.ask(CAMERA, chunk_of(sequence, 0)).contains(&Command::Ping) {
            rig.pong(CAMERA);
        }
    }
    assert!(matches!(rig.ask(CAMERA, chunk_of(999, 1))[0], Command::SendReceipt(_)));
    assert!(matches!(rig.ask(CAMERA, chunk_of(1, 1))[0], Command::SendError(_)));
}

/// The message is the oldest of many unfinished ones at the checkpoint, or becomes so during the replay.
#[test]
fn a_successor_without_memory_gives_up_no_message_that_was_finished() {
    for is_saved in [true, false] {
        let mut rig = keeping_nothing();
        rig.disconnect(A);
        upload(&mut rig, &[10, 11]);
        rig.wait(100);
        rig.roll();
        for sequence in 100..140_u64 {
            let uuid = sequence.to_le_bytes();
            let chunk = Some(Chunk { uuid: &uuid, index: 0, count: 2 });
            rig.ask(CAMERA, send_with(&Metadata { chunk, ..metadata("camera", sequence) }, sequence));
        }
        rig.wait(if is_saved { 100 } else { 0 });
        rig.ask(CAMERA, piece(12));
        rig.crash_to(|tuning| tuning.budgets.fixed_bytes = 1_000);
        rig.wait(100);
        rig.crash_to(|_| {});
        rig = with_no_retention(rig);
        rig.disconnect(A);
        rig.wait(10_000);
        assert_eq!(rig.unacked(), [10, 11, 12], "{is_saved}");
    }
}

#[test]
fn namesakes_on_an_unknown_client_do_not_mix_their_chunks() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        upload(&mut rig, &[110, 10]);
        interrupt(&mut rig);
        assert_eq!([111, 112, 11, 12].map(|number| is_refused(&mut rig, number)), [true, true, false, false]);
        assert_eq!(rig.unacked(), [10, 11, 12]);
    }
}

#[test]
fn an_old_client_that_dates_each_chunk_anew_may_reconnect_or_follow_a_dead_namesake() {
    for (namesakes, reconnects) in [(&[][..], true), (&[110], false)] {
        let mut rig = Rig::new();
        upload(&mut rig, namesakes);
        for number in 10..13 {
            if reconnects || number == 10 {
                rig.produce(CAMERA, producer("camera"));
            }
            rig.ask(CAMERA, dated(number, number));
        }
        assert_eq!(rig.unacked(), [10, 11, 12]);
    }
}

#[test]
fn go_gets_no_early_receipt_for_a_message_of_over_1024_chunks() {
    // Without room for so many receipts, it is sent away before the last chunk.
    for (unread_receipts_max, receipts) in [(1 << 22, 1_100), (1_030, 0)] {
        let mut rig = Rig::tuned(|tuning| tuning.unread_receipts_max = unread_receipts_max);
        greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
        rig.produce(CAMERA, producer("camera"));
        let answers = Vec::from_iter((0..1_100).map(|index| {
            let chunk = Some(Chunk { uuid: b"u", index, count: 1_100 });
            count_receipts(&rig.ask(CAMERA, send_with(&Metadata { chunk, ..metadata("camera", 0) }, 0)))
        }));
        assert_eq!((answers.iter().sum(), answers[1_099]), (receipts, receipts));
        assert_eq!(rig.stored().len(), 1_100.min(unread_receipts_max));
    }
}

fn count_receipts(heard: &[Command]) -> usize {
    heard.iter().filter(|it| matches!(it, Command::SendReceipt(_))).count()
}

/// Go's producer comes back on a new connection, and sends its message again. Returns how many receipts it gets.
fn resend_in_full(rig: &mut Rig) -> usize {
    rig.disconnect(CAMERA);
    rig.shared.connections.on_closed(CAMERA);
    greet(rig, CAMERA, "Pulsar-Go-v0.21.0");
    rig.produce(CAMERA, pulsar_wire::Producer { epoch: 9, ..producer("camera") });
    (10..13).for_each(|number| rig.tell(CAMERA, piece(number)));
    rig.settle();
    count_receipts(&rig.heard(CAMERA))
}

#[test]
fn go_gets_no_early_receipt_when_it_repeats_its_attach_in_mid_message() {
    let mut rig = Rig::new();
    greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
    upload(&mut rig, &[10, 11]);
    let heard = rig.ask(CAMERA, pulsar_wire::Producer { epoch: 1, ..producer("camera") });
    assert_eq!(count_receipts(&heard), 0);
    // The last chunk had not been written, so it follows the copies.
    (10..13).for_each(|number| rig.tell(CAMERA, piece(number)));
    rig.settle();
    assert_eq!((count_receipts(&rig.heard(CAMERA)), &rig.shared.hang_up[..]), (0, &[CAMERA][..]));
    assert_eq!((resend_in_full(&mut rig), rig.stored()), (3, vec![10, 11, 12]));
}

/// If the attach lost its connection, the client would repeat it on the next one, and so on.
#[test]
fn an_attach_that_go_repeats_in_mid_message_is_answered_and_its_chunks_are_stored_once() {
    const SENDS: [u64; 6] = [10, 11, 12, 20, 21, 22];
    // Some come before the attach, some before its answer, and the others after that.
    let cuts = (1..6).flat_map(|before| (before..=6).map(move |unanswered| (before, unanswered)));
    for ((before, unanswered), are_resends) in cuts.flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new();
        greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
        if are_resends {
            upload(&mut rig, &SENDS);
            rig.crash();
        }
        let attach = |epoch| pulsar_wire::Producer { epoch, ..producer("camera") };
        let write = |rig: &mut Rig, sends: &[u64]| sends.iter().for_each(|&it| rig.tell(CAMERA, piece(it)));
        rig.produce(CAMERA, attach(1));
        write(&mut rig, &SENDS[..before]);
        rig.tell(CAMERA, attach(2));
        write(&mut rig, &SENDS[before..unanswered]);
        rig.settle();
        let heard = rig.heard(CAMERA);
        let answer = heard.iter().position(|it| matches!(it, Command::ProducerSuccess(_)));
        let receipted = count_receipts(&heard[..answer.expect("the attach is answered")]);
        assert_eq!(count_receipts(&heard), unanswered / 3 * 3, "{before}, {unanswered}");
        write(&mut rig, &[&SENDS[unanswered..], &SENDS[receipted..], &[30, 31, 32]].concat());
        rig.settle();
        assert_eq!(count_receipts(&heard) + count_receipts(&rig.heard(CAMERA)), 9, "{before}, {unanswered}");
        assert_eq!(rig.stored(), [&SENDS[..], &[30, 31, 32]].concat(), "{before}, {unanswered}");
        assert_eq!(rig.shared.hang_up, []);
    }
}

#[test]
fn go_gets_no_early_receipt_when_it_is_paused_in_mid_message() {
    for before in [&[][..], &[1]] {
        let mut rig = Rig::tuned(|tuning| tuning.unread_receipts_max = 2);
        greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
        assert_eq!(rig.produce(CAMERA, producer("camera")).last_sequence_id, -1);
        before.iter().chain(&[10, 11, 12]).for_each(|&number| rig.tell(CAMERA, piece(number)));
        rig.settle();
        (0..4).for_each(|_| rig.pong(CAMERA));
        rig.settle();
        let heard = rig.heard(CAMERA);
        assert_eq!(count_receipts(&heard), before.len());
        assert!(matches!(heard[..], [.., Command::CloseProducer(_)]), "{heard:?}");
        assert_eq!((resend_in_full(&mut rig), rig.stored()), (3, [before, &[10, 11, 12]].concat()));
    }
}

#[test]
fn twins_that_a_paused_producer_sends_after_a_repeated_attach_double_no_chunk() {
    let mut rig = Rig::tuned(|tuning| tuning.unread_receipts_max = 2);
    greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
    let attach = |epoch| pulsar_wire::Producer { epoch, ..producer("camera") };
    rig.produce(CAMERA, attach(1));
    rig.produce(CAMERA, attach(2));
    // The last chunk finds no room, so it and the twins are ignored.
    (10..13).for_each(|number| rig.tell(CAMERA, piece(number)));
    (0..3).for_each(|_| rig.tell(CAMERA, send("camera", 7)));
    rig.settle();
    let heard = rig.heard(CAMERA);
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
    rig.ask(CAMERA, attach(3));
    assert_eq!((resend_in_full(&mut rig), rig.stored()), (3, vec![10, 11, 12]));
}

#[test]
fn twins_that_are_dropped_by_their_number_behind_a_held_receipt_double_no_chunk() {
    let mut rig = super::deduplication::by_number();
    greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
    let attach = |epoch| pulsar_wire::Producer { epoch, ..producer("camera") };
    rig.produce(CAMERA, attach(0));
    rig.ask(CAMERA, send("camera", 0));
    rig.produce(CAMERA, attach(1));
    (10..12).for_each(|number| rig.tell(CAMERA, piece(number)));
    (0..3).for_each(|_| rig.tell(CAMERA, send("camera", 0)));
    rig.settle();
    let heard = rig.heard(CAMERA);
    assert!(matches!(heard[..], [.., Command::CloseProducer(_)]), "{heard:?}");
    rig.ask(CAMERA, attach(2));
    assert_eq!((resend_in_full(&mut rig), rig.stored()), (3, vec![0, 10, 11, 12]));
}

fn last_id(rig: &mut Rig) -> (i64, i64) {
    match &rig.ask(A, GetLastMessageId::default())[..] {
        [.., Command::GetLastMessageIdResponse(it)] => (it.last_message_id.ledger, it.last_message_id.entry),
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_last_id_leaves_out_an_unfinished_message() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        let batch = rig.fill_with(1, |_, it| it.batch_size = Some(3))[0];
        upload(&mut rig, &[10, 20, 11]);
        interrupt(&mut rig);
        rig.consume(A, reader(batch), 0);
        let heard = rig.ask(A, GetLastMessageId::default());
        assert!(
            matches!(&heard[..], [Command::GetLastMessageIdResponse(it)] if it.last_message_id == MessageId { batch_index: Some(2), ..batch }),
            "a reader would wait for a message that never comes"
        );
        let last = upload(&mut rig, &[12, 21])[0];
        assert_eq!(last_id(&mut rig), (last.ledger, last.entry));
    }
}

/// A Java reader that starts at a consumer's chunked message, inclusively, compares its first chunk's id with the last id.
#[test]
fn no_first_chunk_has_an_id_beyond_the_last_id() {
    let mut rig = Rig::new();
    greet(&mut rig, A, JAVA);
    upload(&mut rig, &[10, 1, 11, 12]);
    rig.consume(A, subscribe(SubType::Exclusive), 100);
    let first = rig.messages(A)[1].1.message_id;
    assert!(
        (first.ledger, first.entry) <= last_id(&mut rig),
        "a reader that starts there is told that nothing is available"
    );
}

#[test]
fn a_stand_in_leads_to_its_message_and_acks_nothing_wherever_a_ledger_ends() {
    let interruptions: [fn(&mut Rig); 3] = [|_| {}, Rig::roll, Rig::upgrade];
    for (interrupt, is_all_old) in interruptions.into_iter().flat_map(|each| [(each, false), (each, true)]) {
        let mut rig = Rig::new();
        upload(&mut rig, &[10, 11, 1]);
        interrupt(&mut rig);
        upload(&mut rig, &[12]);
        if is_all_old {
            rig.upgrade();
        }
        greet(&mut rig, A, JAVA);
        rig.consume(A, subscribe(SubType::Exclusive), 100);
        let ids: Vec<_> = rig.messages(A).iter().map(|(_, message)| message.message_id).collect();
        let (earlier, stand_in) = (ids[0], ids[1]);
        assert!((earlier.ledger, earlier.entry) < (stand_in.ledger, stand_in.entry));
        for request in [ack(&[earlier]), ack(&[stand_in]), cumulative(stand_in)] {
            assert!(is_receipt(&rig.ask(A, request)));
        }
        rig.consume(B, reader(stand_in), 100);
        assert_eq!(rig.received(B), [10, 11, 12]);
        rig.crash();
        assert_eq!(rig.unacked(), [10, 11, 12]);
    }
}

/// An inclusive reader of Java's or Python's names the first chunk of the message at which it starts.
#[test]
#[should_panic(expected = "an earlier message comes first")]
fn known_issue_a_reader_that_starts_at_an_interleaved_message_gets_no_earlier_one() {
    let mut rig = Rig::new();
    let first_chunk = upload(&mut rig, &[10, 1, 11, 12])[0];
    rig.consume(A, reader(first_chunk), 100);
    assert_eq!(rig.received(A), [10, 11, 12], "an earlier message comes first");
}

/// A reader that reconnects names the entry before the first that it had queued.
#[test]
fn a_reader_that_names_a_first_chunk_only_because_it_precedes_its_next_message_misses_nothing() {
    let mut rig = Rig::new();
    let before_next = upload(&mut rig, &[10, 1, 11, 12])[0];
    rig.consume(A, reader(before_next), 100);
    assert_eq!(rig.received(A), [1, 10, 11, 12]);
}

#[test]
fn a_receipt_that_has_waited_names_its_entry_although_that_is_gone() {
    let mut rig =
        with_no_retention(Rig::tuned(|it| (it.producer_memory_seconds, it.chunk_pause_seconds) = (1, 1)));
    greet(&mut rig, CAMERA, "Pulsar-Go-v0.21.0");
    upload(&mut rig, &[10, 11]);
    (0..3).for_each(|_| rig.wait(10_000));
    rig.roll();
    rig.wait(10_000);
    assert_eq!(rig.stored(), [0; 0]);
    rig.tell(CAMERA, piece(1));
    rig.settle();
    assert_eq!(rig.receipts(CAMERA)[..2], [id_of(1, 0), id_of(1, 1)]);
}

/// A receipt would have the replicator ack the chunk at its origin, and an error would have it go on behind the gap.
#[test]
fn a_replicator_gets_no_answer_to_a_chunk_and_nothing_of_its_is_stored_from_there_on() {
    for index in 0..2 {
        let mut rig = Rig::new();
        let replicated = |chunk, number| {
            send_with(
                &Metadata { is_replicated: true, origin: b"east", chunk, ..metadata("far", number) },
                number,
            )
        };
        rig.produce(CAMERA, producer("replicator"));
        rig.ask(CAMERA, replicated(None, 0));
        for epoch in 1..4 {
            let heard = rig.ask(CAMERA, replicated(Some(Chunk { uuid: b"u", index, count: 2 }), 1));
            assert!(
                matches!(heard[..], [Command::CloseProducer(_)] | [Command::Ping, Command::CloseProducer(_)]),
                "{heard:?}"
            );
            rig.ask(CAMERA, replicated(None, 2));
            rig.produce(CAMERA, pulsar_wire::Producer { epoch, ..producer("replicator") });
        }
        assert_eq!(rig.stored(), [0]);
    }
}

/// Whether the last of three chunks is stored, if their message claims so much more than they have.
fn is_excess_believed(mut rig: Rig, excess: u32, interrupt: fn(&mut Rig)) -> bool {
    let part = |index, chunked_bytes| {
        let chunk = Some(Chunk { uuid: b"u", index, count: 3 });
        send_with(&Metadata { chunk, chunked_bytes, ..metadata("camera", 0) }, index.into())
    };
    let size = |index| part(index, 100).body.unwrap().bytes.len() as u32;
    let claim = (0..3).map(size).sum::<u32>() + excess;
    for index in 0..3 {
        rig.produce(CAMERA, producer("camera"));
        rig.ask(CAMERA, part(index, claim));
        interrupt(&mut rig);
    }
    rig.stored().contains(&2)
}

#[test]
fn a_last_chunk_is_refused_if_its_message_claims_more_than_its_chunks_have() {
    for interrupt in interruptions() {
        assert!(is_excess_believed(Rig::new(), 0, interrupt));
        assert!(!is_excess_believed(Rig::new(), 1_000, interrupt));
    }
}

#[test]
fn before_an_upgrade_is_finalized_an_honest_chunked_message_still_crosses_a_takeover() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        rig.shared.level = ledger::Level::ONE;
        assert!(is_excess_believed(rig, 0, interrupt));
    }
}

/// Stores a replicator's last chunk without its others, as release 0.1.0 did, and lets a new owner find it.
fn store_an_orphan(rig: &mut Rig) -> MessageId {
    let id = rig.fill(1)[0];
    let entry =
        rig.log.ledgers.iter_mut().rfind(|((_, ledger), _)| ledger.is_topic()).unwrap().1.last_mut().unwrap();
    let chunk = Some(Chunk { uuid: b"u", index: 1, count: 2 });
    let body = send_with(&Metadata { chunk, is_replicated: true, ..metadata("far", 0) }, 0).body.unwrap();
    *entry = ledger::Payload { time: entry.time, ..ledger::Payload::with_crc(body.crc, body.bytes) };
    rig.crash();
    id
}

#[test]
fn a_last_chunk_without_its_others_is_passed_over_at_once() {
    pass_over_an_orphan(Rig::new());
}

#[test]
#[should_panic(expected = "the whole topic is read")]
fn known_issue_a_last_chunk_without_its_others_is_passed_over_at_once_after_other_chunks() {
    let mut rig = Rig::new();
    upload(&mut rig, &[10, 11, 12]);
    pass_over_an_orphan(rig);
}

fn pass_over_an_orphan(mut rig: Rig) {
    rig.fill(3_000);
    let orphan = store_an_orphan(&mut rig);
    rig.fill(1);
    rig.crash_after_checkpoint();
    rig.ask(A, reader(orphan));
    rig.log.read_entries_max = Some(100);
    rig.tell(A, pulsar_wire::Flow { consumer_id: 0, permits: 10 });
    while rig.confirm_one() {}
    let reads = (0..).take_while(|_| rig.answer_one()).count();
    assert_eq!(rig.received(A), [3_001]);
    assert!(reads < 20, "the whole topic is read");
}

#[test]
fn retention_leaves_no_gap_where_a_message_crosses_from_a_ledger_that_it_lets_go() {
    for interrupt in interruptions() {
        let mut rig = Rig::new();
        let by_age = Retention { age_seconds: Some(60), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(by_age));
        rig.fill(1);
        upload(&mut rig, &[10, 11]);
        rig.roll();
        rig.wait(30_000);
        rig.fill(1);
        upload(&mut rig, &[12]);
        rig.fill(1);
        rig.roll();
        (0..8).for_each(|_| rig.wait(5_000));
        interrupt(&mut rig);
        rig.wait(5_000);
        rig.consume(A, reader(MessageId::EARLIEST), 100);
        assert_eq!(rig.received(A), [1, 10, 11, 12, 2]);
        rig.ask(A, pulsar_wire::CloseConsumer::default());
        (0..10).for_each(|_| rig.wait(30_000));
        assert_eq!(rig.stored(), [0; 0]);
    }
}

#[test]
fn retention_leaves_all_of_a_topics_last_message_or_none() {
    let by_size = Retention { bytes: Some(1), ..Retention::default() };
    let by_age = Retention { age_seconds: Some(60), ..Retention::default() };
    for (retention, interrupt) in
        [by_size, by_age].into_iter().flat_map(|it| interruptions().map(|each| (it, each)))
    {
        let mut rig = Rig::new();
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        upload(&mut rig, &[10, 11]);
        rig.roll();
        rig.wait(30_000);
        let last = upload(&mut rig, &[12])[0];
        interrupt(&mut rig);
        rig.wait(40_000);
        assert_eq!(read_from(&mut rig, MessageId::EARLIEST), (vec![10, 11, 12], last));
        if retention == by_size {
            upload(&mut rig, &[1]);
        }
        rig.wait(40_000);
        assert!(!rig.stored().contains(&10));
        let (numbers, last) = read_from(&mut rig, MessageId::EARLIEST);
        assert_eq!(
            (numbers, last == MessageId::EARLIEST),
            if retention == by_size { (vec![1], false) } else { (vec![], true) }
        );
    }
}

#[test]
fn a_topics_start_does_not_move_into_a_message_that_is_unacked() {
    for (interrupt, is_finished) in interruptions().into_iter().flat_map(|each| [(each, false), (each, true)])
    {
        let mut rig = with_no_retention(Rig::new());
        rig.consume(A, subscribe(SubType::Shared), 10);
        let ids = upload(&mut rig, if is_finished { &[10, 1, 11, 12] } else { &[10, 1, 11] });
        rig.ask(A, ack(&ids[1..2]));
        rig.disconnect(A);
        interrupt(&mut rig);
        rig.wait(10_000);
        if !is_finished {
            upload(&mut rig, &[12]);
        }
        assert_eq!(rig.unacked(), [10, 11, 12]);
    }
}

#[test]
fn the_search_for_chunks_reaches_those_from_before_a_crash_or_a_loss_of_state() {
    let lose_state: fn(&mut Rig) = |rig| {
        rig.wait(10_000);
        super::loss::entries(rig, ledger::LedgerId::STATE).push(Payload::lost());
        super::loss::salvage(rig);
    };
    for interrupt in interruptions().into_iter().chain([lose_state]) {
        let mut rig = Rig::new();
        let last = upload(&mut rig, &[1, 10, 11, 12])[3];
        interrupt(&mut rig);
        upload(&mut rig, &[20, 21, 22]);
        rig.crash_after_checkpoint();
        assert_eq!(read_from(&mut rig, last).0, [10, 11, 12, 20, 21, 22]);
    }
}

#[test]
fn a_size_limit_leaves_all_of_a_ledger_in_which_an_unfinished_message_begins() {
    let mut rig = Rig::new();
    let by_size = Retention { bytes: Some(1), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(by_size));
    upload(&mut rig, &[1, 10]);
    rig.roll();
    upload(&mut rig, &[11]);
    rig.wait(5_000);
    upload(&mut rig, &[12]);
    assert_eq!(read_from(&mut rig, MessageId::EARLIEST).0, [1, 10, 11, 12]);
}

#[test]
fn a_rate_holds_back_whole_messages_and_never_parts_their_chunks() {
    for read_compacted in [false, true] {
        let mut rig = Rig::tuned(|tuning| tuning.read_bytes = 100);
        upload(&mut rig, &[10, 11, 12]);
        super::compaction::compact(&mut rig);
        upload(&mut rig, &[20, 21, 22]);
        let rate = records::RateCap { messages: -1, bytes: 10, seconds: 1.try_into().unwrap() };
        let caps = records::Caps { subscription_dispatch_rate: Some(rate), ..records::Caps::UNSET };
        rig.shared
            .policies
            .set_retention("public/default".into(), Some(Retention { caps, ..Retention::default() }));
        rig.consume(A, Subscribe { read_compacted, ..subscribe(SubType::Exclusive) }, 100);
        rig.wait(1_000);
        assert_eq!(rig.received(A), [10, 11, 12]);
        rig.wait(100_000);
        assert_eq!(rig.received(A), [20, 21, 22]);
    }
}

#[test]
fn the_chunks_of_an_abandoned_message_evict_nothing() {
    let mut rig = Rig::new();
    let backlog_policy = records::BacklogPolicy::Skip;
    let limit = Retention { backlog_bytes: Some(300), backlog_policy, ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(limit));
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    upload(&mut rig, &[1]);
    rig.roll();
    (1..10).for_each(|message| _ = upload(&mut rig, &[10 * message, 10 * message + 1]));
    rig.wait(10_000);
    rig.flow(A, 10);
    assert_eq!(rig.received(A), [1]);
}

#[test]
fn the_last_message_stays_whole_although_an_aborted_one_follows_it() {
    let mut rig = Rig::new();
    upload(&mut rig, &[10, 11]);
    rig.roll();
    let last = upload(&mut rig, &[12])[0];
    rig.produce(B, producer("p"));
    let id = rig.begin();
    let message = send_with(&Metadata { in_transaction: true, ..metadata("p", 0) }, 0);
    rig.ask_all(B, super::transactions::send_in(id, message));
    rig.end(id, topics::transactions::Ending::Abort).unwrap();
    let by_size = Retention { bytes: Some(1), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(by_size));
    rig.wait(40_000);
    assert_eq!(read_from(&mut rig, MessageId::EARLIEST), (vec![10, 11, 12], last));
}

#[test]
fn a_message_that_is_passed_over_for_want_of_its_first_chunks_is_counted() {
    let mut rig = Rig::new();
    store_an_orphan(&mut rig);
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    rig.wait(10_000);
    rig.crash();
    assert_eq!(rig.inspect().subscriptions[0].dropped[topics::DropReason::Retention], 1);
}

#[test]
fn a_tables_message_begins_again_after_a_stall_that_its_client_does_not_outwait() {
    for (stall, expected) in [(5_000, &[11, 12][..]), (70_000, &[10, 11, 12])] {
        let mut rig = Rig::tuned(|tuning| tuning.read_bytes = 100);
        upload(&mut rig, &[10, 11, 12]);
        super::compaction::compact(&mut rig);
        rig.consume(A, Subscribe { read_compacted: true, ..subscribe(SubType::Exclusive) }, 0);
        rig.log.read_entries_max = Some(1);
        rig.tell(A, pulsar_wire::Flow { consumer_id: 0, permits: 1 });
        while rig.received(A).is_empty() {
            assert!(rig.confirm_one() || rig.answer_one());
        }
        rig.tick(stall);
        rig.settle();
        assert_eq!(rig.received(A), expected);
    }
}

#[test]
fn a_message_that_a_chunked_one_evicts_is_counted() {
    let mut rig = Rig::new();
    let backlog_policy = records::BacklogPolicy::Skip;
    let limit = Retention { backlog_bytes: Some(300), backlog_policy, ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(limit));
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.disconnect(A);
    upload(&mut rig, &[1]);
    rig.crash();
    (1..10).for_each(|message| _ = upload(&mut rig, &[0, 1, 2].map(|index| 10 * message + index)));
    (0..3).for_each(|_| rig.wait(5_000));
    let dropped = rig.inspect().subscriptions[0].dropped[topics::DropReason::BacklogLimit];
    assert_eq!((rig.unacked()[0], dropped), (10, 1));
}
