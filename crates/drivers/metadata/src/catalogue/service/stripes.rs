//! Which stripes of a namespace's usage a broker charges, and when it lets the other brokers go first.
//!
//! Brokers conflict when they charge the same stripe. So a broker keeps the stripes that have served it, and writes to more at
//! once while that goes well. After a conflict it picks others, and waits the longer the more it has had.
//!
//! Conflicts alone would not share the stripes out, because a broker whose member of etcd answers sooner wins every race and so
//! never has one. Each therefore also watches how many stripes move, and makes way while nearly all do.

use std::time::Duration;

use ledger::Revision;
use rand::seq::IndexedRandom;
use records::usage::STRIPES;

/// The most groups that are written side by side.
const WIDTH_MAX: usize = 6;
/// After conflicts in a row a broker waits for up to so many times as long as its last attempt took...
const BACKOFF_MAX: u32 = 16;
/// ...but never for longer than this.
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A stripe is spare if it has not moved in so many of a broker's own rounds.
const SPARE_AFTER: u32 = 3;
/// With fewer unused stripes than this, some broker may be waiting for one.
const SPARE_MIN: usize = STRIPES / 8;

pub struct Stripes {
    chosen: Vec<usize>,
    /// It doubles with each conflict, and halves with each success.
    backoff: u32,
    seen: Option<[Revision; STRIPES]>,
    /// For how many rounds each stripe has not moved.
    idle: [u32; STRIPES],
}

impl Stripes {
    pub fn new() -> Self {
        let chosen = vec![rand::random_range(0..STRIPES)];
        Self { chosen, backoff: 0, seen: None, idle: [SPARE_AFTER; STRIPES] }
    }

    /// The stripes that the next round may charge.
    pub fn chosen(&self) -> &[usize] {
        &self.chosen
    }

    /// Takes note of a new reading of the stripes.
    pub fn observe(&mut self, revisions: [Revision; STRIPES]) {
        let before = self.seen.replace(revisions).unwrap_or(revisions);
        for (stripe, idle) in self.idle.iter_mut().enumerate() {
            *idle = if before[stripe] == revisions[stripe] { idle.saturating_add(1) } else { 0 };
        }
    }

    /// Takes note of a round that `took` so long and found some stripes `taken`, and returns the pause before the next.
    pub fn adapt(&mut self, taken: &[usize], took: Duration) -> Duration {
        let is_spare = |stripe: &usize| self.idle[*stripe] >= SPARE_AFTER && !self.chosen.contains(stripe);
        let spare = Vec::from_iter((0..STRIPES).filter(is_spare));
        let (another, is_crowded) = (spare.choose(&mut rand::rng()).copied(), spare.len() < SPARE_MIN);
        self.chosen.retain(|stripe| !taken.contains(stripe));
        let mut rounds = 0;
        if self.chosen.is_empty() {
            self.chosen.push(another.unwrap_or_else(|| rand::random_range(0..STRIPES)));
            rounds = self.backoff;
            self.backoff = (2 * self.backoff).clamp(1, BACKOFF_MAX);
        } else {
            self.backoff /= 2;
            match self.chosen.len() {
                1 if is_crowded => rounds = 1,
                width if is_crowded => self.chosen.truncate(width - 1),
                width if width < WIDTH_MAX && taken.is_empty() => self.chosen.extend(another),
                _ => {}
            }
        }
        PAUSE_MAX.min(took * rounds).mul_f64(rand::random())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The groups that each broker gets written in ten seconds, if its calls take so many milliseconds and it always has more.
    fn groups_written(delays: &[u64]) -> Vec<u64> {
        let mut store = [Revision::ABSENT; STRIPES];
        let mut brokers = Vec::from_iter(delays.iter().map(|_| (Stripes::new(), None, 0, 0)));
        for millis in 0..10_000 {
            for ((stripes, reading, due, written), &delay) in brokers.iter_mut().zip(delays) {
                if *due > millis {
                    continue;
                }
                *due = millis + delay;
                let Some(read) = reading.take() else {
                    stripes.observe(*reading.insert(store));
                    continue;
                };
                let (held, taken): (Vec<usize>, Vec<usize>) =
                    stripes.chosen().iter().partition(|&&stripe| store[stripe] == read[stripe]);
                held.iter().for_each(|&stripe| store[stripe].0 += 1);
                *written += held.len() as u64;
                *due += stripes.adapt(&taken, Duration::from_millis(2 * delay)).as_millis() as u64;
            }
        }
        brokers.into_iter().map(|(.., written)| written).collect()
    }

    #[test]
    fn brokers_whose_member_answers_sooner_do_not_starve_the_others() {
        let written = groups_written(&[[15; 14], [30; 14], [30; 14]].concat());
        let (quick, slow) = (written[..14].iter().sum::<u64>() / 14, written[14..].iter().sum::<u64>() / 28);
        assert!(slow * 5 > quick, "{slow} groups for each slow broker, and {quick} for each quick one");
    }

    #[test]
    fn a_broker_that_meets_nobody_writes_many_groups_at_once() {
        assert!(groups_written(&[10])[0] > 490 * WIDTH_MAX as u64);
    }
}
