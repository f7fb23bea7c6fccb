//! What an attached producer or consumer can ask. Where a request has an id, its answer carries that back.

use std::ops::Range;

use ledger::WallTime;
use message::Body;
use smallvec::SmallVec;

use super::event::{Event, SendId};
use super::indices::Target;
use super::message_id::MessageId;
use super::refusal::Refusal;

/// A request of an attached producer or consumer.
#[derive(Debug)]
pub enum Request {
    /// Publishes one entry. One that the protocol layer has found fault with is refused in its place among the others.
    Send(SendId, Result<Body, Refusal>),
    /// The client has answered a ping that its paused producer waits for.
    Resume,
    /// Acknowledges entries.
    Ack(Ack),
    /// Lets the topic deliver this many more messages.
    Flow(u32),
    /// Asks for unacked entries again.
    Redeliver(Redeliver),
    /// Moves the subscription, after sending all its consumers away.
    Seek(u64, SeekTarget),
    /// Asks where the topic ends.
    LastId(u64),
    /// Has the topic count its messages, and moves a reader that has granted no permits yet. A producer learns the end.
    Locate(u64, Target),
    /// Asks for the broker's view of the consumer.
    Stats(u64),
    /// Deletes the consumer's subscription.
    Unsubscribe {
        /// The request's id.
        request_id: u64,
        /// Whether to do so even if it has other consumers.
        force: bool,
    },
    /// Detaches the producer or consumer.
    Close(u64),
}

/// An entry, or some of the messages of the batch in it.
#[derive(Clone, Debug)]
pub struct EntryPart {
    /// The entry.
    pub id: MessageId,
    /// One bit for each message of the batch that is to stay unacked. Empty means the whole entry.
    pub unacked: Vec<i64>,
}

/// One message of a batch.
#[derive(Clone, Copy, Debug)]
pub struct BatchIndex {
    /// Its place in the batch.
    pub index: u32,
    /// How many messages the batch holds.
    pub size: u32,
}

impl BatchIndex {
    /// The messages that an ack of this one covers.
    pub(crate) fn acked(self, is_cumulative: bool) -> Range<u32> {
        (if is_cumulative { 0 } else { self.index })..self.index + 1
    }

    /// How many words hold a bit for each message of the batch.
    pub(crate) fn words(self) -> usize {
        self.size.div_ceil(64) as usize
    }
}

/// An acknowledgement.
#[derive(Debug)]
pub struct Ack {
    /// What is acked, unless the protocol layer has found fault with the request.
    pub entries: Result<SmallVec<[EntryPart; 1]>, Refusal>,
    /// If it names one message, and by its index. Most clients mean the whole entry all the same.
    pub index: Option<BatchIndex>,
    /// Whether everything before those entries is acked too.
    pub is_cumulative: bool,
    /// Whether the client could not unpack them, and so gives back only one permit for each.
    pub is_unreadable: bool,
    /// Whether that was because they are over the size that it takes.
    pub is_too_large: bool,
    /// Present if the client wants to hear when the ack is durable.
    pub request_id: Option<u64>,
    /// Present if it is to take effect only when a transaction commits.
    pub transaction: Option<Box<InTransaction>>,
}

/// What an ack in a transaction says besides.
#[derive(Debug)]
pub struct InTransaction {
    /// The transaction.
    pub id: message::TransactionId,
    /// For each of the ack's entries, how many messages it has, if the client says so.
    pub batch_sizes: Vec<Option<u32>>,
}

/// A request for unacked entries.
#[derive(Debug)]
pub struct Redeliver {
    /// Empty means all that the consumer has.
    pub ids: Vec<MessageId>,
    /// The client will discard deliveries that are stamped with an older epoch.
    pub epoch: Option<u64>,
}

/// Where a seek goes.
#[derive(Debug)]
pub enum SeekTarget {
    /// To this entry. The index is that of the message which the client has named, and makes no difference to what is sent.
    Entry(EntryPart, Option<u32>),
    /// To the first entry that was published at this time or later.
    Time(WallTime),
    /// The client has named neither.
    Missing,
}

impl Request {
    /// The answer if the sender is not attached, as happens when a request crosses its eviction. A request that
    /// expects no answer is dropped, and so is a send: the client will attach again, and then resend.
    pub fn answer_unattached(&self) -> Option<Event<'static>> {
        let refusal = Refusal::not_attached();
        match *self {
            Self::Close(request_id) => Some(Event::Closed(request_id)),
            Self::Seek(request_id, _)
            | Self::Locate(request_id, _)
            | Self::LastId(request_id)
            | Self::Unsubscribe { request_id, .. } => Some(Event::Refused(request_id, refusal)),
            Self::Stats(request_id) => Some(Event::Stats(request_id, Err(refusal))),
            Self::Ack(Ack { request_id, .. }) => Some(Event::Acked(request_id?, Err(refusal))),
            Self::Send(..) | Self::Resume | Self::Flow(_) | Self::Redeliver(_) => None,
        }
    }
}
