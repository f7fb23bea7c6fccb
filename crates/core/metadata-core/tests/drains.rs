//! Drains that are begun together, and drains that a restored store has forgotten.

use ledger::{ClusterId, ClusterSettings, DiskId, Incarnation, StorageRecord, StorageState};
use metadata_core::cluster::{self, DrainTurn};
use metadata_core::reinstate::{self, Held};
use metadata_core::{MemoryStore, at_once, copy, roll_call};

const NODES: [&str; 3] = ["a", "b", "c"];

fn record(disk: u64) -> StorageRecord {
    StorageRecord {
        address: "host:1".into(),
        http_port: 2,
        disk: DiskId(disk),
        incarnation: Incarnation(1),
        rack: None,
        state: StorageState::Active,
        standing: Default::default(),
        pledge: Default::default(),
    }
}

fn store() -> MemoryStore {
    let store =
        MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() });
    for name in NODES {
        store.register_storage(name, record(1));
    }
    store
}

fn set(store: &MemoryStore, turn: DrainTurn, name: &str, state: StorageState) -> bool {
    let known = &at_once(cluster::storage_nodes(store))[name];
    at_once(turn.set_state(store, name, known, state))
}

fn set_in_turn(store: &MemoryStore, name: &str, state: StorageState) {
    assert!(set(store, at_once(DrainTurn::take(store)), name, state));
}

fn draining(store: &MemoryStore) -> [bool; 3] {
    let nodes = at_once(cluster::storage_nodes(store));
    NODES.map(|name| nodes[name].state == StorageState::Draining)
}

/// Node b brings its copy of the `lost` store to the `restored` one. Returns whether it was the later.
fn reinstate(lost: &MemoryStore, restored: &MemoryStore) -> bool {
    let (records, copied_under) = (at_once(copy::read_whole(lost)), at_once(roll_call::read(lost)).call.id);
    at_once(roll_call::begin(restored, 1, 0, false, Default::default()));
    let call = at_once(roll_call::read(restored)).call.id;
    let held = Held { node: &"b".into(), roll_call: copied_under, records: &records, is_contradicted: false };
    at_once(reinstate::meet(restored, call, held, 0))
}

#[test]
fn of_two_drains_that_were_checked_together_only_one_begins() {
    let store = store();
    let turns = [(); 2].map(|()| at_once(DrainTurn::take(&store)));
    assert!(set(&store, turns[0], "a", StorageState::Draining));
    assert!(!set(&store, turns[1], "b", StorageState::Draining));
    assert_eq!(draining(&store), [true, false, false]);
}

#[test]
fn a_restored_store_gets_its_later_drains_back_but_for_a_new_disk() {
    let lost = store();
    set_in_turn(&lost, "a", StorageState::Draining);
    let restored = lost.clone();
    set_in_turn(&lost, "a", StorageState::Active);
    ["b", "c"].into_iter().for_each(|name| set_in_turn(&lost, name, StorageState::Draining));
    restored.register_storage("c", record(2));
    assert!(reinstate(&lost, &restored));
    assert_eq!(draining(&restored), [false, true, false]);
}

#[test]
fn a_node_that_was_forgotten_after_the_backup_takes_nothing_new() {
    let lost = store();
    let restored = lost.clone();
    set_in_turn(&lost, "a", StorageState::Lost);
    assert!(reinstate(&lost, &restored));
    assert_eq!(draining(&restored), [true, false, false]);
}

/// To forget a node changes nothing in the catalogue, so the copy does not count as later.
#[test]
fn a_node_that_was_forgotten_without_a_drain_takes_nothing_new() {
    let lost = store();
    set_in_turn(&lost, "b", StorageState::Active);
    let restored = lost.clone();
    at_once(cluster::set_storage_state(&lost, "a", StorageState::Lost));
    assert!(!reinstate(&lost, &restored));
    assert_eq!(draining(&restored), [true, false, false], "it is in service again");
}

#[test]
fn a_skipped_node_that_returns_takes_a_forgotten_disk_out_of_service_but_not_its_successor() {
    let lost = store();
    let restored = lost.clone();
    for name in ["a", "c"] {
        at_once(cluster::set_storage_state(&lost, name, StorageState::Lost));
    }
    restored.register_storage("c", record(2));
    let copied_under = at_once(roll_call::read(&lost)).call.id;
    at_once(metadata_core::latecomer::hand_in(&restored, copied_under, &at_once(copy::read_whole(&lost))));
    assert_eq!(draining(&restored), [true, false, false]);
}
