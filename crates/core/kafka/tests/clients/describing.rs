use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::{CreatePartitionsRequest, MetadataRequest};
use pulsar::Input;
use records::Change;

use super::*;

#[test]
fn a_lane_that_cannot_tell_a_topics_partitions_has_its_client_try_again() {
    let (mut rig, mut caller) = begin();
    rig.port.is_catalogue_slow = true;
    for change in [
        Change::Partitions("public/default/hauls".into(), Some(3)),
        Change::Growing("public/default/hauls".into(), Some(4)),
    ] {
        rig.input(Input::Cluster(lane::Input::Change(change)));
    }
    let told = caller.ask(&mut rig, &kafka::metadata("hauls")).topics.remove(0);
    assert_eq!((told.error_code, told.partitions.len()), (Code::LeaderNotAvailable.code(), 0));
    assert!(rig.port.open.contains(&caller.client));
}

/// The code and the number of partitions that a topic is given while the catalogue is silent.
fn told_without_the_catalogue(topic: &str, does_owner_answer: bool) -> (i16, usize) {
    let (mut rig, mut caller) = begin();
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 0..1))), (0, 0));
    rig.port.is_catalogue_slow = true;
    caller.tell(&mut rig, &kafka::metadata(topic));
    for _ in 0..60 {
        rig.tick(None);
        for (id, request) in Vec::from_iter(rig.server.lane.relays().filter(|_| does_owner_answer)) {
            rig.input(Input::Cluster(lane::Input::Admin(id, request)));
        }
        for (id, outcome) in Vec::from_iter(rig.server.lane.admin_outcomes()) {
            rig.input(Input::Cluster(lane::Input::Relayed(id, outcome)));
        }
    }
    let told = caller.heard::<MetadataRequest>(&mut rig).expect("it is answered").topics.remove(0);
    (told.error_code, told.partitions.len())
}

#[test]
fn without_the_catalogue_only_its_owner_says_that_a_plain_topic_exists() {
    let (plain, in_doubt) = ((0, 1), (Code::LeaderNotAvailable.code(), 0));
    assert_eq!(told_without_the_catalogue(TOPIC, true), plain);
    assert_eq!(told_without_the_catalogue(TOPIC, false), in_doubt);
    let missing = with_and_without(Bug::AnyNameIsAPlainTopic, || told_without_the_catalogue("hauls", true));
    assert_eq!(missing, [in_doubt, plain]);
}

#[test]
fn a_client_that_does_not_ask_for_versions_is_served_in_later_ones() {
    use kafka_protocol::protocol::{Decodable, Request};

    fn ask_in<R: Request>(version: i16, request: &R) -> R::Response {
        let (mut rig, mut caller) = begin();
        assert!(caller.offer(&mut rig, &kafka::frame_in(version, 1, request).unwrap()));
        (0..10).for_each(|_| rig.tick(None));
        // Its size, its correlation ID, and no fields with tags.
        R::Response::decode(&mut caller.next_frame(&mut rig).unwrap().slice(9..), version).unwrap()
    }
    for version in [9, 10] {
        assert_eq!(ask_in(version, &kafka::metadata(TOPIC)).topics[0].partitions.len(), 1);
    }
    for version in [6, 7] {
        assert_eq!(ask_in(version, &kafka::offsets("billing")).error_code, 0);
    }
    for version in [2, 3, 4] {
        let request = kafka_protocol::messages::InitProducerIdRequest::default().with_transactional_id(None);
        assert!(ask_in(version, &request).producer_id.0 >= 0);
    }
}

#[test]
fn a_repeated_growth_is_finished_before_it_is_refused() {
    let (mut rig, mut caller) = begin();
    let topic = CreatePartitionsTopic::default().with_name(kafka::text(TOPIC).into()).with_count(4);
    caller.tell(&mut rig, &CreatePartitionsRequest::default().with_topics(vec![topic]));
    let mut methods = Vec::new();
    while let Some(((client, number), request)) = rig.port.admin_requests.pop() {
        methods.push(request.method);
        rig.input(Input::Cluster(lane::Input::Administered(
            client,
            number,
            200,
            r#"{"partitions":4}"#.into(),
        )));
        rig.flush();
    }
    let code = caller.hear::<CreatePartitionsRequest>(&mut rig).results[0].error_code;
    assert_eq!((methods, code), (vec!["GET", "POST"], Code::InvalidPartitions.code()));
}
