//! The smallest whole cluster, in memory and on one thread. The fuzzers drive it, and so do tests that need a real lane.

mod choices;
mod cluster;
pub mod device;
pub mod kafka;
pub mod storage;

pub use self::choices::Choices;
pub use self::cluster::{Port, Rig};
