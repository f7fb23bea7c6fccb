//! A load generator that checks every message. It speaks Pulsar's protocol, so it works against Pulsar too. Its producers
//! can also be MQTT devices, which `fleet` keeps connected.
//!
//! The `plan` gives each thread whole topics, with their producers and their consumers. A thread
//! therefore sees both ends of every message that it checks, and shares nothing on the hot path:
//!
//! ```text
//! run ── one for each thread ──▶ worker ──▶ client    sockets, lookups, reconnection
//!  │                               ├──────▶ check     loss, duplication, order, ids, durable acks
//!  └──▶ report ◀───────────────────┴──────▶ measure   latency, stalls, CPU
//! ```

mod args;
mod check;
mod feed;
mod fleet;
mod measure;
mod payload;
mod plan;
mod recorder;
mod report;
mod run;
mod schedule;
mod subscription;
mod worker;

pub use args::Args;
pub use report::Report;
pub use run::run;
