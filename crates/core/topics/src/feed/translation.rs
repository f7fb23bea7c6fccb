//! From the versions of a source's schema to those of its feed's.
//!
//! A topic that had versions of its own before the feed keeps their numbers, and numbers the feed's on from there. So
//! this never changes, and is empty for a later topic.

use crate::stored::{FeedRecord, Record};

/// The feed's number for each of the topic's own versions.
#[derive(Debug, Default)]
pub struct Translation(pub Box<[u32]>);

impl Translation {
    /// The feed's number for the version that a message names, unless that stays as it is.
    #[inline]
    pub fn of(&self, version: &[u8]) -> Option<u64> {
        if self.0.is_empty() || probe::planted(probe::Bug::FeedKeepsSchemaVersion) {
            return None;
        }
        let version = u64::from_be_bytes(version.try_into().ok()?);
        Some(version.checked_sub(self.0.len() as u64).unwrap_or_else(|| self.0[version as usize].into()))
    }

    pub fn save(&self) -> Option<Record> {
        (!self.0.is_empty()).then(|| Record::Feed(FeedRecord::Translation(self.0.to_vec())))
    }
}
