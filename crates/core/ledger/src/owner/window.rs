//! How much may be on its way to one storage node.
//!
//! A link may have outstanding what it has answered within the last *horizon*, and some slack. By Little's law its
//! queue then lasts about one horizon on any hardware, and with room the window doubles at each round trip. A bound in
//! bytes would be too small for a fast disk, or would hold a minute's work for a slow one.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

const HORIZON_MIN: Duration = Duration::from_millis(250);
/// A write waits for up to two syncs, so the horizon grows by more than that, or a slow disk would be left idle.
const HORIZON_SYNCS: u32 = 3;
/// On a disk that is short of bandwidth, a longer queue makes longer syncs, and those would make a longer queue.
const HORIZON_MAX: Duration = Duration::from_secs(4);
/// A link that answers promptly has this many times the least slack, so that an ordinary burst is not held back.
const PROMPT_SLACK_FACTOR: u64 = 256;
/// A full window holds at least this many frames, unless their entries are too large.
const FRAMES_MIN: u64 = 16;
/// What happens within this time is noted once, which bounds the lists.
const GRAIN: Duration = Duration::from_millis(2);

/// All sizes are those of whole frames.
#[derive(Debug)]
pub(super) struct Window {
    /// When frames left, and how many of their bytes are unanswered. Oldest first.
    sent: VecDeque<(Time, u64)>,
    outstanding: u64,
    /// When answers came, and for how many bytes. Oldest first.
    answers: VecDeque<(Time, u64)>,
    answered: u64,
    answered_at: Time,
    horizon: Duration,
    slack_factor: u64,
}

impl Default for Window {
    fn default() -> Self {
        let (sent, outstanding, answers, answered, answered_at) = Default::default();
        Self {
            sent,
            outstanding,
            answers,
            answered,
            answered_at,
            horizon: HORIZON_MIN,
            slack_factor: PROMPT_SLACK_FACTOR,
        }
    }
}

impl Window {
    #[inline]
    pub fn on_sent(&mut self, bytes: u64, now: Time) {
        self.outstanding += bytes;
        note(&mut self.sent, bytes, now);
    }

    pub fn on_answered(&mut self, bytes: u64, now: Time) {
        self.forget(now);
        let mut left = bytes.min(self.outstanding);
        self.outstanding -= left;
        self.answered += left;
        if left > 0 {
            self.answered_at = now;
        }
        note(&mut self.answers, left, now);
        while let Some((_, whole)) = self.sent.pop_front_if(|(_, unanswered)| *unanswered <= left) {
            left -= whole;
        }
        if let Some((_, unanswered)) = self.sent.front_mut() {
            *unanswered -= left;
        }
    }

    pub fn horizon(&self) -> Duration {
        self.horizon
    }

    /// For how long the oldest unanswered frame has been on its way.
    pub fn age(&self, now: Time) -> Duration {
        self.sent.front().map_or(Duration::ZERO, |&(sent, _)| now - sent)
    }

    /// For how long no frame has been answered although some wait.
    pub fn stalled_for(&self, now: Time) -> Duration {
        self.age(now).min(now - self.answered_at)
    }

    pub fn tick(&mut self, sync: Duration, distance: Duration, now: Time) {
        self.horizon = (HORIZON_MIN + HORIZON_SYNCS * sync + distance).min(HORIZON_MAX);
        self.forget(now);
        let is_prompt = self.age(now) < HORIZON_MIN / 2 + distance;
        let least = self.least_slack_factor();
        self.slack_factor =
            if is_prompt { (2 * self.slack_factor).clamp(least, PROMPT_SLACK_FACTOR) } else { least };
    }

    /// While its lane is held back, a link may be prompt only for that reason, and all that has waited would come at once.
    pub fn allow_no_burst(&mut self) {
        self.slack_factor = self.least_slack_factor();
    }

    /// The least slack is for the least horizon. With syncs of a second, it would take half a minute to grow a window from that.
    fn least_slack_factor(&self) -> u64 {
        self.horizon.div_duration_f64(HORIZON_MIN) as u64
    }

    /// How much more may be sent now.
    pub fn room(&mut self, slack_min: u64, now: Time) -> u64 {
        self.forget(now);
        (self.answered + self.slack_factor * slack_min).saturating_sub(self.outstanding)
    }

    /// How large a frame may be. One that took much of a horizon would hold up the pings behind it.
    pub fn frame_bytes(&self, slack_min: u64) -> u64 {
        (self.answered + self.slack_factor * slack_min) / FRAMES_MIN
    }

    fn forget(&mut self, now: Time) {
        let horizon = self.horizon();
        while let Some((_, bytes)) = self.answers.pop_front_if(|(at, _)| now - *at > horizon) {
            self.answered -= bytes;
        }
    }
}

#[inline]
fn note(list: &mut VecDeque<(Time, u64)>, bytes: u64, now: Time) {
    match list.back_mut() {
        _ if bytes == 0 => {}
        Some((at, sum)) if now < *at + GRAIN => *sum += bytes,
        _ => list.push_back((now, bytes)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLACK: u64 = 64 << 10;

    /// Keeps the window full for a minute, towards a disk that takes up to `batch` bytes in each sync. Returns the share
    /// of the disk's capacity that was used in the second half, and the longest wait then.
    fn saturate(sync_millis: u64, batch: u64) -> (f64, Duration) {
        let mut window = Window::default();
        let (mut syncing, mut carried, mut longest) = (0, 0, Duration::ZERO);
        for millis in 0..60_000 {
            let now = Time(millis * 1000);
            if millis % sync_millis == 0 {
                window.on_answered(syncing, now);
                syncing = window.outstanding.min(batch);
                carried += if millis >= 30_000 { syncing } else { 0 };
            }
            if millis % 100 == 0 {
                window.tick(Duration::from_millis(sync_millis), Duration::ZERO, now);
            }
            let room = window.room(SLACK, now);
            window.on_sent(room, now);
            longest = if millis >= 30_000 { longest.max(window.age(now)) } else { Duration::ZERO };
        }
        (carried as f64 / (30_000 / sync_millis * batch) as f64, longest)
    }

    #[test]
    fn any_disk_is_kept_busy_and_its_queue_lasts_about_a_horizon() {
        for (sync_millis, batch) in [(1, 1 << 20), (5, 16 << 10), (5, 1 << 20), (1200, 1 << 20)] {
            let (used, longest) = saturate(sync_millis, batch);
            let horizon = HORIZON_MIN + HORIZON_SYNCS * Duration::from_millis(sync_millis);
            let limit = horizon * 5 / 4 + Duration::from_millis(2 * sync_millis);
            assert!(used > 0.99 && longest < limit, "{used} and {longest:?} with {sync_millis} ms");
        }
    }

    #[test]
    fn a_burst_passes_a_prompt_link_but_not_one_that_is_late() {
        let mut window = Window::default();
        window.on_sent(1, Time(0));
        window.tick(Duration::ZERO, Duration::ZERO, Time(100_000));
        assert_eq!(window.room(SLACK, Time(100_000)), 256 * SLACK - 1);
        window.tick(Duration::ZERO, Duration::ZERO, Time(200_000));
        assert_eq!(window.room(SLACK, Time(200_000)), SLACK - 1);
    }
}
