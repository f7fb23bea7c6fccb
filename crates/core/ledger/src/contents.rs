//! What a generation says of its shard's records, so that a lost metadata store can be rebuilt from the storage nodes.
//!
//! The first ticket of every generation is its [`Contents`], in the ledger [`LedgerId::CONTENTS`]. Tickets are confirmed
//! in order, so nothing is shown to a client under a generation before Qa disks know where all the earlier ones end.
//! Each later entry of that ledger is a list of [`Trims`], which is confirmed before the store is asked to make them.
//! So a rebuilt record never lists what the nodes were allowed to delete.
//!
//! The contents of a long history would outgrow a frame, so they are split over the first few tickets, and count only whole.

use std::collections::BTreeMap;

use bytes::Bytes;
use formats::{METADATA, Unreadable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::protocol::put;
use crate::record::{Archived, Fork, Volume};
use crate::{
    ClosedGeneration, EntryId, Epoch, Extents, GenerationFormat, GenerationId, Holder, Incarnation, LedgerId,
    NodeName, OpenGeneration, Owner, Payload, Ranges, Repair, Revision, RollCallId, SeatSet, ShardRecord,
    SwapId, Tenure, WallTime,
};

/// In the place of the version, it says that the number of parts follows, and then the first of them.
const IN_PARTS: u8 = u8::MAX;

/// A shard's records, as they were when a generation was opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Contents {
    /// The one under which it was opened.
    pub roll_call: RollCallId,
    /// That roll call's. No other history of the shard has a number from here up to this generation's.
    pub first_free_number: GenerationId,
    /// It names this generation as the open one.
    pub record: ShardRecord,
    /// Oldest first. Their ends are final, but repair may move them to other holders.
    pub closed: Vec<ClosedGeneration>,
    /// Those that were under way.
    pub trims: Trims,
}

/// The layout of [`Contents`]. A record in the middle of it cannot gain a field, so the records' later fields come last.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Contents")]
struct Stored {
    roll_call: RollCallId,
    first_free_number: GenerationId,
    #[serde(with = "OpenedFields")]
    record: ShardRecord,
    closed: Vec<Listed>,
    trims: Trims,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    archived: BTreeMap<GenerationId, Archived>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ShardRecord", rename = "ShardRecord")]
struct OpenedFields {
    epoch: Epoch,
    owner: Owner,
    open: Option<OpenGeneration>,
    written_by: SwapId,
    fork: Option<Box<Fork>>,
    given_up_below: GenerationId,
    /// The swap that opens a generation clears it.
    #[serde(skip)]
    predecessor: Option<Incarnation>,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Listed(#[serde(with = "ListedFields")] ClosedGeneration);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ClosedGeneration", rename = "ClosedGeneration")]
struct ListedFields {
    id: GenerationId,
    tenure: Tenure,
    closed_at: WallTime,
    seats: Vec<Option<Holder>>,
    extra_holders: Vec<Holder>,
    ledgers: Extents,
    repairs: Vec<Repair>,
    vouched: SeatSet,
    lost: Ranges,
    released: BTreeMap<NodeName, Revision>,
    format: GenerationFormat,
    volume: Option<Box<Volume>>,
    #[serde(skip)]
    archived: Option<Archived>,
}

impl From<Contents> for Stored {
    fn from(Contents { roll_call, first_free_number, record, closed, trims }: Contents) -> Self {
        let archived = closed.iter().filter_map(|closed| Some((closed.id, closed.archived?))).collect();
        let closed = closed.into_iter().map(Listed).collect();
        Self { roll_call, first_free_number, record, closed, trims, archived }
    }
}

impl From<Stored> for Contents {
    fn from(Stored { roll_call, first_free_number, record, closed, trims, archived }: Stored) -> Self {
        let mark = |Listed(closed): Listed| ClosedGeneration {
            archived: archived.get(&closed.id).copied(),
            ..closed
        };
        Self { roll_call, first_free_number, record, closed: closed.into_iter().map(mark).collect(), trims }
    }
}

/// For each chain with ledgers that are to go, its first generation that stays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trims(BTreeMap<LedgerId, GenerationId>);

impl Trims {
    /// Lets the chain's ledgers before `keep_from` go.
    pub fn add(&mut self, ledger: LedgerId, keep_from: GenerationId) {
        let wanted = self.0.entry(ledger).or_default();
        *wanted = keep_from.max(*wanted);
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&ledger, &keep_from) in &other.0 {
            self.add(ledger, keep_from);
        }
    }

    /// Whether this generation's ledger is to go.
    pub fn covers(&self, ledger: LedgerId, generation: GenerationId) -> bool {
        self.0.get(&ledger).is_some_and(|&keep_from| generation < keep_from)
    }

    /// The record's ledgers that are to go. A volume's index goes with the last of the others.
    pub fn ledgers_in(&self, closed: &ClosedGeneration) -> Vec<LedgerId> {
        let mut ledgers: Vec<_> =
            closed.ledgers.ids().filter(|&ledger| self.covers(ledger, closed.last())).collect();
        if closed.volume.is_some() && ledgers.len() + 1 == closed.ledgers.len() {
            ledgers.push(LedgerId::INDEX);
        }
        ledgers
    }

    /// Whether nothing is to go.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The entry for some [`Contents`] or [`Trims`]: the version of the metadata format, and then the fields.
pub fn encode(fields: &impl Serialize) -> Payload {
    let mut bytes = vec![METADATA.version];
    METADATA.note_written(fields);
    put(fields, &mut bytes);
    Payload::new(bytes)
}

/// The inverse of [`encode`].
pub fn decode<T: DeserializeOwned>(entry: &[u8]) -> Result<T, Unreadable> {
    let (version, fields) = METADATA.take::<u8>(entry)?;
    METADATA.check(version)?;
    // The zero stands for a last field that was left out.
    match METADATA.take(&[fields, &[0]].concat())? {
        (value, [] | [0]) => Ok(value),
        (_, rest) => Err(METADATA.undecodable(format!("{} bytes are left over", rest.len() - 1))),
    }
}

/// The entries for encoded [`Contents`], of which there are at most so many.
pub(crate) fn split(whole: Payload, parts_max: usize) -> Vec<Payload> {
    if parts_max == 1 {
        return vec![whole];
    }
    let parts = whole.bytes.chunks(whole.bytes.len().div_ceil(parts_max));
    let mut parts = Vec::from_iter(parts.map(|part| whole.bytes.slice_ref(part)));
    parts[0] = [&[IN_PARTS][..], &(parts.len() as u32).to_le_bytes(), &parts[0]].concat().into();
    parts.into_iter().map(Payload::new).collect()
}

/// About how large the [`Contents`] are that begin with this entry.
pub fn whole_bytes(first: &[u8]) -> u64 {
    let count = first.strip_prefix(&[IN_PARTS]).and_then(|rest| rest.first_chunk());
    count.map_or(1, |count| u64::from(u32::from_le_bytes(*count))) * first.len() as u64
}

/// The inverse of [`split`], with the number of entries that it took. `None` if one is missing.
pub(crate) fn join<'a>(entry: impl Fn(EntryId) -> Option<&'a Bytes>) -> Option<(Bytes, u64)> {
    let first = entry(0)?;
    let Some((count, rest)) = first.strip_prefix(&[IN_PARTS]).and_then(|rest| rest.split_first_chunk())
    else {
        return Some((first.clone(), 1));
    };
    let (count, mut whole) = (u32::from_le_bytes(*count).into(), rest.to_vec());
    for id in 1..count {
        whole.extend_from_slice(entry(id)?);
    }
    Some((whole.into(), count))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Extent;
    use crate::protocol::FRAME_BYTES_MAX;

    #[test]
    fn golden_contents() {
        let mut golden = golden::Golden::new(METADATA, "contents");
        golden.heading("The first entry of a generation's contents");
        golden.binary::<Contents>(|fields| encode(fields).bytes.into(), |entry| decode(entry).unwrap());
        golden.heading("The first entries, if the contents are in parts");
        for (number, part) in split(Payload::new(&b"abcde"[..]), 2).iter().enumerate() {
            golden.bytes(format!("Part {number} of \"abcde\""), &part.bytes);
        }
        golden.heading("Each later entry");
        golden.binary::<Trims>(|fields| encode(fields).bytes.into(), |entry| decode(entry).unwrap());
        golden.check();
    }

    #[test]
    fn the_contents_of_any_history_fit_in_frames() {
        let ledgers = (1..=75_000).map(|id| (LedgerId(id), Extent { entries: 100, bytes: 14_000 })).collect();
        let record = crate::OpenGeneration::default().close(ledgers, Vec::new(), WallTime(6)).unwrap();
        let bytes = encode(&Listed(record)).bytes;
        let whole = Payload::new(bytes.repeat(650));
        assert!(whole.bytes.len() > FRAME_BYTES_MAX);
        let parts = split(whole.clone(), whole.bytes.len().div_ceil(16 << 20));
        assert!(parts.iter().all(|part| part.bytes.len() < FRAME_BYTES_MAX / 8));
        assert!(whole_bytes(&parts[0].bytes).abs_diff(whole.bytes.len() as u64) < 1024);
        let join_first = |count: usize| join(|id| Some(&parts[..count].get(id as usize)?.bytes));
        assert!(join_first(parts.len() - 1).is_none());
        assert!(join_first(parts.len()) == Some((whole.bytes, parts.len() as u64)));
    }

    #[test]
    fn contents_say_nothing_of_the_bucket_until_something_is_in_it() {
        let ledgers = [(LedgerId(1), Extent { entries: 2, bytes: 3 })].into();
        let mut contents = Contents {
            roll_call: RollCallId(4),
            first_free_number: GenerationId(5),
            record: ShardRecord::unused(Owner { name: "".into(), incarnation: Default::default() }),
            closed: Vec::from_iter(crate::OpenGeneration::default().close(ledgers, Vec::new(), WallTime(6))),
            trims: Trims::default(),
        };
        let closed = [0, 0, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 1, 1, 2, 3, 0, 0, 0, 0, 1, 0];
        let as_before = [&[3, 4, 5, 0, 0, 0, 0, 0, 0, 0, 1][..], &closed, &[0]].concat();
        assert_eq!(encode(&contents).bytes, as_before);
        assert_eq!(decode(&as_before), Ok(contents.clone()));
        contents.closed[0].archived = Some(Archived { home: crate::ClusterId(7), is_index: false });
        assert_eq!(decode(&encode(&contents).bytes), Ok(contents));
    }
}
