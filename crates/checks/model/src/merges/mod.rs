//! An exhaustive check of a merge: two generations become a volume, through restarts, takeovers, trims and rebuilds.
//!
//! There are three nodes, and each has a seat in everything. A vouch, or the swap that puts a volume in force, may apply
//! at any time after it was sent. Any disk may be emptied once the last such has caught up, and catching up knows nothing
//! of drafts. What counts, what is vouched for and what may be deleted is decided by the code that ships (`rules`).
//!
//! The entries' bytes, their pages and striping are left to the simulator.

mod rules;
mod state;
mod steps;

use probe::Bug;

use self::state::State;
use crate::search::shortest_trace;

/// Visits every state that one or two `drafts` can lead to, and counts them. An error is a shortest trace that breaks a
/// promise.
pub fn check(drafts: usize, bug: Option<Bug>) -> Result<usize, Vec<String>> {
    probe::plant(bug);
    let outcome = shortest_trace(State::first(drafts), steps::steps, steps::violation);
    probe::plant(None);
    outcome
}
