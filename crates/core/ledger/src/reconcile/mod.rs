//! The rules by which closed generations keep all their copies, and lose none.
//!
//! There is no repair master like BookKeeper's auditor. A generation's first running holder [plans](plan()) its
//! repairs, each target [settles](settle) its own, and all of it is in the generation's record, which changes only
//! by compare-and-swap. So any of them may die at any moment, and a wrong plan costs only a needless copy: a seat
//! moves only once its target has all of it, and a node [drops](GenerationStatus::action) only what no record
//! assigns to it.

mod plan;
mod roster;
mod share;
mod target;

use probe::Bug;

pub use plan::{offer, plan, reassign, resign, settle};
pub use roster::Roster;
pub use share::{Gap, gaps};
pub use target::Outlook;

use crate::lineage::Provenance;
use crate::roll_call::{Roll, RollCall, Signature};
use crate::{
    ClosedGeneration, GenerationId, Key, NodeName, Presence, Revision, RollCallId, Seat, ShardId,
    StorageRecord, Versioned,
};

/// What a storage node asks of the metadata store. Each gets exactly one [`Answer`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Question {
    /// Reads a generation's record together with its shard's.
    Read(Key),
    /// Replaces a record, if it is still at the same revision under the same roll call, and each new target's node
    /// still has that disk.
    Rewrite {
        /// The shard of the generation.
        shard: ShardId,
        /// The record as it was read.
        before: Box<Versioned<ClosedGeneration>>,
        /// What it becomes.
        after: Box<ClosedGeneration>,
        /// The one under which it was read.
        roll_call: RollCallId,
    },
    /// Asks whether any open generation still names an earlier run or disk of a node that has restarted.
    Census {
        /// The node as it is now.
        me: Seat,
        /// The shards that had such a generation at the last census. `None` reads every shard's record, which is
        /// too much to repeat.
        among: Option<Vec<ShardId>>,
    },
    /// Reads the roll call and the storage nodes.
    ReadRoll {
        /// The node's disk is empty, so it wants each shard's newest generation too.
        is_empty: bool,
    },
    /// Stops the shard of each of these generations that the store has no record of opening, and then makes every
    /// [edit](Roll::next_edit) that follows from the signature.
    Sign(Box<Signature>, Vec<Key>),
}

/// The metadata store's answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "most answers are reads")]
pub enum Answer {
    /// What the store has on this generation.
    Read(Key, GenerationStatus),
    /// A rewrite of this generation's record has applied or has lost to another. A read tells which.
    Tried(Key),
    /// What a [`Question::Census`] found.
    Census(Census),
    /// What a [`Question::ReadRoll`] found.
    Roll(Box<Roll>),
    /// A [`Question::Sign`] has been carried out.
    Signed,
    /// One of those two questions went unanswered.
    RollUnknown,
    /// The question about [this](Question::key) may have applied, or may apply at any later time.
    Unknown(Option<Key>),
}

/// One linearizable read of a generation and its shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenerationStatus {
    /// The shard's open generation, if it has one.
    pub open: Option<Key>,
    /// Whether the store remembers opening the generation.
    pub provenance: Provenance,
    /// The shard is stopped because its record holds a [`Fork`](crate::lineage::Fork).
    pub is_stopped: bool,
    /// Nothing may be deleted on the strength of the read. It may have come from a damaged copy of the store, or from a
    /// rebuild that no takeover has followed yet.
    pub is_in_doubt: bool,
    /// The record of this very generation, and not of another with its number.
    pub closed: Option<Versioned<ClosedGeneration>>,
    /// The store's latest roll call. Revisions can be compared only under one, since every restore is followed by a
    /// new one. `None` while the store may have been restored and has yet to begin it.
    pub roll_call: Option<RollCallId>,
}

/// How far a restarted node is from having caught up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Census {
    /// These shards still write to a generation that names an earlier run or disk of the node.
    Open(Vec<ShardId>),
    /// No shard does any more. These closed generations name the node, by a read made after that was found.
    Closed(Vec<(Key, Revision)>),
}

/// What a storage node's watch on the metadata store sees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// A storage node's record was written.
    Node(NodeName, StorageRecord),
    /// A storage node's lease has begun or its free space has changed. `None` means that the lease has ended.
    Presence(NodeName, Option<Presence>),
    /// A record names this node as of this revision, or has ceased to.
    Generation(Key, Option<Revision>),
    /// A roll call has begun, changed or ended.
    RollCall(RollCall),
    /// The cluster has reached this level.
    Level(crate::Level),
    /// The watch has started, or has broken. While it is broken, what is known of the other nodes may be stale.
    Following(bool),
}

/// What a node is to do with a generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// The record names the node, which must fetch whatever it lacks of its share.
    Reconcile(Versioned<ClosedGeneration>),
    /// Nothing, because its owner is still writing it.
    Open,
    /// Delete the local copy.
    Drop,
    /// The record does not name the node, but has not released it either, so the store may have forgotten a repair.
    /// The node [offers](offer) its copy.
    Offer(Versioned<ClosedGeneration>),
    /// Leave it as it is, because the store has lost writes and this may be the only copy.
    Keep,
}

impl Question {
    /// The generation that it is about, if it is about one.
    pub fn key(&self) -> Option<Key> {
        match self {
            Self::Read(key) => Some(*key),
            Self::Rewrite { shard, after, .. } => Some(after.key(*shard)),
            Self::Census { .. } | Self::ReadRoll { .. } | Self::Sign(..) => None,
        }
    }

    /// What the node is told when the store has not answered.
    pub fn unanswered(&self) -> Answer {
        match self {
            Self::ReadRoll { .. } | Self::Sign(..) => Answer::RollUnknown,
            Self::Read(_) | Self::Rewrite { .. } | Self::Census { .. } => Answer::Unknown(self.key()),
        }
    }
}

impl GenerationStatus {
    /// Decides what `node` does with its copy. It may delete it only if the store opened this very generation and a
    /// later one, the shard is not stopped, and there is no record, or the record has released the node or left the disks.
    ///
    /// Any of the node's disks counts as named, since a disk that lost only its id still has the data. `named` is
    /// the last revision at which this process saw the record name the node, under this roll call. An older release does not count,
    /// because the node may have been given the generation again in writes that the store has lost.
    pub fn action(self, generation: GenerationId, node: &str, named: Option<Revision>) -> Action {
        let is_named =
            self.closed.as_ref().is_some_and(|closed| closed.value.named().any(|named| named.node == node));
        let is_kept = match self.provenance {
            Provenance::Own => false,
            Provenance::CutShort => !is_named,
            Provenance::Foreign | Provenance::GivenUp => !probe::planted(Bug::DropForeignGeneration),
        };
        if is_kept {
            return Action::Keep;
        }
        let is_released = |closed: &Versioned<ClosedGeneration>| {
            let released = closed.value.released.get(node);
            named.zip(released).is_some_and(|(named, &released)| named <= released)
                || probe::planted(Bug::DropUnreleased)
        };
        let is_open = self.open.is_some_and(|open| open.generation == generation)
            && !probe::planted(Bug::DropOpenGeneration);
        match self.closed.filter(|closed| closed.value.is_on_disks()) {
            Some(closed) if is_named => Action::Reconcile(closed),
            Some(closed) if !is_released(&closed) => Action::Offer(closed),
            Some(_) | None if is_open => Action::Open,
            Some(_) | None if self.is_stopped && !probe::planted(Bug::DropForeignGeneration) => Action::Keep,
            Some(_) | None => Action::Drop,
        }
    }
}
