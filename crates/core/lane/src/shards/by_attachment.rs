//! One connection's producers and consumers, found by their ids without a search.
//!
//! Each id has one slot. Clients may choose any ids, even ids that all have the same, so whatever finds its slot
//! taken goes to a tree. The worst that a client can do is to make this as slow as that tree.

use std::collections::BTreeMap;
use std::mem;

use smallvec::{SmallVec, smallvec};
use topics::Attachment;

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
    fn slot_of(&self, attachment: Attachment) -> usize {
        let number = match attachment {
            Attachment::Producer(id) => id,
            Attachment::Consumer(id) => !id,
        };
        ((u128::from(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)) * self.slots.len() as u128) >> 64) as usize
    }

    #[inline]
    pub fn get(&self, attachment: Attachment) -> Option<&T> {
        match &self.slots[self.slot_of(attachment)] {
            Some((occupant, value)) if *occupant == attachment => Some(value),
            _ => self.displaced.get(&attachment),
        }
    }

    pub fn get_or_insert(&mut self, attachment: Attachment, value: T) -> &mut T {
        if self.get(attachment).is_none() {
            self.insert_new(attachment, value);
            self.resize_if_due();
        }
        let slot = self.slot_of(attachment);
        match &mut self.slots[slot] {
            Some((occupant, value)) if *occupant == attachment => value,
            _ => self.displaced.get_mut(&attachment).expect("it is in its slot or displaced"),
        }
    }

    pub fn remove(&mut self, attachment: Attachment) {
        let slot = self.slot_of(attachment);
        if self.slots[slot].take_if(|(occupant, _)| *occupant == attachment).is_some()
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
        let slot = self.slot_of(attachment);
        match &mut self.slots[slot] {
            free @ None => *free = Some((attachment, value)),
            Some(_) => _ = self.displaced.insert(attachment, value),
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
