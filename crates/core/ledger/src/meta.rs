//! What a broker asks of the metadata store, and what it hears from it.
//!
//! Every request is answered once. [`MetaReply::Unknown`] means exactly that: the request may have
//! applied, or may apply at any later time.

use serde::{Deserialize, Serialize};

use crate::racks;
use crate::record::{Archived, Fork};
use crate::roll_call::RollCall;
use crate::{
    ClosedGeneration, Epoch, GenerationId, Key, LedgerId, NodeName, Revision, RollCallId, ShardId,
    ShardRecord, StorageRecord, StorageState, Versioned,
};

/// Pairs a reply with its request, within one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MetaId(pub u64);

/// A broker's request to the metadata store. All reads are linearizable.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "requests are few, and most of them are swaps")]
pub enum MetaRequest {
    /// Answered with [`MetaReply::Shard`], but only while the store would take a swap.
    ReadShard(ShardId),
    /// Answered with [`MetaReply::Swapped`], or with [`MetaReply::Shard`] if the revision or the level
    /// differs or a node has [changed](Swap::can_count_on), or with [`MetaReply::Restarted`].
    Swap(Swap),
    /// Stops the shard if the generation that a seat has reported is not in its lineage. Answered with
    /// [`MetaReply::Shard`].
    ReportFork(Fork),
    /// Answered with [`MetaReply::Closed`].
    ReadClosed(ShardId),
    /// Answered with [`MetaReply::Closed`], which has that one record if it exists.
    ReadDraft(Key),
    /// Answered with [`MetaReply::Done`], or with [`MetaReply::Shard`] if the epoch differs.
    Trim(Trim),
    /// Answered as a trim is.
    Archive(Archiving),
    /// Answered with [`MetaReply::Storage`].
    ReadStorage(NodeName),
    /// Tells the balancer how busy a lane's shards are. Answered with [`MetaReply::Done`]. The record is deleted
    /// when the broker's lease ends.
    PublishLoad {
        /// Each of a broker's lanes has a record of its own.
        lane: u16,
        /// They replace all that the lane published before.
        loads: Vec<ShardLoad>,
    },
    /// Tells every lane which topics of a lane's large shards are busiest. It is answered, and ends, as a load does.
    PublishBusyTopics(u16, Vec<BusyTopics>),
    /// Answered with [`MetaReply::Loads`].
    ReadLoads,
    /// Answered with [`MetaReply::Done`]. Replaces the earlier plan.
    PublishMoves(Vec<Move>),
    /// Tells operators that the shard has stopped. Answered with [`MetaReply::Accepted`] once one of them has
    /// accepted the loss, and until then with [`MetaReply::Done`].
    ReportImpasse(ShardId, Impasse),
    /// Answered with [`MetaReply::Limits`]. If the store has lost one of these, which shards remember, it first
    /// suspends every limit that drops messages.
    CheckLimits(Vec<LimitsVersion>),
}

/// The answer to a [`MetaRequest`]. Each request says which it can get, besides [`MetaReply::Unknown`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MetaReply {
    /// The store did not answer in time. A write may have applied, or may still.
    Unknown,
    /// The request has applied.
    Done,
    /// An operator has accepted exactly the loss that the request reported.
    Accepted,
    /// The swap has applied, and the record now has this revision.
    Swapped(Revision),
    /// The shard's record now, or `None` if it has never been claimed.
    Shard(Option<Versioned<ShardRecord>>),
    /// The store has begun another roll call than the swap names. Even if the swap has applied, nothing may be done
    /// on the strength of it.
    Restarted,
    /// The records of the shard's closed generations, by their numbers.
    Closed(Vec<ClosedGeneration>),
    /// The storage node's record, or `None` if it has none.
    Storage(Option<StorageRecord>),
    /// What all the live brokers' lanes have published.
    Loads(Vec<ShardLoad>),
    /// The version of the limits now.
    Limits(LimitsVersion),
    /// The same, on the word of the seats that the broker's shards had when it asked, since the store is out of reach.
    LimitsBySeats(LimitsVersion),
}

/// One state of all the cluster's retentions, times to live and backlog limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LimitsVersion {
    /// The store's latest roll call. A restored store uses its revisions again, but only under another one.
    pub roll_call: RollCallId,
    /// When a limit was last written.
    pub changed: Revision,
}

/// Replaces a shard's record if it is still at `expected`, and in the same step closes a generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Swap {
    /// Whose record is replaced.
    pub shard: ShardId,
    /// [`Revision::ABSENT`] for a shard's first claim.
    pub expected: Revision,
    /// The record at that revision. It is compared too, because a store that was restored from a backup may have
    /// used the revision for another record.
    pub replaces: Option<Box<ShardRecord>>,
    /// What the record becomes.
    pub record: ShardRecord,
    /// The record of the generation that this closes, if there is one and it has entries.
    pub closed: Option<ClosedGeneration>,
    /// A draft that this records, or a [volume](crate::volume) that it puts in force.
    pub volume: Option<Box<ClosedGeneration>>,
    /// The seats of the new generation and of the volume, and the closed one's extra holders, each with the record that
    /// the sender expects it to have.
    pub nodes: Vec<(NodeName, StorageRecord)>,
    /// The store's latest roll call, as the broker knows it. It is over.
    pub roll_call: RollCall,
    /// The cluster's level, as the broker knows it. A shard [changes hands](Self::changes_hands) only if that is up to
    /// date. A takeover swaps after its fence, so no owner believes in a lower level than the one at which
    /// anything in its shard was written.
    pub level: crate::Level,
}

impl Swap {
    /// Whether it is a claim, or the end of a takeover, and not a roll by the shard's owner.
    pub fn changes_hands(&self) -> bool {
        let reign = |record: &ShardRecord| (record.epoch, record.open.as_ref().map(|open| open.tenure));
        self.replaces.as_deref().map(reign) != Some(reign(&self.record))
    }

    /// Whether the swap may apply, now that these records have been `found` for its `nodes`.
    ///
    /// A node that restarts looks for the records that name it, and then calls itself caught up. So no record may come
    /// to count on it afterwards for a disk that it has lost, or for a copy that it took before that restart. Nor
    /// may it name a node whose drain the sender has not heard of, since that drain may have ended.
    pub fn can_count_on(&self, found: &[StorageRecord]) -> bool {
        let is_unchanged = |((node, expected), found): (&(NodeName, StorageRecord), &StorageRecord)| {
            let mut vouchers = self.volume.iter().filter(|it| !it.is_draft()).flat_map(|it| it.holders());
            let has_copy = self.closed.as_ref().is_some_and(|closed| closed.has_extra_holder(node))
                || (vouchers.any(|holder| holder.node == *node)
                    && !probe::planted(probe::Bug::VouchOutlivesRestart));
            let has_begun_to_drain = found.state == StorageState::Draining && expected.state != found.state;
            !found.has_lost(expected.disk)
                && !has_begun_to_drain
                && (!has_copy || found.incarnation == expected.incarnation)
        };
        // The seats were chosen without regard to a pledge that the sender had not heard of.
        let may_break_pledge = |((_, expected), node): (&(NodeName, StorageRecord), &StorageRecord)| {
            let in_its_rack =
                found.iter().filter(|&other| racks::are_pledged_to_one([Some(node), Some(other)]));
            node.pledge.rack != expected.pledge.rack && in_its_rack.count() > 1
        };
        let pairs = || self.nodes.iter().zip(found);
        found.len() == self.nodes.len() && pairs().all(is_unchanged) && !pairs().any(may_break_pledge)
    }
}

/// Takes ledgers out of a closed generation, while the shard is still at `epoch`. A generation
/// with no ledger left loses its record, and its holders then drop it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trim {
    /// The shard whose generation is trimmed.
    pub shard: ShardId,
    /// The sender's claim. If the shard has been claimed since, nothing is deleted.
    pub epoch: Epoch,
    /// The owner's open generation. A store that has forgotten it trims nothing.
    pub open: Key,
    /// The closed generation to change.
    pub generation: GenerationId,
    /// The ledgers to take out of its record.
    pub ledgers: Vec<LedgerId>,
    /// Whether the sender has a bucket, and so knows what must be uploaded first. If it has none but the cluster has one, a
    /// generation that awaits its upload stays, since an earlier owner's restore point may name it.
    pub has_bucket: bool,
}

/// Records that the [bucket](crate::archive) has a closed generation, on the same conditions as a [`Trim`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Archiving {
    /// The sender's claim.
    pub epoch: Epoch,
    /// The owner's open generation.
    pub open: Key,
    /// The closed generation to change.
    pub generation: GenerationId,
    /// Its mark.
    pub archived: Archived,
    /// Whether the storage nodes may now delete it.
    pub leaves_disks: bool,
}

impl Archiving {
    /// Makes the change.
    pub fn apply(self, record: &mut ClosedGeneration) {
        record.archived = Some(self.archived);
        if self.leaves_disks {
            record.leave_disks();
        }
    }
}

/// A shard has stopped, and cannot go on without an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impasse {
    /// The claim under which it stopped. An operator's consent does not carry over to a later one.
    pub epoch: Epoch,
    /// The shard's open generation.
    pub generation: GenerationId,
    /// What the operator is told, and may be asked to accept.
    pub cause: Cause,
}

/// Why a shard is at an [`Impasse`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// More is lost than the cluster promises to survive. The text says what, and the shard goes on once an
    /// operator has accepted it.
    Loss(String),
    /// Nothing is lost, but its owner's build cannot read its state, for this reason. No operator can give that up.
    Unreadable(String),
}

/// The topics of one shard whose clients are the first to be sent to a new owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusyTopics {
    /// Their shard.
    pub shard: ShardId,
    /// By [`Self::hash_of`]. A topic that shares one only gains some time.
    pub hashes: Vec<u32>,
}

impl BusyTopics {
    /// What stands for a topic's full name.
    pub fn hash_of(name: &str) -> u32 {
        crc32c::crc32c(name.as_bytes())
    }
}

/// How busy one shard has lately been. The balancer plans its moves from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    /// A shard that the publishing lane owns.
    pub shard: ShardId,
    /// Publishes and deliveries a second.
    pub rate: u32,
    /// The work of the shard's lane had to wait, so the true demand may be above `rate`.
    pub is_overloaded: bool,
}

/// The balancer's request that a broker take a shard over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The shard to move.
    pub shard: ShardId,
    /// The shard's epoch when the move was planned. Any claim raises it, so a move applies at most once.
    pub epoch: Epoch,
    /// The broker that is to claim it.
    pub to: NodeName,
}

impl Move {
    /// No broker has this name.
    const ANYBODY: &str = "\0";

    /// A move to nobody, by which the shard's owner asks that any planned move of it be put off for a moment.
    pub fn hold(shard: ShardId, epoch: Epoch) -> Self {
        Self { shard, epoch, to: NodeName::default() }
    }

    /// Whether it is such a [hold](Self::hold).
    pub fn is_hold(&self) -> bool {
        self.to.is_empty()
    }

    /// A move to anybody, by which the shard's owner says that its planned move need wait no longer. It is level 2.
    pub fn invitation(shard: ShardId, epoch: Epoch) -> Self {
        Self { shard, epoch, to: Self::ANYBODY.into() }
    }

    /// Whether it is one of those.
    pub fn is_invitation(&self) -> bool {
        self.to == Self::ANYBODY
    }
}
