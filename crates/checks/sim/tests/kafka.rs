//! The proof that the checks of Kafka's holds can fail. `seeds.rs` runs the same clients without a planted bug.

use probe::Bug;
use sim::{Run, Soak};

/// Searches for a seed that fails with these words, and that passes without the bug.
fn assert_noticed(bug: Bug, words: &str) {
    let with_kafka = |run| Run { has_kafka: true, ..run }.execute();
    let seed = (0..3_000).step_by(12).find_map(|first| {
        let soak =
            Soak { seeds: first..first + 12, bug: Some(bug), faults: None, threads: 4, failures_max: 12 };
        let mut failures = soak.execute_by(with_kafka).failures.into_iter();
        failures.find(|(_, (violation, _))| violation.evidence.contains(words)).map(|(seed, _)| seed)
    });
    let seed = seed.unwrap_or_else(|| panic!("{bug} escaped"));
    assert_eq!(with_kafka(Run::new(seed)).violation, None, "seed {seed} fails without {bug} too");
}

#[test]
fn the_seeds_notice_a_hold_that_passes_its_offset() {
    assert_noticed(Bug::HoldLoosenedBeforeDurable, "and yet Look");
    assert_noticed(Bug::CommitBeforeHold, "and yet Look");
}

#[test]
fn the_seeds_notice_a_partition_that_is_not_held() {
    assert_noticed(Bug::QuietPartitionIsNotHeld, "and yet Look { hold: Missing");
}

#[test]
fn the_seeds_notice_a_hold_that_stays_behind() {
    assert_noticed(Bug::SuccessorLeavesHolds, "and the offsets");
}
