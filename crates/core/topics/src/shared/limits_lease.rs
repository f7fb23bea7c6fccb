//! Whether the limits that the lane has heard of may drop messages. Pulsar's rule by sequence number counts as one.
//!
//! They may only while the metadata store has lately said that they are current, since a limit may have been lifted
//! while the lane was cut off. And each shard remembers the newest limits that it has seen. If those are from before the
//! store's latest start, the store must first judge them, since it may be a copy that is older than they are.

use std::collections::BTreeSet;

use ledger::Now;
use ledger::meta::LimitsVersion;
use records::LIMITS_LEASE;

/// What the lane and its shards tell each other about the limits.
#[derive(Debug, Default)]
pub struct LimitsLease {
    lease: Lease,
    /// The version of the limits that the lane has.
    version: Option<LimitsVersion>,
    /// What shards remember, and the store has yet to judge.
    unjudged: BTreeSet<LimitsVersion>,
    /// What the store judged in its last answer.
    judged: Vec<LimitsVersion>,
}

#[derive(Debug, Default)]
enum Lease {
    /// There is no store, and the limits are what the caller says.
    #[default]
    Endless,
    Revoked,
    /// The lane asked at this time.
    Since(Now),
}

impl LimitsLease {
    /// The store was asked at this time, has judged these versions, and the lane has heard all that it then held.
    pub fn renew(&mut self, asked: Now, judged: Vec<LimitsVersion>) {
        self.lease = Lease::Since(asked);
        self.unjudged.retain(|version| !judged.contains(version));
        self.judged = judged;
    }

    /// Nothing is dropped until the next renewal.
    pub fn revoke(&mut self) {
        self.lease = Lease::Revoked;
        self.judged.clear();
    }

    /// Notes which limits the lane has heard of.
    pub fn set_version(&mut self, version: LimitsVersion) {
        self.version = Some(version);
    }

    /// What the store must be asked about.
    pub fn unjudged(&self) -> &BTreeSet<LimitsVersion> {
        &self.unjudged
    }

    /// What a shard that has `seen` these limits should remember instead, if anything.
    #[inline]
    pub(crate) fn advance(&mut self, seen: Option<LimitsVersion>) -> Option<LimitsVersion> {
        let version = self.version?;
        match seen {
            None => (version.changed.0 > 0).then_some(version),
            Some(seen) if seen.roll_call == version.roll_call => (seen < version).then_some(version),
            Some(seen) if self.judged.contains(&seen) => Some(version),
            Some(seen) => {
                self.unjudged.insert(seen);
                None
            }
        }
    }

    /// Whether a shard that has `seen` these limits may drop messages now.
    pub fn allows(&self, seen: Option<LimitsVersion>, now: Now) -> bool {
        let is_current = match self.lease {
            Lease::Endless => true,
            Lease::Revoked => false,
            // The lane's own clock stands still in a pause, and the wall clock may be set back.
            Lease::Since(asked) => {
                now.time < asked.time + LIMITS_LEASE
                    && u128::from(now.wall.0.abs_diff(asked.wall.0)) < LIMITS_LEASE.as_millis()
            }
        };
        is_current && seen.zip(self.version).is_none_or(|(seen, version)| seen.roll_call == version.roll_call)
    }
}
