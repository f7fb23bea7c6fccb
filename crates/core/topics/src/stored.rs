//! The types of [`formats::STATE_LEDGER`], and nothing else.
//!
//! They are made of numbers, strings and identifiers, and of no type that a topic keeps in memory. So the rest
//! of this crate can be reshaped freely, while any edit here changes stored bytes. See `crates/core/formats/README.md`.

mod acks;
mod backlog;
mod compaction;
mod devices;
mod entries;
mod feed;
mod groups;
mod quirks;
mod subscription_id;
mod transactions;

use std::ops::Range;

use ledger::meta::LimitsVersion;
use ledger::{GenerationId, WallTime};
use records::TopicName;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;

pub use self::acks::Acks;
pub use self::backlog::{BacklogRecord, SavedSizeSpan, SavedSizes};
pub use self::compaction::{
    CompactionRecord, Deletion, Deletions, Prepared, RowForm, RowHead, SavedBlock, SavedTable, View,
    ViewDoubt, ViewStart,
};
pub use self::devices::{
    DeviceRecord, DueWill, GuestRecord, Handing, Presence, RecoveredEntry, SavedFilters, SavedSession,
};
pub use self::entries::{EntriesRecord, FarAhead, KnownBatch, Leaps, SavedBatch, SavedLedger, Spacing};
pub use self::feed::{FeedRecord, IndexedPointer, Pointer};
pub use self::groups::{Commit, GroupPartition, GroupRecord, Release, SavedGroup, SavedMember};
pub use self::quirks::{FormerUse, PossibleZero, QuirkRecord, SkipRisk};
pub use self::subscription_id::SubscriptionId;
pub use self::transactions::{CoordinatorRecord, SavedHold, SavedSet, Sighting, TransactionRecord};
pub use crate::api::Host;
use crate::api::{Counting, FormerNames};
use crate::expected_clients::Clients;

/// Follows the version byte in each entry, and is followed by some of a commit's bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    /// How many entries back the last whole snapshot begins, if there is one yet. A recovered ledger
    /// is a prefix, so whoever finds this entry finds those too.
    pub snapshot_distance: Option<u64>,
    /// Whether this entry begins a commit.
    pub first: bool,
    /// Whether it ends one.
    pub last: bool,
}

/// Each record is about one topic, whose ledger id precedes it. A record's place in this list is its number.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// A new topic.
    Created(TopicName),
    /// The topic's older ledgers may be deleted.
    Trimmed(SavedStart),
    /// A producer has been given exclusive access, at this epoch.
    ExclusiveEpoch(u64),
    /// With this, the names account for exactly the entries before `end`.
    Checkpoint {
        /// An offset.
        end: u64,
        /// That of the entry before `end`, if it is a batch. `EarlyChunks` do not count.
        last_batch_size: Option<u32>,
        /// What has changed in the producers' names.
        names: SavedNames,
    },
    /// A new subscription, at the start of its topic until acks say otherwise.
    Subscribed(SubscriptionId, SmolStr),
    /// Acks to add to a subscription's cursor.
    Acked(SubscriptionId, Acks),
    /// A seek: every earlier ack is void. A snapshot repeats it while acks from before it may still arrive,
    /// or while the quiet that follows it may not be over.
    Rewound(SubscriptionId),
    /// A subscription is deleted.
    Unsubscribed(SubscriptionId),
    /// Its subscriptions have gone before. The ledger id may later be `Created` again.
    Deleted,
    /// In a snapshot, stands for a deleted topic's `Created`.
    Vacant,
    /// The topic takes no more messages.
    Terminated,
    /// An operator has set or removed the topic's limit on unacked entries.
    UnackedMax(Option<u32>),
    /// Follows `Created` or `Vacant`, unless the ordinal is the ledger id.
    Ordinal(u32),
    /// A subscription's properties, as names and values.
    Properties(SubscriptionId, Vec<(String, String)>),
    /// When the entries up to the checkpoint were stored. Each span builds on the one before it.
    Stored(SavedSpans),
    /// An earlier build's `Delayed`. It is ignored, since it may take in a plain entry that a transaction held.
    Postponed(SubscriptionId, Vec<SavedStretch>),
    /// In a snapshot, follows `Checkpoint`. A name that a later checkpoint mentions has had a producer since.
    Aged(SavedAges),
    /// A reader's place, or that it has none any more.
    Place(ReaderKey, Option<SavedPlace>),
    /// The chunked messages that lack their last chunk at the checkpoint. It replaces the last such list.
    Uploads(Vec<SavedUpload>),
    /// Stretches from a first chunk to a last chunk in a later ledger, the end included. It replaces the last such list.
    Crossings(Vec<Range<u64>>),
    /// Follows `Checkpoint`, under Pulsar's deduplication. The numbers that some names' producers may yet use.
    Counted(SavedCounts),
    /// The newest limits that the shard has seen. It is written about the first topic, and outlives it.
    LimitsSeen(LimitsVersion),
    /// Format 2's form of [`EntriesRecord::Bygone`]: the offsets and the number of each ledger. Their ids are dense.
    Bygone(Vec<(Range<u64>, i64)>),
    /// The deletion with this number holds the topic's attaches, or none does any more.
    Held(Option<u64>),
    /// This subscription's consumers; or, without one, the topic's producers and readers.
    InUse(Option<SubscriptionId>, Clients),
    /// The offset at which the topic's ledger in this generation begins. No earlier record names an offset in a later ledger.
    Anchor(SavedStart),
    /// `Crossings` leaves out no message that begins at this offset or later. Older builds stored chunks without it.
    TrackedFrom(u64),
    /// In place of `Ordinal`, for a topic that was made after its shard had used up its tags.
    LateOrdinal(u64),
    /// The topic is a first partition, and growths have added these others.
    Grown(Range<u32>),
    /// The latest row of chunks before the checkpoint of which none is its message's last.
    EarlyChunks(Range<u64>),
    /// What the workarounds for clients keep.
    Quirk(QuirkRecord),
    /// The sizes of entries, and the counts of drops.
    Backlog(BacklogRecord),
    /// Where the topic's entries are, and when they were stored.
    Entries(EntriesRecord),
    /// What transactions keep.
    Transaction(TransactionRecord),
    /// Feeds and their sources.
    Feed(FeedRecord),
    /// The sessions of devices, and retained messages.
    Devices(DeviceRecord),
    /// Tables, and who reads them.
    Compaction(CompactionRecord),
    /// Where a subscription's delayed entries are, given the acks before this record. It replaces the last such list.
    Delayed(SubscriptionId, Vec<SavedStretch>),
    /// The topic is a first partition, and these subscriptions have been deleted from it too.
    FormerSubscriptions(FormerNames),
    /// Whether the topic is a partition that may lack what a growth had given it.
    AwaitsInheritance(bool),
    /// The topic stands for a home, which keeps the consumer group with this namespace and name.
    Group(SmolStr, Box<GroupRecord>),
}

/// A chunked message that lacks its last chunk.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedUpload {
    /// The fingerprint of its uuid, under a key of zeros.
    #[serde(with = "postcard::fixint::le")]
    pub uuid: u64,
    /// That of the chunk that must come next.
    pub index: u32,
    /// How many chunks it has.
    pub count: u32,
    /// Its whole size.
    pub bytes: u32,
    /// That of its latest chunk.
    pub publish_time: u64,
    /// The fingerprint of the cluster from which it is replicated. Only release 0.1.0 writes one, and it is ignored.
    pub origin: Option<u64>,
    /// The offset of its first chunk.
    pub first: u64,
    /// Whether it took the place of an unfinished message with the same uuid and size.
    pub is_contested: bool,
}

/// Where a topic begins, once its older ledgers have been trimmed.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedStart {
    /// Its oldest ledger is in this generation or a later one.
    pub generation: GenerationId,
    /// The offset of that ledger's first entry.
    pub offset: u64,
}

/// A commit mostly has one.
pub type SavedSpans = SmallVec<[SavedSpan; 2]>;

/// A span of a topic's timeline, given by its differences from the span that was saved before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSpan {
    /// How far the end has advanced.
    pub entries: u64,
    /// How far the time of the last entry has advanced, in milliseconds like the rest.
    pub elapsed: u64,
    /// From the first entry's time to the last one's.
    pub width: u64,
    /// How far the latest publish time has advanced.
    pub published: u64,
    /// The most by which a publish time is behind an earlier entry's.
    pub disorder: u64,
}

/// Offsets at which every unacked entry is a delayed one.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedStretch {
    /// Where they are in the topic.
    pub offsets: Range<u64>,
    /// None of them is due before this.
    pub due: WallTime,
    /// About how many they are.
    pub entries: u64,
}

/// All of a topic's producer names, or what has changed in them since the last checkpoint.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedNames {
    /// The topic's secret for fingerprints, if it is new.
    pub key: Option<[u8; 16]>,
    /// The ids of the names that are gone.
    pub forgotten: Vec<u64>,
    /// The names that are new or have changed.
    pub names: SmallVec<[SavedName; 1]>,
}

/// Offsets are given as distances back from the checkpoint's end, since those take a byte or two.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedName {
    /// It stands for the name in later records.
    pub id: u64,
    /// Its text and its subject, if it is new.
    pub identity: Option<(SmolStr, SmolStr)>,
    /// The sequence number after that of its last complete message.
    pub complete_end: u64,
    /// How far the messages that lack their last chunk go beyond that.
    pub begun_beyond: u64,
    /// The start and the end of each stretch whose fingerprints are gone.
    pub removed: SmallVec<[(u64, u64); 1]>,
    /// The fingerprints that are new.
    pub added: SmallVec<[SavedEntry; 2]>,
}

/// For how long a topic's fingerprints and names have been kept, at least.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedAges {
    /// An offset.
    pub old_end: u64,
    /// The age of the entries before that offset.
    pub seconds: u64,
    /// The ids of the names without a producer, each with the seconds for which it has had none.
    pub away: Vec<(u64, u64)>,
}

/// A commit mostly has one.
pub type SavedCounts = SmallVec<[SavedCount; 1]>;

/// The sequence numbers that a name's producer is not known to have used.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedCount {
    /// The name's.
    pub id: u64,
    /// How its client numbers messages.
    pub counting: Counting,
    /// Whether it may begin its count again.
    pub recount: Recount,
    /// Whether an entry has come with a lower number than an earlier one.
    pub is_disordered: bool,
    /// Whether some of the numbers may have been used after all.
    pub is_vague: bool,
    /// A batch whose numbers are all below this has been sent by the name's earlier producers, if its first has.
    pub earlier_end: u64,
    /// What is left of the gaps for which there was no room.
    pub given_up: Option<GivenUp>,
    /// The earlier gaps that begin below this number stay.
    pub from: u64,
    /// The others, in order.
    pub gaps: SmallVec<[Range<u64>; 1]>,
}

/// Gaps that are no longer kept, because no send had ever come for one, or their client has counted anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenUp {
    /// Where the first began.
    pub from: u64,
    /// That of the entry at which the last went. No send that was waiting for one then is dated later.
    pub publish_time: u64,
}

/// Whether a client may give new messages the numbers of those that it is about to resend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recount {
    /// It will not.
    Over,
    /// It will if it reconnects now.
    Possible,
    /// It may have done so, and so no number is used up.
    UnderWay,
    /// It may have numbered messages while its first attach was on its way. If so, it will send a 0.
    IfItSendsZero,
}

/// One entry's fingerprint.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedEntry {
    /// How far the entry lies before the checkpoint's end.
    pub distance: u64,
    /// The keyed hash of its bytes.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
}

/// Stands for a reader within its topic. It is the fingerprint, under a key of zeros, of the subject of its token, the
/// names of its subscription and of its consumer, and that consumer's id, encoded like a record. A bookmark's is that of
/// its subscription's name alone, and the time at which a consumer last deleted that subscription has the name and a zero.
/// Both keep a time in place of a request's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReaderKey(#[serde(with = "postcard::fixint::le")] pub u64);

/// Where a reader is.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedPlace {
    /// Where it last asked to start, unless it has sought since to a place that it cannot name.
    pub asked: Option<SavedAsk>,
    /// The id of the request in which it asked.
    pub request_id: u64,
    /// The offset at which that request, or the seek, put it.
    pub origin: u64,
    /// It has acked every entry before this offset.
    pub floor: u64,
    /// For how long it has been away, at least.
    pub away_seconds: u64,
    /// Whether its first request named a message id.
    pub began_at_id: bool,
    /// The index in a batch that it named with `asked`.
    pub index: Option<u32>,
    /// How it came by the start in `asked`.
    pub reason: StartReason,
    /// Whether it has been told to ask again since its last attach.
    pub was_refused: bool,
}

/// How a reader came by its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StartReason {
    /// Its application chose it, and may want the entry there.
    Chosen,
    /// By a seek of whose success it may not have heard.
    Sought,
    /// It is the last message that its application took.
    Taken,
}

/// Where a reader has asked to start.
#[derive(Debug, Serialize, Deserialize)]
pub enum SavedAsk {
    /// At the oldest entry.
    Earliest,
    /// After the newest.
    Latest,
    /// At the message id with this ledger and entry.
    Id(i64, i64),
}
