//! A topic's retained messages: the last that was published so under each name.

use bytes::Bytes;
use smol_str::SmolStr;

use super::SmallMap;

/// What one costs beside its entry, which has its name too.
const OVERHEAD_BYTES: usize = 64;

/// See the module.
#[derive(Debug, Default)]
pub struct Retained {
    by_name: SmallMap<SmolStr, u64>,
    by_offset: SmallMap<u64, Bytes>,
    bytes: usize,
}

impl Retained {
    /// What an entry adds to [`Self::bytes`].
    pub fn cost_of(entry: &[u8]) -> usize {
        entry.len() + OVERHEAD_BYTES
    }

    /// What they take together.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many names have one.
    pub fn count(&self) -> usize {
        self.by_name.len()
    }

    /// The entry at this offset, if it is still retained.
    pub fn at(&self, offset: u64) -> Option<&Bytes> {
        self.by_offset.get(&offset)
    }

    /// The entry that is retained under this name.
    pub fn named(&self, name: &str) -> Option<&Bytes> {
        self.at(*self.by_name.get(name)?)
    }

    /// The names that begin with `prefix`, and their offsets.
    pub fn beginning_with<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a SmolStr, u64)> {
        let later = self.by_name.iter_from(prefix);
        later.take_while(move |(name, _)| name.starts_with(prefix)).map(|(name, &offset)| (name, offset))
    }

    pub(super) fn set(&mut self, name: SmolStr, message: Option<(u64, Bytes)>) {
        if let Some(earlier) = self.by_name.remove(&name).and_then(|offset| self.by_offset.remove(&offset)) {
            self.bytes -= Self::cost_of(&earlier);
        }
        if let Some((offset, entry)) = message.filter(|(offset, _)| !self.by_offset.contains_key(offset)) {
            self.bytes += Self::cost_of(&entry);
            self.by_name.insert(name, offset);
            self.by_offset.insert(offset, entry);
        }
    }
}
