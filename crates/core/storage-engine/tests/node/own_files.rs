//! The files that generations had to themselves are still read whole. The build that wrote such files made these samples.

use ledger::LedgerId;
use storage_engine::{Access, Disk, Maintenance};

use crate::disk::FaultyDisk;
use crate::rig::{KEY, Rig, confirmed_end, entries, entry};

/// A file and its index. Ledgers 1 and 2 each have 100 entries, of which 95 are confirmed.
pub const WHOLE: [&[u8]; 2] =
    [include_bytes!("own_files/whole.data"), include_bytes!("own_files/whole.index")];
/// The same, cut in half, and then given entries 90 to 99 of ledger 1 again.
const REGROWN: [&[u8]; 2] =
    [include_bytes!("own_files/regrown.data"), include_bytes!("own_files/regrown.index")];

pub fn plant(disk: &FaultyDisk, data: &[u8], index: &[u8]) {
    for (name, bytes) in [(format!("{KEY}.data"), data), (format!("{KEY}.index"), index)] {
        disk.write(&name, 0, bytes, Access::Prompt).unwrap();
        disk.sync(&name).unwrap();
    }
    disk.sync_directory().unwrap();
}

fn with(data: &[u8], index: &[u8]) -> Rig {
    let rig = Rig::new();
    plant(&rig.disk, data, index);
    rig.after_power_cut(0)
}

#[test]
fn they_are_read_surveyed_and_fenced_with_or_without_their_index_and_not_at_the_start() {
    for index in [WHOLE[1], &WHOLE[1][..100], b""] {
        let mut rig = with(WHOLE[0], index);
        assert!(!rig.disk.log.borrow().iter().any(|done| done.contains("shard-")));
        let fenced = rig.fence(KEY);
        assert_eq!(fenced.confirmed_ends, [confirmed_end(1, 95), confirmed_end(2, 95)]);
        assert_eq!(fenced.entries, [entries(KEY, 1, 95..100), entries(KEY, 2, 95..100)].concat());
        assert!(!fenced.damaged && rig.copy(KEY, entries(KEY, 1, 100..103)));
        rig.churn();
        let mut rig = rig.after_power_cut(1);
        for (ledger, end) in [(1, 103), (2, 100)] {
            assert_eq!(rig.unreadable(KEY, ledger, 0..end), []);
            assert_eq!(rig.held(Maintenance::Scrub(KEY), ledger), [(0, end)]);
        }
    }
}

#[test]
fn what_is_missing_is_damage_only_if_the_index_says_that_it_was_synced() {
    for (index, is_damage) in [(WHOLE[1], true), (b"", false)] {
        let mut rig = with(&WHOLE[0][..WHOLE[0].len() - 1], index);
        assert_eq!(rig.fence(KEY).damaged, is_damage);
        assert_eq!(rig.unreadable(KEY, 2, 0..100), [99]);
        rig.disk.rot(".data", &entry(KEY, 1, 41).payload.bytes);
        let mut rig = rig.after_kill();
        assert_eq!(rig.held(Maintenance::Scrub(KEY), 1), [(0, 41), (42, 100)]);
        assert_eq!(rig.unreadable(KEY, 1, 0..100), [41]);
    }
}

#[test]
fn entries_cut_off_a_file_do_not_come_back_because_it_grew_again() {
    let mut rig = with(REGROWN[0], REGROWN[1]);
    let [(0, kept @ 40..60), (90, 100)] = rig.held(Maintenance::Survey(KEY), 1)[..] else {
        panic!("not what was cut")
    };
    assert_eq!(rig.unreadable(KEY, 1, 0..100), Vec::from_iter(kept..90));
    assert!(rig.fence(KEY).damaged);
}

#[test]
fn a_torn_header_that_the_next_one_happens_to_complete_hides_nothing() {
    assert_eq!(with(include_bytes!("own_files/overlapped.data"), b"").unreadable(KEY, 1, 0..1), []);
}

#[test]
fn they_give_their_space_back_and_no_power_cut_meanwhile_loses_what_is_kept() {
    let mut rig = with(WHOLE[0], WHOLE[1]);
    rig.task(Maintenance::Drop { key: KEY, successor: KEY });
    assert_eq!(rig.disk.archived(), [""; 0]);
    for changes in 0.. {
        let mut rig = with(WHOLE[0], WHOLE[1]);
        rig.settle();
        rig.disk.changes_left.set(Some(changes));
        rig.start_task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
        let mut was_cut = false;
        while !was_cut && !rig.jobs.is_empty() {
            was_cut = rig.run_job(0).is_err();
        }
        assert_eq!(rig.after_power_cut(changes).unreadable(KEY, 2, 0..100), []);
        if !was_cut {
            assert_eq!(rig.disk.names("shard-"), [""; 0]);
            return assert!(rig.disk.archived_bytes() < WHOLE[0].len() as u64 * 2 / 3);
        }
    }
}

#[test]
fn without_room_to_rewrite_them_their_dead_ledgers_become_holes() {
    let mut rig = with(WHOLE[0], WHOLE[1]);
    rig.settle();
    let before = rig.disk.used_bytes();
    rig.disk.capacity.set(Some(before + 100));
    rig.pass_seconds(1);
    rig.task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
    assert!(rig.disk.used_bytes() < before - 5000);
    assert_eq!(rig.after_power_cut(1).unreadable(KEY, 2, 0..100), []);
}

#[test]
fn after_a_restart_holes_are_reported_as_damage_only_if_their_ledger_is_wanted() {
    for (keep, is_damage) in [(vec![LedgerId(2)], false), (vec![LedgerId(1), LedgerId(2)], true)] {
        let mut rig = with(WHOLE[0], WHOLE[1]);
        rig.settle();
        rig.disk.capacity.set(Some(rig.disk.used_bytes() + 100));
        rig.pass_seconds(1);
        rig.task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
        let mut rig = rig.after_power_cut(1);
        rig.task(Maintenance::Scrub(KEY));
        assert_eq!(rig.node.stats().damaged_runs, 0);
        rig.task(Maintenance::Reclaim(KEY, keep));
        assert_eq!(rig.node.stats().damaged_runs > 0, is_damage);
    }
}
