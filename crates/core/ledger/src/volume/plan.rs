//! Which records to merge. No promise depends on the choice, as long as they are adjacent and may share a volume.
//!
//! Neighbours that are alike in size go first, so an entry is rewritten only a few times in its life. No volume takes
//! more than a quarter of a long history, because retention frees a ledger only as a whole.

use std::ops::Range;
use std::time::Duration;

use crate::{ClosedGeneration, LedgerId, WallTime};

/// The roll that ends a merge adds a record, so fewer would gain nothing.
const SOURCES_MIN: usize = 3;
const SOURCES_MAX: usize = 32;
/// A draft lists its sources' ledgers, and a roll waits for it to be written.
const LISTED_LEDGERS_MAX: usize = 32 << 10;
/// A volume may hold its shard's history divided by this, but no less and no more than the ranges below say.
const SHARE_DIVISOR: u64 = 4;
const BYTES: Range<u64> = 8 << 20..16 << 30;
/// The upper end bounds a page, which is read whole.
const ORIGINALS: Range<u64> = 32..16 << 10;
/// A larger record waits for this many roll ages, which is a week by default. Most never get so old.
const LARGE_BYTES: u64 = 64 << 20;
const LARGE_WAITS_FOR: u32 = 168;
/// With a bucket, a shard keeps only as many small records as list about this many ledgers together, but no fewer than so
/// many records. Each listed ledger takes some 10 bytes in etcd and in every roll, and 25 in its broker.
const BUCKET_LEDGERS: usize = 8 << 10;
const BUCKET_RECORDS_MIN: usize = 4;
/// There a merge rewrites only pages, so one source may be this much of it.
const BUCKET_SKEW_MAX: f64 = 15.0 / 16.0;
/// What a generation weighs besides its bytes.
const ORIGINAL_WEIGHT: u64 = 4 << 10;

/// When a shard's records are merged.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How many it may keep, beside those that are too large to merge.
    pub records: usize,
    /// The age at which a generation is closed.
    pub roll_age: Duration,
    /// It merges what is only in the bucket, where no entry moves. Otherwise it merges what is on the disks.
    pub is_for_bucket: bool,
}

/// What decides whether records fit in one volume.
#[derive(Clone, Copy, Debug, Default)]
struct Size {
    bytes: u64,
    originals: u64,
    ledgers: usize,
}

impl Size {
    /// In the bucket no entry moves, so bytes do not count.
    fn of(record: &ClosedGeneration, is_in_bucket: bool) -> Self {
        Self {
            bytes: if is_in_bucket { 0 } else { record.bytes() },
            originals: record.originals(),
            ledgers: record.ledgers.len(),
        }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            originals: self.originals + other.originals,
            ledgers: self.ledgers + other.ledgers,
        }
    }

    fn weight(self) -> u64 {
        self.bytes + self.originals * ORIGINAL_WEIGHT
    }

    /// Whether a volume of this size may be part of a history of the size `total`.
    fn fits(self, total: Self) -> bool {
        self.bytes <= (total.bytes / SHARE_DIVISOR).clamp(BYTES.start, BYTES.end)
            && self.originals <= (total.originals / SHARE_DIVISOR).clamp(ORIGINALS.start, ORIGINALS.end)
    }
}

impl Policy {
    /// How many of the newest records are left alone, since consumers and retention are most likely to be at those.
    fn spared(self) -> usize {
        self.records / 4
    }

    /// Whether the shard has too many records, and one that need not be spared has entries of the state ledger.
    pub fn is_held_up(self, history: &[ClosedGeneration]) -> bool {
        (1..history.len()).contains(&self.records)
            && history[..history.len() - self.spared() - 1]
                .iter()
                .any(|it| it.ledgers.contains(LedgerId::STATE))
    }

    /// The records to merge, if the shard has too many, and how many too many that is. None of them `is_busy`.
    pub fn choose(
        self,
        history: &[ClosedGeneration],
        now: WallTime,
        is_busy: impl Fn(&ClosedGeneration) -> bool,
    ) -> Option<(Range<usize>, usize)> {
        self.suited_to(history).choose_as_set(history, now, is_busy)
    }

    /// The policy for a shard whose records are as wide as these.
    fn suited_to(self, history: &[ClosedGeneration]) -> Self {
        let listed: usize = history.iter().map(|record| record.ledgers.len()).sum();
        let affordable = (BUCKET_LEDGERS * history.len() / listed.max(1)).max(BUCKET_RECORDS_MIN);
        Self { records: if self.is_for_bucket { self.records.min(affordable) } else { self.records }, ..self }
    }

    fn choose_as_set(
        self,
        history: &[ClosedGeneration],
        now: WallTime,
        is_busy: impl Fn(&ClosedGeneration) -> bool,
    ) -> Option<(Range<usize>, usize)> {
        if self.records == 0 || history.len() <= self.records {
            return None;
        }
        let sizes: Vec<_> = history.iter().map(|record| Size::of(record, self.is_for_bucket)).collect();
        let total = sizes.iter().copied().fold(Size::default(), Size::plus);
        let may_merge = |index: usize| {
            let age = Duration::from_millis(now.0.saturating_sub(history[index].closed_at.0));
            let must_wait = sizes[index].bytes > LARGE_BYTES && age < self.roll_age * LARGE_WAITS_FOR;
            history[index].is_on_disks() != self.is_for_bucket
                && !must_wait
                && history[index].lost.is_empty()
                && sizes[index].plus(sizes[index]).fits(total)
        };
        let excess =
            (0..history.len()).filter(|&index| may_merge(index)).count().checked_sub(self.records + 1)?;
        let end =
            history[..history.len() - self.spared()].iter().take_while(|it| has_only_topics(it)).count();
        let is_free: Vec<_> = (0..end).map(|index| may_merge(index) && !is_busy(&history[index])).collect();
        let mut best: Option<(f64, Range<usize>)> = None;
        for start in 0..end {
            let (mut sum, mut heaviest) = (Size::default(), 0);
            for next in start..end.min(start + SOURCES_MAX) {
                let count = next + 1 - start;
                sum = sum.plus(sizes[next]);
                heaviest = heaviest.max(sizes[next].weight());
                let fits = sum.fits(total) && (sum.ledgers <= LISTED_LEDGERS_MAX || count <= SOURCES_MIN);
                if !(fits && is_free[next] && have_alike_ids(&history[start], &history[next])) {
                    break;
                }
                let skew = heaviest as f64 / sum.weight() as f64;
                if count >= SOURCES_MIN && best.as_ref().is_none_or(|(least, _)| skew < *least) {
                    best = Some((skew, start..next + 1));
                }
            }
        }
        // A lopsided merge would rewrite a volume for the sake of a few entries, so it waits for a worse excess.
        let is_worth_it = |skew| {
            if self.is_for_bucket { skew <= BUCKET_SKEW_MAX } else { skew <= 0.5 || excess >= self.records }
        };
        best.filter(|(skew, _)| is_worth_it(*skew)).map(|(_, chosen)| (chosen, excess + 1))
    }
}

/// The state ledger is never merged. It moves on by its snapshots.
fn has_only_topics(record: &ClosedGeneration) -> bool {
    // The ledgers that are no topic's have the lowest ID, and the highest ones.
    let highest = record.ledgers.ids().rev().take_while(|ledger| !ledger.is_topic());
    record.ledgers.ids().take(1).chain(highest).all(|ledger| ledger.is_topic() || ledger == LedgerId::INDEX)
}

/// The layout of an ID goes by its generation's format and skips, and must be known without a page.
fn have_alike_ids(first: &ClosedGeneration, other: &ClosedGeneration) -> bool {
    first.format == other.format && first.last().skips() == other.last().skips()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::Archived;
    use crate::volume::{Volume, draft, sort_out};
    use crate::{ClusterId, Extent, GenerationFormat, GenerationId, OpenGeneration};

    const POLICY: Policy = Policy { records: 16, roll_age: Duration::from_secs(3600), is_for_bucket: false };
    const HOUR_MILLIS: u64 = 3_600_000;

    fn closed_in(hour: u64, bytes: u64) -> ClosedGeneration {
        let open = OpenGeneration { id: GenerationId(2 * hour), ..OpenGeneration::default() };
        open.close(
            [(LedgerId(1), Extent { entries: 1, bytes })].into(),
            Vec::new(),
            WallTime(hour * HOUR_MILLIS),
        )
        .unwrap()
    }

    /// With a roll and at most one merge an hour: the most records at any time, and how often a byte is rewritten.
    fn live(hours: u64, bytes_an_hour: u64) -> (usize, f64) {
        let (mut history, mut most, mut rewritten, mut written) = (Vec::new(), 0, 0, 0);
        for hour in 1..=hours {
            // Days are busier than nights.
            let bytes = bytes_an_hour * (6 + hour % 24) / 18;
            written += bytes;
            history.push(closed_in(hour, bytes));
            most = most.max(history.len());
            if let Some((chosen, _)) = POLICY.choose(&history, WallTime(hour * HOUR_MILLIS), |_| false) {
                let volume = draft(&history, chosen, Vec::new()).completed().unwrap();
                rewritten += volume.ledgers.get(LedgerId(1)).unwrap().bytes;
                history.push(ClosedGeneration { id: GenerationId(2 * hour + 1), ..volume });
                history = sort_out(history).0;
            }
        }
        (most, rewritten as f64 / written as f64)
    }

    #[test]
    fn a_long_history_has_few_records_and_is_rewritten_few_times() {
        for (hours, bytes_an_hour) in
            [(4_392, 10 << 10), (4_392, 1 << 20), (87_600, 10 << 10), (87_600, 1 << 20)]
        {
            let (records, rewrites) = live(hours, bytes_an_hour);
            println!(
                "{hours} hours of {bytes_an_hour} bytes: up to {records} records, {rewrites:.1} rewrites"
            );
            assert!(records <= 32 && rewrites <= 8.0);
        }
    }

    /// A shard of the fleet rolls every three minutes, and a merge takes one roll to begin and another to end.
    #[test]
    fn a_wide_shard_lists_no_more_in_the_bucket_after_half_a_year_than_after_a_day() {
        let policy = Policy { records: 256, is_for_bucket: true, ..POLICY };
        let ledgers = std::collections::BTreeMap::from_iter(
            (1..=1950).map(|ledger| (LedgerId(ledger), Extent { entries: 270, bytes: 69_000 })),
        );
        let (mut history, mut drafted, mut most, mut rewritten) = (Vec::new(), None, 0, 0);
        for roll in 1..=183 * 480 {
            let open = OpenGeneration { id: GenerationId(2 * roll), ..OpenGeneration::default() };
            let closed = open.close(ledgers.clone(), Vec::new(), WallTime(0)).unwrap();
            history.push(ClosedGeneration { archived: Some(Archived::whole(ClusterId(1))), ..closed });
            most = most.max(history.len());
            if let Some(chosen) = drafted.take() {
                // Adding up the ledgers would take minutes, and only their number matters.
                let sources = Vec::from_iter(history.drain(Range::clone(&chosen)));
                let originals = sources.iter().map(ClosedGeneration::originals).sum();
                let (first, last) = (*sources[0].stands_for().start(), sources[sources.len() - 1].last());
                let volume = Volume { first, last, originals, newest: [].into(), sources: Vec::new() };
                let like = sources.into_iter().next().unwrap();
                history.insert(chosen.start, ClosedGeneration { volume: Some(volume.into()), ..like });
                rewritten += originals;
            } else {
                drafted = policy.choose(&history, WallTime(0), |_| false).map(|(chosen, _)| chosen);
            }
            if [480, 30 * 480, 183 * 480].contains(&roll) {
                let times = rewritten / roll;
                println!(
                    "{} days: {} records, at most {most}; pages are written {times} times",
                    roll / 480,
                    history.len()
                );
                assert!(most <= 17 && times <= 30);
            }
        }
    }

    #[test]
    fn no_volume_reaches_over_a_loss_a_trim_or_a_change_of_ids() {
        let spoilers: [fn(&mut ClosedGeneration); 4] = [
            |record| _ = record.lost.insert(LedgerId(1), std::iter::once(0..1).collect()),
            |record| record.format = GenerationFormat::V2,
            |record| record.ledgers.insert(LedgerId::STATE, Extent::default()),
            |record| record.closed_at = WallTime(0),
        ];
        let mut history: Vec<_> = (1..=20).map(|hour| closed_in(hour, 100)).collect();
        let choose = |history: &[_]| POLICY.choose(history, WallTime(0), |it| it.closed_at.0 == 0).unwrap().0;
        assert_eq!(choose(&history), 0..16);
        for spoil in spoilers {
            history[10] = closed_in(11, 100);
            spoil(&mut history[10]);
            assert_eq!(choose(&history), 0..10);
        }
    }
}
