//! The sizes of a topic's entries, without a gap from the start of its chain to the end.

use std::ops::Range;

use smallvec::SmallVec;

use super::span::{Detail, Size, Span, Sum, overlap, weigh_each};
use crate::api::Weight;
use crate::cursor::Cursor;
use crate::entries::{Chain, Offset, Window};
use crate::prefetch::prefetch_end;

#[derive(Debug, Default)]
pub struct Sizes {
    pub(super) spans: Vec<Span>,
    /// The entries that have come since it was last tidied. A slow topic's lie inline, so that a publish misses no cache.
    pub(super) fresh: SmallVec<[Size; 2]>,
    /// Where they begin, and the spans end.
    pub(super) fresh_from: Offset,
    /// How many of them the state ledger has.
    pub(super) fresh_saved: usize,
    pub(super) standing: Standing,
}

/// How the spans compare with those in the state ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// A successor would know as much.
    #[default]
    Saved,
    /// Reads have taught it more. Each commit adds that, and the next tidying may save the whole.
    Refined,
    /// They must be saved whole.
    Unsaved,
}

impl Sizes {
    pub fn end(&self) -> Offset {
        self.fresh_from + self.fresh.len() as u64
    }

    pub fn prefetch_spans(&self) {
        prefetch_end(&self.spans);
    }

    #[inline]
    pub fn prefetch_newest(&self) {
        prefetch_end(&self.fresh);
    }

    /// Adds the entry at [`Self::end`].
    #[inline]
    pub fn push(&mut self, size: Size) {
        self.fresh.push(size);
    }

    /// How many messages an entry has, if that is certain. An early chunk has none.
    pub fn messages_at(&self, offset: Offset) -> Option<u32> {
        let only = offset..offset + 1;
        let is_vague = |span: &Span| matches!(&span.detail, Detail::Summed(sum) if !sum.are_single);
        let is_known = (self.start()..self.end()).contains(&offset)
            && !self.spans[self.indices_of(&only)].iter().any(is_vague);
        is_known.then(|| self.unacked_in(&Cursor::default(), &only).messages as u32)
    }

    /// Everything that a subscription has not acked. Of a batch that is acked in part, all the bytes count.
    pub fn backlog(&self, cursor: &Cursor) -> Weight {
        self.unacked_before(cursor, self.end())
    }

    /// The part of that before `end`.
    pub fn unacked_before(&self, cursor: &Cursor, end: Offset) -> Weight {
        let mut weight = self.unacked_in(cursor, &(cursor.floor()..end));
        for (offset, unacked) in cursor.ack_sets().take_while(|&(offset, _)| offset < end) {
            let left = unacked.iter().map(|word| u64::from(word.count_ones())).sum();
            let acked = self.unacked_in(cursor, &(offset..offset + 1)).messages.saturating_sub(left);
            weight.messages = weight.messages.saturating_sub(acked);
        }
        weight
    }

    /// Whether a sum with messages has unacked entries here. Among early chunks, their share of those may round to none.
    pub fn may_have_messages(&self, cursor: &Cursor, offsets: &Range<Offset>) -> bool {
        self.spans[self.indices_of(offsets)].iter().any(|span| {
            matches!(&span.detail, Detail::Summed(sum) if sum.total.messages > 0)
                && span.weigh(cursor, offsets).entries > 0
        })
    }

    /// The entries at these offsets that are not wholly acked.
    pub fn unacked_in(&self, cursor: &Cursor, offsets: &Range<Offset>) -> Weight {
        if offsets.is_empty() {
            return Weight::default();
        }
        let spans = self.spans[self.indices_of(offsets)].iter().map(|span| span.weigh(cursor, offsets));
        spans.sum::<Weight>() + weigh_each(self.fresh_from, &self.fresh, cursor, offsets)
    }

    /// How many of those entries' bytes are a guess. What a ledger weighs as a whole is known, but not what acks leave of it.
    pub fn guessed_bytes(&self, cursor: &Cursor, offsets: &Range<Offset>, chain: &Chain) -> u64 {
        let mut bytes = 0;
        for span in &self.spans[self.indices_of(offsets)] {
            if matches!(&span.detail, Detail::Summed(sum) if sum.is_guess()) {
                let ledgers = chain.ledgers_around(&span.offsets());
                if cursor.unacked_in(&ledgers) < ledgers.end - ledgers.start {
                    bytes += span.weigh(cursor, offsets).bytes;
                }
            }
        }
        bytes
    }

    /// Takes the sizes of entries that have been read for a subscription, and that it may soon ack in any order.
    pub fn learn(&mut self, read: &Range<Offset>, window: &Window) {
        if self.refine(read, |offset| window.get(offset).map(Size::of), true)
            && self.standing == Standing::Saved
        {
            self.standing = Standing::Refined;
        }
    }

    /// Takes the entries at `read` out of their sums. Returns whether any was in one.
    pub(super) fn refine(
        &mut self,
        read: &Range<Offset>,
        size_at: impl Fn(Offset) -> Option<Size>,
        is_news: bool,
    ) -> bool {
        let mut is_any = false;
        for index in self.indices_of(read).rev() {
            let Detail::Summed(sum) = &self.spans[index].detail else { continue };
            let whole = self.spans[index].offsets();
            let known = overlap(&whole, read);
            let sizes = known.clone().map(&size_at);
            let Some(sizes) = sizes.collect::<Option<Box<[Size]>>>().filter(|sizes| !sizes.is_empty()) else {
                continue;
            };
            let middle = Span { end: known.end, detail: Detail::Each(sizes), is_news };
            let mut rest = sum.total.less(middle.total());
            if sum.is_guess() && rest.messages < rest.entries {
                // Its entries were taken for single messages, and those that have been read are batches.
                rest.messages = middle.total().share(rest.entries).messages.max(rest.entries);
            }
            let before = rest.share(known.start - whole.start);
            let part = |end, total: Weight| {
                let error = sum.error.min(total.bytes);
                let sum = Sum { total, error, is_part: true, are_gaps_exact: false, ..sum.clone() };
                (total.entries > 0).then_some(Span::new(end, Detail::Summed(sum)))
            };
            let parts = [part(known.start, before), Some(middle), part(whole.end, rest.less(before))];
            let surplus = if rest.entries == 0 && sum.is_part { rest.messages } else { 0 };
            self.spans.splice(index..=index, parts.into_iter().flatten());
            if surplus > 0 {
                self.give_back(index, surplus);
            }
            is_any = true;
        }
        is_any
    }

    /// The part of a sum that was at `index` has been read, and had been given too many messages. They are in the part before it.
    fn give_back(&mut self, index: usize, messages: u64) {
        let before = self.spans[..index].iter_mut().rfind(|span| matches!(span.detail, Detail::Summed(_)));
        if let Some(Span { detail: Detail::Summed(sum), .. }) = before
            && sum.is_part
            && !sum.are_single
        {
            sum.total.messages += messages.min(sum.miscount);
        }
    }

    /// Call it once the state is loaded. If that lacks the sizes of the entries up to `checkpoint`, as after a salvage or
    /// in format 2, each ledger's entries are taken to be alike, and to be single messages, until they are read.
    pub fn fit_to(&mut self, chain: &Chain, checkpoint: Offset) {
        let mut start = chain.base().offset;
        if self.start() <= chain.start() && self.end() == checkpoint {
            return;
        }
        *self = Self { fresh_from: checkpoint, standing: Standing::Unsaved, ..Self::default() };
        for link in chain.links().iter() {
            let (entries, end) = (link.end - start, link.end.min(checkpoint));
            if start < end {
                let total = Weight { entries, messages: entries, bytes: link.bytes }.share(end - start);
                let sum = Sum::unseen(total, total.bytes, total.messages, None);
                self.spans.push(Span::new(end, Detail::Summed(sum)));
            }
            start = link.end;
        }
    }

    /// Panics unless it has a size for each of the chain's entries.
    pub fn check_invariants(&self, chain: &Chain) {
        assert!(
            self.start() <= chain.start() && self.end() == chain.stored_end(),
            "{self:?} misses {chain:?}"
        );
        let mut end = self.start();
        for span in &self.spans {
            assert!(span.offsets().start == end && end < span.end, "the spans adjoin: {self:?}");
            end = span.end;
        }
        assert_eq!(end, self.fresh_from);
    }

    pub(super) fn start(&self) -> Offset {
        self.spans.first().map_or(self.fresh_from, |span| span.offsets().start)
    }

    /// The spans that hold any of these offsets.
    pub(super) fn indices_of(&self, offsets: &Range<Offset>) -> Range<usize> {
        let first = self.spans.partition_point(|span| span.end <= offsets.start);
        first..first + self.spans[first..].partition_point(|span| span.offsets().start < offsets.end)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{GenerationId, Position, WallTime};

    use super::*;
    use crate::entries::Entries;

    /// Two ledgers of ten entries and 1,000 bytes each, of which nothing else is known.
    fn guessed() -> (Sizes, Entries) {
        let (mut sizes, mut entries) = (Sizes::default(), Entries::default());
        for offset in 0..20 {
            let position = Position { generation: GenerationId(1 + offset / 10), entry: offset % 10 };
            entries.chain.push(position, 100, WallTime(0));
        }
        sizes.fit_to(&entries.chain, 20);
        (sizes, entries)
    }

    #[test]
    fn no_count_of_messages_is_guessed() {
        let (mut sizes, entries) = guessed();
        assert_eq!([5, 99].map(|offset| sizes.messages_at(offset)), [None, None]);
        // An early chunk and a batch of two.
        sizes.push(Size { messages: 0, bytes: 0 });
        sizes.push(Size { messages: 2, bytes: 10 });
        sizes.save_all();
        sizes.tidy(&entries, &[], false);
        assert_eq!(sizes.messages_at(21), None);
    }

    #[test]
    fn reads_that_cut_a_sum_apart_lose_no_message() {
        let (mut sizes, entries) = guessed();
        let chunk = Size { messages: 0, bytes: 0 };
        for size in [Size { messages: 1, bytes: 30 }, chunk, chunk] {
            sizes.push(size);
        }
        sizes.save_all();
        sizes.tidy(&entries, &[], false);
        for offset in [21, 22] {
            sizes.refine(&(offset..offset + 1), |_| Some(chunk), true);
        }
        assert_eq!(sizes.unacked_in(&Cursor::default(), &(20..23)).messages, 1);
    }

    #[test]
    fn what_acks_leave_of_an_unread_ledger_is_a_guess_even_after_tidying() {
        let (mut sizes, entries) = guessed();
        sizes.push(Size { messages: 1, bytes: 100 });
        sizes.save_all();
        sizes.tidy(&entries, &[], false);
        let mut cursor = Cursor::default();
        cursor.ack(3, &[]);
        assert_eq!(sizes.guessed_bytes(&cursor, &(0..20), &entries.chain), 900);
    }
}
