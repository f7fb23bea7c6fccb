//! Summing the sizes that no longer matter one by one, so that they take no more room as a backlog grows.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;

use super::sizes::{Sizes, Standing};
use super::span::{Detail, Size, Span, Sum, WORD, overlap, total_of, total_where};
use crate::api::Weight;
use crate::cursor::Cursor;
use crate::entries::{Entries, Offset};
use crate::subscription::Subscription;

/// A span may misjudge this part of the bytes, and of the messages, that follow it, which a cursor inside it has yet to ack.
const ERROR_DIVISOR: u64 = 16;
/// Or this much, so that a topic of small messages needs only one span.
const ERROR_BYTES_MIN: u64 = 16 << 10;
const MISCOUNT_MIN: u64 = 16;
/// So many entries beyond a subscription's last ack keep their sizes, if they are on their way to its consumers.
const IN_FLIGHT_ENTRIES_MAX: u64 = 1 << 15;
/// So many words with gaps keep theirs. Of later ones, unless a consumer holds an entry there, the gaps are summed apart.
const GAPPED_WORDS_MAX: usize = 256;

/// Which sizes a topic's subscriptions need.
struct Needs<'a> {
    /// Where each one's acks end, in order. No span reaches across that.
    frontiers: Vec<Offset>,
    /// The entries that may be acked without another read, ordered by their starts.
    in_flight: Vec<Range<Offset>>,
    /// Those that have acked beyond their floors, each with the offsets between.
    gapped: Vec<(&'a Cursor, Range<Offset>)>,
    entries: &'a Entries,
    /// The first entry that a limit may yet drop. Any backlog may be given a limit, and under a limit any entry may join a
    /// backlog. Nothing takes a sum apart again by then.
    droppable_from: Offset,
}

impl Sizes {
    /// Returns whether it has something new for the state ledger. A topic `is_limited` if unacked messages may be dropped.
    pub fn tidy(&mut self, entries: &Entries, subscriptions: &[Box<Subscription>], is_limited: bool) -> bool {
        let start = entries.chain.start();
        let is_loose =
            |span: &Span| span.end <= start || !matches!(span.detail, Detail::Summed(Sum { gaps: None, .. }));
        if self.fresh.is_empty() && !self.spans.iter().any(is_loose) {
            self.fresh.shrink_to_fit();
            return self.standing == Standing::Unsaved;
        }
        let durable = || subscriptions.iter().filter(|subscription| subscription.durable);
        let needs = Needs::of(durable().map(AsRef::as_ref), entries, is_limited);
        let held = LazyCell::new(|| {
            durable().flat_map(|each| each.dispatcher.held()).map(|offset| offset / WORD).collect()
        });
        let old = std::mem::take(&mut self.spans);
        let left = old.iter().map(Span::total).sum::<Weight>() + total_of(&self.fresh);
        let mut tidier = Tidier { spans: Vec::new(), needs, held, left, gapped_words: 0 };
        for span in old {
            let offsets = span.offsets();
            match span.detail {
                _ if offsets.end <= start => tidier.left = tidier.left.less(span.total()),
                Detail::Each(sizes) => tidier.take_each(offsets.start, &sizes),
                Detail::Summed(sum) => tidier.take_sum(&offsets, sum),
            }
        }
        // The others stay until the next commit has taken them.
        let saved = std::mem::take(&mut self.fresh_saved);
        tidier.take_each(self.fresh_from, &self.fresh[..saved]);
        self.fresh.drain(..saved);
        self.fresh_from += saved as u64;
        self.spans = tidier.spans;
        self.spans.shrink_to_fit();
        if self.fresh.capacity() > 4 * saved {
            self.fresh.shrink_to_fit();
        }
        if self.standing == Standing::Refined {
            let is_behind = durable().any(|each| each.cursor.floor() < self.fresh_from);
            self.standing = if is_behind { Standing::Unsaved } else { Standing::Saved };
        }
        self.standing == Standing::Unsaved
    }
}

impl<'a> Needs<'a> {
    fn of(
        subscriptions: impl Iterator<Item = &'a Subscription>,
        entries: &'a Entries,
        is_limited: bool,
    ) -> Self {
        let (frontiers, in_flight, gapped) = Default::default();
        let droppable_from = if is_limited { entries.chain.start() } else { Offset::MAX };
        let mut needs = Self { frontiers, in_flight, gapped, entries, droppable_from };
        needs.in_flight.extend(entries.tail.first().map(|first| first..Offset::MAX));
        for subscription in subscriptions {
            let (cursor, frontier) = (&subscription.cursor, subscription.cursor.acked_end());
            needs.frontiers.push(frontier);
            needs.droppable_from = needs.droppable_from.min(cursor.floor());
            let in_flight =
                frontier..subscription.dispatcher.read_end().min(frontier + IN_FLIGHT_ENTRIES_MAX);
            if !in_flight.is_empty() {
                needs.in_flight.push(in_flight);
            }
            if cursor.floor() < frontier {
                needs.gapped.push((cursor, cursor.floor()..frontier));
            }
        }
        needs.frontiers.sort_unstable();
        needs.in_flight.sort_unstable_by_key(|offsets| offsets.start);
        needs.in_flight.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
        needs
    }

    /// Whether a limit may yet end a drop among these entries. It needs the bytes of the gaps that it leaves, so those are
    /// summed apart on either side.
    fn may_end_a_drop(&self, offsets: Range<Offset>) -> bool {
        let inside = (offsets.start + 1).max(self.droppable_from)..offsets.end;
        let links = self.entries.chain.links();
        let link = links.get(links.partition_point(|link| link.end < inside.start));
        !inside.is_empty() && link.is_some_and(|link| link.end < inside.end)
    }

    fn is_in_flight(&self, offsets: &Range<Offset>) -> bool {
        let index = self.in_flight.partition_point(|each| each.end <= offsets.start);
        self.in_flight.get(index).is_some_and(|each| each.start < offsets.end)
    }

    /// Which entries of one word, from the first of `offsets` on, some subscription's acks have passed by.
    fn gaps_in(&self, offsets: &Range<Offset>) -> u64 {
        let gapped = self.gapped.iter().filter(|(_, between)| !overlap(between, offsets).is_empty());
        let bits = gapped.fold(0, |bits, (cursor, _)| bits | cursor.unacked_bits(offsets.start));
        bits & u64::MAX >> (WORD - (offsets.end - offsets.start))
    }
}

/// Makes the new spans, from the oldest on.
struct Tidier<'a, F> {
    spans: Vec<Span>,
    needs: Needs<'a>,
    /// The words in which consumers hold entries. Those are about to be acked, and the other gaps may not be.
    held: LazyCell<BTreeSet<u64>, F>,
    /// What follows the spans so far.
    left: Weight,
    gapped_words: usize,
}

impl<F: FnOnce() -> BTreeSet<u64>> Tidier<'_, F> {
    fn take_each(&mut self, mut start: Offset, mut sizes: &[Size]) {
        while !sizes.is_empty() {
            let frontiers = &self.needs.frontiers;
            let frontier = frontiers.get(frontiers.partition_point(|&frontier| frontier <= start));
            let end = (start + 1).next_multiple_of(WORD).min(start + sizes.len() as u64);
            let offsets = start..frontier.map_or(end, |&frontier| frontier.min(end));
            let (word, rest) = sizes.split_at((offsets.end - start) as usize);
            let gaps = self.needs.gaps_in(&offsets);
            self.gapped_words += usize::from(gaps != 0);
            let keeps_gaps =
                gaps != 0 && (self.gapped_words <= GAPPED_WORDS_MAX || self.held.contains(&(start / WORD)));
            if keeps_gaps || self.needs.is_in_flight(&offsets) {
                self.left = self.left.less(total_of(word));
                self.spans.push(Span::new(offsets.end, Detail::Each(word.into())));
            } else {
                self.sum_up(start, word, gaps);
            }
            (start, sizes) = (offsets.end, rest);
        }
    }

    /// Halves the entries until each part is even enough.
    fn sum_up(&mut self, start: Offset, sizes: &[Size], gaps: u64) {
        let total = total_of(sizes);
        let worst = |amount: fn(&Size) -> u32, whole: u64| {
            let surpluses = sizes.iter().scan(0, |surplus, size| {
                *surplus += (u64::from(amount(size)) * total.entries).cast_signed() - whole.cast_signed();
                Some(surplus.unsigned_abs())
            });
            surpluses.max().unwrap_or(0)
        };
        let worst_count = worst(|size| size.messages, total.messages);
        let miscount = worst_count.div_ceil(total.entries);
        let error = in_bytes(
            total,
            worst_count / total.entries,
            worst(|size| size.bytes, total.bytes) / total.entries,
        );
        let blurs_gaps = gaps != 0 && self.needs.may_end_a_drop(start..start + total.entries);
        if blurs_gaps || !is_tolerable(error, miscount, self.left.less(total)) {
            let half = sizes.len() / 2;
            self.sum_up(start, &sizes[..half], gaps & ((1 << half) - 1));
            self.sum_up(start + half as u64, &sizes[half..], gaps >> half);
        } else {
            let gaps = (gaps != 0).then(|| total_where(sizes, gaps).into());
            let are_single = sizes.iter().all(|size| size.messages == 1);
            let smallest = sizes.iter().map(|size| size.bytes).min().unwrap_or(0);
            let sum = Sum {
                total,
                error,
                miscount,
                gaps,
                are_single,
                is_part: false,
                are_gaps_exact: true,
                smallest,
            };
            self.append(start, sum);
        }
    }

    fn take_sum(&mut self, offsets: &Range<Offset>, sum: Sum) {
        let gapped = self.needs.gapped.iter();
        let counts = gapped.map(|(cursor, between)| cursor.unacked_in(&overlap(between, offsets)));
        let count = counts.max().filter(|&count| count > 0);
        let is_unchanged = count == sum.gaps.as_ref().map(|gaps| gaps.entries);
        let are_gaps_exact = count.is_none() || (sum.are_gaps_exact && is_unchanged);
        let gaps = count.map(|count| sum.gaps_like().share(count).into());
        self.append(offsets.start, Sum { gaps, are_gaps_exact, ..sum });
    }

    /// Joins it to the last span, if the two are alike enough.
    fn append(&mut self, start: Offset, later: Sum) {
        let end = start + later.total.entries;
        self.left = self.left.less(later.total);
        if let Some(Span { end: last_end, detail: Detail::Summed(earlier), .. }) = self.spans.last_mut()
            && self.needs.frontiers.binary_search(&start).is_err()
            && !(earlier.is_guess() || later.is_guess())
        {
            let total = earlier.total + later.total;
            let (judged, truth) = (total.share(earlier.total.entries), earlier.total);
            let miscounted = judged.messages.abs_diff(truth.messages);
            let at_joint = in_bytes(total, miscounted, judged.bytes.abs_diff(truth.bytes));
            let error = earlier.error.max(later.error).saturating_add(at_joint).min(total.bytes);
            let is_uneven = !total.messages.is_multiple_of(total.entries);
            let miscount = (earlier.miscount.max(later.miscount) + miscounted).max(is_uneven.into());
            let has_gaps = earlier.gaps.is_some() || later.gaps.is_some();
            if is_tolerable(error, miscount, self.left)
                && !(has_gaps && self.needs.may_end_a_drop(end - total.entries..end))
            {
                (*last_end, earlier.total, earlier.error) = (end, total, error);
                earlier.miscount = miscount;
                earlier.are_single &= later.are_single;
                earlier.is_part |= later.is_part;
                earlier.are_gaps_exact &= later.are_gaps_exact;
                earlier.smallest = earlier.smallest.min(later.smallest);
                if let Some(gaps) = later.gaps {
                    **earlier.gaps.get_or_insert_default() += *gaps;
                }
                return;
            }
        }
        self.spans.push(Span::new(end, Detail::Summed(later)));
    }
}

/// The worse of an error in messages and one in bytes, among entries that weigh `total`.
fn in_bytes(total: Weight, messages: u64, bytes: u64) -> u64 {
    bytes.max(messages.saturating_mul(total.bytes / total.messages.max(1)))
}

fn is_tolerable(error: u64, miscount: u64, after: Weight) -> bool {
    error <= ERROR_BYTES_MIN.max(after.bytes / ERROR_DIVISOR)
        && miscount <= MISCOUNT_MIN.max(after.messages / ERROR_DIVISOR)
}
