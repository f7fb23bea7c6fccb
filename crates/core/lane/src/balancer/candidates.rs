//! The brokers that the balancer may plan for.
//!
//! A dead broker keeps its record until its lease ends, and only its shards' first successors hear the witnesses. To any
//! other it looks like one that has just joined. Moves to it would never happen, but would silence their shards' ordered
//! consumers for four seconds. So the balancer also goes by the shards' records, which every broker sees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::meta::Move;
use ledger::{NodeName, Time};

use crate::directory::{Directory, Member};

/// The available brokers, less those from which a shard has lately been taken without a plan.
pub struct Candidates<'a>(BTreeMap<&'a NodeName, &'a Member>);

impl<'a> Candidates<'a> {
    pub fn of(directory: &'a Directory, shun_for: Duration, now: Time) -> Self {
        let is_trusting = probe::planted(probe::Bug::PlanForTheDead);
        let taken =
            directory.shards().filter(|(_, known)| now - known.epoch_since < shun_for && !is_trusting);
        let losers = BTreeSet::from_iter(taken.filter_map(|(_, known)| known.taken_from));
        Self(
            directory
                .available()
                .filter(|(_, member)| !losers.contains(&member.record.incarnation))
                .collect(),
        )
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'a NodeName, &'a Member)> {
        self.0.iter().map(|(&name, &member)| (name, member))
    }

    pub fn has(&self, name: &NodeName) -> bool {
        self.0.contains_key(name)
    }

    /// Whether a move's target is known to have failed or restarted since it was announced, so that it will not be made.
    pub fn is_stranded(&self, step: &Move, directory: &Directory) -> bool {
        directory
            .named(&step.to)
            .is_some_and(|target| !self.has(&step.to) || target.since > directory.moves_since)
    }
}
