//! Limits on a topic's clients and on their rates, and enforced schemas. A topic's own replace its namespace's.

use std::num::NonZeroU32;

use records::{Caps, RateCap};
use serde::Deserialize;
use serde_json::{Value, json};

use super::policy::{Policy, change, in_force};
use crate::api::{Api, Done, Reading, if_set};
use crate::failure::Failure;
use crate::input::{Body, Lenient, Query, from_json, is_empty};
use crate::path::{NAMESPACE, Names, TOPIC, cluster_name};
use crate::retention::{self, View};
use crate::route::{Routes, get};

struct Cap {
    /// The last parts of its routes.
    of_namespace: &'static str,
    of_topic: &'static str,
    /// What Pulsar shows as applied if nobody has set it.
    unset: fn() -> Value,
    get: fn(&Caps) -> Value,
    set: fn(&Value, &mut Caps) -> Result<(), Failure>,
}

/// A [`Cap`] for each field of [`Caps`], and its [`Policy`] in a namespace's description.
macro_rules! caps {
    ($($field:ident: $form:ty, $policy:literal, $of_namespace:literal, $of_topic:literal;)*) => {
        const ALL: &[Cap] = &[$(Cap {
            of_namespace: $of_namespace,
            of_topic: $of_topic,
            unset: <$form>::unset,
            get: |caps| caps.$field.map_or(Value::Null, <$form>::show),
            set: |value, caps| <$form>::read(value).map(|read| caps.$field = read),
        }),*];

        pub const POLICIES: &[Policy] = &[$(Policy {
            field: $policy,
            path: None,
            get: |settings| <$form>::describe(settings.retention.caps.$field),
            set: |value, settings, _| <$form>::read_described(value).map(|read| settings.retention.caps.$field = read),
        }),*];
    };
}

caps! {
    producers: Count, "max_producers_per_topic", "maxProducersPerTopic", "maxProducers";
    consumers: Count, "max_consumers_per_topic", "maxConsumersPerTopic", "maxConsumers";
    consumers_per_subscription: Count, "max_consumers_per_subscription", "maxConsumersPerSubscription", "maxConsumersPerSubscription";
    subscriptions: Count, "max_subscriptions_per_topic", "maxSubscriptionsPerTopic", "maxSubscriptionsPerTopic";
    publish_rate: PublishRate, "publishMaxMessageRate", "publishRate", "publishRate";
    dispatch_rate: DispatchRate, "topicDispatchRate", "dispatchRate", "dispatchRate";
    subscription_dispatch_rate: DispatchRate, "subscriptionDispatchRate", "subscriptionDispatchRate", "subscriptionDispatchRate";
    requires_schema: Switch, "schema_validation_enforced", "schemaValidationEnforced", "schemaValidationEnforced";
    compaction_threshold: Threshold, "compaction_threshold", "compactionThreshold", "compactionThreshold";
}

pub fn routes() -> Routes {
    ALL.iter().fold(Routes::new(), |routes, cap| {
        let set = async move |api, names, Body(value): Body<_>| cap.write_namespace(api, names, value).await;
        let of_namespace = get(async move |api, names| cap.read_namespace(api, names).await)
            .post(set)
            .put(set)
            .delete(async move |api, names| cap.write_namespace(api, names, Value::Null).await);
        let of_topic =
            get(async move |api, names, Query(view): Query<_>| cap.read_topic(api, names, view).await)
                .post(async move |api, names, Body(value): Body<_>| cap.write_topic(api, names, value).await)
                .delete(async move |api, names| cap.write_topic(api, names, Value::Null).await);
        routes
            .route(&format!("{NAMESPACE}/{}", cap.of_namespace), of_namespace)
            .route(&format!("{TOPIC}/{}", cap.of_topic), of_topic)
    })
}

impl Cap {
    /// Pulsar's tools expect an answer about a switch, even if it is not set.
    fn show(&self, caps: &Caps, applied: bool) -> Reading {
        let (value, unset) = ((self.get)(caps), (self.unset)());
        Ok(if_set(if value.is_null() && (applied || unset.is_boolean()) { unset } else { value }))
    }

    async fn read_namespace(&self, api: Api, names: Names) -> Reading {
        self.show(&in_force(&api, &names).await?.retention.caps, false)
    }

    async fn read_topic(&self, api: Api, names: Names, View { applied }: View) -> Reading {
        self.show(&retention::read(&api, &names, applied).await?.caps, applied)
    }

    async fn write_namespace(&self, api: Api, names: Names, value: Value) -> Done {
        change(&api, &names, |settings| (self.set)(&value, &mut settings.retention.caps)).await
    }

    async fn write_topic(&self, api: Api, names: Names, value: Value) -> Done {
        (self.set)(&value, &mut Caps::default())?;
        retention::update(api, names, |own| (self.set)(&value, &mut own.caps).expect("it was just read"))
            .await
    }
}

/// How Pulsar writes one kind of cap.
trait Form {
    type Kept;

    fn unset() -> Value;
    fn show(kept: Self::Kept) -> Value;
    fn read(value: &Value) -> Result<Option<Self::Kept>, Failure>;

    /// As a field of a namespace's description.
    fn describe(kept: Option<Self::Kept>) -> Value {
        kept.map_or(Value::Null, Self::show)
    }

    fn read_described(value: &Value) -> Result<Option<Self::Kept>, Failure> {
        Self::read(value)
    }
}

struct Count;

impl Form for Count {
    type Kept = u32;

    fn unset() -> Value {
        json!(0)
    }

    fn show(count: u32) -> Value {
        json!(count)
    }

    fn read(value: &Value) -> Result<Option<u32>, Failure> {
        let check = |Lenient(count): Lenient<i32>| {
            u32::try_from(count).map_err(|_| Failure::refused("a limit cannot be negative; 0 is no limit"))
        };
        from_json::<Option<_>>(value)?.map(check).transpose()
    }
}

struct Threshold;

impl Form for Threshold {
    type Kept = u64;

    fn unset() -> Value {
        json!(0)
    }

    fn show(bytes: u64) -> Value {
        json!(bytes)
    }

    fn read(value: &Value) -> Result<Option<u64>, Failure> {
        let check = |Lenient(bytes): Lenient<i64>| {
            u64::try_from(bytes)
                .map_err(|_| Failure::refused("compactionThreshold cannot be negative; 0 turns it off"))
        };
        from_json::<Option<_>>(value)?.map(check).transpose()
    }
}

struct Switch;

impl Form for Switch {
    type Kept = bool;

    fn unset() -> Value {
        json!(false)
    }

    fn show(is_on: bool) -> Value {
        json!(is_on)
    }

    fn read(value: &Value) -> Result<Option<bool>, Failure> {
        Ok(from_json::<Option<_>>(value)?.map(|Lenient(is_on)| is_on))
    }

    fn describe(is_on: Option<bool>) -> Value {
        json!(is_on == Some(true))
    }

    /// Tools send `false` with every new namespace, which should not cost it a record.
    fn read_described(value: &Value) -> Result<Option<bool>, Failure> {
        Ok(Self::read(value)?.filter(|&is_on| is_on))
    }
}

#[derive(Deserialize)]
struct PublishRate {
    #[serde(rename = "publishThrottlingRateInMsg")]
    messages: Option<Lenient<i64>>,
    #[serde(rename = "publishThrottlingRateInByte")]
    bytes: Option<Lenient<i64>>,
}

impl Form for PublishRate {
    type Kept = RateCap;

    fn unset() -> Value {
        Self::show(NO_RATE)
    }

    fn show(rate: RateCap) -> Value {
        json!({ "publishThrottlingRateInMsg": rate.messages, "publishThrottlingRateInByte": rate.bytes })
    }

    fn read(value: &Value) -> Result<Option<RateCap>, Failure> {
        Ok(from_json::<Option<Self>>(value)?.map(|rate| rate_of(rate.messages, rate.bytes)))
    }

    fn describe(rate: Option<RateCap>) -> Value {
        by_cluster::<Self>(rate)
    }

    fn read_described(value: &Value) -> Result<Option<RateCap>, Failure> {
        of_only_cluster::<Self>(value)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct DispatchRate {
    #[serde(rename = "dispatchThrottlingRateInMsg")]
    messages: Option<Lenient<i64>>,
    #[serde(rename = "dispatchThrottlingRateInByte")]
    bytes: Option<Lenient<i64>>,
    rate_period_in_second: Option<Lenient<u32>>,
    relative_to_publish_rate: Option<Lenient<bool>>,
}

impl Form for DispatchRate {
    type Kept = RateCap;

    fn unset() -> Value {
        Self::show(NO_RATE)
    }

    fn show(rate: RateCap) -> Value {
        json!({
            "dispatchThrottlingRateInMsg": rate.messages,
            "dispatchThrottlingRateInByte": rate.bytes,
            "ratePeriodInSecond": rate.seconds,
            "relativeToPublishRate": false,
        })
    }

    fn read(value: &Value) -> Result<Option<RateCap>, Failure> {
        let Some(given) = from_json::<Option<Self>>(value)? else { return Ok(None) };
        let rate = rate_of(given.messages, given.bytes);
        if rate.limits_anything() && matches!(given.relative_to_publish_rate, Some(Lenient(true))) {
            return Err(Failure::not_honoured("field", "relativeToPublishRate", &json!(true)));
        }
        // Go sends zero for a period that was left out.
        let seconds = given.rate_period_in_second.and_then(|Lenient(seconds)| NonZeroU32::new(seconds));
        Ok(Some(RateCap { seconds: seconds.unwrap_or(rate.seconds), ..rate }))
    }

    fn describe(rate: Option<RateCap>) -> Value {
        by_cluster::<Self>(rate)
    }

    fn read_described(value: &Value) -> Result<Option<RateCap>, Failure> {
        of_only_cluster::<Self>(value)
    }
}

const NO_RATE: RateCap = RateCap { messages: -1, bytes: -1, seconds: NonZeroU32::MIN };

fn rate_of(messages: Option<Lenient<i64>>, bytes: Option<Lenient<i64>>) -> RateCap {
    let [messages, bytes] = [messages, bytes].map(|amount| amount.map_or(-1, |Lenient(amount)| amount));
    RateCap { messages, bytes, ..NO_RATE }
}

/// A namespace's description has a rate for each cluster.
fn by_cluster<F: Form>(rate: Option<F::Kept>) -> Value {
    rate.map_or(Value::Null, |rate| json!({ cluster_name(): F::show(rate) }))
}

fn of_only_cluster<F: Form>(value: &Value) -> Result<Option<F::Kept>, Failure> {
    let mut rates = value.as_object().into_iter().flat_map(|by_cluster| by_cluster.values());
    match rates.next() {
        None if is_empty(value) => Ok(None),
        Some(first) if rates.all(|other| other == first) => F::read(first),
        None | Some(_) => {
            Err(Failure::refused("there is only one cluster, so give one rate, under any name"))
        }
    }
}
