//! Judging a send: is it new, or a resend?

use message::{Body, Metadata};
use probe::Bug;

use super::Rule;
use super::history::{Entry, first_match};
use super::name::{Name, NameId, NumberUse};
use super::names::{Names, STRAYS};
use super::numbers::{Sequence, is_numbered};
use super::session::{Session, Stage};
use super::verdict::{Stamp, Verdict};
use crate::entries::Offset;
use crate::settings::TopicTuning;

/// One producer's unread receipts may take a quarter of the room that its namespace has left.
const ROOM_PER_UNREAD_RECEIPT: usize = 4 * size_of::<Entry>();
/// A send that Pulsar's rule drops does not end the comparing, so only this many may search the history in vain,
const USED_NUMBERS_SOUGHT: usize = 16;
/// or as many as pass this many of its entries in all.
const ENTRIES_PASSED_IN_VAIN: usize = 4 << 20;

impl Names {
    /// The flat path of a send: accepts one that can only be new, by either rule. Any other must be [judged](Self::judge).
    #[inline]
    pub fn accept_flat(
        &mut self,
        id: NameId,
        metadata: &Metadata,
        body: &Body,
        tuning: &TopicTuning,
    ) -> Option<Stamp> {
        let name = &self.all[&id];
        if !(is_ordinary(name, metadata, body)
            && self.has_room(name.unread(), tuning)
            && probe::takes_flat_path())
        {
            return None;
        }
        let stamp = self.stamp(name, metadata, body)?;
        let has_count = name.count.is_some();
        self.all.get_mut(&id).expect("just looked at").accept(stamp);
        if has_count {
            self.count_send(id, Verdict::New(stamp), NumberUse::Fresh, stamp, metadata, body);
        }
        Some(stamp)
    }

    /// `None` if the send carries the name of another subject's producer.
    #[inline]
    fn stamp(&self, name: &Name, metadata: &Metadata, body: &Body) -> Option<Stamp> {
        let key = self.key.expect("a topic has a key once it has had a producer");
        let is_forwarded = metadata.is_replicated || metadata.producer_name != name.text;
        if is_forwarded && !metadata.is_replicated && self.is_anothers(metadata.producer_name, &name.subject)
        {
            return None;
        }
        let mut stamp = Stamp::of(metadata, body, key, (!is_forwarded).then(|| name.fingerprinting()));
        stamp.sequence = stamp.sequence.map(|declared| name.complete(declared, metadata, body));
        Some(stamp)
    }

    /// Judges any send of the name's producer, which must have been welcomed.
    pub fn judge(
        &mut self,
        id: NameId,
        metadata: &Metadata,
        body: &Body,
        rule: Rule,
        tuning: &TopicTuning,
    ) -> Verdict {
        let Some(mut stamp) = self.stamp(&self.all[&id], metadata, body) else {
            return Verdict::Impersonation;
        };
        if rule == Rule::BytesOrNumber && !is_numbered(metadata) {
            stamp.sequence = None;
        }
        if let Some(verdict) = self.judge_straggler(id, stamp, metadata, rule) {
            return verdict;
        }
        let name = &self.all[&id];
        let session = name.session.as_deref().expect("only a producer that was welcomed sends");
        let is_by_number = rule == Rule::BytesOrNumber || probe::planted(Bug::AlwaysByNumber);
        let number = if is_by_number { name.weigh_number(stamp, metadata, body) } else { NumberUse::Fresh };
        let is_used = number != NumberUse::Fresh;
        let verdict = if session.stage == Stage::Paused {
            Verdict::Ignored
        } else if let Some(offset) = self.find_resent(name, session, stamp, metadata, is_used) {
            // The bytes come first even if the number is used, because only they lead to the stored entry's id.
            Verdict::Resend(offset)
        } else if is_used {
            Verdict::UsedNumber
        } else if session.quirks.may_be_copy(stamp.fingerprint, stamp.sequence, session.accepted)
            || (!session.has_sent && session.quirks.overtakes_stray(metadata.sequence_id))
        {
            Verdict::Unclear
        } else if self.has_room(name.unread(), tuning) {
            Verdict::New(stamp)
        } else {
            Verdict::Pause
        };
        self.note_verdict(id, verdict, is_by_number);
        self.count_send(id, verdict, number, stamp, metadata, body);
        verdict
    }

    /// The stored entry of which a send is taken for the resend.
    fn find_resent(
        &self,
        name: &Name,
        session: &Session,
        stamp: Stamp,
        metadata: &Metadata,
        is_used: bool,
    ) -> Option<Offset> {
        let sought_max = || (ENTRIES_PASSED_IN_VAIN / name.history.len().max(1)).max(USED_NUMBERS_SOUGHT);
        let from = compared_from(session, metadata)
            .filter(|_| !is_used || usize::from(session.used_numbers) < sought_max())?;
        let offset = self.original(name, stamp, from)?;
        // In doubt it is stored. A chunk is not, since its message could not be completed twice.
        let may_be_new = metadata.chunk.is_none()
            && !is_used
            && name.history.may_have_new_twin(Entry { offset, fingerprint: stamp.fingerprint }, from)
            && !self.has_strays_from(offset);
        if !may_be_new {
            return Some(offset);
        }
        // There is no doubt about an entry whose receipt was never sent.
        self.original(name, stamp, from.max(name.history.start_of_newest(name.withheld.into())))
    }

    fn note_verdict(&mut self, id: NameId, verdict: Verdict, is_by_number: bool) {
        let name = self.all.get_mut(&id).expect("it has just been judged");
        name.is_settled = false;
        let session = name.attached();
        session.has_sent = true;
        match verdict {
            Verdict::New(stamp) => {
                let is_repeated = |sequence| session.quirks.repeats_number(sequence, session.accepted);
                session.repeats_numbers |= !is_by_number && stamp.sequence.is_some_and(is_repeated);
                session.resends_from.take_if(|_| !probe::planted(Bug::ResendsNeverEnd));
                name.accept(stamp);
                if name.attached().quirks.watches_sends() {
                    let unread = name.unread() as usize;
                    self.edit_quirks(id, |quirks| quirks.on_new_send(stamp.fingerprint, unread));
                }
            }
            Verdict::Resend(offset) if probe::planted(Bug::OneEntryExcusesMany) => {
                session.resends_from = Some(offset)
            }
            Verdict::Resend(offset) => session.resends_from = Some(offset + 1),
            Verdict::Pause | Verdict::Unclear => session.stage = Stage::Paused,
            Verdict::UsedNumber => session.used_numbers = session.used_numbers.saturating_add(1),
            Verdict::Copy | Verdict::Twin | Verdict::HangUp | Verdict::Impersonation | Verdict::Ignored => {}
        }
    }

    /// The send that has just been judged new is refused after all. Its producer must be detached.
    pub fn retract(&mut self, id: NameId) {
        self.edit(id, |name| name.unconfirmed -= 1);
    }

    /// Whether a producer with so many `unread` receipts may send more. Those with the most are the first to wait, and
    /// one that answers each ping before the next never does.
    pub fn has_room(&self, unread: u64, tuning: &TopicTuning) -> bool {
        let (unread, max) = (unread as usize, tuning.unread_receipts_max);
        if unread < tuning.fingerprints_assured().min(max) {
            return true;
        }
        let account = self.charge.as_ref().expect("names are charged once they have a producer").account();
        !account.is_overdrawn() && unread < (account.room() / ROOM_PER_UNREAD_RECEIPT).clamp(max / 256, max)
    }

    /// The first entry from `from` on of which the send could be a resend.
    fn original(&self, name: &Name, stamp: Stamp, from: Offset) -> Option<Offset> {
        let may_be_stray = stamp.sequence.is_none() && !probe::planted(Bug::ForgetStrays);
        let strays = may_be_stray.then(|| self.find(STRAYS, "")).flatten();
        let strays = strays.into_iter().flat_map(|id| self.all[&id].history.since(from));
        first_match(stamp.fingerprint, name.history.since(from), strays)
    }

    /// Whether a name's entry at `offset` may be followed by others of its own that its history lacks.
    fn has_strays_from(&self, offset: Offset) -> bool {
        self.find(STRAYS, "").is_some_and(|id| self.all[&id].history.has_any(offset..Offset::MAX))
    }

    /// Whether `text` is a name of some other subject.
    fn is_anothers(&self, text: &str, subject: &str) -> bool {
        text != STRAYS && self.spelled(text).any(|id| self.all[&id].subject != subject)
    }
}

/// Whether a send can only be new: its producer has finished resending, its number rises, and no workaround is at work.
#[inline]
fn is_ordinary(name: &Name, metadata: &Metadata, body: &Body) -> bool {
    let session = name.session.as_deref().expect("only a producer that was welcomed sends");
    let has_quirks = session.quirks.watches_sends()
        || name.count().is_some_and(|count| count.repeats_possible_zero(metadata, body));
    session.stage != Stage::Paused
        && metadata.transaction.is_none()
        && (compared_from(session, metadata).is_none() || probe::planted(Bug::FlatPathStoresResends))
        && (metadata.is_replicated || !session.accepted.has_completed(Sequence::of(metadata)))
        && !has_quirks
}

/// The offset from which a send is looked for in its name's history, if it may be a resend. With a token, no other
/// producer's message can be taken for the original.
#[inline]
fn compared_from(session: &Session, metadata: &Metadata) -> Option<Offset> {
    session.resends_from.or((metadata.token.is_some() && !session.has_sent).then_some(0))
}
