//! What waits for the log, in the order in which the log confirms.
//!
//! One queue holds a shard's receipts, replies and deferred work, so none can overtake an append that it depends on,
//! and a producer's receipts leave in the order of its sends. A *barrier* is an append without an entry. An answer
//! that comes from memory waits behind one, because a broker that has been deposed can get no barrier confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::log::{Log, Ticket};
use ledger::{LedgerId, Now, WallTime};
use message::TransactionId;
use records::SchemaVersion;

use crate::api::admin::{Outcome, RequestId};
use crate::api::transactions::Letter;
use crate::api::{Address, ClientId, Event, Handle, Redeliver, Refusal, SeekTarget, SendId, Target};
use crate::deduplication::{NameId, Stamp};
use crate::entries::{CachedEntry, LedgerStart, Offset, Summary};
use crate::prefetch::{prefetch, prefetch_back, rewind_if_empty};
use crate::stored::Pointer;

/// Numbers the appends and barriers that the topics have asked for. Once a confirmation has arrived, this broker is
/// known to have owned the shard at some time after it was asked for. Tickets would not do: the next one cannot be
/// foreseen, since the log also hands them to its own heartbeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Confirmation(u64);

/// What to do when a confirmation arrives.
#[derive(Debug)]
pub enum Action {
    /// Answers a send whose entry this is.
    Publish(Publish),
    /// Adds the message whose pointer this is to its feed.
    Index(Indexing),
    /// The creation of a feed's partition is confirmed. An operator may wait for it to have its sources.
    BeginFeed(LedgerId, Option<RequestId>),
    /// The state ledger has confirmed the numbers that this topic's feed has for its schemas.
    TranslationSaved(LedgerId),
    /// The state ledger has confirmed this topic's shelf.
    ShelfAdded(LedgerId),
    /// Adds a block of this topic's next table to its shelf.
    Shelved {
        shelf: LedgerId,
        topic: LedgerId,
    },
    /// Answers a send whose bytes are stored already.
    Resent(Resend),
    /// Answers a send whose entry is at this offset, and may be a chunk that others follow.
    Receipt(Publish, Offset, bool),
    /// Runs the first action in this producer's queue of [receipts](super::Receipts) that waits for a commit.
    Postponed(Address),
    /// Holds back what this producer is told next, until all that the shard knows by then is saved.
    AwaitCommit(Address),
    /// Forgets the receipts that were held for a producer that has gone.
    DropHeldReceipts(Address),
    /// Tells the state ledger's writer where one of its entries is stored.
    State,
    /// The last entry of a write to the state ledger is confirmed.
    Committed {
        snapshot_at: Option<Offset>,
    },
    /// Tells a producer or a consumer something.
    Emit(Address, Event<'static>),
    /// Fails a send of the producer with this name, unless an earlier one has been left without its receipt.
    Refuse(Address, LedgerId, NameId, Box<(SendId, Refusal)>),
    /// Tells a client to attach again.
    AnnounceEviction(Address),
    /// Answers a consumer that has deleted its subscription, and has been detached without being told.
    Unsubscribed(Address, u64),
    ProducerAttached {
        address: Address,
        handle: Handle,
        request_id: u64,
        schema_version: Option<SchemaVersion>,
    },
    ConsumerAttached {
        address: Address,
        handle: Handle,
        request_id: u64,
    },
    LastMessageId {
        address: Address,
        request_id: u64,
    },
    /// Goes on with a request to go by indices, which has this target. The flag says whether its topic's scale was saved.
    Locate {
        address: Address,
        handle: Handle,
        request_id: u64,
        asked: Box<(Target, bool)>,
    },
    Redeliver(Handle, Redeliver),
    /// Begins the seek with this request id, which came at this time. Until then nobody has been evicted, so the next
    /// owner can be asked instead.
    Seek(Address, Handle, u64, Box<(SeekTarget, WallTime)>),
    /// Deletes a topic's old ledgers, now that the state ledger durably says that they are not needed.
    Trim {
        ledger: LedgerId,
        keep_from: LedgerStart,
    },
    /// Serves a topic whose consumers now have usable permits.
    Wake(LedgerId),
    Outcome(RequestId, Outcome),
    /// A topic's deletion is confirmed, and so is every entry that it will ever have.
    Deleted(LedgerId),
    /// The same, for its termination.
    Terminated(LedgerId),
    /// The state ledger has confirmed where this topic's entries may follow dropped sends.
    DropSpanSaved(LedgerId),
    /// Sends a letter about a transaction.
    Post(Box<Letter>),
    /// Has this topic seek the digests that a guest awaits, and send a letter afterwards.
    SeekDigests(LedgerId, Box<(u64, Letter)>),
    /// Tells the coordinator on this topic that the block with this number is confirmed.
    Reserved(LedgerId, u64),
}

impl Action {
    /// The entry of this topic whose receipt it is to send, if that is stored already.
    pub fn receipt_in(&self, ledger: LedgerId) -> Option<Offset> {
        match self {
            Self::Receipt(publish, offset, _) if publish.ledger == ledger => Some(*offset),
            Self::Resent(resend) if resend.ledger == ledger => Some(resend.offset),
            _ => None,
        }
    }

    /// Whether it waits for an entry of this topic.
    pub fn appends_to(&self, ledger: LedgerId) -> bool {
        match self {
            Self::Publish(publish) => publish.ledger == ledger,
            Self::Index(indexing) => indexing.feed == ledger,
            _ => false,
        }
    }

    #[inline]
    pub fn is_for_publish(&self) -> bool {
        matches!(self, Self::Publish(_) | Self::Index(_))
    }

    /// Whom it tells something, if that may be a producer.
    pub fn addressee(&self) -> Option<Address> {
        match *self {
            Self::Emit(address, _)
            | Self::Refuse(address, ..)
            | Self::AnnounceEviction(address)
            | Self::ProducerAttached { address, .. }
            | Self::AwaitCommit(address)
            | Self::DropHeldReceipts(address)
            | Self::Resent(Resend { address, .. }) => Some(address),
            _ => None,
        }
    }

    /// The client that waits for this action even if it has nothing attached any more.
    pub fn client(&self) -> Option<ClientId> {
        match self {
            Self::Emit(address, _)
            | Self::AnnounceEviction(address)
            | Self::Refuse(address, ..)
            | Self::Unsubscribed(address, _)
            | Self::Postponed(address)
            | Self::Receipt(Publish { address, .. }, ..)
            | Self::Resent(Resend { address, .. }) => Some(address.client),
            Self::Publish(_)
            | Self::Index(_)
            | Self::BeginFeed(..)
            | Self::TranslationSaved(_)
            | Self::Shelved { .. }
            | Self::ShelfAdded(_)
            | Self::AwaitCommit(_)
            | Self::DropHeldReceipts(_)
            | Self::State
            | Self::Committed { .. }
            | Self::ProducerAttached { .. }
            | Self::ConsumerAttached { .. }
            | Self::LastMessageId { .. }
            | Self::Locate { .. }
            | Self::Redeliver(..)
            | Self::Seek(..)
            | Self::Trim { .. }
            | Self::Wake(_)
            | Self::DropSpanSaved(_)
            | Self::Outcome(..)
            | Self::Post(_)
            | Self::SeekDigests(..)
            | Self::Reserved(..)
            | Self::Deleted(_)
            | Self::Terminated(_) => None,
        }
    }
}

/// One shard's queue.
#[derive(Debug, Default)]
pub struct Pending {
    queue: VecDeque<(Ticket, Confirmation, Action)>,
    asked: Confirmation,
    arrived: Confirmation,
    /// The broker is known to have owned the shard at this time, or later. It is by the wall clock, because the lane's
    /// own stands still in a pause, which is just when a shard is lost.
    owned_at: WallTime,
    /// A confirmation that will bring that time up to date, and when it was asked for.
    renewal: Option<(Confirmation, WallTime)>,
    publishes: usize,
    finished_requests: u64,
}

impl Pending {
    /// The first confirmation that will show that the broker still owned the shard after now.
    pub fn next(&self) -> Confirmation {
        Confirmation(self.asked.0 + 1)
    }

    pub fn has_arrived(&self, confirmation: Confirmation) -> bool {
        confirmation <= self.arrived
    }

    /// The confirmation to wait for, unless the broker is known to have owned the shard within `span` before `now`.
    pub fn renewal_within(&mut self, span: Duration, now: WallTime) -> Option<Confirmation> {
        if let Some((_, asked_at)) = self.renewal.take_if(|(renewal, _)| *renewal <= self.arrived) {
            self.owned_at = self.owned_at.max(asked_at);
        }
        let next = self.next();
        let unsure_for = Duration::from_millis(now.0.saturating_sub(self.owned_at.0));
        (unsure_for > span).then(|| self.renewal.get_or_insert((next, now)).0)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// How many actions wait, other than publishes, which the lane bounds by their bytes.
    pub fn requests(&self) -> usize {
        self.queue.len() - self.publishes
    }

    /// How many such actions have been run.
    pub fn finished_requests(&self) -> u64 {
        self.finished_requests
    }

    /// Queues `action` behind the append or barrier whose ticket the log has just issued.
    #[inline]
    pub fn push(&mut self, ticket: Ticket, action: Action) {
        assert!(
            self.queue.back().is_none_or(|&(last, ..)| last <= ticket),
            "the log confirms tickets in order"
        );
        self.asked = self.next();
        self.publishes += usize::from(action.is_for_publish());
        self.queue.push_back((ticket, self.asked, action));
    }

    pub fn after_barrier(&mut self, log: &mut impl Log, action: Action) {
        self.push(log.barrier(), action);
    }

    /// Runs `action` when `confirmation` has arrived, at the cost of a barrier only if nothing has asked for it yet.
    pub fn after(&mut self, confirmation: Confirmation, log: &mut impl Log, action: Action) {
        match self.queue.back() {
            Some(&(ticket, last, _)) if confirmation <= last => self.queue.push_back((ticket, last, action)),
            _ => self.after_barrier(log, action),
        }
    }

    /// The next action that `confirmed` releases, and its own ticket.
    #[inline]
    pub fn pop(&mut self, confirmed: Ticket) -> Option<(Ticket, Action)> {
        if self.queue.front()?.0 > confirmed {
            return None;
        }
        let (ticket, confirmation, action) = self.queue.pop_front()?;
        rewind_if_empty(&mut self.queue);
        assert!(self.arrived <= confirmation, "confirmations arrive in order");
        self.arrived = confirmation;
        if let Action::Publish(publish) = &action {
            self.owned_at = self.owned_at.max(publish.arrived.wall);
        }
        if action.is_for_publish() {
            self.publishes -= 1;
        } else {
            self.finished_requests += 1;
        }
        Some((ticket, action))
    }

    /// Panics if the queue is out of order, or its count of publishes has drifted.
    pub fn check_invariants(&self) {
        assert!(self.queue.iter().is_sorted_by_key(|&(ticket, confirmation, _)| (ticket, confirmation)));
        assert!(self.arrived <= self.asked, "only what was asked for is confirmed");
        assert_eq!(self.publishes, self.actions().filter(|action| action.is_for_publish()).count());
    }

    #[inline]
    pub fn prefetch_oldest(&self, count: usize) {
        self.queue.iter().take(count).for_each(|waiting| prefetch(waiting));
    }

    #[inline]
    pub fn prefetch_newest(&self) {
        prefetch_back(&self.queue);
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.queue.shrink_to(self.queue.len() * 2);
    }

    pub fn actions(&self) -> impl Iterator<Item = &Action> {
        self.queue.iter().map(|(_, _, action)| action)
    }

    /// Those that wait for the tickets before `end`.
    #[inline]
    pub fn actions_before(&self, end: Ticket) -> impl Iterator<Item = &Action> {
        self.queue.iter().take_while(move |&&(ticket, ..)| ticket < end).map(|(_, _, action)| action)
    }

    pub fn into_actions(self) -> impl Iterator<Item = Action> {
        self.queue.into_iter().map(|(_, _, action)| action)
    }
}

/// A send whose entry is not confirmed yet.
#[derive(Clone, Copy, Debug)]
pub struct Publish {
    pub address: Address,
    pub send: SendId,
    pub ledger: LedgerId,
    pub name: NameId,
    pub stamp: Stamp,
    pub summary: Summary,
    pub arrived: Now,
}

/// A pointer that is not confirmed yet.
#[derive(Debug)]
pub struct Indexing {
    pub feed: LedgerId,
    pub pointer: Pointer,
    /// Its message, as the feed shows it.
    pub entry: CachedEntry,
    pub transaction: Option<TransactionId>,
}

/// A send whose bytes are stored already, at `offset`.
#[derive(Clone, Copy, Debug)]
pub struct Resend {
    pub address: Address,
    pub send: SendId,
    pub ledger: LedgerId,
    pub name: NameId,
    pub offset: Offset,
    /// Whether it is a chunk that others follow.
    pub is_early_chunk: bool,
}
