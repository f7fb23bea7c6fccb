//! A lane between scripted clients and a scripted catalogue.

use std::time::Duration;

use lane::{ClientId, LaneConfig, LinkId, Peers, Server, Tuning};
use ledger::meta::{MetaId, MetaRequest};
use ledger::protocol::Request;
use ledger::{ClusterId, ClusterSettings, Incarnation, Now, Owner, Replication, Revision};
use message::Body;
use pulsar::{Clients, Input, Pulsar};
use pulsar_wire::{Command, Connect, GetSchema, PartitionedMetadata, UnwatchTopics, WatchTopics};
use records::catalogue::{Answer, Question, TopicChanges};
use records::{Change, Schema};

const CLIENT: ClientId = ClientId(1);

#[derive(Default)]
struct Port {
    sent: Vec<Command>,
    questions: Vec<(MetaId, Question)>,
    is_congested: bool,
    is_closed: bool,
}

impl Clients for Port {
    fn send(&mut self, _: ClientId, command: &Command, _: Option<&Body>) {
        self.sent.push(command.clone());
    }

    fn is_congested(&mut self, _: ClientId) -> bool {
        self.is_congested
    }

    fn close(&mut self, _: ClientId) {
        self.is_closed = true;
    }
}

impl Peers for Port {
    fn connect(&mut self, _: LinkId, _: &str) {}

    fn request(&mut self, _: LinkId, _: Request) {}

    fn disconnect(&mut self, _: LinkId) {}

    fn meta(&mut self, _: MetaId, _: MetaRequest) {}

    fn catalogue(&mut self, id: MetaId, question: Question) {
        self.questions.push((id, question));
    }
}

struct Rig {
    server: Server<Pulsar>,
    port: Port,
    now: Now,
}

impl Rig {
    fn new() -> Self {
        let mut rig = Self::starting();
        rig.feed(Input::Cluster(lane::Input::Change(Change::Following(true))));
        rig
    }

    /// It has heard nothing from the metadata store yet.
    fn starting() -> Self {
        Self::starting_with(Connect::default())
    }

    fn starting_with(connect: Connect) -> Self {
        let replication = Replication::new(1, 1, 1).unwrap();
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication };
        let me = Owner { name: "me".into(), incarnation: Incarnation(1) };
        let config =
            LaneConfig { me, lane: 0, settings, tuning: Tuning::default(), seed: 0, secret: [0; 32] };
        let mut rig = Self {
            server: Pulsar::alone(config, None, Now::default()),
            port: Port::default(),
            now: Now::default(),
        };
        rig.feed(Input::ClientOpened(CLIENT));
        rig.send(connect);
        rig.port.sent.clear();
        rig
    }

    fn feed(&mut self, input: Input) {
        self.server.handle(self.now, input, &mut self.port);
        self.server.flush(self.now, &mut self.port);
    }

    fn send(&mut self, command: impl Into<Command>) {
        self.feed(Input::Client(CLIENT, command.into().into()));
    }

    fn tick(&mut self) {
        self.now.time = self.now.time + Tuning::default().timeouts.heartbeat();
        self.server.flush(self.now, &mut self.port);
    }

    fn watch(&mut self, namespace: &str, watcher_id: u64) {
        self.send(WatchTopics {
            request_id: 0,
            watcher_id,
            namespace: namespace.into(),
            pattern: ".*".into(),
        });
    }

    fn hear(&mut self, change: Change) {
        self.feed(Input::Cluster(lane::Input::Change(change)));
    }

    fn ask_for_schema(&mut self) {
        self.send(GetSchema { request_id: 1, topic: "t".into(), schema_version: Some(vec![0; 8].into()) });
    }

    /// Replies to the only question, and says whom that has asked for a schema.
    #[track_caller]
    fn reply_about_schema(&mut self, knows: bool) -> String {
        let questions = std::mem::take(&mut self.port.questions);
        let (id, asked) = match &questions[..] {
            [(id, Question::Schema { .. })] => (id, "store"),
            [(id, Question::MirroredSchema { peer, .. })] => (id, peer.as_deref().unwrap_or("mirror")),
            _ => panic!("{questions:?}"),
        };
        let schema = Schema { kind: 1, definition: Default::default(), name: "".into(), properties: vec![] };
        self.feed(Input::Cluster(lane::Input::Catalogue(*id, knows.then_some(Answer::Schema(0, schema)))));
        asked.into()
    }

    /// Whether the client has been given the schema, if it has had any answer.
    fn has_schema(&mut self) -> Option<bool> {
        self.port.sent.iter().find_map(|command| match command {
            Command::GetSchemaResponse(response) => Some(response.schema.is_some()),
            _ => None,
        })
    }

    /// Replies to the only question, which must ask for the changes after this revision.
    #[track_caller]
    fn reply(&mut self, expected: Option<u64>, reply: Option<Answer>) {
        let questions = std::mem::take(&mut self.port.questions);
        let [(id, Question::Changes { after, .. })] = questions[..] else { panic!("{questions:?}") };
        assert_eq!(after, expected.map(Revision));
        self.feed(Input::Cluster(lane::Input::Catalogue(id, reply)));
    }
}

fn added(name: &str, revision: u64) -> Option<Answer> {
    let changes =
        TopicChanges { added: vec![name.into()], removed: Vec::new(), revision: Revision(revision) };
    Some(Answer::Changes(changes))
}

#[test]
fn a_change_that_a_watcher_could_not_be_told_is_asked_for_again() {
    let mut rig = Rig::new();
    rig.watch("a/b", 7);
    rig.reply(None, added("old", 1));
    assert!(matches!(rig.port.sent.pop(), Some(Command::WatchTopicsSuccess(it)) if it.topics == ["old"]));

    rig.reply(Some(1), None);
    rig.tick();
    rig.port.is_congested = true;
    rig.reply(Some(1), added("new", 2));
    rig.tick();
    assert!(rig.port.sent.is_empty() && rig.port.questions.is_empty());

    rig.port.is_congested = false;
    rig.tick();
    rig.reply(Some(1), added("new", 2));
    assert!(matches!(rig.port.sent.pop(), Some(Command::WatchedTopicsChange(it)) if it.added == ["new"]));

    rig.feed(Input::ClientClosed(CLIENT));
    rig.reply(Some(2), added("late", 3));
    rig.tick();
    assert!(rig.port.sent.is_empty() && rig.port.questions.is_empty());
}

#[test]
fn opening_and_closing_watchers_piles_up_no_questions_and_leaves_room_for_others() {
    let mut rig = Rig::new();
    let most = lane::WATCHERS_MAX;
    for watcher_id in 0..2 * most as u64 {
        rig.watch("evil/ns", watcher_id);
        rig.send(UnwatchTopics { request_id: 0, watcher_id });
    }
    assert!(std::mem::take(&mut rig.port.questions).len() < most);
    rig.watch("a/b", 0);
    rig.reply(None, added("old", 1));
}

#[test]
fn a_question_that_waited_its_turn_does_not_delay_failover() {
    let mut rig = Rig::new();
    rig.send(PartitionedMetadata { topic: "t".into(), ..Default::default() });
    (0..12).for_each(|_| rig.tick());
    let (id, _) = rig.port.questions.remove(0);
    rig.feed(Input::Cluster(lane::Input::Catalogue(id, Some(Answer::Partitions(0)))));
    assert_eq!(rig.server.lane.stats().failover_delay, Duration::ZERO);
}

#[test]
fn a_lane_that_has_just_started_does_not_call_a_topic_plain() {
    let mut rig = Rig::starting();
    for (answer, told) in [(None, None), (Some(Answer::Partitions(4)), Some(4))] {
        rig.send(PartitionedMetadata { topic: "t".into(), ..Default::default() });
        assert_eq!(rig.port.sent, []);
        let (id, _) = rig.port.questions.remove(0);
        rig.feed(Input::Cluster(lane::Input::Catalogue(id, answer)));
        let Some(Command::PartitionedMetadataResponse(response)) = rig.port.sent.pop() else { panic!() };
        assert_eq!(response.error.is_none().then_some(response.partitions), told);
    }
}

#[test]
fn a_schema_that_the_store_does_not_give_is_sought_in_the_mirror_until_somebody_has_it() {
    let mut rig = Rig::new();
    rig.ask_for_schema();
    assert_eq!([false, false].map(|knows| rig.reply_about_schema(knows)), ["store", "mirror"]);
    rig.tick();
    assert_eq!(rig.has_schema(), None);
    assert_eq!([false, true].map(|knows| rig.reply_about_schema(knows)), ["store", "mirror"]);
    assert_eq!(rig.has_schema(), Some(true));
}

#[test]
fn a_lane_that_loses_the_store_asks_each_other_broker_in_turn_once_the_level_allows() {
    let mut rig = Rig::new();
    for (name, http_port) in [("me", 1), ("one", 2), ("two", 3)] {
        let record = ledger::BrokerRecord {
            incarnation: Incarnation(http_port.into()),
            host: name.into(),
            port: 0,
            lanes: 1,
            http_port,
            leaving: true,
            build: "".into(),
            rack: None,
        };
        rig.hear(Change::Broker(name.into(), Some(record)));
    }
    rig.ask_for_schema();
    rig.port.questions.clear();
    rig.hear(Change::Following(false));
    assert_eq!(rig.reply_about_schema(false), "mirror");
    rig.hear(Change::Level(ledger::Level::TWO));
    let asked = [false, false, true].map(|knows| {
        rig.tick();
        rig.reply_about_schema(knows)
    });
    assert_eq!(asked, ["one:2", "two:3", "one:2"]);
    assert_eq!(rig.has_schema(), Some(true));
}

#[test]
fn a_client_that_asks_other_brokers_for_a_schema_is_not_kept_waiting() {
    let connect =
        Connect { client_version: "Pulsar-CPP-v4.0.1".into(), protocol_version: 20, ..Default::default() };
    let mut rig = Rig::starting_with(connect);
    rig.ask_for_schema();
    assert_eq!([false, false].map(|knows| rig.reply_about_schema(knows)), ["store", "mirror"]);
    assert_eq!(rig.has_schema(), Some(false));
}

/// The client has come through this broker's door since that was shut, and has asked for a schema and then for partitions.
fn behind_a_shut_door() -> Rig {
    let mut rig = Rig::new();
    rig.hear(Change::Following(false));
    rig.feed(Input::Cluster(lane::Input::DoorShut(true)));
    rig.server.lane.client_came_through(CLIENT, Incarnation(1), [1; 16]);
    rig.ask_for_schema();
    rig.send(PartitionedMetadata { topic: "t".into(), ..Default::default() });
    assert!(!rig.port.is_closed);
    rig
}

#[test]
fn a_shut_door_gives_a_schema_and_nothing_else_before_it_hangs_up() {
    let mut rig = behind_a_shut_door();
    assert_eq!(rig.reply_about_schema(true), "mirror");
    assert_eq!((rig.has_schema(), rig.port.sent.len(), rig.port.is_closed), (Some(true), 1, true));
}

#[test]
fn a_shut_door_holds_no_client_for_a_schema_that_its_broker_lacks() {
    let mut rig = behind_a_shut_door();
    rig.reply_about_schema(false);
    (0..20).for_each(|_| rig.tick());
    assert_eq!((rig.port.sent.len(), rig.port.is_closed), (0, true));
}
