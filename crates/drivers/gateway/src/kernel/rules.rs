//! The gateway's table of nftables. It is replaced whole, in one transaction, and touches only the gateway's own ports.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use control::gateway::Plan;

pub struct Rules {
    listen: SocketAddr,
    ports: BTreeSet<u16>,
}

impl Rules {
    pub fn new(listen: SocketAddr, ports: BTreeSet<u16>) -> Self {
        Self { listen, ports }
    }

    /// Two gateways on one machine have different tables.
    fn table(&self) -> String {
        format!("ip ledgerline_{}", self.listen.to_string().replace(|it: char| !it.is_ascii_digit(), "_"))
    }

    /// Adding the table first makes this succeed whether or not it exists.
    pub fn removal(&self) -> String {
        format!("add table {0}\ndelete table {0}\n", self.table())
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
                    "tcp dport {port} {to_us} tcp flags & (syn | ack) == syn dnat ip addr . port to numgen inc mod {} map {{ {} }}\n",
                    all.len(),
                    turns.join(", ")
                );
            }
        }
        let ports = Vec::from_iter(self.ports.iter().map(u16::to_string)).join(", ");
        // The broker's answers must come back this way, and it knows a gateway's clients by the gateway's address.
        let departures =
            format!("meta l4proto tcp ct status dnat ct original proto-dst {{ {ports} }} masquerade");
        format!(
            "{}table {} {{\n\
             chain arrivals {{\ntype nat hook prerouting priority dstnat\n{arrivals}}}\n\
             chain departures {{\ntype nat hook postrouting priority srcnat\n{departures}\n}}\n}}\n",
            self.removal(),
            self.table()
        )
    }
}
