//! A consumer's questions and seeks that cross its eviction, played against a whole lane.

use lane::{ClientId, Tuning};
use ledger::{BrokerRecord, Epoch, Incarnation, Revision};
use message::{Body, Metadata};
use pulsar::Input;
use pulsar_wire::{
    Ack, AckId, CloseConsumer, Command, Flow, Frame, GetLastMessageId, InitialPosition, MessageId, Producer,
    Redeliver, Seek, SendMessage, ServerError, Subscribe,
};
use records::{Change, TopicName};
use rig::Rig;
use topics::LastId;
use topics::admin::{Outcome, Relayed, Request, RequestId, Verb};

const TOPIC: &str = "persistent://public/default/freight";

struct Scene {
    rig: Rig,
    client: ClientId,
    ids: Vec<MessageId>,
    reader: Subscribe,
}

impl Scene {
    /// Three messages, and a reader that is attached.
    fn new(version: &str) -> Self {
        Self::with(version, reader())
    }

    fn with(version: &str, reader: Subscribe) -> Self {
        let mut rig = Rig::new(Tuning::default());
        let client = rig.connect_as(version, 21);
        rig.port.listener = Some(client);
        let mut scene = Self { rig, client, ids: Vec::new(), reader };
        scene.ask(Producer { topic: TOPIC.into(), producer_name: Some("p".into()), ..Producer::default() });
        for sequence_id in 0..3 {
            let body =
                Body::compose(&Metadata { producer_name: "p", sequence_id, ..Metadata::default() }, b"scan");
            let command = SendMessage { sequence_id, ..SendMessage::default() }.into();
            let heard = scene.ask(Frame { command, body: Some(body) });
            let [Command::SendReceipt(receipt)] = &heard[..] else { panic!("{heard:?}") };
            scene.ids.push(receipt.message_id);
        }
        scene.ask(pulsar_wire::CloseProducer::default());
        scene.ask(scene.reader.clone());
        scene
    }

    fn heard(&mut self) -> Vec<Command> {
        self.rig.settle(None);
        let mut heard = std::mem::take(&mut self.rig.port.heard);
        heard.retain(|command| *command != Command::Ping);
        heard
    }

    fn ask(&mut self, frame: impl Into<Frame>) -> Vec<Command> {
        self.rig.send(self.client, frame);
        self.heard()
    }

    fn tell(&mut self, input: lane::Input) {
        self.rig.input(Input::Cluster(input));
    }

    fn unload(&mut self) {
        let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb: Verb::Unload };
        self.tell(lane::Input::Admin(RequestId(0), request));
        assert!(matches!(self.heard()[..], [Command::CloseConsumer(_)]));
    }

    /// Lets `edit` change what the lane knows of its own record, or of its shard's.
    fn rewrite(&mut self, edit: impl Fn(Change) -> Option<Change>) {
        for change in self.rig.meta.snapshot().into_iter().filter_map(edit) {
            self.tell(lane::Input::Change(change));
        }
    }

    /// How often the broker closes a consumer in so many seconds.
    fn closes_within(&mut self, seconds: u32) -> usize {
        (0..4 * seconds).for_each(|_| self.rig.tick(None));
        self.heard().iter().filter(|command| matches!(command, Command::CloseConsumer(_))).count()
    }

    fn lose_shard(&mut self) {
        self.rewrite(|change| match change {
            Change::Broker(_, Some(record)) => Some(Change::Broker(
                "heir".into(),
                Some(BrokerRecord { incarnation: Incarnation(99), ..record }),
            )),
            _ => None,
        });
        self.rewrite(|change| {
            let Change::Shard(shard, mut record) = change else { return None };
            record.revision = Revision(record.revision.0 + 100);
            record.value.epoch = Epoch(record.value.epoch.0 + 1);
            record.value.owner = ledger::Owner { name: "heir".into(), incarnation: Incarnation(99) };
            Some(Change::Shard(shard, record))
        });
    }

    /// What the lane passes on to the next owner once the client has answered its pings.
    fn relays_after_pong(&mut self) -> Vec<(RequestId, Request)> {
        assert_eq!(self.ask(Command::Pong), []);
        self.rig.server.lane.relays().collect()
    }

    /// Does what pulsar-rs does once it has read as far as its eviction. Returns all that it hears.
    fn answer_eviction(&mut self) -> Vec<Command> {
        let mut heard = self.ask(Command::Pong);
        heard.extend(self.ask(CloseConsumer::default()));
        heard
    }

    /// The entries that the reader is sent once it has attached again.
    fn read_again(&mut self) -> Vec<MessageId> {
        self.ask(self.reader.clone());
        self.ask(Flow { consumer_id: 0, permits: 10 }).into_iter().filter_map(id_of).collect()
    }
}

fn id_of(command: Command) -> Option<MessageId> {
    if let Command::Message(it) = command { Some(it.message_id) } else { None }
}

/// A reader of pulsar-rs whose application has left one of its names to the client.
fn reader_with_a_drawn_name() -> Subscribe {
    Subscribe { consumer_name: "consumer_x7Qk2ZpB".into(), ..reader() }
}

fn reader() -> Subscribe {
    Subscribe {
        topic: TOPIC.into(),
        subscription: "reader".into(),
        durable: Some(false),
        initial_position: InitialPosition::Earliest.into(),
        ..Subscribe::default()
    }
}

fn seek_to(id: MessageId) -> Seek {
    Seek { message_id: Some(AckId::new(id.ledger, id.entry)), ..Seek::default() }
}

#[test]
fn a_question_and_a_seek_that_cross_an_unload_are_answered() {
    let mut scene = Scene::new("");
    scene.unload();
    let heard = scene.ask(GetLastMessageId::default());
    let [Command::GetLastMessageIdResponse(response)] = &heard[..] else { panic!("{heard:?}") };
    assert_eq!(response.last_message_id, scene.ids[2]);
    assert!(matches!(scene.ask(seek_to(scene.ids[1]))[..], [Command::Success(_)]));
    assert_eq!(scene.read_again(), scene.ids[1..]);
}

#[test]
fn what_python_waits_for_is_refused_before_its_connection_is_closed() {
    let mut scene = Scene::new("Pulsar-CPP-v4.1.0");
    scene.ask(GetLastMessageId { consumer_id: 0, request_id: 1 });
    let Rig { server, port, now, .. } = &mut scene.rig;
    let question = GetLastMessageId { consumer_id: 0, request_id: 2 };
    for frame in [question.into(), Seek { request_id: 3, ..seek_to(scene.ids[1]) }.into()] {
        server.handle(*now, Input::Client(scene.client, frame), port);
    }
    server.dismiss(scene.client, lane::Dismissal::TooMany, "it must go", port);
    let refused = port.heard.iter().filter_map(|command| match command {
        Command::Error(it) if it.error() == ServerError::ConsumerNotFound => Some(it.request_id),
        _ => None,
    });
    assert_eq!(refused.collect::<Vec<_>>(), [2, 3]);
}

/// A broker that is cut off from the cluster sends its clients away. None of them repeats a question by itself.
#[test]
fn a_question_gets_an_error_and_no_stale_answer_if_its_broker_is_cut_off() {
    let mut scene = Scene::new("Pulsar-CPP-v4.1.0");
    let Rig { server, port, now, .. } = &mut scene.rig;
    server.handle(*now, Input::Client(scene.client, GetLastMessageId::default().into()), port);
    server.dismiss(scene.client, lane::Dismissal::TooMany, "it must go", port);
    assert!(port.heard.iter().any(|command| matches!(command, Command::Error(_))));
    assert!(!port.heard.iter().any(|command| matches!(command, Command::GetLastMessageIdResponse(_))));
}

/// Its client drops a close that it reads just after the answer to its subscribe.
#[test]
fn an_old_consumer_of_gos_that_is_closed_just_after_its_answer_is_closed_again() {
    for version in ["Pulsar-Go-v0.17.0", "Pulsar-Go-v0.19.0"] {
        for send_away in [Scene::unload, Scene::lose_shard] {
            let mut scene = Scene::new(version);
            send_away(&mut scene);
            scene.heard();
            assert_eq!(scene.closes_within(2), 2, "its client may not have listened yet");
            assert_eq!(scene.closes_within(20), 2);
        }
    }
}

/// It may have stood still since before the answer to its subscribe, and so have dropped the close.
#[test]
fn an_old_consumer_of_gos_that_grants_after_its_close_is_closed_again_however_late() {
    let grant = || Flow { consumer_id: 0, permits: 10 };
    for (version, closes) in [("Pulsar-Go-v0.19.0", 1), ("Pulsar-Go-v0.20.0", 0)] {
        for send_away in [Scene::unload, Scene::lose_shard] {
            let mut scene = Scene::new(version);
            scene.closes_within(6);
            send_away(&mut scene);
            scene.heard();
            assert_eq!(scene.closes_within(20), 0);
            // The first grant may be left over from an earlier attachment, and go out before the client listens.
            for _ in 0..2 {
                scene.rig.send(scene.client, grant());
                assert_eq!(scene.closes_within(0), closes, "{version}");
            }
        }
    }
    let mut scene = Scene::new("Pulsar-Go-v0.19.0");
    scene.unload();
    scene.ask(pulsar_wire::Lookup { topic: TOPIC.into(), ..Default::default() });
    scene.ask(reader());
    let heard = scene.ask(grant());
    assert!(heard.len() == 3 && heard.into_iter().filter_map(id_of).eq(scene.ids), "it has attached again");
}

#[test]
fn no_close_is_repeated_that_was_heard_or_could_hit_the_next_subscribe() {
    for version in ["Pulsar-Go-v0.20.0", "Pulsar-Go-version-unknown", "Pulsar-Java-v4.2.4"] {
        let mut scene = Scene::new(version);
        scene.unload();
        assert_eq!(scene.closes_within(5), 0, "{version}");
    }
    for sequel in [Command::from(reader()), CloseConsumer::default().into()] {
        let mut scene = Scene::new("Pulsar-Go-v0.19.0");
        scene.unload();
        scene.ask(pulsar_wire::Lookup { topic: TOPIC.into(), ..Default::default() });
        let heard = scene.ask(Frame { command: sequel, body: None });
        assert!(matches!(heard[..], [Command::Success(_) | Command::Renamed(_), ..]), "{heard:?}");
        assert_eq!(scene.closes_within(5), 0);
    }
    let mut scene = Scene::new("Pulsar-Go-v0.19.0");
    assert_eq!(scene.closes_within(6), 0);
    scene.unload();
    assert_eq!(scene.closes_within(5), 0);
}

#[test]
fn a_question_waits_with_its_attach() {
    let mut scene = Scene::new("");
    scene.rig.send(scene.client, Subscribe { topic: "new".into(), consumer_id: 1, ..reader() });
    let heard = scene.ask(GetLastMessageId { consumer_id: 1, request_id: 7 });
    assert!(heard.iter().any(|command| matches!(command, Command::GetLastMessageIdResponse(_))), "{heard:?}");
}

#[test]
fn a_question_of_python_s_that_overtakes_its_attach_is_answered() {
    let mut scene = Scene::new("Pulsar-CPP-v4.2.0");
    scene.rig.send(scene.client, GetLastMessageId { consumer_id: 1, request_id: 7 });
    let heard = scene.ask(Subscribe { subscription: "other".into(), consumer_id: 1, ..reader() });
    let is_answer = |command: &Command| matches!(command, Command::GetLastMessageIdResponse(it) if it.last_message_id == scene.ids[2]);
    assert!(heard.iter().any(is_answer), "{heard:?}");

    scene.rig.send(scene.client, GetLastMessageId { consumer_id: 2, request_id: 8 });
    let is_refused = (0..100).any(|_| {
        scene.rig.tick(None);
        scene.heard().iter().any(|command| matches!(command, Command::Error(it) if it.request_id == 8))
    });
    assert!(is_refused, "no attach has followed");
}

#[test]
fn questions_that_cross_a_move_go_to_the_next_owner() {
    let mut scene = Scene::new("");
    scene.rig.send(scene.client, GetLastMessageId::default());
    scene.lose_shard();
    assert!(matches!(scene.ask(GetLastMessageId::default())[..], [Command::CloseConsumer(_)]));
    let relays: Vec<_> = scene.rig.server.lane.relays().collect();
    assert_eq!(relays.len(), 2);
    for (id, request) in relays {
        assert!(matches!(request.verb, Verb::Relay { request: Relayed::LastId, .. }));
        let none = topics::MessageId::EARLIEST;
        let last =
            LastId { id: none, batch_size: None, partition: None, acked_through: none, sought_index: None };
        scene.tell(lane::Input::Relayed(id, Outcome::LastId(last)));
        assert!(matches!(scene.heard()[..], [Command::GetLastMessageIdResponse(_)]));
    }
}

#[test]
fn a_seek_just_before_a_planned_move_goes_to_the_next_owner_before_its_consumer_does() {
    let mut scene = Scene::new("");
    scene.rewrite(|change| {
        let Change::Broker(name, Some(record)) = change else { return None };
        Some(Change::Broker(name, Some(BrokerRecord { leaving: true, ..record })))
    });
    assert_eq!(scene.ask(seek_to(scene.ids[1])), []);
    scene.lose_shard();
    assert_eq!(scene.heard(), []);
    let (id, _) = scene.relays_after_pong().remove(0);
    scene.tell(lane::Input::Relayed(id, Outcome::Done));
    assert!(matches!(scene.heard()[..], [Command::CloseConsumer(_), Command::Success(_)]));
}

#[test]
fn a_seek_at_an_owner_that_has_not_heard_of_its_successor_goes_to_that() {
    let mut scene = Scene::new("");
    scene.rig.send(scene.client, seek_to(scene.ids[1]));
    scene.lose_shard();
    assert_eq!(scene.heard(), []);
    let (id, _) = scene.relays_after_pong().remove(0);
    scene.tell(lane::Input::Relayed(id, Outcome::Done));
    assert!(matches!(scene.heard()[..], [Command::CloseConsumer(_), Command::Success(_)]));
}

/// The client has hung up while the owner was cut off, and its subscription may have gone on elsewhere.
#[test]
fn an_owner_that_was_cut_off_passes_no_seek_on_for_a_client_that_is_silent() {
    let mut scene = Scene::new("");
    scene.rig.send(scene.client, seek_to(scene.ids[1]));
    scene.lose_shard();
    assert_eq!(scene.heard(), []);
    assert_eq!(scene.rig.server.lane.relays().count(), 0);
}

/// Its client has given up by then, and the subscription may have gone on elsewhere.
#[test]
fn an_owner_that_was_paused_does_not_pass_an_old_seek_on() {
    let mut scene = Scene::new("");
    scene.rig.send(scene.client, seek_to(scene.ids[1]));
    scene.rig.flush();
    scene.rig.now.time.0 += 30_000_000;
    scene.rig.now.wall.0 += 30_000;
    scene.lose_shard();
    let heard = scene.heard();
    assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Error(_)]), "{heard:?}");
    assert_eq!(scene.relays_after_pong().len(), 0);
}

#[test]
fn an_owner_that_was_paused_does_not_pass_on_a_seek_that_lay_in_its_socket() {
    for (seconds, relays) in [(0, 1), (12, 0)] {
        let mut scene = Scene::new("Pulsar Go v0.17.0");
        scene.rig.now.time.0 += seconds * 1_000_000;
        scene.rig.now.wall.0 += seconds * 1000;
        scene.rig.send(scene.client, seek_to(scene.ids[1]));
        scene.lose_shard();
        scene.heard();
        assert_eq!(scene.relays_after_pong().len(), relays);
    }
}

/// Its client drops what the other topics bring until this one has answered, and only an error has it seek again.
#[test]
fn a_seek_of_javas_reader_of_several_topics_never_waits_for_a_move() {
    for is_planned in [true, false] {
        let mut scene = Scene::new("Pulsar-Java-v4.2.4");
        scene.ask(CloseConsumer::default());
        scene.ask(Subscribe { subscription: "multiTopicsReader-0123456789".into(), ..reader() });
        if is_planned {
            scene.rewrite(|change| {
                let Change::Broker(name, Some(record)) = change else { return None };
                Some(Change::Broker(name, Some(BrokerRecord { leaving: true, ..record })))
            });
            let heard = scene.ask(seek_to(scene.ids[1]));
            assert!(matches!(heard[..], [Command::Success(_)]), "{heard:?}");
        } else {
            scene.rig.send(scene.client, seek_to(scene.ids[1]));
            scene.lose_shard();
            let heard = scene.heard();
            assert!(matches!(heard[..], [Command::Error(_), Command::CloseConsumer(_)]), "{heard:?}");
        }
    }
}

#[test]
fn a_seek_of_javas_reader_of_several_topics_is_followed_by_quiet_although_it_crosses_an_unload() {
    let request = || Subscribe { subscription: "multiTopicsReader-0123456789".into(), ..reader() };
    let mut scene = Scene::new("Pulsar-Java-v4.2.4");
    scene.ask(CloseConsumer::default());
    scene.ask(request());
    scene.unload();
    assert!(matches!(scene.ask(seek_to(scene.ids[1]))[..], [Command::Success(_)]));
    scene.ask(request());
    assert_eq!(scene.ask(Flow { consumer_id: 0, permits: 10 }), []);
}

#[test]
fn a_seek_that_waits_for_java_to_come_to_rest_goes_to_the_next_owner_as_it_was_asked() {
    let mut scene = Scene::new("Pulsar-Java-v4.2.4");
    scene.ask(Flow { consumer_id: 0, permits: 2 });
    assert_eq!(scene.ask(seek_to(scene.ids[1])), []);
    scene.lose_shard();
    assert_eq!(scene.heard(), []);
    let (_, request) = scene.relays_after_pong().remove(0);
    assert!(
        matches!(request.verb, Verb::Relay { request: Relayed::SeekId { id, .. }, .. } if id.entry == scene.ids[1].entry)
    );
}

#[test]
fn a_seek_of_gos_that_crosses_its_eviction_goes_to_the_next_owner() {
    let mut scene = Scene::new("Pulsar-Go-v0.21.0");
    scene.lose_shard();
    assert!(matches!(scene.ask(seek_to(scene.ids[1]))[..], [Command::CloseConsumer(_)]));
    let (id, request) = scene.relays_after_pong().remove(0);
    assert!(matches!(request.verb, Verb::Relay { attached_under: Some(Epoch(1)), .. }), "{request:?}");
    scene.tell(lane::Input::Relayed(id, Outcome::Done));
    assert!(matches!(scene.heard()[..], [Command::Success(_)]));
}

#[test]
#[should_panic(expected = "the seek has failed")]
fn known_issue_a_seek_that_crosses_a_takeover_succeeds() {
    let mut scene = Scene::new("");
    scene.lose_shard();
    let heard = scene.ask(seek_to(scene.ids[1]));
    assert!(!heard.iter().any(|command| matches!(command, Command::Error(_))), "the seek has failed");
}

#[test]
#[should_panic(expected = "the seek has failed")]
fn known_issue_a_seek_of_javas_that_crosses_a_planned_move_succeeds() {
    let mut scene = Scene::new("Pulsar-Java-v4.2.4");
    scene.rewrite(|change| {
        let Change::Broker(name, Some(record)) = change else { return None };
        Some(Change::Broker(name, Some(BrokerRecord { leaving: true, ..record })))
    });
    scene.lose_shard();
    assert!(matches!(scene.heard()[..], [Command::CloseConsumer(_)]));
    // Its client has sent the seek before it reads that.
    let heard = scene.ask(seek_to(scene.ids[1]));
    assert!(!heard.iter().any(|command| matches!(command, Command::Error(_))), "the seek has failed");
}

#[test]
fn what_pulsar_rs_acks_before_it_hears_of_an_unload_does_not_come_again() {
    let mut scene = Scene::with("pulsar-rs-v6.9.1", reader_with_a_drawn_name());
    scene.ask(Flow { consumer_id: 0, permits: 10 });
    scene.unload();
    scene.ask(Ack { ids: vec![AckId::new(scene.ids[0].ledger, scene.ids[0].entry)], ..Ack::default() });
    assert_eq!(scene.read_again(), scene.ids[1..]);
}

/// Whether an unload evicts a consumer that has granted these permits.
fn is_unloaded(version: &str, permits: &[u32]) -> bool {
    let mut scene = Scene::new(version);
    scene.ask(CloseConsumer::default());
    let consumer = Subscribe { subscription: "billing".into(), durable: None, ..reader() };
    scene.ask(consumer);
    for &permits in permits {
        let ids = scene.ask(Flow { consumer_id: 0, permits }).into_iter().filter_map(id_of);
        let ids = ids.map(|id| AckId::new(id.ledger, id.entry)).collect();
        scene.ask(Ack { ids, ..Ack::default() });
    }
    let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb: Verb::Unload };
    scene.tell(lane::Input::Admin(RequestId(0), request));
    scene.heard().iter().any(|command| matches!(command, Command::CloseConsumer(_)))
}

#[test]
fn an_unload_spares_javas_consumer_that_waits_without_a_queue() {
    assert!(!is_unloaded("Pulsar-Java-v4.2.4", &[1; 4]));
    assert!(is_unloaded("Pulsar-Java-v4.2.4", &[4]));
}

/// A reader of pulsar-rs that has been sent two messages, and has acked none.
fn with_a_queue() -> Scene {
    let mut scene = Scene::new("pulsar-rs-v6.9.1");
    scene.ask(Flow { consumer_id: 0, permits: 2 });
    scene
}

#[test]
fn what_pulsar_rs_has_queued_at_an_unload_does_not_come_again() {
    let mut scene = Scene::with("pulsar-rs-v6.9.1", reader_with_a_drawn_name());
    scene.ask(Flow { consumer_id: 0, permits: 2 });
    scene.unload();
    assert!(matches!(scene.answer_eviction()[..], [Command::Success(_)]));
    assert_eq!(scene.read_again(), scene.ids[2..]);
}

/// It closes by itself when a request has timed out, and drops what arrives after that.
#[test]
fn a_close_of_pulsar_rs_that_crosses_its_eviction_says_nothing_of_its_queue() {
    let mut scene = with_a_queue();
    scene.unload();
    scene.ask(CloseConsumer::default());
    scene.ask(Command::Pong);
    assert_eq!(scene.read_again(), scene.ids);

    let mut scene = with_a_queue();
    scene.lose_shard();
    scene.ask(CloseConsumer::default());
    assert_eq!(scene.rig.server.lane.relays().count(), 0);
}

/// The application has fixed the consumer's ID and both names, so it sends the very bytes of a reader that reconnects.
#[test]
fn a_reader_of_pulsar_rs_that_is_made_anew_begins_at_its_start() {
    let mut scene = with_a_queue();
    let ids = scene.ids[..2].iter().map(|id| AckId::new(id.ledger, id.entry)).collect();
    scene.ask(Ack { ids, ..Ack::default() });
    scene.ask(CloseConsumer::default());
    assert_eq!(scene.read_again(), scene.ids, "the new reader misses what the old one has read");
}

/// The same, but its application closes it just after its client has read the eviction.
#[test]
fn a_reader_of_pulsar_rs_that_is_made_anew_at_an_unload_begins_at_its_start() {
    for acked in 0..=2 {
        let mut scene = with_a_queue();
        let ids = scene.ids[..acked].iter().map(|id| AckId::new(id.ledger, id.entry)).collect();
        scene.ask(Ack { ids, ..Ack::default() });
        scene.unload();
        scene.answer_eviction();
        assert_eq!(scene.read_again(), scene.ids, "the old reader had acked {acked}");
    }
}

#[test]
fn the_next_owner_hears_what_pulsar_rs_has_queued_before_that_attaches_again() {
    let mut scene = with_a_queue();
    scene.lose_shard();
    assert!(matches!(scene.answer_eviction()[..], [Command::CloseConsumer(_)]));
    let (id, request) = scene.rig.server.lane.relays().next().unwrap();
    assert!(
        matches!(request.verb, Verb::Relay { request: Relayed::Queued(last), .. } if last.entry == scene.ids[1].entry)
    );
    scene.tell(lane::Input::Relayed(id, Outcome::NotNow));
    assert!(matches!(scene.heard()[..], [Command::Success(_)]));
}

#[test]
fn a_stopping_broker_has_a_reason_to_wait_until_the_queue_of_pulsar_rs_is_reported() {
    let awaited = |scene: &Scene| scene.rig.server.lane.stats().unreported_queues;
    let mut scene = with_a_queue();
    assert_eq!(awaited(&scene), 0);
    scene.lose_shard();
    assert_eq!(awaited(&scene), 1, "it has yet to answer");
    scene.answer_eviction();
    assert_eq!(awaited(&scene), 1, "the next owner has yet to hear");
    let (id, _) = scene.rig.server.lane.relays().next().unwrap();
    scene.tell(lane::Input::Relayed(id, Outcome::Done));
    assert_eq!(awaited(&scene), 0);
}

/// The old owner can no longer save those acks, and the reader names no place when it attaches again.
#[test]
fn the_next_owner_hears_what_pulsar_rs_has_acked_just_before_a_move() {
    let mut scene = with_a_queue();
    let ids = scene.ids[..2].iter().map(|id| AckId::new(id.ledger, id.entry)).collect();
    scene.ask(Ack { ids, ..Ack::default() });
    scene.lose_shard();
    assert!(matches!(scene.answer_eviction()[..], [Command::CloseConsumer(_), ..]));
    let (_, request) =
        scene.rig.server.lane.relays().next().expect("the next owner is told what it has read");
    assert!(
        matches!(request.verb, Verb::Relay { request: Relayed::Queued(last), .. } if last.entry == scene.ids[1].entry)
    );
}

#[test]
fn what_pulsar_rs_gives_back_comes_again_although_it_was_queued() {
    for moment in 0..3 {
        let mut scene = with_a_queue();
        let give_back = |scene: &mut Scene, now| {
            let ids = vec![scene.ids[0]];
            if now == moment { scene.ask(Redeliver { ids, ..Redeliver::default() }) } else { Vec::new() }
        };
        give_back(&mut scene, 0);
        scene.unload();
        give_back(&mut scene, 1);
        scene.answer_eviction();
        let mut read = scene.read_again();
        read.extend(give_back(&mut scene, 2).into_iter().filter_map(id_of));
        assert!(read.ends_with(&scene.ids), "{moment}: {read:?}");
    }
}

#[test]
fn a_seek_of_pulsar_rs_is_not_undone_by_what_it_had_queued() {
    let mut scene = with_a_queue();
    scene.ask(seek_to(scene.ids[0]));
    scene.ask(CloseConsumer::default());
    scene.ask(reader());
    scene.unload();
    assert_eq!(scene.read_again(), scene.ids);
}
