//! A consumer that is attached to a subscription.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};

use ledger::Time;
use records::TopicName;
use rustc_hash::FxBuildHasher;
use smol_str::SmolStr;

use super::chunks::Parcel;
use super::key_ranges::KeyRanges;
use super::opening::Opening;
use super::pace::Pace;
use super::permits::Permits;
use super::second_attach::SecondAttach;
use crate::api::{Address, ConsumerOptions, Event, Events, Habits, Handle, Mark, MessageId};
use crate::connections::{Connections, PingNumber};
use crate::entries::Offset;
use crate::shared::Identity;
use crate::stored::{Host, ReaderKey};

#[derive(Debug)]
pub struct Consumer {
    pub address: Address,
    pub handle: Handle,
    pub name: SmolStr,
    /// Those of its client.
    pub habits: Habits,
    pub host_that_sorts: Option<Host>,
    /// Lower is served first.
    pub priority: i32,
    /// The client discards messages that are stamped with an older one.
    pub epoch: Option<u64>,
    /// Present until it has shown that its client is at that epoch, if that is in doubt.
    pub epoch_doubt: Option<Box<EpochDoubt>>,
    /// Present if its client may attach it again unasked, and it keeps an order or has been attached twice.
    pub second_attach: Option<Box<SecondAttach>>,
    /// Whether it is told to attach once more with the answer to this attach. Its permits then count for nothing.
    pub is_sent_back: bool,
    /// How many answers to its attaches have had no grant yet, if its client may attach it again unasked.
    pub unheeded_answers: u8,
    /// Whether it has been away since one of those answers.
    pub may_have_lost_grants: bool,
    /// The id to which it has last sought, if it is durable and its client discards what is before that.
    pub start: Option<Box<MessageId>>,
    /// Present if its client's queue must stay empty.
    pub pace: Option<Box<Pace>>,
    /// It is sent nothing until its client has answered this ping.
    pub awaited_pong: Option<PingNumber>,
    /// Whether that pause is for its first permit, which it may grant again.
    pub is_permit_in_doubt: bool,
    /// Whether it is evicted when its subscription's quiet ends.
    pub is_leaving: bool,
    /// Whether that is only because it may have dropped its [first entry](Self::first_sent), so that an ack of that spares it.
    pub may_be_spared: bool,
    /// When it is evicted instead, if it has sought and stays to show that its other seeks have ended.
    pub leaves_at: Option<Time>,
    pub permits: Permits,
    /// The size of its only grant so far, if its next one may show that a seek of several topics has ended late.
    pub first_grant: Option<u32>,
    /// The first entry that it has been sent, which is what such a seek makes its client drop.
    pub first_sent: Option<Offset>,
    /// Entries that it holds, in a Shared or Key_Shared subscription.
    pub unacked: u32,
    /// It gets no more while it holds this many.
    pub unacked_max: u32,
    /// Its topic's index. Some clients learn only from a message's id which partition it came from.
    pub partition: Option<u32>,
    /// Whether its attach has been answered. Nothing may be sent to it before that.
    pub welcomed: bool,
    /// Set until its connection has drained.
    pub congested: bool,
    /// Whether it has been told that its topic has ended.
    pub knows_the_end: bool,
    /// Whether it has asked for all that it holds to be redelivered, and the next dispatch has yet to take it back.
    pub has_refused_all: bool,
    /// The key slots that it has asked for. Empty leaves the choice to the broker.
    pub ranges: KeyRanges,
    /// Whether it takes a key at once, while the key's former consumer still holds older messages.
    pub allows_disorder: bool,
    /// Whether its application may read other topics or partitions through the same consumer.
    pub may_have_siblings: bool,
    /// Whether it is known to be a part of a reader of several topics or partitions.
    pub has_siblings: bool,
    /// Where its place is saved, if it is a reader, or its client keeps the id of a seek.
    pub place: Option<ReaderKey>,
    /// Whether it is a reader that will not say how far it has come when it attaches again.
    pub is_forgetful: bool,
    /// Whether it is an Exclusive or Failover consumer that is not durable, and has been attached before.
    pub has_returned: bool,
    pub appetite: Appetite,
    /// Whether it has ever granted more than one permit at a time.
    pub has_queue: bool,
    /// Whether it has granted so many that it could not be paced.
    pub has_long_queue: bool,
    /// Whether it has asked for any entry again.
    pub has_given_back: bool,
    /// The mark that the answer to its attach is to give it.
    pub new_mark: Option<Box<Mark>>,
    /// Whether it has granted permits since its attach was answered, which shows that it has heard the answer.
    pub has_begun: bool,
    /// The entry at which it starts, if its application is known to have taken that; with an index, its batch up to there.
    pub taken: Option<(Offset, Option<u32>)>,
    /// What its first deliveries wait for.
    pub opening: Option<Opening>,
    /// The chunked message that it is being sent.
    pub(super) parcel: Option<Box<Parcel>>,
    seed: u64,
}

/// Whether a consumer wants any entries. A Failover subscription serves one that does not only if it has no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appetite {
    /// It has granted no permit yet, as housekeeping has seen since this time.
    Awaited(Option<Time>),
    /// It has granted none for so long that its client has probably forgotten it.
    Lacking,
    /// It has granted one.
    Shown,
}

/// What is known of a consumer that may be discarding all that it is sent.
#[derive(Debug)]
pub struct EpochDoubt {
    /// No earlier attachment can have brought it the entries from here on.
    pub new_from: Offset,
    /// Since when it has been seen to hold entries without acking any.
    pub silent_since: Option<Time>,
}

impl Consumer {
    pub fn new(
        address: Address,
        request: &ConsumerOptions,
        ranges: KeyRanges,
        partition: Option<u32>,
        unacked_max: u32,
    ) -> Self {
        Self {
            address,
            handle: Handle::default(),
            name: request.name.as_str().into(),
            habits: Habits::default(),
            host_that_sorts: None,
            priority: request.priority,
            epoch: request.epoch,
            epoch_doubt: None,
            second_attach: None,
            is_sent_back: false,
            unheeded_answers: 0,
            may_have_lost_grants: false,
            start: None,
            pace: None,
            awaited_pong: None,
            is_permit_in_doubt: false,
            is_leaving: false,
            may_be_spared: false,
            leaves_at: None,
            permits: Permits::default(),
            first_grant: None,
            first_sent: None,
            unacked: 0,
            unacked_max,
            partition,
            welcomed: false,
            congested: false,
            knows_the_end: false,
            has_refused_all: false,
            ranges,
            allows_disorder: request.allows_disorder,
            may_have_siblings: request.may_have_siblings,
            has_siblings: request.has_siblings,
            place: None,
            is_forgetful: false,
            has_returned: false,
            appetite: Appetite::Awaited(None),
            has_queue: false,
            has_long_queue: false,
            has_given_back: false,
            new_mark: None,
            has_begun: false,
            taken: None,
            opening: None,
            parcel: None,
            seed: hash(&request.name),
        }
    }

    /// Any ack shows that it is busy, and that of a new entry that it takes what it is sent.
    #[inline]
    pub fn note_ack(&mut self, offset: Offset) {
        self.epoch_doubt.take_if(|doubt| {
            doubt.silent_since = None;
            doubt.new_from <= offset
        });
    }

    /// Takes a grant of permits, and returns how many of them are not for padding.
    pub fn count_grant(&mut self, permits: u32, events: &mut impl Events) -> u32 {
        let Some((real, padding)) = self.pace.as_mut().and_then(|pace| pace.on_grant(permits)) else {
            self.pace = None;
            return permits;
        };
        events.emit(self.address, Event::LatePadding(padding));
        real
    }

    /// Stops its deliveries until its client has dealt with all that it has been sent.
    pub fn pause(&mut self, connections: &mut Connections, events: &mut impl Events) {
        let ping = connections.ping(self.address.client, events);
        connections.await_pong(self.address, ping);
        self.awaited_pong = Some(ping);
    }

    /// Whether its client may seek on other topics at once, and drop what this one brings until all have answered.
    pub fn seeks_with_siblings(&self) -> bool {
        self.may_have_siblings && self.habits.drops_during_its_seek
    }

    /// Who it is, given its topic and its subscription.
    pub fn identity(&self, topic: &TopicName, subscription: &SmolStr) -> Identity {
        let Self { place, is_forgetful, .. } = *self;
        Identity {
            topic: topic.clone(),
            subscription: subscription.clone(),
            place,
            is_forgetful,
            seeks_with_siblings: self.seeks_with_siblings(),
            keeps_start: self.habits.keeps_start_after_seek,
            queued: None,
        }
    }

    /// It gets its handle only once it has been admitted.
    pub fn with_handle(self, handle: Handle) -> Self {
        Self { handle, ..self }
    }

    /// A consumer's keys follow from its name, so that it gets the same keys of several topics. This makes those of
    /// consumers with the same name differ, by the order of their arrival.
    pub fn stand_apart_from(&mut self, others: &[Self]) {
        let taken: BTreeSet<u64> = others.iter().map(|other| other.seed).collect();
        while taken.contains(&self.seed) {
            self.seed = self.seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
        }
    }

    /// The consumer with the highest claim gets a slot. A claim depends on no other consumer, so only a
    /// newcomer's or a leaver's slots move, and none does when the shard changes owner.
    ///
    /// A pair is the exception: it takes a half of the range each, as in Pulsar. Two consumers and a few
    /// keys are what people try first, and the keys would otherwise part differently in each run.
    pub fn claim_on(&self, slot: u16, consumers: usize) -> Option<u64> {
        if !self.ranges.is_empty() {
            self.ranges.contains(slot).then_some(0)
        } else if consumers == 2 {
            Some(if slot <= u16::MAX / 2 { self.seed } else { !self.seed })
        } else {
            let mixed = (self.seed ^ u64::from(slot)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            Some((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93))
        }
    }

    /// Whether it can share a Key_Shared subscription with the consumer that asks to join.
    pub fn tolerates(&self, request: &ConsumerOptions, ranges: &KeyRanges) -> bool {
        self.allows_disorder == request.allows_disorder
            && self.ranges.is_empty() == ranges.is_empty()
            && !self.ranges.overlaps(ranges)
    }
}

fn hash(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}
