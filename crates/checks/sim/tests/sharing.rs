//! Lanes that share storage nodes by their load.

use probe::Bug;
use sim::{Drill, Run, Violation};

const SEEDS: u64 = 6;

fn drill(seed: u64, bug: Option<Bug>) -> Option<Violation> {
    Run { bug, drill: Some(Drill::Sharing), ..Run::new(seed) }.execute().violation
}

#[test]
fn lanes_use_as_many_nodes_as_their_load_needs() {
    std::thread::scope(|scope| {
        for seed in 0..SEEDS {
            scope.spawn(move || assert_eq!(drill(seed, None), None, "seed {seed}"));
        }
    });
}

#[test]
fn lanes_that_keep_to_too_few_nodes_are_caught() {
    assert!(
        drill(0, Some(Bug::SharingIgnoresLoad)).is_some_and(|it| it.evidence.contains("too much for two"))
    );
}
