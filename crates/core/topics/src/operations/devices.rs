//! Changing what a topic keeps for devices. Every change is a record, which is written and applied in one step.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledger::log::Log;
use ledger::{LedgerId, Level, Now};
use message::Body;
use probe::Bug;
use rand::RngExt;
use records::TopicName;

use crate::api::devices::{History, Proof, SessionName};
use crate::api::transactions::{Letter, time_of_restore};
use crate::api::{Attachment, DropReason, Events, MessageId, Refusal};
use crate::entries::{Offset, metadata_of};
use crate::log::Action;
use crate::sessions::{Devices, Guest, Retained, Session};
use crate::shard::Shard;
use crate::shared::{Budgets, Context, Demand, Shared, SubscriptionKey};
use crate::stored::{DeviceRecord, GuestRecord, Record};
use crate::topic::Topic;

/// A guest that has nothing is removed after it has been quiet for so many of housekeeping's looks, or up to twice as many.
/// Its home may never have heard of it.
const IDLE_LOOKS: u64 = 12;

/// One topic's state for devices, lent to the protocol that decides about it.
pub struct DeviceStore<'a> {
    shard: &'a mut Shard,
    ledger: LedgerId,
    shared: &'a mut Shared,
    now: Now,
}

impl<'a> DeviceStore<'a> {
    pub(crate) fn new(shard: &'a mut Shard, ledger: LedgerId, shared: &'a mut Shared, now: Now) -> Self {
        shard.table[ledger].devices.get_or_insert_default();
        Self { shard, ledger, shared, now }
    }

    fn devices(&self) -> &Devices {
        self.shard.table[self.ledger].devices.as_ref().expect("a store begins with it")
    }

    fn devices_mut(&mut self) -> &mut Devices {
        self.shard.table[self.ledger].devices.as_mut().expect("a store begins with it")
    }

    /// The lane's time.
    pub fn now(&self) -> Now {
        self.now
    }

    /// Where the protocol may note its producer for this topic. That is not saved, and may be out of date.
    pub fn publisher_hint(&mut self) -> &mut Option<Attachment> {
        &mut self.devices_mut().publisher_hint
    }

    /// A session of which this is the home.
    pub fn session(&mut self, name: &SessionName) -> Option<&mut Session> {
        self.devices_mut().sessions.get_mut(name)
    }

    /// All of those.
    pub fn sessions(&mut self) -> impl Iterator<Item = (&SessionName, &mut Session)> {
        self.devices_mut().sessions.iter_mut()
    }

    /// An epoch above all that this home has given out. It follows the clock, so that it is also above those which a
    /// restore or an accepted loss has made the home forget.
    pub fn next_epoch(&self) -> u64 {
        (self.devices().last_epoch + 1).max(self.now.wall.0)
    }

    /// What the home's clock showed when it was last saved.
    pub fn saved_clock(&self) -> u64 {
        self.devices().clock
    }

    /// The guest with this number.
    pub fn guest(&self, number: u64) -> Option<&Guest> {
        self.devices().guest(number)
    }

    /// The same, for one that has just spoken.
    pub fn hear(&mut self, number: u64) -> Option<&Guest> {
        self.devices_mut().hear(number)
    }

    /// The number of the guest with this name.
    pub fn number_of(&self, name: &str) -> Option<u64> {
        self.devices().number_of(name)
    }

    /// The cluster's level, as far as this lane has heard.
    pub fn level(&self) -> Level {
        self.shared.level
    }

    /// The history of the topic's shard.
    pub fn history(&self) -> History {
        self.shard.history
    }

    /// A number that rises with each restore which may have cut anything off. It is zero before the first.
    pub fn last_restore(&self) -> u64 {
        self.shared.aborted_below
    }

    /// Whether a session's epoch was given out before that restore, by the clocks.
    pub fn predates_restore(&self, epoch: u64) -> bool {
        epoch <= time_of_restore(self.shared.aborted_below).0
    }

    /// Whether any guest has a filter with this text.
    pub fn has_filter(&self, text: &str) -> bool {
        self.devices().has_filter(text)
    }

    /// Whether the topic has a subscription of this name.
    pub fn has_subscription(&self, name: &str) -> bool {
        self.shard.table[self.ledger].subscriptions.named(name).is_some()
    }

    /// Whether a deletion, of the topic or of a subscription, holds the topic.
    pub fn is_held(&self) -> bool {
        self.shard.table[self.ledger].held_for.is_some()
    }

    /// The retained messages among the entries before [`Self::end`].
    pub fn retained(&self) -> &Retained {
        &self.devices().retained
    }

    /// The offset of the next entry to be confirmed.
    pub fn end(&self) -> u64 {
        self.shard.table[self.ledger].entries.chain.stored_end()
    }

    /// Where a new subscription begins, so that it gets all of an open transaction.
    pub fn stable_end(&self) -> u64 {
        self.shard.table[self.ledger].entries.chain.readable_end()
    }

    /// The entries of open transactions, in order.
    pub fn undecided(&self) -> Vec<Range<Offset>> {
        self.shard.table[self.ledger]
            .withheld
            .as_ref()
            .map(|withheld| withheld.undecided())
            .unwrap_or_default()
    }

    /// The offset of an entry that has just been delivered.
    pub fn offset_of(&self, id: MessageId) -> Option<u64> {
        self.shard.table[self.ledger].entries.chain.find(id).ok()
    }

    /// Whether a subscription of this name has yet to count an ack of any of these entries, but for open transactions'.
    pub fn has_unacked(&self, subscription: &str, offsets: Range<Offset>) -> bool {
        let subscription = self.shard.table[self.ledger].subscriptions.named(subscription);
        let Some(subscription) = subscription else { return false };
        let mut next = subscription.cursor.next_unacked(offsets.start);
        for open in self.shard.table[self.ledger].withheld.iter().flat_map(|withheld| withheld.undecided()) {
            if open.contains(&next) {
                next = subscription.cursor.next_unacked(open.end);
            }
        }
        next < offsets.end
    }

    /// Whether an open transaction may have a message among these entries, with this key if one is given.
    pub fn may_have_undecided(&self, key: Option<&[u8]>, offsets: Range<Offset>) -> bool {
        let mut open =
            self.shard.table[self.ledger].withheld.iter().flat_map(|withheld| withheld.undecided());
        open.find(|open| open.start.max(offsets.start) < open.end.min(offsets.end))
            .is_some_and(|first| self.devices().open_keys.may_have(key, first.start))
    }

    /// Whether a subscription of this name has yet to count an ack of one message of an entry.
    pub fn is_unacked(&self, subscription: &str, offset: Offset, index: u32) -> bool {
        let Some(subscription) = self.shard.table[self.ledger].subscriptions.named(subscription) else {
            return false;
        };
        let has_bit =
            |set: &Vec<i64>| set.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1);
        !subscription.cursor.is_acked(offset) && subscription.cursor.ack_set(offset).is_none_or(has_bit)
    }

    /// A number that nobody can guess.
    pub fn random(&mut self) -> u64 {
        self.shared.secrets.random()
    }

    /// Whether so much waits for the log that notes are better dropped.
    pub fn is_swamped(&self) -> bool {
        self.shard.is_swamped()
    }

    /// Whether a namespace may keep `bytes` more.
    pub fn admit(&mut self, namespace: &str, bytes: usize) -> Result<(), Refusal> {
        self.shared.budgets.admit(namespace, bytes, Demand::New)
    }

    /// The same for a device that may have had them before. It is believed unless its namespace is overdrawn.
    pub fn admit_return(&mut self, namespace: &str, bytes: usize) -> Result<(), Refusal> {
        self.shared.budgets.admit(namespace, bytes, Demand::Claimed)
    }

    /// Makes a change, which the next commit saves.
    pub fn change(&mut self, record: DeviceRecord) {
        let session = record.session().cloned();
        let record = Record::Devices(record);
        self.shard.writer.record(self.ledger, &record, self.now);
        let Record::Devices(record) = record else { unreachable!("it has just been wrapped") };
        self.devices_mut().apply(record).expect("a change is about something that exists");

        let (topic, budgets) = (&mut self.shard.table[self.ledger], &mut self.shared.budgets);
        let devices = topic.devices.as_mut().expect("a store begins with it");
        match session {
            Some(name) => {
                devices.sessions.get_mut(&name).into_iter().for_each(|own| charge(&name, own, budgets))
            }
            None => charge_guests(devices, &topic.name, budgets),
        }
    }

    /// The same, to one guest.
    pub fn change_guest(&mut self, number: u64, record: GuestRecord) {
        self.change(DeviceRecord::Guest(number, record));
    }

    /// Counts messages that are about to be acked for a subscription's device, which has not had them.
    pub fn note_drop(&mut self, subscription: &str, reason: DropReason, messages: u64) {
        let Topic { name, subscriptions, .. } = &mut self.shard.table[self.ledger];
        if let Some(subscription) = subscriptions.iter_mut().find(|each| each.name == subscription) {
            subscription.note_drop(
                reason,
                crate::api::Loss::of_single(messages),
                name,
                self.shared,
                self.now.time,
            );
            self.shard.writer.touch(self.ledger, self.now);
        }
    }

    /// Sends a letter now. It must promise nothing that a deposed owner could get wrong.
    pub fn post(&mut self, letter: Letter) {
        self.shared.letters.push(letter);
    }

    /// Sends a letter once every change so far is saved, and every entry so far is confirmed.
    pub fn post_when_durable(&mut self, letter: Letter) {
        self.shard.writer.when_durable_soon(Action::Post(Box::new(letter)));
    }

    /// The same, without bringing the next commit forward.
    pub fn post_after_next_commit(&mut self, letter: Letter) {
        self.shard.writer.after_next_commit(Action::Post(Box::new(letter)), self.now);
    }

    /// Sends a letter once this guest no longer [awaits digests](Guest::awaits_digests). It replaces the guest's last such letter.
    pub fn post_when_searched(&mut self, number: u64, letter: Letter) {
        assert!(self.level() >= Level::TWO, "level 1 could not save what is found");
        self.shard.writer.when_durable_soon(Action::SeekDigests(self.ledger, Box::new((number, letter))));
    }
}

fn charge(name: &SessionName, session: &mut Session, budgets: &mut Budgets) {
    let bytes = Session::cost_of(name, session.saved())
        + session.filter_bytes()
        + session.due_will_bytes()
        + session.warrant.as_ref().map_or(0, |warrant| warrant.len());
    session.charge = Some(budgets.fixed.account(name.namespace.as_str()).charge(bytes));
}

fn charge_guests(devices: &mut Devices, topic: &TopicName, budgets: &mut Budgets) {
    let bytes = devices.bytes();
    devices.charge.get_or_insert_with(|| budgets.fixed.account(topic.namespace()).charge(0)).set(bytes);
}

/// After a takeover, charges what was loaded to its namespaces.
pub fn take_over(topic: &mut Topic, budgets: &mut Budgets) {
    let Some(devices) = &mut topic.devices else { return };
    charge_guests(devices, &topic.name, budgets);
    for (name, session) in &mut devices.sessions {
        charge(name, session, budgets);
    }
}

/// Notes the history in which this owner serves. A guest that level 1 has saved has none to compare with that, so it is told
/// here if this takeover has given anything up.
pub fn note_history(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    shard.history = History { roll_call: cx.log.roll_call(), skips: cx.log.open_generation().skips() };
    if !cx.log.follows_loss() {
        return;
    }
    for ledger in shard.table.ledgers() {
        let Some(devices) = &shard.table[ledger].devices else { continue };
        let mut guests = devices.guest_numbers();
        guests.retain(|&number| devices.guest(number).is_some_and(|guest| guest.history.is_none()));
        let mut store = DeviceStore::new(shard, ledger, cx.shared, cx.now);
        for number in guests {
            let held: Vec<_> =
                store.guest(number).iter().flat_map(|guest| guest.held.keys().copied()).collect();
            for id in held {
                store.change_guest(number, GuestRecord::Released(id));
            }
            store.change_guest(number, GuestRecord::Restored(store.last_restore(), true));
        }
    }
}

/// Accounts for a device's entry that has been confirmed, or that a takeover has found beyond the checkpoint. The
/// records go into the same commit as the checkpoint that passes it.
#[inline(never)]
pub fn note_entry(
    shard: &mut Shard,
    (ledger, offset): (LedgerId, Offset),
    body: &Body,
    is_replayed: bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(stamp) = body.device_stamp().filter(|_| shard.table[ledger].devices.is_some()) else { return };
    let mut store = DeviceStore::new(shard, ledger, cx.shared, cx.now);
    if let Some(guest) = store.guest(stamp.guest) {
        // A connection may have been replaced while its last entries were on their way.
        let stored = (guest.epoch == stamp.epoch).then_some(stamp.sequence + 1);
        if let Some(stored) = stored {
            store.change_guest(stamp.guest, GuestRecord::Stored(stored));
        }
        if stamp.packet_id != 0 && !(is_replayed && probe::planted(Bug::ReplayForgetsHeldIds)) {
            let (id, since, digest) = (stamp.packet_id, stored.unwrap_or(0), body.content_digest());
            if store.level() >= Level::TWO {
                let proof = Proof { digest, needs_mark: false };
                store.change_guest(stamp.guest, GuestRecord::HeldWithProof(id, since, proof));
            } else {
                store.change_guest(stamp.guest, GuestRecord::Held(id, since));
                store.devices_mut().keep_unsaved_digest((stamp.guest, id), digest);
            }
        }
    }
    if stamp.is_retained {
        let name = String::from_utf8_lossy(metadata_of(body).partition_key.unwrap_or_default());
        let has_payload = body.payload().is_ok_and(|payload| !payload.is_empty());
        // The entry may share its memory with many others.
        let message = has_payload.then(|| (offset, Bytes::copy_from_slice(&body.bytes)));
        store.change(DeviceRecord::Retained(name.into(), message));
    }
}

/// Removes a topic's idle guests, if it is time to look for them.
pub fn review(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let Some(devices) = &mut shard.table[ledger].devices else { return };
    // A guest whose first entry is unconfirmed only seems to have nothing.
    let is_due = |(time, confirmation)| {
        cx.now.time - time >= Duration::from_millis(IDLE_LOOKS * cx.shared.tuning.retention_interval_millis)
            && (shard.pending.is_empty() || shard.pending.has_arrived(confirmation))
    };
    if devices.reviewed.is_none_or(is_due) {
        devices.reviewed = Some((cx.now.time, shard.pending.next()));
        for guest in devices.take_idle() {
            probe::reached("devices: an idle guest is removed");
            DeviceStore::new(shard, ledger, cx.shared, cx.now).change(DeviceRecord::Left(guest));
        }
    }
}

/// Somebody has deleted a subscription. A device that stays connected has lost only what was queued, whenever it notices.
pub fn note_cut(shard: &mut Shard, ledger: LedgerId, name: &str, cx: &mut Context<impl Log, impl Events>) {
    let Some(devices) = &shard.table[ledger].devices else { return };
    let readers = devices.readers_of(name);
    let mut store = DeviceStore::new(shard, ledger, cx.shared, cx.now);
    for guest in readers {
        store.change_guest(guest, GuestRecord::Cut(name.into(), store.stable_end()));
    }
}

/// A seek has moved a subscription. Its devices' edges must not take what comes again for the repeats of a takeover.
pub fn note_seek(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    if shard.table[key.ledger].devices.is_none() || cx.shared.level < Level::TWO {
        return;
    }
    let name = shard.table.subscription(key).0.name.clone();
    let mut store = DeviceStore::new(shard, key.ledger, cx.shared, cx.now);
    for number in store.devices().readers_of(&name) {
        let seeks = store.guest(number).map_or(0, |guest| guest.seeks);
        store.change_guest(number, GuestRecord::Seeks(seeks + 1));
    }
}

/// A transaction's entry is about to be added to the topic.
pub fn note_open_key(Topic { devices, entries, .. }: &mut Topic, body: &Body) {
    if let Some(devices) = devices {
        let end = entries.chain.stored_end();
        devices.open_keys.note(end, &metadata_of(body), entries.chain.readable_end() == end);
    }
}
