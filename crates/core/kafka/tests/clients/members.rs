//! What a successor knows of a group's members, and what they may cost.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::{
    ApiVersionsRequest, DescribeGroupsRequest, HeartbeatRequest, JoinGroupRequest, LeaveGroupRequest,
    ListGroupsRequest, OffsetFetchRequest,
};

use super::*;

const GROUP: &str = "billing";

/// The join of a member with this ID, which is static.
fn join_of(instance: &str, id: &str) -> JoinGroupRequest {
    kafka::join(GROUP, id).with_group_instance_id(Some(kafka::text(instance)))
}

/// A stable group of the instances `first`, which leads, and `second`. Returns their IDs and the generation.
fn pair() -> (Rig, [String; 2], i32) {
    let (mut rig, mut first) = begin();
    let mut second = Caller::new(&mut rig);
    let leader = first.ask(&mut rig, &join_of("first", "")).member_id.to_string();
    second.tell(&mut rig, &join_of("second", ""));
    let generation = first.ask(&mut rig, &join_of("first", &leader)).generation_id;
    let follower = second.hear::<JoinGroupRequest>(&mut rig).member_id.to_string();
    assert_eq!(first.ask(&mut rig, &kafka::sync(GROUP, (&leader, generation))).error_code, 0);
    (rig, [leader, follower], generation)
}

fn beat(rig: &mut Rig, instance: &str, id: &str, generation: i32) -> i16 {
    let request = HeartbeatRequest::default()
        .with_group_id(kafka::text(GROUP).into())
        .with_member_id(kafka::text(id))
        .with_group_instance_id(Some(kafka::text(instance)));
    Caller::new(rig).ask(rig, &request.with_generation_id(generation)).error_code
}

#[test]
fn a_static_member_is_told_no_id_for_which_a_successor_would_fence_it() {
    for is_rebalanced in [false, true] {
        let (mut rig, [leader, _], _) = pair();
        let (mut first, mut second) = (Caller::new(&mut rig), Caller::new(&mut rig));
        if is_rebalanced {
            first.tell(&mut rig, &join_of("first", &leader));
        }
        second.tell(&mut rig, &join_of("second", ""));
        assert!(second.heard::<JoinGroupRequest>(&mut rig).is_none(), "storage has not answered");
        let joined = second.hear::<JoinGroupRequest>(&mut rig);
        take_over(&mut rig);
        let code = beat(&mut rig, "second", &joined.member_id, joined.generation_id);
        assert_eq!(code, if is_rebalanced { Code::UnknownMemberId.code() } else { 0 });
    }
}

#[test]
fn a_member_that_has_left_stays_away_at_every_successor_and_the_others_rebalance() {
    let (mut rig, [leader, follower], generation) = pair();
    let leaver = MemberIdentity::default().with_member_id(kafka::text(&follower));
    let leave =
        LeaveGroupRequest::default().with_group_id(kafka::text(GROUP).into()).with_members(vec![leaver]);
    let mut caller = Caller::new(&mut rig);
    caller.tell(&mut rig, &leave);
    assert!(caller.heard::<LeaveGroupRequest>(&mut rig).is_none(), "storage has not answered");
    assert_eq!(caller.hear::<LeaveGroupRequest>(&mut rig).members[0].error_code, 0);
    for _ in 0..2 {
        let describe = DescribeGroupsRequest::default().with_groups(vec![kafka::text(GROUP).into()]);
        assert_eq!(take_over(&mut rig).ask(&mut rig, &describe).groups[0].members.len(), 1);
        assert_eq!(beat(&mut rig, "first", &leader, generation), Code::RebalanceInProgress.code());
    }
}

#[test]
fn a_member_that_was_small_when_it_joined_grows_only_within_its_namespaces_memory() {
    let large = Bytes::from(vec![0; 1 << 20]);
    for way in ["assignment", "subscription", "saved subscription"] {
        let mut tuning = Tuning::default();
        tuning.topics.budgets.fixed_bytes = 32 << 20;
        let mut rig = Rig::new(tuning);
        rig.tick(None);
        let mut caller = Caller::new(&mut rig);
        let names = Vec::from_iter((0..40).map(|number| format!("group-{number}")));
        let joined = Vec::from_iter(names.iter().map(|name| caller.ask(&mut rig, &kafka::join(name, ""))));
        let taken = names.iter().zip(joined).filter(|(name, joined)| {
            let mut sync = kafka::sync(name, (&joined.member_id, joined.generation_id));
            let mut join = kafka::join(name, &joined.member_id);
            if way == "assignment" {
                sync.assignments[0].assignment = large.clone();
                return caller.ask(&mut rig, &sync).error_code == 0;
            }
            join.protocols[0].metadata = large.clone();
            let again = caller.ask(&mut rig, &join);
            if way != "subscription" {
                caller.ask(&mut rig, &sync.with_generation_id(again.generation_id));
                caller.ask(&mut rig, &kafka::join(name, &joined.member_id));
            }
            again.error_code == 0
        });
        assert!((1..20).contains(&taken.count()), "{way}");
    }
}

#[test]
fn groups_are_listed_only_once_their_home_is_ready() {
    let (mut rig, ..) = pair();
    rig.restart_broker();
    let listed = Caller::new(&mut rig).ask(&mut rig, &ListGroupsRequest::default());
    assert_eq!((listed.error_code, listed.groups.len()), (0, 1));
}

#[test]
fn only_librdkafka_is_hung_up_on_in_place_of_a_code_for_its_offsets() {
    let are_told =
        [("kgo", "1.22"), ("librdkafka", "2.17"), ("confluent-kafka-go", "2.3")].map(|(name, version)| {
            let (mut rig, ..) = pair();
            let mut caller = Caller::new(&mut rig);
            let greeting = ApiVersionsRequest::default().with_client_software_name(kafka::text(name));
            caller.ask(&mut rig, &greeting.with_client_software_version(kafka::text(version)));
            rig.port.loses_entries = true;
            caller.tell(&mut rig, &kafka::offsets(GROUP));
            (0..200).for_each(|_| rig.tick(None));
            caller.heard::<OffsetFetchRequest>(&mut rig).is_some_and(|it| it.error_code != 0)
        });
    assert_eq!(are_told, [true, false, false]);
}
