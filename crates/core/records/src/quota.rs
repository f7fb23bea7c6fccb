//! How much of the metadata store one namespace may fill.
//!
//! A quota has a record of its own, apart from the namespace's policies, because the namespace's
//! administrator may change those and even delete the namespace. Only the cluster's operator sets a quota.

use std::iter::Sum;
use std::ops::{Add, Neg, Sub};

use serde::{Deserialize, Serialize};

use crate::catalogue::Refusal;

/// What a record costs beyond its name and content, in the store or in a broker's map.
const RECORD_OVERHEAD: i64 = 128;

/// An amount of each thing that is limited: a quota, what is used of one, or a change to that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts {
    /// Persistent or not. Each partition is one.
    pub topics: i64,
    /// The lengths of those topics' names.
    pub name_bytes: i64,
    /// Every version of every topic's schema.
    pub schema_bytes: i64,
    /// Topics' properties, and their partition counts and own policies, of which every broker keeps a copy in memory.
    pub policy_bytes: i64,
}

impl Amounts {
    /// The quota of a namespace for which the operator has set none. One with few topics gets
    /// [less for schemas](crate::usage::Usage::quota).
    pub const DEFAULT_QUOTA: Self =
        Self { topics: 3_000_000, name_bytes: 192 << 20, schema_bytes: 768 << 20, policy_bytes: 64 << 20 };

    /// What a topic costs. With zero partitions it is a plain one.
    pub fn of_topic(path: &str, partitions: u32) -> Self {
        let topics = i64::from(partitions.max(1));
        let names = Self { topics, name_bytes: topics * path.len() as i64, ..Self::default() };
        if partitions == 0 { names } else { names + Self::of_policy(path) }
    }

    /// What one of a topic's records costs if every broker follows it.
    pub fn of_policy(path: &str) -> Self {
        Self { policy_bytes: RECORD_OVERHEAD + path.len() as i64, ..Self::default() }
    }

    /// What one version of a schema costs.
    pub fn of_schema(path: &str, bytes: u32) -> Self {
        Self { schema_bytes: RECORD_OVERHEAD + path.len() as i64 + i64::from(bytes), ..Self::default() }
    }

    /// Each amount, under the name by which the operator sets it.
    pub fn by_name(self) -> [(&'static str, i64); 4] {
        let Self { topics, name_bytes, schema_bytes, policy_bytes } = self;
        [
            ("topics", topics),
            ("nameBytes", name_bytes),
            ("schemaBytes", schema_bytes),
            ("policyBytes", policy_bytes),
        ]
    }

    /// Combines each amount with its counterpart.
    fn zip(self, other: Self, combine: impl Fn(i64, i64) -> i64) -> Self {
        Self {
            topics: combine(self.topics, other.topics),
            name_bytes: combine(self.name_bytes, other.name_bytes),
            schema_bytes: combine(self.schema_bytes, other.schema_bytes),
            policy_bytes: combine(self.policy_bytes, other.policy_bytes),
        }
    }

    /// Whether any amount is positive.
    pub fn grows(self) -> bool {
        self.by_name().iter().any(|&(_, amount)| amount > 0)
    }

    /// Checks that this quota has room for `more`. What does not grow is allowed even beyond the quota.
    pub fn check(self, namespace: &str, used: Self, more: Self) -> Result<(), Refusal> {
        let amounts = self.by_name().into_iter().zip(used.by_name()).zip(more.by_name());
        for (((name, limit), (_, used)), (_, more)) in amounts {
            if more > 0 && used + more > limit {
                return Err(Refusal::OverLimit(format!(
                    "the namespace {namespace} has a quota of {limit} {name}, uses {used}, and has no room for \
                     {more} more; delete what it no longer needs, or ask the cluster's operator to raise \
                     the quota with `ledgerline namespaces quota`"
                )));
            }
        }
        Ok(())
    }
}

impl Add for Amounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, i64::add)
    }
}

impl Sub for Amounts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, i64::sub)
    }
}

impl Neg for Amounts {
    type Output = Self;

    fn neg(self) -> Self {
        Self::default() - self
    }
}

impl Sum for Amounts {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), Self::add)
    }
}
