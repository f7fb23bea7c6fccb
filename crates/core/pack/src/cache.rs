//! What has lately been fetched, or is being fetched, up to a bound.

use std::hash::Hash;
use std::sync::Arc;

use futures_util::future::{BoxFuture, Shared};
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::error::Result;

/// Any number of readers may wait for it.
pub(crate) type Fetch<T> = Shared<BoxFuture<'static, Result<Arc<T>>>>;

pub(crate) struct Cache<K, T> {
    fetches: LruCache<K, (Fetch<T>, u64), FxBuildHasher>,
    bytes: u64,
    bytes_max: u64,
}

impl<K: Hash + Eq, T> Cache<K, T> {
    pub fn new(bytes_max: u64) -> Self {
        Self { fetches: LruCache::unbounded_with_hasher(FxBuildHasher), bytes: 0, bytes_max }
    }

    /// A fetch that has failed does not count.
    pub fn get(&mut self, key: &K) -> Option<Fetch<T>> {
        let (fetch, _) = self.fetches.get(key)?;
        (!matches!(fetch.peek(), Some(Err(_)))).then(|| fetch.clone())
    }

    pub fn remove(&mut self, key: &K) {
        self.bytes -= self.fetches.pop(key).map_or(0, |(_, bytes)| bytes);
    }

    /// The newest stays even if it alone is over the bound.
    pub fn put(&mut self, key: K, fetch: Fetch<T>, bytes: u64) {
        self.remove(&key);
        self.bytes += bytes;
        while self.bytes > self.bytes_max
            && let Some((_, (_, evicted))) = self.fetches.pop_lru()
        {
            self.bytes -= evicted;
        }
        self.fetches.put(key, (fetch, bytes));
    }
}
