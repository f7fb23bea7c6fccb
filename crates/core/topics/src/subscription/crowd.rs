//! Finding one of a subscription's many consumers, without a visit to each for every message and every ack.

use std::cell::Cell;

use super::consumer::Consumer;
use crate::api::Handle;

/// Fewer are as quickly looked through.
const CONSUMERS_MIN: usize = 8;
/// The claimants of so many slots are remembered for each consumer, at four bytes each.
const SLOTS_PER_CONSUMER: usize = 32;
const UNKNOWN: (u16, u16) = (0, u16::MAX);

/// It holds for one list of consumers, and is made anew whenever that changes.
#[derive(Debug)]
pub struct Crowd {
    /// Each consumer's handle and index, in the order of the handles.
    indexes: Vec<(Handle, u32)>,
    /// Slots with the indexes of their claimants. A slot has one place, which it may share with others.
    claimants: Vec<Cell<(u16, u16)>>,
}

impl Crowd {
    pub fn of(consumers: &[Consumer]) -> Option<Box<Self>> {
        (CONSUMERS_MIN..usize::from(u16::MAX)).contains(&consumers.len()).then(|| {
            let mut indexes: Vec<_> = consumers.iter().map(|consumer| consumer.handle).zip(0..).collect();
            indexes.sort_unstable();
            Box::new(Self {
                indexes,
                claimants: vec![Cell::new(UNKNOWN); consumers.len() * SLOTS_PER_CONSUMER],
            })
        })
    }

    pub fn index_of(&self, handle: Handle) -> Option<usize> {
        let place = self.indexes.binary_search_by_key(&handle, |&(handle, _)| handle).ok()?;
        Some(self.indexes[place].1 as usize)
    }

    /// What `search` says, which is asked only if its answer for this slot is not remembered.
    pub fn claimant_of(&self, slot: u16, search: impl FnOnce() -> Option<usize>) -> Option<usize> {
        let place = &self.claimants[usize::from(slot) % self.claimants.len()];
        if place.get().0 != slot || place.get() == UNKNOWN {
            place.set((slot, search()? as u16));
        }
        Some(place.get().1.into())
    }
}
