//! Workarounds for faults of the stock clients, one in each file.

mod kept_start;
mod skip_at_a_crash;

pub use self::kept_start::AbsentStart;
pub use self::skip_at_a_crash::{SORTING_MAX, SkipWatch};
