//! The checks on a feed of all the seed's topics. Its consumers have a client to themselves, whose connections end here.

mod log;

use std::collections::{BTreeMap, BTreeSet};

use ledger::meta::Swap;
use ledger::{GenerationId, LedgerId, ShardId};
use message::{Body, Chunk, Metadata, key_slot};
use pulsar_wire::{Command, Message, MessageId, SubType};
use records::partitions::partition_of;

use self::log::{Item, PartitionLog};
use super::answers::Line;
use super::ids::entry_of;
use super::{Checker, Label, Step, ensure, is_early_chunk, violated};
use crate::network::Socket;

/// It covers all of a seed's topics, and no other.
pub const FEED: &str = "persistent://public/default/t*";

pub struct Feed {
    partitions: Vec<PartitionLog>,
    /// When its declaration first succeeded.
    declared_at: Option<Step>,
    sockets: BTreeSet<Socket>,
    /// The subscription of each consumer, and of each request that awaits its answer.
    consumers: BTreeMap<u64, SubscriptionKey>,
    asked: BTreeMap<(Socket, u64), SubscriptionKey>,
    /// Only the durable ones.
    subscriptions: BTreeMap<SubscriptionKey, Subscription>,
}

/// A partition and a name.
type SubscriptionKey = (usize, String);

#[derive(Default)]
struct Subscription {
    is_ordered: bool,
    /// It is owed what was written after this.
    created_at: Option<Step>,
    /// The indices of items.
    delivered: BTreeSet<usize>,
}

impl Feed {
    pub fn new(shards: u32) -> Self {
        let partitions = (0..shards).map(|shard| PartitionLog::new(ShardId(shard))).collect();
        let (sockets, consumers, asked, subscriptions) = Default::default();
        Self { partitions, declared_at: None, sockets, consumers, asked, subscriptions }
    }

    /// Returns whether the request is from a client of the feed.
    pub fn take_request(&mut self, socket: Socket, command: &Command) -> bool {
        match command {
            Command::Subscribe(request) => {
                let Some((FEED, partition)) = partition_of(&request.topic) else { return false };
                let key = (partition as usize, request.subscription.clone());
                self.sockets.insert(socket);
                self.consumers.insert(request.consumer_id, key.clone());
                self.asked.insert((socket, request.request_id), key.clone());
                if request.durable != Some(false) {
                    let is_ordered = matches!(request.sub_type(), SubType::Exclusive | SubType::Failover);
                    self.subscriptions.entry(key).or_default().is_ordered = is_ordered;
                }
            }
            Command::GetLastMessageId(request) if self.consumers.contains_key(&request.consumer_id) => {
                self.sockets.insert(socket);
                self.asked.insert((socket, request.request_id), self.consumers[&request.consumer_id].clone());
            }
            _ => {}
        }
        self.sockets.contains(&socket)
    }
}

impl Checker {
    pub fn on_feed_declared(&mut self) {
        let now = self.step();
        self.feed.declared_at.get_or_insert(now);
    }

    pub fn is_feed_declared(&self) -> bool {
        self.feed.declared_at.is_some()
    }

    /// After an accepted loss, or a generation that a rebuild gave up, only what each message says of its source is checked.
    fn knows_feed_in(&self, partition: usize) -> bool {
        let shard = ShardId(partition as u32);
        !self.forgiven.contains(&shard) && !self.has_strayed(shard)
    }

    pub(super) fn on_pointer(&mut self, shard: ShardId, ledger: LedgerId) {
        let first = *self.feed.partitions[shard.0 as usize].ledger.get_or_insert(ledger);
        let is_free = self.topics.iter().all(|topic| topic.chain() != Some((shard, ledger)));
        ensure!(
            is_free && first == ledger || self.forgiven.contains(&shard),
            Order,
            "a pointer is written to ledger {ledger}"
        );
    }

    pub(super) fn close_feed(&mut self, swap: &Swap, generation: GenerationId) {
        let partition = swap.shard.0 as usize;
        if self.knows_feed_in(partition) {
            let extents = swap.closed.iter().flat_map(|closed| closed.ledgers.iter());
            let ends: Vec<_> = extents.map(|(ledger, extent)| (ledger, extent.entries)).collect();
            self.feed.partitions[partition].close(&mut self.ledgers, generation, &ends);
        }
    }

    /// Returns whether the answer is for a client of the feed.
    pub(super) fn take_feeds_answer(
        &mut self,
        line @ Line { socket, .. }: Line,
        command: &Command,
        body: Option<&Body>,
    ) -> bool {
        if !self.feed.sockets.contains(&socket) {
            return false;
        }
        match command {
            Command::Message(message) => {
                self.on_feed_delivery(line, message, body.expect("a delivery has a body"))
            }
            Command::Success(success) => {
                let key = self.feed.asked.remove(&(socket, success.request_id));
                if let Some(subscription) = key.and_then(|key| self.feed.subscriptions.get_mut(&key)) {
                    subscription.created_at.get_or_insert(self.now);
                }
            }
            Command::GetLastMessageIdResponse(response) if response.last_message_id.entry >= 0 => {
                let (partition, _) = self.feed.asked[&(socket, response.request_id)];
                if self.knows_feed_in(partition) {
                    self.expose_in_feed(partition, response.last_message_id);
                }
            }
            _ => {}
        }
        true
    }

    fn expose_in_feed(&mut self, partition: usize, id: MessageId) -> usize {
        let Some(position) = entry_of(id.ledger, id.entry) else {
            violated!(RightAnswer, "the feed's {id:?} names no entry")
        };
        self.feed.partitions[partition].expose(&mut self.ledgers, position)
    }

    fn on_feed_delivery(&mut self, line: Line, message: &Message, body: &Body) {
        probe::reached("feed: a message is delivered");
        let (key, id) = (self.feed.consumers[&message.consumer_id].clone(), message.message_id);
        let (Some(label), Ok(shown)) = (Label::of(&body.bytes), body.metadata()) else {
            violated!(RightAnswer, "the feed's {id:?} is no producer's message")
        };
        let source = self.topics[label.topic].name.rsplit('/').next().expect("a name has parts");
        let Some(original) = without_source(shown, source).filter(|_| *body == Body::new(body.bytes.clone()))
        else {
            violated!(RightAnswer, "the feed shows a message of {source} with {shown:?}")
        };
        self.note_version(line, message.consumer_id, Some(FEED), body);
        // An early chunk may have a stand-in for its id.
        if is_early_chunk(&shown) || !self.knows_feed_in(key.0) {
            return;
        }
        let index = self.expose_in_feed(key.0, id);
        let stored = Body::new(self.feed.partitions[key.0].items[index].payload.bytes.clone());
        // The feed has its own index, and its own number for the schema, which is judged by what it names.
        let Metadata { schema_version, index_bytes, .. } = stored.metadata().unwrap_or_default();
        let original = Metadata { schema_version, index_bytes, ..original };
        ensure!(
            (stored.metadata(), stored.payload()) == (Ok(original), body.payload()),
            Order,
            "the feed's {id:?} is delivered with other bytes than were stored"
        );
        let Some(subscription) = self.feed.subscriptions.get_mut(&key) else { return };
        if subscription.delivered.insert(index) && subscription.is_ordered {
            let skipped = self.first_owed_to(&key).filter(|&owed| owed < index);
            ensure!(skipped.is_none(), Order, "{key:?} of the feed gets item {index} without {skipped:?}");
        }
    }

    /// The index of the first item that a durable subscription has yet to be sent.
    fn first_owed_to(&self, key: &SubscriptionKey) -> Option<usize> {
        let subscription = &self.feed.subscriptions[key];
        let created_at = subscription.created_at.filter(|_| !self.may_drop() && self.knows_feed_in(key.0))?;
        let mut items = self.feed.partitions[key.0].items.iter().enumerate();
        items.position(|(index, item)| {
            !subscription.delivered.contains(&index) && self.was_sent_after(item, created_at)
        })
    }

    /// Whether it is known to be a whole message, all of which was written after `step`.
    fn was_sent_after(&self, item: &Item, step: Step) -> bool {
        if item.written_at < step
            || Metadata::of_body(&item.payload.bytes).is_ok_and(|metadata| metadata.chunk.is_none())
        {
            return item.written_at > step;
        }
        let topic = &self.topics[Label::of(&item.payload.bytes).expect("the tap has read it before").topic];
        let is_whole = |&it: &usize| topic.log[it].is_message;
        let ordinal = topic.find(item.source_position).filter(is_whole);
        // Until the declaration has succeeded, a first chunk may have been on its way without a pointer.
        let since = self.feed.declared_at.map(|declared_at| declared_at.max(step));
        ordinal
            .zip(since)
            .is_some_and(|(ordinal, since)| topic.log[topic.beginning_of(ordinal)].written_at > since)
    }

    /// What the feed, or one of its subscriptions, still lacks.
    pub fn first_owed_by_feed(&self) -> Option<String> {
        let mut subscriptions = self.feed.subscriptions.keys();
        subscriptions.find_map(|key| {
            Some(format!("{key:?} of the feed is still owed item {}", self.first_owed_to(key)?))
        })
    }

    /// A message that is stored, and not in the feed although it was sent after its declaration.
    pub fn first_unfed(&self) -> Option<String> {
        let since = self.feed.declared_at?;
        let mut known =
            self.feed.partitions.iter().enumerate().filter(|&(partition, _)| self.knows_feed_in(partition));
        known.find_map(|(_, log)| log.first_unfed(&self.ledgers, since))
    }
}

/// The metadata that its producer sent, if it shows this source as it should.
fn without_source<'a>(shown: Metadata<'a>, source: &str) -> Option<Metadata<'a>> {
    let prefix = format!("{source}/");
    let chunk = match shown.chunk {
        Some(chunk) => Some(Chunk { uuid: chunk.uuid.strip_prefix(prefix.as_bytes())?, ..chunk }),
        None => None,
    };
    let original = Metadata {
        producer_name: shown.producer_name.strip_prefix(&prefix)?,
        chunk,
        source_slot: None,
        ..shown
    };
    (shown.key_slot() == key_slot(source.as_bytes())).then_some(original)
}
