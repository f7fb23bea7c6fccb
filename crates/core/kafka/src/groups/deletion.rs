//! OffsetDelete, and the deletion of a whole group. **A deletion only writes records.** The home ends the holds once those
//! are durable, so a deletion that fails has released nothing, and one that is interrupted is finished.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{GroupId, OffsetDeleteRequest, OffsetDeleteResponse};
use ledger::Time;
use smol_str::SmolStr;
use topics::stored::{Commit, GroupPartition, GroupRecord, Release};

use super::assignment::used_topics;
use super::visit::{Answers, AtHome, Errand, code_of};
use crate::frame::Head;
use crate::names::{indices_of, partition_named, whole_topic};

/// For how long the answer waits for the holds to end, and how often it looks. They end all the same.
const RELEASE_WAIT: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(5));

/// Topics by their names in Kafka's protocol.
type Names = BTreeSet<SmolStr>;

pub struct Deletion {
    pub name: GroupId,
    /// Without these, all of its offsets go, and the group with them.
    partitions: Option<BTreeMap<SmolStr, BTreeSet<i32>>>,
    /// Once it is written, the topics that were spared because the group's members use them.
    outcome: Option<Result<Names, Code>>,
    deadline: Option<Time>,
}

impl Deletion {
    pub fn new(name: GroupId, partitions: Option<BTreeMap<SmolStr, BTreeSet<i32>>>) -> Self {
        Self { name, partitions, outcome: None, deadline: None }
    }

    fn write(&self, at: &mut AtHome) -> Result<Names, Code> {
        if !at.exists() {
            return Err(Code::GroupIdNotFound);
        }
        let group = at.group().membership.group();
        let Some(partitions) = &self.partitions else {
            group.members.is_empty().then_some(()).ok_or(Code::NonEmptyGroup)?;
            let names = at.commits(|all| Names::from_iter(all.keys().map(|it| it.0.clone())));
            names.iter().for_each(|name| delete_in(name, |_| true, at));
            return Ok(Names::new());
        };
        let used = used_topics(group).ok_or(Code::NonEmptyGroup)?;
        for (name, meant) in partitions.iter().filter(|(name, _)| !used.contains(*name)) {
            delete_in(name, |index| meant.contains(&index), at);
        }
        Ok(used)
    }
}

/// A group holds all of a topic for as long as it has any offset there, and then none of it.
fn delete_in(name: &SmolStr, is_meant: impl Fn(i32) -> bool, at: &mut AtHome) {
    let (partition, serial) = (|index| GroupPartition(name.clone(), index), at.next_serial());
    let own = at.stored(|group| Vec::from_iter(group.commits_in(name).map(|(at, it)| (at.1, it.clone()))));
    let mut records = BTreeMap::new();
    if own.iter().any(|(index, commit)| !is_meant(*index) && !commit.is_stand_in()) {
        for (index, commit) in own.into_iter().filter(|&(index, _)| is_meant(index)) {
            let commit = Commit { index: Commit::NO_INDEX, metadata: "".into(), serial, ..commit };
            records.insert(index, GroupRecord::Committed(partition(index), commit));
        }
    } else if !own.is_empty() {
        // A partition that a growth has added has a hold before it has a record.
        let (namespace, lane) = (at.session.login.namespace(), &*at.cx.lane);
        let all = whole_topic(namespace, name).map_or(0..0, |whole| indices_of(&whole, lane));
        let all = all.filter_map(|index| Some((index, partition_named(namespace, name, index, lane).ok()?)));
        for (index, topic) in all.chain(own.into_iter().map(|(index, commit)| (index, commit.topic))) {
            records.insert(index, GroupRecord::Releasing(partition(index), Release { topic, serial }));
        }
    }
    for (index, record) in records {
        at.change(record);
        at.homes.follows.mark((at.key.clone(), partition(index)));
    }
}

impl Errand for Deletion {
    type Outcome = Names;

    fn group(&self) -> &str {
        &self.name
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Names, Code>> {
        if self.outcome.is_none() {
            self.outcome = Some(self.write(at));
        }
        // A refusal waits too. An earlier deletion, because of which the group is not found, may not be durable yet.
        ready!(at.confirm())?;
        if at.stored(|group| !group.releases().is_empty())
            && !at.cx.is_overdue(&mut self.deadline, RELEASE_WAIT.0)
        {
            at.cx.wake_after(RELEASE_WAIT.1);
            return Poll::Pending;
        }
        Poll::Ready(self.outcome.take().expect("it has been written"))
    }
}

pub struct DeleteOffsets(OffsetDeleteRequest, Deletion);

impl DeleteOffsets {
    pub fn new(request: OffsetDeleteRequest) -> Self {
        let mut partitions = BTreeMap::<SmolStr, BTreeSet<i32>>::new();
        for topic in &request.topics {
            let own = partitions.entry(topic.name.as_str().into()).or_default();
            own.extend(topic.partitions.iter().map(|it| it.partition_index));
        }
        let deletion = Deletion::new(request.group_id.clone(), Some(partitions));
        Self(request, deletion)
    }
}

impl Errand for DeleteOffsets {
    type Outcome = Names;

    fn group(&self) -> &str {
        self.1.group()
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Names, Code>> {
        self.1.poll(at)
    }
}

impl Answers for DeleteOffsets {
    fn answer(&self, head: Head, outcome: Result<Names, Code>) -> Vec<u8> {
        let topics = self.0.topics.iter().filter_map(|topic| {
            let is_spared = outcome.as_ref().ok()?.contains(topic.name.as_str());
            let each = topic.partitions.iter().map(|it| {
                OffsetDeleteResponsePartition::default()
                    .with_partition_index(it.partition_index)
                    .with_error_code(if is_spared { Code::GroupSubscribedToTopic.code() } else { 0 })
            });
            Some(
                OffsetDeleteResponseTopic::default()
                    .with_name(topic.name.clone())
                    .with_partitions(each.collect()),
            )
        });
        head.answer(
            &OffsetDeleteResponse::default().with_error_code(code_of(&outcome)).with_topics(topics.collect()),
        )
    }
}
