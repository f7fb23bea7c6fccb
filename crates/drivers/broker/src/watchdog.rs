//! Ends a broker whose lane has hung.
//!
//! The lane's shards move by themselves. But its sockets stay open for as long as the process lives, and its clients
//! would wait on them for over a minute.

use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Returns once some lane has been hung for a whole lease.
pub async fn until_a_lane_is_lost(has_hung_lane: impl Fn() -> bool) {
    // Looks are counted and not timed, so that a pause of the whole process counts as one.
    let mut hung_for = Duration::ZERO;
    while hung_for < ledger::LEASE {
        tokio::time::sleep(LOOK_EVERY).await;
        hung_for = if has_hung_lane() { hung_for + LOOK_EVERY } else { Duration::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, advance, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lane_that_stays_hung_while_the_process_runs_is_lost() {
        let began = Instant::now();
        let seconds = || began.elapsed().as_secs();
        let recovers_now_and_then = until_a_lane_is_lost(|| seconds() % 9 != 0);
        assert!(timeout(Duration::from_secs(100), recovers_now_and_then).await.is_err());

        let looks_hung_after_a_pause = until_a_lane_is_lost(|| (150..=200).contains(&seconds()));
        let watched = timeout(Duration::from_secs(200), looks_hung_after_a_pause);
        assert!(tokio::join!(watched, advance(Duration::from_secs(100))).0.is_err());

        assert!(timeout(Duration::from_secs(11), until_a_lane_is_lost(|| true)).await.is_ok());
    }
}
