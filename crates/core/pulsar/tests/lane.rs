//! What only a whole lane can get wrong.

use std::ops::RangeInclusive;

use lane::{ClientId, LaneConfig, LinkId, Peers, Server, Tuning};
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::protocol::{Reply, Request, Status, Welcome};
use ledger::{
    BrokerRecord, ClusterId, ClusterSettings, DiskId, Incarnation, Now, Owner, Replication, Seat,
    StorageRecord, StorageState,
};
use message::Body;
use pulsar::{Clients, Input, Pulsar};
use pulsar_wire::{
    CloseConsumer, CloseProducer, Command, Connect, Lookup, PartitionedMetadata, Producer, Subscribe,
};
use records::Change;
use records::catalogue::{Answer, Question};

#[derive(Default)]
struct Port {
    link: Option<LinkId>,
    claims: Vec<MetaId>,
    limit_checks: Vec<MetaId>,
    questions: Vec<MetaId>,
    answers: usize,
    /// The clients that have been sent anything.
    answered: Vec<ClientId>,
    sent: Vec<Command>,
}

impl Clients for Port {
    fn send(&mut self, client: ClientId, command: &Command, _: Option<&Body>) {
        self.answers += 1;
        self.answered.push(client);
        self.sent.push(command.clone());
    }

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }

    fn close(&mut self, _: ClientId) {}
}

impl Peers for Port {
    fn connect(&mut self, link: LinkId, _: &str) {
        self.link = Some(link);
    }

    fn request(&mut self, _: LinkId, _: Request) {}

    fn disconnect(&mut self, _: LinkId) {}

    fn meta(&mut self, id: MetaId, request: MetaRequest) {
        if let MetaRequest::CheckLimits(_) = request {
            self.limit_checks.push(id);
        }
        if let MetaRequest::Swap(_) = request {
            self.claims.push(id);
        }
    }

    fn catalogue(&mut self, id: MetaId, _: Question) {
        self.questions.push(id);
    }
}

fn batch(server: &mut Server<Pulsar>, port: &mut Port, inputs: impl IntoIterator<Item = Input>) {
    inputs.into_iter().for_each(|input| server.handle(Now::default(), input, port));
    server.flush(Now::default(), port);
}

/// A lane that is in a position to claim the cluster's only shard.
fn server(port: &mut Port) -> Server<Pulsar> {
    let (incarnation, disk) = (Incarnation(1), DiskId(1));
    let settings =
        ClusterSettings { id: ClusterId(1), shards: 1, replication: Replication::new(1, 1, 1).unwrap() };
    let me = Owner { name: "me".into(), incarnation };
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 32 << 20;
    let mut server = Pulsar::alone(
        LaneConfig { me, lane: 0, settings, tuning, seed: 0, secret: [0; 32] },
        None,
        Now::default(),
    );

    let broker = BrokerRecord {
        incarnation,
        host: "me".into(),
        port: 1,
        lanes: 1,
        http_port: 0,
        leaving: false,
        build: "".into(),
        rack: None,
    };
    let state = StorageState::Active;
    let standing = ledger::Standing { is_member: true, ..Default::default() };
    let storage = StorageRecord {
        address: "a".into(),
        http_port: 0,
        disk,
        incarnation,
        rack: None,
        state,
        standing,
        pledge: Default::default(),
    };
    let changes = [
        Change::Broker("me".into(), Some(broker)),
        Change::Storage("a".into(), Some(storage)),
        Change::RollCall(ledger::roll_call::RollCall { is_over: true, ..Default::default() }),
        Change::Following(true),
    ];
    batch(&mut server, port, changes.map(lane::Input::Change).map(Input::Cluster));

    let welcome = Welcome { seat: Seat { node: "a".into(), disk, incarnation }, status: Status::default() };
    let link = port.link.expect("a lane connects to every storage node");
    batch(&mut server, port, [Input::Cluster(lane::Input::Storage(link, Reply::Welcome(welcome)))]);
    server
}

#[test]
fn a_shard_that_is_lost_and_claimed_again_in_one_batch_is_flushed_once() {
    let port = &mut Port::default();
    let server = &mut server(port);
    let client = ClientId(1);
    let attach = || Input::Client(client, Producer { topic: "t".into(), ..Default::default() }.into());
    batch(
        server,
        port,
        [Input::ClientOpened(client), Input::Client(client, Connect::default().into()), attach()],
    );

    let claim = port.claims[0];
    batch(server, port, [Input::Cluster(lane::Input::Meta(claim, MetaReply::Unknown)), attach()]);
    assert_eq!(port.claims.len(), 2);
}

fn change(change: Change) -> Input {
    Input::Cluster(lane::Input::Change(change))
}

fn roll_call(is_over: bool) -> Input {
    change(Change::RollCall(ledger::roll_call::RollCall { is_over, ..Default::default() }))
}

/// A lane in a roll call, which has been asked for the first producer on its shard.
fn server_with_an_early_client(port: &mut Port) -> Server<Pulsar> {
    let (mut server, client) = (server(port), ClientId(1));
    let connect = Input::Client(client, Connect::default().into());
    batch(&mut server, port, [roll_call(false), Input::ClientOpened(client), connect]);
    port.sent.clear();
    let attach = Producer { topic: "t".into(), request_id: 5, ..Default::default() };
    batch(&mut server, port, [Input::Client(client, attach.into())]);
    server.lane.check_invariants();
    assert!(port.sent.is_empty() && port.claims.is_empty(), "{:?}", port.sent);
    server
}

#[test]
fn the_first_attach_to_a_shard_waits_for_a_roll_call_and_then_has_the_shard_claimed() {
    let port = &mut Port::default();
    let server = &mut server_with_an_early_client(port);
    batch(server, port, [roll_call(true)]);
    assert!(port.sent.is_empty(), "{:?}", port.sent);
    let claim = port.claims[0];
    batch(server, port, [Input::Cluster(lane::Input::Meta(claim, MetaReply::Unknown))]);
    assert!(matches!(&port.sent[..], [Command::Error(it)] if it.request_id == 5), "{:?}", port.sent);
}

#[test]
fn a_doubted_lane_pings_and_hears_only_the_clients_that_have_attached() {
    let port = &mut Port::default();
    let server = &mut server_with_an_early_client(port);
    let (attached, stranger) = (ClientId(1), ClientId(2));
    batch(server, port, [Input::ClientOpened(stranger), Input::Client(stranger, Connect::default().into())]);
    port.sent.clear();
    batch(server, port, [Input::Cluster(lane::Input::Doubted)]);
    assert_eq!(port.sent, [Command::Ping]);
    let later = Now { time: ledger::Time(200_000), ..Now::default() };
    for (client, is_heard) in [(stranger, false), (attached, true)] {
        server.handle(later, Input::Client(client, Command::Pong.into()), port);
        assert_eq!(server.lane.stats().client_heard.unwrap().is_zero(), is_heard);
    }
}

#[test]
fn an_attach_that_waits_for_a_roll_call_ends_with_its_close_its_time_or_the_store() {
    let close = Input::Client(ClientId(1), CloseProducer::default().into());
    for (input, seconds) in [(Some(close), 0), (None, 21), (Some(change(Change::Following(false))), 0)] {
        let port = &mut Port::default();
        let server = &mut server_with_an_early_client(port);
        batch(server, port, input);
        for tick in 0..4 * seconds {
            server.flush(Now { time: ledger::Time(tick * 250_000), ..Now::default() }, port);
        }
        server.lane.check_invariants();
        assert!(matches!(&port.sent[0], Command::Error(it) if it.request_id == 5), "{:?}", port.sent);
    }
}

#[test]
fn a_waiting_attach_of_the_devices_client_does_not_outlive_its_close() {
    let (port, client) = (&mut Port::default(), ClientId::DEVICES);
    let server = &mut server(port);
    let attach = Producer { topic: "t".into(), ..Default::default() };
    let commands = [Connect::default().into(), attach.into()].map(|command| Input::Client(client, command));
    batch(server, port, [roll_call(false), Input::ClientOpened(client)].into_iter().chain(commands));
    batch(server, port, [Input::ClientClosed(client), Input::ClientOpened(client)]);
    server.lane.check_invariants();
}

/// An answer from memory would call a new topic plain, even where its namespace makes topics partitioned.
#[test]
fn a_burst_of_questions_from_every_producer_goes_to_the_catalogue_and_none_is_guessed() {
    const PRODUCERS: usize = 129_000;
    let port = &mut Port::default();
    let server = &mut server(port);
    let client = ClientId(1);
    batch(server, port, [Input::ClientOpened(client), Input::Client(client, Connect::default().into())]);
    port.answers = 0;
    let topic = "persistent://harbormesh/shipments/container-0123456".into();
    let question = PartitionedMetadata { topic, ..Default::default() };
    batch(server, port, (0..PRODUCERS).map(|_| Input::Client(client, question.clone().into())));
    assert_eq!((port.questions.len(), port.answers), (PRODUCERS, 0));
    let answer = |id| Input::Cluster(lane::Input::Catalogue(id, Some(Answer::Partitions(0))));
    let answers: Vec<_> = port.questions.drain(..).map(answer).collect();
    batch(server, port, answers);
    assert_eq!(port.answers, PRODUCERS);
}

#[test]
fn questions_about_partitions_do_not_wait_for_a_store_that_has_gone() {
    let port = &mut Port::default();
    let server = &mut server(port);
    let client = ClientId(1);
    let question = PartitionedMetadata { topic: "t".into(), ..Default::default() };
    batch(server, port, [Input::ClientOpened(client), Input::Client(client, Connect::default().into())]);
    port.answers = 0;
    batch(server, port, [Input::Client(client, question.into())]);
    batch(server, port, [Input::Cluster(lane::Input::Change(Change::Following(false)))]);
    assert_eq!(port.answers, 1);
    let late = lane::Input::Catalogue(port.questions[0], None);
    batch(server, port, [Input::Cluster(late)]);
    assert_eq!(port.answers, 1);
}

/// Go's client takes a count that falls for that of a new topic, and leaves its consumers and producers behind.
#[test]
fn no_client_is_told_partitions_from_memory_by_a_lane_that_may_have_missed_a_growth() {
    let port = &mut Port::default();
    let server = &mut server(port);
    let (go, other) = (ClientId(1), ClientId(2));
    for (client, version) in [(go, "Pulsar-Go-v0.21.0"), (other, "Pulsar-Java-v4.2.4")] {
        let connect = Connect { client_version: version.into(), protocol_version: 20, ..Default::default() };
        batch(server, port, [Input::ClientOpened(client), Input::Client(client, connect.into())]);
    }
    batch(server, port, [change(Change::Partitions("public/default/t".into(), Some(3)))]);
    let check = port.limit_checks.pop();
    let word = check.map(|id| Input::Cluster(lane::Input::Meta(id, MetaReply::Limits(Default::default()))));
    batch(server, port, word.into_iter().chain([change(Change::Following(false))]));

    let mut count = |client, topic: &str, now| {
        let question = PartitionedMetadata { topic: topic.into(), ..Default::default() };
        port.sent.clear();
        server.handle(now, Input::Client(client, question.into()), port);
        server.flush(now, port);
        match &port.sent[..] {
            [Command::PartitionedMetadataResponse(answer)] => {
                answer.error.is_none().then_some(answer.partitions)
            }
            [Command::Error(_)] => None,
            sent => panic!("{sent:?}"),
        }
    };
    assert_eq!(count(go, "t", Now::default()), Some(3), "it has just been told that it has missed nothing");
    let later = Now { wall: ledger::WallTime(60_000), ..Now::default() };
    assert_eq!(count(go, "t", later), None);
    assert_eq!(count(go, "plain", later), Some(0));
    assert_eq!(count(other, "t", later), None);
}

/// A lane that has been asked for a list of topics by a client of this version, while it `is_following` or not.
fn asked_for_a_list(port: &mut Port, version: &str, is_following: bool) -> Server<Pulsar> {
    let mut server = server(port);
    let client = ClientId(1);
    let connect = Connect { client_version: version.into(), protocol_version: 20, ..Default::default() };
    let list = pulsar_wire::GetTopicsOfNamespace { namespace: "public/default".into(), ..Default::default() };
    batch(&mut server, port, [Input::ClientOpened(client), Input::Client(client, connect.into())]);
    port.sent.clear();
    batch(&mut server, port, [change(Change::Following(is_following)), Input::Client(client, list.into())]);
    server
}

/// Flushes the lane ten times in each of these seconds, and then gives it `inputs`.
fn pass(
    server: &mut Server<Pulsar>,
    port: &mut Port,
    seconds: RangeInclusive<u64>,
    inputs: impl IntoIterator<Item = Input>,
) {
    let at = |tenth| Now {
        time: ledger::Time(tenth * 100_000),
        wall: ledger::WallTime(tenth * 100),
        ..Now::default()
    };
    let last = seconds.end() * 10 + 9;
    (seconds.start() * 10..=last).for_each(|tenth| server.flush(at(tenth), port));
    let end = at(last);
    inputs.into_iter().for_each(|input| server.handle(end, input, port));
    server.flush(end, port);
    server.lane.check_invariants();
}

/// Java's client gives a refusal to the application that subscribes to a pattern.
#[test]
fn a_list_of_topics_outlasts_a_short_loss_of_the_store() {
    for is_following in [false, true] {
        let port = &mut Port::default();
        let server = &mut asked_for_a_list(port, "Pulsar-Java-v4.2.4", is_following);
        let reply = |id, answer| Input::Cluster(lane::Input::Catalogue(id, answer));
        let failure = port.questions.pop().map(|id| reply(id, None));
        batch(server, port, failure.into_iter().chain([change(Change::Following(false))]));
        pass(server, port, 0..=17, [change(Change::Following(true))]);
        assert_eq!(port.sent, [], "the list is refused");
        pass(server, port, 18..=18, []);
        let [id] = port.questions[..] else { panic!("{:?}", port.questions) };
        let list = records::catalogue::TopicList { names: Vec::new(), is_filtered: false };
        pass(server, port, 19..=19, [reply(id, Some(Answer::Topics(list)))]);
        assert!(matches!(port.sent[..], [Command::GetTopicsOfNamespaceResponse(_)]), "{:?}", port.sent);
    }
}

#[test]
fn a_list_of_topics_is_refused_before_its_client_times_out_and_at_once_if_that_can_ask_elsewhere() {
    for (version, seconds) in
        [("Pulsar-Java-v4.2.4", 21), ("Pulsar-Go-v0.21.0", 0), ("Pulsar-CPP-v4.1.0", 21)]
    {
        let port = &mut Port::default();
        let server = &mut asked_for_a_list(port, version, false);
        pass(server, port, 0..=seconds, []);
        assert!(matches!(port.sent[..], [Command::Error(_)]), "{version}: {:?}", port.sent);
    }
}

#[test]
fn a_list_of_topics_is_not_asked_for_again_once_its_client_has_gone() {
    for is_following in [false, true] {
        let port = &mut Port::default();
        let server = &mut asked_for_a_list(port, "Pulsar-Java-v4.2.4", is_following);
        let failure = port.questions.pop().map(|id| Input::Cluster(lane::Input::Catalogue(id, None)));
        batch(server, port, [Input::ClientClosed(ClientId(1))].into_iter().chain(failure));
        pass(server, port, 1..=1, [change(Change::Following(true))]);
        pass(server, port, 2..=3, []);
        assert!(port.questions.is_empty() && port.sent.is_empty());
    }
}

/// Whether Go is told a count by a lane that has just had its lease renewed, has heard these changes, and has lost the store.
fn tells_go_from_memory(changes: Vec<Change>) -> bool {
    let port = &mut Port::default();
    let server = &mut server(port);
    let go = ClientId(1);
    let connect =
        Connect { client_version: "Pulsar-Go-v0.21.0".into(), protocol_version: 20, ..Default::default() };
    batch(server, port, [Input::ClientOpened(go), Input::Client(go, connect.into())]);
    batch(server, port, changes.into_iter().map(change));
    let check = port.limit_checks.pop();
    let word = check.map(|id| Input::Cluster(lane::Input::Meta(id, MetaReply::Limits(Default::default()))));
    batch(server, port, word.into_iter().chain([change(Change::Following(false))]));
    port.sent.clear();
    let question = PartitionedMetadata { topic: "t".into(), ..Default::default() };
    server.handle(Now::default(), Input::Client(go, question.into()), port);
    server.flush(Now::default(), port);
    match &port.sent[..] {
        [Command::PartitionedMetadataResponse(_)] => true,
        [Command::Error(_)] => false,
        sent => panic!("{sent:?}"),
    }
}

#[test]
fn go_is_told_no_partitions_from_memory_between_the_start_of_a_growth_and_its_new_count() {
    let has = |count| Change::Partitions("public/default/t".into(), Some(count));
    let grows = |topic: &str, to| Change::Growing(format!("public/default/{topic}").into(), Some(to));
    assert!(!tells_go_from_memory(vec![has(3), grows("t", 4)]));
    assert!(!tells_go_from_memory(vec![has(3), grows("t", 6), has(4)]));
    assert!(tells_go_from_memory(vec![has(3), grows("t", 4), has(4)]));
    assert!(tells_go_from_memory(vec![has(3), grows("other", 4)]));
}

#[test]
fn one_namespaces_held_requests_leave_room_for_anothers() {
    let attach =
        |topic: &str, producer_id| Producer { topic: topic.into(), producer_id, ..Default::default() }.into();
    let look_up =
        |topic: &str, request_id| Lookup { topic: topic.into(), request_id, ..Default::default() }.into();
    let requests: [fn(&str, u64) -> Command; 2] = [attach, look_up];
    for request in requests {
        let port = &mut Port::default();
        let server = &mut server(port);
        let (flooder, neighbour) = (ClientId(1), ClientId(2));
        let ask = |client, topic, id| Input::Client(client, request(topic, id).into());
        for client in [flooder, neighbour] {
            batch(
                server,
                port,
                [Input::ClientOpened(client), Input::Client(client, Connect::default().into())],
            );
        }
        // The shard is being claimed, and the store is out of reach, so both kinds of request are held.
        batch(server, port, [Input::Client(flooder, attach("t", u64::MAX).into())]);
        batch(server, port, [Input::Cluster(lane::Input::Change(Change::Following(false)))]);
        port.answered.clear();

        batch(server, port, (0..200_000).map(|id| ask(flooder, "persistent://flood/ns/t", id)));
        batch(server, port, (0..1000).map(|id| ask(neighbour, "persistent://neighbour/ns/t", id)));
        assert!(port.answered.contains(&flooder), "nothing was refused");
        assert!(!port.answered.contains(&neighbour), "the neighbour was refused");
        assert!(server.lane.stats().budgets.elastic_bytes <= 64 << 20);
    }
}

/// A driver may give a closed connection's slot to a new one before it has reported the close.
#[test]
fn a_new_connection_in_a_closed_ones_slot_inherits_nothing_and_outlives_the_late_report() {
    let port = &mut Port::default();
    let server = &mut server(port);
    let (old, new) = (ClientId(1), ClientId(1 + (1 << 24)));
    let connect = |client| [Input::ClientOpened(client), Input::Client(client, Connect::default().into())];
    batch(server, port, connect(old));
    batch(server, port, connect(new));
    batch(server, port, [Input::Client(old, Command::Ping.into()), Input::ClientClosed(old)]);
    batch(server, port, [Input::Client(new, Command::Ping.into())]);
    assert_eq!(port.answered, [old, new, new]);
    assert_eq!(server.lane.stats().clients, 1);
}

#[test]
fn only_a_client_that_needs_it_has_its_consumer_closed_before_it_is_told_to_try_again() {
    for (version, needs_it) in [
        ("Pulsar-CPP-v4.1.0", true),
        ("Pulsar-CPP-v4.2.0-node-client", true),
        ("Pulsar-CPP-v4.0.1", true),
        ("Pulsar-CPP-v4.0.0", false),
        ("Pulsar-Java-v4.2.4", false),
        ("Pulsar-Go-v0.21.0", false),
        ("pulsar-rs-v6.9.1", false),
    ] {
        let port = &mut Port::default();
        let server = &mut server(port);
        let client = ClientId(1);
        let connect = Connect { client_version: version.into(), ..Default::default() };
        batch(server, port, [Input::ClientOpened(client), Input::Client(client, connect.into())]);
        let subscribe = |consumer_id, request_id| {
            let (topic, subscription) = ("t".into(), "s".into());
            Subscribe { topic, subscription, consumer_id, request_id, ..Default::default() }.into()
        };
        // The shard is being claimed, so all wait. One subscribe is repeated, and another is closed.
        let commands: [Command; 5] = [
            subscribe(7, 1),
            subscribe(7, 2),
            subscribe(8, 3),
            CloseConsumer { consumer_id: 8, request_id: 4, ..Default::default() }.into(),
            Producer { topic: "t".into(), producer_id: 7, request_id: 5, ..Default::default() }.into(),
        ];
        batch(server, port, commands.map(|command| Input::Client(client, command.into())));
        assert!(!port.sent.iter().any(|command| matches!(command, Command::CloseConsumer(_))), "{version}");

        port.sent.clear();
        let claim = port.claims[0];
        batch(server, port, [Input::Cluster(lane::Input::Meta(claim, MetaReply::Unknown))]);
        if needs_it {
            let Command::CloseConsumer(close) = port.sent.remove(0) else {
                panic!("{version} was not closed")
            };
            assert_eq!((close.consumer_id, close.assigned_broker_url.as_deref()), (7, Some("pulsar://me:1")));
        }
        assert!(
            matches!(port.sent[..], [Command::Error(_), Command::Error(_)]),
            "{version}: {:?}",
            port.sent
        );
    }
}

#[test]
fn a_producer_of_go_s_client_before_0_17_is_refused_and_told_what_to_use() {
    for (version, is_refused) in [
        ("Pulsar Go v0.11.0", true),
        ("Pulsar Go version unknown", true),
        ("Pulsar-Go-v0.16.0-billing", true),
        ("Pulsar-Go-v0.17.0", false),
        ("Pulsar Go v0.21.0", false),
        ("Pulsar-Go-version-unknown", false),
    ] {
        let port = &mut Port::default();
        let server = &mut server(port);
        let client = ClientId(1);
        let connect = Connect { client_version: version.into(), ..Default::default() };
        batch(server, port, [Input::ClientOpened(client), Input::Client(client, connect.into())]);
        port.sent.clear();
        let commands: [Command; 2] = [
            Subscribe { topic: "t".into(), subscription: "s".into(), ..Default::default() }.into(),
            Producer { topic: "t".into(), request_id: 5, ..Default::default() }.into(),
        ];
        batch(server, port, commands.map(|command| Input::Client(client, command.into())));
        let names_it = |it: &Command| matches!(it, Command::Error(it) if it.request_id == 5 && it.message.contains("0.17"));
        assert!(port.sent.iter().all(names_it), "{version}: {:?}", port.sent);
        assert_eq!(port.sent.len(), usize::from(is_refused), "{version}");
    }
}

#[test]
fn a_connection_is_closed_if_the_close_before_a_refusal_could_hit_the_next_subscribe() {
    for has_crossed in [true, false] {
        let port = &mut Port::default();
        let server = &mut server(port);
        let client = ClientId(1);
        let connect = Connect { client_version: "Pulsar-CPP-v4.1.0".into(), ..Default::default() };
        let subscribe = || {
            let subscribe = Subscribe { topic: "t".into(), subscription: "s".into(), ..Default::default() };
            Input::Client(client, subscribe.into())
        };
        batch(
            server,
            port,
            [Input::ClientOpened(client), Input::Client(client, connect.into()), subscribe()],
        );
        let claim = port.claims[0];
        batch(server, port, [Input::Cluster(lane::Input::Meta(claim, MetaReply::Unknown))]);

        // A client that has read the refusal subscribes again. One whose subscribe has timed out closes it first.
        batch(server, port, (!has_crossed).then(subscribe));
        batch(server, port, [Input::Client(client, CloseConsumer::default().into())]);
        assert_eq!(server.lane.stats().clients, usize::from(!has_crossed));
    }
}

#[test]
fn an_idle_lane_renews_its_limits_in_time_however_rare_its_heartbeats() {
    let port = &mut Port::default();
    let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Replication::default() };
    let me = Owner { name: "me".into(), incarnation: Incarnation(1) };
    let mut tuning = Tuning::default();
    tuning.timeouts.failover_millis = 100_000.try_into().unwrap();
    let config = LaneConfig { me, lane: 0, settings, tuning, seed: 0, secret: [0; 32] };
    let server = &mut Pulsar::alone(config, None, Now::default());
    let changes = [Change::LimitsChanged(ledger::Revision(1)), Change::Following(true)];
    batch(server, port, changes.map(lane::Input::Change).map(Input::Cluster));
    let answer = lane::Input::Meta(port.limit_checks[0], MetaReply::Limits(Default::default()));
    batch(server, port, [Input::Cluster(answer)]);
    assert!(server.lane.deadline() < ledger::Time(0) + records::LIMITS_LEASE);
}

#[test]
fn a_lane_claims_no_shard_until_its_broker_has_the_time() {
    let port = &mut Port::default();
    let server = &mut server_with_an_early_client(port);
    let has_time = |has_time| Input::Cluster(lane::Input::HasTime(has_time));
    batch(server, port, [has_time(false), roll_call(true)]);
    assert!(port.sent.is_empty() && port.claims.is_empty(), "{:?}", port.sent);
    batch(server, port, [has_time(true)]);
    assert_eq!(port.claims.len(), 1);
}
