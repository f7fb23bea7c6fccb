//! The last census of each of a lane's shards.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::ShardId;

use crate::api::census::Census;

/// A clone shares them, so that a lane's report copies nothing, and another thread can sum them.
#[derive(Clone, Debug, Default)]
pub struct Censuses(Arc<BTreeMap<ShardId, Arc<Census>>>);

impl Censuses {
    /// One for each shard that is served.
    pub fn iter(&self) -> impl Iterator<Item = &Census> + Clone {
        self.0.values().map(AsRef::as_ref)
    }

    pub(crate) fn replace(&mut self, shard: ShardId, census: Census) {
        Arc::make_mut(&mut self.0).insert(shard, census.into());
    }

    pub(crate) fn withdraw(&mut self, shard: ShardId) {
        Arc::make_mut(&mut self.0).remove(&shard);
    }
}
