//! The older spans of a [timeline](super::timeline), at about a sixth of their size.
//!
//! A busy topic has 170 spans after half a year, which would be most of what it takes in memory. Here they lie in blocks.
//! Each has its last span in full, so that a search can pass over it, and the others as differences from their neighbours,
//! which are [packed](ledger::packed). Most topics are written at a steady pace, so a span's entries nearly tell its width.

use ledger::WallTime;
use ledger::packed::{self, Rows};
use ledger::protocol::put;

use super::offset::Offset;

/// A period counts in parts of a millisecond.
const PERIOD_PARTS: u64 = 1 << 12;
/// A block is thinned again once it has grown older by its age divided by this.
const THINNING_DIVISOR: u64 = 8;

/// The entries from the end of the previous span up to `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Span {
    pub end: Offset,
    /// They were stored between these two times. `stored_by` never falls from one span to the next.
    pub stored_from: u64,
    pub stored_by: u64,
    /// The latest publish time of any entry of the topic before `end`.
    pub published_max: u64,
    /// No entry here has a publish time that is further than this behind that of an earlier entry.
    pub disorder: u64,
}

/// A block's last span: its end, its width, its time, how far publish times are ahead of that, and its disorder.
type Whole = (u64, u64, u64, i64, u64);
/// That, its age, its entries, the block's period and its steps.
type Head<'a> = (Whole, u64, u64, u64, &'a [u8]);

#[derive(Debug, Default)]
pub(super) struct PackedSpans {
    bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Block<'a> {
    /// Where it begins among the bytes.
    place: usize,
    last: Span,
    /// How old that was when it was packed.
    age: u64,
    last_entries: u64,
    /// The mean time from one entry to the next.
    period: u64,
    /// They lead back from the last span. Each has a span's entries, by how much it is wider than those foretell, the gap
    /// after it, how far publish times drift until the next one's end, and its disorder.
    steps: &'a [u8],
}

impl PackedSpans {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Adds later spans, which have been thinned `now`, in blocks of at most so many.
    pub fn extend(&mut self, spans: &[Span], block_spans: usize, now: WallTime) {
        let mut steps = Vec::new();
        for block in spans.chunks(block_spans) {
            steps.clear();
            let (period, entries) = add_steps(block, &mut steps);
            let Span { end, stored_from, stored_by, published_max, disorder } = block[block.len() - 1];
            let ahead = published_max.wrapping_sub(stored_by) as i64;
            let last = (end, stored_by.wrapping_sub(stored_from), stored_by, ahead, disorder);
            let head: Head = (last, now.0.saturating_sub(stored_by), entries, period, &steps);
            put(&head, &mut self.bytes);
        }
        self.bytes.shrink_to_fit();
    }

    /// Takes out the newest spans, to be thinned and put back: those from the first block on that has aged enough, or lies
    /// wholly before the offset `start`, and in any case the last block's.
    pub fn open(&mut self, start: u64, now: WallTime) -> Vec<Span> {
        let may_stay = |block: &Block| {
            let age = now.0.saturating_sub(block.last.stored_by);
            start < block.last.end && age <= block.age + block.age / THINNING_DIVISOR
        };
        let kept = self.blocks().take_while(may_stay).count().min(self.blocks().count().saturating_sub(1));
        let spans = self.spans_from(kept);
        let length = self.blocks().nth(kept).map_or(self.bytes.len(), |block| block.place);
        self.bytes.truncate(length);
        spans
    }

    /// The spans of all but so many blocks, oldest first.
    pub fn spans_from(&self, skipped: usize) -> Vec<Span> {
        let mut spans = Vec::new();
        for block in self.blocks().skip(skipped) {
            let first = spans.len();
            spans.extend(block.newest_first());
            spans[first..].reverse();
        }
        spans
    }

    /// The end of the last span that `is_before` something, and the first span that is not.
    pub fn find(&self, is_before: impl Fn(&Span) -> bool) -> (u64, Option<Span>) {
        let mut start = 0;
        for block in self.blocks() {
            if is_before(&block.last) {
                start = block.last.end;
                continue;
            }
            let mut found = block.last;
            for span in block.newest_first() {
                if is_before(&span) {
                    return (span.end, Some(found));
                }
                found = span;
            }
            return (start, Some(found));
        }
        (start, None)
    }

    fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let place = self.bytes.len() - rest.len();
            let ((end, width, stored_by, ahead, disorder), age, last_entries, period, steps) =
                take::<Head>(&mut rest)?;
            let published_max = stored_by.wrapping_add_signed(ahead);
            let stored_from = stored_by.wrapping_sub(width);
            Some(Block {
                place,
                last: Span { end, stored_from, stored_by, published_max, disorder },
                age,
                last_entries,
                period,
                steps,
            })
        })
    }
}

impl<'a> Block<'a> {
    fn newest_first(self) -> impl Iterator<Item = Span> + 'a {
        let (steps, mut later, mut later_entries) = (Rows::<5>::of(self.steps), self.last, self.last_entries);
        let step_back = move |row| {
            let [entries, excess, gap, drift, disorder] = steps.row(row);
            let stored_by = later.stored_from.wrapping_sub(gap);
            let elapsed = later.stored_by.wrapping_sub(stored_by);
            later = Span {
                end: later.end.wrapping_sub(std::mem::replace(&mut later_entries, entries)),
                stored_from: stored_by
                    .wrapping_sub(expected_width(entries, self.period).wrapping_add(excess)),
                stored_by,
                published_max: later.published_max.wrapping_sub(elapsed).wrapping_sub(drift),
                disorder,
            };
            later
        };
        std::iter::once(self.last).chain(steps.indices().map(step_back))
    }
}

impl Span {
    fn width(self) -> u64 {
        self.stored_by.wrapping_sub(self.stored_from)
    }
}

/// The milliseconds that a span of so many entries takes, at a block's `period`.
fn expected_width(entries: u64, period: u64) -> u64 {
    entries.wrapping_mul(period) / PERIOD_PARTS
}

/// Adds a block's step back to each span but its last. Returns its period, and the entries of that last one. Wrapping makes
/// it exact for any numbers.
fn add_steps(block: &[Span], bytes: &mut Vec<u8>) -> (u64, u64) {
    let (first, last) = (block[0], block[block.len() - 1]);
    let elapsed = last.stored_by.wrapping_sub(first.stored_by);
    let period =
        elapsed.wrapping_mul(PERIOD_PARTS).checked_div(last.end.wrapping_sub(first.end)).unwrap_or(0);
    let entries_of = |index: usize| match index.checked_sub(1) {
        Some(before) => block[index].end.wrapping_sub(block[before].end),
        // No step leads on from the first, so any number will do that foretells its width.
        None => first.width().wrapping_mul(PERIOD_PARTS).checked_div(period).unwrap_or(0),
    };
    let step = |index: usize| {
        let (earlier, later, entries) = (block[index], block[index + 1], entries_of(index));
        let elapsed = later.stored_by.wrapping_sub(earlier.stored_by);
        [
            entries,
            earlier.width().wrapping_sub(expected_width(entries, period)),
            later.stored_from.wrapping_sub(earlier.stored_by),
            later.published_max.wrapping_sub(earlier.published_max).wrapping_sub(elapsed),
            earlier.disorder,
        ]
    };
    packed::pack(&Vec::from_iter((0..block.len() - 1).rev().map(step)), bytes);
    (period, entries_of(block.len() - 1))
}

fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    if bytes.is_empty() {
        return None;
    }
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).expect("this module has written them");
    Some(value)
}

#[cfg(test)]
impl PackedSpans {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }
}
