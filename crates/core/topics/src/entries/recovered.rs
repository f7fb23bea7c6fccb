//! The entries that a takeover found beyond a checkpoint, with the times that they carry themselves.
//!
//! Their owner may have acknowledged them, and then their life began at those times. Or it died first, and a resend will
//! be acknowledged now, which must not be for a message that has expired undelivered. The disks are the same either way.
//! So the [timeline](super::Timeline) dates them by the takeover, and this list has them expire sooner unless a resend
//! strikes them off. One that comes too late for that is refused. See `journal/append-time.md`.

use std::ops::Range;

use ledger::WallTime;

use super::chain::Offset;
use super::growth::reserve_sparingly;
use super::timeline::FINEST_MILLIS;
use crate::stored::{EntriesRecord, Record};

/// Why such a resend is refused.
pub const EXPIRED_UNSEEN: &str = "this message, or one before it, was stored before an outage, and its time to live has \
     run out since; publish it anew if it is still wanted";

/// Marks in the order of their offsets. Each says that the entries before its offset were appended by its time.
#[derive(Debug, Default)]
pub struct Recovered {
    marks: Vec<(Offset, WallTime)>,
    /// The first entry that the latest takeover with any has found. A resend of an earlier one strikes nothing off.
    first: Offset,
    /// The latest of them that a subscription has dropped for their age. It outlives their marks.
    dropped: Range<Offset>,
    is_unsaved: bool,
}

impl Recovered {
    /// Adds the entry at `offset`, which follows all that is here.
    pub fn push(&mut self, offset: Offset, appended: WallTime) {
        let last = self.marks.last().copied();
        if last.is_none_or(|(end, _)| end != offset) {
            self.first = offset;
        }
        let time = last.map_or(appended, |(_, time)| time.max(appended));
        if last.is_some_and(|(_, earlier)| earlier.0 / FINEST_MILLIS == time.0 / FINEST_MILLIS) {
            self.marks.pop();
        }
        reserve_sparingly(&mut self.marks);
        self.marks.push((offset + 1, time));
        self.is_unsaved = true;
    }

    /// Every entry before the offset that this returns was appended before `time`.
    #[inline]
    pub fn appended_before(&self, time: WallTime) -> Offset {
        self.marks.iter().take_while(|(_, appended)| *appended < time).last().map_or(0, |&(end, _)| end)
    }

    /// Strikes off the entry at `offset`, if it is here and was appended before `time`. The later ones go with it: if it
    /// was never confirmed, nor were they. Returns whether anything has changed.
    pub fn strike_off(&mut self, offset: Offset, time: WallTime) -> bool {
        let index = self.marks.partition_point(|&(end, _)| end <= offset);
        let mark = self.marks.get(index).filter(|(_, appended)| offset >= self.first && *appended < time);
        let Some(&(_, appended)) = mark else { return false };
        self.marks.truncate(index);
        if self.marks.last().map_or(0, |&(end, _)| end) < offset {
            self.marks.push((offset, appended));
        }
        self.is_unsaved = true;
        true
    }

    /// Strikes off all that the latest takeover found, if the first was appended before `time`.
    pub fn strike_off_latest(&mut self, time: WallTime) -> bool {
        self.strike_off(self.first, time)
    }

    /// Whether the latest takeover found the entry at `offset`, and it has not been struck off.
    pub fn has(&self, offset: Offset) -> bool {
        self.marks.last().is_some_and(|&(end, _)| (self.first..end).contains(&offset))
    }

    /// Whether [`Self::appended_before`] can return one of these offsets, now or after a resend.
    pub fn divides_in(&self, offsets: &Range<Offset>) -> bool {
        let struck_at = offsets.start.max(self.first);
        (struck_at < offsets.end && self.has(struck_at))
            || self.marks.iter().any(|(end, _)| offsets.contains(end))
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// A time to live is about to drop these entries. Returns the record to save, if any of them is here.
    pub fn note_drop(&mut self, offsets: Range<Offset>) -> Option<Record> {
        let mut own = offsets.start.max(self.first)..offsets.end.min(self.marks.last()?.0);
        if own.is_empty() || own.end <= self.dropped.end {
            return None;
        }
        if self.dropped.end > self.first {
            own.start = self.dropped.start;
        }
        self.dropped = own;
        self.save_dropped()
    }

    /// Whether a time to live has dropped the entry at `offset`, perhaps before anybody could have had it.
    pub fn was_dropped(&self, offset: Offset) -> bool {
        self.dropped.contains(&offset)
    }

    /// The record of what was dropped, unless nothing was.
    pub fn save_dropped(&self) -> Option<Record> {
        (!self.dropped.is_empty())
            .then(|| Record::Entries(EntriesRecord::RecoveredDropped(self.dropped.clone())))
    }

    pub fn load_dropped(&mut self, offsets: Range<Offset>) {
        self.dropped = offsets;
    }

    /// Forgets the marks that are no longer `wanted`, which is given each one's offset and the earliest time that an
    /// entry of it may have. A successor that still has them is no worse off.
    pub fn retain(&mut self, wanted: impl Fn(Offset, WallTime) -> bool) {
        self.marks.retain(|&(end, appended)| wanted(end, WallTime(appended.0 - appended.0 % FINEST_MILLIS)));
        self.marks.shrink_to_fit();
    }

    /// The record of it, if it has changed since the last call.
    pub fn take_change(&mut self) -> Option<Record> {
        std::mem::take(&mut self.is_unsaved).then(|| self.record())
    }

    /// The record for a snapshot.
    pub fn save(&self) -> Option<Record> {
        (!self.marks.is_empty()).then(|| self.record())
    }

    pub fn load(&mut self, first: Offset, marks: Vec<(Offset, WallTime)>) {
        self.first = first;
        self.marks = marks;
    }

    fn record(&self) -> Record {
        Record::Entries(EntriesRecord::Recovered { first: self.first, marks: self.marks.clone() })
    }
}
