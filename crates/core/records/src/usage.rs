//! What a namespace uses of its quota. The count is the sum of several *stripes*, so that brokers that change it at
//! the same time seldom conflict.
//!
//! The count is exact, but a broker checks the quota against the count as it read it. So brokers that race for the
//! last room can each take it, and pass the quota by one transaction for each stripe.

use crate::catalogue::Refusal;
use crate::quota::Amounts;

/// How many records a namespace's usage is spread over.
pub const STRIPES: usize = 32;
/// By default a namespace has this much room for schemas...
const SCHEMA_BYTES_AT_FIRST: i64 = 128 << 20;
/// ...and this much more for each topic, which is seven versions of an ordinary Avro record.
const SCHEMA_BYTES_PER_TOPIC: i64 = 16 << 10;

/// A namespace's quota and usage, as read at one moment.
pub struct Usage {
    /// The quota that the operator has set, if any.
    pub own_quota: Option<Amounts>,
    /// The parts of what is used.
    pub stripes: [Amounts; STRIPES],
}

impl Usage {
    /// The quota in force. Every topic has its own copy of its schemas, so the default for them grows with the topics.
    pub fn quota(&self) -> Amounts {
        let earned = SCHEMA_BYTES_AT_FIRST + self.used().topics * SCHEMA_BYTES_PER_TOPIC;
        let schema_bytes = earned.min(Amounts::DEFAULT_QUOTA.schema_bytes);
        self.own_quota.unwrap_or(Amounts { schema_bytes, ..Amounts::DEFAULT_QUOTA })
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

#[cfg(test)]
mod tests {
    use super::*;

    const TOPIC: &str = "harbormesh/shipments-in-transit/container-MSKU-0123456-position";

    /// How many topics the default quota takes if each costs this much, up to `wanted`.
    fn topics_that_fit(wanted: i64, schemas_and_policies: Amounts) -> i64 {
        let mut usage = Usage { own_quota: None, stripes: [Amounts::default(); STRIPES] };
        let charge = Amounts::of_topic(TOPIC, 1) + schemas_and_policies;
        while usage.used().topics < wanted && usage.check("a/b", usage.used(), charge, false).is_ok() {
            usage.stripes[0] = usage.stripes[0] + charge;
        }
        usage.used().topics
    }

    #[test]
    fn fifty_thousand_topics_can_each_have_policies_and_seven_versions_of_an_ordinary_schema() {
        let schemas = [Amounts::of_schema(TOPIC, 2000); 7].into_iter();
        let each = schemas.chain([Amounts::of_policy(TOPIC); 3]).sum();
        assert_eq!(topics_that_fit(50_000, each), 50_000);
    }

    #[test]
    fn schemas_of_the_largest_size_are_stopped_early() {
        assert!(topics_that_fit(4000, Amounts::of_schema(TOPIC, 256 << 10)) < 600);
    }
}
