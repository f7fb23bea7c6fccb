//! A deterministic simulator of the code that ships.
//!
//! The real [`lane::Lane`], [`storage_engine::Node`] and metadata requests run in one thread, in virtual time,
//! over a network, disks and clocks that misbehave. One seed gives one run. Every answer to every
//! client is checked against the promises as it leaves its broker; then the faults end and the
//! cluster must serve everyone; then the power fails and everything must still be there.

mod agenda;
mod aside;
mod backup;
mod billing;
mod broker;
mod bucket;
mod capacity;
mod changes;
mod check;
mod client;
mod clock;
mod copies;
mod devices;
mod dice;
mod disk;
mod drill;
mod env;
mod fault;
mod full_disks;
mod growth;
mod host;
mod interruptions;
mod kafka;
mod late_rack;
mod layout;
mod lease;
mod limits_lease;
mod many_nodes;
mod metadata;
mod mirrors;
mod network;
mod operator;
mod outage;
mod overload;
mod regions;
mod repair_pace;
mod routing;
mod run;
mod scenario;
mod scrubs;
mod sharing;
mod sickness;
mod soak;
mod storage;
mod stuck_roll;
mod trace;
mod unreached;
mod upgrade;
mod workload;
mod world;

pub use aside::Separation;
pub use check::{Promise, Violation};
pub use client::Kind;
pub use drill::Drill;
pub use fault::{Fault, Script};
pub use late_rack::Lateness;
pub use outage::Outage;
pub use overload::Bottleneck;
pub use run::{Report, Run};
pub use sickness::Sickness;
pub use soak::{Soak, Tally};
pub use trace::Fingerprint;
