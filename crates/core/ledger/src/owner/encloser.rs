//! Keeping a quiet generation's entries until the keeper of the backup has put them into a restore point.
//!
//! For as long as that works, the shard makes no periodic roll. So it must know when it has stopped working: the keeper says
//! before each beat how many entries it has, and one that lacks any that were given up here can never have them all.

use std::collections::VecDeque;

use bytes::Bytes;
use probe::Bug;

use crate::cut::Enclosure;
use crate::log::LogEvent;
use crate::{Entry, Key, Payload};

/// What waits for a beat may take the bound on a generation, divided by this, in memory.
const WAITING_DIVISOR: u64 = 4;

#[derive(Debug)]
pub(super) struct Encloser {
    /// How many entries came before those that wait.
    skipped: u64,
    waiting: VecDeque<Entry>,
    /// What is left of the bounds on the generation's bytes, and on the weight of what waits.
    bytes_left: u64,
    weight_left: u64,
}

impl Encloser {
    /// For a generation that has just been opened, and is enclosed up to this size.
    pub fn new(bytes_max: u64) -> Self {
        Self {
            skipped: 0,
            waiting: VecDeque::new(),
            bytes_left: bytes_max,
            weight_left: bytes_max / WAITING_DIVISOR,
        }
    }

    /// Takes the entries that have just been confirmed. `None` if the generation is no longer quiet.
    pub fn add(&mut self, events: &[LogEvent]) -> Option<()> {
        for event in events {
            let LogEvent::Confirmed { ledger, position, payload, .. } = event else { continue };
            self.bytes_left = self.bytes_left.checked_sub(payload.bytes.len() as u64)?;
            self.weight_left = self.weight_left.checked_sub(weight(payload))?;
            // The original would keep a whole buffer of the socket's alive.
            let payload = Payload { bytes: Bytes::copy_from_slice(&payload.bytes), ..*payload };
            self.waiting.push_back(Entry { ledger: *ledger, id: position.entry, payload });
        }
        Some(())
    }

    /// A keeper has so many of the generation's first entries. `None` if it cannot be given the rest.
    pub fn on_stored(&mut self, count: u64) -> Option<()> {
        let new =
            count.checked_sub(self.skipped).or(probe::planted(Bug::EncloserIgnoresNewSeries).then_some(0))?;
        let new = self.waiting.len().min(new as usize);
        self.weight_left += self.waiting.drain(..new).map(|entry| weight(&entry.payload)).sum::<u64>();
        self.waiting.shrink_to(2 * self.waiting.len());
        self.skipped += new as u64;
        Some(())
    }

    pub fn enclosure(&self, key: Key) -> Enclosure {
        Enclosure { key, skipped: self.skipped, entries: self.waiting.iter().cloned().collect() }
    }
}

fn weight(payload: &Payload) -> u64 {
    (size_of::<Entry>() + payload.bytes.len()) as u64
}
