//! After a crash, only the lookups of a Java consumer that could lose messages are held, played against a whole lane.

use lane::{ClientId, Tuning};
use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, AckType, CloseConsumer, Command, Flow, Frame, Lookup, LookupOutcome, MessageId, Producer,
    SendMessage, SubType, Subscribe,
};
use records::{Change, Policies};
use rig::Rig;

const TOPIC: &str = "persistent://public/default/freight";
const JAVA: &str = "Pulsar-Java-v4.2.4";
const HOST: u8 = 7;

struct Scene {
    rig: Rig,
    client: ClientId,
    ids: Vec<MessageId>,
}

impl Scene {
    /// A consumer that has been sent four messages.
    fn new(version: &str, kind: SubType) -> Self {
        let mut scene = Self { rig: Rig::new(Tuning::default()), client: ClientId(0), ids: Vec::new() };
        scene.connect(version, HOST);
        let (topic, subscription) = (TOPIC.into(), "billing".into());
        scene.ask(Subscribe { topic, subscription, sub_type: kind.into(), ..Subscribe::default() });
        scene.ask(Flow { consumer_id: 0, permits: 10 });
        scene.ask(Producer { topic: TOPIC.into(), producer_name: Some("p".into()), ..Producer::default() });
        for sequence_id in 0..4 {
            let metadata = Metadata { producer_name: "p", sequence_id, ..Metadata::default() };
            let command = SendMessage { sequence_id, ..SendMessage::default() }.into();
            let heard = scene.ask(Frame { command, body: Some(Body::compose(&metadata, b"scan")) });
            let Some(Command::SendReceipt(receipt)) = heard.first() else { panic!("{heard:?}") };
            scene.ids.push(receipt.message_id);
        }
        scene
    }

    fn connect(&mut self, version: &str, host: u8) {
        self.client = self.rig.connect_as(version, 21);
        self.rig.server.lane.client_located(self.client, [host; 16]);
        self.rig.port.listener = Some(self.client);
    }

    fn ask(&mut self, frame: impl Into<Frame>) -> Vec<Command> {
        self.rig.port.heard.clear();
        self.rig.send(self.client, frame);
        self.rig.settle(None);
        self.rig.port.heard.clone()
    }

    fn ack(&mut self, nth: usize, kind: AckType) {
        let ids = vec![AckId::new(self.ids[nth].ledger, self.ids[nth].entry)];
        self.ask(Ack { ids, ack_type: kind.into(), request_id: Some(1), ..Ack::default() });
    }

    fn crash(&mut self) {
        self.rig.restart_broker();
        self.rig.tick(None);
    }

    /// For how many milliseconds a new connection's lookup is held.
    fn look_up(&mut self, version: &str, host: u8, topic: &str) -> u64 {
        self.connect(version, host);
        self.ask(Lookup { topic: topic.into(), ..Lookup::default() });
        let mut millis = 0;
        while !self.rig.port.heard.iter().any(|it| matches!(it, Command::LookupResponse(_))) {
            self.rig.tick(None);
            millis += 250;
        }
        millis
    }
}

#[test]
fn a_java_consumer_that_acks_cumulatively_or_has_yet_to_ack_is_held_for_four_seconds() {
    for kind in [SubType::Exclusive, SubType::Failover] {
        for acks in [&[][..], &[AckType::Cumulative], &[AckType::Individual, AckType::Cumulative]] {
            let mut scene = Scene::new(JAVA, kind);
            acks.iter().enumerate().for_each(|(nth, &ack)| scene.ack(nth, ack));
            scene.crash();
            assert_eq!(scene.look_up(JAVA, HOST, TOPIC), 4_000, "{kind:?}, {acks:?}");
            assert_eq!(scene.look_up(JAVA, HOST, TOPIC), 0);
        }
    }
}

#[test]
fn the_hold_outlasts_a_second_crash() {
    let mut scene = Scene::new(JAVA, SubType::Failover);
    scene.ack(0, AckType::Cumulative);
    scene.crash();
    scene.rig.tick(None);
    scene.crash();
    assert_eq!(scene.look_up(JAVA, HOST, TOPIC), 4_000);
}

#[test]
fn no_other_host_client_or_topic_is_held_meanwhile() {
    let mut scene = Scene::new(JAVA, SubType::Failover);
    scene.crash();
    assert_eq!(scene.look_up(JAVA, HOST + 1, TOPIC), 0);
    assert_eq!(scene.look_up("Pulsar-CPP-v4.1.0", HOST, TOPIC), 0);
    assert_eq!(scene.look_up(JAVA, HOST, "persistent://public/default/other"), 0);
    assert_eq!(scene.look_up(JAVA, HOST, TOPIC), 4_000);
}

#[test]
fn a_lookup_that_may_have_come_through_a_load_balancer_is_redirected_once() {
    let mut scene = Scene::new(JAVA, SubType::Failover);
    scene.crash();
    scene.connect(JAVA, HOST + 1);
    for (authoritative, wanted) in [(false, LookupOutcome::Redirect), (true, LookupOutcome::Connect)] {
        let heard = scene.ask(Lookup { topic: TOPIC.into(), authoritative, ..Lookup::default() });
        let [Command::LookupResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
        assert_eq!((answer.outcome, answer.authoritative), (wanted.into(), true));
    }
}

#[test]
fn a_consumer_that_can_lose_nothing_is_not_held() {
    type Prelude = fn(&mut Scene);
    let harmless: [(&str, SubType, Prelude); 6] = [
        (JAVA, SubType::Failover, |scene| scene.ack(0, AckType::Individual)),
        (JAVA, SubType::Failover, |scene| scene.ack(2, AckType::Cumulative)),
        (JAVA, SubType::Failover, |scene| drop(scene.ask(CloseConsumer::default()))),
        (JAVA, SubType::Shared, |_| {}),
        (JAVA, SubType::KeyShared, |_| {}),
        ("Pulsar-CPP-v4.1.0", SubType::Failover, |scene| scene.ack(0, AckType::Cumulative)),
    ];
    for (nth, (version, kind, prelude)) in harmless.into_iter().enumerate() {
        let mut scene = Scene::new(version, kind);
        prelude(&mut scene);
        scene.crash();
        assert_eq!(scene.look_up(JAVA, HOST, TOPIC), 0, "{nth}");
    }
}

#[test]
fn a_namespace_can_do_without_the_hold() {
    let mut scene = Scene::new(JAVA, SubType::Failover);
    scene.crash();
    let policies = Policies { skip_protection: Some(false), ..Policies::default() };
    scene.rig.input(pulsar::Input::Cluster(lane::Input::Change(Change::Policies(
        "public/default".into(),
        Some(policies),
    ))));
    assert_eq!(scene.look_up(JAVA, HOST, TOPIC), 0);
}
