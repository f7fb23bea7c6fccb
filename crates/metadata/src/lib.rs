//! The cluster's records in etcd.
//!
//! What each request means is written once, as small transactions on a [`kv::Store`]. Two stores run
//! them: etcd, behind a [`Client`], and a deterministic [`MemoryStore`] for the simulator.

pub mod broker;
pub mod cluster;
mod encoding;
mod error;
mod etcd;
mod feed;
pub mod impasse;
mod key;
pub mod kv;
pub mod member;
mod memory;
pub mod seats;

pub use error::{Error, Fatal};
pub use etcd::{Client, Listing, Membership};
pub use memory::{MemoryStore, at_once};
