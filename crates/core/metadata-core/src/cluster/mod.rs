//! The records by which a running cluster works: its nodes, its shards and their seats, its roll calls and its limits.

pub mod broker;
pub mod bucket;
pub mod copy;
pub mod editions;
pub mod feed;
pub mod forgotten;
pub mod founding;
pub mod impasse;
pub mod in_force;
pub mod level;
pub mod limits;
pub mod lineage;
mod nodes;
pub(crate) mod origin;
pub mod place;
pub mod provider_keys;
pub mod roll_call;
pub mod roster;
pub mod seats;
pub(crate) mod starts;

pub use self::nodes::*;
