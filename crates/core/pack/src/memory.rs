//! A bucket for tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::bucket::Bucket;
use crate::error::Result;

/// It answers at once, and never fails. Clones share their objects.
#[derive(Clone, Debug, Default)]
pub struct MemoryBucket(Arc<Mutex<BTreeMap<String, Bytes>>>);

impl MemoryBucket {
    /// Every object by its name.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().expect("nothing panics with this lock held")
    }
}

impl Bucket for MemoryBucket {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(self.objects().get(name).cloned())
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let cut =
            |all: &Bytes| all.slice(all.len().min(range.start as usize)..all.len().min(range.end as usize));
        Ok(self.objects().get(name).map(cut))
    }

    async fn size(&self, name: &str) -> Result<Option<u64>> {
        Ok(self.objects().get(name).map(|bytes| bytes.len() as u64))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.objects().insert(name.into(), bytes);
        Ok(())
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let mut objects = self.objects();
        let is_new = !objects.contains_key(name);
        objects.entry(name.into()).or_insert(bytes);
        Ok(is_new)
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.objects().remove(name);
        Ok(())
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        // A zero follows the slash in ASCII.
        Ok(self
            .objects()
            .range(format!("{folder}/")..format!("{folder}0"))
            .map(|(name, _)| name.clone())
            .collect())
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let first_part = |name: &String| Some(name.strip_prefix(&prefix)?.split_once('/')?.0.to_owned());
        let mut folders: Vec<_> = self.objects().keys().filter_map(first_part).collect();
        folders.dedup();
        Ok(folders)
    }
}
