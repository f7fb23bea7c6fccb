//! Keeping a consumer's queue empty, if its client would otherwise [lose an entry](crate::api::ClientQuirks::keeps_start_after_seek)
//! when it reconnects.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that counts its permits otherwise could stall, but without this it could lose an entry.
//! - Timers: `DOUBLING_PATIENCE`, `LATE_DOUBLING_PATIENCE`, `NACK_PATIENCE`.
//! - Bug: `journal/bugs/go-discards-after-a-seek.md`, `journal/bugs/a-paced-consumer-stalled-after-a-nack.md`, `journal/bugs/a-late-doubling-was-taken-for-a-message.md`.
//!
//! Such a consumer is sent an entry only once its client has handed all of the last one to the application. Acks cannot
//! show that, since an application may ack late. Permits can: the client counts each message that it hands over or passes
//! over, and grants that count whenever it reaches half of its queue. So each entry follows just so much padding that its
//! last message completes a grant.
//!
//! A queue may double by itself, and the client then adds the growth to its count. That brings a grant which is larger
//! than a step, but so does a batch that it passes over. More padding tells the two apart, since it draws another grant
//! that has the size of the step as it now is.
//!
//! It may also be halved, and the client then takes that off its count, so that the last grant never comes. A consumer that
//! is known to be miscounted is sent away, which resets its count and loses nothing.

use std::time::Duration;

use ledger::Time;

use super::turn::Turn;
use crate::cursor::Cursor;
use crate::entries::{CachedEntry, Offset, metadata_of};

/// A consumer with a longer queue is not padded, since it would take over 400 KB of padding for each entry.
pub const PADDED_QUEUE_MAX: u32 = 1 << 17;
/// A queue of one doubles at its first message, and grants that like a message. The client may discard the entry of its
/// start, so it is watched longer for this many entries.
const ENTRIES_WATCHED: u8 = 2;
/// How long nothing follows such an entry, unless it is acked or one more permit comes.
const DOUBLING_PATIENCE: Duration = Duration::from_secs(3);
/// The same, for its later entries. A client that is short of memory puts the doubling off, but then grants it right
/// after the message that brings it about.
const LATE_DOUBLING_PATIENCE: Duration = Duration::from_millis(10);
/// Nacks wait for new entries only until the consumer has been ready for one this long.
const NACK_PATIENCE: Duration = Duration::from_secs(1);
/// Further nacks do not wait.
const NACKS_MAX: usize = 1024;

/// What is known of one client's queue.
#[derive(Debug, Default)]
pub struct EmptyQueue {
    /// Its length, which at first is its first grant.
    queue: Option<u32>,
    /// For how many more entries a queue of one is likely to double.
    watched: u8,
    debt: Debt,
    /// Since when it had owed nothing, when this round began.
    paid_at_review: Option<Time>,
    /// The entries that it has asked for again. Those go before new ones, and could take every turn. So they wait for half
    /// a queue of new messages, which would be ahead of them if its queue could fill.
    nacks: Vec<Offset>,
    /// How many new messages it has been sent since its nacks last had their turn.
    advance: u32,
    /// It has been sent no entry from here on.
    unsent_from: Offset,
}

/// What a client has yet to grant permits for. It begins afresh whenever all is granted.
#[derive(Debug, Default)]
struct Debt {
    /// The messages that it has been sent, with the padding.
    owed: u32,
    /// How many of those are padding.
    padding: u32,
    /// The entry that it may not have handed over yet.
    held: Option<Offset>,
    growth: Growth,
    /// Since when it has been seen to owe nothing.
    paid_since: Option<Time>,
    /// Whether a client that gives that entry back has nothing left of it. So it is with one message, or an encrypted entry.
    goes_back_whole: bool,
    /// Whether it has asked for that entry again.
    is_given_back: bool,
    /// How often housekeeping has seen it owe permits since.
    looks: u32,
    /// Whether a grant was smaller than a step, so that the queue is shorter than it is taken to be.
    has_small_grant: bool,
    /// Whether housekeeping has seen that it is done with that entry, and still owes permits.
    is_overdue: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Growth {
    #[default]
    Unsuspected,
    /// One grant was larger than a step.
    Suspected,
    /// The queue has grown to a length that only a new attach can tell.
    Unknown,
}

impl EmptyQueue {
    /// Whether the consumer must be sent no further entry.
    pub fn is_holding(&self) -> bool {
        self.debt.held.is_some() || self.debt.growth != Growth::Unsuspected
    }

    /// Takes a grant. Returns how much of it is for real messages, and how much more padding must be sent. `None` if the
    /// client's queue is too long.
    pub fn on_grant(&mut self, permits: u32) -> Option<(u32, u32)> {
        let Some(queue) = self.queue else {
            self.queue = Some(permits);
            self.watched = if permits == 1 { ENTRIES_WATCHED } else { 0 };
            return (permits <= PADDED_QUEUE_MAX).then_some((permits, 0));
        };
        let is_irregular = permits > self.step();
        self.debt.has_small_grant |= permits < self.step();
        let padding = self.debt.padding.min(permits);
        self.debt.padding -= padding;
        let mut probe = 0;
        match self.debt.growth {
            Growth::Unsuspected if is_irregular => {
                self.debt.growth = Growth::Suspected;
                probe = self.add_padding(queue);
            }
            Growth::Suspected if is_irregular && permits == queue && 2 * queue <= PADDED_QUEUE_MAX => {
                self.debt.growth = Growth::Unsuspected;
                self.debt.owed = self.debt.owed.saturating_add(queue);
                self.queue = Some(2 * queue);
            }
            Growth::Suspected if is_irregular => self.debt.growth = Growth::Unknown,
            Growth::Unsuspected | Growth::Suspected | Growth::Unknown => {}
        }
        if self.debt.growth == Growth::Unknown {
            return Some((permits - padding, 0));
        }
        if self.queue == Some(1) && self.debt.held.is_some() && permits > self.debt.owed {
            (self.queue, self.watched) = (Some(2), 0);
        }
        self.debt.owed = self.debt.owed.saturating_sub(permits);
        if self.debt.owed == 0 && (self.queue != Some(1) || self.debt.held.is_none()) {
            self.debt = Debt::default();
        }
        Some((permits - padding, if is_irregular { probe + self.pad() } else { 0 }))
    }

    /// Notes an entry that is about to be sent, and returns how much padding must go before it. A client queues nothing
    /// for a chunk that is not its message's last. Only a shared subscription knows whether the entry `was_nacked`.
    pub fn on_send(&mut self, offset: Offset, entry: &CachedEntry, was_nacked: Option<bool>) -> u32 {
        self.debt.owed = self.debt.owed.saturating_add(entry.summary.messages());
        self.debt.paid_since = None;
        if entry.is_early_chunk() {
            return 0;
        }
        if !was_nacked.unwrap_or(offset < self.unsent_from) {
            self.advance = self.advance.saturating_add(entry.summary.messages());
        }
        self.unsent_from = self.unsent_from.max(offset + 1);
        self.debt.goes_back_whole = entry.summary.messages() == 1 || metadata_of(&entry.body).is_encrypted;
        self.debt.held = Some(offset);
        self.pad()
    }

    /// The count at which the client grants permits.
    fn step(&self) -> u32 {
        (self.queue.unwrap_or(0) / 2).max(1)
    }

    /// Makes what is owed a whole number of grants, and returns how much padding that takes.
    fn pad(&mut self) -> u32 {
        self.add_padding((self.step() - self.debt.owed % self.step()) % self.step())
    }

    fn add_padding(&mut self, messages: u32) -> u32 {
        self.debt.owed = self.debt.owed.saturating_add(messages);
        self.debt.padding = self.debt.padding.saturating_add(messages);
        messages
    }

    /// Notes the entries that it asks for again, or with `None` that it asks for all. Its application may do that in the middle
    /// of a batch. Returns whether they are put off, until [`Self::take_due_nacks`] gives them.
    pub fn on_redeliver(&mut self, offsets: Option<&[Offset]>) -> bool {
        let debt = &mut self.debt;
        debt.is_given_back |= debt.held.is_some_and(|held| offsets.is_none_or(|it| it.contains(&held)));
        let Some(offsets) = offsets.filter(|it| !it.is_empty()) else { return false };
        let is_put_off = self.queue.is_some() && self.nacks.len() + offsets.len() <= NACKS_MAX;
        if is_put_off {
            self.nacks.extend(offsets);
        }
        is_put_off
    }

    /// Ends the wait for a queue of one to double. Call it at the start of each round. Returns whether it has.
    pub fn review(&mut self, cursor: &Cursor, turn: &mut impl Turn) -> bool {
        let now = turn.now();
        self.paid_at_review = (self.debt.owed == 0).then(|| *self.debt.paid_since.get_or_insert(now));
        let Some((held, since)) = self.debt.held.zip(self.paid_at_review).filter(|_| self.queue == Some(1))
        else {
            return false;
        };
        let patience = if self.watched > 0 { DOUBLING_PATIENCE } else { LATE_DOUBLING_PATIENCE };
        let is_over = cursor.is_acked(held) || since + patience <= now;
        if is_over {
            self.debt = Debt::default();
            self.watched = self.watched.saturating_sub(1);
        } else {
            turn.wake_after(since + patience - now);
        }
        is_over
    }

    /// The nacks that were put off, if it is their turn. Call it after [`Self::review`].
    pub fn take_due_nacks(&mut self, is_all_sent: bool, turn: &mut impl Turn) -> Option<Vec<Offset>> {
        if self.nacks.is_empty() {
            return None;
        }
        let has_waited = self.paid_at_review.is_some_and(|since| since + NACK_PATIENCE <= turn.now());
        if self.advance < self.step() && !is_all_sent && !has_waited {
            turn.wake_after(NACK_PATIENCE / 4);
            return None;
        }
        self.advance = 0;
        Some(std::mem::take(&mut self.nacks))
    }

    /// Call it at each housekeeping.
    pub fn check_count(&mut self, cursor: &Cursor) -> CountCheck {
        let debt = &mut self.debt;
        let is_done = debt.held.map_or(debt.growth == Growth::Suspected, |held| {
            debt.owed > 0 && ((debt.is_given_back && debt.goes_back_whole) || cursor.is_acked(held))
        });
        let is_in_doubt =
            is_done || debt.growth == Growth::Unknown || (debt.has_small_grant && debt.owed > 0);
        if std::mem::replace(&mut debt.is_overdue, is_in_doubt) && is_in_doubt {
            return CountCheck::Miscounted { nacks: std::mem::take(&mut self.nacks) };
        }
        if !is_in_doubt && debt.is_given_back && debt.owed > 0 {
            debt.looks = debt.looks.saturating_add(1);
            if debt.looks == 4_u32.pow(debt.looks.ilog(4)) {
                return CountCheck::Probe { padding: self.add_padding(2 * self.step()) };
            }
        }
        CountCheck::Sound
    }
}

/// Whether a client counts its permits as it is taken to.
#[derive(Debug)]
pub enum CountCheck {
    Sound,
    /// It has given a batch back, and may be slow with the rest of it, or miscounted. It would never ack that batch, so it
    /// is to be sent padding, whose grants tell. Its queue may yet shrink, so that is repeated ever more seldom.
    Probe {
        padding: u32,
    },
    /// Its count has been in doubt since the last check, as when it owes permits for an entry that it is done with because
    /// it could not read it. A new attach resets that. Its nacks must count as redeliveries first, or an entry that always
    /// ends like this would never reach a dead letter topic.
    Miscounted {
        nacks: Vec<Offset>,
    },
}
