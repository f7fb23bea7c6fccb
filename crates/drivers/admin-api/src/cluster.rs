//! The cluster, its brokers and its tenants.

use axum::Json;
use ledger::BrokerRecord;
use ledger::Revision;
use metadata::catalogue;
use metadata::catalogue::namespaces;
use records::Tenant;
use records::catalogue::Refusal;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use transport::credentials;

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{self, Body, Query};
use crate::namespaces::remove_with_topics;
use crate::path::{Names, cluster_name};
use crate::policies::grants::{await_brokers, await_revocation, revoking};
use crate::route::{Routes, get, lookup};
use crate::topics::Force;

pub fn routes() -> Routes {
    Routes::new()
        .route("/admin/v2/clusters", get(async || Json([cluster_name()])))
        .route("/admin/v2/clusters/{cluster}", get(cluster).put(check_cluster))
        .route("/admin/v2/brokers", get(brokers))
        .route("/admin/v2/brokers/{cluster}", get(brokers))
        // `pulsar-admin clusters list` asks here which cluster is the current one.
        .route(
            "/admin/v2/brokers/configuration/runtime",
            get(async || Json(json!({ "clusterName": cluster_name() }))),
        )
        .route("/admin/v2/brokers/health", lookup(health))
        .route("/admin/v2/brokers/ready", lookup(health))
        .route("/admin/v2/brokers/version", get(async || env!("CARGO_PKG_VERSION")))
        .route("/admin/v2/tenants", get(tenants))
        .route("/admin/v2/tenants/{tenant}", get(tenant).put(create).post(update).delete(remove))
}

/// No second cluster can be registered, so this succeeds only if each URL that it names is this cluster's.
async fn check_cluster(api: Api, Body(wanted): Body<Option<Map<String, Value>>>) -> Done {
    let Json(own) = cluster(api).await?;
    for (name, value) in wanted.iter().flatten() {
        if !name.to_lowercase().contains("serviceurl") {
            input::pass_over(name);
        } else if value.as_str().is_some_and(|url| !url.is_empty()) && own[name] != *value {
            return Err(Failure::not_honoured("field", name, value));
        }
    }
    DONE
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

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct HealthCheck {
    /// The broker to check, in place of the one that is asked.
    broker_id: Option<String>,
}

async fn health(api: Api, Query(check): Query<HealthCheck>) -> Result<&'static str, Failure> {
    input::refuse_if_set("brokerId", check.broker_id)?;
    api.broker.health().map(|()| "ok").map_err(Failure::unavailable)
}

async fn tenants(api: Api) -> Answer {
    Ok(Json(json!(namespaces::tenants(&api.store).await?)))
}

async fn tenant(api: Api, names: Names) -> Answer {
    let mut tenant = namespaces::tenant(&api.store, names.tenant()).await?;
    // Those that were set before the cluster was secured are no longer true.
    tenant.admin_roles.retain(|_| tenant.are_roles_enforced || credentials::installed().is_none());
    Ok(Json(json!({ "adminRoles": tenant.admin_roles, "allowedClusters": tenant.allowed_clusters })))
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct TenantInfo {
    admin_roles: Option<Vec<String>>,
    allowed_clusters: Option<Vec<String>>,
}

impl TenantInfo {
    /// Without security, every role may administer the tenant, as on a Pulsar without authorization. And
    /// whichever clusters are allowed, the only one answers to their names.
    fn into_tenant(self) -> Tenant {
        // pulsarctl writes an empty list as one empty name.
        let named = |names: Option<Vec<String>>| names.into_iter().flatten().filter(|name| !name.is_empty());
        let admin_roles: Vec<_> = named(self.admin_roles).collect();
        let are_roles_enforced = credentials::installed().is_some();
        Tenant { admin_roles, allowed_clusters: named(self.allowed_clusters).collect(), are_roles_enforced }
    }
}

async fn create(api: Api, names: Names, Body(info): Body<Option<TenantInfo>>) -> Done {
    namespaces::create_tenant(&api.store, names.tenant(), &info.unwrap_or_default().into_tenant()).await?;
    await_brokers().await
}

async fn update(api: Api, names: Names, Body(info): Body<TenantInfo>) -> Done {
    namespaces::update_tenant(&api.store, names.tenant(), &info.into_tenant()).await?;
    await_revocation(&api).await
}

async fn remove(api: Api, names: Names, Query(Force { force }): Query<Force>) -> Done {
    let (api, asked) = (api.to_the_end(), api.asked_at().await?);
    namespaces::tenant(&api.store, names.tenant()).await?;
    revoking(&api, remove_as_of(&api, &names, force, asked)).await?
}

async fn remove_as_of(api: &Api, names: &Names, force: bool, asked: Revision) -> Done {
    if force {
        let all = namespaces::list(&api.store, names.tenant()).await?;
        all.iter().try_for_each(|namespace| namespaces::check_removable(namespace))?;
        for namespace in &all {
            remove_with_topics(api, namespace, asked).await?;
        }
    }
    match namespaces::remove_tenant(&api.store, names.tenant(), asked).await {
        // One that only its namespaces implied has gone with them.
        Err(catalogue::Failure::Refused(Refusal::NotFound(_))) => DONE,
        outcome => outcome.map_err(Failure::from).and(DONE),
    }
}
