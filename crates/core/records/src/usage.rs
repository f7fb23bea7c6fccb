//! What a namespace uses of its quota. The count is the sum of several *stripes*, so that brokers that change it at
//! the same time seldom conflict.
//!
//! While the namespace is well under its quota, a small charge goes to any stripe but the first, guarded by
//! that stripe and by the first. Each stripe lets only one such charge through unseen by the others, and the
//! last eighth of the quota has room for them all. Any other charge goes to the first stripe, guarded by
//! every stripe: it sees the true sum, and it makes all charges that were decided before it start again.

use crate::catalogue::Refusal;
use crate::quota::Amounts;

/// How many records a namespace's usage is spread over.
pub const STRIPES: usize = 32;
/// The part of a quota that is left for the charges that others have in flight.
const HEADROOM_DIVISOR: i64 = 8;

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

    /// The stripe that takes a charge. `draw` picks among those that would do.
    pub fn stripe_for(&self, charge: Amounts, draw: usize) -> usize {
        if self.has_headroom_for(charge) { 1 + draw % (STRIPES - 1) } else { 0 }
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

    fn has_headroom_for(&self, charge: Amounts) -> bool {
        let mut amounts = self.quota().by_name().into_iter().zip(self.used().by_name()).zip(charge.by_name());
        amounts.all(|(((_, quota), (_, used)), (_, charge))| {
            let headroom = quota / HEADROOM_DIVISOR;
            charge <= 0 || (charge <= headroom / STRIPES as i64 && used <= quota - headroom)
        })
    }
}
