//! What a directory needs beyond the library's handling, to be as safe as an object store.
//!
//! The library syncs a folder's parents only in the call that makes it, and no deletion. It writes an object as `NAME#1`
//! first, and hides such a draft from listings, so nobody would delete the messages in one that a kill has left.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use crate::error::Error;

/// When there are more, all are forgotten, which only costs syncs.
const SYNCED_FOLDERS_MAX: usize = 16_384;

#[derive(Debug)]
pub(crate) struct Directory {
    root: PathBuf,
    /// The folders whose own names this process has synced.
    synced: Mutex<BTreeSet<PathBuf>>,
}

impl Directory {
    pub fn new(root: PathBuf) -> Self {
        Self { root, synced: Mutex::default() }
    }

    /// Makes an object's name last. If it `is_new`, the library has just synced its folder.
    pub async fn sync_name(&self, name: &str, is_new: bool) -> Result<(), Error> {
        let folder = self.root.join(name).with_file_name("");
        if is_new && self.synced().contains(&folder) {
            return Ok(());
        }
        blocking(folder.clone(), |folder| durable::sync_names(&folder)).await?;
        let mut synced = self.synced();
        if synced.len() >= SYNCED_FOLDERS_MAX {
            synced.clear();
        }
        synced.insert(folder);
        Ok(())
    }

    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        blocking(self.root.join(name), |file| durable::remove(&file)).await
    }

    /// The names and sizes of those in a folder, at any depth.
    pub async fn drafts(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let root = self.root.clone();
        let as_draft = move |entry: walkdir::DirEntry| {
            let name = entry.path().strip_prefix(&root).ok()?.to_str()?;
            name.rsplit_once('#')?.1.parse::<u64>().ok()?;
            Some((name.into(), entry.metadata().ok()?.len()))
        };
        let walk =
            |folder| Ok(walkdir::WalkDir::new(folder).into_iter().flatten().filter_map(as_draft).collect());
        blocking(self.root.join(folder), walk).await
    }

    fn synced(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.synced.lock().expect("nothing panics with this lock held")
    }
}

async fn blocking<T: Send + 'static>(
    path: PathBuf,
    work: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let argument = path.clone();
    let outcome = tokio::task::spawn_blocking(|| work(argument)).await.map_err(io::Error::from).flatten();
    outcome.map_err(|error| Error::File(path, error))
}
