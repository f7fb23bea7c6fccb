//! The cluster's level: who may raise it, and what keeps it.

use ledger::catalogue_copy::Catalogue;
use ledger::meta::{MetaReply, MetaRequest, Swap};
use ledger::roll_call::RollCall;
use ledger::{
    ClusterId, ClusterSettings, DiskId, Epoch, Incarnation, Level, Owner, Presence, Revision, ShardId,
    ShardRecord, StorageRecord, StorageState,
};
use metadata_core::feed::Event;
use metadata_core::kv::{Lease, Op, Store, Txn};
use metadata_core::level::{self, Obstacle};
use metadata_core::reinstate::{self, Held};
use metadata_core::{
    MemoryStore, at_once, copy, editions, encoding, in_force, key, roll_call, without_waiting,
};
use probe::Bug;

fn at_first_level() -> MemoryStore {
    let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
    MemoryStore::at_level(settings, Level::ONE)
}

fn write(store: &MemoryStore, ops: impl IntoIterator<Item = Op>) {
    at_once(store.transact(Txn::of(ops)));
}

fn register(store: &MemoryStore, name: &str) {
    let record = StorageRecord {
        address: "host:3181".into(),
        http_port: 3182,
        disk: DiskId(1),
        incarnation: Incarnation(1),
        rack: None,
        state: StorageState::Active,
        pledge: Default::default(),
        standing: Default::default(),
    };
    store.register_storage(name, record);
}

/// Lists a process as release 0.1.0 does, or as this build does. Only the key of a listing counts here.
fn list(store: &MemoryStore, listing: &str, lease: i64, is_earlier: bool) {
    let (lease, presence) = (Lease(lease), Presence { incarnation: Incarnation(1), free_bytes: 1 });
    let edition = editions::declare(listing, lease);
    let edition =
        if is_earlier { Op::put_leased(edition.key().into(), &1_u32, Some(lease)) } else { edition };
    write(store, [Op::put_leased(listing.into(), &presence, Some(lease)), edition]);
}

#[test]
fn every_member_and_unforgotten_storage_node_and_every_listed_broker_must_run_this_build() {
    let store = at_first_level();
    let obstacles = || at_once(level::obstacles(&store, &["meta".into()]));
    for name in ["absent", "old"] {
        register(&store, name);
    }
    list(&store, &key::presence("old"), 1, true);
    list(&store, &key::broker("broker"), 2, true);
    let earlier = |name: &str| Obstacle::EarlierBuild(name.into());
    let (member, absent) = (Obstacle::Member("meta".into()), Obstacle::AbsentStorage("absent".into()));
    assert_eq!(obstacles(), [member, absent, earlier("old"), earlier("broker")]);

    store.set_storage_state("absent", StorageState::Lost);
    for (listing, lease) in [key::presence("old"), key::broker("broker"), key::member("meta")].iter().zip(3..)
    {
        list(&store, listing, lease, false);
    }
    assert_eq!(obstacles(), []);

    list(&store, &key::presence("old"), 9, true);
    assert_eq!(obstacles(), [earlier("old")], "it has gone back");
}

#[test]
fn the_floor_stops_a_running_broker_of_the_first_release() {
    let store = at_first_level();
    at_once(level::bar_earlier_builds(&store));
    assert_eq!(
        at_once(in_force::level(&store)),
        Level::ONE,
        "nothing new is written before the floor is saved"
    );
    let [floor] = &at_once(store.list(key::BUSY.into()))[..] else {
        panic!("that release watches this prefix")
    };
    let as_it_reads = without_waiting(async { floor.decode::<Vec<ledger::meta::BusyTopics>>() });
    assert!(matches!(as_it_reads, Err(metadata_core::Error::Fatal(_))), "{as_it_reads:?}");
    assert_eq!(Event::Put(floor.clone()).change(), Ok(None));
}

#[test]
fn a_node_stops_at_a_level_that_its_build_does_not_know() {
    let store = at_first_level();
    let later = Level::numbered(Level::NEWEST.number() + 1).unwrap();
    let floor = Op::Put { key: key::FLOOR.into(), value: encoding::seal(key::FLOOR, &[0, 2]), lease: None };
    write(&store, [Op::put(key::LEVEL.into(), &later), floor, in_force::record(later)]);
    let event = |key: &str| Event::Put(at_once(store.list(key.into())).remove(0));
    let refusals = [
        event(key::LEVEL).news("node").err(),
        event(key::LEVEL).change().err(),
        event(key::FLOOR).change().err(),
        without_waiting(in_force::check(&store)).err(),
        without_waiting(level::bar_earlier_builds(&store)).err(),
    ];
    for refusal in refusals {
        assert!(refusal.unwrap().to_string().contains("it is at level 3"));
    }
}

#[test]
fn a_broker_that_has_not_heard_of_the_level_takes_no_shard() {
    let is_claimed = |believed, bug| {
        let store = at_first_level();
        let roll_call = RollCall { is_over: true, ..at_once(roll_call::read(&store)).call };
        write(&store, [Op::put(key::ROLL_CALL.into(), &roll_call)]);
        at_once(level::raise(&store));
        let owner = Owner { name: "late".into(), incarnation: Incarnation(1) };
        let claim = Swap {
            shard: ShardId(0),
            expected: Revision::ABSENT,
            replaces: None,
            record: ShardRecord { epoch: Epoch(1), ..ShardRecord::unused(owner) },
            closed: None,
            volume: None,
            nodes: Vec::new(),
            roll_call,
            level: believed,
        };
        probe::plant(bug);
        let reply = store.request("late", MetaRequest::Swap(claim));
        probe::plant(None);
        matches!(reply, MetaReply::Swapped(_))
    };
    assert!(is_claimed(Level::TWO, None));
    assert!(!is_claimed(Level::ONE, None));
    assert!(is_claimed(Level::ONE, Some(Bug::SwapIgnoresLevel)));
}

/// A node with this copy, made under the store's last roll call, meets the store after a cold start.
fn meet(store: &MemoryStore, records: &Catalogue) {
    let before = at_once(roll_call::read(store)).call.id;
    store.raise_term();
    at_once(roll_call::begin(store, 7, 0, false, ledger::WallTime(1)));
    let call = at_once(roll_call::read(store)).call.id;
    let held = Held { node: &"node".into(), roll_call: before, records, is_contradicted: false };
    at_once(reinstate::meet(store, call, held, 7));
}

#[test]
fn a_store_that_is_restored_from_before_the_upgrade_gets_the_level_back_from_a_storage_node() {
    let store = at_first_level();
    register(&store, "node");
    let backup = store.clone();
    at_once(level::bar_earlier_builds(&store));
    meet(&backup, &at_once(copy::read_whole(&store)));
    assert_eq!(at_once(in_force::level(&backup)), Level::TWO);
    let formats = |store: &MemoryStore| at_once(store.list(key::FORMATS.into())).remove(0).value;
    assert_eq!(formats(&backup), formats(&store), "earlier builds are barred again");
}

#[test]
fn no_copy_lowers_the_level() {
    let store = at_first_level();
    register(&store, "node");
    let other = store.clone();
    at_once(level::raise(&store));
    for tenant in ["a", "b", "c"] {
        write(&other, [Op::put(key::tenant(tenant), &records::Tenant::default())]);
    }
    meet(&store, &at_once(copy::read_whole(&other)));
    assert_eq!(at_once(store.list(key::TENANTS.into())).len(), 3, "that copy counts as the newer");
    assert_eq!(at_once(in_force::level(&store)), Level::TWO);
}

#[test]
fn the_level_that_a_restored_store_gets_back_does_not_make_its_catalogue_the_newer() {
    let store = at_first_level();
    register(&store, "node");
    let backup = store.clone();
    write(&store, [Op::put(key::tenant("confirmed"), &records::Tenant::default())]);
    at_once(level::raise(&store));
    while backup.revision() < store.revision() {
        write(&backup, [Op::put(key::BARRIER.into(), &())]);
    }
    meet(&backup, &at_once(copy::read_whole(&store)));
    assert_eq!(at_once(backup.list(key::TENANTS.into())).len(), 1);
}
