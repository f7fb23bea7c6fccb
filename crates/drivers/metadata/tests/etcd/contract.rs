//! What both stores must do alike, so that what the simulator proves holds on etcd.

use ledger::meta::{MetaReply, MetaRequest, Move, ShardLoad, Trim};
use ledger::*;
use metadata::kv::Store;
use metadata::{MemoryStore, broker, cluster};
use records::{Change, Retention};

use crate::client::{Feed, patient_client};
use crate::cluster::Members;
use crate::records::*;

#[tokio::test]
async fn memory_and_etcd_keep_the_same_contract_and_tell_the_same_changes() {
    let members = Members::start(1).await;
    let etcd = patient_client(&members).await;
    let memory = MemoryStore::new(etcd.settings());
    let mut feed = Feed::of(&etcd);
    for change in memory.snapshot() {
        assert_eq!(next_but_the_roster(&mut feed).await, change);
    }

    let start = memory.revision();
    contract(&memory).await;
    contract(&etcd).await;

    let without_revision = |change| match change {
        Change::Shard(id, record) => Change::Shard(id, Versioned { revision: Revision::ABSENT, ..record }),
        Change::Retention(scope, record) => {
            Change::Retention(scope, record.map(|record| Versioned { revision: Revision::ABSENT, ..record }))
        }
        Change::LimitsChanged(_) => Change::LimitsChanged(Revision::ABSENT),
        other => other,
    };
    for change in memory.changes_after(start) {
        assert_eq!(without_revision(next_but_the_roster(&mut feed).await), without_revision(change));
    }
}

/// A real member enters itself on the roster, and the store in memory has no members.
async fn next_but_the_roster(feed: &mut Feed) -> Change {
    loop {
        match feed.next().await {
            Change::Roster(_, name, Some(_)) if name == "meta-0" => {}
            change => return change,
        }
    }
}

async fn contract(store: &impl Store) {
    a_swap_applies_only_at_its_revision(store).await;
    only_the_owner_trims(store).await;
    a_swap_applies_only_to_the_record_that_it_read(store).await;
    a_swap_gives_a_seat_to_a_node_that_has_restarted_but_not_to_a_lost_disk(store).await;
    a_lost_disk_stays_lost(store).await;
    policies_and_loads_are_read_back(store).await;
}

async fn ask(store: &impl Store, request: MetaRequest) -> MetaReply {
    broker::answer(store, "broker", None, request).await.unwrap()
}

async fn a_swap_applies_only_at_its_revision(store: &impl Store) {
    assert_eq!(ask(store, MetaRequest::ReadShard(ShardId(1))).await, MetaReply::Shard(None));
    assert_eq!(ask(store, swap(1, Revision(1), 1, None)).await, MetaReply::Shard(None));
    let MetaReply::Swapped(revision) = ask(store, swap(1, Revision::ABSENT, 1, None)).await else { panic!() };
    let current = MetaReply::Shard(Some(Versioned { revision, value: shard_record(1) }));
    assert_eq!(ask(store, swap(1, Revision::ABSENT, 2, Some(closed(1)))).await, current);
    assert_eq!(ask(store, MetaRequest::ReadShard(ShardId(1))).await, current);
    assert_eq!(ask(store, MetaRequest::ReadClosed(ShardId(1))).await, MetaReply::Closed(Vec::new()));
}

/// A store that has gone backwards gives a revision out again, for another record.
async fn a_swap_applies_only_to_the_record_that_it_read(store: &impl Store) {
    let MetaReply::Swapped(expected) = ask(store, swap(3, Revision::ABSENT, 1, None)).await else { panic!() };
    let replace = |epoch| {
        let replaces = Some(shard_record(epoch).into());
        ask(
            store,
            MetaRequest::Swap(ledger::meta::Swap {
                level: ledger::Level::NEWEST,
                volume: None,
                shard: ShardId(3),
                expected,
                replaces,
                record: shard_record(9),
                closed: None,
                nodes: Vec::new(),
                roll_call: crate::records::first_roll_call(),
            }),
        )
    };
    assert!(matches!(replace(2).await, MetaReply::Shard(Some(_))));
    assert!(matches!(replace(1).await, MetaReply::Swapped(_)));
}

async fn a_swap_gives_a_seat_to_a_node_that_has_restarted_but_not_to_a_lost_disk(store: &impl Store) {
    let restarted = StorageRecord { incarnation: Incarnation(9), ..storage_record(2) };
    cluster::register_storage(store, "seat", restarted).await.unwrap();
    let with_seat_on = |disk| {
        let MetaRequest::Swap(swap) = swap(4, Revision::ABSENT, 1, None) else { panic!() };
        let nodes = vec![("seat".into(), storage_record(disk))];
        ask(store, MetaRequest::Swap(ledger::meta::Swap { nodes, ..swap }))
    };
    assert_eq!(with_seat_on(1).await, MetaReply::Shard(None));
    assert!(matches!(with_seat_on(2).await, MetaReply::Swapped(_)));
    assert!(matches!(with_seat_on(2).await, MetaReply::Shard(Some(_))));
}

async fn only_the_owner_trims(store: &impl Store) {
    let mut revision = Revision::ABSENT;
    for generation in [9, 10] {
        let MetaReply::Swapped(next) = ask(store, swap(2, revision, 5, Some(closed(generation)))).await
        else {
            panic!()
        };
        revision = next;
    }
    let trim = |epoch, ledger| {
        let (epoch, ledgers) = (Epoch(epoch), vec![LedgerId(ledger)]);
        let open = closed(11).key(ShardId(2));
        ask(
            store,
            MetaRequest::Trim(Trim {
                shard: ShardId(2),
                epoch,
                open,
                generation: GenerationId(9),
                ledgers,
                has_bucket: false,
            }),
        )
    };
    let read = || ask(store, MetaRequest::ReadClosed(ShardId(2)));
    assert!(matches!(trim(4, 1).await, MetaReply::Shard(Some(_))));
    assert_eq!(read().await, MetaReply::Closed(vec![closed(9), closed(10)]));

    assert_eq!(trim(5, 1).await, MetaReply::Done);
    let mut trimmed = closed(9);
    trimmed.ledgers.remove(&[LedgerId(1)]);
    assert_eq!(read().await, MetaReply::Closed(vec![trimmed, closed(10)]));

    assert_eq!([trim(5, 2).await, trim(5, 2).await], [MetaReply::Done, MetaReply::Done]);
    assert_eq!(read().await, MetaReply::Closed(vec![closed(10)]));
    assert_eq!(
        store.list("/ledgerline/seat/".into()).await.unwrap().len(),
        3,
        "one key for each holder of 10"
    );
}

async fn a_lost_disk_stays_lost(store: &impl Store) {
    let register =
        async |disk| cluster::register_storage(store, "a", storage_record(disk)).await.unwrap().state;
    let set =
        async |state| cluster::set_storage_state(store, "a", state).await.unwrap().map(|node| node.state);
    assert_eq!(set(StorageState::Lost).await, None);
    assert_eq!(register(1).await, StorageState::Active);
    set(StorageState::Draining).await;
    assert_eq!(register(1).await, StorageState::Draining);
    set(StorageState::Lost).await;
    assert_eq!(set(StorageState::Active).await, Some(StorageState::Lost));
    assert_eq!(register(1).await, StorageState::Lost);
    assert_eq!(register(2).await, StorageState::Active);
    let mut joining = storage_record(2);
    joining.standing.joined_with = Some(joining.disk);
    assert_eq!(ask(store, MetaRequest::ReadStorage("a".into())).await, MetaReply::Storage(Some(joining)));
}

async fn policies_and_loads_are_read_back(store: &impl Store) {
    for retention in [Some(Retention { bytes: Some(1), ..Retention::default() }), None] {
        cluster::set_retention(store, "public/default", retention).await.unwrap();
        assert_eq!(cluster::retention(store, "public/default").await.unwrap(), retention);
    }
    let loads = [0, 1].map(|shard| ShardLoad { shard: ShardId(shard), rate: 7, is_overloaded: false });
    for (lane, load) in (0..).zip(loads) {
        ask(store, MetaRequest::PublishLoad { lane, loads: vec![load] }).await;
    }
    assert_eq!(ask(store, MetaRequest::ReadLoads).await, MetaReply::Loads(loads.into()));
    let moves = vec![Move { shard: ShardId(1), epoch: Epoch(1), to: "other".into() }];
    assert_eq!(ask(store, MetaRequest::PublishMoves(moves)).await, MetaReply::Done);
}
