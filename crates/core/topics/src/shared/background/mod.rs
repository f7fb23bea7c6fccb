//! The window through which a lane reads backlogs while it has publishes to serve.
//!
//! The two share a thread, a link and the disks. A read holds its weight of the window until it is answered, so however
//! the answers bunch, no publish waits behind more than one window of them. And reads start evenly, a window's worth
//! in each [`HORIZON`], so that quick storage cannot fill the thread. `sizing.rs` says how large the window is, and
//! `queues.rs` who enters it next. Nobody polls: a reader is called when its turn has come.
//!
//! See `journal/background-window.md`.

mod queues;
mod sizing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{LedgerId, ShardId, Time};

pub use self::queues::BacklogRead;
use self::queues::{Place, Queues};
pub use self::sizing::Publishes;
use self::sizing::{HORIZON, Sizing};
use crate::settings::TIMER_RESOLUTION;

/// Handling an entry costs the lane about as much as this many of its bytes do.
const ENTRY_BYTES: u64 = 512;
/// A disk takes about as long for less.
const SLICE_BYTES_MIN: u64 = 24 << 10;
/// A read that takes longer leaves the window, or a generation that cannot be read would hold up every other.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);
/// Of what has been read ahead, a turn delivers about this weight. A publish waits for two or three turns.
const TURN_WEIGHT: u64 = 250_000;
/// Starts that are late, because a turn was long, may make up this much time.
const SLACK: Duration = HORIZON.checked_div(2).unwrap();

/// What so many entries of this size take of the window.
pub fn weight(entries: u64, entry_bytes: u64) -> u64 {
    entries.saturating_mul(ENTRY_BYTES + entry_bytes)
}

/// How far one read has got. It must be given back to [`Background::leave`].
#[derive(Debug)]
pub enum Admission {
    Waiting(Place),
    /// With its number among the reads that have entered.
    Entered(u64),
}

/// One lane's window.
#[derive(Debug)]
pub struct Background {
    sizing: Sizing,
    queues: Queues,
    /// The weight that is kept for each reader whose turn has come. It lapses at the next call.
    called: BTreeMap<u64, u64>,
    called_at: Time,
    /// When each read in the window began, and its weight.
    entered: BTreeMap<u64, (Time, u64)>,
    entered_count: u64,
    /// The weight of both.
    used: u64,
    /// When the next read may start, but for those that have been called.
    next_start: Time,
    /// When a read last entered that had waited. Its reader may start more at that moment, in the time that it has saved up.
    waited_until: Time,
    /// When reads ahead were last handed to their subscriptions, and the weight of those.
    handed_over: (Time, u64),
}

impl Background {
    /// It holds nothing back until it has seen publishes.
    pub fn new(weight_per_second_max: u64) -> Self {
        Self {
            sizing: Sizing::new(weight_per_second_max),
            queues: Queues::default(),
            called: BTreeMap::new(),
            called_at: Time::default(),
            entered: BTreeMap::new(),
            entered_count: 0,
            used: 0,
            next_start: Time::default(),
            waited_until: Time::default(),
            handed_over: (Time::default(), 0),
        }
    }

    /// How many of these entries one read may ask for, since its answer is handled in one piece. One that has been
    /// called gets no more than it waited for.
    pub fn slice(&mut self, earlier: Option<&Admission>, entries: u64, entry_bytes: u64) -> u64 {
        let kept = match earlier {
            Some(Admission::Waiting(place)) => self.called.get(&place.number).copied(),
            Some(Admission::Entered(_)) | None => None,
        };
        let most = self.sizing.slice().min(kept.unwrap_or(u64::MAX)) / weight(1, entry_bytes);
        let most = most.max(SLICE_BYTES_MIN / entry_bytes).max(1);
        self.sizing.note_demand(entries > most);
        entries.min(most)
    }

    /// Counts what has been published for a reader while that was waiting or reading here.
    pub fn note_arrivals(&mut self, weight: u64) {
        self.sizing.note_arrivals(weight);
    }

    /// Whether a subscription may begin to deliver a read ahead of this weight in this turn. Such reads have left the window,
    /// and one grant of permits could otherwise release megabytes of them at once.
    pub fn may_hand_over(&mut self, now: Time, weight: u64) -> bool {
        let so_far = if self.handed_over.0 == now { self.handed_over.1 } else { 0 };
        self.handed_over = (now, so_far.saturating_add(weight));
        so_far < TURN_WEIGHT || self.sizing.is_open()
    }

    /// Whether a read still waits to be called.
    pub fn is_queued(&self, admission: &Admission) -> bool {
        matches!(admission, Admission::Waiting(place) if self.queues.contains(place))
    }

    /// Lets a read in, or else queues it. `earlier` is what it was told before it was called, if it has waited.
    pub fn enter(&mut self, now: Time, earlier: Option<Admission>, read: &BacklogRead) -> Admission {
        let kept = match earlier {
            Some(Admission::Waiting(place)) => self.called.remove(&place.number),
            Some(Admission::Entered(_)) => unreachable!("a read enters once"),
            None => None,
        };
        self.used -= kept.unwrap_or(0);
        let is_alone = self.queues.is_empty() && self.called.is_empty();
        if kept.is_some() {
            self.waited_until = now;
        } else if is_alone && self.waited_until < now {
            // Time in which nobody waited is not made up for.
            self.next_start = self.next_start.max(now);
        }
        if kept.is_none() && !(is_alone && self.has_room(now, 0)) {
            self.sizing.note_demand(true);
            return Admission::Waiting(self.queues.push(read));
        }
        self.entered_count += 1;
        self.entered.insert(self.entered_count, (now, read.weight));
        self.used += read.weight;
        self.sizing.note_used(self.used);
        self.sizing.note_start(read.weight);
        self.next_start = self.next_start + self.sizing.time_for(read.weight);
        Admission::Entered(self.entered_count)
    }

    /// A read has been answered, or given up.
    pub fn leave(&mut self, admission: Admission) {
        let weight = match admission {
            Admission::Waiting(place) => {
                self.queues.remove(&place);
                self.called.remove(&place.number)
            }
            Admission::Entered(number) => self.entered.remove(&number).map(|(_, weight)| weight),
        };
        self.used -= weight.unwrap_or(0);
    }

    /// The topics of the readers whose turn has come. One that has not entered by the next call loses its turn.
    pub fn call(&mut self, now: Time, publishes: impl FnOnce() -> Publishes) -> Vec<(ShardId, LedgerId)> {
        self.sizing.note_demand(!self.queues.is_empty());
        self.sizing.note_used(self.used);
        self.sizing.observe(now, self.entered_count, publishes);
        if self.used == 0 && self.queues.is_empty() {
            return Vec::new();
        }
        self.called_at = now;
        self.used -= std::mem::take(&mut self.called).into_values().sum::<u64>();
        while let Some(oldest) = self.entered.first_entry().filter(|it| now - it.get().0 >= OVERDUE_AFTER) {
            self.used -= oldest.remove().1;
        }
        let slack = if self.sizing.window() == 0 { Duration::ZERO } else { SLACK };
        self.next_start = self.next_start + (now - self.next_start).saturating_sub(slack);
        let (mut topics, mut called_weight) = (Vec::new(), 0);
        while self.has_room(now, called_weight)
            && let Some((number, waiter)) = self.queues.pop()
        {
            self.called.insert(number, waiter.weight);
            self.used += waiter.weight;
            called_weight += waiter.weight;
            topics.push(waiter.topic);
        }
        topics
    }

    /// When [`Self::call`] is next needed, even if no read is answered.
    pub fn deadline(&self) -> Time {
        if self.queues.is_empty() {
            return Time::NEVER;
        }
        let is_full = self.used >= self.sizing.window() && self.called.is_empty();
        self.next_start.max(self.called_at + if is_full { SLACK } else { TIMER_RESOLUTION })
    }

    /// Panics unless the window's total is that of its reads.
    pub fn check_invariants(&self) {
        let entered = self.entered.values().map(|(_, weight)| weight);
        assert_eq!(self.used, entered.chain(self.called.values()).sum::<u64>());
        self.queues.check_invariants();
    }

    fn has_room(&self, now: Time, called_weight: u64) -> bool {
        self.used < self.sizing.window() && self.next_start + self.sizing.time_for(called_weight) <= now
    }
}
