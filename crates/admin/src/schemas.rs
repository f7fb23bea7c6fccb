//! Reading and uploading a topic's schemas. They are deleted only with their topic, since its messages
//! name them by version.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use ledger::catalogue::{Schema, SchemaUse, SchemaVersion};
use metadata::catalogue::{namespaces, schemas};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{Answer, Api, Body, Routes};
use crate::failure::Failure;
use crate::path::Names;

/// The types' names, in the order of their numbers in the binary protocol.
#[rustfmt::skip]
const KINDS: [&str; 21] = [
    "NONE", "STRING", "JSON", "PROTOBUF", "AVRO", "BOOLEAN", "INT8", "INT16", "INT32", "INT64", "FLOAT", "DOUBLE",
    "DATE", "TIME", "TIMESTAMP", KEY_VALUE, "INSTANT", "LOCAL_DATE", "LOCAL_TIME", "LOCAL_DATE_TIME",
    "PROTOBUF_NATIVE",
];
/// Its definition is binary, and Pulsar translates it for HTTP.
const KEY_VALUE: &str = "KEY_VALUE";

pub fn routes() -> Routes {
    let at = |rest: &str| format!("/admin/v2/schemas/{{tenant}}/{{namespace}}/{{topic}}/{rest}");
    Routes::new()
        .route(&at("schema"), get(latest).post(upload))
        .route(&at("schema/{version}"), get(by_version))
        .route(&at("schemas"), get(history))
}

async fn latest(api: Api, names: Names) -> Answer {
    describe(schemas::get(&api.store, &names.topic.path(), None).await?).map(Json)
}

async fn by_version(api: Api, names: Names) -> Answer {
    describe(schemas::get(&api.store, &names.topic.path(), Some(names.get("version")?)).await?).map(Json)
}

async fn history(api: Api, names: Names) -> Answer {
    let all = (0..).zip(schemas::history(&api.store, &names.topic.path()).await?).map(describe);
    Ok(Json(json!({ "getSchemaResponses": all.collect::<Result<Value, _>>()? })))
}

#[derive(Deserialize)]
struct Upload {
    #[serde(rename = "type")]
    kind: String,
    schema: Option<String>,
    properties: Option<BTreeMap<String, String>>,
}

async fn upload(api: Api, names: Names, Body(upload): Body<Upload>) -> Answer {
    let kind = KINDS
        .iter()
        .position(|&kind| kind == upload.kind && kind != KEY_VALUE)
        .ok_or_else(|| not_over_http(&upload.kind))?;
    let schema = Schema {
        kind: kind as i32,
        definition: upload.schema.unwrap_or_default().into(),
        name: names.topic.local_name().into(),
        properties: upload.properties.into_iter().flatten().collect(),
    };
    let rule = namespaces::policies(&api.store, names.namespace()).await?.compatibility;
    let version = schemas::admit(&api.store, &names.topic.path(), &schema, SchemaUse::Write, rule).await?;
    Ok(Json(json!({ "version": { "version": version } })))
}

fn describe((version, schema): (SchemaVersion, Schema)) -> Result<Value, Failure> {
    let kind =
        usize::try_from(schema.kind).ok().and_then(|kind| KINDS.get(kind)).copied().unwrap_or("unknown");
    let data = str::from_utf8(&schema.definition)
        .ok()
        .filter(|_| kind != KEY_VALUE)
        .ok_or_else(|| not_over_http(kind))?;
    let properties: BTreeMap<_, _> = schema.properties.iter().cloned().collect();
    Ok(json!({ "version": version, "type": kind, "timestamp": 0, "data": data, "properties": properties }))
}

fn not_over_http(kind: &str) -> Failure {
    Failure::new(
        StatusCode::NOT_IMPLEMENTED,
        format!("schemas of type {kind} do not go over HTTP; use a client with a pulsar:// URL"),
    )
}
