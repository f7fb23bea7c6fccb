//! The cluster, its brokers and its tenants.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::routing::get;
use metadata::catalogue::namespaces::{self, Tenant};
use serde_json::json;

use crate::Broker;
use crate::api::{Answer, Api, Body, DONE, Done, Routes};
use crate::failure::Failure;
use crate::path::Names;

/// There is no replication between clusters, so the only one needs no name of its own.
pub const CLUSTER: &str = "ledgerline";

pub fn routes() -> Routes {
    Routes::new()
        .route("/admin/v2/clusters", get(async || Json([CLUSTER])))
        .route("/admin/v2/brokers", get(brokers))
        .route("/admin/v2/brokers/{cluster}", get(brokers))
        .route("/admin/v2/brokers/health", get(health))
        .route("/admin/v2/brokers/ready", get(health))
        .route("/admin/v2/brokers/version", get(async || env!("CARGO_PKG_VERSION")))
        .route("/admin/v2/tenants", get(tenants))
        .route("/admin/v2/tenants/{tenant}", get(tenant).put(create).post(update).delete(remove))
}

async fn brokers(api: Api) -> Answer {
    let brokers = metadata::cluster::brokers(&api.store).await?;
    Ok(Json(brokers.values().map(|broker| format!("{}:{}", broker.host, broker.http_port)).collect()))
}

async fn health(State(broker): State<Arc<dyn Broker>>) -> Result<&'static str, Failure> {
    broker.health().map(|()| "ok").map_err(Failure::unavailable)
}

async fn tenants(api: Api) -> Answer {
    Ok(Json(json!(namespaces::tenants(&api.store).await?)))
}

async fn tenant(api: Api, names: Names) -> Answer {
    Ok(Json(json!(namespaces::tenant(&api.store, names.tenant()).await?)))
}

async fn create(api: Api, names: Names, Body(tenant): Body<Option<Tenant>>) -> Done {
    namespaces::create_tenant(&api.store, names.tenant(), &tenant.unwrap_or_default()).await?;
    DONE
}

async fn update(api: Api, names: Names, Body(tenant): Body<Tenant>) -> Done {
    namespaces::update_tenant(&api.store, names.tenant(), &tenant).await?;
    DONE
}

async fn remove(api: Api, names: Names) -> Done {
    namespaces::remove_tenant(&api.store, names.tenant()).await?;
    DONE
}
