//! The last keys that any broker has fetched from the OpenID Connect provider.

use records::ProviderKeys;

use crate::kv::{Op, Store, Txn, revision_of};
use crate::{Error, key};

/// Keys that have not changed are written again after this long, to bring their time up to date.
const RENEW_AFTER_MILLIS: u64 = 600_000;

/// `None` if no broker has saved any.
pub async fn read(store: &impl Store) -> Result<Option<ProviderKeys>, Error> {
    Ok(store.get(key::PROVIDER_KEYS.into()).await?.map(|record| record.value))
}

/// Saves keys that have just been fetched, unless they are there already, or another broker is saving its own.
pub async fn save(store: &impl Store, new: &ProviderKeys) -> Result<(), Error> {
    let before = store.get::<ProviderKeys>(key::PROVIDER_KEYS.into()).await?;
    let is_current = |old: &ProviderKeys| {
        (&old.issuer, &old.keys_url, &old.set) == (&new.issuer, &new.keys_url, &new.set)
            && old.fetched_at.0.abs_diff(new.fetched_at.0) < RENEW_AFTER_MILLIS
    };
    if !before.as_ref().is_some_and(|record| is_current(&record.value)) {
        let txn = Txn::of([Op::put(key::PROVIDER_KEYS.into(), new)]);
        store.transact(txn.guarded(key::PROVIDER_KEYS.into(), revision_of(&before))).await?;
    }
    Ok(())
}
