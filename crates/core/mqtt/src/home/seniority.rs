//! An older connection never takes a session that a newer one has had.
//!
//! A `CONNECT` may wait at a paused broker while its device gives up, and finishes its work elsewhere. Served after that,
//! it would undo that work. No close need ever arrive, and MQTT numbers no connections, so they are ordered by their ages.
//!
//! No two machines' clocks are compared. Each home has a clock of its own, which its owners take turns to advance. It
//! omits the time without an owner, so earlier connections seem newer than they are. At worst a device must call again.

use ledger::{Epoch, Time};

/// A connection that is older than this gets no session, so a home need remember none for longer.
const REMEMBERED_MILLIS: u64 = 40_000;
/// Connections that were opened so close together count as simultaneous. A kernel may count ages in steps of 10 ms.
const SIMULTANEOUS_MILLIS: u64 = 30;
/// What a takeover counts for. Without it, a device that calls just as its home has moved could seem to be late.
const TAKEOVER_MILLIS: u64 = 250;

/// One owner's part of a home's clock, which counts milliseconds.
#[derive(Clone, Copy, Default)]
pub struct HomeClock(Option<(Option<Epoch>, u64, Time)>);

impl HomeClock {
    /// Under each `epoch` of the home's shard, it goes on from what is `saved`. `now` must include this process's pauses.
    pub fn read(&mut self, epoch: Option<Epoch>, saved: u64, now: Time) -> u64 {
        self.0.take_if(|(known, ..)| *known != epoch);
        let (_, start, since) =
            *self.0.get_or_insert((epoch, saved.max(REMEMBERED_MILLIS) + TAKEOVER_MILLIS, now));
        start + (now - since).as_millis() as u64
    }
}

/// Whether a connection from before `called_at` may still apply.
pub fn must_remember(called_at: u64, clock: u64) -> bool {
    clock < called_at + REMEMBERED_MILLIS
}

/// How a connection stands to all that its session has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Newest,
    Outdated,
    /// A note was so long on its way that the age must be measured again.
    Unknown,
}

/// The connection had this `age` at some moment between `invited_at` and `clock`.
pub fn standing_of(age: u64, (invited_at, clock): (u64, u64), last_called_at: u64) -> Standing {
    let bar = last_called_at.max(clock - REMEMBERED_MILLIS).saturating_sub(SIMULTANEOUS_MILLIS);
    if invited_at.saturating_sub(age) >= bar {
        Standing::Newest
    } else if clock.saturating_sub(age) < bar {
        Standing::Outdated
    } else {
        Standing::Unknown
    }
}
