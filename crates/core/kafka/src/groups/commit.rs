//! OffsetCommit. All of a request's offsets are one write to the home's state ledger, and are answered once that is durable.
//!
//! **The subscription that holds a group's messages is never ahead of its offset.** So a first commit, or one that goes
//! back, waits until the topic's owner has saved a hold from there. Any other is followed only after it is durable.
//!
//! Most clients commit only where they have had a record. So **a group holds every partition of a topic in which it
//! commits**, or which its members are assigned. Each partition without an offset gets a stand-in in the same write.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::{OffsetCommitRequest, OffsetCommitResponse};
use ledger::Time;
use probe::Bug;
use security::Right;
use smol_str::SmolStr;
use topics::groups::Serial;
use topics::stored::{self, GroupPartition};

use super::assignment::assigned_topics;
use super::claim::Claim;
use super::visit::{Answers, AtHome, Errand, PATIENCE, code_of};
use crate::frame::Head;
use crate::homes::membership::Phase;
use crate::names::{indices_of, partition_named, whole_topic};

/// As in Kafka.
const METADATA_BYTES_MAX: usize = 4096;
/// An offset's metadata may grow to this size even while its namespace is short of memory.
const SMALL_METADATA_BYTES: usize = 256;
const RIGHTS: &[Right] = &[Right::Consume, Right::Admin];

type Item = Result<Claim, Code>;

pub struct Commit {
    request: OffsetCommitRequest,
    /// In the request's order, once it has begun.
    asked: Option<Vec<Item>>,
    /// The other partitions of its topics that have no record.
    stand_ins: BTreeMap<GroupPartition, Item>,
    /// Those whose records may be left from a deleted topic of the same name.
    checks: BTreeMap<GroupPartition, Item>,
    is_written: bool,
    deadline: Option<Time>,
}

/// The claims that are begun together, with the records and the bytes that they will add.
struct Batch(Serial, usize, usize);

impl Batch {
    fn claim(&mut self, partition: GroupPartition, index: u64, metadata: &str, at: &mut AtHome) -> Item {
        let login = &at.session.login;
        let topic = partition_named(login.namespace(), &partition.0, partition.1, at.cx.lane)
            .or(Err(Code::UnknownTopicOrPartition))?;
        login.require(&topic, RIGHTS, at.cx).or(Err(Code::TopicAuthorizationFailed))?;
        if metadata.len() > METADATA_BYTES_MAX {
            return Err(Code::OffsetMetadataTooLarge);
        }
        let had = at.commits(|commits| commits.get(&partition).map(|it| it.metadata.len()));
        if had.is_none_or(|had| metadata.len() > had.max(SMALL_METADATA_BYTES)) {
            let Self(_, parts, bytes) = self;
            (*parts, *bytes) =
                (*parts + usize::from(had.is_none()), *bytes + metadata.len() - had.unwrap_or(0));
            if !at.group().has_room_for(*parts, *bytes) {
                return Err(at.cx.report_shortage("memory for another offset"));
            }
        }
        // The owner is asked every time, since the topic may have been made anew after the last commit.
        let commit =
            stored::Commit { topic, ordinal: None, index, metadata: metadata.into(), serial: self.0 };
        Ok(Claim::new(partition, commit, at))
    }
}

impl Commit {
    pub fn new(request: OffsetCommitRequest) -> Self {
        let (stand_ins, checks) = Default::default();
        Self { request, asked: None, stand_ins, checks, is_written: false, deadline: None }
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

    fn begin(&self, at: &mut AtHome) -> Vec<Item> {
        let (mut batch, mut items) = (Batch(at.next_serial(), 0, 0), Vec::new());
        for topic in &self.request.topics {
            let name = SmolStr::from(topic.name.as_str());
            items.extend(topic.partitions.iter().map(|it| {
                let partition = GroupPartition(name.clone(), it.partition_index);
                let metadata = it.committed_metadata.as_deref().unwrap_or_default();
                // KafkaJS resets a group by committing -1 or -2, and expects to be told that again.
                batch.claim(partition, it.committed_offset.cast_unsigned(), metadata, at)
            }));
        }
        items
    }

    /// Returns whether every claim has its outcome.
    fn await_claims(&mut self, at: &mut AtHome) -> bool {
        let (others, mut is_over) = (self.stand_ins.values_mut().chain(self.checks.values_mut()), true);
        for item in self.asked.iter_mut().flatten().chain(others) {
            match item.as_mut().map_or(Poll::Ready(Ok(())), |claim| claim.poll(at)) {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(code)) => *item = Err(code),
                Poll::Pending if at.cx.is_overdue(&mut self.deadline, PATIENCE) => {
                    *item = Err(Code::CoordinatorLoadInProgress)
                }
                Poll::Pending => is_over = false,
            }
        }
        is_over
    }

    /// Claims what else the group must hold, now that the request's partitions are held. Returns whether there was any.
    fn claim_others(&mut self, at: &mut AtHome) -> bool {
        let asked = || self.asked.iter().flatten().flatten();
        let is_in_vain = !self.is_whole() || asked().next().is_none();
        if is_in_vain || probe::planted(Bug::QuietPartitionIsNotHeld) {
            return false;
        }
        // Each topic, with whether it may have been made anew since its other partitions' records were written.
        let mut topics = BTreeMap::<SmolStr, bool>::new();
        for claim in asked() {
            *topics.entry(claim.partition.0.clone()).or_default() |= claim.predecessor(at).is_none();
        }
        let group = at.group();
        if group.held_generation != Some(group.membership.group().generation) {
            assigned_topics(group.membership.group())
                .into_iter()
                .for_each(|it| _ = topics.entry(it).or_default());
        }
        let own = BTreeSet::from_iter(asked().map(|claim| &claim.partition));
        let (mut batch, before) = (Batch(at.next_serial(), 0, 0), self.stand_ins.len() + self.checks.len());
        for (name, may_be_new) in topics {
            let login = &at.session.login;
            let whole = whole_topic(login.namespace(), &name).ok().filter(|it| login.may(it, RIGHTS));
            let all = whole.map_or(0..0, |whole| indices_of(&whole, at.cx.lane));
            for partition in all.map(|index| GroupPartition(name.clone(), index)) {
                if own.contains(&partition) || self.stand_ins.contains_key(&partition) {
                    continue;
                }
                let is_doubted = may_be_new && !self.checks.contains_key(&partition);
                match at.commits(|commits| commits.get(&partition).map(|it| is_doubted.then(|| it.clone()))) {
                    None => {
                        let claim = batch.claim(partition.clone(), stored::Commit::NO_INDEX, "", at);
                        let is_short = matches!(claim, Err(Code::CoordinatorLoadInProgress));
                        self.stand_ins.insert(partition, claim);
                        if is_short {
                            return true;
                        }
                    }
                    Some(Some(commit)) => {
                        self.checks.insert(partition.clone(), Ok(Claim::check(partition, commit, at)));
                    }
                    Some(None) => {}
                }
            }
        }
        self.stand_ins.len() + self.checks.len() > before
    }

    /// Whether each of the other partitions is held, or needs no hold.
    fn is_whole(&self) -> bool {
        let mut others = self.stand_ins.values().chain(self.checks.values());
        !others.any(|item| matches!(item, Err(Code::CoordinatorLoadInProgress)))
    }

    fn write(&mut self, at: &mut AtHome) {
        let is_whole = self.is_whole();
        for item in self.asked.iter_mut().flatten() {
            match item {
                // A first offset promises the whole topic. A later one only moves what is held already.
                Ok(claim) if !is_whole && claim.predecessor(at).is_none_or(|it| it.is_stand_in()) => {
                    *item = Err(Code::CoordinatorLoadInProgress)
                }
                Ok(claim) => claim.write(at),
                Err(_) => {}
            }
        }
        if self.asked.iter().flatten().any(Result::is_ok) {
            self.stand_ins.values().flatten().for_each(|claim| claim.stand_in(at));
            if !at.is_admins() {
                at.adopt();
            }
            let group = at.group();
            group.held_generation = is_whole.then_some(group.membership.group().generation);
        }
        at.homes.follows.forget(at.session.client);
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
            if self.asked.is_none() {
                self.asked = Some(self.begin(at));
            }
            loop {
                if !self.await_claims(at) {
                    return Poll::Pending;
                }
                if !self.claim_others(at) {
                    break;
                }
            }
            self.is_written = true;
            self.write(at);
        }
        if !probe::planted(Bug::CommitBeforeSaved) {
            ready!(at.confirm())?;
        }
        Poll::Ready(Ok(self.asked.iter().flatten().map(code_of).collect()))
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
