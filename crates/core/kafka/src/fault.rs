//! Why a request, or its part for one partition, has failed.

use std::borrow::Cow;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::protocol::StrBytes;
use records::catalogue;
use topics::{Refusal, RefusalKind, Unplaced};

pub const NO_TRANSACTIONS: &str =
    "Ledgerline has no transactions for Kafka's clients; leave out `transactional.id`, and use idempotence";

/// An error code, with a sentence for the few answers that have room for one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    code: Code,
    reason: Cow<'static, str>,
}

impl Fault {
    /// A fault with this code.
    pub fn new(code: Code, reason: impl Into<Cow<'static, str>>) -> Self {
        Self { code, reason: reason.into() }
    }

    /// The client is to ask for metadata, and try again where that sends it.
    pub(crate) fn elsewhere() -> Self {
        Self::new(Code::NotLeaderOrFollower, "this broker does not serve the partition now")
    }

    /// What was asked may or may not have been done.
    pub(crate) fn unknown_outcome() -> Self {
        Self::new(Code::RequestTimedOut, "it is not known whether this has been carried out; try again")
    }

    /// Its number in the protocol.
    pub fn code(&self) -> i16 {
        self.code.code()
    }

    pub(crate) fn is_retriable(&self) -> bool {
        self.code.is_retriable()
    }

    /// Whether it says that a topic takes no batch, for now or for good.
    pub(crate) fn bars_producers(&self) -> bool {
        matches!(self.code, Code::PolicyViolation | Code::NotEnoughReplicas)
    }

    pub(crate) fn reason(&self) -> &str {
        &self.reason
    }

    /// Its sentence, cut to what a string of the protocol surely holds.
    pub(crate) fn message(&self) -> Option<StrBytes> {
        Some(StrBytes::from_string(self.reason[..self.reason.floor_char_boundary(4096)].into()))
    }
}

/// Zero if there is no fault.
pub fn code_of<T>(outcome: &Result<T, Fault>) -> i16 {
    outcome.as_ref().err().map_or(0, Fault::code)
}

impl From<Code> for Fault {
    fn from(code: Code) -> Self {
        Self::new(code, "")
    }
}

impl From<Refusal> for Fault {
    fn from(Refusal { kind, message }: Refusal) -> Self {
        let code = match kind {
            RefusalKind::TryAgain | RefusalKind::NotAttached => Code::NotLeaderOrFollower,
            // Producers keep trying at this one, and do not ask for metadata.
            RefusalKind::BacklogHoldsProducers => Code::NotEnoughReplicas,
            RefusalKind::Damaged => Code::CorruptMessage,
            RefusalKind::NotAllowed
            | RefusalKind::Terminated
            | RefusalKind::Fenced
            | RefusalKind::ProducerBusy
            | RefusalKind::ConsumerBusy
            | RefusalKind::KeysUnavailable
            | RefusalKind::BacklogFailsProducers
            | RefusalKind::Conflict
            | RefusalKind::EndedTransaction
            | RefusalKind::UnknownTransaction => Code::PolicyViolation,
        };
        Self::new(code, message)
    }
}

impl From<&catalogue::Refusal> for Fault {
    fn from(refusal: &catalogue::Refusal) -> Self {
        use catalogue::Refusal::{Conflict, IncompatibleSchema, NotFound, NotNow, OverLimit};
        let code = match refusal {
            NotFound(_) => Code::UnknownTopicOrPartition,
            // The lane has taken a partitioned topic for a plain one, and will soon know better.
            Conflict(_) | NotNow(_) => Code::NotLeaderOrFollower,
            IncompatibleSchema(_) | OverLimit(_) => Code::PolicyViolation,
        };
        Self::new(code, refusal.to_string())
    }
}

impl From<Unplaced> for Fault {
    fn from(why: Unplaced) -> Self {
        match why {
            // Clients just try again at this one. At the next, librdkafka numbers its open batches anew in all partitions.
            Unplaced::Ahead => {
                Self::new(Code::NotEnoughReplicas, "an earlier batch of this producer's has yet to be stored")
            }
            Unplaced::OutOfOrder => Self::new(
                Code::OutOfOrderSequenceNumber,
                "this batch does not follow its producer's last one",
            ),
            // Clients take this for a receipt without an offset.
            Unplaced::StoredBefore => {
                Self::new(Code::DuplicateSequenceNumber, "this batch is stored already")
            }
            Unplaced::OldEpoch => Self::new(Code::InvalidProducerEpoch, "this producer has a later epoch"),
            Unplaced::NoRoom => {
                Self::new(Code::NotEnoughReplicas, "the namespace has no memory left for another producer")
            }
        }
    }
}
