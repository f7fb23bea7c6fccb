//! What storage nodes [copy](ledger::catalogue_copy) of the store, and how far they have saved it.

use std::collections::BTreeMap;

use ledger::catalogue_copy::{Catalogue, Saved, Write, saved_up_to};
use ledger::{NodeName, Replication, Revision, StorageRecord};

use crate::kv::{Item, Op, Store, Txn};
use crate::pages::Pages;
use crate::{Error, Record, cluster, key};

/// Whether the key is one that clients and administrators change.
pub fn is_catalogue(key: &str) -> bool {
    key::CATALOGUE.iter().any(|prefix| key.starts_with(prefix))
}

/// Whether the key comes back as it was after the store is lost or restored. No answer may rest on a write of it that is
/// not saved.
pub fn is_kept(key: &str) -> bool {
    is_catalogue(key) || key::OWN.iter().any(|prefix| key.starts_with(prefix))
}

pub fn is_copied(key: &str) -> bool {
    is_kept(key) || key::COPIED_BESIDES.iter().any(|prefix| key.starts_with(prefix))
}

/// Returns whether the transaction changes what is kept, and if so sees to it that some record has its revision.
pub fn make_noticeable(txn: &mut Txn) -> bool {
    let deletes = txn.ops().any(|op| matches!(op, Op::Delete(key) if is_kept(key)));
    if deletes && !txn.written_keys().any(|key| key == key::CATALOGUE_TOUCHED) {
        txn.then.push(Op::put(key::CATALOGUE_TOUCHED.into(), &()));
    }
    txn.written_keys().any(is_kept)
}

/// Fails for a damaged record, which must not take the place of a sound one.
pub fn write_of(item: Item) -> Result<(String, Write), Error> {
    if item.is_damaged() {
        return Err(Error::damaged(&item.key));
    }
    Ok((item.key, Write { revision: item.revision, value: Some(item.value.into()) }))
}

/// All that is copied, a page at a time. Pages are read at different moments, so they are a true copy only together
/// with the writes that were made meanwhile.
#[derive(Default)]
pub struct Snapshot {
    prefixes_done: usize,
    pages: Option<Pages>,
}

impl Snapshot {
    /// The next page, which may be empty, or `None` after the last.
    pub async fn next(&mut self, store: &impl Store) -> Result<Option<Vec<(String, Write)>>, Error> {
        let mut prefixes = key::COPIED_BESIDES.iter().chain(key::OWN).chain(key::CATALOGUE);
        let Some(&prefix) = prefixes.nth(self.prefixes_done) else {
            return Ok(None);
        };
        let pages = self.pages.get_or_insert_with(|| Pages::of_catalogue(prefix));
        let Some(items) = pages.next(store).await? else {
            self.pages = None;
            self.prefixes_done += 1;
            return Ok(Some(Vec::new()));
        };
        // A record that no member has intact is lost already, and must not keep the others from being copied.
        Ok(Some(items.into_iter().filter_map(|item| write_of(item).ok()).collect()))
    }
}

/// A whole [`Snapshot`], of a store that nobody changes meanwhile.
pub async fn read_whole(store: &impl Store) -> Result<Catalogue, Error> {
    let (mut snapshot, mut whole) = (Snapshot::default(), Catalogue::new());
    while let Some(page) = snapshot.next(store).await? {
        whole.extend(page);
    }
    Ok(whole)
}

/// Says that a node's copy is durable so far.
pub async fn note_saved(store: &impl Store, node: &str, saved: Saved) -> Result<(), Error> {
    store.transact(Txn::of([Op::put(format!("{}{node}", key::CATALOGUE_SAVED), &saved)])).await.map(drop)
}

/// The revision up to which the catalogue would outlive the store.
pub async fn saved(store: &impl Store, replication: Replication) -> Result<Revision, Error> {
    saved_by(store, replication, |_| true).await
}

/// The same, if only some of the nodes count.
pub async fn saved_by(
    store: &impl Store,
    replication: Replication,
    counts: impl Fn(&StorageRecord) -> bool,
) -> Result<Revision, Error> {
    let mut nodes = cluster::storage_nodes(store).await?;
    nodes.retain(|_, node| counts(node));
    let notes = store.list(key::CATALOGUE_SAVED.into()).await?;
    let named = notes.iter().map(|item| Ok((item.key[key::CATALOGUE_SAVED.len()..].into(), item.decode()?)));
    let saved = named.collect::<Result<_, Error>>()?;
    Ok(saved_up_to(&nodes, &saved, replication))
}

/// Makes a change of the catalogue that changes nothing, and returns its revision. A copy that has reached it has all before.
pub async fn touch(store: &impl Store) -> Result<Revision, Error> {
    Ok(store.transact(Txn::of([Op::put(key::CATALOGUE_TOUCHED.into(), &())])).await?.revision)
}

/// How many namespaces, topics and versions of schemas a copy has.
pub(crate) fn counts(copy: &Catalogue) -> [usize; 3] {
    [key::NAMESPACES, key::TOPICS, key::SCHEMAS].map(|prefix| items(copy, prefix).count())
}

/// A copy's storage nodes.
pub fn storage_nodes(copy: &Catalogue) -> Result<BTreeMap<NodeName, StorageRecord>, Error> {
    items(copy, key::STORAGE)
        .map(|item| Ok((item.key[key::STORAGE.len()..].into(), item.decode()?)))
        .collect()
}

/// A copy's records under a prefix.
pub(crate) fn items(copy: &Catalogue, prefix: &str) -> impl Iterator<Item = Item> {
    let under = copy.range(prefix.to_owned()..).take_while(move |(key, _)| key.starts_with(prefix));
    under.filter_map(|(key, write)| {
        Some(Item {
            key: key.clone(),
            value: write.value.as_ref()?.to_vec(),
            revision: write.revision,
            lease: None,
        })
    })
}

pub(crate) fn record<T: Record>(copy: &Catalogue, key: &str) -> Result<Option<T>, Error> {
    items(copy, key).find(|item| item.key == key).map(|item| item.decode()).transpose()
}
