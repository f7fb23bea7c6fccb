//! Making sure that a process which starts reads what the disk holds, and not what the last one wrote.
//!
//! When Linux cannot write a page, it reports that once, marks the page clean and keeps it in the cache. The
//! process stops, and its supervisor starts another. That one would read the lost bytes back intact, sync them
//! without an error, and vouch for them, until memory pressure or a power cut took them away. Nothing tells it
//! which file is affected, so it empties the cache of each file before it first reads it.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Mutex;

use probe::Bug;
use rustix::fs::Advice;

/// Syncs a file and drops its pages from the cache, so that the next read comes from the disk. A file that does
/// not exist, or that this user may not read, has nothing that could be believed.
pub fn drop_cached_pages(path: &Path) -> io::Result<()> {
    let file = match File::open(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            return Ok(());
        }
        outcome => outcome?,
    };
    // Linux drops only clean pages, and one large page can hold both lost bytes and later, unsynced ones.
    if !probe::planted(Bug::ReplayUnsynced) {
        file.sync_data()?;
    }
    if !probe::planted(Bug::TrustPageCache) {
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// The files that earlier processes left in a directory, and that this one has not read yet. There may be a hundred
/// thousand, so a start does not visit them all.
#[derive(Debug)]
pub(crate) struct Inherited(Mutex<HashSet<OsString>>);

impl Inherited {
    pub fn list(directory: &Path) -> io::Result<Self> {
        let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
        Ok(Self(Mutex::new(names.collect::<io::Result<_>>()?)))
    }

    /// Does [`drop_cached_pages`] if this is the first read of such a file.
    pub fn distrust(&self, directory: &Path, name: &str) -> io::Result<()> {
        let unread = || self.0.lock().expect("a panic ends the process");
        if unread().contains(OsStr::new(name)) {
            drop_cached_pages(&directory.join(name))?;
            unread().remove(OsStr::new(name));
        }
        Ok(())
    }
}
