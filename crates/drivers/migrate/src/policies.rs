//! A namespace's policies: which of them are carried, and how each is set.
//!
//! They come into force on the target only at the end. Until then a time to live, a quota or a rule for schemas could drop or
//! refuse a copy. A policy that is set on the source and is not listed here stops the migration, unless it is left by name.

use std::collections::BTreeMap;

use migration::{Leg, Result};
use reqwest::Method;
use serde_json::{Value, json};

use crate::findings::Findings;
use crate::remote::{Cluster, escaped, strings_of};

/// Its field in a namespace's description, the last part of its route, and its form.
struct Policy(&'static str, &'static str, Form);

#[derive(Clone, Copy)]
enum Form {
    /// It is posted, and deleted to unset it.
    Plain,
    /// The same, but it is put.
    Put,
    /// The description has one for each cluster.
    ByCluster,
    /// It is posted, and cannot be deleted. This is what it is unless it is set.
    Switch(bool),
    /// It is put, and "UNDEFINED" unsets it.
    Strategy,
    /// The description has one of each kind.
    Quota(&'static str),
    /// As `Plain`, but Pulsar has no such policy.
    Ours,
}

use Form::*;

const RETENTION: &str = "retention_policies";
const TIME_TO_LIVE: &str = "message_ttl_in_seconds";
pub const QUOTAS: &str = "backlog_quota_map";
const STRATEGY: &str = "schema_compatibility_strategy";

const CARRIED: &[Policy] = &[
    Policy(RETENTION, "retention", Plain),
    Policy(TIME_TO_LIVE, "messageTTL", Plain),
    Policy(QUOTAS, "backlogQuota?backlogQuotaType=destination_storage", Quota("destination_storage")),
    Policy("deduplicationEnabled", "deduplication", Plain),
    Policy("autoTopicCreationOverride", "autoTopicCreation", Plain),
    Policy(STRATEGY, "schemaCompatibilityStrategy", Strategy),
    Policy("is_allow_auto_update_schema", "isAllowAutoUpdateSchema", Switch(true)),
    Policy("schema_validation_enforced", "schemaValidationEnforced", Switch(false)),
    Policy("encryption_required", "encryptionRequired", Switch(false)),
    Policy("max_producers_per_topic", "maxProducersPerTopic", Plain),
    Policy("max_consumers_per_topic", "maxConsumersPerTopic", Plain),
    Policy("max_consumers_per_subscription", "maxConsumersPerSubscription", Plain),
    Policy("max_subscriptions_per_topic", "maxSubscriptionsPerTopic", Plain),
    Policy("publishMaxMessageRate", "publishRate", ByCluster),
    Policy("topicDispatchRate", "dispatchRate", ByCluster),
    Policy("subscriptionDispatchRate", "subscriptionDispatchRate", ByCluster),
    Policy("compaction_threshold", "compactionThreshold", Put),
    Policy("skipProtectionEnabled", "skipProtection", Ours),
    Policy("mqttLevels", "mqttLevels", Ours),
    Policy("unmixedBatches", "unmixedBatches", Ours),
];

/// These say where and how the source stores the namespace, which each cluster decides for itself.
const OF_PLACEMENT: &[&str] = &[
    "allowed_clusters",
    "antiAffinityGroup",
    "bundles",
    "deduplicationSnapshotIntervalSeconds",
    "latency_stats_sample_rate",
    "offload_deletion_lag_ms",
    "offload_policies",
    "offload_threshold",
    "offload_threshold_in_seconds",
    "persistence",
    "replication_clusters",
];

/// Whether a field of the description says nothing.
pub fn is_unset(value: &Value) -> bool {
    match value {
        Value::Null => true,
        Value::Array(items) => items.is_empty(),
        Value::Object(members) => members.values().all(is_unset),
        Value::Bool(_) | Value::Number(_) | Value::String(_) => false,
    }
}

/// Whether a policy that is not carried asks for nothing that every server would not do anyway.
fn is_idle(field: &str, value: &Value) -> bool {
    is_unset(value)
        || [json!(false), json!(0), json!(-1), json!("None")].contains(value)
        || (field == "schema_auto_update_compatibility_strategy" && value == "Full")
        || (field == "inactive_topic_policies" && value["deleteWhileInactive"] == false)
}

/// The policies of one namespace.
pub struct Policies(Value);

impl Policies {
    /// `None` if the namespace does not exist.
    pub fn of(cluster: &Cluster) -> Result<Option<Self>> {
        Ok(cluster.admin.get(&format!("namespaces/{}", cluster.namespace))?.unless(&[404])?.map(Self))
    }

    /// Fills in what the source's brokers do for a namespace that does not say, since the target's defaults differ.
    pub fn with_defaults_of(mut self, cluster: &Cluster) -> Result<Self> {
        let mut defaults = json!({ RETENTION: kept_for_ever(), "deduplicationEnabled": false });
        if !cluster.is_ledgerline()? {
            let settings = cluster.admin.get("brokers/configuration/runtime")?.success()?;
            let setting = |name: &str| {
                let text = settings[name].as_str().unwrap_or("null");
                serde_json::from_str(text).unwrap_or_else(|_| json!(text))
            };
            let (minutes, mebibytes) =
                (setting("defaultRetentionTimeInMinutes"), setting("defaultRetentionSizeInMB"));
            defaults = json!({
                RETENTION: { "retentionTimeInMinutes": minutes, "retentionSizeInMB": mebibytes },
                TIME_TO_LIVE: Some(setting("ttlDurationDefaultInSeconds")).filter(|seconds| seconds != 0),
                "deduplicationEnabled": setting("brokerDeduplicationEnabled"),
                STRATEGY: Some(setting("schemaCompatibilityStrategy")).filter(|strategy| strategy != "FULL"),
            });
        }
        for (field, default) in defaults.as_object().into_iter().flatten() {
            if (self.0[field].is_null() || self.0[field] == "UNDEFINED") && !is_unset(default) {
                self.0[field] = default.clone();
            }
        }
        Ok(self)
    }

    pub fn properties(&self) -> BTreeMap<String, String> {
        strings_of(&self.0["properties"])
    }

    pub fn leg(&self) -> Result<Option<Leg>> {
        self.0["properties"][Leg::PROPERTY].as_str().map(str::parse).transpose()
    }

    pub fn is_replicated(&self) -> bool {
        self.0["replication_clusters"].as_array().is_some_and(|clusters| clusters.len() > 1)
    }

    pub fn has_time_to_live(&self) -> bool {
        self.0[TIME_TO_LIVE].as_u64().is_some_and(|seconds| seconds > 0)
    }

    /// The size of a backlog beyond which the target would drop unacked messages.
    pub fn evicting_quota(&self, findings: &Findings) -> Option<u64> {
        let quota = &self.0[QUOTAS]["destination_storage"];
        let evicts = quota["policy"] == "consumer_backlog_eviction" && !findings.is_left(QUOTAS);
        quota["limitSize"].as_u64().filter(|_| evicts)
    }

    /// Each policy that is set and will be carried, with its value.
    pub fn carried<'a>(&'a self, findings: &'a Findings) -> impl Iterator<Item = (&'static str, Value)> + 'a {
        let set = CARRIED.iter().map(|policy| (policy.0, policy.value_in(&self.0)));
        set.filter(|(field, value)| !value.is_null() && !findings.is_left(field))
    }

    /// Notes what the target cannot be given.
    pub fn inspect(&self, is_for_ledgerline: bool, findings: &Findings) {
        for (field, value) in self.0.as_object().into_iter().flatten() {
            let is_carried = match CARRIED.iter().find(|policy| policy.0 == field) {
                Some(Policy(.., Ours)) => is_for_ledgerline || is_idle(field, value),
                Some(Policy(.., ByCluster)) => {
                    !is_for_ledgerline
                        || value
                            .as_object()
                            .is_none_or(|it| it.values().all(|it| it["relativeToPublishRate"] != true))
                }
                Some(_) => true,
                None => {
                    ["auth_policies", "properties"].contains(&&**field)
                        || OF_PLACEMENT.contains(&&**field)
                        || is_idle(field, value)
                }
            };
            if !is_carried {
                findings.cannot_carry(field, format!("the namespace's policy {field}, which is {value}"));
            }
        }
        if let Some(quota) = self.0[QUOTAS].get("message_age") {
            findings.cannot_carry(
                "message_age",
                format!("the namespace's backlog quota by age, which is {quota}"),
            );
        }
        if !is_unset(&self.0["auth_policies"]["subscription_auth_roles"]) {
            findings.cannot_carry(
                "subscription_auth_roles",
                "the reservation of subscriptions for certain roles".into(),
            );
        }
    }

    /// Puts these policies into force on the target, which has the policies `present`.
    pub fn enforce(&self, target: &Cluster, present: &Self, findings: &Findings) -> Result<()> {
        let is_ledgerline = target.is_ledgerline()?;
        for policy in CARRIED.iter().filter(|policy| !findings.is_left(policy.0)) {
            let value = policy.value_in(&self.0);
            if value != policy.value_in(&present.0) && (is_ledgerline || !matches!(policy.2, Ours)) {
                policy.set(target, &value)?;
            }
        }
        Ok(())
    }

    /// The policies under which a target takes every copy, and keeps it.
    pub fn while_copying() -> Self {
        Self(json!({ RETENTION: kept_for_ever(), TIME_TO_LIVE: 0, STRATEGY: "ALWAYS_COMPATIBLE" }))
    }

    /// Adds the properties, and makes the permissions equal. The topics that these name must exist.
    pub fn set_labels_and_grants(&self, target: &Cluster, findings: &Findings) -> Result<()> {
        let mut properties = self.properties();
        properties.remove(Leg::PROPERTY);
        if !properties.is_empty() {
            target
                .admin
                .put(&format!("namespaces/{}/properties", target.namespace), &json!(properties))?
                .success()?;
        }
        if findings.is_left("auth_policies") {
            return Ok(());
        }
        let (wanted, found) = (
            self.grants(target),
            Self::of(target)?.map(|present| present.grants(target)).unwrap_or_default(),
        );
        let revocations =
            found.keys().filter(|path| !wanted.contains_key(*path)).map(|path| target.admin.delete(path));
        let changes = wanted.iter().filter(|(path, actions)| found.get(*path) != Some(actions));
        for answer in revocations.chain(changes.map(|(path, actions)| target.admin.post(path, actions))) {
            // A topic that is missing has been deleted or left behind.
            answer?.unless(&[404]).map_err(|error| with_advice(error, "auth_policies"))?;
        }
        Ok(())
    }

    /// Each role's actions, by the path at which they are granted.
    fn grants(&self, cluster: &Cluster) -> BTreeMap<String, Value> {
        let grants = &self.0["auth_policies"];
        let prefix = format!("persistent://{}/", cluster.namespace);
        let of_topics = grants["destination_auth"].as_object().into_iter().flatten();
        let of_topics = of_topics
            .filter_map(|(topic, roles)| Some((cluster.topic(topic.strip_prefix(&prefix)?).path, roles)));
        let mut all = BTreeMap::new();
        for (path, roles) in
            of_topics.chain([(format!("namespaces/{}", cluster.namespace), &grants["namespace_auth"])])
        {
            let each = roles.as_object().into_iter().flatten();
            all.extend(
                each.map(|(role, actions)| {
                    (format!("{path}/permissions/{}", escaped(role)), actions.clone())
                }),
            );
        }
        all
    }
}

fn kept_for_ever() -> Value {
    json!({ "retentionTimeInMinutes": -1, "retentionSizeInMB": -1 })
}

pub fn with_advice(error: migration::Error, name: &str) -> migration::Error {
    match error {
        migration::Error::Refused(text) => {
            migration::Error::Refused(format!("{text}. To go without it, add --leave {name}"))
        }
        transient => transient,
    }
}

impl Policy {
    /// As it is posted, or null if it is not set.
    fn value_in(&self, description: &Value) -> Value {
        let value = &description[self.0];
        match self.2 {
            Switch(unset) if value == unset => Value::Null,
            Strategy if value == "UNDEFINED" => Value::Null,
            ByCluster => {
                value.as_object().and_then(|rates| rates.values().next().cloned()).unwrap_or_default()
            }
            Quota(kind) if value[kind].is_null() => Value::Null,
            Quota(kind) => json!({ "limitSize": value[kind]["limitSize"], "policy": value[kind]["policy"] }),
            Plain | Put | Ours | Switch(_) | Strategy => value.clone(),
        }
    }

    fn set(&self, target: &Cluster, value: &Value) -> Result<()> {
        let (method, body) = match (self.2, value) {
            (Switch(unset), Value::Null) => (Method::POST, json!(unset)),
            (Strategy, Value::Null) => (Method::PUT, json!("UNDEFINED")),
            (_, Value::Null) => (Method::DELETE, Value::Null),
            (Put | Strategy, _) => (Method::PUT, value.clone()),
            _ => (Method::POST, value.clone()),
        };
        let answer =
            target.admin.call(method, &format!("namespaces/{}/{}", target.namespace, self.1), &body)?;
        answer.success().map(drop).map_err(|error| with_advice(error, self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_policy_that_is_not_known_is_never_dropped_silently() {
        let description = json!({
            "bundles": { "numBundles": 4 }, "offload_threshold": -1, "subscription_auth_mode": "None", "entryFilters": null,
            "a_later_policy": 7, "mqttLevels": 2, "backlog_quota_map": { "message_age": { "limitTime": 60 } },
        });
        let names = |is_for_ledgerline, left: &[&str]| {
            let findings = Findings::new(left.iter().map(|name| name.to_string()).collect());
            Policies(description.clone()).inspect(is_for_ledgerline, &findings);
            findings
                .obstacles()
                .iter()
                .map(|line| line.rsplit(' ').next().unwrap().to_owned())
                .collect::<Vec<_>>()
        };
        assert_eq!(names(true, &[]), ["a_later_policy", "message_age"]);
        assert_eq!(names(false, &["message_age"]), ["a_later_policy", "mqttLevels"]);
    }
}
