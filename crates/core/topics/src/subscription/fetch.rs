//! Getting an entry for a subscription: from the topic's tail cache, or by a read of its own.
//!
//! What is read goes to the subscription's own window, never to the tail cache, and is paid for from
//! the lane's read budget from the moment it is asked for.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use ledger::Time;
use ledger::log::Log;
use ledger::protocol::{Class, ReadId};

use super::round::Round;
use crate::api::Events;
use crate::entries::{CachedEntry, Fetched, Offset, Window};
use crate::log::{Reader, Reads};
use crate::settings::{CLIENT_BACKOFF, READ_BUDGET_POLL};
use crate::shared::{Booking, Context, Shared, SubscriptionKey, weight};
use crate::stored::SubscriptionId;

/// A reader that is further behind than this, or than a reconnection explains, is catching up.
const TAIL_BYTES: u64 = 128 << 10;
/// A read may ask for this many entries however tight the budget is.
const READ_ENTRIES_MIN: u64 = 32;

#[derive(Debug, Default)]
pub struct Fetcher {
    pub window: Window,
    /// The read in flight, and the bytes that are reserved for it.
    read: Option<(ReadId, u32)>,
    /// The place of its next read in the lane's queue of backlog reads, once it has one.
    booking: Option<Booking>,
    /// What the last read brought, if that was dropped for being far more than it had reserved.
    dropped_bytes: u32,
    /// Where the last read began.
    last_start: Option<Offset>,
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
        if self.read.is_some() {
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
        let span =
            chain.span(round.ledger, offsets.start..offsets.end.min(cached), cx.shared.tuning.read_bytes);
        let age = cx.now.wall.0.saturating_sub(chain.link_of(offsets.start).newest.0);
        let mean_bytes = chain.mean_bytes(offsets.start);
        let behind_bytes = (chain.stored_end() - offsets.start - 1).saturating_mul(mean_bytes);
        let (class, budget) = if behind_bytes > TAIL_BYTES || Duration::from_millis(age) > CLIENT_BACKOFF {
            let entries =
                (span.entries.end - span.entries.start).min(u64::from(span.bytes_max).div_ceil(mean_bytes));
            let start = self.start_time(weight(entries, entries * mean_bytes), round);
            if start > round.cx.now.time {
                probe::reached("dispatch: a backlog waits for its turn");
                round.alarm = round.alarm.min(start);
                return;
            }
            (Class::Backlog, round.cx.shared.tuning.read_budget_bytes / 2)
        } else {
            (Class::Tail, cx.shared.tuning.read_budget_bytes)
        };
        let cx = &mut *round.cx;
        if cx.shared.stats.read_bytes > budget {
            probe::reached("dispatch: a read waits for the budget");
            round.alarm = round.alarm.min(cx.now.time + READ_BUDGET_POLL);
            return;
        }
        self.booking = None;
        self.last_start = Some(offsets.start);
        // A tiny entry takes several times its size in a window.
        let entries = (span.entries.end - span.entries.start).min(u64::from(span.bytes_max) / mean_bytes);
        let overhead = u32::try_from(entries * size_of::<CachedEntry>() as u64).unwrap_or(u32::MAX);
        let reserved = span.bytes_max.saturating_add(overhead).max(self.dropped_bytes);
        cx.shared.stats.read_bytes += reserved as usize;
        let reader = Reader::Subscription(SubscriptionKey { ledger: round.ledger, id });
        self.read = Some((round.reads.start(reader, offsets.start, span, class, cx.log), reserved));
    }

    fn start_time(&mut self, weight: u64, round: &mut Round<impl Log, impl Events>) -> Time {
        let (now, lag) = (round.cx.now.time, round.lag());
        let pace = &mut round.cx.shared.backlog_pace;
        let booking =
            *self.booking.get_or_insert_with(|| pace.book(now, round.name.namespace(), lag, weight));
        pace.start_time(now, booking)
    }

    /// Whether this is its read.
    pub fn awaits(&self, id: ReadId) -> bool {
        self.read.is_some_and(|(read, _)| read == id)
    }

    /// A read reserves what its entries are likely to take, and a producer can make that guess very wrong by
    /// hiding a large entry among small ones. If the budget has no room for the difference, the entries are
    /// dropped, and are read again once there is room for their true size.
    pub fn on_read(&mut self, fetched: Fetched, shared: &mut Shared) {
        let reserved = self.read.map_or(0, |(_, reserved)| reserved as usize);
        let total = &mut shared.stats.read_bytes;
        self.release(total);
        let bytes: usize =
            fetched.payloads().map(|payload| payload.bytes.len() + size_of::<CachedEntry>()).sum();
        self.dropped_bytes = 0;
        if bytes > 2 * reserved && *total + bytes > shared.tuning.read_budget_bytes {
            probe::reached("dispatch: a read brought more than the budget holds");
            self.dropped_bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
            return;
        }
        for (offset, payload) in fetched {
            self.window.push(offset, CachedEntry::parse(payload), total);
        }
    }

    /// Gives up the read in flight and the window.
    pub fn cancel(&mut self, reads: &mut Reads, cx: &mut Context<impl Log, impl Events>) {
        if let Some(id) = self.release(&mut cx.shared.stats.read_bytes) {
            reads.cancel(id, cx.log);
        }
    }

    /// Gives up a read that may never be answered, because its entries are being deleted.
    pub fn cancel_before(
        &mut self,
        start: Offset,
        reads: &mut Reads,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        if self.read.and_then(|(id, _)| reads.get_mut(id)).is_some_and(|read| read.offset < start) {
            self.cancel(reads, cx);
        }
    }

    /// How much of the lane's read budget it holds, counted afresh.
    pub fn recount_bytes(&self) -> usize {
        self.window.recount_bytes() + self.read.map_or(0, |(_, reserved)| reserved as usize)
    }

    /// Gives back all of the budget that it holds. Returns the read that was in flight.
    pub fn release(&mut self, total: &mut usize) -> Option<ReadId> {
        self.window.clear(total);
        let (id, reserved) = self.read.take()?;
        *total -= reserved as usize;
        Some(id)
    }
}
