//! A store with one copy of its records, in which a bit has flipped. Nothing may be deleted or served on its word.

use std::cell::RefCell;

use ledger::meta::{MetaReply, MetaRequest, Swap, Trim};
use ledger::*;
use metadata::kv::{Item, Op, Outcome, Store, Txn};
use metadata::{Error, MemoryStore, at_once, broker, if_known, key, seats};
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
        MetaRequest::Trim(Trim {
            open,
            shard: SHARD,
            epoch: Epoch(1),
            generation,
            ledgers,
            has_bucket: false,
        }),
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
    let sound = with_flip(None).shard(SHARD).unwrap();
    for store in with_each_flip(SHARD_KEY) {
        assert_eq!(status(&store, 11), None);
        assert_eq!(store.request("broker", MetaRequest::ReadShard(SHARD)), MetaReply::Unknown);
        assert!(!store.snapshot().iter().any(|change| matches!(change, Change::Shard(..))));
        assert_eq!(claim(&store, sound.clone()), MetaReply::Unknown);
    }
}

#[test]
fn a_record_under_a_damaged_key_is_missed_and_passes_for_no_other() {
    let store = with_flip(None);
    let (key, value) = (CLOSED_KEY.replace("010", "000"), item(&store, CLOSED_KEY).value);
    write(&store, [Op::Delete(CLOSED_KEY.into()), Op::Put { key, value, lease: None }]);
    assert_eq!(store.request("broker", MetaRequest::ReadClosed(SHARD)), MetaReply::Unknown);
    assert_eq!(status(&store, 0), None);
}

/// A flipped bit in a key hides the latest revision of a record, and so uncovers the one before or none.
#[test]
fn an_earlier_revision_or_a_missing_record_is_damage() {
    for key in [SHARD_KEY, CLOSED_KEY] {
        let store = with_flip(None);
        let checksum = item(&store, &key::checksum(key));
        write(&store, [Op::Put { key: checksum.key, value: checksum.value, lease: None }]);
        assert_eq!(status(&store, 10), None);
        write(&store, [Op::Delete(key.into())]);
        assert_eq!(status(&store, 10), None);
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
    let at = item(&store, RETENTION_KEY).value.len() - 5;
    change_retention(&Flipping(&store, Some((RETENTION_KEY, at)).into()), set);
    assert_eq!(time_to_live(&store), Retention::LIFTED);

    change_retention(&store, |it| it.bytes = Some(1 << 30));
    assert_eq!(time_to_live(&store), Retention::LIFTED);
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

/// A store with a record of most kinds.
fn with_a_catalogue() -> MemoryStore {
    let store = with_flip(None);
    change_retention(&store, |it| it.ttl_seconds = Some(86_400));
    write(
        &store,
        [
            Op::put(key::namespace("fleet/eu"), &records::Policies::default()),
            Op::put(key::partitioned("fleet/eu/trucks"), &4u32),
            Op::put(key::unconfirmed("fleet/eu"), &records::LimitKinds::ALL),
        ],
    );
    store
}

#[test]
fn a_damaged_record_of_any_kind_is_no_answer() {
    let store = with_a_catalogue();
    let items = at_once(store.list("/ledgerline/".into()));
    assert!(items.len() > 15);
    for Item { key, value, .. } in items {
        for at in 0..value.len() {
            let read = if_known(Flipped(&store, &key, at).get::<()>(key.clone()));
            assert_eq!(read, None, "byte {at} of {key}");
        }
    }
}
