//! A producer's attach can overtake sends that it has queued for the same connection.
//!
//! - Client: Go, in every release.
//! - Timers: none.
//! - Bug: `journal/bugs/attach-overtook-its-own-sends.md`, `journal/bugs/an-early-return-doubled-a-resend.md`.
//!
//! If it is still attached, those *stragglers* are watched (`deduplication/quirks/stragglers.rs`). If not, they may follow
//! sends that were dropped, and look just like resends. Only a new connection is free of them.

use std::collections::BTreeSet;

use super::client::Client;
use crate::api::Attachment;

/// Once a connection has lost this many producers, any that reconnects is taken for one of them.
const DETACHED_MAX: usize = 4096;

impl Client {
    pub fn overtakes_sends(&self) -> bool {
        self.habits.overtakes_sends
    }
}

/// The producers that one connection has lost without closing them.
#[derive(Debug, Default)]
pub struct LostProducers {
    detached: BTreeSet<Attachment>,
    /// If it is about to be closed, those that must get no more receipts on it.
    muted: BTreeSet<Attachment>,
}

impl LostProducers {
    pub fn on_detached(&mut self, producer: Attachment, client: &Client) {
        if client.overtakes_sends() && self.detached.len() < DETACHED_MAX {
            self.detached.insert(producer);
        }
    }

    pub fn on_closed(&mut self, producer: Attachment) {
        if self.detached.len() < DETACHED_MAX {
            self.detached.remove(&producer);
        }
    }

    /// Whether sends of an earlier attachment of this producer may yet arrive, even after a new attach.
    pub fn may_have_stragglers(&self, producer: Attachment) -> bool {
        self.detached.len() == DETACHED_MAX || self.detached.contains(&producer)
    }

    /// Sends a producer no more receipts. Its connection must be closed, which the lane does only at the end of its turn.
    pub fn mute(&mut self, producer: Attachment) {
        self.muted.insert(producer);
    }

    #[inline]
    pub fn is_muted(&self, producer: Attachment) -> bool {
        self.muted.contains(&producer)
    }
}
