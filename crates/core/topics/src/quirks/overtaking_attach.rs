//! A producer's attach can overtake sends that it has queued for the same connection.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/attach-overtook-its-own-sends.md`, `journal/bugs/an-early-return-doubled-a-resend.md`.
//!
//! If it is still attached, those *stragglers* are watched (`deduplication/quirks/stragglers.rs`). If not, they may follow
//! sends that were dropped, and look just like resends. Only a new connection is free of them.
//!
//! But a producer that was sent away for want of room has a known first send to repeat. Sends keep their order among
//! themselves, so if that one comes first, no straggler is left. Its connection is closed only if another does. The same
//! holds for one that was paused, from the first send that was ignored.

use std::collections::{BTreeMap, BTreeSet};

use message::Body;

use super::client::Client;
use crate::api::{Attachment, SendId};

/// Once a connection has lost this many producers, any that reconnects is taken for one of them.
const DETACHED_MAX: usize = 4096;

impl Client {
    pub fn overtakes_sends(&self) -> bool {
        self.client_quirks.overtakes_sends
    }
}

/// Tells a send from any other but its twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendDigest {
    sequence_id: u64,
    crc: u32,
}

impl SendDigest {
    pub fn of(send: SendId, body: &Body) -> Self {
        Self { sequence_id: send.first, crc: body.crc }
    }
}

/// How a producer was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Loss {
    /// Nothing will tell its stragglers from its resends.
    Unmarked,
    /// This send was refused, and it was writing each only once.
    RefusedAt(SendDigest),
}

/// The producers that one connection has lost without closing them.
#[derive(Debug, Default)]
pub struct LostProducers {
    detached: BTreeMap<Attachment, Loss>,
    /// Those that are still attached, and are paused at this send while they write each only once.
    paused: BTreeMap<Attachment, SendDigest>,
    /// If it is about to be closed, those that must get no more receipts on it.
    muted: BTreeSet<Attachment>,
}

impl LostProducers {
    pub fn on_detached(&mut self, producer: Attachment, client: &Client) {
        self.paused.remove(&producer);
        if client.overtakes_sends() && self.detached.len() < DETACHED_MAX {
            self.detached.insert(producer, Loss::Unmarked);
        }
    }

    /// The producer has just been detached, because there was no room for this send.
    pub fn on_refused(&mut self, producer: Attachment, send: SendDigest) {
        self.detached.entry(producer).and_modify(|loss| *loss = Loss::RefusedAt(send));
    }

    /// This send and all later ones are ignored, until the producer is sent away to repeat them.
    pub fn on_paused(&mut self, producer: Attachment, send: SendDigest, client: &Client) {
        if client.overtakes_sends() {
            self.paused.insert(producer, send);
        }
    }

    /// A later one has been ignored. If it repeats the first one's ID, so may a straggler.
    pub fn on_ignored_send(&mut self, producer: Attachment, sequence_id: u64) {
        if self.paused.get(&producer).is_some_and(|first| first.sequence_id == sequence_id) {
            self.paused.remove(&producer);
        }
    }

    /// The send with which a paused producer must begin again, if that will show that no straggler is left.
    pub fn paused_at(&self, producer: Attachment) -> Option<SendDigest> {
        self.paused.get(&producer).copied()
    }

    /// A later send has been dropped. If it repeats the refused one's ID, so may a straggler.
    pub fn on_stray_send(&mut self, producer: Attachment, sequence_id: u64) {
        if let Some(loss) = self.detached.get_mut(&producer)
            && matches!(*loss, Loss::RefusedAt(refused) if refused.sequence_id == sequence_id)
        {
            *loss = Loss::Unmarked;
        }
    }

    /// Whether the producer may attach again, on the condition that it [resumes](Self::resumes).
    pub fn must_resume(&self, producer: Attachment) -> bool {
        matches!(self.detached.get(&producer), Some(Loss::RefusedAt(_)))
    }

    /// Whether its first send since then is the one that was refused.
    pub fn resumes(&mut self, producer: Attachment, send: SendDigest) -> bool {
        let resumes = self.detached.get(&producer) == Some(&Loss::RefusedAt(send));
        if resumes {
            self.on_closed(producer);
        }
        resumes
    }

    pub fn on_closed(&mut self, producer: Attachment) {
        if self.detached.len() < DETACHED_MAX {
            self.detached.remove(&producer);
        }
    }

    /// Whether sends of an earlier attachment of this producer may yet arrive, even after a new attach, and go unnoticed.
    pub fn may_have_stragglers(&self, producer: Attachment) -> bool {
        self.detached.len() == DETACHED_MAX || self.detached.get(&producer) == Some(&Loss::Unmarked)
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
