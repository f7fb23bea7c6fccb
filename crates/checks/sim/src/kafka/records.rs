//! What all of Kafka's clients have been told about the records of one partition.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use ledger::{ShardId, Time};
use records::TopicName;

use crate::check::ensure;
use crate::scenario::Scenario;

/// The shortest leap of the offsets. No run has a thousandth as many records.
const LEAP_MIN: i64 = 10 << 23;

/// A record by its producer, and that one's number for it.
pub type Scan = (usize, i32);

pub fn value_of((producer, number): Scan) -> Bytes {
    format!("{producer} {number}").into()
}

pub fn scan_in(value: &[u8]) -> Option<Scan> {
    let (producer, number) = str::from_utf8(value).ok()?.split_once(' ')?;
    Some((producer.parse().ok()?, number.parse().ok()?))
}

pub struct Records {
    pub topic: TopicName,
    pub shard: ShardId,
    /// A restore has undone a part of its shard's history. Of all the promises, only that of the offsets is left.
    pub has_lost: bool,
    /// Whether the run has a restore or a rebuild. No other fault may make the offsets leap.
    may_leap: bool,
    made_at: BTreeMap<Scan, Time>,
    by_offset: BTreeMap<i64, Scan>,
    by_scan: BTreeMap<Scan, i64>,
}

impl Records {
    pub fn new(topic: TopicName, scenario: &Scenario) -> Self {
        let may_leap = scenario.restores_metadata() || scenario.loses_metadata();
        let (shard, (made_at, by_offset, by_scan)) =
            (ShardId::of_topic(&topic.to_string(), scenario.settings.shards), Default::default());
        Self { topic, shard, has_lost: false, may_leap, made_at, by_offset, by_scan }
    }

    pub fn on_made(&mut self, scan: Scan, now: Time) {
        self.made_at.insert(scan, now);
    }

    /// A receipt or a fetch has shown a record at this offset.
    pub fn note(&mut self, offset: i64, scan: Scan) {
        let topic = &self.topic;
        ensure!(
            self.made_at.contains_key(&scan),
            RightAnswer,
            "{topic} has {scan:?}, which nobody sent there"
        );
        let first = *self.by_offset.entry(offset).or_insert(scan);
        ensure!(first == scan, Order, "the offset {offset} of {topic} names both {first:?} and {scan:?}");
        if self.has_lost {
            return;
        }
        let place = *self.by_scan.entry(scan).or_insert(offset);
        ensure!(place == offset, StoredOnce, "{scan:?} is at both {place} and {offset} of {topic}");
        let offset_of = |step| self.by_scan.get(&(scan.0, scan.1 + step)).copied();
        ensure!(
            offset_of(-1).is_none_or(|before| before < offset)
                && offset_of(1).is_none_or(|after| after > offset),
            Order,
            "{scan:?} at {offset} of {topic} is out of its producer's order"
        );
    }

    /// The offset after the last record that anybody has been shown.
    pub fn end(&self) -> i64 {
        self.by_offset.last_key_value().map_or(0, |(offset, _)| offset + 1)
    }

    /// An offset from which on every record is known to have been stored after this time.
    pub fn younger_than(&self, time: Time) -> i64 {
        if self.made_at.values().all(|&made_at| made_at > time) {
            return 0;
        }
        let is_young = |(_, scan): &(_, &Scan)| self.made_at[scan] > time;
        self.by_offset.iter().find(is_young).map_or(i64::MAX, |(&offset, _)| offset)
    }

    /// A consumer has been led from one offset to another without a record. What lies before `kept_from` may be gone.
    /// Otherwise offsets leap only where something may be lost, as after a roll call without its nodes.
    pub fn check_gap(&self, gap: Range<i64>, kept_from: i64) {
        let kept = gap.start.max(kept_from).min(gap.end)..gap.end;
        let before = self.by_offset.range(..gap.start).next_back().map_or(0, |(offset, _)| offset + 1);
        let is_leap = self.may_leap
            && gap.end - before >= LEAP_MIN
            && self.by_offset.range(kept.clone()).next().is_none();
        ensure!(
            kept.is_empty() || is_leap || self.has_lost,
            NeverLost,
            "a consumer is led over the offsets {kept:?} of {}",
            self.topic
        );
    }
}
