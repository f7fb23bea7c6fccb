//! A topic's subscriptions, by id and by name.
//!
//! A client decides how many there are, so finding one takes a binary search, and removing one moves only
//! pointers.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use budget::Limit;
use ledger::log::Log;
use smallvec::SmallVec;

use super::throttles::{Allowance, Throttles};
use crate::api::Events;
use crate::entries::{Offset, reserve_sparingly};
use crate::settings::{TIMER_RESOLUTION, TopicTuning};
use crate::shared::TopicStats;
use crate::stored::SubscriptionId;
use crate::subscription::{Round, Subscription};

/// A subscription that waits for its rate looks this often whether that has been raised.
const RATE_POLL: Duration = Duration::from_millis(500);

/// It derefs to the subscriptions in the order of their ids. No subscription's id or name ever changes.
#[derive(Debug, Default)]
pub struct Subscriptions {
    /// Boxed, since a removal would otherwise move megabytes.
    by_id: SmallVec<[Box<Subscription>; 4]>,
    /// The same ids, in the order of their names.
    by_name: Vec<SubscriptionId>,
    /// Where in `by_id` a round of dispatch begins.
    first: usize,
    next_id: SubscriptionId,
    with_consumers: u32,
    /// An operator's limit on unacked entries for this topic, in place of the lane's.
    pub own_unacked_max: Option<u32>,
    /// What has been used of the topic's rates, as of its last review.
    pub throttles: Option<Box<Throttles>>,
}

impl Subscriptions {
    /// The subscription with this id.
    #[inline]
    pub fn with_id(&mut self, id: SubscriptionId) -> Option<&mut Subscription> {
        let index = self.index_of(id)?;
        Some(&mut self.by_id[index])
    }

    /// The subscription that has this id unless an earlier one has been removed. Finding it reads none of them.
    #[inline]
    pub fn likely_with_id(&self, id: SubscriptionId) -> Option<&Subscription> {
        self.by_id.get(id.ordinal()).map(Box::as_ref)
    }

    /// A subscription with this name.
    pub fn named(&self, name: &str) -> Option<&Subscription> {
        let &id = self.by_name.get(self.place_of(name, SubscriptionId::default()))?;
        Some(self.listed(id)).filter(|subscription| subscription.name == name)
    }

    /// Adds a subscription whose id is higher than any here.
    pub fn add(&mut self, subscription: Subscription) {
        assert!(self.by_id.last().is_none_or(|last| last.id < subscription.id), "ids only rise");
        self.next_id = subscription.id.next();
        let place = self.place_of(&subscription.name, subscription.id);
        reserve_sparingly(&mut self.by_name);
        self.by_name.insert(place, subscription.id);
        self.by_id.push(Box::new(subscription));
    }

    /// Removes the subscription with this id, if it is here.
    pub fn remove(&mut self, id: SubscriptionId) -> Option<Subscription> {
        let index = self.index_of(id)?;
        let place = self.place_of(&self.by_id[index].name, id);
        assert_eq!(self.by_name.remove(place), id, "every subscription is listed by name");
        self.throttles.iter_mut().for_each(|throttles| throttles.forget(id));
        Some(*self.by_id.remove(index))
    }

    /// How many had consumers in the last round.
    #[inline]
    pub fn with_consumers(&self) -> u64 {
        self.with_consumers.into()
    }

    /// The least id that no subscription has had.
    pub fn next_id(&self) -> SubscriptionId {
        self.next_id
    }

    /// How many entries a Shared or Key_Shared consumer may hold.
    pub fn unacked_max(&self, tuning: &TopicTuning) -> u32 {
        match self.own_unacked_max.unwrap_or(tuning.unacked_entries_max) {
            0 => u32::MAX,
            limit => limit,
        }
    }

    /// Serves them all, beginning with those that an earlier round did not reach. Adds the searches that have ended to
    /// `found`, and returns the oldest entry that is worth keeping in the tail cache.
    #[inline]
    pub fn dispatch(
        &mut self,
        round: &mut Round<impl Log, impl Events>,
        found: &mut Vec<(SubscriptionId, Offset)>,
    ) -> Offset {
        let count = self.by_id.len();
        let first = self.first.min(count);
        let (earlier, later) = self.by_id.split_at_mut(first);
        let mut wanted = round.chain.stored_end();
        let mut served = 0;
        self.with_consumers = 0;
        for subscription in later.iter_mut().chain(earlier) {
            self.with_consumers += u32::from(!subscription.consumers.is_empty());
            if !round.is_spent() {
                served += 1;
                let TopicStats { delivered_messages, delivered_bytes, .. } = round.cx.shared.stats;
                let sought = match &mut self.throttles {
                    None => subscription.serve(round),
                    Some(throttles) => serve_throttled(subscription, throttles, round),
                };
                if let Some(offset) = sought {
                    found.push((subscription.id, offset));
                }
                let stats = &round.cx.shared.stats;
                let bytes = stats.delivered_bytes - delivered_bytes;
                subscription.delivered.count(stats.delivered_messages - delivered_messages, bytes);
                if bytes > 0 && self.throttles.is_some() {
                    // Otherwise it would take all of a rate that it shares, every time.
                    self.first = (first + served) % count;
                }
            }
            wanted = wanted.min(subscription.oldest_to_cache(round.chain.stored_end()).unwrap_or(wanted));
        }
        if round.is_spent() {
            probe::reached("dispatch: a round runs out of steps");
            round.cx.shared.budgets.limits_hit.count(Limit::StepsPerTurn);
            round.wake_after(TIMER_RESOLUTION);
            self.first = (first + served).checked_rem(count).unwrap_or(0);
        }
        wanted
    }

    /// Tells each consumer once, when its subscription has acked all of a topic that ends at `end` for good.
    pub fn announce_end(&mut self, end: Offset, events: &mut impl Events) {
        for subscription in self.by_id.iter_mut().filter(|each| each.cursor.floor() == end) {
            subscription.consumers.announce_end(events);
        }
    }

    /// Gives back what traffic, and the subscriptions that have gone, have left allocated and empty.
    pub fn shrink(&mut self, cached_from: Offset) {
        self.by_id.iter_mut().for_each(|subscription| subscription.shrink(cached_from));
        if self.by_id.capacity() > self.by_id.len() * 2 {
            self.by_id.shrink_to_fit();
        }
        self.by_name.shrink_to(self.by_name.len() * 2);
    }

    #[inline]
    fn index_of(&self, id: SubscriptionId) -> Option<usize> {
        // A search would fetch the others from memory.
        if self.likely_with_id(id).is_some_and(|subscription| subscription.id == id) {
            return Some(id.ordinal());
        }
        self.by_id.binary_search_by_key(&id, |subscription| subscription.id).ok()
    }

    fn listed(&self, id: SubscriptionId) -> &Subscription {
        &self.by_id[self.index_of(id).expect("every listed id is a subscription's")]
    }

    /// The id breaks ties, since a damaged state ledger could repeat a name.
    fn place_of(&self, name: &str, id: SubscriptionId) -> usize {
        self.by_name.partition_point(|&other| (self.listed(other).name.as_str(), other) < (name, id))
    }
}

/// Serves a subscription as far as its rates allow, and asks for another round when they allow more.
#[inline(never)]
fn serve_throttled(
    subscription: &mut Subscription,
    throttles: &mut Throttles,
    round: &mut Round<impl Log, impl Events>,
) -> Option<Offset> {
    if subscription.seek.is_under_way() || subscription.consumers.is_empty() {
        return subscription.serve(round);
    }
    let (id, now, mut sought) = (subscription.id, round.cx.now.time, None);
    let only_chunks = || subscription.is_inside_message().then_some(Allowance { messages: 0, bytes: 0 });
    if let Some(allowed) = throttles.allowance(id, now).ok().or_else(only_chunks) {
        let TopicStats { delivered_messages, delivered_bytes, .. } = round.cx.shared.stats;
        round.delivered_messages_max = delivered_messages.saturating_add(allowed.messages);
        round.delivered_bytes_max = delivered_bytes.saturating_add(allowed.bytes);
        sought = subscription.serve(round);
        (round.delivered_messages_max, round.delivered_bytes_max) = (u64::MAX, u64::MAX);
        let stats = &round.cx.shared.stats;
        let (messages, bytes) =
            (stats.delivered_messages - delivered_messages, stats.delivered_bytes - delivered_bytes);
        throttles.count_deliveries(id, messages, bytes, now);
    }
    if let Err(later) = throttles.allowance(id, now) {
        round.wake_after((later - now).clamp(TIMER_RESOLUTION, RATE_POLL));
    }
    sought
}

impl Deref for Subscriptions {
    type Target = [Box<Subscription>];

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}

impl DerefMut for Subscriptions {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.by_id
    }
}
