//! Consumers throw away chunks that look old to them, by their ids or by their message's uuid.
//!
//! - Client: Java goes by the id, as shown in 4.2. C++, Java before 3.0 and Go before 0.21 go by the uuid.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/chunks-delivered-one-by-one.md`, `journal/bugs/python-dropped-a-chunked-message-that-came-again.md`.

use crate::api::ClientQuirks;

/// How a consumer's chunks must be disguised.
#[derive(Clone, Copy, Debug)]
pub struct ChunkHandling {
    /// It drops a chunk whose id is not above its last cumulative ack, although the message's id is. So a chunk gets an id
    /// that is no lower than the last chunk's. Only this client forgets a message's first chunks cleanly when they come again.
    pub needs_high_ids: bool,
    /// It keeps the first chunks of a message that was cut short, and drops the message when those come again. So each
    /// delivery gets a uuid of its own.
    pub needs_new_uuid: bool,
}

impl ChunkHandling {
    pub fn of(client_quirks: &ClientQuirks) -> Self {
        Self {
            needs_high_ids: client_quirks.drops_chunks_below_its_ack,
            needs_new_uuid: client_quirks.trips_over_old_chunks,
        }
    }
}
