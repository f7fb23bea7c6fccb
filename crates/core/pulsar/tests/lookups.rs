//! Where several lanes send one client, when their views of the metadata store are stale and differ.

use std::time::Duration;

use lane::{ClientId, LaneConfig, LinkId, Peers, Server, Tuning};
use ledger::meta::{BusyTopics, MetaId, MetaRequest, Move};
use ledger::protocol::{Reply, Request, Status, Welcome};
use ledger::roll_call::RollCall;
use ledger::{
    BrokerRecord, ClusterId, ClusterSettings, DiskId, Epoch, GenerationId, Incarnation, Now, OpenGeneration,
    Owner, Replication, Revision, Seat, ShardId, ShardRecord, Standing, StorageRecord, StorageState, SwapId,
    Tenure, Versioned,
};
use message::Body;
use pulsar::{Clients, Input, Pulsar};
use pulsar_wire::{CloseProducer, Command, Connect, HTTP_RELAY, Lookup, LookupOutcome, Producer};
use records::Change;
use records::catalogue::Question;
use topics::admin::{Outcome, Request as Asked, Verb};

const BROKERS: [&str; 4] = ["a", "b", "c", "d"];
const CLIENT: ClientId = ClientId(1);
const RUN: Incarnation = Incarnation(1);

#[derive(Default)]
struct Port {
    link: Option<LinkId>,
    has_claimed: bool,
    sent: Vec<Command>,
}

impl Clients for Port {
    fn send(&mut self, _: ClientId, command: &Command, _: Option<&Body>) {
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

    fn meta(&mut self, _: MetaId, request: MetaRequest) {
        self.has_claimed |= matches!(request, MetaRequest::Swap(_));
    }

    fn catalogue(&mut self, _: MetaId, _: Question) {}
}

struct Broker {
    name: &'static str,
    server: Server<Pulsar>,
    port: Port,
    now: Now,
}

impl Broker {
    /// A broker without storage, which has last heard that `owner` has the only shard. An empty name is nobody's.
    fn new(name: &'static str, owner: &str) -> Self {
        let replication = Replication::new(1, 1, 1).unwrap();
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication };
        let me = Owner { name: name.into(), incarnation: RUN };
        let config =
            LaneConfig { me, lane: 0, settings, tuning: Tuning::default(), seed: 0, secret: [0; 32] };
        let now = Now::default();
        let mut broker = Self { name, server: Pulsar::alone(config, None, now), port: Port::default(), now };
        for name in BROKERS {
            let (host, build) = (name.into(), "".into());
            let record = BrokerRecord {
                incarnation: RUN,
                host,
                port: 1,
                lanes: 1,
                http_port: 0,
                leaving: false,
                build,
                rack: None,
            };
            broker.hear(Change::Broker(name.into(), Some(record)));
        }
        let value = ShardRecord {
            epoch: Epoch(1),
            owner: Owner { name: owner.into(), incarnation: RUN },
            open: Some(OpenGeneration {
                id: GenerationId(1),
                tenure: Tenure(1),
                seats: [None].into(),
                ..Default::default()
            }),
            written_by: SwapId::default(),
            fork: None,
            given_up_below: GenerationId::default(),
            predecessor: None,
        };
        if !owner.is_empty() {
            broker.hear(Change::Shard(ShardId(0), Versioned { value, revision: Revision(1) }));
        }
        broker.feed(Input::ClientOpened(CLIENT));
        broker.feed(Input::Client(CLIENT, Connect::default().into()));
        broker
    }

    fn feed(&mut self, input: Input) {
        self.server.handle(self.now, input, &mut self.port);
        self.server.flush(self.now, &mut self.port);
    }

    fn hear(&mut self, change: Change) {
        self.feed(Input::Cluster(lane::Input::Change(change)));
    }

    fn wait(&mut self, seconds: u64) {
        for _ in 0..4 * seconds {
            self.now.time = self.now.time + Duration::from_millis(250);
            self.server.flush(self.now, &mut self.port);
        }
    }

    /// The balancer moves the shard here, and the store is lost before it has answered the claim.
    fn claim_in_vain(&mut self) {
        let (disk, state) = (DiskId(1), StorageState::Active);
        let standing = Standing { is_member: true, ..Default::default() };
        let record = StorageRecord {
            address: "s".into(),
            http_port: 0,
            disk,
            incarnation: RUN,
            rack: None,
            state,
            pledge: Default::default(),
            standing,
        };
        self.hear(Change::Storage("s".into(), Some(record)));
        let seat = Seat { node: "s".into(), disk, incarnation: RUN };
        let welcome = Reply::Welcome(Welcome { seat, status: Status::default() });
        self.feed(Input::Cluster(lane::Input::Storage(self.port.link.unwrap(), welcome)));
        self.hear(Change::RollCall(RollCall { is_over: true, ..Default::default() }));
        self.hear(Change::Following(true));
        self.hear(Change::Moves(vec![Move { shard: ShardId(0), epoch: Epoch(1), to: self.name.into() }]));
        self.wait(1);
        assert!(self.port.has_claimed);
        self.hear(Change::Following(false));
    }
}

/// Follows redirects as a stock client does. Returns where it is told to attach, or `None` if its lookup is held.
fn look_up(brokers: &mut [Broker], first: &str) -> Option<String> {
    let (mut at, mut authoritative) = (first.to_owned(), false);
    for _ in 0..20 {
        let broker = brokers.iter_mut().find(|broker| broker.name == at).unwrap();
        broker.port.sent.clear();
        let lookup = Lookup { topic: "t".into(), authoritative, ..Default::default() };
        broker.feed(Input::Client(CLIENT, lookup.into()));
        let Command::LookupResponse(answer) = broker.port.sent.pop()? else { panic!("it is no answer") };
        at = answer.broker_url().trim_start_matches("pulsar://").trim_end_matches(":1").to_owned();
        authoritative = answer.authoritative;
        if answer.outcome() == LookupOutcome::Connect {
            return Some(at);
        }
    }
    panic!("the redirects go in a circle");
}

fn pairs() -> impl Iterator<Item = (&'static str, &'static str)> {
    BROKERS.into_iter().flat_map(|one| BROKERS.map(|other| (one, other))).filter(|(one, other)| one != other)
}

#[test]
fn a_lookup_finds_the_only_broker_that_knows_of_a_takeover() {
    for (old, informed) in pairs() {
        let new = BROKERS.into_iter().find(|name| ![old, informed].contains(name)).unwrap();
        let mut brokers = BROKERS.map(|name| Broker::new(name, if name == informed { new } else { old }));
        brokers.iter_mut().find(|broker| broker.name == informed).unwrap().hear(Change::Following(true));
        for first in BROKERS {
            assert_eq!(look_up(&mut brokers, first).as_deref(), Some(new));
        }
    }
}

#[test]
fn a_lookup_finds_the_only_broker_that_knows_of_a_shards_first_owner() {
    for (owner, informed) in pairs() {
        let mut brokers = BROKERS.map(|name| Broker::new(name, if name == informed { owner } else { "" }));
        brokers.iter_mut().find(|broker| broker.name == informed).unwrap().hear(Change::Following(true));
        for first in BROKERS {
            assert_eq!(look_up(&mut brokers, first).as_deref(), Some(owner));
        }
    }
}

#[test]
fn a_lookup_is_held_if_no_broker_knows_who_serves() {
    for (old, new) in pairs() {
        let mut brokers = BROKERS.map(|name| Broker::new(name, if name == new { new } else { old }));
        for first in BROKERS {
            assert_eq!(look_up(&mut brokers, first), None);
        }
    }
}

#[test]
fn a_claimer_that_never_heard_of_its_success_makes_no_circle_with_the_old_owner() {
    for (old, new) in pairs() {
        let mut brokers = BROKERS.map(|name| Broker::new(name, if name == new { old } else { new }));
        brokers.iter_mut().find(|broker| broker.name == new).unwrap().claim_in_vain();
        for first in BROKERS {
            assert_eq!(look_up(&mut brokers, first), None);
        }
    }
}

#[test]
fn a_lane_reports_where_it_has_just_sent_a_client_and_whether_one_has_come_for_more_than_a_lookup() {
    let brokers = &mut [Broker::new("a", "b")];
    let referred_to = |broker: &Broker| broker.server.lane.stats().referred_to;
    brokers[0].hear(Change::Following(true));
    look_up(brokers, "a");
    assert_eq!(referred_to(&brokers[0]), ["b"]);
    brokers[0].wait(4);
    assert!(referred_to(&brokers[0]).is_empty());

    look_up(brokers, "a");
    let [broker] = brokers;
    assert_eq!(broker.server.lane.stats().client_heard, None);
    broker.feed(Input::Client(CLIENT, Producer { topic: "t".into(), ..Default::default() }.into()));
    broker.feed(Input::ClientClosed(CLIENT));
    broker.wait(1);
    assert_eq!(broker.server.lane.stats().client_heard, Some(Duration::from_secs(1)));
    assert!(referred_to(broker).is_empty());
}

#[test]
fn what_a_broker_passes_on_for_a_device_is_no_arrival() {
    let (mut broker, relay) = (Broker::new("a", "b"), ClientId(77));
    broker.feed(Input::ClientOpened(relay));
    let commands = [
        Connect { client_version: format!("{HTTP_RELAY}1.0"), ..Default::default() }.into(),
        Producer { topic: "t".into(), ..Default::default() }.into(),
        Command::Pong,
        CloseProducer::default().into(),
    ];
    for command in commands {
        broker.feed(Input::Client(relay, command.into()));
    }
    assert_eq!(broker.server.lane.stats().client_heard, None);
    broker.feed(Input::Client(CLIENT, CloseProducer::default().into()));
    assert_eq!(broker.server.lane.stats().client_heard, Some(Duration::ZERO));
}

#[test]
fn a_client_that_follows_a_redirect_has_arrived() {
    let mut broker = Broker::new("a", "b");
    let lookup = Lookup { topic: "t".into(), authoritative: true, ..Default::default() };
    broker.feed(Input::Client(CLIENT, lookup.into()));
    assert_eq!(broker.server.lane.stats().client_heard, Some(Duration::ZERO));
}

#[test]
fn java_must_ask_the_owner_itself_just_after_a_takeover() {
    let mut broker = Broker::new("a", "b");
    broker.hear(Change::Following(true));
    let java = ClientId(2);
    let connect =
        Connect { client_version: "Pulsar-Java-v4.2.4".into(), protocol_version: 21, ..Connect::default() };
    broker.feed(Input::ClientOpened(java));
    broker.feed(Input::Client(java, connect.into()));
    let outcome_for = |broker: &mut Broker, client| {
        broker.feed(Input::Client(client, Lookup { topic: "t".into(), ..Default::default() }.into()));
        let Some(Command::LookupResponse(answer)) = broker.port.sent.pop() else { panic!("it is held") };
        answer.outcome()
    };
    assert_eq!(outcome_for(&mut broker, java), LookupOutcome::Redirect);
    assert_eq!(outcome_for(&mut broker, CLIENT), LookupOutcome::Connect);
    broker.wait(4);
    assert_eq!(outcome_for(&mut broker, java), LookupOutcome::Connect);
}

#[test]
fn the_lane_asks_the_owner_for_a_java_client_that_came_through_a_door() {
    let mut broker = Broker::new("a", "b");
    broker.hear(Change::Following(true));
    let java = ClientId(2);
    let connect =
        Connect { client_version: "Pulsar-Java-v4.2.4".into(), protocol_version: 21, ..Connect::default() };
    broker.feed(Input::ClientOpened(java));
    broker.feed(Input::Client(java, connect.into()));
    broker.server.lane.client_came_through(java, RUN, [1; 16]);
    // The owner is not new, but a door may have crashed.
    broker.wait(5);
    broker.port.sent.clear();
    let answered = |broker: &mut Broker| -> Vec<u64> {
        let lookups = broker.port.sent.drain(..).filter_map(|command| match command {
            Command::LookupResponse(it) => Some(it),
            _ => None,
        });
        let sound = lookups
            .inspect(|it| assert!(it.outcome() == LookupOutcome::Connect && it.proxy_through_service_url));
        sound.map(|it| it.request_id).collect()
    };

    let outcomes = [Outcome::Done, Outcome::ClientsAwaited, Outcome::Interrupted];
    for (request_id, outcome) in (0..).zip(outcomes) {
        let lookup = Lookup { topic: format!("t{request_id}"), request_id, ..Default::default() };
        broker.feed(Input::Client(java, lookup.into()));
        assert!(answered(&mut broker).is_empty());
        let asked: Vec<_> = broker.server.lane.relays().collect();
        let [(id, Asked { verb: Verb::HoldsLookup(_), .. })] = asked[..] else { panic!("{asked:?}") };
        broker.feed(Input::Cluster(lane::Input::Relayed(id, outcome)));
        assert_eq!(answered(&mut broker), if request_id == 0 { vec![0] } else { Vec::new() });
    }
    broker.wait(3);
    assert!(answered(&mut broker).is_empty() && broker.server.lane.relays().count() == 2);
    broker.wait(2);
    assert_eq!(answered(&mut broker), [1, 2]);
}

#[test]
fn a_quiet_topic_of_a_large_shard_hears_of_a_new_owner_a_moment_after_the_busy_ones() {
    let hearing_of = |busy: &str| {
        let mut broker = Broker::new("a", "b");
        let hashes = vec![BusyTopics::hash_of(&format!("persistent://public/default/{busy}"))];
        broker.hear(Change::Following(true));
        broker.hear(Change::BusyTopics("c/0".into(), vec![BusyTopics { shard: ShardId(0), hashes }]));
        [broker]
    };
    assert_eq!(look_up(&mut hearing_of("t"), "a").as_deref(), Some("b"));

    let brokers = &mut hearing_of("another");
    assert_eq!(look_up(brokers, "a"), None);
    brokers[0].wait(1);
    assert!(
        matches!(&brokers[0].port.sent[..], [Command::LookupResponse(late)] if late.broker_url().contains("b:1"))
    );
    assert_eq!(look_up(brokers, "a").as_deref(), Some("b"));

    let brokers = &mut hearing_of("another");
    brokers[0].hear(Change::BusyTopics("c/0".into(), Vec::new()));
    assert_eq!(look_up(brokers, "a").as_deref(), Some("b"));
}

#[test]
fn gos_lookup_is_not_sent_on_through_a_door_unless_nothing_else_guards_it() {
    for (version, outcome) in
        [("v0.21.0", LookupOutcome::Connect), ("version-unknown", LookupOutcome::Redirect)]
    {
        let mut broker = Broker::new("a", "b");
        broker.hear(Change::Following(true));
        let (go, client_version) = (ClientId(2), format!("Pulsar-Go-{version}"));
        broker.feed(Input::ClientOpened(go));
        broker.feed(Input::Client(
            go,
            Connect { client_version, protocol_version: 20, ..Connect::default() }.into(),
        ));
        broker.server.lane.client_came_through(go, RUN, [1; 16]);
        broker.wait(5);
        broker.feed(Input::Client(go, Lookup { topic: "t".into(), ..Default::default() }.into()));
        let Some(Command::LookupResponse(answer)) = broker.port.sent.pop() else { panic!("no answer") };
        assert_eq!(answer.outcome(), outcome, "{version}");
    }
}

#[test]
fn the_owner_is_asked_about_one_host_whichever_gateway_a_java_client_came_through() {
    let mut broker = Broker::new("a", "b");
    broker.hear(Change::Following(true));
    broker.wait(5);
    let hosts = [2, 3].map(|gateway| {
        let (java, client_version) = (ClientId(gateway.into()), "Pulsar-Java-v4.2.4".into());
        broker.feed(Input::ClientOpened(java));
        broker.server.lane.client_came_through_gateway(java, [gateway; 16]);
        broker.feed(Input::Client(
            java,
            Connect { client_version, protocol_version: 21, ..Connect::default() }.into(),
        ));
        broker.feed(Input::Client(java, Lookup { topic: "t".into(), ..Default::default() }.into()));
        let asked: Vec<_> = broker.server.lane.relays().collect();
        let [(id, Asked { verb: Verb::HoldsLookup(host), .. })] = asked[..] else { panic!("{asked:?}") };
        broker.feed(Input::Cluster(lane::Input::Relayed(id, Outcome::Done)));
        let answer = broker.port.sent.pop();
        assert!(matches!(answer, Some(Command::LookupResponse(it)) if !it.proxy_through_service_url));
        host
    });
    assert_eq!(hosts[0], hosts[1]);
}
