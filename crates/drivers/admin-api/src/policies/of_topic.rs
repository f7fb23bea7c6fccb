//! The policies that a topic can have of its own on Pulsar, and cannot have here.
//!
//! Tools read all of them whenever they look at a topic, so each reads as unset. A value that is true here anyway is
//! accepted, but not kept. Any other is refused.

use records::Settings;
use serde_json::{Value, json};

use super::policy::in_force;
use super::unenforced::{has_no_delay_limit, is_no_rate};
use super::{backlog, placement};
use crate::api::{Api, DONE, Done, Reading, if_set};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::path::{Names, TOPIC, cluster_name};
use crate::retention::View;
use crate::route::{Routes, get};

/// The last part of its route, what is in force under a namespace's settings, and whether a value is true anyway.
struct Absent(&'static str, fn(&Settings) -> Value, fn(&Value) -> bool);

#[rustfmt::skip]
const ABSENT: &[Absent] = &[
    Absent("autoSubscriptionCreation", |_| json!({ "allowAutoSubscriptionCreation": true }), |it| it["allowAutoSubscriptionCreation"] == true),
    Absent("deduplicationSnapshotInterval", |_| Value::Null, Value::is_number),
    Absent("delayedDelivery", |_| json!({ "active": true, "tickTime": 1000 }), has_no_delay_limit),
    Absent("dispatcherPauseOnAckStatePersistent", |_| json!(false), |_| false),
    Absent("entryFilters", |_| Value::Null, |_| false),
    Absent("inactiveTopicPolicies", |_| keeps_inactive_topics(), |it| it["deleteWhileInactive"] == false),
    Absent("maxMessageSize", |_| Value::Null, |it| it == 0),
    Absent("maxUnackedMessagesOnSubscription", |_| json!(0), |it| it == 0),
    Absent("offloadPolicies", |_| Value::Null, |_| false),
    Absent("persistence", placement::PERSISTENCE.get, |_| false),
    Absent("replication", |_| json!([cluster_name()]), |it| it.as_array().is_some_and(|clusters| clusters.len() == 1)),
    Absent("replicatorDispatchRate", |_| Value::Null, is_no_rate),
    Absent("schemaCompatibilityStrategy", |settings| json!(settings.policies.compatibility()), |it| it == "UNDEFINED"),
    Absent("subscribeRate", |_| Value::Null, is_no_rate),
    Absent("subscriptionExpirationTime", |_| json!(0), |_| false),
    Absent("subscriptionTypesEnabled", |_| Value::Null, |_| false),
];

fn keeps_inactive_topics() -> Value {
    json!({
        "deleteWhileInactive": false,
        "inactiveTopicDeleteMode": "delete_when_no_subscriptions",
        "maxInactiveDurationSeconds": 60,
    })
}

pub fn routes() -> Routes {
    let routes = Routes::new().route(&format!("{TOPIC}/backlogQuotaMap"), get(backlog_quotas));
    ABSENT.iter().fold(routes, |routes, policy| {
        let set = async move |api, names, Body(value): Body<_>| policy.write(api, names, value).await;
        let methods = get(async move |api, names, Query(view): Query<_>| policy.read(api, names, view).await)
            .post(set)
            .put(set)
            .delete(async move |api, names| policy.write(api, names, json!({})).await);
        routes.route(&format!("{TOPIC}/{}", policy.0), methods)
    })
}

impl Absent {
    async fn read(&self, api: Api, names: Names, View { applied }: View) -> Reading {
        api.members(&names.topic).await?;
        Ok(if_set(if applied { self.1(&in_force(&api, &names).await?) } else { Value::Null }))
    }

    async fn write(&self, api: Api, names: Names, value: Value) -> Done {
        api.members(&names.topic).await?;
        // A request without a body may turn something on, or have its value in the query.
        if [json!([]), json!({})].contains(&value) || self.2(&value) {
            DONE
        } else {
            Err(Failure::not_honoured("topic policy", self.0, &value))
        }
    }
}

async fn backlog_quotas(api: Api, names: Names, Query(View { applied }): Query<View>) -> Reading {
    api.members(&names.topic).await?;
    Ok(if_set(if applied { (backlog::QUOTAS.get)(&in_force(&api, &names).await?) } else { json!({}) }))
}
