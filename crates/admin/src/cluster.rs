//! The cluster, its brokers and its tenants.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::routing::{any, get};
use ledger::BrokerRecord;
use ledger::catalogue::Refusal;
use metadata::catalogue;
use metadata::catalogue::namespaces::{self, Tenant};
use net::credentials;
use serde_json::json;

use crate::api::{Answer, Api, Body, DONE, Done, Routes};
use crate::failure::Failure;
use crate::namespaces::remove_with_topics;
use crate::path::{CLUSTER, Names};
use crate::topics::Force;
use crate::{Broker, unsupported};

pub fn routes() -> Routes {
    Routes::new()
        .route("/admin/v2/clusters", get(async || Json([CLUSTER])))
        .route("/admin/v2/clusters/{cluster}", get(cluster).put(async || DONE))
        .route("/admin/v2/brokers", get(brokers))
        .route("/admin/v2/brokers/{cluster}", get(brokers))
        .route("/admin/v2/brokers/leaderBroker", any(unsupported))
        .route("/admin/v2/brokers/configuration", any(unsupported))
        .route("/admin/v2/brokers/internal-configuration", any(unsupported))
        .route("/admin/v2/brokers/health", get(health))
        .route("/admin/v2/brokers/ready", get(health))
        .route("/admin/v2/brokers/version", get(async || env!("CARGO_PKG_VERSION")))
        .route("/admin/v2/tenants", get(tenants))
        .route("/admin/v2/tenants/{tenant}", get(tenant).put(create).post(update).delete(remove))
}

async fn cluster(api: Api) -> Answer {
    let brokers = metadata::cluster::brokers(&api.store).await?;
    let hosts = |port: fn(&BrokerRecord) -> u16| {
        brokers
            .values()
            .map(|broker| format!("{}:{}", broker.host, port(broker)))
            .collect::<Vec<_>>()
            .join(",")
    };
    let (http, pulsar) = (hosts(|broker| broker.http_port), hosts(|broker| broker.port));
    Ok(Json(match credentials::installed() {
        Some(_) => {
            json!({ "serviceUrlTls": format!("https://{http}"), "brokerServiceUrlTls": format!("pulsar+ssl://{pulsar}") })
        }
        None => {
            json!({ "serviceUrl": format!("http://{http}"), "brokerServiceUrl": format!("pulsar://{pulsar}") })
        }
    }))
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

async fn remove(api: Api, names: Names, Query(Force { force }): Query<Force>) -> Done {
    namespaces::tenant(&api.store, names.tenant()).await?;
    if force {
        let all = namespaces::list(&api.store, names.tenant()).await?;
        all.iter().try_for_each(|namespace| namespaces::check_removable(namespace))?;
        for namespace in &all {
            remove_with_topics(&api, namespace).await?;
        }
    }
    match namespaces::remove_tenant(&api.store, names.tenant()).await {
        // One that only its namespaces implied has gone with them.
        Err(catalogue::Failure::Refused(Refusal::NotFound(_))) => DONE,
        outcome => outcome.map_err(Failure::from).and(DONE),
    }
}
