//! Where the names call on their [workarounds](super::quirks), and act on what those say.

use std::num::NonZeroU8;

use message::{Body, Metadata};

use super::Rule;
use super::name::{Name, NameId, NumberUse};
use super::names::Names;
use super::quirks::{Count, Objection, SessionQuirks};
use super::session::Session;
use super::verdict::{Stamp, Verdict};
use crate::api::Counting;
use crate::entries::Offset;
use crate::quirks::CountAtAttach;

/// The workarounds of one attachment.
impl Names {
    /// Changes those of the name's producer, which must be attached.
    pub fn edit_quirks(&mut self, id: NameId, change: impl FnOnce(&mut SessionQuirks)) {
        self.edit(id, |name| change(&mut name.attached().quirks));
        self.settle();
    }

    /// Notes that the name's producer is being sent away for a batch that it must not resend.
    pub fn fail_sends_at_return(&mut self, id: NameId) {
        self.edit(id, |name| name.must_fail_sends = true);
    }

    /// Whether that has happened since the last call. If the client never hears of it, the batch comes again.
    pub fn take_failure_of_sends(&mut self, text: &str, subject: &str) -> bool {
        let name = self.find(text, subject).and_then(|id| self.all.get_mut(&id));
        name.is_some_and(|name| std::mem::take(&mut name.must_fail_sends))
    }

    /// A repeated attach is being answered, while the receipts of the chunks at `offsets` are held. Returns whether
    /// their copies will be recognised.
    pub fn expect_copies(&mut self, id: NameId, offsets: &[Offset]) -> bool {
        let outcome = self.edit(id, |name| {
            let session = name.session.as_mut().filter(|session| session.quirks.has_stragglers())?;
            offsets.iter().try_for_each(|&offset| {
                let chunk = name.history.since(offset).next().filter(|it| it.offset == offset)?;
                session.quirks.expect_copy(chunk.fingerprint);
                Some(())
            })
        });
        self.settle();
        outcome.flatten().is_some()
    }

    /// A producer asks for this name on the connection on which it was sent away, and so has read its receipts. If that
    /// was for a [`Verdict::Twin`], the same bytes can now only be a new message. But one that asks before its receipts
    /// have been sent does so for a reason of its own, and will resend the first twin too.
    /// Returns whether that resend is expected. The first twin's receipt must then never be sent.
    /// The name that is `before_pointer` has a receipt which waits for a feed's pointer.
    pub fn note_return(&mut self, text: &str, subject: &str, before_pointer: Option<NameId>) -> bool {
        let Some(id) = self.find(text, subject) else { return false };
        let is_answered = !self.postponed_receipts.contains_key(&id) && before_pointer != Some(id);
        let expects_resend = self.edit(id, |name| {
            let Some(nth) = name.twin_refused.take() else { return false };
            let has_receipt = name.is_absent() && !name.is_unanswered && is_answered;
            if has_receipt {
                let [start, end] =
                    [nth.get(), nth.get() - 1].map(|it| name.history.start_of_newest(it.into()));
                name.history.remove(start..end);
            }
            !has_receipt
        });
        self.settle();
        expects_resend == Some(true)
    }

    /// The verdict on a send, if stragglers decide it.
    pub(super) fn judge_straggler(
        &mut self,
        id: NameId,
        stamp: Stamp,
        metadata: &Metadata,
        rule: Rule,
    ) -> Option<Verdict> {
        // A paused producer's sends are not stored, so none is the original of a copy or the first of two twins.
        if !self.all[&id].has_stragglers() || self.is_paused(id) {
            return None;
        }
        let objection = self.edit(id, |name| {
            let Session { quirks, resends_from, .. } = name.session.as_deref_mut()?;
            // A chunk is no twin of its neighbour.
            let objection =
                quirks.objection(stamp.fingerprint, metadata.sequence_id, metadata.chunk.is_none());
            // Pulsar's rule drops a twin anyway. It may have dropped the first too, so the newest entry may be another's.
            let is_refused = matches!(objection, Some(Objection::Twin)) && rule == Rule::Bytes;
            // The first twin was stored as the newest entry, or was taken for a resend of the one before `resends_from`.
            let nth = || resends_from.map_or(Some(NonZeroU8::MIN), |end| name.history.place_from_newest(end));
            name.twin_refused = is_refused.then(nth).flatten();
            objection
        });
        self.settle();
        objection.flatten().map(|objection| match objection {
            Objection::Copy => Verdict::Copy,
            Objection::Twin => Verdict::Twin,
            Objection::Unclear => Verdict::HangUp,
        })
    }
}

/// Following a client's own count.
impl Names {
    /// Call it when a producer takes the name, so that the outcome is saved before the attach is answered.
    ///
    /// A new one that `may_have_begun` to count is taken to reconnect, unless the name has numbers that it might repeat.
    pub fn begin_count(&mut self, id: NameId, at_attach: CountAtAttach, rule: Rule) {
        let CountAtAttach { counting, reconnections, may_have_begun, may_be_added } = at_attach;
        let counting = if rule == Rule::BytesOrNumber { counting } else { Counting::Rising };
        let name = &self.all[&id];
        let reconnections = reconnections.max((may_have_begun && name.numbers.complete_end == 0).into());
        let is_first = reconnections == 0 && name.numbers.complete_end == 0;
        if may_be_added && is_first && counting == Counting::Recounting {
            self.set_count(id, Count::of_added_partition());
        } else if let Some(count) =
            Count::begin(name.count.as_deref(), counting, reconnections, name.numbers.complete_end)
        {
            self.set_count(id, count);
        }
    }

    /// What to tell a returning producer whose client may count again, instead of the name's `last` number.
    ///
    /// If it is thought to have had a receipt, no number is spared for it, and it should ignore the answer. But it may
    /// have ignored every receipt instead. It then counts on from far below zero, where Pulsar's rule drops nothing.
    pub fn last_for_return(&self, id: NameId, last: i64, rule: Rule) -> i64 {
        let is_spared = self.all[&id].count().is_some_and(Count::wants_ping);
        if rule == Rule::BytesOrNumber && !is_spared { i64::MIN / 2 + last % (1 << 60) } else { last }
    }

    /// Call it before a send is judged by Pulsar's rule, which may have been turned on since its producer attached.
    pub fn keep_count(&mut self, id: NameId, metadata: &Metadata, counting: impl FnOnce() -> Counting) {
        let counting = self.all[&id].count().is_none().then(counting);
        if let Some(counting) = counting.filter(|&counting| counting != Counting::Rising) {
            self.set_count(
                id,
                Count::midway(
                    counting,
                    self.all[&id].numbers.complete_end,
                    metadata.batch_size.is_some() || metadata.deliver_at.is_some(),
                ),
            );
        }
    }

    /// Whether the send that has just been judged has changed its name's count, although it is not stored.
    pub fn take_revision(&mut self, id: NameId) -> bool {
        self.all.get_mut(&id).and_then(|name| name.count.as_mut()).is_some_and(|count| count.take_revision())
    }

    fn set_count(&mut self, id: NameId, count: Count) {
        self.edit(id, |name| name.count = Some(Box::new(count)));
        self.note_change(id);
        self.settle();
    }

    /// Shows a send that has been judged to the name's count, if it has one.
    pub(super) fn count_send(
        &mut self,
        id: NameId,
        verdict: Verdict,
        number: NumberUse,
        stamp: Stamp,
        metadata: &Metadata,
        body: &Body,
    ) {
        let name = &self.all[&id];
        let (Some(session), Some(_)) = (&name.session, &name.count) else { return };
        let (receipts, unconfirmed, is_own) = (session.receipts, name.unconfirmed, stamp.sequence.is_some());
        let mut is_taken_again = false;
        self.edit_count(id, |count| match verdict {
            Verdict::New(_) if is_own => count.accept(metadata, body, receipts, unconfirmed),
            Verdict::UsedNumber if number == NumberUse::PossibleZero => {
                count.note_zero_repeated(metadata, body);
                is_taken_again = true;
            }
            Verdict::UsedNumber => count.note_repeat(metadata.sequence_id, unconfirmed),
            Verdict::Resend(_) if is_own => is_taken_again = count.note_resend(metadata, body),
            _ => {}
        });
        if let Some(sequence) = stamp.sequence.filter(|_| is_taken_again) {
            self.edit(id, |name| {
                name.numbers.keep(sequence);
                name.attached().accepted.advance(sequence);
            });
        }
        if verdict == Verdict::UsedNumber {
            self.edit(id, Name::forget_zero);
            self.settle();
        }
    }

    /// Changes the name's count, if it has one.
    #[inline]
    pub(super) fn edit_count(&mut self, id: NameId, change: impl FnOnce(&mut Count)) {
        if self.all.get(&id).is_some_and(|name| name.count().is_some()) {
            self.edit(id, |name| change(name.count.as_mut().expect("just looked at")));
            self.note_change(id);
            self.settle();
        }
    }
}
