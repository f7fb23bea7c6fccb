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

use super::round::Round;
use crate::api::Events;
use crate::entries::{CachedEntry, Fetched, Offset, Window};
use crate::log::{Reader, Reads};
use crate::settings::READ_BUDGET_POLL;
use crate::shared::{Admission, BacklogRead, Context, Shared, SubscriptionKey, weight};
use crate::stored::SubscriptionId;

/// A reader that is further behind than this, or for longer than a takeover explains, reads in the background.
const TAIL_BYTES: u64 = 128 << 10;
const TAIL_LAG: Duration = Duration::from_secs(5);
/// However little a read brings, asking for it and answering it weigh as much as this many bytes.
const READ_WEIGHT: u64 = 4 << 10;
/// A read may ask for this many entries however tight the budget is.
const READ_ENTRIES_MIN: u64 = 32;
/// A subscription has one read at a time. To gain on a busy topic from distant storage, each may therefore ask for this
/// many times what was published during the one before...
const TIMES_ARRIVED: u64 = 3;
/// ...up to this many times the usual size.
const TIMES_READ_BYTES_MAX: u32 = 4;

#[derive(Debug, Default)]
pub struct Fetcher {
    pub window: Window,
    /// The read in flight, and the bytes that are reserved for it.
    read: Option<(ReadId, u32)>,
    /// Only while a read of a backlog waits or is in flight.
    background: Option<Box<InBackground>>,
    /// What the last read brought, if that was dropped for being far more than it had reserved.
    dropped_bytes: u32,
    /// How many entries were published while the last read of a backlog was in flight.
    arrived: u32,
    /// Where the last read began.
    last_start: Option<Offset>,
    /// Since when its next read has waited for the budget.
    waiting_since: Option<Time>,
}

#[derive(Debug)]
struct InBackground {
    admission: Admission,
    /// The topic's end, as far as the lane's window has been told of it.
    counted_end: Offset,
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
        if self.waits_for_budget(class, budget, round.cx.shared, round.cx.now.time) {
            probe::reached("dispatch: a read waits for the budget");
            round.wake_after(READ_BUDGET_POLL);
            return;
        }
        if class == Class::Backlog {
            let wanted =
                (span.entries.end - span.entries.start).min(u64::from(span.bytes_max).div_ceil(mean_bytes));
            let earlier = self.background.as_ref().map(|own| &own.admission);
            let entries = round.cx.shared.background.slice(earlier, wanted, mean_bytes).max(owed.min(wanted));
            if !self.enter_background(READ_WEIGHT + weight(entries, mean_bytes), round) {
                probe::reached("dispatch: a backlog waits for its turn");
                return;
            }
            if entries < wanted {
                span = span_of(round, offsets.start..offsets.start + entries, span.bytes_max);
            }
        }
        let cx = &mut *round.cx;
        self.last_start = Some(offsets.start);
        self.arrived = 0;
        // A tiny entry takes several times its size in a window.
        let entries = (span.entries.end - span.entries.start).min(u64::from(span.bytes_max) / mean_bytes);
        let overhead = u32::try_from(entries * size_of::<CachedEntry>() as u64).unwrap_or(u32::MAX);
        let reserved = span.bytes_max.saturating_add(overhead).max(self.dropped_bytes);
        cx.shared.stats.read_bytes += reserved as usize;
        cx.shared.reserved_read_bytes += reserved as usize;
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
        let Some(own) = &mut self.background else { return false };
        let (window, end) = (&mut round.cx.shared.background, round.chain.stored_end());
        let is_queued = window.is_queued(&own.admission);
        if end > own.counted_end && (is_queued || self.read.is_some()) {
            // A ledger's mean would not do, since its older entries may be far larger.
            let cached = round.tail.first().unwrap_or(end).max(own.counted_end)..end;
            let entries = cached.filter_map(|offset| round.tail.get(offset));
            let arrived: u64 = entries.map(|entry| weight(1, entry.body.bytes.len() as u64)).sum();
            // A feed's backlog pins every source's entries, so it is owed three times its rate, and not two.
            window.note_arrivals(if round.feed.is_some() { arrived * 3 / 2 } else { arrived });
        }
        if self.read.is_some() {
            self.arrived = self.arrived.saturating_add(end.saturating_sub(own.counted_end) as u32);
        }
        own.counted_end = end;
        is_queued
    }

    /// Returns whether the read may start. If not, the topic is woken when it may.
    fn enter_background(&mut self, weight: u64, round: &mut Round<impl Log, impl Events>) -> bool {
        let read = BacklogRead {
            topic: (round.shard, round.ledger),
            namespace: round.name.namespace(),
            lag: round.lag(),
            backlog: round.backlog,
            weight,
        };
        let earlier = self.background.take().map(|own| own.admission);
        let admission = round.cx.shared.background.enter(round.cx.now.time, earlier, &read);
        let has_entered = matches!(admission, Admission::Entered(_));
        self.background = Some(Box::new(InBackground { admission, counted_end: round.chain.stored_end() }));
        has_entered
    }

    /// Whether a read waits for its turn, or for its answer.
    pub fn is_busy(&self) -> bool {
        self.read.is_some() || self.background.is_some()
    }

    /// Whether it holds nothing, and waits for nothing.
    pub fn is_idle(&self) -> bool {
        self.window.is_empty() && !self.is_busy()
    }

    /// The entries that it holds, or else the first that it is reading.
    pub fn offsets(&self) -> Range<Offset> {
        self.last_start
            .filter(|_| self.read.is_some())
            .map_or(self.window.offsets(), |start| start..start + 1)
    }

    /// Whether this is its read.
    pub fn awaits(&self, id: ReadId) -> bool {
        self.read.is_some_and(|(read, _)| read == id)
    }

    /// A read reserves what its entries are likely to take, and a producer can make that guess very wrong by
    /// hiding a large entry among small ones. If the budget has no room for the difference, the entries are
    /// dropped, and are read again once there is room for their true size. They stay if that read could start at once.
    pub fn on_read(&mut self, mut fetched: Fetched, shared: &mut Shared) {
        let reserved = self.read.map_or(0, |(_, reserved)| reserved as usize);
        self.release(shared);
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

    /// Gives up the read in flight and the window.
    pub fn cancel(&mut self, reads: &mut Reads, cx: &mut Context<impl Log, impl Events>) {
        if let Some(id) = self.release(cx.shared) {
            reads.cancel(id, cx.log);
        }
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
    }

    /// How much of the lane's read budget it holds, counted afresh.
    pub fn recount_bytes(&self) -> usize {
        self.window.recount_bytes() + self.read.map_or(0, |(_, reserved)| reserved as usize)
    }

    /// Gives back all of the budget that it holds. Returns the read that was in flight.
    pub fn release(&mut self, shared: &mut Shared) -> Option<ReadId> {
        if let Some(own) = self.background.take() {
            shared.background.leave(own.admission);
        }
        let total = &mut shared.stats.read_bytes;
        self.window.clear(total);
        let (id, reserved) = self.read.take()?;
        *total -= reserved as usize;
        shared.reserved_read_bytes -= reserved as usize;
        Some(id)
    }
}
