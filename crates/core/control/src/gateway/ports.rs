//! Which of a gateway's ports leads to which lane.
//!
//! A lane keeps its port for as long as it is a member, since clients pool their connections by port. The port follows
//! from a hash of the lane's address, so a gateway that restarts, or that stands by for another, gives most lanes the same.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Debug)]
pub struct Ports {
    range: Range<u16>,
    by_lane: BTreeMap<String, u16>,
}

impl Ports {
    pub fn new(range: Range<u16>) -> Self {
        assert!(!range.is_empty(), "a gateway has ports for lanes");
        Self { range, by_lane: BTreeMap::new() }
    }

    pub fn by_lane(&self) -> &BTreeMap<String, u16> {
        &self.by_lane
    }

    /// Takes all the lanes that there are. Those for which no port is left get one when another lane goes.
    pub fn assign(&mut self, lanes: &BTreeSet<String>) {
        self.by_lane.retain(|lane, _| lanes.contains(lane));
        let mut taken: BTreeSet<u16> = self.by_lane.values().copied().collect();
        for lane in lanes {
            if self.by_lane.contains_key(lane) {
                continue;
            }
            let first =
                self.range.start + (crc32c::crc32c(lane.as_bytes()) as usize % self.range.len()) as u16;
            let free =
                (first..self.range.end).chain(self.range.start..first).find(|&port| taken.insert(port));
            self.by_lane.extend(free.map(|port| (lane.clone(), port)));
        }
    }
}
