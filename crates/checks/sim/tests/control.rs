//! The machines of the crate `control`, in drills that few of the fixed seeds would draw.

use probe::Bug;
use sim::{Drill, Promise, Run, Separation, Violation};

const SEEDS: u64 = 10;

fn drill(drill: Drill, seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(drill), ..Run::new(seed) }.execute().violation
}

#[test]
fn a_broker_stands_aside_for_a_fault_of_its_own_and_for_no_other() {
    use Separation::*;
    for separation in [OneFromStorage, AllFromStorage, OneFromClients, None] {
        for seed in 0..SEEDS {
            assert_eq!(drill(Drill::Separation(separation), seed, Option::None), Option::None, "seed {seed}");
        }
    }
}

#[test]
fn a_broker_that_stands_aside_needlessly_is_caught() {
    for (bug, separation) in
        [(Bug::AsideWithoutHeir, Separation::AllFromStorage), (Bug::IdleIsUnreached, Separation::None)]
    {
        let is_seen = |it: Violation| it.promise == Promise::Detection && it.evidence.contains("needlessly");
        let is_caught = |seed| drill(Drill::Separation(separation), seed, Some(bug)).is_some_and(is_seen);
        assert!((0..SEEDS).any(is_caught), "{bug} escaped");
    }
}

#[test]
fn no_owner_keeps_a_lease_for_limits_that_have_been_replaced() {
    for seed in 0..2 * SEEDS {
        assert_eq!(drill(Drill::Lease, seed, None), None, "seed {seed}");
    }
}

#[test]
fn a_lease_that_outlasts_a_change_of_the_limits_is_caught() {
    for bug in [Bug::NoteBeforeWordEnds, Bug::OneSeatSpeaksForEtcd] {
        let is_seen =
            |it: Violation| it.promise == Promise::RightAnswer && it.evidence.contains("is in force");
        assert!(
            (0..2 * SEEDS).any(|seed| drill(Drill::Lease, seed, Some(bug)).is_some_and(is_seen)),
            "{bug} escaped"
        );
    }
}

const CHANGE_SEEDS: u64 = 40;

#[test]
fn growths_and_deletions_leave_the_partitions_alike() {
    for seed in 0..CHANGE_SEEDS {
        assert_eq!(drill(Drill::Changes, seed, None), None, "seed {seed}");
    }
}

#[test]
fn a_change_that_leaves_the_partitions_unlike_is_caught() {
    let is_seen = |it: Violation| it.promise == Promise::RightAnswer && it.evidence.starts_with("partition");
    std::thread::scope(|scope| {
        for bug in [
            Bug::ChangeIgnoresItsMark,
            Bug::GrowthCopiesTooEarly,
            Bug::GrowthCopiesTheDeleted,
            Bug::GrowthTakesBackTheListed,
            Bug::ForgetHalfDeleted,
        ] {
            let is_caught = move |seed| drill(Drill::Changes, seed, Some(bug)).is_some_and(is_seen);
            scope.spawn(move || assert!((0..50 * CHANGE_SEEDS).any(is_caught), "{bug} escaped"));
        }
    });
}

#[test]
fn a_shard_whose_roll_is_stuck_moves_although_its_lane_is_heard() {
    for seed in 0..SEEDS {
        assert_eq!(drill(Drill::StuckRoll, seed, None), None, "seed {seed}");
    }
    assert!((0..SEEDS).any(|seed| drill(Drill::StuckRoll, seed, Some(Bug::HoldNeverEnds)).is_some()));
}

#[test]
fn a_clearance_takes_all_that_was_there_and_nothing_later() {
    for seed in 0..CHANGE_SEEDS {
        assert_eq!(drill(Drill::Clearance, seed, None), None, "seed {seed}");
    }
}

#[test]
fn a_clearance_that_takes_too_much_or_too_little_is_caught() {
    let is_seen = |it: Violation| it.promise == Promise::RightAnswer && it.evidence.starts_with("depot");
    for bug in [Bug::ClearanceTakesTheUnheld, Bug::ClearanceLetsChangesIn] {
        let is_caught = |seed| drill(Drill::Clearance, seed, Some(bug)).is_some_and(is_seen);
        assert!((0..5 * CHANGE_SEEDS).any(is_caught), "{bug} escaped");
    }
}
