//! The result of a run. It holds counts and histograms, never ratios, so the same `merge` joins the
//! threads of a process and the processes of a fleet.

mod conclusion;
mod figures;
mod queries;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
pub use text::progress;

use crate::check::Violations;
use crate::measure::{CatchUp, Second, Stall, Tally};
use crate::schedule::Step;

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub started_unix_ms: u64,
    pub setup_seconds: f64,
    pub counts: Counts,
    pub violations: Violations,
    /// Why some thread stopped waiting before its work was done.
    pub gave_up: Option<String>,
    pub publish_stall: Stall,
    pub delivery_stall: Stall,
    /// The longest that any producer or consumer was without a broker.
    #[serde(default)]
    pub slowest_return: Stall,
    /// The same, among those of a feed and of the busiest topic in 500.
    #[serde(default)]
    pub slowest_busy_return: Stall,
    /// By subscription.
    pub catch_ups: BTreeMap<String, CatchUp>,
    /// The timed ones.
    pub steps: Vec<StepReport>,
    pub timeline: Vec<Second>,
}

/// Messages are counted over the whole run, with its backlog and warm-up.
#[derive(Default, Serialize, Deserialize)]
pub struct Counts {
    pub threads: u64,
    pub topics: u64,
    pub producers: u64,
    pub consumers: u64,
    pub sockets: u64,
    pub acknowledged: u64,
    /// First deliveries, over all subscriptions.
    pub delivered: u64,
    pub read_back: u64,
    /// Never sent, because too many were pending.
    pub shed: u64,
    pub resent: u64,
    pub redelivered: u64,
    /// How often a producer or a consumer lost its broker.
    pub detachments: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StepReport {
    #[serde(flatten)]
    pub step: Step,
    #[serde(flatten)]
    pub tally: Tally,
}

impl Report {
    pub fn read(path: &Path) -> Result<Self> {
        let text = transport::text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let report: Self = serde_json::from_str(&text)
            .with_context(|| format!("{} was not written by `bench --json`", path.display()))?;
        ensure!(!report.steps.is_empty(), "{} has no timed step", path.display());
        Ok(report)
    }

    /// Timelines are joined second by second from each one's own start.
    pub fn merge(mut self, other: Self) -> Result<Self> {
        let steps = |report: &Self| Vec::from_iter(report.steps.iter().map(|report| report.step));
        ensure!(steps(&self) == steps(&other), "these runs differ in rate, steps, warm-up or duration");
        ensure!(
            self.started_unix_ms.abs_diff(other.started_unix_ms) <= 1000,
            "these runs did not start together, so their rates cannot be added; give them the same --start-at"
        );
        self.setup_seconds = self.setup_seconds.max(other.setup_seconds);
        self.counts.merge(&other.counts);
        self.violations.merge(other.violations);
        self.gave_up = self.gave_up.or(other.gave_up);
        self.publish_stall.merge(other.publish_stall);
        self.delivery_stall.merge(other.delivery_stall);
        self.slowest_return.merge(other.slowest_return);
        self.slowest_busy_return.merge(other.slowest_busy_return);
        for (name, catch_up) in other.catch_ups {
            self.catch_ups.entry(name).or_default().merge(&catch_up);
        }
        for (step, more) in self.steps.iter_mut().zip(&other.steps) {
            step.tally.merge(&more.tally);
        }
        self.timeline.resize_with(self.timeline.len().max(other.timeline.len()), Second::default);
        for (second, more) in self.timeline.iter_mut().zip(other.timeline) {
            second.merge(more);
        }
        Ok(self)
    }

    /// Fails if a promise was broken, or if the run was not finished.
    pub fn verify(&self) -> Result<()> {
        match (self.violations.count(), &self.gave_up) {
            (0, None) if self.counts.acknowledged == 0 => {
                bail!("nothing was published, so nothing was checked")
            }
            (0, None) => Ok(()),
            (0, Some(why)) => bail!("gave up waiting: {why}"),
            (count, _) => bail!("promises were broken {count} times"),
        }
    }
}

impl Counts {
    fn merge(&mut self, other: &Self) {
        self.threads += other.threads;
        self.topics += other.topics;
        self.producers += other.producers;
        self.consumers += other.consumers;
        self.sockets += other.sockets;
        self.acknowledged += other.acknowledged;
        self.delivered += other.delivered;
        self.read_back += other.read_back;
        self.shed += other.shed;
        self.resent += other.resent;
        self.redelivered += other.redelivered;
        self.detachments += other.detachments;
    }
}
