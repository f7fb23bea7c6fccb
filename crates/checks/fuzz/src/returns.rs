//! What a whole lane does about the lookups and the attaches of a consumer or a producer of Go's that reconnects.

use lane::ClientId;
use message::{Body, Metadata};
use pulsar_wire::{
    AccessMode, AckId, CloseProducer, Command, Flow, Frame, Lookup, LookupOutcome, PROTOCOL_VERSION,
    Producer, Seek, SendMessage, SubType, Subscribe,
};
use rig::Rig;

const GO: &str = "Pulsar-Go-v0.21.0";

fn subscribe(kind: SubType) -> Subscribe {
    Subscribe { topic: "t".into(), subscription: "s".into(), sub_type: kind.into(), ..Default::default() }
}

fn producer() -> Producer {
    Producer { topic: "t".into(), ..Default::default() }
}

/// A rig that listens to a consumer of Go's, which has permits.
fn consume(kind: SubType) -> (Rig, ClientId) {
    let mut rig = Rig::new(Default::default());
    let client = rig.connect_as(GO, PROTOCOL_VERSION);
    rig.port.listener = Some(client);
    attach(&mut rig, client, kind);
    (rig, client)
}

fn attach(rig: &mut Rig, client: ClientId, kind: SubType) {
    rig.send(client, subscribe(kind));
    rig.tick(None);
    rig.send(client, Flow { consumer_id: 0, permits: 10 });
    rig.tick(None);
}

/// Follows the lane's redirects, and returns how many there were.
fn look_up(rig: &mut Rig, client: ClientId) -> usize {
    let mut lookup = Lookup { topic: "t".into(), ..Default::default() };
    (0..20)
        .take_while(|_| {
            rig.send(client, lookup.clone());
            let Some(Command::LookupResponse(answer)) = rig.port.heard.pop() else { panic!("no answer") };
            lookup.authoritative = answer.authoritative;
            answer.outcome() == LookupOutcome::Redirect
        })
        .count()
}

fn publish(rig: &mut Rig) {
    let client = rig.connect(PROTOCOL_VERSION);
    rig.send(client, Producer { producer_name: Some("p".into()), ..producer() });
    rig.settle(None);
    let body = Body::compose(&Metadata { producer_name: "p", ..Default::default() }, b"");
    rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
    rig.settle(None);
}

fn has_message(rig: &Rig) -> bool {
    rig.port.heard.iter().any(|it| matches!(it, Command::Message(_)))
}

#[test]
fn only_gos_lookup_is_sent_on_to_the_owner() {
    for (version, redirects) in [(GO, 1), ("Pulsar-Java-v4.2.4", 0)] {
        let (mut rig, _) = consume(SubType::Shared);
        let client = rig.connect_as(version, PROTOCOL_VERSION);
        rig.port.listener = Some(client);
        assert_eq!(look_up(&mut rig, client), redirects);
    }
}

#[test]
fn nothing_is_delivered_between_gos_lookup_and_its_second_subscribe_however_long_that_takes() {
    for kind in [SubType::Exclusive, SubType::Failover, SubType::KeyShared] {
        let (mut rig, client) = consume(kind);
        look_up(&mut rig, client);
        publish(&mut rig);
        (0..40).for_each(|_| rig.tick(None));
        assert!(!has_message(&rig), "a delivery crosses the second subscribe");
        attach(&mut rig, client, kind);
        assert!(has_message(&rig));
    }
}

#[test]
fn deliveries_go_on_if_gos_lookup_was_a_producers_or_nothing_follows_it() {
    for is_producers in [true, false] {
        let (mut rig, client) = consume(SubType::Exclusive);
        look_up(&mut rig, client);
        publish(&mut rig);
        if is_producers {
            rig.send(client, producer());
        } else {
            (0..5).for_each(|_| rig.tick(None));
            assert!(rig.port.heard.contains(&Command::Ping));
            rig.send(client, Command::Pong);
        }
        rig.tick(None);
        assert!(has_message(&rig));
    }
}

/// Whether its next subscribe succeeds.
fn is_let_in(rig: &mut Rig, client: ClientId) -> bool {
    rig.send(client, subscribe(SubType::Shared));
    rig.settle(None);
    matches!(rig.port.heard.last(), Some(Command::Success(_) | Command::Renamed(_)))
}

#[test]
fn a_closed_consumer_of_gos_is_let_in_only_once_it_has_waited_for_an_answer_on_that_connection() {
    let seek = || Seek { message_id: Some(AckId::new(-1, -1)), ..Default::default() };
    for has_looked_up in [false, true] {
        let (mut rig, client) = consume(SubType::Shared);
        rig.send(client, seek());
        rig.settle(None);
        assert!(is_let_in(&mut rig, client), "it has waited for its seek");

        look_up(&mut rig, client);
        let other = rig.connect(PROTOCOL_VERSION);
        rig.send(other, subscribe(SubType::Shared));
        rig.settle(None);
        rig.send(other, seek());
        rig.settle(None);
        assert!(matches!(rig.port.heard.last(), Some(Command::CloseConsumer(_))));
        if has_looked_up {
            look_up(&mut rig, client);
        } else {
            assert!(!is_let_in(&mut rig, client), "its client may have forgotten it");
        }
        assert!(is_let_in(&mut rig, client));
    }
}

#[test]
fn gos_consumer_may_unsubscribe_right_after_its_seek_unless_another_has_a_part_in_the_subscription() {
    for (before, after) in [(false, false), (true, false), (false, true)] {
        let (mut rig, client) = consume(SubType::Shared);
        let other = rig.connect(PROTOCOL_VERSION);
        let join_if = |rig: &mut Rig, joins: bool| {
            joins.then(|| rig.send(other, subscribe(SubType::Shared)));
            rig.settle(None);
        };
        join_if(&mut rig, before);
        rig.send(client, Seek { publish_time: Some(0), ..Default::default() });
        rig.settle(None);
        join_if(&mut rig, after);
        rig.port.heard.clear();
        rig.send(client, pulsar_wire::Unsubscribe::default());
        rig.settle(None);
        let heard = &rig.port.heard;
        assert_eq!(matches!(heard[..], [Command::Success(_)]), !(before || after), "{heard:?}");
    }
}

#[test]
fn a_producer_of_gos_that_is_refused_for_good_has_a_second_to_close_its_batch() {
    let exclusive = Producer { access_mode: AccessMode::Exclusive.into(), ..producer() };
    let fenced = Producer { topic_epoch: Some(0), epoch: 1, ..exclusive.clone() };
    let missing = Producer { topic: "t-partition-0".into(), ..producer() };
    for (version, attach, is_late) in [
        (GO, fenced.clone(), true),
        (GO, missing, true),
        (GO, producer(), false),
        ("Pulsar-Java-v4.2.4", fenced, false),
    ] {
        let mut rig = Rig::new(Default::default());
        let client = rig.connect_as(version, PROTOCOL_VERSION);
        rig.port.listener = Some(client);
        for attach in [exclusive.clone(), exclusive.clone(), attach] {
            rig.send(client, CloseProducer::default());
            rig.tick(None);
            rig.send(client, attach);
            rig.tick(None);
        }
        rig.port.heard.clear();
        rig.send(client, CloseProducer::default());
        (0..3).for_each(|_| rig.tick(None));
        assert_eq!(rig.port.heard.is_empty(), is_late, "{version}");
        rig.tick(None);
        assert!(matches!(rig.port.heard[..], [Command::Success(_)]), "{:?}", rig.port.heard);
    }
}

#[test]
fn a_producer_of_gos_is_closed_although_an_attach_that_it_had_given_up_was_refused_for_good() {
    let exclusive = Producer { access_mode: AccessMode::Exclusive.into(), ..producer() };
    let mut rig = Rig::new(Default::default());
    let (client, successor) = (rig.connect_as(GO, PROTOCOL_VERSION), rig.connect_as(GO, PROTOCOL_VERSION));
    for _ in 0..2 {
        rig.send(client, exclusive.clone());
        rig.tick(None);
        rig.send(client, CloseProducer::default());
        rig.tick(None);
    }
    // The refusal of the first waits for the storage nodes.
    rig.port.listener = Some(client);
    rig.send(client, Producer { topic_epoch: Some(0), request_id: 1, ..exclusive.clone() });
    rig.send(client, Producer { request_id: 2, ..exclusive.clone() });
    rig.tick(None);
    let heard = std::mem::take(&mut rig.port.heard);
    assert!(matches!(heard[..], [Command::Error(_), Command::ProducerSuccess(_)]), "{heard:?}");
    rig.send(client, CloseProducer::default());
    (0..8).for_each(|_| rig.tick(None));

    rig.port.listener = Some(successor);
    rig.port.heard.clear();
    rig.send(successor, exclusive);
    rig.tick(None);
    assert!(matches!(rig.port.heard[..], [Command::ProducerSuccess(_)]), "{:?}", rig.port.heard);
}
