//! The index of a topic's schemas. Messages name their schema by its version, so a version never changes its meaning.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::catalogue::Refusal;
use crate::compatibility::Digest;
use crate::quota::Amounts;
use crate::{Schema, SchemaVersion};

/// Few enough that one transaction can delete them all.
const VERSIONS_MAX: usize = 120;
/// Of all the topics that have had one name. Few enough that their index stays a small record.
const NUMBERS_MAX: usize = 4096;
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

/// All that is kept under one name, but for the schemas themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaIndex {
    /// Those that are kept under this name.
    pub versions: Versions,
    /// Those of them that decode messages, but set no rule for others and are not their latest.
    pub aside: BTreeMap<SchemaVersion, Aside>,
    /// The versions of its feed's that a source has used, in order, unless it simply follows the feed's.
    pub brought: Vec<(SchemaVersion, Summary)>,
    /// How many of the last versions have been added since sources note what they use. Any source may have used the others.
    pub tracked: u64,
    /// How many numbers precede its versions. They may have been given to schemas that are forgotten. The other fields count from here.
    pub spent: SchemaVersion,
}

/// Why a version is set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aside {
    /// A source had it before the feed.
    Adopted,
    /// A client brought it to a source, and had no right on the whole feed.
    Guest,
    /// It has been deleted with its topic or by force, and a message may still name it. The same schema gets its number again.
    Former,
    /// It has been deleted without force. That is the same, but the schema gets a new number.
    Deleted,
}

impl SchemaIndex {
    /// What it takes of the quota, when it is kept under this name.
    pub fn cost(&self, name: &str) -> Amounts {
        let brought = (!self.brought.is_empty()).then_some(size_of_val(&self.brought[..]) as u32);
        let sizes = self.versions.0.iter().map(|summary| summary.map_or(0, |summary| summary.bytes));
        let spent = (self.spent > 0 && self.versions.0.is_empty()).then_some(0);
        sizes.chain(brought).chain(spent).map(|bytes| Amounts::of_schema(name, bytes)).sum()
    }

    /// The number after its last.
    pub fn end(&self) -> SchemaVersion {
        self.spent + self.versions.0.len() as SchemaVersion
    }

    /// Whether its versions have outlived their topic.
    pub fn is_of_deleted_topic(&self) -> bool {
        self.versions.live().all(|(version, _)| self.is_former(version))
    }

    /// What is left when they are deleted: every number keeps its meaning, and the history is empty.
    pub fn after_deletion(&self, how: Aside) -> Self {
        let aside = (0..self.versions.0.len() as SchemaVersion).map(|version| (version, how));
        Self { versions: self.versions.clone(), aside: aside.collect(), spent: self.spent, ..Self::default() }
    }

    /// The same with its former versions retired: their numbers stay taken, and decode nothing. Those that were deleted without
    /// force stay, since the topic's own messages name them.
    pub fn without_former(&self) -> Self {
        let mut index = self.clone();
        for (version, _) in
            self.versions.live().filter(|(version, _)| self.aside.get(version) == Some(&Aside::Former))
        {
            index.versions.0[version as usize] = None;
        }
        index
    }

    /// Whether a version has been deleted.
    pub fn is_former(&self, version: SchemaVersion) -> bool {
        matches!(self.aside.get(&version), Some(Aside::Former | Aside::Deleted))
    }

    /// Whether a version could be added without a former one's giving way.
    pub fn has_spare_room(&self, new: Summary) -> bool {
        self.versions.0.len() < VERSIONS_MAX && self.versions.with(new).fit()
    }

    /// Adds a version for this topic, if there is room. Guests may take half of it, and former versions give theirs up.
    pub fn add(&mut self, topic: &str, new: Summary, aside: Option<Aside>) -> Result<SchemaVersion, Refusal> {
        if aside == Some(Aside::Guest) {
            let guests =
                self.versions.live().filter(|(version, _)| self.aside.get(version) == Some(&Aside::Guest));
            let sizes: Vec<_> =
                guests.map(|(_, guest)| guest).chain([new]).map(|guest| guest.bytes as usize).collect();
            if sizes.len() > VERSIONS_MAX / 2 || sizes.iter().sum::<usize>() > TOPIC_BYTES_MAX / 2 {
                let reason =
                    "its feed has too many from tokens for single sources; upload this one to the feed";
                return Err(unfit(topic, reason.into()));
            }
        }
        let version = self.versions.0.len() as SchemaVersion;
        if self.versions.0.len() >= NUMBERS_MAX {
            let reason = format!("its name has had {NUMBERS_MAX} versions; use another");
            return Err(unfit(topic, reason));
        }
        if (0..version).filter(|&earlier| !self.is_former(earlier)).count() >= VERSIONS_MAX {
            return Err(unfit(topic, format!("it has {VERSIONS_MAX} versions already")));
        }
        let mut versions = self.versions.with(new);
        while !versions.fit() {
            let Some((oldest, _)) = versions.live().find(|&(earlier, _)| self.is_former(earlier)) else {
                return Err(unfit(topic, format!("its versions may have {TOPIC_BYTES_MAX} bytes in all")));
            };
            versions.0[oldest as usize] = None;
        }
        self.versions = versions;
        self.tracked += 1;
        self.aside.extend(aside.map(|aside| (version, aside)));
        Ok(version)
    }
}

/// The versions that a topic has had, in order. A retired one has `None` in its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions(pub Vec<Option<Summary>>);

impl Versions {
    /// The versions that have not been retired.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = (SchemaVersion, Summary)> {
        self.0
            .iter()
            .enumerate()
            .filter_map(|(version, summary)| Some((version as SchemaVersion, (*summary)?)))
    }

    fn with(&self, new: Summary) -> Self {
        Self([&self.0[..], &[Some(new)]].concat())
    }

    fn fit(&self) -> bool {
        let bytes: usize = self.live().map(|(_, summary)| summary.bytes as usize).sum();
        self.live().count() <= VERSIONS_MAX && bytes <= TOPIC_BYTES_MAX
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
