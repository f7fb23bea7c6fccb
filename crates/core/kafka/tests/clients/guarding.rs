//! What a client cannot do to its lane, or learn from it.

use std::sync::Arc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::{
    DescribeConfigsRequest, ListOffsetsRequest, MetadataRequest, OffsetFetchRequest, SaslAuthenticateRequest,
    SaslHandshakeRequest,
};
use ledger::WallTime;
use pulsar::Input;
use rig::kafka::text;
use security::{Grant, KeyPair, TokenKeys};

use super::*;

/// A lane that takes only tokens, and the key that signs them.
fn secured(tuning: Tuning) -> (Rig, KeyPair) {
    let (mut rig, pair, mut keys) = (Rig::new(tuning), KeyPair::for_tokens().unwrap(), TokenKeys::default());
    keys.trust("1", &pair.public).unwrap();
    let keys = Arc::new(keys);
    rig.server.third = ::kafka::Kafka::new(&rig.config, Some(Box::new(move || keys.clone())));
    rig.tick(None);
    (rig, pair)
}

/// The message of PLAIN for the default namespace.
fn plain(pair: &KeyPair, subject: &str, grant: &str) -> Vec<u8> {
    let rights = [grant.parse::<Grant>().unwrap()].into_iter().collect();
    let token = security::issue(subject, rights, WallTime(1 << 50), "1", &pair.private).unwrap();
    format!("\0public/default\0{token}").into()
}

fn log_in(rig: &mut Rig, message: Vec<u8>) -> Result<Caller, i16> {
    let mut caller = Caller::new(rig);
    caller.ask(rig, &SaslHandshakeRequest::default().with_mechanism(text("PLAIN")));
    let code =
        caller.ask(rig, &SaslAuthenticateRequest::default().with_auth_bytes(message.into())).error_code;
    if code == 0 { Ok(caller) } else { Err(code) }
}

/// A batch of one record, with these bytes in its place.
fn batch_of(codec: u8, records: &[u8]) -> Bytes {
    let mut batch = [&kafka::batch(-1, 0, [Bytes::new()])[..61], records].concat();
    batch[22] = codec;
    let (length, checksum) = (batch.len() as u32 - 12, crc_fast::crc32_iscsi(&batch[21..]));
    batch[8..12].copy_from_slice(&length.to_be_bytes());
    batch[17..21].copy_from_slice(&checksum.to_be_bytes());
    batch.into()
}

fn offsets_of(topic: &str, partitions: impl IntoIterator<Item = i32>) -> OffsetFetchRequest {
    let topic = OffsetFetchRequestTopic::default().with_name(text(topic).into());
    kafka::offsets("billing")
        .with_topics(Some(vec![topic.with_partition_indexes(Vec::from_iter(partitions))]))
}

fn settings_of(topics: impl IntoIterator<Item = String>) -> DescribeConfigsRequest {
    let resource = |name: String| {
        DescribeConfigsResource::default().with_resource_type(2).with_resource_name(text(&name))
    };
    DescribeConfigsRequest::default().with_resources(topics.into_iter().map(resource).collect())
}

/// Answers all that is asked of the admin API with this text. Returns how many requests came, and the most at a time.
fn administer(rig: &mut Rig, text: &str) -> (usize, usize) {
    let (mut count, mut most) = (0, 0);
    while let asked @ [_, ..] = &std::mem::take(&mut rig.port.admin_requests)[..] {
        (count, most) = (count + asked.len(), most.max(asked.len()));
        for &((client, number), _) in asked {
            rig.input(Input::Cluster(lane::Input::Administered(client, number, 200, text.into())));
        }
        rig.flush();
    }
    (count, most)
}

#[test]
fn a_client_is_not_told_the_clusters_id() {
    let (mut rig, mut caller) = begin();
    let told = caller.ask(&mut rig, &kafka::metadata(TOPIC)).cluster_id.unwrap();
    assert!(!told.contains(&rig.config.settings.id.to_string()));
    assert_eq!(take_over(&mut rig).ask(&mut rig, &kafka::metadata(TOPIC)).cluster_id, Some(told));
}

#[test]
fn a_login_needs_a_right_in_its_namespace() {
    let (mut rig, pair) = secured(Tuning::default());
    let code = |grant| log_in(&mut rig, plain(&pair, "guest", grant)).err();
    let refused = Some(Code::SaslAuthenticationFailed.code());
    assert_eq!(["public/default/own=produce", "*=admin", "guest/own=admin"].map(code), [None, None, refused]);
}

#[test]
fn a_stranger_gets_only_a_few_answers() {
    let (mut rig, _) = secured(Tuning::default());
    let mut caller = Caller::new(&mut rig);
    let versions = kafka::frame(0, &kafka_protocol::messages::ApiVersionsRequest::default());
    caller.stream_bytes(&mut rig, &versions.repeat(100), 1 << 10);
    assert_eq!(std::iter::from_fn(|| caller.next_frame(&mut rig)).count(), 8);
}

#[test]
fn a_bare_token_may_follow_the_first_version_of_the_handshake() {
    let (mut rig, pair) = secured(Tuning::default());
    for (message, is_good) in
        [(plain(&pair, "truck", "public/default=produce"), true), (b"a\0a\0b".into(), false)]
    {
        let mut caller = Caller::new(&mut rig);
        let handshake = SaslHandshakeRequest::default().with_mechanism(text("PLAIN"));
        for frame in [
            kafka::frame_in(0, 0, &handshake).unwrap(),
            [&(message.len() as u32).to_be_bytes(), &*message].concat(),
        ] {
            assert!(caller.offer(&mut rig, &frame));
            rig.flush();
        }
        assert_eq!(caller.next_frame(&mut rig).unwrap()[8..10], [0, 0]);
        assert_eq!(rig.port.open.contains(&caller.client), is_good);
        if is_good {
            assert_eq!(caller.next_frame(&mut rig).unwrap()[..], [0; 4]);
            assert_eq!(caller.ask(&mut rig, &kafka::metadata(TOPIC)).topics[0].error_code, 0);
        }
    }
}

#[test]
fn no_batch_is_opened_for_a_client_that_may_not_produce() {
    let (mut rig, pair) = secured(Tuning::default());
    let mut reader = log_in(&mut rig, plain(&pair, "billing", "public/default=consume")).unwrap();
    let answer = reader.ask(&mut rig, &kafka::produce(TOPIC, batch_of(4, b"no frame")));
    assert_eq!(receipt(answer).0, Code::TopicAuthorizationFailed.code());
}

#[test]
fn a_batch_that_finds_its_requests_time_used_up_is_sent_again() {
    let (mut rig, mut caller) = begin();
    let record = kafka::batch(-1, 0, [Bytes::from(vec![0; 12 << 20])]).split_off(61);
    let batch = batch_of(2, &snap::raw::Encoder::new().compress_vec(&record).unwrap());
    let mut request = kafka::produce(TOPIC, batch);
    request.topic_data[0].partition_data = vec![request.topic_data[0].partition_data[0].clone(); 4];
    let answers = caller.ask(&mut rig, &request).responses.remove(0).partition_responses;
    let later = Code::NotEnoughReplicas;
    assert_eq!(Vec::from_iter(answers.iter().map(|it| it.error_code)), [0, 0, later.code(), later.code()]);
    assert!(later.is_retriable());
}

#[test]
fn a_request_that_would_cost_too_much_closes_its_connection() {
    let is_answered = |request: OffsetFetchRequest| {
        let (mut rig, mut caller) = begin();
        caller.tell(&mut rig, &request);
        (0..8).for_each(|_| rig.tick(None));
        caller.next_frame(&mut rig).is_some_and(|_| rig.port.open.contains(&caller.client))
    };
    let long = "x".repeat(32_000);
    assert!(is_answered(offsets_of(TOPIC, 0..50_000)) && is_answered(offsets_of(&long, 0..3)));
    assert!(!is_answered(offsets_of(TOPIC, 0..200_000)) && !is_answered(offsets_of(&long, 0..1000)));
}

#[test]
fn what_is_named_again_is_answered_once() {
    let (mut rig, mut caller) = begin();
    let mut request = kafka::list_offsets(TOPIC, -1);
    request.topics = vec![request.topics[0].clone(); 1000];
    let answers = caller.ask(&mut rig, &request).topics.into_iter().flat_map(|topic| topic.partitions);
    assert_eq!(Vec::from_iter(answers.map(|it| it.error_code)), [0]);
    assert_eq!(caller.ask(&mut rig, &offsets_of(TOPIC, [0; 1000])).topics[0].partitions.len(), 1);

    caller.tell(&mut rig, &settings_of(vec![TOPIC.to_owned(); 1000]));
    assert!(administer(&mut rig, "{}").0 < 10);
    assert_eq!(caller.hear::<DescribeConfigsRequest>(&mut rig).results.len(), 1);

    let deletion = kafka_protocol::messages::DeleteGroupsRequest::default();
    let deletion = deletion.with_groups_names(vec![text("billing").into(); 1000]);
    assert_eq!(caller.ask(&mut rig, &deletion).results.len(), 1);

    request.topics[1].partitions[0].timestamp = -2;
    caller.tell::<ListOffsetsRequest>(&mut rig, &request);
    assert!(!rig.port.open.contains(&caller.client), "its client could not tell the answers apart");
}

#[test]
fn topics_are_described_several_at_a_time_and_in_their_order() {
    let (mut rig, mut caller) = begin();
    let names = Vec::from_iter((0..100).map(|number| format!("van-{number}")));
    caller.tell(&mut rig, &settings_of(names.clone()));
    assert_eq!(administer(&mut rig, "{}").1, 8);
    let results = caller.hear::<DescribeConfigsRequest>(&mut rig).results;
    assert_eq!(Vec::from_iter(results.iter().map(|it| it.resource_name.to_string())), names);
}

#[test]
fn a_call_gathers_only_so_much() {
    let (mut rig, mut caller) = begin();
    caller.tell(&mut rig, &settings_of((0..1000).map(|number| format!("van-{number}"))));
    let settings =
        serde_json::Value::from_iter((0..4000).map(|number| (format!("kafka.segment.{number}"), "")));
    assert!(administer(&mut rig, &settings.to_string()).0 < 200);
    assert!(!rig.port.open.contains(&caller.client));
}

#[test]
fn a_setting_that_no_answer_can_hold_does_not_end_the_lane() {
    let (mut rig, mut caller) = begin();
    caller.tell(&mut rig, &settings_of([TOPIC.into()]));
    administer(&mut rig, &format!(r#"{{"kafka.note": "{}"}}"#, "x".repeat(33_000)));
    assert_eq!(Caller::new(&mut rig).ask(&mut rig, &kafka::metadata(TOPIC)).topics[0].error_code, 0);
}

#[test]
fn a_subject_that_leaves_its_answers_unread_loses_its_connections_and_spends_nobody_elses_memory() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 8 << 20;
    let (mut rig, pair) = secured(tuning);
    let (guest, truck) =
        (plain(&pair, "guest", "public/default/own=produce"), plain(&pair, "truck", "*=produce"));
    for _ in 0..24 {
        let mut caller = log_in(&mut rig, guest.clone()).unwrap();
        rig.port.congested.insert(caller.client);
        caller.tell(&mut rig, &offsets_of(TOPIC, 0..50_000));
        rig.tick(None);
    }
    assert!(rig.server.lane.stats().budgets.elastic_bytes < 10 << 20);
    assert!(rig.server.lane.delivery_account("public/default").room() > 1 << 20);
    let mut truck = log_in(&mut rig, truck).unwrap();
    assert_eq!(truck.ask(&mut rig, &kafka::metadata(TOPIC)).topics[0].error_code, 0);
}

#[test]
fn a_holders_busy_producers_do_not_cost_it_a_wide_consumer() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 8 << 20;
    let mut rig = Rig::new(tuning);
    rig.tick(None);
    let mut consumer = Caller::new(&mut rig);
    consumer.ask(&mut rig, &kafka::metadata(TOPIC));
    for _ in 0..5 {
        Caller::new(&mut rig)
            .tell(&mut rig, &kafka::produce(TOPIC, kafka::batch(-1, 0, [vec![0; 1 << 20].into()])));
    }
    let mut fetch = kafka::fetch(TOPIC, 0, 1 << 20);
    fetch.forgotten_topics_data = vec![Default::default(); 8000];
    consumer.tell(&mut rig, &fetch);
    assert!(rig.port.open.contains(&consumer.client));
}

#[test]
fn large_requests_of_one_holder_are_begun_in_different_turns() {
    let (mut rig, mut caller) = begin();
    let topics = kafka::metadata(&"x".repeat(30_000)).topics.unwrap();
    let request = MetadataRequest::default().with_topics(Some(vec![topics[0].clone(); 10]));
    (0..2).for_each(|_| caller.tell(&mut rig, &request));
    assert!(caller.heard::<MetadataRequest>(&mut rig).is_some() && caller.next_frame(&mut rig).is_none());
    caller.hear::<MetadataRequest>(&mut rig);
}

#[test]
fn a_produce_that_is_larger_than_the_buffers_is_read_a_batch_at_a_time() {
    let (mut rig, mut caller) = begin();
    let noise = |size: u64| {
        (0..size / 8).flat_map(|it| siphasher::sip::SipHasher13::new().hash(&it.to_le_bytes()).to_le_bytes())
    };
    let partition =
        |size| kafka::produce(TOPIC, kafka::batch(-1, 0, [noise(size).collect()])).topic_data.remove(0);
    let (small, large) = (partition(1 << 20), partition(6 << 20));
    let mut request = kafka::produce(TOPIC, Bytes::new());
    request.topic_data = vec![
        small.clone(),
        large.clone(),
        small.clone().with_name(text("no/name").into()),
        small.clone(),
        large,
    ];
    request.topic_data[3].partition_data = vec![small.partition_data[0].clone(); 40];

    assert!(caller.stream(&mut rig, &request, 99_999) < 2 << 20);
    let topics = caller.hear::<ProduceRequest>(&mut rig).responses;
    let told = topics
        .iter()
        .flat_map(|topic| topic.partition_responses.iter().map(|it| (it.error_code, it.base_offset)));
    let (too_large, invalid) = ((Code::MessageTooLarge.code(), -1), (Code::InvalidTopicException.code(), -1));
    let expected =
        [(0, 0), too_large, invalid].into_iter().chain((1..=40).map(|offset| (0, offset))).chain([too_large]);
    assert_eq!(Vec::from_iter(told), Vec::from_iter(expected));
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 0..1))), (0, 41));
}

#[test]
fn a_large_produce_whose_size_is_wrong_closes_its_connection() {
    let request = kafka::frame(1, &kafka::produce(TOPIC, vec![0; 6 << 20].into()));
    for claimed in [request.len() - 5, request.len() - 3] {
        let (mut rig, caller) = begin();
        caller.stream_bytes(
            &mut rig,
            &[&(claimed as u32).to_be_bytes(), &request[4..], &[0]].concat(),
            1 << 18,
        );
        assert!(!rig.port.open.contains(&caller.client));
    }
}
