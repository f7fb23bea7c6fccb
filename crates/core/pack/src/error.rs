//! Why a job in the bucket has failed.

use formats::Unreadable;
use ledger::{EntryId, LedgerId};

/// None of these says that an entry has ceased to exist. The caller tries again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("{0}")]
    Bucket(String),
    #[error("the object {0} is missing")]
    Missing(String),
    #[error("the object {0} is damaged")]
    Damaged(String),
    #[error("the object {0} lacks entry {2} of ledger {1}")]
    Lacks(String, LedgerId, EntryId),
    #[error("this is not the bucket that the cluster has been using, whose object {0} holds the number {1}")]
    OtherBucket(String, u64),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
}

impl Error {
    /// Whether the bucket has answered, and lacks something that it should have.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_) | Self::Lacks(..))
    }
}

pub(crate) type Result<T> = std::result::Result<T, Error>;
