//! The entry number in a message id.
//!
//! Clients and applications compute with ids. A reader that reconnects names its next message's number less one, and a
//! connector resumes at its last one's plus one. Were those other entries' ids, the broker could not tell "before this
//! message" from "at that batch". So the numbers rise in steps of four, and the three between two entries mean the place
//! between them. The middle one also serves as a [stand-in](super::Chain::stand_in). See `journal/spaced-ids.md`.

use ledger::EntryId;

use crate::api::MessageId;
use crate::stored::Spacing;

const STEP: u64 = 4;
/// Marks the stand-in of a dense number. No ledger has so many entries.
const DENSE_STAND_IN: i64 = 1 << 48;

const _: () =
    assert!(STEP * ledger::owner::ENTRIES_MAX <= 1 << 27, "Java's helper keeps 28 bits of the number");

impl Spacing {
    /// The number by which clients know an entry.
    #[inline]
    pub(crate) fn number_of(self, entry: EntryId) -> i64 {
        match self {
            Self::Dense => entry.cast_signed(),
            Self::Spaced => (entry * STEP).cast_signed(),
        }
    }

    /// The entry with this number or else, as the error, the first one after it. The ledger may be shorter than that.
    #[inline]
    pub(crate) fn entry_of(self, number: i64) -> Result<EntryId, EntryId> {
        let is_stand_in = is_dense_stand_in(number);
        let own = if is_stand_in { number - DENSE_STAND_IN } else { number };
        let Ok(own) = u64::try_from(own) else { return Err(0) };
        let (entry, is_exact) = match self {
            Self::Dense => (own, true),
            Self::Spaced => (own.div_ceil(STEP), own % STEP == 0),
        };
        if is_exact && !is_stand_in { Ok(entry) } else { Err(entry) }
    }

    /// An id that names no entry, is above `previous`, and leads to the `message` that follows it. This is the spacing of
    /// `previous`. Only if that leaves room is the id below `message`.
    pub(crate) fn stand_in(self, previous: MessageId, message: MessageId) -> MessageId {
        match self {
            Self::Dense => MessageId { entry: message.entry + DENSE_STAND_IN, ..message },
            Self::Spaced => MessageId { entry: previous.entry + (STEP / 2).cast_signed(), ..previous },
        }
    }

    #[inline]
    pub(crate) fn is_stand_in(self, number: i64) -> bool {
        is_dense_stand_in(number) || (self == Self::Spaced && number % STEP.cast_signed() == 2)
    }
}

#[inline]
fn is_dense_stand_in(number: i64) -> bool {
    (DENSE_STAND_IN..2 * DENSE_STAND_IN).contains(&number)
}
