use ledger::WallTime;
use pulsar_wire::{Command, ServerError, SubType};
use records::TopicName;

use super::rig::*;
use topics::MessageId;
use topics::admin::{Outcome, Relayed, Request, RequestId, TopicReport, Verb};

pub fn begin(rig: &mut Rig, verb: Verb) {
    let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb };
    rig.with(|topics, cx| topics.administer(RequestId(0), request, cx));
}

pub fn run(rig: &mut Rig, verb: Verb) -> Outcome {
    begin(rig, verb);
    assert_eq!(rig.shared.outcomes, [], "it waits for the log");
    rig.settle();
    rig.shared.outcomes.pop().unwrap().1
}

pub fn report(rig: &mut Rig) -> Option<TopicReport> {
    if let Outcome::Report(report) = run(rig, Verb::Inspect { barrier: true }) { Some(*report) } else { None }
}

#[test]
fn an_operator_moves_cursors_durably() {
    let name = || "billing".into();
    let mut rig = Rig::new();
    assert_eq!(
        run(&mut rig, Verb::Subscribe { name: name(), start: MessageId::LATEST, properties: [].into() }),
        Outcome::Done
    );
    assert_eq!(
        run(&mut rig, Verb::Subscribe { name: name(), start: MessageId::LATEST, properties: [].into() }),
        Outcome::SubscriptionExists
    );
    let ids = rig.fill(6);
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.ask(A, ack(&ids[1..3]));
    assert_eq!(report(&mut rig).unwrap().subscriptions[0].backlog, 4);
    assert!(matches!(run(&mut rig, Verb::Unsubscribe { name: name(), force: false }), Outcome::Refused(_)));

    let steps = [
        (Verb::Skip { name: name(), entries: 2 }, vec![4, 5]),
        (
            Verb::SeekId { name: name(), id: MessageId { ledger: 1, entry: 12 }, unacked: Vec::new() },
            vec![3, 4, 5],
        ),
        (Verb::Skip { name: name(), entries: u64::MAX }, vec![]),
        (Verb::SeekTime { name: name(), time: WallTime(0) }, vec![0, 1, 2, 3, 4, 5]),
    ];
    for (verb, unacked) in steps {
        assert_eq!(run(&mut rig, verb), Outcome::Done);
        rig.crash();
        assert_eq!(rig.unacked(), unacked);
    }
}

#[test]
fn expiring_acks_only_what_is_older_and_never_rewinds() {
    let mut rig = Rig::new();
    let (began, mut ids) = (rig.now.wall.0, Vec::new());
    for _ in 0..6 {
        ids.extend(rig.fill_with(1, |number, metadata| metadata.publish_time = 100 - number));
        rig.wait(1_000);
    }
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.ask(A, ack(&ids[4..5]));
    for (before, unacked) in [(began + 2_000, vec![2, 3, 5]), (0, vec![2, 3, 5]), (began + 6_000, vec![])] {
        assert_eq!(
            run(&mut rig, Verb::Expire { name: "billing".into(), before: WallTime(before) }),
            Outcome::Done
        );
        rig.crash();
        assert_eq!(rig.unacked(), unacked);
    }
}

#[test]
fn a_skip_to_an_id_keeps_later_acks_and_never_rewinds() {
    let mut rig = Rig::new();
    let ids = rig.fill(6);
    let place = |index: usize| MessageId { ledger: ids[index].ledger, entry: ids[index].entry };
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.ask(A, ack(&ids[4..5]));
    let after_fourth = MessageId { entry: place(3).entry + 1, ..place(3) };
    for (place, unacked) in [(place(2), vec![2, 3, 5]), (place(1), vec![2, 3, 5]), (after_fourth, vec![5])] {
        assert_eq!(run(&mut rig, Verb::SkipBefore { name: "billing".into(), place }), Outcome::Done);
        rig.crash();
        assert_eq!(rig.unacked(), unacked);
    }
    let pulsars = MessageId { ledger: 70_000, entry: 3 };
    let outcome = run(&mut rig, Verb::SkipBefore { name: "billing".into(), place: pulsars });
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    assert_eq!(rig.unacked(), [5]);
}

#[test]
fn a_request_that_meets_a_takeover_is_answered() {
    let mut rig = Rig::new();
    rig.fill(1);
    begin(&mut rig, Verb::Delete);
    rig.crash();
    assert_eq!(rig.shared.outcomes, [(RequestId(0), Outcome::Interrupted)]);
    assert_eq!(rig.unacked(), [0]);
}

#[test]
fn a_terminated_topic_keeps_what_was_on_its_way_and_then_ends_for_good() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.consume(B, subscribe(SubType::Shared), 10);
    rig.tell(A, send("p", 0));
    assert_eq!(run(&mut rig, Verb::Terminate), Outcome::Done);
    let [Command::Message(last)] = &rig.heard(B)[..] else { panic!("the end was announced too early") };
    assert!(matches!(rig.ask(B, ack(&[last.message_id]))[0], Command::ReachedEndOfTopic(_)));
    rig.crash();
    assert_eq!(error_in(&rig.ask(A, producer("p"))), Some(ServerError::TopicTerminated));
}

#[test]
fn only_a_client_that_knows_the_command_is_told_that_its_topic_has_ended() {
    for (version, is_told) in [
        ("Pulsar-Java-v4.2.4", true),
        ("2.10.6", true),
        ("pulsar-rs-v6.9.1", true),
        ("Pulsar-CPP-v4.1.0", false),
        ("3.1.2", false),
        ("Pulsar-Go-v0.21.0", false),
        ("Pulsar Go v0.15.1", false),
    ] {
        let mut rig = Rig::new();
        rig.connect(B, version);
        rig.consume(B, subscribe(SubType::Shared), 10);
        assert_eq!(run(&mut rig, Verb::Terminate), Outcome::Done);
        assert_eq!(matches!(rig.heard(B)[..], [Command::ReachedEndOfTopic(_)]), is_told, "{version}");
    }
}

#[test]
#[should_panic(expected = "it is not told")]
fn known_issue_an_old_java_s_that_shows_a_token_is_told_that_its_topic_has_ended() {
    let mut rig = Rig::new();
    let connect = pulsar_wire::Connect {
        client_version: "2.7.5".into(),
        protocol_version: 17,
        feature_flags: Some(Default::default()),
        auth_data: Some(b"token".to_vec().into()),
        ..Default::default()
    };
    rig.greet(B, &connect);
    rig.consume(B, subscribe(SubType::Shared), 10);
    assert_eq!(run(&mut rig, Verb::Terminate), Outcome::Done);
    assert!(matches!(rig.heard(B)[..], [Command::ReachedEndOfTopic(_)]), "it is not told");
}

#[test]
fn a_peek_finds_an_entry_by_its_id_or_its_place_among_the_unacked() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Shared), 0);
    let ids = rig.fill(3);
    rig.ask(A, ack(&ids[1..2]));
    let last = MessageId { ledger: ids[2].ledger, entry: ids[2].entry };
    let nth = |nth| Verb::PeekUnacked { name: "billing".into(), nth };
    for verb in [Verb::PeekId(last), nth(2)] {
        assert!(matches!(run(&mut rig, verb), Outcome::Entry(id, _) if id == last));
    }
    assert_eq!([0, 3].map(|place| run(&mut rig, nth(place))), [Outcome::NoEntry, Outcome::NoEntry]);
}

#[test]
fn a_topics_own_limit_on_unacked_entries_outlives_its_owner() {
    let mut rig = Rig::new();
    rig.fill(3);
    assert_eq!(run(&mut rig, Verb::LimitUnacked(Some(1))), Outcome::Done);
    rig.crash();
    rig.consume(A, subscribe(SubType::Shared), 10);
    assert_eq!(rig.received(A), [0]);
    run(&mut rig, Verb::LimitUnacked(None));
    assert_eq!(rig.received(A), [1, 2]);
}

#[test]
fn clearing_a_backlog_makes_room_that_its_delayed_messages_took() {
    let mut rig = Rig::tuned(|tuning| tuning.delayed_entries_max = 2);
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.fill_with(2, |_, metadata| metadata.deliver_at = Some(i64::MAX));
    run(&mut rig, Verb::Skip { name: "billing".into(), entries: u64::MAX });
    rig.fill(1);
    assert_eq!(rig.received(A), [2]);
}

#[test]
fn a_place_within_a_batch_outlives_its_owner() {
    let mut rig = Rig::new();
    let ids = rig.fill_with(2, |_, metadata| metadata.batch_size = Some(4));
    let id = MessageId { ledger: ids[0].ledger, entry: ids[0].entry };
    run(&mut rig, Verb::Subscribe { name: "billing".into(), start: id, properties: [].into() });
    run(&mut rig, Verb::SeekId { name: "billing".into(), id, unacked: vec![0b1110] });
    for _ in 0..3 {
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        assert_eq!(rig.messages(A)[0].1.ack_set, [0b1110]);
        rig.crash();
    }
}

#[test]
fn another_topics_id_moves_no_subscription() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Shared), 0);
    let own = rig.fill(3)[2];
    let id = MessageId { ledger: own.ledger + (1 << 40), entry: own.entry };
    for verb in [
        Verb::SeekId { name: "billing".into(), id, unacked: Vec::new() },
        Verb::Subscribe { name: "audit".into(), start: id, properties: [].into() },
    ] {
        assert!(matches!(run(&mut rig, verb), Outcome::Refused(_)));
    }
    assert_eq!(report(&mut rig).unwrap().subscriptions[0].backlog, 3);
}

#[test]
fn a_peek_counts_no_aborted_message() {
    let mut rig = Rig::new();
    rig.consume(B, subscribe(SubType::Shared), 0);
    rig.produce(A, producer("p"));
    let aborted = rig.begin();
    for number in 0..7 {
        let frame = send("p", number);
        rig.ask_all(A, if number % 2 == 0 { super::transactions::send_in(aborted, frame) } else { frame });
    }
    rig.end(aborted, topics::transactions::Ending::Abort).unwrap();
    let open = rig.begin();
    rig.ask_all(A, super::transactions::send_in(open, send("p", 7)));
    let mut peek = |verb| match run(&mut rig, verb) {
        Outcome::Entry(_, bytes) => Some(number_in(&message::Body::new(bytes))),
        _ => None,
    };
    let (earliest, latest) = (topics::MessageId::EARLIEST, topics::MessageId::LATEST);
    let shown = [Some(1), Some(3), Some(5), None];
    assert_eq!([1, 2, 3, 4].map(|nth| peek(Verb::PeekUnacked { name: "billing".into(), nth })), shown);
    assert_eq!([0, 1, 2, 3].map(|steps| peek(Verb::PeekFrom { place: earliest, steps })), shown);
    assert_eq!([-3, -2, -1, -4].map(|steps| peek(Verb::PeekFrom { place: latest, steps })), shown);
}

#[test]
fn an_operator_moves_a_reader_forwards_but_never_back_over_what_it_has_been_sent() {
    let mut rig = Rig::new();
    let ids = rig.fill(4);
    let request = reader(pulsar_wire::MessageId::EARLIEST);
    let name = || request.subscription.as_str().into();
    let seek_to = |index: usize| {
        let id = MessageId { ledger: ids[index].ledger, entry: ids[index].entry };
        Verb::SeekId { name: name(), id, unacked: Vec::new() }
    };
    rig.consume(A, request.clone(), 2);
    assert_eq!(rig.received(A), [0, 1]);
    for verb in [seek_to(1), Verb::SeekTime { name: name(), time: WallTime(0) }] {
        assert!(matches!(run(&mut rig, verb), Outcome::Refused(reason) if reason.contains("reader itself")));
    }
    assert_eq!(run(&mut rig, seek_to(3)), Outcome::Done);
}

/// The first seek is a consumer's own, which a former owner passes on.
#[test]
fn a_seek_from_another_broker_drops_nothing_and_undoes_no_later_seek() {
    let mut rig = Rig::new();
    let ids = rig.fill(4);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.crash();
    let relay = |index: usize| {
        let id = MessageId { ledger: ids[index].ledger, entry: ids[index].entry };
        let request = Relayed::SeekId { id, unacked: Vec::new(), will_name_it: true, index: None };
        Verb::Relay { subscription: "billing".into(), reader: None, request, attached_under: None }
    };
    assert_eq!(run(&mut rig, relay(1)), Outcome::Done);
    assert_eq!(rig.inspect().subscriptions[0].dropped, topics::Drops::default());

    rig.consume(B, subscribe(SubType::Shared), 0);
    let message_id = Some(pulsar_wire::AckId::new(ids[3].ledger, ids[3].entry));
    rig.ask(B, pulsar_wire::Seek { message_id, ..Default::default() });
    assert!(matches!(run(&mut rig, relay(1)), Outcome::Refused(_)));
    assert_eq!(rig.inspect().subscriptions[0].backlog, 1);
}

/// The seek of a consumer that was attached to the rig's present owner.
fn relayed_seek(rig: &Rig, id: pulsar_wire::MessageId) -> Verb {
    let id = MessageId { ledger: id.ledger, entry: id.entry };
    let request = Relayed::SeekId { id, unacked: Vec::new(), will_name_it: true, index: None };
    Verb::Relay { subscription: "billing".into(), reader: None, request, attached_under: Some(rig.log.epoch) }
}

#[test]
fn a_seek_from_another_broker_undoes_no_seek_that_an_owner_in_between_has_served() {
    let mut rig = Rig::new();
    let ids = rig.fill(4);
    rig.consume(A, subscribe(SubType::Shared), 0);
    let held_up = relayed_seek(&rig, ids[1]);
    rig.crash();
    rig.consume(B, subscribe(SubType::Shared), 0);
    let message_id = Some(pulsar_wire::AckId::new(ids[3].ledger, ids[3].entry));
    rig.ask(B, pulsar_wire::Seek { message_id, ..Default::default() });
    rig.crash();
    assert!(matches!(run(&mut rig, held_up), Outcome::Refused(_)));
    assert_eq!(rig.inspect().subscriptions[0].backlog, 1);
}

#[test]
fn a_seek_from_another_broker_undoes_no_later_one_from_there() {
    let mut rig = Rig::new();
    let ids = rig.fill(4);
    rig.consume(A, subscribe(SubType::Shared), 0);
    let (held_up, later) = (relayed_seek(&rig, ids[1]), relayed_seek(&rig, ids[3]));
    rig.crash();
    rig.roll();
    assert_eq!(run(&mut rig, later), Outcome::Done);
    assert!(matches!(run(&mut rig, held_up), Outcome::Refused(_)));
    assert_eq!(rig.inspect().subscriptions[0].backlog, 1);
}

#[test]
fn a_consumer_does_not_delete_a_subscription_whose_other_consumers_are_awaited() {
    let mut rig = Rig::new();
    let named =
        |name: &str| pulsar_wire::Subscribe { consumer_name: name.into(), ..subscribe(SubType::Shared) };
    let unsubscribe = || pulsar_wire::Unsubscribe::default();
    rig.consume(A, named("a"), 0);
    rig.consume(B, named("b"), 0);
    rig.fill(1);
    rig.crash();
    rig.consume(A, named("a"), 0);
    assert_eq!(error_in(&rig.ask(A, unsubscribe())), Some(ServerError::ConsumerBusy));
    assert_eq!(rig.inspect().subscriptions[0].backlog, 1);

    rig.consume(B, named("b"), 0);
    rig.ask(B, pulsar_wire::CloseConsumer::default());
    assert!(matches!(rig.ask(A, unsubscribe())[..], [Command::Success(_)]));
    assert_eq!(rig.inspect().subscriptions, []);
}
