//! A whole lane, whose clients attach while their topic is being deleted, or grows.

use message::{Body, Metadata};
use metadata::at_once;
use metadata::catalogue::deletions::{self, Start};
use pulsar::Input;
use pulsar_wire::{
    Command, Frame, InitialPosition, PROTOCOL_VERSION, Producer, Schema, SendMessage, Subscribe,
};
use records::intents::IntentId;
use records::{Change, Retention, TopicName};
use rig::Rig;
use topics::admin::{Outcome, Request, RequestId, Verb};

const TOPIC: &str = "freight/eu/orders";

#[test]
fn no_attach_gets_past_a_hold_even_if_it_was_admitted_before() {
    for is_admitted_before in [false, true] {
        let mut rig = Rig::new(Default::default());
        let [first, second] = [(); 2].map(|()| rig.connect(PROTOCOL_VERSION));
        let producer = Producer { topic: TOPIC.into(), ..Default::default() };
        rig.send(first, producer.clone());
        rig.tick(None);
        rig.port.listener = Some(second);

        if is_admitted_before {
            rig.send(
                second,
                Producer { schema: Some(Schema { kind: 1, ..Default::default() }), ..producer.clone() },
            );
        }
        let late = rig.take_answers();
        assert_eq!(late.len(), usize::from(is_admitted_before));
        let begin =
            async { Ok(deletions::begin(&rig.meta, TOPIC, rig.meta.revision(), true, IntentId(1)).await) };
        let Ok(Start::Begun(deletion)) = at_once(begin) else { panic!("the topic is listed") };
        let verb = Verb::Hold { deletion: deletion.id, force: true, subscription: None };
        let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb };
        rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), request)));
        late.into_iter().for_each(|answer| rig.input(answer));
        if !is_admitted_before {
            rig.send(second, producer);
        }
        (0..8).for_each(|_| rig.tick(None));
        assert_eq!(rig.port.heard, []);

        at_once(async { Ok(deletions::call_off(&rig.meta, TOPIC, deletion.id).await) }).unwrap();
        (0..8).for_each(|_| rig.tick(None));
        assert!(matches!(rig.port.heard[..], [Command::ProducerSuccess(_), ..]), "{:?}", rig.port.heard);
    }
}

#[test]
fn a_new_subscription_waits_for_bookmarks_on_every_partition_that_growths_have_added() {
    subscribe_after_growths(InitialPosition::Latest);
    subscribe_after_growths(InitialPosition::Earliest);
}

fn subscribe_after_growths(start: InitialPosition) {
    let mut rig = Rig::new(Default::default());
    let tell = |rig: &mut Rig, input| {
        rig.input(Input::Cluster(input));
        (0..8).for_each(|_| rig.tick(None));
    };
    let grow = |rig: &mut Rig, added| {
        let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb: Verb::NoteGrowth(added) };
        tell(rig, lane::Input::Admin(RequestId(0), request));
    };
    let asked = |rig: &mut Rig, partitions| {
        let relays: Vec<_> = rig.server.lane.relays().collect();
        let [(id, request)] = &relays[..] else { panic!("{relays:?}") };
        assert_eq!(
            request.verb,
            Verb::Bookmark(topics::admin::Bookmark {
                name: "billing".into(),
                partitions,
                unsubscribed_at: 0
            })
        );
        assert_eq!(rig.port.heard, []);
        *id
    };
    let client = rig.connect(PROTOCOL_VERSION);
    rig.send(client, Producer { topic: TOPIC.into(), ..Default::default() });
    rig.tick(None);
    grow(&mut rig, 1..2);
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));

    let client = rig.connect(PROTOCOL_VERSION);
    rig.port.listener = Some(client);
    rig.send(
        client,
        Subscribe {
            topic: TOPIC.into(),
            subscription: "billing".into(),
            initial_position: start.into(),
            ..Default::default()
        },
    );
    rig.tick(None);
    let id = asked(&mut rig, 1..2);
    tell(&mut rig, lane::Input::Relayed(id, Outcome::Interrupted));
    let id = asked(&mut rig, 1..2);
    grow(&mut rig, 2..4);
    tell(&mut rig, lane::Input::Relayed(id, Outcome::Done));
    let id = asked(&mut rig, 1..4);
    tell(&mut rig, lane::Input::Relayed(id, Outcome::Done));
    assert!(matches!(rig.port.heard[..], [Command::Success(_), ..]), "{:?}", rig.port.heard);
}

#[test]
fn only_statistics_take_the_lanes_word_that_a_shard_is_unused() {
    let peek = Verb::PeekUnacked { name: "billing".into(), nth: 1 };
    for verb in [Verb::Inspect { barrier: true }, Verb::CheckUnused(None), Verb::Unload, peek] {
        let mut rig = Rig::new(Default::default());
        let mut ask = |verb| {
            let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb };
            rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), request)));
            (0..8).for_each(|_| rig.tick(None));
            rig.server.lane.admin_outcomes().next().unwrap().1
        };
        assert_eq!(ask(Verb::Inspect { barrier: false }), Outcome::UnusedTopic);
        // Another broker may have claimed it, which only a claim of this lane's would show.
        assert_eq!(ask(verb.clone()), Outcome::NotNow, "{verb:?}");
        assert_eq!(ask(verb), Outcome::UnusedTopic);
    }
}

#[test]
fn a_new_partition_stores_no_repeat_before_its_owner_has_heard_of_the_growth() {
    // A plain topic that an earlier version made may be named like a partition. It has no such policy, and must not wait.
    for is_partition in [true, false] {
        let mut rig = Rig::new(Default::default());
        let client = rig.connect(PROTOCOL_VERSION);
        rig.port.listener = Some(client);
        let topic = format!("{TOPIC}-partition-{}", if is_partition { 1 } else { 20_270_105 });
        at_once(async { Ok(metadata::catalogue::topics::create(&rig.meta, TOPIC, 2).await) }).unwrap();
        rig.meta.set_retention(TOPIC, Some(Retention { deduplication: Some(true), ..Default::default() }));
        rig.tick(None);
        let hear_of = |rig: &mut Rig, count| {
            rig.input(Input::Cluster(lane::Input::Change(Change::Partitions(TOPIC.into(), Some(count)))))
        };
        hear_of(&mut rig, 1);

        let producer = Producer { topic, producer_name: Some("p".into()), ..Default::default() };
        rig.send(client, producer);
        (0..4).for_each(|_| rig.tick(None));
        if is_partition && rig.port.heard.is_empty() {
            hear_of(&mut rig, 2);
            (0..4).for_each(|_| rig.tick(None));
        }
        for payload in [b"first", b"again"] {
            let body = Body::compose(&Metadata { producer_name: "p", ..Default::default() }, payload);
            rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
        }
        rig.tick(None);
        let is_stored = |it: &&Command| matches!(it, Command::SendReceipt(it) if it.message_id.entry >= 0);
        assert_eq!(rig.port.heard.iter().filter(is_stored).count(), if is_partition { 1 } else { 2 });
    }
}
