//! The balancer's drill, which only three of the fixed seeds in a thousand would draw.

use probe::Bug;
use sim::{Drill, Promise, Run, Sickness, Violation};

const SEEDS: u64 = 12;

fn drill(seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::Growth), ..Run::new(seed) }.execute().violation
}

#[test]
fn a_steady_load_is_evened_out_and_then_no_shard_moves() {
    std::thread::scope(|scope| {
        for seed in 0..SEEDS {
            scope.spawn(move || assert_eq!(drill(seed, None), None, "seed {seed}"));
        }
    });
}

#[test]
fn a_balancer_that_misjudges_a_loaded_cluster_is_caught() {
    for (bug, evidence) in
        [(Bug::BalanceByCount, "shards that cost"), (Bug::ForgetMovedLoad, "moves although")]
    {
        let is_seen = |violation: Violation| {
            violation.promise == Promise::Detection && violation.evidence.contains(evidence)
        };
        assert!((0..SEEDS).any(|seed| drill(seed, Some(bug)).is_some_and(is_seen)), "{bug} escaped");
    }
}

fn overwork(seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::Sickness(Sickness::OverworkedBroker)), ..Run::new(seed) }
        .execute()
        .violation
}

#[test]
fn a_broker_whose_work_waits_gives_up_shards_and_gets_none() {
    let failures =
        Vec::from_iter((0..SEEDS).filter_map(|seed| Some(format!("seed {seed}: {}", overwork(seed, None)?))));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_balancer_that_feeds_a_starved_broker_is_caught() {
    let is_seen = |violation: Violation| violation.evidence.contains("waits, and the balancer");
    assert!((0..SEEDS).any(|seed| overwork(seed, Some(Bug::FeedTheStarved)).is_some_and(is_seen)));
}
