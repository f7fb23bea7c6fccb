//! The records in the metadata store. None is on the path of a publish, a delivery or an ack.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{
    ClusterId, DiskId, Epoch, Extent, Extents, GenerationId, Incarnation, Key, LedgerId, NodeName, Ranges,
    Replication, Revision, RollCallId, SeatSet, ShardId, SwapId, Tenure, WallTime,
};

/// A record with the revision at which it was last written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned<T> {
    /// A compare-and-swap of the record expects this.
    pub revision: Revision,
    /// The decoded record.
    pub value: T,
}

/// Written once, when the cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// Storage nodes write it into their data directories, and refuse to join any other cluster.
    pub id: ClusterId,
    /// How many shards the topics are hashed into. It can never change.
    pub shards: u32,
    /// How many copies every generation has.
    pub replication: Replication,
}

/// One run of a broker process. A restarted broker owns none of the shards that it had, and must claim them again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The broker's configured name, which is the same in every run.
    pub name: NodeName,
    /// Tells this run from the others.
    pub incarnation: Incarnation,
}

/// Who serves a shard and where it writes. Absent until the shard is first used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    /// Rises with each claim of the shard, and when a fork stops it.
    pub epoch: Epoch,
    /// The last claimer. It may have died since.
    pub owner: Owner,
    /// `None` between a shard's first claim and its first generation.
    pub open: Option<OpenGeneration>,
    /// Lets a writer whose reply was lost find out whether its swap applied.
    pub written_by: SwapId,
    /// Set while the shard is stopped because the store has forgotten part of its history.
    pub fork: Option<Box<Fork>>,
    /// An operator has given up every generation below this number that the store did not open.
    pub given_up_below: GenerationId,
    /// From a claim until its takeover is complete, the run that opened `open`. That may not have been fenced yet, and so may
    /// still confirm entries. Level 1 notes none.
    pub predecessor: Option<Incarnation>,
}

/// Evidence that a shard has generations which the metadata store has no record of, as happens when the store is
/// restored from a backup. While a shard's record holds one, the shard is not served and nothing of it is deleted.
/// It is kept in the store that is wrong, so it outlasts every restart, and is gone when the right store is back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The newest such generation that has been reported.
    pub newest: Key,
    /// A storage node that knows of it.
    pub reported_by: NodeName,
    /// Release 0.1.0 has begun to replace the shard's records with another store's, so an operator cannot accept them. No
    /// later build sets it.
    pub is_importing: bool,
}

/// The version of the formats under which a generation was opened. It says what its entries' bytes and IDs mean, and
/// never changes, wherever they are copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GenerationFormat {
    /// It is from before the upgrade to version 3.
    V2,
    /// What this build opens.
    #[default]
    V3,
}

/// The generation that a shard writes to. Its seats never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenGeneration {
    /// Its number within the shard.
    pub id: GenerationId,
    /// The tenure of the owner that opened it.
    pub tenure: Tenure,
    /// What BookKeeper calls the ensemble. `None` is an empty seat: too few nodes were alive, and repair fills it
    /// after the close.
    pub seats: Vec<Option<Seat>>,
    /// What its entries mean.
    pub format: GenerationFormat,
}

/// One member of an open generation's ensemble: a storage node, with the disk and the run that it had when the
/// generation was opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The node that takes the appends.
    pub node: NodeName,
    /// If the node later has another disk, everything that this seat took is gone.
    pub disk: DiskId,
    /// If the node restarts, it refuses all further appends for this seat.
    pub incarnation: Incarnation,
}

/// A disk that keeps a copy of a closed generation. It is what a [`Seat`] becomes, since restarts no longer matter.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// The node to read from.
    pub node: NodeName,
    /// The copy is gone if the node now has another disk.
    pub disk: DiskId,
}

/// A generation whose ledgers have their final ends. One with no entries leaves no record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedGeneration {
    /// Its number within the shard.
    pub id: GenerationId,
    /// The tenure of the owner that opened it.
    pub tenure: Tenure,
    /// By the clock of the broker that closed it.
    pub closed_at: WallTime,
    /// Who keeps each seat's share. Repair may move a seat to another node. It has no seats once only the bucket keeps it.
    pub seats: Vec<Option<Holder>>,
    /// Further nodes that hold some of it: those that took recovered entries when too few seats could, and those
    /// that found a copy which the record did not name. They never replace a seat.
    pub extra_holders: Vec<Holder>,
    /// Every ledger that has entries and has not been trimmed.
    pub ledgers: Extents,
    /// Seats on their way to other nodes. Each stays with its holder until the target has all of it.
    pub repairs: Vec<Repair>,
    /// The seats whose holders have checked that they have every entry. Once all have, the extra holders are
    /// released. It is empty while there are no extra holders.
    pub vouched: SeatSet,
    /// Entries that nobody has, and that an operator has given up. Each ledger's ranges are sorted.
    pub lost: Ranges,
    /// The former holders that may delete their copies, each with the revision that this record had just before its
    /// release.
    pub released: BTreeMap<NodeName, Revision>,
    /// What its entries mean.
    pub format: GenerationFormat,
    /// Present if it was never open, but made by merging others.
    pub volume: Option<Box<Volume>>,
    /// Present once the [bucket](crate::archive) has all of it.
    pub archived: Option<Archived>,
}

/// Where in the bucket a closed generation is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    /// The cluster that uploaded it, which after a restore is not this one.
    pub home: ClusterId,
    /// It is a volume of which only the pages were written. Its entries are in the packs of what it stands for.
    pub is_index: bool,
}

/// What a [volume's](crate::volume) record has beside those of other generations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// The first generation that it stands for.
    pub first: GenerationId,
    /// The last. Its own number is higher.
    pub last: GenerationId,
    /// How many of them had records when they were first merged.
    pub originals: u64,
    /// The last part of each ledger that had no successor at the merge. A topic's last ID then needs no page.
    pub newest: BTreeMap<LedgerId, Part>,
    /// Empty once it is in force.
    pub sources: Vec<Source>,
}

/// An original ledger that has become a part of a volume's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The generation that its messages' IDs name.
    pub generation: GenerationId,
    /// How many entries it has.
    pub entries: u64,
}

/// A closed generation that a draft is copied from, as its record was when the draft was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `ClosedGeneration`")]
pub struct Source {
    pub id: GenerationId,
    pub tenure: Tenure,
    pub seats: Vec<Option<Holder>>,
    pub extra_holders: Vec<Holder>,
    pub ledgers: Extents,
}

/// The move of one seat's share to another node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    /// An index into [`ClosedGeneration::seats`].
    pub seat: usize,
    /// It pulls the entries, and then writes itself into the seat.
    pub target: Holder,
}

/// A live broker. The record is tied to a lease, and vanishes some seconds after the process does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokerRecord {
    /// Tells this run from the broker's earlier ones, whose shards it does not own.
    pub incarnation: Incarnation,
    /// The name that clients and other brokers are told to connect to.
    pub host: SmolStr,
    /// Lane `i` listens on `port + i`.
    pub port: u16,
    /// How many threads serve shards.
    pub lanes: u16,
    /// Where the admin API, the console and the metrics are.
    pub http_port: u16,
    /// Set on shutdown: the successors claim this broker's shards at once.
    pub leaving: bool,
    /// The commit of its build. A broker that cannot read a shard hands it to one of another build.
    pub build: SmolStr,
    /// The rack, among those of the storage nodes, with which it may fail.
    pub rack: Option<SmolStr>,
}

/// A storage node, alive or not. Whether it answers is for each of its peers to find out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageRecord {
    /// The `host:port` of its storage protocol.
    pub address: SmolStr,
    /// Where its metrics, its readiness and its inventory are.
    pub http_port: u16,
    /// The disk that it last started with.
    pub disk: DiskId,
    /// Its latest run.
    pub incarnation: Incarnation,
    /// Nodes that may fail together name the same one. See [`crate::racks`].
    pub rack: Option<SmolStr>,
    /// What an operator has decided about it.
    pub state: StorageState,
    /// Its part in roll calls.
    pub standing: Standing,
    /// The rack in which roll calls count it.
    pub pledge: Pledge,
}

/// A storage node's [pledge](crate::pledge) to a rack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// The rack that it is pledged to, if any.
    pub rack: Option<SmolStr>,
    /// How many of its pledges have ended.
    pub ended: u32,
}

/// How far a storage node has got in joining the cluster, and in the latest [roll call](crate::roll_call).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The last roll call that its present disk has signed. It gets seats only under that one.
    pub signed: RollCallId,
    /// Its disk when it began to join, which tells a node that was declared lost from a new one with the same name.
    pub joined_with: Option<DiskId>,
    /// The members that have noted it so far, while it joins.
    pub witnesses: BTreeSet<NodeName>,
    /// It has joined. Only a member gets seats.
    pub is_member: bool,
}

/// A storage node that is running. The record is tied to a lease, and steers nothing but repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The run that holds the lease.
    pub incarnation: Incarnation,
    /// Rounded, since every other node hears of each change. Zero if the disk is full, and one if it has no
    /// [spare room](Self::has_spare_room).
    pub free_bytes: u64,
}

/// Whether a storage node may be given seats. `ledgerline storage drain` and `forget` change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageState {
    /// It takes new seats.
    Active,
    /// Takes no new seats, and hands over the ones that it has.
    Draining,
    /// An operator has declared the disk lost, so its seats are gone.
    Lost,
}

impl ShardRecord {
    /// Stands for the record of a shard that has never been claimed.
    pub fn unused(owner: Owner) -> Self {
        Self {
            epoch: Epoch::default(),
            owner,
            open: None,
            written_by: SwapId::default(),
            fork: None,
            given_up_below: GenerationId::default(),
            predecessor: None,
        }
    }

    /// The number of the open generation; zero before the first.
    pub fn open_number(&self) -> GenerationId {
        self.open.as_ref().map(|open| open.id).unwrap_or_default()
    }
}

impl Versioned<ShardRecord> {
    /// What an operator writes in its place when giving up entries of a closed generation. Only the writer's mark
    /// differs, but the owner's next swap now fails until it has taken notice.
    pub fn notice(&self) -> ShardRecord {
        ShardRecord { written_by: SwapId(self.value.written_by.0.wrapping_add(1)), ..self.value.clone() }
    }

    /// Whether nothing but such notices has been written since `earlier`.
    pub fn is_notice_after(&self, earlier: &Self) -> bool {
        self.revision > earlier.revision
            && ShardRecord { written_by: earlier.value.written_by, ..self.value.clone() } == earlier.value
    }
}

impl Seat {
    /// The same node and disk, as a closed generation names them.
    pub fn holder(&self) -> Holder {
        Holder { node: self.node.clone(), disk: self.disk }
    }
}

impl OpenGeneration {
    /// The name under which storage nodes keep it.
    pub fn key(&self, shard: ShardId) -> Key {
        Key { shard, generation: self.id, tenure: self.tenure }
    }

    /// The record that closes this generation, unless it has no entries.
    pub fn close(
        &self,
        ledgers: BTreeMap<LedgerId, Extent>,
        extra_holders: Vec<Holder>,
        closed_at: WallTime,
    ) -> Option<ClosedGeneration> {
        let seats = self.seats.iter().map(|seat| seat.as_ref().map(Seat::holder)).collect();
        (!ledgers.is_empty()).then_some(ClosedGeneration {
            id: self.id,
            tenure: self.tenure,
            closed_at,
            seats,
            extra_holders,
            ledgers: ledgers.into(),
            repairs: Vec::new(),
            vouched: SeatSet::EMPTY,
            lost: Ranges::new(),
            released: BTreeMap::new(),
            format: self.format,
            volume: None,
            archived: None,
        })
    }
}

impl ClosedGeneration {
    /// The name under which storage nodes keep it.
    pub fn key(&self, shard: ShardId) -> Key {
        Key { shard, generation: self.id, tenure: self.tenure }
    }

    /// Whether storage nodes keep it. Otherwise it has no write sets, and needs no repair.
    pub fn is_on_disks(&self) -> bool {
        self.archived.is_none() || !self.seats.is_empty()
    }

    /// Leaves it to the bucket alone. Every node may then delete its copy.
    pub fn leave_disks(&mut self) {
        assert!(self.archived.is_some(), "only what is archived leaves the disks");
        self.seats = Vec::new();
        self.extra_holders = Vec::new();
        self.repairs = Vec::new();
        self.vouched = SeatSet::EMPTY;
        self.released.clear();
    }

    /// The disks that should have some of it already: those of the seats, and the extra holders.
    pub fn holders(&self) -> impl Iterator<Item = &Holder> {
        self.seats.iter().flatten().chain(&self.extra_holders)
    }

    /// Whether one of the node's disks, past or present, is an extra holder.
    pub fn has_extra_holder(&self, node: &str) -> bool {
        self.extra_holders.iter().any(|extra| extra.node == node)
    }

    /// Its holders and its repair targets.
    pub fn named(&self) -> impl Iterator<Item = &Holder> {
        self.holders().chain(self.repairs.iter().map(|repair| &repair.target))
    }
}

impl BrokerRecord {
    /// The `host:port` at which clients reach the lane that serves `shard`.
    pub fn address_for(&self, shard: ShardId) -> String {
        format!("{}:{}", self.host, self.port + shard.lane(self.lanes))
    }
}

impl Presence {
    /// Whether the node has room beyond what it keeps for publishes, and so can take other nodes' seats.
    pub fn has_spare_room(self) -> bool {
        self.free_bytes > 1
    }
}

impl Standing {
    /// Whether the node has signed, and waits for witnesses.
    pub fn is_joining(&self) -> bool {
        !self.is_member && self.signed != RollCallId::NONE
    }

    /// Ends a join.
    pub fn make_member(&mut self) {
        self.witnesses.clear();
        self.is_member = true;
    }
}

impl StorageRecord {
    /// The `host:port` of its HTTP server.
    pub fn http_address(&self) -> String {
        let host = self.address.rsplit_once(':').map_or(&*self.address, |(host, _)| host);
        format!("{host}:{}", self.http_port)
    }

    /// The record of a node that has started as `started`, and had this one. What an operator said of a disk outlives
    /// a restart. A new disk is active and has signed nothing, and after a lost one it must join afresh.
    pub fn restarted_as(self, started: Self) -> Self {
        let started = Self { pledge: self.pledge, ..started };
        if self.disk == started.disk {
            Self { state: self.state, standing: self.standing, ..started }
        } else if self.state == StorageState::Lost {
            Self { standing: Standing { joined_with: Some(started.disk), ..Standing::default() }, ..started }
        } else {
            Self { standing: Standing { signed: RollCallId::NONE, ..self.standing }, ..started }
        }
    }

    /// Whether `disk`, which this node once had, will never answer again.
    ///
    /// Only a record at least as new as the one that named `disk` may be asked: an older one could
    /// name the disk that came before it.
    pub fn has_lost(&self, disk: DiskId) -> bool {
        self.disk != disk || self.state == StorageState::Lost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_served_on_the_port_of_its_lane() {
        let broker = BrokerRecord {
            incarnation: Incarnation(1),
            host: "broker-0".into(),
            port: 6650,
            lanes: 4,
            http_port: 8080,
            leaving: false,
            build: "".into(),
            rack: None,
        };
        assert_eq!(broker.address_for(ShardId(6)), "broker-0:6652");
    }
}
