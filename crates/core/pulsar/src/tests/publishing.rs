use message::{Body, Chunk, Metadata};
use pulsar_wire::{Command, Frame, MessageId, SendMessage, ServerError};

use super::rig::*;

#[test]
fn a_receipt_waits_for_its_entry_and_ids_follow_rolls() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.tell(A, send("p", 0));
    rig.tell(A, send("p", 1));
    assert_eq!(rig.heard(A), []);
    rig.confirm_one();
    rig.roll();
    rig.settle();
    assert_eq!(rig.receipts(A), [id_of(1, 0), id_of(2, 0)]);
}

#[test]
fn resends_are_stored_once_whether_the_fingerprints_come_from_a_checkpoint_or_a_replay() {
    for checkpoint in [false, true] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        (0..3).for_each(|sequence| rig.tell(A, send("p", sequence)));
        if checkpoint {
            rig.settle();
            rig.wait(100);
        }
        rig.take_over(|_| true);
        assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 2);
        (0..4).for_each(|sequence| rig.tell(A, send("p", sequence)));
        rig.settle();
        assert_eq!(rig.receipts(A), [id_of(1, 0), id_of(1, 1), id_of(1, 2), id_of(2, 0)]);
        assert_eq!(rig.stored(), [0, 1, 2, 3]);
    }
}

#[test]
fn nothing_is_stored_after_a_damaged_send_until_the_producer_attaches_again() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.tell(A, send("p", 0));
    rig.tell(A, Command::DamagedSend(SendMessage { sequence_id: 1, ..SendMessage::default() }));
    let heard = rig.ask(A, send("p", 2));
    assert!(matches!(heard[..], [Command::SendReceipt(_), Command::SendError(_), Command::CloseProducer(_)]));

    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 0);
    rig.ask(A, send("p", 1));
    rig.ask(A, send("p", 2));
    assert_eq!(rig.stored(), [0, 1, 2]);
}

#[test]
fn nothing_is_stored_after_a_send_that_was_refused_for_want_of_room() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.refuse_unknown_send(Address { client: A, attachment: Attachment::Producer(0) });
    assert!(matches!(rig.ask(A, send("p", 1))[..], [Command::CloseProducer(_)]));
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn malformed_and_transactional_sends_are_refused() {
    let malformed = Frame { body: Some(Body::new(vec![0xff; 9].into())), ..send("p", 0) };
    let transactional = send_with(&Metadata { in_transaction: true, ..metadata("p", 0) }, 0);
    for frame in [malformed, transactional] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        let heard = rig.ask(A, frame);
        assert!(
            matches!(&heard[0], Command::SendError(failure) if failure.error() == ServerError::NotAllowed)
        );
        assert_eq!(rig.stored(), [0; 0]);
    }
}

#[test]
fn a_producer_that_counts_from_zero_again_has_its_new_messages_stored_once() {
    let mut rig = Rig::new();
    let run = |rig: &mut Rig, first_number: u64, count: u64| {
        rig.produce(A, producer("p"));
        (0..count)
            .for_each(|sequence| rig.tell(A, send_with(&metadata("p", sequence), first_number + sequence)));
        rig.take_over(|_| true);
    };
    run(&mut rig, 100, 3);
    run(&mut rig, 200, 1);
    run(&mut rig, 200, 2);
    assert_eq!(rig.stored(), [100, 101, 102, 200, 201]);
}

#[test]
fn a_client_that_counts_from_zero_at_every_start_loses_nothing() {
    let mut rig = Rig::new();
    rig.greet(A, &pulsar_wire::Connect { protocol_version: 12, ..Default::default() });
    for publish_time in 0..2 {
        rig.produce(A, producer("p"));
        for sequence in 0..2 {
            rig.ask(A, send_with(&Metadata { publish_time, ..metadata("p", sequence) }, sequence));
        }
    }
    assert_eq!(rig.stored(), [0, 1, 0, 1]);
}

#[test]
fn each_chunk_is_stored_once_even_with_other_messages_between_them() {
    const ORDER: [(u64, u32, u32); 7] =
        [(0, 0, 3), (0, 1, 3), (1, 0, 1), (2, 0, 2), (0, 2, 3), (2, 1, 2), (3, 0, 1)];
    let piece = |nth: usize| {
        let (sequence, index, count) = ORDER[nth];
        let chunk = (count > 1).then_some(Chunk { uuid: b"p", index, count });
        send_with(&Metadata { chunk, ..metadata("p", sequence) }, nth as u64)
    };
    for (stored, acknowledged) in cuts(ORDER.len()) {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        (0..stored).for_each(|nth| rig.tell(A, piece(nth)));
        rig.take_over(|_| true);
        rig.produce(A, producer("p"));
        (acknowledged..ORDER.len()).for_each(|nth| rig.tell(A, piece(nth)));
        rig.settle();
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4, 5, 6], "{stored} stored, {acknowledged} acknowledged");
    }
}

#[test]
fn a_new_message_with_the_number_of_an_unfinished_one_is_stored_whole() {
    let chunk = |index, number| {
        send_with(
            &Metadata { chunk: Some(Chunk { uuid: b"p-1", index, count: 2 }), ..metadata("p", 1) },
            number,
        )
    };
    let mut rig = Rig::new();
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.produce(A, producer("p"));
    rig.ask(A, send("p", 0));
    rig.ask(A, chunk(0, 10));
    rig.crash();
    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 0);
    [chunk(0, 20), chunk(1, 21), send("p", 2)].into_iter().for_each(|frame| rig.tell(A, frame));
    rig.settle();
    assert_eq!(rig.stored(), [0, 10, 20, 21, 2]);
}

/// Every way in which a failure can cut a stream: how many sends were stored, and how many acknowledged.
fn cuts(sends: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..=sends).flat_map(|stored| (0..=stored).map(move |acknowledged| (stored, acknowledged)))
}

fn reconnected() -> pulsar_wire::Producer {
    pulsar_wire::Producer { epoch: 1, ..producer("p") }
}

fn go_client() -> Rig {
    let mut rig = Rig::new();
    let connect = pulsar_wire::Connect {
        client_version: "Pulsar-Go-v0.21.0".into(),
        protocol_version: 20,
        ..Default::default()
    };
    rig.greet(A, &connect);
    rig.produce(A, producer("p"));
    rig
}

#[test]
fn a_send_that_was_overtaken_by_a_higher_number_is_stored_once_wherever_the_broker_fails() {
    const ORDER: [u64; 7] = [10, 1, 12, 13, 11, 0, 20];
    for (stored, acknowledged) in cuts(ORDER.len()) {
        let mut rig = go_client();
        ORDER[..stored].iter().for_each(|&sequence| rig.tell(A, send("p", sequence)));
        rig.take_over(|_| true);
        let highest = ORDER[..stored].iter().max().map_or(-1, |&highest| highest as i64);
        assert_eq!(rig.produce(A, reconnected()).last_sequence_id, highest);
        ORDER[acknowledged..].iter().for_each(|&sequence| rig.tell(A, send("p", sequence)));
        rig.settle();
        assert_eq!(rig.receipts(A).len(), ORDER.len() - acknowledged);
        assert_eq!(rig.stored(), ORDER, "{stored} stored, {acknowledged} acknowledged");
    }
}

#[test]
fn a_low_number_with_nothing_after_it_is_stored_at_once() {
    let mut rig = go_client();
    rig.ask(A, send("p", 0));
    rig.ask(A, send("p", 10));
    rig.crash();
    rig.produce(A, reconnected());
    rig.tell(A, send("p", 1));
    rig.settle();
    assert_eq!((rig.receipts(A).len(), rig.stored()), (1, vec![0, 10, 1]));
}

#[test]
fn a_client_that_is_throttled_in_mid_resend_has_nothing_stored_twice() {
    let mut rig = go_client();
    [0, 10, 1, 2].into_iter().for_each(|sequence| rig.tell(A, send("p", sequence)));
    rig.take_over(|_| true);
    rig.produce(A, reconnected());
    [0, 10].into_iter().for_each(|sequence| rig.tell(A, send("p", sequence)));
    for _ in 0..10 {
        rig.wait(400);
        rig.shared.connections.on_throttled(A, rig.now.time);
    }
    [1, 2].into_iter().for_each(|sequence| rig.tell(A, send("p", sequence)));
    rig.settle();
    assert_eq!(rig.stored(), [0, 10, 1, 2]);
}

#[test]
fn the_rule_by_number_knows_repeats_at_once_in_any_client() {
    let mut rig = go_client();
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig.produce(A, producer("p"));
    [0, 1, 2, 1, 2].into_iter().for_each(|sequence| rig.tell(A, send("p", sequence)));
    rig.settle();
    assert_eq!((rig.receipts(A).len(), rig.stored()), (5, vec![0, 1, 2]));
}

#[test]
fn numbers_that_are_used_again_after_a_reconnection_lose_and_double_nothing() {
    const NUMBERS: [u64; 8] = [0, 1, 2, 3, 0, 1, 2, 9];
    let nth_send = |nth: usize| send_with(&metadata("p", NUMBERS[nth]), nth as u64);
    for (stored, acknowledged) in cuts(NUMBERS.len()) {
        let mut rig = go_client();
        rig.produce(A, reconnected());
        (0..stored).for_each(|nth| rig.tell(A, nth_send(nth)));
        rig.take_over(|_| true);
        rig.produce(A, reconnected());
        (acknowledged..NUMBERS.len()).for_each(|nth| rig.tell(A, nth_send(nth)));
        rig.settle();
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4, 5, 6, 7], "{stored} stored, {acknowledged} acknowledged");
    }
}

#[test]
fn no_two_topics_share_a_message_id_and_neither_takes_the_others_acks() {
    let mut rig = Rig::new();
    rig.consume(B, subscribe(pulsar_wire::SubType::Shared), 0);
    let ours = rig.fill(1);
    rig.produce(A, pulsar_wire::Producer { topic: "other".into(), ..producer("p") });
    rig.tell(A, send("p", 0));
    rig.settle();
    let theirs = rig.receipts(A);
    assert_ne!(ours, theirs);
    assert!(!is_receipt(&rig.ask(B, ack(&theirs))));
    rig.crash();
    assert_eq!(rig.unacked(), [0]);
    rig.consume(B, pulsar_wire::Subscribe { topic: "other".into(), ..reader(MessageId::EARLIEST) }, 1);
    assert_eq!(rig.messages(B)[0].1.message_id, theirs[0]);
}

#[test]
fn a_producer_that_comes_back_after_its_replacement_has_its_new_messages_stored() {
    let mut rig = Rig::new();
    let run = |rig: &mut Rig, request, sends: &[(u64, u64)]| {
        rig.produce(A, request);
        sends.iter().for_each(|&(sequence, number)| rig.tell(A, send_with(&metadata("p", sequence), number)));
        rig.take_over(|_| true);
    };
    run(&mut rig, producer("p"), &[(0, 0), (1, 1)]);
    run(&mut rig, reconnected(), &[(1, 99)]);
    run(&mut rig, producer("p"), &[(2, 20), (3, 21)]);
    run(&mut rig, reconnected(), &[(2, 2), (3, 3), (4, 4)]);
    assert_eq!(rig.stored(), [0, 1, 99, 20, 21, 2, 3, 4]);
}

#[test]
fn no_client_can_store_an_entry_of_another_kind() {
    let mut rig = Rig::new();
    for kind in 0..=u8::MAX {
        let mut frame = send("p", kind.into());
        let mut bytes = frame.body.unwrap().bytes.to_vec();
        bytes[0] |= kind;
        frame.body = Some(message::Body::new(bytes.into()));
        rig.produce(A, producer("p"));
        rig.ask(A, frame);
    }
    let kinds: Vec<_> = rig.log.entries(LEDGER).map(|entry| entry.bytes[0]).collect();
    assert_eq!(kinds, [0]);
}
