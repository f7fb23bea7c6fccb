//! The sizes of some consecutive entries: each by itself, or only their sum.

use std::ops::Range;

use message::Metadata;

use crate::api::Weight;
use crate::cursor::Cursor;
use crate::entries::{CachedEntry, Offset, metadata_of};

/// A cursor answers for this many entries at once, from a multiple of it.
pub const WORD: u64 = u64::BITS as u64;

/// Of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub messages: u32,
    pub bytes: u32,
}

impl Size {
    #[inline]
    fn new(messages: u32, bytes: usize) -> Self {
        Self { messages, bytes: bytes.try_into().unwrap_or(u32::MAX) }
    }

    #[inline]
    pub fn of(entry: &CachedEntry) -> Self {
        if entry.summary.is_chunk {
            return Self::by_metadata(&metadata_of(&entry.body), entry.body.bytes.len());
        }
        Self::new(entry.summary.messages(), entry.body.bytes.len())
    }

    /// A subscription acks a message's early chunks as it passes them, so the last one weighs for them all.
    pub fn by_metadata(metadata: &Metadata, bytes: usize) -> Self {
        match metadata.chunk {
            None => Self::new(metadata.batch_size.unwrap_or(1), bytes),
            Some(chunk) if chunk.is_last() => Self::new(1, bytes.max(metadata.chunked_bytes as usize)),
            Some(_) => Self::new(0, 0),
        }
    }
}

/// The entries from the end of the previous span up to `end`. It is never empty.
#[derive(Debug)]
pub struct Span {
    pub end: Offset,
    pub detail: Detail,
    /// Whether a read has told its sizes, and the state ledger has only their sum.
    pub is_news: bool,
}

#[derive(Debug)]
pub enum Detail {
    Each(Box<[Size]>),
    Summed(Sum),
}

/// Entries that are taken to be alike.
#[derive(Clone, Debug)]
pub struct Sum {
    pub total: Weight,
    /// By how many bytes that may misjudge its first entries, however many are taken. A miscounted message counts as one of
    /// the mean size. If this is all of its bytes, the whole is a guess.
    pub error: u64,
    /// By how many messages it may miscount them. Compressed messages weigh so little that `error` would allow thousands.
    /// It is 0 only if all have the same number, and is not saved.
    pub miscount: u64,
    /// Those among them that acks had passed by. Delayed messages, say, need not resemble their neighbours.
    pub gaps: Option<Box<Weight>>,
    /// Whether each is known to have one message. The totals cannot tell: they may be a guess, and early chunks make up for
    /// batches. It is not saved.
    pub are_single: bool,
    /// Whether a read may have cut it from a larger sum, so that `total` is itself an estimate. It is not saved.
    pub is_part: bool,
    /// Whether `gaps` is the true sum of so many entries. It is not saved.
    pub are_gaps_exact: bool,
    /// No entry has fewer bytes. It is not saved.
    pub smallest: u32,
}

impl Span {
    pub fn new(end: Offset, detail: Detail) -> Self {
        Self { end, detail, is_news: false }
    }

    pub fn offsets(&self) -> Range<Offset> {
        let entries = match &self.detail {
            Detail::Each(sizes) => sizes.len() as u64,
            Detail::Summed(sum) => sum.total.entries,
        };
        self.end - entries..self.end
    }

    pub fn total(&self) -> Weight {
        match &self.detail {
            Detail::Each(sizes) => total_of(sizes),
            Detail::Summed(sum) => sum.total,
        }
    }

    /// What is unacked of those of its entries that lie within `wanted`.
    pub fn weigh(&self, cursor: &Cursor, wanted: &Range<Offset>) -> Weight {
        let offsets = self.offsets();
        match &self.detail {
            Detail::Each(sizes) => weigh_each(offsets.start, sizes, cursor, wanted),
            Detail::Summed(sum) => sum.weigh(cursor, &overlap(&offsets, wanted)),
        }
    }
}

impl Sum {
    /// Of entries that this owner has not seen.
    pub fn unseen(total: Weight, error: u64, miscount: u64, gaps: Option<Box<Weight>>) -> Self {
        Self {
            total,
            error,
            miscount,
            gaps,
            are_single: false,
            is_part: true,
            are_gaps_exact: false,
            smallest: 0,
        }
    }

    /// Whether nobody has seen its entries, so that all of its bytes may be in any one of them.
    pub fn is_guess(&self) -> bool {
        self.error >= self.total.bytes.max(1)
    }

    fn weigh(&self, cursor: &Cursor, offsets: &Range<Offset>) -> Weight {
        let unacked = cursor.unacked_in(offsets);
        if unacked == self.total.entries {
            return self.total;
        }
        let unreached = offsets.end.saturating_sub(cursor.acked_end().max(offsets.start));
        (self.gaps_like().share(unacked - unreached) + self.total.share(unreached)).at_most(self.total)
    }

    /// What an entry in a gap is taken to resemble.
    pub fn gaps_like(&self) -> Weight {
        self.gaps.as_deref().copied().unwrap_or(self.total)
    }
}

pub fn total_of(sizes: &[Size]) -> Weight {
    let mut total = Weight { entries: sizes.len() as u64, ..Weight::default() };
    for size in sizes {
        total.messages += u64::from(size.messages);
        total.bytes += u64::from(size.bytes);
    }
    total
}

/// The weight of the entries whose bits are set, of which the lowest stands for the first of `sizes`.
pub fn total_where(sizes: &[Size], bits: u64) -> Weight {
    let chosen = sizes.chunks(1).enumerate().filter(|(index, _)| bits >> index & 1 == 1);
    chosen.map(|(_, size)| total_of(size)).sum()
}

/// What is unacked of the entries from `first` on, as far as they lie within `wanted`.
pub fn weigh_each(first: Offset, sizes: &[Size], cursor: &Cursor, wanted: &Range<Offset>) -> Weight {
    let Range { mut start, end } = overlap(&(first..first + sizes.len() as u64), wanted);
    let slice = |start: Offset, end: Offset| &sizes[(start - first) as usize..(end - first) as usize];
    let mut weight = Weight::default();
    let acked_end = cursor.acked_end().min(end);
    while start < acked_end {
        let word_end = (start + 1).next_multiple_of(WORD).min(end);
        weight += total_where(slice(start, word_end), cursor.unacked_bits(start));
        start = word_end;
    }
    if start < end { weight + total_of(slice(start, end)) } else { weight }
}

/// It is empty, and may end before it starts, if the two lie apart.
pub fn overlap(first: &Range<Offset>, second: &Range<Offset>) -> Range<Offset> {
    first.start.max(second.start)..first.end.min(second.end)
}
