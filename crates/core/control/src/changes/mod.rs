//! Changes to topics that take several steps: those of all a topic's partitions, growth, deletion and feeds.
//!
//! These are long sequences of calls, so they are written as `async` functions, of which the compiler makes the state
//! machines. They have no runtime, no clock and no I/O: each wait is for one of the [`Surroundings`]' answers.
//!
//! A growth or a deletion must be able to write to the catalogue after its caller has gone. It touches only what it has
//! noted while that waited.

mod at_once;
mod author;
pub mod clearance;
pub mod deletion;
mod failure;
pub mod feed;
pub mod growth;
mod marked;
mod surroundings;
pub mod unfinished;

pub use self::at_once::{AT_ONCE, for_each};
pub use self::author::{Author, QUESTION_PATIENCE, RETRY, Wait, members_of};
pub use self::failure::{Failure, Kind};
pub use self::surroundings::{Pending, Surroundings};
