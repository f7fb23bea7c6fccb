//! A subscription's consumers, and which of them is served.

use std::ops::{Deref, DerefMut};

use smallvec::SmallVec;

use super::consumer::Consumer;
use super::crowd::Crowd;
use crate::api::{Address, ClientId, Event, Events, Handle, SubscriptionKind};
use crate::prefetch::prefetch;

/// It derefs to the consumers, ordered by priority and then by arrival.
#[derive(Debug)]
pub struct Consumers {
    /// Set by the first consumer, for as long as there is any.
    kind: SubscriptionKind,
    /// The usual single one lies inline, which saves a cache miss.
    all: SmallVec<[Consumer; 1]>,
    /// Which is served; in a shared subscription, which is tried first.
    current: usize,
    /// Only if they are many.
    crowd: Option<Box<Crowd>>,
}

impl Consumers {
    pub(super) fn new() -> Self {
        Self { kind: SubscriptionKind::Exclusive, all: SmallVec::new(), current: 0, crowd: None }
    }

    #[inline]
    pub fn kind(&self) -> SubscriptionKind {
        self.kind
    }

    /// Asks for the first few, or for what the only one points to, since that lies inline.
    #[inline]
    pub(super) fn prefetch(&self) {
        const CONSUMERS_PREFETCHED: usize = 8;
        if self.all.spilled() {
            self.all.iter().take(CONSUMERS_PREFETCHED).for_each(|consumer| prefetch(consumer));
        } else if let Some(only) = self.all.first() {
            only.permits.prefetch_charges();
        }
    }

    /// Whether entries are lent one by one. Otherwise one consumer gets them all, in order.
    #[inline]
    pub fn are_shared(&self) -> bool {
        matches!(self.kind, SubscriptionKind::Shared | SubscriptionKind::KeyShared)
    }

    #[inline]
    pub(super) fn position(&self, handle: Handle) -> Option<usize> {
        match &self.crowd {
            None => self.all.iter().position(|consumer| consumer.handle == handle),
            Some(crowd) => crowd.index_of(handle),
        }
    }

    #[inline]
    pub(super) fn index_of(&self, handle: Handle) -> usize {
        self.position(handle).expect("a handle leads to an attached consumer")
    }

    #[inline]
    pub fn with_handle(&mut self, handle: Handle) -> &mut Consumer {
        let index = self.index_of(handle);
        &mut self.all[index]
    }

    pub fn at(&self, address: Address) -> Option<&Consumer> {
        self.all.iter().find(|consumer| consumer.address == address)
    }

    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.all.iter().map(|consumer| consumer.address)
    }

    /// The one consumer that an Exclusive or Failover subscription serves.
    pub fn served(&self) -> Option<&Consumer> {
        self.all.get(self.current).filter(|_| !self.are_shared())
    }

    /// Its handle.
    pub fn active(&self) -> Option<Handle> {
        self.served().map(|consumer| consumer.handle)
    }

    /// The index of that consumer, or of the one whose turn it is. That may be one past the last.
    #[inline]
    pub(super) fn current(&self) -> usize {
        self.current
    }

    /// The index of the Key_Shared consumer that gets the new entries of a slot.
    #[inline]
    pub(super) fn claimant_of(&self, slot: u16) -> Option<usize> {
        let claim =
            |(index, consumer): (usize, &Consumer)| Some((consumer.keys.on_slot(slot, self.len())?, index));
        let search = || self.iter().enumerate().filter_map(claim).max().map(|(_, index)| index);
        self.crowd.as_ref().map_or_else(search, |crowd| crowd.claimant_of(slot, search))
    }

    /// The consumer at this index has had its turn, in a shared subscription.
    #[inline]
    pub(super) fn pass_turn(&mut self, index: usize) {
        self.current = index + 1;
    }

    /// [`Self::choose`] must follow.
    pub(super) fn add(&mut self, mut consumer: Consumer, kind: SubscriptionKind) {
        self.kind = kind;
        self.crowd = None;
        if kind == SubscriptionKind::KeyShared {
            consumer.keys.stand_apart_from(self.all.iter().map(|other| &other.keys));
        }
        let index = self.all.partition_point(|other| other.priority <= consumer.priority);
        self.all.insert(index, consumer);
    }

    /// Removes those that `leaves` picks, and returns them. [`Self::choose`] must follow.
    pub(super) fn remove(&mut self, leaves: impl Fn(Address) -> bool) -> Vec<Consumer> {
        let (gone, staying): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.all).into_iter().partition(|consumer| leaves(consumer.address));
        self.crowd = None;
        self.all = staying.into_iter().collect();
        gone
    }

    /// Chooses anew which is served.
    pub(super) fn choose(&mut self) {
        self.choose_served();
        self.crowd = Crowd::of(&self.all);
    }

    fn choose_served(&mut self) {
        self.current = 0;
        let (SubscriptionKind::Failover, Some(first)) = (self.kind, self.all.first()) else { return };
        // By name, so that the same consumers on every partition get a share each.
        if let Some(partition) = first.partition {
            let peers = self.all.partition_point(|consumer| consumer.priority == first.priority);
            self.all[..peers].sort_by(|a, b| a.name.cmp(&b.name));
            self.current = partition as usize % peers;
        }
        let mut in_line = (self.current..self.all.len()).chain(0..self.current);
        self.current =
            in_line.find(|&index| !self.all[index].quirks.lacks_appetite()).unwrap_or(self.current);
    }

    /// Tells the Failover consumers whose roles have changed since `was_active` was served.
    pub fn announce_change(&self, was_active: Option<Handle>, events: &mut impl Events) {
        let active = self.active();
        if self.kind == SubscriptionKind::Failover && active != was_active {
            let affected = |consumer: &&Consumer| {
                consumer.welcomed && [active, was_active].contains(&Some(consumer.handle))
            };
            for consumer in self.all.iter().filter(affected) {
                events.emit(consumer.address, Event::Active(active == Some(consumer.handle)));
            }
        }
    }

    /// Tells each once that its topic has ended.
    pub fn announce_end(&mut self, events: &mut impl Events) {
        for consumer in self.all.iter_mut().filter(|it| it.welcomed && it.quirks.may_hear_of_the_end()) {
            if !std::mem::replace(&mut consumer.knows_the_end, true) {
                events.emit(consumer.address, Event::EndOfTopic);
            }
        }
    }

    /// Notes that a connection has room again. Returns whether any was waiting for that.
    pub(super) fn drained(&mut self, client: ClientId) -> bool {
        let mut was_congested = false;
        for consumer in self.all.iter_mut().filter(|consumer| consumer.address.client == client) {
            was_congested |= std::mem::take(&mut consumer.congested);
        }
        was_congested
    }

    /// Whether one could lose its order, if it were sent on to another broker just after a delivery.
    pub fn need_quiet(&self) -> bool {
        self.kind != SubscriptionKind::Shared && self.all.iter().any(|consumer| consumer.quirks.needs_quiet())
    }
}

impl Deref for Consumers {
    type Target = [Consumer];

    #[inline]
    fn deref(&self) -> &[Consumer] {
        &self.all
    }
}

impl DerefMut for Consumers {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Consumer] {
        &mut self.all
    }
}
