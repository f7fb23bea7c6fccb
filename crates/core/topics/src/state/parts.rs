//! The records of each part of a topic that is [`Saved`].

use super::saved::{Records, Saved};
use crate::backlog::Sizes;
use crate::entries::{Chain, Entries, Indices, LedgerStart, Offset, Timeline};
use crate::expected_clients::ExpectedClients;
use crate::places::Places;
use crate::stored::{Record, SavedStart, SavedStretch, SubscriptionId};
use crate::subscription::{Stretch, Subscription};
use crate::topic::{Topic, Uploads};

/// How far the topic's entries are accounted for, with its producers' names and its place in a feed as of there.
pub struct Checkpoint<'a> {
    pub topic: &'a mut Topic,
    /// About how much of the names a snapshot takes at once.
    pub name_bytes: usize,
}

impl Saved for Checkpoint<'_> {
    /// Without a new entry, names only forget what their producers will not resend. Housekeeping marks that.
    fn is_lazy(&self) -> bool {
        self.topic.entries.checkpoint == self.topic.entries.chain.stored_end()
    }

    #[inline(always)]
    fn changes(self, out: &mut Records) {
        let Topic { entries, producers, source, .. } = self.topic;
        let end = entries.chain.stored_end();
        let from = std::mem::replace(&mut entries.checkpoint, end);
        if from != end || producers.names.has_changes() {
            let counts = producers.names.save_changed_counts();
            let names = producers.names.save_changes(from, end);
            out.push(&Record::Checkpoint { end, last_batch_size: entries.last_batch_size, names });
            if !counts.is_empty() {
                out.extend(producers.names.records_of(counts));
            }
        }
        if let Some(record) = source.as_mut().and_then(|source| source.take_change(end)) {
            out.push(&record);
        }
    }

    /// A source's record is among those of the feeds, with which a snapshot begins.
    fn snapshot(self, out: &mut Records) {
        self.topic.producers.names.begin_snapshot();
        write_names(self.topic, self.name_bytes, out);
    }
}

/// Writes about `bytes` more of a topic's names to a snapshot. Its progress must have just been written.
pub(super) fn write_names(topic: &mut Topic, bytes: usize, out: &mut Records) {
    let end = topic.entries.chain.stored_end();
    let (names, ages) = topic.producers.names.save_some(end, bytes);
    let counts = topic.producers.names.save_counts(&names.names);
    out.push(&Record::Checkpoint { end, last_batch_size: topic.entries.last_batch_size, names });
    out.extend(topic.producers.names.records_of(counts));
    out.extend(ages.map(Record::Aged));
    out.extend(topic.producers.names.save_spared());
}

/// Where the topic's newest ledger begins.
pub struct Anchor<'a>(pub &'a mut Entries);

impl Anchor<'_> {
    fn record(LedgerStart { generation, offset }: LedgerStart) -> Record {
        Record::Anchor(SavedStart { generation, offset })
    }
}

impl Saved for Anchor<'_> {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        if let Some(anchor) = self.0.chain.anchor().filter(|&it| self.0.anchor != Some(it)) {
            self.0.anchor = Some(anchor);
            out.push(&Self::record(anchor));
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.extend(self.0.chain.anchor().map(Self::record));
    }
}

/// How many messages a topic has counted, up to its checkpoint.
pub struct Count<'a>(pub &'a mut Indices, pub Offset);

impl Saved for Count<'_> {
    fn changes(self, out: &mut Records) {
        out.extend(self.0.take_changes(self.1));
    }

    fn snapshot(self, out: &mut Records) {
        out.extend(self.0.save());
    }
}

impl Saved for &mut Uploads {
    fn changes(self, out: &mut Records) {
        out.extend(self.save_changes());
    }

    fn snapshot(self, out: &mut Records) {
        out.extend(self.save_all());
    }
}

impl Saved for &mut Timeline {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        let spans = self.take_changes();
        if !spans.is_empty() {
            out.push(&Record::Stored(spans));
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.push(&Record::Stored(Timeline::snapshot(self)));
    }
}

impl Saved for &mut Sizes {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        if let Some(sizes) = self.take_changes() {
            out.push(&Record::Backlog(sizes));
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.push(&Record::Backlog(self.save_all()));
    }
}

/// The sizes that reads have taken out of their sums.
pub struct Learnt<'a>(pub &'a mut Sizes);

impl Saved for Learnt<'_> {
    /// They matter only once those entries are acked, and an ack marks the topic.
    fn is_lazy(&self) -> bool {
        true
    }

    #[inline(always)]
    fn changes(self, out: &mut Records) {
        out.extend(self.0.take_learnt().map(Record::Backlog));
    }

    /// The snapshot of the sizes has them.
    fn snapshot(self, _: &mut Records) {}
}

impl Saved for &mut Places {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        if self.has_changes() {
            out.extend(self.take_changes());
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.extend(self.save_all());
    }
}

/// The clients that a successor must await, at the topic or at one of its subscriptions.
pub struct InUse<'a>(pub Option<SubscriptionId>, pub &'a mut ExpectedClients);

impl Saved for InUse<'_> {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        if let Some(clients) = self.1.take_change() {
            out.push(&Record::InUse(self.0, clients));
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.extend(self.1.saved().map(|clients| Record::InUse(self.0, clients)));
    }
}

/// That a subscription exists, and whether acks from before a seek may still come.
pub struct Founding<'a>(pub &'a mut Subscription, pub &'a Chain);

impl Saved for Founding<'_> {
    /// Each change is recorded as it is made.
    #[inline(always)]
    fn changes(self, _: &mut Records) {}

    fn snapshot(self, out: &mut Records) {
        let Self(subscription, chain) = self;
        out.push(&Record::Subscribed(subscription.id, subscription.name.clone()));
        if subscription.quirks.must_save_seek(subscription.cursor.floor(), chain.stored_end()) {
            out.push(&Record::Rewound(subscription.id));
        }
    }
}

/// What the workarounds for clients keep of a subscription.
pub struct Quirks<'a>(pub &'a mut Subscription);

impl Saved for Quirks<'_> {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        for record in self.0.quirks.take_changes(self.0.id) {
            out.push(&Record::Quirk(record));
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.extend(self.0.quirks.save(self.0.id).map(Record::Quirk));
    }
}

/// A subscription's cursor.
pub struct Acks<'a>(pub &'a mut Subscription);

impl Saved for Acks<'_> {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        if let Some(acks) = self.0.take_new_acks() {
            out.push(&Record::Acked(self.0.id, acks));
        }
    }

    fn snapshot(self, out: &mut Records) {
        out.push(&Record::Acked(self.0.id, self.0.cursor.acks()));
    }
}

/// The counts of what has been dropped from a subscription.
pub struct Drops<'a>(pub &'a mut Subscription);

impl Saved for Drops<'_> {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        self.0.save_drops(false, |record| out.push(&Record::Backlog(record)));
    }

    fn snapshot(self, out: &mut Records) {
        self.0.save_drops(true, |record| out.push(&Record::Backlog(record)));
    }
}

/// The stretches of a subscription's entries that need not be read before their time.
pub struct Delays<'a>(pub &'a mut Subscription);

impl Delays<'_> {
    fn record(id: SubscriptionId, stretches: &[Stretch]) -> Record {
        let saved = |Stretch { offsets, due, entries }| SavedStretch { offsets, due, entries };
        Record::Delayed(id, stretches.iter().cloned().map(saved).collect())
    }
}

impl Saved for Delays<'_> {
    #[inline(always)]
    fn changes(self, out: &mut Records) {
        if let Some(stretches) = self.0.dispatcher.postponed_mut().take_changes() {
            out.push(&Self::record(self.0.id, &stretches));
        }
    }

    fn snapshot(self, out: &mut Records) {
        let stretches = self.0.dispatcher.postponed().stretches();
        if !stretches.is_empty() {
            out.push(&Self::record(self.0.id, stretches));
        }
    }
}

/// A subscription's properties.
pub struct Labels<'a>(pub &'a mut Subscription);

impl Saved for Labels<'_> {
    /// Each change is recorded as it is made.
    #[inline(always)]
    fn changes(self, _: &mut Records) {}

    fn snapshot(self, out: &mut Records) {
        if !self.0.properties.is_empty() {
            out.push(&Record::Properties(self.0.id, self.0.properties.pairs()));
        }
    }
}
