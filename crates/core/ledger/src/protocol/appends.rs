//! The appends of one frame, as the bytes that travel.
//!
//! Under load nearly every message is alone in its shard's turn, so whatever an append costs, each message pays three
//! times. A lane therefore encodes its shards' appends straight into one buffer for each node, and the node reads them
//! in place: neither side allocates for an append. Each append ends with its *record*, which is laid out as the node's
//! journal keeps it, and goes there without being encoded again.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::encoding::{put, take};
use crate::id::Ticket;
use crate::{Entry, EntryRef, Epoch, Extent, GenerationId, Key, LedgerId, RollCallId, ShardId, Tenure};

/// Appends for any number of shards, in the order in which each shard's owner made them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appends(#[serde(with = "serde_bytes")] Vec<u8>);

/// What an append says besides its entries and confirmed ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// The sender's claim. It is used only to tell which owner is alive: fencing goes by the generation.
    pub epoch: Epoch,
    /// The roll call under which the generation was opened. It is left out once the seat has taken an append.
    pub roll_call: Option<RollCallId>,
    /// Echoed in the reply; it means nothing to the node.
    pub tickets: Range<Ticket>,
}

/// The entries that one seat gets from a run of a shard's tickets, read in place. With no entries it is a barrier or a
/// heartbeat, and waits for the disk only if it is the node's first news of its generation.
#[derive(Debug)]
pub struct AppendRef<'a> {
    /// Who sends it, and what to echo.
    pub heading: Heading,
    /// The open generation.
    pub key: Key,
    /// A seat may get an entry twice, and may miss some.
    pub entries: SmallVec<[EntryRef<'a>; 1]>,
    /// How far each ledger is confirmed, for those that have advanced. They keep a fence reply small, so the node
    /// journals them, but it need not sync them.
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
    /// The bytes of the last three fields.
    pub record: &'a [u8],
}

/// An [`AppendRef`] that owns its entries, for those who make or inspect appends one at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Heading`, `Key` and `AppendRef`")]
pub struct Append {
    pub epoch: Epoch,
    pub roll_call: Option<RollCallId>,
    pub tickets: Range<Ticket>,
    pub shard: ShardId,
    pub generation: GenerationId,
    pub tenure: Tenure,
    pub entries: Vec<Entry>,
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
}

impl Appends {
    /// None yet, with room for so many bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Adds one append.
    pub fn push(
        &mut self,
        heading: &Heading,
        key: Key,
        entries: &[EntryRef],
        confirmed_ends: &[(LedgerId, Extent)],
    ) {
        put(&(heading, key, entries, confirmed_ends), &mut self.0);
    }

    /// Their encoded size.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// All the appends, or an error: if one does not decode, those before it may have been misread too.
    pub fn read(&self) -> postcard::Result<Vec<AppendRef<'_>>> {
        let mut appends = Vec::new();
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let (heading, from_record) = take(rest)?;
            let ((key, entries, confirmed_ends), after) = take(from_record)?;
            let record = &from_record[..from_record.len() - after.len()];
            appends.push(AppendRef { heading, key, entries, confirmed_ends, record });
            rest = after;
        }
        Ok(appends)
    }

    /// Copies the appends out.
    pub fn to_vec(&self) -> postcard::Result<Vec<Append>> {
        let copy = |AppendRef { heading, key, entries, confirmed_ends, .. }| {
            let (Heading { epoch, roll_call, tickets }, Key { shard, generation, tenure }) = (heading, key);
            let entries = entries.iter().map(EntryRef::to_entry).collect();
            Append { epoch, roll_call, tickets, shard, generation, tenure, entries, confirmed_ends }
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
        Self(bytes)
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
