//! The hooks for a consumer's seeks.

use super::ConsumerQuirks;
use crate::api::{MessageId, Refusal};
use crate::quirks::kept_start;
use crate::quirks::sibling_seeks::Siblings;

impl ConsumerQuirks {
    /// Whether its client may seek on other topics at once, and drop what this one brings until all have answered.
    pub fn seeks_with_siblings(&self) -> bool {
        self.siblings != Siblings::None && self.client_quirks.drops_during_its_seek
    }

    /// Whether it is a part of a reader that grants permits when all its seeks have ended.
    pub fn tells_of_its_seeks(&self) -> bool {
        self.siblings == Siblings::Certain && self.client_quirks.grants_after_its_seek
    }

    /// Whether its client keeps the id of a seek as its start.
    pub fn keeps_start(&self) -> bool {
        self.client_quirks.keeps_start_after_seek
    }

    /// That start, if it is durable.
    pub fn start(&self) -> Option<MessageId> {
        self.watches.as_ref()?.start
    }

    pub fn has_empty_queue(&self) -> bool {
        self.watches.as_ref().is_some_and(|watches| watches.empty_queue.is_some())
    }

    /// Refuses a seek to an id, if its queue could not be kept empty afterwards. A reader's need not be.
    pub fn check_seek_to_id(&self, is_durable: bool) -> Result<(), Refusal> {
        let must_be_kept_empty = self.keeps_start() && (is_durable || self.is_forgetful());
        if must_be_kept_empty && self.has_long_queue { Err(kept_start::queue_too_long()) } else { Ok(()) }
    }
}
