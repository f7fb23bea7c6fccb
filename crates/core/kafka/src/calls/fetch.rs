//! Fetch: the records of some partitions, as soon as there are enough or the client's wait is over.
//!
//! Only confirmed and committed messages are ever sent, whatever isolation the client asks for.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse, TopicName};
use ledger::Time;

use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::Fault;
use crate::frame::Head;
use crate::homes::Homes;
use crate::session::Session;

/// No answer is made larger, except by its first entry. Converting it holds the lane up.
const ANSWER_BYTES_MAX: usize = 4 << 20;
/// A reader never has more at hand for sure, so no fetch waits for more.
const AWAITED_BYTES_MAX: usize = 1 << 20;
/// That is well within the time after which a reader counts as unused.
const WAIT_MAX: Duration = Duration::from_secs(20);
/// However short its wait, a fetch gives a new reader this long. Its partition must otherwise be answered with an error,
/// since its end is not known.
const START_WAIT: Duration = Duration::from_millis(500);
/// The latest version that kafka-go asks in. It goes back to offset 1 at an answer that has only a batch without records.
const LAST_VERSION_OF_KAFKA_GO: i16 = 10;

struct Wanted {
    partition: i32,
    index: u64,
    bytes_max: usize,
    /// The id of its reader.
    reader: Result<u64, Fault>,
}

pub struct Fetch {
    head: Head,
    topics: Vec<(TopicName, Vec<Wanted>)>,
    bytes: std::ops::RangeInclusive<usize>,
    wait: Duration,
    deadline: Option<Time>,
    start_deadline: Option<Time>,
}

impl Fetch {
    pub fn begin(head: Head, request: FetchRequest, session: &mut Session, cx: &mut Cx) -> Self {
        let size = |bytes: i32| usize::try_from(bytes).unwrap_or(0);
        let mut named = BTreeSet::new();
        let topics = request.topics.into_iter().map(|topic| {
            let each = topic.partitions.iter().map(|wanted| {
                let (partition, index) =
                    ((topic.topic.as_str().into(), wanted.partition), wanted.fetch_offset.cast_unsigned());
                let reader = if wanted.fetch_offset < 0 {
                    Err(Code::OffsetOutOfRange.into())
                } else if named.insert(Clone::clone(&partition)) {
                    session.reader_at(partition, index, cx)
                } else {
                    Err(Code::InvalidRequest.into())
                };
                Wanted {
                    partition: wanted.partition,
                    index,
                    bytes_max: size(wanted.partition_max_bytes),
                    reader,
                }
            });
            (topic.topic.clone(), each.collect())
        });
        Self {
            head,
            topics: topics.collect(),
            bytes: size(request.min_bytes).min(AWAITED_BYTES_MAX)
                ..=size(request.max_bytes).min(ANSWER_BYTES_MAX),
            wait: Duration::from_millis(size(request.max_wait_ms) as u64).min(WAIT_MAX),
            deadline: None,
            start_deadline: None,
        }
    }

    fn wanted(&self) -> impl Iterator<Item = &Wanted> {
        self.topics.iter().flat_map(|(_, partitions)| partitions)
    }

    fn is_due(&mut self, session: &mut Session, cx: &mut Cx) -> bool {
        let (mut bytes, mut last_opened) = (0, None);
        for wanted in self.wanted() {
            let Ok(reader) = wanted.reader.clone().and_then(|id| session.reader(id, cx)) else { return true };
            match reader.located() {
                Poll::Pending => last_opened = last_opened.max(Some(reader.opened_at)),
                Poll::Ready(Ok(_)) => bytes += reader.arrived_bytes(),
                Poll::Ready(Err(_)) => return true,
            }
        }
        if bytes == 0 && session.is_congested {
            let own = BTreeSet::from_iter(self.wanted().filter_map(|wanted| wanted.reader.clone().ok()));
            session.make_room(|id| own.contains(&id), cx);
        }
        if last_opened.is_some() && bytes == 0 && self.wait < START_WAIT {
            return cx.is_overdue(&mut self.start_deadline, START_WAIT);
        }
        // A reader that takes longer holds up the others' records only once.
        if last_opened.is_some_and(|time| !cx.is_overdue(&mut Some(time + START_WAIT), Duration::ZERO)) {
            return false;
        }
        bytes >= *self.bytes.start()
            || (bytes > 0 && session.is_congested)
            || cx.is_overdue(&mut self.deadline, self.wait)
    }
}

impl Call for Fetch {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        if !self.is_due(session, cx) {
            return None;
        }
        let (bytes_max, mut taken) = (*self.bytes.end(), 0);
        let mut serve = |wanted: &Wanted| {
            let reader = session.reader(wanted.reader.clone()?, cx)?;
            // It stays open for the next fetch.
            let Poll::Ready(located) = reader.located() else { return Err(Fault::elsewhere()) };
            let outcome = located.and_then(|located| {
                let room = wanted.bytes_max.min(bytes_max.saturating_sub(taken));
                let out = reader.fetch(wanted.index, room, taken == 0, cx)?;
                taken += out.size();
                // That client skips an answer whose end is where it has asked. No record lies beyond that, so it is true.
                let hides_gap = out.is_only_a_gap() && self.head.version <= LAST_VERSION_OF_KAFKA_GO;
                let end = if hides_gap { wanted.index } else { reader.end(cx).unwrap_or(located.end) };
                Ok((out.finish(), end.cast_signed()))
            });
            if let (Err(fault), Ok(id)) = (&outcome, &wanted.reader) {
                cx.report(fault);
                session.close_reader(*id, cx);
            }
            outcome
        };
        let topics = self.topics.iter().map(|(name, partitions)| {
            let each = partitions.iter().map(|wanted| {
                let (code, (batches, end)) =
                    serve(wanted).map_or_else(|fault: Fault| (fault.code(), (Vec::new(), -1)), |it| (0, it));
                PartitionData::default()
                    .with_partition_index(wanted.partition)
                    .with_error_code(code)
                    .with_high_watermark(end)
                    .with_last_stable_offset(end)
                    .with_records(Some(batches.into()))
            });
            FetchableTopicResponse::default().with_topic(name.clone()).with_partitions(each.collect())
        });
        Some(self.head.answer(&FetchResponse::default().with_responses(topics.collect())).into())
    }
}
