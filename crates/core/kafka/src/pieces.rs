//! A produce that is larger than a lane's buffers, read one batch at a time.
//!
//! Kafka takes requests of 100 MiB, and after an outage some clients put their whole backlog into one. Each *piece* is carried
//! out as a produce of its own, so it waits for memory and for its turn as any does. The last one's answer is for all.

use bytes::Bytes;
use kafka_protocol::messages::ProduceRequest;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::protocol::StrBytes;
use lane::Decoded;

use crate::bounds::{FRAME_BYTES_MAX, ITEMS_MAX, of_topic};

/// As in Kafka.
pub const REQUEST_BYTES_MAX: usize = 100 << 20;

/// How far such a request has been read.
#[derive(Clone, Debug)]
pub struct Progress {
    head: (i16, i32),
    acks: i16,
    timeout_ms: i32,
    bytes_left: usize,
    topics_left: u32,
    topic: StrBytes,
    partitions_left: u32,
    /// What is left of a batch that is too large to be looked at.
    skipped_left: usize,
    /// The topics and partitions that it has named so far, as [`crate::bounds`] counts them.
    pub items: usize,
}

#[derive(Debug)]
pub struct Piece {
    /// The request's version and correlation ID.
    pub head: (i16, i32),
    /// It has one batch at most.
    pub request: ProduceRequest,
    /// Whether that batch has been left out for its size.
    pub is_too_large: bool,
    /// There is none after the last piece.
    pub rest: Option<Progress>,
}

/// Why no piece can be read.
enum Lack {
    /// With how many bytes the piece takes at least.
    Bytes(usize),
    Sense(&'static str),
}

struct Cursor<'a> {
    bytes: &'a [u8],
    at: usize,
    /// Where the request ends.
    end: usize,
}

impl<'a> Cursor<'a> {
    fn take(&mut self, count: usize) -> Result<&'a [u8], Lack> {
        let start = self.at;
        self.at += count;
        if self.at > self.end {
            return Err(Lack::Sense("it has less than it claims"));
        }
        self.bytes.get(start..self.at).ok_or(Lack::Bytes(self.at))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Lack> {
        Ok(self.take(N)?.try_into().expect("it has that many"))
    }

    /// A count or a length. A negative one stands for null.
    fn count(&mut self) -> Result<u32, Lack> {
        Ok(i32::from_be_bytes(self.array()?).max(0).cast_unsigned())
    }

    fn string(&mut self) -> Result<&'a [u8], Lack> {
        let length = i16::from_be_bytes(self.array()?).max(0);
        self.take(length as usize)
    }
}

impl Piece {
    /// The first piece of a request of `size`, which is its header.
    pub fn first(bytes: &[u8], size: usize) -> Decoded<Self> {
        let mut cursor = Cursor { bytes, at: 6, end: 4 + size };
        let progress = Progress::begin(&mut cursor);
        finish(progress.and_then(|progress| progress.into_piece(&cursor, None, false)), &cursor)
    }

    /// The piece that follows what has been read.
    pub fn next(bytes: &[u8], progress: &Progress) -> Decoded<Self> {
        let mut cursor = Cursor { bytes, at: 0, end: progress.bytes_left };
        let piece = progress.clone().go_on(&mut cursor);
        finish(piece, &cursor)
    }
}

fn finish(piece: Result<Piece, Lack>, cursor: &Cursor) -> Decoded<Piece> {
    match piece {
        Ok(piece) => Decoded::Frame(piece, cursor.at),
        Err(Lack::Bytes(needed)) => Decoded::Partial(Some(needed)),
        Err(Lack::Sense(reason)) => Decoded::Malformed(format!("a produce is malformed: {reason}")),
    }
}

impl Progress {
    fn begin(cursor: &mut Cursor) -> Result<Self, Lack> {
        let head = (i16::from_be_bytes(cursor.array()?), i32::from_be_bytes(cursor.array()?));
        // The client's name, and from version 3 on a transactional ID.
        for _ in 0..if head.0 >= 3 { 2 } else { 1 } {
            cursor.string()?;
        }
        Ok(Self {
            head,
            acks: i16::from_be_bytes(cursor.array()?),
            timeout_ms: i32::from_be_bytes(cursor.array()?),
            topics_left: cursor.count()?,
            bytes_left: 0,
            topic: StrBytes::default(),
            partitions_left: 0,
            skipped_left: 0,
            items: 0,
        })
    }

    fn go_on(mut self, cursor: &mut Cursor) -> Result<Piece, Lack> {
        if self.skipped_left > 0 {
            self.skipped_left -= cursor.take(self.skipped_left.min(cursor.bytes.len().max(1)))?.len();
            return self.into_piece(cursor, None, false);
        }
        if self.partitions_left == 0 {
            let name = str::from_utf8(cursor.string()?).or(Err(Lack::Sense("a topic's name is no text")))?;
            (self.topic, self.partitions_left) = (crate::names::text(name), cursor.count()?);
            self.topics_left -= 1;
            self.items += of_topic(name, self.partitions_left as usize);
            return self.into_piece(cursor, None, false);
        }
        self.partitions_left -= 1;
        let (index, length) = (i32::from_be_bytes(cursor.array()?), cursor.count()? as usize);
        let is_too_large = cursor.at + length > FRAME_BYTES_MAX;
        self.skipped_left = if is_too_large { length } else { 0 };
        let records = Bytes::copy_from_slice(cursor.take(length - self.skipped_left)?);
        let batch = PartitionProduceData::default().with_index(index).with_records(Some(records));
        self.into_piece(cursor, Some(batch), is_too_large)
    }

    fn into_piece(
        mut self,
        cursor: &Cursor,
        batch: Option<PartitionProduceData>,
        is_too_large: bool,
    ) -> Result<Piece, Lack> {
        self.bytes_left = cursor.end - cursor.at;
        let is_last = self.topics_left == 0 && self.partitions_left == 0 && self.skipped_left == 0;
        if is_last != (self.bytes_left == 0) {
            return Err(Lack::Sense("its size is not that of its batches"));
        }
        if self.items > ITEMS_MAX {
            return Err(Lack::Sense("it names too many partitions"));
        }
        let topic = |batch| {
            TopicProduceData::default().with_name(self.topic.clone().into()).with_partition_data(vec![batch])
        };
        let request = ProduceRequest::default()
            .with_acks(self.acks)
            .with_timeout_ms(self.timeout_ms)
            .with_topic_data(batch.map(topic).into_iter().collect());
        Ok(Piece { head: self.head, request, is_too_large, rest: (!is_last).then_some(self) })
    }
}
