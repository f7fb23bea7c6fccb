//! How much a subscription has not acked, and what has been dropped from it.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// What some entries amount to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    /// A batch counts as one.
    pub entries: u64,
    /// A batch counts as all of its messages.
    pub messages: u64,
    /// As they are stored, with their metadata.
    pub bytes: u64,
}

impl Weight {
    /// What so many entries of its mean size weigh.
    pub(crate) fn share(self, entries: u64) -> Self {
        let part = |whole: u64| {
            let part = u128::from(whole) * u128::from(entries) / u128::from(self.entries.max(1));
            part.try_into().unwrap_or(u64::MAX)
        };
        Self { entries, messages: part(self.messages), bytes: part(self.bytes) }
    }

    /// What is left without `other`.
    pub fn less(self, other: Self) -> Self {
        self.zip(other, u64::saturating_sub)
    }

    pub(crate) fn at_most(self, other: Self) -> Self {
        self.zip(other, u64::min)
    }

    fn zip(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            entries: join(self.entries, other.entries),
            messages: join(self.messages, other.messages),
            bytes: join(self.bytes, other.bytes),
        }
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl AddAssign for Weight {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        weights.fold(Self::default(), Add::add)
    }
}

/// Why messages were acked on a subscription's behalf. The state ledger numbers these, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DropReason {
    /// They outlived the time to live.
    Expired,
    /// They were the oldest of a backlog that was over its limit.
    BacklogLimit,
    /// An operator skipped or expired them.
    Skipped,
    /// The retention deleted them before a reader came to them.
    Retention,
    /// An operator gave them up, with the disks that had them.
    Lost,
    /// A device could not be sent them, since they are too large, malformed, or hidden in an encrypted batch.
    Undeliverable,
}

impl DropReason {
    /// In their order.
    pub const ALL: [Self; 6] =
        [Self::Expired, Self::BacklogLimit, Self::Skipped, Self::Retention, Self::Lost, Self::Undeliverable];

    /// As the statistics, the metrics and the log spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Expired => "expired",
            Self::BacklogLimit => "backlog_limit",
            Self::Skipped => "skipped",
            Self::Retention => "retention",
            Self::Lost => "lost",
            Self::Undeliverable => "undeliverable",
        }
    }
}

/// How many entries have been dropped, or how many messages, for each reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Drops([u64; DropReason::ALL.len()]);

/// A broker of another build may count more reasons, or fewer.
impl From<Vec<u64>> for Drops {
    fn from(counts: Vec<u64>) -> Self {
        Self(std::array::from_fn(|reason| counts.get(reason).copied().unwrap_or(0)))
    }
}

/// The later reasons are left out while they are zero, so that a broker which lacks them reads the rest.
impl From<Drops> for Vec<u64> {
    fn from(Drops(counts): Drops) -> Self {
        let last = counts.iter().rposition(|&messages| messages > 0).unwrap_or(0);
        counts[..=last.max(DropReason::Lost as usize)].to_vec()
    }
}

/// What one drop takes from a subscription.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    /// The entries that were neither wholly acked nor aborted. This count is exact.
    pub entries: u64,
    /// About how many messages those had. To be exact, the entries would have to be read before each drop.
    pub messages: u64,
}

impl Loss {
    /// So many entries of one message each.
    pub fn of_single(messages: u64) -> Self {
        Self { entries: messages, messages }
    }
}

impl AddAssign for Loss {
    fn add_assign(&mut self, other: Self) {
        self.entries = self.entries.saturating_add(other.entries);
        self.messages = self.messages.saturating_add(other.messages);
    }
}

impl Drops {
    pub(crate) fn count(&mut self, reason: DropReason, more: u64) {
        self[reason] = self[reason].saturating_add(more);
    }

    /// Each reason with its count, even if that is zero.
    pub fn iter(self) -> impl Iterator<Item = (DropReason, u64)> {
        DropReason::ALL.into_iter().zip(self.0)
    }
}

impl AddAssign for Drops {
    fn add_assign(&mut self, other: Self) {
        other.iter().for_each(|(reason, more)| self.count(reason, more));
    }
}

impl Index<DropReason> for Drops {
    type Output = u64;

    fn index(&self, reason: DropReason) -> &u64 {
        &self.0[reason as usize]
    }
}

impl IndexMut<DropReason> for Drops {
    fn index_mut(&mut self, reason: DropReason) -> &mut u64 {
        &mut self.0[reason as usize]
    }
}
