//! A broker's own copy of every schema, from which it can tell any message's schema while the store is away.
//!
//! A client may ask any broker for the schema that a message names, and some decode with the wrong one if they get no
//! answer. Three rules make the copy right, and complete where it must be:
//!
//! - It is always what the store held at one revision. A topic's numbers depend on its index and on its namespace's feeds
//!   together, so a mixture of two moments could give a number to the wrong schema. A copy that is merely old cannot, since
//!   a number never changes its meaning.
//! - It tells no version that the storage nodes have yet to save. A restore could undo that one and use its number again.
//! - A broker admits no client with a schema until its copy [has caught up](Mirror::has_heard) with that admission. So it
//!   knows every version that it can deliver to that client.
//!
//! See `journal/schemas-without-etcd.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ledger::Revision;
use probe::Bug;
use records::catalogue::{Answer, Question};
use records::{Schema, SchemaVersion};
use smol_str::SmolStr;

use super::{CatalogueStore, schemas};
use crate::feed::Event;
use crate::kv::{Item, Op, Outcome, Store, Txn};
use crate::pages::Pages;
use crate::{Error, encoding, key};

const PREFIXES: [&str; 3] = [key::FEEDS, key::SCHEMA_INDEXES, key::SCHEMAS];

/// The schemas, their indexes and the feeds, as of one revision. The namespaces' quotas bound its size.
#[derive(Debug)]
pub struct Mirror {
    /// `None` stands for a damaged record. It must not pass for a missing one, which would renumber a source's versions.
    records: BTreeMap<Box<str>, Option<Copied>>,
    /// Each content once. A fleet's topics have only a few schemas and histories between them.
    contents: BTreeSet<Arc<[u8]>>,
    position: Revision,
}

#[derive(Debug)]
struct Copied {
    revision: Revision,
    fields: Arc<[u8]>,
    /// A schema's name, which is often its topic's, and is therefore left out of the `fields`.
    name: SmolStr,
}

/// How far the storage nodes have ever been known to have saved the catalogue.
///
/// The present count falls when a node of a new rack joins, or a disk is replaced. But a version that was saved may have
/// been admitted, so messages may name it, and the mirror must go on telling it.
#[derive(Clone, Copy, Debug, Default)]
pub struct EverSaved(Revision);

impl EverSaved {
    /// Takes the present count. A cluster without storage nodes counts everything as saved, which says nothing.
    pub fn note(&mut self, saved: Revision) {
        if saved != Revision(u64::MAX) {
            self.0 = self.0.max(saved);
        }
    }

    /// The revision up to which a mirror may answer.
    pub fn revision(self) -> Revision {
        self.0
    }
}

impl Mirror {
    /// The first and the last prefix of the keys that one watch must cover, so that their writes come in order.
    pub const WATCHED: RangeInclusive<&str> = key::FEEDS..=key::SCHEMAS;

    /// Whether it copies the record with this key.
    pub fn keeps(key: &str) -> bool {
        PREFIXES.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Copies a `store` that answers every read as of the revision `position`.
    pub async fn load(store: &impl Store, position: Revision) -> Result<Self, Error> {
        let mut mirror = Self { records: BTreeMap::new(), contents: BTreeSet::new(), position };
        for prefix in PREFIXES {
            let mut pages = Pages::of_catalogue(prefix);
            while let Some(page) = pages.next(store).await? {
                page.iter().for_each(|item| mirror.put(item));
            }
        }
        Ok(mirror)
    }

    /// Takes all the writes after its position, up to the revision `reached`.
    pub fn advance<'a>(&mut self, reached: Revision, events: impl IntoIterator<Item = &'a Event>) {
        assert!(reached >= self.position, "a mirror follows one history");
        for event in events.into_iter().filter(|event| Self::keeps(event.key())) {
            match event {
                Event::Put(item) => self.put(item),
                Event::Deleted(key) => self.remove(key),
            }
        }
        self.position = reached;
    }

    /// The revision as of which it is a copy.
    pub fn position(&self) -> Revision {
        self.position
    }

    /// Whether it has every write up to this revision.
    pub fn has_heard(&self, revision: Revision) -> bool {
        self.position >= revision || probe::planted(Bug::AdmitBeforeMirrored)
    }

    /// The answer to a question that it may be asked, if it knows that. The catalogue is `saved` up to that revision.
    pub fn answer(&self, question: &Question, saved: Revision) -> Option<Answer> {
        let (topic, version) = match question {
            // Which version is the latest can change, so the store is asked for that while it answers.
            Question::Schema { topic, version: version @ Some(_) }
            | Question::MirroredSchema { topic, version, .. } => (topic, *version),
            _ => return None,
        };
        self.schema(topic, version, saved).map(|(version, schema)| Answer::Schema(version, schema))
    }

    /// One version, or else the latest that it has heard of. It never says that there is none, since it may be behind.
    pub fn schema(
        &self,
        topic: &str,
        version: Option<SchemaVersion>,
        saved: Revision,
    ) -> Option<(SchemaVersion, Schema)> {
        crate::without_waiting(schemas::get(&Reading { mirror: self, saved }, topic, version)).ok()
    }

    fn put(&mut self, item: &Item) {
        self.remove(&item.key);
        let copied = split(item).ok().map(|(fields, name)| {
            let fields = self.contents.get(&fields[..]).cloned().unwrap_or_else(|| fields.into());
            self.contents.insert(Arc::clone(&fields));
            Copied { revision: item.revision, fields, name }
        });
        self.records.insert(item.key.as_str().into(), copied);
    }

    fn remove(&mut self, key: &str) {
        // The two that are left are this record's and the set's.
        if let Some(Some(Copied { fields, .. })) = self.records.remove(key)
            && Arc::strong_count(&fields) == 2
        {
            self.contents.remove(&fields);
        }
    }
}

/// A record's fields without a schema's name, and that name.
fn split(item: &Item) -> Result<(Vec<u8>, SmolStr), Error> {
    if !item.key.starts_with(key::SCHEMAS) {
        return Ok((item.fields()?.to_vec(), SmolStr::default()));
    }
    let mut schema: Schema = item.decode()?;
    let name = std::mem::take(&mut schema.name);
    Ok((encoding::fields(&schema), name.into()))
}

/// A mirror as a store, so that the catalogue's own code numbers the versions.
struct Reading<'a> {
    mirror: &'a Mirror,
    saved: Revision,
}

impl Reading<'_> {
    /// The outer `None` means that it cannot tell.
    fn read(&self, op: &Op) -> Option<Option<Item>> {
        let Op::Get(key) = op else { return None };
        let Some(copied) = self.mirror.records.get(key.as_str()) else {
            return Mirror::keeps(key).then_some(None);
        };
        let Copied { revision, fields, name } = copied.as_ref()?;
        let value = if key.starts_with(key::SCHEMAS) {
            let schema = encoding::decode_fields(fields).ok().filter(|_| *revision <= self.saved)?;
            encoding::encode(key, &Schema { name: name.to_string(), ..schema })
        } else {
            encoding::seal(key, fields)
        };
        Some(Some(Item { key: key.clone(), value, revision: *revision, lease: None }))
    }
}

impl Store for Reading<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let reads: Option<_> = txn.then.iter().map(|op| self.read(op).map(Vec::from_iter)).collect();
        let reads = reads.ok_or_else(|| Error::Unknown("this broker has no copy of that".into()))?;
        Ok(Outcome { revision: self.mirror.position, term: 0, member: 0, guards_held: true, reads })
    }
}

impl CatalogueStore for Reading<'_> {}

#[cfg(test)]
mod tests;
