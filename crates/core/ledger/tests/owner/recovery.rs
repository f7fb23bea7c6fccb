//! Takeovers.

use ledger::StorageState;
use ledger::owner::Loss;
use storage_engine::MemoryDisk;

use crate::cluster::{COPIES, Cluster, META, Name, REPORTS, SWAP_REPLIES, SWAPS};

/// The old owner has sent "x", and it has reached only these seats.
fn with_x_on(seats: &[Name]) -> Cluster {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &["a", "b", "c", META]);
    cluster.append("old", "x");
    cluster.release("old", seats);
    cluster
}

fn extra_holders(cluster: &Cluster) -> Vec<String> {
    cluster.closed()[0].extra_holders.iter().map(|holder| holder.node.to_string()).collect()
}

#[test]
fn failure_01_a_seat_that_denied_an_entry_never_takes_it_later() {
    let mut cluster = with_x_on(&["a"]);
    cluster.hold("new", &["a"]);
    cluster.claim("new");
    assert!(cluster.is_serving("new") && cluster.closed_with_messages().is_empty());

    cluster.release("old", &["b", "c"]);
    assert_eq!(cluster.loss("old"), Some(&Loss::Fenced));
    assert!(cluster.confirmed("old").is_empty());
}

#[test]
fn failure_03_recovering_an_empty_generation_leaves_the_one_before_it_alone() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    cluster.roll("old");
    let before = cluster.closed();

    cluster.claim("new");
    assert_eq!(cluster.open_generation(), 3);
    assert_eq!(cluster.closed_with_messages(), before);
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn failure_04_a_substitute_never_speaks_for_a_seat() {
    let mut cluster = with_x_on(&["a", "b"]);
    assert_eq!(cluster.confirmed("old"), ["1:0 x"]);
    cluster.start("d");
    cluster.kill("b");

    // The first recoverer turns to d, and gets no further than that.
    cluster.hold_only(COPIES, "first", &["a", "c", "d"]);
    cluster.claim("first");
    cluster.wait(200);

    // Now c and d both lack the entry, but d is no seat, so that is one denial and not two.
    cluster.hold("second", &["a"]);
    cluster.hold_only(COPIES, "second", &["c"]);
    cluster.claim("second");
    cluster.wait(2000);
    assert!(!cluster.is_serving("second"));

    cluster.release("second", &["a"]);
    cluster.wait(200);
    assert_eq!(extra_holders(&cluster), ["d"]);
    assert!(cluster.closed()[0].seats.iter().all(|seat| seat.as_ref().is_some_and(|seat| seat.node != "d")));
    cluster.kill("a");
    assert_eq!(cluster.history("second"), ["x"]);
}

#[test]
fn failure_05_a_recoverer_shows_nothing_that_its_rival_drops() {
    let mut cluster = with_x_on(&["a"]);
    cluster.hold_only(COPIES, "first", &["a", "b", "c"]);
    cluster.claim("first");

    cluster.hold("second", &["a"]);
    cluster.claim("second");
    assert!(cluster.is_serving("second"));

    cluster.release("first", &["a", "b", "c"]);
    assert!(matches!(cluster.loss("first"), Some(Loss::Superseded(_))));
    assert!(cluster.closed_with_messages().is_empty());
}

#[test]
fn failure_06_a_silent_seat_does_not_delay_a_recovery() {
    let mut cluster = with_x_on(&["a", "c"]);
    cluster.hold("new", &["c"]);
    cluster.claim("new");
    assert!(cluster.is_serving("new"), "no time has passed");
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn failure_07_an_append_of_unknown_fate_is_never_reported_as_failed() {
    let mut cluster = with_x_on(&["a"]);
    cluster.wait(500);
    cluster.claim("new");
    cluster.release("old", &["b", "c"]);
    assert!(cluster.loss("old").is_some() && cluster.broker("old").events.is_empty());

    // It was found on one seat, so the new owner sees it, and can recognise the client's resend.
    cluster.kill("a");
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn failure_14_a_fresh_node_at_an_old_address_cannot_complete_a_quorum() {
    let mut cluster = with_x_on(&["a"]);
    cluster.hold("new", &["a"]);
    cluster.claim("new");

    // The append is still on its way to b's address, and the new b has never heard of the fence.
    cluster.restart_on("b", MemoryDisk::default());
    cluster.release("old", &["b"]);
    assert_eq!(cluster.stats("b").entries_appended, 0);
    assert!(cluster.confirmed("old").is_empty());
}

#[test]
fn a_seat_that_is_back_on_an_old_disk_cannot_deny_an_entry() {
    let mut cluster = Cluster::serving();
    let backup = cluster.disk("a").clone();
    cluster.hold("old", &["c", META]);
    cluster.append("old", "x");
    cluster.restart_on("a", backup);

    cluster.hold("new", &["b"]);
    cluster.claim("new");
    cluster.wait(10_000);
    assert!(cluster.obstacle("new").contains("without b"));

    cluster.release("new", &["b"]);
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn no_takeover_waits_for_a_node_that_died_long_ago() {
    let mut cluster = Cluster::serving();
    cluster.kill("c");
    cluster.append("old", "x");
    cluster.wait(90_000);
    cluster.hold("old", &["a", "b", META]);
    cluster.start("a");
    cluster.claim("new");
    cluster.wait(10_000);
    assert!(cluster.is_serving("new"), "{}", cluster.obstacle("new"));
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn a_dead_seat_is_waited_for_until_an_operator_declares_it_lost() {
    let mut cluster = with_x_on(&["a", "b"]);
    cluster.kill("b");
    cluster.start("a");
    cluster.claim("new");
    cluster.wait(10_000);
    assert!(cluster.obstacle("new").contains("without b"));

    cluster.set_state("b", StorageState::Lost);
    cluster.wait(500);
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn a_recovery_that_has_just_heard_enough_speaks_of_no_loss() {
    let mut cluster = with_x_on(&["a", "b"]);
    ["a", "b", "c"].into_iter().for_each(|node| cluster.start(node));
    cluster.hold("new", &["c"]);
    cluster.claim("new");
    cluster.wait(10_000);
    cluster.hold("c", &["new"]);
    cluster.release("new", &["c"]);
    assert!(cluster.obstacle("new").contains("without c"));

    cluster.slip_replies_in();
    assert_eq!(cluster.obstacle("new"), "it has been waiting for storage nodes, which have now answered");
}

#[test]
fn two_emptied_seats_stop_the_shard_and_are_named() {
    let mut cluster = with_x_on(&["a", "b"]);
    cluster.restart_on("a", MemoryDisk::default());
    cluster.restart_on("b", MemoryDisk::default());
    cluster.claim("new");
    cluster.wait(10_000);
    let obstacle = cluster.obstacle("new");
    assert!(obstacle.contains("a and b") || obstacle.contains("b and a"), "{obstacle}");
}

#[test]
fn a_node_that_was_emptied_after_it_answered_is_one_copy_and_not_two() {
    let mut cluster = with_x_on(&["a"]);
    cluster.hold_only(COPIES, "new", &["b", "c"]);
    cluster.claim("new");
    cluster.restart_on("a", MemoryDisk::default());
    cluster.wait(1000);
    assert!(!cluster.is_serving("new"));

    cluster.release("new", &["b"]);
    cluster.kill("a");
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn no_close_counts_a_copy_on_a_node_that_has_restarted_since_it_took_it() {
    for is_emptied in [true, false] {
        let mut cluster = with_x_on(&["a"]);
        cluster.start("d");
        cluster.kill("b");
        cluster.hold_only(COPIES, "new", &["c"]);
        cluster.claim("new");
        cluster.hold_only(SWAPS, "new", &[META]);
        cluster.wait(200);
        assert_eq!(cluster.held(SWAPS), [META], "d has taken the copy");
        // No record names d, so it has nothing to catch up with. A restart may have been on an old disk.
        if is_emptied {
            cluster.restart_on("d", MemoryDisk::default())
        } else {
            cluster.start("d")
        }
        cluster.release("new", &[META]);
        assert!(cluster.loss("new").is_some() && cluster.closed().is_empty());

        cluster.claim("next");
        cluster.kill("a");
        assert_eq!(cluster.history("next"), ["x"]);
    }
}

#[test]
fn no_generation_opens_with_a_seat_on_a_disk_that_is_gone() {
    type Mishap = fn(&mut Cluster);
    let mishaps: [(Mishap, bool); 3] = [
        (|cluster| cluster.restart_on("a", MemoryDisk::default()), false),
        (|cluster| cluster.set_state("a", StorageState::Lost), false),
        (|cluster| cluster.start("a"), true),
    ];
    for (mishap, opens) in mishaps {
        let mut cluster = Cluster::serving();
        cluster.hold_only(SWAPS, "old", &[META]);
        cluster.roll("old");
        mishap(&mut cluster);
        cluster.release("old", &[META]);
        assert_eq!((cluster.open_generation() > 1, cluster.is_serving("old")), (opens, opens));
    }
}

#[test]
fn no_generation_opens_on_a_node_whose_drain_its_owner_has_not_heard_of() {
    let mut cluster = Cluster::serving();
    cluster.start("d");
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.kill("c");
    cluster.roll("old");
    assert_eq!(cluster.held(SWAPS), [META]);
    cluster.set_state("d", StorageState::Draining);
    cluster.release("old", &[META]);
    assert!(!cluster.seats().contains(&"d".into()));
}

#[test]
fn no_close_counts_a_copy_on_a_substitute_that_is_drained() {
    for is_drained_first in [true, false] {
        let mut cluster = with_x_on(&["a"]);
        cluster.start("d");
        cluster.kill("b");
        cluster.set_state("d", if is_drained_first { StorageState::Draining } else { StorageState::Active });
        cluster.hold_only(COPIES, "new", &["a", "c", "d"]);
        cluster.claim("new");
        cluster.wait(200);
        assert_eq!(cluster.held(COPIES).contains(&"d"), !is_drained_first);
        cluster.set_state("d", StorageState::Draining);
        cluster.release("new", &["d"]);
        cluster.wait(200);
        assert!(!cluster.is_serving("new"));

        cluster.release("new", &["a", "c"]);
        assert!(extra_holders(&cluster).is_empty());
        assert_eq!(cluster.history("new"), ["x"]);
    }
}

#[test]
fn a_claim_that_was_given_up_does_no_harm_when_it_applies_late() {
    let mut cluster = with_x_on(&["a", "b"]);
    cluster.hold_only(SWAPS, "new", &[META]);
    cluster.claim("new");
    cluster.time_out("new");
    assert_eq!(cluster.loss("new"), Some(&Loss::ClaimUnknown));

    cluster.release("new", &[META]);
    cluster.append("old", "y");
    cluster.claim("third");
    assert_eq!(cluster.confirmed("old"), ["1:0 x", "1:1 y"]);
    assert_eq!(cluster.history("third"), ["x", "y"]);
}

#[test]
fn a_close_whose_reply_was_lost_is_recognised() {
    let mut cluster = with_x_on(&["a", "b"]);
    cluster.hold("new", &["a", "b", "c"]);
    cluster.claim("new");
    cluster.hold_only(SWAP_REPLIES, META, &["new"]);
    cluster.release("new", &["a", "b", "c"]);
    cluster.time_out("new");
    cluster.wait(50);
    assert_eq!((cluster.open_generation(), cluster.history("new")), (2, vec!["x".into()]));
}

#[test]
fn metadata_that_has_gone_backwards_without_a_cold_start_is_left_unclosed() {
    let mut cluster = Cluster::serving();
    let backup = cluster.meta.clone();
    cluster.roll("old");
    cluster.append("old", "x");

    cluster.meta = backup;
    cluster.claim("new");
    assert!(matches!(cluster.loss("new"), Some(Loss::Superseded(Some(found))) if found.value.fork.is_some()));
    assert_eq!(cluster.open_generation(), 1);
}

#[test]
fn one_seat_that_knows_a_later_generation_holds_the_takeover_back() {
    let mut cluster = Cluster::serving();
    let backup = cluster.meta.clone();
    cluster.hold("old", &["b", "c"]);
    cluster.roll("old");
    cluster.append("old", "x");
    cluster.hold("old", &["a", META]);

    cluster.meta = backup;
    cluster.hold_only(REPORTS, "new", &[META]);
    cluster.claim("new");
    assert_eq!(cluster.open_generation(), 1);
    cluster.release("new", &[META]);
    assert!(cluster.record().is_some_and(|record| record.value.fork.is_some()));
}

#[test]
fn a_claim_that_finds_a_rivals_record_does_not_take_it_for_its_own() {
    let mut cluster = Cluster::serving();
    cluster.hold_only(SWAPS, "new", &[META]);
    // The seats would tell it of the rival too.
    cluster.hold("new", &["a", "b", "c"]);
    cluster.claim("new");
    cluster.claim("third");
    cluster.release("new", &[META]);
    assert_eq!(cluster.loss("new"), Some(&Loss::Superseded(cluster.record().map(Box::new))));
}

#[test]
fn a_shards_record_names_the_old_owner_until_a_takeover_is_complete() {
    let mut cluster = Cluster::serving();
    let old = cluster.record().unwrap().value.owner.incarnation;
    for claimer in ["new", "newer"] {
        cluster.hold(claimer, &["a", "b", "c"]);
        cluster.claim(claimer);
        let record = cluster.record().unwrap().value;
        assert_eq!((&*record.owner.name, record.predecessor), (claimer, Some(old)));
    }
    cluster.append("old", "x");
    assert_eq!(cluster.confirmed("old"), ["1:0 x"]);
    cluster.release("newer", &["a", "b", "c"]);
    assert_eq!(cluster.record().unwrap().value.predecessor, None);
}

#[test]
fn a_seat_that_is_declared_lost_and_still_runs_is_not_counted_as_a_copy() {
    let mut cluster = with_x_on(&["a"]);
    cluster.start("d");
    cluster.set_state("b", StorageState::Lost);
    cluster.hold("new", &["c"]);
    cluster.claim("new");
    cluster.wait(2000);
    assert!(cluster.is_serving("new"));
    assert_eq!(extra_holders(&cluster), ["d"]);
}
