//! Whether storage as a whole is too slow for a lane's load.
//!
//! The waits of overloaded nodes differ a hundredfold by chance, so comparing them then would blame each in its turn. The
//! sign of a shortage is that an ack quorum itself has a queue. A lane that waits for its slowest seat lets the others
//! drain, and so hides that sign. It therefore waits only for a moment after each sighting, and then goes at the quorum's
//! pace again. If the shortage goes on, the quorum backs up at once. If not, the slowest seat has no excuse.

use std::time::Duration;

use crate::Time;

/// Quorums must have had queues for about this long, which one pause of all the disks does not cause.
const BEGINS_AFTER: Duration = Duration::from_millis(500);
/// That time is forgotten this many times more slowly than it is run up.
const REPAYMENT: u32 = 4;
const ACUTE_FOR: Duration = Duration::from_secs(1);
/// An overloaded node may read nothing for so long.
const LASTS: Duration = crate::LEASE;

#[derive(Debug, Default)]
pub(in crate::owner) struct Shortage {
    debt: Duration,
    seen_at: Option<Time>,
    slow_peers_at: Option<Time>,
}

impl Shortage {
    /// Takes the finding on the time that has `elapsed` since the last.
    pub(super) fn note(&mut self, has_quorum_queue: bool, elapsed: Duration, now: Time) {
        if !has_quorum_queue {
            self.debt = self.debt.saturating_sub(elapsed / REPAYMENT);
            return;
        }
        self.debt = (self.debt + elapsed).min(BEGINS_AFTER);
        if self.debt == BEGINS_AFTER || self.is_on(now) {
            self.seen_at = Some(now);
        }
    }

    /// Most nodes are slow just now.
    pub(super) fn note_slow_peers(&mut self, now: Time) {
        self.slow_peers_at = Some(now);
    }

    /// Whether the nodes that look prompt may only have drained, and could relieve nobody.
    pub(super) fn had_slow_peers(&self, now: Time) -> bool {
        self.slow_peers_at.is_some_and(|at| now - at < LASTS)
    }

    /// Whether a node's queue is no reason to avoid it, or to leave it out of frames.
    pub(super) fn is_on(&self, now: Time) -> bool {
        self.seen_at.is_some_and(|at| now - at < LASTS)
    }

    /// Whether the lane also waits for the seats that it excuses.
    pub fn is_acute(&self, now: Time) -> bool {
        self.seen_at.is_some_and(|at| now - at < ACUTE_FOR)
    }
}
