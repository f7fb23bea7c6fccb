//! The [catalogue](records::catalogue) in the store.
//!
//! Every change reads, decides, and then writes only if what it read still stands; else it starts again.
//!
//! Clients decide how much there is and how often it is asked for. So each step here has a bounded size:
//! one page of names, one version of a schema, one comparison. What a namespace may keep is its
//! [quota], and a broker's `Service` shares its time fairly among the namespaces.

mod answer;
pub mod clearances;
pub mod deletions;
mod failure;
mod feed_record;
pub mod feeds;
pub mod grants;
pub mod growths;
pub mod intents;
pub mod listing;
pub mod mirror;
pub mod namespaces;
pub mod quota;
pub mod schemas;
pub mod settings;
pub mod skips;
mod store;
#[cfg(test)]
mod tests;
pub mod topics;
pub mod usage;
pub mod watchers;

pub use self::answer::answer;
pub use self::failure::Failure;
pub use self::store::CatalogueStore;
