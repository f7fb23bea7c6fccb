//! The catalogue's part in a *clearance*, which deletes all the plain topics of a namespace at once.
//!
//! Its record is a [`Deletion`] under the namespace's [path](clearance_of), whose partitions are the shards. While it stands
//! the namespace admits no attach, nothing in it grows, and no other deletion begins there. So the topics that are listed
//! while it stands are those that it deletes, and they can be forgotten a hundred to a transaction.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use futures_util::future::{try_join, try_join_all};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use ledger::Revision;
use records::intents::{Deletion, IntentId, Start, clearance_of, is_cleared};
use records::quota::Amounts;
use records::{Grants, TopicName};

use super::listing::Pages;
use super::usage::Change;
use super::{CatalogueStore, Failure, deletions, topics};
use crate::key;
use crate::kv::{Item, Op, Store, Txn, revision_of};

/// So many topics that have no other records are forgotten in one change.
const BARE_PER_CHANGE: usize = if cfg!(test) { 3 } else { 116 };
/// So many of the others are forgotten at a time, each by itself.
const OTHERS_AT_ONCE: usize = 128;

/// Records a clearance of a cluster with so many shards, unless one is under way.
pub async fn begin(store: &impl Store, namespace: &str, shards: u32, id: IntentId) -> Result<Start, Failure> {
    let deletion = Deletion { id, partitions: shards, is_decided: false, done: Vec::new() };
    let key = key::clearance(namespace);
    let txn = Txn::of([Op::put(key.clone(), &deletion)]).guarded(key.clone(), Revision::ABSENT);
    let outcome = store.transact(txn.or_else(Op::Get(key))).await?;
    if outcome.guards_held {
        return Ok(Start::Begun(deletion));
    }
    Ok(Start::Preceded(outcome.record(0)?.expect("the guard has found one").value))
}

/// Whether some topic of the namespace has a deletion of its own. An owner holds a topic for one deletion at a time, so a
/// clearance must let those end first.
pub async fn is_preceded(store: &impl Store, namespace: &str) -> Result<bool, Failure> {
    let prefix = key::clearance(namespace);
    let after_its_own = Op::Page { from: format!("{prefix}\0"), prefix, limit: 1 };
    Ok(!store.transact(Txn::of([after_its_own])).await?.reads[0].is_empty())
}

/// Forgets the topics that a clearance has deleted at their owners, and then the clearance. Several brokers may do that at
/// once, and however late.
pub async fn forget(store: &impl CatalogueStore, namespace: &str, id: IntentId) -> Result<(), Failure> {
    let path = &clearance_of(namespace);
    let furnished = Furnished::read(store, namespace).await?;
    let mut pages = Pages::under(key::topic(path));
    let mut next = pages.next(store).await?;
    while let Some(page) = next {
        // This comes after the page, which could otherwise have topics that were made once the clearance had ended.
        if deletions::find(store, path, id).await?.is_none() {
            return Ok(());
        }
        next =
            try_join(forget_page(store, namespace, &page, &furnished), pages.next(store).err_into()).await?.1;
    }
    while let found @ Some(_) = deletions::find(store, path, id).await? {
        store
            .transact(
                Txn::of([Op::Delete(key::clearance(namespace))])
                    .guarded(key::clearance(namespace), revision_of(&found)),
            )
            .await?;
    }
    Ok(())
}

async fn forget_page(
    store: &impl CatalogueStore,
    namespace: &str,
    page: &[Item],
    furnished: &Furnished,
) -> Result<(), Failure> {
    let (mut bare, mut others) = (Vec::new(), Vec::new());
    for item in page {
        if is_cleared(path_of(item)) && item.decode::<u32>()? == 0 {
            if furnished.may_have(path_of(item)) { others.push(item) } else { bare.push(item) }
        }
    }
    let commits = bare.chunks(BARE_PER_CHANGE).map(|items| store.commit(namespace, removal(items)));
    for (items, is_done) in bare.chunks(BARE_PER_CHANGE).zip(try_join_all(commits).await?) {
        // Another broker has forgotten some of them.
        others.extend(items.iter().filter(|_| !is_done));
    }
    let removals: Vec<_> =
        others.into_iter().map(|item| topics::remove_listed(store, path_of(item), item.revision)).collect();
    stream::iter(removals).buffer_unordered(OTHERS_AT_ONCE).try_collect().await
}

fn removal(items: &[&Item]) -> Change {
    let guards = items.iter().map(|item| (item.key.clone(), item.revision)).collect();
    let txn = Txn { guards, ..Txn::of(items.iter().map(|item| Op::Delete(item.key.clone()))) };
    Change { txn, charge: -items.iter().map(|item| Amounts::of_topic(path_of(item), 0)).sum::<Amounts>() }
}

fn path_of(item: &Item) -> &str {
    &item.key[key::TOPICS.len()..]
}

/// The hashes of the paths that have limits, properties, schemas or grants. A topic that is taken for one of them by
/// mistake is only forgotten more slowly.
struct Furnished(BTreeSet<u64>);

impl Furnished {
    async fn read(store: &impl Store, namespace: &str) -> Result<Self, Failure> {
        let mut hashes = BTreeSet::new();
        for key_of in [key::retention, key::notes, key::schema_index] {
            let (kind, mut pages) = (key_of(""), Pages::under(key_of(&clearance_of(namespace))));
            while let Some(page) = pages.next(store).await? {
                hashes.extend(page.iter().map(|item| hash(&item.key[kind.len()..])));
            }
        }
        let grants = store.get::<Grants>(key::grants(namespace)).await?.map(|grants| grants.value);
        for name in grants.unwrap_or_default().topics.keys().filter_map(|name| TopicName::parse(name).ok()) {
            hashes.insert(hash(&name.whole().unwrap_or(name).path()));
        }
        Ok(Self(hashes))
    }

    fn may_have(&self, path: &str) -> bool {
        self.0.contains(&hash(path))
    }
}

fn hash(path: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(path)
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, ClusterSettings};
    use records::Notes;
    use records::catalogue::{Admission, Refusal};

    use super::*;
    use crate::MemoryStore;
    use crate::catalogue::quota;

    const ID: IntentId = IntentId(7);

    async fn keys(store: &MemoryStore, prefix: &str) -> Vec<String> {
        Vec::from_iter(
            store.list(prefix.into()).await.unwrap().iter().map(|it| it.key[prefix.len()..].to_owned()),
        )
    }

    #[tokio::test]
    async fn a_clearance_keeps_all_out_forgets_the_plain_topics_with_their_records_and_spares_later_ones() {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 4,
            replication: Default::default(),
        });
        for (name, partitions) in [("a/b/parts", 2), ("a/b/x-partition-20240101", 0), ("a/bb/t", 0)] {
            topics::create(&store, name, partitions).await.unwrap();
        }
        let kept = (keys(&store, key::TOPICS).await, quota::report(&store, "a/b").await.unwrap().used);
        for number in 0..10 {
            topics::create(&store, &format!("a/b/t{number}"), 0).await.unwrap();
        }
        let note = |notes: &mut Notes| _ = notes.insert("owner".into(), "billing".into());
        topics::update_properties(&store, "a/b/t1", note).await.unwrap();
        topics::update_retention(&store, "a/b/t2", |own| own.deduplication = Some(true)).await.unwrap();

        let now = deletions::now(&store).await.unwrap();
        deletions::begin(&store, "a/b/t0", now, true, IntentId(1)).await.unwrap();
        assert!(matches!(begin(&store, "a/b", 4, ID).await.unwrap(), Start::Begun(_)));
        assert!(is_preceded(&store, "a/b").await.unwrap());
        deletions::call_off(&store, "a/b/t0", IntentId(1)).await.unwrap();
        assert!(!is_preceded(&store, "a/b").await.unwrap());

        let start = deletions::begin(&store, "a/b/t0", now, true, IntentId(2)).await.unwrap();
        assert!(matches!(start, Start::Preceded(Deletion { is_decided: false, .. })));
        for refused in [
            topics::create(&store, "a/b/new", 0).await,
            topics::admit(&store, &Admission::plain("a/b/t3".into())).await.map(drop),
            topics::update_properties(&store, "a/b/t3", note).await,
        ] {
            assert!(matches!(refused, Err(Failure::Refused(Refusal::NotNow(_)))), "{refused:?}");
        }

        forget(&store, "a/b", ID).await.unwrap();
        assert_eq!((keys(&store, key::TOPICS).await, quota::report(&store, "a/b").await.unwrap().used), kept);
        for prefix in [key::notes(""), key::retention(""), key::deletion("")] {
            assert_eq!(keys(&store, &prefix).await, [""; 0], "under {prefix}");
        }
        topics::create(&store, "a/b/t0", 0).await.unwrap();
        forget(&store, "a/b", ID).await.unwrap();
        assert_eq!(topics::partitions(&store, "a/b/t0", false).await.unwrap(), 0);
    }
}
