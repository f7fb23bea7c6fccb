//! The seats for which a node waits before it calls itself caught up, and the repairs that cannot follow that.

use ledger::reconcile::Question;
use ledger::*;
use metadata::{MemoryStore, at_once, seats};

use crate::records::*;

/// The nodes `a`, `b` and `c` are known, and `d` is new.
fn with(generation: ClosedGeneration) -> MemoryStore {
    let replication = Replication::new(3, 3, 2).unwrap();
    let store = MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 1, replication });
    for node in ["a", "b", "c", "d"] {
        store.register_storage(node, storage_record(1));
    }
    store.request("broker", swap(0, Revision::ABSENT, 1, Some(generation)));
    store
}

#[test]
fn a_replacement_with_a_new_name_waits_for_the_forgotten_nodes_seats() {
    let store = with(closed(10));
    let waits = || ["a", "d"].map(|node| at_once(seats::has_vacancy_for(&store, node, Default::default())));
    assert_eq!(waits(), [false, false]);
    store.set_storage_state("c", StorageState::Lost);
    assert_eq!(waits(), [false, true]);
}

#[test]
fn a_node_that_has_no_seat_in_a_generation_waits_for_its_empty_one() {
    let mut generation = closed(10);
    generation.seats[2] = None;
    let store = with(generation);
    assert_eq!(
        ["a", "c"].map(|node| at_once(seats::has_vacancy_for(&store, node, Default::default()))),
        [false, true]
    );
}

#[test]
fn a_node_waits_for_no_seat_that_is_kept_for_another_rack() {
    let mut generation = closed(10);
    generation.seats[2] = None;
    let store = with(generation);
    for (node, rack) in [("a", "x"), ("b", "y"), ("c", "z"), ("d", "x")] {
        store.register_storage(node, StorageRecord { rack: Some(rack.into()), ..storage_record(1) });
    }
    let waits = ["c", "d"].map(|node| at_once(seats::has_vacancy_for(&store, node, Default::default())));
    assert_eq!(waits, [true, false]);
}

#[test]
fn nobody_waits_for_a_generation_whose_holders_are_all_forgotten() {
    let store = with(closed(10));
    ["a", "b", "c"].into_iter().for_each(|node| drop(store.set_storage_state(node, StorageState::Lost)));
    assert!(!at_once(seats::has_vacancy_for(&store, "d", Default::default())));
}

/// Whether a plan that gives the first seat to this disk of `d` applies, if `meanwhile` happens after its read.
fn is_planned(disk: u64, meanwhile: impl Fn(&MemoryStore)) -> bool {
    let store = with(closed(10));
    let key = closed(10).key(ShardId(0));
    let status = at_once(seats::status(&store, key));
    let before = status.closed.unwrap();
    let mut after = before.value.clone();
    after.repairs.push(Repair { seat: 0, target: Holder { node: "d".into(), disk: DiskId(disk) } });
    meanwhile(&store);
    let roll_call = status.roll_call.unwrap();
    store.answer(&Question::Rewrite {
        shard: ShardId(0),
        before: before.into(),
        after: after.into(),
        roll_call,
    });
    !at_once(seats::status(&store, key)).closed.unwrap().value.repairs.is_empty()
}

#[test]
fn no_plan_names_a_disk_that_its_node_no_longer_has() {
    let replace_disk = |store: &MemoryStore| drop(store.register_storage("d", storage_record(2)));
    assert_eq!(
        [is_planned(1, |_| {}), is_planned(1, replace_disk), is_planned(2, replace_disk)],
        [true, false, true]
    );
}

#[test]
fn no_plan_names_a_node_whose_drain_may_have_ended() {
    assert!(!is_planned(1, |store| drop(store.set_storage_state("d", StorageState::Draining))));
}

#[test]
fn no_repair_applies_after_a_cold_start_that_followed_its_read() {
    assert!(!is_planned(1, |store| store.raise_term()));
    assert!(!is_planned(1, |store| {
        store.raise_term();
        at_once(metadata::roll_call::begin(store, 1, 0, true, WallTime(0)));
    }));
}
