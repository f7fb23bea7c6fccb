//! How many topic watchers, at any broker, are told of a new topic.
//!
//! The topic's owner gives their consumers a head start on its first producer. Each broker keeps a record, on
//! its lease, for each namespace that is watched through it. A count that is too high only costs that producer
//! some time, and one that is too low leaves a consumer to race the producer, as it would with no count at all.

use records::pattern::Pattern;
use records::watchers::Census;
use records::{TopicName, namespace_of};

use super::{CatalogueStore, Failure};
use crate::key;

/// The watchers whose patterns match a topic.
pub async fn count(store: &impl CatalogueStore, topic: &str) -> Result<u32, Failure> {
    let Some(name) = TopicName::from_path(topic).ok().filter(TopicName::is_persistent) else { return Ok(0) };
    let mut watchers = 0_u32;
    for item in store.list(key::watchers_of(namespace_of(topic))).await? {
        for (pattern, count) in item.decode::<Census>()? {
            let name = name.clone();
            let matches = move || Pattern::compile(&pattern).is_ok_and(|pattern| pattern.selects(&name));
            if store.compute(matches).await {
                watchers = watchers.saturating_add(count);
            }
        }
    }
    Ok(watchers)
}
