//! The checks on each delivery to one attachment of one consumer.

use std::collections::{BTreeSet, VecDeque};

use ledger::Position;
use message::key_slot;
use pulsar_wire::{HashRange, InitialPosition, Message, MessageId, SubType, Subscribe};

use super::chunks::Assembly;
use super::ids::position_of;
use super::subscription::{Messages, Subscription};
use super::topic::{Ordinal, Stored, Topic};
use super::{Step, ensure, violated};

/// With four digits, a subscription's name such as pulsar-rs draws.
pub const DRAWN_NAME: &str = "sub_x9Qz";

/// Where a reader starts. A durable subscription starts where its acks say.
#[derive(Clone, Copy)]
enum Start {
    Earliest,
    At(Position),
    Latest,
}

/// What one consumer has done, over all its attachments.
#[derive(Default)]
pub struct Career {
    first_requested_at: Option<Step>,
    last_requested_at: Step,
    /// Since when it has been attached without closing.
    pub attached_since: Option<Step>,
    /// The name that came with the answer to its last attach.
    pub given_name: Option<String>,
    /// Its last seek to an id: the request's id, and whether that is known to have succeeded.
    pub seek: Option<(u64, bool)>,
    /// The starts that it has named.
    starts: BTreeSet<(i64, i64)>,
    /// The furthest entry that it has acked, or has shown that it has queued.
    pub acked: Option<Position>,
}

impl Career {
    /// A seek that the next subscribe has overtaken was given up with its connection. It says nothing of later starts.
    pub fn note_seek(&mut self, attachment: &Attachment, request_id: u64) {
        if attachment.requested_at == self.last_requested_at {
            self.seek = Some((request_id, false));
        }
    }

    /// `repeats` is for pulsar-rs, whose reader names its old start when it wants to go on after its acks.
    pub fn resume(&mut self, attachment: &mut Attachment, subscribe: &Subscribe, repeats: bool) {
        attachment.first_requested_at = *self.first_requested_at.get_or_insert(attachment.requested_at);
        self.last_requested_at = attachment.requested_at;
        // It has not heard that answer. Go's client then fails to create the reader, so this is a new one.
        if self.given_name.as_ref().is_some_and(|name| *name != subscribe.consumer_name) {
            self.attached_since = None;
        }
        let has_sought = self.seek.take().is_some_and(|(_, has_succeeded)| has_succeeded);
        attachment.has_had_start = !repeats && !has_sought;
        attachment.first_attached_at = self.attached_since;
        let is_old = subscribe.start_message_id.is_some_and(|id| !self.starts.insert((id.ledger, id.entry)));
        // One that has never named another start may be inclusive, and have had nothing.
        attachment.has_had_start &= self.starts.len() > 1;
        attachment.goes_on_after_acks =
            attachment.is_forgetful || (repeats && is_old && matches!(attachment.start, Start::At(_)));
    }

    /// Settles the start at the first delivery, since an ack on the last connection can arrive after the next subscribe.
    pub fn note_delivery(&self, attachment: &mut Attachment, topic: &Topic, position: Option<Position>) {
        let is_first = std::mem::replace(&mut attachment.last_sent, position).is_none();
        let Some(acked) = self.acked.filter(|_| is_first && attachment.goes_on_after_acks) else { return };
        let next = Position { entry: acked.entry + 1, ..acked };
        attachment.start = match attachment.start {
            Start::At(start) => Start::At(start.max(next)),
            // Its place may have gone with the topic.
            Start::Latest if topic.is_forgotten => Start::Latest,
            Start::Earliest | Start::Latest => Start::At(next),
        };
    }
}

pub struct Attachment {
    pub topic: usize,
    pub subscription: Option<String>,
    pub kind: SubType,
    start: Start,
    /// Whether it is a reader that names a message which it has had, and has not sought to.
    has_had_start: bool,
    /// Whether it is a reader that repeats its first subscribe, and keeps its queue through an eviction.
    pub is_forgetful: bool,
    goes_on_after_acks: bool,
    pub is_evicted: bool,
    /// Whether a pong has arrived since then. A close before that has crossed the eviction.
    pub has_read_all: bool,
    pub last_sent: Option<Position>,
    pub requested_at: Step,
    /// When the same consumer first asked. A reader of the latest keeps the place that it was given then.
    pub first_requested_at: Step,
    /// When the same consumer was first told that it was attached, if that was earlier and it has not closed since.
    pub first_attached_at: Option<Step>,
    pub attached_at: Option<Step>,
    /// Unspent permits, oldest first, with the step at which each lot arrived.
    permits: VecDeque<(Step, u32)>,
    /// Permits overspent on a batch, or on the later chunks of a message.
    debt: u32,
    pub assembly: Assembly,
    epoch: Option<u64>,
    /// Everything before this was delivered here since the last rewind, or did not have to be.
    next: Ordinal,
    delivered: BTreeSet<Ordinal>,
    /// The last delivery from a topic that has no true log.
    last_read: Option<Position>,
    /// What it has ever asked to have redelivered.
    pub refused: BTreeSet<Ordinal>,
    /// The key slots that it has asked for, if any.
    slots: Vec<HashRange>,
}

/// The messages that an ack or a delivery leaves unacked, if it names some of a batch.
pub fn unacked_in(ack_set: &[i64]) -> Option<Messages> {
    ack_set.first().map(|&bits| bits as Messages)
}

impl Attachment {
    pub fn new(now: Step, topic: usize, subscribe: &Subscribe) -> Self {
        let start = match subscribe.start_message_id {
            Some(MessageId::LATEST) => Start::Latest,
            Some(id) => position_of(id.ledger, id.entry).map_or(Start::Earliest, Start::At),
            None if subscribe.initial_position() == InitialPosition::Latest => Start::Latest,
            None => Start::Earliest,
        };
        let has_waived_order = subscribe.key_shared.as_ref().is_some_and(|keys| keys.allow_out_of_order);
        Self {
            topic,
            subscription: subscribe.durable().then(|| subscribe.subscription.clone()),
            kind: if has_waived_order { SubType::Shared } else { subscribe.sub_type() },
            start,
            has_had_start: false,
            is_forgetful: subscribe.subscription.starts_with(DRAWN_NAME),
            goes_on_after_acks: false,
            is_evicted: false,
            has_read_all: false,
            last_sent: None,
            requested_at: now,
            first_requested_at: now,
            first_attached_at: None,
            attached_at: None,
            permits: VecDeque::new(),
            debt: 0,
            assembly: Assembly::default(),
            epoch: None,
            next: 0,
            delivered: BTreeSet::new(),
            last_read: None,
            refused: BTreeSet::new(),
            slots: subscribe.key_shared.iter().flat_map(|keys| keys.hash_ranges.clone()).collect(),
        }
    }

    pub fn is_ordered(&self) -> bool {
        matches!(self.kind, SubType::Exclusive | SubType::Failover)
    }

    /// What a Key_Shared consumer has been given, and has never given back.
    pub fn lent(&self) -> impl Iterator<Item = Ordinal> {
        self.delivered.difference(&self.refused).copied()
    }

    pub fn wants_key_of(&self, stored: &Stored) -> bool {
        let has_key =
            |slots: &HashRange| (slots.start..=slots.end).contains(&key_slot(stored.key.as_slice()).into());
        self.slots.is_empty() || self.slots.iter().any(has_key)
    }

    pub fn grant(&mut self, now: Step, permits: u32) {
        let repaid = self.debt.min(permits);
        self.debt -= repaid;
        if permits > repaid {
            self.permits.push_back((now, permits - repaid));
        }
    }

    /// Pays for a delivery, and returns when the permit that let it go had arrived.
    pub fn spend(&mut self, topic: &Topic, messages: u32) -> Step {
        let Some(&(granted_at, _)) = self.permits.front() else {
            violated!(RightAnswer, "{}: a delivery has no permit", topic.name)
        };
        self.pay(messages);
        granted_at
    }

    pub fn pay(&mut self, mut messages: u32) {
        while let Some((_, lot)) = self.permits.front_mut().filter(|_| messages > 0) {
            let spent = messages.min(*lot);
            (*lot, messages) = (*lot - spent, messages - spent);
            if *lot == 0 {
                self.permits.pop_front();
            }
        }
        self.debt += messages;
    }

    /// Java's reader may discard the entry at which it starts, and keep the permit. If that was its last, it is due another.
    pub fn allow_for_discard(&mut self, now: Step, position: Position) {
        let is_start = matches!(self.start, Start::At(start) if start == position);
        if self.subscription.is_none() && is_start && self.permits.is_empty() {
            self.grant(now, 1);
        }
    }

    /// The latest entry that a delivery overtakes although it is still owed: any earlier one if the
    /// subscription is ordered, and one with the same key if it is Key_Shared.
    pub fn overtaken(
        &mut self,
        topic: &Topic,
        subscription: Option<&Subscription>,
        message: &Message,
        ordinal: Ordinal,
    ) -> Option<Ordinal> {
        // A client that raises its epoch throws away all that it had.
        if self.is_ordered() && std::mem::replace(&mut self.epoch, message.consumer_epoch) != self.epoch {
            self.next = 0;
        }
        let key = topic.log[ordinal].key;
        let must_precede = |earlier: &Ordinal| match self.kind {
            SubType::Exclusive | SubType::Failover => true,
            SubType::KeyShared => {
                let stored = &topic.log[*earlier];
                stored.key == key && stored.deliver_at.is_none() && !self.delivered.contains(earlier)
            }
            SubType::Shared => false,
        };
        let is_owed = |&earlier: &Ordinal| self.is_owed(subscription, earlier, &topic.log[earlier]);
        let owed = (self.next..ordinal).filter(must_precede).filter(is_owed);
        let overtaken = owed.map(|earlier| topic.beginning_of(earlier)).max();
        match self.kind {
            SubType::KeyShared => drop(self.delivered.insert(ordinal)),
            _ => self.next = self.next.max(ordinal + 1),
        }
        overtaken
    }

    /// A reader of a topic that has no true log can still be held to the receipts that producers have heard.
    pub fn check_read_in_order(&mut self, topic: &Topic, position: Position) {
        if self.subscription.is_some() {
            return;
        }
        let last = self.last_read.replace(position);
        ensure!(last < Some(position), Order, "{}: a reader gets {position:?} after {last:?}", topic.name);
        let is_owed = |&&before: &&Position| match (last, self.start) {
            (Some(last), _) => last < before,
            (None, Start::Earliest) => true,
            (None, Start::At(start)) => start < before || (start == before && !self.has_had_start),
            (None, Start::Latest) => false,
        };
        if let Some(skipped) = topic.receipts_since.range(..position).next_back().filter(is_owed) {
            violated!(NeverLost, "{}: a reader gets {position:?} without {skipped:?}", topic.name);
        }
    }

    /// Whether this is a reader that asked for the latest, when the entry was already there.
    pub fn is_too_old(&self, stored: &Stored) -> bool {
        self.subscription.is_none()
            && matches!(self.start, Start::Latest)
            && stored.logged_at < self.first_requested_at
    }

    pub fn is_owed(&self, subscription: Option<&Subscription>, ordinal: Ordinal, stored: &Stored) -> bool {
        if stored.trimmed || !stored.is_message {
            return false;
        }
        match (subscription, self.start) {
            // After a seek, this attachment is about to be closed and may still follow the old acks.
            (Some(subscription), _) => {
                subscription.sought_at < self.requested_at && subscription.owed(ordinal, stored) != 0
            }
            (None, Start::Earliest) => true,
            (None, Start::At(start)) if stored.position == start => {
                !self.has_had_start || stored.messages > 1
            }
            (None, Start::At(start)) => stored.position > start,
            (None, Start::Latest) => self
                .first_attached_at
                .or(self.attached_at)
                .is_some_and(|attached| stored.written_at > attached),
        }
    }
}
