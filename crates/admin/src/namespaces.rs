//! Namespaces and their policies.

use axum::Json;
use axum::extract::Query;
use axum::routing::{get, post, put};
use ledger::catalogue::{Compatibility, Policies};
use ledger::meta::{BacklogPolicy, Retention};
use metadata::catalogue::namespaces;
use metadata::catalogue::topics::PARTITIONS_MAX;
use pulsar_wire::{TopicName, TopicsMode};
use serde::Deserialize;
use serde_json::{Value, json};
use shard::admin::Verb;

use crate::api::{Answer, Api, Body, DONE, Done, Lenient, Routes};
use crate::cluster::CLUSTER;
use crate::failure::Failure;
use crate::path::Names;
use crate::topics;

const MINUTE: u64 = 60;
const MEGABYTE: u64 = 1 << 20;

pub fn routes() -> Routes {
    let at = |rest: &str| format!("/admin/v2/namespaces/{{tenant}}/{{namespace}}{rest}");
    let policy = |name: &'static str| {
        get(async move |api, names| Ok::<_, Failure>(Json(describe(api, names).await?[name].clone())))
    };
    let reset = |change: fn(&mut Policies)| async move |api, names| set(api, names, change).await;
    let lift = |change: fn(&mut Retention)| async move |api, names| limit(api, names, change).await;
    Routes::new()
        .route("/admin/v2/namespaces/{tenant}", get(list))
        .route(&at(""), get(describe).put(create).delete(remove))
        .route(&at("/topics"), get(list_topics))
        .route(&at("/permissions/{role}"), post(grant))
        .route(&at("/unload"), put(unload))
        .route(&at("/persistence"), policy("persistence").post(check_persistence))
        .route(
            &at("/retention"),
            policy("retention_policies")
                .post(set_retention)
                .delete(lift(|limits| (limits.age_seconds, limits.bytes) = (None, None))),
        )
        .route(
            &at("/messageTTL"),
            policy("message_ttl_in_seconds").post(set_ttl).delete(lift(|limits| limits.ttl_seconds = None)),
        )
        .route(&at("/backlogQuotaMap"), policy("backlog_quota_map"))
        .route(&at("/backlogQuota"), post(set_backlog).delete(lift(|limits| limits.backlog_bytes = None)))
        .route(
            &at("/deduplication"),
            policy("deduplicationEnabled")
                .post(set_deduplication)
                .delete(reset(|policies| policies.deduplication = true)),
        )
        .route(
            &at("/autoTopicCreation"),
            policy("autoTopicCreationOverride")
                .post(set_auto_creation)
                .delete(reset(|policies| (policies.auto_create, policies.auto_partitions) = (true, 0))),
        )
        .route(
            &at("/schemaCompatibilityStrategy"),
            policy("schema_compatibility_strategy").put(set_compatibility),
        )
}

async fn list(api: Api, names: Names) -> Answer {
    namespaces::tenant(&api.store, names.tenant()).await?;
    Ok(Json(json!(namespaces::list(&api.store, names.tenant()).await?)))
}

/// Every policy, under Pulsar's names and in its units.
async fn describe(api: Api, names: Names) -> Answer {
    let policies = namespaces::policies(&api.store, names.namespace()).await?;
    let limits = metadata::cluster::retention(&api.store, names.namespace()).await?.unwrap_or_default();
    let replication = api.store.settings().replication;
    let in_units = |limit: Option<u64>, unit| limit.map_or(json!(-1), |limit| json!(limit.div_ceil(unit)));
    let quota = |bytes| json!({ "destination_storage": { "limitSize": bytes, "limitTime": -1, "policy": limits.backlog_policy } });
    Ok(Json(json!({
        "replication_clusters": [CLUSTER],
        "persistence": {
            "bookkeeperEnsemble": replication.seats(),
            "bookkeeperWriteQuorum": replication.write_quorum(),
            "bookkeeperAckQuorum": replication.ack_quorum(),
            "managedLedgerMaxMarkDeleteRate": 0.0,
        },
        "retention_policies": {
            "retentionTimeInMinutes": in_units(limits.age_seconds, MINUTE),
            "retentionSizeInMB": in_units(limits.bytes, MEGABYTE),
        },
        "message_ttl_in_seconds": limits.ttl_seconds,
        "backlog_quota_map": limits.backlog_bytes.map_or(json!({}), quota),
        "deduplicationEnabled": policies.deduplication,
        "autoTopicCreationOverride": {
            "allowAutoTopicCreation": policies.auto_create,
            "topicType": if policies.auto_partitions == 0 { "non-partitioned" } else { "partitioned" },
            "defaultNumPartitions": (policies.auto_partitions > 0).then_some(policies.auto_partitions),
        },
        "schema_compatibility_strategy": policies.compatibility,
    })))
}

/// Pulsar's tools send every policy along, most of them unset. Bundles mean nothing here.
async fn create(api: Api, names: Names, Body(policies): Body<Value>) -> Done {
    const SET_LATER: [&str; 4] =
        ["retention_policies", "message_ttl_in_seconds", "deduplicationEnabled", "autoTopicCreationOverride"];
    if let Some(policy) = SET_LATER.into_iter().find(|policy| !policies[policy].is_null()) {
        return Err(Failure::refused(format!("create the namespace first, and then set {policy}")));
    }
    namespaces::tenant(&api.store, names.tenant()).await?;
    namespaces::create(&api.store, names.namespace()).await?;
    DONE
}

async fn remove(api: Api, names: Names) -> Done {
    namespaces::remove(&api.store, names.namespace()).await?;
    DONE
}

#[derive(Deserialize)]
struct Mode {
    mode: Option<String>,
}

async fn list_topics(api: Api, names: Names, Query(Mode { mode }): Query<Mode>) -> Answer {
    let mode = match mode.as_deref() {
        Some("NON_PERSISTENT") => TopicsMode::NonPersistent,
        Some("ALL") => TopicsMode::All,
        _ => TopicsMode::Persistent,
    };
    topics::list_by_mode(&api, &names, mode).await
}

async fn unload(api: Api, names: Names) -> Done {
    for path in metadata::catalogue::topics::list(&api.store, names.namespace()).await? {
        api.ask(&TopicName::from_path(&path).map_err(Failure::refused)?, Verb::Unload).await?;
    }
    DONE
}

async fn set(api: Api, names: Names, change: impl Fn(&mut Policies)) -> Done {
    namespaces::update_policies(&api.store, names.namespace(), change).await?;
    DONE
}

async fn limit(api: Api, names: Names, change: impl Fn(&mut Retention)) -> Done {
    namespaces::update_retention(&api.store, names.namespace(), change).await?;
    DONE
}

/// Pulsar writes "no limit" as -1, or as the largest number.
fn in_units(limit: i64, unit: u64) -> Option<u64> {
    u64::try_from(limit).ok().filter(|_| limit < i64::MAX)?.checked_mul(unit)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Persistence {
    bookkeeper_write_quorum: usize,
    bookkeeper_ack_quorum: usize,
}

/// Replication is the cluster's, so this only checks that it is at least what the caller wants.
async fn check_persistence(api: Api, names: Names, Body(wanted): Body<Persistence>) -> Done {
    namespaces::policies(&api.store, names.namespace()).await?;
    let replication = api.store.settings().replication;
    let (copies, synced) = (replication.write_quorum(), replication.ack_quorum());
    if wanted.bookkeeper_write_quorum > copies || wanted.bookkeeper_ack_quorum > synced {
        let reason = format!(
            "this cluster keeps {copies} copies and waits for {synced}, in every namespace; ask for no more"
        );
        return Err(Failure::refused(reason));
    }
    DONE
}

#[derive(Deserialize)]
struct RetentionPolicies {
    #[serde(rename = "retentionTimeInMinutes")]
    minutes: i64,
    #[serde(rename = "retentionSizeInMB")]
    megabytes: i64,
}

async fn set_retention(api: Api, names: Names, Body(wanted): Body<RetentionPolicies>) -> Done {
    let wanted = (in_units(wanted.minutes, MINUTE), in_units(wanted.megabytes, MEGABYTE));
    limit(api, names, |limits| (limits.age_seconds, limits.bytes) = wanted).await
}

async fn set_ttl(api: Api, names: Names, Body(seconds): Body<u64>) -> Done {
    limit(api, names, |limits| limits.ttl_seconds = (seconds > 0).then_some(seconds)).await
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct BacklogQuota {
    limit: Option<Lenient<i64>>,
    limit_size: Option<Lenient<i64>>,
    limit_time: Option<i64>,
    policy: BacklogPolicy,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct QuotaKind {
    backlog_quota_type: Option<String>,
}

async fn set_backlog(
    api: Api,
    names: Names,
    Query(kind): Query<QuotaKind>,
    Body(quota): Body<BacklogQuota>,
) -> Done {
    if kind.backlog_quota_type.as_deref() == Some("message_age") {
        let is_limit = quota.limit_time.is_some_and(|seconds| seconds >= 0);
        return if is_limit {
            Err(Failure::refused("a backlog has no limit by age; set a message TTL"))
        } else {
            DONE
        };
    }
    let bytes = quota.limit_size.or(quota.limit).and_then(|Lenient(bytes)| in_units(bytes, 1));
    limit(api, names, |limits| (limits.backlog_bytes, limits.backlog_policy) = (bytes, quota.policy)).await
}

/// Without credentials everyone has every right already. With them, rights come only from tokens.
async fn grant(api: Api, names: Names) -> Done {
    namespaces::policies(&api.store, names.namespace()).await?;
    match net::credentials::installed() {
        Some(_) => {
            Err(Failure::refused("rights are in the tokens; issue one with `ledgerline security token`"))
        }
        None => DONE,
    }
}

async fn set_deduplication(api: Api, names: Names, Body(enabled): Body<bool>) -> Done {
    set(api, names, |policies| policies.deduplication = enabled).await
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct AutoCreation {
    allow_auto_topic_creation: bool,
    topic_type: Option<String>,
    default_num_partitions: Option<u32>,
}

async fn set_auto_creation(api: Api, names: Names, Body(wanted): Body<AutoCreation>) -> Done {
    let partitions = match (wanted.topic_type.as_deref(), wanted.default_num_partitions) {
        (Some("partitioned"), Some(count @ 1..=PARTITIONS_MAX)) => count,
        (Some("partitioned"), _) => {
            return Err(Failure::refused(format!("give from 1 to {PARTITIONS_MAX} partitions")));
        }
        _ => 0,
    };
    set(api, names, |policies| {
        (policies.auto_create, policies.auto_partitions) = (wanted.allow_auto_topic_creation, partitions)
    })
    .await
}

async fn set_compatibility(api: Api, names: Names, Body(rule): Body<Compatibility>) -> Done {
    set(api, names, |policies| policies.compatibility = rule).await
}
