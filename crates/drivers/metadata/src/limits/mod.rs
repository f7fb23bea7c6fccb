//! The limits that drop messages: which of them hold, and from when.

mod in_force;
mod unconfirmed;

pub use self::in_force::*;
pub use self::unconfirmed::*;
