//! A cluster with far more storage nodes than a lane calls.

use probe::Bug;
use sim::{Drill, Run, Violation};

const SEEDS: u64 = 4;

fn drill(seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::ManyNodes), ..Run::new(seed) }.execute().violation
}

#[test]
fn shards_leave_silent_nodes_for_spares_that_answer() {
    (0..SEEDS).for_each(|seed| assert_eq!(drill(seed, None), None, "seed {seed}"));
}

#[test]
fn a_lane_that_calls_every_node_is_caught() {
    assert!(drill(0, Some(Bug::CallEveryNode)).is_some_and(|it| it.evidence.contains("pings in a tick")));
}
