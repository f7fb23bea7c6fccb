//! A read of a feed that has its pointers, and waits for the entries that they name.

use ledger::protocol::{EntryKey, ReadId};
use ledger::{AppendTime, Payload};

use crate::stored::Pointer;

#[derive(Debug)]
pub struct Resolution {
    /// One for each pointer, with that pointer's time.
    pub slots: Vec<(AppendTime, Slot)>,
    /// The gather that is in flight.
    pub gather: Option<ReadId>,
    /// What that asks for, in order, each with the place of its slot.
    pub asked: Vec<(EntryKey, usize)>,
}

#[derive(Debug)]
pub enum Slot {
    Open(Pointer),
    /// The entry as the feed shows it, or a stand-in.
    Filled(Payload),
}

impl Resolution {
    pub fn open(&self) -> impl Iterator<Item = (usize, Pointer)> {
        self.slots.iter().enumerate().filter_map(|(place, (_, slot))| match slot {
            Slot::Open(pointer) => Some((place, *pointer)),
            Slot::Filled(_) => None,
        })
    }

    /// The entries, each under the time of its pointer. No slot may be open.
    pub fn into_payloads(self) -> Vec<Payload> {
        let payload = |(time, slot)| match slot {
            Slot::Filled(payload) => Payload { time, ..payload },
            Slot::Open(pointer) => unreachable!("{pointer:?} has not been followed"),
        };
        self.slots.into_iter().map(payload).collect()
    }
}
