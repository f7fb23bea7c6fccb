//! The turns in which feeds' subscriptions read their backlogs from the bucket.
//!
//! A feed reads across all of its shard's topics, so it needs a whole row of a generation's blocks in the bucket's cache for
//! as long as it reads that row. If more subscriptions read at once than the cache has rows for, each loses its row between
//! two reads, and fetches it again for every one. So only those read whose rows fit. The others wait until one has had its
//! turn, or has fallen idle. No promise but progress depends on this. See `journal/packs-by-time.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{LedgerId, ShardId, Time};
use smol_str::SmolStr;

use crate::stored::SubscriptionId;

/// How often a subscription that waits must ask again, unless they are very many.
const POLL: Duration = Duration::from_millis(25);
/// One that has not asked for this long has no place any more, be it in a turn or in the queue.
const IDLE: Duration = Duration::from_millis(500);
/// A turn ends once it has read so many times what it holds in the cache, since the next may have to fetch that again.
const TIMES_HELD: u64 = 8;
/// A slow consumer's ends after this time.
const TURN_MAX: Duration = Duration::from_secs(4);
const REVIEW_EVERY: Duration = Duration::from_millis(10);
/// Reviews and polls cost by the number of readers. So among many they come less often, and take a bounded part of the lane's time.
const PAUSE_PER_READER: Duration = Duration::from_micros(5);

/// A subscription of a feed's partition.
pub type FeedReader = (ShardId, LedgerId, SubscriptionId);

/// One lane's turns.
#[derive(Debug)]
pub struct FeedTurns {
    cache_bytes: u64,
    readers: BTreeMap<FeedReader, Place>,
    review_at: Time,
    /// What those whose turn it is need of the cache together.
    held: u64,
    has_waiters: bool,
}

#[derive(Debug)]
struct Place {
    namespace: SmolStr,
    /// What it needs of the cache.
    holds: u64,
    asked_at: Time,
    /// When its turn began, or its wait.
    since: Time,
    /// What it has read in its turn. `None` while it waits.
    read: Option<u64>,
}

impl FeedTurns {
    /// The readers share so much of the cache.
    pub fn new(cache_bytes: u64) -> Self {
        Self {
            cache_bytes,
            readers: BTreeMap::new(),
            review_at: Time::default(),
            held: 0,
            has_waiters: false,
        }
    }

    /// Whether it is this reader's turn. If not, it is queued. `holds` tells what it needs of the cache.
    pub fn ask(
        &mut self,
        now: Time,
        reader: FeedReader,
        namespace: &str,
        holds: impl FnOnce() -> u64,
    ) -> bool {
        let is_new = !self.readers.contains_key(&reader);
        let newcomer =
            || Place { namespace: namespace.into(), holds: 0, asked_at: now, since: now, read: None };
        let place = self.readers.entry(reader).or_insert_with(newcomer);
        place.asked_at = now;
        if place.holds == 0 || place.read == Some(0) {
            place.holds = holds().max(1);
        }
        // A newcomer causes no review, since thousands may come at once.
        if is_new && !self.has_waiters && self.held + place.holds <= self.cache_bytes {
            (place.read, self.held) = (Some(0), self.held + place.holds);
        }
        self.has_waiters |= place.read.is_none();
        if self.review_at <= now {
            self.review(now);
        }
        self.readers[&reader].read.is_some()
    }

    /// When a reader that waits is to ask again.
    pub fn poll_after(&self) -> Duration {
        POLL.max(PAUSE_PER_READER * self.readers.len() as u32)
    }

    /// Counts a read that has begun.
    pub fn note_read(&mut self, reader: FeedReader, bytes: u64) {
        if let Some(read) = self.readers.get_mut(&reader).and_then(|place| place.read.as_mut()) {
            *read += bytes;
        }
    }

    /// Ends the turns that are over, and begins as many as fit. One that ends goes on at once unless somebody waits.
    fn review(&mut self, now: Time) {
        let keeps_idle = probe::planted(probe::Bug::IdleFeedKeepsItsTurn);
        let waiters_idle = IDLE.max(4 * self.poll_after());
        self.readers.retain(|_, place| {
            now - place.asked_at < if place.read.is_some() { IDLE } else { waiters_idle } || keeps_idle
        });
        self.review_at = now + REVIEW_EVERY.max(PAUSE_PER_READER * self.readers.len() as u32);
        self.held = 0;
        let mut namespaces = BTreeMap::<SmolStr, Queue>::new();
        for place in self.readers.values_mut() {
            let is_over = |read: &mut u64| *read >= TIMES_HELD * place.holds || now - place.since >= TURN_MAX;
            if !keeps_idle && place.read.take_if(is_over).is_some() {
                place.since = now;
            }
            let queue = namespaces.entry(place.namespace.clone()).or_default();
            if place.read.is_some() {
                self.held += place.holds;
                queue.turns += 1;
            } else {
                queue.waiting.push(place);
            }
        }
        let mut queues = Vec::from_iter(namespaces.into_values());
        queues.iter_mut().for_each(|queue| queue.waiting.sort_by_key(|place| Reverse(place.since)));
        let mut order =
            BTreeSet::from_iter(queues.iter().enumerate().filter_map(|(index, queue)| queue.rank(index)));
        self.has_waiters = false;
        while let Some((.., index)) = order.pop_first() {
            let queue = &mut queues[index];
            let place = queue.waiting.pop().expect("only a queue with a waiter has a rank");
            if self.held > 0 && self.held + place.holds > self.cache_bytes {
                self.has_waiters = true;
                break;
            }
            (place.since, place.read) = (now, Some(0));
            self.held += place.holds;
            queue.turns += 1;
            order.extend(queue.rank(index));
        }
    }
}

/// One namespace's readers, during a review.
#[derive(Default)]
struct Queue<'a> {
    turns: usize,
    /// The one that has waited longest is last.
    waiting: Vec<&'a mut Place>,
}

impl Queue<'_> {
    /// The namespace with the fewest turns goes first, so that one with many subscriptions holds up only itself.
    fn rank(&self, index: usize) -> Option<(usize, Time, usize)> {
        Some((self.turns, self.waiting.last()?.since, index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW: u64 = 4 << 20;
    const READ: u64 = 256 << 10;

    fn reader(number: usize) -> FeedReader {
        (ShardId(number as u32), LedgerId(1), SubscriptionId::default())
    }

    /// Each reader asks every 10 ms for a minute, unless it has stopped. Returns how many reads each has had, and the most
    /// readers that have had one at the same moment.
    fn reads(namespaces: &[&str], stops_at: impl Fn(usize) -> u64) -> (Vec<u64>, usize) {
        let (mut turns, mut counts, mut most) = (FeedTurns::new(6 * ROW), vec![0; namespaces.len()], 0);
        for step in 0..6_000 {
            let (now, mut reading) = (Time::default() + Duration::from_millis(10 * step), 0);
            for (number, namespace) in
                namespaces.iter().enumerate().filter(|(number, _)| step < stops_at(*number))
            {
                if turns.ask(now, reader(number), namespace, || 2 * ROW) {
                    turns.note_read(reader(number), READ);
                    counts[number] += 1;
                    reading += 1;
                }
            }
            most = most.max(reading);
        }
        (counts, most)
    }

    #[test]
    fn readers_whose_rows_fit_never_wait_and_more_share_the_time() {
        assert_eq!(reads(&["a"; 3], |_| u64::MAX), (vec![6_000; 3], 3));
        let (counts, most) = reads(&["a"; 9], |_| u64::MAX);
        assert!(most == 3 && counts.iter().all(|count| (1_700..2_300).contains(count)), "{counts:?}");
    }

    #[test]
    fn a_namespace_with_many_readers_does_not_hold_up_another() {
        let (counts, _) = reads(&[&["a"; 30][..], &["b"]].concat(), |_| u64::MAX);
        assert!(counts[30] > 5_500, "{counts:?}");
    }

    #[test]
    fn a_crowd_of_newcomers_causes_no_review() {
        let (mut turns, start) = (FeedTurns::new(6 * ROW), Time::default());
        assert!(turns.ask(start, reader(0), "a", || ROW));
        let review_at = turns.review_at;
        let admitted = (1..50_000)
            .filter(|&number| turns.ask(start + Duration::from_millis(1), reader(number), "a", || ROW));
        assert_eq!((admitted.count(), turns.review_at), (5, review_at));
        turns.ask(review_at, reader(0), "a", || ROW);
        assert_eq!(turns.review_at - review_at, Duration::from_millis(250));
    }

    #[test]
    fn a_feed_that_falls_idle_gives_up_its_turn() {
        let last = || reads(&["a"; 4], |number| if number < 3 { 5 } else { u64::MAX }).0[3];
        assert!(last() > 5_900);
        probe::plant(Some(probe::Bug::IdleFeedKeepsItsTurn));
        assert_eq!(last(), 0);
    }
}
