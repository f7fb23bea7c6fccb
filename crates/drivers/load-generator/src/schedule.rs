//! When each message is due. The schedule never looks at the clock or at the cluster: if it waited
//! for either, a stall would hide the very messages that it delayed.

use anyhow::{Result, ensure};
use pulsar_client::clock::{Nanos, SECOND};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;
use serde::{Deserialize, Serialize};

use crate::args::Workload;

/// Seconds of the run at one rate. The warm-up is a step of its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub from: u64,
    pub until: u64,
    /// Of the whole workload, over all processes.
    pub rate: u64,
    pub timed: bool,
}

impl Step {
    pub fn of(workload: &Workload) -> Result<Vec<Self>> {
        let end = workload.end();
        let mut seconds =
            workload.steps.iter().map(|&(second, _)| second).chain(workload.reconnect_at.clone());
        ensure!(
            seconds.all(|second| second < end),
            "steps and reconnections must fall in the run's {end} seconds"
        );
        let mut edges: Vec<u64> = workload.steps.iter().map(|&(second, _)| second).collect();
        edges.extend([0, workload.warmup, end]);
        edges.sort_unstable();
        edges.dedup();
        let steps = edges.windows(2).map(|edge| {
            let latest = workload.steps.iter().filter(|(second, _)| *second <= edge[0]).max();
            let rate = latest.map_or(workload.rate, |&(_, rate)| rate);
            Self { from: edge[0], until: edge[1], rate, timed: edge[0] >= workload.warmup }
        });
        Ok(steps.collect())
    }
}

/// A Poisson process over one thread's producers.
pub struct Schedule {
    rng: SmallRng,
    producers: WeightedAliasIndex<f64>,
    /// Each topic's share of the whole workload, and the number of its producers.
    topics: (Vec<f64>, Vec<u32>),
    share: f64,
    /// Whether the shares are dealt out afresh at each step.
    moves_hot_topics: bool,
    /// Those not yet over, the present one last.
    steps: Vec<Step>,
    /// Seconds from the start of the run to the next message.
    next: f64,
}

impl Schedule {
    /// `topics` has each topic's share of the whole workload, and the number of its producers.
    pub fn new(steps: &[Step], topics: (Vec<f64>, Vec<u32>), moves_hot_topics: bool, seed: u64) -> Self {
        let mut schedule = Self {
            rng: SmallRng::seed_from_u64(seed),
            share: topics.0.iter().sum(),
            producers: weigh_producers(&topics),
            topics,
            moves_hot_topics,
            steps: steps.iter().rev().copied().collect(),
            next: 0.0,
        };
        schedule.advance();
        schedule
    }

    /// How far into the run the next message is due. `None` when there are no more.
    pub fn peek(&self) -> Option<Nanos> {
        (!self.steps.is_empty()).then_some((self.next * SECOND as f64) as Nanos)
    }

    /// Takes the next message, and says which producer sends it.
    pub fn pop(&mut self) -> usize {
        self.advance();
        self.any_producer()
    }

    /// Draws a producer by its share of the traffic.
    pub fn any_producer(&mut self) -> usize {
        self.rng.sample(&self.producers)
    }

    fn advance(&mut self) {
        while let Some(step) = self.steps.last() {
            self.next += self.rng.sample::<f64, _>(Exp1) / (step.rate as f64 * self.share);
            if self.next < step.until as f64 {
                return;
            }
            // The process has no memory, so it may start afresh at the edge.
            self.next = step.until as f64;
            self.steps.pop();
            if self.moves_hot_topics {
                self.topics.0.shuffle(&mut self.rng);
                self.producers = weigh_producers(&self.topics);
            }
        }
    }
}

fn weigh_producers((shares, producers): &(Vec<f64>, Vec<u32>)) -> WeightedAliasIndex<f64> {
    let of_topic =
        |(share, &count): (&f64, &u32)| std::iter::repeat_n(share / f64::from(count), count as usize);
    let weights = shares.iter().zip(producers).flat_map(of_topic).collect();
    WeightedAliasIndex::new(weights).expect("a thread has a producer with traffic")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::workload;

    #[test]
    fn each_step_gets_its_rate_and_each_producer_its_share() {
        let workload = workload("--rate 40000 --warmup 1 --duration 3 --step 3:80000 --step 2:0");
        let steps = Step::of(&workload).unwrap();
        assert_eq!(Vec::from_iter(steps.iter().map(|step| step.timed)), [false, true, true, true]);
        let mut schedule = Schedule::new(&steps, (vec![0.375, 0.125], vec![1, 1]), false, 1);
        let (mut by_second, mut by_producer) = ([0; 4], [0; 2]);
        while let Some(due) = schedule.peek() {
            by_second[(due / SECOND) as usize] += 1;
            by_producer[schedule.pop()] += 1;
        }
        let thousands = |count: i32| (count + 500) / 1000;
        assert_eq!(by_second.map(thousands), [20, 20, 0, 40]);
        assert_eq!(by_producer.map(thousands), [60, 20]);
    }

    #[test]
    fn hot_topics_move_at_the_steps_only_if_that_is_asked() {
        let steps =
            Step::of(&workload("--rate 100 --warmup 1 --duration 3 --step 2:300 --step 3:100")).unwrap();
        for (moves, expected) in [(false, 1), (true, 4)] {
            let mut shares = vec![0.0; 1000];
            shares[0] = 1.0;
            let mut schedule = Schedule::new(&steps, (shares, vec![1; 1000]), moves, 1);
            let senders = std::iter::from_fn(|| schedule.peek().map(|_| schedule.pop())).take(550);
            assert_eq!(std::collections::BTreeSet::from_iter(senders).len(), expected);
        }
    }
}
