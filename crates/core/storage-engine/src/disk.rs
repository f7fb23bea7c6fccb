//! All that a storage node asks of a disk: one flat directory of files.
//!
//! Nothing is durable until it is synced. A file's bytes need [`Disk::sync`]; its name, a rename and a
//! removal need [`Disk::sync_directory`]. A crash may keep any part of what was not synced.

use std::io;
use std::ops::Range;

/// Whom a transfer serves, so that a real disk can pick its caching and its priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Somebody waits for it, or soon may.
    Prompt,
    /// Catch-up, repair and upkeep. It should stay out of the caches and give way to the journal.
    Background,
    /// A piece of a large file that is ahead of its schedule. A busy journal should have the disk for a while after it.
    Unhurried,
}

/// A file system's inodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Files {
    /// How many more files this process may create.
    pub free: u64,
    /// How many files it can hold in all.
    pub total: u64,
}

/// A data directory, real or simulated.
///
/// A write that does not fit fails with [`io::ErrorKind::StorageFull`], and may have been done in part. Overwriting
/// needs no room. Any other failed write or sync ends the node, and a failed read counts as damage.
pub trait Disk {
    /// Every file, with its length.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Returns fewer than `length` bytes only at the end of the file.
    fn read(&self, name: &str, offset: u64, length: usize, access: Access) -> io::Result<Vec<u8>>;

    /// Creates the file if need be. A gap before `offset` reads as zeros.
    fn write(&self, name: &str, offset: u64, bytes: &[u8], access: Access) -> io::Result<()>;

    /// Makes all that was written to the file durable, but not its name.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// A journal write: whole blocks, synced on return.
    fn commit(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(name, offset, bytes, Access::Prompt)?;
        self.sync(name)
    }

    /// Gives a new file this length in zeros, and the room for them. A real disk does that without writing any.
    fn allocate(&self, name: &str, length: u64) -> io::Result<()> {
        self.write(name, 0, &vec![0; length as usize], Access::Background)
    }

    /// Makes the next read of what is synced in this file come from the disk, and not from a cache.
    fn forget_cached(&self, _name: &str) {}

    /// Atomic. Replaces `to` if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Succeeds if there is no such file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes all the creations, renames and removals so far durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// How much more the file system will let this process write.
    fn free_bytes(&self) -> io::Result<u64>;

    /// `None` if the file system does not limit the number of files.
    fn inodes(&self) -> io::Result<Option<Files>> {
        Ok(None)
    }

    /// Frees what it can of these bytes, which may then read as zeros. The file keeps its length.
    fn discard(&self, _name: &str, _bytes: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

/// How much is lost when one spot on the disk cannot be read.
const SECTOR_BYTES: usize = 512;

/// Reads around bad sectors, which come back as zeros. Returns whether there were any.
pub(crate) fn salvage(
    disk: &dyn Disk,
    name: &str,
    offset: u64,
    length: usize,
    access: Access,
) -> (Vec<u8>, bool) {
    match disk.read(name, offset, length, access) {
        Ok(bytes) => return (bytes, false),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return (Vec::new(), true),
        Err(_) => {}
    }
    let first = offset / SECTOR_BYTES as u64;
    let last = (offset + length.max(1) as u64 - 1) / SECTOR_BYTES as u64;
    if first == last {
        probe::reached("store: a bad sector is skipped");
        return (vec![0; length], true);
    }
    let head = ((first.midpoint(last) + 1) * SECTOR_BYTES as u64 - offset) as usize;
    let (mut bytes, _) = salvage(disk, name, offset, head, access);
    if bytes.len() == head {
        bytes.extend(salvage(disk, name, offset + head as u64, length - head, access).0);
    }
    (bytes, true)
}
