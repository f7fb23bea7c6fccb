//! Whatever the node has vouched for survives a crash at any write, and a second crash after that.

use std::collections::BTreeSet;

use ledger::protocol::{Reply, TailPart};
use ledger::{EntryId, LedgerId, Time};
use probe::Bug;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use storage_engine::{Fatal, Key, Maintenance, MaintenanceResult, Node};

use crate::disk::FaultyDisk;
use crate::rig::{Rig, TIMED, entries, entry, key, setup};

/// Trimmed, so nothing is promised of it. It is large, so that rewrites are worth their while.
const DEAD_LEDGER: u32 = 9;
const LEDGERS: u32 = 3;
const SHARDS: u32 = 4;
/// The workloads from this seed on have large entries, so that segments are kept.
const IN_BULK: u64 = 1000;

type Name = (Key, u32, EntryId);

/// Appends, fences and does tasks at random, with jobs running in any order.
struct Workload {
    random: StdRng,
    first_generation: u64,
    /// By frame.
    sent: Vec<Vec<Name>>,
    next_id: EntryId,
    task: Option<Maintenance>,
    vouched: BTreeSet<Name>,
}

impl Workload {
    fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            first_generation: if seed >= IN_BULK { TIMED } else { 1 },
            sent: vec![],
            next_id: 0,
            task: None,
            vouched: BTreeSet::new(),
        }
    }

    fn run(&mut self, rig: &mut Rig, steps: u32) -> Result<(), Fatal> {
        self.task = None;
        for step in 0..steps {
            let key = key(self.random.random_range(0..SHARDS), self.first_generation + u64::from(step / 200));
            match self.random.random_range(0..20) {
                0 if self.task.is_none() => self.start_task(rig, key),
                1 if step % 200 > 150 => rig.send_fence(key),
                2..8 if rig.node.accepts_appends() => self.append(rig, key),
                _ if rig.jobs.is_empty() => {}
                _ => rig.run_job(self.random.random_range(0..rig.jobs.len()))?,
            }
            self.hear(rig);
        }
        Ok(())
    }

    fn fresh_ids(&mut self) -> std::ops::Range<EntryId> {
        let first = self.next_id;
        self.next_id += self.random.random_range(1..5);
        first..self.next_id
    }

    fn append(&mut self, rig: &mut Rig, key: Key) {
        let (ledger, ids) = (self.random.random_range(0..LEDGERS), self.fresh_ids());
        let dead = entries(key, DEAD_LEDGER, 2 * ids.start..2 * ids.end);
        rig.send_append(
            key,
            [entries(key, ledger, ids.clone()), dead].concat(),
            vec![],
            self.sent.len() as u64,
        );
        self.sent.push(ids.map(|id| (key, ledger, id)).collect());
    }

    fn start_task(&mut self, rig: &mut Rig, key: Key) {
        let task = match self.random.random_range(0..3) {
            0 => Maintenance::Refill(key, entries(key, 0, self.fresh_ids())),
            1 => Maintenance::Reclaim(key, (0..LEDGERS).map(LedgerId).collect()),
            _ => Maintenance::Survey(key),
        };
        rig.start_task(task.clone());
        self.task = Some(task);
    }

    fn hear(&mut self, rig: &mut Rig) {
        for reply in rig.replies.drain(..) {
            match reply {
                Reply::Appended(appended) if appended.refused.is_empty() => {
                    self.vouched.extend(&self.sent[appended.frame.0 as usize]);
                }
                Reply::FencedPart(TailPart { fenced, .. }) => {
                    let key = fenced.fence.key();
                    self.vouched.extend(fenced.entries.iter().map(|entry| (key, entry.ledger.0, entry.id)));
                }
                _ => {}
            }
        }
        match rig.task_result().and_then(|result| Some((self.task.take()?, result))) {
            Some((Maintenance::Refill(key, entries), MaintenanceResult::Done)) => {
                self.vouched.extend(entries.iter().map(|entry| (key, entry.ledger.0, entry.id)));
            }
            Some((Maintenance::Survey(key), MaintenanceResult::Inventory(holdings))) => {
                for (ledger, ranges) in holdings.ledgers {
                    self.vouched.extend(ranges.into_iter().flatten().map(|id| (key, ledger.0, id)));
                }
            }
            _ => {}
        }
    }

    fn lost(&self, rig: &mut Rig) -> Vec<Name> {
        let promised = self.vouched.iter().copied().filter(|&(_, ledger, _)| ledger != DEAD_LEDGER);
        let is_lost = |&(key, ledger, id): &Name| {
            rig.read_once(key, ledger, id..id + 1, 1) != [entry(key, ledger, id).payload]
        };
        promised.filter(is_lost).collect()
    }

    /// Starts a node on `disk` and works until the disk's power fails. Returns whether it did.
    fn run_until_cut(&mut self, disk: FaultyDisk, incarnation: u64, changes: u64) -> (FaultyDisk, bool) {
        disk.changes_left.set(Some(changes));
        let (disk, was_cut) = match Node::open(&disk, setup(incarnation), Time(0)) {
            Ok(node) => {
                let mut rig = Rig::around(disk, node);
                let was_cut = self.run(&mut rig, 600).is_err();
                (rig.disk, was_cut)
            }
            Err(_) => (disk, true),
        };
        disk.changes_left.set(None);
        (disk, was_cut)
    }
}

/// Returns what was lost in the first run that lost anything.
fn cut_the_power_at_every_write() -> Vec<Name> {
    (1..=4).map(cut_the_power_at_every_write_of).find(|lost| !lost.is_empty()).unwrap_or_default()
}

fn cut_the_power_at_every_write_in_bulk() -> Vec<Name> {
    (IN_BULK..IN_BULK + 4)
        .map(cut_the_power_at_every_write_of)
        .find(|lost| !lost.is_empty())
        .unwrap_or_default()
}

fn cut_the_power_at_every_write_of(seed: u64) -> Vec<Name> {
    for changes in 0.. {
        let mut workload = Workload::new(seed);
        let (disk, was_cut) = workload.run_until_cut(FaultyDisk::default(), 1, changes);
        let mut rig = Rig::open(disk.after_power_cut(changes), setup(2)).unwrap();
        assert_eq!(rig.node.stats().journal_gaps, 0, "a torn tail is not damage");
        assert!(rig.node.stats().damaged_runs == 0, "no chunk is torn");
        let lost = workload.lost(&mut rig);
        if !lost.is_empty() || !was_cut {
            return lost;
        }
    }
    unreachable!()
}

#[test]
fn a_power_cut_at_any_write_loses_nothing_that_was_vouched_for() {
    assert_eq!(cut_the_power_at_every_write(), []);
    let reached = probe::take_reached();
    for branch in ["store: chunks rewritten", "store: index evicted", "store: index written"] {
        assert!(reached.contains_key(branch), "never reached: {branch}");
    }
}

#[test]
fn a_power_cut_at_any_write_loses_nothing_while_segments_are_kept() {
    assert_eq!(cut_the_power_at_every_write_in_bulk(), []);
    let reached = probe::take_reached();
    for branch in ["store: a segment is kept as a chunk", "store: chunks rewritten", "store: index written"] {
        assert!(reached.contains_key(branch), "never reached: {branch}");
    }
}

#[test]
fn keeping_a_segment_that_holds_the_next_buffers_entries_is_caught() {
    probe::plant(Some(Bug::CutComesLate));
    assert_ne!(cut_the_power_at_every_write_in_bulk(), []);
}

#[test]
fn answering_before_the_sync_is_caught() {
    probe::plant(Some(Bug::AckBeforeFsync));
    assert_ne!(cut_the_power_at_every_write(), []);
}

#[test]
fn wrong_orders_of_writes_are_caught() {
    for bug in [Bug::SourcesRemovedFirst, Bug::FlushUnpinsEarly] {
        probe::plant(Some(bug));
        assert_ne!(cut_the_power_at_every_write(), [], "{bug:?}");
    }
}

#[test]
fn kills_and_power_cuts_in_a_row_lose_nothing_that_was_vouched_for() {
    for seed in (0..150).chain(IN_BULK..IN_BULK + 150) {
        let mut workload = Workload::new(seed);
        let mut disk = FaultyDisk::default();
        for incarnation in 1..6 {
            let changes = workload.random.random_range(0..400);
            (disk, _) = workload.run_until_cut(disk, incarnation, changes);
            if workload.random.random() {
                disk = disk.after_power_cut(seed);
            }
        }
        let mut rig = Rig::open(disk.after_power_cut(seed), setup(9)).unwrap();
        assert_eq!(workload.lost(&mut rig), [], "seed {seed}");
    }
}

/// A power cut may keep the index and undo the removal, and no start would then find that chunk to remove it again.
#[test]
fn an_index_is_named_only_once_the_removals_before_it_are_durable() {
    let mut indexes = 0;
    for seed in 0..20 {
        let (disk, _) = Workload::new(seed).run_until_cut(FaultyDisk::default(), 1, u64::MAX);
        for unsynced in disk.log.borrow().split(|step| step == "sync the directory") {
            let Some(naming) = unsynced.iter().position(|step| step.contains(" to index-")) else { continue };
            assert!(!unsynced[..naming].iter().any(|step| step.starts_with("remove chunk-")), "seed {seed}");
            indexes += 1;
        }
    }
    assert!(indexes > 0);
}
