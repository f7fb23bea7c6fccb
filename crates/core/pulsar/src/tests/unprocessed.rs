//! A consumer is never made to drop or ack what it has not processed.

use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, AckType, Command, Connect, Flow, Frame, MessageId, Seek, SendMessage, SubType,
};
use topics::ClientId;
use topics::admin::Verb;

use super::deduplication::JAVA;
use super::rig::*;

const CPP: &str = "Pulsar-CPP-v4.1.0";

pub fn greet(rig: &mut Rig, client: ClientId, version: &str) {
    rig.greet(
        client,
        &Connect { client_version: version.into(), protocol_version: 20, ..Connect::default() },
    );
}

#[test]
fn java_is_left_in_quiet_before_a_move_and_backs_off_after_it_unless_it_has_no_order_or_has_acked_all() {
    let kinds = [SubType::Exclusive, SubType::Failover, SubType::KeyShared, SubType::Shared];
    let clients = [(JAVA, false), ("2.11.4", false), (JAVA, true)];
    for (kind, (version, has_acked)) in kinds.into_iter().flat_map(|kind| clients.map(|it| (kind, it))) {
        let mut rig = Rig::new();
        greet(&mut rig, A, version);
        rig.consume(A, subscribe(kind), 10);
        let sent = rig.fill(1);
        assert_eq!(rig.received(A), [0]);
        if has_acked {
            rig.tell(A, ack(&sent));
        }
        rig.with(|topics, _| topics.set_moving(true));
        rig.fill(1);
        assert_eq!(rig.received(A).is_empty(), kind != SubType::Shared);

        let old = rig.claim(|_| false);
        old.abandon(Some("next"), &mut Wire(&mut rig.outbox, &mut Default::default()), &mut rig.shared);
        let [Command::CloseConsumer(close)] = &rig.heard(A)[..] else { panic!("it was not sent on") };
        assert_eq!(close.assigned_broker_url.is_none(), kind != SubType::Shared && !has_acked);
    }
}

#[test]
fn permits_from_before_the_answer_to_a_subscribe_count_only_if_the_client_does_not_grant_them_again() {
    for (version, wanted) in [("Pulsar-CPP-v4.1.0", &[0][..]), ("Pulsar-Go-v0.21.0", &[0]), (JAVA, &[0, 1])] {
        let mut rig = Rig::new();
        rig.fill(3);
        greet(&mut rig, A, version);
        rig.tell(A, subscribe(SubType::Exclusive));
        rig.tell(A, Flow { consumer_id: 0, permits: 1 });
        rig.settle();
        rig.flow(A, 1);
        rig.pong(A);
        rig.settle();
        assert_eq!(rig.received(A), wanted, "{version}");
    }
}

#[test]
fn a_permit_of_pythons_that_crosses_the_answer_to_its_subscribe_does_not_count_twice() {
    let mut rig = Rig::new();
    rig.fill(3);
    greet(&mut rig, A, CPP);
    rig.consume(A, subscribe(SubType::Exclusive), 1);
    rig.flow(A, 1);
    rig.pong(A);
    assert!(matches!(rig.heard(A)[..], [Command::Ping, Command::CloseConsumer(_)]));
    rig.consume(A, subscribe(SubType::Exclusive), 1);
    rig.pong(A);
    rig.settle();
    assert_eq!(rig.received(A), [0]);
    rig.flow(A, 1);
    assert_eq!(rig.received(A), [1]);
}

/// It would not grant those permits again, and both calls would wait for ever.
#[test]
fn an_older_client_for_cpp_is_not_evicted_for_two_asynchronous_calls() {
    let mut rig = Rig::new();
    rig.fill(3);
    greet(&mut rig, A, "Pulsar-CPP-v3.7.0");
    rig.consume(A, subscribe(SubType::Exclusive), 1);
    rig.flow(A, 1);
    assert_eq!(rig.received(A), [0, 1]);
}

#[test]
fn nothing_is_delivered_while_a_repeated_subscribe_waits_in_the_lane() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    rig.with(|topics, cx| topics.note_repeat(Address { client: A, attachment: Attachment::Consumer(0) }, cx));
    rig.fill(1);
    assert!(rig.received(A).is_empty());
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    assert_eq!(rig.received(A), [0]);
}

#[test]
fn an_ack_that_was_gathered_before_a_seek_does_not_count_after_it() {
    for ack_type in [AckType::Individual, AckType::Cumulative] {
        let mut rig = Rig::new();
        let ids = rig.fill(4);
        rig.consume(A, subscribe(SubType::Exclusive), 4);
        rig.ask(A, Seek { message_id: Some(AckId::new(ids[0].ledger, ids[0].entry)), ..Seek::default() });
        rig.consume(A, subscribe(SubType::Exclusive), 1);
        for id in [ids[3], ids[0]] {
            rig.tell(A, Ack { ack_type: ack_type.into(), request_id: None, ..ack(&[id]) });
        }
        rig.disconnect(A);
        assert_eq!(rig.unacked(), [1, 2, 3]);
    }
}

#[test]
fn an_ack_from_before_a_seek_does_not_count_at_a_later_owner() {
    for (takeovers, is_replayed) in [(1, false), (3, false), (3, true)] {
        let mut rig = Rig::new();
        let ids = rig.fill(4);
        rig.consume(A, subscribe(SubType::Exclusive), 4);
        rig.ask(A, Seek { message_id: Some(AckId::new(ids[1].ledger, ids[1].entry)), ..Seek::default() });
        for _ in 0..takeovers {
            rig.crash();
            if is_replayed {
                rig.unacked();
            }
            // Each generation's state begins with a snapshot.
            rig.roll();
            rig.fill(1);
            rig.wait(10_000);
        }
        rig.crash();
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        rig.tell(A, Ack { request_id: None, ..ack(&ids[3..]) });
        rig.disconnect(A);
        assert_eq!(rig.unacked().contains(&3), !is_replayed);
    }
}

/// As pulsar-rs acks: with the id that it was sent, and the message's index.
fn ack_by_index(rig: &mut Rig, id: MessageId, index: i32, ack_type: AckType) {
    let id = AckId { batch_index: Some(index), batch_size: id.batch_size, ..AckId::new(id.ledger, id.entry) };
    rig.tell(A, Ack { ids: vec![id], ack_type: ack_type.into(), ..Ack::default() });
}

#[test]
fn pulsar_rs_acks_one_message_of_a_batch_and_not_the_others() {
    for (version, size) in [("pulsar-rs-v6.9.1", 130), ("pulsar-rs-v6.3.0", 64)] {
        let mut rig = Rig::new();
        rig.fill_with(2, |_, metadata| metadata.batch_size = Some(size as u32));
        greet(&mut rig, A, version);
        rig.consume(A, subscribe(SubType::Exclusive), 1000);
        let ids: Vec<_> = rig.messages(A).into_iter().map(|(_, message)| message.message_id).collect();
        (0..size)
            .filter(|&index| index != 63)
            .for_each(|index| ack_by_index(&mut rig, ids[0], index, AckType::Individual));
        rig.wait(1000);
        rig.crash();
        assert_eq!(rig.unacked(), [0, 1]);

        rig.consume(A, subscribe(SubType::Exclusive), 0);
        ack_by_index(&mut rig, ids[0], 63, AckType::Individual);
        assert_eq!(rig.inspect().subscriptions[0].backlog, 1);
        ack_by_index(&mut rig, ids[1], size - 2, AckType::Cumulative);
        assert_eq!(rig.inspect().subscriptions[0].backlog, 1);
        ack_by_index(&mut rig, ids[1], size - 1, AckType::Individual);
        assert_eq!(rig.inspect().subscriptions[0].backlog, 0);
    }
}

#[test]
fn a_go_consumer_that_returns_is_sent_nothing_until_a_second_subscribe_would_have_come() {
    let mut rig = Rig::new();
    rig.fill(1);
    greet(&mut rig, A, "Pulsar-Go-v0.21.0");
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    assert_eq!(rig.received(A), [0], "a new consumer does not wait");
    rig.crash();
    for _ in 0..2 {
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        rig.wait(99);
        assert!(rig.received(A).is_empty());
    }
    rig.wait(1);
    assert_eq!(rig.received(A), [0]);
}

/// Whether a consumer of Go that returns is sent a message before a second subscribe that comes this late.
fn is_sent_before_a_second_subscribe(kind: SubType, milliseconds: u64) -> bool {
    let mut rig = Rig::new();
    rig.fill(1);
    greet(&mut rig, A, "Pulsar-Go-v0.21.0");
    rig.consume(A, subscribe(kind), 10);
    assert_eq!(rig.received(A), [0]);
    rig.crash();
    rig.consume(A, subscribe(kind), 10);
    rig.wait(milliseconds);
    !rig.received(A).is_empty()
}

#[test]
fn gos_second_subscribe_crosses_no_delivery_on_key_shared() {
    let crosses = is_sent_before_a_second_subscribe(SubType::KeyShared, 36);
    assert!(!crosses, "a delivery crosses the second subscribe");
}

#[test]
fn gos_second_subscribe_crosses_no_delivery_if_it_is_slow_and_unannounced() {
    for kind in [SubType::Exclusive, SubType::Failover, SubType::KeyShared] {
        let mut rig = Rig::new();
        rig.fill(1);
        greet(&mut rig, A, "Pulsar-Go-v0.21.0");
        let mut request = subscribe(kind);
        if let [Command::Renamed(stats), ..] = &rig.ask(A, request.clone())[..] {
            request.consumer_name = stats.consumer_name.clone();
        }
        rig.crash();
        let heard = rig.ask(A, request.clone());
        rig.tell(A, Flow { consumer_id: 0, permits: 10 });
        rig.wait(5_000);
        assert!(rig.received(A).is_empty(), "a delivery crosses the second subscribe");
        assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Success(_), ..]), "{heard:?}");
        rig.consume(A, request, 10);
        rig.wait(150);
        assert_eq!(rig.received(A), [0]);
    }
}

/// A consumer of Go's that has returned to a topic of three entries, and has been sent back with the answer.
fn sent_back(kind: SubType) -> (Rig, pulsar_wire::Subscribe) {
    let mut rig = Rig::new();
    rig.fill(3);
    greet(&mut rig, A, "Pulsar-Go-v0.21.0");
    let mut request = subscribe(kind);
    if let [Command::Renamed(stats), ..] = &rig.ask(A, request.clone())[..] {
        request.consumer_name = stats.consumer_name.clone();
    }
    rig.crash();
    let heard = rig.ask(A, request.clone());
    assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Success(_), ..]), "{heard:?}");
    (rig, request)
}

#[test]
fn gos_consumer_is_sent_nothing_until_it_has_acted_on_both_answers() {
    for kind in [SubType::Exclusive, SubType::Failover, SubType::KeyShared] {
        for (queue, wanted) in [(1, &[0][..]), (2, &[0, 1])] {
            // For each answer, the client drops the entry in its hand and grants permits. These are for the first.
            let (mut rig, request) = sent_back(kind);
            rig.consume(A, request, queue);
            rig.wait(900);
            assert!(rig.received(A).is_empty(), "its client drops this entry");
            rig.flow(A, queue);
            assert_eq!(rig.received(A), wanted, "only one of the grants counts");
        }
    }
}

#[test]
fn gos_shared_consumer_that_subscribes_twice_is_sent_nothing_until_it_has_acted_on_both_answers() {
    let mut rig = Rig::new();
    rig.fill(1);
    greet(&mut rig, A, "Pulsar-Go-v0.21.0");
    rig.ask(A, subscribe(SubType::Shared));
    rig.consume(A, subscribe(SubType::Shared), 10);
    assert!(rig.received(A).is_empty(), "its client drops this entry");
    rig.flow(A, 10);
    assert_eq!(rig.received(A), [0]);
}

#[test]
fn gos_consumer_does_not_wait_if_its_first_grant_comes_before_the_second_answer() {
    let (mut rig, request) = sent_back(SubType::Exclusive);
    rig.tell(A, request);
    rig.tell(A, Flow { consumer_id: 0, permits: 2 });
    rig.settle();
    rig.flow(A, 2);
    rig.wait(100);
    assert_eq!(rig.received(A), [0, 1]);
}

#[test]
fn gos_consumer_is_served_in_the_end_if_it_has_no_queue_or_a_grant_never_comes() {
    for (permits, patience, wanted) in [(1, 1000, &[0][..]), (2, 20_000, &[0, 1])] {
        let (mut rig, request) = sent_back(SubType::Exclusive);
        rig.consume(A, request, permits);
        rig.wait(patience);
        assert!(matches!(rig.heard(A)[..], [Command::Ping]), "its process may be paused");
        rig.pong(A);
        rig.wait(20);
        assert_eq!(rig.received(A), wanted);
        rig.flow(A, 1);
        assert_eq!(rig.received(A), [u64::from(permits)]);
    }
}

#[test]
fn gos_queue_is_not_granted_twice_if_a_grant_for_an_earlier_owners_answer_is_a_little_late() {
    let (mut rig, request) = sent_back(SubType::Exclusive);
    rig.flow(A, 2);
    rig.consume(A, request, 2);
    rig.flow(A, 2);
    rig.wait(100);
    assert_eq!(rig.received(A), [0, 1]);
}

#[test]
fn a_grant_for_an_answer_on_an_earlier_connection_is_awaited_but_not_for_long() {
    for is_lost in [false, true] {
        let (mut rig, request) = sent_back(SubType::Exclusive);
        rig.disconnect(A);
        greet(&mut rig, B, "Pulsar-Go-v0.21.0");
        rig.consume(B, request, 2);
        rig.wait(1000);
        assert!(matches!(rig.heard(B)[..], [Command::Ping]), "its client may drop an entry");
        if is_lost {
            rig.pong(B);
        } else {
            rig.flow(B, 2);
        }
        rig.wait(20);
        assert_eq!(rig.received(B), [0, 1]);
    }
}

#[test]
fn gos_shared_consumer_that_subscribes_twice_does_not_wait_for_a_grant_that_was_lost_with_a_connection() {
    let mut rig = Rig::new();
    greet(&mut rig, A, "Pulsar-Go-v0.21.0");
    rig.ask(A, subscribe(SubType::Shared));
    rig.disconnect(A);
    greet(&mut rig, B, "Pulsar-Go-v0.21.0");
    rig.consume(B, subscribe(SubType::Shared), 10);
    rig.consume(B, subscribe(SubType::Shared), 10);
    rig.fill(1);
    assert_eq!(rig.received(B), [0]);
}

#[test]
fn gos_consumer_does_not_wait_for_a_grant_that_has_crossed_its_seek() {
    let (mut rig, request) = sent_back(SubType::Exclusive);
    rig.flow(A, 10);
    rig.ask(A, request.clone());
    rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    rig.flow(A, 10);
    rig.consume(A, request, 10);
    rig.wait(200);
    assert_eq!(rig.received(A), [0, 1, 2]);
}

#[test]
fn gos_consumer_without_a_queue_does_not_wait_longer_for_each_reconnection_that_it_has_slept_through() {
    let (mut rig, request) = sent_back(SubType::Exclusive);
    // Its application is busy through several reconnections, and then calls with a short deadline.
    (0..9).for_each(|_| drop(rig.ask(A, request.clone())));
    for _ in 0..4 {
        rig.flow(A, 1);
        rig.wait(400);
    }
    assert_eq!(rig.received(A), [0]);
}

#[test]
#[should_panic(expected = "its client drops this entry")]
fn known_issue_gos_consumer_is_sent_nothing_until_it_has_acted_on_an_earlier_owners_answer_too() {
    let (mut rig, request) = sent_back(SubType::Exclusive);
    // The grant for the answer before the crash comes only now.
    rig.flow(A, 10);
    rig.consume(A, request, 10);
    rig.wait(150);
    assert!(rig.received(A).is_empty(), "its client drops this entry");
}

#[test]
#[should_panic(expected = "its client may drop this entry")]
fn known_issue_gos_consumer_without_a_queue_is_sent_nothing_until_it_has_acted_on_its_answers() {
    let (mut rig, request) = sent_back(SubType::Exclusive);
    // A call that waits grants its permit anew after each answer, whether or not the dispatcher has heard of that.
    rig.flow(A, 1);
    rig.consume(A, request, 1);
    rig.wait(150);
    assert!(rig.received(A).is_empty(), "its client may drop this entry");
}

#[test]
fn no_consumer_is_marked_whose_client_would_not_hear_an_early_close_or_that_has_no_order() {
    for (version, kind) in [
        ("Pulsar-Go-v0.19.0", SubType::Exclusive),
        ("Pulsar-Go-version-unknown", SubType::Exclusive),
        ("Pulsar-Go-v0.21.0", SubType::Shared),
    ] {
        let mut rig = Rig::new();
        greet(&mut rig, A, version);
        assert!(matches!(rig.ask(A, subscribe(kind))[..], [Command::Success(_)]));
    }
}

#[test]
fn the_second_subscribe_of_gos_reader_crosses_no_delivery_if_it_is_slow_and_unannounced() {
    let mut rig = Rig::new();
    greet(&mut rig, A, "Pulsar-Go-v0.21.0");
    let mut request = reader(MessageId::LATEST);
    if let [Command::Renamed(stats), ..] = &rig.ask(A, request.clone())[..] {
        request.consumer_name = stats.consumer_name.clone();
    }
    rig.crash();
    let nth = |request_id| pulsar_wire::Subscribe { request_id, ..request.clone() };
    assert!(error_in(&rig.ask(A, nth(1))).is_some(), "it is asked twice where it goes on");
    let heard = rig.ask(A, nth(2));
    rig.flow(A, 10);
    rig.fill(1);
    rig.wait(5_000);
    assert!(rig.received(A).is_empty(), "a delivery crosses the second subscribe");
    assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Success(_)]), "{heard:?}");
    rig.consume(A, nth(3), 10);
    rig.wait(150);
    assert_eq!(rig.received(A), [0]);
}

#[test]
fn an_unload_leaves_java_in_quiet_before_it_evicts() {
    let mut rig = Rig::new();
    let ids = rig.fill(1);
    greet(&mut rig, A, JAVA);
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    assert_eq!(rig.received(A), [0]);
    super::operator::run(&mut rig, Verb::Unload);
    rig.heard(FILLER);
    rig.fill(1);
    rig.wait(399);
    assert!(is_receipt(&rig.ask(A, ack(&ids))), "it is still attached, and is sent nothing");
    rig.wait(1);
    assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]));
}

#[test]
fn an_unload_waits_for_javas_acks_but_not_for_ever() {
    for (kind, is_acked) in
        [SubType::Failover, SubType::Exclusive].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut rig = Rig::new();
        let ids = rig.fill(1);
        greet(&mut rig, A, JAVA);
        rig.consume(A, subscribe(kind), 10);
        assert_eq!(rig.received(A), [0]);
        super::operator::run(&mut rig, Verb::Unload);
        rig.heard(FILLER);
        rig.fill(1);
        rig.wait(3000);
        assert!(rig.heard(A).is_empty(), "it is still attached, and is sent nothing");
        if is_acked {
            rig.ask(A, ack(&ids));
        }
        rig.wait(if is_acked { 20 } else { 1000 });
        assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]));
    }
}

#[test]
fn an_ack_by_index_costs_nothing_for_the_size_that_it_claims() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    greet(&mut rig, A, "pulsar-rs-v6.9.1");
    rig.consume(A, subscribe(SubType::Exclusive), 2);
    let [acked, unacked] = [0, 1].map(|at| MessageId { batch_size: Some(1 << 20), ..ids[at] });
    rig.tell(A, ack(&ids[..1]));
    ack_by_index(&mut rig, unacked, 0, AckType::Individual);
    let cost = allocation_counter::measure(|| {
        for index in 1..100 {
            ack_by_index(&mut rig, acked, index, AckType::Individual);
            ack_by_index(&mut rig, unacked, index, AckType::Cumulative);
        }
    });
    assert!(cost.bytes_total < 1 << 20, "{cost:?}");
}

#[test]
fn a_message_that_the_client_for_cpp_finds_too_large_is_not_acked() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    greet(&mut rig, A, "Pulsar-CPP-v4.1.0");
    rig.consume(A, subscribe(SubType::Exclusive), 2);
    // The first is damaged, and the second too large.
    for (id, error) in [(ids[0], 1), (ids[1], 0)] {
        rig.tell(A, Ack { validation_error: Some(error), request_id: None, ..ack(&[id]) });
    }
    assert_eq!(std::mem::take(&mut rig.shared.hang_up), [A]);
    rig.disconnect(A);
    assert_eq!(rig.unacked(), [1]);
}

#[test]
fn nothing_follows_a_message_that_the_client_for_cpp_may_find_too_large_until_it_has_read_that() {
    for (version, compression, size, waits) in
        [(CPP, 1, 70_000, true), (CPP, 0, 70_000, false), (CPP, 1, 60_000, false), (JAVA, 1, 70_000, false)]
    {
        let mut rig = Rig::new();
        rig.produce(B, producer("camera"));
        let metadata = Metadata { compression, uncompressed_size: size, ..metadata("camera", 0) };
        let body = Body::compose(&metadata, &vec![0; size as usize]);
        rig.ask(B, Frame { command: SendMessage::default().into(), body: Some(body) });
        rig.fill(1);
        greet(&mut rig, A, version);
        rig.consume(A, subscribe(SubType::Failover), 10);
        assert_eq!(rig.received(A).len(), if waits { 1 } else { 2 });
        rig.pong(A);
        assert_eq!(rig.received(A).len(), usize::from(waits));
    }
}

#[test]
fn gos_consumer_that_is_sent_back_is_not_its_own_rival_through_another_door() {
    for kind in [SubType::Exclusive, SubType::Failover, SubType::KeyShared] {
        let (mut rig, request) = sent_back(kind);
        rig.flow(A, 2);
        greet(&mut rig, B, "Pulsar-Go-v0.21.0");
        let heard = rig.ask(B, request);
        assert!(matches!(heard[..], [Command::Success(_), ..]), "{kind:?}: {heard:?}");
        assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]), "{kind:?}");
        rig.flow(B, 2);
        rig.wait(150);
        assert_eq!((rig.received(A), rig.received(B)), (vec![], vec![0, 1]), "{kind:?}");
    }
}

#[test]
fn an_operators_reset_voids_the_acks_that_java_has_gathered() {
    for (request_id, has_takeover) in [(None, false), (Some(1), false), (None, true), (Some(1), true)] {
        let mut rig = Rig::new();
        let ids = rig.fill(3);
        greet(&mut rig, A, JAVA);
        rig.consume(A, subscribe(SubType::Shared), 10);
        super::operator::run(&mut rig, Verb::SeekTime { name: "billing".into(), time: ledger::WallTime(0) });
        if has_takeover {
            rig.crash();
        }
        rig.heard(A);
        rig.consume(A, subscribe(SubType::Shared), 10);
        rig.wait(100);
        assert_eq!(rig.received(A), [0; 0], "the client would drop these");
        rig.ask(A, Ack { request_id, ..ack(&ids[1..]) });
        rig.wait(100);
        assert_eq!(rig.received(A), [0, 1, 2]);
    }
}

/// The client drops a message whose ack it has gathered, so the application sees only what comes after that ack.
fn replay_after_acks_that_are_gathered_for(millis: u64) -> Vec<u64> {
    let mut rig = Rig::new();
    let ids = rig.fill(3);
    greet(&mut rig, A, JAVA);
    rig.consume(A, subscribe(SubType::Shared), 10);
    super::operator::run(&mut rig, Verb::SeekTime { name: "billing".into(), time: ledger::WallTime(0) });
    rig.heard(A);
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.wait(millis);
    rig.ask(A, Ack { request_id: None, ..ack(&ids[1..]) });
    rig.wait(100);
    rig.crash();
    rig.unacked()
}

#[test]
fn an_operators_reset_voids_acks_that_were_gathered_for_a_second() {
    assert_eq!(replay_after_acks_that_are_gathered_for(1000), [0, 1, 2]);
}

#[test]
fn acks_that_come_long_after_an_operators_reset_count_for_the_replay_and_take_nothing_else() {
    assert_eq!(replay_after_acks_that_are_gathered_for(5000), [0]);
}
