//! The schemas that the catalogue has admitted to a shard's topics under this owner.
//!
//! They count only while the metadata store is away, so that a client can return to a topic that carries on.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use records::{SchemaVersion, TopicName, feed};
use topics::{Attach, Role};

/// Of one topic. The one that was admitted longest ago gives way.
const SCHEMAS_MAX: usize = 16;

#[derive(Debug, Default)]
pub struct Admitted(BTreeMap<TopicName, Vec<(u64, SchemaVersion)>>);

impl Admitted {
    pub fn note(&mut self, attach: &Attach, version: SchemaVersion) {
        let (key, known) = (key_of(attach), self.0.entry(attach.topic.clone()).or_default());
        known.retain(|&(other, _)| other != key);
        known.truncate(SCHEMAS_MAX - 1);
        known.reserve_exact(1);
        known.insert(0, (key, version));
    }

    pub fn version_for(&self, attach: &Attach) -> Option<SchemaVersion> {
        let (known, key) = (self.0.get(&attach.topic)?, key_of(attach));
        known.iter().find(|&&(other, _)| other == key).map(|&(_, version)| version)
    }

    /// A feed's partition stands for its sources too, which share its schemas.
    pub fn forget(&mut self, topic: &TopicName) {
        self.0.remove(topic);
        if let Some(whole) = feed::of_partition(topic.as_str()) {
            self.0.retain(|source, _| !feed::covers(whole, source.as_str()));
        }
    }

    pub fn forget_namespace(&mut self, namespace: &str) {
        self.0.retain(|topic, _| topic.namespace() != namespace);
    }

    /// A refusal says that the catalogue has changed its mind.
    pub fn forget_schema_of(&mut self, attach: &Attach) {
        if let Some(known) = self.0.get_mut(&attach.topic) {
            let key = key_of(attach);
            known.retain(|&(other, _)| other != key);
        }
    }
}

/// A reader's schema may be none that a writer could use.
fn key_of(attach: &Attach) -> u64 {
    let mut hasher = DefaultHasher::new();
    (&attach.schema, matches!(attach.role, Role::Producer(_))).hash(&mut hasher);
    hasher.finish()
}
