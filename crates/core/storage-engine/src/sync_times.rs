//! How long the journal's syncs take. Lanes compare that among the nodes, and a node whose disk has hung retires.
//!
//! Lanes leave a slow disk, which would then look slow for ever. So it is probed with a small write until it is prompt.

use std::time::Duration;

use ledger::Time;

use crate::error::{DiskResult, WriteError};
use crate::{Access, Disk};

const PROBE_FILE: &str = "probe";
const PROBE_AFTER: Duration = Duration::from_millis(100);
/// No lane avoids a disk that is as fast as this.
const PROMPT: Duration = Duration::from_millis(10);
/// Far longer than a working disk takes over a sync, however loaded it is.
const HUNG_AFTER: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct SyncTimes {
    /// When the commit that is under way began.
    commit: Option<Time>,
    probe: Option<Time>,
    /// The syncs that ended last. Only the least counts, because any disk is slow now and then.
    last: [Duration; 2],
    ended_at: Time,
}

impl SyncTimes {
    pub fn on_commit_begun(&mut self, now: Time) {
        self.commit = Some(now);
    }

    pub fn on_committed(&mut self, now: Time) {
        let began = self.commit.take().expect("a commit that ends has begun");
        self.note(began, now);
    }

    /// Whether a probe is due. If so, it counts as under way.
    pub fn start_probe(&mut self, now: Time) -> bool {
        let is_idle = self.commit.or(self.probe).is_none() && now - self.ended_at >= PROBE_AFTER;
        let is_due = is_idle && self.current(now) > PROMPT && !probe::planted(probe::Bug::NeverProbeDisk);
        if is_due {
            self.probe = Some(now);
        }
        is_due
    }

    pub fn on_probed(&mut self, now: Time) {
        let began = self.probe.take().expect("a probe that ends has begun");
        self.note(began, now);
    }

    /// How long a sync takes, counting a commit that is under way.
    pub fn current(&self, now: Time) -> Duration {
        self.last[0].min(self.last[1]).max(now - self.commit.unwrap_or(now))
    }

    pub fn is_hung(&self, now: Time) -> bool {
        self.commit.is_some_and(|since| now - since >= HUNG_AFTER)
    }

    fn note(&mut self, began: Time, now: Time) {
        self.last = [self.last[1], now - began];
        self.ended_at = now;
    }
}

pub(crate) fn probe(disk: &dyn Disk) -> Result<(), WriteError> {
    let written = disk.write(PROBE_FILE, 0, &[0; 512], Access::Prompt);
    written.and_then(|()| disk.sync(PROBE_FILE)).and_then(|()| disk.remove(PROBE_FILE)).or_full(PROBE_FILE)
}
