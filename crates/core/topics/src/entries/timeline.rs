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
use super::packed_spans::{PackedSpans, Span};
use crate::prefetch::{prefetch, prefetch_end};
use crate::stored::{SavedSpan, SavedSpans};

/// Entries that are stored within this many milliseconds share a span from the start.
const FINEST_MILLIS: u64 = 250;
/// A span may cover its age divided by this. `docs/concepts/promises.md` states the bound that follows.
const AGE_DIVISOR: u64 = 8;
/// A publish time that is further ahead of the broker's clock is a mistake, such as a wrong unit. Were it believed,
/// every later seek by time would go back to that message.
const AHEAD_MILLIS_MAX: u64 = 30 * 24 * 3600 * 1000;

/// So few spans are not worth packing.
const FEW_SPANS: usize = if probe::ENABLED { 3 } else { 16 };
/// How many are packed together. The simulator's topics are young, so it has smaller blocks.
const BLOCK_SPANS: usize = 32;

/// By how much the time of an entry that is so old may be off.
fn tolerance_millis(age_millis: u64) -> u64 {
    FINEST_MILLIS.max(age_millis / AGE_DIVISOR)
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
    /// The spans before `spans`, if there are many. All of them are saved.
    older: Option<Box<PackedSpans>>,
    /// The newest. It is empty only if there are none at all.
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

    /// Asks for the span before the newest, which a commit reads to find where its changes begin.
    #[inline]
    pub fn prefetch_saved(&self) {
        prefetch(self.spans.as_ptr().wrapping_add(self.spans.len().saturating_sub(2)));
    }

    /// Notes that the entries up to `end` are stored by `now`, and the time that their producer gave them.
    #[inline]
    pub fn record(&mut self, end: Offset, now: WallTime, published: WallTime) {
        self.record_between(end, now, now, published);
    }

    /// Whether it takes note of the time that a producer has given an entry which is stored `now`.
    #[inline]
    pub fn believes(published: WallTime, now: WallTime) -> bool {
        published.0 <= now.0.saturating_add(AHEAD_MILLIS_MAX)
    }

    /// The same as [`Self::record`], if all that is known is that they were stored between `from` and `now`.
    pub fn record_between(&mut self, end: Offset, from: WallTime, now: WallTime, published: WallTime) {
        let last = self.last();
        if end <= last.end {
            return;
        }
        let published = if Self::believes(published, now) { published.0 } else { now.0 };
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
        self.find(|span| span.stored_by < time.0).0
    }

    /// When the entry was stored, or a little later. `None` if it is not stored yet.
    pub fn stored_by(&self, offset: Offset) -> Option<WallTime> {
        self.find(|span| span.end <= offset).1.map(|span| WallTime(span.stored_by))
    }

    /// When the entry was stored, or a little earlier. `None` if it is not stored yet.
    pub fn stored_at(&self, offset: Offset) -> Option<WallTime> {
        self.find(|span| span.end <= offset).1.map(|span| WallTime(span.stored_from))
    }

    /// Where the first entry that was stored at or after `time` is.
    pub fn first_stored(&self, time: WallTime) -> Candidates {
        let (start, span) = self.find(|span| span.stored_by < time.0);
        let mut candidates = Candidates::of(start, span);
        if span.is_some_and(|span| span.stored_from >= time.0) {
            candidates.offsets.end = start;
        }
        candidates
    }

    /// Where the first entry with a publish time at or after `time` is.
    pub fn first_published(&self, time: WallTime) -> Candidates {
        let (start, span) = self.find(|span| span.published_max < time.0);
        Candidates::of(start, span)
    }

    /// Merges the spans that have grown old enough, and forgets those before `start`.
    pub fn thin(&mut self, start: Offset, now: WallTime) {
        self.thin_into_blocks(if probe::ENABLED { FEW_SPANS } else { BLOCK_SPANS }, start, now);
    }

    fn thin_into_blocks(&mut self, block_spans: usize, start: Offset, now: WallTime) {
        let arrived = self.spans.len();
        if self.older.is_none() && arrived <= 2 * FEW_SPANS {
            thin(&mut self.spans, start, now);
            return self.spans.shrink_to(self.spans.len() + self.spans.len() / 4 + 1);
        }
        let mut older = self.older.take().unwrap_or_default();
        let mut spans = older.open(start, now);
        spans.append(&mut self.spans);

        thin(&mut spans, start, now);
        let is_few = older.is_empty() && spans.len() <= FEW_SPANS;
        let saved = spans.partition_point(|span| span.end <= self.saved.end);
        let (packed, newest) = spans.split_at(if is_few { 0 } else { saved.saturating_sub(1) });
        older.extend(packed, block_spans, now);
        self.older = Some(older).filter(|older| !older.is_empty());
        self.spans.extend_from_slice(newest);
        self.spans.shrink_to(arrived.min(FEW_SPANS));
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
        let older = self.older.as_ref().map_or_else(Vec::new, |older| older.spans_from(0));
        save(Span::default(), &[&older[..], &self.spans].concat())
    }

    /// Adds what [`Self::take_changes`] or [`Self::snapshot`] gave an earlier owner.
    pub fn apply(&mut self, saved: &[SavedSpan]) {
        if let Some(older) = self.older.take() {
            self.spans.splice(..0, older.spans_from(0));
        }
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

    /// The first span that is not before something, and where it begins.
    fn find(&self, is_before: impl Fn(&Span) -> bool) -> (Offset, Option<Span>) {
        let index = self.spans.partition_point(&is_before);
        let (start, older) = match (index.checked_sub(1), &self.older) {
            (Some(before), _) => (self.spans[before].end, None),
            (None, Some(older)) => older.find(is_before),
            (None, None) => (0, None),
        };
        (start, older.or(self.spans.get(index).copied()))
    }

    fn last(&self) -> Span {
        self.spans.last().copied().unwrap_or_default()
    }
}

impl Candidates {
    fn of(start: Offset, span: Option<Span>) -> Self {
        span.map_or(Self { offsets: start..start, disorder: 0 }, |span| Self {
            offsets: start..span.end,
            disorder: span.disorder,
        })
    }
}

fn thin(spans: &mut Vec<Span>, start: Offset, now: WallTime) {
    // The last one stays, since what is saved next builds on it.
    let trimmed = spans.partition_point(|span| span.end <= start);
    spans.drain(..trimmed.min(spans.len().saturating_sub(1)));
    spans.dedup_by(|later, earlier| {
        let width_max = tolerance_millis(now.0.saturating_sub(later.stored_by));
        let fits = later.stored_by - earlier.stored_from <= width_max;
        if fits {
            earlier.absorb(*later);
        }
        fits
    });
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
            timeline.take_changes();
            timeline.thin(0, WallTime(now));
        }
        assert!(timeline.snapshot().len() < 300, "{}", timeline.snapshot().len());
    }

    #[test]
    fn packed_spans_answer_as_they_did_before() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut timeline, mut now) = (Timeline::default(), 1_800_000_000_000);
        for end in 1..=2_000 {
            now += rng.random_range(0..1 << (end % 20));
            timeline.record(end, WallTime(now), WallTime(now - rng.random_range(0..5_000)));
            timeline.take_changes();
            timeline.thin(end / 3, WallTime(now));
            let mut plain = Timeline::default();
            plain.apply(&timeline.snapshot());
            let (offset, time) =
                (rng.random_range(end / 3..=end), WallTime(now - rng.random_range(0..1 << (end % 28))));
            let answers = |it: &Timeline| {
                (it.stored_at(offset), it.stored_by(offset), it.first_stored(time), it.first_published(time))
            };
            assert_eq!(answers(&timeline), answers(&plain));
        }
        assert!(timeline.older.is_some());
    }

    /// A vehicle sends 1.5 messages a second, by a timer or at random. The long ages are passed in larger steps.
    #[test]
    fn a_vehicle_s_half_year_takes_under_a_quarter_of_its_spans_size() {
        let mut rng = SmallRng::seed_from_u64(1);
        for (hours, has_timer) in
            [1, 24, 183 * 24].into_iter().flat_map(|hours| [(hours, true), (hours, false)])
        {
            let (mut timeline, mut now) = (Timeline::default(), 1_800_000_000_000_u64);
            let end = now + hours * 3_600_000;
            while now < end {
                for _ in 0..7 {
                    let entries = (end.saturating_sub(now) / 2_000 / 666).max(1);
                    let gap = if has_timer { rng.random_range(646..686) } else { rng.random_range(1..1_332) };
                    let spread = if has_timer { 20 } else { 1_150 * (entries - 1).isqrt() };
                    let width =
                        (666 * (entries - 1) + rng.random_range(0..=2 * spread)).saturating_sub(spread);
                    let from = now + gap;
                    now = from + if entries > 1 { width } else { 0 };
                    let published = WallTime(now - rng.random_range(30..90));
                    timeline.record_between(
                        timeline.end() + entries,
                        WallTime(from),
                        WallTime(now),
                        published,
                    );
                }
                timeline.take_changes();
                timeline.thin_into_blocks(BLOCK_SPANS, 0, WallTime(now));
            }
            let (spans, packed) =
                (timeline.snapshot().len(), timeline.older.as_ref().unwrap().memory_bytes());
            println!("{hours} hours, by a timer {has_timer}: {spans} spans, packed in {packed} bytes");
            assert!(spans < 240 && packed < spans * size_of::<Span>() / 4);
        }
    }

    #[test]
    fn a_successor_with_a_slow_clock_expires_nothing_early() {
        let mut timeline = Timeline::default();
        timeline.record(1, WallTime(9_000), WallTime(0));
        timeline.record(2, WallTime(1_000), WallTime(0));
        assert_eq!(timeline.stored_before(WallTime(9_000)), 0);
    }
}
