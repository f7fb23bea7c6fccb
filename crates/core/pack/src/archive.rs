//! A bucket with the heads and blocks that have lately been fetched from it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::FutureExt;
use ledger::archive::Name;
use ledger::{LedgerId, ShardId};

use crate::block::Unpacked;
use crate::bucket::Bucket;
use crate::cache::{Cache, Fetch};
use crate::error::{Error, Result};
use crate::head::{BlockNumber, Head, SortedHead};
use crate::names;

/// One request fetches neighbouring blocks up to the next multiple of this number.
pub(crate) const FETCH_BLOCKS: u32 = 16;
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

/// The generations in a bucket. All of a broker's lanes share one.
pub struct Archive<B> {
    /// The bucket itself.
    pub bucket: B,
    pub(crate) settings: Settings,
    heads: Mutex<Cache<Name, SortedHead>>,
    blocks: Mutex<Cache<(String, u32), Unpacked>>,
    /// The ledgers of the last reads that fetched ahead, newest first.
    pub(crate) last_reads: Mutex<VecDeque<(ShardId, LedgerId)>>,
}

impl<B: Bucket> Archive<B> {
    /// Sends no request.
    pub fn new(bucket: B, settings: Settings) -> Self {
        let heads = Cache::new(settings.cache_bytes / 4).into();
        let blocks = Cache::new(settings.cache_bytes / 4 * 3).into();
        Self { bucket, settings, heads, blocks, last_reads: Mutex::default() }
    }

    /// A generation's head, as the bucket has it now.
    pub async fn head(&self, name: Name) -> Result<Head> {
        fetch_head(&self.bucket, name).await
    }

    pub(crate) async fn cached_head(&self, name: Name) -> Result<Arc<SortedHead>> {
        let known = lock(&self.heads).get(&name);
        if let Some(fetch) = known {
            return fetch.await;
        }
        let bucket = self.bucket.clone();
        let fetch =
            async move { Ok(Arc::new(SortedHead::new(fetch_head(&bucket, name).await?))) }.boxed().shared();
        lock(&self.heads).put(name, fetch.clone(), size_of::<SortedHead>() as u64);
        let head = fetch.clone().await?;
        lock(&self.heads).put(name, fetch, head.memory_bytes());
        Ok(head)
    }

    /// An uploader may have replaced a head that was not whole.
    pub(crate) fn forget_head(&self, name: Name) {
        lock(&self.heads).remove(&name);
    }

    /// The fetches of these blocks. No request is sent until one of them is awaited.
    pub(crate) fn fetch_blocks(
        &self,
        head: &Arc<SortedHead>,
        mut numbers: Vec<BlockNumber>,
    ) -> BTreeMap<BlockNumber, Fetch<Unpacked>> {
        numbers.sort_unstable();
        numbers.dedup();
        let mut fetches = BTreeMap::new();
        let key = |(pack, block): BlockNumber| (head.pack_names[pack as usize].clone(), block);
        let mut cache = lock(&self.blocks);
        fetches.extend(numbers.iter().filter_map(|&number| Some((number, cache.get(&key(number))?))));
        numbers.retain(|number| !fetches.contains_key(number));
        for neighbours in numbers.chunk_by(|a, b| (a.0, a.1 + 1) == *b && b.1 % FETCH_BLOCKS != 0) {
            let start = head.block(neighbours[0]).place.start;
            let end = head.block(neighbours[neighbours.len() - 1]).place.end;
            let (bucket, (pack, _)) = (self.bucket.clone(), key(neighbours[0]));
            let all = async move { bucket.get_range(&pack, start..end).await?.ok_or(Error::Missing(pack)) };
            let all = all.boxed().shared();
            for &number in neighbours {
                let (all, block, (pack, _)) = (all.clone(), head.block(number).clone(), key(number));
                let unpack = async move {
                    let all = all.await?;
                    let packed =
                        all.get((block.place.start - start) as usize..(block.place.end - start) as usize);
                    packed
                        .and_then(|packed| Unpacked::new(&block, packed))
                        .map(Arc::new)
                        .ok_or(Error::Damaged(pack))
                };
                let fetch = unpack.boxed().shared();
                cache.put(
                    key(number),
                    fetch.clone(),
                    head.block(number).unpacked_bytes + BLOCK_OVERHEAD_BYTES,
                );
                fetches.insert(number, fetch);
            }
        }
        fetches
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
