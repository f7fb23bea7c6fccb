//! Keeping a reader's place through any reconnection.
//!
//! A reader that asks for the same start as the last time has learnt nothing since, so it goes on from its saved
//! place. But no client says that it is returning, and an application that restarts may use its old names. A
//! stranger that is put back would get messages that it did not ask for, and one that is put forward would miss some.
//! So the second takes better evidence than the first. Only Go's client can be made to say it, by a mark in its name.

use std::time::Duration;

use ledger::log::Log;
use ledger::{LedgerId, Now, Time};
use probe::Bug;

use crate::api::{
    Ack, Attach, ConsumerOptions, EntryPart, Events, Habits, Handle, Mark, MessageId, Refusal, RefusalKind,
    StartAt, SubscriptionKind,
};
use crate::entries::Offset;
use crate::settings::RECONNECTION;
use crate::shard::Shard;
use crate::shared::{Context, Demand, Identity, Shared, SubscriptionKey};
use crate::stored::{ReaderKey, StartReason};
use crate::subscription::{Consumer, Opening};
use crate::topic::{Nacks, PLACE_BYTES, Place, Topic};

/// A client's request ids rise by less than this between two attaches. Java's begin at a random number.
const REQUESTS_BETWEEN_MAX: u64 = 1 << 48;
/// How long a reader that would discard its messages is given to name an earlier start.
const START_PATIENCE: Duration = Duration::from_secs(30);
/// The same, if it would discard only the entry that it names, and that only unless it is inclusive.
const INCLUSIVE_PATIENCE: Duration = Duration::from_secs(2);

/// A reader that asks to attach.
pub struct Arrival<'a> {
    attach: &'a Attach,
    request: &'a ConsumerOptions,
    habits: Habits,
    key: ReaderKey,
    /// Whether its client will never name a message that it has read.
    is_forgetful: bool,
}

impl<'a> Arrival<'a> {
    /// `None` unless it is a reader, of a topic that has a past.
    pub fn of(attach: &'a Attach, request: &'a ConsumerOptions, shared: &Shared) -> Option<Self> {
        let Identity { place, is_forgetful, .. } = Identity::of(attach, request, &shared.connections);
        let habits = shared.connections.habits(attach.address.client);
        Some(Self { attach, request, habits, key: place.filter(|_| !request.durable)?, is_forgetful })
    }

    /// Its place, unless that is more likely another reader's.
    fn place<'t>(&self, topic: &'t Topic) -> Option<&'t Place> {
        topic.places.get(self.key).filter(|place| {
            let requests = self.attach.request_id.wrapping_sub(place.request_id);
            match self.habits.repeats_first_subscribe {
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

    /// Keeps its place for as long as it goes on asking.
    pub fn renew(&self, shard: &mut Shard, ledger: LedgerId, now: Now) {
        let topic = &mut shard.table[ledger];
        if self.place(topic).is_some() && topic.places.renew(self.key) {
            shard.writer.touch(ledger, now);
        }
    }

    /// Refuses a reader that would need one more place than its namespace has room for.
    pub fn check_room(&self, topic: &Topic, shared: &mut Shared) -> Result<(), Refusal> {
        let demand = if topic.places.get(self.key).is_some() { Demand::Owed } else { Demand::New };
        shared.budgets.admit_place(topic.name.namespace(), PLACE_BYTES, demand)
    }

    /// Whether it would have a mark, if it had been attached before.
    fn needs_mark(&self) -> bool {
        self.habits.takes_a_name && self.request.mark.is_none()
    }

    /// Whether it may take over a subscription that was kept for the reader that sought. A client that repeats its
    /// first subscribe may come back from a seek under a new id.
    pub fn may_be_awaited(&self, topic: &Topic) -> bool {
        self.habits.repeats_first_subscribe || self.place(topic).is_some()
    }

    /// Refuses, once, a returning reader that may have dropped an entry and not noticed. It then asks rightly, unless a
    /// connection that it has closed fills its queue again. So it is refused for as long as its start rises.
    pub fn check_drained(&self, shard: &mut Shard, ledger: LedgerId, now: Now) -> Result<(), Refusal> {
        let topic = &mut shard.table[ledger];
        let has_risen = |place: &Place| {
            place.drained_at.zip(self.named()).is_some_and(|(a, b)| (a.ledger, a.entry) < (b.ledger, b.entry))
        };
        if self.opens_slowly(topic)
            && self.place(topic).is_some_and(|it| (!it.is_drained || has_risen(it)) && self.surely_owns(it))
            && let Some(place) = topic.places.edit(self.key)
        {
            (place.is_drained, place.drained_at) = (true, self.named());
            // A subscribe that a later one has overtaken says nothing of the queue as it is now.
            place.was_refused = self.attach.request_id > place.request_id;
            shard.writer.touch(ledger, now);
            return Err(RefusalKind::TryAgain.because("say once more where this reader is to go on"));
        }
        Ok(())
    }

    fn named(&self) -> Option<MessageId> {
        if let StartAt::Id(id) = self.request.start { Some(id) } else { None }
    }

    /// Whether it has sought to a time, and would discard the first entries there because it has kept a later start.
    fn would_discard(&self, topic: &Topic, now: Time) -> bool {
        let (StartAt::Id(id), Some(place)) = (self.request.start, self.place(topic)) else { return false };
        let chain = &topic.entries.chain;
        // If it is inclusive, it keeps the entry that it names and need never ask. If not, it has had that entry.
        let doubts_named = place.discards_since.is_none_or(|since| now < since + INCLUSIVE_PATIENCE);
        let kept_from =
            chain.find(id.ledger, id.entry).map_or_else(|next| next, |named| named + u64::from(doubts_named));
        self.habits.keeps_start_after_seek
            && place.asked.is_none()
            && id != MessageId::LATEST
            && place.origin.max(chain.start().offset) < kept_from
    }

    /// Ends a reader that keeps naming such a start. An error is all that can tell its application.
    pub fn check_start(&self, topic: &Topic, now: Time) -> Result<(), Refusal> {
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
            place.was_closed || (self.habits.keeps_its_queue && place.reason != StartReason::Sought);
        (place.client == Some(self.attach.address.client) && !may_have_closed)
            || self.request.has_random_name
            || self.request.mark.is_some()
    }

    fn opens_slowly(&self, topic: &Topic) -> bool {
        self.habits.misplaces_readers
            && !self.is_forgetful
            && self.place(topic).is_none_or(|place| place.began_at_id)
    }

    /// Whether it is a consumer whose client has a start only because it has sought to an id. Unlike a reader, it does
    /// not know what its application has taken. So its queue is kept empty, and it then names that id for good.
    fn has_sought(&self, topic: &Topic) -> bool {
        self.habits.keeps_start_after_seek
            && !self.is_forgetful
            && self.place(topic).is_some_and(|place| !place.began_at_id)
    }

    /// Unless it seeks, a reader changes its start only to a message that its application took. One that opens slowly
    /// must be asked twice for that to hold.
    fn reason(&self, topic: &Topic) -> StartReason {
        // Request ids that are so high began at a random number.
        let is_own = |place: &Place| self.surely_owns(place) || place.request_id > REQUESTS_BETWEEN_MAX;
        // What a consumer discards would hold its key, whichever release of Java's it is.
        let shares_keys = self.request.kind == SubscriptionKind::KeyShared && !self.habits.misplaces_readers;
        let must_know = self.habits.keeps_permit_of_start || shares_keys;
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
    fn is_done_with_start(&self, place: &Place, topic: &Topic) -> bool {
        let is_acked =
            |id: MessageId| topic.entries.chain.find(id.ledger, id.entry).is_ok_and(|it| it < place.floor);
        let has_random_ids = place.request_id > REQUESTS_BETWEEN_MAX;
        self.habits.hides_its_epoch
            && match place.began_at_id {
                true => has_random_ids || self.request.has_random_name,
                false => has_random_ids && self.named().is_some_and(is_acked),
            }
    }

    /// Whether it names the same start again, and has taken or discarded that entry since.
    fn has_acked_start(&self, place: &Place, topic: &Topic) -> bool {
        let StartAt::Id(id) = self.request.start else { return false };
        let named = topic.entries.chain.find(id.ledger, id.entry);
        place.asked == Some(self.request.start)
            && named.is_ok_and(|it| (place.origin..place.floor).contains(&it))
    }

    /// Its place, if it is a returning consumer that names what it has taken as a reader does, and yet may nack that.
    fn place_of_consumer<'t>(&self, topic: &'t Topic) -> Option<&'t Place> {
        self.place(topic).filter(|place| !place.began_at_id && self.habits.hides_its_epoch)
    }

    /// The first entry that such a consumer has taken and is not known to have acked.
    fn unacked_from(&self, topic: &Topic) -> Option<Offset> {
        let place = self.place_of_consumer(topic).filter(|_| !self.is_forgetful)?;
        // Its client never acks the entry that it discards at its start, so a floor that is still there says nothing.
        let chain = &topic.entries.chain;
        let is_at =
            |id: MessageId| [place.origin, chain.offset_from(id.ledger, id.entry)].contains(&place.floor);
        let is_stuck =
            place.reason != StartReason::Taken && matches!(place.asked, Some(StartAt::Id(id)) if is_at(id));
        (!is_stuck).then(|| place.floor.max(chain.start().offset))
    }

    /// Whether it names the entry before the one that a seek to a time has led it to. Its client takes that for its start
    /// when it asks for the last id, but would not discard all of it.
    fn names_what_precedes(&self, place: &Place, topic: &Topic, asked: Offset) -> bool {
        let Some(StartAt::Id(earlier)) = place.asked else { return false };
        let was_put_there = earlier == MessageId::LATEST
            || topic.entries.chain.offset_from(earlier.ledger, earlier.entry) != place.origin;
        self.opens_slowly(topic) && self.request.mark.is_some() && was_put_there && asked + 1 == place.origin
    }

    /// Where it goes on, if that is not simply at the offset that it has `asked` for.
    pub fn resumption(&self, topic: &Topic, asked: Offset) -> Option<Offset> {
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
            true if self.habits.repeats_first_subscribe => place.floor.min(asked),
            true => place.floor.min(asked.max(place.origin)),
            false if self.has_sought(topic) => place.floor,
            false => place.origin,
        };
        let chain = &topic.entries.chain;
        Some(offset.clamp(chain.start().offset, chain.end()))
    }

    /// Whether it is returning, and has taken no message since its start or its last seek.
    pub fn may_have_just_sought(&self, topic: &Topic) -> bool {
        self.place(topic).is_some_and(|place| match place.reason {
            StartReason::Sought => true,
            StartReason::Chosen => place.asked == Some(self.request.start),
            StartReason::Taken => false,
        })
    }

    fn is_at_its_seek(&self, topic: &Topic, start: Offset) -> bool {
        self.place(topic)
            .is_some_and(|it| (it.reason == StartReason::Sought || it.is_at_its_seek) && it.origin == start)
    }

    /// The first entry for which an ack may be from before its last seek, if its subscription is made anew at `start`.
    /// Go's client can send such acks after it has attached again, even twice.
    pub fn doubts_acks_from(&self, topic: &Topic, start: Offset) -> Option<Offset> {
        if self.habits.misplaces_readers && self.is_at_its_seek(topic, start) {
            return Some(start);
        }
        // It may have sought at another owner. If not, only an ack can show that it has taken the entry at its start.
        (self.opens_slowly(topic) && self.may_have_just_sought(topic)).then_some(start + 1)
    }

    /// The first entry that it may not have finished, if it is returning.
    pub fn unfinished_from(&self, topic: &Topic, asked: Offset) -> Option<Offset> {
        match self.is_forgetful {
            true => self.resumption(topic, asked),
            false => self.place(topic).map(|place| place.floor.max(asked)),
        }
    }

    /// Saves its place, now that it has a subscription. Its attach is answered only once that is durable.
    pub fn settle(
        &self,
        shard: &mut Shard,
        key: SubscriptionKey,
        consumer: &mut Consumer,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        let subscription = shard.table.subscription(key).0;
        let (floor, began_at) = (subscription.cursor.floor(), subscription.began_at);
        let topic = &mut shard.table[key.ledger];
        let start = self.request.start;
        let earlier = self.place(topic).and_then(|place| place.discards_since);
        let discards_since = self.would_discard(topic, cx.now.time).then(|| earlier.unwrap_or(cx.now.time));
        let reason = self.reason(topic);
        consumer.place = Some(self.key);
        consumer.is_forgetful = self.is_forgetful;
        consumer.pace = self.has_sought(topic).then(Box::default);
        let serial = cx.shared.connections.serial(self.attach.address.client);
        consumer.new_mark = self.needs_mark().then(|| Mark::Reader(serial).into());
        let began_at_id = self.place(topic).map_or(matches!(start, StartAt::Id(_)), |it| it.began_at_id);
        // A permit that is given back can lead to an eviction, so an old release gets one only if it will be known again.
        let is_known_java = self.habits.hides_its_epoch
            && (self.attach.request_id > REQUESTS_BETWEEN_MAX || self.request.has_random_name);
        if let StartAt::Id(id) = start {
            let named = topic.entries.chain.find(id.ledger, id.entry);
            consumer.taken = named
                .ok()
                .filter(|_| reason == StartReason::Taken)
                .map(|offset| (offset, self.request.start_index));
            if discards_since.is_some() {
                // It is sent nothing, and its application needs the time to ask.
                (consumer.opening, consumer.is_sent_back) = (Some(Opening::AskAgain), false);
            } else if self.opens_slowly(topic) {
                let wanted = if id == MessageId::LATEST { 0 } else { named.unwrap_or_else(|next| next) };
                consumer.opening = Some(Opening::one_at_a_time(wanted, named.is_ok()));
            } else if self.habits.keeps_permit_of_start
                || (is_known_java && began_at_id)
                || (self.request.kind == SubscriptionKind::Shared && !self.is_forgetful)
            {
                consumer.opening = named.ok().map(Opening::at);
            }
        }
        let unacked = self.unacked_from(topic).filter(|&it| it < began_at.min(floor));
        let earlier = self.place_of_consumer(topic).map(|place| place.nacks);
        // A consumer that keeps returning must not hold the retention for ever.
        let awaited = unacked.map(|_| earlier.and_then(|it| it.awaited).unwrap_or((began_at, RECONNECTION)));
        let is_ordered =
            matches!(self.request.kind, SubscriptionKind::Exclusive | SubscriptionKind::Failover);
        consumer.has_returned = is_ordered && earlier.is_some();
        let place = Place {
            asked: discards_since.is_none().then_some(start),
            request_id: self.attach.request_id,
            origin: floor,
            floor: unacked.unwrap_or(floor),
            away: Duration::ZERO,
            was_closed: false,
            began_at_id,
            index: self.request.start_index,
            sought_index: self
                .place(topic)
                .filter(|it| it.asked == Some(start))
                .and_then(|it| it.sought_index),
            is_at_its_seek: self.is_at_its_seek(topic, floor)
                && (discards_since.is_some() || consumer.is_sent_back),
            own_seek: self.place(topic).and_then(|it| it.own_seek.clone()),
            reason,
            subscription: Some(key.id),
            client: Some(self.attach.address.client),
            is_drained: discards_since.is_some() || consumer.is_sent_back,
            was_refused: false,
            drained_at: self
                .place(topic)
                .and_then(|it| it.drained_at.and(self.named()))
                .filter(|_| consumer.is_sent_back),
            discards_since,
            nacks: Nacks { awaited, epoch: self.request.epoch },
            charge: Some(cx.shared.budgets.charge_place(topic.name.namespace(), PLACE_BYTES)),
        };
        // A commit for every attempt could make each take longer than its client waits, while the disks are slow.
        let is_news = |old: &Place| {
            (old.asked, old.origin, old.reason) != (place.asked, place.origin, reason)
                || place.floor < old.floor
                || old.was_refused
        };
        let is_news = self.place(topic).is_none_or(is_news);
        if is_news {
            shard.writer.touch(key.ledger, cx.now);
        }
        topic.places.insert(self.key, place, is_news);
    }
}

/// Changes the places of those of a subscription's consumers that `picks` chooses.
fn edit_places(
    shard: &mut Shard,
    key: SubscriptionKey,
    picks: impl Fn(&Consumer) -> bool,
    cx: &mut Context<impl Log, impl Events>,
    edit: impl Fn(&mut Place, Offset),
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[key.ledger];
    let Some(subscription) = subscriptions.with_id(key.id).filter(|it| !it.durable) else { return };
    for consumer in subscription.consumers.iter().filter(|consumer| picks(consumer)) {
        if let Some(reader) = consumer.place
            && let Some(place) = places.get_mut(reader)
        {
            let before = (place.origin, place.floor);
            edit(place, subscription.cursor.floor());
            if before != (place.origin, place.floor) {
                places.edit(reader);
                shard.writer.touch(key.ledger, cx.now);
            }
        }
    }
}

/// Saves an ack at once, if the reader has no other way to tell the next owner of it.
pub fn note_ack(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    ack: &Ack,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, entries, .. } = &mut shard.table[key.ledger];
    let consumer = subscriptions.with_id(key.id).expect("it has a consumer").consumer(handle);
    if let Some(reader) = consumer.place
        && places.get(reader).is_some_and(|place| place.nacks.awaited.is_some())
    {
        // Its subscription takes no note of an ack for what it had before its return.
        for EntryPart { id, unacked } in ack.entries.iter().flatten() {
            if let Some(id) = entries.chain.meant_by_ack(*id, ack.is_cumulative)
                && let Ok(offset) = entries.chain.find(id.ledger, id.entry)
                && !entries.chain.is_foreign(id.ledger)
                && places
                    .get(reader)
                    .is_some_and(|it| it.floor == offset || (ack.is_cumulative && it.floor < offset))
                && let Some(place) = places.edit(reader)
            {
                place.floor = offset + u64::from(unacked.is_empty());
                shard.writer.touch(key.ledger, cx.now);
            }
        }
    }
    // One that has taken only the entry at its start will name that start again.
    let may_be_at_start = |consumer: &Consumer| matches!(consumer.opening, Some(Opening::OneAtATime { .. }));
    let needs_it =
        |it: &Consumer| it.is_forgetful || it.has_returned || it.pace.is_some() || may_be_at_start(it);
    edit_places(shard, key, |it| it.handle == handle && needs_it(it), cx, Place::follow);
}

/// Puts a reader that is away beyond the entries that it has queued, unless it has sought since.
pub fn note_queued(
    shard: &mut Shard,
    ledger: LedgerId,
    reader: ReaderKey,
    last: MessageId,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { entries, places, .. } = &mut shard.table[ledger];
    if let Ok(offset) = entries.chain.find(last.ledger, last.entry)
        && !entries.chain.is_foreign(last.ledger)
        && let Some(place) = places.edit(reader).filter(|it| it.asked.is_some() && it.subscription.is_none())
    {
        place.floor = place.floor.max(offset + 1);
        shard.writer.touch(ledger, cx.now);
    }
}

/// Goes back to an entry that a consumer gives back, if that was [passed over](note_queued) as it attached. Such a
/// consumer is not durable, and so looks just like a reader until then.
pub fn note_given_back(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    offset: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("it has a consumer");
    let is_served = subscription.active() == Some(handle);
    let consumer = subscription.consumer(handle);
    let place = consumer.place.filter(|_| is_served && consumer.habits.keeps_its_queue);
    if place.and_then(|reader| places.get(reader)).is_some_and(|place| offset < place.origin) {
        subscription.reset(offset);
        note_start(shard, key, cx);
    }
}

/// Has what a consumer had left unacked before its return sent again, since it gives back all that it holds.
pub fn note_all_given_back(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, entries, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("it has a consumer");
    let Consumer { place, epoch, .. } = *subscription.consumer(handle);
    let Some(place) = place.and_then(|reader| places.get_mut(reader)) else { return };
    place.nacks.epoch = epoch;
    if subscription.active() == Some(handle) && place.nacks.awaited.is_some() {
        subscription.begin_earlier(place.floor.max(entries.chain.start().offset));
        edit_places(shard, key, |it| it.handle == handle, cx, Place::start_at);
    }
}

/// Call it before the consumers that `leaves` picks are removed.
pub fn note_departure(
    shard: &mut Shard,
    key: SubscriptionKey,
    leaves: impl Fn(&Consumer) -> bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    edit_places(shard, key, leaves, cx, |place, floor| {
        place.follow(floor);
        place.subscription = None;
    });
}

/// Moves the places of a subscription's readers, which must still be attached, to where its cursor is.
pub fn note_start(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    edit_places(shard, key, |_| true, cx, Place::start_at);
}

/// The places that a subscription's seek moves, each with whether its client names the ids that it knows.
pub fn places_of(shard: &mut Shard, key: SubscriptionKey) -> Vec<(ReaderKey, bool)> {
    let subscription = shard.table.subscription(key).0;
    let names_ids = |it: &Consumer| !it.is_forgetful || it.habits.keeps_start_after_seek;
    let attached = subscription.consumers.iter().filter_map(|it| Some((it.place?, names_ids(it))));
    attached.chain(subscription.absent_seeker.take()).collect()
}

/// Moves a place after a seek. `known` is the id that the reader will name, if it has sought to one.
pub fn note_seek(
    shard: &mut Shard,
    ledger: LedgerId,
    reader: ReaderKey,
    offset: Offset,
    known: Option<(MessageId, Option<u32>)>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (start, now) = (shard.table[ledger].entries.chain.start().offset, cx.now.time);
    let Some(place) = shard.table[ledger].places.edit(reader) else { return };
    let own = known.filter(|&(id, _)| place.may_seek_by_itself(id, start, now));
    // Only the first of a run is noted, so that a reader which keeps seeking onwards is not taken for its client for ever.
    let first = place.own_seek.take().filter(|_| place.asked != Some(StartAt::Id(MessageId::LATEST)));
    place.own_seek = own.map(|(id, _)| first.unwrap_or_else(|| Box::new((id, now))));
    place.asked = known.map(|(id, _)| StartAt::Id(id));
    place.sought_index = known.and_then(|(_, index)| index);
    place.reason = StartReason::Sought;
    place.start_at(offset);
    (place.is_drained, place.drained_at) = (true, None);
    place.discards_since = None;
    shard.writer.touch(ledger, cx.now);
}

/// Forgets the place of a reader that closes itself, unless its client also does that in order to attach again.
pub fn note_close(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.table.subscription(key).0.consumer(handle).habits.repeats_first_subscribe {
        edit_places(shard, key, |it| it.handle == handle, cx, |place, _| place.was_closed = true);
    } else {
        forget(shard, key, handle, cx);
    }
}

/// Forgets the place of a consumer that has no more need of it.
pub fn forget(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(reader) = shard.table.subscription(key).0.consumer(handle).place
        && shard.table[key.ledger].places.get(reader).is_some()
    {
        shard.table[key.ledger].places.forget(reader);
        shard.writer.touch(key.ledger, cx.now);
    }
}

/// Saves how far the attached readers have come, and ages the others.
pub fn review(
    shard: &mut Shard,
    ledger: LedgerId,
    elapsed: Duration,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[ledger];
    if places.len() == 0 {
        return;
    }
    let memory = Duration::from_secs(cx.shared.tuning.producer_memory_seconds);
    places.review(elapsed, memory.max(RECONNECTION), |id| {
        subscriptions.with_id(id).expect("an attached reader has a subscription").cursor.floor()
    });
    if places.has_changes() {
        shard.writer.touch(ledger, cx.now);
    }
}
