//! A broker's side: the gateways that have introduced themselves, by the address from which their clients come.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::Introduction;

/// A gateway that has missed this many checks is taken to have died with its machine. Its clients' connections are then
/// closed, or their consumers would keep their messages and their places for a minute. A restart takes less.
const MISSES_OF_DEATH: u32 = 16;

/// Its kernel goes on forwarding without it, so it is forgotten only after an hour.
const MISSES_TO_FORGET: u32 = 4 * 3600;

/// A gateway that is only [expected](KnownGateways::expect) is forgotten after this many. By then it has introduced itself,
/// or its kernel admits no new caller.
const MISSES_WHILE_EXPECTED: u32 = 60;

/// Beyond this many, the one that has been silent for longest makes room.
const GATEWAYS_MAX: usize = 256;

/// The gateways that a broker knows.
#[derive(Debug, Default)]
pub struct KnownGateways(BTreeMap<IpAddr, (Introduction, u32)>);

impl KnownGateways {
    /// Takes a gateway's check.
    pub fn on_introduction(&mut self, from: IpAddr, introduction: Introduction) {
        self.0.insert(from.to_canonical(), (introduction, 0));
        if self.0.len() > GATEWAYS_MAX {
            let stillest = self.0.iter().max_by_key(|(_, (_, misses))| *misses).map(|(&address, _)| address);
            self.0.remove(&stillest.expect("there are many"));
        }
    }

    /// Takes the address of a gateway that etcd names. Its kernel may forward clients to a broker that has only just
    /// started. Those are told no address until the gateway has introduced itself, since they may not reach the lanes' own.
    pub fn expect(&mut self, gateway: IpAddr) {
        if !gateway.is_loopback() && self.0.len() < GATEWAYS_MAX {
            let misses = MISSES_TO_FORGET - MISSES_WHILE_EXPECTED;
            self.0.entry(gateway.to_canonical()).or_insert((Introduction::default(), misses));
        }
    }

    /// Call it once in each [`CHECK_EVERY`](super::CHECK_EVERY) for which the broker has been awake. Returns the
    /// gateways whose clients' connections must now be closed.
    pub fn tick(&mut self) -> Vec<IpAddr> {
        self.0.retain(|_, (_, misses)| {
            *misses += 1;
            *misses < MISSES_TO_FORGET
        });
        self.0
            .iter()
            .filter(|(_, (_, misses))| *misses == MISSES_OF_DEATH)
            .map(|(&address, _)| address)
            .collect()
    }

    /// Whether a connection from this address has come through a gateway.
    pub fn includes(&self, caller: IpAddr) -> bool {
        self.0.contains_key(&caller.to_canonical())
    }

    /// The `host:port` at which a caller reaches the lane whose own is `lane`. `None` means that it has no way there yet.
    pub fn address_for(&self, caller: IpAddr, lane: &str) -> Option<String> {
        match self.0.get(&caller.to_canonical()) {
            Some((gateway, _)) => Some(format!("{}:{}", gateway.host, gateway.ports.get(lane)?)),
            None => Some(lane.into()),
        }
    }
}
