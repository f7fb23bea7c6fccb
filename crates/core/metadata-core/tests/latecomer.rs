//! What a node that a roll call has skipped gives back to a restored store.

use ledger::catalogue_copy::Catalogue;
use ledger::{
    ClusterId, ClusterSettings, DiskId, Incarnation, RollCallId, Standing, StorageRecord, StorageState,
};
use metadata_core::kv::{Op, Store, Txn};
use metadata_core::{MemoryStore, at_once, copy, key, late_rights, latecomer, roll_call};
use records::{Action, Grants, Policies};

const NAMESPACE: &str = "t/n";

fn write(store: &MemoryStore, op: Op) {
    at_once(store.transact(Txn::of([op])));
}

fn set_roles(store: &MemoryStore, roles: &[&str]) {
    let namespace = roles.iter().map(|role| (role.to_string(), [Action::Consume].into())).collect();
    write(store, Op::put(key::grants(NAMESPACE), &Grants { namespace, ..Grants::default() }));
}

fn roles(store: &MemoryStore) -> Vec<String> {
    at_once(store.get::<Grants>(key::grants(NAMESPACE))).unwrap().value.namespace.into_keys().collect()
}

fn backup() -> MemoryStore {
    let store =
        MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() });
    for name in ["a", "b"] {
        let record = StorageRecord {
            address: "host:1".into(),
            http_port: 2,
            disk: DiskId(1),
            incarnation: Incarnation(1),
            rack: None,
            state: StorageState::Active,
            standing: Standing { joined_with: Some(DiskId(1)), ..Standing::default() },
            pledge: Default::default(),
        };
        store.register_storage(name, record);
    }
    store.set_policies(NAMESPACE, Policies::default());
    write(&store, Op::put(key::topic("t/n/mqtt"), &0u32));
    set_roles(&store, &["eve"]);
    store
}

fn restored_and_skipped() -> MemoryStore {
    let store = backup();
    at_once(roll_call::begin(&store, 1, 0, false, Default::default()));
    assert!(at_once(roll_call::skip_absent(&store, &at_once(roll_call::read(&store)))));
    store
}

fn copy_after(changes: impl FnOnce(&MemoryStore)) -> Catalogue {
    let lost = backup();
    changes(&lost);
    at_once(copy::read_whole(&lost))
}

fn hand_in(store: &MemoryStore, copy: &Catalogue) -> latecomer::Returned {
    at_once(latecomer::hand_in(store, RollCallId::NONE.next(0), copy))
}

#[test]
fn each_role_that_nobody_has_changed_since_the_skip_gets_its_lost_rights() {
    let store = restored_and_skipped();
    for role in ["ann", "revoked-in-vain"] {
        at_once(late_rights::note_change(&store, NAMESPACE, role));
    }
    set_roles(&store, &["ann", "eve"]);
    hand_in(&store, &copy_after(|lost| set_roles(lost, &["bob", "revoked-in-vain"])));
    assert_eq!(roles(&store), ["ann", "bob"]);
}

#[test]
fn the_newer_of_two_late_copies_decides_the_rights_in_either_order() {
    let older = copy_after(|lost| set_roles(lost, &["bob", "eve"]));
    let newer = copy_after(|lost| {
        set_roles(lost, &["bob", "eve"]);
        set_roles(lost, &["eve"]);
    });
    for [first, second] in [[&older, &newer], [&newer, &older]] {
        let store = restored_and_skipped();
        hand_in(&store, first);
        hand_in(&store, second);
        assert_eq!(roles(&store), ["eve"]);
    }
}

#[test]
fn after_a_deletion_lost_revocations_come_back_and_no_namesake_gets_a_right() {
    let store = restored_and_skipped();
    write(&store, Op::put(key::CATALOGUE_TOUCHED.into(), &()));
    hand_in(&store, &copy_after(|lost| set_roles(lost, &["bob"])));
    assert_eq!(roles(&store), [""; 0]);
}

#[test]
fn a_late_copy_brings_its_policies_back_and_ends_no_devices_session() {
    let store = restored_and_skipped();
    let lost = Policies { mqtt_levels: 2, schemas_are_fixed: true, ..Policies::default() };
    let returned = hand_in(&store, &copy_after(|store| store.set_policies(NAMESPACE, lost)));
    let found = at_once(store.get::<Policies>(key::namespace(NAMESPACE))).unwrap().value;
    assert_eq!((found.mqtt_levels, found.schemas_are_fixed), (0, true));
    assert_eq!(returned.overruled, [key::namespace(NAMESPACE)]);
}

#[test]
fn a_namespace_that_is_made_after_the_skip_keeps_the_rights_that_it_was_made_with() {
    use metadata_core::catalogue::Failure;
    use metadata_core::catalogue::settings::{self, Expect};

    let store = restored_and_skipped();
    let of = |role: &str| Grants {
        namespace: [(role.into(), [Action::Consume].into())].into(),
        ..Grants::default()
    };
    let made = settings::change::<Failure>(&store, "t/new", Expect::New, |settings| {
        settings.grants = of("ann");
        Ok(())
    });
    metadata_core::without_waiting(made).unwrap();
    hand_in(&store, &copy_after(|lost| write(lost, Op::put(key::grants("t/new"), &of("eve")))));
    assert_eq!(at_once(store.get::<Grants>(key::grants("t/new"))).unwrap().value, of("ann"));
}
