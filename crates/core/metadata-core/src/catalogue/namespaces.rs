//! Tenants and namespaces.
//!
//! A client may use a namespace that nobody has created. So a namespace exists if it has a record *or*
//! a topic, and a tenant if it has a record or a namespace. Writing the records on first use instead
//! would make thousands of new topics contend for one key.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Revision;
use records::catalogue::Refusal;
use records::quota::Amounts;
use records::usage::STRIPES;
use records::{DEFAULT_NAMESPACE, Policies, Tenant, namespace_of};

use super::listing::{Pages, TopicPages};
use super::usage::Account;
use super::{CatalogueStore, Failure, grants, schemas};
use crate::kv::{Op, Store, Txn, revision_of};
use crate::limits;
use crate::{Record, key};

pub async fn tenants(store: &impl CatalogueStore) -> Result<BTreeSet<String>, Failure> {
    let recorded =
        store.list(key::TENANTS.into()).await?.into_iter().map(|item| item.key[key::TENANTS.len()..].into());
    let implied =
        list(store, "").await?.into_iter().filter_map(|namespace| Some(namespace.split_once('/')?.0.into()));
    Ok(recorded.chain(implied).collect())
}

pub async fn tenant(store: &impl CatalogueStore, name: &str) -> Result<Tenant, Failure> {
    match store.get(key::tenant(name)).await? {
        Some(record) => Ok(record.value),
        None if !list(store, name).await?.is_empty() => Ok(Tenant::default()),
        None => Err(Refusal::NotFound(format!("the tenant {name} does not exist")).into()),
    }
}

pub async fn create_tenant(store: &impl CatalogueStore, name: &str, tenant: &Tenant) -> Result<(), Failure> {
    let is_new = list(store, name).await?.is_empty() && put_new(store, key::tenant(name), tenant).await?;
    is_new.then_some(()).ok_or_else(|| Refusal::Conflict(format!("the tenant {name} already exists")).into())
}

pub async fn update_tenant(store: &impl CatalogueStore, name: &str, new: &Tenant) -> Result<(), Failure> {
    tenant(store, name).await?;
    update(store, key::tenant(name), |tenant: &mut Tenant| tenant.clone_from(new)).await
}

/// Deletes a tenant that has no namespaces, unless it has been made or changed since the revision `asked`.
pub async fn remove_tenant(store: &impl CatalogueStore, name: &str, asked: Revision) -> Result<(), Failure> {
    let revision = revision_of(&store.get::<Tenant>(key::tenant(name)).await?);
    if let Some(namespace) = list(store, name).await?.first() {
        return Err(Refusal::Conflict(format!(
            "the tenant {name} still has namespaces, such as {namespace}"
        ))
        .into());
    }
    if revision > asked {
        return Err(changed(name));
    }
    // Limits can be set ahead of their namespace, and must not wait there for the next tenant of this name.
    let mut limits = Pages::under(key::retention(&format!("{name}/")));
    while let Some(page) = limits.next(store).await? {
        for item in page.iter() {
            remove(store, namespace_of(&format!("{}/", &item.key[key::RETENTION.len()..])), asked).await?;
        }
    }
    tenant(store, name).await?;
    let txn = Txn::of([Op::Delete(key::tenant(name)), grants::notice()]).guarded(key::tenant(name), revision);
    if !store.transact(txn).await?.guards_held {
        return Err(changed(name));
    }
    Ok(())
}

/// A tenant's namespaces, as `tenant/namespace`; or everyone's, if `tenant` is empty.
pub async fn list(store: &impl CatalogueStore, tenant: &str) -> Result<BTreeSet<String>, Failure> {
    let prefix = if tenant.is_empty() { String::new() } else { format!("{tenant}/") };
    let mut names =
        BTreeSet::from_iter(DEFAULT_NAMESPACE.starts_with(&prefix).then(|| DEFAULT_NAMESPACE.to_owned()));
    let mut recorded = Pages::under(key::namespace(&prefix));
    while let Some(page) = recorded.next(store).await? {
        names.extend(page.iter().map(|item| item.key[key::NAMESPACES.len()..].to_owned()));
    }
    // The usage says which namespaces have topics, without reading those.
    let mut topics: BTreeMap<String, i64> = BTreeMap::new();
    let mut stripes = Pages::under(format!("{}{prefix}", key::USAGE));
    while let Some(page) = stripes.next(store).await? {
        for item in page {
            let namespace = namespace_of(&item.key[key::USAGE.len()..]);
            *topics.entry(namespace.to_owned()).or_default() += item.decode::<Amounts>()?.topics;
        }
    }
    names.extend(topics.into_iter().filter(|&(_, count)| count > 0).map(|(namespace, _)| namespace));
    Ok(names)
}

async fn find(store: &impl Store, namespace: &str) -> Result<Option<Policies>, Failure> {
    Ok(match store.get(key::namespace(namespace)).await? {
        Some(record) => Some(record.value),
        None if namespace == DEFAULT_NAMESPACE
            || Account::read(store, namespace).await?.usage.used().topics > 0 =>
        {
            Some(Policies::default())
        }
        None => None,
    })
}

/// Whether it has topics, and no record.
pub(super) async fn is_only_implied(store: &impl Store, namespace: &str) -> Result<bool, Failure> {
    Ok(namespace != DEFAULT_NAMESPACE
        && store.get::<Policies>(key::namespace(namespace)).await?.is_none()
        && find(store, namespace).await?.is_some())
}

/// Fails if the namespace does not exist.
pub async fn policies(store: &impl Store, namespace: &str) -> Result<Policies, Failure> {
    let missing = || Refusal::NotFound(format!("the namespace {namespace} does not exist"));
    Ok(find(store, namespace).await?.ok_or_else(missing)?)
}

pub async fn create(store: &impl Store, namespace: &str) -> Result<(), Failure> {
    let is_new = find(store, namespace).await?.is_none()
        && put_new(store, key::namespace(namespace), &Policies::default()).await?;
    is_new
        .then_some(())
        .ok_or_else(|| Refusal::Conflict(format!("the namespace {namespace} already exists")).into())
}

pub fn check_removable(namespace: &str) -> Result<(), Failure> {
    let reason = || format!("{DEFAULT_NAMESPACE} is where short topic names lead, and cannot be deleted");
    (namespace != DEFAULT_NAMESPACE).then_some(()).ok_or_else(|| Refusal::Conflict(reason()).into())
}

/// Deletes a namespace that has no topics, unless it has been made or changed since the revision `asked`. Its quota
/// stays, since that is the operator's. Returns whether anything was left of it: one that only its topics implied has
/// gone with them, but its limits have not.
pub async fn remove(store: &impl CatalogueStore, namespace: &str, asked: Revision) -> Result<bool, Failure> {
    check_removable(namespace)?;
    let keys = [
        key::namespace(namespace),
        key::retention(namespace),
        key::notes(namespace),
        key::grants(namespace),
        key::feeds(namespace),
    ];
    loop {
        let read = store.transact(Txn::of(keys.clone().map(Op::Get))).await?;
        let revisions =
            read.reads.iter().map(|found| found.first().map_or(Revision::ABSENT, |item| item.revision));
        let guards: Vec<_> = keys.iter().cloned().zip(revisions).collect();
        // The deletion of its topics rewrites its grants. An administrator's change of those rewrites its record too.
        if guards.iter().any(|(key, revision)| *revision > asked && !key.starts_with(key::GRANTS)) {
            return Err(changed(namespace));
        }
        let was_recorded = guards.iter().any(|&(_, revision)| revision != Revision::ABSENT);
        if let Some((topic, _)) = TopicPages::of(namespace).next(store).await?.iter().flatten().next() {
            return Err(in_use(namespace, &format!("still has topics, such as {topic}")));
        }
        // A schema can be uploaded for a topic that is never created, and a deleted topic leaves its own behind.
        schemas::forget_with_namespace(store, namespace, asked).await?;
        let account = Account::read(store, namespace).await?;
        if account.usage.used() != Amounts::default() {
            return Err(in_use(namespace, "is being used; try again"));
        }
        let stripes = (0..STRIPES).map(|stripe| key::usage(namespace, stripe));
        let limits = limits::forget(store, namespace).await?;
        let txn = Txn {
            guards,
            ..Txn::of(stripes.chain(keys.clone()).map(Op::Delete).chain(limits).chain([grants::notice()]))
        };
        if store.transact(account.guard_all(namespace, txn)).await?.guards_held {
            return Ok(was_recorded);
        }
    }
}

/// A deletion spares the topics that are newer than its request, and a client that stays connected makes its topic anew.
fn in_use(namespace: &str, how: &str) -> Failure {
    let remedy = format!("first run `ledgerline namespaces set {namespace} --auto-create false`");
    Refusal::Conflict(format!(
        "the namespace {namespace} {how}. If its clients make their topics again, {remedy}"
    ))
    .into()
}

fn changed(name: &str) -> Failure {
    Refusal::Conflict(format!("{name} has been made anew or changed since its deletion was asked for")).into()
}

pub async fn update_policies(
    store: &impl Store,
    namespace: &str,
    change: impl Fn(&mut Policies),
) -> Result<(), Failure> {
    policies(store, namespace).await?;
    update(store, key::namespace(namespace), change).await
}

/// A tenant's record names its administrators, so the brokers must hear of it.
fn write(key: &str, record: &impl Record) -> Txn {
    Txn::of(
        [Op::put(key.into(), record)].into_iter().chain(key.starts_with(key::TENANTS).then(grants::notice)),
    )
}

async fn put_new(store: &impl Store, key: String, record: &impl Record) -> Result<bool, Failure> {
    Ok(store.transact(write(&key, record).guarded(key, Revision::ABSENT)).await?.guards_held)
}

pub(super) async fn update<T: Default + Record>(
    store: &impl Store,
    key: String,
    change: impl Fn(&mut T),
) -> Result<(), Failure> {
    loop {
        let before = store.get(key.clone()).await?;
        let revision = revision_of(&before);
        let mut record: T = before.map(|before| before.value).unwrap_or_default();
        change(&mut record);
        if store.transact(write(&key, &record).guarded(key.clone(), revision)).await?.guards_held {
            return Ok(());
        }
    }
}
