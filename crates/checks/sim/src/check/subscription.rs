//! What a durable subscription may skip, and what it must never deliver again.
//!
//! An ack *may* count from the moment it reaches a broker, and *must* count from the moment its
//! receipt leaves one. Between the two, either behaviour is right. A seek is treated the same way.

use std::collections::BTreeSet;

use ledger::{GenerationId, Incarnation};

use super::Step;
use super::topic::{Ordinal, Stored, Topic};

/// Some messages of one entry, a bit for each.
pub type Messages = u64;

#[derive(Clone, Default)]
struct Acks {
    requested: Messages,
    last_requested_at: Step,
    receipts: Vec<Receipt>,
    /// Those whose acks had receipts before anything could drop them, or that precede the subscription.
    timely: Messages,
}

#[derive(Clone)]
struct Receipt {
    messages: Messages,
    at: Step,
    broker: Option<Incarnation>,
}

#[cfg_attr(test, derive(Default))]
pub struct Subscription {
    acks: Vec<Acks>,
    starts_at_latest: bool,
    /// When the first consumer was let in.
    pub created_at: Option<Step>,
    /// Seeks that have arrived and have had no answer. Any of them may apply at any time.
    seeks_open: u32,
    /// When a seek last arrived or was answered.
    pub sought_at: Step,
    /// When an operator last asked to skip beyond the known log. Whatever was written by then may count as acked.
    skipped_at: Step,
    /// An operator's requests have skipped no entry from here on, apart from that.
    skipped_end: Ordinal,
    /// The first entry that it has delivered since its last seek, and so had not lost to retention by then.
    first_delivered: Option<Ordinal>,
    /// The entries that a seek by time has skipped if retention had taken the matches before them.
    behind_a_trim: BTreeSet<Ordinal>,
}

impl Subscription {
    pub fn new(now: Step, topic: &Topic, starts_at_latest: bool) -> Self {
        let mut subscription = Self {
            acks: Vec::new(),
            starts_at_latest,
            created_at: None,
            seeks_open: 0,
            sought_at: 0,
            skipped_at: 0,
            skipped_end: 0,
            first_delivered: None,
            behind_a_trim: BTreeSet::new(),
        };
        if starts_at_latest {
            for ordinal in 0..topic.log.len() {
                subscription.note_receipt(now, None, ordinal, Messages::MAX);
                subscription.note_timely_ack(ordinal, Messages::MAX);
            }
        }
        subscription
    }

    fn acks(&mut self, ordinal: Ordinal) -> &mut Acks {
        if self.acks.len() <= ordinal {
            self.acks.resize_with(ordinal + 1, Acks::default);
        }
        &mut self.acks[ordinal]
    }

    /// The messages of an entry that the subscription still has to deliver.
    pub fn owed(&self, ordinal: Ordinal, stored: &Stored) -> Messages {
        let is_before_start =
            self.starts_at_latest && self.created_at.is_none_or(|created| stored.written_at < created);
        let is_skipped = stored.written_at < self.skipped_at || self.behind_a_trim.contains(&ordinal);
        if !stored.is_message || is_before_start || stored.expired || is_skipped {
            return 0;
        }
        stored.all_messages() & !self.acks.get(ordinal).map_or(0, |acks| acks.requested)
    }

    /// Whether retention must keep an entry for this subscription's sake. A trim takes effect some time
    /// after it was decided, so a subscription protects only what came after its creation or last seek, and
    /// what it has since been seen to reach.
    pub fn protects(&self, ordinal: Ordinal, stored: &Stored) -> bool {
        let came_later =
            self.created_at.is_some_and(|created| stored.written_at > created.max(self.sought_at));
        let beginning = stored.chunks.first().copied().unwrap_or(ordinal);
        let is_reached = self.first_delivered.is_some_and(|first| first <= beginning);
        (came_later || is_reached) && self.owed(ordinal, stored) != 0
    }

    /// The messages of an entry that only a limit can have moved it past.
    pub fn never_acked(&self, topic: &Topic, ordinal: Ordinal) -> Messages {
        let (stored, begun_at) = (&topic.log[ordinal], topic.log[topic.beginning_of(ordinal)].written_at);
        let came_later = self.created_at.is_some_and(|created| begun_at > created.max(self.skipped_at));
        if !(stored.is_message && came_later && self.is_steady_since(begun_at)) {
            return 0;
        }
        stored.all_messages() & !self.acks.get(ordinal).map_or(0, |acks| acks.requested)
    }

    /// Whether an ack of these messages says anything new, and no operator can have skipped them before it.
    pub fn may_gain_timely_ack(&self, ordinal: Ordinal, stored: &Stored, messages: Messages) -> bool {
        let is_new = messages & !self.acks.get(ordinal).map_or(0, |acks| acks.timely) != 0;
        is_new && ordinal >= self.skipped_end && stored.written_at > self.skipped_at
    }

    pub fn note_timely_ack(&mut self, ordinal: Ordinal, messages: Messages) {
        self.acks(ordinal).timely |= messages;
    }

    /// Whether the entry was wholly acked before anything could drop it.
    pub fn was_acked_in_time(&self, ordinal: Ordinal, stored: &Stored) -> bool {
        self.acks
            .get(ordinal)
            .is_some_and(|acks| acks.timely != 0 && stored.all_messages() & !acks.timely == 0)
    }

    /// The messages that `broker` must know to be acked, when it answers a request made at `asked_at`.
    pub fn settled(&self, ordinal: Ordinal, broker: Incarnation, asked_at: Step) -> Messages {
        let receipts = self.acks.get(ordinal).into_iter().flat_map(|acks| &acks.receipts);
        let known = receipts.filter(|receipt| receipt.at < asked_at || receipt.broker == Some(broker));
        known.fold(0, |messages, receipt| messages | receipt.messages)
    }

    /// From when on no owner can count the entry as unacked.
    pub fn acked_for_good_at(&self, ordinal: Ordinal, stored: &Stored) -> Option<Step> {
        let receipts = &self.acks.get(ordinal)?.receipts;
        let unacked =
            receipts.iter().fold(stored.all_messages(), |messages, receipt| messages & !receipt.messages);
        let last = receipts.iter().map(|receipt| receipt.at).max()?;
        (unacked == 0 && stored.is_message && self.seeks_open == 0).then_some(last.max(self.sought_at))
    }

    pub fn note_ack(&mut self, now: Step, ordinal: Ordinal, messages: Messages) {
        let acks = self.acks(ordinal);
        acks.requested |= messages;
        acks.last_requested_at = now;
    }

    /// An entry has gone to a consumer that asked to attach at `requested_at`.
    pub fn note_delivery(&mut self, ordinal: Ordinal, requested_at: Step) {
        if self.is_steady_since(requested_at) {
            self.first_delivered = Some(self.first_delivered.map_or(ordinal, |first| first.min(ordinal)));
            // The seek has landed no later than this.
            self.behind_a_trim.retain(|&skipped| skipped < ordinal);
        }
    }

    /// An operator's request may have acked the entries before `end`.
    pub fn skip(&mut self, now: Step, log: &[Stored], end: Ordinal) {
        (0..end).for_each(|ordinal| self.note_ack(now, ordinal, Messages::MAX));
        self.skipped_end = self.skipped_end.max(end);
        if end == log.len() {
            self.skipped_at = now;
        }
    }

    /// Whether no seek can undo what was asked for at `step`.
    pub fn is_steady_since(&self, step: Step) -> bool {
        self.seeks_open == 0 && self.sought_at < step
    }

    pub fn note_receipt(
        &mut self,
        at: Step,
        broker: Option<Incarnation>,
        ordinal: Ordinal,
        messages: Messages,
    ) {
        let receipts = &mut self.acks(ordinal).receipts;
        if !receipts.iter().any(|receipt| messages & !receipt.messages == 0) {
            receipts.push(Receipt { messages, at, broker });
        }
    }

    pub fn begin_seek(&mut self, now: Step, target: Ordinal) {
        self.seeks_open += 1;
        self.sought_at = now;
        self.first_delivered = None;
        (0..target).for_each(|ordinal| self.note_ack(now, ordinal, Messages::MAX));
        self.acks.iter_mut().skip(target).for_each(|acks| acks.receipts.clear());
    }

    /// A seek to a time begins at the first match that retention has kept, and a client can see a trim before the checker
    /// does. So where publish times fall, it may skip an entry from before that time, unless a match precedes that in its ledger.
    pub fn allow_for_trim(&mut self, log: &[Stored], time: u64) {
        let times = log.iter().map(|stored| (stored.position.generation, stored.publish_time));
        self.behind_a_trim.extend(behind_a_trim(times, time));
    }

    /// A seek that arrived at `arrived_at` is answered. If it failed, it may still have applied.
    pub fn end_seek(&mut self, now: Step, arrived_at: Step, target: Ordinal, succeeded: bool) {
        self.seeks_open -= 1;
        let had_no_rival = self.seeks_open == 0 && self.sought_at == arrived_at;
        self.sought_at = now;
        if succeeded && had_no_rival {
            (0..target).for_each(|ordinal| self.note_receipt(now, None, ordinal, Messages::MAX));
            let undone = self.acks.iter_mut().skip(target).filter(|acks| acks.last_requested_at < arrived_at);
            undone.for_each(|acks| acks.requested = 0);
            self.behind_a_trim.clear();
            if self.skipped_at < arrived_at {
                self.skipped_at = 0;
            }
        }
    }
}

/// The entries from before `time` that follow a match, but only in earlier generations.
fn behind_a_trim(log: impl Iterator<Item = (GenerationId, u64)>, time: u64) -> Vec<Ordinal> {
    let (mut matched_in, mut found) = (None, Vec::new());
    for (ordinal, (generation, published)) in log.enumerate() {
        if published >= time {
            matched_in = Some(generation);
        } else if matched_in.is_some_and(|earlier| earlier < generation) {
            found.push(ordinal);
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seek_by_time_may_skip_only_older_entries_that_a_trim_can_have_put_first() {
        let log = [(1, 10), (2, 20), (2, 10), (3, 10), (3, 30), (3, 10), (4, 20)];
        let log = log.map(|(generation, time)| (GenerationId(generation), time));
        assert_eq!(behind_a_trim(log.into_iter(), 20), [3]);
    }

    #[test]
    fn a_seek_by_time_has_skipped_nothing_that_follows_a_delivery() {
        let mut subscription = Subscription::default();
        subscription.behind_a_trim.extend([3, 7]);
        subscription.note_delivery(5, 1);
        assert_eq!(subscription.behind_a_trim, [3].into());
    }
}
