//! The limits that drop messages: which of them hold, and from when.

mod saved;
mod unconfirmed;

pub use self::saved::*;
pub use self::unconfirmed::*;
