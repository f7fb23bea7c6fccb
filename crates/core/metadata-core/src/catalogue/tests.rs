use std::cell::Cell;

use ledger::{ClusterId, ClusterSettings, Replication};
use records::catalogue::{Admission, Answer, Question, Refusal, SchemaUse, Selection, TopicList};
use records::intents::IntentId;
use records::quota::Amounts;
use records::{Compatibility, LimitKinds, Reach, Schema};
use serde_json::{Value, json};

use super::{
    CatalogueStore, Failure, answer, deletions, growths, listing, namespaces, quota, schemas, settings,
    topics,
};
use crate::kv::{Op, Outcome, Store, Txn};
use crate::{Error, MemoryStore, limits};

const TOPIC: &str = "harbor/east/freight";

fn store() -> MemoryStore {
    MemoryStore::new(ClusterSettings {
        id: ClusterId(1),
        shards: 4,
        replication: Replication::new(3, 3, 2).unwrap(),
    })
}

async fn admits(store: &MemoryStore, topic: &str, may_create: bool) -> bool {
    let admission = Admission {
        topic: topic.into(),
        is_new: false,
        may_create,
        schema: None,
        requires_schema: false,
        wants_translation: false,
        reach: Reach::ALL,
    };
    matches!(
        answer(store, Question::Admit(admission)).await,
        Ok(Answer::Admitted { version: None, watchers: 0, .. })
    )
}

async fn listed(store: &MemoryStore, namespace: &str) -> Vec<String> {
    let all =
        Selection { namespace: namespace.into(), persistent: true, non_persistent: true, pattern: None };
    let names = listing::select(store, &all).await.unwrap().names;
    names.iter().map(|name| name.replace("persistent://", "")).collect()
}

fn record(fields: Value) -> Value {
    json!({"type": "record", "name": "Event", "namespace": "harbor", "fields": fields})
}

fn schema(fields: Value) -> Schema {
    Schema {
        kind: 4,
        definition: record(fields).to_string().into(),
        name: String::new(),
        properties: Vec::new(),
    }
}

#[tokio::test]
async fn a_topic_is_listed_on_first_use_and_implies_its_namespace_and_tenant() {
    let store = store();
    assert!(!admits(&store, TOPIC, false).await);
    assert!(admits(&store, TOPIC, true).await && admits(&store, TOPIC, false).await);
    assert_eq!(listed(&store, "harbor/east").await, [TOPIC]);
    assert!(listed(&store, "harbor/eas").await.is_empty());
    assert!(namespaces::tenants(&store).await.unwrap().iter().eq(["harbor", "public"]));
    assert!(namespaces::remove(&store, "harbor/east", deletions::now(&store).await.unwrap()).await.is_err());
}

#[tokio::test]
async fn a_growth_ends_the_lease_of_a_lane_that_does_not_hear_of_it() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let before = limits::changed(&store).await.unwrap();
    topics::grow(&store, TOPIC, 2, None).await.unwrap();
    assert_eq!(limits::changed(&store).await.unwrap(), before);
    topics::grow(&store, TOPIC, 3, None).await.unwrap();
    assert!(limits::changed(&store).await.unwrap() > before);
}

/// A restored store answers a moment before its roll call begins, and uses the revisions that it has lost again.
#[tokio::test]
async fn a_deletion_just_after_a_restore_does_not_hide_that_a_change_of_the_limits_was_lost() {
    for is_namespace in [false, true] {
        let store = store();
        namespaces::create(&store, "harbor/west").await.unwrap();
        topics::create(&store, TOPIC, 0).await.unwrap();
        topics::update_retention(&store, TOPIC, |it| it.age_seconds = Some(60)).await.unwrap();
        let mut lost = limits::check(&store, &[]).await.unwrap();
        lost.changed.0 += 1;

        store.raise_term();
        let now = deletions::now(&store).await.unwrap();
        let delete = async || match is_namespace {
            true => namespaces::remove(&store, "harbor/west", now).await.map(drop),
            false => topics::remove(&store, TOPIC, None).await,
        };
        let _ = delete().await;
        crate::roll_call::begin(&store, 1, 0, false, Default::default()).await.unwrap();
        limits::check(&store, &[lost]).await.unwrap();
        let noted = store.transact(Txn::of([Op::Get(crate::key::RESTORED.into())])).await.unwrap();
        assert!(!noted.reads[0].is_empty(), "the restore goes unnoticed");
        delete().await.unwrap();
    }
}

/// What the brokers' watch shows of a growth.
async fn growing(store: &MemoryStore) -> Option<u32> {
    store.get(crate::key::growing(TOPIC)).await.unwrap().map(|record| record.value)
}

#[tokio::test]
async fn lanes_hear_of_a_growth_or_lose_their_lease_before_the_count_rises() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let (before, now) = (limits::changed(&store).await.unwrap(), deletions::now(&store).await.unwrap());
    let growth = growths::begin(&store, TOPIC, 3, now, IntentId(rand::random())).await.unwrap().unwrap();
    assert!(limits::changed(&store).await.unwrap() > before);
    assert_eq!(growing(&store).await, Some(3));
    topics::grow(&store, TOPIC, 3, Some(growth.id)).await.unwrap();
    growths::finish(&store, TOPIC, growth.id, 3).await.unwrap();
    assert_eq!(growing(&store).await, None);

    growths::begin(&store, TOPIC, 4, deletions::now(&store).await.unwrap(), IntentId(rand::random()))
        .await
        .unwrap()
        .unwrap();
    topics::remove(&store, TOPIC, None).await.unwrap();
    assert_eq!(growing(&store).await, None);
}

#[tokio::test]
async fn lanes_hear_of_a_partitioned_topics_deletion_or_lose_their_lease_before_its_name_is_free() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let now = deletions::now(&store).await.unwrap();
    let growth = growths::begin(&store, TOPIC, 3, now, IntentId(rand::random())).await.unwrap().unwrap();
    let deletions::Start::Begun(deletion) =
        deletions::begin(&store, TOPIC, now, true, IntentId(rand::random())).await.unwrap()
    else {
        panic!()
    };
    let before = limits::changed(&store).await.unwrap();
    assert!(deletions::announce(&store, TOPIC, deletion.id).await.unwrap());
    let announced = limits::changed(&store).await.unwrap();
    assert!(announced > before);

    growths::finish(&store, TOPIC, growth.id, 3).await.unwrap();
    assert!(deletions::announce(&store, TOPIC, deletion.id).await.unwrap());
    assert_eq!((growing(&store).await, limits::changed(&store).await.unwrap()), (Some(u32::MAX), announced));
    assert!(topics::create(&store, TOPIC, 5).await.is_err());

    topics::remove(&store, TOPIC, Some(deletion.id)).await.unwrap();
    topics::create(&store, TOPIC, 5).await.unwrap();
    assert!(!deletions::announce(&store, TOPIC, deletion.id).await.unwrap());
    assert_eq!(growing(&store).await, None);
}

#[tokio::test]
async fn lanes_hear_of_a_feeds_deletion_as_it_is_decided() {
    let (store, feed, id) = (store(), "public/default/van-*", IntentId(1));
    store.transact(Txn::of([Op::put(crate::key::topic(feed), &1_u32)])).await.unwrap();
    deletions::begin(&store, feed, deletions::now(&store).await.unwrap(), true, id).await.unwrap();
    let told = async || store.get::<u32>(crate::key::growing(feed)).await.unwrap().map(|it| it.value);
    assert_eq!(told().await, None);
    assert!(deletions::decide(&store, feed, id).await.unwrap().unwrap().is_decided);
    assert_eq!(told().await, Some(records::intents::ANY_PARTITIONS));
}

#[tokio::test]
async fn a_name_is_plain_or_partitioned_and_partitions_only_grow() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    assert!(topics::create(&store, TOPIC, 0).await.is_err() && !admits(&store, TOPIC, true).await);
    let third = format!("{TOPIC}-partition-2");
    assert!(!admits(&store, &third, true).await);
    assert!(topics::grow(&store, TOPIC, 1, None).await.is_err());
    topics::grow(&store, TOPIC, 3, None).await.unwrap();
    assert!(admits(&store, &third, false).await);
    assert_eq!(topics::partitions(&store, &third, false).await, Ok(0));
    assert_eq!(listed(&store, "harbor/east").await.len(), 3);
}

#[tokio::test]
async fn a_namespace_decides_what_first_use_creates() {
    let store = store();
    namespaces::create(&store, "harbor/east").await.unwrap();
    let auto_creation = |is_allowed, partitions| {
        move |policies: &mut records::Policies| {
            policies.auto_creation = Some(records::AutoCreation { is_allowed, partitions });
        }
    };
    namespaces::update_policies(&store, "harbor/east", auto_creation(false, 0)).await.unwrap();
    assert!(!admits(&store, TOPIC, true).await);
    assert!(matches!(
        topics::partitions(&store, TOPIC, true).await,
        Err(Failure::Refused(Refusal::NotFound(_)))
    ));
    namespaces::update_policies(&store, "harbor/east", auto_creation(true, 4)).await.unwrap();
    assert_eq!(topics::partitions(&store, TOPIC, true).await, Ok(4));
}

#[tokio::test]
async fn using_a_partitions_name_creates_nothing() {
    let store = store();
    let partition = format!("{TOPIC}-partition-1");
    for has_plain_namesake in [false, true] {
        if has_plain_namesake {
            topics::create(&store, TOPIC, 0).await.unwrap();
        }
        assert!(!admits(&store, &partition, true).await);
        assert!(topics::partitions(&store, &partition, true).await.is_err());
    }
    assert_eq!(listed(&store, "harbor/east").await, [TOPIC]);
}

#[tokio::test]
async fn a_name_that_no_partition_can_have_is_created_by_being_used() {
    let (store, topic) = (store(), format!("{TOPIC}-partition-20270105"));
    assert_eq!(topics::partitions(&store, &topic, true).await, Ok(0));
    assert!(admits(&store, &topic, true).await);
}

#[tokio::test]
async fn a_plain_topic_with_a_partitions_name_is_admitted_although_its_namesake_is_partitioned() {
    for index in [7, 20270105] {
        let (store, topic) = (store(), format!("{TOPIC}-partition-{index}"));
        topics::create(&store, &topic, 0).await.unwrap();
        topics::create(&store, TOPIC, 2).await.unwrap();
        assert!(admits(&store, &topic, false).await, "{topic}");
    }
}

#[tokio::test]
async fn a_name_that_no_partition_can_have_keeps_its_own_schemas_unless_an_earlier_version_made_it() {
    let store = store();
    let [new, uploaded, old] = [1, 2, 3].map(|day| format!("{TOPIC}-partition-2027010{day}"));
    let of = |kind| schema(json!([{"name": "weight", "type": kind}]));
    let write = async |topic, kind| {
        schemas::admit(&store, topic, &of(kind), SchemaUse::Write, Compatibility::Full, Reach::ALL).await
    };
    let first = async |topic| schemas::get(&store, topic, Some(0)).await.map(|(_, schema)| schema);
    topics::create(&store, TOPIC, 0).await.unwrap();
    assert_eq!(write(TOPIC, "int").await, Ok(0));
    assert_eq!(write(&uploaded, "boolean").await, Ok(0));
    assert!(admits(&store, &new, true).await && admits(&store, &uploaded, true).await);
    assert_eq!(write(&new, "string").await, Ok(0));
    store.transact(Txn::of([Op::put(crate::key::topic(&old), &0_u32)])).await.unwrap();
    assert_eq!(first(&old).await, Ok(of("int")));
    topics::remove(&store, TOPIC, None).await.unwrap();
    assert_eq!((first(&new).await, first(&uploaded).await), (Ok(of("string")), Ok(of("boolean"))));
}

#[tokio::test]
async fn a_topics_deletion_leaves_the_schemas_that_a_plain_topic_of_an_earlier_version_shares() {
    for index in [7, 20270105] {
        let (store, old) = (store(), format!("{TOPIC}-partition-{index}"));
        let weight = schema(json!([{"name": "weight", "type": "int"}]));
        topics::create(&store, TOPIC, 0).await.unwrap();
        topics::create(&store, &format!("{TOPIC}-partition-20270104"), 0).await.unwrap();
        // Only one whose number is a date is now created with an index.
        topics::create(&store, &old, 0).await.unwrap();
        store.transact(Txn::of([Op::Delete(crate::key::schema_index(&old))])).await.unwrap();
        schemas::admit(&store, &old, &weight, SchemaUse::Write, Compatibility::Full, Reach::ALL)
            .await
            .unwrap();
        topics::remove(&store, TOPIC, None).await.unwrap();
        assert!(!admits(&store, TOPIC, false).await);
        assert_eq!(schemas::get(&store, &old, Some(0)).await, Ok((0, weight)), "{old}");
        for topic in [&old, TOPIC] {
            topics::remove(&store, topic, None).await.unwrap();
        }
        assert_eq!(schemas::versions(&store, TOPIC).await, Ok(Vec::new()));
    }
}

#[tokio::test]
async fn a_topic_whose_schemas_are_deleted_by_force_does_not_take_its_namesakes() {
    let (store, dated) = (store(), format!("{TOPIC}-partition-20270105"));
    for (topic, kind) in [(TOPIC, "int"), (&dated, "string")] {
        topics::create(&store, topic, 0).await.unwrap();
        let schema = schema(json!([{"name": "weight", "type": kind}]));
        schemas::admit(&store, topic, &schema, SchemaUse::Write, Compatibility::Full, Reach::ALL)
            .await
            .unwrap();
    }
    schemas::remove(&store, &dated).await.unwrap();
    assert_eq!(schemas::versions(&store, &dated).await, Ok(Vec::new()));
}

#[tokio::test]
async fn an_attach_makes_no_plain_topic_where_the_namespace_asks_for_partitions() {
    let store = store();
    namespaces::create(&store, "harbor/east").await.unwrap();
    let rule = Some(records::AutoCreation { is_allowed: true, partitions: 4 });
    namespaces::update_policies(&store, "harbor/east", |policies| policies.auto_creation = rule)
        .await
        .unwrap();
    assert!(!admits(&store, TOPIC, true).await);
    assert_eq!(topics::partitions(&store, TOPIC, false).await, Ok(4));
}

async fn begin_deletion(store: &MemoryStore) -> records::intents::Deletion {
    let start =
        deletions::begin(store, TOPIC, deletions::now(store).await.unwrap(), true, IntentId(rand::random()))
            .await;
    let Ok(deletions::Start::Begun(deletion)) = start else { panic!("{start:?}") };
    deletion
}

#[tokio::test]
async fn a_deletion_keeps_the_name_until_it_ends_and_never_takes_a_successor() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let (asked, partition) = (deletions::now(&store).await.unwrap(), format!("{TOPIC}-partition-0"));
    let id = begin_deletion(&store).await.id;
    assert!(!admits(&store, &partition, true).await && topics::grow(&store, TOPIC, 3, None).await.is_err());
    deletions::call_off(&store, TOPIC, id).await.unwrap();
    assert!(admits(&store, &partition, true).await);

    let id = begin_deletion(&store).await.id;
    deletions::update(&store, TOPIC, id, |it| it.is_decided = true).await.unwrap();
    deletions::call_off(&store, TOPIC, id).await.unwrap();
    topics::remove(&store, TOPIC, Some(id)).await.unwrap();
    assert_eq!(
        deletions::begin(&store, TOPIC, asked, true, IntentId(rand::random())).await,
        Ok(deletions::Start::Gone)
    );

    topics::create(&store, TOPIC, 0).await.unwrap();
    topics::remove(&store, TOPIC, Some(id)).await.unwrap();
    assert_eq!(
        deletions::begin(&store, TOPIC, asked, true, IntentId(rand::random())).await,
        Ok(deletions::Start::Newer)
    );
    assert_eq!(listed(&store, "harbor/east").await, [TOPIC]);
}

#[tokio::test]
async fn a_deletion_covers_the_partitions_of_an_unfinished_growth_and_ends_it() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let growth =
        growths::begin(&store, TOPIC, 8, deletions::now(&store).await.unwrap(), IntentId(rand::random()))
            .await
            .unwrap()
            .unwrap();
    let deletion = begin_deletion(&store).await;
    assert_eq!(deletion.partitions, 8);
    topics::remove(&store, TOPIC, Some(deletion.id)).await.unwrap();
    topics::create(&store, TOPIC, 2).await.unwrap();
    topics::grow(&store, TOPIC, 8, Some(growth.id)).await.unwrap();
    assert_eq!(topics::partitions(&store, TOPIC, false).await, Ok(2));
}

#[tokio::test]
async fn a_late_deletion_spares_the_next_namespace_of_that_name() {
    let store = store();
    let asked = deletions::now(&store).await.unwrap();
    namespaces::create(&store, "harbor/east").await.unwrap();
    assert!(namespaces::remove(&store, "harbor/east", asked).await.is_err());
    assert!(namespaces::policies(&store, "harbor/east").await.is_ok());
}

#[tokio::test]
async fn a_change_that_only_a_schemas_properties_show_is_checked() {
    let pair = |encoding: &str| Schema {
        kind: 15,
        definition: vec![0; 8].into(),
        name: String::new(),
        properties: vec![("kv.encoding.type".into(), encoding.into())],
    };
    let silent = Schema { kind: 3, ..schema(json!([{"name": "weight", "type": "int"}])) };
    let numbered = |number: i32, kind: &str| {
        let fields = json!([{"number": number, "name": "weight", "type": kind, "label": "LABEL_OPTIONAL"}]);
        Schema { properties: vec![("__PARSING_INFO__".into(), fields.to_string())], ..silent.clone() }
    };
    for (first, changed) in [
        (pair("INLINE"), pair("SEPARATED")),
        (pair("SEPARATED"), pair("INLINE")),
        (numbered(1, "INT32"), numbered(2, "INT32")),
        (numbered(1, "INT32"), numbered(1, "SINT32")),
    ] {
        let store = store();
        let admit = async |schema, usage, rule| {
            schemas::admit(&store, TOPIC, schema, usage, rule, Reach::ALL).await.ok()
        };
        let mut annotated = first.clone();
        annotated.properties.push(("team".into(), "billing".into()));
        assert_eq!(admit(&first, SchemaUse::Write, Compatibility::Full).await, Some(0));
        assert_eq!(admit(&changed, SchemaUse::Write, Compatibility::Full).await, None);
        assert_eq!(admit(&changed, SchemaUse::Read, Compatibility::Full).await, None);
        if first.kind == silent.kind {
            assert_eq!(admit(&silent, SchemaUse::Write, Compatibility::AlwaysIncompatible).await, Some(0));
        }
        assert_eq!(admit(&changed, SchemaUse::Write, Compatibility::AlwaysCompatible).await, Some(1));
        assert_eq!(admit(&annotated, SchemaUse::Write, Compatibility::AlwaysIncompatible).await, Some(0));
    }
}

#[tokio::test]
async fn schemas_get_versions_and_an_incompatible_one_is_refused() {
    let store = store();
    let id = json!({"name": "id", "type": "int"});
    let first = schema(json!([id]));
    let optional = schema(json!([id, {"name": "port", "type": ["null", "string"], "default": null}]));
    let required = schema(json!([id, {"name": "weight", "type": "long"}]));
    let admit =
        async |schema, usage, rule| schemas::admit(&store, TOPIC, schema, usage, rule, Reach::ALL).await.ok();

    assert_eq!(admit(&first, SchemaUse::Read, Compatibility::Full).await, Some(0));
    assert_eq!(admit(&optional, SchemaUse::Read, Compatibility::Full).await, Some(0));
    assert_eq!(admit(&optional, SchemaUse::Write, Compatibility::Full).await, Some(1));
    assert_eq!(admit(&first, SchemaUse::Write, Compatibility::Full).await, Some(0));
    assert_eq!(admit(&required, SchemaUse::Write, Compatibility::Full).await, None);
    assert_eq!(admit(&required, SchemaUse::Write, Compatibility::Forward).await, Some(2));
    let (text, invalid) =
        (Schema { kind: 1, ..first.clone() }, Schema { definition: "{".into(), ..first.clone() });
    assert_eq!(admit(&text, SchemaUse::Write, Compatibility::Full).await, None);
    assert_eq!(admit(&invalid, SchemaUse::Write, Compatibility::AlwaysCompatible).await, None);

    assert_eq!(
        schemas::get(&store, &format!("{TOPIC}-partition-7"), Some(1)).await,
        Ok((1, optional.clone()))
    );
    assert_eq!(schemas::get(&store, TOPIC, None).await, Ok((2, required.clone())));
    topics::remove(&store, TOPIC, None).await.unwrap();
    assert!(schemas::get(&store, TOPIC, None).await.is_err());
}

fn is_over_limit<T>(outcome: Result<T, Failure>, limit: &str) -> bool {
    matches!(outcome, Err(Failure::Refused(Refusal::OverLimit(reason))) if reason.contains(limit))
}

/// Counts the bytes that it returns.
struct Metered(MemoryStore, Cell<usize>);

impl Store for Metered {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let outcome = self.0.transact(txn).await?;
        let bytes: usize = outcome.reads.iter().flatten().map(|item| item.key.len() + item.value.len()).sum();
        self.1.set(self.1.get() + bytes);
        Ok(outcome)
    }
}

impl CatalogueStore for Metered {}

#[tokio::test]
async fn a_read_fetches_one_version_and_a_known_schema_none() {
    let store = Metered(store(), Cell::new(0));
    let text = |n: u8| Schema { kind: 1, definition: vec![n; 250_000].into(), ..schema(json!([])) };
    let admit = async |n| {
        schemas::admit(&store, TOPIC, &text(n), SchemaUse::Write, Compatibility::Full, Reach::ALL).await
    };
    for n in 0..33 {
        assert_eq!(admit(n).await, Ok(n.into()));
    }
    assert!(admit(33).await.unwrap_err().to_string().contains("bytes in all"));
    store.1.set(0);
    assert_eq!(admit(3).await, Ok(3));
    assert!(store.1.take() < 2000);
    assert_eq!(schemas::get(&store, TOPIC, None).await, Ok((32, text(32))));
    assert!(store.1.take() < 252_000);
}

#[tokio::test]
async fn a_schema_is_the_same_whatever_the_layout_of_its_json() {
    let store = store();
    for definition in [r#"{"type":"array","items":"int"}"#, r#"{ "items": "int", "type": "array" }"#] {
        let schema = Schema { definition: definition.into(), ..schema(json!([])) };
        assert_eq!(
            schemas::admit(&store, TOPIC, &schema, SchemaUse::Write, Compatibility::Full, Reach::ALL).await,
            Ok(0)
        );
    }
}

#[tokio::test]
async fn each_quota_refuses_by_name_and_deleting_refunds_all_of_it() {
    let store = store();
    let set = async |limits| quota::update(&store, "harbor/east", |quota| *quota = limits).await.unwrap();
    let default = Amounts::DEFAULT_QUOTA;
    let upload = async |topic| {
        schemas::admit(&store, topic, &schema(json!([])), SchemaUse::Write, Compatibility::Full, Reach::ALL)
            .await
    };

    set(Amounts { topics: 4, ..default }).await;
    topics::create(&store, TOPIC, 3).await.unwrap();
    assert!(is_over_limit(topics::grow(&store, TOPIC, 5, None).await, "4 topics"));
    assert!(is_over_limit(topics::check_growth(&store, TOPIC, 5).await, "4 topics"));
    assert!(admits(&store, "harbor/east/ non-persistent:x", true).await);
    assert!(!admits(&store, "harbor/east/y", true).await && admits(&store, "harbor/west/y", true).await);
    set(Amounts { name_bytes: 100, ..default }).await;
    assert!(is_over_limit(topics::create(&store, "harbor/east/long-name", 0).await, "nameBytes"));
    set(Amounts { schema_bytes: 100, ..default }).await;
    assert!(is_over_limit(upload(TOPIC).await, "schemaBytes"));
    set(Amounts { policy_bytes: 200, ..default }).await;
    assert!(is_over_limit(topics::update_retention(&store, TOPIC, |_| {}).await, "policyBytes"));

    set(default).await;
    namespaces::update_policies(&store, "harbor/east", |_| {}).await.unwrap();
    topics::update_retention(&store, TOPIC, |_| {}).await.unwrap();
    upload(TOPIC).await.unwrap();
    schemas::delete(&store, TOPIC).await.unwrap();
    upload(TOPIC).await.unwrap();
    upload("harbor/east/never-created").await.unwrap();
    // A quota that is already passed stops no deletion, and outlives the namespace.
    set(Amounts::default()).await;
    assert!(admits(&store, "harbor/east/ non-persistent:x", true).await);
    topics::remove(&store, TOPIC, None).await.unwrap();
    topics::remove(&store, "harbor/east/ non-persistent:x", None).await.unwrap();
    namespaces::remove(&store, "harbor/east", deletions::now(&store).await.unwrap()).await.unwrap();
    let left = store.list("/ledgerline/".into()).await.unwrap().into_iter().map(|item| item.key);
    assert!(left.filter(|key| key.contains("east")).eq(["/ledgerline/quota/harbor/east"]));
}

/// Lets other brokers write just before its first write, and so after the reads on which that was decided.
struct Overtaken<'a, F>(&'a MemoryStore, Cell<Option<F>>);

impl<F: AsyncFnOnce()> Store for Overtaken<'_, F> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        if txn.writes()
            && let Some(others) = self.1.take()
        {
            others().await;
        }
        self.0.transact(txn).await
    }
}

impl<F: AsyncFnOnce()> CatalogueStore for Overtaken<'_, F> {}

#[tokio::test]
async fn a_creation_is_judged_again_if_another_has_changed_its_stripe_meanwhile() {
    let store = store();
    quota::update(&store, "harbor/east", |quota| quota.topics = 1000).await.unwrap();
    let take_all = async || topics::create(&store, "harbor/east/wide", 1000).await.unwrap();
    assert!(is_over_limit(
        topics::create(&Overtaken(&store, Cell::new(Some(take_all))), TOPIC, 0).await,
        "topics"
    ));
}

#[tokio::test]
async fn a_list_that_no_frame_can_hold_is_refused_and_a_pattern_narrows_it() {
    let store = store();
    topics::create(&store, &format!("harbor/east/{}", "x".repeat(900)), 10_000).await.unwrap();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let select = async |pattern: &str| {
        let pattern = Some(pattern.into());
        let selection =
            Selection { namespace: "harbor/east".into(), persistent: true, non_persistent: false, pattern };
        listing::select(&store, &selection).await
    };
    assert!(is_over_limit(select("harbor/east/.*").await, "narrower pattern"));
    let names = [0, 1].map(|index| format!("persistent://{TOPIC}-partition-{index}")).into();
    assert_eq!(select("persistent://harbor/east/.*ght").await, Ok(TopicList { names, is_filtered: true }));
}

#[tokio::test]
async fn to_turn_deduplication_off_is_a_change_of_the_limits() {
    let store = store();
    let turn = async |is_on| {
        let edit = |settings: &mut records::Settings| {
            settings.policies.deduplication = is_on;
            Ok::<_, Failure>(())
        };
        let before = limits::changed(&store).await.unwrap();
        let after =
            settings::change(&store, "public/default", settings::Expect::Existing, edit).await.unwrap();
        (limits::changed(&store).await.unwrap() > before, after.is_deduplication_ended_by(edit))
    };
    for off in [Some(false), None] {
        assert_eq!(turn(Some(true)).await, (true, false));
        assert_eq!(turn(off).await, (true, true));
        // The first request may have failed before the brokers had heard, so its repeat waits too.
        assert_eq!(turn(off).await, (false, true));
    }
}

#[tokio::test]
async fn restored_deduplication_is_confirmed_only_by_turning_it_on_or_by_confirming_all() {
    const NAMESPACE: &str = "public/default";
    // An earlier build turns it on without writing the namespace's retention.
    let store = store();
    let on = records::Policies { deduplication: Some(true), ..Default::default() };
    store.transact(Txn::of([Op::put(crate::key::namespace(NAMESPACE), &on)])).await.unwrap();
    let change = async |edit: fn(&mut records::Settings)| {
        let edit = |settings: &mut _| {
            edit(settings);
            Ok::<_, Failure>(())
        };
        settings::change(&store, NAMESPACE, settings::Expect::Existing, edit).await.unwrap();
    };
    let waiting = async || limits::unconfirmed(&store).await.unwrap().remove(NAMESPACE);
    assert_eq!(waiting().await, None);
    for confirms_all in [true, false] {
        store.transact(Txn::of(crate::starts::restored(None))).await.unwrap();
        if !confirms_all {
            change(|it| it.policies.encryption_required = true).await;
            change(|it| it.retention.ttl_seconds = Some(60)).await;
        }
        let (record, kinds) = waiting().await.unwrap();
        assert_eq!(kinds, LimitKinds { deduplication: true, ..LimitKinds::NONE });
        if confirms_all {
            assert!(limits::confirm(&store, NAMESPACE, &record).await.unwrap());
        } else {
            change(|it| it.policies.deduplication = Some(true)).await;
        }
        assert_eq!(waiting().await, None);
    }
}

fn kafka_setting(name: &str, value: &str) -> records::kafka_settings::Changes {
    records::kafka_settings::Changes([(name.into(), Some(value.into()))].into())
}

#[tokio::test]
async fn a_topic_is_created_with_its_retention_in_one_write_and_deleting_it_refunds_both() {
    let (store, mut properties) = (store(), records::Notes::new());
    let own = kafka_setting("cleanup.policy", "compact").create(&mut properties);
    topics::create_with(&store, TOPIC, 2, &properties, own).await.unwrap();
    let listed = store.get::<u32>(crate::key::topic(TOPIC)).await.unwrap().unwrap();
    let kept = store.get::<records::Retention>(crate::key::retention(TOPIC)).await.unwrap().unwrap();
    assert_eq!((kept.revision, kept.value), (listed.revision, own));
    topics::remove(&store, TOPIC, None).await.unwrap();
    assert_eq!(quota::report(&store, "harbor/east").await.unwrap().used, Amounts::default());
}

#[tokio::test]
async fn of_two_changes_of_kafkas_settings_at_once_neither_undoes_the_other() {
    let store = store();
    topics::create(&store, TOPIC, 2).await.unwrap();
    let compact = kafka_setting("cleanup.policy", "compact");
    let first = async || topics::update_kafka_settings(&store, TOPIC, &compact).await.unwrap();
    let overtaken = Overtaken(&store, Cell::new(Some(first)));
    topics::update_kafka_settings(&overtaken, TOPIC, &kafka_setting("retention.ms", "1")).await.unwrap();
    let kept = crate::cluster::retention(&store, TOPIC).await.unwrap().unwrap().in_force();
    assert_eq!((kept.age_seconds, topics::properties(&store, TOPIC).await.unwrap().len()), (None, 2));
}
