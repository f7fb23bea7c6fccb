//! The promises, checked at every step.
//!
//! The checker taps the wire at the brokers, so it judges even the answers that never arrive, and it
//! knows to the step which request came before which answer. It shares no code with what it checks.

mod answers;
mod attachment;
mod ledgers;
mod records;
mod requests;
mod seats;
mod subscription;
mod topic;
mod violation;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledger::meta::Retention;
use ledger::protocol::Append;
use ledger::{ClosedGeneration, ClusterSettings, Incarnation, Key, LedgerId, Payload, Position};
use pulsar_wire::{MessageId, Metadata};

use self::attachment::Attachment;
use self::ledgers::Ledgers;
pub use self::seats::Word;
use self::subscription::{Messages, Subscription};
pub use self::topic::position_of;
use self::topic::{Ordinal, Topic};
pub use self::violation::{Promise, Violation};
pub(crate) use self::violation::{ensure, violated};
use crate::network::Socket;

/// Counts what the checker has seen, so that no two things happen at once.
type Step = u64;

/// A request that has reached a broker and awaits its answer.
enum Asked {
    Producer { topic: usize, producer_id: u64 },
    Subscribe { consumer_id: u64 },
    Ack { consumer_id: u64, covered: Vec<(Ordinal, Messages)> },
    Seek { topic: usize, subscription: Option<String>, target: Ordinal },
    LastMessageId { topic: usize },
}

#[derive(Default)]
struct Publisher {
    topic: usize,
    name: String,
    /// The sequence ids that have arrived and have no receipt yet, and when they arrived.
    unanswered: VecDeque<(u64, Step)>,
}

pub struct Checker {
    now: Step,
    /// What a true wall clock shows.
    pub wall_millis: i64,
    ledgers: Ledgers,
    topics: Vec<Topic>,
    subscriptions: BTreeMap<(usize, String), Subscription>,
    asked: BTreeMap<(Socket, u64), (Step, Asked)>,
    publishers: BTreeMap<(Socket, u64), Publisher>,
    attachments: BTreeMap<(Socket, u64), Attachment>,
    /// Each producer name, with the id of the one producer that may have it.
    names: BTreeMap<String, u64>,
    retention: Option<Retention>,
    /// The closed generations' records, as they stand.
    closed: BTreeMap<Key, ClosedGeneration>,
    /// An operator has accepted a loss, so the true logs and cursors are no longer known.
    has_forgiven: bool,
}

impl Checker {
    pub fn new(settings: ClusterSettings, topics: &[String], retention: Option<Retention>) -> Self {
        Self {
            now: 0,
            wall_millis: 0,
            ledgers: Ledgers::new(settings.replication),
            topics: topics.iter().map(|name| Topic::new(name, settings.shards)).collect(),
            subscriptions: BTreeMap::new(),
            asked: BTreeMap::new(),
            publishers: BTreeMap::new(),
            attachments: BTreeMap::new(),
            names: BTreeMap::new(),
            closed: BTreeMap::new(),
            has_forgiven: false,
            retention,
        }
    }

    fn step(&mut self) -> Step {
        self.now += 1;
        self.now
    }

    pub fn on_synced(&mut self, node: usize, bytes: Bytes) {
        let now = self.step();
        self.ledgers.note_synced(now, node, bytes);
    }

    pub fn on_append(&mut self, broker: Incarnation, append: &Append) {
        let now = self.step();
        self.ledgers.note_append(now, broker, append);
        if self.has_forgiven {
            return;
        }
        for entry in append.entries.iter().filter(|entry| entry.ledger != LedgerId::STATE) {
            let chain = (append.shard, entry.ledger);
            if !self.topics.iter().any(|topic| topic.chain() == Some(chain)) {
                let topic = self.topic_of(&entry.payload);
                ensure!(
                    topic.ledger.replace(entry.ledger).is_none() && topic.shard == append.shard,
                    Order,
                    "{} is written to a second chain, {chain:?}",
                    topic.name
                );
            }
        }
    }

    fn topic_of(&mut self, payload: &Payload) -> &mut Topic {
        let producer = Metadata::of_body(&payload.bytes).map_or("", |metadata| metadata.producer_name);
        let topic = self.topics.iter_mut().find(|topic| topic.senders.contains_key(producer));
        topic.unwrap_or_else(|| violated!(RightAnswer, "{payload:?} is written, but no producer sent it"))
    }

    /// A producer's sends below `sequence_id` have timed out, and it will not repeat them.
    pub fn on_abandon(&mut self, topic: usize, producer: &str, sequence_id: u64) {
        self.topics[topic].senders.entry(producer.to_owned()).or_default().abandoned_below = sequence_id;
    }

    pub fn forgive(&mut self) {
        self.has_forgiven = true;
        self.subscriptions.clear();
        self.topics.iter_mut().for_each(|topic| (topic.log, topic.last_since_loss) = Default::default());
    }

    /// A client has got a receipt. After a loss, that is all that there is to go by.
    pub fn on_receipt_heard(&mut self, topic: usize, id: MessageId, sent_after_loss: bool) {
        let last = &mut self.topics[topic].last_since_loss;
        *last = (*last).max(position_of(id.ledger, id.entry).filter(|_| sent_after_loss));
    }

    pub fn has_forgiven(&self) -> bool {
        self.has_forgiven
    }

    /// The topic's last entry, unless it has none left.
    pub fn end_of(&self, topic: usize) -> Option<Position> {
        let topic = &self.topics[topic];
        topic.log.last().filter(|last| !last.trimmed).map(|last| last.position).or(topic.last_since_loss)
    }

    /// A message that some subscription has still to deliver, or to have acked.
    pub fn first_owed(&self) -> Option<String> {
        self.subscriptions.iter().find_map(|((topic, name), subscription)| {
            let topic = &self.topics[*topic];
            let mut entries = topic.log.iter().enumerate().filter(|(_, stored)| !stored.trimmed);
            let (_, owed) = entries.find(|(ordinal, stored)| subscription.owed(*ordinal, stored) != 0)?;
            Some(format!("{name} of {} is still owed {:?}", topic.name, owed.position))
        })
    }

    pub fn written(&self, chain: ledgers::Chain, position: Position) -> Option<&Payload> {
        self.ledgers.written(chain, position).map(|written| &written.payload)
    }

    pub fn entries_logged(&self) -> usize {
        self.topics.iter().map(|topic| topic.log.len()).sum()
    }
}
