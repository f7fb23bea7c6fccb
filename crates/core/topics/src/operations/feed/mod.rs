//! Writing, recovering and following a [feed's](crate::feed) pointers. Begin with `index.rs`.

pub mod end;
pub mod index;
pub mod recovery;
pub mod resolve;
