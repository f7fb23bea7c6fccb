//! An exhaustive check of write, roll, fence, recover and close, at small sizes.
//!
//! The model follows one generation from its opening to its close, by a roll or by a recovery. The next
//! generation starts from nothing, so what holds for one holds for the chain. Every rule that weighs
//! replies is the one that ships (`rules`); the model supplies only the world around them (`steps`)
//! and the promises (`invariants`).
//!
//! The world is harsher than the real one:
//!
//! - There is no network. Whatever was once sent may take effect at any later time, again, or never.
//! - Any node may restart, and any number of brokers may claim the shard, any number of times.
//! - One node is *bad*. It may be rolled back, emptied, damaged, or declared lost while it still runs,
//!   and its copies never count as surviving. Every node has a turn at being the bad one.
//!
//! [`histories`] is a second model, of which generations may follow which when the metadata store goes backwards.
//! [`rebuilds`] is a third, of what is left when the store is lost, [`transactions`] a fourth, and [`merges`] a fifth.

mod bits;
mod flaw;
pub mod histories;
mod invariants;
mod merge;
pub mod merges;
pub mod rebuilds;
mod rules;
mod search;
mod shape;
mod state;
mod steps;
pub mod transactions;

pub use flaw::Flaw;
pub use invariants::Violation;
pub use search::{Counterexample, check};
pub use shape::Shape;
