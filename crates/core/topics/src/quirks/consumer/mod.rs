//! The hooks by which a consumer reaches its workarounds. Those for its attach are here, and the others beside this file.
//!
//! Most workarounds watch a consumer only for a while: after its attach, a seek or a reconnection. What they keep meanwhile
//! is in one box, which goes when the last of them has finished. So a consumer whose client has every fault that is known
//! still costs an ordinary delivery, ack or grant one test, [`ConsumerQuirks::is_watched`].

mod acks;
mod deliveries;
mod evictions;
mod permits;
mod seeks;

use ledger::Time;
use siphasher::sip::SipHasher13;

pub use self::permits::Grant;
use super::client::Client;
use super::empty_queue::EmptyQueue;
use super::first_deliveries::{FirstDeliveries, TakenStart};
use super::hidden_epoch::EpochDoubt;
use super::left_behind::Appetite;
use super::second_attach::{Answers, EarlierAnswers};
use super::sibling_seeks::{LateSeek, Siblings};
use crate::api::{
    Attach, Attachment, ClientQuirks, ConsumerOptions, Mark, MessageId, PingNumber, StartAt, SubscriptionKind,
};
use crate::entries::Offset;
use crate::stored::{Host, ReaderKey};

/// One consumer's workarounds.
#[derive(Debug)]
pub struct ConsumerQuirks {
    pub(super) client_quirks: ClientQuirks,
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
        let may_have_place = !request.durable || client.client_quirks.keeps_start_after_seek;
        if !may_have_place || client.client_quirks.goes_by_index || !attach.topic.is_persistent() {
            return None;
        }
        let (Attachment::Producer(id) | Attachment::Consumer(id)) = attach.address.attachment;
        let names = (client.subject.as_str(), &request.subscription, &request.name, id);
        let mut names = postcard::to_stdvec(&names).expect("writing to memory cannot fail");
        if !request.durable && client.client_quirks.takes_a_name {
            let serial = if let Some(Mark::Reader(first)) = request.mark { first } else { client.serial };
            names.extend(serial.to_le_bytes());
        }
        let names_ids =
            matches!(request.start, StartAt::Id(_)) && !client.client_quirks.repeats_first_subscribe;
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
            client_quirks: client.client_quirks,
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

    fn first_deliveries(&self) -> Option<FirstDeliveries> {
        self.watches.as_ref()?.first_deliveries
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
        if request.kind != SubscriptionKind::Shared && has_place && self.client_quirks.heeds_early_eviction {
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
        if self.client_quirks.hides_its_epoch {
            self.watch().epoch_doubt = Some(EpochDoubt::new(end));
        }
    }

    /// It is durable, and its subscription has sought.
    pub(super) fn watch_for_late_seek(&mut self) {
        if self.client_quirks.grants_after_its_seek {
            self.watch().late_seek = Some(LateSeek::default());
        }
    }

    /// Its attach is being answered.
    pub fn on_welcome(&mut self, kind: SubscriptionKind, may_be_returning: bool, now: Time) -> Welcome {
        if self.client_quirks.grants_for_each_answer {
            self.watch().answers.on_answer();
        }
        if self.client_quirks.attaches_twice && kind != SubscriptionKind::Shared {
            self.watch().answers.watch(may_be_returning, now);
            self.may_attach_unasked = true;
        }
        self.watches.as_mut().map_or_else(Welcome::default, |watches| Welcome {
            is_sent_back: watches.answers.is_sent_back(),
            mark: watches.new_mark.take(),
            must_ask_again: matches!(watches.first_deliveries, Some(FirstDeliveries::AskAgain)),
        })
    }
}
