//! What a copy says of itself. It is all the state that a migration has, and it is stored together with the message.
//!
//! The stamp is a field of the metadata that clients pass over. It is no property, since an application that publishes a
//! message again, as to a dead-letter topic, would take its properties along, and the result would pass for a copy.

use message::fields::{Fields, Value, put_bytes, put_number, put_sized, split_sized};
use message::{Body, COPIED_FROM_KAFKA};
use prost::Message;

use crate::entry::{Entry, Id};
use crate::error::{Error, Result};

const STAMP: u64 = 2030;
const SCHEMA_VERSION: u64 = 16;
const CHUNK_UUID: u64 = 26;

/// The last entry of each copied message has one.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Stamp {
    /// The ID of the original.
    #[prost(message, required, tag = "1")]
    pub origin: Id,
    /// Counts the copies from 1, so that a hole or a repeat shows.
    #[prost(uint64, tag = "2")]
    pub ordinal: u64,
    /// The ID of a somewhat earlier message on this side. These lead back to any origin without reading the whole topic.
    #[prost(message, optional, tag = "3")]
    pub anchor: Option<Id>,
    /// The ordinal of that message, or 0 if it has none.
    #[prost(uint64, tag = "5")]
    pub anchor_ordinal: u64,
    /// The first chunk of the oldest message that was still incomplete at the origin. Copying resumes from there.
    #[prost(message, optional, tag = "4")]
    pub resume: Option<Id>,
    /// Whose IDs `origin` and `resume` are.
    #[prost(message, required, tag = "6")]
    pub source: Source,
}

/// The topic that a copy has come from. An ID of one says nothing about another, although both have the same name: the
/// namespace may have been in a third cluster since, and a topic may have been deleted and made again.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Source {
    /// The number of the [leg](crate::Leg).
    #[prost(uint32, tag = "1")]
    pub leg: u32,
    /// [What its server said](crate::Stats::life) then.
    #[prost(uint64, optional, tag = "2")]
    pub life: Option<u64>,
}

impl Stamp {
    /// `None` for a message that an application has published on this side.
    pub fn of(entry: &Entry) -> Result<Option<Self>> {
        let metadata = split_sized(&entry.body.bytes).unwrap_or_default().0;
        let found = Fields::new(metadata).find_map(|field| match field {
            Ok((STAMP, Value::Bytes(stamp))) => Some(stamp),
            _ => None,
        });
        let damaged = |_| Error::Refused(format!("entry {} has a stamp that cannot be read", entry.id));
        found.map(Self::decode).transpose().map_err(damaged)
    }
}

/// Whether a field is true only on the server that has stored it.
fn is_local(tag: u64) -> bool {
    const REPLICATION: [u64; 2] = [5, 7];
    const TRANSACTION: [u64; 2] = [22, 23];
    // Ledgerline's notes on who sent the entry, in which transaction, and with which index.
    const BROKERS: std::ops::RangeInclusive<u64> = 2037..=2047;
    tag == STAMP || REPLICATION.contains(&tag) || TRANSACTION.contains(&tag) || BROKERS.contains(&tag)
}

/// What to store on the target for an entry whose metadata is well formed. The payload stays as it is.
pub fn copy_of(body: &Body, stamp: Option<Stamp>, schema_version: Option<u64>, uuid: Option<&[u8]>) -> Body {
    let (metadata, payload) = split_sized(&body.bytes).expect("the metadata was read");
    let mut bytes = Vec::with_capacity(body.bytes.len() + 96);
    put_sized(&mut bytes, |out| {
        let (mut fields, mut start) = (Fields::new(metadata), 0);
        while let Some(Ok((tag, _))) = fields.next() {
            let end = metadata.len() - fields.remaining();
            match (tag, schema_version, uuid) {
                (SCHEMA_VERSION, Some(version), _) => put_bytes(tag, &version.to_be_bytes(), out),
                (CHUNK_UUID, _, Some(uuid)) => put_bytes(tag, uuid, out),
                _ if is_local(tag) => {}
                _ => out.extend_from_slice(&metadata[start..end]),
            }
            start = end;
        }
        // Its records keep their own times.
        if body.metadata().is_ok_and(|metadata| metadata.series_bytes.is_some()) {
            put_number(COPIED_FROM_KAFKA, 1, out);
        }
        stamp.inspect(|stamp| put_bytes(STAMP, &stamp.encode_to_vec(), out));
    });
    bytes.extend_from_slice(payload);
    Body::new(bytes.into())
}

/// What tells a message from all others, on both servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// Its ID where it was read.
    pub id: Id,
    /// Its ID on the other server, if it was copied from there.
    pub origin: Option<Id>,
    /// IDs alone could match by chance, if the other server is not the one that it came from.
    pub digest: u64,
}

impl Identity {
    pub fn of(entry: &Entry) -> Result<Self> {
        Ok(Self {
            id: entry.id,
            origin: Stamp::of(entry)?.map(|stamp| stamp.origin),
            digest: entry.digest()?,
        })
    }

    /// Whether one of the two, which are on different servers, is a copy of the other.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.digest == other.digest && (self.origin == Some(other.id) || other.origin == Some(self.id))
    }
}

#[cfg(test)]
mod tests {
    use message::{Metadata, Series};

    use super::*;

    #[test]
    fn a_batch_of_kafkas_stays_one_through_every_copy_but_loses_its_series() {
        let series = Series { producer: 7, ..Series::default() }.to_bytes();
        let mut body =
            Body::compose(&Metadata { series_bytes: Some(&series), ..Metadata::default() }, b"scan");
        for _ in 0..2 {
            body = copy_of(&body, None, None, None);
            let metadata = body.metadata().unwrap();
            assert!(metadata.is_kafkas() && metadata.series().is_none());
        }
    }
}
