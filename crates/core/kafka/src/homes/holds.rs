//! What a group holds follows from its saved records, and from nothing else.
//!
//! A call may only tighten a hold. **Whatever loosens one is sent from here, once its cause is durable**, and is repeated
//! until it is answered. So neither a connection that closes nor a home that has been deposed can release a record.

use records::TopicName;
use records::partitions::partition_of;
use smol_str::SmolStr;
use topics::StoredGroup;
use topics::groups::{Follow, Followed, Hold, Reminder, Serial};
use topics::stored::{Commit, GroupPartition, GroupRecord, Release, SavedGroup};
use topics::transactions::Letter;

use super::{Homes, NOBODY_YET, home_of, split};
use crate::context::Cx;
use crate::names::name_of;

/// The letter about a commit, which `hold` makes of its offset. If the commit has an ordinal, the owner checks that.
pub fn letter(key: &str, commit: &Commit, hold: fn(Option<u64>) -> Hold, cx: &Cx) -> Follow {
    let hold = hold(commit.held_from());
    Follow { ordinal: commit.ordinal, ..letter_to(&commit.topic, key, (hold, commit.serial), cx) }
}

/// A letter for whichever topic has this name.
pub fn letter_to(topic: &TopicName, key: &str, (hold, serial): (Hold, Serial), cx: &Cx) -> Follow {
    let (group, asker) = (split(key).1.into(), (cx.lane.id(), 0));
    Follow { topic: topic.clone(), ordinal: None, group, hold, serial, asker }
}

/// An earlier build took commits under a partition's own name too. This is the offset that shares such a record's hold.
fn twin_of(partition: &GroupPartition, group: &StoredGroup) -> Option<GroupPartition> {
    let (whole, index) = partition_of(&partition.0)?;
    let twin = GroupPartition(whole.into(), index.try_into().ok()?);
    (group.commits().get(&twin)?.topic.local_name() == partition.0).then_some(twin)
}

impl Homes {
    /// Has each hold that may differ from its record brought in line with that, as soon as the record is durable.
    pub fn derive_holds(&mut self, cx: &mut Cx) {
        while let Some((key, partitions)) = self.follows.take_due() {
            let home = home_of(&key);
            let Some(tenure) = self.refresh(&home, cx) else { continue };
            // No commit of these partitions waits, so the serial is above that of every letter which they have had.
            let serial = Serial(tenure, self.next_count());
            let follows = Vec::from_iter(partitions.into_iter().filter_map(|partition| {
                let follow = self.derive(&key, &partition, serial, &home, cx)?;
                Some(((key.clone(), partition), follow))
            }));
            self.settle(&key, cx);
            if !follows.is_empty() {
                let (lane, number) = (cx.lane.id(), cx.fresh_id());
                let mut store = cx.lane.group_store(&home).expect("it has been entered");
                store.post_when_durable(Letter::Followed(lane, number, Followed::Saved));
                self.follows.want_after(number, follows);
            }
        }
    }

    fn derive(
        &mut self,
        key: &SmolStr,
        partition: &GroupPartition,
        serial: Serial,
        home: &TopicName,
        cx: &mut Cx,
    ) -> Option<Follow> {
        let mut store = cx.lane.group_store(home)?;
        let group = store.groups().get(key)?;
        if let Some(twin) = twin_of(partition, group) {
            store.change(key, GroupRecord::Uncommitted(partition.clone()));
            self.follows.mark((key.clone(), twin));
            return None;
        }
        match group.commits().get(partition).cloned() {
            Some(commit) => Some(letter(key, &Commit { serial, ..commit }, Hold::exactly, cx)),
            None => {
                let topic = group.releases().get(partition)?.topic.clone();
                // A commit that has failed must not end the hold that an added partition was born with.
                let hold =
                    if group.commits_in(&partition.0).next().is_some() { Hold::Whole } else { Hold::Nothing };
                Some(letter_to(&topic, key, (hold, serial), cx))
            }
        }
    }

    /// Has a hold derived that its owner is in doubt about. If it has no record, it gets one by which it ends.
    pub fn on_reminder(&mut self, Reminder { key, topic }: Reminder, cx: &mut Cx) {
        let (home, whole) = (home_of(&key), topic.whole());
        // The owner asks again.
        let std::task::Poll::Ready(Ok(tenure)) = self.enter(&home, cx) else { return };
        let Some(name) = name_of(whole.as_ref().unwrap_or(&topic)) else { return };
        let index = whole.and(topic.partition_index()).unwrap_or(0).cast_signed();
        let (own, second) =
            (GroupPartition(name.into(), index), GroupPartition(topic.local_name().into(), 0));
        let serial = Serial(tenure, self.next_count());
        let mut store = cx.lane.group_store(&home).expect("it has been entered");
        let has_record = |partition: &&GroupPartition| {
            let group = store.groups().get(&key);
            group.is_some_and(|it| {
                it.commits().contains_key(partition) || it.releases().contains_key(partition)
            })
        };
        let recorded = [&own, &second].into_iter().find(has_record).cloned();
        if recorded.is_none() {
            if !store.groups().contains_key(&key) {
                let subject = self
                    .groups
                    .get(&key)
                    .map_or(NOBODY_YET.into(), |it| it.membership.group().subject.clone());
                store.change(&key, GroupRecord::Settled(SavedGroup { subject, ..SavedGroup::default() }));
            }
            store.change(&key, GroupRecord::Releasing(own.clone(), Release { topic, serial }));
            self.group_for(&key, NOBODY_YET, cx);
        }
        self.follows.mark((key, recorded.unwrap_or(own)));
    }

    /// Takes what an owner has said of a record, unless there has been another since.
    pub fn on_followed(
        &mut self,
        key: &SmolStr,
        partition: GroupPartition,
        follow: &Follow,
        answer: Followed,
        cx: &mut Cx,
    ) {
        let mut store = cx.lane.group_store(&home_of(key)).expect("it has been entered");
        let Some(group) = store.groups().get(key) else { return };
        let commit = group.commits().get(&partition).filter(|commit| {
            commit.serial <= follow.serial
                && (&commit.topic, commit.ordinal) == (&follow.topic, follow.ordinal)
        });
        let is_released =
            group.releases().get(&partition).is_some_and(|release| release.serial < follow.serial);
        let record = match (commit, answer) {
            _ if is_released => GroupRecord::Uncommitted(partition),
            (Some(commit), Followed::Done(ordinal) | Followed::WasEmpty(ordinal, _))
                if commit.ordinal != Some(ordinal) =>
            {
                GroupRecord::Committed(partition, Commit { ordinal: Some(ordinal), ..commit.clone() })
            }
            // In a new topic of that name, the offset would name another record.
            (Some(_), Followed::Gone) => {
                self.groups.get_mut(key).into_iter().for_each(|group| group.held_generation = None);
                GroupRecord::Uncommitted(partition)
            }
            _ => return,
        };
        store.change(key, record);
        self.settle(key, cx);
    }
}
