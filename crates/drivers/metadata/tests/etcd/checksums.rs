//! A store with one copy of its records, in which a bit has flipped. Nothing may be deleted or served on its word.

use std::cell::RefCell;

use ledger::meta::{MetaReply, MetaRequest, Swap, Trim};
use ledger::*;
use metadata::kv::{Item, Op, Outcome, Store, Txn};
use metadata::{Error, MemoryStore, at_once, broker, checksum, if_known, seats};
use records::{Change, Retention};

use crate::records::*;

const SHARD: ShardId = ShardId(0);
const SHARD_KEY: &str = "/ledgerline/live/shard/0000000000";
const CLOSED_KEY: &str = "/ledgerline/closed/0000000000/00000000000000000010";

/// Changes one byte of a record as it is first written, behind the back of whoever writes it.
struct Flipping<'a>(&'a MemoryStore, RefCell<Option<(&'a str, usize)>>);

impl Store for Flipping<'_> {
    async fn transact(&self, mut txn: Txn) -> Result<Outcome, Error> {
        for op in &mut txn.then {
            if let Op::Put { key, value, .. } = op
                && let Some((_, at)) = self.1.borrow_mut().take_if(|(wanted, _)| key == wanted)
                && let Some(byte) = value.get_mut(at)
            {
                *byte ^= 4;
            }
        }
        self.0.transact(txn).await
    }
}

impl metadata::catalogue::CatalogueStore for Flipping<'_> {}

fn empty() -> MemoryStore {
    let replication = Replication::new(3, 3, 2).unwrap();
    let store = MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 1, replication });
    store.register_storage("a", storage_record(1));
    store
}

/// Generation 10 is closed and 11 is open.
fn with_flip(flip: Option<(&str, usize)>) -> MemoryStore {
    let store = empty();
    let first = swap(SHARD.0, Revision::ABSENT, 1, Some(closed(10)));
    at_once(broker::answer(&Flipping(&store, flip.into()), "broker", None, first));
    store
}

fn item(store: &MemoryStore, key: &str) -> Item {
    at_once(store.list(key.into())).remove(0)
}

fn with_each_flip(key: &str) -> impl Iterator<Item = MemoryStore> {
    (0..item(&with_flip(None), key).value.len()).map(move |at| with_flip(Some((key, at))))
}

fn write(store: &MemoryStore, ops: impl IntoIterator<Item = Op>) {
    at_once(store.transact(Txn::of(ops)));
}

fn status(store: &MemoryStore, generation: u64) -> Option<reconcile::GenerationStatus> {
    if_known(seats::status(store, closed(generation).key(SHARD)))
}

fn trim(store: &MemoryStore) -> MetaReply {
    let (open, generation, ledgers) = (closed(11).key(SHARD), GenerationId(10), vec![LedgerId(1)]);
    store.request(
        "broker",
        MetaRequest::Trim(Trim { open, shard: SHARD, epoch: Epoch(1), generation, ledgers }),
    )
}

/// As by a broker that has the record from its watch.
fn claim(store: &MemoryStore, found: Versioned<ShardRecord>) -> MetaReply {
    let MetaRequest::Swap(claim) = swap(SHARD.0, found.revision, 2, None) else { unreachable!() };
    store.request("broker", MetaRequest::Swap(Swap { replaces: Some(found.value.into()), ..claim }))
}

#[test]
fn a_damaged_record_of_a_closed_generation_is_neither_told_nor_rewritten() {
    for store in with_each_flip(CLOSED_KEY) {
        assert_eq!(status(&store, 10), None);
        assert_eq!(store.request("broker", MetaRequest::ReadClosed(SHARD)), MetaReply::Unknown);
        assert_eq!(trim(&store), MetaReply::Unknown);
    }
}

/// With a higher number for the open generation, the real one looks closed and trimmed.
#[test]
fn a_damaged_record_of_a_shard_is_neither_told_nor_claimed() {
    let mut claims = 0;
    for store in with_each_flip(SHARD_KEY) {
        assert_eq!(status(&store, 11), None);
        let read = async { Ok(store.get::<ShardRecord>(SHARD_KEY.into()).await.ok().flatten()) };
        if let Some(found) = at_once(read) {
            assert_eq!(claim(&store, found), MetaReply::Unknown);
            claims += 1;
        }
    }
    assert_ne!(claims, 0);
}

#[test]
fn a_record_under_a_damaged_key_is_missed_and_passes_for_no_other() {
    let store = with_flip(None);
    let (key, value) = (CLOSED_KEY.replace("010", "000"), item(&store, CLOSED_KEY).value);
    write(&store, [Op::Delete(CLOSED_KEY.into()), Op::Put { key, value, lease: None }]);
    assert_eq!(store.request("broker", MetaRequest::ReadClosed(SHARD)), MetaReply::Unknown);
    assert_eq!(status(&store, 0), None);
}

#[test]
fn what_an_earlier_build_writes_or_trims_is_no_damage() {
    for has_checksums in [false, true] {
        let store = with_flip(None);
        // That build's other records, as far as the checksums can tell.
        let other = empty();
        let lesser = ClosedGeneration { ledgers: closed(10).ledgers.split_off(&LedgerId(2)), ..closed(10) };
        other.request("broker", swap(SHARD.0, Revision::ABSENT, 5, Some(lesser.clone())));
        let put = |key: &str| Op::Put { key: key.into(), value: item(&other, key).value, lease: None };
        write(&store, [SHARD_KEY, CLOSED_KEY].map(put));
        let delete_all = |prefix: &str| {
            write(&store, at_once(store.list(prefix.into())).into_iter().map(|item| Op::Delete(item.key)))
        };
        if !has_checksums {
            delete_all("/ledgerline/checksum/");
        }
        assert_eq!(status(&store, 10).unwrap().closed.unwrap().value, lesser);
        assert_eq!(at_once(seats::closed_generations(&store, SHARD)), [lesser]);
        assert!(matches!(claim(&store, store.shard(SHARD).unwrap()), MetaReply::Swapped(_)));

        ["/ledgerline/closed/", "/ledgerline/seat/"].into_iter().for_each(delete_all);
        assert_eq!(at_once(seats::closed_generations(&store, SHARD)), []);
    }
}

const RETENTION_KEY: &str = "/ledgerline/live/retention/fleet/eu";

fn change_retention(store: &impl Store, edit: impl Fn(&mut Retention)) {
    at_once(async { Ok(metadata::catalogue::settings::change_retention(store, "fleet/eu", edit).await) })
        .unwrap();
}

/// What a broker that starts now takes for the time to live.
fn time_to_live(store: &MemoryStore) -> Option<u64> {
    store.snapshot().into_iter().rev().find_map(|change| match change {
        Change::Retention(_, record) => record?.value.ttl_seconds,
        _ => None,
    })
}

#[test]
fn a_damaged_retention_drops_nothing_until_it_is_set_again() {
    let (store, set) = (empty(), |it: &mut Retention| it.ttl_seconds = Some(86_400));
    change_retention(&store, set);
    assert_eq!(time_to_live(&store), Some(86_400));
    // The last byte of the time to live.
    let at = item(&store, RETENTION_KEY).value.len() - 2;
    change_retention(&Flipping(&store, Some((RETENTION_KEY, at)).into()), set);
    assert_eq!(time_to_live(&store), Retention::LIFTED);

    change_retention(&store, |it| it.bytes = Some(1 << 30));
    assert!(at_once(metadata::limits::unconfirmed(&store)).contains_key("fleet/eu"));
    change_retention(&store, set);
    assert!(at_once(metadata::limits::unconfirmed(&store)).is_empty());
    assert_eq!(time_to_live(&store), Some(86_400));

    // As if its key were damaged.
    write(&store, [Op::Delete(RETENTION_KEY.into())]);
    assert_eq!(time_to_live(&store), Retention::LIFTED);
}

/// A store in which one byte of a record has changed since it was written.
struct Flipped<'a>(&'a MemoryStore, &'a str, usize);

impl Store for Flipped<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let mut outcome = self.0.transact(txn).await?;
        let items = outcome.reads.iter_mut().flatten();
        items.filter(|item| item.key == self.1).for_each(|item| item.value[self.2] ^= 4);
        Ok(outcome)
    }
}

/// As an earlier build would, which leaves the old checksum behind.
fn write_again(store: &MemoryStore, key: &str) {
    write(store, [Op::Put { key: key.into(), value: item(store, key).value, lease: None }]);
}

#[test]
fn an_earlier_builds_record_is_given_a_checksum_that_shows_later_damage() {
    for (key, generation) in [(CLOSED_KEY, 10), (SHARD_KEY, 11)] {
        let store = with_flip(None);
        write_again(&store, key);
        let before = item(&store, key);
        assert!(!at_once(checksum::add_missing_under(&Flipped(&store, key, 1), key)));
        assert!(at_once(checksum::add_missing_under(&store, key)));
        assert_eq!(item(&store, key), before);
        for at in 0..before.value.len() {
            assert_eq!(
                if_known(seats::status(&Flipped(&store, key, at), closed(generation).key(SHARD))),
                None
            );
        }
        assert!(status(&store, generation).is_some());
        assert_eq!(trim(&store), MetaReply::Done);
        assert!(matches!(claim(&store, store.shard(SHARD).unwrap()), MetaReply::Swapped(_)));
    }
}

#[test]
fn a_late_checksum_lifts_no_limit_unless_its_record_is_missing() {
    let store = empty();
    change_retention(&store, |it| it.ttl_seconds = Some(86_400));
    write_again(&store, RETENTION_KEY);
    let watched = store.revision();
    assert!(at_once(checksum::add_missing_under(&store, RETENTION_KEY)));
    assert!(store.revision() > watched && store.changes_after(watched).is_empty());
    assert_eq!(time_to_live(&store), Some(86_400));
    write(&store, [Op::Delete(RETENTION_KEY.into())]);
    assert_eq!(time_to_live(&store), Retention::LIFTED);
}

/// The damage is older than the record's first checksum, so nothing in a store of one member can show it.
#[test]
#[should_panic(expected = "a node is told of a damaged record")]
fn known_issue_a_damaged_record_from_an_earlier_build_is_not_believed() {
    let mut stores = with_each_flip(CLOSED_KEY);
    let is_believed = |store: MemoryStore| {
        write(&store, [Op::Delete(CLOSED_KEY.replace("/closed/", "/checksum/closed/"))]);
        at_once(checksum::add_missing_under(&store, CLOSED_KEY));
        at_once(async { Ok(seats::status(&store, closed(10).key(SHARD)).await.is_ok()) })
    };
    assert!(!stores.any(is_believed), "a node is told of a damaged record");
}
