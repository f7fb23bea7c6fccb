//! A lane has one heartbeat for all its shards, which must not speak for one that it cannot write.

use std::time::Duration;

use ledger::{ShardId, ShardRecord};

use crate::check::ensure;
use crate::drill::WARM_UP;
use crate::env::{Ambush, Moment};
use crate::fault::Act;
use crate::host::Host;
use crate::world::World;

/// The time for a roll to begin, and twice that for a takeover from a silent owner: a swap that applies late gives
/// the owner new seats, and their silence counts from then. No lease runs out in this time.
const DEADLINE: Duration = Duration::from_millis(1_200 + 2 * 2_500);

impl World {
    pub(crate) fn drill_stuck_roll(&mut self) {
        self.run_for(WARM_UP);
        let before = self.records();
        let seats = before.iter().flat_map(|(_, record)| &record.open).flat_map(|open| &open.seats);
        let Some(seat) = seats.flatten().next() else { return };
        self.stop(Host::named(&seat.node), false);
        self.env.ambush = Some(Ambush { moment: Moment::SwapSent, delay: Duration::ZERO, act: Act::CutOff });
        self.run_for(DEADLINE);
        let has_moved = |(shard, old): &(ShardId, ShardRecord)| {
            self.metadata.shard(*shard).is_some_and(|record| record.owner != old.owner)
        };
        ensure!(before.iter().any(has_moved), Detection, "a shard stays with an owner whose roll is stuck");
    }
}
