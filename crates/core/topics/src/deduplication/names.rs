//! A topic's producer names, and the judging of sends by them.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::ops::Range;
use std::time::Duration;

use budget::{Account, Charge};
use message::{Body, Metadata};
use probe::Bug;
use smol_str::SmolStr;

use super::Rule;
use super::count::Count;
use super::fingerprint::{Fingerprint, HashKey};
use super::history::{Entry, first_match};
use super::name::{Name, NameId, Parting};
use super::naming::Naming;
use super::numbers::Sequence;
use super::opening::Opening;
use super::review::Review;
use super::session::{Session, Stage};
use super::stragglers::Objection;
use crate::api::{Address, Counting, Events, Habits};
use crate::connections::Connections;
use crate::entries::{Offset, metadata_of};
use crate::settings::TopicTuning;

/// The name of the *strays*: entries that a takeover found beyond the checkpoint, and that do not say who sent
/// them, because a replicator or a proxy forwarded them. No producer can have this name.
const STRAYS: &str = "";
/// One producer's unread receipts may take a quarter of the room that its namespace has left.
const ROOM_PER_UNREAD_RECEIPT: usize = 4 * size_of::<Entry>();
/// How many more fingerprints a name may gather by coming back to an overdrawn namespace again and again.
const FINGERPRINTS_OWED: u32 = 64;
/// A send that Pulsar's rule drops does not end the comparing, so only this many may search the history in vain.
const USED_NUMBERS_SOUGHT: u8 = 16;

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
    /// It is a copy of a send of this very attachment, whose receipt answers both.
    Copy,
    /// It may be such a copy, or a new twin. Its producer must be sent away, and will resend only a twin.
    Twin,
    /// Its receipt could be taken for that of a send that was dropped as a copy. Its connection must be closed.
    HangUp,
    /// Its sequence number has been used, and the topic's policy calls that a duplicate.
    UsedNumber,
    /// It carries the name of another subject's producer, to which a takeover would credit its number.
    Impersonation,
    /// Its producer has too many unread receipts, and is paused from this send on. It must be pinged.
    Pause,
    /// It may be a copy or a twin, and its producer is paused to find out. It must be pinged, unless it may resume at once.
    Unclear,
    /// Its producer is paused, and will resend it.
    Ignored,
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
    pub(super) by_text: BTreeSet<(u64, NameId)>,
    pub(super) next: NameId,
    /// The names that the snapshot which is being written has yet to reach. It will say all there is to say of them.
    pub(super) uncopied: Range<NameId>,
    /// The names that have changed, and those that were forgotten, since the state ledger was last told.
    pub(super) changed: Vec<NameId>,
    pub(super) forgotten: Vec<NameId>,
    /// What the names take, and how much of that the budget knows of.
    bytes: usize,
    charge: Option<Charge>,
    /// Where the topic's entries ended some time ago, and how long ago at least. The fingerprints before that offset
    /// expire together.
    pub(super) ageing: (Offset, Duration),
    /// The latest deleted ledgers whose entries may yet be resent: their offsets, and the ledger number in their ids.
    pub(super) bygone: Vec<(Range<Offset>, i64)>,
    /// Whether producers have left this topic with unread receipts, and have not come back.
    pub(super) has_deserters: bool,
    pub(super) review: Option<Box<Review>>,
    /// Once the topic is deleted, the names whose last sends still get no receipts.
    unanswered: Vec<NameId>,
    /// How many receipts of each name's stored entries still wait, for their times to be saved or for a resend's turn.
    /// Only the name knows whether they may be sent.
    pub(super) undated: BTreeMap<NameId, u32>,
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
        self.all.values().filter_map(|name| Some((name.producer()?, name.as_ref())))
    }

    /// Starts to charge what the names take to their namespace's account. Calling it again changes nothing.
    pub fn open(&mut self, account: &Account) {
        self.charge.get_or_insert_with(|| account.charge(self.bytes));
    }

    /// Gives a name that nobody holds to a producer. If the topic has no key yet, it takes `new_key`.
    pub fn hold(
        &mut self,
        (text, subject): (SmolStr, SmolStr),
        producer: Address,
        new_key: HashKey,
    ) -> NameId {
        self.key.get_or_insert(new_key);
        let id = self.find(&text, &subject).unwrap_or_else(|| self.add(text, subject));
        let is_overdrawn = self.is_overdrawn();
        self.edit(id, |name| {
            assert!(name.session.is_none(), "a name has one producer at a time");
            name.session = Some(Box::new(Session::new(producer)));
            name.set_away(None);
            name.is_asked_for = false;
            name.parting = Parting::Plain;
            name.twin_refused = None;
            if !is_overdrawn {
                name.history_owed = u32::MAX;
            }
        });
        // The key may be new although the name is not, and a successor must not count the old absence.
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
        let (session, last) =
            (name.session.as_mut().expect("its producer is attached"), name.numbers.last(rule));
        // A session that outlives a repeated attach goes on as it was.
        if session.stage == Stage::Attaching {
            session.stage = Stage::Sending;
            session.resends_from = may_resend.then_some(0);
            session.accepted = name.numbers;
            session.may_overtake = habits.counting != Counting::Rising;
            (name.is_unanswered, name.left_repeating) = (false, false);
            self.edit_count(id, |count, _, _| count.welcome());
        }
        last
    }

    /// The producer's client may come to throw away its receipts, and still answer pings.
    pub fn doubt_pongs(&mut self, id: NameId) {
        self.edit(id, |name| name.session.as_mut().map(|session| _ = session.doubt.get_or_insert_default()));
        self.settle();
    }

    /// The producer may send before it has read the answer to its attach, and then write those sends again. Its sends
    /// from the sequence ID `stray` on have been dropped.
    pub fn watch_opening(&mut self, id: NameId, stray: Option<u64>) {
        self.edit(id, |name| {
            let session = name.session.as_mut().expect("its producer is attached");
            session.opening = Some(Box::new(Opening::behind(stray)));
            session.may_be_early = true;
        });
        self.settle();
    }

    /// The producer has repeated its attach, which may have overtaken some of its sends.
    pub fn expect_stragglers(&mut self, id: NameId, is_provoked: bool) {
        self.edit(id, |name| {
            let session = name.session.as_mut().expect("its producer is attached");
            session.stragglers.get_or_insert_default().watch_anew(is_provoked);
        });
        self.doubt_pongs(id);
    }

    /// The repeated attach is being answered, while the receipts of the chunks at `offsets` are held. Returns whether
    /// their copies will be recognised.
    pub fn expect_copies(&mut self, id: NameId, offsets: &[Offset]) -> bool {
        let outcome = self.edit(id, |name| {
            let stragglers = name.session.as_mut()?.stragglers.as_mut()?;
            offsets.iter().try_for_each(|&offset| {
                let chunk = name.history.since(offset).next().filter(|it| it.offset == offset)?;
                stragglers.watch_held(chunk.fingerprint);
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
    pub fn note_return(&mut self, text: &str, subject: &str) -> bool {
        let Some(id) = self.find(text, subject) else { return false };
        let is_answered = !self.undated.contains_key(&id);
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

    /// The producer itself asks to be detached. [`Self::release`] must follow.
    pub fn note_close(&mut self, id: NameId, habits: Habits) {
        let has_strays = self.find(STRAYS, "").is_some_and(|strays| !self.all[&strays].history.is_empty());
        self.edit(id, |name| {
            // A client also closes an attach that has timed out, and then tries again. That one has sent nothing.
            let Some(session) = name.session.as_mut().filter(|session| session.has_sent) else { return };
            // It will not resend what gets no receipt.
            session.repeats_numbers = false;
            if habits.closes_for_good || probe::planted(Bug::EveryCloseIsFinal) {
                probe::reached("deduplication: a producer closes for good");
                name.parting = Parting::ClosedForGood;
                session.remove_receipted(Offset::MAX, &mut name.history);
            }
            name.is_settled = !has_strays && session.was_receipted_for_all(&name.history);
        });
    }

    /// The producer has gone. Its name will go too, unless some answer may yet depend on it.
    pub fn release(&mut self, id: NameId, rule: Rule, connections: &Connections) {
        let is_overdrawn = self.is_overdrawn();
        self.edit(id, |name| {
            let mut session = name.session.take().expect("its producer was attached");
            session.collect_pong(connections, &mut name.history);
            name.left_repeating |= session.repeats_numbers;
            name.history.shrink(0);
            // An overdraft must not lock out those that it found attached. But each return can leave fingerprints
            // behind, so what is owed never rises while the overdraft lasts.
            let owed = name.history.len() as u32 + name.unconfirmed + FINGERPRINTS_OWED;
            name.history_owed = if is_overdrawn { name.history_owed.min(owed) } else { 0 };
        });
        self.on_absent(id, rule);
        self.settle();
    }

    /// Whether the names take at most `bytes_max`, and their namespace less than half of its share.
    pub(super) fn are_cheap(&self, bytes_max: usize) -> bool {
        self.bytes <= bytes_max
            && self.charge.as_ref().is_some_and(|charge| charge.account().held() < charge.account().room())
    }

    fn is_overdrawn(&self) -> bool {
        self.charge.as_ref().is_some_and(|charge| charge.account().is_overdrawn())
    }
}

/// Publishing.
impl Names {
    /// Judges a send of the name's producer, which must have been welcomed.
    pub fn judge(
        &mut self,
        id: NameId,
        metadata: &Metadata,
        body: &Body,
        rule: Rule,
        tuning: &TopicTuning,
    ) -> Verdict {
        let key = self.key.expect("a topic has a key once it has had a producer");
        let name = &self.all[&id];
        let is_forwarded = metadata.is_replicated || metadata.producer_name != name.text;
        if is_forwarded && !metadata.is_replicated && self.is_anothers(metadata.producer_name, &name.subject)
        {
            return Verdict::Impersonation;
        }
        let mut stamp = Stamp::of(metadata, body, key, (!is_forwarded).then(|| name.fingerprinting()));
        stamp.sequence = stamp.sequence.map(|declared| name.complete(declared, metadata, body));
        // A paused producer's sends are not stored, so none is the original of a copy or the first of two twins.
        let name = if name.has_stragglers() && !self.is_paused(id) {
            if let Some(verdict) = self.watch(id, stamp, metadata, rule) {
                return verdict;
            }
            &self.all[&id]
        } else {
            name
        };
        let session = name.session.as_ref().expect("only a producer that was welcomed sends");
        let is_by_number = rule == Rule::BytesOrNumber || probe::planted(Bug::AlwaysByNumber);
        let repeats_zero = is_by_number
            && !is_forwarded
            && name.count().is_some_and(|count| count.repeats_possible_zero(metadata, body));
        let is_used = repeats_zero
            || (is_by_number
                && stamp.sequence.is_some_and(|it| session.accepted.covers(it))
                && !name.count().is_some_and(|count| count.excuses(metadata, body)));
        let verdict = if session.stage == Stage::Paused {
            Verdict::Ignored
        } else {
            // The bytes come first even if the number is used, because only they lead to the stored entry's id.
            // With a token, no other producer's message can be taken for the original.
            let from = session.resends_from.or((metadata.token.is_some() && !session.has_sent).then_some(0));
            let from = from.filter(|_| !is_used || session.used_numbers < USED_NUMBERS_SOUGHT);
            // In doubt it is stored. A chunk is not, since its message could not be completed twice.
            let original = from.and_then(|from| {
                let offset = self.original(name, stamp, from)?;
                let may_be_new = metadata.chunk.is_none()
                    && !is_used
                    && name.history.may_have_new_twin(Entry { offset, fingerprint: stamp.fingerprint }, from)
                    && !self.has_strays_from(offset);
                // There is no doubt about an entry whose receipt was never sent.
                if may_be_new {
                    self.original(name, stamp, from.max(name.history.start_of_newest(name.withheld.into())))
                } else {
                    Some(offset)
                }
            });
            match original {
                Some(offset) => Verdict::Resend(offset),
                None if is_used => Verdict::UsedNumber,
                None if session.may_repeat(stamp.fingerprint, stamp.sequence) => Verdict::Unclear,
                None if session.overtakes_stray(metadata.sequence_id) => Verdict::Unclear,
                None if self.has_room(session.unread() + u64::from(name.unconfirmed), tuning) => {
                    Verdict::New(stamp)
                }
                None => Verdict::Pause,
            }
        };

        let name = self.all.get_mut(&id).expect("just looked at");
        let session = name.session.as_mut().expect("just looked at");
        name.is_settled = false;
        session.has_sent = true;
        match verdict {
            Verdict::New(stamp) => {
                name.unconfirmed += 1;
                name.withheld = 0;
                session.resends_from.take_if(|_| !probe::planted(Bug::ResendsNeverEnd));
                // Go's goroutines send out of order, but never give a number twice.
                let accepted = session.accepted;
                let is_repeated =
                    |it| accepted.covers(it) && (accepted.ends_with(it) || !session.may_overtake);
                session.repeats_numbers |= !is_by_number && stamp.sequence.is_some_and(is_repeated);
                stamp.sequence.into_iter().for_each(|sequence| session.accepted.advance(sequence));
            }
            Verdict::Resend(offset) if probe::planted(Bug::OneEntryExcusesMany) => {
                session.resends_from = Some(offset);
            }
            Verdict::Resend(offset) => session.resends_from = Some(offset + 1),
            Verdict::Pause | Verdict::Unclear => session.stage = Stage::Paused,
            Verdict::UsedNumber => session.used_numbers = session.used_numbers.saturating_add(1),
            Verdict::Copy | Verdict::Twin | Verdict::HangUp | Verdict::Impersonation | Verdict::Ignored => {}
        }
        let (is_watched, is_counted) = (session.opening.is_some(), name.count.is_some());
        if is_watched && matches!(verdict, Verdict::New(_)) {
            let unread = session.unread() as usize + name.unconfirmed as usize;
            self.edit(id, |name| {
                name.session.as_mut()?.opening.take_if(|it| it.note(stamp.fingerprint, unread))
            });
            self.settle();
        }
        if is_counted {
            let mut is_taken_again = false;
            self.edit_count(id, |count, session, unconfirmed| match verdict {
                Verdict::New(_) if !is_forwarded => {
                    count.accept(metadata, body, session.expect("just looked at"), unconfirmed)
                }
                Verdict::UsedNumber if repeats_zero => {
                    count.note_zero_repeated(metadata, body);
                    is_taken_again = true;
                }
                Verdict::UsedNumber => count.note_repeat(metadata.sequence_id, unconfirmed),
                Verdict::Resend(_) if !is_forwarded => is_taken_again = count.note_resend(metadata, body),
                _ => {}
            });
            if let Some(sequence) = stamp.sequence.filter(|_| is_taken_again) {
                self.edit(id, |name| {
                    name.numbers.advance(sequence);
                    name.session.iter_mut().for_each(|session| session.accepted.advance(sequence));
                });
            }
            if matches!(verdict, Verdict::UsedNumber) {
                self.edit(id, Name::forget_zero);
                self.settle();
            }
        }
        verdict
    }

    /// The send that has just been judged new is refused after all. Its producer must be detached.
    pub fn retract(&mut self, id: NameId) {
        self.edit(id, |name| name.unconfirmed -= 1);
    }

    /// What to store for a new send. If other subjects spell its name alike, a mark tells a takeover whose it is.
    pub fn mark(&self, id: NameId, stamp: Stamp, body: Body) -> Body {
        match self.key.filter(|_| stamp.sequence.is_some() && self.all[&id].has_namesake) {
            Some(key) => body.marked(mark_of(key, id, key.fingerprint(&[&body.bytes]))),
            None => body,
        }
    }

    /// Remembers an entry that has been confirmed at `offset`.
    pub fn store(&mut self, id: NameId, offset: Offset, stamp: Stamp, body: &Body, rule: Rule) {
        self.edit_count(id, |count, _, _| count.confirm(stamp.sequence.map(|_| (metadata_of(body), body))));
        let Some(name) = self.all.get_mut(&id) else { return };
        edit(id, name, &mut self.bytes, &mut self.changed, |name| {
            if name.parting != Parting::ClosedForGood {
                name.history.push(Entry { offset, fingerprint: stamp.fingerprint });
            }
            stamp.sequence.into_iter().for_each(|sequence| name.numbers.advance(sequence));
            name.forget_zero();
            name.unconfirmed -= 1;
        });
        if !std::mem::replace(&mut name.is_changed, true) {
            self.changed.push(id);
        }
        if name.is_absent() {
            self.on_absent(id, rule);
        }
        self.settle();
    }

    /// The receipt for an entry that has just been stored or resent must wait. Its name does not expire meanwhile.
    pub fn postpone_receipt(&mut self, id: NameId) {
        *self.undated.entry(id).or_default() += 1;
    }

    /// Such a receipt waits no more.
    pub fn release_receipt(&mut self, id: NameId) {
        if let Some(count) = self.undated.remove(&id).filter(|&count| count > 1) {
            self.undated.insert(id, count - 1);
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
            count.note_timely_receipt(session);
        }
        name.is_unanswered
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
            let may_be_last = has_deserters && session.receipts <= u64::from(tuning.receipts_per_ping);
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

    /// Whether the name's producer has sent anything on this attachment.
    pub fn has_sent(&self, id: NameId) -> bool {
        self.get(id).and_then(|name| name.session.as_ref()).is_some_and(|session| session.has_sent)
    }

    /// Whether the sends of the name's producer are being ignored.
    pub fn is_paused(&self, id: NameId) -> bool {
        self.get(id).and_then(|name| name.session.as_ref()).is_some_and(|it| it.stage == Stage::Paused)
    }

    /// Whether the name's producer is paused, and has shown that it has read the receipts of all that was accepted.
    pub fn may_resume(&mut self, id: NameId, connections: &Connections) -> bool {
        let is_overdrawn = self.is_overdrawn();
        let may_resume = self.edit(id, |name| {
            let session = name.session.as_mut().expect("its producer is attached");
            session.collect_pong(connections, &mut name.history);
            // With fingerprints left behind, it might not be let back into an overdrawn namespace. But with
            // stragglers only silence ends the doubt, and a shared connection may never be silent.
            let is_in_doubt = session.doubt.as_ref().is_some_and(|doubt| doubt.is_open());
            let must_wait = is_overdrawn && is_in_doubt && session.stragglers.is_none();
            session.stage == Stage::Paused && session.unread() == 0 && name.unconfirmed == 0 && !must_wait
        });
        may_resume.expect("a name in use is not forgotten")
    }

    /// Remembers an entry that a takeover has found beyond the checkpoint. Only its metadata says who sent it.
    pub fn replay(&mut self, offset: Offset, metadata: &Metadata, body: &Body) {
        let Some(key) = self.key else { return };
        let text = metadata.producer_name;
        let mut senders: smallvec::SmallVec<[NameId; 2]> = self.spelled(text).collect();
        let unmarked = body.unmarked().and_then(|(mark, sent)| {
            let bytes = key.fingerprint(&[&sent.bytes]);
            Some((*senders.iter().find(|&&id| mark_of(key, id, bytes) == mark)?, sent))
        });
        let body = unmarked.as_ref().map_or(body, |(_, sent)| sent);
        senders.retain(|id| unmarked.as_ref().is_none_or(|(sender, _)| sender == id));
        let is_stray = metadata.is_replicated || text == STRAYS || senders.is_empty();
        let naming = (!is_stray).then(|| Naming::of(text));
        let mut stamp = Stamp::of(metadata, body, key, naming);
        if is_stray {
            probe::reached("deduplication: a replayed entry does not say who sent it");
            let strays = self.find(STRAYS, "").unwrap_or_else(|| self.add(STRAYS.into(), "".into()));
            senders = smallvec::smallvec![strays];
        }
        // Under the wrong name a fingerprint does no harm, but a sequence number could have new messages dropped.
        stamp.sequence.take_if(|_| senders.len() > 1);
        for id in senders {
            self.edit_count(id, |count, _, _| count.confirm(stamp.sequence.map(|_| (*metadata, body))));
            self.edit(id, |name| {
                let own = naming.map(|_| name.fingerprinting());
                let Stamp { fingerprint, .. } =
                    if own == naming { stamp } else { Stamp::of(metadata, body, key, own) };
                name.history.push(Entry { offset, fingerprint });
                let sequence = stamp.sequence.map(|declared| name.complete(declared, metadata, body));
                sequence.into_iter().for_each(|sequence| name.numbers.advance(sequence));
                name.set_away(None);
            });
            self.note_change(id);
        }
    }

    /// The verdict on a send, if stragglers decide it.
    #[cold]
    fn watch(&mut self, id: NameId, stamp: Stamp, metadata: &Metadata, rule: Rule) -> Option<Verdict> {
        let objection = self.edit(id, |name| {
            let Session { stragglers, resends_from, .. } = name.session.as_deref_mut()?;
            // A chunk is no twin of its neighbour.
            let may_be_twin = metadata.chunk.is_none();
            let objection = stragglers.as_mut()?.watch(stamp.fingerprint, metadata.sequence_id, may_be_twin);
            stragglers.take_if(|it| it.are_over());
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

    /// Whether `text` is a name of some other subject.
    fn is_anothers(&self, text: &str, subject: &str) -> bool {
        text != STRAYS && self.spelled(text).any(|id| self.all[&id].subject != subject)
    }
}

/// Following a client's own count.
impl Names {
    /// Call it when a producer takes the name, so that the outcome is saved before the attach is answered.
    ///
    /// A new one that `may_have_begun` to count is taken to reconnect, unless the name has numbers that it might repeat.
    pub fn begin_count(
        &mut self,
        id: NameId,
        counting: Counting,
        reconnections: u64,
        may_have_begun: bool,
        rule: Rule,
    ) {
        let counting = if rule == Rule::BytesOrNumber { counting } else { Counting::Rising };
        let name = &self.all[&id];
        let reconnections = reconnections.max((may_have_begun && name.numbers.complete_end == 0).into());
        if let Some(count) =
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
    pub fn keep_count(&mut self, id: NameId, counting: Counting) {
        if counting != Counting::Rising && self.all[&id].count().is_none() {
            self.set_count(id, Count::midway(counting, self.all[&id].numbers.complete_end));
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

    /// Changes the name's count, if it has one, given its session and how many of its sends are unconfirmed.
    fn edit_count(&mut self, id: NameId, change: impl FnOnce(&mut Count, Option<&Session>, u32)) {
        if self.all.get(&id).is_some_and(|name| name.count().is_some()) {
            self.edit(id, |name| {
                let count = name.count.as_mut().expect("just looked at");
                change(count, name.session.as_deref(), name.unconfirmed);
            });
            self.note_change(id);
            self.settle();
        }
    }
}

impl Stamp {
    /// `naming` is that of the sender, if the message is its own.
    fn of(metadata: &Metadata, body: &Body, key: HashKey, naming: Option<Naming>) -> Self {
        let fingerprint = match naming {
            _ if probe::planted(Bug::FingerprintOnlyTheNumber) => Fingerprint(metadata.sequence_id),
            Some(Naming::Chosen) if metadata.token.is_some() => key.fingerprint(&body.around_publish_time()),
            Some(Naming::Restamping) => key.fingerprint(&body.around_publish_time()),
            Some(Naming::Chosen | Naming::Generated) | None => key.fingerprint(&[&body.bytes]),
        };
        Self { fingerprint, sequence: naming.map(|_| Sequence::of(metadata)) }
    }
}

/// Keeping the indexes and totals right.
impl Names {
    /// What the names take. Panics if that, or an index, differs from a recount.
    pub fn recount_bytes(&self) -> usize {
        let bytes = self.all.values().map(|name| name.bytes()).sum::<usize>();
        assert_eq!(self.bytes, bytes, "the names' total is right");
        assert_eq!(self.by_text.len(), self.all.len(), "every name can be found by its text");
        bytes
    }

    /// The names with this text, one for each subject that has used it.
    fn spelled(&self, text: &str) -> impl Iterator<Item = NameId> {
        let hash = hash_of(text);
        let alike = self.by_text.range((hash, NameId(0))..(hash, NameId::LIMIT));
        alike.map(|&(_, id)| id).filter(move |id| self.all[id].text == text)
    }

    fn add(&mut self, text: SmolStr, subject: SmolStr) -> NameId {
        let id = self.next;
        self.insert(id, Name::new(text, subject));
        id
    }

    pub(super) fn insert(&mut self, id: NameId, mut name: Name) {
        // Any further namesake was told when the second came.
        let namesake = self.spelled(&name.text).next();
        if let Some(namesake) = namesake.and_then(|other| self.all.get_mut(&other)) {
            (namesake.has_namesake, name.has_namesake) = (true, true);
        }
        self.next = self.next.max(NameId(id.0 + 1));
        self.bytes += name.bytes();
        self.by_text.insert((hash_of(&name.text), id));
        self.all.insert(id, Box::new(name));
    }

    pub(super) fn remove(&mut self, id: NameId) -> Option<Box<Name>> {
        let name = self.all.remove(&id)?;
        self.bytes -= name.bytes();
        self.by_text.remove(&(hash_of(&name.text), id));
        Some(name)
    }

    /// Changes a name, unless it has been forgotten, as it may be while its last receipts are on their way.
    pub(super) fn edit<R>(&mut self, id: NameId, change: impl FnOnce(&mut Name) -> R) -> Option<R> {
        let name = self.all.get_mut(&id)?;
        Some(edit(id, name, &mut self.bytes, &mut self.changed, change))
    }

    pub(super) fn edit_all(&mut self, change: impl FnMut(NameId, &mut Name)) {
        self.edit_some(NameId(0)..self.next, change);
    }

    pub(super) fn edit_some(&mut self, ids: Range<NameId>, mut change: impl FnMut(NameId, &mut Name)) {
        for (&id, name) in self.all.range_mut(ids) {
            edit(id, name, &mut self.bytes, &mut self.changed, |name| change(id, name));
        }
    }

    pub(super) fn note_change(&mut self, id: NameId) {
        if self.all.get_mut(&id).is_some_and(|name| !std::mem::replace(&mut name.is_changed, true)) {
            self.changed.push(id);
        }
    }

    /// Tells the budget what the names take now.
    pub(super) fn settle(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.set(self.bytes);
        }
    }
}

/// Only the topic's key makes one, so no producer can have its entry credited to another subject.
fn mark_of(key: HashKey, sender: NameId, bytes: Fingerprint) -> u64 {
    key.fingerprint(&[&sender.0.to_le_bytes(), &bytes.0.to_le_bytes()]).0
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
    *bytes -= name.changing_bytes();
    let result = change(name);
    *bytes += name.changing_bytes();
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
