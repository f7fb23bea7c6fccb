//! The list of the types that are stored in the metadata. No other type can be written or read.

use ledger::meta::{Move, ShardLoad};
use ledger::{BrokerRecord, ClosedGeneration, ClusterSettings, Presence, ShardRecord, StorageRecord};
use records::quota::Amounts;
use records::versions::SchemaIndex;
use records::watchers::Census;
use records::{Notes, Policies, Retention, Schema, Tenant};

use crate::in_force::FormatsInForce;
use crate::{Record, impasse, roll_call};

/// Makes each type a [`Record`] and gives it golden bytes, so that it cannot have one without the other.
macro_rules! records {
    ($($key:literal => $record:ty $(| $if_damaged:expr)?,)*) => {
        $(impl Record for $record {
            $(const IF_DAMAGED: Option<Self> = Some($if_damaged);)?
        })*

        #[test]
        fn golden_records() {
            let mut golden = golden::Golden::new(formats::METADATA, "records");
            $(
                golden.heading($key);
                golden.binary::<$record>(
                    |record| crate::encoding::encode("key", record),
                    |value| crate::encoding::decode("key", value).unwrap(),
                );
            )*
            golden.check();
        }
    };
}

records! {
    "cluster" => ClusterSettings,
    "formats" => FormatsInForce,
    "live/shard" => ShardRecord,
    "lineage" => ledger::lineage::TenureEnd,
    "closed" => ClosedGeneration,
    "live/broker" => BrokerRecord,
    "live/storage" => StorageRecord,
    "live/storage-presence" => Presence,
    "live/storage-roll-call" => ledger::roll_call::RollCall,
    "term" => roll_call::Term,
    "live/retention" => Retention | Retention::ALL_LIFTED,
    "live/unconfirmed" => records::LimitKinds,
    "live/restored" => Option<ledger::Revision>,
    "starts" => crate::starts::Starts,
    "live/namespace" => Policies,
    "live/partitioned, topic" => u32,
    "live/moves" => Vec<Move>,
    "live/busy" => Vec<ledger::meta::BusyTopics> | Vec::new(),
    "load" => Vec<ShardLoad>,
    "provider-keys" => records::ProviderKeys,
    "tenant" => Tenant,
    "notes" => Notes,
    "grants" => records::Grants,
    "schema" => Schema,
    "schema-index" => SchemaIndex,
    "quota, usage" => Amounts,
    "watchers" => Census,
    "impasse" => impasse::Record,
    "barrier, clock, seat, skip" => (),
    "mark, limits-saved, bucket, schema-floor" => u64,
    "deletion" => records::intents::Deletion,
    "growth" => records::intents::Growth,
    "feeds" => records::feed::Feeds,
    "vacant" => Vec<ledger::NodeName>,
    "checksum" => crate::checksum::Checksum,
    "catalogue-saved" => ledger::catalogue_copy::Saved,
    "rebuilt" => ledger::RollCallId,
    "predecessor" => ledger::ClusterId,
    "site" => crate::backup::site::Site,
    "inherited-shards" => Vec<ledger::ShardId>,
    "catalogue-origin, skipped" => crate::origin::Origin,
    "live/storage-level" => ledger::Level,
    "live/busy/lowest-level" => crate::level::Floor,
    "live/roster" => crate::roster::Entry,
    "live/keeper" => crate::backup::keeper::Keeping,
}
