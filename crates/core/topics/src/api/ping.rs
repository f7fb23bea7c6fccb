//! Telling one ping from another, although pongs carry no number.

/// Counts the pings on one connection, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PingNumber(pub u64);
