//! What stops a node. Damage does not: it is found by checksums, and repaired from other seats.

use std::io;

use ledger::{ClusterId, NodeName};

/// A write or a sync failed. What the disk holds is now unknown, and only a restart finds out.
#[derive(Debug, thiserror::Error)]
#[error("the disk failed on {file}: {source}; check the device, then start the node again")]
pub struct Fatal {
    pub file: String,
    pub source: io::Error,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data directory belongs to cluster {found}, but etcd holds cluster {expected}; \
         point `etcd` at the right cluster, or `data_dir` at an empty directory"
    )]
    ForeignCluster { found: ClusterId, expected: ClusterId },
    #[error(
        "the data directory belongs to storage node {found}, not {expected}; \
         set `name` to {found}, or point `data_dir` at an empty directory"
    )]
    ForeignNode { found: NodeName, expected: NodeName },
    #[error("the data directory has format {0}, which this version cannot read; run a newer ledgerline")]
    UnknownFormat(u32),
    #[error("the data directory has no room even for the node's identity; free some space")]
    Full,
    #[error(transparent)]
    Disk(#[from] Fatal),
}

#[derive(Debug)]
pub(crate) enum WriteError {
    /// Worth trying again later.
    Full,
    Fatal(Fatal),
}

impl From<Fatal> for WriteError {
    fn from(fatal: Fatal) -> Self {
        Self::Fatal(fatal)
    }
}

impl From<WriteError> for OpenError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Full => Self::Full,
            WriteError::Fatal(fatal) => Self::Disk(fatal),
        }
    }
}

/// Whether a write went through, or found the disk full.
pub(crate) fn fitted(result: Result<(), WriteError>) -> Result<bool, Fatal> {
    match result {
        Ok(()) => Ok(true),
        Err(WriteError::Full) => Ok(false),
        Err(WriteError::Fatal(fatal)) => Err(fatal),
    }
}

/// Sorts a disk's errors.
pub(crate) trait DiskResult<T> {
    /// For syncs, which are never tried again: the kernel may have dropped what it could not write.
    fn or_fatal(self, file: &str) -> Result<T, Fatal>;

    fn or_full(self, file: &str) -> Result<T, WriteError>;
}

impl<T> DiskResult<T> for io::Result<T> {
    fn or_fatal(self, file: &str) -> Result<T, Fatal> {
        self.map_err(|source| Fatal { file: file.to_owned(), source })
    }

    fn or_full(self, file: &str) -> Result<T, WriteError> {
        self.map_err(|source| match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => WriteError::Full,
            _ => WriteError::Fatal(Fatal { file: file.to_owned(), source }),
        })
    }
}

/// Stands for the directory itself in an error.
pub(crate) const DIRECTORY: &str = "the data directory";
