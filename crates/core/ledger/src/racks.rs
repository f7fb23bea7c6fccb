//! What the storage nodes' racks allow.
//!
//! With three racks or more, no rack has Qa seats of one write set. So no receipt rests on one rack. It also follows
//! that the other seats are a veto quorum, so a recovery never waits for one rack. A seat that only a further node of
//! such a rack could take stays empty. With fewer racks the same rule would stop every write at the loss of one, so
//! seats are then only spread as well as they can be.
//!
//! A cluster that has had three keeps the rule when nodes leave, until an operator lifts it. Otherwise forgetting a lost
//! rack would end the promise in silence. The nodes that have left under the rule [remember it](StorageRecord::keeps_rack_rule).

use std::collections::BTreeMap;

use probe::Bug;
use smallvec::SmallVec;
use smol_str::SmolStr;

use crate::{Replication, StorageRecord, StorageState};

/// A node's rack, if it names one.
pub type Rack<'a> = Option<&'a SmolStr>;

/// With fewer, the rest could not confirm once one is lost.
pub const RACKS_MIN: usize = 3;

/// The racks of the active storage nodes, running or not. Those that are draining or forgotten are on their way out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Racks {
    /// How many nodes each has.
    sizes: BTreeMap<SmolStr, usize>,
    labelled: usize,
    unlabelled: usize,
    /// Some node has left while there were enough racks, and no operator has lifted the rule since.
    has_had_enough: bool,
}

/// Over how many racks a generation's write sets reach. A greater one is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    /// In the worst write set.
    pub least: usize,
    total: usize,
}

impl<'a> FromIterator<Rack<'a>> for Racks {
    fn from_iter<I: IntoIterator<Item = Rack<'a>>>(nodes: I) -> Self {
        let mut racks = Self::default();
        for rack in nodes {
            match rack {
                Some(rack) => {
                    *racks.sizes.entry(rack.clone()).or_default() += 1;
                    racks.labelled += 1;
                }
                None => racks.unlabelled += 1,
            }
        }
        racks
    }
}

impl Racks {
    /// Counts the active ones among these nodes.
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a StorageRecord>) -> Self {
        let mut has_had_enough = false;
        let nodes = nodes.into_iter().inspect(|node| has_had_enough |= node.keeps_rack_rule());
        let active = nodes.filter(|node| node.state == StorageState::Active);
        let racks: Self = active.map(|node| node.rack.as_ref()).collect();
        Self { has_had_enough, ..racks }
    }

    /// How many racks are named.
    pub fn count(&self) -> usize {
        self.sizes.len()
    }

    /// Their names, each with how many nodes it has.
    pub fn sizes(&self) -> &BTreeMap<SmolStr, usize> {
        &self.sizes
    }

    /// How many seats of a write set one rack may have, if the cluster can be promised to outlive a rack.
    ///
    /// A node that names no rack may be in any, and so gets no seat under a limit. There is therefore none while most
    /// nodes are like that, or the first three of a cluster to be labelled would have to take all its writes.
    pub fn limit(&self, replication: Replication) -> Option<usize> {
        let ack_quorum = replication.ack_quorum();
        let is_kept = self.has_had_enough && self.count() > 0 && self.can_have_limit(ack_quorum);
        (self.are_enough(ack_quorum) || is_kept).then(|| ack_quorum - 1)
    }

    /// Whether the active nodes' racks alone give the cluster its [limit](Self::limit), so that it can do without any one.
    pub fn are_enough(&self, ack_quorum: usize) -> bool {
        self.count() >= RACKS_MIN && self.can_have_limit(ack_quorum)
    }

    /// What they would be once an operator has lifted the rule.
    pub fn lifted(self) -> Self {
        Self { has_had_enough: false, ..self }
    }

    fn can_have_limit(&self, ack_quorum: usize) -> bool {
        self.labelled >= self.unlabelled && ack_quorum > 1
    }

    /// Whether a node in `rack` may be in one write set, or count towards one quorum, with nodes in the racks `beside`.
    pub fn admits<'a>(
        &self,
        replication: Replication,
        rack: Rack,
        beside: impl IntoIterator<Item = Rack<'a>>,
    ) -> bool {
        let Some(limit) = self.limit(replication) else { return true };
        rack.is_some() && beside.into_iter().filter(|&other| other == rack).count() < limit
    }

    /// Whether a node in `rack` may have this seat, beside the other `seats`. An empty one is `None`.
    pub fn admits_at(
        &self,
        replication: Replication,
        rack: Rack,
        seat: usize,
        seats: &[Option<Rack>],
    ) -> bool {
        let mut write_sets = replication.for_seats(seats.len()).write_sets().filter(|set| set.contains(seat));
        write_sets.all(|set| {
            self.admits(replication, rack, set.iter().filter(|&it| it != seat).filter_map(|it| seats[it]))
        })
    }

    /// Whether a generation with these seats breaks the limit.
    pub fn is_crowded(&self, replication: Replication, seats: &[Option<Rack>]) -> bool {
        let is_refused = |(seat, rack): (usize, &Option<Rack>)| {
            rack.is_some_and(|rack| !self.admits_at(replication, rack, seat, seats))
        };
        self.limit(replication).is_some() && seats.iter().enumerate().any(is_refused)
    }

    /// How many of a new generation's `seats` one rack may have in all.
    pub(crate) fn share_max(&self, replication: Replication, seats: usize) -> Option<usize> {
        let limit = self.limit(replication).filter(|_| !probe::planted(Bug::HealthBeforeRacks))?;
        Some(limit * (seats / replication.write_quorum()))
    }

    /// How many of a generation's `seats` can be filled while every node runs.
    pub fn room_for(&self, replication: Replication, seats: usize) -> usize {
        let room = match self.share_max(replication, seats) {
            Some(share_max) => self.sizes.values().map(|&size| size.min(share_max)).sum(),
            None => self.labelled + self.unlabelled,
        };
        room.min(seats)
    }

    /// Says why the cluster cannot be promised to outlive a rack, unless it can.
    pub fn shortfall(&self, replication: Replication) -> Option<String> {
        let cause = match self.count() {
            _ if self.are_enough(replication.ack_quorum()) => return None,
            count if self.limit(replication).is_some() => {
                let stopped = if count > 1 {
                    "every publish waits while one of the two is down"
                } else {
                    "every publish waits"
                };
                return Some(format!(
                    "The cluster has had three racks, so one alone still acknowledges nothing, and {stopped}. Add storage \
                     nodes in another rack, or lift that rule with `ledgerline storage forget NAME --yes \
                     --even-if-racks-are-too-few` for a node that has left"
                ));
            }
            _ if replication.ack_quorum() == 1 => "With an ack quorum of 1",
            0 => "No storage node names a rack, so copies are placed without regard to racks. Then",
            1 => "With only one rack",
            2 => "With only two racks",
            RACKS_MIN.. => "While most storage nodes name no rack,",
        };
        Some(format!(
            "{cause} a receipt can rest on one rack, and the loss of that rack can lose acknowledged messages and \
             stop topics until it returns"
        ))
    }

    /// Whether a generation would reach over more racks if one of its seats went to a node that has none of them.
    /// `seats` are as for [`Spread::of`].
    pub fn could_spread(&self, replication: Replication, seats: &[Option<Rack>]) -> bool {
        let spread = Spread::of(replication, seats);
        if self.count() < 2 || spread.least >= self.count().min(replication.write_quorum()) {
            return false;
        }
        let has_spare = |&(rack, &size): &(_, &usize)| {
            seats.iter().filter(|&&seat| seat == Some(Some(rack))).count() < size
        };
        let helps = |rack| (0..seats.len()).any(|seat| Spread::with(replication, seats, seat, rack) > spread);
        self.sizes.iter().filter(has_spare).any(|(rack, _)| helps(Some(rack)))
    }
}

impl Spread {
    /// An empty seat is `None`. A node that names no rack counts as one of its own.
    pub fn of(replication: Replication, seats: &[Option<Rack>]) -> Self {
        let mut spread = Self { least: usize::MAX, total: 0 };
        for set in replication.for_seats(seats.len()).write_sets() {
            let racks = distinct(set.iter().filter_map(|seat| seats[seat]), usize::MAX);
            spread = Self { least: spread.least.min(racks), total: spread.total + racks };
        }
        spread
    }

    /// What it would be if a node in `rack` had this seat.
    pub fn with<'a>(
        replication: Replication,
        seats: &[Option<Rack<'a>>],
        seat: usize,
        rack: Rack<'a>,
    ) -> Self {
        let mut seats: SmallVec<[_; 8]> = seats.into();
        seats[seat] = Some(rack);
        Self::of(replication, &seats)
    }
}

/// The rack that a setting names. A blank one, as a template leaves it, names none, and stray spaces make no new one.
pub fn named(setting: Option<&str>) -> Option<SmolStr> {
    setting.map(str::trim).filter(|name| !name.is_empty()).map(Into::into)
}

/// Whether traffic between nodes in these racks is known to leave one, for which clouds charge.
pub fn are_apart(one: Rack, other: Rack) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

/// Whether there are some nodes, and all are [pledged](crate::pledge) to the same rack.
pub fn are_pledged_to_one<'a>(nodes: impl IntoIterator<Item = Option<&'a StorageRecord>>) -> bool {
    let mut racks = nodes.into_iter().map(|node| node?.pledge.rack.as_ref());
    racks.next().flatten().is_some_and(|first| racks.all(|rack| rack == Some(first)))
}

/// In how many racks these nodes are, counting no further than `enough`. One that names none is in one of its own.
pub(crate) fn distinct<'a>(nodes: impl IntoIterator<Item = Rack<'a>>, enough: usize) -> usize {
    let mut seen = SmallVec::<[Rack; 8]>::new();
    for rack in nodes {
        if rack.is_none() || !seen.contains(&rack) {
            seen.push(rack);
        }
        if seen.len() >= enough {
            break;
        }
    }
    seen.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blanks_make_no_third_rack() {
        let names = [Some("a"), Some("a\r"), Some(" b"), Some("b"), Some(""), None].map(named);
        let racks: Racks = names.iter().map(Option::as_ref).collect();
        assert_eq!((racks.count(), racks.limit(Replication::default())), (2, None));
    }
}
