//! A cluster that has a far rack serves only while it has a *mandate*: recent word that no other has taken its place.
//!
//! A site that is cut off cannot tell whether it is the one that the world has lost. So it goes on only while it hears from
//! the bucket, where a promotion leaves its marker, or from a storage node in the far rack, which a promotion silences. The
//! promotion then waits until every mandate has run out, and so the two clusters never serve at once.
//!
//! A storage node forgets a promotion when it restarts. So its word only extends a mandate, and one that has run out is
//! renewed by the bucket alone. All times are durations on one machine: no two clocks need agree.

use std::time::Duration;

use ledger::{ClusterId, NodeName, Time};
use probe::Bug;
use serde::{Deserialize, Serialize};

/// Where a [`Petition`] is posted, as JSON.
pub const PATH: &str = "/mandate";
/// How long after a question its answer lets a broker serve.
pub const LASTS: Duration = Duration::from_secs(15);
/// How often a broker asks.
pub const RENEW_EVERY: Duration = Duration::from_secs(2);
/// What a promotion waits besides, since clocks differ in their rates.
const MARGIN: Duration = Duration::from_secs(1);

/// One broker's mandate. It begins without any.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mandate {
    until: Time,
}

impl Mandate {
    /// The cluster's own bucket had no marker, in a look that began at this time.
    pub fn on_unmarked_bucket(&mut self, asked: Time) {
        self.until = self.until.max(asked + LASTS);
    }

    /// A node of the far rack has just granted a request that was made at the time `asked`.
    pub fn on_far_word(&mut self, asked: Time, now: Time) {
        if now < self.until || probe::planted(Bug::FarWordRevivesMandate) {
            self.until = self.until.max(asked + LASTS);
        }
    }

    /// For how much longer the broker may serve.
    pub fn left(self, now: Time) -> Duration {
        self.until - now
    }
}

/// What is asked of a storage node in the far rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Petition {
    /// A broker of this cluster wants its word.
    Renew(ClusterId),
    /// A promotion wants to know how it stands.
    Look(ClusterId),
    /// A promotion has left its marker, so no broker is to get its word again.
    Revoke(ClusterId),
}

/// The node's answer, unless it refuses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its name.
    pub node: NodeName,
    /// How long ago this process last gave its word.
    pub given: Option<Duration>,
    /// For how long it has run. An earlier process may have given its word until then.
    pub running: Duration,
    /// Whether it serves. Otherwise it can be read only if it awaits a rebuild.
    pub serves: bool,
}

/// A storage node's part. Its clock begins with its process.
#[derive(Debug, Default)]
pub struct Sponsor {
    given_at: Option<Time>,
    is_revoked: bool,
}

impl Sponsor {
    /// `None` if the petition is refused. The node's name and cluster are `me`.
    pub fn hear(
        &mut self,
        petition: Petition,
        me: (&str, ClusterId),
        serves: bool,
        now: Time,
    ) -> Option<Standing> {
        match petition {
            Petition::Renew(cluster) if cluster == me.1 && serves && !self.is_revoked => {
                self.given_at = Some(now)
            }
            Petition::Revoke(cluster) if cluster == me.1 => self.is_revoked = true,
            Petition::Look(cluster) if cluster == me.1 => {}
            Petition::Renew(_) | Petition::Revoke(_) | Petition::Look(_) => return None,
        }
        Some(Standing {
            node: me.0.into(),
            given: self.given_at.map(|at| now - at),
            running: now - Time(0),
            serves,
        })
    }
}

/// Whether every broker's mandate has run out for good. All nodes of the far rack have given these answers, in a `round` of
/// calls that took so long, and that began when the marker had been in the bucket for the time `marked`.
pub fn have_all_run_out(marked: Duration, answers: &[Standing], round: Duration) -> bool {
    let is_silent = |it: &Standing| it.given.unwrap_or(it.running) >= LASTS + MARGIN + round;
    (marked >= LASTS + MARGIN || probe::planted(Bug::PromoteWithoutWaiting)) && answers.iter().all(is_silent)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const ME: (&str, ClusterId) = ("far", ClusterId(1));
    const STEP: Duration = Duration::from_millis(500);

    /// Whether a broker ever serves beside its successor, while links come and go, answers are late, and the node restarts.
    fn serves_beside_successor(seed: u64) -> bool {
        let mut dice = SmallRng::seed_from_u64(seed);
        let (mut mandate, mut sponsor, mut started) = (Mandate::default(), Sponsor::default(), Time(0));
        let (marked_at, mut is_promoted) = (Time(0) + dice.random_range(40..80) * STEP, false);
        let (mut reaches_bucket, mut reaches_node) = (true, true);
        // When each answer arrives, when it was asked for, and whether it is the bucket's.
        let mut answers = Vec::new();
        for now in (0..400).map(|step| Time(0) + step * STEP) {
            if dice.random_bool(0.02) {
                (sponsor, started) = (Sponsor::default(), now);
            }
            let uptime = Time(0) + (now - started);
            reaches_bucket ^= dice.random_bool(0.05);
            reaches_node ^= dice.random_bool(0.05);
            let arrives = now + dice.random_range(0..20) * STEP;
            answers.extend((reaches_bucket && now < marked_at).then_some((arrives, now, true)));
            if reaches_node && sponsor.hear(Petition::Renew(ME.1), ME, true, uptime).is_some() {
                answers.push((arrives, now, false));
            }
            for (_, asked, is_buckets) in answers.extract_if(.., |(arrives, ..)| *arrives <= now) {
                if is_buckets { mandate.on_unmarked_bucket(asked) } else { mandate.on_far_word(asked, now) }
            }
            if now >= marked_at && !is_promoted {
                let standing = sponsor.hear(Petition::Revoke(ME.1), ME, true, uptime);
                is_promoted = have_all_run_out(now - marked_at, standing.as_slice(), Duration::ZERO);
            }
            if is_promoted && !mandate.left(now).is_zero() {
                return true;
            }
        }
        assert!(is_promoted, "seed {seed}");
        false
    }

    #[test]
    fn a_site_never_serves_beside_the_one_that_has_taken_its_place() {
        assert!(!(0..500).any(serves_beside_successor));
        for bug in [Bug::FarWordRevivesMandate, Bug::PromoteWithoutWaiting] {
            probe::plant(Some(bug));
            assert!((0..500).any(serves_beside_successor), "{bug}");
        }
    }

    #[test]
    fn a_node_gives_its_word_only_to_its_own_cluster_and_while_it_serves() {
        let grants = |cluster, serves| {
            Sponsor::default().hear(Petition::Renew(ClusterId(cluster)), ME, serves, Time(0)).is_some()
        };
        assert_eq!([grants(1, true), grants(2, true), grants(1, false)], [true, false, false]);
    }
}
