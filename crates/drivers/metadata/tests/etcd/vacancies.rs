//! The seats for which a node waits before it calls itself caught up.

use ledger::*;
use metadata::kv::{Op, Store, Txn};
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

fn with_an_empty_seat_but_nothing_under(prefix: &str) -> MemoryStore {
    let mut generation = closed(10);
    generation.seats[2] = None;
    let store = with(generation);
    assert!(at_once(seats::has_vacancy_for(&store, "c")));
    let deletes = at_once(store.list(prefix.into())).into_iter().map(|item| Op::Delete(item.key));
    at_once(store.transact(Txn::of(deletes)));
    store
}

#[test]
fn a_replacement_with_a_new_name_waits_for_the_forgotten_nodes_seats() {
    let store = with(closed(10));
    let waits = || ["a", "d"].map(|node| at_once(seats::has_vacancy_for(&store, node)));
    assert_eq!(waits(), [false, false]);
    store.set_storage_state("c", StorageState::Lost);
    assert_eq!(waits(), [false, true]);
}

#[test]
fn nobody_waits_for_a_generation_that_an_earlier_build_has_trimmed() {
    let store = with_an_empty_seat_but_nothing_under("/ledgerline/closed/");
    assert!(!at_once(seats::has_vacancy_for(&store, "c")));
}

#[test]
fn an_empty_seat_that_an_earlier_build_has_left_is_found() {
    let store = with_an_empty_seat_but_nothing_under("/ledgerline/vacant/");
    assert_eq!(["a", "c"].map(|node| at_once(seats::has_vacancy_in(&store, node, 0..4))), [false, true]);
}
