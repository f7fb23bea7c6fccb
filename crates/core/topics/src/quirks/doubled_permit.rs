//! A consumer without a queue may grant a permit just before it hears that it is attached, and grant it again after.
//!
//! - Client: C++, and so Python and Node.js, from 4.0.1.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: none.
//! - Bug: `journal/bugs/a-permit-crossed-the-answer.md`.
//!
//! It drops the message that is too many. So a first grant of one permit is followed by a ping, and nothing is sent until
//! the pong. If a second grant comes before that, only a new attach can tell how many it means.

use crate::api::ClientQuirks;

/// Whether a consumer's first grant may come again.
pub fn may_be_doubled(client_quirks: ClientQuirks, permits: u32) -> bool {
    client_quirks.doubles_first_permit && permits == 1
}
