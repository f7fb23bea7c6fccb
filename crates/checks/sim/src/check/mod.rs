//! The promises, checked at every step.
//!
//! The checker taps the wire at the brokers, so it judges even the answers that never arrive, and it
//! knows to the step which request came before which answer. It shares no code with what it checks.

mod admin;
mod answers;
mod archives;
mod attachment;
mod backlog;
mod chunks;
mod compacted;
mod cpp;
mod drops;
mod duplicates;
mod feed;
mod histories;
mod ids;
mod indices;
mod label;
mod ledgers;
mod merges;
mod rebuilds;
mod records;
mod requests;
mod rivals;
mod schemas;
mod seats;
mod sender;
mod starts;
mod subscription;
mod topic;
mod violation;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ::records::{BacklogPolicy, Retention};
use bytes::Bytes;
use ledger::protocol::Append;
use ledger::{
    ClosedGeneration, EntryId, Epoch, GenerationId, Incarnation, Key, LedgerId, Payload, Position, ShardId,
};
use message::Body;
use pulsar_wire::MessageId;
use rustc_hash::FxHashMap;

pub use self::attachment::DRAWN_NAME;
use self::attachment::{Attachment, Career};
pub use self::chunks::is_early_chunk;
use self::duplicates::Patience;
pub use self::feed::FEED;
use self::histories::Histories;
pub use self::histories::Recollection;
pub use self::ids::position_of;
pub use self::label::{Label, SenderId, Serial};
use self::ledgers::Ledgers;
use self::rivals::Rivals;
pub use self::schemas::Shape;
pub use self::seats::Word;
use self::subscription::{Messages, Subscription};
use self::topic::{Ordinal, Topic};
pub use self::violation::{Promise, Violation};
pub(crate) use self::violation::{ensure, violated};
use crate::clock::Clock;
use crate::network::Socket;
use crate::scenario::Scenario;

/// Counts what the checker has seen, so that no two things happen at once.
type Step = u64;

/// A request that has reached a broker and awaits its answer.
enum Asked {
    Producer { topic: usize, producer_id: u64, is_new: bool, is_shared: bool, millis: u64 },
    Subscribe { consumer_id: u64 },
    Ack { consumer_id: u64, covered: Vec<(Ordinal, Messages)> },
    Seek { topic: usize, subscription: Option<String>, target: Ordinal, time: Option<u64> },
    LastMessageId { topic: usize },
    Delete { topic: usize, last_id: (i64, i64) },
    Terminate { topic: usize },
    Peek { topic: usize },
    SkipAll { topic: usize, subscription: String },
}

#[derive(Default)]
struct Publisher {
    topic: usize,
    name: String,
    attached_at: Step,
    /// Its client is known to count reconnections, and says that this is its first attach.
    is_new: bool,
    /// Whether a send of this attachment has been stored.
    has_stored: bool,
    /// The entries before this one can excuse no more of its sends.
    excused_before: Ordinal,
    /// The same for chunks that were resent too late under Pulsar's rule. Their second copies lie beyond later messages.
    late_chunks_excused_before: Ordinal,
    /// The sends that have arrived and have no receipt yet: their sequence ids and bodies, and when they came.
    unanswered: VecDeque<(u64, Bytes, Step)>,
}

pub struct Checker {
    /// What the bucket really has.
    pub bucket: pack::MemoryBucket,
    now: Step,
    /// What a true wall clock shows.
    wall_millis: u64,
    /// A restore suspends the limits, until an operator has confirmed them and the brokers have heard of that.
    limits_hold_from: u64,
    has_true_clocks: bool,
    pub began_at_level_1: bool,
    /// By how much brokers' monotonic clocks have leapt ahead in all.
    pub leaps_millis: u64,
    ledgers: Ledgers,
    histories: Histories,
    rebuilds: rebuilds::Rebuilds,
    topics: Vec<Topic>,
    feed: feed::Feed,
    subscriptions: BTreeMap<(usize, String), Subscription>,
    asked: BTreeMap<(Socket, u64), (Step, Asked)>,
    /// Each producer's topic.
    producers: BTreeMap<u64, usize>,
    publishers: BTreeMap<(Socket, u64), Publisher>,
    attachments: BTreeMap<(Socket, u64), Attachment>,
    /// By topic and consumer id.
    careers: BTreeMap<(usize, u64), Career>,
    /// The connections of pulsar-rs.
    repeating: BTreeSet<Socket>,
    rivals: Rivals,
    versions_named: schemas::Named,
    /// The message that each id has named, in any topic.
    named: FxHashMap<(i64, i64), Bytes>,
    /// The latest epoch in which each generation was fenced.
    fences: BTreeMap<(ShardId, GenerationId), Epoch>,
    /// Each producer name, with the id of the one producer that may have it.
    names: BTreeMap<String, u64>,
    /// The connections of clients that are known to count their reconnections.
    official: BTreeSet<Socket>,
    /// Those of them that are the client for C++.
    cpp: BTreeSet<Socket>,
    topic_of_consumer: BTreeMap<u64, usize>,
    /// The topics ask for Pulsar's rule by sequence number.
    is_by_number: bool,
    /// Unless it only holds producers back.
    retention: Option<Retention>,
    /// If there is a retention, the least true time after which it may take the chunks of an unfinished message.
    chunk_pause: Option<u64>,
    /// The closed generations' records, as they stand.
    closed: BTreeMap<Key, ClosedGeneration>,
    /// The generations that volumes have replaced.
    replaced: BTreeSet<Key>,
    volumes: merges::Volumes,
    /// An operator has accepted a loss of these shards' disks, so their true logs and cursors are no longer known.
    forgiven: BTreeSet<ShardId>,
    /// The shards for whose next generation `accept-loss` is waiting, to know that their owners have heard of it.
    pub unheeded: BTreeSet<ShardId>,
    /// The brokers that were started on a copy of the metadata store.
    rehearsers: Vec<Incarnation>,
    /// The connections of the billing service, which has an audit of its own.
    ignored: BTreeSet<Socket>,
    pub billing_tap: crate::billing::Tap,
    /// The ledgers of routing's topic and of its shelf.
    compacted: BTreeSet<(Key, LedgerId)>,
    /// Whether the feeds are that service's too.
    pub ignores_pointers: bool,
}

impl Checker {
    pub fn new(scenario: &Scenario) -> Self {
        let Scenario { settings, topics, .. } = scenario;
        Self {
            bucket: Default::default(),
            began_at_level_1: scenario.level == formats::Level::ONE,
            now: 0,
            wall_millis: 0,
            limits_hold_from: 0,
            leaps_millis: 0,
            has_true_clocks: scenario.has_true_clocks(),
            histories: Histories::new(scenario),
            rebuilds: Default::default(),
            rivals: Rivals::default(),
            versions_named: Default::default(),
            feed: feed::Feed::new(settings.shards),
            named: FxHashMap::default(),
            fences: BTreeMap::new(),
            ledgers: Ledgers::new(settings.replication),
            topics: topics
                .iter()
                .map(|name| Topic::new(name, settings.shards, Patience::new(scenario), scenario.level))
                .collect(),
            subscriptions: BTreeMap::new(),
            asked: BTreeMap::new(),
            producers: BTreeMap::new(),
            publishers: BTreeMap::new(),
            attachments: BTreeMap::new(),
            careers: BTreeMap::new(),
            repeating: BTreeSet::new(),
            names: BTreeMap::new(),
            official: BTreeSet::new(),
            cpp: BTreeSet::new(),
            topic_of_consumer: BTreeMap::new(),
            is_by_number: scenario.is_by_number,
            chunk_pause: scenario.retention.map(|_| {
                Clock::least_true_millis(scenario.tuning.topics.chunk_pause_seconds * 1000, scenario.has_skew)
            }),
            closed: BTreeMap::new(),
            replaced: BTreeSet::new(),
            volumes: Default::default(),
            forgiven: BTreeSet::new(),
            unheeded: BTreeSet::new(),
            rehearsers: Vec::new(),
            ignored: BTreeSet::new(),
            billing_tap: Default::default(),
            compacted: BTreeSet::new(),
            ignores_pointers: false,
            retention: scenario.retention.filter(|retention| retention.backlog_policy == BacklogPolicy::Skip),
        }
    }

    fn step(&mut self) -> Step {
        self.now += 1;
        self.now
    }

    pub fn ignore(&mut self, socket: Socket) {
        self.ignored.insert(socket);
    }

    pub fn on_time(&mut self, wall_millis: u64) {
        self.ledgers.wall_millis = wall_millis;
        if std::mem::replace(&mut self.wall_millis, wall_millis) < wall_millis
            && let Some(ttl) = self.retention.and_then(|retention| retention.ttl_seconds)
        {
            self.topics.iter_mut().for_each(|topic| topic.expire_before(wall_millis - ttl * 1000));
        }
    }

    pub fn on_limits_suspended(&mut self) {
        self.limits_hold_from = u64::MAX;
    }

    pub fn on_limits_confirmed(&mut self) {
        self.limits_hold_from = self.limits_hold_from.min(self.wall_millis + 3_000);
    }

    /// Gives each storage node's rack while the cluster is promised to outlive one.
    pub fn promise_racks(&mut self, racks: Option<Vec<Option<usize>>>) {
        self.ledgers.racks = racks;
    }

    pub fn are_racks_promised(&self) -> bool {
        self.ledgers.racks.is_some()
    }

    pub fn on_synced(&mut self, node: usize, bytes: Bytes) {
        let now = self.step();
        self.ledgers.note_synced(now, node, bytes);
    }

    pub fn on_append(&mut self, broker: Incarnation, append: &Append) {
        let now = self.step();
        self.histories.note_append(append);
        let has_strayed = self.has_strayed(append.shard);
        let key = Key { shard: append.shard, generation: append.generation, tenure: append.tenure };
        if !has_strayed || self.follows_given_up_history(key) {
            self.ledgers.note_append(now, broker, append);
        }
        let of_topics = append.entries.iter().filter(|entry| entry.ledger.is_topic());
        for entry in of_topics.clone().filter(|entry| compacted::is_compacted(&entry.payload.bytes)) {
            self.compacted.insert((key, entry.ledger));
        }
        if has_strayed {
            return;
        }
        for entry in of_topics {
            if crate::billing::is_billing(&entry.payload.bytes)
                || crate::devices::is_from_device(&entry.payload.bytes)
                || crate::kafka::is_from_kafka(&entry.payload.bytes)
                || compacted::is_block(&entry.payload.bytes)
            {
                continue;
            }
            let chain = (append.shard, entry.ledger);
            if topics::stored::Pointer::of(&entry.payload).is_some() {
                if !self.ignores_pointers {
                    self.on_pointer(append.shard, entry.ledger);
                }
                continue;
            }
            let Some(Label { topic: index, .. }) = Label::of(&entry.payload.bytes) else {
                violated!(RightAnswer, "{:?} is written, but no producer sent it", entry.payload)
            };
            if !self.topics[index].is_forgotten && self.topics[index].chain() != Some(chain) {
                if self.topics.iter().any(|topic| topic.former_ledgers.contains(&chain)) {
                    probe::reached("operator: a deleted topic's ledger id goes to another");
                }
                let is_free = self.topics.iter().all(|topic| topic.chain() != Some(chain));
                let topic = &mut self.topics[index];
                let is_first = topic.ledger.replace(entry.ledger).is_none();
                ensure!(
                    is_free && is_first && topic.shard == append.shard,
                    Order,
                    "{} is written to {chain:?}",
                    topic.name
                );
            }
        }
    }

    pub fn on_loss_accepted(&mut self, shard: ShardId) {
        self.ledgers.have_accepted_loss.insert(shard);
    }

    pub fn forgive(&mut self, shard: ShardId) {
        self.forgiven.insert(shard);
        for topic in 0..self.topics.len() {
            if self.topics[topic].shard == shard {
                self.forget_topic(topic);
            }
        }
    }

    /// From now on its log and cursors are not known.
    fn forget_topic(&mut self, index: usize) {
        let topic = &mut self.topics[index];
        topic.former_ledgers.extend(topic.chain());
        (topic.is_forgotten, topic.ledger, topic.log) = (true, None, Vec::new());
        topic.ids = ids::Ids::default();
        topic.receipts_since.clear();
        topic.times_forgotten += 1;
        self.subscriptions.retain(|(topic, _), _| *topic != index);
    }

    pub fn times_forgotten(&self, topic: usize) -> u32 {
        self.topics[topic].times_forgotten
    }

    /// The same, for a send that is judged by earlier entries, which is a twin or a chunk. Until `accept-loss` has
    /// returned, it counts as sent before that.
    pub fn times_forgotten_by_owner(&self, topic: usize) -> u32 {
        self.times_forgotten(topic).saturating_sub(self.unheeded.contains(&self.topics[topic].shard).into())
    }

    /// A client has got a receipt, and takes it to mean that `body` is stored. After a deletion or an
    /// accepted loss, that is all that there is to go by.
    pub fn on_receipt_heard(
        &mut self,
        topic: usize,
        id: MessageId,
        body: &Body,
        times_forgotten_when_sent: u32,
    ) {
        if id != MessageId::NONE {
            self.check_id(topic, id, body);
        }
        let is_deleting =
            |(_, asked): &(_, Asked)| matches!(asked, Asked::Delete { topic: of, .. } if *of == topic);
        let must_stay = self.topics[topic].is_forgotten
            && self.topics[topic].times_forgotten == times_forgotten_when_sent
            && self.retention.is_none()
            && self.is_in_lasting_history(topic, id)
            && !self.asked.values().any(is_deleting);
        let topic = &mut self.topics[topic];
        ensure!(
            topic.is_forgotten
                || topic
                    .log
                    .iter()
                    .rev()
                    .any(|stored| duplicates::is_same(&stored.payload.bytes, &body.bytes)),
            NeverLost,
            "{}: a producer hears {id:?} for {:?}, which is not stored",
            topic.name,
            body.metadata()
        );
        if must_stay && body.metadata().is_ok_and(|it| !is_early_chunk(&it)) {
            topic.receipts_since.extend(position_of(id.ledger, id.entry));
        }
    }

    /// Whether the id is from a shard that has lost no history, or from after its lost history was given up.
    fn is_in_lasting_history(&self, topic: usize, id: MessageId) -> bool {
        let shard = self.topics[topic].shard;
        let follows = |at: Position| self.follows_given_up_history(self.ledgers.key(shard, at.generation));
        !self.has_strayed(shard) || position_of(id.ledger, id.entry).is_some_and(follows)
    }

    /// Clients keep the ids of many topics in one set, and keep them beyond a deletion or an accepted loss. A consumer
    /// that has acked cumulatively discards whatever comes with a lower id.
    fn check_id(&mut self, topic: usize, id: MessageId, body: &Body) {
        let first = self.named.entry((id.ledger, id.entry)).or_insert_with(|| body.bytes.clone());
        ensure!(duplicates::is_same(first, &body.bytes), Order, "{id:?} names two messages");
        self.topics[topic].check_rising(id);
    }

    /// The topic's last message, unless it has none left.
    pub fn end_of(&self, topic: usize) -> Option<Position> {
        let topic = &self.topics[topic];
        topic
            .log
            .iter()
            .rfind(|last| last.is_message)
            .filter(|last| !last.trimmed)
            .map(|last| last.position)
            .or(topic.receipts_since.last().copied())
    }

    /// A message that some subscription has still to deliver, or to have acked.
    pub fn first_owed(&self) -> Option<String> {
        self.subscriptions.iter().find_map(|((index, name), subscription)| {
            let topic = &self.topics[*index];
            // A trim shows what a backlog limit has skipped, unless a later message's first chunk holds its ledger back, or
            // its volume has a later entry that the limit spares.
            let is_held = |ordinal: usize| {
                let generation = self.trimmed_along_with(topic.shard, topic.log[ordinal].position.generation);
                let begins_earlier = |it: &topic::Stored| {
                    it.chunks.first().is_some_and(|&first| topic.log[first].position.generation <= generation)
                };
                topic.log.iter().enumerate().skip(ordinal).any(|(later, it)| {
                    if it.position.generation > generation {
                        begins_earlier(it)
                    } else {
                        !self.is_beyond_backlog_limit(topic, None, later)
                    }
                })
            };
            let may_be_skipped = |ordinal| {
                self.is_beyond_backlog_limit(topic, Some(subscription), ordinal) && is_held(ordinal)
            };
            let mut entries = topic.log.iter().enumerate().filter(|(_, stored)| !stored.trimmed);
            let (_, owed) = entries.find(|(ordinal, stored)| {
                subscription.owed(*ordinal, stored) != 0
                    && !may_be_skipped(*ordinal)
                    && !self.has_aged_unseen(*index, *ordinal)
            })?;
            Some(format!("{name} of {} is still owed {:?}", topic.name, owed.position))
        })
    }

    pub fn written(&self, key: Key, ledger: LedgerId, entry: EntryId) -> Option<&Payload> {
        if let Some(merged) = self.volumes.written(key, ledger, entry) {
            return merged;
        }
        if self.has_strayed(key.shard) {
            return self.histories.payload(key, ledger, entry);
        }
        let written =
            self.ledgers.written((key.shard, ledger), Position { generation: key.generation, entry });
        written.map(|written| &written.payload)
    }

    pub fn was_synced_by(&self, node: usize, key: Key, ledger: LedgerId, entry: EntryId) -> bool {
        self.written(key, ledger, entry).is_some_and(|payload| self.ledgers.has_synced(node, &payload.bytes))
    }

    pub fn entries_logged_in(&self, topic: usize) -> usize {
        self.topics[topic].log.len()
    }

    pub fn entries_logged(&self) -> usize {
        self.topics.iter().map(|topic| topic.log.len()).sum()
    }
}
