//! How long messages are kept, in Pulsar's units, and the routes by which a topic differs from its namespace.

use std::time::Duration;

use axum::Json;
use ledger::BrokerRecord;
use metadata::catalogue::{Share, topics};
use metadata::{cluster, limits};
use records::kafka_settings::Changes;
use records::{LIMITS_LEASE, Retention};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::api::{Api, Broker, DONE, Done, Reading, if_set};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::path::{NAMESPACE, Names, TOPIC};
use crate::route::{Routes, get, lookup, post};

const MINUTE: u64 = 60;
const MEGABYTE: u64 = 1 << 20;

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{TOPIC}/retention"), get(kept).post(keep).delete(unset_kept))
        .route(&format!("{TOPIC}/messageTTL"), get(ttl).post(set_ttl).delete(unset_ttl))
        .route(&format!("{TOPIC}/kafkaSettings"), post(set_kafka_settings))
        .route(&format!("{NAMESPACE}/limitsHeard"), lookup(limits_heard))
}

/// What one broker asks of another.
async fn limits_heard(api: Api, _: Names) -> Json<u64> {
    Json(api.broker.limits_heard())
}

/// Returns once a change of the limits holds everywhere, and would outlast a restore of etcd.
pub async fn await_change(api: &Api, names: &Names) -> Done {
    let saved = timeout(api.broker.patience(), limits::await_saved(&api.store, api.store.settings()));
    let (saved, ()) =
        tokio::join!(saved, limits::await_brokers(&api.store, names.namespace(), None, nearby(&*api.broker)));
    saved.map_or_else(|_| Err(Failure::unavailable(limits::NOT_SAVED)), |()| DONE)
}

/// Returns once no owner can store a message without having heard of the latest change.
pub async fn await_owners(api: &Api, names: &Names) -> Done {
    let owners = limits::await_owners(&api.store, names.namespace(), nearby(&*api.broker));
    timeout(api.broker.patience(), owners)
        .await
        .map_or_else(|_| Err(Failure::unavailable(limits::NOT_AT_OWNERS)), |()| DONE)
}

/// Returns once the limits of a namespace or a topic that have just been read are those that act.
pub async fn await_in_force(api: &Api, scope: &str) -> Result<(), Failure> {
    // A change that is under way waits for one lease at most.
    let (settings, aged) = (api.store.settings(), api.broker.limits_aged());
    let in_force = timeout(
        2 * LIMITS_LEASE,
        limits::await_in_force(&api.store, scope, settings, aged, nearby(&*api.broker)),
    );
    Ok(in_force.await.map_err(|_| Failure::unavailable(limits::NOT_IN_FORCE))??)
}

/// Returns once no broker takes the partitions that it remembers to be current, unless it has heard what was last
/// announced. It waits for two leases, however short its `patience`.
pub async fn await_heard(
    me: &dyn Broker,
    store: &Share,
    namespace: &str,
    patience: Duration,
) -> Result<(), Failure> {
    let heard = limits::await_heard(store, namespace, store.settings(), nearby(me));
    timeout(patience.max(2 * LIMITS_LEASE), heard).await.map_err(|_| Failure::unavailable(limits::NOT_HEARD))
}

fn nearby(me: &dyn Broker) -> impl Fn(&BrokerRecord) -> Option<u64> {
    |broker| me.is_me(broker).then(|| me.limits_heard())
}

/// Turns a limit that an administrator gave into a record's. Pulsar writes "no limit" as -1, or as the largest
/// number.
pub fn in_units(limit: i64, unit: u64) -> Option<u64> {
    let finite = u64::try_from(limit).ok().filter(|_| limit < i64::MAX);
    finite.and_then(|limit| limit.checked_mul(unit)).or(Retention::LIFTED)
}

/// The reverse of [`in_units`].
pub fn as_pulsar_writes(limit: Option<u64>, unit: u64) -> i64 {
    let finite = limit.filter(|_| !Retention::is_lifted(limit));
    finite.map_or(-1, |limit| limit.div_ceil(unit).cast_signed())
}

#[derive(Serialize, Deserialize)]
pub struct Kept {
    #[serde(rename = "retentionTimeInMinutes")]
    minutes: i64,
    #[serde(rename = "retentionSizeInMB")]
    megabytes: i64,
}

impl Kept {
    pub fn of(retention: Retention) -> Self {
        Self {
            minutes: as_pulsar_writes(retention.age_seconds, MINUTE),
            megabytes: as_pulsar_writes(retention.bytes, MEGABYTE),
        }
    }

    /// `null` if nobody has set it.
    pub fn if_set(retention: Retention) -> Value {
        json!(retention.age_seconds.or(retention.bytes).map(|_| Self::of(retention)))
    }

    /// Whoever writes "a day, and size 0" means no limit on size, and would lose every acked message at once.
    pub fn check(&self) -> Result<(), Failure> {
        if (self.minutes == 0) != (self.megabytes == 0) || self.minutes.min(self.megabytes) < -1 {
            return Err(Failure::malformed(
                "write -1 for no limit on time or size, or 0 for both to keep nothing",
            ));
        }
        Ok(())
    }

    pub fn apply(&self, retention: &mut Retention) {
        retention.age_seconds = in_units(self.minutes, MINUTE);
        retention.bytes = in_units(self.megabytes, MEGABYTE);
    }

    pub fn unset(retention: &mut Retention) {
        retention.age_seconds = None;
        retention.bytes = None;
    }
}

/// Zero is no limit.
pub fn time_to_live(seconds: i64) -> Result<Option<u64>, Failure> {
    match u64::try_from(seconds) {
        Ok(0) => Ok(Retention::LIFTED),
        Ok(seconds) => Ok(Some(seconds)),
        Err(_) => Err(Failure::refused("a time to live cannot be negative")),
    }
}

/// The reverse of [`time_to_live`]. It is `null` if nobody has set it.
pub fn time_to_live_in(retention: Retention) -> Value {
    json!(if Retention::is_lifted(retention.ttl_seconds) { Some(0) } else { retention.ttl_seconds })
}

#[derive(Deserialize)]
pub struct View {
    /// What is in force, and not only what the topic has of its own.
    #[serde(default)]
    pub applied: bool,
}

async fn kept(api: Api, names: Names, Query(View { applied }): Query<View>) -> Reading {
    let mut limits = read(&api, &names, applied).await?;
    // The limit that it inherits must not read as none.
    if !applied && limits.age_seconds.is_some() != limits.bytes.is_some() {
        let Retention { age_seconds, bytes, .. } = read(&api, &names, true).await?;
        limits = Retention { age_seconds: age_seconds.or(Retention::LIFTED), bytes, ..limits };
    }
    Ok(if_set(if applied { json!(Kept::of(limits)) } else { Kept::if_set(limits) }))
}

/// A topic's [`Kept`]. Both fields must be there, and `null` leaves that limit as it is.
#[derive(Deserialize)]
struct OwnKept {
    #[serde(rename = "retentionTimeInMinutes", deserialize_with = "Option::deserialize")]
    minutes: Option<i64>,
    #[serde(rename = "retentionSizeInMB", deserialize_with = "Option::deserialize")]
    megabytes: Option<i64>,
}

async fn keep(api: Api, names: Names, Body(OwnKept { minutes, megabytes }): Body<OwnKept>) -> Done {
    let change = |own: &mut Retention| {
        own.age_seconds = minutes.map_or(own.age_seconds, |minutes| in_units(minutes, MINUTE));
        own.bytes = megabytes.map_or(own.bytes, |megabytes| in_units(megabytes, MEGABYTE));
    };
    let mut own = cluster::retention(&api.store, &names.topic.path()).await?.unwrap_or_default();
    change(&mut own);
    let after =
        Kept::of(own.over(cluster::retention(&api.store, names.namespace()).await?.unwrap_or_default()));
    Kept { minutes: minutes.unwrap_or(after.minutes), megabytes: megabytes.unwrap_or(after.megabytes) }
        .check()?;
    update(api, names, change).await
}

async fn unset_kept(api: Api, names: Names) -> Done {
    update(api, names, Kept::unset).await
}

async fn ttl(api: Api, names: Names, Query(View { applied }): Query<View>) -> Reading {
    let mut limits = read(&api, &names, applied).await?;
    if applied {
        limits.ttl_seconds = limits.ttl_seconds.or(Retention::LIFTED);
    }
    Ok(if_set(time_to_live_in(limits)))
}

#[derive(Deserialize)]
struct Ttl {
    #[serde(rename = "messageTTL")]
    seconds: i64,
}

async fn set_ttl(api: Api, names: Names, Query(Ttl { seconds }): Query<Ttl>) -> Done {
    let ttl = time_to_live(seconds)?;
    update(api, names, |own| own.ttl_seconds = ttl).await
}

async fn unset_ttl(api: Api, names: Names) -> Done {
    update(api, names, |own| own.ttl_seconds = None).await
}

/// What Kafka's IncrementalAlterConfigs asks for.
async fn set_kafka_settings(api: Api, names: Names, Body(changes): Body<Changes>) -> Done {
    check_kafka_settings(&api, &names).await?;
    changes.check().map_err(Failure::refused)?;
    topics::update_kafka_settings(&api.store, &names.topic.path(), &changes).await?;
    await_change(&api, &names).await
}

pub async fn read(api: &Api, names: &Names, applied: bool) -> Result<Retention, Failure> {
    let whole = api.whole_of(&names.topic).await?;
    let own = cluster::retention(&api.store, &whole.path()).await?.unwrap_or_default();
    let inherited = cluster::retention(&api.store, names.namespace()).await?.unwrap_or_default();
    await_in_force(api, &whole.path()).await?;
    if applied {
        await_in_force(api, names.namespace()).await?;
    }
    Ok(if applied { own.over(inherited) } else { own })
}

pub async fn update(api: Api, names: Names, change: impl Fn(&mut Retention)) -> Done {
    check_whole(&names)?;
    topics::update_retention(&api.store, &names.topic.path(), change).await?;
    await_change(&api, &names).await
}

/// Release 0.1.0 would take a limit that is [waived](Retention::WAIVED) for a number.
pub async fn check_kafka_settings(api: &Api, names: &Names) -> Result<(), Failure> {
    check_whole(names)?;
    metadata::in_force::level(&api.store).await?.require(ledger::Level::TWO).map_err(Failure::refused)
}

fn check_whole(names: &Names) -> Result<(), Failure> {
    if names.topic.partition_index().is_some() || !names.topic.is_persistent() {
        return Err(Failure::refused("only a whole, persistent topic can have limits of its own"));
    }
    Ok(())
}
