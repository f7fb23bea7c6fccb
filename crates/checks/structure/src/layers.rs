//! What a crate may depend on, and what a deciding crate may use of the standard library.

use std::collections::BTreeSet;

use crate::source::Source;
use crate::workspace::{Crate, Layer};

/// Libraries that do I/O or run threads. No crate in `core` may be built from one.
const RUNTIMES: &[&str] = &["tokio", "mio", "socket2", "rustix", "libc", "crossbeam-channel"];

/// What the simulator could not control or replay.
const AMBIENT: &[&str] = &[
    "std::env",
    "std::fs",
    "std::net",
    "std::os",
    "std::process",
    "std::thread",
    "std::time::Instant",
    "std::time::SystemTime",
    "std::time::UNIX_EPOCH",
    "rand::rng",
    "rand::random",
    "rand::random_range",
];

/// Addresses are plain values, although they are defined beside the sockets.
const HARMLESS: &[&str] =
    &["std::net::IpAddr", "std::net::Ipv4Addr", "std::net::Ipv6Addr", "std::net::SocketAddr"];

/// Each crate, and those that it must not be built from, even by way of others.
const STRANGERS: &[(&str, &[&str])] = &[
    ("ledger", &["message", "records", "pulsar-wire"]),
    ("storage-engine", &["message", "records", "pulsar-wire"]),
    ("records", &["pulsar-wire"]),
    ("message", &["pulsar-wire"]),
    ("topics", &["pulsar-wire", "pulsar", "lane"]),
    ("lane", &["pulsar-wire", "pulsar"]),
    ("pulsar", &["storage-engine"]),
    ("mqtt", &["storage-engine", "pulsar-wire", "pulsar"]),
];

/// Each crate that only one other may depend on. No server may come to rely on old layouts.
const PRIVATE: &[(&str, &str)] = &[("upgrade", "ledgerline")];

/// Each crate, and the modules of other crates that it must not name.
const FOREIGN_MODULES: &[(&str, &[&str])] =
    &[("pulsar", &["ledger::protocol", "ledger::owner", "ledger::log"])];

/// The dependencies of `member` that point upwards, or at what it must not know.
pub fn upward_imports(member: &Crate, crates: &[Crate]) -> Vec<String> {
    let mut forbidden = BTreeSet::new();
    for dependency in &member.dependencies {
        let is_above = crates.iter().any(|other| other.name == *dependency && other.layer > member.layer);
        let is_anothers = PRIVATE.iter().any(|(name, user)| name == dependency && *user != member.name);
        if is_above || is_anothers || (member.layer == Layer::Core && RUNTIMES.contains(&dependency.as_str()))
        {
            forbidden.insert(dependency.as_str());
        }
    }
    let strangers = listed_for(member, STRANGERS);
    forbidden.extend(built_from(member, crates).into_iter().filter(|name| strangers.contains(name)));
    forbidden.iter().map(|dependency| format!("{} depends on {dependency}", member.name)).collect()
}

/// The places where a crate in `core` reaches for the clock, threads, sockets or files.
pub fn input_and_output(member: &Crate, source: &Source) -> Vec<String> {
    if member.layer != Layer::Core {
        return Vec::new();
    }
    let forbidden = [AMBIENT, listed_for(member, FOREIGN_MODULES)].concat();
    let mut breaches = Vec::new();
    for module in source.modules.values() {
        for path in module.paths_in_full() {
            let is_under = |prefix: &&str| format!("{path}::").starts_with(&format!("{prefix}::"));
            if let Some(prefix) = forbidden.iter().copied().find(is_under)
                && !HARMLESS.iter().any(is_under)
            {
                breaches.push(format!("{}/{} uses {prefix}", member.name, module.file));
            }
        }
    }
    breaches
}

fn listed_for<'a>(member: &Crate, list: &[(&str, &'a [&'a str])]) -> &'a [&'a str] {
    list.iter().find(|(name, _)| *name == member.name).map_or(&[], |(_, listed)| listed)
}

/// The dependencies of `member`, and those of every workspace crate among them.
fn built_from<'a>(member: &'a Crate, crates: &'a [Crate]) -> BTreeSet<&'a str> {
    let mut found = BTreeSet::new();
    let mut unvisited = vec![member];
    while let Some(next) = unvisited.pop() {
        for dependency in &next.dependencies {
            if found.insert(dependency.as_str()) {
                unvisited.extend(crates.iter().find(|other| other.name == *dependency));
            }
        }
    }
    found
}
