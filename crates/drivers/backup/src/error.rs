//! Why a backup or a restore has stopped.

use formats::Unreadable;
use ledger::{ClusterId, EntryId, Key, LedgerId, NodeName, ShardId, WallTime};

/// Either can be tried again after any of these.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Bucket(#[from] pack::Error),
    #[error(transparent)]
    Store(#[from] metadata::Error),
    #[error(transparent)]
    Refused(#[from] metadata::backup::Refusal),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("the bucket has no restore point; give the URL that the brokers have as their `bucket`")]
    NoBackup,
    #[error("the bucket has no restore point of cluster {0}")]
    NoBackupOf(ClusterId),
    #[error(
        "cluster {0} has written no far point; without a `far_rack`, use `ledgerline cluster restore --promote`"
    )]
    NoFarPoint(ClusterId),
    #[error("neither the bucket nor the far rack has entry {entry} of ledger {ledger} in {key}")]
    NotInFarRack { key: Key, ledger: LedgerId, entry: EntryId },
    #[error("the storage node {0} cannot be read: {1}")]
    FarNodeFails(NodeName, String),
    /// Each with the time of its newest point, and whether it is a rehearsal.
    #[error("the bucket has the backups of several clusters; choose one with --cluster")]
    SeveralClusters(Vec<(ClusterId, WallTime, bool)>),
    /// With the time of the oldest.
    #[error("no restore point is that old")]
    TooEarly(WallTime),
    #[error(
        "the backup has {backup} shards, and this cluster has {own}; make a new one with --shards {backup}"
    )]
    OtherShards { backup: u32, own: u32 },
    #[error(
        "cluster {0} has been promoted already. To stop that one too, and give up what it has taken since, add \
         --instead-of {0}"
    )]
    PromotedAlready(ClusterId),
    #[error("the bucket has a later history of shard {0} than etcd, which has gone backwards")]
    BucketIsAhead(ShardId),
    #[error("this cluster has been handed over, so its backup must stay as it is")]
    HandedOver,
    #[error("message IDs have no room for another restore")]
    NoRoomToSkip,
}
