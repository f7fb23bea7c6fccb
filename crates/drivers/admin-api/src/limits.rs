//! The routes of `ledgerline retention`. Pulsar's own round to minutes and megabytes, and need the namespace to exist.

use axum::Json;
use metadata::catalogue::{self, CatalogueStore, namespaces, settings};
use metadata::kv::Store;
use metadata::{cluster, key, limits};
use records::{BacklogPolicy, LimitKinds, Retention};
use serde::{Deserialize, Serialize};

use crate::api::{Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::path::Names;
use crate::retention::{await_change, await_in_force};
use crate::route::{Routes, get, post};

pub fn routes() -> Routes {
    Routes::new()
        .route("/admin/v2/operator/{tenant}/{namespace}/limits", get(show).post(change))
        .route("/admin/v2/operator/{tenant}/{namespace}/confirmation", post(confirm))
        .route("/admin/v2/operator/{tenant}/{namespace}/topicsWithLimits", get(topics_with_limits))
}

/// Those that have a record of their own, without the namespace. It spares a migration a dozen questions about each of the others.
async fn topics_with_limits(api: Api, names: Names) -> Result<Json<Vec<String>>, Failure> {
    let prefix = key::retention(&format!("{}/", names.namespace()));
    Ok(Json(
        api.store
            .list(prefix.clone())
            .await?
            .iter()
            .map(|item| item.key[prefix.len()..].to_owned())
            .collect(),
    ))
}

/// A new value for one of a namespace's limits. `None` removes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs, reason = "they are the fields of `Retention`")]
pub enum LimitChange {
    AgeSeconds(Option<u64>),
    Bytes(Option<u64>),
    BacklogBytes(Option<u64>),
    BacklogPolicy(BacklogPolicy),
    TtlSeconds(Option<u64>),
}

impl LimitChange {
    /// Leaves the other limits as they are.
    pub fn apply(self, retention: &mut Retention) {
        match self {
            Self::AgeSeconds(value) => retention.age_seconds = value,
            Self::Bytes(value) => retention.bytes = value,
            Self::BacklogBytes(value) => retention.backlog_bytes = value,
            Self::BacklogPolicy(value) => retention.backlog_policy = value,
            Self::TtlSeconds(value) => retention.ttl_seconds = value,
        }
    }
}

/// A namespace's limits, as they are stored.
#[derive(Serialize, Deserialize)]
pub struct Limits {
    /// Limits may be set before their namespace is created.
    pub namespace_exists: bool,
    /// In seconds and bytes.
    pub retention: Retention,
    /// Those that have been restored from a backup, and drop nothing until they are set again.
    pub unconfirmed: LimitKinds,
}

impl Limits {
    /// A change that is under way may not hold everywhere yet.
    pub async fn read(store: &impl CatalogueStore, namespace: &str) -> Result<Self, catalogue::Failure> {
        let namespace_exists = match namespaces::policies(store, namespace).await {
            Err(catalogue::Failure::Refused(_)) => false,
            found => found.map(|_| true)?,
        };
        let retention = cluster::retention(store, namespace).await?.unwrap_or_default();
        let unconfirmed = limits::unconfirmed(store).await?.get(namespace).map(|&(_, kinds)| kinds);
        Ok(Self { namespace_exists, retention, unconfirmed: unconfirmed.unwrap_or_default() })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Wanted {
    /// Answer only once they are the limits that act.
    #[serde(default)]
    in_force: bool,
}

async fn show(api: Api, names: Names, Query(wanted): Query<Wanted>) -> Result<Json<Limits>, Failure> {
    let limits = Limits::read(&api.store, names.namespace()).await?;
    if wanted.in_force {
        await_in_force(&api, names.namespace()).await?;
    }
    Ok(Json(limits))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Changes {
    changes: Vec<LimitChange>,
}

async fn change(api: Api, names: Names, Body(Changes { changes }): Body<Changes>) -> Done {
    let edit = |retention: &mut Retention| changes.iter().for_each(|change| change.apply(retention));
    settings::change_retention(&api.store, names.namespace(), edit).await?;
    await_change(&api, &names).await
}

/// The record of limits that an operator has been shown.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Shown {
    /// The namespace, or one of its topics.
    scope: String,
    revision: ledger::Revision,
}

/// Puts limits in force again after a restore.
async fn confirm(api: Api, names: Names, Body(Shown { scope, revision }): Body<Shown>) -> Done {
    if !format!("{scope}/").starts_with(&format!("{}/", names.namespace())) {
        return Err(Failure::malformed(format!("{scope} is not in {}", names.namespace())));
    }
    let record = api.store.get::<Retention>(key::retention(&scope)).await?;
    match record.filter(|record| record.revision == revision) {
        Some(record) if limits::confirm(&api.store, &scope, &record).await? => DONE,
        Some(_) | None => Err(Failure::refused(format!("{scope} has just changed; run this again"))),
    }
}
