//! Machines that are slow without failing, in drills that few of the fixed seeds would draw.

use probe::Bug;
use sim::Sickness::*;
use sim::{Drill, Run, Sickness, Violation};

const SEEDS: u64 = 4;

fn drill(sickness: Sickness, seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::Sickness(sickness)), ..Run::new(seed) }.execute().violation
}

#[test]
fn work_leaves_a_machine_that_is_slower_than_its_peers_and_no_other() {
    std::thread::scope(|scope| {
        for sickness in
            [TwoDisks, AllDisks, FitfulNodes, StarvedBroker, BusyBroker, PausingBroker, CrowdedBrokers]
        {
            let check =
                move |seed| assert_eq!(drill(sickness, seed, None), None, "{sickness:?}, seed {seed}");
            scope.spawn(move || (0..SEEDS).for_each(check));
        }
    });
}

#[test]
fn nodes_that_stall_briefly_keep_their_seats_and_those_that_stop_lose_them_at_once() {
    (0..SEEDS).for_each(|seed| assert_eq!(drill(JitteryNodes, seed, None), None, "seed {seed}"));
}

#[test]
fn shards_do_not_swing_between_two_nodes() {
    (0..SEEDS).for_each(|seed| assert_eq!(drill(RestartingNodes, seed, None), None, "seed {seed}"));
    let is_caught = |seed| {
        let violation = drill(RestartingNodes, seed, Some(Bug::SpreadAllAtOnce));
        violation.is_some_and(|it| it.evidence.contains("keeps rolling"))
    };
    // It takes a lane with just a few shards, and two nodes in a rack. Few seeds draw that, and this is the first.
    assert!((15..100).any(is_caught), "the planted bug escaped");
}

#[test]
fn a_wrong_verdict_on_a_machine_is_caught() {
    for (bug, sickness, evidence) in [
        (Bug::JudgeWithoutPeers, AllDisks, "all are as slow"),
        (Bug::FleeBriefSlowness, JitteryNodes, "brief stalls"),
        (Bug::NeverProbeDisk, TwoDisks, "still avoided"),
        (Bug::ForgetPauses, PausingBroker, "between its pauses"),
        (Bug::LoadIsSickness, BusyBroker, "only busy"),
        (Bug::HastyWhenLate, CrowdedBrokers, "pause alike"),
    ] {
        let is_caught =
            |seed| drill(sickness, seed, Some(bug)).is_some_and(|it| it.evidence.contains(evidence));
        assert!((0..SEEDS).any(is_caught), "{bug} escaped");
    }
}
