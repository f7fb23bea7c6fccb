//! Divides the workload among processes and threads, by whole topics. The division depends only on
//! the arguments, so processes that never meet agree on it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::thread::available_parallelism;

use anyhow::{Result, ensure};
use records::TopicName;

use crate::args::Workload;
use crate::schedule::Step;
use crate::subscription::Subscription;

/// Harbormesh has 129,000 publishers on 50,000 topics.
const PRODUCERS_PER_TOPIC: f64 = 2.58;
/// Well under what a thread can do, so that it is seldom busy when a message falls due.
const RATE_PER_THREAD: f64 = 40_000.0;

pub struct Plan {
    /// One for each thread.
    pub parts: Vec<Part>,
    pub steps: Vec<Step>,
    pub subscriptions: Vec<Subscription>,
    /// How many threads run the workload, if the other processes have as many as this one.
    pub threads_in_all: usize,
}

#[derive(Default)]
pub struct Part {
    pub topics: Vec<Topic>,
}

pub struct Topic {
    /// Its rank in popularity, from 0.
    pub number: u32,
    pub name: TopicName,
    /// Of the whole workload's messages.
    pub share: f64,
    pub producers: u32,
}

impl Part {
    pub fn share(&self) -> f64 {
        self.topics.iter().map(|topic| topic.share).sum()
    }

    /// Each topic, busiest first, goes to the part with the least traffic so far.
    fn split(self, count: usize) -> Vec<Self> {
        let mut parts: Vec<Self> = (0..count).map(|_| Self::default()).collect();
        // The bits of a positive float are ordered as the float is.
        let mut loads: BinaryHeap<_> = (0..count).map(|index| Reverse((0, index))).collect();
        for topic in self.topics {
            let Reverse((load, index)) = loads.pop().expect("there is at least one part");
            loads.push(Reverse(((f64::from_bits(load) + topic.share).to_bits(), index)));
            parts[index].topics.push(topic);
        }
        parts
    }
}

impl Plan {
    pub fn new(workload: &Workload) -> Result<Self> {
        let (slice, slices) = workload.slice;
        ensure!(slices <= workload.topics.get(), "there must be a topic for each slice; raise --topics");
        let own = topics(workload)?.split(slices).swap_remove(slice);
        let steps = Step::of(workload)?;
        let peak_rate = steps.iter().map(|step| step.rate).max().unwrap_or(0) as f64 * own.share();
        let enough = ((peak_rate / RATE_PER_THREAD).ceil() as usize).clamp(1, available_parallelism()?.get());
        let threads = workload.threads.map_or(enough, |threads| threads.get()).min(own.topics.len());
        let subscriptions = subscriptions(workload)?;
        Ok(Self { parts: own.split(threads), steps, subscriptions, threads_in_all: threads * slices })
    }
}

fn topics(workload: &Workload) -> Result<Part> {
    let count = workload.topics.get();
    let producers = workload.producers.unwrap_or((count as f64 * PRODUCERS_PER_TOPIC).round() as usize);
    ensure!(producers >= count, "each topic needs a producer; raise --producers to {count}");
    ensure!((0.0..=4.0).contains(&workload.zipf), "--zipf must be from 0 to 4");
    let prefix =
        workload.topic_prefix.clone().unwrap_or_else(|| format!("bench-{:08x}", rand::random::<u32>()));
    let weight = |rank: usize| (rank as f64 + 1.0).powf(-workload.zipf);
    let total: f64 = (0..count).map(weight).sum();
    // Rounding the running total, and not each topic's due, hands out exactly as many as there are.
    let spare_up_to = |share: f64| ((producers - count) as f64 * share).round() as u32;
    let mut share_before = 0.0;
    let topics = (0..count).map(|rank| {
        let share = weight(rank) / total;
        let producers = 1 + spare_up_to(share_before + share) - spare_up_to(share_before);
        share_before += share;
        Ok(Topic { number: rank as u32, name: format!("{prefix}-{rank}").parse()?, share, producers })
    });
    Ok(Part { topics: topics.collect::<Result<_>>()? })
}

fn subscriptions(workload: &Workload) -> Result<Vec<Subscription>> {
    let mut all = if workload.no_subscriptions { Vec::new() } else { workload.subscriptions.clone() };
    all.extend(workload.read_back.then(Subscription::read_back));
    let mut names = BTreeSet::new();
    for Subscription { name, absence, hang, .. } in &all {
        ensure!(names.insert(name), "two subscriptions are named {name}; rename one");
        ensure!(
            absence.is_none_or(|absence| absence.until <= workload.end())
                && hang.as_ref().is_none_or(|hang| hang.end <= workload.end()),
            "{name} would start reading after the run's {} seconds; lengthen --duration",
            workload.end()
        );
    }
    Ok(all)
}

#[cfg(test)]
pub mod tests {
    use clap::Parser;

    use super::*;

    pub fn workload(arguments: &str) -> Workload {
        #[derive(Parser)]
        struct Command {
            #[command(flatten)]
            workload: Workload,
        }
        Command::parse_from(["bench"].into_iter().chain(arguments.split_whitespace())).workload
    }

    #[test]
    fn slices_cover_the_workload_once_and_evenly() {
        let (mut numbers, mut producers) = (Vec::new(), 0);
        for slice in 0..3 {
            let arguments = format!("--topics 5000 --producers 12345 --threads 2 --slice {slice}/3");
            for part in Plan::new(&workload(&arguments)).unwrap().parts {
                assert!((part.share() - 1.0 / 6.0).abs() < 0.001);
                numbers.extend(part.topics.iter().map(|topic| topic.number));
                producers += part.topics.iter().map(|topic| topic.producers).sum::<u32>();
            }
        }
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(0..5000));
        assert_eq!(producers, 12345);
    }

    #[test]
    fn popularity_follows_zipf() {
        let topics = topics(&workload("--topics 100 --zipf 0.7")).unwrap().topics;
        assert!((topics[0].share / topics[9].share - 10f64.powf(0.7)).abs() < 1e-9);
    }
}
