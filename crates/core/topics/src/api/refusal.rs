//! Why a request was not carried out.

use std::borrow::Cow;

/// A request that was not carried out. The protocol layer chooses an error code by its kind.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// What a client can do about it.
    pub kind: RefusalKind,
    /// For a person.
    pub message: Cow<'static, str>,
}

/// The kinds of refusal that clients tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalKind {
    /// The same request would be refused again.
    NotAllowed,
    /// The same request may succeed later, perhaps at another broker.
    /// Python's client takes it for success, if it answers a seek, an unsubscribe or a request for the last id.
    TryAgain,
    /// The consumer that asks is not attached.
    NotAttached,
    /// The message does not match its checksum.
    Damaged,
    /// The topic takes no more messages.
    Terminated,
    /// The producer has lost exclusive access, or cannot have it.
    Fenced,
    /// Another producer has the name, or has exclusive access.
    ProducerBusy,
    /// Other consumers are in the way.
    ConsumerBusy,
    /// The consumer cannot have the keys that it asks for.
    KeysUnavailable,
    /// The topic's backlog is over its limit, and the producer should keep trying.
    BacklogHoldsProducers,
    /// The topic's backlog is over its limit, and the producer should fail its sends.
    BacklogFailsProducers,
    /// A transaction cannot ack that message, since it is acked or held.
    Conflict,
    /// The transaction has ended.
    EndedTransaction,
    /// There is no such transaction.
    UnknownTransaction,
}

impl RefusalKind {
    /// A refusal of this kind.
    pub fn because(self, message: impl Into<Cow<'static, str>>) -> Refusal {
        Refusal { kind: self, message: message.into() }
    }
}

impl Refusal {
    pub(crate) fn not_attached() -> Self {
        RefusalKind::NotAttached.because("this consumer is not attached; subscribe again")
    }

    /// For an attach that ended before it was complete.
    pub(crate) fn overtaken() -> Self {
        RefusalKind::TryAgain.because("closed while it was being attached; try again")
    }
}
