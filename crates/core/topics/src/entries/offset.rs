//! The number by which everything but a client knows an entry.

/// An entry's place along all of its topic's ledgers.
pub type Offset = u64;
