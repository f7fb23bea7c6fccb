//! A consumer that its application has given up stays attached, takes nothing, and may be the one that Failover serves.
//!
//! - Client: Java. Shown in 4.2.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: `FIRST_PERMIT_PATIENCE`.
//! - Bug: `journal/bugs/a-closed-consumer-stayed-active.md`.

use std::time::Duration;

use ledger::Time;

/// A client grants its first permits once all its partitions have subscribed, which takes 30 s at most by default.
const FIRST_PERMIT_PATIENCE: Duration = Duration::from_secs(30);

/// Whether a consumer wants any entries. A Failover subscription serves one that does not only if it has no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appetite {
    /// It has granted no permit yet, as housekeeping has seen since this time.
    Awaited(Option<Time>),
    /// It has granted none for so long that its client has probably forgotten it.
    Lacking,
    /// It has granted one.
    Shown,
}

impl Appetite {
    /// Call it at each housekeeping, once the attach has been answered. Returns whether it has become lacking.
    pub fn wanes(&mut self, now: Time) -> bool {
        let Self::Awaited(since) = self else { return false };
        let is_overdue = now - *since.get_or_insert(now) >= FIRST_PERMIT_PATIENCE;
        if is_overdue {
            *self = Self::Lacking;
        }
        is_overdue
    }
}
