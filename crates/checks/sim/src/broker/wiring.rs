//! A lane's connections, and its way out through them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use budget::{Gather, Gathering};
use lane::traffic::Traffic;
use lane::turn::{Closing, Driver};
use lane::{ClientId, LinkId, Mail, Peers, Post};
use ledger::ShardId;
use ledger::archive::ArchiveRequest;
use ledger::meta::{MetaId, MetaRequest};
use ledger::protocol::Request;
use ledger::{Incarnation, Time};
use message::Body;
use pulsar::Clients;
use pulsar_wire::{Command, Frame};
use records::catalogue::Question;

use super::process::Process;
use crate::env::{Env, Event, Moment};
use crate::host::Address;
use crate::limits_lease::Step;
use crate::metadata::{self, Caller, Inquiry};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;

pub struct Wiring {
    pub address: Address,
    pub incarnation: Incarnation,
    pub process: Rc<Process>,
    pub traffic: Traffic,
    unread_max: usize,
    pub clients: BTreeMap<Socket, Output>,
    congested: BTreeSet<Socket>,
    /// When each client's gathered frames are due, in the order in which they began to wait.
    gathering: VecDeque<(Time, Socket)>,
    /// When the next of them are due, as of the last turn's end.
    pub gathered_until: Time,
    pub links: BTreeMap<LinkId, Socket>,
    /// The links on which other lanes write to this one.
    pub neighbours: BTreeSet<Socket>,
    /// Sockets whose next frame is a publish that the lane has no room for.
    pub throttled: BTreeSet<Socket>,
    /// Sockets to read in the next turn. The network will not announce them again.
    pub readable: Vec<Socket>,
    /// Virtual time stands still during a turn, so pacing is told that each request took `request_cost`.
    pub worked: Duration,
    pub request_cost: Duration,
    /// How many lanes its broker has, and the devices that this turn has moved to others.
    lanes: u16,
    pub movers: Vec<(u16, Socket, mqtt::Mover)>,
}

/// What the lane has sent to a client, and the broker has not written yet. It is lost if the broker stops.
#[derive(Default)]
pub struct Output {
    gathering: Gathering,
    frames: Vec<Frame>,
    /// Whether any frame has been written in this turn.
    is_written: bool,
}

/// A lane's way out.
pub struct Port<'a> {
    pub wiring: &'a mut Wiring,
    pub env: &'a mut Env,
    /// By the broker's own clock.
    pub now: Time,
}

pub fn client_of(socket: Socket) -> ClientId {
    ClientId(socket.0 as u64)
}

pub fn socket_of(client: ClientId) -> Socket {
    Socket(client.0 as usize)
}

impl Wiring {
    pub fn new(
        (address, lanes): (Address, u16),
        process: Rc<Process>,
        scenario: &Scenario,
        now: Time,
    ) -> Self {
        let limits = Default::default();
        Self {
            address,
            incarnation: process.incarnation,
            process,
            traffic: Traffic::new(&limits, scenario.pacing, pulsar_wire::DEFAULT_MAX_FRAME, now),
            unread_max: scenario.unread_max,
            clients: BTreeMap::new(),
            congested: BTreeSet::new(),
            gathering: VecDeque::new(),
            gathered_until: Time::NEVER,
            links: BTreeMap::new(),
            neighbours: BTreeSet::new(),
            throttled: BTreeSet::new(),
            readable: Vec::new(),
            worked: Duration::ZERO,
            request_cost: scenario.request_cost,
            lanes,
            movers: Vec::new(),
        }
    }

    pub fn link_of(&self, socket: Socket) -> Option<LinkId> {
        self.links.iter().find(|&(_, &other)| other == socket).map(|(&link, _)| link)
    }

    pub fn forget(&mut self, client: Socket) -> bool {
        self.congested.remove(&client);
        self.traffic.close(client_of(client));
        self.clients.remove(&client).is_some()
    }

    /// Gives back the mail for another lane of the same broker.
    pub fn post(&mut self, env: &mut Env, post: Post) -> Option<(u16, Mail)> {
        match post {
            Post::Open(link, to) => {
                _ = self.links.insert(link, env.connect(self.address.host, Address::parse(&to)))
            }
            Post::Send(link, mail) => env.send(*self.links.get(&link)?, Packet::Mail(mail)),
            Post::Close(link) => env.close(self.links.remove(&link)?),
            Post::Pass(lane, mail) => return Some((lane, mail)),
        }
        None
    }

    /// The congested clients that have now read everything.
    pub fn take_drained(&mut self, env: &Env) -> Vec<Socket> {
        let drained: Vec<_> =
            self.congested.iter().copied().filter(|&socket| self.unread(env, socket) == 0).collect();
        self.congested.retain(|socket| !drained.contains(socket));
        drained
    }

    fn unread(&self, env: &Env, client: Socket) -> usize {
        env.network.unread(client) + self.clients[&client].frames.len()
    }

    /// Ends a turn: it writes the frames that have waited long enough, and returns when the next ones will have.
    fn write_gathered(&mut self, env: &mut Env, now: Time) -> Time {
        while let Some(&(_, client)) = self.gathering.front().filter(|&&(due, _)| due <= now) {
            self.gathering.pop_front();
            if let Some(output) = self.clients.get_mut(&client) {
                output.gathering.timer_ended();
                output.write(env, client);
            }
        }
        for output in self.clients.values_mut().filter(|output| output.is_written) {
            output.is_written = false;
            output.gathering.written();
        }
        self.gathering.front().map_or(Time::NEVER, |&(due, _)| due)
    }
}

impl Output {
    fn write(&mut self, env: &mut Env, client: Socket) {
        if self.frames.len() > 1 {
            probe::reached("broker: gathered frames leave together");
        }
        for frame in self.frames.drain(..) {
            self.is_written = true;
            env.send(client, Packet::Frame(frame));
        }
    }
}

impl Driver for Port<'_> {
    fn traffic(&mut self) -> &mut Traffic {
        &mut self.wiring.traffic
    }

    fn time(&self) -> Time {
        self.now + self.wiring.worked
    }

    fn hurry(&mut self, client: ClientId) {
        if let Some(output) = self.wiring.clients.get_mut(&socket_of(client)) {
            output.gathering.hurry();
            output.write(self.env, socket_of(client));
        }
    }

    fn resume(&mut self, client: ClientId) {
        self.wiring.throttled.remove(&socket_of(client));
        self.wiring.readable.push(socket_of(client));
    }

    fn has_unread(&self) -> bool {
        !self.wiring.readable.is_empty()
    }

    /// Frames travel whole here, and are charged to nobody.
    fn review_buffers(&mut self) {}

    fn next_closing(&mut self) -> Option<Closing> {
        None
    }

    fn write(&mut self) {
        self.wiring.gathered_until = self.wiring.write_gathered(self.env, self.now);
    }
}

impl Clients for Port<'_> {
    fn send(&mut self, client: ClientId, command: &Command, body: Option<&Body>) {
        let socket = socket_of(client);
        let Some(output) = self.wiring.clients.get_mut(&socket) else {
            return self.env.checker.billing_tap.observe(socket, command);
        };
        output.frames.push(Frame { command: command.clone(), body: body.cloned() });
        let delay = self.wiring.traffic.pace.delivery_delay();
        let bytes = output.frames.iter().flat_map(|frame| &frame.body).map(|body| body.bytes.len()).sum();
        match pulsar::may_gather(command).then(|| output.gathering.add(!delay.is_zero(), bytes)) {
            None | Some(Gather::WriteNow) => output.write(self.env, socket),
            Some(Gather::StartTimer) => self.wiring.gathering.push_back((self.now + delay, socket)),
            Some(Gather::KeepWaiting) => {}
        }

        self.env.checker.on_answer(self.wiring.incarnation, socket, command, body);
        let moment = match command {
            Command::SendReceipt(_) => Moment::PublishAcknowledged,
            Command::AckResponse(_) => Moment::AckAcknowledged,
            Command::Message(_) => Moment::Delivered,
            _ => return,
        };
        self.env.pass(moment, self.wiring.address.host);
    }

    fn is_congested(&mut self, client: ClientId) -> bool {
        let socket = socket_of(client);
        let is_congested = self.wiring.clients.contains_key(&socket)
            && self.wiring.unread(self.env, socket) >= self.wiring.unread_max;
        if is_congested {
            probe::reached("broker: a client is congested");
            self.wiring.congested.insert(socket);
        }
        is_congested
    }

    fn close(&mut self, client: ClientId) {
        let socket = socket_of(client);
        let Some(output) = self.wiring.clients.get_mut(&socket) else { return };
        output.write(self.env, socket);
        self.wiring.forget(socket);
        self.env.checker.on_closed(socket);
        self.env.close(socket);
    }
}

impl kafka::Sockets for Port<'_> {
    fn offer(&mut self, client: ClientId, bytes: &[u8]) -> bool {
        let has_room = !self.is_congested(client);
        if has_room && self.wiring.clients.contains_key(&socket_of(client)) {
            self.env.send(socket_of(client), Packet::Kafka(bytes.to_vec().into()));
            // It may as well be the answer to a fetch or a commit. A broker that dies right after any is worth a look.
            self.env.pass(Moment::PublishAcknowledged, self.wiring.address.host);
        }
        has_room
    }

    fn shut(&mut self, client: ClientId) {
        mqtt::Devices::hang_up(self, client);
    }

    fn administer(&mut self, _: (ClientId, u64), _: Option<&str>, _: kafka::AdminRequest) -> bool {
        unreachable!("no simulated client of Kafka's administers topics")
    }
}

impl mqtt::Devices for Port<'_> {
    fn send_packet(&mut self, client: ClientId, packet: &[u8]) {
        if !self.wiring.clients.contains_key(&socket_of(client)) {
            return;
        }
        self.env.send(socket_of(client), Packet::Mqtt(packet.to_vec().into()));
        // These are PUBLISH; PUBACK and PUBREC; PUBREL and PUBCOMP.
        let moment = match packet[0] >> 4 {
            3 => Moment::Delivered,
            4 | 5 => Moment::PublishAcknowledged,
            6 | 7 => Moment::AckAcknowledged,
            _ => return,
        };
        self.env.pass(moment, self.wiring.address.host);
    }

    fn has_room(&mut self, client: ClientId, _: usize) -> bool {
        !self.is_congested(client)
    }

    fn hang_up(&mut self, client: ClientId) {
        self.close(client);
    }

    fn lanes(&self) -> u16 {
        self.wiring.lanes
    }

    fn can_move(&mut self, client: ClientId) -> bool {
        self.wiring.clients.contains_key(&socket_of(client))
    }

    fn move_to(&mut self, client: ClientId, lane: u16, mover: mqtt::Mover) {
        let socket = socket_of(client);
        self.wiring.forget(socket);
        self.wiring.throttled.remove(&socket);
        self.wiring.readable.retain(|&other| other != socket);
        self.wiring.movers.push((lane, socket, mover));
    }
}

impl Peers for Port<'_> {
    fn connect(&mut self, link: LinkId, address: &str) {
        let socket = self.env.connect(self.wiring.address.host, Address::parse(address));
        self.wiring.links.insert(link, socket);
    }

    fn request(&mut self, link: LinkId, request: Request) {
        self.env.checker.on_storage_request(self.wiring.incarnation, &request);
        let host = self.wiring.address.host;
        match &request {
            Request::Append { frame, .. } => {
                let appends = frame.appends.to_vec().expect("a lane's appends decode");
                appends.iter().for_each(|append| self.env.checker.on_append(self.wiring.incarnation, append));
                if appends.iter().any(|append| !append.entries.is_empty()) {
                    self.env.pass(Moment::EntriesSent, host);
                }
            }
            Request::FenceInParts(reads) => {
                reads.iter().for_each(|read| self.env.checker.on_fence(&read.fence));
                self.env.pass(Moment::FenceSent, host);
            }
            Request::CopyPart(..) => self.env.pass(Moment::CopySent, host),
            _ => {}
        }
        let Some(&socket) = self.wiring.links.get(&link) else { return };
        self.env.send(socket, Packet::Request(request));
    }

    fn disconnect(&mut self, link: LinkId) {
        if let Some(socket) = self.wiring.links.remove(&link) {
            self.env.close(socket);
        }
    }

    fn meta(&mut self, id: MetaId, request: MetaRequest) {
        let Wiring { address, incarnation, .. } = *self.wiring;
        if matches!(request, MetaRequest::Swap(_)) {
            self.env.pass(Moment::SwapSent, address.host);
        }
        let caller = Caller { address, incarnation };
        if self.wiring.process.seats.borrow_mut().intercept(&request) {
            return self.env.agenda.after(Duration::ZERO, Event::Lease(Box::new(Step::Poll(caller, id))));
        }
        metadata::ask(self.env, caller, Inquiry::Broker(id, request.into()));
    }

    fn archive(&mut self, shard: ShardId, id: MetaId, request: ArchiveRequest) {
        let Wiring { address, incarnation, .. } = *self.wiring;
        let thread = self.wiring.process.bucket.as_ref().expect("the lane has a bucket");
        thread.borrow_mut().ask(self.env, Caller { address, incarnation }, shard, id, request);
    }

    fn catalogue(&mut self, id: MetaId, question: Question) {
        let Wiring { address, incarnation, .. } = *self.wiring;
        metadata::ask(self.env, Caller { address, incarnation }, Inquiry::Catalogue(id, question.into()));
    }
}
