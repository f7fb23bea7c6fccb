//! What a Key_Shared subscription keeps while a consumer hangs. `dispatcher/stalled_keys.rs` says how it is used.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::Time;

use super::consumer::Consumer;
use super::sharing::Slot;
use crate::api::Handle;
use crate::entries::Offset;

#[derive(Debug, Default)]
pub struct Stall {
    /// The entry that could not be read for want of parking, and since when.
    pub clogged: Option<(Offset, Time)>,
    /// The slots whose entries are forgotten from `from` on, unless they are lent.
    pub slots: BTreeSet<u16>,
    pub from: Offset,
    /// When it was last seen that no consumer can take any, and those that could then take nothing at all.
    tried_at: Time,
    unready: Vec<Handle>,
    /// How far the subscription had read when it last went back.
    pub read_end: Offset,
}

impl Stall {
    pub fn note_try(&mut self, consumers: &[Consumer], now: Time) {
        self.tried_at = now;
        self.unready = consumers.iter().filter(|it| !it.is_ready()).map(|it| it.handle).collect();
    }

    /// Whether the slots are worth trying again, because the last try is long ago or a consumer has come to life.
    pub fn is_due(&self, consumers: &[Consumer], patience: Duration, now: Time) -> bool {
        now >= self.tried_at + patience
            || consumers.iter().any(|it| it.is_ready() && self.unready.contains(&it.handle))
    }

    pub fn forgets(&self, slot: Slot) -> bool {
        slot.is_some_and(|slot| self.slots.contains(&slot))
    }

    /// About what it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + 2 * self.slots.len() * size_of::<u16>()
    }
}
