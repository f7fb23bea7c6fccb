//! What an operator can ask of a topic's owner, and what it answers.
//!
//! The topic is one that clients attach to: a plain topic, or a single partition. Both types can be
//! serialized, since a broker passes on what it is asked about another's topics.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;

use bytes::Bytes;
use ledger::{Epoch, GenerationId, WallTime};
use records::TopicName;
use records::intents::IntentId;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::backlog::Drops;
use super::event::LastId;
use super::flow::Rate;
pub use super::former_names::FormerNames;
pub use super::mark::Mark;
use super::message_id::MessageId;
use super::refusal::Refusal;

/// Pairs an outcome with its request. A driver never uses an id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// What an operator asks of one topic.
#[derive(Clone, Debug)]
pub struct Request {
    /// A plain topic, or one partition.
    pub topic: TopicName,
    /// What is to be done.
    pub verb: Verb,
}

/// What an operator can ask. Every change is answered once it is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    /// Answered with [`Outcome::At`], even by the owner.
    Locate,
    /// Answered with a report. Without a `barrier` it comes even while the shard is stuck, but may be stale.
    Inspect {
        /// Whether the owner must first show that it still is the owner.
        barrier: bool,
    },
    /// Makes the topic's clients attach again.
    Unload,
    /// Deletes its messages and subscriptions, whoever is attached.
    Delete,
    /// Makes the topic refuse all messages from now on.
    Terminate,
    /// How many entries a Shared or Key_Shared consumer may hold. Zero is no limit, and `None` the lane's.
    LimitUnacked(Option<u32>),
    /// Answered with [`Outcome::Entry`].
    PeekId(MessageId),
    /// The same, for the subscription's `nth` unacked entry, counted from 1.
    PeekUnacked {
        /// The subscription's name.
        name: SmolStr,
        /// Counted from 1.
        nth: u64,
    },
    /// The same, for the entry so many `steps` after a place, or before it if they are negative.
    PeekFrom {
        /// An entry, or the earliest, or the place after the latest.
        place: MessageId,
        /// In entries.
        steps: i64,
    },
    /// Creates a durable subscription.
    Subscribe {
        /// The subscription's name.
        name: SmolStr,
        /// Where it starts.
        start: MessageId,
        /// What it is to be labelled with.
        properties: BTreeMap<String, String>,
    },
    /// Deletes a subscription.
    Unsubscribe {
        /// The subscription's name.
        name: SmolStr,
        /// Whether to do so even if it has consumers.
        force: bool,
    },
    /// Moves a subscription to an entry.
    SeekId {
        /// The subscription's name.
        name: SmolStr,
        /// The entry.
        id: MessageId,
        /// Unless it is empty, the messages of that entry's batch that are wanted, as in an ack.
        unacked: Vec<i64>,
    },
    /// Moves a subscription to the first entry that was published at a time or later.
    SeekTime {
        /// The subscription's name.
        name: SmolStr,
        /// By the producers' clocks.
        time: WallTime,
    },
    /// Acks what was stored before this time.
    Expire {
        /// The subscription's name.
        name: SmolStr,
        /// By the brokers' clocks.
        before: WallTime,
    },
    /// The same for every durable subscription.
    ExpireAll {
        /// By the brokers' clocks. `None` is all that is stored.
        before: Option<WallTime>,
    },
    /// Acks this many of the oldest unacked entries.
    Skip {
        /// The subscription's name.
        name: SmolStr,
        /// How many. A batch counts as one.
        entries: u64,
    },
    /// Replaces a subscription's properties.
    SetProperties {
        /// The subscription's name.
        name: SmolStr,
        /// What it is to be labelled with.
        properties: BTreeMap<String, String>,
    },
    /// Answered at once with [`Outcome::Mark`].
    Mark,
    /// Carries out the verb in one step with a check, or else answers [`Outcome::Changed`]. A request can be held up
    /// anywhere for any time, so every change is sent in this way.
    If(Condition, Box<Verb>),
    /// Refused if clients use the topic, or its subscription of this name.
    CheckUnused(Option<SmolStr>),
    /// Sends the topic's attaches to the catalogue, which keeps them waiting while this deletion is recorded there.
    /// The first that it admits ends the hold.
    Hold {
        /// The deletion that needs the hold.
        deletion: IntentId,
        /// Whether to hold it even if it has clients.
        force: bool,
        /// Whether only the clients of one subscription count.
        subscription: Option<SmolStr>,
    },
    /// Ends a hold, so that attaches no longer need the catalogue.
    Release,
    /// A consumer's own request, which has reached another broker, or has come while it was not attached.
    Relay {
        /// Its subscription's name.
        subscription: SmolStr,
        /// The key of its saved place, if it is a reader.
        reader: Option<u64>,
        /// What it asks.
        request: Relayed,
        /// For a seek, the epoch of the owner to which the consumer was last attached. It needs level 2.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        attached_under: Option<Epoch>,
    },
    /// Tells a topic's first partition that a growth has added these.
    NoteGrowth(Range<u32>),
    /// Notes where a partition ends, for a subscription that is about to be made on the first one.
    Bookmark(Bookmark),
    /// Whether the owner would hold back a lookup from this host. It answers [`Outcome::ClientsAwaited`] if so, and else
    /// [`Outcome::Done`].
    HoldsLookup(super::Host),
    /// A question about transactions, or an order to abort one.
    Transactions(super::transactions::Inquiry),
    /// Creates a feed's partition if it is new, and answers once every later message of its sources is sure to join it.
    BeginFeed,
    /// Tells a topic the numbers that feeds have for the versions of its own schema.
    TranslateSchemas(Vec<u32>),
    /// Has all that can be read now compacted. It is answered once that has begun.
    Compact,
    /// Says that the topic's schemas have been deleted, so that its owner admits none from memory.
    ForgetSchemas,
    /// One of the two steps of a [`Self::SeekId`] or a [`Self::SeekTime`] that must move several partitions or none.
    Reset(ResetStep, Box<Verb>),
    /// Lets clients into a partition whose growth may have been lost. Its broker first gives it the topic's subscriptions.
    Inherit,
    /// Lifts the refusals of Go's batches and of its plain acks of batches, until its next transaction. It needs level 2.
    AllowBatches,
    /// A [`Self::Hold`] by force of the plain topics that this shard has of the namespace. It is answered with
    /// [`Outcome::Changed`] until all are held. It needs level 2.
    HoldAll {
        /// The clearance that needs the holds.
        deletion: IntentId,
        /// A topic that has been made or changed since is not held.
        mark: Mark,
    },
    /// Deletes the topics that this shard holds for that clearance, and is answered alike. It needs level 2.
    DeleteHeld(IntentId),
    /// Acks all that lies before a place. It needs level 2.
    SkipBefore {
        /// The subscription's name.
        name: SmolStr,
        /// An entry, or the place after one.
        place: MessageId,
    },
    /// Answered with the [`Outcome::Bytes`] of all that lies at this place or later. It needs level 2.
    WeighFrom(MessageId),
    /// Answered with the [`Outcome::Bracket`] of this publish time, or [`Outcome::NoEntry`] if nothing can be read. It needs level 2.
    Bracket(WallTime),
}

/// How much of an operator's seek is to be done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResetStep {
    /// It is refused if the seek would be, and moves nothing.
    Check,
    /// Every partition has passed the check, so no limit that has been reached since refuses it.
    Move,
    /// Both at once.
    Both,
}

/// A request for bookmarks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The subscription's name.
    pub name: SmolStr,
    /// All the partitions that are asked. The first one's broker passes the request on to each.
    pub partitions: Range<u32>,
    /// When a consumer last deleted a subscription of this name from the first partition, in milliseconds, or zero.
    pub unsubscribed_at: u64,
}

/// What can be asked on a consumer's behalf.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relayed {
    /// Answered with [`Outcome::LastId`].
    LastId,
    /// A seek to an entry.
    SeekId {
        /// The entry.
        id: MessageId,
        /// Unless it is empty, the messages of that entry's batch that are wanted.
        unacked: Vec<i64>,
        /// Whether a reader will name that id when it attaches again.
        will_name_it: bool,
        /// The index of the message that it has named, if it must be told that as its cursor.
        index: Option<u32>,
    },
    /// A seek to a publish time.
    SeekTime(WallTime),
    /// A reader that is away has every entry up to this one in its queue, or has read it.
    Queued(MessageId),
}

impl Verb {
    /// What is to be done, whatever the condition.
    pub fn bare(&self) -> &Self {
        if let Self::If(_, verb) | Self::Reset(_, verb) = self { verb.bare() } else { self }
    }

    /// Whether it gives its topic a place in the shard, if it has none.
    pub fn may_create_topic(&self) -> bool {
        matches!(
            self.bare(),
            Self::Subscribe { .. }
                | Self::Terminate
                | Self::LimitUnacked(_)
                | Self::NoteGrowth(_)
                | Self::BeginFeed
                | Self::Compact
                | Self::TranslateSchemas(_)
        )
    }
}

/// Names the topic that a change is meant for, among all that have had its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It has the same owner as at the mark, and what the verb is about has not been made or changed by an operator since.
    Unchanged(Mark),
    /// This deletion holds it.
    HeldFor(IntentId),
    /// It has no clients, or only the subscription that the verb names has none. Otherwise the answer is that of [`Verb::CheckUnused`].
    Unused,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The change is durable.
    Done,
    /// The topic as its owner sees it.
    Report(Box<TopicReport>),
    /// The entry that was peeked at, with its body's bytes.
    Entry(MessageId, Bytes),
    /// The topic has no such entry.
    NoEntry,
    /// The broker that serves the topic.
    At(Location),
    /// No client has attached to it yet.
    UnusedTopic,
    /// The topic has no subscription of that name.
    NoSubscription,
    /// The topic already has a subscription of that name.
    SubscriptionExists,
    /// Nothing was done, for this reason.
    Refused(String),
    /// Nothing was done, because the shard is between owners. Ask again.
    NotNow,
    /// The shard was lost meanwhile, and the change may or may not have been made.
    Interrupted,
    /// The present moment, for a [`Condition`].
    Mark(Mark),
    /// Nothing was done, because the condition does not hold.
    Changed,
    /// Nothing was done, because clients that were sent away may be on their way back.
    ClientsAwaited,
    /// Where the topic ends.
    LastId(LastId),
    /// What a coordinator or a topic knows of transactions.
    Transactions(Box<super::transactions::Report>),
    /// An estimate of a size. Only a verb of level 2 is answered so.
    Bytes(u64),
    /// Where a search by publish time has to look. Only a verb of level 2 is answered so.
    Bracket {
        /// All entries before this one are earlier than that time.
        first: MessageId,
        /// The last entry of which `disorder` holds.
        last: MessageId,
        /// By how many milliseconds the publish times between the two may be out of order.
        disorder: u64,
    },
}

/// Where a topic's owner is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// For clients.
    pub broker_url: String,
    /// For the admin API.
    pub host: SmolStr,
    /// For the admin API.
    pub http_port: u16,
}

/// A topic as its owner sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopicReport {
    /// Since the topic came to its present owner.
    pub totals: Traffic,
    /// In each second, over the last few.
    pub rates: Traffic<f32>,
    /// Oldest first.
    pub ledgers: Vec<LedgerReport>,
    /// The last entry, and its size if it is a batch.
    pub last: Option<(MessageId, Option<u32>)>,
    /// The topic's own limit, if it has one.
    pub unacked_max: Option<u32>,
    /// The epoch of the last producer that had exclusive access.
    pub exclusive_epoch: Option<u64>,
    /// Those that are attached.
    pub producers: Vec<ProducerReport>,
    /// Durable ones and readers.
    pub subscriptions: Vec<SubscriptionReport>,
    /// The producers were too many to describe, and only the first is listed.
    pub omits_producers: bool,
    /// Likewise the consumers. No subscription lists more than one, and that one without its properties.
    pub omits_consumers: bool,
    /// `None` if it has never been compacted.
    #[serde(default)]
    pub compaction: Option<CompactionReport>,
    /// Whether it has been compacted, or has a threshold for that.
    #[serde(default)]
    pub keeps_keys: bool,
    /// If it is a first partition, the durable subscriptions that have been deleted from it.
    #[serde(default)]
    pub unsubscribed: FormerNames,
    /// The last entry that is not aborted, if that waits for an open transaction.
    #[serde(default)]
    pub last_waiting: Option<MessageId>,
    /// Its number among all the topics that its shard has had, which tells it from an earlier one of its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordinal: Option<u64>,
}

/// How far a topic is compacted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionReport {
    /// Whether a pass is under way, or is to come.
    pub is_running: bool,
    /// How many messages the newest table has.
    pub messages: u64,
    /// Its size.
    pub bytes: u64,
    /// The size of the entries that it does not account for.
    pub uncompacted_bytes: u64,
}

/// A topic's messages and bytes, as totals or as rates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic<N = u64> {
    /// Messages published.
    pub messages_in: N,
    /// Bytes published.
    pub bytes_in: N,
    /// Messages delivered.
    pub messages_out: N,
    /// Bytes delivered.
    pub bytes_out: N,
}

/// One of a topic's ledgers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerReport {
    /// The generation in which it was written.
    pub generation: GenerationId,
    /// As message ids have it.
    pub number: i64,
    /// How many entries it has.
    pub entries: u64,
    /// Their size.
    pub bytes: u64,
}

/// A producer that is attached.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProducerReport {
    /// The name that it chose or was given.
    pub name: SmolStr,
    /// What it says of itself.
    pub client: ClientReport,
    /// What it has had stored.
    pub rate: Rate,
    /// Whether it has exclusive access.
    pub exclusive: bool,
}

/// What a producer or a consumer says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientReport {
    /// Its library's name and version.
    pub version: SmolStr,
    /// What the application has labelled it with.
    pub properties: BTreeMap<String, String>,
    /// What the broker knows of its connection. It needs level 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub connection: Option<ConnectionReport>,
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionReport {
    /// The subject of its token, if it has shown one.
    pub subject: Option<SmolStr>,
    /// Its IP address, or that of its gateway. A broker that passes a device's messages on has none.
    pub address: Option<SmolStr>,
    /// Whether the address is a gateway's, which hides the client's own.
    pub is_behind_gateway: bool,
    /// When the client said what it is.
    pub since: WallTime,
}

/// A subscription or a reader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubscriptionReport {
    /// It is unique within its topic.
    pub name: SmolStr,
    /// False for a reader.
    pub durable: bool,
    /// What the application has labelled it with.
    pub properties: BTreeMap<String, String>,
    /// As Pulsar spells it. `None` without consumers.
    pub kind: Option<SmolStr>,
    /// Entries that are not wholly acked; a batch counts as one.
    pub backlog: u64,
    /// About how many unacked messages they have.
    pub backlog_messages: u64,
    /// About their size. A backlog limit goes by the least that this can be.
    pub backlog_bytes: u64,
    /// Since when the oldest has waited, if any does. A delayed message waits from its time, which may be still to come.
    pub waiting_since: Option<WallTime>,
    /// What it sends to its consumers.
    pub rate: Rate,
    /// About how many messages have been acked on its behalf.
    pub dropped: Drops,
    /// When the oldest unacked entry was stored, or earlier by at most an eighth of its age. `None` without a backlog.
    pub oldest_stored_at: Option<WallTime>,
    /// About how many entries of the backlog wait for their delivery time.
    pub delayed: u64,
    /// Everything up to here is acked.
    pub acked_through: MessageId,
    /// So are this many separate ranges beyond it.
    pub acked_ranges: u64,
    /// Those that are attached.
    pub consumers: Vec<ConsumerReport>,
    /// Exactly how many entries have been acked on its behalf since the cluster reached level 2. `None` until then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_entries: Option<Drops>,
}

/// A consumer that is attached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerReport {
    /// The name that its client gave it.
    pub name: SmolStr,
    /// What it says of itself.
    pub client: ClientReport,
    /// How many more messages it has asked for. It is negative after a batch that was larger than that.
    pub permits: i64,
    /// How many entries it has been sent and has not acked.
    pub unacked: u64,
    /// Whether it is the one that an Exclusive or Failover subscription serves.
    pub active: bool,
    /// When it last sent an ack, if it has since it attached. It needs level 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_acked_at: Option<WallTime>,
}

impl From<Refusal> for Outcome {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.message.into())
    }
}
