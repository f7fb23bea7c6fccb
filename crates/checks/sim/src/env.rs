//! What every simulated process acts through: the agenda, the network, the trace and the checker.

use std::time::Duration;

use ledger::Time;
use strum::EnumIter;
use topics::admin::{Outcome, RequestId};

use crate::agenda::Agenda;
use crate::aside::Look;
use crate::bucket::FaultyBucket;
use crate::changes;
use crate::check::Checker;
use crate::dice::Dice;
use crate::fault::Act;
use crate::host::{Address, Host};
use crate::limits_lease;
use crate::metadata::{Answer, Question};
use crate::network::{Network, Packet, Socket};
use crate::storage::Work;
use crate::trace::{Trace, note};

pub enum Event {
    Arrive(Socket),
    /// A packet that was held back, or a second copy of one, joins its connection.
    Straggler(Socket, Packet),
    /// A process's timer. A broker has one for each lane.
    Wake(Address),
    Start(Host),
    /// The end of a broker's look at the others.
    Look(Box<Look>),
    Change(Box<changes::Step>),
    /// A lane has answered the inspector of Kafka's holds.
    Inspected(RequestId, Box<Outcome>),
    Backup(Box<crate::backup::Step>),
    Lease(Box<limits_lease::Step>),
    /// The watch of this broker's mirror delivers.
    Mirror(usize),
    Question(Box<Question>),
    Answer(Box<Answer>),
    Work(usize, Box<Work>),
    /// A broker's jobs in the bucket can go on.
    Bucket(usize),

    Act(Act),
}

/// An instant at which a fault is most likely to do harm. Faults at random times rarely hit one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub enum Moment {
    EntriesSent,
    PublishAcknowledged,
    AckAcknowledged,
    Delivered,
    SwapSent,
    SwapApplied,
    FenceSent,
    FenceAnswered,
    CopySent,
    DiskWritten,
    Reconciling,
    Started,
}

pub struct Ambush {
    pub moment: Moment,
    pub delay: Duration,
    /// What befalls the node that has the moment.
    pub act: fn(Host) -> Act,
}

pub struct Env {
    pub agenda: Agenda<Event>,
    pub network: Network,
    pub trace: Trace,
    pub checker: Checker,
    pub ambush: Option<Ambush>,
    pub bucket: Option<FaultyBucket>,
}

impl Env {
    pub fn new(network: Network, checker: Checker, in_words: bool) -> Self {
        Self {
            agenda: Agenda::new(),
            network,
            trace: Trace::new(in_words),
            checker,
            ambush: None,
            bucket: None,
        }
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    pub fn soon(&mut self, dice: &mut Dice, micros_max: u64, event: Event) {
        self.agenda.after(dice.micros(1..=micros_max), event);
    }

    /// Springs the ambush that waits for this moment, if one does.
    pub fn pass(&mut self, moment: Moment, host: Host) {
        if let Some(Ambush { delay, act, .. }) = self.ambush.take_if(|ambush| ambush.moment == moment) {
            self.agenda.after(delay, Event::Act(act(host)));
        }
    }

    pub fn connect(&mut self, from: Host, to: Address) -> Socket {
        let socket = self.network.connect(&mut self.agenda, from, to);
        note!(self, "{from} connects to {}:{} as {socket:?}", to.host, to.port);
        socket
    }

    pub fn send(&mut self, socket: Socket, packet: Packet) {
        let (from, to) = (self.network.address(socket).host, self.network.address(socket.peer()).host);
        match &packet {
            Packet::Request(request) => formats::STORAGE_PROTOCOL.note_written(request),
            Packet::Reply(reply) => formats::STORAGE_PROTOCOL.note_written(reply),
            Packet::Mail(mail) => formats::LANE_PROTOCOL.note_written(mail),
            _ => {}
        }
        note!(self, "{from} sends to {to} {socket:?}: {packet}");
        self.network.send(&mut self.agenda, socket, packet);
    }

    pub fn receive(&mut self, socket: Socket) -> Option<Packet> {
        let packet = self.network.receive(&mut self.agenda, socket)?;
        let (from, to) = (self.network.address(socket.peer()).host, self.network.address(socket).host);
        self.trace.stir(self.agenda.now(), socket, &packet);
        note!(self, "{to} hears from {from} {socket:?}: {packet}");
        Some(packet)
    }

    pub fn close(&mut self, socket: Socket) {
        note!(self, "{} closes {socket:?}", self.network.address(socket).host);
        self.network.close(&mut self.agenda, socket);
    }

    /// Something has come to a port on which nobody listens.
    pub fn refuse(&mut self, socket: Socket) {
        while self.receive(socket).is_some() {
            self.close(socket);
        }
    }

    pub fn abandon(&mut self, sockets: impl IntoIterator<Item = Socket>, silently: bool) {
        for socket in sockets {
            self.network.abandon(&mut self.agenda, socket, silently);
        }
    }
}
