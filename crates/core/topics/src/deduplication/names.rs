//! A topic's producer names, and the judging of sends by them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use budget::{Charge, Pressure};
use ledger::Time;
use message::{Body, Metadata};
use probe::Bug;
use smol_str::SmolStr;

use super::Rule;
use super::fingerprint::{Fingerprint, HashKey};
use super::history::{Entry, first_match};
use super::memory::Memory;
use super::name::{Name, NameId};
use super::naming::Naming;
use super::numbers::Sequence;
use super::session::Session;
use crate::api::{Address, Events, Habits};
use crate::connections::Connections;
use crate::entries::Offset;
use crate::settings::TopicTuning;

/// The name of the *strays*: entries that a takeover found beyond the checkpoint, and that do not say who sent
/// them, because a replicator or a proxy forwarded them. No producer can have this name.
const STRAYS: &str = "";

/// What has to be remembered of a send once it is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    fingerprint: Fingerprint,
    /// A forwarded message has its origin's number, which says nothing about the producer that forwards it.
    sequence: Option<Sequence>,
}

/// What is to become of a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is new, and is to be stored.
    New(Stamp),
    /// It is a resend of the entry at this offset.
    Resend(Offset),
    /// Its sequence number has been used, and the topic's policy calls that a duplicate.
    UsedNumber,
    /// It carries the name of another subject's producer, to which a takeover would credit its number.
    Impersonation,
}

/// The names under which producers have attached to one topic, as far as they are remembered.
#[derive(Debug, Default)]
pub struct Names {
    /// The key of the topic's fingerprints. It is made when the first producer attaches.
    pub(super) key: Option<HashKey>,
    pub(super) is_key_saved: bool,
    /// Boxed, since most topics have a few names, for which the map's nodes would be mostly empty.
    pub(super) all: BTreeMap<NameId, Box<Name>>,
    /// The same names, by the hash of their text.
    by_text: BTreeSet<(u64, NameId)>,
    /// Those that may be forgotten, the longest absent first.
    absent: BTreeSet<(Time, NameId)>,
    next: NameId,
    /// The names that have changed, and those that were forgotten, since the state ledger was last told.
    pub(super) changed: Vec<NameId>,
    pub(super) forgotten: Vec<NameId>,
    /// What the names take, and how much of that the budget knows of.
    bytes: usize,
    charge: Option<Charge>,
    /// A time, and where the topic's entries ended then. The fingerprints before that offset expire together.
    ageing: Option<(Time, Offset)>,
}

/// Attaching and detaching.
impl Names {
    /// The name, if it is remembered.
    pub fn get(&self, id: NameId) -> Option<&Name> {
        self.all.get(&id).map(Box::as_ref)
    }

    /// How many names are remembered.
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The name that `subject` has under this text.
    pub fn find(&self, text: &str, subject: &str) -> Option<NameId> {
        self.spelled(text).find(|id| self.all[id].subject == subject)
    }

    /// The attached producers, with their names.
    pub fn attached(&self) -> impl Iterator<Item = (Address, &Name)> {
        self.all.values().filter_map(|name| Some((name.producer?, name.as_ref())))
    }

    /// Starts to charge what the names take to `namespace`. Calling it again changes nothing.
    pub fn open(&mut self, namespace: &str, memory: &mut Memory) {
        self.charge.get_or_insert_with(|| memory.budget.account(namespace).charge(self.bytes));
    }

    /// Gives a name that nobody holds to a producer. If the topic has no key yet, it takes `new_key`.
    pub fn hold(
        &mut self,
        (text, subject): (SmolStr, SmolStr),
        producer: Address,
        new_key: HashKey,
    ) -> NameId {
        self.key.get_or_insert(new_key);
        let id = self.find(&text, &subject).unwrap_or_else(|| self.add(text, subject, Time::default()));
        let name = self.all.get_mut(&id).expect("just found or added");
        assert!(name.producer.is_none(), "a name has one producer at a time");
        name.producer = Some(producer);
        self.absent.remove(&(name.left_at, id));
        // The key may be new although the name is not.
        self.note_change(id);
        self.settle();
        id
    }

    /// Lets the producer send. All that earlier producers sent must be confirmed. Returns the sequence number that
    /// it should count on from.
    pub fn welcome(&mut self, id: NameId, habits: Habits, reconnections: u64, rule: Rule) -> i64 {
        let name = self.all.get_mut(&id).expect("a name in use is not forgotten");
        let may_resend = match name.naming {
            Naming::Restamping => habits.restamps_resends,
            Naming::Chosen | Naming::Generated if reconnections > 0 => true,
            // Some clients do not count their reconnections, so that every attach looks like the first.
            Naming::Chosen | Naming::Generated => !habits.counts_reconnections && !name.is_settled,
        };
        let may_resend = may_resend || probe::planted(Bug::NewProducerResends);
        name.session = Some(Session::new(may_resend, name.numbers));
        name.numbers.last(rule)
    }

    /// The producer itself asks to be detached. [`Self::release`] must follow.
    pub fn note_close(&mut self, id: NameId, habits: Habits) {
        let has_strays = self.find(STRAYS, "").is_some_and(|strays| self.all[&strays].history.len() > 0);
        self.edit(id, |name| {
            // A client also closes an attach that has timed out, and then tries again. That one has sent nothing.
            let Some(session) = name.session.as_mut().filter(|session| session.has_sent) else { return };
            if habits.closes_for_good || probe::planted(Bug::EveryCloseIsFinal) {
                probe::reached("deduplication: a producer closes for good");
                session.is_closed_for_good = true;
                session.remove_receipted(Offset::MAX, &mut name.history);
            }
            name.is_settled = !has_strays && session.was_receipted_for_all(&name.history);
        });
    }

    /// The producer has gone. A name that is remembered without one is the first thing to go when room is short.
    pub fn release(&mut self, id: NameId, now: Time, connections: &Connections, memory: &mut Memory) {
        self.collect_pong(id, connections);
        let name = self.all.get_mut(&id).expect("a name in use is not forgotten");
        let is_closed_for_good = name.session.take().is_some_and(|session| session.is_closed_for_good);
        name.producer = None;
        name.left_at = now;
        self.absent.extend(name.is_absent().then_some((now, id)));
        if is_closed_for_good && name.naming.is_generated() {
            self.forget(id);
        }
        self.evict_absent(memory);
    }
}

/// Publishing.
impl Names {
    /// Judges a send of the name's producer, which must have been welcomed.
    pub fn judge(&mut self, id: NameId, metadata: &Metadata, body: &Body, rule: Rule) -> Verdict {
        let key = self.key.expect("a topic has a key once it has had a producer");
        let name = &self.all[&id];
        let is_forwarded = metadata.is_replicated || metadata.producer_name != name.text;
        if is_forwarded && !metadata.is_replicated && self.is_anothers(metadata.producer_name, &name.subject)
        {
            return Verdict::Impersonation;
        }
        let stamp = Stamp::of(metadata, body, key, (!is_forwarded).then_some(name.naming));
        let session = name.session.as_ref().expect("only a producer that was welcomed sends");
        let is_by_number = rule == Rule::BytesOrNumber || probe::planted(Bug::AlwaysByNumber);
        let verdict = if is_by_number && stamp.sequence.is_some_and(|it| session.accepted.covers(it)) {
            Verdict::UsedNumber
        } else {
            let original = session.resends_from.and_then(|from| self.original(name, stamp, from));
            original.map_or(Verdict::New(stamp), Verdict::Resend)
        };

        let name = self.all.get_mut(&id).expect("just looked at");
        let session = name.session.as_mut().expect("just looked at");
        name.is_settled = false;
        session.has_sent = true;
        match verdict {
            Verdict::New(stamp) => {
                name.unconfirmed += 1;
                session.resends_from.take_if(|_| !probe::planted(Bug::ResendsNeverEnd));
                stamp.sequence.into_iter().for_each(|sequence| session.accepted.advance(sequence));
            }
            Verdict::Resend(offset) if probe::planted(Bug::OneEntryExcusesMany) => {
                session.resends_from = Some(offset);
            }
            Verdict::Resend(offset) => session.resends_from = Some(offset + 1),
            Verdict::UsedNumber | Verdict::Impersonation => {}
        }
        verdict
    }

    /// Remembers an entry that has been confirmed at `offset`.
    pub fn store(
        &mut self,
        id: NameId,
        offset: Offset,
        stamp: Stamp,
        tuning: &TopicTuning,
        memory: &mut Memory,
    ) {
        let assured = (self.pressure() >= Pressure::Full).then(|| self.assured(tuning));
        let Some(name) = self.all.get_mut(&id) else { return };
        edit(id, name, &mut self.bytes, &mut self.changed, |name| {
            let had = name.history.len();
            name.history.push(Entry { offset, fingerprint: stamp.fingerprint });
            stamp.sequence.into_iter().for_each(|sequence| name.numbers.advance(sequence));
            let room = assured.map_or(usize::MAX, |assured| had.max(assured));
            memory.evicted += name.history.keep_newest(room.min(tuning.fingerprints_per_name_max)) as u64;
            name.unconfirmed -= 1;
        });
        if name.is_absent() {
            self.absent.insert((name.left_at, id));
        }
        if !std::mem::replace(&mut name.is_changed, true) {
            self.changed.push(id);
        }
        self.settle();
    }

    /// Notes that the receipt for the entry at `offset` has been sent, and follows every so many with a ping.
    pub fn receipt_sent(
        &mut self,
        id: NameId,
        offset: Offset,
        tuning: &TopicTuning,
        connections: &mut Connections,
        events: &mut impl Events,
    ) {
        self.edit(id, |name| {
            let (Some(producer), Some(session)) = (name.producer, &mut name.session) else { return };
            session.collect_pong(|ping| connections.is_answered(producer.client, ping), &mut name.history);
            session.receipt_sent(offset, name.naming, &name.history);
            if session.wants_ping(tuning.receipts_per_ping) {
                session.ping_sent(connections.ping(producer.client, events));
            }
        });
    }

    /// Remembers an entry that a takeover has found beyond the checkpoint. Only its metadata says who sent it.
    pub fn replay(&mut self, offset: Offset, metadata: &Metadata, body: &Body, now: Time) {
        let Some(key) = self.key else { return };
        let text = metadata.producer_name;
        let mut senders: smallvec::SmallVec<[NameId; 2]> = self.spelled(text).collect();
        let is_stray = metadata.is_replicated || text == STRAYS || senders.is_empty();
        let mut stamp = Stamp::of(metadata, body, key, (!is_stray).then(|| Naming::of(text)));
        if is_stray {
            probe::reached("deduplication: a replayed entry does not say who sent it");
            let strays = self.find(STRAYS, "").unwrap_or_else(|| self.add(STRAYS.into(), "".into(), now));
            senders = smallvec::smallvec![strays];
        }
        // Under the wrong name a fingerprint does no harm, but a sequence number could have new messages dropped.
        stamp.sequence.take_if(|_| senders.len() > 1);
        for id in senders {
            self.edit(id, |name| {
                name.history.push(Entry { offset, fingerprint: stamp.fingerprint });
                stamp.sequence.into_iter().for_each(|sequence| name.numbers.advance(sequence));
            });
            self.note_change(id);
        }
    }

    /// The first entry from `from` on of which the send could be a resend.
    fn original(&self, name: &Name, stamp: Stamp, from: Offset) -> Option<Offset> {
        let may_be_stray = stamp.sequence.is_none() && !probe::planted(Bug::ForgetStrays);
        let strays = may_be_stray.then(|| self.find(STRAYS, "")).flatten();
        let strays = strays.into_iter().flat_map(|id| self.all[&id].history.since(from));
        first_match(stamp.fingerprint, name.history.since(from), strays)
    }

    /// Whether `text` is a name of some other subject.
    fn is_anothers(&self, text: &str, subject: &str) -> bool {
        text != STRAYS && self.spelled(text).any(|id| self.all[&id].subject != subject)
    }
}

impl Stamp {
    /// `naming` is that of the sender, if the message is its own.
    fn of(metadata: &Metadata, body: &Body, key: HashKey, naming: Option<Naming>) -> Self {
        let fingerprint = match naming {
            _ if probe::planted(Bug::FingerprintOnlyTheNumber) => Fingerprint(metadata.sequence_id),
            Some(Naming::Restamping) => key.fingerprint(&body.around_publish_time()),
            Some(Naming::Chosen | Naming::Generated) | None => key.fingerprint(&[&body.bytes]),
        };
        Self { fingerprint, sequence: naming.map(|_| Sequence::of(metadata)) }
    }
}

/// Forgetting.
impl Names {
    /// Call it every few seconds. Pings the producers that have gone quiet, and takes the answers to earlier pings.
    pub fn ask_quiet_producers(
        &mut self,
        tuning: &TopicTuning,
        connections: &mut Connections,
        events: &mut impl Events,
    ) {
        self.edit_all(|name| {
            let mut room = 0;
            if let (Some(producer), Some(session)) = (name.producer, &mut name.session) {
                session
                    .collect_pong(|ping| connections.is_answered(producer.client, ping), &mut name.history);
                if !session.has_gone_quiet() {
                    room = tuning.fingerprints_assured();
                } else if session.wants_ping(1) {
                    session.ping_sent(connections.ping(producer.client, events));
                }
            }
            name.history.shrink(room);
        });
    }

    /// Call it every few seconds. Gives up what nobody has come back for, and what the budget has no room for.
    pub fn expire(&mut self, now: Time, end: Offset, tuning: &TopicTuning, memory: &mut Memory) {
        self.settle();
        let is_crowded = self.pressure() >= Pressure::High;
        let mut patience = Duration::from_secs(tuning.producer_memory_seconds);
        if is_crowded {
            patience = patience.min(Duration::from_secs(tuning.crowded_producer_memory_seconds));
        }
        let (since, old_end) = *self.ageing.get_or_insert((now, end));
        if now - since >= patience {
            self.ageing = Some((now, end));
            self.edit_all(|name| memory.expired += name.history.remove(0..old_end) as u64);
        }
        let long_absent = self.absent.iter().take_while(|&&(left_at, _)| now - left_at >= patience);
        for id in long_absent.map(|&(_, id)| id).collect::<Vec<_>>() {
            let name = &self.all[&id];
            // An application that chose its name may count on its last number for ever.
            if is_crowded || name.naming.is_generated() {
                memory.expired += 1 + name.history.len() as u64;
                self.forget(id);
            }
        }
        self.evict_absent(memory);
        if self.pressure() >= Pressure::Full {
            let assured = self.assured(tuning);
            self.edit_all(|name| {
                memory.evicted += name.history.keep_newest(assured.max(name.history.len() / 2)) as u64;
            });
            self.settle();
        }
    }

    /// Forgets every fingerprint, because the topic's offsets are in doubt.
    pub fn forget_fingerprints(&mut self) {
        self.edit_all(|name| name.history = Default::default());
    }

    /// Forgets the names that have been absent longest, until the namespace is within its share.
    fn evict_absent(&mut self, memory: &mut Memory) {
        self.settle();
        while self.pressure() >= Pressure::Full
            && let Some(&(_, id)) = self.absent.first()
        {
            probe::reached("deduplication: a name is evicted");
            memory.evicted += 1 + self.all[&id].history.len() as u64;
            self.forget(id);
            self.settle();
        }
    }

    fn collect_pong(&mut self, id: NameId, connections: &Connections) {
        self.edit(id, |name| {
            if let (Some(producer), Some(session)) = (name.producer, &mut name.session) {
                session
                    .collect_pong(|ping| connections.is_answered(producer.client, ping), &mut name.history);
            }
        });
    }

    fn forget(&mut self, id: NameId) {
        if self.remove(id).is_some_and(|name| name.is_saved) {
            self.forgotten.push(id);
        }
    }
}

/// Keeping the indexes and totals right.
impl Names {
    /// What the names take. Panics if that, or an index, differs from a recount.
    pub fn recount_bytes(&self) -> usize {
        let bytes = self.all.values().map(|name| name.bytes()).sum::<usize>();
        assert_eq!(self.bytes, bytes, "the names' total is right");
        assert_eq!(self.by_text.len(), self.all.len(), "every name can be found by its text");
        let absent =
            self.all.iter().filter(|(_, name)| name.is_absent()).map(|(&id, name)| (name.left_at, id));
        assert_eq!(self.absent, absent.collect(), "the absent names are listed");
        self.charge.as_ref().map_or(0, Charge::amount)
    }

    /// The names with this text, one for each subject that has used it.
    fn spelled(&self, text: &str) -> impl Iterator<Item = NameId> {
        let hash = hash_of(text);
        let alike = self.by_text.range((hash, NameId(0))..(hash, NameId::LIMIT));
        alike.map(|&(_, id)| id).filter(move |id| self.all[id].text == text)
    }

    fn add(&mut self, text: SmolStr, subject: SmolStr, now: Time) -> NameId {
        let id = self.next;
        self.insert(id, Name::new(text, subject, now));
        id
    }

    pub(super) fn insert(&mut self, id: NameId, name: Name) {
        self.next = self.next.max(NameId(id.0 + 1));
        self.bytes += name.bytes();
        self.by_text.insert((hash_of(&name.text), id));
        self.absent.insert((name.left_at, id));
        self.all.insert(id, Box::new(name));
    }

    pub(super) fn remove(&mut self, id: NameId) -> Option<Box<Name>> {
        let name = self.all.remove(&id)?;
        self.bytes -= name.bytes();
        self.by_text.remove(&(hash_of(&name.text), id));
        self.absent.remove(&(name.left_at, id));
        Some(name)
    }

    /// Changes a name, unless it has been forgotten, as it may be while its last sends are being confirmed.
    pub(super) fn edit<R>(&mut self, id: NameId, change: impl FnOnce(&mut Name) -> R) -> Option<R> {
        let name = self.all.get_mut(&id)?;
        Some(edit(id, name, &mut self.bytes, &mut self.changed, change))
    }

    fn edit_all(&mut self, mut change: impl FnMut(&mut Name)) {
        for (&id, name) in &mut self.all {
            edit(id, name, &mut self.bytes, &mut self.changed, &mut change);
        }
    }

    fn note_change(&mut self, id: NameId) {
        if self.all.get_mut(&id).is_some_and(|name| !std::mem::replace(&mut name.is_changed, true)) {
            self.changed.push(id);
        }
    }

    /// Tells the budget what the names take now.
    fn settle(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.set(self.bytes);
        }
    }

    /// How many fingerprints a name may keep although its namespace is over its share. Those of all attached producers
    /// may take half as much as the budget for attachments, and beyond that each keeps only its newest.
    fn assured(&self, tuning: &TopicTuning) -> usize {
        let held = self.charge.as_ref().map_or(0, |charge| charge.account().held());
        if held < tuning.producer_memory_bytes.max(tuning.budgets.fixed_bytes / 4) {
            tuning.fingerprints_assured()
        } else {
            1
        }
    }

    /// How much of its share the namespace holds.
    fn pressure(&self) -> Pressure {
        self.charge.as_ref().map_or(Pressure::Low, |charge| charge.account().pressure())
    }
}

fn hash_of(text: &str) -> u64 {
    HashKey([0; 16]).fingerprint(&[text.as_bytes()]).0
}

fn edit<R>(
    id: NameId,
    name: &mut Name,
    bytes: &mut usize,
    changed: &mut Vec<NameId>,
    change: impl FnOnce(&mut Name) -> R,
) -> R {
    *bytes -= name.bytes();
    let result = change(name);
    *bytes += name.bytes();
    if name.history.has_removed() && !std::mem::replace(&mut name.is_changed, true) {
        changed.push(id);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Names with one hash are compared one by one, for every attach.
    #[test]
    fn different_names_have_different_hashes() {
        let hashes: BTreeSet<_> = (0..1_000).map(|number| hash_of(&format!("truck-{number}"))).collect();
        assert_eq!(hashes.len(), 1_000);
    }
}
