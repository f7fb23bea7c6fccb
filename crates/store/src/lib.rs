//! A storage node's journal, generation files and index, behind a disk interface.

mod disk;

pub use disk::{Access, Disk};
