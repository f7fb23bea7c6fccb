//! A broker's *door* is one port through which a client reaches every lane of the cluster.
//!
//! A lookup that came through a door tells the client to call the same address again, and to name the lane in its
//! `Connect`. The door reads that one command. Then it hands the socket to a lane of its own broker, or relays the
//! bytes to another broker's lane, and understands nothing that follows.
//!
//! The door checks the token so that a stranger cannot make it call anybody. The lane checks the token again and
//! judges every later command, so a door gives nobody a right.

mod mark;
#[cfg(test)]
mod tests;

use budget::{Account, Charge, Limit};
use control::deserted::Lanes;
use ledger::{ClusterId, Incarnation, Level, Now, Time, Timeouts};
use pulsar_wire::{Command, NO_REQUEST, ServerError};
use records::Change;
use security::Examined;

pub(crate) use self::mark::Mark;
pub use self::mark::Origin;
use crate::events::not_allowed;

/// What a door's relays share for bytes that one side has sent and the other has not taken.
const RELAY_BYTES: usize = 16 << 20;
const READ_BYTES_MIN: usize = 4 << 10;
const READ_BYTES_MAX: usize = 64 << 10;

/// The decisions of one broker's door.
#[derive(Debug)]
pub struct Door {
    cluster: ClusterId,
    me: Incarnation,
    lanes: Lanes,
    is_shut: bool,
    level: Level,
}

/// Where a caller goes.
#[derive(Debug)]
pub enum Way {
    /// Hand the socket to this lane of the door's own broker, which counts it as it does any other.
    HandOver(u16),
    /// Call the lane at this `host:port`, and pass bytes both ways. The charge is for both sockets.
    Relay(String, Charge),
}

/// Why a caller's connection is closed.
#[derive(Debug)]
pub enum TurnedAway {
    /// The caller is sent this first.
    With(Box<Command>),
    /// No live broker has the lane at this `host:port`. The caller is told nothing, since every client takes a closed
    /// connection as a reason to look its topic up again.
    NoSuchLane(String),
    /// The door's broker is cut off, and the caller has named a lane. It is told nothing, and tries the next address of its URL.
    Shut,
}

impl Door {
    /// A door that knows no broker yet. `me` is this run of its own.
    pub fn new(cluster: ClusterId, me: Incarnation, timeouts: Timeouts) -> Self {
        Self { cluster, me, lanes: Lanes::new(timeouts), is_shut: false, level: Level::ONE }
    }

    /// Notes whether the door's broker is cut off from the cluster. Its relays would then hang, and no takeover that closes
    /// them would be heard of, so the door is shut. Returns whether all relays must now be closed.
    pub fn note_isolation(&mut self, is_isolated: bool) -> bool {
        !std::mem::replace(&mut self.is_shut, is_isolated) && is_isolated
    }

    /// Takes what the watch on the metadata store has seen. Returns the lanes whose relays must now be closed.
    pub fn observe(&mut self, change: &Change, now: Time) -> Vec<String> {
        if let Change::Level(level) = change {
            self.level = *level;
        }
        self.lanes.observe(change, now).map(|deserted| deserted.lanes).unwrap_or_default()
    }

    /// Judges a connection's first command, and makes of it the one that the lane must get.
    ///
    /// Its `token` is given if clients must show one. `share_of` gives a holder's share of the broker's connections.
    pub fn admit(
        &self,
        first: &mut Command,
        mut origin: Origin,
        token: Option<&Examined>,
        share_of: impl FnOnce(&str) -> Account,
        now: Now,
    ) -> Result<Way, TurnedAway> {
        let refuse = |refusal| TurnedAway::With(Box::new(refusal));
        let Command::Connect(connect) = first else {
            return Err(refuse(not_allowed("the first command must be Connect")));
        };
        // A lane of release 0.1.0 would take the longer mark for a forgery.
        origin.announced = origin.announced.filter(|_| self.level >= Level::TWO);
        // A caller that names no lane may only want a schema, which the lane can still give.
        if self.is_shut && connect.proxy_to_broker_url.is_some() {
            return Err(TurnedAway::Shut);
        }
        let Ok(subject) = token.map(Examined::subject).transpose() else {
            // A lane refuses it, and counts and logs that. Should the token be good by then, a lane that is not the one
            // which the client has named refuses it for want of a mark.
            if connect.proxy_to_broker_url.is_none() {
                Mark { door: self.me, origin }.put(connect, self.cluster);
            }
            return Ok(Way::HandOver(0));
        };
        // Most clients name a lane as `host:port`, but ClickHouse gives the whole URL that its lookup was told.
        let wanted = connect.proxy_to_broker_url.take().map(|lane| match lane.split_once("://") {
            Some(("pulsar" | "pulsar+ssl", address)) => address.trim_end_matches('/').to_owned(),
            Some(_) | None => lane,
        });
        if wanted.as_ref().is_some_and(|lane| lane.contains('/')) {
            return Err(refuse(not_allowed(
                "proxy_to_broker_url must be HOST:PORT, or the URL that a lookup gave",
            )));
        }
        let earlier = Mark::take(connect, self.cluster);
        if let Some(refusal) = Command::Connect(connect.clone()).refuse_options() {
            return Err(refuse(refusal));
        }
        let was_relayed = earlier.is_some();
        let mark = earlier.unwrap_or(Mark { door: self.me, origin });
        let holder = subject.unwrap_or(&mark.origin.holder);
        mark.put(connect, self.cluster);
        connect.proxy_to_broker_url.clone_from(&wanted);

        // A connection that names no lane is for lookups, which any lane answers.
        let Some(address) = wanted else { return Ok(Way::HandOver(0)) };
        if let Some(lane) = self.lanes.of_broker(self.me, &address) {
            return Ok(Way::HandOver(lane));
        }
        // A lane's address may lead to a door. If that relayed again, a wrong address could make a circle.
        if was_relayed || !self.lanes.is_open(&address, now.time) {
            return Err(TurnedAway::NoSuchLane(address));
        }
        match share_of(holder).try_charge(2) {
            Some(charge) => Ok(Way::Relay(address, charge)),
            None => {
                let limit = Limit::Connections;
                let reason = format!(
                    "{holder} has its share of this broker's connections; close some, or raise {limit}"
                );
                Err(refuse(Command::error(NO_REQUEST, ServerError::TooManyRequests, reason)))
            }
        }
    }

    /// The most to read from one of a door's `sockets` at once. It is not read again until its partner has taken it all.
    ///
    /// That alone bounds the memory. The n-th socket to get stuck holds an n-th of 16 MiB at most, so together they hold
    /// less than 64 MiB, and 4 KiB for each.
    pub fn read_bytes_max(sockets: usize) -> usize {
        (RELAY_BYTES / sockets.max(1)).clamp(READ_BYTES_MIN, READ_BYTES_MAX)
    }
}
