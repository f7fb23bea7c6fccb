//! A takeover of a shard whose history the metadata store has forgotten.

use ledger::owner::{Loss, Takeover};
use ledger::{GenerationId, StorageState, Time};

use crate::broker::Phase;
use crate::cluster::{Cluster, IMPASSES, META, REPORTS, WATERMARKS};
use crate::consent::accept;

/// The store knows of generation 1, which holds x. It has forgotten generation 2, which holds y.
fn restored() -> Cluster {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    let backup = cluster.meta.clone();
    cluster.roll("old");
    cluster.append("old", "y");
    cluster.hold("old", &["a", "b", "c", META]);
    cluster.meta = backup;
    cluster
}

/// The broker "new" has claimed that shard after it was stopped.
fn stopped() -> Cluster {
    let mut cluster = restored();
    cluster.claim("finder");
    cluster.claim("new");
    cluster
}

fn takeover(cluster: &mut Cluster) -> &Takeover {
    let Phase::TakingOver(takeover) = &cluster.broker("new").phase else { panic!("new is not waiting") };
    takeover
}

#[test]
fn a_takeover_that_is_challenged_opens_nothing_while_the_store_has_not_answered() {
    let mut cluster = restored();
    cluster.hold_only(REPORTS, "new", &[META]);
    cluster.claim("new");
    cluster.wait(2_000);
    assert_eq!((cluster.open_generation(), cluster.held(REPORTS).len()), (1, 1));
    assert_eq!(cluster.obstacle("new"), "it is waiting for the metadata store");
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
    assert_eq!((cluster.open_generation(), record.given_up_below.0), (2 + (1 << 26), 2 + (1 << 26)));
    assert_eq!((record.fork, cluster.history("new")), (None, vec!["x".into()]));
    cluster.append("new", "z");
    assert_eq!(cluster.confirmed("new").len(), 1);
}

/// The store has forgotten that the shard was ever used.
fn restored_from_before_the_first_use() -> Cluster {
    let mut cluster = Cluster::new(3, &["a", "b", "c"]);
    let backup = cluster.meta.clone();
    cluster.claim("old");
    cluster.hold("old", &["a", "b", "c", META]);
    cluster.meta = backup;
    cluster
}

#[test]
fn a_shard_that_seems_unused_is_not_opened_until_the_nodes_have_been_asked() {
    let mut cluster = restored_from_before_the_first_use();
    cluster.hold_only(WATERMARKS, "new", &["a", "b", "c"]);
    cluster.claim("new");
    assert_eq!(cluster.record().unwrap().value.open, None);
    assert_eq!(takeover(&mut cluster).deadline(), Time(1_000_000));

    cluster.release("new", &["a", "b", "c"]);
    let Some(Loss::Superseded(Some(found))) = cluster.loss("new") else { panic!("it went on") };
    assert_eq!((found.value.fork.is_some(), &found.value.open), (true, &None));
}

#[test]
fn a_shard_that_was_stopped_before_its_first_use_looks_for_consent_every_second_and_then_opens() {
    let mut cluster = restored_from_before_the_first_use();
    cluster.claim("finder");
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
    cluster.claim("finder");
    cluster.claim("new");
    cluster.wait(1_000);
    accept(&mut cluster);
    assert!(cluster.is_serving("new"));
}
