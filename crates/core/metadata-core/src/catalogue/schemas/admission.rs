//! Whether a client may use a schema, and what is stored for that.
//!
//! A schema becomes a whole feed's only if its client has its right on all of that feed.

use records::catalogue::{Refusal, SchemaUse};
use records::versions::{Aside, Summary, check_size, unfit};
use records::{Compatibility, Reach, Schema, SchemaVersion, compatibility};

use super::index::Index;
use super::kept::{Kept, change_of};
use crate::catalogue::usage::Change;
use crate::catalogue::{CatalogueStore, Failure};
use crate::key;
use crate::kv::Op;

/// A schema this small is recognised without waiting for a worker. After a takeover, every attach brings one.
const SMALL_BYTES_MAX: usize = 4 << 10;

/// A schema that is brought to a topic.
struct Offer<'a> {
    schema: &'a Schema,
    summary: Summary,
    index: Index,
    /// The version that it is already, though perhaps only for other sources.
    found: Option<SchemaVersion>,
    /// The version that it was in a deleted topic.
    former: Option<SchemaVersion>,
}

impl<'a> Offer<'a> {
    async fn new(store: &impl CatalogueStore, topic: &str, schema: &'a Schema) -> Result<Self, Failure> {
        let (summary, index) =
            (summarize(store, topic, schema).await?, Index::for_adding(store, topic).await?);
        let former = index.find_among(index.standing(Some(Aside::Former)), store, schema, summary).await?;
        Ok(Self { found: index.find(store, schema, summary).await?, former, schema, summary, index })
    }

    /// The inner error says why the topic cannot take it.
    async fn check(
        &self,
        store: &impl CatalogueStore,
        usage: SchemaUse,
        rule: Compatibility,
    ) -> Result<Result<(), String>, Failure> {
        let Self { schema, index, found, .. } = self;
        let (own, shared) = (index.own_history(), index.standing(None));
        if found.is_some_and(|version| own.contains(&version) || shared.contains(&version)) {
            return Ok(Ok(()));
        }
        let new = (*schema).clone();
        if let Err(reason) = store.compute(move || compatibility::check_alone(&new)).await {
            return Ok(Err(reason));
        }
        let verdict = index.check(&own, store, schema, rule).await?;
        let adopted = index.standing(Some(Aside::Adopted));
        let reads_a_source = usage == SchemaUse::Read && index.source().is_some();
        if verdict.is_err()
            || found.is_some_and(|version| adopted.contains(&version))
            || (reads_a_source && !own.is_empty())
        {
            return Ok(verdict);
        }
        // The last one to be adopted is no more the feed's latest than the source's own is.
        let follows_its_own =
            shared.is_empty() && !own.is_empty() && compatibility::versions_to_check(rule) <= 1;
        let of_feed = if reads_a_source || follows_its_own { shared } else { [adopted, shared].concat() };
        index.check(&of_feed, store, schema, rule).await
    }

    /// Whether the client may set a rule for all who share the family.
    fn may_share(&self, reach: Reach) -> bool {
        self.index.own.is_none() || reach.spans(&self.index.family.name)
    }

    /// A reader's schema is stored only where there is none, or where it is one that guests already write.
    fn is_first(&self, reach: Reach) -> bool {
        let Self { index, found, .. } = self;
        self.may_share(reach) && !index.is_typed() && (found.is_some() || index.of_family().is_empty())
    }

    /// The change that makes it the topic's latest, and its version then.
    fn enter(&self, topic: &str, reach: Reach) -> Result<(Change, SchemaVersion), Refusal> {
        let Self { schema, summary, index, found, former } = self;
        let (mut family, mut change, start) =
            (index.family.index.clone(), change_of([]), index.family_start());
        let (may_share, source, history) = (self.may_share(reach), index.source(), index.history());
        let in_family = match found.or(*former) {
            Some(version) if found.is_some() && (source.is_some() || !may_share) => version - start,
            Some(version) if may_share && history.last() < Some(&version) => {
                family.aside.remove(&(version - start));
                version - start
            }
            _ => {
                let version = family.add(topic, *summary, (!may_share).then_some(Aside::Guest))?;
                change.txn.then.push(Op::put(key::schema(&index.family.name, version), *schema));
                version
            }
        };
        if let Some(source) =
            source.filter(|_| family.aside.contains_key(&in_family) || !index.own_history().is_empty())
        {
            let mut own = source.index.clone();
            let earlier = history.iter().filter_map(|version| version.checked_sub(start));
            let with_summary = |version| Some((version, family.versions.0[version as usize]?));
            own.brought = earlier.chain([in_family]).filter_map(with_summary).collect();
            change = source.replace(own, change);
        }
        if !records::feed::is_feed(&index.family.name) {
            // Only a feed needs that count, and an earlier build cannot read an index that has one.
            family.tracked = 0;
        }
        if family != index.family.index {
            change = index.family.replace(family, change);
        }
        Ok((change, in_family + start))
    }
}

/// Whether a producer could bring this schema now.
pub async fn is_compatible(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
    rule: Compatibility,
) -> Result<bool, Failure> {
    Ok(Offer::new(store, topic, schema).await?.check(store, SchemaUse::Write, rule).await?.is_ok())
}

/// Refuses a client whose schema [`admit`] would store.
pub async fn check_nothing_is_added(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
    usage: SchemaUse,
    reach: Reach,
) -> Result<(), Failure> {
    let offer = Offer::new(store, topic, schema).await?;
    let is_new = offer.found.is_none() && (usage == SchemaUse::Write || offer.is_first(reach));
    let reason = "its namespace lets only administrators add a schema (isAllowAutoUpdateSchema)";
    if is_new { Err(unfit(topic, reason.into()).into()) } else { Ok(()) }
}

/// The version under which a client may use this schema. It is added if it is new and allowed. A reader names no version,
/// and gets the latest if its own is not stored.
pub async fn admit(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
    usage: SchemaUse,
    rule: Compatibility,
    reach: Reach,
) -> Result<SchemaVersion, Failure> {
    Kept::part_from_namesake(store, topic).await?;
    loop {
        let offer = Offer::new(store, topic, schema).await?;
        let history = offer.index.history();
        let settles_a_doubt = usage == SchemaUse::Write
            && offer.index.is_latest_in_doubt()
            && offer.found >= Some(offer.index.family_start());
        if let Some(version) = offer.found.filter(|version| history.contains(version) && !settles_a_doubt) {
            return Ok(version);
        }
        offer.check(store, usage, rule).await?.map_err(|reason| unfit(topic, reason))?;
        if usage == SchemaUse::Read && !offer.is_first(reach) {
            return Ok(history.last().copied().unwrap_or_default());
        }
        let (change, version) = offer.enter(topic, reach)?;
        if offer.index.commit(store, change).await? {
            return Ok(version);
        }
    }
}

pub async fn summarize(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
) -> Result<Summary, Refusal> {
    check_size(topic, schema)?;
    let bytes = schema.bytes();
    let digest = if bytes <= SMALL_BYTES_MAX {
        compatibility::digest(schema)
    } else {
        let schema = schema.clone();
        store.compute(move || compatibility::digest(&schema)).await
    };
    Ok(Summary { digest, bytes: bytes as u32 })
}
