//! A lane between scripted clients and a scripted catalogue.

use std::time::Duration;

use lane::{ClientId, LaneConfig, LinkId, Peers, Server, Tuning};
use ledger::meta::{MetaId, MetaRequest};
use ledger::protocol::Request;
use ledger::{ClusterId, ClusterSettings, Incarnation, Now, Owner, Replication, Revision};
use message::Body;
use pulsar::{Clients, Input, Pulsar};
use pulsar_wire::{Command, Connect, PartitionedMetadata, UnwatchTopics, WatchTopics};
use records::Change;
use records::catalogue::{Answer, Question, TopicChanges};

const CLIENT: ClientId = ClientId(1);

#[derive(Default)]
struct Port {
    sent: Vec<Command>,
    questions: Vec<(MetaId, Question)>,
    is_congested: bool,
}

impl Clients for Port {
    fn send(&mut self, _: ClientId, command: &Command, _: Option<&Body>) {
        self.sent.push(command.clone());
    }

    fn is_congested(&mut self, _: ClientId) -> bool {
        self.is_congested
    }

    fn close(&mut self, _: ClientId) {}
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
        rig.send(Connect::default());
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
