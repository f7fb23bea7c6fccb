//! The grants of all namespaces and tenants, as a broker follows them.
//!
//! Every change of a grant also writes one key. So a broker asks for that key alone, and reads the rest when it has moved.

use ledger::Revision;
use records::{Grants, Tenant, TopicName, is_part_of, namespace_of};

use super::listing::Pages;
use super::{CatalogueStore, Failure};
use crate::key;
use crate::kv::{Op, Store, Txn};

/// All the grants that are enforced.
#[derive(Default)]
pub struct Granted {
    /// By `tenant/namespace`.
    pub namespaces: Vec<(String, Grants)>,
    /// Each tenant's administrators.
    pub tenants: Vec<(String, Vec<String>)>,
}

/// It differs whenever a grant has changed.
pub async fn version(store: &impl Store) -> Result<Revision, Failure> {
    Ok(store.transact(Txn::of([Op::Get(key::GRANTS_CHANGED.into())])).await?.revision_at(0))
}

/// Has every change up to a [`version`] that was read before.
pub async fn read_all(store: &impl CatalogueStore) -> Result<Granted, Failure> {
    let (mut granted, mut pages) = (Granted::default(), Pages::under(key::GRANTS.into()));
    while let Some(page) = pages.next(store).await? {
        // One that is damaged grants nothing, and must not keep the others from being revoked.
        let sound = page
            .iter()
            .filter_map(|item| Some((item.key[key::GRANTS.len()..].to_owned(), item.decode().ok()?)));
        granted.namespaces.extend(sound);
    }
    let mut pages = Pages::under(key::TENANTS.into());
    while let Some(page) = pages.next(store).await? {
        for item in page {
            let tenant = item.decode::<Tenant>().ok().filter(|tenant| tenant.are_roles_enforced);
            granted
                .tenants
                .extend(tenant.map(|it| (item.key[key::TENANTS.len()..].to_owned(), it.admin_roles)));
        }
    }
    Ok(granted)
}

/// Must be in each transaction that may change a grant.
pub(super) fn notice() -> Op {
    Op::put(key::GRANTS_CHANGED.into(), &())
}

pub(super) fn replace(namespace: &str, grants: &Grants) -> [Op; 2] {
    let key = key::grants(namespace);
    [if *grants == Grants::default() { Op::Delete(key) } else { Op::put(key, grants) }, notice()]
}

/// Revokes the grants on a topic that is being deleted, and on its partitions, so that none passes to a later topic of its name.
pub(super) async fn forget(store: &impl Store, topic: &str) -> Result<(), Failure> {
    let (namespace, Ok(name)) = (namespace_of(topic), TopicName::from_path(topic)) else { return Ok(()) };
    while let Some(mut grants) = store.get::<Grants>(key::grants(namespace)).await?
        && grants.value.topics.extract_if(.., |granted, _| is_part_of(granted, &name)).count() > 0
    {
        let txn = Txn::of(replace(namespace, &grants.value)).guarded(key::grants(namespace), grants.revision);
        store.transact(txn).await?;
    }
    Ok(())
}
