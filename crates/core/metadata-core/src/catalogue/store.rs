//! What the catalogue needs beyond transactions: the points at which one namespace's work waits in a queue.

use ledger::Revision;
use records::catalogue::Selection;
use records::listing::Recent;

use super::Failure;
use super::usage::{Account, Change, Committed, Group};
use crate::MemoryStore;
use crate::kv::{Store, Txn};

/// The default methods do everything at once, which suits a store that has a single user. A broker's
/// `Share` queues each of them fairly.
pub trait CatalogueStore: Store {
    /// Runs one bounded step of work whose cost a client chose.
    fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> {
        async { work() }
    }

    /// Waits for room to gather a list of topics for a client, until the result is dropped.
    fn begin_listing(&self) -> impl Future<Output = impl Send> {
        async {}
    }

    /// Applies a change together with its charge to the namespace's quota. Returns false if the caller must
    /// read again, because what it read no longer stands.
    fn commit(&self, namespace: &str, change: Change) -> impl Future<Output = Result<bool, Failure>>
    where
        Self: Sized,
    {
        async move {
            let mut group = Group::default();
            group.push(change);
            match Account::read(self, namespace).await?.commit(self, namespace, &group, false, 0).await? {
                Committed::Verdicts(mut verdicts) => Ok(verdicts.remove(0)?),
                Committed::StripeTaken => Ok(false),
            }
        }
    }

    /// The topics that have come and gone in a watcher's namespace after a revision. It may wait a while for there to be some.
    fn recent(
        &self,
        _selection: &Selection,
        _after: Option<Revision>,
    ) -> impl Future<Output = Result<Recent, Failure>> {
        async { Ok(Recent::Unknown { now: self.transact(Txn::default()).await?.revision }) }
    }
}

impl CatalogueStore for MemoryStore {}
