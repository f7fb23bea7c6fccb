//! A read of a feed that has its pointers, and waits for the entries that they name.

use ledger::protocol::{EntryKey, ReadId};
use ledger::{AppendTime, Payload};

use crate::entries::body_of;
use crate::stored::Pointer;

#[derive(Debug)]
pub struct Resolution {
    /// One for each pointer, with that pointer's time.
    pub slots: Vec<(AppendTime, Slot)>,
    /// The index of each slot that has one, with its place. None has, unless the feed counts its messages.
    pub indices: Vec<(usize, u64)>,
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
        let mut payloads: Vec<_> = self.slots.into_iter().map(payload).collect();
        for (place, index) in self.indices {
            let payload = &mut payloads[place];
            if !payload.bytes.is_empty() {
                let body = body_of(payload.clone()).with_index(index);
                *payload = Payload { time: payload.time, ..Payload::with_crc(body.crc, body.bytes) };
            }
        }
        payloads
    }
}
