//! Long sessions of two tenants and their administrators, in every client's dialect, with storage half answered.
//! Nothing may panic, no tenant may get the other's message, and the next owner must load whatever they leave.

use lane::ClientId;
use ledger::ShardId;
use message::{Body, Chunk, Metadata};
use pulsar::Input;
use pulsar_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use records::{Change, Policies, Retention, TopicName};
use rig::Choices;
use rig::Rig;
use topics::admin::{self, Outcome, RequestId, Verb};
use topics::{BudgetTuning, ClientQuirks};

use crate::lane::{serve_a_bystander, tuning};

const DIALECTS: [(&str, i32); 7] = [
    ("Pulsar-Java-v4.2.4", 21),
    ("Pulsar-Go-v0.21.0", 20),
    ("Pulsar-Go-v0.21.0", 20),
    ("Pulsar-CPP-v4.1.0", 20),
    ("pulsar-rs-v6.9.1", 12),
    ("old", 12),
    ("other", 14),
];
const NAMES: [&str; 5] = ["p", "q", "ll:aaaaaaaaaaaaaaaa", "ll-rs:aaaaaaaaaaaaaaaa", "p"];
const TENANTS: [&str; 2] = ["a/a", "b/b"];
const MARKS: [&[u8]; 2] = [b"tenant-a", b"tenant-b"];

#[derive(Default)]
struct Client {
    id: Option<ClientId>,
    names: [String; 3],
    sequences: [u64; 3],
    epochs: [u64; 3],
    frames: Vec<Frame>,
}

struct Run {
    rig: Rig,
    clients: [Client; 4],
    ids: Vec<(i64, i64)>,
    requests: u64,
    weights: Vec<usize>,
    topics: usize,
    kinds: Vec<i32>,
    delay_odds: usize,
}

fn tenant_of(client: usize) -> usize {
    client / 3
}

fn run(seed: u64) {
    let mut input = vec![0; 1 << 17];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut input);
    let c = &mut Choices::new(&input);
    let mut tuning = tuning(c);
    let has_defaults = c.one_in(4);
    if has_defaults {
        tuning = Default::default();
        tuning.topics.retention_interval_millis = 1000;
    } else {
        tuning.topics.receipts_per_ping = c.pick(&[1, 2, 32]);
        tuning.topics.unread_receipts_max = c.pick(&[2, 8, 1 << 20]);
        tuning.topics.read_budget_bytes = c.pick(&[1 << 26, 1 << 26, 2000]);
        tuning.topics.small_roll_seconds = 1;
        tuning.unconfirmed_bytes = c.pick(&[1 << 26, 2000]);
        tuning.hold_seconds = c.pick(&[20, 1]);
        if c.one_in(3) {
            tuning.topics.budgets = BudgetTuning {
                fixed_bytes: c.pick(&[1 << 20, 1 << 30]),
                elastic_bytes: c.pick(&[16 << 10, 1 << 30]),
                subscriptions_per_topic: c.pick(&[2, 100]),
                consumers_per_subscription: c.pick(&[2, 100]),
                steps_per_turn: c.pick(&[5, 1000]),
                ..BudgetTuning::default()
            };
        }
    }
    // How often each arm of `step` is taken. Each session favours some, and leaves others out.
    let base = [3, 4, 14, 5, 8, 2, 2, 1, 1, 1, 1, 1, 3, 3, 3, 1, 1, 1, 4, 1];
    let mut weights = Vec::new();
    for (action, weight) in base.into_iter().enumerate() {
        let factor = if action < 4 { c.pick(&[2, 4, 8]) } else { c.pick(&[0, 1, 1, 4, 8]) };
        weights.extend(std::iter::repeat_n(action, weight * factor));
    }
    let mut run = Run {
        rig: Rig::with_shards(tuning, c.pick(&[1, 2, 2, 3])),
        clients: Default::default(),
        ids: vec![(-1, -1)],
        requests: 0,
        weights,
        topics: c.pick(&[1, 1, 2, 4]),
        kinds: (0..=c.below(3)).map(|_| c.below(4) as i32).collect(),
        delay_odds: c.pick(&[2, 8, 100]),
    };
    for tenant in TENANTS {
        let whole = format!("{tenant}/u");
        let created = metadata::at_once(async {
            Ok(metadata::catalogue::topics::create(&run.rig.meta, &whole, 2).await)
        });
        created.expect("the name is free");
    }
    run.rig.now.wall.0 = 1_800_000_000_000;
    for _ in 0..3 {
        run.rig.port.sent = Some(Vec::new());
        let lag = c.pick(&[2, 2, 6, 20]);
        for _ in 0..c.below(700) {
            run.step(c);
            match c.below(lag + 2) {
                0 | 1 if lag < 20 || c.one_in(4) => run.rig.settle(None),
                2 => {}
                _ => run.rig.answer_some(c),
            }
            run.listen();
            run.rig.server.lane.check_invariants();
        }
        if c.one_in(3)
            && let Some(mut record) = run.rig.meta.shard(ShardId(0))
        {
            record.value.epoch.0 += 1;
            run.rig.input(Input::Cluster(lane::Input::Change(Change::Shard(ShardId(0), record))));
            run.rig.flush();
            run.rig.server.lane.check_invariants();
        }
        run.rig.restart_broker();
        (0..4).for_each(|_| run.rig.tick(None));
        let stats = run.rig.server.lane.stats();
        assert!(
            stats.starting_shards == 0 && stats.unreadable.is_none(),
            "not loaded: {:?}",
            stats.unreadable
        );
        run.rig.server.lane.check_invariants();
    }
    if has_defaults {
        serve_a_bystander(&mut run.rig);
    }
}

impl Run {
    /// Learns ids and names from what the clients were sent, and checks that all of it was their own.
    fn listen(&mut self) {
        for (to, command, body) in self.rig.port.sent.replace(Vec::new()).unwrap_or_default() {
            let Some(n) = self.clients.iter().position(|client| client.id == Some(to)) else { continue };
            match command {
                Command::SendReceipt(it) => self.ids.push((it.message_id.ledger, it.message_id.entry)),
                Command::Message(it) => {
                    self.ids.push((it.message_id.ledger, it.message_id.entry));
                    assert!(!has(&body.unwrap().bytes, MARKS[1 - tenant_of(n)]), "another tenant's message");
                }
                Command::ProducerSuccess(it) if it.ready => {
                    self.clients[n].names[it.request_id as usize % 3] = it.producer_name;
                }
                _ => {}
            }
        }
        for (id, outcome) in self.rig.server.lane.admin_outcomes() {
            if let Outcome::Entry(_, bytes) = outcome {
                assert!(!has(&bytes, MARKS[1 - id.0 as usize % 2]), "another tenant's message is peeked at");
            }
        }
    }

    fn topic(&self, c: &mut Choices, tenant: usize) -> String {
        let (domain, name) = [
            ("persistent", "t"),
            ("persistent", "u-partition-1"),
            ("non-persistent", "t"),
            ("persistent", "v"),
        ][c.below(self.topics)];
        format!("{domain}://{}/{name}", TENANTS[tenant])
    }

    fn id(&self, c: &mut Choices) -> (i64, i64) {
        let reach = c.pick(&[3, 10, 1000]).min(self.ids.len());
        let (ledger, entry) = self.ids[self.ids.len() - 1 - c.below(reach)];
        match c.below(24) {
            0 => (c.edge() as i64, entry),
            1 => (ledger, c.edge() as i64),
            2 => (ledger.wrapping_add(c.pick(&[1, -1, 1 << 36, -1 << 36])), entry),
            3 => (ledger, entry.wrapping_add(c.pick(&[1, -1, 5]))),
            4 => (i64::MAX, i64::MAX),
            _ => (ledger, entry),
        }
    }

    fn time(&self, c: &mut Choices) -> u64 {
        if c.one_in(8) { c.edge() } else { self.rig.now.wall.0 - 3000 + c.below(8000) as u64 }
    }

    fn ack_id(&self, c: &mut Choices) -> AckId {
        let (ledger, entry) = self.id(c);
        let ack_set = c.maybe(4, |c| c.list(2, |c| c.number(16) as i64)).unwrap_or_default();
        AckId { ack_set, ..AckId::new(ledger, entry) }
    }

    /// One client sends a command, or something happens to the broker.
    fn step(&mut self, c: &mut Choices) {
        let n = c.pick(&[0, 0, 0, 1, 1, 2, 3]);
        if !self.clients[n].id.is_some_and(|id| self.rig.port.open.contains(&id)) {
            let (version, protocol) = c.pick(&DIALECTS);
            let id = self.rig.connect_as(version, protocol);
            self.clients[n].id = Some(id);
            if n == 2 {
                self.rig.server.lane.client_identified(id, "", ClientQuirks::default(), Some("other"));
            }
        }
        let (client, tenant, slot) = (self.clients[n].id.unwrap(), tenant_of(n), c.pick(&[0, 0, 0, 1, 1, 2]));
        self.requests += 6;
        let (id, consumer_id, request_id) = (slot as u64, slot as u64, self.requests + slot as u64);
        let subscription = c.pick(&["s", "s", "s", "r", "z"]);
        let frame: Frame = match c.pick(&self.weights) {
            0 => {
                self.clients[n].epochs[slot] += c.below(2) as u64;
                let own = self.clients[n].names[slot].clone();
                Producer {
                    topic: self.topic(c, tenant),
                    producer_id: id,
                    request_id,
                    producer_name: match c.below(4) {
                        0 => None,
                        1 => Some(c.pick(&NAMES).into()),
                        _ => Some(own),
                    },
                    epoch: if c.one_in(4) { c.number(2) } else { self.clients[n].epochs[slot] },
                    access_mode: c.maybe(5, |c| c.below(4) as i32).unwrap_or(0),
                    topic_epoch: c.maybe(6, |c| c.number(3)),
                    initial_subscription: c.maybe(12, |_| subscription.into()),
                    schema: c.maybe(8, |c| Schema { kind: c.below(3) as i32, ..Default::default() }),
                    ..Default::default()
                }
                .into()
            }
            1 => {
                let sub_type = if c.one_in(8) { c.below(4) as i32 } else { c.pick(&self.kinds) };
                let is_reader = (subscription == "r") != c.one_in(16);
                let range = |c: &mut Choices| HashRange {
                    start: c.below(30_000) as i32,
                    end: 30_000 + c.below(35_536) as i32,
                };
                Subscribe {
                    topic: self.topic(c, tenant),
                    subscription: subscription.into(),
                    sub_type,
                    consumer_id,
                    request_id,
                    consumer_name: c.pick(&NAMES).into(),
                    priority_level: c.number(2) as i32,
                    durable: Some(!is_reader),
                    start_message_id: c
                        .maybe(4, |c| self.id(c))
                        .map(|(ledger, entry)| MessageId::new(ledger, entry)),
                    initial_position: c.pick(&[0, 1, 1]),
                    start_rollback_seconds: c.maybe(3, |c| c.number(10)).filter(|_| is_reader).unwrap_or(0),
                    key_shared: c.maybe(6, |c| KeySharedMeta {
                        mode: c.below(2) as i32,
                        hash_ranges: c.list(2, range),
                        allow_out_of_order: c.one_in(2),
                    }),
                    consumer_epoch: c.maybe(2, |c| c.number(4)),
                    schema: c.maybe(12, |c| Schema { kind: c.below(3) as i32, ..Default::default() }),
                    ..Default::default()
                }
                .into()
            }
            2 => {
                self.clients[n].sequences[slot] += 1;
                let sequence_id = if c.one_in(8) { c.number(20) } else { self.clients[n].sequences[slot] };
                let key = [c.below(4) as u8];
                let chunk = c.maybe(8, |c| Chunk { uuid: &key, index: c.below(3) as u32, count: 3 });
                let metadata = Metadata {
                    producer_name: if c.one_in(16) {
                        c.pick(&["p", "q", ""])
                    } else {
                        &self.clients[n].names[slot]
                    },
                    sequence_id,
                    highest_sequence_id: c.maybe(6, |c| sequence_id.wrapping_add(c.number(4))).unwrap_or(0),
                    publish_time: self.time(c),
                    batch_size: c.maybe(3, |c| 1 + c.below(5) as u32).filter(|_| chunk.is_none()),
                    partition_key: c.maybe(2, |_| &key[..]),
                    deliver_at: c.maybe(self.delay_odds, |c| self.time(c) as i64),
                    is_replicated: c.one_in(24),
                    marker_type: c.maybe(64, |_| 10),
                    in_transaction: c.one_in(128),
                    chunk,
                    ..Default::default()
                };
                let mut payload = Vec::new();
                let text = MARKS[tenant].repeat(c.pick(&[1, 1, 1, 1, 20, 20, 20, 1200]));
                (0..metadata.message_count())
                    .for_each(|k| message::append_to_batch(if k == 0 { &text } else { b"" }, &mut payload));
                let command = SendMessage { producer_id: id, sequence_id, ..Default::default() };
                Frame { command: command.into(), body: Some(Body::compose(&metadata, &payload)) }
            }
            3 => Flow { consumer_id, permits: c.number(20) as u32 }.into(),
            4 => Ack {
                consumer_id,
                ack_type: c.one_in(6).into(),
                ids: c.list(3, |c| self.ack_id(c)),
                request_id: c.maybe(3, |_| request_id),
                validation_error: c.maybe(16, |c| c.below(4) as i32),
                ..Default::default()
            }
            .into(),
            5 => {
                let ids = c
                    .list(2, |c| self.id(c))
                    .into_iter()
                    .map(|(ledger, entry)| MessageId::new(ledger, entry));
                Redeliver { consumer_id, ids: ids.collect(), consumer_epoch: c.maybe(2, |c| c.number(4)) }
                    .into()
            }
            6 => {
                let (message_id, publish_time) = (c.maybe(2, |c| self.ack_id(c)), Some(self.time(c)));
                Seek { consumer_id, request_id, message_id, publish_time }.into()
            }
            7 => GetLastMessageId { consumer_id, request_id }.into(),
            8 => ConsumerStats { consumer_id, request_id }.into(),
            9 => Unsubscribe { consumer_id, request_id, force: c.one_in(2) }.into(),
            10 => CloseConsumer { consumer_id, request_id, ..Default::default() }.into(),
            11 => CloseProducer { producer_id: id, request_id, ..Default::default() }.into(),
            12 => Command::Pong.into(),
            13 if self.clients[n].frames.is_empty() => return,
            13 => {
                let frames = &self.clients[n].frames;
                let reach = c.pick(&[2, 6, 100]).min(frames.len());
                frames[frames.len() - 1 - c.below(reach)].clone()
            }
            14 => return self.administer(c, tenant, subscription),
            15 => {
                self.rig.port.open.remove(&client);
                return self.rig.input(Input::ClientClosed(client));
            }
            16 if self.rig.port.congested.remove(&client) => {
                return self.rig.input(Input::ClientDrained(client));
            }
            16 => {
                self.rig.port.congested.insert(client);
                return;
            }
            17 => {
                let [age_seconds, ttl_seconds, bytes, backlog_bytes] =
                    [2, 3, 999, 999].map(|usual| c.maybe(2, |c| c.number(usual)));
                let retention =
                    Retention { age_seconds, ttl_seconds, bytes, backlog_bytes, ..Retention::default() };
                self.rig.meta.set_retention(TENANTS[tenant], Some(retention));
                let policies = Policies { deduplication: Some(c.one_in(2)), ..Default::default() };
                let change = Change::Policies(TENANTS[tenant].into(), Some(policies));
                return self.rig.input(Input::Cluster(lane::Input::Change(change)));
            }
            18 => {
                let ticks = c.pick(&[1, 1, 1, 1, 1, 1, 3, 3, 3, 10, 10, 50]);
                if c.one_in(3) {
                    // Storage and the catalogue are silent meanwhile.
                    return (0..ticks.min(10)).for_each(|_| {
                        self.rig.now.time.0 += 250_000;
                        self.rig.now.wall.0 += 250;
                        self.rig.flush();
                    });
                }
                return (0..ticks).for_each(|_| self.rig.tick(None));
            }
            _ => WatchTopics {
                request_id,
                watcher_id: id,
                namespace: TENANTS[tenant].into(),
                pattern: ".*".into(),
            }
            .into(),
        };
        self.clients[n].frames.push(frame.clone());
        self.rig.send(client, frame);
    }

    fn administer(&mut self, c: &mut Choices, tenant: usize, name: &str) {
        let (ledger, entry) = self.id(c);
        let (id, name) = (topics::MessageId { ledger, entry }, name.into());
        let time = ledger::WallTime(self.time(c));
        let verb = match c.below(30) {
            0..3 => Verb::Inspect { barrier: c.one_in(2) },
            3 => Verb::Unload,
            4..6 => Verb::Delete,
            6 if c.one_in(3) => Verb::Terminate,
            6..8 => Verb::LimitUnacked(c.maybe(2, |c| c.number(3) as u32)),
            8..11 => Verb::PeekId(id),
            11..14 => Verb::PeekUnacked { name, nth: c.number(4) },
            14..16 => Verb::Subscribe { name, start: id, properties: Default::default() },
            16..18 => Verb::Unsubscribe { name, force: c.one_in(2) },
            18..20 => Verb::SeekId { name, id, unacked: c.list(1, |c| c.number(8) as i64) },
            20..23 => Verb::SeekTime { name, time },
            23..26 => Verb::Expire { name, before: time },
            26..29 => Verb::Skip { name, entries: c.number(4) },
            _ => Verb::SetProperties { name, properties: [("a".into(), "b".into())].into() },
        };
        let deletion = records::intents::IntentId(c.below(2) as u64);
        let verb = match c.below(12) {
            0 => Verb::Hold { deletion, force: c.one_in(2), subscription: c.maybe(2, |_| "s".into()) },
            1 => Verb::If(admin::Condition::HeldFor(deletion), verb.into()),
            _ => verb,
        };
        let request = admin::Request { topic: TopicName::parse(&self.topic(c, tenant)).unwrap(), verb };
        self.rig.input(Input::Cluster(lane::Input::Admin(RequestId(self.requests + tenant as u64), request)));
    }
}

fn has(bytes: &[u8], mark: &[u8]) -> bool {
    bytes.windows(mark.len()).take(300).any(|window| window == mark)
}

fn subscribe(namespace: &str, name: char, shard: u32) -> Subscribe {
    let mut names = (0..).map(|number| format!("persistent://{namespace}/{name}{number}"));
    let topic = names.find(|name| ShardId::of_topic(name, 2) == ShardId(shard)).unwrap();
    Subscribe { topic, subscription: "s".into(), ..Default::default() }
}

#[test]
fn an_id_that_is_used_in_two_shards_reaches_no_other_tenant() {
    let mut rig = Rig::with_shards(Default::default(), 2);
    let [bystander, guest] = [(); 2].map(|()| rig.connect(PROTOCOL_VERSION));
    rig.send(bystander, subscribe("a/a", 't', 0));
    for (name, shard) in [('a', 1), ('c', 0), ('b', 1)] {
        rig.send(guest, CloseConsumer::default());
        rig.send(guest, subscribe("b/b", name, shard));
        rig.tick(None);
    }

    // The repeat waits for the catalogue. Meanwhile the first consumer ends, and its id goes to the other shard.
    let schema = Some(Schema { kind: 1, ..Default::default() });
    rig.send(guest, Subscribe { schema, ..subscribe("b/b", 'a', 1) });
    rig.send(guest, Unsubscribe::default());
    rig.send(guest, subscribe("b/b", 'c', 0));
    rig.tick(None);

    rig.port.listener = Some(bystander);
    rig.send(guest, Unsubscribe { force: true, ..Default::default() });
    rig.tick(None);
    assert_eq!(rig.port.heard, [], "the bystander's subscription is left alone");
}

#[test]
fn a_few_sessions_are_survived() {
    (0..100).for_each(run);
}
