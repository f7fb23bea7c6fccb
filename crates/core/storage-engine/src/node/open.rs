//! Starting from whatever the disk holds: nothing, an old state, or a damaged one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledger::protocol::{Room, Span};
use ledger::witness::Witness;
use ledger::{ClusterId, DiskId, Incarnation, LedgerId, Level, NodeName, Seat, Time, contents};

use super::Node;
use super::check_format::check_format;
use crate::error::{DIRECTORY, DiskResult, fitted};
use crate::group_commit::GroupCommit;
use crate::identity::Identity;
use crate::journal::{Journal, Replay, SegmentId};
use crate::space::{Free, Space};
use crate::store::{Archive, Store};
use crate::watermarks::Watermarks;
use crate::{Access, Disk, OpenError, Result, Settings, Stats};

/// Contents are looked for in so many of a shard's newest generations. A volume has none, nor has one that was only just opened.
const GENERATIONS_WITH_CONTENTS: usize = 3;

/// Who a node is to be, and how it is tuned. The driver supplies the random parts, so that a simulation replays
/// exactly.
#[derive(Clone, Debug)]
pub struct Setup {
    /// A data directory of another cluster is refused.
    pub cluster: ClusterId,
    /// A data directory of another node is refused.
    pub name: NodeName,
    /// A new random number at every start.
    pub incarnation: Incarnation,
    /// Random. It becomes the disk's id if the disk has none.
    pub fresh_disk: DiskId,
    /// Sizes that do not fit each other are adjusted.
    pub settings: Settings,
}

/// The journal's segments, as replay found them.
#[derive(Default)]
struct Segments {
    used: Vec<SegmentId>,
    unused: Vec<SegmentId>,
    newest: SegmentId,
    lengths: BTreeMap<SegmentId, u64>,
    gaps: u64,
}

impl Node {
    /// Replays the journal, blocking on the disk. Register [`Node::seat`] before handing over any request.
    pub fn open(disk: &dyn Disk, setup: Setup, now: Time) -> Result<Self, OpenError> {
        let Setup { cluster, name, incarnation, fresh_disk, settings } = setup;
        let settings = settings.normalized();
        let listing = disk.list().or_fatal(DIRECTORY)?;
        check_format(disk, cluster, &listing)?;
        let mut archive = Archive::load(disk, cluster, settings, &listing)?;
        let disk_id = Identity { cluster, disk: fresh_disk, node: name.clone() }.establish(disk)?;
        archive.recover(disk)?;
        let damaged_runs = archive.unreadable();
        let mut store = Store::new(archive, settings, incarnation.0);
        let segments = replay(disk, cluster, &listing, &mut store)?;

        let (watermarks, replica) = Watermarks::load(disk, cluster, &listing, incarnation)?;
        let mut node = Self {
            cluster,
            seat: Seat { node: name, disk: disk_id, incarnation },
            replica,
            watermarks,
            witness: Witness::new(settings.timeouts),
            timeouts: settings.timeouts,
            journal: Journal::new(cluster, settings, segments.used, segments.lengths),
            group_commit: GroupCommit::new(Duration::from_micros(settings.sync_wait_micros)),
            store,
            space: Space::new(&settings),
            connections: BTreeMap::new(),
            awaiting_sync: VecDeque::new(),
            unsynced: VecDeque::new(),
            awaiting_save: Vec::new(),
            awaiting_flush: Vec::new(),
            flushing_for: Vec::new(),
            unstarted_flush: None,
            level: Level::ONE,
            outputs: VecDeque::new(),
            announced_room: Room::Ample,
            in_touch_at: now,
            behind_at: None,
            sync_times: Default::default(),
            loads: Default::default(),
            journal_is_blocked: false,
            gaps_through: (segments.gaps > 0).then_some(segments.newest),
            forgetting: None,
            now,
            stats: Stats { journal_gaps: segments.gaps, damaged_runs, ..Stats::default() },
        };
        for key in node.generations() {
            node.replica.observe(key);
        }
        node.prepare_spares(disk, segments.unused)?;
        let free = Free::on(disk)?;
        node.measured(free);
        if node.space.could_be_full() {
            node.recall_contents(disk)?;
            node.measured(free);
        }
        Ok(node)
    }

    /// Reads how large each shard's newest contents are. Waiting producers would take their room before the shards had rolled.
    fn recall_contents(&mut self, disk: &dyn Disk) -> Result<()> {
        let archive = &self.store.archive;
        for keys in archive.keys().chunk_by(|first, second| first.shard == second.shard) {
            for &key in keys.iter().rev().take(GENERATIONS_WITH_CONTENTS) {
                let span = Span {
                    generation: key.generation,
                    ledger: LedgerId::CONTENTS,
                    entries: 0..1,
                    bytes_max: 1,
                };
                if let Some(first) = archive.read(disk, key, &span, Access::Prompt)?.first() {
                    self.space.note_contents(key.shard, contents::whole_bytes(&first.bytes));
                    break;
                }
            }
        }
        Ok(())
    }

    /// An unused segment gets a new number all the same, since it may hold pieces of a torn batch.
    fn prepare_spares(&mut self, disk: &dyn Disk, unused: Vec<SegmentId>) -> Result<()> {
        let new_files = 2usize.saturating_sub(unused.len());
        for recycled in unused.into_iter().map(Some).chain(vec![None; new_files]) {
            let preparation = self.journal.prepare(recycled);
            let fitted = fitted(preparation.run(disk))?;
            self.journal.finish_preparing(&preparation, fitted);
            if !fitted {
                self.space.write_failed(self.now);
            }
        }
        Ok(())
    }
}

/// Puts the journal's entries back in the store.
fn replay(
    disk: &dyn Disk,
    cluster: ClusterId,
    listing: &[(String, u64)],
    store: &mut Store,
) -> Result<Segments> {
    let lengths: BTreeMap<_, _> =
        listing.iter().filter_map(|(name, length)| Some((SegmentId::parse(name)?, *length))).collect();
    let mut replay = Replay::new(cluster);
    let mut segments = Segments::default();
    let mut has_room = true;
    for (&segment, &length) in &lengths {
        let mut records = Vec::new();
        let is_used = replay.segment(disk, segment, length, |record| records.push(record))?;
        store.replay(disk, segment, records)?;
        if is_used { &mut segments.used } else { &mut segments.unused }.push(segment);
        segments.newest = segment;
        // On a full disk the buffers keep it all, which the journal's size bounds.
        has_room = has_room && store.flush_now(disk)?;
    }
    Ok(Segments { gaps: replay.gaps, lengths, ..segments })
}
