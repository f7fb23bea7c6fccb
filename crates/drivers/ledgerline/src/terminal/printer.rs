//! Writes messages to standard output, as they are or as lines of JSON.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{self, BufWriter, StdoutLock, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use message::Metadata;
use pulsar_wire::{MessageId, ServerError};
use records::payload::{self, Decoder};
use records::{Schema, TopicName};
use serde::Serialize;
use serde_json::Value;

use super::Brokers;

const BUFFER_BYTES: usize = 256 << 10;
/// The last millisecond of the year 9999. A producer may write any time, and no later one can be spelled.
const MILLIS_MAX: u64 = 253_402_300_799_999;

#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print each message's id and key before it, separated by tabs
    #[arg(long)]
    verbose: bool,
    /// Print each message as a line of JSON, with its value as its schema reads it
    #[arg(long, conflicts_with = "verbose")]
    json: bool,
}

/// One message, which may be part of a batch.
pub struct Single<'a> {
    pub key: Option<&'a [u8]>,
    pub properties: BTreeMap<Cow<'a, str>, Cow<'a, str>>,
    pub payload: &'a [u8],
}

/// Every line has every field, so that a reader which guesses the columns from the first lines finds them all.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Line<'a> {
    topic: &'a str,
    id: String,
    index: usize,
    publish_time: String,
    producer: &'a str,
    key: Option<Cow<'a, str>>,
    properties: &'a BTreeMap<Cow<'a, str>, Cow<'a, str>>,
    value: Value,
    hex: Option<String>,
    problem: Option<String>,
}

pub struct Printer {
    format: Format,
    out: BufWriter<StdoutLock<'static>>,
    brokers: Brokers,
    /// By their versions, which all partitions share. A schema that has been deleted has none.
    decoders: BTreeMap<Vec<u8>, Option<Decoder>>,
}

impl Printer {
    pub fn new(format: Format, brokers: Brokers) -> Self {
        let out = BufWriter::with_capacity(BUFFER_BYTES, io::stdout().lock());
        Self { format, out, brokers, decoders: BTreeMap::new() }
    }

    /// `index` is the message's place in its batch.
    pub fn print(
        &mut self,
        topic: &TopicName,
        (id, index): (MessageId, usize),
        metadata: &Metadata,
        message: &Single,
    ) -> Result<()> {
        if self.format.json {
            let line = self.line(topic, (id, index), metadata, message)?;
            serde_json::to_writer(&mut self.out, &line).map_err(io::Error::from)?;
        } else {
            if self.format.verbose {
                write!(
                    self.out,
                    "{}:{}\t{}\t",
                    id.ledger,
                    id.entry,
                    String::from_utf8_lossy(message.key.unwrap_or_default())
                )?;
            }
            self.out.write_all(message.payload)?;
        }
        Ok(self.out.write_all(b"\n")?)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    fn line<'a>(
        &mut self,
        topic: &'a TopicName,
        (id, index): (MessageId, usize),
        metadata: &Metadata<'a>,
        message: &'a Single,
    ) -> Result<Line<'a>> {
        let decoded = match metadata.schema_version {
            [] => str::from_utf8(message.payload).map(Value::from).map_err(|_| None),
            version => match self.decoder(topic, version)? {
                Some(decoder) => decoder
                    .decode(message.payload)
                    .map_err(|why| Some(format!("it does not fit its schema: {why}"))),
                None => Err(Some("its schema no longer exists".into())),
            },
        };
        let (value, hex, problem) = match decoded {
            Ok(value) => (value, None, None),
            Err(problem) => (Value::Null, Some(payload::hex(message.payload)), problem),
        };
        let time = UNIX_EPOCH + Duration::from_millis(metadata.publish_time.min(MILLIS_MAX));
        Ok(Line {
            topic: topic.as_str(),
            id: format!("{}:{}", id.ledger, id.entry),
            index,
            publish_time: humantime::format_rfc3339_millis(time).to_string(),
            producer: metadata.producer_name,
            key: message.key.map(String::from_utf8_lossy),
            properties: &message.properties,
            value,
            hex,
            problem,
        })
    }

    fn decoder(&mut self, topic: &TopicName, version: &[u8]) -> Result<Option<&Decoder>> {
        if !self.decoders.contains_key(version) {
            let schema = self.brokers.ask(|broker| match broker.schema_of(topic.as_str(), version)? {
                Ok(schema) => Ok(Some(schema)),
                Err((ServerError::TopicNotFound, _)) => Ok(None),
                Err((_, reason)) => bail!(reason),
            });
            let decoder = schema.with_context(|| format!("cannot read a schema of {topic}"))?.map(|schema| {
                let properties = schema.properties.into_iter().map(|pair| (pair.key, pair.value)).collect();
                Decoder::lasting(Schema {
                    kind: schema.kind,
                    definition: schema.data,
                    name: schema.name,
                    properties,
                })
            });
            self.decoders.insert(version.to_vec(), decoder);
        }
        Ok(self.decoders[version].as_ref())
    }
}
