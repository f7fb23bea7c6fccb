//! What all of Kafka's clients have been told, and what they are to do next.

use std::ops::Range;
use std::time::Duration;

use ledger::{ShardId, Time};
use records::TopicName;
use topics::groups::home_of;

use super::TOPIC;
use super::offsets::Offsets;
use super::records::Records;
use crate::env::Env;
use crate::scenario::{NAMESPACE, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Busy,
    /// Nobody uses a group, since any call could mend a hold. The holds must come to equal the offsets by themselves.
    Settling,
    /// Only the admins read the offsets, which must be just what is held.
    Comparing,
    /// The members read to the end and commit that, and no backlog may be left.
    Draining,
}

pub struct Audit {
    pub phase: Phase,
    since: Time,
    pub partitions: Vec<Records>,
    pub groups: Vec<Offsets>,
    /// Until when each group's members stay away.
    pub holidays: Vec<Time>,
    has_retention: bool,
    time_to_live: Option<Duration>,
    evicts: bool,
    restores: bool,
}

impl Audit {
    /// With no partitions the topic is a plain one.
    pub fn new(scenario: &Scenario, partitions: u32, groups: usize) -> Self {
        let (topic, shards) = (TopicName::parse(TOPIC).expect("it is well formed"), scenario.settings.shards);
        let name_of = |index| topic.partition(index).ok().filter(|_| partitions > 0).unwrap_or(topic.clone());
        let partitions =
            Vec::from_iter((0..partitions.max(1)).map(|index| Records::new(name_of(index), scenario)));
        let offsets_of = |number| {
            let group = format!("group-{number}");
            let home = home_of(&format!("{NAMESPACE}/{group}"));
            Offsets::new(group, ShardId::of_topic(&home.to_string(), shards), partitions.len())
        };
        Self {
            phase: Phase::Busy,
            since: Time(0),
            groups: (0..groups).map(offsets_of).collect(),
            holidays: vec![Time(0); groups],
            partitions,
            has_retention: scenario.retention.is_some(),
            time_to_live: scenario.retention.and_then(|it| it.ttl_seconds).map(Duration::from_secs),
            evicts: scenario.evicts(),
            restores: scenario.restores_metadata(),
        }
    }

    /// Notes the shards that a restore has set back. A rebuild excuses nothing.
    pub fn note_losses(&mut self, env: &Env) {
        let has_lost = |shard| self.restores && env.checker.has_strayed(shard);
        for (index, records) in self.partitions.iter_mut().enumerate().filter(|(_, it)| has_lost(it.shard)) {
            records.has_lost = true;
            self.groups.iter_mut().for_each(|group| group.on_lost(index));
        }
        self.groups.iter_mut().for_each(|group| group.has_lost |= has_lost(group.home));
    }

    /// A member of this group has been led over these offsets.
    pub fn check_gap(&self, group: usize, partition: usize, gap: Range<i64>, now: Time) {
        let records = &self.partitions[partition];
        if gap.is_empty() || !self.has_retention {
            return records.check_gap(gap, 0);
        }
        let holds = self.groups[group].holds_since(partition).filter(|_| !self.evicts);
        let kept_from = holds.map_or(i64::MAX, |(since, released)| {
            let expired = self.time_to_live.map_or(0, |it| now.0.saturating_sub(it.as_micros() as u64));
            records.younger_than(since.max(Time(expired))).max(released)
        });
        records.check_gap(gap, kept_from);
    }

    pub fn enter(&mut self, phase: Phase, now: Time) {
        (self.phase, self.since) = (phase, now);
    }

    /// Goes on to the next phase, if the present one lacks nothing.
    pub fn advance(&mut self, now: Time) {
        match self.phase {
            Phase::Settling if self.lack().is_none() => self.enter(Phase::Comparing, now),
            Phase::Comparing if self.lack().is_none() => self.enter(Phase::Draining, now),
            _ => {}
        }
    }

    pub fn unfinished(&self) -> Option<String> {
        let lack = self.lack().or((self.phase != Phase::Draining).then(String::new))?;
        Some(format!("while Kafka's groups are {:?}, {lack}", self.phase))
    }

    fn lack(&self) -> Option<String> {
        self.groups.iter().find_map(|group| {
            let unequal = group.first_unequal(self.since, self.phase != Phase::Settling);
            unequal.or_else(|| self.backlog_of(group).filter(|_| self.phase == Phase::Draining))
        })
    }

    fn backlog_of(&self, group: &Offsets) -> Option<String> {
        self.partitions.iter().enumerate().find_map(|(index, records)| {
            let (told, end, look) =
                (group.last_told(index), records.end(), group.look_since(index, self.since));
            let is_read = told.is_some_and(|told| told >= end || records.has_lost);
            (!is_read || look.is_none_or(|look| look.backlog > 0)).then(|| {
                format!("{} has committed {told:?} of {end} in {index}, and has {look:?}", group.group)
            })
        })
    }
}
