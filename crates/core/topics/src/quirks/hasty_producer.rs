//! A producer that is evicted before it has sent anything may take itself for attached while it reconnects.
//!
//! - Client: Java, in every release.
//! - Timers: none.
//! - Bug: `journal/bugs/java-sent-ahead-of-its-resends.md`.
//!
//! It then writes new sends at once, and again when its attach is answered. An attach whose sends have begun is refused,
//! after which the client waits. One whose sends may yet cross the answer is watched (`deduplication/quirks/early_sends.rs`).

use std::collections::BTreeMap;

use super::client::Client;
use crate::api::Attachment;

/// So many producers of one connection are remembered.
const ABSENT_MAX: usize = 4096;

/// What has happened on a connection since one of its producers was last attached there.
#[derive(Debug, Default)]
struct Absence {
    /// The count of reconnections of that attachment, if it had sent something.
    sent_at: Option<u64>,
    /// Whether that attachment had been paused.
    was_paused: bool,
    /// The sequence ID of the first send that has been dropped since its last attach but one.
    stray: Option<u64>,
    /// That of the first since its last attach.
    new_stray: Option<u64>,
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
        self.habits.sends_before_answer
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

    /// A send has been dropped, because its producer is not attached.
    pub fn on_stray_send(&mut self, producer: Attachment, sequence_id: u64, client: &Client) {
        if let Some(absence) = self.absence(producer, client) {
            absence.stray.get_or_insert(sequence_id);
            absence.new_stray.get_or_insert(sequence_id);
        }
    }

    pub fn on_attach(&mut self, producer: Attachment) {
        if let Some(absence) = self.0.get_mut(&producer) {
            // An earlier attach has failed, whatever the reason, and after that a client waits for its next answer.
            absence.stray = absence.new_stray.take();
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
        match reconnections.checked_sub(1).filter(|_| client.sends_before_answer()) {
            Some(last) if absence.sent_at != Some(last) && absence.stray.is_some() => Patience::Lost,
            Some(last) if absence.sent_at != Some(last) || !absence.was_paused => {
                Patience::Doubtful { stray: absence.stray }
            }
            Some(_) | None => Patience::Certain,
        }
    }
}
