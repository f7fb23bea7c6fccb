//! The gateway's table of nftables. It is replaced whole, in one transaction, and touches only the gateway's own connections.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};

use control::gateway::{Bequest, Plan};

const PREFIX: &str = "ledgerline_";
/// For so long after a renewal the table admits callers. A gateway that was stopped for good then opens nothing any more.
const OPEN_SECONDS: u32 = 10;

#[derive(Clone)]
pub struct Rules {
    pub listen: SocketAddr,
    pub ports: BTreeSet<u16>,
}

impl Rules {
    /// The `listen` of the gateway whose table this line of `nft list tables` names, if it is a gateway's.
    pub fn listen_of(line: &str) -> Option<SocketAddr> {
        let (address, port) = line.strip_prefix("table ip ")?.strip_prefix(PREFIX)?.rsplit_once('_')?;
        Some(SocketAddr::new(address.replace('_', ".").parse().ok()?, port.parse().ok()?))
    }

    /// Those of a table, as `nft` lists it.
    pub fn parse(listen: SocketAddr, listed: &str) -> Self {
        let ports = listed.split_once("proto-dst {").and_then(|(_, rest)| rest.split('}').next());
        Self {
            listen,
            ports: ports.unwrap_or_default().split(',').flat_map(|it| it.trim().parse()).collect(),
        }
    }

    /// The command that lists what [`Self::bequest_in`] reads.
    pub fn listing_of_lanes(&self) -> String {
        format!("list map {} lanes\n", self.table())
    }

    pub fn bequest_in(listed: &str) -> Bequest {
        let elements = listed.split_once("elements = {").and_then(|(_, rest)| rest.split('}').next());
        let parse = |element: &str| {
            let (port, hash) = element.split_once(": 0x")?;
            Some((port.trim().parse().ok()?, u32::from_str_radix(hash.trim(), 16).ok()?))
        };
        elements.unwrap_or_default().split(',').filter_map(parse).collect()
    }

    /// Whether a caller of this address has called the gateway. Containers' and Services' addresses may have the same ports.
    pub fn cover(&self, called: SocketAddr) -> bool {
        let is_local = || UdpSocket::bind((called.ip(), 0)).is_ok();
        self.ports.contains(&called.port())
            && (self.listen.ip() == called.ip() || (self.listen.ip().is_unspecified() && is_local()))
    }

    /// Two gateways on one machine have different tables.
    fn table(&self) -> String {
        format!("ip {PREFIX}{}", self.listen.to_string().replace(|it: char| !it.is_ascii_digit(), "_"))
    }

    /// Adding the table first makes this succeed whether or not it exists.
    pub fn removal(&self) -> String {
        format!("add table {0}\ndelete table {0}\n", self.table())
    }

    /// This fails if the table is gone.
    pub fn renewal(&self) -> String {
        format!("flush set {0} open\nadd element {0} open {{ tcp }}\n", self.table())
    }

    /// Only a connection's first packet meets these rules. One that matches none goes on to the gateway's own socket.
    pub fn script(&self, plan: &Plan, is_forwarded: impl Fn(&SocketAddr) -> bool) -> String {
        let to_us = match self.listen.ip() {
            any if any.is_unspecified() => "fib daddr type local".into(),
            own => format!("ip daddr {own}"),
        };
        let mut arrivals = String::new();
        for (port, all) in &plan.offered {
            let turns = all.iter().enumerate().filter(|(_, onward)| is_forwarded(onward));
            let turns =
                Vec::from_iter(turns.map(|(turn, it)| format!("{turn} : {} . {}", it.ip(), it.port())));
            if !turns.is_empty() {
                // A packet of a connection that has been ended must get a reset, and not begin another.
                arrivals += &format!(
                    "tcp dport {port} {to_us} meta l4proto @open tcp flags & (syn | ack) == syn dnat ip addr . port to numgen inc mod {} map {{ {} }}\n",
                    all.len(),
                    turns.join(", ")
                );
            }
        }
        let ports = Vec::from_iter(self.ports.iter().map(u16::to_string)).join(", ");
        // The broker's answers must come back this way, and it knows a gateway's clients by the gateway's address.
        let brokers = plan.offered.values().flatten().filter(|onward| is_forwarded(onward));
        let brokers = BTreeSet::from_iter(brokers.map(|it| format!("{} . {}", it.ip(), it.port())));
        let brokers = elements(brokers);
        // No rule reads this. It is where the next run finds it, for as long as there are connections to keep.
        let lanes = elements(plan.bequest.iter().map(|(port, hash)| format!("{port} : {hash}")));
        let called = match self.listen.ip() {
            any if any.is_unspecified() => String::new(),
            own => format!("ct original ip daddr {own} "),
        };
        let departures = format!(
            "meta l4proto tcp ct status dnat {called}ct original proto-dst {{ {ports} }} ip daddr . tcp dport @brokers masquerade"
        );
        format!(
            "{}table {} {{\n\
             set open {{\ntype inet_proto\ntimeout {OPEN_SECONDS}s\nelements = {{ tcp }}\n}}\n\
             set brokers {{\ntype ipv4_addr . inet_service\n{brokers}}}\n\
             map lanes {{\ntype inet_service : mark\n{lanes}}}\n\
             chain arrivals {{\ntype nat hook prerouting priority dstnat\n{arrivals}}}\n\
             chain departures {{\ntype nat hook postrouting priority srcnat\n{departures}\n}}\n}}\n",
            self.removal(),
            self.table()
        )
    }
}

/// The line that fills a set or a map. An empty one must have none.
fn elements(all: impl IntoIterator<Item = String>) -> String {
    match Vec::from_iter(all).join(", ") {
        none if none.is_empty() => none,
        some => format!("elements = {{ {some} }}\n"),
    }
}
