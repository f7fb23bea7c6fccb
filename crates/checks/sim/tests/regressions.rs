//! Bugs that the simulator has found; `journal/bugs/` tells each story.
//!
//! Any change to the code changes what a seed does, so a test names the faults that showed the bug, not
//! the seed. Each runs several times as many seeds as it took to fail before the fix.

use probe::Bug;
use sim::{Fault, Promise, Run, Script};

fn survives(faults: &'static [Fault], seeds: u64) {
    for seed in 0..seeds {
        let report = Run { faults: Some(faults), ..Run::new(seed) }.execute();
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

#[test]
fn a_torn_flush_is_not_taken_for_damage() {
    survives(&[Fault::PowerOffEverything], 30);
}

#[test]
fn a_node_starts_with_an_unreadable_sector_in_its_identity() {
    survives(&[Fault::CorruptDisk], 100);
}

/// The script passes, and some of its seeds serve a shortened history if the roll call has this flaw.
fn is_found_in_time(script: Script, flaw: Bug) {
    let run = |seed, bug| Run { script: Some(script), bug, ..Run::new(seed) }.execute().violation;
    for seed in 0..40 {
        assert_eq!(run(seed, None), None, "seed {seed}");
    }
    let is_wrong = |promise| matches!(promise, Promise::NeverLost | Promise::Order);
    assert!(
        (0..2_000).any(|seed| run(seed, Some(flaw)).is_some_and(|violation| is_wrong(violation.promise)))
    );
}

#[test]
fn a_restore_is_found_although_half_of_the_nodes_return_late() {
    is_found_in_time(Script::HalfReturnsLate, Bug::RollCallOnlyIfDeclared);
}

#[test]
fn a_restore_is_found_although_the_nodes_that_know_were_draining_in_the_backup() {
    is_found_in_time(Script::DrainCancelled, Bug::RollCallOnlyIfDeclared);
}

#[test]
fn a_restore_is_found_although_the_nodes_that_know_joined_after_the_backup() {
    is_found_in_time(Script::NodesAdded, Bug::JoinsAreNotWitnessed);
}

#[test]
fn a_restore_is_found_although_a_disk_is_emptied() {
    is_found_in_time(Script::DiskEmptied, Bug::RollCallOnlyIfDeclared);
}
