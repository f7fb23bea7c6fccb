//! Closing a consumer of Go's before 0.20 again, in case it was not listening yet.
//!
//! - Client: Go, before 0.20.
//! - Later releases: dropped. They listen from the moment that they subscribe.
//! - Timers: `ROUND`, `EARLY_ROUNDS`, `LAST_ROUND`.
//! - Bug: `journal/bugs/old-go-missed-an-early-close.md`.
//!
//! That client begins to listen for a consumer a moment after it has read the answer to its subscribe. It drops a
//! `CloseConsumer` that comes in between, and then waits for messages for ever. Nothing shows whether it did. But a
//! second close can do no harm: a client that has heard the first listens on this connection again only after the answer
//! to another subscribe, and none is sent after that answer.
//!
//! So a close that follows the answer closely is repeated by the clock. But the client may stand still for any time, and then
//! read the two together. It grants permits once it listens, so any close is also repeated at each grant that follows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::Time;
use topics::ClientId;

/// How often [`MissedCloses::pass_round`] is to be called.
const ROUND: Duration = Duration::from_millis(250);
/// A close that comes this many rounds after the answer is not repeated by the clock. The client logs each needless one.
const EARLY_ROUNDS: u32 = 20;
/// An early close is repeated after 1, 4, 16 and so on rounds, up to this many.
const LAST_ROUND: u32 = 256;
/// So many consumers are remembered. Ids rise, so the lowest is most likely of one that has gone.
const REMEMBERED_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It waits for the answer to this request.
    Subscribing(u64),
    Answered,
    ClosedEarly,
}

/// What is known of one connection's consumers.
#[derive(Debug, Default, PartialEq)]
pub struct MissedCloses {
    /// Those that may not be listening, each with the rounds that it has been at its stage.
    recent: BTreeMap<u64, (Stage, u32)>,
    /// Those that have been sent a close, and have not subscribed since.
    closed: BTreeSet<u64>,
}

impl MissedCloses {
    pub fn on_subscribe(&mut self, consumer_id: u64, request_id: u64) {
        self.closed.remove(&consumer_id);
        self.recent.insert(consumer_id, (Stage::Subscribing(request_id), 0));
        if self.recent.len() > REMEMBERED_MAX {
            self.recent.pop_first();
        }
    }

    /// The consumer has closed itself.
    pub fn on_close(&mut self, consumer_id: u64) {
        self.recent.remove(&consumer_id);
        self.closed.remove(&consumer_id);
    }

    pub fn on_success(&mut self, consumer_id: u64, request_id: u64) {
        self.advance(consumer_id, Stage::Subscribing(request_id), Stage::Answered);
    }

    pub fn on_eviction(&mut self, consumer_id: u64) {
        self.advance(consumer_id, Stage::Answered, Stage::ClosedEarly);
        // A close that goes before the answer is of the earlier attachment.
        if !matches!(self.recent.get(&consumer_id), Some((Stage::Subscribing(_), _))) {
            self.closed.insert(consumer_id);
            if self.closed.len() > REMEMBERED_MAX {
                self.closed.pop_first();
            }
        }
    }

    /// Whether a grant from this consumer shows that it may have missed a close.
    pub fn is_closed(&self, consumer_id: u64) -> bool {
        self.closed.contains(&consumer_id)
    }

    fn advance(&mut self, consumer_id: u64, from: Stage, to: Stage) {
        if let Some(known) = self.recent.get_mut(&consumer_id).filter(|(stage, _)| *stage == from) {
            *known = (to, 0);
        }
    }

    /// Lets a round pass, and calls `remind` for each consumer that is to be closed again.
    pub fn pass_round(&mut self, mut remind: impl FnMut(u64)) {
        self.recent.retain(|&consumer_id, (stage, rounds)| {
            *rounds += 1;
            if *stage == Stage::ClosedEarly && rounds.is_power_of_two() && rounds.ilog2() % 2 == 0 {
                remind(consumer_id);
            }
            *rounds < if *stage == Stage::Answered { EARLY_ROUNDS } else { LAST_ROUND }
        });
    }
}

/// Counts the rounds, for the connections that have [`MissedCloses`].
#[derive(Debug, Default)]
pub struct Rounds {
    clients: Vec<ClientId>,
    due: Time,
}

impl Rounds {
    pub fn add(&mut self, client: ClientId) {
        self.clients.push(client);
    }

    /// If a round is due, calls `pass_round` for each connection. That returns whether the connection is still open.
    pub fn run_if_due(&mut self, now: Time, mut pass_round: impl FnMut(ClientId) -> bool) {
        if self.due <= now {
            self.due = now + ROUND;
            self.clients.retain(|&client| pass_round(client));
        }
    }
}
