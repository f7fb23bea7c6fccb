//! Writes messages to standard output, as they are or as lines of JSON.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Stdout, StdoutLock, Write};

use anyhow::{Context, Result, bail};
use pulsar_wire::ServerError;
use records::payload::Decoder;
use records::{Schema, TopicName};
use serde_json::Value;

use super::Brokers;
use super::line::{Decoded, Line, Single};
use super::pipe::Pipe;

const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print each message's id and key before it, separated by tabs
    #[arg(long)]
    verbose: bool,
    /// Print each message as a line of JSON, with its value as its schema reads it
    #[arg(long, conflicts_with = "verbose")]
    json: bool,
}

pub struct Printer {
    format: Format,
    out: BufWriter<StdoutLock<'static>>,
    /// Set if a message counts as printed only once the next program has read it.
    pipe: Option<Pipe<Stdout>>,
    brokers: Brokers,
    /// By their versions, which all partitions share. A schema that has been deleted has none.
    decoders: BTreeMap<Vec<u8>, Option<Decoder>>,
}

impl Printer {
    /// `will_ack` says that each printed message is then gone for its subscription.
    pub fn new(format: Format, brokers: Brokers, will_ack: bool) -> io::Result<Self> {
        let out = BufWriter::with_capacity(BUFFER_BYTES, io::stdout().lock());
        let pipe = if will_ack { Pipe::of(io::stdout())? } else { None };
        Ok(Self { format, out, pipe, brokers, decoders: BTreeMap::new() })
    }

    pub fn print(&mut self, message: &Single) -> Result<()> {
        let Single { topic, id, metadata, part, .. } = *message;
        if self.format.json {
            let decoded = part.value.map(|value| self.decode(topic, metadata.schema_version, value));
            let line = Line::new(message, decoded.transpose()?.unwrap_or(Ok(Value::Null)));
            serde_json::to_writer(&mut self.out, &line).map_err(io::Error::from)?;
        } else {
            if self.format.verbose {
                let key = String::from_utf8_lossy(part.key.unwrap_or_default());
                write!(self.out, "{}:{}\t{key}\t", id.ledger, id.entry)?;
            }
            self.out.write_all(part.value.unwrap_or_default())?;
        }
        self.out.write_all(b"\n")?;
        if let Some(pipe) = &self.pipe {
            self.out.flush()?;
            pipe.wait_until_read()?;
        }
        Ok(())
    }

    pub fn waits_for_its_reader(&self) -> bool {
        self.pipe.is_some()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    fn decode(&mut self, topic: &TopicName, version: &[u8], payload: &[u8]) -> Result<Decoded> {
        if version.is_empty() {
            return Ok(str::from_utf8(payload).map(Value::from).map_err(|_| None));
        }
        Ok(match self.decoder(topic, version)? {
            Some(decoder) => {
                decoder.decode(payload).map_err(|why| Some(format!("it does not fit its schema: {why}")))
            }
            None => Err(Some("its schema no longer exists".into())),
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
