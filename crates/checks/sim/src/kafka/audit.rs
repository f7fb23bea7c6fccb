//! What all of Kafka's clients have been told about their topic.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::check::ensure;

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

#[derive(Default)]
pub struct Audit {
    by_offset: BTreeMap<i64, Scan>,
    by_scan: BTreeMap<Scan, i64>,
    pub is_winding_down: bool,
}

impl Audit {
    /// A receipt or a fetch has shown a record at this offset.
    pub fn note(&mut self, offset: i64, scan: Scan) {
        let first = *self.by_offset.entry(offset).or_insert(scan);
        ensure!(first == scan, Order, "the offset {offset} names both {first:?} and {scan:?}");
        let place = *self.by_scan.entry(scan).or_insert(offset);
        ensure!(place == offset, StoredOnce, "{scan:?} is at both {place} and {offset}");
        let offset_of = |step| self.by_scan.get(&(scan.0, scan.1 + step)).copied();
        ensure!(
            offset_of(-1).is_none_or(|before| before < offset)
                && offset_of(1).is_none_or(|after| after > offset),
            Order,
            "{scan:?} at {offset} is out of its producer's order"
        );
    }

    /// The offset after the last record that anybody has been shown.
    pub fn end(&self) -> i64 {
        self.by_offset.last_key_value().map_or(0, |(offset, _)| offset + 1)
    }

    /// A consumer has been led from one offset to another without a record. Retention may have taken what lies before
    /// `released`. Otherwise offsets leap only where something may be lost, as after a roll call without its nodes.
    pub fn check_gap(&self, gap: std::ops::Range<i64>, released: i64) {
        let held = gap.start.max(released).min(gap.end)..gap.end;
        let is_leap = gap.end - gap.start >= LEAP_MIN && self.by_offset.range(held.clone()).next().is_none();
        ensure!(held.is_empty() || is_leap, NeverLost, "a consumer is led over the offsets {held:?}");
    }
}
