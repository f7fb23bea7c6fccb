//! A `PUBLISH` as an entry, and the reverse. Its name is the key, and all its properties are the entry's, so that
//! Pulsar's clients can read and set them.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use ledger::WallTime;
use message::{Body, EXPIRY_SECONDS, KeyValue, Metadata};
use mqtt_proto::v5::{Publish, PublishProperties, UserProperty};

use crate::names::is_plain;

const CONTENT_TYPE: &str = "mqtt-content-type";
const RESPONSE_TOPIC: &str = "mqtt-response-topic";
/// It is written in Base64.
const CORRELATION_DATA: &str = "mqtt-correlation-data";
const IS_TEXT: &str = "mqtt-is-text";

/// The bytes of the entry for a message of the session with this name.
pub fn entry_of(publish: &Publish, session: &str, now: WallTime) -> Bytes {
    let Publish { topic_name, payload, properties, .. } = publish;
    let standard: [(&str, Option<Cow<str>>); 5] = [
        (CONTENT_TYPE, properties.content_type.as_deref().map(Cow::from)),
        (RESPONSE_TOPIC, properties.response_topic.as_deref().map(Cow::from)),
        (
            CORRELATION_DATA,
            properties.correlation_data.as_ref().map(|data| BASE64_STANDARD.encode(data).into()),
        ),
        (EXPIRY_SECONDS, properties.message_expiry_interval.map(|seconds| seconds.to_string().into())),
        (IS_TEXT, properties.payload_is_utf8.map(|is_text| is_text.to_string().into())),
    ];
    let standard = standard.iter().filter_map(|(name, value)| Some((*name, value.as_deref()?)));
    let own = properties.user_properties.iter().map(|property| (&*property.name, &*property.value));
    let metadata = Metadata {
        producer_name: session,
        publish_time: now.0,
        partition_key: Some(topic_name.as_bytes()),
        uncompressed_size: payload.len() as u32,
        ..Metadata::default()
    };
    Body::compose_with(&metadata, own.chain(standard), payload).bytes
}

/// Lets an entry's bytes be read. Its checksum is not worked out.
pub fn body_of(entry: Bytes) -> Body {
    Body { crc: 0, bytes: entry }
}

/// The payload and the properties of any producer's message. Those that MQTT cannot carry are left out. An expiry of
/// zero means that it has passed.
pub fn contents_of(entry: &Bytes, now: WallTime) -> (Bytes, PublishProperties) {
    let body = body_of(entry.clone());
    let payload = entry.slice(entry.len() - body.payload().map_or(0, <[u8]>::len)..);
    let is_string = |text: &str| text.len() <= u16::MAX.into() && is_plain(text);
    let mut properties = PublishProperties::default();
    for KeyValue { key, value } in body.properties() {
        match key.as_str() {
            CORRELATION_DATA => {
                let data = BASE64_STANDARD.decode(value).ok().filter(|data| data.len() <= u16::MAX.into());
                properties.correlation_data = data.map(Bytes::from);
            }
            _ if !(is_string(&key) && is_string(&value)) => {}
            CONTENT_TYPE => properties.content_type = Some(value.into()),
            RESPONSE_TOPIC => {
                properties.response_topic = value.as_str().try_into().ok().filter(|_| !value.is_empty())
            }
            IS_TEXT => properties.payload_is_utf8 = Some(value == "true" && str::from_utf8(&payload).is_ok()),
            EXPIRY_SECONDS => {
                let published = body.metadata().map_or(now.0, |metadata| metadata.publish_time);
                let age = (now.0.saturating_sub(published) / 1000).try_into().unwrap_or(u32::MAX);
                properties.message_expiry_interval =
                    value.parse().ok().map(|life: u32| life.saturating_sub(age));
            }
            _ => properties.user_properties.push(UserProperty { name: key.into(), value: value.into() }),
        }
    }
    (payload, properties)
}

pub fn has_expired(entry: &Bytes, now: WallTime) -> bool {
    contents_of(entry, now).1.message_expiry_interval == Some(0)
}
