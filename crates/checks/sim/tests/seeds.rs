//! The fixed seeds, and the proof that the checks can fail.

use std::sync::Mutex;

use probe::Bug;
use sim::{Fault, Promise, Run, Soak, Violation};
use strum::IntoEnumIterator;

const SEARCH_THREADS: usize = 3;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(16)
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    let tally =
        Soak { seeds: 0..1_000, bug: None, faults: None, threads: threads(), failures_max: 1 }.execute();
    if let Some((seed, (violation, _))) = tally.failures.first_key_value() {
        panic!("seed {seed} failed: {violation}\n`make replay SEED={seed}` prints its trace");
    }
}

#[test]
fn the_fixed_seeds_keep_every_promise_with_a_bucket() {
    let soak = Soak { seeds: 0..150, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let [first, second] = [(); 2].map(|()| soak.execute_by(|run| Run { has_bucket: true, ..run }.execute()));
    assert_eq!(first.failures.first_key_value(), None, "`sim --bucket --replay SEED` prints its trace");
    assert_eq!(first.digest, second.digest);
    assert!(first.reached.contains_key("archive: a read is answered from the bucket"));
}

#[test]
fn the_fixed_seeds_keep_every_promise_to_kafkas_clients() {
    let soak = Soak { seeds: 0..60, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let tally = soak.execute_by(|run| Run { has_kafka: true, ..run }.execute());
    assert_eq!(tally.failures.first_key_value(), None, "`sim --kafka --replay SEED` prints its trace");
    assert!(tally.reached.contains_key("publish: a batch of Kafka's is resent"));
}

#[test]
fn the_fixed_seeds_keep_every_promise_to_devices() {
    let soak = Soak { seeds: 0..60, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let tally = soak.execute_by(|run| Run { has_devices: true, ..run }.execute());
    assert_eq!(tally.failures.first_key_value(), None, "`sim --devices --replay SEED` prints its trace");
    assert!(tally.reached.contains_key("devices: a resend at level 2 is not stored"));
    assert!(tally.reached.contains_key("devices: a share's member is lost with its edge"));
}

/// Few seeds have several lanes, a topic for each route, and a calm moment.
#[test]
fn a_device_that_has_moved_to_another_lane_has_every_promise_kept() {
    let has_moved = |first| {
        let soak =
            Soak { seeds: first..first + 20, bug: None, faults: None, threads: threads(), failures_max: 1 };
        let tally = soak.execute_by(|run| Run { has_devices: true, ..run }.execute());
        assert_eq!(tally.failures.first_key_value(), None, "`sim --devices --replay SEED` prints its trace");
        tally.reached.contains_key("devices: a connection moves to another lane")
    };
    assert!((0..600).step_by(20).any(has_moved));
}

#[test]
fn the_fixed_seeds_keep_every_promise_with_schemas() {
    let soak = Soak { seeds: 0..150, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let tally = soak.execute_by(|run| Run { has_schemas: true, ..run }.execute());
    assert_eq!(tally.failures.first_key_value(), None, "`sim --schemas --replay SEED` prints its trace");
    assert!(tally.reached.contains_key("client: a delivery names a schema"));
}

#[test]
fn the_fixed_seeds_keep_every_promise_when_requests_are_interrupted() {
    let soak = Soak { seeds: 0..150, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let tally = soak.execute_by(|run| Run { interrupts_requests: true, has_schemas: true, ..run }.execute());
    assert_eq!(tally.failures.first_key_value(), None, "`sim --interrupted --replay SEED` prints its trace");
    assert!(tally.reached.contains_key("fault: a broker crashes between two transactions of a request"));
}

#[test]
fn fixed_seeds_keep_every_promise_with_a_compacted_topic() {
    let soak = Soak { seeds: 0..100, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let tally = soak.execute_by(|run| Run { routes: true, bills: false, ..run }.execute());
    assert_eq!(tally.failures.first_key_value(), None, "`sim --routing --replay SEED` prints its trace");
    assert!(
        tally.reached["routing: a view is ready"].0 > 50
            && tally.reached["compaction: a table is made"].0 > 50
    );
}

#[test]
fn restored_clusters_keep_every_promise() {
    let soak = Soak { seeds: 0..60, bug: None, faults: None, threads: threads(), failures_max: 1 };
    let tally = soak.execute_by(|run| Run { bills: true, has_bucket: true, ..run }.execute());
    assert_eq!(tally.failures.first_key_value(), None, "replay it with --backups");
    assert!(tally.reached.contains_key("backup: a restored cluster runs"));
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

#[test]
fn a_wrong_id_in_a_saved_record_changes_the_digest() {
    let bugs = [None, Some(Bug::SkipSubscriptionId)];
    let [right, wrong] = bugs.map(|bug| Run { bug, ..Run::new(1) }.execute());
    assert_eq!(wrong.violation, None);
    assert_eq!(right.fingerprint.timing, wrong.fingerprint.timing, "only the stored bytes differ");
    let [right, wrong] =
        bugs.map(|bug| Soak { seeds: 1..2, bug, faults: None, threads: 1, failures_max: 1 }.execute());
    assert_ne!(right.digest, wrong.digest);
}

/// For most bugs the search ends within the first hundred seeds.
#[test]
fn every_planted_bug_is_caught() {
    let bugs = Mutex::new(Bug::iter().filter(|bug| bug.caught_by().is_none()));
    let next = || bugs.lock().unwrap().next();
    // A search ends with its slowest seed, so several go side by side.
    std::thread::scope(|scope| {
        for _ in 0..threads().div_ceil(SEARCH_THREADS) {
            scope.spawn(|| std::iter::from_fn(next).for_each(assert_caught));
        }
    });
}

fn assert_caught(bug: Bug) {
    let (seed, violation) = first_wrong_answer(bug).unwrap_or_else(|| panic!("{bug} escaped"));
    println!("{bug} is caught by seed {seed}: {violation}");
    let mut without = Run { faults: faults_for(bug), ..Run::new(seed) };
    without.bills |= bug.needs_transactions();
    without.routes |= bug.needs_compaction();
    without.has_bucket |= bug.needs_bucket();
    without.has_devices |= bug.needs_devices();
    without.has_kafka |= bug.needs_kafka();
    without.is_upgraded |= bug.needs_upgrade();
    without.has_schemas |= bug.needs_schemas();
    without.interrupts_requests |= bug.needs_interruptions();
    assert_eq!(without.execute().violation, None, "seed {seed} fails without {bug} too");
}

/// A bug that the usual mix reaches once in thousands of seeds gets the faults that it needs, or it would escape by chance.
fn faults_for(bug: Bug) -> Option<&'static [Fault]> {
    match bug {
        Bug::DamageIsAbsence => Some(&[Fault::CorruptDisk, Fault::KillBroker]),
        Bug::LeaveDisksUnlisted | Bug::RebuildFinalizes => Some(&[Fault::LoseMetadata]),
        Bug::RestartDoesNotFence => Some(&[Fault::StrandOwner]),
        _ => None,
    }
}

/// A bug that loses data may also wedge a shard, or trip an assertion. That does not count: a promise's own
/// check must see it.
fn first_wrong_answer(bug: Bug) -> Option<(u64, Violation)> {
    let mut seeds = 0..50_000;
    loop {
        let tally = Soak {
            seeds: seeds.clone(),
            bug: Some(bug),
            faults: faults_for(bug),
            threads: SEARCH_THREADS,
            failures_max: 1,
        }
        .execute();
        match tally.failures.into_iter().next()? {
            (seed, (Violation { promise: Promise::Progress | Promise::NoCrash, .. }, _)) => {
                seeds.start = seed + 1
            }
            (seed, (violation, _)) => return Some((seed, violation)),
        }
    }
}
