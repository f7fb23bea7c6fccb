//! All that the model of the roll call remembers. Sets of nodes and of generations are bit masks.

pub const NODES: usize = 5;
pub const ACK_QUORUM: usize = 2;

/// A roll call's ID: twice its count, plus the number of the store that began it. Zero is none.
pub type Call = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The original and its copy.
    pub stores: [Store; 2],
    pub nodes: [Node; NODES],
    pub generations: [Generation; 3],
    pub opened: u8,
    pub is_copied: bool,
    pub has_started_copy: bool,
    /// The node that has been declared lost, if any.
    pub dead: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub is_running: bool,
    /// A node has reported a generation that is not in the lineage, so nothing more is opened.
    pub is_forked: bool,
    pub lineage: u8,
    pub call: Call,
    pub is_over: bool,
    pub awaited: u8,
    pub records: [Option<Record>; NODES],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub disk: u8,
    pub is_lost: bool,
    pub signed: Call,
    pub joined_with: Option<u8>,
    pub witnesses: u8,
    pub is_member: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// How often it has been emptied.
    pub disk: u8,
    pub watermark: Option<Mark>,
    pub signed: Call,
    pub noted: [Option<u8>; NODES],
}

/// A generation as a node knows it. Rivals have the same number.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Mark {
    pub index: u8,
    pub number: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Generation {
    pub ancestors: u8,
    pub call: Call,
    /// The nodes that its owner may have chosen as seats, and that have not taken it yet.
    pub seats: u8,
    pub copies: u8,
}

pub fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bit| set >> bit & 1 == 1)
}

impl Generation {
    pub fn is_confirmed(&self) -> bool {
        usize::from(self.copies) >= ACK_QUORUM
    }
}

impl State {
    pub fn mark(&self, index: usize) -> Mark {
        Mark { index: index as u8, number: self.generations[index].ancestors.count_ones() as u8 + 1 }
    }

    pub fn violation(&self) -> Option<&'static str> {
        let confirmed =
            || (0..self.opened.into()).filter(|&index: &usize| self.generations[index].is_confirmed());
        let forgets = |new: usize, old: usize| old < new && self.generations[new].ancestors >> old & 1 == 0;
        if confirmed().any(|new| confirmed().any(|old| forgets(new, old))) {
            return Some("two histories are confirmed");
        }
        (self.stores[0].is_forked && !self.has_started_copy)
            .then_some("a healthy store has stopped the shard")
    }
}
