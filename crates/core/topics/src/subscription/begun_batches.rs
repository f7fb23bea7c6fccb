//! Batches of which an earlier consumer has acked a part, at a consumer that acks only whole ones.
//!
//! Some clients leave out the messages that a delivery marks as acked, and yet wait for their application to ack those
//! too. Unless they ack by index, they never ack such a batch, and its key never passes to another consumer. A subscribe
//! does not say how its client acks. So a consumer gets the marks until it has evidently taken such a batch and said nothing
//! of it. From then on it gets batches whole, until it acks a part of one after all.

use std::time::Duration;

use ledger::Time;

use super::Subscription;
use crate::api::EntryPart;
use crate::entries::Offset;

/// By default, a client that does ack by index keeps a nack to itself for up to 80 s.
const PATIENCE: Duration = Duration::from_secs(90);

/// What is known of how a consumer acks batches.
#[derive(Debug, Default)]
pub struct BatchAcks {
    manner: Manner,
    /// It has been sent no entry from here on.
    sent_end: Offset,
}

#[derive(Clone, Copy, Debug, Default)]
enum Manner {
    #[default]
    Unknown,
    /// It has been sent the begun `batch`, and the entries from `later` on only after that. It acked the first of those at `passed_at`.
    Watched {
        batch: Offset,
        later: Offset,
        passed_at: Option<Time>,
    },
    Whole,
    InParts,
}

impl BatchAcks {
    /// Call it with the entries that one request acks. C++'s client names a batch once for each part, even if none is left.
    pub fn note_request(&mut self, entries: &[EntryPart]) {
        let repeats = entries.windows(2).any(|pair| pair[0].id == pair[1].id);
        if repeats || entries.iter().any(|entry| !entry.unacked.is_empty()) {
            self.manner = Manner::InParts;
        }
    }

    pub fn note_ack(&mut self, offset: Offset, now: Time) {
        if let Manner::Watched { later, passed_at, .. } = &mut self.manner
            && (*later..self.sent_end).contains(&offset)
        {
            passed_at.get_or_insert(now);
        }
    }
}

impl Subscription {
    /// Call it when an entry is sent. Returns whether its acked messages must not be marked.
    #[inline]
    pub(super) fn sends_whole(&mut self, taker: usize, offset: Offset) -> bool {
        let consumer = &mut self.consumers[taker];
        let Some(acks) = &mut consumer.batch_acks else { return false };
        acks.sent_end = acks.sent_end.max(offset + 1);
        let is_free = match acks.manner {
            Manner::Unknown => true,
            Manner::Watched { batch, .. } => {
                batch == offset || !self.sharing.is_lent_to(batch, consumer.handle)
            }
            Manner::Whole => return true,
            Manner::InParts => return false,
        };
        if is_free && self.cursor.ack_set(offset).is_some() {
            acks.manner = Manner::Watched { batch: offset, later: acks.sent_end, passed_at: None };
        }
        false
    }

    /// Takes the begun batches back from each consumer that will never ack them. Returns whether there were any.
    pub fn review_begun_batches(&mut self, now: Time) -> bool {
        let mut has_taken_any = false;
        for consumer in &mut self.consumers {
            let Some(acks) = &mut consumer.batch_acks else { continue };
            let Manner::Watched { batch, passed_at: Some(passed_at), .. } = acks.manner else { continue };
            if now - passed_at < PATIENCE || !self.sharing.is_lent_to(batch, consumer.handle) {
                continue;
            }
            (acks.manner, has_taken_any) = (Manner::Whole, true);
            for offset in self.sharing.lent_to(consumer.handle) {
                if self.cursor.ack_set(offset).is_some() {
                    consumer.unacked -= u32::from(self.sharing.take_back(offset, consumer.handle, false));
                }
            }
        }
        if has_taken_any {
            self.update_charges();
        }
        has_taken_any
    }
}
