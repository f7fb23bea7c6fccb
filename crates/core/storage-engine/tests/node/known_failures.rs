//! Ways in which other ledger stores have lost data, by their numbers in `tests/EVIDENCE.md`.

use ledger::protocol::{Refusal, Reply, TailPart};
use storage_engine::{Disk, Maintenance, Queue};

use crate::disk::FaultyDisk;
use crate::rig::{KEY, Rig, entries, entry, key, setup};

#[test]
fn failure_02_a_fence_is_answered_only_after_the_sync() {
    let mut rig = Rig::new();
    rig.send_append(KEY, entries(KEY, 1, 0..1), vec![], 0);
    rig.send_fence(KEY);
    rig.settle_but(&[Queue::Journal]);
    assert_eq!(rig.replies, []);
    rig.settle();
    assert!(
        matches!(&rig.replies[..], [Reply::Appended(_), Reply::FencedPart(TailPart { fenced, .. })] if fenced.entries.len() == 1)
    );
}

#[test]
fn failure_12_a_crash_does_not_readmit_a_fenced_writer() {
    let mut rig = Rig::new();
    rig.fence(KEY);
    let mut restarted = rig.after_power_cut(1);
    restarted.incarnation = rig.incarnation;
    assert_eq!(restarted.append(KEY, entries(KEY, 1, 0..1), vec![]), Err(Refusal::WrongIncarnation));
    assert_eq!(restarted.append(KEY, vec![], vec![]), Err(Refusal::WrongIncarnation));
}

/// A recovery trusts a denial only from the seat that the generation names.
#[test]
fn failure_13_a_wiped_or_rolled_back_node_does_not_pass_for_its_former_self() {
    let mut rig = Rig::new();
    let old_copy = rig.disk.clone();
    rig.fill(KEY, 1, 0..1);
    let wiped = Rig::open(FaultyDisk::default(), setup(2)).unwrap();
    assert_ne!(wiped.node.seat().disk, rig.node.seat().disk);
    let rolled_back = Rig::open(old_copy, setup(3)).unwrap();
    assert_eq!(rolled_back.node.seat().disk, rig.node.seat().disk);
    assert_ne!(rolled_back.node.seat().incarnation, rig.node.seat().incarnation);
}

#[test]
fn failure_14_a_fresh_node_at_an_old_address_takes_none_of_its_appends() {
    let mut fresh = Rig::open(FaultyDisk::default(), setup(2)).unwrap();
    fresh.incarnation = setup(1).incarnation;
    assert_eq!(fresh.append(KEY, entries(KEY, 1, 0..1), vec![]), Err(Refusal::WrongIncarnation));
}

#[test]
fn failure_15_damage_is_not_absence() {
    let harms: [&dyn Fn(&FaultyDisk); 4] = [
        &|disk| disk.rot("chunk-", &entry(KEY, 1, 2).payload.bytes),
        &|disk| {
            let last = entry(KEY, 1, 2).payload.bytes;
            let cut = |bytes: &mut Vec<u8>| {
                bytes.truncate(memchr::memmem::find(bytes, &last).unwrap() + last.len() - 1)
            };
            disk.tamper(&disk.names("chunk-")[0], cut)
        },
        &|disk| disk.archived().iter().for_each(|name| disk.tamper(name, |bytes| bytes.fill(0))),
        &|disk| disk.archived().iter().for_each(|name| disk.remove(name).unwrap()),
    ];
    for harm in harms {
        let mut rig = Rig::new();
        rig.fill(KEY, 1, 0..3);
        rig.churn();
        harm(&rig.disk);
        let fenced = rig.fence(KEY);
        assert!(fenced.damaged && fenced.entries.len() < 3, "{fenced:?}");
    }
}

#[test]
fn failure_16_replay_tells_damage_from_a_torn_tail_and_goes_on_past_it() {
    for (rotten, gaps) in [(0, 1), (3, 1), (5, 0)] {
        let mut rig = Rig::new();
        rig.fill(KEY, 1, 0..6);
        rig.disk.rot("journal-", &entry(KEY, 1, rotten).payload.bytes);
        let mut rig = rig.after_kill();
        assert_eq!(rig.node.stats().journal_gaps, gaps);
        assert_eq!(rig.unreadable(KEY, 1, 0..6), [rotten]);
        assert_eq!(rig.fence(KEY).damaged, gaps > 0);
        rig.fill(key(1, 2), 1, 0..1);
        assert!(!rig.fence(key(1, 2)).damaged);
    }
}

#[test]
fn failure_17_a_fence_outlives_the_deletion_of_its_generation() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..1);
    rig.fence(KEY);
    rig.task(Maintenance::Drop { key: KEY, successor: KEY });
    rig.pass_seconds(5);
    assert_eq!(rig.append(KEY, entries(KEY, 1, 1..2), vec![]), Err(Refusal::Fenced));
}

#[test]
fn failure_18_a_bad_header_does_not_turn_a_file_into_garbage() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..100);
    rig.churn();
    rig.disk.archived().iter().for_each(|name| rig.disk.tamper(name, |bytes| bytes[..12].fill(0)));
    assert_eq!(rig.after_kill().unreadable(KEY, 1, 0..100), []);

    rig.disk.names("index-").iter().for_each(|name| rig.disk.remove(name).unwrap());
    assert_eq!(rig.after_kill().held(Maintenance::Scrub(KEY), 1), [(0, 100)]);
}

#[test]
fn failure_19_data_is_synced_before_it_is_indexed_or_its_journal_reused() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..1);
    let segment = rig.disk.names("journal-").remove(0);
    rig.fill(key(2, 1), 1, 0..400);
    let log = rig.disk.log.borrow();
    let first = |step: &str| log.iter().position(|done| done.starts_with(step)).unwrap();
    let named = first("rename chunk-");
    assert!([first("write chunk-"), first("sync chunk-"), named].is_sorted());
    assert_eq!(log[named + 1], "sync the directory");
    assert!(named < first(&format!("rename {segment}")));
}
