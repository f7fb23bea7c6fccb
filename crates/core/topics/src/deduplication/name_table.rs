//! A topic's names, by their ids.
//!
//! Most topics have a few, which a send then finds without a trip to a tree's nodes. Some have millions.

use std::collections::BTreeMap;
use std::ops::{Index, Range};

use smallvec::SmallVec;

use super::name::{Name, NameId};

const FIRST_MAX: usize = 4;

/// A sorted map.
#[derive(Debug, Default)]
pub struct NameTable {
    /// Those with the lowest ids, in order. It is full if there are any others.
    first: SmallVec<[(NameId, Box<Name>); FIRST_MAX]>,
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

    #[inline]
    pub fn get(&self, id: &NameId) -> Option<&Name> {
        match self.first.iter().find(|(other, _)| other == id) {
            Some((_, name)) => Some(name),
            None => self.others.get(id).map(Box::as_ref),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, id: &NameId) -> Option<&mut Name> {
        match self.first.iter_mut().find(|(other, _)| other == id) {
            Some((_, name)) => Some(name),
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
        let Some(index) = self.first.iter().position(|(other, _)| other == id) else {
            return self.others.remove(id);
        };
        let (_, name) = self.first.remove(index);
        self.first.extend(self.others.pop_first());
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
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut table, mut ids) = (NameTable::default(), BTreeSet::new());
        for _ in 0..4000 {
            let id = NameId(rng.random_range(0..9));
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
            assert!(!table.first.spilled());
        }
    }
}
