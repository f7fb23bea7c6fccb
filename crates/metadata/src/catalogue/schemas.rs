//! A topic's schemas. Messages name theirs by version, so a version never changes its meaning.

use ledger::Revision;
use ledger::catalogue::{Compatibility, Refusal, Schema, SchemaUse, SchemaVersion};

pub use super::compatibility::halves;
use super::compatibility::{RETIRED, is_retired};
use super::{Failure, compatibility, topics};
use crate::key;
use crate::kv::{Item, Op, Store, Txn};

/// Few enough that one transaction can delete them all.
const VERSIONS_MAX: usize = 120;
const BYTES_MAX: usize = 256 << 10;

/// The versions that have not been retired, in order.
pub async fn versions(store: &impl Store, topic: &str) -> Result<Vec<(SchemaVersion, Schema)>, Failure> {
    Ok((0..).zip(history(store, topic).await?).filter(|(_, schema)| !is_retired(schema)).collect())
}

/// Every version, in order. The retired ones come first.
async fn history(store: &impl Store, topic: &str) -> Result<Vec<Schema>, Failure> {
    let items = store.list(key::schemas_of(family(topic))).await?;
    Ok(items.iter().map(Item::decode).collect::<Result<_, _>>()?)
}

/// One version, or else the latest.
pub async fn get(
    store: &impl Store,
    topic: &str,
    version: Option<SchemaVersion>,
) -> Result<(SchemaVersion, Schema), Failure> {
    let found = match version {
        Some(version) => {
            store.get(key::schema(family(topic), version)).await?.map(|record| (version, record.value))
        }
        None => (0..).zip(history(store, topic).await?).last(),
    };
    let found = found.filter(|(_, schema)| !is_retired(schema));
    Ok(found.ok_or_else(|| Refusal::NotFound(format!("the topic {topic} has no such schema")))?)
}

/// The version that is this schema.
pub async fn version_of(store: &impl Store, topic: &str, schema: &Schema) -> Result<SchemaVersion, Failure> {
    let found = history(store, topic).await?.iter().rposition(|known| compatibility::is_same(known, schema));
    Ok(found.ok_or_else(|| Refusal::NotFound(format!("the topic {topic} has no such schema")))?
        as SchemaVersion)
}

/// Whether a producer could bring this schema now.
pub async fn is_compatible(
    store: &impl Store,
    topic: &str,
    schema: &Schema,
    rule: Compatibility,
) -> Result<bool, Failure> {
    let history = history(store, topic).await?;
    let is_known = history.iter().any(|known| compatibility::is_same(known, schema));
    Ok(is_known || compatibility::check(schema, &history, rule).is_ok())
}

/// Forgets what every version was, but not its number. Messages that name one can no longer be decoded by it.
pub async fn retire(store: &impl Store, topic: &str) -> Result<(), Failure> {
    let blank =
        Schema { kind: RETIRED, definition: Default::default(), name: String::new(), properties: Vec::new() };
    loop {
        let items = store.list(key::schemas_of(family(topic))).await?;
        let Some(last) = items.last() else { return Ok(()) };
        let txn = Txn::of(items.iter().map(|item| Op::put(item.key.clone(), &blank)));
        if store.transact(txn.guarded(last.key.clone(), last.revision)).await?.guards_held {
            return Ok(());
        }
    }
}

/// Forgets every version. The numbers will be given out again, so no message should still name one.
pub async fn remove(store: &impl Store, topic: &str) -> Result<(), Failure> {
    let keys = store.list(key::schemas_of(family(topic))).await?.into_iter().map(|item| item.key);
    Ok(store.transact(Txn::of(keys.map(Op::Delete))).await.map(drop)?)
}

/// The version under which a client may use this schema. It is added if it is new and allowed.
pub async fn admit(
    store: &impl Store,
    topic: &str,
    schema: &Schema,
    usage: SchemaUse,
    rule: Compatibility,
) -> Result<SchemaVersion, Failure> {
    let refuse =
        |reason: String| Refusal::IncompatibleSchema(format!("{topic} cannot take this schema: {reason}"));
    let properties: usize = schema.properties.iter().map(|(key, value)| key.len() + value.len() + 2).sum();
    if schema.definition.len() + schema.name.len() + properties > BYTES_MAX {
        return Err(refuse(format!("it is larger than {BYTES_MAX} bytes")).into());
    }
    loop {
        let history = history(store, topic).await?;
        if let Some(version) = history.iter().rposition(|known| compatibility::is_same(known, schema)) {
            return Ok(version as SchemaVersion);
        }
        compatibility::check(schema, &history, rule).map_err(refuse)?;
        let next = history.len() as SchemaVersion;
        if usage == SchemaUse::Read && history.last().is_some_and(|last| !is_retired(last)) {
            return Ok(next - 1);
        }
        if history.len() >= VERSIONS_MAX {
            return Err(refuse(format!("it has {VERSIONS_MAX} versions already")).into());
        }
        // The second guard notices a deletion of the topic, which would leave a gap before this version.
        let mut txn = Txn::of([Op::put(key::schema(family(topic), next), schema)])
            .guarded(key::schema(family(topic), next), Revision::ABSENT);
        if let Some(last) = next.checked_sub(1).map(|last| key::schema(family(topic), last)) {
            let Some(record) = store
                .get::<Schema>(last.clone())
                .await?
                .filter(|record| Some(&record.value) == history.last())
            else {
                continue;
            };
            txn = txn.guarded(last, record.revision);
        }
        if store.transact(txn).await?.guards_held {
            return Ok(next);
        }
    }
}

/// The name under which a topic's schemas are kept.
fn family(topic: &str) -> &str {
    topics::partition_of(topic).map_or(topic, |(parent, _)| parent)
}
