use kafka_protocol::ResponseError as Code;

use topics::admin::{Request, RequestId, Verb};

use super::*;

/// Clients just send the batch again.
const AHEAD: i16 = 19;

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
    assert_eq!(receipts[0], [(AHEAD, -1), (0, 0)]);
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
fn a_batch_that_has_overtaken_another_is_only_sent_again() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(7, 0..1));
    let mut damaged = kafka::batch(7, 1, [Bytes::from("1")]).to_vec();
    damaged[62] ^= 1;
    for _ in 0..5 {
        caller.ask(&mut rig, &kafka::produce(TOPIC, damaged.clone().into()));
        assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 2..3))), (AHEAD, -1));
    }
    assert_eq!([1..2, 2..3].map(|it| receipt(caller.ask(&mut rig, &batch(7, it)))), [(0, 1), (0, 2)]);
}

#[test]
fn a_batch_whose_predecessor_was_given_up_is_out_of_order() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(7, 0..1));
    let codes = [(); 3].map(|()| receipt(caller.ask(&mut rig, &batch(7, 2..3))).0);
    assert_eq!(codes, [AHEAD, AHEAD, Code::OutOfOrderSequenceNumber.code()]);
}

#[test]
fn a_forgotten_producer_is_taken_up_at_its_oldest_batch() {
    let rounds = with_and_without(Bug::UnknownProducerStaysUnknown, || {
        let (mut rig, mut caller) = begin();
        // The later batch comes first, as after a move.
        assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 42..43))), (AHEAD, -1));
        [(); 3].map(|()| [40..42, 42..43].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers)))))
    });
    let refused = [(AHEAD, -1); 2];
    assert_eq!(rounds, [[refused, refused, [(0, 0), (0, 2)]], [refused; 3]]);
}

#[test]
fn a_batch_from_before_its_producer_was_taken_up_is_never_called_stored() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(-1, 0..100));
    for first in [40, 40].into_iter().chain(40..50) {
        caller.ask(&mut rig, &batch(7, first..first + 1));
    }
    for _ in 0..3 {
        assert_eq!(
            [39..40, 40..41].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers))).0),
            [Code::OutOfOrderSequenceNumber.code(), Code::DuplicateSequenceNumber.code()]
        );
        caller = take_over(&mut rig);
    }
}

#[test]
fn a_stored_batch_gets_its_receipt_from_a_topic_that_refuses_producers() {
    let receipts = with_and_without(Bug::RefusedAttachFailsResends, || {
        let (mut rig, mut caller) = begin();
        caller.ask(&mut rig, &batch(7, 0..2));
        let topic = records::TopicName::parse(TOPIC).unwrap();
        let request = Request { topic, verb: Verb::Terminate };
        rig.input(pulsar::Input::Cluster(lane::Input::Admin(RequestId(1), request)));
        (0..4).for_each(|_| rig.tick(None));
        let mut caller = take_over(&mut rig);
        [0..2, 2..3].map(|numbers| receipt(caller.ask(&mut rig, &batch(7, numbers))))
    });
    let refused = (Code::PolicyViolation.code(), -1);
    assert_eq!(receipts, [[(0, 0), refused], [refused; 2]]);
}

#[test]
fn other_records_under_a_stored_batchs_numbers_get_no_receipt() {
    let codes = with_and_without(Bug::NumbersMakeAResend, || {
        let (mut rig, mut caller) = begin();
        caller.ask(&mut rig, &batch(7, 0..1));
        let other = kafka::produce(TOPIC, kafka::batch(7, 0, [Bytes::from("another")]));
        [(); 3].map(|()| {
            let code = receipt(caller.ask(&mut rig, &other)).0;
            caller = take_over(&mut rig);
            code
        })
    });
    assert_eq!(codes, [[Code::OutOfOrderSequenceNumber.code(); 3], [0; 3]]);
}
