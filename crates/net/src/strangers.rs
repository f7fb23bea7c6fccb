//! Callers that have not authenticated are bounded in number, memory and time.
//!
//! When there are too many, newcomers wait in the kernel's queue, where they cost us nothing, and those
//! inside get less time. Turning out the oldest at once would let no handshake finish in a crowd.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use crate::{ConnectionId, Network};

pub const STRANGERS_MAX: usize = 512;
/// Room for a Connect with a long token, or the head of an HTTP request.
pub const STRANGER_BYTES_MAX: usize = 32 << 10;
pub const STRANGER_PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_IN_A_CROWD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Strangers {
    /// By order of arrival.
    waiting: BTreeMap<u64, (Instant, ConnectionId)>,
    arrivals: u64,
}

impl Strangers {
    /// Returns its place in the order.
    pub fn arrive(&mut self, id: ConnectionId) -> u64 {
        self.arrivals += 1;
        self.waiting.insert(self.arrivals, (Instant::now(), id));
        self.arrivals
    }

    pub fn leave(&mut self, place: Option<u64>) {
        place.and_then(|place| self.waiting.remove(&place));
    }

    pub fn room(&self) -> usize {
        STRANGERS_MAX.saturating_sub(self.waiting.len())
    }

    /// When the oldest has had its time.
    pub fn deadline(&self) -> Option<Instant> {
        let patience = if self.room() == 0 { PATIENCE_IN_A_CROWD } else { STRANGER_PATIENCE };
        self.waiting.first_key_value().map(|(_, &(since, _))| since + patience)
    }
}

impl<T> Network<T> {
    /// The caller has authenticated. One with a node's certificate needs no such word.
    pub fn trust(&mut self, id: ConnectionId) {
        self.strangers.leave(self.connections.get_mut(id).and_then(|connection| connection.stranger.take()));
    }

    pub(crate) fn expel_overdue_strangers(&mut self) {
        while self.strangers.deadline().is_some_and(|deadline| deadline <= Instant::now()) {
            let (_, (_, id)) = self.strangers.waiting.pop_first().expect("a deadline is somebody's");
            self.fail(id, io::Error::new(ErrorKind::TimedOut, "it did not authenticate in time"));
        }
    }

    /// Call it after each read.
    pub(crate) fn vet(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get(id).filter(|connection| connection.stranger.is_some())
        else {
            return;
        };
        if connection.socket.as_ref().is_some_and(|socket| socket.peer_is_node()) {
            self.trust(id);
        } else if connection.unread.len() > STRANGER_BYTES_MAX {
            self.fail(id, io::Error::new(ErrorKind::InvalidData, "it sent too much before authenticating"));
        }
    }
}
