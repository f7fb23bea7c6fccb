//! Rebuilding the store from the storage nodes. The rules are in [`ledger::rebuild`].
//!
//! [`plan()`] only asks, and [`Plan::write`] only writes. The cluster's record goes last, so no node uses a store that
//! is half written, and a rebuild that was interrupted is simply made again.

mod filling;
mod plan;
mod surveyor;
mod write;

use ledger::{ClusterId, ClusterSettings, RollCallId};

pub(crate) use self::filling::{Filling, batches};
pub use self::plan::{Plan, plan};
pub use self::surveyor::{Failure, Surveyor};
pub use self::write::Target;
use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// Whether a node that awaits a rebuild can join: the store holds its cluster, or for an empty disk, a rebuilt one.
pub async fn is_over(store: &impl Store, belongs_to: Option<ClusterId>) -> Result<bool, Error> {
    let read = store.transact(Txn::of([key::CLUSTER, key::REBUILT].map(|key| Op::Get(key.into())))).await?;
    let is_rebuilt = read.record::<RollCallId>(1)?.is_some_and(|call| call.value != RollCallId::NONE);
    let found = read.record::<ClusterSettings>(0)?;
    let is_ours = found.is_some_and(|found| belongs_to.map_or(is_rebuilt, |ours| ours == found.value.id));
    // An emptied node may have joined the blank cluster that the rebuild is to replace.
    Ok(is_ours && crate::founding::is_used(store).await?)
}
