//! Which rack each node is in.

use ledger::NodeName;

use crate::dice::Dice;

#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    /// Zero if the nodes name no rack.
    pub racks: usize,
    /// Every rack but the first has only one node.
    pub is_uneven: bool,
    /// One more storage node than the scenario needs is there, and names no rack.
    pub has_stray: bool,
}

impl Layout {
    pub fn draw(dice: &mut Dice) -> Self {
        let racks = dice.pick(&[0, 0, 0, 2, 3, 3, 3, 4]);
        Self { racks, is_uneven: dice.chance(0.2), has_stray: racks > 0 && dice.chance(0.1) }
    }

    pub fn rack_of_broker(self, broker: usize) -> Option<usize> {
        broker.checked_rem(self.racks)
    }

    /// The rack of this one of so many storage `nodes`.
    pub fn rack_of(self, node: usize, nodes: usize) -> Option<usize> {
        if self.racks == 0 || (self.has_stray && node + 1 == nodes) {
            None
        } else if self.is_uneven && node >= self.racks {
            Some(0)
        } else {
            Some(node % self.racks)
        }
    }
}

pub fn rack_name(rack: usize) -> NodeName {
    format!("rack-{rack}").into()
}
