//! The journal's own rules: how large a batch grows, when intake must stop, which segments are made and reused,
//! and what replay takes for damage. `tests/node/` has what they add up to.

use ledger::{Entry, GenerationId, Payload, ShardId, Tenure};

use super::*;
use crate::MemoryDisk;

const CLUSTER: ClusterId = ClusterId(1);
const KEY: Key = Key { shard: ShardId(1), generation: GenerationId(1), tenure: Tenure(1) };
/// These are `Settings::tiny`'s, whose ring has eight segments.
const SEGMENT_BYTES: u64 = 4096;

struct Rig {
    journal: Journal,
    disk: MemoryDisk,
}

impl Rig {
    /// A journal with two spare segments, as a node starts with.
    fn new() -> Self {
        Self::start(MemoryDisk::default(), Vec::new())
    }

    fn start(disk: MemoryDisk, finished: Vec<SegmentId>) -> Self {
        let lengths = finished.iter().map(|&segment| (segment, Settings::tiny().segment_bytes)).collect();
        let mut rig = Self { journal: Journal::new(CLUSTER, Settings::tiny(), finished, lengths), disk };
        while rig.prepare() {}
        rig
    }

    /// Makes one more spare if the journal wants one, while everything in it is pinned.
    fn prepare(&mut self) -> bool {
        let Some(preparation) = self.journal.start_preparing(Some(SegmentId(0))) else { return false };
        preparation.run(&self.disk).unwrap();
        self.journal.finish_preparing(&preparation, true);
        true
    }

    fn record(&mut self, entries: u64, bytes: usize) {
        let entry = |id| Entry { ledger: LedgerId(1), id, payload: Payload::new(vec![7; bytes]) };
        let entries = Vec::from_iter((0..entries).map(entry));
        self.journal.record(KEY, &Vec::from_iter(entries.iter().map(Entry::to_ref)), &[]);
    }

    /// Commits all that it can, and returns each batch's place.
    fn commit(&mut self) -> Vec<Place> {
        let mut places = Vec::new();
        while let Some(mut commit) = self.journal.start_commit() {
            commit.run(&self.disk).unwrap();
            places.push(commit.place);
            self.journal.finish_commit(commit, true);
        }
        places
    }

    /// Writes one batch that needs a segment to itself.
    fn use_a_segment(&mut self) {
        self.record(1, 3000);
        assert_eq!(self.commit().len(), 1);
    }

    fn write_small_batches(&mut self, count: usize) -> Vec<Place> {
        let write = |_| {
            self.record(1, 10);
            self.commit().remove(0)
        };
        (0..count).map(write).collect()
    }

    fn damage(&self, place: Place) {
        self.disk.files().get_mut(&place.segment.name()).unwrap()[place.offset as usize] ^= 1;
    }

    fn gaps(&self) -> u64 {
        let mut replay = Replay::new(CLUSTER);
        for (name, length) in self.disk.list().unwrap() {
            replay.segment(&self.disk, SegmentId::parse(&name).unwrap(), length, drop).unwrap();
        }
        replay.gaps
    }
}

#[test]
fn a_batch_ends_with_the_entry_that_takes_it_to_an_eighth_of_a_segment() {
    for (entries, batches) in [(3, 1), (4, 2), (9, 3)] {
        let mut rig = Rig::new();
        rig.record(entries, 200);
        assert_eq!(rig.commit().len(), batches);
    }
}

#[test]
fn intake_stops_when_half_a_segment_awaits_its_sync() {
    let mut rig = Rig::new();
    rig.record(1, 100);
    rig.record(1, 100);
    assert!((200..300).contains(&rig.journal.backlog_bytes()));
    rig.record(1, 1500);
    assert!(!rig.journal.is_backlogged());
    rig.record(1, 300);
    assert!(rig.journal.is_backlogged());
    let first = rig.journal.start_commit().unwrap();
    rig.journal.finish_commit(first, true);
    assert!((300..400).contains(&rig.journal.backlog_bytes()));
    rig.commit();
    assert_eq!(rig.journal.backlog_bytes(), 0);
}

#[test]
fn half_of_what_is_left_in_its_segments_counts_as_room() {
    let mut rig = Rig::new();
    assert!(rig.journal.has_room(SEGMENT_BYTES) && !rig.journal.has_room(SEGMENT_BYTES + 1));
    rig.record(1, 100);
    let room = SEGMENT_BYTES - rig.journal.backlog_bytes();
    assert!(rig.journal.has_room(room) && !rig.journal.has_room(room + 1));
}

#[test]
fn the_ring_grows_past_its_size_only_for_a_batch_that_has_nowhere_to_go() {
    let mut rig = Rig::new();
    assert_eq!(rig.journal.segments(), 2);
    for _ in 0..8 {
        assert!(rig.journal.has_spare());
        rig.use_a_segment();
        while rig.prepare() {}
    }
    assert_eq!((rig.journal.segments(), rig.journal.has_spare()), (8, false));
    rig.record(1, 3000);
    assert!(rig.commit().is_empty());
    while rig.prepare() {}
    assert_eq!((rig.journal.segments(), rig.commit().len()), (9, 1));
}

#[test]
fn pins_are_overdue_once_they_hold_three_quarters_of_the_ring_or_the_disk_is_full() {
    let mut rig = Rig::new();
    for _ in 0..7 {
        rig.use_a_segment();
        while rig.prepare() {}
    }
    assert_eq!([false, true].map(|is_full| rig.journal.overdue(is_full)), [None, Some(SegmentId(6))]);
    rig.use_a_segment();
    assert_eq!(rig.journal.overdue(false), Some(SegmentId(1)));
}

#[test]
fn a_segment_counts_as_recycled_only_once_its_rename_has_been_done() {
    let mut rig = Rig::start(MemoryDisk::default(), vec![SegmentId(1), SegmentId(2), SegmentId(3)]);
    let recycled = |rig: &Rig| [1, 2, 3].map(|segment| rig.journal.has_recycled(SegmentId(segment)));
    for (fitted, expected) in [(false, [false; 3]), (true, [true, false, false]), (true, [true, true, false])]
    {
        let spares = rig.journal.spares.len();
        let preparation = rig.journal.start_preparing(None).unwrap();
        assert_eq!(recycled(&rig), [false; 3]);
        rig.journal.finish_preparing(&preparation, fitted);
        assert_eq!((recycled(&rig), rig.journal.spares.len()), (expected, spares + usize::from(fitted)));
    }
}

#[test]
fn a_segment_is_made_at_exactly_its_size() {
    let disk = MemoryDisk::default();
    let bytes = (1 << 20) + 64;
    Preparation { segment: SegmentId(1), recycled: None, removed: None, bytes, is_for_bulk: false }
        .run(&disk)
        .unwrap();
    assert_eq!(disk.list().unwrap(), [(SegmentId(1).name(), bytes)]);
}

#[test]
fn a_restart_is_no_gap_but_a_missing_batch_is_one_wherever_it_lies() {
    let two_lives = || {
        let mut first = Rig::new();
        let mut places = first.write_small_batches(2);
        let mut second = Rig::start(first.disk, vec![SegmentId(1), SegmentId(2)]);
        places.extend(second.write_small_batches(3));
        (second, places)
    };
    assert_eq!(two_lives().0.gaps(), 0);
    // The last batch of a life cannot be told from a write that a crash tore.
    for (batch, gaps) in [1, 0, 1, 1, 0].into_iter().enumerate() {
        let (rig, places) = two_lives();
        rig.damage(places[batch]);
        assert_eq!(rig.gaps(), gaps, "batch {batch}");
    }
}

#[test]
fn a_batch_that_is_missing_at_the_end_of_a_segment_is_a_gap() {
    let mut rig = Rig::new();
    rig.use_a_segment();
    let last = rig.write_small_batches(1)[0];
    rig.use_a_segment();
    rig.damage(last);
    assert_eq!(rig.gaps(), 1);
}
