//! Judging a send: is it new, or a resend?

use message::{Body, Metadata};
use probe::Bug;

use super::Rule;
use super::dropped_repeats::Unmatched;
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
        if rule == Rule::Bytes {
            self.expect_dropped_repeats(id);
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
        self.note_verdict(id, verdict, stamp, is_by_number);
        self.count_send(id, verdict, number, stamp, metadata, body);
        verdict
    }

    /// Has a producer's resends matched in any order, if any of them may follow a send that Pulsar's rule has dropped.
    fn expect_dropped_repeats(&mut self, id: NameId) {
        let name = &self.all[&id];
        let from =
            name.session.as_ref().filter(|session| !session.is_unordered).and_then(|it| it.resends_from);
        let Some(from) = from.filter(|&from| name.history.has_any(from..self.drop_span.end().max(from)))
        else {
            return;
        };
        probe::reached("deduplication: resends may follow dropped repeats");
        self.edit(id, |name| {
            let unmatched = Some(Box::new(Unmatched::of(&name.history, from)));
            (name.attached().unmatched, name.attached().is_unordered) = (unmatched, true);
        });
        self.settle();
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
        // A forwarded message may be among the strays, which only the search in order looks at.
        let Some(unmatched) = session.unmatched.as_ref().filter(|_| stamp.sequence.is_some()) else {
            return self.find_in_order(name, session, stamp, metadata, is_used);
        };
        if unmatched.offsets_of(stamp.fingerprint).any(|offset| Some(offset) >= session.resends_from) {
            return self.find_in_order(name, session, stamp, metadata, is_used);
        }
        unmatched.offsets_of(stamp.fingerprint).next().filter(|&offset| offset < self.drop_span.end())
    }

    /// The same, if it is beyond the last that was resent.
    fn find_in_order(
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

    fn note_verdict(&mut self, id: NameId, verdict: Verdict, stamp: Stamp, is_by_number: bool) {
        let may_resend_more = self.match_unordered(id, verdict, stamp);
        let name = self.all.get_mut(&id).expect("it has just been judged");
        name.is_settled = false;
        let session = name.attached();
        session.has_sent = true;
        match verdict {
            Verdict::New(stamp) => {
                let is_repeated = |sequence| session.quirks.repeats_number(sequence, session.accepted);
                session.repeats_numbers |= !is_by_number && stamp.sequence.is_some_and(is_repeated);
                session.resends_from.take_if(|_| !may_resend_more && !probe::planted(Bug::ResendsNeverEnd));
                name.accept(stamp);
                if name.attached().quirks.watches_sends() {
                    let unread = name.unread() as usize;
                    self.edit_quirks(id, |quirks| quirks.on_new_send(stamp.fingerprint, unread));
                }
            }
            Verdict::Resend(offset) if probe::planted(Bug::OneEntryExcusesMany) => {
                session.resends_from = Some(offset)
            }
            Verdict::Resend(offset) => session.resends_from = session.resends_from.max(Some(offset + 1)),
            Verdict::Pause | Verdict::Unclear => session.stage = Stage::Paused,
            Verdict::UsedNumber => session.used_numbers = session.used_numbers.saturating_add(1),
            Verdict::Copy | Verdict::Twin | Verdict::HangUp | Verdict::Impersonation | Verdict::Ignored => {}
        }
    }

    /// Shows a verdict to a session whose resends are matched in any order. Returns whether more of them may come.
    fn match_unordered(&mut self, id: NameId, verdict: Verdict, stamp: Stamp) -> bool {
        let session = self.all.get_mut(&id).expect("it has just been judged").attached();
        let Some(unmatched) = &mut session.unmatched else { return false };
        match verdict {
            Verdict::Resend(offset) => unmatched.strike_off(Entry { offset, fingerprint: stamp.fingerprint }),
            // The rule drops only a used number, so any other new send shows that the resends are over.
            Verdict::New(_)
                if unmatched.is_empty() || !stamp.sequence.is_some_and(|it| session.accepted.covers(it)) =>
            {
                self.edit(id, |name| name.attached().unmatched = None);
                self.settle();
                return false;
            }
            _ => {}
        }
        true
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
