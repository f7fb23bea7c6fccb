//! The threads that speak to the bucket. They also compress and decompress, which would hold up a lane for milliseconds.

use std::sync::Arc;

use bucket::{Address, Bucket};
use ledger::archive::{ArchiveReply, ArchiveRequest};
use pack::Archive;
use tokio::runtime::Handle;

use crate::{Config, Error, threads};

/// A lane's part of the memory is this many times its part of the cache.
const CACHE_DIVISOR: usize = 16;

/// One lane's way to the bucket.
#[derive(Clone)]
pub struct BucketThread {
    /// All the lanes share it.
    pub archive: Arc<Archive<Bucket>>,
    pub thread: Handle,
}

impl BucketThread {
    /// One for each lane. No request is sent yet, so a broker starts although its bucket is down.
    pub fn start(address: &Address, config: &Config) -> Result<Vec<Self>, Error> {
        let cache_bytes = (config.lane_bytes() / CACHE_DIVISOR) as u64 * u64::from(config.threads());
        let archive = Arc::new(Archive::new(
            Bucket::open(address)?,
            pack::Settings { cache_bytes, ..Default::default() },
        ));
        let start =
            |lane| Ok(Self { archive: archive.clone(), thread: threads::spawn(&format!("bucket-{lane}"))? });
        (0..config.threads()).map(start).collect()
    }

    pub fn ask(&self, request: ArchiveRequest, reply: impl FnOnce(ArchiveReply) + Send + 'static) {
        let archive = self.archive.clone();
        self.thread.spawn(async move { archive.serve(request, reply).await });
    }
}
