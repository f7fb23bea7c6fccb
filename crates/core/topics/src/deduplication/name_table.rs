//! A topic's names, by their ids.
//!
//! Most topics have a few, and a busy one has dozens. A send finds those without a search. Some topics have millions.

use std::collections::BTreeMap;
use std::ops::{Index, Range};

use smallvec::SmallVec;

use super::name::{Name, NameId};
use crate::prefetch::prefetch;

/// So many need no allocation.
const INLINE_MAX: usize = 4;
/// Removing one of so many moves a page of memory at most.
const FIRST_MAX: usize = 256;

/// A sorted map.
#[derive(Debug, Default)]
pub struct NameTable {
    /// Those with the lowest ids, in order. It is full if there are any others.
    first: SmallVec<[(NameId, Box<Name>); INLINE_MAX]>,
    /// Boxed, or the tree's spare room would cost a name for each place.
    others: BTreeMap<NameId, Box<Name>>,
}

impl NameTable {
    pub fn len(&self) -> usize {
        self.first.len() + self.others.len()
    }

    /// The name that was added last, of those that are left.
    pub fn newest(&self) -> Option<NameId> {
        self.others.keys().next_back().or(self.first.last().map(|(id, _)| id)).copied()
    }

    pub fn ids(&self) -> impl Iterator<Item = NameId> {
        self.first.iter().map(|&(id, _)| id).chain(self.others.keys().copied())
    }

    /// Asks for what [`Self::index_of`] reads, if the table does not lie inline and still has its first name.
    #[inline]
    pub fn prefetch_place(&self, id: NameId) {
        if self.first.spilled() {
            prefetch(self.first.as_ptr());
            prefetch(self.first.as_ptr().wrapping_add((id.0 as usize).min(self.first.len())));
        }
    }

    /// The place of a name among the first. Ids count up, so it follows from the id unless some have been removed.
    #[inline]
    fn index_of(&self, id: &NameId) -> Option<usize> {
        let guess = id.0.checked_sub(self.first.first()?.0.0)? as usize;
        if self.first.get(guess).is_some_and(|(other, _)| other == id) {
            return Some(guess);
        }
        let is_among_them = self.first.last().is_some_and(|(last, _)| id <= last);
        is_among_them.then(|| self.first.binary_search_by_key(id, |&(other, _)| other).ok())?
    }

    #[inline]
    pub fn get(&self, id: &NameId) -> Option<&Name> {
        match self.index_of(id) {
            Some(index) => Some(&self.first[index].1),
            None => self.others.get(id).map(Box::as_ref),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, id: &NameId) -> Option<&mut Name> {
        match self.index_of(id) {
            Some(index) => Some(&mut self.first[index].1),
            None => self.others.get_mut(id).map(Box::as_mut),
        }
    }

    /// Adds a name under an id that no other has.
    pub fn insert(&mut self, id: NameId, name: Name) {
        let index = self.first.partition_point(|&(other, _)| other < id);
        if index == FIRST_MAX {
            self.others.insert(id, Box::new(name));
            return;
        }
        if self.first.len() == FIRST_MAX {
            self.others.extend(self.first.pop());
        }
        self.first.insert(index, (id, Box::new(name)));
    }

    pub fn remove(&mut self, id: &NameId) -> Option<Box<Name>> {
        let Some(index) = self.index_of(id) else {
            return self.others.remove(id);
        };
        let (_, name) = self.first.remove(index);
        self.first.extend(self.others.pop_first());
        if self.first.len() <= self.first.capacity() / 4 {
            self.first.shrink_to_fit();
        }
        Some(name)
    }

    pub fn range(&self, ids: Range<NameId>) -> impl Iterator<Item = (&NameId, &Name)> {
        let others = self.others.range(ids.clone());
        let first = self.first.iter().filter(move |(id, _)| ids.contains(id)).map(|(id, name)| (id, name));
        first.chain(others).map(|(id, name)| (id, name.as_ref()))
    }

    pub fn range_mut(&mut self, ids: Range<NameId>) -> impl Iterator<Item = (&NameId, &mut Name)> {
        let others = self.others.range_mut(ids.clone());
        let first =
            self.first.iter_mut().filter(move |(id, _)| ids.contains(id)).map(|(id, name)| (&*id, name));
        first.chain(others).map(|(id, name)| (id, name.as_mut()))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&NameId, &Name)> {
        self.range(NameId(0)..NameId::LIMIT)
    }

    pub fn values(&self) -> impl Iterator<Item = &Name> {
        self.iter().map(|(_, name)| name)
    }

    pub fn into_values(self) -> impl Iterator<Item = Box<Name>> {
        self.first.into_iter().map(|(_, name)| name).chain(self.others.into_values())
    }
}

impl Index<&NameId> for NameTable {
    type Output = Name;

    #[inline]
    fn index(&self, id: &NameId) -> &Name {
        self.get(id).expect("nothing refers to a forgotten name")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_like_a_sorted_map() {
        [3, 9, 3 * FIRST_MAX as u64].into_iter().for_each(agree);
    }

    fn agree(id_end: u64) {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut table, mut ids) = (NameTable::default(), BTreeSet::new());
        for _ in 0..4000 {
            let id = NameId(rng.random_range(0..id_end));
            if ids.insert(id) {
                assert!(table.get(&id).is_none());
                table.insert(id, Name::new(id.0.to_string().into(), "".into()));
                assert_eq!(table.get_mut(&id).unwrap().text, id.0.to_string());
            } else {
                ids.remove(&id);
                assert_eq!(table.remove(&id).unwrap().text, id.0.to_string());
            }
            let some = NameId(2)..NameId(7);
            assert!(table.iter().map(|(id, _)| id).eq(&ids));
            assert!(table.range_mut(some.clone()).map(|(id, _)| id).eq(ids.range(some)));
            assert!(table.first.len() == ids.len().min(FIRST_MAX));
            assert!(ids.len() > 1 || !table.first.spilled());
        }
    }
}
