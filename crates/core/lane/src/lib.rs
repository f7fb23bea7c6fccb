//! What one thread of a broker decides, without I/O and without knowing any client protocol.
//!
//! A [`Lane`] owns some of the cluster's shards. It claims them, keeps their links to the storage nodes, routes
//! clients' requests to their topics, and gives them up. A protocol borrows it ([`Speaks`]): it calls the lane with
//! typed requests, and hears back through [`Protocol`]. A [`Server`] holds a lane and its protocols. The driver feeds
//! that in the order of a [`turn`], and carries out what it asks of [`Peers`]. [`traffic`] decides when the driver reads
//! each client.
//!
//! Each module is a part that owns its state. Only `lane` knows them all.

#![warn(missing_docs)]

mod attaching;
mod balancer;
pub mod beat;
mod calls;
mod catalogue;
mod client_table;
mod clock;
mod cluster;
mod config;
mod directory;
mod failover;
mod home;
mod lane;
mod lease_renewal;
mod links;
mod lookups;
mod mail;
mod neighbours;
mod port;
mod pulse;
mod relayed_requests;
mod server;
mod sessions;
mod shards;
pub mod traffic;
pub mod turn;

pub use topics::ClientId;

pub use self::catalogue::WATCHERS_MAX;
pub use self::client_table::{ClientTable, Sweep};
pub use self::config::{LaneConfig, Tuning};
pub use self::failover::Reason;
pub use self::home::Home;
pub use self::lane::{Lane, LaneAddress, LaneStats, NoStore};
pub use self::lookups::REFERRAL_LASTS;
pub use self::mail::Mail;
pub use self::neighbours::Post;
pub use self::port::{CoordinatorCall, Destination, Input, LinkId, Peers, Protocol, Referral, Response};
pub use self::pulse::Promptness;
pub use self::server::{Server, ServerInput};
pub use self::sessions::{Absent, Decoded, Dismissal, Lent, Others, Sessions, Speaks, Wires};
pub use self::shards::{Counters, End, Fatal, Timeline};
