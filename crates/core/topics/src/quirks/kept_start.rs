//! A consumer keeps the id of its last seek as a start, and discards whatever is before it.
//!
//! - Client: Go, in every release.
//! - Timers: none.
//! - Bug: `journal/bugs/go-discards-after-a-seek.md`.

use crate::api::MessageId;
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
