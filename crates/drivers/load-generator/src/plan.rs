//! Divides the workload among processes and threads, by whole topics. The division depends only on
//! the arguments, so processes that never meet agree on it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::thread::available_parallelism;

use anyhow::{Result, ensure};
use ledger::ShardId;
use records::TopicName;

use crate::args::Workload;
use crate::feed::{Feed, Partition};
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
    /// If a feed is read, the partitions that have just these topics.
    pub partitions: Vec<Partition>,
}

pub struct Topic {
    /// Its rank in popularity, from 0.
    pub number: u32,
    pub name: TopicName,
    /// Of the whole workload's messages.
    pub share: f64,
    pub producers: u32,
    /// Which of the feed's partitions has it, if a feed is read.
    pub partition: u32,
}

impl Part {
    pub fn share(&self) -> f64 {
        self.topics.iter().map(|topic| topic.share).sum()
    }

    /// A feed's partition stays together with its topics.
    fn split(self, count: usize) -> Vec<Self> {
        if self.partitions.is_empty() {
            let hands = deal(self.topics, count, |topic| topic.share).into_iter();
            return hands.map(|topics| Self { topics, partitions: Vec::new() }).collect();
        }
        let mut topics = self.topics;
        let hands = deal(self.partitions, count, |partition| partition.share).into_iter();
        hands.map(|partitions| Self::of_partitions(partitions, &mut topics)).collect()
    }

    /// Takes the partitions' own from among these `topics`.
    fn of_partitions(partitions: Vec<Partition>, topics: &mut Vec<Topic>) -> Self {
        let own: BTreeSet<_> = partitions.iter().map(|partition| partition.index).collect();
        Self { topics: topics.extract_if(.., |topic| own.contains(&topic.partition)).collect(), partitions }
    }
}

/// Each item, busiest first, goes to the hand with the least traffic so far.
fn deal<T>(mut items: Vec<T>, count: usize, share: impl Fn(&T) -> f64) -> Vec<Vec<T>> {
    items.sort_by(|first, second| share(second).total_cmp(&share(first)));
    let mut hands: Vec<_> = (0..count).map(|_| Vec::new()).collect();
    // The bits of a positive float are ordered as the float is.
    let mut loads: BinaryHeap<_> = (0..count).map(|index| Reverse((0, index))).collect();
    for item in items {
        let Reverse((load, index)) = loads.pop().expect("there is at least one hand");
        loads.push(Reverse(((f64::from_bits(load) + share(&item)).to_bits(), index)));
        hands[index].push(item);
    }
    hands
}

impl Plan {
    pub fn new(workload: &Workload, feed: Option<&Feed>) -> Result<Self> {
        let (slice, slices) = workload.slice;
        ensure!(slices <= workload.topics.get(), "there must be a topic for each slice; raise --topics");
        let own = match feed {
            Some(feed) => slice_of_feed(feed, topics(workload)?.topics, workload.slice)?,
            None => topics(workload)?.split(slices).swap_remove(slice),
        };
        ensure!(!own.topics.is_empty(), "this slice's partitions have no topic; use fewer slices");
        let steps = Step::of(workload)?;
        let peak_rate = steps.iter().map(|step| step.rate).max().unwrap_or(0) as f64 * own.share();
        let enough = ((peak_rate / RATE_PER_THREAD).ceil() as usize).clamp(1, available_parallelism()?.get());
        let threads = workload.threads.map_or(enough, |threads| threads.get()).min(own.topics.len());
        let subscriptions = subscriptions(workload)?;
        let mut parts = own.split(threads);
        parts.retain(|part| !part.topics.is_empty());
        Ok(Self { threads_in_all: parts.len() * slices, parts, steps, subscriptions })
    }
}

fn topics(workload: &Workload) -> Result<Part> {
    let count = workload.topics.get();
    let per_topic = if workload.has_devices() { 1.0 } else { PRODUCERS_PER_TOPIC };
    let producers = workload.producers.unwrap_or((count as f64 * per_topic).round() as usize);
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
        Ok(Topic {
            number: rank as u32,
            name: format!("{prefix}-{rank}").parse()?,
            share,
            producers,
            partition: 0,
        })
    });
    Ok(Part { topics: topics.collect::<Result<_>>()?, partitions: Vec::new() })
}

/// One process's partitions, with those of the workload's `topics` that they have.
fn slice_of_feed(feed: &Feed, mut topics: Vec<Topic>, (slice, slices): (usize, usize)) -> Result<Part> {
    let mut shares = vec![0.0; feed.partitions as usize];
    for topic in &mut topics {
        topic.partition = ShardId::of_topic(topic.name.as_str(), feed.partitions).0;
        shares[topic.partition as usize] += topic.share;
    }
    let own = match &feed.by_machine {
        Some(order) => order[order.len() * slice / slices..order.len() * (slice + 1) / slices].to_vec(),
        None => {
            deal((0..feed.partitions).collect(), slices, |&index| shares[index as usize]).swap_remove(slice)
        }
    };
    let describe =
        |index| Ok(Partition { index, name: feed.name.partition(index)?, share: shares[index as usize] });
    Ok(Part::of_partitions(own.into_iter().map(describe).collect::<Result<_>>()?, &mut topics))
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
            for part in Plan::new(&workload(&arguments), None).unwrap().parts {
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
    fn each_of_a_feeds_partitions_is_read_by_the_thread_that_has_its_topics() {
        for by_machine in [None, Some((0..64).rev().collect())] {
            let feed = Feed { name: "t-*".parse().unwrap(), partitions: 64, by_machine };
            let (mut partitions, mut topics) = (Vec::new(), 0);
            for slice in 0..3 {
                let arguments =
                    format!("--topics 5000 --feed --topic-prefix t --threads 2 --slice {slice}/3");
                for part in Plan::new(&workload(&arguments), Some(&feed)).unwrap().parts {
                    let own = Vec::from_iter(part.partitions.iter().map(|partition| partition.index));
                    let shard_of = |topic: &Topic| ShardId::of_topic(topic.name.as_str(), 64).0;
                    assert!(part.topics.iter().all(|topic| own.contains(&shard_of(topic))));
                    partitions.extend(own);
                    topics += part.topics.len();
                }
            }
            partitions.sort_unstable();
            assert_eq!((partitions, topics), (Vec::from_iter(0..64), 5000));
        }
    }

    #[test]
    fn popularity_follows_zipf() {
        let topics = topics(&workload("--topics 100 --zipf 0.7")).unwrap().topics;
        assert!((topics[0].share / topics[9].share - 10f64.powf(0.7)).abs() < 1e-9);
    }
}
