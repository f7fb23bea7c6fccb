//! The calls about a group's offsets, which its members and its admin have in common.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::{ApiKey, OffsetCommitRequest, OffsetFetchRequest};
use ledger::Time;
use rig::kafka;

use super::TOPIC;
use super::audit::Audit;
use super::line::{Answer, Line};
use super::offsets::{Offsets, Ticket};
use crate::env::Env;

/// The codes that say that the caller is no member of the present generation.
pub const OUTSIDER: [Code; 4] =
    [Code::IllegalGeneration, Code::UnknownMemberId, Code::RebalanceInProgress, Code::FencedInstanceId];

/// A member's commit of an offset in each of some partitions.
pub fn commit(
    member: (&str, i32),
    wanted: &[(usize, i64)],
    offsets: &mut Offsets,
    now: Time,
) -> (OffsetCommitRequest, Vec<Ticket>) {
    let mut request = kafka::commit(&offsets.group, member, TOPIC, 0);
    request.topics[0].partitions = Vec::from_iter(wanted.iter().map(|&(index, offset)| {
        OffsetCommitRequestPartition::default()
            .with_partition_index(index as i32)
            .with_committed_offset(offset)
    }));
    (request, wanted.iter().map(|&(index, offset)| offsets.on_asked(index, Some(offset), now)).collect())
}

/// The error is one that calls the caller an outsider.
pub fn on_committed<N>(
    env: &mut Env,
    line: &mut Line<N>,
    (tickets, answer): (Vec<Ticket>, Answer),
    offsets: &mut Offsets,
) -> Result<(), Option<Code>> {
    let mut worst = Ok(());
    for (ticket, told) in
        tickets.into_iter().zip(answer.to::<OffsetCommitRequest>().topics.remove(0).partitions)
    {
        let outcome = line.react(env, ApiKey::OffsetCommit, told.error_code, &OUTSIDER);
        offsets.on_answered(ticket, &outcome, env.now());
        worst = worst.and(outcome);
    }
    worst
}

/// The group's offset in each partition, unless it must ask again.
pub fn on_offsets<N>(
    env: &mut Env,
    line: &mut Line<N>,
    answer: Answer,
    (group, is_member): (usize, bool),
    audit: &mut Audit,
) -> Option<Vec<Option<i64>>> {
    let (asked_at, answer) = (answer.asked_at, answer.to::<OffsetFetchRequest>());
    line.react(env, ApiKey::OffsetFetch, answer.error_code, &[]).ok()?;
    let mut told = vec![None; audit.partitions.len()];
    for partition in answer.topics.iter().flat_map(|topic| &topic.partitions) {
        told[partition.partition_index as usize] = Some(partition.committed_offset);
    }
    for (index, &offset) in told.iter().enumerate() {
        let possible = audit.groups[group].possible(index, asked_at, env.now());
        match offset {
            // A member without an offset may be told where its partition was empty, which must pass over no held record.
            Some(start) if is_member && possible.contains(&None) => {
                if !possible.contains(&offset) && audit.groups[group].is_judged(index) {
                    audit.check_gap(group, index, 0..start, env.now());
                    audit.groups[group].on_told(index, None, asked_at, env.now());
                }
            }
            _ => audit.groups[group].on_told(index, offset, asked_at, env.now()),
        }
    }
    Some(told)
}
