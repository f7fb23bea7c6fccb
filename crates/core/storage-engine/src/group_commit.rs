//! When the journal waits a little, so that several lanes share one sync.
//!
//! A sync costs a hundred times what an entry does. Busy lanes send one frame in each beat, and all at about the same
//! moment. So once one has come, the node waits for the others that are due, and then syncs once for the whole beat.
//! It goes by what it has seen of each connection, and so waits neither for a quiet lane nor for one whose clock is off.
//! `journal/sync-timing.md` has the measurements.

use std::time::Duration;

use ledger::Time;

use crate::ConnectionId;

/// A connection whose frames come faster than this waits for each answer, and keeps no beat.
const BEAT_MIN: Duration = Duration::from_micros(700);
/// Nor does one whose frames are further apart than this. It bounds how long a frame can lie unread.
const BEAT_MAX: Duration = Duration::from_millis(3);
const FORGET_AFTER: Duration = Duration::from_millis(100);
/// The newest interval is one part in so many of an average.
const SMOOTHING: u32 = 16;
/// To write this much costs more than to sync it, so a node that gets such batches keeps its disk busy.
const BYTES_MAX: u64 = 512 << 10;
/// With more senders than this, each sync has company anyway.
const SENDERS_MAX: usize = 64;

#[derive(Debug)]
pub(crate) struct GroupCommit {
    wait_max: Duration,
    senders: Vec<Sender>,
    /// When the first frame came that no commit has taken yet.
    first_at: Option<Time>,
    due_at: Time,
    commits: usize,
}

/// Connections whose frames need not wake the node, because it would only wait for another's.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Unhurried {
    /// They must still be read whenever the node does wake.
    pub connections: Vec<ConnectionId>,
    /// When to wake at the latest.
    pub until: Time,
}

/// A connection that has lately brought entries.
#[derive(Debug)]
struct Sender {
    connection: ConnectionId,
    heard_at: Time,
    /// The average time between its frames.
    beat: Duration,
    /// How far they are off that, on average.
    jitter: Duration,
}

impl Sender {
    fn hear(&mut self, now: Time) {
        // One long stall must not count for much.
        let interval = (now - std::mem::replace(&mut self.heard_at, now)).min(BEAT_MAX + BEAT_MIN);
        if self.beat.is_zero() {
            self.beat = interval;
        }
        // The frames of one turn are read together.
        if !interval.is_zero() {
            self.jitter = (self.jitter * (SMOOTHING - 1) + interval.abs_diff(self.beat)) / SMOOTHING;
            self.beat = (self.beat * (SMOOTHING - 1) + interval) / SMOOTHING;
        }
    }

    /// When its next frame should come, if it keeps a beat.
    fn expected_at(&self) -> Option<Time> {
        let keeps_beat = (BEAT_MIN..BEAT_MAX).contains(&self.beat) && self.jitter < self.beat / if probe::knob(9) == 0 { 4 } else { 2 };
        keeps_beat.then(|| self.heard_at + self.beat)
    }
}

impl GroupCommit {
    pub fn new(wait_max: Duration) -> Self {
        Self { wait_max, senders: Vec::new(), first_at: None, due_at: Time(0), commits: 0 }
    }

    /// A frame with entries has come, and so many `bytes` now wait for the journal.
    pub fn on_frame(&mut self, now: Time, connection: ConnectionId, bytes: u64) {
        self.wait_max = Duration::from_micros(probe::knob(2));
        if bytes >= BYTES_MAX {
            self.senders.clear();
        }
        // It may have lain unread since it was due, and must not wait twice.
        let came_at = self.next_beat().map_or(now, |due| due.min(now));
        let first_at = *self.first_at.get_or_insert(came_at);
        self.senders.retain(|sender| now - sender.heard_at < FORGET_AFTER);
        if let Some(sender) = self.senders.iter_mut().find(|sender| sender.connection == connection) {
            sender.hear(now);
        } else if self.senders.len() < SENDERS_MAX {
            self.senders.push(Sender { connection, heard_at: now, beat: Duration::ZERO, jitter: BEAT_MIN });
        }
        let is_complete = self.awaited(first_at).next().is_none();
        self.due_at = if is_complete { now } else { first_at + self.wait_max };
    }

    /// The end of the wait, if the next commit should wait for more frames.
    pub fn waits_until(&self, now: Time) -> Option<Time> {
        (now < self.due_at).then_some(self.due_at)
    }

    pub fn on_commit_begun(&mut self, now: Time) {
        self.first_at = None;
        self.due_at = now;
        self.commits += 1;
    }

    /// To wake costs half of what a sync does, so the node listens to only one of those whom it awaits. They take turns,
    /// or it would never learn that one of them has drifted ahead.
    pub fn list_unhurried(&self, unhurried: &mut Unhurried) {
        unhurried.connections.clear();
        let Some(from) = self.first_at.or_else(|| self.next_beat()) else { return };
        unhurried.connections.extend(self.awaited(from));
        unhurried.until = from + self.wait_max;
        if let Some(listened_to) = self.commits.checked_rem(unhurried.connections.len()) {
            unhurried.connections.swap_remove(listened_to);
        }
    }

    /// When the first frame of the next beat is due. Those who have missed the last commit do not count.
    fn next_beat(&self) -> Option<Time> {
        self.senders.iter().filter_map(Sender::expected_at).filter(|&due| due > self.due_at).min()
    }

    /// Who has yet to send its frame of the beat that begins at this time.
    fn awaited(&self, from: Time) -> impl Iterator<Item = ConnectionId> {
        let is_near = move |due| due <= from + self.wait_max && from < due + self.wait_max;
        let senders = self.senders.iter().filter(move |sender| sender.heard_at < from);
        senders
            .filter(move |sender| sender.expected_at().is_some_and(is_near))
            .map(|sender| sender.connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: u64 = 400;
    const BEAT: u64 = 1500;

    fn at(micros: u64) -> Time {
        Time(0) + Duration::from_micros(micros)
    }

    /// Sends each connection's frame so long after `start`. Returns after which of them a commit began at once.
    fn beat(group: &mut GroupCommit, start: u64, offsets: &[u64]) -> Vec<bool> {
        let send = |(connection, offset)| {
            let now = at(start + offset);
            if let Some(due) = group.first_at.map(|_| group.due_at).filter(|&due| due <= now) {
                group.on_commit_begun(due);
            }
            group.on_frame(now, ConnectionId(connection), 0);
            let commits = group.waits_until(now).is_none();
            if commits {
                group.on_commit_begun(now);
            }
            commits
        };
        (0..).zip(offsets.iter().copied()).map(send).collect()
    }

    fn after_100_beats(length: u64, offsets: &[u64]) -> GroupCommit {
        let mut group = GroupCommit::new(Duration::from_micros(WAIT));
        for number in 0..100 {
            beat(&mut group, number * length, offsets);
        }
        group
    }

    #[test]
    fn lanes_on_one_beat_share_a_sync_which_begins_with_the_last_frame() {
        let offsets = [0, 100, 250];
        assert_eq!(beat(&mut after_100_beats(BEAT, &offsets), 100 * BEAT, &offsets), [false, false, true]);
    }

    #[test]
    fn nobody_waits_for_a_lane_that_is_out_of_step_or_quiet_or_awaits_each_answer() {
        for (length, offsets) in [(BEAT, [0, 750]), (10_000, [0, 100]), (300, [0, 100])] {
            assert_eq!(beat(&mut after_100_beats(length, &offsets), 100 * length, &offsets), [true, true]);
        }
    }

    #[test]
    fn a_large_batch_waits_for_nobody() {
        let mut group = after_100_beats(BEAT, &[0, 100]);
        group.on_frame(at(100 * BEAT), ConnectionId(0), BYTES_MAX);
        assert_eq!(group.waits_until(at(100 * BEAT)), None);
    }

    #[test]
    fn a_lane_that_falls_silent_is_awaited_once() {
        let mut group = after_100_beats(BEAT, &[0, 100]);
        assert_eq!(beat(&mut group, 100 * BEAT, &[0]), [false]);
        assert_eq!(group.waits_until(at(100 * BEAT)), Some(at(100 * BEAT + WAIT)));
        assert_eq!(beat(&mut group, 101 * BEAT, &[0]), [true]);
    }

    #[test]
    fn each_lane_is_listened_to_in_turn_and_frames_that_lay_unread_do_not_wait_again() {
        let offsets = [0, 100, 250];
        let mut group = after_100_beats(BEAT, &offsets);
        let mut unhurried = Unhurried::default();
        let mut listened_to = Vec::new();
        for number in 100..103 {
            group.list_unhurried(&mut unhurried);
            assert_eq!(unhurried.until, at(number * BEAT + WAIT));
            listened_to.extend((0..3).filter(|&id| !unhurried.connections.contains(&ConnectionId(id))));
            beat(&mut group, number * BEAT, &offsets);
        }
        listened_to.sort_unstable();
        assert_eq!(listened_to, [0, 1, 2]);
        assert_eq!(beat(&mut group, 103 * BEAT, &[WAIT]), [true]);
    }
}
