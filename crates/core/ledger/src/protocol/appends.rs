//! The appends of one frame, as the bytes that travel.
//!
//! A lane encodes its shards' appends once, straight into the frame that all their seats get, and a node reads them in
//! place. Each append is laid out as a *record* of the node's journal, and goes there without being encoded again.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::encoding::{put, take};
use crate::{Entry, EntryRef, Extent, GenerationId, Key, LedgerId, ShardId, Tenure};

/// By these a frame's appends are guessed, so that their list seldom grows.
const USUAL_APPEND_BYTES: usize = 200;
const USUAL_APPENDS_MAX: usize = 256;

/// Appends for any number of shards, in the order in which each shard's owner made them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appends(Bytes);

/// The entries of a run of one shard's tickets, read in place. With neither entries nor confirmed ends it is a barrier,
/// and waits for the disk only if it is the node's first news of its generation.
#[derive(Debug)]
pub struct AppendRef<'a> {
    /// The open generation.
    pub key: Key,
    /// A seat may get an entry twice, and may miss some.
    pub entries: SmallVec<[EntryRef<'a>; 1]>,
    /// How far each ledger is confirmed, for those that have advanced. They keep a fence reply small, so the node
    /// journals them, but it need not sync them.
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
    /// The bytes of the other fields.
    pub record: &'a [u8],
}

/// An [`AppendRef`] that owns its entries, for those who make or inspect appends one at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Key` and `AppendRef`")]
pub struct Append {
    pub shard: ShardId,
    pub generation: GenerationId,
    pub tenure: Tenure,
    pub entries: Vec<Entry>,
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
}

impl Appends {
    /// Adds one append to the bytes of a frame that is being made.
    #[inline]
    pub fn put(key: Key, entries: &[EntryRef], confirmed_ends: &[(LedgerId, Extent)], bytes: &mut Vec<u8>) {
        put(&(key, entries, confirmed_ends), bytes);
    }

    /// Their records, one after another.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Their encoded size.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// All the appends, or an error: if one does not decode, those before it may have been misread too.
    pub fn read(&self) -> postcard::Result<Vec<AppendRef<'_>>> {
        let mut appends = Vec::with_capacity((self.0.len() / USUAL_APPEND_BYTES).min(USUAL_APPENDS_MAX));
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let ((key, entries, confirmed_ends), after) = take(rest)?;
            let record = &rest[..rest.len() - after.len()];
            appends.push(AppendRef { key, entries, confirmed_ends, record });
            rest = after;
        }
        Ok(appends)
    }

    /// Copies the appends out.
    pub fn to_vec(&self) -> postcard::Result<Vec<Append>> {
        let copy = |AppendRef { key, entries, confirmed_ends, .. }| {
            let Key { shard, generation, tenure } = key;
            let entries = entries.iter().map(EntryRef::to_entry).collect();
            Append { shard, generation, tenure, entries, confirmed_ends }
        };
        Ok(self.read()?.into_iter().map(copy).collect())
    }
}

impl FromIterator<Append> for Appends {
    fn from_iter<I: IntoIterator<Item = Append>>(appends: I) -> Self {
        let mut bytes = Vec::new();
        for append in appends {
            put(&append, &mut bytes);
        }
        bytes.into()
    }
}

impl From<Vec<u8>> for Appends {
    fn from(records: Vec<u8>) -> Self {
        Self(records.into())
    }
}

impl From<Append> for Appends {
    fn from(append: Append) -> Self {
        Self::from_iter([append])
    }
}

impl fmt::Debug for Appends {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_vec() {
            Ok(appends) => appends.fmt(f),
            Err(_) => write!(f, "{} bytes", self.0.len()),
        }
    }
}
