//! The hook for a consumer's request to seek.

use ledger::Time;

use crate::api::{Handle, Refusal, SeekTarget};
use crate::quirks::QUIET_BEFORE_SEEK;
use crate::stored::ReaderKey;
use crate::subscription::Subscription;

/// What a consumer's client needs of its seek.
pub struct SeekTerms {
    /// Where its place is saved, if it has one.
    pub place: Option<ReaderKey>,
    /// Why the seek must be refused and the consumer sent back, if it must.
    pub refusal: Option<Refusal>,
    /// Whether the index that it has named must be kept with its place.
    pub keeps_start: bool,
    /// The time before which the cursor must not move, if its client may still be sorting.
    pub not_before: Option<Time>,
}

impl Subscription {
    pub fn on_seek_request(&self, handle: Handle, target: &SeekTarget, now: Time) -> SeekTerms {
        let quirks = &self.consumers[self.consumers.index_of(handle)].quirks;
        let is_to_id = matches!(target, SeekTarget::Entry(..));
        SeekTerms {
            place: quirks.place(),
            refusal: quirks.check_seek_to_id(self.durable).err().filter(|_| is_to_id),
            keeps_start: quirks.keeps_start(),
            not_before: self
                .unsorted_since(handle)
                .map(|sent| sent + QUIET_BEFORE_SEEK)
                .filter(|&time| now < time),
        }
    }
}
