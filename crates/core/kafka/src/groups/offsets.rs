//! OffsetFetch. An offset is told only once it is durable, and its topic is known to be the one that it was committed in.

use std::collections::BTreeMap;
use std::task::{Poll, ready};
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponsePartition, OffsetFetchResponseTopic,
};
use kafka_protocol::messages::{OffsetFetchRequest, OffsetFetchResponse};
use ledger::Time;
use probe::Bug;
use topics::groups::{Follow, Followed, Hold};
use topics::stored::{Commit, GroupPartition};

use super::visit::{Answers, AtHome, Errand, code_of};
use crate::frame::Head;
use crate::homes::holds::letter;
use crate::names::text;
use crate::session::Session;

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
                let follow = letter(at.key, commit, Hold::exactly, at.cx);
                (partition.clone(), follow.clone(), at.homes.follows.ask(at.session.client, follow, at.cx))
            };
            commits.iter().map(ask).collect()
        });
        questions.retain(|(partition, follow, number)| {
            let Some(answer) = at.homes.follows.answer(at.session.client, *number) else { return true };
            match (answer, commits.get_mut(partition)) {
                (Followed::Gone, _) => drop(commits.remove(partition)),
                // The group stood there whether it begins at the earliest or at the latest. Told nothing, most members would
                // skip what has come since.
                (Followed::WasEmpty(_, index), Some(commit))
                    if commit.is_stand_in() && at.session.member_of.as_ref() == Some(at.key) =>
                {
                    commit.index = index
                }
                _ => {}
            }
            at.homes.on_followed(at.key, partition.clone(), follow, answer, at.cx);
            false
        });
        if questions.is_empty() {
            commits.retain(|_, commit| !commit.is_stand_in());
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
    /// coordinator's move causes no rebalance. It asks again when its connection ends. Other clients need
    /// the code, or they would never look for the new coordinator.
    fn hangs_up_at(code: Code, session: &Session) -> bool {
        code.is_retriable() && session.login.may_be_librdkafka && !probe::planted(Bug::OffsetsRefusedByCode)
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
