//! The last keys that any broker has fetched from the OpenID Connect provider.

use ledger::WallTime;
use records::ProviderKeys;

use crate::kv::{Op, Store, Txn, revision_of};
use crate::{Error, key};

/// Keys that have not changed are written again after this long, to bring their time up to date.
const RENEW_AFTER_MILLIS: u64 = 600_000;

/// `None` if no broker has saved any.
pub async fn read(store: &impl Store) -> Result<Option<ProviderKeys>, Error> {
    Ok(store.get(key::PROVIDER_KEYS.into()).await?.map(|record| record.value))
}

/// Saves keys, unless they or newer ones are there already, or another broker is saving its own.
pub async fn save(store: &impl Store, new: &ProviderKeys, clock: impl Fn() -> WallTime) -> Result<(), Error> {
    let before = store.get::<ProviderKeys>(key::PROVIDER_KEYS.into()).await?;
    let is_current = |old: &ProviderKeys| {
        let is_same = (&old.issuer, &old.keys_url, &old.set) == (&new.issuer, &new.keys_url, &new.set);
        // A time that is yet to come is a wrong clock's, and must not keep every later set out.
        let is_newer = new.fetched_at < old.fetched_at && old.fetched_at <= clock();
        is_newer || (is_same && old.fetched_at.0.abs_diff(new.fetched_at.0) < RENEW_AFTER_MILLIS)
    };
    if !before.as_ref().is_some_and(|record| is_current(&record.value)) {
        let txn = Txn::of([Op::put(key::PROVIDER_KEYS.into(), new)]);
        store.transact(txn.guarded(key::PROVIDER_KEYS.into(), revision_of(&before))).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, ClusterSettings};

    use super::*;
    use crate::MemoryStore;

    fn fetched(set: &str, at: u64) -> ProviderKeys {
        ProviderKeys { issuer: "provider".into(), keys_url: None, set: set.into(), fetched_at: WallTime(at) }
    }

    /// One broker fetched its set before a key was retired, and reaches the store after another.
    #[tokio::test]
    async fn an_older_set_of_keys_replaces_no_newer_one() {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 1,
            replication: Default::default(),
        });
        save(&store, &fetched("new", 2000), || WallTime(3000)).await.unwrap();
        save(&store, &fetched("retired", 1000), || WallTime(3000)).await.unwrap();
        assert_eq!(read(&store).await.unwrap().unwrap().set, "new", "the retired key is back");

        save(&store, &fetched("of a fast clock", 9000), || WallTime(9000)).await.unwrap();
        save(&store, &fetched("newest", 4000), || WallTime(4000)).await.unwrap();
        assert_eq!(read(&store).await.unwrap().unwrap().set, "newest");
    }
}
