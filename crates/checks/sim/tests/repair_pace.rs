//! A repair beside a slow disk.

use probe::Bug;
use sim::{Drill, Run, Violation};

const SEEDS: u64 = 4;

fn drill(seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::RepairPace), ..Run::new(seed) }.execute().violation
}

#[test]
fn a_repair_goes_at_the_pace_of_its_quick_targets() {
    std::thread::scope(|scope| {
        for seed in 0..SEEDS {
            scope.spawn(move || assert_eq!(drill(seed, None), None, "seed {seed}"));
        }
    });
}

#[test]
fn a_repair_that_waits_for_its_slowest_target_is_caught() {
    assert!(drill(0, Some(Bug::NoStealing)).is_some_and(|it| it.evidence.contains("one slow disk")));
}
