//! One lane, one storage node, and metadata in memory.

use std::collections::{BTreeSet, VecDeque};

use kafka::Kafka;
use lane::traffic::{Limits, Pacing, Traffic};
use lane::turn::{Closing, Driver};
use lane::{ClientId, LaneConfig, LinkId, Peers, Server, Tuning};
use ledger::Time;
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::protocol::{ReadId, Reply, Request};
use ledger::roll_call::Roll;
use ledger::{
    BrokerRecord, ClusterSettings, Incarnation, LedgerId, Now, Owner, Payload, Replication, Revision,
    StorageRecord, StorageState,
};
use ledger::{Level, Standing};
use message::Body;
use metadata_core::MemoryStore;
use metadata_core::kv::{Op, Txn};
use metadata_core::{at_once, key, roll_call};
use mqtt::Mqtt;
use pulsar::{Clients, Input, Pulsar};
use pulsar_wire::{Command, Connect, Frame};
use records::catalogue::Question;
use storage_engine::ConnectionId;
use storage_engine::{Maintenance, MaintenanceId};

use crate::choices::Choices;
use crate::storage::{CLUSTER, NAME, Storage};

const BROKER: &str = "broker";
/// More rounds than this without the passing of time mean that the lane is spinning.
const ROUNDS_MAX: usize = 10_000;

pub struct Rig {
    pub server: Server<Pulsar, Mqtt, Kafka>,
    pub meta: MemoryStore,
    pub port: Port,
    pub now: Now,
    pub config: LaneConfig,
    storage: Storage,
    watched: Revision,
    /// Reads of the state ledger that have been asked for.
    state_reads: BTreeSet<ReadId>,
}

/// The lane's way out.
#[derive(Default)]
pub struct Port {
    pub open: BTreeSet<ClientId>,
    pub congested: BTreeSet<ClientId>,
    /// The client whose commands are kept, and those commands.
    pub listener: Option<ClientId>,
    pub heard: Vec<Command>,
    /// All that was sent to any client, if somebody wants it.
    pub sent: Option<Vec<(ClientId, Command, Option<Body>)>>,
    /// What devices and Kafka's clients have been sent.
    pub packets: Vec<(ClientId, Vec<u8>)>,
    /// What Kafka's admins have asked of the admin API.
    pub admin_requests: Vec<((ClientId, u64), kafka::AdminRequest)>,
    /// Only for those that read frames as a turn does.
    pub traffic: Option<lane::traffic::Traffic>,
    /// Whether questions to the catalogue are left unanswered.
    pub is_catalogue_slow: bool,
    /// Whether other nodes' clocks are behind.
    pub is_clock_doubted: bool,
    /// Whether entries are lost on their way to the storage node.
    pub loses_entries: bool,
    clients_opened: u64,
    requests: VecDeque<(LinkId, Request)>,
    meta_requests: VecDeque<(MetaId, MetaRequest)>,
    questions: VecDeque<(MetaId, Question)>,
}

impl Rig {
    pub fn new(tuning: Tuning) -> Self {
        Self::with_shards(tuning, 1)
    }

    pub fn with_shards(tuning: Tuning, shards: u32) -> Self {
        Self::at_level(tuning, shards, Level::NEWEST)
    }

    pub fn at_first_level(tuning: Tuning) -> Self {
        Self::at_level(tuning, 1, Level::ONE)
    }

    pub fn at_level(tuning: Tuning, shards: u32, level: Level) -> Self {
        let replication = Replication::new(1, 1, 1).expect("the quorums are in order");
        let settings = ClusterSettings { id: CLUSTER, shards, replication };
        let me = Owner { name: BROKER.into(), incarnation: Incarnation(0) };
        let config = LaneConfig { me, lane: 0, settings, tuning, seed: 0, secret: [0; 32] };
        let (meta, mut storage, now) =
            (MemoryStore::at_level(settings, level), Storage::welcoming(), Now::default());
        let roll = Roll { newest: Some(Vec::new()), ..at_once(roll_call::read(&meta)) };
        let call = roll.call.clone();
        storage.node.maintain(MaintenanceId(0), Maintenance::Note(roll.into()));
        let record = StorageRecord {
            address: NAME.into(),
            http_port: 0,
            disk: storage.node.seat().disk,
            incarnation: storage.incarnation(),
            rack: None,
            state: StorageState::Active,
            pledge: Default::default(),
            standing: Standing { signed: call.id, is_member: true, ..Standing::default() },
        };
        meta.register_storage(NAME, record);
        let (server, port) = (server_of(&config, now), Port::default());
        let (watched, state_reads) = Default::default();
        let mut rig = Self { server, meta, port, now, config, storage, watched, state_reads };
        rig.restart_broker();
        rig
    }

    /// Raises the cluster's level, as `cluster finalize` does.
    pub fn finalize(&mut self) {
        self.meta.apply(Txn::of([Op::put(key::LEVEL.into(), &Level::NEWEST)]));
        self.settle(None);
    }

    /// Everything starts again under a new roll call. With `skips`, generations' numbers skip ahead, as after a restore.
    pub fn start_cold(&mut self, skips: bool) {
        let mut roll = at_once(roll_call::read(&self.meta));
        roll.call.id = roll.call.id.next(1);
        if skips {
            roll.call.first_free_number = roll.call.first_free_number.after_restore();
        }
        let mut record = roll.nodes[NAME].clone();
        record.standing.signed = roll.call.id;
        self.meta.apply(Txn::of([
            Op::put(key::ROLL_CALL.into(), &roll.call),
            Op::put(key::storage(NAME), &record),
        ]));
        self.storage.node.maintain(MaintenanceId(0), Maintenance::Note(roll.into()));
        self.restart_broker();
        (0..40).for_each(|_| self.tick(None));
    }

    /// The new process takes the shard over at its first tick.
    pub fn restart_broker(&mut self) {
        self.config.me.incarnation.0 += 1;
        self.config.seed += 1;
        self.config.secret[0] = self.config.secret[0].wrapping_add(1);
        let incarnation = self.config.me.incarnation;
        let record = BrokerRecord {
            incarnation,
            host: BROKER.into(),
            port: 1,
            lanes: 1,
            http_port: 0,
            leaving: false,
            build: "".into(),
            rack: None,
        };
        self.meta.put_broker(BROKER, record);
        self.server = server_of(&self.config, self.now);
        self.port = Port { clients_opened: self.port.clients_opened, ..Port::default() };
        self.watched = self.meta.revision();
        self.meta
            .snapshot()
            .into_iter()
            .for_each(|change| self.input(Input::Cluster(lane::Input::Change(change))));
        self.settle(None);
    }

    pub fn connect(&mut self, protocol_version: i32) -> ClientId {
        self.connect_as("", protocol_version)
    }

    /// Answers only some of what the lane has asked, so that commands meet work that is half done.
    pub fn answer_some(&mut self, choices: &mut Choices) {
        self.flush();
        if choices.one_in(2)
            && let Some((id, request)) = self.port.meta_requests.pop_front()
        {
            self.input(Input::Cluster(lane::Input::Meta(id, self.meta.request(BROKER, request))));
        }
        if choices.one_in(2)
            && let Some((id, question)) = self.port.questions.pop_front()
        {
            let mut answer = metadata_core::at_once(metadata_core::catalogue::answer(&self.meta, question));
            if let records::catalogue::Answer::Admitted { watchers, .. } = &mut answer {
                *watchers = choices.pick(&[0, 0, 1, 2]);
            }
            self.input(Input::Cluster(lane::Input::Catalogue(
                id,
                Some(answer).filter(|_| !choices.one_in(8)),
            )));
        }
        for _ in 0..choices.below(3) {
            let Some((link, request)) = self.port.requests.pop_front() else { break };
            self.storage.node.handle(self.now.time, ConnectionId(link.0), request);
        }
        for (to, reply) in self.storage.settle() {
            self.input(Input::Cluster(lane::Input::Storage(LinkId(to.0), reply)));
        }
    }

    /// Has the catalogue answer what it has been asked, for the caller to deliver when it likes.
    pub fn take_answers(&mut self) -> Vec<Input> {
        self.flush();
        let answer = |(id, question)| {
            let answer = metadata_core::at_once(metadata_core::catalogue::answer(&self.meta, question));
            Input::Cluster(lane::Input::Catalogue(id, Some(answer)))
        };
        self.port.questions.drain(..).map(answer).collect()
    }

    pub fn connect_as(&mut self, version: &str, protocol_version: i32) -> ClientId {
        let client = self.port.open_next();
        self.input(Input::ClientOpened(client));
        self.send(client, Connect { client_version: version.into(), protocol_version, ..Default::default() });
        client
    }

    pub fn open_device(&mut self) -> ClientId {
        let client = self.port.open_next();
        self.input(Input::ClientOpened(client));
        self.server.pass_to_second(client, self.now);
        self.server.second.note_age(client, Default::default(), self.now.time);
        client
    }

    pub fn send(&mut self, client: ClientId, frame: impl Into<Frame>) {
        self.input(Input::Client(client, frame.into()));
    }

    #[inline(never)] // The profiler counts the instructions under this function.
    pub fn input(&mut self, input: Input) {
        self.server.handle(self.now, input, &mut self.port);
    }

    #[inline(never)] // The profiler counts the instructions under this function.
    pub fn flush(&mut self) {
        self.server.flush(self.now, &mut self.port);
    }

    /// Lets a quarter of a second pass. `forger` gets to mangle what is read from the state ledger.
    pub fn tick(&mut self, forger: Option<&mut Choices>) {
        self.now.time.0 += 250_000;
        self.now.wall.0 += 250;
        self.settle(forger);
    }

    pub fn settle(&mut self, mut forger: Option<&mut Choices>) {
        for _ in 0..ROUNDS_MAX {
            let changes = self.meta.changes_after(std::mem::replace(&mut self.watched, self.meta.revision()));
            changes.into_iter().for_each(|change| self.input(Input::Cluster(lane::Input::Change(change))));
            self.flush();
            if self.port.requests.is_empty()
                && self.port.meta_requests.is_empty()
                && (self.port.questions.is_empty() || self.port.is_catalogue_slow)
            {
                return;
            }
            while let Some((id, request)) = self.port.meta_requests.pop_front() {
                self.input(Input::Cluster(lane::Input::Meta(id, self.ask_meta(request))));
            }
            while let Some((id, question)) =
                self.port.questions.pop_front_if(|_| !self.port.is_catalogue_slow)
            {
                let answer = metadata_core::at_once(metadata_core::catalogue::answer(&self.meta, question));
                self.input(Input::Cluster(lane::Input::Catalogue(id, Some(answer))));
            }
            self.answer_storage(forger.as_deref_mut());
        }
        panic!("the lane never comes to rest");
    }

    pub fn answer_storage(&mut self, mut forger: Option<&mut Choices>) {
        while let Some((link, request)) = self.port.requests.pop_front() {
            if self.port.loses_entries && matches!(request, Request::Append { .. }) {
                continue;
            }
            if let Request::Read(reads) = &request {
                let of_state = reads.iter().filter(|read| read.span.ledger == LedgerId::STATE);
                self.state_reads.extend(of_state.map(|read| read.id));
            }
            self.storage.node.handle(self.now.time, ConnectionId(link.0), request);
        }
        self.storage.now = self.now.time;
        for (to, mut reply) in self.storage.settle() {
            if let Some(choices) = &mut forger {
                self.forge(&mut reply, choices);
            }
            self.input(Input::Cluster(lane::Input::Storage(LinkId(to.0), reply)));
        }
    }

    /// The node copies no volume, but is said to have. So merges come into force, and their pages can never be read.
    fn ask_meta(&self, request: MetaRequest) -> MetaReply {
        let is_for_draft = matches!(request, MetaRequest::ReadDraft(_));
        let mut reply = self.meta.request(BROKER, request);
        if let (true, MetaReply::Closed(drafts)) = (is_for_draft, &mut reply) {
            for draft in drafts {
                draft.vouched.insert(0);
            }
        }
        reply
    }

    fn forge(&self, reply: &mut Reply, choices: &mut Choices) {
        let Reply::Read(results) = reply else { return };
        for result in results.iter_mut().filter(|result| self.state_reads.contains(&result.id)) {
            let victim = choices.below(2 * result.payloads.len());
            if let Some(payload) = result.payloads.get_mut(victim) {
                let mut bytes = payload.bytes.to_vec();
                choices.mangle(&mut bytes);
                *payload = Payload::new(bytes);
            }
        }
    }
}

fn server_of(config: &LaneConfig, now: Now) -> Server<Pulsar, Mqtt, Kafka> {
    Pulsar::alone(config.clone(), None, now).and(Mqtt::new(config, None)).and_also(Kafka::new(config, None))
}

impl Port {
    /// The id of a new connection.
    pub fn open_next(&mut self) -> ClientId {
        self.clients_opened += 1;
        self.open.insert(ClientId(self.clients_opened));
        ClientId(self.clients_opened)
    }
}

impl kafka::Sockets for Port {
    fn offer(&mut self, client: ClientId, bytes: &[u8]) -> bool {
        let has_room = !self.is_congested(client);
        self.packets.extend(has_room.then(|| (client, bytes.into())));
        has_room
    }

    fn shut(&mut self, client: ClientId) {
        self.close(client);
    }

    /// The rig has no admin API, so such a call waits until a test answers it.
    fn administer(&mut self, asker: (ClientId, u64), _: Option<&str>, request: kafka::AdminRequest) -> bool {
        self.admin_requests.push((asker, request));
        true
    }
}

impl Clients for Port {
    fn send(&mut self, client: ClientId, command: &Command, body: Option<&Body>) {
        pulsar_wire::encode(command, body, &mut Vec::new());
        if let Some(sent) = &mut self.sent {
            sent.push((client, command.clone(), body.cloned()));
        }
        if self.listener == Some(client) {
            self.heard.push(command.clone());
        }
    }

    fn is_congested(&mut self, client: ClientId) -> bool {
        self.congested.contains(&client)
    }

    fn close(&mut self, client: ClientId) {
        self.open.remove(&client);
    }
}

impl mqtt::Devices for Port {
    fn is_clock_trusted(&self) -> bool {
        !self.is_clock_doubted
    }

    fn send_packet(&mut self, client: ClientId, packet: &[u8]) {
        self.packets.push((client, packet.into()));
    }

    fn has_room(&mut self, client: ClientId, _: usize) -> bool {
        !self.is_congested(client)
    }

    fn hang_up(&mut self, client: ClientId) {
        self.close(client);
    }
}

impl Driver for Port {
    fn traffic(&mut self) -> &mut Traffic {
        self.traffic
            .get_or_insert_with(|| Traffic::new(&Limits::default(), Pacing::default(), 1 << 12, Time(0)))
    }

    fn time(&self) -> Time {
        Time(0)
    }

    fn hurry(&mut self, _: ClientId) {}

    fn resume(&mut self, _: ClientId) {}

    fn has_unread(&self) -> bool {
        false
    }

    fn review_buffers(&mut self) {}

    fn next_closing(&mut self) -> Option<Closing> {
        None
    }

    fn write(&mut self) {}
}

impl Peers for Port {
    fn connect(&mut self, _: LinkId, _: &str) {}

    fn request(&mut self, link: LinkId, request: Request) {
        self.requests.push_back((link, request));
    }

    fn disconnect(&mut self, _: LinkId) {}

    fn meta(&mut self, id: MetaId, request: MetaRequest) {
        self.meta_requests.push_back((id, request));
    }

    fn catalogue(&mut self, id: MetaId, question: Question) {
        self.questions.push_back((id, question));
    }
}
