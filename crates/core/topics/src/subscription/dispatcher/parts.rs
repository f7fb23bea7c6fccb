//! The other parts of a subscription, as its dispatcher borrows them.

use budget::SMALL_BYTES;
use ledger::log::Log;

use crate::api::{Event, Events, SubscriptionKind};
use crate::entries::{CachedEntry, Offset, metadata_of};
use crate::quirks::SubscriptionQuirks;
use crate::shared::{BYTES_PER_STEP, VISITS_PER_STEP};
use crate::stored::SubscriptionId;
use crate::subscription::consumer::Consumer;
use crate::subscription::consumers::Consumers;
use crate::subscription::progress::Progress;
use crate::subscription::round::Round;
use crate::subscription::sharing::Slot;

/// Reading ahead follows the consumers' appetite, within these bounds.
const READ_AHEAD_ENTRIES: (u64, u64) = (64, 16_384);
/// Clients spread their permits over all of a feed's partitions, and a small gather costs three times as much for each entry.
const FEED_READ_AHEAD_MIN: u64 = 1024;

pub struct Parts<'a> {
    pub id: SubscriptionId,
    pub durable: bool,
    pub obeys_ttl: bool,
    pub cursor: &'a mut Progress,
    pub consumers: &'a mut Consumers,
    pub quirks: &'a mut SubscriptionQuirks,
}

impl Parts<'_> {
    /// A consumer is picked before the entry's size is known. If its connection has no room for it after all, this
    /// returns false, and the consumer is not picked again until there is.
    #[inline]
    pub(super) fn make_room(
        &mut self,
        taker: usize,
        offset: Offset,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let consumer = &mut self.consumers[taker];
        if consumer.quirks.is_too_large(entry) {
            round.cx.shared.outgrow(consumer.address.client, entry.body.size(), round.cx.now.time);
            consumer.congested = true;
            return false;
        }
        let is_for_device = consumer.address.client == crate::api::ClientId::DEVICES;
        let bytes = if is_for_device { entry.body.size_for_device() } else { entry.body.bytes.len() };
        if bytes <= SMALL_BYTES {
            return true;
        }
        if is_for_device && !round.cx.shared.budgets.admit_delivery(round.name.namespace(), bytes) {
            if round.has_page(offset) {
                round.cx.events.emit(consumer.address, Event::Withheld(round.chain.id(offset), &entry.body));
            }
            consumer.congested = true;
            return false;
        }
        consumer.congested = !round.cx.events.make_room(consumer.address.client, bytes);
        !consumer.congested
    }

    /// Whether a consumer must wait until its connection has drained, or for a word from its client.
    #[inline]
    pub(super) fn is_congested(&mut self, index: usize, round: &mut Round<impl Log, impl Events>) -> bool {
        let consumer = &mut self.consumers[index];
        consumer.congested = consumer.congested || round.cx.events.is_congested(consumer.address.client);
        consumer.congested || consumer.quirks.holds_everything()
    }

    /// What it may cost to find an entry's consumer and to send it.
    pub(super) fn steps_for(&self, entry: &CachedEntry) -> usize {
        1 + entry.body.bytes.len() / BYTES_PER_STEP + self.consumers.len() / VISITS_PER_STEP
    }

    pub(super) fn slot_of(&self, entry: &CachedEntry) -> Slot {
        match self.consumers.kind() {
            SubscriptionKind::KeyShared => Some(key_slot_of(entry)),
            SubscriptionKind::Shared | SubscriptionKind::Exclusive | SubscriptionKind::Failover => None,
        }
    }

    /// Whether an unacked entry is past a time to live that may have been lifted. It is neither dropped nor sent.
    pub(super) fn is_in_doubt(&self, offset: Offset, round: &Round<impl Log, impl Events>) -> bool {
        offset < round.expired_end && self.obeys_ttl && !round.may_expire
    }

    /// Whether this is an Exclusive consumer of some key slots, and the entry is in another. As in Pulsar the entry
    /// stays unacked, for a consumer with other ranges, until a cumulative ack passes it.
    pub(super) fn is_filtered_out(&self, entry: &CachedEntry) -> bool {
        let is_unwanted = |consumer: &Consumer| consumer.keys.excludes(|| key_slot_of(entry));
        self.consumers.kind() == SubscriptionKind::Exclusive && self.consumers.iter().any(is_unwanted)
    }

    pub(super) fn read_ahead(&self, round: &Round<impl Log, impl Events>) -> u64 {
        let permits = self.consumers.iter().map(|consumer| consumer.permits.total().max(0).cast_unsigned());
        permits.fold(0, u64::saturating_add).saturating_mul(4).clamp(
            if round.feed.is_some() { FEED_READ_AHEAD_MIN } else { READ_AHEAD_ENTRIES.0 },
            READ_AHEAD_ENTRIES.1,
        )
    }
}

fn key_slot_of(entry: &CachedEntry) -> u16 {
    metadata_of(&entry.body).key_slot()
}
