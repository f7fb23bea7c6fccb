//! When to believe a pong of Go's client, for a producer that has reconnected.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: `RESTS_TO_DRAIN`.
//! - Bug: `journal/bugs/attach-overtook-its-own-sends.md`.
//!
//! Such a producer may repeat its attach at any time. If that request times out, the client throws away the producer's
//! receipts, but still answers pings. Its pongs pass the queue in which the attach, and then a close, wait to be written.
//! So a pong speaks for the receipts before it only once that queue has been seen to move on.

use crate::entries::Offset;

/// An attach that has timed out is among the next ten requests, and the client picks at random between requests and
/// sends. That so many commands pass it is less likely than a collision of fingerprints.
const COMMANDS_TO_DRAIN: u64 = 128;
/// Between the first and the second housekeeping after a pong, the client has had seconds to write what it had queued.
const RESTS_TO_DRAIN: u8 = 2;

/// The answer to a ping.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pong {
    /// The end of the entries whose receipts went before the ping.
    pub end: Offset,
    /// How many other commands had come on its connection.
    pub commands: u64,
}

/// The pongs of one session that are not believed yet.
#[derive(Debug, Default)]
pub struct DoubtedPongs {
    /// The oldest and the latest.
    pongs: Option<(Pong, Pong)>,
    /// How often housekeeping has found the session at rest since the latest.
    rests: u8,
}

impl DoubtedPongs {
    /// Takes a pong, and returns the end of the entries whose receipts are now known to be read. If an attach
    /// `is_repeated`, only silence counts, since its close may wait behind any number of requests.
    pub fn weigh(&mut self, pong: Pong, is_repeated: bool) -> Offset {
        let has_rested = std::mem::take(&mut self.rests) >= RESTS_TO_DRAIN;
        let (oldest, latest) = self.pongs.unwrap_or((pong, pong));
        let (end, oldest) = if has_rested && pong.commands == latest.commands {
            (latest.end, pong)
        } else if !is_repeated && pong.commands >= oldest.commands + COMMANDS_TO_DRAIN {
            (oldest.end, pong)
        } else {
            (0, oldest)
        };
        self.pongs = (end < pong.end).then_some((oldest, pong));
        end
    }

    /// Whether some pong is not believed yet.
    pub fn is_open(&self) -> bool {
        self.pongs.is_some()
    }

    /// Housekeeping has found the session quiet, with no ping on its way. Returns whether to ping it again.
    pub fn rest(&mut self) -> bool {
        self.rests = self.rests.saturating_add(self.is_open().into());
        self.rests >= RESTS_TO_DRAIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pong_may_stay_in_doubt_for_any_time() {
        let mut pongs = DoubtedPongs::default();
        pongs.weigh(Pong { end: 1, commands: 0 }, false);
        assert_eq!((0..1_000).filter(|_| pongs.rest()).count(), 999);
    }
}
