//! Writing messages as Kafka's records. Consecutive ones share a batch, whichever entries they come from.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::BufMut;
use message::{Metadata, Part, PartProperties};

use super::{CHECKSUM_END, HEADER_BYTES, LENGTH_END, MAGIC, varint};

/// In a feed, the topic that a record comes from.
const SOURCE_HEADER: &[u8] = b"ledgerline-topic";
/// A record has one time, and a search goes by the publish time. So a Pulsar message's other time is a header.
const EVENT_TIME_HEADER: &[u8] = b"pulsar-event-time";
/// The value is an entry's whole payload, since that is not what its producer has claimed it to be.
const UNREADABLE_HEADER: &[u8] = b"ledgerline-unreadable";

/// One message on its way to a consumer.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// Its offset, in Kafka's words.
    pub index: u64,
    /// Its key and its value.
    pub part: Part<'a>,
    /// Its headers, unless the part has those.
    pub properties: PartProperties<'a>,
    /// That of its entry.
    pub metadata: &'a Metadata<'a>,
    /// Whether its value stands for an entry that cannot be unpacked.
    pub is_unreadable: bool,
}

impl Record<'_> {
    /// Its timestamp, or -1.
    pub fn time(&self) -> i64 {
        self.part.time(self.metadata).map_or(-1, |time| time.try_into().unwrap_or(i64::MAX))
    }
}

/// What one partition has in the answer to a fetch.
#[derive(Debug, Default)]
pub struct Outgoing {
    is_of_feed: bool,
    bytes: Vec<u8>,
    open: Option<OpenBatch>,
    /// Scratch space for one record's headers.
    headers: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct OpenBatch {
    /// Where it begins among the bytes.
    start: usize,
    first: u64,
    end: u64,
    count: u32,
    times: (i64, i64),
}

impl Outgoing {
    /// No records yet, and room for about so many bytes.
    pub fn new(is_of_feed: bool, bytes: usize) -> Self {
        Self { is_of_feed, bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Adds a record, whose index must be above all that it has.
    #[inline]
    pub fn push(&mut self, record: &Record) {
        let (time, Part { key, value, is_key_base64, .. }) = (record.time(), record.part);
        if self.open.is_none_or(|open| open.end != record.index) {
            self.begin(record.index, time);
        }
        let header_count = self.write_headers(record);
        let open = self.open.as_mut().expect("it has just been begun");
        let (time_delta, place) = (time.wrapping_sub(open.times.0), i64::from(open.count));
        (open.end, open.count, open.times.1) = (open.end + 1, open.count + 1, open.times.1.max(time));
        let decoded = key.filter(|_| is_key_base64).and_then(|key| BASE64_STANDARD.decode(key).ok());
        let key = decoded.as_deref().or(key);
        let numbers = [time_delta, place, header_count].map(varint::size).iter().sum::<usize>();
        let size =
            1 + numbers + varint::size_of_bytes(key) + varint::size_of_bytes(value) + self.headers.len();
        let out = &mut self.bytes;
        varint::put(size as i64, out);
        out.push(0);
        varint::put(time_delta, out);
        varint::put(place, out);
        varint::put_bytes(key, out);
        varint::put_bytes(value, out);
        varint::put(header_count, out);
        out.extend_from_slice(&self.headers);
    }

    /// Has a consumer go on at `end`, as after a compaction. Some mishandle a batch without records, so that is the last
    /// resort. If the last batch cannot be stretched so far, this is left to the next answer.
    pub fn pass_to(&mut self, end: u64) {
        if self.open.is_none() {
            self.begin(end - 1, -1);
        }
        let open = self.open.as_mut().expect("it has been begun");
        if i32::try_from(end - open.first).is_ok() {
            open.end = end;
        }
    }

    /// Whether it only [passes](Self::pass_to) a gap.
    pub fn is_only_a_gap(&self) -> bool {
        self.open.is_some_and(|open| open.count == 0)
    }

    /// All of its batches.
    pub fn finish(mut self) -> Vec<u8> {
        self.close();
        self.bytes
    }

    /// Writes a record's headers to the scratch space, and returns how many they are.
    #[inline]
    fn write_headers(&mut self, record: &Record) -> i64 {
        let (out, mut count) = (&mut self.headers, 0);
        out.clear();
        let mut put = |name: &[u8], value: Option<&[u8]>| {
            // Clients take a name for text, and some fail the whole batch if it is none.
            let name: Cow<str> = String::from_utf8_lossy(name);
            varint::put_bytes(Some(name.as_bytes()), out);
            varint::put_bytes(value, out);
            count += 1;
        };
        // Any producer can write that field, so it is believed only if it is well formed.
        match record.part.exact_headers.filter(|exact| varint::visit_headers(exact, |_, _| {}).is_some()) {
            Some(exact) => _ = varint::visit_headers(exact, &mut put),
            None => record.properties.iter().for_each(|[name, value]| put(name, Some(value))),
        }
        if let Some(time @ 1..) = record.part.event_time.filter(|_| !record.metadata.is_kafkas()) {
            put(EVENT_TIME_HEADER, Some(time.to_string().as_bytes()));
        }
        if record.is_unreadable {
            put(UNREADABLE_HEADER, Some(b"true"));
        }
        if self.is_of_feed {
            put(SOURCE_HEADER, record.metadata.producer_name.split('/').next().map(str::as_bytes));
        }
        count
    }

    fn begin(&mut self, first: u64, time: i64) {
        assert!(self.open.is_none_or(|open| open.end <= first), "indices rise along a topic");
        self.close();
        self.open =
            Some(OpenBatch { start: self.bytes.len(), first, end: first, count: 0, times: (time, time) });
        self.bytes.put_bytes(0, HEADER_BYTES);
    }

    fn close(&mut self) {
        let Some(OpenBatch { start, first, end, count, times }) = self.open.take() else { return };
        let batch = &mut self.bytes[start..];
        let (length, mut header) = (batch.len() - LENGTH_END, &mut batch[..HEADER_BYTES]);
        header.put_u64(first);
        header.put_u32(length as u32);
        // No leader epoch.
        header.put_i32(-1);
        header.put_u8(MAGIC);
        // The checksum, and then the attributes: no compression, and the producers' own times.
        header.put_bytes(0, 4 + 2);
        header.put_u32((end - first - 1) as u32);
        header.put_i64(times.0);
        header.put_i64(times.1);
        // No producer's ID, epoch or sequence number.
        header.put_bytes(0xff, 8 + 2 + 4);
        header.put_u32(count);
        let checksum = crc_fast::crc32_iscsi(&batch[CHECKSUM_END..]);
        batch[CHECKSUM_END - 4..CHECKSUM_END].copy_from_slice(&checksum.to_be_bytes());
    }
}
