//! When fingerprints and names go: once no answer depends on them, or once nobody has come back for them.
//!
//! Time is counted by each owner's monotonic clock, and handed on in snapshots. So a wrong wall clock expires nothing
//! early, and what a shard keeps still expires although the shard moves often.

use std::ops::Range;
use std::time::Duration;

use super::Rule;
use super::name::NameId;
use super::names::Names;
use super::session::Stage;
use crate::api::{Events, MessageId};
use crate::connections::Connections;
use crate::entries::{Chain, Offset};
use crate::settings::{CLIENT_BACKOFF, RECONNECTION, TopicTuning};
use crate::stored::Record;

/// A resend of an entry that lies more deleted ledgers back than this gets a receipt without an id.
const BYGONE_MAX: usize = 16;

impl Names {
    /// Call it every few seconds. Pings the producers that have gone quiet, and takes the answers to earlier pings.
    pub fn ask_quiet_producers(
        &mut self,
        tuning: &TopicTuning,
        connections: &mut Connections,
        events: &mut impl Events,
    ) {
        let mut rested = Vec::new();
        self.edit_all(|id, name| {
            let mut room = 0;
            if let Some(session) = &mut name.session {
                session.collect_pong(connections, &mut name.history);
                name.count.iter_mut().for_each(|count| count.doubt_unread_receipt(session));
                session.stragglers.iter_mut().for_each(|stragglers| stragglers.age());
                let is_done = session.read() > 0 && session.unread() == 0 && name.unconfirmed == 0;
                if is_done && name.count.as_mut().is_some_and(|count| count.rest(session)) {
                    rested.push(id);
                }
                if !session.has_gone_quiet() {
                    room = tuning.fingerprints_assured();
                } else if session.wants_ping(1) || session.wants_second_ping() {
                    session.ping(connections, events);
                }
            }
            name.history.shrink(room);
        });
        rested.into_iter().for_each(|id| self.note_change(id));
    }

    /// Call it every few seconds, with the time that has `elapsed` since, and the `end` of the topic's entries. Gives
    /// up what nobody has come back for, and returns how many names and fingerprints those were.
    pub fn expire(&mut self, elapsed: Duration, end: Offset, rule: Rule, tuning: &TopicTuning) -> u64 {
        let patience = Duration::from_secs(tuning.producer_memory_seconds);
        let (old_end, age) = (self.ageing.0, self.ageing.1 + elapsed);
        let is_due = age >= patience;
        self.ageing = if is_due { (end, Duration::ZERO) } else { (old_end, age) };

        let (mut expired, mut long_absent, mut has_deserters) = (0, Vec::new(), false);
        self.edit_all(|id, name| {
            // A name that is in use has these too: those of its earlier attachments, for which no pong can speak.
            // One that has just asked to return is about to resend, however long it has been refused.
            let is_returning = match &name.session {
                Some(session) => session.stage == Stage::Attaching,
                None => name.away() < Some(RECONNECTION),
            };
            if is_due && !is_returning {
                expired += name.history.remove(0..old_end);
            }
            name.set_away(
                name.is_absent().then(|| name.away().map_or(Duration::ZERO, |away| away + elapsed)),
            );
            if name.away() >= Some(patience) {
                expired += 1 + name.history.len();
                long_absent.push(id);
            } else if name.left_spent && name.is_spent(rule) && name.away() >= Some(RECONNECTION) {
                long_absent.push(id);
            }
            has_deserters |= name.away() >= Some(CLIENT_BACKOFF) && !name.history.is_empty();
        });
        long_absent.into_iter().for_each(|id| self.forget(id));
        self.has_deserters = has_deserters;
        self.settle();
        expired as u64
    }

    /// Retention is about to delete the ledgers of `chain` before `start`. Keeps the ids of the entries that may yet be
    /// resent, or of all if the shard `owes_receipts`, since those may wait for longer than a fingerprint is kept.
    pub fn keep_ids(&mut self, chain: &Chain, start: Offset, owes_receipts: bool) {
        let oldest =
            self.all.values().filter_map(|name| name.history.since(0).next()).map(|it| it.offset).min();
        let mut first = chain.start().offset;
        for link in chain.links().iter().take_while(|link| link.end <= start) {
            self.bygone.push((
                std::mem::replace(&mut first, link.end)..link.end,
                chain.ledger_number(link.generation),
            ));
        }
        self.bygone.retain(|(offsets, _)| owes_receipts || oldest.is_some_and(|oldest| oldest < offsets.end));
        self.bygone.drain(..self.bygone.len().saturating_sub(BYGONE_MAX));
        self.bygone.shrink_to_fit();
    }

    /// The id of the entry at `offset`, which retention may have deleted.
    pub fn id_of(&self, chain: &Chain, offset: Offset) -> Option<MessageId> {
        if (chain.start().offset..chain.end()).contains(&offset) {
            return Some(chain.id(offset));
        }
        let (offsets, ledger) = self.bygone.iter().find(|(offsets, _)| offsets.contains(&offset))?;
        Some(MessageId { ledger: *ledger, entry: (offset - offsets.start).cast_signed() })
    }

    /// What [`Self::keep_ids`] has kept, unless that is nothing.
    pub fn save_ids(&self) -> Option<Record> {
        (!self.bygone.is_empty()).then(|| Record::Bygone(self.bygone.clone()))
    }

    /// Replaces that.
    pub fn load_ids(&mut self, bygone: Vec<(Range<Offset>, i64)>) {
        self.bygone = bygone;
    }

    /// A producer asks for this name. It has not left for good, even if it is refused.
    pub fn renew(&mut self, text: &str, subject: &str) {
        let Some(id) = self.find(text, subject) else { return };
        let name = self.all.get_mut(&id).expect("it has just been found");
        if name.away().is_some() {
            name.set_away(None);
            self.note_change(id);
        }
    }

    /// Forgets what is stored under each name, because some of the topic's entries may have been given up. A resend
    /// of one of those must not be taken for a duplicate, by its bytes or by its number.
    pub fn forget_entries(&mut self) {
        (self.ageing, self.bygone) = Default::default();
        self.edit_all(|_, name| (name.history, name.numbers, name.count) = Default::default());
    }

    /// The same, for just the `lost` entries and the names that had them.
    pub fn forget_lost(&mut self, lost: &[Range<Offset>]) {
        self.edit_all(|_, name| {
            if lost.iter().map(|offsets| name.history.remove(offsets.clone())).sum::<usize>() > 0 {
                name.numbers = Default::default();
            }
        });
        self.settle();
    }

    /// Its producer may have left for good. If it may also be reconnecting, then even a spent name is kept for as long
    /// as that takes, so that its return is not refused as new demand.
    pub(super) fn on_absent(&mut self, id: NameId, rule: Rule) {
        let name = self.all.get_mut(&id).expect("it has just been used");
        name.left_spent = name.is_spent(rule);
        if name.left_spent && name.is_closed_for_good {
            probe::reached("deduplication: a name goes with its producer");
            self.forget(id);
        }
    }

    fn forget(&mut self, id: NameId) {
        if self.remove(id).is_some_and(|name| name.is_saved) {
            self.forgotten.push(id);
        }
    }
}
