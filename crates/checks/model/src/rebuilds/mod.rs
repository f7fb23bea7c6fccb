//! An exhaustive check of the rebuild: one shard's rolls, takeovers, trims and repairs, across the loss of the store.
//!
//! There are four nodes, three seats and Qa = 2. A generation has its contents and at most one message, and a seat may
//! get either without the other. Nodes begin to await the rebuild one at a time, while the old store and its owner go on
//! with the rest. One node may be lost, and may be back for a second rebuild. What is rebuilt is decided by the code that
//! ships (`rules`).
//!
//! Striping, racks and the catalogue are left to the simulator.

mod rules;
mod state;
mod steps;

use probe::Bug;

use self::state::State;
use crate::search::shortest_trace;

/// The size of a check.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub name: &'static str,
    /// Rolls and takeovers, besides the takeover after each rebuild.
    swaps: u8,
    rebuilds: u8,
    /// Seats that repair may move.
    moves: u8,
    /// Nodes that may await a rebuild before the others do.
    early_nodes: u8,
}

impl Shape {
    /// Those that `make test` checks.
    pub const SMALL: &[Self] = &[
        Self { name: "rebuild", swaps: 1, rebuilds: 1, moves: 1, early_nodes: 1 },
        Self { name: "second-rebuild", swaps: 0, rebuilds: 2, moves: 1, early_nodes: 0 },
    ];
    pub const LARGE: &[Self] = &[
        Self { name: "rebuild-after-two-swaps", swaps: 2, rebuilds: 1, moves: 0, early_nodes: 0 },
        Self { name: "two-rebuilds", swaps: 1, rebuilds: 2, moves: 0, early_nodes: 0 },
    ];

    pub fn named(name: &str) -> Option<Self> {
        Self::SMALL.iter().chain(Self::LARGE).copied().find(|shape| shape.name == name)
    }
}

/// Visits every reachable state, breadth first, and counts them. An error is a shortest trace that breaks a promise.
pub fn check(shape: Shape, bug: Option<Bug>) -> Result<usize, Vec<String>> {
    probe::plant(bug);
    let outcome = shortest_trace(State::first(shape), steps::steps, State::violation);
    probe::plant(None);
    outcome
}
