//! Why a rebuild may stop.

use crate::{Key, NodeName, ShardId};

/// Something that a rebuild cannot decide, because more is lost than the cluster promises to survive.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Doubt {
    #[error("{} are lost, empty or damaged, or on old disks, and together may have had the only copies of something", .0.join(", "))]
    TooManyGone(Vec<NodeName>),
    #[error("shard {0} has entries, but no node has a copy of its records")]
    Undescribed(ShardId),
    #[error(
        "shard {0} was restored from a bucket, and no node has its records yet; run `ledgerline cluster restore` again, into a new cluster"
    )]
    Unopened(ShardId),
    #[error("{0} may have been served, but no node has its copy of the shard's records")]
    LostContents(Key),
    #[error("no node has some entries of {0}")]
    Missing(Key),
    #[error("the entries of {0} are on more nodes than it has seats")]
    Scattered(Key),
    #[error("one holder of {0} is gone, and another is damaged, so it may have had more entries")]
    MayBeShort(Key),
}
