//! A lane's connections: which of them have something to say, and how each ends.

mod acks;
mod admission;
mod closings;
mod connection;
mod deliveries;
mod departures;
mod early;
mod handshake;
mod hold;
mod ids;
mod link;
mod links;
mod moves;
mod publishing;
mod socket;
mod subscribing;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use lane::traffic::Work;
use lane::{ClientId, ClientTable, Sweep, Tuning};
use ledger::Time;
use mqtt_proto::v5::DisconnectReasonCode as Code;
use security::{Examined, TokenKeys};
use topics::devices::{Edge, EdgeNews};

use self::admission::{Admission, Outcome, Ticket};
use self::closings::Closings;
use self::connection::{Connection, End};
use self::deliveries::Deliveries;
use self::handshake::{Age, Applicant, Limits};
use self::hold::Doubt;
use self::moves::Moves;
use self::socket::Socket;
pub use self::socket::{Cx, Refusal};
use crate::packets::{Fault, Frame, Version, decode_connect};
use crate::port::{Devices, KeySource, Mover};
use crate::retry::PATIENCE;

/// Every connection is looked at this often, unless it is quiet and nothing has changed in the cluster.
const SWEEP: Duration = Duration::from_millis(250);
/// One sweep in so many looks at all of them, and at their tokens.
const THOROUGH_EVERY: u64 = 4;
/// A caller has this long to send its `CONNECT`.
const GREETING_MAX: Duration = Duration::from_secs(10);
/// A device that was told why it is refused has this long to hang up. A close that finds unread bytes resets the
/// connection, and the device might then never read the reason.
const LINGER: Duration = Duration::from_millis(500);

pub struct Edges {
    open: ClientTable<Seat>,
    /// Those whose sockets have closed.
    closing: BTreeMap<ClientId, Seat>,
    /// Those that have something to say in this turn, and those that may have to repeat something.
    stirred: Vec<ClientId>,
    restless: Vec<ClientId>,
    /// Those that were left unread, and need be no longer.
    pub relieved: Vec<ClientId>,
    /// Those that were closed here, of which the lane has yet to hear.
    pub hung_up: Vec<ClientId>,
    admission: Admission,
    moves: Moves,
    sweep: Sweep,
    sweeps: u64,
    swept_at: Time,
    /// Whether the present sweep looks at quiet connections, and [`Lane::owners_heard`](lane::Lane::owners_heard) at its start.
    is_thorough: bool,
    owners_heard: u64,
    doubt: Doubt,
    /// Present if clients must show tokens, and then also the keys by which the present sweep checks those.
    pub key_source: Option<Arc<KeySource>>,
    keys: Option<Arc<TokenKeys>>,
    limits: Limits,
    closings: Closings,
}

#[derive(Default)]
struct Seat {
    /// Present from its `CONNECT` on.
    connection: Option<Box<Connection>>,
    /// What its driver has found out about its token and its age before that.
    examined: Option<Box<Examined>>,
    age: Option<Age>,
    /// Without a connection, when its socket is closed, and whether all that it sends until then is ignored.
    closes_at: Time,
    is_lingering: bool,
    /// It lingers only until its home has saved the connection's end.
    awaits_home: bool,
    is_stirred: bool,
    is_restless: bool,
    /// Whether it had nothing more to say when it last spoke. This spares the sweeps a visit to its connection.
    is_quiet: bool,
    /// Whether its keep-alive is too short to be judged only by the thorough sweeps.
    is_hasty: bool,
    /// Whether it waits for a place before its `CONNACK`. Nothing can fall due until it has one.
    is_queued: bool,
    /// The work before which it has been left unread.
    waits_for: Option<Work>,
    ticket: Option<Ticket>,
}

impl Edges {
    pub fn new(tuning: &Tuning, key_source: Option<KeySource>) -> Self {
        Self {
            open: ClientTable::default(),
            closing: BTreeMap::new(),
            stirred: Vec::new(),
            restless: Vec::new(),
            relieved: Vec::new(),
            hung_up: Vec::new(),
            admission: Admission::default(),
            moves: Moves::default(),
            sweep: Sweep::default(),
            sweeps: 0,
            swept_at: Time::default(),
            is_thorough: false,
            owners_heard: 0,
            doubt: Doubt::default(),
            key_source: key_source.map(Arc::new),
            keys: None,
            limits: Limits::of(tuning),
            closings: Closings::default(),
        }
    }

    pub fn open(&mut self, client: ClientId, now: Time) {
        self.open.insert(client, Seat { closes_at: now + GREETING_MAX, ..Seat::default() });
    }

    #[inline(always)]
    pub fn has(&self, client: ClientId) -> bool {
        self.open.get(client).is_some()
    }

    pub fn predecessor(&self, client: ClientId) -> Option<ClientId> {
        self.open.predecessor(client)
    }

    pub fn is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    pub fn note_examined(&mut self, client: ClientId, examined: Option<Box<Examined>>) {
        if let Some(seat) = self.open.get_mut(client) {
            seat.examined = examined;
        }
    }

    pub fn note_age(&mut self, client: ClientId, age: Duration, driver_time: Time) {
        if let Some(seat) = self.open.get_mut(client) {
            seat.age = Some(Age(age, driver_time));
        }
    }

    pub fn must_wait(&mut self, client: ClientId, work: Work) -> bool {
        let Some(seat) = self.open.get_mut(client) else { return false };
        seat.waits_for =
            Some(work).filter(|_| seat.connection.as_ref().is_some_and(|own| own.must_wait(work)));
        let must_wait = seat.waits_for.is_some();
        if must_wait {
            self.stir(client);
        }
        must_wait
    }

    pub fn on_drained(&mut self, client: ClientId) {
        self.stir(client);
    }

    pub fn excuse(&mut self, client: ClientId, now: Time, driver: &mut dyn Devices) -> bool {
        let Some(seat) = self.open.get_mut(client) else { return false };
        if let Some(connection) = &mut seat.connection {
            connection.excuse(now, driver);
        }
        true
    }

    /// A connection, which is then given the chance to speak at the end of the turn.
    fn stir(&mut self, client: ClientId) -> Option<&mut Connection> {
        let seat = self.closing.get_mut(&client).or_else(|| self.open.get_mut(client))?;
        let connection = seat.connection.as_deref_mut()?;
        if !mem::replace(&mut seat.is_stirred, true) {
            self.stirred.push(client);
        }
        Some(connection)
    }

    pub fn on_frame(&mut self, client: ClientId, frame: &Frame, cx: &mut Cx) {
        if self.open.get(client).is_none_or(|seat| seat.is_lingering) {
            return;
        }
        let outcome = match self.stir(client) {
            None => self.greet(client, frame, cx),
            Some(connection) => connection.on_frame(frame, cx),
        };
        if let Err(end) = outcome {
            self.hang_up(client, end, cx);
        }
    }

    fn greet(&mut self, client: ClientId, frame: &Frame, cx: &mut Cx) -> Result<(), End> {
        let (version, connect) = decode_connect(frame).map_err(|fault| {
            let is_mqtt = matches!(fault, Fault::Version);
            let refusal = Refusal::from(fault);
            if is_mqtt {
                Socket::new(client, Version::V3).refuse(&refusal, false, cx.driver);
            }
            refusal
        })?;
        let seat = self.open.get_mut(client).expect("it has just sent a packet");
        let [socket, mut for_refusal] = [(); 2].map(|()| handshake::socket_for(client, version, &connect));
        let deliveries = Deliveries::new(
            connect.properties.receive_max.unwrap_or(u16::MAX).into(),
            connect.properties.topic_alias_max.unwrap_or(0).into(),
        );
        let examined = seat.examined.take().map(|examined| *examined);
        let pass = self
            .key_source
            .as_ref()
            .map(|keys| handshake::authenticate(client, &connect, (&keys(), examined), cx));
        let age = seat.age.unwrap_or(Age(Duration::ZERO, cx.lane.driver_time()));
        let applicant = pass
            .transpose()
            .and_then(|pass| Applicant::new(socket, connect, pass, age, self.limits, cx))
            .inspect_err(|refusal| for_refusal.refuse(refusal, false, cx.driver))?;
        seat.connection = Some(Box::new(Connection::new(applicant, deliveries, cx.lane.now().time)));
        self.stir(client);
        Ok(())
    }

    pub fn on_news(&mut self, edge: Edge, news: EdgeNews, cx: &mut Cx) {
        let is_own = edge.0 == cx.lane.id();
        let Some(client) = (if is_own { Some(ClientId(edge.1)) } else { self.moves.find(edge) }) else {
            return;
        };
        match self.stir(client) {
            Some(connection) => {
                if let Err(end) = connection.on_news(news, cx) {
                    self.hang_up(client, end, cx);
                }
            }
            None if is_own => self.moves.pass_on(edge, news, cx.lane),
            None => {}
        }
    }

    /// Hands a connection to another lane, if this is the moment and that lane would serve it better. Returns whether it has.
    fn try_to_move(&mut self, client: ClientId, cx: &mut Cx) -> bool {
        let connection = self.open.get_mut(client).and_then(|seat| seat.connection.as_mut());
        let Some(shard) = connection.and_then(|connection| connection.take_destination()) else {
            return false;
        };
        let (lanes, now) = (cx.driver.lanes(), cx.lane.now().time);
        let choice = self.moves.choose(shard.lane(lanes), (cx.lane.id().lane, lanes));
        let Some(index) = choice.filter(|_| cx.driver.can_move(client)) else {
            return false;
        };
        probe::reached("devices: a connection moves to another lane");
        let Some(Seat { connection: Some(connection), mut ticket, .. }) = self.open.remove(client) else {
            unreachable!("it has just been found")
        };
        self.admission.fit(&mut ticket, None, (&connection.links.me.session.namespace, client), now);
        self.moves.note_gone(client, index);
        self.hung_up.push(client);
        cx.driver.move_to(client, index, Mover(Box::new((connection, now))));
        true
    }

    /// Gives a socket that has just been opened here the connection that it had at another lane.
    pub fn take_in(&mut self, client: ClientId, mover: Mover, cx: &mut Cx) -> Result<(), String> {
        let (mut connection, left_at): (Box<Connection>, Time) =
            *mover.0.downcast().expect("only an edge makes a mover");
        let arrived = connection.arrive((client, left_at), cx);
        self.moves.note_come(connection.links.me.edge, client);
        self.open.get_mut(client).expect("it has just been opened").connection = Some(connection);
        self.stir(client);
        arrived
    }

    pub fn dismiss(&mut self, client: ClientId, refusal: Refusal, cx: &mut Cx) {
        self.hang_up(client, End::Refused(refusal), cx);
    }

    /// The driver has closed it. Returns whether it was open.
    pub fn on_lost(&mut self, client: ClientId) -> bool {
        self.has(client) && self.end(client, &End::Lost)
    }

    fn hang_up(&mut self, client: ClientId, end: End, cx: &mut Cx) {
        let mut is_told = false;
        if let (Some(seat), End::Refused(refusal) | End::CutShort(refusal)) =
            (self.open.get_mut(client), &end)
        {
            if let Some(connection) = &mut seat.connection {
                let has_connack = connection.has_connack();
                connection.links.socket.refuse(refusal, has_connack, cx.driver);
                is_told = has_connack && connection.links.socket.version == Version::V5;
            }
            // A device of version 3.1.1 cannot be told.
            if self.closings.note(refusal, cx.lane.now().time) {
                let session =
                    seat.connection.as_ref().map(|connection| connection.links.me.session.name.as_str());
                tracing::info!(session, "closing a device's connection: {}", refusal.reason);
            }
        }
        let was_open = self.end(client, &end);
        // A device that saw the close too soon could replace the connection, and so cancel the will that it has asked for.
        let awaits_home = was_open && matches!(end, End::Goodbye(farewell) if farewell.wants_will);
        if is_told || awaits_home {
            let closes_at = cx.lane.now().time + if awaits_home { PATIENCE } else { LINGER };
            self.open.insert(client, Seat { closes_at, is_lingering: true, awaits_home, ..Seat::default() });
        } else if was_open {
            cx.driver.hang_up(client);
            self.hung_up.push(client);
        }
    }

    fn end(&mut self, client: ClientId, end: &End) -> bool {
        let has_ended = self.open.get(client).is_some_and(|seat| seat.is_lingering);
        if (!has_ended || matches!(end, End::CutShort(_)))
            && let Some(connection) = self.stir(client)
        {
            connection.end(end);
        }
        let Some(seat) = self.open.remove(client) else { return false };
        if seat.connection.is_some() {
            self.closing.insert(client, Seat { waits_for: None, ..seat });
        }
        true
    }

    /// Has those speak that may have to repeat something.
    pub fn stir_restless(&mut self) {
        for client in mem::take(&mut self.restless) {
            let Some(seat) = self.closing.get_mut(&client).or_else(|| self.open.get_mut(client)) else {
                continue;
            };
            seat.is_restless = false;
            if seat.waits_for.is_some() || !seat.is_quiet {
                self.stir(client);
            }
        }
    }

    /// Ends a turn.
    pub fn speak(&mut self, cx: &mut Cx) {
        self.review(cx);
        loop {
            self.let_stirred_speak(cx);
            for outcome in self.admission.advance(cx.lane.now().time) {
                match outcome {
                    Outcome::Placed(client) => _ = self.stir(client),
                    Outcome::TurnedAway(client) => {
                        let reason = "too many devices are connecting at once; try again";
                        self.hang_up(client, End::CutShort(Refusal::new(Code::ServerBusy, reason)), cx)
                    }
                }
            }
            if self.stirred.is_empty() {
                return;
            }
        }
    }

    fn let_stirred_speak(&mut self, cx: &mut Cx) {
        let (mut next, now) = (0, cx.lane.now().time);
        while let Some(&client) = self.stirred.get(next) {
            next += 1;
            if self.try_to_move(client, cx) {
                continue;
            }
            let Some(seat) = self.closing.get_mut(&client).or_else(|| self.open.get_mut(client)) else {
                continue;
            };
            let connection = seat.connection.as_mut().expect("only a connection is stirred");
            seat.is_stirred = false;
            let mut must_wait = |connection: &Connection| {
                let namespace = &connection.links.me.session.namespace;
                self.admission.fit(&mut seat.ticket, connection.need(), (namespace, client), now)
            };
            let spoken = connection.speak(must_wait(connection), cx);
            // What it has just done may have ended its need, or given it another.
            let is_waiting = must_wait(connection);
            if let Err(end) = spoken {
                self.hang_up(client, end, cx);
            } else if connection.is_over() {
                self.moves.note_over(connection.links.me.edge);
                self.closing.remove(&client);
                if self.open.get(client).is_some_and(|seat| seat.awaits_home) {
                    self.hang_up(client, End::Lost, cx);
                }
            } else {
                if seat.waits_for.take_if(|work| !connection.must_wait(*work)).is_some() {
                    self.relieved.push(client);
                }
                seat.is_quiet = is_waiting || connection.is_at_rest(now);
                seat.is_queued = is_waiting && !connection.has_connack();
                seat.is_hasty = connection.is_hasty();
                if !is_waiting && !mem::replace(&mut seat.is_restless, true) {
                    self.restless.push(client);
                }
            }
        }
        self.stirred.clear();
    }

    fn review(&mut self, cx: &mut Cx) {
        let now = cx.lane.now().time;
        if self.sweep.is_over() {
            if now - self.swept_at < SWEEP {
                return;
            }
            self.swept_at = now;
            self.closings.sum_up(now, |count, reason| {
                tracing::info!("closed {count} more devices' connections in the last ten seconds: {reason}")
            });
            self.sweep = Sweep::begin(now, SWEEP);
            self.sweeps += 1;
            let is_due = self.sweeps.is_multiple_of(THOROUGH_EVERY);
            self.keys = self.key_source.as_ref().filter(|_| is_due).map(|keys| keys());
            let heard_before = mem::replace(&mut self.owners_heard, cx.lane.owners_heard());
            self.is_thorough = is_due || heard_before != self.owners_heard;
        }
        let is_in_doubt = self.doubt.review(cx.lane);
        let mut outcomes = Vec::new();
        for (client, seat) in self.sweep.next_slice(&mut self.open, now) {
            let outcome = match &mut seat.connection {
                Some(_) if seat.is_queued => Ok(false),
                Some(_) if seat.is_quiet && !(self.is_thorough || seat.is_hasty || is_in_doubt) => Ok(false),
                Some(connection) => connection.review(self.keys.as_deref(), is_in_doubt, cx),
                None if seat.closes_at <= now => Err(End::Lost),
                None => Ok(false),
            };
            if !matches!(outcome, Ok(false)) {
                outcomes.push((client, outcome));
            }
        }
        for (client, outcome) in outcomes {
            match outcome {
                Ok(_) => _ = self.stir(client),
                Err(end) => self.hang_up(client, end, cx),
            }
        }
    }
}
