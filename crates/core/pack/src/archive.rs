//! A bucket with the heads and blocks that have lately been fetched from it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::FutureExt;
use ledger::archive::Name;
use ledger::{GenerationId, LedgerId, ShardId};

use crate::block::Unpacked;
use crate::bucket::Bucket;
use crate::cache::{Cache, Fetch, Key};
use crate::error::{Error, Result};
use crate::head::{BlockNumber, Head};
use crate::names;
use crate::sorted_head::SortedHead;

/// One request fetches about the size of this many full blocks at most.
pub(crate) const REQUEST_BLOCKS: u32 = 16;
/// It goes over a gap of up to so many, since another request would cost more.
const GAP_BLOCKS: u64 = 2;
/// About what a cached block takes beside its bytes.
const BLOCK_OVERHEAD_BYTES: u64 = 512;

/// The sizes that an [`Archive`] works with. None is part of the format.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How much of a pack is compressed together, and so the least that a read fetches.
    pub block_bytes: usize,
    /// The memory for what has been fetched.
    pub cache_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { block_bytes: 128 << 10, cache_bytes: 128 << 20 }
    }
}

/// Tells readers apart, as far as their reads can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Reader {
    Ledger(ShardId, LedgerId),
    /// A feed's subscriptions may be far apart.
    Feed(ShardId, GenerationId),
}

/// The generations in a bucket. All of a broker's lanes share one.
pub struct Archive<B> {
    /// The bucket itself.
    pub bucket: B,
    pub(crate) settings: Settings,
    pub(crate) cache: Mutex<Cache>,
    /// Those of the last reads that fetched ahead, newest first.
    pub(crate) last_reads: Mutex<VecDeque<Reader>>,
}

impl<B: Bucket> Archive<B> {
    /// Sends no request.
    pub fn new(bucket: B, settings: Settings) -> Self {
        Self {
            bucket,
            settings,
            cache: Cache::new(settings.cache_bytes).into(),
            last_reads: Mutex::default(),
        }
    }

    /// A generation's head, as the bucket has it now.
    pub async fn head(&self, name: Name) -> Result<Head> {
        fetch_head(&self.bucket, name).await
    }

    pub(crate) async fn cached_head(&self, name: Name) -> Result<Arc<SortedHead>> {
        let known = lock(&self.cache).get(&Key::Head(name));
        if let Some(fetch) = known {
            return fetch.await;
        }
        let bucket = self.bucket.clone();
        let fetch =
            async move { Ok(Arc::new(SortedHead::new(fetch_head(&bucket, name).await?))) }.boxed().shared();
        lock(&self.cache).put(Key::Head(name), fetch.clone(), size_of::<SortedHead>() as u64);
        let head = fetch.clone().await?;
        lock(&self.cache).put(Key::Head(name), fetch, head.memory_bytes());
        Ok(head)
    }

    /// An uploader may have replaced a head that was not whole.
    pub(crate) fn forget_head(&self, name: Name) {
        lock(&self.cache).remove(&Key::Head(name));
    }

    /// The fetches of these blocks. No request is sent until one of them is awaited.
    pub(crate) fn fetch_blocks(
        &self,
        head: &SortedHead,
        numbers: &BTreeSet<BlockNumber>,
    ) -> BTreeMap<BlockNumber, Fetch<Unpacked>> {
        let key =
            |number| Key::Block(head.block(number).object.clone(), head.block(number).shape.place.start);
        let mut cache = lock(&self.cache);
        let mut fetches = BTreeMap::from_iter(
            numbers.iter().filter_map(|&number| Some((number, cache.get(&key(number))?))),
        );
        let missing = Vec::from_iter(numbers.iter().copied().filter(|number| !fetches.contains_key(number)));
        let mut rest = &missing[..];
        while let Some(neighbours) =
            rest.split_off(..self.request_length(head, rest)).filter(|it| !it.is_empty())
        {
            let first = head.block(neighbours[0]);
            let (pack, start) = (first.object.clone(), first.shape.place.start);
            let end = head.block(neighbours[neighbours.len() - 1]).shape.place.end;
            let (bucket, object) = (self.bucket.clone(), pack.clone());
            let all = async move {
                bucket.get_range(&object, start..end).await?.ok_or_else(|| Error::Missing(object.to_string()))
            };
            let all = all.boxed().shared();
            for &number in neighbours {
                let (all, shape, pack) = (all.clone(), head.block(number).shape.clone(), pack.clone());
                let bytes = shape.unpacked_bytes + BLOCK_OVERHEAD_BYTES;
                let unpack = async move {
                    let all = all.await?;
                    let packed =
                        all.get((shape.place.start - start) as usize..(shape.place.end - start) as usize);
                    let block = packed.and_then(|packed| Unpacked::new(&shape, packed));
                    block.map(Arc::new).ok_or_else(|| Error::Damaged(pack.to_string()))
                };
                let fetch = unpack.boxed().shared();
                cache.put(key(number), fetch.clone(), bytes);
                fetches.insert(number, fetch);
            }
        }
        fetches
    }

    /// How many of the first of these blocks one request fetches.
    fn request_length(&self, head: &SortedHead, numbers: &[BlockNumber]) -> usize {
        let block_bytes = self.settings.block_bytes as u64;
        let goes_on = |pair: &&[BlockNumber]| {
            let [first, last, next] = [numbers[0], pair[0], pair[1]].map(|number| head.block(number));
            // Across columns, a gap is what a feed has read already, or will not want for long.
            let gap_max = if last.column == next.column { GAP_BLOCKS * block_bytes } else { 0 };
            Arc::ptr_eq(&last.object, &next.object)
                && next.shape.place.start <= last.shape.place.end + gap_max
                && next.shape.place.start < first.shape.place.start + u64::from(REQUEST_BLOCKS) * block_bytes
        };
        numbers.len().min(1 + numbers.windows(2).take_while(goes_on).count())
    }
}

async fn fetch_head(bucket: &impl Bucket, name: Name) -> Result<Head> {
    let object = names::head(name);
    let bytes = bucket.get(&object).await?;
    Head::decode(name, &bytes.ok_or(Error::Missing(object))?)
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with this lock held")
}
