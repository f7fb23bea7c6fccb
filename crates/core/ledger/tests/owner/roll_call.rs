//! What owners may do before, during and after a roll call.

use ledger::StorageState;
use ledger::owner::Loss;
use metadata_core::{MemoryStore, at_once, roll_call};
use probe::Bug;
use storage_engine::MemoryDisk;

use crate::cluster::{CONTENTS, Cluster, META, Name, SWAPS};

const FIRST: [Name; 3] = ["a", "b", "c"];
const LATER: [Name; 3] = ["d", "e", "f"];

fn sign(cluster: &mut Cluster, nodes: &[Name]) {
    nodes.iter().for_each(|node| cluster.sign(node));
}

fn restart(cluster: &mut Cluster) {
    cluster.restart_meta(cluster.meta.clone());
}

fn is_stopped(cluster: &Cluster) -> bool {
    cluster.record().unwrap().value.fork.is_some()
}

/// Only the later nodes know of generation 2, which the store has forgotten. The first nodes have signed.
fn restored(join_after_backup: bool) -> Cluster {
    let mut cluster = Cluster::serving();
    let early = cluster.meta.clone();
    LATER.into_iter().for_each(|node| cluster.start(node));
    let backup = if join_after_backup { early } else { cluster.meta.clone() };
    FIRST.into_iter().for_each(|node| cluster.kill(node));
    cluster.wait(50);
    cluster.append("old", "x");
    assert_eq!(cluster.confirmed("old"), ["2:0 x"]);
    cluster.hold("old", &[&FIRST[..], &LATER, &[META]].concat());
    LATER.into_iter().for_each(|node| cluster.kill(node));
    cluster.restart_meta(backup);
    FIRST.into_iter().for_each(|node| cluster.start(node));
    cluster
}

#[test]
fn a_roll_call_waits_for_all_nodes_but_one_even_if_the_store_has_forgotten_that_they_joined() {
    for join_after_backup in [false, true] {
        let mut cluster = restored(join_after_backup);
        assert_eq!(cluster.roll_call().absent(), LATER);
        cluster.claim("new");
        assert_eq!(cluster.record().unwrap().value.owner.name, "old");
        cluster.start("d");
        assert!(is_stopped(&cluster) && !cluster.roll_call().call.is_over);
        cluster.start("e");
        assert!(cluster.roll_call().call.is_over);
    }
}

#[test]
fn neither_an_emptied_disk_nor_one_that_is_declared_lost_meanwhile_counts() {
    let mut cluster = restored(false);
    cluster.restart_on("d", MemoryDisk::default());
    cluster.set_state("e", StorageState::Lost);
    restart(&mut cluster);
    sign(&mut cluster, &["a", "b", "c", "d"]);
    assert_eq!(cluster.roll_call().absent(), LATER);
}

#[test]
fn a_node_that_was_declared_lost_before_is_not_waited_for() {
    let mut cluster = Cluster::new(3, &["a", "b", "c", "d"]);
    cluster.set_state("d", StorageState::Lost);
    restart(&mut cluster);
    sign(&mut cluster, &["a", "b"]);
    assert!(cluster.roll_call().call.is_over);
}

#[test]
fn going_on_without_the_absent_nodes_reuses_no_number_and_their_return_stops_the_shard() {
    let mut cluster = restored(false);
    assert!(at_once(roll_call::skip_absent(&cluster.meta, &cluster.roll_call())));
    cluster.claim("new");
    assert_eq!(cluster.open_generation(), 2 + (512 << 26));
    cluster.start("d");
    assert!(is_stopped(&cluster));
}

#[test]
fn a_cluster_that_allows_more_absent_nodes_goes_on_without_them_only_once_they_are_down() {
    let mut cluster = Cluster::new(3, &[FIRST, LATER].concat());
    let presence = ledger::Presence { incarnation: Default::default(), free_bytes: 0 };
    cluster.meta.set_presence("f", Some(presence));
    at_once(roll_call::begin(&cluster.meta, 0, 2, false, Default::default()));
    sign(&mut cluster, &["a", "b", "c", "d"]);
    assert!(!cluster.roll_call().call.is_over);
    cluster.meta.set_presence("f", None);
    cluster.sign("a");
    cluster.claim("new");
    assert_eq!(cluster.open_generation(), 1 + (512 << 26));
}

#[test]
fn an_open_generation_goes_on_through_a_roll_call_and_rolls_after_it() {
    let mut cluster = Cluster::serving();
    restart(&mut cluster);
    cluster.sign("a");
    cluster.roll("old");
    cluster.append("old", "x");
    cluster.sign("b");
    cluster.tell("old");
    cluster.wait(2_000);
    cluster.append("old", "y");
    assert_eq!(cluster.confirmed("old"), ["1:0 x", "2:0 y"]);
    assert!(!cluster.seats().contains(&"c".into()));
}

#[test]
fn a_generation_that_no_seat_had_heard_of_before_it_signed_confirms_nothing_and_is_rolled() {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &FIRST);
    cluster.roll("old");
    let unheard_of = cluster.open_generation();
    restart(&mut cluster);
    sign(&mut cluster, &FIRST);
    cluster.append("old", "x");
    cluster.release("old", &FIRST);
    assert_eq!(cluster.confirmed("old"), [""; 0]);
    cluster.tell("old");
    cluster.wait(2_000);
    assert_eq!(cluster.confirmed("old"), [format!("{}:0 x", unheard_of + 1)]);
}

/// The owner's roll has applied in a term that nobody has vouched for, and an entry waits.
fn rolled_in_a_new_term() -> Cluster {
    let mut cluster = Cluster::serving();
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.roll("old");
    cluster.meta.raise_term();
    cluster.release("old", &[META]);
    cluster.append("old", "x");
    cluster.wait(1_000);
    assert_eq!((cluster.open_generation(), cluster.stats("a").entries_appended), (2, CONTENTS));
    cluster
}

#[test]
fn after_an_election_a_roll_waits_only_for_a_majority_of_the_members_to_vouch() {
    let mut cluster = rolled_in_a_new_term();
    for (member, confirmed) in [("one", 0), ("one", 0), ("two", 1)] {
        assert_eq!(at_once(roll_call::vouch(&cluster.meta, member, 3)), confirmed == 1);
        cluster.wait(100);
        assert_eq!(cluster.confirmed("old").len(), confirmed);
    }
}

#[test]
fn a_roll_that_applies_before_the_roll_call_has_begun_sends_nothing() {
    let mut cluster = rolled_in_a_new_term();
    restart(&mut cluster);
    cluster.wait(100);
    assert_eq!(
        (cluster.loss("old"), cluster.stats("a").entries_appended),
        (Some(&Loss::StoreRestarted), CONTENTS)
    );
}

#[test]
fn a_new_node_gets_no_seat_until_two_members_have_noted_it_or_an_operator_says_so() {
    for is_skipped in [false, true] {
        let mut cluster = Cluster::new(3, &FIRST);
        cluster.kill("b");
        cluster.kill("c");
        cluster.start("d");
        cluster.claim("old");
        assert!(!cluster.is_serving("old"));
        if is_skipped {
            assert!(at_once(roll_call::skip_absent(&cluster.meta, &cluster.roll_call())));
        } else {
            cluster.start("b");
        }
        assert!(cluster.roll_call().nodes["d"].standing.is_member);
    }
}

#[test]
fn the_right_store_needs_no_operator_although_the_nodes_have_signed_for_another_since() {
    let mut cluster = Cluster::serving();
    let right = cluster.meta.clone();
    for _ in 0..3 {
        restart(&mut cluster);
        sign(&mut cluster, &FIRST);
    }
    cluster.restart_meta(right);
    sign(&mut cluster, &["a", "a", "b"]);
    cluster.claim("new");
    assert!(cluster.is_serving("new"));
}

const RACK: [Name; 2] = ["x/1", "x/2"];
const OTHER_RACKS: [Name; 3] = ["y/1", "y/2", "z/1"];

fn in_three_racks() -> Cluster {
    let mut cluster = Cluster::new(3, &[&RACK[..], &OTHER_RACKS].concat());
    cluster.claim("old");
    cluster
}

/// The store goes back to `backup`, and all nodes return but those of one rack.
fn waits_for_the_rack(mut cluster: Cluster, backup: MemoryStore) -> bool {
    RACK.into_iter().for_each(|node| cluster.kill(node));
    cluster.restart_meta(backup);
    OTHER_RACKS.into_iter().for_each(|node| cluster.start(node));
    !cluster.roll_call().call.is_over
}

#[test]
fn a_roll_call_does_without_one_rack_but_not_without_a_further_node() {
    let mut cluster = in_three_racks();
    restart(&mut cluster);
    sign(&mut cluster, &["y/1", "z/1"]);
    assert!(!cluster.roll_call().call.is_over);
    cluster.sign("y/2");
    assert!(cluster.roll_call().call.is_over);
}

#[test]
fn a_roll_call_waits_for_a_rack_that_could_confirm_alone_in_the_lost_history() {
    for bug in [Some(Bug::TrustRestoredPledges), None] {
        probe::plant(bug);
        let mut cluster = in_three_racks();
        let backup = cluster.meta.clone();
        for state in [StorageState::Draining, StorageState::Active] {
            cluster.set_state("z/1", state);
            sign(&mut cluster, &["y/1", "x/1"]);
        }
        assert_eq!(waits_for_the_rack(cluster, backup), bug.is_none());
    }
}

#[test]
fn a_change_of_racks_that_the_store_remembers_holds_no_roll_call_up() {
    let mut cluster = in_three_racks();
    for state in [StorageState::Draining, StorageState::Active] {
        cluster.set_state("z/1", state);
        sign(&mut cluster, &["y/1", "x/1"]);
    }
    let store = cluster.meta.clone();
    assert!(!waits_for_the_rack(cluster, store));
}

#[test]
fn a_rack_confirms_alone_only_after_a_witness_or_an_operators_word() {
    let ways: [fn(&mut Cluster); 3] = [
        |cluster| cluster.start("z/1"),
        |cluster| assert!(at_once(roll_call::skip_absent(&cluster.meta, &cluster.roll_call()))),
        |cluster| OTHER_RACKS.into_iter().for_each(|node| cluster.set_state(node, StorageState::Lost)),
    ];
    for allow in ways {
        let mut cluster = in_three_racks();
        OTHER_RACKS.into_iter().for_each(|node| cluster.kill(node));
        cluster.set_state("z/1", StorageState::Draining);
        cluster.lift_rack_rule();
        sign(&mut cluster, &RACK);
        cluster.tell("old");
        cluster.append("old", "a");
        cluster.wait(5_000);
        assert_eq!(cluster.confirmed("old").len(), 0);
        allow(&mut cluster);
        cluster.lift_rack_rule();
        sign(&mut cluster, &RACK);
        cluster.tell("old");
        cluster.wait(5_000);
        assert_eq!(cluster.confirmed("old").len(), 1);
    }
}

#[test]
fn one_rack_alone_witnesses_no_join() {
    let mut cluster = in_three_racks();
    OTHER_RACKS.into_iter().for_each(|node| cluster.kill(node));
    cluster.start("z/2");
    assert_eq!(cluster.roll_call().joiners().count(), 1);
    cluster.start("y/1");
    assert_eq!(cluster.roll_call().joiners().count(), 0);
}
