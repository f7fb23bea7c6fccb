//! From an entry's confirmation until its producer has read the receipt. Until then its fingerprint is kept.

use message::Body;

use super::Rule;
use super::history::Entry;
use super::name::{NameId, Parting};
use super::names::{Names, edit};
use super::session::Stage;
use super::verdict::Stamp;
use crate::api::Events;
use crate::connections::Connections;
use crate::entries::{Offset, metadata_of};
use crate::settings::TopicTuning;

impl Names {
    /// Remembers an entry that has been confirmed at `offset`.
    pub fn store(
        &mut self,
        id: NameId,
        offset: Offset,
        stamp: Stamp,
        body: &Body,
        messages: u32,
        rule: Rule,
    ) {
        self.edit_count(id, |count| count.confirm(stamp.sequence.map(|_| (metadata_of(body), body))));
        let Some(name) = self.all.get_mut(&id) else { return };
        edit(id, name, &mut self.bytes, &mut self.changed, |name| {
            if name.parting != Parting::ClosedForGood {
                name.history.push(Entry { offset, fingerprint: stamp.fingerprint });
            }
            stamp.sequence.into_iter().for_each(|sequence| name.numbers.keep(sequence));
            name.forget_zero();
            name.unconfirmed -= 1;
        });
        if let Some(session) = &mut name.session {
            session.stored.count(messages.into(), body.bytes.len() as u64);
        }
        if !std::mem::replace(&mut name.is_changed, true) {
            self.changed.push(id);
        }
        if name.is_absent() {
            self.on_absent(id, rule);
            self.settle();
        }
        self.settle_in_steps();
    }

    /// The receipt for an entry that has just been stored or resent must wait. Its name does not expire meanwhile.
    pub fn postpone_receipt(&mut self, id: NameId) {
        *self.postponed_receipts.entry(id).or_default() += 1;
    }

    /// Such a receipt waits no more.
    pub fn release_receipt(&mut self, id: NameId) {
        if let Some(count) = self.postponed_receipts.remove(&id).filter(|&count| count > 1) {
            self.postponed_receipts.insert(id, count - 1);
        }
    }

    /// Whether the receipt for an entry that is confirmed now must be withheld, and its producer sent away.
    ///
    /// A receipt names only a sequence ID. If its send has timed out in the client, it completes the next with that ID.
    /// So a producer that repeats IDs gets none that `is_late`, nor any after it. It resends what it still waits for.
    /// A send that `seems_old` by its publish time may have timed out too, but that may be its clock's fault.
    pub fn withholds_receipt(&mut self, id: NameId, is_late: bool, seems_old: bool) -> bool {
        let Some(name) = self.all.get_mut(&id) else { return self.unanswered.contains(&id) };
        let repeats_numbers = name.session.as_ref().is_some_and(|session| session.repeats_numbers);
        name.is_unanswered |= is_late && (repeats_numbers || name.left_repeating);
        if name.is_unanswered {
            name.withheld = name.withheld.saturating_add(1);
        } else if !(is_late || seems_old)
            && let (Some(count), Some(session)) = (&mut name.count, &name.session)
        {
            count.note_timely_receipt(session.receipts);
        }
        name.is_unanswered
    }

    /// Whether a receipt has been withheld. An error would be taken for that send's, although it is stored.
    pub fn is_unanswered(&self, id: NameId) -> bool {
        self.all.get(&id).map_or_else(|| self.unanswered.contains(&id), |name| name.is_unanswered)
    }

    /// What is left when the topic is deleted. No receipt may follow one that was withheld, even then.
    pub fn after_deletion(&self) -> Self {
        let unanswered = self.all.iter().filter(|(_, name)| name.is_unanswered).map(|(&id, _)| id);
        Self { unanswered: unanswered.collect(), ..Self::default() }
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
        let has_deserters = self.has_deserters;
        self.edit(id, |name| {
            while name.history.start_of_newest(name.withheld.into()) <= offset {
                name.withheld -= 1;
            }
            let Some(session) = name.session.as_mut().filter(|it| it.stage != Stage::Attaching) else {
                return;
            };
            session.collect_pong(connections, &mut name.history);
            session.receipt_sent(offset, name.naming, &name.history);
            // A short-lived program may exit on this receipt. With a ping right behind it, it leaves nothing to keep.
            let may_be_last = has_deserters && session.receipts.sent <= u64::from(tuning.receipts_per_ping);
            let may_recount = name.count.as_ref().is_some_and(|count| count.wants_ping());
            let is_awaited =
                name.unconfirmed == 0 && (may_be_last || may_recount || session.stage == Stage::Paused);
            if is_awaited || session.wants_ping(tuning.receipts_per_ping) {
                session.ping(connections, events);
            }
        });
    }

    /// Asks the name's producer to show that it has read all its receipts.
    pub fn ping(&mut self, id: NameId, connections: &mut Connections, events: &mut impl Events) {
        self.edit(id, |name| name.session.iter_mut().for_each(|session| session.ping(connections, events)));
    }

    /// Whether the name's producer is paused, and has shown that it has read the receipts of all that was accepted.
    pub fn may_resume(&mut self, id: NameId, connections: &Connections) -> bool {
        let is_overdrawn = self.is_overdrawn();
        let may_resume = self.edit(id, |name| {
            let session = name.session.as_mut().expect("its producer is attached");
            session.collect_pong(connections, &mut name.history);
            // With fingerprints left behind, it might not be let back into an overdrawn namespace.
            let must_wait = is_overdrawn && session.quirks.is_pong_worth_awaiting();
            session.stage == Stage::Paused
                && session.receipts.unread() == 0
                && name.unconfirmed == 0
                && !must_wait
        });
        may_resume.expect("a name in use is not forgotten")
    }
}
