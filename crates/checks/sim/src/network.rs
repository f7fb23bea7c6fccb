//! Connections, and all that can go wrong with them.
//!
//! A connection is an ordered stream that can stall, break, or die at one end without a word to the
//! other. A storage connection is held to less: once greeted, it also loses, repeats and reorders
//! messages, because the ledger protocol claims that no promise depends on the transport. Only
//! progress may, so healing breaks every connection that has been tampered with, as TCP would have.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use ledger::Time;
use ledger::protocol::{Reply, Request};
use ledger::reconcile::News;
use pulsar_wire::Frame;
use records::Change;

use crate::agenda::Agenda;
use crate::capacity::Pipe;
use crate::dice::Dice;
use crate::env::Event;
use crate::host::{Address, Host};

/// One end of a connection. The caller's end is even, and the listener's is the next number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket(pub usize);

#[derive(Clone, Debug)]
pub enum Packet {
    Open,
    Request(Request),
    Reply(Reply),
    Frame(Frame),
    /// The bytes of one packet of MQTT 5.
    Mqtt(bytes::Bytes),
    /// Those of one request or answer of Kafka's protocol.
    Kafka(bytes::Bytes),
    /// Asks the metadata store for its records, and then for each change.
    Watch,
    Changes(Vec<Change>),
    News(Vec<News>),
    Mail(lane::Mail),
    Closed,
}

/// How badly the network behaves between faults.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub latency_micros: u64,
    pub stall: f64,
    pub loss: f64,
    pub duplication: f64,
    pub reordering: f64,
}

/// While it lasts, nothing that a host in `from` sends reaches a host in `to`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub from: Vec<Host>,
    pub to: Vec<Host>,
}

struct End {
    address: Address,
    /// On its way to this end, with the time at which each packet is due.
    incoming: VecDeque<(Time, Packet)>,
    /// An [`Event::Arrive`] is scheduled or parked, or the reader has promised to come back.
    announced: bool,
    life: Life,
    tampered: bool,
    opened_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Open,
    /// Gone without a word: the peer finds out when it next sends.
    Vanished,
    Closed,
}

pub struct Network {
    dice: Dice,
    weather: Weather,
    ends: Vec<End>,
    cuts: Vec<Cut>,
    unplugged: Vec<Host>,
    /// Ends with packets waiting behind a cut.
    parked: Vec<Socket>,
    /// The links that a drill measures or limits. Without any, no packet's size is worked out.
    links: BTreeMap<Host, Pipe>,
    requested_bytes: u64,
    /// The hosts that a drill has put far from all others, each with the time that a packet takes on its way.
    distances: BTreeMap<Host, Duration>,
}

impl Socket {
    pub fn is_caller(self) -> bool {
        self.0.is_multiple_of(2)
    }

    pub fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

impl fmt::Debug for Socket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{}", self.0 / 2)
    }
}

impl Weather {
    pub const FAIR: Self =
        Self { latency_micros: 500, stall: 0.0, loss: 0.0, duplication: 0.0, reordering: 0.0 };
    pub fn draw(dice: &mut Dice) -> Self {
        Self {
            latency_micros: dice.scale(100..=20_000),
            stall: dice.rate(0.03),
            loss: dice.rate(0.05),
            duplication: dice.rate(0.1),
            reordering: dice.rate(0.1),
        }
    }
}

impl Network {
    pub fn new(dice: Dice, weather: Weather) -> Self {
        Self {
            dice,
            weather,
            ends: Vec::new(),
            cuts: Vec::new(),
            unplugged: Vec::new(),
            parked: Vec::new(),
            links: BTreeMap::new(),
            requested_bytes: 0,
            distances: BTreeMap::new(),
        }
    }

    pub fn set_distance(&mut self, host: Host, one_way: Duration) {
        self.distances.insert(host, one_way);
    }

    pub fn link_of(&mut self, host: Host) -> &mut Pipe {
        self.links.entry(host).or_default()
    }

    /// What storage nodes have received, since [`Self::link_of`] was first called.
    pub fn requested_bytes(&self) -> u64 {
        self.requested_bytes
    }

    pub fn address(&self, socket: Socket) -> Address {
        self.ends[socket.0].address
    }

    /// Has another thread of the same host read this socket.
    pub fn move_to_port(&mut self, socket: Socket, port: u16) {
        self.ends[socket.0].address.port = port;
    }

    pub fn reaches(&self, from: Host, to: Host) -> bool {
        !self.unplugged.iter().any(|&host| host == from || host == to)
            && !self.cuts.iter().any(|cut| cut.from.contains(&from) && cut.to.contains(&to))
    }

    pub fn latency(&mut self) -> Duration {
        if self.dice.chance(self.weather.stall) {
            probe::reached("fault: message delayed");
            return self.dice.millis(10..=2_000);
        }
        Duration::from_micros(self.dice.within(self.weather.latency_micros / 4..=self.weather.latency_micros))
    }

    pub fn connect(&mut self, agenda: &mut Agenda<Event>, from: Host, to: Address) -> Socket {
        let socket = Socket(self.ends.len());
        self.ends.extend([Address { host: from, port: 0 }, to].map(|address| End {
            address,
            incoming: VecDeque::new(),
            announced: false,
            life: Life::Open,
            tampered: false,
            opened_at: agenda.now(),
        }));
        self.send(agenda, socket, Packet::Open);
        socket
    }

    pub fn opened_at(&self, socket: Socket) -> Time {
        self.ends[socket.0].opened_at
    }

    pub fn send(&mut self, agenda: &mut Agenda<Event>, from: Socket, packet: Packet) {
        if self.ends[from.0].life != Life::Open {
            return;
        }
        let to = from.peer();
        if packet.may_be_tampered_with() {
            if self.tamper(to, self.weather.loss, "fault: message lost") {
                return;
            }
            if self.tamper(to, self.weather.duplication, "fault: message duplicated") {
                self.send_late(agenda, to, packet.clone());
            }
            if self.tamper(to, self.weather.reordering, "fault: message reordered") {
                return self.send_late(agenda, to, packet);
            }
        }
        self.enqueue(agenda, to, packet);
    }

    fn tamper(&mut self, to: Socket, probability: f64, fault: &'static str) -> bool {
        let tampering = self.dice.chance(probability);
        if tampering {
            probe::reached(fault);
            self.ends[to.0].tampered = true;
        }
        tampering
    }

    fn send_late(&mut self, agenda: &mut Agenda<Event>, to: Socket, packet: Packet) {
        agenda.after(self.dice.micros(100..=3_000_000), Event::Straggler(to, packet));
    }

    /// An append that outlives its connection turns up on the next one between the same machines.
    pub fn admit_straggler(&mut self, agenda: &mut Agenda<Event>, mut to: Socket, packet: Packet) {
        if self.ends[to.0].life != Life::Open && matches!(packet, Packet::Request(Request::Append { .. })) {
            let hosts = |socket: Socket| (self.address(socket).host, self.address(socket.peer()).host);
            let is_heir =
                |&socket: &Socket| self.ends[socket.0].life == Life::Open && hosts(socket) == hosts(to);
            to = (to.0..self.ends.len()).step_by(2).map(Socket).find(is_heir).unwrap_or(to);
        }
        self.enqueue(agenda, to, packet);
    }

    fn enqueue(&mut self, agenda: &mut Agenda<Event>, to: Socket, packet: Packet) {
        let link = self.links.get_mut(&self.ends[to.peer().0].address.host);
        let sending = link.map_or(Duration::ZERO, |link| link.carry(agenda.now(), to.0, packet.bytes()));
        let distance_of =
            |end: Socket| self.distances.get(&self.address(end).host).copied().unwrap_or_default();
        let distance = distance_of(to).abs_diff(distance_of(to.peer()));
        let due = agenda.now() + sending + distance + self.latency();
        let end = &mut self.ends[to.0];
        end.incoming.push_back((due, packet));
        if !std::mem::replace(&mut end.announced, true) {
            agenda.at(due, Event::Arrive(to));
        }
    }

    /// Whether a packet is on its way through a full link, so that its bytes are arriving one by one.
    pub fn is_trickling(&self, to: Socket) -> bool {
        let (from, host) = (self.address(to.peer()).host, self.address(to).host);
        self.links.get(&from).is_some_and(|link| link.bytes_per_second.is_some())
            && self.peek(to).is_some()
            && self.reaches(from, host)
    }

    /// The packet that [`Self::receive`] would return next, were it due.
    pub fn peek(&self, socket: Socket) -> Option<&Packet> {
        self.ends[socket.0].incoming.front().map(|(_, packet)| packet)
    }

    /// The packet that [`Self::receive`] would return now.
    pub fn peek_due(&self, now: Time, socket: Socket) -> Option<&Packet> {
        let end = &self.ends[socket.0];
        let is_reachable = self.reaches(self.address(socket.peer()).host, end.address.host);
        let (due, packet) = end.incoming.front()?;
        (is_reachable && *due <= now && end.life == Life::Open).then_some(packet)
    }

    /// Call this until it returns `None` after an [`Event::Arrive`], or schedule that event again.
    pub fn receive(&mut self, agenda: &mut Agenda<Event>, socket: Socket) -> Option<Packet> {
        if !self.reaches(self.address(socket.peer()).host, self.address(socket).host) {
            self.parked.push(socket);
            return None;
        }
        let end = &mut self.ends[socket.0];
        let Some(&(due, _)) = end.incoming.front() else {
            end.announced = false;
            return None;
        };
        if due > agenda.now() {
            agenda.at(due, Event::Arrive(socket));
            return None;
        }
        if end.life != Life::Open {
            end.incoming.clear();
            end.announced = false;
            self.close(agenda, socket);
            return None;
        }
        let (_, packet) = end.incoming.pop_front()?;
        if matches!(packet, Packet::Closed) {
            end.life = Life::Vanished;
        }
        if !self.links.is_empty() && matches!(packet, Packet::Request(_)) {
            self.requested_bytes += packet.bytes();
        }
        Some(packet)
    }

    /// How many packets this end has sent that its peer has not read.
    pub fn unread(&self, from: Socket) -> usize {
        self.ends[from.peer().0].incoming.len()
    }

    pub fn close(&mut self, agenda: &mut Agenda<Event>, socket: Socket) {
        if std::mem::replace(&mut self.ends[socket.0].life, Life::Closed) != Life::Closed {
            self.enqueue(agenda, socket.peer(), Packet::Closed);
        }
    }

    /// The end of a process. The last things that it sent may never have left. Its peers are told,
    /// unless the whole machine has lost power.
    pub fn abandon(&mut self, agenda: &mut Agenda<Event>, socket: Socket, silently: bool) {
        self.lose_tail(socket.peer());
        if !silently {
            self.close(agenda, socket);
        } else if self.ends[socket.0].life == Life::Open {
            self.ends[socket.0].life = Life::Vanished;
        }
    }

    fn lose_tail(&mut self, to: Socket) {
        let incoming = &mut self.ends[to.0].incoming;
        if !incoming.iter().any(|(_, packet)| matches!(packet, Packet::Closed)) {
            incoming.truncate(self.dice.within(0..=incoming.len()));
        }
    }

    /// One end of a connection that is open at both.
    pub fn any_open(&mut self) -> Option<Socket> {
        let is_open = |socket: Socket| self.ends[socket.0].life == Life::Open;
        let open =
            (0..self.ends.len()).map(Socket).filter(|&socket| is_open(socket) && is_open(socket.peer()));
        self.dice.pick_from(open)
    }

    /// Tells one end that the connection is gone, and leaves the other to find out.
    pub fn reset(&mut self, agenda: &mut Agenda<Event>, socket: Socket) {
        self.lose_tail(socket);
        self.enqueue(agenda, socket, Packet::Closed);
    }

    pub fn cut(&mut self, cut: Cut) {
        self.cuts.push(cut);
    }

    pub fn mend(&mut self, agenda: &mut Agenda<Event>, cut: &Cut) {
        self.cuts.retain(|other| other != cut);
        self.release_parked(agenda);
    }

    pub fn unplug(&mut self, host: Host) {
        self.unplugged.push(host);
    }

    pub fn plug_in(&mut self, agenda: &mut Agenda<Event>, host: Host) {
        self.unplugged.retain(|&other| other != host);
        self.release_parked(agenda);
    }

    fn release_parked(&mut self, agenda: &mut Agenda<Event>) {
        for socket in std::mem::take(&mut self.parked) {
            agenda.after(self.dice.micros(10..=200_000), Event::Arrive(socket));
        }
    }

    pub fn heal(&mut self, agenda: &mut Agenda<Event>) {
        self.weather = Weather { latency_micros: self.weather.latency_micros, ..Weather::FAIR };
        self.cuts.clear();
        self.release_parked(agenda);
        for socket in (0..self.ends.len()).map(Socket) {
            if self.ends[socket.0].tampered {
                self.reset(agenda, socket);
                self.reset(agenda, socket.peer());
            }
        }
    }
}

impl Packet {
    /// About what it takes on a link.
    fn bytes(&self) -> u64 {
        const COMMAND_BYTES: usize = 32;
        let mut frame = Vec::new();
        match self {
            Self::Request(request) => ledger::protocol::encode(request, &mut frame),
            Self::Reply(reply) => ledger::protocol::encode(reply, &mut frame),
            Self::Frame(Frame { body: Some(body), .. }) => return (COMMAND_BYTES + body.bytes.len()) as u64,
            _ => return COMMAND_BYTES as u64,
        }
        frame.len() as u64
    }

    fn may_be_tampered_with(&self) -> bool {
        match self {
            Self::Request(Request::Hello(_)) | Self::Reply(Reply::Welcome(_) | Reply::Unwelcome(_)) => false,
            Self::Request(_) | Self::Reply(_) | Self::Mail(_) => true,
            _ => false,
        }
    }
}

impl fmt::Display for Packet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let full = match self {
            Self::Request(request) => format!("{request:?}"),
            Self::Reply(reply) => format!("{reply:?}"),
            Self::Frame(frame) => format!("{:?}", frame.command),
            Self::Kafka(bytes) => format!("Kafka({bytes:?})"),
            Self::Mqtt(bytes) => format!("{:?}", mqtt_proto::v5::Packet::decode(bytes).ok().flatten()),
            other => format!("{other:?}"),
        };
        f.write_str(&crate::trace::abridge(&full))
    }
}
