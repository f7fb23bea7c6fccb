//! The seats for which a node waits before it calls itself caught up.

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
