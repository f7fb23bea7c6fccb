//! Clusters that span regions: three with a home, or two with a far rack.

use probe::Bug;
use sim::{Drill, Fault, Run, Soak};

const SEEDS: u64 = 6;

fn evidence(seed: u64, bug: Option<Bug>) -> Option<String> {
    Run { bug, drill: Some(Drill::Regions), ..Run::new(seed) }.execute().violation.map(|it| it.evidence)
}

#[test]
fn any_region_takes_over_from_home_and_gives_the_shards_back() {
    std::thread::scope(|scope| {
        for seed in 0..SEEDS {
            scope.spawn(move || assert_eq!(evidence(seed, None), None, "seed {seed}"));
        }
    });
    for (bug, when) in [
        (Bug::WaitForHome, "soon after the loss of home"),
        (Bug::NoHomecoming, "in a healthy cluster"),
        (Bug::DistanceIsSlowness, "while only home's storage is lost"),
    ] {
        let is_caught = |seed| evidence(seed, Some(bug)).is_some_and(|it| it.contains(when));
        assert!((0..SEEDS).any(is_caught), "{bug}");
    }
}

const FAR_SEEDS: u64 = 80;

fn with_far_rack(run: Run) -> Run {
    Run { bills: true, has_bucket: true, has_far_rack: true, ..run }
}

#[test]
fn a_far_point_is_whole_without_the_other_racks() {
    let soak = Soak { seeds: 0..FAR_SEEDS, bug: None, faults: None, threads: 4, failures_max: 1 };
    let tally = soak.execute_by(|run| with_far_rack(run).execute());
    assert_eq!(tally.failures.first_key_value(), None);
    let (promoted, _) = tally.reached["far rack: a promoted cluster is to run"];
    assert!(promoted >= 10, "only {promoted} promoted clusters have run");
    let evidence = |seed| {
        Some(
            with_far_rack(Run { bug: Some(Bug::FarWhenSent), ..Run::new(seed) })
                .execute()
                .violation?
                .evidence,
        )
    };
    assert!((0..FAR_SEEDS).filter_map(evidence).any(|it| it.contains("cannot be promoted")));
}

#[test]
fn a_promotion_from_a_spoiled_far_disk_is_whole_or_refused() {
    let faults: &[Fault] = &[Fault::SpoilDisksInTurn, Fault::MisleadRecovery];
    let has_refused = |seed| {
        let report = with_far_rack(Run { faults: Some(faults), ..Run::new(seed) }).execute();
        assert_eq!(report.violation, None, "seed {seed}");
        report.reached.contains_key("far rack: a promotion refuses after a disk there has gone bad")
    };
    assert!((0..1_000).any(has_refused));
}
