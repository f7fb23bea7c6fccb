//! The index of a topic's schemas. Messages name their schema by its version, so a version never changes its meaning.

use serde::{Deserialize, Serialize};

use crate::catalogue::Refusal;
use crate::compatibility::Digest;
use crate::quota::Amounts;
use crate::{Schema, SchemaVersion};

/// Few enough that one transaction can delete them all.
const VERSIONS_MAX: usize = 120;
const BYTES_MAX: usize = 256 << 10;
/// An empty property counts as two bytes, and takes 48 in memory.
const PROPERTIES_MAX: usize = 1024;
/// Of all a topic's versions, which a transitive check reads and the admin API returns together.
const TOPIC_BYTES_MAX: usize = 8 << 20;

/// What the index says of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Lets the schema be recognised without being read.
    pub digest: Digest,
    /// The room that the schema takes in the store.
    pub bytes: u32,
}

/// The versions that a topic has had, in order. A retired one has `None` in its place.
pub struct Versions(pub Vec<Option<Summary>>);

impl Versions {
    /// The versions that have not been retired.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = (SchemaVersion, Summary)> {
        self.0
            .iter()
            .enumerate()
            .filter_map(|(version, summary)| Some((version as SchemaVersion, (*summary)?)))
    }

    /// The versions that have this digest, the latest first.
    pub fn with_digest(&self, digest: Digest) -> impl Iterator<Item = SchemaVersion> {
        self.live().rev().filter(move |(_, summary)| summary.digest == digest).map(|(version, _)| version)
    }

    /// What they take of the quota, when they are kept under this topic's name.
    pub fn cost(&self, topic: &str) -> Amounts {
        self.0.iter().map(|summary| Amounts::of_schema(topic, summary.map_or(0, |it| it.bytes))).sum()
    }

    /// These versions and one more, if the topic has room for it.
    pub fn with(&self, topic: &str, new: Summary) -> Result<Self, Refusal> {
        if self.0.len() >= VERSIONS_MAX {
            return Err(unfit(topic, format!("it has {VERSIONS_MAX} versions already")));
        }
        let versions = Self([&self.0[..], &[Some(new)]].concat());
        if versions.live().map(|(_, summary)| summary.bytes as usize).sum::<usize>() > TOPIC_BYTES_MAX {
            return Err(unfit(topic, format!("its versions may have {TOPIC_BYTES_MAX} bytes in all")));
        }
        Ok(versions)
    }
}

/// Refuses a schema that is too large, before any work is spent on it.
pub fn check_size(topic: &str, schema: &Schema) -> Result<(), Refusal> {
    if schema.properties.len() > PROPERTIES_MAX {
        return Err(unfit(topic, format!("it has more than {PROPERTIES_MAX} properties")));
    }
    if schema.bytes() > BYTES_MAX {
        return Err(unfit(topic, format!("it is larger than {BYTES_MAX} bytes")));
    }
    Ok(())
}

/// The refusal of a schema, for this reason.
pub fn unfit(topic: &str, reason: String) -> Refusal {
    Refusal::IncompatibleSchema(format!("{topic} cannot take this schema: {reason}"))
}
