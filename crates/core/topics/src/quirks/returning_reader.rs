//! Keeping a reader's place through any reconnection.
//!
//! - Client: all of them, each in its own way.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: `START_PATIENCE`, `INCLUSIVE_PATIENCE`, [`RECONNECTION`].
//! - Bug: `journal/bugs/reader-loses-its-place.md`, `journal/bugs/a-newcomer-took-a-readers-place.md`, `journal/bugs/go-reader-drops-an-entry.md`, `journal/bugs/go-reader-skipped-after-a-seek-back.md`, `journal/bugs/a-nack-outlived-its-subscription.md`, `journal/bugs/pulsar-rs-reader-was-made-anew.md`.
//!
//! A reader that asks for the same start as the last time has learnt nothing since, so it goes on from its saved
//! place. But no client says that it is returning, and an application that restarts may use its old names. A
//! stranger that is put back would get messages that it did not ask for, and one that is put forward would miss some.
//! So the second takes better evidence than the first. Only Go's client can be made to say it, by a mark in its name.

use std::time::Duration;

use budget::Charge;
use ledger::Time;
use probe::Bug;

use super::consumer::ConsumerQuirks;
use super::first_deliveries::{FirstDeliveries, TakenStart};
use crate::api::{
    Attach, ClientQuirks, ConsumerOptions, Mark, MessageId, Refusal, RefusalKind, StartAt, SubscriptionKind,
};
use crate::entries::{Chain, Offset};
use crate::places::{Nacks, Place, Places};
use crate::settings::RECONNECTION;
use crate::stored::{ReaderKey, StartReason, SubscriptionId};

/// A client's request ids rise by less than this between two attaches. Java's begin at a random number.
const REQUESTS_BETWEEN_MAX: u64 = 1 << 48;
/// How long a reader that would discard its messages is given to name an earlier start.
const START_PATIENCE: Duration = Duration::from_secs(30);
/// The same, if it would discard only the entry that it names, and that only unless it is inclusive.
const INCLUSIVE_PATIENCE: Duration = Duration::from_secs(2);

/// What its topic knows.
#[derive(Clone, Copy)]
pub struct Known<'t> {
    pub places: &'t Places,
    pub chain: &'t Chain,
}

/// The subscription that a reader has been given, and what else its place needs.
pub struct Settlement {
    pub subscription: SubscriptionId,
    pub floor: Offset,
    pub began_at: Offset,
    /// That of its connection.
    pub serial: u64,
    pub charge: [Charge; 2],
    pub now: Time,
}

/// A reader that asks to attach.
pub struct ArrivingReader<'a> {
    attach: &'a Attach,
    request: &'a ConsumerOptions,
    client_quirks: ClientQuirks,
    key: ReaderKey,
    /// Whether its client will never name a message that it has read.
    is_forgetful: bool,
}

impl<'a> ArrivingReader<'a> {
    /// `None` unless it is a reader, of a topic that has a past.
    pub fn of(attach: &'a Attach, request: &'a ConsumerOptions, quirks: &ConsumerQuirks) -> Option<Self> {
        let key = quirks.place().filter(|_| !request.durable)?;
        Some(Self {
            attach,
            request,
            client_quirks: quirks.client_quirks,
            key,
            is_forgetful: quirks.is_forgetful(),
        })
    }

    pub fn key(&self) -> ReaderKey {
        self.key
    }

    /// Its place, unless that is more likely another reader's.
    fn place<'t>(&self, topic: Known<'t>) -> Option<&'t Place> {
        topic.places.get(self.key).filter(|place| {
            let requests = self.attach.request_id.wrapping_sub(place.request_id);
            match self.client_quirks.repeats_first_subscribe {
                _ if place.client == Some(self.attach.address.client) => true,
                true => self.request.has_random_name || (place.away < RECONNECTION && !place.was_closed),
                false if self.needs_mark() => false,
                // A subscribe that was held up on an earlier connection has a lower id.
                false if self.surely_owns(place) => true,
                false if place.request_id > REQUESTS_BETWEEN_MAX => {
                    self.attach.request_id.abs_diff(place.request_id) < REQUESTS_BETWEEN_MAX
                }
                false => (1..REQUESTS_BETWEEN_MAX).contains(&requests),
            }
        })
    }

    /// Keeps its place for as long as it goes on asking. Returns whether that must be saved.
    pub fn renew(&self, places: &mut Places, chain: &Chain) -> bool {
        self.place(Known { places, chain }).is_some() && places.renew(self.key)
    }

    /// Whether it would have a mark, if it had been attached before.
    fn needs_mark(&self) -> bool {
        self.client_quirks.takes_a_name && self.request.mark.is_none()
    }

    /// Whether it may take over a subscription that was kept for the reader that sought. A client that repeats its
    /// first subscribe may come back from a seek under a new id.
    pub fn may_be_awaited(&self, topic: Known) -> bool {
        self.client_quirks.repeats_first_subscribe || self.place(topic).is_some()
    }

    /// Refuses, once, a returning reader that may have dropped an entry and not noticed. It then asks rightly, unless a
    /// connection that it has closed fills its queue again. So it is refused for as long as its start rises. A refusal
    /// must be saved.
    pub fn check_drained(&self, places: &mut Places, chain: &Chain) -> Result<(), Refusal> {
        let topic = Known { places, chain };
        let has_risen = |place: &Place| {
            place.drained_at.zip(self.named()).is_some_and(|(a, b)| (a.ledger, a.entry) < (b.ledger, b.entry))
        };
        if self.opens_slowly(topic)
            && self.place(topic).is_some_and(|it| (!it.is_drained || has_risen(it)) && self.surely_owns(it))
            && let Some(place) = places.edit(self.key)
        {
            (place.is_drained, place.drained_at) = (true, self.named());
            // A subscribe that a later one has overtaken says nothing of the queue as it is now.
            place.was_refused = self.attach.request_id > place.request_id;
            return Err(RefusalKind::TryAgain.because("say once more where this reader is to go on"));
        }
        Ok(())
    }

    fn named(&self) -> Option<MessageId> {
        self.request.start.id()
    }

    /// Whether it has sought to a time, and would discard the first entries there because it has kept a later start.
    fn would_discard(&self, topic: Known, now: Time) -> bool {
        let (StartAt::Id(id), Some(place)) = (self.request.start, self.place(topic)) else { return false };
        let chain = topic.chain;
        // If it is inclusive, it keeps the entry that it names and need never ask. If not, it has had that entry.
        let doubts_named = place.discards_since.is_none_or(|since| now < since + INCLUSIVE_PATIENCE);
        let kept_from = chain
            .find_for(self.request.reads_compacted, id)
            .map_or_else(|next| next, |named| named + u64::from(doubts_named));
        self.client_quirks.keeps_start_after_seek
            && place.asked.is_none()
            && id != MessageId::LATEST
            && place.origin.max(chain.start_for(self.request.reads_compacted)) < kept_from
    }

    /// Ends a reader that keeps naming such a start. An error is all that can tell its application.
    pub fn check_start(&self, topic: Known, now: Time) -> Result<(), Refusal> {
        let since = self.place(topic).and_then(|place| place.discards_since);
        if self.would_discard(topic, now) && since.is_some_and(|since| since + START_PATIENCE <= now) {
            return Err(RefusalKind::NotAllowed.because(
                "this reader has sought to a time before its start, and its client would discard those messages; \
                 call HasNext after such a seek, or seek to a message id",
            ));
        }
        Ok(())
    }

    /// Whether the place cannot be a namesake's, so that the reader may be put beyond the start that it asks for.
    fn surely_owns(&self, place: &Place) -> bool {
        // The close with which such a client answers an eviction may just as well be its application's.
        let may_have_closed =
            place.was_closed || (self.client_quirks.keeps_its_queue && place.reason != StartReason::Sought);
        (place.client == Some(self.attach.address.client) && !may_have_closed)
            || self.request.has_random_name
            || self.request.mark.is_some()
    }

    fn opens_slowly(&self, topic: Known) -> bool {
        self.client_quirks.misplaces_readers
            && !self.is_forgetful
            && self.place(topic).is_none_or(|place| place.began_at_id)
    }

    /// Whether it is a consumer whose client has a start only because it has sought to an id. Unlike a reader, it does
    /// not know what its application has taken. So its queue is kept empty, and it then names that id for good.
    fn has_sought(&self, topic: Known) -> bool {
        self.client_quirks.keeps_start_after_seek
            && !self.is_forgetful
            && self.place(topic).is_some_and(|place| !place.began_at_id)
    }

    /// Unless it seeks, a reader changes its start only to a message that its application took. One that opens slowly
    /// must be asked twice for that to hold.
    fn reason(&self, topic: Known) -> StartReason {
        // Request ids that are so high began at a random number.
        let is_own = |place: &Place| self.surely_owns(place) || place.request_id > REQUESTS_BETWEEN_MAX;
        // What a consumer discards would hold its key, whichever release of Java's it is.
        let shares_keys =
            self.request.kind == SubscriptionKind::KeyShared && !self.client_quirks.misplaces_readers;
        let must_know = self.client_quirks.keeps_permit_of_start || shares_keys;
        let names_taken = |place: &&Place| {
            self.opens_slowly(topic)
                || ((must_know || self.is_done_with_start(place, topic)) && is_own(place))
        };
        match self.place(topic).filter(names_taken) {
            Some(place) if self.request.mark.is_some() && self.has_acked_start(place, topic) => {
                StartReason::Taken
            }
            Some(Place { reason: StartReason::Sought, .. }) if probe::planted(Bug::SoughtIsTaken) => {
                StartReason::Taken
            }
            None | Some(Place { reason: StartReason::Sought, .. } | Place { asked: None, .. }) => {
                StartReason::Chosen
            }
            Some(place)
                if (place.asked, place.index) == (Some(self.request.start), self.request.start_index) =>
            {
                place.reason
            }
            Some(_) => StartReason::Taken,
        }
    }

    /// Whether it is Java's, and cannot give back what it names. Releases before 3.0 are known only by their request ids,
    /// or by the name that they have drawn for a reader.
    fn is_done_with_start(&self, place: &Place, topic: Known) -> bool {
        let is_acked = |id: MessageId| {
            topic.chain.find_for(self.request.reads_compacted, id).is_ok_and(|it| it < place.floor)
        };
        let has_random_ids = place.request_id > REQUESTS_BETWEEN_MAX;
        self.client_quirks.hides_its_epoch
            && match place.began_at_id {
                true => has_random_ids || self.request.has_random_name,
                false => has_random_ids && self.named().is_some_and(is_acked),
            }
    }

    /// Whether it names the same start again, and has taken or discarded that entry since.
    fn has_acked_start(&self, place: &Place, topic: Known) -> bool {
        let StartAt::Id(id) = self.request.start else { return false };
        let named = topic.chain.find_for(self.request.reads_compacted, id);
        place.asked == Some(self.request.start)
            && named.is_ok_and(|it| (place.origin..place.floor).contains(&it))
    }

    /// Its place, if it is a returning consumer that names what it has taken as a reader does, and yet may nack that.
    fn place_of_consumer<'t>(&self, topic: Known<'t>) -> Option<&'t Place> {
        self.place(topic).filter(|place| !place.began_at_id && self.client_quirks.hides_its_epoch)
    }

    /// The first entry that such a consumer has taken and is not known to have acked.
    fn unacked_from(&self, topic: Known) -> Option<Offset> {
        let place = self.place_of_consumer(topic).filter(|_| !self.is_forgetful)?;
        // Its client never acks the entry that it discards at its start, so a floor that is still there says nothing.
        let chain = topic.chain;
        let is_at = |id: MessageId| {
            [place.origin, chain.offset_for(self.request.reads_compacted, id)].contains(&place.floor)
        };
        let is_stuck =
            place.reason != StartReason::Taken && matches!(place.asked, Some(StartAt::Id(id)) if is_at(id));
        (!is_stuck).then(|| place.floor.max(chain.start_for(self.request.reads_compacted)))
    }

    /// Whether it names the entry before the one that a seek to a time has led it to. Its client takes that for its start
    /// when it asks for the last id, but would not discard all of it.
    fn names_what_precedes(&self, place: &Place, topic: Known, asked: Offset) -> bool {
        let Some(StartAt::Id(earlier)) = place.asked else { return false };
        let was_put_there = earlier == MessageId::LATEST
            || topic.chain.offset_for(self.request.reads_compacted, earlier) != place.origin;
        self.opens_slowly(topic) && self.request.mark.is_some() && was_put_there && asked + 1 == place.origin
    }

    /// Where it goes on, if that is not simply at the offset that it has `asked` for.
    pub fn resumption(&self, topic: Known, asked: Offset) -> Option<Offset> {
        let start = self.request.start;
        let epochs = self.place(topic).and_then(|place| place.nacks.epoch).zip(self.request.epoch);
        if epochs.is_some_and(|(heard, named)| heard < named)
            && let Some(unacked) = self.unacked_from(topic).filter(|&it| it < asked)
        {
            return Some(unacked);
        }
        // A client whose seek has failed may have forgotten its start, and "the latest" is all that it then says.
        let is_uninformed = |place: &&Place| {
            start == StartAt::Latest
                || place.asked.is_none_or(|earlier| earlier == start)
                || self.names_what_precedes(place, topic, asked)
        };
        let place = self.place(topic).filter(is_uninformed)?;
        let offset = match self.is_forgetful {
            true if self.surely_owns(place) => place.floor,
            true if self.client_quirks.repeats_first_subscribe => place.floor.min(asked),
            true => place.floor.min(asked.max(place.origin)),
            false if self.has_sought(topic) => place.floor,
            false => place.origin,
        };
        let chain = topic.chain;
        Some(offset.clamp(chain.start_for(self.request.reads_compacted), chain.stored_end()))
    }

    /// Its place, if it goes on from where that began. A namesake that asks for another start must not have its gaps.
    pub fn continued<'t>(&self, topic: Known<'t>) -> Option<&'t Place> {
        self.place(topic).filter(|place| {
            let is_own = self.surely_owns(place) || place.request_id > REQUESTS_BETWEEN_MAX;
            let named = self.named().map_or(0, |id| topic.chain.offset_for(self.reads_compacted(), id));
            // Java names the id before its queue, which may be no entry's, and at its next return the last that it took.
            let names_taken = !place.was_closed && self.named().is_some_and(|id| id.entry >= 0);
            self.asks_for_latest()
                || (is_own && (names_taken || self.resumption(topic, named).unwrap_or(named) >= place.origin))
        })
    }

    /// Whether it begins at the topic's present end.
    pub fn starts_at_end(&self, topic: Known) -> bool {
        self.asks_for_latest() && self.resumption(topic, topic.chain.readable_end()).is_none()
    }

    fn asks_for_latest(&self) -> bool {
        matches!(self.request.start, StartAt::Latest | StartAt::Id(MessageId::LATEST))
            && self.request.rollback_seconds == 0
    }

    pub fn reads_compacted(&self) -> bool {
        self.request.reads_compacted
    }

    /// `start`, unless that lies among entries which it has acked and retention has taken. A table may still have the one that
    /// it names, but it has no need of that table.
    pub fn past_deleted(&self, topic: Known, start: Offset) -> Offset {
        let names_last_acked =
            |place: &Place| self.named().is_some_and(|id| id.entry >= 0) && start + 1 == place.floor;
        let is_own = |place: &&Place| {
            self.surely_owns(place) || place.request_id > REQUESTS_BETWEEN_MAX || names_last_acked(place)
        };
        self.place(topic)
            .filter(is_own)
            .map_or(start, |place| start.max(place.floor.min(topic.chain.start())))
    }

    /// Whether it is returning, and has taken no message since its start or its last seek.
    pub fn may_have_just_sought(&self, topic: Known) -> bool {
        self.place(topic).is_some_and(|place| match place.reason {
            StartReason::Sought => true,
            StartReason::Chosen => place.asked == Some(self.request.start),
            StartReason::Taken => false,
        })
    }

    fn is_at_its_seek(&self, topic: Known, start: Offset) -> bool {
        self.place(topic)
            .is_some_and(|it| (it.reason == StartReason::Sought || it.is_at_its_seek) && it.origin == start)
    }

    /// The first entry for which an ack may be from before its last seek, if its subscription is made anew at `start`.
    /// Go's client can send such acks after it has attached again, even twice.
    pub fn doubts_acks_from(&self, topic: Known, start: Offset) -> Option<Offset> {
        if self.client_quirks.misplaces_readers && self.is_at_its_seek(topic, start) {
            return Some(start);
        }
        // It may have sought at another owner. If not, only an ack can show that it has taken the entry at its start.
        (self.opens_slowly(topic) && self.may_have_just_sought(topic)).then_some(start + 1)
    }

    /// The first entry that it may not have finished, if it is returning.
    pub fn unfinished_from(&self, topic: Known, asked: Offset) -> Option<Offset> {
        match self.is_forgetful {
            true => self.resumption(topic, asked),
            false => self.place(topic).map(|place| place.floor.max(asked)),
        }
    }

    /// Gives it its place, and the workarounds that it needs. Returns whether its attach must wait until that is saved.
    pub fn settle(
        &self,
        places: &mut Places,
        chain: &Chain,
        at: Settlement,
        quirks: &mut ConsumerQuirks,
    ) -> bool {
        let topic = Known { places, chain };
        let old = self.place(topic);
        let place = self.new_place(topic, &at, quirks.earlier_answers().was_sent_back);
        self.set_watches(topic, &place, at.serial, quirks);
        // A commit for every attempt could make each take longer than its client waits, while the disks are slow.
        let is_news = old.is_none_or(|old| {
            (old.asked, old.origin, old.reason) != (place.asked, place.origin, place.reason)
                || place.floor < old.floor
                || old.was_refused
        });
        places.insert(self.key, Place { charge: Some(at.charge), ..place }, is_news);
        is_news
    }

    fn new_place(&self, topic: Known, at: &Settlement, is_sent_back: bool) -> Place {
        let (old, start) = (self.place(topic), self.request.start);
        let discards_since = self
            .would_discard(topic, at.now)
            .then(|| old.and_then(|old| old.discards_since).unwrap_or(at.now));
        let is_sent_back = is_sent_back && discards_since.is_none();
        let has_had_nothing = discards_since.is_some() || is_sent_back;
        let unacked = self.unacked_from(topic).filter(|&it| it < at.began_at.min(at.floor));
        // A consumer that keeps returning must not hold the retention for ever.
        let awaited = self.place_of_consumer(topic).and_then(|old| old.nacks.awaited);
        let awaited = unacked.map(|_| awaited.unwrap_or((at.began_at, RECONNECTION)));
        Place {
            asked: discards_since.is_none().then_some(start),
            request_id: self.attach.request_id,
            floor: unacked.unwrap_or(at.floor),
            began_at_id: old.map_or(matches!(start, StartAt::Id(_)), |old| old.began_at_id),
            index: self.request.start_index,
            sought_index: old.filter(|old| old.asked == Some(start)).and_then(|old| old.sought_index),
            is_at_its_seek: self.is_at_its_seek(topic, at.floor) && has_had_nothing,
            own_seek: old.and_then(|old| old.own_seek.clone()),
            subscription: Some(at.subscription),
            client: Some(self.attach.address.client),
            is_drained: has_had_nothing,
            drained_at: old.and_then(|old| old.drained_at.and(self.named())).filter(|_| is_sent_back),
            discards_since,
            nacks: Nacks { awaited, epoch: self.request.epoch },
            view: topic
                .places
                .get(self.key)
                .filter(|_| self.request.reads_compacted)
                .and_then(|old| old.view.clone()),
            ..Place::at(at.floor, self.reason(topic), None)
        }
    }

    fn set_watches(&self, topic: Known, place: &Place, serial: u64, quirks: &mut ConsumerQuirks) {
        let is_ordered =
            matches!(self.request.kind, SubscriptionKind::Exclusive | SubscriptionKind::Failover);
        if is_ordered && self.place_of_consumer(topic).is_some() {
            quirks.note_return();
        }
        let watches = quirks.watch();
        watches.empty_queue = self.has_sought(topic).then(Box::default);
        watches.new_mark = self.needs_mark().then_some(Mark::Reader(serial));
        let Some(id) = self.named() else { return };
        let named = topic.chain.find_for(self.request.reads_compacted, id);
        let taken = named.ok().filter(|_| place.reason == StartReason::Taken);
        watches.taken_start = taken.map(|offset| TakenStart { offset, index: self.request.start_index });
        // A permit that is given back can lead to an eviction, so an old release gets one only if it will be known again.
        let is_known_java = self.client_quirks.hides_its_epoch
            && (self.attach.request_id > REQUESTS_BETWEEN_MAX || self.request.has_random_name);
        let may_discard_start = self.client_quirks.keeps_permit_of_start
            || (is_known_java && place.began_at_id)
            || (self.request.kind == SubscriptionKind::Shared && !self.is_forgetful);
        watches.first_deliveries = if place.discards_since.is_some() {
            // It is sent nothing, and its application needs the time to ask.
            watches.answers.set_sent_back(false);
            Some(FirstDeliveries::AskAgain)
        } else if self.opens_slowly(topic) {
            let wanted = if id == MessageId::LATEST { 0 } else { named.unwrap_or_else(|next| next) };
            Some(FirstDeliveries::one_at_a_time(wanted, named.is_ok()))
        } else {
            named.ok().filter(|_| may_discard_start).map(FirstDeliveries::at)
        };
    }
}
