//! The stage on which the scripts run. Every action runs on until nothing more can be delivered, and
//! time passes only in [`Cluster::wait`].

use std::collections::BTreeMap;

use ledger::cut::Cut;
use ledger::log::{Log, LogEvent};
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::owner::{Env, LogTuning, Loss, ShardLog, Takeover};
use ledger::protocol::{Class, FIRST_ENTRY, Hello, Reply, Request, Span, VERSION, Welcome};
use ledger::reconcile::{Answer, Question};
use ledger::roll_call::{Roll, Signature};
use ledger::{
    ClosedGeneration, ClusterId, ClusterSettings, DiskId, GenerationId, Incarnation, LedgerId, Now, Owner,
    Payload, Replication, Seat, ShardId, ShardRecord, StorageRecord, StorageState, Versioned,
};
use metadata_core::{MemoryStore, at_once, roll_call};
use storage_engine::{
    ConnectionId, Maintenance, MaintenanceId, MaintenanceResult, MemoryDisk, Output, Settings, Setup,
};

use crate::broker::{Broker, Phase};

pub type Name = &'static str;

pub const META: Name = "meta";
pub const TOPIC: LedgerId = LedgerId(1);
const CLUSTER: ClusterId = ClusterId(1);
const SHARD: ShardId = ShardId(0);
const TICK_MILLIS: u64 = 250;
/// Far more starts, messages in a row and time than any script needs. Broken code then fails, and does not hang.
const STEPS_MAX: u64 = 2_000;
const MICROS_MAX: u64 = 200_000_000;

#[allow(clippy::large_enum_variant, reason = "a script has few messages")]
pub enum Message {
    Request(Request),
    Reply(Seat, Reply),
    MetaRequest(MetaId, MetaRequest),
    MetaReply(MetaId, MetaReply),
}

type Kind = fn(&Message) -> bool;

/// The entry with which each generation begins.
pub const CONTENTS: u64 = 1;
pub const COPIES: Kind = |message| matches!(message, Message::Request(Request::CopyPart(..)));
pub const LATER_COPIES: Kind = |message| matches!(message, Message::Request(Request::CopyPart(1.., _)));
pub const LATER_PARTS: Kind =
    |message| matches!(message, Message::Reply(_, Reply::FencedPart(part)) if part.from != FIRST_ENTRY);
pub const READS: Kind = |message| matches!(message, Message::Request(Request::Read(_)));
pub const INQUIRIES: Kind = |message| matches!(message, Message::MetaRequest(_, MetaRequest::ReadStorage(_)));
pub const IMPASSES: Kind =
    |message| matches!(message, Message::MetaRequest(_, MetaRequest::ReportImpasse(..)));
pub const REPORTS: Kind = |message| matches!(message, Message::MetaRequest(_, MetaRequest::ReportFork(_)));
pub const TOPIC_TRIMS: Kind = |message| matches!(message, Message::MetaRequest(_, MetaRequest::Trim(trim)) if trim.ledgers.contains(&TOPIC));
pub const SWAPS: Kind = |message| matches!(message, Message::MetaRequest(_, MetaRequest::Swap(_)));
pub const SWAP_REPLIES: Kind = |message| matches!(message, Message::MetaReply(_, MetaReply::Swapped(_)));

#[derive(Default)]
struct Storage {
    disk: MemoryDisk,
    process: Option<storage_engine::Node>,
}

pub struct Cluster {
    /// For the brokers that start from now on.
    pub tuning: LogTuning,
    /// The size of each frame that a storage node has been sent, or has answered with.
    pub frames: Vec<usize>,
    pub meta: MemoryStore,
    replication: Replication,
    now: Now,
    storage: BTreeMap<Name, Storage>,
    brokers: BTreeMap<Name, Broker>,
    in_flight: Vec<(Name, Name, Message)>,
    holds: Vec<(Name, Name, Kind)>,
    starts: u64,
}

impl Cluster {
    /// Storage nodes a, b and c are the seats of generation 1, which the broker "old" writes.
    pub fn serving() -> Self {
        let mut cluster = Self::new(3, &["a", "b", "c"]);
        cluster.claim("old");
        cluster
    }

    /// A node whose name has a slash is in the rack that the name begins with.
    pub fn new(seats: u8, nodes: &[Name]) -> Self {
        let replication = Replication::new(seats, 3, 2).unwrap();
        let mut cluster = Self {
            meta: MemoryStore::new(ClusterSettings { id: CLUSTER, shards: 1, replication }),
            replication,
            tuning: LogTuning::default(),
            now: Now::default(),
            storage: BTreeMap::new(),
            brokers: BTreeMap::new(),
            in_flight: Vec::new(),
            holds: Vec::new(),
            starts: 0,
            frames: Vec::new(),
        };
        nodes.iter().for_each(|node| cluster.start(node));
        cluster
    }

    /// Starts or restarts a storage node, on whatever its disk holds.
    pub fn start(&mut self, name: Name) {
        self.starts += 1;
        let (incarnation, fresh_disk) = (Incarnation(self.starts), DiskId(self.starts));
        let setup = Setup {
            cluster: CLUSTER,
            name: name.into(),
            incarnation,
            fresh_disk,
            settings: Settings::tiny(),
        };
        let storage = self.storage.entry(name).or_default();
        let node =
            storage.process.insert(storage_engine::Node::open(&storage.disk, setup, self.now.time).unwrap());
        let record = StorageRecord {
            address: name.into(),
            http_port: 0,
            disk: node.seat().disk,
            incarnation,
            rack: name.split_once('/').map(|(rack, _)| rack.into()),
            state: StorageState::Active,
            pledge: Default::default(),
            standing: Default::default(),
        };
        self.meta.register_storage(name, record);
        self.sign(name);
        self.storage.keys().copied().collect::<Vec<_>>().into_iter().for_each(|witness| self.sign(witness));
        self.brokers
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|broker| self.connect(broker, name));
        self.run();
    }

    /// The store starts cold on these contents. Nobody has signed its roll call yet.
    pub fn restart_meta(&mut self, store: MemoryStore) {
        self.starts += 1;
        self.meta = store;
        self.meta.raise_term();
        at_once(roll_call::begin(&self.meta, self.starts as u32, 0, true, Default::default()));
    }

    pub fn roll_call(&self) -> Roll {
        at_once(roll_call::read(&self.meta))
    }

    /// The node, if it runs, does what its reconciler would do on hearing of a roll call or a join.
    pub fn sign(&mut self, name: Name) {
        let Storage { disk, process: Some(node) } = self.storage.get_mut(name).unwrap() else { return };
        let Answer::Roll(roll) = self.meta.answer(&Question::ReadRoll { is_empty: true }) else { return };
        node.maintain(MaintenanceId(0), Maintenance::Note(roll));
        while let Some(output) = node.poll() {
            match output {
                Output::Job(job) => node.complete(self.now.time, job.run(disk).unwrap()),
                Output::Maintenance(_, MaintenanceResult::Noted { notes, watermarks, is_saved }) => {
                    let signature = Signature { signer: node.seat().holder(), notes, is_saved, random: 0 };
                    self.meta.answer(&Question::Sign(signature.into(), watermarks));
                }
                Output::Reply(..) | Output::Maintenance(..) => {}
            }
        }
    }

    /// The broker's watch shows it the roll call and the storage nodes.
    pub fn tell(&mut self, broker: Name) {
        let Roll { call, nodes, .. } = self.roll_call();
        let env = &mut self.broker(broker).env;
        env.roll_call = call;
        nodes.into_iter().for_each(|(name, record)| env.nodes.set_record(name, Some(record)));
        self.run();
    }

    pub fn restart_on(&mut self, name: Name, disk: MemoryDisk) {
        self.storage.insert(name, Storage { disk, process: None });
        self.start(name);
    }

    pub fn kill(&mut self, name: Name) {
        self.storage.get_mut(name).unwrap().process = None;
        self.brokers.values_mut().for_each(|broker| broker.env.nodes.disconnected(name));
        self.run();
    }

    pub fn disk(&self, name: Name) -> &MemoryDisk {
        &self.storage[name].disk
    }

    pub fn stats(&self, name: Name) -> storage_engine::Stats {
        self.storage[name].process.as_ref().expect("the node runs").stats()
    }

    pub fn set_state(&mut self, name: Name, state: StorageState) {
        let record = self.meta.set_storage_state(name, state);
        self.brokers.values_mut().for_each(|broker| broker.env.nodes.set_record(name.into(), record.clone()));
        if self.roll_call().outdated_pledges().next().is_some() {
            Vec::from_iter(self.storage.keys().copied()).into_iter().for_each(|witness| self.sign(witness));
            Vec::from_iter(self.brokers.keys().copied()).into_iter().for_each(|broker| self.tell(broker));
        }
        self.run();
    }

    pub fn lift_rack_rule(&mut self) {
        metadata_core::at_once(metadata_core::cluster::lift_rack_rule(&self.meta));
        Vec::from_iter(self.brokers.keys().copied()).into_iter().for_each(|broker| self.tell(broker));
        self.run();
    }

    /// A broker starts, and claims the shard as its record now stands.
    pub fn claim(&mut self, name: Name) {
        self.starts += 1;
        let mut env = Env::new(self.now, self.replication, self.tuning, Default::default(), self.starts);
        env.roll_call = self.roll_call().call;
        let me = Owner { name: name.into(), incarnation: Incarnation(self.starts) };
        let phase = Phase::TakingOver(Box::new(Takeover::start(SHARD, self.record().as_ref(), me, &mut env)));
        self.brokers.insert(
            name,
            Broker { env, phase, events: Vec::new(), unanswered: Vec::new(), unanswering: Vec::new() },
        );
        self.storage
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|node| self.connect(name, node));
        self.run();
    }

    /// Makes a fresh connection, if the node runs, and tells the broker the node's record.
    pub fn connect(&mut self, broker: Name, name: Name) {
        let MetaReply::Storage(record) = self.meta.request(broker, MetaRequest::ReadStorage(name.into()))
        else {
            unreachable!("memory answers")
        };
        let nodes = &mut self.brokers.get_mut(broker).unwrap().env.nodes;
        nodes.set_record(name.into(), record);
        nodes.disconnected(name);
        if let Some(node) = &mut self.storage.get_mut(name).unwrap().process {
            let hello = Hello { version: VERSION, cluster: CLUSTER, node: name.into(), class: Class::Write };
            node.handle(self.now.time, connection_of(broker), Request::Hello(hello));
            nodes.welcomed(Welcome { seat: node.seat().clone(), status: node.status() });
        }
    }

    /// From now on, messages from one party to these others wait.
    pub fn hold(&mut self, from: Name, to: &[Name]) {
        self.hold_only(|_| true, from, to);
    }

    pub fn hold_only(&mut self, kind: Kind, from: Name, to: &[Name]) {
        self.holds.extend(to.iter().map(|&to| (from, to, kind)));
    }

    pub fn release(&mut self, from: Name, to: &[Name]) {
        self.holds.retain(|hold| !(hold.0 == from && to.contains(&hold.1)));
        self.run();
    }

    /// Gives the brokers the storage nodes' replies that are being held, but no turn to act on them.
    pub fn slip_replies_in(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            match message {
                Message::Reply(seat, reply) => self.broker(to).on_storage(&seat, reply),
                other => self.in_flight.push((from, to, other)),
            }
        }
    }

    /// The node answers the oldest of the broker's reads that are being held, if there is one.
    pub fn serve_one_read(&mut self, broker: Name, node: Name) {
        let read = self.in_flight.iter_mut().find_map(|(from, to, message)| match message {
            Message::Request(Request::Read(reads)) if (*from, *to) == (broker, node) && !reads.is_empty() => {
                Some(reads.remove(0))
            }
            _ => None,
        });
        if let Some(read) = read {
            self.serve(broker, node, Request::Read(vec![read]));
            self.run();
        }
    }

    /// To whom the messages of this kind that are being held back are addressed, in the order of their sending.
    pub fn held(&self, kind: Kind) -> Vec<Name> {
        self.in_flight.iter().filter(|(_, _, message)| kind(message)).map(|&(_, to, _)| to).collect()
    }

    /// The broker stops waiting for the metadata store. Its requests may still apply.
    pub fn time_out(&mut self, name: Name) {
        let broker = self.broker(name);
        broker.unanswered.clone().into_iter().for_each(|id| broker.on_meta(id, MetaReply::Unknown));
        self.run();
    }

    pub fn wait(&mut self, millis: u64) {
        for _ in 0..millis / 10 {
            self.now.time.0 += 10_000;
            for broker in self.brokers.values_mut() {
                broker.env.now = self.now;
                if self.now.time.0.is_multiple_of(TICK_MILLIS * 1000) {
                    broker.tick();
                }
            }
            self.run();
        }
    }

    /// Sets the wall clocks forward. The brokers see it when they next wait.
    pub fn pass_wall_time(&mut self, by: std::time::Duration) {
        self.now.wall.0 += by.as_millis() as u64;
    }

    pub fn broker(&mut self, name: Name) -> &mut Broker {
        self.brokers.get_mut(name).unwrap()
    }

    pub fn log(&mut self, name: Name) -> &mut ShardLog {
        let Phase::Serving(log) = &mut self.broker(name).phase else { panic!("{name} is not serving") };
        log
    }

    pub fn cut(&mut self, name: Name) -> Option<Cut> {
        let Broker { env, phase: Phase::Serving(log), .. } = self.broker(name) else {
            panic!("{name} is not serving")
        };
        log.cut(env)
    }

    pub fn append(&mut self, broker: Name, text: &'static str) {
        self.log(broker).append(TOPIC, Payload::new(text));
        self.run();
    }

    /// Asks for a roll, and waits out the pause between rolls.
    pub fn roll(&mut self, broker: Name) {
        self.log(broker).request_roll();
        self.wait(1250);
    }

    pub fn is_serving(&self, broker: Name) -> bool {
        matches!(self.brokers[broker].phase, Phase::Serving(_))
    }

    pub fn loss(&self, broker: Name) -> Option<&Loss> {
        if let Phase::Lost(loss) = &self.brokers[broker].phase { Some(loss) } else { None }
    }

    pub fn obstacle(&self, broker: Name) -> String {
        let Phase::TakingOver(takeover) = &self.brokers[broker].phase else {
            panic!("{broker} is not waiting")
        };
        takeover.obstacle()
    }

    /// What the broker has confirmed, each as `generation:entry text`.
    pub fn confirmed(&self, broker: Name) -> Vec<String> {
        let describe = |event: &LogEvent| match event {
            LogEvent::Confirmed { position, payload, .. } => {
                Some(format!("{}:{} {}", position.generation, position.entry, text(payload)))
            }
            _ => None,
        };
        self.brokers[broker].events.iter().filter_map(describe).collect()
    }

    /// Starts a read of one entry of the topic.
    pub fn read(&mut self, broker: Name, generation: u64, entry: u64) {
        let generation = GenerationId(generation);
        let span = Span { generation, ledger: TOPIC, entries: entry..entry + 1, bytes_max: 1000 };
        self.log(broker).read(span, Class::Tail);
        self.run();
    }

    /// What the broker's reads have brought since the last call.
    pub fn take_read(&mut self, broker: Name) -> Vec<String> {
        let reads = self.broker(broker).events.extract_if(.., |event| matches!(event, LogEvent::Read { .. }));
        let payloads =
            reads.flat_map(
                |event| if let LogEvent::Read { payloads, .. } = event { payloads } else { Vec::new() },
            );
        payloads.map(|payload| text(&payload)).collect()
    }

    /// The topic's closed ledgers, as the broker can read them.
    pub fn history(&mut self, broker: Name) -> Vec<String> {
        let mut texts = Vec::new();
        for generation in self.log(broker).closed().to_vec() {
            for entry in 0..generation.ledgers.get(TOPIC).map_or(0, |end| end.entries) {
                self.read(broker, generation.id.0, entry);
                self.wait(300);
                texts.extend(self.take_read(broker));
            }
        }
        texts
    }

    pub fn record(&self) -> Option<Versioned<ShardRecord>> {
        self.meta.shard(SHARD)
    }

    pub fn closed(&self) -> Vec<ClosedGeneration> {
        let MetaReply::Closed(closed) = self.meta.request("", MetaRequest::ReadClosed(SHARD)) else {
            unreachable!("memory answers")
        };
        closed
    }

    /// Those that have more than their contents.
    pub fn closed_with_messages(&self) -> Vec<ClosedGeneration> {
        self.closed()
            .into_iter()
            .filter(|closed| closed.ledgers.ids().any(|ledger| ledger != LedgerId::CONTENTS))
            .collect()
    }

    pub fn open_generation(&self) -> u64 {
        self.record().unwrap().value.open.unwrap().id.0
    }

    /// The open generation's seats in order, with `-` for an empty one.
    pub fn seats(&self) -> Vec<String> {
        let seats = self.record().unwrap().value.open.unwrap().seats;
        seats.into_iter().map(|seat| seat.map_or("-".into(), |seat| seat.node.into())).collect()
    }

    pub fn run(&mut self) {
        assert!(self.starts < STEPS_MAX && self.now.time.0 < MICROS_MAX, "the script does not end");
        for _ in 0..STEPS_MAX {
            self.collect_from_brokers();
            let is_free = |(from, to, message): &(Name, Name, Message)| {
                !self.holds.iter().any(|hold| (hold.0, hold.1) == (*from, *to) && hold.2(message))
            };
            let Some(next) = self.in_flight.iter().position(is_free) else { return };
            let (from, to, message) = self.in_flight.remove(next);
            let mut frame = Vec::new();
            match &message {
                Message::Request(request) => ledger::protocol::encode(request, &mut frame),
                Message::Reply(_, reply) => ledger::protocol::encode(reply, &mut frame),
                Message::MetaRequest(..) | Message::MetaReply(..) => {}
            }
            self.frames.push(frame.len());
            match message {
                Message::Request(request) => self.serve(from, to, request),
                Message::Reply(seat, reply) => self.broker(to).on_storage(&seat, reply),
                Message::MetaRequest(id, request) => {
                    self.in_flight.push((
                        META,
                        from,
                        Message::MetaReply(id, self.meta.request(from, request)),
                    ));
                }
                Message::MetaReply(id, reply) => self.broker(to).on_meta(id, reply),
            }
        }
        panic!("the messages do not end");
    }

    fn collect_from_brokers(&mut self) {
        for (&from, broker) in &mut self.brokers {
            broker.flush();
            for (id, _, request) in broker.env.meta_requests.drain(..) {
                broker.unanswered.push(id);
                self.in_flight.push((from, META, Message::MetaRequest(id, request)));
            }
            for &to in self.storage.keys() {
                let Some(node) = broker.env.nodes.get_mut(to).filter(|node| !node.outgoing.is_empty()) else {
                    continue;
                };
                let outgoing = std::mem::take(&mut node.outgoing);
                let Some(incarnation) = node.occupant().map(|seat| seat.incarnation) else { continue };
                let requests = [
                    Request::FenceInParts(outgoing.fences),
                    Request::Hold(outgoing.holds),
                    Request::Read(
                        outgoing
                            .tail_reads
                            .into_iter()
                            .chain(outgoing.backlog_reads)
                            .map(|gather| gather.read)
                            .collect(),
                    ),
                ];
                let requests = requests
                    .into_iter()
                    .chain(outgoing.frames.into_iter().map(|frame| Request::Append { incarnation, frame }))
                    .chain(outgoing.copies.into_iter().map(|(part, copy)| Request::CopyPart(part, copy)));
                self.in_flight.extend(requests.map(|request| (from, to, Message::Request(request))));
            }
        }
    }

    fn serve(&mut self, broker: Name, name: Name, request: Request) {
        let Storage { disk, process: Some(node) } = self.storage.get_mut(name).unwrap() else { return };
        node.handle(self.now.time, connection_of(broker), request);
        while let Some(output) = node.poll() {
            match output {
                Output::Job(job) => node.complete(self.now.time, job.run(disk).unwrap()),
                Output::Reply(to, reply) if to == connection_of(broker) => {
                    self.in_flight.push((name, broker, Message::Reply(node.seat().clone(), reply)));
                }
                Output::Reply(..) | Output::Maintenance(..) => {}
            }
        }
    }
}

fn connection_of(broker: Name) -> ConnectionId {
    ConnectionId(crc32c::crc32c(broker.as_bytes()).into())
}

fn text(payload: &Payload) -> String {
    String::from_utf8_lossy(&payload.bytes).into()
}
