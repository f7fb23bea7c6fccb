//! What takes several steps across a cluster, and belongs to no one lane.
//!
//! Each part is a state machine without I/O. It says what is to be asked of whom, and is told the answers and the time.
//! The drivers only make the calls, so the simulator runs the same decisions under faults.

#![warn(missing_docs)]

pub mod aside;
pub mod changes;
pub mod clocks;
pub mod deserted;
pub mod gateway;
pub mod lease;
pub mod mandate;
