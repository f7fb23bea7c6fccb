//! What the metadata store knows of namespaces, topics and schemas, and the rules for changing it, without I/O.
//!
//! The crate `metadata` reads and writes these records. Whether a schema may follow another, whether a namespace
//! has room, and which topics a pattern selects are decided here.

#![warn(missing_docs)]

pub mod avro;
mod caps;
pub mod catalogue;
mod change;
pub mod compatibility;
pub mod feed;
mod grants;
pub mod intents;
pub mod kafka_settings;
mod layout;
pub mod listing;
pub mod partitions;
pub mod pattern;
pub mod payload;
mod policies;
mod protobuf;
mod provider_keys;
pub mod quota;
mod reach;
mod retention;
mod role;
mod schema;
mod sharding;
mod shown;
mod steps;
mod topic_name;
pub mod translation;
pub mod usage;
pub mod versions;
pub mod watchers;

pub use caps::{Caps, RateCap};
pub use change::Change;
pub use grants::{Action, Grants, Roles, is_part_of};
pub use layout::Layout;
pub use policies::{AutoCreation, Notes, Policies, Settings, Tenant, bytes_of};
pub use provider_keys::ProviderKeys;
pub use reach::Reach;
pub use retention::{BacklogPolicy, LIMITS_LEASE, LIMITS_LEASE_AT_MOST, LimitKinds, Retention};
pub use role::Role;
pub use schema::{Compatibility, Schema, SchemaVersion};
pub use sharding::Sharding;
pub use topic_name::{
    COORDINATORS, DEFAULT_NAMESPACE, HOMES, PARTITION_INFIX, TopicName, TopicNameError, TopicPath,
    namespace_of,
};
