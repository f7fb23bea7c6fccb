//! The catalogue's part in declaring a feed. `control::changes::feed` has the order of the steps.

use ledger::Revision;
use records::catalogue::Refusal;
use records::feed::{self, Feeds, OlderTopic, OlderTopics};
use records::partitions::check_count;
use records::versions::SchemaIndex;
use records::{TopicPath, namespace_of};

use super::feed_record::{is_declared, read};
use super::schemas::{self, Adoption};
use super::{CatalogueStore, Failure, topics};
use crate::key;
use crate::kv::{Op, Store, Txn};

/// Few enough that one transaction can look at them all.
const FEEDS_MAX: usize = 32;
const OLDER_TOPICS_MAX: usize = 60;

/// The feeds of a namespace that exist.
pub async fn all(store: &impl Store, namespace: &str) -> Result<Vec<TopicPath>, Failure> {
    let Feeds(declared) = read(store, namespace).await?.0;
    let listed = store.transact(Txn::of(declared.iter().map(|feed| Op::Get(key::topic(feed))))).await?.reads;
    Ok(declared
        .into_iter()
        .zip(listed)
        .filter(|(_, found)| !found.is_empty())
        .map(|(feed, _)| feed)
        .collect())
}

/// Enters a feed in its namespace's record, and returns the revision of that. `None` if the feed is listed already.
pub async fn reserve(store: &impl CatalogueStore, new: &str) -> Result<Option<Revision>, Failure> {
    let namespace = namespace_of(new);
    loop {
        let (before, revision) = read(store, namespace).await?;
        if topics::is_listed(store, new).await? {
            let is_topic = || Refusal::Conflict(format!("{new} is a topic; delete it first")).into();
            return is_declared(store, new).await?.then_some(None).ok_or_else(is_topic);
        }
        let keys = before.0.iter().flat_map(|feed| [key::topic(feed), key::schema_index(feed)]);
        let found = store.transact(Txn::of(keys.map(Op::Get))).await?.reads;
        let (mut txn, mut after) =
            (Txn::default().guarded(key::feeds(namespace), revision), Feeds::default());
        for (other, found) in before.0.iter().zip(found.chunks(2)) {
            let (is_listed, has_schemas) = (!found[0].is_empty(), !found[1].is_empty());
            if other != new && !is_listed && !has_schemas {
                txn = txn.guarded(key::schema_index(other), Revision::ABSENT);
                continue;
            }
            if is_listed && feed::overlap(new, other) {
                return Err(Refusal::Conflict(format!(
                    "{new} overlaps the feed {other}; a topic can have only one"
                ))
                .into());
            }
            if !feed::includes(other, new) && feed::includes(new, other) {
                let reason =
                    format!("some topics of {new} still share the schemas of the deleted feed {other}");
                return Err(Refusal::Conflict(
                    reason + "; use that name, or delete those topics, and then its schemas by force",
                )
                .into());
            }
            after.0.push(other.clone());
        }
        if before.0.iter().any(|feed| feed == new) {
            return Ok(Some(revision));
        }
        if after.0.len() >= FEEDS_MAX {
            return Err(Refusal::OverLimit(format!("a namespace has {FEEDS_MAX} feeds at most")).into());
        }
        schemas::check_room(store, new).await?;
        after.0.push(new.into());
        txn.then.push(Op::put(key::feeds(namespace), &after));
        store.transact(schemas::lift_uploads(store, new, txn).await?).await?;
    }
}

/// Adds to a feed's schemas those of some of its sources, from the path `from` on. Returns those that are listed.
pub async fn adopt_schemas(
    store: &impl CatalogueStore,
    feed: &str,
    from: &str,
) -> Result<OlderTopics, Failure> {
    let (prefix, from) = (key::schema_index(feed::prefix(feed)), key::schema_index(from));
    let page = store
        .transact(Txn::of([Op::Page { prefix, from, limit: OLDER_TOPICS_MAX }]))
        .await?
        .reads
        .swap_remove(0);
    let paths = page.iter().map(|index| &index.key[key::SCHEMA_INDEXES.len()..]);
    let next = paths.clone().nth(OLDER_TOPICS_MAX - 1).map(|last| format!("{last}\0").into());
    let sources: Vec<_> = paths.zip(&page).filter(|(path, _)| feed::covers(feed, path)).collect();
    let keys = sources.iter().flat_map(|(path, _)| [key::topic(path), key::deletion(path)]);
    let standing = store.transact(Txn::of(keys.map(Op::Get))).await?;

    let (mut adoption, mut older) = (Adoption::default(), Vec::new());
    for (place, (path, index)) in sources.into_iter().enumerate() {
        if !standing.reads[2 * place + 1].is_empty() {
            return Err(Refusal::NotNow(format!("{path} is being deleted")).into());
        }
        let own: SchemaIndex = index.decode()?;
        if let Some(partitions) = standing.record::<u32>(2 * place)?.filter(|_| own.end() > 0) {
            let translation = adoption.translation(store, path, own).await?;
            older.push(OlderTopic { path: path.into(), partitions: partitions.value, translation });
        }
    }
    Ok((older, next))
}

/// Lists a feed, unless its namespace's feeds have changed since it was `reserved`.
pub async fn list(
    store: &impl CatalogueStore,
    feed: &str,
    shards: u32,
    reserved: Revision,
) -> Result<bool, Failure> {
    check_count(shards)?;
    let (namespace, mut change) = (namespace_of(feed), topics::write(feed, None, shards));
    change.txn.then.push(Op::put(key::feeds(namespace), &read(store, namespace).await?.0));
    change.txn = change.txn.guarded(key::feeds(namespace), reserved);
    store.commit(namespace, change).await
}
