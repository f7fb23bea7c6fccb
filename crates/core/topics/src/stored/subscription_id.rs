//! The number by which records name a subscription.

use serde::{Deserialize, Serialize};

/// Stands for a subscription within its topic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId(u64);

impl SubscriptionId {
    /// Ids count up from zero and never get this far, so they never run out.
    pub const LIMIT: Self = Self(1 << 63);
    /// A pass of compaction reads as a subscription does, under this id.
    pub(crate) const PASS: Self = Self(u64::MAX);

    /// How many subscriptions its topic had made before it.
    #[inline]
    pub(crate) fn ordinal(self) -> usize {
        self.0 as usize
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}
