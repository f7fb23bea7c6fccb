//! Checks one topic's promises as its messages pass, without keeping a record of each message.
//!
//! Each subscription keeps two sets as ranges: the sequence numbers that it has seen, and the ids.
//! A first delivery is new to both and a redelivery to neither; anything else is a broken promise.
//! That a message has the *same* id everywhere is checked by a sum of hashes of (message, id), which
//! must equal the topic's whenever the subscription has caught up. So memory follows the messages in
//! flight and the number of ledgers, however far behind a subscription is.

mod ranges;
#[cfg(test)]
mod tests;
mod violation;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

pub use pulsar_client::Id;
use pulsar_client::Sharing;
use ranges::{Ids, Ranges};
use records::TopicName;
pub use violation::{Kind, Violations};

use crate::payload::mix;
use crate::subscription::Subscription;

/// What one send carried: `count` consecutive messages of one producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub producer: u32,
    pub sequence: u64,
    pub count: u32,
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "message {} of producer {}", self.sequence, self.producer)
    }
}

/// The acks that had been confirmed when a consumer asked to attach.
#[derive(Default)]
pub struct Settled(Ids);

#[derive(Clone, Copy, Default)]
struct Totals {
    messages: u64,
    digest: u64,
}

impl Totals {
    fn place(&mut self, entry: Entry, id: Id) {
        let words = [entry.producer.into(), entry.sequence, id.ledger() as u64, id.entry() as u64];
        self.digest = self.digest.wrapping_add(words.into_iter().fold(entry.count.into(), mix));
    }
}

#[derive(Clone, Default)]
struct Receipted {
    /// Every lower sequence number has had its receipt.
    next: u64,
    last_id: Option<Id>,
}

struct Seen {
    totals: Totals,
    /// By producer.
    sequences: Vec<Ranges>,
    ids: Ids,
    confirmed_acks: Ids,
}

pub struct TopicCheck {
    name: TopicName,
    /// A producer uses the same key for every `key_period`-th message.
    key_period: u64,
    /// Of all that is known to be stored, from a receipt or from a delivery.
    stored: Totals,
    highest_id: Option<Id>,
    producers: Vec<Receipted>,
    /// Delivered, and still waiting for their receipts.
    early: BTreeMap<Entry, Id>,
    /// Receipted without an id, as Pulsar does for a duplicate, and not delivered yet.
    unplaced: BTreeSet<Entry>,
    /// The sequence numbers that a device has sent again, by producer. Those may be stored twice.
    resent: BTreeMap<u32, Ranges>,
    subscriptions: Vec<Seen>,
}

/// A subscription, and its place in the workload's list.
pub type Subscriber<'a> = (usize, &'a Subscription);

impl TopicCheck {
    pub fn new(name: TopicName, producers: usize, subscriptions: usize, key_period: u64) -> Self {
        let seen = |_| Seen {
            totals: Totals::default(),
            sequences: vec![Ranges::default(); producers],
            ids: Ids::default(),
            confirmed_acks: Ids::default(),
        };
        Self {
            name,
            key_period,
            stored: Totals::default(),
            highest_id: None,
            producers: vec![Receipted::default(); producers],
            early: BTreeMap::new(),
            unplaced: BTreeSet::new(),
            resent: BTreeMap::new(),
            subscriptions: (0..subscriptions).map(seen).collect(),
        }
    }

    pub fn name(&self) -> &TopicName {
        &self.name
    }

    /// Whatever is first sent now must get a higher id than this.
    pub fn floor(&self) -> Option<Id> {
        self.highest_id
    }

    /// Notes that a device has sent a message again at QoS 1, so that it may come under a second id.
    pub fn allow_copy(&mut self, producer: u32, sequence: u64) {
        self.resent.entry(producer).or_default().insert(sequence.into()..u128::from(sequence) + 1);
    }

    /// Takes the receipt of the producer's oldest unanswered entry, which was sent at `floor`.
    pub fn receipted(&mut self, entry: Entry, floor: Option<Id>, id: Option<Id>, found: &mut Violations) {
        let (name, producer) = (&self.name, &mut self.producers[entry.producer as usize]);
        assert_eq!(producer.next, entry.sequence, "receipts are taken in the order of their sends");
        producer.next += u64::from(entry.count);
        if let (Some(id), Some(earlier)) = (id, floor.max(producer.last_id))
            && id <= earlier
        {
            found.add(Kind::OutOfOrder, 1, format_args!("{name}: {entry} got id {id}, after {earlier}"));
        }
        producer.last_id = id.or(producer.last_id);
        match (self.early.remove(&entry), id) {
            (Some(delivered), Some(id)) if delivered != id => {
                let example = format_args!("{name}: {entry} was delivered as {delivered}, receipted as {id}");
                found.add(Kind::WrongId, 1, example);
            }
            (Some(_), _) => {}
            (None, id) => {
                self.stored.messages += u64::from(entry.count);
                match id {
                    Some(id) => self.place(entry, id),
                    None => drop(self.unplaced.insert(entry)),
                }
            }
        }
    }

    /// Takes a delivery whose content is sound. Says whether it is the entry's first on this subscription.
    pub fn delivered(
        &mut self,
        (index, subscription): Subscriber<'_>,
        settled: &Settled,
        entry: Entry,
        id: Id,
        found: &mut Violations,
    ) -> bool {
        let (seen, sequence) = (&self.subscriptions[index], u128::from(entry.sequence));
        let known_message = seen.sequences[entry.producer as usize].contains(sequence);
        let fault = match (known_message, seen.ids.contains(id)) {
            (true, true) if settled.0.contains(id) => {
                Some((Kind::AckForgotten, "after its ack was confirmed"))
            }
            (true, true) => None,
            (true, false) if self.resent.get(&entry.producer).is_some_and(|own| own.contains(sequence)) => {
                None
            }
            (true, false) => Some((Kind::Duplicated, "after coming under another id")),
            (false, true) => Some((Kind::WrongId, "but another message has that id")),
            (false, false) => self.misorder(seen, subscription.sharing, entry, id),
        };
        if let Some((kind, why)) = fault {
            let (topic, name) = (&self.name, &subscription.name);
            found.add(kind, 1, format_args!("{topic}, {name}: {entry} came as {id} {why}"));
        }
        self.subscriptions[index].ids.insert(id);
        if !known_message {
            self.note_stored(entry, id);
            self.note_seen((index, subscription), entry, id, found);
        }
        !known_message
    }

    /// Only first deliveries are judged. Every attachment starts at or before the first message that
    /// has not been seen, so these rules hold across reconnections and between consumers.
    fn misorder(&self, seen: &Seen, sharing: Sharing, entry: Entry, id: Id) -> Option<(Kind, &'static str)> {
        let skipped = |back: u64| {
            let previous = entry.sequence.checked_sub(back);
            previous
                .is_some_and(|previous| !seen.sequences[entry.producer as usize].contains(previous.into()))
        };
        let why = match sharing {
            Sharing::Exclusive | Sharing::Failover if skipped(1) => "before its producer's previous message",
            Sharing::Exclusive | Sharing::Failover if Some(id) < seen.ids.highest() => "after a higher id",
            Sharing::KeyShared if skipped(self.key_period) => "before the previous message of its key",
            Sharing::Exclusive | Sharing::Failover | Sharing::Shared | Sharing::KeyShared => return None,
        };
        Some((Kind::OutOfOrder, why))
    }

    fn note_stored(&mut self, entry: Entry, id: Id) {
        if entry.sequence < self.producers[entry.producer as usize].next {
            if self.unplaced.remove(&entry) {
                self.place(entry, id);
            }
        } else if !self.early.contains_key(&entry) {
            self.stored.messages += u64::from(entry.count);
            self.place(entry, id);
            self.early.insert(entry, id);
        }
    }

    fn place(&mut self, entry: Entry, id: Id) {
        self.stored.place(entry, id);
        self.highest_id = self.highest_id.max(Some(id));
    }

    fn note_seen(
        &mut self,
        (index, subscription): Subscriber<'_>,
        entry: Entry,
        id: Id,
        found: &mut Violations,
    ) {
        let (seen, sequence) = (&mut self.subscriptions[index], u128::from(entry.sequence));
        seen.sequences[entry.producer as usize].insert(sequence..sequence + u128::from(entry.count));
        seen.totals.messages += u64::from(entry.count);
        seen.totals.place(entry, id);
        // It has seen only stored messages, so as many means the same ones.
        // Two subscriptions may each have seen another copy of a resend first.
        if self.resent.is_empty()
            && seen.totals.messages == self.stored.messages
            && seen.totals.digest != self.stored.digest
        {
            seen.totals.digest = self.stored.digest;
            let (topic, name) = (&self.name, &subscription.name);
            let example = format_args!("{topic}, {name}: some message up to {id} has another id elsewhere");
            found.add(Kind::WrongId, 1, example);
        }
    }

    pub fn ack_confirmed(&mut self, subscription: usize, id: Id) {
        self.subscriptions[subscription].confirmed_acks.insert(id);
    }

    pub fn settled(&self, subscription: usize) -> Settled {
        Settled(self.subscriptions[subscription].confirmed_acks.clone())
    }

    /// How many stored messages the subscription has not seen.
    pub fn missing(&self, subscription: usize) -> u64 {
        self.stored.messages.abs_diff(self.subscriptions[subscription].totals.messages)
    }

    /// Once waiting is over, what is missing is lost.
    pub fn finish(&self, (index, subscription): Subscriber<'_>, found: &mut Violations) {
        let missing = self.missing(index);
        if missing == 0 {
            return;
        }
        let gaps = self.subscriptions[index].sequences.iter().map(Ranges::first_absent);
        let acknowledged =
            gaps.zip(&self.producers).enumerate().find(|(_, (gap, sent))| *gap < sent.next.into());
        let which = acknowledged.map_or("seen elsewhere".to_owned(), |(producer, (sequence, _))| {
            format!("among them the acknowledged message {sequence} of producer {producer}")
        });
        let (topic, name) = (&self.name, &subscription.name);
        found.add(Kind::Lost, missing, format_args!("{topic}, {name}: {missing} never came, {which}"));
    }
}
