//! When fingerprints and names go: once no answer depends on them, or once nobody has come back for them.
//!
//! Time is counted by each owner's monotonic clock, and handed on in snapshots. So a wrong wall clock expires nothing
//! early, and what a shard keeps still expires although the shard moves often.

use std::ops::Range;
use std::time::Duration;

use super::Rule;
use super::memory::Memory;
use super::name::{Name, NameId, Parting};
use super::names::{Names, STRAYS};
use super::review::{Elapsed, Expired, Review};
use super::session::Stage;
use crate::api::{Address, Events, MessageId};
use crate::connections::Connections;
use crate::entries::{Chain, Offset};
use crate::settings::{CLIENT_BACKOFF, RECONNECTION, TopicTuning};

/// A topic with more names keeps those ids without searching whether any name needs them.
const SEARCHED_NAMES_MAX: usize = 1 << 16;
/// A topic whose names take more than this spares no further fingerprints, or a producer that its own last connection
/// keeps waiting at each return would gather fingerprints for ever.
const SPARED_BYTES_MAX: usize = 256 << 10;
/// An absent producer's newest fingerprints stay for as long as its name does, up to this many if memory is short.
const FINGERPRINTS_SPARED: usize = 64;
/// Freeing this many costs about as much as the rest of their topic.
const FEW_NAMES: usize = 16;

/// The names of lost shards and deleted topics, which are freed a few at a time.
#[derive(Default)]
pub struct Leftovers(Vec<Box<dyn Iterator<Item = ()> + Send>>);

impl Leftovers {
    /// Takes the memory of `names`, which must not be used again. A few are not worth it.
    pub fn take(&mut self, names: &mut Names) {
        if names.len() <= FEW_NAMES {
            return;
        }
        let (all, by_text) = (std::mem::take(&mut names.all), std::mem::take(&mut names.by_text));
        self.0.push(Box::new(all.into_values().zip(by_text).map(drop)));
    }

    /// Frees up to `count` names, and returns how many those were.
    pub fn free(&mut self, count: usize) -> usize {
        let mut freed = 0;
        while let Some(names) = self.0.last_mut() {
            freed += names.take(count - freed).count();
            if freed == count {
                return freed;
            }
            self.0.pop();
        }
        self.0.shrink_to_fit();
        freed
    }
}

impl Names {
    /// Call it every few seconds, with the `end` of the topic's entries, and then [`Self::review`] until that is done.
    pub fn begin_review(&mut self, elapsed: Elapsed, end: Offset, tuning: &TopicTuning) {
        let (old_end, age) = (self.ageing.0, self.ageing.1 + elapsed.since_start);
        let memory = self.memory(tuning);
        let is_due = age >= memory.of_leftovers;
        self.ageing = if is_due { (end, Duration::ZERO) } else { (old_end, age) };
        self.expired_end = if is_due { old_end } else { self.expired_end };
        if is_due && !std::mem::take(&mut self.is_contested) {
            self.spared_end = 0;
        }
        let (left, expiring) =
            (NameId(0)..self.next, is_due.then_some(self.spared_end.min(old_end)..old_end));
        let is_expiring_early = age < memory.whole;
        self.review =
            Some(Box::new(Review { left, elapsed, expiring, is_expiring_early, has_deserters: false }));
    }

    fn memory(&self, tuning: &TopicTuning) -> Memory {
        Memory::of(self.charge.as_ref().map(|charge| charge.account()), tuning)
    }

    /// Ends the span of dropped sends where the topic's entries now `end`, if the `rule` is off and no later entry can follow one.
    pub fn close_drop_span(&mut self, rule: Rule, end: Offset) {
        let may_add = |name: &Name| match &name.session {
            Some(session) => session.used_numbers > 0 || (name.unconfirmed > 0 && !session.has_sent),
            None => name.unconfirmed > 0,
        };
        if rule == Rule::Bytes && self.drop_span.is_open() && !self.all.values().any(may_add) {
            self.drop_span.close_at(end);
        }
    }

    /// Whether a review has begun and has names left.
    pub fn is_under_review(&self) -> bool {
        self.review.is_some()
    }

    /// Goes on with the review, for at most `quota` names, which it counts down.
    pub fn review(
        &mut self,
        quota: &mut usize,
        rule: Rule,
        tuning: &TopicTuning,
        connections: &mut Connections,
        events: &mut impl Events,
    ) -> Expired {
        let Some(mut review) = self.review.take() else { return Expired::default() };
        let next = self.all.range(review.left.clone()).nth(*quota).map(|(&id, _)| id);
        *quota = quota.saturating_sub(self.all.len());
        let ids = review.left.start..next.unwrap_or(review.left.end);
        self.ask_quiet_producers(ids.clone(), tuning, connections, events);
        let expired = self.expire(ids, &mut review, rule, tuning);
        match next {
            Some(next) => {
                probe::reached("deduplication: a review of a topic's names takes another turn");
                review.left.start = next;
                self.review = Some(review);
            }
            None => self.has_deserters = review.has_deserters,
        }
        expired
    }

    /// Pings the producers that have gone quiet, and takes the answers to earlier pings.
    pub(super) fn ask_quiet_producers(
        &mut self,
        ids: Range<NameId>,
        tuning: &TopicTuning,
        connections: &mut Connections,
        events: &mut impl Events,
    ) {
        let mut rested = Vec::new();
        self.edit_some(ids, |id, name| {
            let mut room = 0;
            if let Some(session) = &mut name.session {
                session.collect_pong(connections, &mut name.history);
                let receipts = session.receipts;
                name.count.iter_mut().for_each(|count| count.doubt_unread_receipt(receipts));
                session.quirks.on_housekeeping(receipts);
                let is_done = receipts.read > 0 && receipts.unread() == 0 && name.unconfirmed == 0;
                if is_done && name.count.as_mut().is_some_and(|count| count.rest(receipts)) {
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

    /// Gives up what nobody has come back for.
    fn expire(
        &mut self,
        ids: Range<NameId>,
        review: &mut Review,
        rule: Rule,
        tuning: &TopicTuning,
    ) -> Expired {
        let (memory, newest) = (self.memory(tuning), self.all.newest());
        let overdue = self.spared_end.min(self.expired_end)..self.expired_end;
        let (mut expired, mut long_absent) = (Expired::default(), Vec::new());
        // The last review may have found the name absent only at its very end.
        let Elapsed { since_start, since_end } = review.elapsed;
        let add_elapsed = |away: Duration| if away.is_zero() { since_end } else { away + since_start };
        let postponed_receipts = std::mem::take(&mut self.postponed_receipts);
        self.edit_some(ids, |id, name| {
            // A name that is in use has these too: those of its earlier attachments, for which no pong can speak.
            // One that has just asked to return is about to resend, however long it has been refused.
            let is_returning = match &name.session {
                Some(session) => session.stage == Stage::Attaching,
                None => name.away() < Some(RECONNECTION),
            };
            let patience = if Some(id) == newest { memory.of_newest } else { memory.usual };
            if let Some(mut expiring) = review.expiring.clone()
                && !std::mem::take(&mut name.is_asked_for)
            {
                name.is_expiry_put_off = is_returning || (review.is_expiring_early && name.is_absent());
                if name.is_expiry_put_off {
                    let is_pressed = !is_returning && memory.usual < memory.whole;
                    let spared = if is_pressed { FINGERPRINTS_SPARED } else { usize::MAX };
                    expiring.end = expiring.end.min(name.history.start_of_newest(spared));
                }
                expired.add(name.history.remove(expiring), review.is_expiring_early);
            } else if name.is_expiry_put_off
                && !name.is_asked_for
                && review.expiring.is_none()
                && name.session.as_ref().is_some_and(|it| it.has_resent_all())
            {
                // Otherwise a producer that happens to be away at every expiry would gather fingerprints for ever.
                name.is_expiry_put_off = false;
                expired.add(name.history.remove(overdue.clone()), memory.of_leftovers < memory.whole);
            }
            let is_away = name.is_absent() && !postponed_receipts.contains_key(&id);
            name.set_away(is_away.then(|| name.away().map_or(Duration::ZERO, add_elapsed)));
            if name.away() >= Some(patience) {
                expired.add(1 + name.history.len(), name.away() < Some(memory.whole));
                long_absent.push(id);
            } else if name.parting == Parting::Spent
                && name.is_spent(rule)
                && name.away() >= Some(RECONNECTION)
            {
                long_absent.push(id);
            }
            review.has_deserters |= name.away() >= Some(CLIENT_BACKOFF) && !name.history.is_empty();
        });
        self.postponed_receipts = postponed_receipts;
        long_absent.into_iter().for_each(|id| self.forget(id));
        self.settle();
        expired
    }

    /// Retention is about to delete the ledgers of `chain` before `start`. Keeps the ids of the entries that may yet be
    /// resent, or of all if the shard `owes_receipts`, since those may wait for longer than a fingerprint is kept.
    pub fn keep_ids(
        &mut self,
        chain: &Chain,
        start: Offset,
        owes_receipts: bool,
        owed: impl FnOnce() -> Option<Offset>,
    ) {
        let firsts = self.all.values().filter_map(|name| name.history.since(0).next()).map(|it| it.offset);
        let oldest = if self.all.len() > SEARCHED_NAMES_MAX { Some(0) } else { firsts.min() };
        self.bygone.keep(chain, start, if owes_receipts { 0 } else { oldest.unwrap_or(Offset::MAX) }, owed);
    }

    /// The entries before `end` that may yet be resent.
    pub fn resendable(&self, end: Offset) -> impl Iterator<Item = Offset> {
        self.all.values().flat_map(move |name| name.history.offsets_before(end))
    }

    /// Those of which a send under this name may be taken for the resend: its own, and those that name no sender.
    pub fn resendable_by(&self, own: Option<NameId>, end: Offset) -> impl Iterator<Item = Offset> {
        let names = own.into_iter().chain(self.find(STRAYS, ""));
        names.flat_map(move |id| self.all[&id].history.offsets_before(end))
    }

    /// The id of the entry at `offset`, which retention may have deleted.
    pub fn id_of(&self, chain: &Chain, offset: Offset) -> Option<MessageId> {
        if (chain.base().offset..chain.stored_end()).contains(&offset) {
            return chain.known_id(offset);
        }
        self.bygone.id_of(offset)
    }

    /// A producer asks for this name. It has not left for good, even if it is refused or must wait for a rival.
    /// The topic's entries now stop at `end`.
    pub fn renew(&mut self, text: &str, subject: &str, asker: Address, end: Offset) {
        let Some(id) = self.find(text, subject) else { return };
        let is_cheap = self.are_cheap(SPARED_BYTES_MAX);
        let name = self.all.get_mut(&id).expect("it has just been found");
        name.is_asked_for = true;
        // That mark goes when the holder attaches again, and with this owner. Snapshots hand on what is spared.
        if name.producer().is_some_and(|holder| holder != asker) {
            self.is_contested = true;
            if is_cheap || self.spared_end == 0 {
                self.spared_end = end;
            }
        }
        if name.away().is_some() {
            name.set_away(None);
            self.note_change(id);
        }
    }

    /// Forgets what is stored under each name, because some of the topic's entries may have been given up. A resend
    /// of one of those must not be taken for a duplicate, by its bytes or by its number.
    pub fn forget_entries(&mut self) {
        (self.ageing, self.expired_end, self.spared_end, self.bygone) = Default::default();
        self.edit_all(|_, name| (name.history, name.numbers, name.count) = Default::default());
    }

    /// The same, for just the `lost` entries and the names that had them.
    pub fn forget_lost(&mut self, lost: &[Range<Offset>]) {
        self.edit_all(|_, name| {
            if lost.iter().map(|offsets| name.history.remove(offsets.clone())).sum::<usize>() > 0 {
                name.numbers = Default::default();
                name.session.iter_mut().for_each(|session| session.unmatched = None);
            }
        });
        self.settle();
    }

    /// Its producer may have left for good. If it may also be reconnecting, then even a spent name is kept for as long
    /// as that takes, so that its return is not refused as new demand.
    pub(super) fn on_absent(&mut self, id: NameId, rule: Rule) {
        let name = self.all.get_mut(&id).expect("it has just been used");
        let is_spent = name.is_spent(rule);
        if name.parting != Parting::ClosedForGood {
            name.parting = if is_spent { Parting::Spent } else { Parting::Plain };
        } else if is_spent {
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
