//! A whole lane, whose clients return with the schemas that their topics have.

use message::{Body, Metadata};
use metadata::at_once;
use metadata::catalogue::{Failure, feeds, schemas};
use pulsar::Input;
use pulsar_wire::{Command, Flow, Frame, PROTOCOL_VERSION, Producer, Schema, SendMessage, Subscribe};
use records::catalogue::SchemaUse;
use records::{Compatibility, Reach, TopicName};
use rig::Rig;
use topics::admin::{Request, RequestId, Verb};

const FEED: &str = "freight/eu/vehicle-*";

fn path(topic: u64) -> String {
    format!("freight/eu/vehicle-{topic}")
}

fn attach(rig: &mut Rig, topic: u64, id: u64) {
    let schema = Some(Schema { kind: 1, ..Default::default() });
    let producer =
        Producer { topic: path(topic), producer_id: id, request_id: id, schema, ..Default::default() };
    rig.send(rig.port.listener.unwrap(), producer);
}

fn with_topics(count: u64) -> Rig {
    let mut rig = Rig::new(Default::default());
    rig.port.listener = Some(rig.connect(PROTOCOL_VERSION));
    (0..count).for_each(|topic| attach(&mut rig, topic, topic));
    assert_eq!(versions(&mut rig), vec![0; count as usize]);
    rig
}

/// What the producers have been told since the last call, in the order of their ids.
fn versions(rig: &mut Rig) -> Vec<u8> {
    (0..4).for_each(|_| rig.tick(None));
    let version = |command| match command {
        Command::ProducerSuccess(success) => Some((success.request_id, success.schema_version[7])),
        _ => None,
    };
    let mut told: Vec<_> = rig.port.heard.drain(..).filter_map(version).collect();
    told.sort_unstable();
    told.into_iter().map(|(_, version)| version).collect()
}

fn retire(rig: &Rig, topic: u64) {
    at_once(async { Ok(schemas::delete(&rig.meta, &path(topic)).await) }).unwrap();
}

#[test]
fn a_crowd_with_one_schema_shares_one_question() {
    let mut rig = with_topics(300);
    (0..300).for_each(|topic| attach(&mut rig, topic, 300 + topic));
    let [answer] =
        rig.take_answers().try_into().unwrap_or_else(|all: Vec<_>| panic!("{} were asked", all.len()));
    rig.input(answer);
    assert!(rig.take_answers().is_empty());
    assert_eq!(versions(&mut rig), [0; 300]);
}

#[test]
fn a_deleted_version_admits_nobody_who_comes_after_it_even_while_an_older_answer_is_on_its_way() {
    let mut rig = with_topics(2);
    attach(&mut rig, 0, 2);
    let older = rig.take_answers();
    retire(&rig, 0);
    attach(&mut rig, 0, 3);
    attach(&mut rig, 1, 4);
    older.into_iter().for_each(|answer| rig.input(answer));
    assert_eq!(versions(&mut rig), [0, 1, 0]);

    attach(&mut rig, 0, 5);
    attach(&mut rig, 1, 6);
    assert_eq!(versions(&mut rig), [1, 0], "each topic of a batch has its own version");
}

fn done<T>(work: impl Future<Output = Result<T, Failure>>) -> T {
    at_once(async { Ok(work.await) }).unwrap()
}

/// The kind of the schema that the feed names for a message of kind 1. Its producer attaches before the feed's partition is
/// made, or else shares the question of one that does. The answer comes afterwards.
fn kind_in_the_feed(shares_a_question: bool) -> i32 {
    let mut rig = with_topics(0);
    let consumer = rig.connect(PROTOCOL_VERSION);
    rig.send(consumer, Producer { topic: "freight/eu/opens-the-shard".into(), ..Default::default() });
    assert_eq!(versions(&mut rig), [0; 0]);
    let upload = |rig: &Rig, topic, kind| {
        let schema = records::Schema {
            kind,
            definition: Default::default(),
            name: String::new(),
            properties: Vec::new(),
        };
        done(schemas::admit(
            &rig.meta,
            &path(topic),
            &schema,
            SchemaUse::Write,
            Compatibility::Full,
            Reach::ALL,
        ))
    };
    assert_eq!(upload(&rig, 0, 1), 0);
    let reserved = done(feeds::reserve(&rig.meta, FEED)).unwrap();
    assert_eq!(upload(&rig, 1, 5), 0, "the feed has that number for another schema");
    assert_eq!(done(feeds::adopt_schemas(&rig.meta, FEED, &path(0))).0, [], "the topic does not exist yet");
    attach(&mut rig, 0, 0);
    let late = rig.take_answers();
    assert_eq!(late.len(), 1);

    assert!(done(feeds::list(&rig.meta, FEED, 1, reserved)));
    let partition = format!("{FEED}-partition-0");
    let request = Request { topic: TopicName::parse(&partition).unwrap(), verb: Verb::BeginFeed };
    rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), request)));
    rig.send(consumer, Subscribe { topic: partition, subscription: "billing".into(), ..Default::default() });
    assert_eq!(versions(&mut rig), [0; 0]);
    rig.send(consumer, Flow { consumer_id: 0, permits: 10 });
    let producer_id = u64::from(shares_a_question);
    if shares_a_question {
        attach(&mut rig, 0, producer_id);
        assert!(rig.take_answers().is_empty());
    }
    late.into_iter().for_each(|answer| rig.input(answer));
    assert_eq!(versions(&mut rig).last(), Some(&0));

    rig.port.sent = Some(Vec::new());
    let send = |rig: &mut Rig| {
        let body = Body::compose(&Metadata { schema_version: &[0; 8], ..Metadata::default() }, b"scan");
        let command = SendMessage { producer_id, ..Default::default() }.into();
        rig.send(rig.port.listener.unwrap(), Frame { command, body: Some(body) });
        (0..4).for_each(|_| rig.tick(None));
    };
    send(&mut rig);
    if rig.port.heard.iter().any(|command| matches!(command, Command::CloseProducer(_))) {
        attach(&mut rig, 0, producer_id);
        assert_eq!(versions(&mut rig), [0]);
        send(&mut rig);
    }
    let delivered = Vec::from_iter(rig.port.sent.take().unwrap().into_iter().filter_map(|(.., body)| body));
    let [body] = &delivered[..] else { panic!("{} messages were delivered", delivered.len()) };
    let version = u64::from_be_bytes(body.metadata().unwrap().schema_version.try_into().unwrap());
    done(schemas::get(&rig.meta, FEED, Some(version))).1.kind
}

#[test]
fn an_admission_from_before_a_feed_does_not_say_that_its_source_needs_no_numbers() {
    assert_eq!([false, true].map(kind_in_the_feed), [1, 1]);
    probe::plant(Some(probe::Bug::FeedTrustsEarlierAdmission));
    assert_eq!([false, true].map(kind_in_the_feed), [5, 5]);
}
