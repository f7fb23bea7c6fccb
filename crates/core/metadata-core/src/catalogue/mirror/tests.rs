use ledger::{ClusterId, ClusterSettings};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use records::catalogue::SchemaUse;
use records::{Compatibility, Reach};

use super::*;
use crate::catalogue::{feeds, topics};
use crate::{MemoryStore, at_once, without_waiting};

const FEED: &str = "public/default/v-*";
const SOURCE: &str = "public/default/v-1";
const ALL_SAVED: Revision = Revision(u64::MAX);

fn store() -> MemoryStore {
    MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 4, replication: Default::default() })
}

fn mirror_of(store: &MemoryStore) -> Mirror {
    at_once(Mirror::load(store, store.revision()))
}

fn avro(field: u8, name: &str) -> Schema {
    let field = format!(r#"{{"name":"f{field}","type":"int","default":0}}"#);
    let definition = format!(r#"{{"type":"record","name":"Scan","fields":[{field}]}}"#).into();
    Schema { kind: 4, definition, name: name.into(), properties: Vec::new() }
}

fn write(store: &MemoryStore, topic: &str, field: u8) -> Option<SchemaVersion> {
    without_waiting(async {
        topics::create(store, topic, 0).await.ok();
        let (schema, rule) = (avro(field, topic), Compatibility::Full);
        schemas::admit(store, topic, &schema, SchemaUse::Write, rule, Reach::ALL).await.ok()
    })
}

fn declare(store: &MemoryStore) -> Option<bool> {
    without_waiting(async {
        let reserved = feeds::reserve(store, FEED).await.ok()??;
        feeds::adopt_schemas(store, FEED, "public/default/v-").await.ok()?;
        feeds::list(store, FEED, 4, reserved).await.ok()
    })
}

#[test]
fn a_content_that_many_topics_share_is_kept_once_and_for_as_long_as_any_has_it() {
    let (store, names) = (store(), Vec::from_iter((0..20).map(|n| format!("public/default/t{n:02}"))));
    names.iter().for_each(|topic| assert_eq!(write(&store, topic, 1), Some(0)));
    let mut mirror = mirror_of(&store);
    assert_eq!((mirror.records.len(), mirror.contents.len()), (40, 2));
    for topic in &names {
        assert_eq!(mirror.schema(topic, Some(0), ALL_SAVED), Some((0, avro(1, topic))));
        let gone = [key::schema(topic, 0), key::schema_index(topic)].map(Event::Deleted);
        mirror.advance(store.revision(), &gone);
    }
    assert!(mirror.records.is_empty() && mirror.contents.is_empty());
}

#[test]
fn a_topic_that_has_shared_its_namesakes_versions_is_mirrored_once_it_admits_a_client() {
    let (store, namesake, dated) = (store(), "public/default/v", "public/default/v-partition-20270109");
    assert_eq!((write(&store, namesake, 1), write(&store, namesake, 2)), (Some(0), Some(1)));
    // An earlier build made it, without an index.
    at_once(store.transact(Txn::of([Op::put(key::topic(dated), &0_u32)])));
    assert_eq!(write(&store, dated, 2), Some(1));
    assert_eq!(mirror_of(&store).schema(dated, Some(0), ALL_SAVED), Some((0, avro(1, namesake))));
}

#[test]
fn a_version_that_a_restore_could_undo_is_not_told() {
    let store = store();
    write(&store, SOURCE, 0);
    let saved = store.revision();
    write(&store, SOURCE, 1);
    let told = |version| mirror_of(&store).schema(SOURCE, Some(version), saved).is_some();
    assert_eq!([told(0), told(1)], [true, false]);
}

#[test]
fn a_damaged_index_does_not_give_a_source_the_numbers_of_its_feed() {
    let store = store();
    write(&store, "public/default/v-0", 0);
    write(&store, SOURCE, 1);
    declare(&store).unwrap();
    let garbage = Op::Put { key: key::schema_index(SOURCE), value: vec![3; 12], lease: None };
    at_once(store.transact(Txn::of([garbage])));
    assert_eq!(mirror_of(&store).schema(SOURCE, Some(0), ALL_SAVED), None);
}

/// Topics and their feed come and go, and their schemas are deleted and forgotten. A mirror is left behind at each step.
#[test]
fn a_mirror_knows_each_version_that_it_has_heard_of_and_mistakes_none_that_comes_later() {
    let names = [SOURCE, "public/default/v-2", "public/default/v-partition-20270110", "public/default/w"];
    for seed in 0..150 {
        let (store, mut dice) = (store(), SmallRng::seed_from_u64(seed));
        let (mut current, mut left_behind) = (mirror_of(&store), Vec::new());
        for _ in 0..40 {
            let (topic, field) = (names[dice.random_range(0..names.len())], dice.random_range(0..4));
            let mut admitted = None;
            match dice.random_range(0..12) {
                0 => drop(declare(&store)),
                1 => drop(without_waiting(topics::remove(&store, FEED, None))),
                2 | 3 => drop(without_waiting(topics::remove(&store, topic, None))),
                4 => drop(without_waiting(schemas::delete(&store, topic))),
                5 => drop(without_waiting(schemas::remove(&store, topic))),
                6 => drop(without_waiting(schemas::remove(&store, FEED))),
                7 => drop(without_waiting(schemas::forget_deleted(&store, "", store.revision()))),
                _ => admitted = write(&store, topic, field),
            }
            current.advance(store.revision(), &store.events_after(current.position()));
            left_behind.push(mirror_of(&store));
            let Some(version) = admitted else { continue };
            let told = |mirror: &Mirror| Some(mirror.schema(topic, Some(version), ALL_SAVED)?.1.definition);
            let written = avro(field, "").definition;
            assert_eq!(told(&current).as_ref(), Some(&written), "seed {seed}");
            assert!(left_behind.iter().filter_map(told).all(|told| told == written), "seed {seed}");
        }
    }
}

#[test]
fn what_was_saved_stays_so_when_a_new_rack_has_yet_to_copy_it() {
    let mut saved = EverSaved::default();
    [u64::MAX, 9, 24, 0].into_iter().for_each(|count| saved.note(Revision(count)));
    assert_eq!(saved.revision(), Revision(24));
}
