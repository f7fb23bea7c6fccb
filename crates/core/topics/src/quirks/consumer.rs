//! The hooks by which a consumer reaches its workarounds.
//!
//! Most workarounds watch a consumer only for a while: after its attach, a seek or a reconnection. What they keep meanwhile
//! is in one box, which goes when the last of them has finished. So a consumer whose client has every fault that is known
//! still costs an ordinary delivery, ack or grant one test, [`ConsumerQuirks::is_watched`].

use ledger::Time;
use siphasher::sip::SipHasher13;

use super::batches;
use super::chunk_ids::ChunkHandling;
use super::client::Client;
use super::doubled_permit;
use super::empty_queue::{CountCheck, EmptyQueue, PADDED_QUEUE_MAX};
use super::first_deliveries::{FirstDeliveries, Progress, Taken, TakenStart};
use super::hidden_epoch::EpochDoubt;
use super::kept_start;
use super::left_behind::Appetite;
use super::second_attach::{Answers, EarlierAnswers};
use super::sibling_seeks::{LateSeek, STAY_AFTER_SEEKS, Siblings};
use super::size_limit;
use super::slow_sorting::sorts_apart;
use super::turn::Turn;
use crate::api::{
    Ack, Attach, Attachment, BatchIndex, ClientId, ConsumerOptions, Habits, Mark, MessageId, PingNumber,
    Refusal, StartAt, SubscriptionKind,
};
use crate::cursor::Cursor;
use crate::entries::{CachedEntry, Offset};
use crate::stored::{Host, ReaderKey};

/// One consumer's workarounds.
#[derive(Debug)]
pub struct ConsumerQuirks {
    pub(super) habits: Habits,
    host: Host,
    siblings: Siblings,
    place: Option<PlaceHolder>,
    appetite: Appetite,
    /// Whether it has granted permits since its attach was answered, which shows that it has heard the answer.
    has_begun: bool,
    /// The most permits that have counted in one grant. A consumer without a queue grants one at a time.
    largest_grant: u32,
    /// Whether it has granted so many that its queue could not be kept empty.
    has_long_queue: bool,
    /// Whether it has asked for any entry again.
    has_given_back: bool,
    /// Whether it has been watched for a second attach.
    may_attach_unasked: bool,
    watches: Option<Box<Watches>>,
}

/// A consumer whose place is saved, because it is a reader, or its client keeps the id of a seek.
#[derive(Clone, Copy, Debug)]
struct PlaceHolder {
    key: ReaderKey,
    /// Whether it is a reader that will not say how far it has come when it attaches again.
    is_forgetful: bool,
    /// Whether it is an Exclusive or Failover consumer that is not durable, and has been attached before.
    has_returned: bool,
}

impl PlaceHolder {
    fn of(attach: &Attach, request: &ConsumerOptions, client: &Client) -> Option<Self> {
        let may_have_place = !request.durable || client.habits.keeps_start_after_seek;
        if !may_have_place || !attach.topic.is_persistent() {
            return None;
        }
        let (Attachment::Producer(id) | Attachment::Consumer(id)) = attach.address.attachment;
        let names = (client.subject.as_str(), &request.subscription, &request.name, id);
        let mut names = postcard::to_stdvec(&names).expect("writing to memory cannot fail");
        if !request.durable && client.habits.takes_a_name {
            let serial = if let Some(Mark::Reader(first)) = request.mark { first } else { client.serial };
            names.extend(serial.to_le_bytes());
        }
        let names_ids = matches!(request.start, StartAt::Id(_)) && !client.habits.repeats_first_subscribe;
        let key = ReaderKey(SipHasher13::new().hash(&names));
        Some(Self { key, is_forgetful: !request.durable && !names_ids, has_returned: false })
    }
}

/// The workarounds that are at work.
#[derive(Debug, Default)]
pub(super) struct Watches {
    epoch_doubt: Option<EpochDoubt>,
    pub(super) answers: Answers,
    late_seek: Option<LateSeek>,
    /// The id to which it has last sought, if it is durable and its client discards what is before that.
    start: Option<MessageId>,
    pub(super) empty_queue: Option<Box<EmptyQueue>>,
    pub(super) first_deliveries: Option<FirstDeliveries>,
    pub(super) taken_start: Option<TakenStart>,
    /// The mark that the answer to its attach is to give it.
    pub(super) new_mark: Option<Mark>,
    pause: Option<Pause>,
    departure: Option<Departure>,
}

/// It is sent nothing until its client has answered a ping.
#[derive(Clone, Copy, Debug)]
struct Pause {
    ping: PingNumber,
    /// Whether that is for its first permit, which it may grant again.
    is_permit_in_doubt: bool,
}

/// When a consumer is evicted. Its subscription sends nothing meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// When its subscription's quiet ends.
    AfterQuiet,
    /// The same, but only because it may have dropped this entry. An ack of that spares it.
    UnlessAcked(Offset),
    /// At this time. It has sought, and stays to show that its other seeks have ended.
    AfterSeeks(Time),
}

/// What is to become of a grant of permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grant {
    Count,
    /// It counts, but nothing may be sent until a ping shows that it does not come again.
    CountAndPause,
    /// They would count twice, or bring messages that the client drops while it keeps the later ones.
    Ignore,
    /// It repeats the last, which may end a hold.
    Repeat,
    /// It shows that the consumer's seeks have ended, so that it may be evicted.
    EndOfSeeks,
    /// Only a new attach tells how many the client means.
    Evict,
}

/// A grant that has counted.
#[derive(Clone, Copy, Debug)]
pub struct Counted {
    /// The permits that are not for padding.
    pub permits: u32,
    /// How much more padding must be sent, if its queue is kept empty.
    pub padding: Option<u32>,
    /// Whether it may now take an entry that it could not before, whatever its permits.
    pub may_be_ready: bool,
    /// Whether Failover had passed it over for want of appetite.
    pub was_passed_over: bool,
    /// Whether it has shown that it knows its start from its mark, so that its place can go.
    pub has_heard_its_mark: bool,
}

/// How a consumer's attach is answered.
#[derive(Clone, Copy, Debug, Default)]
pub struct Welcome {
    /// An eviction goes before the answer.
    pub is_sent_back: bool,
    pub mark: Option<Mark>,
    /// It is evicted after a quiet, so that it names its start again.
    pub must_ask_again: bool,
}

impl Watches {
    fn are_over(&self) -> bool {
        let Self {
            epoch_doubt,
            answers,
            late_seek,
            start,
            empty_queue,
            first_deliveries,
            taken_start,
            new_mark,
            pause,
            departure,
        } = self;
        matches!((epoch_doubt, late_seek, start, empty_queue), (None, None, None, None))
            && matches!(
                (first_deliveries, taken_start, new_mark, pause, departure),
                (None, None, None, None, None)
            )
            && answers.are_settled()
    }
}

/// Attaching.
impl ConsumerQuirks {
    pub fn new(attach: &Attach, request: &ConsumerOptions, client: &Client) -> Self {
        Self {
            habits: client.habits,
            host: client.host,
            siblings: Siblings::of(request),
            place: PlaceHolder::of(attach, request, client),
            appetite: Appetite::Awaited(None),
            has_begun: false,
            largest_grant: 0,
            has_long_queue: false,
            has_given_back: false,
            may_attach_unasked: false,
            watches: None,
        }
    }

    /// Whether any workaround is at work. If not, no hook of a delivery or an ack does anything.
    #[inline]
    pub fn is_watched(&self) -> bool {
        self.watches.is_some()
    }

    pub(super) fn watch(&mut self) -> &mut Watches {
        self.watches.get_or_insert_default()
    }

    /// Ends the watching, if every workaround has finished. Call it only once its attach has been answered.
    pub fn tidy(&mut self) {
        self.watches.take_if(|watches| watches.are_over());
    }

    /// What it leaves to the attachment that replaces it.
    pub fn earlier_answers(&self) -> EarlierAnswers {
        self.watches.as_ref().map_or_else(|| Answers::default().bequeath(), |it| it.answers.bequeath())
    }

    /// It is admitted, after the attachment that left `earlier`.
    pub fn on_admission(&mut self, request: &ConsumerOptions, earlier: Option<EarlierAnswers>) {
        if let Some(earlier) = earlier.filter(|earlier| earlier.unheeded > 0) {
            self.watch().answers.inherit(earlier);
        }
        let has_place = request.durable || self.place.is_some();
        if request.kind != SubscriptionKind::Shared && has_place && self.habits.heeds_early_eviction {
            // A new consumer could hang if it were evicted so early, and only a mark tells it from one that returns.
            let watches = self.watch();
            watches.new_mark = request.mark.is_none().then_some(Mark::Plain);
            watches
                .answers
                .set_sent_back(request.mark.is_some() && !earlier.is_some_and(|it| it.was_sent_back));
        }
    }

    pub(super) fn note_return(&mut self) {
        self.place = self.place.map(|place| PlaceHolder { has_returned: true, ..place });
    }

    /// It is durable, and has sought to `start`. So it is marked with that, and its queue is kept empty.
    pub fn keep_start(&mut self, start: MessageId, request: &ConsumerOptions) {
        let (watches, mark) = (self.watch(), Mark::Sought(start));
        watches.new_mark = (request.mark != Some(mark)).then_some(mark);
        watches.start = Some(start);
        watches.empty_queue = Some(Box::default());
    }

    /// It may be returning, to a topic that ends at `end`.
    pub(super) fn doubt_epoch(&mut self, end: Offset) {
        if self.habits.hides_its_epoch {
            self.watch().epoch_doubt = Some(EpochDoubt::new(end));
        }
    }

    /// It is durable, and its subscription has sought.
    pub(super) fn watch_for_late_seek(&mut self) {
        if self.habits.grants_after_its_seek {
            self.watch().late_seek = Some(LateSeek::default());
        }
    }

    /// Its attach is being answered.
    pub fn on_welcome(&mut self, kind: SubscriptionKind, may_be_returning: bool, now: Time) -> Welcome {
        if self.habits.attaches_twice {
            self.watch().answers.on_answer();
            if kind != SubscriptionKind::Shared {
                self.watch().answers.watch(may_be_returning, now);
                self.may_attach_unasked = true;
            }
        }
        self.watches.as_mut().map_or_else(Welcome::default, |watches| Welcome {
            is_sent_back: watches.answers.is_sent_back(),
            mark: watches.new_mark.take(),
            must_ask_again: matches!(watches.first_deliveries, Some(FirstDeliveries::AskAgain)),
        })
    }
}

/// Permits.
impl ConsumerQuirks {
    /// Whether a grant is like an earlier one, and no workaround is at work, so that the hooks below can be left out.
    #[inline]
    pub fn is_routine_grant(&self, permits: u32) -> bool {
        !self.is_watched() && self.has_begun && permits <= self.largest_grant
    }

    /// The entry that its client may have dropped, if this grant shows that its seek of several topics has only now ended.
    /// Its subscription `is_at_its_seek` unless it has unacked entries that it has sent since.
    pub fn shows_late_seek(&mut self, permits: u32, is_at_its_seek: bool) -> Option<Offset> {
        let watches = self.watches.as_mut()?;
        let dropped = watches.late_seek.as_mut()?.on_grant(permits, is_at_its_seek && !self.has_begun);
        dropped.filter(|_| watches.departure.is_none())
    }

    pub fn judge_grant(&mut self, permits: u32, is_welcomed: bool, now: Time) -> Grant {
        if let Some(Departure::AfterSeeks(time)) = self.departure() {
            self.watch().departure = Some(Departure::AfterSeeks(time.min(now + STAY_AFTER_SEEKS)));
            return Grant::EndOfSeeks;
        }
        self.has_long_queue |= permits > PADDED_QUEUE_MAX;
        if let Some(watches) = &mut self.watches {
            watches.answers.on_grant();
        }
        if (!is_welcomed && self.habits.starts_afresh_when_attached) || self.earlier_answers().was_sent_back {
            return Grant::Ignore;
        }
        if let Some(watches) = &mut self.watches {
            let is_repeat = watches.answers.is_repeat(permits, self.has_begun, now);
            self.may_attach_unasked |= watches.answers.is_watched();
            if is_repeat {
                return Grant::Repeat;
            } else if watches.pause.is_some_and(|pause| pause.is_permit_in_doubt) {
                return Grant::Evict;
            }
        }
        let may_come_again = !self.has_begun && doubled_permit::may_be_doubled(self.habits, permits);
        if may_come_again { Grant::CountAndPause } else { Grant::Count }
    }

    /// Takes a grant that counts.
    pub fn count_grant(&mut self, permits: u32, is_welcomed: bool) -> Counted {
        let was_passed_over = std::mem::replace(&mut self.appetite, Appetite::Shown) == Appetite::Lacking;
        let has_heard_its_mark = self.start().is_some() && !self.has_begun;
        self.has_begun = is_welcomed;
        self.largest_grant = self.largest_grant.max(permits);
        let mut counted =
            Counted { permits, padding: None, may_be_ready: false, was_passed_over, has_heard_its_mark };
        let Some(watches) = &mut self.watches else { return counted };
        watches.late_seek.take_if(|late_seek| is_welcomed && !late_seek.awaits_second_grant());
        if let Some(queue) = &mut watches.empty_queue {
            counted.may_be_ready = true;
            match queue.on_grant(permits) {
                Some((real, padding)) => (counted.permits, counted.padding) = (real, Some(padding)),
                None => watches.empty_queue = None,
            }
        }
        counted
    }

    /// Whether it has granted no permit for so long that its client has probably forgotten it.
    pub fn lacks_appetite(&self) -> bool {
        self.appetite == Appetite::Lacking
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }
}

/// Deliveries.
impl ConsumerQuirks {
    /// Call it at the start of each round. Returns whether a hold has ended.
    pub fn on_round(&mut self, client: ClientId, turn: &mut impl Turn) -> bool {
        self.watches.as_mut().is_some_and(|watches| watches.answers.review(client, turn))
    }

    pub fn empty_queue(&mut self) -> Option<&mut EmptyQueue> {
        self.watches.as_mut()?.empty_queue.as_deref_mut()
    }

    /// Whether it must be sent no further message. The rest of a chunked one may follow.
    #[inline]
    pub fn holds_messages(&self) -> bool {
        self.watches.as_ref().and_then(|it| it.empty_queue.as_ref()).is_some_and(|queue| queue.is_holding())
    }

    /// Whether it must be sent nothing at all, until its client has said something.
    #[inline]
    pub fn holds_everything(&self) -> bool {
        self.watches.as_ref().is_some_and(|it| it.pause.is_some() || it.answers.is_holding())
    }

    /// Call it before each entry, if it is a reader that is served alone.
    pub fn review_first_deliveries(
        &mut self,
        cursor: &Cursor,
        next: Offset,
        has_permits: bool,
        turn: &mut impl Turn,
    ) -> Progress {
        let Some(watches) = &mut self.watches else { return Progress::Over };
        let Some(first) = &mut watches.first_deliveries else { return Progress::Over };
        let progress = first.review(cursor, next, has_permits, turn);
        watches.first_deliveries.take_if(|_| progress == Progress::Over);
        progress
    }

    /// Whether it would discard this entry, because it has named that as its start.
    #[inline]
    pub fn discards(&self, offset: Offset) -> bool {
        matches!(self.first_deliveries(), Some(FirstDeliveries::MayDiscard { start, .. }) if start == offset)
    }

    /// What its application has had of this entry, if it is the one at which it starts.
    #[inline]
    pub fn taken_of(&self, offset: Offset, entry: &CachedEntry) -> Option<Taken> {
        let start = self.watches.as_ref()?.taken_start.filter(|start| start.offset == offset)?;
        Some(start.part_of(entry, &self.habits))
    }

    /// Whether its connection would not take this entry.
    #[inline]
    pub fn is_too_large(&self, entry: &CachedEntry) -> bool {
        size_limit::is_too_large(&self.habits, entry)
    }

    /// An entry is about to be sent. Returns how much padding must go before it, if its queue is kept empty. Only a shared
    /// subscription knows whether the entry `was_nacked`.
    pub fn on_send(
        &mut self,
        offset: Offset,
        entry: &CachedEntry,
        was_nacked: Option<bool>,
        cursor: &Cursor,
        now: Time,
    ) -> Option<u32> {
        let watches = self.watches.as_mut()?;
        watches.first_deliveries.take_if(|first| first.is_ended_by_send(offset, entry, cursor, now));
        if let Some(late_seek) = &mut watches.late_seek {
            late_seek.on_send(offset);
        }
        Some(watches.empty_queue.as_mut()?.on_send(offset, entry, was_nacked))
    }

    /// The permits that an entry of so many `messages` costs, of which some are `unacked`, and the size that it must name.
    #[inline]
    pub fn batch_terms(&self, messages: u32, unacked: u32) -> (u32, Option<u32>) {
        (batches::permits_for(&self.habits, messages, unacked), batches::size_to_name(&self.habits, messages))
    }

    /// Whether its client may discard this entry for its size. It says so before it answers a ping.
    #[inline]
    pub fn may_discard_for_size(&self, entry: &CachedEntry) -> bool {
        size_limit::may_be_discarded(&self.habits, entry)
    }

    pub fn chunk_handling(&self) -> ChunkHandling {
        ChunkHandling::of(&self.habits)
    }

    /// Stops its deliveries until its client has answered this ping.
    pub fn pause(&mut self, ping: PingNumber, is_for_first_permit: bool) {
        let pause = &mut self.watch().pause;
        let is_permit_in_doubt = is_for_first_permit || pause.is_some_and(|it| it.is_permit_in_doubt);
        *pause = Some(Pause { ping, is_permit_in_doubt });
    }

    pub fn on_pong(&mut self, is_answered: impl FnOnce(PingNumber) -> bool) {
        if let Some(watches) = &mut self.watches {
            watches.pause.take_if(|pause| is_answered(pause.ping));
        }
    }

    /// Some clients drop their whole connection if they are told that a topic has ended.
    pub fn may_hear_of_the_end(&self) -> bool {
        !self.habits.trips_over_the_end
    }

    fn first_deliveries(&self) -> Option<FirstDeliveries> {
        self.watches.as_ref()?.first_deliveries
    }
}

/// Acks and nacks.
impl ConsumerQuirks {
    #[inline]
    pub fn index_meant(&self, ack: &Ack) -> Option<BatchIndex> {
        batches::index_meant(&self.habits, ack)
    }

    /// Whether this acks a sound message, which its client has discarded for a limit that another broker has told it.
    #[inline]
    pub fn is_wrongly_discarded(&self, ack: &Ack) -> bool {
        ack.is_too_large && self.habits.shares_size_max
    }

    /// It has acked this entry, and is served alone.
    #[inline]
    pub fn on_ack(&mut self, offset: Offset) {
        if let Some(watches) = &mut self.watches {
            watches.epoch_doubt.take_if(|doubt| doubt.is_ended_by_ack(offset));
        }
    }

    /// Whether it is a reader that has been sent an entry too many. If it is evicted, it says which it has had last.
    pub fn is_overfilled(&self, cursor: &Cursor) -> bool {
        self.first_deliveries().is_some_and(|first| first.is_overfilled(cursor))
    }

    /// Whether each of its acks must be saved at once, because it has no other way to tell the next owner of them. One that
    /// has taken only the entry at its start will name that start again.
    pub fn needs_acks_saved(&self) -> bool {
        self.place.is_some_and(|place| place.is_forgetful || place.has_returned)
            || self.has_empty_queue()
            || matches!(self.first_deliveries(), Some(FirstDeliveries::OneAtATime { .. }))
    }

    /// A request for redelivery has arrived.
    pub fn on_nack(&mut self) {
        self.has_given_back = true;
    }

    /// That request is being carried out, for these entries or for all. Returns whether they are put off.
    pub fn puts_off_redelivery(&mut self, offsets: Option<&[Offset]>) -> bool {
        let Some(watches) = &mut self.watches else { return false };
        if let Some(late_seek) = &mut watches.late_seek {
            late_seek.on_redeliver();
        }
        // A reader gives back only what it cannot decrypt, and will never ack that.
        watches.first_deliveries.take_if(|first| matches!(first, FirstDeliveries::OneAtATime { .. }));
        watches.empty_queue.as_mut().is_some_and(|queue| queue.on_redeliver(offsets))
    }

    /// Entries are taken back from it, at the epoch that it has named.
    pub fn on_redelivery(&mut self) {
        if let Some(watches) = &mut self.watches {
            watches.epoch_doubt = None;
        }
    }
}

/// Seeks.
impl ConsumerQuirks {
    /// Whether its client may seek on other topics at once, and drop what this one brings until all have answered.
    pub fn seeks_with_siblings(&self) -> bool {
        self.siblings != Siblings::None && self.habits.drops_during_its_seek
    }

    /// Whether it is a part of a reader that grants permits when all its seeks have ended.
    pub fn tells_of_its_seeks(&self) -> bool {
        self.siblings == Siblings::Certain && self.habits.grants_after_its_seek
    }

    /// Whether its client keeps the id of a seek as its start.
    pub fn keeps_start(&self) -> bool {
        self.habits.keeps_start_after_seek
    }

    /// That start, if it is durable.
    pub fn start(&self) -> Option<MessageId> {
        self.watches.as_ref()?.start
    }

    pub fn has_empty_queue(&self) -> bool {
        self.watches.as_ref().is_some_and(|watches| watches.empty_queue.is_some())
    }

    /// Refuses a seek to an id, if its queue could not be kept empty afterwards. A reader's need not be.
    pub fn check_seek_to_id(&self, is_durable: bool) -> Result<(), Refusal> {
        let must_be_kept_empty = self.keeps_start() && (is_durable || self.is_forgetful());
        if must_be_kept_empty && self.has_long_queue { Err(kept_start::queue_too_long()) } else { Ok(()) }
    }
}

/// Leaving, and coming back.
impl ConsumerQuirks {
    /// Where its place is saved.
    pub fn place(&self) -> Option<ReaderKey> {
        self.place.map(|place| place.key)
    }

    /// Whether it is a reader that will not say how far it has come when it attaches again.
    pub fn is_forgetful(&self) -> bool {
        self.place.is_some_and(|place| place.is_forgetful)
    }

    /// Whether its client also closes it in order to attach it again, so that a close must not cost it its place.
    pub fn closes_to_reconnect(&self) -> bool {
        self.habits.repeats_first_subscribe
    }

    /// Whether it keeps all that it was sent when it is evicted.
    pub fn keeps_its_queue(&self) -> bool {
        self.habits.keeps_its_queue
    }

    /// Whether it would then be sent that queue a second time, unless the next owner hears of it.
    pub fn would_repeat_its_queue(&self) -> bool {
        self.is_forgetful() && self.keeps_its_queue() && !self.has_given_back
    }

    /// Whether its client could lose its order, if it were sent away just after a delivery.
    pub fn needs_quiet(&self) -> bool {
        sorts_apart(self.habits)
    }

    /// Its host, if so.
    pub fn host_that_sorts(&self) -> Option<Host> {
        self.needs_quiet().then_some(self.host)
    }

    /// Whether it must look its topic up after an eviction, because that is the only warning of a second attach.
    pub fn must_look_up(&self) -> bool {
        self.may_attach_unasked
    }

    /// Whether its client would discard an entry, or wait for ever, if it had to attach again now.
    pub fn is_fragile(&self, has_permits: bool, unacked: u64) -> bool {
        let would_wait = self.habits.forgets_its_only_permit && self.largest_grant <= 1 && has_permits;
        let would_discard = self.start().is_some() && !self.has_empty_queue() && unacked > 1;
        would_wait || would_discard || matches!(self.departure(), Some(Departure::AfterSeeks(_)))
    }

    pub fn departure(&self) -> Option<Departure> {
        self.watches.as_ref()?.departure
    }

    /// A consumer that stays for its seeks keeps its own time.
    pub fn depart(&mut self, departure: Departure) {
        let watches = self.watch();
        match (watches.departure, departure) {
            (_, Departure::AfterSeeks(_)) => watches.first_deliveries = None,
            (Some(Departure::AfterSeeks(_)), _) => return,
            _ => {}
        }
        watches.departure = Some(departure);
    }

    /// Clients gather acks, so one can arrive after a grant that the application caused later.
    pub fn spare_if_acked(&mut self, cursor: &Cursor) {
        if let Some(watches) = &mut self.watches {
            watches
                .departure
                .take_if(|it| matches!(*it, Departure::UnlessAcked(offset) if cursor.is_acked(offset)));
        }
    }
}

/// Housekeeping.
impl ConsumerQuirks {
    /// Whether it is served alone, and has been silent for so long that it must be asked for its epoch.
    pub fn seems_deaf(&mut self, holds_entries: bool, has_permits: bool, now: Time) -> bool {
        let doubt = self.watches.as_mut().and_then(|watches| watches.epoch_doubt.as_mut());
        doubt.is_some_and(|doubt| doubt.is_confirmed(holds_entries, has_permits, now))
    }

    pub fn check_count(&mut self, cursor: &Cursor) -> CountCheck {
        self.empty_queue().map_or(CountCheck::Sound, |queue| queue.check_count(cursor))
    }

    /// Returns whether it has just come to [lack appetite](Self::lacks_appetite).
    pub fn loses_appetite(&mut self, now: Time) -> bool {
        self.appetite.wanes(now)
    }
}
