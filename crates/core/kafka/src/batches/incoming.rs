//! A producer's batch as an entry, which is a batch as Pulsar's clients lay it out.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Buf;
use kafka_protocol::ResponseError as Code;
use ledger::WallTime;
use message::{BATCH_MESSAGES_MAX, Body, Metadata, Part, Series, UNCOMPRESSED_BYTES_MAX};

use super::codecs::{self, Failure};
use super::{CHECKSUM_END, HEADER_BYTES, LENGTH_END, MAGIC, varint};
use crate::fault::Fault;

/// Key_Shared routes a whole batch by one key, and these batches mix keys. Under one key, each stays in order.
const ORDERING_KEY: &[u8] = b"kafka";
/// Properties are told apart by their names. Of more headers than this, that is not worked out, and none becomes one.
const PROPERTIES_MAX: usize = 256;
/// The work of decompressing the largest batch, with an allowance for its blocks.
const WORK_MAX: usize = UNCOMPRESSED_BYTES_MAX + (1 << 20);
const CODEC_BITS: u16 = 7;
/// The attributes of a batch in a transaction, and of one that ends it.
const TRANSACTION_BITS: u16 = 0x30;

/// A batch that has been checked and converted, and lacks only its metadata.
#[derive(Debug)]
pub struct Incoming {
    payload: Vec<u8>,
    /// If the payload is compressed, its size before that.
    uncompressed_size: Option<u32>,
    count: u32,
    /// The latest of its records' times, if any has one.
    time: Option<u64>,
    numbers: Option<Numbers>,
    digest: u32,
}

/// A producer's ID and epoch, and a batch's first sequence number.
type Numbers = (i64, u16, u32);

impl Incoming {
    /// Converts what a request has for one partition. `room` is the work that its compressed batches may still take, and
    /// `stored_max` the size of the largest message.
    pub fn convert(batch: &[u8], room: &mut usize, stored_max: usize) -> Result<Self, Fault> {
        let invalid = |reason| Fault::new(Code::InvalidRecord, reason);
        if batch.get(16).is_some_and(|&magic| magic != MAGIC) {
            return Err(Fault::new(
                Code::UnsupportedForMessageFormat,
                "only record batches of format 2 are taken",
            ));
        }
        let (mut header, packed) =
            batch.split_at_checked(HEADER_BYTES).ok_or(invalid("the batch is cut short"))?;
        let (_base, length, _leader_epoch, _magic) =
            (header.get_i64(), header.get_u32(), header.get_i32(), header.get_u8());
        if length as usize != batch.len() - LENGTH_END {
            return Err(invalid("a request must have exactly one batch for each partition"));
        }
        if header.get_u32() != crc_fast::crc32_iscsi(&batch[CHECKSUM_END..]) {
            return Err(Fault::new(Code::CorruptMessage, "the batch does not match its checksum"));
        }
        let (attributes, last_delta, first_time, _max_time) =
            (header.get_u16(), header.get_i32(), header.get_i64(), header.get_i64());
        let (producer, epoch, first, count) =
            (header.get_i64(), header.get_i16(), header.get_i32(), header.get_u32());
        if attributes & TRANSACTION_BITS != 0 {
            return Err(invalid(crate::fault::NO_TRANSACTIONS));
        }
        if count == 0
            || i64::from(count) != i64::from(last_delta) + 1
            || (producer >= 0 && (epoch < 0 || first < 0))
        {
            return Err(invalid("the batch's numbers contradict each other"));
        }
        let codec = (attributes & CODEC_BITS) as u8;
        let records = if codec == 0 { Cow::from(packed) } else { unpack(codec, packed, room)?.into() };
        if count > BATCH_MESSAGES_MAX || records.len() > UNCOMPRESSED_BYTES_MAX {
            return Err(too_large());
        }
        let (mut payload, time, digest) =
            transcribe(&records, count, first_time).ok_or(invalid("a record is malformed"))?;
        // A delivery of a batch that is acked in part lists its messages, and that list must fit too.
        let stored_max = stored_max.saturating_sub(count as usize / 5);
        if payload.len() > UNCOMPRESSED_BYTES_MAX {
            return Err(too_large());
        }
        let uncompressed_size = (codec != 0 || payload.len() > stored_max).then_some(payload.len() as u32);
        if uncompressed_size.is_some() {
            payload = lz4_flex::block::compress(&payload);
        }
        let numbers = (producer >= 0).then_some((producer, epoch.cast_unsigned(), first.cast_unsigned()));
        let incoming = Self { payload, uncompressed_size, count, time, numbers, digest };
        if incoming.bytes() > stored_max { Err(too_large()) } else { Ok(incoming) }
    }

    /// How many records it has.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// What it takes in memory.
    pub fn bytes(&self) -> usize {
        self.payload.len()
    }

    /// Whether its resends can be recognised.
    pub fn is_idempotent(&self) -> bool {
        self.numbers.is_some()
    }

    /// Where it lies among its producer's batches. It has come with a token of this `subject`.
    pub fn series(&self, subject: &str) -> Series {
        self.numbers.map_or_else(Series::default, |(id, epoch, first)| {
            // Nobody can have another subject's batch taken for a resend, even if it has learnt that one's ID.
            let producer =
                siphasher::sip::SipHasher13::new_with_keys(id.cast_unsigned(), 0).hash(subject.as_bytes());
            Series { producer: producer.max(1), epoch, first, digest: self.digest.max(1), is_oldest: false }
        })
    }

    /// The entry, as the producer with this name sends it under this number.
    pub fn into_entry(self, producer_name: &str, sequence_id: u64, series: Series, now: WallTime) -> Body {
        let metadata = Metadata {
            producer_name,
            sequence_id,
            highest_sequence_id: sequence_id + u64::from(self.count) - 1,
            publish_time: self.time.unwrap_or(now.0),
            batch_size: Some(self.count),
            ordering_key: Some(ORDERING_KEY),
            compression: if self.uncompressed_size.is_some() { message::LZ4 } else { 0 },
            uncompressed_size: self.uncompressed_size.unwrap_or(self.payload.len() as u32),
            series_bytes: Some(&series.to_bytes()),
            ..Metadata::default()
        };
        Body::compose(&metadata, &self.payload)
    }
}

pub(crate) fn too_large() -> Fault {
    Fault::new(Code::MessageTooLarge, "the batch is too large; lower `batch.size`")
}

/// Decompresses a batch's records, and takes that work from its request's `room`.
fn unpack(codec: u8, packed: &[u8], room: &mut usize) -> Result<Vec<u8>, Fault> {
    let work_max = WORK_MAX.min(*room);
    let outcome = codecs::decompress(codec, packed, work_max);
    // A batch that fails has taken its time too.
    *room -= outcome.as_ref().map_or(work_max, |&(_, work)| work);
    outcome.map(|(records, _)| records).map_err(|failure| match failure {
        Failure::UnknownCodec => Code::UnsupportedCompressionType.into(),
        Failure::Malformed => Fault::new(Code::InvalidRecord, "the batch cannot be decompressed"),
        Failure::TooCostly if work_max == WORK_MAX => too_large(),
        // It is not this batch's fault. Producers send it again at this code, and do not ask for metadata.
        Failure::TooCostly => Fault::new(
            Code::NotEnoughReplicas,
            "the request's earlier batches have used up its time; send this one again",
        ),
    })
}

/// Of a repeated header, Kafka's clients take the last.
fn drop_overridden(properties: &mut Vec<[&[u8]; 2]>) {
    const FEW: usize = 8;
    let is_overridden = |at: usize| properties[at + 1..].iter().any(|[name, _]| *name == properties[at][0]);
    if properties.len() > FEW || (0..properties.len()).any(is_overridden) {
        let mut by_name = Vec::from_iter(properties.drain(..).enumerate().rev());
        by_name.sort_by_key(|&(_, [name, _])| name);
        by_name.dedup_by_key(|&mut (_, [name, _])| name);
        by_name.sort_unstable_by_key(|&(place, _)| place);
        properties.extend(by_name.into_iter().map(|(_, property)| property));
    }
}

/// The payload of a batch with these records, the latest of their times, and their [digest](Series::digest).
fn transcribe(mut records: &[u8], count: u32, first_time: i64) -> Option<(Vec<u8>, Option<u64>, u32)> {
    let mut payload = Vec::with_capacity(records.len() + 12 * records.len().min(count as usize));
    let (mut latest, mut properties) = (None, Vec::<[&[u8]; 2]>::new());
    let mut digest = 0;
    for place in 0..count {
        let mut record = varint::take_bytes(&mut records)??.get(1..)?;
        let event_time = u64::try_from(first_time.wrapping_add(varint::take(&mut record)?)).ok();
        digest = crc32c::crc32c_append(digest, record);
        (varint::take(&mut record)? == i64::from(place)).then_some(())?;
        let (key, value) = (varint::take_bytes(&mut record)?, varint::take_bytes(&mut record)?);
        properties.clear();
        let headers = varint::visit_headers(record, |name, value| {
            let is_text = |bytes| str::from_utf8(bytes).is_ok();
            if properties.len() <= PROPERTIES_MAX
                && let Some(value) = value.filter(|value| is_text(name) && is_text(value))
            {
                properties.push([name, value]);
            }
        })?;
        if properties.len() > PROPERTIES_MAX {
            properties.clear();
        }
        drop_overridden(&mut properties);
        let in_base64 = key.filter(|key| str::from_utf8(key).is_err()).map(|key| BASE64_STANDARD.encode(key));
        let part = Part {
            key: in_base64.as_ref().map(String::as_bytes).or(key),
            is_key_base64: in_base64.is_some(),
            value,
            event_time,
            exact_headers: (headers != properties.len()).then_some(record),
        };
        part.append_to(&properties, &mut payload);
        latest = latest.max(event_time);
    }
    records.is_empty().then_some((payload, latest, digest))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The properties of a record with these headers, each of which has a name and a value of one letter.
    fn properties_of(headers: &[[u8; 2]]) -> Vec<[u8; 2]> {
        let mut record = vec![0, 0, 0, 1, 0];
        varint::put(headers.len() as i64, &mut record);
        record.extend(headers.iter().flat_map(|&[name, value]| [2, name, 2, value]));
        let mut records = Vec::new();
        varint::put(record.len() as i64, &mut records);
        let (payload, ..) = transcribe(&[records, record].concat(), 1, 0).unwrap();
        let (_, properties) = Part::split_off(&mut &payload[..]).unwrap();
        properties.iter().map(|[name, value]| [name[0], value[0]]).collect()
    }

    #[test]
    fn the_last_of_a_repeated_header_counts_and_too_many_are_not_compared() {
        assert_eq!(properties_of(&[*b"b1", *b"a2", *b"c3", *b"a4"]), [*b"b1", *b"c3", *b"a4"]);
        assert_eq!(properties_of(&[*b"a1"; PROPERTIES_MAX]), [*b"a1"]);
        assert!(properties_of(&[*b"a1"; PROPERTIES_MAX + 1]).is_empty());
    }
}
