//! Reading, uploading and deleting a topic's schemas.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use control::changes::{Author, members_of};
use metadata::catalogue::listing::TopicPages;
use metadata::catalogue::{deletions, namespaces, schemas};
use records::catalogue::SchemaUse;
use records::{Reach, Schema, SchemaVersion, TopicName, feed};
use security::Right;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use topics::admin::Verb;

use crate::api::{Answer, Api, Broker};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::path::{NAMESPACE, Names};
use crate::route::{Routes, get, lookup, post};
use crate::topics::Force;

/// Its definition is binary, and Pulsar translates it for HTTP.
const KEY_VALUE: &str = "KEY_VALUE";
/// Four times as long as a producer is remembered by default.
const KEPT_AFTER_DELETION: Duration = Duration::from_secs(24 * 60 * 60);

pub fn routes() -> Routes {
    let at = |rest: &str| format!("/admin/v2/schemas/{{tenant}}/{{namespace}}/{{topic}}/{rest}");
    Routes::new()
        .route(&at("schema"), get(latest).post(upload).delete(remove))
        .route(&at("version"), post(version))
        .route(&at("compatibility"), post(check))
        .route(&at("schema/{version}"), get(by_version))
        .route(&at("schemas"), get(history))
        .route(&format!("{NAMESPACE}/mirroredSchema"), lookup(mirrored))
}

async fn latest(api: Api, names: Names) -> Answer {
    describe(schemas::get(&api.store, &names.topic.path(), None).await?).map(Json)
}

async fn by_version(api: Api, names: Names) -> Answer {
    describe(schemas::get_undeleted(&api.store, &names.topic.path(), names.get("version")?).await?).map(Json)
}

async fn history(api: Api, names: Names) -> Answer {
    let all = schemas::versions(&api.store, &names.topic.path()).await?.into_iter().map(describe);
    Ok(Json(json!({ "getSchemaResponses": all.collect::<Result<Value, _>>()? })))
}

#[derive(Deserialize)]
struct Wanted {
    /// Its name within the namespace.
    topic: String,
    version: Option<SchemaVersion>,
}

/// What one broker asks of another while it cannot reach etcd.
async fn mirrored(api: Api, names: Names, Query(wanted): Query<Wanted>) -> Result<String, Failure> {
    let topic = format!("{}/{}", names.namespace(), wanted.topic);
    let found = api.store.mirrored_schema(&topic, wanted.version);
    let missing = || Failure::missing(format!("this broker has no copy of that schema of {topic}"));
    found.as_ref().map(transport::json::encode).ok_or_else(missing)
}

#[derive(Deserialize)]
struct Upload {
    #[serde(rename = "type")]
    kind: String,
    schema: Option<String>,
    properties: Option<BTreeMap<String, String>>,
}

impl Upload {
    fn into_schema(self, names: &Names) -> Result<Schema, Failure> {
        let kind = Schema::KINDS.iter().position(|&kind| kind == self.kind && kind != KEY_VALUE);
        Ok(Schema {
            kind: kind.ok_or_else(|| not_over_http(&self.kind))? as i32,
            definition: self.schema.unwrap_or_default().into(),
            name: names.topic.local_name().into(),
            properties: self.properties.into_iter().flatten().collect(),
        })
    }
}

async fn upload(api: Api, names: Names, Body(upload): Body<Upload, true>) -> Answer {
    let schema = upload.into_schema(&names)?;
    let rule = namespaces::policies(&api.store, names.namespace()).await?.compatibility();
    let path = names.topic.path();
    let reach = api.rights.as_ref().map_or(Reach::ALL, |rights| rights.reach(&path, Right::Admin));
    let version = schemas::admit(&api.store, &path, &schema, SchemaUse::Write, rule, reach).await?;
    Ok(Json(json!({ "version": { "version": version } })))
}

async fn version(api: Api, names: Names, Body(upload): Body<Upload, true>) -> Answer {
    let version = schemas::version_of(&api.store, &names.topic.path(), &upload.into_schema(&names)?).await?;
    Ok(Json(json!({ "version": version })))
}

async fn check(
    api: Api,
    names: Names,
    Body(upload): Body<Upload, true>,
) -> Result<(StatusCode, Json<Value>), Failure> {
    let rule = namespaces::policies(&api.store, names.namespace()).await?.compatibility();
    let verdict =
        schemas::is_compatible(&api.store, &names.topic.path(), &upload.into_schema(&names)?, rule).await?;
    Ok((StatusCode::ACCEPTED, Json(json!({ "compatibility": verdict, "schemaCompatibilityStrategy": rule }))))
}

/// Messages name their schema by version, so the numbers are given out again only with force, and once the topic is gone.
async fn remove(api: Api, names: Names, Query(Force { force }): Query<Force>) -> Answer {
    let path = names.topic.path();
    let (version, _) = schemas::get(&api.store, &path, None).await?;
    // The first time, an owner that cannot be told still stops the deletion.
    tell_owners(&api, &names.topic).await?;
    if force {
        schemas::remove(&api.store, &path).await?;
    } else {
        schemas::delete(&api.store, &path).await?;
    }
    tell_owners(&api, &names.topic).await?;
    Ok(Json(json!({ "version": version })))
}

async fn tell_owners(api: &Api, topic: &TopicName) -> Result<(), Failure> {
    let members = match api.whole_of(topic).await {
        Err(Failure { status: StatusCode::NOT_FOUND, .. }) if feed::is_feed(topic.as_str()) => {
            return tell_former_sources(api, topic).await;
        }
        Err(Failure { status: StatusCode::NOT_FOUND, .. }) => return Ok(()),
        whole => api.members(&whole?).await?,
    };
    Author(api).ask_all(&members, &Verb::ForgetSchemas).await?;
    Ok(())
}

/// A deleted feed's sources go on sharing its schemas.
async fn tell_former_sources(api: &Api, deleted: &TopicName) -> Result<(), Failure> {
    let mut pages = TopicPages::of(deleted.namespace());
    while let Some(page) = pages.next(&api.store).await? {
        let mut members = Vec::new();
        for (path, partitions) in page.iter().filter(|(path, _)| feed::covers(&deleted.path(), path)) {
            if let Ok(source) = TopicName::from_path(path) {
                members.extend(members_of(&source, *partitions)?);
            }
        }
        Author(api).ask_all(&members, &Verb::ForgetSchemas).await?;
    }
    Ok(())
}

fn describe((version, schema): (SchemaVersion, Schema)) -> Result<Value, Failure> {
    let kind = schema.kind_name();
    let data = match records::compatibility::halves(&schema).filter(|_| kind == KEY_VALUE) {
        // Spliced as text, because clients compare definitions byte for byte.
        Some(halves) => {
            let [key, value] = halves.map(|half| if half.is_empty() { b"\"\"" } else { half });
            [b"{\"key\":", key, b",\"value\":", value, b"}"].concat()
        }
        None => schema.definition.to_vec(),
    };
    let data = String::from_utf8(data).map_err(|_| not_over_http(kind))?;
    let properties: BTreeMap<_, _> = schema.properties.iter().cloned().collect();
    Ok(json!({ "version": version, "type": kind, "timestamp": 0, "data": data, "properties": properties }))
}

pub fn not_over_http(kind: &str) -> Failure {
    Failure::new(
        StatusCode::NOT_IMPLEMENTED,
        format!("schemas of type {kind} do not go over HTTP; use a client with a pulsar:// URL"),
    )
}

/// Frees the schemas of the topics that were deleted long ago, and have not come back.
pub async fn forget_those_of_deleted_topics(broker: &dyn Broker) {
    let mut earlier = None;
    loop {
        sleep(KEPT_AFTER_DELETION).await;
        let Some(store) = broker.catalogue().map(|catalogue| catalogue.share("")) else { continue };
        if let Some(until) = earlier {
            let _ = schemas::forget_deleted(&store, "", until).await;
        }
        earlier = deletions::now(&store).await.ok().or(earlier);
    }
}

#[test]
fn golden_mirrored_schema() {
    let mut golden = golden::Golden::new(formats::NODE_API, "mirrored-schema");
    golden.heading("A schema from another broker's mirror");
    golden.json::<(SchemaVersion, Schema)>(transport::json::encode, |json| {
        transport::json::decode(json).unwrap()
    });
    golden.check();
}
