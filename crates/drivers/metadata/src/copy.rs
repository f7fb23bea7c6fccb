//! What storage nodes [copy](ledger::catalogue_copy) of the store, and how they tell that it has been restored.

use ledger::catalogue_copy::{Catalogue, Saved, Summary, Version, Write, saved_up_to};
use ledger::{Replication, Revision, RollCallId, StorageRecord};

use crate::kv::{Item, Op, Store, Txn};
use crate::pages::Pages;
use crate::starts::Starts;
use crate::{Error, Record, cluster, impasse, key, roll_call};

/// A schema can be a thousand times the size of a topic's record.
const PAGE_SCHEMAS: usize = 256;

/// Whether the key is one that clients and administrators change. No answer may rest on a write of it that is not saved.
pub fn is_catalogue(key: &str) -> bool {
    key::CATALOGUE.iter().any(|prefix| key.starts_with(prefix))
}

pub(crate) fn is_copied(key: &str) -> bool {
    is_catalogue(key) || key::COPIED_BESIDES.iter().any(|prefix| key.starts_with(prefix))
}

/// Returns whether the transaction changes the catalogue, and if so sees to it that the copies hear of its revision.
pub(crate) fn make_noticeable(txn: &mut Txn) -> bool {
    let changes_catalogue = txn.written_keys().any(is_catalogue);
    if changes_catalogue && !txn.ops().any(|op| matches!(op, Op::Put { key, .. } if is_catalogue(key))) {
        txn.then.push(Op::put(key::CATALOGUE_TOUCHED.into(), &()));
    }
    changes_catalogue
}

/// Fails for a damaged record, which must not take the place of a sound one.
pub(crate) fn write_of(item: Item) -> Result<(String, Write), Error> {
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
        let Some(&prefix) = key::COPIED_BESIDES.iter().chain(key::CATALOGUE).nth(self.prefixes_done) else {
            return Ok(None);
        };
        let pages = self.pages.get_or_insert_with(|| match prefix {
            key::SCHEMAS => Pages::of_at_most(PAGE_SCHEMAS, prefix.into()),
            _ => Pages::under(prefix.into()),
        });
        let Some(items) = pages.next(store).await? else {
            self.pages = None;
            self.prefixes_done += 1;
            return Ok(Some(Vec::new()));
        };
        // A record that no member has intact is lost already, and must not keep the others from being copied.
        Ok(Some(items.into_iter().filter_map(|item| write_of(item).ok()).collect()))
    }
}

/// How a store is related to a node's copy.
pub struct Comparison {
    /// The store's latest roll call.
    pub roll_call: RollCallId,
    /// The revision at which that began.
    pub started_at: Revision,
    /// The store was rebuilt after the copy was made, and so has no use for it.
    pub is_rebuilt: bool,
    /// The store lacks writes that the copy has.
    pub is_restored: bool,
}

/// Compares the store with a copy that has reached `copied`.
pub async fn compare(store: &impl Store, copied: Option<Version>) -> Result<Comparison, Error> {
    let gets = [key::STARTS, key::REBUILT].map(|key| Op::Get(key.into()));
    let read = store.transact(Txn::of(roll_call::reads().into_iter().chain(gets))).await?;
    let (roll_call, started_at) = (roll_call::latest(&read)?.id, read.revision_at(2));
    let starts = read.record::<Starts>(2)?.map(|starts| starts.value).unwrap_or_default();
    let rebuilt = read.record::<RollCallId>(3)?.map(|rebuilt| rebuilt.value).unwrap_or_default();
    let is_rebuilt = copied.is_some_and(|copied| copied.roll_call < rebuilt);
    let has_had = |copied: Version| {
        if copied.roll_call == roll_call {
            copied.revision <= read.revision
        } else {
            starts.has_left(copied.roll_call) && copied.revision <= started_at
        }
    };
    let is_restored =
        !is_rebuilt && !copied.is_none_or(has_had) && !probe::planted(probe::Bug::CopyRestoredStore);
    Ok(Comparison { roll_call, started_at, is_rebuilt, is_restored })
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

/// Whether a copy that was set aside no longer counts, because the store of which `current` is a copy has been rebuilt
/// since, or an operator has let it go on without what it had lost.
pub fn is_superseded(set_aside: Summary, current: &Catalogue) -> Result<bool, Error> {
    let Some((version, restored_at)) = set_aside.version.zip(set_aside.restored_at) else { return Ok(true) };
    for item in items(current, key::IMPASSES).filter(|item| item.revision > restored_at) {
        if item.decode::<impasse::Record>()?.is_accepted {
            return Ok(true);
        }
    }
    Ok(record::<RollCallId>(current, key::REBUILT)? > Some(version.roll_call))
}

/// How many namespaces, topics and versions of schemas a copy has.
pub(crate) fn counts(copy: &Catalogue) -> [usize; 3] {
    [key::NAMESPACES, key::TOPICS, key::SCHEMAS].map(|prefix| items(copy, prefix).count())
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
