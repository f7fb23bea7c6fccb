//! One lane's thread. A turn hands the lane all that has arrived, and then writes all that it has to say,
//! so the busier the lane, the more messages share each frame and each system call.

use std::convert::Infallible;
use std::sync::mpsc::Receiver;
use std::thread;

use ledger::{Now, Time, protocol};
use net::{Clock, ConnectionId, Event, Network};
use pulsar_wire::{Command, DEFAULT_MAX_FRAME, Frame, NO_REQUEST, ServerError};
use security::Judgement;
use shard::{Clients, Input, Lane, LinkId};

use crate::Error;
use crate::doorman::Doorman;
use crate::exchange::Mail;
use crate::handle::{REPORT_INTERVAL, Report};
use crate::ports::{Outside, Peer, Ports};
use crate::throttle::Throttle;

/// A consumer that grants fewer than this at a time would run dry while its deliveries gather.
const FEW_PERMITS: u32 = 64;

pub struct EventLoop {
    lane: Lane,
    outside: Outside,
    throttle: Throttle,
    doorman: Option<Doorman>,
    clock: Clock,
    now: Now,
    report_due: Time,
}

impl EventLoop {
    pub fn new(lane: Lane, outside: Outside, clock: Clock) -> Self {
        let now = clock.now();
        let doorman = net::credentials::installed().map(Doorman::new);
        Self { lane, outside, throttle: Throttle::default(), doorman, clock, now, report_due: now.time }
    }

    pub fn run(
        mut self,
        network: &mut Network<Peer>,
        inbox: &Receiver<Vec<Input>>,
    ) -> Result<Infallible, Error> {
        loop {
            network.wait(self.clock.until(self.lane.deadline().min(self.report_due)))?;
            self.now = self.clock.now();
            let began = self.now.time;
            for input in inbox.try_iter().flatten() {
                self.feed(network, input);
            }
            while let Ok(mail) = self.outside.exchange.incoming.try_recv() {
                self.on_mail(network, mail);
            }
            while let Some(event) = network.next_event() {
                self.on_event(network, event);
            }
            self.end_turn(network);
            if let Some(fatal) = self.lane.fatal() {
                return Err(fatal.clone().into());
            }
            let ended = self.clock.time();
            self.outside.pace.count_turn(began, ended);
            if !network.has_work() {
                thread::sleep(began + self.outside.pace.turn_interval - ended);
            }
        }
    }

    fn feed(&mut self, network: &mut Network<Peer>, input: Input) {
        self.lane.handle(self.now, input, &mut Ports { network, outside: &mut self.outside });
    }

    fn on_mail(&mut self, network: &mut Network<Peer>, mail: Mail) {
        for socket in mail.sockets {
            let client = self.outside.exchange.client(network.adopt(socket, Peer::Client));
            self.outside.exchange.tell_others(|| Input::ClientOpened(client));
            self.feed(network, Input::ClientOpened(client));
        }
        mail.inputs.into_iter().for_each(|input| self.feed(network, input));
        let mut start = 0;
        for (id, end, may_wait) in mail.frames {
            let copy = |output: &mut Vec<u8>| output.extend_from_slice(&mail.bytes[start..end]);
            if may_wait {
                network.write_unhurried(id, self.outside.pace.delivery_patience, copy);
            } else {
                network.write(id, copy);
            }
            start = end;
        }
        for id in mail.closes {
            network.close(id);
            self.on_closed(network, id);
        }
    }

    fn on_closed(&mut self, network: &mut Network<Peer>, id: ConnectionId) {
        let client = self.outside.exchange.client(id);
        self.outside.exchange.closed(client);
        self.feed(network, Input::ClientClosed(client));
    }

    fn on_event(&mut self, network: &mut Network<Peer>, event: Event<Peer>) {
        match event {
            Event::Incoming(socket) => self.outside.exchange.deal(socket),
            Event::Readable(id) => match network.state(id).copied() {
                Some(Peer::Client) => {
                    network.read_share(id, |network, bytes| self.read_client(network, id, bytes))
                }
                Some(Peer::Storage(link)) => {
                    network.read(id, |network, bytes| self.read_link(network, id, link, bytes));
                }
                Some(Peer::DeafClient) | None => {}
            },
            Event::Drained(id) => {
                if let Some(peer @ Peer::DeafClient) = network.state(id) {
                    *peer = Peer::Client;
                    network.resume(id);
                }
                self.feed(network, Input::ClientDrained(self.outside.exchange.client(id)));
            }
            Event::Closed { id, state: Peer::Client | Peer::DeafClient, error } => {
                tracing::debug!(client = id.0, %error, "a client's connection closed");
                self.on_closed(network, id);
            }
            Event::Closed { state: Peer::Storage(link), error, .. } => {
                tracing::debug!(link = link.0, %error, "a storage link closed");
                self.outside.links.remove(&link);
                self.feed(network, Input::LinkClosed(link));
            }
        }
    }

    /// Returns the bytes consumed.
    fn read_client(&mut self, network: &mut Network<Peer>, id: ConnectionId, bytes: &[u8]) -> usize {
        let mut consumed = 0;
        // Deliveries alone stop short of this, so only replies that go unread can reach it.
        let unread_replies = self.outside.limits.client_queue_bytes * 2 + DEFAULT_MAX_FRAME;
        while network.state(id).is_some() {
            if network.is_congested(id, unread_replies) {
                network.pause(id);
                *network.state(id).expect("checked above") = Peer::DeafClient;
                break;
            }
            match pulsar_wire::decode(&bytes[consumed..], DEFAULT_MAX_FRAME) {
                Ok(None) => break,
                Ok(Some((frame, _)))
                    if matches!(frame.command, Command::Send(_)) && !self.lane.accepts_publishes() =>
                {
                    self.throttle.hold(network, id, consumed > 0);
                    break;
                }
                Ok(Some((frame, length))) => {
                    consumed += length;
                    self.outside.pace.count_frame();
                    if matches!(&frame.command, Command::Flow(flow) if flow.permits < FEW_PERMITS) {
                        network.hurry(id);
                    }
                    self.admit(network, id, frame);
                }
                Err(error) => {
                    tracing::warn!(peer = ?network.peer(id), %error, "closing a client's connection");
                    self.outside.stats.malformed_frames += 1;
                    let reason = Command::error(NO_REQUEST, ServerError::NotAllowed, error.to_string());
                    self.carry_out(network, id, Judgement::AnswerAndClose(reason));
                }
            }
        }
        consumed
    }

    fn admit(&mut self, network: &mut Network<Peer>, id: ConnectionId, frame: Frame) {
        if let Some(doorman) = &mut self.doorman {
            match doorman.judge(id, &frame.command, self.now) {
                Judgement::Allow => network.trust(id),
                judgement => return self.carry_out(network, id, judgement),
            }
        }
        let exchange = &mut self.outside.exchange;
        let client = exchange.client(id);
        match exchange.route(client, &frame.command) {
            lane if lane == exchange.me => self.feed(network, Input::Client(client, frame)),
            lane => exchange.outgoing[lane].inputs.push(Input::Client(client, frame)),
        }
    }

    fn carry_out(&mut self, network: &mut Network<Peer>, id: ConnectionId, judgement: Judgement) {
        if let Judgement::Answer(answer) | Judgement::AnswerAndClose(answer) = &judgement {
            network.write(id, |output| pulsar_wire::encode(answer, None, output));
        }
        if matches!(judgement, Judgement::AnswerAndClose(_)) {
            network.close(id);
            self.on_closed(network, id);
        }
    }

    /// Returns the bytes consumed.
    fn read_link(
        &mut self,
        network: &mut Network<Peer>,
        id: ConnectionId,
        link: LinkId,
        bytes: &[u8],
    ) -> usize {
        let mut consumed = 0;
        while network.state(id).is_some() {
            match protocol::decode(&bytes[consumed..]) {
                Ok(None) => break,
                Ok(Some((reply, length))) => {
                    consumed += length;
                    self.feed(network, Input::Storage(link, reply));
                }
                Err(error) => {
                    tracing::warn!(peer = ?network.peer(id), %error, "closing a storage link");
                    self.outside.stats.malformed_frames += 1;
                    Ports { network, outside: &mut self.outside }.break_link(link);
                }
            }
        }
        consumed
    }

    fn end_turn(&mut self, network: &mut Network<Peer>) {
        self.now = self.clock.now();
        let reviewed =
            self.doorman.as_mut().map(|doorman| doorman.review(self.now, |id| network.state(id).is_some()));
        for (id, judgement) in reviewed.into_iter().flatten() {
            self.carry_out(network, id, judgement);
        }
        for id in self.throttle.due_for_keep_alive(network, self.now.time) {
            let client = self.outside.exchange.client(id);
            Ports { network, outside: &mut self.outside }.send(client, &Command::Pong, None);
            self.feed(network, Input::Client(self.outside.exchange.client(id), Command::Pong.into()));
        }
        loop {
            self.lane.flush(self.now, &mut Ports { network, outside: &mut self.outside });
            let Some(closed) = self.outside.broken_links.pop_front() else { break };
            self.feed(network, closed);
        }
        // Storage first, so that the disks work while the clients are written to.
        self.outside.links.values().for_each(|&id| network.flush_one(id));
        self.outside.exchange.post();
        network.flush();
        if self.lane.accepts_publishes() {
            self.throttle.release_some(network);
        }
        self.lane.admin_outcomes().for_each(|(id, outcome)| self.outside.lane.answer(id, outcome));
        self.outside.stats.turns += 1;
        if self.now.time >= self.report_due {
            self.report_due = self.now.time + REPORT_INTERVAL;
            self.outside.stats.throttled_clients = self.throttle.held();
            self.outside.lane.publish(Report { lane: self.lane.stats(), sockets: self.outside.stats });
        }
    }
}
