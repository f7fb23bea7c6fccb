//! Space comes back whatever is deleted beside whatever is kept, and at a bounded cost in writes.

use ledger::{Entry, LedgerId, Payload};
use storage_engine::{Key, Maintenance, MaintenanceResult, Settings, Setup};

use crate::disk::FaultyDisk;
use crate::rig::{Rig, entries, key, setup};

const SHARDS: u32 = 6;
const LEDGERS: u32 = 3;
const ENTRIES: u64 = 120;

/// Writes one generation of every shard, with all their ledgers side by side.
fn write_generations(rig: &mut Rig, generation: u64) {
    for first in (0..ENTRIES).step_by(10) {
        for key in keys(generation) {
            let all = (0..LEDGERS).flat_map(|ledger| entries(key, ledger, first..first + 10));
            rig.append(key, all.collect(), vec![]).unwrap();
        }
    }
}

fn keys(generation: u64) -> impl Iterator<Item = Key> {
    (0..SHARDS).map(move |shard| key(shard, generation))
}

fn drop_generation(rig: &mut Rig, key: Key) {
    assert_eq!(rig.task(Maintenance::Drop { key, successor: key }), MaintenanceResult::Done);
}

/// Shard 0 keeps everything, shard 1 keeps one ledger, and the others keep nothing.
fn apply_mixed_retention(rig: &mut Rig, generation: u64) {
    rig.task(Maintenance::Reclaim(key(1, generation), vec![LedgerId(1)]));
    keys(generation).skip(2).for_each(|key| drop_generation(rig, key));
}

#[test]
fn under_mixed_retentions_what_is_kept_pins_at_most_half_as_much_again() {
    let mut rig = Rig::new();
    (1..=6).for_each(|generation| write_generations(&mut rig, generation));
    rig.churn();
    let (whole, written) = (rig.disk.archived_bytes(), rig.disk.bytes_archived.get());
    drop_generation(&mut rig, key(999, 1));
    (1..=6).for_each(|generation| apply_mixed_retention(&mut rig, generation));

    let kept = whole * u64::from(LEDGERS + 1) / u64::from(SHARDS * LEDGERS);
    assert!(rig.disk.archived_bytes() <= kept * 3 / 2, "{} of {whole} bytes", rig.disk.archived_bytes());
    assert!(rig.disk.bytes_archived.get() - written <= 2 * whole);
    for mut rig in [rig.after_power_cut(1), rig] {
        for generation in 1..=6 {
            for (shard, ledger) in [(0, 0), (0, 1), (0, 2), (1, 1)] {
                assert_eq!(rig.unreadable(key(shard, generation), ledger, 0..ENTRIES), []);
                assert_eq!(rig.held(Maintenance::Scrub(key(shard, generation)), ledger), [(0, ENTRIES)]);
            }
        }
    }
}

#[test]
fn under_one_retention_nothing_is_written_again() {
    let mut rig = Rig::new();
    (1..=4).for_each(|generation| write_generations(&mut rig, generation));
    let steady = rig.disk.archived_bytes();
    for generation in 5..=12 {
        write_generations(&mut rig, generation);
        let written = rig.disk.bytes_archived.get();
        keys(generation - 4).for_each(|key| drop_generation(&mut rig, key));
        assert_eq!(rig.disk.bytes_archived.get(), written);
        assert!(rig.disk.archived_bytes() < steady * 9 / 8);
    }
}

#[test]
fn space_comes_back_although_the_node_restarts_between_deletions() {
    let mut rig = Rig::new();
    write_generations(&mut rig, 1);
    rig.churn();
    for (seed, key) in (0..).zip(keys(1)) {
        drop_generation(&mut rig, key);
        rig = rig.after_power_cut(seed);
    }
    // A restart may bring back what was dropped. The reconciler lists it, and drops it again.
    let MaintenanceResult::Listed(listed) = rig.task(Maintenance::List) else { panic!("not a list") };
    listed.into_iter().for_each(|key| drop_generation(&mut rig, key));
    assert_eq!(rig.disk.archived(), [""; 0]);
}

#[test]
fn a_generation_that_comes_back_after_a_drop_is_kept() {
    let mut rig = Rig::new();
    write_generations(&mut rig, 1);
    rig.churn();
    let returning = key(0, 1);
    drop_generation(&mut rig, returning);
    rig.task(Maintenance::Refill(returning, entries(returning, 1, 5..9)));
    assert_eq!(rig.held(Maintenance::Survey(returning), 1), [(5, 9)]);
    keys(1).skip(1).for_each(|key| drop_generation(&mut rig, key));
    assert_eq!(rig.after_power_cut(1).unreadable(returning, 1, 5..9), []);
}

/// A restored metadata store can name a ledger again.
#[test]
fn a_ledger_that_is_stored_again_after_it_was_reclaimed_is_kept() {
    let mut rig = Rig::new();
    write_generations(&mut rig, 1);
    rig.churn();
    let returning = key(0, 1);
    rig.task(Maintenance::Reclaim(returning, vec![LedgerId(0)]));
    rig.task(Maintenance::Refill(returning, entries(returning, 1, 5..9)));
    keys(1).skip(1).for_each(|key| drop_generation(&mut rig, key));
    assert_eq!(rig.held(Maintenance::Survey(returning), 1), [(5, 9)]);
    assert_eq!(rig.after_power_cut(1).unreadable(returning, 1, 5..9), []);
}

#[test]
fn a_deletion_that_is_small_beside_the_whole_node_is_freed_once_it_has_settled() {
    let mut rig = Rig::new();
    (1..=6).for_each(|generation| write_generations(&mut rig, generation));
    let written = rig.disk.bytes_archived.get();
    keys(1).for_each(|key| _ = rig.task(Maintenance::Reclaim(key, vec![LedgerId(1)])));
    rig.pass_seconds(590);
    assert_eq!(rig.disk.bytes_archived.get(), written);
    let (before, dead) = (rig.disk.archived_bytes(), rig.node.stats().dead_bytes);
    rig.pass_seconds(90);
    assert!(dead > 50_000 && rig.disk.archived_bytes() < before - dead * 9 / 10);
    keys(1).for_each(|key| assert_eq!(rig.unreadable(key, 1, 0..ENTRIES), []));
}

#[test]
fn half_dead_chunks_wait_while_the_node_is_busy_and_no_longer() {
    let settings = Settings { buffer_bytes: 8 << 20, sync_wait_micros: 0, ..Settings::default() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    let payload = Payload::new(vec![1; 1 << 20]);
    for id in 0..8 {
        for key in keys(1).take(2) {
            let entry = Entry { ledger: LedgerId(1), id, payload: payload.clone() };
            rig.append(key, vec![entry], vec![]).unwrap();
        }
    }
    let whole = rig.disk.archived_bytes();
    drop_generation(&mut rig, key(0, 1));
    assert_eq!(rig.disk.archived_bytes(), whole);
    rig.pass_seconds(7);
    assert!(rig.disk.archived_bytes() < whole * 4 / 5);
}
