//! A producer that is evicted before it has sent anything may take itself for attached while it reconnects.
//!
//! - Client: Java. Shown in 4.2.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/java-sent-ahead-of-its-resends.md`.
//!
//! It then writes new sends at once, and again when its attach is answered. An attach whose sends have begun is refused,
//! after which the client waits. One whose sends may yet cross the answer is watched (`deduplication/quirks/early_sends.rs`).
//! A ping goes before each eviction, so a send that comes before its answer is known to be no such send.

use std::collections::BTreeMap;

use super::client::Client;
use crate::api::{Attachment, PingNumber};

/// So many producers of one connection are remembered.
const ABSENT_MAX: usize = 4096;

/// What has happened on a connection since one of its producers was last attached there.
#[derive(Debug, Default)]
struct Absence {
    /// The count of reconnections of that attachment, if it had sent something.
    sent_at: Option<u64>,
    /// Whether that attachment had been paused.
    was_paused: bool,
    /// The ping that went just before its eviction.
    ping: Option<PingNumber>,
    /// The sends that have been dropped since its last attach but one.
    strays: Option<Strays>,
    /// Those since its last attach.
    new_strays: Option<Strays>,
}

#[derive(Clone, Copy, Debug)]
struct Strays {
    first_sequence_id: u64,
    /// Whether the client wrote them all before it had read the eviction.
    precede_eviction: bool,
}

/// Whether a producer that asks to attach has waited for the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    Certain,
    /// Its sends may yet cross the answer. Those from the sequence ID `stray` on were dropped, most likely at its eviction.
    Doubtful {
        stray: Option<u64>,
    },
    /// It may be sending already, and what has come so far was dropped.
    Lost,
}

impl Client {
    /// Whether its producers can be paused for a mere sequence ID, long after any fault.
    pub fn sends_before_answer(&self) -> bool {
        self.client_quirks.sends_before_answer
    }
}

/// What is known of one connection's producers that are not attached.
#[derive(Debug, Default)]
pub struct AbsentProducers(BTreeMap<Attachment, Absence>);

impl AbsentProducers {
    /// Ids rise, so the lowest is most likely of a producer that will not come back.
    fn absence(&mut self, producer: Attachment, client: &Client) -> Option<&mut Absence> {
        if self.0.len() == ABSENT_MAX && !self.0.contains_key(&producer) {
            self.0.pop_first();
        }
        client.sends_before_answer().then(|| self.0.entry(producer).or_default())
    }

    /// A producer that was allowed to send has been detached. If it did send, `sent_at` counts its reconnections.
    pub fn on_detached(
        &mut self,
        producer: Attachment,
        sent_at: Option<u64>,
        was_paused: bool,
        client: &Client,
    ) {
        if let Some(absence) = self.absence(producer, client) {
            absence.sent_at = sent_at;
            absence.was_paused = was_paused;
        }
    }

    /// A producer is about to be told of its eviction. `ping` sends a ping first, if sends may be on their way.
    pub fn on_eviction(&mut self, producer: Attachment, ping: impl FnOnce() -> PingNumber) {
        if let Some(absence) = self.0.get_mut(&producer).filter(|absence| absence.sent_at.is_some()) {
            absence.ping.get_or_insert_with(ping);
        }
    }

    /// A send has been dropped, because its producer is not attached.
    pub fn on_stray_send(
        &mut self,
        producer: Attachment,
        sequence_id: u64,
        answered: PingNumber,
        client: &Client,
    ) {
        if let Some(absence) = self.absence(producer, client) {
            for strays in [&mut absence.strays, &mut absence.new_strays] {
                let first = Strays { first_sequence_id: sequence_id, precede_eviction: true };
                strays.get_or_insert(first).precede_eviction &=
                    absence.ping.is_some_and(|ping| answered < ping);
            }
        }
    }

    pub fn on_attach(&mut self, producer: Attachment) {
        if let Some(absence) = self.0.get_mut(&producer) {
            // An earlier attach has failed, whatever the reason, and after that a client waits for its next answer.
            absence.strays = absence.new_strays.take();
            absence.ping = None;
        }
    }

    pub fn on_closed(&mut self, producer: Attachment) {
        self.0.remove(&producer);
    }

    /// Judges a producer's attach by what has come before it, and forgets that. A producer that has sent on its very last
    /// attachment had acted on that answer, so its strays are of that attachment, unless a task for an older answer has
    /// stalled until now. One that was paused is trusted, or each of its twins would cost an attach.
    pub fn take_patience(&mut self, producer: Attachment, reconnections: u64, client: &Client) -> Patience {
        let absence = self.0.remove(&producer).unwrap_or_default();
        let may_have_sent_early = absence.strays.is_some_and(|strays| !strays.precede_eviction);
        match reconnections.checked_sub(1).filter(|_| client.sends_before_answer()) {
            Some(last) if absence.sent_at != Some(last) && may_have_sent_early => Patience::Lost,
            Some(last) if absence.sent_at != Some(last) || !absence.was_paused => {
                Patience::Doubtful { stray: absence.strays.map(|strays| strays.first_sequence_id) }
            }
            Some(_) | None => Patience::Certain,
        }
    }
}
