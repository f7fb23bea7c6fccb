//! Getting an entry for a subscription: from the topic's tail cache, or by a read of its own.
//!
//! What is read goes to the subscription's own window, never to the tail cache, and is paid for from
//! the lane's read budget from the moment it is asked for.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use ledger::log::Log;
use ledger::protocol::{Class, ReadId, Span};
use ledger::{LedgerId, Time};

use super::read_ahead::ReadAhead;
use super::read_costs::{READ_WEIGHT, TAIL_BYTES, likely_entries, reservation};
use super::round::Round;
use crate::api::Events;
use crate::entries::{CachedEntry, Fetched, Offset, Window};
use crate::log::{Reader, Reads};
use crate::settings::READ_BUDGET_POLL;
use crate::shared::{Admission, Context, Shared, SubscriptionKey, weight};
use crate::stored::SubscriptionId;

/// A reader that has been behind for longer than a takeover explains reads in the background.
const TAIL_LAG: Duration = Duration::from_secs(5);
/// A read may ask for this many entries however tight the budget is.
const READ_ENTRIES_MIN: u64 = 32;
/// To gain on a busy topic from distant storage, even without room to read ahead, a read may ask for this many
/// times what was published during the one before...
const TIMES_ARRIVED: u64 = 3;
/// ...up to this many times the usual size.
const TIMES_READ_BYTES_MAX: u32 = 4;
/// A subscription that takes longer to use up a read loses little by waiting for the next.
const QUICK_USE: Duration = Duration::from_millis(100);
/// This has passed when the lane next reads its clock.
const NEXT_TURN: Duration = Duration::from_micros(1);

#[derive(Debug, Default)]
pub struct Fetcher {
    pub window: Window,
    /// The read in flight, and the bytes that are reserved for it.
    read: Option<(ReadId, u32)>,
    /// Only while a read of a backlog waits or is in flight.
    background: Option<Box<Admission>>,
    /// The topic's end, as far as the lane's window has been told of it.
    counted_end: Offset,
    ahead: Option<Box<ReadAhead>>,
    /// When the window was filled, until another entry is needed.
    filled_at: Option<Time>,
    /// What the last read brought, if that was dropped for being far more than it had reserved.
    dropped_bytes: u32,
    /// How many entries were published while the last read of a backlog was in flight.
    arrived: u32,
    /// Where the last read began.
    last_start: Option<Offset>,
    /// Where it is likely to end.
    likely_end: Offset,
    /// Since when its next read has waited for the budget.
    waiting_since: Option<Time>,
}

impl Fetcher {
    pub fn get<'a>(&self, offset: Offset, tail: &'a Window) -> Option<Cow<'a, CachedEntry>> {
        tail.get(offset).map(Cow::Borrowed).or_else(|| self.window.get(offset).cloned().map(Cow::Owned))
    }

    /// Sees to it that the topic is woken when `offsets.start` may be at hand.
    pub fn request(
        &mut self,
        id: SubscriptionId,
        mut offsets: Range<Offset>,
        round: &mut Round<impl Log, impl Events>,
    ) {
        if self.waits_in_background(round) || self.read.is_some() || !round.has_page(offsets.start) {
            return;
        }
        let Round { chain, cx, .. } = round;
        self.window.clear(&mut cx.shared.stats.read_bytes);
        if cx.shared.are_reads_tight() {
            // Slow consumers would fill the budget with entries that they do not get to, and leave others no turn.
            let used = self.last_start.map_or(0, |last| last.abs_diff(offsets.start));
            offsets.end = offsets.end.min(offsets.start + (2 * used).max(READ_ENTRIES_MIN));
        }
        let cached = round.tail.first().filter(|&first| first > offsets.start).unwrap_or(chain.stored_end());
        offsets.end = offsets.end.min(cached).min(chain.known_end(offsets.start));

        let mean_bytes = round.mean_bytes(offsets.start);
        let behind_bytes = (round.chain.stored_end() - offsets.start - 1).saturating_mul(mean_bytes);
        let is_backlog = behind_bytes > TAIL_BYTES || round.lag() > TAIL_LAG;
        self.start(id, offsets, mean_bytes, is_backlog, Round::span, round);
    }

    /// The same for blocks of one of the topic's shelves.
    pub fn request_blocks(
        &mut self,
        id: SubscriptionId,
        shelf: LedgerId,
        blocks: Range<Offset>,
        round: &mut Round<impl Log, impl Events>,
    ) {
        if self.waits_in_background(round) || self.read.is_some() {
            return;
        }
        self.window.clear(&mut round.cx.shared.stats.read_bytes);
        let chain = round.shelves.expect("a topic with a table has a shelf").chains.of(shelf);
        let mean_bytes = chain.mean_bytes(blocks.start);
        let is_backlog = (blocks.end - blocks.start) * mean_bytes > TAIL_BYTES;
        self.start(
            id,
            blocks,
            mean_bytes,
            is_backlog,
            |_, blocks, bytes| chain.span(shelf, blocks, bytes),
            round,
        );
    }

    /// Starts a read, if the budget and the background window allow.
    fn start<'a, 'b, L: Log, E: Events>(
        &mut self,
        id: SubscriptionId,
        offsets: Range<Offset>,
        mean_bytes: u64,
        is_backlog: bool,
        span_of: impl Fn(&Round<'a, 'b, L, E>, Range<Offset>, u32) -> Span,
        round: &mut Round<'a, 'b, L, E>,
    ) {
        let (owed, usual_bytes) =
            (TIMES_ARRIVED * u64::from(self.arrived), round.cx.shared.tuning.read_bytes);
        let owed_bytes = u32::try_from(owed * mean_bytes).unwrap_or(u32::MAX);
        let bytes_max = owed_bytes.clamp(usual_bytes, usual_bytes.saturating_mul(TIMES_READ_BYTES_MAX));
        let mut span = span_of(round, offsets.clone(), bytes_max);
        let (class, budget) = if is_backlog {
            (Class::Backlog, round.cx.shared.backlog_read_budget())
        } else {
            (Class::Tail, round.cx.shared.tuning.read_budget_bytes)
        };
        if is_backlog && !round.has_turn_for(id, &span) {
            self.waiting_since = None;
            return;
        }
        if self.waits_for_budget(class, budget, round.cx.shared, round.cx.now.time) {
            probe::reached("dispatch: a read waits for the budget");
            round.wake_after(READ_BUDGET_POLL);
            return;
        }
        if class == Class::Backlog {
            let wanted =
                (span.entries.end - span.entries.start).min(u64::from(span.bytes_max).div_ceil(mean_bytes));
            let earlier = self.background.as_deref();
            let entries = round.cx.shared.background.slice(earlier, wanted, mean_bytes).max(owed.min(wanted));
            if !self.enter_background(READ_WEIGHT + weight(entries, mean_bytes), round) {
                probe::reached("dispatch: a backlog waits for its turn");
                return;
            }
            if entries < wanted {
                span = span_of(round, offsets.start..offsets.start + entries, span.bytes_max);
            }
            round.use_turn(id, &span);
        }
        let cx = &mut *round.cx;
        self.last_start = Some(offsets.start);
        self.arrived = 0;
        let reserved = reservation(&span, mean_bytes).max(self.dropped_bytes);
        cx.shared.reserve_for_read(reserved);
        self.likely_end = offsets.start + likely_entries(&span, mean_bytes).max(1);
        let reader = Reader::Subscription(SubscriptionKey { ledger: round.ledger, id });
        self.read = Some((round.reads.start(reader, offsets.start, span, class, cx.log), reserved));
    }

    /// Whoever has just given some of the budget back is the first to find it free, and could keep it through a whole
    /// backlog. So a read of a backlog yields to any that has waited more than twice as long.
    fn waits_for_budget(&mut self, class: Class, budget: usize, shared: &mut Shared, now: Time) -> bool {
        let since = self.waiting_since.unwrap_or(now);
        let longer = shared.read_wait(now).filter(|wait| wait.start < since);
        let is_used_up = shared.stats.read_bytes > budget;
        let yields = class == Class::Backlog
            && longer.as_ref().is_some_and(|wait| now - wait.start > 2 * (now - since));
        shared.longest_read_wait = longer.or(is_used_up.then_some(since..now));
        self.waiting_since = (is_used_up || yields).then_some(since);
        self.waiting_since.is_some()
    }

    /// Whether its read is in the window's queue. Either way, tells the window what has been published meanwhile.
    fn waits_in_background(&mut self, round: &mut Round<impl Log, impl Events>) -> bool {
        let Some(admission) = self.background.as_deref() else { return false };
        let is_queued = round.cx.shared.background.is_queued(admission);
        if self.read.is_some() {
            let arrived = round.chain.stored_end().saturating_sub(self.counted_end);
            self.arrived = self.arrived.saturating_add(arrived as u32);
        }
        self.note_arrivals(is_queued || self.read.is_some(), round);
        is_queued
    }

    /// Tells the window what has been published since the last call, if a read of a backlog `is_pending`.
    fn note_arrivals(&mut self, is_pending: bool, round: &mut Round<impl Log, impl Events>) {
        let end = round.chain.stored_end();
        if is_pending && end > self.counted_end {
            // A ledger's mean would not do, since its older entries may be far larger.
            let cached = round.tail.first().unwrap_or(end).max(self.counted_end)..end;
            let entries = cached.filter_map(|offset| round.tail.get(offset));
            let arrived: u64 = entries.map(|entry| weight(1, entry.body.bytes.len() as u64)).sum();
            // A feed's backlog pins every source's entries, so it is owed three times its rate, and not two.
            round.cx.shared.background.note_arrivals(if round.feed.is_some() {
                arrived * 3 / 2
            } else {
                arrived
            });
        }
        self.counted_end = end;
    }

    /// Returns whether the read may start. If not, the topic is woken when it may.
    fn enter_background(&mut self, weight: u64, round: &mut Round<impl Log, impl Events>) -> bool {
        let admission = round.enter_background(self.background.take().map(|own| *own), weight);
        let has_entered = matches!(admission, Admission::Entered(_));
        self.background = Some(Box::new(admission));
        self.counted_end = round.chain.stored_end();
        has_entered
    }

    /// Whether a read waits for its turn, or for its answer.
    pub fn is_busy(&self) -> bool {
        self.read.is_some() || self.background.is_some() || self.ahead.as_ref().is_some_and(|it| it.is_busy())
    }

    /// Whether it holds nothing, and waits for nothing.
    pub fn is_idle(&self) -> bool {
        !self.holds_entries() && !self.is_busy()
    }

    /// Whether it has any entries in memory.
    pub fn holds_entries(&self) -> bool {
        !self.window.is_empty() || self.ahead.as_ref().is_some_and(|ahead| ahead.holds_entries())
    }

    /// The end of the entries that it has in memory, if it has any.
    pub fn held_end(&self) -> Option<Offset> {
        let ahead =
            self.ahead.as_ref().filter(|ahead| ahead.holds_entries()).and_then(|ahead| ahead.offsets());
        self.window.first().map(|_| self.window.end()).max(ahead.map(|offsets| offsets.end))
    }

    /// Whether dispatch must look at it even if the tail cache has all that is needed.
    #[inline]
    pub fn needs_care(&self) -> bool {
        !self.window.is_empty() || self.ahead.is_some()
    }

    /// Drops all the entries that it holds.
    pub fn drop_entries(&mut self, total: &mut usize) {
        self.window.clear(total);
        self.ahead.iter_mut().for_each(|ahead| ahead.sweep(true, total));
    }

    /// Drops what was read ahead and has lain unused since the last sweep, and if `is_tight` also such entries of its window.
    pub fn sweep(&mut self, is_tight: bool, total: &mut usize) {
        self.window.sweep(is_tight, total);
        self.ahead.iter_mut().for_each(|ahead| ahead.sweep(false, total));
    }

    /// The entries that it holds, or else the first that it is reading; and those that are ahead.
    pub fn offsets(&self) -> impl Iterator<Item = Range<Offset>> {
        let reading = self.last_start.filter(|_| self.read.is_some());
        let own = reading.map_or(self.window.offsets(), |start| start..start + 1);
        std::iter::once(own).chain(self.ahead.as_ref().and_then(|ahead| ahead.offsets()))
    }

    /// Whether this is its read.
    pub fn awaits(&self, id: ReadId) -> bool {
        self.read.is_some_and(|(read, _)| read == id) || self.ahead.as_ref().is_some_and(|it| it.awaits(id))
    }

    /// Takes the answer to one of its reads. Returns the window that has the entries, unless they are dropped.
    pub fn on_read(
        &mut self,
        id: ReadId,
        fetched: Fetched,
        shared: &mut Shared,
        now: Time,
    ) -> Option<&Window> {
        if self.read.is_some_and(|(own, _)| own == id) {
            self.fill(fetched, shared);
            self.filled_at = Some(now);
            return Some(&self.window);
        }
        self.ahead.as_mut()?.on_read(id, fetched, shared)
    }

    /// A read reserves what its entries are likely to take, and a producer can make that guess very wrong by
    /// hiding a large entry among small ones. If the budget has no room for the difference, the entries are
    /// dropped, and are read again once there is room for their true size. They stay if that read could start at once.
    fn fill(&mut self, mut fetched: Fetched, shared: &mut Shared) {
        let reserved = self.read.map_or(0, |(_, reserved)| reserved as usize);
        self.release_own(shared);
        let would_wait = shared.stats.read_bytes > shared.backlog_read_budget();
        let total = &mut shared.stats.read_bytes;
        let bytes: usize =
            fetched.payloads().map(|payload| payload.bytes.len() + size_of::<CachedEntry>()).sum();
        self.dropped_bytes = 0;
        if would_wait && bytes > 2 * reserved && *total + bytes > shared.tuning.read_budget_bytes {
            probe::reached("dispatch: a read brought more than the budget holds");
            self.dropped_bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
            return;
        }
        while let Some((offset, entry)) = fetched.next_parsed() {
            self.window.push(offset, entry, total);
        }
    }

    /// Gives up its reads and its entries.
    pub fn cancel(&mut self, reads: &mut Reads, cx: &mut Context<impl Log, impl Events>) {
        self.release(cx.shared).for_each(|id| reads.cancel(id, cx.log));
    }

    /// Gives up a read that may never be answered, because its entries are being deleted.
    pub fn cancel_before(
        &mut self,
        ledger: LedgerId,
        start: Offset,
        reads: &mut Reads,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        if self
            .read
            .and_then(|(id, _)| reads.get_mut(id))
            .is_some_and(|read| read.span.ledger == ledger && read.offset < start)
        {
            self.cancel(reads, cx);
        }
        if let Some(ahead) = self.ahead.take_if(|ahead| ahead.is_reading_before(ledger, start, reads)) {
            ahead.release(cx.shared).into_iter().for_each(|id| reads.cancel(id, cx.log));
        }
    }

    /// How much of the lane's read budget it holds, counted afresh.
    pub fn recount_bytes(&self) -> usize {
        let ahead = self.ahead.as_ref().map_or(0, |ahead| ahead.recount_bytes());
        ahead + self.window.recount_bytes() + self.read.map_or(0, |(_, reserved)| reserved as usize)
    }

    /// Gives back all of the budget that it holds. Returns the reads that were in flight.
    pub fn release(&mut self, shared: &mut Shared) -> impl Iterator<Item = ReadId> + use<> {
        let ahead = self.ahead.take().map(|ahead| ahead.release(shared));
        self.release_own(shared).into_iter().chain(ahead.into_iter().flatten())
    }

    /// The same, but for what is ahead.
    fn release_own(&mut self, shared: &mut Shared) -> Option<ReadId> {
        if let Some(own) = self.background.take() {
            shared.background.leave(*own);
        }
        self.window.clear(&mut shared.stats.read_bytes);
        let (id, reserved) = self.read.take()?;
        shared.end_reservation(reserved);
        Some(id)
    }
}

/// Reading ahead, for the fetcher of the entries in their order.
impl Fetcher {
    /// Makes the read ahead that has brought the entry at `offset` its window, or else [requests](Self::request) that
    /// entry. Returns whether it is at hand now.
    pub fn request_next(
        &mut self,
        id: SubscriptionId,
        offsets: Range<Offset>,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        // A window that is left for an earlier entry has not been used up.
        let took = self
            .filled_at
            .take()
            .filter(|_| self.window.end() <= offsets.start)
            .map(|at| round.cx.now.time - at);
        if let Some(ahead) = &mut self.ahead {
            ahead.pass(offsets.start, round.reads, round.cx);
            if took > Some(QUICK_USE) {
                ahead.flatten();
            }
        }
        if let Some(entries) = self.ahead.as_ref().and_then(|ahead| ahead.arrived_with(offsets.start)) {
            let weight = weight(entries, round.mean_bytes(offsets.start));
            if !round.cx.shared.background.may_hand_over(round.cx.now.time, weight) {
                probe::reached("dispatch: a read ahead waits for the next turn");
                round.wake_after(NEXT_TURN);
                return false;
            }
        }
        if self.take_from_ahead(offsets.start, round) {
            return true;
        }
        if took.is_some_and(|took| took <= QUICK_USE) {
            self.ahead.get_or_insert_default().deepen();
        }
        match self.ahead.as_ref().filter(|_| self.read.is_none()) {
            Some(ahead) if ahead.is_reading(offsets.start) => _ = self.release_own(round.cx.shared),
            Some(ahead) => {
                self.request(id, offsets.start..offsets.end.min(ahead.gap_end(offsets.start)), round)
            }
            None => self.request(id, offsets, round),
        }
        false
    }

    /// Keeps reads in flight beyond the entry at `next`, which its subscription needs next.
    pub fn read_ahead(&mut self, id: SubscriptionId, next: Offset, round: &mut Round<impl Log, impl Events>) {
        let Some(ahead) = &mut self.ahead else { return };
        ahead.pass(next, round.reads, round.cx);
        let own = match (self.last_start, self.read) {
            (Some(start), Some(_)) => start..self.likely_end,
            // It is not known yet how much the read that waits will ask for.
            _ if self.background.is_some() => return,
            _ => self.window.offsets(),
        };
        ahead.top_up(id, if own.contains(&next) { own.end } else { next }, round);
        let is_busy = ahead.is_busy();
        let has_caught_up = next >= round.chain.readable_end() || round.tail.get(next).is_some();
        if has_caught_up && !is_busy && !ahead.holds_entries() {
            self.ahead = None;
        }
        self.note_arrivals(is_busy, round);
    }

    fn take_from_ahead(&mut self, offset: Offset, round: &mut Round<impl Log, impl Events>) -> bool {
        // The answer to a read of its own would replace the window.
        let ahead = self.ahead.as_mut().filter(|_| self.read.is_none());
        let Some(entries) = ahead.and_then(|ahead| ahead.take(offset)) else { return false };
        self.release_own(round.cx.shared);
        self.window = entries;
        self.filled_at = Some(round.cx.now.time);
        self.last_start = Some(offset);
        true
    }
}
