//! The metadata store on etcd.

mod batch;
mod client;
mod endpoints;
mod membership;
mod watch;
mod wire;

pub use client::Client;
pub use membership::Membership;
