//! For how long producers that have left are remembered.
//!
//! A vehicle can be out of reach for days, so that is a week. But programs that restart under fresh names leave any number
//! of names behind, and a week of those must lock nobody out. So only the first hours are assured whatever they cost. The
//! rest is kept in memory that nobody else wants: as a namespace nears its share, the longest absent go first.
//! See `journal/a-week-of-names.md`.

use std::time::Duration;

use budget::Account;

use crate::settings::TopicTuning;

/// The time shortens from the whole to the assured while a namespace takes these parts of its share.
const SHORTENING: [f64; 2] = [0.625, 0.875];
/// The same for a topic's newest name. Where each vehicle has a topic, that is the one which may yet return.
const SHORTENING_OF_NEWEST: [f64; 2] = [0.9375, 0.96875];
/// The same for what earlier producers have left under a name that is still used. That expires in steps, each of what was
/// there at the one before, so room must be left for one more step.
const SHORTENING_OF_LEFTOVERS: [f64; 2] = [0.5, 0.75];

/// How long one topic's absent producers are remembered, as its namespace's memory now stands.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// What it is while there is room.
    pub whole: Duration,
    pub usual: Duration,
    pub of_newest: Duration,
    pub of_leftovers: Duration,
}

impl Memory {
    /// Names that have no `account` yet cost nothing.
    pub fn of(account: Option<&Account>, tuning: &TopicTuning) -> Self {
        let (whole, assured) = (Duration::from_secs(tuning.producer_memory_seconds), tuning.assured_memory());
        let taken = account.map_or(0.0, |it| it.held() as f64 / (it.held() + it.room()).max(1) as f64);
        let shortened = |[from, to]: [f64; 2]| {
            if taken <= from {
                return whole;
            }
            let left = ((to - taken) / (to - from)).max(0.0);
            assured + Duration::from_secs(((whole - assured).as_secs() as f64 * left) as u64)
        };
        Self {
            whole,
            usual: shortened(SHORTENING),
            of_newest: shortened(SHORTENING_OF_NEWEST),
            of_leftovers: shortened(SHORTENING_OF_LEFTOVERS),
        }
    }
}
