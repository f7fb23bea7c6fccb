//! Which topics exist. A name is either a plain topic's or a partitioned one's, never both, and a
//! partition has no record of its own. Nor does one come into being by being used, or a deleted topic's clients
//! would bring it back in pieces.

use ledger::{Revision, Versioned};
use records::catalogue::{Admission, Refusal};
use records::intents::IntentId;
use records::kafka_settings::Changes;
use records::partitions::{check_count, partition_of};
use records::quota::Amounts;
use records::{AutoCreation, Notes, Policies, Retention, bytes_of, namespace_of};

use super::growths::being_deleted;
use super::quota::NOTES_BYTES_MAX;
use super::schemas::{Kept, may_name_partition};
use super::usage::Change;
use super::{CatalogueStore, Failure, deletions, growths, quota};
use crate::kv::{Op, Store, Txn, revision_of};
use crate::{key, limits};
use records::LimitKinds;

/// More versions than this are deleted ahead of their topic's other records, or the transaction would be too long for etcd.
const SCHEMAS_WITH_TOPIC_MAX: usize = 100;

/// All that the catalogue says about one name.
struct Standing {
    policies: Policies,
    /// The number of partitions, if the topic exists. Zero is not partitioned.
    record: Option<Versioned<u32>>,
    has_deletion: bool,
}

impl Standing {
    async fn of(store: &impl Store, topic: &str) -> Result<Self, Failure> {
        let namespace = namespace_of(topic);
        let keys =
            [key::namespace(namespace), key::topic(topic), key::deletion(topic), key::clearance(namespace)];
        let read = store.transact(Txn::of(keys.map(Op::Get))).await?;
        Ok(Self {
            policies: read.record(0)?.map(|record| record.value).unwrap_or_default(),
            record: read.record(1)?,
            has_deletion: read.reads[2..].iter().any(|found| !found.is_empty()),
        })
    }

    /// The same, for a request that has to wait while a deletion is under way.
    async fn settled(store: &impl Store, topic: &str) -> Result<Self, Failure> {
        let standing = Self::of(store, topic).await?;
        if standing.has_deletion { Err(being_deleted(topic)) } else { Ok(standing) }
    }

    fn count(&self) -> Option<u32> {
        self.record.as_ref().map(|record| record.value)
    }
}

/// Writes a topic's number of partitions in place of `before`, if that still stands and no deletion is under way.
pub(super) fn write(topic: &str, before: Option<Versioned<u32>>, partitions: u32) -> Change {
    // Brokers follow the second copy, so that clients can find partitions while the store does not answer.
    let keys = [Some(key::topic(topic)), (partitions > 0).then(|| key::partitioned(topic))];
    let puts = keys.into_iter().flatten().map(|key| Op::put(key, &partitions));
    let txn = Txn::of(puts)
        .guarded(key::topic(topic), revision_of(&before))
        .guarded(key::deletion(topic), Revision::ABSENT);
    let charge = Amounts::of_topic(topic, partitions) - cost_of(topic, &before);
    Change { txn, charge }
}

fn cost_of_properties(topic: &str, properties: &Notes) -> Amounts {
    Amounts::of_policy(topic) + Amounts { policy_bytes: bytes_of(properties) as i64, ..Amounts::default() }
}

fn cost_of(topic: &str, record: &Option<Versioned<u32>>) -> Amounts {
    record.as_ref().map(|record| Amounts::of_topic(topic, record.value)).unwrap_or_default()
}

/// Returns false if the caller must look again, since the name may be taken.
async fn try_create(store: &impl CatalogueStore, topic: &str, partitions: u32) -> Result<bool, Failure> {
    store.commit(namespace_of(topic), creation(store, topic, partitions).await?).await
}

async fn creation(store: &impl Store, topic: &str, partitions: u32) -> Result<Change, Failure> {
    if records::feed::is_feed(topic) {
        return Err(Refusal::Conflict(format!("only a feed's name may end in *, as {topic} does")).into());
    }
    let mut change = write(topic, None, partitions);
    if partition_of(topic).is_some() && !may_name_partition(topic) {
        change.txn = Kept::read(store, topic).await?.keep_apart(change.txn);
    }
    Ok(change)
}

/// Whether the name is taken. It fails while a deletion is under way.
pub(super) async fn is_listed(store: &impl Store, topic: &str) -> Result<bool, Failure> {
    Ok(Standing::settled(store, topic).await?.record.is_some())
}

/// Whether a topic of this name can come into being by being used.
fn may_appear(topic: &str) -> bool {
    !may_name_partition(topic)
        && !records::feed::is_feed(topic)
        && records::feed::of_partition(topic).is_none()
}

/// Creates a topic, which with zero partitions is a plain one.
pub async fn create(store: &impl CatalogueStore, topic: &str, partitions: u32) -> Result<(), Failure> {
    create_with(store, topic, partitions, &Notes::new(), Retention::default()).await
}

/// Creates a topic together with its properties and its own limits, which count against the quota.
pub async fn create_with(
    store: &impl CatalogueStore,
    topic: &str,
    partitions: u32,
    properties: &Notes,
    retention: Retention,
) -> Result<(), Failure> {
    check_count(partitions)?;
    check_size(properties)?;
    while Standing::settled(store, topic).await?.record.is_none() {
        let mut change = creation(store, topic, partitions).await?;
        if !properties.is_empty() {
            change.txn.then.push(Op::put(key::notes(topic), properties));
            change.charge = change.charge + cost_of_properties(topic, properties);
        }
        if retention != Retention::default() {
            let before = store.get(key::retention(topic)).await?;
            change =
                change.and(limits_change(store, topic, before.as_ref(), &retention, LimitKinds::NONE).await?);
        }
        if store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
    Err(Refusal::Conflict(format!("the topic {topic} already exists")).into())
}

/// A topic's properties.
pub async fn properties(store: &impl Store, topic: &str) -> Result<Notes, Failure> {
    Ok(store.get(key::notes(topic)).await?.map(|record| record.value).unwrap_or_default())
}

/// Changes the properties of a topic that exists. They count against the quota.
pub async fn update_properties(
    store: &impl CatalogueStore,
    topic: &str,
    change: impl Fn(&mut Notes),
) -> Result<(), Failure> {
    loop {
        let read = store.transact(Txn::of([key::topic(topic), key::notes(topic)].map(Op::Get))).await?;
        let record = read.record::<u32>(0)?.ok_or_else(|| missing(topic))?;
        let noted = read.record::<Notes>(1)?;
        let before = noted.as_ref().map(|noted| noted.value.clone()).unwrap_or_default();
        let mut after = before.clone();
        change(&mut after);
        if after == before {
            return Ok(());
        }
        let change = properties_change(topic, record.revision, &noted, &after)?;
        if store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
}

fn check_size(properties: &Notes) -> Result<(), Refusal> {
    let too_large = || Refusal::OverLimit(format!("a topic's properties may have {NOTES_BYTES_MAX} bytes"));
    (bytes_of(properties) <= NOTES_BYTES_MAX).then_some(()).ok_or_else(too_large)
}

/// Replaces the properties of the topic whose record has this revision.
fn properties_change(
    topic: &str,
    revision: Revision,
    before: &Option<Versioned<Notes>>,
    after: &Notes,
) -> Result<Change, Refusal> {
    check_size(after)?;
    let cost = |all: &Notes| if all.is_empty() { Amounts::default() } else { cost_of_properties(topic, all) };
    let write =
        if after.is_empty() { Op::Delete(key::notes(topic)) } else { Op::put(key::notes(topic), after) };
    let txn =
        Txn::of([write]).guarded(key::topic(topic), revision).guarded(key::notes(topic), revision_of(before));
    Ok(Change { txn, charge: cost(after) - before.as_ref().map(|it| cost(&it.value)).unwrap_or_default() })
}

/// Replaces a topic's own limits. The `untouched` ones stay unconfirmed, if they are.
async fn limits_change(
    store: &impl Store,
    topic: &str,
    before: Option<&Versioned<Retention>>,
    after: &Retention,
    untouched: LimitKinds,
) -> Result<Change, Failure> {
    let charge = if before.is_none() { Amounts::of_policy(topic) } else { Amounts::default() };
    Ok(Change { txn: limits::replace(store, topic, before, after, untouched).await?, charge })
}

/// Changes a topic's settings in Kafka's words. Its properties and its limits change together or not at all.
pub async fn update_kafka_settings(
    store: &impl CatalogueStore,
    topic: &str,
    changes: &Changes,
) -> Result<(), Failure> {
    loop {
        let keys = [key::topic(topic), key::notes(topic), key::retention(topic)];
        let read = store.transact(Txn::of(keys.map(Op::Get))).await?;
        let record = read.record::<u32>(0)?.ok_or_else(|| missing(topic))?;
        let (noted, before) = (read.record::<Notes>(1)?, read.record::<Retention>(2)?);
        let mut properties = noted.as_ref().map(|noted| noted.value.clone()).unwrap_or_default();
        let untouched = LimitKinds::untouched_by(|probe| changes.apply(&mut properties.clone(), probe));
        let earlier = before.as_ref().map(|before| before.value).unwrap_or_default();
        let mut retention = earlier;
        changes.apply(&mut properties, &mut retention);
        let mut change = properties_change(topic, record.revision, &noted, &properties)?;
        // A limit that is set to the value which it had is thereby confirmed.
        if retention != earlier || (before.is_some() && untouched != LimitKinds::ALL) {
            change = change.and(limits_change(store, topic, before.as_ref(), &retention, untouched).await?);
        } else {
            change.txn = change.txn.guarded(key::retention(topic), revision_of(&before));
        }
        if store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
}

/// How many partitions a topic has, or would have if a client that `may_create` it went on to use it.
pub async fn partitions(store: &impl CatalogueStore, topic: &str, may_create: bool) -> Result<u32, Failure> {
    loop {
        let standing = Standing::of(store, topic).await?;
        if let Some(count) = standing.count() {
            return Ok(count);
        }
        let AutoCreation { is_allowed: auto_create, partitions: auto_partitions } =
            standing.policies.auto_creation();
        let may_create = may_create && auto_create && may_appear(topic);
        if may_create && auto_partitions == 0 {
            return Ok(0);
        }
        if let Some((parent, index)) = partition_of(topic)
            && Standing::of(store, parent).await?.count().is_some_and(|count| index < count)
        {
            return Ok(0);
        }
        if !may_create {
            return Err(missing(topic));
        }
        if standing.has_deletion {
            return Err(being_deleted(topic));
        }
        try_create(store, topic, auto_partitions).await?;
    }
}

/// Checks that clients may attach to a topic, and lists it if it is new. Returns the policies in force.
/// Also says whether it is a partition.
pub async fn admit(store: &impl CatalogueStore, admission: &Admission) -> Result<(Policies, bool), Failure> {
    let Admission { topic, may_create, .. } = admission;
    if let Some((parent, index)) = partition_of(topic)
        && let Standing { record: Some(count), policies, .. } = Standing::settled(store, parent).await?
        && index < count.value
    {
        if admission.is_new && records::feed::is_feed(parent) {
            super::feed_record::check_lookalike(store, parent, count.value).await?;
        }
        return Ok((policies, true));
    }
    loop {
        let standing = Standing::settled(store, topic).await?;
        let rule = standing.policies.auto_creation();
        let exists = match standing.count() {
            Some(0) => true,
            Some(count) => {
                let message = format!(
                    "{topic} has {count} partitions; use them, as stock clients do once they are recreated"
                );
                return Err(Refusal::Conflict(message).into());
            }
            // A broker without the store may have called it plain, but the namespace decides what it becomes.
            None if *may_create && rule.is_allowed && may_appear(topic) => {
                try_create(store, topic, rule.partitions).await? && rule.partitions == 0
            }
            None => return Err(missing(topic)),
        };
        if exists {
            return Ok((standing.policies, false));
        }
    }
}

/// Checks that a partitioned topic could [`grow`] now, for a caller that has work to do first.
pub async fn check_growth(store: &impl Store, topic: &str, partitions: u32) -> Result<(), Failure> {
    if records::feed::is_feed(topic) && super::feed_record::is_count_of_feeds(store, partitions).await? {
        let reason =
            format!("with {partitions} partitions, {topic} would be taken for a feed; choose another number");
        return Err(Refusal::Conflict(reason).into());
    }
    let before = Standing::of(store, topic).await?.record;
    let namespace = namespace_of(topic);
    let quota::Report { quota, used } = quota::report(store, namespace).await?;
    Ok(quota.check(namespace, used, Amounts::of_topic(topic, partitions) - cost_of(topic, &before))?)
}

/// Raises a partitioned topic's count. If that is part of a `growth` which is no longer recorded, it does nothing.
pub async fn grow(
    store: &impl CatalogueStore,
    topic: &str,
    partitions: u32,
    growth: Option<IntentId>,
) -> Result<(), Failure> {
    check_count(partitions)?;
    loop {
        let record = Standing::settled(store, topic).await?.record;
        // It goes with its topic, so if it is still there, the record that was just read is that topic's.
        if let Some(id) = growth
            && growths::find(store, topic).await?.is_none_or(|found| found.value.id != id)
        {
            return Ok(());
        }
        let before = record.filter(|record| record.value > 0).ok_or_else(|| missing(topic))?;
        if partitions < before.value {
            return Err(Refusal::Conflict(format!(
                "{topic} has {} partitions, and cannot lose any",
                before.value
            ))
            .into());
        }
        let is_more = partitions > before.value;
        let mut change = write(topic, Some(before.clone()), partitions);
        if is_more {
            let mut earlier = properties(store, &growths_of(topic)).await?;
            earlier.insert(before.value.to_string(), partitions.to_string());
            change.txn.then.push(Op::put(key::notes(&growths_of(topic)), &earlier));
            change.txn.then.push(limits::announcement(store).await?);
        }
        if store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
}

/// The scope of the notes that say from which numbers of partitions a topic has grown, and to which. No tenant's begins so.
fn growths_of(topic: &str) -> String {
    format!("/growths/{topic}")
}

/// The numbers of partitions that a topic has had before its present one, in order.
pub async fn earlier_partitions(store: &impl Store, topic: &str) -> Result<Vec<u32>, Failure> {
    let growths = properties(store, &growths_of(topic)).await?;
    let mut counts: Vec<u32> = growths.keys().filter_map(|count| count.parse().ok()).collect();
    counts.sort_unstable();
    Ok(counts)
}

/// Whether a topic or its namespace has asked for Pulsar's deduplication.
pub async fn is_deduplicated(store: &impl Store, topic: &str) -> Result<bool, Failure> {
    let keys = [key::retention(topic), key::namespace(namespace_of(topic))];
    let read = store.transact(Txn::of(keys.map(Op::Get))).await?;
    let own = read.record::<Retention>(0)?.and_then(|own| own.value.deduplication);
    let inherited = read.record::<Policies>(1)?.and_then(|policies| policies.value.deduplication);
    Ok(own.or(inherited) == Some(true))
}

/// Changes the limits that a whole topic has of its own. Their record counts against the quota.
pub async fn update_retention(
    store: &impl CatalogueStore,
    topic: &str,
    change: impl Fn(&mut Retention),
) -> Result<(), Failure> {
    loop {
        let read = store.transact(Txn::of([key::topic(topic), key::retention(topic)].map(Op::Get))).await?;
        let record = read.record::<u32>(0)?.ok_or_else(|| missing(topic))?;
        let before = read.record::<Retention>(1)?;
        let mut retention = before.as_ref().map(|before| before.value).unwrap_or_default();
        change(&mut retention);
        let mut change =
            limits_change(store, topic, before.as_ref(), &retention, LimitKinds::untouched_by(&change))
                .await?;
        change.txn = change.txn.guarded(key::topic(topic), record.revision);
        if store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
}

/// Forgets a topic, its properties and its limits, and refunds them. Its schemas are set aside. Its owners must have deleted its
/// messages. If that ends a `deletion` which is no longer recorded, it does nothing.
pub async fn remove(
    store: &impl CatalogueStore,
    topic: &str,
    deletion: Option<IntentId>,
) -> Result<(), Failure> {
    remove_if(store, topic, deletion, None).await
}

/// The same for a topic whose record was written at this revision. Any other of that name stays.
pub(super) async fn remove_listed(
    store: &impl CatalogueStore,
    topic: &str,
    listed_at: Revision,
) -> Result<(), Failure> {
    remove_if(store, topic, None, Some(listed_at)).await
}

async fn remove_if(
    store: &impl CatalogueStore,
    topic: &str,
    deletion: Option<IntentId>,
    listed_at: Option<Revision>,
) -> Result<(), Failure> {
    loop {
        let intent = match deletion {
            Some(id) => deletions::find(store, topic, id).await?,
            None => None,
        };
        if deletion.is_some() && intent.is_none() {
            return Ok(());
        }
        let keys = [key::topic(topic), key::retention(topic), key::notes(topic)];
        let read = store.transact(Txn::of(keys.map(Op::Get))).await?;
        let record = read.record::<u32>(0)?;
        if listed_at.is_some_and(|revision| revision != revision_of(&record)) {
            return Ok(());
        }
        super::grants::forget(store, topic).await?;
        let retention = revision_of(&read.record::<Retention>(1)?);
        let Change { mut txn, mut charge } = Kept::read(store, topic).await?.at_deletion(store).await?;
        txn = txn
            .guarded(key::deletion(topic), revision_of(&intent))
            .guarded(key::topic(topic), revision_of(&record));
        if txn.then.len() > SCHEMAS_WITH_TOPIC_MAX {
            store.commit(namespace_of(topic), Change { txn, charge }).await?;
            continue;
        }
        txn.then.extend([key::topic(topic), key::partitioned(topic), key::retention(topic)].map(Op::Delete));
        txn = txn.guarded(key::retention(topic), retention);
        txn.then.extend([key::deletion(topic), key::growth(topic), key::growing(topic)].map(Op::Delete));
        txn.then.push(Op::Delete(key::notes(&growths_of(topic))));
        charge = charge - cost_of(topic, &record);
        if retention != Revision::ABSENT {
            charge = charge - Amounts::of_policy(topic);
            txn.then.extend(limits::forget(store, topic).await?);
        }
        let properties = read.record::<Notes>(2)?;
        txn = txn.guarded(key::notes(topic), revision_of(&properties));
        if let Some(properties) = properties {
            txn.then.push(Op::Delete(key::notes(topic)));
            charge = charge - cost_of_properties(topic, &properties.value);
        }
        let is_done = if charge == Amounts::default() {
            store.transact(txn).await?.guards_held
        } else {
            store.commit(namespace_of(topic), Change { txn, charge }).await?
        };
        if is_done {
            return Ok(());
        }
    }
}

fn missing(topic: &str) -> Failure {
    let kind = if records::feed::is_feed(topic) { "feed" } else { "topic" };
    Refusal::NotFound(format!("the {kind} {topic} does not exist; create it first")).into()
}
