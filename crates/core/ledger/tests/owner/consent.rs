//! Going on without lost data takes an operator's consent, and gives up no more than is lost.

use ledger::GenerationId;
use ledger::log::{Log, LogEvent};
use ledger::meta::Cause;
use metadata_core::{at_once, impasse};
use storage_engine::MemoryDisk;

use crate::cluster::{Cluster, META, SWAPS};

/// Consents to the one thing that is being asked, and gives the shard time to hear of it.
pub fn accept(cluster: &mut Cluster) {
    let [pending] = at_once(impasse::pending(&cluster.meta)).try_into().ok().expect("one shard asks");
    assert!(at_once(impasse::accept(&cluster.meta, pending)));
    cluster.wait(1_500);
}

#[test]
fn an_accepted_loss_keeps_what_the_last_seat_has() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    cluster.restart_on("a", MemoryDisk::default());
    cluster.restart_on("b", MemoryDisk::default());
    cluster.claim("new");
    cluster.wait(3_000);
    assert!(!cluster.is_serving("new"));
    accept(&mut cluster);
    assert_eq!(cluster.history("new"), ["x"]);
    assert_eq!(cluster.open_generation(), GenerationId(1).after_loss().0);
}

#[test]
fn a_log_at_an_impasse_hears_of_the_consent_and_of_nothing_before_it() {
    let mut cluster = Cluster::serving();
    cluster.log("old").report_impasse(Cause::Loss("its cursors".into()));
    cluster.wait(3_000);
    assert_eq!(cluster.broker("old").events, []);
    accept(&mut cluster);
    assert_eq!(cluster.broker("old").events, [LogEvent::Rolled, LogEvent::LossAccepted]);
}

#[test]
fn the_topics_go_on_after_a_loss_only_once_the_generation_numbers_have_skipped() {
    let mut cluster = Cluster::serving();
    cluster.log("old").report_impasse(Cause::Loss("its cursors".into()));
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.wait(3_000);
    accept(&mut cluster);
    assert_eq!(cluster.broker("old").events, []);
    cluster.release("old", &[META]);
    assert_eq!(cluster.broker("old").events, [LogEvent::Rolled, LogEvent::LossAccepted]);
    cluster.roll("old");
    assert_eq!(cluster.open_generation(), GenerationId(1).after_loss().next().0);
}
