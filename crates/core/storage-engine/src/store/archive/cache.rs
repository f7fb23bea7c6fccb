//! The indexes that are in memory: the most recently used, up to a bound in bytes.

use std::sync::Arc;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::index::Index;
use crate::Key;

#[derive(Debug)]
pub(super) struct IndexCache {
    indexes: LruCache<Key, Arc<Index>, FxBuildHasher>,
    bytes: u64,
    bytes_max: u64,
}

impl IndexCache {
    pub fn new(bytes_max: u64) -> Self {
        Self { indexes: LruCache::unbounded_with_hasher(FxBuildHasher), bytes: 0, bytes_max }
    }

    pub fn get(&mut self, key: Key) -> Option<Arc<Index>> {
        self.indexes.get(&key).cloned()
    }

    pub fn take(&mut self, key: Key) -> Option<Arc<Index>> {
        self.indexes.pop(&key).inspect(|index| self.bytes -= index.memory_bytes())
    }

    /// Panics if the total of the indexes' sizes has drifted, or is over the bound.
    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.indexes.iter().map(|(_, index)| index.memory_bytes()).sum::<u64>());
        assert!(self.bytes <= self.bytes_max || self.indexes.len() == 1);
    }

    /// The newest index stays even if it alone is over the bound.
    pub fn put(&mut self, key: Key, index: Arc<Index>) {
        self.take(key);
        self.bytes += index.memory_bytes();
        while self.bytes > self.bytes_max {
            let Some((_, evicted)) = self.indexes.pop_lru() else { break };
            probe::reached("store: index evicted");
            self.bytes -= evicted.memory_bytes();
        }
        self.indexes.put(key, index);
    }
}
