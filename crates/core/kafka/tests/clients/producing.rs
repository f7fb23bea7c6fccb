use kafka_protocol::ResponseError as Code;

use super::*;

#[test]
fn a_resend_gets_its_first_offset_from_any_owner_and_is_stored_once() {
    let (mut rig, mut caller) = begin();
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 0..2))), (0, 0));
    // The first is in the state ledger, and the second only in the topic's own.
    rig.tick(None);
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 2..3))), (0, 2));
    for _ in 0..2 {
        caller = take_over(&mut rig);
        assert_eq!(
            [0..2, 2..3].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers)))),
            [(0, 0), (0, 2)]
        );
    }
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 3..4))), (0, 3));
}

#[test]
fn a_second_batch_is_not_stored_before_the_first() {
    let receipts = with_and_without(Bug::UnknownProducerBeginsAnywhere, || {
        let (mut rig, mut caller) = begin();
        [2..3, 0..2].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers))))
    });
    assert_eq!(receipts[0], [(Code::UnknownProducerId.code(), -1), (0, 0)]);
    assert_eq!(receipts[1][0], (0, 0));
}

#[test]
fn a_resend_waits_for_its_original() {
    let is_answered = with_and_without(Bug::ResendAnsweredAtOnce, || {
        let (mut rig, mut first) = begin();
        let mut second = Caller::new(&mut rig);
        first.ask(&mut rig, &batch(7, 0..1));
        second.ask(&mut rig, &batch(7, 1..2));
        first.tell(&mut rig, &batch(7, 2..3));
        second.tell(&mut rig, &batch(7, 2..3));
        second.heard::<ProduceRequest>(&mut rig).is_some()
    });
    assert_eq!(is_answered, [false, true]);
}

#[test]
fn a_batch_whose_storage_is_silent_has_an_unknown_outcome() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(7, 0..1));
    rig.port.loses_entries = true;
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 1..2))), (Code::RequestTimedOut.code(), -1));
}

#[test]
fn a_batch_that_is_damaged_is_refused_in_its_turn() {
    let (mut rig, mut caller) = begin();
    let mut damaged = kafka::batch(-1, 0, [Bytes::from("scan")]).to_vec();
    damaged[62] ^= 1;
    for request in [batch(-1, 0..2), kafka::produce(TOPIC, damaged.into()), batch(-1, 0..2)] {
        caller.tell(&mut rig, &request);
    }
    let receipts = [(); 3].map(|()| receipt(caller.hear::<ProduceRequest>(&mut rig)));
    assert_eq!(receipts, [(0, 0), (Code::CorruptMessage.code(), -1), (0, 2)]);
}

#[test]
fn a_cluster_at_the_first_level_serves_no_such_client() {
    let mut rig = Rig::at_first_level(Tuning::default());
    let mut caller = Caller::new(&mut rig);
    caller.tell(&mut rig, &kafka::metadata(TOPIC));
    assert!(!rig.port.open.contains(&caller.client));
}

#[test]
fn nothing_is_done_for_a_client_that_has_not_shown_its_token() {
    let (mut rig, _) = begin();
    rig.server.third = ::kafka::Kafka::new(&rig.config, Some(Box::new(Default::default)));
    let mut stranger = Caller::new(&mut rig);
    stranger.tell(&mut rig, &batch(-1, 0..1));
    assert!(!rig.port.open.contains(&stranger.client) && stranger.next_frame(&mut rig).is_none());
}

#[test]
fn a_resend_from_before_the_last_five_batches_counts_as_stored() {
    let receipts = with_and_without(Bug::OldResendIsOutOfOrder, || {
        let (mut rig, mut caller) = begin();
        (0..9).for_each(|number| drop(caller.ask(&mut rig, &batch(7, number..number + 1))));
        let mut caller = take_over(&mut rig);
        [0..1, 9..10].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers))))
    });
    let codes = [Code::DuplicateSequenceNumber, Code::OutOfOrderSequenceNumber];
    assert_eq!(receipts, codes.map(|code| [(code.code(), -1), (0, 9)]));
}

#[test]
fn a_forgotten_producer_is_led_to_a_new_epoch() {
    let codes = with_and_without(Bug::UnknownProducerStaysUnknown, || {
        let (mut rig, mut caller) = begin();
        [40..42, 42..43, 40..42].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers))).0)
    });
    let unknown = Code::UnknownProducerId.code();
    assert_eq!(codes, [[unknown, unknown, Code::OutOfOrderSequenceNumber.code()], [unknown; 3]]);
}
