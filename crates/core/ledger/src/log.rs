//! A shard's ledgers, as the topics above them see them.
//!
//! Replication, retries and the change from one generation to the next are hidden here. No single append ever
//! fails: either it is confirmed, in order, or the broker loses the shard together with everything that waited on
//! it.

pub use crate::id::Ticket;

use crate::archive::Order;
use crate::meta::Cause;
use crate::protocol::{Class, MoreEntries, ReadId, Span};
use crate::roll_call::{Era, RollCall};
use crate::{ClosedGeneration, Entry, Epoch, GenerationId, LedgerId, Payload, Position, RollCallId};

/// What the topics ask of storage. Every call returns at once, and the results come later as [`LogEvent`]s.
pub trait Log {
    /// Adds an entry to a ledger. Its position and its [time](Payload::time) are known only once it is confirmed, because a
    /// roll writes unconfirmed entries afresh in the next generation.
    fn append(&mut self, ledger: LedgerId, payload: Payload) -> Ticket;

    /// A ticket whose confirmation shows that this broker owned the shard at some time after this call.
    /// It shares the ticket of an append or barrier that has not been sent yet, if there is one.
    fn barrier(&mut self) -> Ticket;

    /// Fetches the first entries of a span, which must be confirmed. It tries for as long as it takes.
    fn read(&mut self, span: Span, class: Class) -> ReadId;

    /// Like [`Log::read`], but it also brings any of `more` that the same storage node has.
    fn gather(&mut self, span: Span, more: MoreEntries, class: Class) -> ReadId;

    /// Gives up a read. No more events come for it.
    fn cancel_read(&mut self, read: ReadId);

    /// The epoch of this owner's claim.
    fn epoch(&self) -> Epoch;

    /// The generation that is being written.
    fn open_generation(&self) -> GenerationId;

    /// The generations that are closed, in the order of [what they stand for](ClosedGeneration::stands_for).
    fn closed(&self) -> &[ClosedGeneration];

    /// The draft of the [merge](crate::volume) that is under way. A chain may let go of all the ledgers that go into it, or
    /// of none: nothing would say where in the volume the others begin.
    fn merging(&self) -> Option<&ClosedGeneration>;

    /// Gives up the merge that has [just begun](LogEvent::MergeBegun).
    fn call_off_merge(&mut self);

    /// Whether the shard has too many generations, and old ones cannot be merged because the state ledger is in them.
    fn is_merge_held_up(&self) -> bool;

    /// Whether the state ledger should leave the closed generations, for the sake of the [archive](crate::archive).
    fn is_archive_held_up(&self) -> bool {
        false
    }

    /// Says how the shard's old entries are likely to be read. It affects only the speed of that.
    fn expect_reads(&mut self, _order: Order) {}

    /// The roll call under which this owner has taken the shard over.
    fn roll_call(&self) -> RollCallId {
        RollCallId::NONE
    }

    /// The era of the generation that is being written.
    fn era(&self) -> Era {
        RollCall::default().era_of(self.open_generation())
    }

    /// Whether this owner's takeover has given up the end of the shard's history, with an operator's consent.
    fn follows_loss(&self) -> bool {
        false
    }

    /// Has the ledger's entries deleted from the generations before `keep_from`, some time later. Asking again is
    /// harmless. The request is kept only in memory, so a new owner must repeat it.
    fn trim(&mut self, ledger: LedgerId, keep_from: GenerationId);

    /// Asks for the open generation to be closed soon, so that its ledgers can be trimmed.
    fn request_roll(&mut self);

    /// Tells operators why the shard has stopped. If that is a loss, a [`LogEvent::LossAccepted`] may follow.
    fn report_impasse(&mut self, cause: Cause);
}

/// The result of an earlier call to a [`Log`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogEvent {
    /// An entry is confirmed. So is every earlier ticket.
    Confirmed {
        /// What [`Log::append`] returned.
        ticket: Ticket,
        /// The ledger that it was appended to.
        ledger: LedgerId,
        /// Where it is stored, for good.
        position: Position,
        /// Its bytes, handed back so that they can be delivered without a read.
        payload: Payload,
    },
    /// A barrier that had a ticket to itself has passed. So has every earlier ticket.
    Passed(Ticket),
    /// A read has ended.
    Read {
        /// What [`Log::read`] returned.
        id: ReadId,
        /// At least the span's first entry. All are intact, unless they are [lost](Payload::is_lost).
        payloads: Vec<Payload>,
    },
    /// A gather has ended.
    Gathered {
        /// What [`Log::gather`] returned.
        id: ReadId,
        /// The span's first entry, and any others, in order. All are intact, unless they are [lost](Payload::is_lost).
        entries: Vec<Entry>,
    },
    /// Every holder has answered, and none has the span's first entry. The read goes on.
    Unreadable {
        /// What [`Log::read`] returned.
        id: ReadId,
        /// A sentence for the operator, which names the holders and says what to do.
        reason: String,
    },
    /// [`Log::closed`] has a new generation.
    Rolled,
    /// [`Log::merging`] has a new draft.
    MergeBegun,
    /// In [`Log::closed`], the volume with this number has replaced its sources. Reads that are under way go on, but
    /// gathers must be made anew.
    Merged(GenerationId),
    /// An operator has accepted the loss that was reported, so the topics may go on without that data. The open
    /// generation's number has [skipped ahead](GenerationId::after_loss).
    LossAccepted,
    /// An operator has given up more entries of the generations in [`Log::closed`].
    EntriesGivenUp,
}
