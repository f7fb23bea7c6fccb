//! Creating, listing, finding and deleting topics.

use ::topics::admin::{Outcome, Verb};
use axum::Json;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::MethodFilter;
use control::changes::deletion::{delete_partitioned, delete_plain};
use control::changes::{Author, growth};
use metadata::catalogue::Work;
use metadata::catalogue::{namespaces, topics};
use pulsar_wire::TopicsMode;
use records::kafka_settings::Changes;
use records::partitions::PARTITIONS_MAX;
use records::{Notes, Retention, TopicName};
use serde::Deserialize;
use serde_json::{Value, json};
use transport::credentials;

use crate::api::{Answer, Api, DONE, Done, Reading, if_set};
use crate::compaction;
use crate::failure::Failure;
use crate::input::{self, Body, Lenient, Query};
use crate::listing::{self, Listed};
use crate::path::{Names, TOPIC};
use crate::policies::grants::revoking;
use crate::retention::View;
use crate::route::{Methods, Routes, get, lookup, post, put};
use crate::{owner, stats};

pub fn routes() -> Routes {
    let at = |rest: &str| format!("{TOPIC}/{rest}");
    Routes::new()
        .route("/admin/v2/{domain}/{tenant}/{namespace}", get(list))
        .route("/lookup/v2/topic/{domain}/{tenant}/{namespace}/{topic}", lookup(look_up))
        .route(TOPIC, get(list_partitioned).put(create).delete(remove))
        .route(
            &at("partitions"),
            lookup(partitions).put(create_partitioned).post(grow).delete(remove_partitioned),
        )
        .route(&at("createMissedPartitions"), post(check_partitions))
        .route(&at("properties"), get(properties).put(add_properties).delete(remove_property))
        .route(&at("unload"), put(unload))
        .route(&at("terminate"), post(terminate))
        .route(&at("allowBatches"), post(allow_batches))
        .route(&at("compaction"), get(compaction::status).put(compaction::begin))
        .route(&at("maxUnackedMessagesOnConsumer"), get(unacked_max).post(limit_unacked).delete(lift_unacked))
        .route(&at("stats"), get(stats::stats))
        .route(&at("partitioned-stats"), get(stats::partitioned))
        .route(&at("summary"), get(crate::summary::serve))
        .route(&at("internalStats"), get(stats::internal))
        .route(&at("partitioned-internalStats"), get(stats::partitioned_internal))
        .route(&at("lastMessageId"), get(stats::last_message_id))
        .route(&at("owner"), Methods::default().on(MethodFilter::POST, Work::Forwarded, owner::serve))
}

fn mode_of(names: &Names) -> TopicsMode {
    if names.topic.is_persistent() { TopicsMode::Persistent } else { TopicsMode::NonPersistent }
}

#[derive(Deserialize)]
struct Listing {
    /// Asks for only the topics in one range of Pulsar's hash.
    bundle: Option<String>,
}

async fn list(
    api: Api,
    names: Names,
    Query(Listing { bundle }): Query<Listing>,
) -> Result<Response, Failure> {
    input::refuse_if_set("bundle", bundle)?;
    listing::respond(&api, names.namespace(), mode_of(&names), Listed::Members).await
}

/// Pulsar has this word where a topic's name stands. A route of its own would hide the topic of that name.
async fn list_partitioned(api: Api, names: Names) -> Result<Response, Failure> {
    if names.topic.local_name() != "partitioned" {
        let reason = "Ledgerline does not support GET of a topic itself; ask for its `stats`";
        return Err(Failure::new(StatusCode::NOT_IMPLEMENTED, reason));
    }
    listing::respond(&api, names.namespace(), mode_of(&names), Listed::Partitioned).await
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Lookup {
    listener_name: Option<String>,
}

async fn look_up(api: Api, names: Names, Query(lookup): Query<Lookup>) -> Answer {
    input::refuse_if_set("listenerName", lookup.listener_name)?;
    let Outcome::At(mut owner) = api.ask(&names.topic, Verb::Locate).await? else {
        unreachable!("a lane locates or waits")
    };
    if let Some(peer) = api.peer {
        let address = api.broker.address_for(peer.ip(), owner.broker_url.trim_start_matches("pulsar://"));
        let address = address
            .ok_or_else(|| Failure::unavailable("the gateway has no port for the topic's broker yet"))?;
        owner.broker_url = format!("pulsar://{address}");
    }
    let http_url = credentials::secured(&format!("http://{}:{}", owner.host, owner.http_port));
    // The C++ client, and so Python's and Node's, crashes unless both kinds of broker URL are there.
    if credentials::installed().is_some() {
        let broker_url = owner.broker_url.replacen("pulsar:", "pulsar+ssl:", 1);
        return Ok(Json(json!({ "brokerUrl": "", "brokerUrlTls": broker_url, "httpUrlTls": http_url })));
    }
    let url = owner.broker_url;
    Ok(Json(json!({ "brokerUrl": url, "brokerUrlTls": "", "nativeUrl": url, "httpUrl": http_url })))
}

/// The body is the topic's properties.
async fn create(api: Api, names: Names, Body(properties): Body<Option<Notes>>) -> Done {
    create_with(&api, &names.topic, 0, properties.unwrap_or_default(), Retention::default()).await
}

#[derive(Deserialize)]
struct Partitioning {
    partitions: Lenient<u32>,
    properties: Option<Notes>,
    /// What Kafka's CreateTopics brings.
    #[serde(default, rename = "kafkaSettings")]
    settings: Changes,
}

/// Tools send a bare number, or an object.
async fn create_partitioned(api: Api, names: Names, Body(body): Body<Value>) -> Done {
    let body = if body.is_object() { body } else { json!({ "partitions": body }) };
    let Partitioning { partitions: Lenient(partitions), properties, settings } = input::from_json(&body)?;
    if partitions == 0 {
        return Err(Failure::new(StatusCode::NOT_ACCEPTABLE, "a partitioned topic needs a partition"));
    }
    settings.check().map_err(Failure::refused)?;
    let mut properties = properties.unwrap_or_default();
    let own = settings.create(&mut properties);
    if own == Retention::default() {
        return create_with(&api, &names.topic, partitions, properties, own).await;
    }
    crate::retention::check_kafka_settings(&api, &names).await?;
    create_with(&api, &names.topic, partitions, properties, own).await?;
    crate::retention::await_change(&api, &names).await
}

async fn create_with(
    api: &Api,
    topic: &TopicName,
    partitions: u32,
    properties: Notes,
    own: Retention,
) -> Done {
    if topic.partition_index().is_some() {
        if api.members(topic).await.is_ok() {
            return Err(Failure::conflict(format!("the partition {topic} already exists")));
        }
        return Err(Failure::refused("such a name is a partition's; create the partitioned topic instead"));
    }
    if partitions > 0 {
        topic.partition(PARTITIONS_MAX).map_err(Failure::refused)?;
    }
    namespaces::policies(&api.store, topic.namespace()).await?;
    let path = topic.path();
    api.after_deletion(topic, || topics::create_with(&api.store, &path, partitions, &properties, own))
        .await?;
    DONE
}

/// A partition has those of its whole topic.
async fn properties(api: Api, names: Names) -> Answer {
    let whole = api.whole_of(&names.topic).await?;
    Ok(Json(json!(topics::properties(&api.store, &whole.path()).await?)))
}

async fn add_properties(api: Api, names: Names, Body(more): Body<Option<Notes>>) -> Done {
    let (path, more) = (api.whole_of(&names.topic).await?.path().to_string(), more.unwrap_or_default());
    topics::update_properties(&api.store, &path, |all| all.extend(more.clone())).await?;
    DONE
}

#[derive(Deserialize)]
struct Property {
    key: String,
}

async fn remove_property(api: Api, names: Names, Query(Property { key }): Query<Property>) -> Done {
    let whole = api.whole_of(&names.topic).await?;
    topics::update_properties(&api.store, &whole.path(), |all| _ = all.remove(&key)).await?;
    DONE
}

#[derive(Deserialize)]
struct Creation {
    #[serde(default, rename = "checkAllowAutoCreation")]
    may_create: bool,
}

async fn partitions(api: Api, names: Names, Query(Creation { may_create }): Query<Creation>) -> Answer {
    // This is the only GET that can change anything. Over plain HTTP, a browser does not say which page asks.
    if may_create && api.is_browser {
        let reason = "`checkAllowAutoCreation` may create a topic, so it is not taken from a web browser";
        return Err(Failure::new(StatusCode::FORBIDDEN, reason));
    }
    if let Some(count) = names.topic.coordinators() {
        return Ok(Json(json!({ "partitions": count })));
    }
    Ok(Json(json!({ "partitions": topics::partitions(&api.store, &names.topic.path(), may_create).await? })))
}

async fn grow(
    api: Api,
    names: Names,
    Query(Force { force }): Query<Force>,
    Body(Lenient(partitions)): Body<Lenient<u32>>,
) -> Done {
    if !force {
        growth::check_keys(Author(&api.to_the_end()), &names.topic, partitions).await?;
    }
    growth::grow(Author(&api.to_the_end()), &names.topic, partitions).await?;
    DONE
}

/// A partition has no record of its own, so none can be missing.
async fn check_partitions(api: Api, names: Names) -> Done {
    api.partitions(&names.topic).await.and(DONE)
}

async fn unload(api: Api, names: Names) -> Done {
    api.ask_all(&api.members(&names.topic).await?, &Verb::Unload).await.and(DONE)
}

/// Answers with the last message's id.
async fn terminate(api: Api, names: Names) -> Answer {
    api.check_single(&names.topic).await?;
    api.change(&names.topic, &Verb::Terminate).await?;
    stats::final_message_id(api, names).await
}

/// Lifts what the topic refuses because Go's client has used transactions on it.
async fn allow_batches(api: Api, names: Names) -> Done {
    api.require_finalized().await?;
    api.change(&names.topic, &Verb::AllowBatches).await.and(DONE)
}

async fn unacked_max(api: Api, names: Names, Query(View { applied }): Query<View>) -> Reading {
    let first = &api.members(&names.topic).await?[0];
    let own = api.inspect(first, true).await?.unacked_max;
    Ok(if_set(json!(own.or(applied.then(|| api.broker.unacked_entries_max())))))
}

async fn limit_unacked(api: Api, names: Names, Body(limit): Body<Option<u32>>) -> Done {
    api.change(&names.topic, &Verb::LimitUnacked(limit)).await.and(DONE)
}

async fn lift_unacked(api: Api, names: Names) -> Done {
    limit_unacked(api, names, Body(None)).await
}

#[derive(Deserialize)]
pub struct Force {
    #[serde(default)]
    pub force: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Deletion {
    #[serde(default)]
    force: bool,
    delete_schema: Option<bool>,
}

impl Deletion {
    /// A topic's schemas always go with it, so a request to keep them is refused.
    fn is_forced(&self) -> Result<bool, Failure> {
        match self.delete_schema {
            Some(false) => Err(Failure::not_honoured("parameter", "deleteSchema", &false.into())),
            Some(true) | None => Ok(self.force),
        }
    }
}

async fn remove(api: Api, names: Names, Query(deletion): Query<Deletion>) -> Done {
    revoking(&api, delete_plain(Author(&api.to_the_end()), &names.topic, deletion.is_forced()?)).await??;
    DONE
}

pub async fn remove_partitioned(api: Api, names: Names, Query(deletion): Query<Deletion>) -> Done {
    revoking(&api, delete_partitioned(Author(&api.to_the_end()), &names.topic, deletion.is_forced()?))
        .await??;
    DONE
}
