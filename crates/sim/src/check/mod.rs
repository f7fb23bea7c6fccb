//! The promises, checked at every step.
//!
//! The checker taps the wire at the brokers, so it judges even the answers that never arrive, and it
//! knows to the step which request came before which answer. It shares no code with what it checks.

mod answers;
mod attachment;
mod ledgers;
mod requests;
mod seats;
mod subscription;
mod topic;
mod violation;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledger::meta::{Retention, Swap, Trim};
use ledger::protocol::Append;
use ledger::{ClusterSettings, Incarnation, LedgerId, Payload, Position};
use pulsar_wire::Metadata;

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
    ledgers: Ledgers,
    topics: Vec<Topic>,
    subscriptions: BTreeMap<(usize, String), Subscription>,
    asked: BTreeMap<(Socket, u64), (Step, Asked)>,
    publishers: BTreeMap<(Socket, u64), Publisher>,
    attachments: BTreeMap<(Socket, u64), Attachment>,
    /// Each producer name, with the id of the one producer that may have it.
    names: BTreeMap<String, u64>,
    retention: Option<Retention>,
}

impl Checker {
    pub fn new(settings: ClusterSettings, topics: &[String], retention: Option<Retention>) -> Self {
        Self {
            now: 0,
            ledgers: Ledgers::new(settings.replication),
            topics: topics.iter().map(|name| Topic::new(name, settings.shards)).collect(),
            subscriptions: BTreeMap::new(),
            asked: BTreeMap::new(),
            publishers: BTreeMap::new(),
            attachments: BTreeMap::new(),
            names: BTreeMap::new(),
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

    /// A swap has applied in the metadata store.
    pub fn on_swap(&mut self, swap: &Swap) {
        let now = self.step();
        let Some(generation) = self.ledgers.note_swap(now, swap) else { return };
        for topic in self.topics.iter_mut().filter(|topic| topic.shard == swap.shard) {
            let extent = swap.closed.as_ref().and_then(|closed| closed.ledgers.get(&topic.ledger?));
            topic.close(now, &mut self.ledgers, generation, extent.map_or(0, |extent| extent.entries));
        }
    }

    /// A trim has applied in the metadata store.
    pub fn on_trim(&mut self, trim: &Trim) {
        for index in 0..self.topics.len() {
            let topic = &self.topics[index];
            let first = topic.log.iter().position(|stored| stored.position.generation == trim.generation);
            if let (Some(first), Some((shard, ledger))) = (first, topic.chain())
                && shard == trim.shard
                && trim.ledgers.contains(&ledger)
                && let Err(reason) = self.expire(index, first)
            {
                let name = &self.topics[index].name;
                violated!(NeverLost, "{name}: generation {} is trimmed, but {reason}", trim.generation);
            }
        }
    }

    /// A broker treats an entry as gone, so its whole ledger is, and every earlier one. That is decided
    /// in the state ledger, and a client can see it before the metadata store does. Fails if retention
    /// could not rightly have let them go.
    fn expire(&mut self, index: usize, ordinal: Ordinal) -> Result<(), String> {
        let topic = &mut self.topics[index];
        let generation = topic.log[ordinal].position.generation;
        let retention = self.retention.ok_or("no retention policy lets it go")?;
        if generation == self.ledgers.open_generation(topic.shard) {
            return Err("its generation is still open".into());
        }
        let end = topic.log.partition_point(|stored| stored.position.generation <= generation);
        let left: usize = topic.log[end..].iter().map(|stored| stored.payload.bytes.len()).sum();
        if retention.bytes.is_some_and(|limit| (left as u64) < limit) {
            return Err(format!("that would leave only {left} bytes"));
        }
        for (ordinal, stored) in topic.log[..end].iter_mut().enumerate().filter(|(_, stored)| !stored.trimmed)
        {
            let mut subscriptions = self.subscriptions.iter().filter(|((topic, _), _)| *topic == index);
            if let Some(((_, name), _)) = subscriptions.find(|(_, each)| each.protects(ordinal, stored)) {
                return Err(format!("{name} has not acked {:?}", stored.position));
            }
            stored.trimmed = true;
        }
        Ok(())
    }

    /// A producer's sends below `sequence_id` have timed out, and it will not repeat them.
    pub fn on_abandon(&mut self, topic: usize, producer: &str, sequence_id: u64) {
        self.topics[topic].senders.entry(producer.to_owned()).or_default().abandoned_below = sequence_id;
    }

    /// The topic's last entry, unless it has none left.
    pub fn end_of(&self, topic: usize) -> Option<Position> {
        self.topics[topic].log.last().filter(|last| !last.trimmed).map(|last| last.position)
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

    pub fn entries_logged(&self) -> usize {
        self.topics.iter().map(|topic| topic.log.len()).sum()
    }
}
