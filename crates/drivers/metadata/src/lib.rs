//! The cluster's records in etcd.
//!
//! What each request means is written once, as small transactions on a [`kv::Store`]. Three stores run
//! them: etcd or an [`Embedded`] file, behind a [`Client`], and a deterministic [`MemoryStore`] for the simulator.

pub mod backup;
pub mod broker;
pub mod bucket;
pub mod catalogue;
pub mod checksum;
pub mod cluster;
pub mod copy;
pub mod curfew;
mod earlier_builds;
mod embedded;
pub mod encoding;
mod error;
mod etcd;
mod feed;
pub mod forgotten;
mod founding;
pub mod impasse;
pub mod import;
pub mod in_force;
pub mod inheritance;
pub mod key;
pub mod kv;
pub mod late_rights;
pub mod latecomer;
pub mod limits;
pub mod lineage;
mod location;
mod memory;
mod origin;
mod pages;
pub mod place;
pub mod provider_keys;
pub mod rebuild;
mod record;
pub mod reinstate;
pub mod roll_call;
pub mod seats;
mod stamped_file;
mod starts;

pub use embedded::Embedded;
pub use encoding::Record;
pub use error::{Error, Fatal};
pub use etcd::{Adviser, Client, Copies, Endpoints, Listing, Membership};
pub use location::Location;
pub use memory::{MemoryStore, at_once, if_known, without_waiting};
