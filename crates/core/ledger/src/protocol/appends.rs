//! The appends of one frame, as the bytes that travel.
//!
//! A lane encodes its shards' appends once, straight into the frame that all their seats get, and a node reads them in
//! place. Each append is laid out as a *record* of the node's journal, and goes there without being encoded again.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::encoding::put;
use crate::{Entry, EntryRef, Extent, GenerationId, Key, LedgerId, ShardId, Tenure};

/// So many appends and entries of a frame are listed without allocating.
const USUAL_APPENDS: usize = 256;

/// Appends for any number of shards, in the order in which each shard's owner made them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appends(Bytes);

/// The entries of a run of one shard's tickets, read in place. With neither entries nor confirmed ends it is a barrier,
/// and waits for the disk only if it is the node's first news of its generation.
#[derive(Clone, Copy, Debug)]
pub struct AppendRef<'a> {
    /// The open generation.
    pub key: Key,
    /// A seat may get an entry twice, and may miss some.
    pub entries: &'a [EntryRef<'a>],
    /// How far each ledger is confirmed, for those that have advanced. They keep a fence reply small, so the node
    /// journals them, but it need not sync them.
    pub confirmed_ends: &'a [(LedgerId, Extent)],
    /// The bytes of the other fields.
    pub record: &'a [u8],
}

/// Where the parts of a frame's appends lie. It is meant for the stack, which is in the cache when the heap is not.
#[derive(Debug, Default)]
pub struct Listing<'a> {
    appends: SmallVec<[Listed<'a>; USUAL_APPENDS]>,
    entries: SmallVec<[EntryRef<'a>; USUAL_APPENDS]>,
    confirmed_ends: SmallVec<[(LedgerId, Extent); USUAL_APPENDS]>,
}

#[derive(Debug)]
struct Listed<'a> {
    key: Key,
    entries: Range<usize>,
    confirmed_ends: Range<usize>,
    record: &'a [u8],
}

impl Listing<'_> {
    /// The appends, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = AppendRef<'_>> {
        self.appends.iter().map(|listed| AppendRef {
            key: listed.key,
            entries: &self.entries[listed.entries.clone()],
            confirmed_ends: &self.confirmed_ends[listed.confirmed_ends.clone()],
            record: listed.record,
        })
    }
}

/// Adds the items of the list that comes next to `items`, and returns their places.
#[inline]
fn take_list<'a, T: Deserialize<'a>>(
    reader: &mut postcard::Deserializer<'a, postcard::de_flavors::Slice<'a>>,
    items: &mut SmallVec<[T; USUAL_APPENDS]>,
) -> postcard::Result<Range<usize>> {
    let start = items.len();
    for _ in 0..usize::deserialize(&mut *reader)? {
        items.push(T::deserialize(&mut *reader)?);
    }
    Ok(start..items.len())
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

    /// Lists all the appends. After an error none may be used, since those before it may have been misread too.
    pub fn list<'a>(&'a self, listing: &mut Listing<'a>) -> postcard::Result<()> {
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let mut reader = postcard::Deserializer::from_bytes(rest);
            let key = Key::deserialize(&mut reader)?;
            let entries = take_list(&mut reader, &mut listing.entries)?;
            let confirmed_ends = take_list(&mut reader, &mut listing.confirmed_ends)?;
            let (record, after) = rest.split_at(rest.len() - reader.finalize()?.len());
            listing.appends.push(Listed { key, entries, confirmed_ends, record });
            rest = after;
        }
        Ok(())
    }

    /// Copies the appends out.
    pub fn to_vec(&self) -> postcard::Result<Vec<Append>> {
        let copy = |AppendRef { key, entries, confirmed_ends, .. }: AppendRef| {
            let Key { shard, generation, tenure } = key;
            let entries = entries.iter().map(EntryRef::to_entry).collect();
            Append { shard, generation, tenure, entries, confirmed_ends: confirmed_ends.to_vec() }
        };
        let mut listing = Listing::default();
        self.list(&mut listing)?;
        Ok(listing.iter().map(copy).collect())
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

impl From<Bytes> for Appends {
    fn from(records: Bytes) -> Self {
        Self(records)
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
