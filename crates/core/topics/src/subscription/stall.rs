//! What a Key_Shared subscription keeps while a consumer hangs. `dispatcher/stalled_keys.rs` says how it is used.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::Time;

use super::consumer::Consumer;
use super::fetch::Fetcher;
use super::sharing::Slot;
use crate::api::Handle;
use crate::entries::Offset;

/// About what a forgotten slot takes.
const SLOT_BYTES: usize = 24;

#[derive(Debug, Default)]
pub struct Stall {
    /// The entry that could not be read for want of parking, and since when.
    pub clogged: Option<(Offset, Time)>,
    /// A delayed entry, before which the subscription waits until nothing is forgotten.
    pub halted_at: Option<Offset>,
    /// The offset from which each slot's entries are forgotten, unless they are lent or parked.
    forgotten_from: BTreeMap<u16, Offset>,
    /// The least of those, among the slots that are not being read again.
    resting_from: Option<Offset>,
    /// The slots whose reading has stopped at an entry that a transaction holds, each with that entry.
    pub at_holds: BTreeMap<u16, Offset>,
    pub rereading: Option<Rereading>,
    /// For that. It must be cancelled before the stall is dropped.
    pub fetcher: Fetcher,
    /// When the slots were last tried, and the consumers that could then take nothing at all.
    tried_at: Time,
    unready: Vec<Handle>,
    /// The place among the consumers of the one for which entries were last read again.
    pub last_taker: usize,
}

/// A second read position, for the forgotten slots of one consumer.
#[derive(Debug)]
pub struct Rereading {
    slots: BTreeSet<u16>,
    /// None of their entries before this is forgotten any more.
    pub next: Offset,
    began_at: Offset,
    /// The entry that could not be sent, and its slot. It is not read again until it can.
    pub held_at: Option<(Offset, Slot)>,
}

impl Rereading {
    pub fn wants(&self, slot: Slot) -> bool {
        slot.is_some_and(|slot| self.slots.contains(&slot))
    }
}

impl Stall {
    /// Drops all but the read, because the subscription starts afresh.
    pub fn restart(&mut self) {
        *self = Self { fetcher: std::mem::take(&mut self.fetcher), ..Self::default() };
    }

    pub fn is_forgetting(&self) -> bool {
        !self.forgotten_from.is_empty()
    }

    pub fn forgets(&self, slot: Slot) -> bool {
        slot.is_some_and(|slot| self.forgotten_from.contains_key(&slot))
    }

    pub fn slots(&self) -> impl ExactSizeIterator<Item = u16> {
        self.forgotten_from.keys().copied()
    }

    /// No entry before this is forgotten.
    pub fn oldest(&self) -> Option<Offset> {
        self.rereading.iter().map(|rereading| rereading.next).chain(self.resting_from).min()
    }

    /// Notes that entries of these slots have been forgotten, none of them before `from`.
    pub fn forget(&mut self, slots: BTreeSet<u16>, from: Offset) {
        self.break_off();
        for slot in slots {
            let own = self.forgotten_from.entry(slot).or_insert(from);
            *own = from.min(*own);
        }
        self.find_resting_from();
    }

    /// Begins to read some forgotten slots again.
    pub fn reread(&mut self, slots: BTreeSet<u16>) {
        assert!(self.rereading.is_none(), "the last reading has left its place with its slots");
        let from = slots.iter().map(|slot| self.forgotten_from[slot]).min();
        self.rereading = from.map(|next| Rereading { slots, next, began_at: next, held_at: None });
        self.find_resting_from();
    }

    /// Ends that where it has got to.
    pub fn break_off(&mut self) {
        let Some(Rereading { slots, next, .. }) = self.rereading.take() else { return };
        for slot in slots {
            self.forgotten_from.entry(slot).and_modify(|from| *from = next.max(*from));
        }
        self.find_resting_from();
    }

    /// Ends it for one slot, whose next entry a transaction holds.
    pub fn leave_at_hold(&mut self, slot: u16, offset: Offset) {
        self.rereading.take_if(|rereading| {
            rereading.slots.remove(&slot);
            rereading.slots.is_empty()
        });
        self.forgotten_from.entry(slot).and_modify(|from| *from = offset.max(*from));
        self.at_holds.insert(slot, offset);
        self.find_resting_from();
    }

    /// Ends it because it has reached the subscription's own read position.
    pub fn finish(&mut self) {
        for slot in self.rereading.take().into_iter().flat_map(|rereading| rereading.slots) {
            self.forgotten_from.remove(&slot);
        }
    }

    fn find_resting_from(&mut self) {
        let is_reread = |slot| self.rereading.as_ref().is_some_and(|rereading| rereading.wants(Some(slot)));
        let resting = self.forgotten_from.iter().filter(|&(&slot, _)| !is_reread(slot));
        self.resting_from = resting.map(|(_, &from)| from).min();
    }

    pub fn note_try(&mut self, consumers: &[Consumer], now: Time) {
        self.tried_at = now;
        self.unready = consumers.iter().filter(|it| !it.is_ready()).map(|it| it.handle).collect();
    }

    /// Whether the slots are worth trying again, because the last try is long ago or a consumer has come to life. A
    /// reading keeps its turn for that long, and until its first read is answered.
    pub fn is_due(&self, consumers: &[Consumer], patience: Duration, now: Time) -> bool {
        let is_long_ago = now >= self.tried_at + patience;
        match &self.rereading {
            Some(rereading) => {
                is_long_ago && (rereading.next > rereading.began_at || !self.fetcher.is_busy())
            }
            None => {
                is_long_ago || consumers.iter().any(|it| it.is_ready() && self.unready.contains(&it.handle))
            }
        }
    }

    /// About what it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.forgotten_from.len() * SLOT_BYTES
    }
}
