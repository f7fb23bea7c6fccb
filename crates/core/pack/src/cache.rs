//! What has lately been fetched, or is being fetched, up to a bound.
//!
//! All kinds share that bound, since a few large generations need it for blocks, and many small ones for heads.

use std::any::Any;
use std::sync::Arc;

use futures_util::future::{BoxFuture, Shared};
use ledger::LedgerId;
use ledger::archive::Name;
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::error::Result;

/// Any number of readers may wait for it.
pub(crate) type Fetch<T> = Shared<BoxFuture<'static, Result<Arc<T>>>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    Head(Name),
    /// The pack, and where in it the block begins.
    Block(Arc<str>, u64),
    /// The volume, the [section's](crate::places) number, and the ledger.
    Section(Name, usize, LedgerId),
}

pub(crate) struct Cache {
    fetches: LruCache<Key, (Box<dyn Any + Send>, u64), FxBuildHasher>,
    bytes: u64,
    bytes_max: u64,
}

impl Cache {
    pub fn new(bytes_max: u64) -> Self {
        Self { fetches: LruCache::unbounded_with_hasher(FxBuildHasher), bytes: 0, bytes_max }
    }

    /// A fetch that has failed does not count.
    pub fn get<T: 'static>(&mut self, key: &Key) -> Option<Fetch<T>> {
        let fetch: &Fetch<T> = self.fetches.get(key)?.0.downcast_ref().expect("a kind of key has one type");
        (!matches!(fetch.peek(), Some(Err(_)))).then(|| fetch.clone())
    }

    pub fn remove(&mut self, key: &Key) {
        self.bytes -= self.fetches.pop(key).map_or(0, |(_, bytes)| bytes);
    }

    /// The newest stays even if it alone is over the bound.
    pub fn put<T: Send + Sync + 'static>(&mut self, key: Key, fetch: Fetch<T>, bytes: u64) {
        self.remove(&key);
        self.bytes += bytes;
        while self.bytes > self.bytes_max
            && let Some((_, (_, evicted))) = self.fetches.pop_lru()
        {
            self.bytes -= evicted;
        }
        self.fetches.put(key, (Box::new(fetch), bytes));
    }
}
