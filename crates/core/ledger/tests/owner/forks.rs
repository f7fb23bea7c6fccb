//! A takeover of a shard whose history the metadata store has forgotten.

use ledger::meta::{Cause, Impasse, MetaRequest};
use ledger::owner::Takeover;
use ledger::{Epoch, GenerationId, ShardId, StorageState, Time};

use crate::broker::Phase;
use crate::cluster::{Cluster, IMPASSES, META};
use crate::consent::accept;

/// The store knows of generation 1, which holds x. It has forgotten generation 2, which holds y.
fn restored() -> Cluster {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    let backup = cluster.meta.clone();
    cluster.roll("old");
    cluster.append("old", "y");
    cluster.hold("old", &["a", "b", "c", META]);
    cluster.restart_meta(backup);
    ["a", "b", "c"].into_iter().for_each(|node| cluster.sign(node));
    cluster
}

/// The broker "new" has claimed that shard after it was stopped.
fn stopped() -> Cluster {
    let mut cluster = restored();
    cluster.claim("new");
    cluster
}

fn takeover(cluster: &mut Cluster) -> &Takeover {
    let Phase::TakingOver(takeover) = &cluster.broker("new").phase else { panic!("new is not waiting") };
    takeover
}

#[test]
fn a_stopped_shard_keeps_its_claimer_and_says_why_it_waits() {
    let mut cluster = stopped();
    cluster.wait(5_000);
    assert_eq!(takeover(&mut cluster).fork().unwrap().newest.generation, GenerationId(2));
    assert!(cluster.obstacle("new").contains("the metadata has gone backwards"));
    assert_eq!(cluster.open_generation(), 1);
}

#[test]
fn a_stopped_shard_is_fenced_but_nothing_is_decided_without_consent() {
    let mut cluster = stopped();
    let fences = cluster.stats("a").fences;
    cluster.wait(1_000);
    assert!(cluster.stats("a").fences > fences);
    assert!(takeover(&mut cluster).report.ending.is_none());
}

#[test]
fn with_consent_it_goes_on_far_beyond_the_forgotten_numbers_and_keeps_what_the_store_knew_of() {
    let mut cluster = stopped();
    accept(&mut cluster);
    let record = cluster.record().unwrap().value;
    assert_eq!((cluster.open_generation(), record.given_up_below.0), (3 + (512 << 26), 3 + (512 << 26)));
    assert_eq!((record.fork, cluster.history("new")), (None, vec!["x".into()]));
    cluster.append("new", "z");
    assert_eq!(cluster.confirmed("new").len(), 1);
}

#[test]
fn a_report_that_arrives_late_from_the_lost_history_does_not_keep_the_operator_out() {
    let mut cluster = restored();
    let late = Impasse { epoch: Epoch(99), generation: GenerationId(2), cause: Cause::Loss("old".into()) };
    cluster.meta.request("old", MetaRequest::ReportImpasse(ShardId(0), late));
    cluster.claim("new");
    accept(&mut cluster);
    assert!(cluster.is_serving("new"));
}

/// The store has forgotten that the shard was ever used.
fn restored_from_before_the_first_use() -> Cluster {
    let mut cluster = Cluster::new(3, &["a", "b", "c"]);
    let backup = cluster.meta.clone();
    cluster.claim("old");
    cluster.append("old", "x");
    cluster.hold("old", &["a", "b", "c", META]);
    cluster.restart_meta(backup);
    ["a", "b", "c"].into_iter().for_each(|node| cluster.sign(node));
    cluster
}

#[test]
fn a_shard_that_was_stopped_before_its_first_use_looks_for_consent_every_second_and_then_opens() {
    let mut cluster = restored_from_before_the_first_use();
    cluster.claim("new");
    assert_eq!(takeover(&mut cluster).deadline(), Time(1_000_000));
    cluster.hold_only(IMPASSES, "new", &[META]);
    cluster.wait(3_000);
    assert_eq!((takeover(&mut cluster).deadline(), cluster.held(IMPASSES).len()), (Time::NEVER, 1));

    cluster.release("new", &[META]);
    accept(&mut cluster);
    assert!(cluster.is_serving("new"));
}

#[test]
fn what_a_recovery_learns_of_a_lost_seat_while_it_waits_for_consent_is_not_forgotten() {
    let mut cluster = restored();
    cluster.start("b");
    cluster.kill("a");
    cluster.set_state("a", StorageState::Lost);
    cluster.claim("new");
    cluster.wait(1_000);
    accept(&mut cluster);
    assert!(cluster.is_serving("new"));
}

/// The nodes that the new owner asks have not heard of the lost generation, as when it had other seats.
#[test]
fn a_store_that_is_resumed_without_a_cold_start_can_reuse_a_number() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    let snapshot = cluster.meta.clone();
    cluster.hold("old", &["a", "b", "c"]);
    cluster.roll("old");
    let lost = cluster.open_generation();
    cluster.hold("old", &[META]);
    cluster.meta = snapshot;
    cluster.claim("new");
    assert!(lost > 1 && cluster.open_generation() > 1);
    assert_eq!(cluster.open_generation(), lost);
}
