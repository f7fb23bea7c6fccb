//! *Far points*: restore points that are written every second, and whose newest entries are in the far rack instead of the
//! archive.
//!
//! A point is written as far only once the owners have said that the far rack has synced all of it. That makes its age a
//! true measure of what would be lost. A promotion relies on nobody's word: it reads each of those entries, up to the point's
//! cuts and no further, and puts them into the new cluster's archive. See `journal/far-rack.md`.

use std::collections::{BTreeMap, BTreeSet};

use ledger::archive::Name;
use ledger::protocol::{EntryKey, Gather, Read, ReadId, Span};
use ledger::{
    ClosedGeneration, ClusterId, Entry, GenerationId, Key, NodeName, Payload, Ranges, ShardId, WallTime,
};
use pack::{Archive, Bucket, backups, object};
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::point::Point;

/// A promotion that has just listed the points must still find the newest of those.
const KEPT: usize = 3;
const DELETIONS_MAX: usize = 2;
const READ_BYTES: u32 = 8 << 20;
const PACK_BYTES: u64 = 8 << 20;

/// A storage node of the far rack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarNode {
    /// Its name.
    pub name: NodeName,
    /// The `host:port` of its storage protocol.
    pub address: String,
    /// That of its HTTP server.
    pub http_address: String,
}

/// The way to the far rack's nodes.
pub trait FarRack {
    /// Those that can be read.
    fn nodes(&self) -> Vec<NodeName>;

    /// One node's answer, as [`Gather`] describes it.
    fn gather(&self, node: &NodeName, gather: Gather) -> impl Future<Output = Result<Vec<Payload>, Error>>;
}

/// A cluster's far points, as its keeper knows them.
pub struct FarPoints {
    cluster: ClusterId,
    written: BTreeSet<WallTime>,
}

impl FarPoints {
    /// Takes up those that earlier keepers have left.
    pub async fn resume(bucket: &impl Bucket, cluster: ClusterId) -> Result<Self, Error> {
        Ok(Self { cluster, written: backups::far_points(bucket, cluster).await? })
    }

    /// The time for the next point of either kind. It is after all far ones, even if the clock has gone back.
    pub fn next_time(&self, now: WallTime) -> WallTime {
        self.written.last().map_or(now, |last| now.max(WallTime(last.0 + 1)))
    }

    /// Writes a point that [is far](Point::is_far), and whose pieces are in the bucket.
    pub async fn write(
        &mut self,
        bucket: &impl Bucket,
        point: &Point,
        nodes: &[FarNode],
    ) -> Result<(), Error> {
        let name = backups::far_point(self.cluster, point.time);
        let written = bucket.put(&name, object::encode(&name, &(nodes, point))).await;
        // One that has failed may apply all the same, but must not push those out that are certain.
        self.written.extend(written.is_ok().then_some(point.time));
        Ok(written?)
    }

    /// Deletes some of those that later ones have replaced.
    pub async fn prune(&mut self, bucket: &impl Bucket) -> Result<(), Error> {
        for _ in 0..self.written.len().saturating_sub(KEPT).min(DELETIONS_MAX) {
            let &oldest = self.written.first().expect("there are more than are kept");
            bucket.delete(&backups::far_point(self.cluster, oldest)).await?;
            self.written.remove(&oldest);
        }
        Ok(())
    }
}

impl Point {
    /// Whether the bucket and the far rack have all of it, by the owners' answers to [`lane::beat::Step::Far`].
    pub fn is_far(&self, first_lacking: &[(ShardId, GenerationId)]) -> bool {
        let first_lacking = BTreeMap::from_iter(first_lacking.iter().copied());
        self.needs_below().iter().all(|(shard, below)| first_lacking.get(shard).is_some_and(|it| below <= it))
    }
}

/// The cluster's newest far point, and the nodes that its far rack had then.
pub(crate) async fn newest(bucket: &impl Bucket, cluster: ClusterId) -> Result<(Vec<FarNode>, Point), Error> {
    let &time = backups::far_points(bucket, cluster).await?.last().ok_or(Error::NoFarPoint(cluster))?;
    let name = backups::far_point(cluster, time);
    Ok(object::read(bucket, &name).await?.ok_or(pack::Error::Missing(name))?)
}

/// Copies a generation from the far rack into the archive under this name, unless an earlier attempt has.
pub(crate) async fn archive<B: Bucket>(
    archive: &Archive<B>,
    rack: &impl FarRack,
    name: Name,
    record: &ClosedGeneration,
) -> Result<(), Error> {
    if archive.is_whole(name, record).await? {
        return Ok(());
    }
    let (mut nodes, none) = (rack.nodes(), Ranges::new());
    let mut wanted = record.lacking(&none).flat_map(|gap| gap.entries.map(move |id| (gap.ledger, id)));
    let entry_bytes = record.bytes() / record.ledgers.iter().map(|(_, it)| it.entries).sum::<u64>().max(1);
    let at_once = (PACK_BYTES / entry_bytes.max(1)).clamp(1, Gather::ENTRIES_MAX as u64) as usize;
    let mut packs = Vec::new();
    loop {
        let part = Vec::from_iter(wanted.by_ref().take(at_once));
        if part.is_empty() {
            return Ok(archive.write_head(name, record, packs).await?);
        }
        let entries = read(rack, &mut nodes, name.key, part).await?;
        packs.push(archive.write_part(name, entries).await?);
    }
}

/// Asks the nodes in turn, each for as long as it has more. One that had some is asked first next time.
async fn read(
    rack: &impl FarRack,
    nodes: &mut [NodeName],
    key: Key,
    mut wanted: Vec<EntryKey>,
) -> Result<Vec<Entry>, Error> {
    let (mut entries, mut place, mut failure) = (Vec::with_capacity(wanted.len()), 0, None);
    while let Some(&(ledger, entry)) = wanted.first() {
        let Some(node) = nodes.get(place) else {
            return Err(failure.unwrap_or(Error::NotInFarRack { key, ledger, entry }));
        };
        let answer = rack.gather(node, gather(key, &wanted)).await;
        let mut payloads = answer.map_err(|cause| failure = Some(cause)).unwrap_or_default().into_iter();
        let had = entries.len();
        wanted.retain(|&(ledger, id)| {
            let payload = payloads.next().filter(|payload| !payload.is_lost() && payload.is_intact());
            payload.map(|payload| entries.push(Entry { ledger, id, payload })).is_none()
        });
        if entries.len() == had {
            place += 1;
        } else {
            nodes[..=place].rotate_right(1);
            place = 0;
        }
    }
    entries.sort_by_key(|entry| (entry.ledger, entry.id));
    Ok(entries)
}

fn gather(key: Key, wanted: &[EntryKey]) -> Gather {
    let runs = wanted.chunk_by(|one, next| (one.0, one.1 + 1) == *next);
    let mut runs = runs.map(|run| (run[0].0, run[0].1..run[run.len() - 1].1 + 1));
    let (ledger, entries) = runs.next().expect("something is wanted");
    let span = Span { generation: key.generation, ledger, entries, bytes_max: READ_BYTES };
    Gather { read: Read { id: ReadId(0), shard: key.shard, tenure: key.tenure, span }, more: runs.collect() }
}
