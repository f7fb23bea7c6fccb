//! Storing what devices publish. A topic's *publisher* is the one producer that all its guests share.
//!
//! A connection numbers its messages to each topic, and only the next in that order is taken. A producer's attach is
//! answered once all earlier entries are confirmed, so a new publisher finds in each guest exactly how many are stored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use budget::Charge;
use lane::{Lane, Protocol};
use ledger::{Level, ShardId, Time};
use message::DeviceStamp;
use records::TopicName;
use rustc_hash::FxHashMap;
use topics::devices::{GuestAsk, Objection, Publication, TopicAsk, TopicNews};
use topics::{Access, Attachment, DeviceStore, ProducerOptions, Request, Role, SendId, SmallMap};

use super::client::{self, Client, Heard, OwnAttachment};
use super::retention::Candidate;
use crate::entries::body_of;
use crate::letters::Asker;
use crate::memory::free_if_empty;

/// A publisher that has not been used for this long is closed, so that its topic can be deleted.
const IDLE_MAX: Duration = Duration::from_secs(90);
/// Once notes have waited at a publisher for this long, those who ask again are told so.
const LONG_WAIT: Duration = Duration::from_secs(2);
/// What a note costs while it waits, beside its messages.
const WAITING_BYTES: usize = 256;

/// A lane's publishers.
#[derive(Default)]
pub struct Publishers {
    /// Wills have a publisher of their own. A full backlog must not hold one up: its device may be the one to empty that.
    by_topic: BTreeMap<(TopicName, bool), Attachment>,
    by_producer: FxHashMap<OwnAttachment, Box<Publisher>>,
    /// Those that are attached, and at which notes wait. The others have nothing to do until they are.
    pub crowded: BTreeSet<Attachment>,
    /// Whether retained messages may be cleared by the wall clock.
    pub is_clock_trusted: bool,
}

struct Publisher {
    topic: TopicName,
    is_for_wills: bool,
    is_attached: bool,
    /// The notes that wait for the attach, for room in the lane, or until the topic's rate allows more.
    waiting: VecDeque<(Asker, TopicAsk, Charge)>,
    /// Since when any has been waiting.
    crowded_since: Time,
    rests_until: Time,
    unconfirmed: VecDeque<Send>,
    /// For each guest and epoch with unconfirmed sends, how many of its messages have been taken.
    taken: SmallMap<(u64, u64), u64>,
    /// The most by which those sends will make the retained messages grow.
    growth: usize,
    used_at: Time,
    /// Whether any connection has published through it, and whether any has begun to.
    is_used: bool,
    has_newcomers: bool,
}

struct Send {
    asker: Asker,
    stamp: DeviceStamp,
    growth: usize,
}

/// A [`GuestAsk::Publish`] of a guest's present connection.
pub struct Batch {
    pub guest: u64,
    pub epoch: u64,
    /// How many of its messages are stored, by the topic's count and by its edge's.
    pub stored: u64,
    pub settled: u64,
    pub first: u64,
    pub publications: Vec<Publication>,
}

impl Publisher {
    fn is_open(&self, lane: &Lane) -> bool {
        self.is_attached && lane.accepts_publishes() && self.rests_until <= lane.now().time
    }

    /// Whether the asker is to be told that it waits its turn, for a new topic or for room in the lane, and so keeps its device.
    /// A publish that waits for the attach is not: a full backlog holds that up, and only a close tells its device so.
    fn owes_word(&self, asker: &Asker, ask: &TopicAsk, lane: &Lane) -> bool {
        let is_in_line = match ask {
            TopicAsk::As { ask: GuestAsk::Publish { publications, .. }, .. } => {
                self.is_attached && publications.is_empty()
            }
            _ => true,
        };
        is_in_line
            && lane.now().time - self.crowded_since >= LONG_WAIT
            && !asker.is_home()
            && lane.is_registered()
            && lane.level() >= Level::TWO
    }
}

impl Publishers {
    /// The publisher of a topic for this asker. A search by name would miss the cache at every step, so the topic keeps a hint.
    pub fn find(&self, topic: &TopicName, asker: &Asker, store: &mut DeviceStore) -> Option<Attachment> {
        if asker.is_home() {
            return self.by_topic.get(&(topic.clone(), true)).copied();
        }
        let is_its_own =
            |hint: &Attachment| self.by_producer.get(hint).is_some_and(|own| own.topic == *topic);
        let hint = store.publisher_hint();
        *hint = hint.filter(is_its_own).or_else(|| self.by_topic.get(&(topic.clone(), false)).copied());
        *hint
    }

    /// Whether a note that needs this publisher may be carried out at once.
    pub fn is_free(&self, producer: Attachment, lane: &Lane) -> bool {
        let publisher = &self.by_producer[&producer];
        publisher.waiting.is_empty() && publisher.is_open(lane)
    }

    /// Keeps a note until the topic's publisher can take it. If there is no room it is dropped, and will come again.
    pub fn hold(
        &mut self,
        (topic, asker, ask): (TopicName, Asker, TopicAsk),
        client: &mut Client,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let producer = match self.by_topic.get(&(topic.clone(), asker.is_home())) {
            Some(&producer) => producer,
            None => self.open(&topic, asker.is_home(), client, lane, out),
        };
        let bytes = match &ask {
            TopicAsk::As { ask: GuestAsk::Publish { publications, .. }, .. } => {
                publications.iter().map(|publication| publication.entry.len()).sum()
            }
            _ => 0,
        };
        let [_, account] = lane.device_accounts(topic.namespace());
        let publisher = self.by_producer.get_mut(&producer).expect("both maps have the same publishers");
        if publisher.waiting.is_empty() {
            publisher.crowded_since = lane.now().time;
        }
        if publisher.owes_word(&asker, &ask, lane) {
            probe::reached("devices: a question is said to wait its turn");
            lane.post(asker.answer(&topic, TopicNews::Queued));
        }
        // The account may be full of the very messages that wait for this note.
        let is_repeat = publisher.waiting.back().is_some_and(|last| last.0 == asker && last.1 == ask);
        if publisher.waiting.is_empty() || !(is_repeat || account.is_overdrawn()) {
            publisher.waiting.push_back((asker, ask, account.charge(WAITING_BYTES + bytes)));
            self.crowded.extend(publisher.is_attached.then_some(producer));
        }
    }

    fn open(
        &mut self,
        topic: &TopicName,
        is_for_wills: bool,
        client: &mut Client,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Attachment {
        let options = ProducerOptions {
            name: None,
            encrypts: false,
            has_unmixed_batches: false,
            reconnections: 0,
            may_hide_reconnection: false,
            only_asks: false,
            asks_about: Vec::new(),
            is_for_wills,
            access: Access::Shared,
            exclusive_epoch: None,
            initial_subscription: None,
        };
        let producer = client.attach(topic, Role::Producer(options), lane, out);
        let publisher = Publisher {
            topic: topic.clone(),
            is_for_wills,
            is_attached: false,
            waiting: VecDeque::new(),
            crowded_since: Time::default(),
            rests_until: Time::default(),
            unconfirmed: VecDeque::new(),
            taken: SmallMap::default(),
            growth: 0,
            used_at: lane.now().time,
            is_used: false,
            has_newcomers: false,
        };
        self.by_topic.insert((topic.clone(), is_for_wills), producer);
        self.by_producer.insert(producer, Box::new(publisher));
        producer
    }

    /// The oldest note that waits at a publisher, if it may be carried out now.
    pub fn release(&mut self, producer: Attachment, lane: &Lane) -> Option<(TopicName, Asker, TopicAsk)> {
        let publisher = self.by_producer.get_mut(&producer).filter(|publisher| publisher.is_open(lane))?;
        let (asker, ask, _) = publisher.waiting.pop_front()?;
        if publisher.waiting.is_empty() {
            publisher.waiting = VecDeque::new();
            self.crowded.remove(&producer);
        }
        Some((publisher.topic.clone(), asker, ask))
    }

    /// Appends those of a guest's messages that are next in its order. The publisher must be free, or have released them.
    pub fn publish(
        &mut self,
        (producer, shard, topic): (Attachment, ShardId, &TopicName),
        asker: &Asker,
        Batch { guest, epoch, stored, settled, first, publications }: Batch,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let publisher = self.by_producer.get_mut(&producer).expect("both maps have the same publishers");
        publisher.used_at = lane.now().time;
        publisher.is_used = true;
        publisher.has_newcomers |= first == 0 || stored == 0;
        let next = publisher.taken.get(&(guest, epoch)).copied().unwrap_or(0).max(stored).max(settled);
        if stored > settled && (first < stored || publications.is_empty()) {
            lane.post(asker.answer(topic, TopicNews::Stored(stored)));
        }
        let Some(known) = next.checked_sub(first) else {
            // Many notes may follow one that was lost, and one resend is enough for them all.
            if publications.is_empty() {
                lane.post(asker.answer(topic, TopicNews::Missing(next)));
            }
            return;
        };
        for (sequence, publication) in (next..).zip(publications.into_iter().skip(known as usize)) {
            let Publication { entry, level, packet_id, is_retained } = publication;
            let mut stamp = DeviceStamp { guest, epoch, sequence, level, packet_id, is_retained };
            let plain = body_of(entry);
            let (mut body, mut growth) = (plain.with_device_stamp(stamp), 0);
            if is_retained && let Ok(mut store) = lane.device_store(shard, topic) {
                let (namespace, is_will) = (topic.namespace(), publisher.is_for_wills);
                let candidate =
                    Candidate { body: &body, namespace, is_will, earlier_growth: publisher.growth };
                match candidate.fit(self.is_clock_trusted, &mut store) {
                    Some(bytes) => growth = bytes,
                    // Unconfirmed sends may replace each other. If so, this one will fit when it comes again.
                    None if publisher.growth > 0 => return,
                    None if publisher.is_for_wills => {
                        tracing::warn!(%topic, "a will is published but not retained, since the retained messages are full");
                        stamp.is_retained = false;
                        body = plain.with_device_stamp(stamp);
                    }
                    None => {
                        let reason = format!(
                            "the retained messages of {topic} have no more room; clear some, or raise mqtt_levels"
                        );
                        return lane
                            .post(asker.answer(topic, TopicNews::Refused(Objection::OverLimit(reason))));
                    }
                }
            }
            publisher.growth += growth;
            publisher.taken.insert((guest, epoch), sequence + 1);
            publisher.unconfirmed.push_back(Send { asker: asker.clone(), stamp, growth });
            let request = Request::Send(SendId { first: sequence, last: 0 }, Ok(body));
            publisher.rests_until =
                lane.request_for_devices(producer, request, out).unwrap_or(publisher.rests_until);
        }
    }

    /// `is_last` says whether no further receipt of this producer follows at once.
    pub fn on_heard(&mut self, producer: Attachment, heard: Heard, is_last: bool, lane: &mut Lane) {
        let Some(publisher) = self.by_producer.get_mut(&producer) else { return };
        match heard {
            Heard::Attached => {
                publisher.is_attached = true;
                self.crowded.extend((!publisher.waiting.is_empty()).then_some(producer));
            }
            Heard::Stored => {
                let Send { asker, stamp, growth } =
                    publisher.unconfirmed.pop_front().expect("a receipt answers a send");
                let (connection, stored) = ((stamp.guest, stamp.epoch), stamp.sequence + 1);
                publisher.growth -= growth;
                free_if_empty(&mut publisher.unconfirmed);
                if publisher.taken.get(&connection) == Some(&stored) {
                    publisher.taken.remove(&connection);
                }
                let next = publisher.unconfirmed.front().map(|next| (next.stamp.guest, next.stamp.epoch));
                if is_last || next != Some(connection) {
                    lane.post(asker.answer(&publisher.topic, TopicNews::Stored(stored)));
                }
            }
            Heard::Detached(objection) => {
                let Publisher { topic, is_attached, waiting, unconfirmed, .. } = self.remove(producer);
                let Some(objection) = objection else { return };
                let refused: Vec<_> = match is_attached {
                    true => unconfirmed.into_iter().take(1).map(|send| send.asker).collect(),
                    false => waiting.into_iter().map(|(asker, ..)| asker).collect(),
                };
                for asker in refused {
                    lane.post(asker.answer(&topic, TopicNews::Refused(objection.clone())));
                }
            }
            Heard::Delivery(..) | Heard::Withheld(..) => unreachable!("a producer gets no deliveries"),
        }
    }

    fn remove(&mut self, producer: Attachment) -> Publisher {
        let publisher = self.by_producer.remove(&producer).expect("it has just been found");
        self.by_topic.remove(&(publisher.topic.clone(), publisher.is_for_wills));
        self.crowded.remove(&producer);
        *publisher
    }

    /// Closes a publisher that has only made its topic. It would keep an exclusive producer out.
    pub fn close_if_unused(&mut self, producer: Attachment, lane: &mut Lane, out: &mut impl Protocol) {
        if self
            .by_producer
            .get(&producer)
            .is_some_and(|publisher| !publisher.is_used && publisher.waiting.is_empty())
        {
            self.remove(producer);
            client::close(producer, lane, out);
        }
    }

    /// Closes those that are idle, and those that must be admitted again: only an attach is held to a topic's schema.
    pub fn close_idle(&mut self, lane: &mut Lane, out: &mut impl Protocol) {
        let mut idle = Vec::new();
        for (&producer, publisher) in &mut self.by_producer {
            publisher.unconfirmed.shrink_to(2 * publisher.unconfirmed.len());
            let is_idle = lane.now().time - publisher.used_at > IDLE_MAX && publisher.unconfirmed.is_empty();
            if is_idle || (publisher.has_newcomers && lane.requires_schema(&publisher.topic)) {
                idle.push(producer);
            }
        }
        idle.sort_unstable();
        for producer in idle {
            self.remove(producer);
            client::close(producer, lane, out);
        }
    }
}
