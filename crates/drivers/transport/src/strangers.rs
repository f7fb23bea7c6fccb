//! A *stranger* is a caller that has not authenticated. Strangers are bounded in number, memory and time.
//! The [`Entrance`] bounds their number. A stranger keeps its [`Place`] on whichever thread it comes to, or a caller could
//! escape all three bounds by a first request that is no login.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::time::{Duration, Instant};

use budget::Charge;
use mio::Waker;
use mio::net::TcpStream;

use crate::ConnectionId;
use crate::entrance::Entrance;

/// Room for a Connect with a long token, or the head of an HTTP request.
pub const STRANGER_BYTES_MAX: usize = 32 << 10;
pub const STRANGER_PATIENCE: Duration = Duration::from_secs(5);
/// That time begins again with each request that is taken, but ends after this. Kafka's login has three, and Java's consumer
/// takes one step of it each time that its application polls.
const LOGIN_TIME_MAX: Duration = Duration::from_secs(30);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// Tells a port's thread that a place has become free, if callers wait for one.
#[derive(Debug)]
struct Bell {
    is_awaited: AtomicBool,
    waker: Arc<Waker>,
}

/// A stranger's place, which goes to a waiting caller when this is dropped.
#[derive(Debug)]
pub(crate) struct Place {
    charge: Charge,
    since: Instant,
    heard_at: Instant,
    bell: Arc<Bell>,
}

impl Place {
    fn is_overdue(&self, now: Instant) -> bool {
        now - self.heard_at >= STRANGER_PATIENCE || now - self.since >= LOGIN_TIME_MAX
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.charge.set(0);
        // With the fence in `admit`, either that sees the free place, or this sees that one is awaited.
        fence(Ordering::SeqCst);
        if self.bell.is_awaited.swap(false, Ordering::Release) {
            self.bell.waker.wake().expect("a waker stays usable");
        }
    }
}

pub(crate) struct Strangers {
    entrance: Entrance<TcpStream>,
    /// By order of arrival on this thread.
    inside: BTreeMap<u64, (ConnectionId, Place)>,
    arrivals: u64,
    review_at: Instant,
    bell: Arc<Bell>,
}

impl Strangers {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self {
            entrance: Entrance::new(),
            inside: BTreeMap::new(),
            arrivals: 0,
            review_at: Instant::now(),
            bell: Arc::new(Bell { is_awaited: AtomicBool::new(false), waker }),
        }
    }

    /// Has a caller wait for a place. Call [`Self::admit`] next.
    pub fn queue(&mut self, peer: SocketAddr, stream: TcpStream) {
        self.entrance.arrive(peer, stream);
    }

    /// Whether callers wait, and a place has become free since [`Self::admit`] last found none.
    pub fn has_waiting(&self) -> bool {
        self.entrance.is_crowded() && !self.bell.is_awaited.load(Ordering::Acquire)
    }

    /// The next caller that may begin, and its place.
    pub fn admit(&mut self) -> Option<(TcpStream, Place)> {
        self.bell.is_awaited.store(self.entrance.is_crowded(), Ordering::Relaxed);
        fence(Ordering::SeqCst);
        let (stream, charge) = self.entrance.admit()?;
        let now = Instant::now();
        Some((stream, Place { charge, since: now, heard_at: now, bell: Arc::clone(&self.bell) }))
    }

    /// Returns its number in the order of arrival.
    pub fn arrive(&mut self, id: ConnectionId, place: Place) -> u64 {
        self.arrivals += 1;
        self.inside.insert(self.arrivals, (id, place));
        self.arrivals
    }

    /// Notes that a stranger has taken a step of its login.
    pub fn note_request(&mut self, number: u64) {
        self.inside.entry(number).and_modify(|(_, place)| place.heard_at = Instant::now());
    }

    pub fn leave(&mut self, number: Option<u64>) -> Option<Place> {
        self.inside.remove(&number?).map(|(_, place)| place)
    }

    /// When a stranger may next have to be closed.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.inside.is_empty()).then_some(self.review_at)
    }

    pub fn overdue(&mut self) -> Vec<ConnectionId> {
        if self.inside.is_empty() || Instant::now() < self.review_at {
            return Vec::new();
        }
        let now = Instant::now();
        self.review_at = now + REVIEW_INTERVAL;
        let overdue = self.inside.values().filter(|(_, place)| place.is_overdue(now));
        overdue.map(|&(id, _)| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_of_a_login_gives_it_more_time_but_not_for_ever() {
        let (network, listener) = (crate::Network::<()>::new().unwrap(), crate::bind("127.0.0.1:0").unwrap());
        let (mut strangers, address) = (Strangers::new(network.waker()), listener.local_addr().unwrap());
        strangers.queue(address, TcpStream::connect(address).unwrap());
        let (_, mut place) = strangers.admit().unwrap();
        let (since, second) = (place.since, Duration::from_secs(1));
        assert_eq!([4, 5].map(|it| place.is_overdue(since + it * second)), [false, true]);
        place.heard_at = since + 28 * second;
        assert_eq!([29, 30].map(|it| place.is_overdue(since + it * second)), [false, true]);
    }
}
