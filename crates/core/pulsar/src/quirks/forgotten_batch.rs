//! Answering late when a producer of Go's closes itself, because its attach was refused for good.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: `PATIENCE`.
//! - Bug: `journal/bugs/go-forgot-its-open-batch.md`.
//!
//! At that answer the client fails the sends that are pending, and forgets those in its open batch, whose callbacks then
//! never run. While it waits it takes no new sends, and its timer still makes that batch pending.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledger::Time;
use pulsar_wire::ServerError;
use topics::ClientId;

/// A hundred times what a batch stays open by default.
const PATIENCE: Duration = Duration::from_secs(1);
/// So many refusals are remembered. Ids rise, so the lowest is most likely of a producer that was never created.
const REFUSED_MAX: usize = 1024;

/// The producers of one connection that are about to close themselves.
#[derive(Debug, Default, PartialEq)]
pub struct RefusedProducers(BTreeSet<u64>);

impl RefusedProducers {
    pub fn on_refusal(&mut self, producer_id: u64, error: ServerError) {
        if matches!(
            error,
            ServerError::ProducerFenced | ServerError::TopicTerminated | ServerError::TopicNotFound
        ) {
            if self.0.len() == REFUSED_MAX {
                self.0.pop_first();
            }
            self.0.insert(producer_id);
        }
    }

    /// Call it for each attach and each close. Returns whether that follows such a refusal.
    pub fn take(&mut self, producer_id: u64) -> bool {
        self.0.remove(&producer_id)
    }
}

/// The closes of such producers, oldest first. Each has cost its client a refused attach, which bounds them.
#[derive(Debug, Default)]
pub struct LateCloses(VecDeque<(Time, ClientId, u64)>);

impl LateCloses {
    pub fn push(&mut self, client: ClientId, request_id: u64, now: Time) {
        self.0.push_back((now + PATIENCE, client, request_id));
    }

    /// The client and the request of a close that is to be answered now.
    pub fn pop_due(&mut self, now: Time) -> Option<(ClientId, u64)> {
        let &(_, client, request_id) = self.0.front().filter(|(due, ..)| *due <= now)?;
        self.0.pop_front();
        Some((client, request_id))
    }
}
