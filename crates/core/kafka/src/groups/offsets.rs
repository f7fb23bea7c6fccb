//! OffsetFetch, OffsetDelete, and the deletion of a whole group.

use std::collections::BTreeMap;
use std::task::{Poll, ready};
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponsePartition, OffsetFetchResponseTopic,
};
use kafka_protocol::messages::{
    GroupId, OffsetDeleteRequest, OffsetDeleteResponse, OffsetFetchRequest, OffsetFetchResponse,
};
use ledger::Time;
use probe::Bug;
use topics::groups::{Follow, Followed, Hold, Serial};
use topics::stored::{Commit, GroupPartition, GroupRecord};

use super::visit::{Answers, AtHome, Errand, PATIENCE, code_of};
use crate::frame::Head;
use crate::homes::follows::letter;
use crate::names::text;

/// For how long the offsets wait for their topics' owners. After that the client must ask again.
const VERIFICATION_WAIT: Duration = Duration::from_secs(3);

type Commits = BTreeMap<GroupPartition, Commit>;

/// An offset outlives its topic, and would name another record in a new one of the same name. So each owner is asked.
pub struct FetchOffsets {
    request: OffsetFetchRequest,
    /// As they were before the barrier.
    commits: Option<Commits>,
    questions: Option<Vec<(GroupPartition, Follow, u64)>>,
    deadline: Option<Time>,
}

impl FetchOffsets {
    pub fn new(request: OffsetFetchRequest) -> Self {
        Self { request, commits: None, questions: None, deadline: None }
    }

    fn asked(&self) -> Option<impl Iterator<Item = GroupPartition>> {
        let topics = self.request.topics.as_ref()?.iter();
        Some(topics.flat_map(|it| {
            it.partition_indexes.iter().map(|&index| GroupPartition(it.name.as_str().into(), index))
        }))
    }
}

impl Errand for FetchOffsets {
    type Outcome = Commits;

    fn group(&self) -> &str {
        &self.request.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Commits, Code>> {
        if self.commits.is_none() {
            self.commits = Some(at.commits(|all| match self.asked() {
                Some(asked) => asked.filter_map(|it| Some((it.clone(), all.get(&it)?.clone()))).collect(),
                None => all.clone(),
            }));
        }
        if !probe::planted(Bug::OffsetsWithoutBarrier) {
            ready!(at.confirm())?;
        }
        let commits = self.commits.as_mut().expect("they have been read");
        let questions = self.questions.get_or_insert_with(|| {
            let ask = |(partition, commit): (&GroupPartition, &Commit)| {
                let follow = letter(&at.name(), commit, Hold::Exactly(commit.held_from()), true, at.cx);
                (partition.clone(), follow.clone(), at.homes.follows.ask(at.session.client, follow, at.cx))
            };
            commits.iter().map(ask).collect()
        });
        questions.retain(|(partition, follow, number)| {
            let Some(answer) = at.homes.follows.answer(at.session.client, *number) else { return true };
            if answer == Followed::Gone {
                commits.remove(partition);
            }
            at.homes.on_followed(at.key, partition.clone(), follow, answer, at.cx);
            false
        });
        if questions.is_empty() {
            commits.retain(|_, commit| commit.offset().is_some());
            Poll::Ready(Ok(std::mem::take(commits)))
        } else if at.cx.is_overdue(&mut self.deadline, VERIFICATION_WAIT) {
            Poll::Ready(Err(Code::CoordinatorLoadInProgress))
        } else {
            Poll::Pending
        }
    }
}

impl Answers for FetchOffsets {
    /// librdkafka does not ask again after these codes. Its member would keep its partitions and read nothing, since a
    /// coordinator's move causes no rebalance. Every client asks again when its connection ends.
    fn hangs_up_at(code: Code) -> bool {
        code.is_retriable() && !probe::planted(Bug::OffsetsRefusedByCode)
    }

    fn answer(&self, head: Head, outcome: Result<Commits, Code>) -> Vec<u8> {
        let (code, commits) = (code_of(&outcome), outcome.unwrap_or_default());
        // Version 1 has no code for the whole.
        let own_code = if head.version < 2 { code } else { 0 };
        let partitions = self.asked().map_or_else(|| commits.keys().cloned().collect(), Vec::from_iter);
        let topics = partitions.chunk_by(|one, other| one.0 == other.0).map(|of_topic| {
            let each = of_topic.iter().map(|partition| {
                let commit = commits.get(partition);
                OffsetFetchResponsePartition::default()
                    .with_partition_index(partition.1)
                    .with_committed_offset(commit.map_or(-1, |commit| commit.index.cast_signed()))
                    .with_metadata(Some(text(commit.map_or("", |commit| &commit.metadata))))
                    .with_error_code(own_code)
            });
            OffsetFetchResponseTopic::default()
                .with_name(text(&of_topic[0].0).into())
                .with_partitions(each.collect())
        });
        head.answer(&OffsetFetchResponse::default().with_error_code(code).with_topics(topics.collect()))
    }
}

/// Deletes offsets of a group that has no members. Their holds go first, since nothing would end them afterwards.
pub struct Deletion {
    pub name: GroupId,
    /// Without these, all of its offsets go, and the group with them.
    partitions: Option<Vec<GroupPartition>>,
    /// The offsets that are to go, each with the number of the question to its owner.
    questions: Option<Vec<(GroupPartition, Serial, u64)>>,
    is_written: bool,
    deadline: Option<Time>,
}

impl Deletion {
    pub fn new(name: GroupId, partitions: Option<Vec<GroupPartition>>) -> Self {
        Self { name, partitions, questions: None, is_written: false, deadline: None }
    }

    fn end_holds(&self, at: &mut AtHome) -> Result<Vec<(GroupPartition, Serial, u64)>, Code> {
        if !at.exists() {
            return Err(Code::GroupIdNotFound);
        }
        if !at.group().membership.group().members.is_empty() {
            return Err(Code::NonEmptyGroup);
        }
        let commits: Commits = at.commits(|all| match &self.partitions {
            Some(meant) => meant.iter().filter_map(|it| Some((it.clone(), all.get(it)?.clone()))).collect(),
            None => all.clone(),
        });
        at.homes.follows.give_up(|(key, partition)| key == at.key && commits.contains_key(partition));
        let serial = Serial(at.tenure, at.homes.next_count());
        let ask = |(partition, commit): (GroupPartition, Commit)| {
            let follow = letter(&at.name(), &Commit { serial, ..commit }, Hold::Nothing, false, at.cx);
            (partition, commit.serial, at.homes.follows.ask(at.session.client, follow, at.cx))
        };
        Ok(commits.into_iter().map(ask).collect())
    }
}

impl Errand for Deletion {
    type Outcome = ();

    fn group(&self) -> &str {
        &self.name
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<(), Code>> {
        if self.questions.is_none() {
            self.questions = Some(self.end_holds(at)?);
        }
        let questions = self.questions.as_ref().expect("they have been asked");
        if questions.iter().any(|&(.., number)| at.homes.follows.answer(at.session.client, number).is_none())
        {
            let is_overdue = at.cx.is_overdue(&mut self.deadline, PATIENCE);
            return if is_overdue {
                Poll::Ready(Err(Code::CoordinatorLoadInProgress))
            } else {
                Poll::Pending
            };
        }
        if !std::mem::replace(&mut self.is_written, true) {
            for (partition, serial, _) in questions {
                // One that has been committed meanwhile stays, and gets a hold of its own.
                if at.commits(|all| all.get(partition).is_some_and(|commit| commit.serial == *serial)) {
                    at.change(GroupRecord::Uncommitted(partition.clone()));
                }
            }
        }
        at.confirm()
    }
}

pub struct DeleteOffsets(OffsetDeleteRequest, Deletion);

impl DeleteOffsets {
    pub fn new(request: OffsetDeleteRequest) -> Self {
        let of_topics = request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|it| GroupPartition(topic.name.as_str().into(), it.partition_index))
        });
        let deletion = Deletion::new(request.group_id.clone(), Some(of_topics.collect()));
        Self(request, deletion)
    }
}

impl Errand for DeleteOffsets {
    type Outcome = ();

    fn group(&self) -> &str {
        self.1.group()
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<(), Code>> {
        self.1.poll(at)
    }
}

impl Answers for DeleteOffsets {
    fn answer(&self, head: Head, outcome: Result<(), Code>) -> Vec<u8> {
        let topics = self.0.topics.iter().filter(|_| outcome.is_ok()).map(|topic| {
            let each = topic
                .partitions
                .iter()
                .map(|it| OffsetDeleteResponsePartition::default().with_partition_index(it.partition_index));
            OffsetDeleteResponseTopic::default().with_name(topic.name.clone()).with_partitions(each.collect())
        });
        head.answer(
            &OffsetDeleteResponse::default().with_error_code(code_of(&outcome)).with_topics(topics.collect()),
        )
    }
}
