//! A consumer keeps the id of its last seek as a start, and discards whatever is before it.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/go-discards-after-a-seek.md`.
//!
//! Its attach does not name that start, so the broker puts it in the mark in the consumer's name. The answer to a seek
//! cannot carry a mark. So until the consumer has heard the answer to its next attach, the id is saved as a reader's
//! place is. The client raises its start too far if it reconnects with entries queued, for which see `empty_queue.rs`.

use super::empty_queue::PADDED_QUEUE_MAX;
use crate::api::{MessageId, Refusal, RefusalKind};
use crate::entries::{Chain, Offset};
use crate::stored::{QuirkRecord, SubscriptionId};

/// The start of a durable subscription's consumer, for when that is on its way back from an eviction or a takeover.
#[derive(Debug, Default)]
pub struct AbsentStart {
    id: Option<Box<MessageId>>,
    is_unsaved: bool,
}

impl AbsentStart {
    pub fn get(&self) -> Option<MessageId> {
        self.id.as_deref().copied()
    }

    pub fn set(&mut self, start: Option<MessageId>) {
        self.is_unsaved |= self.get() != start;
        self.id = start.map(Box::new);
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn load(&mut self, saved: Option<(i64, i64)>) {
        self.id = saved.map(|(ledger, entry)| Box::new(MessageId { ledger, entry }));
    }

    /// What a commit must say of it.
    pub fn take_change(&mut self, id: SubscriptionId) -> Option<QuirkRecord> {
        std::mem::take(&mut self.is_unsaved).then(|| self.record(id))
    }

    /// What a snapshot must say of it.
    pub fn save(&self, id: SubscriptionId) -> Option<QuirkRecord> {
        self.id.is_some().then(|| self.record(id))
    }

    fn record(&self, id: SubscriptionId) -> QuirkRecord {
        QuirkRecord::KeptStart(id, self.get().map(|start| (start.ledger, start.entry)))
    }
}

/// Whether the entry at `offset` is one that a client with this start discards.
pub fn is_before_start(offset: Offset, start: MessageId, chain: &Chain) -> bool {
    chain.find_for(true, start).is_ok_and(|start| offset < start)
}

/// For a seek to an id, if the consumer's queue could not be kept empty afterwards.
pub fn queue_too_long() -> Refusal {
    RefusalKind::NotAllowed.because(format!(
        "after a seek to a message id, this consumer's client would discard messages whenever it reconnects; \
         seek to a time, or give the consumer a queue of {PADDED_QUEUE_MAX} at most"
    ))
}
