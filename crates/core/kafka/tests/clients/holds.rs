//! What a group holds in a topic of several partitions, through deletions and takeovers.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::{DeleteGroupsRequest, OffsetCommitRequest, OffsetDeleteRequest};
use metadata_core::catalogue::topics as catalogue;
use pulsar::Input;
use records::{BacklogPolicy, DEFAULT_NAMESPACE, Retention, TopicName};
use topics::MessageId;
use topics::admin::{Condition, Outcome, Request, RequestId, SubscriptionReport, Verb};
use topics::groups::{Follow, Hold, Serial, Standing};

use super::*;

const GROUP: &str = "billing";
const HAULS: &str = "hauls";
const PATH: &str = "public/default/hauls";
const SUBSCRIPTION: &str = "kafka:billing";

/// A topic of three partitions, of which the first two have ten records each, and the last has never been used.
fn partitioned() -> (Rig, Caller) {
    let (mut rig, mut caller) = begin();
    catalogue::create(&rig.meta, PATH, 3).now_or_never().unwrap().unwrap();
    rig.tick(None);
    (0..2).for_each(|index| fill(&mut rig, &mut caller, index));
    (rig, caller)
}

fn produce(rig: &mut Rig, caller: &mut Caller, index: i32) -> i16 {
    let mut request = kafka::produce(HAULS, kafka::batch(-1, 0, [Bytes::from("haul")]));
    request.topic_data[0].partition_data[0].index = index;
    receipt(caller.ask(rig, &request)).0
}

fn fill(rig: &mut Rig, caller: &mut Caller, index: i32) {
    (0..10).for_each(|_| assert_eq!(produce(rig, caller, index), 0));
}

fn commit_of(index: i32, offset: i64) -> OffsetCommitRequest {
    let mut request = kafka::commit(GROUP, ("", -1), HAULS, offset);
    request.topics[0].partitions[0].partition_index = index;
    request
}

fn commit(rig: &mut Rig, caller: &mut Caller, index: i32, offset: i64) {
    assert_eq!(caller.ask(rig, &commit_of(index, offset)).topics[0].partitions[0].error_code, 0);
}

fn offsets(rig: &mut Rig) -> Vec<(i32, i64)> {
    let told = Caller::new(rig).ask(rig, &kafka::offsets(GROUP)).topics;
    told.iter().flat_map(|it| &it.partitions).map(|it| (it.partition_index, it.committed_offset)).collect()
}

fn deletion() -> DeleteGroupsRequest {
    DeleteGroupsRequest::default().with_groups_names(vec![kafka::text(GROUP).into()])
}

/// The code of the whole request, or else that of the partition.
fn delete_offset(rig: &mut Rig, caller: &mut Caller, index: i32) -> i16 {
    let partition = OffsetDeleteRequestPartition::default().with_partition_index(index);
    let topic = OffsetDeleteRequestTopic::default().with_name(kafka::text(HAULS).into());
    let request = OffsetDeleteRequest::default().with_group_id(kafka::text(GROUP).into());
    let answer = caller.ask(rig, &request.with_topics(vec![topic.with_partitions(vec![partition])]));
    answer.topics.first().map_or(answer.error_code, |it| it.partitions[0].error_code)
}

fn partition(index: u32) -> TopicName {
    TopicName::parse(PATH).unwrap().partition(index).unwrap()
}

fn operate(rig: &mut Rig, index: u32, verb: Verb) {
    rig.input(Input::Cluster(lane::Input::Admin(RequestId(1), Request { topic: partition(index), verb })));
}

fn subscription(rig: &mut Rig, index: u32) -> Option<SubscriptionReport> {
    operate(rig, index, Verb::Inspect { barrier: false });
    let Some((_, Outcome::Report(report))) = rig.server.lane.admin_outcomes().last() else { return None };
    report.subscriptions.into_iter().find(|it| it.name == SUBSCRIPTION)
}

/// How many messages the group holds in each of the first partitions.
fn held<const N: usize>(rig: &mut Rig) -> [Option<u64>; N] {
    std::array::from_fn(|index| subscription(rig, index as u32).map(|it| it.backlog_messages))
}

/// Adds a fourth partition with ten records, as a growth does.
fn grow(rig: &mut Rig, caller: &mut Caller) {
    let properties = Standing::bequeath(SUBSCRIPTION, subscription(rig, 0).unwrap().properties);
    operate(rig, 3, Verb::Subscribe { name: SUBSCRIPTION.into(), start: MessageId::EARLIEST, properties });
    catalogue::grow(&rig.meta, PATH, 4, None).now_or_never().unwrap().unwrap();
    rig.tick(None);
    fill(rig, caller, 3);
}

/// Lets storage answer so many times.
fn sync(rig: &mut Rig, times: usize) {
    for _ in 0..times {
        rig.answer_storage(None);
        rig.flush();
    }
}

#[test]
fn a_first_commit_holds_the_whole_topic_from_its_answer_on() {
    let (mut rig, mut caller) = partitioned();
    caller.tell(&mut rig, &commit_of(0, 4));
    let is_answered = (0..100).any(|_| {
        rig.now.time.0 += 25_000;
        rig.take_answers().into_iter().for_each(|answer| rig.input(answer));
        sync(&mut rig, 1);
        caller.heard::<OffsetCommitRequest>(&mut rig).is_some()
    });
    assert!(is_answered);
    let mut caller = take_over(&mut rig);
    fill(&mut rig, &mut caller, 2);
    assert_eq!((held(&mut rig), offsets(&mut rig)), ([Some(6), Some(10), Some(10)], vec![(0, 4)]));
}

#[test]
fn a_first_commit_fails_unless_the_whole_topic_is_held_and_leaves_no_hold_behind() {
    let (mut rig, mut caller) = partitioned();
    rig.port.is_catalogue_slow = true;
    let code = caller.ask(&mut rig, &commit_of(0, 4)).topics[0].partitions[0].error_code;
    rig.tick(None);
    assert_eq!(
        (code, held(&mut rig), offsets(&mut rig)),
        (Code::CoordinatorLoadInProgress.code(), [None; 3], vec![])
    );
}

#[test]
fn a_topic_that_was_made_anew_is_held_whole_again() {
    let (mut rig, mut caller) = partitioned();
    (0..2).for_each(|index| commit(&mut rig, &mut caller, index, 8));
    let deletion = records::intents::IntentId(1);
    for verb in [
        Verb::Hold { deletion, force: true, subscription: None },
        Verb::If(Condition::HeldFor(deletion), Verb::Delete.into()),
    ] {
        (0..3).for_each(|index| operate(&mut rig, index, verb.clone()));
    }
    rig.tick(None);
    let mut caller = Caller::new(&mut rig);
    (0..3).for_each(|index| fill(&mut rig, &mut caller, index));
    commit(&mut rig, &mut caller, 0, 1);
    assert_eq!((held(&mut rig), offsets(&mut rig)), ([Some(9), Some(10), Some(10)], vec![(0, 1)]));
}

#[test]
fn a_deletion_ends_no_hold_before_it_is_durable() {
    let (mut rig, mut caller) = partitioned();
    commit(&mut rig, &mut caller, 0, 4);
    rig.port.loses_entries = true;
    caller.tell(&mut rig, &deletion());
    rig.tick(None);
    assert_eq!(held(&mut rig), [Some(6), Some(10), Some(0)]);
}

#[test]
fn a_deletion_that_is_interrupted_at_any_step_ends_every_hold_or_none() {
    for (steps, is_crash) in (0..4).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut rig, mut caller) = partitioned();
        commit(&mut rig, &mut caller, 0, 4);
        grow(&mut rig, &mut caller);
        caller.tell(&mut rig, &deletion());
        sync(&mut rig, steps);
        if is_crash {
            take_over(&mut rig);
        } else {
            rig.input(Input::ClientClosed(caller.client));
            rig.tick(None);
        }
        let kept = if is_crash && steps == 0 {
            ([Some(6), Some(10), Some(0), Some(10)], vec![(0, 4)])
        } else {
            ([None; 4], vec![])
        };
        assert_eq!((held(&mut rig), offsets(&mut rig)), kept, "after {steps} syncs");
    }
}

#[test]
fn a_commit_that_is_interrupted_at_any_step_leaves_the_hold_at_the_offset() {
    // It goes forward, goes back, or is the first in an added partition.
    for (index, offset) in [(0, 10), (0, 1), (3, 7)] {
        for (steps, is_crash) in (0..5).flat_map(|steps| [(steps, false), (steps, true)]) {
            let (mut rig, mut caller) = partitioned();
            commit(&mut rig, &mut caller, 0, 4);
            grow(&mut rig, &mut caller);
            caller.tell(&mut rig, &commit_of(index, offset));
            sync(&mut rig, steps);
            if is_crash {
                take_over(&mut rig);
            } else {
                rig.input(Input::ClientClosed(caller.client));
                rig.tick(None);
            }
            let (holds, offsets) = (held::<4>(&mut rig), BTreeMap::from_iter(offsets(&mut rig)));
            let unread = [0, 3].map(|index| Some(10 - offsets.get(&index).map_or(0, |&it| it as u64)));
            assert_eq!([holds[0], holds[3]], unread, "{offset} in {index}, after {steps} syncs");
        }
    }
}

#[test]
fn a_commit_that_is_repeated_at_a_successor_leaves_no_lag() {
    for steps in 0..4 {
        let (mut rig, mut caller) = partitioned();
        commit(&mut rig, &mut caller, 0, 4);
        caller.tell(&mut rig, &commit_of(0, 10));
        sync(&mut rig, steps);
        rig.restart_broker();
        let mut caller = Caller::new(&mut rig);
        commit(&mut rig, &mut caller, 0, 10);
        (0..8).for_each(|_| rig.tick(None));
        assert_eq!(held(&mut rig), [Some(0)], "after {steps} syncs");
    }
}

#[test]
fn a_late_letter_of_a_commit_that_has_ended_leaves_no_lag() {
    let (mut rig, mut caller) = partitioned();
    commit(&mut rig, &mut caller, 0, 4);
    let properties = subscription(&mut rig, 0).unwrap().properties;
    let serial = Standing::of(SUBSCRIPTION, || properties.into_iter().collect()).unwrap().serial;
    commit(&mut rig, &mut caller, 0, 10);
    let (topic, group, asker) = (partition(0), GROUP.into(), (rig.server.lane.id(), 0));
    rig.server.lane.post_follow(Follow {
        topic,
        ordinal: None,
        group,
        hold: Hold::AtLeast(4),
        serial,
        asker,
    });
    rig.tick(None);
    assert_eq!(held(&mut rig), [Some(0)]);
}

#[test]
fn a_topic_is_released_with_its_last_offset() {
    let (mut rig, mut caller) = partitioned();
    (0..2).for_each(|index| commit(&mut rig, &mut caller, index, 4));
    let after = [0, 1].map(|index| (delete_offset(&mut rig, &mut caller, index), held(&mut rig)));
    assert_eq!(after, [(0, [Some(10), Some(6), Some(0)]), (0, [None; 3])]);
}

#[test]
fn a_live_group_releases_only_a_topic_to_which_it_is_not_subscribed() {
    let outcomes = [HAULS, TOPIC].map(|subscribed| {
        let (mut rig, mut caller) = partitioned();
        commit(&mut rig, &mut caller, 0, 4);
        let mut join = kafka::join(GROUP, "");
        join.protocols[0].metadata = [&b"\0\0\0\0\0\x01\0\x05"[..], subscribed.as_bytes()].concat().into();
        caller.ask(&mut rig, &join);
        (delete_offset(&mut rig, &mut caller, 0), held(&mut rig))
    });
    assert_eq!(outcomes, [(Code::GroupSubscribedToTopic.code(), [Some(6)]), (0, [None])]);
}

#[test]
fn a_negative_offset_is_told_back_and_holds_everything() {
    for (offset, told) in [(-2, vec![(0, -2)]), (-1, vec![])] {
        let (mut rig, mut caller) = partitioned();
        [8, offset].into_iter().for_each(|offset| commit(&mut rig, &mut caller, 0, offset));
        take_over(&mut rig);
        assert_eq!((held(&mut rig), offsets(&mut rig)), ([Some(10)], told));
    }
}

#[test]
fn only_a_hold_with_an_offset_stops_producers_at_a_backlog_limit() {
    let (mut rig, mut caller) = partitioned();
    commit(&mut rig, &mut caller, 0, 0);
    let limit =
        Retention { backlog_bytes: Some(1), backlog_policy: BacklogPolicy::Fail, ..Default::default() };
    rig.meta.set_retention(DEFAULT_NAMESPACE, Some(limit));
    let mut caller = take_over(&mut rig);
    assert_eq!([0, 1].map(|index| produce(&mut rig, &mut caller, index)), [Code::PolicyViolation.code(), 0]);
}

/// The offsets that a new member is told. The group has committed only in partition 0, when partition 1 had history and
/// partition 2 was empty. Partition 3 was added afterwards.
fn told_to_a_member(rig: &mut Rig, caller: &mut Caller) -> Vec<(i32, i64)> {
    commit(rig, caller, 0, 4);
    grow(rig, caller);
    commit(rig, caller, 0, 5);
    fill(rig, caller, 2);
    let mut member = take_over(rig);
    let joined = member.ask(rig, &kafka::join(GROUP, ""));
    member.ask(rig, &kafka::sync(GROUP, (&joined.member_id, joined.generation_id)));
    let told = member.ask(rig, &kafka::offsets(GROUP)).topics.remove(0).partitions;
    told.iter().map(|it| (it.partition_index, it.committed_offset)).collect()
}

#[test]
fn a_member_goes_on_where_a_partition_without_an_offset_was_empty() {
    let (mut rig, mut caller) = partitioned();
    assert_eq!(told_to_a_member(&mut rig, &mut caller), [(0, 5), (2, 0), (3, 0)]);
    assert_eq!(offsets(&mut rig), [(0, 5)], "nobody else is told what was not committed");
}

#[test]
#[should_panic(expected = "it would skip to the end")]
fn known_issue_a_member_is_told_no_place_in_a_quiet_partition_with_history() {
    let (mut rig, mut caller) = partitioned();
    assert!(told_to_a_member(&mut rig, &mut caller).iter().any(|it| it.0 == 1), "it would skip to the end");
}

#[test]
fn a_partition_that_is_emptied_goes_on_above_its_old_offsets() {
    for is_crash in [false, true] {
        let (mut rig, _) = partitioned();
        operate(&mut rig, 0, Verb::Delete);
        rig.flush();
        sync(&mut rig, 1);
        let mut caller = if is_crash { take_over(&mut rig) } else { Caller::new(&mut rig) };
        let request = kafka::produce(HAULS, kafka::batch(-1, 0, [Bytes::from("new")]));
        assert_eq!(receipt(caller.ask(&mut rig, &request)), (0, 10));
        let records = fetched(&mut rig, &mut caller, &kafka::fetch(HAULS, 0, 1 << 20));
        assert_eq!(records, Ok(vec![(10, "new".into())]));
    }
}

#[test]
fn a_hold_that_a_late_letter_has_made_ends_unless_its_group_uses_the_topic() {
    for hold in [Hold::AtLeast(4), Hold::Exactly(4), Hold::AtLeastWhole, Hold::Whole] {
        for (has_committed, is_deleted) in [(false, false), (true, true), (true, false)] {
            let (mut rig, mut caller) = partitioned();
            if has_committed {
                commit(&mut rig, &mut caller, 0, 7);
                operate(&mut rig, 0, Verb::Unsubscribe { name: SUBSCRIPTION.into(), force: true });
            }
            if is_deleted {
                caller.ask(&mut rig, &deletion());
            }
            for _ in 0..2 {
                let (topic, group, asker) = (partition(0), GROUP.into(), (rig.server.lane.id(), 0));
                let serial = Serial::default();
                rig.server.lane.post_follow(Follow { topic, ordinal: None, group, hold, serial, asker });
                rig.settle(None);
            }
            assert_ne!(held(&mut rig), [None]);
            (0..100).for_each(|_| rig.tick(None));
            assert_eq!(held(&mut rig), [(has_committed && !is_deleted).then_some(3)], "{hold:?}");
        }
    }
}
