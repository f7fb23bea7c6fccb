//! A client compares ids with its start by their numbers, and a start that has been packed into 64 bits has lost its tag.
//!
//! - Client: Java, C++ and Go, at an id from Java's `MessageIdUtils`. Shown in Java 4.2.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/a-packed-id-was-refused.md`.
//!
//! Only the client knows whether it wants the message that it names, and it would not recognise that one under its whole
//! id. Nor would it see that the topic ends before its start. So up to that start it is told packed ids.

use crate::api::MessageId;
use crate::entries::{Chain, packed};

/// The id at which a subscription was last asked to start, if that is a packed one.
#[derive(Debug, Default)]
pub struct PackedStart(Option<Box<MessageId>>);

impl PackedStart {
    pub fn of(start: Option<MessageId>) -> Self {
        Self(start.filter(|&id| id.entry >= 0 && packed(id) == id).map(Box::new))
    }

    pub fn id(&self) -> Option<MessageId> {
        self.0.as_deref().copied()
    }

    /// The id under which an entry is delivered. A packed id has no index, so a client discards nothing of a batch for it.
    #[inline]
    pub fn id_of_entry(&self, id: MessageId, is_batch: bool) -> MessageId {
        self.0.as_deref().copied().filter(|&start| !is_batch && start == packed(id)).unwrap_or(id)
    }

    /// The id under which a reader is told of its topic's last entry.
    pub fn id_of_last(&self, id: MessageId, is_batch: bool, chain: &Chain) -> MessageId {
        let is_before = |start: &MessageId| chain.find(id).is_ok_and(|last| last < chain.offset_from(*start));
        if self.0.as_deref().is_some_and(is_before) { packed(id) } else { self.id_of_entry(id, is_batch) }
    }
}
