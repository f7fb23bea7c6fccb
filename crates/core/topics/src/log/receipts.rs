//! What each producer is owed and may not be told yet.
//!
//! A client credits each answer to its oldest send, so none may overtake another. What the log has confirmed and cannot
//! leave at once therefore waits in its producer's one queue, and all that follows waits behind it. A queue has up to
//! three parts, in this order, each named for what it awaits:
//!
//! 1. The message's *last chunk*, if the client would mistake the receipts of the earlier ones.
//! 2. The entry's *pointer* in a feed, or the feed's end could be taken to lie before an acknowledged message.
//! 3. A *commit*, if a resend has changed what a successor must know of the producer's count.
//!
//! An ordinary producer has no queue. `operations/publish/receipts.rs` fills and empties them.

use std::collections::{BTreeMap, VecDeque};

use ledger::LedgerId;

use super::pending::{Action, Publish, Resend};
use crate::api::Address;
use crate::deduplication::NameId;
use crate::entries::Offset;

/// One shard's queues.
#[derive(Debug, Default)]
pub struct Receipts {
    /// None is empty.
    queues: BTreeMap<Address, Queue>,
    /// A pointer is confirmed right behind its entry, so only one receipt of the whole shard waits for one. Every message of
    /// a feed does, and so it is kept where that costs no search.
    before_pointer: Option<(Publish, Offset, bool)>,
    /// How many actions wait for commits, in all the queues.
    postponed: usize,
}

#[derive(Debug, Default)]
struct Queue {
    before_last_chunk: Option<HeldChunks>,
    before_commit: VecDeque<Action>,
}

/// The receipts of one message's chunks. Each takes less than its entry's fingerprint.
#[derive(Debug)]
pub struct HeldChunks {
    first: Resend,
    offsets: Vec<Offset>,
}

impl HeldChunks {
    /// The receipt of the first, which differs from the others only in its offset.
    pub fn first(&self) -> &Resend {
        &self.first
    }

    /// Where the chunks are, from the first on.
    pub fn offsets(&self) -> &[Offset] {
        &self.offsets
    }

    /// Whether that is a chunk of the same message.
    pub fn is_continued_by(&self, chunk: &Resend) -> bool {
        (self.first.send, self.first.ledger, self.first.name) == (chunk.send, chunk.ledger, chunk.name)
    }
}

impl Receipts {
    /// Whether no receipt waits for longer than a pointer takes.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// The producer's receipts that wait for a last chunk.
    pub fn held_chunks(&self, producer: Address) -> Option<&HeldChunks> {
        self.queues.get(&producer)?.before_last_chunk.as_ref()
    }

    /// Adds one to those.
    pub fn hold_chunk(&mut self, chunk: &Resend) {
        let queue = self.queues.entry(chunk.address).or_default();
        let held = queue.before_last_chunk.get_or_insert(HeldChunks { first: *chunk, offsets: Vec::new() });
        assert!(held.is_continued_by(chunk), "an earlier message's receipts have been released");
        held.offsets.push(chunk.offset);
    }

    /// Removes them.
    #[inline]
    pub fn take_chunks(&mut self, producer: Address) -> Option<HeldChunks> {
        let held = self.queues.get_mut(&producer)?.before_last_chunk.take();
        self.drop_if_empty(producer);
        held
    }

    /// Keeps the receipt of the entry at `offset` until the next confirmation, which is that of its pointer.
    #[inline]
    pub fn await_pointer(&mut self, publish: &Publish, offset: Offset, is_early_chunk: bool) {
        assert!(self.before_pointer.is_none(), "a pointer is confirmed right behind its entry");
        self.before_pointer = Some((*publish, offset, is_early_chunk));
    }

    /// Removes the receipt that has waited for the pointer which is confirmed now, if one has.
    #[inline]
    pub fn take_before_pointer(&mut self) -> Option<(Publish, Offset, bool)> {
        self.before_pointer.take()
    }

    /// The name in this topic whose receipt waits for a pointer.
    pub fn name_before_pointer(&self, ledger: LedgerId) -> Option<NameId> {
        self.before_pointer.filter(|(publish, ..)| publish.ledger == ledger).map(|(publish, ..)| publish.name)
    }

    /// Whether something that this producer is owed waits for a commit.
    #[inline]
    pub fn awaits_commit(&self, producer: Address) -> bool {
        self.postponed > 0 && self.queues.get(&producer).is_some_and(|queue| !queue.before_commit.is_empty())
    }

    /// The same for any producer.
    pub fn any_awaits_commit(&self) -> bool {
        self.postponed > 0
    }

    /// Queues an action. Returns the one that must run once all that the shard knows now is saved.
    #[must_use]
    pub fn await_commit(&mut self, producer: Address, action: Action) -> Action {
        assert!(!matches!(action, Action::Postponed(_)), "an action is postponed only once");
        self.queues.entry(producer).or_default().before_commit.push_back(action);
        self.postponed += 1;
        Action::Postponed(producer)
    }

    /// Removes the producer's action whose commit is confirmed now, or never will be.
    pub fn take_postponed(&mut self, producer: Address) -> Action {
        let first = self.queues.get_mut(&producer).and_then(|queue| queue.before_commit.pop_front());
        let action = first.expect("each action in a queue has one that waits for its commit");
        self.postponed -= 1;
        self.drop_if_empty(producer);
        action
    }

    /// All the actions that wait for commits.
    pub fn postponed(&self) -> impl Iterator<Item = &Action> {
        self.queues.values().flat_map(|queue| &queue.before_commit)
    }

    /// Panics if a queue is empty, or its actions are not those that the shard's other `actions` stand for.
    pub fn check_invariants<'a>(&self, actions: impl Iterator<Item = &'a Action>) {
        assert!(!self.queues.values().any(Queue::is_empty), "an empty queue is dropped");
        assert_eq!(self.postponed, self.postponed().count());
        assert_eq!(self.postponed, actions.filter(|action| matches!(action, Action::Postponed(_))).count());
    }

    fn drop_if_empty(&mut self, producer: Address) {
        if self.queues[&producer].is_empty() {
            self.queues.remove(&producer);
        }
    }
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.before_last_chunk.is_none() && self.before_commit.is_empty()
    }
}
