//! The metadata store on etcd.

mod batch;
mod client;
mod endpoints;
mod membership;
mod watch;
mod wire;

pub use client::Client;
pub(crate) use endpoints::Endpoints;
pub use membership::Membership;
