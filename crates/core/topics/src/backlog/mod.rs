//! What a subscription's unacked entries weigh. Limits, statistics and metrics all take that figure from here.
//!
//! A cursor says which entries are unacked, and the topic's [`Sizes`] say how large those are. The figure is worked out
//! from the two when it is needed, so an ack keeps no total, and none can drift.
//!
//! A size for each entry would grow with the backlog. So each is kept only while it can matter by itself: from its
//! publish or its read until it is acked, or is not about to be. The rest are summed into spans, which end wherever acks
//! do. So only the count of entries is exact. Messages and bytes are estimates wherever a cursor lies inside a span, or
//! gaps between acks have been summed. A limit goes by the fewest bytes that there can be. See `journal/one-backlog.md`.

mod bounds;
mod saved;
mod sizes;
mod span;
mod tidy;

pub use self::sizes::Sizes;
pub use self::span::Size;
