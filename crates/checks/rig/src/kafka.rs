//! A client's side of Kafka's protocol. Its batches are the library's, so they owe nothing to the code that is tested.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    DeleteRecordsRequest, FetchRequest, JoinGroupRequest, ListOffsetsRequest, MetadataRequest,
    OffsetCommitRequest, OffsetFetchRequest, ProduceRequest, RequestHeader, SyncGroupRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, Request, StrBytes};
use kafka_protocol::records::{
    Compression, Record, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use lane::turn::{Driver, Step};
use lane::{ClientId, Decoded};
use pulsar::Input;

use crate::Rig;

pub fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.into())
}

/// The highest version of a call that a lane offers.
pub fn version_of<R: Request>() -> i16 {
    kafka::OFFERED.iter().find(|(key, ..)| *key as i16 == R::KEY).expect("it is offered").2
}

/// `None` if the request has something that this version lacks.
pub fn frame_in<R: Request>(version: i16, correlation: i32, request: &R) -> Option<Vec<u8>> {
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    let mut body = Vec::new();
    header.with_correlation_id(correlation).encode(&mut body, R::header_version(version)).ok()?;
    request.encode(&mut body, version).ok()?;
    Some([&(body.len() as u32).to_be_bytes()[..], &body].concat())
}

pub fn frame<R: Request>(correlation: i32, request: &R) -> Vec<u8> {
    frame_in(version_of::<R>(), correlation, request).expect("it fits the highest version")
}

/// The answer in a whole frame, which must bear this correlation ID.
pub fn parse<R: Request>(correlation: i32, mut frame: Bytes) -> R::Response {
    assert_eq!(
        (frame.get_u32() as usize, frame.get_i32()),
        (frame.len() + 4, correlation),
        "answers come in order"
    );
    let answer = R::Response::decode(&mut frame, version_of::<R>()).expect("an answer can be read");
    assert!(frame.is_empty(), "an answer ends with its frame");
    answer
}

/// A batch of a producer with this ID, or -1, whose first record has the sequence number `first`.
pub fn batch(producer: i64, first: i32, values: impl IntoIterator<Item = Bytes>) -> Bytes {
    let record = |(place, value)| Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: -1,
        producer_id: producer,
        producer_epoch: 0,
        timestamp_type: TimestampType::Creation,
        offset: i64::from(place),
        sequence: first.wrapping_add(place),
        timestamp: 1_000 + i64::from(first) + i64::from(place),
        key: None,
        value: Some(value),
        headers: Default::default(),
    };
    let (records, mut bytes) = (Vec::from_iter((0..).zip(values).map(record)), Vec::new());
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut bytes, &records, &options).expect("the records can be written");
    bytes.into()
}

/// The offset and the value of each record in a fetch's batches, and the offset after the last batch.
pub fn records_in(mut batches: Bytes) -> (Vec<(i64, Bytes)>, Option<i64>) {
    let (mut records, mut end) = (Vec::new(), None);
    while !batches.is_empty() {
        end = Some((&batches[..]).get_i64() + i64::from((&batches[23..]).get_i32()) + 1);
        let batch = RecordBatchDecoder::decode(&mut batches).expect("a batch can be read");
        records.extend(
            batch.records.into_iter().map(|record| (record.offset, record.value.unwrap_or_default())),
        );
    }
    (records, end)
}

/// It creates the topic.
pub fn metadata(topic: &str) -> MetadataRequest {
    MetadataRequest::default()
        .with_topics(Some(vec![MetadataRequestTopic::default().with_name(Some(text(topic).into()))]))
}

/// This and the following are about a topic's partition 0.
pub fn produce(topic: &str, batch: Bytes) -> ProduceRequest {
    let partitions = vec![PartitionProduceData::default().with_records(Some(batch))];
    let topics =
        vec![TopicProduceData::default().with_name(text(topic).into()).with_partition_data(partitions)];
    ProduceRequest::default().with_acks(-1).with_timeout_ms(3_000).with_topic_data(topics)
}

pub fn fetch(topic: &str, offset: i64, bytes_max: i32) -> FetchRequest {
    let partitions =
        vec![FetchPartition::default().with_fetch_offset(offset).with_partition_max_bytes(bytes_max)];
    let topics = vec![FetchTopic::default().with_topic(text(topic).into()).with_partitions(partitions)];
    FetchRequest::default().with_min_bytes(1).with_max_wait_ms(200).with_topics(topics)
}

pub fn list_offsets(topic: &str, time: i64) -> ListOffsetsRequest {
    let partitions = vec![ListOffsetsPartition::default().with_timestamp(time)];
    ListOffsetsRequest::default().with_topics(vec![
        ListOffsetsTopic::default().with_name(text(topic).into()).with_partitions(partitions),
    ])
}

pub fn delete_records(topic: &str, offset: i64) -> DeleteRecordsRequest {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
    DeleteRecordsRequest::default().with_topics(vec![
        DeleteRecordsTopic::default().with_name(text(topic).into()).with_partitions(partitions),
    ])
}

/// Its member's session lasts half an hour.
pub fn join(group: &str, member: &str) -> JoinGroupRequest {
    JoinGroupRequest::default()
        .with_group_id(text(group).into())
        .with_member_id(text(member))
        .with_session_timeout_ms(1_800_000)
        .with_protocol_type(text("consumer"))
        .with_protocols(vec![JoinGroupRequestProtocol::default().with_name(text("range"))])
}

/// The member gives itself the assignment `share`.
pub fn sync(group: &str, (member, generation): (&str, i32)) -> SyncGroupRequest {
    let own =
        SyncGroupRequestAssignment::default().with_member_id(text(member)).with_assignment("share".into());
    let request = SyncGroupRequest::default().with_group_id(text(group).into()).with_member_id(text(member));
    request.with_generation_id(generation).with_assignments(vec![own])
}

pub fn commit(
    group: &str,
    (member, generation): (&str, i32),
    topic: &str,
    offset: i64,
) -> OffsetCommitRequest {
    let partitions = vec![OffsetCommitRequestPartition::default().with_committed_offset(offset)];
    OffsetCommitRequest::default()
        .with_group_id(text(group).into())
        .with_member_id(text(member))
        .with_generation_id_or_member_epoch(generation)
        .with_topics(vec![
            OffsetCommitRequestTopic::default().with_name(text(topic).into()).with_partitions(partitions),
        ])
}

/// It asks for all of the group's offsets.
pub fn offsets(group: &str) -> OffsetFetchRequest {
    OffsetFetchRequest::default().with_group_id(text(group).into()).with_topics(None)
}

/// One connection to a [`Rig`].
pub struct Caller {
    pub client: ClientId,
    received: Vec<u8>,
    last_correlation: i32,
    unanswered: VecDeque<i32>,
}

impl Caller {
    pub fn new(rig: &mut Rig) -> Self {
        let client = rig.port.open_next();
        rig.input(Input::ClientOpened(client));
        Self { client, received: Vec::new(), last_correlation: 0, unanswered: VecDeque::new() }
    }

    /// Offers bytes as a socket would bring them. Returns whether they began with a frame, and that was taken.
    pub fn offer(&self, rig: &mut Rig, bytes: &[u8]) -> bool {
        rig.port.traffic().begin_turn(rig.now.time);
        let mut slice =
            rig.port.traffic().begin_read(self.client, rig.now.time).expect("a turn has just begun");
        matches!(
            rig.server.read(rig.now, &mut slice, bytes, &mut rig.port),
            Decoded::Frame(Step::Next | Step::OutOfTime, _)
        )
    }

    /// Sends a request in reads of this size, for as long as the lane takes them. Returns the most that it has left unread.
    pub fn stream<R: Request>(&mut self, rig: &mut Rig, request: &R, read_bytes: usize) -> usize {
        self.last_correlation += 1;
        self.unanswered.push_back(self.last_correlation);
        self.stream_bytes(rig, &frame(self.last_correlation, request), read_bytes)
    }

    /// The same for any bytes. A connection that has sent malformed ones is closed.
    pub fn stream_bytes(&self, rig: &mut Rig, bytes: &[u8], read_bytes: usize) -> usize {
        let (mut unread, mut most) = (0..read_bytes.min(bytes.len()), 0);
        while unread.start < bytes.len() && rig.port.open.contains(&self.client) {
            rig.port.traffic().begin_turn(rig.now.time);
            let mut slice =
                rig.port.traffic().begin_read(self.client, rig.now.time).expect("a turn has just begun");
            match rig.server.read(rig.now, &mut slice, &bytes[unread.clone()], &mut rig.port) {
                Decoded::Frame(Step::Throttled, _) => rig.tick(None),
                Decoded::Frame(_, length) => unread.start += length,
                Decoded::Partial(_) if unread.end == bytes.len() => break,
                Decoded::Partial(_) => unread.end = bytes.len().min(unread.end + read_bytes),
                Decoded::Malformed(_) => {
                    rig.port.open.remove(&self.client);
                    rig.input(Input::ClientClosed(self.client));
                }
            }
            most = most.max(unread.len());
            rig.flush();
        }
        most
    }

    /// Sends a request, and flushes the lane. Storage answers nothing meanwhile.
    pub fn tell<R: Request>(&mut self, rig: &mut Rig, request: &R) {
        self.last_correlation += 1;
        self.unanswered.push_back(self.last_correlation);
        assert!(self.offer(rig, &frame(self.last_correlation, request)), "the request is taken");
        rig.flush();
    }

    /// The next whole frame that it has been sent.
    pub fn next_frame(&mut self, rig: &mut Rig) -> Option<Bytes> {
        let own = rig.port.packets.extract_if(.., |(to, _)| *to == self.client);
        own.for_each(|(_, part)| self.received.extend(part));
        let size = 4 + u32::from_be_bytes(*self.received.first_chunk()?) as usize;
        (size <= self.received.len()).then(|| self.received.drain(..size).collect())
    }

    /// The answer to its oldest open request, if that has come.
    pub fn heard<R: Request>(&mut self, rig: &mut Rig) -> Option<R::Response> {
        let frame = self.next_frame(rig)?;
        Some(parse::<R>(self.unanswered.pop_front().expect("it has asked"), frame))
    }

    /// The same, after as much time as that takes.
    pub fn hear<R: Request>(&mut self, rig: &mut Rig) -> R::Response {
        rig.settle(None);
        for _ in 0..200 {
            match self.heard::<R>(rig) {
                Some(answer) => return answer,
                None => rig.tick(None),
            }
        }
        panic!("a request is never answered")
    }

    pub fn ask<R: Request>(&mut self, rig: &mut Rig, request: &R) -> R::Response {
        self.tell(rig, request);
        self.hear::<R>(rig)
    }
}
