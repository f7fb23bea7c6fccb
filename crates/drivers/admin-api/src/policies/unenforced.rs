//! Pulsar's namespace policies that Ledgerline does not act on.
//!
//! A value that is true here anyway, or only a hint, is kept and read back, so that a tool which compares what it set
//! with what it reads comes to rest. Any other value is refused. A policy that is not listed is passed over.

use metadata::catalogue::settings;
use records::Settings;
use serde_json::{Value, json};

use super::policy::{change, note, noted};
use crate::api::{Api, Done, Reading, if_set};
use crate::failure::Failure;
use crate::input::{self, Body, is_empty};
use crate::path::{NAMESPACE, Names, cluster_name};
use crate::route::{Routes, get};

/// Its name in Pulsar's `Policies`, the last part of its route, the JSON of its unset value, and what else may be set.
struct Unenforced(&'static str, Option<&'static str>, &'static str, Accepts);

enum Accepts {
    Nothing,
    /// A limit of 0, which is none.
    Zero,
    /// A rate that limits nothing. Pulsar's `Policies` has one for each cluster, and the route only this cluster's.
    NoRate,
    /// Labels, which the route adds to those that are there.
    Labels,
    If(fn(&Value) -> bool),
}

use Accepts::*;

#[rustfmt::skip]
const UNENFORCED: &[Unenforced] = &[
    Unenforced("max_topics_per_namespace", None, "null", Zero),
    Unenforced("max_unacked_messages_per_consumer", Some("maxUnackedMessagesPerConsumer"), "null", Nothing),
    Unenforced("max_unacked_messages_per_subscription", Some("maxUnackedMessagesPerSubscription"), "null", Zero),
    Unenforced("clusterDispatchRate", None, "null", NoRate),
    Unenforced("replicatorDispatchRate", Some("replicatorDispatchRate"), "null", NoRate),
    Unenforced("clusterSubscribeRate", Some("subscribeRate"), "null", NoRate),
    Unenforced("resource_group_name", None, "null", Nothing),
    Unenforced("entryFilters", None, "null", Nothing),
    Unenforced("subscription_expiration_time_minutes", Some("subscriptionExpirationTime"), "null", Zero),
    Unenforced("subscription_types_enabled", Some("subscriptionTypesEnabled"), "[]", If(has_every_type)),
    Unenforced("subscription_auth_mode", Some("subscriptionAuthMode"), "\"None\"", Nothing),
    Unenforced("autoSubscriptionCreationOverride", Some("autoSubscriptionCreation"), "null", If(|it| it["allowAutoSubscriptionCreation"] == true)),
    Unenforced("inactive_topic_policies", Some("inactiveTopicPolicies"), "null", If(|it| it["deleteWhileInactive"] == false)),
    Unenforced("delayed_delivery_policies", Some("delayedDelivery"), "null", If(has_no_delay_limit)),
    Unenforced("offload_policies", None, "null", Nothing),
    Unenforced("offload_threshold", Some("offloadThreshold"), "-1", Nothing),
    Unenforced("offload_threshold_in_seconds", Some("offloadThresholdInSeconds"), "-1", Nothing),
    // The forerunner of `schema_compatibility_strategy`. "Full" is the default of both.
    Unenforced("schema_auto_update_compatibility_strategy", Some("schemaAutoUpdateCompatibilityStrategy"), "null", If(|it| it == "Full")),
    // Hints for placement. Every namespace is spread over all the shards of the only cluster.
    Unenforced("allowed_clusters", None, "null", If(Value::is_array)),
    Unenforced("antiAffinityGroup", Some("antiAffinity"), "null", If(Value::is_string)),
    Unenforced("bundles", None, "null", If(Value::is_object)),
    Unenforced("properties", Some("properties"), "{}", Labels),
];

fn has_every_type(types: &Value) -> bool {
    let is_among = |kind| types.as_array().is_some_and(|types| types.iter().any(|each| each == kind));
    ["Exclusive", "Failover", "Shared", "Key_Shared"].into_iter().all(is_among)
}

fn is_no_limit(limit: &Value) -> bool {
    limit.is_null() || limit.as_i64().is_some_and(|limit| limit <= 0)
}

pub fn has_no_delay_limit(delays: &Value) -> bool {
    delays["active"] == true && is_no_limit(&delays["maxDeliveryDelayInMillis"])
}

pub fn is_no_rate(rate: &Value) -> bool {
    let limits_nothing = |(name, limit): (&String, _)| !name.contains("ThrottlingRate") || is_no_limit(limit);
    rate.as_object().is_some_and(|fields| fields.iter().all(limits_nothing))
}

pub fn routes() -> Routes {
    let mut routes = Routes::new();
    for policy in UNENFORCED {
        let Unenforced(_, Some(path), ..) = policy else { continue };
        let read = async move |api, names| policy.read(api, names).await;
        let set = async move |api, names, Body(value): Body<_>| policy.write(api, names, value).await;
        let unset = async move |api, names| policy.write(api, names, Value::Null).await;
        routes = routes.route(&format!("{NAMESPACE}/{path}"), get(read).post(set).put(set).delete(unset));
    }
    routes
}

impl Unenforced {
    fn unset(&self) -> Value {
        serde_json::from_str(self.2).expect("the table holds JSON")
    }

    fn get(&self, settings: &Settings) -> Value {
        noted(settings, self.0).unwrap_or_else(|| self.unset())
    }

    fn set(&self, value: &Value, settings: &mut Settings) -> Result<(), Failure> {
        let Self(field, .., accepts) = self;
        let all = |holds: fn(&Value) -> bool| value.as_object().is_some_and(|map| map.values().all(holds));
        let is_unset = is_empty(value) || *value == self.unset();
        let is_accepted = match accepts {
            Nothing => false,
            Zero => value == 0,
            NoRate => all(is_no_rate),
            Labels => all(Value::is_string),
            If(holds) => holds(value),
        };
        if !is_unset && !is_accepted {
            return Err(Failure::not_honoured("policy", field, value));
        }
        note(settings, field, (!is_unset).then(|| value.clone()));
        Ok(())
    }

    async fn read(&self, api: Api, names: Names) -> Reading {
        let value = self.get(&settings::read(&api.store, names.namespace()).await?);
        Ok(if_set(match (&self.3, value) {
            (NoRate, Value::Object(by_cluster)) => by_cluster.into_values().next().unwrap_or_default(),
            (_, value) => value,
        }))
    }

    async fn write(&self, api: Api, names: Names, value: Value) -> Done {
        change(&api, &names, |settings| {
            let value = match (&self.3, &value, self.get(settings)) {
                (NoRate, rate, _) if !rate.is_null() => json!({ cluster_name(): rate }),
                (Labels, Value::Object(new), Value::Object(old)) => {
                    old.into_iter().chain(new.clone()).collect()
                }
                _ => value.clone(),
            };
            self.set(&value, settings)
        })
        .await
    }
}

/// Their names in a new namespace's body.
pub fn names() -> impl Iterator<Item = &'static str> {
    UNENFORCED.iter().map(|policy| policy.0)
}

/// Their part of a namespace's description.
pub fn fields(settings: &Settings) -> impl Iterator<Item = (&'static str, Value)> {
    UNENFORCED.iter().map(|policy| (policy.0, policy.get(settings)))
}

/// Takes a field of a new namespace's body that no enforced policy has.
pub fn set_in_new(field: &str, value: &Value, settings: &mut Settings) -> Result<(), Failure> {
    // Go sends its zero value with every new namespace that has bundles. Pulsar too needs an offloader to act on it.
    let is_unasked = field == "offload_threshold" && value == 0;
    match UNENFORCED.iter().find(|policy| policy.0 == field && !is_unasked) {
        Some(policy) => policy.set(value, settings)?,
        None => input::pass_over(field),
    }
    Ok(())
}
