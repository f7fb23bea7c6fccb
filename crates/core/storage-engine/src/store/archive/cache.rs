//! What has been read from indexes, and for gathers: the most recently used, up to a bound.

use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::slice::Slice;
use crate::{Key, Settings};

/// A generation and a group.
type Name = (Key, u64);

#[derive(Debug)]
pub(super) struct IndexCache {
    slices: LruCache<Name, Arc<Slice>, FxBuildHasher>,
    bytes: u64,
    bytes_max: u64,
}

impl IndexCache {
    pub fn new(bytes_max: u64) -> Self {
        Self { slices: LruCache::unbounded_with_hasher(FxBuildHasher), bytes: 0, bytes_max }
    }

    pub fn get(&mut self, name: Name) -> Option<Arc<Slice>> {
        self.slices.get(&name).cloned()
    }

    pub fn take(&mut self, name: Name) -> Option<Arc<Slice>> {
        self.slices.pop(&name).inspect(|slice| self.bytes -= slice.memory_bytes())
    }

    /// Panics if the total of the slices' sizes has drifted, or is over the bound.
    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.slices.iter().map(|(_, slice)| slice.memory_bytes()).sum::<u64>());
        assert!(self.bytes <= self.bytes_max || self.slices.len() == 1);
    }

    /// The newest slice stays even if it alone is over the bound.
    pub fn put(&mut self, name: Name, slice: Arc<Slice>) {
        self.take(name);
        self.bytes += slice.memory_bytes();
        while self.bytes > self.bytes_max {
            let Some((_, evicted)) = self.slices.pop_lru() else { break };
            probe::reached("store: index evicted");
            self.bytes -= evicted.memory_bytes();
        }
        self.slices.put(name, slice);
    }
}

/// The pieces of chunks that gathers have lately read, by group, chunk and offset.
///
/// A chunk is sorted by ledger, and a feed by time. So each of many gathers in a row wants a little of the same pieces.
#[derive(Debug)]
pub(super) struct Pieces(pub Mutex<LruCache<(u64, u8, u64), Bytes, FxBuildHasher>>);

impl Pieces {
    /// With room for two chunks.
    pub fn new(settings: &Settings) -> Self {
        let count = (2 * settings.buffer_bytes / settings.piece_bytes) as usize;
        let count = NonZeroUsize::new(count).unwrap_or(NonZeroUsize::MIN);
        Self(LruCache::with_hasher(count, FxBuildHasher).into())
    }
}
