//! A *stranger* is a caller that has not authenticated. Strangers are bounded in number, memory and time.
//! The [`Entrance`] bounds their number.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use budget::Charge;
use mio::net::TcpStream;

use crate::ConnectionId;
use crate::entrance::Entrance;

/// Room for a Connect with a long token, or the head of an HTTP request.
pub const STRANGER_BYTES_MAX: usize = 32 << 10;
pub const STRANGER_PATIENCE: Duration = Duration::from_secs(5);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

struct Stranger {
    id: ConnectionId,
    since: Instant,
    _place: Charge,
}

pub(crate) struct Strangers {
    pub entrance: Entrance<TcpStream>,
    /// By order of arrival.
    inside: BTreeMap<u64, Stranger>,
    arrivals: u64,
    review_at: Instant,
    /// A place has become free since the entrance was last asked.
    pub has_free_place: bool,
}

impl Strangers {
    pub fn new() -> Self {
        Self {
            entrance: Entrance::new(),
            inside: BTreeMap::new(),
            arrivals: 0,
            review_at: Instant::now(),
            has_free_place: false,
        }
    }

    /// Returns its number in the order of arrival.
    pub fn arrive(&mut self, id: ConnectionId, place: Charge) -> u64 {
        self.arrivals += 1;
        self.inside.insert(self.arrivals, Stranger { id, since: Instant::now(), _place: place });
        self.arrivals
    }

    pub fn leave(&mut self, number: Option<u64>) {
        self.has_free_place |= number.and_then(|number| self.inside.remove(&number)).is_some();
    }

    /// When a caller may next have to be admitted or closed.
    pub fn deadline(&self) -> Option<Instant> {
        if self.has_free_place && self.entrance.is_crowded() {
            return Some(Instant::now());
        }
        (!self.inside.is_empty()).then_some(self.review_at)
    }

    pub fn overdue(&mut self) -> Vec<ConnectionId> {
        if self.inside.is_empty() || Instant::now() < self.review_at {
            return Vec::new();
        }
        let now = Instant::now();
        self.review_at = now + REVIEW_INTERVAL;
        let is_overdue = |stranger: &&Stranger| now - stranger.since >= STRANGER_PATIENCE;
        self.inside.values().take_while(is_overdue).map(|stranger| stranger.id).collect()
    }
}
