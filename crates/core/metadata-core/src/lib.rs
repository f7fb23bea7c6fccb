//! What each request to the metadata store means.
//!
//! A request is written once, as small transactions on a [`kv::Store`], and does no other I/O. The crate `metadata` runs
//! it on etcd or on a file, and the simulator on a deterministic [`MemoryStore`].
//!
//! The folders build on each other in this order: `store`, `cluster`, `recovery`, `catalogue`.

pub mod catalogue;
pub mod cluster;
mod memory;
mod record;
mod recovery;
mod store;

pub use cluster::{
    broker, bucket, copy, editions, feed, forgotten, founding, impasse, in_force, level, limits, lineage,
    place, provider_keys, roll_call, roster, seats,
};
use cluster::{origin, starts};
pub use memory::{MemoryStore, at_once, if_known, without_waiting};
pub use recovery::{backup, freeze, inheritance, late_rights, latecomer, rebuild, reinstate};
pub use store::encoding::{self, Record};
pub use store::error::{Error, Fatal};
pub use store::{checksum, key, kv, pages};
