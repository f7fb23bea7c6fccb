//! Stores of version 2 in states that are hard to come by. `tests/cases/upgrade` has those that earlier builds really wrote.

use std::cell::Cell;
use std::collections::BTreeMap;

use ledger::*;
use metadata::kv::{Lease, Op, Outcome, Store, Txn};
use metadata::{Error, Fatal, MemoryStore, at_once, if_known, key, limits, seats};
use records::{LimitKinds, Retention};
use serde::Serialize;

const SHARD: ShardId = ShardId(0);
const NODES: [&str; 3] = ["a", "b", "c"];
const DAY: Retention = Retention { ttl_seconds: Some(86_400), ..Retention::ALL_LIFTED };

fn old(record: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(record, vec![2]).unwrap()
}

fn put(key: impl Into<String>, record: &impl Serialize) -> Op {
    Op::Put { key: key.into(), value: old(record), lease: None }
}

fn with_checksum(key: String, record: &impl Serialize) -> [Op; 2] {
    [put(key::checksum(&key), &crc32c::crc32c(&old(record))), put(key, record)]
}

fn write(store: &MemoryStore, ops: impl IntoIterator<Item = Op>) -> Revision {
    at_once(store.transact(Txn::of(ops))).revision
}

fn closed_key(number: u64) -> String {
    key::closed(SHARD, GenerationId(number))
}

fn seat_key(node: &str, number: u64) -> String {
    key::seat(node, Key { shard: SHARD, generation: GenerationId(number), tenure: Tenure(1) })
}

/// The fields of a closed generation in which `c`'s seat is empty.
fn closed(number: u64, entries: u64) -> impl Serialize {
    let seats = vec![Some(("a", 1u64)), Some(("b", 1)), None];
    let ledgers = BTreeMap::from([(1u32, (entries, 100u64))]);
    (number, Tenure(1), 5u64, seats, 0u8, ledgers, [0u8; 4])
}

/// It has so many closed generations, and the next is open.
fn store_with(generations: u64) -> MemoryStore {
    let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
    let store = MemoryStore::new(settings);
    write(&store, [put(key::CLUSTER, &settings), put(key::FORMATS, &BTreeMap::from([("metadata", 2u8)]))]);
    for node in NODES {
        write(&store, [put(key::storage(node), &("host:1", 2u16, 1u64, 1u64, [0u8; 5], true))]);
    }
    let open = Some((generations + 1, Tenure(1), 0u8));
    write(&store, with_checksum(key::shard(SHARD), &(1u64, ("broker", 1u64), open, 9u64, [0u8; 2])));
    for number in 1..=generations {
        let seats = ["a", "b"].map(|node| put(seat_key(node, number), &()));
        write(&store, with_checksum(closed_key(number), &closed(number, 7)).into_iter().chain(seats));
    }
    store
}

fn set_limit(store: &MemoryStore, scope: &str) -> Revision {
    write(
        store,
        with_checksum(key::retention(scope), &DAY).into_iter().chain([put(key::LIMITS_CHANGED, &())]),
    )
}

async fn upgrade(store: &impl Store) {
    upgrade::records(store, drop).await.unwrap();
}

fn contents(store: &MemoryStore) -> BTreeMap<String, Vec<u8>> {
    at_once(store.list(String::new())).into_iter().map(|item| (item.key, item.value)).collect()
}

fn is_served(store: &MemoryStore) -> bool {
    contents(store)[key::FORMATS][0] == formats::METADATA.version
}

fn is_sound(store: &MemoryStore) -> bool {
    if_known(seats::audit(store, SHARD)).is_some()
}

/// Several pages of records, of each kind that needs care.
fn eventful() -> MemoryStore {
    let store = store_with(150);
    set_limit(&store, "fleet/restored");
    write(&store, [put(key::RESTORED, &None::<Revision>)]);
    set_limit(&store, "fleet/confirmed");
    write(&store, [Op::Put { key: key::broker("gone"), value: vec![2], lease: Some(Lease(1)) }]);
    for number in 0..3 {
        write(&store, [put(key::schema("fleet/eu/trucks", number), &(4i32, vec![1u8; 400_000], "", 0u8))]);
    }
    store
}

#[tokio::test]
async fn generations_keep_their_meaning_and_gain_an_index_of_their_empty_seats() {
    let store = store_with(2);
    upgrade(&store).await;
    assert!(is_served(&store) && is_sound(&store));
    let shard = store.shard(SHARD).unwrap().value;
    let open = shard.open.unwrap();
    assert_eq!((open.id, open.format, shard.written_by), (GenerationId(3), GenerationFormat::V2, SwapId(9)));
    let closed = at_once(seats::closed_generations(&store, SHARD));
    let told: Vec<_> =
        closed.iter().map(|it| (it.format, it.ledgers.get(LedgerId(1)).unwrap().entries)).collect();
    assert_eq!(told, [(GenerationFormat::V2, 7); 2]);
    assert_eq!(at_once(store.list(key::VACANCIES.into())).len(), 2);
}

#[tokio::test]
async fn limits_from_before_a_restore_stay_unconfirmed_and_the_limits_keep_their_version() {
    let store = eventful();
    let changed = at_once(limits::changed(&store));
    upgrade(&store).await;
    let unconfirmed = at_once(limits::unconfirmed(&store));
    let kinds: Vec<_> = unconfirmed.iter().map(|(scope, (_, kinds))| (scope.as_str(), *kinds)).collect();
    assert_eq!(kinds, [("fleet/restored", LimitKinds { ttl: true, ..LimitKinds::NONE })]);
    assert_eq!(at_once(limits::changed(&store)), changed);
    assert!(!contents(&store).contains_key(&key::broker("gone")));
}

#[tokio::test]
async fn a_record_that_was_damaged_stays_so() {
    let crc = crc32c::crc32c(&old(&closed(1, 7)));
    for is_checksum_late in [false, true] {
        for (entries, is_intact) in [(7, true), (6, false)] {
            let store = store_with(1);
            let checksum = put(key::checksum(&closed_key(1)), &crc);
            let revision = write(&store, [put(closed_key(1), &closed(1, entries)), checksum]);
            if is_checksum_late {
                write(&store, [put(key::checksum(&closed_key(1)), &(revision, crc))]);
            }
            upgrade(&store).await;
            assert_eq!((is_served(&store), is_sound(&store)), (true, is_intact));
        }
    }
}

#[tokio::test]
async fn a_second_upgrade_does_not_mend_a_first_byte_that_has_changed_to_2() {
    let store = store_with(1);
    upgrade(&store).await;
    let mut value = contents(&store)[&key::storage("a")].clone();
    value[0] = 2;
    write(&store, [Op::Put { key: key::storage("a"), value, lease: None }]);
    let revision = store.revision();
    upgrade(&store).await;
    assert_eq!(store.revision(), revision);
}

#[tokio::test]
async fn what_a_build_without_checksums_has_written_or_trimmed_is_no_damage() {
    let store = store_with(3);
    write(&store, [put(closed_key(1), &closed(1, 6)), Op::Delete(key::checksum(&closed_key(2)))]);
    write(&store, [put(key::vacancy(SHARD, GenerationId(3)), &vec!["a", "b"])]);
    write(&store, [closed_key(3), seat_key("a", 3), seat_key("b", 3)].map(Op::Delete));
    upgrade(&store).await;
    assert_eq!(at_once(seats::closed_generations(&store, SHARD)).len(), 2);
    assert_eq!(at_once(store.list(key::VACANCIES.into())).len(), 2);
}

#[tokio::test]
async fn a_generation_whose_record_has_gone_missing_is_not_taken_for_trimmed() {
    let store = store_with(2);
    write(&store, [Op::Delete(closed_key(1))]);
    upgrade(&store).await;
    assert!(!is_sound(&store));
}

#[tokio::test]
async fn a_store_of_another_version_is_refused_by_name_and_left_alone() {
    for version in [1, 4] {
        let store = store_with(1);
        let revision =
            write(&store, [Op::Put { key: key::CLUSTER.into(), value: vec![version, 1], lease: None }]);
        let refusal = upgrade::records(&store, drop).await.unwrap_err().to_string();
        assert!(refusal.contains(&format!("metadata format {version}")), "{refusal}");
        assert_eq!(store.revision(), revision);
    }
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Killed,
    RequestLost,
    AnswerLost,
    /// Another member does the whole upgrade meanwhile.
    Overtaken,
}

/// A store whose request with this number meets with a mishap. It holds every request to etcd's limits.
struct Unlucky<'a>(&'a MemoryStore, Cell<i64>, Mishap);

impl Store for Unlucky<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        assert!(txn.then.len().max(txn.guards.len() + txn.contents.len()) <= 128 && txn.bytes() < 3 << 19);
        let lost = Err(Error::Unknown("lost".into()));
        match self.2 {
            _ if self.1.replace(self.1.get() - 1) != 0 => self.0.transact(txn).await,
            Mishap::Killed => Err(Fatal::Endpoints("killed".into()).into()),
            Mishap::RequestLost => lost,
            Mishap::AnswerLost => self.0.transact(txn).await.and(lost),
            Mishap::Overtaken => {
                Box::pin(upgrade(self.0)).await;
                self.0.transact(txn).await
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_outcome_is_the_same_whatever_befalls_any_request() {
    let (before, undisturbed) = (eventful(), eventful());
    let counting = Unlucky(&undisturbed, Cell::new(-1), Mishap::Killed);
    upgrade(&counting).await;
    let (requests, expected) = (-1 - counting.1.get(), contents(&undisturbed));
    assert!(requests > 30 && is_sound(&undisturbed));
    let left = expected.iter().filter(|(_, value)| value[0] == 2).map(|(key, _)| key.as_str());
    assert_eq!(Vec::from_iter(left), [key::LIMITS_CHANGED]);
    for mishap in [Mishap::Killed, Mishap::RequestLost, Mishap::AnswerLost, Mishap::Overtaken] {
        for request in 0..requests {
            let store = before.clone();
            if upgrade::records(&Unlucky(&store, Cell::new(request), mishap), drop).await.is_err() {
                assert!(
                    !is_served(&store) || contents(&store) == expected,
                    "it is served before it is whole"
                );
                upgrade(&store).await;
            }
            assert!(contents(&store) == expected, "{mishap:?} at request {request}");
        }
    }
}
