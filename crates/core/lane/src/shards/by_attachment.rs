//! One connection's producers and consumers, found by their ids without a search.
//!
//! Each id has a few adjacent slots. Clients may choose any ids, even ids that all have the same, so whatever finds them
//! all taken goes to a tree. The worst that a client can do is to make this as slow as that tree.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use smallvec::{SmallVec, smallvec};
use topics::{Attachment, prefetch};

/// A lane sees only some of a client's ids, so they collide as random ones would.
const SLOTS_TRIED: usize = 4;

#[derive(Debug)]
pub struct ByAttachment<T> {
    /// Most connections have one producer, and that needs no allocation.
    slots: SmallVec<[Option<(Attachment, T)>; 1]>,
    displaced: BTreeMap<Attachment, T>,
    count: usize,
}

impl<T: Copy> Default for ByAttachment<T> {
    fn default() -> Self {
        Self::with_slots(1)
    }
}

impl<T: Copy> ByAttachment<T> {
    fn with_slots(slots: usize) -> Self {
        Self { slots: smallvec![None; slots], displaced: BTreeMap::new(), count: 0 }
    }

    /// Clients count their ids up, and a multiple of the golden ratio spreads such numbers most evenly.
    #[inline]
    fn slots_of(&self, attachment: Attachment) -> Range<usize> {
        let number = match attachment {
            Attachment::Producer(id) => id,
            Attachment::Consumer(id) => !id,
        };
        let first = ((u128::from(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)) * self.slots.len() as u128)
            >> 64) as usize;
        first..self.slots.len().min(first + SLOTS_TRIED)
    }

    /// The slot that an id has, unless it is displaced or absent.
    #[inline]
    fn find(&self, attachment: Attachment) -> Option<usize> {
        self.slots_of(attachment)
            .find(|&slot| self.slots[slot].is_some_and(|(occupant, _)| occupant == attachment))
    }

    #[inline]
    pub fn get(&self, attachment: Attachment) -> Option<&T> {
        match self.find(attachment) {
            Some(slot) => self.slots[slot].as_ref().map(|(_, value)| value),
            None => self.displaced.get(&attachment),
        }
    }

    /// Asks for the memory in which [`Self::get`] will most likely find the id.
    #[inline]
    pub fn prefetch(&self, attachment: Attachment) {
        prefetch(
            self.slots
                .as_ptr()
                .wrapping_add(self.slots_of(attachment).start)
                .cast::<[Option<(Attachment, T)>; 2]>(),
        );
    }

    pub fn get_or_insert(&mut self, attachment: Attachment, value: T) -> &mut T {
        if self.get(attachment).is_none() {
            self.insert_new(attachment, value);
            self.resize_if_due();
        }
        let found = match self.find(attachment) {
            Some(slot) => self.slots[slot].as_mut().map(|(_, value)| value),
            None => self.displaced.get_mut(&attachment),
        };
        found.expect("it is in a slot or displaced")
    }

    pub fn remove(&mut self, attachment: Attachment) {
        if self.find(attachment).and_then(|slot| self.slots[slot].take()).is_some()
            || self.displaced.remove(&attachment).is_some()
        {
            self.count -= 1;
            self.resize_if_due();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// In an order that means nothing.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten().map(|(_, value)| value).chain(self.displaced.values())
    }

    fn insert_new(&mut self, attachment: Attachment, value: T) {
        self.count += 1;
        match self.slots_of(attachment).find(|&slot| self.slots[slot].is_none()) {
            Some(free) => self.slots[free] = Some((attachment, value)),
            None => _ = self.displaced.insert(attachment, value),
        }
    }

    /// Keeps the slots between an eighth and three quarters full.
    fn resize_if_due(&mut self) {
        if !(self.count * 4 / 3..=self.count * 8 + 1).contains(&self.slots.len()) {
            let old = mem::replace(self, Self::with_slots((self.count * 5 / 2).max(1)));
            for (attachment, value) in old.slots.into_iter().flatten().chain(old.displaced) {
                self.insert_new(attachment, value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree_while_it_grows_and_shrinks() {
        let (mut table, mut tree) = (ByAttachment::default(), BTreeMap::new());
        for step in 0..6000_u64 {
            let id = (step % 701).pow(3);
            let attachment = if step % 3 == 0 { Attachment::Producer(id) } else { Attachment::Consumer(id) };
            if step % 5 == 0 {
                table.remove(attachment);
                tree.remove(&attachment);
            } else {
                assert_eq!(table.get_or_insert(attachment, step), tree.entry(attachment).or_insert(step));
            }
            assert_eq!(table.get(attachment), tree.get(&attachment));
        }
        assert!(!table.displaced.is_empty());
        while let Some((attachment, value)) = tree.pop_first() {
            assert_eq!(table.get(attachment), Some(&value));
            table.remove(attachment);
            assert_eq!(table.values().sum::<u64>(), tree.values().sum::<u64>());
        }
        assert!(table.is_empty() && !table.slots.spilled());
    }
}
