use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{
    HeartbeatRequest, JoinGroupRequest, OffsetCommitRequest, OffsetFetchRequest, SyncGroupRequest,
};
use records::TopicName;
use topics::admin::{Outcome, Request, RequestId, Verb};
use topics::groups::{Follow, Hold, Serial};

use super::*;

const GROUP: &str = "billing";
const NOBODY: (&str, i32) = ("", -1);

/// A topic of ten entries, with one record each.
fn filled() -> (Rig, Caller) {
    let (mut rig, mut caller) = begin();
    (0..10).for_each(|number| drop(caller.ask(&mut rig, &batch(7, number..number + 1))));
    (rig, caller)
}

fn commit(rig: &mut Rig, caller: &mut Caller, member: (&str, i32), offset: i64) -> i16 {
    caller.ask(rig, &kafka::commit(GROUP, member, TOPIC, offset)).topics[0].partitions[0].error_code
}

fn committed(rig: &mut Rig, caller: &mut Caller) -> Option<i64> {
    Some(caller.ask(rig, &kafka::offsets(GROUP)).topics.first()?.partitions[0].committed_offset)
}

/// How many messages the group's subscription holds, as an operator sees it.
fn held(rig: &mut Rig) -> Option<u64> {
    let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb: Verb::Inspect { barrier: false } };
    rig.input(pulsar::Input::Cluster(lane::Input::Admin(RequestId(1), request)));
    let Some((_, Outcome::Report(report))) = rig.server.lane.admin_outcomes().last() else {
        panic!("no report")
    };
    report.subscriptions.iter().find(|it| it.name == "kafka:billing").map(|it| it.backlog_messages)
}

fn delete(rig: &mut Rig) {
    let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb: Verb::Delete };
    rig.input(pulsar::Input::Cluster(lane::Input::Admin(RequestId(2), request)));
    rig.tick(None);
}

fn join(rig: &mut Rig, caller: &mut Caller) -> (String, i32) {
    let joined = caller.ask(rig, &kafka::join(GROUP, ""));
    (joined.member_id.to_string(), joined.generation_id)
}

#[test]
fn a_takeover_keeps_the_offsets_the_members_and_the_hold() {
    let (mut rig, mut caller) = filled();
    let (id, generation) = join(&mut rig, &mut caller);
    assert_eq!(caller.ask(&mut rig, &kafka::sync(GROUP, (&id, generation))).assignment, "share");
    assert_eq!([2, 6].map(|offset| commit(&mut rig, &mut caller, (&id, generation), offset)), [0, 0]);
    let mut caller = take_over(&mut rig);
    assert_eq!(held(&mut rig), Some(4));
    let beat =
        HeartbeatRequest::default().with_group_id(kafka::text(GROUP).into()).with_member_id(kafka::text(&id));
    assert_eq!(caller.ask(&mut rig, &beat.with_generation_id(generation)).error_code, 0);
    assert_eq!(committed(&mut rig, &mut caller), Some(6));
}

#[test]
fn an_assignment_is_told_only_once_it_is_saved() {
    let is_told = with_and_without(Bug::SyncBeforeSaved, || {
        let (mut rig, mut caller) = begin();
        let (id, generation) = join(&mut rig, &mut caller);
        caller.tell(&mut rig, &kafka::sync(GROUP, (&id, generation)));
        caller.heard::<SyncGroupRequest>(&mut rig).is_some()
    });
    assert_eq!(is_told, [false, true]);
}

#[test]
fn a_member_that_has_been_replaced_commits_nothing() {
    let codes = with_and_without(Bug::FormerMemberCommits, || {
        let (mut rig, mut first) = filled();
        let (id, generation) = join(&mut rig, &mut first);
        let mut second = Caller::new(&mut rig);
        second.tell(&mut rig, &kafka::join(GROUP, ""));
        let again = first.ask(&mut rig, &kafka::join(GROUP, &id)).generation_id;
        assert_eq!(second.hear::<JoinGroupRequest>(&mut rig).generation_id, again);
        first.ask(&mut rig, &kafka::sync(GROUP, (&id, again)));
        [(id.as_str(), generation), NOBODY].map(|member| commit(&mut rig, &mut first, member, 3))
    });
    assert_eq!(codes, [[Code::IllegalGeneration.code(), Code::UnknownMemberId.code()], [0, 0]]);
}

#[test]
fn a_commit_that_goes_back_waits_for_its_hold() {
    let holds = with_and_without(Bug::CommitBeforeHold, || {
        let (mut rig, mut caller) = filled();
        commit(&mut rig, &mut caller, NOBODY, 8);
        rig.tick(None);
        caller.tell(&mut rig, &kafka::commit(GROUP, NOBODY, TOPIC, 3));
        while caller.heard::<OffsetCommitRequest>(&mut rig).is_none() {
            rig.answer_storage(None);
            rig.flush();
        }
        held(&mut rig)
    });
    assert_eq!(holds, [Some(7), Some(2)]);
}

#[test]
fn a_late_letter_does_not_move_a_hold_past_its_commit() {
    let holds = with_and_without(Bug::LateFollowCounts, || {
        let (mut rig, mut caller) = filled();
        commit(&mut rig, &mut caller, NOBODY, 3);
        rig.tick(None);
        let (topic, asker) = (TopicName::parse(TOPIC).unwrap(), (rig.server.lane.id(), 0));
        rig.server.lane.post_follow(Follow {
            topic,
            ordinal: None,
            group: GROUP.into(),
            hold: Hold::Exactly(9),
            serial: Serial::default(),
            asker,
        });
        rig.tick(None);
        held(&mut rig)
    });
    assert_eq!(holds, [Some(7), Some(1)]);
}

#[test]
fn offsets_are_told_only_after_a_barrier() {
    let is_told = with_and_without(Bug::OffsetsWithoutBarrier, || {
        let (mut rig, mut caller) = begin();
        committed(&mut rig, &mut caller);
        caller.tell(&mut rig, &kafka::offsets(GROUP));
        caller.heard::<OffsetFetchRequest>(&mut rig).is_some()
    });
    assert_eq!(is_told, [false, true]);
}

#[test]
fn an_offset_is_not_told_while_its_topics_owner_cannot_vouch_for_it() {
    let outcomes = with_and_without(Bug::OffsetsRefusedByCode, || {
        let (mut rig, mut caller) = filled();
        commit(&mut rig, &mut caller, NOBODY, 3);
        rig.tick(None);
        caller.tell(&mut rig, &kafka::offsets(GROUP));
        // The group's barrier is confirmed, and the topic's is not.
        rig.answer_storage(None);
        rig.port.loses_entries = true;
        (0..200).for_each(|_| rig.tick(None));
        let answer = caller.heard::<OffsetFetchRequest>(&mut rig);
        (answer.map(|it| (it.error_code, it.topics.len())), rig.port.open.contains(&caller.client))
    });
    assert_eq!(outcomes, [(None, false), (Some((Code::CoordinatorLoadInProgress.code(), 0)), true)]);
}

#[test]
fn a_commit_on_a_topic_that_was_made_anew_outlives_the_broker_from_its_answer_on() {
    let (mut rig, mut caller) = filled();
    commit(&mut rig, &mut caller, NOBODY, 4);
    rig.tick(None);
    delete(&mut rig);
    for number in 0..10 {
        while receipt(caller.ask(&mut rig, &batch(8, number..number + 1))).0 != 0 {}
    }
    caller.tell(&mut rig, &kafka::commit(GROUP, NOBODY, TOPIC, 7));
    while caller.heard::<OffsetCommitRequest>(&mut rig).is_none() {
        rig.answer_storage(None);
        rig.flush();
    }
    let mut caller = take_over(&mut rig);
    assert_eq!(committed(&mut rig, &mut caller), Some(7));
}

#[test]
fn a_commit_on_a_topic_that_does_not_exist_is_refused() {
    let (mut rig, mut caller) = begin();
    let answer = caller.ask(&mut rig, &kafka::commit(GROUP, NOBODY, "missing", 0));
    assert_eq!(answer.topics[0].partitions[0].error_code, Code::UnknownTopicOrPartition.code());
    assert_eq!(committed(&mut rig, &mut caller), None);
}

#[test]
fn a_deleted_topics_offset_is_void_in_every_later_era() {
    // The namesake may be missing from its shard, be made after the leap, or the deletion itself may follow that.
    for steps in ["delete leap", "delete leap fill", "leap delete", "leap delete fill"] {
        let told = with_and_without(Bug::AnyEraKeepsOffset, || {
            let (mut rig, mut caller) = filled();
            commit(&mut rig, &mut caller, NOBODY, 4);
            rig.tick(None);
            for step in steps.split(' ') {
                match step {
                    "delete" => delete(&mut rig),
                    "leap" => rig.start_cold(true),
                    _ => {
                        let mut caller = Caller::new(&mut rig);
                        while receipt(caller.ask(&mut rig, &batch(8, 0..1))).0 != 0 {}
                    }
                }
            }
            let mut caller = Caller::new(&mut rig);
            committed(&mut rig, &mut caller)
        });
        assert_eq!(told, [None, Some(4)], "{steps}");
    }
}

#[test]
fn a_commit_holds_a_partition_that_has_never_been_used() {
    let holds = with_and_without(Bug::UnusedPartitionIsNotHeld, || {
        let (mut rig, mut caller) = begin();
        assert_eq!(commit(&mut rig, &mut caller, NOBODY, 0), 0);
        caller.ask(&mut rig, &batch(7, 0..3));
        held(&mut rig)
    });
    assert_eq!(holds, [Some(3), None]);
}

#[test]
fn a_commit_holds_the_groups_other_partitions_whole() {
    let holds = with_and_without(Bug::QuietPartitionIsNotHeld, || {
        let (mut rig, mut caller) = filled();
        caller.ask(&mut rig, &kafka::metadata("busy"));
        let (id, generation) = join(&mut rig, &mut caller);
        let mut sync = kafka::sync(GROUP, (&id, generation));
        sync.assignments[0].assignment =
            [&b"\0\0\0\0\0\x01\0\x05"[..], TOPIC.as_bytes(), b"\0\0\0\x01\0\0\0\0"].concat().into();
        caller.ask(&mut rig, &sync);
        caller.ask(&mut rig, &kafka::commit(GROUP, (&id, generation), "busy", 0));
        let mut caller = take_over(&mut rig);
        let told = caller.ask(&mut rig, &kafka::offsets(GROUP)).topics;
        assert_eq!(Vec::from_iter(told.iter().map(|it| it.name.as_str())), ["busy"]);
        let whole = held(&mut rig);
        assert_eq!(commit(&mut rig, &mut caller, (&id, generation), 6), 0);
        rig.tick(None);
        (whole, held(&mut rig))
    });
    assert_eq!(holds, [(Some(10), Some(4)), (None, Some(4))]);
}

/// The code and the low watermark, and then the first offset that a successor has.
fn delete_records(rig: &mut Rig, offset: i64) -> (i16, i64, i64) {
    let answer = Caller::new(rig).ask(rig, &kafka::delete_records(TOPIC, offset));
    let own = &answer.topics[0].partitions[0];
    let first = take_over(rig).ask(rig, &kafka::list_offsets(TOPIC, -2)).topics[0].partitions[0].offset;
    (own.error_code, own.low_watermark, first)
}

#[test]
fn a_deletion_of_records_takes_whole_batches_and_outlives_the_broker() {
    let (mut rig, mut caller) = filled();
    caller.ask(&mut rig, &batch(7, 10..15));
    let outcomes = [16, 4, 2, 12, -1].map(|offset| delete_records(&mut rig, offset));
    let too_far = (Code::OffsetOutOfRange.code(), -1, 0);
    assert_eq!(outcomes, [too_far, (0, 4, 4), (0, 4, 4), (0, 10, 10), (0, 15, 15)]);
}

#[test]
fn a_deletion_of_records_stops_at_a_groups_offset() {
    let outcomes = with_and_without(Bug::DeletionPassesHolds, || {
        let (mut rig, mut caller) = filled();
        commit(&mut rig, &mut caller, NOBODY, 3);
        delete_records(&mut rig, 8)
    });
    assert_eq!(outcomes, [(Code::PolicyViolation.code(), -1, 3), (0, 8, 3)]);
}
