//! A message as a line of JSON, which says all that was stored of it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use kafka::batches::visit_headers;
use message::{Metadata, Part, PartProperties};
use pulsar_wire::MessageId;
use records::TopicName;
use records::payload::hex;
use serde::Serialize;
use serde_json::Value;

/// The last millisecond of the year 9999. A producer may write any time, and no later one can be spelled.
const MILLIS_MAX: u64 = 253_402_300_799_999;

/// One message, which may be part of a batch.
pub struct Single<'a> {
    pub topic: &'a TopicName,
    pub id: MessageId,
    /// Its place in its batch.
    pub index: usize,
    /// That of its entry.
    pub metadata: &'a Metadata<'a>,
    pub part: Part<'a>,
    pub properties: PartProperties<'a>,
}

impl Single<'_> {
    /// A record of Kafka's without a time has that of its entry.
    pub fn publish_time(&self) -> u64 {
        self.part.time(self.metadata).unwrap_or(self.metadata.publish_time)
    }
}

/// A payload's value, or else why it does not fit its schema, if it has one.
pub type Decoded = Result<Value, Option<String>>;

/// Every line has every field, so that a reader which guesses the columns from the first lines finds them all.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Line<'a> {
    topic: &'a str,
    id: String,
    index: usize,
    publish_time: String,
    event_time: Option<String>,
    producer: &'a str,
    key: Option<Cow<'a, str>>,
    key_is_base64: bool,
    properties: BTreeMap<&'a str, &'a str>,
    headers: Option<Vec<Header<'a>>>,
    value: Value,
    hex: Option<String>,
    problem: Option<String>,
}

#[derive(Serialize)]
struct Header<'a> {
    name: Cow<'a, str>,
    hex: Option<String>,
}

impl<'a> Line<'a> {
    pub fn new(message: &Single<'a>, decoded: Decoded) -> Self {
        let Single { topic, id, index, metadata, part, .. } = *message;
        let (value, hex, problem) = match decoded {
            Ok(value) => (value, None, None),
            Err(problem) => (Value::Null, part.value.map(hex), problem),
        };
        let key = part
            .key
            .map(|key| str::from_utf8(key).map_or_else(|_| BASE64_STANDARD.encode(key).into(), Cow::from));
        let as_text =
            |[name, value]: [&'a [u8]; 2]| str::from_utf8(name).ok().zip(str::from_utf8(value).ok());
        let properties: BTreeMap<_, _> = message.properties.iter().filter_map(as_text).collect();
        Self {
            topic: topic.as_str(),
            id: format!("{}:{}", id.ledger, id.entry),
            index,
            publish_time: spell(message.publish_time()),
            // Pulsar's clients write a zero for none.
            event_time: part.event_time.filter(|&time| time > 0).map(spell),
            producer: metadata.producer_name,
            key_is_base64: matches!(key, Some(Cow::Owned(_))) || (key.is_some() && part.is_key_base64),
            key,
            headers: headers(message, properties.len()),
            properties,
            value,
            hex,
            problem,
        }
    }
}

/// All of a message's headers in their order, unless the `shown` properties are all of them.
fn headers<'a>(message: &Single<'a>, shown: usize) -> Option<Vec<Header<'a>>> {
    let header =
        |name, value: Option<&[u8]>| Header { name: String::from_utf8_lossy(name), hex: value.map(hex) };
    let mut exact = Vec::new();
    let visit = |bytes| visit_headers(bytes, |name, value| exact.push(header(name, value)));
    if message.part.exact_headers.and_then(visit).is_some() {
        return Some(exact);
    }
    let all = || message.properties.iter().map(|[name, value]| header(name, Some(value))).collect();
    (message.properties.iter().count() > shown).then(all)
}

fn spell(millis: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(millis.min(MILLIS_MAX))).to_string()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_record_of_kafkas_has_its_own_time_and_its_marks() {
        let exact_headers = Some(&b"\x04\x02h\x02\xff\x02h\x01"[..]);
        let stored = Part {
            key: Some(b"/w=="),
            is_key_base64: true,
            value: None,
            event_time: Some(1000),
            exact_headers,
        };
        let mut batch = Vec::new();
        stored.append_to(&[], &mut batch);
        let (part, properties) = Part::split_off(&mut &batch[..]).unwrap();
        let metadata = &Metadata { publish_time: 9000, series_bytes: Some(&[0; 14]), ..Metadata::default() };
        let topic = &"scans".parse().unwrap();
        let single = Single { topic, id: MessageId::new(1, 2), index: 0, metadata, part, properties };
        let line = json!(Line::new(&single, Ok(Value::Null)));
        assert_eq!([&line["publishTime"], &line["eventTime"]], ["1970-01-01T00:00:01.000Z"; 2]);
        assert_eq!((&line["key"], &line["keyIsBase64"]), (&json!("/w=="), &json!(true)));
        assert_eq!(line["headers"], json!([{ "name": "h", "hex": "ff" }, { "name": "h", "hex": null }]));
    }
}
