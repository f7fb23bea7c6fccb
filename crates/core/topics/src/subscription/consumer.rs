//! A consumer that is attached to a subscription.

use smol_str::SmolStr;

use super::chunks::Parcel;
use super::key_claim::KeyClaim;
use super::key_ranges::KeyRanges;
use super::permits::Permits;
use crate::api::{Address, Attach, ConsumerOptions, Handle};
use crate::quirks::ConsumerQuirks;

#[derive(Debug)]
pub struct Consumer {
    pub address: Address,
    pub handle: Handle,
    pub name: SmolStr,
    /// Lower is served first.
    pub(super) priority: i32,
    /// Its topic's index. Some clients learn only from a message's id which partition it came from.
    pub(super) partition: Option<u32>,
    /// The client discards messages that are stamped with an older one.
    pub epoch: Option<u64>,
    pub permits: Permits,
    pub keys: KeyClaim,
    /// Entries that it holds, in a Shared or Key_Shared subscription.
    pub(super) unacked: u32,
    /// It gets no more while it holds this many.
    pub(super) unacked_max: u32,
    /// Whether its attach has been answered. Nothing may be sent to it before that.
    pub welcomed: bool,
    /// Set until its connection has drained.
    pub(super) congested: bool,
    /// Whether it has been told that its topic has ended.
    pub(super) knows_the_end: bool,
    /// Whether it has asked for all that it holds to be redelivered, and the next dispatch has yet to take it back.
    pub(super) has_refused_all: bool,
    /// The chunked message that it is being sent.
    pub(super) parcel: Option<Box<Parcel>>,
    pub quirks: ConsumerQuirks,
}

impl Consumer {
    /// The last chunk of the message that it is being sent, if that takes more than a round.
    pub fn message_under_way(&self) -> Option<crate::entries::Offset> {
        Some(self.parcel.as_ref()?.last)
    }

    pub fn new(
        attach: &Attach,
        request: &ConsumerOptions,
        ranges: KeyRanges,
        unacked_max: u32,
        quirks: ConsumerQuirks,
    ) -> Self {
        Self {
            address: attach.address,
            handle: Handle::default(),
            name: request.name.as_str().into(),
            priority: request.priority,
            partition: attach.topic.partition_index(),
            epoch: request.epoch,
            permits: Permits::default(),
            keys: KeyClaim::new(request, ranges),
            unacked: 0,
            unacked_max,
            welcomed: false,
            congested: false,
            knows_the_end: false,
            has_refused_all: false,
            parcel: None,
            quirks,
        }
    }

    /// It gets its handle only once it has been admitted.
    pub fn with_handle(self, handle: Handle) -> Self {
        Self { handle, ..self }
    }

    /// Whether it gets no more until it acks some.
    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.unacked >= self.unacked_max
    }

    /// Whether it may be sent another message, if its connection has room.
    #[inline]
    pub(super) fn is_ready(&self) -> bool {
        self.welcomed
            && self.permits.usable() > 0
            && !self.is_blocked()
            && self.parcel.is_none()
            && !self.quirks.holds_messages()
    }
}
