//! A damaged disk costs the damaged entries, and never a start or a right answer.

use ledger::{ClusterId, DiskId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use storage_engine::{Disk, Maintenance, MaintenanceResult, OpenError, Setup};

use crate::rig::{KEY, Rig, entries, entry, key, setup};

#[test]
fn flipped_bytes_anywhere_never_stop_a_start_or_change_an_answer() {
    let mut original = Rig::new();
    for first in (0..300).step_by(10) {
        (1..4).for_each(|ledger| {
            original.append(KEY, entries(KEY, ledger, first..first + 10), vec![]).unwrap()
        });
    }
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = original.disk.clone();
        for name in disk.names("") {
            disk.tamper(&name, |bytes| {
                for _ in 0..8 {
                    let place = random.random_range(0..bytes.len());
                    bytes[place] ^= random.random_range(1..=255);
                }
            });
        }
        let mut rig = Rig::open(disk, setup(2)).unwrap();
        assert_eq!(rig.node.seat().disk, original.node.seat().disk, "seed {seed}");
        for ledger in 1..4 {
            let unreadable = rig.unreadable(KEY, ledger, 0..300);
            let held: Vec<_> = rig
                .held(Maintenance::Scrub(KEY), ledger)
                .into_iter()
                .flat_map(|(from, to)| from..to)
                .collect();
            assert!((0..300).all(|id| held.contains(&id) != unreadable.contains(&id)), "seed {seed}");
            assert!(held.len() > 150, "seed {seed}: only {} entries were salvaged", held.len());

            rig.task(Maintenance::Refill(KEY, unreadable.iter().map(|&id| entry(KEY, ledger, id)).collect()));
            assert_eq!(rig.unreadable(KEY, ledger, 0..300), [], "seed {seed}");
            assert_eq!(rig.held(Maintenance::Survey(KEY), ledger), [(0, 300)], "seed {seed}");
        }
    }
}

#[test]
fn a_read_that_meets_damage_tells_the_next_survey() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..20);
    rig.churn();
    rig.disk.rot("chunk-", &entry(KEY, 1, 7).payload.bytes);
    assert_eq!(rig.held(Maintenance::Survey(KEY), 1), [(0, 20)]);
    assert_eq!(rig.unreadable(KEY, 1, 0..20), [7]);
    assert_eq!(rig.held(Maintenance::Survey(KEY), 1), [(0, 7), (8, 20)]);
}

#[test]
fn damage_that_spreads_is_reported_again_and_known_damage_is_not() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..20);
    rig.churn();
    for id in 0..20 {
        rig.disk.rot("chunk-", &entry(KEY, 1, id).payload.bytes);
        for news in [vec![KEY], vec![]] {
            assert_eq!(rig.unreadable(KEY, 1, 0..20), Vec::from_iter(0..=id));
            assert_eq!(rig.task(Maintenance::ListDamaged), MaintenanceResult::Damaged(news), "entry {id}");
        }
    }
}

#[test]
fn a_lost_or_damaged_index_is_rebuilt_from_the_chunks() {
    let harms: [fn(&mut Vec<u8>); 3] = [
        Vec::clear,
        |bytes| bytes.fill(0),
        |bytes| {
            let record = memchr::memmem::find_iter(bytes, b"LLC").nth(1).unwrap();
            bytes[record + 20] ^= 1;
        },
    ];
    for harm in harms.map(Some).into_iter().chain([None]) {
        let mut rig = Rig::new();
        rig.fill(KEY, 1, 0..100);
        rig.churn();
        let name = rig.disk.names("index-").remove(0);
        let intact = rig.disk.contents(&name);
        match harm {
            Some(harm) => rig.disk.tamper(&name, harm),
            None => rig.disk.remove(&name).unwrap(),
        }
        let mut rig = rig.after_kill();
        assert_eq!(rig.unreadable(KEY, 1, 0..100), []);
        assert_eq!(rig.held(Maintenance::Scrub(KEY), 1), [(0, 100)]);
        assert_eq!(rig.disk.contents(&name), intact);
    }
}

#[test]
fn a_file_under_another_ones_name_yields_nothing() {
    let (mut rig, other) = (Rig::new(), key(1, 2));
    for key in [KEY, other] {
        rig.task(Maintenance::Refill(key, entries(key, 1, 0..20)));
    }
    rig.churn();
    let [first, second, ..] = &rig.disk.names("chunk-")[..] else { panic!("each has a chunk") };
    rig.disk.rename(first, second).unwrap();
    assert_eq!(rig.after_kill().unreadable(other, 1, 0..20).len(), 20);
    rig.disk.names("index-").iter().for_each(|name| rig.disk.remove(name).unwrap());
    let mut rig = rig.after_kill();
    assert_eq!([KEY, other].map(|key| rig.held(Maintenance::Survey(key), 1)), [[], []]);
}

/// A node whose only chunk, which has no index yet, has lost both of its headers.
fn with_headless_chunk() -> Rig {
    let mut rig = Rig::new();
    rig.task(Maintenance::Refill(KEY, entries(KEY, 1, 0..20)));
    rig.disk.rot("chunk-", b"LLC");
    rig
}

#[test]
fn a_scrub_saves_a_chunk_that_the_next_start_could_not_read() {
    let mut rig = with_headless_chunk();
    assert_eq!(rig.held(Maintenance::Scrub(KEY), 1), [(0, 20)]);
    assert_eq!(rig.after_power_cut(1).unreadable(KEY, 1, 0..20), []);
}

#[test]
fn a_chunk_that_a_start_cannot_read_counts_as_damage_until_the_node_has_caught_up_and_no_longer() {
    let mut rig = with_headless_chunk().after_kill();
    rig.churn();
    let mut rig = rig.after_kill();
    assert!(rig.fence(KEY).damaged);
    assert_eq!(rig.task(Maintenance::ForgetGaps), MaintenanceResult::Done);
    for seed in 0..10 {
        assert!(!rig.after_power_cut(seed).fence(key(1, 2)).damaged);
    }
}

#[test]
fn a_disk_that_has_lost_its_identity_gets_a_new_one_and_keeps_its_entries() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..100);
    rig.disk.tamper("identity", |bytes| bytes.fill(0));
    let mut rig = rig.after_kill();
    assert_eq!(rig.node.seat().disk, DiskId(2));
    assert_eq!(rig.unreadable(KEY, 1, 0..100), []);
}

#[test]
fn another_clusters_or_nodes_directory_is_refused_and_left_alone() {
    let disk = Rig::new().disk;
    disk.changes_left.set(Some(0));
    let foreign = Rig::open(disk.clone(), Setup { cluster: ClusterId(2), ..setup(2) });
    assert!(matches!(foreign, Err(OpenError::ForeignCluster { .. })));
    let misnamed = Rig::open(disk, Setup { name: "storage-1".into(), ..setup(2) });
    assert!(matches!(misnamed, Err(OpenError::ForeignNode { .. })));
}

#[test]
fn a_recycled_segment_never_replays_its_earlier_life() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..400);
    rig.task(Maintenance::Drop { key: KEY, successor: KEY });
    // The dropped entries stay in the spare segments, and behind the head of the current one.
    let mut other = 0;
    while rig.after_kill().unreadable(KEY, 1, 0..400).len() < 400 {
        rig.fill(key(2, 1), 1, other..other + 1);
        other += 1;
        assert!(other < 400, "the dropped generation keeps coming back");
    }
    let text = format!("<{KEY} ");
    let is_stale = |name: &String| memchr::memmem::find(&rig.disk.contents(name), text.as_bytes()).is_some();
    assert!(rig.disk.names("journal-").iter().any(is_stale), "the test needs stale records");
}

#[test]
fn a_gap_in_the_journal_counts_until_the_node_has_caught_up_and_no_longer() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..6);
    rig.disk.rot("journal-", &entry(KEY, 1, 3).payload.bytes);
    let mut rig = rig.after_kill().after_kill();
    assert!(rig.fence(KEY).damaged);

    assert_eq!(rig.task(Maintenance::ForgetGaps), MaintenanceResult::Done);
    rig.fill(key(1, 2), 1, 0..1);
    let mut rig = rig.after_power_cut(0);
    assert!(!rig.fence(key(1, 2)).damaged);
    assert_eq!(rig.unreadable(KEY, 1, 0..6), [3]);
}

#[test]
fn a_journal_that_was_unreadable_at_a_start_counts_as_damaged_until_the_node_has_caught_up() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..1);
    *rig.disk.first_sector_is_bad.borrow_mut() = rig.disk.names("journal-");
    let mut rig = rig.after_kill();
    assert!(rig.fence(KEY).damaged);

    assert_eq!(rig.task(Maintenance::ForgetGaps), MaintenanceResult::Done);
    rig.disk.first_sector_is_bad.borrow_mut().clear();
    rig.fill(key(1, 2), 1, 0..1);
    assert!(!rig.after_kill().fence(key(1, 2)).damaged);
}

#[test]
fn entries_are_found_behind_bad_sectors_in_a_file_and_its_index() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..40);
    rig.churn();
    *rig.disk.first_sector_is_bad.borrow_mut() = rig.disk.archived();
    let mut rig = rig.after_kill();
    assert_eq!(rig.task(Maintenance::Refill(KEY, entries(KEY, 1, 0..40))), MaintenanceResult::Done);
    assert_eq!(rig.held(Maintenance::Scrub(KEY), 1), [(0, 40)]);
}

#[test]
fn entries_cut_off_a_file_are_missed_by_a_survey_and_are_damage_to_a_fence() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..100);
    rig.churn();
    let (name, cut) = (rig.disk.names("chunk-").remove(0), entry(KEY, 1, 10).payload.bytes);
    rig.disk.tamper(&name, |bytes| bytes.truncate(memchr::memmem::find(bytes, &cut).unwrap()));
    let mut rig = rig.after_kill();
    let [(0, kept @ ..=10), (next, 100)] = rig.held(Maintenance::Survey(KEY), 1)[..] else {
        panic!("not what was cut")
    };
    rig.task(Maintenance::Refill(KEY, entries(KEY, 1, 15..next)));
    let mut rig = rig.after_kill();
    assert_eq!(rig.held(Maintenance::Survey(KEY), 1), [(0, kept), (15, 100)]);
    assert_eq!(rig.unreadable(KEY, 1, 0..100), [10, 11, 12, 13, 14]);
    assert!(rig.fence(KEY).damaged);
}

#[test]
fn a_scrub_vouches_only_for_what_is_intact_on_the_disk() {
    for has_room in [true, false] {
        let mut rig = Rig::new();
        rig.fill(KEY, 1, 0..3);
        for name in rig.disk.names("journal-") {
            rig.disk.tamper(&name, |bytes| bytes.fill(0));
        }
        rig.disk.capacity.set((!has_room).then(|| rig.disk.used_bytes()));
        let vouched_for = rig.held(Maintenance::Scrub(KEY), 1);
        assert_eq!(vouched_for, Vec::from_iter(has_room.then_some((0, 3))));
        let unreadable = rig.after_power_cut(0).unreadable(KEY, 1, 0..3);
        assert_eq!(unreadable.is_empty(), has_room);
    }
}

#[test]
fn a_survey_admits_that_a_damaged_file_may_have_held_more() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..3);
    let admits_loss = |rig: &mut Rig| {
        rig.task(Maintenance::Scrub(KEY));
        matches!(rig.task(Maintenance::Survey(KEY)), MaintenanceResult::Inventory(held) if held.admits_loss)
    };
    assert!(!admits_loss(&mut rig));
    rig.disk.rot("chunk-", &entry(KEY, 1, 2).payload.bytes);
    assert!(admits_loss(&mut rig));
}
