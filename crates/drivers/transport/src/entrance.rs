//! The way in to a port that speaks TLS: callers are accepted at once, and wait here for their handshake.
//!
//! [`Lobby`] shares the handshakes among the addresses that call. This adds the bound on how many callers may
//! wait, which is for the whole process because its file descriptors are.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{LazyLock, Mutex};

use budget::{Budget, Charge, Lobby};

use crate::Descriptors;

/// How many callers a port lets try to authenticate at a time. One address gets 512 of the places.
const HANDSHAKES_MAX: usize = 684;
/// Five addresses can take all of those. So this many further addresses get one place each.
const FIRST_PLACES: usize = 340;

static WAITING: LazyLock<Mutex<Budget<IpAddr>>> =
    LazyLock::new(|| Mutex::new(Budget::new(Descriptors::of_process().waiting_callers)));

/// The callers of one port that have not begun their handshake. `T` is a socket.
pub(crate) struct Entrance<T>(Lobby<IpAddr, (T, Charge)>);

impl<T> Entrance<T> {
    pub fn new() -> Self {
        Self(Lobby::new(HANDSHAKES_MAX, FIRST_PLACES))
    }

    /// Whether anybody waits.
    pub fn is_crowded(&self) -> bool {
        !self.0.is_empty()
    }

    /// If too many wait already, this closes the oldest socket of the address that has most waiting.
    pub fn arrive(&mut self, peer: SocketAddr, socket: T) {
        let source = source_of(peer);
        let account = WAITING.lock().expect("nothing panics with this lock held").account(&source);
        if !account.admits(1) {
            drop(self.0.turn_away());
        }
        self.0.arrive(source, (socket, account.charge(1)));
    }

    /// The next caller that may begin, and its place, which it holds until it has authenticated.
    pub fn admit(&mut self) -> Option<(T, Charge)> {
        self.0.admit().map(|((socket, _), place)| (socket, place))
    }
}

/// Who a caller is before it has shown a token. One IPv6 host usually has a whole /64 to choose from.
pub fn source_of(peer: SocketAddr) -> IpAddr {
    match peer.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into(),
        address @ IpAddr::V4(_) => address,
    }
}
