//! ListOffsets: where a partition begins or ends, or its first record of some time. A reader of its own finds each.

use std::task::Poll;
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse, TopicName};
use ledger::{Time, WallTime};
use topics::Target;

use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::Head;
use crate::homes::Homes;
use crate::session::Session;

/// Clients wait half a minute, and then take the whole broker for dead.
const PATIENCE: Duration = Duration::from_secs(20);
/// Nothing announces that a reader has passed over the last entries, so a search by time looks this often.
const SEARCH_POLL: Duration = Duration::from_millis(50);
const LATEST: i64 = -1;
const EARLIEST: i64 = -2;

enum Lookup {
    /// The id of its reader, and the time that was asked for.
    Open(u64, i64),
    /// An offset and a time, of which either may be -1.
    Done(Result<(i64, i64), Fault>),
}

pub struct ListOffsets {
    head: Head,
    topics: Vec<(TopicName, Vec<(i32, Lookup)>)>,
    deadline: Option<Time>,
}

impl ListOffsets {
    pub fn begin(head: Head, request: ListOffsetsRequest, session: &mut Session, cx: &mut Cx) -> Self {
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
                let partition = (topic.name.as_str().into(), wanted.partition_index);
                let lookup = match target.and_then(|target| session.open_reader(&partition, target, cx)) {
                    Ok(id) => Lookup::Open(id, wanted.timestamp),
                    Err(fault) => Lookup::Done(Err(fault)),
                };
                (wanted.partition_index, lookup)
            });
            (topic.name.clone(), each.collect())
        });
        Self { head, topics: topics.collect(), deadline: None }
    }
}

impl Call for ListOffsets {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        let is_overdue = cx.is_overdue(&mut self.deadline, PATIENCE);
        let mut open = Vec::new();
        for (_, lookup) in self.topics.iter_mut().flat_map(|(_, partitions)| partitions) {
            let Lookup::Open(id, time) = *lookup else { continue };
            let outcome = match look_up(id, time, session, cx) {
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
        let topics = self.topics.iter().map(|(name, partitions)| {
            let each = partitions.iter().map(|(partition, lookup)| {
                let Lookup::Done(outcome) = lookup else { unreachable!("none is open") };
                let (offset, time) = outcome.clone().unwrap_or((-1, -1));
                let answer = ListOffsetsPartitionResponse::default().with_partition_index(*partition);
                answer.with_error_code(code_of(outcome)).with_offset(offset).with_timestamp(time)
            });
            ListOffsetsTopicResponse::default().with_name(name.clone()).with_partitions(each.collect())
        });
        Some(self.head.answer(&ListOffsetsResponse::default().with_topics(topics.collect())).into())
    }
}

fn look_up(id: u64, time: i64, session: &mut Session, cx: &mut Cx) -> Poll<Result<(i64, i64), Fault>> {
    let reader = session.reader(id, cx)?;
    if time < 0 {
        return reader.located().map_ok(|located| (located.index.cast_signed(), -1));
    }
    cx.wake_after(SEARCH_POLL);
    reader
        .find_time(time, cx)
        .map_ok(|found| found.map_or((-1, -1), |(index, time)| (index.cast_signed(), time)))
}
