//! What a client protocol implements, and how it borrows the lane.
//!
//! A protocol owns only its connections' sessions. Whatever one client asks may have the lane tell another something,
//! and that one may speak another protocol. So the lane is only lent together with a way out to all its clients.

use ledger::{Now, Time};
use topics::{Address, ClientId, Event, Events};

use crate::lane::Lane;
use crate::port::{Peers, Protocol, Response};
use crate::traffic::Work;

/// The connections that speak one protocol, and that protocol's frames.
pub trait Sessions {
    /// One request, decoded.
    type Frame;

    /// Whether a connection that begins with these bytes speaks this protocol. A server's first one is not asked.
    fn recognises(_first_bytes: &[u8]) -> bool {
        false
    }

    /// Decodes the first frame of `bytes`.
    fn decode(bytes: &[u8]) -> Decoded<Self::Frame>;

    /// The same for this connection, which may be in the middle of a request that is read in pieces.
    #[inline(always)]
    fn decode_for(&self, _: ClientId, bytes: &[u8]) -> Decoded<Self::Frame> {
        Self::decode(bytes)
    }

    /// What pacing and admission need to know of a frame.
    fn work_of(frame: &Self::Frame) -> Work;

    /// Begins a connection's session. Its [predecessor](Self::predecessor) has been removed.
    fn open(&mut self, client: ClientId, now: Time);

    /// Whether this connection has a session here.
    fn has(&self, client: ClientId) -> bool;

    /// Asks for the memory of a connection's session before it is needed.
    fn prefetch(&self, _: ClientId) {}

    /// Whether it has one whose handshake has yet to begin.
    fn is_new(&self, client: ClientId) -> bool;

    /// Whether a connection must be left unread before this work, until [`Self::take_relieved`] names it.
    #[inline(always)]
    fn must_wait(&mut self, _: ClientId, _: Work) -> bool {
        false
    }

    /// A connection that was congested has room again.
    fn on_drained(&mut self, _client: ClientId) {}

    /// The connections that need wait no longer.
    #[inline(always)]
    fn take_relieved(&mut self) -> Vec<ClientId> {
        Vec::new()
    }

    /// Whether the lane has told it something on which it can act only in a flush.
    #[inline(always)]
    fn has_news(&self, _: &Lane) -> bool {
        false
    }

    /// See [`ClientTable::predecessor`](crate::ClientTable::predecessor).
    fn predecessor(&self, client: ClientId) -> Option<ClientId>;

    /// Ends a connection's session, and returns whether it had one.
    fn remove(&mut self, client: ClientId) -> bool;
}

/// What a protocol does, given the driver `D`'s way to the sockets.
pub trait Speaks<D>: Sessions {
    /// The way out to this protocol's own clients.
    fn wire<'a>(&'a mut self, driver: &'a mut D) -> impl Protocol;

    /// Carries out a client's request.
    fn on_frame(
        &mut self,
        client: ClientId,
        frame: Self::Frame,
        now: Now,
        lent: &mut Lent<impl Others<D>, D>,
    );

    /// Tells a client whose frames are being left unread that the broker is alive, and takes the client to be too.
    /// Returns whether it has a session here.
    fn keep_alive(&mut self, client: ClientId, now: Time, driver: &mut D) -> bool;

    /// Tells a client why its connection is being closed, and closes it.
    fn dismiss(&mut self, client: ClientId, why: Dismissal, reason: &str, lent: &mut Lent<impl Others<D>, D>);

    /// Runs the sessions' timers. `now` is by the driver's clock, and `lane_time` by the lane's.
    fn flush(&mut self, now: Now, lane_time: Time, lent: &mut Lent<impl Others<D>, D>);
}

/// What [`Sessions::decode`] has found.
#[derive(Debug)]
pub enum Decoded<F> {
    /// A frame, and how many bytes it took.
    Frame(F, usize),
    /// Less than a frame, and how many bytes that frame takes in all, if that is known yet.
    Partial(Option<usize>),
    /// Bytes that are no frame, and why.
    Malformed(String),
}

/// Why the driver closes a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dismissal {
    /// The client has broken its protocol.
    Malformed,
    /// Its holder has too many connections.
    TooMany,
}

/// What a protocol has for the length of one call. `O` is the server's [other protocols](Others).
pub struct Lent<'a, O, D> {
    /// For whatever tells no client anything. The rest needs [`Lent::with`].
    pub lane: &'a mut Lane,
    /// The way to the sockets.
    pub driver: &'a mut D,
    pub(crate) others: O,
}

impl<O: Others<D>, D> Lent<'_, O, D> {
    /// The lane, and the way out to the clients of all protocols.
    #[inline(always)]
    pub fn with<'a, S>(&'a mut self, own: &'a mut S) -> (&'a mut Lane, LentWires<'a, S, O, D>) {
        let (second, third) = self.others.both();
        (self.lane, Wires { own, second, third, driver: self.driver })
    }
}

type LentWires<'a, S, O, D> = Wires<'a, S, <O as Others<D>>::Second, <O as Others<D>>::Third, D>;

/// The two protocols of a server besides the one that is being called.
pub trait Others<D> {
    /// One of them.
    type Second: Speaks<D>;
    /// The other.
    type Third: Speaks<D>;

    /// Lends them on.
    fn both(&mut self) -> (&mut Self::Second, &mut Self::Third);
}

impl<X: Speaks<D>, Y: Speaks<D>, D> Others<D> for (&mut X, &mut Y) {
    type Second = X;
    type Third = Y;

    #[inline(always)]
    fn both(&mut self) -> (&mut X, &mut Y) {
        (self.0, self.1)
    }
}

/// Passes all that a lane says to the protocol of the client that it is for.
pub struct Wires<'a, S, X, Y, D> {
    pub(crate) own: &'a mut S,
    pub(crate) second: &'a mut X,
    pub(crate) third: &'a mut Y,
    pub(crate) driver: &'a mut D,
}

macro_rules! by_protocol {
    ($wires:ident, $client:expr, $($call:tt)*) => {
        if $wires.second.has($client) {
            $wires.second.wire($wires.driver).$($call)*
        } else if $wires.third.has($client) {
            $wires.third.wire($wires.driver).$($call)*
        } else {
            $wires.own.wire($wires.driver).$($call)*
        }
    };
}

impl<S: Speaks<D>, X: Speaks<D>, Y: Speaks<D>, D> Events for Wires<'_, S, X, Y, D> {
    /// It is inlined so that each caller keeps only the protocol's arm for its own event.
    #[inline(always)]
    fn emit(&mut self, to: Address, event: Event<'_>) {
        by_protocol!(self, to.client, emit(to, event))
    }

    fn ping(&mut self, client: ClientId) {
        by_protocol!(self, client, ping(client))
    }

    #[inline(always)]
    fn is_congested(&mut self, client: ClientId) -> bool {
        by_protocol!(self, client, is_congested(client))
    }

    #[inline(always)]
    fn prefetch(&mut self, client: ClientId) {
        // Finding the client's protocol would be a trip to memory, and all have the one driver.
        self.own.wire(self.driver).prefetch(client);
    }

    fn make_room(&mut self, client: ClientId, bytes: usize) -> bool {
        by_protocol!(self, client, make_room(client, bytes))
    }
}

impl<S: Speaks<D>, X: Speaks<D>, Y: Speaks<D>, D: Peers> Protocol for Wires<'_, S, X, Y, D> {
    fn respond(&mut self, client: ClientId, response: Response<'_>) {
        by_protocol!(self, client, respond(client, response))
    }

    fn close(&mut self, client: ClientId) {
        by_protocol!(self, client, close(client))
    }

    fn peers(&mut self) -> &mut impl Peers {
        self.driver
    }
}

/// Stands for a protocol that a server lacks. It has no connections, so all tests for it compile to nothing.
#[derive(Debug)]
pub struct Absent;

impl Sessions for Absent {
    type Frame = std::convert::Infallible;

    fn decode(_: &[u8]) -> Decoded<Self::Frame> {
        unreachable!("it recognises no connection")
    }

    fn work_of(frame: &Self::Frame) -> Work {
        match *frame {}
    }

    fn open(&mut self, _: ClientId, _: Time) {
        unreachable!("it recognises no connection")
    }

    #[inline(always)]
    fn has(&self, _: ClientId) -> bool {
        false
    }

    fn is_new(&self, _: ClientId) -> bool {
        false
    }

    fn predecessor(&self, _: ClientId) -> Option<ClientId> {
        None
    }

    fn remove(&mut self, _: ClientId) -> bool {
        false
    }
}

impl<D: Peers> Speaks<D> for Absent {
    fn wire<'a>(&'a mut self, driver: &'a mut D) -> impl Protocol {
        Nobody(driver)
    }

    fn on_frame(&mut self, _: ClientId, frame: Self::Frame, _: Now, _: &mut Lent<impl Others<D>, D>) {
        match frame {}
    }

    fn keep_alive(&mut self, _: ClientId, _: Time, _: &mut D) -> bool {
        false
    }

    fn dismiss(&mut self, _: ClientId, _: Dismissal, _: &str, _: &mut Lent<impl Others<D>, D>) {}

    fn flush(&mut self, _: Now, _: Time, _: &mut Lent<impl Others<D>, D>) {}
}

/// The way out to the clients of [`Absent`].
struct Nobody<'a, D>(&'a mut D);

impl<D> Events for Nobody<'_, D> {
    fn emit(&mut self, _: Address, _: Event<'_>) {}

    fn ping(&mut self, _: ClientId) {}

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }
}

impl<D: Peers> Protocol for Nobody<'_, D> {
    fn respond(&mut self, _: ClientId, _: Response<'_>) {}

    fn close(&mut self, _: ClientId) {}

    fn peers(&mut self) -> &mut impl Peers {
        self.0
    }
}
