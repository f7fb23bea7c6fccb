//! What the shards of one thread share: the time, the storage nodes and the way to the metadata store.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use smol_str::SmolStr;

use super::consolidation::Consolidation;
use super::rolls::{RollTurn, Rolls};
use super::streams::{Notice, Pacing, Streams};
use super::uploads::Uploads;
use super::{Nodes, Rank};
use crate::archive::ArchiveRequest;
use crate::meta::{MetaId, MetaRequest};
use crate::protocol::{Appended, Load};
use crate::roll_call::RollCall;
use crate::{ClusterId, Key, Level, NodeName, Now, Replication, ShardId, Timeouts, WallTime, racks};

/// The settings of the writer: when it rolls, and how much it sends at once.
#[derive(Clone, Copy, Debug)]
pub struct LogTuning {
    /// A generation is closed when its ledgers together hold this much.
    pub roll_bytes: u64,
    /// A generation that holds anything is closed when it is about this old.
    pub roll_age_seconds: u64,
    /// Both double with each time that a generation's [contents](crate::contents) have grown by this much. Those list the
    /// shard's whole history, so a long one gains generations ever more slowly. They are written in parts of this size.
    pub long_history_bytes: usize,
    /// A shard with more closed generations than this has old ones [merged](crate::volume). Zero turns that off.
    ///
    /// Merging keeps etcd, brokers' memory and takeovers as small at any age as on the first day. It is off because it
    /// rewrites acknowledged messages, and is new. Set 16 to keep messages for weeks or more. See `journal/merges.md`.
    pub merge_above_generations: usize,
    /// Confirmed ends are announced a few times a second, and after this much, which bounds what a fence reply holds.
    pub announce_bytes: u64,
    /// An append ends with the entry that takes it past this size. So does each part of what a recovery copies,
    /// and the first that it fetches.
    pub append_bytes: usize,
    /// A frame ends with the append that takes it to this size.
    pub frame_bytes: usize,
    /// Even a link that answers nothing may have this much on its way.
    pub window_bytes_min: u64,
    /// Busy lanes share as few storage nodes as take at most this much each. Zero turns that off.
    pub node_bytes_per_second: u64,
    /// Beside the nodes that it writes to, a lane keeps in touch with so many that could take their seats.
    pub spare_nodes: usize,
    /// Present if the broker has a bucket.
    pub archive: Option<ArchiveTuning>,
}

/// When closed generations go to the [bucket](crate::archive), and leave the disks.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveTuning {
    /// A generation that holds anything is closed, and uploaded, once in this time.
    pub period: Duration,
    /// How many of a shard's newest closed generations stay on the disks too.
    pub generations_on_disk: usize,
    /// Those leave the disks as well, once a seat has been away for this long. It is less than repair waits.
    pub absence: Duration,
    /// How long a generation stays in the bucket after its record has gone.
    pub keep: Duration,
    /// The [scrub](crate::scrub) reads every byte that only the bucket has once in this time.
    pub scrub_round: Duration,
    /// How much a pack holds before it is compressed. A lane's uploads take up to eight times as much memory.
    pub pack_bytes: u64,
    /// A generation of up to this size is [enclosed](crate::cut::Enclosure) in the restore points, and not closed in each period.
    pub enclosed_bytes: u64,
}

impl Default for ArchiveTuning {
    fn default() -> Self {
        Self {
            period: Duration::from_secs(180),
            generations_on_disk: 8,
            absence: Duration::from_secs(45),
            keep: Duration::from_secs(86_400),
            scrub_round: Duration::from_secs(30 * 86_400),
            pack_bytes: 16 << 20,
            enclosed_bytes: 256 << 10,
        }
    }
}

impl Default for LogTuning {
    fn default() -> Self {
        Self {
            roll_bytes: 1 << 30,
            roll_age_seconds: 3600,
            long_history_bytes: 16 << 20,
            merge_above_generations: 0,
            announce_bytes: 256 << 10,
            append_bytes: 1 << 20,
            frame_bytes: 1 << 20,
            window_bytes_min: 16 << 10,
            node_bytes_per_second: 48 << 20,
            spare_nodes: 24,
            archive: None,
        }
    }
}

impl LogTuning {
    /// The period of the [ring](super::copyset) that this moment is in.
    pub(super) fn period(&self, wall: WallTime) -> u64 {
        wall.0 / 1000 / self.roll_age_seconds.max(1)
    }
}

/// All that an owner's state machines see of the world, and where they queue what they send.
pub struct Env {
    /// The driver sets it before each call.
    pub now: Now,
    /// Names the folder of the bucket that uploads go to.
    pub cluster: ClusterId,
    /// The cluster's. A generation that was opened with too few nodes has fewer seats.
    pub replication: Replication,
    /// When to roll, and how much to send at once.
    pub tuning: LogTuning,
    /// When to give up waiting for a node.
    pub timeouts: Timeouts,
    /// The storage nodes, each with the requests that are queued for it.
    pub nodes: Nodes,
    /// As the watch last showed it. No shard is claimed or rolled until it is over.
    pub roll_call: RollCall,
    /// The cluster's, or a lower one until this lane hears of it. Nothing newer may be written or sent.
    pub level: Level,
    /// Decides which nodes this lane prefers for its seats.
    pub rank: Rank,
    /// Its broker's. Reads prefer a holder there.
    pub rack: Option<SmolStr>,
    /// The rack from which another cluster could go on, if there is one.
    pub far_rack: Option<SmolStr>,
    /// The only source of randomness, so that a simulation replays exactly.
    pub rng: SmallRng,
    /// Requests yet to be sent, each with the shard that waits for its reply.
    pub meta_requests: Vec<(MetaId, Option<ShardId>, MetaRequest)>,
    /// The same for the bucket.
    pub archive_requests: Vec<(MetaId, ShardId, ArchiveRequest)>,
    pub(super) uploads: Uploads,
    pub(super) streams: Streams,
    pub(super) rolls: Rolls,
    pub(super) consolidation: Consolidation,
    /// Each merge that is under way holds a clone.
    pub(super) merge_permits: Arc<()>,
    /// The same for the steps of scrubs.
    pub(super) scrub_permits: Arc<()>,
    next_id: u64,
}

impl Env {
    /// It knows of no storage node yet, and takes itself for the cluster's only lane.
    pub fn new(now: Now, replication: Replication, tuning: LogTuning, timeouts: Timeouts, seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self {
            now,
            cluster: ClusterId::default(),
            replication,
            tuning,
            timeouts,
            nodes: Nodes::default(),
            level: Level::NEWEST,
            roll_call: RollCall::default(),
            rank: Rank::ALONE,
            rack: None,
            far_rack: None,
            streams: Streams::new(SmallRng::seed_from_u64(!seed).random()),
            rng,
            meta_requests: Vec::new(),
            archive_requests: Vec::new(),
            uploads: Uploads::default(),
            rolls: Rolls::default(),
            consolidation: Consolidation::default(),
            merge_permits: Arc::default(),
            scrub_permits: Arc::default(),
            next_id: 0,
        }
    }

    /// Queues a request to the metadata store. The reply will carry the returned ID, and go to `shard` if one is
    /// given.
    pub fn ask_meta(&mut self, shard: Option<ShardId>, request: MetaRequest) -> MetaId {
        let id = MetaId(self.fresh_id());
        self.meta_requests.push((id, shard, request));
        id
    }

    /// The same for the bucket.
    pub fn ask_archive(&mut self, shard: ShardId, request: ArchiveRequest) -> MetaId {
        let id = MetaId(self.fresh_id());
        self.archive_requests.push((id, shard, request));
        id
    }

    /// The next shard that may roll. Hand it [its turn](super::ShardLog::take_turn) and flush it, until there is none.
    pub fn next_roll(&mut self) -> Option<(ShardId, RollTurn)> {
        self.rolls.next(self.rank.lanes, &mut self.nodes, self.now.time)
    }

    /// Queues this turn's frames for their nodes. Call it after the shards' flushes.
    pub fn flush_streams(&mut self) {
        let pacing = self.pacing();
        self.streams.flush(&mut self.nodes, pacing);
    }

    /// How many more bytes the links' windows let the lane admit. Call it after [`Self::flush_streams`].
    pub fn room_on_links(&mut self) -> u64 {
        let pacing = self.pacing();
        self.streams.room(&mut self.nodes, pacing)
    }

    fn pacing(&self) -> Pacing {
        Pacing {
            ack_quorum: self.replication.ack_quorum(),
            slack_min: self.tuning.window_bytes_min,
            now: self.now.time,
        }
    }

    /// Reviews the streams and the nodes. Call it at every heartbeat, and then send [the pings](Nodes::take_pings).
    pub fn tick_streams(&mut self) {
        self.streams.tick(&mut self.nodes, self.now.time);
        self.review_circle();
        let has_quorum_queue = self.streams.has_quorum_queue(&self.nodes, self.now.time);
        let spare_seats = self.replication.write_quorum() - self.replication.ack_quorum();
        self.nodes.review(has_quorum_queue, spare_seats, self.now.time);
        let windows = self.nodes.iter().filter(|(_, node)| node.seats > 0).map(|(_, node)| &node.window);
        let widest = windows.map(|window| window.frame_bytes(self.tuning.window_bytes_min)).max();
        self.streams.frame_bytes = widest.map_or(usize::MAX, |bytes| bytes as usize);
        self.review_sharing();
    }

    /// What to tell a node that is being pinged, if anything.
    pub fn load_for(&mut self, node: &str) -> Option<Load> {
        let load = self.consolidation.load().filter(|_| self.level >= Level::TWO)?;
        let told = &mut self.nodes.get_mut(node)?.told_load;
        (std::mem::replace(told, load) != load).then_some(load)
    }

    /// Takes a node's answer to that.
    pub fn on_load(&mut self, sum: Load) {
        self.consolidation.on_sum(sum);
    }

    /// Acts on the write links that have opened or closed. There may be [notices](Self::take_notices) afterwards.
    pub fn review_links(&mut self) {
        self.streams.review_links(&mut self.nodes, self.now.time);
    }

    /// Takes a node's answer to a frame. There may be [notices](Self::take_notices) afterwards.
    pub fn on_appended(&mut self, node: &NodeName, answer: Appended) {
        self.streams.on_appended(node, answer, self.replication.ack_quorum(), &mut self.nodes, self.now.time);
    }

    /// Swaps what the shards have yet to be told for an empty list.
    pub fn take_notices(&mut self, empty: &mut Vec<(Key, Notice)>) {
        std::mem::swap(&mut self.streams.notices, empty);
    }

    /// Whether the storage node is known to be in another rack than this broker.
    pub fn is_far(&self, node: &str) -> bool {
        self.rack.is_some() && racks::are_apart(self.rack.as_ref(), self.nodes.rack_of(node))
    }

    /// A number that this thread has not used before.
    pub fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}
