//! An ordered map that mostly has one entry.
//!
//! A `BTreeMap` takes room for eleven entries as soon as it has one. A fleet has several such maps for each of its devices.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::mem;
use std::ops::Bound;

/// See the module.
#[derive(Debug)]
pub struct SmallMap<K, V>(Entries<K, V>);

#[derive(Debug)]
enum Entries<K, V> {
    None,
    One(Box<(K, V)>),
    #[allow(clippy::box_collection, reason = "it keeps the usual forms small")]
    Many(Box<BTreeMap<K, V>>),
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self(Entries::None)
    }
}

impl<K: Ord, V> SmallMap<K, V> {
    /// The value under this key.
    #[inline]
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        match &self.0 {
            Entries::None => None,
            Entries::One(only) => (only.0.borrow() == key).then_some(&only.1),
            Entries::Many(all) => all.get(key),
        }
    }

    /// The same, to change it.
    #[inline]
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        match &mut self.0 {
            Entries::None => None,
            Entries::One(only) => (only.0.borrow() == key).then_some(&mut only.1),
            Entries::Many(all) => all.get_mut(key),
        }
    }

    /// Whether it has a value under this key.
    pub fn contains_key<Q: Ord + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.get(key).is_some()
    }

    /// Adds an entry, and returns the value that it replaces.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(known) = self.get_mut(&key) {
            return Some(mem::replace(known, value));
        }
        self.0 = match mem::take(self).0 {
            Entries::None => Entries::One(Box::new((key, value))),
            Entries::One(first) => Entries::Many(Box::new([*first, (key, value)].into())),
            Entries::Many(mut all) => {
                all.insert(key, value);
                Entries::Many(all)
            }
        };
        None
    }

    /// Takes an entry out, and gives back the memory that is no longer needed.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (rest, value) = match mem::take(self).0 {
            Entries::One(only) if only.0.borrow() == key => (Entries::None, Some(only.1)),
            Entries::Many(mut all) => {
                let value = all.remove(key);
                let last = if all.len() == 1 { all.pop_first() } else { None };
                (last.map_or(Entries::Many(all), |last| Entries::One(Box::new(last))), value)
            }
            rest => (rest, None),
        };
        self.0 = rest;
        value
    }

    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.many().map_or(self.only().iter().len(), BTreeMap::len)
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        matches!(self.0, Entries::None)
    }

    /// Its entries, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.only().into_iter().chain(self.many().into_iter().flatten())
    }

    /// The same, from this key on.
    pub fn iter_from<Q: Ord + ?Sized>(&self, first: &Q) -> impl Iterator<Item = (&K, &V)> + use<'_, K, V, Q>
    where
        K: Borrow<Q>,
    {
        let later = self.many().map(|all| all.range((Bound::Included(first), Bound::Unbounded)));
        self.only().filter(|&(key, _)| key.borrow() >= first).into_iter().chain(later.into_iter().flatten())
    }

    /// Its values, in the same order.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Its entries, to change their values.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        let (only, many) = match &mut self.0 {
            Entries::None => (None, None),
            Entries::One(only) => (Some((&only.0, &mut only.1)), None),
            Entries::Many(all) => (None, Some(all.iter_mut())),
        };
        only.into_iter().chain(many.into_iter().flatten())
    }

    fn only(&self) -> Option<(&K, &V)> {
        if let Entries::One(only) = &self.0 { Some((&only.0, &only.1)) } else { None }
    }

    fn many(&self) -> Option<&BTreeMap<K, V>> {
        if let Entries::Many(all) = &self.0 { Some(all) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_as_a_btree_map_does() {
        let (mut small, mut plain, mut dice) =
            (SmallMap::default(), BTreeMap::new(), SmallRng::seed_from_u64(1));
        for step in 0..2_000 {
            let key = dice.random_range(0..4);
            match dice.random() {
                true => assert_eq!(small.insert(key, step), plain.insert(key, step)),
                false => assert_eq!(small.remove(&key), plain.remove(&key)),
            }
            assert!(small.iter().eq(&plain) && small.iter_from(&2).eq(plain.range(2..)));
            assert!(small.iter_mut().eq(&mut plain));
            assert_eq!(
                (small.len(), small.is_empty(), small.get(&1)),
                (plain.len(), plain.is_empty(), plain.get(&1))
            );
        }
    }
}
