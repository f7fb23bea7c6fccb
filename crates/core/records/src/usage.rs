//! What a namespace uses of its quota. The count is the sum of several *stripes*, so that brokers that change it at
//! the same time seldom conflict.
//!
//! The count is exact, but a broker checks the quota against the count as it read it. So brokers that race for the
//! last room can each take it, and pass the quota by one transaction for each stripe.

use crate::catalogue::Refusal;
use crate::quota::Amounts;

/// How many records a namespace's usage is spread over.
pub const STRIPES: usize = 32;

/// A namespace's quota and usage, as read at one moment.
pub struct Usage {
    /// The quota that the operator has set, if any.
    pub own_quota: Option<Amounts>,
    /// The parts of what is used.
    pub stripes: [Amounts; STRIPES],
}

impl Usage {
    /// The quota in force.
    pub fn quota(&self) -> Amounts {
        self.own_quota.unwrap_or(Amounts::DEFAULT_QUOTA)
    }

    /// The sum of the stripes.
    pub fn used(&self) -> Amounts {
        self.stripes.into_iter().sum()
    }

    /// Checks that there is room for `charge` once `used` is taken. If the whole store `is_crowded`, only a
    /// namespace that the operator has given a quota may grow.
    pub fn check(
        &self,
        namespace: &str,
        used: Amounts,
        charge: Amounts,
        is_crowded: bool,
    ) -> Result<(), Refusal> {
        if is_crowded && self.own_quota.is_none() && charge.grows() {
            return Err(Refusal::OverLimit(format!(
                "the metadata store holds more than the brokers' `metadata_bytes_max`, so {namespace} may grow only once the \
                 cluster's operator has given it a quota with `ledgerline namespaces quota`"
            )));
        }
        self.quota().check(namespace, used, charge)
    }
}
