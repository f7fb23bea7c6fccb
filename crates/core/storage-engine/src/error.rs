//! What stops a node. Damage does not: it is found by checksums, and repaired from other seats.

use std::io;

use formats::Unreadable;
use ledger::{ClusterId, NodeName};

/// Nearly all that can fail here fails by stopping the node.
pub type Result<T, E = Fatal> = std::result::Result<T, E>;

/// Why a node must stop.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// A write or a sync failed. What the disk holds is now unknown, and only a restart finds out.
    #[error("the disk failed on {file}: {source}; check the device, then start the node again")]
    Disk {
        /// Its name within the data directory.
        file: String,
        /// What the operating system said.
        source: io::Error,
    },
    /// Another build wrote to this file. A node that went on would deny entries that it has, and repair or
    /// an operator would then replace them or give them up.
    #[error("cannot read the file {file}: {cause}")]
    Unreadable {
        /// Its name within the data directory.
        file: String,
        /// The format, and how the file differs from it.
        cause: Unreadable,
    },
}

impl Fatal {
    /// For `map_err`.
    pub(crate) fn unreadable(file: &str) -> impl FnOnce(Unreadable) -> Self {
        move |cause| Self::Unreadable { file: file.to_owned(), cause }
    }
}

/// Why a node does not start on a data directory.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The directory and the metadata store are of different clusters.
    #[error(
        "the data directory belongs to cluster {found}, but etcd holds cluster {expected}; \
         point `etcd` at the right cluster, or `data_dir` at an empty directory"
    )]
    ForeignCluster {
        /// According to the identity file.
        found: ClusterId,
        /// According to the metadata store.
        expected: ClusterId,
    },
    /// The records name the other node as the holder of this data.
    #[error(
        "the data directory belongs to storage node {found}, not {expected}; \
         set `name` to {found}, or point `data_dir` at an empty directory"
    )]
    ForeignNode {
        /// According to the identity file.
        found: NodeName,
        /// According to the configuration.
        expected: NodeName,
    },
    /// The directory is new or of an earlier format, and its identity file could not be written.
    #[error("the data directory has no room even for the node's identity; free some space")]
    Full,
    /// The disk failed, or holds files of another format.
    #[error(transparent)]
    Fatal(#[from] Fatal),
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
            WriteError::Fatal(fatal) => Self::Fatal(fatal),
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
        self.map_err(|source| Fatal::Disk { file: file.to_owned(), source })
    }

    fn or_full(self, file: &str) -> Result<T, WriteError> {
        self.map_err(|source| match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => WriteError::Full,
            _ => WriteError::Fatal(Fatal::Disk { file: file.to_owned(), source }),
        })
    }
}

/// Stands for the directory itself in an error.
pub(crate) const DIRECTORY: &str = "the data directory";
