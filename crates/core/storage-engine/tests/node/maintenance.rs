//! What reconciling can ask of a node.

use ledger::LedgerId;
use storage_engine::{Maintenance, MaintenanceResult};

use crate::rig::{KEY, Rig, entries, key};

#[test]
fn a_survey_joins_the_file_and_the_buffer_and_shows_holes() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..50);
    rig.fill(KEY, 1, 60..63);
    assert_eq!(rig.held(Maintenance::Survey(KEY), 1), [(0, 50), (60, 63)]);
    let journal_syncs = rig.node.stats().journal_syncs;
    assert_eq!(rig.task(Maintenance::Refill(KEY, entries(KEY, 1, 45..60))), MaintenanceResult::Done);
    assert_eq!(rig.node.stats().journal_syncs, journal_syncs);
    assert_eq!(rig.after_power_cut(1).held(Maintenance::Scrub(KEY), 1), [(0, 63)]);
}

#[test]
fn a_dropped_generation_is_no_longer_listed_and_gives_its_space_back() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..100);
    rig.fill(key(2, 7), 1, 0..1);
    assert_eq!(rig.task(Maintenance::List), MaintenanceResult::Listed(vec![KEY, key(2, 7)]));
    rig.task(Maintenance::Drop { key: KEY, successor: KEY });
    assert_eq!(rig.task(Maintenance::List), MaintenanceResult::Listed(vec![key(2, 7)]));
    let has_any =
        |name: &String| memchr::memmem::find(&rig.disk.contents(name), KEY.to_string().as_bytes()).is_some();
    assert!(!rig.disk.archived().iter().any(has_any));
    assert_eq!(
        rig.node.stats().stored_bytes,
        rig.disk.used_bytes() - rig.disk.contents("identity").len() as u64
    );
}

#[test]
fn one_stuck_ledger_does_not_pin_the_bytes_of_the_others() {
    let mut rig = Rig::new();
    for first in (0..100).step_by(5) {
        (1..=5).for_each(|ledger| rig.append(KEY, entries(KEY, ledger, first..first + 5), vec![]).unwrap());
    }
    rig.task(Maintenance::Scrub(KEY));
    let size = |rig: &Rig| rig.disk.archived_bytes();
    let whole = size(&rig);
    rig.task(Maintenance::Reclaim(KEY, (1..=4).map(LedgerId).collect()));
    assert_eq!(size(&rig), whole, "a fifth is not worth a rewrite");
    rig.task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
    assert!(size(&rig) < whole / 4);
    assert_eq!(rig.unreadable(KEY, 2, 0..100), []);
    assert_eq!(rig.after_power_cut(1).held(Maintenance::Scrub(KEY), 2), [(0, 100)]);
}

#[test]
fn a_ledger_that_is_reclaimed_in_memory_or_during_its_flush_does_not_come_back() {
    for is_flushing in [false, true] {
        let mut rig = Rig::new();
        (1..=2).for_each(|ledger| rig.fill(KEY, ledger, 0..3));
        if is_flushing {
            rig.send_append(KEY, entries(KEY, 2, 3..40), vec![], 0);
        }
        rig.start_task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
        rig.settle_but(&[storage_engine::Queue::Flush]);
        rig.churn();
        assert_eq!(rig.task_result(), Some(MaintenanceResult::Done));
        assert_eq!(rig.held(Maintenance::Survey(KEY), 1), []);
        assert_eq!(rig.unreadable(KEY, 2, 0..3), []);
    }
}
