//! A rebuild's reads and writes, with storage nodes that hold only a catalogue. The simulator gives them generations.

use std::cell::Cell;
use std::collections::BTreeMap;

use ledger::catalogue_copy::{Catalogue, Saved, Summary, Version, saved_up_to};
use ledger::racks::Racks;
use ledger::rebuild::{Doubt, Finding, Overview, Survey};
use ledger::roll_call::Notes;
use ledger::{
    ClusterId, ClusterSettings, DiskId, GenerationId, Incarnation, Key, Revision, ShardId, Standing,
    StorageRecord, StorageState,
};
use metadata_core::backup::site::{self, Site};
use metadata_core::kv::{Op, Outcome, Store, Txn};
use metadata_core::rebuild::{self, Failure, Plan, Surveyor};
use metadata_core::reinstate::{self, Held};
use metadata_core::{Error, MemoryStore, at_once, cluster, copy, key, roll_call, without_waiting};
use probe::Bug;
use records::Retention;

const NAMES: [&str; 3] = ["a", "b", "c"];
const NEWEST: GenerationId = GenerationId(70);

fn new_store(id: u64) -> MemoryStore {
    MemoryStore::new(ClusterSettings { id: ClusterId(id), shards: 1, replication: Default::default() })
}

fn member(rack: &str) -> StorageRecord {
    let standing = Standing { joined_with: Some(DiskId(1)), is_member: true, ..Standing::default() };
    let (disk, incarnation, state) = (DiskId(1), Incarnation(1), StorageState::Active);
    StorageRecord {
        address: "".into(),
        http_port: 0,
        disk,
        incarnation,
        rack: Some(rack.into()),
        state,
        pledge: Default::default(),
        standing,
    }
}

fn version_of(store: &MemoryStore) -> Version {
    Version { roll_call: at_once(roll_call::read(store)).call.id, revision: store.revision() }
}

fn copy_of(store: &MemoryStore) -> Catalogue {
    at_once(copy::read_whole(store))
}

fn set_limit(store: &MemoryStore, scope: &str) {
    store.set_retention(scope, Some(Retention { age_seconds: Some(9), ..Retention::default() }));
}

/// Runs `holds` as the code ships, and again with the bug.
fn assert_needs(bug: Bug, holds: impl Fn() -> bool) {
    assert!(holds());
    probe::plant(Some(bug));
    assert!(!holds(), "{bug} escaped");
    probe::plant(None);
}

struct Nodes {
    lost_store: MemoryStore,
    run: Cell<u64>,
}

impl Nodes {
    fn new() -> Self {
        let lost_store = new_store(1);
        NAMES.iter().for_each(|name| drop(lost_store.register_storage(name, member(name))));
        (0..200).for_each(|number| set_limit(&lost_store, &format!("fleet/{number}")));
        Self { lost_store, run: Cell::new(1) }
    }

    fn overview(&self, node: usize) -> Overview {
        let version = version_of(&self.lost_store);
        Overview {
            node: NAMES[node].into(),
            incarnation: Incarnation(self.run.get()),
            cluster: Some(ClusterId(1)),
            disk: DiskId(1),
            notes: Notes { signed: version.roll_call, ..Notes::default() },
            watermarks: vec![Key { generation: NEWEST, ..Key::default() }],
            catalogue: Summary { version: Some(version), ..Summary::default() },
            ..Overview::default()
        }
    }

    fn plan(&self) -> Plan {
        without_waiting(rebuild::plan(self, (0..3).map(|node| self.overview(node)).collect(), &[], 7))
            .unwrap()
    }
}

impl Surveyor for Nodes {
    async fn ask(&self, questions: Vec<(usize, Survey)>) -> Result<Vec<Finding>, Failure> {
        let answer = |(node, survey)| match survey {
            Survey::Overview => Finding::Overview(self.overview(node).into()),
            Survey::Rack => Finding::Rack(Some(NAMES[node].into())),
            _ => Finding::Catalogue(copy_of(&self.lost_store)),
        };
        Ok(questions.into_iter().map(answer).collect())
    }
}

#[test]
fn a_node_is_in_its_own_rack_although_the_copy_is_older_than_its_join_or_its_label() {
    let nodes = Nodes::new();
    nodes.lost_store.register_storage("b", StorageRecord { rack: None, ..member("b") });
    at_once(nodes.lost_store.transact(Txn::of([Op::Delete(key::storage("c"))])));
    let mut overviews: Vec<_> = (0..3).map(|node| nodes.overview(node)).collect();
    overviews[0].notes.nodes.insert("c".into(), DiskId(1));
    let plan = without_waiting(rebuild::plan(&nodes, overviews, &[], 7)).unwrap();
    let racks = Vec::from_iter(plan.attendance.nodes.values().map(|node| node.rack.as_deref()));
    assert_eq!(racks, NAMES.map(Some));
}

#[test]
fn a_rebuild_without_one_of_three_racks_keeps_the_rule_of_two_until_it_is_lifted() {
    let (nodes, store) = (Nodes::new(), new_store(2));
    let overviews = (0..2).map(|node| nodes.overview(node)).collect();
    let plan = without_waiting(rebuild::plan(&nodes, overviews, &["c".into()], 7)).unwrap();
    for (name, node) in plan.attendance.nodes {
        store.register_storage(&name, node);
    }
    let limit = || Racks::of(at_once(cluster::storage_nodes(&store)).values()).limit(Default::default());
    assert_eq!(limit(), Some(1));
    store.set_storage_state("b", StorageState::Lost);
    assert_eq!(limit(), Some(1), "nor does the loss of a second rack lift it");
    at_once(cluster::lift_rack_rule(&store));
    assert_eq!(limit(), None);
}

/// A store that answers only so many more requests.
struct Failing<'a>(&'a MemoryStore, Cell<usize>);

impl Store for Failing<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        self.1.set(self.1.get().checked_sub(1).ok_or(Error::Unknown("interrupted".into()))?);
        self.0.transact(txn).await
    }
}

#[test]
fn a_rebuild_that_is_interrupted_at_any_request_lets_no_node_in_and_can_be_repeated() {
    let nodes = Nodes::new();
    let values = |store| {
        Vec::from_iter(
            copy_of(store)
                .into_iter()
                .filter(|(key, _)| copy::is_catalogue(key))
                .map(|(key, write)| (key, write.value)),
        )
    };
    let expected = values(&nodes.lost_store);
    let stores: Vec<_> = (0..20).map(|_| new_store(2)).collect();
    for (requests, store) in stores.iter().enumerate() {
        set_limit(store, "made/meanwhile");
        if without_waiting(nodes.plan().write(&Failing(store, requests.into()), &nodes)).is_ok() {
            assert!(matches!(without_waiting(nodes.plan().write(store, &nodes)), Err(Failure::InUse(_))));
            return assert!(requests > 8);
        }
        if requests % 2 == 0 {
            // As a member does when it restarts.
            let blank = ClusterSettings { id: ClusterId(3), shards: 1, replication: Default::default() };
            at_once(metadata_core::cluster::create(store, blank));
        }
        assert!(
            !at_once(rebuild::is_over(store, Some(ClusterId(1)))) && !at_once(rebuild::is_over(store, None))
        );
        without_waiting(nodes.plan().write(store, &nodes)).unwrap();
        assert!(at_once(rebuild::is_over(store, Some(ClusterId(1)))));
        assert_eq!(values(store), expected);
    }
    panic!("the rebuild never ends");
}

#[test]
fn a_rebuild_does_not_count_if_a_node_has_restarted_meanwhile() {
    assert_needs(Bug::SurveyWithoutFence, || {
        let nodes = Nodes::new();
        let plan = nodes.plan();
        nodes.run.set(2);
        without_waiting(plan.write(&new_store(2), &nodes)).is_err()
    });
}

#[test]
fn a_rebuilt_store_numbers_above_every_generation_that_a_node_knows() {
    assert_needs(Bug::RebuildWithoutLeap, || Nodes::new().plan().roll_call.first_free_number > NEWEST);
}

#[test]
fn a_rebuilt_store_knows_its_site_and_its_bucket() {
    let (nodes, store, ended) = (Nodes::new(), new_store(2), Site::Superseded(ClusterId(9)));
    at_once(site::end(&nodes.lost_store, ended));
    at_once(metadata_core::bucket::record_identity(&nodes.lost_store, 7));
    without_waiting(nodes.plan().write(&store, &nodes)).unwrap();
    assert_eq!(at_once(site::read(&store)).map(|site| site.value), Some(ended));
    assert_eq!(at_once(metadata_core::bucket::identity(&store)), Some(7));
}

#[test]
fn a_rebuild_doubts_a_restored_shard_whose_records_no_copy_has_yet() {
    let nodes = Nodes::new();
    assert_eq!(nodes.plan().doubts().count(), 0);
    let inherited = Op::put(metadata_core::key::INHERITED_SHARDS.into(), &vec![ShardId(0)]);
    at_once(nodes.lost_store.transact(Txn::of([inherited])));
    assert_eq!(Vec::from_iter(nodes.plan().doubts()), [&Doubt::Unopened(ShardId(0))]);
}

#[test]
fn no_roll_call_ends_on_half_a_catalogue() {
    let newer = Nodes::new().lost_store;
    let (node, records) = (&NAMES[0].into(), &copy_of(&newer));
    let held = Held { node, roll_call: version_of(&newer).roll_call, records, is_contradicted: false };
    let is_never_half = |requests: usize| {
        let restored = new_store(1);
        at_once(roll_call::begin(&restored, 1, 0, false, Default::default()));
        let roll = at_once(roll_call::read(&restored));
        _ = without_waiting(reinstate::meet(&Failing(&restored, requests.into()), roll.call.id, held, 1));
        let limits = at_once(restored.list(metadata_core::key::RETENTION.into())).len();
        without_waiting(roll_call::skip_absent(&restored, &roll)).is_err() || limits == 0 || limits == 200
    };
    assert_needs(Bug::EndHalfReinstated, || (0..60).all(is_never_half));
}

#[test]
fn a_change_is_saved_once_two_disks_in_two_racks_have_it() {
    let reached = |racks: [&str; 4]| {
        let names = || ["a", "b", "c", "d"].into_iter().map(Into::into);
        let saved = [9, 8, 7, 6].map(|revision| Saved { disk: DiskId(1), revision: Revision(revision) });
        let nodes: BTreeMap<_, _> = names().zip(racks.map(member)).collect();
        saved_up_to(&nodes, &names().zip(saved).collect(), Default::default()).0
    };
    assert_eq!(reached(["x", "x", "y", "z"]), 7);
    assert_needs(Bug::OneCopyOfCatalogue, || reached(["x"; 4]) == 8);
}

#[test]
fn the_last_member_saves_nothing_alone() {
    let reached = |others: &[StorageRecord]| {
        let names = || NAMES.into_iter().map(Into::into);
        let nodes = names().zip([&[member("x")], others].concat()).collect();
        let saved = names().map(|name| (name, Saved { disk: DiskId(1), revision: Revision(9) })).collect();
        saved_up_to(&nodes, &saved, Default::default())
    };
    let forgotten = StorageRecord { state: StorageState::Lost, ..member("x") };
    let replaced = forgotten.clone().restarted_as(StorageRecord { disk: DiskId(2), ..member("x") });
    assert_eq!(reached(&[]), Revision(9), "no message can have been stored");
    assert_eq!(reached(&[forgotten.clone(), member("x")]), Revision(9));
    assert_eq!(reached(&[replaced]), Revision::ABSENT);
    assert_needs(Bug::LastKeeperSavesAlone, || reached(std::slice::from_ref(&forgotten)) == Revision::ABSENT);
}

#[test]
fn a_rebuild_begins_an_era_only_if_something_may_be_lost() {
    let keeps_era = |change: fn(&mut Overview)| {
        let nodes = Nodes::new();
        nodes.lost_store.apply(Txn::of([Op::put(key::LEVEL.into(), &ledger::Level::TWO)]));
        at_once(metadata_core::place::note(&nodes.lost_store, DiskId(1), 5));
        let mut overviews: Vec<_> = (0..3).map(|node| nodes.overview(node)).collect();
        overviews[1..].iter_mut().for_each(change);
        let call = without_waiting(rebuild::plan(&nodes, overviews, &[], 7)).unwrap().roll_call;
        call.era_of(call.first_free_number) == Default::default()
    };
    assert!(keeps_era(|_| {}));
    assert!(!keeps_era(|node| node.place = Some(6)));
    assert!(!keeps_era(|node| node.notes = Notes::default()));
    assert!(!keeps_era(|node| node.watermarks[0].generation = NEWEST.after_loss()));
}
