//! Whether this cluster is the one that serves. It is, unless it has a [`Site`] record.

use ledger::{ClusterId, Revision, Versioned, WallTime};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// Why no broker may serve clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Site {
    #[error("this cluster is being restored; if `ledgerline cluster restore` was interrupted, run it again")]
    Restoring,
    #[error("this cluster is being handed over to another site")]
    HandingOver,
    /// With the time of the restore point that has everything. The bucket has the marker that says so.
    #[error("this cluster has been handed over; go on elsewhere with `ledgerline cluster restore --promote`")]
    HandedOver(WallTime),
    #[error("cluster {0} has been promoted in the place of this one, which must not serve again")]
    Superseded(ClusterId),
    /// The hand-over can no longer be cancelled, but a restore cannot know that until the bucket has its marker.
    #[error("this cluster's hand-over is ending, and cannot be cancelled")]
    Marking(WallTime),
}

pub async fn read(store: &impl Store) -> Result<Option<Versioned<Site>>, Error> {
    store.get(key::SITE.into()).await
}

/// Replaces the record if it is still at the `expected` revision, and says whether it was.
pub async fn replace(store: &impl Store, expected: Revision, site: Option<Site>) -> Result<bool, Error> {
    let write = site.map_or(Op::Delete(key::SITE.into()), |site| Op::put(key::SITE.into(), &site));
    Ok(store.transact(Txn::of([write]).guarded(key::SITE.into(), expected)).await?.guards_held)
}

/// Says that the cluster must never serve again, whatever the record has said.
pub async fn end(store: &impl Store, site: Site) -> Result<(), Error> {
    store.transact(Txn::of([Op::put(key::SITE.into(), &site)])).await.map(drop)
}
