//! OffsetCommit. All of a request's offsets are one write to the home's state ledger, and are answered once that is durable.
//!
//! **The subscription that holds a group's messages is never ahead of its offset.** So a first commit, or one that goes
//! back, waits until the topic's owner has saved a hold from there. Any other is followed only after it is durable.
//!
//! Most clients commit only where they have had a record. So a commit also has the group's other partitions held, whole.

use std::collections::BTreeSet;
use std::task::{Poll, ready};

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::{OffsetCommitRequest, OffsetCommitResponse};
use ledger::Time;
use probe::Bug;
use records::catalogue::{Answer, Question, Refusal};
use security::Right;
use topics::admin::Mark;
use topics::groups::{Followed, Hold, Serial};
use topics::stored::{self, GroupPartition, GroupRecord};

use super::assignment;
use super::visit::{Answers, AtHome, Errand, PATIENCE, code_of};
use crate::frame::Head;
use crate::homes::follows::letter;
use crate::homes::membership::Phase;
use crate::names::partition_named;

/// As in Kafka.
const METADATA_BYTES_MAX: usize = 4096;
/// The bytes of metadata that an offset's fixed charge covers. An application that stores more does so in few partitions.
const LARGE_METADATA_MAX: (usize, usize) = (256, 1024);

/// One partition's offset.
struct Item {
    partition: GroupPartition,
    commit: stored::Commit,
    wait: Wait,
}

enum Wait {
    /// For the owner's answer to the question with this number.
    Hold(u64),
    /// For the catalogue to say whether the topic exists, since its shard did not have it at this mark.
    Catalogue(u64, Mark),
    /// For the owner to have made it.
    Creation(u64),
    Nothing,
}

pub struct Commit {
    request: OffsetCommitRequest,
    /// In the request's order, once it has begun. The partitions that are only to be held follow.
    items: Option<Vec<Result<Item, Code>>>,
    is_written: bool,
    deadline: Option<Time>,
}

impl Commit {
    pub fn new(request: OffsetCommitRequest) -> Self {
        Self { request, items: None, is_written: false, deadline: None }
    }

    /// A consumer that chooses its own partitions is no member, and may commit only while the group has none.
    fn check_member(&self, at: &mut AtHome) -> Result<(), Code> {
        let (request, now, membership) = (&self.request, at.cx.now(), &mut at.group().membership);
        let generation = request.generation_id_or_member_epoch;
        if generation < 0 && membership.group().members.is_empty() {
            return Ok(());
        }
        if !probe::planted(Bug::FormerMemberCommits) {
            membership.check(&request.member_id, request.group_instance_id.as_deref(), generation, now)?;
        }
        if let Phase::Assigning(_) = membership.phase() { Err(Code::RebalanceInProgress) } else { Ok(()) }
    }

    /// The group's partitions that neither have an offset nor are to get one now.
    fn unheld(&self, at: &mut AtHome) -> BTreeSet<GroupPartition> {
        let group = at.group();
        let saved = group.membership.group();
        if group.held_generation == Some(saved.generation) || probe::planted(Bug::QuietPartitionIsNotHeld) {
            return BTreeSet::new();
        }
        let mut unheld = BTreeSet::from_iter(assignment::partitions_of(saved));
        at.commits(|commits| unheld.retain(|it| !commits.contains_key(it)));
        self.asked().for_each(|(partition, ..)| _ = unheld.remove(&partition));
        unheld
    }

    /// Each partition of the request, with its offset and its metadata.
    fn asked(&self) -> impl Iterator<Item = (GroupPartition, i64, &str)> {
        self.request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|it| {
                let partition = GroupPartition(topic.name.as_str().into(), it.partition_index);
                (partition, it.committed_offset, it.committed_metadata.as_deref().unwrap_or_default())
            })
        })
    }

    fn begin(&self, at: &mut AtHome) -> Vec<Result<Item, Code>> {
        let (serial, mut new, unheld) = (Serial(at.tenure, at.homes.next_count()), 0, self.unheld(at));
        let mut large = at.commits(|commits| {
            commits.values().filter(|it| it.metadata.len() > LARGE_METADATA_MAX.0).count()
        });
        let mut begin = |partition: GroupPartition, index: u64, metadata: &str, serial: Serial| {
            let login = &at.session.login;
            let topic = partition_named(login.namespace(), &partition.0, partition.1, at.cx.lane)
                .or(Err(Code::UnknownTopicOrPartition))?;
            login
                .require(&topic, &[Right::Consume, Right::Admin], at.cx)
                .or(Err(Code::TopicAuthorizationFailed))?;
            let earlier = at
                .commits(|commits| commits.get(&partition).cloned())
                .filter(|earlier| earlier.topic == topic);
            let is_large = |metadata: &str| metadata.len() > LARGE_METADATA_MAX.0;
            let grows = is_large(metadata) && !earlier.as_ref().is_some_and(|it| is_large(&it.metadata));
            large += usize::from(grows);
            if metadata.len() > METADATA_BYTES_MAX || (grows && large > LARGE_METADATA_MAX.1) {
                return Err(Code::OffsetMetadataTooLarge);
            }
            new += usize::from(earlier.is_none());
            if earlier.is_none() && !at.group().has_room_for(new, metadata.len()) {
                return Err(at.cx.report_shortage("memory for another offset"));
            }
            // The owner is asked every time, since the topic may have been made anew after the last commit.
            let commit = stored::Commit { topic, ordinal: None, index, metadata: metadata.into(), serial };
            let wait =
                if probe::planted(Bug::CommitBeforeHold) { Wait::Nothing } else { ask_for_hold(&commit, at) };
            Ok(Item { partition, commit, wait })
        };
        let mut items = Vec::from_iter(self.asked().map(|(partition, offset, metadata)| {
            begin(partition, offset.try_into().or(Err(Code::InvalidRequest))?, metadata, serial)
        }));
        // Any member's commit there must count as the later, even if it is on its way already.
        let lowest = Serial(serial.0, 0);
        items.extend(unheld.into_iter().map(|it| begin(it, stored::Commit::NO_INDEX, "", lowest)));
        items
    }
}

fn ask_for_hold(commit: &stored::Commit, at: &mut AtHome) -> Wait {
    let hold = commit.offset().map_or(Hold::Exactly(0), Hold::AtLeast);
    let follow = letter(&at.name(), commit, hold, false, at.cx);
    Wait::Hold(at.homes.follows.ask(at.session.client, follow, at.cx))
}

impl Item {
    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<(), Code>> {
        match self.wait {
            Wait::Hold(number) => match at.homes.follows.answer(at.session.client, number) {
                None => return Poll::Pending,
                Some(Followed::Done(ordinal)) => self.commit.ordinal = Some(ordinal),
                Some(Followed::Refused | Followed::Saved) => {
                    let what =
                        "a topic that has no room for its subscription, or on which another uses the name";
                    return Poll::Ready(Err(at.cx.report_shortage(what)));
                }
                Some(Followed::Gone) => return Poll::Ready(Err(Code::UnknownTopicOrPartition)),
                Some(Followed::NoTopic(mark)) => {
                    let question = Question::Partitions {
                        topic: self.commit.topic.path().as_ref().into(),
                        may_create: false,
                    };
                    self.wait = Wait::Catalogue(at.cx.ask(at.session.client, question), mark);
                    return Poll::Pending;
                }
            },
            Wait::Catalogue(number, mark) => match at.session.answers.remove(&number) {
                None => return Poll::Pending,
                Some(Some(Answer::Partitions(0))) if probe::planted(Bug::UnusedPartitionIsNotHeld) => {}
                Some(Some(Answer::Partitions(0))) => {
                    let follow = letter(&at.name(), &self.commit, Hold::Later(mark), false, at.cx);
                    self.wait = Wait::Creation(at.homes.follows.ask(at.session.client, follow, at.cx));
                    return Poll::Pending;
                }
                Some(Some(Answer::Refused(Refusal::NotFound(_)))) => {
                    return Poll::Ready(Err(Code::UnknownTopicOrPartition));
                }
                Some(_) => return Poll::Ready(Err(Code::CoordinatorLoadInProgress)),
            },
            Wait::Creation(number) => {
                match at.homes.follows.answer(at.session.client, number) {
                    Some(Followed::Refused) => {
                        return Poll::Ready(Err(at.cx.report_shortage("room for a topic")));
                    }
                    Some(_) => self.wait = ask_for_hold(&self.commit, at),
                    None => {}
                }
                return Poll::Pending;
            }
            Wait::Nothing => {}
        }
        self.wait = Wait::Nothing;
        Poll::Ready(Ok(()))
    }

    /// Writes it, and returns whether it must be followed.
    fn write(&self, at: &mut AtHome) -> bool {
        let earlier = at.commits(|commits| commits.get(&self.partition).cloned());
        // One that has come meanwhile has moved the hold, and counts as the later.
        let is_overtaken = earlier.as_ref().is_some_and(|earlier| earlier.serial > self.commit.serial);
        // Clients repeat their commits every few seconds, even for partitions on which nothing happens.
        let is_repeat = earlier
            .is_some_and(|earlier| stored::Commit { serial: self.commit.serial, ..earlier } == self.commit);
        if !is_overtaken && !is_repeat {
            at.change(GroupRecord::Committed(self.partition.clone(), self.commit.clone()));
        }
        !is_overtaken && !is_repeat && self.commit.offset().is_some()
    }
}

impl Errand for Commit {
    /// Each partition's code.
    type Outcome = Vec<i16>;

    fn group(&self) -> &str {
        &self.request.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Vec<i16>, Code>> {
        if !self.is_written {
            // A member may have been replaced while its commit waited.
            self.check_member(at)?;
            let mut items = self.items.take().unwrap_or_else(|| self.begin(at));
            let mut is_waiting = false;
            for item in &mut items {
                match item.as_mut().map_or(Poll::Ready(Ok(())), |item| item.poll(at)) {
                    Poll::Ready(Ok(())) => {}
                    Poll::Ready(Err(code)) => *item = Err(code),
                    Poll::Pending if at.cx.is_overdue(&mut self.deadline, PATIENCE) => {
                        *item = Err(Code::CoordinatorLoadInProgress)
                    }
                    Poll::Pending => is_waiting = true,
                }
            }
            let items = self.items.insert(items);
            if is_waiting {
                return Poll::Pending;
            }
            self.is_written = true;
            let mut follows = Vec::new();
            for item in items.iter().flatten() {
                if item.write(at) {
                    let follow =
                        letter(&at.name(), &item.commit, Hold::Exactly(item.commit.index), false, at.cx);
                    follows.push(((at.key.clone(), item.partition.clone()), follow));
                }
            }
            at.follow_once_durable(follows);
            if items.iter().all(Result::is_ok) {
                let group = at.group();
                group.held_generation = Some(group.membership.group().generation);
            }
        }
        if !probe::planted(Bug::CommitBeforeSaved) {
            ready!(at.confirm())?;
        }
        Poll::Ready(Ok(self.items.iter().flatten().map(code_of).collect()))
    }
}

impl Answers for Commit {
    fn answer(&self, head: Head, outcome: Result<Vec<i16>, Code>) -> Vec<u8> {
        let (failure, mut codes) = (code_of(&outcome), outcome.unwrap_or_default().into_iter());
        let topics = self.request.topics.iter().map(|topic| {
            let each = topic.partitions.iter().map(|asked| {
                let answer =
                    OffsetCommitResponsePartition::default().with_partition_index(asked.partition_index);
                answer.with_error_code(codes.next().unwrap_or(failure))
            });
            OffsetCommitResponseTopic::default().with_name(topic.name.clone()).with_partitions(each.collect())
        });
        head.answer(&OffsetCommitResponse::default().with_topics(topics.collect()))
    }
}
