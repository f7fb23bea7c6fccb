//! The two ways in which a request can fail: ask again, or stop.

use formats::Unreadable;
use ledger::{ClusterId, Revision};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request may have applied, or may apply at any later time.
    #[error("the metadata store did not answer: {0}")]
    Unknown(String),
    #[error(transparent)]
    Fatal(#[from] Fatal),
}

impl Error {
    /// Damage counts as no answer. So only what needs that record waits, until a sound member answers.
    pub(crate) fn damaged(key: &str) -> Self {
        let reason = format!("its record {key} is damaged");
        tracing::error!("waiting for the metadata store: {reason}");
        Self::Unknown(reason)
    }
}

/// The metadata cannot be trusted. A node that went on might delete or overwrite data, so it stops.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fatal {
    #[error("cannot use the etcd endpoints: {0}; give a list like [\"http://host:2379\"]")]
    Endpoints(String),
    #[error(
        "the metadata store is empty, but this node belongs to cluster {ours}; \
         check the `etcd` setting, or bring back the etcd members that have the data. If they are lost, \
         see `ledgerline cluster rebuild-metadata`"
    )]
    Empty { ours: ClusterId },
    #[error(
        "the metadata store belongs to cluster {theirs}, but this node belongs to {ours}; \
         check the `etcd` setting, or bring back the etcd members that have the data. If they are lost, \
         see `ledgerline cluster rebuild-metadata`"
    )]
    Foreign { ours: ClusterId, theirs: ClusterId },
    #[error(
        "the metadata has gone backwards: it has lost writes up to revision {seen}, and is now at {found}; \
         bring back the etcd members that have the newest data, or start this node again, which leaves stopped \
         only the shards that have lost history"
    )]
    Backwards { seen: Revision, found: Revision },
    #[error("cannot use the metadata in {}: {reason}", path.display())]
    File { path: std::path::PathBuf, reason: String },
    #[error("cannot join the cluster: {0}")]
    OtherFormats(Unreadable),
    #[error("cannot read the metadata record {key}: {cause}")]
    Unreadable { key: String, cause: Unreadable },
}
