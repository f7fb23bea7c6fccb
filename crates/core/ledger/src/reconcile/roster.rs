//! One storage node's view of all the others. It may be stale, so it only steers plans for repair, and nothing is
//! deleted because of it.

use std::collections::BTreeMap;
use std::time::Duration;

use smol_str::SmolStr;

use crate::{Holder, NodeName, Presence, StorageRecord, StorageState, Time};

/// Every storage node's record, and whether its lease is alive.
#[derive(Debug)]
pub struct Roster {
    nodes: BTreeMap<NodeName, Node>,
    /// How long a node may be absent before its seats are repaired.
    patience: Duration,
}

#[derive(Debug)]
struct Node {
    record: Option<StorageRecord>,
    life: Life,
}

#[derive(Clone, Copy, Debug)]
enum Life {
    Present(Presence),
    /// Its lease has ended, and its seats are repaired if it is not back by this time.
    AbsentUntil(Time),
    Overdue,
}

impl Roster {
    /// An empty roster. A node's seats are repaired once it has been absent for `patience`.
    pub fn new(patience: Duration) -> Self {
        Self { nodes: BTreeMap::new(), patience }
    }

    /// Takes a node's record from the watch. A node not seen before counts as absent from `now`.
    pub fn set_record(&mut self, now: Time, name: NodeName, record: StorageRecord) {
        self.node(now, name).record = Some(record);
    }

    /// Takes the news that a node's lease has begun or, with `None`, ended.
    pub fn set_presence(&mut self, now: Time, name: NodeName, presence: Option<Presence>) {
        self.node(now, name).life = presence.map_or(Life::AbsentUntil(now + self.patience), Life::Present);
    }

    fn node(&mut self, now: Time, name: NodeName) -> &mut Node {
        self.nodes.entry(name).or_insert(Node { record: None, life: Life::AbsentUntil(now + self.patience) })
    }

    /// Returns whether some node has just been absent for too long, so that plans must be made again.
    pub fn tick(&mut self, now: Time) -> bool {
        let mut changed = false;
        for (name, node) in &mut self.nodes {
            if matches!(node.life, Life::AbsentUntil(until) if until <= now) {
                tracing::info!(
                    "{name} has been absent for {:?}; any seats it has will be repaired",
                    self.patience
                );
                node.life = Life::Overdue;
                changed = true;
            }
        }
        changed
    }

    /// When [`Roster::tick`] next has something to do.
    pub fn deadline(&self) -> Time {
        let until = |node: &Node| if let Life::AbsentUntil(until) = node.life { until } else { Time::NEVER };
        self.nodes.values().map(until).min().unwrap_or(Time::NEVER)
    }

    /// How many nodes there are, running or not.
    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// Whether the node's lease is alive.
    pub fn is_present(&self, name: &str) -> bool {
        self.nodes.get(name).is_some_and(|node| matches!(node.life, Life::Present(_)))
    }

    /// Whether its copy can be read now, as far as is known.
    pub fn is_readable(&self, holder: &Holder) -> bool {
        self.is_present(&holder.node)
            && self.record(&holder.node).is_some_and(|node| !node.has_lost(holder.disk))
    }

    /// Whether the holder's disk is known to have been replaced or declared lost.
    pub fn is_lost(&self, holder: &Holder) -> bool {
        self.record(&holder.node).is_some_and(|node| node.has_lost(holder.disk))
    }

    /// Whether its seats should go to other nodes.
    pub(super) fn is_leaving(&self, holder: &Holder) -> bool {
        let Some(Node { record: Some(record), life }) = self.nodes.get(&holder.node) else { return false };
        matches!(life, Life::Overdue) || record.disk != holder.disk || record.state != StorageState::Active
    }

    /// The disks that can take a seat, with their free bytes.
    pub(super) fn targets(&self) -> impl Iterator<Item = (Holder, u64)> {
        self.nodes.iter().filter_map(|(name, node)| {
            let record = node.record.as_ref().filter(|record| record.state == StorageState::Active)?;
            let Life::Present(Presence { free_bytes: free_bytes @ 1.., .. }) = node.life else { return None };
            Some((Holder { node: name.clone(), disk: record.disk }, free_bytes))
        })
    }

    pub(super) fn rack(&self, name: &str) -> Option<&SmolStr> {
        self.record(name)?.rack.as_ref()
    }

    /// The node's record as the watch last showed it.
    pub fn record(&self, name: &str) -> Option<&StorageRecord> {
        self.nodes.get(name)?.record.as_ref()
    }
}
