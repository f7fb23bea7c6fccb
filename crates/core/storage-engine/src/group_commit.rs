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
/// One that has sent nothing for this long is forgotten.
const BEAT_MAX: Duration = Duration::from_millis(8);
/// The newest interval is one part in so many of an average.
const SMOOTHING: u32 = 16;
/// With more senders than this, each sync has company anyway.
const SENDERS_MAX: usize = 64;

#[derive(Debug)]
pub(crate) struct GroupCommit {
    wait_max: Duration,
    senders: Vec<Sender>,
    /// When the first frame came that no commit has taken yet.
    first_at: Option<Time>,
    due_at: Time,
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
        let interval = now - std::mem::replace(&mut self.heard_at, now);
        // The frames of one turn are read together.
        if !interval.is_zero() {
            self.jitter = (self.jitter * (SMOOTHING - 1) + interval.abs_diff(self.beat)) / SMOOTHING;
            self.beat = (self.beat * (SMOOTHING - 1) + interval) / SMOOTHING;
        }
    }

    /// When its next frame should come, if it keeps a beat.
    fn expected_at(&self) -> Option<Time> {
        (self.beat >= BEAT_MIN && self.jitter < self.beat / 4).then(|| self.heard_at + self.beat)
    }
}

impl GroupCommit {
    pub fn new(wait_max: Duration) -> Self {
        Self { wait_max, senders: Vec::new(), first_at: None, due_at: Time(0) }
    }

    /// A frame with entries has come.
    pub fn on_frame(&mut self, now: Time, connection: ConnectionId) {
        self.wait_max = Duration::from_micros(probe::knob(2));
        self.senders.retain(|sender| now - sender.heard_at < BEAT_MAX);
        if let Some(sender) = self.senders.iter_mut().find(|sender| sender.connection == connection) {
            sender.hear(now);
        } else if self.senders.len() < SENDERS_MAX {
            self.senders.push(Sender { connection, heard_at: now, beat: BEAT_MIN, jitter: BEAT_MIN });
        }
        let first_at = *self.first_at.get_or_insert(now);
        let latest = first_at + self.wait_max;
        let is_awaited = |sender: &Sender| {
            let is_near = |expected| expected <= latest && now < expected + self.wait_max;
            sender.heard_at < first_at && sender.expected_at().is_some_and(is_near)
        };
        self.due_at = if self.senders.iter().any(is_awaited) { latest } else { now };
    }

    /// The end of the wait, if the next commit should wait for more frames.
    pub fn waits_until(&self, now: Time) -> Option<Time> {
        (now < self.due_at).then_some(self.due_at)
    }

    pub fn on_commit_begun(&mut self) {
        self.first_at = None;
        self.due_at = Time(0);
    }
}
