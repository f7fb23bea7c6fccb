//! What a broker decides: ownership, topics, deduplication, subscriptions and dispatch, without I/O.

pub mod port;
pub mod topics;
