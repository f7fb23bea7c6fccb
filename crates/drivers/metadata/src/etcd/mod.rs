//! The metadata store on etcd.

mod admission;
mod adviser;
mod as_of;
mod batch;
mod client;
mod copies;
mod endpoints;
mod listing;
mod membership;
mod nearness;
mod tail;
mod watch;
mod wire;

pub use adviser::Adviser;
pub(crate) use as_of::AsOf;
pub use client::Client;
pub use copies::Copies;
pub use endpoints::Endpoints;
pub use listing::Listing;
pub use membership::Membership;
