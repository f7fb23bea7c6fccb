//! Reading all of the node's closed generations, one at a time, to find damage before a reader does.
//!
//! The first pass starts as soon as the node has caught up. Each is in a random order, so that a node that restarts
//! often still gets round to everything.

use std::time::Duration;

use ledger::{Key, Time};
use rand::seq::SliceRandom;

use super::context::Context;

#[derive(Debug, Default)]
pub(super) struct Scrubber {
    next_pass: Time,
    /// What is left of the pass that is under way. The last generation is the one being scrubbed.
    pass: Option<Vec<Key>>,
    /// Set once that generation is scrubbed, to the time at which the rate limit allows the next.
    pub rests_until: Option<Time>,
}

impl Scrubber {
    /// Asks for the next generation to be scrubbed, if it may be. Returns when to call again.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        loop {
            let Some(pass) = &mut self.pass else {
                if !cx.counts.caught_up || cx.now < self.next_pass {
                    return if cx.counts.caught_up { self.next_pass } else { Time::NEVER };
                }
                self.next_pass = cx.now + Duration::from_secs(cx.tuning.scrub_every_seconds.max(1));
                self.pass.insert(cx.generations.keys().copied().collect()).shuffle(&mut cx.rng);
                continue;
            };
            let Some(&key) = pass.last() else {
                self.pass = None;
                cx.counts.scrub_passes += 1;
                continue;
            };
            match self.rests_until {
                Some(until) if cx.now < until => return until,
                None if cx.generations.get(&key).is_some_and(|state| state.record.is_some()) => {
                    // It needs no list of ledgers, and so does not wait for the metadata store.
                    cx.state(key).is_scrub_due = true;
                    cx.to_work.insert(key);
                    return Time::NEVER;
                }
                Some(_) | None => self.rests_until = None,
            }
            pass.pop();
        }
    }
}
