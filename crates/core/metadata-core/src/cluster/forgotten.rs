//! What a rebuilt store no longer knows of its own [lineage](crate::lineage).

use ledger::catalogue_copy::Catalogue;
use ledger::lineage::TenureEnd;
use ledger::{Key, RollCallId, ShardRecord, Versioned};

use crate::kv::Store;
use crate::{Error, copy, key};

/// Whether a rebuild may have forgotten that this history opened a generation which counts as given up, because all of it
/// had been trimmed. That is so if the rebuild came after `earlier` was copied from the store, and found a later generation.
pub async fn may_include(store: &impl Store, generation: Key, earlier: &Catalogue) -> Result<bool, Error> {
    let rebuilt = store.get::<RollCallId>(key::REBUILT.into()).await?.map(|found| found.value);
    let is_rebuilt_since = rebuilt != copy::record(earlier, key::REBUILT)?;
    let shard = store.get::<ShardRecord>(key::shard(generation.shard)).await?;
    let Some(Versioned { value: shard, .. }) = shard.filter(|_| is_rebuilt_since) else { return Ok(false) };
    let mut ends = Vec::from_iter(shard.open.map(|open| open.id));
    for item in store.list(key::lineage_of(generation.shard)).await? {
        ends.push(item.decode::<TenureEnd>()?.last);
    }
    Ok(ends.iter().any(|&end| generation.generation < end && end < shard.given_up_below))
}
