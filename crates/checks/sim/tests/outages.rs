//! Everyone who needs neither is served while etcd or the bucket stays away.

use probe::Bug;
use sim::{Outage, Run, Violation};

/// Odd seeds have Kafka's clients.
fn first_failure(
    outage: Outage,
    bug: Option<Bug>,
    mut seeds: impl Iterator<Item = u64>,
) -> Option<(u64, Violation)> {
    seeds.find_map(|seed| Some((seed, Run { bug, ..Run::new(seed) }.during(outage).execute().violation?)))
}

#[test]
fn topics_that_have_an_owner_carry_on_without_etcd() {
    assert_eq!(first_failure(Outage::Metadata, None, 0..24), None, "replay it with `--outage metadata`");
}

#[test]
fn a_roll_that_waits_for_etcd_is_noticed() {
    let failure = first_failure(Outage::Metadata, Some(Bug::RollWithoutProbe), (0..200).step_by(2));
    assert!(failure.is_some_and(|(_, violation)| violation.evidence.starts_with("while etcd is away")));
}

#[test]
fn a_cluster_outlives_its_faults_without_ever_reaching_its_bucket() {
    assert_eq!(first_failure(Outage::Bucket, None, 0..24), None, "replay it with `--outage bucket`");
}

#[test]
#[should_panic(expected = "cannot be read from the bucket")]
fn known_issue_a_subscription_that_has_caught_up_goes_on_without_the_bucket() {
    assert_eq!(first_failure(Outage::History, None, 0..500), None, "replay it with `--outage history`");
}

#[test]
#[should_panic(expected = "cannot be read from the bucket")]
fn known_issue_a_reader_that_waits_for_the_bucket_holds_up_nobody() {
    let failure = first_failure(Outage::CrowdedHistory, None, 0..200);
    assert_eq!(failure, None, "replay it with `--outage crowded-history`");
}
