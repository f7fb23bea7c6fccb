//! Workarounds for faults of the stock clients, one in each file.

mod kept_start;

pub use self::kept_start::AbsentStart;
