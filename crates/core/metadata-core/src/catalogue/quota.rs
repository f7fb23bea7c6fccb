//! Reading and setting a namespace's [quota](records::quota).

use records::quota::Amounts;

use super::Failure;
use super::usage::Account;
use crate::key;
use crate::kv::{Op, Store, Txn};

/// As much as the body of one request, which is room for the grants of some 1,500 roles.
pub(super) const NOTES_BYTES_MAX: usize = 64 << 10;

/// A namespace's quota, and how much of it is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub quota: Amounts,
    pub used: Amounts,
}

/// Reads a namespace's quota and usage. The namespace need not exist.
pub async fn report(store: &impl Store, namespace: &str) -> Result<Report, Failure> {
    let usage = Account::read(store, namespace).await?.usage;
    Ok(Report { quota: usage.quota(), used: usage.used() })
}

/// Changes a namespace's quota. One that is below what is used stops growth, and deletes nothing.
pub async fn update(
    store: &impl Store,
    namespace: &str,
    change: impl Fn(&mut Amounts),
) -> Result<(), Failure> {
    loop {
        let key = key::quota(namespace);
        let before = store.get(key.clone()).await?;
        let revision = crate::kv::revision_of(&before);
        let mut quota = before.map_or(Amounts::DEFAULT_QUOTA, |before| before.value);
        change(&mut quota);
        if store.transact(Txn::of([Op::put(key.clone(), &quota)]).guarded(key, revision)).await?.guards_held {
            return Ok(());
        }
    }
}

/// Gives a namespace the default quota again.
pub async fn reset(store: &impl Store, namespace: &str) -> Result<(), Failure> {
    store.transact(Txn::of([Op::Delete(key::quota(namespace))])).await?;
    Ok(())
}
