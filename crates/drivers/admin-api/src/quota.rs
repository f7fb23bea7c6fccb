//! A namespace's quota. Pulsar has no such thing, so it is apart from the namespace's own routes, and only
//! the cluster's operator may change it.

use axum::Json;
use metadata::catalogue::quota::{self, Report};
use records::quota::Amounts;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::Body;
use crate::path::Names;
use crate::route::{Routes, get};

/// Far above anything that etcd could hold, and far below an overflow.
const LIMIT_MAX: i64 = 1 << 50;

pub fn routes() -> Routes {
    Routes::new().route("/admin/v2/quotas/{tenant}/{namespace}", get(describe).post(update).delete(reset))
}

async fn describe(api: Api, names: Names) -> Answer {
    let Report { quota, used } = quota::report(&api.store, names.namespace()).await?;
    let by_name = |amounts: Amounts| Value::from_iter(amounts.by_name());
    Ok(Json(json!({ "quota": by_name(quota), "used": by_name(used) })))
}

/// The limits to change. The others stay as they are. The route is our own, so an unknown field is a misspelt one.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Update {
    topics: Option<i64>,
    name_bytes: Option<i64>,
    schema_bytes: Option<i64>,
    policy_bytes: Option<i64>,
}

async fn update(api: Api, names: Names, Body(update): Body<Update>) -> Done {
    let Update { topics, name_bytes, schema_bytes, policy_bytes } = update;
    let mut given = [topics, name_bytes, schema_bytes, policy_bytes].into_iter().flatten();
    if given.any(|limit| !(0..=LIMIT_MAX).contains(&limit)) {
        return Err(Failure::malformed(format!("a quota is a number from 0 to {LIMIT_MAX}")));
    }
    let change = |quota: &mut Amounts| {
        quota.topics = topics.unwrap_or(quota.topics);
        quota.name_bytes = name_bytes.unwrap_or(quota.name_bytes);
        quota.schema_bytes = schema_bytes.unwrap_or(quota.schema_bytes);
        quota.policy_bytes = policy_bytes.unwrap_or(quota.policy_bytes);
    };
    quota::update(&api.store, names.namespace(), change).await?;
    DONE
}

async fn reset(api: Api, names: Names) -> Done {
    quota::reset(&api.store, names.namespace()).await?;
    DONE
}
