//! A lane and the protocols that its clients speak. Each input goes to the one of them that it concerns.
//!
//! Every connection begins with the first protocol, which also closes those that say nothing. It passes to another
//! if that one recognises its first bytes, so one port serves all.

#[cfg(test)]
mod tests;

use ledger::Now;
use topics::ClientId;

use crate::lane::Lane;
use crate::port::{Input, Peers};
use crate::sessions::{Absent, Dismissal, Lent, Sessions, Speaks, Wires};

/// A flush of the lane may give the other protocols more to do. What is left after so many waits for the next turn.
const FLUSHES_MAX: usize = 2;

/// The protocol `S`, with what it is lent.
type Lending<'a, S, X, Y, D> = (&'a mut S, Lent<'a, (&'a mut X, &'a mut Y), D>);

/// What reaches a [`Server`] whose first protocol has the frames `F`.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a frame is large too, and the lint cannot see the size of `F`")]
pub enum ServerInput<F> {
    /// A client has connected.
    ClientOpened(ClientId),
    /// A client has sent a frame. A driver that has bytes calls [`Server::read`] instead.
    Client(ClientId, F),
    /// A connection that was congested can take messages again.
    ClientDrained(ClientId),
    /// The client is alive, but the driver is leaving its frames unread.
    ClientThrottled(ClientId),
    /// A connection has ended. This is not sent for one that the server closed itself.
    ClientClosed(ClientId),
    /// News from the rest of the cluster, which only the lane understands.
    Cluster(Input),
}

/// All that one thread of a broker decides. [`turn`](crate::turn) says in which order a driver calls it.
pub struct Server<A, B = Absent, C = Absent> {
    /// The driver asks it directly about whatever does not involve clients.
    pub lane: Lane,
    /// The connections of its first protocol.
    pub first: A,
    /// Those of its second.
    pub second: B,
    /// Those of its third.
    pub third: C,
}

impl<A> Server<A> {
    /// A server without clients, which speaks one protocol.
    pub fn new(lane: Lane, first: A) -> Self {
        Self { lane, first, second: Absent, third: Absent }
    }

    /// The same server, with a second protocol.
    pub fn and<B>(self, second: B) -> Server<A, B> {
        Server { lane: self.lane, first: self.first, second, third: Absent }
    }
}

impl<A, B> Server<A, B> {
    /// The same server, with a third protocol.
    pub fn and_also<C>(self, third: C) -> Server<A, B, C> {
        Server { lane: self.lane, first: self.first, second: self.second, third }
    }
}

impl<A: Sessions, B: Sessions, C: Sessions> Server<A, B, C> {
    /// Takes one input. Call [`Server::flush`] after any number of them.
    pub fn handle<D: Peers>(&mut self, now: Now, input: ServerInput<A::Frame>, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        self.run_gathered(driver);
        let now = Now { time: self.lane.set_time(now), ..now };
        match input {
            ServerInput::Client(client, frame) => {
                let (first, lent) = &mut self.lend_to_first(driver);
                first.on_frame(client, frame, now, lent);
                self.run_gathered(driver);
            }
            ServerInput::Cluster(input) => {
                let (lane, wires) = &mut self.wired(driver);
                lane.handle(input, wires)
            }
            ServerInput::ClientOpened(client) => {
                let closed = self.first.predecessor(client).or(self.second.predecessor(client));
                if let Some(closed) = closed.or(self.third.predecessor(client)) {
                    self.forget(closed, driver);
                }
                self.first.open(client, now.time);
                self.lane.client_opened(client);
            }
            ServerInput::ClientDrained(client) => {
                self.second.on_drained(client);
                self.third.on_drained(client);
                let (lane, wires) = &mut self.wired(driver);
                lane.client_drained(client, wires)
            }
            ServerInput::ClientThrottled(client) => {
                if self.first.keep_alive(client, now.time, driver)
                    || self.second.keep_alive(client, now.time, driver)
                    || self.third.keep_alive(client, now.time, driver)
                {
                    self.lane.client_throttled(client);
                }
            }
            ServerInput::ClientClosed(client) => self.forget(client, driver),
        }
    }

    /// Looks after the sessions, and flushes the lane.
    pub fn flush<D: Peers>(&mut self, now: Now, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        self.run_gathered(driver);
        let lane_time = self.lane.set_time(now);
        let (first, lent) = &mut self.lend_to_first(driver);
        first.flush(now, lane_time, lent);
        for _ in 0..FLUSHES_MAX {
            let (second, lent) = &mut self.lend_to_second(driver);
            second.flush(now, lane_time, lent);
            let (third, lent) = &mut self.lend_to_third(driver);
            third.flush(now, lane_time, lent);
            let (lane, wires) = &mut self.wired(driver);
            for closed in lane.flush(wires) {
                self.remove(closed);
            }
            self.lane.is_wanted_again = self.second.has_news(&self.lane) || self.third.has_news(&self.lane);
            if !self.lane.is_wanted_again {
                break;
            }
        }
    }

    /// Gives a connection that has just been opened to the second protocol, whose own port it has called.
    pub fn pass_to_second(&mut self, client: ClientId, now: Now) {
        self.first.remove(client);
        self.second.open(client, self.lane.set_time(now));
    }

    /// The part of a flush that delivers what has been confirmed. A flush must still follow.
    pub fn deliver<D: Peers>(&mut self, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        let (lane, wires) = &mut self.wired(driver);
        lane.run_gathered(wires);
        lane.deliver(wires);
    }

    /// Closes a client's connection, and tells it why.
    pub fn dismiss<D>(&mut self, client: ClientId, why: Dismissal, reason: &str, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        self.run_gathered(driver);
        if self.second.has(client) {
            let (second, lent) = &mut self.lend_to_second(driver);
            second.dismiss(client, why, reason, lent)
        } else if self.third.has(client) {
            let (third, lent) = &mut self.lend_to_third(driver);
            third.dismiss(client, why, reason, lent)
        } else {
            let (first, lent) = &mut self.lend_to_first(driver);
            first.dismiss(client, why, reason, lent)
        }
    }

    /// Whether the connection that has sent `bytes` speaks the second protocol.
    #[inline(always)]
    pub(crate) fn chooses_second(&mut self, client: ClientId, bytes: &[u8], now: Now) -> bool {
        if B::recognises(bytes) && self.first.is_new(client) {
            self.pass_to_second(client, now);
        }
        self.second.has(client)
    }

    /// The same for the third.
    #[inline(always)]
    pub(crate) fn chooses_third(&mut self, client: ClientId, bytes: &[u8], now: Now) -> bool {
        if C::recognises(bytes) && self.first.is_new(client) {
            self.first.remove(client);
            self.third.open(client, self.lane.set_time(now));
        }
        self.third.has(client)
    }

    #[inline(always)]
    pub(crate) fn lend_to_first<'a, D>(&'a mut self, driver: &'a mut D) -> Lending<'a, A, B, C, D> {
        (&mut self.first, Lent { lane: &mut self.lane, driver, others: (&mut self.second, &mut self.third) })
    }

    #[inline(always)]
    pub(crate) fn lend_to_second<'a, D>(&'a mut self, driver: &'a mut D) -> Lending<'a, B, A, C, D> {
        (&mut self.second, Lent { lane: &mut self.lane, driver, others: (&mut self.first, &mut self.third) })
    }

    #[inline(always)]
    pub(crate) fn lend_to_third<'a, D>(&'a mut self, driver: &'a mut D) -> Lending<'a, C, A, B, D> {
        (&mut self.third, Lent { lane: &mut self.lane, driver, others: (&mut self.first, &mut self.second) })
    }

    #[inline(always)]
    fn wired<'a, D>(&'a mut self, driver: &'a mut D) -> (&'a mut Lane, Wires<'a, A, B, C, D>) {
        let Self { lane, first, second, third } = self;
        (lane, Wires { own: first, second, third, driver })
    }

    fn run_gathered<D>(&mut self, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        let (lane, wires) = &mut self.wired(driver);
        lane.run_gathered(wires);
    }

    fn remove(&mut self, client: ClientId) -> bool {
        self.first.remove(client) || self.second.remove(client) || self.third.remove(client)
    }

    fn forget<D: Peers>(&mut self, client: ClientId, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        if self.remove(client) {
            let (lane, wires) = &mut self.wired(driver);
            lane.client_closed(client, wires);
        }
    }
}
