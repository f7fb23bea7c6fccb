//! A producer whose send is refused for good never attaches again, and does not fail that send either.
//!
//! - Client: Go. Shown in 0.21, and unchanged in 0.22. Java before 2.8 repeats such a send, and so does C++ unless it is called damaged.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/refused-send-ended-a-go-producer.md`.

use super::client::Client;
use crate::api::{Refusal, RefusalKind};

impl Client {
    /// Whether it brings a refused send again until that times out, and meanwhile sends nothing else.
    pub fn repeats_refused_sends(&self) -> bool {
        self.client_quirks.dies_of_a_refused_send
    }

    /// The refusal of a send, in a form that this client survives.
    pub fn survivable(&self, refusal: Refusal) -> Refusal {
        let is_fatal = self.client_quirks.dies_of_a_refused_send && refusal.kind != RefusalKind::Damaged;
        if is_fatal { Refusal { kind: RefusalKind::TryAgain, ..refusal } } else { refusal }
    }
}
