//! What a feed does to its sources' schemas, and what it must not.

use ledger::{ClusterId, ClusterSettings};
use records::Compatibility;
use records::Reach;
use records::catalogue::SchemaUse::{self, Read, Write};
use records::versions::SchemaIndex;
use serde_json::json;

use super::*;
use crate::MemoryStore;
use crate::catalogue::{deletions, feeds, quota, topics};
use crate::kv::{Op, Store, Txn};

const FEED: &str = "public/default/v-*";
const ONE: &str = "public/default/v-1";
const TWO: &str = "public/default/v-2";
const THREE: &str = "public/default/v-3";
const ONE_TOPIC: Reach = Reach(usize::MAX);

fn store() -> MemoryStore {
    MemoryStore::new(ClusterSettings { id: ClusterId(1), shards: 4, replication: Default::default() })
}

/// A field for each letter. Capitals are strings, which no integer of the same name can follow.
fn avro(fields: &str) -> Schema {
    let field = |name: char| match name.is_ascii_uppercase() {
        true => json!({ "name": name.to_ascii_lowercase(), "type": "string", "default": "" }),
        false => json!({ "name": name, "type": "int", "default": 0 }),
    };
    let definition =
        json!({ "type": "record", "name": "Scan", "fields": Vec::from_iter(fields.chars().map(field)) });
    let kind = Schema::KINDS.iter().position(|&kind| kind == "AVRO").unwrap() as i32;
    Schema { kind, definition: definition.to_string().into(), name: String::new(), properties: Vec::new() }
}

/// As many different, compatible lists of fields as are wanted.
fn many() -> impl Iterator<Item = String> {
    ('a'..'m').flat_map(|first| ('m'..='z').map(move |second| format!("{first}{second}")))
}

async fn bring(
    store: &MemoryStore,
    topic: &str,
    fields: &str,
    usage: SchemaUse,
    reach: Reach,
) -> Option<u64> {
    admit(store, topic, &avro(fields), usage, Compatibility::Full, reach).await.ok()
}

async fn write(store: &MemoryStore, topic: &str, fields: &str) -> Option<u64> {
    topics::create(store, topic, 0).await.ok();
    bring(store, topic, fields, Write, Reach::ALL).await
}

async fn latest(store: &MemoryStore, topic: &str) -> Option<Schema> {
    get(store, topic, None).await.ok().map(|(_, schema)| schema)
}

async fn declare(store: &MemoryStore) {
    let reserved = feeds::reserve(store, FEED).await.unwrap().unwrap();
    feeds::adopt_schemas(store, FEED, "public/default/v-").await.unwrap();
    assert!(feeds::list(store, FEED, 4, reserved).await.unwrap());
}

#[tokio::test]
async fn a_feed_changes_neither_a_sources_latest_schema_nor_its_rule() {
    let store = store();
    write(&store, ONE, "wp").await.unwrap();
    write(&store, TWO, "W").await.unwrap();
    declare(&store).await;
    assert_eq!(get(&store, ONE, None).await, Ok((0, avro("wp"))));
    assert_eq!(versions(&store, ONE).await, Ok(vec![(0, avro("wp"))]));
    assert_eq!(latest(&store, THREE).await, None);
    assert!(bring(&store, ONE, "w", Read, Reach::ALL).await.is_some());
    assert_eq!((write(&store, ONE, "wp").await, write(&store, ONE, "W").await), (Some(0), None));

    write(&store, THREE, "wp").await.unwrap();
    let next = write(&store, ONE, "pwx").await.unwrap();
    assert_eq!(get(&store, ONE, None).await, Ok((next, avro("pwx"))));
    assert_eq!((latest(&store, TWO).await, latest(&store, THREE).await), (Some(avro("W")), Some(avro("wp"))));
    assert_eq!(write(&store, THREE, "wX").await, None, "a new schema must be compatible with the feed's");
}

#[tokio::test]
async fn a_number_keeps_its_meaning_when_its_source_or_its_feeds_schemas_are_deleted() {
    let store = store();
    write(&store, ONE, "pw").await.unwrap();
    write(&store, TWO, "wp").await.unwrap();
    declare(&store).await;
    topics::remove(&store, TWO, None).await.unwrap();
    assert_eq!(latest(&store, TWO).await, None);
    assert_eq!(get(&store, TWO, Some(0)).await, Ok((0, avro("wp"))));
    assert_eq!(translation(&store, TWO).await, Ok(vec![1]));

    remove(&store, FEED).await.unwrap();
    assert_eq!(write(&store, THREE, "x").await, Some(2));
    topics::remove(&store, FEED, None).await.unwrap();
    assert!(remove(&store, FEED).await.is_err());
    for topic in [ONE, THREE] {
        topics::remove(&store, topic, None).await.unwrap();
    }
    remove(&store, FEED).await.unwrap();
}

#[tokio::test]
async fn a_token_for_one_source_sets_no_rule_for_the_others() {
    let store = store();
    declare(&store).await;
    bring(&store, ONE, "W", Read, ONE_TOPIC).await.unwrap();
    assert_eq!(write(&store, TWO, "w").await, Some(0));

    assert_eq!(bring(&store, ONE, "W", Write, ONE_TOPIC).await, None);
    assert_eq!(bring(&store, ONE, "wd", Write, ONE_TOPIC).await, Some(1));
    assert_eq!(bring(&store, ONE, "w", Write, ONE_TOPIC).await, Some(0));
    assert_eq!(get(&store, FEED, Some(1)).await, Ok((1, avro("wd"))));
    assert_eq!((latest(&store, ONE).await, latest(&store, TWO).await), (Some(avro("wd")), Some(avro("w"))));
    for fields in many() {
        bring(&store, ONE, &fields, Write, ONE_TOPIC).await;
    }
    assert!(write(&store, TWO, "wD").await.is_some());
}

#[tokio::test]
async fn a_feed_over_too_many_schemas_is_refused_before_it_changes_anything() {
    let store = store();
    for (number, fields) in (1..=125).zip(many()) {
        write(&store, &format!("public/default/v-{number}"), &fields).await.unwrap();
    }
    assert!(matches!(feeds::reserve(&store, FEED).await, Err(Failure::Refused(Refusal::OverLimit(_)))));
    assert_eq!(write(&store, ONE, "new").await, Some(1));
}

#[tokio::test]
async fn what_a_whole_fleet_had_before_its_feed_holds_for_new_sources_and_under_a_transitive_rule() {
    let store = store();
    write(&store, ONE, "wp").await.unwrap();
    declare(&store).await;
    assert_eq!(latest(&store, TWO).await, Some(avro("wp")));
    assert!(check_untyped(&store, TWO).await.is_err());
    write(&store, TWO, "p").await.unwrap();
    assert!(admit(&store, TWO, &avro("Wp"), Write, Compatibility::FullTransitive, Reach::ALL).await.is_err());
}

#[tokio::test]
async fn a_feeds_reader_sets_no_rule_against_what_its_guests_write() {
    let store = store();
    declare(&store).await;
    bring(&store, ONE, "w", Write, ONE_TOPIC).await.unwrap();
    bring(&store, FEED, "W", Read, Reach::ALL).await;
    assert!(bring(&store, TWO, "w", Write, ONE_TOPIC).await.is_some());
}

/// Leaves these indexes as an earlier build has written them.
async fn make_old(store: &MemoryStore, names: &[&str]) {
    for name in names {
        let versions = Kept::read(store, name).await.unwrap().index.versions;
        let put = Op::put(key::schema_index(name), &SchemaIndex { versions, ..SchemaIndex::default() });
        store.transact(Txn::of([put])).await.unwrap();
    }
}

#[tokio::test]
async fn a_source_of_an_earlier_builds_feed_has_no_latest_schema_until_a_producer_brings_one() {
    for brought in ["wp", "pw", "wpx"] {
        let store = store();
        write(&store, ONE, "wp").await.unwrap();
        write(&store, TWO, "pw").await.unwrap();
        declare(&store).await;
        make_old(&store, &[ONE, TWO, FEED]).await;
        assert_eq!(latest(&store, TWO).await, Some(avro("pw")), "both guesses are the same");
        bring(&store, ONE, "wp", Read, Reach::ALL).await.unwrap();
        assert!(matches!(get(&store, ONE, None).await, Err(Failure::Refused(Refusal::Conflict(_)))));
        assert_eq!(get(&store, ONE, Some(2)).await, Ok((2, avro("pw"))), "every version still decodes");

        let version = write(&store, ONE, brought).await.unwrap();
        assert_eq!(get(&store, ONE, None).await, Ok((version, avro(brought))));
        assert_eq!(write(&store, ONE, brought).await, Some(version));
    }
}

#[tokio::test]
async fn a_source_does_not_go_back_to_the_schema_that_it_had_before_an_earlier_builds_feed() {
    let store = store();
    write(&store, ONE, "wp").await.unwrap();
    declare(&store).await;
    write(&store, ONE, "pw").await.unwrap();
    make_old(&store, &[ONE, FEED]).await;
    assert_eq!(latest(&store, ONE).await, None);
    assert_eq!(write(&store, ONE, "pw").await, Some(2));
    assert_eq!(get(&store, ONE, None).await, Ok((2, avro("pw"))));
}

#[tokio::test]
async fn a_number_keeps_its_meaning_when_a_plain_topic_or_its_schemas_are_deleted() {
    for what in ["topic", "schemas", "schemas by force"] {
        let store = store();
        let delete = async || match what {
            "topic" => topics::remove(&store, ONE, None).await.unwrap(),
            "schemas" => delete(&store, ONE).await.unwrap(),
            _ => remove(&store, ONE).await.unwrap(),
        };
        write(&store, ONE, "wp").await.unwrap();
        delete().await;
        assert_eq!((latest(&store, ONE).await, versions(&store, ONE).await), (None, Ok(Vec::new())));
        assert!(
            version_of(&store, ONE, &avro("wp")).await.is_err() && check_untyped(&store, ONE).await.is_ok()
        );
        assert!(check_nothing_is_added(&store, ONE, &avro("wp"), Write, Reach::ALL).await.is_err());
        let again = u64::from(what == "schemas");
        assert_eq!(write(&store, ONE, "wp").await, Some(again));

        delete().await;
        assert_eq!(bring(&store, ONE, "W", Read, Reach::ALL).await, Some(again + 1));
        assert_eq!(get(&store, ONE, Some(0)).await, Ok((0, avro("wp"))));
        assert_eq!(versions(&store, ONE).await, Ok(vec![(again + 1, avro("W"))]));
        assert!(get_undeleted(&store, ONE, 0).await.is_err());
        assert_eq!(
            write(&store, ONE, "wp").await,
            None,
            "the new topic's rule holds for a former schema too"
        );
    }
}

#[tokio::test]
async fn a_topic_that_is_made_anew_has_room_for_all_its_own_versions() {
    let store = store();
    for life in ["", "0", "1"] {
        let mut taken = 0;
        for fields in many() {
            let mut schema = avro(&fields);
            schema.definition =
                String::from_utf8_lossy(&schema.definition).replace("Scan", &format!("Scan{life}")).into();
            taken +=
                admit(&store, ONE, &schema, Write, Compatibility::Full, Reach::ALL).await.is_ok() as usize;
        }
        assert_eq!(taken, 120);
        topics::remove(&store, ONE, None).await.unwrap();
    }
    remove(&store, ONE).await.unwrap();
    assert_eq!(
        quota::report(&store, "public/default").await.unwrap().used,
        records::quota::Amounts::of_schema(ONE, 0)
    );
    assert_eq!(store.get::<Schema>(key::schema(ONE, 0)).await, Ok(None));
}

#[tokio::test]
async fn a_deleted_topics_schemas_go_in_time_or_when_their_room_is_needed() {
    let store = store();
    for topic in [ONE, TWO, THREE] {
        write(&store, topic, "wp").await.unwrap();
    }
    for topic in [ONE, THREE] {
        topics::remove(&store, topic, None).await.unwrap();
    }
    topics::create(&store, THREE, 0).await.unwrap();
    let yesterday = deletions::now(&store).await.unwrap();
    topics::remove(&store, TWO, None).await.unwrap();
    let is_kept = async |topic| get(&store, topic, Some(0)).await.is_ok();
    forget_deleted(&store, "", yesterday).await.unwrap();
    assert_eq!([is_kept(ONE).await, is_kept(TWO).await, is_kept(THREE).await], [false, true, true]);

    let used = quota::report(&store, "public/default").await.unwrap().used.schema_bytes;
    let used = used - records::quota::Amounts::of_schema(ONE, 0).schema_bytes;
    quota::update(&store, "public/default", |quota| quota.schema_bytes = used + 150).await.unwrap();
    assert_eq!(write(&store, ONE, "w").await, Some(1));
    assert_eq!([is_kept(TWO).await, is_kept(THREE).await], [false, true]);
    assert_eq!((write(&store, ONE, "wp").await, is_kept(THREE).await), (Some(2), false));
    assert_eq!(write(&store, ONE, "wpx").await, None);
}

#[tokio::test]
async fn no_number_is_given_out_again_however_its_schema_is_forgotten() {
    for how in ["time", "force", "quota", "namespace"] {
        for has_feed in [false, true] {
            let store = store();
            write(&store, ONE, "wp").await.unwrap();
            topics::remove(&store, ONE, None).await.unwrap();
            let now = deletions::now(&store).await.unwrap();
            let limit = async |bytes| {
                quota::update(&store, "public/default", |quota| quota.schema_bytes = bytes).await.unwrap()
            };
            match how {
                "time" => forget_deleted(&store, "", now).await.unwrap(),
                "force" => remove(&store, ONE).await.unwrap(),
                "quota" => {
                    limit(quota::report(&store, "public/default").await.unwrap().used.schema_bytes).await
                }
                _ => forget_with_namespace(&store, "public/default", now).await.unwrap(),
            }
            let first = write(&store, "public/default/other", "w").await;
            assert_eq!(first, Some(u64::from(matches!(how, "quota" | "namespace"))), "{how}");
            limit(1 << 20).await;
            if has_feed {
                declare(&store).await;
            }
            let list = translation(&store, ONE).await.unwrap();
            assert_eq!(write(&store, ONE, "pw").await, Some(1), "{how}");
            assert!(get(&store, ONE, Some(0)).await.is_err());
            assert_eq!(get(&store, ONE, None).await, Ok((1, avro("pw"))));
            if has_feed {
                let of_feed = records::translation::translate(&list, 1);
                assert_eq!(get(&store, FEED, Some(of_feed)).await.unwrap().1, avro("pw"));
            }
        }
    }
}

#[tokio::test]
async fn a_refused_schema_costs_no_deleted_version_and_only_force_frees_a_live_topics() {
    let store = store();
    write(&store, ONE, "abcdefgh").await.unwrap();
    let used = quota::report(&store, "public/default").await.unwrap().used.schema_bytes;
    quota::update(&store, "public/default", |quota| quota.schema_bytes = used).await.unwrap();
    let is_kept = async || get(&store, ONE, Some(0)).await.is_ok();
    delete(&store, ONE).await.unwrap();
    assert_eq!((write(&store, TWO, "w").await, is_kept().await), (None, true));
    remove(&store, ONE).await.unwrap();
    assert_eq!((write(&store, TWO, "abcdefghi").await, is_kept().await), (None, true));
    assert_eq!((write(&store, TWO, "w").await, is_kept().await), (Some(0), false));
}

#[tokio::test]
async fn topics_that_come_and_go_leave_only_so_many_indexes() {
    let store = store();
    let names = Vec::from_iter((0..=leftovers::EMPTIED_MAX).map(|n| format!("public/default/job-{n}")));
    for name in &names {
        write(&store, name, "wp").await.unwrap();
        topics::remove(&store, name, None).await.unwrap();
    }
    forget_deleted(&store, "", deletions::now(&store).await.unwrap()).await.unwrap();
    assert_eq!(store.get::<SchemaIndex>(key::schema_index(names.last().unwrap())).await, Ok(None));
    for name in &names {
        assert_eq!(write(&store, name, "pw").await, Some(1));
    }
}

#[tokio::test]
async fn a_sources_numbers_stay_spent_when_its_feeds_schemas_are_forgotten() {
    let store = store();
    let mut last = None;
    for round in 0..10 {
        let with_namespace = round % 2 == 1;
        let own = write(&store, ONE, "wp").await;
        declare(&store).await;
        let shared = write(&store, ONE, "pw").await;
        assert!(last < own && own < shared, "{last:?} {own:?} {shared:?}");
        let numbers = translation(&store, ONE).await.unwrap();
        for (version, fields) in [(own.unwrap(), "wp"), (shared.unwrap(), "pw")] {
            let of_feed = records::translation::translate(&numbers, version);
            assert_eq!(get(&store, FEED, Some(of_feed)).await.unwrap().1, avro(fields));
            assert_eq!(get(&store, ONE, Some(version)).await.unwrap().1, avro(fields));
        }
        assert!(numbers.len() <= 4 && own == Some(3 * round), "the numbers grow too fast");
        last = shared;
        for topic in [FEED, ONE] {
            topics::remove(&store, topic, None).await.unwrap();
        }
        if with_namespace {
            forget_with_namespace(&store, "public/default", deletions::now(&store).await.unwrap())
                .await
                .unwrap();
        } else {
            remove(&store, FEED).await.unwrap();
        }
        assert_eq!(quota::report(&store, "public/default").await.unwrap().used, Default::default());
        // This drops the deleted feed from the namespace's record.
        feeds::reserve(&store, &format!("public/default/x{}-*", last.unwrap())).await.unwrap();
    }
}

#[tokio::test]
async fn a_topic_that_was_deleted_before_a_feed_sets_no_rule_for_it() {
    let store = store();
    write(&store, ONE, "W").await.unwrap();
    topics::remove(&store, ONE, None).await.unwrap();
    declare(&store).await;
    assert_eq!(translation(&store, ONE).await, Ok(vec![0]));
    assert_eq!((get(&store, FEED, Some(0)).await, latest(&store, FEED).await), (Ok((0, avro("W"))), None));
    assert_eq!(bring(&store, FEED, "w", Read, Reach::ALL).await, Some(1));
    assert_eq!((write(&store, ONE, "w").await, write(&store, TWO, "W").await), (Some(2), None));
}

#[tokio::test]
async fn a_source_that_has_shared_the_versions_of_a_topic_outside_the_feed_keeps_its_numbers() {
    let (store, namesake, dated) = (store(), "public/default/v", "public/default/v-partition-20270109");
    // An earlier build made it, without an index.
    store.transact(Txn::of([Op::put(key::topic(dated), &0_u32)])).await.unwrap();
    assert_eq!(write(&store, dated, "w").await, Some(0));
    declare(&store).await;
    let shared = write(&store, dated, "wp").await.unwrap();
    for fields in ["wx", "wy"] {
        write(&store, namesake, fields).await.unwrap();
    }
    assert_eq!(get(&store, dated, Some(shared)).await, Ok((shared, avro("wp"))));
    assert_eq!(get(&store, dated, Some(0)).await, Ok((0, avro("w"))));
    let numbers = translation(&store, dated).await.unwrap();
    assert_eq!(get(&store, FEED, Some(numbers[0].into())).await.unwrap().1, avro("w"));
}

/// Gives `ONE` a version and declares the feed, just before the first read of the namespace's feeds.
struct DeclaredMidway(MemoryStore, std::sync::atomic::AtomicBool);

impl Store for DeclaredMidway {
    async fn transact(&self, txn: Txn) -> Result<crate::kv::Outcome, crate::Error> {
        let reads_feeds = txn.then.iter().any(|op| matches!(op, Op::Get(key) if key.starts_with(key::FEEDS)));
        if reads_feeds && !self.1.swap(true, std::sync::atomic::Ordering::Relaxed) {
            assert_eq!(write(&self.0, ONE, "w").await, Some(0));
            declare(&self.0).await;
        }
        self.0.transact(txn).await
    }
}

impl CatalogueStore for DeclaredMidway {}

#[tokio::test]
async fn a_version_that_a_topic_took_just_before_its_feed_is_counted_by_an_admission_under_way() {
    let (store, schema) = (DeclaredMidway(store(), false.into()), avro("wp"));
    let version = admit(&store, ONE, &schema, Write, Compatibility::Full, Reach::ALL).await.unwrap();
    assert_eq!(get(&store.0, ONE, Some(version)).await.unwrap().1, schema);
}

#[tokio::test]
async fn a_feed_within_a_deleted_one_has_its_sources_numbers_whatever_was_uploaded_to_it() {
    let (store, narrow) = (store(), "public/default/v-1*");
    bring(&store, narrow, "pw", Write, Reach::ALL).await.unwrap();
    declare(&store).await;
    let version = write(&store, ONE, "wp").await;
    topics::remove(&store, FEED, None).await.unwrap();
    feeds::reserve(&store, narrow).await.unwrap();
    assert_eq!(get(&store, narrow, version).await.unwrap().1, avro("wp"));
}

#[tokio::test]
async fn a_schema_that_was_uploaded_before_its_feed_takes_no_spent_number() {
    let (store, wide) = (store(), "public/default/v*");
    bring(&store, wide, "pw", Write, Reach::ALL).await.unwrap();
    declare(&store).await;
    let version = write(&store, ONE, "wp").await;
    for topic in [FEED, ONE] {
        topics::remove(&store, topic, None).await.unwrap();
    }
    remove(&store, FEED).await.unwrap();
    feeds::reserve(&store, wide).await.unwrap();
    assert_ne!(write(&store, ONE, "pw").await, version, "the number is given out again");
    assert!(get(&store, ONE, version).await.is_err());
    assert_eq!(get(&store, wide, None).await.unwrap().1, avro("pw"));
}

#[tokio::test]
async fn an_upload_that_a_wider_feed_has_hidden_takes_no_spent_number_either() {
    let (store, narrow) = (store(), "public/default/v-1*");
    bring(&store, narrow, "pw", Write, Reach::ALL).await.unwrap();
    declare(&store).await;
    let version = write(&store, ONE, "wp").await;
    topics::remove(&store, FEED, None).await.unwrap();
    feeds::reserve(&store, narrow).await.unwrap();
    topics::remove(&store, ONE, None).await.unwrap();
    remove(&store, FEED).await.unwrap();
    // This drops the wider feed from the namespace's record.
    feeds::reserve(&store, "public/default/x*").await.unwrap();
    assert_ne!(write(&store, ONE, "pw").await, version);
}

#[tokio::test]
async fn deleting_an_upload_to_a_feed_that_never_was_renumbers_no_source_of_another() {
    let (store, narrow) = (store(), "public/default/v-1*");
    write(&store, ONE, "wp").await.unwrap();
    declare(&store).await;
    let shared = write(&store, ONE, "pw").await;
    topics::remove(&store, ONE, None).await.unwrap();
    bring(&store, narrow, "w", Write, Reach::ALL).await.unwrap();
    remove(&store, narrow).await.unwrap();
    assert_eq!(get(&store, ONE, shared).await.unwrap().1, avro("pw"));
}

#[tokio::test]
async fn a_plain_topics_index_has_nothing_that_an_earlier_build_cannot_read() {
    let store = store();
    write(&store, ONE, "wp").await.unwrap();
    let index = Kept::read(&store, ONE).await.unwrap().index;
    assert_eq!(SchemaIndex { versions: Default::default(), ..index }, SchemaIndex::default());
}
