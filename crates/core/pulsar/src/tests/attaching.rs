use pulsar_wire::{AccessMode, CloseProducer, Command, MessageId, Producer, ServerError, SubType, Subscribe};
use records::{Caps, Retention};

use super::rig::*;

fn with_mode(name: &str, mode: AccessMode, topic_epoch: Option<u64>) -> Producer {
    Producer { access_mode: mode.into(), topic_epoch, ..producer(name) }
}

/// What `B` is told when it runs into `A`, whose connection is alive.
fn refusal_of(rig: &mut Rig, request: impl Into<pulsar_wire::Frame>) -> Option<ServerError> {
    assert_eq!(rig.ask(B, request), []);
    assert_eq!(rig.heard(A), [Command::Ping]);
    rig.shared.connections.on_pong(A, 0);
    rig.wait(50);
    error_in(&rig.heard(B))
}

#[test]
fn generated_names_never_repeat() {
    let mut rig = Rig::new();
    let mut names = std::collections::BTreeSet::new();
    for _ in 0..3 {
        for client in [A, B] {
            assert!(names.insert(rig.produce(client, producer("")).producer_name));
        }
        rig.crash();
    }
}

#[test]
fn a_live_rival_keeps_its_place() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    assert_eq!(refusal_of(&mut rig, producer("p")), Some(ServerError::ProducerBusy));
    assert_eq!(refusal_of(&mut rig, subscribe(SubType::Shared)), Some(ServerError::ConsumerBusy));
    assert_eq!(rig.detached, [(B, Attachment::Producer(0)), (B, Attachment::Consumer(0))]);
}

#[test]
fn a_rival_that_closes_or_stays_silent_gives_way() {
    for closes in [true, false] {
        let mut rig = Rig::new();
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        assert_eq!(rig.ask(B, subscribe(SubType::Exclusive)), []);
        if closes {
            rig.disconnect(A);
        } else {
            rig.wait(3_000);
            assert_eq!(rig.shared.hang_up, [A]);
        }
        rig.wait(50);
        assert!(matches!(rig.heard(B)[..], [Command::Success(_)]));
    }
}

#[test]
fn the_answer_to_an_earlier_ping_does_not_show_that_a_rival_lives() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.shared.connections.ping(A, &mut Wire(&mut rig.outbox, &mut Default::default()));
    assert_eq!(rig.ask(B, subscribe(SubType::Exclusive)), []);
    rig.pong(A);
    rig.wait(3_000);
    rig.wait(50);
    assert!(matches!(rig.heard(B)[..], [Command::Success(_)]));
}

#[test]
fn under_a_cap_one_dead_consumer_makes_room_although_another_lives() {
    for answering in [&[A, B][..], &[A]] {
        let mut rig = Rig::new();
        let caps = Caps { consumers: Some(2), ..Caps::UNSET };
        rig.shared
            .policies
            .set_retention("public/default".into(), Some(Retention { caps, ..Retention::default() }));
        rig.consume(A, subscribe(SubType::Shared), 0);
        rig.consume(B, subscribe(SubType::Shared), 0);
        assert_eq!(rig.ask(C, subscribe(SubType::Shared)), []);
        answering.iter().for_each(|&client| rig.pong(client));
        [50, 3_000, 50].into_iter().for_each(|millis| rig.wait(millis));
        let heard = rig.heard(C);
        match answering {
            [_] => assert!(matches!(heard[..], [Command::Success(_)]), "{heard:?}"),
            _ => assert_eq!(error_in(&heard), Some(ServerError::ConsumerBusy)),
        }
    }
}

#[test]
fn a_close_may_overtake_its_attach() {
    let mut rig = Rig::new();
    rig.tell(A, producer("p"));
    let heard = rig.ask(A, CloseProducer::default());
    assert!(matches!(heard[..], [Command::Error(_), Command::Success(_)]));
    rig.produce(B, producer("p"));
}

#[test]
fn exclusive_access_shuts_others_out_and_its_epoch_survives_a_takeover() {
    let mut rig = Rig::new();
    let first = rig.produce(A, with_mode("a", AccessMode::Exclusive, None)).topic_epoch;
    assert_eq!(refusal_of(&mut rig, producer("b")), Some(ServerError::ProducerBusy));
    assert_eq!(
        refusal_of(&mut rig, with_mode("b", AccessMode::Exclusive, None)),
        Some(ServerError::ProducerFenced)
    );

    let second = rig.produce(B, with_mode("b", AccessMode::ExclusiveWithFencing, None)).topic_epoch;
    assert!(matches!(rig.ask(A, send("a", 0))[..], [Command::CloseProducer(_)]));
    rig.crash();
    assert_eq!(
        error_in(&rig.ask(A, with_mode("a", AccessMode::Exclusive, first))),
        Some(ServerError::ProducerFenced)
    );
    assert_eq!(rig.produce(B, with_mode("b", AccessMode::Exclusive, second)).topic_epoch, second);
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn a_producer_can_wait_for_exclusive_access() {
    let mut rig = Rig::new();
    rig.produce(A, producer("a"));
    assert!(!rig.produce(B, with_mode("b", AccessMode::WaitForExclusive, None)).ready);
    rig.disconnect(A);
    rig.settle();
    assert!(matches!(&rig.heard(B)[..], [Command::ProducerSuccess(success)] if success.ready));
}

#[test]
fn a_standby_may_have_the_leaders_name_and_carries_on_from_its_numbers() {
    let mut rig = Rig::new();
    rig.produce(A, with_mode("leader", AccessMode::Exclusive, None));
    rig.ask(A, send("leader", 7));
    assert_eq!(
        rig.produce(B, with_mode("leader", AccessMode::ExclusiveWithFencing, None)).last_sequence_id,
        7
    );
    let deposed = rig.ask(A, with_mode("leader", AccessMode::Exclusive, Some(0)));
    assert_eq!(error_in(&deposed[1..]), Some(ServerError::ProducerFenced));
    assert!(!rig.produce(C, with_mode("leader", AccessMode::WaitForExclusive, None)).ready);
    rig.ask(B, send("leader", 8));
    rig.disconnect(B);
    rig.settle();
    assert!(
        matches!(&rig.heard(C)[..], [Command::ProducerSuccess(success)] if success.last_sequence_id == 8)
    );
}

#[test]
fn a_producer_can_bring_a_subscription() {
    let mut rig = Rig::new();
    let latest = Subscribe { initial_position: 0, ..subscribe(SubType::Shared) };

    rig.produce(A, Producer { initial_subscription: Some("billing".into()), ..producer("p") });
    rig.ask(A, send("p", 0));
    rig.consume(B, latest, 1);
    assert_eq!(rig.received(B), [0]);
}

#[test]
fn a_lost_shard_sends_everyone_on_and_gives_back_its_budgets() {
    let mut rig = Rig::new();
    let ids = rig.fill(100);
    rig.greet(C, &pulsar_wire::Connect { protocol_version: 12, ..Default::default() });
    rig.produce(C, producer("plain"));
    rig.consume(A, subscribe(SubType::Exclusive), 1);
    rig.consume(B, reader(MessageId::EARLIEST), 0);
    rig.fill(1);
    rig.heard(A);
    rig.tell(A, ack(&ids[..1]));
    rig.tell(A, producer("late"));
    assert!(rig.shared.stats().read_bytes > 0 && rig.shared.stats().tail_cache_bytes > 0);

    rig.claim(|_| false).abandon(
        Some("next"),
        &mut Wire(&mut rig.outbox, &mut Default::default()),
        &mut rig.shared,
    );
    let heard = rig.heard(A);
    assert_eq!(error_in(&heard[..1]), Some(ServerError::ServiceNotReady));
    assert_eq!(error_in(&heard[1..2]), Some(ServerError::ServiceNotReady));
    assert!(matches!(&heard[2..], [Command::CloseConsumer(close)] if close.assigned_broker_url.is_some()));
    assert!(
        matches!(&rig.heard(B)[..], [Command::CloseConsumer(close)] if close.assigned_broker_url.is_none())
    );
    assert_eq!(rig.shared.hang_up, [C]);
    let stats = rig.shared.stats();
    assert_eq!(
        [stats.read_bytes, stats.tail_cache_bytes, stats.topics, stats.producers, stats.consumers],
        [0; 5]
    );
}

#[test]
fn a_handle_leads_nowhere_once_its_attachment_has_ended() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.disconnect(A);
    // This one takes the first one's place in the table, while the rig still has the old handle.
    rig.produce(B, producer("p"));
    assert_eq!(rig.ask(A, send("p", 0)), []);
    assert_eq!((rig.stored(), rig.heard(B)), (vec![], vec![]));
}
