//! A namespace's records of settings, read and changed as one.

use ledger::{Revision, Versioned};
use records::catalogue::Refusal;
use records::{Grants, LimitKinds, Notes, Policies, Retention, Settings, bytes_of};

use super::quota::NOTES_BYTES_MAX;
use super::{Failure, grants, namespaces};
use crate::kv::{Op, Store, Txn, revision_of};
use crate::{key, limits};

/// Whether a change creates its namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// It fails if the namespace exists.
    New,
    /// It fails unless the namespace exists.
    Existing,
}

/// Fails if the namespace does not exist.
pub async fn read(store: &impl Store, namespace: &str) -> Result<Settings, Failure> {
    Ok(prepare(store, namespace, Expect::Existing).await?.0)
}

/// Writes all that `edit` changes in one transaction, or nothing if it fails. Returns the new settings.
pub async fn change<E: From<Failure>>(
    store: &impl Store,
    namespace: &str,
    expect: Expect,
    edit: impl Fn(&mut Settings) -> Result<(), E>,
) -> Result<Settings, E> {
    loop {
        let (before, record, mut txn) = prepare(store, namespace, expect).await?;
        let mut after = before.clone();
        edit(&mut after)?;
        // A namespace that only its topics implied gets a record too, or its limits would outlive it.
        if expect == Expect::New || after != before {
            txn.then.push(Op::put(key::namespace(namespace), &after.policies));
        }
        let untouched = before.untouched_by(&edit);
        // To set a limit to the value that it has confirms it.
        let is_confirmed = (untouched != LimitKinds::ALL && record.is_some()) || !untouched.deduplication;
        // Pulsar's deduplication drops messages too, so its end counts as a change of the limits.
        let ends_deduplication =
            before.policies.deduplication == Some(true) && after.policies.deduplication != Some(true);
        if after.retention != before.retention || is_confirmed || ends_deduplication {
            let written =
                limits::replace(store, namespace, record.as_ref(), &after.retention, untouched).await;
            let Txn { guards, then, .. } = written.map_err(Failure::from)?;
            txn.guards.extend(guards);
            txn.then.extend(then);
        }
        if bytes_of(&after.notes) + after.grants.bytes() > NOTES_BYTES_MAX {
            let reason =
                format!("a namespace's grants and properties may have {NOTES_BYTES_MAX} bytes in all");
            return Err(Failure::from(Refusal::OverLimit(reason)).into());
        }
        if after.grants != before.grants {
            txn.then.extend(grants::replace(namespace, &after.grants));
        }
        if after.notes != before.notes {
            txn.then.push(Op::put(key::notes(namespace), &after.notes));
        }
        // A skipped node may know another value, which must not come back now.
        let is_new = expect == Expect::New;
        if (is_new || after == before) && crate::latecomer::is_expected(store).await.map_err(Failure::from)? {
            txn.then.push(Op::put(key::policies_set(namespace), &()));
            if is_new {
                txn.then.retain(|op| *op != grants::notice());
                txn.then.extend(crate::late_rights::note_creation(namespace));
            }
        }
        if txn.then.is_empty() || store.transact(txn).await.map_err(Failure::from)?.guards_held {
            return Ok(after);
        }
    }
}

/// Changes the retention of a namespace that need not exist yet, so that its first message is covered.
pub async fn change_retention(
    store: &impl Store,
    namespace: &str,
    edit: impl Fn(&mut Retention),
) -> Result<(), Failure> {
    loop {
        // The site that goes on in this one's place would never hear of the change.
        if !store.transact(Txn::of([Op::Get(key::SITE.into())])).await?.reads[0].is_empty() {
            let reason = "nothing was changed: this cluster is being restored, or has given way to another site; \
                          set the limits at the one that serves";
            return Err(Refusal::Conflict(reason.into()).into());
        }
        let before = store.get::<Retention>(key::retention(namespace)).await?;
        let mut after = before.as_ref().map(|before| before.value).unwrap_or_default();
        edit(&mut after);
        let mut txn =
            limits::replace(store, namespace, before.as_ref(), &after, LimitKinds::untouched_by(&edit))
                .await?
                .guarded(key::SITE.into(), Revision::ABSENT);
        // As in `change`, a namespace must not vanish with its last topic and leave its limits behind.
        if namespaces::is_only_implied(store, namespace).await? {
            txn.then.push(Op::put(key::namespace(namespace), &Policies::default()));
            txn = txn.guarded(key::namespace(namespace), Revision::ABSENT);
        }
        if store.transact(txn).await?.guards_held {
            return Ok(());
        }
    }
}

/// Returns the settings as they are, the retention's record, and an empty transaction that holds only while they stay so.
async fn prepare(
    store: &impl Store,
    namespace: &str,
    expect: Expect,
) -> Result<(Settings, Option<Versioned<Retention>>, Txn), Failure> {
    let keys =
        [key::namespace(namespace), key::retention(namespace), key::notes(namespace), key::grants(namespace)];
    let found = store.transact(Txn::of(keys.clone().map(Op::Get))).await?;
    let policies = found.record::<Policies>(0)?;
    let retention = found.record::<Retention>(1)?;
    let notes = found.record::<Notes>(2)?;
    let grants = found.record::<Grants>(3)?;
    // Asked after the records were read, so that a namespace that comes or goes meanwhile fails a guard.
    match (expect, namespaces::policies(store, namespace).await) {
        (Expect::New, Ok(_)) => {
            return Err(Refusal::Conflict(format!("the namespace {namespace} already exists")).into());
        }
        (Expect::New, Err(Failure::Refused(Refusal::NotFound(_)))) | (Expect::Existing, Ok(_)) => {}
        (_, Err(failure)) => return Err(failure),
    }
    let guards = keys
        .into_iter()
        .zip([revision_of(&policies), revision_of(&retention), revision_of(&notes), revision_of(&grants)])
        .collect();
    let settings = Settings {
        policies: policies.map(|record| record.value).unwrap_or_default(),
        retention: retention.as_ref().map(|record| record.value).unwrap_or_default(),
        grants: grants.map(|record| record.value).unwrap_or_default(),
        notes: notes.map(|record| record.value).unwrap_or_default(),
    };
    Ok((settings, retention, Txn { guards, ..Txn::default() }))
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, ClusterSettings};

    use super::super::{deletions, topics};
    use super::*;
    use crate::MemoryStore;

    fn store() -> MemoryStore {
        MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() })
    }

    async fn set_ttl(store: &MemoryStore) -> Result<(), Failure> {
        change_retention(store, "acme/eu", |limits| limits.ttl_seconds = Some(3)).await
    }

    #[tokio::test]
    async fn a_namespace_with_limits_outlasts_its_topics() {
        let store = store();
        topics::create(&store, "acme/eu/scans", 0).await.unwrap();
        set_ttl(&store).await.unwrap();
        topics::remove(&store, "acme/eu/scans", None).await.unwrap();
        assert!(namespaces::list(&store, "acme").await.unwrap().contains("acme/eu"));
    }

    #[tokio::test]
    async fn limits_that_were_set_ahead_of_a_namespace_go_with_its_tenant() {
        let store = store();
        namespaces::create_tenant(&store, "acme", &Default::default()).await.unwrap();
        set_ttl(&store).await.unwrap();
        namespaces::remove_tenant(&store, "acme", deletions::now(&store).await.unwrap()).await.unwrap();
        namespaces::create(&store, "acme/eu").await.unwrap();
        assert_eq!(read(&store, "acme/eu").await.unwrap().retention.ttl_seconds, None);
    }

    #[tokio::test]
    async fn a_site_that_is_handed_over_takes_no_change_of_limits() {
        let store = store();
        store.transact(Txn::of([Op::put(key::SITE.into(), &())])).await.unwrap();
        assert!(matches!(set_ttl(&store).await, Err(Failure::Refused(_))));
    }
}
