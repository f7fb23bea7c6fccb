//! Produce and InitProducerId. Whatever `acks` says, a batch is answered only once it is synced on a quorum.

use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{
    InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse, ProducerId, TopicName,
};
use ledger::Time;

use crate::batches::{Incoming, too_large};
use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::{Frame, Head};
use crate::homes::Homes;
use crate::pieces::Piece;
use crate::session::Session;

/// What all the batches of one request may take once they are decompressed.
const UNPACKED_BYTES_MAX: usize = 32 << 20;
/// The bounds of a request's own timeout. A takeover must fit into the shortest.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(120));

enum Batch {
    /// With its ticket.
    Sent(u64),
    Done(Result<u64, Fault>),
}

pub struct Produce {
    head: Head,
    wants_answer: bool,
    /// Whether it is a piece of a request, and not the last.
    is_continued: bool,
    topics: Vec<(TopicName, Vec<(i32, Batch)>)>,
    bytes: usize,
    deadline: Time,
}

impl Produce {
    /// Sends its batches at once. The error says why the connection must be closed.
    pub fn begin(
        frame: &Frame,
        message_bytes_max: usize,
        session: &mut Session,
        cx: &mut Cx,
    ) -> Result<Self, String> {
        let piece = frame.piece();
        let request: ProduceRequest =
            piece.map_or_else(|| frame.decode(), |piece| Ok(piece.request.clone()))?;
        let (mut room, mut bytes) = (UNPACKED_BYTES_MAX, 0);
        let mut send = |name: &str, index, records: &[u8]| {
            if !(-1..=1).contains(&request.acks) {
                return Err(Code::InvalidRequiredAcks.into());
            }
            let partition = (name.into(), index);
            // Converting takes time, which a client without the right must not be given.
            session.check_producer(&partition, cx)?;
            let batch = match piece {
                Some(Piece { is_too_large: true, .. }) => Err(too_large()),
                _ => Incoming::convert(records, &mut room, message_bytes_max),
            };
            let batch = batch.inspect_err(|_| session.on_unsent_batch(&partition))?;
            if !batch.is_idempotent() {
                cx.sockets.count_unprotected(batch.count().into());
            }
            bytes += batch.bytes();
            session.produce(&partition, batch, cx)
        };
        let topics = request.topic_data.iter().map(|topic| {
            let each = topic.partition_data.iter().map(|it| {
                let sent = send(&topic.name, it.index, it.records.as_deref().unwrap_or_default());
                (it.index, sent.map_or_else(|fault| Batch::Done(Err(fault)), Batch::Sent))
            });
            // A copy, so that the frame need not be kept.
            (crate::names::text(&topic.name).into(), each.collect())
        });
        let topics: Vec<(_, Vec<_>)> = topics.collect();
        let batches = topics.iter().map(|(_, batches)| 1 + batches.len()).sum::<usize>();
        let patience = Duration::from_millis(request.timeout_ms.max(0) as u64).clamp(PATIENCE.0, PATIENCE.1);
        let (head, bytes) = (frame.head(), bytes + batches * size_of::<(TopicName, Batch)>());
        let is_continued = piece.is_some_and(|piece| piece.rest.is_some());
        Ok(Self {
            head,
            wants_answer: request.acks != 0,
            is_continued,
            topics,
            bytes,
            deadline: cx.now() + patience,
        })
    }

    /// What it takes until it is answered.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Call for Produce {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        for (name, batches) in &mut self.topics {
            for (partition, batch) in batches {
                let Batch::Sent(ticket) = batch else { continue };
                if !session.outcomes.contains_key(ticket) {
                    if !cx.is_overdue(&mut Some(self.deadline), Duration::ZERO) {
                        return None;
                    }
                    session.give_up_on(&(name.as_str().into(), *partition), cx);
                }
                *batch = Batch::Done(
                    session.outcomes.remove(ticket).expect("a publisher that ends answers for its batches"),
                );
            }
        }
        let mut failure = None;
        let topics = self.topics.iter().map(|(name, batches)| {
            let each = batches.iter().map(|(partition, batch)| {
                let Batch::Done(outcome) = batch else { unreachable!("each has its outcome") };
                failure = failure.or(outcome.as_ref().err());
                PartitionProduceResponse::default()
                    .with_index(*partition)
                    .with_error_code(code_of(outcome))
                    .with_base_offset(outcome.as_ref().map_or(-1, |index| index.cast_signed()))
                    .with_error_message(outcome.as_ref().err().and_then(Fault::message))
            });
            TopicProduceResponse::default().with_name(name.clone()).with_partition_responses(each.collect())
        });
        let mut answers = std::mem::take(&mut session.answered_pieces);
        for topic in topics {
            match answers.last_mut().filter(|last| last.name == topic.name) {
                Some(last) => last.partition_responses.extend(topic.partition_responses),
                None => answers.push(topic),
            }
        }
        Some(if self.wants_answer && self.is_continued {
            session.answered_pieces = answers;
            Reply::default()
        } else if self.wants_answer {
            self.head.answer(&ProduceResponse::default().with_responses(answers)).into()
        } else {
            // As in Kafka, that is the only way to make such a producer ask for metadata.
            let farewell =
                failure.map(|fault| format!("a batch with `acks=0` has failed: {}", fault.reason()));
            Reply { frame: Vec::new(), farewell }
        })
    }
}

/// Gives a producer an ID. It is a hash of a name that is never used again, so nothing need be stored.
pub fn give_id(head: Head, request: &InitProducerIdRequest, cx: &mut Cx) -> Reply {
    let answer = InitProducerIdResponse::default();
    let answer = if request.transactional_id.is_some() {
        answer.with_error_code(Code::TransactionalIdAuthorizationFailed.code()).with_producer_epoch(-1)
    } else {
        let hash = siphasher::sip::SipHasher13::new().hash(cx.fresh_name().as_bytes());
        answer.with_producer_id(ProducerId((hash >> 1).cast_signed()))
    };
    head.answer(&answer).into()
}
