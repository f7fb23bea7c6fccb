//! The older spans of a [timeline](super::timeline), at about a third of their size.
//!
//! A busy topic has 170 spans after half a year, which would be most of what it takes in memory. Here they lie in blocks.
//! Each has its last span in full, so that a search can pass over it, and the others as differences from their neighbours.

use ledger::WallTime;
use ledger::protocol::put;

use super::offset::Offset;

/// How many spans a block has at most.
pub(super) const BLOCK_SPANS: usize = if probe::ENABLED { 3 } else { 16 };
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

/// From one span to the next: the entries, the earlier one's width, the gap, how far publish times have drifted, and the
/// earlier one's disorder. All but the first two are small.
type Step = (u64, u64, i64, i64, u64);
type Whole = (u64, u64, u64, u64, u64);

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
    /// They lead back from the last span.
    steps: &'a [u8],
}

impl PackedSpans {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Adds later spans, which have been thinned `now`.
    pub fn extend(&mut self, spans: &[Span], now: WallTime) {
        let mut steps = Vec::new();
        for block in spans.chunks(BLOCK_SPANS) {
            steps.clear();
            block.windows(2).rev().for_each(|pair| put(&step_between(pair[0], pair[1]), &mut steps));
            let Span { end, stored_from, stored_by, published_max, disorder } = block[block.len() - 1];
            let last: Whole = (end, stored_by.wrapping_sub(stored_from), stored_by, published_max, disorder);
            put(&(last, now.0.saturating_sub(stored_by), &steps[..]), &mut self.bytes);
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
            let ((end, width, stored_by, published_max, disorder), age, steps) =
                take::<(Whole, u64, &[u8])>(&mut rest)?;
            let stored_from = stored_by.wrapping_sub(width);
            Some(Block {
                place,
                last: Span { end, stored_from, stored_by, published_max, disorder },
                age,
                steps,
            })
        })
    }
}

impl<'a> Block<'a> {
    fn newest_first(mut self) -> impl Iterator<Item = Span> + 'a {
        std::iter::successors(Some(self.last), move |later| Some(step_back(*later, take(&mut self.steps)?)))
    }
}

/// Wrapping makes it exact for any numbers.
fn step_between(earlier: Span, later: Span) -> Step {
    let elapsed = later.stored_by.wrapping_sub(earlier.stored_by);
    let width = earlier.stored_by.wrapping_sub(earlier.stored_from);
    let gap = later.stored_from.wrapping_sub(earlier.stored_by);
    let drift = later.published_max.wrapping_sub(earlier.published_max).wrapping_sub(elapsed);
    (later.end.wrapping_sub(earlier.end), width, gap as i64, drift as i64, earlier.disorder)
}

fn step_back(later: Span, (entries, width, gap, drift, disorder): Step) -> Span {
    let stored_by = later.stored_from.wrapping_sub(gap as u64);
    let elapsed = later.stored_by.wrapping_sub(stored_by);
    Span {
        end: later.end.wrapping_sub(entries),
        stored_from: stored_by.wrapping_sub(width),
        stored_by,
        published_max: later.published_max.wrapping_sub(elapsed).wrapping_sub(drift as u64),
        disorder,
    }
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
