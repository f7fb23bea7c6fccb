//! Which of a gateway's ports leads to which lane.
//!
//! A lane keeps its port for as long as it is a member, since clients pool their connections by port. The port follows
//! from a hash of the lane's address, so a gateway that stands by for another gives most lanes the same. Collisions are
//! settled in the order of arrival, which a new run cannot know, so that inherits the ports that are in force.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The hash of the lane that has each port.
pub type Bequest = BTreeMap<u16, u32>;

#[derive(Debug)]
pub struct Ports {
    range: Range<u16>,
    by_lane: BTreeMap<String, u16>,
    inherited: Bequest,
}

impl Ports {
    pub fn new(range: Range<u16>) -> Self {
        assert!(!range.is_empty(), "a gateway has ports for lanes");
        Self { range, by_lane: BTreeMap::new(), inherited: Bequest::new() }
    }

    pub fn inherit(&mut self, mut bequest: Bequest) {
        bequest.retain(|port, _| self.range.contains(port));
        self.inherited = bequest;
    }

    pub fn bequest(&self) -> Bequest {
        self.by_lane.iter().map(|(lane, &port)| (port, hash_of(lane))).collect()
    }

    pub fn by_lane(&self) -> &BTreeMap<String, u16> {
        &self.by_lane
    }

    /// Takes all the lanes that there are. Those for which no port is left get one when another lane goes.
    pub fn assign(&mut self, lanes: &BTreeSet<String>) {
        self.by_lane.retain(|lane, _| lanes.contains(lane));
        let mut taken: BTreeSet<u16> = self.by_lane.values().copied().collect();
        for lane in lanes {
            let own = hash_of(lane);
            let inherited = self.inherited.extract_if(.., |_, hash| *hash == own).next();
            if let Some((port, _)) = inherited.filter(|&(port, _)| taken.insert(port)) {
                self.by_lane.insert(lane.clone(), port);
            }
        }
        for lane in lanes {
            if self.by_lane.contains_key(lane) {
                continue;
            }
            let first = self.range.start + (hash_of(lane) as usize % self.range.len()) as u16;
            let free =
                (first..self.range.end).chain(self.range.start..first).find(|&port| taken.insert(port));
            self.by_lane.extend(free.map(|port| (lane.clone(), port)));
        }
    }
}

fn hash_of(lane: &str) -> u32 {
    crc32c::crc32c(lane.as_bytes())
}
