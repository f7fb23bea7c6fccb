//! Many seeds on many threads.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use probe::Bug;
use rustc_hash::FxBuildHasher;

use crate::{Fault, Report, Run, Violation};

/// Thousands of times what a seed takes.
const HUNG_AFTER: Duration = Duration::from_secs(120);

pub struct Soak {
    pub seeds: Range<u64>,
    pub bug: Option<Bug>,
    pub faults: Option<&'static [Fault]>,
    pub threads: usize,
    /// No more seeds are begun once this many have failed.
    pub failures_max: usize,
}

#[derive(Debug, Default)]
pub struct Tally {
    pub seeds: u64,
    pub events: u64,
    pub entries: u64,
    pub virtual_seconds: u64,
    /// Of all the seeds' fingerprints, in whatever order they ended.
    pub digest: u64,
    /// For each fault and rare branch: in how many seeds it was reached, and how many times in all.
    pub reached: BTreeMap<&'static str, (u64, u64)>,
    /// By seed, with the number of events that it took, so that the shortest can be read first.
    pub failures: BTreeMap<u64, (Violation, u64)>,
}

impl Soak {
    pub fn execute(&self) -> Tally {
        self.execute_by(Run::execute)
    }

    /// The same, with this way to run a seed.
    pub fn execute_by(&self, execute: fn(Run) -> Report) -> Tally {
        let next = AtomicU64::new(self.seeds.start);
        let (sender, reports) = mpsc::sync_channel(self.threads);
        std::thread::scope(|scope| {
            for _ in 0..self.threads {
                let (next, sender) = (&next, sender.clone());
                scope.spawn(move || {
                    let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
                    for seed in seeds.take_while(|seed| self.seeds.contains(seed)) {
                        let _ = sender.send((
                            seed,
                            execute(Run { bug: self.bug, faults: self.faults, ..Run::new(seed) }),
                        ));
                    }
                });
            }
            drop(sender);
            self.count(&reports, &next)
        })
    }

    fn count(&self, reports: &Receiver<(u64, Report)>, next: &AtomicU64) -> Tally {
        let mut tally = Tally::default();
        // Every seed before `unreported` has been counted, and so have those in `ahead`.
        let (mut unreported, mut ahead) = (self.seeds.start, BTreeSet::new());
        loop {
            match reports.recv_timeout(HUNG_AFTER) {
                Ok((seed, report)) => {
                    tally.add(seed, report);
                    ahead.insert(seed);
                    while ahead.remove(&unreported) {
                        unreported += 1;
                    }
                    if tally.failures.len() >= self.failures_max {
                        next.fetch_max(self.seeds.end, Ordering::Relaxed);
                    }
                }
                Err(RecvTimeoutError::Disconnected) => return tally,
                Err(RecvTimeoutError::Timeout) => {
                    // A thread cannot be stopped from outside.
                    eprintln!("seed {unreported} does not end: some node is in an endless loop");
                    std::process::exit(1);
                }
            }
        }
    }
}

impl Tally {
    fn add(&mut self, seed: u64, report: Report) {
        self.seeds += 1;
        self.digest = self.digest.wrapping_add(FxBuildHasher.hash_one((seed, report.fingerprint)));
        self.events += report.events;
        self.entries += report.entries as u64;
        self.virtual_seconds += report.virtual_seconds;
        for (name, times) in report.reached {
            let (seeds, total) = self.reached.entry(name).or_default();
            (*seeds, *total) = (*seeds + 1, *total + times);
        }
        self.failures.extend(report.violation.map(|violation| (seed, (violation, report.events))));
    }
}

impl fmt::Display for Tally {
    /// A table in Markdown.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| {:<70} | {:>9} | {:>11} |\n|---|--:|--:|", "Reached", "Seeds", "Times")?;
        self.reached
            .iter()
            .try_for_each(|(name, (seeds, times))| writeln!(f, "| {name:<70} | {seeds:>9} | {times:>11} |"))
    }
}
