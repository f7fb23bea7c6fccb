//! When a topic's entries were stored, by the brokers' clocks.
//!
//! A producer's time may be hours off, and the broker's that an entry carries takes a read. So each topic keeps a sparse
//! index from offsets to times, which answers for a time to live, an expiry and the age of a backlog without a read.
//!
//! The index is a list of *spans* of consecutive entries. Old spans are merged, as long as none covers more than an
//! eighth of its own age. So the list grows with the logarithm of the topic's age, and ten years take about 200 spans.
//! An entry counts as stored at the end of its span: it may expire late, but never early. See `journal/stored-time.md`.

use std::ops::Range;

use ledger::WallTime;

use super::chain::Offset;
use super::growth::reserve_sparingly;
use crate::prefetch::{prefetch, prefetch_end};
use crate::stored::{SavedSpan, SavedSpans};

/// Entries that are stored within this many milliseconds share a span from the start.
const FINEST_MILLIS: u64 = 250;
/// A span may cover its age divided by this. `docs/concepts/promises.md` states the bound that follows.
const AGE_DIVISOR: u64 = 8;
/// A publish time that is further ahead of the broker's clock is a mistake, such as a wrong unit. Were it believed,
/// every later seek by time would go back to that message.
const AHEAD_MILLIS_MAX: u64 = 30 * 24 * 3600 * 1000;

/// By how much the time of an entry that is so old may be off.
fn tolerance_millis(age_millis: u64) -> u64 {
    FINEST_MILLIS.max(age_millis / AGE_DIVISOR)
}

/// The entries from the end of the previous span up to `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Span {
    end: Offset,
    /// They were stored between these two times. `stored_by` never falls from one span to the next.
    stored_from: u64,
    stored_by: u64,
    /// The latest publish time of any entry of the topic before `end`.
    published_max: u64,
    /// No entry here has a publish time that is further than this behind that of an earlier entry.
    disorder: u64,
}

/// Where a search by publish time has to look.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidates {
    /// The search is over these entries, and skips all before them.
    pub offsets: Range<Offset>,
    /// How many milliseconds their publish times may be out of order.
    pub disorder: u64,
}

/// One topic's index from offsets to times.
#[derive(Debug, Default)]
pub struct Timeline {
    spans: Vec<Span>,
    /// The last span as it was when it was last saved.
    saved: Span,
}

impl Timeline {
    /// The offset after the last entry that it knows.
    pub fn end(&self) -> Offset {
        self.last().end
    }

    pub fn prefetch_all(&self) {
        self.spans.iter().for_each(|span| prefetch(span));
    }

    #[inline]
    pub fn prefetch_newest(&self) {
        prefetch_end(&self.spans);
    }

    /// Notes that the entries up to `end` are stored by `now`, and the time that their producer gave them.
    #[inline]
    pub fn record(&mut self, end: Offset, now: WallTime, published: WallTime) {
        self.record_between(end, now, now, published);
    }

    /// The same, if all that is known is that they were stored between `from` and `now`.
    pub fn record_between(&mut self, end: Offset, from: WallTime, now: WallTime, published: WallTime) {
        let last = self.last();
        if end <= last.end {
            return;
        }
        let is_believable = published.0 <= now.0.saturating_add(AHEAD_MILLIS_MAX);
        let published = if is_believable { published.0 } else { now.0 };
        // A clock that is behind the previous owner's must not make older entries expire.
        let stored_by = now.0.max(last.stored_by);
        let stored_from = match from < now {
            true if stored_by == last.stored_by => last.stored_from,
            // It must not take over the last span, which would make those entries younger.
            true => from.0.max(last.stored_by + 1),
            false => stored_by,
        };
        self.push(Span {
            end,
            stored_from,
            stored_by,
            published_max: published.max(last.published_max),
            disorder: last.published_max.saturating_sub(published),
        });
    }

    /// Every entry before the offset that this returns was stored before `time`.
    pub fn stored_before(&self, time: WallTime) -> Offset {
        self.start_of(self.spans.partition_point(|span| span.stored_by < time.0))
    }

    /// When the entry was stored, or a little later. `None` if it is not stored yet.
    pub fn stored_by(&self, offset: Offset) -> Option<WallTime> {
        let index = self.spans.partition_point(|span| span.end <= offset);
        self.spans.get(index).map(|span| WallTime(span.stored_by))
    }

    /// When the entry was stored, or a little earlier. `None` if it is not stored yet.
    pub fn stored_at(&self, offset: Offset) -> Option<WallTime> {
        let index = self.spans.partition_point(|span| span.end <= offset);
        self.spans.get(index).map(|span| WallTime(span.stored_from))
    }

    /// Where the first entry that was stored at or after `time` is.
    pub fn first_stored(&self, time: WallTime) -> Candidates {
        let index = self.spans.partition_point(|span| span.stored_by < time.0);
        let mut candidates = self.candidates(index);
        if self.spans.get(index).is_some_and(|span| span.stored_from >= time.0) {
            candidates.offsets.end = candidates.offsets.start;
        }
        candidates
    }

    /// Where the first entry with a publish time at or after `time` is.
    pub fn first_published(&self, time: WallTime) -> Candidates {
        self.candidates(self.spans.partition_point(|span| span.published_max < time.0))
    }

    /// Merges the spans that have grown old enough, and forgets those before `start`.
    pub fn thin(&mut self, start: Offset, now: WallTime) {
        // The last one stays, since what is saved next builds on it.
        let trimmed = self.spans.partition_point(|span| span.end <= start);
        self.spans.drain(..trimmed.min(self.spans.len().saturating_sub(1)));
        self.spans.dedup_by(|later, earlier| {
            let width_max = tolerance_millis(now.0.saturating_sub(later.stored_by));
            let fits = later.stored_by - earlier.stored_from <= width_max;
            if fits {
                earlier.absorb(*later);
            }
            fits
        });
        self.spans.shrink_to(self.spans.len() + self.spans.len() / 4 + 1);
    }

    /// What is new since the last call.
    pub fn take_changes(&mut self) -> SavedSpans {
        let first = self.spans.iter().rposition(|span| span.end <= self.saved.end).map_or(0, |last| last + 1);
        let changes = save(self.saved, &self.spans[first..]);
        self.saved = self.last();
        changes
    }

    /// Everything, for a snapshot.
    pub fn snapshot(&self) -> SavedSpans {
        debug_assert_eq!(
            self.saved.end,
            self.end(),
            "the next changes must build on the snapshot's last span"
        );
        save(Span::default(), &self.spans)
    }

    /// Adds what [`Self::take_changes`] or [`Self::snapshot`] gave an earlier owner.
    pub fn apply(&mut self, saved: &[SavedSpan]) {
        for span in saved {
            let last = self.last();
            let stored_by = last.stored_by.saturating_add(span.elapsed);
            self.push(Span {
                end: last.end.saturating_add(span.entries),
                stored_from: stored_by.saturating_sub(span.width),
                stored_by,
                published_max: last.published_max.saturating_add(span.published),
                disorder: span.disorder,
            });
            // Its owner may have merged it with several that were saved already.
            while let [.., earlier, later] = &mut self.spans[..]
                && later.stored_from <= earlier.stored_from
            {
                earlier.absorb(*later);
                self.spans.pop();
            }
        }
        self.saved = self.last();
    }

    fn push(&mut self, span: Span) {
        // A span that was saved while it was still growing comes again, with the same beginning.
        let continues = |last: &Span| {
            span.stored_from <= last.stored_from || span.stored_by - last.stored_from <= FINEST_MILLIS
        };
        match self.spans.last_mut() {
            Some(last) if continues(last) => last.absorb(span),
            _ => {
                reserve_sparingly(&mut self.spans);
                self.spans.push(span);
            }
        }
    }

    fn candidates(&self, index: usize) -> Candidates {
        let start = self.start_of(index);
        match self.spans.get(index) {
            Some(span) => Candidates { offsets: start..span.end, disorder: span.disorder },
            None => Candidates { offsets: start..start, disorder: 0 },
        }
    }

    fn start_of(&self, index: usize) -> Offset {
        index.checked_sub(1).map_or(0, |before| self.spans[before].end)
    }

    fn last(&self) -> Span {
        self.spans.last().copied().unwrap_or_default()
    }
}

impl Span {
    fn absorb(&mut self, later: Self) {
        *self = Self {
            stored_from: self.stored_from.min(later.stored_from),
            disorder: self.disorder.max(later.disorder),
            ..later
        };
    }
}

fn save(mut previous: Span, spans: &[Span]) -> SavedSpans {
    let mut saved = SavedSpans::with_capacity(spans.len());
    for span in spans {
        saved.push(SavedSpan {
            entries: span.end - previous.end,
            elapsed: span.stored_by - previous.stored_by,
            width: span.stored_by - span.stored_from,
            published: span.published_max - previous.published_max,
            disorder: span.disorder,
        });
        previous = *span;
    }
    saved
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The timeline is rebuilt from what it saved now and then, as by a takeover.
    #[test]
    fn no_entry_expires_early_or_later_than_the_bound() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut timeline, mut saved, mut times) = (Timeline::default(), Vec::new(), Vec::new());
        let mut now = 1_800_000_000_000;
        for step in 0..20_000 {
            now += rng.random_range(0..1 << (step / 50 % 24));
            times.push(now);
            timeline.record(times.len() as u64, WallTime(now), WallTime(rng.random()));
            if rng.random_ratio(1, 10) {
                timeline.thin(0, WallTime(now));
            }
            if rng.random_ratio(1, 3) {
                saved.extend(timeline.take_changes());
                if rng.random_ratio(1, 30) {
                    timeline = Timeline::default();
                    timeline.apply(&saved);
                    saved = timeline.snapshot().into_vec();
                }
            }
            let ttl = rng.random_range(0..1 << (step % 36));
            let expired = timeline.stored_before(WallTime(now - ttl)) as usize;
            assert!(expired == 0 || times[expired - 1] < now - ttl);
            assert!(times[expired] + FINEST_MILLIS.max(ttl / 8) >= now - ttl);
        }
    }

    #[test]
    fn a_span_that_was_merged_before_it_was_saved_is_loaded_as_one() {
        let (mut timeline, mut loaded) = (Timeline::default(), Timeline::default());
        for end in 1..=3 {
            timeline.record(end, WallTime(end * 1_000), WallTime(0));
            if end == 3 {
                timeline.thin(0, WallTime(100_000));
            }
            loaded.apply(&timeline.take_changes());
        }
        assert_eq!((loaded.spans.len(), &loaded.spans), (1, &timeline.spans));
    }

    #[test]
    fn ten_years_take_a_few_hundred_spans() {
        const TEN_YEARS: u64 = 10 * 365 * 24 * 3600 * 1000;
        let (mut timeline, mut now) = (Timeline::default(), 0);
        while now < TEN_YEARS {
            // Often enough that every span is as narrow as its age at the end allows.
            now += ((TEN_YEARS - now) / 200).max(33);
            timeline.record(timeline.end() + 1, WallTime(now), WallTime(now));
            timeline.thin(0, WallTime(now));
        }
        assert!(timeline.spans.len() < 300, "{}", timeline.spans.len());
    }

    #[test]
    fn a_successor_with_a_slow_clock_expires_nothing_early() {
        let mut timeline = Timeline::default();
        timeline.record(1, WallTime(9_000), WallTime(0));
        timeline.record(2, WallTime(1_000), WallTime(0));
        assert_eq!(timeline.stored_before(WallTime(9_000)), 0);
    }
}
