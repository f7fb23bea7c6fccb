//! An exhaustive check of the roll call: one shard's openings, across a copy of the metadata store.
//!
//! The store may be copied at any moment, and the copy may be started at any later one, which is a restore. Any node
//! may stay silent for ever, and any owner may go on appending for ever. The rule is broken if two generations confirm
//! entries and neither descends from the other. What a node signs, takes and writes is decided by the code that ships.
//!
//! Raft's terms, repair and deletion are left to the simulator. So are fences, since a roll or a first use has none.

mod rules;
mod state;
mod steps;

use probe::Bug;

use self::steps::World;
use crate::search::shortest_trace;

/// The size of a check, and what may happen in it.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub name: &'static str,
    /// The storage nodes that are members from the start.
    founders: usize,
    /// Those that may join later.
    newcomers: usize,
    generations: u8,
    /// How many roll calls a store may have had since the start.
    roll_calls: u8,
    /// The original may start cold too, and not only its copy.
    restarts: bool,
    /// The original may go on running beside its copy, and each node may talk to either.
    both_run: bool,
    /// One node may lose its disk.
    empties: bool,
    /// One node may be declared lost. It then takes nothing more.
    forgets: bool,
}

const PLAIN: Shape = Shape {
    name: "",
    founders: 3,
    newcomers: 0,
    generations: 2,
    roll_calls: 1,
    restarts: true,
    both_run: false,
    empties: false,
    forgets: false,
};

impl Shape {
    /// Those that `make test` checks.
    pub const SMALL: &[Self] = &[
        Self { name: "five-nodes", founders: 5, ..PLAIN },
        Self { name: "newcomer", newcomers: 1, restarts: false, ..PLAIN },
        Self { name: "emptied-disk", founders: 4, empties: true, ..PLAIN },
        Self { name: "forgotten-node", founders: 4, forgets: true, ..PLAIN },
        Self { name: "two-stores", roll_calls: 2, both_run: true, ..PLAIN },
    ];

    pub const LARGE: &[Self] = &[
        Self { name: "two-newcomers", founders: 2, newcomers: 2, restarts: false, ..PLAIN },
        Self { name: "three-generations", founders: 4, generations: 3, ..PLAIN },
        Self { name: "newcomer-and-restart", newcomers: 1, ..PLAIN },
        Self { name: "newcomer-and-emptied-disk", newcomers: 1, empties: true, restarts: false, ..PLAIN },
        Self { name: "two-stores-and-a-newcomer", newcomers: 1, restarts: false, both_run: true, ..PLAIN },
    ];

    pub fn named(name: &str) -> Option<Self> {
        Self::SMALL.iter().chain(Self::LARGE).copied().find(|shape| shape.name == name)
    }
}

/// Visits every reachable state, breadth first, and counts them. An error is a shortest trace that breaks the rule.
pub fn check(shape: Shape, bug: Option<Bug>) -> Result<usize, Vec<String>> {
    probe::plant(bug);
    let world = World::new(shape);
    let outcome = shortest_trace(
        world.start(),
        |now, visit| world.steps(now, &mut |next, words| visit(next, words)),
        |now| now.violation(),
    );
    probe::plant(None);
    outcome
}
