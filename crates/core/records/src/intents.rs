//! What the catalogue records of a change that takes several steps, so that the change outlives the broker that began it.

use ledger::{Revision, Versioned};
use serde::{Deserialize, Serialize};

use crate::TopicPath;

/// Tells one deletion or growth from every other. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentId(pub u64);

/// A deletion of a topic, or of a subscription from all its partitions. While it is recorded, no attach is admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The number under which the owners hold the partitions.
    pub id: IntentId,
    /// How many partitions may exist, counting those of an unfinished growth. Zero is not partitioned.
    pub partitions: u32,
    /// Until then nothing is deleted, and anyone may call it off. From then on anyone may finish it.
    pub is_decided: bool,
    /// The partitions that brokers have deleted since its author fell silent, in order.
    pub done: Vec<u32>,
}

/// What a topic is said to be growing to once its deletion is decided, since it may come back with any number.
pub const ANY_PARTITIONS: u32 = u32::MAX;

/// The path under which a *clearance* is recorded, which is the deletion of all the plain topics of a namespace. Its
/// partitions are the shards. It needs level 2.
pub fn clearance_of(namespace: &str) -> String {
    format!("{namespace}/")
}

/// Whether a deletion that is recorded under this path is a clearance. No topic's name is empty.
pub fn is_clearance(path: &str) -> bool {
    path.ends_with('/')
}

/// Whether a clearance deletes the topic with this path, if it is a plain one. An owner cannot tell a partition from a
/// topic that is only named like one.
pub fn is_cleared(path: &str) -> bool {
    crate::partitions::partition_of(path).is_none()
}

/// A growth whose new partitions may still lack some of the subscriptions. It keeps no client waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// Growths of one topic that overlap share it.
    pub id: IntentId,
    /// The first partition that may lack a subscription.
    pub from: u32,
    /// How many partitions may exist at their owners, listed or not.
    pub to: u32,
}

/// What came of trying to begin a deletion.
#[derive(Debug, PartialEq, Eq)]
pub enum Start {
    /// It is recorded, and not decided.
    Begun(Deletion),
    /// Another is under way.
    Preceded(Deletion),
    /// The topic is no longer listed.
    Gone,
    /// The topic has been made, or has grown, since the deletion was asked for.
    Newer,
}

/// What the author of such a change asks the catalogue about one topic. `metadata::catalogue::intents` carries it out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// The store's revision.
    Now,
    /// How many partitions the topic has. It is refused if the topic is not listed.
    Partitions,
    /// Refused if the quota has no room for so many.
    CheckGrowth(u32),
    /// Records a growth to so many, of the topic that had this name at that revision. A new one gets that id.
    BeginGrowth(u32, Revision, IntentId),
    /// The growth that is recorded.
    FindGrowth,
    /// How many partitions the topic had before the growth that added this one, or zero if none did.
    CountBefore(u32),
    /// Lists so many partitions, if this growth is still recorded.
    ListPartitions(u32, IntentId),
    /// Records that so many are listed, and have every subscription.
    FinishGrowth(u32, IntentId),
    /// Records a deletion of the topic that had this name at that revision, and says whether it was listed then.
    BeginDeletion(IntentId, Revision, bool),
    /// Whether a deletion is recorded for the topic, or for the one that it is a partition of.
    IsBeingDeleted,
    /// Whether it has been declared as a feed, and is not only named like one.
    IsFeed,
    /// This deletion, if it is still recorded.
    FindDeletion(IntentId),
    /// The same, after a rewriting that shows that its author is at work.
    ShowLife(IntentId),
    /// The same, once it is decided.
    Decide(IntentId),
    /// The same, once it notes these partitions as deleted.
    NoteDeleted(IntentId, Vec<u32>),
    /// Lets attaches in again, unless the deletion has been decided.
    CallOff(IntentId),
    /// Tells the brokers that the topic may come back with any number of partitions. Says whether it has any.
    AnnounceDeletion(IntentId),
    /// Forgets the topic and its deletion together.
    Forget(IntentId),
    /// Records a clearance of so many shards. This and the next two are about [its path](clearance_of).
    BeginClearance(IntentId, u32),
    /// Whether some topic of the namespace has a deletion of its own.
    IsClearancePreceded,
    /// Forgets the topics that the clearance has deleted, and then the clearance.
    ForgetCleared(IntentId),
    /// Every deletion that is under way, of whichever topic.
    AllDeletions,
    /// Has a feed's sources share its schemas from now on. Returns the revision of that, unless the feed is listed already.
    ReserveFeed,
    /// Adds to a feed's schemas those of some of its sources, from this path on.
    AdoptSchemas(TopicPath),
    /// Lists a feed with so many partitions, and says whether it is. It is not if the reservation at that revision is outdated.
    ListFeed(u32, Revision),
}

/// What a [`Call`] returns.
#[derive(Debug)]
#[allow(missing_docs, reason = "each call says what it returns")]
pub enum Reply {
    Done(()),
    Revision(Revision),
    Count(u32),
    Whether(bool),
    Growth(Option<Growth>),
    Start(Start),
    Reservation(Option<Revision>),
    OlderTopics(crate::feed::OlderTopics),
    Deletion(Option<Deletion>),
    Deletions(Vec<(TopicPath, Versioned<Deletion>)>),
}

impl Call {
    /// Whether its reply must wait until the storage nodes have saved what it has read and written.
    ///
    /// Owners go on to store a feed's numbers for their schemas, and its messages under those. If etcd were then lost with
    /// the records behind them, the same numbers could be given to other schemas.
    pub fn awaits_copies(&self) -> bool {
        matches!(self, Self::ReserveFeed | Self::AdoptSchemas(_) | Self::ListFeed(..))
    }
}
