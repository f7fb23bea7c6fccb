//! The fixed seeds, and the proof that the checks can fail.

use probe::Bug;
use sim::{Promise, Run, Soak};
use strum::IntoEnumIterator;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    let tally = Soak { seeds: 0..1_000, bug: None, threads: threads(), failures_max: 1 }.execute();
    if let Some((seed, (violation, _))) = tally.failures.first_key_value() {
        panic!("seed {seed} failed: {violation}\n`make replay SEED={seed}` prints its trace");
    }
}

#[test]
fn one_seed_gives_one_run() {
    for seed in 0..10 {
        let traced = Run { traced: true, ..Run::new(seed) };
        // Another thread has other random hash keys and other addresses.
        let (first, second) =
            (traced.execute(), std::thread::spawn(move || traced.execute()).join().unwrap());
        assert!(first == second, "seed {seed} gave two different runs");
        assert_eq!(first.fingerprint, Run::new(seed).execute().fingerprint, "tracing changed seed {seed}");
        assert_ne!(first.fingerprint, Run::new(seed + 1).execute().fingerprint);
    }
}

/// The search ends at the first seed that fails, which for most bugs is among the first hundred.
#[test]
fn every_planted_bug_is_caught() {
    for bug in Bug::iter() {
        let tally = Soak { seeds: 0..50_000, bug: Some(bug), threads: threads(), failures_max: 1 }.execute();
        let (&seed, (violation, _)) =
            tally.failures.first_key_value().unwrap_or_else(|| panic!("{bug} escaped"));
        println!("{bug} is caught by seed {seed}: {violation}");
        assert_ne!(violation.promise, Promise::Progress, "{bug} should show as a wrong answer");
        assert_eq!(Run::new(seed).execute().violation, None, "seed {seed} fails without {bug} too");
    }
}
