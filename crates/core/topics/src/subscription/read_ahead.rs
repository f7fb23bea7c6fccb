//! Reading a backlog ahead of a subscription that takes its entries in order, and quickly.
//!
//! With one read at a time, such a subscription would spend most of its time waiting for storage. So each time that it has
//! used a read up quickly and then has to wait, it may have twice as many reads ahead of it. One that is slow gets none.
//!
//! Nothing depends on these reads. They may leave gaps, and be given up at any time, since `fetch.rs` asks for
//! whatever is lacking when that is needed. See `journal/reading-ahead.md`.

use std::collections::VecDeque;
use std::ops::Range;

use ledger::LedgerId;
use ledger::log::Log;
use ledger::protocol::{Class, ReadId};

use super::read_costs::{READ_WEIGHT, TAIL_BYTES, reservation};
use super::round::Round;
use crate::api::Events;
use crate::entries::{Fetched, Offset, Window};
use crate::log::{Reader, Reads};
use crate::shared::{Admission, Context, Shared, SubscriptionKey, weight};
use crate::stored::SubscriptionId;

/// At the usual size of a read, this many cover 4 ms of a disk or a link that gives 1 GB/s.
const DEPTH_MAX: usize = 16;

#[derive(Debug)]
enum Stage {
    /// With its part of the lane's read budget and of the background window.
    Asked {
        id: ReadId,
        reserved: u32,
        admission: Admission,
    },
    Arrived {
        entries: Window,
        has_been_swept: bool,
    },
}

#[derive(Debug)]
struct Part {
    offsets: Range<Offset>,
    stage: Stage,
}

/// The reads that are ahead of one subscription.
#[derive(Debug, Default)]
pub struct ReadAhead {
    /// In the order of their offsets, which do not overlap.
    parts: VecDeque<Part>,
    /// How many there may be.
    depth: usize,
    /// Where the next one waits for the background window.
    waiting: Option<Admission>,
}

impl Part {
    /// Gives back all that it holds. Returns its read, if that is in flight.
    fn release(self, shared: &mut Shared) -> Option<ReadId> {
        match self.stage {
            Stage::Asked { id, reserved, admission } => {
                shared.background.leave(admission);
                shared.end_reservation(reserved);
                Some(id)
            }
            Stage::Arrived { mut entries, .. } => {
                entries.clear(&mut shared.stats.read_bytes);
                None
            }
        }
    }

    fn read(&self) -> Option<ReadId> {
        if let Stage::Asked { id, .. } = self.stage { Some(id) } else { None }
    }
}

impl ReadAhead {
    /// The subscription has had to wait for entries.
    pub fn deepen(&mut self) {
        self.depth = (2 * self.depth).clamp(1, DEPTH_MAX);
    }

    /// It has taken so long over a read that waiting for the next would cost it little.
    pub fn flatten(&mut self) {
        self.depth /= 2;
    }

    /// Starts as many reads as it may have, of the entries from `from` on that nobody has or is reading.
    pub fn top_up(&mut self, id: SubscriptionId, from: Offset, round: &mut Round<impl Log, impl Events>) {
        if self.waiting.as_ref().is_some_and(|place| round.cx.shared.background.is_queued(place)) {
            return;
        }
        while let Some((place, gap)) = self.next_gap(from, round) {
            let (mean_bytes, read_bytes) = (round.mean_bytes(gap.start), round.cx.shared.tuning.read_bytes);
            let wanted = (gap.end - gap.start).min(u64::from(read_bytes).div_ceil(mean_bytes));
            let entries = round.cx.shared.background.slice(self.waiting.as_ref(), wanted, mean_bytes);
            // The next read begins where this one should end, so sizes that differ a little must not cut it short.
            let span = round.span(gap.start..gap.start + entries, read_bytes.saturating_mul(2));
            if !round.has_turn_for(id, &span) {
                break;
            }
            let offsets = gap.start..gap.start + (span.entries.end - span.entries.start);
            let weight = READ_WEIGHT + weight(offsets.end - offsets.start, mean_bytes);
            let admission = round.enter_background(self.waiting.take(), weight);
            if !matches!(admission, Admission::Entered(_)) {
                self.waiting = Some(admission);
                return;
            }
            probe::reached("dispatch: reads ahead");
            round.use_turn(id, &span);
            let reserved = reservation(&span, mean_bytes);
            round.cx.shared.reserve_for_read(reserved);
            let reader = Reader::Subscription(SubscriptionKey { ledger: round.ledger, id });
            let id = round.reads.start(reader, offsets.start, span, Class::Backlog, round.cx.log);
            self.parts.insert(place, Part { offsets, stage: Stage::Asked { id, reserved, admission } });
        }
        self.waiting.take().into_iter().for_each(|place| round.cx.shared.background.leave(place));
    }

    /// What to read next, if anything, and its place among the parts.
    fn next_gap(
        &self,
        from: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<(usize, Range<Offset>)> {
        let (mut start, mut place) = (from, 0);
        while let Some(part) = self.parts.get(place).filter(|part| part.offsets.start <= start) {
            start = start.max(part.offsets.end);
            place += 1;
        }
        let cached = round.tail.first().filter(|_| round.tail.end() > start).unwrap_or(Offset::MAX);
        let end = cached.min(round.chain.readable_end());
        // The last entries are read as a tail, which need not wait for the background window.
        let tail_bytes = TAIL_BYTES.min(u64::from(round.cx.shared.tuning.read_bytes) / 2);
        let is_wanted = place < self.depth
            && self.parts.len() < 2 * self.depth
            && round.cx.shared.may_read_ahead(round.cx.now.time)
            && (round.chain.start()..end).contains(&start)
            && (round.chain.stored_end() - start).saturating_mul(round.mean_bytes(start)) > tail_bytes
            && round.has_page(start);
        let next = self.parts.get(place).map_or(end, |next| next.offsets.start);
        is_wanted.then(|| (place, start..end.min(next).min(round.chain.known_end(start))))
    }

    /// Whether the entry at `offset` has been asked for, and has not come.
    pub fn is_reading(&self, offset: Offset) -> bool {
        self.parts.iter().any(|part| part.offsets.contains(&offset) && part.read().is_some())
    }

    /// Where its first part beyond `offset` begins.
    pub fn gap_end(&self, offset: Offset) -> Offset {
        self.parts.iter().map(|part| part.offsets.start).find(|&start| start > offset).unwrap_or(Offset::MAX)
    }

    /// Whether it has asked for an entry of this ledger that lies before `start`.
    pub fn is_reading_before(&self, ledger: LedgerId, start: Offset, reads: &mut Reads) -> bool {
        let first = self.parts.iter().find_map(Part::read).and_then(|id| reads.get_mut(id));
        first.is_some_and(|read| read.span.ledger == ledger && read.offset < start)
    }

    /// How many entries have come with the one at `offset`, if that has.
    pub fn arrived_with(&self, offset: Offset) -> Option<u64> {
        let part =
            self.parts.front().filter(|part| part.offsets.contains(&offset) && part.read().is_none())?;
        Some(part.offsets.end - part.offsets.start)
    }

    /// Hands over the entries that have come with the one at `offset`. They stay charged to the read budget.
    pub fn take(&mut self, offset: Offset) -> Option<Window> {
        self.arrived_with(offset)?;
        let part = self.parts.pop_front()?;
        let Stage::Arrived { entries, .. } = part.stage else { unreachable!("it has no read in flight") };
        Some(entries)
    }

    /// Gives up the reads that end at `offset` or before.
    pub fn pass(&mut self, offset: Offset, reads: &mut Reads, cx: &mut Context<impl Log, impl Events>) {
        while let Some(part) = self.parts.pop_front_if(|part| part.offsets.end <= offset) {
            part.release(cx.shared).into_iter().for_each(|id| reads.cancel(id, cx.log));
        }
    }

    /// Whether this is one of its reads.
    pub fn awaits(&self, id: ReadId) -> bool {
        self.parts.iter().any(|part| part.read() == Some(id))
    }

    /// Takes the answer to one of its reads, and returns the entries unless the budget has no room for them.
    pub fn on_read(&mut self, id: ReadId, mut fetched: Fetched, shared: &mut Shared) -> Option<&Window> {
        let place = self.parts.iter().position(|part| part.read() == Some(id)).expect("it awaits that read");
        let part = self.parts.remove(place).expect("it has just been found");
        let offsets = fetched.offsets();
        assert!(
            part.offsets.start == offsets.start && offsets.end <= part.offsets.end,
            "parts do not overlap"
        );
        part.release(shared);
        if shared.are_reads_tight() {
            return None;
        }
        let mut entries = Window::default();
        while let Some((offset, entry)) = fetched.next_parsed() {
            entries.push(offset, entry, &mut shared.stats.read_bytes);
        }
        self.parts.insert(place, Part { offsets, stage: Stage::Arrived { entries, has_been_swept: false } });
        let Stage::Arrived { entries, .. } = &self.parts[place].stage else {
            unreachable!("it has just come")
        };
        Some(entries)
    }

    /// Whether a read is in flight, or waits for its turn.
    pub fn is_busy(&self) -> bool {
        self.waiting.is_some() || self.parts.iter().any(|part| part.read().is_some())
    }

    pub fn holds_entries(&self) -> bool {
        self.parts.iter().any(|part| part.read().is_none())
    }

    /// From the first entry that it holds or is reading, to the last.
    pub fn offsets(&self) -> Option<Range<Offset>> {
        Some(self.parts.front()?.offsets.start..self.parts.back()?.offsets.end)
    }

    /// Drops the entries that were already here at the last sweep, or `all` of them. It then starts no more reads until its
    /// subscription has had to wait again.
    pub fn sweep(&mut self, all: bool, total: &mut usize) {
        self.parts.retain_mut(|part| {
            let Stage::Arrived { entries, has_been_swept } = &mut part.stage else { return true };
            let is_unwanted = std::mem::replace(has_been_swept, true) || all;
            if is_unwanted {
                entries.clear(total);
                self.depth = 0;
            }
            !is_unwanted
        });
    }

    /// How much of the lane's read budget it holds, counted afresh.
    pub fn recount_bytes(&self) -> usize {
        let bytes = |part: &Part| match &part.stage {
            Stage::Asked { reserved, .. } => *reserved as usize,
            Stage::Arrived { entries, .. } => entries.recount_bytes(),
        };
        self.parts.iter().map(bytes).sum()
    }

    /// Gives back all that it holds. Returns the reads that were in flight.
    pub fn release(self, shared: &mut Shared) -> Vec<ReadId> {
        self.waiting.into_iter().for_each(|place| shared.background.leave(place));
        self.parts.into_iter().filter_map(|part| part.release(shared)).collect()
    }
}
