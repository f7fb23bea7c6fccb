//! Several brokers' catalogues on one etcd.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use ledger::Revision;
use metadata::Client;
use metadata::catalogue::{CatalogueStore, Limits, Service, Share, Work, answer, quota, topics};
use metadata::kv::Store;
use records::catalogue::{Admission, Answer, Question, Refusal, Selection, TopicChanges};
use records::quota::Amounts;
use tokio::task::{JoinSet, unconstrained};
use tokio::time::timeout;

use crate::client::patient_client;
use crate::cluster::{Members, eventually, eventually_some};

const NAMESPACE: &str = "harbor/east";

async fn broker(members: &Members, limits: Limits) -> Service {
    Service::new(patient_client(members).await, limits)
}

/// Asks until etcd answers, as a lane does.
async fn ask(store: &Share, question: Question) -> Answer {
    eventually_some("an answer", async || answer(store, question.clone()).await.ok()).await
}

async fn admit(store: Share, topic: String) -> Answer {
    let admission = Admission {
        topic: topic.into(),
        is_new: false,
        may_create: true,
        schema: None,
        requires_schema: false,
        wants_translation: false,
        reach: records::Reach::ALL,
    };
    let _pass = store.enter(Work::Question).await;
    loop {
        if let Ok(answer) = answer(&store, Question::Admit(admission.clone())).await {
            return answer;
        }
    }
}

fn matching(pattern: &str) -> Selection {
    let pattern = Some(format!("{NAMESPACE}/{pattern}").into());
    Selection { namespace: NAMESPACE.into(), persistent: true, non_persistent: false, pattern }
}

async fn listed(store: &Share) -> Vec<String> {
    let Answer::Topics(list) = ask(store, Question::Topics(matching(".*"))).await else { panic!("no list") };
    list.names
}

#[tokio::test]
async fn brokers_that_race_pass_a_quota_by_little_in_few_transactions_and_deleting_refunds_it() {
    const QUOTA: usize = 20_000;
    let members = Members::start(1).await;
    let mut brokers = Vec::new();
    for _ in 0..8 {
        brokers.push(broker(&members, Limits::default()).await);
    }
    let store = brokers[0].share(NAMESPACE);
    quota::update(&store, NAMESPACE, |quota| quota.topics = QUOTA as i64).await.unwrap();
    let first = patient_client(&members).await.transact(Default::default()).await.unwrap().revision;

    // Every tenth name is asked for at two brokers.
    let mut admissions = JoinSet::new();
    for n in 0..QUOTA + 4000 {
        for broker in brokers.iter().cycle().skip(n % 7).take(if n % 10 == 0 { 2 } else { 1 }) {
            let admission = admit(broker.share(NAMESPACE), format!("{NAMESPACE}/t{n}"));
            admissions.spawn(async move { (format!("persistent://{NAMESPACE}/t{n}"), admission.await) });
        }
    }
    let answers = admissions.join_all().await;
    let names = BTreeSet::from_iter(listed(&store).await);
    // Each of the other brokers may have had one transaction on its way when the last room went.
    assert!((QUOTA..=QUOTA + (brokers.len() - 1) * 120).contains(&names.len()), "{} topics", names.len());
    assert_eq!(quota::report(&store, NAMESPACE).await.unwrap().used.topics, names.len() as i64);
    for (name, answer) in answers {
        match answer {
            Answer::Admitted { .. } => assert!(names.contains(&name)),
            Answer::Refused(Refusal::OverLimit(_)) => assert!(!names.contains(&name), "{name} exists"),
            other => panic!("{other:?}"),
        }
    }
    let writes =
        patient_client(&members).await.transact(Default::default()).await.unwrap().revision.0 - first.0;
    println!("{} topics in {writes} writes", names.len());
    assert!(writes < QUOTA as u64 / 10, "{writes} writes");

    let mut removals = JoinSet::new();
    for (name, broker) in names.into_iter().zip(brokers.iter().cycle()) {
        let store = broker.share(NAMESPACE);
        removals.spawn(async move {
            let _pass = store.enter(Work::Question).await;
            while topics::remove(&store, &name["persistent://".len()..], None).await.is_err() {}
        });
    }
    removals.join_all().await;
    assert_eq!(quota::report(&store, NAMESPACE).await.unwrap().used, Amounts::default());
}

#[tokio::test]
async fn in_a_crowded_store_only_a_namespace_with_a_quota_of_its_own_grows() {
    let members = Members::start(1).await;
    let store = broker(&members, Limits { store_bytes: 0, ..Limits::default() }).await.share(NAMESPACE);
    let mut names = (0..).map(|n| format!("{NAMESPACE}/t{n}"));
    let mut is_refused =
        async || matches!(admit(store.clone(), names.next().unwrap()).await, Answer::Refused(_));
    eventually("the store has been measured", &mut is_refused).await;
    quota::update(&store, NAMESPACE, |_| {}).await.unwrap();
    assert!(!is_refused().await);
}

#[tokio::test]
async fn a_namespace_that_holds_all_that_it_may_keeps_no_other_waiting() {
    let members = Members::start(1).await;
    let service =
        broker(&members, Limits { deleted_bytes_per_second: NonZeroU32::MIN, ..Limits::default() }).await;
    let evil = service.share("evil/ns");
    let (release, released) = std::sync::mpsc::channel::<()>();
    let mut held = Vec::new();
    for work in [Work::Listing, Work::Request, Work::Forwarded, Work::Lookup, Work::Question] {
        while let Ok(pass) = timeout(Duration::ZERO, unconstrained(evil.enter(work))).await {
            held.push(pass);
        }
    }
    // The pace grows with the quota, and the default quota gets it six times. This name costs over a minute of that.
    let long = format!("evil/ns/{}", "t".repeat(400));
    topics::create(&evil, &long, 0).await.unwrap();
    topics::remove(&evil, &long, None).await.unwrap();
    let store = service.share(NAMESPACE);
    let others_carry_on = async {
        assert_eq!(
            admit(store.clone(), format!("{NAMESPACE}/t")).await,
            Answer::Admitted { version: None, watchers: 0, is_partition: false, translation: None }
        );
        assert_eq!(listed(&store).await.len(), 1);
    };
    tokio::select! {
        biased;
        _ = evil.compute(move || released.recv()) => unreachable!("its worker is stuck"),
        _ = evil.compute(|| ()) => panic!("it got a second worker"),
        _ = evil.enter(Work::Question) => panic!("it got another question in"),
        _ = evil.begin_listing() => panic!("it got another listing"),
        _ = topics::create(&evil, "evil/ns/t", 0) => panic!("it has not paid for its deletion"),
        () = others_carry_on => drop(release),
    }
}

#[tokio::test]
async fn a_fleet_s_uploads_are_bounded_and_take_nothing_from_another_namespace_s_subject() {
    let members = Members::start(1).await;
    let service = broker(&members, Limits::default()).await;
    let (fleet, other) = (service.share("slow/fleet"), service.share(NAMESPACE));
    let (mut turns, mut uploads) = (Vec::new(), Vec::new());
    for truck in 0..600 {
        turns.push(fleet.enter_as(&format!("truck-{truck}"), Work::Publish).await);
        uploads
            .extend(timeout(Duration::ZERO, unconstrained(fleet.begin_upload(Work::Publish, 2 << 20))).await);
    }
    assert!((20..=24).contains(&uploads.len()), "{} uploads are under way", uploads.len());
    let mut own = Vec::new();
    while let Ok(turn) =
        timeout(Duration::ZERO, unconstrained(other.enter_as("billing", Work::SmallPublish))).await
    {
        let upload =
            timeout(Duration::ZERO, unconstrained(other.begin_upload(Work::SmallPublish, 16 << 10))).await;
        own.push((turn, upload.expect("the fleet has left room")));
    }
    assert_eq!(own.len(), 144);
}

#[tokio::test]
async fn a_long_list_keeps_its_room_until_it_is_taken_and_holds_up_no_other_namespace() {
    let members = Members::start(1).await;
    let service = broker(&members, Limits { work_bytes: 1, ..Limits::default() }).await;
    let store = service.share(NAMESPACE);
    let wide = format!("{NAMESPACE}/{}", "x".repeat(100));
    eventually("the topic exists", async || {
        topics::create(&store, &wide, 600).await.ok();
        listed(&store).await.len() == 600
    })
    .await;
    let untaken = async |question: Question| {
        let ask = async || {
            let (reply, replied) = tokio::sync::oneshot::channel();
            service.ask(question.clone(), move |answer, room| drop(reply.send(answer.map(|_| room))));
            replied.await.unwrap()
        };
        eventually_some("an answer", ask).await
    };
    let has_room = async || timeout(Duration::ZERO, unconstrained(store.enter(Work::Listing))).await.is_ok();

    let _short = untaken(Question::Topics(matching("none"))).await;
    assert!(has_room().await);
    let news = Question::Changes { selection: matching(".*"), after: None };
    for question in [Question::Topics(matching(".*")), news] {
        let long = untaken(question).await;
        assert!(!has_room().await, "lists can pile up before a lane that has no core");
        untaken(Question::Topics(Selection { namespace: "harbor/west".into(), ..matching(".*") })).await;
        drop(long);
        assert!(has_room().await);
    }
}

#[tokio::test]
async fn a_flood_of_questions_waits_at_the_gate_and_not_in_etcd() {
    let members = Members::start(1).await;
    let service = broker(&members, Limits::default()).await;
    let (flooded, mut held) = (service.share(NAMESPACE), Vec::new());
    while let Ok(pass) = timeout(Duration::ZERO, unconstrained(flooded.enter(Work::Question))).await {
        held.push(pass);
    }
    assert_eq!(held.len(), 192);
    let (answered, mut answers) = tokio::sync::mpsc::unbounded_channel();
    let ask = |namespace: &'static str| {
        let answered = answered.clone();
        let question = Question::Partitions { topic: format!("{namespace}/t").into(), may_create: false };
        service.ask(question, move |_, _| answered.send(namespace).unwrap());
    };
    (0..10_000).for_each(|_| ask(NAMESPACE));
    for _ in 0..10 {
        ask("harbor/west");
        assert_eq!(answers.recv().await, Some("harbor/west"));
    }
    drop(held);
    for _ in 0..10_000 {
        assert_eq!(answers.recv().await, Some(NAMESPACE));
    }
}

/// What a client would have, if it were told all the changes.
struct Watcher {
    store: Share,
    after: Option<Revision>,
    names: BTreeSet<String>,
}

impl Watcher {
    async fn until(&mut self, expected: &[&str]) {
        let expected =
            BTreeSet::from_iter(expected.iter().map(|name| format!("persistent://{NAMESPACE}/{name}")));
        let has_caught_up = async || {
            let question = Question::Changes { selection: matching("ship-."), after: self.after };
            let Answer::Changes(TopicChanges { added, removed, revision }) = ask(&self.store, question).await
            else {
                panic!("the watcher was refused")
            };
            self.names.retain(|name| !removed.contains(name));
            self.names.extend(added);
            self.after = Some(revision);
            self.names == expected
        };
        eventually("the watcher has the topics", has_caught_up).await;
    }
}

#[tokio::test]
async fn a_watcher_misses_nothing_when_its_member_dies_or_it_falls_behind() {
    let mut members = Members::start(3).await;
    let writer = Service::new(members.client().await, Limits::default()).share(NAMESPACE);
    let path = |name: &str| format!("{NAMESPACE}/{name}");
    let create = async |name: &str| drop(admit(writer.clone(), path(name)).await);
    let client = Client::connect(&[members.url(0)], None).await.unwrap();
    let service = Service::new(client, Limits { watch_history_bytes: 1000, ..Limits::default() });
    let mut watcher = Watcher { store: service.share(NAMESPACE), after: None, names: BTreeSet::new() };

    // A write that has timed out may have applied, and its repetition is then refused.
    let is_listed = async |count| listed(&writer).await.len() == count;
    eventually("the topic exists", async || {
        topics::create(&writer, &path("ship-a"), 1).await.is_ok() || is_listed(1).await
    })
    .await;
    watcher.until(&["ship-a-partition-0"]).await;
    eventually("it has grown", async || {
        topics::grow(&writer, &path("ship-a"), 2, None).await.is_ok() || is_listed(2).await
    })
    .await;
    watcher.until(&["ship-a-partition-0", "ship-a-partition-1"]).await;

    members.kill([0]).await;
    create("ship-b").await;
    eventually("the deletion", async || topics::remove(&writer, &path("ship-a"), None).await.is_ok()).await;
    members.restart([0]).await;
    watcher.until(&["ship-b"]).await;

    // The feed has forgotten this topic by the time that the watcher asks.
    create("ship-c").await;
    for n in 0..50 {
        create(&format!("truck-{n}")).await;
    }
    watcher.until(&["ship-b", "ship-c"]).await;
}

#[tokio::test]
async fn before_any_storage_node_is_a_member_nothing_is_saved_by_a_quorum() {
    let members = Members::start(1).await;
    let copies = metadata::Copies::follow(&patient_client(&members).await);
    copies.cover(Revision(1)).await;
    assert!(futures_util::FutureExt::now_or_never(copies.cover_by_a_quorum(Revision(1))).is_none());
}
