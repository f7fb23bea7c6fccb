//! One state of the model, and the promises that it must keep. Sets of nodes, generations and entries are bits.

use super::Shape;

pub const NODES: usize = 4;
pub const ALL_NODES: u8 = 0b1111;
pub const GENERATIONS: usize = 4;

/// A generation's entries: its contents, a note that earlier contents are trimmed, and its message.
pub const CONTENTS: u8 = 1;
pub const NOTE: u8 = 2;
pub const MESSAGE: u8 = 4;

/// What the store says of a closed generation. It has no record if it has no entries.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub entries: u8,
    pub holders: u8,
}

pub type Records = [Record; GENERATIONS];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub disks: [[u8; GENERATIONS]; NODES],
    pub open: u8,
    pub closed: Records,
    /// What each generation's contents list.
    pub listed: [Records; GENERATIONS],
    /// How many rebuilds were left when each generation was opened.
    pub rebuilds_at: [u8; GENERATIONS],
    /// Of the open generation.
    pub confirmed: u8,
    /// The generations whose messages clients may have been shown.
    pub shown: u8,
    /// The nodes that take no writes, because they await a rebuild or are lost.
    pub still: u8,
    pub lost: u8,
    pub has_doubted: bool,
    /// What is left of the shape.
    pub swaps: u8,
    pub rebuilds: u8,
    pub moves: u8,
    pub early_nodes: u8,
}

pub fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bit| set >> bit & 1 == 1)
}

pub fn seats_of(generation: usize) -> u8 {
    [0b0111, 0b1110][generation % 2]
}

impl State {
    pub fn first(Shape { swaps, rebuilds, moves, early_nodes, .. }: Shape) -> Self {
        Self { swaps, rebuilds, moves, early_nodes, rebuilds_at: [rebuilds; GENERATIONS], ..Self::default() }
    }

    /// The nodes that have any of these entries.
    pub fn holders(&self, generation: usize, entries: u8) -> u8 {
        (0..NODES).filter(|&node| self.disks[node][generation] & entries != 0).map(|node| 1 << node).sum()
    }

    /// What these nodes have between them.
    pub fn held_by(&self, generation: usize, nodes: u8) -> u8 {
        members(nodes).fold(0, |all, node| all | self.disks[node][generation])
    }

    /// The generations whose messages are in the log.
    pub fn log(&self) -> u8 {
        let closed = (0..GENERATIONS).filter(|&generation| self.closed[generation].entries & MESSAGE != 0);
        closed.map(|generation| 1 << generation).sum::<u8>()
            | u8::from(self.confirmed & MESSAGE != 0) << self.open
    }

    /// One swap: `closing` gets its record, and a generation with an unused number is opened.
    pub fn open_next(&mut self, closing: usize, entries: u8, holders: u8) {
        self.closed[closing] = if entries == 0 { Record::default() } else { Record { entries, holders } };
        self.open += 1;
        self.listed[usize::from(self.open)] = self.closed;
        self.rebuilds_at[usize::from(self.open)] = self.rebuilds;
        self.confirmed = 0;
    }

    /// A takeover that hears from the nodes that it has `asked`, among the generation's `seats`.
    pub fn recover(&mut self, generation: usize, asked: u8, seats: u8) {
        let found = self.held_by(generation, asked);
        for node in members(asked) {
            self.disks[node][generation] |= found;
        }
        self.open_next(generation, found, seats);
    }

    pub fn violation(&self) -> Option<&'static str> {
        let up_to_shown = u8::MAX.checked_shr(self.shown.leading_zeros()).unwrap_or(0);
        let lacks = |(generation, record): (usize, &Record)| {
            record.entries & MESSAGE & !self.held_by(generation, record.holders & !self.lost) != 0
        };
        if self.log() & up_to_shown != self.shown {
            Some("the log differs from what clients were shown")
        } else if self.closed.iter().enumerate().any(lacks) {
            Some("no holder has a listed message")
        } else {
            self.has_doubted.then_some("a rebuild within the promise has stopped")
        }
    }
}
