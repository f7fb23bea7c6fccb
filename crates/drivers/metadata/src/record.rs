//! The list of the types that are stored in the metadata. No other type can be written or read.

use ledger::meta::{Move, ShardLoad};
use ledger::{BrokerRecord, ClosedGeneration, ClusterSettings, Presence, ShardRecord, StorageRecord};
use records::quota::Amounts;
use records::versions::Summary;
use records::watchers::Census;
use records::{Notes, Policies, Retention, Schema, Tenant};

use crate::in_force::FormatsInForce;
use crate::{Record, impasse, roll_call};

/// Makes each type a [`Record`] and gives it golden bytes, so that it cannot have one without the other.
macro_rules! records {
    ($($key:literal => $record:ty,)*) => {
        $(impl Record for $record {})*

        #[test]
        fn golden_records() {
            let mut golden = golden::Golden::new(formats::METADATA, "records");
            $(
                golden.heading($key);
                golden.binary::<$record>(crate::encoding::encode, |bytes| crate::encoding::decode(bytes).unwrap());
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
    "live/retention" => Retention,
    "live/unconfirmed" => records::LimitKinds,
    "live/restored" => Option<ledger::Revision>,
    "starts" => crate::starts::Starts,
    "live/namespace" => Policies,
    "live/partitioned, topic" => u32,
    "live/moves" => Vec<Move>,
    "load" => Vec<ShardLoad>,
    "tenant" => Tenant,
    "notes" => Notes,
    "schema" => Schema,
    "schema-index" => Vec<Option<Summary>>,
    "quota, usage" => Amounts,
    "watchers" => Census,
    "impasse" => impasse::Record,
    "barrier, clock, seat, skip" => (),
    "mark, limits-saved" => u64,
    "deletion" => records::intents::Deletion,
    "growth" => records::intents::Growth,
    "vacant" => Vec<ledger::NodeName>,
    "checksum" => crate::checksum::Checksum,
    "checksum, of an earlier build's record" => crate::checksum::LateChecksum,
}
