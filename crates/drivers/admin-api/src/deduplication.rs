//! Pulsar's switch for deduplication on a topic, which takes the place of its namespace's.
//!
//! It enables the rule by sequence number. A client's own resends are stored once whatever it says.

use metadata::catalogue::settings;
use serde_json::json;

use crate::api::{Api, DONE, Done, Reading, if_set};
use crate::input::{Body, Query};
use crate::path::{Names, TOPIC};
use crate::retention::{self, View};
use crate::route::{Routes, get};

pub fn routes() -> Routes {
    Routes::new().route(&format!("{TOPIC}/deduplicationEnabled"), get(read).post(set).delete(unset))
}

async fn read(api: Api, names: Names, Query(View { applied }): Query<View>) -> Reading {
    let own = retention::read(&api, &names, false).await?.deduplication;
    if !applied {
        return Ok(if_set(json!(own)));
    }
    let inherited = settings::read(&api.store, names.namespace()).await?.policies.deduplication;
    retention::await_in_force(&api, names.namespace()).await?;
    Ok(if_set(json!(own.or(inherited).unwrap_or(false))))
}

async fn set(api: Api, names: Names, Body(enabled): Body<Option<bool>>) -> Done {
    retention::update(api.clone(), names.clone(), |own| own.deduplication = enabled).await?;
    let inherited = settings::read(&api.store, names.namespace()).await?.policies.deduplication;
    if enabled.or(inherited) == Some(true) { retention::await_owners(&api, &names).await } else { DONE }
}

async fn unset(api: Api, names: Names) -> Done {
    set(api, names, Body(None)).await
}
