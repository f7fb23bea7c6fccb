//! The flat path changes nothing that a client sees, and the comparison notices if it does.

use probe::Bug;
use sim::{Promise, Run, Soak};

fn soak(seeds: u64, bug: Option<Bug>) -> Soak {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    Soak { seeds: 0..seeds, bug, faults: None, threads, failures_max: 1 }
}

#[test]
fn a_seed_gives_one_run_with_the_flat_path_off_on_or_taken_at_random() {
    if let Some((seed, (violation, _))) =
        soak(200, None).execute_by(Run::compare_paths).failures.first_key_value()
    {
        panic!("seed {seed} failed: {violation}\n`make replay SEED={seed}` prints its trace");
    }
}

#[test]
fn a_flat_path_that_differs_is_caught() {
    for bug in [
        Bug::FlatPathForgetsParked,
        Bug::FlatPathIgnoresDelay,
        Bug::FlatPathAcksWholeBatch,
        Bug::FlatPathStoresResends,
    ] {
        let failures = soak(2_000, Some(bug)).execute_by(Run::compare_paths).failures;
        assert!(
            failures.values().any(|(violation, _)| violation.promise == Promise::SamePaths),
            "{bug} escaped"
        );
    }
}
