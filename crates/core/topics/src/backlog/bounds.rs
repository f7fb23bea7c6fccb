//! What a backlog surely weighs. A sum of sizes only estimates its parts, and a limit must drop nothing on an estimate.

use std::ops::Range;

use super::sizes::Sizes;
use super::span::{Detail, Size, Span, Sum, overlap, weigh_each};
use crate::cursor::Cursor;
use crate::entries::Offset;

/// The bytes of some consecutive entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    pub unacked_min: u64,
    pub acked_max: u64,
}

impl Sizes {
    /// Of the entries at these offsets.
    pub fn bounds(&self, cursor: &Cursor, offsets: &Range<Offset>) -> Bounds {
        let mut all = of_each(self.fresh_from, &self.fresh, cursor, offsets);
        for span in &self.spans[self.indices_of(offsets)] {
            let own = match &span.detail {
                Detail::Each(sizes) => of_each(span.offsets().start, sizes, cursor, offsets),
                Detail::Summed(sum) => of_sum(&span.offsets(), sum, cursor, offsets),
            };
            all.unacked_min += own.unacked_min;
            all.acked_max = all.acked_max.saturating_add(own.acked_max);
        }
        all
    }

    /// The fewest bytes that can be unacked from `start` on.
    pub fn least_from(&self, cursor: &Cursor, start: Offset) -> u64 {
        let unreached = cursor.acked_end().clamp(start.min(self.end()), self.end())..self.end();
        // Where nothing is acked, one part of a sum makes up for what the next is misjudged by. So errors do not add up.
        let (mut at_edges, mut between_parts) = (0_u64, 0);
        for span in &self.spans[self.indices_of(&unreached)] {
            let Span { detail: Detail::Summed(sum), .. } = span else { continue };
            if span.offsets().start < unreached.start || (sum.is_part && sum.is_guess()) {
                at_edges = at_edges.saturating_add(sum.error);
            }
            if sum.is_part && !sum.is_guess() {
                between_parts = between_parts.max(sum.error);
            }
        }
        let estimate = self.unacked_in(cursor, &unreached).bytes;
        self.bounds(cursor, &(start..unreached.start)).unacked_min
            + estimate.saturating_sub(at_edges).saturating_sub(between_parts)
    }
}

fn of_each(first: Offset, sizes: &[Size], cursor: &Cursor, wanted: &Range<Offset>) -> Bounds {
    let [all, unacked] = [&Cursor::default(), cursor].map(|by| weigh_each(first, sizes, by, wanted).bytes);
    Bounds { unacked_min: unacked, acked_max: all - unacked }
}

fn of_sum(whole: &Range<Offset>, sum: &Sum, cursor: &Cursor, wanted: &Range<Offset>) -> Bounds {
    let offsets = overlap(whole, wanted);
    if offsets.is_empty() {
        return Bounds::default();
    }
    let (entries, unacked) = (offsets.end - offsets.start, cursor.unacked_in(&offsets));
    let cuts = u64::from(offsets.start > whole.start) + u64::from(offsets.end < whole.end);
    let error = sum.error.saturating_mul(cuts + 2 * u64::from(sum.is_part));
    let estimate = sum.total.share(entries).bytes;
    let known = match sum.gaps.as_deref() {
        Some(gaps) if sum.are_gaps_exact && gaps.entries == unacked && is_passed(whole, cursor, unacked) => {
            gaps.bytes
        }
        _ if unacked == entries => estimate.saturating_sub(error),
        _ => 0,
    };
    let unacked_min = known.max(unacked * u64::from(sum.smallest));
    let acked_max = if unacked == entries { 0 } else { estimate.saturating_add(error) };
    Bounds { unacked_min, acked_max: acked_max.saturating_sub(unacked_min) }
}

/// Whether the cursor's acks have gone past these entries, and left just so many.
fn is_passed(offsets: &Range<Offset>, cursor: &Cursor, unacked: u64) -> bool {
    offsets.end <= cursor.acked_end() && cursor.unacked_in(offsets) == unacked
}
