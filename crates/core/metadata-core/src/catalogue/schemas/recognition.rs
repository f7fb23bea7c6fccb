//! Recognising one schema in many topics, with a few reads for all of them.
//!
//! Each topic is judged by the code that would judge it alone. But every record is read only once, and the topics' own
//! indexes together. A feed's sources have none, which a single read shows.

use std::collections::BTreeMap;
use std::sync::Mutex;

use ledger::Revision;
use records::SchemaVersion;
use records::catalogue::Recognition;

use super::admission::summarize;
use super::index::Index;
use crate::catalogue::{CatalogueStore, Failure};
use crate::kv::{GETS_MAX, Item, Op, Outcome, Store, Txn};
use crate::{Error, key};

/// A topic that had schemas of its own before it shared a feed's is left to its admission, which translates them.
pub async fn recognise(
    store: &impl CatalogueStore,
    asked: &Recognition,
) -> Result<Vec<Option<SchemaVersion>>, Failure> {
    let summary = summarize(store, &asked.namespace, &asked.schema).await?;
    let store = &ReadOnce { store, found: Mutex::default() };
    store.read_indexes(asked).await?;
    let (mut versions, mut by_history) = (Vec::new(), BTreeMap::new());
    for topic in &asked.topics {
        let index = Index::of_topic(store, topic).await?;
        let history = if index.own_count() == 0 { index.history() } else { Vec::new() };
        let key = (index.family.name.clone(), history.clone());
        if !by_history.contains_key(&key) {
            by_history.insert(key.clone(), index.find_among(history, store, &asked.schema, summary).await?);
        }
        versions.push(by_history[&key]);
    }
    Ok(versions)
}

/// A store that remembers what each `Get` has found, until it writes.
struct ReadOnce<'a, S> {
    store: &'a S,
    found: Mutex<BTreeMap<String, Vec<Item>>>,
}

impl<S: Store> ReadOnce<'_, S> {
    async fn read_indexes(&self, asked: &Recognition) -> Result<(), Failure> {
        let mut unread: Vec<_> = asked.topics.iter().map(|topic| key::schema_index(topic)).collect();
        for feed in crate::catalogue::feed_record::read(self, &asked.namespace).await?.0.0 {
            let (prefix, own) = (key::schema_index(records::feed::prefix(&feed)), key::schema_index(&feed));
            // etcd walks all the indexes that there are under the prefix, which for a few topics may cost more than it saves.
            if unread.iter().filter(|key| key.starts_with(&prefix)).count() <= GETS_MAX {
                continue;
            }
            let page = Op::Page { prefix: prefix.clone(), from: prefix.clone(), limit: 2 };
            if self.store.transact(Txn::of([page])).await?.reads[0].iter().all(|item| item.key == own) {
                let absent = unread.extract_if(.., |key| key.starts_with(&prefix) && *key != own);
                self.remember(absent.map(|key| (key, Vec::new())));
            }
        }
        for keys in unread.chunks(GETS_MAX) {
            let outcome = self.store.transact(Txn::of(keys.iter().cloned().map(Op::Get))).await?;
            self.remember(keys.iter().cloned().zip(outcome.reads));
        }
        Ok(())
    }

    fn remember(&self, reads: impl IntoIterator<Item = (String, Vec<Item>)>) {
        self.found.lock().expect("a panic ends the process").extend(reads);
    }
}

impl<S: Store> Store for ReadOnce<'_, S> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let ([Op::Get(key)], []) = (&txn.then[..], &txn.guards[..]) else {
            if txn.writes() {
                self.found.lock().expect("a panic ends the process").clear();
            }
            return self.store.transact(txn).await;
        };
        let known = self.found.lock().expect("a panic ends the process").get(key).cloned();
        if let Some(items) = known {
            return Ok(Outcome {
                revision: Revision::ABSENT,
                term: 0,
                member: 0,
                guards_held: true,
                reads: vec![items],
            });
        }
        let key = key.clone();
        let outcome = self.store.transact(txn).await?;
        self.remember([(key, outcome.reads[0].clone())]);
        Ok(outcome)
    }
}

impl<S: CatalogueStore> CatalogueStore for ReadOnce<'_, S> {
    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.store.compute(work).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledger::{ClusterId, ClusterSettings};
    use records::catalogue::SchemaUse;
    use records::{Compatibility, Reach, Schema};

    use super::*;
    use crate::MemoryStore;
    use crate::catalogue::{feeds, schemas};

    /// It counts the operations.
    struct Counting(MemoryStore, Cell<usize>);

    impl Store for Counting {
        async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
            self.1.update(|count| count + txn.then.len());
            self.0.transact(txn).await
        }
    }

    impl CatalogueStore for Counting {}

    #[tokio::test]
    async fn a_feeds_sources_take_three_reads_and_one_with_earlier_schemas_is_not_recognised() {
        for has_older_topic in [false, true] {
            let settings = ClusterSettings { id: ClusterId(1), shards: 4, replication: Default::default() };
            let store = Counting(MemoryStore::new(settings), Cell::new(0));
            let topics = Vec::from_iter((1000..2000).map(|number| format!("a/b/truck-{number}").into()));
            let schema = Schema {
                kind: 1,
                definition: Default::default(),
                name: String::new(),
                properties: Vec::new(),
            };
            let asked = Recognition { namespace: "a/b".into(), schema, topics };
            let admit = async |topic| {
                schemas::admit(
                    &store,
                    topic,
                    &asked.schema,
                    SchemaUse::Write,
                    Compatibility::Full,
                    Reach::ALL,
                )
                .await
                .unwrap()
            };
            let mut expected = vec![Some(0); asked.topics.len()];
            if has_older_topic {
                admit("a/b/truck-1007").await;
                expected[7] = None;
            }
            feeds::reserve(&store, "a/b/truck-*").await.unwrap();
            admit("a/b/truck-1000").await;

            store.1.set(0);
            assert_eq!(recognise(&store, &asked).await.unwrap(), expected);
            assert!(has_older_topic || store.1.get() == 3, "it took {} reads", store.1.get());
        }
    }
}
