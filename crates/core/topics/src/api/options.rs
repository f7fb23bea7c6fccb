//! What a producer or a consumer asks for when it attaches. The topic checks it.

use std::ops::RangeInclusive;

use records::{Schema, SchemaVersion, TopicName};

use super::address::Address;
use super::labels::{Labels, pair_bytes};
use super::message_id::MessageId;

/// A request to attach a producer or a consumer to a topic.
#[derive(Debug)]
pub struct Attach {
    /// Who asks.
    pub address: Address,
    /// The answer carries this back.
    pub request_id: u64,
    /// A plain topic, or one partition.
    pub topic: TopicName,
    /// Whether the catalogue may create the topic for it.
    pub may_create_topic: bool,
    /// For the catalogue to admit, before the topic sees the request.
    pub schema: Option<Schema>,
    /// Decides whether that schema can become a whole feed's.
    pub reach: records::Reach,
    /// The version under which the catalogue has admitted the schema. A producer is told it.
    pub schema_version: Option<SchemaVersion>,
    /// What it says of itself.
    pub labels: Labels,
    /// What it comes as.
    pub role: Role,
}

/// A producer's options, or a consumer's.
#[derive(Debug)]
pub enum Role {
    /// It will publish.
    Producer(ProducerOptions),
    /// It will consume.
    Consumer(ConsumerOptions),
}

/// What a producer asks for.
#[derive(Debug)]
pub struct ProducerOptions {
    /// Its resends are recognised under this name. Without one, the topic makes one up.
    pub name: Option<String>,
    /// Whether it says that it will encrypt its messages.
    pub encrypts: bool,
    /// Whether it says that it puts no plain message into a transaction's batch.
    pub has_unmixed_batches: bool,
    /// How often it says that it has reconnected.
    pub reconnections: u64,
    /// Whether it may reconnect without saying so, if its client has that quirk.
    pub may_hide_reconnection: bool,
    /// Whether it publishes devices' wills. Those were admitted with their sessions, which wait for them, so they pass limits.
    pub is_for_wills: bool,
    /// Whether it only wants its name's last sequence ID. It can send nothing, so it passes limits too.
    pub only_asks: bool,
    /// Batches of Kafka's, each with its count. If there are any, it does not attach, and nothing refuses it. Each that is
    /// stored is answered as a resend, under its place in this list. [`Done`](super::Event::Done) follows those.
    pub asks_about: Vec<(message::Series, u32)>,
    /// Whether it tolerates other producers.
    pub access: Access,
    /// The epoch at which it last had exclusive access. Without such access it only shows that the producer returns.
    pub exclusive_epoch: Option<u64>,
    /// A subscription to create at the topic's start, unless it exists.
    pub initial_subscription: Option<String>,
}

/// Whether a producer tolerates others on its topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It does.
    Shared,
    /// It is refused if there are any.
    Exclusive,
    /// It waits until there are none.
    WaitForExclusive,
    /// It evicts them.
    ExclusiveWithFencing,
}

/// What a consumer's client keeps for the broker, and shows whenever it attaches again. Any mark says that it is returning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// It says no more.
    Plain,
    /// A durable consumer has sought to this id.
    Sought(MessageId),
    /// The serial number of a reader's first connection, which tells it from any namesake.
    Reader(u64),
}

/// What a consumer asks for.
#[derive(Debug)]
pub struct ConsumerOptions {
    /// The subscription's name. It is created if it is new.
    pub subscription: String,
    /// Whether the client is known to have drawn its names at random, so that no other consumer will ever have them.
    pub has_random_name: bool,
    /// Whether its application may read other topics or partitions through the same consumer.
    pub may_have_siblings: bool,
    /// Whether it is known to be a part of a reader of several topics or partitions.
    pub has_siblings: bool,
    /// What it has been [marked](super::Event::Marked) with at an earlier attach.
    pub mark: Option<Mark>,
    /// How the subscription shares entries among its consumers.
    pub kind: SubscriptionKind,
    /// A reader's subscription is not durable: it ends with its last consumer.
    pub durable: bool,
    /// Where a new subscription starts.
    pub start: StartAt,
    /// If that is a message of a batch, and the client says which.
    pub start_index: Option<u32>,
    /// If not zero, a new reader starts this many seconds in the past instead.
    pub rollback_seconds: u64,
    /// Kept with the subscription, if it has none yet.
    pub subscription_properties: Vec<(String, String)>,
    /// The consumer's own name.
    pub name: String,
    /// Lower is served first.
    pub priority: i32,
    /// Its deliveries are stamped with this, until a request for redelivery raises it.
    pub epoch: Option<u64>,
    /// Whether it wants only the latest message of each key.
    pub reads_compacted: bool,
    /// The key slots that it wants, if it chooses its own.
    pub key_ranges: Option<Vec<RangeInclusive<i32>>>,
    /// Whether it takes a key at once, while the key's former consumer still has older messages.
    pub allows_disorder: bool,
}

/// How a subscription shares entries among its consumers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubscriptionKind {
    /// It has one consumer.
    Exclusive,
    /// One consumer gets everything, and the others stand by.
    Failover,
    /// Each entry goes to any consumer that has room.
    Shared,
    /// Each entry goes to the consumer of its key.
    KeyShared,
}

impl SubscriptionKind {
    /// As clients and operators spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Exclusive => "Exclusive",
            Self::Failover => "Failover",
            Self::Shared => "Shared",
            Self::KeyShared => "Key_Shared",
        }
    }
}

/// Where a new subscription starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartAt {
    /// At the oldest entry that is kept.
    Earliest,
    /// After the newest entry.
    Latest,
    /// At this entry and not after it: clients discard what they do not want.
    Id(MessageId),
}

impl Attach {
    /// The batches that it [asks about](ProducerOptions::asks_about).
    pub fn asks_about(&self) -> &[(message::Series, u32)] {
        if let Role::Producer(options) = &self.role { &options.asks_about } else { &[] }
    }

    /// The memory that the request takes while it waits.
    pub(crate) fn bytes(&self) -> usize {
        let pairs = |pairs: &[(String, String)]| pairs.iter().map(pair_bytes).sum::<usize>();
        let schema = self.schema.as_ref().map_or(0, |it| it.bytes() + size_of_val(&it.properties[..]));
        let names = match &self.role {
            Role::Producer(it) => {
                let names = it.name.iter().chain(&it.initial_subscription).map(String::len);
                names.sum::<usize>() + size_of_val(&it.asks_about[..])
            }
            Role::Consumer(it) => it.subscription.len() + pairs(&it.subscription_properties),
        };
        size_of::<Self>() + self.topic.as_str().len() + schema + names + self.kept_bytes()
    }

    /// The part of that which stays while the producer or consumer is attached.
    pub(crate) fn kept_bytes(&self) -> usize {
        let own = match &self.role {
            Role::Producer(_) => 0,
            Role::Consumer(it) => {
                it.name.len()
                    + it.key_ranges.as_ref().map_or(0, |ranges| ranges.len() * size_of::<[i32; 2]>())
            }
        };
        self.labels.bytes() + own
    }
}

/// The longest name of a producer, a consumer or a subscription.
pub const NAME_BYTES_MAX: usize = 1024;

impl StartAt {
    /// The id, if it names one.
    pub fn id(self) -> Option<MessageId> {
        if let Self::Id(id) = self { Some(id) } else { None }
    }
}
