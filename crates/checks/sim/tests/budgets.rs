//! The promises while a namespace has used up its memory for unacked entries and acks, under the seeds' usual faults.

use std::collections::BTreeMap;

use sim::Run;

#[test]
fn holding_back_deliveries_and_refusing_acks_breaks_no_promise() {
    let mut reached = BTreeMap::new();
    for seed in 0..300 {
        let report = Run { is_short_of_memory: true, ..Run::new(seed) }.execute();
        assert_eq!(report.violation, None, "seed {seed}");
        reached.extend(report.reached);
    }
    for mark in ["dispatch: held back for want of memory", "ack: refused for want of memory"] {
        assert!(reached.contains_key(mark), "no seed reached {mark:?}");
    }
}

#[test]
fn cutting_dispatch_and_attaches_short_breaks_no_promise() {
    let mut reached = BTreeMap::new();
    for seed in 0..300 {
        let report = Run { is_short_of_steps: true, ..Run::new(seed) }.execute();
        assert_eq!(report.violation, None, "seed {seed}");
        reached.extend(report.reached);
    }
    assert!(reached.contains_key("dispatch: a round runs out of steps"));
}
