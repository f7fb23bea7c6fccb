//! Giving back the room that etcd's database no longer uses.
//!
//! etcd compacts its history by itself, and reuses the pages, but its file never shrinks. To rewrite the file stalls that
//! member's answers for as long as it takes, so the members take turns, and only when most of the file is unused.

use std::convert::Infallible;
use std::time::Duration;

use metadata::Endpoints;
use tokio::time::sleep;

use crate::peers;
use crate::state::State;

/// Each member's turn lasts this long by the clock. If clocks differ, two may stall at once, which costs only time.
const TURN: Duration = Duration::from_secs(5);
const REST: Duration = Duration::from_secs(600);
const UNUSED_BYTES_MIN: u64 = 8 << 20;

pub async fn keep_small(state: &State, local: &Endpoints) -> Infallible {
    let others = state.others();
    let place = others.keys().filter(|name| **name < state.config.name).count() as u64;
    loop {
        sleep(TURN / 5).await;
        let facts = state.facts().clone();
        let turn = transport::Clock::start().now().wall.0 / TURN.as_millis() as u64;
        // etcd writes the new file beside the old one, and some releases end if that fails.
        let has_room = || {
            rustix::fs::statvfs(&state.config.data_dir)
                .is_ok_and(|disk| disk.f_bavail * disk.f_frsize > 2 * facts.used_bytes + UNUSED_BYTES_MIN)
        };
        let is_due = is_worthwhile(facts.database_bytes, facts.used_bytes)
            && turn % (others.len() as u64 + 1) == place
            && facts.waiting_for.is_none()
            && has_room();
        if is_due
            && peers::reports(&state.others()).await.iter().filter(|it| it.is_serving).count() == others.len()
        {
            state.facts().is_defragmenting = true;
            match local.defragment().await {
                Ok(()) => {
                    tracing::info!(bytes = facts.database_bytes, used = facts.used_bytes, "defragmented etcd")
                }
                Err(error) => tracing::warn!("cannot tell whether etcd has been defragmented: {error}"),
            }
            state.facts().is_defragmenting = false;
            sleep(REST).await;
        }
    }
}

/// Under steady writes, each compaction frees up to half of the file, which the next minute fills again.
fn is_worthwhile(bytes: u64, used: u64) -> bool {
    bytes.saturating_sub(used) >= (2 * used).max(UNUSED_BYTES_MIN)
}
