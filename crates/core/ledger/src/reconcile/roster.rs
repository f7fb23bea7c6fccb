//! One storage node's view of all the others. It may be stale, so it only steers plans for repair, and nothing is
//! deleted because of it.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use crate::racks::{Rack, Racks};
use crate::{ClosedGeneration, Holder, NodeName, Presence, Replication, StorageRecord, StorageState, Time};

/// Repair waits this many times as long for a rack as for a node.
const RACK_PATIENCE: u32 = 30;

/// Every storage node's record, and whether its lease is alive.
#[derive(Debug)]
pub struct Roster {
    nodes: BTreeMap<NodeName, Node>,
    racks: Racks,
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
    /// Its seats are repaired, but until this time only by nodes that leave their generations as well spread.
    OverdueUntil(Time),
    GivenUp,
}

impl Roster {
    /// An empty roster. A node's seats are repaired once it has been absent for `patience`, or for thirty times as
    /// long if they would then be in fewer racks.
    pub fn new(patience: Duration) -> Self {
        Self { nodes: BTreeMap::new(), racks: Racks::default(), patience }
    }

    /// Takes a node's record from the watch. A node not seen before counts as absent from `now`.
    pub fn set_record(&mut self, now: Time, name: NodeName, record: StorageRecord) {
        self.node(now, name).record = Some(record);
        self.racks = Racks::of(self.nodes.values().flat_map(|node| &node.record));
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
            if let Life::AbsentUntil(until) = node.life
                && until <= now
            {
                tracing::info!(
                    "{name} has been absent for {:?}; any seats it has will be repaired",
                    self.patience
                );
                node.life = Life::OverdueUntil(until + self.patience.saturating_mul(RACK_PATIENCE - 1));
                changed = true;
            }
            if matches!(node.life, Life::OverdueUntil(until) if until <= now) {
                node.life = Life::GivenUp;
                changed = true;
            }
        }
        changed
    }

    /// When [`Roster::tick`] next has something to do.
    pub fn deadline(&self) -> Time {
        let until = |node: &Node| match node.life {
            Life::AbsentUntil(until) | Life::OverdueUntil(until) => until,
            Life::Present(_) | Life::GivenUp => Time::NEVER,
        };
        self.nodes.values().map(until).min().unwrap_or(Time::NEVER)
    }

    /// How many nodes there are, running or not.
    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// How many running members of its rack come before this node by name.
    pub fn members_before(&self, name: &str) -> usize {
        let is_fellow = |node: &Node| {
            let counts = |it: &StorageRecord| it.standing.is_member && it.state != StorageState::Lost;
            matches!(node.life, Life::Present(_))
                && node.record.as_ref().is_some_and(|it| counts(it) && it.rack.as_ref() == self.rack(name))
        };
        self.nodes
            .iter()
            .take_while(|(other, _)| other.as_str() < name)
            .filter(|(_, node)| is_fellow(node))
            .count()
    }

    /// Whether some node waits for a witness of its join, or has a pledge that does not agree with the labels.
    pub fn needs_a_witness(&self, replication: Replication) -> bool {
        let has_limit = self.racks.are_enough(replication.ack_quorum());
        let mut kept =
            self.nodes.values().flat_map(|node| &node.record).filter(|it| it.state != StorageState::Lost);
        kept.any(|it| {
            let due = it.rack.as_ref().filter(|_| has_limit);
            it.standing.is_joining() || (it.pledge.rack.as_ref() != due && !it.keeps_rack_rule())
        })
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
        matches!(life, Life::OverdueUntil(_) | Life::GivenUp)
            || record.disk != holder.disk
            || record.state != StorageState::Active
    }

    /// The disks that may take a seat, with the room that they have.
    pub(super) fn targets(&self) -> impl Iterator<Item = (Holder, Presence)> {
        self.active().filter_map(|(name, record, life)| {
            let Life::Present(presence) = life else { return None };
            Some((Holder { node: name.clone(), disk: record.disk }, presence))
        })
    }

    /// The absent nodes that may well return, and could then take a seat.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &NodeName> {
        let is_awaited = |life| matches!(life, Life::AbsentUntil(_) | Life::OverdueUntil(_));
        self.active().filter_map(move |(name, _, life)| is_awaited(life).then_some(name))
    }

    fn active(&self) -> impl Iterator<Item = (&NodeName, &StorageRecord, Life)> {
        self.nodes.iter().filter_map(|(name, node)| {
            Some((
                name,
                node.record.as_ref().filter(|record| record.state == StorageState::Active)?,
                node.life,
            ))
        })
    }

    /// The node that plans a generation's repairs. It is a holder, unless all of those have been forgotten.
    pub fn planner_of<'a>(&self, closed: &'a ClosedGeneration) -> Option<&'a Holder> {
        let is_forgotten =
            |holder: &Holder| self.record(&holder.node).is_some_and(|node| node.state == StorageState::Lost);
        let is_present = |holder: &&Holder| self.is_present(&holder.node);
        // A node that an operator has just declared lost is still present, until its lease ends.
        let holder = closed.holders().filter(is_present).min_by_key(|holder| !self.is_readable(holder));
        holder.or_else(|| closed.named().find(is_present).filter(|_| closed.holders().all(is_forgotten)))
    }

    /// The racks that the nodes' records name.
    pub fn racks(&self) -> &Racks {
        &self.racks
    }

    /// The rack that the node's record names.
    pub fn rack(&self, name: &str) -> Rack<'_> {
        self.record(name)?.rack.as_ref()
    }

    /// Whether the generation's seats are in fewer racks than they could be, if every node ran and had room.
    pub fn is_badly_spread(&self, closed: &ClosedGeneration, replication: Replication) -> bool {
        let rack_of = |seat: &Option<Holder>| Some(self.rack(&seat.as_ref()?.node));
        self.racks.count() > 1
            && self
                .racks
                .could_spread(replication, &closed.seats.iter().map(rack_of).collect::<SmallVec<[_; 8]>>())
    }

    /// The node's record as the watch last showed it.
    pub fn record(&self, name: &str) -> Option<&StorageRecord> {
        self.nodes.get(name)?.record.as_ref()
    }
}
