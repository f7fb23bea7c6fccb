//! Listing the node's files now and then, to find the generations that no record assigns to it.
//!
//! Nearly all of those are merely open, and every sweep finds them again. Read all at once, by every node, they would take
//! most of a second of the processors, and hold up publishes. So they are read a few at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{Key, Time};

use super::context::Context;
use crate::Maintenance;

/// So many times in each period of the sweeps, some of those generations are read.
const LOTS_PER_SWEEP: u32 = 10;
const LOT_MIN: usize = 16;
/// However many there are, each is read within so many lots.
const LOTS_MAX: usize = 40;

#[derive(Debug, Default)]
pub(super) struct Sweeper {
    /// [`Time::NEVER`] while a listing is under way.
    due: Time,
    /// When the next of the [unread](Context::unread) generations are read, and how many.
    lot_due: Time,
    lot: usize,
    /// The generations that the disk held at the start. Each leaves once the metadata store is seen to know of it,
    /// or to have stopped its shard. Nothing is deleted until all have left, because a store that was restored from
    /// a backup may have trimmed what the lost history still needs.
    unchecked: Option<BTreeSet<Key>>,
    /// The generations whose files could not be rewritten for lack of room. The next sweep tries again.
    pub unreclaimed: BTreeSet<Key>,
}

impl Sweeper {
    /// Starts a sweep or a lot of reads if one is due, and returns when the next is.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        if self.due <= cx.now {
            self.due = Time::NEVER;
            cx.start(Maintenance::List);
            cx.start(Maintenance::ListDamaged);
        }
        if self.lot_due <= cx.now {
            for key in cx.unread.iter().copied().take(self.lot).collect::<Vec<_>>() {
                cx.refresh(key, None);
                cx.state(key).is_on_disk = true;
            }
            self.lot_due = cx.now + period(cx) / LOTS_PER_SWEEP;
        }
        if cx.unread.is_empty() { self.due } else { self.due.min(self.lot_due) }
    }

    pub fn on_listed(&mut self, on_disk: Vec<Key>, cx: &mut Context) {
        self.due = cx.now + period(cx);
        let is_first = self.unchecked.is_none();
        self.unchecked.get_or_insert_with(|| on_disk.iter().copied().collect());
        let begins_lots = cx.unread.is_empty();
        for key in on_disk {
            if is_first {
                cx.refresh(key, None);
            }
            match cx.generations.get_mut(&key) {
                Some(state) => state.is_on_disk = true,
                None if begins_lots => _ = cx.unread.insert(key),
                None => {}
            }
        }
        if begins_lots {
            self.lot = cx.unread.len().div_ceil(LOTS_MAX).max(LOT_MIN);
            self.lot_due = cx.now;
        }
        for (&key, state) in cx.generations.iter_mut().filter(|(_, state)| state.is_spared) {
            state.is_stale = true;
            cx.to_ask.insert(key);
        }
        for key in std::mem::take(&mut self.unreclaimed) {
            cx.update(key, |state| state.ledgers_kept = None);
        }
    }

    /// Notes that the metadata store knows of `key`. Returns whether it has now known of all that the disk held.
    pub fn check_off(&mut self, key: Key) -> bool {
        let Some(unchecked) = &mut self.unchecked else { return false };
        let was_awaited = unchecked.remove(&key);
        let is_finished = unchecked.is_empty();
        if was_awaited && is_finished {
            self.hurry();
        }
        is_finished
    }

    /// Sweeps at once, so that deletions which were held back need not wait for a whole period.
    pub fn hurry(&mut self) {
        if self.due != Time::NEVER {
            self.due = Time::default();
        }
    }
}

fn period(cx: &Context) -> Duration {
    Duration::from_secs(cx.tuning.sweep_every_seconds.max(1))
}
