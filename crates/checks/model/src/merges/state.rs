//! One state of the model. Generations and nodes are numbers, and sets of them are bits.

pub const NODES: usize = 3;
/// The generations below this are the sources. Each of the others is one attempt at their volume.
pub const SOURCES: usize = 2;
pub const GENERATIONS: usize = 4;
pub const BOTH_SOURCES: u8 = 0b11;

/// How far the owner has got with the draft of this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Merge {
    None,
    Copying(usize),
    /// It has sent the swap that puts the volume in force.
    Completing(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attempt {
    /// The nodes whose vouches are on their way, and those whose vouches are in the record.
    pub vouching: u8,
    pub vouched: u8,
    /// The nodes that have restarted since it was drafted.
    pub restarted: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The generations that have records, and the volumes that were ever put in force.
    pub recorded: u8,
    pub in_force: u8,
    pub attempts: [Attempt; GENERATIONS],
    pub next_draft: usize,
    pub merge: Merge,
    /// The generations that each disk has whole.
    pub disks: [u8; NODES],
    /// The node that has been emptied, and has not caught up.
    pub bad: Option<usize>,
    /// What the newest contents list, and the newest that are confirmed. A rebuild may find either.
    pub listed: u8,
    pub surely_listed: u8,
    pub is_described: bool,
    /// Retention has let go of the messages, and the contents say so.
    pub has_expired: bool,
    /// The sources whose messages the store has ceased to list.
    pub gone: u8,
}

impl State {
    pub fn first(drafts: usize) -> Self {
        Self {
            recorded: BOTH_SOURCES,
            in_force: 0,
            attempts: Default::default(),
            next_draft: GENERATIONS - drafts,
            merge: Merge::None,
            disks: [BOTH_SOURCES; NODES],
            bad: None,
            listed: BOTH_SOURCES,
            surely_listed: BOTH_SOURCES,
            is_described: true,
            has_expired: false,
            gone: 0,
        }
    }
}

pub fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |member| set >> member & 1 == 1)
}
