//! What a subscription has acked. Every hole is kept, however many there are.

mod acked;
mod costs;
mod partial_acks;

use std::ops::{Range, RangeInclusive};

pub use self::acked::Acked;
pub use self::costs::{ACK_SET_WORDS_MAX, RANGE_BYTES, ack_set_bytes};
pub use self::partial_acks::all_but;
use self::partial_acks::{AckSet, PartialAcks};
use crate::entries::Offset;
use crate::prefetch::prefetch_boxed;
use crate::stored::Acks;

/// Clears these bits, as far as the set has them.
fn clear(set: &mut [i64], Range { start, end }: Range<u32>) {
    let (whole_from, whole_end) = (start.div_ceil(64), end / 64);
    let len = set.len();
    set.get_mut(whole_from as usize..len.min(whole_end as usize)).unwrap_or_default().fill(0);
    for bit in (start..end.min(64 * whole_from)).chain(start.max(64 * whole_end)..end) {
        if let Some(word) = set.get_mut(bit as usize / 64) {
            *word &= !(1 << (bit % 64));
        }
    }
}

#[derive(Debug, Default)]
pub struct Cursor {
    /// The first entry that is not wholly acked.
    floor: Offset,
    saved_floor: Offset,
    /// Consumers mostly ack in order, and then there are none.
    holes: Option<Box<Holes>>,
}

/// The acks above a cursor's floor.
#[derive(Debug, Default)]
struct Holes {
    /// The entries that are wholly acked.
    above: Acked,
    /// Batches that are acked in part.
    partial: PartialAcks,
    /// Entries whose acks the state ledger lacks.
    unsaved: Vec<Offset>,
}

impl Holes {
    const NONE: &Self = &Self { above: Acked::NONE, partial: PartialAcks::NONE, unsaved: Vec::new() };

    /// Keeps the list no longer than what is acked above the floor, even if nobody takes it for a long time.
    fn tidy_unsaved(&mut self, floor: Offset) {
        self.unsaved.retain(|&offset| offset >= floor);
        self.unsaved.sort_unstable();
        self.unsaved.dedup();
    }
}

impl Cursor {
    #[inline]
    fn holes(&self) -> &Holes {
        self.holes.as_deref().unwrap_or(Holes::NONE)
    }

    fn holes_mut(&mut self) -> &mut Holes {
        self.holes.get_or_insert_default()
    }

    #[inline]
    pub fn prefetch_holes(&self) {
        prefetch_boxed(&self.holes);
    }

    /// Gives back the memory for holes, if there are none.
    pub fn shrink(&mut self) {
        if self.footprint() == 0 && self.holes().unsaved.is_empty() {
            self.holes = None;
        }
    }

    #[inline]
    pub fn floor(&self) -> Offset {
        self.floor
    }

    /// The first entry from `offset` on that is not wholly acked.
    #[inline]
    pub fn next_unacked(&self, offset: Offset) -> Offset {
        let offset = offset.max(self.floor);
        match &self.holes {
            Some(holes) if holes.above.len() > 0 => holes.above.next_absent(offset),
            Some(_) | None => offset,
        }
    }

    pub fn is_acked(&self, offset: Offset) -> bool {
        self.next_unacked(offset) != offset
    }

    #[inline]
    pub fn ack_set(&self, offset: Offset) -> Option<&AckSet> {
        self.holes.as_ref()?.partial.get(offset)
    }

    /// Forgets which messages of a batch are acked.
    pub fn take_ack_set(&mut self, offset: Offset) -> Option<AckSet> {
        self.holes.as_mut()?.partial.remove(offset)
    }

    /// Each batch that is acked in part, oldest first.
    pub fn ack_sets(&self) -> impl Iterator<Item = (Offset, &AckSet)> {
        self.holes().partial.iter()
    }

    /// A bit for each entry from `offset` to the next multiple of 64, which is set unless that is wholly acked.
    pub fn unacked_bits(&self, offset: Offset) -> u64 {
        let below_floor = self.floor.saturating_sub(offset).min(64) as u32;
        !self.holes().above.word(offset / 64) >> (offset % 64) & u64::MAX.unbounded_shl(below_floor)
    }

    /// How many of these entries are not wholly acked.
    pub fn unacked_in(&self, offsets: &Range<Offset>) -> u64 {
        let offsets = offsets.start.max(self.floor)..offsets.end;
        if offsets.is_empty() {
            0
        } else {
            offsets.end - offsets.start - self.holes().above.count_in(&offsets)
        }
    }

    /// What its acks cost in its namespace's budget.
    #[inline]
    pub fn footprint(&self) -> usize {
        self.holes.as_ref().map_or(0, |holes| holes.above.footprint() + holes.partial.footprint())
    }

    /// The end of the last entry that has any ack.
    pub fn acked_end(&self) -> Offset {
        let whole = self.holes().above.end().max(self.floor);
        self.holes().partial.last().map_or(whole, |last| whole.max(last + 1))
    }

    /// How many entries before `end` are not wholly acked.
    pub fn unacked_before(&self, end: Offset) -> u64 {
        self.unacked_in(&(0..end))
    }

    /// The same for the `end` of the whole chain, without a visit to every hole.
    pub fn backlog(&self, end: Offset) -> u64 {
        end.saturating_sub(self.floor).saturating_sub(self.holes().above.len())
    }

    /// The offset just past the oldest `count` unacked entries.
    pub fn after_unacked(&self, count: u64) -> Offset {
        let mut least = self.floor.saturating_add(count);
        let mut most = least.saturating_add(self.holes().above.len());
        while least < most {
            let middle = least.midpoint(most);
            if self.unacked_before(middle) < count {
                least = middle + 1;
            } else {
                most = middle;
            }
        }
        least
    }

    /// How many separate ranges are acked above the floor.
    pub fn ranges(&self) -> usize {
        self.holes().above.ranges()
    }

    /// Whether it speaks only of what a chain with this start and end holds.
    pub fn lies_in(&self, held: &RangeInclusive<Offset>) -> bool {
        held.contains(&self.floor)
            && self.holes().above.end() <= *held.end()
            && self.holes().partial.last().is_none_or(|offset| offset < *held.end())
    }

    /// Panics unless the acks lie above the floor, and add up to their total.
    pub fn check_invariants(&self) {
        self.holes().above.check_invariants();
        assert_eq!(
            self.holes().above.count_before(self.floor.saturating_add(1)),
            0,
            "the floor is the first unacked entry"
        );
        self.holes().partial.check_invariants();
        assert!(
            !self.holes().partial.iter().any(|(offset, _)| self.is_acked(offset)),
            "an acked entry keeps no ack set"
        );
    }

    /// Acks all of an entry but the messages in `unacked`. Returns whether that completes it.
    #[inline]
    pub fn ack(&mut self, offset: Offset, unacked: &[i64]) -> bool {
        if offset == self.floor && unacked.is_empty() && self.holes.is_none() && probe::takes_flat_path() {
            self.floor += 1;
            return true;
        }
        self.ack_among_holes(offset, unacked)
    }

    fn ack_among_holes(&mut self, offset: Offset, unacked: &[i64]) -> bool {
        if self.is_acked(offset) {
            return false;
        }
        let complete = self.ack_part(offset, unacked);
        self.note_unsaved(offset);
        complete
    }

    /// Acks some messages of a batch that holds `size`. Returns whether that completes it. A few bytes can claim a huge
    /// batch, so its set is made only once, and then changed in place.
    pub fn ack_messages(&mut self, offset: Offset, messages: Range<u32>, size: u32) -> bool {
        if self.is_acked(offset) {
            return false;
        }
        let mut left = self.take_ack_set(offset).unwrap_or_else(|| {
            let mut all = vec![-1; size.div_ceil(64) as usize];
            clear(&mut all, size..size.next_multiple_of(64));
            all
        });
        clear(&mut left, messages);
        let complete = self.keep_unacked(offset, left);
        self.note_unsaved(offset);
        complete
    }

    #[inline]
    fn note_unsaved(&mut self, offset: Offset) {
        if let Some(holes) = &mut self.holes
            && offset >= self.floor
            && holes.unsaved.last() != Some(&offset)
        {
            holes.unsaved.push(offset);
            if holes.unsaved.len() == holes.unsaved.capacity() {
                holes.tidy_unsaved(self.floor);
                holes.unsaved.reserve(holes.unsaved.len());
            }
        }
    }

    pub fn ack_before(&mut self, end: Offset) {
        self.floor = self.next_unacked(end);
        if let Some(holes) = &mut self.holes {
            holes.above.remove_before(self.floor);
            holes.partial.remove_range(0..self.floor);
        }
    }

    /// Acks entries that are never shown. The state ledger need not hear of that, since a successor passes them again.
    pub fn pass(&mut self, void: Range<Offset>) {
        self.ack_range(void);
    }

    /// Makes an entry that is wholly acked wanted again. The state ledger cannot say that, so the cursor must not be saved.
    pub fn unack(&mut self, offset: Offset) {
        if offset < self.floor {
            self.lower_floor(offset..offset + 1);
        } else {
            self.holes_mut().above.remove(offset);
        }
    }

    /// The same for some entries below the floor.
    pub fn lower_floor(&mut self, wanted: Range<Offset>) {
        let still_acked = wanted.end..self.floor;
        self.holes_mut().above.insert(&still_acked);
        self.floor = wanted.start;
    }

    fn ack_part(&mut self, offset: Offset, unacked: &[i64]) -> bool {
        let mut left = unacked.to_vec();
        if let Some(before) = self.take_ack_set(offset) {
            left.truncate(before.len());
            left.iter_mut().zip(before).for_each(|(word, before)| *word &= before);
        }
        self.keep_unacked(offset, left)
    }

    /// Returns whether no message is left, so that the entry is acked.
    fn keep_unacked(&mut self, offset: Offset, mut left: AckSet) -> bool {
        let Some(last) = left.iter().rposition(|&word| word != 0) else {
            self.ack_range(offset..offset.saturating_add(1));
            return true;
        };
        left.truncate(last + 1);
        self.holes_mut().partial.insert(offset, left);
        false
    }

    fn ack_range(&mut self, Range { start, end }: Range<Offset>) {
        if start <= self.floor {
            self.ack_before(end);
            return;
        }
        self.holes_mut().partial.remove_range(start..end);
        self.holes_mut().above.insert(&(start..end));
    }

    pub fn apply(&mut self, acks: Acks) {
        for &(word, bits) in &acks.words {
            self.holes_mut().above.insert_word(word, bits);
        }
        self.ack_before(acks.floor);
        if !acks.words.is_empty() {
            let batches = self.holes().partial.iter().map(|(offset, _)| offset);
            for offset in batches.filter(|&offset| self.is_acked(offset)).collect::<Vec<_>>() {
                self.holes_mut().partial.remove_range(offset..offset + 1);
            }
        }
        for range in acks.ranges.into_iter().filter(|range| !range.is_empty()) {
            self.ack_range(range);
        }
        for (offset, unacked) in acks.partial {
            if !self.is_acked(offset) {
                self.ack_part(offset, &unacked);
            }
        }
        self.saved_floor = self.floor;
    }

    /// Everything.
    pub fn acks(&self) -> Acks {
        Acks {
            floor: self.floor,
            ranges: self.holes().above.runs().collect(),
            words: self.holes().above.words().collect(),
            partial: self.holes().partial.iter().map(|(offset, unacked)| (offset, unacked.clone())).collect(),
        }
    }

    /// What is new since the last call, if anything is.
    #[inline]
    pub fn take_changes(&mut self) -> Option<Acks> {
        if self.holes().unsaved.is_empty() && self.saved_floor == self.floor {
            return None;
        }
        self.saved_floor = self.floor;
        let mut acks = Acks { floor: self.floor, ..Acks::default() };
        let Some(holes) = &mut self.holes else { return Some(acks) };
        holes.tidy_unsaved(self.floor);
        for offset in std::mem::take(&mut holes.unsaved) {
            match (holes.partial.get(offset), acks.ranges.last_mut()) {
                (Some(unacked), _) => acks.partial.push((offset, unacked.clone())),
                (None, Some(range)) if range.end == offset => range.end += 1,
                (None, _) => acks.ranges.push(offset..offset + 1),
            }
        }
        Some(acks)
    }

    /// Forgets what is new, for a cursor that is never saved.
    pub fn discard_changes(&mut self) {
        if let Some(holes) = &mut self.holes {
            holes.unsaved.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Cursor;

    #[test]
    fn a_hole_at_every_other_entry_takes_less_than_a_byte_of_state() {
        let mut cursor = Cursor::default();
        for offset in (1..2_000_000).step_by(2) {
            cursor.ack(offset, &[]);
        }
        let saved = postcard::to_stdvec(&cursor.acks()).unwrap();
        assert!(saved.len() < 500_000, "{}", saved.len());
        let mut loaded = Cursor::default();
        loaded.apply(postcard::from_bytes(&saved).unwrap());
        assert_eq!((loaded.ranges(), loaded.backlog(2_000_000)), (1_000_000, 1_000_000));
    }
}
