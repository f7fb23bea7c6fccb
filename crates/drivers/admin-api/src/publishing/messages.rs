//! The body of a request to publish, and the entries that it stands for.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use message::{Body, Metadata};
use metadata::catalogue::schemas;
use pulsar_wire::KeyValue;
use records::{Schema, TopicName};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use topics::NAME_BYTES_MAX;

use crate::api::Api;
use crate::failure::Failure;
use crate::input::{self, Lenient};
use crate::schemas::not_over_http;

/// Their receipts fit in a socket's buffers, so all can be written before any is read.
const MESSAGES_MAX: usize = 1000;
/// The schemas whose encoding of a payload is its text.
const TEXTUAL: [&str; 3] = ["NONE", "STRING", "JSON"];

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Messages {
    messages: Vec<Value>,
    producer_name: Option<String>,
    schema_version: Option<Lenient<i64>>,
    /// A [`Described`], as JSON inside a string.
    value_schema: Option<String>,
    key_schema: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Message {
    payload: String,
    pub key: Option<String>,
    properties: Option<BTreeMap<String, String>>,
    event_time: Option<Lenient<u64>>,
    sequence_id: Option<Lenient<i64>>,
    deliver_at: Option<Lenient<i64>>,
    deliver_after_ms: Option<Lenient<i64>>,
}

#[derive(Deserialize)]
struct Described {
    #[serde(rename = "type")]
    kind: String,
    /// In Base64.
    schema: Option<String>,
    properties: Option<BTreeMap<String, String>>,
}

/// Pulsar's libraries write zero for a number that is not set.
fn if_set(number: Option<Lenient<i64>>) -> Option<i64> {
    number.map(|Lenient(number)| number).filter(|&number| number > 0)
}

impl Messages {
    pub fn producer_name(&self) -> Option<&str> {
        self.producer_name.as_deref().filter(|name| !name.is_empty())
    }

    /// Takes its messages out, without what nothing reads. Whatever is copied for each partition is checked here or with the schema.
    pub fn take_checked(&mut self) -> Result<Vec<Message>, Failure> {
        if self.producer_name().is_some_and(|name| name.len() > NAME_BYTES_MAX) {
            return Err(Failure::refused(format!("names may have {NAME_BYTES_MAX} bytes at most")));
        }
        if self.messages.len() > MESSAGES_MAX {
            return Err(Failure::malformed(format!("it has over {MESSAGES_MAX} messages; send several")));
        }
        let read =
            |(index, json)| input::from_json(&json).map_err(|it| it.within(&format!("messages[{index}]")));
        let trees = std::mem::take(&mut self.messages).into_iter();
        let messages: Vec<Message> = trees.enumerate().map(read).collect::<Result<_, _>>()?;
        let numbers: Vec<_> = messages.iter().filter_map(Message::sequence_id).collect();
        if !(numbers.is_empty() || (numbers.len() == messages.len() && numbers.is_sorted_by(|a, b| a < b))) {
            return Err(Failure::malformed(
                "give no message a `sequenceId`, or give all one that rises from 1 or more",
            ));
        }
        Ok(messages)
    }

    /// `None` for plain bytes.
    pub async fn schema(
        &self,
        api: &Api,
        topic: &TopicName,
        messages: &[Message],
    ) -> Result<Option<pulsar_wire::Schema>, Failure> {
        input::refuse_if_set("keySchema", self.key_schema.clone())?;
        let version = self.schema_version.and_then(|Lenient(version)| version.try_into().ok());
        let schema = match (version, self.value_schema.as_deref().filter(|text| !text.is_empty())) {
            (Some(version), _) => schemas::get(&api.store, &topic.path(), Some(version)).await?.1,
            (None, Some(text)) => described(text, topic).map_err(|failure| failure.within("valueSchema"))?,
            (None, None) => return Ok(None),
        };
        match schema.kind_name() {
            "NONE" => return Ok(None),
            "JSON" => check_payloads_are_json(messages)?,
            kind if !TEXTUAL.contains(&kind) => return Err(not_over_http(kind)),
            _ => {}
        }
        records::versions::check_size(&topic.path(), &schema).map_err(Failure::conflict)?;
        let properties = schema.properties.into_iter().map(|(key, value)| KeyValue { key, value }).collect();
        Ok(Some(pulsar_wire::Schema {
            name: schema.name,
            data: schema.definition,
            kind: schema.kind,
            properties,
        }))
    }
}

fn check_payloads_are_json(messages: &[Message]) -> Result<(), Failure> {
    for (index, message) in messages.iter().enumerate() {
        serde_json::from_str::<IgnoredAny>(&message.payload)
            .map_err(|error| Failure::malformed(error).within(&format!("messages[{index}].payload")))?;
    }
    Ok(())
}

fn described(text: &str, topic: &TopicName) -> Result<Schema, Failure> {
    input::check_values(text.as_bytes())?;
    let Described { kind, schema, properties } = serde_json::from_str(text).map_err(Failure::malformed)?;
    let kind = if kind == "BYTES" { "NONE" } else { &kind };
    let definition = BASE64_STANDARD.decode(schema.unwrap_or_default());
    Ok(Schema {
        kind: Schema::KINDS.iter().position(|&known| known == kind).ok_or_else(|| not_over_http(kind))?
            as i32,
        definition: definition.map_err(|_| Failure::malformed("its `schema` is not in Base64"))?.into(),
        name: topic.local_name().into(),
        properties: properties.into_iter().flatten().collect(),
    })
}

impl Message {
    pub fn sequence_id(&self) -> Option<u64> {
        if_set(self.sequence_id).map(i64::cast_unsigned)
    }

    /// Its entry. `stamped` has what its producer adds.
    pub fn entry(&self, stamped: Metadata) -> Body {
        let after_delay =
            if_set(self.deliver_after_ms).map(|delay| delay.saturating_add_unsigned(stamped.publish_time));
        let metadata = Metadata {
            partition_key: self.key.as_deref().map(str::as_bytes),
            deliver_at: if_set(self.deliver_at).or(after_delay),
            uncompressed_size: self.payload.len() as u32,
            ..stamped
        };
        let properties =
            self.properties.iter().flatten().map(|(name, value)| (name.as_str(), value.as_str()));
        let mut entry = Body::compose_with(&metadata, properties, self.payload.as_bytes());
        // Namesakes may be given one number in one millisecond, and equal bytes would pass for a resend.
        if self.sequence_id().is_none() {
            entry = entry.with_nonce(rand::random());
        }
        match self.event_time {
            Some(Lenient(time @ 1..)) => entry.with_event_time(time),
            _ => entry,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_name_is_refused_before_any_route_is_made() {
        let checked = |bytes| {
            let body = serde_json::json!({ "producerName": "x".repeat(bytes), "messages": [] });
            input::from_json::<Messages>(&body).ok().unwrap().take_checked().is_ok()
        };
        assert_eq!([NAME_BYTES_MAX, NAME_BYTES_MAX + 1].map(checked), [true, false]);
    }

    #[test]
    fn equal_messages_without_an_id_are_no_resends_of_each_other() {
        let message: Message = serde_json::from_str(r#"{"payload": "one pallet"}"#).unwrap();
        let [first, second] = [(); 2].map(|()| message.entry(Metadata::default()));
        assert_ne!(first.bytes, second.bytes);
        assert_eq!(first.metadata(), second.metadata());
    }
}
