//! Writing many records into a store that nobody else uses, as a rebuild and a restore do.

use futures_util::{TryStreamExt, stream};
use ledger::Revision;
use ledger::catalogue_copy::Catalogue;

use crate::kv::{Item, Op, Store, Txn};
use crate::{Error, copy, key, starts};

/// Within etcd's limits for one transaction.
const OPS_MAX: usize = 120;
const BYTES_MAX: usize = 768 << 10;
const WRITES_AT_ONCE: usize = 16;

/// Each write applies only while some keys are at the revisions of the filler's claim.
pub(crate) struct Filling<'a, S, E> {
    store: &'a S,
    guards: Txn,
    overtaken: fn() -> E,
}

impl<'a, S: Store, E: From<Error>> Filling<'a, S, E> {
    pub fn new<const N: usize>(store: &'a S, guards: [(&str, Revision); N], overtaken: fn() -> E) -> Self {
        let guards = guards.map(|(key, revision)| (key.into(), revision)).into();
        Self::under(store, Txn { guards, ..Txn::default() }, overtaken)
    }

    /// Each write has the guards of this transaction.
    pub fn under(store: &'a S, guards: Txn, overtaken: fn() -> E) -> Self {
        Self { store, guards, overtaken }
    }

    pub async fn clear(&self, is_stale: impl Fn(&str) -> bool) -> Result<(), E> {
        let found = self.store.list(key::ROOT.into()).await?;
        let stale = found.into_iter().filter(|item| is_stale(&item.key));
        self.write(stale.map(|item| vec![Op::Delete(item.key)])).await
    }

    /// Limits that were suspended in the copy stay so.
    pub async fn write_catalogue(&self, catalogue: &Catalogue, suspends_all_limits: bool) -> Result<(), E> {
        let restored =
            copy::items(catalogue, key::RESTORED).next().map(|item| item.versioned()).transpose()?;
        let suspended_up_to =
            if suspends_all_limits { Revision(u64::MAX) } else { starts::restored_at(restored) };
        // Only limits that are written after the mark of a restore hold.
        if suspended_up_to != Revision::ABSENT {
            self.write(records(catalogue, |item| item.revision <= suspended_up_to)).await?;
            self.write([starts::restored(None).into()]).await?;
        }
        self.write(records(catalogue, |item| item.revision > suspended_up_to)).await
    }

    /// Each group stays in one transaction. They apply in any order.
    pub async fn write(&self, groups: impl IntoIterator<Item = Vec<Op>>) -> Result<(), E> {
        let txns = batches(groups).map(|txn| Ok(Txn { then: txn.then, ..self.guards.clone() }));
        let apply =
            async |txn| self.store.transact(txn).await?.guards_held.then_some(()).ok_or_else(self.overtaken);
        stream::iter(txns).try_for_each_concurrent(WRITES_AT_ONCE, apply).await
    }
}

/// As few transactions as etcd allows, each with whole groups.
pub(crate) fn batches(groups: impl IntoIterator<Item = Vec<Op>>) -> impl Iterator<Item = Txn> {
    let mut groups = groups.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut txn = Txn::of(groups.next()?);
        while let Some(group) =
            groups.next_if(|group| txn.then.len() + group.len() <= OPS_MAX && txn.bytes() < BYTES_MAX)
        {
            txn.then.extend(group);
        }
        Some(txn)
    })
}

/// A retention is written together with its checksum.
fn records(catalogue: &Catalogue, is_wanted: impl Fn(&Item) -> bool) -> impl Iterator<Item = Vec<Op>> {
    let kinds = key::CATALOGUE.iter().filter(|&&prefix| prefix != key::RETENTION_CHECKSUMS);
    kinds.flat_map(|prefix| copy::items(catalogue, prefix)).filter(is_wanted).map(|item| {
        let checksum = item.key.starts_with(key::RETENTION).then(|| key::checksum(&item.key));
        let checksum = checksum.and_then(|key| Some((catalogue.get(&key)?.value.as_ref()?.to_vec(), key)));
        let records = [(item.value, item.key)].into_iter().chain(checksum);
        records.map(|(value, key)| Op::Put { key, value, lease: None }).collect()
    })
}
