//! Where each of a subscription's unacked entries is: not yet offered, lent to a consumer, parked, or delayed.
//!
//! Each line of this list calls only the lines below it.
//!
//! - `dispatch.rs` is one round. Begin there.
//! - `flat.rs` is the short way through it, for a subscription that keeps up.
//! - `send_delayed.rs` holds entries back until their time, and `stalled_keys.rs` reads on past a consumer that hangs.
//! - `send_table.rs` sends a table's rows to a consumer that reads compacted.
//! - `send.rs` sends or parks one entry, and `send_chunks.rs` a chunked message.
//! - `choose.rs` picks the consumer, and `emit.rs` writes to it.
//! - `held.rs` ends the holds of transactions.
//! - `acks.rs` settles entries and takes them back.
//! - `footprint.rs` charges for all this, and says when there is no room for more.

mod choose;
mod dispatch;
mod emit;
mod flat;
mod footprint;
mod held;
mod parts;
mod send;
mod send_chunks;
mod send_delayed;
mod send_table;
mod settle;
mod stalled_keys;
mod take_back;

use std::borrow::Cow;

use ledger::WallTime;

pub use self::parts::Parts;
use super::chunks::Chunks;
use super::consumers::Consumers;
use super::costs::Charges;
use super::delays::Delays;
use super::fetch::Fetcher;
use super::holds::Holds;
use super::postponed::Postponed;
use super::reading::Reading;
use super::retries::Retries;
use super::sharing::Sharing;
use super::stall::Stall;
use super::walk::Walk;
use crate::cursor::Cursor;
use crate::entries::{CachedEntry, Offset, Timeline, Window};
use crate::log::Confirmation;

/// Its first field is the only one that a commit reads, and lies next to the other saved parts of its subscription.
#[derive(Debug, Default)]
#[repr(C)]
pub struct Dispatcher {
    /// Where the delayed entries are, for whoever starts to read afresh.
    postponed: Postponed,
    /// The first entry that has not been offered to the consumers.
    next: Offset,
    sharing: Sharing,
    /// Reads the entries in their order. One that keeps up needs none.
    fetcher: Option<Box<Fetcher>>,
    /// Only while there are consumers, and entries that wait for their time.
    delays: Option<Box<Delays>>,
    /// No entry from here on that it has met was delayed.
    delayed_end: Offset,
    /// Only while a Key_Shared consumer holds the others up, or would.
    stall: Option<Box<Stall>>,
    /// Only while there are consumers, and a chunk has been met.
    chunks: Option<Box<Chunks>>,
    /// Only while transactions hold acks.
    holds: Option<Box<Holds>>,
    /// Only while any entry is unacked that an abort has given back.
    retries: Option<Box<Retries>>,
    /// Only while its subscription reads compacted.
    pub reading: Option<Box<Reading>>,
    /// Only while a seek looks through the table, for a subscription that does not.
    pub(super) seek_walk: Option<Box<Walk>>,
    /// Where a subscription that is not durable began, if earlier entries may still be owed to a consumer that is away.
    began_at: Offset,
    /// The confirmation for which a wake-up is queued.
    awaited: Confirmation,
    /// It has none while the state ledger is being loaded.
    charges: Option<Charges>,
}

impl Dispatcher {
    /// Forgets where all entries are, because the cursor has been moved.
    fn reset(&mut self) {
        assert!(self.delays.is_none(), "delays go with the last consumer");
        self.sharing = Sharing::default();
        self.postponed = Postponed::default();
        self.holds = None;
        self.retries = None;
        self.start_over();
        self.began_at = 0;
        self.delayed_end = 0;
        if let Some(stall) = &mut self.stall {
            stall.restart();
        }
    }

    /// Has the oldest unacked entry offered next.
    fn start_over(&mut self) {
        if let Some(reading) = &mut self.reading {
            reading.is_untouched &= self.next == 0;
            reading.restart();
        }
        self.next = 0;
    }

    #[inline]
    pub fn next(&self) -> Offset {
        self.next
    }

    /// Asks for the memory that the next delivery or ack needs beside the subscription's own.
    #[inline]
    pub fn prefetch_loans(&self) {
        self.sharing.prefetch_loans();
    }

    pub fn began_at(&self) -> Offset {
        self.began_at
    }

    pub fn set_began_at(&mut self, offset: Offset) {
        self.began_at = offset;
    }

    /// Looks at the parked entries again, since a consumer that had to wait may now take one.
    pub fn note_ready(&mut self) {
        self.sharing.may_unpark = true;
    }

    /// Its consumers have changed, so that a key may now belong to another than has its entries.
    pub(super) fn note_regrouped(&mut self) {
        self.sharing.note_regrouped();
        self.note_ready();
    }

    pub fn postponed(&self) -> &Postponed {
        &self.postponed
    }

    pub fn postponed_mut(&mut self) -> &mut Postponed {
        &mut self.postponed
    }

    /// The read of the entries in their order, which a seek uses too.
    pub fn fetcher(&mut self) -> &mut Fetcher {
        self.fetcher.get_or_insert_default()
    }

    /// An entry that the tail cache or that read has.
    #[inline]
    fn entry_at<'a>(&self, offset: Offset, tail: &'a Window) -> Option<Cow<'a, CachedEntry>> {
        match &self.fetcher {
            Some(fetcher) => fetcher.get(offset, tail),
            None => tail.get(offset).map(Cow::Borrowed),
        }
    }

    /// About how many entries wait for their time.
    pub fn delayed(&self) -> u64 {
        self.delays.as_ref().map_or(0, |delays| delays.len())
    }

    /// How much of the lane's budget for delays it holds, if it has any delays.
    pub fn delay_charge(&self) -> Option<usize> {
        self.delays.as_ref().map(|delays| delays.charged())
    }

    /// All of its reads.
    pub fn fetchers(&self) -> impl Iterator<Item = &Fetcher> {
        self.log_fetchers()
            .chain(self.reading.as_ref().map(|reading| &reading.walk.fetcher))
            .chain(self.seek_walk.as_ref().map(|walk| &walk.fetcher))
    }

    /// Those of the log: one for the entries in their order, and one each for delayed ones, passed chunks and forgotten keys.
    fn log_fetchers(&self) -> impl Iterator<Item = &Fetcher> {
        let chunks = self.chunks.as_ref().map(|chunks| &chunks.fetcher);
        self.fetcher
            .as_deref()
            .into_iter()
            .chain(self.delays.as_ref().map(|delays| &delays.fetcher))
            .chain(chunks)
            .chain(self.stall.as_ref().map(|stall| &stall.fetcher))
    }

    /// All of its reads, to be changed.
    pub fn fetchers_mut(&mut self) -> impl Iterator<Item = &mut Fetcher> {
        let chunks = self.chunks.as_mut().map(|chunks| &mut chunks.fetcher);
        self.fetcher
            .as_deref_mut()
            .into_iter()
            .chain(self.delays.as_mut().map(|delays| &mut delays.fetcher))
            .chain(chunks)
            .chain(self.stall.as_mut().map(|stall| &mut stall.fetcher))
            .chain(self.reading.as_mut().map(|reading| &mut reading.walk.fetcher))
            .chain(self.seek_walk.as_mut().map(|walk| &mut walk.fetcher))
    }

    /// The oldest entry that may still have to be sent.
    #[inline]
    pub fn oldest_unsent(&self, cursor: &Cursor) -> Offset {
        if self.sharing.parked() == 0 && self.delays.is_none() && self.stall.is_none() {
            return cursor.next_unacked(self.next);
        }
        let parked = self.sharing.next_parked(0).map(|(offset, _)| offset);
        let due = self.delays.as_ref().and_then(|delays| delays.oldest_due());
        let forgotten = self.stall.as_ref().and_then(|stall| Some(cursor.next_unacked(stall.oldest()?)));
        parked.into_iter().chain(due).chain(forgotten).min().unwrap_or_else(|| cursor.next_unacked(self.next))
    }

    /// The end of the entries that it has offered to its consumers, or has read for them.
    pub fn read_end(&self) -> Offset {
        self.fetcher
            .as_ref()
            .and_then(|fetcher| fetcher.held_end())
            .map_or(self.next, |end| end.max(self.next))
    }

    /// The entries that are with a Shared or Key_Shared consumer, or wait for one.
    pub fn held(&self) -> impl Iterator<Item = Offset> {
        self.sharing.pending_offsets()
    }

    /// Since when its oldest unacked message has waited. A delayed one waits only from its time until it is sent,
    /// so this may be still to come.
    pub fn waiting_since(&self, cursor: &Cursor, timeline: &Timeline) -> Option<WallTime> {
        if self.delays.is_none() && self.postponed.stretches().is_empty() {
            return timeline.stored_at(cursor.floor());
        }
        let mut times = Vec::new();
        let mut unsent = cursor.next_unacked(self.next);
        while let Some(stretch) = self.postponed.rest_from(unsent) {
            times.push(timeline.stored_at(unsent).max(Some(stretch.due)));
            unsent = cursor.next_unacked(stretch.offsets.end);
        }
        let was_delayed =
            |offset: &Offset| self.delays.as_ref().is_some_and(|it| it.released.contains(offset));
        times.push(timeline.stored_at(self.held().filter(|it| !was_delayed(it)).min().unwrap_or(unsent)));
        if let Some(delays) = &self.delays {
            let oldest = timeline.stored_at(cursor.floor());
            times.push(delays.index.next_due().zip(oldest).map(|(due, oldest)| due.max(oldest)));
            times.push(delays.oldest_due().map(|_| delays.gathered_at));
        }
        times.into_iter().flatten().min()
    }

    /// Forgets where chunks and forgotten keys are, when no consumer is left. Their reads must have been given up.
    pub(super) fn drop_chunks(&mut self, cursor: &Cursor) {
        self.chunks = None;
        self.stall = None;
        self.update_charges(cursor);
    }

    pub(super) fn shrink(&mut self, cursor: &Cursor, cached_from: Offset) {
        self.sharing.shrink();
        self.fetcher.take_if(|fetcher| fetcher.is_idle() && cursor.next_unacked(self.next) >= cached_from);
        if let Some(fetcher) = &mut self.fetcher {
            fetcher.window.shrink();
        }
        self.update_charges(cursor);
    }

    /// Panics if a count that is kept by hand differs from what it counts.
    pub(super) fn check_invariants(&self, cursor: &Cursor, consumers: &Consumers) {
        self.sharing.check_invariants(|slot| Some(consumers[consumers.claimant_of(slot)?].handle));
        self.delays.iter().for_each(|delays| delays.check_invariants());
        self.holds().check_invariants();
        self.check_charges(cursor);
        for consumer in consumers.iter() {
            let lent = self.sharing.lent_to(consumer.handle).len();
            assert_eq!(consumer.unacked as usize, lent, "a consumer's count is of what it was lent");
        }
    }
}
