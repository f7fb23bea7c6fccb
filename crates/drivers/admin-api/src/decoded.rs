//! One entry's messages as JSON, each decoded by the schema that it was written with. Pulsar has no such route.

use axum::Json;
use axum::http::StatusCode;
use message::{BatchEntries, Body, Metadata};
use metadata::catalogue::schemas;
use records::{Schema, SchemaVersion, payload};
use serde::Deserialize;
use serde_json::{Value, json};
use topics::MessageId;
use topics::admin::Verb;

use crate::api::{Answer, Api};
use crate::failure::Failure;
use crate::input::Query;
use crate::path::{Names, TOPIC};
use crate::peek;
use crate::route::{Routes, get};

/// Of a batch. The answer says how many it has.
const MESSAGES_MAX: usize = 100;
/// Of a payload that no schema explains.
const RAW_BYTES_MAX: usize = 16 << 10;
/// No further message of a batch is decoded once the answer has this much, since a few bytes can make much JSON.
const JSON_BYTES_MAX: usize = 1 << 20;

pub fn routes() -> Routes {
    Routes::new().route(&format!("{TOPIC}/decoded"), get(decoded))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Wanted {
    /// `earliest`, `latest`, or a ledger and an entry with a colon between.
    message_id: Option<String>,
    /// So many entries later, or earlier.
    #[serde(default)]
    step: i64,
    /// In place of those two, this subscription's oldest unacked entry.
    subscription: Option<String>,
}

impl Wanted {
    fn into_verb(self) -> Result<Verb, Failure> {
        let from = |place, steps| Ok(Verb::PeekFrom { place, steps });
        match (self.subscription, self.message_id.as_deref().map(str::trim)) {
            (Some(name), _) => Ok(Verb::PeekUnacked { name: name.into(), nth: 1 }),
            (None, Some("earliest")) => from(MessageId::EARLIEST, self.step),
            (None, Some("latest") | None) => from(MessageId::LATEST, self.step.saturating_sub(1)),
            (None, Some(text)) => {
                // Clients print the partition and the index too, and some with commas and in brackets.
                let mut numbers =
                    text.trim_matches(['(', ')']).split([':', ',']).map(|part| part.trim().parse());
                let (Some(Ok(ledger)), Some(Ok(entry))) = (numbers.next(), numbers.next()) else {
                    return Err(Failure::malformed(
                        "write a message's ID as LEDGER:ENTRY, or earliest, or latest",
                    ));
                };
                let id = MessageId { ledger, entry };
                if self.step == 0 { Ok(Verb::PeekId(id)) } else { from(id, self.step) }
            }
        }
    }
}

async fn decoded(api: Api, names: Names, Query(wanted): Query<Wanted>) -> Answer {
    let (id, body) = peek::read(&api, &names, wanted.into_verb()?).await?;
    let version =
        body.metadata().map_err(Failure::refused)?.schema_version.try_into().map(u64::from_be_bytes);
    let schema = match version {
        Ok(version) => {
            match schemas::get(&api.store, &names.topic.path(), Some(version)).await.map_err(Failure::from) {
                Err(Failure { status: StatusCode::NOT_FOUND, .. }) => None,
                found => Some(found?),
            }
        }
        Err(_) => None,
    };
    let described = tokio::task::spawn_blocking(move || describe(id, &body, schema.as_ref()));
    described.await.expect("a panic ends the process").map(Json)
}

fn describe(id: MessageId, body: &Body, schema: Option<&(SchemaVersion, Schema)>) -> Result<Value, Failure> {
    let metadata = body.metadata().map_err(Failure::refused)?;
    let messages = match body.uncompressed(&metadata) {
        Some(payload) => messages_of(body, &metadata, &payload, schema.map(|(_, schema)| schema)),
        None => vec![json!({ "properties": {}, "problem": peek::sealed(id) })],
    };
    Ok(json!({
        "messageId": id.to_string(),
        "producerName": metadata.producer_name,
        "sequenceId": metadata.sequence_id.to_string(),
        "publishTime": peek::date_of(metadata.publish_time),
        "deliverAt": metadata.deliver_at.map(|time| peek::date_of(time.max(0).cast_unsigned())),
        "bytes": body.bytes.len(),
        "chunk": metadata.chunk.map(|chunk| json!({ "index": chunk.index, "count": chunk.count })),
        "schema": schema.map(|(version, schema)| json!({ "version": version, "type": schema.kind_name() })),
        "messageCount": metadata.message_count(),
        "messages": messages,
    }))
}

fn messages_of(body: &Body, metadata: &Metadata, payload: &[u8], schema: Option<&Schema>) -> Vec<Value> {
    if metadata.batch_size.is_none() {
        let properties = body.properties().into_iter().map(|pair| (pair.key, pair.value)).collect();
        // A chunk is only a part of its value.
        let schema = schema.filter(|_| metadata.chunk.is_none());
        return vec![message(metadata.partition_key, properties, payload, schema)];
    }
    let (mut batch, mut messages, mut bytes) = (BatchEntries::new(payload), Vec::new(), 0);
    while messages.len() < MESSAGES_MAX && bytes < JSON_BYTES_MAX {
        let (key, properties) = (batch.next_key(), batch.next_properties());
        let Some(Ok(payload)) = batch.next() else { break };
        let properties =
            properties.map(|[name, value]| (String::from_utf8_lossy(name), String::from_utf8_lossy(value)));
        let message = message(key, properties.collect(), payload, schema);
        bytes += message.to_string().len();
        messages.push(message);
    }
    messages
}

/// It has a `value` if its schema explains it, and otherwise its first bytes as `text` or in `hex`.
fn message(key: Option<&[u8]>, properties: Value, payload: &[u8], schema: Option<&Schema>) -> Value {
    let mut message =
        json!({ "key": key.map(String::from_utf8_lossy), "properties": properties, "bytes": payload.len() });
    match schema.map(|schema| payload::decode(schema, payload)) {
        Some(Ok(value)) => {
            message["value"] = value;
            return message;
        }
        Some(Err(reason)) => message["problem"] = format!("it does not fit its schema: {reason}").into(),
        None => {}
    }
    match str::from_utf8(payload) {
        Ok(text) if !text.contains(|letter: char| letter.is_control() && !letter.is_whitespace()) => {
            message["text"] = text[..text.floor_char_boundary(RAW_BYTES_MAX)].into()
        }
        _ => message["hex"] = payload::hex(&payload[..payload.len().min(RAW_BYTES_MAX)]).into(),
    }
    message
}
