//! One of the two clusters, over Pulsar's protocol and its admin API.

mod access;
mod admin;
mod consumer;
mod link;
mod pool;
mod producer;
mod topic;

pub use self::access::{Access, SOURCE, TARGET};
pub use self::admin::escaped;
pub use self::topic::{Cluster, GROUP_PREFIX, is_compacted, strings_of};
