//! The calls about one place in each partition, which a reader of its own finds.
//!
//! ListOffsets says where a partition begins or ends, or its first record of some time. DeleteRecords has it begin later.

use std::task::Poll;
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{
    DeleteRecordsRequest, DeleteRecordsResponse, ListOffsetsRequest, ListOffsetsResponse, TopicName,
};
use ledger::{Time, WallTime};
use topics::Target;

use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::Head;
use crate::homes::Homes;
use crate::names::whole_topic;
use crate::session::Session;

/// Clients wait half a minute, and then take the whole broker for dead.
const PATIENCE: Duration = Duration::from_secs(20);
/// Nothing announces that a reader has passed over the last entries, so a search by time looks this often.
const SEARCH_POLL: Duration = Duration::from_millis(50);
const LATEST: i64 = -1;
const EARLIEST: i64 = -2;

/// An offset and a time, of which either may be -1.
type Place = Result<(i64, i64), Fault>;
type ByTopic<T> = Vec<(TopicName, Vec<(i32, T)>)>;

enum Lookup {
    /// With the id of its reader.
    Open(u64, Target),
    Done(Place),
}

pub struct Places {
    head: Head,
    topics: ByTopic<Lookup>,
    deadline: Option<Time>,
    answer: fn(Head, ByTopic<Place>) -> Vec<u8>,
}

impl Lookup {
    fn begin(
        name: &str,
        index: i32,
        target: Result<Target, Fault>,
        session: &mut Session,
        cx: &mut Cx,
    ) -> (i32, Self) {
        let open = |target| Ok(Self::Open(session.open_reader(&(name.into(), index), target, cx)?, target));
        (index, target.and_then(open).unwrap_or_else(|fault| Self::Done(Err(fault))))
    }
}

pub fn list_offsets(head: Head, request: ListOffsetsRequest, session: &mut Session, cx: &mut Cx) -> Places {
    let topics = request.topics.into_iter().map(|topic| {
        let each = topic.partitions.iter().map(|wanted| {
            let target = match wanted.timestamp {
                LATEST => Ok(Target::End),
                EARLIEST => Ok(Target::First),
                time => time
                    .try_into()
                    .map(|time| Target::Time(WallTime(time)))
                    .or(Err(Code::UnsupportedVersion.into())),
            };
            Lookup::begin(&topic.name, wanted.partition_index, target, session, cx)
        });
        (topic.name.clone(), each.collect())
    });
    let answer = |head: Head, places: ByTopic<Place>| {
        let topics = places.into_iter().map(|(name, partitions)| {
            let each = partitions.into_iter().map(|(partition, place)| {
                let answer = ListOffsetsPartitionResponse::default().with_error_code(code_of(&place));
                let (offset, time) = place.unwrap_or((-1, -1));
                answer.with_partition_index(partition).with_offset(offset).with_timestamp(time)
            });
            ListOffsetsTopicResponse::default().with_name(name).with_partitions(each.collect())
        });
        head.answer(&ListOffsetsResponse::default().with_topics(topics.collect()))
    };
    Places { head, topics: topics.collect(), deadline: None, answer }
}

/// Only whole entries go, so the answer may name an earlier offset than the request.
pub fn delete_records(
    head: Head,
    request: DeleteRecordsRequest,
    session: &mut Session,
    cx: &mut Cx,
) -> Places {
    let topics = request.topics.into_iter().map(|topic| {
        let is_feed = whole_topic(session.login.namespace(), &topic.name)
            .is_ok_and(|it| records::feed::is_feed(it.as_str()));
        let each = topic.partitions.iter().map(|wanted| {
            let target = match wanted.offset {
                _ if is_feed => {
                    Err(Fault::new(Code::PolicyViolation, "a feed's records are those of its topics"))
                }
                LATEST => Ok(Target::NewFirst(None)),
                index @ 0.. => Ok(Target::NewFirst(Some(index.cast_unsigned()))),
                _ => Err(Code::OffsetOutOfRange.into()),
            };
            Lookup::begin(&topic.name, wanted.partition_index, target, session, cx)
        });
        (topic.name.clone(), each.collect())
    });
    let answer = |head: Head, places: ByTopic<Place>| {
        let topics = places.into_iter().map(|(name, partitions)| {
            let each = partitions.into_iter().map(|(partition, place)| {
                let answer = DeleteRecordsPartitionResult::default().with_error_code(code_of(&place));
                answer
                    .with_partition_index(partition)
                    .with_low_watermark(place.map_or(-1, |(offset, _)| offset))
            });
            DeleteRecordsTopicResult::default().with_name(name).with_partitions(each.collect())
        });
        head.answer(&DeleteRecordsResponse::default().with_topics(topics.collect()))
    };
    Places { head, topics: topics.collect(), deadline: None, answer }
}

impl Call for Places {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        let is_overdue = cx.is_overdue(&mut self.deadline, PATIENCE);
        let mut open = Vec::new();
        for (_, lookup) in self.topics.iter_mut().flat_map(|(_, partitions)| partitions) {
            let Lookup::Open(id, target) = *lookup else { continue };
            let outcome = match look_up(id, target, session, cx) {
                Poll::Ready(outcome) => outcome,
                Poll::Pending if is_overdue => Err(Code::LeaderNotAvailable.into()),
                Poll::Pending => {
                    open.push(id);
                    continue;
                }
            };
            *lookup = Lookup::Done(outcome.inspect_err(|fault| cx.report(fault)));
            session.close_reader(id, cx);
        }
        if !open.is_empty() {
            session.make_room(|id| open.contains(&id), cx);
            return None;
        }
        let place = |(partition, lookup)| match lookup {
            Lookup::Done(place) => (partition, place),
            Lookup::Open(..) => unreachable!("none is open"),
        };
        let places =
            self.topics.drain(..).map(|(name, lookups)| (name, lookups.into_iter().map(place).collect()));
        Some((self.answer)(self.head, places.collect()).into())
    }
}

fn look_up(id: u64, target: Target, session: &mut Session, cx: &mut Cx) -> Poll<Place> {
    let reader = session.reader(id, cx)?;
    let Target::Time(WallTime(time)) = target else {
        return reader.located().map_ok(|located| (located.index.cast_signed(), -1));
    };
    cx.wake_after(SEARCH_POLL);
    reader
        .find_time(time.cast_signed(), cx)
        .map_ok(|found| found.map_or((-1, -1), |(index, time)| (index.cast_signed(), time)))
}
