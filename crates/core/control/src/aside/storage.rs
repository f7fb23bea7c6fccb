//! A broker that cannot reach storage leaves its shards to one that can.
//!
//! The seats may be too few, or too far from the successors, to report it. A broker does the same if it cannot read a backlog
//! that a better connected one could.

use std::collections::BTreeSet;

use lane::LaneStats;
use ledger::NodeName;
use probe::Bug;

use super::vantage::Vantage;

/// After an outage of storage, the brokers find their way back to it within fewer looks than this of each other.
const LOOKS: u32 = 6;

/// Some lane is linked to too few storage nodes for a write, and an heir is ready.
#[derive(Debug, Default)]
pub struct CutOff {
    /// At how many looks in a row that has been so.
    looks: u32,
}

/// A read waits for storage nodes, and an heir reaches one of them.
#[derive(Debug, Default)]
pub struct Outreached {
    looks: u32,
    /// Those nodes. The reads leave with their shards, so they are kept for as long as an heir is better off.
    wanted: BTreeSet<NodeName>,
}

impl CutOff {
    pub fn is_aside(&self) -> bool {
        self.looks >= LOOKS
    }

    /// Returns the heir that is better off, if one is.
    pub fn judge<'a>(&mut self, is_cut_off: bool, heirs: &'a [Vantage]) -> Option<&'a Vantage> {
        let heir = heirs.first().filter(|_| is_cut_off);
        let holds = heir.is_some() || (is_cut_off && probe::planted(Bug::AsideWithoutHeir));
        self.looks = if holds { self.looks.saturating_add(1) } else { 0 };
        if self.looks == LOOKS {
            probe::reached("aside: too few storage nodes");
        }
        heir
    }
}

impl Outreached {
    pub fn is_aside(&self) -> bool {
        self.looks >= LOOKS
    }

    pub fn has_questions(&self, lanes: &[LaneStats]) -> bool {
        !self.wanted.is_empty() || lanes.iter().any(|lane| !lane.storage_nodes_awaited.is_empty())
    }

    /// Returns the heir that is better off, if one is. `own` is `None` while the broker is not ready.
    pub fn judge<'a>(
        &mut self,
        lanes: &[LaneStats],
        own: Option<&Vantage>,
        heirs: &'a [Vantage],
    ) -> Option<&'a Vantage> {
        self.wanted.extend(lanes.iter().flat_map(|lane| &lane.storage_nodes_awaited).cloned());
        let heir = own
            .and_then(|own| heirs.iter().find(|heir| !heir.is_doubted && heir.outreaches(own, &self.wanted)));
        match heir {
            Some(_) => self.looks = self.looks.saturating_add(1),
            None => *self = Self::default(),
        }
        heir
    }
}
