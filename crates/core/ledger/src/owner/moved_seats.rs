//! When an owner reads its closed generations again, to learn where repair has moved their seats.
//!
//! Nobody tells it. But merges copy the holders from its records, and without the metadata store so must reads. So it asks
//! for as long as a record names a node that is leaving, ever less often.

use std::time::Duration;

use super::Env;
use crate::{ClosedGeneration, Holder, ShardId, StorageState, Time};

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(300);
/// Long histories are read less often, so that no shard asks the store for more than a few kilobytes a second.
const PAUSE_PER_LEDGER: Duration = Duration::from_millis(1);
const LEDGERS_PER_RECORD: usize = 20;
/// Repair leaves a node's seats alone for a while if it is only absent, so a restart causes no reads.
const ABSENCE_MIN: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct MovedSeats {
    /// [`Nodes::comings_and_goings`](super::Nodes::comings_and_goings) at the last tick.
    changes: u64,
    changed_at: Time,
    look_at: Time,
    pause: Duration,
}

impl MovedSeats {
    /// For records that have just been read.
    pub fn new() -> Self {
        Self { changes: 0, changed_at: Time::default(), look_at: Time::NEVER, pause: PAUSE_MIN }
    }

    /// Whether the records should be read again now.
    pub fn are_suspected(&mut self, shard: ShardId, closed: &[ClosedGeneration], env: &Env) -> bool {
        let (now, changes) = (env.now.time, env.nodes.comings_and_goings());
        if std::mem::replace(&mut self.changes, changes) != changes {
            self.changed_at = now;
            let listed: usize = closed.iter().map(|record| LEDGERS_PER_RECORD + record.ledgers.len()).sum();
            self.pause = PAUSE_MIN + PAUSE_PER_LEDGER * listed as u32;
            // A lane's shards must not all ask at once.
            self.look_at = self.look_at.min(now + self.pause * (shard.0 % 61) / 61);
        }
        if now < self.look_at {
            return false;
        }
        let node_of = |holder: &Holder| {
            let node = env.nodes.get(&holder.node)?;
            (node.record.state == StorageState::Active && node.record.disk == holder.disk).then_some(node)
        };
        let (mut is_leaving, mut is_absent) = (false, false);
        for holder in closed.iter().filter(|record| record.is_on_disks()).flat_map(|record| record.holders())
        {
            match node_of(holder) {
                Some(node) => is_absent |= node.occupant().is_none(),
                None => is_leaving = true,
            }
        }
        self.look_at = if is_leaving || is_absent { now + self.pause } else { Time::NEVER };
        let is_due = is_leaving || (is_absent && now - self.changed_at >= ABSENCE_MIN);
        self.pause = (self.pause * 3 / 2).clamp(PAUSE_MIN, PAUSE_MAX.max(self.pause));
        is_due
    }
}
