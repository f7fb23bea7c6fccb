//! A connection's *link* to one topic: all that it has asked there, until that is answered.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use lane::Lane;
use ledger::{Epoch, Level, ShardId, Time};
use records::TopicName;
use smol_str::SmolStr;
use topics::devices::{
    Answer, Change, Edge, Filter, GuestAsk, History, HomeAsk, Publication, Sender, SessionName, TopicAsk,
};

use super::acks::UnsavedAcks;
use super::ids::{GuestNumber, LinkNumber, Slot};
use crate::letters::{to_home, to_topic};
use crate::memory::free_if_empty;
use crate::names::Namer;
use crate::retry::{PATIENCE_IN_A_QUEUE, Retry};
use crate::stream::{SIGN_OF_LIFE, Stream};

/// Who a connection is, to its home and its topics.
pub struct Identity {
    /// What its home calls it, and where its topics answer it. They differ once it has [moved](super::moves).
    pub edge: Edge,
    pub address: Edge,
    pub session: SessionName,
    pub birth: u64,
    pub epoch: u64,
    pub levels: u8,
    /// The name that its messages bear as their producer's.
    pub author: SmolStr,
    /// Whether its session was to outlast it.
    pub is_kept: bool,
    /// How many messages its device takes at a time.
    pub receive_max: u16,
    /// Its home's history, if that is not the one in which its session began.
    pub doubted_home: Option<History>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It is finding out what an earlier connection has left here, and shutting that one out.
    Resuming,
    /// The session is no guest, and need not be one yet.
    Absent,
    /// The topic whose place it takes is being asked to forget its guest.
    Vacating,
    Joining,
    /// It is this guest, but may have been replaced before that. Its home is being asked.
    Joined(GuestNumber),
    /// It may speak as this guest, and the topic has that place in its session's list.
    Admitted(GuestNumber, Slot),
}

pub struct Link {
    pub topic: TopicName,
    shard: ShardId,
    /// It equals its index, unless it has [taken another's place](super::departures).
    pub number: LinkNumber,
    /// Present until it has that place.
    predecessor: Option<Box<Predecessor>>,
    /// How many uses of its connection's links there had been, with the last of this one.
    pub used_at: u64,
    pub namer: Namer,
    stage: Stage,
    /// The guest that it has last been admitted as.
    pub guest: Option<GuestNumber>,
    joining: Retry,
    /// See [`Self::stand_aside`].
    aside_until: Option<Time>,
    /// When its topic has last said that a question waits its turn.
    pub queued_at: Time,
    /// Whether the token has been found to allow publishing here.
    pub may_publish: bool,
    /// Whether its messages wait for the will of an earlier connection.
    awaits_will: bool,
    /// The messages that are not known to be stored, from the one numbered `settled`. Those before `sent` are on their way.
    queue: VecDeque<Publication>,
    pub settled: u64,
    sent: u64,
    publishing: Retry,
    /// How many packet IDs its topic holds or is about to, with those whose releases are on their way.
    pub held: usize,
    /// The releases that are not known to be saved, and how many of them are on their way.
    releases: Vec<(u16, u64)>,
    releases_sent: usize,
    releasing: Retry,
    pub subscriber: Option<Box<Subscriber>>,
    /// Its home's copy of its filters. Once the topic has answered, those that only one of the two has.
    pub expected: Vec<Filter>,
    /// Whether the session has ever had a filter here.
    pub has_had_filters: bool,
    /// Whether those that are expected wait for the right to consume.
    pub awaits_right: bool,
}

/// The topic whose place a link takes, and the session's guest there.
pub struct Predecessor {
    pub topic: TopicName,
    pub guest: Option<GuestNumber>,
}

/// What a link needs once its guest has had a filter.
#[derive(Default)]
pub struct Subscriber {
    pub filters: Vec<SmolStr>,
    /// How many changes to them have been asked for, and the last if it is unanswered.
    pub changes: u64,
    pub change: Option<Change>,
    /// Whether it is the home that is being told of that change. It hears last of a new filter, and first of a removal.
    pub is_copying: bool,
    pub changing: Retry,
    /// Whether an earlier connection may have been sent some of what this one is.
    pub is_resumed: bool,
    pub run: Option<Run>,
    /// How many runs it has begun.
    runs: u64,
    /// The serial number of the last change that the topic has made for the present guest.
    pub last_made: u64,
    pub acks: UnsavedAcks,
    /// See [`Parcel::Skips`](topics::devices::Parcel::Skips).
    pub skips: u64,
    /// See [`Parcel::Seeks`](topics::devices::Parcel::Seeks).
    pub seeks: u64,
}

impl Subscriber {
    /// What its filters take.
    pub fn bytes(&self) -> usize {
        self.filters.iter().map(|text| size_of_val(text) + text.len()).sum()
    }

    /// Whether its session has had another run than the present one.
    pub fn has_earlier_run(&self) -> bool {
        self.is_resumed || self.run.as_ref().is_some_and(|run| run.is_restart)
    }
}

/// The edge's side of a run of deliveries.
pub struct Run {
    pub number: u64,
    /// Whether it takes the place of one that has failed.
    is_restart: bool,
    /// See [`Parcel::Finished`](topics::devices::Parcel::Finished).
    pub finished_at: Option<u64>,
    /// Until when a packet may wait for that, and whether it may now.
    finishes_by: Time,
    may_finish: bool,
    /// The topic's name for it, once that has answered.
    pub key: Option<u64>,
    /// That of the topic's shard, when the run began.
    epoch: Option<Epoch>,
    /// When it is to ask for the run, or else to show that it is alive.
    speaks_at: Time,
    pub starting: Retry,
    pub stream: Stream<Answer>,
    /// The size of the entries that have left the edge, and that the topic still pays for.
    pub freed: usize,
    pub ahead: Ahead,
}

/// What comes ahead of an offer.
#[derive(Default)]
pub struct Ahead {
    /// The start of a large payload.
    pub slices: Vec<Bytes>,
    /// The tags beyond the offer's own.
    pub tags: Vec<u32>,
}

impl Run {
    /// The topic has been heard.
    pub fn note_life(&mut self, now: Time) {
        self.starting.end();
        self.speaks_at = now + SIGN_OF_LIFE;
    }

    /// The filters have changed, and the last may have gone.
    pub fn note_change(&mut self, now: Time) {
        self.finishes_by = now + FINISHING_MAX;
    }
}

/// A run that has failed is begun again after this long, since the next may fail at once too.
const RESTART_AFTER: Duration = Duration::from_millis(50);
/// No question is repeated less often, so it asks at once when it has its next place.
const ASIDE: Duration = Duration::from_secs(1);
/// A packet waits this long for the last deliveries at level 2 of a topic whose place it needs. The device may never
/// answer those.
const FINISHING_MAX: Duration = Duration::from_secs(10);
/// See [`Link::may_make_room`].
pub const MAKING_ROOM_MAX: Duration = Duration::from_secs(10);

impl Link {
    pub fn new(topic: TopicName, (number, levels): (LinkNumber, u8), stage: Stage, lane: &Lane) -> Self {
        Self {
            shard: lane.shard_of(&topic),
            number,
            predecessor: None,
            used_at: 0,
            namer: Namer::new(&topic, levels),
            topic,
            stage,
            guest: None,
            joining: Retry::default(),
            aside_until: None,
            queued_at: Time::default(),
            may_publish: false,
            awaits_will: false,
            queue: VecDeque::new(),
            settled: 0,
            sent: 0,
            publishing: Retry::default(),
            held: 0,
            releases: Vec::new(),
            releases_sent: 0,
            releasing: Retry::default(),
            subscriber: None,
            expected: Vec::new(),
            has_had_filters: false,
            awaits_right: false,
        }
    }

    /// Has a new link take the place of another.
    pub fn succeed(&mut self, predecessor: Predecessor) {
        self.predecessor = Some(Box::new(predecessor));
        (self.settled, self.sent) = (self.number.0, self.number.0);
        // The device may still hold packet IDs of that place.
        self.has_had_filters = true;
    }

    /// The topic whose place it has yet to get.
    pub fn predecessor(&self) -> Option<&TopicName> {
        self.predecessor.as_ref().map(|predecessor| &predecessor.topic)
    }

    /// No message and no change of its has a higher number.
    pub fn highest_count(&self) -> u64 {
        let changes = self.subscriber.as_ref().map_or(0, |subscriber| subscriber.changes);
        (self.settled + self.queue.len() as u64).max(changes).max(self.number.0)
    }

    /// What it needs for its filters, which is made at the first.
    pub fn as_subscriber(&mut self) -> &mut Subscriber {
        self.subscriber
            .get_or_insert_with(|| Box::new(Subscriber { changes: self.number.0, ..Subscriber::default() }))
    }

    /// Whether the session has no filter here, and wants none.
    fn is_unsubscribed(&self) -> bool {
        self.expected.is_empty()
            && self.subscriber.as_ref().is_none_or(|own| own.filters.is_empty() && own.change.is_none())
    }

    /// Whether the session wants nothing of the topic but the end of its deliveries.
    pub fn wants_nothing(&self) -> bool {
        self.is_unsubscribed() && self.queue.is_empty() && self.held == 0
    }

    /// Whether nothing would be lost with it. Only this says that its place is free.
    pub fn is_left(&self) -> bool {
        self.wants_nothing()
            && self.is_settled()
            && self.predecessor.is_none()
            && self.current_run().is_none()
            && !self.lacks_run()
    }

    /// Whether that needs only its topic's answers, and the end of the deliveries that are under way.
    pub fn will_be_left(&self) -> bool {
        let is_finishing = self.current_run().map_or(!self.lacks_run(), |run| run.may_finish);
        let is_asking = !(self.is_settled() && self.queue.is_empty() && self.releases.is_empty());
        let is_abandoned = self.is_unsubscribed() && self.held == self.releases.len();
        is_abandoned && is_finishing && (is_asking || self.current_run().is_some())
    }

    /// Whether its run has shown that nothing is under way, and nothing can follow.
    pub fn has_finished_run(&self) -> bool {
        let Some(Subscriber { run: Some(run), last_made, .. }) = self.subscriber.as_deref() else {
            return false;
        };
        run.finished_at >= Some(*last_made) && self.is_unsubscribed()
    }

    /// Ends its run without beginning another.
    pub fn end_run(&mut self) {
        if let Some(subscriber) = &mut self.subscriber {
            (subscriber.run, subscriber.is_resumed) = (None, false);
        }
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        self.joining.end();
        self.aside_until = None;
        self.sent = self.settled;
    }

    /// Queues a message, and returns how many must be stored for it to be.
    pub fn push(&mut self, publication: Publication) -> u64 {
        self.queue.push_back(publication);
        self.settled + self.queue.len() as u64
    }

    /// Lets go of the messages that this news shows to be stored, and returns the sum of what each `weighs`.
    pub fn on_stored(&mut self, stored: u64, weighs: impl Fn(Publication) -> usize) -> usize {
        let count = stored.saturating_sub(self.settled).min(self.queue.len() as u64);
        if count > 0 {
            self.settled += count;
            self.sent = self.sent.max(self.settled);
            self.publishing.end();
        }
        let weight = self.queue.drain(..count as usize).map(weighs).sum();
        free_if_empty(&mut self.queue);
        weight
    }

    pub fn on_missing(&mut self, arrived: u64) {
        probe::reached("devices: an edge resends");
        self.sent = self.sent.min(arrived).max(self.settled);
    }

    pub fn release(&mut self, id: u16, stored: u64) {
        self.releases.push((id, stored));
    }

    /// Keeps the releases for which `is_unsaved` holds.
    pub fn keep_releases(&mut self, is_unsaved: impl Fn(u16) -> bool) {
        let before = self.releases.len();
        self.releases.retain(|&(id, _)| is_unsaved(id));
        if self.releases.len() < before {
            self.releases_sent = self.releases_sent.saturating_sub(before - self.releases.len());
            self.releasing.end();
        }
    }

    pub fn run(&mut self) -> Option<&mut Run> {
        self.subscriber.as_mut()?.run.as_mut()
    }

    /// The filters that it may put back.
    pub fn restorable(&self) -> &[Filter] {
        if self.awaits_right { &[] } else { &self.expected }
    }

    /// Asks the topic and the home for the filters that either lacks.
    pub fn restore_filters(&mut self) {
        if self.restorable().is_empty() {
            return;
        }
        let added = self.expected.iter().map(|filter| (filter.clone(), false)).collect();
        let subscriber = self.as_subscriber();
        subscriber.changes += 1;
        subscriber.change = Some(Change { serial: subscriber.changes, added, removed: Vec::new() });
    }

    /// The device is let in. What the filters that were put back find was published in its absence.
    pub fn note_return(&mut self) {
        if let Some(subscriber) = &mut self.subscriber {
            subscriber.is_resumed |= !subscriber.filters.is_empty();
        }
    }

    /// Whether it may be due deliveries, and has not asked for them.
    pub fn lacks_run(&self) -> bool {
        self.subscriber
            .as_ref()
            .is_some_and(|own| own.run.is_none() && (own.is_resumed || !own.filters.is_empty()))
    }

    /// Begins a run of deliveries, in place of any earlier one.
    pub fn begin_run(&mut self, lane: &Lane) {
        let shard = self.shard;
        let Subscriber { run, runs, .. } = self.as_subscriber();
        *runs += 1;
        *run = Some(Run {
            number: *runs,
            is_restart: run.is_some(),
            finished_at: None,
            finishes_by: lane.now().time + FINISHING_MAX,
            may_finish: lane.level() >= Level::TWO,
            key: None,
            epoch: lane.epoch_of(shard),
            speaks_at: lane.now().time + if run.is_some() { RESTART_AFTER } else { Duration::ZERO },
            starting: Retry::default(),
            stream: Stream::default(),
            freed: 0,
            ahead: Ahead::default(),
        });
    }

    /// Whether its run was with an owner that has since been replaced.
    pub fn has_lost_run(&self, lane: &Lane) -> bool {
        self.current_run().is_some_and(|run| run.key.is_some() && run.epoch != lane.epoch_of(self.shard))
    }

    fn current_run(&self) -> Option<&Run> {
        self.subscriber.as_ref()?.run.as_ref()
    }

    /// Whether the topic has all that the device has sent for it.
    pub fn is_drained(&self) -> bool {
        self.queue.is_empty()
            && self.current_run().is_none_or(|run| run.key.is_none() || run.stream.is_confirmed())
    }

    /// Whether it is not in the middle of joining.
    pub fn is_settled(&self) -> bool {
        matches!(self.stage, Stage::Absent | Stage::Admitted(..))
    }

    /// Whether it is becoming a guest, or has to.
    #[inline]
    pub fn must_join(&self) -> bool {
        match self.stage {
            Stage::Admitted(..) | Stage::Resuming => false,
            Stage::Vacating | Stage::Joining | Stage::Joined(_) => true,
            Stage::Absent => {
                let is_copying = self.subscriber.as_ref().is_some_and(|subscriber| subscriber.is_copying);
                !self.queue.is_empty() || (self.is_changing() && !is_copying)
            }
        }
    }

    /// Its topic cannot be made without etcd. It gives [its place](super::admission) to those whose topics exist, and
    /// later queues again.
    pub fn stand_aside(&mut self, now: Time) {
        self.aside_until = Some(now + ASIDE);
    }

    pub fn step_forward_if_due(&mut self, now: Time) {
        self.aside_until.take_if(|until| *until <= now);
    }

    #[inline]
    pub fn needs_place(&self) -> bool {
        self.must_join() && self.aside_until.is_none()
    }

    /// Whether it waits for nothing, and has nothing to say.
    pub fn is_at_rest(&self, now: Time) -> bool {
        self.is_settled()
            && self.is_drained()
            && self.releases.is_empty()
            && !self.is_changing()
            && self.subscriber.as_ref().is_none_or(|own| !own.acks.is_question_due(now))
            && self.current_run().is_none_or(|run| run.key.is_some() && now < run.speaks_at)
    }

    pub fn is_changing(&self) -> bool {
        self.subscriber.as_ref().is_some_and(|subscriber| subscriber.change.is_some())
    }

    /// For how long its run has been without an answer.
    pub fn run_waited(&self, now: Time) -> Duration {
        let waited = |run: &Run| run.starting.waited(now).max(run.stream.retry.waited(now));
        self.current_run().map(waited).unwrap_or_default()
    }

    /// The same for the oldest of its other questions, but since its topic has last said that one waits its turn.
    pub fn waited(&self, now: Time) -> Duration {
        let changing = self.subscriber.as_ref().map(|subscriber| subscriber.changing);
        let retries = [self.joining, self.publishing, self.releasing].into_iter().chain(changing);
        let waited = retries.map(|retry| retry.waited(now)).max().unwrap_or_default();
        if waited > PATIENCE_IN_A_QUEUE { waited } else { waited.min(now - self.queued_at) }
    }

    /// Whether a publish that has met a limit is tried again. The backlog that is over it may be the device's own queue,
    /// and one that is sent away at each resend could never empty that.
    pub fn may_make_room(&self, now: Time) -> bool {
        self.publishes_and_listens() && self.publishing.waited(now) < MAKING_ROOM_MAX
    }

    pub fn publishes_and_listens(&self) -> bool {
        self.current_run().is_some() && !self.queue.is_empty()
    }

    /// Sends what is new, and repeats what is overdue.
    pub fn speak(&mut self, me: &Identity, lane: &mut Lane) {
        let now = lane.now().time;
        if self.stage == Stage::Absent && self.must_join() {
            self.stage = Stage::Joining;
        }
        if let Some(run) = self.run() {
            run.may_finish = now < run.finishes_by && lane.level() >= Level::TWO;
        }
        match self.stage {
            Stage::Admitted(guest, _) => {
                if self.awaits_will && !self.queue.is_empty() && self.joining.is_due(now) {
                    self.ask_to_use(guest, me, lane);
                }
                let asks = [
                    self.next_publish(now),
                    self.next_release(now),
                    self.next_call(me, lane.level(), now),
                    self.next_word(now),
                    self.next_question(now),
                ];
                for ask in asks.into_iter().flatten() {
                    self.tell(ask, me, lane);
                }
                self.repeat_change(me, lane);
            }
            Stage::Absent => self.repeat_change(me, lane),
            _ if !self.joining.is_due(now) => {}
            Stage::Vacating => {
                let Some(Predecessor { topic, guest: Some(guest) }) = self.predecessor.as_deref() else {
                    unreachable!("only a guest can depart")
                };
                let ask = TopicAsk::Depart { guest: guest.0, epoch: me.epoch };
                lane.post(to_topic(lane.shard_of(topic), topic, self.sender(me), ask));
            }
            Stage::Joined(guest) => self.ask_to_use(guest, me, lane),
            Stage::Resuming | Stage::Joining => self.join(self.stage == Stage::Joining, me, lane),
        }
    }

    fn sender(&self, me: &Identity) -> Sender {
        u8::try_from(self.number.0)
            .map_or(Sender::Link(me.address, self.number.0), |index| Sender::Edge(me.address, index))
    }

    fn ask_to_use(&self, GuestNumber(guest): GuestNumber, me: &Identity, lane: &mut Lane) {
        let (edge, topic) = (me.edge, self.topic.clone());
        let ask = match self.predecessor().cloned() {
            Some(left) => HomeAsk::UseInstead { edge, topic, guest, link: self.number.0, left },
            None => HomeAsk::Use { edge, topic, guest },
        };
        lane.post(to_home(lane, &me.session, ask));
    }

    /// Takes its home's answer to a guest's wish to use a topic, if that is this link's.
    pub fn on_admitted(&mut self, (guest, slot): (GuestNumber, Slot), awaits_will: bool) {
        let is_will_stored = self.awaits_will && !awaits_will && self.stage == Stage::Admitted(guest, slot);
        if self.stage == Stage::Joined(guest) || is_will_stored {
            self.enter(Stage::Admitted(guest, slot));
            if self.guest.replace(guest) != Some(guest)
                && let Some(subscriber) = &mut self.subscriber
            {
                (subscriber.last_made, subscriber.seeks) = (0, 0);
                subscriber.acks = UnsavedAcks::default();
            }
            self.predecessor = None;
            self.awaits_will = awaits_will;
        }
    }

    /// To repeat this changes nothing, and only the topic's present owner answers it.
    pub fn join(&self, may_create: bool, me: &Identity, lane: &mut Lane) {
        let Identity { birth, epoch, .. } = *me;
        let ask = TopicAsk::Join { name: me.session.name.clone(), birth, epoch, may_create };
        lane.post(to_topic(self.shard, &self.topic, self.sender(me), ask));
    }

    /// Asks something as the guest, if it is admitted.
    pub fn tell(&self, ask: GuestAsk, me: &Identity, lane: &mut Lane) {
        if let Stage::Admitted(GuestNumber(guest), _) = self.stage {
            let ask = TopicAsk::As { guest, epoch: me.epoch, ask };
            lane.post(to_topic(self.shard, &self.topic, self.sender(me), ask));
        }
    }

    /// An owner that is only slow is not sent its messages again. It is asked whether it has them.
    fn next_publish(&mut self, now: Time) -> Option<GuestAsk> {
        if self.queue.is_empty() || self.awaits_will {
            return None;
        }
        self.publishing.begin(now);
        let (settled, first) = (self.settled, self.sent);
        if first > settled && self.publishing.is_due(now) {
            return Some(GuestAsk::Publish { settled, first, publications: Vec::new() });
        }
        let publications: Vec<_> = self.queue.range((first - settled) as usize..).cloned().collect();
        self.sent += publications.len() as u64;
        (!publications.is_empty()).then_some(GuestAsk::Publish { settled, first, publications })
    }

    fn next_release(&mut self, now: Time) -> Option<GuestAsk> {
        if self.releases.is_empty() {
            return None;
        }
        self.releasing.begin(now);
        let from = if self.releasing.is_due(now) { 0 } else { self.releases_sent };
        self.releases_sent = self.releases.len();
        (from < self.releases.len()).then(|| GuestAsk::Release(self.releases[from..].into()))
    }

    fn repeat_change(&mut self, me: &Identity, lane: &mut Lane) {
        let Some(Subscriber { change, is_copying, changing, .. }) = self.subscriber.as_deref_mut() else {
            return;
        };
        let Some(change) = change.as_ref().filter(|_| changing.is_due(lane.now().time)).cloned() else {
            return;
        };
        if *is_copying {
            lane.post(to_home(lane, &me.session, HomeAsk::Copy(me.edge, self.topic.clone(), change)));
        } else if self.has_had_filters {
            self.tell(GuestAsk::PutBack(self.restorable().to_vec(), change), me, lane);
        } else {
            self.tell(GuestAsk::Change(change), me, lane);
        }
    }

    /// Asks for the run, and later shows that it is alive. Both need an answer, or a device could listen to nothing for ever.
    fn next_call(&mut self, me: &Identity, level: Level, now: Time) -> Option<GuestAsk> {
        let run = self.run()?;
        let is_due = run.speaks_at <= now && run.starting.is_due(now);
        let (run, &Identity { levels, receive_max, doubted_home: home, .. }) = (run.number, me);
        is_due.then_some(match level >= Level::TWO || home.is_some() {
            true => GuestAsk::ListenWith { run, levels, receive_max, home },
            false => GuestAsk::Listen { run, levels },
        })
    }

    fn next_word(&mut self, now: Time) -> Option<GuestAsk> {
        let run = self.run()?;
        Some(GuestAsk::Answers(run.key?, run.stream.next_segment(now)?))
    }

    fn next_question(&mut self, now: Time) -> Option<GuestAsk> {
        let Subscriber { run, acks, .. } = self.subscriber.as_deref_mut()?;
        Some(GuestAsk::AreAcksSaved(run.as_ref()?.key?, acks.next_question(now)?))
    }
}
