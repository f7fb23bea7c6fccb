//! A consumer that is sent away while its client is still sorting messages drops some, and keeps those that follow.
//!
//! - Client: Java. Shown in 4.2.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: [`QUIET`], [`SORTING_MAX`], [`QUIET_BEFORE_SEEK`].
//! - Bug: `journal/bugs/java-skipped-messages-at-a-move.md`, `journal/bugs/java-sorted-a-message-after-its-seek.md`.
//!
//! The client reads on one thread, and sorts into its consumers' queues on another. When it reconnects it empties a
//! queue, but not what has yet to be sorted. Only time helps. So whatever the broker plans, be it a move, an unload or a
//! seek, first leaves such a consumer in quiet.

use std::time::Duration;

use crate::api::ClientQuirks;

/// Before an eviction that is planned, a consumer is sent nothing for this long.
pub const QUIET: Duration = Duration::from_millis(400);
/// Only an ack shows that the client has sorted a message. So that quiet lasts until all is acked, or for this long,
/// unless the consumer acks individually.
pub const SORTING_MAX: Duration = Duration::from_secs(4);
/// A client that still sorts a message when its seek is answered takes that for one from after the seek. So it is given this
/// long after a delivery. That is kept short, since it counts against the wait for its other seeks.
pub const QUIET_BEFORE_SEEK: Duration = Duration::from_millis(200);

/// Whether a client has this fault.
pub fn sorts_apart(client_quirks: ClientQuirks) -> bool {
    client_quirks.needs_quiet_before_eviction
}
