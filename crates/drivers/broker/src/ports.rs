//! What a lane's outputs do: they are encoded straight into the sockets' buffers.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, Mutex};

use budget::{Budget, Limit};
use lane::traffic::{Limits, Review, Traffic};
use lane::turn::{Closing, Driver};
use lane::{ClientId, LinkId, Peers};
use ledger::archive::ArchiveRequest;
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::protocol::{self, Request};
use ledger::{ShardId, Time};
use message::Body;
use metadata::Membership;
use metadata::catalogue::Service;
use pulsar::Clients;
use pulsar_wire::Command;
use records::catalogue::Question;
use rustc_hash::FxHashMap;
use transport::{Clock, ConnectionId, Network, OutputChange, SHARED_BYTES_MIN};

use crate::archive::BucketThread;
use crate::clock_check::ClockCheck;
use crate::errands::{Asker, Errands};
use crate::gateways::Gateways;
use crate::handle::{LaneHandle, SocketStats};
use crate::relays::Relays;
use crate::seat_polls::SeatPolls;

/// Who is at the other end of a connection. A client's id is its connection's.
#[derive(Clone, Copy, Debug)]
pub enum Peer {
    Client,
    /// A client that does not read its replies. It is not read either, until it does.
    BlockedClient,
    Storage(LinkId),
    /// Another lane, to which this one writes.
    ToNeighbour(LinkId),
    /// One that writes to this.
    FromNeighbour,
}

/// A lane's two ways to the metadata store: for the broker's own requests, and for its clients' questions.
pub struct Metadata {
    pub membership: Membership,
    pub catalogue: Service,
    /// For the questions that only another broker can answer.
    pub relays: Relays,
    /// For what Kafka's admins ask.
    pub errands: Errands,
    /// For the limits, while the store does not answer.
    pub polls: Arc<SeatPolls>,
    pub clock_check: Arc<ClockCheck>,
    /// For archived generations, if the broker has a bucket.
    pub bucket: Option<BucketThread>,
    /// For the addresses that the gateways' clients must be told.
    pub gateways: Arc<Gateways>,
}

/// The count of client connections. All lanes share it, as they share the process's file descriptors.
pub type Connections = Arc<Mutex<Budget>>;

/// What a lane's thread keeps beside its sockets and its server.
pub struct Wiring {
    pub clock: Clock,
    pub limits: Limits,
    pub traffic: Traffic,
    pub links: FxHashMap<LinkId, ConnectionId>,
    /// The links that were written to in this turn.
    written_links: Vec<ConnectionId>,
    /// Those of the last turn that wrote to any.
    pub asked_links: Vec<ConnectionId>,
    /// Links and clients that were closed here while the lane was running, and of which it has yet to hear.
    closings: VecDeque<Closing>,
    pub stats: SocketStats,
    pub lane: LaneHandle,
    /// All of the broker's lanes, by index.
    pub siblings: Vec<LaneHandle>,
    pub metadata: Metadata,
    connections: Connections,
}

impl Wiring {
    pub fn new(
        limits: Limits,
        traffic: Traffic,
        metadata: Metadata,
        connections: Connections,
        (lane, siblings): (LaneHandle, Vec<LaneHandle>),
        clock: Clock,
    ) -> Self {
        Self {
            clock,
            limits,
            traffic,
            links: FxHashMap::default(),
            written_links: Vec::new(),
            asked_links: Vec::new(),
            closings: VecDeque::new(),
            stats: SocketStats::default(),
            lane,
            siblings,
            metadata,
            connections,
        }
    }
}

/// The network is borrowed apart from the rest because it lends itself out during a read.
pub struct Ports<'a> {
    pub network: &'a mut Network<Peer>,
    pub wiring: &'a mut Wiring,
}

impl Ports<'_> {
    /// Closes a link that the lane did not ask to close.
    pub fn break_link(&mut self, link: LinkId) {
        self.disconnect(link);
        self.wiring.closings.push_back(Closing::Link(link));
    }

    /// Closes a client's connection because of what it holds.
    pub fn cut_off(&mut self, client: ClientId, limit: Limit) {
        self.wiring.traffic.note_cut_off(client, limit);
        self.close(client);
        self.wiring.closings.push_back(Closing::Client(client));
    }

    /// Counts a connection as one of its holder's. The error says why that holder may have no more.
    pub fn count_against(&mut self, client: ClientId, holder: &str) -> Result<(), String> {
        let account =
            self.wiring.connections.lock().expect("nothing panics with this lock held").account(holder);
        self.wiring.traffic.open(client, holder, &account)?;
        self.network.trust(ConnectionId(client.0));
        Ok(())
    }

    /// Charges holders for the output that has grown or shrunk.
    #[cold]
    pub fn charge_output(&mut self) {
        while let Some(OutputChange { id, held, has_moved }) = self.network.next_output_change() {
            if !self.wiring.traffic.buffers.charge_output(ClientId(id.0), held, has_moved) {
                self.cut_off(ClientId(id.0), Limit::OutputBytes);
            }
        }
    }
}

impl Driver for Ports<'_> {
    #[inline(always)]
    fn traffic(&mut self) -> &mut Traffic {
        &mut self.wiring.traffic
    }

    fn time(&self) -> Time {
        self.wiring.clock.time()
    }

    fn hurry(&mut self, client: ClientId) {
        self.network.hurry(ConnectionId(client.0));
    }

    fn resume(&mut self, client: ClientId) {
        self.network.resume(ConnectionId(client.0));
    }

    fn has_unread(&self) -> bool {
        self.network.has_unread()
    }

    fn review_buffers(&mut self) {
        let Review { stalled, unsure } = self.wiring.traffic.buffers.review();
        for client in unsure {
            self.network.try_write(ConnectionId(client.0));
        }
        for (client, limit) in stalled {
            self.cut_off(client, limit);
        }
    }

    fn next_closing(&mut self) -> Option<Closing> {
        self.wiring.closings.pop_front()
    }

    fn write(&mut self) {
        // Storage first, so that the disks work while the clients are written to.
        let Wiring { asked_links, written_links, .. } = self.wiring;
        if !written_links.is_empty() {
            mem::swap(asked_links, written_links);
            written_links.clear();
            asked_links.dedup();
        }
        for &id in &self.wiring.asked_links {
            self.network.flush_one(id);
        }
        self.network.flush();
        self.charge_output();
        for client in self.wiring.traffic.buffers.wake_readers() {
            self.network.resume(ConnectionId(client.0));
        }
        for client in self.wiring.traffic.buffers.wake_writers() {
            self.network.report_drained(ConnectionId(client.0));
        }
    }
}

impl Clients for Ports<'_> {
    fn send(&mut self, client: ClientId, command: &Command, body: Option<&Body>) {
        let id = ConnectionId(client.0);
        let encode = |output: &mut Vec<u8>| pulsar_wire::encode(command, body, output);
        if let Some(body) = body.filter(|body| body.bytes.len() >= SHARED_BYTES_MIN) {
            self.network.write_shared(
                id,
                |output| pulsar_wire::encode_head(command, body, output),
                body.bytes.clone(),
            );
        } else if pulsar::may_gather(command) {
            self.network.write_unhurried(id, self.wiring.traffic.pace.delivery_delay(), encode);
        } else {
            self.network.write(id, encode);
        }
        if self.network.has_output_changes() {
            self.charge_output();
        }
    }

    #[inline(always)]
    fn prefetch(&mut self, client: ClientId) {
        self.network.prefetch(ConnectionId(client.0));
    }

    #[inline(always)]
    fn is_congested(&mut self, client: ClientId) -> bool {
        self.network.stays_congested(ConnectionId(client.0), self.wiring.traffic.buffers.queue_max(client))
    }

    fn make_room(&mut self, client: ClientId, bytes: usize) -> bool {
        let queued = self.network.queued_bytes(ConnectionId(client.0));
        self.wiring.traffic.buffers.reserve_output(client, queued + bytes)
    }

    fn close(&mut self, client: ClientId) {
        self.network.close(ConnectionId(client.0));
        self.wiring.traffic.close(client);
    }

    fn uses_tls(&self) -> bool {
        transport::credentials::installed().is_some()
    }

    fn address_for(&self, client: ClientId, lane: &str) -> Option<String> {
        let caller = self.network.peer(ConnectionId(client.0))?;
        self.wiring.metadata.gateways.known().address_for(caller.ip(), lane)
    }

    fn note_bad_token(&mut self, client: ClientId, subject: Option<&str>, error: security::TokenError) {
        transport::logins::refuse_token(self.network.caller(ConnectionId(client.0)), subject, error);
    }

    fn note_forbidden(&mut self, client: ClientId, subject: Option<&str>, reason: &str) {
        transport::logins::forbid(self.network.caller(ConnectionId(client.0)), subject, reason);
    }

    fn admit(&mut self, client: ClientId, holder: &str) -> Result<(), String> {
        self.count_against(client, holder)
    }
}

impl mqtt::Devices for Ports<'_> {
    fn is_clock_trusted(&self) -> bool {
        self.wiring.metadata.clock_check.is_trusted()
    }

    fn send_packet(&mut self, client: ClientId, packet: &[u8]) {
        self.network.write(ConnectionId(client.0), |output| output.extend_from_slice(packet));
        if self.network.has_output_changes() {
            self.charge_output();
        }
    }

    fn has_room(&mut self, client: ClientId, bytes: usize) -> bool {
        const SMALL_BYTES: usize = 4 << 10;
        !self.is_congested(client) && (bytes <= SMALL_BYTES || self.make_room(client, bytes))
    }

    fn hang_up(&mut self, client: ClientId) {
        self.close(client);
    }

    fn lanes(&self) -> u16 {
        self.wiring.siblings.len() as u16
    }

    fn can_move(&mut self, client: ClientId) -> bool {
        self.network.can_uproot(ConnectionId(client.0))
    }

    fn move_to(&mut self, client: ClientId, lane: u16, mover: mqtt::Mover) {
        self.wiring.traffic.close(client);
        self.wiring.siblings[usize::from(lane)].move_in(self.network.uproot(ConnectionId(client.0)), mover);
    }

    fn admit_subject(&mut self, client: ClientId, subject: &str) -> Result<(), String> {
        self.count_against(client, subject)
    }

    fn report_bad_token(&mut self, client: ClientId, subject: Option<&str>, error: security::TokenError) {
        self.note_bad_token(client, subject, error);
    }

    fn report_forbidden(&mut self, client: ClientId, subject: &str, reason: &str) {
        self.note_forbidden(client, Some(subject), reason);
    }
}

impl kafka::Sockets for Ports<'_> {
    fn offer(&mut self, client: ClientId, bytes: &[u8]) -> bool {
        let has_room = mqtt::Devices::has_room(self, client, bytes.len());
        if has_room {
            mqtt::Devices::send_packet(self, client, bytes);
        }
        has_room
    }

    fn shut(&mut self, client: ClientId) {
        self.close(client);
    }

    fn administer(
        &mut self,
        (client, number): (ClientId, u64),
        token: Option<&str>,
        request: kafka::AdminRequest,
    ) -> bool {
        let Some(holder) = self.wiring.traffic.holder_of(client) else { return false };
        let asker =
            Asker { client, number, holder, token, address: self.network.caller(ConnectionId(client.0)) };
        self.wiring.metadata.errands.send(&asker, request, self.wiring.lane.clone())
    }

    fn way_to(&self, client: ClientId, lane: &str) -> Option<String> {
        Clients::address_for(self, client, lane)
    }

    fn count_login(&mut self, client: ClientId, subject: &str) -> Result<(), String> {
        self.count_against(client, subject)
    }

    fn log_bad_token(&mut self, client: ClientId, subject: Option<&str>, error: security::TokenError) {
        self.note_bad_token(client, subject, error);
    }

    fn log_forbidden(&mut self, client: ClientId, subject: &str, reason: &str) {
        self.note_forbidden(client, Some(subject), reason);
    }

    fn count_unprotected(&mut self, messages: u64) {
        self.wiring.stats.unprotected_messages += messages;
    }
}

impl Peers for Ports<'_> {
    fn connect(&mut self, link: LinkId, address: &str) {
        self.wiring.links.insert(link, self.network.connect(address, Peer::Storage(link)));
    }

    fn request(&mut self, link: LinkId, request: Request) {
        let Some(&id) = self.wiring.links.get(&link) else { return };
        if self.network.queued_bytes(id) > self.wiring.limits.link_queue_bytes {
            tracing::warn!(peer = ?self.network.peer(id), "a storage node is not keeping up; closing the link");
            self.wiring.stats.overrun_links += 1;
            self.break_link(link);
            return;
        }
        match &request {
            Request::Append { incarnation, frame } if frame.appends.bytes() >= SHARED_BYTES_MIN => {
                let head = |output: &mut _| protocol::encode_append_head(*incarnation, frame, output);
                self.network.write_shared(id, head, frame.appends.as_bytes().clone());
            }
            _ => self.network.write(id, |output| protocol::encode(&request, output)),
        }
        self.wiring.written_links.push(id);
    }

    fn disconnect(&mut self, link: LinkId) {
        if let Some(id) = self.wiring.links.remove(&link) {
            // A late append, with the close behind it, would tell the node that this broker has just died.
            self.network.abort(id);
        }
    }

    fn meta(&mut self, id: MetaId, request: MetaRequest) {
        let lane = self.wiring.lane.clone();
        let reply = move |reply| lane.send(vec![lane::Input::Meta(id, reply)]);
        let Metadata { membership, polls, clock_check, .. } = &self.wiring.metadata;
        if matches!(request, MetaRequest::CheckLimits(_)) && !clock_check.is_trusted() {
            return reply(MetaReply::Unknown);
        }
        let is_for_seats = polls.seats().intercept(&request);
        if is_for_seats { polls.ask(reply) } else { membership.request(request, reply) }
    }

    fn archive(&mut self, shard: ShardId, id: MetaId, request: ArchiveRequest) {
        let lane = self.wiring.lane.clone();
        let bucket = self.wiring.metadata.bucket.as_ref().expect("the lane has a bucket");
        bucket.ask(request, move |reply| lane.send(vec![lane::Input::Archive(shard, id, reply)]));
    }

    fn catalogue(&mut self, id: MetaId, question: Question) {
        let lane = self.wiring.lane.clone();
        self.wiring
            .metadata
            .catalogue
            .ask(question, move |answer, room| lane.send_answer(lane::Input::Catalogue(id, answer), room));
    }
}
