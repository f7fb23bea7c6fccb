//! How long a namespace's messages are kept, and a topic's if it differs.

use axum::Json;
use axum::extract::Query;
use axum::routing::get;
use ledger::meta::Retention;
use metadata::catalogue::topics;
use metadata::cluster;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::api::{Answer, Api, Body, DONE, Done, Routes};
use crate::failure::Failure;
use crate::path::{Names, TOPIC};

const MINUTE: u64 = 60;
const MEGABYTE: u64 = 1 << 20;

pub fn routes() -> Routes {
    let lift = |change: fn(&mut Retention)| async move |api, names| update(api, names, change).await;
    let retention = get(kept).post(keep).delete(lift(|own| (own.age_seconds, own.bytes) = (None, None)));
    let ttl = get(ttl).post(set_ttl).delete(lift(|own| own.ttl_seconds = None));
    Routes::new().route(&format!("{TOPIC}/retention"), retention).route(&format!("{TOPIC}/messageTTL"), ttl)
}

/// Pulsar writes "no limit" as -1, or as the largest number.
pub fn in_units(limit: i64, unit: u64) -> Option<u64> {
    u64::try_from(limit).ok().filter(|_| limit < i64::MAX)?.checked_mul(unit)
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
        let Retention { age_seconds, bytes, .. } = retention.over(Retention::default());
        let [minutes, megabytes] = [(age_seconds, MINUTE), (bytes, MEGABYTE)]
            .map(|(limit, unit)| limit.map_or(-1, |limit| limit.div_ceil(unit).cast_signed()));
        Self { minutes, megabytes }
    }

    /// Whoever writes "a day, and size 0" means no limit on size, and would lose every acked message at once.
    pub fn seconds_and_bytes(self) -> Result<(Option<u64>, Option<u64>), Failure> {
        if (self.minutes == 0) != (self.megabytes == 0) || self.minutes.min(self.megabytes) < -1 {
            return Err(Failure::malformed(
                "write -1 for no limit on time or size, or 0 for both to keep nothing",
            ));
        }
        Ok((in_units(self.minutes, MINUTE), in_units(self.megabytes, MEGABYTE)))
    }
}

/// Zero is no limit.
pub fn time_to_live(seconds: i64) -> Result<Option<u64>, Failure> {
    let seconds =
        u64::try_from(seconds).map_err(|_| Failure::refused("a time to live cannot be negative"))?;
    Ok((seconds > 0).then_some(seconds))
}

#[derive(Deserialize)]
struct View {
    /// What is in force, and not only what the topic has of its own.
    #[serde(default)]
    applied: bool,
}

async fn kept(api: Api, names: Names, Query(View { applied }): Query<View>) -> Answer {
    let limits = read(&api, &names, applied).await?;
    Ok(Json(json!((applied || limits.age_seconds.is_some()).then(|| Kept::of(limits)))))
}

async fn keep(api: Api, names: Names, Body(kept): Body<Kept>) -> Done {
    let (age, bytes) = kept.seconds_and_bytes()?;
    update(api, names, |own| {
        (own.age_seconds, own.bytes) = (age.or(Retention::LIFTED), bytes.or(Retention::LIFTED))
    })
    .await
}

async fn ttl(api: Api, names: Names, Query(View { applied }): Query<View>) -> Answer {
    let ttl = read(&api, &names, applied).await?.ttl_seconds;
    Ok(Json(json!(if ttl == Retention::LIFTED { Some(0) } else { ttl })))
}

#[derive(Deserialize)]
struct Ttl {
    #[serde(rename = "messageTTL")]
    seconds: i64,
}

async fn set_ttl(api: Api, names: Names, Query(Ttl { seconds }): Query<Ttl>) -> Done {
    let ttl = time_to_live(seconds)?;
    update(api, names, |own| own.ttl_seconds = ttl.or(Retention::LIFTED)).await
}

async fn read(api: &Api, names: &Names, applied: bool) -> Result<Retention, Failure> {
    api.members(&names.topic).await?;
    let whole = names.topic.parent().unwrap_or(names.topic.clone());
    let own = cluster::retention(&api.store, &whole.path()).await?.unwrap_or_default();
    let inherited = cluster::retention(&api.store, names.namespace()).await?.unwrap_or_default();
    Ok(if applied { own.over(inherited) } else { own })
}

async fn update(api: Api, names: Names, change: impl Fn(&mut Retention)) -> Done {
    if names.topic.partition_index().is_some() || !names.topic.is_persistent() {
        return Err(Failure::refused("only a whole, persistent topic can have limits of its own"));
    }
    topics::update_retention(&api.store, &names.topic.path(), change).await?;
    DONE
}
