//! The machine's clocks, read as the time that the deciding crates take as an argument.
//!
//! Once a broker has [set](Clock::set_offset) its time, the wall time of the whole process is the time since boot plus that
//! offset. The machine's wall clock is then only one of the votes on it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use ledger::{ClockDoubt, Now, Time, WallTime};
use rustix::time::{ClockId, clock_gettime};

const UNSET: i64 = i64::MIN;
/// In microseconds, so that a time which agrees with the machine's shows the same millisecond.
static OFFSET: AtomicI64 = AtomicI64::new(UNSET);
/// The offsets of the earliest and the latest time that may be the true one. Each stands by itself, so a thread that reads
/// them while they are being set still gets a bound that was true at some comparison.
static EARLIEST: AtomicI64 = AtomicI64::new(i64::MAX);
static LATEST: AtomicI64 = AtomicI64::new(i64::MIN);

/// Copies of a clock agree with each other.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now() }
    }

    pub fn time(&self) -> Time {
        Time(0) + self.started.elapsed()
    }

    pub fn now(&self) -> Now {
        let offset = OFFSET.load(Relaxed);
        let millis = |micros: i64| if offset == UNSET { 0 } else { (micros.max(0) as u64).div_ceil(1000) };
        let earlier = millis(offset.saturating_sub(EARLIEST.load(Relaxed)));
        let doubt = ClockDoubt { earlier, later: millis(LATEST.load(Relaxed).saturating_sub(offset)) };
        Now { time: self.time(), wall: WallTime(Self::wall_at(offset).as_millis() as u64), doubt }
    }

    /// The wall time, once a broker has set it. Whatever dates a message, or drops one by its age, must use this.
    pub fn agreed() -> Option<WallTime> {
        (OFFSET.load(Relaxed) != UNSET).then(|| WallTime(Self::wall().as_millis() as u64))
    }

    fn wall() -> Duration {
        Self::wall_at(OFFSET.load(Relaxed))
    }

    fn wall_at(offset: i64) -> Duration {
        match offset {
            UNSET => Self::of_machine(),
            offset => {
                Duration::from_micros((Self::since_boot().as_micros() as u64).saturating_add_signed(offset))
            }
        }
    }

    /// A clock that nobody sets, and that goes on while the machine is suspended.
    pub fn since_boot() -> Duration {
        clock_gettime(ClockId::Boottime).try_into().expect("it is never negative")
    }

    /// How many microseconds the machine's wall clock is ahead of the time since boot.
    pub fn offset_of_machine() -> i64 {
        // A thread can be held up between two readings, so the quickest of a few is taken.
        let read = |_| {
            let (before, wall, after) = (Self::since_boot(), Self::of_machine(), Self::since_boot());
            (after - before, wall.as_micros() as i64 - before.as_micros() as i64)
        };
        (0..3).map(read).min().expect("there were three").1
    }

    /// From now on the process's wall time is so many microseconds ahead of the time since boot. The true time has one
    /// of the `possible` offsets.
    pub fn set_offset(offset: i64, possible: RangeInclusive<i64>) {
        EARLIEST.store(*possible.start(), Relaxed);
        LATEST.store(*possible.end(), Relaxed);
        OFFSET.store(offset, Relaxed);
    }

    /// The time since 1970 by the machine's wall clock.
    pub fn of_machine() -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// How long ago `then` was when this clock showed `time`. It may be from before the clock started.
    pub fn age_at(&self, time: Time, then: Instant) -> Duration {
        (self.started + (time - Time(0))).saturating_duration_since(then)
    }

    /// When this clock started, by the wall time as it is set now.
    pub fn started_since_1970(&self) -> Duration {
        Self::wall().saturating_sub(self.started.elapsed())
    }

    /// How long a loop may wait for `deadline`; `None` is for ever.
    pub fn until(&self, deadline: Time) -> Option<Duration> {
        (deadline != Time::NEVER).then(|| deadline - self.time())
    }
}
