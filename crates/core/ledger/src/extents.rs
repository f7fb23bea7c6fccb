//! The list of a closed generation's ledgers.
//!
//! An owner holds one for each record of its shard, and each names nearly all of the shard's topics. So a list is
//! [packed](crate::packed), at about a third of a map's size. It is stored as a map is.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::packed::{self, Rows};
use crate::{Extent, LedgerId};

/// Ledgers in the order of their IDs, each with its size. Every change writes the whole list anew.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Extents(Box<[u8]>);

impl Extents {
    /// How many ledgers it has.
    pub fn len(&self) -> usize {
        self.rows().indices().len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ledger's size, if it is listed.
    pub fn get(&self, ledger: LedgerId) -> Option<Extent> {
        let rows = self.rows();
        let index = rows.partition_point(|row| id_in(rows.cell(row, 0)) < ledger);
        let found = rows.indices().contains(&index).then(|| listed_in(rows.row(index)))?;
        (found.0 == ledger).then_some(found.1)
    }

    /// Whether the ledger is listed.
    pub fn contains(&self, ledger: LedgerId) -> bool {
        self.get(ledger).is_some()
    }

    /// Each ledger, with its size.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (LedgerId, Extent)> + ExactSizeIterator + Clone {
        let rows = self.rows();
        rows.indices().map(move |row| listed_in(rows.row(row)))
    }

    /// The ledgers alone.
    pub fn ids(&self) -> impl DoubleEndedIterator<Item = LedgerId> + Clone {
        let rows = self.rows();
        rows.indices().map(move |row| id_in(rows.cell(row, 0)))
    }

    /// The size of them all.
    pub fn bytes(&self) -> u64 {
        let rows = self.rows();
        rows.indices().map(|row| rows.cell(row, 2)).sum()
    }

    /// Keeps only some of them.
    pub fn retain(&mut self, mut stays: impl FnMut(LedgerId, Extent) -> bool) {
        *self = Self::of_sorted(self.iter().filter(|&(ledger, extent)| stays(ledger, extent)));
    }

    /// Takes these out, in whatever order they come.
    pub fn remove(&mut self, ledgers: &[LedgerId]) {
        let mut gone = ledgers.to_vec();
        gone.sort_unstable();
        self.retain(|ledger, _| gone.binary_search(&ledger).is_err());
    }

    /// Lists one ledger with this size.
    pub fn insert(&mut self, ledger: LedgerId, extent: Extent) {
        *self = self.iter().chain([(ledger, extent)]).collect();
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.0.len()
    }

    fn of_sorted(listed: impl Iterator<Item = (LedgerId, Extent)>) -> Self {
        // The highest IDs are no topic's. As negative numbers they lie beside the others.
        let row =
            |(ledger, extent): (LedgerId, Extent)| [ledger.0 as i32 as u64, extent.entries, extent.bytes];
        Self(packed::boxed(&Vec::from_iter(listed.map(row))))
    }

    fn rows(&self) -> Rows<'_, 3> {
        Rows::of(&self.0)
    }
}

fn id_in(cell: u64) -> LedgerId {
    LedgerId(cell as u32)
}

fn listed_in([id, entries, bytes]: [u64; 3]) -> (LedgerId, Extent) {
    (id_in(id), Extent { entries, bytes })
}

impl From<BTreeMap<LedgerId, Extent>> for Extents {
    fn from(map: BTreeMap<LedgerId, Extent>) -> Self {
        Self::of_sorted(map.into_iter())
    }
}

impl<const N: usize> From<[(LedgerId, Extent); N]> for Extents {
    fn from(listed: [(LedgerId, Extent); N]) -> Self {
        Self::from_iter(listed)
    }
}

/// Of two sizes for one ledger, the later counts.
impl FromIterator<(LedgerId, Extent)> for Extents {
    fn from_iter<I: IntoIterator<Item = (LedgerId, Extent)>>(listed: I) -> Self {
        BTreeMap::from_iter(listed).into()
    }
}

impl fmt::Debug for Extents {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for Extents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Extents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_answers_as_a_map_does_in_seven_bytes_a_ledger() {
        let sized = |id: u32| {
            (LedgerId(id), Extent { entries: u64::from(id % 9_000), bytes: u64::from(id % 9_000) << 10 })
        };
        let mut map =
            BTreeMap::from_iter((0..1_950).map(|id| 2 * id).chain([u32::MAX - 1, u32::MAX]).map(sized));
        let mut list = Extents::from(map.clone());
        assert!(list.memory_bytes() < 7 * list.len(), "{}", list.memory_bytes());
        let gone = [LedgerId::CONTENTS, LedgerId(7), LedgerId(8), LedgerId::STATE];
        list.remove(&gone);
        map.retain(|ledger, _| !gone.contains(ledger));
        for (ledger, extent) in [1 << 31, 3, 4].map(sized) {
            list.insert(ledger, extent);
            map.insert(ledger, extent);
        }
        for ledger in (0..4_000).chain([1 << 31, u32::MAX - 1, u32::MAX]).map(LedgerId) {
            assert_eq!(list.get(ledger), map.get(&ledger).copied());
        }
        assert_eq!(crate::contents::encode(&list).bytes, crate::contents::encode(&map).bytes);
        list.retain(|_, _| false);
        assert_eq!((list.len(), list.get(LedgerId::STATE), &list), (0, None, &Extents::default()));
    }
}
