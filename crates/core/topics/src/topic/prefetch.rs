//! What each step of an ordinary message needs of its topic, by the [pass](Pass) in which it can be asked for.

use super::Topic;
use crate::deduplication::NameId;
use crate::prefetch::{Pass, prefetch};
use crate::stored::SubscriptionId;
use crate::subscription::Subscription;

/// More would push each other out of the cache before their turn.
const SUBSCRIPTIONS_PREFETCHED: usize = 8;

impl Topic {
    #[inline(always)]
    pub fn prefetch_for_send(&self, pass: Pass, name: NameId) {
        if pass == Pass::Topic {
            prefetch(&self.producers);
            prefetch(&self.subscriptions.throttles);
            prefetch(&self.source);
            prefetch(&self.announcers);
            prefetch(&self.entries.indices);
        } else if let (Pass::Parties, Some(source)) = (pass, &self.source) {
            prefetch(&**source);
            prefetch(&self.name);
            prefetch(&self.translation);
        } else if pass == Pass::Details && self.source.is_some() {
            prefetch(self.name.as_str().as_bytes().as_ptr_range().end);
        }
        self.producers.names.prefetch(pass, name);
    }

    /// For an entry that is confirmed, answered and delivered.
    #[inline(always)]
    pub fn prefetch_for_entry(&self, pass: Pass, name: NameId) {
        self.prefetch_for_delivery(pass);
        self.producers.names.prefetch(pass, name);
    }

    /// The same for a feed's, which has no producer.
    #[inline(always)]
    pub fn prefetch_for_delivery(&self, pass: Pass) {
        self.prefetch_whole(pass, Subscription::prefetch_busy);
        match pass {
            Pass::Parties => self.entries.tail.prefetch_newest(),
            Pass::Details => self.first_subscriptions().for_each(Subscription::prefetch_details),
            Pass::Shard | Pass::Lists | Pass::Topic | Pass::Leaves => {}
        }
    }

    /// For an ack, or a grant of permits.
    #[inline(always)]
    pub fn prefetch_for_ack(&self, pass: Pass, id: SubscriptionId) {
        match pass {
            Pass::Shard | Pass::Lists | Pass::Leaves => {}
            Pass::Topic => {
                prefetch(&self.subscriptions);
                prefetch(&self.entries.chain);
                prefetch(&self.producers.uploads);
                prefetch(&self.producers.intake);
            }
            Pass::Parties => {
                self.entries.chain.links().prefetch_newest();
                self.subscriptions.likely_with_id(id).into_iter().for_each(Subscription::prefetch_busy);
            }
            Pass::Details => {
                self.subscriptions.likely_with_id(id).into_iter().for_each(Subscription::prefetch_details)
            }
        }
    }

    #[inline(always)]
    pub fn prefetch_for_commit(&self, pass: Pass) {
        self.prefetch_whole(pass, Subscription::prefetch_saved);
        if pass == Pass::Parties {
            self.entries.timeline.prefetch_saved();
        }
        self.producers.names.prefetch_changed(pass);
    }

    /// For housekeeping, or a snapshot.
    pub fn prefetch_for_review(&self, pass: Pass) {
        self.prefetch_whole(pass, |subscription| prefetch(subscription));
        if pass == Pass::Parties {
            prefetch(self.name.as_str().as_ptr());
            self.entries.timeline.prefetch_all();
            self.sizes.prefetch_spans();
        }
        self.producers.names.prefetch_first(pass);
    }

    #[inline(always)]
    fn prefetch_whole(&self, pass: Pass, prefetch_subscription: impl Fn(&Subscription)) {
        if pass == Pass::Topic {
            prefetch(self);
        } else if pass == Pass::Parties {
            self.entries.chain.links().prefetch_newest();
            self.entries.timeline.prefetch_newest();
            self.sizes.prefetch_newest();
            if let Some(source) = &self.source {
                prefetch(&**source);
            }
            self.first_subscriptions().for_each(prefetch_subscription);
        }
    }

    #[inline]
    fn first_subscriptions(&self) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().take(SUBSCRIPTIONS_PREFETCHED).map(Box::as_ref)
    }
}
