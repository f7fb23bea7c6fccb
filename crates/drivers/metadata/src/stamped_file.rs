//! The embedded store's file: one page that names its format, and then a redb database.
//!
//! redb writes to a file as soon as it opens it. So the version cannot be kept in the database, where it would
//! be read only after another build's file had been changed.

use std::fs::{File, TryLockError};
use std::path::Path;

use formats::METADATA_FILE;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

const STAMP_BYTES: u64 = 4096;
/// Version 1 was a bare database, which begins with this.
const REDB_MAGIC: &[u8] = b"redb";

/// No copy of the stamp can be read.
#[derive(Debug, thiserror::Error)]
#[error("it is damaged, or it is not Ledgerline's")]
pub(crate) struct Damaged;

/// The part of the file that follows the stamp.
#[derive(Debug)]
pub(crate) struct StampedFile(FileBackend);

impl StampedFile {
    /// Locks the file, and stamps it if it is new. The error is a sentence for an operator.
    pub fn open(path: &Path) -> Result<Self, Box<dyn std::error::Error>> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                return Err("it is in use by another process; stop that, or choose another --dir".into());
            }
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        let file = FileBackend::new(file);
        let length = file.len()?;
        let mut page = vec![0; length.min(STAMP_BYTES) as usize];
        file.read(0, &mut page)?;
        match METADATA_FILE.stamped_version(&page) {
            Some(version) => METADATA_FILE.check(version)?,
            None if page.starts_with(REDB_MAGIC) => METADATA_FILE.check(1u8)?,
            // A crash may have left a new file with a length and no contents.
            None if length <= STAMP_BYTES && page.iter().all(|&byte| byte == 0) => {}
            None => return Err(Damaged.into()),
        }
        if length <= STAMP_BYTES {
            file.write(0, &first_page())?;
            file.sync_data()?;
        }
        Ok(Self(file))
    }
}

/// The stamp is repeated, so that damage to one copy does no harm.
pub(crate) fn first_page() -> Vec<u8> {
    METADATA_FILE.stamp().bytes().cycle().take(STAMP_BYTES as usize).collect()
}

impl StorageBackend for StampedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.len()? - STAMP_BYTES)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset + STAMP_BYTES, out)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.set_len(length + STAMP_BYTES)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.0.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset + STAMP_BYTES, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.0.close()
    }
}
