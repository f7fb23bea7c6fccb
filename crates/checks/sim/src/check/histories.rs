//! The checks on a metadata store that has been restored from a backup.
//!
//! A shard that has lost no generation stays under every other check. One that has lost some has *strayed*: it
//! has no single true log any more, so only these checks apply to it. Its histories must not mix, no message ID
//! may name two messages, it must not be served while it lacks what a client was told of, and no node may
//! delete what the store has forgotten.

use std::collections::{BTreeMap, BTreeSet};

use ledger::meta::Swap;
use ledger::protocol::{Append, Request};
use ledger::{
    ClosedGeneration, EntryId, Holder, Incarnation, Key, LedgerId, NodeName, Payload, Seat, SeatSet, ShardId,
};
use pulsar_wire::{Command, MessageId};

use super::ledgers::{Reigns, has_closed};
use super::{Checker, ensure, position_of};
use crate::scenario::Scenario;

/// What the checker knew of the records when a backup was taken.
#[derive(Clone)]
pub struct Recollection {
    closed: BTreeMap<Key, ClosedGeneration>,
    replaced: BTreeSet<Key>,
    reigns: Reigns,
}

#[derive(Default)]
pub(super) struct Histories {
    /// Whether the scenario restores a backup at all. If not, nothing is recorded.
    is_needed: bool,
    has_restored: bool,
    /// The records as they were just before it.
    lost_records: Option<Recollection>,
    /// The seats that had vouched when the backup was taken.
    stale_vouches: BTreeMap<Key, SeatSet>,
    /// The processes that were running at the restore.
    oblivious: Vec<Incarnation>,
    openings: BTreeMap<Key, Opening>,
    payloads: BTreeMap<(Key, LedgerId, EntryId), Payload>,
    strayed: BTreeSet<ShardId>,
    /// An operator has given up their lost histories.
    given_up: BTreeSet<ShardId>,
    /// The generations that were open in the restored store then. Their records may count too little.
    cut_short: BTreeSet<Key>,
    /// Since the restore, an operator has gone on without the nodes that a roll call waited for.
    has_skipped_absent: bool,
    /// Holders that the store has forgotten, and has not named since.
    forgotten_holders: BTreeSet<(Key, NodeName)>,
}

/// A generation of any history.
struct Opening {
    broker: Incarnation,
    follows_restore: bool,
    /// Its owner has answered a client.
    has_served: bool,
    /// A client has been given the ID of one of its entries.
    is_exposed: bool,
}

impl Histories {
    pub fn new(scenario: &Scenario) -> Self {
        Self { is_needed: scenario.restores_metadata() || scenario.loses_metadata(), ..Self::default() }
    }

    pub fn has_strayed(&self, shard: ShardId) -> bool {
        self.strayed.contains(&shard)
    }

    pub fn payload(&self, key: Key, ledger: LedgerId, entry: EntryId) -> Option<&Payload> {
        self.payloads.get(&(key, ledger, entry))
    }

    pub fn note_append(&mut self, append: &Append) {
        let key = Key { shard: append.shard, generation: append.generation, tenure: append.tenure };
        for entry in append.entries.iter().filter(|_| self.is_needed) {
            let first =
                self.payloads.entry((key, entry.ledger, entry.id)).or_insert_with(|| entry.payload.clone());
            ensure!(*first == entry.payload, OneWriter, "two payloads are written at {} of {key}", entry.id);
        }
    }

    pub fn note_record(&mut self, key: Key, record: &ClosedGeneration) {
        for holder in record.holders() {
            self.forgotten_holders.remove(&(key, holder.node.clone()));
        }
    }

    pub fn has_forgotten(&self, key: Key, holder: NodeName) -> bool {
        self.forgotten_holders.contains(&(key, holder))
    }

    fn of_shard(&self, shard: ShardId) -> impl Iterator<Item = (Key, &Opening)> {
        self.openings.iter().filter(move |(key, _)| key.shard == shard).map(|(&key, opening)| (key, opening))
    }
}

impl Checker {
    pub fn recollect(&self) -> Recollection {
        Recollection {
            closed: self.closed.clone(),
            replaced: self.replaced.clone(),
            reigns: self.ledgers.reigns().clone(),
        }
    }

    /// The store has gone back to the moment of `backup`.
    pub fn on_restore(&mut self, backup: Recollection, oblivious: Vec<Incarnation>) {
        self.histories.oblivious = oblivious;
        self.histories.lost_records = Some(self.recollect());
        let before = std::mem::replace(&mut self.closed, backup.closed);
        self.replaced = backup.replaced;
        self.ledgers.rewind(backup.reigns);
        self.histories.has_restored = true;
        for (&key, record) in &before {
            let holders = record.holders().map(|holder| (key, holder.node.clone()));
            self.histories.forgotten_holders.extend(holders);
        }
        for (&key, record) in &self.closed {
            self.histories.note_record(key, record);
            self.histories.stale_vouches.insert(key, record.vouched);
            match before.get(&key) {
                Some(true_record) if true_record.seats != record.seats => {
                    probe::reached("restore: a repair is lost")
                }
                Some(true_record) if true_record.ledgers == record.ledgers => {}
                _ => probe::reached("restore: a trim is lost"),
            }
        }
        let lost = self.histories.openings.keys().filter(|&&key| !self.ledgers.has_opened(key));
        self.histories.strayed = lost.map(|key| key.shard).collect();
        for topic in 0..self.topics.len() {
            if self.histories.has_strayed(self.topics[topic].shard) {
                self.forget_topic(topic);
            } else {
                probe::reached("restore: a topic has lost no generation");
            }
        }
    }

    pub(super) fn stray(&mut self, shard: ShardId) {
        self.histories.strayed.insert(shard);
        for topic in 0..self.topics.len() {
            if self.topics[topic].shard == shard {
                self.forget_topic(topic);
            }
        }
    }

    pub fn on_absent_skipped(&mut self) {
        self.histories.has_skipped_absent = self.histories.has_restored;
    }

    pub fn on_rehearsal(&mut self, broker: Incarnation) {
        self.rehearsers.push(broker);
    }

    /// A node would obey a fence from anyone, so a broker on a copy must never get as far as sending one.
    pub fn on_storage_request(&self, broker: Incarnation, request: &Request) {
        let is_harmless = matches!(request, Request::Hello(_) | Request::Watch(_) | Request::Ping);
        ensure!(
            is_harmless || !self.rehearsers.contains(&broker),
            OneWriter,
            "a broker on a copy of the store gets to send {request:?}"
        );
    }

    /// Whether the store, just before it was restored, let this process delete all but the `kept` ledgers.
    pub(super) fn was_told_to_delete(&self, seat: &Seat, key: Key, kept: &[LedgerId]) -> bool {
        let Some(lost) =
            self.histories.lost_records.as_ref().filter(|_| self.predates_restore(seat.incarnation))
        else {
            return false;
        };
        let is_holder = |closed: &&ClosedGeneration| closed.holders().any(|holder| holder.node == seat.node);
        let held = lost.closed.get(&key).filter(is_holder);
        has_closed(&lost.reigns, key)
            && held.is_none_or(|closed| closed.ledgers.ids().all(|ledger| kept.contains(&ledger)))
    }

    /// Whether a restored record lists a ledger that the lost history had trimmed, and so rightly deleted.
    pub fn was_trimmed(&self, key: Key, ledger: LedgerId) -> bool {
        let lost = self.histories.lost_records.as_ref().filter(|lost| has_closed(&lost.reigns, key));
        lost.is_some_and(|lost| lost.closed.get(&key).is_none_or(|truth| !truth.ledgers.contains(ledger)))
    }

    /// What a seat's word for a record can be held to. It may have vouched before the backup, and been released in
    /// the lost history.
    pub fn vouched_for(&self, key: Key, record: &ClosedGeneration, seat: usize) -> ClosedGeneration {
        let is_stale = self.histories.stale_vouches.get(&key).is_some_and(|seats| seats.contains(seat));
        let mut record = record.clone();
        record.ledgers.retain(|ledger, _| !is_stale && !self.was_trimmed(key, ledger));
        record
    }

    /// Whether some of the record's vouching comes from the backup, and so may no longer be true.
    pub fn has_stale_vouches(&self, key: Key) -> bool {
        self.histories.stale_vouches.get(&key).is_some_and(|seats| !seats.is_empty())
    }

    /// A record has changed. An extra holder that it released on stale vouching must not drop its copy yet.
    pub fn on_vouching(&mut self, key: Key, before: &ClosedGeneration, after: &ClosedGeneration) {
        if self.has_stale_vouches(key) && after.extra_holders.is_empty() {
            let is_unnamed = |extra: &&Holder| after.holders().all(|holder| holder.node != extra.node);
            let released = before.extra_holders.iter().filter(is_unnamed);
            self.histories.forgotten_holders.extend(released.map(|extra| (key, extra.node.clone())));
        }
        if let Some(stale) = self.histories.stale_vouches.get_mut(&key) {
            *stale = stale.and(after.vouched);
        }
    }

    pub fn has_restored(&self) -> bool {
        self.histories.has_restored
    }

    /// Whether a process may know of writes that the store has lost.
    pub fn predates_restore(&self, process: Incarnation) -> bool {
        self.histories.oblivious.contains(&process)
    }

    pub fn has_strayed(&self, shard: ShardId) -> bool {
        self.histories.has_strayed(shard)
    }

    /// The newest generation of the shard that a client has heard of and the store has not.
    pub fn missed_generation(&self, shard: ShardId) -> Option<Key> {
        self.missed_openings(shard).map(|(key, _)| key).last()
    }

    fn missed_openings(&self, shard: ShardId) -> impl Iterator<Item = (Key, &Opening)> {
        self.histories
            .of_shard(shard)
            .filter(|(key, opening)| opening.is_exposed && !self.ledgers.has_opened(*key))
    }

    pub fn on_history_given_up(&mut self, shard: ShardId) {
        self.histories.given_up.insert(shard);
        self.histories.cut_short.insert(self.open_generation(shard));
    }

    /// Whether the generation was opened after its shard's lost history was given up. Its number is then new, so
    /// its writer and its end can be checked as usual.
    pub(super) fn follows_given_up_history(&self, key: Key) -> bool {
        let is_earlier = |cut: &Key| cut.shard == key.shard && cut.generation < key.generation;
        self.ledgers.has_opened(key) && self.histories.cut_short.iter().any(is_earlier)
    }

    pub fn is_cut_short(&self, key: Key) -> bool {
        self.histories.cut_short.contains(&key) || self.rebuilds.left_aside.contains(&key)
    }

    pub(super) fn note_opening(&mut self, swap: &Swap) {
        let Some(open) = swap.record.open.as_ref().filter(|_| self.histories.is_needed) else { return };
        let key = open.key(swap.shard);
        if self.histories.openings.contains_key(&key) {
            return;
        }
        if let Some(lost) = self.missed_generation(swap.shard).filter(|_| {
            self.histories.given_up.contains(&swap.shard) || swap.roll_call.first_free_number.0 > 0
        }) {
            ensure!(
                lost.generation < key.generation,
                Order,
                "{key} may give out the message IDs of {lost} again"
            );
        }
        let opening = Opening {
            broker: swap.record.owner.incarnation,
            follows_restore: self.histories.has_restored,
            has_served: false,
            is_exposed: false,
        };
        self.histories.openings.insert(key, opening);
    }

    /// A broker has said something to a client of the shard.
    pub(super) fn check_history(&mut self, broker: Incarnation, shard: ShardId, command: &Command) {
        let id = match command {
            Command::SendReceipt(receipt) => receipt.message_id,
            Command::Message(message) => message.message_id,
            // One that is not ready only says that the producer has to wait.
            Command::ProducerSuccess(success) if success.ready => MessageId::NONE,
            Command::GetLastMessageIdResponse(_) => MessageId::NONE,
            _ => return,
        };
        let named = position_of(id.ledger, id.entry).map(|position| position.generation);
        let histories = &mut self.histories;
        let of_broker = histories
            .openings
            .iter_mut()
            .filter(|(key, opening)| key.shard == shard && opening.broker == broker);
        let mut of_broker: Vec<_> = of_broker.collect();
        // An answer that names no generation is surely of the new history only if its broker has known no other.
        let is_newcomer = of_broker.iter().all(|(_, opening)| opening.follows_restore);
        let is_ambiguous = of_broker.iter().filter(|(key, _)| Some(key.generation) == named).count() > 1;
        let place =
            of_broker.iter().position(|(key, _)| Some(key.generation) == named).filter(|_| !is_ambiguous);
        let Some(serving) = place.or(of_broker.len().checked_sub(1).filter(|_| is_newcomer)) else { return };
        let opening = &mut of_broker[serving].1;
        opening.is_exposed |= place.is_some();
        opening.has_served = true;
        self.check_not_shortened(shard);
    }

    /// Only an operator may let a shard be served without a generation that clients were told of.
    fn check_not_shortened(&self, shard: ShardId) {
        let histories = &self.histories;
        if !histories.has_strayed(shard) || histories.given_up.contains(&shard) {
            return;
        }
        let is_serving = |(_, opening): &(Key, &Opening)| opening.follows_restore && opening.has_served;
        if let (Some((serving, _)), Some(lost)) =
            (histories.of_shard(shard).find(is_serving), self.missed_generation(shard))
        {
            ensure!(
                histories.has_skipped_absent,
                NeverLost,
                "{serving} is served without {lost}, of which clients were told"
            );
            probe::reached("restore: a shortened history is served, since an operator skipped nodes");
        }
    }
}
